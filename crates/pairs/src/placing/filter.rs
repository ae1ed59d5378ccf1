//! A Bloom filter of the keys that a lookup asks about, in which each key has two bits of one word.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use thresh_dna::{Instructions, prefetch};
use thresh_exchange::{Result, Team};
use thresh_pool::{Pool, Reservation};
use thresh_rules::pairs::FINGERPRINT_BITS;
use thresh_shuffle::{BucketLayout, Record, Word, all_to_all};

use super::questions::QuestionRun;

/// The number of keys whose words are fetched from memory together.
pub(super) const KEYS_AT_ONCE: usize = 64;
/// A filter travels in pieces of so many words.
const PIECE_WORDS: usize = 1 << 10;

/// With one byte for each key it lets about one in 18 others pass, and with two bytes one in 60.
pub(super) struct KeyFilter {
    words: Vec<AtomicU64>,
    /// A key times this is spread evenly over all numbers.
    factor: u64,
    _reservation: Reservation,
}

impl KeyFilter {
    /// An empty filter for any keys. They keep their order, so those of one node lie together.
    pub fn for_all_keys(bytes: u64, pool: &Arc<Pool>) -> io::Result<Self> {
        Self::new(bytes, 1 << (64 - FINGERPRINT_BITS), pool)
    }

    /// An empty filter for keys of a narrow range.
    pub fn for_some_keys(bytes: u64, pool: &Arc<Pool>) -> io::Result<Self> {
        Self::new(bytes, 0x9e37_79b9_7f4a_7c15, pool)
    }

    fn new(bytes: u64, factor: u64, pool: &Arc<Pool>) -> io::Result<Self> {
        let words = bytes as usize / size_of::<u64>() + 1;
        let _reservation = pool.reserve(words * size_of::<u64>())?;
        Ok(Self { words: (0..words).map(|_| AtomicU64::new(0)).collect(), factor, _reservation })
    }

    /// The word of a key, and its bits there.
    #[inline(always)]
    fn place_of(&self, key: u64) -> (&AtomicU64, u64) {
        let hash = (key >> (64 - FINGERPRINT_BITS)).wrapping_mul(self.factor);
        let word = ((u128::from(hash) * self.words.len() as u128) >> 64) as usize;
        (&self.words[word], 1 << ((hash >> 16) % 64) | 1 << ((hash >> 22) % 64))
    }

    #[inline(always)]
    fn add_all(&self, keys: &[u64]) {
        for keys in keys.chunks(KEYS_AT_ONCE) {
            keys.iter().for_each(|&key| prefetch(self.place_of(key).0));
            keys.iter().map(|&key| self.place_of(key)).for_each(|(word, bits)| _ = word.fetch_or(bits, Relaxed));
        }
    }

    /// Adds the keys in some records of [`QuestionRun`]s.
    pub fn add_questions(&self, runs: &[Word]) {
        let mut keys = Vec::new();
        Instructions::best().run(
            #[inline(always)]
            || {
                for run in QuestionRun::read_all(runs) {
                    run.unpack(&mut keys);
                }
                self.add_all(&keys);
            },
        );
    }

    /// The places of those that may have been added, among at most [`KEYS_AT_ONCE`] keys.
    #[inline(always)]
    pub fn passing<K: Iterator<Item = u64> + Clone>(&self, keys: K) -> impl Iterator<Item = usize> + use<K> {
        for key in keys.clone() {
            prefetch(self.place_of(key).0);
        }
        let mut left = 0_u64;
        for (at, key) in keys.enumerate() {
            let (word, bits) = self.place_of(key);
            left |= u64::from(word.load(Relaxed) & bits == bits) << at;
        }
        std::iter::from_fn(move || {
            let at = (left != 0).then(|| left.trailing_zeros() as usize);
            left &= left.wrapping_sub(1);
            at
        })
    }

    /// Adds the keys that the other nodes have in their filters, which must be alike. The whole team must call this.
    pub fn unite(&self, team: &Team) -> Result<()> {
        let layout = BucketLayout::with_buckets(team, 1).with_volume(team, (self.words.len() * team.size()) as u64);
        let pieces = self.words.chunks(PIECE_WORDS).enumerate().filter(|_| team.size() > 1).collect();
        let (_, inbox) = all_to_all(team, layout, pieces, |(number, piece), outbox| {
            let words = Vec::from_iter(piece.iter().map(|word| word.load(Relaxed).to_le_bytes()));
            let is_in_use = words.iter().any(|&word| word != Word::default());
            let mut others = (0..team.size()).filter(|&rank| is_in_use && rank != team.rank());
            others.try_for_each(|rank| outbox.send(layout.bucket_id(rank, 0), &(number as u64, &words[..])))
        })?;
        inbox.buckets().drain(0, |records| {
            for (number, piece) in <(u64, &[Word])>::read_all(records) {
                for (word, &more) in self.words[number as usize * PIECE_WORDS..].iter().zip(piece) {
                    word.store(word.load(Relaxed) | u64::from_le_bytes(more), Relaxed);
                }
            }
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::mix;

    use super::*;

    fn passing(filter: &KeyFilter, keys: impl Iterator<Item = u64>) -> usize {
        Vec::from_iter(keys).chunks(KEYS_AT_ONCE).map(|keys| filter.passing(keys.iter().copied()).count()).sum()
    }

    #[test]
    fn a_filter_lets_all_of_its_keys_pass_and_few_others_of_the_same_part() {
        let key = |number: u64| (5 << 56 | mix(number) >> 8) & !(u64::MAX >> FINGERPRINT_BITS);
        for count in [0, 1, 100, 100_000] {
            let filter = KeyFilter::for_some_keys(2 * count, &Pool::unlimited()).unwrap();
            filter.add_all(&Vec::from_iter((0..count).map(key)));
            assert_eq!(passing(&filter, (0..count).map(key)), count as usize);
            assert!(passing(&filter, (count..count + 100_000).map(key)) < 2500);
        }
    }

    #[test]
    fn united_filters_let_the_keys_of_all_nodes_pass_and_few_others() {
        let keys = |numbers: std::ops::Range<u64>| numbers.map(|it| mix(it) & !(u64::MAX >> FINGERPRINT_BITS));
        Team::run_in_memory(3, 2, |team| {
            let filter = KeyFilter::for_all_keys(100_000, team.pool()).unwrap();
            filter.add_all(&Vec::from_iter(keys(0..100_000).filter(|&key| team.shares().rank_of(key) == team.rank())));
            filter.unite(team).unwrap();
            assert_eq!(passing(&filter, keys(0..100_000)), 100_000);
            assert!(passing(&filter, keys(100_000..200_000)) < 7000);
        });
    }
}
