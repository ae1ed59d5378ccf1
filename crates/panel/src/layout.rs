//! The bytes of a table and of a matrix. Numbers are little-endian, but for the suffix of a k-mer.
//!
//! | File | Bytes |
//! |---|---|
//! | `kmers.kmc_suf` | `KMCS`; for each k-mer, its bases after the first p and its count; `KMCS` |
//! | `kmers.kmc_pre` | `KMCP`; for each of the 4^p prefixes, the u64 number of its first record; then [`Layout::index_tail`] |
//! | `kmers.table` | [`matrix_head`]; for each k-mer, the words of its [`Key`] and a u64 for each 64 samples, lowest bit first |
//!
//! KMC sorts its k-mers within bins, which it picks by a signature. A table has one bin, to which all signatures lead.

use thresh_dna::Kmer;

use crate::description::{Contents, Description};
use crate::key::Key;

pub(crate) const INDEX_MARK: &[u8] = b"KMCP";
pub(crate) const RECORDS_MARK: &[u8] = b"KMCS";
/// KCFtools takes no other length of signature.
const SIGNATURE_BASES: u32 = 9;
/// KCFtools maps the index whole, and cannot do that for a longer prefix.
const MOST_PREFIX_BASES: usize = 13;
const LEAST_PREFIX_BASES: usize = 3;
/// KMC's readers skip a record whose count is beyond the one in the header. KMC puts this one there.
const USUAL_GREATEST_COUNT: u32 = 1_000_000_000;
const KMC_VERSION: u32 = 0x200;

/// How the records of a table or a matrix are laid out.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub k: usize,
    /// The bases of a key that are in the index, and not in its record. A matrix has none.
    pub prefix_bases: usize,
    pub key_bytes: usize,
    pub value_bytes: usize,
}

impl Layout {
    pub fn of(&Description { k, kmers, ref contents, .. }: &Description) -> Self {
        match contents {
            Contents::Table { max_count, .. } => Self::of_table(k, kmers, *max_count),
            Contents::Matrix { samples, .. } => Self::of_matrix(k, samples.len()),
        }
    }

    pub fn of_matrix(k: usize, samples: usize) -> Self {
        Self { k, prefix_bases: 0, key_bytes: 8 * k.div_ceil(32), value_bytes: 8 * samples.div_ceil(64) }
    }

    /// Takes the prefix that makes the two files smallest. A suffix must fill whole bytes.
    pub fn of_table(k: usize, kmers: u64, max_count: u32) -> Self {
        let prefixes = (LEAST_PREFIX_BASES..=MOST_PREFIX_BASES).filter(|p| (k - p).is_multiple_of(4));
        let bytes = |p: &usize| (8 << (2 * p)) + u128::from(kmers) * (k - p) as u128 / 4;
        let prefix_bases = prefixes.min_by_key(bytes).expect("one of any four lengths fits");
        Self {
            k,
            prefix_bases,
            key_bytes: (k - prefix_bases) / 4,
            value_bytes: max_count.max(1).ilog2() as usize / 8 + 1,
        }
    }

    #[inline]
    pub fn record_bytes(self) -> usize {
        self.key_bytes + self.value_bytes
    }

    #[inline]
    pub fn prefixes(self) -> u64 {
        1 << (2 * self.prefix_bases)
    }

    /// [`Key::END`] counts as having the last prefix.
    #[inline]
    pub fn prefix_of<const W: usize>(self, key: Key<W>) -> u64 {
        key.bits_from(2 * (self.k - self.prefix_bases)).min(self.prefixes() - 1)
    }

    /// The number of prefixes that a lesser key than this one can have.
    pub fn prefixes_below<const W: usize>(self, key: Key<W>) -> u64 {
        self.prefix_of(key) + u64::from(self.first_key(self.prefix_of(key)) < key)
    }

    #[inline]
    pub fn first_key<const W: usize>(self, prefix: u64) -> Key<W> {
        Key::shifted(prefix, 2 * (self.k - self.prefix_bases))
    }

    /// Gives the records of a table for some keys and counts.
    pub fn encode_counts<const W: usize>(self, entries: &[(Key<W>, u64)]) -> Vec<u8> {
        // Whole words are stored, from the last to the first, so that each covers what the one before has put beyond its field.
        let mut bytes = vec![0; 8 * W + entries.len() * self.record_bytes()];
        for (record, &(key, count)) in entries.iter().enumerate().rev() {
            let end = 8 * W + (record + 1) * self.record_bytes();
            bytes[end - 8..end].copy_from_slice(&(count << (64 - 8 * self.value_bytes)).to_le_bytes());
            let words: [_; W] = std::array::from_fn(|at| key.0.0[W - 1 - at].to_be_bytes());
            bytes[end - self.value_bytes - 8 * W..][..8 * W].copy_from_slice(words.as_flattened());
        }
        bytes.drain(..8 * W);
        bytes
    }

    /// Gives a function that reads a record of a table, given the first key of its prefix. The bytes begin `8 * W` before the
    /// end of the suffix, and go on for four after that.
    #[inline]
    pub fn count_reader<const W: usize>(self) -> impl Copy + Fn(Key<W>, &[u8]) -> (Key<W>, u64) {
        let (of_key, of_count) = (Key::<W>::mask(8 * self.key_bytes).0.0, u32::MAX >> (32 - 8 * self.value_bytes));
        move |first, bytes| {
            let (words, count) = bytes[..8 * W + 4].as_chunks();
            let key = std::array::from_fn(|at| u64::from_be_bytes(words[W - 1 - at]) & of_key[at] | first.0.0[at]);
            (Key(Kmer(key)), (u32::from_le_bytes(count.try_into().expect("four bytes are left")) & of_count).into())
        }
    }

    /// What follows the numbers of the first records: the number of all, the bin of each signature, and KMC's header.
    pub fn index_tail(self, kmers: u64, min_count: u64, max_count: u32) -> Vec<u8> {
        let [k, counter_bytes, prefix_bases] = [self.k, self.value_bytes, self.prefix_bases].map(|it| it as u32);
        let counts = [min_count as u32, max_count.max(USUAL_GREATEST_COUNT)];
        let fields = [k, 0, counter_bytes, prefix_bases, SIGNATURE_BASES, counts[0], counts[1]].map(u32::to_le_bytes);
        let (kmers, bins) = (kmers.to_le_bytes(), vec![0; 4 * (4_usize.pow(SIGNATURE_BASES) + 1)]);
        let header = [fields.as_flattened(), &kmers, &[0; 28], &KMC_VERSION.to_le_bytes()].concat();
        [&kmers[..], &bins, &header, &(header.len() as u32).to_le_bytes(), INDEX_MARK].concat()
    }
}

/// kmersGWAS has one word for a k-mer. A matrix with wider keys has another magic number, so that it is not misread.
pub(crate) fn matrix_head(k: usize, samples: usize) -> Vec<u8> {
    let magic = [0xaa, 0xbb, 0xcc, if k < 32 { 0xdd } else { 0xde }];
    [&magic[..], &(samples as u64).to_le_bytes(), &(k as u32).to_le_bytes()].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_table_has_a_longer_prefix_and_seven_bytes_for_each_31_mer() {
        let of = |k, kmers, max_count| {
            let layout = Layout::of_table(k, kmers, max_count);
            (layout.prefix_bases, layout.record_bytes())
        };
        assert_eq!([1, 5_000_000, 8_000_000_000].map(|kmers| of(31, kmers, 65535)), [(3, 9), (7, 8), (11, 7)]);
        assert_eq!([255, 256, u32::MAX].map(|most| of(17, 1 << 32, most)), [(13, 2), (13, 3), (13, 5)]);
    }
}
