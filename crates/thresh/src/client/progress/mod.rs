//! Shows how a job is getting on: as a bar on a terminal, and as plain lines in a log.

mod forecast;

use std::convert::Infallible;
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use thresh_cluster::{Client, Phase, Role, Status};
use tokio::time::{Instant, sleep};

use self::forecast::{Forecast, Place};

/// A line names at most this many of the nodes that the others are waiting for.
const MOST_NAMED: usize = 3;
const POLL: Duration = Duration::from_millis(250);
/// A log gets a line whenever the phase changes or another node is waited for, and otherwise one this often.
const LOG_INTERVAL: Duration = Duration::from_secs(5);
/// In a long phase, the lines are further apart: by the phase's time so far, divided by this.
const LOG_INTERVALS_IN_PHASE: u32 = 10;
const LONGEST_LOG_INTERVAL: Duration = Duration::from_secs(60);
/// The bar must fit on one line, because a node's log message clears only one line before it prints.
const BAR: &str = "{elapsed:>3} [{bar:16}] {wide_msg}";

/// Asks for the status a few times a second and shows it, for ever. It also passes each status to `observe`.
pub async fn show(client: &Client, mut observe: impl FnMut(&Status)) -> Infallible {
    let style = ProgressStyle::with_template(BAR).expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(100).with_style(style).with_finish(ProgressFinish::AndClear);
    let (mut narrator, began) = (Narrator::default(), Instant::now());
    loop {
        sleep(POLL).await;
        let Ok(status) = client.status().await else { continue };
        observe(&status);
        let (line, is_news) = narrator.tell(status, began.elapsed());
        if !bar.is_hidden() {
            // A terminal can be stopped, and the caller's task may have a node to run meanwhile.
            let (bar, percent) = (bar.clone(), narrator.forecast.percent_done());
            let draw = move || {
                bar.set_position(percent);
                bar.set_message(crate::process::log::made_safe(&line));
            };
            tokio::task::spawn_blocking(draw).await.expect("a panic ends the process");
        } else if is_news {
            tracing::info!("{line}");
        }
    }
}

/// What the job is doing or waiting for, in one line.
pub fn headline(status: &Status) -> String {
    match &status.pause {
        Some(pause) => format!("paused, and fails in {} s: {}", pause.seconds_left, pause.reason),
        None => Narrator::default().tell(status.clone(), Duration::ZERO).0,
    }
}

/// Work is counted afresh whenever the epoch, k or phase changes, or the job publishes.
fn step_of(status: &Status) -> (u64, usize, Phase, bool) {
    (status.epoch, status.k, status.phase, status.published)
}

/// Turns each status into a line, with what the earlier ones have shown.
#[derive(Default)]
struct Narrator {
    forecast: Forecast,
    last: Option<(Duration, Status)>,
    /// When the present step was first seen, and how many of its units were done then.
    step_began: (Duration, u64),
    logged: Duration,
    /// Why the team has changed, during the first step that is seen of the new one.
    reason: Option<String>,
}

impl Narrator {
    /// Gives the line, and whether a log should get it.
    fn tell(&mut self, mut status: Status, now: Duration) -> (String, bool) {
        let (then, last) = self.last.take().unzip();
        // The leader takes a member whose heartbeats are reconnecting to be at the start, but a team never goes back there.
        if let Some(last) = last.as_ref().filter(|last| last.epoch == status.epoch && status.phase == Phase::START) {
            let Status { phase, k, done, total, ref course, .. } = *last;
            status = Status { phase, k, done, total, course: course.clone(), ..status };
        }
        let is_new_step = last.as_ref().is_none_or(|last| step_of(last) != step_of(&status));
        if is_new_step {
            self.step_began = (now, status.done);
        }
        match last.as_ref().filter(|last| last.epoch > 0 && last.epoch != status.epoch) {
            Some(last) => {
                self.reason = Some(reason_for_new_team(last, &status));
                self.forecast.interrupt();
            }
            None => self.reason = self.reason.take().filter(|_| !is_new_step),
        }
        // Nobody knows how long an open stream will be.
        let is_counted = status.total > 0 && status.open_streams.is_empty();
        let counted = is_counted.then(|| (status.done as f64 / status.total as f64).min(1.0));
        let worked = then.filter(|_| status.pause.is_none()).map_or(Duration::ZERO, |then| now - then);
        self.forecast.observe(Place { course: &status.course, k: status.k, phase: status.phase, counted }, worked);

        let is_new_wait = last.is_some_and(|last| {
            last.pause.is_some() != status.pause.is_some()
                || !status.waiting_for.iter().all(|it| last.waiting_for.contains(it))
        });
        let interval = ((now - self.step_began.0) / LOG_INTERVALS_IN_PHASE).clamp(LOG_INTERVAL, LONGEST_LOG_INTERVAL);
        let interval = if status.pause.is_some() { LONGEST_LOG_INTERVAL } else { interval };
        let is_news = is_new_step || is_new_wait || !status.published && now - self.logged >= interval;
        if is_news {
            self.logged = now;
        }
        let line = self.describe(&status, now);
        self.last = Some((now, status));
        (line, is_news)
    }

    fn describe(&self, status: &Status, now: Duration) -> String {
        if let Some(pause) = &status.pause {
            return format!(
                "paused, and fails in {} s; node {} has said why, and `thresh status` does",
                pause.seconds_left, status.leader
            );
        }
        if status.published {
            return "published".to_owned();
        }
        let mut parts = vec![match status.phase {
            Phase::START if status.epoch == 0 => "gathering the nodes".to_owned(),
            // Those of the first team count as members only once they have met.
            Phase::START if status.epoch == 1 => "connecting the nodes".to_owned(),
            Phase::START => format!("connecting a team of {}", members(status).count()),
            phase if status.k > 0 => format!("{phase} at k={}", status.k),
            phase => phase.to_string(),
        }];
        for node in status.waiting_for.iter().take(MOST_NAMED).map(|&node| &status.nodes[node]) {
            let host = node.host.as_deref().unwrap_or("an unknown host");
            parts.push(format!("waiting for node {} on {host}", node.node));
        }
        let (since, done_then) = self.step_began;
        let rate = (matches!(status.phase, Phase::INGEST | Phase::SCATTER) && status.done > done_then).then(|| {
            let bytes = ((status.done - done_then) * status.batch_size) as f64;
            format!("{}/s of input", ByteSize((bytes / (now - since).as_secs_f64()) as u64).display().si())
        });
        if status.open_streams.is_empty() {
            parts.extend(rate);
            // One look at a team that is starting does not show what earlier teams have done.
            let percent = Some(self.forecast.percent_done()).filter(|&it| it > 0 || status.phase != Phase::START);
            parts.extend(percent.map(|percent| format!("{percent}% of the job done")));
            parts.extend(self.forecast.time_left().map(|left| format!("about {} left", roughly(left))));
        } else {
            parts.push(format!("{} batches", status.done));
            parts.extend(rate);
            parts.push(format!("with streams {:?} open", status.open_streams));
        }
        parts.join(", ") + &self.reason.as_ref().map_or(String::new(), |reason| format!("; the team is new ({reason})"))
    }
}

fn members(status: &Status) -> impl Iterator<Item = usize> {
    status.nodes.iter().filter(|node| node.role == Role::Member).map(|node| node.node)
}

/// Every loss and breakdown is recorded as a fault, so a change without one has taken nodes in.
fn reason_for_new_team(before: &Status, now: &Status) -> String {
    let faults: Vec<_> = now.faults.iter().filter(|fault| !before.faults.contains(fault)).collect();
    let joined: Vec<_> = members(now).filter(|&node| before.nodes[node].role != Role::Member).collect();
    match (&faults[..], &joined[..]) {
        ([fault], _) => fault.what.clone(),
        ([fault, others @ ..], _) => format!("{}, and {} more", fault.what, others.len()),
        ([], [node]) => format!("node {node} has joined"),
        ([], [_, ..]) => format!("{} nodes have joined", joined.len()),
        ([], []) => "its nodes did not all know of the same team".to_owned(),
    }
}

/// Gives no more digits than a forecast deserves.
fn roughly(time: Duration) -> String {
    match time.as_secs() + 1 {
        seconds @ ..20 => format!("{seconds} s"),
        seconds @ ..120 => format!("{} s", seconds.next_multiple_of(5)),
        seconds @ ..7200 => format!("{} min", (seconds + 30) / 60),
        seconds => format!("{:.1} h", seconds as f64 / 3600.0),
    }
}
