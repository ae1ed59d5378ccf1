//! The `thresh` command.

mod args;
mod client;
mod inputs;
mod launch;
mod machine;
mod member;
mod output;
mod setup;
mod state;

use std::ffi::OsString;

use anyhow::Result;
use clap::{Parser, Subcommand};
use thresh_cluster::Platform;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Has the last word on what a node runs on. The fault tests put a network and a disk that fail in its way.
pub type Refit = fn(Platform) -> Platform;

/// Assembles short reads into contigs on a cluster, and gives the same bytes whatever fails on the way.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    /// How much to log: error, warn, info or debug
    #[arg(long, global = true, env = "THRESH_LOG", default_value = "info", value_name = "LEVEL")]
    log: Level,
}

#[derive(Subcommand)]
enum Command {
    /// Assemble reads, on nodes started here or as one node of a job that spans hosts
    Assemble(args::Job),
    /// Assemble reads in one process, plainly: the definition of the right answer
    Reference(args::Reference),
    /// Make a synthetic genome with known repeats and errors, and its reads
    Simulate(thresh_simulate::Args),
    /// Run one node, for people who start nodes themselves
    #[command(mut_arg("peers", |peers| peers.required(true)))]
    Node(args::Job),
    /// Stream reads into a running job
    Submit(client::submit::Args),
    /// Look up the exact counts of k-mers in a job started with --serve
    Query(client::query::Args),
    /// Show a running job's phase, nodes and faults
    Status(client::status::Args),
    /// End a running job
    Stop(client::Contact),
    /// One of the nodes that `assemble` starts
    #[command(hide = true)]
    LaunchedNode(launch::ChildArgs),
}

/// Carries out a command line, and ends the process.
pub fn main(args: impl IntoIterator<Item = OsString>, refit: Refit) -> ! {
    let cli = Cli::parse_from(args);
    let log = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_target(false);
    tracing_subscriber::registry().with(log).with(Targets::new().with_target("thresh", cli.log)).init();
    // A node with a broken invariant must not limp on. Once it is gone, the others do its work.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::exit(101);
    }));
    let result = run(cli.command, cli.log, refit).inspect_err(|error| eprintln!("error: {error:#}"));
    std::process::exit(result.is_err().into());
}

fn run(command: Command, log: Level, refit: Refit) -> Result<()> {
    match command {
        Command::Assemble(job) | Command::Node(job) if job.cluster.peers.is_some() => {
            member::run_with_peers(&job, refit)
        }
        Command::Assemble(job) | Command::Node(job) => launch::run(&job, log),
        Command::LaunchedNode(args) => launch::run_child(&args, refit),
        Command::Reference(args) => reference(&args),
        Command::Simulate(args) => thresh_simulate::run(args),
        Command::Submit(args) => client::submit::run(&args),
        Command::Query(args) => client::query::run(&args),
        Command::Status(args) => client::status::run(&args),
        Command::Stop(contact) => contact.with_client(async |client| Ok(client.stop().await?)),
    }
}

fn reference(args: &args::Reference) -> Result<()> {
    let (options, paths) = (args.assembly.options()?, args.assembly.paths()?);
    anyhow::ensure!(!paths.is_empty(), "no reads were given; name FASTQ or FASTA files");
    output::prepare(&args.assembly)?;
    rayon::ThreadPoolBuilder::new().num_threads(args.threads.map_or(0, usize::from)).build_global()?;
    let reads = thresh_reference::Reads::from_files(&paths)?;
    thresh_reference::assemble(&reads, &options).write(&args.assembly.out)
}
