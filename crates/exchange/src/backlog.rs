//! The tasks that one node has left in a [shared pass](crate::Team::share), and which of them it grants to a partner.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::presence::PresenceMeter;
use crate::{Interrupted, Interrupter, Presence};

/// A grant has at most so many tasks for each thread of its receiver, which may turn slow and cannot pass them on.
const MOST_TASKS_PER_THREAD: usize = 8;
/// But requests and answers queue behind the messages for a slow host, which would then give away little. So a grant may have that many
/// for each such time that the last answer has taken, up to so many times.
const LONG_WAIT: (Duration, f64) = (Duration::from_millis(50), 6.0);
/// The processor time that sending costs a host whose network runs through its own cores.
const MOST_TIME_TO_SEND_MIB: Duration = Duration::from_millis(5);
/// A node whose threads are slower than this beside a partner's is granted nothing.
const LEAST_PACE_TO_TAKE: f64 = 1.0 / 3.0;

/// A task of a shared pass.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    /// The number that its owner has given it.
    pub number: usize,
    /// If it has been taken over from a partner: its [input](Inputs), which is empty if the pass has none.
    pub input: Option<Bytes>,
    /// And then what it would have cost that partner, if that is known.
    worth: Option<Worth>,
}

/// About what one task costs its owner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Worth {
    /// The time of one thread at its present pace.
    elapsed: Duration,
    computing: Duration,
}

impl Task {
    /// The size of the inputs of some.
    pub fn input_bytes(tasks: &[Self]) -> usize {
        tasks.iter().flat_map(|it| &it.input).map(Bytes::len).sum()
    }

    /// Whether the tasks of a grant that has taken so long to come would have been done sooner by their owner. With small inputs they never
    /// would: the grant has then waited for a processor, and has hardly used one.
    pub(crate) fn is_sooner_done(tasks: &[Self], waited: Duration) -> bool {
        let Some(Worth { elapsed, computing }) = tasks.first().and_then(|it| it.worth) else { return false };
        let (count, bytes) = (tasks.len() as u32, Self::input_bytes(tasks));
        elapsed * count < waited && computing * count < MOST_TIME_TO_SEND_MIB.mul_f64(bytes as f64 / f64::from(1 << 20))
    }
}

/// Encodes the input of the task with some number. It may block.
type Pack = dyn Fn(usize) -> io::Result<Vec<u8>> + Send + Sync;

/// What a partner must be sent, to do one of this node's tasks.
pub struct Inputs {
    /// About the size of the input of each task, in their order.
    bytes: Vec<usize>,
    pack: Arc<Pack>,
}

impl Inputs {
    /// Takes about the size of each task's input, in their order, and a function that encodes the input of the task with some number.
    /// That is called on threads apart from the program's, and possibly after the pass has been interrupted.
    pub fn new(bytes: Vec<usize>, pack: impl Fn(usize) -> io::Result<Vec<u8>> + Send + Sync + 'static) -> Self {
        Self { bytes, pack: Arc::new(pack) }
    }

    /// The mean size. An input of over twice that size may not be able to move.
    pub(crate) fn usual_bytes(&self) -> usize {
        self.bytes.iter().sum::<usize>() / self.bytes.len().max(1)
    }

    /// The same, but this node's team is interrupted if one cannot be read.
    pub(crate) fn interrupting(self, team: Interrupter) -> Self {
        let (pack, stop) = (self.pack, move |error: &io::Error| team.interrupt(Interrupted::Local(error.to_string())));
        Self { pack: Arc::new(move |number| pack(number).inspect_err(&stop)), ..self }
    }

    /// The same, with sizes that no partner has room for.
    pub(crate) fn too_large(self) -> Self {
        Self { bytes: vec![usize::MAX; self.bytes.len()], ..self }
    }
}

/// A node's request for tasks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plea {
    /// The number of the pass among those of the team.
    pub pass: u64,
    /// The tasks that the node has yet to begin, and its threads.
    pub(crate) left: usize,
    pub(crate) threads: usize,
    pub(crate) presence: Presence,
    /// Its room for inputs.
    pub(crate) bytes: usize,
    /// How long the last answer from this node has taken.
    #[serde(default)]
    pub(crate) waited: Duration,
    /// The bytes a second at which the inputs of its last grant from this node have come.
    pub(crate) rate: Option<f64>,
    /// The only tasks that it can do, ascending.
    pub(crate) batches: Option<Arc<[usize]>>,
}

/// The tasks of one node in one pass that nobody has begun.
pub struct Backlog {
    /// The number of the pass among those of the team.
    pub pass: u64,
    threads: usize,
    /// The nodes that may be sent inputs at one time.
    partners: usize,
    pub(crate) presence: Arc<PresenceMeter>,
    began: Instant,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// Each task's number, and the size of its input.
    tasks: VecDeque<(usize, usize)>,
    /// How many the node has taken out for itself.
    taken: usize,
    pack: Option<Arc<Pack>>,
}

/// Tasks that have left a backlog, and must reach the partner that has asked.
#[derive(Default)]
pub struct Grant {
    numbers: Vec<usize>,
    worth: Option<Worth>,
    pack: Option<Arc<Pack>>,
}

impl Grant {
    /// Whether [`Self::into_tasks`] may block.
    pub fn has_inputs(&self) -> bool {
        self.pack.is_some() && !self.numbers.is_empty()
    }

    /// Adds the inputs.
    pub fn into_tasks(self) -> io::Result<Vec<Task>> {
        let input = |number| self.pack.as_ref().map_or(Ok(Vec::new()), |pack| pack(number));
        self.numbers
            .iter()
            .map(|&number| Ok(Task { number, input: Some(input(number)?.into()), worth: self.worth }))
            .collect()
    }
}

impl Backlog {
    pub(crate) fn new(pass: u64, threads: usize, numbers: Vec<usize>, inputs: Option<Inputs>) -> Self {
        let (bytes, pack) = inputs.map_or((vec![0; numbers.len()], None), |it| (it.bytes, Some(it.pack)));
        assert_eq!(bytes.len(), numbers.len(), "each task has an input");
        Self {
            pass,
            threads,
            partners: 0,
            presence: Arc::default(),
            began: Instant::now(),
            state: watch::Sender::new(State { tasks: numbers.into_iter().zip(bytes).collect(), taken: 0, pack }),
        }
    }

    /// The same for a node whose presence is measured, and which has so many partners.
    pub(crate) fn of(self, presence: &Arc<PresenceMeter>, partners: usize) -> Self {
        Self { presence: presence.clone(), partners, ..self }
    }

    /// Takes out the tasks that a partner is to do. A request of another pass gets none. Their inputs must be able to arrive before
    /// this node would have finished by itself.
    pub fn answer(&self, plea: &Plea) -> Grant {
        let mut grant = Grant::default();
        self.state.send_if_modified(|State { tasks, taken, pack }| {
            let most =
                if plea.pass == self.pass { self.surplus((*taken, tasks.len()), pack.is_some(), plea) } else { 0 };
            // The threads are still at their latest tasks.
            let done = taken.saturating_sub(self.threads);
            grant.worth = (done > 0).then(|| self.worth(done));
            let in_time = grant.worth.map_or(usize::MAX, |it| self.bytes_sent_during(it, tasks.len(), plea.rate));
            let (mut room, mut at) = (plea.bytes.min(in_time), tasks.len());
            while grant.numbers.len() < most && at > 0 {
                at -= 1;
                let (number, bytes) = tasks[at];
                if bytes <= room && plea.batches.as_ref().is_none_or(|held| held.binary_search(&number).is_ok()) {
                    room -= bytes;
                    grant.numbers.extend(tasks.remove(at).map(|it| it.0));
                }
            }
            grant.pack = pack.clone();
            !grant.numbers.is_empty()
        });
        grant
    }

    fn worth(&self, done: usize) -> Worth {
        let [of_late, usual] = self.presence.read_both().map(|it| f64::from(it.0.max(1)) / 100.0);
        let computing = self.began.elapsed().mul_f64(usual * self.threads as f64 / done as f64);
        Worth { elapsed: computing.div_f64(of_late), computing }
    }

    /// The bytes that a partner can be sent while this node does so many tasks. Until their `rate` is known, the network is taken to
    /// be costly, to serve all partners, and to be slowed by a spell as the tasks are.
    fn bytes_sent_during(&self, worth: Worth, tasks: usize, rate: Option<f64>) -> usize {
        if let Some(rate) = rate {
            return (rate * worth.elapsed.as_secs_f64() * tasks as f64 / self.threads as f64) as usize;
        }
        let mebibytes = worth.computing.div_duration_f64(MOST_TIME_TO_SEND_MIB) * tasks as f64 / self.threads as f64;
        ((mebibytes * f64::from(1 << 20)) as usize).checked_div(self.partners).unwrap_or(usize::MAX)
    }

    /// How many of the tasks that are `left` should go to a partner. That is two thirds of what would leave all threads of the two with as
    /// many, since other partners ask too. Sending inputs costs this node time, so it does that only if it is well behind.
    ///
    /// A node in a slow spell keeps next to nothing and is given nothing, since it needs its processors for what only it can receive.
    fn surplus(&self, (taken, left): (usize, usize), has_inputs: bool, plea: &Plea) -> usize {
        let presence = self.presence.read();
        let own_speed = self.threads as f64 * presence.pace_beside(plea.presence).powi(2);
        // A node that has not begun may be stuck, whatever its presence has been.
        let their_pace = if taken == 0 { 1.0 } else { plea.presence.pace_beside(presence) };
        let their_speed = if their_pace < LEAST_PACE_TO_TAKE { 0.0 } else { plea.threads as f64 * their_pace };
        let theirs = if has_inputs { plea.left * 5 / 4 + plea.threads / 2 } else { plea.left };
        let lead = left as f64 * their_speed - theirs as f64 * own_speed;
        let tasks = 2.0 * lead / (3.0 * (own_speed + their_speed));
        let usual_grants = plea.waited.div_duration_f64(LONG_WAIT.0).clamp(1.0, LONG_WAIT.1) as usize;
        (if plea.left == 0 { tasks.ceil() } else { tasks } as usize)
            .min(usual_grants * MOST_TASKS_PER_THREAD * plea.threads)
    }

    /// Takes out the next task for this node itself.
    pub(crate) fn take(&self) -> Option<Task> {
        let mut first = None;
        self.state.send_modify(|state| (first, state.taken) = (state.tasks.pop_front(), state.taken + 1));
        first.map(|(number, _)| Task { number, input: None, worth: None })
    }

    pub(crate) fn left(&self) -> usize {
        self.state.borrow().tasks.len()
    }

    /// Resolves once at most so many tasks are left.
    pub(crate) async fn shrunk_to(&self, most: usize) {
        drop(self.state.subscribe().wait_for(|state| state.tasks.len() <= most).await);
    }

    /// Grants nothing more, and lets go of the inputs.
    pub(crate) fn close(&self) {
        self.state.send_replace(State::default());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plea(left: usize, threads: usize) -> Plea {
        Plea {
            pass: 0,
            left,
            threads,
            presence: Presence(100),
            bytes: 10,
            waited: Duration::ZERO,
            rate: None,
            batches: None,
        }
    }

    #[test]
    fn a_partner_gets_a_third_of_the_lead_from_the_back_and_an_idle_one_the_last_task() {
        let backlog = Backlog::new(0, 1, Vec::from_iter(0..12), None);
        let even = Plea { batches: Some([0, 2, 4, 6, 8, 10].into()), ..plea(3, 1) };
        let pleas = [Plea { pass: 1, ..plea(0, 1) }, plea(10, 1), even, plea(0, 4), plea(0, 1), plea(0, 1), plea(0, 1)];
        let granted: [&[usize]; _] = [&[], &[], &[10, 8, 6], &[11, 9, 7, 5, 4], &[3, 2], &[1], &[0]];
        assert_eq!(pleas.map(|plea| backlog.answer(&plea).numbers), granted);
        assert!(backlog.take().is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn a_grant_is_worth_the_time_that_its_owner_has_needed_for_as_many_tasks() {
        let (backlog, milli) = (Backlog::new(0, 1, Vec::from_iter(0..20), None), Duration::from_millis(1));
        let grant = || backlog.answer(&plea(0, 1)).into_tasks().unwrap();
        assert!(!Task::is_sooner_done(&grant(), 99 * milli));
        (0..4).for_each(|_| drop(backlog.take()));
        tokio::time::advance(6 * milli).await;
        let mut three = grant();
        assert!(!Task::is_sooner_done(&three, 99 * milli));
        three[0].input = Some(vec![0; 2 << 20].into());
        assert_eq!([5, 7].map(|waited| Task::is_sooner_done(&three, waited * milli)), [false, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_input_moves_only_while_its_owner_has_enough_else_to_do() {
        let inputs = Inputs::new(vec![1 << 20; 12], |_| Ok(Vec::new()));
        let backlog = Backlog::new(0, 1, Vec::from_iter(0..12), Some(inputs)).of(&Arc::default(), 4);
        (0..2).for_each(|_| drop(backlog.take()));
        tokio::time::advance(MOST_TIME_TO_SEND_MIB).await;
        let grant = |rate| backlog.answer(&Plea { bytes: usize::MAX, rate, ..plea(0, 1) }).numbers.len();
        assert_eq!([(); 7].map(|()| grant(None)), [2, 2, 1, 1, 1, 0, 0]);
        assert_eq!([5e7, 1e8].map(|rate| grant(Some(rate))), [0, 1]);
    }

    #[test]
    fn a_partner_whose_answers_come_slowly_is_granted_more_at_once() {
        let backlog = Backlog::new(0, 1, Vec::from_iter(0..1000), None);
        let grant =
            |waited| backlog.answer(&Plea { waited: Duration::from_millis(waited), ..plea(0, 1) }).numbers.len();
        assert_eq!([0, 60, 160, 9000].map(grant), [8, 8, 24, 48]);
    }

    #[test]
    fn a_node_in_a_slow_spell_gives_tasks_to_one_that_has_more_and_takes_none() {
        let backlog = Backlog::new(0, 1, Vec::from_iter(0..20), None);
        let in_spell = Plea { presence: Presence(40), ..plea(0, 1) };
        assert_eq!(backlog.answer(&in_spell).numbers.len(), 7);
        backlog.take();
        assert!(backlog.answer(&in_spell).numbers.is_empty());
        assert!(backlog.answer(&plea(20, 1)).numbers.is_empty());
        backlog.presence.0.lock()[0] = [1.0, 0.6];
        assert_eq!(backlog.answer(&plea(20, 1)).numbers.len(), 7);
    }

    #[test]
    fn inputs_fit_in_the_room_of_the_partner() {
        let inputs = Inputs::new([[6; 10].as_slice(), &[11, 3]].concat(), |number| Ok(vec![number as u8]));
        let backlog = Backlog::new(0, 1, Vec::from_iter(0..12), Some(inputs));
        assert!(backlog.answer(&plea(8, 1)).numbers.is_empty());
        let tasks = backlog.answer(&plea(0, 1)).into_tasks().unwrap();
        assert_eq!(
            Vec::from_iter(tasks.iter().map(|it| (it.number, it.input.as_ref().unwrap()[0]))),
            [(11, 11), (9, 9)]
        );
    }
}
