//! Finds sources that share reads by their saved batches, where [their first records](crate::duplicates) have not shown it.
//!
//! Any source may be [a part of another](super::parts), or have [a stretch in common](super::rows) with it. BAM, CRAM and pipes
//! show no first records, and batches have no names, so for those there are two more signs:
//!
//! - One has the very same reads as the other, or as its first or second mates, in any order.
//! - One has the first reads of the other in a row, anywhere. So it may have been added to, or be several files in one.
//!
//! The first sign also shows a whole copy that one host names, and two files of mates of which one is a copy of the other.

use std::collections::{BTreeMap, BTreeSet};

use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, ReadSums};

use super::Ingest;
use super::reconcile::Reconciled;
use super::rows::RowSample;
use crate::duplicates::{LEAVE_ONE_OUT, OTHER_MATES, complaint_of_shared_reads};
use crate::protocol::job_state::Outcome;
use crate::source::{BatchId, Source, SourceId};
use crate::store::Replica;

/// Not even amplicons have so many distinct reads in the same order by chance.
pub(super) const ROW_READS: usize = 16;

/// The first 32 bases of each of some reads in a row.
type Row = [u64; ROW_READS];

/// Two sources that may share reads.
pub(super) type Couple<'a> = [&'a Source; 2];

impl Ingest<'_> {
    /// The whole team must call this, once all sources are complete.
    pub(super) fn refuse_shared_reads(
        &self,
        sources: &[Source],
        replicas: &[Replica],
        reconciled: &Reconciled,
    ) -> Result<()> {
        if self.config.spec.allows_overlaps
            || !couples(sources).any(are_compared) && !sources.iter().any(may_have_copy_as_mates)
        {
            return Ok(());
        }
        let share =
            Vec::from_iter(replicas.iter().filter(|it| reconciled.to_scan.binary_search(&it.version.id).is_ok()));
        let digests = self.digests_of_likely_copies(sources, &share)?;
        let has_equal_mates = |it: &&Source| digests.get(&it.id).is_some_and(ReadSums::has_equal_mates);
        if let Some(source) = sources.iter().filter(|it| may_have_copy_as_mates(it)).find(has_equal_mates) {
            let complaint = complaint_of_shared_reads(format!("the first and second mates of {source}"), OTHER_MATES);
            return Err(self.reporter.fail(self.updates.outcome_of_bad_input(complaint)));
        }
        let rows = RowSample::new(reconciled.totals.summary.reads);
        let mut found = couples(sources).find(|&it| are_equal(&digests, it) && are_compared(it));
        if found.is_none() {
            found = self.overlapping_sources(sources, &share)?;
        }
        if found.is_none() {
            found = self.find_part(sources, &share, are_compared, |source, batch| rows.add(source, batch))?;
        }
        if found.is_none() {
            found = rows.find_couple(&self.member.team, sources, are_compared)?;
        }
        let Some(couple @ [first, second]) = found else { return Ok(()) };
        let complaint = |remedy| complaint_of_shared_reads(format!("{first} and {second}"), remedy);
        Err(self.reporter.fail(match is_of_one_host(couple) {
            true => self.updates.outcome_of_bad_input(complaint(LEAVE_ONE_OUT)),
            false => {
                Outcome::Refused(complaint("give those on one host only, and remove the state folder on every host"))
            }
        }))
    }

    /// Reads back the sources that have equally many reads as another, unless their first records tell the two apart, and
    /// those whose mates seem equal.
    fn digests_of_likely_copies(&self, sources: &[Source], share: &[&Replica]) -> Result<BTreeMap<SourceId, ReadSums>> {
        let reads = |it: &&Replica| (it.version.id.source, ReadSums::of_numbers(it.summary.reads, it.summary.pairs));
        let reads = self.add_up(share.iter().map(reads).collect())?;
        let is_likely =
            |&it: &Couple| are_compared(it) && (shows_no_start(it) || begin_alike(it)) && are_equal(&reads, it);
        let mut suspects = self.sources_whose_mates_seem_equal(sources, share)?;
        couples(sources).filter(is_likely).for_each(|[first, _]| _ = suspects.insert(first.id));
        if suspects.is_empty() {
            return Ok(BTreeMap::new());
        }
        self.add_up(self.measure(share, |it| suspects.contains(&it.version.id.source), ReadSums::of_bases)?)
    }

    /// Goes by one batch of each source from every member.
    fn sources_whose_mates_seem_equal(&self, sources: &[Source], share: &[&Replica]) -> Result<BTreeSet<SourceId>> {
        let lanes = BTreeSet::from_iter(sources.iter().filter(|it| may_have_copy_as_mates(it)).map(|it| it.id));
        if lanes.is_empty() {
            return Ok(lanes);
        }
        let with_pairs = share.iter().filter(|it| it.summary.pairs > 0 && it.summary.bases > 0).map(|it| it.version.id);
        let chosen = BTreeMap::from_iter(with_pairs.filter(|id| lanes.contains(&id.source)).map(|id| (id.source, id)));
        let is_chosen = |it: &Replica| chosen.get(&it.version.id.source) == Some(&it.version.id);
        let sums = self.add_up(self.measure(share, is_chosen, ReadSums::of_bases)?)?;
        Ok(sums.into_iter().filter(|(_, sums)| sums.has_equal_mates()).map(|(source, _)| source).collect())
    }

    /// Adds up the `terms` of all members.
    fn add_up(&self, terms: Vec<(SourceId, ReadSums)>) -> Result<BTreeMap<SourceId, ReadSums>> {
        let add = |mut sums: BTreeMap<SourceId, ReadSums>, (source, terms): (SourceId, ReadSums)| {
            let own = sums.entry(source).or_default();
            *own = own.plus(terms);
            sums
        };
        let own = terms.into_iter().fold(BTreeMap::new(), add);
        self.member.team.all_reduce(own, |sums, other| other.into_iter().fold(sums, add))
    }

    /// Gives a couple with the second sign that is not of one host.
    fn overlapping_sources<'a>(&self, sources: &'a [Source], share: &[&Replica]) -> Result<Option<Couple<'a>>> {
        let team = &self.member.team;
        let apart = || couples(sources).filter(|&it| shows_no_start(it) && are_compared(it) && !is_of_one_host(it));
        let mut searched = BTreeSet::new();
        apart().for_each(|[first, _]| _ = searched.insert(first.id));
        if searched.is_empty() {
            return Ok(None);
        }
        let earlier = |mut firsts: BTreeMap<SourceId, u64>, (source, ordinal): (SourceId, u64)| {
            firsts.entry(source).and_modify(|first| *first = ordinal.min(*first)).or_insert(ordinal);
            firsts
        };
        let with_rows = share.iter().filter(|it| it.summary.reads >= ROW_READS as u64).map(|it| it.version.id);
        let own = with_rows.map(|id| (id.source, id.ordinal)).fold(BTreeMap::new(), earlier);
        let firsts = team.all_reduce(own, |firsts, other| other.into_iter().fold(firsts, earlier))?;

        let own =
            self.measure(share, |it| firsts.get(&it.version.id.source) == Some(&it.version.id.ordinal), first_rows)?;
        let own = BTreeSet::from_iter(
            own.into_iter().flat_map(|(source, rows)| rows.into_iter().map(move |row| (row, source))),
        );
        let rows = Vec::from_iter(team.all_reduce(own, |a, b| &a | &b)?);

        let own = self.measure(share, |it| searched.contains(&it.version.id.source), |batch| begun_in(batch, &rows))?;
        let own = BTreeSet::from_iter(
            own.into_iter().flat_map(|(source, begun)| begun.into_iter().map(move |it| [source, it])),
        );
        let found = team.all_reduce(own, |a, b| &a | &b)?;
        Ok(apart().find(|[a, b]| found.contains(&[a.id, b.id])))
    }

    /// Reads some of this member's share back, and gives a measure of each batch with its source.
    fn measure<T: Send>(
        &self,
        share: &[&Replica],
        is_wanted: impl Fn(&Replica) -> bool,
        measure: impl Fn(&Batch) -> T + Sync,
    ) -> Result<Vec<(SourceId, T)>> {
        self.read_back(share, is_wanted, |id, batch| (id.source, measure(batch)))
    }

    /// Visits some batches of this member's share.
    pub(super) fn read_back<T: Send>(
        &self,
        share: &[&Replica],
        is_wanted: impl Fn(&Replica) -> bool,
        visit: impl Fn(BatchId, &Batch) -> T + Sync,
    ) -> Result<Vec<T>> {
        let (store, reader) = (self.store, self.whole_reader());
        self.member.team.map(share.iter().filter(|it| is_wanted(it)).map(|it| it.version).collect(), |version| {
            reader.note_progress();
            let batch = store.get_version(version).map_err(|it| Interrupted::Local(it.to_string()))?;
            Ok(visit(version.id, &batch))
        })
    }
}

/// Every two sources, in both orders.
fn couples(sources: &[Source]) -> impl Iterator<Item = Couple<'_>> {
    sources.iter().flat_map(move |first| sources.iter().map(move |second| [first, second]))
}

/// What a client submits is compared with no file.
fn are_compared(couple: Couple) -> bool {
    let are_named = couple.iter().all(|it| !it.declared.identities.is_empty() || is_local_pipe(it));
    couple[0].id != couple[1].id && (are_named || couple.iter().any(|it| it.declared.is_pipe_of_peer()))
}

/// Whether it is a pipe of a job that one command runs. Its stream is named by its absolute path.
fn is_local_pipe(source: &Source) -> bool {
    source.is_stream() && source.declared.name.starts_with('/') && !source.declared.is_pipe_of_peer()
}

fn shows_no_start(couple: Couple) -> bool {
    couple.iter().any(|it| it.is_stream() || it.declared.has_alignments())
}

fn begin_alike([first, second]: Couple) -> bool {
    first.declared.identities.iter().any(|a| second.declared.identities.iter().any(|b| a.start == b.start))
}

fn is_of_one_host(couple: Couple) -> bool {
    let [first, second] = couple.map(|it| it.declared.identities.first().map(|file| file.host));
    first.is_some() && first == second || couple.into_iter().any(is_local_pipe)
}

/// Whether it is two files of mates whose first records do not tell them apart. Those of pipes and BAM never do.
fn may_have_copy_as_mates(source: &Source) -> bool {
    let declared = &source.declared;
    let are_alike = matches!(&declared.identities[..], [first, second] if first.start == second.start);
    let is_unseen = is_local_pipe(source) || declared.is_pipe_of_peer() || declared.has_alignments();
    declared.files().second().is_some() && (are_alike || is_unseen)
}

fn are_equal(sums: &BTreeMap<SourceId, ReadSums>, couple: Couple) -> bool {
    matches!(couple.map(|it| sums.get(&it.id)), [Some(a), Some(b)] if a.matches(b))
}

/// The first bases of all reads of a batch, and of every second one, since another source may have the mates apart.
fn orders(batch: &Batch) -> [Vec<u64>; 3] {
    let all = Vec::from_iter(batch.packed_reads().map(|read| read.first_word()));
    let [firsts, seconds] = [0, 1].map(|mate| all.iter().copied().skip(mate).step_by(2).collect());
    [all, firsts, seconds]
}

/// There are two of each order, since a batch of another source may end within one.
fn first_rows(batch: &Batch) -> Vec<Row> {
    let is_telling = |row: &Row| BTreeSet::from(*row).len() == ROW_READS;
    orders(batch).iter().flat_map(|order| order.as_chunks().0.iter().copied().filter(is_telling).take(2)).collect()
}

/// The sources of which a batch has one of these `rows`, which are sorted.
fn begun_in(batch: &Batch, rows: &[(Row, SourceId)]) -> BTreeSet<SourceId> {
    let mut sources = BTreeSet::new();
    for row in orders(batch).iter().flat_map(|order| order.windows(ROW_READS)) {
        let rest = &rows[rows.partition_point(|(it, _)| it[..] < *row)..];
        sources.extend(rest.iter().take_while(|(it, _)| it == row).map(|&(_, source)| source));
    }
    sources
}
