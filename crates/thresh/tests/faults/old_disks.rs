//! So many nodes come back with old copies of their disks that the job's manifest is set back.

use thresh_cluster::{Phase, Role};

use crate::harness::{Job, SAMPLE, Setup, Stream, eventually};
use crate::rig::Spot;

#[test]
fn a_client_goes_on_though_every_node_has_forgotten_its_epoch() {
    let mut job = Setup::nodes(3).run();
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.kill(job.all());
    let old: Vec<_> = job.all().map(|node| job.snapshot(node)).collect();
    for _ in 0..5 {
        job.start_all();
        stream.save([0]);
        job.await_whole_raft_group();
        job.kill(job.all());
    }

    job.all().for_each(|node| job.replace_disk(node, &old[node]));
    job.start_all();
    stream.save(second);
    stream.close();
    job.succeeds();
}

/// Closes the stream, lets `hide` put node 0 out of reach, and takes the others back to before the closing. They go on
/// only because the user says, wrongly, that node 0 is gone.
fn undo_closing(hide: impl FnOnce(&mut Job)) -> Job {
    let mut job = Setup::nodes(3).run();
    let stream = job.stream();
    stream.save(0..SAMPLE.batches.len());
    let old = [1, 2].map(|node| job.snapshot(node));
    job.all().for_each(|node| job.hold(node, Spot::SCATTER));
    stream.close();
    job.await_hold(0);
    hide(&mut job);
    job.kill([1, 2]);
    job.release_all();

    job.setup.args.push("--gone=0");
    for (node, old) in [1, 2].into_iter().zip(&old) {
        job.replace_disk(node, old);
        job.start_node(node);
    }
    job.setup.args.pop();
    job.await_role(0, Role::Absent);
    job.await_status("the stream is open again", |status| status.leader != 0 && !status.open_streams.is_empty());
    job
}

#[test]
fn a_closing_that_was_undone_is_restored_by_a_voter_that_was_cut_off() {
    let mut job = undo_closing(|job| job.change(|script| script.cuts = [(0, 1), (1, 0), (0, 2), (2, 0)].into()));
    job.change(|script| script.cuts.clear());
    job.succeeds();
}

#[test]
fn a_closing_that_was_undone_is_restored_from_the_disk_of_a_node_that_comes_late() {
    let mut job = undo_closing(|job| {
        let checksum = serde_json::to_vec(&Stream::digests(SAMPLE.batches.len()).checksum()).unwrap();
        eventually("node 0 has noted the closing", || job.snapshot(0).has_in_manifest(&checksum).then_some(()));
        job.kill([0]);
    });
    job.start_node(0);
    job.succeeds();
}

/// Nodes 0 to 3 come back with disks from before they lost their votes, and cannot reach the nodes that vote now. They
/// acknowledge nothing until the user says, wrongly, that those are gone. Then both groups acknowledge batches of one stream.
#[test]
fn two_groups_that_exist_at_once_lose_no_acknowledged_batch() {
    let mut job = Setup::nodes(7).run();
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    job.await_whole_raft_group();
    let (old_side, new_side) = ([0, 1, 2, 3], [4, 5, 6]);
    let old = old_side.map(|node| job.snapshot(node));
    job.kill([0, 1]);
    job.await_status("nodes 5 and 6 vote", |it| it.is_raft_group_whole && it.voters == [2, 3, 4, 5, 6]);
    job.await_status("the five are at work", |it| {
        it.epoch > 1 && it.nodes[0].role == Role::Absent && it.phase == Phase::INGEST
    });
    job.kill([2, 3]);
    let across = old_side.into_iter().flat_map(|a| new_side.into_iter().flat_map(move |b| [(a, b), (b, a)]));
    job.change(|script| script.cuts = across.collect());
    for (node, old) in old_side.into_iter().zip(&old) {
        job.replace_disk(node, old);
        job.start_node(node);
    }
    let (old_client, unsaved) = (job.stream_reaching(&old_side), second.start);
    eventually("they say whom they wait for", || {
        assert!(old_client.try_to_save([unsaved]).is_empty(), "a batch is acknowledged");
        old_side.into_iter().any(|node| job.node(node).output().contains("--gone 4-6")).then_some(())
    });
    job.kill(old_side);
    job.setup.args.push("--gone=4-6");
    old_side.into_iter().for_each(|node| job.start_node(node));

    // Each client reaches one side only, and the two take turns, so each group acknowledges while the other exists.
    let clients = [job.stream_reaching(&old_side), job.stream_reaching(&new_side)];
    second.for_each(|ordinal| clients[ordinal % 2].save([ordinal]));
    job.change(|script| script.cuts.clear());
    job.await_status("all are in one team", |status| status.nodes.iter().all(|node| node.phase.is_some()));
    stream.close();
    job.succeeds();
}
