//! Takes a stream's batches from clients.
//!
//! 1. A client has any member *save* a batch, which syncs it on two nodes. That keeps no other reads out.
//! 2. Once all earlier batches are saved too, it has every member [bind](crate::binding) the batch, and only then calls it
//!    acknowledged. The member of rank 0 is asked before the rest, so it decides between clients that race. If another team has
//!    saved the batch, the client first saves it again, or waits until this one *holds* as many copies as saving would make.
//! 3. To close the stream, it sends every member the list of all its digests, in the same way. That binds the whole stream
//!    and its end, so the leader may get the closing in any later epoch. Each says which of the batches it holds.
//! 4. The leader closes the stream with the list's checksum. From then on only the listed versions are accepted or counted.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Interrupter};
use thresh_reads::Batch;

use super::Store;
use super::replicator::Replicator;
use crate::binding::{Binding, Bindings, cannot_confirm, other_reads};
use crate::protocol::copies::{Held, Redundancy};
use crate::protocol::{Durability, Response};
use crate::source::{BatchDigests, BatchId, BatchVersion, Source, SourceId};
use crate::spec::Location;

/// Answers clients for one member in one epoch.
pub(crate) struct SubmitHandler {
    pub store: Arc<Store>,
    pub replicator: Arc<Replicator>,
    pub interrupter: Interrupter,
    pub location: Location,
    /// What the team gives each batch whose copies it restores.
    pub restored: Redundancy,
    /// Is called for each batch that has been saved, to show progress.
    pub on_saved: Box<dyn Fn(&Source) + Send + Sync>,
    /// Ends the job if this member has no memory for streams of so many batches in all.
    pub ensure_room: Box<dyn Fn(u64) -> Result<(), Interrupted> + Send + Sync>,
    /// Why this team cannot acknowledge batches, if it cannot.
    pub hindrance: Option<String>,
    /// Whether the job asks for a third copy, and this team has no host for it.
    pub lacks_third_copy: bool,
    /// Whether this member keeps bindings and lists in memory only, since its disk is unfit and the others' are enough.
    pub spares_disk: bool,
    /// Those that the team knew when the epoch began, and those that this member has agreed to since.
    pub bindings: Mutex<BTreeMap<SourceId, Bindings>>,
    /// The earlier epochs of which those are sure to have all that was acknowledged.
    pub earlier_epochs: Vec<u64>,
}

impl SubmitHandler {
    /// Answers [`Response::Done`] only once the batch is synced on two nodes.
    pub async fn save(&self, stream: &Source, ordinal: u64, batch: Batch) -> Response {
        let (replicator, digest) = (&self.replicator, batch.digest());
        if let Err(refusal) = self.check(stream, self.bindings.lock().entry(stream.id).or_default(), ordinal, digest) {
            return Response::Refused(refusal);
        }
        if let Some(hindrance) = &self.hindrance {
            return Response::Later(hindrance.clone());
        }
        let (epoch, own_copy) = (replicator.epoch, batch.clone());
        let version =
            BatchVersion { id: BatchId { source: stream.id, ordinal }, digest, epoch, origin: Default::default() };
        let put = move |store: &Store| store.put(epoch, version, true, &own_copy);
        let here = self.store.write(put, Durability::Sync, replicator.disk_timeout);
        let (here, there) = tokio::join!(biased; here, replicator.replicate_for_client(version, &batch));
        let is_in_time = here.map_err(Interrupted::from).and_then(|is_in_time| there.map(|()| is_in_time));
        if matches!(is_in_time, Ok(true)) {
            (self.on_saved)(stream);
        }
        match self.answer(is_in_time) {
            Response::Done if self.is_in_doubt(stream, ordinal) => Response::SavedInDoubt,
            Response::Done if self.lacks_third_copy => Response::SavedTwice,
            answer => answer,
        }
    }

    /// Whether the stream is closed, and nothing here says with which reads under this ordinal.
    fn is_in_doubt(&self, stream: &Source, ordinal: u64) -> bool {
        let is_bound = || self.bindings.lock().get(&stream.id).is_some_and(|it| it.by_ordinal.contains_key(&ordinal));
        stream.closed.is_some() && self.store.select_versions(stream).is_none() && !is_bound()
    }

    /// Binds all of these batches or none, and answers [`Response::Done`] once that is synced.
    pub async fn bind(&self, stream: &Source, asked: BTreeMap<u64, Binding>) -> Response {
        if let Some(hindrance) = &self.hindrance {
            return Response::Later(hindrance.clone());
        }
        if asked.keys().any(|&ordinal| self.is_in_doubt(stream, ordinal)) {
            return Response::Refused(cannot_confirm(stream));
        }
        let (epoch, source) = (self.replicator.epoch, stream.id);
        let bound = self.bindings.lock().get(&source).map_or(0, Bindings::batches);
        let new = Bindings::new(asked, self.earlier_epochs.iter().map(|&earlier| (earlier, bound)).collect());
        if let Err(refusal) = self.agree_to(stream, &new, u64::MAX) {
            return Response::Refused(refusal);
        }
        let batches = self.bindings.lock().values().map(Bindings::batches).sum();
        if let Err(cause) = (self.ensure_room)(batches) {
            return self.answer(Err(cause));
        }
        if self.spares_disk {
            return self.answer(Ok(self.store.note_bindings(epoch, source, new)));
        }
        self.record(move |store| store.put_bindings(epoch, source, new)).await
    }

    /// Answers [`Response::Held`] for batches that an earlier team has saved, each an ordinal and a digest.
    pub async fn holds(&self, source: SourceId, batches: Vec<(u64, u64)>) -> Response {
        if let Some(hindrance) = &self.hindrance {
            return Response::Later(hindrance.clone());
        }
        let wanted = self.replicator.placement_for_clients.redundancy(self.replicator.copies);
        let sync = async { if self.spares_disk { Response::Done } else { self.record(|_| Ok(true)).await } };
        self.held_after(sync, source, batches, wanted).await
    }

    /// Checks the list with which a client wants to close a stream, and answers [`Response::Held`] once it is synced.
    pub async fn prepare_close(&self, stream: &Source, digests: BatchDigests) -> Response {
        let batches = (0..).map_while(|ordinal| Some((ordinal, digests.get(ordinal)?))).collect();
        self.held_after(self.take_list(stream, Arc::new(digests)), stream.id, batches, self.restored).await
    }

    /// It looks before the `sync`, which need not cover a copy that comes later.
    async fn held_after(
        &self,
        sync: impl Future<Output = Response>,
        source: SourceId,
        batches: Vec<(u64, u64)>,
        wanted: Redundancy,
    ) -> Response {
        let versions = batches.into_iter().map(|(ordinal, digest)| (BatchId { source, ordinal }, digest));
        let (batches, copies) = (self.store.holds(versions).unwrap_or_default(), self.store.replica_count());
        let (location, lacks_third_copy) = (self.location.clone(), self.lacks_third_copy);
        match sync.await {
            Response::Done => Response::Held(Box::new(Held { location, batches, wanted, lacks_third_copy, copies })),
            failure => failure,
        }
    }

    async fn take_list(&self, stream: &Source, digests: Arc<BatchDigests>) -> Response {
        let (epoch, source) = (self.replicator.epoch, stream.id);
        let agreed = match stream.closed {
            Some(checksum) if checksum == digests.checksum() => Ok(()),
            Some(_) => Err(format!("{stream} was closed with other reads than these")),
            None => self.agree_to(stream, &Bindings::of_closing(&digests, epoch), digests.batches()),
        };
        if let Err(refusal) = agreed {
            return Response::Refused(refusal);
        }
        if self.spares_disk {
            self.store.note_digests(epoch, source, digests.clone());
            return self.answer(Ok(self.store.note_bindings(epoch, source, Bindings::of_closing(&digests, epoch))));
        }
        self.record(move |store| store.put_digests(epoch, source, digests)).await
    }

    /// Takes on new bindings, unless one of them is ruled out, or the stream has more than `most_batches` already.
    fn agree_to(&self, stream: &Source, new: &Bindings, most_batches: u64) -> Result<(), String> {
        let mut all = self.bindings.lock();
        let known = all.entry(stream.id).or_default();
        new.by_ordinal.iter().try_for_each(|(&ordinal, binding)| self.check(stream, known, ordinal, binding.digest))?;
        if known.batches() > most_batches {
            return Err(format!(
                "more has been saved of {stream} than the {most_batches} batches given now; submit the whole stream, \
                 from its start"
            ));
        }
        known.merge(new.clone());
        Ok(())
    }

    /// Says why the stream cannot have this batch, if it cannot.
    fn check(&self, stream: &Source, known: &Bindings, ordinal: u64, digest: u64) -> Result<(), String> {
        if stream.closed.is_some_and(|checksum| ordinal >= checksum.batches) {
            return Err(format!("{stream} is closed, and has no batch {ordinal}"));
        }
        match self.store.select_versions(stream) {
            Some(listed) if listed.get(ordinal) == Some(digest) => Ok(()),
            Some(_) => Err(other_reads(stream, ordinal)),
            None => known.check(stream, ordinal, digest),
        }
    }

    async fn record(&self, write: impl FnOnce(&Store) -> io::Result<bool> + Send + 'static) -> Response {
        let written = self.store.write(write, Durability::Sync, self.replicator.disk_timeout).await;
        self.answer(written.map_err(Interrupted::from))
    }

    /// A write that fails ends the epoch, so that the leader can form a team without the failing disk or link.
    fn answer(&self, is_in_time: Result<bool, Interrupted>) -> Response {
        match is_in_time {
            Ok(true) => Response::Done,
            Ok(false) => Response::Later("the epoch is over".to_owned()),
            Err(cause) => {
                self.interrupter.interrupt(cause.clone());
                Response::Later(cause.to_string())
            }
        }
    }
}
