//! Decides when the job pauses, and when it ends.
//!
//! A job that cannot go on pauses. It fails once it has been pausing or changing its team for the whole pause limit
//! without making *progress*, which means getting further than before or running calmly for a good while.

use std::time::Duration;

use thresh_report::Fault;

use super::Coordinator;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::State;
use crate::source::list_numbers;

/// A broken team is repaired within this many link time-outs, so it gets them however short the pause limit is.
const TIMEOUTS_TO_SETTLE: u32 = 4;

impl Coordinator {
    pub(super) fn watch_progress(&mut self, now: Duration) {
        let position = self.members.iter().map(|&node| self.report_of(node).map_or(0, |it| it.position)).min();
        let is_further = position > Some(self.furthest);
        let has_lasted = now - self.epoch_began > self.time_to_settle() && !self.deadline.stands_still();
        let is_calm =
            self.pause.is_none() && self.lost.is_empty() && self.breakdown.is_none() && !self.links.has_complaints();
        if is_calm && is_further {
            self.furthest = position.unwrap_or_default();
            self.deadline.note_job_has_advanced();
        }
        self.troubled_since.take_if(|_| is_calm && (is_further || has_lasted));
    }

    fn time_to_settle(&self) -> Duration {
        TIMEOUTS_TO_SETTLE * self.manifest().view.link_timeout
    }

    pub(super) fn reason_to_pause(&self, now: Duration) -> Option<String> {
        if self.manifest().job == 0 {
            return self.adoption(now).err()?;
        }
        if self.is_cold_start() && self.is_gathering(now) {
            return None;
        }
        let missing = || {
            let is_missing = |node: &usize| !self.members.contains(node) || self.lost.contains(node);
            let missing: Vec<usize> = (0..self.nodes()).filter(is_missing).collect();
            let known = missing.iter().find_map(|node| Some(format!(" (node {node}: {})", self.departures.get(node)?)));
            format!(
                "nodes {} are missing{}",
                list_numbers(missing.iter().map(|&it| it as u64)),
                known.unwrap_or_default()
            )
        };
        if self.members.len() - self.lost.len() < self.config.spec.copies() {
            return Some(format!("too few nodes are left to keep two copies: {}; start them again", missing()));
        }
        self.reports().find_map(|(_, report)| match &report.state {
            State::Paused(what) if self.members.len() < self.nodes() => Some(format!("{what}; {}", missing())),
            State::Paused(what) => Some(what.clone()),
            _ => None,
        })
    }

    /// How the job ends, if it is to end now. `latest_fault` is that of a view change that is about to be proposed.
    pub(super) fn ending(&self, now: Duration, latest_fault: Option<&Fault>) -> Option<Outcome> {
        let reached = self.reports().find_map(|(_, report)| match &report.state {
            State::Reached(outcome) => Some(outcome.clone()),
            _ => None,
        });
        reached.or_else(|| self.failure.clone()).or_else(|| self.exhaustion(now, latest_fault).map(Outcome::Failed))
    }

    /// Says what the job has waited for, if it has waited for as long as it may.
    fn exhaustion(&self, now: Duration, latest_fault: Option<&Fault>) -> Option<String> {
        let limit = self.config.pause_limit.as_secs();
        if let Some(reason) = self.pause.as_ref().or(latest_fault.map(|fault| &fault.what)) {
            let least = if self.pause.is_some() { Duration::ZERO } else { self.time_to_settle() };
            let has_had_time = self.troubled_since.is_some_and(|since| now >= since + least);
            return (has_had_time && self.time_left(now).is_zero())
                .then(|| format!("no progress for {limit} s: {reason}"));
        }
        let open = self.open_streams();
        let is_awaiting = !open.is_empty() && self.reports().any(|(_, report)| report.state == State::AwaitingStreams);
        (is_awaiting && now > self.client_seen + self.config.pause_limit).then(|| {
            format!("no client for {limit} s: streams {open:?} are still open; submit the rest of their reads and close them")
        })
    }

    /// Whether a client may end the job without its contigs. One that serves lookups must be waiting for something.
    pub fn may_stop(&self) -> bool {
        !self.config.spec.serve || self.pause.is_some() || !self.open_streams().is_empty()
    }

    pub(super) fn time_left(&self, now: Duration) -> Duration {
        (self.troubled_since.unwrap_or(now) + self.config.pause_limit).saturating_sub(now)
    }

    pub(super) fn open_streams(&self) -> Vec<String> {
        let open = self.manifest().sources.iter().filter(|source| source.is_open());
        open.map(|source| source.declared.name.clone()).collect()
    }

    /// Whether the present team has found the contigs in place, and has lost no member since.
    pub fn is_published(&self) -> bool {
        let is_published = |state: &State| matches!(state, State::Published | State::Reached(Outcome::Published(_)));
        self.lost.is_empty() && self.reports().any(|(_, report)| is_published(&report.state))
    }
}
