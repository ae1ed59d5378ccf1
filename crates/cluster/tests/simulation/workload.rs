//! The job that a seed runs, and its right answers. Its files are real, in the working directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use flate2::write::GzEncoder;
use parking_lot::Mutex;
use thresh_cluster::{Config, Declared, FileFacts, JobSpec, Location, Pairing, SourceKind};
use thresh_exchange::Routing;
use thresh_reads::{Batch, InputError, Lane, Stamp, Stamper};
use thresh_reference::{Assembly, Evaluation, Reads};
use thresh_rules::Options;

use crate::entropy::{one_in, pick};

/// Longer than any series of faults, so a job that has it must ride them all out.
pub const LONG_PAUSE_LIMIT: Duration = Duration::from_secs(150);
const SHORT_PAUSE_LIMIT: Duration = Duration::from_secs(10);
const UNEQUAL_MEMORY: [u64; 3] = [64 << 10, 84 << 20, 1 << 30];
/// No file changes during a run. Their real stamps would differ each time that a seed is run.
pub const FIXED_STAMP: Stamper =
    |path| if thresh_reads::url::is_url(path) { Stamp::of(path) } else { path.metadata().map(|_| Stamp::default()) };

pub struct Workload {
    pub spec: JobSpec,
    /// Of each node.
    pub hosts: Vec<usize>,
    /// Of each host, if there are any.
    pub racks: Vec<usize>,
    pub inputs: Vec<Input>,
    pub reads: Vec<Vec<u8>>,
    pub expected: Assembly,
    /// It is the right answer in place of that, if the job evaluates assemblies.
    pub evaluation: Option<Evaluation>,
    pub pause_limit: Duration,
    /// No submitter closes its stream before this time.
    pub first_closing: Duration,
    pub threads: usize,
    /// Whether each process has any number up to that.
    pub has_unequal_threads: bool,
    /// Whether all hosts give the name of the first, as clones of one image do.
    pub have_hosts_one_name: bool,
    /// A node that names the inputs of all others too.
    pub names_all: Option<usize>,
    /// Those of a client that the nodes which start from now on have in their process.
    pub pipe_checksums: std::sync::OnceLock<thresh_cluster::PipeChecksums>,
    /// Whether a node that finds an earlier job on its disk cannot vouch for that job's streams.
    pub doubts_saved_streams: bool,
    /// How the name of every OUT begins.
    out: String,
    pub has_shared_out: bool,
    pub memory: u64,
    /// Whether each process has memory of its own size instead.
    has_unequal_memory: bool,
    pub send_budget: usize,
    /// How many times as many reads it has as the largest usual job, and at least 1.
    pub relative_size: f32,
}

pub struct Input {
    pub declared: Declared,
    /// The only node that names it, unless all do.
    pub named_by: Option<usize>,
    /// What a client has to submit. A file needs none.
    pub batches: Vec<Batch>,
}

impl Workload {
    /// `has_adapters` says whether some reads end in an adapter or in poly-G.
    pub fn draw(has_adapters: bool) -> Self {
        let nodes = pick(&[1, 2, 2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 10, 12]);
        let host_count = pick(&[1, 2, 3, nodes]).min(nodes);
        Self::on((0..nodes).map(|node| node * host_count / nodes).collect(), false, has_adapters)
    }

    /// A job for a script: it has one stream and nothing else, and it does not wait for nodes to name their inputs.
    pub fn streamed(hosts: &[usize]) -> Self {
        let mut workload =
            Self { pause_limit: LONG_PAUSE_LIMIT, send_budget: 4 << 20, ..Self::on(hosts.to_vec(), true, true) };
        // Every link is then in use, so a script that breaks one knows that it matters.
        // A hundred nodes would have thousands of links, though, which take too long to simulate.
        workload.spec.routing = if hosts.len() < 64 { Routing::Direct } else { Routing::TwoHop };
        workload
    }

    /// A job of peers on five to ten hosts, which has the links and the memory to begin while its last files are read.
    pub fn with_late_readers() -> Self {
        let mut workload = Self::streamed(&Vec::from_iter(0..fastrand::usize(5..=10)));
        (workload.spec.own_inputs, workload.spec.group_shards) = (true, pick(&[None, Some(4)]));
        (workload.memory, workload.send_budget) = (pick(&[84 << 20, 1 << 30]), pick(&[4 << 10, 1 << 20]));
        if one_in(4) {
            workload.share_file();
        } else {
            crate::lanes::give_each_node_a_lane(&mut workload, true);
            let are_shared = one_in(4);
            workload.inputs.iter_mut().for_each(|it| it.named_by = it.named_by.filter(|_| !are_shared));
        }
        workload.draw_threads();
        workload
    }

    /// The same with several threads for each node, and so with plain files.
    pub fn with_late_readers_and_threads() -> Self {
        let mut workload = Self::streamed(&Vec::from_iter(0..fastrand::usize(5..=10)));
        (workload.spec.own_inputs, workload.memory, workload.threads) = (true, 1 << 30, pick(&[2, 3]));
        workload.send_budget = pick(&[4 << 10, 1 << 20]);
        crate::lanes::give_each_node_a_lane(&mut workload, false);
        workload
    }

    pub fn serve(&mut self) {
        (self.spec.serve, self.spec.options.trim) = (true, false);
        self.expected = assemble(&self.reads, &self.spec.options);
    }

    /// Repeats the reads, and makes the batches as many times as large, so that the job's traffic can fill a link.
    pub fn enlarge(&mut self, times: usize) {
        let reads = Vec::from_iter((0..times * self.reads.len()).map(|_| pick(&self.reads)));
        self.inputs = vec![Input::draw(0, &reads, &self.spec, true, times as u64)];
        self.spec.options.min_count = Some(times as u64 * 3 / 2);
        (self.expected, self.reads, self.memory) = (assemble(&reads, &self.spec.options), reads, 84 << 20);
    }

    /// Another sample on the same hosts, with the same options and names of streams. Its OUT is emptied, or is new.
    pub fn next_sample(&self, number: usize, keeps_name: bool, keeps_out: bool) -> Self {
        let job_name = if keeps_name { self.spec.job_name.clone() } else { Some(format!("sample-{number}")) };
        let (spec, reads) = (JobSpec { job_name, ..self.spec.clone() }, draw_reads(true));
        let next_input = |(index, (share, last)): (usize, (&[Vec<u8>], &Input))| {
            let is_stream = last.declared.kind == SourceKind::Stream;
            let mut input = Input::draw(10 * number + index, share, &spec, is_stream, 1);
            if is_stream {
                input.declared.name.clone_from(&last.declared.name);
            }
            Input { named_by: last.named_by, ..input }
        };
        let shares = reads.chunks(reads.len().div_ceil(self.inputs.len()));
        let mut next = Self {
            inputs: shares.zip(&self.inputs).enumerate().map(next_input).collect(),
            expected: assemble(&reads, &spec.options),
            out: if keeps_out { self.out.clone() } else { format!("out{number}") },
            hosts: self.hosts.clone(),
            racks: self.racks.clone(),
            evaluation: None,
            threads: 1,
            has_unequal_threads: false,
            spec,
            reads,
            pipe_checksums: Default::default(),
            ..*self
        };
        next.draw_threads();
        for out in next.outs() {
            let _ = fs::remove_dir_all(&out);
            fs::create_dir(out).unwrap();
        }
        next
    }

    /// Compressed files are inflated by threads of the operating system, which would escape the simulation.
    pub fn draw_threads(&mut self) {
        let is_compressed = |input: &Input| fs::read(&input.declared.name).is_ok_and(|bytes| bytes[0] != b'>');
        if !self.inputs.iter().any(is_compressed) {
            self.threads = pick(&[1, 2, 3]);
        }
    }

    fn on(hosts: Vec<usize>, is_one_stream: bool, has_adapters: bool) -> Self {
        let mut spec = JobSpec {
            task: thresh_cluster::Task::Assemble,
            job_name: None,
            options: draw_options(),
            peers: hosts.iter().enumerate().map(|(node, host)| format!("host{host}:{node}")).collect(),
            own_inputs: !is_one_stream && one_in(2),
            serve: !is_one_stream && one_in(3),
            parts: one_in(5),
            routing: pick(&[Routing::Direct, Routing::TwoHop]),
            regroups: false,
            group_shards: None,
            most_gathered_bytes: None,
            work_stealing_from: 0,
            run_id: None,
            keep_state: false,
            most_copies: 2,
            allows_overlaps: false,
        };
        // This draw decides nothing. Without it, each seed that once found a bug would give another job.
        one_in(2);
        spec.options.trim &= !spec.serve;
        let reads = draw_reads(has_adapters);
        let shares = reads.chunks(reads.len().div_ceil(if is_one_stream { 1 } else { fastrand::usize(1..=3) }));
        let inputs =
            shares.enumerate().map(|(number, share)| Input::draw(number, share, &spec, is_one_stream, 1)).collect();
        let expected = assemble(&reads, &spec.options);
        let workload = Self {
            // A draw would give each seed that once found a bug other faults.
            relative_size: 1.0,
            has_unequal_memory: !is_one_stream && reads.len().is_multiple_of(3),
            spec,
            hosts,
            racks: Vec::new(),
            inputs,
            reads,
            expected,
            evaluation: None,
            pause_limit: if one_in(6) { SHORT_PAUSE_LIMIT } else { LONG_PAUSE_LIMIT },
            threads: 1,
            has_unequal_threads: false,
            first_closing: Duration::ZERO,
            have_hosts_one_name: false,
            names_all: None,
            pipe_checksums: Default::default(),
            doubts_saved_streams: false,
            out: "out".to_owned(),
            has_shared_out: one_in(2),
            memory: pick(&[64 << 10, 84 << 20, 84 << 20]),
            send_budget: pick(&[4 << 10, 1 << 20]),
        };
        workload.outs().iter().for_each(|out| fs::create_dir(out).unwrap());
        workload
    }

    /// Puts runs of hosts into up to four racks, of any sizes.
    pub fn draw_racks(&mut self) {
        let count = pick(&[1, 2, 3, 4]);
        self.racks = (0..=self.hosts[self.nodes() - 1]).map(|_| fastrand::usize(..count)).collect();
        self.racks.sort_unstable();
    }

    pub fn rack_of(&self, node: usize) -> Option<usize> {
        self.racks.get(self.hosts[node]).copied()
    }

    /// Gives a script's job one file that all nodes see, in place of its stream.
    pub fn share_file(&mut self) {
        self.inputs = vec![self.file_of(0, &self.reads)];
    }

    /// The same with a file that only this node names.
    pub fn give_file_to(&mut self, node: usize) {
        self.share_file();
        (self.inputs[0].named_by, self.spec.own_inputs) = (Some(node), true);
    }

    /// Moves so many reads of a script's stream to a file, which one node names, or all.
    pub fn add_file(&mut self, named_by: Option<usize>, reads: usize) {
        let (streamed, rest) = self.reads.split_at(self.reads.len() - reads);
        let file = Input { named_by, ..self.file_of(1, rest) };
        self.inputs = vec![Input::draw(0, streamed, &self.spec, true, 1), file];
        self.spec.own_inputs |= named_by.is_some();
    }

    fn file_of(&self, number: usize, reads: &[Vec<u8>]) -> Input {
        let one_node = JobSpec { peers: self.spec.peers[..1].to_vec(), own_inputs: false, ..self.spec.clone() };
        Input::draw(number, reads, &one_node, false, 1)
    }

    /// Gives the last input, which has about all reads, about so many batches.
    pub fn cut_into(&mut self, batches: usize) {
        let (text, input) = (fasta(&self.reads), self.inputs.last_mut().unwrap());
        let Declared { name, kind, batch_size, .. } = &mut input.declared;
        *batch_size = (text.len() / batches) as u64;
        match kind {
            SourceKind::File(facts) => *facts = FileFacts::of(&Lane::Single(&*name), *batch_size, FIXED_STAMP).unwrap(),
            _ => input.batches = batches_of(name, &text, *batch_size),
        }
    }

    pub fn nodes(&self) -> usize {
        self.hosts.len()
    }

    pub fn streams(&self) -> impl Iterator<Item = (usize, &Input)> {
        self.inputs.iter().enumerate().filter(|(_, input)| input.declared.kind == SourceKind::Stream)
    }

    pub fn out_of(&self, host: &str) -> PathBuf {
        if self.has_shared_out { self.out.clone().into() } else { format!("{}-{host}", self.out).into() }
    }

    pub fn outs(&self) -> Vec<PathBuf> {
        let mut outs: Vec<_> = self.hosts.iter().map(|host| self.out_of(&format!("host{host}"))).collect();
        outs.sort();
        outs.dedup();
        outs
    }

    /// For a new process of a node.
    pub fn config(&self, node: usize) -> Config {
        let host = format!("host{}", if self.have_hosts_one_name { 0 } else { self.hosts[node] });
        let incarnation = fastrand::u64(..);
        let spill_dir = PathBuf::from(format!("spill-{incarnation}"));
        fs::create_dir(&spill_dir).unwrap();
        let named = self
            .inputs
            .iter()
            .filter(|input| input.named_by.is_none_or(|only| only == node || self.names_all == Some(node)));
        Config {
            spec: self.spec.clone(),
            node,
            incarnation,
            late_address: None,
            pipe_checksums: self.pipe_checksums.get().cloned().unwrap_or_default(),
            is_first_process: false,
            lacks_folder: false,
            is_folder_unread: false,
            disk_room: None,
            gone: Default::default(),
            job_id: 1,
            finished_jobs: Vec::new(),
            jobs_beside: Default::default(),
            out: self.out_of(&host),
            location: Location { host, rack: self.rack_of(node).map(|rack| format!("rack{rack}")) },
            inputs: named.map(|input| input.declared.clone()).collect(),
            spill_dir,
            overflow_dir: None,
            cram_reference: None,
            first_out: None,
            objection: None,
            may_lack_genomes: false,
            real_out: 0,
            streams_of_results: Default::default(),
            resumed: None,
            threads: self.threads - if self.has_unequal_threads { incarnation as usize % self.threads } else { 0 },
            memory: if self.has_unequal_memory { UNEQUAL_MEMORY[incarnation as usize % 3] } else { self.memory },
            send_budget: self.send_budget,
            writes_steps: false,
            force: false,
            forfeited: None,
            published: None,
            request: Default::default(),
            input_warnings: Vec::new(),
            unconfirmed_streams: Vec::new(),
            has_lost_record: false,
            means_saved_streams: !self.doubts_saved_streams,
            pause_limit: self.pause_limit,
        }
    }

    /// Every k-mer of the reads as it is spelt there, with its count on both strands, and some that are not there.
    pub fn counts(&self, k: usize) -> Vec<(Vec<u8>, u64)> {
        let mut spelt = BTreeMap::<&[u8], u64>::new();
        let kmers = self.reads.iter().flat_map(|read| read.windows(k)).filter(|kmer| !kmer.contains(&b'N'));
        kmers.for_each(|kmer| *spelt.entry(kmer).or_default() += 1);
        let times = |kmer: &[u8]| spelt.get(kmer).copied().unwrap_or(0);
        let strangers = (0..spelt.len() / 8).map(|_| bases(k));
        let with_count = |kmer: Vec<u8>| (kmer.clone(), times(&kmer) + times(&reverse_complement(&kmer)));
        spelt.keys().map(|kmer| kmer.to_vec()).chain(strangers).map(with_count).collect()
    }
}

impl Input {
    pub fn draw(number: usize, reads: &[Vec<u8>], spec: &JobSpec, must_stream: bool, scale: u64) -> Self {
        let text = fasta(reads);
        let (name, batch_size) = (format!("reads-{number}"), scale * pick(&[300, 700, 2000]));
        let mut batches = Vec::new();
        let kind = if must_stream || spec.peers.len() > 1 && one_in(2) {
            batches = batches_of(&name, &text, batch_size);
            SourceKind::Stream
        } else {
            write_file(Path::new(&name), &text, one_in(3));
            SourceKind::File(FileFacts::of(&Lane::Single(&name), batch_size, FIXED_STAMP).unwrap())
        };
        let named_by = (spec.own_inputs && one_in(2)).then(|| fastrand::usize(..spec.peers.len()));
        Self {
            declared: Declared {
                name,
                pairing: Pairing::SINGLE,
                kind,
                batch_size,
                identities: Vec::new(),
                ignores_mates: false,
            },
            named_by,
            batches,
        }
    }
}

fn fasta(reads: &[Vec<u8>]) -> Vec<u8> {
    reads.iter().flat_map(|read| [b">r\n", &read[..], b"\n"].concat()).collect()
}

fn batches_of(name: &str, text: &[u8], batch_size: u64) -> Vec<Batch> {
    let batches = Mutex::new(Vec::new());
    let keep = |_, batch| {
        batches.lock().push(batch);
        Ok::<_, InputError>(())
    };
    thresh_reads::for_each_batch_of(name, text, batch_size, 1, keep).unwrap();
    batches.into_inner()
}

fn write_file(path: &Path, text: &[u8], is_compressed: bool) {
    let mut file = fs::File::create(path).unwrap();
    if is_compressed {
        GzEncoder::new(&file, flate2::Compression::new(2)).write_all(text).unwrap();
    } else {
        file.write_all(text).unwrap();
    }
}

pub fn assemble(reads: &[Vec<u8>], options: &Options) -> Assembly {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| thresh_reference::assemble(&Reads::from_letters(reads), options))
}

fn draw_options() -> Options {
    let unitigs = one_in(3);
    let ks: &[usize] = if unitigs { pick(&[&[21], &[35]]) } else { pick(&[&[], &[21][..], &[15, 33], &[17, 25, 41]]) };
    let min_count = pick(&[None, Some(1), Some(2), Some(3)]);
    Options {
        ks: ks.to_vec(),
        min_count,
        unitigs,
        min_contig_len: pick(&[1, 60]),
        gfa: one_in(3),
        trim: !unitigs,
        ..Options::DEFAULT
    }
}

/// From a genome with a repeat and a run of one letter, at a coverage that leaves gaps to rescue and errors to clean.
fn draw_reads(has_adapters: bool) -> Vec<Vec<u8>> {
    let (repeat, stretch) = (bases(60), || bases(fastrand::usize(100..400)));
    let genome = [stretch(), repeat.clone(), stretch(), vec![b'A'; 50], stretch(), repeat].concat();
    let length = pick(&[60, 100]);
    let read = |_| {
        let mut read = genome[fastrand::usize(..=genome.len() - length)..][..length].to_vec();
        if has_adapters && one_in(20) {
            let tail = thresh_rules::trim::ADAPTERS[0][0].iter().chain(&[b'G'; 100]).skip(pick(&[0, 32]));
            read[fastrand::usize(..length)..].iter_mut().zip(tail).for_each(|(letter, tail)| *letter = *tail);
        }
        read.iter_mut().filter(|_| one_in(200)).for_each(|letter| *letter = pick(b"ACGTN"));
        if one_in(2) { reverse_complement(&read) } else { read }
    };
    (0..genome.len() * fastrand::usize(6..20) / length).map(read).collect()
}

pub fn bases(length: usize) -> Vec<u8> {
    (0..length).map(|_| pick(b"ACGT")).collect()
}

pub fn reverse_complement(letters: &[u8]) -> Vec<u8> {
    let complement = |letter| b"ACGT".iter().position(|it| it == letter).map_or(b'N', |base| b"TGCA"[base]);
    letters.iter().rev().map(complement).collect()
}
