//! Finds sources that repeat each other by their saved reads, where [their first records](crate::duplicates) could not be compared.
//!
//! That is so if one of the two is BAM, CRAM or a pipe of `--peers`. Batches have no names, so there are two other signs:
//!
//! - One has the very same reads as the other, or as its first or second mates, in any order.
//! - One has the first reads of the other in a row, anywhere. So it may have been added to, or be several files in one.
//!
//! Any source may also be [a part of another](super::parts). As always, two files that are named on one host count twice with a
//! warning. Any others are refused.

use std::collections::{BTreeMap, BTreeSet};

use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, PackedRead};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Ingest;
use super::reconcile::Reconciled;
use crate::protocol::job_state::Outcome;
use crate::source::{BatchId, Source, SourceId};
use crate::store::Replica;

/// Not even amplicons have so many distinct reads in the same order by chance.
const ROW_READS: usize = 16;

/// The first 32 bases of each of some reads in a row.
type Row = [u64; ROW_READS];

/// A measure of reads that adds up: over all those of a source, over its first mates, and over its second mates.
type Sums = [u64; 3];

/// A source whose first records were not compared, and another.
pub(super) type Couple<'a> = [&'a Source; 2];

impl Ingest<'_> {
    /// The whole team must call this, once all sources are complete.
    pub(super) fn refuse_repeated_pipes(
        &self,
        sources: &[Source],
        replicas: &[Replica],
        reconciled: &Reconciled,
    ) -> Result<()> {
        let share =
            Vec::from_iter(replicas.iter().filter(|it| reconciled.to_scan.binary_search(&it.version.id).is_ok()));
        let (copies, equal): (Vec<_>, Vec<_>) =
            self.equal_sources(sources, &share)?.into_iter().partition(is_of_one_host);
        let repeated = if equal.is_empty() { self.overlapping_sources(sources, &share)? } else { equal };
        let repeated = if repeated.is_empty() { self.find_parts(sources, &share)? } else { repeated };
        let (parts, repeated): (Vec<_>, Vec<_>) = repeated.into_iter().partition(is_of_one_host);
        if let Some([first, second]) = repeated.first() {
            return Err(self.reporter.fail(Outcome::Refused(format!(
                "{first} and {second} have brought the same reads, which would count twice; give those on one host only, and remove the \
                 state folder on every host"
            ))));
        }
        if self.member.rank() == 0 {
            if let Some([first, second]) = copies.first() {
                tracing::warn!("{first} seems to be a copy of {second}; both are counted");
            }
            let is_known = |it: &Couple| begin_alike(it) || copies.iter().flatten().any(|copy| copy.id == it[1].id);
            for [whole, part] in parts.into_iter().filter(|it| !is_known(it)) {
                tracing::warn!("{part} seems to be a part of {whole}; both are counted");
            }
        }
        Ok(())
    }

    /// Gives the couples with the first sign. Only sources with equally many reads are read back for that.
    fn equal_sources<'a>(&self, sources: &'a [Source], share: &[&Replica]) -> Result<Vec<Couple<'a>>> {
        if couples(sources).next().is_none() {
            return Ok(Vec::new());
        }
        let reads = |it: &&Replica| (it.version.id.source, [it.summary.reads, it.summary.pairs, it.summary.pairs]);
        let alike = self.with_equal_sums(couples(sources), share.iter().map(reads).collect())?;
        if alike.is_empty() {
            return Ok(alike);
        }
        let suspects = BTreeSet::from_iter(alike.iter().flatten().map(|it| it.id));
        let digests = self.measure(share, |it| suspects.contains(&it.version.id.source), digests_of_reads)?;
        self.with_equal_sums(alike.into_iter(), digests)
    }

    /// Adds up each member's `terms`. Gives the couples of which one's whole sum is any of the other's, and not 0.
    fn with_equal_sums<'a>(
        &self,
        couples: impl Iterator<Item = Couple<'a>>,
        terms: Vec<(SourceId, Sums)>,
    ) -> Result<Vec<Couple<'a>>> {
        let add = |mut sums: BTreeMap<SourceId, Sums>, (source, terms): (SourceId, Sums)| {
            let own = sums.entry(source).or_default();
            own.iter_mut().zip(terms).for_each(|(sum, term)| *sum = sum.wrapping_add(term));
            sums
        };
        let own = terms.into_iter().fold(BTreeMap::new(), add);
        let sums = self.member.team.all_reduce(own, |sums, other| other.into_iter().fold(sums, add))?;
        let are_equal = |couple: &Couple| match couple.map(|it| sums.get(&it.id).filter(|sums| sums[0] != 0)) {
            [Some(a), Some(b)] => a.contains(&b[0]) || b.contains(&a[0]),
            _ => false,
        };
        Ok(couples.filter(are_equal).collect())
    }

    /// Gives the couples with the second sign, but for those of one host.
    fn overlapping_sources<'a>(&self, sources: &'a [Source], share: &[&Replica]) -> Result<Vec<Couple<'a>>> {
        let (team, apart) = (&self.member.team, || couples(sources).filter(|it| !is_of_one_host(it)));
        let searched = BTreeSet::from_iter(apart().flatten().map(|it| it.id));
        if searched.is_empty() {
            return Ok(Vec::new());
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
        Ok(apart().filter(|[a, b]| found.contains(&[a.id, b.id]) || found.contains(&[b.id, a.id])).collect())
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

fn couples(sources: &[Source]) -> impl Iterator<Item = Couple<'_>> {
    let is_pipe = |it: &Source| it.declared.is_pipe_of_peer();
    let uncompared =
        sources.iter().filter(move |it| is_pipe(it) || it.declared.identities.iter().any(|it| it.has_alignments));
    uncompared.flat_map(move |first| {
        // What a client submits is compared with no file.
        let is_other = move |it: &&Source| it.id != first.id && (is_pipe(first) || is_pipe(it) || !it.is_stream());
        sources.iter().filter(is_other).map(move |second| [first, second])
    })
}

/// Such files have drawn a warning at the start.
fn begin_alike([first, second]: &Couple) -> bool {
    first.declared.identities.iter().any(|a| second.declared.identities.iter().any(|b| a.start == b.start))
}

pub(super) fn is_of_one_host(couple: &Couple) -> bool {
    let [first, second] = couple.map(|it| it.declared.identities.first().map(|file| file.host));
    first.is_some() && first == second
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
