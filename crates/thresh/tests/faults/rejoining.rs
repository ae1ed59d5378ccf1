//! A node comes back with its own disk, an old copy of it, an empty one, or that of another job.

use thresh_cluster::Role;

use crate::harness::{SAMPLE, Setup, Snapshot, Stream};
use crate::rig::Spot;

/// The leader goes away, and comes back with the disk that `choose` makes of an old copy and its own. Then its
/// successor is lost, so that the job needs both its vote and its copies.
fn rejoin(choose: impl FnOnce(Snapshot, Snapshot) -> Snapshot) {
    let mut job = Setup::nodes(3).run();
    let (stream, [first, second], returner) = (job.stream(), Stream::halves(), job.leader());
    stream.save(first.clone().take(4));
    let old = job.snapshot(returner);
    stream.save(first.skip(4));
    job.kill([returner]);
    stream.save(second);

    job.replace_disk(returner, &choose(old, job.snapshot(returner)));
    job.start_node(returner);
    job.await_role(returner, Role::Member);
    job.hold(returner, Spot::COUNT);
    stream.close();
    job.await_hold(returner);
    let status = job.await_whole_raft_group();
    let victim = if status.leader == returner { (returner + 1) % 3 } else { status.leader };
    job.destroy(victim);
    job.release_all();
    job.survives_losing(&[returner, victim]);
}

#[test]
fn with_its_own_disk() {
    rejoin(|_, own| own);
}

#[test]
fn with_an_old_copy_of_its_disk() {
    rejoin(|old, _| old);
}

#[test]
fn with_an_empty_disk() {
    rejoin(|_, _| Snapshot::default());
}

/// The other job has a stream of the same name, with other reads under each ordinal, and has been through more epochs.
#[test]
fn with_the_disk_of_another_job() {
    let mut other = Setup::nodes(3).run();
    for _ in 0..2 {
        other.kill(other.all());
        other.start_all();
        other.await_role(0, Role::Member);
    }
    let stream = other.stream();
    SAMPLE.batches.iter().rev().enumerate().rev().for_each(|(ordinal, batch)| stream.submit(ordinal, batch).unwrap());
    other.kill(other.all());
    rejoin(|_, _| other.snapshot(0));
}

/// The others still hold idle connections to its last process, which never said goodbye.
#[test]
fn after_a_power_cut_without_being_blamed_for_its_old_connections() {
    let mut job = Setup::nodes(3).run();
    let (stream, returner) = (job.half_saved(), job.followers()[0]);
    job.change(|script| script.dying_silently = [returner].into());
    job.kill([returner]);
    job.await_role(returner, Role::Absent);
    job.start_node(returner);
    let before = job.await_role(returner, Role::Member).faults.len();
    job.change(|script| script.dying_silently.clear());
    stream.finish();
    let blame = format!("lost the link to node {returner}");
    let faults = job.succeeds().job.faults;
    assert!(!faults[before..].iter().any(|fault| fault.what.contains(&blame)), "{faults:?}");
}

/// A node that had died without a word would be waited for only for a third of the pause limit.
#[test]
fn a_peer_that_is_interrupted_before_the_job_has_begun_is_waited_for() {
    let mut job = Setup { pause_limit: 12, ..Setup::nodes(5) }.prepare();
    (0..4).for_each(|node| job.start_node(node));
    job.await_pause("nodes 4 have not joined");
    let interrupted = (job.leader() + 1) % 4;
    // The others count only once they have run beside it for a second.
    std::thread::sleep(std::time::Duration::from_secs(2));
    job.node(interrupted).signal(rustix::process::Signal::INT);
    job.await_pause(&format!("nodes {interrupted}"));
    job.start_node(4);
    let leader = job.leader();
    job.node(leader).gives_up_saying(&[&format!("nodes {interrupted} have not joined")]);
}
