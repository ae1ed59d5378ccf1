//! When the job pauses, and when it ends.

use std::time::Duration;

use thresh_report::Fault;

use super::Coordinator;
use crate::protocol::job_state::{Command, Outcome};
use crate::protocol::messages::State;
use crate::source::list_numbers;

impl Coordinator {
    pub(super) fn reason_to_pause(&self, now: Duration, bookkeeping: &[Command]) -> Option<String> {
        if !bookkeeping.is_empty() || self.is_gathering(now) {
            return None;
        }
        let undeclared = self.undeclared();
        if !undeclared.is_empty() {
            return Some(format!(
                "nodes {} have not joined and named their inputs; start them",
                list_numbers(undeclared)
            ));
        }
        let is_usable = |node: &usize| self.followers.contains_key(node) && !self.is_benched(now, *node);
        let missing = || {
            let missing: Vec<usize> = (0..self.nodes()).filter(|node| !is_usable(node)).collect();
            let known = missing.iter().find_map(|node| Some(format!(" (node {node}: {})", self.departures.get(node)?)));
            format!(
                "nodes {} are missing{}",
                list_numbers(missing.iter().map(|&n| n as u64)),
                known.unwrap_or_default()
            )
        };
        if !self.lost.is_empty() || self.job_state.view.members.is_empty() {
            return Some(format!("too few nodes are left to keep two copies: {}; start them again", missing()));
        }
        self.reports().find_map(|(_, report)| match &report.state {
            State::Paused(what) if self.job_state.view.members.len() < self.nodes() => {
                Some(format!("{what}; {}", missing()))
            }
            State::Paused(what) => Some(what.clone()),
            _ => None,
        })
    }

    pub(super) fn ending(&self, now: Duration, latest_fault: Option<&Fault>) -> Option<Outcome> {
        let limit = self.config.pause_limit.as_secs();
        let reached = self.reports().find_map(|(_, report)| match &report.state {
            State::Reached(outcome) => Some(outcome.clone()),
            _ => None,
        });
        if reached.is_some() {
            reached
        } else if self.stopping {
            Some(Outcome::Failed("stopped by a client".to_owned()))
        } else if let Some(reason) = self.pause.as_ref().or(latest_fault.map(|fault| &fault.what)) {
            // However short the limit, a node that breaks the team gets the two tries that it takes to find it.
            let least = if self.pause.is_some() { Duration::ZERO } else { 3 * self.job_state.view.link_timeout };
            let has_had_time = self.troubled_since.is_some_and(|since| now >= since + least);
            (has_had_time && self.time_left(now).is_zero())
                .then(|| Outcome::Failed(format!("no headway for {limit} s: {reason}")))
        } else {
            let is_forsaken = self.is_awaiting_streams() && now > self.client_seen + self.config.pause_limit;
            is_forsaken.then(|| Outcome::Failed(format!("no client for {limit} s: {}", self.want_of_streams())))
        }
    }

    /// A job that serves lookups is stopped only once it has published, unless it is waiting for something.
    pub fn may_stop(&self) -> bool {
        !self.config.spec.serve || self.pause.is_some() || !self.open_streams().is_empty()
    }

    pub(super) fn time_left(&self, now: Duration) -> Duration {
        (self.troubled_since.unwrap_or(now) + self.config.pause_limit).saturating_sub(now)
    }

    pub(super) fn open_streams(&self) -> Vec<String> {
        let open = self.job_state.sources.iter().filter(|source| source.is_open());
        open.map(|source| source.declared.name.clone()).collect()
    }

    fn want_of_streams(&self) -> String {
        format!("streams {:?} are still open; submit the rest of their reads and close them", self.open_streams())
    }

    fn is_awaiting_streams(&self) -> bool {
        self.reports().any(|(_, report)| report.state == State::AwaitingStreams) && !self.open_streams().is_empty()
    }

    /// Whether the present team has found the contigs in place, and has lost no member since.
    pub fn is_published(&self) -> bool {
        let is_published = |state: &State| matches!(state, State::Published | State::Reached(Outcome::Published(_)));
        self.lost.is_empty() && self.reports().any(|(_, report)| is_published(&report.state))
    }

    /// How the run that this process belongs to has ended.
    pub fn outcome(&self) -> Option<&Outcome> {
        let (outcome, incarnations) = self.job_state.outcome.as_ref()?;
        incarnations.contains(&self.config.incarnation).then_some(outcome)
    }
}
