//! Promise 1 when a client sends other reads under the name of a batch that has been acknowledged.

use std::fs;
use std::ops::Range;

use thresh_cluster::{NodeStatus, Role};
use thresh_reads::Batch;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, Stream, assert_refused, eventually};
use crate::rig::{DiskFault, Spot};

/// It differs from every batch but the one whose name no test here uses.
fn forgery() -> &'static Batch {
    &SAMPLE.batches[0]
}

#[track_caller]
fn forgeries_are_refused(stream: &Stream, ordinals: Range<usize>) {
    ordinals.skip(1).for_each(|ordinal| assert_refused(stream.submit(ordinal, forgery()), "with other reads"));
}

/// Sends other reads under each name, all of which must be refused. Returns the ordinals of the batches whose holders are
/// all `away`, of which there must be one at least.
#[track_caller]
fn forge(job: &Job, stream: &Stream, ordinals: Range<usize>, away: &[usize]) -> Vec<usize> {
    let is_away = |ordinal: &usize| job.holders(SAMPLE.batches[*ordinal].bytes()).iter().all(|it| away.contains(it));
    let hidden: Vec<_> = ordinals.clone().skip(1).filter(is_away).collect();
    assert!(!hidden.is_empty(), "nodes {away:?} do not hold both copies of any batch");
    forgeries_are_refused(stream, ordinals);
    hidden
}

/// The stream cannot be closed with the other reads under any one of these names, nor can they be sent again.
#[track_caller]
fn closing_with_forgeries_is_refused(stream: &Stream, forged: &[usize]) {
    for &ordinal in forged {
        let mut digests = Stream::digests(SAMPLE.batches.len());
        digests.insert(ordinal as u64, forgery().digest());
        assert_refused(stream.close_with(&digests), "with other reads");
        assert_refused(stream.submit(ordinal, forgery()), "with other reads");
    }
}

/// Waits for a team of just these nodes.
#[track_caller]
fn await_team(job: &Job, members: &[usize]) {
    let is_placed =
        |it: &NodeStatus| if members.contains(&it.node) { it.phase.is_some() } else { it.role == Role::Absent };
    job.await_status(&format!("the team is {members:?}"), |status| status.nodes.iter().all(is_placed));
}

/// Cuts every link but those among these nodes. Clients reach all.
fn connect_only(job: &Job, nodes: &[usize]) {
    let links = job.all().flat_map(|from| job.all().map(move |to| (from, to)));
    let cuts = links.filter(|(from, to)| from != to && !(nodes.contains(from) && nodes.contains(to)));
    job.change(|script| script.cuts = cuts.collect());
}

#[test]
fn other_reads_cannot_take_the_place_of_an_open_streams_batch_while_its_holders_are_away() {
    let mut job = Setup::nodes(5).run();
    let (stream, [first, second]) = (job.half_saved(), Stream::halves());
    job.kill([0, 1]);
    let forged = forge(&job, &stream, first, &[0, 1]);
    stream.save(second);
    closing_with_forgeries_is_refused(&stream, &forged);
    job.start_node(0);
    await_team(&job, &[0, 2, 3, 4]);
    closing_with_forgeries_is_refused(&stream, &forged);
    stream.close();
    job.succeeds();
}

#[test]
fn other_reads_cannot_take_the_place_of_a_closed_streams_batch_while_its_holders_are_away() {
    let mut job = Setup::nodes(5).start();
    job.run_until([4], Spot::COUNT);
    job.kill([0, 1]);
    job.release_all();
    job.await_pause("on no live node");

    forgeries_are_refused(&job.stream(), 0..SAMPLE.batches.len());
    [0, 1].into_iter().for_each(|node| job.start_node(node));
    job.succeeds();
}

#[test]
fn only_the_same_reads_restore_a_batch_whose_holders_are_gone_for_good() {
    let mut job = Setup::nodes(5).start();
    job.run_until([4], Spot::COUNT);
    job.kill([0, 1]);
    job.release_all();
    job.await_pause("submit the stream again");

    let stream = job.stream();
    forgeries_are_refused(&stream, 0..SAMPLE.batches.len());
    (2..5).for_each(|node| job.hold(node, Spot::SCATTER));
    stream.save(0..SAMPLE.batches.len());
    job.release_all();
    job.survives_losing(&[0, 1]);
}

/// The team holds nothing under some names, and must not take the stream for complete.
#[test]
fn a_stream_that_is_closed_while_other_reads_stand_in_for_a_batch_waits_for_the_true_one() {
    let mut job = Setup::nodes(5).run();
    let (stream, [first, _]) = (job.half_saved(), Stream::halves());
    job.kill([0, 1]);
    forge(&job, &stream, first, &[0, 1]);
    let closing = std::thread::spawn(move || stream.finish());
    job.await_pause("on no live node");
    job.await_status("the stream is closed", |status| status.open_streams.is_empty() && status.pause.is_some());
    assert!(!closing.is_finished(), "the client was told that all is saved");
    job.start_node(1);
    closing.join().unwrap();
    job.succeeds();
}

/// Nodes 5 and 6 do not vote, and 2 is a partner of 5.
#[test]
fn acknowledged_batches_outlast_other_reads_though_three_nodes_are_away_and_one_comes_back_empty() {
    let mut job = Setup::nodes(7).run();
    let (stream, [first, _]) = (job.half_saved(), Stream::halves());
    job.kill([2, 5, 6]);
    let forged = forge(&job, &stream, first.clone(), &[2, 5, 6]);
    job.wipe(5);
    [5, 6, 2].into_iter().for_each(|node| job.start_node(node));
    await_team(&job, &Vec::from_iter(job.all()));

    closing_with_forgeries_is_refused(&stream, &forged);
    forgeries_are_refused(&stream, first);
    stream.finish();
    job.succeeds();
}

#[test]
fn a_stream_goes_on_and_can_be_restored_while_node_after_node_is_lost() {
    let mut job = Setup::nodes(8).run();
    let (stream, [first, second]) = (job.half_saved(), Stream::halves());
    for victim in [7, 6, 5] {
        job.destroy(victim);
        // The victim was the primary of one of these, so only a team without it can acknowledge them all.
        stream.save(second.clone().take(victim + 1));
    }
    // Where replicas have been restored depends on timing. These are nodes 3 and 4 whenever they share a batch.
    let holders = first.clone().skip(1).map(|ordinal| job.holders(SAMPLE.batches[ordinal].bytes()));
    let pair = holders.filter(|holders| holders.len() == 2).max().unwrap();
    job.kill(pair.clone());
    forge(&job, &stream, first, &pair);
    stream.save(0..SAMPLE.batches.len());
    stream.close();
    job.survives_losing(&[pair, vec![5, 6, 7]].concat());
}

/// Gives the one node that takes in a batch while no node can reach another. So the batch is not acknowledged.
fn strand(job: &Job, team: &[usize], ordinal: usize, batch: &Batch) -> usize {
    await_team(job, team);
    // Each member acknowledges one, so all are ready and this client knows their team.
    let stream = job.stream();
    stream.save(1..4);
    connect_only(job, &[]);
    eventually("one node has it", || {
        assert_eq!(stream.submit_and_abandon(ordinal, batch), None);
        job.holders(batch.bytes()).pop()
    })
}

/// The true batch is stranded on one node, and then other reads on a second. Sent again, the true one is acknowledged.
#[test]
fn a_batch_that_is_sent_again_outranks_other_reads_that_came_in_between() {
    let mut job = Setup::nodes(3).run();
    let (ordinal, other_than) = (4, |nodes: &[usize]| Vec::from_iter((0..3).filter(|it| !nodes.contains(it))));
    let holder = strand(&job, &[0, 1, 2], ordinal, &SAMPLE.batches[ordinal]);
    connect_only(&job, &other_than(&[holder]));
    let rival = strand(&job, &other_than(&[holder]), ordinal, forgery());

    connect_only(&job, &other_than(&[rival]));
    await_team(&job, &other_than(&[rival]));
    let stream = job.stream();
    stream.save(0..SAMPLE.batches.len());

    job.kill(other_than(&[holder, rival]));
    connect_only(&job, &[holder, rival]);
    job.await_role(rival, Role::Member);
    stream.close();
    job.succeeds();
}

/// Node 2 misses the closing, node 1 forgets it, and node 0 is said to be gone.
#[test]
fn a_stream_whose_closing_is_undone_by_an_old_disk_cannot_grow() {
    let mut job = Setup::nodes(3).run();
    let (stream, all) = (job.stream(), SAMPLE.batches.len());
    stream.save(0..all);
    let old = job.snapshot(1);
    job.kill([2]);
    job.hold(0, Spot::SCATTER);
    stream.close();
    job.kill([0, 1]);

    job.replace_disk(1, &old);
    job.setup.args.push("--gone=0");
    [1, 2].into_iter().for_each(|node| job.start_node(node));
    job.await_status("the stream is open again", |status| !status.open_streams.is_empty());
    let stream = job.stream();
    assert_refused(stream.submit(all, forgery()), "cannot be added to");
    forgeries_are_refused(&stream, 0..all);
    stream.close();
    job.succeeds();
}

/// The wrong client has later batches in flight when one is refused. It brings either another file, of which the first
/// batch is refused, or the right one with more reads appended.
#[test]
fn a_refused_submit_does_not_keep_the_first_reads_from_closing_the_stream() {
    for (saved, wrong) in [(1, FILE), (SAMPLE.batches.len(), "longer.fq")] {
        let mut job = Setup::nodes(3).run();
        fs::write(job.path("longer.fq"), [SAMPLE.text(STREAM), SAMPLE.text(FILE)].concat()).unwrap();
        job.stream().save(0..saved);
        let mut mistake = job.submitter(wrong);
        mistake.fails_saying(&[STREAM]);
        let acknowledged = mistake.output().lines().filter(|line| line.starts_with("saved ")).count();
        assert!(acknowledged < saved, "the wrong client was told that {acknowledged} batches are saved");
        job.submitter(STREAM).succeeds();
        job.succeeds();
    }
}

/// Only one node is absent, and yet the team has no copy of some batches.
#[test]
fn other_reads_cannot_take_the_name_of_a_batch_whose_holders_are_one_away_and_one_empty() {
    let mut job = Setup::nodes(5).run();
    let (stream, [first, _]) = (job.half_saved(), Stream::halves());
    job.kill([0, 1]);
    job.wipe(1);
    job.start_node(1);
    await_team(&job, &[1, 2, 3, 4]);
    forge(&job, &stream, first, &[0]);
    stream.save(0..SAMPLE.batches.len());
    stream.close();
    job.survives_losing(&[0]);
}

/// The request to the leader may arrive in any later epoch, so nothing that it would leave out may be acknowledged meanwhile.
#[test]
fn a_closing_that_the_members_have_checked_keeps_other_reads_out_before_the_leader_has_it() {
    let mut job = Setup::nodes(3).run();
    let (stream, [_, second]) = (job.half_saved(), Stream::halves());
    // The hasty client must know the team before that has no leader.
    eventually("the hasty client is answered", || stream.try_to_save([0]).pop());
    connect_only(&job, &[]);
    eventually("there is no leader", || job.status().is_none().then_some(()));
    assert!(!stream.try_to_close_after(SAMPLE.batches.len()));
    connect_only(&job, &[0, 1, 2]);

    forgeries_are_refused(&stream, second);
    assert_refused(stream.submit(SAMPLE.batches.len(), forgery()), STREAM);
    stream.finish();
    job.succeeds();
}

/// It is the only member that has run since, and it could write nothing down.
#[test]
fn a_supplier_with_a_full_disk_tells_the_next_team_what_has_been_acknowledged() {
    let mut job = Setup { args: vec!["--stream", STREAM], ..Setup::nodes(4) }.prepare();
    job.change(|script| script.disks = [(3, DiskFault::Full)].into());
    job.release_all();
    (0..3).for_each(|node| job.start_node(node));
    let args = std::mem::replace(&mut job.setup.args, vec![FILE]);
    job.start_node(3);
    // It is left out at first, and the others have nothing to write until it is taken back as a supplier.
    let await_supplier = |job: &Job| eventually("it supplies", || job.has_batches(0).then_some(()));
    await_supplier(&job);
    let (stream, [first, _]) = (job.half_saved(), Stream::halves());
    job.setup.args = args;
    job.kill(0..3);
    (0..3).for_each(|node| job.wipe(node));
    (0..3).for_each(|node| job.start_node(node));
    await_supplier(&job);
    forgeries_are_refused(&stream, first);
}
