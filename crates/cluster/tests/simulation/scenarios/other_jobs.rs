//! Processes and disks of other jobs, at the same addresses.

use thresh_cluster::Phase;

use crate::entropy::{millis, one_in, pick};
use crate::script::{Script, seconds};
use crate::workload::Workload;

fn hosts() -> Vec<usize> {
    Vec::from_iter(0..pick(&[3, 3, 5, 8]))
}

/// The stranger may be quicker than the others to found a group, and must not come to lead them.
pub fn a_stranger_at_the_address_of_any_node_is_refused_and_ends_nothing() -> Script {
    let mut job = Script::half_saved(&hosts());
    let victim = pick(&[job.status().leader, job.status().leader, pick(&job.others(&[]))]);
    job.kill([victim]);
    job.wait(pick(&[millis(0..=0), millis(0..=500)]));
    job.start_stranger(victim);
    assert!(job.await_exit(victim).is_err_and(|reason| reason.contains("cannot join")));
    job.start_crashed();
    job
}

pub fn a_stranger_that_is_there_from_the_start_turns_nobody_away() -> Script {
    let mut job = Script::new(&hosts());
    job.start_stranger(0);
    job.start_all();
    assert!(job.await_exit(0).is_err_and(|reason| reason.contains("cannot join")));
    job.start_crashed();
    job
}

/// The node is killed or cut off at any moment from the closing on. It may still be running when the next job begins.
pub fn a_finished_job_is_not_revived_by_a_node_that_missed_its_end() -> Script {
    let mut job = Script::half_saved(&hosts());
    job.save_rest();
    job.close();
    let away = pick(&job.others(&[]));
    match pick(&["soon", "at the end"]) {
        "soon" => job.wait(millis(0..=300)),
        _ => drop(job.await_status("the end is near", |status| status.phase == Phase::PUBLISH || status.published)),
    }
    if one_in(2) {
        job.kill([away])
    } else {
        job.partition(&[away])
    }
    let others = job.others(&[away]);
    others.iter().for_each(|&node| job.await_exit(node).unwrap());
    job.clear_away(&others);
    job.begin_next_job(others);
    job.heal();
    job.await_end_of_command(away);
    job.begin_next_job([away]);
    job.await_whole_team();
    assert_eq!(job.status().open_streams.len(), 1, "the next job has the closing of the last");
    job
}

pub fn all_hear_of_the_end_though_the_leader_dies_as_it_tells_them() -> Script {
    let mut job = Script::half_saved(&Vec::from_iter(0..8));
    job.save_rest();
    job.close();
    job.await_status("the end is near", |status| status.published);
    let leader = job.leaders();
    // The answers to these are lost, and by the time that they would look for another leader, the rest have gone.
    let unlucky = [(); 2].map(|()| pick(&job.others(&leader)));
    job.cut_links(&leader, &unlucky);
    job.wait_until("the end is committed", |job| job.leaders().is_empty() || job.status().outcome.is_some());
    job.wait(millis(0..=20));
    job.cut_power(leader.clone());
    let began = job.judge().now();
    job.others(&leader).into_iter().for_each(|node| job.await_exit(node).unwrap());
    assert!(job.judge().now() < began + seconds(30) && job.judge().check_output());
    job.abandon()
}

/// A job whose nodes share one OUT, just as they begin to publish.
fn publishing(hosts: &[usize], own_inputs: bool) -> Script {
    let mut workload = Workload::streamed(hosts);
    workload.spec.own_inputs = own_inputs;
    (workload.has_shared_out, workload.spec.parts, workload.pause_limit) = (true, false, seconds(30));
    std::fs::create_dir_all(workload.out_of("host0")).unwrap();
    let mut job = Script::of(workload);
    job.start_all();
    job.await_whole_team();
    job.save_rest();
    job.close();
    job.wait_until("it publishes", |job| job.phase_of(0) == Some(Phase::PUBLISH));
    job
}

/// The other node has finished the job meanwhile, and has removed this one's drafts.
pub fn a_publisher_that_wakes_alone_after_the_end_succeeds() -> Script {
    let mut job = publishing(&[0, 1], false);
    job.wait(millis(0..=40));
    job.pause(0, true);
    job.wait_until("the other ends", |job| !job.is_running(1));
    job.pause(0, false);
    job.await_exit(0).unwrap();
    job.await_exit(1).unwrap();
    job.abandon()
}

/// The others are restarted without the fourth node, so they wait for that.
pub fn a_publisher_succeeds_if_its_job_is_paused_for_good_with_the_contigs_in_place() -> Script {
    let mut job = publishing(&[0, 1, 2, 3], true);
    job.wait_until("the contigs are there", |job| job.judge().check_output());
    job.kill([1, 2, 3]);
    job.start([1, 2]);
    (0..3).for_each(|node| job.await_exit(node).unwrap());
    job.abandon()
}

/// Both of two hosts go on alone. The first to finish tells the other, and at once starts its next job.
pub fn a_leader_that_has_heard_of_another_groups_success_takes_no_new_node() -> Script {
    let mut job = Script::half_saved(&[0, 1]);
    job.save_rest();
    job.close_and_end_ingest();
    job.partition(&[1]);
    // The first would be done long before the second has waited for it.
    job.pause(0, true);
    job.wait_until("the second leads", |job| job.status_at(&[1]).is_some_and(|status| status.voters == [1]));
    job.pause(0, false);
    job.pause(1, true);
    job.wait_until("the first is done", |job| job.status_at(&[0]).is_some_and(|status| status.outcome.is_some()));
    job.heal();
    job.pause(1, false);
    job.wait_until("the second has heard", |job| job.knows_of_success(1));
    job.destroy([0]);
    job.start([0]);
    job.await_exit(1).unwrap();
    assert!(!job.copy_of_disk(0).durable().keys().any(|name| name.starts_with("manifest")), "it has joined");
    job.abandon()
}
