//! Batches get their copies from any host that lives, and are called saved only if they have them.

use std::collections::BTreeSet;

use thresh_cluster::{Phase, Role};

use super::elasticity::{half_saved, job_of, reading, some_of};
use crate::disk::Ailment;
use crate::entropy::{one_in, pick};
use crate::network::{Port, Trouble};
use crate::script::{Script, seconds};
use crate::workload::Workload;

/// Sends SIGTERM, and takes the disks away once the nodes have left.
fn take_away(job: &mut Script, nodes: &[Port]) {
    job.terminate(nodes.to_vec());
    job.wait_until("they have left", |job| nodes.iter().all(|&node| !job.is_running(node)));
    job.destroy(nodes.to_vec());
    assert!(!job.judge().has_lost_batch(), "they have left with the only copies");
}

fn await_copies(job: &mut Script, copies: usize) {
    job.wait_until("each batch has its copies", |job| job.judge().fewest_copies() >= copies);
}

pub fn leaving_hosts_hand_over_to_a_host_that_stands_by() -> Script {
    let mut job = Script::running(&[0, 1, 2]);
    job.afflict([2], Some(Ailment::Full));
    job.save_half();
    job.afflict([2], None);
    assert_eq!(job.status().nodes[2].role, Role::Standby);
    take_away(&mut job, &[0, 1]);
    job.start_crashed();
    job
}

pub fn the_only_heir_gets_all_batches_however_slow_it_is() -> Script {
    let mut job = half_saved(3, |it| it.cut_into(60));
    job.save_rest();
    let heir = pick(&[0, 1, 2]);
    job.afflict([heir], Some(Ailment::Slow(2000)));
    let leaving = job.others(&[heir]);
    take_away(&mut job, &leaving);
    job.afflict([heir], None);
    job.start_crashed();
    assert!(job.status().faults.iter().all(|it| it.node != Some(heir)), "{:?}", job.status().faults);
    job
}

/// No team can follow theirs, so that serves the client all the while. The heir is slow to read its copies when it is asked to.
pub fn hosts_that_have_handed_over_take_no_more_batches() -> Script {
    let mut job = job_of(3, |it| {
        it.enlarge(10);
        it.cut_into(600);
    });
    job.start_all();
    job.await_whole_team();
    let client = job.start_to_save_slowly();
    job.wait(seconds(5));
    job.partition(&[2]);
    job.wait_until("the others go on", |job| {
        job.status_at(&[0, 1]).is_some_and(|it| Script::members_of(&it) == [0, 1])
    });
    job.wait(seconds(2));
    job.afflict([2], Some(Ailment::Slow(pick(&[30, 100]))));
    job.terminate([0, 1]);
    job.wait(seconds(2));
    job.heal();
    job.wait_until("they have left", |job| !job.is_running(0) && !job.is_running(1));
    job.destroy([0, 1]);
    assert!(!job.judge().has_lost_batch(), "they have left with the only copies");
    job.kill([client]);
    job.abandon()
}

/// The client goes on all the while, and the heir is slow to read its copies when it is asked to.
pub fn five_of_six_hosts_leave_while_a_client_saves() -> Script {
    let mut job = job_of(6, |it| {
        it.racks = vec![0, 0, 1, 1, 2, 2];
        it.enlarge(10);
        it.cut_into(600);
    });
    job.start_all();
    job.await_whole_team();
    let (heir, client) = (pick(&[0, 5]), job.start_to_save_slowly());
    job.wait(seconds(pick(&[2, 5])));
    job.afflict([heir], Some(Ailment::Slow(pick(&[10, 30]))));
    let leaving = job.others(&[heir]);
    take_away(&mut job, &leaving);
    job.afflict([heir], None);
    job.kill([client]);
    job.abandon()
}

pub fn a_leaving_host_stays_until_its_own_file_has_arrived() -> Script {
    let mut job = job_of(3, |it| {
        it.give_file_to(2);
        it.cut_into(60);
    });
    job.afflict([0, 1], Some(Ailment::Slow(2000)));
    job.start_all();
    job.wait_until("it reads", |job| job.phase_of(2) == Some(Phase::INGEST));
    take_away(&mut job, &[2]);
    job.afflict([0, 1], None);
    job
}

pub fn a_host_that_leaves_is_lost_once_and_its_replacement_gets_copies() -> Script {
    let hosts = pick(&[2, 3]);
    let (mut job, leaving) = (half_saved(hosts, |_| ()), some_of(hosts, hosts - 1));
    take_away(&mut job, &leaving);
    job.start_crashed();
    let faults = job.status().faults;
    for node in leaving {
        assert!(faults.iter().filter(|it| it.node == Some(node)).count() <= 1, "{faults:?}");
    }
    await_copies(&mut job, 2);
    job
}

pub fn a_blank_replacement_takes_over_from_the_last_host_of_a_paused_job() -> Script {
    let mut job = half_saved(3, |_| ());
    take_away(&mut job, &[1, 2]);
    job.wait_until("the leader has lost its office", |job| job.leaders().is_empty());
    job.start([1]);
    job.wait(seconds(pick(&[1, 15])));
    take_away(&mut job, &[0]);
    job.start_crashed();
    job
}

/// Of all hosts, those whose numbers differ by 17 lie farthest apart on the ring.
pub fn the_last_two_of_many_hosts_find_each_other() -> Script {
    let mut job = half_saved(40, |it| it.spec.routing = thresh_exchange::Routing::TwoHop);
    let holder = (0..40).find(|&node| job.judge().holds_acknowledged(node)).unwrap();
    job.destroy(job.others(&[holder, holder.checked_sub(17).unwrap_or(holder + 17)]));
    await_copies(&mut job, 2);
    job.abandon()
}

/// The first rack wins a tie, so the second can form no team.
fn without_first_rack() -> Script {
    let mut job = half_saved(4, |it| it.racks = vec![0, 0, 1, 1]);
    job.save_rest();
    if one_in(2) {
        job.cut_power([0, 1]);
    }
    job.destroy([0, 1]);
    job
}

pub fn survivors_without_a_team_restore_their_copies() -> Script {
    let mut job = without_first_rack();
    await_copies(&mut job, 2);
    job.destroy([pick(&[2, 3])]);
    job.start_crashed();
    job
}

/// The survivors have sent each other their batches, and are killed before either has synced them.
fn restarted_with_unsynced_copies() -> Script {
    let mut job = without_first_rack();
    job.kill([2, 3]);
    let images = [2, 3].map(|node| job.judge().disk(node).durable());
    for (node, image) in [3, 2].into_iter().zip(images) {
        for (name, bytes) in image.iter().filter(|(name, _)| name.starts_with("batches-")) {
            job.judge().disk(node).write_unsynced(name, bytes);
        }
    }
    assert_eq!(job.judge().fewest_copies(), 1);
    job.start([2, 3]);
    job
}

pub fn survivors_without_a_team_sync_what_their_earlier_processes_wrote() -> Script {
    let mut job = restarted_with_unsynced_copies();
    job.wait(seconds(30));
    await_copies(&mut job, 2);
    job.abandon()
}

pub fn an_heir_syncs_what_its_earlier_process_wrote() -> Script {
    let mut job = restarted_with_unsynced_copies();
    job.wait(seconds(3));
    take_away(&mut job, &[pick(&[2, 3])]);
    job.abandon()
}

pub fn a_host_that_leaves_without_a_team_hands_over() -> Script {
    let mut job = without_first_rack();
    take_away(&mut job, &[pick(&[2, 3])]);
    job.start_crashed();
    job
}

pub fn what_a_host_with_a_full_disk_supplies_gets_two_copies() -> Script {
    let mut job = job_of(4, |it| it.add_file(Some(3), 20));
    job.afflict([3], Some(Ailment::Full));
    job.start_all();
    job.wait(seconds(20));
    await_copies(&mut job, 2);
    job
}

pub fn a_cleaner_costs_no_batch_of_a_stream_or_a_file() -> Script {
    let mut job = half_saved(3, |it| it.add_file(None, 20));
    let batches = job.judge().copies().len();
    (0..3).for_each(|node| job.judge().disk(node).clean("batches-"));
    if one_in(2) {
        job.save_rest();
    }
    job.wait_until("all are back", |job| job.judge().copies().len() >= batches && job.judge().fewest_copies() >= 2);
    let sources = BTreeSet::from_iter(job.judge().copies().into_keys().map(|(source, _)| source));
    assert_eq!((sources.len(), job.status().epoch), (2, 1));
    job
}

pub fn reads_are_called_saved_only_with_all_of_their_copies_synced() -> Script {
    let (hosts, copies) = pick(&[(2, 2), (3, 3), (4, 2), (4, 3)]);
    let mut job = reading(hosts, |it| {
        it.serve();
        it.spec.most_copies = copies;
    });
    job.await_status("it has published", |status| status.published && status.saved);
    job.destroy([hosts - 1]);
    let end = job.judge().now() + seconds(20);
    job.await_status("the loss is known", |status| status.nodes[hosts - 1].role == Role::Absent);
    job.wait_until("the time is up", |job| {
        let is_called_saved = job.status_at(&job.others(&[])).is_some_and(|it| it.saved);
        assert!(!is_called_saved || job.judge().fewest_copies() >= copies, "`saved` is said too soon");
        is_called_saved || job.judge().now() > end
    });
    assert_eq!(job.status().saved, hosts > copies);
    job.abandon()
}

pub fn a_slow_host_stays_if_a_stream_needs_it_for_its_third_copy() -> Script {
    let mut job = half_saved(3, |it| it.spec.most_copies = 3);
    job.load();
    job.afflict([2], Some(Ailment::Slow(400)));
    job.wait(seconds(30));
    job.afflict([2], None);
    job.end_load();
    job.save_rest();
    assert_eq!(job.judge().fewest_copies(), 3);
    job
}

pub fn a_closing_fails_while_batches_of_its_stream_are_on_no_disk() -> Script {
    let mut job = half_saved(5, |_| ());
    job.save_rest();
    job.destroy(job.judge().copies().into_values().next().unwrap());
    job.start_crashed();
    let refusal = job.try_to_close().unwrap_err();
    assert!(refusal.contains("are on no live node"), "{refusal}");
    job.save(0..job.batches()).unwrap();
    job.take_for_closed()
}

/// Four nodes, of which 2 and 3 are a host or a rack of their own, or hold third copies.
fn with_two_sides() -> Script {
    let mut workload = Workload::streamed(pick(&[&[0, 0, 1, 1], &[0, 1, 2, 3]]));
    match workload.hosts[1] {
        0 => {}
        _ if one_in(2) => workload.racks = vec![0, 0, 1, 1],
        _ => workload.spec.most_copies = 3,
    }
    workload.enlarge(10);
    workload.cut_into(600);
    let mut job = Script::of(workload);
    job.start_all();
    job.await_whole_team();
    job
}

/// Replaces the second side once the first has two copies of everything, and has the new one take its time over each batch.
fn replace_second_side(job: &mut Script) {
    job.destroy([2, 3]);
    await_copies(job, 2);
    job.afflict([2, 3], Some(Ailment::Slow(40)));
    job.start([2, 3]);
}

fn assert_second_side_has_all(job: &mut Script) {
    let short = job.judge().copies().into_values().filter(|holders| holders.last() < Some(&2)).count();
    assert_eq!(short, 0, "promise 1: batches are called saved before their copies are restored");
    job.afflict([2, 3], None);
}

pub fn batches_that_a_client_has_not_kept_are_acknowledged_only_with_all_copies() -> Script {
    let mut job = with_two_sides();
    let (client, end) = (job.save_unkept(seconds(30)), job.judge().now() + seconds(pick(&[25, 28])));
    job.destroy([2, 3]);
    job.wait_until("the client is about to ask", |job| job.judge().now() > end);
    replace_second_side(&mut job);
    job.await_exit(client).unwrap();
    assert_second_side_has_all(&mut job);
    job
}

pub fn a_closing_waits_for_the_copies_on_a_host_that_has_been_replaced() -> Script {
    let mut job = with_two_sides();
    job.save_rest();
    replace_second_side(&mut job);
    job.wait_until("they are at work", |job| [2, 3].iter().all(|&node| job.epoch_at_work(node).is_some()));
    job.close();
    assert_second_side_has_all(&mut job);
    job
}

pub fn a_small_rack_gets_a_copy_of_what_only_the_large_one_can_read() -> Script {
    let mut job = job_of(9, |it| {
        it.give_file_to(8);
        it.serve();
        it.racks = vec![0, 0, 1, 1, 1, 1, 1, 1, 1];
    });
    job.start_all();
    job.await_status("all is saved", |status| status.saved);
    assert!(job.judge().copies().values().all(|holders| holders.first() < Some(&2)));
    job.abandon()
}

pub fn the_results_of_a_stream_get_as_many_copies_as_its_reads() -> Script {
    let mut job = half_saved(4, |it| {
        (it.spec.most_copies, it.spec.own_inputs, it.spec.parts, it.has_shared_out) = (3, true, false, false);
    });
    job.assemble();
    let has_results = |out: &&std::path::PathBuf| thresh_files::out::finished(out).unwrap().is_some();
    assert_eq!(job.judge().workload.outs().iter().filter(has_results).count(), 3);
    job
}

/// The second run has its checkpoints, and so needs less time than the copying does.
pub fn a_job_that_keeps_its_reads_restores_their_copies_before_it_succeeds() -> Script {
    let mut job = reading(3, |it| {
        it.cut_into(200);
        it.spec.keep_state = true;
    });
    (0..3).for_each(|node| job.await_exit(node).unwrap());
    job.clear_away(&[1]);
    job.afflict([1], Some(Ailment::Slow(100)));
    job.start_all();
    job.wait_until("it succeeds again", |job| (0..3).all(|node| !job.is_running(node)));
    assert_eq!(job.judge().fewest_copies(), 2);
    job.take_for_closed()
}

/// Flips enough bits to hit some batch.
fn rot(job: &Script, node: Port) {
    (0..6).for_each(|_| job.judge().harm(node, true, |disk| (disk.rot(), disk).1));
}

pub fn a_copy_that_rots_is_replaced_without_a_team() -> Script {
    let mut job = without_first_rack();
    await_copies(&mut job, 2);
    rot(&job, 2);
    job.wait(seconds(40));
    job.destroy([3]);
    assert!(!job.judge().has_lost_batch(), "the damage has gone unnoticed");
    job.start_crashed();
    job
}

pub fn a_rotten_copy_of_a_hosts_own_file_is_replaced_while_the_job_awaits_a_stream() -> Script {
    let mut job = job_of(3, |it| it.add_file(Some(2), 20));
    job.start_all();
    job.wait(seconds(5));
    await_copies(&mut job, 2);
    rot(&job, 0);
    job.wait(seconds(60));
    job.destroy([2]);
    job
}

pub fn a_leaving_host_replaces_the_copies_that_have_just_rotted_elsewhere() -> Script {
    let mut job = half_saved(pick(&[2, 3]), |_| ());
    job.save_rest();
    rot(&job, 0);
    take_away(&mut job, &[1]);
    job.start_crashed();
    job
}

/// Of all hosts, the one with the number 72 lies farthest from the first on the ring.
pub fn a_leaving_host_finds_the_one_heir_among_hundreds_that_are_silent() -> Script {
    let (mut job, silent) = (job_of(300, |it| it.spec.own_inputs = false), Vec::from_iter(2..300));
    job.start_without(0..2, &silent);
    job.await_whole_team();
    job.save_half();
    job.cut_power(1..300);
    job.destroy([1]);
    job.wait_until("the leader has lost its office", |job| job.leaders().is_empty());
    job.start([72]);
    take_away(&mut job, &[0]);
    job.abandon()
}

pub fn a_leaving_host_gets_its_own_file_through_a_link_that_starves_its_heartbeats() -> Script {
    let mut job = job_of(3, |it| {
        it.enlarge(10);
        it.give_file_to(2);
        it.cut_into(pick(&[5, 60]));
    });
    job.start_all();
    job.wait_until("it reads", |job| job.phase_of(2) == Some(Phase::INGEST));
    job.trouble(vec![Trouble::Thin(vec![2], pick(&[5000, 10_000]))]);
    job.terminate([2]);
    let end = job.judge().now() + job.judge().workload.pause_limit;
    while job.is_running(2) && !job.is_over() {
        assert!(job.judge().now() < end, "it does not leave");
        job.wait(seconds(1) / 10);
    }
    job.heal();
    job
}

/// Nodes 2 and 3 alone have a file, of which the job has read a part. Only node 4 is left beside them.
fn paused_with_shared_file() -> Script {
    let mut job = job_of(7, |it| {
        it.add_file(Some(2), it.reads.len() - 10);
        it.cut_into(60);
        it.names_all = Some(3);
    });
    job.afflict([2, 3], Some(Ailment::Slow(50)));
    job.start_all();
    job.wait_until("they read", |job| job.work_in(1).get("ingest").is_some_and(|&batches| batches > 5));
    job.kill([0, 1, 5, 6]);
    job.wait(seconds(3));
    assert!(job.judge().copies().len() < 40);
    job
}

pub fn two_hosts_that_alone_have_a_file_hand_it_over_to_an_heir_that_is_late() -> Script {
    let mut job = paused_with_shared_file();
    job.partition(&[4]);
    job.terminate([2, 3]);
    job.wait(seconds(4));
    job.heal();
    job.wait_until("they have left", |job| !job.is_running(2) && !job.is_running(3));
    job.destroy([2, 3]);
    job.start_without([0, 1, 5, 6], &[2, 3]);
    job
}

pub fn two_hosts_that_alone_have_a_file_hand_it_over_without_a_team() -> Script {
    let mut job = paused_with_shared_file();
    match pick(&["together", "in turn", "one has crashed"]) {
        "together" => take_away(&mut job, &[2, 3]),
        "in turn" => [2, 3].into_iter().for_each(|node| take_away(&mut job, &[node])),
        _ => {
            job.destroy([3]);
            take_away(&mut job, &[2]);
        }
    }
    job.start_without([0, 1, 5, 6], &[2, 3]);
    job
}

pub fn a_host_that_leaves_without_a_team_reads_the_rest_of_its_own_file() -> Script {
    let mut job = job_of(5, |it| {
        it.add_file(Some(2), it.reads.len() - 10);
        it.cut_into(60);
    });
    job.afflict([2], Some(Ailment::Slow(50)));
    job.start_all();
    job.wait_until("it reads", |job| job.work_in(1).get("ingest").is_some_and(|&batches| batches > 5));
    job.kill([0, 1, 3]);
    job.wait(seconds(3));
    assert!(job.judge().copies().len() < 30);
    take_away(&mut job, &[2]);
    job.start_without([0, 1, 3], &[2]);
    job
}

/// Their processes can still read the files that have been deleted.
pub fn hosts_that_are_left_out_give_the_team_their_batches_of_an_open_stream() -> Script {
    let mut job = half_saved(5, |it| it.cut_into(60));
    job.save_rest();
    job.afflict([1, 2], Some(Ailment::Full));
    [1, 2].into_iter().for_each(|node| job.judge().disk(node).clean("batches-"));
    let is_safe = |holders: &&BTreeSet<Port>| holders.iter().filter(|it| ![1, 2].contains(it)).count() >= 2;
    job.wait_until("the others have all", |job| job.judge().copies().values().filter(is_safe).count() == job.batches());
    job.destroy([1, 2]);
    job
}

pub fn the_results_of_a_stream_are_made_again_for_a_rack_that_was_away() -> Script {
    let mut job = half_saved(4, |it| {
        it.serve();
        (it.racks, it.spec.own_inputs, it.spec.parts, it.has_shared_out) = (vec![0, 0, 1, 1], true, false, false);
    });
    job.save_rest();
    job.close_and_end_ingest();
    job.destroy([2, 3]);
    job.await_status("it has published", |status| status.published);
    job.start_crashed();
    job.await_status("all is saved", |status| status.published && status.saved);
    job.stop_at(&[0, 1, 2, 3]).unwrap();
    job.wait_until("all have ended", |job| (0..4).all(|node| !job.is_running(node)));
    let outs = job.judge().workload.outs();
    assert!(outs[2..].iter().any(|out| thresh_files::out::finished(out).unwrap().is_some()));
    job
}

pub fn hosts_that_all_leave_first_save_what_a_cleaner_has_deleted() -> Script {
    let mut job = half_saved(3, |_| ());
    (0..3).for_each(|node| job.judge().disk(node).clean("batches-"));
    job.terminate(0..3);
    job.wait_until("all have left", |job| (0..3).all(|node| !job.is_running(node)));
    assert!(job.judge().fewest_copies() >= 2);
    job.start_crashed();
    job
}

/// Each team that takes such a host back breaks down at once, which is no progress.
pub fn hosts_with_full_disks_leave_in_time() -> Script {
    let hosts = pick(&[2, 3, 4, 5]);
    let (mut job, full) = (half_saved(hosts, |_| ()), some_of(hosts, hosts - pick(&[0, 1])));
    job.afflict(full.clone(), Some(Ailment::Full));
    job.load();
    job.wait(seconds(pick(&[0, 2, 5])));
    let leaving = &full[..fastrand::usize(1..hosts)];
    job.terminate(leaving.to_vec());
    let took = job.wait_until("they have left", |job| leaving.iter().all(|&node| !job.is_running(node)));
    assert!(took < seconds(25), "it took {took:?}");
    job.end_load_that_may_have_given_up();
    job.afflict(full, None);
    job.start_crashed();
    job
}

/// So many hosts have saved an open stream. Gives two that share batches.
fn with_two_holders(hosts: usize) -> (Script, Vec<Port>) {
    let mut job = half_saved(hosts, |it| it.cut_into(60));
    job.save_rest();
    let shared = Vec::from_iter(job.judge().copies().into_values().filter(|it| it.len() == 2 && !it.contains(&0)));
    let holders = Vec::from_iter(shared[fastrand::usize(..shared.len())].iter().copied());
    (job, holders)
}

fn await_team_without(job: &mut Script, nodes: &[Port]) {
    let others = job.others(nodes);
    job.wait_until("the others go on", |job| {
        job.status_at(&others).is_some_and(|it| Script::members_of(&it) == others)
    });
}

fn await_copies_on_members(job: &mut Script) {
    let members = BTreeSet::from_iter(job.members());
    let took = job.wait_until("members have two copies of each batch", |job| {
        job.judge().copies().values().filter(|holders| (*holders & &members).len() >= 2).count() == job.batches()
    });
    assert!(took < seconds(15), "it took {took:?}");
}

/// They are no members, so their leaving begins no epoch.
pub fn what_two_hosts_hand_over_as_they_wake_gets_its_second_copy() -> Script {
    let (mut job, holders) = with_two_holders(pick(&[5, 6]));
    holders.iter().for_each(|&node| job.pause(node, true));
    await_team_without(&mut job, &holders);
    job.wait(seconds(2));
    holders.iter().for_each(|&node| job.pause(node, false));
    take_away(&mut job, &holders);
    await_copies_on_members(&mut job);
    job.destroy([pick(&job.members())]);
    assert!(!job.judge().has_lost_batch());
    job.start_crashed();
    job
}

pub fn hosts_that_are_left_out_do_not_count_each_others_copies() -> Script {
    let (mut job, holders) = with_two_holders(6);
    job.cut_links(&holders, &job.others(&holders)[1..]);
    await_team_without(&mut job, &holders);
    await_copies_on_members(&mut job);
    job.close();
    job.heal();
    job.take_for_closed()
}

/// Nodes 3 and 4 are left, and some batches are only on the first, which is a new process.
pub fn a_restarted_host_of_a_paused_job_soon_restores_its_copies() -> Script {
    let mut job = half_saved(5, |it| it.cut_into(60));
    job.save_rest();
    job.kill([3]);
    job.destroy([0, 1, 2]);
    job.start([3]);
    let took = job.wait_until("each batch has its copies", |job| job.judge().fewest_copies() >= 2);
    assert!(took < seconds(20), "it took {took:?}");
    job.abandon()
}

pub fn a_small_rack_gets_a_copy_of_each_part_of_a_streams_result() -> Script {
    let mut job = half_saved(9, |it| {
        (it.spec.own_inputs, it.spec.parts, it.has_shared_out) = (true, true, false);
        it.racks = vec![0, 0, 0, 0, 0, 0, 0, 1, 1];
    });
    job.assemble();
    let manifest = std::fs::read(job.judge().workload.out_of("host8").join(thresh_cluster::MANIFEST)).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&manifest).unwrap();
    let parts = manifest["contigs.fa"]["parts"].as_array().unwrap();
    let is_in_small_rack = |copy: &serde_json::Value| copy["host"] == "host7" || copy["host"] == "host8";
    let has_copy_there = |part: &serde_json::Value| part["copies"].as_array().unwrap().iter().any(is_in_small_rack);
    assert!(!parts.is_empty() && parts.iter().all(has_copy_there), "{parts:?}");
    job
}
