//! What a sender does with the super-k-mers of very frequent minimizers, so that they do not overload their owners.
//!
//! It *combines* the equal records of a batch into one with a weight. If the plan says so, it also *splits* each record
//! into pieces that go to different shards. Records are combined first, so that only distinct ones have to be split.
//! The pieces are then combined again, since the variants of a repeat share most of their junctions.

use bytemuck::{Pod, Zeroable};

use crate::hash_table::{Counts, FLAG_BITS};
use crate::plan::{Heat, Plan};
use crate::record::{HEADER_BASES, Header, Record, bases_at};
use crate::split::locate_each;

/// The most distinct records that are held back. This bounds a sender's memory for any batch.
const HELD_MAX: usize = 30_000;

/// A record, with the number of the partition or the shard that it is bound for.
#[derive(Clone, Copy, PartialEq, Eq, Zeroable)]
#[repr(C)]
struct Addressed<const W: usize>(Record<W>, u64);

// SAFETY: both fields are plain words, so there is no padding and every bit pattern is valid.
unsafe impl<const W: usize> Pod for Addressed<W> {}

/// Holds back the hot records of one batch in order to combine the equal ones.
#[derive(Default)]
pub struct Combiner<const W: usize> {
    by_home: Counts<Addressed<W>>,
    pieces_by_shard: Counts<Addressed<W>>,
}

impl<const W: usize> Combiner<W> {
    /// Adds a trimmed record whose minimizer hashes to the partition `home`.
    #[inline(always)]
    pub fn add(&mut self, home: u32, record: Record<W>) {
        self.by_home.add(Addressed(record, home.into()), 1 << FLAG_BITS);
    }

    /// Whether it is time to flush.
    #[inline(always)]
    pub fn is_full(&self, plan: &Plan) -> bool {
        self.by_home.len_bound() > held_max(plan)
    }

    /// Passes the records that were held back to `send(shard, record, times)`. The pieces of split records are kept
    /// until the batch ends, if there is room. Sorted reads need several flushes for each batch, and each flush would
    /// otherwise send the commonest pieces of an adapter to the same owner again.
    #[inline(never)]
    pub fn flush(&mut self, plan: &Plan, is_last: bool, mut send: impl FnMut(u32, Record<W>, u64)) {
        let (pieces, mut hashes) = (&mut self.pieces_by_shard, Vec::new());
        self.by_home.drain(|Addressed(record, home), state| {
            let home = home as u32;
            let Heat::Split(usual_run) = plan.heat[plan.layout.slot_of(home)] else {
                return send(plan.layout.shard_of(home), record, state >> FLAG_BITS);
            };
            split(plan, (home, usual_run.into()), &mut hashes, record, |shard, piece| {
                pieces.add(Addressed(piece, shard.into()), state)
            });
            if pieces.len_bound() > held_max(plan) {
                pieces.drain(|Addressed(piece, shard), state| send(shard as u32, piece, state >> FLAG_BITS));
            }
        });
        if is_last {
            pieces.drain(|Addressed(piece, shard), state| send(shard as u32, piece, state >> FLAG_BITS));
        }
    }
}

fn held_max(plan: &Plan) -> usize {
    if plan.combine { HELD_MAX } else { 0 }
}

/// Cuts a record of a split minimizer wherever the next junction belongs to another partition, and visits each piece
/// with its shard.
fn split<const W: usize>(
    plan: &Plan,
    (home, usual_run): (u32, usize),
    hashes: &mut Vec<u32>,
    record: Record<W>,
    mut visit: impl FnMut(u32, Record<W>),
) {
    let (bytes, header) = (record.bytes(), record.header());
    let junction = |at: usize| bases_at::<W>(&bytes, HEADER_BASES + at, plan.k() - 1);
    let base_at = |at: usize| bytes[(HEADER_BASES + at) / 4] >> (at % 4 * 2) & 3;
    hashes.clear();
    hashes.extend(plan.layout.mmer_hashes(base_at, header.kmers() + plan.layout.window()));
    // A place of `None` marks a junction that is sent with the neighbouring super-k-mer of the read.
    let (mut homes, mut places) = ([0; 64], [None; 64]);
    for (at, (home, place)) in locate_each(plan, hashes, junction).enumerate() {
        (homes[at], places[at]) = (home, Some(place));
    }
    let (mut first, mut last) = (0, header.kmers());
    for (side, (flank, inner)) in [(first, first + 1), (last, last - 1)].into_iter().enumerate() {
        if !header.foreign()[side] {
            continue;
        }
        if places[flank] != places[inner] {
            places[flank] = None;
        } else if homes[flank] < home {
            // The neighbouring super-k-mer is split too, and both junctions of the k-mer that the two share have landed
            // in the same partition. That k-mer must arrive there only once, so it is left to the super-k-mer with the
            // lesser home.
            (first, last) = if side == 0 { (inner, last) } else { (first, inner) };
        }
    }
    let mut start = first;
    for run in places[first..=last].chunk_by(|a, b| a == b) {
        let foreign = [start > first, start + run.len() <= last];
        let kmers = run.len() - 1 + usize::from(foreign[0]) + usize::from(foreign[1]);
        // More junctions than usual in one place mean a tandem repeat. It is cut into short pieces, or its few
        // junctions would receive a distinct record of every length.
        let step = if run.len() > usual_run { 2 } else { usual_run + 1 };
        for done in (0..kmers).step_by(step) {
            let Some(place) = run[0] else { break };
            let foreign_ends = [foreign[0] && done == 0, foreign[1] && done + step >= kmers];
            let header = Header::new((kmers - done).min(step), foreign_ends, place.partition);
            let piece = Record::untrimmed(&bytes, HEADER_BASES + start - usize::from(foreign[0]) + done, header);
            visit(place.shard, piece.trimmed(plan.k()));
        }
        start += run.len();
    }
}
