//! Times the files that a member is reading from their start, since a new team would have to do that again.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

/// The files that one member has begun and not finished. A file is given by its source's index.
pub(super) struct Unfinished<'a> {
    processor_time: &'a (dyn Fn() -> Duration + Sync),
    /// Is told how long the slowest of them would take to get as far again.
    report: &'a (dyn Fn(Duration) + Sync),
    times: Mutex<BTreeMap<usize, Duration>>,
}

/// One of them, until this is dropped.
pub(super) struct Begun<'a> {
    files: &'a Unfinished<'a>,
    source: usize,
    began: Instant,
    processor_time_before: Duration,
    saves: Mutex<Saves>,
}

/// The time for which any thread has been saving a batch.
#[derive(Default)]
struct Saves {
    under_way: usize,
    time: Duration,
    counted_to: Duration,
}

impl Saves {
    fn count_to(&mut self, now: Duration) {
        if self.under_way > 0 {
            self.time += now - self.counted_to;
        }
        self.counted_to = now;
    }
}

impl<'a> Unfinished<'a> {
    pub fn new(processor_time: &'a (dyn Fn() -> Duration + Sync), report: &'a (dyn Fn(Duration) + Sync)) -> Self {
        Self { processor_time, report, times: Mutex::default() }
    }

    pub fn begin(&self, source: usize) -> Begun<'_> {
        let (began, processor_time_before) = (Instant::now(), (self.processor_time)());
        Begun { files: self, source, began, processor_time_before, saves: Mutex::default() }
    }

    fn set(&self, source: usize, time: Duration) {
        let mut times = self.times.lock();
        times.insert(source, time);
        times.retain(|_, time| !time.is_zero());
        (self.report)(times.values().copied().max().unwrap_or_default());
    }
}

impl Begun<'_> {
    /// Calls `save` for one batch. That would not be repeated, and nor would the time for which the process has not run.
    pub fn saving<T>(&self, save: impl FnOnce() -> T) -> T {
        self.saves_until_now().under_way += 1;
        let saved = save();
        let mut saves = self.saves_until_now();
        saves.under_way -= 1;
        let computed = (self.files.processor_time)().saturating_sub(self.processor_time_before);
        self.files.set(self.source, (saves.counted_to - saves.time).min(computed));
        saved
    }

    fn saves_until_now(&self) -> MutexGuard<'_, Saves> {
        let mut saves = self.saves.lock();
        saves.count_to(self.began.elapsed());
        saves
    }
}

impl Drop for Begun<'_> {
    fn drop(&mut self) {
        self.files.set(self.source, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_the_computing_for_the_slowest_unfinished_file_counts() {
        let (computed, reported) = (Mutex::new(Duration::ZERO), Mutex::new(0));
        let pass = |seconds, cores| {
            *computed.lock() += Duration::from_secs(seconds * cores);
            tokio::time::advance(Duration::from_secs(seconds)).now_or_never();
        };
        let (processor_time, report) = (|| *computed.lock(), |time: Duration| *reported.lock() = time.as_secs());
        let files = Unfinished::new(&processor_time, &report);
        let first = files.begin(0);
        pass(10, 4);
        first.saving(|| pass(100, 4));
        assert_eq!(*reported.lock(), 10);
        first.saving(|| first.saving(|| pass(100, 4)));
        assert_eq!(*reported.lock(), 10, "saves that overlap count once");

        let second = files.begin(1);
        pass(3, 1);
        pass(100, 0);
        second.saving(|| ());
        assert_eq!(*reported.lock(), 10);
        drop(first);
        assert_eq!(*reported.lock(), 3);
        drop(second);
        assert_eq!(*reported.lock(), 0);
    }
}
