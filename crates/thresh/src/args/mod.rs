//! The options of the commands that assemble and evaluate.

mod check;
mod evaluation;
pub mod lanes;
#[cfg(test)]
mod options_page;
mod scaffold;
mod tables;
mod values;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::builder::{NonEmptyStringValueParser, PathBufValueParser, TypedValueParser};
use clap::{ArgMatches, Args, ValueHint};
use thresh_cluster::Task;
use thresh_dna::{GREATEST_K, LEAST_K};
use thresh_reads::{Lane, ReadFiles};
use thresh_rules::evaluation::MOST_ASSEMBLIES;
use thresh_rules::library::GivenAs;
use thresh_rules::{Haplotypes, Options};

pub use self::check::Check;
pub use self::scaffold::{Evidence, Scaffold};
pub use self::tables::{Count, Dump, Matrix, USUAL_K};
use self::values::{
    List, MinCount, parse_haplotypes, parse_k, parse_min_count, parse_prefix, parse_ranks, parse_two_files, read_list,
};
pub use self::values::{NOWHERE, parse_coverage, parse_seconds, parse_size, peer_list};
use crate::host::allocation::Bound;
use crate::host::machine;

/// The limit on `--nodes`. It is four times the largest job that has been tested.
pub const MOST_NODES: usize = 4096;

/// The files of reads.
#[derive(Args, Default)]
struct Files {
    /// FASTQ or FASTA, plain or compressed, or BAM or CRAM; `-` is standard input. Files named like R1 and R2 are paired
    #[arg(value_name = "READS")]
    reads: Vec<PathBuf>,

    /// First mates, separated by commas
    #[arg(short = '1', value_name = "FILES", value_delimiter = ',')]
    first_mates: Vec<PathBuf>,

    /// Second mates, in the same order
    #[arg(short = '2', value_name = "FILES", value_delimiter = ',')]
    second_mates: Vec<PathBuf>,

    /// Files in which each first mate is followed by its second, separated by commas
    #[arg(long, value_name = "FILES", value_delimiter = ',')]
    interleaved: Vec<PathBuf>,

    /// A file that names more READS, one on each line
    #[arg(short, long, value_name = "FILE", value_hint = ValueHint::FilePath)]
    #[arg(value_parser = PathBufValueParser::new().try_map(read_list))]
    list: Option<List>,

    /// The genome with which CRAM files were written. It serves only to decode them
    #[arg(long, value_name = "FASTA", value_hint = ValueHint::FilePath)]
    #[arg(value_parser = PathBufValueParser::new().try_map(lanes::absolute_or_url))]
    cram_reference: Option<PathBuf>,

    // It accepts files whose mates are out of step; no gain in time was measured for it alone. It is off because pairs
    // make contigs far longer: the exact auNG of a wheat was 8,571 with short inserts, and 1,540 with this. They also
    // show a file to be cut short. Turn it on if the pairing cannot be trusted. See journal/pairs-quality.md.
    /// Pair nothing: take all reads as single reads, and do not check their names
    #[arg(long)]
    single: bool,
}

/// The options that say what to assemble. The result depends on no others.
#[derive(Args)]
#[command(mut_arg("hic", |hic| hic.conflicts_with_all(["single", "unitigs"])))]
#[command(mut_arg("relative", |relative| relative.conflicts_with("unitigs")))]
pub struct Assembly {
    #[command(flatten)]
    files: Files,

    /// The two files of one library of mate pairs, with inserts of 2 to 20 kb, for the scaffolds. Give it once for each library
    #[arg(long, value_name = "R1,R2", value_parser = parse_two_files)]
    pub mate_pairs: Vec<[PathBuf; 2]>,

    /// HiFi or Nanopore reads of the same sample, separated by commas. From 3x they join the contigs, and from 12x HiFi reads are assembled alone
    #[arg(long, value_name = "FILES", value_delimiter = ',')]
    long_reads: Vec<PathBuf>,

    #[command(flatten)]
    pub evidence: Evidence,

    /// Whether the job only counts k-mers. Its request has always said `single` for that.
    #[arg(skip)]
    is_counting: bool,

    /// The folder for the results
    #[arg(short, long, value_name = "OUT")]
    pub out: PathBuf,

    #[arg(help = format!("The k-mer length, or an ascending series: odd, {LEAST_K} to {GREATEST_K} [default: from the reads; 31 with --unitigs]"))]
    #[arg(short, value_name = "K[,K...]", value_delimiter = ',', value_parser = parse_k)]
    k: Vec<usize>,

    /// Take k-mers that were read fewer times than this for errors, unless they bridge a gap. `auto` chooses it from the reads
    #[arg(long, value_name = "N|auto", default_value = "auto", value_parser = parse_min_count)]
    min_count: MinCount,

    // It gives the exact graph of the reads, and at k=31 takes about a third of the time: 3.1 s against 8.9 at 100 Mb.
    // It is off because unitigs end at every fork, and keep solid errors. Turn it on for a spectrum, or for a tool that
    // takes unitigs. See journal/cost-of-the-fixes.md.
    /// Instead of contigs, write all unitigs (unbranched stretches) of the k-mers that reach --min-count, with no cleaning
    #[arg(long)]
    unitigs: bool,

    // It counts the reads exactly as they are given, and saved no time where that was measured. It is off because
    // adapters then reach the contigs: 6 and 407 contigs of two samples, against none. Turn it on for reads that are
    // trimmed already. See journal/trimming.md.
    /// Do not trim adapters, low-quality tails and poly-G tails. --unitigs and --serve imply this
    #[arg(long)]
    no_trim: bool,

    /// The least length of a contig, in bases. Shorter pieces go to alternates.fa
    #[arg(long, value_name = "N", default_value_t = 200)]
    min_contig_len: usize,

    /// Write one allele of each heterozygous site (collapse) or both (keep). `auto` collapses a heterozygous sample. Needs pairs
    #[arg(long, value_name = "auto|collapse|keep", default_value = "auto", value_parser = parse_haplotypes)]
    haplotypes: Haplotypes,

    /// The size of one haplotype with all its subgenomes, as in 16G. It tells subgenomes from alleles [default: estimated]
    #[arg(long, value_name = "BASES", value_parser = thresh_simulate::parse_bases)]
    genome_size: Option<u64>,

    /// How many times the reads cover one copy of the genome, both of its haplotypes together. It settles the same [default: estimated]
    #[arg(long, value_name = "X", value_parser = parse_coverage, conflicts_with = "unitigs")]
    copy_depth: Option<f64>,

    /// What the names of the contigs begin with. They are numbered from 1, longest first
    #[arg(long, value_name = "NAME", default_value = "ctg", value_parser = parse_prefix, conflicts_with = "unitigs")]
    prefix: String,

    // It gives the links between the unitigs. It is off because the contigs do not need them, and finding them takes
    // two more exchanges, whose time was not measured. Turn it on to look at the graph, as in Bandage. See
    // journal/unitig-graph.md.
    /// Also write graph.gfa, with the graph of unitigs and each contig as a path
    #[arg(long)]
    gfa: bool,

    // It saves clearing OUT by hand, and the old assembly stays until the new one is whole; there is no gain to
    // measure. It is off so that a mistaken command costs no result. Turn it on when the new assembly is meant to take
    // the old one's place. See journal/users-files.md.
    /// Replace a finished assembly once the new one is complete, and start afresh if an interrupted job had other reads.
    /// That job's saved reads are kept if their source is gone or has changed
    #[arg(long)]
    pub force: bool,
}

/// Where and how a job runs. None of this changes the result, except that `--serve` turns trimming off.
#[derive(Args)]
#[command(next_help_heading = "Resources and clusters")]
pub struct Cluster {
    /// The nodes (processes) to start on this machine [default: one for every 4 threads, from 3 to 8, if threads and memory allow]
    #[arg(long, value_name = "N", conflicts_with = "peers", value_parser = clap::value_parser!(u16).range(1..=MOST_NODES as i64))]
    pub nodes: Option<u16>,

    /// Threads for this command, shared by the nodes that it starts [default: all cores]
    #[arg(short, long, value_name = "T")]
    pub threads: Option<NonZeroU16>,

    /// Memory for this command, as in 60G. What does not fit goes to disk [default: 90% of the allocation, the cgroup or the machine]
    #[arg(short, long, value_name = "SIZE", value_parser = parse_size)]
    pub memory: Option<u64>,

    /// The scratch folder, for saved reads and all else that resuming needs [default: OUT/state; under srun, $TMPDIR without --stream or --keep-state]
    #[arg(long, value_name = "DIR")]
    pub state_dir: Option<PathBuf>,

    // It spares a later run the reading and parsing of the input; that gain was not measured. It is off because two
    // copies of every batch then stay on the disks. Turn it on to try other options, or to evaluate the same reads
    // next. See journal/evaluating.md.
    /// Keep the saved reads after success, so that a run with other options need not read the input
    #[arg(long)]
    pub keep_state: bool,

    // It resumes a job without its pipes being written again; that gain was not measured. It is off because nothing
    // tells resuming from the same command for the next sample, which would get the last one's contigs. Turn it on only
    // if you know that the saved reads are the ones that you mean. See journal/other-samples.md.
    /// Use saved reads in place of each pipe, finished --stream and missing file. Give it only if they are this sample's
    #[arg(long)]
    pub use_saved_pipes: bool,

    // It spares one pass over the saved reads; that gain was not measured. It is off because reads that count twice make their
    // errors look true. Turn it on only if the inputs are meant to overlap. See journal/knowing-a-source-by-its-reads.md.
    /// Count inputs that share reads, such as a file and a copy or a subsample of it, and do not refuse them
    #[arg(long)]
    pub allow_overlaps: bool,

    /// A name that no other job has, such as the sample's. --peers needs one
    #[arg(long, value_name = "NAME", env = "THRESH_JOB_NAME", value_parser = NonEmptyStringValueParser::new())]
    pub job_name: Option<String>,

    /// A label by which `check` recognises the result of a pipe or a stream. A run with another label still resumes the job
    #[arg(long, value_name = "ID", env = "THRESH_RUN_ID", value_parser = NonEmptyStringValueParser::new())]
    pub run_id: Option<String>,

    /// Every node's host:port, separated by commas, or @FILE with one on each line
    #[arg(long, value_name = "LIST", requires = "rank")]
    pub peers: Option<String>,

    /// This node's place among the peers, from 0
    #[arg(long, value_name = "I", requires = "peers")]
    pub rank: Option<usize>,

    /// Go on without the nodes of these ranks, as in 2,5-7. Give it only if they are not running
    #[arg(long, value_name = "RANKS", conflicts_with = "nodes", value_parser = parse_ranks)]
    pub gone: Option<BTreeSet<usize>>,

    /// A file with the job's secret, for hosts that share no folder [default: one that is made in the state folder]
    #[arg(long, value_name = "FILE")]
    pub secret_file: Option<PathBuf>,

    /// Under srun, the name or IP address at which other tasks reach this one [default: the host name]
    #[arg(long, value_name = "HOST", env = "THRESH_ADDRESS")]
    pub address: Option<String>,

    /// This machine's name. The copies of the saved reads go to different machines [default: the host name]
    #[arg(long, value_name = "NAME")]
    pub host: Option<String>,

    /// This machine's rack. The copies of the saved reads go to different racks [default under srun: its switch]
    #[arg(long, value_name = "NAME")]
    pub rack: Option<String>,

    // With 3, no two hosts can take a batch with them. It is 2 because a third copy sends and writes another 0.25 bytes
    // for each base, a sixth of the job's traffic, while few pairs of hosts share a batch, and shared files can be read
    // again. Give 3 for streams, pipes or hosts' own files, on hosts that are often lost. See journal/any-two-hosts.md.
    /// Copies of the saved reads. With 3, any two hosts may be lost at once
    #[arg(long, value_name = "2|3", default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=3))]
    pub copies: u8,

    /// Also wait for the reads that `thresh submit --stream NAME` brings
    #[arg(long, value_name = "NAME")]
    pub stream: Vec<String>,

    // It answers exact counts of any k-mer. It is off because the job then holds its hosts until it is stopped, and
    // trims nothing. It also published a little later: after 54.1 s against 50.5 at 16 Gb, in one run each. Turn it on
    // to look up k-mers. See journal/separate-hosts.md.
    /// Stay up for `thresh query` until `thresh stop`. This turns trimming off
    #[arg(long)]
    pub serve: bool,

    // It spares gathering the results on one host: 64 hosts with no shared filesystem took 1.25 times as long without
    // it. It is off because other tools want one contigs.fa, so the parts must be joined. Turn it on for many hosts, or
    // if no one disk can hold the results. See journal/sixteen-gigabases.md.
    /// Leave the output in parts on the hosts that made them, listed in manifest.json
    #[arg(long)]
    pub parts: bool,

    // It shows which node was slow in which step. It is off because the file takes 6 MB for 240 hosts, and run.json has
    // its sums. Turn it on to study a job's speed. See journal/where-the-time-went.md.
    /// Write the time that each node spent on each step into steps.tsv
    #[arg(long)]
    pub steps: bool,

    /// Fail after this long without progress, as when a host is missing
    #[arg(long, value_name = "SECONDS", default_value_t = 120, value_parser = parse_seconds)]
    pub pause_limit: u64,

    /// Reads are saved in batches of this much input text
    #[arg(long, value_name = "SIZE", default_value = "8M", value_parser = parse_size, hide_short_help = true)]
    pub batch_size: u64,

    /// Bytes that may wait to be sent from each node [default: 2M for each thread up to 16M, or 128K for each connection]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, hide = true)]
    pub send_buffer: Option<u64>,

    // Two hops need fewer links: 256 nodes on one machine took 5.5 s against 8.1. It is off because the job chooses
    // them by itself where they pay, and 32 nodes took 3.0 s against 2.8. Turn it on only in tests. See
    // journal/routing.md.
    /// Send in two hops, as very many nodes on one host do, so that a test can reach that code with a few
    #[arg(long, hide = true)]
    pub relay: bool,

    // It sends 0.2 bytes less for each base if k is under 100. It is off because that costs 1 to 3 CPU seconds a Gbase, and 240 hosts
    // were no faster. Turn it on where links carry under 60 MB a second for each core. See journal/regrouping-reads.md.
    /// Regroup the reads by their place in the genome before they are counted
    #[arg(long, hide = true)]
    pub regroup: bool,
}

#[derive(Args)]
pub struct Job {
    #[command(flatten)]
    pub assembly: Assembly,
    #[command(flatten)]
    pub cluster: Cluster,
    #[arg(skip)]
    pub task: Task,
    /// For each `--assembly` of `evaluate`, that file and the READS that directly follow it, as a pattern gives them.
    #[arg(skip)]
    pub patterns: Vec<Vec<PathBuf>>,
}

#[derive(Args)]
pub struct Evaluate {
    /// The assembly: FASTA, plain or compressed. Give it twice for two haplotypes, or for contigs and alternates
    #[arg(long, value_name = "FASTA", required = true)]
    assembly: Vec<PathBuf>,

    #[command(flatten)]
    files: Files,

    /// The folder for the results
    #[arg(short, long, value_name = "OUT")]
    out: PathBuf,

    #[arg(help = format!("The k-mer length: odd, {LEAST_K} to {GREATEST_K} [default: from the size of the assembly, as Merqury advises]"))]
    #[arg(short, value_name = "K", value_parser = parse_k)]
    k: Option<usize>,

    /// A complete assembly has every k-mer that was read this often. `auto` chooses it from the reads
    #[arg(long, value_name = "N|auto", default_value = "auto", value_parser = parse_min_count)]
    min_count: MinCount,

    /// The size of one haplotype with all its subgenomes, as in 16G. It decides what is duplicated [default: estimated]
    #[arg(long, value_name = "BASES", value_parser = thresh_simulate::parse_bases)]
    genome_size: Option<u64>,

    // As for an assembly, it saves clearing OUT by hand, and there is no gain to measure. It is off so that a mistaken
    // command costs no result. Turn it on to evaluate again into the same OUT. See journal/users-files.md.
    /// Replace a finished evaluation, and start afresh if an interrupted job had other reads.
    /// That job's saved reads are kept if their source is gone or has changed
    #[arg(long)]
    force: bool,

    #[command(flatten)]
    cluster: Cluster,

    #[arg(skip)]
    patterns: Vec<Vec<PathBuf>>,
}

impl Evaluate {
    /// Notes which READS follow each assembly. Only the parser's matches have the order of the arguments.
    pub fn note_patterns(&mut self, matches: &ArgMatches) {
        let places = |id| matches.indices_of(id).into_iter().flatten();
        let reads = BTreeMap::from_iter(places("reads").zip(&self.files.reads));
        let following = |place: usize| (place + 1..).map_while(|it| reads.get(&it).copied());
        let pattern = |(place, assembly)| std::iter::once(assembly).chain(following(place)).cloned().collect();
        self.patterns = places("assembly").zip(&self.assembly).map(pattern).collect();
    }

    pub fn into_job(self) -> Result<Job> {
        let Self { assembly: evaluated, files, out, k, min_count, genome_size, force, cluster, patterns } = self;
        ensure!(evaluated.len() <= MOST_ASSEMBLIES, "give --assembly at most twice; join the files of one with `cat`");
        let assembly = Assembly { genome_size, ..Assembly::counting(files, out, k, min_count, force) };
        let task = Task::Evaluate(evaluation::spec(&cluster, &evaluated)?);
        Ok(Job { patterns, ..Job::without_contigs(task, assembly, cluster)? })
    }
}

#[derive(Args)]
pub struct Reference {
    #[command(flatten)]
    pub assembly: Assembly,

    /// Threads [default: all cores]
    #[arg(short, long, value_name = "T")]
    pub threads: Option<NonZeroU16>,

    /// Count an input that is a whole copy of another, and do not refuse it
    #[arg(long)]
    pub allow_overlaps: bool,
}

impl Job {
    fn without_contigs(task: Task, assembly: Assembly, cluster: Cluster) -> Result<Self> {
        ensure!(!cluster.serve, "only `thresh assemble` can stay up for lookups; leave out --serve");
        Ok(Self { assembly, cluster, task, patterns: Vec::new() })
    }

    /// The assembly options. A job that serves lookups does not trim, so that its counts are those of the given reads.
    pub fn options(&self) -> Result<Options> {
        let options = self.assembly.options()?;
        Ok(Options { trim: options.trim && !self.cluster.serve, ..options })
    }

    /// The memory that the machine and Slurm allow. Without `--memory` nothing else tells how much to take, so a slow
    /// controller gets half of the time for which other nodes wait.
    pub fn available_memory(&self) -> u64 {
        let (longer, bound) =
            self.cluster.memory.map_or((self.cluster.pause_limit / 2, Bound::Lower), |_| (0, Bound::Upper));
        machine::memory(machine::SHORT_PATIENCE.max(Duration::from_secs(longer)), bound)
    }
}

impl Assembly {
    /// The options of a job that counts the reads as `--unitigs` does: as they are given, and with no use of their pairs.
    fn counting(files: Files, out: PathBuf, k: Option<usize>, min_count: MinCount, force: bool) -> Self {
        let Options { min_contig_len, haplotypes, prefix, .. } = Options::DEFAULT;
        Self {
            files,
            out,
            k: k.into_iter().collect(),
            min_count,
            force,
            unitigs: true,
            mate_pairs: Vec::new(),
            long_reads: Vec::new(),
            evidence: Evidence::default(),
            is_counting: true,
            no_trim: true,
            min_contig_len,
            haplotypes,
            genome_size: None,
            copy_depth: None,
            prefix: prefix.into(),
            gfa: false,
        }
    }

    pub fn options(&self) -> Result<Options> {
        ensure!(self.k.is_sorted_by(|a, b| a < b), "the values of k must ascend, as in -k 31,63,95");
        let Self { min_count: MinCount(min_count), unitigs, min_contig_len, gfa, .. } = *self;
        Ok(Options {
            ks: self.k.clone(),
            min_count,
            unitigs,
            min_contig_len,
            gfa,
            trim: !self.no_trim && !unitigs,
            single: self.pairs_nothing(),
            haplotypes: self.haplotypes,
            genome_size: self.genome_size,
            copy_depth_tenths: self.copy_depth.map(|it| (10.0 * it).ceil() as u64),
            prefix: self.prefix.clone().into(),
        })
    }

    /// The reads as the command line names them, for comparing one command with another.
    pub fn describe_reads(&self) -> Result<serde_json::Value> {
        let paths: Vec<_> = self.paths()?.iter().map(|path| path.display().to_string()).collect();
        let (mates, interleaved) = (self.files.first_mates.len(), self.files.interleaved.len());
        let (mate_pairs, single) = (self.mate_pairs.len(), self.files.single || self.is_counting);
        let mut reads = serde_json::json!({ "paths": paths, "mates": mates, "interleaved": interleaved, "mate_pairs": mate_pairs, "single": single });
        if !self.long_reads.is_empty() {
            reads["long_reads"] = self.long_reads.len().into();
        }
        if !self.evidence.hic.is_empty() {
            reads["hic"] = self.evidence.hic.len().into();
        }
        Ok(reads)
    }

    /// Whether the user wants all reads to be taken as single reads.
    pub fn pairs_nothing(&self) -> bool {
        self.files.single || self.unitigs
    }

    /// Whether mates are read together. That shows a file to be cut short or another sample's, even if no pairs are used.
    pub fn checks_mates(&self) -> bool {
        !self.files.single
    }

    /// The FASTA file by which CRAM is decoded.
    pub fn cram_reference(&self) -> Option<&Path> {
        self.files.cram_reference.as_deref()
    }

    /// Has this process decode CRAM by that.
    pub fn use_cram_reference(&self) {
        thresh_reads::alignments::set_cram_reference(self.cram_reference());
    }

    /// Whether a lane is among those of --long-reads.
    pub fn has_long_reads_in(&self, files: &ReadFiles) -> bool {
        self.long_reads.iter().any(|given| lanes::absolute(given).is_ok_and(|path| path == *files.first()))
    }

    /// What the lane with this number among [`Self::lanes`] is given as.
    pub fn given_as(&self, lane: usize, files: &ReadFiles) -> GivenAs {
        if !self.unitigs && self.has_long_reads_in(files) {
            return GivenAs::LongReads;
        } else if (self.mate_pairs.len()..self.libraries()).contains(&lane) {
            return GivenAs::HiC;
        }
        if lane < self.mate_pairs.len() && !self.pairs_nothing() { GivenAs::MatePairs } else { GivenAs::Ordinary }
    }

    /// The number of [`Self::paths`] that are given with --long-reads. They come last.
    pub fn paths_of_long_reads(&self) -> usize {
        if self.unitigs { 0 } else { self.long_reads.len() }
    }

    /// The number of lanes that are given with --mate-pairs or --hic.
    fn libraries(&self) -> usize {
        self.mate_pairs.len() + self.evidence.hic.len()
    }

    /// The number of those, and of the lanes that are given with -1 and -2.
    pub fn given_mates(&self) -> usize {
        self.libraries() + self.files.first_mates.len()
    }

    /// The number of [`Self::paths`] that options say hold pairs. They come first.
    pub fn paths_of_pairs(&self) -> usize {
        2 * self.given_mates() + self.files.interleaved.len()
    }

    /// Groups [`Self::paths`] into lanes of pairs and of single reads. The libraries of mate pairs and of Hi-C come first, and
    /// then those given with -1 and -2. Index reads among those are refused, unless the lane's first file `is_settled`.
    pub fn lanes(&self, is_settled: impl Fn(&Path) -> bool) -> Result<Vec<ReadFiles>> {
        let paths = self.paths()?;
        if !self.checks_mates() {
            return Ok(paths.into_iter().map(Lane::Single).collect());
        }
        let (libraries, rest) = paths.split_at(2 * self.libraries());
        let (firsts, rest) = rest.split_at(self.files.first_mates.len());
        let (seconds, rest) = rest.split_at(self.files.second_mates.len());
        let (interleaved, others) = rest.split_at(self.files.interleaved.len());
        let (others, long) = others.split_at(others.len() - self.long_reads.len());
        // `--unitigs` asks for no pairs, so only an option makes two files mates.
        let by_name = match self.unitigs && !self.is_counting {
            true => {
                lanes::PairedByName { lanes: others.iter().cloned().map(Lane::Single).collect(), ..Default::default() }
            }
            false => lanes::pair_by_name(others)?,
        };
        for [first, second] in by_name.unrelated.iter().map(|files| files.each_ref().map(|file| file.display())) {
            tracing::warn!(
                "{first} and {second} are named like mates, but their read names differ; taking them as single reads"
            );
        }
        for index in &by_name.indexes {
            tracing::info!("{} holds index reads or UMIs, and no mates", index.display());
        }
        let paired =
            libraries.as_chunks().0.iter().map(|[first, second]| (first, second)).chain(firsts.iter().zip(seconds));
        let mut unsettled = paired.clone().filter(|(first, _)| !self.pairs_nothing() && !is_settled(first));
        unsettled.try_for_each(|(first, second)| lanes::ensure_no_index([first, second]))?;
        let paired = paired.map(|(first, second)| Lane::Paired(first.clone(), second.clone()));
        let singles = by_name.lanes.into_iter().chain(long.iter().cloned().map(Lane::Single));
        Ok(paired.chain(interleaved.iter().cloned().map(Lane::Interleaved)).chain(singles).collect())
    }

    /// Returns every input: those of --mate-pairs, of --hic, of -1, of -2, of --interleaved, the rest, and those of --long-reads. The paths are
    /// absolute, so that they mean the same to every node.
    pub fn paths(&self) -> Result<Vec<PathBuf>> {
        let (first, second) = (self.files.first_mates.len(), self.files.second_mates.len());
        ensure!(first == second, "-1 names {first} files and -2 names {second}; give unpaired files without either");
        lanes::distinct_paths(self.given_paths())
    }

    /// The same as they were given, without a look at any file.
    pub fn given_paths(&self) -> impl Iterator<Item = &Path> {
        let Files { first_mates, second_mates, interleaved, reads, list, cram_reference: _, single: _ } = &self.files;
        let others = [first_mates, second_mates, interleaved, reads].into_iter().chain(list.as_ref().map(|it| &it.0));
        let libraries = self.mate_pairs.iter().chain(&self.evidence.hic);
        libraries.flatten().chain(others.flatten()).chain(&self.long_reads).map(PathBuf::as_path)
    }
}
