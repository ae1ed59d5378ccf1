//! Lets a slice of a deflate stream be inflated before its history, the 32 KiB of text in front of it, is known.
//!
//! The slice is inflated twice, after two artificial histories. Position `i` of the first holds `i % 256`, and position
//! `i` of the second holds that plus `1 + i / 256`. A byte of text that is the same in both passes came from the slice
//! itself. Any other byte was copied from the history, and its two values together tell from which position.

/// How far back deflate copies from.
pub const HISTORY_BYTES: usize = 32 << 10;
/// The table has an entry for every pair of bytes, and three bytes to spare so that four can be loaded at once.
const TABLE_BYTES: usize = (1 << 16) + 3;

/// The made-up history for pass 0 or 1.
pub fn made_up(pass: usize) -> impl Iterator<Item = u8> {
    (0..HISTORY_BYTES).map(move |place| (place + pass * (1 + place / 256)) as u8)
}

/// A true history, as a table from pairs of bytes to the byte that they stand for.
pub struct History(Box<[u8; TABLE_BYTES]>);

impl Default for History {
    /// Returns the history for the start of a file. A valid stream never copies from it.
    fn default() -> Self {
        Self::new(&[0; HISTORY_BYTES])
    }
}

impl History {
    /// A table's row is the difference of the two bytes, and its column is the first.
    pub fn new(text: &[u8]) -> Self {
        assert_eq!(text.len(), HISTORY_BYTES);
        let mut table: Vec<u8> = (0..=255).collect();
        table.extend_from_slice(text);
        table.resize(TABLE_BYTES, 0);
        Self(table.try_into().expect("it has just been given that size"))
    }

    pub fn text(&self) -> impl Iterator<Item = u8> {
        self.0[256..][..HISTORY_BYTES].iter().copied()
    }

    /// Replaces the bytes of the first pass that were copied from the history by their true values. Bytes beyond the
    /// end of `second` are left as they are.
    pub fn fill_in(&self, first: &mut [u8], second: &[u8]) {
        let (firsts, first_tail) = first[..second.len()].as_chunks_mut::<32>();
        let (seconds, second_tail) = second.as_chunks::<32>();
        self.fill_in_bytes(first_tail, second_tail);
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the CPU has AVX2.
            return unsafe { self.fill_in_avx2(firsts, seconds) };
        }
        for (first, second) in firsts.iter_mut().zip(seconds).filter(|(first, second)| first != second) {
            self.fill_in_bytes(first, second);
        }
    }

    fn fill_in_bytes(&self, first: &mut [u8], second: &[u8]) {
        for (first, second) in first.iter_mut().zip(second) {
            *first = self.0[usize::from(second.wrapping_sub(*first)) << 8 | usize::from(*first)];
        }
    }

    /// The vector version. In FASTQ, names and qualities are copied from one record to the next, so about half of all
    /// bytes go back to the history however long the slice is.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2")]
    fn fill_in_avx2(&self, firsts: &mut [[u8; 32]], seconds: &[[u8; 32]]) {
        use std::arch::x86_64::*;

        let zero = _mm256_setzero_si256();
        let look_up = |places: __m256i| {
            let [low, high] = [_mm256_unpacklo_epi16(places, zero), _mm256_unpackhi_epi16(places, zero)];
            // SAFETY: each lane is below 2^16, and the table has three bytes to spare after that.
            let gather = |places| unsafe { _mm256_i32gather_epi32::<1>(self.0.as_ptr().cast(), places) };
            let byte = _mm256_set1_epi32(0xff);
            _mm256_packus_epi32(_mm256_and_si256(gather(low), byte), _mm256_and_si256(gather(high), byte))
        };
        for (first, &second) in firsts.iter_mut().zip(seconds) {
            let columns = bytemuck::cast(*first);
            let rows = _mm256_sub_epi8(bytemuck::cast(second), columns);
            if _mm256_testz_si256(rows, rows) == 0 {
                let [low, high] = [_mm256_unpacklo_epi8(columns, rows), _mm256_unpackhi_epi8(columns, rows)];
                *first = bytemuck::cast(_mm256_packus_epi16(look_up(low), look_up(high)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_kernels_turn_the_made_up_histories_into_the_true_one() {
        let mut random = fastrand::Rng::with_seed(1);
        let text: Vec<u8> = (0..HISTORY_BYTES).map(|_| random.u8(..)).collect();
        let [first, second] = [0, 1].map(|pass| made_up(pass).chain(0..=255).collect::<Vec<u8>>());
        for kernel in [History::fill_in, History::fill_in_bytes] {
            let mut filled = first.clone();
            kernel(&History::new(&text), &mut filled, &second);
            assert!(filled.into_iter().eq(text.iter().copied().chain(0..=255)));
        }
    }
}
