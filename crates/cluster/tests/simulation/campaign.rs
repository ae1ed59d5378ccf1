//! Runs seeds, each in a child process: this same test program, asked for its `one_seed` test.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::disk::Ailment;
use crate::judge::Judge;
use crate::workload::{self, Workload};
use crate::world::World;
use crate::{entropy, schedule};

const ORDER: &str = "THRESH_SIMULATION_ORDER";
const VERDICT_MARK: &str = "verdict: ";
/// Real seconds, after which a child is taken to be deadlocked. A seed takes a thousandth of that.
const WATCHDOG: u32 = 300;

/// A defect that the simulator must notice.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Plant {
    /// As if nodes acknowledged without syncing.
    LyingDisks,
    /// As if a read had been dropped: the reference gets one more.
    LostRead,
}

/// Of a seed that has passed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub digest: u64,
    pub tally: BTreeMap<String, u64>,
}

/// Gives the seed's verdict, or why it failed.
pub fn run(seed: u64, plant: Option<Plant>) -> Result<Verdict, String> {
    // Results are synced, which is slow on a real disk.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["one_seed", "--exact", "--ignored", "--nocapture"]);
    let output = child.env(ORDER, serde_json::to_string(&(seed, plant, folder.path())).unwrap()).output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    match stdout.lines().find_map(|line| line.split_once(VERDICT_MARK)) {
        Some((_, verdict)) => {
            eprint!("{stderr}");
            Ok(serde_json::from_str(verdict).unwrap())
        }
        None => Err(format!("seed {seed} ({}): {}", output.status, stderr.trim())),
    }
}

/// Panics unless all pass, and gives the sum of their tallies.
pub fn run_all(seeds: Vec<u64>) -> BTreeMap<String, u64> {
    let results: Vec<_> = seeds.par_iter().with_max_len(1).map(|&seed| run(seed, None)).collect();
    let mut tally = BTreeMap::<String, u64>::new();
    for (what, times) in results.iter().flatten().flat_map(|verdict| &verdict.tally) {
        *tally.entry(what.clone()).or_default() += times;
    }
    tally.iter().for_each(|(what, times)| println!("{times:>9} {what}"));
    let failures: Vec<String> = results.into_iter().filter_map(Result::err).collect();
    assert!(failures.is_empty(), "{}\n{} of {} seeds failed", failures.join("\n"), failures.len(), seeds.len());
    tally
}

/// The child's side of [`run`].
pub fn obey() {
    let Ok(order) = std::env::var(ORDER) else { return };
    let (seed, plant, folder): (u64, Option<Plant>, std::path::PathBuf) = serde_json::from_str(&order).unwrap();
    // A seed writes its files to the working directory, which must not be the crate's own folder.
    std::env::set_current_dir(folder).unwrap();
    // SAFETY: it only sets a timer, whose signal ends the process.
    unsafe { libc::alarm(WATCHDOG) };
    // A new thread has drawn no keys for its hash maps yet.
    let verdict = std::thread::spawn(move || simulate(seed, plant)).join().unwrap();
    println!("{VERDICT_MARK}{}", serde_json::to_string(&verdict).unwrap());
}

fn simulate(seed: u64, plant: Option<Plant>) -> Verdict {
    entropy::seed(seed);
    // The keys are drawn now, or else a log would change the moment at which they are.
    let _keys = std::hash::RandomState::new();
    let (mut workload, schedule) = (Workload::draw(), schedule::draw());
    if let Some(Plant::LostRead) = plant {
        workload.reads.push(workload.reads[0].clone());
        workload.expected = workload::assemble(&workload.reads, &workload.spec.options);
    }
    let judge = Arc::new(Judge::new(Arc::new(workload)));
    if let Some(Plant::LyingDisks) = plant {
        (0..judge.workload.nodes()).for_each(|node| judge.disk(node).set_ailment(Some(Ailment::Lying)));
    }
    log_if_asked(&judge);
    fail_on_panic(&judge);
    let Workload { spec, pause_limit, inputs, .. } = &*judge.workload;
    let inputs: Vec<_> = inputs.iter().map(|it| (&it.declared.name, it.named_by, it.batches.len())).collect();
    tracing::info!("{spec:?}, {inputs:?}, pausing for up to {pause_limit:?}");
    let digest = World::new(judge.clone(), schedule).run();
    judge.count("simulated seconds", judge.now().as_secs() as usize);
    Verdict { digest, tally: judge.tally() }
}

/// Tokio would swallow the panic of a task. Only Raft may panic, and only once voters have forgotten.
fn fail_on_panic(judge: &Arc<Judge>) {
    let judge = judge.clone();
    std::panic::set_hook(Box::new(move |panic| {
        if panic.location().is_some_and(|it| it.file().contains("openraft")) && judge.has_council_forgotten() {
            return judge.count("assertions of Raft's, after voters had forgotten", 1);
        }
        eprintln!("{}", panic.to_string().replace('\n', " "));
        std::process::exit(1);
    }));
}

/// The log is set up on another thread, so that it draws nothing from this one's generator.
fn log_if_asked(judge: &Arc<Judge>) {
    use tracing_subscriber::prelude::*;
    let Ok(filter) = std::env::var("THRESH_SIMULATION_LOG") else { return };
    let (filter, judge): (tracing_subscriber::filter::Targets, _) = (filter.parse().unwrap(), judge.clone());
    let format = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_target(false);
    std::thread::spawn(|| tracing_subscriber::registry().with(format.with_timer(Clock(judge))).with(filter).init())
        .join()
        .unwrap();
}

struct Clock(Arc<Judge>);

impl FormatTime for Clock {
    fn format_time(&self, out: &mut Writer) -> std::fmt::Result {
        write!(out, "{:8.3}", self.0.now().as_secs_f64())
    }
}
