//! Promise 1: a batch is acknowledged only when it is synced on two nodes, so it outlives any one.
//!
//! These clients never send an acknowledged batch again, so the contigs are right only if none was lost.

use crate::harness::{Job, SAMPLE, Setup, Stream, eventually};
use crate::rig::{DiskFault, Spot};

#[test]
fn each_batch_is_synced_on_two_nodes_by_the_time_it_is_acknowledged() {
    let job = Setup::nodes(3).run();
    let stream = job.stream();
    for (ordinal, batch) in SAMPLE.batches.iter().enumerate() {
        stream.save([ordinal]);
        assert!(job.durable_copies(batch.bytes()) >= 2, "batch {ordinal}");
    }
}

#[test]
fn acknowledged_batches_outlive_a_power_cut_that_also_takes_a_disk() {
    let mut job = Setup::nodes(3).run();
    let stream = job.half_saved();
    job.cut_power();
    job.wipe(1);
    job.start_all();
    stream.finish();
    job.succeeds();
}

#[test]
fn acknowledged_batches_outlive_a_whole_host() {
    let mut job = Setup { hosts: vec![0, 0, 0, 1, 1, 1, 2], ..Setup::nodes(7) }.run();
    let stream = job.half_saved();
    job.kill(3..6);
    stream.finish();
    job.survives_losing(&[3, 4, 5]);
}

/// The first host has most of the voters, and its nodes come back empty. They must not take the job for a new one,
/// whether the survivors are still running or are started again only after them.
#[test]
fn acknowledged_batches_outlive_the_first_of_two_hosts() {
    for hosts in [vec![0, 0, 1], vec![0, 0, 1, 1], vec![0, 0, 0, 0, 1, 1]] {
        for (is_closed, do_survivors_stop) in [(false, false), (true, false), (true, true)] {
            let mut job = Setup { hosts: hosts.clone(), ..Setup::nodes(hosts.len()) }.run();
            let (lost, survivors): (Vec<_>, Vec<_>) = job.all().partition(|&node| hosts[node] == 0);
            let stream = job.half_saved();
            if is_closed {
                job.hold(0, Spot::SCATTER);
                stream.finish();
            }
            job.kill(if do_survivors_stop { job.all().collect() } else { lost.clone() });
            lost.iter().for_each(|&node| job.wipe(node));
            lost.iter().for_each(|&node| job.start_node(node));
            if do_survivors_stop {
                if 2 * lost.len() > hosts.len() {
                    job.await_pause("have not joined");
                }
                survivors.iter().for_each(|&node| job.start_node(node));
            }
            if !is_closed {
                stream.finish();
            }
            job.succeeds();
        }
    }
}

/// Neighbouring hosts share a rack, so a copy that merely left its host would often stay in the rack.
#[test]
fn every_batch_is_in_two_racks_whether_read_streamed_or_restored() {
    let racks = vec![0, 0, 0, 1, 1, 1];
    let setup = Setup { racks: racks.clone(), ..Setup::nodes(6) };
    for setup in [setup.clone().without_stream(), setup] {
        let mut job = setup.start();
        let assert_in_two_racks = |job: &Job| {
            for (ordinal, batch) in SAMPLE.batches.iter().enumerate() {
                let holders = job.holders(batch.bytes());
                assert!(holders.iter().any(|&node| racks[node] != racks[holders[0]]), "{ordinal} is on {holders:?}");
            }
        };
        let epoch = job.run_until([0], Spot::JOIN);
        assert_in_two_racks(&job);
        job.destroy(4);
        job.run_until([0], Spot::JOIN.after_epoch(epoch));
        job.await_status("the copies are restored", |status| status.epoch > epoch && status.saved);
        assert_in_two_racks(&job);
        job.release_all();
        job.survives_losing(&[4]);
    }
}

/// Nothing is acknowledged while `node` is away, and the job goes on once it is back, with an empty disk.
fn nothing_is_acknowledged_without(mut job: Job, node: usize) {
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.destroy(node);
    assert_eq!(stream.try_to_save(second), [0; 0]);
    job.start_node(node);
    stream.finish();
    job.succeeds();
}

#[test]
fn a_lone_leader_acknowledges_nothing() {
    let job = Setup::nodes(2).run();
    let follower = job.followers()[0];
    nothing_is_acknowledged_without(job, follower);
}

#[test]
fn a_lone_follower_acknowledges_nothing() {
    let job = Setup::nodes(2).run();
    let leader = job.leader();
    nothing_is_acknowledged_without(job, leader);
}

#[test]
fn nodes_on_one_host_acknowledge_nothing_if_the_job_has_had_two() {
    nothing_is_acknowledged_without(Setup { hosts: vec![0, 0, 1], ..Setup::nodes(3) }.run(), 2);
}

fn in_racks(racks: &[usize]) -> Job {
    Setup { racks: racks.to_vec(), ..Setup::nodes(racks.len()) }.run()
}

#[test]
fn one_rack_acknowledges_nothing_until_a_host_of_the_other_is_back() {
    let mut job = in_racks(&[0, 0, 0, 1, 1]);
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.kill([3, 4]);
    assert_eq!(stream.try_to_save(second), [0; 0]);
    job.await_pause("no second rack");
    job.start_node(4);
    stream.finish();
    job.succeeds();
}

#[test]
fn one_rack_goes_on_by_itself_on_the_users_word() {
    let mut job = in_racks(&[0, 0, 0, 1, 1]);
    let stream = job.half_saved();
    job.kill([3, 4]);
    job.await_pause("--gone 3-4");
    job.kill([2]);
    job.setup.args.push("--gone=3-4");
    job.start_node(2);
    stream.finish();
    job.succeeds();
}

#[test]
fn clients_go_on_without_the_only_host_of_a_second_rack_only_on_the_users_word() {
    let mut job = in_racks(&[0, 0, 1]);
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.kill([2]);
    assert_eq!(stream.try_to_save(second), [0; 0]);
    job.await_pause("--gone 2");
    job.kill([1]);
    job.setup.args.push("--gone=2");
    job.start_node(1);
    stream.finish();
    job.survives_losing(&[2]);
}

#[test]
fn clients_go_on_without_a_host_that_has_a_third_rack_to_itself() {
    let mut job = in_racks(&[0, 1, 2]);
    let stream = job.half_saved();
    job.kill([2]);
    stream.finish();
    job.survives_losing(&[2]);
}

/// Nodes that have been left out alive come back to a paused job as suppliers, which are otherwise sent no copies.
#[test]
fn a_rack_whose_disks_were_full_holds_every_batch_that_is_acknowledged_afterwards() {
    let mut job = in_racks(&[0, 0, 0, 1, 1]);
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.change(|script| script.disks = [3, 4].map(|node| (node, DiskFault::Full)).into());
    eventually("the job has paused", || {
        assert_eq!(stream.try_to_save([second.start]), [0; 0]);
        job.running().into_iter().any(|node| job.node(node).output().contains("no second rack")).then_some(())
    });
    job.change(|script| script.disks.clear());
    for ordinal in second {
        stream.save([ordinal]);
        let holders = job.holders(SAMPLE.batches[ordinal].bytes());
        assert!(holders.iter().any(|&it| it < 3) && holders.iter().any(|&it| it >= 3), "{ordinal} is on {holders:?}");
    }
    stream.close();
    job.succeeds();
}

#[test]
fn a_node_that_is_cut_off_acknowledges_nothing() {
    let mut job = Setup::nodes(3).run();
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    // Clients still reach it, and it does not learn that it has been left out.
    job.change(|script| script.cuts = [(0, 1), (1, 0), (0, 2), (2, 0)].into());
    stream.save(second);
    job.destroy(0);
    stream.close();
    job.survives_losing(&[0]);
}
