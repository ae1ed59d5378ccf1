//! What is kept of a counted shard whose k-mers are only to be saved: each solid k-mer that it owns, with its count.
//!
//! That takes nine bytes at k=31, where a shard that answers lookups takes about 25.

use std::io;
use std::sync::Arc;

use thresh_dna::{Kmer, Solid, mix};
use thresh_exchange::Result;
use thresh_pool::{Pool, Priority, SpillCell};

const CHUNK_BYTES: usize = 256 << 10;
/// A count takes one byte if it is less than this. Any other follows this byte, in eight more.
const LARGE: u8 = u8::MAX;

/// The solid k-mers of one shard, in no particular order.
pub struct KmerList {
    kmer_bytes: usize,
    chunks: Vec<SpillCell<Vec<u8>>>,
    /// The chunk that is being filled.
    open: Vec<u8>,
    /// A copy of one record in [`Self::SAMPLED`].
    sample: Vec<u8>,
    /// The records so far. It does not begin at 0, since a shard may have fewer than would give a sample.
    records: u64,
}

impl KmerList {
    /// The sample has one k-mer in so many.
    pub const SAMPLED: u64 = 2048;

    pub(super) fn new(k: usize, shard: u32) -> Self {
        let (chunks, open, sample) = Default::default();
        Self { kmer_bytes: k.div_ceil(4), chunks, open, sample, records: mix(shard.into()) % Self::SAMPLED }
    }

    pub(super) fn extend<const W: usize>(&mut self, solids: &[Solid<W>], pool: &Arc<Pool>) -> io::Result<()> {
        for solid in solids.iter().filter(|solid| solid.owned) {
            if self.open.len() + 8 * W + 9 > self.open.capacity() {
                self.close_chunk(pool)?;
                self.open.reserve_exact(CHUNK_BYTES);
            }
            let start = self.open.len();
            self.open.extend_from_slice(solid.kmer.0.map(u64::to_le_bytes).as_flattened());
            self.open.truncate(start + self.kmer_bytes);
            self.open.push(solid.count.min(LARGE.into()) as u8);
            if solid.count >= LARGE.into() {
                self.open.extend_from_slice(&solid.count.to_le_bytes());
            }
            self.records += 1;
            if self.records.is_multiple_of(Self::SAMPLED) {
                self.sample.extend_from_slice(&self.open[start..]);
            }
        }
        Ok(())
    }

    /// This must be called after the last k-mers too.
    pub(super) fn close_chunk(&mut self, pool: &Arc<Pool>) -> io::Result<()> {
        let mut chunk = std::mem::take(&mut self.open);
        if !chunk.is_empty() {
            chunk.shrink_to_fit();
            self.chunks.push(SpillCell::with_priority(chunk, Priority::Low, pool)?);
        }
        Ok(())
    }

    /// Visits each k-mer with its count.
    pub fn for_each<const W: usize>(&self, mut visit: impl FnMut(Kmer<W>, u64) -> Result<()>) -> Result<()> {
        for (at, chunk) in self.chunks.iter().enumerate() {
            self.chunks.get(at + 1).inspect(|next| next.prefetch());
            self.decode(&chunk.read()?).try_for_each(|(kmer, count)| visit(kmer, count))?;
        }
        Ok(())
    }

    /// A sample of those.
    pub fn sample<const W: usize>(&self) -> impl Iterator<Item = (Kmer<W>, u64)> {
        self.decode(&self.sample)
    }

    #[inline]
    fn decode<const W: usize>(&self, mut bytes: &[u8]) -> impl Iterator<Item = (Kmer<W>, u64)> {
        std::iter::from_fn(move || {
            let mut words = [[0; 8]; W];
            match bytes.get(..8 * W) {
                Some(whole) => words.as_flattened_mut().copy_from_slice(whole),
                None => words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes),
            }
            let (&small, rest) = bytes.get(self.kmer_bytes..)?.split_first()?;
            let count;
            (count, bytes) = match small {
                LARGE => rest.split_first_chunk().map(|(count, rest)| (u64::from_le_bytes(*count), rest))?,
                _ => (small.into(), rest),
            };
            Some((Kmer(words.map(u64::from_le_bytes)).prefix(4 * self.kmer_bytes), count))
        })
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::{all_ks, with_width};

    use super::*;

    fn check<const W: usize>(k: usize) {
        let solid = |at: u64| Solid::<W> {
            kmer: Kmer(std::array::from_fn(|word| mix(4 * at + word as u64))).prefix(k),
            count: [1, 254, 255, 256, 1 << 40][(mix(at + k as u64) % 5) as usize],
            strand_excess: 0,
            foreign: [false; 2],
            owned: !at.is_multiple_of(9),
            carried: false,
        };
        let (solids, pool, mut list) = (Vec::from_iter((0..40_000).map(solid)), Pool::unlimited(), KmerList::new(k, 7));
        solids.chunks(999).for_each(|solids| list.extend(solids, &pool).unwrap());
        list.close_chunk(&pool).unwrap();
        let mut expected = solids.iter().filter(|solid| solid.owned).map(|solid| (solid.kmer, solid.count));
        assert!(
            list.sample().all(|sampled| expected.clone().any(|it| it == sampled)) && list.sample::<W>().count() > 16
        );
        list.for_each(|kmer, count| {
            assert_eq!(Some((kmer, count)), expected.next());
            Ok(())
        })
        .unwrap();
        assert_eq!(expected.next(), None);
    }

    #[test]
    fn the_owned_k_mers_come_back_at_every_k() {
        all_ks().for_each(|k| with_width!(k, W => check::<W>(k)));
    }
}
