//! Says where the alternates belong in the contigs.
//!
//! An end of an alternate lies [`Beside`] a read of a contig. That gives its distance from an end of one of the contig's tiles, which
//! take the place of unitigs in its [`Origin`]. The distance is converted from compressed bases, and so may be off by a few kilobases.

use foldhash::HashMap;

use super::layout::{Beside, Draft, positions};
use super::{COMPRESSED_PERCENT, HEADER_K};
use crate::UnitigEnd;
use crate::alternates::Origin;
use crate::format::Visit;

fn tile_id(draft: u32, tile: usize) -> u64 {
    u64::from(draft) << 24 | tile as u64
}

/// Notes which bases of a contig were spelt by the tile with this position in its draft.
pub fn visit(draft: u32, tile: usize, bases: std::ops::Range<usize>) -> Option<Visit> {
    let (start, len) = (bases.start, bases.len());
    (len >= HEADER_K).then(|| Visit { start, len, unitig: tile_id(draft, tile), is_reversed: false })
}

/// The origins of the first and of the last end of each draft. Only those beside a linear contig have any.
pub fn origins(drafts: &[Draft]) -> Vec<[Option<Origin>; 2]> {
    let mut wanted = HashMap::<_, Vec<_>>::default();
    for (number, side) in (0..drafts.len()).flat_map(|number| [(number, 0), (number, 1)]) {
        drafts[number].beside[side].inspect(|&it| wanted.entry(it.vertex.read()).or_default().push((number, side, it)));
    }
    let mut origins = vec![[None; 2]; drafts.len()];
    for (contig, draft) in (0..).zip(drafts).filter(|it| !it.1.is_alternate && !it.1.is_circular) {
        let (members, positions) = (&draft.members, positions(&draft.members));
        // The compressed bases before each tile, and last those of all.
        let joint = |at: usize| positions[at] + i64::from(members[at].entry.overlap / 2);
        let starts =
            super::tiles::ranges(&positions, [0, members.len() - 1]).into_iter().map(|[first, _]| joint(first));
        let starts = Vec::from_iter(starts.chain([draft.span()]));
        for (member, position) in members.iter().zip(&positions) {
            for &(number, side, Beside { vertex, offset }) in wanted.get(&member.entry.to.read()).into_iter().flatten()
            {
                let is_along = vertex == member.entry.to;
                let place = position + if is_along { offset } else { i64::from(member.span) - offset };
                let tile = starts[1..starts.len() - 1].partition_point(|&start| start <= place);
                let faces_last = is_along == (side == 0);
                let gap = if faces_last { place - starts[tile + 1] } else { starts[tile] - place };
                let end = UnitigEnd::both(tile_id(contig, tile))[usize::from(faces_last)];
                origins[number][side] = Some(Origin { end, gap: (100 * gap / COMPRESSED_PERCENT as i64) as i32 });
            }
        }
    }
    origins
}
