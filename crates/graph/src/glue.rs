//! Glues pieces into whole unitigs, across nodes.
//!
//! Two pieces that belong together have the same *overlap*, which is the k-mer or the (k-1)-mer at an open end of each.
//! The hash of an overlap gives it a bucket and a priority. Each piece is sent to the bucket of whichever of its open
//! ends has the higher priority, and waits there. When both pieces with an overlap have arrived, they are glued, and
//! the result is sent on in the same way. A piece with no open end is a whole unitig, and a piece with the same overlap
//! at both ends is a cycle.
//!
//! - Every round makes progress, because both pieces at the overlap of highest priority in a unitig are sent to it.
//! - The order in which a unitig's pieces are glued forms a treap, with the priorities as its heap order. The number of
//!   rounds is the height of that treap, which is about 3 log2 n for n pieces.
//! - A piece is sent once, when it is made, so n pieces cost fewer than 2n records. Bases are sent again each time that
//!   their piece is glued. At two bits each, that costs less than keeping track of where they are
//!   (`journal/joining.md`).
//! - The last rounds move almost nothing, yet each would cost a frame on every connection. So the last few pieces are
//!   all sent to one node, which does those rounds alone.
//! - A piece is in exactly one bucket at a time, and nothing depends on the order of arrival, so there are no
//!   conflicts.
//!
//! Other work that takes many rounds can be done in the same exchanges, as a [`Companion`].

use std::cmp::Reverse;

use thresh_dna::{Kmer, mix};
use thresh_exchange::{Result, Team};

use crate::piece::{self, GluedAt, Piece};
use crate::shuffle::{self, Bucket, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Word};
use crate::storage::Source;

/// The number of bases that two pieces share at their open ends.
#[derive(Clone, Copy)]
pub(crate) struct OverlapLength {
    k: usize,
    overlap: usize,
}

impl OverlapLength {
    /// The fragments of two partitions share a whole k-mer.
    pub fn kmers(k: usize) -> Self {
        Self { k, overlap: k }
    }

    /// Two unitigs share k-1 bases once the branch between them has been removed.
    pub fn junctions(k: usize) -> Self {
        Self { k, overlap: k - 1 }
    }

    /// Sends a piece to the bucket where it is glued next, or appends it to `finished` if it is a whole unitig.
    #[inline]
    fn dispatch<const W: usize>(self, piece: &Piece, finished: &mut Vec<Word>, outbox: &mut Outbox) -> Result<()> {
        let Self { k, overlap } = self;
        if piece.open == [false; 2] {
            piece::with_alleles(finished, piece.has_alleles(), |out| {
                piece::write_linear::<W>(out, piece.sequence, piece.total_count, k)
            });
            return Ok(());
        }
        let ends = [OpenEnd::<W>::at(piece, 0, overlap), OpenEnd::at(piece, 1, overlap)];
        if piece.open[0] & piece.open[1] & (ends[0].key == ends[1].key) {
            let period = piece.sequence.len() - overlap;
            piece::with_alleles(finished, piece.has_alleles(), |out| {
                piece::write_cycle::<W>(out, piece.sequence, period, piece.total_count, k)
            });
            return Ok(());
        }
        // The high bits of the hash choose the bucket. If they set the priority too, the first buckets would get more
        // than their share of pieces.
        let [front, back] = ends.map(|end| (end.hash.rotate_left(32), end.key));
        let back_is_first = if front.0 == back.0 { back.1 < front.1 } else { back.0 < front.0 };
        let end = usize::from(!piece.open[0] | piece.open[1] & back_is_first);
        outbox.send_by_hash(ends[end].hash, &GluedAt(*piece, end))
    }
}

/// Work that goes on from round to round in the further buckets of a gluing's exchanges, until it sends nothing more.
pub(crate) trait Companion: Sync {
    /// Sends its first records that go with one of the gluing's sources, given the position of that source.
    fn begin(&self, source: usize, outbox: &mut Outbox) -> Result<()>;

    /// Handles the records that have arrived in the further bucket at this position.
    fn advance(&self, position: usize, arrived: &Bucket, outbox: &mut Outbox) -> Result<()>;
}

/// Glues the pieces of all nodes, and gives the unitigs that were finished on this one.
pub(crate) fn glue<const W: usize>(team: &Team, length: OverlapLength, sources: Vec<Source>) -> Result<RecordBuckets> {
    let layout = BucketLayout::for_sources(team, &sources)?;
    Ok(Gluing::begin::<W>(team, length, layout, sources, None)?.finish::<W>(team, None)?.0)
}

/// One node's state between two rounds of gluing.
pub(crate) struct Gluing {
    length: OverlapLength,
    /// The unitigs that have been finished on this node. Which bucket one is in means nothing.
    finished: RecordBuckets,
    /// The pieces whose neighbour has not arrived yet.
    waiting: RecordBuckets,
    arrived: Inbox,
}

impl Gluing {
    /// Sends pieces to the buckets where they are glued first. A companion needs a layout with further buckets.
    pub fn begin<const W: usize>(
        team: &Team,
        length: OverlapLength,
        layout: BucketLayout,
        sources: Vec<Source>,
        companion: Option<&dyn Companion>,
    ) -> Result<Self> {
        let [finished, waiting] = [(); 2].map(|()| RecordBuckets::new(layout.buckets_per_node, team.pool()));
        let tasks = sources.into_iter().enumerate().collect();
        let (_, arrived) = shuffle::all_to_all(team, layout, tasks, |(task, source), outbox| {
            source.for_each_slice(|records| {
                let mut whole = Vec::new();
                Piece::read_all(records).try_for_each(|piece| length.dispatch::<W>(&piece, &mut whole, outbox))?;
                Ok(finished.append(task % finished.count(), &whole)?)
            })?;
            companion.map_or(Ok(()), |companion| companion.begin(task, outbox))
        })?;
        Ok(Self { length, finished, waiting, arrived })
    }

    /// Runs rounds until no piece has an open end, and the companion has ended. Returns the unitigs that were finished on
    /// this node, and the number of rounds that needed an exchange.
    pub fn finish<const W: usize>(
        mut self,
        team: &Team,
        companion: Option<&dyn Companion>,
    ) -> Result<(RecordBuckets, u32)> {
        let (mut layout, mut rounds, mut has_pieces) = (self.arrived.layout, 0, true);
        // An exchange tells how much it has moved, and at first about as much again is waiting. A reduction is made only
        // when that guess would allow a cheaper way of going on.
        let mut left_for_each_moved = 2.0;
        let bytes = |words: u64| words * size_of::<Word>() as u64;
        while let moved @ 1.. = self.arrived.team_words() {
            let guess = bytes((moved as f64 * left_for_each_moved) as u64);
            let (mut gathers, mut is_last) = (false, false);
            if !has_pieces {
                layout = layout.with_volume(team, moved);
            } else if if layout.is_light { team.is_light_for_one(guess) } else { team.is_light(guess) } {
                let arrived: usize = (0..self.waiting.count()).map(|at| self.arrived.buckets().words_in(at)).sum();
                let own = [arrived + self.waiting.words(), self.arrived.words() - arrived].map(|words| words as u64);
                let [pieces, others] = team.all_reduce(own, |a, b| [a[0] + b[0], a[1] + b[1]])?;
                (gathers, is_last) = (team.is_light_for_one(bytes(pieces)), others == 0);
                left_for_each_moved = (pieces + others) as f64 / moved as f64;
                layout = layout.with_volume(team, pieces + others);
            } else {
                layout = layout.with_guessed_volume(team, moved);
            }
            self.run_round::<W>(team, layout, companion, gathers)?;
            (rounds, has_pieces) = (rounds + 1, has_pieces && !gathers);
            if gathers && is_last {
                break;
            }
        }
        assert_eq!(self.waiting.words(), 0, "every overlap is shared by two pieces");
        Ok((self.finished, rounds))
    }

    /// Takes one exchange. If it `gathers`, all the pieces that are left go to the first node, which finishes them alone.
    fn run_round<const W: usize>(
        &mut self,
        team: &Team,
        layout: BucketLayout,
        companion: Option<&dyn Companion>,
        gathers: bool,
    ) -> Result<()> {
        let mut tasks = self.arrived.non_empty();
        if gathers {
            tasks.extend(self.waiting.non_empty().into_iter().filter(|&at| self.arrived.buckets().words_in(at) == 0));
        }
        // The companion's tasks are the less even ones, so they go first, beginning with the largest.
        let companions_words =
            |at: usize| if at < layout.buckets_per_node { 0 } else { self.arrived.buckets().words_in(at) };
        tasks.sort_by_cached_key(|&at| Reverse(companions_words(at)));
        (_, self.arrived) = shuffle::all_to_all(team, layout, tasks, |index, outbox| {
            let arrived = self.arrived.take(index)?;
            match index.checked_sub(layout.buckets_per_node) {
                Some(position) => companion.expect("it has sent these records").advance(position, &arrived, outbox),
                None if gathers => {
                    let waited = self.waiting.take(index)?;
                    waited.records::<Piece>().chain(arrived.records()).try_for_each(|piece| outbox.send(0, &piece))
                }
                None => self.glue_bucket::<W>(&arrived, outbox),
            }
        })?;
        if gathers {
            let mut left = self.arrived.take(0)?;
            while !left.is_empty() {
                left = shuffle::within_node(team, |outbox| self.glue_bucket::<W>(&left, outbox))?.take(0)?;
            }
        }
        Ok(())
    }

    /// Glues those pieces of a bucket that share an overlap, whether they have just arrived or were waiting. The others
    /// are left waiting.
    fn glue_bucket<const W: usize>(&self, arrived: &Bucket, outbox: &mut Outbox) -> Result<()> {
        let waited = self.waiting.take(arrived.index)?;
        let mut present = Vec::with_capacity(waited.words() + arrived.words());
        waited.copy_to(&mut present);
        arrived.copy_to(&mut present);
        drop(waited);
        let Pairing { pairs, single } = Pairing::of::<W>(&present, self.length.overlap);
        let piece_at = |place: u32| (Piece::read(&present[place as usize / 2..]), place as usize % 2);

        let mut records = Vec::with_capacity(present.len());
        single.into_iter().for_each(|place| records.extend_from_slice(piece_at(place).0.record));
        self.waiting.append(arrived.index, &records)?;

        records.clear();
        let mut glued = Vec::new();
        for [left, right] in pairs {
            glued.clear();
            write_glued(&mut glued, piece_at(left), piece_at(right), self.length.overlap);
            self.length.dispatch::<W>(&Piece::read(&glued), &mut records, outbox)?;
        }
        Ok(self.finished.append(arrived.index, &records)?)
    }
}

/// An open end of a piece.
#[derive(Clone, Copy)]
struct OpenEnd<const W: usize> {
    /// The overlap, which is the bases that the two pieces share, in canonical form.
    key: Kmer<W>,
    hash: u64,
}

impl<const W: usize> OpenEnd<W> {
    #[inline(always)]
    fn at(piece: &Piece, end: usize, overlap: usize) -> Self {
        let key = piece.sequence.kmer::<W>(end * (piece.sequence.len() - overlap), overlap).canonical(overlap);
        // The words are multiplied side by side, which is quicker than the digest.
        let factors = [0x9e37_79b9_7f4a_7c15_u64, 0xd6e8_feb8_6659_fd93, 0xc2b2_ae3d_27d4_eb4f, 0xff51_afd7_ed55_8ccd];
        let product = |(word, factor): (u64, u64)| (word ^ word >> 32).wrapping_mul(factor);
        Self { key, hash: mix(key.0.into_iter().zip(factors).map(product).fold(1, u64::wrapping_add)) }
    }
}

/// The pieces of a bucket that share an overlap, and those whose neighbour has not arrived. Each number is twice the
/// offset of a piece's record, plus the end at which the piece is to be glued.
struct Pairing {
    pairs: Vec<[u32; 2]>,
    single: Vec<u32>,
}

impl Pairing {
    fn of<const W: usize>(records: &[Word], overlap: usize) -> Self {
        assert!(records.len() < 1 << 31, "a bucket is far smaller than 16 GiB");
        let mut offset = 0;
        let mut ends = Vec::with_capacity(records.len() / (1 + W));
        for GluedAt(piece, end) in GluedAt::read_all(records) {
            let OpenEnd { key, hash } = OpenEnd::<W>::at(&piece, end, overlap);
            ends.push((key, hash as u32, 2 * offset + end as u32));
            offset += piece.record.len() as u32;
        }

        let mut slots = vec![u32::MAX; (4 * ends.len()).next_power_of_two()];
        let mut pairs = vec![[0; 2]; ends.len() / 2 + 1];
        let (mut paired, mut pair_count) = (vec![false; ends.len()], 0);
        for (index, &(key, hash, place)) in ends.iter().enumerate() {
            // An empty slot holds the greatest number, so a key that is new finds its own index without a branch.
            let mut slot = hash as usize & (slots.len() - 1);
            while ends[index.min(slots[slot] as usize)].0 != key {
                slot = (slot + 1) & (slots.len() - 1);
            }
            let first = index.min(slots[slot] as usize);
            slots[slot] = first as u32;
            pairs[pair_count] = [ends[first].2, place];
            pair_count += usize::from(first != index);
            (paired[first], paired[index]) = (first != index, first != index);
        }
        pairs.truncate(pair_count);
        let single = ends.iter().zip(paired).filter(|(_, paired)| !paired).map(|(place, _)| place.2).collect();
        Self { pairs, single }
    }
}

/// Appends the record of two pieces, glued at the given end of each.
#[inline]
fn write_glued(
    out: &mut Vec<Word>,
    (left, left_end): (Piece, usize),
    (right, right_end): (Piece, usize),
    overlap: usize,
) {
    let (first, second) = (left.sequence.reversed_if(left_end == 0), right.sequence.reversed_if(right_end == 1));
    let open = [left.open[left_end ^ 1], right.open[right_end ^ 1]];
    let len = first.len() + second.len() - overlap;
    piece::with_alleles(out, left.has_alleles() | right.has_alleles(), |out| {
        piece::write(out, open, left.total_count + right.total_count, len, first.followed_by(second, overlap));
    });
}
