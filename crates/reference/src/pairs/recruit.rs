//! Finds the reads in the anchors, through one sorted list of their k-mers, and gives each end its reads.

use std::ops::Range;

use rayon::prelude::*;
use thresh_dna::Kmer;
use thresh_reads::{Batch, PackedRead};
use thresh_rules::UnitigEnd;
use thresh_rules::pairs::scaffolds::{Reach, ScaffoldRules};
use thresh_rules::pairs::spans::Span;
use thresh_rules::pairs::{
    InsertSample, Inserts, LONGEST_READ, MIDDLE_BASES, Placement, Position, Recruit, Room, SEARCHED_KMERS,
    SHORT_MATE_SEED, SIGNATURE_BASES, Signature, fingerprint, is_indexed, middle_kmers, middle_start, needs_last_kmer,
};

use super::anchors::Anchors;
use super::bases::{pack, reverse_complement};
use super::consensus::Read;

pub(super) struct AnchorIndex<'a, const W: usize> {
    anchors: &'a Anchors<'a>,
    /// Each fingerprint once, in ascending order, with the position of the lesser strand as a word.
    kmers: Vec<(u64, u64)>,
}

/// A read that an end has recruited. Its bases stay in their batch until they are needed.
pub(super) struct Recruited<'a> {
    read: PackedRead<'a>,
    signature: u16,
    role: Recruit,
}

impl<'a, const W: usize> AnchorIndex<'a, W> {
    pub fn new(anchors: &'a Anchors<'a>) -> Self {
        let (k, unitigs) = (anchors.rules.k, &anchors.graph.unitigs);
        let entries = |id: usize| {
            let coverage = anchors.coverage(id);
            let indexed = (0..)
                .zip(unitigs[id].kmers::<W>(k))
                .filter(move |&(at, _)| has_indexed_kmer(&unitigs[id].bases[at as usize..], k));
            indexed.filter_map(move |(at, kmer)| {
                let position = Position::new(id as u64, anchors.rules.depth(coverage), at, coverage.kmers)?
                    .with_alleles(coverage.has_alleles);
                let (key, is_lesser) = fingerprint(kmer, kmer.reverse_complement(k));
                Some((key, position.reversed_if(!is_lesser).to_word()))
            })
        };
        let ids = (0..unitigs.len()).into_par_iter().filter(|&id| anchors.is_anchor(id));
        let mut kmers: Vec<_> = ids.flat_map_iter(entries).collect();
        kmers.par_sort_unstable();
        kmers.dedup_by_key(|&mut (key, _)| key);
        Self { anchors, kmers }
    }

    /// Looks up the first k-mer of some bases.
    pub fn find(&self, bases: &[u8]) -> Option<Position> {
        let (key, is_lesser) = fingerprint_of::<W>(bases.get(..self.anchors.rules.k)?);
        let found = self.kmers.binary_search_by_key(&key, |&(key, _)| key).ok()?;
        Some(Position::from_word(self.kmers[found].1).reversed_if(!is_lesser))
    }

    /// What is found for the two k-mers of a read, and where in the read they start.
    fn look_up(&self, read: &[u8]) -> ([Option<Position>; 2], [usize; 2]) {
        let k = self.anchors.rules.k;
        let [first, last] = outermost_indexed(read, k);
        let starts = [first, last].map(Option::unwrap_or_default);
        let first = first.and_then(|at| self.find(&read[at..]));
        let last = last.filter(|_| needs_last_kmer(first, starts)).and_then(|at| self.find(&read[at..]));
        let mut middles = middle_kmers(read.len(), k).into_iter().flatten();
        match middles.find(|&at| has_indexed_kmer(&read[at..], k)).filter(|_| first.is_none()) {
            Some(at) => ([self.find(&read[at..]), last], [at, starts[1]]),
            None => ([first, last], starts),
        }
    }

    fn placements(&self, read: &[u8]) -> impl Iterator<Item = Placement> + use<W> {
        let (found, starts) = self.look_up(read);
        self.anchors.rules.placements(found, starts)
    }

    pub fn sample_inserts(&self, batches: &[&Batch]) -> InsertSample {
        let add = |mut sample: InsertSample, pair: [PackedRead; 2]| {
            let bases = pair.map(usable_bases);
            let placements = bases.each_ref().map(|read| self.placements(read).next());
            sample.add(placements);
            for (read, mate) in placements.into_iter().zip(bases.iter().rev()) {
                if let Some(room) = read.and_then(Room::of)
                    && let Some(insert) = self.insert_of_short_mate(room, mate)
                {
                    sample.add_insert(room, insert);
                }
            }
            sample
        };
        let merge = |mut sample: InsertSample, more| {
            sample.merge(&more);
            sample
        };
        let pairs = batches.par_iter().flat_map_iter(|batch| batch.pairs());
        pairs.fold(InsertSample::default, add).reduce(InsertSample::default, merge)
    }

    fn insert_of_short_mate(&self, room: Room, mate: &[u8]) -> Option<usize> {
        let seed = reverse_complement(mate.get(..SHORT_MATE_SEED).filter(|_| mate.len() < self.anchors.rules.k)?);
        let ahead = self.anchors.tail(room.end.number() as usize, room.to_end.into());
        // The read may start before the anchor does.
        let insert =
            usize::from(room.to_end) - ahead.len() + ahead.windows(seed.len()).position(|it| it == seed)? + seed.len();
        (insert <= room.longest_insert()).then_some(insert)
    }

    /// The pairs that may span the gap between two anchors.
    pub fn reaches(&self, batches: &[&Batch], rules: &ScaffoldRules) -> Vec<[Reach; 2]> {
        let reaches = |pair: [PackedRead; 2]| {
            let [first, second] = pair.map(|read| self.placements(&usable_bases(read)).next());
            rules.reaches([first?, second?])
        };
        batches.par_iter().flat_map_iter(|batch| batch.pairs()).filter_map(reaches).collect()
    }

    /// Each span, once for each of its ends.
    pub fn spans(&self, batches: &[&Batch], inserts: &Inserts) -> Vec<(UnitigEnd, Span)> {
        let spans = |pair: [PackedRead; 2]| {
            let [first, second] = pair.map(|read| Vec::from_iter(self.placements(&usable_bases(read))));
            let both = first.iter().flat_map(|&one| second.iter().flat_map(move |&other| [[one, other], [other, one]]));
            let spans = both.map(|both| self.anchors.rules.span(inserts, both));
            Vec::from_iter(spans.filter_map(|(is_span, end, span)| is_span.then_some((end, span))))
        };
        batches.par_iter().flat_map_iter(|batch| batch.pairs()).flat_map_iter(spans).collect()
    }

    /// Gives the reads of each end.
    pub fn recruit<'r>(&self, batches: &[&'r Batch], inserts: &Inserts) -> Vec<Vec<Recruited<'r>>> {
        let mut by_end: Vec<Vec<_>> = self.anchors.ends().map(|_| Vec::new()).collect();
        for batches in batches.chunks(256) {
            let pairs = batches.par_iter().flat_map_iter(|batch| batch.pairs());
            let both_ways = pairs.flat_map_iter(|[first, second]| [[first, second], [second, first]]);
            let found: Vec<_> = both_ways.flat_map_iter(|pair| self.recruits(pair, inserts)).collect();
            found.into_iter().for_each(|(end, read)| by_end[end.number() as usize].push(read));
        }
        by_end
    }

    /// What the placements of one read send to which ends.
    fn recruits<'r>(&self, [read, mate]: [PackedRead<'r>; 2], inserts: &Inserts) -> Vec<(UnitigEnd, Recruited<'r>)> {
        let (rules, [own, other]) = (&self.anchors.rules, [read, mate].map(usable_bases));
        let [own_start, other_start] = [&own, &other].map(|bases| pack(&bases[..bases.len().min(SIGNATURE_BASES)]));
        let mut recruits = Vec::new();
        for placement in self.placements(&own) {
            for role in rules.recruits(inserts, placement, own.len(), self.look_up(&other).0) {
                let (end, read, signature) = match role {
                    Recruit::Ahead { end, .. } | Recruit::Behind { end, .. } => {
                        (end, read, Signature::new(own_start, other_start))
                    }
                    Recruit::Mate { end, .. } => (end, mate, Signature::new(other_start, own_start)),
                };
                if signature.is_kept_by(&placement) {
                    recruits.push((end, Recruited { read, signature: signature.short(), role }));
                }
            }
        }
        recruits
    }
}

impl Recruited<'_> {
    /// The read as an end sees it that lies `distance` bases beyond the one that recruited it, if it can reach that far.
    pub fn moved_back(&self, distance: i32, inserts: &Inserts) -> Option<Read> {
        let (all, signature) = (usable_bases(self.read), self.signature);
        let overhang = |bases: &[u8]| {
            let bases = bases.get(distance as usize..).filter(|left| !left.is_empty())?.to_vec();
            Some(Read { signature, insert_start: None, bases })
        };
        match self.role {
            Recruit::Ahead { bases, .. } => overhang(&all[all.len() - bases..]),
            Recruit::Behind { bases, .. } => overhang(&reverse_complement(&all[..bases])),
            Recruit::Mate { insert_start, .. } => {
                let start = insert_start - distance;
                let mate = Read { signature, insert_start: Some(start), bases: reverse_complement(&all) };
                (start + inserts.longest > 0).then_some(mate)
            }
        }
    }
}

/// The [`fingerprint`] of the k-mer that has these bases.
pub(super) fn fingerprint_of<const W: usize>(bases: &[u8]) -> (u64, bool) {
    let mut words = bases.chunks(32).map(pack);
    let kmer = Kmer::<W>(std::array::from_fn(|_| words.next().expect("a k-mer fills its words")));
    fingerprint(kmer, kmer.reverse_complement(bases.len()))
}

/// Where the two k-mers of a read start that are looked up.
pub(super) fn outermost_indexed(read: &[u8], k: usize) -> [Option<usize>; 2] {
    let (all, is_wanted) = (0..(read.len() + 1).saturating_sub(k), |&at: &usize| has_indexed_kmer(&read[at..], k));
    [all.clone().take(SEARCHED_KMERS).find(is_wanted), all.rev().take(SEARCHED_KMERS).find(is_wanted)]
}

/// Whether the first k-mer of some bases is one of those that are indexed.
pub(super) fn has_indexed_kmer(bases: &[u8], k: usize) -> bool {
    is_indexed(pack(&bases[middle_start(k)..][..MIDDLE_BASES]) as u32)
}

/// The first of the longest runs of ACGT in a read, as far as it is used.
pub(super) fn usable_bases(read: PackedRead) -> Vec<u8> {
    let longer = |best: Range<usize>, run: Range<usize>| if run.len() > best.len() { run } else { best };
    read.stretches().fold(0..0, longer).take(LONGEST_READ).map(|at| read.base(at)).collect()
}
