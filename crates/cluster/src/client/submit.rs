//! Streams batches into a job.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use thresh_reads::Batch;

use super::{Client, ClientError};
use crate::protocol::{Request, Response, primary};
use crate::source::{BatchDigests, BatchId, Source};

/// The first limit on saving a batch, which waits for two disks.
const SAVING: Duration = Duration::from_secs(4);
const REMINDER: Duration = Duration::from_secs(1);

/// One stream of a job. A batch may be submitted any number of times, by any number of clients.
pub struct Submission<'a> {
    client: &'a Client,
    source: Source,
}

impl Client {
    /// Keeps the job from giving up on its open streams, however long the reads take to come.
    pub async fn keep_job_waiting(self: Arc<Self>) -> Infallible {
        loop {
            // If the job is gone, the next batch will show it.
            let _ = self.tell(&Request::StillSubmitting).await;
            tokio::time::sleep(REMINDER).await;
        }
    }

    /// Finds one of the streams that the job was started with.
    pub async fn stream(&self, name: &str) -> Result<Submission<'_>, ClientError> {
        let job_update = self.job_update(None).await?;
        let streams =
            || job_update.sources.iter().flat_map(|sources| sources.iter()).filter(|source| source.is_stream());
        let source = streams().find(|source| source.declared.name == name).ok_or_else(|| {
            let names: Vec<_> = streams().map(|source| &source.declared.name).collect();
            ClientError::Refused(format!(
                "the job expects no stream `{name}`, only {names:?}; name it with --stream when starting the job"
            ))
        })?;
        Ok(Submission { client: self, source: source.clone() })
    }
}

impl Submission<'_> {
    /// The stream, as it stood when it was found.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// Resolves once the batch is saved.
    pub async fn submit(&self, ordinal: u64, batch: &Batch) -> Result<(), ClientError> {
        let (client, id) = (self.client, BatchId { source: self.source.id, ordinal });
        let (mut attempts, mut job_update) = (client.attempts(), client.job_update(None).await?);
        loop {
            let members = job_update.view.members(client.nodes);
            let request = Request::Submit { epoch: job_update.view.epoch, id, batch: batch.bytes().clone() };
            match client.bulk.call_within(attempts.limit(SAVING), members[primary(id, members.len())], &request).await {
                Ok(Response::Done) => return Ok(()),
                answer => attempts.after(answer).await?,
            }
            job_update = client.job_update(Some(&job_update)).await?;
        }
    }

    /// Says that the stream consists of these batches, all of which have been saved.
    ///
    /// Every member of the team first checks the list and syncs it. The leader then closes the stream for good.
    pub async fn close(&self, digests: &BatchDigests) -> Result<(), ClientError> {
        let (client, source) = (self.client, self.source.id);
        let (mut attempts, mut job_update) = (client.attempts(), client.job_update(None).await?);
        loop {
            let request = Request::PrepareClose { epoch: job_update.view.epoch, source, digests: digests.clone() };
            let ask = |node| client.bulk.call_within(attempts.limit(SAVING), node, &request);
            let answers = join_all(job_update.view.members(client.nodes).into_iter().map(ask)).await;
            let setbacks = answers.into_iter().filter(|answer| !matches!(answer, Ok(Response::Done)));
            let setback = setbacks.max_by_key(|answer| matches!(answer, Ok(Response::Refused(_))));
            // A job whose stream is closed already may end at any moment, and need not get the list again.
            let mut sources = job_update.sources.iter().flat_map(|sources| sources.iter());
            let is_closed = sources.any(|it| it.id == source && it.closed.is_some());
            match setback.filter(|_| !is_closed) {
                Some(setback) => attempts.after(setback).await?,
                None => return client.tell(&Request::Close { source, checksum: digests.checksum() }).await,
            }
            job_update = client.job_update(Some(&job_update)).await?;
        }
    }
}
