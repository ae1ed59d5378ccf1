//! Measures how long something has been waited for.
//!
//! Time is counted tick by tick, and a stop of any length, as by Ctrl-Z, is one tick. So the time for which the waiter was
//! itself stopped does not count.

use std::pin::pin;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

pub(crate) struct Stopwatch {
    step: Duration,
    next_tick: Instant,
    counted: Duration,
}

impl Stopwatch {
    pub fn start(step: Duration) -> Self {
        Self { step, next_tick: Instant::now() + step, counted: Duration::ZERO }
    }

    /// Waits for the next tick, and gives the time that has been counted. It may be cancelled.
    pub async fn tick(&mut self) -> Duration {
        sleep_until(self.next_tick).await;
        (self.next_tick, self.counted) = (Instant::now() + self.step, self.counted + self.step);
        self.counted
    }

    /// Counts from zero again, since what is waited for has advanced.
    pub fn reset(&mut self) {
        self.counted = Duration::ZERO;
    }

    /// Lets it tick by itself for as long as its readings are wanted.
    pub fn run(mut self) -> watch::Receiver<Duration> {
        let (sender, readings) = watch::channel(self.counted);
        tokio::spawn(async move { while sender.send(self.tick().await).is_ok() {} });
        readings
    }
}

/// Waits for work that counts its `progress`, and gives `None` once that has stood still for the `limit`.
pub(crate) async fn unless_still<T>(
    limit: Duration,
    progress: impl Fn() -> u64,
    work: impl Future<Output = T>,
) -> Option<T> {
    let (mut work, mut stopwatch, mut seen) = (pin!(work), Stopwatch::start(Duration::from_secs(1)), progress());
    loop {
        let waited =
            tokio::select! { biased; done = &mut work => return Some(done), waited = stopwatch.tick() => waited };
        if std::mem::replace(&mut seen, progress()) != seen {
            stopwatch.reset();
        } else if waited >= limit {
            return None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_is_given_up_only_once_it_has_stood_still_for_the_limit() {
        let began = Instant::now();
        let progress = || began.elapsed().as_secs().min(100) / 5;
        assert_eq!(unless_still(Duration::from_secs(10), progress, pending::<()>()).await, None);
        assert_eq!(began.elapsed().as_secs(), 110);
    }
}
