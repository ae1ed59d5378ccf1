//! Submits the pipes that were named among the reads.
//!
//! A pipe that has been saved to its end gets a receipt. When a job resumes, such a pipe need not be there. If it is,
//! and brings anything, that must be what it brought before. That is settled before any node starts, since the job
//! would not wait for it.

use std::fs::File;
use std::io::{BufRead, BufReader, IsTerminal};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use thresh_cluster::{BatchDigests, Client, Outcome};
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use super::submit::{measure, submit_all};
use crate::inputs::Pipe;
use crate::state::StateDir;

#[derive(Default)]
pub struct Pipes(Vec<Feeder>);

struct Feeder {
    pipe: Pipe,
    folder: PathBuf,
    receipt: String,
    is_resuming: bool,
}

impl Pipes {
    /// Reads the pipes that have a receipt in `folder`, side by side because one program may be writing to all.
    pub fn check(pipes: Vec<Pipe>, folder: PathBuf, job: u64, is_resuming: bool) -> Result<Self> {
        let feeder = |pipe: Pipe| {
            let receipt =
                format!("pipe-{:016x}.json", xxhash_rust::xxh3::xxh3_64_with_seed(pipe.stream.as_bytes(), job));
            Feeder { pipe, folder: folder.clone(), receipt, is_resuming }
        };
        let feeders: Vec<_> = pipes.into_iter().map(feeder).collect();
        std::thread::scope(|scope| {
            let checks: Vec<_> = feeders.iter().map(|feeder| scope.spawn(|| feeder.check())).collect();
            checks.into_iter().try_for_each(|check| check.join().expect("a panic ends the process"))
        })?;
        Ok(Self(feeders))
    }

    /// Gives the job's outcome, unless a pipe fails first.
    pub async fn feed_beside(
        self,
        client: &Arc<Client>,
        job: impl Future<Output = Result<Outcome>>,
    ) -> Result<Outcome> {
        let mut tasks = JoinSet::new();
        for feeder in self.0 {
            let (client, runtime) = (client.clone(), Handle::current());
            tasks.spawn_blocking(move || {
                let reminders = runtime.spawn(client.clone().keep_job_waiting());
                let fed = feeder.feed(&runtime, &client);
                reminders.abort();
                fed
            });
        }
        let mut job = std::pin::pin!(job);
        loop {
            tokio::select! {
                biased;
                outcome = &mut job => return outcome,
                Some(fed) = tasks.join_next() => fed??,
            }
        }
    }
}

impl Feeder {
    fn saved(&self) -> Option<BatchDigests> {
        StateDir(self.folder.clone()).read_json(&self.receipt)
    }

    fn check(&self) -> Result<()> {
        let (Some(saved), name) = (self.saved(), self.pipe.path.display().to_string()) else { return Ok(()) };
        tracing::info!("{name} is saved already; waiting for it to bring the same reads, or to be closed");
        let Some(mut reads) = File::open(&self.pipe.path).ok().filter(|it| !it.is_terminal()).map(BufReader::new)
        else {
            return Ok(());
        };
        ensure!(
            reads.fill_buf()?.is_empty() || measure(self.pipe.batch_size, &name, reads, |_, _| Ok(()))? == saved,
            "{name} brings other reads than when this job began; remove its state folder to start afresh"
        );
        Ok(())
    }

    fn feed(&self, runtime: &Handle, client: &Client) -> Result<()> {
        let (stream, name) =
            (runtime.block_on(client.stream(&self.pipe.stream))?, self.pipe.path.display().to_string());
        if let Some(saved) = self.saved() {
            return Ok(runtime.block_on(stream.close(&saved))?);
        }
        let mut reads = File::open(&self.pipe.path).map(BufReader::new);
        let is_empty = reads.as_mut().map_or(true, |reads| reads.fill_buf().is_ok_and(<[u8]>::is_empty));
        if is_empty && stream.source().closed.is_some() {
            return Ok(());
        }
        ensure!(
            !self.is_resuming || !is_empty,
            "the job was interrupted before it had saved all of {name}; supply those reads again, from their start"
        );
        let reads = reads.with_context(|| format!("cannot read {name}"))?;
        let digests = submit_all(runtime, &stream, &name, reads, |_, _| Ok(()))?;
        StateDir::create(&self.folder)?.write_json(&self.receipt, &digests)?;
        Ok(runtime.block_on(stream.close(&digests))?)
    }
}
