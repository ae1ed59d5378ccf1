//! Refuses a job in which a pipe of `--peers` has brought the very same reads as another source.

use std::collections::{BTreeMap, BTreeSet};

use thresh_exchange::{Interrupted, Result};

use super::Ingest;
use super::reconcile::Reconciled;
use crate::duplicates::{Sums, alike_with_pipes, digests_of_reads};
use crate::protocol::job_state::Outcome;
use crate::source::{Source, SourceId};
use crate::store::Replica;

impl Ingest<'_> {
    /// Only sources with equally many reads are read back for that. The whole team must call this, once all are complete.
    pub(super) fn refuse_repeated_pipes(
        &self,
        sources: &[Source],
        replicas: &[Replica],
        reconciled: &Reconciled,
    ) -> Result<()> {
        if !sources.iter().any(|it| it.declared.is_pipe_of_peer()) {
            return Ok(());
        }
        let share = replicas.iter().filter(|it| reconciled.to_scan.binary_search(&it.version.id).is_ok());
        let reads =
            self.sum_by_source(share.clone(), |it| Ok([it.summary.reads, it.summary.pairs, it.summary.pairs]))?;
        let mut suspects = BTreeSet::new();
        suspects.extend(alike_with_pipes(sources, &reads).flatten().map(|it| it.id));
        let digests = self.sum_by_source(share.filter(|it| suspects.contains(&it.version.id.source)), |replica| {
            self.member.team.check()?;
            self.whole_reader().note_progress();
            let batch = self.store.get_version(replica.version).map_err(|it| Interrupted::Local(it.to_string()))?;
            Ok(digests_of_reads(&batch))
        })?;
        let Some([first, second]) = alike_with_pipes(sources, &digests).next() else { return Ok(()) };
        Err(self.reporter.fail(Outcome::Refused(format!(
            "{first} and {second} have brought the same reads, which would count twice; give those on one host only, and remove the \
             state folder on every host"
        ))))
    }

    /// Adds up a measure of each member's `replicas`, over the whole team.
    fn sum_by_source<'a>(
        &self,
        replicas: impl Iterator<Item = &'a Replica>,
        measure: impl Fn(&Replica) -> Result<Sums>,
    ) -> Result<BTreeMap<SourceId, Sums>> {
        let add = |mut sums: BTreeMap<SourceId, Sums>, (source, terms): (SourceId, Sums)| {
            let own = sums.entry(source).or_default();
            own.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.wrapping_add(term));
            sums
        };
        let mut own = BTreeMap::new();
        for replica in replicas {
            own = add(own, (replica.version.id.source, measure(replica)?));
        }
        self.member.team.all_reduce(own, |sums, other| other.into_iter().fold(sums, add))
    }
}
