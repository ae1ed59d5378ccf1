//! When to give up on a leader, or on leading. This replaces `openraft`'s fixed election timer.
//!
//! Time is counted in the ticks that this process actually gets, so it stretches when the machine is overloaded and
//! stops while the process is paused. Every silence that ends adds its length to the patience for the next, which backs
//! off from elections that fail, and the addition fades while heartbeats flow.

use std::time::Duration;

pub(crate) const TICK: Duration = Duration::from_millis(50);
/// Longer than a leader's lease, before whose end no vote is granted.
const PATIENCE: Duration = Duration::from_millis(1300);
const SLACK_MAX: Duration = Duration::from_secs(20);
/// Each heartbeat takes this fraction off the slack.
const FADE: u32 = 64;
const RETRY_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Vigil {
    quiet: Duration,
    slack: Duration,
    alarm: Option<Alarm>,
}

/// The time without a leader.
#[derive(Default)]
struct Alarm {
    age: Duration,
    next_campaign: Duration,
}

impl Vigil {
    /// A follower has heard its leader, or a leader its quorum.
    pub fn heard(&mut self) {
        self.slack -= self.slack / FADE;
        self.end_silence();
    }

    /// This seat has voted, or learnt who won, and what follows deserves its time.
    pub fn voted(&mut self) {
        self.end_silence();
    }

    /// There is known to be no leader.
    pub fn raise_alarm(&mut self) {
        self.alarm.get_or_insert_default();
    }

    pub fn tick(&mut self) {
        if let Some(alarm) = &mut self.alarm {
            alarm.age += TICK;
            return;
        }
        self.quiet += TICK;
        if self.quiet >= PATIENCE + self.slack {
            self.raise_alarm();
        }
    }

    pub fn is_alarmed(&self) -> bool {
        self.alarm.is_some()
    }

    /// Whether to ask for pre-votes now. Voters take turns, from 0, so that they seldom compete.
    pub fn take_campaign(&mut self, turn: u32) -> bool {
        let Some(alarm) = &mut self.alarm else { return false };
        let is_due = alarm.age >= alarm.next_campaign + 2 * TICK * turn;
        if is_due {
            alarm.next_campaign += (alarm.next_campaign / 2).clamp(TICK, RETRY_MAX);
        }
        is_due
    }

    fn end_silence(&mut self) {
        self.slack = self.slack.max(self.quiet).min(SLACK_MAX);
        self.quiet = Duration::ZERO;
        self.alarm = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time_to_campaign(vigil: &mut Vigil, turn: u32) -> Duration {
        let mut time = Duration::ZERO;
        while !vigil.take_campaign(turn) {
            vigil.tick();
            time += TICK;
        }
        time
    }

    #[test]
    fn failed_elections_lengthen_the_wait_and_calm_shortens_it() {
        let mut vigil = Vigil::default();
        for failures in 0..5 {
            assert_eq!(time_to_campaign(&mut vigil, 0), PATIENCE * (failures + 1));
            vigil.voted();
        }
        (0..600).for_each(|_| vigil.heard());
        assert!(time_to_campaign(&mut vigil, 0) <= PATIENCE + TICK);
    }

    #[test]
    fn an_alarm_starts_campaigns_in_turn_and_they_thin_out() {
        let mut vigil = Vigil::default();
        vigil.raise_alarm();
        assert_eq!(time_to_campaign(&mut vigil, 2), 4 * TICK);
        let gaps: Vec<_> = (0..20).map(|_| time_to_campaign(&mut vigil, 2)).collect();
        assert_eq!((gaps[0], gaps[19]), (TICK, RETRY_MAX));
        vigil.heard();
        assert_eq!(time_to_campaign(&mut vigil, 0), PATIENCE);
    }
}
