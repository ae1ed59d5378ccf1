//! Streams batches of reads into a job.
//!
//! Each batch goes to the primary for its name in the present team, which answers once it is synced on two nodes. If
//! that fails, the client asks for the team again and repeats.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use thresh_reads::Batch;

use super::requests::Client;
use super::retries::ClientError;
use crate::protocol::messages::heartbeat_interval;
use crate::protocol::{Request, Response, primary};
use crate::source::{BatchDigests, BatchId, Source};

/// The first time limit on saving a batch, which waits for two disks.
const SAVING_LIMIT: Duration = Duration::from_secs(4);
/// A primary that still answers in the same epoch gets this many of those limits.
const LIMITS_WHILE_THERE: u32 = 4;

/// One stream of a job. A batch may be submitted any number of times, by any number of clients.
pub struct Submission<'a> {
    client: &'a Client,
    source: Source,
}

impl Client {
    /// Tells the leader again and again that a client is still there, so that the job waits for its open streams
    /// however long the reads take to come.
    pub async fn keep_job_waiting(self: Arc<Self>) -> Infallible {
        loop {
            // If the job is gone, the next batch will show it.
            let _ = self.tell(&Request::StillSubmitting).await;
            tokio::time::sleep(heartbeat_interval(self.nodes)).await;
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

    /// Returns once the batch is saved.
    pub async fn submit(&self, ordinal: u64, batch: &Batch) -> Result<(), ClientError> {
        let (client, id) = (self.client, BatchId { source: self.source.id, ordinal });
        let (mut retries, mut job_update) = (client.retries(), client.job_update(None).await?);
        loop {
            let members = job_update.view.members(client.nodes);
            let request = Request::Submit { epoch: job_update.view.epoch, id, batch: batch.bytes().clone() };
            let node = members[primary(id, members.len())];
            // To send the batch again would only crowd a slow link further, so a primary that is still there gets longer.
            let limit = retries.limit(SAVING_LIMIT);
            let is_lost = async {
                let mut latest = job_update.clone();
                while latest.view.epoch == job_update.view.epoch {
                    tokio::time::sleep(limit / 2).await;
                    let Ok(_) = client.routes.call_by_known_route(limit / 2, node, &Request::Ping).await else { break };
                    // On a crowded link the primary's own news may be late, so any node may tell.
                    let Ok(news) = client.job_update(Some(&latest)).await else { break };
                    latest = news;
                }
                Ok(Response::Later(format!("node {node} has not saved a batch in time")))
            };
            let saved = client.routes.call(LIMITS_WHILE_THERE * limit, node, &request);
            match tokio::select! { biased; answer = saved => answer, answer = is_lost => answer } {
                Ok(Response::Done) => return Ok(()),
                answer => retries.after(answer).await?,
            }
            job_update = client.job_update(Some(&job_update)).await?;
        }
    }

    /// Says that the stream consists of these batches, all of which have been saved.
    ///
    /// Every member of the team first checks the list and syncs it. The leader then closes the stream for good.
    pub async fn close(&self, digests: &BatchDigests) -> Result<(), ClientError> {
        let (client, source) = (self.client, self.source.id);
        let (mut retries, mut job_update) = (client.retries(), client.job_update(None).await?);
        loop {
            let request = Request::PrepareClose { epoch: job_update.view.epoch, source, digests: digests.clone() };
            let ask = |node| client.routes.call(retries.limit(SAVING_LIMIT), node, &request);
            let answers = join_all(job_update.view.members(client.nodes).into_iter().map(ask)).await;
            let failures = answers.into_iter().filter(|answer| !matches!(answer, Ok(Response::Done)));
            let failure = failures.max_by_key(|answer| matches!(answer, Ok(Response::Refused(_))));
            // A job whose stream is closed already may end at any moment, and need not get the list again.
            let mut sources = job_update.sources.iter().flat_map(|sources| sources.iter());
            let is_closed = sources.any(|it| it.id == source && it.closed.is_some());
            match failure.filter(|_| !is_closed) {
                Some(failure) => retries.after(failure).await?,
                None => return client.tell(&Request::Close { source, checksum: digests.checksum() }).await,
            }
            job_update = client.job_update(Some(&job_update)).await?;
        }
    }
}
