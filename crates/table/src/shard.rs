//! What is kept of a counted shard in order to answer lookups.
//!
//! Each partition keeps its distinct super-k-mers, from which the count of any k-mer can be recomputed exactly, or only
//! [what walks need](Keep::ForWalks) in records of the same form. It may also keep its solid k-mers, which answer
//! faster but can take several times the memory. Singletons are never stored as k-mers. Both lists are plain bytes that
//! spill to disk when memory is short. Each is indexed when it is first needed, and the index is kept if the pool has
//! room for it.

use std::io;
use std::sync::Arc;

use thresh_dna::{Kmer, Solid};
use thresh_pool::{Cache, Pool, Priority, SpillCell};
use thresh_rules::JunctionCounts;

use crate::hash_table::{hash, weight_of};
use crate::kmer_buckets::{row, row_bytes, write_row};
use crate::kmer_counter::{KmerCounter, Wanted, one_by_one, solid_of, solids_bytes, state_of_solid};
use crate::plan::Place;
use crate::quota::ListQuota;
use crate::record::RecordSlice;
use crate::seed_index::{self, HashIndex, IndexEntry, JunctionFinder};
use crate::tally::Tallier;

/// How much is kept of a shard once it has been counted, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keep {
    /// Nothing is kept, and no [`Shard`] is made.
    Nothing,
    /// Only enough is kept for the walks that bridge gaps to find the same bridges. Most k-mers are missing, and solid ones may be
    /// given as carried, with no count.
    ForWalks,
    /// The distinct super-k-mers are kept.
    Records,
    /// The distinct super-k-mers and the solid k-mers are kept.
    RecordsAndSolids,
}

/// The counts of one shard.
pub struct Shard {
    k: usize,
    number: u32,
    /// The lists of solid k-mers hold those seen this often, and the carried ones. It is `None` if there are no lists.
    kept_min: Option<u64>,
    pool: Arc<Pool>,
    partitions: Vec<Partition>,
}

struct Partition {
    /// Rows that each hold a k-mer and its state. A partition that was counted in parts has none.
    solids: Option<Indexed>,
    records: Indexed,
}

impl Shard {
    pub(crate) fn new(k: usize, number: u32, min_count: u64, keep: Keep, pool: &Arc<Pool>) -> Option<Self> {
        let kept_min = (keep == Keep::RecordsAndSolids).then_some(min_count.max(2));
        (keep != Keep::Nothing).then(|| Self { k, number, kept_min, pool: pool.clone(), partitions: Vec::new() })
    }

    /// Keeps the next partition, whose records get this priority.
    pub(crate) fn push<const W: usize>(
        &mut self,
        padded_records: &[u8],
        solids: Option<&[Solid<W>]>,
        priority: Priority,
    ) -> io::Result<()> {
        let rows = solids.zip(self.kept_min).map(|(solids, kept_min)| {
            let mut rows = Vec::with_capacity(solids.len() * row_bytes::<W>());
            for solid in solids.iter().filter(|solid| solid.count >= kept_min || solid.carried) {
                write_row(solid.kmer, state_of_solid(solid), &mut rows);
            }
            Indexed::new(rows, Priority::Low, &self.pool)
        });
        let partition = Partition {
            solids: rows.transpose()?,
            records: Indexed::new(padded_records.into(), priority, &self.pool)?,
        };
        self.partitions.push(partition);
        Ok(())
    }

    /// A shard that is yet to be given the [records](Self::records) of each partition.
    pub fn without_records(k: usize, number: u32, pool: &Arc<Pool>) -> Self {
        Self { k, number, kept_min: None, pool: pool.clone(), partitions: Vec::new() }
    }

    /// The number of its partitions.
    pub fn partition_count(&self) -> usize {
        self.partitions.len()
    }

    /// The size of the records of all of them.
    pub fn record_bytes(&self) -> usize {
        self.partitions.iter().map(|partition| partition.records.len).sum()
    }

    /// The records of one partition, which are all that is kept of it if its solid k-mers are not.
    pub fn records(&self, partition: usize) -> io::Result<Vec<u8>> {
        Ok(self.partitions[partition].records.bytes.read()?.to_vec())
    }

    /// Gives a partition its records. The partitions may come in any order.
    pub fn set_records(&mut self, partition: usize, records: &[u8]) -> io::Result<()> {
        let of = |records: &[u8]| Indexed::new(records.into(), Priority::High, &self.pool);
        while self.partitions.len() <= partition {
            self.partitions.push(Partition { solids: None, records: of(&[])? });
        }
        self.partitions[partition].records = of(records)?;
        Ok(())
    }

    /// Drops the solid k-mers, which leaves what [`Keep::Records`] would have kept.
    pub fn forget_solids(&mut self) {
        self.kept_min = None;
        self.partitions.iter_mut().for_each(|partition| partition.solids = None);
    }

    /// Hands over each partition's solid k-mers again, and returns the number and the checksum of the owned ones.
    ///
    /// If the solid k-mers were kept and include all that are asked for, they are only filtered. Otherwise the
    /// partition's records are counted again.
    pub fn solids<const W: usize>(
        &self,
        min_count: u64,
        on_partition: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<(u64, u64)> {
        self.solids_in(|_| true, min_count, on_partition)
    }

    /// The same for the partitions whose numbers are wanted.
    pub fn solids_in<const W: usize>(
        &self,
        is_wanted: impl Fn(u32) -> bool,
        min_count: u64,
        mut on_partition: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<(u64, u64)> {
        let (mut tallier, mut kmer_counter) = (Tallier::new(), KmerCounter::new());
        let has_all = self.kept_min.is_some_and(|kept_min| kept_min <= min_count);
        for (_, partition) in (0..).zip(&self.partitions).filter(|it| is_wanted(it.0)) {
            let mut quota = ListQuota::default();
            let fits = |rows: &&Indexed| quota.admits(solids_bytes::<W>(rows.len / row_bytes::<W>()), &self.pool);
            if let Some(rows) = partition.solids.as_ref().filter(|_| has_all).filter(fits) {
                let rows = rows.bytes.read()?;
                let all = rows.chunks_exact(row_bytes::<W>()).map(row).map(|(kmer, state)| solid_of(kmer, state));
                let mut solids = Vec::with_capacity(all.len());
                solids.extend(all.filter(|solid| solid.count >= min_count || solid.carried));
                tallier.add_solids(&solids);
                if !solids.is_empty() {
                    on_partition(&solids)?;
                }
            } else {
                let records = RecordSlice { padded: &partition.records.bytes.read()?, k: self.k };
                kmer_counter.count(
                    records,
                    min_count,
                    &self.pool,
                    &mut tallier,
                    Wanted::default(),
                    &mut one_by_one(&mut on_partition),
                )?;
            }
        }
        let tally = tallier.finish(self.k);
        Ok((tally.solid, tally.solid_checksum))
    }

    /// Appends the count of each k-mer. A query is a k-mer on either strand, with the place that the plan gives for it.
    pub fn lookup<const W: usize>(&self, queries: &[(Place, Kmer<W>)], counts: &mut Vec<u64>) -> io::Result<()> {
        self.look_up_in(true, queries, counts)
    }

    /// Does the same for k-mers that are known not to be solid, which spares indexing those.
    pub fn lookup_rare<const W: usize>(&self, queries: &[(Place, Kmer<W>)], counts: &mut Vec<u64>) -> io::Result<()> {
        self.look_up_in(false, queries, counts)
    }

    fn look_up_in<const W: usize>(
        &self,
        solids_too: bool,
        queries: &[(Place, Kmer<W>)],
        counts: &mut Vec<u64>,
    ) -> io::Result<()> {
        let first = counts.len();
        counts.resize(first + queries.len(), 0);
        let counts = &mut counts[first..];
        self.by_partition(queries, |partition, asked| {
            let mut missed: Vec<_> = asked.iter().map(|&at| (at, queries[at].1.canonical(self.k))).collect();
            if let Some(solids) = partition.solids.as_ref().filter(|_| solids_too) {
                solids.with_index(&self.pool, index_rows::<W>, |rows, index| {
                    missed.retain(|&(at, kmer)| {
                        let mut candidates = index.candidates(hash(&kmer)).map(|n| row(&rows[n * row_bytes::<W>()..]));
                        let found = candidates.find(|row| row.0 == kmer);
                        found.inspect(|&(_, state)| counts[at] = weight_of(state).count()).is_none()
                    })
                })?;
            }
            if missed.is_empty() {
                return Ok(());
            }
            self.with_records::<W>(partition, |finder| {
                for (at, kmer) in missed {
                    let leaving = 4 + usize::from(kmer.base(self.k - 1));
                    counts[at] = finder.around(kmer.prefix(self.k - 1)).counts[leaving];
                }
            })
        })
    }

    /// The counts of the eight k-mers that touch a junction, on the strand given.
    pub fn around<const W: usize>(&self, place: Place, junction: Kmer<W>) -> io::Result<JunctionCounts> {
        let mut found = JunctionCounts::default();
        self.open(place, |around| found = around(junction))?;
        Ok(found)
    }

    /// Gives `visit` a function like [`Shard::around`] for one partition. A partition that is on disk is then read only
    /// once, however many junctions are looked up.
    pub fn open<const W: usize>(
        &self,
        place: Place,
        visit: impl FnOnce(&mut dyn FnMut(Kmer<W>) -> JunctionCounts),
    ) -> io::Result<()> {
        let partition = self.partition(place)?;
        self.with_records::<W>(partition, |finder| visit(&mut |junction| finder.around(junction)))
    }

    /// Asks the disk for a partition if it has been spilled, because it is about to be opened.
    pub fn prefetch(&self, place: Place) {
        self.partition(place).iter().for_each(|partition| partition.records.bytes.prefetch());
    }

    /// Lets it go to disk before other data, once the walks have ended.
    pub fn demote(&self) {
        self.partitions.iter().for_each(|partition| partition.records.bytes.demote());
    }

    /// Visits each partition that is asked about, with the indices of its queries.
    fn by_partition<T>(
        &self,
        queries: &[(Place, T)],
        mut visit: impl FnMut(&Partition, &[usize]) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut order: Vec<usize> = (0..queries.len()).collect();
        order.sort_unstable_by_key(|&at| queries[at].0);
        let mut groups = order.chunk_by(|&a, &b| queries[a].0 == queries[b].0);
        groups.try_for_each(|asked| visit(self.partition(queries[asked[0]].0)?, asked))
    }

    fn partition(&self, place: Place) -> io::Result<&Partition> {
        let partition = self.partitions.get(place.partition as usize).filter(|_| place.shard == self.number);
        partition.ok_or_else(|| io::Error::other(format!("{place:?} is not in shard {}", self.number)))
    }

    fn with_records<const W: usize>(
        &self,
        partition: &Partition,
        visit: impl FnOnce(&mut JunctionFinder<W>),
    ) -> io::Result<()> {
        let index = |padded: &[u8]| seed_index::index::<W>(RecordSlice { padded, k: self.k });
        partition.records.with_index(&self.pool, index, |padded, index| {
            visit(&mut JunctionFinder::new(RecordSlice { padded, k: self.k }, index))
        })
    }
}

fn index_rows<const W: usize>(rows: &[u8]) -> io::Result<HashIndex> {
    let hashes = rows.chunks_exact(row_bytes::<W>()).map(|bytes| hash(&row::<W>(bytes).0));
    Ok(HashIndex::new(&hashes.zip(0..).map(|(hash, row)| IndexEntry::new(hash, row)).collect::<Vec<_>>()))
}

/// Bytes that can spill, and their index once it has been built.
struct Indexed {
    bytes: SpillCell<Vec<u8>>,
    len: usize,
    index: Cache<HashIndex>,
}

impl Indexed {
    fn new(bytes: Vec<u8>, priority: Priority, pool: &Arc<Pool>) -> io::Result<Self> {
        Ok(Self { len: bytes.len(), bytes: SpillCell::with_priority(bytes, priority, pool)?, index: Cache::default() })
    }

    fn with_index(
        &self,
        pool: &Arc<Pool>,
        build: impl FnOnce(&[u8]) -> io::Result<HashIndex>,
        visit: impl FnOnce(&[u8], &HashIndex),
    ) -> io::Result<()> {
        let bytes = self.bytes.read()?;
        if let Some(index) = self.index.get() {
            visit(&bytes, &index);
            return Ok(());
        }
        let index = build(&bytes)?;
        visit(&bytes, &index);
        self.index.offer(index.bytes(), index, pool);
        Ok(())
    }
}
