//! Compares and digests the junctions and k-mers of a slice of records where they lie. Each is given by the position of its first base.

use thresh_dna::{Instructions, Kmer, KmerLanes, reverse_complement_word};

use crate::record::{RecordSlice, bases_at, load_bases};

/// The number of junctions or k-mers that are hashed at a time.
pub const LANES: usize = 16;

/// The 32 bases that start at the position `first`.
#[inline(always)]
pub fn word_from(records: RecordSlice, first: usize) -> u64 {
    let mut word = [0];
    load_bases(records.padded, first, &mut word);
    word[0]
}

/// Whether the k-mer at the position `first` is greater than its reverse complement. The last 32 bases of each strand
/// nearly always decide that.
#[inline(always)]
pub fn is_flipped<const W: usize>(records: RecordSlice, first: usize) -> bool {
    let forward = word_from(records, first + records.k - 32);
    let reverse = reverse_complement_word(word_from(records, first));
    if forward == reverse {
        std::hint::cold_path();
        let kmer = bases_at::<W>(records.padded, first, records.k);
        return kmer.reverse_complement(records.k) < kmer;
    }
    reverse < forward
}

/// How many bases are equal from two positions on, or at least as many as a record has. It ignores where the records end.
#[inline(always)]
pub fn common_bases<const W: usize>(
    instructions: Instructions,
    records: RecordSlice,
    one: usize,
    other: usize,
) -> usize {
    #[cfg(target_arch = "x86_64")]
    if instructions.has_avx512() {
        // SAFETY: the set was detected.
        return unsafe { common_bases_by_avx512::<W>(records.padded, one, other) };
    }
    #[cfg(target_arch = "x86_64")]
    if instructions.has_avx2() {
        // SAFETY: the set was detected.
        return unsafe { common_bases_by_avx2::<W>(records.padded, one, other) };
    }
    let _ = instructions;
    let mut common = 32 * (W + 2);
    for word in (0..W + 2).rev() {
        let difference = word_from(records, one + 32 * word) ^ word_from(records, other + 32 * word);
        common = std::hint::select_unpredictable(
            difference == 0,
            common,
            32 * word + difference.trailing_zeros() as usize / 2,
        );
    }
    common
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "bmi1,avx2")]
#[inline]
fn common_bases_by_avx2<const W: usize>(packed: &[u8], one: usize, other: usize) -> usize {
    use std::arch::x86_64::*;

    use bytemuck::pod_read_unaligned as load;
    let bases = |first: usize, vector: usize| {
        let (bytes, shift) = (&packed[first / 4..first / 4 + 72][32 * vector..], (first % 4 * 2) as i32);
        // The two loads overlap, and agree where they do.
        let low = _mm256_srl_epi64(load(&bytes[..32]), _mm_cvtsi32_si128(shift));
        _mm256_or_si256(low, _mm256_sll_epi64(load(&bytes[1..33]), _mm_cvtsi32_si128(8 - shift)))
    };
    let (mut differences, mut are_equal) = ([[0_u64; 4]; 2], 0);
    for (vector, differences) in differences[..(W + 2).div_ceil(4)].iter_mut().enumerate() {
        let (own, others) = (bases(one, vector), bases(other, vector));
        *differences = bytemuck::cast(_mm256_xor_si256(own, others));
        are_equal |= _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(own, others))) << (4 * vector);
    }
    let words = (!are_equal | 1 << (W + 1)).trailing_zeros() as usize;
    32 * words + differences.as_flattened()[words % 8].trailing_zeros() as usize / 2
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "bmi1,avx512vbmi2,avx512vl")]
#[inline]
fn common_bases_by_avx512<const W: usize>(packed: &[u8], one: usize, other: usize) -> usize {
    use std::arch::x86_64::*;

    use bytemuck::pod_read_unaligned as load;
    let (own, others) = (&packed[one / 4..one / 4 + 72], &packed[other / 4..other / 4 + 72]);
    let (own_shift, other_shift) = ((one % 4 * 2) as i64, (other % 4 * 2) as i64);
    let (words, difference) = if W == 2 {
        let own = _mm256_shrdv_epi64(load(&own[..32]), load(&own[8..40]), _mm256_set1_epi64x(own_shift));
        let others = _mm256_shrdv_epi64(load(&others[..32]), load(&others[8..40]), _mm256_set1_epi64x(other_shift));
        let differs = _mm256_cmpneq_epi64_mask(own, others);
        let differences = _mm256_maskz_compress_epi64(differs, _mm256_xor_si256(own, others));
        (differs.trailing_zeros(), _mm256_castsi256_si128(differences))
    } else {
        let own = _mm512_shrdv_epi64(load(&own[..64]), load(&own[8..]), _mm512_set1_epi64(own_shift));
        let others = _mm512_shrdv_epi64(load(&others[..64]), load(&others[8..]), _mm512_set1_epi64(other_shift));
        let differs = _mm512_cmpneq_epi64_mask(own, others);
        let differences = _mm512_maskz_compress_epi64(differs, _mm512_xor_si512(own, others));
        (differs.trailing_zeros(), _mm512_castsi512_si128(differences))
    };
    (32 * words + _mm_cvtsi128_si64(difference).trailing_zeros() / 2) as usize
}

/// Whether the k-mers at two positions are each other's reverse complement.
#[inline(always)]
pub fn are_opposite<const W: usize>(records: RecordSlice, one: usize, other: usize) -> bool {
    let RecordSlice { padded, k } = records;
    word_from(records, one) == reverse_complement_word(word_from(records, other + k - 32)) && {
        std::hint::cold_path();
        bases_at::<W>(padded, one, k) == bases_at::<W>(padded, other, k).reverse_complement(k)
    }
}

/// The bits by which each lane is shifted. If the compiler knew them, it would treat some lanes by themselves.
#[inline(always)]
fn lane_shifts() -> &'static [u64; LANES] {
    std::hint::black_box(&[0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20, 22, 24, 26, 28, 30])
}

/// The wrapping sum of the digests of the canonical forms of so many consecutive k-mers. The compiler vectorises this.
#[inline(always)]
pub fn digest_sum<const W: usize>(instructions: Instructions, records: RecordSlice, first: usize, kmers: usize) -> u64 {
    /// Many stretches are short, so only this many k-mers are digested at a time.
    const SUMS: usize = 8;
    let (mut sums, k) = ([0u64; SUMS], records.k);
    for done in (0..kmers).step_by(LANES) {
        // The reverse strand of the last lane begins first. Its last word may lie before the record, and is not needed then.
        let end = first + done + LANES - 1 + k;
        let forward = |word: usize| word_from(records, first + done + 32 * word);
        let reverse = |word: usize| {
            let start = end.saturating_sub(32 * (word + 1));
            reverse_complement_word(word_from(records, start)).unbounded_shr(2 * (start + 32 * (word + 1) - end) as u32)
        };
        let [mut forward_words, mut reverse_words] = [[[0; 2]; W]; 2];
        let mut next = [forward(0), reverse(0)];
        for word in 0..W {
            let own = std::mem::replace(&mut next, [forward(word + 1), reverse(word + 1)]);
            (forward_words[word], reverse_words[word]) = ([own[0], next[0] << 1], [own[1], next[1] << 1]);
        }
        for shifts in &lane_shifts().as_chunks::<SUMS>().0[..LANES.min(kmers - done).div_ceil(SUMS)] {
            let mut lanes = KmerLanes::<W, SUMS>::EMPTY;
            for (lane, &shift) in shifts.iter().enumerate() {
                let kmer = |words: [[u64; 2]; W], shift: u64| {
                    Kmer(words.map(|[own, next]| own >> (shift % 64) | next << (!shift % 64))).prefix(k)
                };
                lanes.set_lesser(lane, kmer(forward_words, shift), kmer(reverse_words, shift ^ 30));
            }
            for ((sum, digest), &shift) in sums.iter_mut().zip(lanes.digests(instructions)).zip(shifts) {
                *sum = sum.wrapping_add(if shift < 2 * (kmers - done) as u64 { digest } else { 0 });
            }
        }
    }
    sums.into_iter().fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::SLACK;

    #[test]
    fn every_instruction_set_finds_the_first_base_that_differs() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, common) in [33, 63, 65, 95, 127].into_iter().flat_map(|k| (0..k + 63).map(move |common| (k, common))) {
            let (mut bases, one, other) = ([0; 800].map(|_| rng.u8(..4)), rng.usize(..32), rng.usize(300..332));
            bases.copy_within(one..=one + common, other);
            bases[other + common] ^= rng.u8(1..4);
            let padded = &Vec::from_iter(bases.chunks(4).map(|four| four.iter().rfold(0, |byte, it| byte << 2 | it)));
            for set in Instructions::available() {
                let records = RecordSlice { padded, k };
                assert_eq!(thresh_dna::with_width!(k, W => common_bases::<W>(set, records, one, other)), common);
            }
        }
    }

    /// The ends of a hairpin are the same on both strands, so only its loop tells which is the lesser.
    #[test]
    fn the_strand_of_a_hairpin_is_the_canonical_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for k in (65..=95).step_by(2).cycle().take(200) {
            let mut words = [0; SLACK / 8].map(|_| rng.u64(..));
            words[0] =
                reverse_complement_word(bases_at::<1>(words.map(u64::to_le_bytes).as_flattened(), k - 32, 32).0[0]);
            let bytes = words.map(u64::to_le_bytes);
            let kmer = bases_at::<3>(bytes.as_flattened(), 0, k);
            assert_eq!(is_flipped::<3>(RecordSlice { padded: bytes.as_flattened(), k }, 0), kmer.canonical(k) != kmer);
        }
    }
}
