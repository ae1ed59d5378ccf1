//! Shows how a job is getting on: as a bar on a terminal, and as plain lines in a log.

use std::convert::Infallible;
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use thresh_cluster::{Client, Phase, Status};
use tokio::time::{Instant, sleep};

/// A line names at most this many of the nodes that the others are waiting for.
const MOST_NAMED: usize = 3;
const POLL: Duration = Duration::from_millis(250);
/// A log gets a line whenever the phase changes or another node is waited for, and otherwise one this often.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
/// The bar must fit on one line, because a node's log message clears only one line before it prints.
const BAR: &str = "{elapsed:>3} [{bar:16}] {wide_msg}";

/// Asks for the status a few times a second and shows it, for ever. It also passes each status to `observe`.
pub async fn show(client: &Client, mut observe: impl FnMut(&Status)) -> Infallible {
    let style = ProgressStyle::with_template(BAR).expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear);
    let (mut meter, mut logged, mut waited_for) = (None::<RateMeter>, Instant::now(), Vec::new());
    loop {
        sleep(POLL).await;
        let Ok(status) = client.status().await else { continue };
        observe(&status);
        let is_new_step = meter.as_ref().is_none_or(|meter| meter.step != step_of(&status));
        meter.take_if(|_| is_new_step);
        let meter =
            meter.get_or_insert(RateMeter { step: step_of(&status), since: Instant::now(), done_then: status.done });
        let line = describe(&status, meter.units_per_second(&status));
        let is_new_wait = !status.waiting_for.iter().all(|node| waited_for.contains(node));
        waited_for = status.waiting_for;
        if bar.is_hidden() && (is_new_step || is_new_wait || !status.published && logged.elapsed() > LOG_INTERVAL) {
            tracing::info!("{line}");
            logged = Instant::now();
        }
        bar.set_length(status.total.max(1));
        bar.set_position(status.done);
        bar.set_message(line);
    }
}

/// What the job is doing or waiting for, in one line.
pub fn headline(status: &Status) -> String {
    describe(status, None)
}

/// Work is counted afresh whenever the epoch, k or phase changes, or the job publishes.
type Step = (u64, usize, Phase, bool);

fn step_of(status: &Status) -> Step {
    (status.epoch, status.k, status.phase, status.published)
}

/// Measures the rate of work, from where a step stood when it was first seen.
struct RateMeter {
    step: Step,
    since: Instant,
    done_then: u64,
}

impl RateMeter {
    fn units_per_second(&self, status: &Status) -> Option<f64> {
        let units = status.done.checked_sub(self.done_then).filter(|&units| units > 0)?;
        Some(units as f64 / self.since.elapsed().as_secs_f64())
    }
}

fn describe(status: &Status, units_per_second: Option<f64>) -> String {
    if let Some(pause) = &status.pause {
        return format!("paused, and fails in {} s: {}", pause.seconds_left, pause.reason);
    }
    if status.published {
        return "published".to_owned();
    }
    let mut parts =
        vec![if status.k > 0 { format!("{} at k={}", status.phase, status.k) } else { status.phase.to_string() }];
    for node in status.waiting_for.iter().take(MOST_NAMED).map(|&node| &status.nodes[node]) {
        parts.push(format!("waiting for node {} on {}", node.node, node.host.as_deref().unwrap_or("an unknown host")));
    }
    // Nobody knows how long an open stream will be.
    let is_total_known = status.open_streams.is_empty();
    if !is_total_known {
        parts.push(format!("{} batches", status.done));
    } else if let Some(percent) = (100 * status.done).checked_div(status.total) {
        parts.push(format!("{}%", percent.min(100)));
    }
    if let Some(rate) = units_per_second {
        parts.push(match status.phase {
            Phase::INGEST | Phase::SCATTER => {
                format!("{}/s of input", ByteSize((rate * status.batch_size as f64) as u64).display().si())
            }
            Phase::COUNT => format!("{rate:.0} shards/s"),
            _ => format!("{rate:.0} pieces/s"),
        });
        if is_total_known {
            parts.push(format!("{:.0} s left", status.total.saturating_sub(status.done) as f64 / rate));
        }
    }
    if !is_total_known {
        parts.push(format!("with streams {:?} open", status.open_streams));
    }
    parts.join(", ")
}
