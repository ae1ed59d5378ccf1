//! Runs seeds, each in a child process: this same test program, asked for its `one_seed` test.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use thresh_rules::chromosomes::scaffolds::Evidence;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::disk::Ailment;
use crate::judge::Judge;
use crate::workload::{self, Workload};
use crate::world::{self, World};
use crate::{entropy, scenarios, schedule};

const ORDER: &str = "THRESH_SIMULATION_ORDER";
/// The entry in a tally that shows whether seeds still draw the same jobs and faults.
pub const CHECKSUM_OF_DRAWS: &str = "checksum of the jobs and faults";
pub const HEAD_STARTS: &str = "rounds that went on from an early scatter";
pub const LATER_HEAD_STARTS: &str = "rounds that went on from the early scatter of an earlier team";
pub const SCATTERS_IN_WAVES: &str = "scatters in waves";
pub const TAKEOVERS: &str = "readers whose files were taken over";
pub const HEAD_STARTS_PAST_A_PAUSE: &str = "members that go on with an early scatter after its pause";
pub const WRONG_GUESSES: &str = "early scatters at another k";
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

/// What to do with a seed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Run {
    /// Draw a job and its faults.
    Random,
    /// The same, but with one thread for each node, no partial faults and no adapters. So a seed that failed before
    /// those were added keeps its job and its faults.
    Basic,
    /// Like `Random`, with the faults aimed at the scatter and at counting. Only nodes of several threads do those in waves.
    Waves,
    /// Like `Random`, but with lanes of pairs in place of single reads.
    Paired,
    /// Like `Paired`, but the files are at URLs, and the faults are aimed at their reading.
    Urls,
    /// Like `Paired`, with faults aimed at the phases in which pairs join the unitigs.
    AimedAtPairs,
    /// Like `AimedAtPairs`, with a sample whose tips overlap, or that needs its spans, or has a second genome.
    RareSteps,
    /// Like `AimedAtPairs`, with mate pairs too.
    MatePairs,
    /// Like `Random`, but the shards are sent in groups, as those of the largest jobs are.
    GroupedShards,
    /// Like `Random`, often with piles, but the reads are regrouped, and the faults aim at the phases that use those.
    Regrouped,
    /// Like `LateReaders`, but the others begin to regroup the reads.
    RegroupedEarly,
    /// Like `LateReaders`, but with several threads for each node, so that the early scatter pauses and waves follow it.
    EarlyBeforeWaves,
    /// Like `Paired`, but crews of several nodes finish what one would, and the faults aim at that.
    Crews,
    /// Like `Random`, but the job evaluates assemblies.
    Evaluation,
    /// Several jobs follow each other at the same addresses, and meet what the others have left.
    Series,
    Planted(Plant),
    /// Like `AimedAtPairs`, with short mates, merged mates and Hi-C.
    Libraries,
    /// Like `Paired`, with long reads too, and with faults aimed at their phase.
    LongReads,
    /// Like `Random`, with accurate long reads alone, and with faults aimed at their phases.
    Hifi,
    /// Like `Hifi`, with pairs too, whose place the long reads mostly take.
    HifiBesidePairs,
    /// Like `Random`, in racks, and with hosts that leave, move and are replaced.
    Elastic,
    /// A stream in racks, often with three copies, and with hosts that stand by, leave together and are swept by cleaners.
    Copies,
    /// Like `Copies`, but the losses come while a host is left out for its full disk.
    Standby,
    /// Like `Paired`, but Hi-C or a relative orders the contigs, and the faults are aimed at that.
    Chromosomes,
    /// Hosts read their own files, and most begin the scatter while the last still read.
    LateReaders,
    /// Run the scenario of this name.
    Scripted(String),
}

/// Of a seed that has passed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    pub digest: u64,
    pub tally: BTreeMap<String, u64>,
}

/// Gives the seed's verdict, or why it failed.
pub fn run(seed: u64, how: &Run) -> Result<Verdict, String> {
    // Results are synced, which is slow on a real disk.
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["one_seed", "--exact", "--ignored", "--nocapture"]);
    let output = child.env(ORDER, serde_json::to_string(&(seed, how, folder.path())).unwrap()).output().unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    match stdout.lines().find_map(|line| line.split_once(VERDICT_MARK)) {
        Some((_, verdict)) => {
            eprint!("{stderr}");
            Ok(serde_json::from_str(verdict).unwrap())
        }
        None => Err(format!("seed {seed} ({}): {}", output.status, stderr.trim())),
    }
}

/// The seeds that the environment asks for, in place of a test's usual ones.
pub fn chosen_seeds() -> Option<std::ops::Range<u64>> {
    let seeds = std::env::var("THRESH_SEEDS").ok()?;
    Some(match seeds.split_once("..") {
        Some((first, end)) => first.parse().unwrap()..end.parse().unwrap(),
        None => seeds.parse().map(|seed| seed..seed + 1).unwrap(),
    })
}

pub fn run_scenario(name: &str, seeds: u64) {
    run_all(chosen_seeds().unwrap_or(0..seeds).collect(), &Run::Scripted(name.to_owned()));
}

/// Panics unless all pass, and gives the sum of their tallies.
pub fn run_all(seeds: Vec<u64>, how: &Run) -> BTreeMap<String, u64> {
    let results: Vec<_> = seeds.par_iter().with_max_len(1).map(|&seed| run(seed, how)).collect();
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
    let (seed, how, folder): (u64, Run, std::path::PathBuf) = serde_json::from_str(&order).unwrap();
    // A seed writes its files to the working directory, which must not be the crate's own folder.
    std::env::set_current_dir(folder).unwrap();
    // SAFETY: it only sets a timer, whose signal ends the process.
    unsafe { libc::alarm(WATCHDOG) };
    // A new thread has drawn no keys for its hash maps yet.
    let verdict = std::thread::spawn(move || simulate(seed, how)).join().unwrap();
    println!("{VERDICT_MARK}{}", serde_json::to_string(&verdict).unwrap());
}

fn simulate(seed: u64, how: Run) -> Verdict {
    entropy::seed(seed);
    // The keys are drawn now, or else a log would change the moment at which they are.
    let _keys = std::hash::RandomState::new();
    fail_on_panic();
    if let Run::Scripted(name) = &how {
        let (_, script) =
            scenarios::ALL.iter().chain(crate::rare_causes::ALL).find(|(other, _)| other == name).unwrap();
        script().finish();
        return Verdict { digest: 0, tally: BTreeMap::new() };
    }
    if let Run::Series = how {
        return Verdict { digest: 0, tally: world::series::run(Workload::draw(true)) };
    }
    let (mut workload, mut schedule) = (Workload::draw(!matches!(how, Run::Basic)), schedule::draw());
    if let Run::Paired | Run::AimedAtPairs | Run::Crews = how {
        crate::lanes::pair_up(&mut workload);
    }
    if let Run::Urls = how {
        crate::lanes::pair_up(&mut workload);
        crate::lanes::move_to_urls(&mut workload);
        schedule::aim_at(&[thresh_cluster::Phase::INGEST], &mut schedule);
    }
    if let Run::MatePairs = how {
        crate::lanes::pair_up_with_mate_pairs(&mut workload);
    }
    if let Run::Libraries = how {
        crate::lanes::pair_up_with_libraries(&mut workload);
    }
    let is_spanned = matches!(how, Run::LongReads) && crate::lanes::pair_up_with_long_reads(&mut workload);
    let is_assembled = matches!(how, Run::Hifi | Run::HifiBesidePairs)
        && crate::hifi::give_hifi_reads(&mut workload, matches!(how, Run::HifiBesidePairs));
    let outcome = matches!(how, Run::RareSteps).then(|| crate::rare_steps::give_sample(&mut workload, &mut schedule));
    if let Run::Chromosomes = how {
        crate::chromosomes::order_instead(&mut workload);
        schedule::aim_at(&crate::chromosomes::PHASES, &mut schedule);
    }
    if let Run::GroupedShards = how {
        workload.spec.group_shards = Some(4);
    }
    if let Run::Regrouped = how {
        (workload.spec.regroups, workload.spec.group_shards) = (true, entropy::pick(&[None, None, Some(4)]));
        if entropy::one_in(2) {
            crate::lanes::pair_up_for_piles(&mut workload);
        }
        schedule::aim_at(&schedule::PHASES_WITH_REGROUPED_READS, &mut schedule);
    }
    if let Run::Random
    | Run::Waves
    | Run::GroupedShards
    | Run::Regrouped
    | Run::Crews
    | Run::Paired
    | Run::Urls
    | Run::AimedAtPairs
    | Run::RareSteps
    | Run::MatePairs
    | Run::Libraries
    | Run::LongReads
    | Run::Hifi
    | Run::HifiBesidePairs
    | Run::Chromosomes
    | Run::Evaluation = how
    {
        schedule::add_partial_faults(&mut schedule);
        workload.draw_threads();
    }
    if let Run::AimedAtPairs | Run::MatePairs | Run::Libraries = how {
        schedule::aim_at(&schedule::PHASES_OF_PAIRS, &mut schedule);
    }
    if let Run::Waves = how {
        schedule::aim_at(&[thresh_cluster::Phase::SCATTER, thresh_cluster::Phase::COUNT], &mut schedule);
    }
    if let Run::Crews = how {
        workload.spec.most_gathered_bytes = Some(entropy::pick(&[30, 100, 400, 2000]));
        schedule::aim_at(&schedule::PHASES_WITH_CREWS, &mut schedule);
    }
    if let Run::LongReads = how {
        schedule::aim_at(&[thresh_cluster::Phase::named("span")], &mut schedule);
    }
    if let Run::Hifi | Run::HifiBesidePairs = how {
        crate::hifi::aim(&mut schedule);
    }
    if let Run::Elastic = how {
        workload.spec.job_name = Some("elastic".to_owned());
        workload.draw_racks();
        schedule::make_elastic(&mut schedule, workload.spec.own_inputs);
    }
    if let Run::Copies | Run::Standby = how {
        workload.outs().iter().for_each(|out| std::fs::remove_dir(out).unwrap());
        workload = Workload::streamed(&Vec::from_iter(0..fastrand::usize(2..=8)));
        (workload.spec.own_inputs, workload.spec.most_copies) = (entropy::one_in(2), entropy::pick(&[2, 3]));
        workload.draw_racks();
        workload.first_closing = std::time::Duration::from_secs(50);
        schedule = schedule::draw_losses_of_copies();
    }
    if let Run::LateReaders | Run::RegroupedEarly | Run::EarlyBeforeWaves = how {
        workload.outs().iter().for_each(|out| std::fs::remove_dir(out).unwrap());
        workload = match how {
            Run::EarlyBeforeWaves => Workload::with_late_readers_and_threads(),
            _ => Workload::with_late_readers(),
        };
        workload.spec.regroups = matches!(how, Run::RegroupedEarly);
        schedule::add_partial_faults(&mut schedule);
        schedule::delay_in_ingest(&mut schedule);
    }
    if let Run::Standby = how {
        schedule::prolong_standby(&mut schedule);
    }
    if let Run::Evaluation = how {
        crate::evaluation::evaluate_instead(&mut workload, &mut schedule);
    }
    if let Run::Planted(Plant::LostRead) = how {
        workload.reads.push(workload.reads[0].clone());
        workload.expected = workload::assemble(&workload.reads, &workload.spec.options);
    }
    let judge = Arc::new(Judge::new(Arc::new(workload)));
    if let Run::Planted(Plant::LyingDisks) = how {
        (0..judge.workload.nodes()).for_each(|node| judge.disk(node).set_ailment(Some(Ailment::Lying)));
    }
    if let Run::Basic = how {
        let durations: Vec<_> = schedule.iter().map(|fault| fault.lasts).collect();
        let drawn = postcard::to_stdvec(&(&judge.workload.hosts, &judge.workload.reads, durations)).unwrap();
        judge.count(CHECKSUM_OF_DRAWS, crc32fast::hash(&drawn) as usize);
    }
    log_if_asked(&judge);
    if let Run::LateReaders | Run::RegroupedEarly | Run::EarlyBeforeWaves | Run::Waves = how {
        count_from_log(&judge);
    }
    if let Run::LateReaders | Run::RegroupedEarly | Run::EarlyBeforeWaves = how {
        let (late, millis) = (fastrand::usize(..judge.workload.nodes()), entropy::pick(&[5, 15, 40]));
        judge.disk(late).set_ailment(Some(Ailment::Slow(millis)));
        judge.note_struck(vec![late]);
    }
    let Workload { spec, pause_limit, inputs, racks, .. } = &*judge.workload;
    let inputs: Vec<_> = inputs.iter().map(|it| (&it.declared.name, it.named_by, it.batches.len())).collect();
    tracing::info!("{spec:?}, {inputs:?}, in racks {racks:?}, pausing for up to {pause_limit:?}");
    let digest = World::new(judge.clone(), schedule).run();
    judge.count("jobs with several threads", usize::from(judge.workload.threads > 1));
    let expected = &judge.workload.expected;
    let has_gaps = expected.scaffolds.as_ref().is_some_and(|[fasta, _]| fasta.windows(4).any(|it| it == b"NNNN"));
    judge.count("jobs that mate pairs scaffold", usize::from(has_gaps && !expected.mate_libraries.is_empty()));
    let joined_by =
        expected.chromosomes.as_ref().and_then(|it| it.figures.ordered_by.filter(|_| it.figures.totals.joins > 4));
    judge.count("jobs in which Hi-C makes joins", usize::from(joined_by == Some(Evidence::HiC)));
    judge.count("jobs in which a relative makes joins", usize::from(joined_by == Some(Evidence::Relative)));
    judge.count("jobs with mate pairs among the ordinary ones", usize::from(expected.distant.is_some()));
    judge.count("jobs that long reads make one contig of", usize::from(is_spanned));
    judge.count("jobs that HiFi reads make one contig of", usize::from(is_assembled));
    outcome.flatten().inspect(|&what| judge.count(what, 1));
    judge.count("simulated seconds", judge.now().as_secs() as usize);
    Verdict { digest, tally: judge.tally() }
}

/// Tokio would swallow the panic of a task.
fn fail_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{}", panic.to_string().replace('\n', " "));
        std::process::exit(1);
    }));
}

/// The log is set up on another thread, so that it draws nothing from this one's generator.
pub fn log_if_asked(judge: &Arc<Judge>) {
    use tracing_subscriber::prelude::*;
    let Ok(filter) = std::env::var("THRESH_SIMULATION_LOG") else { return };
    if CLOCK.lock().replace(judge.clone()).is_some() {
        return;
    }
    let filter: tracing_subscriber::filter::Targets = filter.parse().unwrap();
    let format = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_target(false);
    std::thread::spawn(|| tracing_subscriber::registry().with(format.with_timer(Clock)).with(filter).init())
        .join()
        .unwrap();
}

/// Tallies what the log says of late readers and of waves, unless a log has been asked for.
fn count_from_log(judge: &Arc<Judge>) {
    use tracing_subscriber::prelude::*;
    struct Tally(Arc<Judge>);
    impl<S: tracing::Subscriber> tracing_subscriber::Layer<S> for Tally {
        fn on_event(&self, event: &tracing::Event, _: tracing_subscriber::layer::Context<S>) {
            let line = format!("{event:?}");
            self.0.count(HEAD_STARTS, usize::from(line.contains("batches were sent") && !line.contains(" 0 of ")));
            self.0.count(LATER_HEAD_STARTS, usize::from(line.contains("by an earlier team")));
            self.0.count(HEAD_STARTS_PAST_A_PAUSE, usize::from(line.contains("goes on after its pause")));
            self.0.count(SCATTERS_IN_WAVES, usize::from(line.contains("the scatter is in waves")));
            self.0.count(TAKEOVERS, usize::from(line.contains("take over its files")));
            self.0.count(WRONG_GUESSES, usize::from(line.contains("are not those that are counted")));
        }
    }
    let filter: tracing_subscriber::filter::Targets =
        "thresh_assembly::count,thresh_assembly::regroup,thresh_cluster::job::ingest".parse().unwrap();
    let tally = Tally(judge.clone());
    drop(std::thread::spawn(|| tracing_subscriber::registry().with(tally).with(filter).try_init()).join().unwrap());
}

/// The judge whose time the log gives.
static CLOCK: Mutex<Option<Arc<Judge>>> = Mutex::new(None);

struct Clock;

impl FormatTime for Clock {
    fn format_time(&self, out: &mut Writer) -> std::fmt::Result {
        write!(out, "{:8.3}", CLOCK.lock().as_ref().map_or(0.0, |judge| judge.now().as_secs_f64()))
    }
}
