//! Finds two sources that have a stretch of reads in common, as do two files that were each joined with the same lane.
//!
//! Rows of consecutive reads are sampled by their content, so both sources give the same ones of a common stretch. One that has a
//! 400th of the job's reads is missed once in 28,000 times. Only rows whose order [is by chance](is_by_chance) prove anything.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_reads::{Batch, LONGEST_SHORT_READ, PackedRead, digest_of};

use super::repeats::{Couple, ROW_READS};
use crate::source::{Source, SourceId, hash_of};

/// About so many rows of a job are sampled, and as many again of its mates apart.
const ROWS: u64 = 4096;

pub(super) struct RowSample {
    /// The greatest key of a row that is sampled.
    most_key: u64,
    /// The digest of each row, with its source.
    rows: Mutex<BTreeSet<(u64, SourceId)>>,
}

impl RowSample {
    /// For a job of so many reads.
    pub fn new(reads: u64) -> Self {
        Self { most_key: (u64::MAX / reads.max(1)).saturating_mul(ROWS), rows: Mutex::default() }
    }

    pub fn add(&self, source: SourceId, batch: &Batch) {
        let starts = Vec::from_iter(batch.packed_reads().map(|read| read.first_word()));
        let mut sampled = Vec::new();
        // Another source may have the mates apart.
        for step in 1..=1 + usize::from(batch.is_paired()) {
            for (first, span) in starts.windows((ROW_READS - 1) * step + 1).enumerate() {
                let key = span[0] ^ span[step].rotate_left(21) ^ span[span.len() - 1].rotate_left(42);
                let is_telling = || BTreeSet::from_iter(span.iter().step_by(step)).len() == ROW_READS;
                if thresh_dna::mix(key) <= self.most_key && is_telling() {
                    sampled.push((first..first + span.len()).step_by(step));
                }
            }
        }
        if sampled.is_empty() {
            return;
        }
        let reads: Vec<PackedRead> = batch.packed_reads().collect();
        let rows =
            sampled.into_iter().map(|row| Vec::from_iter(row.map(|at| reads[at]))).filter(|row| is_by_chance(row));
        let rows = Vec::from_iter(rows.map(|row| (hash_of(&Vec::from_iter(row.into_iter().map(digest_of))), source)));
        self.rows.lock().extend(rows);
    }

    /// Gives a couple that `is_wanted` and has a row in common. The whole team must call this.
    pub fn find_couple<'a>(
        self,
        team: &Team,
        sources: &'a [Source],
        is_wanted: impl Fn(Couple) -> bool,
    ) -> Result<Option<Couple<'a>>> {
        let rows = Vec::from_iter(team.all_reduce(self.rows.into_inner(), |a, b| &a | &b)?);
        let by_id = BTreeMap::from_iter(sources.iter().map(|it| (it.id, it)));
        Ok(rows.chunk_by(|a, b| a.0 == b.0).find_map(|equal| {
            let couples = equal.iter().flat_map(|a| equal.iter().map(|b| [by_id[&a.1], by_id[&b.1]]));
            couples.into_iter().find(|&couple| is_wanted(couple))
        }))
    }
}

/// Whether these are short reads of which none begins within another. Deep lanes that are sorted by position and have no duplicates
/// have a read at each place, and so the same rows. So have the genes or contigs of two haplotypes.
fn is_by_chance(row: &[PackedRead]) -> bool {
    let starts = BTreeSet::from_iter(row.iter().map(PackedRead::first_word));
    let holds_start = |read: &PackedRead| (1..read.len().saturating_sub(31)).any(|at| starts.contains(&read.word(at)));
    row.iter().all(|read| read.len() <= LONGEST_SHORT_READ && !holds_start(read))
}
