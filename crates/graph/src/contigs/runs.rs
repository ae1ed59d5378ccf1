//! Cuts sequences into runs of k-mers with one minimizer, so that equal k-mers meet in one bucket.

use std::ops::Range;

use thresh_dna::{Instructions, mix, narrow_to_bits, reverse_complement_word};
use thresh_exchange::Result;
use thresh_shuffle::{BucketId, Outbox, Record, Word};

use crate::sequence::Sequence;

/// A long minimizer is seldom frequent, and a short one gives long runs.
const LONGEST_MINIMIZER: usize = 25;
/// A rank takes sixteen times the room of a base, so a long sequence is ranked in pieces.
const KMERS_AT_ONCE: usize = if cfg!(test) { 150 } else { 1 << 12 };
const MOST_BASES: usize = u8::MAX as usize;
/// Ranks are worked on in blocks of so many.
const BLOCK: usize = 32;

/// What the k-mers of a run are part of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Kept,
    Contig,
    Alternate,
    /// The run is one k-mer, and a [`Question`](super::held::Question) follows it.
    Question,
}

/// Where a run comes from.
#[derive(Clone, Copy, Debug)]
pub(super) struct Source {
    pub kind: Kind,
    pub list: BucketId,
    /// The number of its first k-mer among all those of the list.
    pub first: usize,
}

impl Source {
    pub const LIST_BITS: u32 = 22;
}

/// Consecutive k-mers with one minimizer. From its lowest bit, the header of its record has the length in 8 bits, the kind in
/// 2, the first k-mer in 32, and then the list.
#[derive(Clone, Copy)]
pub(super) struct Run<'a> {
    pub source: Source,
    pub sequence: Sequence<'a>,
}

impl<'a> Run<'a> {
    /// Appends the record of some of the bases of a sequence that comes from `source`.
    #[inline(always)]
    pub fn write_part(Self { source, sequence }: Self, bases: Range<usize>, out: &mut Vec<Word>) {
        let first = u32::try_from(source.first + bases.start).expect("a list has under 2^32 k-mers");
        let place = narrow_to_bits(source.list, 22) << 32 | u64::from(first);
        ((place << 2 | source.kind as u64) << 8 | bases.len() as u64).write(out);
        sequence.write_part(bases, out);
    }

    #[inline(always)]
    pub fn take(words: &mut &'a [Word]) -> Self {
        let header = u64::take(words);
        let kind = [Kind::Kept, Kind::Contig, Kind::Alternate, Kind::Question][(header >> 8) as usize % 4];
        let source = Source { kind, list: (header >> 42) as BucketId, first: (header >> 10) as u32 as usize };
        Self { source, sequence: Sequence::take_bases(words, usize::from(header as u8)) }
    }
}

/// One task's working memory for cutting.
pub(super) struct Cutter {
    k: usize,
    minimizer: usize,
    instructions: Instructions,
    ranks: Vec<u32>,
}

impl Cutter {
    pub fn new(k: usize) -> Self {
        Self { k, minimizer: LONGEST_MINIMIZER.min(k / 2 + 3), instructions: Instructions::best(), ranks: Vec::new() }
    }

    /// About the words in the runs of so many k-mers.
    pub fn words_for(&self, kmers: u64) -> u64 {
        let per_run = (self.k + 2 - self.minimizer) as u64 / 2;
        kmers * (self.k as u64 + per_run + 80) / 32 / per_run
    }

    /// Sends the runs of some k-mers of a whole sequence.
    pub fn send(&mut self, whole: Run, kmers: Range<usize>, outbox: &mut Outbox) -> Result<()> {
        let k = self.k;
        self.instructions.run(
            #[inline(always)]
            || {
                for first in kmers.clone().step_by(KMERS_AT_ONCE) {
                    let (count, mut start) = (KMERS_AT_ONCE.min(kmers.end - first), 0);
                    let least = self.least_ranks(whole.sequence, first..first + count);
                    while start < count {
                        let end = end_of_run(least, start, count.min(start + MOST_BASES + 1 - k));
                        let bucket = outbox.bucket_of(mix(least[start].into()));
                        outbox.send_written(bucket, |out| {
                            Run::write_part(whole, first + start..first + end + k - 1, out)
                        })?;
                        start = end;
                    }
                }
                Ok(())
            },
        )
    }

    /// The hash by which a run with this k-mer is sent.
    pub fn hash_of(&mut self, sequence: Sequence, kmer: usize) -> u64 {
        mix(self.instructions.run(
            #[inline(always)]
            || self.least_ranks(sequence, kmer..kmer + 1)[0].into(),
        ))
    }

    /// The rank of the minimizer of each of some k-mers, followed by a block of arbitrary numbers. Both strands have the same.
    #[inline(always)]
    fn least_ranks(&mut self, sequence: Sequence, kmers: Range<usize>) -> &[u32] {
        let (minimizer, width) = (self.minimizer, self.k + 1 - self.minimizer);
        let blocks = (kmers.len() + width - 1).div_ceil(BLOCK);
        if self.ranks.len() < (blocks + 1) * BLOCK {
            self.ranks.resize((blocks + 1) * BLOCK, 0);
        }
        // Each m-mer is cut out of the words around it, so that the compiler can work on several at once.
        for (block, ranks) in self.ranks.as_chunks_mut::<BLOCK>().0[..blocks].iter_mut().enumerate() {
            let start = (kmers.start + BLOCK * block) as isize;
            let (word, next) = (sequence.window(start), sequence.window(start + 32));
            let (other, other_before) = (reverse_complement_word(word), reverse_complement_word(next));
            for (at, rank) in ranks.iter_mut().enumerate() {
                let forward = (word >> (2 * at) | next << 1 << (63 - 2 * at)) & ((1 << (2 * minimizer)) - 1);
                let backward = (other << (2 * at) | other_before >> 1 >> (63 - 2 * at)) >> (64 - 2 * minimizer);
                *rank = ((!forward.min(backward)).wrapping_mul(0x2917_0147_99a6_026d) >> 32) as u32;
            }
        }
        // Each pass doubles the number of ranks of which an entry is the least.
        let mut covered = 1;
        while covered < width {
            let step = covered.min(width - covered);
            covered += step;
            for at in (0..kmers.len() + width - covered).step_by(BLOCK) {
                let further: [u32; BLOCK] = *self.ranks[at + step..].first_chunk().expect("a block follows the ranks");
                self.ranks[at..at + BLOCK].iter_mut().zip(further).for_each(|(own, other)| *own = other.min(*own));
            }
        }
        &self.ranks
    }
}

/// Where the ranks first differ from that at `start`, or else `limit`.
#[inline(always)]
fn end_of_run(ranks: &[u32], start: usize, limit: usize) -> usize {
    let mut at = start;
    while at < limit {
        let block: &[u32; BLOCK] = ranks[at..].first_chunk().expect("a block follows the ranks");
        let mut least = BLOCK as u32;
        for (place, &rank) in block.iter().enumerate() {
            least = least.min(if rank == ranks[start] { BLOCK as u32 } else { place as u32 });
        }
        at += least as usize;
        if least < BLOCK as u32 {
            break;
        }
    }
    at.min(limit)
}

#[cfg(test)]
mod tests {
    use thresh_exchange::Team;

    use super::*;
    use crate::SequenceBuf;
    use thresh_shuffle::within_node;

    #[test]
    fn each_kmer_is_in_one_run_whose_hash_it_has_alone_and_on_either_strand() {
        Team::run_in_memory(1, 1, |team| {
            let mut rng = fastrand::Rng::with_seed(1);
            for _ in 0..300 {
                let k = [15, 31, 33, 101, 127][rng.usize(..5)];
                let period = [3, 900][rng.usize(..2)];
                let unit = Vec::from_iter((0..rng.usize(1..period)).map(|_| rng.u8(..4)));
                let bases: SequenceBuf = unit.iter().copied().cycle().take(k + rng.usize(..700)).collect();
                let (sequence, mut cutter) = (bases.sequence(), Cutter::new(k));
                let (source, kmers) = (Source { kind: Kind::Alternate, list: 77, first: 5 }, sequence.len() + 1 - k);
                let sent = within_node(team, |outbox| cutter.send(Run { source, sequence }, 0..kmers, outbox));
                let (mut records, mut seen) = (Vec::new(), vec![0; kmers]);
                sent.unwrap().take(0).unwrap().copy_to(&mut records);
                let mut records = &records[..];
                while !records.is_empty() {
                    let run = Run::take(&mut records);
                    assert_eq!((run.source.kind, run.source.list), (Kind::Alternate, 77));
                    let (first, len) = (run.source.first - 5, run.sequence.len());
                    assert!(run.sequence.bases().eq(sequence.bases().skip(first).take(len)));
                    let hash = cutter.hash_of(sequence, first);
                    for at in 0..len + 1 - k {
                        seen[first + at] += 1;
                        assert_eq!(
                            cutter.hash_of(run.sequence.part(at..at + k).sequence().reversed_if(rng.bool()), 0),
                            hash
                        );
                    }
                }
                assert_eq!(seen, vec![1; kmers]);
            }
        });
    }
}
