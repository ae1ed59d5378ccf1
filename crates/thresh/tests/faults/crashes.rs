//! Promise 4 when processes are killed.

use std::fs;

use thresh_cluster::{Phase, Role};
use thresh_report::Run;

use crate::harness::{Assembly, Job, SAMPLE, Setup, eventually};
use crate::rig::{DiskFault, Event, Spot};

in_every_phase!(a_node_is_lost_with_its_disk);
fn a_node_is_lost_with_its_disk(spot: Spot) {
    let mut job = Setup::nodes(4).start();
    let victim = job.followers()[2];
    job.run_until([victim], spot);
    job.await_status("the leader knows the phase", |status| status.nodes[victim].phase == Some(spot.phase));
    job.destroy(victim);
    let run = job.survives_losing(&[victim]);
    assert_eq!(run.job.faults.iter().find(|fault| fault.node == Some(victim)).unwrap().phase, spot.phase.to_string());
}

in_every_phase!(a_node_is_killed_and_comes_back_with_its_disk);
fn a_node_is_killed_and_comes_back_with_its_disk(spot: Spot) {
    let mut job = Setup { threads: 2, ..Setup::nodes(3) }.start();
    let [victim, other] = job.followers()[..] else { unreachable!() };
    let epoch = job.run_until([victim], spot);
    job.hold(other, Spot::START.after_epoch(epoch));
    job.kill([victim]);
    job.await_hold(other);
    job.start_node(victim);
    job.await_role(victim, Role::Member);
    job.release_all();
    assert_eq!(job.survives_losing(&[victim]).job.per_node.len(), 3);
}

in_every_phase!(the_leader_is_lost_with_its_disk);
fn the_leader_is_lost_with_its_disk(spot: Spot) {
    let mut job = Setup::nodes(4).start();
    let leader = job.leader();
    job.run_until([leader], spot);
    job.destroy(leader);
    job.survives_losing(&[leader]);
}

fn on_three_hosts() -> Setup {
    Setup { hosts: vec![0, 0, 1, 1, 2, 2], ..Setup::nodes(6) }
}

in_every_phase!(a_host_is_lost_with_all_its_nodes);
fn a_host_is_lost_with_all_its_nodes(spot: Spot) {
    let mut job = on_three_hosts().start();
    job.run_until([0], spot);
    job.kill([0, 1]);
    job.wipe(0);
    job.wipe(1);
    job.survives_losing(&[0, 1]);
}

#[test]
fn founders_that_start_late_do_not_leave_one_host_a_majority_of_the_votes() {
    let mut job = on_three_hosts().prepare();
    (0..3).for_each(|node| job.start_node(node));
    job.await_pause("have not joined");
    (3..6).for_each(|node| job.start_node(node));
    job.await_first_team();
    let voters = job.await_whole_raft_group().voters;
    let on_host = |host| voters.iter().filter(|&&voter| job.setup.hosts[voter] == host).count();
    assert!(voters.len() == 5 && (0..3).all(|host| on_host(host) <= 2), "the voters are {voters:?}");
    job.run_until([0], Spot::INGEST);
    job.kill([0, 1]);
    job.survives_losing(&[0, 1]);
}

/// Any two of these nodes share streamed batches, so each loss is survived only if the last was made good.
#[test]
fn second_copies_and_voters_are_restored_so_that_node_after_node_can_be_lost() {
    let mut job = Setup::nodes(6).start();
    let (mut victims, mut epoch) = (vec![job.leader()], 0);
    for spot in [Spot::COUNT, Spot::SCATTER, Spot::JOIN, Spot::PUBLISH] {
        let victim = *victims.last().unwrap();
        epoch = job.run_until([victim], spot.after_epoch(epoch));
        let status = job.await_whole_raft_group();
        let next = status.voters.into_iter().find(|voter| !victims.contains(voter)).unwrap();
        job.hold(next, Spot::START.after_epoch(epoch));
        job.destroy(victim);
        victims.push(next);
    }
    job.release_all();
    job.survives_losing(&victims[..4]);
}

#[test]
fn a_second_node_is_lost_while_second_copies_are_being_restored_from_files() {
    let mut job = Setup::nodes(5).without_stream().start();
    let [first, second, ..] = job.followers()[..] else { unreachable!() };
    let epoch = job.run_until([first], Spot::COUNT);
    job.hold(second, Spot::SCATTER.after_epoch(epoch));
    job.change(|script| script.disks = job.all().map(|node| (node, DiskFault::BatchWritesHang)).collect());
    job.destroy(first);
    job.await_hold(second);
    eventually("a copy is on its way", || job.has_seen(&Event::DiskFailed(DiskFault::BatchWritesHang)).then_some(()));
    job.destroy(second);
    job.change(|script| script.disks.clear());
    job.survives_losing(&[first, second]);
}

/// Runs four nodes, loses one at the spot, and gives the bytes of super-k-mers that the others received.
fn received_by_survivors(assembly: Assembly, loss: Option<Spot>) -> u64 {
    let mut job = Setup { assembly, ..Setup::nodes(4) }.start();
    job.run_until([3], loss.unwrap_or(Spot::START));
    if loss.is_some() {
        job.destroy(3);
    }
    job.release_all();
    job.succeeds().job.per_node.iter().map(|load| load.received_bytes).sum()
}

/// The three survivors end up having received everything once: their own shares, and that of the lost node.
#[test]
fn recovery_recounts_only_what_was_lost() {
    let undisturbed = received_by_survivors(Assembly::Unitigs, None);
    for spot in [Spot::SCATTER, Spot::COUNT] {
        let disturbed = received_by_survivors(Assembly::Unitigs, Some(spot));
        assert!(disturbed < undisturbed / 10 * 11, "{disturbed} bytes after a loss at {spot:?}, {undisturbed} without");
    }
}

#[test]
fn a_loss_in_a_later_round_does_not_undo_the_first() {
    let mut job = Setup::nodes(4).start();
    let epoch = job.run_until([3], Spot::LATER_SCATTER);
    job.destroy(3);
    let Run { rounds, .. } = job.survives_losing(&[3]);
    let is_redone = |event: &Event| matches!(event, Event::Entered(at) if at.epoch > epoch && at.round == 0 && at.phase != Phase::INGEST);
    assert!(rounds.len() > 1 && !job.events().iter().any(|(_, event)| is_redone(event)));
}

/// Puts a file together from the parts that are on hosts other than `lost`.
fn from_parts(job: &Job, name: &str, lost: usize) -> Vec<u8> {
    let hosts = || job.setup.hosts.iter().copied().filter(|&host| host != lost);
    let on_any_host = |name| hosts().find_map(|host| fs::read(job.out(host).join(name)).ok()).unwrap();
    let manifest: serde_json::Value = serde_json::from_slice(&on_any_host("manifest.json")).unwrap();
    let Some(parts) = manifest[name]["parts"].as_array() else { return on_any_host(name) };
    let read = |copy: &serde_json::Value| {
        let host = hosts().find(|host| copy["host"] == format!("host-{host}"))?;
        Some(fs::read(job.out(host).join(copy["file"].as_str().unwrap())).unwrap())
    };
    parts.iter().flat_map(|part| part["copies"].as_array().unwrap().iter().find_map(read).unwrap()).collect()
}

#[test]
fn parts_are_whole_though_a_host_is_lost_in_publish() {
    let mut job = on_three_hosts().with("--parts").start();
    job.run_until([0], Spot::PUBLISH);
    job.kill([0, 1]);
    job.ends_well();
    SAMPLE.check(job.setup.assembly, |name| from_parts(&job, name, 0));
}

#[test]
fn parts_are_whole_though_any_host_is_lost_after_the_end() {
    let mut job = on_three_hosts().with("--parts").run();
    job.supply_stream();
    job.ends_well();
    for lost in 0..3 {
        SAMPLE.check(job.setup.assembly, |name| from_parts(&job, name, lost));
    }
}

/// Has a node panic where it is held, and waits for its end.
fn make_panic(job: &mut Job, node: usize) {
    job.change(|script| _ = script.panicking.insert(node));
    assert_eq!(eventually("it ends", || job.node(node).exit()).code(), Some(101));
    job.kill([node]);
}

#[test]
fn one_panic_costs_only_its_node() {
    let mut job = Setup::nodes(4).start();
    let victim = job.followers()[0];
    job.run_until([victim], Spot::COUNT);
    make_panic(&mut job, victim);
    job.survives_losing(&[victim]);
}

/// The leader goes first, so no leader has seen both.
#[test]
fn a_panic_that_recurs_ends_the_job_with_101() {
    let mut job = Setup::nodes(5).start();
    let (first, second) = (job.leader(), job.followers()[0]);
    let epoch = job.run_until([first], Spot::COUNT);
    job.all().filter(|&node| node != first).for_each(|node| job.hold(node, Spot::START.after_epoch(epoch)));
    make_panic(&mut job, first);
    job.await_hold(second);
    make_panic(&mut job, second);
    for node in job.running() {
        job.node(node).exits_saying(101, &["thresh has a bug"]);
    }
    assert!(!job.has_published());
}
