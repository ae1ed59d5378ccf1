//! Chooses the node that saves each batch, and puts a batch together from the chunks that hold its records.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use thresh_reads::slices::Chunk;
use thresh_reads::{Batch, BatchBuilder, Lane, PackedReads};

use crate::lane::CompleteBatch;

/// Consecutive reads from one slice of a file, with the position of the first among all records of that file.
#[derive(Clone)]
pub(crate) struct NumberedChunk {
    pub first_record: u64,
    pub chunk: Chunk,
}

impl NumberedChunk {
    pub fn records(&self) -> Range<u64> {
        self.first_record..self.first_record + self.chunk.reads.read_count()
    }

    /// The places in the chunk of those of its records that are among these. There must be some.
    fn places_of(&self, records: &Range<u64>) -> Range<usize> {
        let own = self.records();
        (records.start.max(own.start) - own.start) as usize..(records.end.min(own.end) - own.start) as usize
    }

    /// Its reads from the first of those on, and the number of those.
    fn reads_among(&self, records: &Range<u64>) -> (PackedReads<'_>, usize) {
        let (mut reads, places) = (self.chunk.reads.packed_reads(), self.places_of(records));
        reads.by_ref().take(places.start).for_each(drop);
        (reads, places.len())
    }

    /// Encodes the chunk as its first record, its number of hashes, the hashes, and the reads, all little-endian.
    pub fn encode(&self) -> Vec<u8> {
        let Chunk { reads, name_hashes } = &self.chunk;
        let mut bytes = Vec::with_capacity(16 + 4 * name_hashes.len() + reads.bytes().len());
        bytes.extend([self.first_record, name_hashes.len() as u64].iter().flat_map(|number| number.to_le_bytes()));
        bytes.extend(name_hashes.iter().flat_map(|hash| hash.to_le_bytes()));
        bytes.extend_from_slice(reads.bytes());
        bytes
    }

    pub fn decode(bytes: Bytes) -> Option<Self> {
        let (first_record, rest) = bytes.split_first_chunk()?;
        let (count, rest) = rest.split_first_chunk()?;
        let (hashes, reads) =
            rest.split_at_checked(usize::try_from(u64::from_le_bytes(*count)).ok()?.checked_mul(4)?)?;
        let name_hashes = hashes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        let chunk = Chunk { reads: Batch::decode(bytes.slice_ref(reads)).ok()?, name_hashes };
        Some(Self { first_record: u64::from_le_bytes(*first_record), chunk })
    }
}

/// Chooses owners so that all ranks save about equally many reads for each of their `threads`. `saved` has the eligible ranks and their reads.
///
/// A batch stays with the rank that read it as long as that rank has no more than its share, since most of its chunks
/// then need not travel. The others go to the ranks that have the least, which need not be able to see the file.
pub(crate) fn choose_owners(
    batches: &mut [CompleteBatch],
    saved: &mut BTreeMap<usize, u64>,
    threads: &[usize],
    reads_in: impl Fn(&CompleteBatch) -> u64,
) {
    let all_reads = saved.values().sum::<u64>() + batches.iter().map(&reads_in).sum::<u64>();
    let all_threads: usize = saved.keys().map(|&rank| threads[rank]).sum();
    let share = |rank: usize| all_reads * threads[rank] as u64 / all_threads as u64;
    let mut moved = Vec::new();
    for batch in batches {
        let reads = reads_in(batch);
        match saved.get_mut(&batch.owner) {
            Some(so_far) if *so_far + reads / 2 <= share(batch.owner) => *so_far += reads,
            _ => moved.push((batch, reads)),
        }
    }
    let entry = |rank: usize, reads: u64| Reverse((reads * all_threads as u64 / threads[rank] as u64, rank));
    let mut least: BinaryHeap<_> = saved.iter().map(|(&rank, &reads)| entry(rank, reads)).collect();
    for (batch, reads) in moved {
        let Reverse((_, rank)) = least.pop().expect("some rank is eligible");
        batch.owner = rank;
        least.push(entry(rank, *saved.entry(rank).and_modify(|so_far| *so_far += reads).or_default()));
    }
}

/// Why a batch cannot be made. Of several reasons in one lane, the least is reported.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// It would hold more letters than a batch can, or pair reads with their index reads.
    Unfit,
    /// The pair that begins with this record, counted from 0, has two different names.
    Names(u64),
}

/// Makes a batch. `chunks` has, for each file, chunks in ascending order among which are all of the batch's records.
pub(crate) fn assemble(
    files: &Lane<&str>,
    batch: &CompleteBatch,
    chunks: [&[NumberedChunk]; 2],
    builder: &mut BatchBuilder,
) -> Result<Batch, Refusal> {
    let [firsts, seconds] = chunks.map(|chunks| overlapping(chunks, &batch.records));
    let count = batch.records.end - batch.records.start;
    let hashes = |chunks: &[NumberedChunk]| {
        Vec::from_iter(chunks.iter().map(|it| &it.chunk.name_hashes[it.places_of(&batch.records)])).concat()
    };
    let (mismatch, reads_per_record) = match (files, firsts) {
        (Lane::Single(_), [whole]) if whole.records() == batch.records && !batch.is_last => {
            return Ok(whole.chunk.reads.clone());
        }
        (Lane::Single(_) | Lane::Interleaved(_), _) => (None, 1),
        (Lane::Paired(..), _) => (first_difference(&hashes(firsts), &hashes(seconds)), 2),
    };
    if let Some(record) = mismatch {
        return Err(Refusal::Names(batch.records.start + record));
    }
    let mut later_mates = seconds.iter().map(|it| it.reads_among(&batch.records));
    let mut mates = later_mates.next();
    for (mut reads, mut left) in firsts.iter().map(|it| it.reads_among(&batch.records)) {
        while let Some((of_mates, mates_left)) = mates.as_mut().filter(|_| left > 0) {
            let pairs = left.min(*mates_left);
            builder.push_pairs(&mut reads, of_mates, pairs);
            (left, *mates_left) = (left - pairs, *mates_left - pairs);
            if *mates_left == 0 {
                mates = later_mates.next();
            }
        }
        reads.take(left).for_each(|read| builder.push_read(read));
    }
    assert_eq!(builder.reads(), count * reads_per_record, "a chunk of batch {} is missing", batch.ordinal);
    if builder.bases() > BatchBuilder::MAX_BASES {
        *builder = BatchBuilder::default();
        return Err(Refusal::Unfit);
    }
    let made = if files.has_pairs() { builder.finish_pairs(batch.is_last) } else { builder.finish(batch.is_last) };
    if let (Lane::Interleaved(_), 0) = (files, batch.ordinal) {
        made.ensure_no_index().map_err(|_| Refusal::Unfit)?;
    }
    Ok(made)
}

fn first_difference(firsts: &[u32], seconds: &[u32]) -> Option<u64> {
    (firsts != seconds).then(|| firsts.iter().zip(seconds).take_while(|(first, second)| first == second).count() as u64)
}

/// Returns those of some ascending chunks that hold any of `records`.
pub(crate) fn overlapping<'a>(chunks: &'a [NumberedChunk], records: &Range<u64>) -> &'a [NumberedChunk] {
    let from_start = &chunks[chunks.partition_point(|chunk| chunk.records().end <= records.start)..];
    &from_start[..from_start.partition_point(|chunk| chunk.first_record < records.end && !records.is_empty())]
}
