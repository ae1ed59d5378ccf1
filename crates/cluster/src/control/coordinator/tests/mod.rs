//! Orders of events that real processes and the simulator seldom come upon.

mod deadline;
mod holdups;
mod links;
mod succession;
mod teams;

use thresh_exchange::Routing;
use thresh_rules::Options;

use super::*;
use crate::pairing::Pairing;
use crate::protocol::job_state::{JobManifest, Link, Outcome, Success};
use crate::protocol::messages::{Effort, GATHERING, Hello, LinkUse, Past, Phase, Report, State};
use crate::protocol::view::{View, epoch_counter, next_epoch};
use crate::source::{Declared, SourceKind};
use crate::spec::{JobSpec, Location};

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
        regroups: false,
        group_shards: None,
        most_gathered_bytes: None,
        work_stealing_from: 0,
        run_id: None,
        keep_state: false,
        most_copies: 2,
        allows_overlaps: false,
    };
    Config {
        spec,
        node: 0,
        incarnation: 0,
        late_address: None,
        pipe_checksums: Default::default(),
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
        overflow_dir: None,
        cram_reference: None,
        first_out: None,
        objection: None,
        may_lack_genomes: false,
        real_out: 0,
        streams_of_results: Default::default(),
        resumed: None,
        input_warnings: Vec::new(),
        threads: 1,
        memory: 0,
        send_budget: 0,
        writes_steps: false,
        force: false,
        forfeited: None,
        published: None,
        request: Default::default(),
        unconfirmed_streams: Vec::new(),
        has_lost_record: false,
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
        let coordinator =
            Coordinator::new(Duration::ZERO, Arc::new(config()), Arc::default(), None, Handover::default());
        Self { coordinator, now: Duration::ZERO, warnings: Vec::new(), broken_link: None }
    }

    fn in_first_epoch() -> Self {
        let mut leader = Self::new();
        (0..NODES).for_each(|node| leader.hear(node, Report::default()));
        leader
    }

    fn heartbeat(&mut self, node: usize, report: Report, manifest: Option<JobManifest>) -> Vec<Effect> {
        let heartbeat = self.heartbeat_of(node, report, manifest);
        self.coordinator.on_heartbeat(self.now, heartbeat).expect("it is welcome")
    }

    fn heartbeat_of(&self, node: usize, report: Report, manifest: Option<JobManifest>) -> Heartbeat {
        let location = Location { host: format!("host{node}"), rack: None };
        let hello = Some(Hello {
            omitted_version: None,
            ip: None,
            unconfirmed_streams: Vec::new(),
            has_lost_record: false,
            kept_job: None,
            means_saved_streams: true,
            streams_of_results: Default::default(),
            location,
            inputs: Vec::new(),
            out: Default::default(),
            out_path: String::new(),
            real_out: 0,
            audience: Default::default(),
            manifest,
            view: View::default(),
            past: Past::OnDisk,
            disk_room: None,
            gone: Default::default(),
            finished_jobs: Vec::new(),
            segment_prefixes: Default::default(),
            jobs_beside: Default::default(),
            has_published: false,
            last_leader: None,
            has_all_lists: false,
            holdings: Default::default(),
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
                    let results = links.iter().map(|&link| (link, Some(link) != self.broken_link)).collect();
                    self.on(Event::LinksChecked(ordered, results));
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

impl Leader {
    /// A job with a stream, on which all nodes have worked.
    fn with_stream() -> Self {
        let (mut leader, kind) = (Self::new(), SourceKind::Stream);
        let (name, identities) = ("s".to_owned(), Vec::new());
        let stream = Declared { name, pairing: Pairing::SINGLE, kind, batch_size: 1, identities, ignores_mates: false };
        leader.carry_out(vec![Effect::Propose(Command::adopt(JobManifest::new(9, [(0, [&stream])])))]);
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
        assert_eq!(self.coordinator.state().team.incarnations[&2], 7);
        old
    }
}
