//! Numbers the collective steps of a team, and logs each of them at the level `trace`.
//!
//! All nodes take the same steps, so the lines with one number show which node kept the others waiting, and whether it
//! was computing or sending. A line covers all the time since the step before. `bench/run steps` makes a table of them.

use std::panic::Location;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Gauges, Scheduler};

/// A node's running totals at one moment.
#[derive(Clone, Copy)]
struct Totals {
    time: Instant,
    at_barriers: Duration,
    processor: Duration,
    sent: u64,
    received: u64,
}

/// The steps that one node has taken in one team.
#[derive(Default)]
pub(crate) struct Steps {
    begun: AtomicU32,
    barrier_nanos: AtomicU64,
    after_last: Mutex<Option<Totals>>,
    /// When the busy time was last taken, or else the first step began, and the time at barriers until then.
    busy_since: Mutex<Option<(Instant, Duration)>>,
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

    pub fn add_time_at_barrier(&self, time: Duration) {
        self.barrier_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    pub fn time_at_barriers(&self) -> Duration {
        Duration::from_nanos(self.barrier_nanos.load(Relaxed))
    }

    pub fn take_busy_time(&self) -> Duration {
        let now = (Instant::now(), self.time_at_barriers());
        let before = self.busy_since.lock().replace(now).unwrap_or(now);
        (now.0 - before.0).saturating_sub(now.1 - before.1)
    }

    /// Logs the step that has just ended, with the place in the program that asked for it.
    #[track_caller]
    pub fn end(&self, kind: &str, rank: usize, gauges: &Gauges, scheduler: &dyn Scheduler) {
        if !tracing::enabled!(tracing::Level::TRACE) {
            return;
        }
        let now = Totals {
            time: Instant::now(),
            at_barriers: self.time_at_barriers(),
            processor: scheduler.processor_time(),
            sent: gauges.sent().1,
            received: gauges.received(),
        };
        let before = self.after_last.lock().replace(now).unwrap_or(now);
        let place = Location::caller();
        tracing::trace!(
            step = self.begun(),
            rank,
            kind = %kind,
            place = %format_args!("{}:{}", place.file(), place.line()),
            wall_us = (now.time - before.time).as_micros(),
            waiting_us = (now.at_barriers - before.at_barriers).as_micros(),
            cpu_us = (now.processor - before.processor).as_micros(),
            sent = now.sent - before.sent,
            received = now.received - before.received,
        );
    }
}
