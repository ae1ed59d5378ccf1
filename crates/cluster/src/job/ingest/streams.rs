//! What a team does for its streams: it agrees on what they are bound to, takes batches from clients, and guards those.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_assembly::mebibytes;
use thresh_exchange::Result;

use super::Ingest;
use super::inventory::BatchInventory;
use crate::binding::Bindings;
use crate::protocol::Durability;
use crate::protocol::job_state::Outcome;
use crate::source::{Source, SourceId, runs_of};
use crate::store::Store;
use crate::store::submit::SubmitHandler;

pub(crate) type StreamBindings = BTreeMap<SourceId, Bindings>;

impl Ingest<'_> {
    /// Gives all bindings that any member knows, once every member has synced them. The whole team must call this.
    ///
    /// It comes before a member reports that it has worked on the job, since the next team may then rely on it alone.
    pub fn share_bindings(&self) -> Result<StreamBindings> {
        let (team, streams, mut own) = (&self.member.team, self.streams(), self.store.bindings());
        own.retain(|stream, _| streams.contains(stream));
        let epoch = self.member.view.epoch;
        if self.member.are_bindings_alike {
            if !streams.is_empty() {
                self.store.note_known_epochs(epoch, BTreeSet::new());
            }
            return Ok(own);
        }
        let merge = |mut all: StreamBindings, others: StreamBindings| {
            let others = others.into_iter().filter(|(stream, _)| streams.contains(stream));
            others.for_each(|(stream, bindings)| all.entry(stream).or_default().merge(bindings));
            all
        };
        let known = (merge(own.clone(), self.store.noted_bindings()), self.store.known_epochs());
        let (all, epochs) = team.all_reduce(known, |a, b| (merge(a.0, b.0), &a.1 | &b.1))?;
        for (&stream, bindings) in all.iter().filter(|&(stream, bindings)| own.get(stream) != Some(bindings)) {
            let bindings = bindings.clone();
            if self.member.spares_disk() {
                self.store.note_bindings(epoch, stream, bindings);
            } else {
                let put = move |store: &Store| store.put_bindings(epoch, stream, bindings);
                team.wait_for_self(self.store.write(put, Durability::Sync, self.replicator.disk_timeout))??;
            }
        }
        self.member.barrier()?;
        self.store.note_known_epochs(epoch, epochs);
        Ok(all)
    }

    /// Starts to take batches from clients.
    pub(super) fn serve_streams(&self, bindings: StreamBindings) {
        let reporter = self.reporter.clone();
        self.submit_handler.send_replace(Some(Arc::new(SubmitHandler {
            store: self.store.clone(),
            replicator: self.replicator.clone(),
            interrupter: self.member.team.interrupter(),
            location: self.config.location.clone(),
            restored: self.member.placement_for_streams().redundancy(self.member.copies),
            on_saved: Box::new(move |stream| reporter.count_submitted_batch(stream.is_open())),
            ensure_room: Box::new(self.limit_on_batches()),
            hindrance: self.hindrance_to_streams(),
            lacks_third_copy: self.member.lacks_third_copy(),
            spares_disk: self.member.spares_disk(),
            bindings: Mutex::new(bindings),
            earlier_epochs: self.store.known_epochs().range(..self.member.view.epoch).copied().collect(),
        })));
    }

    /// Passes the list with which a stream was closed to the members that were not there to get it from the client.
    /// Returns whether there were any, in which case the inventory may have counted versions that are not on the list.
    pub(super) fn share_digests(&self, sources: &[Source], inventories: &[BatchInventory]) -> Result<bool> {
        for (stream, _) in sources.iter().zip(inventories).filter(|(_, inventory)| inventory.must_share_digests()) {
            let own = self.store.select_versions(stream);
            let digests = self.member.team.all_reduce(own.clone(), Option::or)?;
            let digests = digests.expect("the inventory has shown that a member has them");
            if self.member.spares_disk() {
                self.store.note_digests(self.member.view.epoch, stream.id, digests);
            } else if own.is_none() {
                self.store.put_digests(self.member.view.epoch, stream.id, digests)?;
            }
        }
        Ok(inventories.iter().any(BatchInventory::must_share_digests))
    }

    /// Nothing tells in advance how many batches a stream will have, so the job ends once their lists outgrow the memory.
    fn limit_on_batches(&self) -> impl Fn(u64) -> Result<()> + use<> {
        let (reporter, node, memory) = (self.reporter.clone(), self.config.node, self.config.memory);
        let most = self.config.workload(0).most_streamed_batches(memory);
        move |batches| match batches <= most {
            true => Ok(()),
            false => Err(reporter.fail(Outcome::Refused(format!(
                "the streams and pipes have over {most} batches, which node {node} cannot list in its {}; raise \
                 --memory and supply them again, or start afresh with a larger --batch-size",
                mebibytes(memory)
            )))),
        }
    }

    fn streams(&self) -> Vec<SourceId> {
        self.updates.sources().iter().filter(|source| source.is_stream()).map(|source| source.id).collect()
    }

    /// Says why this team cannot acknowledge a client's batches, if it cannot.
    pub(super) fn hindrance_to_streams(&self) -> Option<String> {
        if self.member.lacks_second_host() {
            return Some("no second host is left to hold copies of a stream's batches: start a node on one".to_owned());
        }
        if self.member.view.lacks_second_rack(&self.member.locations) {
            let absent = runs_of(self.member.view.absent.iter().map(|&node| node as u64)).join(",");
            return Some(format!(
                "no second rack is left to hold copies of a stream's batches: start a node in one; or to go on in one \
                 rack, make sure that the absent nodes are not running, and start any other again with --gone {absent}"
            ));
        }
        let reason = "too few nodes are left to keep two copies of a stream's batches: start another";
        (self.member.team.size() < self.config.spec.copies()).then(|| reason.to_owned())
    }
}
