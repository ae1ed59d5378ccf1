//! Finds the *locus* of a read, which is a short word that most of the reads around it choose too, on either strand.
//!
//! Of all words in the read, it is the one whose middle has the least hash. A read that is shorter than a word is its own locus.

use thresh_dna::{Instructions, mix, reverse_complement_word};
use thresh_rules::piles::MIDDLE_LENGTH;

use crate::lanes::{LANES, Lanes, ROWS};

/// The length of a locus. An error in it parts a read from its neighbours, but a shorter one would be shared by more copies of a repeat.
const WORD: usize = 31;
/// A longer read has only so many of its words searched, which are those around its own middle.
pub(super) const PLACES: usize = 255;

/// A read among some packed bases, which are followed by padding.
#[derive(Clone, Copy)]
pub(super) struct Read<'a> {
    pub packed: &'a [u8],
    pub start: usize,
    pub len: usize,
}

impl Read<'_> {
    /// The 32 bases from a position of the read on, or whatever follows it.
    #[inline(always)]
    pub fn word(self, at: usize) -> u64 {
        let bytes = self.packed[(self.start + at) / 4..].first_chunk().expect("the bases are followed by padding");
        (u128::from_le_bytes(*bytes) >> ((self.start + at) % 4 * 2)) as u64
    }

    /// So many such words, one after another.
    #[inline(always)]
    pub fn block<const N: usize>(self, at: usize) -> [[u8; 8]; N] {
        let (bytes, shift) = (&self.packed[(self.start + at) / 4..][..8 * N + 1], (self.start + at) % 4 * 2);
        let word = |byte: usize| u64::from_le_bytes(*bytes[byte..].first_chunk().expect("it lies within the bytes"));
        std::array::from_fn(|index| (word(8 * index) >> shift | word(8 * index + 1) << (8 - shift)).to_le_bytes())
    }

    /// The start of the first word that is searched.
    #[inline(always)]
    fn first_place(self) -> usize {
        self.len.saturating_sub(WORD - 1 + PLACES) / 2
    }

    /// Which of the words that are searched is its locus.
    #[inline(always)]
    pub fn find_place(self, instructions: Instructions) -> u8 {
        match instructions.has_avx2() {
            _ if self.len < WORD => 0,
            true => self.search::<true>(),
            false => self.search::<false>(),
        }
    }

    #[inline(always)]
    fn search<const AVX2: bool>(self) -> u8 {
        let first = self.start + self.first_place() + (WORD - MIDDLE_LENGTH) / 2;
        let (places, splat, mut least) = (PLACES.min(self.len + 1 - WORD), Lanes::<AVX2>::splat, i32::MAX);
        for start in (first / 4 * 4..first + places).step_by(ROWS * LANES) {
            let columns = Lanes(std::array::from_fn(|lane| (ROWS * lane) as i16));
            let (firsts, mut lanes) = (columns.plus(splat(start.wrapping_sub(first) as u16)), splat(i16::MAX as u16));
            for (row, hashes) in (0..).zip(Lanes::hashes_of_middles(&self.packed[start / 4..])) {
                let at = firsts.plus(splat(row));
                let is_outside = splat(0).exceeds(at).or(at.exceeds(splat(places as u16 - 1)));
                // No hash is as great as that of a place outside.
                let ranks = hashes.and(splat(!(ROWS as u16 - 1))).min(splat(i16::MAX as u16 + 1 - 2 * ROWS as u16));
                lanes = lanes.min(ranks.or(splat(row)).max(is_outside.xor(splat(1 << 15))));
            }
            let places = firsts.plus(lanes.and(splat(ROWS as u16 - 1)));
            for (rank, place) in lanes.0.into_iter().zip(places.0) {
                least = least.min(i32::from(rank) << 16 | i32::from(place as u16));
            }
        }
        least as u8
    }

    /// A hash of the word in that place, which is the same on both strands.
    #[inline(always)]
    pub fn locus(self, place: u8) -> u64 {
        let word = self.word(self.first_place() + usize::from(place)) << (64 - 2 * WORD.min(self.len));
        mix((word >> (64 - 2 * WORD)).min(reverse_complement_word(word) & ((1 << (2 * WORD)) - 1)))
    }

    /// A hash of the bases next to that word, on the side on which the read has more. It tells the copies of a repeat apart.
    #[inline(always)]
    pub fn flank(self, place: u8) -> u64 {
        let before = self.first_place() + usize::from(place);
        let after = self.len.saturating_sub(before + WORD);
        let unused_bits = 64 - 2 * before.max(after).min(32) as u32;
        let behind = reverse_complement_word(self.word(before.saturating_sub(32)).unbounded_shl(unused_bits));
        mix(std::hint::select_unpredictable(after > before, self.word(before + WORD), behind)
            .unbounded_shl(unused_bits))
    }
}

#[cfg(test)]
mod tests {
    use thresh_reads::Batch;

    use super::*;

    /// The locus and the flank of some letters, which lie at an odd place in their batch.
    fn found(letters: &[u8], instructions: Instructions) -> (u64, u64) {
        let (batch, mut spans) = (Batch::from_reads([b"ACG", letters, b"TTGCA"], true), Vec::new());
        let read = Read { packed: batch.stretches(&mut spans).packed, start: 3, len: letters.len() };
        let place = instructions.run(|| read.find_place(instructions));
        (read.locus(place), read.flank(place))
    }

    /// The sender and the receiver of a read must find the same bucket for it.
    #[test]
    fn the_locus_and_the_flank_in_any_place_depend_on_nothing_around_the_read() {
        let mut rng = fastrand::Rng::with_seed(2);
        for len in 1..400 {
            let letters = Vec::from_iter((0..len).map(|_| b"ACGT"[rng.usize(..4)]));
            let [alone, amid] = [(&b""[..], &b""[..]), (b"TGC", &[b'T'; 70])].map(|(before, after)| {
                let (batch, mut spans) = (Batch::from_reads([before, &letters, after], true), Vec::new());
                let read = Read { packed: batch.stretches(&mut spans).packed, start: before.len(), len };
                let places = (0..=len.saturating_sub(WORD).min(PLACES - 1)).map(|place| place as u8);
                assert!(places.clone().any(|place| place == read.find_place(Instructions::best())));
                Vec::from_iter(places.map(|place| (read.locus(place), read.flank(place))))
            });
            assert_eq!(alone, amid, "{len}");
        }
    }

    #[test]
    fn both_strands_of_a_read_have_one_locus_with_every_instruction_set() {
        let (mut rng, mut agreeing) = (fastrand::Rng::with_seed(1), [0; 2]);
        let lengths = Vec::from_iter((WORD..600).filter(|len| len + 1 - WORD <= PLACES || len % 2 == 1));
        for &len in &lengths {
            let bases = Vec::from_iter((0..len).map(|_| rng.usize(..4)));
            let forward = Vec::from_iter(bases.iter().map(|&base| b"ACGT"[base]));
            let reverse = Vec::from_iter(bases.iter().rev().map(|&base| b"TGCA"[base]));
            let [one, other] = [&forward, &reverse].map(|letters| found(letters, Instructions::best()));
            assert!(Instructions::available().into_iter().all(|set| found(&forward, set) == one));
            agreeing = [agreeing[0] + usize::from(one.0 == other.0), agreeing[1] + usize::from(one.1 == other.1)];
        }
        // A middle may occur twice, and a word may have as many bases on each side.
        assert!(agreeing.iter().all(|&count| 100 * count >= 95 * lengths.len()), "{agreeing:?}");
    }
}
