//! Runs the [`Coordinator`] for as long as Raft has this node lead, and answers nodes and clients on its behalf.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use thresh_files::Audience;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, sleep, timeout};

use super::coordinator::{Coordinator, Effect, Event};
use super::follower::Contact;
use super::invitations::Invitations;
use super::raft::{Group, RaftNode, failover_time};
use crate::config::Config;
use crate::protocol::job_state::{Command, Link, link};
use crate::protocol::messages::{Heartbeat, JobUpdate, heartbeat_interval};
use crate::protocol::{Request, Response};
use crate::rpc::RpcClient;
use crate::source::{SourceChecksum, SourceId};

const TICK: Duration = Duration::from_millis(50);
/// A request that needs other nodes is answered within this time, one way or the other.
const ANSWER_LIMIT: Duration = Duration::from_secs(1);

pub(crate) struct Leader {
    config: Arc<Config>,
    raft: Arc<RaftNode>,
    rpc: Arc<RpcClient>,
    contact: watch::Receiver<Contact>,
    started: Instant,
    term: Mutex<Option<Term>>,
    invitations: Invitations,
    /// What followers are told. It is `None` while this node does not lead.
    job_update: watch::Sender<Option<JobUpdate>>,
    /// Counts the heartbeats, for the run's report.
    messages: Arc<AtomicU64>,
}

/// One Raft term in which this node leads.
struct Term {
    group: Arc<Group>,
    began: Instant,
    coordinator: Coordinator,
    /// Holds at most one proposal, and one probe for each accusation and one list of links to check.
    effects: mpsc::UnboundedSender<Effect>,
}

impl Leader {
    pub fn new(
        config: Arc<Config>,
        raft: Arc<RaftNode>,
        rpc: Arc<RpcClient>,
        contact: watch::Receiver<Contact>,
        messages: Arc<AtomicU64>,
    ) -> Self {
        let (term, job_update) = Default::default();
        let invitations = Invitations::new(config.spec.peers.len());
        Self { config, raft, rpc, contact, started: Instant::now(), term, invitations, job_update, messages }
    }

    /// Leads whenever Raft elects this node, in whichever group. It never returns.
    pub async fn run(self: Arc<Self>) {
        let mut groups = self.raft.watch();
        loop {
            let group = groups.borrow_and_update().clone();
            let lead = async {
                if let Some(group) = group {
                    self.lead_when_elected(group).await;
                }
                std::future::pending().await
            };
            tokio::select! { biased; _ = groups.changed() => {}, () = lead => {} }
            self.step_down();
        }
    }

    async fn lead_when_elected(self: &Arc<Self>, group: Arc<Group>) {
        let mut metrics = group.raft.metrics();
        loop {
            if let Some(term) = group.leading_term() {
                tracing::debug!("node {} leads Raft group {} in term {term}", self.config.node, group.id.generation);
                self.lead(&group, term).await;
                self.step_down();
            } else if metrics.changed().await.is_err() {
                return;
            }
        }
    }

    fn step_down(&self) {
        *self.term.lock() = None;
        self.job_update.send_replace(None);
    }

    async fn lead(self: &Arc<Self>, group: &Arc<Group>, term: u64) {
        let (mut state, contact) = (group.state.clone(), *self.contact.borrow());
        let (job, former) = (state.borrow_and_update().clone(), contact.last_leader());
        let coordinator = Coordinator::new(self.now(), self.config.clone(), job, former, contact.handover());
        let (effects, mut queue) = mpsc::unbounded_channel();
        *self.term.lock() = Some(Term { group: group.clone(), began: Instant::now(), coordinator, effects });
        let (mut tasks, mut upkeep) = (JoinSet::new(), JoinSet::new());
        let mut ticks = tokio::time::interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while group.leading_term() == Some(term) {
            self.refresh();
            tokio::select! {
                biased;
                Ok(()) = state.changed() => {}
                Some(effect) = queue.recv() => drop(tasks.spawn(self.clone().carry_out(group.clone(), effect))),
                Some(Ok(event)) = tasks.join_next() => if let Some(event) = event {
                    // The coordinator must see what it proposed before it proposes again.
                    self.refresh();
                    self.term.lock().as_mut().expect("this node leads").feed(self.now(), event);
                },
                _ = ticks.tick() => {
                    self.in_office(|term| term.feed(self.now(), Event::Tick));
                    if self.in_office(|term| term.coordinator.is_group_useless(&group.voters().0)) == Some(true) {
                        self.raft.leave(group.id);
                    } else if upkeep.try_join_next().is_some() || upkeep.is_empty() {
                        self.in_office(|term| term.keep_up_group(&mut upkeep));
                    }
                }
            }
        }
    }

    /// Gives what the coordinator must then be told, if anything.
    async fn carry_out(self: Arc<Self>, group: Arc<Group>, effect: Effect) -> Option<Event> {
        match effect {
            Effect::Warn(_) => unreachable!("warnings are not queued"),
            Effect::Propose(command) => {
                if !group.propose(command).await {
                    sleep(group.id.heartbeat_interval).await;
                    // Any event keeps the coordinator's clock running, though it is given no heartbeats without a quorum.
                    while !group.has_quorum() {
                        sleep(TICK).await;
                    }
                }
                Some(Event::Answered)
            }
            Effect::Probe(node) => is_gone(&self.rpc, node).await.then_some(Event::Gone(node)),
            Effect::CheckLinks { ordered, links, limit } => {
                // A team needs only one end of a link to take connections, but lookups need every member to.
                let (own, ways) = (self.config.node, if self.config.spec.serve { 2 } else { 1 });
                let dials = |&(a, b): &Link| if b == own { [(b, a), (a, b)] } else { [(a, b), (b, a)] };
                let dials = links.iter().flat_map(|link| dials(link).into_iter().take(ways));
                let results = join_all(dials.map(|dial| check_link(&self.rpc, own, dial, limit))).await;
                Some(Event::LinksChecked(ordered, results))
            }
        }
    }

    /// Brings the coordinator up to date with Raft, and the job update with the coordinator.
    fn refresh(&self) {
        let mut term = self.term.lock();
        let Some(term) = term.as_mut() else { return };
        let state = term.group.state.borrow().clone();
        if !std::ptr::eq(term.coordinator.state(), &*state) {
            term.feed(self.now(), Event::Committed(state));
        }
        let latest = term.coordinator.job_update(term.group.voters().0.iter().map(|id| id.node).collect());
        self.job_update.send_if_modified(|known| {
            let is_news = known.as_ref().is_none_or(|known| known.version != latest.version);
            if is_news {
                *known = Some(latest);
            }
            is_news
        });
    }

    /// Acts if this node leads and has a quorum. Without one it may have been replaced, so it sends callers elsewhere.
    /// The outcome of the job is final, though, and can be told without a quorum.
    fn in_office<T>(&self, act: impl FnOnce(&mut Term) -> T) -> Option<T> {
        self.term
            .lock()
            .as_mut()
            .filter(|term| term.group.has_quorum() || term.coordinator.state().outcome.is_some())
            .map(act)
    }

    pub fn is_in_office(&self) -> bool {
        self.in_office(|_| ()).is_some()
    }

    /// Whether this node leads, and yet follows another. An answer from before its term may be from its own group's former leader.
    pub fn follows_another(&self) -> bool {
        let leader = self.in_office(|term| self.contact.borrow().leader_since(&self.config, term.began));
        leader.flatten().is_some_and(|leader| leader != self.config.node)
    }

    pub fn unheard_nodes(&self) -> Vec<usize> {
        self.in_office(|term| term.coordinator.unheard_nodes()).unwrap_or_default()
    }

    /// Takes a heartbeat, and has its sender introduce itself in its turn if need be.
    pub async fn heartbeat(&self, mut heartbeat: Box<Heartbeat>) -> Response {
        let Heartbeat { node, incarnation, foreign_version, hello_bytes, sources_version, .. } = *heartbeat;
        let has_hello = heartbeat.hello.is_some();
        if has_hello {
            self.invitations.note_hello(node);
        }
        heartbeat.hello = heartbeat.hello.and_then(|hello| hello.completed_from(self.job_update.borrow().as_ref()));
        let shared = || {
            let latest = self.job_update.borrow().as_ref().map(|it| (it.job, it.sources_version));
            latest.filter(|&(_, version)| !has_hello && sources_version == Some(version))
        };
        let is_known = |term: &mut Term| term.coordinator.is_introduced(node, incarnation, foreign_version);
        let is_invited = self.invitations.await_turn(node, hello_bytes, || self.in_office(is_known) == Some(false));
        match self.answer_heartbeat(heartbeat).await {
            Some(Response::Introduce) if let Some(shared) = shared() => Response::IntroduceBriefly(shared),
            Some(Response::Introduce) if !is_invited.await => self.not_leader(),
            answer => answer.unwrap_or_else(|| self.not_leader()),
        }
    }

    /// The answer is held back until there is news or a heartbeat interval has passed. There is none unless this node leads.
    async fn answer_heartbeat(&self, heartbeat: Box<Heartbeat>) -> Option<Response> {
        let (mut job_update, interval) =
            (self.job_update.subscribe(), heartbeat_interval(self.config.spec.peers.len()));
        if self.raft.group().is_some_and(|group| group.leader().is_none()) {
            // An election may be under way, and this node may win it.
            let _ = timeout(TICK, async { drop(job_update.wait_for(Option::is_some).await) }).await;
        }
        let Heartbeat { node, incarnation, version, sources_version, addresses, .. } = *heartbeat;
        let address = heartbeat.address.clone();
        let taken = self.in_office(|term| {
            self.messages.fetch_add(1, Relaxed);
            term.coordinator.on_heartbeat(self.now(), *heartbeat).map(|effects| term.queue(effects))
        });
        match taken? {
            Err(rejection) => return Some(rejection),
            Ok(()) => self.rpc.addresses.note(node, &address),
        }
        let news = job_update.wait_for(|latest| latest.as_ref().is_none_or(|latest| latest.version != version));
        // With no news in time, the same job update shows that the leader is alive.
        let _ = timeout(interval, async { drop(news.await) }).await;
        self.in_office(|term| {
            let Some(admitted) = term.coordinator.admission(node, incarnation) else {
                return Some(Response::Introduce);
            };
            let mut latest = job_update.borrow().clone()?;
            (latest.admitted, latest.handover) = (admitted, term.coordinator.handover());
            latest.does_team_copy = term.coordinator.does_team_copy;
            latest.has_job_begun = term.coordinator.has_job_begun;
            latest.leaders_inputs = term.coordinator.own_inputs_for(node);
            latest.addresses = (addresses != self.rpc.addresses.digest()).then(|| self.rpc.addresses.list());
            if sources_version == Some(latest.sources_version) {
                (latest.sources, latest.arguments) = (None, None);
            }
            Some(Response::JobUpdate(Box::new(latest)))
        })?
    }

    pub fn status(&self) -> Response {
        let status = self.in_office(|term| {
            let (voters, are_settled) = term.group.voters();
            term.coordinator.status(&voters, are_settled)
        });
        status.map_or_else(|| self.not_leader(), |status| Response::Status(Box::new(status)))
    }

    /// Confirms that this job is the one that is running, and has not been stopped.
    pub fn is_serving(&self, job: u64) -> Response {
        self.refresh();
        match self.in_office(|term| term.coordinator.is_serving(job)) {
            Some(true) => Response::Done,
            Some(false) => Response::Later("the job has been stopped, or its team is not whole".to_owned()),
            None => self.not_leader(),
        }
    }

    /// Passes on what a client says.
    pub fn tell(&self, event: Event) -> Response {
        self.in_office(|term| term.feed(self.now(), event)).map_or_else(|| self.not_leader(), |()| Response::Done)
    }

    /// Ends the job. It is acknowledged once so many nodes know of it that the others cannot go on.
    pub async fn stop(&self) -> Response {
        let command = self.in_office(|term| term.coordinator.may_stop()).flatten().map(Command::Stop);
        self.settle(command, Coordinator::verdict_on_stop).await.unwrap_or(Response::Underway)
    }

    /// Ends a stream. It is acknowledged once that is in the manifests on enough disks.
    pub async fn close(&self, id: SourceId, checksum: SourceChecksum, audience: Audience) -> Response {
        self.tell(Event::ClientSeen);
        let verdict =
            self.settle(Some(Command::Close(id, checksum, audience)), |it| it.verdict_on_closing(id, checksum)).await;
        verdict.unwrap_or_else(|| Response::Later("the end of the stream is not yet saved on two nodes".to_owned()))
    }

    /// Commits a client's command, and waits a while for the verdict on it.
    async fn settle(&self, ask: Option<Command>, judge: impl Fn(&Coordinator) -> Option<Response>) -> Option<Response> {
        if let Some(command) = ask
            && !self.commit(command).await
        {
            return Some(self.not_leader());
        }
        let began = Instant::now();
        while began.elapsed() < ANSWER_LIMIT {
            self.refresh();
            match self.in_office(|term| judge(&term.coordinator)) {
                None => return Some(self.not_leader()),
                Some(Some(response)) => return Some(response),
                Some(None) => sleep(TICK / 10).await,
            }
        }
        None
    }

    async fn commit(&self, command: Command) -> bool {
        let Some(group) = self.in_office(|term| term.group.clone()) else { return false };
        group.propose(command).await
    }

    /// Only voters hear of the leader from Raft. The others point to whoever answers their heartbeats.
    fn not_leader(&self) -> Response {
        let contact = *self.contact.borrow();
        let is_alive = |&node: &usize| !contact.is_leader_gone || contact.last_leader() != Some(node);
        let leader =
            self.raft.group().and_then(|group| group.leader()).filter(is_alive).or(contact.leader(&self.config));
        Response::NotLeader(leader.filter(|&leader| leader != self.config.node))
    }

    fn now(&self) -> Duration {
        self.started.elapsed()
    }
}

impl Term {
    fn feed(&mut self, now: Duration, event: Event) {
        let effects = self.coordinator.on(now, event);
        self.queue(effects);
    }

    fn queue(&self, effects: Vec<Effect>) {
        for effect in effects {
            // Other effects that come as a term ends are void.
            if let Effect::Warn(warning) = effect { tracing::warn!("{warning}") } else { _ = self.effects.send(effect) }
        }
    }

    /// Starts to hand over the leadership, or to replace voters, if the coordinator wants either.
    fn keep_up_group(&self, upkeep: &mut JoinSet<()>) {
        let (group, (voters, are_settled)) = (self.group.clone(), self.group.voters());
        if let Some(successor) = self.coordinator.successor(&(&voters & &group.replicas())) {
            upkeep.spawn(async move {
                // An error means that Raft has been shut down. If the transfer fails, it is tried again.
                let _ = group.raft.trigger().transfer_leader(successor).await;
                sleep(failover_time(group.id)).await;
            });
        } else if let Some(wanted) = self.coordinator.wanted_voters(&voters).filter(|it| *it != voters || !are_settled)
        {
            upkeep.spawn(async move { group.change_voters(wanted).await });
        }
    }
}

/// Has one end of a link connect to the other within `limit`, and gives the link and whether it works. If the leader, `own`,
/// cannot ask that end, it gives its link to that one instead.
///
/// The usual connection to it may have died silently with a former process, or still wait for TCP to retry after a fault that
/// is over. That must not pass for a broken link, so a late answer is also asked for over a new connection.
async fn check_link(rpc: &RpcClient, own: usize, (from, to): (usize, usize), limit: Duration) -> (Link, bool) {
    let request = Request::CheckLink { to, limit };
    let anew = async {
        sleep(limit / 2).await;
        rpc.unconnected().call_within(limit * 3 / 2, from, &request).await
    };
    tokio::select! {
        biased;
        Ok(answer) = rpc.call_within(2 * limit, from, &request) => (link(from, to), matches!(answer, Response::Done)),
        Ok(answer) = anew => (link(from, to), matches!(answer, Response::Done)),
        else => (link(own, from), from == own),
    }
}

/// Whether a node's address refuses connections. A process that is dying may first break a few instead.
async fn is_gone(rpc: &RpcClient, node: usize) -> bool {
    for attempt in 0..6 {
        match rpc.call_within(ANSWER_LIMIT, node, &Request::Ping).await.map_err(|error| error.kind()) {
            Err(ErrorKind::ConnectionRefused) => return true,
            Ok(_) | Err(ErrorKind::TimedOut) => return false,
            Err(_) => sleep(Duration::from_millis(1 << attempt)).await,
        }
    }
    false
}
