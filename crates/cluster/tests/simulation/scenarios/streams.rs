//! Streams whose batches are lost or damaged, or would not be on two machines, and clients on thin links.

use thresh_cluster::Phase;

use crate::disk::Ailment;
use std::sync::OnceLock;

use thresh_reads::InputError;

use crate::cluster::CLIENT_PATIENCE;
use crate::entropy::{millis, pick};
use crate::network::{Port, Trouble};
use crate::script::{Script, seconds};
use crate::workload::{LONG_PAUSE_LIMIT, Workload};

/// No gap between two batches is as long as the pause limit, but any two gaps are longer.
pub fn a_paused_job_waits_for_a_client_that_is_restoring_its_stream() -> Script {
    let mut job = Script::running(&[0, 1, 2]);
    job.save_rest();
    job.close();
    job.destroy([1, 2]);
    job.start([1, 2]);
    let lacks_batches = |job: &Script| job.is_paused_saying("on no live node");
    job.wait_until("the job pauses or ends", |job| lacks_batches(job) || job.judge().check_output());
    for ordinal in 0..job.batches() {
        job.wait(LONG_PAUSE_LIMIT * 2 / 3);
        if lacks_batches(&job) {
            job.save(ordinal..ordinal + 1).unwrap();
        }
    }
    job
}

/// The client has seen the stream closed. Then the job loses that closing, as it does if no disk has synced it.
pub fn a_lost_closing_lets_no_client_close_the_stream_with_other_reads() -> Script {
    let mut job = Script::large(3);
    job.save_rest();
    let disks = [0, 1, 2].map(|node| job.copy_of_disk(node));
    job.close_and_end_ingest();
    job.pause(2, true);
    let client = job.start_to_cut_stream_short(seconds(10));
    job.wait(seconds(1));
    job.kill(0..3);
    job.pause(2, false);
    disks.into_iter().enumerate().for_each(|(node, disk)| job.replace_disk(node, disk));
    job.start_crashed();
    assert!(job.await_exit(client).is_err(), "promise 1: the stream is closed without reads that were acknowledged");
    job.close();
    job
}

pub fn batches_whose_holders_are_lost_before_the_acknowledgement_are_saved_again() -> Script {
    let mut job = Script::running(&[0, 1, 2, 3, 4]);
    let (client, first) = (job.save_unacknowledged(millis(10..=3000)), fastrand::usize(..4));
    job.destroy(first..first + pick(&[1, 2]));
    job.await_exit(client).unwrap();
    job
}

/// Old disks give the team that comes later a lower epoch.
pub fn batches_are_saved_again_if_the_job_is_set_back_before_the_acknowledgement() -> Script {
    let mut job = Script::running(&[0, 1, 2]);
    let disks = [0, 1, 2].map(|node| job.copy_of_disk(node));
    job.kill([2]);
    job.await_status("it is left out", |status| Script::members_of(status) == [0, 1]);
    job.start_crashed();
    let client = job.save_unacknowledged(millis(10..=3000));
    job.kill(0..3);
    disks.into_iter().enumerate().for_each(|(node, disk)| job.replace_disk(node, disk));
    job.start_all();
    job.await_exit(client).unwrap();
    job
}

/// Node 0 has been away all along, and node 2 comes back empty. So only the one with the full disk knows the stream's reads.
pub fn a_closed_stream_takes_no_other_reads_while_the_only_node_that_knows_it_is_unfit() -> Script {
    let mut job = Script::large(3);
    job.kill([0]);
    job.await_status("it is left out", |status| Script::members_of(status) == [1, 2]);
    job.save_rest();
    job.close_and_end_ingest();
    job.afflict([1], Some(Ailment::Full));
    job.start_to_forge();
    job.destroy([2]);
    job.start([0, 2]);
    job.wait_until("the job ends, or other reads are taken", |job| job.is_over() || !job.is_running(3));
    assert!(job.is_running(3), "promise 1: other reads are acknowledged");
    job.end_load();
    job
}

/// It either gets a copy of them, or keeps its reads.
pub fn a_second_host_may_return_at_any_moment_while_the_results_are_published() -> Script {
    let mut job = Script::of_peers(&[0, 0, 0, 0, 1]);
    job.start_all();
    job.await_whole_team();
    job.save_rest();
    job.close_and_end_ingest();
    job.kill([4]);
    job.wait_until("the first host publishes", |job| job.phase_of(0) == Some(Phase::PUBLISH));
    job.wait(millis(0..=300));
    job.start([4]);
    job.wait(seconds(3));
    job
}

/// A client dies with node 0, when only that has its bindings. The next client's reads differ only at their end.
pub fn bindings_that_reached_only_a_lost_node_do_not_refuse_a_later_client() -> Script {
    let mut job = Script::large(3);
    let client = job.save_other_ending();
    job.cut_links(&[0, client], &[1, 2]);
    job.wait(seconds(1));
    job.kill([0, client]);
    job.heal();
    job.await_status("it is left out", |status| Script::members_of(status) == [1, 2]);
    job.save_half();
    // What the others know must outlive their processes, both before node 0 returns and after.
    for _ in 0..2 {
        job.kill(pick(&[0..0, 0..3]));
        job.start_crashed();
    }
    job.save_rest();
    job
}

/// Here too a later team has never heard of the last batches. But that shows nothing, since its processes are new.
pub fn acknowledged_bindings_outlast_a_team_that_old_disks_have_made_forget_them() -> Script {
    let mut job = Script::large(3);
    job.save_half();
    let disks = [1, 2].map(|node| (node, job.copy_of_disk(node)));
    job.save_rest();
    job.kill(0..3);
    disks.into_iter().for_each(|(node, disk)| job.replace_disk(node, disk));
    job.start_without([1, 2], &[0]);
    job.save(0..1).unwrap();
    job.start_crashed();
    let client = job.save_other_ending();
    assert!(job.await_exit(client).is_err_and(|it| it.contains("other reads")), "promise 1: other reads are taken");
    job.save(0..job.batches()).unwrap();
    job
}

pub fn a_copy_that_rots_unread_is_replaced_before_the_other_is_lost() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    job.judge().harm(0, true, |disk| (disk.rot(), disk).1);
    job.wait(seconds(60));
    job.await_whole_team();
    job.destroy([1]);
    job.start([1]);
    job
}

pub fn machines_that_share_a_name_acknowledge_nothing() -> Script {
    let mut workload = Workload::streamed(&[0, 0, 1, 1]);
    workload.have_hosts_one_name = true;
    let mut job = Script::of(workload);
    job.start_all();
    assert!(job.save(0..1).is_err(), "a batch is acknowledged");
    for node in 0..4 {
        let reason = job.await_exit(node).unwrap_err();
        assert!(reason.contains("give each machine its own --host"), "{reason}");
    }
    job.abandon()
}

/// The batch needs twice as long as the client waits for a job that makes no progress.
pub fn a_client_waits_for_a_batch_that_fills_its_thin_link() -> Script {
    let (mut job, text, kept) =
        (Script::running(&[0, 1, 2]), format!(">r\n{}\n", "ACGT".repeat(250_000)), OnceLock::new());
    thresh_reads::for_each_batch_of("long", text.as_bytes(), 2 << 20, 1, |_, batch| {
        kept.get_or_init(|| batch);
        Ok::<_, InputError>(())
    })
    .unwrap();
    let batch = kept.into_inner().unwrap();
    let rate = batch.bytes().len() as u64 / (2 * CLIENT_PATIENCE.as_secs());
    job.trouble(vec![Trouble::Congestible(vec![1 << 30, 1 << 30, 1 << 30, rate])]);
    job.save_as_first(batch).unwrap();
    job.heal();
    job
}

pub fn a_client_waits_for_a_lookup_that_its_link_carries_in_bursts() -> Script {
    look_up_over_thin_link(|job| job.start_lookup(10_000), &[(16_000, 1), (1, 4)].repeat(12))
}

/// The first attempt fails at once. The second outlasts the client's time-out, and fails for only one owner.
pub fn the_answers_of_some_owners_are_progress() -> Script {
    look_up_over_thin_link(Script::start_uneven_lookup, &[(16_000, 1), (1, 3), (10_000, 20), (1, 13)])
}

/// The client's link carries each of these `rates` in turn, for so many seconds.
fn look_up_over_thin_link(start: fn(&mut Script) -> Port, rates: &[(u64, u64)]) -> Script {
    let mut workload = Workload::streamed(&[0, 1, 2]);
    workload.serve();
    let mut job = Script::of(workload);
    job.start_all();
    job.save_rest();
    job.close_and_end_ingest();
    job.await_status("it has published", |it| it.published);
    let client = start(&mut job);
    for &(rate, time) in rates {
        job.trouble(vec![Trouble::Congestible(vec![1 << 30, 1 << 30, 1 << 30, rate])]);
        job.wait(seconds(time));
    }
    job.heal();
    job.await_exit(client).unwrap();
    job.stop_at(&[0, 1, 2]).unwrap();
    job
}

pub fn a_client_waits_for_a_disk_that_takes_long_to_bind_its_batch() -> Script {
    let mut job = Script::half_saved(&[0, 1]);
    let client = job.save_unacknowledged(seconds(1));
    job.afflict([1], Some(crate::disk::Ailment::SlowSyncs(seconds(15))));
    job.await_exit(client).unwrap();
    job.afflict([1], None);
    job
}

fn serving_pipe_of_peer() -> Script {
    let mut job = super::elasticity::half_saved(3, |it| {
        it.serve();
        it.inputs[0].declared.name = "/dev/stdin of node 1".to_owned();
        (it.inputs[0].named_by, it.spec.own_inputs, it.doubts_saved_streams) = (Some(1), true, true);
    });
    job.assemble();
    job
}

pub fn a_pipe_counts_as_compared_though_that_was_under_an_earlier_leader() -> Script {
    let mut job = serving_pipe_of_peer();
    job.compare_pipe_beside_nodes();
    job.kill([1, 2]);
    job.judge().inherit(1, job.judge().disk(1).durable());
    job.start_all();
    job.await_whole_team();
    job.await_status("it has published", |status| status.published);
    job.abandon()
}

pub fn a_pipe_counts_as_compared_though_the_job_has_begun_to_wait_for_it_only_meanwhile() -> Script {
    let mut job = serving_pipe_of_peer();
    let client = job.start_to_compare_pipe(seconds(20));
    job.wait(seconds(1));
    job.kill([1, 2]);
    job.judge().inherit(1, job.judge().disk(1).durable());
    job.start_all();
    job.wait(seconds(15));
    assert!(!job.status().published, "it does not wait for the pipe");
    job.await_exit(client).unwrap();
    job.await_status("it has published", |status| status.published);
    job.abandon()
}
