//! Numbers the collective steps of a team, adds up the time at their barriers, and tells an observer of each.

use std::panic::Location;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A step that has just ended on this node. All nodes of a team take the same steps.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// The team's first step is 1.
    pub number: u32,
    /// `reduce`, `gather`, `scan`, or the [`Volume`](crate::Volume) of an exchange.
    pub kind: &'static str,
    /// Where the program has asked for it.
    pub place: &'static Location<'static>,
    /// For how long this node has waited at its barrier.
    pub waited: Duration,
    /// The processor time that it has used meanwhile, mostly to take messages.
    pub used_waiting: Duration,
}

pub(crate) type Observer = Box<dyn Fn(Step) + Send + Sync>;

/// The steps that one node has taken in one team.
#[derive(Default)]
pub(crate) struct Steps {
    begun: AtomicU32,
    barrier_nanos: AtomicU64,
    /// [`Step::waited`] and [`Step::used_waiting`] of the present step.
    waiting: Mutex<(Duration, Duration)>,
    /// When the busy time was last taken, or else the first step began, and the time at barriers until then.
    busy_since: Mutex<Option<(Instant, Duration)>>,
    pub observer: OnceLock<Observer>,
}

impl Steps {
    /// Gives the number of the next step. The first is 1.
    pub fn begin(&self) -> u32 {
        self.busy_since.lock().get_or_insert_with(|| (Instant::now(), Duration::ZERO));
        self.begun.fetch_add(1, Relaxed) + 1
    }

    /// The number of the latest step.
    pub fn begun(&self) -> u32 {
        self.begun.load(Relaxed)
    }

    pub fn add_time_at_barrier(&self, time: Duration, processor_time: Duration) {
        self.barrier_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
        let mut waiting = self.waiting.lock();
        *waiting = (waiting.0 + time, waiting.1 + processor_time);
    }

    pub fn time_at_barriers(&self) -> Duration {
        Duration::from_nanos(self.barrier_nanos.load(Relaxed))
    }

    pub fn take_busy_time(&self) -> Duration {
        let now = (Instant::now(), self.time_at_barriers());
        let before = self.busy_since.lock().replace(now).unwrap_or(now);
        (now.0 - before.0).saturating_sub(now.1 - before.1)
    }

    /// Tells of the step that has just ended, with the place in the program that asked for it.
    #[track_caller]
    pub fn end(&self, kind: &'static str, rank: usize) {
        let (number, place) = (self.begun(), Location::caller());
        let (waited, used_waiting) = std::mem::take(&mut *self.waiting.lock());
        tracing::trace!(step = number, rank, kind = %kind, place = %place, waiting_us = waited.as_micros());
        if let Some(observer) = self.observer.get() {
            observer(Step { number, kind, place, waited, used_waiting });
        }
    }
}
