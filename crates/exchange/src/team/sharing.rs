//! Passes over tasks in which a node that is ahead takes some over from partners that are behind.
//!
//! Each node works through its own [`Backlog`] from the front. Now and then it tells each partner how many tasks it has left, and is
//! granted some from the back of a longer backlog. It does those first, and so falls behind its other partners in turn. Thus the work of a
//! slow node spreads over the whole team, although each task can go to only a few nodes. A node in a slow spell gives away nearly all that it can. Each partner is asked
//! by itself, so that a slow answer delays no other. See `journal/shared-scans.md`.
//!
//! Sending the input of a task costs its owner time too. A partner whose inputs are large, and whose grant has taken longer to come than it would have taken
//! to do, is not asked again.
//!
//! # Invariants
//!
//! - A task leaves its owner's backlog once, for one of the owner's threads or for one grant, and is never granted on.
//! - A request that gets no answer interrupts the team, since its grant would never be done.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::RwLock;
use thresh_pool::{Priority, Reservation};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::Team;
use crate::backlog::{Backlog, Inputs, Plea, Task};
use crate::{Interrupter, Result};

/// With more partners than this, a node asks only when it has run out of tasks. There are then enough to share a slow one's work.
const MOST_PARTNERS_TO_LEVEL_WITH: usize = 4;
/// A grant may always have so many bytes of inputs, if the pool has a byte for so many of its own.
const GRANT_BYTES: usize = 16 << 20;
const POOL_PER_GRANT_BYTE: u64 = 256;

/// Who can do a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskKind {
    /// The nodes that hold the saved batch of reads with its number.
    OfBatch,
    /// Any node that is sent its input.
    Portable,
}

/// The answer of a partner that is under way.
pub type Answer = Pin<Box<dyn Future<Output = Result<Vec<Task>>> + Send>>;

/// Carries the requests for tasks. They cannot use the team's links, on which a node reads nothing of a step that it has not reached.
pub trait Broker: Send + Sync {
    /// Has partners' requests answered from this backlog, until the next is published.
    fn publish(&self, backlog: Arc<Backlog>);

    /// The ranks that are worth asking for some kind of task.
    fn partners(&self, kind: TaskKind) -> Vec<usize>;

    /// The numbers of the batches that this node holds, ascending.
    fn batches(&self) -> Arc<[usize]>;

    /// Has a partner [answer](Backlog::answer) a request.
    fn ask(&self, rank: usize, plea: Plea) -> Answer;
}

/// What a team keeps from one pass to the next.
#[derive(Default)]
pub(super) struct Sharing {
    broker: RwLock<Option<Arc<dyn Broker>>>,
    passes: AtomicU64,
    balance: AtomicU64,
}

/// One node's part in one pass. It must be [asked for tasks](Self::next) until none is left.
pub struct SharedTasks<'a> {
    team: &'a Team,
    backlog: Arc<Backlog>,
    granted: watch::Sender<Granted>,
    threads: usize,
    _askers: JoinSet<()>,
    _room: Option<Reservation>,
}

#[derive(Default)]
struct Granted {
    /// Each with the rank that has granted it.
    tasks: VecDeque<(usize, Task)>,
    /// The number of partners that may grant more.
    partners: usize,
}

impl Team {
    /// Lets this node's partners take over its tasks, and it theirs. Without a broker, each node does its own.
    pub fn set_broker(&self, broker: Arc<dyn Broker>) {
        *self.sharing.broker.write() = Some(broker);
    }

    /// Begins a pass in which this node has the tasks with some numbers, in that order. Each task of the team is done exactly once, by
    /// its owner or by a partner, which is then sent its part of the `inputs`. The whole team must call this, but it takes no step.
    pub fn share(&self, kind: TaskKind, own: Vec<usize>, inputs: Option<Inputs>) -> SharedTasks<'_> {
        let (pass, broker) = (self.sharing.passes.fetch_add(1, Relaxed), self.sharing.broker.read().clone());
        own.iter().for_each(|&number| _ = self.sharing.balance.fetch_add(mark(pass, number), Relaxed));
        let mut partners = broker.as_ref().map_or(Vec::new(), |it| it.partners(kind));
        let bytes = inputs.as_ref().map_or(0, |it| self.grant_bytes(it));
        // There must be room for a grant from each partner, and for one to each.
        let room = self.spare_room(2 * partners.len() * bytes);
        let inputs = inputs.map(|it| if room.is_some() { it.interrupting(self.interrupter()) } else { it.too_large() });
        partners.retain(|_| room.is_some());
        let threads = if partners.is_empty() { own.len() } else { usize::MAX }.min(self.threads);
        let backlog = Arc::new(Backlog::new(pass, self.threads, own, inputs).of(&self.presence, partners.len()));
        let granted = watch::Sender::new(Granted { partners: partners.len(), ..Granted::default() });

        let mut askers = JoinSet::new();
        if let Some(broker) = broker {
            broker.publish(backlog.clone());
            let batches = (kind == TaskKind::OfBatch).then(|| broker.batches());
            let plea = Plea {
                pass,
                left: 0,
                threads: self.threads,
                presence: self.presence(),
                bytes,
                waited: Duration::ZERO,
                rate: None,
                batches,
            };
            let levels = partners.len() <= MOST_PARTNERS_TO_LEVEL_WITH;
            for rank in partners {
                let (broker, backlog, granted) = (broker.clone(), backlog.clone(), granted.clone());
                let asker = Asker { broker, backlog, granted, rank, levels };
                askers.spawn_on(asker.run(plea.clone(), self.interrupter()), &self.runtime);
            }
        }
        SharedTasks { team: self, backlog, granted, threads, _askers: askers, _room: room }
    }

    /// Like [`Self::share`], for tasks that no other node can do. The other nodes need not call it.
    pub fn keep(&self, own: Vec<usize>) -> SharedTasks<'_> {
        own.iter().for_each(|&number| _ = self.sharing.balance.fetch_add(mark(u64::MAX, number), Relaxed));
        let (threads, backlog) = (own.len().min(self.threads), Arc::new(Backlog::new(u64::MAX, 1, own, None)));
        SharedTasks { team: self, backlog, granted: <_>::default(), threads, _askers: JoinSet::new(), _room: None }
    }

    /// The most batches that this node can come to do in a pass to which it brings so many of its `own`.
    pub fn most_batches(&self, own: usize) -> usize {
        let broker = self.sharing.broker.read();
        broker.iter().find(|it| !it.partners(TaskKind::OfBatch).is_empty()).map_or(own, |it| it.batches().len())
    }

    /// A checksum of the tasks that this node has brought to all passes so far, less those that it has done. After the passes, the
    /// wrapping sum over the team is zero.
    pub fn task_balance(&self) -> u64 {
        self.sharing.balance.load(Relaxed)
    }

    fn grant_bytes(&self, inputs: &Inputs) -> usize {
        GRANT_BYTES.min((self.pool.limit() / POOL_PER_GRANT_BYTE) as usize).max(2 * inputs.usual_bytes())
    }

    /// Reserves memory only if nothing has to be spilled for it.
    fn spare_room(&self, bytes: usize) -> Option<Reservation> {
        let is_spare = bytes == 0 || self.pool.reserved_bytes() + bytes as u64 <= self.pool.limit() / 8 * 7;
        is_spare.then(|| self.pool.try_reserve(bytes, Priority::Working))?
    }
}

/// Stands for one task in [`Team::task_balance`].
fn mark(pass: u64, number: usize) -> u64 {
    let hash = (pass << 40 ^ (number as u64 + 1)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    hash ^ hash >> 32
}

impl SharedTasks<'_> {
    /// Gives the calling thread a task, for which it may have to wait. Gives none once no more are to be had.
    pub fn next(&self) -> Result<Option<Task>> {
        self.team.note_presence();
        loop {
            self.team.check()?;
            let (mut task, mut is_last_look) = (None, false);
            self.granted.send_if_modified(|granted| {
                (task, is_last_look) = (granted.tasks.pop_front().map(|it| it.1), granted.partners == 0);
                task.is_some()
            });
            let task = task.or_else(|| self.backlog.take());
            if let Some(task) = &task {
                self.team.sharing.balance.fetch_sub(mark(self.backlog.pass, task.number), Relaxed);
                self.team.gauges().count_task();
            }
            if task.is_some() || is_last_look {
                return Ok(task);
            }
            let mut changes = self.granted.subscribe();
            let is_news = |it: &Granted| !it.tasks.is_empty() || it.partners == 0;
            self.team.wait(async { drop(changes.wait_for(is_news).await) })?;
        }
    }

    /// The most threads that it can keep busy.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Has the calling thread do tasks until no more are to be had.
    pub fn work_off(&self, mut task: impl FnMut(Task) -> Result<()>) -> Result<()> {
        while let Some(next) = self.next()? {
            // The other threads must stop too.
            task(next).inspect_err(|cause| self.team.interrupter().interrupt(cause.clone()))?;
        }
        Ok(())
    }

    /// Does all tasks as [`Team::for_each`] does.
    pub fn for_each<S: Send>(
        self,
        state: impl Fn() -> S + Sync,
        task: impl Fn(&mut S, Task) -> Result<()> + Sync,
    ) -> Result<Vec<S>> {
        let states = self.team.map(vec![(); self.threads], |()| {
            let mut own = None;
            self.work_off(|next| task(own.get_or_insert_with(&state), next)).map(|()| own)
        })?;
        Ok(states.into_iter().flatten().collect())
    }
}

impl Drop for SharedTasks<'_> {
    fn drop(&mut self) {
        self.backlog.close();
    }
}

/// Asks one partner for tasks throughout one pass.
struct Asker {
    broker: Arc<dyn Broker>,
    backlog: Arc<Backlog>,
    granted: watch::Sender<Granted>,
    rank: usize,
    /// Whether it asks before this node has run out of tasks.
    levels: bool,
}

impl Asker {
    async fn run(self, plea: Plea, team: Interrupter) {
        match self.ask_until_refused(&plea).await {
            Ok(was_refused) => {
                self.granted.send_modify(|it| it.partners -= 1);
                if !was_refused {
                    // A partner keeps its last grant until the next request, in case the answer has been lost. This one asks for nothing.
                    drop(self.broker.ask(self.rank, Plea { threads: 0, ..plea }).await);
                }
            }
            Err(cause) => team.interrupt(cause),
        }
    }

    /// Gives `false` if it has stopped sooner, because the inputs came too slowly.
    async fn ask_until_refused(&self, plea: &Plea) -> Result<bool> {
        // The first request comes after an eighth, so that a partner in a slow spell is relieved soon.
        let (mut own_at_refusal, mut waited, mut rate) = (Some(self.backlog.left() * 7 / 6), Duration::ZERO, None);
        loop {
            if let Some(own) = own_at_refusal {
                self.backlog.shrunk_to(if self.levels { own * 3 / 4 } else { 0 }).await;
            }
            // Inputs wait for a thread in the room of one grant. Without any, the next grant comes while the last is being finished.
            let stock = if plea.bytes == 0 { plea.threads } else { 0 };
            let is_low = |it: &Granted| it.tasks.iter().filter(|it| it.0 == self.rank).count() <= stock;
            drop(self.granted.subscribe().wait_for(is_low).await);
            let own = self.backlog.left();
            let left = own + self.granted.borrow().tasks.len();
            let asked = Instant::now();
            let tasks = self
                .broker
                .ask(self.rank, Plea { left, presence: self.backlog.presence.read(), waited, rate, ..plea.clone() })
                .await?;
            waited = asked.elapsed();
            if let bytes @ 1.. = Task::input_bytes(&tasks) {
                rate = Some(bytes as f64 / waited.as_secs_f64());
            }
            let is_wasteful = plea.bytes > 0 && Task::is_sooner_done(&tasks, waited);
            tracing::trace!(from = self.rank, left, granted = tasks.len(), ?waited, is_wasteful);
            own_at_refusal = tasks.is_empty().then_some(own);
            match (tasks.is_empty(), left, own) {
                (true, 0, _) => return Ok(true),
                (true, _, 0) => drop(self.granted.subscribe().wait_for(|it| it.tasks.is_empty()).await),
                _ => self.granted.send_modify(|it| it.tasks.extend(tasks.into_iter().map(|task| (self.rank, task)))),
            }
            if is_wasteful {
                return Ok(false);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const NODES: usize = 6;
    const OWN: usize = 60;

    /// Each node holds its own tasks, the even ones of the node before it and the odd ones of the next.
    struct Ring(usize, Arc<[watch::Sender<Option<Arc<Backlog>>>; NODES]>);

    impl Broker for Ring {
        fn publish(&self, backlog: Arc<Backlog>) {
            self.1[self.0].send_replace(Some(backlog));
        }

        fn partners(&self, _: TaskKind) -> Vec<usize> {
            vec![(self.0 + 1) % NODES, (self.0 + NODES - 1) % NODES]
        }

        fn batches(&self) -> Arc<[usize]> {
            let holders = |task: usize| [task / OWN, (task / OWN + [1, NODES - 1][task % 2]) % NODES];
            (0..NODES * OWN).filter(|&task| holders(task).contains(&self.0)).collect()
        }

        fn ask(&self, rank: usize, plea: Plea) -> Answer {
            let mut backlog = self.1[rank].subscribe();
            Box::pin(async move {
                let backlog = backlog.wait_for(Option::is_some).await.unwrap().clone().unwrap();
                Ok(backlog.answer(&plea).into_tasks()?)
            })
        }
    }

    #[test]
    fn the_partners_of_a_stuck_node_do_its_tasks_once_each_and_with_their_inputs() {
        let (backlogs, done) = (Arc::default(), Mutex::new(Vec::new()));
        let balances = Team::run_in_memory(NODES, 2, |team| {
            let (rank, ring) = (team.rank(), Arc::new(Ring(team.rank(), Arc::clone(&backlogs))));
            team.set_broker(ring.clone());
            let inputs = Inputs::new(vec![8; OWN], |task| Ok(task.to_le_bytes().into()));
            let tasks = team.share(TaskKind::OfBatch, Vec::from_iter(rank * OWN..(rank + 1) * OWN), Some(inputs));
            if rank == 0 {
                team.wait(tasks.backlog.shrunk_to(1)).unwrap();
            }
            let work = |(): &mut (), Task { number, input, .. }| {
                assert!(ring.batches().contains(&number));
                assert_eq!(input, (number / OWN != rank).then(|| Vec::from(number.to_le_bytes()).into()));
                done.lock().push(number);
                Ok(())
            };
            tasks.for_each(|| (), work).map(|_| team.task_balance()).unwrap()
        });
        let mut done = done.into_inner();
        done.sort_unstable();
        assert!(done.into_iter().eq(0..NODES * OWN));
        assert!(balances[0] != 0 && balances.into_iter().fold(0, u64::wrapping_add) == 0);
    }
}
