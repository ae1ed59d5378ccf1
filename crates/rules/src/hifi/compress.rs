//! Compresses the runs of one base and of two in a read, 32 bases at a time.

use thresh_dna::Instructions;

use super::Bases;

/// The lower bit of each base of a word.
const LOW_BITS: u64 = 0x5555_5555_5555_5555;

/// Those bits of the bases that equal the one so many places earlier, given the word before.
#[inline(always)]
fn repeated(word: u64, before: u64, distance: u32) -> u64 {
    let changes = word ^ (word << (2 * distance) | before >> (64 - 2 * distance));
    !(changes | changes >> 1) & LOW_BITS
}

/// Those bits of the first so many bases.
#[inline(always)]
fn first(bases: usize) -> u64 {
    LOW_BITS.unbounded_shr(2 * 32_usize.saturating_sub(bases) as u32)
}

/// Some of the bases of a longer sequence.
#[derive(Default)]
struct Selection {
    /// They are packed, and at least one word of zeros follows them.
    words: Vec<u64>,
    len: usize,
    /// For each word of that sequence, the number of selected bases before it, and the lower bits of its own.
    sources: Vec<(usize, u64)>,
}

impl Selection {
    /// Takes each word of the sequence with the lower bits of the bases to select.
    #[inline(always)]
    fn select(&mut self, all: impl ExactSizeIterator<Item = (u64, u64)>, instructions: Instructions) {
        self.words.clear();
        self.words.resize(all.len() + 2, 0);
        self.sources.resize(all.len(), (0, 0));
        let mut len = 0;
        for ((word, selected), source) in all.zip(&mut self.sources) {
            let bases = u128::from(instructions.extract_bits(word, 3 * selected)) << (2 * (len % 32));
            self.words[len / 32] |= bases as u64;
            self.words[len / 32 + 1] = (bases >> 64) as u64;
            *source = (len, selected);
            len += selected.count_ones() as usize;
        }
        self.len = len;
    }

    /// Turns ascending positions among the selected bases into those in the sequence.
    #[inline(always)]
    fn trace(&self, positions: &mut [u32], instructions: Instructions) {
        let mut word = 0;
        for position in positions {
            // No word has more than 32, which spares most of the search.
            word += (*position as usize - self.sources[word].0) / 32;
            while self.sources.get(word + 1).is_some_and(|next| next.0 <= *position as usize) {
                word += 1;
            }
            let (before, selected) = self.sources[word];
            *position = 32 * word as u32 + instructions.nth_set_bit(selected, *position - before as u32) / 2;
        }
    }
}

/// A read in which each run of one base is one base, and then each run of two has lost all whole units after its second.
#[derive(Default)]
pub(super) struct Compressed([Selection; 2]);

impl Compressed {
    /// Compresses another read.
    #[inline(always)]
    pub fn set(&mut self, read: Bases, instructions: Instructions) {
        let [runs, units] = &mut self.0;
        let mut before = read.words.first().map_or(0, |&word| !u64::from_le_bytes(word) << 62);
        let starts = read.words.iter().enumerate().map(
            #[inline(always)]
            |(at, &word)| {
                let word = u64::from_le_bytes(word);
                (word, !repeated(word, std::mem::replace(&mut before, word), 1) & first(read.len - 32 * at))
            },
        );
        runs.select(starts, instructions);
        let (mut earlier, mut own, mut carried) = (0, repeated(runs.words[0], 0, 2) & !first(2), 0);
        let kept = runs.words[..=runs.len.div_ceil(32)].windows(2).enumerate().map(
            #[inline(always)]
            |(at, two)| {
                let (later, left) = (repeated(two[1], two[0], 2), runs.len - 32 * at);
                let mut thirds =
                    (own << 4 | earlier >> 60) & (own << 2 | earlier >> 62) & own & (own >> 2 | later << 62);
                let mut dropped = u128::from(carried);
                thirds &= first(left - 1) & !carried;
                while thirds != 0 {
                    dropped |= 5 << thirds.trailing_zeros();
                    thirds &= !(dropped as u64);
                }
                (earlier, own, carried) = (own, later, (dropped >> 64) as u64);
                (two[0], !(dropped as u64) & first(left))
            },
        );
        units.select(kept, instructions);
    }

    /// The packed bases, which a word of zeros follows, and their number.
    #[inline(always)]
    pub fn bases(&self) -> (&[u64], usize) {
        let Selection { words, len, .. } = &self.0[1];
        (&words[..=len.div_ceil(32)], *len)
    }

    /// Turns ascending positions among those into the ones in the read.
    #[inline(always)]
    pub fn trace(&self, positions: &mut [u32], instructions: Instructions) {
        self.0[1].trace(positions, instructions);
        self.0[0].trace(positions, instructions);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The positions of the bases that are left.
    fn plainly(bases: &[u8]) -> Vec<u32> {
        let mut left = Vec::<u32>::new();
        for at in (0..bases.len()).filter(|&at| at == 0 || bases[at] != bases[at - 1]) {
            left.push(at as u32);
            if left
                .last_chunk::<6>()
                .is_some_and(|six| (2..6).all(|it| bases[six[it] as usize] == bases[six[it - 2] as usize]))
            {
                left.truncate(left.len() - 2);
            }
        }
        left
    }

    #[test]
    fn words_are_compressed_as_single_bases_are() {
        let (mut rng, mut compressed) = (fastrand::Rng::with_seed(1), Compressed::default());
        for (len, instructions) in
            (0..3000).flat_map(|len| Instructions::available().into_iter().map(move |it| (len / 6, it)))
        {
            let mut run = || Vec::from_iter((0..rng.usize(1..4)).map(|_| rng.u8(..4))).repeat(1 << rng.usize(..6) >> 1);
            let bases = Vec::from_iter(std::iter::repeat_with(&mut run).flatten().take(len));
            compressed.set(Bases::of_bytes(&bases, &mut Vec::new()), instructions);
            let ((words, left), expected) = (compressed.bases(), plainly(&bases));
            let mut positions = Vec::from_iter(0..left as u32);
            compressed.trace(&mut positions, instructions);
            assert_eq!(positions, expected, "{bases:?}");
            assert!((0..left).all(|at| (words[at / 32] >> (2 * (at % 32)) & 3) as u8 == bases[expected[at] as usize]));
        }
    }
}
