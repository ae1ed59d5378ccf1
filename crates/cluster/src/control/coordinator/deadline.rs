//! Gives each step a deadline, for the hangs that [`holdups`](super::holdups) blames on no single node: those of a
//! reader, of the publisher, or of many nodes.
//!
//! The time runs while no member makes progress or computes. When it is up, a new epoch starts. The members that were
//! awaited are left out of it, if they are at most half of the team. The step may be slow wherever it is done, so the
//! deadline doubles with each retry, until the job gets further than it has been.
//!
//! If nobody can be left out, the same team tries again. That seldom helps, and a long step on all nodes looks the
//! same, so the first deadline is longer. The job fails if the retry stands still for the whole pause limit.

use std::time::Duration;

use super::events::Order;
use super::quarantine::Quarantine;
use super::roster::Roster;
use crate::protocol::messages::{Report, State};
use crate::source::list_numbers;

const FIRST_DEADLINE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
pub(super) struct Deadline {
    /// For how long no member has made progress.
    stillness: Duration,
    retries: u32,
}

impl Deadline {
    pub fn begin_epoch(&mut self) {
        self.stillness = Duration::ZERO;
    }

    /// The job has got further than it has ever been.
    pub fn note_job_has_advanced(&mut self) {
        self.retries = 0;
    }

    pub fn note_retry(&mut self) {
        self.retries += 1;
    }

    /// Doubles a limit for each time that the team has changed in vain.
    pub fn stretch(&self, limit: Duration) -> Duration {
        limit.saturating_mul(2u32.saturating_pow(self.retries))
    }

    pub fn note_progress(&mut self, before: &Report, latest: &Report) {
        let place = |it: &Report| (it.epoch, it.position, it.done, it.total, it.waiting, it.activity);
        // One task, such as a shard with a giant partition, may take any time.
        let is_computing = latest.state == State::Working && !latest.waiting && latest.effort.computing() == 1.0;
        if is_computing || place(before) != place(latest) {
            self.stillness = Duration::ZERO;
        }
    }

    pub fn stillness(&self) -> Duration {
        self.stillness
    }

    pub fn stands_still(&self) -> bool {
        self.stillness > FIRST_DEADLINE
    }

    pub fn watch(&mut self, roster: &Roster, quarantine: &Quarantine, passed: Duration) -> Vec<Order> {
        let is_at_work = roster.lost.is_empty() && roster.reports().any(|(_, report)| report.state == State::Working);
        let busy = roster.reports().filter(|(_, report)| report.state == State::Working && !report.waiting);
        let (busy, members): (Vec<usize>, _) = (busy.map(|(node, _)| node).collect(), roster.members.len());
        let can_spare =
            is_at_work && members > 2 && roster.reports().count() == members && (1..=members / 2).contains(&busy.len());
        self.stillness = if is_at_work { self.stillness + passed } else { Duration::ZERO };

        let (Deadline { stillness, retries }, limit) = (*self, self.stretch(FIRST_DEADLINE));
        let long_limit = |part: u32| (roster.config.pause_limit / part).max(2 * FIRST_DEADLINE);
        let has_new_suspect = can_spare && busy.iter().any(|&node| quarantine.times(node) == 0);
        let complaint = || {
            let awaited = match &busy[..] {
                [] => "all nodes wait for each other, or for a disk".to_owned(),
                busy => format!(
                    "waiting for nodes {}, which may hang on a file",
                    list_numbers(busy.iter().map(|&it| it as u64))
                ),
            };
            format!("no progress for {} s: {awaited}", stillness.as_secs())
        };
        if retries > 0 && !has_new_suspect && stillness > long_limit(1) {
            let remedy = "repair or stop those nodes, or raise --pause-limit if the step is only slow, and run the same command again";
            vec![Order::Fail(format!("no progress in a new epoch either; {}; {remedy}", complaint()))]
        } else if can_spare && stillness > limit {
            self.retries += 1;
            let why = |host| format!("it held up all the others, and may hang on a file or on the disk of {host}");
            busy.iter().map(|&node| Order::Evict(node, why(roster.host_of(node)), None)).collect()
        } else if retries == 0 && stillness > long_limit(2) {
            self.retries += 1;
            vec![Order::Rebuild(complaint())]
        } else {
            Vec::new()
        }
    }
}
