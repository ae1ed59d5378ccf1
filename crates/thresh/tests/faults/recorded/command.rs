//! The command line of `scripts/faults`, which runs the black-box tests by hand, at any size and on any executable.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use clap::{Args, Parser, Subcommand};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::clients::{Clients, PacedStream};
use super::history::{Ending, Event, Expected, History, final_results};
use super::job::{Outcome, describe};
use super::large::{Input, SCENARIOS};
use super::paired::Lanes;
use super::promises::{add_to_summary, check};
use super::workload::{LARGE_K, answers_for_files, answers_for_streams, simulate};
use super::{random, sleep, words};
use crate::harness::Namespaces;

/// Checks thresh's five promises from outside. Jobs run in $TMPDIR.
#[derive(Parser)]
struct Options {
    /// The executable to test
    #[arg(long, global = true, default_value = env!("CARGO_BIN_EXE_thresh"))]
    thresh: PathBuf,
    // It keeps the logs and the history of a job; there is no gain to measure. It is off because many jobs would fill
    // the disk. Turn it on to study one schedule. See journal/black-box-checker.md.
    /// Keep the folders of the jobs that pass, too
    #[arg(long, global = true)]
    keep: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run random schedules of faults on small jobs
    Random(Random),
    /// Run random schedules of faults on the default assembly of paired reads
    Pairs(Pairs),
    /// Run named scenarios on a large job, one at a time
    Large(Large),
    /// Be the clients of a job on other hosts, and write a history
    Record(Record),
    /// Check such a history against the promises
    Check(Check),
}

#[derive(Args)]
#[command(args_override_self = true)]
struct Random {
    /// How many to run, with consecutive seeds
    #[arg(long, default_value_t = 8)]
    schedules: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Run these instead, as in 3,17
    #[arg(long, value_delimiter = ',')]
    seeds: Vec<u64>,
    /// How many to run at once; they mostly wait
    #[arg(long, default_value_t = 4)]
    jobs: usize,
    // It needs no network namespaces; no gain in time was measured. It is off because no node could then be cut off.
    // Turn it on where namespaces should not be made. See journal/black-box-checker.md.
    /// Stay on loopback
    #[arg(long)]
    no_partitions: bool,
}

#[derive(Args)]
struct Pairs {
    /// The first and the second FASTQ file of each lane in turn, plain or gzip
    #[arg(required = true)]
    reads: Vec<PathBuf>,
    /// Evaluate this assembly by the reads, and make none. It may be given twice
    #[arg(long)]
    assembly: Vec<PathBuf>,
    #[command(flatten)]
    schedules: Random,
}

#[derive(Args)]
struct Large {
    /// Eight or more plain FASTQ files
    #[arg(required = true)]
    reads: Vec<PathBuf>,
    /// The seed of the victims and the delays
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// A multiple of four, from 24
    #[arg(long, default_value_t = 64)]
    nodes: usize,
    /// Run only these
    #[arg(long, value_delimiter = ',', value_parser = SCENARIOS.iter().map(|it| it.name).collect::<Vec<_>>())]
    only: Vec<String>,
    // It lets the faults meet cleaning and a second round too. It is off because the jobs then take longer, by a time
    // that was not measured. Turn it on after a change to those stages. See journal/fewer-harnesses.md.
    /// Assemble contigs with two values of k, instead of unitigs
    #[arg(long)]
    contigs: bool,
    /// The digest of the reference's results, which spares running it
    #[arg(long)]
    digest: Option<String>,
}

#[derive(Args)]
struct Record {
    history: PathBuf,
    /// As given to the nodes
    #[arg(long)]
    peers: String,
    #[arg(long)]
    job_name: String,
    #[arg(long)]
    secret_file: String,
    /// The nodes' assembly options, as in --assembly='-k 21,33'
    #[arg(long, default_value = "")]
    assembly: String,
    /// The number of streams, which the nodes must name 0, 1 and so on
    #[arg(long, default_value_t = 2)]
    streams: usize,
    /// The seed of the reads
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of reads in all, which have 100 bases
    #[arg(long, default_value_t = 50_000)]
    reads: usize,
    /// The time over which they are submitted
    #[arg(long, default_value_t = 30.0)]
    seconds: f64,
    /// The seconds to wait for results after that
    #[arg(long, default_value_t = 180.0)]
    patience: f64,
    // It ends the job, so that the nodes' exit codes can be judged; there is no gain to measure. It is off because
    // other clients may still need the job. Turn it on for the last client. See journal/black-box-checker.md.
    /// Stop the job after the last lookup
    #[arg(long)]
    stop: bool,
}

#[derive(Args)]
struct Check {
    history: PathBuf,
    /// For each OUT on any host, the output of `cat contigs.fa spectrum.tsv graph.gfa alternates.fa contigs.tsv
    /// scaffolds.fa scaffolds.agp 2>/dev/null | sha256sum | cut -c1-16`
    #[arg(long)]
    digest: Vec<String>,
    /// Or a copy of a finished OUT, whose totals are then checked too
    #[arg(long)]
    out: Vec<PathBuf>,
    /// Those of the nodes that ended by themselves
    #[arg(long, value_delimiter = ',')]
    exit_codes: Vec<i32>,
    /// What the faults imply for the job
    #[arg(long, default_value = "finish")]
    expect: Ending,
}

#[test]
#[ignore = "not a test, but the entry point of scripts/faults, which passes one argument on each line of a variable"]
fn main() {
    let Ok(args) = std::env::var("THRESH_FAULTS_ARGS") else { return };
    let Options { thresh, keep, command } = Options::parse_from(["scripts/faults"].into_iter().chain(args.lines()));
    let thresh = &thresh.canonicalize().expect("--thresh names no file").display().to_string();
    let has_passed = match command {
        Command::Random(args) => {
            run_schedules(args, |seed, has_namespaces| random::run(thresh, seed, has_namespaces, keep))
        }
        Command::Pairs(Pairs { reads, assembly, schedules }) => {
            let absolute = |file: &PathBuf| file.canonicalize().unwrap().display().to_string();
            let lanes =
                Lanes::new(thresh, reads.iter().map(absolute).collect(), assembly.iter().map(absolute).collect());
            run_schedules(schedules, |seed, has_namespaces| lanes.run(seed, has_namespaces, keep))
        }
        Command::Large(args) => run_large(thresh, keep, args),
        Command::Record(args) => record(thresh, args),
        Command::Check(args) => check_history(args),
    };
    std::process::exit(i32::from(!has_passed));
}

/// Prints each outcome as it comes, and then what all of them exercised. Gives whether all passed.
fn report(outcomes: impl FnOnce(&(dyn Fn(String, Outcome) + Sync))) -> bool {
    let state = Mutex::new((BTreeMap::new(), Vec::new(), 0));
    outcomes(&|name, Outcome { events, failure }| {
        let (summary, failed, all) = &mut *state.lock();
        println!("{name}: {}{failure}", if failure.is_empty() { "ok" } else { "FAILED\n" });
        add_to_summary(summary, &events);
        failed.extend((!failure.is_empty()).then_some(name));
        *all += 1;
    });
    let (summary, failed, all) = state.into_inner();
    summary.iter().for_each(|(what, number)| println!("{number:10}  {what}"));
    println!("{} of {all} jobs kept every promise", all - failed.len());
    failed.iter().for_each(|name| println!("FAILED: {name}"));
    failed.is_empty()
}

fn run_schedules(args: Random, run: impl Fn(u64, bool) -> Outcome + Sync) -> bool {
    let has_namespaces = !args.no_partitions && Namespaces::are_available();
    if !has_namespaces {
        println!("partitions are skipped: they need network namespaces, ip and nft");
    }
    let seeds =
        if args.seeds.is_empty() { (args.first_seed..).take(args.schedules as usize).collect() } else { args.seeds };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.jobs).build().unwrap();
    let run = |seed| run(seed, has_namespaces);
    report(|add| {
        pool.install(|| seeds.into_iter().par_bridge().for_each(|seed| add(format!("seed {seed}"), run(seed))))
    })
}

fn run_large(thresh: &str, keep: bool, args: Large) -> bool {
    let files: Vec<_> = args.reads.iter().map(|file| file.canonicalize().unwrap()).collect();
    let assembly = words(&format!("-k {LARGE_K}{}", if args.contigs { ",63" } else { " --min-count 2 --unitigs" }));
    // The right answers take minutes to find, so they are kept for as long as the files and the options are the same.
    let versions: Vec<_> = files.iter().map(|it| it.metadata().map(|it| (it.len(), it.modified())).unwrap()).collect();
    let key = xxhash_rust::xxh3::xxh3_64(format!("{assembly:?} {files:?} {versions:?}").as_bytes());
    let cache = std::env::temp_dir().join(format!("thresh-answers-{key:x}.json"));
    if !cache.exists() {
        fs::write(&cache, serde_json::to_vec(&answers_for_files(thresh, &assembly, &files, args.digest)).unwrap())
            .unwrap();
    }
    let answers = serde_json::from_slice(&fs::read(&cache).unwrap()).unwrap();
    let input = Input { thresh: thresh.to_owned(), files, assembly, answers, nodes: args.nodes };
    let chosen = SCENARIOS.iter().filter(|it| args.only.is_empty() || args.only.iter().any(|name| name == it.name));
    report(|add| chosen.for_each(|scenario| add(scenario.name.to_owned(), scenario.run(&input, args.seed, keep))))
}

/// Submits the streams so that they close one after another, and keeps looking up k-mers until the job has published.
fn record(thresh: &str, args: Record) -> bool {
    let reads = simulate(args.seed, args.reads, args.streams);
    let expected = Expected { serves: true, ..answers_for_streams(thresh, &words(&args.assembly), &reads) };
    let contact = vec![
        format!("--peers={}", args.peers),
        format!("--job-name={}", args.job_name),
        format!("--secret-file={}", args.secret_file),
    ];
    let (clients, began) =
        (Clients::new(&args.history, expected, reads, [vec![thresh.into()], contact]), Instant::now());
    for stream in 0..args.streams {
        PacedStream::start(&clients, stream, args.seconds * (stream + 1) as f64 / args.streams as f64);
    }
    clients.in_background(Clients::keep_looking_up);
    println!("submitting");
    let mut attempts = (0..).take_while(|_| began.elapsed().as_secs_f64() < args.seconds + args.patience);
    let last_status = attempts.find_map(|_| {
        sleep(0.5);
        clients.status().filter(|status| status.published && clients.look_up_everything())
    });
    println!("the job {}", if last_status.is_some() { "published" } else { "did not publish in time" });
    if args.stop && last_status.is_some() {
        clients.stop_job();
    }
    let timed_out = Event::TimedOut { waiting_for: "the contigs and a lookup".to_owned(), running: Vec::new() };
    clients.history.add(last_status.map_or(timed_out, |status| Event::Recovered(status.faults)));
    clients.close();
    true
}

/// Adds what was gathered from the hosts afterwards to the end of the history, and checks the whole.
fn check_history(args: Check) -> bool {
    let (expected, mut events) = History::load(&args.history);
    events.extend(args.digest.into_iter().map(Event::Output));
    for out in &args.out {
        assert!(out.join("contigs.fa").exists(), "{} holds no contigs", out.display());
        events.extend(final_results(out));
    }
    events.extend(args.exit_codes.iter().map(|&code| Event::NodeExit { node: None, code: Some(code), error: None }));
    let failure = describe(&check(&Expected { ending: args.expect, ..expected }, &events));
    report(|add| add(args.history.display().to_string(), Outcome { events, failure }))
}
