//! Orders of events that real processes and the simulator seldom come upon.

use thresh_exchange::Routing;
use thresh_rules::Options;

use super::*;
use crate::config::{JobSpec, Location};
use crate::protocol::job_state::{JobManifest, Link, Outcome, Success};
use crate::protocol::messages::{Effort, GATHERING, Hello, LinkUse, Past, Phase, Report, Saved, State};
use crate::protocol::view::{View, epoch_counter, next_epoch};
use crate::source::{Declared, Pairing, SourceKind};

const NODES: usize = 4;
const PAUSE_LIMIT: Duration = Duration::from_secs(100);

fn config() -> Config {
    let spec = JobSpec {
        task: crate::Task::Assemble,
        options: Options {
            ks: vec![31],
            min_count: None,
            unitigs: true,
            min_contig_len: 1,
            gfa: false,
            trim: false,
            ..Options::DEFAULT
        },
        peers: (0..NODES).map(|node| format!("host{node}:1")).collect(),
        own_inputs: true,
        job_name: None,
        serve: false,
        parts: false,
        routing: Routing::Direct,
        group_shards: None,
        work_stealing_from: 0,
        most_copies: 2,
    };
    Config {
        spec,
        node: 0,
        incarnation: 0,
        late_address: None,
        is_first_process: false,
        lacks_folder: false,
        is_folder_unread: false,
        disk_room: None,
        gone: Default::default(),
        job_id: 0,
        finished_jobs: Vec::new(),
        jobs_beside: Default::default(),
        location: Location::default(),
        inputs: Vec::new(),
        out: Default::default(),
        spill_dir: Default::default(),
        cram_reference: None,
        input_warnings: Vec::new(),
        threads: 1,
        memory: 0,
        send_budget: 0,
        force: false,
        forfeited: None,
        published: None,
        request: Default::default(),
        unconfirmed_streams: Vec::new(),
        means_saved_streams: true,
        pause_limit: PAUSE_LIMIT,
    }
}

/// A coordinator whose proposals are committed at once, and whose followers are played by the test.
struct Leader {
    coordinator: Coordinator,
    now: Duration,
    warnings: Vec<String>,
    /// The one link that fails its checks.
    broken_link: Option<Link>,
}

impl Leader {
    fn new() -> Self {
        let coordinator = Coordinator::new(Duration::ZERO, Arc::new(config()), Arc::default(), None, None, None);
        Self { coordinator, now: Duration::ZERO, warnings: Vec::new(), broken_link: None }
    }

    fn in_first_epoch() -> Self {
        let mut leader = Self::new();
        (0..NODES).for_each(|node| leader.hear(node, Report::default()));
        leader
    }

    fn heartbeat(&mut self, node: usize, report: Report, manifest: Option<JobManifest>) -> Vec<Effect> {
        let heartbeat = self.heartbeat_of(node, report, manifest);
        self.coordinator.on_heartbeat(self.now, heartbeat).ok().expect("it is welcome")
    }

    fn heartbeat_of(&self, node: usize, report: Report, manifest: Option<JobManifest>) -> Heartbeat {
        let location = Location { host: format!("host{node}"), rack: None };
        let hello = Some(Hello {
            unconfirmed_streams: Vec::new(),
            means_saved_streams: true,
            location,
            inputs: Vec::new(),
            out: Default::default(),
            manifest,
            view: View::default(),
            past: Past::OnDisk,
            disk_room: None,
            gone: Default::default(),
            finished_jobs: Vec::new(),
            jobs_beside: Default::default(),
            has_published: false,
            has_all_lists: false,
            stop: None,
        });
        let (incarnation, number) = (node as u64, 1 + self.now.as_millis() as u64);
        Heartbeat {
            node,
            incarnation,
            address: format!("host{node}:1"),
            addresses: 0,
            number,
            hello,
            hello_bytes: 0,
            is_forwarded: false,
            report,
            version: 0,
            sources_version: None,
            foreign_version: None,
        }
    }

    fn hear(&mut self, node: usize, report: Report) {
        let effects = self.heartbeat(node, report, None);
        self.carry_out(effects);
    }

    fn on(&mut self, event: Event) {
        let effects = self.coordinator.on(self.now, event);
        self.carry_out(effects);
    }

    fn carry_out(&mut self, effects: Vec<Effect>) {
        for effect in effects {
            match effect {
                Effect::Propose(command) => {
                    let mut state = self.coordinator.state().clone();
                    state.apply(command);
                    self.on(Event::Committed(Arc::new(state)));
                    self.on(Event::Answered);
                }
                Effect::Warn(warning) => self.warnings.push(warning),
                Effect::Probe(_) => {}
                Effect::CheckLinks { ordered, links, .. } => {
                    let (broken, working) = links.into_iter().partition(|link| Some(link) == self.broken_link.as_ref());
                    self.on(Event::LinksChecked { ordered, working, broken });
                }
            }
        }
    }

    /// Has every node send the report that `play` makes for it, four times a second.
    fn run(&mut self, seconds: u64, mut play: impl FnMut(&Self, usize) -> Report) {
        for _ in 0..4 * seconds {
            self.now += Duration::from_millis(250);
            for node in 0..NODES {
                let report = Report { epoch: self.view().epoch, ..play(self, node) };
                self.hear(node, report);
            }
            self.on(Event::Tick);
        }
    }

    fn view(&self) -> &View {
        &self.coordinator.roster.manifest().view
    }

    /// The epoch's counter, and its members.
    fn team(&self) -> (u64, Vec<usize>) {
        (epoch_counter(self.view().epoch), self.view().members(NODES))
    }

    fn failure(&self) -> &str {
        if let Some(Outcome::Failed(reason) | Outcome::Refused(reason)) = &self.coordinator.state().outcome {
            reason
        } else {
            ""
        }
    }
}

#[test]
fn the_first_team_has_all_who_came_however_long_their_inputs_took_to_commit() {
    let mut leader = Leader::new();
    let proposals = (0..NODES).flat_map(|node| leader.heartbeat(node, Report::default(), None)).collect();
    leader.now = 2 * GATHERING;
    leader.carry_out(proposals);
    assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]));
}

#[test]
fn most_nodes_with_empty_folders_draw_no_job_that_serves_while_another_may_bring_one() {
    let mut config = config();
    (config.spec.serve, config.spec.own_inputs) = (true, false);
    let coordinator = Coordinator::new(Duration::ZERO, Arc::new(config), Arc::default(), None, None, None);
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
fn the_first_team_waits_for_no_tick() {
    assert_eq!(Leader::in_first_epoch().team(), (1, vec![0, 1, 2, 3]));
}

#[test]
fn a_heartbeat_that_arrives_after_its_sender_has_died_does_not_put_the_blame_on_the_link() {
    let mut leader = Leader::in_first_epoch();
    let state = State::Broken { accused: vec![3], cause: "it closed the link".to_owned() };
    leader.now = Duration::from_millis(10);
    leader.hear(1, Report { epoch: leader.view().epoch, state, ..Report::default() });
    leader.now = Duration::from_millis(400);
    leader.hear(3, Report::default());
    leader.broken_link = Some((1, 3));
    leader.on(Event::Tick);
    leader.on(Event::Tick);
    leader.on(Event::Gone(3));
    let faults = &leader.coordinator.roster.manifest().faults;
    assert_eq!(Vec::from_iter(faults.iter().map(|fault| &*fault.what)), ["lost node 3: its process is gone"]);
}

#[test]
fn a_link_is_checked_again_if_its_end_was_silent_until_just_before_the_result() {
    let mut leader = Leader::in_first_epoch();
    let play = |leader: &Leader, node| {
        let complaint = State::Broken { accused: vec![3], cause: "it is silent".to_owned() };
        let state = if node == 1 && leader.team().0 == 1 { complaint } else { State::Working };
        Report { epoch: leader.view().epoch, state, ..Report::default() }
    };
    // The effects are not carried out, so the check that is ordered after 750 ms stays open.
    for milliseconds in (250..=2000).step_by(250) {
        let heard = if (1000..2000).contains(&milliseconds) { 0..3 } else { 0..4 };
        leader.now = Duration::from_millis(milliseconds);
        heard.for_each(|node| drop(leader.heartbeat(node, play(&leader, node), None)));
        drop(leader.coordinator.on(leader.now, Event::Tick));
    }
    let ordered = Duration::from_millis(750);
    leader.on(Event::LinksChecked { ordered, working: Default::default(), broken: [(1, 3)].into() });
    leader.run(2, play);
    assert_eq!(leader.team(), (2, vec![0, 1, 2, 3]));
}

#[test]
fn a_new_leader_allows_no_lookups_until_it_has_heard_every_member() {
    let mut leader = Leader::in_first_epoch();
    let state = Arc::new(leader.coordinator.state().clone());
    let (job, epoch) = (state.manifest.job, state.manifest.view.epoch);
    leader.coordinator = Coordinator::new(leader.now, Arc::new(config()), state, None, None, None);
    for node in 0..NODES {
        assert!(!leader.coordinator.is_serving(job), "node {node} may have been stopped");
        leader.hear(node, Report { epoch, job: Some(job), ..Report::default() });
    }
    assert!(leader.coordinator.is_serving(job));
}

#[test]
fn a_leader_that_was_stopped_blames_nobody() {
    let mut leader = Leader::in_first_epoch();
    leader.run(2, |_, _| Report::default());
    leader.now += Duration::from_secs(50);
    leader.on(Event::Tick);
    leader.run(2, |_, _| Report::default());
    assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]));
}

#[test]
fn a_job_that_keeps_failing_ends_at_the_pause_limit_however_often_its_leader_changes() {
    let mut leader = Leader::in_first_epoch();
    let state = State::Broken { accused: Vec::new(), cause: "the disk is full".to_owned() };
    while leader.failure().is_empty() {
        assert!(leader.now < PAUSE_LIMIT * 11 / 10, "the job is still in epoch {}", leader.team().0);
        leader.run(1, |_, _| Report { position: 1, ..Report::default() });
        leader.run(2, |_, _| Report { position: 1, state: state.clone(), ..Report::default() });
        let (state, trouble) = (leader.coordinator.roster.state.clone(), leader.coordinator.trouble());
        leader.coordinator = Coordinator::new(leader.now, Arc::new(config()), state, None, None, trouble);
    }
    assert!(leader.now >= PAUSE_LIMIT && leader.failure().contains("the disk is full"), "{}", leader.failure());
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

#[test]
fn a_leader_that_has_started_late_records_its_faults_after_the_earlier_ones() {
    let mut leader = Leader::in_first_epoch();
    leader.run(30, |leader, _| Report { activity: leader.now.as_secs(), ..Report::default() });
    leader.on(Event::Gone(3));
    let state = leader.coordinator.roster.state.clone();
    leader.now = Duration::ZERO;
    leader.coordinator = Coordinator::new(leader.now, Arc::new(config()), state, None, None, None);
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
    assert!(matches!(leader.coordinator.on_heartbeat(leader.now, heartbeat.clone()), Err(Rejection::Unknown)));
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
fn a_command_that_is_run_again_at_once_is_not_given_the_failure_of_its_last_run() {
    let mut leader = Leader::in_first_epoch();
    leader.carry_out(vec![Effect::Propose(Command::End(Outcome::Failed("no progress".to_owned())))]);
    let heartbeat = Heartbeat { incarnation: 7, ..leader.heartbeat_of(3, Report::default(), None) };
    assert!(matches!(leader.coordinator.on_heartbeat(leader.now, heartbeat), Err(Rejection::Early)));
}

#[test]
fn the_next_command_of_a_node_that_was_lost_waits_while_the_last_job_tells_of_its_success() {
    let mut leader = Leader::in_first_epoch();
    leader.run(1, |leader, _| Report { job: Some(leader.coordinator.roster.manifest().job), ..Report::default() });
    leader.on(Event::Gone(3));
    leader.carry_out(vec![Effect::Propose(Command::End(Outcome::Published(Success::found("out".to_owned(), None))))]);
    let stream = Declared {
        name: "next".to_owned(),
        pairing: Pairing::Single,
        kind: SourceKind::Stream,
        batch_size: 1,
        identities: Vec::new(),
        ignores_mates: false,
    };
    for (out, inputs) in [(1, Vec::new()), (0, vec![Arc::new(stream)])] {
        let mut heartbeat = Heartbeat { incarnation: 7, ..leader.heartbeat_of(3, Report::default(), None) };
        let hello = heartbeat.hello.as_mut().unwrap();
        (hello.out.digest, hello.inputs) = (out, inputs);
        assert!(matches!(leader.coordinator.on_heartbeat(leader.now, heartbeat), Err(Rejection::Early)));
    }
}

#[test]
fn a_forced_node_rejoins_without_a_lost_one_on_the_users_word() {
    let forced = |leader: &mut Leader, node, incarnation, gone: &[usize]| {
        let mut heartbeat = Heartbeat { incarnation, ..leader.heartbeat_of(node, Report::default(), None) };
        let hello = heartbeat.hello.as_mut().unwrap();
        (hello.out.force, hello.gone) = (true, gone.iter().copied().collect());
        let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).ok().unwrap();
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

/// Gives the team after a minute in which node 1 makes this effort, while the others wait and have this link to it.
fn team_that_waits_for(effort: Effort, slowest_link: Option<(usize, LinkUse)>) -> Vec<usize> {
    let mut leader = Leader::in_first_epoch();
    leader.run(60, |leader, node| Report {
        waiting: node != 1,
        effort: if node == 1 { effort } else { Effort { best_speed: 100e6, slowest_link, ..Effort::default() } },
        phase: Phase::COUNT,
        // The others show progress, unless the node that they wait for has to.
        activity: if node != 1 && effort.cores < 1.0 { leader.now.as_secs() } else { 0 },
        ..Report::default()
    });
    leader.team().1
}

#[test]
fn a_giant_shard_costs_no_host_though_it_finishes_no_task() {
    let team_at = |cores| team_that_waits_for(Effort { running: 1.0, cores, ..Effort::default() }, None);
    assert_eq!(team_at(1.0), [0, 1, 2, 3]);
    assert_eq!(team_at(0.2), [0, 1, 2, 3]);
    assert_eq!(team_at(0.01), [0, 2, 3]);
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
fn a_host_whose_link_has_half_the_usual_speed_stays_and_one_with_a_tenth_does_not() {
    let busy = |node, speed| Some((node, LinkUse { busy: 1.0, speed }));
    let receiving = |speed| {
        (
            Effort {
                speed,
                slowest_link: busy(0, 0.0),
                other_links: LinkUse { busy: 2.0, speed },
                ..Effort::default()
            },
            None,
        )
    };
    let sending = |speed| (Effort::default(), busy(1, speed / 3.0));
    for (speed, team) in [(50e6, &[0, 1, 2, 3][..]), (10e6, &[0, 2, 3])] {
        for (effort, link) in [receiving(speed), sending(speed)] {
            assert_eq!(team_that_waits_for(effort, link), team);
        }
    }
}

#[test]
fn a_host_that_writes_is_left_out_only_if_it_stands_out_and_the_others_wait() {
    let team_at = |on_disk, usual_on_disk, usual_running| {
        let mut leader = Leader::in_first_epoch();
        leader.run(60, |leader, node| {
            let (on_disk, running) = if node == 1 { (on_disk, 0.0) } else { (usual_on_disk, usual_running) };
            let effort = Effort { on_disk, running, ..Effort::default() };
            Report { effort, phase: Phase::INGEST, activity: leader.now.as_secs(), ..Report::default() }
        });
        leader.team().1
    };
    assert_eq!(team_at(1.0, 0.01, 0.0), [0, 2, 3]);
    for (on_disk, usual_on_disk, usual_running) in [(1.0, 0.01, 1.0), (0.07, 0.001, 0.0), (1.0, 0.6, 0.0)] {
        assert_eq!(team_at(on_disk, usual_on_disk, usual_running), [0, 1, 2, 3]);
    }
}

#[test]
fn a_host_that_holds_the_others_up_now_and_then_is_named_but_stays() {
    let mut leader = Leader::in_first_epoch();
    leader.run(60, |leader, node| {
        let running = f32::from(node == 1 || !leader.now.as_secs().is_multiple_of(4));
        let effort = Effort { running, ..Effort::default() };
        Report { effort, phase: Phase::COUNT, activity: leader.now.as_secs(), ..Report::default() }
    });
    assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]));
    assert!(matches!(&leader.warnings[..], [it] if it.contains("network of host1")), "{:?}", leader.warnings);
}

#[test]
fn a_slow_connection_is_renewed_before_either_of_its_ends_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    for team in [(2, vec![0, 1, 2, 3]), (3, vec![0, 2, 3])] {
        let epoch = leader.team().0;
        leader.run(8, |leader, node| {
            let is_slow = node == 2 && leader.team().0 == epoch;
            let slowest_link = is_slow.then_some((1, LinkUse { busy: 1.0, speed: 0.0 }));
            let effort = Effort {
                slowest_link,
                other_links: LinkUse { busy: if node == 1 { 0.01 } else { 0.0 }, speed: 0.0 },
                ..Effort::default()
            };
            Report { waiting: true, effort, activity: leader.now.as_secs(), ..Report::default() }
        });
        assert_eq!(leader.team(), team);
    }
}

#[test]
fn the_end_of_a_slow_link_that_moves_much_data_over_its_other_links_stays() {
    let mut leader = Leader::in_first_epoch();
    leader.run(15, |leader, node| {
        let mut effort = Effort::default();
        if node == 2 {
            effort.slowest_link = Some((1, LinkUse { busy: 1.0, speed: 1e5 }));
            effort.other_links = LinkUse { busy: 0.2, speed: 1e6 };
        }
        Report {
            waiting: true,
            effort: Effort { best_speed: 1e8, ..effort },
            activity: leader.now.as_secs(),
            ..Report::default()
        }
    });
    assert_eq!(leader.team().1, [0, 2, 3]);
}

#[test]
fn a_host_whose_links_crawl_in_turn_is_left_out_though_all_hosts_have_many_quick_ones() {
    let mut leader = Leader::in_first_epoch();
    leader.run(15, |leader, node| {
        let is_waiting_for_it = node == [0, 2, 3][leader.now.as_secs() as usize % 3];
        let (partner, busy) = if is_waiting_for_it { (1, 1.0) } else { ((node + 2) % NODES, 0.05) };
        let other_links = LinkUse { busy: if node == 1 { 1.2 } else { 1.0 }, speed: 0.0 };
        let effort =
            Effort { slowest_link: Some((partner, LinkUse { busy, speed: 0.0 })), other_links, ..Effort::default() };
        Report { waiting: true, effort, activity: leader.now.as_secs(), ..Report::default() }
    });
    assert_eq!(leader.team(), (2, vec![0, 2, 3]));
}

#[test]
fn links_that_time_out_but_work_get_more_time_before_anybody_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    for epoch in 2..=3 {
        let before = leader.view().link_timeout;
        leader.run(before.as_secs() + 1, |leader, _| Report { activity: leader.now.as_secs(), ..Report::default() });
        let broken = State::Broken { accused: vec![3], cause: "silent".to_owned() };
        leader.run(1, |leader, node| Report {
            state: if node == 1 && leader.team().0 < epoch { broken.clone() } else { State::Working },
            ..Report::default()
        });
        assert_eq!((leader.team(), leader.view().link_timeout), ((epoch, vec![0, 1, 2, 3]), 2 * before));
    }
}

#[test]
fn the_end_of_a_broken_link_that_others_complain_of_too_is_left_out() {
    let mut leader = Leader::in_first_epoch();
    leader.broken_link = Some((0, 2));
    let broken = State::Broken { accused: vec![0], cause: "silent".to_owned() };
    leader.run(2, |leader, node| Report {
        state: if node > 0 && leader.team().0 == 1 { broken.clone() } else { State::Working },
        ..Report::default()
    });
    assert_eq!(leader.team(), (2, vec![1, 2, 3]));
}

#[test]
fn a_node_that_has_just_been_taken_back_is_blamed_for_its_links_without_proof() {
    let mut leader = Leader::in_first_epoch();
    let idle = Report { state: State::AwaitingStreams, ..Report::default() };
    leader.on(Event::Gone(3));
    leader.run(1, |_, _| idle.clone());
    assert_eq!(leader.team(), (3, vec![0, 1, 2, 3]));
    let broken = Report { state: State::Broken { accused: vec![1], cause: "closed".to_owned() }, ..Report::default() };
    leader.run(2, |leader, node| if node == 3 && leader.team().0 == 3 { broken.clone() } else { idle.clone() });
    assert_eq!(leader.team(), (4, vec![0, 1, 2]));
}

#[test]
fn a_process_that_is_lost_twice_in_a_row_is_not_taken_back_at_once() {
    let mut leader = Leader::in_first_epoch();
    let idle = Report { state: State::AwaitingStreams, ..Report::default() };
    for is_back in [true, false] {
        leader.coordinator.lose(3, "it was silent");
        leader.on(Event::Tick);
        leader.run(4, |_, _| idle.clone());
        assert_eq!(leader.team().1.contains(&3), is_back);
    }
    leader.run(2, |_, _| idle.clone());
    assert_eq!(leader.team().1, [0, 1, 2, 3]);
}

#[test]
fn links_that_wait_for_slow_disks_or_behind_one_batch_cost_no_host() {
    for (on_disk, busy) in [(0.5, 0.7), (0.0, 0.1)] {
        let mut leader = Leader::in_first_epoch();
        leader.run(30, |leader, node| {
            let mut effort = Effort { on_disk, ..Effort::default() };
            if node == 1 {
                (effort.slowest_link, effort.other_links.busy) = (Some((2, LinkUse { busy, speed: 0.0 })), 1.4);
            }
            Report { waiting: true, effort, activity: leader.now.as_secs(), ..Report::default() }
        });
        assert_eq!(leader.team(), (1, vec![0, 1, 2, 3]), "with disks that are busy for {on_disk}");
    }
}

impl Leader {
    /// A job with a stream, on which all nodes have worked.
    fn with_stream() -> Self {
        let (mut leader, kind) = (Self::new(), SourceKind::Stream);
        let (name, identities) = ("s".to_owned(), Vec::new());
        let stream = Declared { name, pairing: Pairing::Single, kind, batch_size: 1, identities, ignores_mates: false };
        leader.carry_out(vec![Effect::Propose(Command::Adopt(JobManifest::new(9, [(0, [&stream])])))]);
        leader.run(1, |_, _| Report::default());
        leader.run(1, |leader, _| leader.awaiting());
        leader
    }

    fn awaiting(&self) -> Report {
        let (epoch, state) = (self.view().epoch, State::AwaitingStreams);
        Report { job: Some(9), epoch, state, phase: Phase::INGEST, ..Report::default() }
    }

    /// Lets a quarter of a second pass, and gives whether this process is welcome.
    fn hear_process(&mut self, node: usize, incarnation: u64, report: Report) -> bool {
        self.now += Duration::from_millis(250);
        let heartbeat = Heartbeat { incarnation, ..self.heartbeat_of(node, report, None) };
        let effects = self.coordinator.on_heartbeat(self.now, heartbeat);
        let is_welcome = effects.map(|it| self.carry_out(it)).is_ok();
        self.on(Event::Tick);
        is_welcome
    }

    /// Has process 7 take the place of node 2, and gives the last report of the one before it.
    fn replace_node(&mut self) -> Report {
        let old = self.awaiting();
        self.hear_process(2, 7, Report::default());
        for (node, incarnation) in [(0, 0), (1, 1), (2, 7), (3, 3)] {
            self.hear_process(node, incarnation, self.awaiting());
        }
        assert_eq!(self.coordinator.state().incarnations[&2], 7);
        old
    }
}

#[test]
fn a_process_that_has_been_replaced_makes_no_majority() {
    for is_replaced in [true, false] {
        let mut leader = Leader::with_stream();
        let old = leader.replace_node();
        let (latest, manifest) = (leader.awaiting(), leader.coordinator.state().manifest.clone());
        let last = if is_replaced { (2, 2, old) } else { (2, 7, latest.clone()) };
        // Nodes 1 and 2 win a tie.
        let mut other = Leader::new();
        for (node, incarnation, report) in [(1, 1, latest), last] {
            let manifest = Some(manifest.clone()).filter(|_| node == 1);
            let heartbeat = Heartbeat { incarnation, ..other.heartbeat_of(node, report, manifest) };
            let effects = other.coordinator.on_heartbeat(other.now, heartbeat).ok().unwrap();
            other.carry_out(effects);
        }
        for _ in 0..GATHERING.as_millis() / 500 {
            other.now += Duration::from_millis(250);
            other.on(Event::Tick);
        }
        assert_eq!(other.coordinator.state().manifest.job == 0, is_replaced, "{:?}", other.warnings);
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
                let (epoch, saved) = (leader.view().epoch, Saved::Batches(1 + second / 10 * u64::from(advances)));
                leader.hear_process(node, incarnation, Report { epoch, saved, activity: second, ..Report::default() });
            }
        }
        assert_eq!(leader.failure().is_empty(), advances, "{}", leader.failure());
    }
}

/// The other side of a partition may not have heard of the move, and both sides must not win.
#[test]
fn a_team_is_weighed_by_the_hosts_that_it_had_though_a_node_has_moved_since() {
    let mut leader = Leader::with_stream();
    let is_most = |leader: &Leader, side: [usize; 2]| {
        let roster = &leader.coordinator.roster;
        succession::are_most(roster, roster.manifest(), |node| side.contains(&node))
    };
    assert!(is_most(&leader, [1, 2]));
    let (job, epoch) = (leader.coordinator.roster.manifest().job, leader.view().epoch);
    let hosts = leader.coordinator.roster.hosts_in(job, epoch);
    // It moves twice, and no team meets in between.
    for (incarnation, host) in [(6, "host3"), (7, "host1")] {
        let mut heartbeat = Heartbeat { incarnation, ..leader.heartbeat_of(2, Report::default(), None) };
        heartbeat.hello.as_mut().unwrap().location.host = host.to_owned();
        let effects = leader.coordinator.on_heartbeat(leader.now, heartbeat).ok().unwrap();
        leader.carry_out(effects);
        assert_eq!(leader.coordinator.state().incarnations[&2], incarnation);
        assert!(!is_most(&leader, [0, 3]));
        assert_eq!(leader.coordinator.roster.hosts_in(job, epoch), hosts);
    }
    for (node, incarnation) in [(0, 0), (1, 1), (2, 7), (3, 3)] {
        leader.hear_process(node, incarnation, leader.awaiting());
    }
    assert!(is_most(&leader, [0, 3]), "once the new team has met, its own hosts count");
}

#[test]
fn a_node_that_is_always_back_before_it_is_missed_does_not_fail_a_long_phase() {
    let mut leader = Leader::in_first_epoch();
    for second in 0..2 * PAUSE_LIMIT.as_secs() {
        for (node, incarnation) in [(3, 10 + second / 8), (0, 0), (1, 1), (2, 2)] {
            let is_member = leader.coordinator.state().incarnations.get(&node) == Some(&incarnation);
            let epoch = leader.view().epoch * u64::from(is_member);
            leader.hear_process(node, incarnation, Report { epoch, activity: second, ..Report::default() });
        }
    }
    assert_eq!((leader.failure(), leader.team()), ("", (4, vec![0, 1, 2])));
}
