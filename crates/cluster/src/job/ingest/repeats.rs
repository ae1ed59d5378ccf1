//! Refuses a job in which a pipe of `--peers` has brought the very same reads as another source.

use std::collections::{BTreeMap, BTreeSet};

use thresh_exchange::{Interrupted, Result};

use super::Ingest;
use super::reconcile::Reconciled;
use crate::duplicates::{alike_with_pipe, digest_of_reads};
use crate::protocol::job_state::Outcome;
use crate::source::{Source, SourceId};
use crate::store::Replica;

impl Ingest<'_> {
    /// Only sources with equally many bases are read back for that. The whole team must call this, once all are complete.
    pub(super) fn refuse_repeated_pipes(
        &self,
        sources: &[Source],
        replicas: &[Replica],
        reconciled: &Reconciled,
    ) -> Result<()> {
        if !sources.iter().any(|it| it.declared.is_pipe_of_peer()) {
            return Ok(());
        }
        // Sources without bases are all alike, and may be.
        let share = replicas.iter().filter(|it| it.summary.bases > 0);
        let share = share.filter(|it| reconciled.to_scan.binary_search(&it.version.id).is_ok());
        let bases = self.sum_by_source(share.clone(), |replica| Ok(replica.summary.bases))?;
        let suspects = BTreeSet::from_iter(alike_with_pipe(sources, &bases).concat().iter().map(|it| it.id));
        let digests = self.sum_by_source(share.filter(|it| suspects.contains(&it.version.id.source)), |replica| {
            self.member.team.check()?;
            self.whole_reader().note_progress();
            let batch = self.store.get_version(replica.version).map_err(|it| Interrupted::Local(it.to_string()))?;
            Ok(digest_of_reads(&batch))
        })?;
        let repeats = alike_with_pipe(sources, &digests);
        let Some(alike) = repeats.first() else { return Ok(()) };
        let (first, second) = (alike[0], alike[1]);
        Err(self.reporter.fail(Outcome::Refused(format!(
            "{first} and {second} have brought the same reads, which would count twice; give those on one host only, and remove the \
             state folder on every host"
        ))))
    }

    /// Adds up a measure of each member's `replicas`, over the whole team.
    fn sum_by_source<'a>(
        &self,
        replicas: impl Iterator<Item = &'a Replica>,
        measure: impl Fn(&Replica) -> Result<u64>,
    ) -> Result<BTreeMap<SourceId, u64>> {
        let add = |mut sums: BTreeMap<SourceId, u64>, (source, term): (SourceId, u64)| {
            sums.entry(source).and_modify(|sum| *sum = sum.wrapping_add(term)).or_insert(term);
            sums
        };
        let mut own = BTreeMap::new();
        for replica in replicas {
            own = add(own, (replica.version.id.source, measure(replica)?));
        }
        self.member.team.all_reduce(own, |sums, other| other.into_iter().fold(sums, add))
    }
}
