//! Shows how a job is getting on: as a bar on a terminal, and as plain lines in a log.

use std::convert::Infallible;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use thresh_cluster::{Client, Status};
use tokio::time::{Instant, sleep};

const POLL: Duration = Duration::from_millis(250);
/// A log gets a line for each phase that is seen, and otherwise one this often.
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const BAR: &str = "{elapsed:>4} [{bar:28}] {percent:>3}% {per_sec:>12} {eta:>4} left  {wide_msg}";

/// Passes each status to `observe` as well.
pub async fn show(client: &Client, mut observe: impl FnMut(&Status)) -> Infallible {
    let style = ProgressStyle::with_template(BAR).expect("the template is valid").progress_chars("=> ");
    let bar = ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear);
    let (mut shown, mut logged) = (None, Instant::now());
    loop {
        sleep(POLL).await;
        let Ok(status) = client.status().await else { continue };
        observe(&status);
        let step = Some((status.epoch, status.k, status.phase, status.published));
        let is_new_step = std::mem::replace(&mut shown, step) != step;
        if is_new_step {
            bar.reset_eta();
        }
        bar.set_length(status.total.max(1));
        bar.set_position(status.done);
        bar.set_message(headline(&status));
        if bar.is_hidden() && (is_new_step || !status.published && logged.elapsed() > LOG_INTERVAL) {
            tracing::info!("{}", headline(&status));
            logged = Instant::now();
        }
    }
}

/// What the job is doing or waiting for, in one line.
pub fn headline(status: &Status) -> String {
    if let Some(pause) = &status.pause {
        return format!("paused, and fails in {} s: {}", pause.seconds_left, pause.reason);
    }
    if status.published {
        return "published".to_owned();
    }
    let mut line = status.phase.to_string();
    if status.k > 0 {
        line += &format!(" at k={}", status.k);
    }
    if status.total > 0 {
        line += &format!(", {} of {}", status.done, status.total);
    }
    if !status.open_streams.is_empty() {
        line += &format!(", with streams {:?} open", status.open_streams);
    }
    for node in status.waiting_for.iter().map(|&node| &status.nodes[node]) {
        line += &format!(", waiting for node {} on {}", node.node, node.host.as_deref().unwrap_or("an unknown host"));
    }
    line
}
