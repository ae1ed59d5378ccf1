//! Divides the drafts into tiles, each of which is spelt by itself, and says where each read lies in those.
//!
//! Neighbouring tiles share a member, and meet at the joint by which that one is entered.

use super::layout::{Draft, Member, positions};
use super::overlaps::{Arc, Container};
use super::{Read, Token, Vertex, span};

/// A tile ends with the first member that begins so many compressed bases after its own first.
const TILE_SPAN: i64 = 100_000;

/// A part of a draft.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tile {
    /// The entries of its members.
    pub entries: Vec<Arc>,
    /// Whether it begins its contig, and whether it ends it.
    pub is_terminal: [bool; 2],
}

/// Where a member of a draft lies in a tile that it touches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seat {
    /// The member.
    pub vertex: Vertex,
    /// Its compressed bases.
    pub span: u32,
    /// Those from the start of the tile's first member to its own.
    pub position: i32,
    /// The compressed bases from its start that may lie before what the tile spells, and those up to the end of that.
    pub needed: [i32; 2],
}

/// A read that votes on the bases where a member of a draft lies. It is that member, or is contained in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voter {
    /// Where it lies in the member.
    pub container: Container,
    /// Its compressed bases.
    pub span: u32,
    /// As in its [`Read`].
    pub skipped: u32,
}

/// Where a voter lies in a tile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ballot {
    /// Whether the tile has its other strand.
    pub is_reversed: bool,
    /// About where in the tile the first cut of the uncorrected read lies, in compressed bases.
    pub position: i32,
}

impl Read {
    /// The read as a voter, within a container or by itself.
    pub fn voter(&self, container: Option<Container>) -> Voter {
        let container = container.unwrap_or(Container { vertex: Vertex::new(self.id, false), offset: 0 });
        Voter { container, span: span(&self.tokens), skipped: self.skipped }
    }
}

impl Seat {
    /// Where a voter of this member lies in the tile, unless the tile has no use for it.
    pub fn ballot(self, Voter { container, span, skipped }: Voter) -> Option<Ballot> {
        let (is_reversed, offset, span) = (container.vertex != self.vertex, container.offset as i32, span as i32);
        let start = if is_reversed { self.span as i32 - offset - span } else { offset };
        let first_cut = if is_reversed { start + span + skipped as i32 } else { start - skipped as i32 };
        (start + span > self.needed[0] && start < self.needed[1])
            .then_some(Ballot { is_reversed, position: self.position + first_cut })
    }
}

/// The first and the last member of each tile, from one member to another, given the positions of all.
pub(super) fn ranges(positions: &[i64], [first, last]: [usize; 2]) -> Vec<[usize; 2]> {
    let from =
        |start: usize| [start, (start..last).find(|&at| positions[at] - positions[start] >= TILE_SPAN).unwrap_or(last)];
    std::iter::successors(Some(from(first)), |&[_, end]| (end < last).then(|| from(end))).collect()
}

impl Draft {
    /// Its tiles in order, each with its seats.
    pub fn tiles(&self) -> impl Iterator<Item = (Tile, Vec<Seat>)> + use<> {
        // A circle is laid out three times, so that the middle one has members on both sides.
        let (len, is_linear) = (self.members.len(), !self.is_circular);
        let (members, [first, last]) =
            if is_linear { (self.members.clone(), [0, len - 1]) } else { (self.members.repeat(3), [len, 2 * len]) };
        let positions = positions(&members);
        let longest = members.iter().map(|it| i64::from(it.span)).max().unwrap_or(0);
        ranges(&positions, [first, last]).into_iter().map(move |[start, end]| {
            let is_terminal = [is_linear && start == first, is_linear && end == last];
            // A joint lies within the overlap, which reaches no further than this.
            let reach = if is_terminal[1] { members[end].span } else { members[end].entry.overlap };
            let needed = [positions[start], positions[end] + i64::from(reach)];
            let from = (0..start).rfind(|&at| positions[at] + longest < needed[0]).unwrap_or(0);
            let seat = |at: usize| {
                let (Member { entry, span, .. }, position) = (members[at], positions[at]);
                let (needed, position) =
                    (needed.map(|it| (it - position) as i32), (position - positions[start]) as i32);
                Seat { vertex: entry.to, span, position, needed }
            };
            let seats = (from..members.len()).take_while(|&at| at <= end || positions[at] < needed[1]);
            let seats =
                seats.filter(|&at| at >= start || needed[0] < positions[at] + i64::from(members[at].span)).map(seat);
            let entries = members[start..=end].iter().map(|it| it.entry).collect();
            (Tile { entries, is_terminal }, seats.collect())
        })
    }
}

impl Tile {
    /// Its tokens, given those of each member on its first strand, and the two cuts between which it is spelt.
    pub(super) fn tokens<'a>(&self, tokens_of: impl Fn(super::ReadId) -> &'a [Token]) -> (Vec<Token>, [usize; 2]) {
        let (mut tokens, mut joint) = (Vec::new(), 0);
        let start = if self.is_terminal[0] { 0 } else { usize::from(self.entries[0].before) };
        for (number, Arc { to, after, before, .. }) in self.entries.iter().enumerate() {
            let (own, skipped) = (tokens_of(to.read()), if number == 0 { 0 } else { usize::from(*before) });
            tokens.truncate(tokens.len().saturating_sub((*after).into()).max(start));
            joint = tokens.len().max(start);
            match to.is_reversed() {
                true => tokens.extend(super::flipped(own).skip(skipped)),
                false => tokens.extend(&own[skipped..]),
            }
        }
        let end = if self.is_terminal[1] { tokens.len() } else { joint };
        (tokens, [start, end])
    }
}
