//! A host whose disk or network is far slower than the others' is named and left out.

use thresh_cluster::Role;

use crate::harness::{FILE, Job, STREAM, Setup, eventually};
use crate::rig::{DiskFault, LinkFault, Script, Spot};

/// Node 0 is the leader and the publisher, so it is the worst one to be sick. It never recovers.
fn is_named_and_left_out(symptom: &str, sicken: impl FnOnce(&mut Script)) {
    let mut job = Setup::nodes(4).run();
    let stream = job.half_saved();
    job.change(sicken);
    job.await_status("another node leads", |status| status.leader != 0 && status.nodes[0].role == Role::Standby);
    stream.finish();
    let run = job.survives_losing(&[0]);
    assert!(run.faults[0].what.contains(symptom), "{:?}", run.faults);
    assert_eq!(run.per_node.len(), 3);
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

/// Waits until the log of some node has named a sick one.
fn await_naming(job: &mut Job) {
    eventually("the log names it", || job.all().find(|&node| job.node(node).output().contains("is sick")));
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
    assert!(run.faults.len() == 2 && run.faults[1].what.contains("the disk of host-3"), "{:?}", run.faults);
    assert_eq!(run.per_node.len(), 3);
}

#[test]
fn a_sick_host_that_must_hold_the_second_copies_is_named_but_stays() {
    let mut job = Setup { hosts: vec![0, 0, 1], ..Setup::nodes(3) }.run();
    job.change(|script| script.disks = [(2, DiskFault::SyncsCrawl)].into());
    await_naming(&mut job);
    job.supply_stream();
    let run = job.succeeds();
    assert!(run.faults.is_empty() && run.per_node.len() == 3, "{:?}", run.faults);
}
