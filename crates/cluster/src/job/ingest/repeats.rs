//! Finds sources that share reads by their saved batches, where [their first records](crate::duplicates) have not shown it.
//!
//! Any source may be [a part of another](super::parts), or have [a stretch in common](super::rows) with it. BAM, CRAM and pipes
//! show no first records, and batches have no names, so for those there are two more signs:
//!
//! - One has the very same reads as the other, or as its first or second mates, in any order.
//! - One has the first reads of the other in a row, anywhere. So it may have been added to, or be several files in one.
//!
//! As always, two copies that are named on one host count twice with a warning. Any others are refused.

use std::collections::{BTreeMap, BTreeSet};

use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, PackedRead};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Ingest;
use super::reconcile::Reconciled;
use super::rows::RowSample;
use crate::protocol::job_state::Outcome;
use crate::source::{BatchId, Source, SourceId};
use crate::store::Replica;

/// Not even amplicons have so many distinct reads in the same order by chance.
pub(super) const ROW_READS: usize = 16;

/// The first 32 bases of each of some reads in a row.
type Row = [u64; ROW_READS];

/// A measure of reads that adds up: over all those of a source, over its first mates, and over its second mates.
type Sums = [u64; 3];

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
        if self.config.spec.allows_overlaps || !couples(sources).any(are_compared) {
            return Ok(());
        }
        let share =
            Vec::from_iter(replicas.iter().filter(|it| reconciled.to_scan.binary_search(&it.version.id).is_ok()));
        let digests = self.digests_of_likely_copies(sources, &share)?;
        let is_copy = |couple: Couple| is_of_one_host(couple) && are_equal(&digests, couple);
        let is_wanted = |couple: Couple| are_compared(couple) && !is_copy(couple);
        let rows = RowSample::new(reconciled.totals.summary.reads);
        let mut found = couples(sources).find(|&it| are_equal(&digests, it) && is_wanted(it));
        if found.is_none() {
            found = self.overlapping_sources(sources, &share)?;
        }
        if found.is_none() {
            found = self.find_part(sources, &share, is_wanted, |source, batch| rows.add(source, batch))?;
        }
        if found.is_none() {
            found = rows.find_couple(&self.member.team, sources, is_wanted)?;
        }
        if let Some(couple @ [first, second]) = found {
            let complaint = |remedy| {
                format!(
                    "{first} and {second} have brought the same reads, which would count twice; {remedy}. To count both, \
                     add --allow-overlaps"
                )
            };
            return Err(self.reporter.fail(match is_of_one_host(couple) {
                true => self.updates.outcome_of_bad_input(complaint("leave one of them out")),
                false => Outcome::Refused(complaint(
                    "give those on one host only, and remove the state folder on every host",
                )),
            }));
        }
        let copy = couples(sources).find(|&it| shows_no_start(it) && are_compared(it) && is_copy(it));
        if let Some([first, second]) = copy.filter(|_| self.member.rank() == 0) {
            tracing::warn!("{first} seems to be a copy of {second}; both are counted");
        }
        Ok(())
    }

    /// Reads back the sources that have equally many reads as another, unless their first records tell the two apart.
    fn digests_of_likely_copies(&self, sources: &[Source], share: &[&Replica]) -> Result<BTreeMap<SourceId, Sums>> {
        let reads = |it: &&Replica| (it.version.id.source, [it.summary.reads, it.summary.pairs, it.summary.pairs]);
        let reads = self.add_up(share.iter().map(reads).collect())?;
        let is_likely =
            |&it: &Couple| are_compared(it) && (shows_no_start(it) || begin_alike(it)) && are_equal(&reads, it);
        let mut suspects = BTreeSet::new();
        couples(sources).filter(is_likely).for_each(|[first, _]| _ = suspects.insert(first.id));
        if suspects.is_empty() {
            return Ok(BTreeMap::new());
        }
        self.add_up(self.measure(share, |it| suspects.contains(&it.version.id.source), digests_of_reads)?)
    }

    /// Adds up the `terms` of all members.
    fn add_up(&self, terms: Vec<(SourceId, Sums)>) -> Result<BTreeMap<SourceId, Sums>> {
        let add = |mut sums: BTreeMap<SourceId, Sums>, (source, terms): (SourceId, Sums)| {
            let own = sums.entry(source).or_default();
            own.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.wrapping_add(term));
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

/// Whether one's whole sum is any of the other's, and not 0.
fn are_equal(sums: &BTreeMap<SourceId, Sums>, couple: Couple) -> bool {
    match couple.map(|it| sums.get(&it.id).filter(|sums| sums[0] != 0)) {
        [Some(a), Some(b)] => a.contains(&b[0]) || b.contains(&a[0]),
        _ => false,
    }
}

pub(super) fn digest_of(read: PackedRead) -> u64 {
    let words = (0..read.len()).step_by(32).map(|at| read.word(at));
    words.fold(read.len() as u64, |digest, word| xxh3_64_with_seed(&word.to_le_bytes(), digest))
}

/// Summed over the batches of a source, these depend on neither the order of its reads nor the size of a batch, and the first not on
/// their pairing.
fn digests_of_reads(batch: &Batch) -> Sums {
    let mut halves = [0_u64; 2];
    for (index, read) in batch.packed_reads().enumerate() {
        halves[index % 2] = halves[index % 2].wrapping_add(digest_of(read));
    }
    let [first, second] = if batch.is_paired() { halves } else { [0; 2] };
    [halves[0].wrapping_add(halves[1]), first, second]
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
