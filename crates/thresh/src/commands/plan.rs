//! `thresh plan`: estimates the nodes, memory, disk, network traffic and time that a job will need.
//!
//! It samples the start of each file, guesses the coverage if it can, and applies the same model of memory that the
//! nodes use. Without files it takes a size and a coverage.

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use rayon::prelude::*;
use serde::Serialize;
use thresh_cluster::{Workload, mebibytes};
use thresh_dna::Stretches;
use thresh_exchange::{Grid, Routing};
use thresh_reads::Lane;
use thresh_rules::Options;
use thresh_rules::library::GivenAs;
use thresh_rules::roles::Method;
use thresh_table::Sample;

use crate::args::lanes::distinct_paths;
use crate::args::{Assembly, MOST_NODES, USUAL_K, parse_coverage, parse_size};
use crate::host::allocation::Bound;
use crate::host::machine;
use crate::inputs;
use crate::process::memory::longest_window_bytes;
use crate::sizing::demand::{CPU_FOR_ORDERING, Genome, TRAFFIC_FOR_ORDERING};
use crate::sizing::input_size::{InputSize, likely_letters};
use crate::sizing::resources::{default_nodes, least_memory};
use crate::sizing::roles::Foreseen;

/// With fewer nodes than this, the loss of one node pauses the job.
const FEWEST_NODES: usize = 3;
/// At most this many files are sampled for repeats, which is about as much as a small job samples for itself.
const SAMPLED_FILES: usize = 32;
/// The length of the reads in a plan without any.
const USUAL_READ_LENGTH: u64 = 150;
const USUAL_HIFI_LENGTH: u64 = 15_000;
/// The lengths of such reads lie evenly within this much of that.
const USUAL_HIFI_SPREAD: u64 = 5_000;
/// No cluster could hold more, and the estimates would overflow.
const MOST_BASES: f64 = 1e15;

const DETAILS: &str = "\
Give it the reads and the options that `assemble` will be given. It reads up to 4 Gbases from the starts of the files, to find \
the coverage, on which memory and traffic depend. For a genome of over 500 Mb that is too little, so give --genome-size. \
Before there are any reads, give --genome-size and --coverage.

Examples:
  thresh plan --threads 16 --memory 60G --list files.txt
  thresh plan --threads 16 --memory 60G --genome-size 16G --coverage 13 --heterozygosity 0
  thresh plan --threads 4 --memory 4G --genome-size 16G --coverage 25 --heterozygosity 0 --hifi
  thresh plan --count --threads 16 --memory 60G --genome-size 16G reads/*.fq.gz";

#[derive(clap::Args)]
#[command(mut_arg("out", |out| out.required(false).default_value(".").hide(true)))]
#[command(mut_arg("force", |force| force.hide(true)))]
#[command(mut_arg("reads", |reads| reads.help("The files of reads, as for `assemble`; not pipes")))]
#[command(after_help = DETAILS)]
pub struct Args {
    #[command(flatten)]
    assembly: Assembly,

    /// Plan `thresh count` with this -k and --min-count, and not an assembly
    #[arg(long, conflicts_with_all = ["unitigs", "long_reads", "mate_pairs", "hic", "relative"])]
    count: bool,

    /// Plan without reads, for 2x150 pairs at this depth. Needs --genome-size
    #[arg(long, value_name = "X", requires = "genome_size", value_parser = parse_coverage)]
    coverage: Option<f64>,

    /// Plan for HiFi reads of 15 kb at that depth instead
    #[arg(long, requires = "coverage", conflicts_with_all = ["count", "unitigs"])]
    hifi: bool,

    /// The share of the bases at which the haplotypes differ, such as 0 or 0.005 [default: as the reads show, or else 0.0025]
    #[arg(long, value_name = "SHARE", value_parser = parse_heterozygosity)]
    heterozygosity: Option<f64>,

    /// Nodes to plan for [default: the fewest that hold the job in memory, and at least 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MOST_NODES as i64))]
    nodes: Option<u16>,

    /// Threads of each node
    #[arg(short, long, value_name = "T", default_value = "8")]
    threads: std::num::NonZeroU16,

    /// The most memory that each node can have [default: that of this machine]
    #[arg(short, long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,

    /// What the scratch disk of one host reads or writes in a second
    #[arg(long, value_name = "SIZE", default_value = "500M", value_parser = parse_size)]
    disk_speed: u64,

    /// Copies of the saved reads
    #[arg(long, value_name = "2|3", default_value_t = 2, value_parser = clap::value_parser!(u8).range(2..=3))]
    copies: u8,

    /// Reads are saved in batches of this much input text
    #[arg(long, value_name = "SIZE", default_value = "8M", value_parser = parse_size, hide_short_help = true)]
    batch_size: u64,

    // It gives exact numbers, for a program to read; there is no gain to measure. It is off because people read the
    // text more easily. Turn it on in a script that sizes a job. No journal entry is about it; journal/plan.md explains
    // the estimates.
    /// Print it as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    fn options(&self) -> Result<Options> {
        let options = self.assembly.options()?;
        if !self.count {
            return Ok(options);
        }
        ensure!(options.ks.len() <= 1, "a table has one k; give one value to -k");
        Ok(Options { ks: vec![options.ks.first().copied().unwrap_or(USUAL_K)], unitigs: true, ..options })
    }
}

/// The estimate. Figures in bytes are for the node that needs the most.
#[derive(Serialize)]
struct Plan {
    bases: u64,
    /// Those of them that the coverage is of.
    #[serde(skip)]
    counted_bases: u64,
    genome: Genome,
    nodes: usize,
    threads: usize,
    /// With this much, little is spilled to disk.
    memory_bytes: u64,
    least_memory_bytes: u64,
    /// The saved batches, the checkpoints, and what is spilled.
    disk_bytes: u64,
    /// What each node sends in all. It receives as much.
    sent_bytes: u64,
    /// The files in OUT, if the job is a count.
    #[serde(skip_serializing_if = "Option::is_none")]
    table_bytes: Option<u64>,
    /// The smallest job that can run at all.
    fewest_nodes: usize,
    /// Of all threads together.
    cpu_seconds: f64,
    /// It is missing if one host has too little memory.
    one_host: Option<OneHost>,
}

/// The job as one command on one host, whose nodes share the threads and the memory that the plan was given. Figures are for all of them.
#[derive(Serialize)]
struct OneHost {
    disk_bytes: u64,
    /// All that is ever spilled. That is more than the disk holds at a time.
    spilled_bytes: u64,
    /// All that goes to and from the scratch disk, if the page cache has no room to help.
    moved_bytes: u64,
    /// The bytes that the disk is taken to move in a second.
    disk_speed: u64,
    /// The time that the disk needs and that of the threads. They hardly overlap, since a step mostly waits for one of them.
    seconds: f64,
}

fn parse_heterozygosity(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.0..0.1).contains(it)).ok_or("give a share below 0.1, such as 0.005 for 0.5%")
}

pub fn run(args: &Args) -> Result<()> {
    args.assembly.use_cram_reference();
    let (mut paths, options) = (args.assembly.paths()?, args.options()?);
    let hic = distinct_paths(args.assembly.evidence.hic.iter().flatten().map(PathBuf::as_path))?;
    paths.retain(|path| !hic.contains(path));
    let (sizes, mut genome, roles) = if let Some((coverage, size)) = args.coverage.zip(options.genome_size) {
        ensure!(paths.is_empty(), "--coverage is for a plan without reads; leave out one or the other");
        let bases = coverage * size as f64;
        ensure!(bases <= MOST_BASES, "{bases:.0e} bases are too many; check --genome-size and --coverage");
        let (files, length) = if args.hifi { (1, USUAL_HIFI_LENGTH) } else { (2, USUAL_READ_LENGTH) };
        let sizes: Vec<_> =
            (0..files).map(|_| InputSize::of_random_reads(bases as u64 / length / files, length)).collect();
        let roles = Foreseen::of(&sizes, &options, |_| (GivenAs::Ordinary, !args.hifi));
        (sizes, Genome::with_coverage(coverage, &options, !options.single), roles)
    } else {
        inputs::ensure_any(&paths).map_err(|error| anyhow!("{error}, or give --genome-size and --coverage"))?;
        let sizes: Vec<_> = paths.par_iter().map(|path| InputSize::of(path)).collect::<Result<_>>()?;
        let lanes = args.assembly.lanes(|_| true)?;
        let paired = BTreeSet::from_iter(lanes.iter().filter(|it| it.has_pairs()).flat_map(Lane::files));
        let first_long = paths.len() - args.assembly.paths_of_long_reads();
        let given_as = |file| if file < first_long { GivenAs::Ordinary } else { GivenAs::LongReads };
        let roles = Foreseen::of(&sizes, &options, |file| (given_as(file), paired.contains(&paths[file])));
        let files = Vec::from_iter(roles.of_contigs().iter().map(|&file| (&paths[file], &sizes[file])));
        let genome = Genome::of(&files, &options, files.iter().any(|it| paired.contains(it.0)))?;
        (sizes, genome, roles)
    };
    genome.heterozygosity = args.heterozygosity.unwrap_or(genome.heterozygosity);
    genome.has_hifi_alone = roles.method == Some(Method::Overlaps);
    let plan = Plan::new(args, &sizes, (genome, &roles), Ordering::of(args, &hic)?)?;
    let text = if args.json { serde_json::to_string_pretty(&plan)? } else { plan.describe() };
    Ok(stdout().write_all(format!("{text}\n").as_bytes())?)
}

/// What one node must hold of the graph of the long reads, if they may be assembled by their overlaps.
fn graph_bytes(args: &Args, sizes: &[InputSize], genome: Genome, roles: &Foreseen) -> u64 {
    let [short, long] = [&roles.short, &roles.long].map(|files| files.iter().map(|&it| sizes[it].bases()).sum());
    let genome = match roles.method {
        Some(method) => (method == Method::Overlaps).then_some(genome),
        None => genome.by_long_reads(short, long),
    };
    let sampled = roles.long.iter().step_by(roles.long.len().div_ceil(SAMPLED_FILES).max(1));
    let lengths = match args.hifi {
        true => (USUAL_HIFI_LENGTH - USUAL_HIFI_SPREAD..=USUAL_HIFI_LENGTH + USUAL_HIFI_SPREAD).step_by(100).collect(),
        false => sampled.flat_map(|&it| sizes[it].sample().packed_reads()).map(|read| read.len() as u64).collect(),
    };
    genome.map_or(0, |it| it.unspillable_bytes(long, lengths))
}

/// What Hi-C and a relative add to a job.
struct Ordering {
    /// The files of Hi-C, and the text in them.
    hic_files: usize,
    hic_text_bytes: u64,
    /// The letters of the relative, and what its decoder needs.
    relative: (u64, u64),
    /// The packed bytes of both, of which each copy is saved.
    saved_bytes: u64,
    sent_bytes: u64,
    cpu_seconds: f64,
}

impl Ordering {
    fn of(args: &Args, hic: &[PathBuf]) -> Result<Self> {
        let sizes: Vec<_> = hic.par_iter().map(|path| InputSize::of(path)).collect::<Result<_>>()?;
        let hic_bases: u64 = sizes.iter().map(InputSize::bases).sum();
        let relative = args.assembly.evidence.relative.as_deref();
        let (letters, window) = relative.map_or((0, 0), |it| (likely_letters(it), longest_window_bytes(it, None)));
        Ok(Self {
            hic_files: sizes.len(),
            hic_text_bytes: sizes.iter().map(|it| it.likely_text_bytes).sum(),
            relative: (letters, window),
            saved_bytes: sizes.iter().map(InputSize::packed_bytes).sum::<u64>() + letters / 4,
            sent_bytes: TRAFFIC_FOR_ORDERING.of(hic_bases, letters) as u64,
            cpu_seconds: CPU_FOR_ORDERING.of(hic_bases, letters) / 1e9,
        })
    }
}

impl Plan {
    fn new(args: &Args, sizes: &[InputSize], (genome, roles): (Genome, &Foreseen), ordering: Ordering) -> Result<Self> {
        let (bases, options) = (sizes.iter().map(InputSize::bases).sum(), args.options()?);
        let needs = match args.count {
            true => genome.needs_of_table(options.ks[0], options.min_count == Some(1)),
            false => genome.needs(&options),
        };
        let (threads, memory) = (
            usize::from(args.threads.get()),
            args.memory.unwrap_or_else(|| machine::memory(machine::SHORT_PATIENCE, Bound::Lower)),
        );
        let share_sent = if genome.has_hifi_alone { 1.0 } else { 1.0 - share_spared(sizes, &options) };
        let peak_bytes_per_base = share_sent * needs.memory;
        let (inputs, batch_bytes) = (sizes.len() + ordering.hic_files, args.batch_size);
        let text_bytes = sizes.iter().map(|it| it.likely_text_bytes).sum::<u64>() + ordering.hic_text_bytes;
        let batches = text_bytes / batch_bytes;
        // Each thread may read two files of mates.
        let windows =
            args.assembly.paths()?.into_iter().flat_map(thresh_reads::Input::open).map(|it| it.long_window_bytes());
        let window_bytes = Workload::largest_windows(windows, 2 * threads);
        let long_reads = sizes.iter().rev().take(args.assembly.paths_of_long_reads());
        let long_read_bases = long_reads.map(|it| it.bases().max(it.likely_text_bytes / 2)).sum();
        let workload_with = |nodes, threads| {
            let links = Grid::new(nodes, Routing::Auto.on_hosts(nodes, 1)).peers(0).len();
            let workload = Workload {
                bases,
                long_read_bases,
                peak_bytes_per_base,
                inputs,
                batches,
                batch_bytes,
                window_bytes,
                nodes,
                links,
                threads,
                send_budget: 0,
            };
            Workload { send_budget: workload.usual_send_budget(), ..workload }
        };
        let workload = |nodes| workload_with(nodes, threads);
        // A node checks its memory before it has read anything, and takes half of the text to be bases.
        let graph_bytes = graph_bytes(args, sizes, genome, roles);
        let least_for = |workload| {
            let workload = Workload { bases: bases.max(text_bytes / 2), ..workload };
            let for_graph = workload.minimum_to_hold(graph_bytes);
            least_memory(&workload, ordering.hic_text_bytes / 2, ordering.relative).max(for_graph)
        };
        let least = |nodes| least_for(workload(nodes));
        let liked = |nodes| workload(nodes).liked().max(least(nodes));
        let fewest = |need: &dyn Fn(usize) -> u64| (1..=MOST_NODES).find(|&nodes| need(nodes) <= memory);
        let fewest_nodes = fewest(&least).with_context(|| {
            format!("no number of nodes can do with {} each; give more --memory, or fewer --threads", mebibytes(memory))
        })?;
        let nodes = match args.nodes.map(usize::from) {
            Some(nodes) if nodes < fewest_nodes => {
                bail!("with {} each, the job needs at least {fewest_nodes} nodes", mebibytes(memory))
            }
            Some(nodes) => nodes,
            None => fewest(&liked).unwrap_or(fewest_nodes).max(FEWEST_NODES),
        };
        let copies = |nodes: usize| nodes.min(args.copies.into()) as u64;
        let packed: u64 = sizes.iter().map(InputSize::packed_bytes).sum::<u64>() + ordering.saved_bytes;
        let besides = (bases as f64 * needs.disk) as u64 + u64::from(args.copies) * ordering.saved_bytes;
        let disk_bytes = most_saved(sizes, batch_bytes, nodes, copies(nodes))
            + besides / nodes as u64
            + workload(nodes).spilled(memory);
        let local = default_nodes(threads, memory).min(threads);
        let (of_local, share) = (workload_with(local, threads.div_ceil(local)), memory / local as u64);
        let lacking = local as u64 * of_local.spilled(share);
        let cpu_seconds = bases as f64 * needs.cpu_nanoseconds / 1e9 + ordering.cpu_seconds;
        let one_host = (least_for(of_local.clone()) <= share).then(|| {
            let saved: u64 = sizes.iter().map(|it| it.saved_bytes(batch_bytes)).sum();
            let (kept, liked) = (copies(local) * saved + besides, local as u64 * of_local.liked_pool_bytes());
            let spilled_bytes = genome.spilled_bytes(liked, local as u64 * of_local.pool_bytes(share));
            let moved_bytes = kept + needs.further_bytes_moved(bases, saved, spilled_bytes);
            let seconds = moved_bytes as f64 / args.disk_speed as f64 + cpu_seconds / threads as f64;
            OneHost { disk_bytes: kept + lacking, spilled_bytes, moved_bytes, disk_speed: args.disk_speed, seconds }
        });
        let to_owners =
            (bases as f64 * share_sent * needs.traffic + ordering.sent_bytes as f64) * mean_hops(&workload(nodes));
        Ok(Self {
            bases,
            counted_bases: roles.of_contigs().iter().map(|&file| sizes[file].bases()).sum(),
            genome,
            sent_bytes: (to_owners as u64 + (copies(nodes) - 1) * packed) / nodes as u64,
            nodes,
            threads,
            memory_bytes: liked(nodes).min(memory),
            least_memory_bytes: least(nodes),
            disk_bytes,
            table_bytes: args.count.then_some((needs.results * bases as f64) as u64),
            fewest_nodes,
            cpu_seconds,
            one_host,
        })
    }

    fn describe(&self) -> String {
        let Self { nodes, threads, fewest_nodes, .. } = *self;
        let [memory, least, disk] = [self.memory_bytes, self.least_memory_bytes, self.disk_bytes].map(mebibytes);
        let coverage = match self.genome {
            Genome { coverage, is_assumed: false, .. } => {
                let size = thresh_report::bases(self.counted_bases as f64 / coverage);
                format!("which cover a genome of {size} about {coverage:.0} times")
            }
            Genome { coverage, .. } => {
                format!("taken to cover the genome {coverage:.0} times; --genome-size would tell")
            }
        };
        let sent = self.sent_bytes as f64;
        [
            format!("input    about {:.3} Gbases, {coverage}", self.bases as f64 / 1e9),
            format!("nodes    {nodes} of {threads} threads; the job can run on as few as {fewest_nodes}"),
            format!("memory   {memory} for each node; down to {least}, it spills to disk"),
            format!("disk     {disk} for each node, in its --state-dir"),
            format!(
                "network  {} from each node and as much to it, which takes {:.1} s at 1 Gbit/s; {:.1} bytes for each base",
                mebibytes(self.sent_bytes),
                8.0 * sent / 1e9,
                sent * nodes as f64 / self.bases.max(1) as f64,
            ),
            format!("cpu      about {:.1} core-minutes in all, on a recent server", self.cpu_seconds / 60.0),
            match self.one_host {
                Some(OneHost { disk_bytes, spilled_bytes, moved_bytes, disk_speed, seconds }) => format!(
                    "one host alone, without --nodes, needs {} in its --state-dir, and spills {} in all\n\
                     time     about {:.1} minutes there, if its disk moves {} at {} a second",
                    mebibytes(disk_bytes),
                    mebibytes(spilled_bytes),
                    seconds / 60.0,
                    mebibytes(moved_bytes),
                    mebibytes(disk_speed),
                ),
                None => "one host alone has too little memory".to_owned(),
            },
        ]
        .into_iter()
        .chain(self.table_bytes.map(|bytes| format!("table    about {} in OUT", mebibytes(bytes))))
        .collect::<Vec<_>>()
        .join("\n")
    }
}

/// The links that a message crosses on average: none to its own node, one to a peer, and two to any other node.
fn mean_hops(workload: &Workload) -> f64 {
    (2 * (workload.nodes - 1) - workload.links) as f64 / workload.nodes as f64
}

/// The bytes of saved batches on the fullest node. A node keeps the batches that it reads, and its share of the other
/// nodes' further copies. A compressed file is read by one node, so a few large ones make the load uneven.
fn most_saved(sizes: &[InputSize], batch_size: u64, nodes: usize, copies: u64) -> u64 {
    let saved = |input_size: &InputSize| input_size.saved_bytes(batch_size);
    let total: u64 = sizes.iter().map(saved).sum();
    let mut wholes: Vec<_> = sizes.iter().filter(|input_size| !input_size.is_divisible).map(saved).collect();
    wholes.sort_unstable();
    let mut loads = vec![0; nodes];
    for bytes in wholes.into_iter().rev() {
        *loads.iter_mut().min().expect("there is a node") += bytes;
    }
    let read = loads.into_iter().fold(total / nodes as u64, u64::max);
    read + (copies - 1) * (total - read) / (nodes as u64 - 1).max(1)
}

/// The fraction of k-mers that take no memory at their owners. These come from satellites and adapters, whose repeats
/// are combined before they are sent.
fn share_spared(sizes: &[InputSize], options: &Options) -> f64 {
    let kmers = |k| sizes.iter().map(|input_size| input_size.kmers(k)).sum();
    let k = options.first_k(kmers);
    let mut halves = [(); 2].map(|()| Sample::new(k, kmers(k), MOST_NODES));
    for input_size in sizes.iter().step_by(sizes.len().div_ceil(SAMPLED_FILES)) {
        let mut spans = Vec::new();
        let all = input_size.sample().stretches(&mut spans);
        let (earlier, later) = all.spans.split_at(all.spans.len() / 2);
        halves[0].add(Stretches { spans: earlier, ..all });
        halves[1].add(Stretches { spans: later, ..all });
    }
    halves[0].share_spared(&halves[1])
}
