//! What keeps a job from splitting, and from forgetting what it has acknowledged.

use std::cmp::Reverse;

use super::*;
use crate::control::coordinator::succession::are_most;

#[test]
fn most_nodes_with_empty_folders_draw_no_job_that_serves_while_another_may_bring_one() {
    let mut config = config();
    (config.spec.serve, config.spec.own_inputs) = (true, false);
    let coordinator = Coordinator::new(Duration::ZERO, Arc::new(config), Arc::default(), None, Handover::default());
    let mut leader = Leader { coordinator, ..Leader::new() };
    while leader.now < 2 * GATHERING {
        leader.now += Duration::from_millis(250);
        (0..NODES - 1).for_each(|node| leader.hear(node, Report::default()));
        leader.on(Event::Tick);
    }
    let effects = leader.heartbeat(NODES - 1, Report::default(), Some(JobManifest::new(7, [(0, [])])));
    leader.carry_out(effects);
    assert_eq!((leader.coordinator.state().manifest.job, leader.team()), (7, (1, vec![0, 1, 2, 3])));
}

#[test]
fn a_new_leader_allows_no_lookups_until_it_has_heard_every_member() {
    let mut leader = Leader::in_first_epoch();
    let state = Arc::new(leader.coordinator.state().clone());
    let (job, epoch) = (state.manifest.job, state.manifest.view.epoch);
    leader.coordinator = Coordinator::new(leader.now, Arc::new(config()), state, None, Handover::default());
    for node in 0..NODES {
        assert!(!leader.coordinator.is_serving(job), "node {node} may have been stopped");
        leader.hear(node, Report { epoch, job: Some(job), ..Report::default() });
    }
    assert!(leader.coordinator.is_serving(job));
}

/// Node 3 has introduced itself to this leader, and has then joined a team of another, which has an earlier epoch.
#[test]
fn a_node_that_two_leaders_count_on_joins_the_second_team_only_once_its_leader_knows_of_the_first() {
    let mut leader = Leader::in_first_epoch();
    let first = leader.view().clone();
    let rival = View { epoch: first.epoch + 1, absent: vec![0], predecessors: [(first.epoch, vec![])].into(), ..first };
    // The team has heard of its epoch. Before that, the leader would go on gathering the nodes.
    leader.now += Duration::from_millis(1);
    leader.hear(
        0,
        Report { job: Some(leader.coordinator.roster.manifest().job), epoch: first.epoch, ..Report::default() },
    );
    leader.on(Event::Gone(1));
    assert!(leader.view().epoch > rival.epoch && !leader.view().follows(&rival));

    let mut heartbeat = Heartbeat { foreign_version: Some(7), ..leader.heartbeat_of(3, Report::default(), None) };
    let hello = heartbeat.hello.take().map(|hello| Hello { view: rival.clone(), ..hello });
    assert!(matches!(leader.coordinator.on_heartbeat(leader.now, heartbeat.clone()), Err(Response::Introduce)));
    let effects = leader.coordinator.on_heartbeat(leader.now, Heartbeat { hello, ..heartbeat }).ok().unwrap();
    leader.carry_out(effects);
    leader.on(Event::Tick);
    assert_eq!(leader.view().predecessors.get(&rival.epoch), Some(&rival.absent));
    assert!(leader.view().follows(&rival));
}

/// Nodes 2 and 3 are two hosts, but the other two could go on without them.
#[test]
fn a_closing_is_not_acknowledged_until_most_of_the_team_has_it() {
    let mut leader = Leader::in_first_epoch();
    let synced_manifest = Some(leader.coordinator.roster.manifest().sources_version());
    for (node, is_saved) in [(2, false), (3, false), (0, true)] {
        leader.now += Duration::from_millis(1);
        leader.hear(node, Report { synced_manifest, ..Report::default() });
        assert_eq!(leader.coordinator.are_closings_saved(), is_saved);
    }
}

#[test]
fn a_process_that_has_been_replaced_makes_no_majority() {
    for (is_replaced, is_absent) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut leader = Leader::with_stream();
        let old = leader.replace_node();
        let last = if is_replaced { (2, 2, old) } else { (2, 7, leader.awaiting()) };
        for lost in [2, 3].into_iter().filter(|_| is_absent) {
            leader.on(Event::Gone(lost));
            (0..2).for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
        }
        assert_eq!(leader.team().1.len(), if is_absent { 2 } else { 4 });
        let (latest, manifest) = (leader.awaiting(), leader.coordinator.state().manifest.clone());
        // Nodes 1 and 2 win a tie.
        let mut other = Leader::new();
        for (node, incarnation, report) in [(1, 1, latest), last] {
            let manifest = Some(manifest.clone()).filter(|_| node == 1);
            let heartbeat = Heartbeat { incarnation, ..other.heartbeat_of(node, report, manifest) };
            let effects = other.coordinator.on_heartbeat(other.now, heartbeat).unwrap();
            other.carry_out(effects);
        }
        for _ in 0..GATHERING.as_millis() / 500 {
            other.now += Duration::from_millis(250);
            other.on(Event::Tick);
        }
        assert_eq!(other.coordinator.state().manifest.job == 0, is_replaced, "{:?}", other.warnings);
    }
}

fn hear_at(
    leader: &mut Leader,
    host: &str,
    (node, incarnation, report): (usize, u64, Report),
    manifest: Option<JobManifest>,
) {
    let mut heartbeat =
        Heartbeat { incarnation, address: format!("{host}:1"), ..leader.heartbeat_of(node, report, manifest) };
    heartbeat.hello.iter_mut().for_each(|hello| hello.location.host = host.to_owned());
    let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).unwrap();
    leader.carry_out(effects);
    leader.now += Duration::from_millis(250);
    leader.on(Event::Tick);
}

/// Node 1 gets a spare, or is restarted. Nodes 1 and 2 win a tie, so they may be going on if the spare of node 2 is not heard.
#[test]
fn a_replaced_process_that_wakes_does_not_show_that_its_spare_is_dead() {
    for (is_spare_heard, first) in [(false, "spare1"), (true, "spare1"), (false, "host1")] {
        let mut leader = Leader::with_stream();
        let old = leader.awaiting();
        leader.on(Event::Gone(2));
        [0, 1, 3].into_iter().for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
        hear_at(&mut leader, "spare2", (2, 7, Report::default()), None);
        assert_eq!(leader.team().1, [0, 1, 2, 3]);
        let (latest, manifest) = (leader.awaiting(), leader.coordinator.state().manifest.clone());
        let (host, second) = if is_spare_heard { ("spare2", (2, 7, latest.clone())) } else { ("host2", (2, 2, old)) };
        let mut other = Leader::new();
        for _ in 0..2 {
            hear_at(&mut other, "host0", (0, 0, latest.clone()), Some(manifest.clone()));
            hear_at(&mut other, first, (1, 8, Report::default()), None);
            hear_at(&mut other, host, second.clone(), None);
            hear_at(&mut other, "host3", (3, 3, latest.clone()), None);
        }
        assert_eq!(other.view().epoch > latest.epoch, is_spare_heard, "{:?}", other.warnings);
    }
}

/// Lets a new process introduce itself from a host with this name and IP address.
fn hear_new(leader: &mut Leader, (host, ip): (&str, u8), node: usize, incarnation: u64, manifest: Option<JobManifest>) {
    let heartbeat = leader.heartbeat_of(node, Report::default(), manifest);
    let mut heartbeat = Heartbeat { incarnation, address: format!("10.0.0.{ip}:1"), ..heartbeat };
    let hello = heartbeat.hello.as_mut().unwrap();
    (hello.location.host, hello.ip) = (host.to_owned(), Some([10, 0, 0, ip].into()));
    let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).unwrap();
    leader.carry_out(effects);
    leader.now += Duration::from_millis(250);
    leader.on(Event::Tick);
}

/// Lets node 2 crash, and gives it a new process in this place, which has a folder of the job.
fn replace_at(leader: &mut Leader, place: (&str, u8), incarnation: u64) {
    [0, 1, 3].into_iter().for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
    leader.on(Event::Gone(2));
    [0, 1, 3].into_iter().for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
    let manifest = leader.coordinator.state().manifest.clone();
    let has_joined = (0..PAUSE_LIMIT.as_secs()).any(|_| {
        [0, 1, 3].into_iter().for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
        hear_new(leader, place, 2, incarnation, Some(manifest.clone()));
        leader.coordinator.state().team.incarnations.get(&2) == Some(&incarnation)
    });
    assert!(has_joined, "{:?}", leader.warnings);
}

#[test]
fn a_process_that_is_back_in_its_nodes_first_place_shows_that_the_one_there_has_ended() {
    for (place, is_feared) in [(("host2", 2), false), (("host2", 9), true), (("another", 2), true)] {
        let mut leader = Leader::with_stream();
        for (place, incarnation) in [(("host2", 2), 6), (("spare", 7), 7), (place, 8)] {
            replace_at(&mut leader, place, incarnation);
        }
        let Reverse(feared) = &leader.coordinator.state().manifest.arguments.processes[&2].replaced;
        assert!(feared.contains(&6) == is_feared && feared.contains(&7), "{place:?}: {feared:?}");
    }
}

/// All that answer have been restarted. They may all have been replaced, one after the other, by spares that are going on.
#[test]
fn a_replaced_host_that_boots_does_not_show_that_its_spare_is_dead() {
    for (spare, last, goes_on) in [
        ("spare", ("host2", 2), false),
        ("spare", ("host2", 9), false),
        ("spare", ("another", 2), false),
        ("host2", ("host2", 2), false),
        ("spare", ("spare", 7), true),
        ("spare", ("another", 9), true),
    ] {
        let mut leader = Leader::with_stream();
        replace_at(&mut leader, ("host2", 2), 6);
        replace_at(&mut leader, (spare, 7), 7);
        let (epoch, manifest) = (leader.view().epoch, leader.coordinator.state().manifest.clone());
        let mut other = Leader::new();
        for _ in 0..GATHERING.as_secs() {
            for (node, place) in [("host0", 0), ("host1", 1), last, ("host3", 3)].into_iter().enumerate() {
                hear_new(&mut other, place, node, 10 + node as u64, Some(manifest.clone()));
            }
        }
        assert_eq!(other.view().epoch > epoch, goes_on, "{spare}, {last:?}: {:?}", other.warnings);
    }
}

#[test]
fn a_process_that_has_been_replaced_does_not_push_out_its_replacement() {
    let mut leader = Leader::with_stream();
    let (old, team) = (leader.replace_node(), leader.team());
    assert!(!leader.hear_process(2, 2, old.clone()));
    assert_eq!(leader.team(), team);
    leader.on(Event::Gone(2));
    assert!(leader.hear_process(2, 2, old));
}

/// The replaced process is heard while its spare stalls or is restarted, and no team is formed with it.
#[test]
fn a_process_that_has_been_replaced_does_not_lock_out_its_spare() {
    for is_restarted in [false, true] {
        let mut leader = Leader::with_stream();
        let old = leader.awaiting();
        leader.on(Event::Gone(2));
        [0, 1, 3].into_iter().for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
        hear_at(&mut leader, "spare2", (2, 7, Report::default()), None);
        let spare = if is_restarted { (2, 8, Report::default()) } else { (2, 7, leader.awaiting()) };
        (0..2).for_each(|node| _ = leader.hear_process(node, node as u64, leader.awaiting()));
        [1, 3, 2].into_iter().for_each(|node| leader.on(Event::Gone(node)));
        assert!(leader.hear_process(2, 2, old.clone()));
        hear_at(&mut leader, "spare2", spare.clone(), None);
        assert!(leader.coordinator.roster.knows(2, spare.1) && !leader.hear_process(2, 2, old));
    }
}

/// The other side of a partition may not have heard of the move, and both sides must not win.
#[test]
fn a_team_is_weighed_by_the_hosts_that_it_had_though_a_node_has_moved_since() {
    let mut leader = Leader::with_stream();
    let is_most = |leader: &Leader, side: [usize; 2]| {
        let roster = &leader.coordinator.roster;
        are_most(roster, roster.manifest(), |node| side.contains(&node))
    };
    assert!(is_most(&leader, [1, 2]));
    let (job, epoch) = (leader.coordinator.roster.manifest().job, leader.view().epoch);
    let hosts = leader.coordinator.roster.hosts_in(job, epoch);
    // It moves twice, and no team meets in between.
    for (incarnation, host) in [(6, "host3"), (7, "host1")] {
        let mut heartbeat = Heartbeat { incarnation, ..leader.heartbeat_of(2, Report::default(), None) };
        heartbeat.hello.as_mut().unwrap().location.host = host.to_owned();
        let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).unwrap();
        leader.carry_out(effects);
        assert_eq!(leader.coordinator.state().team.incarnations[&2], incarnation);
        assert!(!is_most(&leader, [0, 3]));
        assert_eq!(leader.coordinator.roster.hosts_in(job, epoch), hosts);
    }
    for (node, incarnation) in [(0, 0), (1, 1), (2, 7), (3, 3)] {
        leader.hear_process(node, incarnation, leader.awaiting());
    }
    assert!(is_most(&leader, [0, 3]), "once the new team has met, its own hosts count");
}
