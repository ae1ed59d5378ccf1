//! A table and a matrix have the bytes of an undisturbed run on one node, wherever a fault strikes. The tests of the commands
//! hold such a run against KMC.

use std::fs;

use rustix::process::Signal;
use thresh_cluster::Phase;

use crate::harness::{Assembly, FILE, Job, STREAM, Setup, eventually, thresh};
use crate::rig::{Event, Spot};

const SORT: Spot = Spot::new(Phase::named("sort"), 1);
/// Two of the three tables have been read.
const MERGE: Spot = Spot::new(Phase::named("merge"), 2);

macro_rules! in_every_step {
    ($scenario:ident) => {
        in_every_step!($scenario: in_ingest Table Spot::INGEST, in_scatter Table Spot::SCATTER, in_count Table Spot::COUNT,
            in_sort Table SORT, in_publishing_a_table Table Spot::PUBLISH, in_merge Matrix MERGE,
            in_publishing_a_matrix Matrix Spot::PUBLISH);
    };
    ($scenario:ident: $($test:ident $kind:ident $spot:expr),*) => {
        mod $scenario {
            use super::*;
            $(#[test]
            fn $test() {
                $scenario(Assembly::$kind, $spot);
            })*
        }
    };
}

fn run_alone(job: &Job, command: &str, args: &str) {
    let mut command = thresh(command);
    let output =
        command.args(["--nodes", "1", "-t", "1"]).args(args.split(' ')).current_dir(job.path("")).output().unwrap();
    assert!(output.status.success(), "{args}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Makes the right answer in `expected`, and returns with the job's first team formed and held.
fn start(assembly: Assembly, nodes: usize) -> Job {
    let args = if assembly == Assembly::Table { vec![FILE, STREAM] } else { Vec::new() };
    let mut job = Setup { assembly, threads: 2, args, ..Setup::nodes(nodes) }.prepare();
    if assembly == Assembly::Table {
        run_alone(&job, "count", &format!("-o expected {FILE} {STREAM}"));
    } else {
        for args in [format!("-o a {FILE}"), format!("-o b {STREAM}"), format!("-o c {FILE} {STREAM}")] {
            run_alone(&job, "count", &args);
        }
        fs::write(job.path("sheet"), "first\ta\nsecond\tb\nboth\tc\n").unwrap();
        run_alone(&job, "matrix", "--samples sheet -o expected");
    }
    job.start_all();
    job.await_first_team();
    job
}

/// Asserts that the job ends with the expected bytes, and that its run.json reports the loss of these nodes.
#[track_caller]
fn assert_survives(job: &mut Job, lost: &[usize]) {
    job.ends_well();
    let read = |name: &str| [job.out(0), job.path("expected")].map(|out| fs::read(out.join(name)).unwrap());
    let is_table = job.setup.assembly == Assembly::Table;
    for name in if is_table {
        &["kmers.kmc_suf", "kmers.kmc_pre", "kmers.sums", "spectrum.tsv"][..]
    } else {
        &["kmers.table", "kmers.sums", "kmers.names"]
    } {
        let [found, expected] = read(name);
        assert!(found == expected, "{name} differs");
    }
    let [found, expected] = read("run.json").map(|text| serde_json::from_slice::<serde_json::Value>(&text).unwrap());
    assert!(expected["kmers"].as_u64() > Some(10_000));
    ["kmers", "checksum", "samples", "auto_min_count"].iter().for_each(|key| assert_eq!(found[key], expected[key]));
    let faults = found["faults"].as_array().unwrap();
    assert!(lost.iter().all(|&node| faults.iter().any(|it| it["node"] == node)), "{lost:?} are not in {faults:?}");
}

in_every_step!(a_host_is_lost_with_its_disk);
fn a_host_is_lost_with_its_disk(kind: Assembly, spot: Spot) {
    let mut job = start(kind, 4);
    let victim = job.followers()[2];
    job.run_until([victim], spot);
    job.destroy(victim);
    assert_survives(&mut job, &[victim]);
}

in_every_step!(the_first_host_is_lost_with_its_disk);
fn the_first_host_is_lost_with_its_disk(kind: Assembly, spot: Spot) {
    let mut job = start(kind, 4);
    job.run_until([0], spot);
    job.destroy(0);
    assert_survives(&mut job, &[0]);
}

in_every_step!(the_power_is_cut);
fn the_power_is_cut(kind: Assembly, spot: Spot) {
    let mut job = start(kind, 3);
    job.run_until([1], spot);
    job.cut_power();
    assert!(["kmers.kmc_suf", "kmers.table"].iter().all(|name| !job.out(0).join(name).exists()));
    job.setup.threads = 1;
    job.start_all();
    assert_survives(&mut job, &[]);
}

/// The units of work are the shards as they are sent, and then the buckets.
#[test]
fn a_host_is_lost_early_or_late_in_the_sort() {
    for steps in (0..).map(|doublings| (2 << doublings) + 1) {
        let mut job = start(Assembly::Table, 4);
        let victim = job.followers()[2];
        job.change(|script| script.holds = [(victim, Spot { steps, ..SORT })].into());
        let is_held = eventually("the victim is held, or has begun to publish", || {
            job.events().into_iter().filter(|(node, _)| *node == victim).find_map(|(_, event)| match event {
                Event::Held(at) if at.phase == SORT.phase => Some(true),
                Event::Entered(at) if at.phase == Phase::PUBLISH => Some(false),
                _ => None,
            })
        });
        if !is_held {
            assert!(steps > 5, "the phase has fewer than {steps} units");
            return assert_survives(&mut job, &[]);
        }
        job.destroy(victim);
        assert_survives(&mut job, &[victim]);
    }
}

#[test]
fn a_host_that_stalls_while_it_writes_harms_nothing_when_it_wakes() {
    for kind in [Assembly::Table, Assembly::Matrix] {
        let mut job = start(kind, 3);
        job.run_until([2], Spot::PUBLISH);
        job.node(2).signal(Signal::STOP);
        eventually("it has stopped", || job.node(2).is_stopped().then_some(()));
        job.release_all();
        (0..2).for_each(|node| job.node(node).succeeds());
        job.node(2).signal(Signal::CONT);
        assert_survives(&mut job, &[2]);
    }
}

#[test]
fn streamed_reads_count_once_though_a_host_is_lost() {
    let mut job = Setup { assembly: Assembly::Table, ..Setup::nodes(4) }.prepare();
    run_alone(&job, "count", &format!("-o expected {FILE} {STREAM}"));
    job.start_all();
    job.await_first_team();
    job.run_until([2], SORT);
    job.destroy(2);
    assert_survives(&mut job, &[2]);
}

#[test]
fn a_table_that_is_replaced_during_a_merge_is_never_mixed_with_the_old_one() {
    let mut job = start(Assembly::Matrix, 3);
    job.run_until([1], MERGE);
    run_alone(&job, "count", &format!("--force --min-count 9 -o c {FILE} {STREAM}"));
    job.release_all();
    job.fails_saying(&[job.path("c").to_str().unwrap(), "make it again"]);
    assert!(!job.out(0).join("kmers.table").exists());
    run_alone(&job, "matrix", "--force --samples sheet -o expected");
    job.start_all();
    assert_survives(&mut job, &[]);
}

#[test]
fn a_table_that_is_moved_during_a_merge_fails_it_for_good() {
    let mut job = start(Assembly::Matrix, 3);
    job.run_until([1], MERGE);
    fs::rename(job.path("c"), job.path("moved")).unwrap();
    job.release_all();
    job.fails_saying(&[job.path("c").to_str().unwrap(), "has been moved or deleted"]);
    fs::rename(job.path("moved"), job.path("c")).unwrap();
    job.start_all();
    assert_survives(&mut job, &[]);
}
