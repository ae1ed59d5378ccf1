//! What a sender does with the super-k-mers of very frequent minimizers, so that they do not overload their owners.
//!
//! It *combines* the equal records of a batch into one with a weight. If the plan says so, it also *splits* each record
//! into pieces that go to different shards. Records are combined first, so that only distinct ones have to be split.
//! The pieces are then combined again, since the variants of a repeat share most of their junctions. If the
//! sample shows few equal records, and the pieces are long, both steps of combining are left out.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::hash_table::{Counts, state_of, weight_of};
use crate::plan::{Heat, Place, Plan};
use crate::record::{HEADER_BASES, Header, Record, bases_at};
use crate::split::{MmerHashes, locate_groups};
use crate::weight::Weight;
use thresh_dna::Instructions;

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
    splitter: Splitter,
}

impl<const W: usize> Combiner<W> {
    /// Adds a trimmed record whose minimizer hashes to the partition `home`.
    #[inline(always)]
    pub fn add(&mut self, home: u32, record: Record<W>, weight: Weight) {
        self.by_home.add(Addressed(record, home.into()), state_of(weight));
    }

    /// Splits an untrimmed record with this run, and passes its pieces to `send(shard, piece)` without combining them.
    /// Only those of a tandem repeat are held back, since one read gives dozens of equal ones.
    #[inline(always)]
    pub fn split(
        &mut self,
        plan: &Plan,
        home: u32,
        run: u8,
        (record, weight): (Record<W>, Weight),
        mut send: impl FnMut(u32, Record<W>),
    ) {
        self.splitter.split(
            plan,
            home,
            run.into(),
            record,
            #[inline(always)]
            |shard, piece, is_tandem| match is_tandem {
                true => self.pieces_by_shard.add(Addressed(piece.trimmed(plan.k()), shard.into()), state_of(weight)),
                false => send(shard, piece),
            },
        );
    }

    /// Whether it is time to flush.
    #[inline(always)]
    pub fn is_full(&self, plan: &Plan) -> bool {
        self.by_home.len_bound().max(self.pieces_by_shard.len_bound()) > held_max(plan)
    }

    /// Passes the records that were held back to `send(shard, record, weight)`. The pieces of split records are kept
    /// until the batch ends, if there is room. Sorted reads need several flushes for each batch, and each flush would
    /// otherwise send the commonest pieces of an adapter to the same owner again.
    #[inline(never)]
    pub fn flush(&mut self, plan: &Plan, is_last: bool, mut send: impl FnMut(u32, Record<W>, Weight)) {
        let pieces = &mut self.pieces_by_shard;
        self.by_home.drain(|Addressed(record, home), state| {
            let home = home as u32;
            let Heat::Split { run, .. } = plan.heat[plan.layout.slot_of(home)] else {
                return send(plan.layout.shard_of(home), record, weight_of(state));
            };
            Instructions::best().run(
                #[inline(always)]
                || {
                    self.splitter.split(plan, home, run.into(), record, |shard, piece, _| {
                        pieces.add(Addressed(piece.trimmed(plan.k()), shard.into()), state)
                    })
                },
            );
            if pieces.len_bound() > held_max(plan) {
                pieces.drain(|Addressed(piece, shard), state| send(shard as u32, piece, weight_of(state)));
            }
        });
        if is_last || pieces.len_bound() > held_max(plan) {
            pieces.drain(|Addressed(piece, shard), state| send(shard as u32, piece, weight_of(state)));
        }
    }
}

fn held_max(plan: &Plan) -> usize {
    if plan.combine { HELD_MAX } else { 0 }
}

/// One thread's buffers for splitting records.
#[derive(Default)]
struct Splitter {
    hashes: MmerHashes,
    /// The consecutive junctions of the present record that have the same place.
    groups: Vec<(Range<usize>, Place)>,
}

impl Splitter {
    /// Cuts a record of a split minimizer wherever the next junction belongs to another partition, and visits each
    /// piece with its shard and with whether it lies in a tandem repeat. The pieces are not trimmed.
    #[inline(always)]
    fn split<const W: usize>(
        &mut self,
        plan: &Plan,
        home: u32,
        usual_run: usize,
        record: Record<W>,
        mut visit: impl FnMut(u32, Record<W>, bool),
    ) {
        let (bytes, header, Self { hashes, groups }) = (record.bytes(), record.header(), self);
        let (junctions, mut flank_homes) = (header.kmers() + 1, [0; 2]);
        groups.clear();
        locate_groups(
            plan,
            hashes,
            record.words(),
            HEADER_BASES,
            junctions,
            #[inline(always)]
            |at| bases_at::<W>(&bytes, HEADER_BASES + at, plan.k() - 1),
            #[inline(always)]
            |group, home, place| {
                flank_homes = [if group.start == 0 { home } else { flank_homes[0] }, home];
                match groups.last_mut() {
                    Some((last, last_place)) if *last_place == place => last.end = group.end,
                    _ => groups.push((group, place)),
                }
            },
        );
        // A foreign junction at either end is sent with the neighbouring super-k-mer of the read. If that is split too,
        // both junctions of the k-mer that the two share may land in one partition. The k-mer must arrive there only
        // once, so it is then left to the super-k-mer with the lesser home.
        let is_alone = [&groups[0], &groups[groups.len() - 1]].map(|(group, _)| group.len() == 1);
        let is_elsewhere = [0, 1].map(|side| usize::from(header.foreign()[side] & is_alone[side]));
        let is_left = [0, 1].map(|side| header.foreign()[side] & !is_alone[side] & (flank_homes[side] < home));
        let kept = usize::from(is_left[0])..junctions - usize::from(is_left[1]);

        for (group, place) in &groups[is_elsewhere[0]..groups.len() - is_elsewhere[1]] {
            let group = group.start.max(kept.start)..group.end.min(kept.end);
            let foreign = [group.start > kept.start, group.end < kept.end];
            let (first, kmers) = (
                group.start - usize::from(foreign[0]),
                group.len() - 1 + usize::from(foreign[0]) + usize::from(foreign[1]),
            );
            // More junctions than usual in one place mean a tandem repeat. It is cut into short pieces, or its few
            // junctions would receive a distinct record of every length.
            let is_tandem = group.len() > usual_run;
            let (step, mut done) = (if is_tandem { 2 } else { usual_run + 1 }, 0);
            while done < kmers {
                let foreign_ends = [foreign[0] && done == 0, foreign[1] && done + step >= kmers];
                let header = Header::new((kmers - done).min(step), foreign_ends, place.partition);
                visit(place.shard, Record::untrimmed(&bytes, HEADER_BASES + first + done, header), is_tandem);
                done += step;
            }
        }
    }
}
