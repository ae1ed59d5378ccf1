//! Codes the records of regrouped reads. Those of one place already follow one another, so nothing has to be sorted or looked up.

use thresh_dna::{Instructions, prefetch};

use super::{MOST_BYTES_OF_COPIES, MOST_CHANGES, MOST_COPY_BYTES, Match, begin_copies, end_copies, ones};
use crate::record::{Record, RecordSlice};
use crate::weight::Weight;

/// The most records of one partition that are coded together.
const MOST_RECORDS: usize = u64::BITS as usize;
/// After so many comparisons in vain for each of those, the rest are left as they are. They are then of many copies of a repeat.
const MISSES_PER_RECORD: usize = 4;
/// How far ahead the records are fetched from memory. Those of one shard take only a few times as much.
const FETCHED_AHEAD: usize = 512;
/// The copies of most models fit in so many bytes. Moving those costs far less than moving the right number.
const FEW_BYTES: usize = 32;

/// Appends the code of some records. If they have `positions`, each follows that of its shard in its group, and so does each model.
pub(crate) fn code_neighbours<const W: usize>(records: RecordSlice, has_positions: bool, out: &mut Vec<u8>) {
    let (mut run, mut offset) = (Run { offsets: [0; _], kmers: [0; _], len: 0, by_ends: [0; 3], copies: [0; _] }, 0);
    Instructions::best().run(
        #[inline(always)]
        || {
            while offset < records.len() {
                let position = has_positions.then(|| records.padded[offset]);
                offset = run.fill(records, offset, position);
                run.code::<W>(records, position, out);
            }
        },
    );
}

/// Consecutive records of one partition.
struct Run {
    offsets: [usize; MOST_RECORDS],
    /// The k-mers of each, above its place in the run.
    kmers: [u16; MOST_RECORDS],
    len: usize,
    /// Among those that can be copies, a bit for each whose first end is foreign, for each whose last is, and for each with neither.
    by_ends: [u64; 3],
    /// Those of the present model.
    copies: [u8; MOST_BYTES_OF_COPIES + MOST_COPY_BYTES],
}

impl Run {
    /// Takes in the run that begins at an offset, and gives the offset after it.
    #[inline(always)]
    fn fill(&mut self, records: RecordSlice, mut offset: usize, position: Option<u8>) -> usize {
        let (skipped, mut len, mut by_ends) = (usize::from(position.is_some()), 0, [0; 3]);
        let mut entry = records.entry(offset + skipped);
        let partition = entry.header.partition();
        loop {
            let (bit, [first, last]) = (u64::from(entry.start == offset + skipped) << len, entry.header.foreign());
            for (bits, has) in by_ends.iter_mut().zip([first, last, !(first | last)]) {
                *bits |= bit * u64::from(has);
            }
            self.offsets[len % MOST_RECORDS] = offset + skipped;
            self.kmers[len % MOST_RECORDS] = (entry.header.kmers() * MOST_RECORDS + len) as u16;
            (len, offset) = (len + 1, entry.end);
            prefetch(records.padded.as_ptr().wrapping_add(offset + FETCHED_AHEAD));
            entry = records.entry(offset + skipped);
            let is_same_shard = position.is_none_or(|it| it == records.padded[offset]);
            if !((entry.header.partition() == partition)
                & is_same_shard
                & (offset < records.len())
                & (len < MOST_RECORDS))
            {
                (self.len, self.by_ends) = (len, by_ends);
                return offset;
            }
        }
    }

    #[inline(always)]
    fn code<const W: usize>(&mut self, records: RecordSlice, position: Option<u8>, out: &mut Vec<u8>) {
        let (mut left, mut misses) = (u64::MAX >> (MOST_RECORDS - self.len), 0);
        while left != 0 {
            let mut longest = 0;
            for at in ones(left) {
                longest = longest.max(usize::from(self.kmers[at]));
            }
            left &= !(1 << (longest % MOST_RECORDS));
            let model = records.entry(self.offsets[longest % MOST_RECORDS]);
            let (bases, [first, last], mut bytes) = (&records.padded[model.start..], model.header.foreign(), 0);
            // Records without a foreign end are mostly what is left of a long super-k-mer, and begin alike.
            let at_first = if first { self.by_ends[0] } else { self.by_ends[2] * u64::from(!last) };
            let may_match = left & (at_first | (self.by_ends[1] * u64::from(last)));
            let (mut equal, mut reversed) = (0, 0);
            for at in ones(may_match * u64::from(misses < MISSES_PER_RECORD * self.len)) {
                let found = Match::<W>::of(
                    &records.padded[self.offsets[at]..],
                    bases,
                    (!at_first >> at & 1) as usize,
                    records.k,
                );
                if found.changes() > MOST_CHANGES || bytes >= MOST_BYTES_OF_COPIES {
                    misses += 1;
                    continue;
                }
                left &= !(1 << at);
                let len = found.code(self.copies[bytes..].first_chunk_mut().expect("there is room for a copy"));
                let is_equal =
                    (len == 1) & (usize::from(found.last % 64) == model.header.kmers()) & (model.weight.count() == 1);
                bytes += len - usize::from(is_equal);
                (equal, reversed) = (equal + u64::from(is_equal), reversed + u64::from(is_equal & (found.last >= 128)));
            }
            // A weight takes three bytes, and spares the owner work.
            let weight = if equal > 1 { model.weight + Weight::new(equal, reversed) } else { model.weight };
            out.extend(position);
            let first = begin_copies(Record::<W>::load(bases), weight, records.k, out);
            out.push(model.header.kmers() as u8 | (reversed as u8) << 7);
            out.truncate(first + usize::from(equal == 1));
            if bytes <= FEW_BYTES {
                out.extend_from_slice(&self.copies[..FEW_BYTES]);
                out.truncate(out.len() - FEW_BYTES + bytes);
            } else {
                out.extend_from_slice(&self.copies[..bytes]);
            }
            end_copies(first, model, out);
        }
    }
}
