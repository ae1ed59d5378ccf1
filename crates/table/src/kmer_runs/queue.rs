//! The next few thousand records of a partition, with most of the equal ones merged.
//!
//! Merging a record costs a third of counting it. It need not be complete, so each hash has one slot, and there is no branch.

use std::hint::select_unpredictable;

use thresh_dna::prefetch;

use super::table::Rest;
use crate::hash_table::hash;
use crate::record::{HEADER_BASES, READ_AHEAD, Record, RecordSlice};
use crate::weight::Weight;

const RECORDS: usize = 1 << 12;
const SLOT_BITS: u32 = 13;
/// This is added to the number of a record that has turned out not to be equal.
const DIFFERS: u16 = RECORDS as u16;

/// The records that wait to be counted.
pub struct Queue {
    /// The record that had each hash last, or any other.
    slots: [u16; 1 << SLOT_BITS],
    records: [Rest; RECORDS],
    /// For each, one before it that may be equal, or else itself.
    earlier: [u16; RECORDS],
    /// Those that have yet to be taken.
    waiting: std::ops::Range<usize>,
    /// The offset of the first record that has not been read.
    pub offset: usize,
    /// The records before it, and the k-mers of those that were not merged.
    pub inserts: usize,
}

impl Queue {
    pub fn new() -> Box<Self> {
        Box::new(Self {
            slots: [0; _],
            records: [Rest::default(); _],
            earlier: [0; _],
            waiting: 0..0,
            offset: 0,
            inserts: 0,
        })
    }

    /// Begins another partition.
    pub fn restart(&mut self) {
        (self.waiting, self.offset, self.inserts) = (0..0, 0, 0);
    }

    /// Takes up to so many records. It gives none only if all have been taken.
    #[inline(always)]
    pub fn take<const W: usize>(&mut self, records: RecordSlice, most: usize) -> &[Rest] {
        if self.waiting.is_empty() {
            self.read::<W>(records);
        }
        let first = self.waiting.start;
        self.waiting.start = self.waiting.end.min(first + most);
        &self.records[first..self.waiting.start]
    }

    #[inline(always)]
    fn read<const W: usize>(&mut self, records: RecordSlice) {
        let (mut offset, mut len) = (self.offset, 0);
        while offset < records.len() && len < RECORDS {
            let entry = records.entry(offset);
            let record: Record<W> = records.record(entry);
            let slot = &mut self.slots[(hash(&record) >> (64 - SLOT_BITS)) as usize];
            let earlier = std::mem::replace(slot, len as u16);
            self.earlier[len] = select_unpredictable(earlier < len as u16, earlier, len as u16);
            self.records[len] = Rest::new(entry);
            prefetch(records.padded.as_ptr().wrapping_add(offset + READ_AHEAD));
            (offset, len) = (entry.end, len + 1);
        }
        let bytes = |rest: Rest| &records.padded[(rest.at as usize - HEADER_BASES) / 4..];
        for (number, earlier) in self.earlier[..len].iter_mut().enumerate() {
            let (own, other) = (self.records[number], self.records[usize::from(*earlier) % RECORDS]);
            let are_read = (own.weight != Weight::CARRIED) & (other.weight != Weight::CARRIED);
            let are_equal = Record::<W>::are_equal(bytes(own), bytes(other), own.kmers.into(), records.k);
            *earlier |= u16::from(!(are_equal & are_read)) * DIFFERS;
        }
        let mut first = len;
        for (number, &earlier) in self.earlier[..len].iter().enumerate().rev() {
            let (own, earlier) = (self.records[number], usize::from(earlier));
            let earlier = select_unpredictable(earlier < number, earlier, number);
            self.records[earlier].weight += own.weight;
            self.records[(first - 1) % RECORDS] = own;
            first -= usize::from(earlier == number);
        }
        self.inserts += len + self.records[first..len].iter().map(|rest| usize::from(rest.kmers)).sum::<usize>();
        (self.waiting, self.offset) = (first..len, offset);
    }
}
