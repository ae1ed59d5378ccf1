//! What stays of a counted shard to answer lookups.
//!
//! Each partition keeps its distinct super-k-mers, from which any count is recomputed exactly. It may keep its solid
//! k-mers too, never singletons, which answer faster and can take several times the room. Both are plain bytes, in memory if the budget allows and on disk if not. They are indexed when
//! first asked, and the index stays if the budget allows that too.

use std::borrow::Cow;
use std::io;
use std::sync::{Arc, OnceLock};

use thresh_dna::{Kmer, Solid};
use thresh_rules::JunctionCounts;

use crate::budget::{Budget, Purpose, Reservation};
use crate::hash_table::{FLAG_BITS, State, hash};
use crate::kmer_counter::{KmerCounter, solid_of, solids_bytes, state_of_solid};
use crate::plan::Place;
use crate::quota::Claim;
use crate::record::{RecordSlice, word_at};
use crate::seed_index::{self, HashIndex, IndexEntry, JunctionFinder};
use crate::spill_buffer::SpillBuffer;
use crate::tally::Tallier;

/// What stays of a shard once it has been counted, from least to most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Keep {
    /// No [`Shard`].
    Nothing,
    /// Its distinct super-k-mers.
    Records,
    /// Those, and its solid k-mers.
    RecordsAndSolids,
}

/// The counts of one shard.
pub struct Shard {
    k: usize,
    number: u32,
    /// The solid tables hold the k-mers seen this often, and the carried ones. Without it, they are empty.
    kept_min: Option<u64>,
    budget: Arc<Budget>,
    partitions: Vec<Partition>,
}

struct Partition {
    /// Rows of a k-mer and its state.
    solids: Stored,
    records: Stored,
}

impl Shard {
    pub(crate) fn new(k: usize, number: u32, min_count: u64, keep: Keep, budget: &Arc<Budget>) -> Option<Self> {
        let kept_min = (keep == Keep::RecordsAndSolids).then_some(min_count.max(2));
        (keep != Keep::Nothing).then(|| Self { k, number, kept_min, budget: budget.clone(), partitions: Vec::new() })
    }

    /// Keeps the next partition.
    pub(crate) fn push<const W: usize>(&mut self, padded_records: &[u8], solids: &[Solid<W>]) -> io::Result<()> {
        let (solids, kept_min) = self.kept_min.map_or((&[][..], 0), |kept_min| (solids, kept_min));
        let mut rows = Vec::with_capacity(solids.len() * row_bytes::<W>());
        for solid in solids.iter().filter(|solid| solid.count >= kept_min || solid.carried) {
            solid.kmer.0.iter().for_each(|word| rows.extend_from_slice(&word.to_le_bytes()));
            rows.extend_from_slice(&state_of_solid(solid).to_le_bytes());
        }
        let records = Stored::new(padded_records.into(), &self.budget)?;
        self.partitions.push(Partition { solids: Stored::new(rows.into(), &self.budget)?, records });
        Ok(())
    }

    /// Leaves what [`Keep::Records`] would have.
    pub fn forget_solids(&mut self) -> io::Result<()> {
        self.kept_min = None;
        for partition in &mut self.partitions {
            partition.solids = Stored::new(Cow::default(), &self.budget)?;
        }
        Ok(())
    }

    /// Hands over each partition's solid k-mers again, and returns the number and checksum of the owned ones.
    ///
    /// This only filters if they were kept, unless `min_count` is 1 or below the one that the shard was counted with.
    pub fn solids<const W: usize>(
        &self,
        min_count: u64,
        mut on_partition: impl FnMut(&[Solid<W>]),
    ) -> io::Result<(u64, u64)> {
        let (mut tallier, mut kmer_counter) = (Tallier::new(), KmerCounter::new());
        for partition in &self.partitions {
            let (mut claim, mut filtered) = (Claim::default(), Vec::new());
            let solids = if self.kept_min.is_none_or(|kept_min| min_count < kept_min) {
                kmer_counter.solids(
                    RecordSlice { padded: &partition.records.bytes()?, k: self.k },
                    min_count,
                    &self.budget,
                    &mut tallier,
                )?
            } else {
                let rows = partition.solids.bytes()?;
                let all = rows.chunks_exact(row_bytes::<W>()).map(row).map(|(kmer, state)| solid_of(kmer, state));
                claim.cover(solids_bytes::<W>(all.len()), &self.budget)?;
                filtered.reserve_exact(all.len());
                filtered.extend(all.filter(|solid| solid.count >= min_count || solid.carried));
                tallier.add_solids(&filtered);
                &filtered
            };
            if !solids.is_empty() {
                on_partition(solids);
            }
        }
        let tally = tallier.finish(self.k);
        Ok((tally.solid, tally.solid_checksum))
    }

    /// Appends the count of each k-mer, given on either strand with the place that the plan locates it in.
    pub fn lookup<const W: usize>(&self, queries: &[(Place, Kmer<W>)], counts: &mut Vec<u64>) -> io::Result<()> {
        let first = counts.len();
        counts.resize(first + queries.len(), 0);
        let counts = &mut counts[first..];
        self.by_partition(queries, |partition, asked| {
            let mut missed = Vec::new();
            partition.solids.with_index(&self.budget, index_rows::<W>, |rows, index| {
                for &at in asked {
                    let kmer = queries[at].1.canonical(self.k);
                    let mut candidates = index.candidates(hash(&kmer)).map(|n| row(&rows[n * row_bytes::<W>()..]));
                    match candidates.find(|row| row.0 == kmer) {
                        Some((_, state)) => counts[at] = state >> FLAG_BITS,
                        None => missed.push((at, kmer)),
                    }
                }
            })?;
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

    /// The k-mers that touch a junction, on the strand given.
    pub fn around<const W: usize>(&self, place: Place, junction: Kmer<W>) -> io::Result<JunctionCounts> {
        let mut found = JunctionCounts::default();
        self.open(place, |around| found = around(junction))?;
        Ok(found)
    }

    /// Lends `visit` [`Shard::around`] for one partition. One that is on disk is read once for all its questions.
    pub fn open<const W: usize>(
        &self,
        place: Place,
        visit: impl FnOnce(&mut dyn FnMut(Kmer<W>) -> JunctionCounts),
    ) -> io::Result<()> {
        let partition = self.partition(place)?;
        self.with_records::<W>(partition, |finder| visit(&mut |junction| finder.around(junction)))
    }

    /// Visits each partition that is asked about, with the numbers of its queries.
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
        partition.records.with_index(&self.budget, index, |padded, index| {
            visit(&mut JunctionFinder::new(RecordSlice { padded, k: self.k }, index))
        })
    }
}

const fn row_bytes<const W: usize>() -> usize {
    8 * (W + 1)
}

fn row<const W: usize>(bytes: &[u8]) -> (Kmer<W>, State) {
    (Kmer(std::array::from_fn(|at| word_at(bytes, 8 * at))), word_at(bytes, 8 * W))
}

fn index_rows<const W: usize>(rows: &[u8]) -> io::Result<HashIndex> {
    let hashes = rows.chunks_exact(row_bytes::<W>()).map(|bytes| hash(&row::<W>(bytes).0));
    Ok(HashIndex::new(&hashes.zip(0..).map(|(hash, row)| IndexEntry::new(hash, row)).collect::<Vec<_>>()))
}

/// Bytes under the budget, and their index once there is one.
struct Stored {
    content: SpillBuffer,
    index: OnceLock<(HashIndex, Reservation)>,
}

impl Stored {
    fn new(bytes: Cow<[u8]>, budget: &Arc<Budget>) -> io::Result<Self> {
        Ok(Self { content: SpillBuffer::new(bytes, budget)?, index: OnceLock::new() })
    }

    fn bytes(&self) -> io::Result<Arc<Vec<u8>>> {
        self.content.bytes()
    }

    fn with_index(
        &self,
        budget: &Arc<Budget>,
        build: impl FnOnce(&[u8]) -> io::Result<HashIndex>,
        visit: impl FnOnce(&[u8], &HashIndex),
    ) -> io::Result<()> {
        let bytes = self.bytes()?;
        if let Some((index, _)) = self.index.get() {
            visit(&bytes, index);
            return Ok(());
        }
        let index = build(&bytes)?;
        visit(&bytes, &index);
        if let Some(reservation) = budget.reserve(Purpose::Keeping, index.bytes()) {
            self.index.get_or_init(|| (index, reservation));
        }
        Ok(())
    }
}
