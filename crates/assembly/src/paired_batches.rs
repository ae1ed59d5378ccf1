//! Shows the saved reads to [`thresh_pairs`] as batches of pairs.

use thresh_pairs::{Batches, LaneShare};
use thresh_rules::library::{GivenAs, end_lengths};

use crate::context::Context;

/// Gives `work` this node's ordinary batches as pairs for a graph at this k, and its share of the lanes that are to be placed
/// in the contigs.
pub(crate) fn with_batches<T>(
    context: &Context,
    k: usize,
    in_contigs: &[usize],
    work: impl FnOnce(&Batches) -> T,
) -> T {
    let (reads, progress) = (&context.reads, context.progress);
    let share = |&lane: &usize| LaneShare { lane, numbers: reads.share_of(lane).to_vec(), all: reads.lengths[lane] };
    let ordinary = reads.lanes.iter().filter(|lane| lane.given_as == GivenAs::Ordinary);
    let with_two_ends = reads.ordinary().with_two_ends();
    let get = |number| {
        let batch = reads.store.get(number)?;
        progress.advance();
        Ok(match batch.is_paired() {
            true => batch,
            false => batch.ends_as_pairs(|len| with_two_ends.contains(&len), |len| end_lengths(len, k)),
        })
    };
    work(&Batches {
        numbers: &Vec::from_iter(reads.share.iter().copied().filter(|&it| reads.given_as(it) == GivenAs::Ordinary)),
        all_batches: ordinary.map(|lane| lane.batches.len()).sum(),
        looks_ligated: reads.ordinary().looks_ligated(),
        all_pairs: reads.ordinary_pairs(context.options),
        mate_libraries: &Vec::from_iter(in_contigs.iter().map(share)),
        lane_of: &|number| reads.lane_of(number),
        may_move: true,
        get: &get,
    })
}
