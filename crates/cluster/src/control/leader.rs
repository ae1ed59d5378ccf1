//! Runs the [`Coordinator`] for as long as this node leads the council, and answers on its behalf.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use thresh_council::{Candidate, Council, Standing};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, timeout};

use super::coordinator::{Coordinator, Effect, Event, Unheard};
use crate::config::Config;
use crate::protocol::job_state::{Command, JobState};
use crate::protocol::messages::{Heartbeat, JobUpdate, heartbeat_interval};
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;
use crate::source::{SourceChecksum, SourceId};

const TICK: Duration = Duration::from_millis(50);
/// A beat that comes during an election waits this long for its result.
const ELECTION_WAIT: Duration = Duration::from_millis(200);
const PROBE_LIMIT: Duration = Duration::from_secs(2);

pub(crate) struct Leader {
    config: Arc<Config>,
    council: Arc<dyn Council<JobState>>,
    caller: Arc<RpcClient>,
    started: Instant,
    office: Mutex<Option<Office>>,
    /// `None` while this node does not lead.
    job_update: watch::Sender<Option<JobUpdate>>,
    messages: Arc<AtomicU64>,
}

struct Office {
    term: u64,
    coordinator: Coordinator,
    /// Holds at most one proposal, and one probe for each node.
    effects: mpsc::UnboundedSender<Effect>,
}

impl Leader {
    pub fn new(
        config: Arc<Config>,
        council: Arc<dyn Council<JobState>>,
        caller: Arc<RpcClient>,
        messages: Arc<AtomicU64>,
    ) -> Self {
        let job_update = watch::Sender::new(None);
        Self { config, council, caller, started: Instant::now(), office: Mutex::default(), job_update, messages }
    }

    /// Takes office whenever the council elects this node. `heard` is what it knows as a follower.
    pub async fn run(self: Arc<Self>, heard: watch::Receiver<JobUpdate>) {
        let mut standing = self.council.watch();
        loop {
            let Ok(elected) = standing.wait_for(|standing| standing.leading.is_some()).await.map(|it| it.clone())
            else {
                return;
            };
            let former = Some(heard.borrow().clone()).filter(|heard| heard.view.epoch > 0).map(|heard| heard.leader);
            self.serve_term(elected, former, &mut standing).await;
            *self.office.lock() = None;
            self.job_update.send_replace(None);
        }
    }

    async fn serve_term(
        &self,
        elected: Standing<JobState>,
        former: Option<usize>,
        standing: &mut watch::Receiver<Standing<JobState>>,
    ) {
        let term = elected.leading.expect("this node leads");
        let (effects, mut queue) = mpsc::unbounded_channel();
        let (coordinator, first) = Coordinator::new(self.now(), self.config.clone(), elected.ledger, former);
        *self.office.lock() = Some(Office { term, coordinator, effects });
        let mut tasks = JoinSet::new();
        first.into_iter().for_each(|effect| self.carry_out(effect, &mut tasks));
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut candidates = Vec::new();
        loop {
            let latest = standing.borrow_and_update().clone();
            if latest.leading != Some(term) {
                return;
            }
            self.refresh(&latest);
            tokio::select! {
                biased;
                _ = standing.changed() => {}
                Some(effect) = queue.recv() => self.carry_out(effect, &mut tasks),
                Some(Ok(event)) = tasks.join_next() => {
                    // The coordinator must see what it proposed before it proposes again.
                    self.refresh(&standing.borrow().clone());
                    self.feed(event);
                }
                _ = ticks.tick() => {
                    self.feed(Event::Tick);
                    if let Some(latest) = self.candidates().filter(|latest| *latest != candidates) {
                        candidates = latest;
                        self.council.set_candidates(candidates.clone());
                    }
                }
            }
        }
    }

    fn carry_out(&self, effect: Effect, tasks: &mut JoinSet<Event>) {
        match effect {
            Effect::Warn(warning) => tracing::warn!("{warning}"),
            Effect::Propose(command) => {
                let proposal = self.council.propose(command);
                tasks.spawn(async {
                    // A refusal means that the term is over, which the standing shows.
                    let _ = proposal.await;
                    Event::Answered
                });
            }
            Effect::Probe(node) => {
                let caller = self.caller.clone();
                tasks.spawn(async move {
                    if is_gone(&caller, node).await { Event::Gone(node) } else { Event::NotGone(node) }
                });
            }
        }
    }

    /// Brings the coordinator and the job update up to date with the council.
    fn refresh(&self, standing: &Standing<JobState>) {
        let mut office = self.office.lock();
        let Some(office) = office.as_mut().filter(|office| Some(office.term) == standing.leading) else { return };
        if !std::ptr::eq(office.coordinator.job_state(), &*standing.ledger) {
            let effects = office.coordinator.on(self.now(), Event::Committed(standing.ledger.clone()));
            office.queue(effects);
        }
        if office.coordinator.is_raft_group_whole() != standing.is_whole {
            let effects = office.coordinator.on(self.now(), Event::CouncilWhole(standing.is_whole));
            office.queue(effects);
        }
        let latest = office.coordinator.job_update(voters(standing));
        self.job_update.send_if_modified(|known| {
            let is_news = known.as_ref().is_none_or(|known| known.version != latest.version);
            if is_news {
                *known = Some(latest);
            }
            is_news
        });
    }

    fn feed(&self, event: Event) -> Option<()> {
        let mut office = self.office.lock();
        let office = office.as_mut()?;
        let effects = office.coordinator.on(self.now(), event);
        office.queue(effects);
        Some(())
    }

    fn candidates(&self) -> Option<Vec<Candidate>> {
        let office = self.office.lock();
        let mut hosts = BTreeMap::new();
        let candidates = office.as_ref()?.coordinator.candidates()?.map(|(node, incarnation, host)| {
            let next = hosts.len() as u32;
            Candidate { rank: node as u32, incarnation, host: *hosts.entry(host).or_insert(next) }
        });
        Some(candidates.collect())
    }

    pub async fn heartbeat(&self, heartbeat: Heartbeat) -> Response {
        let mut job_update = self.job_update.subscribe();
        if job_update.borrow().is_none() {
            self.await_election(&mut job_update).await;
        }
        let Heartbeat { node, incarnation, version, sources_version, .. } = heartbeat;
        let taken = self.office.lock().as_mut().map(|office| {
            self.messages.fetch_add(1, Relaxed);
            office.coordinator.on_heartbeat(self.now(), heartbeat).map(|effects| office.queue(effects))
        });
        match taken {
            None => return self.not_leader(),
            Some(Err(Unheard::Stranger)) => return self.introduce(&mut job_update).await,
            Some(Err(Unheard::Early)) => return Response::NotLeader(None),
            Some(Err(Unheard::OtherJob)) => return self.turn_away(node).await,
            Some(Err(Unheard::Refused(reason))) => return Response::Refused(reason),
            Some(Ok(())) => {}
        }
        let news = job_update.wait_for(|latest| latest.as_ref().is_none_or(|latest| latest.version != version));
        // With no news in time, the same job update shows that the leader is alive.
        let _ = timeout(heartbeat_interval(self.config.spec.peers.len()), async { drop(news.await) }).await;

        let office = self.office.lock();
        let (Some(office), Some(mut latest)) = (office.as_ref(), job_update.borrow().clone()) else {
            return self.not_leader();
        };
        latest.admitted = office.coordinator.job_state().view.members.get(&node) == Some(&incarnation);
        latest.sources.take_if(|_| sources_version == Some(latest.sources_version));
        Response::JobUpdate(latest)
    }

    /// Names the job to a stranger, which in a new job must wait for the first commit.
    async fn introduce(&self, job_update: &mut watch::Receiver<Option<JobUpdate>>) -> Response {
        let founded = job_update.wait_for(|latest| latest.as_ref().is_none_or(|latest| latest.job != 0));
        let job = timeout(ELECTION_WAIT, async { founded.await.ok()?.as_ref().map(|latest| latest.job) }).await;
        job.ok().flatten().map_or_else(|| self.not_leader(), Response::Introduce)
    }

    /// Refuses a node of another job, unless it is this leader that is left over: then it cannot commit anything.
    async fn turn_away(&self, node: usize) -> Response {
        match self.council.propose(Command::All(Vec::new())).await {
            Ok(()) => Response::Refused(format!("node {node} is left over from an earlier job; start it again")),
            Err(_) => Response::NotLeader(None),
        }
    }

    /// Waits, though not for long, until this node or another leads.
    async fn await_election(&self, job_update: &mut watch::Receiver<Option<JobUpdate>>) {
        let mut standing = self.council.watch();
        let own_rank = self.config.node as u32;
        let elected = async {
            tokio::select! {
                biased;
                _ = job_update.wait_for(Option::is_some) => {}
                _ = standing.wait_for(|standing| standing.leader.is_some_and(|leader| leader != own_rank)) => {}
            }
        };
        // With no result in time, the caller hears that nobody leads.
        let _ = timeout(ELECTION_WAIT, elected).await;
    }

    pub fn status(&self) -> Response {
        let standing = self.council.watch().borrow().clone();
        let status = self.office.lock().as_ref().map(|office| office.coordinator.status(self.now(), voters(&standing)));
        status.map_or_else(|| self.not_leader(), |status| Response::Status(Box::new(status)))
    }

    /// Passes on what a client says.
    pub fn tell(&self, event: Event) -> Response {
        self.feed(event).map_or_else(|| self.not_leader(), |()| Response::Done)
    }

    pub async fn stop(&self) -> Response {
        if self.office.lock().as_ref().is_some_and(|office| office.coordinator.is_published()) {
            return self.council.propose(Command::Stop).await.map_or_else(|_| self.not_leader(), |()| Response::Done);
        }
        if self.office.lock().as_ref().is_some_and(|office| !office.coordinator.may_stop()) {
            return Response::Later("the contigs are not published yet".to_owned());
        }
        self.tell(Event::Stop)
    }

    pub async fn close(&self, id: SourceId, checksum: SourceChecksum) -> Response {
        let is_in_office = self.feed(Event::ClientSeen).is_some();
        let is_committed = self.council.propose(Command::Close(id, checksum)).await.is_ok();
        if !is_in_office || !is_committed {
            return self.not_leader();
        }
        match self.council.watch().borrow().ledger.source(id) {
            Some(source) if source.closed == Some(checksum) => Response::Done,
            Some(source) => Response::Refused(format!("{source} was closed with other reads than these")),
            None => Response::Refused("the job has no such stream".to_owned()),
        }
    }

    fn not_leader(&self) -> Response {
        let leader = self.council.watch().borrow().leader;
        Response::NotLeader(leader.map(|leader| leader as usize).filter(|&leader| leader != self.config.node))
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }
}

impl Office {
    fn queue(&self, effects: Vec<Effect>) {
        // Effects that come as a term ends are void.
        effects.into_iter().for_each(|effect| drop(self.effects.send(effect)));
    }
}

fn voters(standing: &Standing<JobState>) -> Vec<usize> {
    standing.voters.iter().map(|&voter| voter as usize).collect()
}

/// Whether a node's address refuses connections. A process that is dying may first break a few instead.
pub(super) async fn is_gone(caller: &RpcClient, node: usize) -> bool {
    for attempt in 0..6 {
        match caller.call_within(PROBE_LIMIT, node, &Request::Ping).await.map_err(|error| error.kind()) {
            Err(ErrorKind::ConnectionRefused) => return true,
            Ok(_) | Err(ErrorKind::TimedOut) => return false,
            Err(_) => tokio::time::sleep(Duration::from_millis(1 << attempt)).await,
        }
    }
    false
}
