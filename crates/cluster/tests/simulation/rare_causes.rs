//! The causes of rare seeds as scripts, which do not depend on timing as those seeds do.
//!
//! Each demands what is right. Those of open bugs must fail, with the given words.

use thresh_cluster::Status;

use crate::campaign::{Run, run_scenario};
use crate::disk::Ailment;
use crate::entropy::pick;
use crate::lanes;
use crate::network::Trouble;
use crate::scenarios::Scenario;
use crate::script::{Script, seconds};
use crate::workload::{LONG_PAUSE_LIMIT, Workload};

/// Makes a test of each script, which gives its name to this function.
macro_rules! scripts {
    ($($name:ident: $check:ident($argument:expr),)*) => {
        pub const ALL: &[Scenario] = &[$((stringify!($name), $name)),*];
        mod tests {
            $(#[test] fn $name() { super::$check(stringify!($name), $argument) })*
        }
    };
}

scripts! {
    a_stop_ends_the_nodes_that_only_its_client_reaches: run_scenario(12),
    a_slow_node_stays_if_the_rest_would_lack_a_majority: run_scenario(8),
    a_peer_that_misses_the_crash_of_the_others_asks_for_a_retry: expect_failures("while it was out of touch"),
    a_node_whose_job_was_drawn_anew_succeeds_with_that: run_scenario(12),
    most_hosts_serve_on_though_some_are_just_back_from_a_cut: expect_failures("until four serve"),
    a_stop_fails_while_a_first_host_that_was_replaced_may_serve_on: run_scenario(12),
    spares_for_two_of_five_hosts_resume_a_stream_job: expect_failures("have come elsewhere"),
    a_node_that_checks_a_crawling_disk_ends_with_its_job: run_scenario(4),
    a_resumed_job_does_not_wait_for_a_crawling_disk: expect_failures("waited in vain until the others are at work"),
}

fn expect_failures(name: &str, words: &str) {
    (0..3).for_each(|seed| crate::expect_failure(seed, &Run::Scripted(name.to_owned()), words));
}

/// A running job that will serve lookups.
fn serving(hosts: &[usize]) -> Script {
    let mut workload = Workload::streamed(hosts);
    workload.serve();
    let mut job = Script::of(workload);
    job.start_all();
    job.await_whole_team();
    job
}

/// The first member of a team of two wins the tie, and serves alone. No other node ever hears it again.
fn a_stop_ends_the_nodes_that_only_its_client_reaches() -> Script {
    let mut job = serving(pick(&[&[0, 1][..], &[0, 1, 2]]));
    job.assemble();
    let (spare, rest) = (job.others(&[0, 1]), job.others(&[0]));
    job.kill(spare.clone());
    job.await_status("two serve", |it| it.published && Script::members_of(it) == [0, 1]);
    let (mute, deaf) = (Trouble::Cut(vec![0], rest.clone()), Trouble::Cut(rest.clone(), vec![0]));
    job.trouble(pick(&[vec![mute.clone()], vec![deaf.clone()], vec![mute, deaf]]));
    job.start(spare);
    let serves_alone = |it: Status| it.published && Script::members_of(&it) == [0];
    job.wait_until("the first serves alone", |job| job.status_at(&[0]).is_some_and(serves_alone));
    job.stop_at(&job.others(&[])).unwrap();
    rest.into_iter().for_each(|node| job.await_exit(node).unwrap());
    job
}

/// The job cannot serve without its first host, whose other node has a full disk for good.
fn a_slow_node_stays_if_the_rest_would_lack_a_majority() -> Script {
    let mut workload = Workload::streamed(&[0, 0, 1, 1]);
    workload.serve();
    lanes::compress(&mut workload, 1);
    let mut job = Script::of(workload);
    job.start_all();
    job.wait_until("all are at work", |job| (0..4).all(|node| job.epoch_at_work(node).is_some()));
    job.afflict([0], Some(Ailment::Full));
    job.afflict([1], Some(Ailment::Slow(400)));
    job.wait(seconds(20));
    job.afflict([1], None);
    job.await_status("it has published", |it| it.published);
    job.afflict([0], None);
    job.await_status("it serves", |it| it.published && it.pause.is_none());
    job.stop_at(&[0, 1, 2, 3]).unwrap();
    job
}

/// See journal/bugs/cut-off-node-asks-for-a-retry-that-cannot-work.md.
fn a_peer_that_misses_the_crash_of_the_others_asks_for_a_retry() -> Script {
    let mut job = Script::of_peers(&[0, 1, 2]);
    job.start_all();
    job.await_whole_team();
    job.partition(&[2]);
    job.wait(seconds(5));
    job.kill([0, 1]);
    job.heal();
    job.wait(LONG_PAUSE_LIMIT);
    let reason = job.await_exit(2).unwrap_err();
    assert!(reason.starts_with("Failed"), "{reason}");
    job.start_all();
    job
}

/// See journal/bugs/node-is-refused-by-a-job-that-was-drawn-anew.md.
fn a_node_whose_job_was_drawn_anew_succeeds_with_that() -> Script {
    let mut workload = Workload::streamed(&[0, 1, 2]);
    lanes::compress(&mut workload, 1);
    let mut job = Script::of(workload);
    job.start_all();
    job.wait_until("the last node is at work", |job| job.epoch_at_work(2).is_some());
    job.pause(2, true);
    job.destroy([0, 1]);
    job.start([0, 1]);
    job.wait_until("the others are at work again", |job| job.epoch_at_work(0).is_some());
    job.afflict([0, 1], Some(Ailment::Slow(400)));
    job.pause(2, false);
    job.wait(seconds(3));
    job.afflict([0, 1], None);
    job.await_exit(2).unwrap();
    job
}

/// See journal/bugs/hosts-just-back-from-a-cut-make-no-majority.md.
fn most_hosts_serve_on_though_some_are_just_back_from_a_cut() -> Script {
    let mut job = serving(&Vec::from_iter(0..7));
    job.assemble();
    job.partition(&[5, 6]);
    job.await_status("five serve", |it| it.published && Script::members_of(it) == [0, 1, 2, 3, 4]);
    job.heal();
    job.kill([2, 3, 4]);
    job.await_status("four serve", |it| it.published && Script::members_of(it) == [0, 1, 5, 6]);
    job.stop_at(&[0, 1, 5, 6]).unwrap();
    job
}

/// See journal/bugs/restart-waits-for-a-crawling-disk.md.
fn a_resumed_job_does_not_wait_for_a_crawling_disk() -> Script {
    let mut workload = Workload::streamed(&[0, 1, 2]);
    workload.enlarge(10);
    workload.cut_into(600);
    let mut job = Script::of(workload);
    job.start_all();
    job.save_half();
    job.kill(0..3);
    job.afflict([2], Some(Ailment::Slow(400)));
    job.start_all();
    job.wait_until("the others are at work", |job| job.epoch_at_work(0).is_some());
    job.abandon()
}

/// See journal/bugs/restart-waits-for-a-crawling-disk.md.
fn a_node_that_checks_a_crawling_disk_ends_with_its_job() -> Script {
    let mut workload = Workload::streamed(&[0, 1, 2]);
    workload.enlarge(10);
    workload.cut_into(600);
    (workload.pause_limit, workload.has_shared_out) = (seconds(10), true);
    workload.outs().iter().for_each(|out| std::fs::create_dir_all(out).unwrap());
    let mut job = Script::of(workload);
    job.start_all();
    job.save_half();
    job.kill([2]);
    job.afflict([2], Some(Ailment::Slow(400)));
    job.start([2]);
    job.assemble();
    job.await_exit(2).unwrap();
    job
}

/// See journal/bugs/spares-and-one-dead-host-split-a-stream-job.md.
fn spares_for_two_of_five_hosts_resume_a_stream_job() -> Script {
    let mut job = Script::of_named_peers(&[0, 1, 2, 3, 4]);
    job.start_all();
    job.await_whole_team();
    job.save_half();
    job.kill(0..5);
    job.destroy([0, 1]);
    [0, 1].into_iter().for_each(|node| job.network().move_port(node));
    job.start_crashed();
    job
}

/// The job cannot tell this loss of power from a cut. Only the first host would serve on by itself.
fn a_stop_fails_while_a_first_host_that_was_replaced_may_serve_on() -> Script {
    let mut workload = Workload::streamed(&[0, 1]);
    workload.serve();
    (workload.spec.job_name, workload.spec.own_inputs) = (Some("job".to_owned()), true);
    workload.outs().iter().for_each(|out| std::fs::create_dir_all(out).unwrap());
    let mut job = Script::of(workload);
    job.start_all();
    job.assemble();
    let (lost, gone) = pick(&[(0, &[][..]), (0, &[]), (0, &[0]), (1, &[])]);
    job.cut_power([lost]);
    job.destroy([lost]);
    job.network().move_port(lost);
    job.start_without([lost], gone);
    job.await_whole_team();
    job.await_status("both serve", |it| it.published);
    match job.stop_at(&[0, 1]) {
        Ok(()) => assert!(lost == 1 || gone == [0], "the stop is acknowledged"),
        Err(reason) => {
            assert!(lost == 0 && gone.is_empty() && reason.contains("nodes 0 may not have heard"), "{reason}")
        }
    }
    job
}
