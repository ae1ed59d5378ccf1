//! An evaluation is its twin's, wherever a fault strikes.

use std::fs;

use rustix::process::Signal;
use thresh_cluster::Phase;
use thresh_report::Evaluation;

use crate::harness::{ASSEMBLIES, Assembly, FILE, Job, SAMPLE, STREAM, Setup, eventually};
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
    SAMPLE.check(Assembly::Evaluation, |name| fs::read(job.out(0).join(name)).unwrap());
    assert_reports(job, lost);
}

#[track_caller]
fn assert_reports(job: &Job, lost: &[usize]) {
    let run = fs::read(job.out(0).join("run.json")).unwrap();
    let faults = serde_json::from_slice::<Evaluation>(&run).unwrap().job.faults;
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

/// 3 MB, which are worth five slices. The sequences are longer than those, and have errors and gaps all along.
fn sliceable_assembly(genome: &[u8]) -> Vec<u8> {
    let (mut text, mut rng) = (Vec::new(), fastrand::Rng::with_seed(1));
    for name in ["a", "b", "c"] {
        let mut letters = Vec::new();
        while letters.len() < 1_000_000 {
            letters.extend(&genome[rng.usize(..genome.len() - 5000)..][..5000]);
            letters.extend(vec![b'N'; rng.usize(..2) * 500]);
        }
        text.extend(format!(">{name}\n").bytes());
        letters.chunks(70).for_each(|line| text.extend([line, b"\n"].concat()));
    }
    text
}

#[test]
fn a_reader_and_then_the_leader_are_lost_while_an_assembly_is_read_in_slices() {
    let mut job = setup(5).prepare();
    let records = |name| thresh_reference::records(&job.path(name)).unwrap();
    fs::write(job.path(ASSEMBLIES[0]), sliceable_assembly(&records(ASSEMBLIES[0])[0].1)).unwrap();
    let reads = Vec::from_iter([FILE, STREAM].into_iter().flat_map(records).map(|(_, letters)| letters));
    let twin = thresh_reference::evaluate(&reads, &ASSEMBLIES.map(records), &thresh_rules::Options::DEFAULT);
    job.start_all();
    job.await_first_team();
    job.excuse_holds();

    // A slice has over 256 batches, and all other inputs together have fewer than 200. So each node that gets here is a
    // reader of that file, in the middle of a slice.
    let amid_slice = Spot::new(Phase::INGEST, 200);
    let epoch = job.run_until(job.all(), amid_slice);
    let reader = job.followers()[2];
    job.destroy(reader);
    job.run_until(job.running(), amid_slice.after_epoch(epoch));
    let leader = job.await_whole_raft_group().leader;
    job.destroy(leader);
    job.release_all();

    job.ends_well();
    for (name, text) in twin.texts() {
        assert!(fs::read(job.out(0).join(name)).unwrap() == text, "{name} differs from the twin's");
    }
    assert_reports(&job, &[reader, leader]);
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
