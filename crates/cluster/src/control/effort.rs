//! Measures how hard this node is working, so that the leader does not blame it for work that any node would have to do.

use std::time::Duration;

use tokio::time::Instant;

use crate::protocol::messages::{Effort, heartbeat_interval};

/// A node's running totals at one moment.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub at: Instant,
    /// Whether it is doing work that a new epoch might repeat.
    pub is_assembling: bool,
    pub processor_time: Duration,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// Data comes in bursts, so a speed is an average over about this many seconds.
const SECONDS_AVERAGED: f32 = 1.0;

/// Turns running totals into rates.
#[derive(Default)]
pub(super) struct EffortMeter {
    last: Option<Reading>,
    sending: f32,
    receiving: f32,
    effort: Effort,
}

impl EffortMeter {
    /// Gives the effort since the last reading, or that before it if too little time has passed to tell.
    pub fn read(&mut self, now: Reading) -> Effort {
        let (last, effort) = (*self.last.get_or_insert(now), &mut self.effort);
        if now.at - last.at >= heartbeat_interval(0) / 2 {
            let seconds = (now.at - last.at).as_secs_f32();
            let weight = (seconds / SECONDS_AVERAGED).min(1.0);
            self.sending += weight * ((now.bytes_sent - last.bytes_sent) as f32 / seconds - self.sending);
            self.receiving += weight * ((now.bytes_received - last.bytes_received) as f32 / seconds - self.receiving);
            effort.cores = now.processor_time.saturating_sub(last.processor_time).as_secs_f32() / seconds;
            effort.speed = self.sending.max(self.receiving);
            // What is sent may only have reached a buffer, so it says nothing of what the network can carry.
            effort.best_speed = effort.best_speed.max(self.receiving);
            effort.worked += seconds
                * effort.cores.max(self.receiving / effort.best_speed.max(1.0)).min(1.0)
                * f32::from(now.is_assembling);
            self.last = Some(now);
        }
        *effort
    }
}
