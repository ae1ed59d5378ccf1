//! Streams batches of reads into a job.
//!
//! Each batch goes to the primary for its name in the present team, which answers once it is synced on two nodes. Then all
//! members [bind](crate::binding) it, many batches at a time. If either fails, the client asks for the team again and repeats.
//!
//! A batch is acknowledged only by the team that has saved it, since a later one may have lost its holders. So the client
//! keeps each batch until then, and saves it again if the team has changed. For one that it could not keep, it waits until the new
//! team has as many copies as saving would make.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use thresh_reads::{Batch, Reading};
use tokio::sync::mpsc::UnboundedReceiver;

use super::requests::{Client, QUICK_CALL_LIMIT};
use super::restoring::Restoring;
use super::retries::{ClientError, Retries};
use crate::binding::{Binding, cannot_confirm};
use crate::protocol::copies::Held;
use crate::protocol::messages::{JobUpdate, heartbeat_interval};
use crate::protocol::view::View;
use crate::protocol::{Request, Response, primary};
use crate::source::{BatchDigests, BatchId, Source, SourceChecksum};

/// A client has this many batches of a stream on their way at once.
pub const BATCHES_IN_FLIGHT: usize = 8;
/// The first time limit on saving a batch, which waits for two disks.
const SAVING_LIMIT: Duration = Duration::from_secs(4);
/// A primary that still answers in the same epoch gets this many of those limits.
const LIMITS_WHILE_THERE: u32 = 4;
/// Saved batches are gathered for a millisecond for each node and stream before they are bound, within these limits. Each
/// group costs every member a sync, so this keeps all clients together from adding much to the work of the disks.
const SHORTEST_GATHERING: Duration = Duration::from_millis(100);
const LONGEST_GATHERING: Duration = Duration::from_secs(5);

/// A batch that has been synced on two nodes, and has yet to be acknowledged.
#[derive(Clone)]
pub struct SavedBatch {
    /// Its place in the stream.
    pub ordinal: u64,
    /// The number of its reads.
    pub reads: u64,
    /// The number of their bases.
    pub bases: u64,
    /// Whether its stream is closed, and the job cannot tell with which reads. Only the checksum of all batches shows that.
    pub is_in_doubt: bool,
    digest: u64,
    is_last: bool,
    /// The team that has saved it, unless nobody is to be told of that.
    epoch: Option<u64>,
    /// The batch itself, for a later team.
    kept: Option<Batch>,
}

impl SavedBatch {
    /// Frees its memory. A later team can then acknowledge it only if a copy is left.
    pub fn unkept(self) -> Self {
        Self { kept: None, ..self }
    }

    /// The same for a caller that tells nobody of acknowledgements. Acknowledging it then only keeps other reads out.
    pub fn unpromised(self) -> Self {
        Self { epoch: None, ..self.unkept() }
    }

    fn is_of_other_team(&self, epoch: u64) -> bool {
        self.epoch.is_some_and(|it| it != epoch)
    }
}

/// One stream of a job. A batch may be submitted any number of times, by any number of clients.
pub struct Submission<'a> {
    client: &'a Client,
    source: Source,
    gathering: Duration,
    is_awaited: bool,
    reading: Reading,
    has_warned_of_copies: AtomicBool,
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
        let gathering = Duration::from_millis((self.nodes * streams().count()) as u64);
        let gathering = gathering.clamp(SHORTEST_GATHERING, LONGEST_GATHERING);
        let is_awaited = job_update.arguments.iter().any(|it| it.awaited_pipes.contains_key(&source.id));
        let reading = match job_update.arguments.as_ref().map(|it| it.reading).unwrap_or_default() {
            // The batches are the same. Only what that release has taken whole must still pass when it is sent again.
            Reading::Second if source.closed.is_none() => Reading::Current,
            reading => reading,
        };
        Ok(Submission {
            client: self,
            source: source.clone(),
            gathering,
            is_awaited,
            reading,
            has_warned_of_copies: false.into(),
        })
    }
}

impl Submission<'_> {
    /// The stream, as it stood when it was found.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// The rules by which its text must be cut into batches.
    pub fn reading(&self) -> Reading {
        self.reading
    }

    /// Saves and acknowledges one batch. The caller must know that any acknowledged before it are of the same reads.
    pub async fn submit(&self, ordinal: u64, batch: &Batch) -> Result<(), ClientError> {
        self.acknowledge(&[self.save(ordinal, batch).await?]).await
    }

    /// Returns once the batch is synced on two nodes. Batches may be saved in any order.
    pub async fn save(&self, ordinal: u64, batch: &Batch) -> Result<SavedBatch, ClientError> {
        let (summary, digest, is_last) = (batch.summary(), batch.digest(), batch.is_last());
        let (client, id) = (self.client, BatchId { source: self.source.id, ordinal });
        let (mut retries, mut job_update) = (client.retries(), client.job_update(None).await?);
        loop {
            let mut members = job_update.view.members(client.nodes);
            let count = members.len();
            members.retain(|&node| !job_update.view.only_supplies(node, count));
            let request = Request::Submit { epoch: job_update.view.epoch, id, batch: batch.bytes().clone() };
            let node = members[primary(id, members.len())];
            // To send the batch again would only crowd a slow link further, so a primary that is still there gets longer.
            let limit = retries.limit(SAVING_LIMIT);
            let is_lost = async {
                let mut latest = job_update.clone();
                while latest.view.epoch == job_update.view.epoch {
                    tokio::time::sleep(limit / 2).await;
                    let ping = client.routes.call_by_known_route(limit / 2, node, &Request::Ping).await;
                    if ping.is_err() && !client.routes.is_advancing(node) {
                        break;
                    }
                    // On a crowded link the primary's own news may be late, so any node may tell.
                    let Ok(news) = client.job_update(Some(&latest)).await else { break };
                    latest = news;
                }
                Ok(Response::Later(format!("node {node} has not saved a batch in time")))
            };
            let saved = client.routes.call(LIMITS_WHILE_THERE * limit, node, &request);
            match tokio::select! { biased; answer = saved => answer, answer = is_lost => answer } {
                Ok(answer @ (Response::Done | Response::SavedInDoubt | Response::SavedTwice)) => {
                    self.warn_of_two_copies(matches!(answer, Response::SavedTwice));
                    let (reads, bases, epoch) = (summary.reads, summary.bases, Some(job_update.view.epoch));
                    let (is_in_doubt, kept) = (matches!(answer, Response::SavedInDoubt), Some(batch.clone()));
                    return Ok(SavedBatch { ordinal, reads, bases, is_in_doubt, digest, is_last, epoch, kept });
                }
                answer => retries.after(answer).await?,
            }
            job_update = client.job_update(Some(&job_update)).await?;
        }
    }

    /// Acknowledges the batches that are `saved`, each only after all before it, and reports each. Once no more come, it
    /// gives the rest, which begin with one that is missing or in doubt.
    pub async fn acknowledge_in_order<E: From<ClientError>>(
        &self,
        mut saved: UnboundedReceiver<SavedBatch>,
        mut report: impl FnMut(&SavedBatch) -> Result<(), E>,
    ) -> Result<Vec<SavedBatch>, E> {
        let (mut waiting, mut next) = (BTreeMap::<u64, SavedBatch>::new(), 0);
        while let Some(group) = self.gather(&mut saved).await {
            waiting.extend(group.into_iter().map(|batch| (batch.ordinal, batch)));
            let mut ready = Vec::new();
            while waiting.get(&next).is_some_and(|it| !it.is_in_doubt) {
                ready.extend(waiting.remove(&next));
                next += 1;
            }
            self.acknowledge(&ready).await?;
            ready.iter().try_for_each(&mut report)?;
        }
        Ok(waiting.into_values().collect())
    }

    /// Gives the next group of what is `saved` that is worth acknowledging together, unless no more comes.
    pub async fn gather<T>(&self, saved: &mut UnboundedReceiver<T>) -> Option<Vec<T>> {
        let mut group = vec![saved.recv().await?];
        let rest = async { while saved.recv_many(&mut group, usize::MAX).await > 0 {} };
        let _ = tokio::time::timeout(self.gathering, rest).await;
        Some(group)
    }

    /// Returns once these batches are synced on two members of the present team, and no other reads can take their place.
    pub async fn acknowledge(&self, batches: &[SavedBatch]) -> Result<(), ClientError> {
        if batches.is_empty() {
            return Ok(());
        }
        let (client, source, mut batches) = (self.client, self.source.id, batches.to_vec());
        let (mut retries, mut job_update) = (client.retries(), client.job_update(None).await?);
        loop {
            let epoch = job_update.view.epoch;
            if self.save_again(&mut batches, epoch).await? || self.await_copies(&mut batches).await? {
                job_update = client.job_update(None).await?;
                continue;
            }
            if batches.iter().any(|it| it.is_in_doubt) {
                return Err(ClientError::Refused(cannot_confirm(&self.source)));
            }
            // A stream that is closed has saved no other reads than its own, and its job may end at any moment.
            if self.source.closed.is_some() {
                return Ok(());
            }
            let bind = |it: &SavedBatch| (it.ordinal, Binding { digest: it.digest, is_last: it.is_last, epoch });
            let request = Request::Bind { epoch, source, bindings: batches.iter().map(bind).collect() };
            match self.tell_members(&job_update.view, &request, &retries).await {
                Ok(_) => return Ok(()),
                Err(failure) => retries.after(failure).await?,
            }
            job_update = client.job_update(Some(&job_update)).await?;
        }
    }

    /// Saves those batches again that another team than that of `epoch` has saved, and gives whether there were any. Old disks
    /// can set a job back, so that team's epoch need not be lower.
    async fn save_again(&self, batches: &mut [SavedBatch], epoch: u64) -> Result<bool, ClientError> {
        let mut saves = Vec::new();
        for saved in batches.iter_mut().filter(|it| it.is_of_other_team(epoch)) {
            let Some(batch) = saved.kept.clone() else { continue };
            saves.push(async move { self.save(saved.ordinal, &batch).await.map(|again| *saved = again) });
        }
        let is_any = !saves.is_empty();
        stream::iter(saves).buffer_unordered(BATCHES_IN_FLIGHT).try_collect().await.map(|()| is_any)
    }

    /// Waits until the present team has all copies of those batches that another has saved, and gives whether that took a question.
    async fn await_copies(&self, batches: &mut [SavedBatch]) -> Result<bool, ClientError> {
        let (client, mut restoring) = (self.client, Restoring::default());
        let (mut retries, mut job_update) = (client.retries(), client.job_update(None).await?);
        while job_update.outcome.is_none() {
            let epoch = job_update.view.epoch;
            let asked = Vec::from_iter(batches.iter_mut().filter(|it| it.is_of_other_team(epoch)));
            if asked.is_empty() {
                break;
            }
            let versions = asked.iter().map(|it| (it.ordinal, it.digest)).collect();
            let request = Request::Holds { epoch, source: self.source.id, batches: versions };
            let failure = match self.tell_members(&job_update.view, &request, &retries).await {
                Ok(held) => match restoring.shortage(&held, asked.iter().map(|it| it.ordinal), &mut retries) {
                    Some(shortage) => Ok(shortage.answer(&self.source)),
                    None => {
                        self.warn_of_two_copies(held.iter().any(|it| it.lacks_third_copy));
                        asked.into_iter().for_each(|it| it.epoch = Some(epoch));
                        return Ok(true);
                    }
                },
                Err(failure) => failure,
            };
            retries.after(failure).await?;
            job_update = client.job_update(Some(&job_update)).await?;
        }
        Ok(false)
    }

    fn warn_of_two_copies(&self, lacks_third_copy: bool) {
        if lacks_third_copy && !self.has_warned_of_copies.swap(true, Relaxed) {
            tracing::warn!(
                "the job has no third host at work, so {} is saved with two copies until one is back",
                self.source
            );
        }
    }

    /// Acknowledges the `rest` of a stream that has been read to its end, and has these `digests`.
    pub async fn acknowledge_rest(&self, rest: &[SavedBatch], digests: &BatchDigests) -> Result<(), ClientError> {
        if !rest.iter().any(|it| it.is_in_doubt) {
            return self.acknowledge(rest).await;
        }
        self.confirm(digests).await?;
        self.await_copies(&mut rest.to_vec()).await.map(drop)
    }

    /// Fails unless these are all the batches with which the stream was closed. That ends any doubt of them.
    async fn confirm(&self, digests: &BatchDigests) -> Result<(), ClientError> {
        let (mut retries, mut job_update) = (self.client.retries(), self.client.job_update(None).await?);
        // Another client may have closed it since it was found.
        while self.source.closed.or(self.closing_in(&job_update)).is_none() {
            retries.after(Ok(Response::Later(cannot_confirm(&self.source)))).await?;
            job_update = self.client.job_update(Some(&job_update)).await?;
        }
        let is_same = self.source.closed.or(self.closing_in(&job_update)) == Some(digests.checksum());
        is_same.then_some(()).ok_or_else(|| ClientError::Refused(cannot_confirm(&self.source)))
    }

    /// Says that the stream consists of these batches, all of which have been saved.
    ///
    /// Every member of the team first checks the list and syncs it. The leader then closes the stream for good. That waits
    /// while lost copies are being restored. If a batch has none left, the stream is closed so that the job looks for it, and
    /// this fails unless it is found.
    pub async fn close(&self, digests: &BatchDigests) -> Result<(), ClientError> {
        let (client, source, checksum) = (self.client, self.source.id, digests.checksum());
        client.pipe_checksums.note(source, checksum);
        let (mut retries, mut job_update) = (client.retries(), client.job_update(None).await?);
        let (close, mut is_in_want, mut restoring) = (Request::closing(source, checksum), false, Restoring::default());
        while !(is_in_want && job_update.outcome.is_some()) {
            let request = Request::PrepareClose { epoch: job_update.view.epoch, source, digests: digests.clone() };
            let failure =
                match (self.tell_members(&job_update.view, &request, &retries).await, self.closing_in(&job_update)) {
                    (Ok(held), _) => {
                        let Some(shortage) = restoring.shortage(&held, 0..digests.batches(), &mut retries) else {
                            return if is_in_want { Ok(()) } else { client.tell(&close).await };
                        };
                        if shortage.is_loss && !std::mem::replace(&mut is_in_want, true) {
                            client.tell(&close).await?;
                        }
                        Ok(shortage.answer(&self.source))
                    }
                    // The leader may have lost that closing since, and would then take any other unchecked.
                    (Err(_), Some(closing)) if closing != checksum => {
                        return Err(ClientError::Refused(format!(
                            "{} was closed with other reads than these",
                            self.source
                        )));
                    }
                    (Err(_), Some(_)) if !is_in_want => {
                        client.tell(&close).await?;
                        // A job whose stream is closed already may end at any moment, so this is not waited for to the end.
                        let _ = tokio::time::timeout(SAVING_LIMIT, self.offer_list(digests, job_update)).await;
                        return Ok(());
                    }
                    (Err(failure), _) => failure,
                };
            retries.after(failure).await?;
            job_update = client.job_update(Some(&job_update)).await?;
        }
        Ok(())
    }

    /// Says whether the pipe of a closed stream has brought the same reads again, if the job may be waiting to hear that. It
    /// then ends if the pipe has not.
    pub async fn report_comparison(&self, is_same: bool) -> Result<(), ClientError> {
        // No stream is closed without a batch, so the default is never its checksum.
        let checksum = self.source.closed.filter(|_| is_same).unwrap_or_default();
        let (client, request) = (self.client, Request::closing(self.source.id, checksum));
        client.pipe_checksums.note(self.source.id, checksum);
        if self.is_awaited {
            client.tell(&request).await?;
        } else if self.source.closed.is_some() && self.source.declared.is_pipe_of_peer() {
            // A new leader may have begun to wait since the stream was found. If none has, the job may end at any moment.
            let end = async {
                while client.routes.first_to_answer(SAVING_LIMIT, 0..client.nodes).await.is_some() {
                    tokio::time::sleep(QUICK_CALL_LIMIT).await;
                }
            };
            tokio::select! { biased; _ = client.tell(&request) => {}, () = end => {} }
        }
        Ok(())
    }

    /// Gives the list of a closed stream to a later team than the `stale` one, in case the job has lost it.
    async fn offer_list(&self, digests: &BatchDigests, mut stale: Arc<JobUpdate>) -> Result<(), ClientError> {
        let mut retries = self.client.retries();
        loop {
            let latest = self.client.job_update(Some(&stale)).await?;
            let request =
                Request::PrepareClose { epoch: latest.view.epoch, source: self.source.id, digests: digests.clone() };
            match self.tell_members(&latest.view, &request, &retries).await {
                Err(failure) if latest.outcome.is_none() => retries.after(failure).await?,
                _ => return Ok(()),
            }
            stale = latest;
        }
    }

    fn closing_in(&self, job_update: &JobUpdate) -> Option<SourceChecksum> {
        job_update.sources.as_ref()?.iter().find(|it| it.id == self.source.id)?.closed
    }

    /// Asks the first member of a team, and if that agrees, all the others. Gives the batches that each says it holds. The
    /// error is the worst of the answers.
    async fn tell_members(
        &self,
        view: &View,
        request: &Request,
        retries: &Retries,
    ) -> Result<Vec<Held>, io::Result<Response>> {
        let (members, limit) = (view.members(self.client.nodes), retries.limit(SAVING_LIMIT));
        let ((first, others), mut held) = (members.split_at(members.len().min(1)), Vec::new());
        for nodes in [first, others] {
            let mut failures = Vec::new();
            for answer in join_all(nodes.iter().map(|&node| self.client.routes.call(limit, node, request))).await {
                match answer {
                    Ok(Response::Done) => {}
                    Ok(Response::Held(batches)) => held.push(*batches),
                    failure => failures.push(failure),
                }
            }
            if let Some(worst) = failures.into_iter().max_by_key(|answer| matches!(answer, Ok(Response::Refused(_)))) {
                return Err(worst);
            }
        }
        Ok(held)
    }
}
