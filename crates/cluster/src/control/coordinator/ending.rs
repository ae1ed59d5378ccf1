//! Decides when the job pauses, and when it ends.
//!
//! A job that cannot go on pauses. It fails once it has been pausing or changing its team for the whole pause limit
//! without making *progress*, which means getting further than before or running calmly for a good while.

use std::time::Duration;

use thresh_report::Fault;

use super::admission::doubt_under_force;
use super::roster::Roster;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::State;
use crate::protocol::status::Pause;
use crate::source::list_numbers;

/// A broken team is repaired within this many link time-outs, so it gets them however short the pause limit is.
const TIMEOUTS_TO_SETTLE: u32 = 4;

#[derive(Default)]
pub(super) struct Ending {
    /// Why the job is to fail at once.
    failure: Option<Outcome>,
    pause: Option<String>,
    /// Since when the job has been pausing or changing its team without getting further than `furthest`.
    troubled_since: Option<Duration>,
    /// The furthest position that a whole team has reached.
    furthest: u32,
    client_seen: Duration,
}

impl Ending {
    pub fn new(now: Duration) -> Self {
        Self { client_seen: now, ..Self::default() }
    }

    pub fn fail(&mut self, outcome: Outcome) {
        self.failure = Some(outcome);
    }

    pub fn note_client(&mut self, now: Duration) {
        self.client_seen = now;
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    pub fn pause(&self, roster: &Roster) -> Option<Pause> {
        Some(Pause { reason: self.pause.clone()?, seconds_left: self.time_left(roster).as_secs() })
    }

    /// Notes what keeps the job from going on, if anything does. It gives a warning if that is a new pause.
    pub fn note_trouble(&mut self, roster: &Roster, pause: Option<String>, faults: &[Fault]) -> Option<String> {
        if pause.is_some() || !faults.is_empty() {
            self.troubled_since.get_or_insert(roster.now);
        }
        let is_new = std::mem::replace(&mut self.pause, pause) != self.pause;
        self.pause(roster).filter(|_| is_new).map(|it| format!("paused for up to {} s: {}", it.seconds_left, it.reason))
    }

    /// Gives the job the whole pause limit again.
    pub fn note_progress(&mut self) {
        self.troubled_since = None;
    }

    /// Looks at a team that has no known fault, and gives whether it has got further than any before it.
    pub fn watch(&mut self, roster: &Roster, stands_still: bool) -> bool {
        let position = roster.members.iter().map(|&node| roster.report_of(node).map_or(0, |it| it.position)).min();
        let is_further = self.pause.is_none() && position > Some(self.furthest);
        let has_lasted =
            self.pause.is_none() && roster.now - roster.epoch_began > time_to_settle(roster) && !stands_still;
        self.furthest = position.filter(|_| is_further).unwrap_or(self.furthest);
        self.troubled_since.take_if(|_| is_further || has_lasted);
        is_further
    }

    /// How the job ends, if it is to end now. `latest_fault` is that of a view change that is about to be proposed.
    pub fn outcome(&self, roster: &Roster, latest_fault: Option<&Fault>) -> Option<Outcome> {
        let reached = roster.reports().find_map(|(_, report)| match &report.state {
            State::Reached(outcome) => Some(outcome.clone()),
            _ => None,
        });
        let superseded = roster.followers.iter().find(|(_, it)| it.report.is_superseded).map(|(node, _)| {
            Outcome::Refused(format!(
                "a new command names other reads for node {node}; start afresh with --force on every host"
            ))
        });
        superseded
            .or(reached)
            .or_else(|| self.failure.clone())
            .or_else(|| self.exhaustion(roster, latest_fault).map(Outcome::Failed))
    }

    /// Says what the job has waited for, if it has waited for as long as it may.
    fn exhaustion(&self, roster: &Roster, latest_fault: Option<&Fault>) -> Option<String> {
        let limit = roster.config.pause_limit.as_secs();
        if let Some(reason) = self.pause.as_ref().or(latest_fault.map(|fault| &fault.what)) {
            let least = if self.pause.is_some() { Duration::ZERO } else { time_to_settle(roster) };
            let has_had_time = self.troubled_since.is_some_and(|since| roster.now >= since + least);
            return (has_had_time && self.time_left(roster).is_zero())
                .then(|| format!("no progress for {limit} s: {reason}"));
        }
        let open = roster.open_streams();
        let is_awaiting =
            !open.is_empty() && roster.reports().any(|(_, report)| report.state == State::AwaitingStreams);
        (is_awaiting && roster.now > self.client_seen + roster.config.pause_limit).then(|| {
            format!("no client for {limit} s: streams {open:?} are still open; submit the rest of their reads and close them")
        })
    }

    fn time_left(&self, roster: &Roster) -> Duration {
        (self.troubled_since.unwrap_or(roster.now) + roster.config.pause_limit).saturating_sub(roster.now)
    }
}

fn time_to_settle(roster: &Roster) -> Duration {
    TIMEOUTS_TO_SETTLE * roster.manifest().view.link_timeout
}

/// Why a job that has been adopted cannot go on, if it cannot.
pub(super) fn reason_to_pause(roster: &Roster) -> Option<String> {
    let missing = || {
        let missing = Vec::from_iter((0..roster.nodes()).filter(|&node| !roster.stays(node)));
        let known = missing.iter().find_map(|node| Some(format!(" (node {node}: {})", roster.departures.get(node)?)));
        let doubt = missing.iter().find_map(|&node| Some(format!(", and {}", doubt_under_force(roster, node)?)));
        let details = String::from_iter(known.into_iter().chain(doubt));
        format!("nodes {} are missing{details}", list_numbers(missing.iter().map(|&it| it as u64)))
    };
    if roster.members.len() - roster.lost.len() < roster.config.spec.copies() {
        return Some(format!("too few nodes are left to keep two copies: {}; start them again", missing()));
    }
    if !roster.is_whole() && roster.may_have_rival(|node| roster.stays(node)) {
        return Some(format!("most of the team may be going on elsewhere: {}; start or reconnect them", missing()));
    }
    roster.reports().find_map(|(_, report)| match &report.state {
        State::Paused(what) if roster.members.len() < roster.nodes() => Some(format!("{what}; {}", missing())),
        State::Paused(what) => Some(what.clone()),
        _ => None,
    })
}
