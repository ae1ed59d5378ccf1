//! Picks the k-mers of a partition that can matter to [a walk that bridges a gap](thresh_rules::Rules::rescue_step).
//!
//! Nearly all rare k-mers are errors. They lie in a stretch that touches nothing else, and that ends with its read or at a
//! junction which solid k-mers both enter and leave. No walk begins at such a *blind* end, and one that gets there stops. So
//! if the other end is blind too, or foreign, the stretch is left out: a walk that comes into it merely stops sooner. Solid
//! k-mers matter only at the junctions of the rare ones that are kept.

use std::ops::Range;

use super::bases::common_bases;
use super::bits::Bits;
use super::sift::Sums;
use super::{KmerRuns, Meeting};
use crate::record::{Header, Record, RecordSlice, SLACK};
use crate::weight::Weight;

/// One thread's room for that choice.
#[derive(Default)]
pub(super) struct Choice {
    /// The junctions that other runs may have too.
    met: Bits,
    /// Those that solid k-mers are known both to enter and to leave.
    passed: Bits,
    /// Those that a rare k-mer which is kept may touch.
    wanted: Bits,
    kept: Bits,
    cuts: Bits,
    stretches: Vec<Range<u32>>,
}

impl<const W: usize> KmerRuns<W> {
    /// Writes the padded records of [`Keep::ForWalks`](crate::Keep).
    #[inline(always)]
    pub fn write_for_walks(&mut self, records: RecordSlice, out: &mut Vec<u8>) {
        let mut choice = std::mem::take(&mut self.choice);
        self.mark_meetings(records, &mut choice);
        self.choose(&mut choice);
        for kmers in &choice.stretches {
            let (first, header) = (kmers.start as usize, Header::new(kmers.len(), [false; 2], 0));
            let weight = if self.sums.solid.get(first) { Weight::CARRIED } else { self.sums.weight_of(first) };
            Record::<W>::untrimmed(records.padded, self.position_of(first), header).encode(weight, records.k, out);
        }
        out.extend_from_slice(&[0; SLACK]);
        self.choice = choice;
    }

    #[inline(always)]
    fn mark_meetings(&self, records: RecordSlice, Choice { met, passed, .. }: &mut Choice) {
        met.reset(self.len);
        passed.reset(self.len);
        for &Meeting { end, other } in &self.meetings {
            let (end, other) = (end as usize, other as usize);
            let bases = common_bases::<W>(self.instructions, records, self.position_of(end), self.position_of(other));
            let sides = self.sums.solid.window(end - 1) | self.sums.solid.window(other - 1);
            for junction in [end, other] {
                met.set_if(true, junction);
                passed.set_if((bases >= records.k - 1) & (sides & 3 == 3), junction);
            }
        }
    }

    /// Lists the k-mers that are kept, in stretches that are solid or have one weight.
    #[inline(always)]
    fn choose(&self, Choice { met, passed, wanted, kept, cuts, stretches }: &mut Choice) {
        let Sums { solid, rare, foreign, level_starts, .. } = &self.sums;
        [&mut *wanted, kept, cuts].into_iter().for_each(|bits| bits.reset(self.len));
        rare.list_stretches(None, stretches);
        for kmers in &*stretches {
            let (start, end) = (kmers.start as usize, kmers.end as usize);
            let is_blind = |junction, beyond| passed.get(junction) | !(met.get(junction) | solid.get(beyond));
            let foreign = [foreign.get(start), foreign.get(end)];
            let blind = [is_blind(start, start - 1) & !foreign[0], is_blind(end, end) & !foreign[1]];
            let is_alone = met.window(start + 1) & ((1 << (kmers.len() - 1)) - 1) == 0;
            // A walk takes a foreign k-mer in the other partition, so it would get to the blind end of a single one.
            let leads_nowhere =
                blind[0] & blind[1] | (blind[0] & foreign[1] | foreign[0] & blind[1]) & (kmers.len() > 1);
            kept.set_all_if(!(is_alone & leads_nowhere), start..end);
        }
        let mut before = 0;
        for (wanted, &kept) in wanted.0.iter_mut().zip(&kept.0) {
            (*wanted, before) = (kept | kept << 1 | before, kept >> 63);
        }
        for &Meeting { end, other } in &self.meetings {
            let is_wanted = wanted.get(end as usize) | wanted.get(other as usize);
            wanted.set_if(is_wanted, end as usize);
            wanted.set_if(is_wanted, other as usize);
        }
        let mut before = 0;
        for (at, [own, next]) in wanted.0.array_windows().enumerate() {
            kept.0[at] |= solid.0[at] & (own | own >> 1 | next << 63);
            cuts.0[at] = solid.0[at] ^ (solid.0[at] << 1 | before) | level_starts.bits.0[at] & !solid.0[at];
            before = solid.0[at] >> 63;
        }
        kept.list_stretches(Some(cuts), stretches);
    }
}
