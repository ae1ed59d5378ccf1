//! Submits the pipes that were named among the reads.
//!
//! When a job resumes, a pipe that it had read to the end need not be there. If it is, and brings anything, that must
//! be what it brought before.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use thresh_cluster::{Client, Outcome};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::submit::{measure, submit_all};
use crate::inputs::Pipe;

pub struct Feeders {
    tasks: JoinSet<Result<()>>,
    /// Pipes that are being compared with what the job has saved.
    comparing: Arc<AtomicUsize>,
}

impl Feeders {
    pub fn start(client: &Arc<Client>, pipes: Vec<Pipe>, is_resuming: bool) -> Self {
        let mut feeders = Self { tasks: JoinSet::new(), comparing: Arc::default() };
        for pipe in pipes {
            let (client, comparing, runtime) = (client.clone(), feeders.comparing.clone(), Handle::current());
            feeders.tasks.spawn_blocking(move || {
                let reminders = runtime.spawn(client.clone().keep_job_waiting());
                let fed = feed(&runtime, &client, &pipe, is_resuming, &comparing);
                reminders.abort();
                fed
            });
        }
        feeders
    }

    /// Gives the job's outcome, unless a pipe fails first.
    pub async fn beside(mut self, job: impl Future<Output = Result<Outcome>>) -> Result<Outcome> {
        let mut job = std::pin::pin!(job);
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut job => break outcome?,
                Some(fed) = self.tasks.join_next() => fed??,
            }
        };
        while self.comparing.load(SeqCst) > 0 {
            self.tasks.join_next().await.expect("a feeder is comparing")??;
        }
        Ok(outcome)
    }
}

fn feed(runtime: &Handle, client: &Client, pipe: &Pipe, is_resuming: bool, comparing: &AtomicUsize) -> Result<()> {
    let (stream, name) = (runtime.block_on(client.stream(&pipe.stream))?, pipe.path.display().to_string());
    let mut reads = File::open(&pipe.path).map(BufReader::new);
    let is_empty = reads.as_mut().map_or(true, |reads| reads.fill_buf().is_ok_and(<[u8]>::is_empty));
    if let Some(closed) = stream.source().closed {
        if !is_empty {
            comparing.fetch_add(1, SeqCst);
            let is_same = measure(&stream, &name, reads?, |_, _| Ok(()))? == closed;
            ensure!(
                is_same,
                "{name} brings other reads than when this job began; remove its state folder to start afresh"
            );
            comparing.fetch_sub(1, SeqCst);
        }
        return Ok(());
    }
    ensure!(
        !is_resuming || !is_empty,
        "the job was interrupted before it had saved all of {name}; supply those reads again, from their start"
    );
    let extent =
        submit_all(runtime, &stream, &name, reads.with_context(|| format!("cannot read {name}"))?, |_, _| Ok(()))?;
    Ok(runtime.block_on(stream.close(extent))?)
}
