//! Compares files with the batches that have been saved of them, wherever they are not known to agree.
//!
//! Each saved batch of a file notes the stamp that the file had. A file with the stamp of all its batches needs no
//! reading. With any other, it may have been touched, copied, edited or replaced, and one member that sees it reads it
//! through. That happens before any more is read from it, so that two versions are never mixed. Once a source is complete,
//! it also happens to every other copy that a member sees. If the only node that has shown a new stamp is lost before that,
//! the job waits for it. A node whose own copy has missed the comparison makes up for it after the job: see
//! [`crate::Node::doubted_files`].
//!
//! The batches of a compressed file are sound only once its checksum has been passed, which the last batch shows. A run
//! that finds such a file unfinished therefore compares it whatever its stamp, and does so again if a member comes with
//! batches of an earlier run. If it differs, the batches are taken to be of a damaged file that has since been mended, and
//! are made anew. So are those of any unfinished file, if the job has ended for damage and awaits the mending. The batches of
//! several readings may also make up a whole file. So members note the checksum of those that have passed, and any others are compared.
//!
//! Batches that an earlier release has made by other rules have no stamp, so their file is always compared. If it gives
//! them by those rules alone, they too are made anew. So are those that `4d8eec97` has misread from BAM or CRAM.

use std::collections::BTreeSet;

use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Cause, InputError, Stamp};

use super::inventory::BatchInventory;
use super::reconcile::Reconciled;
use super::{FileCache, Ingest};
use crate::protocol::job_state::Outcome;
use crate::provenance::ReadLane;
use crate::source::{Declared, FileIdentity, Source, SourceChecksum, SourceId, SourceKind};

/// Files that have been read through and found to agree. Each comes with its stamp and the digest of the saved batches
/// that it matched, so that a later epoch need not read it once more.
pub(super) type Unchanged = BTreeSet<(SourceId, Stamp, u64)>;

impl Ingest<'_> {
    /// Fails the job if a file no longer gives the batches that were saved of it. Returns whether some batches have been
    /// dropped instead. The whole team must call this.
    pub(super) fn compare_files(
        &self,
        sources: &[Source],
        inventories: &[BatchInventory],
        reconciled: &Reconciled,
        cache: &mut FileCache,
    ) -> Result<bool> {
        let is_gone = |(source, inventory): (&Source, &BatchInventory)| {
            !source.is_stream() && inventory.readers().next().is_none()
        };
        if let Some(reason) = self.config.objection.as_ref().filter(|_| sources.iter().zip(inventories).any(is_gone)) {
            return Err(self.reporter.fail(Outcome::Refused(reason.clone())));
        }
        for (source, inventory) in sources.iter().zip(inventories).filter(|&it| it.1.was_missed && is_gone(it)) {
            self.hold_against_old_result(source, inventory.is_complete().then(|| reconciled.held(source)))?;
        }
        if sources.iter().zip(inventories).all(|(source, it)| it.to_compare(reconciled.held(source)).next().is_none()) {
            return Ok(false);
        }
        let (mut unchanged, mut damaged) = (Unchanged::new(), BTreeSet::new());
        for (index, (source, inventory)) in sources.iter().zip(inventories).enumerate() {
            let held = reconciled.held(source);
            for (stamp, ranks) in inventory.to_compare(held) {
                let finding = (source.id, stamp, held.digest);
                if ranks[index % ranks.len()] != self.member.rank() || cache.unchanged.contains(&finding) {
                    continue;
                }
                let reader = self.whole_reader();
                let note_place =
                    |error: &InputError| cache.read_failures.find(&error.file, 0..u64::MAX, || reader.note_progress());
                let found = reader.checksum_of(source, inventory, note_place)?;
                if found == held {
                    unchanged.insert(finding);
                } else if (source.is_compressed() || self.updates.arguments().awaits_mending())
                    && !inventory.is_complete()
                    || inventory.was_misread(stamp, held, found)
                    || inventory.has_unknown_origin()
                        && self.whole_reader().first_checksum_of(source, inventory)? == held
                {
                    tracing::warn!("{source} no longer gives the reads that were saved of it, so all are read anew");
                    damaged.insert(source.id);
                } else {
                    return Err(self.reporter.fail(Outcome::Refused(self.complaint(source, sources))));
                }
            }
        }
        let (unchanged, damaged) =
            self.member.team.all_reduce((unchanged, damaged), |a, b| (&a.0 | &b.0, &a.1 | &b.1))?;
        cache.unchanged.extend(unchanged);
        for &source in &damaged {
            cache.access_points = Default::default();
            self.drop_batches(source)?;
        }
        Ok(!damaged.is_empty())
    }

    /// Call this once the files have been compared.
    pub(super) fn note_proven(
        &self,
        sources: &[Source],
        inventories: &[BatchInventory],
        reconciled: &Reconciled,
    ) -> Result<()> {
        let saves_batches = !self.member.suppliers().contains(&self.member.rank());
        for (source, inventory) in sources.iter().zip(inventories).filter(|(it, _)| it.is_compressed() && saves_batches)
        {
            let held = reconciled.held(source);
            if inventory.is_complete() && (!inventory.is_disproven(held) || inventory.readers().next().is_some()) {
                self.store.put_proven(self.member.view.epoch, source.id, held)?;
            }
        }
        Ok(())
    }

    /// Fails the job if the saved reads of a file that is gone would replace a result of other reads at that path. A node that
    /// has the job's record has asked that before it started.
    fn hold_against_old_result(&self, source: &Source, saved: Option<SourceChecksum>) -> Result<()> {
        let (config, name) = (self.config, &source.declared.name);
        let is_due = config.spec.own_inputs && config.keeping_of(self.updates.job()).is_none();
        let Some(old) = is_due.then(|| crate::out::reads_of_forfeited(config)).flatten() else { return Ok(()) };
        let differs = |lane: &ReadLane| {
            source.facts().is_some_and(|it| it.fingerprint != lane.fingerprint)
                || lane.batch_size == source.declared.batch_size && saved.is_some_and(|it| it != lane.checksum)
        };
        let paths = source.declared.files().map(str::to_owned);
        let mut namesakes = old.files.iter().filter(|it| it.paths == paths).peekable();
        if namesakes.peek().is_none() || !namesakes.all(differs) {
            return Ok(());
        }
        Err(self.reporter.fail(Outcome::Refused(format!(
            "{} was not made of the reads that the job has saved as {name}, which may be another sample's; restore that file, \
             or to use these all the same, move that result away",
            crate::out::describe_place(config, &config.out)
        ))))
    }

    fn drop_batches(&self, source: SourceId) -> Result<()> {
        let replicas = self.store.replicas(source);
        if replicas.iter().any(|replica| replica.version.epoch == self.member.view.epoch) {
            return Err(Interrupted::Local("a file gave other reads when it was read again".to_owned()));
        }
        self.drop_batches_before(source, self.member.view.epoch)
    }

    pub(super) fn drop_batches_before(&self, source: SourceId, epoch: u64) -> Result<()> {
        let saves_batches = !self.member.suppliers().contains(&self.member.rank());
        self.store.drop_before(source, epoch, saves_batches).map_err(|error| Interrupted::Local(error.to_string()))
    }

    /// A file that has been added to was not whole when it was read. One with other first reads is the next sample's, and no harm.
    pub(super) fn refuse_grown_file(&self, source: &Source, now: &Declared) -> Result<()> {
        let (Some(then), SourceKind::File(facts)) = (source.facts(), &now.kind) else { return Ok(()) };
        let begins_alike = |old: &FileIdentity| {
            let new = FileIdentity::of(&old.path, "").ok().flatten();
            new.is_some_and(|new| new.start == old.start || new.shorter_starts.contains(&old.start))
        };
        if facts.size <= then.size || !source.declared.identities.iter().all(begins_alike) {
            return Ok(());
        }
        Err(self.whole_reader().end_job_or_epoch(InputError { file: now.files().to_string(), cause: Cause::Grew }))
    }

    fn complaint(&self, source: &Source, sources: &[Source]) -> String {
        // For a file that merely looks touched, --force gives up neither streamed reads nor the state of other hosts.
        let is_force_enough = !self.config.spec.own_inputs && !sources.iter().any(Source::is_stream);
        let means = if is_force_enough { "with --force" } else { "by removing the state folder on every host" };
        format!(
            "{source} on {} has changed since this job began, or differs from another host's copy; restore it, or start \
             afresh {means}",
            self.config.location.host
        )
    }
}

/// Says so if a file may have been edited, and the node that could tell has been lost before it did. Likewise if
/// some of its batches have been misread, and no member can read it again.
pub(super) fn find_uncompared_file(
    sources: &[Source],
    inventories: &[BatchInventory],
    reconciled: &Reconciled,
) -> Option<String> {
    sources.iter().zip(inventories).find_map(|(source, inventory)| {
        if inventory.is_disproven(reconciled.held(source)) && inventory.readers().next().is_none() {
            return Some(format!(
                "some of the batches of {source} that have passed its checksum are on no live node; bring back the nodes \
                 that held them, or let a node read the file, as it was when the job began"
            ));
        }
        let node = inventory.lost_witness(reconciled.totals.checksums.get(&source.id)?.digest)?;
        Some(format!(
            "{source} may have changed since this job began, and no live node can compare it with its saved reads: bring \
             back node {node} with that file; if it is gone for good, and you mean the saved reads, start the others again with \
             --gone {node} --use-saved-pipes"
        ))
    })
}
