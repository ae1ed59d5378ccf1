//! Members that beat, but keep the others waiting.
//!
//! A few are left out once the wait has cost more than their work is worth. More are left out only if nothing at all has
//! moved for a while, since phases are uneven. If most of the team is at work, it may well be a long step, so the job
//! only says whom it waits for.

use std::time::Duration;

use super::Coordinator;
use crate::protocol::messages::{Phase, Report, State};
use crate::source::list_numbers;

/// After this long with no change in any report, up to half of a team may be taken to lag.
const STILL: Duration = Duration::from_secs(10);
const REMINDER_SECONDS: u64 = 30;

impl Coordinator {
    /// Call it before the report of `node` is replaced by `latest`.
    pub(super) fn note_movement(&mut self, node: usize, latest: &Report) {
        let known = &self.followers[&node].report;
        let has_advanced = (known.done, known.total) != (latest.done, latest.total);
        let place = |report: &Report| (report.epoch, report.position, report.waiting);
        if has_advanced || place(known) != place(latest) {
            self.stillness = Duration::ZERO;
        }
        if has_advanced && latest.phase == Phase::INGEST {
            // One node may rightly spend minutes on a compressed file, which any other would have to begin again.
            self.strikes.forget_lag(node);
        }
    }

    /// Gives a warning now and then while the team stands still.
    pub(super) fn watch_for_hold_ups(&mut self, now: Duration, passed: Duration) -> Option<String> {
        let is_at_work = self.reports().any(|(_, report)| report.state == State::Working);
        let before = self.stillness;
        self.stillness = if is_at_work { before + passed } else { Duration::ZERO };

        self.strikes.note_lag(&self.holding_up(), passed);
        for node in self.strikes.take_laggards(now - self.epoch_began, self.reached.0) {
            self.bench(now, node, "it held up all the others");
        }
        let seconds = self.stillness.as_secs();
        (seconds / REMINDER_SECONDS > before.as_secs() / REMINDER_SECONDS).then(|| match &self.busy()[..] {
            [] => format!("no progress for {seconds} s: all nodes wait for each other, or for a disk"),
            busy => format!(
                "no progress for {seconds} s: waiting for nodes {}; if they hang on a file, mend that or kill them",
                list_numbers(busy.iter().map(|&node| node as u64))
            ),
        })
    }

    pub(super) fn stands_still(&self) -> bool {
        self.stillness > STILL
    }

    /// The busy members, if the rest must be waiting for them and could do without them.
    fn holding_up(&self) -> Vec<usize> {
        let (members, busy) = (self.job_state.view.members.len(), self.busy());
        let most = if self.stands_still() { members / 2 } else { (members / 16).max(1) };
        if members <= 2 || busy.len() > most || self.reports().count() < members { Vec::new() } else { busy }
    }

    fn busy(&self) -> Vec<usize> {
        let busy = self.reports().filter(|(_, report)| report.state == State::Working && !report.waiting);
        busy.map(|(node, _)| node).collect()
    }
}
