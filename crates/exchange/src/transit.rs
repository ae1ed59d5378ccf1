//! Measures for how long the frames of one link are on their way, so that the caller can find a host with a slow network.
//!
//! The nodes' clocks differ by an unknown offset. Each frame therefore carries the time at which it was written, by the
//! sender's clock, and the least *apparent* delay that the sender has seen in the other direction. The offset adds to
//! one direction's apparent delay what it takes from the other's, so half of their difference is the offset, as in NTP.
//!
//! A frame counts only while the reader is ready for it. So a link is not busy because its sender is late, or has run
//! ahead, and frames that travel together count once.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::task::{Context, Wake, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::coop::has_budget_remaining;
use tokio::time::Instant;

use crate::frame::Stamp;

/// Clocks drift apart by less than one part in this many, so the least delay is allowed to grow at that rate.
const DRIFT: u32 = 1000;

/// What has come over the link from one peer since the team was formed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inflow {
    /// The time for which frames other than pings were on their way.
    pub busy: Duration,
    /// The same for pings.
    pub pinging: Duration,
    /// The rest of all frames' ways, for which the reader was not ready for them.
    pub queued: Duration,
    /// Half of the quickest round trip.
    pub latency: Option<Duration>,
    /// The bytes that have arrived.
    pub bytes: u64,
    /// The frames that have arrived.
    pub frames: u64,
    /// For how long the reader has now been waiting without getting a byte. It is zero while the reader only waits for its thread.
    pub silence: Duration,
}

impl Inflow {
    /// The times for which all frames were on their way, added up.
    pub fn ways(&self) -> Duration {
        self.busy + self.pinging + self.queued
    }
}

pub(crate) struct Transit {
    began: Instant,
    state: Mutex<State>,
    bell: Arc<Bell>,
}

/// Wakes a link's reader, and remembers that until the reader has run.
///
/// One thread may read hundreds of links into a sink that waits for a disk. A reader's turn can then be seconds away.
struct Bell {
    has_rung: AtomicBool,
    reader: Mutex<Waker>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.has_rung.store(true, SeqCst);
        self.reader.lock().wake_by_ref();
    }
}

#[derive(Default)]
struct State {
    inflow: Inflow,
    listening_since: Option<Instant>,
    /// The least apparent delay in microseconds, and when it was seen.
    least: Option<(i32, Instant)>,
    /// See [`Stamp::received`].
    received: u32,
    /// When the peer last answered over another connection.
    sign_of_life: Option<Instant>,
}

impl State {
    fn least(&self, now: Instant) -> Option<i32> {
        self.least.map(|(delay, seen)| delay.wrapping_add(((now - seen) / DRIFT).as_micros() as i32))
    }
}

impl Default for Transit {
    fn default() -> Self {
        let bell = Arc::new(Bell { has_rung: false.into(), reader: Waker::noop().clone().into() });
        Self { began: Instant::now(), state: Mutex::default(), bell }
    }
}

impl Transit {
    /// The clock wraps round after an hour, which no difference of two readings notices.
    fn clock(&self, now: Instant) -> i32 {
        (now - self.began).as_micros() as i32
    }

    /// For a frame that is written now.
    pub fn stamp(&self) -> Stamp {
        let (now, state) = (Instant::now(), self.state.lock());
        Stamp { written: self.clock(now), least_delay: state.least(now), received: state.received }
    }

    pub fn set_received(&self, frames: u32) {
        self.state.lock().received = frames;
    }

    pub fn received(&self) -> u32 {
        self.state.lock().received
    }

    pub fn note_sign_of_life(&self) {
        self.state.lock().sign_of_life = Some(Instant::now());
    }

    pub fn has_sign_of_life(&self, within: Duration) -> bool {
        self.state.lock().sign_of_life.is_some_and(|time| time.elapsed() < within)
    }

    pub fn inflow(&self) -> Inflow {
        let state = self.state.lock();
        let since = state.listening_since.filter(|_| !self.bell.has_rung.load(SeqCst));
        Inflow { silence: since.map_or(Duration::ZERO, |since| since.elapsed()), ..state.inflow }
    }

    /// Runs a read of the link, so that the wait for the reader's thread is not taken for silence.
    pub async fn attend<T>(&self, read: impl Future<Output = T>) -> T {
        let (mut read, bell) = (pin!(read), Waker::from(self.bell.clone()));
        poll_fn(|context| {
            self.bell.reader.lock().clone_from(context.waker());
            self.bell.has_rung.store(false, SeqCst);
            let polled = read.as_mut().poll(&mut Context::from_waker(&bell));
            // Tokio may put off the wake of a task that has used up its turn.
            self.bell.has_rung.fetch_or(polled.is_pending() && !has_budget_remaining(), SeqCst);
            polled
        })
        .await
    }

    pub fn listen(&self) {
        self.state.lock().listening_since = Some(Instant::now());
    }

    /// Ends the listening. If these bytes continue a frame, they have been on their way all that time.
    pub fn hear(&self, bytes: usize, is_within_frame: bool) {
        let mut state = self.state.lock();
        let since = state.listening_since.take().filter(|_| is_within_frame);
        state.inflow.busy += since.map_or(Duration::ZERO, |since| since.elapsed());
        state.inflow.bytes += bytes as u64;
    }

    /// Counts the way of a frame whose first bytes have `arrived`, but no more of it than the reader was `ready` for.
    pub fn arrive(&self, stamp: Stamp, arrived: Instant, ready: Duration, is_ping: bool) {
        let (mut state, apparent) = (self.state.lock(), self.clock(arrived).wrapping_sub(stamp.written));
        let least = state.least(arrived).map_or(apparent, |least| least.min(apparent));
        state.least = Some((least, arrived));
        state.inflow.frames += 1;
        let offset = stamp.least_delay.map_or(least.into(), |back| (i64::from(least) - i64::from(back)) / 2);
        let way = |apparent: i32| Duration::from_micros((i64::from(apparent) - offset).max(0) as u64);
        state.inflow.latency = stamp.least_delay.map(|_| way(least));
        state.inflow.queued += way(apparent).saturating_sub(ready);
        let total = if is_ping { &mut state.inflow.pinging } else { &mut state.inflow.busy };
        *total += way(apparent).min(ready);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_frame_counts_for_its_true_delay_whatever_the_clocks_show_and_only_while_it_is_awaited() {
        let near = Transit::default();
        advance(Duration::from_secs(3000)).await;
        let far = Transit::default();
        let send = async |from: &Transit, to: &Transit, delay, ready| {
            let (stamp, before) = (from.stamp(), to.inflow().busy);
            advance(Duration::from_millis(delay)).await;
            to.arrive(stamp, Instant::now(), Duration::from_millis(ready), false);
            ((to.inflow().busy - before).as_secs_f64() * 1e3).round()
        };
        send(&far, &near, 30, 1000).await;
        assert_eq!(send(&near, &far, 30, 1000).await, 30.0);
        assert_eq!(send(&far, &near, 230, 1000).await, 230.0);
        assert_eq!(send(&far, &near, 230, 5).await, 5.0);
        let Inflow { queued, latency, .. } = near.inflow();
        assert_eq!([queued, latency.unwrap()].map(|it| (it.as_secs_f64() * 1e3).round()), [225.0, 30.0]);
    }
}
