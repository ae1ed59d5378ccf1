//! Two hosts that are lost at once: few pairs share a batch, none has all of a checkpoint, and `--copies 3` outlives any.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use thresh_cluster::Phase;

use crate::harness::{Assembly, FILE, Job, SAMPLE, STREAM, Setup, eventually};
use crate::rig::{DiskFault, Event, Spot};

/// Every set of nodes that holds one of the batches of [`STREAM`], once the team after `epoch` has saved all.
fn holders(job: &Job, epoch: u64) -> BTreeSet<Vec<usize>> {
    job.await_status("all is saved", |status| status.epoch > epoch && status.saved);
    SAMPLE.batches.iter().map(|batch| job.holders(batch.bytes())).collect()
}

/// Kills the nodes at one moment, and loses their disks.
fn destroy(job: &mut Job, victims: &[usize]) {
    job.await_whole_raft_group();
    job.kill(victims.iter().copied());
    victims.iter().for_each(|&node| job.wipe(node));
}

fn has_counted_after(job: &Job, epoch: u64) -> bool {
    let is_redone = |it: &Event| matches!(it, Event::Entered(at) if at.epoch > epoch && at.phase == Phase::SCATTER);
    job.events().iter().any(|(_, event)| is_redone(event))
}

#[test]
fn few_pairs_share_a_batch_also_across_racks_and_after_a_loss() {
    for racks in [vec![], Vec::from_iter((0..12).map(|host| host / 3))] {
        let setup = Setup { racks: racks.clone(), ..Setup::nodes(12) };
        for setup in [setup.clone().without_stream(), setup] {
            let mut job = setup.start();
            let assert_few = |job: &Job, epoch| {
                let pairs = holders(job, epoch);
                assert!(pairs.len() <= 12 && pairs.iter().all(|it| it.len() == 2), "{pairs:?}");
                assert!(racks.is_empty() || pairs.iter().all(|it| racks[it[0]] != racks[it[1]]), "{pairs:?}");
            };
            job.excuse_holds();
            let epoch = job.run_until([0], Spot::COUNT);
            assert_few(&job, 0);
            destroy(&mut job, &[7]);
            job.run_until([0], Spot::JOIN.after_epoch(epoch));
            assert_few(&job, epoch);
            job.release_all();
            job.survives_losing(&[7]);
        }
    }
}

/// Nodes 5 and 2 are neighbours on the ring, and so are 2 and 7. Those pairs take batches with them, which are read again.
#[test]
fn no_two_hosts_take_the_graph_with_them() {
    for victims in [[2, 5], [2, 7], [5, 7], [6, 7]] {
        let mut job = Setup { assembly: Assembly::Pairs, ..Setup::nodes(8) }.without_stream().start();
        let epoch = job.run_until(victims, Spot::EXTEND);
        destroy(&mut job, &victims);
        job.survives_losing(&victims);
        assert!(!has_counted_after(&job, epoch), "{victims:?}");
    }
}

#[test]
fn three_copies_outlive_two_holders_of_a_batch_and_then_two_more() {
    let setup = Setup::nodes(8);
    for setup in [setup.clone().without_stream(), setup] {
        let mut job = setup.with("--copies=3").start();
        let (mut lost, mut before) = (Vec::new(), 0);
        for _ in 0..2 {
            let epoch = job.run_until([0], Spot::JOIN.after_epoch(before));
            let holders = holders(&job, before);
            assert!(holders.iter().all(|it| it.len() == 3), "{holders:?}");
            [FILE, STREAM].into_iter().for_each(|name| _ = fs::remove_file(job.path(name)));
            let victims = &holders.last().unwrap()[1..];
            destroy(&mut job, victims);
            lost.extend_from_slice(victims);
            before = epoch;
        }
        job.release_all();
        assert_eq!(job.survives_losing(&lost).job.copies, 3);
    }
}

#[test]
fn with_three_copies_a_batch_is_synced_on_three_nodes_by_the_time_it_is_acknowledged() {
    let job = Setup::nodes(4).with("--copies=3").run();
    let stream = job.stream();
    for (ordinal, batch) in SAMPLE.batches.iter().enumerate() {
        stream.save([ordinal]);
        assert_eq!(job.durable_copies(batch.bytes()), 3, "batch {ordinal}");
    }
}

#[test]
fn the_job_goes_on_while_copies_of_its_files_are_restored_and_says_when_they_are() {
    let mut job = Setup::nodes(4).without_stream().start();
    job.excuse_holds();
    let epoch = job.run_until([0], Spot::COUNT);
    job.change(|script| script.disks = job.all().map(|node| (node, DiskFault::BatchWritesHang)).collect());
    destroy(&mut job, &[3]);
    job.run_until([0], Spot::JOIN.after_epoch(epoch));
    assert!(!job.await_status("the team has changed", |status| status.epoch > epoch).saved);
    assert!(SAMPLE.batches.iter().any(|batch| job.holders(batch.bytes()).len() == 1));
    job.change(|script| script.disks.clear());
    assert!(holders(&job, epoch).iter().all(|it| it.len() == 2));
    job.release_all();
    job.survives_losing(&[3]);
}

/// Nodes 5, 2 and 7 are in a row on the ring, so they have all copies of the parts of node 2.
#[test]
fn three_neighbours_that_are_terminated_together_hand_over_the_graph() {
    let (leaving, mut job) =
        ([2, 5, 7], Setup { assembly: Assembly::Pairs, ..Setup::nodes(8) }.without_stream().start());
    let epoch = job.run_until([0], Spot::EXTEND);
    [FILE, STREAM].into_iter().for_each(|name| fs::remove_file(job.path(name)).unwrap());
    leaving.into_iter().for_each(|node| job.node(node).signal(Signal::TERM));
    job.await_status("the team has changed", |status| status.epoch > epoch);
    job.hold(0, Spot::PUBLISH);
    for node in leaving {
        eventually("it has left", || job.node(node).exit());
        job.destroy(node);
    }
    job.release_all();
    job.succeeds();
    assert!(!has_counted_after(&job, epoch));
}
