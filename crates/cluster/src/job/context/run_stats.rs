//! What a node notes as the job goes, for the record of the run.

use std::time::Duration;

use thresh_report::{ConnectionEvent, NodeLoad, PhaseTime};
use tokio::time::Instant;

use super::StepLog;
use crate::protocol::messages::Phase;

/// A node records only its first so many troubles with connections.
const MOST_CONNECTION_EVENTS: usize = 8;

/// Running totals of what a node has used. A phase has used the difference between those at its two ends.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub epoch: u64,
    /// The time spent at the barriers of that epoch.
    pub waited: Duration,
    pub sent_bytes: u64,
    pub cpu: Duration,
}

pub(crate) struct RunStats {
    pub started: Instant,
    pub phases: Vec<PhaseTime>,
    /// The totals when the last phase began.
    before: Usage,
    pub load: NodeLoad,
    pub steps: StepLog,
}

impl RunStats {
    pub fn new(steps: StepLog) -> Self {
        Self { started: Instant::now(), phases: Vec::new(), before: Usage::default(), load: NodeLoad::default(), steps }
    }

    pub fn enter(&mut self, k: usize, phase: Phase, usage: Usage) {
        self.steps.enter(phase);
        let start_seconds = self.end_phase(usage);
        self.phases.push(PhaseTime { phase: phase.to_string(), k, start_seconds, seconds: 0.0 });
    }

    pub fn note_connection(&mut self, node: usize, what: String) {
        if self.load.connection_events.len() < MOST_CONNECTION_EVENTS {
            let at_seconds = self.started.elapsed().as_secs_f64();
            self.load.connection_events.push(ConnectionEvent { at_seconds, node, what });
        }
    }

    /// Gives the time since the start.
    pub fn end_phase(&mut self, usage: Usage) -> f64 {
        let now = self.started.elapsed().as_secs_f64();
        let before = std::mem::replace(&mut self.before, usage);
        let phase = self.phases.last().map_or_else(|| Phase::START.to_string(), |last| last.phase.clone());
        *self.load.sent_bytes.entry(phase.clone()).or_default() += usage.sent_bytes - before.sent_bytes;
        *self.load.phase_cpu_seconds.entry(phase.clone()).or_default() +=
            usage.cpu.saturating_sub(before.cpu).as_secs_f64();
        if let Some(last) = self.phases.last_mut() {
            last.seconds = now - last.start_seconds;
            if before.epoch == usage.epoch {
                let busy = last.seconds - (usage.waited - before.waited).as_secs_f64();
                *self.load.busy_seconds.entry(phase).or_default() += busy.max(0.0);
            }
        }
        now
    }
}

/// This process's processor time and peak resident memory.
pub(crate) fn resources_used() -> (Duration, u64) {
    // SAFETY: all zeros is a valid `rusage`, and `getrusage` writes nothing but the one that it is given.
    let usage = unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    let time = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
    (
        time(usage.ru_utime) + time(usage.ru_stime),
        own_peak_kibibytes().unwrap_or(u64::MAX).min(usage.ru_maxrss as u64) * 1024,
    )
}

/// The peak resident memory of this process alone. `getrusage` would give its parent's, if that is higher.
fn own_peak_kibibytes() -> Option<u64> {
    let status = thresh_files::read_text("/proc/self/status").ok()?;
    status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()
}
