//! Counts the k-mers of one partition's distinct super-k-mers, and keeps the solid ones.

use thresh_dna::{Kmer, Solid};

use crate::counts::{CARRIED_FLAG, Counts, FLAG_BITS, State, state_of};
use crate::record::{HEADER_BASES, Stream, bases_at};
use crate::tally::Tallier;

/// The sighting that a canonical k-mer and its state stand for.
#[inline(always)]
pub fn solid_of<const W: usize>(kmer: Kmer<W>, state: State) -> Solid<W> {
    let foreign = [state & 1 != 0, state & 2 != 0];
    Solid { kmer, count: state >> FLAG_BITS, foreign, owned: !foreign[0], carried: state & CARRIED_FLAG != 0 }
}

/// The inverse of [`solid_of`].
pub fn state_of_solid<const W: usize>(solid: &Solid<W>) -> State {
    let flags = u64::from(solid.foreign[0]) | u64::from(solid.foreign[1]) << 1;
    solid.count << FLAG_BITS | flags | (u64::from(solid.carried) * CARRIED_FLAG)
}

/// One thread's table of k-mers.
#[derive(Default)]
pub struct Unroller<const W: usize> {
    kmers: Counts<Kmer<W>>,
    solids: Vec<Solid<W>>,
}

impl<const W: usize> Unroller<W> {
    /// The k-mers of a partition that are carried or seen `min_count` times. All go into the tally.
    pub fn solids(&mut self, records: Stream, min_count: u64, tallier: &mut Tallier<W>) -> &[Solid<W>] {
        let k = records.k;
        for (_, entry) in records.entries() {
            let (kmers, foreign) = (entry.header.kmers(), entry.header.foreign());
            self.kmers.reserve(kmers);
            tallier.add_inserts(kmers);
            for at in 0..kmers {
                let forward = bases_at::<W>(records.padded, 4 * entry.start + HEADER_BASES + at, k);
                let reverse = forward.reverse_complement(k);
                let ends = [foreign[0] && at == 0, foreign[1] && at == kmers - 1].map(u64::from);
                let (kmer, flags) = if forward < reverse {
                    (forward, ends[0] | ends[1] << 1)
                } else {
                    (reverse, ends[1] | ends[0] << 1)
                };
                self.kmers.add(kmer, state_of(entry.weight) | flags);
            }
        }
        self.solids.clear();
        self.kmers.drain(|kmer, state| {
            let solid = solid_of(kmer, state);
            tallier.add_count(solid.count, solid.owned);
            if solid.count >= min_count || solid.carried {
                self.solids.push(solid);
            }
        });
        tallier.add_solids(&self.solids);
        &self.solids
    }
}
