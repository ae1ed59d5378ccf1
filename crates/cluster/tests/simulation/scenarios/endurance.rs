//! Scripts in which faults come much faster than a random schedule has them, or disks go back in time again and again.
//! Whatever has happened, the nodes must then agree on one leader and one team.

use std::time::Duration;

use crate::disk::{Ailment, Disk};
use crate::entropy::{one_in, pick};
use crate::network::{Port, Trouble};
use crate::script::{Script, seconds};

fn up_to(millis: u64) -> Duration {
    Duration::from_millis(fastrand::u64(..millis))
}

/// The nodes that are not running are started, and one leader must come to have them all as its team.
#[track_caller]
fn recover(job: &mut Script, nodes: usize) {
    job.heal();
    job.afflict(0..nodes, None);
    job.start_all();
    job.await_whole_team();
    job.wait(seconds(25));
    assert_eq!((job.leaders().len(), job.members().len()), (1, nodes));
    assert!(job.status().is_raft_group_whole && job.status().voters.len() >= nodes.min(3));
}

/// Twice over, 25 faults that leave the disks intact are followed by calm, and then by the loss of one voter's disk.
pub fn bursts_of_faults_lose_nothing() -> Script {
    let nodes = pick(&[2, 3, 4, 5, 7, 9]);
    let host_count = fastrand::usize(1..=nodes);
    let mut job = Script::running(&Vec::from_iter((0..nodes).map(|node| node * host_count / nodes)));
    for round in 0..2 {
        let (old, mut troubles) = (Vec::from_iter((0..nodes).map(|node| job.copy_of_disk(node))), Vec::new());
        if round == 0 {
            job.save_half();
        }
        for _ in 0..25 {
            job.wait(up_to(pick(&[10, 200, 3000])));
            strike(&mut job, nodes, &mut troubles);
        }
        recover(&mut job, nodes);
        let victim = pick(&job.status().voters);
        job.kill([victim]);
        job.replace_disk(victim, if one_in(2) { old[victim].clone() } else { Disk::default() });
        recover(&mut job, nodes);
    }
    job
}

fn strike(job: &mut Script, nodes: usize, troubles: &mut Vec<Trouble>) {
    let any = || fastrand::usize(..nodes);
    let victim: Port = job.leaders().first().copied().filter(|_| one_in(2)).unwrap_or_else(any);
    let others = job.others(&[victim]);
    match fastrand::u8(..12) {
        0 => job.kill([victim]),
        1 | 2 => {
            job.kill([victim]);
            job.start([victim]);
        }
        3 => job.kill(0..nodes),
        4 | 5 => job.start_all(),
        6 => troubles.extend([Trouble::Cut(vec![victim], others.clone()), Trouble::Cut(others, vec![victim])]),
        7 if one_in(2) => troubles.push(Trouble::Cut(vec![victim], vec![pick(&others)])),
        7 => troubles.push(Trouble::Cut(vec![pick(&others)], vec![victim])),
        8 => troubles.clear(),
        9 => job.afflict([victim], Some(Ailment::Slow(pick(&[1, 30, 400, 3000])))),
        10 => job.afflict([victim], one_in(2).then_some(Ailment::Failing)),
        _ => {
            troubles.retain(|trouble| matches!(trouble, Trouble::Cut(..)));
            troubles.push(Trouble::Slow((0..nodes).collect(), pick(&[1, 20, 500])));
            troubles.extend(one_in(2).then_some(Trouble::Jumbled));
        }
    }
    job.trouble(troubles.clone());
}

/// Of the three nodes, one never heard of the closing, and one has forgotten it. The client does not come back.
pub fn an_old_disk_catches_up_before_it_votes() -> Script {
    let mut job = Script::half_saved(&[0, 1, 2]);
    let ignorant = fastrand::usize(..3);
    let forgetful = pick(&job.others(&[ignorant]));
    let old = job.copy_of_disk(forgetful);
    job.partition(&[ignorant]);
    job.save_rest();
    job.close();
    job.kill(0..3);
    job.replace_disk(forgetful, old);
    job.heal();
    job.start_all();
    job
}

/// All nodes but one go back to earlier disks, up to four times, while that one runs on and may be cut off.
pub fn whatever_old_disks_undo_the_nodes_come_to_agree() -> Script {
    let nodes = fastrand::usize(2..=6);
    let (mut job, mut backups) = (Script::running(&Vec::from_iter(0..nodes)), Vec::new());
    for _ in 0..fastrand::u8(1..5) {
        backups.push(Vec::from_iter((0..nodes).map(|node| job.judge().disk(node).durable())));
        job.wait(up_to(8000));
        let (survivor, old) = (fastrand::usize(..nodes), pick(&backups));
        if one_in(2) {
            job.partition(&[survivor]);
        }
        for node in job.others(&[survivor]) {
            job.kill([node]);
            if !one_in(4) {
                job.replace_disk(node, Disk::holding(old[node].clone()));
            }
        }
        job.start_all();
        job.wait(up_to(8000));
        job.heal();
    }
    recover(&mut job, nodes);
    job
}
