//! The `thresh` command.
//!
//! Each module imports only from those below it.
//!
//! | Module | What it is for |
//! |---|---|
//! | `commands` | Sizing a job, writing out a script for it, printing a table, and the reference |
//! | `launch` | The three ways to start a job. Each ends by making a process a node |
//! | `record` | Which job a command means, whether it may resume that, and what may be deleted |
//! | `setup` | From the command line to a node's configuration |
//! | `client` | The commands that talk to a job |
//! | `output` | What OUT holds, and whether the success of a job is also that of a command |
//! | `inputs` | The reads that a node declares |
//! | `state` | The state folder: its records, its locks, and the file by which clients find a job |
//! | `sizing` | The size and needs of the input, and the share of each node |
//! | `args` | The options, and how files are grouped into lanes |
//! | `process` | Memory, messages on standard error, exit codes, SIGTERM, and hangs at the start |
//! | `host` | What this machine has, and what Slurm has given to this process |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod args;
mod client;
mod commands;
mod host;
mod inputs;
mod launch;
mod output;
mod process;
mod record;
mod setup;
mod sizing;
mod state;

use std::ffi::OsString;
use std::io::Write;

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use tracing::Level;

use crate::commands::{example, plan};
use crate::host::machine;
pub use crate::launch::node::PlatformHook;
pub use crate::process::allocator::Allocator;
pub use crate::process::memory::postpone_huge_pages;
use crate::process::{exit, log, look, memory};

const FIRST_STEPS: &str = "\
A first run:
  thresh assemble -o out -1 reads_1.fq.gz -2 reads_2.fq.gz

The contigs are then in out/contigs.fa, and out/report.html describes the run.";

const WAYS_TO_ASSEMBLE: &str = "\
Examples:
  On this machine:
    thresh assemble -o out -1 reads_1.fq.gz -2 reads_2.fq.gz
  Chromosomes from HiFi reads and Hi-C:
    thresh assemble -o out hifi.bam --hic hic_R1.fq.gz,hic_R2.fq.gz
  Exact unitigs, from a pipe:
    fasterq-dump --stdout --split-spot SRR1 | thresh assemble -k 31 --min-count 2 --unitigs -o out -
  Under Slurm, with one node in each task:
    srun --no-kill --kill-on-bad-exit=0 --wait=0 thresh assemble -o out --list files.txt
  On each of three hosts that share nothing, with its own rank and its own reads:
    thresh assemble --peers a:7000,b:7000,c:7000 --rank 0 --job-name s1 --secret-file secret -o out lane0.fq.gz

If a job is interrupted, run the same command again: it resumes. The exit code is 75 if that is worth trying, and 1 or \
2 if the input or the options have to be changed first.";

const WAYS_TO_EVALUATE: &str = "\
Examples:
  Any assembly:
    thresh evaluate --assembly genome.fa.gz -o judged reads/*.fq.gz
  Contigs and alternates, with the reads that `thresh assemble --keep-state -o out` has saved:
    thresh evaluate --assembly out/contigs.fa --assembly out/alternates.fa \\
      --state-dir out/state -o judged reads/*.fq.gz

Mates count as single reads. It runs under srun and with --peers as `assemble` does. All nodes give \
the same --assembly, and one that can read it is enough. An assembly that was left in --parts is \
named as if it were one file, as in out/contigs.fa.";

const WAYS_TO_SCAFFOLD: &str = "\
Examples:
  By the sample's own Hi-C:
    thresh scaffold --assembly contigs.fa --hic hic_R1.fq.gz,hic_R2.fq.gz -o chromosomes
  Along the genome of a relative:
    thresh scaffold --assembly contigs.fa --relative reference.fa.gz -o chromosomes

It runs under srun and with --peers as `assemble` does, which takes --hic and --relative too.";

const WAYS_TO_COUNT: &str = "\
Examples:
  One sample:
    thresh count -o tables/s1 s1_R1.fq.gz s1_R2.fq.gz
  With the reads that `thresh assemble --keep-state -o out` has saved:
    thresh count --state-dir out/state -o tables/s1 s1_R1.fq.gz s1_R2.fq.gz

Reads are not trimmed. Other tools know the table as tables/s1/kmers. It runs under srun and with --peers as `assemble` does.";

const WAYS_TO_MERGE: &str = "\
Examples:
  A panel:
    thresh matrix --samples sheet.tsv -o panel
  One more sample, and only the k-mers that an association study can use:
    printf 'old\\tpanel\\ns65\\ttables/s65\\n' > more.tsv
    thresh matrix --samples more.tsv --min-samples 5 -o gwas

It runs under srun and with --peers as `assemble` does. Every host must see every table, at the same path.";

/// Assembles large and polyploid genomes from HiFi or short reads, on one machine or on a cluster.
#[derive(Parser)]
#[command(version = thresh_version::VERSION, after_help = FIRST_STEPS, max_term_width = 120)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    /// How much to log: error, warn, info, debug or trace
    #[arg(long, global = true, env = "THRESH_LOG", default_value = "info", value_name = "LEVEL", display_order = 100)]
    log: Level,
}

#[derive(Subcommand)]
enum Command {
    /// Assemble reads into contigs, on this machine or on a cluster
    #[command(after_help = WAYS_TO_ASSEMBLE)]
    Assemble(args::Job),
    /// Judge any assembly against the reads: its QV, its completeness, and where its errors are
    #[command(after_help = WAYS_TO_EVALUATE, mut_arg("serve", |serve| serve.hide(true)))]
    Evaluate(args::Evaluate),
    /// Order the contigs of any assembly into chromosomes, by Hi-C or along the genome of a relative
    #[command(after_help = WAYS_TO_SCAFFOLD, mut_args(args::Scaffold::hide_if_for_streams))]
    Scaffold(args::Scaffold),
    /// Count the k-mers of reads exactly, and save them as a table that KMC's tools read
    #[command(after_help = WAYS_TO_COUNT, mut_arg("serve", |serve| serve.hide(true)))]
    Count(args::Count),
    /// Merge the tables of many samples into a matrix of presence and absence, as kmersGWAS reads it
    #[command(after_help = WAYS_TO_MERGE, mut_args(args::Matrix::hide_if_for_reads))]
    Matrix(args::Matrix),
    /// Print a table or a matrix as text: each k-mer, a tab, and its count or a 0 or 1 for each sample
    Dump(args::Dump),
    /// Exit with 0 if OUT holds the result of a command with the same arguments, whole and unchanged
    Check(args::Check),
    /// Estimate the nodes, memory, disk and network traffic that an assembly or a count will need
    Plan(plan::Args),
    /// Write out the Slurm script, the Snakemake workflow for panels, or the Nextflow module
    #[command(after_help = "Examples:\n  thresh example slurm\n  thresh example snakemake -o my-workflow")]
    Example(example::Args),
    /// Assemble slowly in one process, to check that `assemble` gives the same contigs. It takes no reference genome
    Reference(args::Reference),
    /// Make a synthetic genome with known repeats and errors, and its reads
    Simulate(thresh_simulate::Args),
    /// Score contigs against a known genome: how much they cover, how long they are, and how often they are wrong
    Score(thresh_simulate::ScoreArgs),
    /// Stream reads into a running job
    Submit(client::submit::Args),
    /// Look up the exact counts of k-mers in a job started with --serve
    Query(client::query::Args),
    /// Show a running job's phase, nodes and faults
    Status(client::status::Args),
    /// End a running job
    Stop(client::Contact),
    /// Print a script that completes commands and options in your shell
    #[command(after_help = "Example:\n  thresh completions bash > ~/.local/share/bash-completion/completions/thresh")]
    Completions {
        /// The shell, such as bash, zsh or fish
        shell: clap_complete::Shell,
    },
    /// Print the size and the stamp of an input, or nothing if it is gone. By this the workflow follows reads at URLs
    #[command(hide = true)]
    Stamp { input: std::path::PathBuf },
    /// Print the rows of the workflow's sheet as JSON
    #[command(hide = true)]
    Sheet { sheet: std::path::PathBuf },
    /// One of the nodes that `assemble` starts
    #[command(hide = true)]
    LaunchedNode(launch::local::ChildArgs),
}

/// The options that take several files, separated by commas.
const LIST_OPTIONS: [&str; 6] = ["-1", "-2", "--interleaved", "--long-reads", "--mate-pairs", "--hic"];

/// Puts names in place of the URLs in a command line, or ends the process. This precedes parsing, whose messages quote arguments.
fn without_secrets(args: &[OsString]) -> Vec<OsString> {
    let hide = |(at, arg): (usize, &OsString)| {
        let Some(text) = arg.to_str() else { return arg.clone() };
        let is_list =
            LIST_OPTIONS.iter().any(|it| text.starts_with(it) || args[..at].last().is_some_and(|last| last == it));
        thresh_reads::url::without_secrets(text, is_list)
            .unwrap_or_else(|words| Cli::command().error(clap::error::ErrorKind::InvalidValue, words).exit())
            .into()
    };
    args.iter().enumerate().map(hide).collect()
}

/// Parses a command line, or ends the process. The parser's coloured messages quote arguments as they are.
fn parse(args: Vec<OsString>) -> Cli {
    pause_limit_in(&args).into_iter().for_each(look::Look::limit_inputs);
    let matches = ignoring_empty_variables(Cli::command()).try_get_matches_from(&args);
    matches.and_then(|matches| cli_of(&matches)).unwrap_or_else(|error| {
        let cause = std::error::Error::source(&error).map(|it| it.to_string().into());
        let is_safe_message = thresh_reads::url::redacted(&error.to_string()) == error.to_string();
        let is_safe = |word: &OsString| log::made_safe(&word.to_string_lossy()) == word.to_string_lossy();
        if !error.use_stderr() || args.iter().chain(&cause).all(is_safe) && is_safe_message {
            error.exit();
        }
        // The parser's own line ends cannot be told from those of a name.
        let line = Vec::from_iter(error.to_string().split_whitespace()).join(" ");
        let _ = writeln!(std::io::stderr(), "{}", log::made_safe(&line));
        std::process::exit(error.exit_code())
    })
}

fn cli_of(matches: &clap::ArgMatches) -> Result<Cli, clap::Error> {
    let mut cli = Cli::from_arg_matches(matches)?;
    if let (Command::Evaluate(args), Some((_, matches))) = (&mut cli.command, matches.subcommand()) {
        args.note_patterns(matches);
    }
    Ok(cli)
}

/// A `--list` is read while the command line is parsed, and may hang. So its limit is found first, without reading it.
fn pause_limit_in(args: &[OsString]) -> Option<u64> {
    let unread =
        |arg: clap::Arg| if arg.get_id() == "list" { arg.value_parser(clap::value_parser!(OsString)) } else { arg };
    let command = ignoring_empty_variables(Cli::command()).mut_subcommands(|it| it.mut_args(unread));
    command.try_get_matches_from(args).ok()?.subcommand()?.1.try_get_one("pause_limit").ok()?.copied()
}

/// Pipelines often export a variable that has no value, and mean none by it.
fn ignoring_empty_variables(command: clap::Command) -> clap::Command {
    let is_empty = |arg: &clap::Arg| arg.get_env().and_then(std::env::var_os).is_some_and(|value| value.is_empty());
    command.mut_args(|arg| if is_empty(&arg) { arg.env(None) } else { arg }).mut_subcommands(ignoring_empty_variables)
}

/// Carries out a command line, and ends the process.
pub fn main(args: impl IntoIterator<Item = OsString>, hook: PlatformHook) -> ! {
    machine::spare_addresses();
    thresh_cluster::declare_version(thresh_version::VERSION);
    let given = Vec::from_iter(args);
    let args = without_secrets(&given);
    process::title::replace(&given, &args);
    let cli = parse(args);
    log::start(cli.log);
    exit::on_any_panic();
    let result = run(cli.command, cli.log, hook);
    log::finish();
    let Err(error) = result else { std::process::exit(0) };
    exit::with(&error)
}

fn run(command: Command, log: Level, hook: PlatformHook) -> Result<()> {
    let is_job = matches!(
        command,
        Command::Assemble(_) | Command::Evaluate(_) | Command::Scaffold(_) | Command::Count(_) | Command::Matrix(_)
    );
    if is_job || matches!(command, Command::Reference(_)) {
        tracing::info!("thresh {}", thresh_version::VERSION);
    }
    // A job's command may be a node itself, and decides once it knows its memory.
    if !is_job {
        memory::resume_huge_pages();
    }
    match command {
        Command::Assemble(job) => launch::run(job.of_assembly()?, log, hook),
        Command::Scaffold(args) => launch::run(args.into_job()?, log, hook),
        Command::Evaluate(args) => launch::run(args.into_job()?, log, hook),
        Command::Count(args) => launch::run(args.into_job()?, log, hook),
        Command::Matrix(args) => launch::run(args.into_job()?, log, hook),
        Command::Stamp { input } => commands::workflow::print_stamp(&input),
        Command::Sheet { sheet } => commands::workflow::print_sheet(&sheet),
        Command::Dump(args) => commands::dump::run(&args),
        Command::LaunchedNode(args) => launch::local::run_child(&args, hook),
        Command::Check(args) => output::check_result(&args.into_job().inspect(inputs::prepare)?),
        Command::Plan(args) => plan::run(&args),
        Command::Example(args) => example::run(&args),
        Command::Reference(args) => commands::reference::run(&args),
        Command::Simulate(args) => thresh_simulate::run(args),
        Command::Score(args) => thresh_simulate::run_score(&args),
        Command::Submit(args) => client::submit::run(&args),
        Command::Query(args) => client::query::run(&args),
        Command::Status(args) => client::status::run(&args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "thresh", &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
        Command::Stop(contact) => contact.with_client(async |client| Ok(client.stop().await?)),
    }
}
