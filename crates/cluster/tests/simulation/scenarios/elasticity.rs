//! Racks are lost, and hosts come, go and move.

use thresh_cluster::Phase;

use crate::disk::Ailment;
use crate::entropy::{millis, one_in, pick};
use crate::judge::is_past_ingest;
use crate::network::{Port, Trouble};
use crate::script::{Script, seconds};
use crate::workload::Workload;

/// A job with a name, and one node on each host. None is started.
pub fn job_of(hosts: usize, change: impl FnOnce(&mut Workload)) -> Script {
    let mut workload = Workload::streamed(&Vec::from_iter(0..hosts));
    (workload.spec.job_name, workload.spec.own_inputs) = (Some("job".to_owned()), one_in(2));
    change(&mut workload);
    workload.outs().iter().for_each(|out| std::fs::create_dir_all(out).unwrap());
    Script::of(workload)
}

pub fn half_saved(hosts: usize, change: impl FnOnce(&mut Workload)) -> Script {
    let mut job = job_of(hosts, change);
    job.start_all();
    job.await_whole_team();
    job.save_half();
    job
}

/// A job of a shared file, all of whose nodes have begun to read that.
pub fn reading(hosts: usize, change: impl FnOnce(&mut Workload)) -> Script {
    let mut job = job_of(hosts, |workload| {
        workload.share_file();
        change(workload);
    });
    job.start_all();
    job.wait_until("all are at work", |job| (0..hosts).all(|node| job.epoch_at_work(node).is_some()));
    job
}

pub fn some_of(hosts: usize, count: usize) -> Vec<Port> {
    fastrand::choose_multiple(0..hosts, count)
}

pub fn an_open_stream_outlives_any_rack_that_is_under_half_of_the_hosts() -> Script {
    let sizes = pick(&[&[3, 3, 3][..], &[4, 4, 2, 2], &[5, 3, 3]]);
    let racks = Vec::from_iter(sizes.iter().enumerate().flat_map(|(rack, &size)| vec![rack; size]));
    let (lost, mut job) = (pick(&[0, 0, 1, 2]), half_saved(racks.len(), |it| it.racks = racks.clone()));
    job.cut_power((0..racks.len()).filter(|&node| racks[node] == lost));
    assert!(job.await_whole_team() < seconds(15));
    job
}

pub fn any_survivors_that_can_read_the_files_finish() -> Script {
    let hosts = pick(&[3, 8, 12]);
    let mut job = reading(hosts, |_| ());
    let lost = job.others(&some_of(hosts, pick(&[1, 1, 2, hosts / 2])));
    if one_in(3) {
        job.destroy(lost)
    } else {
        job.cut_power(lost)
    }
    job
}

/// The survivors would finish without the node that returns, whether or not they had left it out.
pub fn a_peer_that_returns_as_others_die_does_not_stop_the_survivors() -> Script {
    let hosts = pick(&[5, 5, 8]);
    let mut job = reading(hosts, |it| (it.spec.own_inputs, it.pause_limit) = (true, seconds(30)));
    let mut lost = some_of(hosts, hosts - 2);
    let returning = lost.swap_remove(fastrand::usize(..lost.len()));
    job.kill([returning]);
    if one_in(2) {
        job.await_status("it is left out", |status| status.epoch == 2 && status.phase == Phase::INGEST);
    }
    if one_in(2) {
        job.kill(lost)
    } else {
        job.cut_power(lost)
    }
    job.start([returning]);
    job
}

pub fn returning_peers_do_not_stop_a_survivor_that_they_outnumber() -> Script {
    let hosts = pick(&[4, 8]);
    let mut job = reading(hosts, |it| (it.spec.own_inputs, it.pause_limit) = (true, seconds(30)));
    let mut lost = some_of(hosts, hosts - 1);
    fastrand::shuffle(&mut lost);
    job.kill(lost.clone());
    job.start(lost.into_iter().take(fastrand::usize(2..hosts - 1)));
    job
}

pub fn a_silent_host_hardly_delays_the_exits_of_the_others() -> Script {
    let mut job = reading(8, |_| ());
    job.cut_power(some_of(8, 1));
    job.await_status("it has succeeded", |status| status.outcome.is_some());
    let took = job.wait_until("all have exited", |job| (0..8).all(|node| !job.is_running(node)));
    assert!(took < seconds(3) / 4, "it took {took:?}");
    job
}

/// News waits in its socket if the sender had a connection, and otherwise it looks into OUT after ten seconds. Only the leader's
/// own news shows that the leader has recorded the end.
pub fn a_paused_node_keeps_a_record_of_the_end_only_if_the_leader_has_not_told_it() -> Script {
    let mut job = reading(3, |it| (it.has_shared_out, it.spec.parts) = (true, false));
    let leader = job.status().leader;
    let [late, other] = job.others(&[leader])[..] else { unreachable!() };
    let hears_leader = one_in(2);
    job.pause(late, true);
    job.cut_links(&[late], &[if hears_leader { other } else { leader }]);
    job.wait_until("the others have exited", |job| !job.is_running(leader) && !job.is_running(other));
    job.pause(late, false);
    let took = job.wait_until("it has exited", |job| !job.is_running(late));
    assert_eq!(job.has_left_record(late), !hears_leader || took > seconds(5), "after {took:?}");
    job
}

pub fn the_smaller_of_two_racks_finishes_with_its_copies() -> Script {
    let mut job = half_saved(7, |it| it.racks = vec![0, 0, 0, 0, 1, 1, 1]);
    job.save_rest();
    job.close_and_end_ingest();
    job.cut_power(0..4);
    job
}

/// Gives a job whose disks are too slow for it to end, once these nodes are cut off and have a leader of their own.
fn split(few: &[Port]) -> Script {
    let mut job = reading(8, |it| (it.has_shared_out, it.spec.parts, it.pause_limit) = (true, false, seconds(30)));
    job.afflict(0..8, Some(Ailment::Slow(6000)));
    job.partition(few);
    job.wait_until("the few are a team", |job| job.status_at(few).is_some_and(|it| Script::members_of(&it) == few));
    job
}

pub fn a_few_that_have_gone_on_alone_give_way_to_the_many() -> Script {
    let few = pick(&[&[7][..], &[0], &[0, 1], &[5, 6, 7]]);
    let mut job = split(few);
    let leader = job.status_at(&job.others(few)).expect("the many are not done").leader;
    job.heal();
    job.wait_until("there is one leader", |job| job.leaders().len() == 1);
    assert_eq!(job.leaders(), [leader]);
    job.afflict(0..8, None);
    job
}

pub fn a_node_that_has_gone_on_alone_sees_the_success_of_the_many() -> Script {
    let mut job = split(&[7]);
    job.afflict(0..7, None);
    job.await_exit(0).unwrap();
    assert!(job.wait_until("it exits", |job| !job.is_running(7)) < seconds(20));
    job
}

pub fn most_of_a_large_team_find_their_new_leader_though_all_voters_are_silent() -> Script {
    let mut job = Script::running(&Vec::from_iter(0..96));
    job.cut_power(0..16);
    assert!(job.await_whole_team() < seconds(45));
    assert_eq!(job.status().epoch, 2);
    job.abandon()
}

pub fn late_tasks_join_at_once() -> Script {
    let (mut job, late) = (job_of(9, |it| it.spec.own_inputs = false), some_of(9, 4));
    late.iter().for_each(|&node| job.network().move_port(node));
    job.start(job.others(&late));
    job.await_whole_team();
    job.save_half();
    job.start(late);
    assert!(job.await_whole_team() < seconds(5));
    job
}

/// Each replacement knows only the addresses that there were when it began. In the end, no first address is left.
pub fn every_node_may_be_replaced_at_a_new_address_in_turn() -> Script {
    let hosts = pick(&[2, 3, 7]);
    let (mut job, mut order) = (half_saved(hosts, |it| it.spec.own_inputs = true), Vec::from_iter(0..hosts));
    fastrand::shuffle(&mut order);
    for node in order {
        replace(&mut job, &[node]);
        // The first of two might only be cut off, and go on with a spare for the second.
        if (hosts, node) == (2, 0) {
            assert!(
                job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 0")) < seconds(15)
            );
            job.kill([0]);
            job.start_without([0], &[0]);
        }
        assert!(job.await_whole_team() < seconds(15));
    }
    job
}

pub fn replacements_at_new_addresses_end_a_want_of_leader() -> Script {
    let mut job = half_saved(8, |it| (it.spec.own_inputs, it.racks) = (true, vec![0, 0, 0, 0, 0, 1, 1, 1]));
    replace(&mut job, &[0, 1, 2, 3, 4]);
    // To the others, those five might only be cut off, and acknowledge other reads.
    assert!(job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 0-4")) < seconds(15));
    job.wait(seconds(20));
    assert!((0..5).all(|node| job.epoch_at_work(node).is_none()));
    assert!(job.judge().fewest_copies() >= 2);
    let any = fastrand::usize(..8);
    job.kill([any]);
    job.start_without([any], &[0, 1, 2, 3, 4]);
    assert!(job.await_whole_team() < seconds(15));
    job
}

pub fn a_stop_fails_while_most_of_the_team_may_run_on_beside_its_replacements() -> Script {
    let mut job = half_saved(3, |it| it.spec.own_inputs = true);
    replace(&mut job, &[1, 2]);
    job.wait_until("it asks for the user's word", |job| job.is_paused_saying("--gone 1-2"));
    let refusal = job.stop_at(&[0, 1, 2]).unwrap_err();
    assert!(refusal.contains("nodes 1-2 may not have heard"), "{refusal}");
    (0..3).for_each(|node| _ = job.await_exit(node).unwrap_err());
    job.abandon()
}

fn replace(job: &mut Script, nodes: &[Port]) {
    job.cut_power(nodes.to_vec());
    job.destroy(nodes.to_vec());
    nodes.iter().for_each(|&node| job.network().move_port(node));
    job.wait(pick(&[millis(0..=100), millis(0..=20_000)]));
    job.start(nodes.to_vec());
}

/// They fall silent, their disks go with them, and the client sends nothing again.
pub fn hosts_that_leave_together_hand_over_both_copies() -> Script {
    let (mut job, leaving) = (half_saved(7, |_| ()), some_of(7, pick(&[1, 2, 3])));
    job.save_rest();
    for &node in &leaving {
        job.terminate([node]);
        job.wait(pick(&[millis(0..=0), millis(0..=500)]));
    }
    let took = job.wait_until("they have left", |job| leaving.iter().all(|&node| !job.is_running(node)));
    job.cut_power(leaving.clone());
    job.destroy(leaving);
    assert!(!job.judge().has_lost_batch());
    let took = took + job.await_whole_team();
    assert!(took < seconds(5), "it took {took:?}");
    assert!(job.status().faults.iter().all(|fault| !fault.what.contains("silent")), "{:?}", job.status().faults);
    job
}

/// The leader is among them, so that they all hand over in one epoch.
pub fn a_stream_goes_on_though_most_of_its_hosts_leave_together() -> Script {
    let mut job = half_saved(7, |_| ());
    let staying = fastrand::choose_multiple(job.others(&[job.status().leader]), 2);
    let leaving = job.others(&staying);
    job.terminate(leaving.clone());
    job.wait_until("they have left", |job| leaving.iter().all(|&node| !job.is_running(node)));
    job.destroy(leaving);
    job
}

pub fn parts_on_hosts_that_leave_as_the_job_ends_are_made_again() -> Script {
    let job = job_of(5, |it| (it.spec.own_inputs, it.spec.parts, it.has_shared_out) = (true, true, false));
    let mut job = job.with_fixed_latency(millis(50..=50));
    job.start_all();
    job.await_whole_team();
    job.save_half();
    job.save_rest();
    job.close();
    let manifest = job.judge().workload.out_of("host0").join(thresh_cluster::MANIFEST);
    job.wait_until("it has published", |_| manifest.exists());
    let holders_of_parts = || {
        let manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(&manifest).unwrap()).unwrap();
        let host_of = |copy: &serde_json::Value| copy["host"].as_str().unwrap()["host".len()..].parse().unwrap();
        let holders = |part: &serde_json::Value| part["copies"].as_array().unwrap().iter().map(host_of).collect();
        Vec::<Vec<Port>>::from_iter(manifest["contigs.fa"]["parts"].as_array().unwrap().iter().map(holders))
    };
    let leader = job.status().leader;
    let leaving = holders_of_parts().into_iter().find(|it| !it.contains(&0) && !it.contains(&leader)).unwrap();
    job.terminate(leaving.clone());
    job.wait_until("the job is over", |job| !job.is_running(0));
    let parts = holders_of_parts();
    assert!(parts.iter().flatten().all(|host| !leaving.contains(host)), "{leaving:?} have left: {parts:?}");
    job.take_for_closed()
}

/// The team in which they hand over may get to the end before they have gone.
pub fn the_results_of_a_stream_are_not_left_on_hosts_that_leave() -> Script {
    let job = job_of(5, |it| (it.spec.own_inputs, it.spec.parts, it.has_shared_out) = (true, false, false));
    let mut job = job.with_fixed_latency(millis(1..=1));
    job.start_all();
    job.await_whole_team();
    job.save_half();
    job.save_rest();
    job.close();
    let phase = pick(&[Phase::COUNT, Phase::JOIN, Phase::PUBLISH]);
    job.wait_until("it has got that far", |job| job.work_in(1).contains_key(phase.name()));
    job.terminate([0, 1]);
    job.wait_until("the job is over", |job| (2..5).all(|node| !job.is_running(node)));
    let outs = job.judge().workload.outs();
    let copies = outs[2..].iter().filter(|out| thresh_files::out::finished(out).unwrap().is_some()).count();
    assert!(copies == 2 || job.judge().teams().len() == 1, "{copies} copies are left");
    job.take_for_closed()
}

pub fn all_hosts_leave_soon_if_all_are_asked_to() -> Script {
    let hosts = pick(&[2, 3, 8]);
    let mut job = half_saved(hosts, |_| ());
    job.terminate(0..hosts);
    assert!(job.wait_until("all have left", |job| (0..hosts).all(|node| !job.is_running(node))) < seconds(3));
    job.start_crashed();
    job
}

/// An open stream may only gain hosts. Some disks of a job of files are new.
pub fn a_job_resumes_on_any_number_of_hosts() -> Script {
    let (has_stream, mut sizes) = (one_in(2), [(); 3].map(|()| fastrand::usize(2..=9)));
    let mut job = job_of(9, |it| {
        if !has_stream {
            it.share_file()
        }
    });
    if has_stream {
        sizes.sort_unstable();
    }
    for (run, size) in sizes.into_iter().enumerate() {
        job.restart_with(size);
        job.wait_until("all are at work", |job| (0..size).all(|node| job.epoch_at_work(node) > Some(run as u64)));
        match (has_stream, run) {
            (true, 0) => job.save_half(),
            (true, 1) => job.save_rest(),
            (false, 0) => drop(job.wait_until("it counts", |job| job.phase_of(0) == Some(Phase::COUNT))),
            (false, 1) => job.destroy((1..9).filter(|_| one_in(3))),
            _ => {}
        }
    }
    job
}

/// It would have only the first two bind its batches, and the other three could then take other reads.
pub fn a_client_that_outlives_a_resume_on_more_hosts_is_refused() -> Script {
    let mut job = job_of(5, |_| ());
    job.restart_with(2);
    let client = job.save_unacknowledged(seconds(20));
    job.restart_with(5);
    let refusal = job.await_exit(client).unwrap_err();
    assert!(refusal.contains("the job has 5 nodes"), "{refusal}");
    job.save(0..job.batches()).unwrap();
    job
}

pub fn a_rack_finishes_a_closed_stream_beside_a_file_that_is_still_being_read() -> Script {
    let mut job = job_of(4, |it| {
        it.add_file(None, it.reads.len() - 1);
        it.cut_into(100);
        it.racks = vec![0, 0, 1, 1];
    });
    job.afflict(0..4, Some(Ailment::Slow(500)));
    job.start_all();
    job.save_rest();
    job.close();
    job.wait(millis(100..=100));
    job.kill([0, 1]);
    job.afflict(0..4, None);
    job
}

pub fn the_last_survivor_finishes_though_it_had_been_left_out() -> Script {
    let mut job = reading(5, |it| it.pause_limit = seconds(30));
    job.pause(4, true);
    job.await_status("it is left out", |status| status.epoch == 2);
    job.afflict(0..4, Some(Ailment::Slow(3000)));
    job.pause(4, false);
    job.wait(seconds(1));
    job.kill(0..4);
    job
}

pub fn a_returning_peer_does_not_stop_a_rack_that_holds_all_batches() -> Script {
    let mut job = job_of(5, |it| {
        it.give_file_to(4);
        (it.racks, it.pause_limit) = (vec![0, 0, 1, 1, 1], seconds(45));
    });
    job.start_all();
    job.wait_until("all have the reads", |job| (0..5).all(|node| job.phase_of(node).is_some_and(is_past_ingest)));
    job.cut_power(2..5);
    job.start([2]);
    job
}

/// The first rack wins a tie, so it is most of the team by itself.
pub fn a_rack_finishes_though_the_other_dies_as_the_closing_is_acknowledged() -> Script {
    let mut job = half_saved(4, |it| it.racks = vec![0, 0, 1, 1]);
    job.save_rest();
    job.trouble(vec![Trouble::Slow(vec![2, 3], 300)]);
    job.close();
    job.cut_power([0, 1]);
    job.heal();
    job
}

pub fn a_stop_fails_while_a_process_that_was_replaced_may_finish_the_job() -> Script {
    let (mut job, is_early, gives_word) = (half_saved(3, |it| it.spec.own_inputs = true), one_in(2), one_in(3));
    let replace = |job: &mut Script| {
        job.cut_power([2]);
        job.destroy([2]);
        job.network().move_port(2);
        job.start_without([2], if gives_word { &[2] } else { &[] });
    };
    if is_early {
        replace(&mut job);
        job.await_whole_team();
    }
    job.save_rest();
    job.close_and_end_ingest();
    job.afflict(0..2, Some(Ailment::Slow(6000)));
    if !is_early {
        replace(&mut job);
        job.wait(seconds(10));
    }
    let verdict = job.stop_at(&[0, 1, 2]);
    let names_it = |why: &String| why.contains("nodes 2 may not have heard");
    assert!(if gives_word { verdict.is_ok() } else { verdict.as_ref().is_err_and(names_it) }, "{verdict:?}");
    (0..3).for_each(|node| _ = job.await_exit(node).unwrap_err());
    job.abandon()
}

/// The network is so slow that no team finishes anything between two losses.
pub fn hosts_that_keep_being_lost_sit_out_until_the_job_advances() -> Script {
    let mut job = reading(8, |it| it.pause_limit = seconds(30));
    job.await_status("all is saved", |status| status.saved);
    job.trouble(vec![Trouble::Slow(job.others(&[]), 150)]);
    for victim in (3..8).cycle().take(25) {
        if job.is_over() || !job.is_running(0) {
            break;
        }
        job.destroy([victim]);
        job.start([victim]);
        job.wait(seconds(3));
    }
    job.heal();
    job
}
