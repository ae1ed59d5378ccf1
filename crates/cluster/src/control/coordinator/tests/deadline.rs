//! Teams that stand still, and jobs that stay in trouble.

use super::*;

#[test]
fn a_job_that_keeps_failing_ends_at_the_pause_limit_however_often_its_leader_changes() {
    let mut leader = Leader::in_first_epoch();
    let state = State::Broken { accused: Vec::new(), cause: "the disk is full".to_owned() };
    while leader.failure().is_empty() {
        assert!(leader.now < PAUSE_LIMIT * 11 / 10, "the job is still in epoch {}", leader.team().0);
        leader.run(1, |_, _| Report { position: 1, ..Report::default() });
        leader.run(2, |_, _| Report { position: 1, state: state.clone(), ..Report::default() });
        let (state, left) = (leader.coordinator.roster.state.clone(), leader.coordinator.handover());
        leader.coordinator = Coordinator::new(leader.now, Arc::new(config()), state, None, left);
    }
    assert!(leader.now >= PAUSE_LIMIT && leader.failure().contains("the disk is full"), "{}", leader.failure());
}

#[test]
fn a_job_that_advances_between_faults_goes_on_though_one_member_never_reports_that() {
    let (mut leader, mut position) = (Leader::in_first_epoch(), 0);
    let state = State::Broken { accused: Vec::new(), cause: "a link was reset".to_owned() };
    while leader.now < 2 * PAUSE_LIMIT {
        position += 1;
        let report = |node| Report { position: if node == 3 { 0 } else { position }, ..Report::default() };
        leader.run(3, |_, node| report(node));
        leader.run(2, |_, node| Report { state: state.clone(), ..report(node) });
        assert_eq!(leader.failure(), "");
    }
}

#[test]
fn a_job_whose_pause_is_interrupted_by_a_fault_still_ends_with_what_it_lacks() {
    let mut leader = Leader::in_first_epoch();
    let paused = Report { state: State::Paused("batches 3-5 are on no live node".to_owned()), ..Report::default() };
    leader.run(PAUSE_LIMIT.as_secs(), |_, _| paused.clone());
    leader.now += Duration::from_millis(400);
    leader.on(Event::Gone(3));
    assert!(
        leader.failure().contains("batches 3-5") && leader.failure().contains("lost node 3"),
        "{}",
        leader.failure()
    );
}

/// One piece of work falls to the first member, while the others wait. It shows progress at each `step`, takes `length`
/// in all, and begins again in each epoch. Gives the epoch in which it is done, if that is within ten minutes.
fn epoch_that_finishes(phase: Phase, step: u64, length: u64) -> Option<u64> {
    let mut leader = Leader::in_first_epoch();
    let age = |leader: &Leader| (leader.now - leader.coordinator.roster.epoch_began).as_secs();
    for _ in 0..600 {
        leader.run(1, |leader, node| {
            let is_worker = node == leader.team().1[0];
            Report {
                phase,
                done: if is_worker { age(leader) / step } else { 0 },
                waiting: !is_worker,
                ..Report::default()
            }
        });
        if age(&leader) >= length {
            return Some(leader.team().0).filter(|_| leader.failure().is_empty());
        }
    }
    None
}

#[test]
fn the_reader_of_a_slow_source_is_not_left_out() {
    assert_eq!(epoch_that_finishes(Phase::INGEST, 7, 200), Some(1));
}

#[test]
fn work_that_is_slow_wherever_it_is_done_gets_its_time_in_the_end() {
    // The work takes 35 s, and its deadline doubles each time that it is missed. The first member to do it is left out
    // after 10 s and the second after 20 s. The third is allowed 40 s, and finishes.
    for phase in [Phase::INGEST, Phase::COUNT, Phase::PUBLISH] {
        assert_eq!(epoch_that_finishes(phase, 35, 35), Some(3), "in {phase}");
    }
}

#[test]
fn a_long_step_on_all_nodes_is_left_alone_while_they_finish_tasks() {
    let mut leader = Leader::in_first_epoch();
    leader.run(600, |leader, _| Report { activity: leader.now.as_secs() / 30, ..Report::default() });
    assert_eq!((leader.team().0, leader.failure()), (1, ""));
}

/// So many members stay busy with nothing to show for it, while the rest wait.
fn stand_still(leader: &mut Leader, seconds: u64, stuck: usize) {
    leader.run(seconds, |leader, node| Report {
        waiting: node >= stuck,
        is_stuck: node < stuck && leader.team().0 > 1,
        ..Report::default()
    });
}

#[test]
fn members_that_are_stuck_together_are_left_out() {
    let mut leader = Leader::in_first_epoch();
    stand_still(&mut leader, 60, 2);
    assert_eq!(leader.team().1, [2, 3]);
}

#[test]
fn if_most_members_hang_or_all_wait_a_new_epoch_is_tried_and_then_the_pause_limit_applies() {
    for (stuck, complaint) in [(3, "nodes 0-2"), (0, "all nodes wait for each other")] {
        let mut leader = Leader::in_first_epoch();
        stand_still(&mut leader, 60, stuck);
        assert_eq!((leader.team(), leader.failure()), ((2, vec![0, 1, 2, 3]), ""));
        assert!(leader.warnings.len() == 1 && leader.warnings[0].contains(complaint), "{:?}", leader.warnings);
        stand_still(&mut leader, PAUSE_LIMIT.as_secs(), stuck);
        assert!(leader.failure().contains(complaint), "{}", leader.failure());
    }
}

/// Under so short a pause limit, the first team and the second get the same time.
#[test]
fn a_new_epoch_that_is_slow_to_be_committed_still_gets_its_time() {
    let mut leader = Leader::new();
    leader.coordinator.roster.config = Arc::new(Config { pause_limit: Duration::from_secs(10), ..config() });
    (0..NODES).for_each(|node| leader.hear(node, Report::default()));
    stand_still(&mut leader, 19, 3);
    let mut effects = Vec::new();
    for _ in 0..8 {
        leader.now += Duration::from_millis(250);
        for node in 0..NODES {
            let report = Report { epoch: leader.view().epoch, waiting: node == 3, ..Report::default() };
            effects.extend(leader.heartbeat(node, report, None));
        }
        effects.extend(leader.coordinator.on(leader.now, Event::Tick));
    }
    leader.carry_out(effects);
    assert_eq!((leader.team().0, leader.failure()), (2, ""));
}

/// Each pause lets them back in, and each time the team stands still until they are left out again.
#[test]
fn a_job_that_needs_its_stuck_members_fails_in_the_end() {
    let mut leader = Leader::in_first_epoch();
    leader.run(300, |leader, node| {
        let state = if leader.view().absent.is_empty() { State::Working } else { State::Paused("batches".to_owned()) };
        Report { state, waiting: node >= 2, ..Report::default() }
    });
    assert!(leader.failure().contains("no progress"));
}

#[test]
fn finding_hung_nodes_one_after_another_does_not_count_against_the_pause_limit() {
    let mut leader = Leader::new();
    leader.coordinator.roster.config = Arc::new(Config { pause_limit: Duration::from_secs(5), ..config() });
    (0..NODES).for_each(|node| leader.hear(node, Report::default()));
    leader.run(35, |leader, node| {
        let is_stuck = node < 2 && node <= leader.team().1[0];
        Report { waiting: !is_stuck, is_stuck, ..Report::default() }
    });
    assert_eq!((leader.team().1, leader.failure()), (vec![2, 3], ""));
}

#[test]
fn a_member_that_computes_for_ever_is_named_again_and_again() {
    let mut leader = Leader::in_first_epoch();
    leader.run(2 * PAUSE_LIMIT.as_secs() + 1, |_, node| {
        let effort =
            if node == 1 { Effort { running: 1.0, cores: 1.0, ..Effort::default() } } else { Effort::default() };
        Report { waiting: node != 1, effort, phase: Phase::COUNT, ..Report::default() }
    });
    assert_eq!((leader.team(), leader.failure(), leader.warnings.len()), ((1, vec![0, 1, 2, 3]), "", 4));
    assert!(leader.warnings[3].contains("200 s: waiting for nodes 1 (the first on host1)"), "{:?}", leader.warnings);
}

/// The second member of the first team spins, and so does the second of each later team if the task is at fault.
#[test]
fn a_task_that_never_ends_is_done_elsewhere_once_and_then_fails_the_job() {
    for is_task_at_fault in [false, true] {
        let mut leader = Leader::in_first_epoch();
        leader.run(21 * PAUSE_LIMIT.as_secs(), |leader, node| {
            let (epoch, members) = leader.team();
            let spins = node == 1 || is_task_at_fault && node == members[1];
            let effort = Effort { running: spins.into(), cores: spins.into(), ..Effort::default() };
            let activity = if epoch > 1 && !is_task_at_fault && !spins { leader.now.as_secs() } else { 0 };
            Report { waiting: !spins, is_stuck: spins && epoch > 1, effort, activity, ..Report::default() }
        });
        assert_eq!(leader.team(), (2, vec![0, 2, 3]));
        assert_eq!(leader.failure().contains("raise --pause-limit"), is_task_at_fault, "{}", leader.failure());
    }
}

#[test]
fn a_node_that_keeps_crashing_neither_fails_a_job_nor_keeps_it_from_its_work() {
    for (state, period) in
        [(State::AwaitingStreams, 8), (State::Published, 8), (State::Published, 1), (State::Working, 8)]
    {
        // With two nodes gone, a third is worth an interruption.
        let mut leader = Leader::in_first_epoch();
        leader.on(Event::Gone(2));
        for second in 0..2 * PAUSE_LIMIT.as_secs() {
            let incarnation = 10 + second / period;
            if second % period == 0 {
                leader.on(Event::Gone(3));
                leader.hear_process(3, incarnation, Report::default());
            }
            for (node, incarnation) in [(0, 0), (1, 1), (3, incarnation), (0, 0)] {
                let epoch = leader.view().epoch * u64::from(leader.team().1.contains(&node));
                let report = Report { epoch, state: state.clone(), activity: second, ..Report::default() };
                leader.hear_process(node, incarnation, report);
            }
        }
        assert_eq!(leader.failure(), "", "{state:?}");
        assert!(state != State::Working || leader.team().0 < 10, "{:?}", leader.team());
    }
}

#[test]
fn rolling_restarts_do_not_fail_a_job_that_saves_more_and_more_of_its_files() {
    for advances in [true, false] {
        let (mut leader, mut incarnations) = (Leader::in_first_epoch(), [0, 1, 2, 3]);
        for second in 0..2 * PAUSE_LIMIT.as_secs() {
            if second % 10 == 0 && leader.failure().is_empty() {
                let node = 1 + second as usize / 10 % 3;
                incarnations[node] = 10 + second;
                leader.hear_process(node, incarnations[node], Report::default());
            }
            for (node, incarnation) in incarnations.into_iter().enumerate() {
                let (epoch, batches) = (leader.view().epoch, 1 + second / 10 * u64::from(advances));
                leader.hear_process(
                    node,
                    incarnation,
                    Report { epoch, batches, activity: second, ..Report::default() },
                );
            }
        }
        assert_eq!(leader.failure().is_empty(), advances, "{}", leader.failure());
    }
}

#[test]
fn a_node_that_is_always_back_before_it_is_missed_does_not_fail_a_long_phase() {
    let mut leader = Leader::in_first_epoch();
    for second in 0..2 * PAUSE_LIMIT.as_secs() {
        for (node, incarnation) in [(3, 10 + second / 8), (0, 0), (1, 1), (2, 2)] {
            let is_member = leader.coordinator.state().team.incarnations.get(&node) == Some(&incarnation);
            let epoch = leader.view().epoch * u64::from(is_member);
            leader.hear_process(node, incarnation, Report { epoch, activity: second, ..Report::default() });
        }
    }
    assert_eq!((leader.failure(), leader.team()), ("", (4, vec![0, 1, 2])));
}

#[test]
fn a_pause_is_announced_once_though_a_client_keeps_it_from_running_out() {
    let mut leader = Leader::in_first_epoch();
    let state = State::Paused("batches are missing".to_owned());
    leader.run(10, |leader, _| Report { state: state.clone(), done: leader.now.as_secs(), ..Report::default() });
    assert_eq!(leader.warnings.len(), 1, "{:?}", leader.warnings);
}
