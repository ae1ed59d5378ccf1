//! Processes, links and disks that can fail, and the checks that hold throughout every test.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::panic;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_council::{
    BoxFuture, Candidate, Config, Council, Ledger, NotLeader, Peers, RaftCouncil, Rank, Slate, Standing,
};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

thread_local! {
    /// Raft's own assertions fail in its tasks, where the runtime would swallow them.
    static HAS_PANICKED: Cell<bool> = const { Cell::new(false) };
}

fn note_panics() {
    static HOOKED: Once = Once::new();
    HOOKED.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            HAS_PANICKED.set(true);
            report(panic);
        }));
    });
}

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History(pub Vec<u64>);

impl Ledger for History {
    type Command = u64;

    fn apply(&mut self, command: u64) {
        self.0.push(command);
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub blob: Option<Vec<u8>>,
    pub sync_ms: u64,
    pub is_failing: bool,
}

struct Process {
    incarnation: u64,
    council: Arc<RaftCouncil<History>>,
    tasks: JoinSet<()>,
}

/// What a test may change at will.
#[derive(Default)]
pub struct Conditions {
    pub job: u64,
    pub disks: Vec<Disk>,
    pub hosts: Vec<u32>,
    /// Messages from the first to the second are lost.
    pub cuts: BTreeSet<(Rank, Rank)>,
    pub delay_max_ms: u64,
    /// Of every hundred messages, this many are lost, and as many requests arrive twice.
    pub mishap_percent: u64,
    /// Whether leaders are kept in the dark about candidates.
    pub no_candidates: bool,
}

struct State {
    conditions: Conditions,
    processes: BTreeMap<Rank, Process>,
    random: fastrand::Rng,
    /// The longest ledger that any node has shown.
    history: Vec<u64>,
    acknowledged: Vec<u64>,
    leaders: BTreeMap<u64, u64>,
    violations: Vec<String>,
    /// Nodes that may show the ledger of another council while they do not lead.
    strays: BTreeSet<Rank>,
    is_audited: bool,
}

#[derive(Clone)]
pub struct World {
    pub nodes: u32,
    seeds: u32,
    state: Arc<Mutex<State>>,
}

impl World {
    /// The seeds are the lowest ranks. No process runs yet.
    pub fn new(nodes: u32, seeds: u32, seed: u64) -> Self {
        note_panics();
        let disks = vec![Disk { sync_ms: 3, ..Disk::default() }; nodes as usize];
        let state = State {
            conditions: Conditions { disks, hosts: vec![0; nodes as usize], ..Conditions::default() },
            processes: BTreeMap::new(),
            random: fastrand::Rng::with_seed(seed),
            history: Vec::new(),
            acknowledged: Vec::new(),
            leaders: BTreeMap::new(),
            violations: Vec::new(),
            strays: BTreeSet::new(),
            is_audited: true,
        };
        Self { nodes, seeds, state: Arc::new(Mutex::new(state)) }
    }

    /// A world whose nodes all run, and have committed one command.
    pub async fn founded(nodes: u32, seeds: u32) -> Self {
        let world = Self::new(nodes, seeds, 0);
        world.start_all();
        world.commit().await;
        sleep(ms(300)).await;
        world
    }

    pub fn set<T>(&self, change: impl FnOnce(&mut Conditions) -> T) -> T {
        change(&mut self.state.lock().conditions)
    }

    pub fn disk<T>(&self, rank: Rank, change: impl FnOnce(&mut Disk) -> T) -> T {
        self.set(|conditions| change(&mut conditions.disks[rank as usize]))
    }

    pub fn isolate(&self, rank: Rank) {
        self.set(|conditions| conditions.cuts.extend((0..self.nodes).flat_map(|other| [(rank, other), (other, rank)])));
    }

    pub fn start_all(&self) {
        (0..self.nodes).for_each(|rank| self.start(rank));
    }

    /// Does nothing if the node runs.
    pub fn start(&self, rank: Rank) {
        if self.council(rank).is_some() {
            return;
        }
        let incarnation = self.state.lock().random.u64(..);
        let job = self.set(|conditions| conditions.job);
        let config = Config { rank, incarnation, nodes: self.nodes, seeds: (0..self.seeds).collect(), job };
        let port = Arc::new(Port { world: self.clone(), rank, incarnation });
        let council = Arc::new(RaftCouncil::start(config, port.clone(), port.clone()));
        let mut tasks = JoinSet::new();
        tasks.spawn(port.clone().audit(council.clone()));
        tasks.spawn(port.name_candidates(council.clone()));
        self.state.lock().processes.insert(rank, Process { incarnation, council, tasks });
    }

    pub fn kill(&self, rank: Rank) {
        assert!(!HAS_PANICKED.get(), "a task has panicked");
        let process = self.state.lock().processes.remove(&rank);
        drop(process);
    }

    pub fn wipe(&self, rank: Rank) {
        self.kill(rank);
        self.disk(rank, |disk| disk.blob = None);
    }

    pub fn council(&self, rank: Rank) -> Option<Arc<RaftCouncil<History>>> {
        self.state.lock().processes.get(&rank).map(|process| process.council.clone())
    }

    pub fn standing(&self, rank: Rank) -> Standing<History> {
        self.council(rank).map(|council| council.watch().borrow().clone()).unwrap_or_default()
    }

    /// The leader of the latest term.
    pub fn leader(&self) -> Option<Rank> {
        (0..self.nodes).filter_map(|rank| Some((self.standing(rank).leading?, rank))).max().map(|leader| leader.1)
    }

    pub fn voters(&self) -> Vec<Rank> {
        self.leader().map(|leader| self.standing(leader).voters).unwrap_or_default()
    }

    /// How many leaders there have been.
    pub fn reigns(&self) -> usize {
        self.state.lock().leaders.len()
    }

    /// Proposes a new command at `rank`, and returns whether it was acknowledged.
    pub async fn propose(&self, rank: Rank) -> bool {
        let command = self.state.lock().random.u64(..);
        let Some((proposal, standing)) = self.council(rank).map(|council| (council.propose(command), council.watch()))
        else {
            return false;
        };
        let term = standing.borrow().leading;
        let outcome = self.run_on(rank, proposal).await;
        // A caller that still seemed to lead would propose again at once, and for ever.
        assert!(
            outcome != Some(Err(NotLeader)) || term.is_none() || standing.borrow().leading != term,
            "refused in office"
        );
        let is_acknowledged = outcome == Some(Ok(()));
        if is_acknowledged {
            assert!(standing.borrow().ledger.0.contains(&command));
            self.state.lock().acknowledged.push(command);
        }
        is_acknowledged
    }

    /// Commits one command, checks every promise, and returns how long that took.
    pub async fn commit(&self) -> Duration {
        let start = Instant::now();
        loop {
            if let Some(leader) = self.leader()
                && self.propose(leader).await
            {
                let (ledger, state) = (self.standing(leader).ledger, self.state.lock());
                assert_eq!(state.violations, [""; 0]);
                assert!(state.acknowledged.iter().all(|command| ledger.0.contains(command)), "a command was lost");
                return start.elapsed();
            }
            let standings = || (0..self.nodes).map(|rank| self.standing(rank)).map(|node| (node.leader, node.voters));
            assert!(start.elapsed() < ms(120_000), "no progress: {:?}", standings().collect::<Vec<_>>());
            sleep(ms(2)).await;
        }
    }

    /// Forgets what was promised, because another job begins.
    pub fn begin_job(&self, job: u64) {
        let state = &mut *self.state.lock();
        (state.conditions.job, state.history, state.acknowledged, state.leaders) = (job, vec![], vec![], [].into());
    }

    /// Lets a node show the ledger of an earlier council, so long as it does not lead.
    pub fn forgive(&self, rank: Rank) {
        self.state.lock().strays.insert(rank);
    }

    /// Lets every node show any ledger from now on, because commands may be undone.
    pub fn end_audit(&self) {
        self.state.lock().is_audited = false;
    }

    /// `None` if the process dies first.
    async fn run_on<T: Send + 'static>(&self, rank: Rank, work: BoxFuture<T>) -> Option<T> {
        let (done, outcome) = oneshot::channel();
        {
            let mut state = self.state.lock();
            let tasks = &mut state.processes.get_mut(&rank)?.tasks;
            while let Some(finished) = tasks.try_join_next() {
                finished.expect("no task panics");
            }
            tasks.spawn(async { drop(done.send(work.await)) });
        }
        outcome.await.ok()
    }

    fn is_mishap(&self) -> bool {
        let state = &mut *self.state.lock();
        state.random.u64(..100) < state.conditions.mishap_percent
    }

    async fn travel(&self, from: Rank, to: Rank) {
        let delay = {
            let state = &mut *self.state.lock();
            state.random.u64(1..=state.conditions.delay_max_ms.max(1))
        };
        sleep(ms(delay)).await;
        if self.is_mishap() || self.set(|conditions| conditions.cuts.contains(&(from, to))) {
            std::future::pending().await
        }
    }

    async fn deliver(self, from: Rank, to: Rank, request: Vec<u8>) -> io::Result<Vec<u8>> {
        self.travel(from, to).await;
        let reply = match self.council(to).map(|council| council.handle(request)) {
            Some(handling) => self.run_on(to, handling).await.ok_or(ErrorKind::ConnectionReset),
            None => Err(ErrorKind::ConnectionRefused),
        };
        self.travel(to, from).await;
        Ok(reply?)
    }
}

/// One process's access to the world, which ends when it is killed.
#[derive(Clone)]
struct Port {
    world: World,
    rank: Rank,
    incarnation: u64,
}

impl Port {
    async fn halt_if_dead(&self) {
        if self.world.state.lock().processes.get(&self.rank).is_none_or(|now| now.incarnation != self.incarnation) {
            std::future::pending().await
        }
    }

    /// Every ledger ever shown is a prefix of one history, and a term has one leader.
    async fn audit(self: Arc<Self>, council: Arc<RaftCouncil<History>>) {
        let mut watch = council.watch();
        while watch.changed().await.is_ok() {
            let Standing { leading, ledger, .. } = watch.borrow_and_update().clone();
            let state = &mut *self.world.state.lock();
            if !state.is_audited || leading.is_none() && state.strays.contains(&self.rank) {
                continue;
            }
            if ledger.0.starts_with(&state.history) {
                state.history.clone_from(&ledger.0);
            } else if !state.history.starts_with(&ledger.0) {
                state.violations.push(format!("node {} shows another history", self.rank));
            }
            if leading.is_some_and(|term| *state.leaders.entry(term).or_insert(self.incarnation) != self.incarnation) {
                state.violations.push(format!("two leaders in term {leading:?}"));
            }
        }
    }

    async fn name_candidates(self: Arc<Self>, council: Arc<RaftCouncil<History>>) {
        let mut standing = council.watch();
        while standing.wait_for(|standing| standing.leading.is_some()).await.is_ok() {
            council.set_candidates(self.candidates());
            sleep(ms(100)).await;
        }
    }

    fn candidates(&self) -> Vec<Candidate> {
        let State { conditions, processes, .. } = &*self.world.state.lock();
        let is_cut =
            |rank| conditions.cuts.contains(&(rank, self.rank)) || conditions.cuts.contains(&(self.rank, rank));
        let live = processes.iter().filter(|(rank, _)| !conditions.no_candidates && !is_cut(**rank));
        live.map(|(&rank, process)| Candidate {
            rank,
            incarnation: process.incarnation,
            host: conditions.hosts[rank as usize],
        })
        .collect()
    }
}

impl Peers for Port {
    fn call(&self, to: Rank, request: Vec<u8>) -> BoxFuture<io::Result<Vec<u8>>> {
        let port = self.clone();
        Box::pin(async move {
            port.halt_if_dead().await;
            if port.world.is_mishap() {
                tokio::spawn(port.world.clone().deliver(port.rank, to, request.clone()));
            }
            // What has been sent arrives even if the caller gives up or dies.
            let reply = tokio::spawn(port.world.clone().deliver(port.rank, to, request)).await?;
            port.halt_if_dead().await;
            reply
        })
    }
}

impl Slate for Port {
    fn load(&self) -> io::Result<Option<Vec<u8>>> {
        Ok(self.world.disk(self.rank, |disk| disk.blob.clone()))
    }

    fn store(&self, blob: Vec<u8>) -> BoxFuture<io::Result<()>> {
        let port = self.clone();
        Box::pin(async move {
            sleep(ms(port.world.disk(port.rank, |disk| disk.sync_ms))).await;
            port.halt_if_dead().await;
            port.world.disk(port.rank, |disk| {
                if disk.is_failing {
                    return Err(ErrorKind::StorageFull.into());
                }
                disk.blob = Some(blob);
                Ok(())
            })
        })
    }
}
