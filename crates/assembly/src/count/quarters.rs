//! Divides a batch whose super-k-mers would be too many for one thread's memory, as those of FASTA are at a small k.
//!
//! Each batch has four *quarters*, which are numbered through the whole job. It is cut in one, two or four *runs* of quarters, and the
//! message of a run says which quarters it stands for. The runs depend only on the batch and on k, so whoever cuts it again
//! after a fault makes the same ones.

use std::ops::Range;

use thresh_dna::Stretches;
use thresh_table::wire_bytes;

pub(super) const QUARTERS: usize = 4;
/// The super-k-mers of a run should take no more than this. Those of a usual batch of FASTQ do not, from k=19 on.
const RUN_BYTES: u64 = 7 << 20;

/// The quarters of each run of the batch with this number.
pub(super) fn runs_of(batch: usize, whole: Stretches, k: usize) -> impl Iterator<Item = Range<usize>> + use<> {
    let kmers: usize = whole.spans.iter().map(|span| (span.len() + 1).saturating_sub(k)).sum();
    let runs = (wire_bytes(k, kmers as u64).div_ceil(RUN_BYTES) as usize).next_power_of_two().min(QUARTERS);
    let (first, each) = (QUARTERS * batch, QUARTERS / runs);
    (first..first + QUARTERS).step_by(each).map(move |start| start..start + each)
}

/// The stretches that hold the k-mers which start in these quarters of a batch, and no others.
pub(super) fn stretches_in<'a>(
    whole: Stretches<'a>,
    quarters: &Range<usize>,
    k: usize,
    spans: &'a mut Vec<Range<u32>>,
) -> Stretches<'a> {
    let (bases, first) = (whole.spans.last().map_or(0, |span| span.end as usize), quarters.start % QUARTERS);
    let [start, end] = [first, first + quarters.len()].map(|quarter| (bases * quarter / QUARTERS) as u32);
    let clip = |span: &Range<u32>| span.start.max(start)..span.end.min(end.saturating_add(k as u32 - 1));
    spans.clear();
    spans.extend(whole.spans.iter().map(clip).filter(|span| span.len() >= k));
    Stretches { spans, ..whole }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_k_mer_of_a_batch_is_in_exactly_one_run() {
        let (k, mut rng) = (15, fastrand::Rng::with_seed(1));
        let starts = |it: Stretches| Vec::from_iter(it.spans.iter().flat_map(|span| span.clone().skip(k - 1)));
        for (bases, longest, count) in [(0, 1, 1), (1_000_000, 300, 1), (4_000_000, 300, 2), (8_000_000, 5_000_000, 4)]
        {
            let (mut spans, mut end) = (Vec::new(), 0);
            while end < bases {
                let start = end + rng.u32(..2);
                end = bases.min(start + rng.u32(..longest));
                spans.push(start..end);
            }
            let whole = Stretches { packed: &[], spans: &spans };
            let runs = Vec::from_iter(runs_of(7, whole, k));
            assert_eq!(runs.len(), count);
            assert!(runs.iter().cloned().flatten().eq(28..32));
            assert!(runs.iter().flat_map(|it| starts(stretches_in(whole, it, k, &mut Vec::new()))).eq(starts(whole)));
        }
    }
}
