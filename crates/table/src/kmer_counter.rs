//! Counts the k-mers in the distinct super-k-mers of one partition, and hands over the solid ones.
//!
//! K-mers of one word go into a hash table one by one. That would cost too much for longer ones, which are counted in
//! [`KmerRuns`] instead.
//!
//! A partition can be far larger than usual, for instance if it holds the copies of a repeat. If its table does not fit
//! in memory, it is counted in several *passes*, each of which takes the k-mers in one range of hashes. If even its
//! solid k-mers do not fit, its junctions are divided by their hash into *parts*, and each part is handed over as a
//! partition of its own. That is the last resort, because it cuts unitigs into many short fragments.

use std::io;
use std::sync::Arc;

use thresh_dna::{Kmer, Solid};
use thresh_pool::Pool;

use crate::hash_table::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, State, bytes_per_key, state_of};
use crate::kmer_runs::{self, KmerRuns};
use crate::quota::{ListQuota, TableQuota};
use crate::record::{Entry, HEADER_BASES, RecordSlice, bases_at};
use crate::tally::Tallier;
use thresh_dna::Instructions;

/// Unpacks the count and the flags of a canonical k-mer from its state in a hash table.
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

/// A table starts with room for at most so many k-mers, since a large partition may have few distinct ones.
const EXPECTED_MAX: usize = 1 << 17;

/// The greatest factor by which [`KmerRuns`] grow at a time. It is large because growing hashes every k-mer again.
const GROWTH_MAX: usize = 16;

/// The memory that the receiver of solid k-mers may use for each, to compact or to copy them.
const HANDLING_BYTES: usize = 20;

/// The memory that is needed to hand over so many solid k-mers.
pub fn solids_bytes<const W: usize>(solids: usize) -> usize {
    solids * (size_of::<Solid<W>>() + HANDLING_BYTES)
}

/// One thread's table of k-mers.
pub struct KmerCounter<const W: usize> {
    instructions: Instructions,
    /// At most one of `kmers` and `runs` holds memory at a time, so they share one quota.
    kmers: Counts<Kmer<W>>,
    runs: KmerRuns<W>,
    table_quota: TableQuota,
    solids: Vec<Solid<W>>,
    solids_quota: ListQuota,
    /// The distinct k-mers and the bytes of records in the latest partitions, with the earlier ones fading out.
    recent: (usize, usize),
}

impl<const W: usize> KmerCounter<W> {
    const USES_RUNS: bool = W > 1;
    const KEY_BYTES: usize = if Self::USES_RUNS { kmer_runs::BYTES_PER_KMER } else { bytes_per_key::<Kmer<W>>() };

    pub fn new() -> Self {
        let (kmers, runs, table_quota, solids_quota) = Default::default();
        Self {
            instructions: Instructions::best(),
            kmers,
            runs,
            table_quota,
            solids: Vec::new(),
            solids_quota,
            recent: (0, 1),
        }
    }

    /// Tallies all k-mers of a partition, and calls `visit` with those that are carried or seen `min_count` times, if
    /// there are any. It also returns those k-mers, unless the partition had to be divided into parts.
    ///
    /// If `each_once` is given and the k-mers were counted in runs, it gets the records of [`Keep::RareCounts`](crate::Keep).
    pub fn count(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        pool: &Arc<Pool>,
        tallier: &mut Tallier<W>,
        each_once: Option<&mut Vec<u8>>,
        mut visit: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<Option<&[Solid<W>]>> {
        self.release(pool);
        let mut visit = |solids: &[Solid<W>]| if solids.is_empty() { Ok(()) } else { visit(solids) };
        let filled = self.instructions.run(
            #[inline(always)]
            || self.fill(records, pool),
        );
        let inserts = match filled {
            Ok(inserts) if self.has_room_for_solids(min_count, pool) => inserts,
            Ok(_) => return self.count_in_passes(records, self.kmers_held(), min_count, pool, tallier, visit),
            Err(Overflow { offset }) => {
                let kmers = self.kmers_held() * (records.len() / offset.max(1) + 1);
                return self.count_in_passes(records, kmers, min_count, pool, tallier, visit);
            }
        };
        tallier.add_inserts(inserts);
        let solid = self.instructions.run(
            #[inline(always)]
            || {
                if Self::USES_RUNS {
                    self.sift_runs(records, min_count, tallier, each_once)
                } else {
                    self.sift(0, min_count, tallier)
                }
            },
        );
        visit(&self.solids[..solid])?;
        Ok(Some(&self.solids[..solid]))
    }

    /// Frees the memory that an unusually large partition has left behind.
    pub fn release(&mut self, pool: &Pool) {
        if self.table_quota.is_wanted_back(pool) {
            (self.kmers, self.runs, self.table_quota) = Default::default();
        }
        if self.solids_quota.is_wanted_back(pool) {
            (self.solids, self.solids_quota) = Default::default();
        }
    }

    /// At least the number of distinct k-mers in the table.
    #[inline(always)]
    fn kmers_held(&self) -> usize {
        if Self::USES_RUNS { self.runs.len } else { self.kmers.len_bound() }
    }

    /// Whether the solid k-mers of the table can be handed over at once.
    fn has_room_for_solids(&mut self, min_count: u64, pool: &Arc<Pool>) -> bool {
        let is_large = Self::USES_RUNS && self.runs.len > EXPECTED_MAX / 8;
        let solids = if is_large { self.runs.solids_bound(min_count) } else { self.kmers_held() };
        self.solids_quota.admits(solids_bytes::<W>(solids), pool)
    }

    /// Puts all k-mers into the table, and returns the number of their occurrences in the records.
    #[inline(always)]
    fn fill(&mut self, records: RecordSlice, pool: &Arc<Pool>) -> Result<usize, Overflow> {
        // This is two or three times the usual number of distinct k-mers, which keeps collisions rare.
        let usual = records.len() / W;
        // Reads with many errors have more, and growing the table of runs costs as much as filling it.
        let like_recent = 2 * self.recent.0 * records.len() / self.recent.1;
        let expected = self.admitted(usual.max(like_recent).min(EXPECTED_MAX), pool);
        if Self::USES_RUNS {
            self.runs.expect(expected)
        } else {
            self.kmers.expect(expected)
        }
        if Self::USES_RUNS {
            return self.fill_runs(records, pool);
        }
        let mut inserts = 0;
        for (offset, entry) in records.entries() {
            if !self.table_quota.admits(self.kmers.len_bound(), Self::KEY_BYTES, pool) {
                return Err(Overflow { offset });
            }
            add_kmers(records, entry, &mut self.kmers);
            inserts += entry.header.kmers();
        }
        Ok(inserts)
    }

    #[inline(always)]
    fn fill_runs(&mut self, records: RecordSlice, pool: &Arc<Pool>) -> Result<usize, Overflow> {
        let (mut offset, mut inserts) = (0, 0);
        while offset < records.len() {
            let needed = self.runs.len + records.entry(offset).header.kmers();
            let has_room = needed <= self.runs.capacity || self.grow_runs(records, offset, needed, pool);
            if !(has_room && self.runs.can_take(records)) {
                return Err(Overflow { offset });
            }
            let (next, kmers) = self.runs.add(records, offset);
            (offset, inserts) = (next, inserts + kmers);
        }
        self.recent = (self.recent.0 * 7 / 8 + self.runs.len, self.recent.1 * 7 / 8 + records.len() + 1);
        Ok(inserts)
    }

    /// As many of the wanted keys as the table may have.
    fn admitted(&mut self, wanted: usize, pool: &Arc<Pool>) -> usize {
        self.table_quota.admits(wanted, Self::KEY_BYTES, pool);
        wanted.min(self.table_quota.keys())
    }

    /// Grows the runs as far as the pool allows, and says whether they then hold the needed k-mers. The records before
    /// the offset have filled them.
    #[cold]
    fn grow_runs(&mut self, records: RecordSlice, offset: usize, needed: usize, pool: &Arc<Pool>) -> bool {
        // Later records bring fewer new k-mers, so this is seldom too little.
        let likely = self.runs.len * records.len() / offset.max(1);
        let capacity = self.admitted(likely.clamp(2 * self.runs.capacity, GROWTH_MAX * self.runs.capacity), pool);
        (capacity >= needed).then(|| self.runs.grow(records, capacity)).is_some()
    }

    /// Does the work of [`KmerCounter::count`] for a partition of about so many distinct k-mers that does not fit.
    #[cold]
    fn count_in_passes(
        &mut self,
        records: RecordSlice,
        kmers: usize,
        min_count: u64,
        pool: &Arc<Pool>,
        tallier: &mut Tallier<W>,
        mut visit: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<Option<&[Solid<W>]>> {
        *self = Self::new();
        // The records of other threads' shards may fill all that is usually granted, and the smallest table could then
        // need hundreds of passes.
        (self.table_quota.is_urgent, self.solids_quota.is_urgent) = (true, true);
        let is_in = |kmer: Kmer<W>, pass, passes| scaled(kmer.digest(), passes) == pass;
        let key_bytes = bytes_per_key::<Kmer<W>>();

        // A trial pass with the smallest table tells how many solid k-mers there are. They are given memory before the
        // table is, because more passes cost less than more parts.
        self.table_quota.admits(0, key_bytes, pool);
        let passes = kmers.div_ceil(self.table_quota.keys()).max(1);
        self.fill_selected(records, tallier, |kmer, state| is_in(kmer, 0, passes).then_some(state));
        let solids = self.sift(0, min_count, &mut Tallier::new()) * passes * 17 / 16;
        // A k-mer has two junctions, and so nearly always touches two of several parts.
        let share = |whole: usize, parts: usize| whole.min((2 * whole).div_ceil(parts));
        let mut parts = 1;
        while !self.solids_quota.admits(solids_bytes::<W>(share(solids, parts)), pool) {
            parts = 2 * parts + 1;
        }
        self.solids = Vec::with_capacity(share(solids, parts) + self.table_quota.keys());
        self.table_quota.admits(share(kmers, parts), key_bytes, pool);
        let passes = share(kmers, parts).div_ceil(self.table_quota.keys()).max(1);

        let mut solid = 0;
        for part in 0..parts {
            solid = 0;
            for pass in 0..passes {
                self.fill_selected(records, tallier, |kmer, state| match is_in(kmer, pass, passes) {
                    true if parts > 1 => state_in_part(kmer, state, records.k, part, parts),
                    is_in_pass => is_in_pass.then_some(state),
                });
                solid = self.sift(solid, min_count, tallier);
            }
            visit(&self.solids[..solid])?;
        }
        (self.kmers, self.table_quota, self.solids_quota.is_urgent) = Default::default();
        Ok((parts == 1).then(|| &self.solids[..solid]))
    }

    /// Puts into the hash table each k-mer for which `select` gives a state.
    fn fill_selected(
        &mut self,
        records: RecordSlice,
        tallier: &mut Tallier<W>,
        select: impl Fn(Kmer<W>, State) -> Option<State>,
    ) {
        let mut of_record = Counts::default();
        of_record.expect(4 * STAGE);
        for (_, entry) in records.entries() {
            add_kmers(records, entry, &mut of_record);
            tallier.add_inserts(entry.header.kmers());
            of_record.drain(|kmer, state| {
                if let Some(state) = select(kmer, state) {
                    self.kmers.add(kmer, state);
                }
            });
        }
    }

    /// Moves the solid k-mers from the runs to `solids`, and returns their number.
    #[inline(always)]
    fn sift_runs(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        tallier: &mut Tallier<W>,
        each_once: Option<&mut Vec<u8>>,
    ) -> usize {
        self.solids.clear();
        self.runs.sift(records, min_count, tallier, &mut self.solids, each_once);
        tallier.add_solids(&self.solids);
        self.solids.len()
    }

    /// Empties the hash table. It writes the solid k-mers to `solids` from the index `first` on, and returns their end.
    #[inline(always)]
    fn sift(&mut self, first: usize, min_count: u64, tallier: &mut Tallier<W>) -> usize {
        if self.solids.len() < first + self.kmers.len_bound() {
            self.solids.resize(first + self.kmers.len_bound(), solid_of(Kmer([0; W]), 0));
        }
        let (solids, mut len) = (&mut *self.solids, first);
        self.kmers.drain(
            #[inline(always)]
            |kmer, state| {
                let solid = solid_of(kmer, state);
                tallier.add_count(solid.count, solid.owned);
                solids[len] = solid;
                len += usize::from((solid.count >= min_count) | solid.carried);
            },
        );
        tallier.add_solids(&solids[first..len]);
        len
    }
}

/// The table was full when it held the k-mers of the records before this offset.
struct Overflow {
    offset: usize,
}

/// What a k-mer's state becomes in one of the `parts` of a divided partition, or `None` if it does not touch that part.
/// The junctions that fall into the other parts are marked as foreign, just like those of other partitions.
fn state_in_part<const W: usize>(kmer: Kmer<W>, state: State, k: usize, part: usize, parts: usize) -> Option<State> {
    let is_foreign = |junction: Kmer<W>| scaled(junction.canonical(k - 1).digest(), parts) != part;
    let state = state | u64::from(is_foreign(kmer.prefix(k - 1))) | u64::from(is_foreign(kmer.suffix())) << 1;
    (state & 3 != 3).then_some(state)
}

/// Maps a uniform hash to a number below `count`.
fn scaled(hash: u64, count: usize) -> usize {
    (((hash >> 32) * count as u64) >> 32) as usize
}

/// Adds the canonical k-mers of a record to a hash table.
#[inline(always)]
fn add_kmers<const W: usize>(records: RecordSlice, entry: Entry, counts: &mut Counts<Kmer<W>>) {
    let (k, state, first) = (records.k, state_of(entry.weight), 4 * entry.start + HEADER_BASES);
    let mut forward = bases_at::<W>(records.padded, first, k);
    let mut reverse = forward.reverse_complement(k);
    let Kmer([mut coming, mut later]) = bases_at(records.padded, first + k, 64);
    let (first_flipped, mut flipped) = (reverse.is_less_than(forward), false);
    let canonical = std::iter::repeat_with(
        #[inline(always)]
        || {
            flipped = reverse.is_less_than(forward);
            let kmer = forward.replaced_if(flipped, reverse);
            let base = coming as u8 & 3;
            (forward, reverse) = (forward.successor(base, k), reverse.predecessor(base ^ 3, k));
            // A record of one-word k-mers has too few to need the second word.
            (coming, later) = (coming >> 2 | if W > 1 { later << 62 } else { 0 }, later >> 2);
            (kmer, state)
        },
    );
    let kmers = counts.add_from(entry.header.kmers(), canonical);
    // The flag of a foreign junction changes sides when its k-mer changes strands.
    let foreign = entry.header.foreign().map(u64::from);
    counts.flag(kmers - 1, foreign[0] << u32::from(first_flipped));
    counts.flag(0, foreign[1] << u32::from(!flipped));
}
