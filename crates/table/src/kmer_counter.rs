//! Counts the k-mers in the distinct super-k-mers of one partition, and hands over the solid ones.
//!
//! K-mers of one word go into a hash table one by one. That would cost too much for longer ones, which are counted in
//! [`KmerRuns`] instead.
//!
//! A partition can be far larger than usual, for instance if it holds the copies of a repeat. If its table does not fit
//! in memory, its k-mers are dealt by their hash into buckets that can spill, and each of those is counted by itself. If
//! even its solid k-mers do not fit, its junctions are divided by their hash into *parts*, and each part is handed over as a
//! partition of its own. That is the last resort, because it cuts unitigs into many short fragments.

use std::io;
use std::sync::Arc;

use thresh_dna::{Kmer, Solid, SolidStretch, Solids};
use thresh_pool::Pool;

use crate::hash_table::{CARRIED_FLAG, Counts, State, bytes_per_key, state_of, weight_of};
use crate::kmer_buckets::KmerBuckets;
use crate::kmer_runs::{self, KmerRuns};
use crate::quota::{ListQuota, TableQuota, own_bytes};
use crate::record::{Entry, HEADER_BASES, RecordSlice, bases_at};
use crate::tally::Tallier;
use crate::weight::Weight;
use thresh_dna::Instructions;

/// Unpacks the count and the flags of a canonical k-mer from its state in a hash table.
#[inline(always)]
pub fn solid_of<const W: usize>(kmer: Kmer<W>, state: State) -> Solid<W> {
    let foreign = [state & 1 != 0, state & 2 != 0];
    let (count, strand_excess) = (weight_of(state).count(), weight_of(state).strand_excess());
    Solid { kmer, count, strand_excess, foreign, owned: !foreign[0], carried: state & CARRIED_FLAG != 0 }
}

/// A state that [`solid_of`] turns into this k-mer.
pub fn state_of_solid<const W: usize>(solid: &Solid<W>) -> State {
    let flags = u64::from(solid.foreign[0]) | u64::from(solid.foreign[1]) << 1;
    Weight::new(solid.count, solid.rarer_strand()).0 | flags | (u64::from(solid.carried) * CARRIED_FLAG)
}

/// A table starts with room for at most so many k-mers, since a large partition may have few distinct ones.
const EXPECTED_MAX: usize = 1 << 17;

/// The greatest factor by which [`KmerRuns`] grow at a time. It is large because growing hashes every k-mer again.
const GROWTH_MAX: usize = 16;

/// A partition that does not fit asks for a table that holds one part in so many of its k-mers.
const AIMED_BUCKETS: usize = 64;

/// The memory that the receiver of solid k-mers may use for each, to compact or to copy them.
const HANDLING_BYTES: usize = 20;

/// The memory that is needed to hand over so many solid k-mers.
pub fn solids_bytes<const W: usize>(solids: usize) -> usize {
    solids * (size_of::<Solid<W>>() + HANDLING_BYTES)
}

/// What is wanted of a partition besides its tally. Neither is given unless it is counted in runs.
#[derive(Default)]
pub struct Wanted<'a> {
    /// Whether the solid k-mers may be handed over in stretches.
    pub stretches: bool,
    /// The list for the padded records of [`Keep::ForWalks`](crate::Keep).
    pub for_walks: Option<&'a mut Vec<u8>>,
}

/// Makes a receiver of single k-mers one of [`Solids`], for a caller that wants no stretches.
pub fn one_by_one<const W: usize>(
    mut visit: impl FnMut(&[Solid<W>]) -> io::Result<()>,
) -> impl FnMut(Solids<W>) -> io::Result<()> {
    move |solids| match solids {
        Solids::Kmers(kmers) => visit(kmers),
        Solids::Stretches(..) => unreachable!("no stretches were wanted"),
    }
}

/// One thread's table of k-mers.
pub struct KmerCounter<const W: usize> {
    instructions: Instructions,
    /// At most one of `kmers` and `runs` holds memory at a time, so they share one quota.
    kmers: Counts<Kmer<W>>,
    runs: KmerRuns<W>,
    table_quota: TableQuota,
    solids: Vec<Solid<W>>,
    stretches: Vec<SolidStretch>,
    solids_quota: ListQuota,
    /// The distinct k-mers and the bytes of records in the latest partitions, with the earlier ones fading out.
    recent: (usize, usize),
}

impl<const W: usize> KmerCounter<W> {
    const USES_RUNS: bool = W > 1;
    const KEY_BYTES: usize = if Self::USES_RUNS { kmer_runs::BYTES_PER_JUNCTION } else { bytes_per_key::<Kmer<W>>() };

    pub fn new() -> Self {
        let (kmers, runs, table_quota, solids_quota) = Default::default();
        Self {
            instructions: Instructions::best(),
            kmers,
            runs,
            table_quota,
            solids: Vec::new(),
            stretches: Vec::new(),
            solids_quota,
            recent: (0, 1),
        }
    }

    /// Tallies all k-mers of a partition, and calls `visit` with those that are carried or seen `min_count` times, if
    /// there are any. It also returns those k-mers, unless they were handed over in stretches or in parts.
    pub fn count(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        pool: &Arc<Pool>,
        tallier: &mut Tallier<W>,
        wanted: Wanted,
        visit: &mut dyn FnMut(Solids<W>) -> io::Result<()>,
    ) -> io::Result<Option<&[Solid<W>]>> {
        self.release(pool);
        let in_stretches = Self::USES_RUNS && wanted.stretches;
        let mut visit_kmers =
            |solids: &[Solid<W>]| if solids.is_empty() { Ok(()) } else { visit(Solids::Kmers(solids)) };
        let filled = self.instructions.run(
            #[inline(always)]
            || self.fill(records, pool),
        );
        let inserts = match filled {
            Ok(inserts) if self.has_room_for_solids(records, min_count, in_stretches, pool) => inserts,
            Ok(_) => return self.count_in_buckets(records, self.kmers_held(), min_count, pool, tallier, visit_kmers),
            Err(Overflow { offset }) => {
                let kmers = self.kmers_held() * (records.len() / offset.max(1) + 1);
                return self.count_in_buckets(records, kmers, min_count, pool, tallier, visit_kmers);
            }
        };
        tallier.add_inserts(inserts);
        let solid = self.instructions.run(
            #[inline(always)]
            || if Self::USES_RUNS { self.sift_runs(records, tallier, wanted) } else { self.sift(min_count, tallier) },
        );
        if in_stretches {
            return (solid > 0)
                .then(|| visit(Solids::Stretches(&self.stretches, records.padded)))
                .transpose()
                .map(|_| None);
        }
        visit_kmers(&self.solids[..solid])?;
        Ok(Some(&self.solids[..solid]))
    }

    /// Frees the memory that an unusually large partition has left behind.
    pub fn release(&mut self, pool: &Pool) {
        if self.table_quota.is_wanted_back(pool) {
            (self.kmers, self.runs, self.table_quota) = Default::default();
        }
        if self.solids_quota.is_wanted_back(pool) {
            (self.solids, self.stretches, self.solids_quota) = Default::default();
        }
    }

    /// At least the number of distinct k-mers in the table.
    #[inline(always)]
    fn kmers_held(&self) -> usize {
        if Self::USES_RUNS { self.runs.len } else { self.kmers.len_bound() }
    }

    /// Adds up the runs, if there are any, and says whether the solid k-mers can be handed over at once.
    fn has_room_for_solids(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        in_stretches: bool,
        pool: &Arc<Pool>,
    ) -> bool {
        if !Self::USES_RUNS {
            return self.solids_quota.admits(solids_bytes::<W>(self.kmers_held()), pool);
        }
        let bytes = self.instructions.run(
            #[inline(always)]
            || {
                self.runs.add_up(records, min_count);
                match in_stretches {
                    true => self.runs.stretches() * (size_of::<SolidStretch>() + HANDLING_BYTES),
                    false => solids_bytes::<W>(self.runs.solids()),
                }
            },
        );
        self.solids_quota.admits(bytes, pool)
    }

    /// Puts all k-mers into the table, and returns the number of their occurrences in the records.
    #[inline(always)]
    fn fill(&mut self, records: RecordSlice, pool: &Arc<Pool>) -> Result<usize, Overflow> {
        // A table should have two or three times the room that it needs, which keeps collisions rare.
        let like_recent = 2 * self.recent.0 * records.len() / self.recent.1 + kmer_runs::ROUND_JUNCTIONS;
        let expected = self.admitted(if Self::USES_RUNS { like_recent } else { records.len() }.min(EXPECTED_MAX), pool);
        if Self::USES_RUNS {
            self.runs.expect(expected);
            return self.fill_runs(records, pool);
        }
        self.kmers.expect(expected);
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
        if !KmerRuns::<W>::can_take(records) {
            return Err(Overflow { offset: 0 });
        }
        while !self.runs.add(records) {
            let (offset, _) = self.runs.progress();
            if !self.grow_runs(records, offset, self.runs.needed(), pool) {
                return Err(Overflow { offset });
            }
        }
        let (_, inserts) = self.runs.progress();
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
        let capacity = self.admitted(
            likely.clamp(2 * self.runs.capacity, GROWTH_MAX * self.runs.capacity).min(kmer_runs::JUNCTIONS_MAX),
            pool,
        );
        (capacity >= needed).then(|| self.runs.grow(records, capacity)).is_some()
    }

    /// Does the work of [`KmerCounter::count`] for a partition of about so many distinct k-mers that does not fit.
    #[cold]
    fn count_in_buckets(
        &mut self,
        records: RecordSlice,
        kmers: usize,
        min_count: u64,
        pool: &Arc<Pool>,
        tallier: &mut Tallier<W>,
        mut visit: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<Option<&[Solid<W>]>> {
        *self = Self::new();
        // The records of other threads' shards may fill all that is usually granted.
        (self.table_quota.is_urgent, self.solids_quota.is_urgent) = (true, true);
        self.table_quota.admits(kmers / AIMED_BUCKETS, bytes_per_key::<Kmer<W>>(), pool);
        // The buckets may fill the pool, so what the table and then the list have without asking is counted too.
        let own = pool.reserve(own_bytes(pool))?;
        let all = self.deal(records, kmers, pool, tallier)?;
        let solids = self.sift_buckets(all, min_count, pool, tallier);
        // The table is freed even after an error, since this counter may be given another partition.
        (self.kmers, self.table_quota) = Default::default();
        drop(own);
        let solids = solids?;

        // A k-mer has two junctions, and so nearly always touches two of several parts.
        let whole = solids.len(0);
        let share = |parts: usize| whole.min((2 * whole).div_ceil(parts) * 17 / 16);
        let mut parts = 1;
        while !self.solids_quota.admits(solids_bytes::<W>(share(parts)), pool) {
            parts = 2 * parts + 1;
        }
        let _own = pool.reserve(own_bytes(pool))?;
        let solids = if parts > 1 { divide(&solids, records.k, parts, pool)? } else { solids };
        for part in 0..parts {
            let (bucket, list) = (part % solids.buckets(), &mut self.solids);
            list.clear();
            list.reserve_exact(share(parts));
            solids.scan(bucket, |kmer, state| {
                let state = if parts > 1 { state_in_part(kmer, state, records.k, part, parts) } else { Some(state) };
                list.extend(state.map(|state| solid_of(kmer, state)));
            })?;
            visit(list)?;
        }
        self.solids_quota.is_urgent = false;
        Ok((parts == 1).then_some(&self.solids))
    }

    /// Deals the k-mers of the records into buckets. Those that are in the table together are merged first.
    fn deal(
        &mut self,
        records: RecordSlice,
        kmers: usize,
        pool: &Arc<Pool>,
        tallier: &mut Tallier<W>,
    ) -> io::Result<KmerBuckets<W>> {
        let keys = self.table_quota.keys();
        let mut dealt = KmerBuckets::new(2 * kmers / keys + 1, pool);
        for (_, entry) in records.entries() {
            add_kmers(records, entry, &mut self.kmers);
            tallier.add_inserts(entry.header.kmers());
            if self.kmers.len_bound() >= keys || entry.end == records.len() {
                self.kmers.drain(|kmer, state| dealt.push(scaled(kmer.digest(), dealt.buckets()), kmer, state));
            }
        }
        dealt.finish()
    }

    /// Tallies the k-mers of all buckets, and gives the solid ones in one. A bucket that the table cannot hold is read
    /// several times.
    fn sift_buckets(
        &mut self,
        all: KmerBuckets<W>,
        min_count: u64,
        pool: &Arc<Pool>,
        tallier: &mut Tallier<W>,
    ) -> io::Result<KmerBuckets<W>> {
        let mut solids = KmerBuckets::new(1, pool);
        for bucket in 0..all.buckets() {
            let passes = (all.len(bucket) * 17 / 16).div_ceil(self.table_quota.keys());
            for pass in 0..passes {
                all.scan(bucket, |kmer, state| {
                    if scaled(kmer.digest() << 32, passes) == pass {
                        self.kmers.add(kmer, state);
                    }
                })?;
                self.kmers.drain(|kmer, state| {
                    let solid = solid_of(kmer, state);
                    tallier.add_counts(solid.count, solid.owned.into());
                    if solid.count >= min_count || solid.carried {
                        tallier.add_solids(&[solid]);
                        solids.push(0, kmer, state);
                    }
                });
            }
        }
        solids.finish()
    }

    /// Empties the runs. It writes their solid k-mers to `solids` or to `stretches`, and returns the length of that list.
    #[inline(always)]
    fn sift_runs(&mut self, records: RecordSlice, tallier: &mut Tallier<W>, wanted: Wanted) -> usize {
        self.solids.clear();
        self.stretches.clear();
        self.runs.tally_counts(tallier);
        if wanted.stretches {
            self.stretches.reserve_exact(self.runs.stretches());
            self.runs.list_stretches(records, tallier, &mut self.stretches);
        } else {
            self.solids.reserve_exact(self.runs.solids());
            self.runs.list_solids(records, &mut self.solids);
            tallier.add_solids(&self.solids);
        }
        if let Some(out) = wanted.for_walks {
            self.runs.write_for_walks(records, out);
        }
        self.runs.clear();
        self.solids.len() + self.stretches.len()
    }

    /// Empties the hash table. It writes the solid k-mers to `solids`, and returns their number.
    #[inline(always)]
    fn sift(&mut self, min_count: u64, tallier: &mut Tallier<W>) -> usize {
        if self.solids.len() < self.kmers.len_bound() {
            self.solids.resize(self.kmers.len_bound(), solid_of(Kmer([0; W]), 0));
        }
        // Most k-mers are singletons. The first pass only counts those, and lists the others with their states in place of counts.
        let (solids, mut listed, mut singletons) = (&mut *self.solids, 0, 0);
        let unlisted = if min_count > 1 { Weight::new(1, 0).0 } else { u64::MAX };
        self.kmers.drain(
            #[inline(always)]
            |kmer, state| {
                let is_unlisted = u64::from(state & (Weight::COUNT_BITS | CARRIED_FLAG) == unlisted);
                (solids[listed].kmer, solids[listed].count) = (kmer, state);
                listed += 1 - is_unlisted as usize;
                singletons += is_unlisted & u64::from(solid_of(kmer, state).owned);
            },
        );
        tallier.add_counts(1, singletons);
        let mut len = 0;
        for at in 0..listed {
            let solid = solid_of(solids[at].kmer, solids[at].count);
            tallier.add_counts(solid.count, solid.owned.into());
            solids[len] = solid;
            len += usize::from((solid.count >= min_count) | solid.carried);
        }
        tallier.add_solids(&solids[..len]);
        len
    }
}

/// The table was full when it held the k-mers of the records before this offset.
struct Overflow {
    offset: usize,
}

/// Puts each of the solid k-mers into the buckets of the one or two parts that it touches. Parts may share a bucket.
fn divide<const W: usize>(
    solids: &KmerBuckets<W>,
    k: usize,
    parts: usize,
    pool: &Arc<Pool>,
) -> io::Result<KmerBuckets<W>> {
    let mut divided = KmerBuckets::new(parts, pool);
    solids.scan(0, |kmer, state| {
        let [first, last] = parts_of(kmer, k, parts).map(|part| part % divided.buckets());
        divided.push(first, kmer, state);
        if last != first {
            divided.push(last, kmer, state);
        }
    })?;
    divided.finish()
}

/// The parts into which a k-mer's two junctions fall.
fn parts_of<const W: usize>(kmer: Kmer<W>, k: usize, parts: usize) -> [usize; 2] {
    [kmer.prefix(k - 1), kmer.suffix()].map(|junction| scaled(junction.canonical(k - 1).digest(), parts))
}

/// What a k-mer's state becomes in one of the `parts` of a divided partition, or `None` if it does not touch that part.
/// The junctions that fall into the other parts are marked as foreign, just like those of other partitions.
fn state_in_part<const W: usize>(kmer: Kmer<W>, state: State, k: usize, part: usize, parts: usize) -> Option<State> {
    let [first, last] = parts_of(kmer, k, parts).map(|it| u64::from(it != part));
    let state = state | first | last << 1;
    (state & 3 != 3).then_some(state)
}

/// Maps a uniform hash to a number below `count`.
fn scaled(hash: u64, count: usize) -> usize {
    (((hash >> 32) * count as u64) >> 32) as usize
}

/// Adds the canonical k-mers of a record to a hash table.
#[inline(always)]
fn add_kmers<const W: usize>(records: RecordSlice, entry: Entry, counts: &mut Counts<Kmer<W>>) {
    let (k, first) = (records.k, 4 * entry.start + HEADER_BASES);
    let [state, flipped_state] = [false, true].map(|flipped| state_of(entry.weight.flipped_if(flipped)));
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
            (kmer, std::hint::select_unpredictable(flipped, flipped_state, state))
        },
    );
    let kmers = counts.add_from(entry.header.kmers(), canonical);
    // The flag of a foreign junction changes sides when its k-mer changes strands.
    let foreign = entry.header.foreign().map(u64::from);
    counts.flag(kmers - 1, foreign[0] << u32::from(first_flipped));
    counts.flag(0, foreign[1] << u32::from(!flipped));
}
