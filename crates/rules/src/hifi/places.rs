//! Says where the alternates belong in the contigs, and which ends of contigs overlap.
//!
//! An end of an alternate lies [`Beside`] a read of a contig. That gives its distance from an end of one of the contig's tiles, which
//! take the place of unitigs in its [`Origin`]. The distance is converted from compressed bases, and so may be off by a few kilobases.

use std::ops::Range;

use foldhash::HashMap;

use super::layout::{Beside, Draft, positions};
use super::{COMPRESSED_PERCENT, HEADER_K};
use crate::UnitigEnd;
use crate::alternates::Origin;
use crate::format::Visit;

/// A contig is entered by one of so many members at its end. The outermost of a repeat may reach into the flank of one copy.
const END_MEMBERS: usize = 3;

fn tile_id(draft: u32, tile: usize) -> u64 {
    u64::from(draft) << 24 | tile as u64
}

/// Notes which bases of a contig were spelt by the tile with this position in its draft.
pub fn visit(draft: u32, tile: usize, bases: Range<usize>) -> Option<Visit> {
    let (start, len) = (bases.start, bases.len());
    (len >= HEADER_K).then(|| Visit { start, len, unitig: tile_id(draft, tile), is_reversed: false })
}

/// The origins of an alternate that stands for some of the `len` bases that a tile has spelt.
pub fn within(draft: u32, tile: usize, len: usize, bases: Range<usize>) -> [Option<Origin>; 2] {
    between(tile_id(draft, tile), len, [bases.start as i64, bases.end as i64])
}

/// The same for a tile with this id, and for two places that may lie beyond it.
pub(super) fn between(tile: u64, len: usize, [start, end]: [i64; 2]) -> [Option<Origin>; 2] {
    let [first, last] = UnitigEnd::both(tile);
    [(last, start - len as i64), (first, -end)].map(|(end, gap)| Some(Origin { end, gap: gap as i32 }))
}

/// Where in a draft one side of an alternate lies, given the visit of the tile that it faces, and whether it is on the other strand.
pub(super) fn position(Origin { end, gap }: Origin, side: usize, visit: Visit) -> (i64, bool) {
    let (start, gap) = (visit.start as i64, i64::from(gap));
    (if end.is_last() { start + visit.len as i64 + gap } else { start - gap }, end.is_last() == (side == 1))
}

/// The id of the tile that a [short alternate](Draft::is_short_alternate) with these origins is compared with.
pub fn host_tile(origins: [Option<Origin>; 2]) -> Option<u64> {
    origins[0].or(origins[1]).map(|it| it.end.unitig())
}

/// The draft that a tile with this id is of.
pub fn draft_of(tile: u64) -> u32 {
    (tile >> 24) as u32
}

/// Gives each end of a contig the end of another that it overlaps most. Where two choose each other, only one says so.
fn link_contigs(drafts: &[Draft], origins: &mut [[Option<Origin>; 2]]) {
    let linear = || (0..drafts.len()).filter(|&it| !drafts[it].is_alternate && !drafts[it].is_circular);
    let ends = || linear().flat_map(|number| [(number, 0), (number, 1)]);
    let entries = |(number, side): (usize, usize)| {
        let (len, count) = (drafts[number].members.len(), END_MEMBERS.min(drafts[number].members.len()));
        let members = drafts[number].part(if side == 0 { 0..count } else { len - count..len }, side == 1);
        members.into_iter().map(move |it| (it.entry.to, (number, side)))
    };
    let entered = HashMap::from_iter(ends().flat_map(entries));
    let best =
        |(number, side): (usize, usize)| drafts[number].overlapped[side].iter().find_map(|it| entered.get(it).copied());
    for from in ends() {
        let Some((number, side)) = best(from).filter(|&to| from <= to || best(to) != Some(from)) else { continue };
        let members = &drafts[number].members;
        let tile = side * (super::tiles::ranges(&positions(members), [0, members.len() - 1]).len() - 1);
        origins[from.0][from.1] = Some(Origin { end: UnitigEnd::both(tile_id(number as u32, tile))[side], gap: 0 });
    }
}

/// The origins of the first and of the last end of each draft. Those beside a short alternate have none.
pub fn origins(drafts: &[Draft]) -> Vec<[Option<Origin>; 2]> {
    let mut wanted = HashMap::<_, Vec<_>>::default();
    for (number, side) in (0..drafts.len()).flat_map(|number| [(number, 0), (number, 1)]) {
        drafts[number].beside[side].inspect(|&it| wanted.entry(it.vertex.read()).or_default().push((number, side, it)));
    }
    let mut origins = vec![[None; 2]; drafts.len()];
    link_contigs(drafts, &mut origins);
    for (contig, draft) in (0..).zip(drafts).filter(|it| !it.1.is_short_alternate()) {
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
                // The contigs come first, and an alternate may have some of their members.
                origins[number][side]
                    .get_or_insert(Origin { end, gap: (100 * gap / COMPRESSED_PERCENT as i64) as i32 });
            }
        }
    }
    origins
}
