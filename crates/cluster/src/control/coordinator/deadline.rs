//! Limits the time that the job may go without progress, and says when it ends.
//!
//! **A team that stands still.** This is for the hangs that [`holdups`](super::holdups) blames on no single node: those of a
//! reader, of the publisher, or of many nodes. The time runs while no member makes progress or computes. When it is up, a new
//! epoch starts. The members that were awaited are left out of it, if they are at most half of the team. The step may be slow
//! wherever it is done, so the deadline doubles with each retry, until the job gets further than it has been. If nobody can be
//! left out, the same team tries again. That seldom helps, and a long step on all nodes looks the same, so the first deadline is
//! longer. The job fails if the retry stands still for the whole pause limit.
//!
//! **A team that only computes.** One task, such as a shard with a giant partition, may take very long, and would take as long
//! elsewhere. It cannot be told from an endless loop, so it gets ten times the pause limit, and the user is told again and again
//! whom the job is waiting for. Then those members are left out, if they can be spared. If that happens twice, the job fails.
//!
//! **A job in trouble.** It fails once it has been pausing or changing its team for the whole pause limit, without getting
//! further than before, holding more batches than before, saving a client's batch in the pause, or running calmly for a good while. A short while is enough for a
//! team that only has clients to serve. A new leader goes on counting that time, since the trouble may be what keeps changing the leader.

use std::time::Duration;

use thresh_report::Fault;

use super::events::{Effect, Order};
use super::quarantine::Quarantine;
use super::roster::Roster;
use crate::protocol::job_state::{Outcome, PANICS_RECUR, STOPPED, Stop};
use crate::protocol::messages::{LATELY, Reach, Report, State};
use crate::protocol::status::Pause;
use crate::source::list_numbers;

const FIRST_DEADLINE: Duration = Duration::from_secs(10);
/// Members may compute for so many pause limits while none makes progress.
const PAUSE_LIMITS_TO_COMPUTE: u32 = 10;
/// A broken team is repaired within this many link time-outs, so it gets them however short the pause limit is.
const TIMEOUTS_TO_SETTLE: u32 = 4;

#[derive(Default)]
pub(super) struct Deadline {
    /// For how long no member has made progress or computed.
    stillness: Duration,
    /// For how long none has made progress, whether or not some have computed.
    fruitless: Duration,
    /// How often the team has changed since the job last got further than `furthest`.
    retries: u32,
    /// Whether one of those times was for members that only computed.
    has_cut_computing_short: bool,
    furthest: Reach,
    pause: Option<String>,
    /// The reason for the latest pause, and when that last held.
    latest_pause: Option<(String, Duration)>,
    /// Since when the job has been in trouble.
    troubled_since: Option<Duration>,
    client_seen: Duration,
    /// Why the job is to fail at once.
    failure: Option<Outcome>,
}

impl Deadline {
    /// Takes over the [`Self::trouble`] of an earlier leader.
    pub fn resume(now: Duration, trouble: Option<(Duration, Reach)>) -> Self {
        let (troubled_since, furthest) = trouble.map(|(lasted, at)| (now.saturating_sub(lasted), at)).unzip();
        Self { client_seen: now, troubled_since, furthest: furthest.unwrap_or_default(), ..Self::default() }
    }

    pub fn trouble(&self, now: Duration) -> Option<(Duration, Reach)> {
        self.troubled_since.map(|since| (now - since, self.furthest))
    }

    pub fn begin_epoch(&mut self) {
        (self.stillness, self.fruitless) = Default::default();
    }

    /// Takes the report with which the leader's own node has come. To get as far as that again is no progress.
    pub fn note_earlier_work(&mut self, report: &Report) {
        self.furthest.position = self.furthest.position.max(report.position);
        self.furthest.batches = self.furthest.batches.max(report.batches);
    }

    pub fn note_client(&mut self, now: Duration) {
        self.client_seen = now;
    }

    /// A paused job may be waiting for that node.
    pub fn note_starting_node(&mut self, now: Duration) {
        self.troubled_since = self.pause.as_ref().map(|_| now).or(self.troubled_since);
    }

    pub fn note_retry(&mut self) {
        self.retries += 1;
    }

    /// Finding for the first time that a node is cut off is progress, unless the job is paused for another reason.
    pub fn note_finding(&mut self) {
        self.troubled_since.take_if(|_| self.pause.is_none());
    }

    pub fn note_progress(&mut self, before: &Report, latest: &Report) {
        let place = |it: &Report| (it.epoch, it.position, it.done, it.total, it.waiting, it.activity);
        if place(before) != place(latest) {
            (self.stillness, self.fruitless) = Default::default();
        } else if latest.state == State::Working && !latest.waiting && latest.effort.computing() == 1.0 {
            self.stillness = Duration::ZERO;
        }
        // The only work of a paused team is to save the batches of a closed stream, which may be those that it lacks.
        let is_paused = |it: &Report| matches!(it.state, State::Paused(_));
        if is_paused(before) && is_paused(latest) && before.epoch == latest.epoch && before.done < latest.done {
            self.troubled_since = None;
        }
    }

    /// Notes what keeps the job from going on, if anything does. It gives a warning of at most three lines if that is a new pause.
    pub fn note_trouble(&mut self, roster: &Roster, pause: Option<String>, faults: &[Fault]) -> Option<String> {
        if pause.is_some() || !faults.is_empty() {
            self.troubled_since.get_or_insert(roster.now);
        }
        let is_new = pause.as_ref().is_some_and(|reason| {
            let last = self.latest_pause.replace((reason.clone(), roster.now));
            last.is_none_or(|(last, held)| last != *reason || self.pause.is_none() && Some(held) < self.troubled_since)
        });
        self.pause = pause;
        let warn = |it: Pause| {
            format!("paused for up to {} s: {}", it.seconds_left, it.reason.replacen("; ", Pause::LINE_BREAK, 2))
        };
        self.pause(roster).filter(|_| is_new).map(warn)
    }

    /// Doubles a limit for each time that the team has changed in vain.
    pub fn stretch(&self, limit: Duration) -> Duration {
        limit.saturating_mul(2u32.saturating_pow(self.retries))
    }

    pub fn stillness(&self) -> Duration {
        self.stillness
    }

    pub fn is_advancing(&self, roster: &Roster) -> bool {
        is_at_work(roster) && self.fruitless < LATELY
    }

    pub fn pause(&self, roster: &Roster) -> Option<Pause> {
        let left = (self.troubled_since.unwrap_or(roster.now) + roster.config.pause_limit).saturating_sub(roster.now);
        Some(Pause { reason: self.pause.clone()?, seconds_left: left.as_secs() })
    }

    /// Ends the job's trouble if its team, which has no known fault, has got further than any before it or has lasted.
    pub fn watch_sound_team(&mut self, roster: &Roster) {
        // The members go in step, so one speaks for all. Another may have died before its first report.
        let position = roster.reports().map(|(_, it)| it.position).max();
        let serves = |&node| {
            roster.report_of(node).is_some_and(|it| matches!(it.state, State::AwaitingStreams | State::Published))
        };
        let needed = if roster.members.iter().all(serves) {
            roster.manifest().view.link_timeout
        } else {
            time_to_settle(roster)
        };
        let has_lasted = roster.now - roster.epoch_began > needed && self.stillness <= FIRST_DEADLINE;
        if let Some(position) = position.filter(|&it| self.pause.is_none() && it > self.furthest.position) {
            (self.furthest.position, self.retries, self.troubled_since) = (position, 0, None);
            self.has_cut_computing_short = false;
        }
        // What has been saved outlasts an epoch, so reading advances however often the team changes.
        let batches = roster.reports().map(|(_, it)| it.batches).max();
        if let Some(batches) = batches.filter(|&it| self.pause.is_none() && it > self.furthest.batches) {
            (self.furthest.batches, self.troubled_since) = (batches, None);
        }
        self.troubled_since.take_if(|_| self.pause.is_none() && has_lasted);
    }

    pub fn watch(&mut self, roster: &Roster, quarantine: &Quarantine, passed: Duration) -> Vec<Order> {
        let is_at_work = is_at_work(roster);
        let busy = roster.reports().filter(|(_, report)| report.state == State::Working && !report.waiting);
        let (busy, members): (Vec<usize>, _) = (busy.map(|(node, _)| node).collect(), roster.members.len());
        let can_spare = members > 2 && roster.reports().count() == members && (1..=members / 2).contains(&busy.len());
        let has_new_suspect = can_spare && busy.iter().any(|&node| quarantine.times(node) == 0);
        let long_limit = |part: u32| (roster.config.pause_limit / part).max(2 * FIRST_DEADLINE);
        let reminders = |time: Duration| time.as_secs() / long_limit(2).as_secs();
        let is_reminder_due = reminders(self.fruitless + passed) > reminders(self.fruitless);
        [self.stillness, self.fruitless] = [self.stillness, self.fruitless].map(|it| (it + passed) * is_at_work.into());

        let computing_limit = long_limit(1).saturating_mul(PAUSE_LIMITS_TO_COMPUTE);
        let complaint = |doing: &str| {
            let (seconds, nodes) = (self.fruitless.as_secs(), list_numbers(busy.iter().map(|&it| it as u64)));
            match busy.first().map(|&node| roster.host_of(node)) {
                None => format!("no progress for {seconds} s: all nodes wait for each other, or for a disk"),
                Some(host) => format!(
                    "no progress for {seconds} s: waiting for nodes {nodes} (the first on {host}), which {doing}"
                ),
            }
        };
        if self.retries > 0 && !has_new_suspect && self.stillness > long_limit(1) {
            let remedy = "repair or stop those nodes, or raise --pause-limit if the step is only slow, and run the same command again";
            let reason = format!("no progress in a new epoch either; {}; {remedy}", complaint("may hang on a file"));
            self.failure = Some(Outcome::Failed(reason));
        } else if can_spare && self.stillness > self.stretch(FIRST_DEADLINE) {
            self.retries += 1;
            // Finding a hung node for the first time is progress, so it does not count against the pause limit.
            self.troubled_since.take_if(|_| has_new_suspect);
            let why = |host| format!("it held up all the others, and may hang on a file or on the disk of {host}");
            return busy.iter().map(|&node| Order::Evict(node, why(roster.host_of(node)), None)).collect();
        } else if self.retries == 0 && self.stillness > long_limit(2) {
            self.retries += 1;
            // Ticks may come before the new epoch does, and must not count as its time.
            self.stillness = Duration::ZERO;
            return vec![Order::Rebuild(complaint("may hang on a file"))];
        } else if self.fruitless > computing_limit && self.stillness < FIRST_DEADLINE {
            if can_spare && !std::mem::replace(&mut self.has_cut_computing_short, true) {
                let why = format!("it computed for {} s without finishing a task", self.fruitless.as_secs());
                return busy.iter().map(|&node| Order::Evict(node, why.clone(), None)).collect();
            }
            let remedy = "raise --pause-limit if the task is only large, and run the same command again";
            self.failure =
                Some(Outcome::Failed(format!("{}; {remedy}", complaint("compute without finishing a task"))));
        } else if is_reminder_due && is_at_work && self.stillness < FIRST_DEADLINE {
            let doing = format!("compute without finishing a task, and may for {} s", computing_limit.as_secs());
            return vec![Order::Do(Effect::Warn(complaint(&doing)))];
        }
        Vec::new()
    }

    /// How the job ends, if it is to end now. `latest_fault` is that of a view change that is about to be proposed.
    pub fn outcome(&self, roster: &Roster, latest_fault: Option<&Fault>) -> Option<Outcome> {
        if let Some((node, _)) = roster.followers.iter().find(|(_, it)| it.report.is_superseded) {
            let remedy = "start afresh with --force on every host";
            return Some(Outcome::Refused(format!("a new command names other reads for node {node}; {remedy}")));
        }
        let reached = roster.reports().find_map(|(_, report)| match &report.state {
            State::Reached(Outcome::Published(_)) if roster.may_be_losing_results() => None,
            State::Reached(outcome) => Some(outcome.clone()),
            _ => None,
        });
        let do_panics_recur = roster.followers.values().any(|it| it.report.knows_of_panics);
        let reached = reached.or_else(|| do_panics_recur.then(|| Outcome::Failed(PANICS_RECUR.to_owned())));
        // It is no use to try again with a file that has changed, unless the job may take it for mended.
        let is_final = roster.reports().any(|(_, it)| it.has_met_damage) && !roster.manifest().has_stream();
        // Nor is it to wait again for peers that have seen the job through, and are now refused for the sake of its result.
        let has_published = roster.followers.values().any(|it| it.hello.has_published);
        let is_over = has_published && roster.config.spec.own_inputs && roster.manifest().job == 0;
        let end = |reason| match is_over {
            true => Outcome::Refused(format!(
                "OUT holds a finished result, which `thresh check` can confirm, and the nodes that have seen its job end do \
                 not start again; if that is so, remove the state folder on every host. If not, {reason}"
            )),
            false if is_final => Outcome::Refused(reason),
            false => Outcome::Failed(reason),
        };
        let is_stopped = roster.state.stop == Some(Stop::WithoutContigs);
        let stopped = is_stopped.then(|| Outcome::Refused(STOPPED.to_owned()));
        reached.or(stopped).or_else(|| self.failure.clone()).or_else(|| self.exhaustion(roster, latest_fault).map(end))
    }

    /// Says what the job has waited for, if it has waited for as long as it may.
    fn exhaustion(&self, roster: &Roster, latest_fault: Option<&Fault>) -> Option<String> {
        let (limit, seconds) = (roster.config.pause_limit, roster.config.pause_limit.as_secs());
        if let Some(reason) = self.pause.as_ref().or(latest_fault.map(|fault| &fault.what)) {
            let limit = if self.pause.is_some() { limit } else { limit.max(time_to_settle(roster)) };
            let since = self.troubled_since.filter(|&since| roster.now >= since + limit)?;
            // A fault that interrupts a pause has brought nothing of what the job was waiting for.
            let interrupted = self.latest_pause.as_ref().filter(|(_, held)| self.pause.is_none() && *held >= since);
            let pause = interrupted.map_or_else(String::new, |(pause, _)| format!("{pause}; and then "));
            return Some(format!("no progress for {seconds} s: {pause}{reason}"));
        }
        let is_awaiting = roster.reports().any(|(_, it)| it.state == State::AwaitingStreams);
        if !is_awaiting || roster.now <= self.client_seen + limit {
            return None;
        }
        let (open, manifest) = (roster.open_streams(), roster.manifest());
        let of_open = (!open.is_empty())
            .then(|| format!("streams {open:?} are still open; submit the rest of their reads and close them, or if they are of pipes, run the same commands again"));
        let of_awaited = manifest.arguments.awaited_pipes.iter().filter_map(|(&id, node)| {
            Some(format!(
                "{} has not been compared with its saved reads; bring back node {node} with that pipe; if it is gone for \
                 good, start the others again with --gone {node}",
                manifest.source(id)?
            ))
        });
        let wants = Vec::from_iter(of_open.into_iter().chain(of_awaited));
        (!wants.is_empty()).then(|| format!("no client for {seconds} s: {}", wants.join("; ")))
    }
}

fn is_at_work(roster: &Roster) -> bool {
    roster.lost.is_empty() && roster.reports().any(|(_, report)| report.state == State::Working)
}

fn time_to_settle(roster: &Roster) -> Duration {
    TIMEOUTS_TO_SETTLE * roster.manifest().view.link_timeout
}
