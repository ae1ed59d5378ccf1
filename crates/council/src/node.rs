//! One node's part in the council: which seats it runs, and who answers which call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use crate::archive::{Archive, Disk};
use crate::member::Chamber;
use crate::record::Record;
use crate::revival::{Revival, fetch_record};
use crate::seat::Seat;
use crate::survey::Survey;
use crate::types::{Charter, Encoded, SeatId};
use crate::verdict::{Verdict, decide};
use crate::wire::{Caller, Message, Reply, Report, Request, seal, unseal};
use crate::{BoxFuture, Candidate, Config, Council, Ledger, NotLeader, Peers, Rank, Slate, Standing};

/// How long a request for a vote waits for its seat, when this node is still making up its mind.
const DECISION_LIMIT: Duration = Duration::from_millis(500);

/// The [`Council`] on Raft. Dropping it stops it.
pub struct RaftCouncil<L: Ledger> {
    node: Arc<Node<L>>,
}

impl<L: Ledger> RaftCouncil<L> {
    /// Reads the slate and starts this node's part, on the current tokio runtime.
    pub fn start(config: Config, peers: Arc<dyn Peers>, slate: Arc<dyn Slate>) -> Self {
        assert!(!config.seeds.is_empty(), "a council needs a seed");
        let archive = Arc::new(Archive::open(config.job, slate));
        let caller = Caller { job: config.job, peers };
        let chamber =
            Chamber { config, caller, archive, bulletin: Arc::default(), candidates: watch::Sender::default() };
        let node = Arc::new(Node {
            chamber: Arc::new(chamber),
            seating: watch::Sender::new(Seating { seats: BTreeMap::new(), companions: Vec::new(), is_undecided: true }),
            runtime: Handle::current(),
            tasks: Mutex::new(Some(JoinSet::new())),
        });
        node.spawn(node.chamber.archive.clone().keep_writing());
        node.spawn(node.clone().find_place());
        Self { node }
    }
}

impl<L: Ledger> Drop for RaftCouncil<L> {
    fn drop(&mut self) {
        self.node.tasks.lock().take();
    }
}

impl<L: Ledger> Council<L> for RaftCouncil<L> {
    fn propose(&self, command: L::Command) -> BoxFuture<Result<(), NotLeader>> {
        let (node, command) = (self.node.clone(), Encoded::new(&command));
        Box::pin(async move {
            let (id, term) = node.chamber.bulletin.leading().ok_or(NotLeader)?;
            node.seat(id).ok_or(NotLeader)?.propose(command, term).await
        })
    }

    fn watch(&self) -> watch::Receiver<Standing<L>> {
        self.node.chamber.bulletin.watch()
    }

    fn set_candidates(&self, candidates: Vec<Candidate>) {
        self.node.chamber.candidates.send_replace(candidates);
    }

    fn suspect_leader(&self, rank: Rank) {
        let seats = self.node.seating.borrow().seats.clone();
        for member in seats.values().filter_map(|seat| seat.member()) {
            self.node.spawn(async move { member.hold_inquest(rank).await });
        }
    }

    fn handle(&self, request: Vec<u8>) -> BoxFuture<Vec<u8>> {
        let node = self.node.clone();
        Box::pin(async move {
            let job = node.chamber.config.job;
            let reply = match unseal(job, &request) {
                Some(Request::Probe) => Reply::Report(node.report_to_others()),
                Some(Request::Record(id)) => node
                    .chamber
                    .archive
                    .with(id, |record| Reply::Record(record.clone().into()))
                    .unwrap_or(Reply::Absent),
                Some(Request::Recruit(id)) => node.enlist(id).await,
                Some(Request::Seat(id, charter, message)) => node.deliver(id, charter, *message).await,
                None => Reply::Busy,
            };
            seal(job, &reply)
        })
    }
}

struct Node<L: Ledger> {
    chamber: Arc<Chamber<L>>,
    seating: watch::Sender<Seating<L>>,
    runtime: Handle,
    /// `None` once the council is dropped.
    tasks: Mutex<Option<JoinSet<()>>>,
}

struct Seating<L: Ledger> {
    /// Every seat that this process has run. None is started twice, so none forgets.
    seats: BTreeMap<SeatId, Arc<Seat<L>>>,
    companions: Vec<u64>,
    is_undecided: bool,
}

impl<L: Ledger> Node<L> {
    fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        if let Some(tasks) = &mut *self.tasks.lock() {
            while tasks.try_join_next().is_some() {}
            tasks.spawn_on(task, &self.runtime);
        }
    }

    fn seat(&self, id: SeatId) -> Option<Arc<Seat<L>>> {
        self.seating.borrow().seats.get(&id).cloned()
    }

    /// Runs a seat, unless it has been run already. Without `new` it continues from its record in the archive.
    fn sit(&self, id: SeatId, new: Option<Record>) {
        self.seating.send_modify(|seating| {
            seating.seats.entry(id).or_insert_with(|| {
                let (seat, task) = Seat::new(id, self.chamber.clone());
                if let Some(record) = new {
                    self.chamber.archive.insert(record);
                }
                self.spawn(task);
                Arc::new(seat)
            });
        });
    }

    fn report(&self) -> Report {
        let leader = self.chamber.bulletin.watch().borrow().leader;
        let seating = self.seating.borrow();
        let seats = self.chamber.archive.report(|id| seating.seats.contains_key(&id));
        Report { incarnation: self.chamber.config.incarnation, leader, seats, companions: seating.companions.clone() }
    }

    /// Seats that have stood down for their disk make no quorum, and must not keep dormant ones from being revived.
    fn report_to_others(&self) -> Report {
        let (mut report, can_write) = (self.report(), self.chamber.archive.disk() != Disk::Failing);
        report.seats.iter_mut().for_each(|seat| seat.running &= can_write);
        report
    }

    /// Surveys the others for as long as this process has a seat that it might have to take uninvited.
    async fn find_place(self: Arc<Self>) {
        let Chamber { config, caller, .. } = &*self.chamber;
        let mut survey = Survey::new(config, caller);
        let mut doubting_since = Instant::now();
        loop {
            let own = self.report();
            let is_blank_seed = own.seats.is_empty() && config.seeds.contains(&config.rank);
            if !is_blank_seed && own.seats.iter().all(|seat| seat.running) {
                return self.seating.send_modify(|seating| seating.is_undecided = false);
            }
            let verdict = decide(config, survey.answers(own), doubting_since.elapsed());
            if verdict == Verdict::Yield {
                doubting_since = Instant::now();
            }
            self.obey(verdict).await;
            survey.advance().await;
        }
    }

    async fn obey(&self, verdict: Verdict) {
        let Config { rank, seeds, .. } = &self.chamber.config;
        let founding = SeatId::founding(*rank);
        let vouch_for = |companions| self.seating.send_modify(|seating| seating.companions = companions);
        match verdict {
            Verdict::Wait => self.seating.send_modify(|seating| seating.is_undecided = true),
            Verdict::Yield => self.seating.send_modify(|seating| seating.is_undecided = false),
            Verdict::Inherit => self.sit(founding, Some(Record::empty(founding))),
            Verdict::Found { companions } => {
                vouch_for(companions);
                self.sit(founding, Some(Record::founding(*rank, seeds)));
            }
            Verdict::Revive { revival, companions } => {
                if self.catch_up(&revival).await.is_some() {
                    vouch_for(companions);
                    revival.seats.into_iter().for_each(|id| self.sit(id, None));
                }
            }
        }
    }

    /// `None` if the tutor does not answer. The survey will then find that out too.
    async fn catch_up(&self, revival: &Revival) -> Option<()> {
        let Chamber { caller, archive, .. } = &*self.chamber;
        let tutor = match revival.tutor {
            Some(id) => Some(fetch_record(caller, id).await?),
            None => None,
        };
        for &id in &revival.seats {
            archive.with(id, |record| record.revive(tutor.as_ref(), revival.vote))?;
        }
        if tutor.is_some() {
            // A member takes its log to be durable.
            archive.sync().await;
        }
        Some(())
    }

    async fn enlist(&self, id: SeatId) -> Reply {
        let Chamber { config, archive, .. } = &*self.chamber;
        if id != SeatId::recruited(config.rank, config.incarnation) {
            return Reply::Absent;
        }
        // A seat that runs here may have shown entries since undone. The bulletin prefers those of later terms.
        let mut record = Record::empty(id);
        self.report().seats.iter().filter(|seat| seat.running).for_each(|seat| record.raise_vote(seat.vote));
        tokio::select! {
            biased;
            () = archive.until_failing() => Reply::Absent,
            () = async { self.sit(id, Some(record)); archive.sync().await } => Reply::Done,
        }
    }

    async fn deliver(&self, id: SeatId, charter: Option<Charter>, message: Message) -> Reply {
        let is_settled = |seating: &Seating<L>| seating.seats.contains_key(&id) || !seating.is_undecided;
        // Only an election is worth holding. An append may be a dead leader's, and would renew its lease.
        let limit =
            if matches!(message, Message::PreVote(_) | Message::Vote(_)) { DECISION_LIMIT } else { Duration::ZERO };
        if timeout(limit, self.seating.subscribe().wait_for(is_settled)).await.is_err() {
            return Reply::Busy;
        }
        match self.seat(id) {
            Some(seat) => seat.answer(charter, message).await,
            None => Reply::Absent,
        }
    }
}
