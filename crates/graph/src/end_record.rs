//! How the ends of whole unitigs meet: each is sent to the bucket that its junction's hash picks.

use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_rules::Coverage;

use crate::junction::JunctionSide;
use crate::piece::Piece;
use crate::sequence::Word;
use crate::shuffle::{BucketId, Outbox};

/// One end of a unitig, at its junction.
#[derive(Clone, Copy)]
pub(crate) struct EndRecord<const W: usize> {
    pub touch: JunctionSide<W>,
    /// The unitig's first base beyond the junction. With the touch, this is the end's k-mer.
    pub base: u8,
    /// Whether the unitig has been removed from the graph.
    pub is_removed: bool,
    /// The bucket that holds the unitig.
    pub home: BucketId,
    /// Twice the unitig's number, plus the end.
    pub end: u64,
    pub weight: Coverage,
}

/// The words of a record besides the junction.
const FIELDS: usize = 4;

impl<const W: usize> EndRecord<W> {
    /// The length of a record.
    pub const WORDS: usize = W + FIELDS;

    /// Sends the visits of both ends of a unitig.
    #[inline]
    pub fn send_both(
        unitig: &Piece,
        k: usize,
        home: BucketId,
        number: u64,
        is_removed: bool,
        outbox: &mut Outbox,
    ) -> Result<()> {
        (0..2).try_for_each(|end| {
            let kmer = unitig.inward::<W>(end, k);
            let (touch, base) = (JunctionSide::before(kmer, kmer.reverse_complement(k), k), kmer.base(k - 1));
            Self { touch, base, is_removed, home, end: 2 * number + end as u64, weight: unitig.weight(k) }.send(outbox)
        })
    }

    #[inline]
    fn send(&self, outbox: &mut Outbox) -> Result<()> {
        let Self { touch, base, is_removed, home, end, weight } = *self;
        let [a, b, c, d] = home.to_le_bytes();
        let mut record = [Word::default(); 4 + FIELDS];
        record[0] = [a, b, c, d, base, is_removed.into(), touch.enters.into(), touch.palindrome.into()];
        record[1..FIELDS].copy_from_slice(&[end, weight.kmers, weight.total_count].map(u64::to_le_bytes));
        record[FIELDS..Self::WORDS].copy_from_slice(&touch.junction.0.map(u64::to_le_bytes));
        outbox.push_by_hash(touch.junction.digest(), &record[..Self::WORDS])
    }

    #[inline]
    fn read(record: &[Word]) -> Self {
        let word = |at: usize| u64::from_le_bytes(record[at]);
        let [a, b, c, d, base, is_removed, enters, palindrome] = record[0];
        let junction = Kmer(std::array::from_fn(|at| word(FIELDS + at)));
        Self {
            touch: JunctionSide { junction, enters: enters != 0, palindrome: palindrome != 0 },
            base,
            is_removed: is_removed != 0,
            home: BucketId::from_le_bytes([a, b, c, d]),
            end: word(1),
            weight: Coverage { kmers: word(2), total_count: word(3) },
        }
    }

    /// The visits that came to a bucket, in the order of their junctions.
    pub fn sorted(runs: &[&[Word]]) -> Vec<Self> {
        let mut visits = Vec::with_capacity(runs.iter().map(|run| run.len() / Self::WORDS).sum());
        runs.iter().for_each(|run| visits.extend(run.chunks_exact(Self::WORDS).map(Self::read)));
        visits.sort_unstable_by_key(|visit| visit.touch.junction);
        visits
    }

    /// Whether the two are at the same junction.
    #[inline]
    pub fn meets(&self, other: &Self) -> bool {
        self.touch.junction == other.touch.junction
    }
}
