//! What a node notes as the job goes, for the record of the run.

use std::time::Duration;

use thresh_report::{NodeLoad, PhaseTime};
use tokio::time::Instant;

use crate::protocol::messages::Phase;

pub(crate) struct RunStats {
    pub started: Instant,
    pub phases: Vec<PhaseTime>,
    /// The epoch of the last phase, and the time that its team had by then spent at barriers.
    waited: (u64, Duration),
    pub load: NodeLoad,
}

impl RunStats {
    pub fn new() -> Self {
        Self { started: Instant::now(), phases: Vec::new(), waited: (0, Duration::ZERO), load: NodeLoad::default() }
    }

    pub fn enter(&mut self, k: usize, phase: Phase, epoch: u64, waited: Duration) {
        let start_seconds = self.end_phase(epoch, waited);
        self.phases.push(PhaseTime { phase: phase.to_string(), k, start_seconds, seconds: 0.0 });
    }

    /// Gives the time since the start.
    pub fn end_phase(&mut self, epoch: u64, waited: Duration) -> f64 {
        let now = self.started.elapsed().as_secs_f64();
        let (last_epoch, waited_before) = std::mem::replace(&mut self.waited, (epoch, waited));
        if let Some(last) = self.phases.last_mut() {
            last.seconds = now - last.start_seconds;
            if last_epoch == epoch {
                let busy = last.seconds - (waited - waited_before).as_secs_f64();
                *self.load.busy_seconds.entry(last.phase.clone()).or_default() += busy.max(0.0);
            }
        }
        now
    }
}
