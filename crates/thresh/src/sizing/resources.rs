//! Divides `--threads` and `--memory` among the nodes that one command runs.
//!
//! Both options are totals for the command. A command that starts nodes on this machine shares them out. With `--peers`
//! or under `srun` the command is a single node, which gets all of them. What reading its pipes takes is set aside first.

use anyhow::{Result, ensure};
use thresh_cluster::{Config, Workload, mebibytes};
use thresh_reads::Input;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::library::GivenAs;

use super::input_size::likely_letters;
use super::pipe_memory::PipeMemory;
use crate::args::Job;
use crate::host::machine;
use crate::host::slurm_step::Step;
use crate::process::look::Look;
use crate::process::memory::{bases_with_longest_record, count_later_windows, longest_window_bytes};

/// By default a command starts one node for so many threads.
const THREADS_PER_NODE: usize = 4;
/// With fewer nodes than this, the loss of one pauses the job.
const FEWEST_DEFAULT_NODES: usize = 3;
/// A batch is acknowledged only once this many nodes hold it.
pub const NODES_FOR_A_STREAM: usize = 2;
const MOST_DEFAULT_NODES: usize = 8;
/// No more nodes are started by default than can each have this much memory.
const LEAST_DEFAULT_NODE_MEMORY: u64 = 256 << 20;
/// Beyond so many nodes, each must have twice as much. Smaller ones spill more, and spend their time on page faults.
const MOST_SMALL_DEFAULT_NODES: usize = 4;

/// The nodes that a command starts by default with so many threads and so much memory, if it may add a thread or two.
pub fn default_nodes(threads: usize, memory: u64) -> usize {
    let usual = (threads / THREADS_PER_NODE).clamp(FEWEST_DEFAULT_NODES, MOST_DEFAULT_NODES);
    let small = (memory / LEAST_DEFAULT_NODE_MEMORY) as usize;
    usual.min(small.clamp(1, MOST_SMALL_DEFAULT_NODES).max(small / 2))
}

/// The least memory of a node in a job that also has so many bases of Hi-C, and assemblies of so many letters whose decoders need
/// these `windows`. A plan names it, and a command with less is refused.
pub fn least_memory(workload: &Workload, hic_bases: u64, (letters, windows): (u64, u64)) -> u64 {
    let for_hic = Bounds::USUAL.most_bytes(hic_bases);
    (workload.minimum_to_evaluate(letters) + for_hic).max(workload.minimum_to_hold(windows))
}

/// What one command may use, and how many nodes share it.
pub struct Resources {
    threads: usize,
    /// If the user gave no number of threads, fewer may be used to save memory.
    are_threads_given: bool,
    memory: u64,
    nodes: usize,
}

impl Resources {
    /// Those of a command that is one node. Unless the user says otherwise, it takes `cores` threads, and an equal part of
    /// the memory with the other commands of its job on this machine, of which there are `commands_here` in all.
    pub fn of_one_node(job: &Job, cores: usize, commands_here: usize) -> Result<Self> {
        let available = job.available_memory();
        let memory = job.cluster.memory.unwrap_or(available / 10 * 9 / commands_here as u64);
        ensure!(
            memory <= available,
            "--memory is {}, but this machine, its cgroup or the allocation allows only {}M; lower --memory, which is \
             the total for this command",
            mebibytes(memory),
            available >> 20,
        );
        let threads = job.cluster.threads.map(|it| usize::from(it.get()));
        Ok(Self { threads: threads.unwrap_or(cores).max(1), are_threads_given: threads.is_some(), memory, nodes: 1 })
    }

    /// Those of a command that starts its nodes on this machine. If `--nodes` is not given, a job that is being resumed
    /// keeps the `earlier_nodes` that it had.
    pub fn of_local_job(job: &Job, earlier_nodes: Option<usize>) -> Result<Self> {
        // Each task of `srun` may run a job of its own.
        let (cores, commands) = Step::current().map_or((usize::MAX, 1), |step| (step.cores, step.tasks_here));
        let whole = Self::of_one_node(job, cores.min(machine::cores()), commands)?;
        let fewest = if job.cluster.stream.is_empty() { 1 } else { NODES_FOR_A_STREAM };
        let nodes = job.cluster.nodes.map(usize::from).or(earlier_nodes);
        let nodes = nodes.unwrap_or_else(|| whole.default_nodes_for(job).max(fewest));
        if whole.are_threads_given && whole.threads < nodes {
            tracing::warn!("each node needs a thread, so {nodes} are used although --threads is {}", whole.threads);
        }
        Ok(Self { nodes, ..whole })
    }

    /// Each node needs decoders of its own, and those of CRAM may take gigabytes.
    fn default_nodes_for(&self, job: &Job) -> usize {
        let windows = crate::process::many_files::look_at_each(&job.assembly.paths().unwrap_or_default(), |path| {
            let _look = Look::at_input(path.as_ref());
            Input::long_window_bytes_at(path)
        });
        let have_room = |&nodes: &usize| {
            let decoders = Workload::largest_windows(windows.iter().copied(), self.threads.div_ceil(nodes));
            self.memory / nodes as u64 >= decoders + LEAST_DEFAULT_NODE_MEMORY
        };
        (2..=self.default_nodes()).rfind(have_room).unwrap_or(1)
    }

    fn default_nodes(&self) -> usize {
        default_nodes(self.threads, self.memory).min(if self.are_threads_given { self.threads } else { usize::MAX })
    }

    /// The number of nodes that this command runs.
    pub fn nodes(&self) -> usize {
        self.nodes
    }

    /// Sets the threads, the memory and the send buffer of a node, and fails if that memory is below the minimum. If the
    /// threads do not divide evenly, the number is rounded up, and [`Resources::threads_of_nodes`] has the exact ones.
    pub fn assign(&self, config: &mut Config, send_buffer: Option<u64>, pipes: &PipeMemory) -> Result<()> {
        let bases = config.inputs.iter().map(|input| input.likely_bases()).sum();
        let hic = config.inputs.iter().filter(|input| input.pairing.given_as == GivenAs::HiC);
        let hic_bases = hic.map(|input| input.likely_bases()).sum();
        let assemblies = || config.spec.task.genomes().iter();
        let letters = assemblies().map(|it| likely_letters(it)).sum();
        let windows = assemblies().map(|it| longest_window_bytes(it, None)).sum();
        let share = self.memory.saturating_sub(pipes.bytes()) / self.nodes as u64;
        config.threads = self.threads.div_ceil(self.nodes);
        let (mut are_windows_counted, mut batch_bases) = (false, None);
        loop {
            config.memory = share.min(machine::memory_of_process(config.threads));
            config.send_budget =
                send_buffer.map_or_else(|| config.workload(0).usual_send_budget(), |bytes| bytes as usize);
            are_windows_counted = are_windows_counted || count_later_windows(config);
            let workload = config.workload(bases);
            let minimum = least_memory(&workload, hic_bases, (letters, windows));
            let batch_bases = *batch_bases.get_or_insert_with(|| bases_with_longest_record(config));
            // Each thread needs room for a chromosome, and a slower job is better than none.
            let may_drop_threads = !self.are_threads_given || config.memory >= minimum;
            let minimum = minimum.max(workload.minimum_for_batch(batch_bases));
            if config.memory >= minimum {
                return Ok(());
            }
            let can_spare_thread = may_drop_threads && config.threads > 1;
            ensure!(
                can_spare_thread || share < minimum,
                "each process needs {} KiB of addresses for this input, and may not have them; raise `ulimit -v` and \
                 `ulimit -d`, or limit the memory in another way",
                machine::addresses_for(minimum, config.threads).div_ceil(1 << 10),
            );
            let is_usual = config.inputs.iter().all(|input| input.batch_size == Workload::USUAL_BATCH_BYTES);
            // Whole mebibytes for each node keep the figures exact when they are divided again.
            let total = |bytes: u64| mebibytes(pipes.added_to(bytes.next_multiple_of(1 << 20) * self.nodes as u64));
            ensure!(
                can_spare_thread,
                "this command needs at least {} of memory for this input, would like {}, and has {}; raise --memory, \
                 or lower --threads{}{}",
                total(minimum),
                total(workload.liked().max(minimum)),
                mebibytes(self.memory),
                if self.nodes > 1 { " or --nodes" } else { "" },
                if is_usual { "" } else { ", or use the default --batch-size" },
            );
            config.threads -= 1;
        }
    }

    /// Tells the user what this command will use, once [`Resources::assign`] has configured its nodes.
    pub fn log(&self, config: &Config) {
        let (nodes, threads) = (config.spec.peers.len(), self.threads_of_nodes(config.threads).iter().sum::<usize>());
        let here = if self.nodes == nodes { "all" } else { "one" };
        tracing::info!(
            "nodes: {nodes}, {here} in this command; threads: {threads}; memory: {}",
            mebibytes(self.memory)
        );
    }

    /// The threads of each node, none of which has more than `most`.
    pub fn threads_of_nodes(&self, most: usize) -> Vec<usize> {
        (0..self.nodes).map(|node| ((self.threads + node) / self.nodes).clamp(1, most)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn given(threads: usize, memory: u64) -> Resources {
        Resources { threads, are_threads_given: true, memory, nodes: 1 }
    }

    #[test]
    fn the_default_nodes_use_exactly_the_threads_that_are_given() {
        for threads in 1..100 {
            let whole = given(threads, u64::MAX);
            let shares = Resources { nodes: whole.default_nodes(), ..whole }.threads_of_nodes(usize::MAX);
            assert_eq!(shares.iter().sum::<usize>(), threads);
            assert!(shares.len() >= threads.min(3));
        }
        assert_eq!([100 << 20, 1 << 30, 4 << 30].map(|memory| given(32, memory).default_nodes()), [1, 4, 8]);
        assert_eq!([2 << 30, 3 << 30].map(|memory| given(32, memory).default_nodes()), [4, 6]);
    }
}
