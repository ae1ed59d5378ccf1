//! A host that keeps the others waiting, because its disk or network is far slower than theirs, is named and left out.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use thresh_cluster::Role;

use crate::harness::{FILE, Job, SAMPLE, STREAM, Setup, Stream, eventually};
use crate::rig::{DiskFault, LinkFault, Script, Spot};

/// Submits the second half of the stream, and then all of it over and over, until `is_done`.
fn load_until(job: &mut Job, stream: &Stream, what: &str, is_done: impl Fn(&mut Job) -> bool) {
    let mut ordinals = (Stream::halves()[1].start..).map(|turn| turn % SAMPLE.batches.len());
    eventually(what, || {
        stream.save(ordinals.by_ref().take(8));
        is_done(job).then_some(())
    });
}

/// Node 0 is the leader and the publisher, so it is the worst one to be sick. It never recovers.
fn is_named_and_left_out(symptom: &str, sicken: impl FnOnce(&mut Script)) {
    let mut job = Setup::nodes(4).run();
    let stream = job.half_saved();
    job.change(sicken);
    load_until(&mut job, &stream, "it is named", is_one_named);
    job.await_status("another node leads", |status| status.leader != 0 && status.nodes[0].role == Role::Standby);
    stream.finish();
    let run = job.survives_losing(&[0]);
    assert!(run.job.faults[0].what.contains(symptom), "{:?}", run.job.faults);
    assert_eq!(run.job.per_node.len(), 3);
}

#[test]
fn a_host_with_a_slow_disk_is_named_and_left_out() {
    is_named_and_left_out("the disk of host-0", |script| script.disks = [(0, DiskFault::SyncsCrawl)].into());
}

#[test]
fn a_host_that_loses_packets_is_named_and_left_out() {
    is_named_and_left_out("the network of host-0", |script| script.links = [(0, LinkFault::Lossy)].into());
}

#[test]
fn a_host_with_a_thin_link_is_named_and_left_out() {
    is_named_and_left_out("the network of host-0", |script| script.links = [(0, LinkFault::Thin)].into());
}

fn is_one_named(job: &mut Job) -> bool {
    job.all().any(|node| job.node(node).output().contains("is sick"))
}

/// It is never silent for long enough to be taken for dead.
#[test]
fn a_host_that_stutters_is_named_and_left_out() {
    let mut job = Setup::nodes(4).run();
    let (stream, victim) = (job.half_saved(), job.followers()[0]);
    let pid = Pid::from_raw(job.node(victim).id() as i32).unwrap();
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            // It gives up after a minute, so that a test that has failed can end.
            for _ in (0..30).take_while(|_| !is_over.load(Relaxed)) {
                for (signal, millis) in [(Signal::STOP, 1800), (Signal::CONT, 200)] {
                    kill_process(pid, signal).unwrap();
                    std::thread::sleep(Duration::from_millis(millis));
                }
            }
        });
        load_until(&mut job, &stream, "it is named", is_one_named);
        is_over.store(true, Relaxed);
    });
    stream.finish();
    let run = job.survives_losing(&[victim]);
    assert!(run.job.faults.len() == 1 && run.job.per_node.len() == 3, "{:?}", run.job.faults);
}

#[test]
fn a_host_with_a_full_disk_supplies_the_file_that_it_alone_has() {
    let mut job = Setup { args: vec![FILE], ..Setup::nodes(4) }.prepare();
    job.change(|script| script.disks = [(3, DiskFault::Full)].into());
    job.release_all();
    (0..3).for_each(|node| job.start_node(node));
    job.setup.args = vec![STREAM];
    job.start_node(3);
    let run = job.survives_losing(&[3]);
    assert!(run.job.faults.len() <= 3 && run.job.per_node.len() == 3, "{:?}", run.job.faults);
}

#[test]
fn a_host_with_a_full_disk_supplies_its_file_to_a_job_that_also_has_a_stream() {
    let mut job = Setup { args: vec!["--stream", STREAM], pause_limit: 30, ..Setup::nodes(4) }.prepare();
    job.change(|script| script.disks = [(3, DiskFault::Full)].into());
    job.release_all();
    (0..3).for_each(|node| job.start_node(node));
    job.setup.args = vec![FILE];
    job.start_node(3);
    job.submitter(STREAM).succeeds();
    job.survives_losing(&[3]);
}

#[test]
fn a_sick_host_that_alone_has_a_file_supplies_it_and_is_then_left_out() {
    let mut job = Setup { args: vec![FILE], ..Setup::nodes(4) }.prepare();
    job.change(|script| script.disks = [(3, DiskFault::SyncsCrawl)].into());
    (0..3).for_each(|node| job.start_node(node));
    job.setup.args = vec![STREAM];
    job.start_node(3);
    job.await_first_team();
    // It has read nothing when it is first left out. The others then wait for it in counting.
    job.run_until([3], Spot::START);
    job.await_status("it is left out", |status| {
        status.faults.iter().any(|fault| fault.what.contains("the disk of host-3"))
    });
    job.run_until([3], Spot::COUNT);
    let run = job.survives_losing(&[3]);
    assert!(run.job.faults.len() == 2 && run.job.faults[1].what.contains("the disk of host-3"), "{:?}", run.job.faults);
    assert_eq!(run.job.per_node.len(), 3);
}

#[test]
fn a_sick_host_that_must_hold_the_second_copies_is_named_but_stays() {
    let mut job = Setup { hosts: vec![0, 0, 1], ..Setup::nodes(3) }.run();
    let stream = job.half_saved();
    job.change(|script| script.disks = [(2, DiskFault::SyncsCrawl)].into());
    load_until(&mut job, &stream, "it is named", is_one_named);
    stream.finish();
    let run = job.succeeds();
    assert!(run.job.faults.is_empty() && run.job.per_node.len() == 3, "{:?}", run.job.faults);
}
