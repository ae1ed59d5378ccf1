//! One node's place in a team: its links, its threads, and how its program waits. The steps that it takes with the
//! other nodes are in `collectives`.

mod behind;
mod beside;
mod collectives;
mod conversation;
mod fan_out;
mod gathering;
mod riders;
mod sharing;
mod spells;

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use thresh_pool::Pool;
use tokio::runtime::{EnterGuard, Handle};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::behind::{Behind, Mood};
pub use self::behind::{Leisure, Urgency};
pub use self::collectives::{Post, Volume};
pub use self::conversation::Crew;
pub use self::gathering::Consult;
pub use self::riders::Later;
use self::riders::Rider;
use self::sharing::Sharing;
pub use self::sharing::{Answer, Broker, SharedTasks, TaskKind};
use crate::frame::Kind;
use crate::kept::{Allowance, Kept};
use crate::link::{Half, Halves, Link, Source};
use crate::outgoing::Outgoing;
use crate::presence::PresenceMeter;
use crate::renewal::Event;
use crate::steps::Steps;
use crate::switch::{Interrupter, Switch};
use crate::watchman::Watchman;
use crate::writer::Writer;
use crate::{Capacity, Gauges, Inflow, Interrupted, Presence, Request, Result, Scheduler, Setup, Shares, Step, Wire};

/// One node's membership of a team. Dropping it closes its links, which interrupts the peers.
pub struct Team {
    pub(crate) switch: Arc<Switch>,
    /// For each port, the channel on which the peer's values for reductions arrive.
    values: Vec<Mutex<mpsc::Receiver<Vec<u8>>>>,
    threads: usize,
    spans_hosts: bool,
    shares: Mutex<Arc<Shares>>,
    capacities: OnceLock<Arc<[Capacity]>>,
    most_gathered_bytes: AtomicUsize,
    riders: Mutex<Vec<Rider>>,
    pool: Arc<Pool>,
    scheduler: Arc<dyn Scheduler>,
    runtime: Handle,
    steps: Steps,
    behind: Mutex<Vec<Behind>>,
    mood: watch::Sender<Mood>,
    sharing: Sharing,
    presence: Arc<PresenceMeter>,
    /// Those of all ranks at the latest reduction, if the team [heeds spells](Team::heed_spells).
    presences: Mutex<Option<Vec<Presence>>>,
    /// There is none unless the links can be renewed.
    allowance: Option<Arc<Allowance>>,
    watchman: mpsc::UnboundedSender<Event>,
    _tasks: JoinSet<()>,
}

/// Calls its argument with the index of each task that the calling thread gets.
type TakeTasks<'a> = dyn Fn(&mut dyn FnMut(usize) -> Result<()>) + 'a;

impl Team {
    /// Serves one connection to each of [`Grid::peers`](crate::Grid::peers), given in that order, on the current Tokio runtime.
    pub fn new(setup: Setup, connections: Vec<impl Into<Wire>>) -> Self {
        let peers = setup.grid.peers(setup.rank);
        assert_eq!(peers.len(), connections.len(), "one connection for each peer");
        let allowance = Arc::<Allowance>::default();
        let (mut readers, mut writers, mut kernels) = (Vec::new(), Vec::new(), Vec::new());
        for Wire { stream, kernel } in connections.into_iter().map(Into::into) {
            let (reader, writer) = tokio::io::split(stream);
            let mut writer = Writer::new(writer);
            writer.kept = setup.dialler.is_some().then(|| Arc::new(Kept::new(allowance.clone())));
            readers.push(reader);
            writers.push(Arc::new(writer.into()));
            kernels.push(kernel);
        }
        let (switch, queues) = Switch::new(&setup, &peers, &writers);
        switch.ports.iter().zip(kernels).for_each(|(port, kernel)| *port.kernel.lock() = kernel);
        let switch = Arc::new(switch);
        // Nodes that relay share their hosts with many others, and there the frames cost more than the losses.
        let pings_tails = setup.spans_hosts && !setup.grid.is_relayed();
        let (link_readers, link_timeout) = (setup.link_readers.unwrap_or_else(Handle::current), setup.link_timeout);
        let helpers = (setup.threads / 2 / peers.len().max(1)).saturating_sub(1);
        let (mut tasks, mut values, mut all_halves) = (JoinSet::new(), Vec::new(), Vec::new());
        let (watchman, events) = mpsc::unbounded_channel();
        for (port, ((stream, writer), queue)) in readers.into_iter().zip(writers).zip(queues).enumerate() {
            let (value_sender, value_receiver) = mpsc::channel(1);
            let ((readers, renewed), (writers, new_writers)) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let link =
                Link { switch: switch.clone(), port, link_timeout, pings_tails, helpers, watchman: watchman.clone() };
            let source = Source { half: Half { generation: Default::default(), stream }, renewed };
            tasks.spawn_on(link.clone().read(source, value_sender), &link_readers);
            tasks.spawn(link.write(writer, queue, new_writers));
            values.push(Mutex::new(value_receiver));
            all_halves.push(Halves { readers, writers });
        }
        let allowance = setup.dialler.map(|dialler| {
            tasks.spawn(Watchman::new(switch.clone(), dialler, link_timeout, all_halves).run(events));
            allowance
        });
        Self {
            switch,
            values,
            threads: setup.threads,
            spans_hosts: setup.spans_hosts,
            shares: Mutex::new(Arc::new(Shares::new(&vec![1; setup.grid.size()]))),
            capacities: OnceLock::new(),
            most_gathered_bytes: setup.grid.most_gathered_bytes().into(),
            riders: Mutex::default(),
            pool: setup.pool,
            scheduler: setup.scheduler,
            runtime: Handle::current(),
            steps: Steps::default(),
            behind: Mutex::default(),
            mood: watch::Sender::default(),
            sharing: Sharing::default(),
            presence: Arc::default(),
            presences: Mutex::default(),
            allowance,
            watchman,
            _tasks: tasks,
        }
    }

    /// Lets the links keep what they have written until it has arrived, in memory of the pool, which may have to spill for that.
    /// Until this is called, a link that has large frames under way cannot be renewed.
    pub fn keep_frames(&self) -> Result<()> {
        if let Some(allowance) = &self.allowance {
            allowance.grant(&self.pool, self.peers().len())?;
        }
        Ok(())
    }

    /// Takes a connection that a member's [`Dialler`](crate::Dialler) has made.
    pub fn accept_renewal(&self, request: Request, wire: Wire) {
        // Without a watchman the connection is closed, which declines the request.
        let _ = self.watchman.send(Event::Asked(request, wire));
    }

    /// This node's place in the team, from 0.
    pub fn rank(&self) -> usize {
        self.switch.rank
    }

    /// The number of nodes.
    pub fn size(&self) -> usize {
        self.switch.grid.size()
    }

    /// The threads that this node's program may keep busy.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Whether its nodes are on more than one host. All of them give the same answer.
    pub fn spans_hosts(&self) -> bool {
        self.spans_hosts
    }

    /// As in [`Scheduler::foreign_threads`].
    pub fn foreign_threads(&self, wanted: usize) -> usize {
        self.scheduler.foreign_threads(wanted)
    }

    /// What this node has to work with.
    pub fn capacity(&self) -> Capacity {
        Capacity { threads: self.threads, pool_bytes: self.pool.limit() }
    }

    /// The same of each rank. Unless they have been [set](Team::set_capacities), all are alike.
    pub fn capacities(&self) -> Arc<[Capacity]> {
        self.capacities.get_or_init(|| vec![Capacity { threads: 1, pool_bytes: u64::MAX }; self.size()].into()).clone()
    }

    /// The first of the ranks that have the largest pool. What one node must hold as a whole goes there.
    pub fn roomiest(&self) -> usize {
        let capacities = self.capacities();
        (0..self.size()).rev().max_by_key(|&rank| capacities[rank].pool_bytes).expect("a team has a node")
    }

    /// Takes the capacity of each rank, before any is asked for.
    pub fn set_capacities(&self, capacities: Vec<Capacity>) {
        self.capacities.set(capacities.into()).expect("the capacities are set first");
    }

    /// Which node owns each hash. The shares are equal until they are [set](Team::set_shares).
    pub fn shares(&self) -> Arc<Shares> {
        self.shares.lock().clone()
    }

    /// Changes the shares. All nodes must do so between the same two steps, while no data has to be found by its hash.
    pub fn set_shares(&self, shares: &[u8]) {
        assert_eq!(shares.len(), self.size(), "every node has a share");
        *self.shares.lock() = Arc::new(Shares::new(shares));
    }

    /// For work of many rounds of which so many bytes are left on all nodes: the rank of a node that should finish it alone, if
    /// that is faster. All nodes get the same answer between two steps, and the nodes take turns.
    pub fn gatherer(&self, bytes: u64) -> Option<usize> {
        (bytes <= self.most_gathered_bytes.load(Relaxed) as u64).then(|| self.steps.begun() as usize % self.size())
    }

    /// Changes the limit of [`Team::gatherer`]. With it, a test makes a small input take the rounds of a large one.
    pub fn set_most_gathered_bytes(&self, bytes: usize) {
        self.most_gathered_bytes.store(bytes, Relaxed);
    }

    /// This node's pool of memory.
    pub fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    /// The nodes that this one has a connection to.
    pub fn peers(&self) -> impl ExactSizeIterator<Item = usize> {
        self.switch.ports.iter().map(|port| port.peer)
    }

    /// Whether the messages of a full exchange are not relayed. It is the same on all nodes.
    pub fn is_direct(&self) -> bool {
        !self.switch.grid.is_relayed()
    }

    /// Whether this node is one of the [watchers](crate::Grid::watchers) of another.
    pub fn watches(&self, rank: usize) -> bool {
        self.switch.grid.watchers(rank).any(|watcher| watcher == self.rank())
    }

    /// Where this team's traffic is counted.
    pub fn gauges(&self) -> &Gauges {
        &self.switch.gauges
    }

    /// Has `observer` called on the program's thread at the end of each step. A team has only one.
    pub fn observe_steps(&self, observer: impl Fn(Step) + Send + Sync + 'static) {
        assert!(self.steps.observer.set(Box::new(observer)).is_ok(), "a team has only one observer");
    }

    /// The time that this node has spent at barriers.
    pub fn time_at_barriers(&self) -> Duration {
        self.steps.time_at_barriers()
    }

    /// The time that it has spent elsewhere since the last call, or since the team's first step.
    pub fn take_busy_time(&self) -> Duration {
        self.steps.take_busy_time()
    }

    /// What has come from each of the [peers](Team::peers), with its rank. Any thread may ask.
    pub fn inflows(&self) -> impl Iterator<Item = (usize, Inflow)> {
        self.switch.ports.iter().map(|port| (port.peer, port.transit.inflow()))
    }

    /// A handle with which to stop this team.
    pub fn interrupter(&self) -> Interrupter {
        Interrupter(self.switch.clone())
    }

    /// Runs the tasks `0..count` on this node's threads. Each thread makes one `state` and passes it to all of its
    /// tasks. The states are returned at the end.
    pub fn for_each<S: Send>(
        &self,
        count: usize,
        state: impl Fn() -> S + Sync,
        task: impl Fn(&mut S, usize) -> Result<()> + Sync,
    ) -> Result<Vec<S>> {
        let states = Mutex::new(Vec::new());
        self.share_tasks(count, &|take_tasks| {
            let mut state = state();
            take_tasks(&mut |index| task(&mut state, index));
            states.lock().push(state);
        })?;
        Ok(states.into_inner())
    }

    /// Maps items on this node's threads, keeping their order.
    pub fn map<I: Send, T: Send>(&self, items: Vec<I>, task: impl Fn(I) -> Result<T> + Sync) -> Result<Vec<T>> {
        let slots: Vec<_> = items.into_iter().map(|item| Mutex::new((Some(item), None))).collect();
        self.share_tasks(slots.len(), &|take_tasks| {
            take_tasks(&mut |index| {
                let (item, value) = &mut *slots[index].lock();
                *value = Some(task(item.take().expect("each task runs once"))?);
                Ok(())
            })
        })?;
        Ok(slots.into_iter().map(|slot| slot.into_inner().1.expect("every task has run")).collect())
    }

    /// Runs `worker` on each thread, with a function that takes tasks until none is left or one has failed. This is not
    /// generic, so that it is compiled once and not for each of its hundreds of callers.
    fn share_tasks(&self, count: usize, worker: &(dyn Fn(&TakeTasks) + Sync)) -> Result<()> {
        let (next, failure) = (AtomicUsize::new(0), OnceLock::new());
        let take_tasks = |task: &mut dyn FnMut(usize) -> Result<()>| loop {
            let index = next.fetch_add(1, Relaxed);
            if index >= count || failure.get().is_some() {
                return;
            }
            match self.check().and_then(|()| task(index)) {
                Ok(()) => self.switch.gauges.count_task(),
                Err(error) => _ = failure.set(error),
            }
        };
        let work = || {
            let _within = self.enter_runtime();
            self.scheduler.take_thread_times();
            worker(&take_tasks);
            self.note_presence();
        };
        if thresh_pool::take_heap_exhausted() {
            self.scheduler.end_kept_threads();
            self.scheduler.run_together(self.threads.min(count), &work);
        } else {
            self.scheduler.run_on_kept_threads(self.threads.min(count), &work);
        }
        failure.into_inner().map_or(Ok(()), Err)
    }

    /// Fails if the team has been interrupted. Long computations call it now and then.
    pub fn check(&self) -> Result<()> {
        self.switch.interrupted.borrow().clone().map_or(Ok(()), Err)
    }

    /// Blocks the program until a future that depends on other nodes is done, or until the team is interrupted.
    pub fn wait<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let result = self.switch.gauges.while_waiting(|| self.wait_for_self(future));
        self.scheduler.carry_on();
        result
    }

    /// Like [`Team::wait`], but for a future that depends only on this node, such as a write to its disk. The time is
    /// not reported as waiting for others.
    pub fn wait_for_self<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let _within = self.enter_runtime();
        self.scheduler.block_on(async {
            tokio::select! {
                biased;
                value = future => Ok(value),
                cause = self.interruption() => Err(cause),
            }
        })
    }

    /// Resolves when the team is interrupted, with the first cause.
    pub async fn interruption(&self) -> Interrupted {
        let mut interrupted = self.switch.interrupted.subscribe();
        let cause = interrupted.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone());
        cause.expect("the switch outlives its team")
    }

    /// Starts a task beside the program, from any thread.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Enters the Tokio runtime on a thread that the program has started. The program's own thread is within it
    /// already, and must hold no such guard, since in a simulator it is a coroutine.
    fn enter_runtime(&self) -> Option<EnterGuard<'_>> {
        Handle::try_current().is_err().then(|| self.runtime.enter())
    }

    /// Like [`Team::wait`], for a future that is nearly always ready at once.
    #[inline]
    fn poll_or_wait<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let mut future = pin!(future);
        match future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(value) => Ok(value),
            Poll::Pending => self.wait(future),
        }
    }

    fn wait_at_barrier<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let is_observed = self.steps.observer.get().is_some();
        let processor_time = || if is_observed { self.scheduler.processor_time() } else { Duration::ZERO };
        let (start, used) = (Instant::now(), processor_time());
        self.mood.send_modify(|it| it.is_at_barrier = true);
        let result = self.wait(future);
        self.mood.send_modify(|it| it.is_at_barrier = false);
        self.steps.add_time_at_barrier(start.elapsed(), processor_time().saturating_sub(used));
        result
    }

    pub(crate) fn begin_step(&self) -> Result<u32> {
        self.check()?;
        self.finish_work_behind()?;
        Ok(self.steps.begin())
    }

    #[track_caller]
    pub(crate) fn end_step(&self, kind: &'static str) {
        self.switch.met.get_or_init(Instant::now);
        self.steps.end(kind, self.rank());
    }

    pub(crate) fn send_value(&self, peer: usize, step: u32, encoded: &[u8]) {
        let mut outgoing = Outgoing::new(step, Kind::Value, encoded.len());
        outgoing.frame.extend_from_slice(encoded);
        let port = &self.switch.ports[self.switch.port_of(peer)];
        // Nodes that relay share their cores with many others, so waking the link's task costs as much as the frame.
        if self.switch.grid.is_relayed() { port.write_or_send(outgoing, self.gauges()) } else { port.send(outgoing) }
    }

    pub(crate) fn receive_value(&self, peer: usize) -> Result<Vec<u8>> {
        let mut values = self.values[self.switch.port_of(peer)].lock();
        // A link's reader interrupts the team before it closes its channel, so `check` has the cause.
        self.wait_at_barrier(values.recv())?.ok_or_else(|| self.check().err().unwrap_or(Interrupted::Dissolved))
    }
}

pub(crate) fn decode<T: DeserializeOwned>(peer: usize, encoded: &[u8]) -> Result<T> {
    postcard::from_bytes(encoded).map_err(|error| Interrupted::Link { peer, cause: error.to_string() })
}
