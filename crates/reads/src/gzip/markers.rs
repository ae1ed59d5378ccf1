//! Lets the second pass over a slice of FASTQ stop early.
//!
//! Names and qualities go on copying from the unknown history however long a slice is, but soon from only a few of its places. Each of
//! those then gets a *marker*, which is a byte above ASCII. The markers are written into the last 32 KiB of the first pass, whose
//! decoder copies them on, and are replaced once the history is known.
//!
//! Such a byte may also be in the rest of the text itself, and would be replaced too. That can only change a name or a record that is
//! invalid, and the CRC shows it. So no file is refused for its names or its CRC on the word of a slice with markers.

use std::ops::Range;

use super::history::History;

const MOST: usize = 128;

/// What each byte above ASCII stands for, from the greatest down. One that is no marker stands for itself.
#[derive(Clone)]
pub struct Meanings {
    bytes: [u8; MOST],
    markers: usize,
}

/// The markers of one slice.
pub struct Markers {
    /// The bytes that they stand for in each of the two passes.
    pub in_passes: [Meanings; 2],
    /// Where they may lie in the slice's buffer.
    pub range: Range<usize>,
}

impl Markers {
    /// Writes markers into a range of the `first` pass wherever the `second` differs, if they suffice and the rest of it is ASCII.
    pub fn place(first: &mut [u8], second: &[u8], range: Range<usize>) -> Option<Self> {
        let unused = Meanings { bytes: std::array::from_fn(|number| !number as u8), markers: 0 };
        let (mut in_passes, mut marker_of) = ([unused.clone(), unused], vec![0; 1 << 16]);
        let (first, second) = (&mut first[range.clone()], &second[range.clone()]);
        let pair = |one: u8, other: u8| usize::from(u16::from_le_bytes([one, other]));
        (0..MOST as u8).for_each(|byte| marker_of[pair(byte, byte)] = byte);
        for (&one, &other) in first.iter().zip(second) {
            if marker_of[pair(one, other)] == 0 && pair(one, other) != 0 {
                let number = Some(in_passes[0].markers).filter(|&number| number < MOST && one != other)?;
                marker_of[pair(one, other)] = !number as u8;
                for (meanings, byte) in in_passes.iter_mut().zip([one, other]) {
                    (meanings.bytes[number], meanings.markers) = (byte, number + 1);
                }
            }
        }
        first.iter_mut().zip(second).for_each(|(one, &other)| *one = marker_of[pair(*one, other)]);
        Some(Self { in_passes, range })
    }

    /// What they stand for after this history.
    pub fn meanings(&self, history: &History) -> Meanings {
        let mut meanings = self.in_passes[0].clone();
        history.fill_in(&mut meanings.bytes, &self.in_passes[1].bytes);
        meanings
    }

    /// The part of some range of the buffer in which they may lie.
    pub fn within(&self, range: Range<usize>) -> Range<usize> {
        self.range.start.clamp(range.start, range.end)..self.range.end.clamp(range.start, range.end)
    }
}

impl Meanings {
    /// Replaces each marker in a text.
    pub fn replace(&self, text: &mut [u8]) {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            let (chunks, rest) = text.as_chunks_mut();
            // SAFETY: the CPU has AVX2.
            unsafe { self.replace_by_avx2(chunks) };
            return self.replace_bytes(rest);
        }
        self.replace_bytes(text);
    }

    fn replace_bytes(&self, text: &mut [u8]) {
        text.iter_mut().for_each(|byte| *byte = *self.bytes.get(usize::from(!*byte)).unwrap_or(byte));
    }

    /// Looks up, sixteen markers at a time, the bits that have to be flipped.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn replace_by_avx2(&self, chunks: &mut [[u8; 32]]) {
        use std::arch::x86_64::*;

        let flips: [u8; MOST] = std::array::from_fn(|number| self.bytes[number] ^ !number as u8);
        let tables: [__m256i; MOST / 16] = std::array::from_fn(|at| bytemuck::cast([flips.as_chunks::<16>().0[at]; 2]));
        for chunk in chunks {
            let mut bytes: __m256i = bytemuck::cast(*chunk);
            let mut numbers = _mm256_xor_si256(bytes, _mm256_set1_epi8(-1));
            for &table in &tables[..self.markers.div_ceil(16)] {
                // A number from 16 on gets its highest bit set, which looks up zero.
                let places = _mm256_adds_epu8(numbers, _mm256_set1_epi8(0x70));
                bytes = _mm256_xor_si256(bytes, _mm256_shuffle_epi8(table, places));
                numbers = _mm256_sub_epi8(numbers, _mm256_set1_epi8(16));
            }
            *chunk = bytemuck::cast(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::history::{HISTORY_BYTES, made_up};
    use super::*;

    #[test]
    fn markers_stand_for_up_to_128_places_and_only_in_ascii() {
        let mut rng = fastrand::Rng::with_seed(1);
        let histories = [made_up(0).collect(), made_up(1).collect(), Vec::from_iter(made_up(0).map(|_| rng.u8(..)))];
        for places in 0..140 {
            let literals = Vec::from_iter((0..1000).map(|_| rng.u8(..128)));
            let text = |history: &Vec<u8>| {
                let copied = (0..3 * places).map(|at| history[at % places * 199 % HISTORY_BYTES]);
                Vec::from_iter(copied.chain(literals.iter().copied()))
            };
            let [mut first, second, expected] = histories.each_ref().map(text);
            let (foreign, all) = ([&first[..], "é".as_bytes()].concat(), 0..first.len());
            assert!(Markers::place(&mut foreign.clone(), &foreign, all.end..foreign.len()).is_none());
            let markers = Markers::place(&mut first, &second, all);
            assert_eq!(markers.is_some(), places <= MOST);
            for (markers, kernel) in markers.iter().cycle().zip([Meanings::replace, Meanings::replace_bytes]) {
                let mut filled = first.clone();
                kernel(&markers.meanings(&History::new(&histories[2])), &mut filled);
                assert_eq!(filled, expected);
            }
        }
    }
}
