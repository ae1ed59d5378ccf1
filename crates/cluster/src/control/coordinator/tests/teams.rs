//! Which nodes form a team, and which processes are admitted to it.

use super::*;

#[test]
fn the_first_team_has_all_who_came_however_long_their_inputs_took_to_commit() {
    let mut leader = Leader::new();
    let proposals = (0..NODES).flat_map(|node| leader.heartbeat(node, Report::default(), None)).collect();
    leader.now = 2 * GATHERING;
    leader.carry_out(proposals);
    assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]));
}

#[test]
fn the_first_team_waits_for_no_tick() {
    assert_eq!(Leader::in_first_epoch().team(), (1, vec![0, 1, 2, 3]));
}

#[test]
fn a_leader_that_has_started_late_records_its_faults_after_the_earlier_ones() {
    let mut leader = Leader::in_first_epoch();
    leader.run(30, |leader, _| Report { activity: leader.now.as_secs(), ..Report::default() });
    leader.on(Event::Gone(3));
    let state = leader.coordinator.roster.state.clone();
    leader.now = Duration::ZERO;
    leader.coordinator = Coordinator::new(leader.now, Arc::new(config()), state, None, Handover::default());
    leader.run(2, |_, _| Report::default());
    leader.on(Event::Gone(2));
    let times = Vec::from_iter(leader.coordinator.roster.manifest().faults.iter().map(|fault| fault.at_seconds));
    assert_eq!(times, [30.0, 32.0]);
}

#[test]
fn a_node_stays_out_for_as_long_as_its_disk_hangs() {
    let mut leader = Leader::in_first_epoch();
    leader.coordinator.carry_out(vec![Order::Evict(3, "its disk hangs".to_owned(), None)]);
    for second in 1..60 {
        let is_stuck = second < 50;
        leader.run(1, |_, node| Report {
            state: State::AwaitingStreams,
            is_stuck: is_stuck && node == 3,
            ..Report::default()
        });
        assert_eq!(leader.team().1.contains(&3), !is_stuck, "after {second} s");
    }
}

#[test]
fn a_job_that_old_disks_have_set_back_gets_its_epoch_from_any_node() {
    for counter in [6, 2] {
        let mut leader = Leader::in_first_epoch();
        let mut manifest = leader.coordinator.roster.manifest().clone();
        manifest.view.epoch = (1..counter).fold(manifest.view.epoch, |epoch, _| next_epoch(epoch, 7));
        leader.coordinator.roster.followers.remove(&3);
        let effects = leader.heartbeat(3, Report::default(), Some(manifest));
        leader.carry_out(effects);
        assert_eq!(leader.team().0, counter + 1);
    }
}

#[test]
fn a_command_that_is_run_again_at_once_is_not_given_the_failure_of_its_last_run() {
    let mut leader = Leader::in_first_epoch();
    leader.carry_out(vec![Effect::Propose(Command::End(Outcome::Failed("no progress".to_owned())))]);
    let heartbeat = Heartbeat { incarnation: 7, ..leader.heartbeat_of(3, Report::default(), None) };
    assert!(matches!(leader.coordinator.on_heartbeat(leader.now, heartbeat), Err(Response::NotLeader(None))));
}

#[test]
fn the_next_command_of_a_node_that_was_lost_waits_while_the_last_job_tells_of_its_success() {
    let mut leader = Leader::in_first_epoch();
    leader.run(1, |leader, _| Report { job: Some(leader.coordinator.roster.manifest().job), ..Report::default() });
    leader.on(Event::Gone(3));
    leader.carry_out(vec![Effect::Propose(Command::End(Outcome::Published(Success::default())))]);
    let stream = Declared {
        name: "next".to_owned(),
        pairing: Pairing::SINGLE,
        kind: SourceKind::Stream,
        batch_size: 1,
        identities: Vec::new(),
        ignores_mates: false,
    };
    for (out, inputs) in [(1, Vec::new()), (0, vec![Arc::new(stream)])] {
        let mut heartbeat = Heartbeat { incarnation: 7, ..leader.heartbeat_of(3, Report::default(), None) };
        let hello = heartbeat.hello.as_mut().unwrap();
        (hello.out.digest, hello.inputs) = (out, inputs);
        assert!(matches!(leader.coordinator.on_heartbeat(leader.now, heartbeat), Err(Response::NotLeader(None))));
    }
}

#[test]
fn a_forced_node_rejoins_without_a_lost_one_on_the_users_word() {
    let forced = |leader: &mut Leader, node, incarnation, gone: &[usize]| {
        let mut heartbeat = Heartbeat { incarnation, ..leader.heartbeat_of(node, Report::default(), None) };
        let hello = heartbeat.hello.as_mut().unwrap();
        (hello.out.force, hello.gone) = (true, gone.iter().copied().collect());
        let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).unwrap();
        leader.carry_out(effects);
        leader.on(Event::Tick);
    };
    for (gone, team) in [(&[][..], &[0, 1][..]), (&[3], &[0, 1, 2])] {
        let mut leader = Leader::new();
        (0..NODES).for_each(|node| forced(&mut leader, node, node as u64, &[]));
        leader.run(1, |leader, _| Report { job: Some(leader.coordinator.roster.manifest().job), ..Report::default() });
        leader.on(Event::Gone(3));
        forced(&mut leader, 2, 7, gone);
        assert_eq!(leader.team().1, team);
    }
}

#[test]
fn a_new_raft_group_keeps_the_running_team() {
    let manifest = Leader::in_first_epoch().coordinator.roster.manifest().clone();
    let mut leader = Leader::new();
    for node in 0..NODES {
        let report = Report { job: Some(manifest.job), epoch: manifest.view.epoch, ..Report::default() };
        let effects = leader.heartbeat(node, report, Some(manifest.clone()));
        leader.carry_out(effects);
    }
    leader.run(5, |_, _| Report::default());
    assert_eq!(leader.view().epoch, manifest.view.epoch);
    assert!((0..NODES).all(|node| leader.coordinator.roster.is_admitted(node)));
}

#[test]
fn late_tasks_may_be_a_second_rack_though_they_share_an_address() {
    let mut config = config();
    let peers = ["host0:1", "host1:1", "host2:1", "127.0.0.1:0", "127.0.0.1:0"];
    (config.spec.peers, config.spec.own_inputs) = (peers.map(String::from).to_vec(), false);
    let mut leader = Leader::new();
    leader.coordinator = Coordinator::new(leader.now, Arc::new(config), Arc::default(), None, Handover::default());
    while leader.view().epoch == 0 {
        leader.now += Duration::from_millis(250);
        assert!(leader.now < PAUSE_LIMIT);
        for node in 0..3 {
            let mut heartbeat = leader.heartbeat_of(node, Report::default(), None);
            heartbeat.hello.as_mut().unwrap().location.rack = Some("second".to_owned());
            let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).unwrap();
            leader.carry_out(effects);
        }
        leader.on(Event::Tick);
    }
    assert_eq!(leader.view().spread, crate::protocol::view::Spread::Racks);
}
