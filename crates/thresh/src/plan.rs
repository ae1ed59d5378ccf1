//! `thresh plan`: what a job will need, judged from the start of each file by the model that nodes themselves go by.

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use serde::Serialize;
use thresh_cluster::{Workload, mebibytes};
use thresh_exchange::{Grid, Routing};

use crate::args::{Assembly, MOST_NODES, parse_size};
use crate::machine;
use crate::volume::Volume;

/// With fewer, the loss of one node pauses the job.
const FEWEST_NODES: usize = 3;

/// Takes the reads and the options that `assemble` will be given, and reads 8 MB of each file at most. Memory is
/// reckoned for a repetitive genome at 40x: with less coverage, the same amount of reads needs more.
#[derive(clap::Args)]
#[command(mut_arg("out", |out| out.required(false).default_value(".").hide(true)))]
#[command(mut_arg("force", |force| force.hide(true)))]
#[command(after_help = "Example:\n  thresh plan --threads 16 --memory 60G --list files.txt")]
pub struct Args {
    #[command(flatten)]
    assembly: Assembly,

    /// Nodes to plan for [default: the fewest that hold the job in memory, and at least 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MOST_NODES as i64))]
    nodes: Option<u16>,

    /// Threads of each node
    #[arg(short, long, value_name = "T", default_value = "8")]
    threads: std::num::NonZeroUsize,

    /// The most memory that each node can have [default: that of this machine]
    #[arg(short, long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,

    /// Print it as JSON
    #[arg(long)]
    json: bool,
}

/// Bytes are those of each node.
#[derive(Serialize)]
struct Plan {
    bases: u64,
    nodes: usize,
    threads: usize,
    /// With this much, little is spilled to disk.
    memory_bytes: u64,
    least_memory_bytes: u64,
    /// The saved batches, and what is spilled.
    disk_bytes: u64,
    /// The smallest job that can run at all.
    fewest_nodes: usize,
}

pub fn run(args: &Args) -> Result<()> {
    let paths = args.assembly.paths()?;
    ensure!(!paths.is_empty(), "no reads were given; name FASTQ or FASTA files");
    let volumes: Vec<_> = paths.par_iter().map(|path| Volume::of(path)).collect::<Result<_>>()?;
    let plan = Plan::new(args, &volumes)?;
    println!("{}", if args.json { serde_json::to_string_pretty(&plan)? } else { plan.describe() });
    Ok(())
}

impl Plan {
    fn new(args: &Args, volumes: &[Volume]) -> Result<Self> {
        let (bases, options) = (volumes.iter().map(Volume::bases).sum(), args.assembly.options()?);
        let (threads, memory) = (args.threads.get(), args.memory.unwrap_or_else(machine::memory));
        let workload = |nodes| {
            let links = Grid::new(nodes, Routing::Auto).peers(0).len();
            let workload = Workload { bases, options: options.clone(), nodes, links, threads, send_budget: 0 };
            Workload { send_budget: workload.usual_send_budget(), ..workload }
        };
        let fewest = |need: fn(&Workload) -> u64| (1..=MOST_NODES).find(|&nodes| need(&workload(nodes)) <= memory);
        let fewest_nodes = fewest(Workload::minimum).with_context(|| {
            format!("no number of nodes can do with {} each; give more --memory, or fewer --threads", mebibytes(memory))
        })?;
        let nodes = match args.nodes.map(usize::from) {
            Some(nodes) if nodes < fewest_nodes => {
                bail!("with {} each, the job needs at least {fewest_nodes} nodes", mebibytes(memory))
            }
            Some(nodes) => nodes,
            None => fewest(Workload::liked).unwrap_or(fewest_nodes).max(FEWEST_NODES),
        };
        let (liked, least_memory_bytes) = (workload(nodes).liked(), workload(nodes).minimum());
        let saved = volumes.iter().map(Volume::packed_bytes).sum::<u64>() * nodes.min(2) as u64 / nodes as u64;
        let disk_bytes = saved + workload(nodes).spilled(memory);
        Ok(Self {
            bases,
            nodes,
            threads,
            memory_bytes: liked.min(memory),
            least_memory_bytes,
            disk_bytes,
            fewest_nodes,
        })
    }

    fn describe(&self) -> String {
        let Self { nodes, threads, fewest_nodes, .. } = *self;
        let [memory, least, disk] = [self.memory_bytes, self.least_memory_bytes, self.disk_bytes].map(mebibytes);
        [
            format!("input    about {:.3} Gbases", self.bases as f64 / 1e9),
            format!("nodes    {nodes} of {threads} threads; the job can run on as few as {fewest_nodes}"),
            format!("memory   {memory} for each node; down to {least}, it spills to disk"),
            format!("disk     {disk} for each node, in its --state-dir"),
        ]
        .join("\n")
    }
}
