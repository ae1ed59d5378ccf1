//! The unitig graph, spread over the nodes of a team.
//!
//! The unitigs are in the canonical form and order of [`thresh_rules`], and the id of a unitig is its position in that
//! order. Each node holds a contiguous range of ids, divided into buckets, which are the tasks of its threads. The
//! order comes from a hash, so each node holds the share that the team has given it, and neighbouring unitigs are
//! usually on different nodes.
//!
//! Two ends are linked if they overlap by k-1 bases, so the links follow from the sequences. Finding them takes two
//! exchanges that most graphs never need, so they are found on request, by [`UnitigGraph::links`].

use std::io;
use std::ops::Range;
use std::sync::Arc;

use thresh_dna::with_width;
use thresh_exchange::{Later, Result, Team};
use thresh_pool::{Loaded, Spill};
use thresh_rules::pairs::{DepthSurvey, PairRules};
use thresh_rules::{Carrying, Coverage};
use thresh_shuffle::{BucketLayout, Record, Source, total};

use crate::checksum::KmerChecksum;
use crate::ids::{IdRanges, UnitigEnd, UnitigId};
use crate::kept::KeptList;
use crate::piece::{HAS_ALLELES, Piece};
use crate::sequence::Sequence;
use crate::sorted::{Chunk, SortedSequences, StoredChunk};

/// A saved portion of the graph's own unitigs ends with this byte, after their k.
const IN_GRAPH: u8 = 0;

/// One node's share of a graph of unitigs. No k-mer is in the graph twice.
pub struct UnitigGraph {
    /// This is shared with the [`Contigs`](crate::Contigs) that are made from the graph, to save a copy.
    pub(crate) unitigs: Arc<SortedSequences>,
    /// The unitigs that have been set aside in this round, and all that was kept of the earlier ones.
    pub kept: Vec<KeptList>,
}

/// A unitig that this node holds.
#[derive(Clone, Copy, Debug)]
pub struct Unitig<'a> {
    /// Its position in the graph's order.
    pub id: UnitigId,
    /// Its bases, on the canonical strand.
    pub sequence: Sequence<'a>,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
    /// Whether alleles have been [merged](crate::EditableGraph::merge_alleles) in it.
    pub has_alleles: bool,
}

impl<'a> Unitig<'a> {
    #[inline]
    pub(crate) fn new(id: UnitigId, piece: Piece<'a>) -> Self {
        Self {
            id,
            sequence: piece.sequence,
            total_count: piece.counts.total,
            has_alleles: piece.marks() & HAS_ALLELES != 0,
        }
    }

    /// The sequence on the strand that runs out of the unitig through one of its ends.
    #[inline]
    pub fn towards(&self, end: UnitigEnd) -> Sequence<'a> {
        assert_eq!(end.unitig(), self.id, "the end is one of this unitig's");
        self.sequence.reversed_if(!end.is_last())
    }

    /// The number of k-mers and their total count.
    #[inline]
    pub fn coverage(&self, k: usize) -> Coverage {
        let kmers = (self.sequence.len() + 1 - k) as u64;
        Coverage { has_alleles: self.has_alleles, ..Coverage::new(kmers, self.total_count) }
    }

    /// That coverage without GC bias.
    #[inline]
    pub fn corrected(&self, rules: &PairRules) -> Coverage {
        rules.corrected(self.coverage(rules.k), self.sequence.gc_bases())
    }
}

/// The unitigs of one bucket, which stay in memory for as long as this is held.
pub struct UnitigBucket<'a> {
    ids: Range<UnitigId>,
    chunk: Loaded<'a, Chunk>,
}

impl<'a> UnitigBucket<'a> {
    pub(crate) fn load(sorted: &'a SortedSequences, bucket: usize) -> Result<Self> {
        Ok(Self { ids: sorted.ids.of_local_bucket(bucket), chunk: sorted.chunks[bucket].read()? })
    }

    /// The unitigs, in the order of their ids.
    pub fn iter(&self) -> impl Iterator<Item = Unitig<'_>> {
        self.pieces().map(|(id, piece)| Unitig::new(id, piece))
    }

    /// Looks up a unitig. Panics if it is in another bucket.
    #[inline]
    pub fn get(&self, id: UnitigId) -> Unitig<'_> {
        assert!(self.ids.contains(&id), "unitig {id} is not in this bucket");
        Unitig::new(id, self.chunk.piece((id - self.ids.start) as usize))
    }

    pub(crate) fn pieces(&self) -> impl Iterator<Item = (UnitigId, Piece<'_>)> {
        self.ids.clone().zip(self.chunk.pieces())
    }
}

impl UnitigGraph {
    /// Makes a graph of the whole unitigs in the sources of all nodes, which must be records in canonical form.
    pub(crate) fn new<const W: usize>(
        team: &Team,
        k: usize,
        layout: BucketLayout,
        sources: Vec<Source>,
    ) -> Result<Self> {
        Ok(Self { unitigs: Arc::new(SortedSequences::sort::<W>(team, k, layout, sources)?), kept: Vec::new() })
    }

    /// Rebuilds a graph from all its [saved portions](Self::portion). Each node reads any share of those, which
    /// it numbers from 0 to `count`. The unitigs get the same ids as before, even if the team is of another size.
    pub fn restore(
        team: &Team,
        k: usize,
        count: usize,
        read: impl Fn(usize) -> io::Result<Vec<u8>> + Sync,
    ) -> Result<Self> {
        let portions = team.map((0..count).collect(), |index| {
            let bytes = read(index)?;
            Ok((bytes.last() == Some(&IN_GRAPH), KeptList::of_portion(team, &bytes)?))
        })?;
        let (unitigs, kept): (Vec<_>, Vec<_>) = portions.into_iter().partition(|&(is_in_graph, _)| is_in_graph);
        let sources = Vec::from_iter(unitigs.iter().map(|(_, list)| Source::List(&list.records)));
        let layout = BucketLayout::for_words(team, total(team, sources.iter().map(|source| source.words()).sum())?);
        let graph = with_width!(k, W => Self::new::<W>(team, k, layout, sources))?;
        Ok(Self { kept: kept.into_iter().map(|(_, list)| list).collect(), ..graph })
    }

    /// The number of portions in which this node saves its share.
    pub fn portions(&self) -> usize {
        self.chunks().len() + self.kept.len()
    }

    /// Encodes one of them.
    pub fn portion(&self, index: usize) -> io::Result<Vec<u8>> {
        match index.checked_sub(self.chunks().len()) {
            None => Ok([&self.chunks()[index].read()?.to_bytes()[..], &[self.k() as u8, IN_GRAPH]].concat()),
            Some(list) => self.kept[list].to_portion(),
        }
    }

    /// For each of this node's chunks, the unitigs that are not carried into the next round, and so must be kept as they are.
    pub fn left_behind(&self, team: &Team, carrying: Carrying) -> Result<Vec<KeptList>> {
        let k = self.k();
        team.map(self.chunks().iter().collect(), |chunk| {
            let (chunk, mut records) = (chunk.read()?, Vec::new());
            let left = chunk.pieces().filter(|piece| !carrying.takes(piece.coverage(k)));
            left.for_each(|piece| piece.write(&mut records));
            KeptList::new(team, k, records)
        })
    }

    /// The contents of each of this node's buckets.
    pub fn chunks(&self) -> &[StoredChunk] {
        &self.unitigs.chunks
    }

    /// The length of the graph's k-mers.
    pub fn k(&self) -> usize {
        self.unitigs.k
    }

    /// Says how many unitigs there are, and which node and bucket hold each.
    pub fn ids(&self) -> &IdRanges {
        &self.unitigs.ids
    }

    /// The positions of this node's buckets, as a list of tasks for [`Team::map`] or for a shuffle.
    pub fn buckets(&self) -> Vec<usize> {
        (0..self.ids().local_buckets()).collect()
    }

    /// Loads one of this node's buckets, from disk if it has been spilled. Call this in the task that works on it.
    pub fn bucket(&self, bucket: usize) -> Result<UnitigBucket<'_>> {
        UnitigBucket::load(&self.unitigs, bucket)
    }

    /// Surveys the depths of the unitigs on all nodes, given the depth of one copy if that is known.
    pub fn survey(&self, team: &Team, copy_tenths: Option<u64>) -> Result<DepthSurvey> {
        let k = self.k();
        survey(team, copy_tenths, self.chunks().len(), |survey, chunk| {
            for piece @ Piece { sequence, .. } in self.chunks()[chunk].read()?.pieces() {
                if is_loop(sequence, k) {
                    survey.add_loop(piece.coverage(k), sequence.part(k - 1..sequence.len()).sequence().gc_bases(), k);
                } else {
                    survey.add(piece.coverage(k), sequence.gc_bases(), k);
                }
            }
            Ok(())
        })?
        .get(team)
    }

    /// Computes the checksum of the k-mers in this node's unitigs, with the kept ones, from their sequences. No other node is
    /// involved.
    pub fn kmer_checksum(&self, team: &Team) -> Result<KmerChecksum> {
        kmer_checksum(team, self.k(), &self.unitigs.chunks, &self.kept)
    }
}

/// See [`UnitigGraph::kmer_checksum`].
pub(crate) fn kmer_checksum(team: &Team, k: usize, chunks: &[StoredChunk], kept: &[KeptList]) -> Result<KmerChecksum> {
    let sums = team.map(chunks.iter().collect(), |chunk| {
        Ok(with_width!(k, W => KmerChecksum::of::<W>(chunk.read()?.pieces(), k)))
    })?;
    Ok(sums.into_iter().chain(team.map(kept.iter().collect(), KeptList::checksum)?).sum())
}

/// Whether a unitig ends with the junction that it begins with.
pub(crate) fn is_loop(bases: Sequence, k: usize) -> bool {
    (0..k - 1).all(|at| bases.base(at) == bases.base(bases.len() + 1 - k + at))
}

/// Surveys the unitigs of all nodes. This one has so many `buckets`, and `add` adds one of them.
pub(crate) fn survey(
    team: &Team,
    copy_tenths: Option<u64>,
    buckets: usize,
    add: impl Fn(&mut DepthSurvey, usize) -> Result<()> + Sync,
) -> Result<Later<DepthSurvey>> {
    let empty = || DepthSurvey::new(copy_tenths);
    let portions = team.for_each(buckets, empty, add)?;
    Ok(team.reduce_later(portions.into_iter().fold(empty(), DepthSurvey::merge), DepthSurvey::merge))
}
