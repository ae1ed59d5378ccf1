//! An evaluation is its twin's, wherever a fault strikes.

use std::fs;

use rustix::process::Signal;
use thresh_cluster::Phase;
use thresh_report::Evaluation;

use crate::harness::{ASSEMBLIES, Assembly, Job, SAMPLE, Setup, eventually};
use crate::rig::{Event, Spot};

macro_rules! in_every_step {
    ($scenario:ident) => {
        in_every_phase!($scenario: in_ingest INGEST, in_scatter SCATTER, in_count COUNT, in_compare COMPARE,
            in_publish PUBLISH);
    };
}

fn setup(nodes: usize) -> Setup {
    Setup { assembly: Assembly::Evaluation, threads: 2, ..Setup::nodes(nodes) }.without_stream()
}

/// Asserts that the job ends with the twin's results, and that its run.json reports the loss of these nodes.
#[track_caller]
fn assert_survives(job: &mut Job, lost: &[usize]) {
    job.ends_well();
    let read = |name: &str| fs::read(job.out(0).join(name)).unwrap();
    SAMPLE.check(Assembly::Evaluation, read);
    let faults = serde_json::from_slice::<Evaluation>(&read("run.json")).unwrap().job.faults;
    assert!(lost.iter().all(|&node| faults.iter().any(|it| it.node == Some(node))), "{lost:?} are not in {faults:?}");
}

in_every_step!(a_node_is_lost_with_its_disk);
fn a_node_is_lost_with_its_disk(spot: Spot) {
    let mut job = setup(4).start();
    let victim = job.followers()[2];
    job.run_until([victim], spot);
    job.destroy(victim);
    assert_survives(&mut job, &[victim]);
}

in_every_step!(the_leader_is_lost_with_its_disk);
fn the_leader_is_lost_with_its_disk(spot: Spot) {
    let mut job = setup(4).start();
    let leader = job.leader();
    job.run_until([leader], spot);
    job.destroy(leader);
    assert_survives(&mut job, &[leader]);
}

in_every_step!(the_power_is_cut);
fn the_power_is_cut(spot: Spot) {
    let mut job = setup(3).start();
    job.run_until([1], spot);
    job.cut_power();
    job.setup.threads = 1;
    job.start_all();
    assert_survives(&mut job, &[]);
}

/// Holds the reader of the first assembly in the middle of that file. Its gap gives it more batches than the reads have.
fn hold_the_reader(job: &mut Job) -> usize {
    let spot = Spot::new(Phase::INGEST, 150);
    job.change(|script| script.holds = job.all().map(|node| (node, spot)).collect());
    eventually("the reader is held", || {
        job.events().into_iter().find(|(_, event)| matches!(event, Event::Held(at) if spot.covers(at)))
    })
    .0
}

#[test]
fn another_node_reads_the_assembly_if_its_reader_is_lost() {
    let mut job = setup(4).start();
    let reader = hold_the_reader(&mut job);
    job.destroy(reader);
    job.release_all();
    assert_survives(&mut job, &[reader]);
}

#[test]
fn the_job_pauses_while_no_host_has_an_assembly_that_is_not_yet_saved() {
    let mut job = setup(4).start();
    let reader = hold_the_reader(&mut job);
    fs::rename(job.path(ASSEMBLIES[0]), job.path("away")).unwrap();
    job.destroy(reader);
    job.release_all();
    job.await_pause(ASSEMBLIES[0]);
    fs::rename(job.path("away"), job.path(ASSEMBLIES[0])).unwrap();
    assert_survives(&mut job, &[reader]);
}

#[test]
fn a_saved_assembly_outlives_its_file_and_node_after_node() {
    let mut job = setup(5).start();
    let (victims, mut spot) = (job.followers(), Spot::SCATTER);
    for &victim in &victims[2..] {
        job.await_whole_raft_group();
        let epoch = job.run_until([victim], spot);
        ASSEMBLIES.iter().for_each(|name| _ = fs::remove_file(job.path(name)));
        spot = Spot::COMPARE.after_epoch(epoch);
        job.hold(victims[3], spot);
        job.destroy(victim);
    }
    assert_survives(&mut job, &victims[2..]);
}

/// Node 2 is paused while the others evaluate. The path then leads to a copy of its own, with this end.
fn finished_without_the_copy(end: &str) -> Job {
    let mut job = setup(3).start();
    job.node(2).signal(Signal::STOP);
    eventually("it has stopped", || job.node(2).is_stopped().then_some(()));
    job.release_all();
    (0..2).for_each(|node| job.node(node).succeeds());
    let path = job.path(ASSEMBLIES[0]);
    fs::write(job.path("own"), [fs::read(&path).unwrap(), end.into()].concat()).unwrap();
    fs::rename(job.path("own"), path).unwrap();
    job.node(2).signal(Signal::CONT);
    job
}

#[test]
fn a_host_that_was_paused_succeeds_only_if_its_copy_of_the_assembly_is_the_one_that_was_evaluated() {
    finished_without_the_copy(">more\nACGT\n")
        .node(2)
        .fails_saying(&[ASSEMBLIES[0], "differs from another host's copy"]);
    finished_without_the_copy("").node(2).succeeds();
}

#[test]
fn a_job_that_is_started_again_reads_the_assembly_again() {
    let mut job = setup(3).prepare();
    fs::write(job.path(ASSEMBLIES[0]), format!(">older\n{}\n", "ACGGT".repeat(1000))).unwrap();
    job.start_all();
    job.await_first_team();
    job.run_until([1], Spot::COMPARE);
    job.cut_power();
    SAMPLE.write_into(&job.path(""), Assembly::Evaluation);
    job.start_all();
    assert_survives(&mut job, &[]);
}

/// Every third wait to the end of the phase, so that a loss falls in each of its exchanges.
#[test]
fn a_node_is_lost_at_any_wait_of_the_comparison() {
    for steps in (1..).step_by(3) {
        let mut job = setup(4).start();
        let victim = job.followers()[2];
        job.change(|script| script.holds = [(victim, Spot { steps, ..Spot::COMPARE })].into());
        let is_held = eventually("the victim is held, or has begun to publish", || {
            job.events().into_iter().filter(|(node, _)| *node == victim).find_map(|(_, event)| match event {
                Event::Held(at) if at.phase == Spot::COMPARE.phase => Some(true),
                Event::Entered(at) if at.phase == Phase::PUBLISH => Some(false),
                _ => None,
            })
        });
        if !is_held {
            assert!(steps > 7, "the phase has fewer than {steps} waits");
            return assert_survives(&mut job, &[]);
        }
        job.destroy(victim);
        assert_survives(&mut job, &[victim]);
    }
}
