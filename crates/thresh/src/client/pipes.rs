//! Submits the pipes that were named among the reads.
//!
//! A pipe that has been saved to its end has its checksum in the manifest. When the job resumes, the pipe must bring the
//! same reads again, because nothing else shows that this command means the same sample. That is settled before any
//! node starts, since the job would not wait for it. With `--use-saved-pipes` the user vouches for it instead.
//!
//! A node of `--peers` may have the manifest of a job that has finished without it, which only the others know. So it joins
//! them even with other reads. A job that has closed this stream then ends, and a new job gets the reads. If the node has lost
//! its manifest, a job that is resumed waits until the pipe has been compared.
//!
//! Only the running job can tell whether it has lost batches of the pipe, so they are kept in a spool until it has. A
//! pipe that is vouched for is left unread until then, unless its writer may have another pipe still to fill.

use std::io::IsTerminal;
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use thresh_cluster::{Client, ClientError, Outcome, Phase, Source, SourceChecksum, SourceId, Submission};
use thresh_reads::{Batch, Lane, Reading, Stream};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};

use super::spool::Spool;
use super::submit::{measure, submit_all};
use crate::inputs::Pipe;
use crate::process::exit::Transient;

/// How often a feeder that could restore lost batches asks whether the job needs them.
const SPOOL_POLL: Duration = Duration::from_millis(500);
/// A node whose job has ended needs less than this to tell the others.
const LONGEST_STAY: Duration = Duration::from_secs(3);

/// The pipes that this process reads.
pub struct Pipes(Vec<Feeder>);

struct Feeder {
    pipe: Pipe,
    /// Where its spool goes.
    folder: PathBuf,
    use_saved: bool,
    /// Set if the pipe has been opened early. Closing it would end the program that writes to it.
    opened: Option<Lane<Stream<'static>>>,
    /// The thread that is opening it early.
    opening: Option<JoinHandle<Option<Lane<Stream<'static>>>>>,
    is_resumed: bool,
    /// The rules by which the job reads its streams.
    reading: Reading,
    /// Whether another pipe has yet to be read, whose writer may be waiting to write to this one.
    may_hold_others_up: bool,
    /// If an earlier attempt has saved the whole pipe: as which source, and with which checksum.
    saved: Option<(SourceId, SourceChecksum)>,
    /// The pipe's batches, if it has been read only to compare it with the saved ones.
    spool: Option<Spooled>,
    /// The same, if they are not known to be those that this job has saved.
    unsaved: Option<Spooled>,
    /// Whether the user has vouched for the saved reads, so that the pipe has not been read.
    is_unread: bool,
    /// Set once it is certain that the job's stream holds this pipe's reads.
    is_confirmed: Arc<AtomicBool>,
}

/// All batches of a pipe.
struct Spooled {
    spool: Spool,
    checksum: SourceChecksum,
}

impl Spooled {
    fn of(batch_size: u64, reads: Lane<Stream>, folder: &Path, offer: impl Fn(u64, &Batch) + Sync) -> Result<Self> {
        let spool = Spool::new(folder);
        let keep = |ordinal, batch: &_| {
            spool.add(ordinal, batch);
            offer(ordinal, batch);
            Ok(())
        };
        let checksum = measure(batch_size, reads, keep)?.checksum();
        Ok(Self { spool, checksum })
    }
}

impl Pipes {
    /// Opens nothing yet.
    pub fn new(pipes: Vec<Pipe>, folder: &Path, use_saved: bool) -> Self {
        let feeder = |pipe| {
            let (folder, is_confirmed) = (folder.to_owned(), Arc::default());
            Feeder {
                pipe,
                folder,
                use_saved,
                opened: None,
                opening: None,
                is_resumed: false,
                reading: Reading::default(),
                may_hold_others_up: false,
                saved: None,
                spool: None,
                unsaved: None,
                is_unread: false,
                is_confirmed,
            }
        };
        Self(pipes.into_iter().map(feeder).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The streams of the pipes that are not known to have been saved, and that the user does not vouch for.
    pub fn unread(&self) -> Vec<String> {
        self.0.iter().filter(|it| it.saved.is_none() && !it.use_saved).map(|it| it.pipe.stream.clone()).collect()
    }

    /// Whether the pipes bring reads. They do not if one is gone, or if all turn out empty. All are waited for at once,
    /// and only until one has reads, since a program may be writing to one after the other.
    pub fn bring_reads(&mut self) -> bool {
        if self
            .0
            .iter()
            .any(|it| it.use_saved || !it.pipe.files.files().all(|path| thresh_reads::look_at(path).is_ok()))
        {
            return false;
        }
        let (sender, answers) = mpsc::channel();
        for feeder in &mut self.0 {
            let (pipe, sender) = (feeder.pipe.clone(), sender.clone());
            feeder.opening = Some(std::thread::spawn(move || {
                let mut opened = pipe.open().ok();
                let _ = sender.send(has_reads(&pipe, &mut opened));
                opened
            }));
        }
        drop(sender);
        answers.iter().any(|has_reads| has_reads)
    }

    /// Prepares to resume a job with these sources.
    pub fn resume(&mut self, sources: &[Source], reading: Reading) {
        for feeder in &mut self.0 {
            let source = sources.iter().find(|it| it.declared.name == feeder.pipe.stream);
            (feeder.saved, feeder.is_resumed) = (source.and_then(|it| Some((it.id, it.closed?))), true);
            feeder.reading = reading;
            feeder.is_confirmed.store(feeder.saved.is_some() && feeder.use_saved, Relaxed);
        }
        let is_any_unsaved = self.0.iter().any(|it| it.saved.is_none());
        let may_hold_others_up = is_any_unsaved && self.0.len() > 1;
        self.0.iter_mut().for_each(|it| it.may_hold_others_up = may_hold_others_up);
    }

    pub fn must_be_compared(&self) -> bool {
        self.0.iter().any(|it| it.saved.is_some() && !it.use_saved)
    }

    /// Fails if a pipe brings other reads than were saved, unless that job `may_have_finished`. If one has to be read
    /// for that, all are, side by side, because one program may be writing to all.
    pub fn compare(&mut self, may_have_finished: bool) -> Result<()> {
        if !self.must_be_compared() {
            return Ok(());
        }
        std::thread::scope(|scope| {
            let checks: Vec<_> =
                self.0.iter_mut().map(|feeder| scope.spawn(|| feeder.check(may_have_finished))).collect();
            checks.into_iter().try_for_each(|check| check.join().expect("a panic ends the process"))
        })
    }

    /// Gives the job's outcome, unless a pipe fails.
    pub async fn feed_beside(
        self,
        client: &Arc<Client>,
        job: impl Future<Output = Result<Outcome>>,
    ) -> Result<Outcome> {
        let confirmations: Vec<_> = self.0.iter().map(|feeder| feeder.is_confirmed.clone()).collect();
        let mut tasks = JoinSet::new();
        for mut feeder in self.0 {
            let (client, runtime) = (client.clone(), Handle::current());
            tasks.spawn_blocking(move || {
                let reminders = runtime.spawn(client.clone().keep_job_waiting());
                let fed = feeder.feed(&runtime, &client);
                reminders.abort();
                if feeder.spool.is_some() || feeder.is_unread {
                    runtime.clone().spawn_blocking(move || {
                        if let Err(error) = feeder.restore(&runtime, &client) {
                            tracing::warn!("cannot supply the batches of {} again: {error:#}", feeder.name());
                        }
                    });
                }
                fed
            });
        }
        let mut job = std::pin::pin!(job);
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut job => break outcome?,
                Some(fed) = tasks.join_next() => {
                    let Err(error) = fed?.map_err(|error| transient_if_interrupted(client, error)) else { continue };
                    tokio::select! { biased; _ = &mut job => {}, () = stay_if_ended(client) => {} }
                    return Err(error);
                }
            }
        };
        // A node that has lost its folder and rejoins a running job finds its stream closed. The job does not wait for the
        // pipe then, but this command may succeed only if the pipe brings the same reads.
        while matches!(outcome, Outcome::Published(_)) && !confirmations.iter().all(|it| it.load(Relaxed)) {
            let Some(fed) = tasks.join_next().await else { break };
            fed?.context("the contigs are those of the reads that were saved earlier")?;
        }
        Ok(outcome)
    }
}

/// The failure of a pipe may have ended the job, and this process may have the only node that can tell the others so.
async fn stay_if_ended(client: &Client) {
    if matches!(tokio::time::timeout(LONGEST_STAY, client.status()).await, Ok(Ok(status)) if status.outcome.is_some()) {
        tokio::time::sleep(LONGEST_STAY).await;
    }
}

/// A job that does not answer, or has failed for lost nodes, may be resumed. That is no fault of the pipe's.
fn transient_if_interrupted(client: &Client, error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(ClientError::Refused(_)) if !client.has_heard_of_interruption() => error,
        Some(_) => Transient(format!("{error:#}")).into(),
        None => error,
    }
}

impl Feeder {
    fn name(&self) -> String {
        self.pipe.files.to_string()
    }

    fn open(&mut self) -> Result<Lane<Stream<'static>>> {
        if let Some(thread) = self.opening.take() {
            self.opened = thread.join().expect("a panic ends the process");
        }
        let streams = self.opened.take().map_or_else(|| self.pipe.open(), Ok)?;
        Ok(streams.map(|it| Stream {
            must_have_reads: it.must_have_reads && !self.pipe.is_only_input,
            reading: self.reading,
            ..it
        }))
    }

    fn has_reads(&mut self) -> bool {
        self.opened = self.open().ok();
        has_reads(&self.pipe, &mut self.opened)
    }

    fn check(&mut self, may_have_finished: bool) -> Result<()> {
        let Some((_, saved)) = self.saved else {
            self.unsaved = self.read_through(|_, _| ())?;
            return Ok(());
        };
        if !self.confirm(saved, |_, _| ())? {
            ensure!(may_have_finished, self.complaint());
            tracing::warn!("{} brings other reads than before, so only a new job can take them", self.name());
            self.saved = None;
        }
        Ok(())
    }

    /// Spools the pipe's batches, if it brings any reads. It calls `offer` with each as it comes.
    fn read_through(&mut self, offer: impl Fn(u64, &Batch) + Sync) -> Result<Option<Spooled>> {
        if !self.has_reads() {
            return Ok(None);
        }
        let (reads, batch_size) = (self.open()?, self.pipe.batch_size);
        Spooled::of(batch_size, reads, &self.folder, offer).map(Some)
    }

    /// What the pipe is if it is empty.
    fn nothing(&self) -> Lane<Stream<'static>> {
        self.pipe.files.as_ref().map(|_| Stream::new(self.name(), std::io::empty()))
    }

    fn complaint(&self) -> String {
        let remedy = "remove the state folder on every host to start afresh";
        format!("{} brings other reads than when this job began; {remedy}", self.name())
    }

    /// Gives whether the pipe brings the reads that have been saved from it. See [`Feeder::read_through`].
    fn confirm(&mut self, saved: SourceChecksum, offer: impl Fn(u64, &Batch) + Sync) -> Result<bool> {
        if !self.use_saved {
            let name = self.name();
            if self.unsaved.is_none() {
                tracing::info!("{name} has been saved before; reading it to see that it brings the same reads");
                self.unsaved = self.read_through(&offer)?;
            }
            if self.unsaved.as_ref().is_some_and(|it| it.checksum != saved) {
                return Ok(false);
            }
            let spooled = match self.unsaved.take() {
                Some(spooled) => spooled,
                None => Spooled::of(self.pipe.batch_size, self.nothing(), &self.folder, &offer)?,
            };
            ensure!(
                spooled.checksum == saved,
                "{name} brings no reads, but the state folder holds reads that it brought before; supply those again, or \
                 add --use-saved-pipes to assemble them as they were saved"
            );
            self.spool = Some(spooled);
        }
        self.is_unread = self.use_saved;
        self.is_confirmed.store(true, Relaxed);
        Ok(true)
    }

    fn feed(&mut self, runtime: &Handle, client: &Arc<Client>) -> Result<()> {
        let (stream, name) = (runtime.block_on(client.stream(&self.pipe.stream))?, self.name());
        self.reading = stream.reading();
        let (source, saved) = (stream.source(), self.saved.take());
        if let Some(spooled) = self.spool.take() {
            self.unsaved = Some(spooled);
        }
        if let Some((_, saved)) = saved.filter(|&(id, _)| id == source.id && self.use_saved) {
            self.is_unread = true;
            // The batch of an empty pipe can be sent again even if the pipe has not been read.
            if measure(self.pipe.batch_size, self.nothing(), |_, _| Ok(()))?.checksum() == saved {
                return Ok(runtime.block_on(stream.close(&submit_all(runtime, &stream, self.nothing())?))?);
            }
            // A leader that does not know of the closing yet will learn of it from the manifests.
            return Ok(runtime.block_on(stream.report_comparison(true))?);
        }
        if let Some(closed) = source.closed {
            let is_same = offering(runtime, client, &stream, |offer| self.confirm(closed, offer));
            let reported = runtime.block_on(stream.report_comparison(matches!(is_same, Ok(true))));
            return if is_same? { Ok(reported?) } else { bail!(self.complaint()) };
        }
        let digests = if let Some(Spooled { spool, .. }) = self.unsaved.take() {
            spool
                .for_each(|ordinal, batch| Ok(runtime.block_on(stream.submit(ordinal, batch))?))
                .with_context(|| format!("cannot submit {name} from its copy in the state folder"))?
        } else {
            ensure!(
                !self.is_resumed || self.has_reads(),
                "the job was interrupted before it had saved all of {name}; supply those reads again, from their start"
            );
            ensure!(
                self.is_resumed || !self.use_saved || self.has_reads(),
                "{name} brings no reads, and none have been saved from it for --use-saved-pipes; check --state-dir"
            );
            submit_all(runtime, &stream, self.open()?)?
        };
        self.is_confirmed.store(true, Relaxed);
        Ok(runtime.block_on(stream.close(&digests))?)
    }

    /// Sends the pipe's batches again if the job pauses before it has all of its reads. Their stream is closed by now, and
    /// counts no others. It is closed again, since the job may have lost the list that tells them from any others.
    fn restore(&mut self, runtime: &Handle, client: &Arc<Client>) -> Result<()> {
        if self.is_unread && self.may_hold_others_up {
            let stream = runtime.block_on(client.stream(&self.pipe.stream))?;
            self.spool = offering(runtime, client, &stream, |offer| self.read_through(offer))?;
        }
        loop {
            match runtime.block_on(client.status()) {
                Ok(status) if status.pause.is_some() => break,
                Ok(status) if [Phase::START, Phase::INGEST].contains(&status.phase) => std::thread::sleep(SPOOL_POLL),
                _ => return Ok(()),
            }
        }
        let stream = runtime.block_on(client.stream(&self.pipe.stream))?;
        let digests = match self.spool.take() {
            Some(Spooled { spool, .. }) => {
                spool.for_each(|ordinal, batch| Ok(runtime.block_on(stream.save(ordinal, batch)).map(drop)?))?
            }
            None if self.has_reads() => submit_all(runtime, &stream, self.open()?)?,
            None => return Ok(()),
        };
        Ok(runtime.block_on(stream.close(&digests))?)
    }
}

/// Lets `read` offer batches, which are sent while the job is paused. It may have paused for these, and waits only for as
/// long as they keep coming.
fn offering<T>(
    runtime: &Handle,
    client: &Arc<Client>,
    stream: &Submission,
    read: impl FnOnce(&(dyn Fn(u64, &Batch) + Sync)) -> T,
) -> T {
    let (is_paused, watching) = watch_for_pause(runtime, client);
    let result = read(&|ordinal, batch| {
        let mut is_paused = is_paused.clone();
        runtime.block_on(async {
            tokio::select! { biased; _ = is_paused.wait_for(|it| !it) => {}, _ = stream.save(ordinal, batch) => {} }
        });
    });
    watching.abort();
    result
}

/// Keeps asking whether the job is paused, until the task is aborted.
fn watch_for_pause(runtime: &Handle, client: &Arc<Client>) -> (watch::Receiver<bool>, AbortHandle) {
    let ((sender, is_paused), client) = (watch::channel(false), client.clone());
    let watching = runtime.spawn(async move {
        loop {
            let status = tokio::time::timeout(4 * SPOOL_POLL, client.status()).await;
            sender.send_replace(matches!(status, Ok(Ok(status)) if status.pause.is_some()));
            tokio::time::sleep(SPOOL_POLL).await;
        }
    });
    (is_paused, watching.abort_handle())
}

/// Waits for the first byte. A pipe that is gone has no reads, and neither has a terminal.
fn has_reads(pipe: &Pipe, opened: &mut Option<Lane<Stream<'static>>>) -> bool {
    let Some(Lane::Single(first) | Lane::Interleaved(first) | Lane::Paired(first, _)) = opened else { return false };
    !is_terminal(pipe.files.first()) && first.is_empty().is_ok_and(|is_empty| !is_empty)
}

/// Only a device is opened to find this out, because opening a named pipe once more would disturb its writer.
fn is_terminal(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.file_type().is_char_device())
        && thresh_files::open_input(path).is_ok_and(|it| it.is_terminal())
}
