//! Reads the counts out of the runs, once all records of a partition have been added.

use std::ops::Range;

use thresh_dna::Solid;

use super::bases::is_flipped;
use super::{BLOCK, KmerRun, KmerRuns, Marks};
use crate::record::{CARRIED, Header, Record, RecordSlice, bases_at, kmers_max};
use crate::tally::Tallier;

impl<const W: usize> KmerRuns<W> {
    /// At least the number of k-mers that [`KmerRuns::sift`] would give.
    pub fn solids_bound(&self, min_count: u64) -> usize {
        let counts = self.rises[..self.len].iter().scan(0u64, |count, rise| {
            *count = count.wrapping_add(*rise);
            Some(*count)
        });
        let carried: usize = self.runs.iter().map(|run| run.carried.count_ones() as usize).sum();
        self.len.min(carried + counts.filter(|&count| count >= min_count).count())
    }

    /// Empties the table. It adds every k-mer to the tally, and appends to `solids` those that are carried or were seen
    /// at least `min_count` times. If `each_once` is given, it gets the records of [`Keep::RareCounts`](crate::Keep).
    #[inline(always)]
    pub fn sift(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        tallier: &mut Tallier<W>,
        solids: &mut Vec<Solid<W>>,
        each_once: Option<&mut Vec<u8>>,
    ) {
        let mut each_once = each_once.map(|out| StretchWriter::<W> { records, out, bases: 0..0, weight: 0 });
        self.add_up(min_count, tallier);
        for run in self.runs.drain(..) {
            let counts = &self.rises[run.first_kmer as usize..][..run.kmers.into()];
            let solid = run.bits_of(&self.marks, |marks| marks.frequent) | run.carried;
            if let Some(writer) = &mut each_once {
                writer.add_run(run, counts, solid, run.bits_of(&self.marks, |marks| marks.changed));
            }
            run.spell(records, solid, counts, solids);
            let disowned = run.disowned::<W>(records);
            tallier.take_back(counts[0], disowned[0]);
            tallier.take_back(counts[counts.len() - 1], disowned[1]);
        }
        each_once.iter_mut().for_each(StretchWriter::flush);
        self.rises[..std::mem::take(&mut self.len)].fill(0);
        self.clear_buckets();
    }

    /// Turns the rises into counts, marks the k-mers, and tallies them all. Runs play no part in this, so its loops
    /// have fixed lengths.
    #[inline(always)]
    fn add_up(&mut self, min_count: u64, tallier: &mut Tallier<W>) {
        let bits = |block: &[u64; BLOCK], test: &dyn Fn(u64) -> bool| {
            (0..BLOCK).fold(0, |bits, at| bits | u64::from(test(block[at])) << at)
        };
        let mut count = 0u64;
        self.marks.clear();
        for block in &mut self.rises.as_chunks_mut::<BLOCK>().0[..self.len / BLOCK + 1] {
            let changed = bits(block, &|rise| rise != 0);
            for rise in &mut *block {
                count = count.wrapping_add(*rise);
                *rise = count;
            }
            self.marks.push(Marks { frequent: bits(block, &|count| count >= min_count), changed });
            tallier.add_singletons(bits(block, &|count| count == 1).count_ones().into());
            let mut repeated = bits(block, &|count| count > 1);
            while repeated != 0 {
                tallier.add_count(block[repeated.trailing_zeros() as usize], true);
                repeated &= repeated - 1;
            }
        }
        self.marks.push(Marks::default());
    }
}

/// Writes a record for each stretch of consecutive k-mers that are all solid, or that are rare and have the same count.
struct StretchWriter<'a, const W: usize> {
    records: RecordSlice<'a>,
    out: &'a mut Vec<u8>,
    /// Where the k-mers of the latest stretch begin. The next run may continue it.
    bases: Range<usize>,
    weight: u64,
}

impl<const W: usize> StretchWriter<'_, W> {
    /// Takes a run, with a bit for each k-mer that is solid, and one for each whose count is not that of the one before.
    #[inline(always)]
    fn add_run(&mut self, run: KmerRun, counts: &[u64], solid: u32, changed: u32) {
        let (first, end) = (run.first_base as usize, 1_u64 << run.kmers);
        let (mut place, mut stops) = (0, u64::from((solid ^ solid << 1 | changed & !solid) & !1) | end);
        while place < counts.len() {
            let stop = stops.trailing_zeros() as usize;
            let weight = if solid >> place & 1 == 1 { CARRIED } else { counts[place] };
            let fits = first + stop <= self.bases.start + kmers_max(self.records.k);
            if !((self.bases.end == first + place) & (self.weight == weight) & fits) {
                self.flush();
                (self.bases.start, self.weight) = (first + place, weight);
            }
            (self.bases.end, place, stops) = (first + stop, stop, stops & (stops - 1));
        }
    }

    #[inline(always)]
    fn flush(&mut self) {
        if !self.bases.is_empty() {
            let header = Header::new(self.bases.len(), [false; 2], 0);
            let record = Record::<W>::untrimmed(self.records.padded, self.bases.start, header);
            record.encode(self.weight, self.records.k, self.out);
        }
    }
}

impl KmerRun {
    /// Whether the first and the last k-mer of the run are owned by another partition. That is so if the canonical form
    /// of the k-mer begins with a foreign junction.
    #[inline(always)]
    fn disowned<const W: usize>(&self, records: RecordSlice) -> [bool; 2] {
        let (first, last) = (self.first_base as usize, self.first_base as usize + usize::from(self.kmers) - 1);
        [self.foreign[0] & !is_flipped::<W>(records, first), self.foreign[1] & is_flipped::<W>(records, last)]
    }

    /// One kind of mark, for each k-mer of the run.
    #[inline(always)]
    fn bits_of(&self, marks: &[Marks], kind: impl Fn(Marks) -> u64) -> u32 {
        let (block, first) = (self.first_kmer as usize / BLOCK, self.first_kmer as usize % BLOCK);
        let bits = u128::from(kind(marks[block])) | u128::from(kind(marks[block + 1])) << BLOCK;
        (bits >> first) as u32 & u32::MAX >> (32 - self.kmers)
    }

    /// Appends the k-mers whose bits are set. Each is rolled on from the one before it, if that is among them.
    #[inline(always)]
    fn spell<const W: usize>(&self, records: RecordSlice, mut wanted: u32, counts: &[u64], solids: &mut Vec<Solid<W>>) {
        let k = records.k;
        while wanted != 0 {
            let first = wanted.trailing_zeros() as usize;
            let end = first + (wanted >> first).trailing_ones() as usize;
            let mut forward = bases_at::<W>(records.padded, self.first_base as usize + first, k);
            let mut reverse = forward.reverse_complement(k);
            let mut coming = bases_at::<1>(records.padded, self.first_base as usize + first + k, 32).0[0];
            for (place, &count) in (first..end).zip(&counts[first..end]) {
                let flipped = reverse.is_less_than(forward);
                let kmer = forward.replaced_if(flipped, reverse);
                let base = coming as u8 & 3;
                (forward, reverse) = (forward.successor(base, k), reverse.predecessor(base ^ 3, k));
                coming >>= 2;
                let ends = [self.foreign[0] & (place == 0), self.foreign[1] & (place + 1 == counts.len())];
                let foreign = [ends[0] & !flipped | ends[1] & flipped, ends[1] & !flipped | ends[0] & flipped];
                solids.push(Solid {
                    kmer,
                    count,
                    foreign,
                    owned: !foreign[0],
                    carried: self.carried >> place & 1 == 1,
                });
            }
            wanted &= u32::MAX.unbounded_shl(end as u32);
        }
    }
}
