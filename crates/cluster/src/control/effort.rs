//! Measures how hard this node is working, so that the leader does not blame it for work that any node would have to do.

use std::time::Duration;

use tokio::time::Instant;

use crate::protocol::messages::{Effort, heartbeat_interval};

/// A node's running totals at one moment.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub at: Instant,
    pub processor_time: Duration,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

/// Turns running totals into rates.
#[derive(Default)]
pub(super) struct EffortMeter {
    last: Option<Reading>,
    effort: Effort,
}

impl EffortMeter {
    /// Gives the effort since the last reading, or that before it if too little time has passed to tell.
    pub fn read(&mut self, now: Reading) -> Effort {
        let last = *self.last.get_or_insert(now);
        if now.at - last.at >= heartbeat_interval(0) / 2 {
            let rate = |amount: f32| amount / (now.at - last.at).as_secs_f32();
            let (sent, received) = (now.bytes_sent - last.bytes_sent, now.bytes_received - last.bytes_received);
            self.effort = Effort {
                cores: rate(now.processor_time.saturating_sub(last.processor_time).as_secs_f32()),
                speed: rate(sent.max(received) as f32),
                // What is sent may only have reached a buffer, so it says nothing of what the network can carry.
                best_speed: self.effort.best_speed.max(rate(received as f32)),
            };
            self.last = Some(now);
        }
        self.effort
    }
}
