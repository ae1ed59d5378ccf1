//! Hashes and compares the k-mers of a slice of records where they lie. Each is given by the position of its first base.

use thresh_dna::reverse_complement_word;

use crate::record::{RecordSlice, bases_at};

/// The number of k-mers that are hashed at a time.
pub const LANES: usize = 16;

/// The 32 bases that start at the position `first`.
#[inline(always)]
fn word_from(records: RecordSlice, first: usize) -> u64 {
    bases_at::<1>(records.padded, first, 32).0[0]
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

/// How many consecutive k-mers, up to 33, are equal at two positions. It ignores where the records end, which the
/// caller must allow for. If the first k-mers match on opposite strands, the answer is 1.
#[inline(always)]
pub fn shared_kmers<const W: usize>(records: RecordSlice, one: usize, other: usize) -> usize {
    // The words before the last 32 bases may overlap those, so nothing has to be masked.
    let RecordSlice { padded, k } = records;
    let (own, others) = (bases_at::<W>(padded, one, 32 * W).0, bases_at::<W>(padded, other, 32 * W).0);
    let (own_end, others_end) =
        (bases_at::<2>(padded, one + k - 32, 64).0, bases_at::<2>(padded, other + k - 32, 64).0);
    if (0..W - 1).fold(own_end[0] ^ others_end[0], |bits, at| bits | own[at] ^ others[at]) != 0 {
        return usize::from(are_opposite::<W>(records, one, other));
    }
    1 + (own_end[1] ^ others_end[1]).trailing_zeros() as usize / 2
}

#[cold]
#[inline(never)]
fn are_opposite<const W: usize>(RecordSlice { padded, k }: RecordSlice, one: usize, other: usize) -> bool {
    bases_at::<W>(padded, one, k) == bases_at::<W>(padded, other, k).reverse_complement(k)
}

/// The hash of a k-mer, which is the same for both of its strands.
///
/// The first `16 * W` bases of each strand together cover the k-mer. They are taken sixteen at a time, and those of one
/// strand are multiplied by those of the other.
#[inline(always)]
pub fn hash<const W: usize>(RecordSlice { padded, k }: RecordSlice, first: usize) -> u64 {
    let forward = bases_at::<2>(padded, first, 64).0;
    let [before, last] = bases_at::<2>(padded, first + k - 32 * W.div_ceil(2), 64).0;
    let reverse = if W > 2 { [last, before] } else { [before, 0] }.map(reverse_complement_word);
    let product =
        |part: usize| product(part, forward[part / 2] >> (part % 2 * 32), reverse[part / 2] >> (part % 2 * 32));
    finish((0..W).map(product).fold(0, u64::wrapping_add))
}

/// The [`hash`] of each of [`LANES`] consecutive k-mers. The compiler vectorises this.
#[inline(always)]
pub fn hashes<const W: usize>(records: RecordSlice, first: usize) -> [u64; LANES] {
    let mut sums = [0u64; LANES];
    for part in 0..W {
        let forward = word_from(records, first + LANES * part);
        let reverse = reverse_complement_word(word_from(records, first + records.k - LANES * (part + 1)));
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum = sum.wrapping_add(product(part, forward >> (2 * lane), reverse >> (2 * (LANES - lane))));
        }
    }
    for sum in &mut sums {
        *sum = finish(*sum);
    }
    sums
}

/// Mixes the first sixteen bases of two words.
#[inline(always)]
fn product(part: usize, forward: u64, reverse: u64) -> u64 {
    const SALTS: [u32; 4] = [0x9e37_79b9, 0x7f4a_7c15, 0xd6e8_feb8, 0x6659_fd93];
    u64::from(forward as u32 ^ SALTS[part]) * u64::from(reverse as u32 ^ SALTS[part])
}

#[inline(always)]
fn finish(sum: u64) -> u64 {
    u64::from((sum ^ sum >> 32) as u32) * 0x9e37_79b1
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::SLACK;

    fn check_hashes<const W: usize>(k: usize, rng: &mut fastrand::Rng) {
        let mut words = [0; 20].map(|_| rng.u64(..));
        let (first, kmer) = (rng.usize(..32), |words: &[u64], at| bases_at::<W>(bytemuck::cast_slice(words), at, k));
        let reverse = kmer(&words, first).reverse_complement(k);
        words[8..8 + W].copy_from_slice(&reverse.0.map(u64::to_le));
        let records = RecordSlice { padded: bytemuck::cast_slice(&words), k };
        assert_eq!(hashes::<W>(records, first), std::array::from_fn(|lane| hash::<W>(records, first + lane)));
        assert_eq!(hash::<W>(records, first), hash::<W>(records, 8 * 32));
        for changed in first..first + k {
            let mut other = words;
            other[changed / 32] ^= (1u64 << (changed % 32 * 2)).to_le();
            let other = RecordSlice { padded: bytemuck::cast_slice(&other), k };
            assert_ne!(hash::<W>(other, first), hash::<W>(records, first), "base {changed} at k = {k}");
        }
    }

    #[test]
    fn a_hash_depends_on_every_base_but_not_on_the_strand_or_the_kernel() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for k in (33..=127).step_by(2) {
            thresh_dna::with_width!(k, W => check_hashes::<W>(k, rng));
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
