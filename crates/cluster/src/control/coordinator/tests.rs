//! Orders of events that real processes and the simulator seldom come upon.

use thresh_council::Ledger as _;
use thresh_exchange::Routing;
use thresh_rules::Options;

use super::*;
use crate::config::JobSpec;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{GATHERING, Heartbeat, Hello, State};

const NODES: usize = 4;

fn config() -> Config {
    let spec = JobSpec {
        job_name: None,
        options: Options { ks: vec![31], min_count: None, unitigs: true, min_contig_len: 1, gfa: false },
        peers: (0..NODES).map(|node| format!("host:{node}")).collect(),
        own_inputs: true,
        serve: false,
        parts: false,
        routing: Routing::Direct,
        remedies: Default::default(),
        work_stealing_from: None,
        replicate_shards: false,
    };
    Config {
        spec,
        node: 0,
        incarnation: 0,
        job_id: 0,
        location: Location::default(),
        inputs: Vec::new(),
        out: Default::default(),
        spill_dir: Default::default(),
        threads: 1,
        memory: 0,
        send_budget: 0,
        force: false,
        request: Default::default(),
        pause_limit: Duration::from_secs(100),
    }
}

fn heartbeat(coordinator: &mut Coordinator, now: Duration, node: usize) -> Vec<Effect> {
    report(coordinator, now, node, Report::default())
}

fn report(coordinator: &mut Coordinator, now: Duration, node: usize, report: Report) -> Vec<Effect> {
    recall(coordinator, now, node, report, Recollection::default())
}

fn recall(
    coordinator: &mut Coordinator,
    now: Duration,
    node: usize,
    report: Report,
    recollection: Recollection,
) -> Vec<Effect> {
    let hello = Hello {
        out: 0,
        recollection,
        job: coordinator.job_state().job,
        spec: coordinator.spec.clone(),
        location: Location::default(),
        inputs: vec![],
    };
    let (hello, number) = (Some(hello), 1 + now.as_millis() as u64);
    let heartbeat =
        Heartbeat { node, incarnation: node as u64, number, hello, report, version: 0, sources_version: None };
    coordinator.on_heartbeat(now, heartbeat).ok().expect("it is welcome")
}

/// Commits what is proposed, and what follows from that.
fn commit(coordinator: &mut Coordinator, now: Duration, mut effects: Vec<Effect>) {
    while let Some(effect) = effects.pop() {
        let Effect::Propose(command) = effect else { continue };
        let mut job_state = coordinator.job_state().clone();
        job_state.apply(command);
        effects.extend(coordinator.on(now, Event::Committed(Arc::new(job_state))));
        effects.extend(coordinator.on(now, Event::Answered));
    }
}

fn tick(coordinator: &mut Coordinator, now: Duration) {
    let proposals = coordinator.on(now, Event::Tick);
    commit(coordinator, now, proposals);
}

fn founded() -> Coordinator {
    let (mut coordinator, _) = Coordinator::new(Duration::ZERO, Arc::new(config()), Arc::default(), None);
    tick(&mut coordinator, Duration::ZERO);
    coordinator
}

fn in_first_epoch() -> Coordinator {
    let mut coordinator = founded();
    for node in (0..NODES).chain(0..NODES) {
        let proposals = heartbeat(&mut coordinator, Duration::ZERO, node);
        commit(&mut coordinator, Duration::ZERO, proposals);
    }
    tick(&mut coordinator, Duration::ZERO);
    coordinator
}

#[test]
fn the_first_team_has_all_who_came_however_long_their_inputs_took_to_commit() {
    let mut coordinator = founded();
    let proposals = (0..NODES).flat_map(|node| heartbeat(&mut coordinator, Duration::ZERO, node)).collect();
    let late = 2 * GATHERING;
    commit(&mut coordinator, late, proposals);
    for node in 0..NODES {
        let proposals = heartbeat(&mut coordinator, late, node);
        commit(&mut coordinator, late, proposals);
        tick(&mut coordinator, late);
    }
    let view = &coordinator.job_state().view;
    assert_eq!((view.epoch, view.members.len()), (1, NODES));
}

#[test]
fn the_first_team_waits_for_no_tick() {
    let mut coordinator = founded();
    for (millis, node) in (0..).zip((0..NODES).chain(0..NODES)) {
        let now = Duration::from_millis(millis);
        let proposals = heartbeat(&mut coordinator, now, node);
        commit(&mut coordinator, now, proposals);
    }
    assert_eq!(coordinator.job_state().view.members.len(), NODES);
}

#[test]
fn a_beat_that_arrives_after_its_sender_has_died_does_not_put_the_blame_on_the_link() {
    let (mut coordinator, at) = (in_first_epoch(), Duration::from_millis);
    let state = State::Broken { accused: vec![3], cause: "it closed the link".to_owned() };
    report(&mut coordinator, at(10), 1, Report { epoch: 1, state, ..Report::default() });
    heartbeat(&mut coordinator, at(400), 3);
    tick(&mut coordinator, at(400));
    let proposals = coordinator.on(at(410), Event::Gone(3));
    commit(&mut coordinator, at(410), proposals);
    assert_eq!(Vec::from_iter(coordinator.job_state().faults.iter().map(|fault| fault.node)), [Some(3)]);
}

#[test]
fn a_node_stays_out_for_as_long_as_its_disk_hangs() {
    let mut coordinator = in_first_epoch();
    coordinator.bench(Duration::ZERO, 3, "its disk hangs");
    for second in 1..60 {
        let (now, is_stuck) = (Duration::from_secs(second), second < 50);
        for node in 0..NODES {
            let (epoch, state) = (coordinator.job_state().view.epoch, State::AwaitingStreams);
            let own = Report { epoch, state, is_stuck: is_stuck && node == 3, ..Report::default() };
            let proposals = report(&mut coordinator, now, node, own);
            commit(&mut coordinator, now, proposals);
        }
        tick(&mut coordinator, now);
        assert_eq!(coordinator.job_state().view.members.contains_key(&3), !is_stuck, "after {second} s");
    }
}

#[test]
fn a_ledger_that_old_disks_have_set_back_gets_its_epoch_from_any_node() {
    for epoch in [6, 2] {
        let mut coordinator = in_first_epoch();
        coordinator.followers.remove(&3);
        let recollection = Recollection { epoch, closed: [].into() };
        let proposals = recall(&mut coordinator, Duration::ZERO, 3, Report::default(), recollection);
        commit(&mut coordinator, Duration::ZERO, proposals);
        assert_eq!(coordinator.job_state().view.epoch, epoch + 1);
    }
}

/// One piece of work falls to the first member, while the others wait. It shows progress at each `step`, takes `length`
/// in all, and begins again in each epoch. Gives the epoch in which it is done, if that is within ten minutes.
fn epoch_that_finishes(phase: Phase, step: u64, length: u64) -> Option<u64> {
    let mut coordinator = in_first_epoch();
    let (mut epoch, mut began) = (1, Duration::ZERO);
    for now in (1..2400).map(|quarter| Duration::from_millis(250 * quarter)) {
        let view = coordinator.job_state().view.clone();
        if view.epoch != epoch {
            (epoch, began) = (view.epoch, now);
        }
        let (worker, seconds) = (*view.members.keys().next().unwrap(), (now - began).as_secs());
        if seconds >= length {
            return Some(epoch).filter(|_| coordinator.outcome().is_none());
        }
        for node in 0..NODES {
            let done = if node == worker { seconds / step } else { 0 };
            let own = Report { epoch, phase, done, waiting: node != worker, ..Report::default() };
            let proposals = report(&mut coordinator, now, node, own);
            commit(&mut coordinator, now, proposals);
        }
        tick(&mut coordinator, now);
    }
    None
}

#[test]
fn the_reader_of_a_slow_source_is_not_left_out() {
    assert_eq!(epoch_that_finishes(Phase::INGEST, 7, 200), Some(1));
}

#[test]
fn work_that_is_slow_wherever_it_is_done_gets_its_time_in_the_end() {
    // Members are left out after 10 s and after 20, and the third has 40.
    for phase in [Phase::INGEST, Phase::COUNT, Phase::PUBLISH] {
        assert_eq!(epoch_that_finishes(phase, 35, 35), Some(3), "in {phase}");
    }
}

/// Lets so many members stay busy with nothing to show for it, while the rest wait. Gives the warnings of a minute.
fn stand_still(coordinator: &mut Coordinator, stuck: usize) -> Vec<String> {
    let mut warnings = Vec::new();
    for now in (1..240).map(|quarter| Duration::from_millis(250 * quarter)) {
        for node in 0..NODES {
            let epoch = coordinator.job_state().view.epoch;
            let own =
                Report { epoch, waiting: node >= stuck, is_stuck: node < stuck && epoch > 1, ..Report::default() };
            let proposals = report(coordinator, now, node, own);
            commit(coordinator, now, proposals);
        }
        let effects = coordinator.on(now, Event::Tick);
        warnings.extend(
            effects.iter().filter_map(|it| if let Effect::Warn(text) = it { Some(text.clone()) } else { None }),
        );
        commit(coordinator, now, effects);
    }
    warnings
}

#[test]
fn members_that_are_stuck_together_are_left_out_or_if_they_are_most_are_named() {
    let mut coordinator = in_first_epoch();
    stand_still(&mut coordinator, 2);
    assert!(coordinator.job_state().view.members.keys().eq(&[2, 3]));

    let mut coordinator = in_first_epoch();
    let warnings = stand_still(&mut coordinator, 3);
    assert_eq!(coordinator.job_state().view.epoch, 1);
    assert!(warnings.len() == 1 && warnings[0].contains("nodes 0-2"), "{warnings:?}");
}

/// Each pause lets them back in, and each time the team stands still until they are left out again.
#[test]
fn a_job_that_needs_its_stuck_members_fails_in_the_end() {
    let mut coordinator = in_first_epoch();
    for now in (1..1200).map(|quarter| Duration::from_millis(250 * quarter)) {
        let view = coordinator.job_state().view.clone();
        let state = if view.members.len() == NODES { State::Working } else { State::Paused("batches".to_owned()) };
        for node in 0..NODES {
            let own = Report { epoch: view.epoch, state: state.clone(), waiting: node >= 2, ..Report::default() };
            let proposals = report(&mut coordinator, now, node, own);
            commit(&mut coordinator, now, proposals);
        }
        tick(&mut coordinator, now);
    }
    assert!(matches!(coordinator.outcome(), Some(Outcome::Failed(reason)) if reason.contains("no headway")));
}
