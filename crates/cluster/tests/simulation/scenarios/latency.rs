//! Scripts that limit how long Raft cannot commit, in simulated time, on one host where a message takes 1 ms.

use std::time::Duration;

use crate::disk::Disk;
use crate::entropy::pick;
use crate::network::Trouble;
use crate::script::{Script, seconds};

const LATENCY: Duration = Duration::from_millis(1);

fn unstarted(nodes: usize) -> Script {
    Script::with_latency(&vec![0; nodes], LATENCY)
}

fn running(nodes: usize) -> Script {
    let mut job = unstarted(nodes);
    job.start_all();
    job.await_whole_team();
    job
}

/// Waits until `holds`, which must imply that there is a leader, and checks that a command could be committed in time.
///
/// A node counts as a leader only once it has committed an entry of its own term. A command takes one more round trip.
#[track_caller]
fn assert_commits_within(limit_ms: u64, job: &mut Script, holds: impl Fn(&Script) -> bool) {
    let took = job.wait_until("a leader commits", holds) + 2 * LATENCY;
    assert!(took <= Duration::from_millis(limit_ms), "it took {took:?}");
}

fn has_leader(job: &Script) -> bool {
    !job.leaders().is_empty()
}

fn founded(nodes: usize) -> Script {
    let mut job = unstarted(nodes);
    job.start_all();
    assert_commits_within(40, &mut job, has_leader);
    job
}

fn assert_seeds_keep_their_leader(job: &mut Script) {
    job.wait(seconds(3));
    assert_eq!(job.leaders_seen(), 1);
    assert!(job.status().voters.iter().all(|&voter| voter < 5), "other nodes than the seeds vote");
}

pub fn a_group_is_founded_in_time() -> Script {
    let mut job = founded(pick(&[1, 2, 3, 8]));
    assert_seeds_keep_their_leader(&mut job);
    job
}

pub fn a_group_of_a_thousand_nodes_is_founded_in_time() -> Script {
    let mut job = founded(1000);
    assert_seeds_keep_their_leader(&mut job);
    job.abandon()
}

pub fn a_killed_leader_is_succeeded_in_time() -> Script {
    let mut job = running(12);
    for _ in 0..10 {
        job.kill([job.status().leader]);
        assert_commits_within(150, &mut job, has_leader);
        job.wait(Duration::from_millis(500));
    }
    job
}

pub fn a_cut_off_leader_is_succeeded_in_time() -> Script {
    let mut job = running(3);
    let old = job.status().leader;
    let (deaf, mute) = (Trouble::Cut(job.others(&[old]), vec![old]), Trouble::Cut(vec![old], job.others(&[old])));
    let cuts = pick(&[vec![deaf.clone(), mute.clone()], vec![deaf], vec![mute]]);
    job.trouble(cuts);
    assert_commits_within(2000, &mut job, |job| has_leader(job) && !job.leaders().contains(&old));
    job.heal();
    job.wait(seconds(10));
    assert_eq!((job.leaders().len(), job.leaders_seen()), (1, 2));
    job
}

pub fn either_of_two_nodes_returns_in_time() -> Script {
    let mut job = running(2);
    let old = [0, 1].map(|node| job.copy_of_disk(node).durable());
    for round in 0..24 {
        let (victim, epoch) = (job.status().leader ^ (round % 2), job.status().epoch);
        job.kill([victim]);
        let disks = [job.copy_of_disk(victim), Disk::default(), Disk::holding(old[victim].clone())];
        job.replace_disk(victim, disks[round % 3].clone());
        job.wait(seconds([0, 3][round / 6 % 2]));
        job.start([victim]);
        // The old group can never commit again, though its leader may not know that yet. Only the next leader counts.
        let until_deposed = job.wait_until("the old group has no leader", |job| !has_leader(job));
        assert_commits_within(3000u64.saturating_sub(until_deposed.as_millis() as u64), &mut job, has_leader);
        job.await_status("both are in the next team", |status| status.is_raft_group_whole && status.epoch > epoch);
    }
    job
}

pub fn a_client_finds_the_last_few_of_a_thousand_nodes() -> Script {
    let mut job = Script::new(&Vec::from_iter(0..1000));
    job.cut_power(0..992);
    job.start(992..1000);
    job.reach().unwrap();
    job.abandon()
}
