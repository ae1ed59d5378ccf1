//! Finds where one draft runs alongside a longer one, as the other haplotype does.
//!
//! Two haplotypes that differ in one base of a thousand share no read, and so are laid out apart. A *marker* is a pair of tokens that
//! the drafts have only a few times. Haplotypes that are 1% apart share a tenth of their markers, and subgenomes that are 2% apart a
//! hundredth. Each *section* of a draft looks for the one place of a longer draft at which it finds most of its markers again.
//!
//! A haplotype has one partner, and a third copy is at least twice as far from it. A section with a nearer one is *tied*, as those of
//! three close subgenomes are.

use std::collections::BTreeSet;

use super::layout::{Draft, positions};
use super::seeds::seed_of;
use super::tokens::is_periodic;
use super::{Token, Vertex, flipped, span};

/// The compressed bases in a section.
pub(super) const SECTION: i32 = 10_000;
/// A pair of tokens that the drafts have more often is no marker.
pub const MOST_COPIES: usize = 4;
/// A section has an allele if it shares one of so many markers with it. Haplotypes may then be about 1.3% apart.
const MARKERS_PER_SHARED: usize = 25;
/// The markers of one allele lie on diagonals that are at most so many compressed bases apart.
const BAND: i64 = 5000;

/// A draft of fewer compressed bases is [short](Share::is_short).
const LONGEST_SCRAP: i64 = 30_000;

/// The part of a member that its draft is spelt from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    /// The position of the draft among all. The longest is the first.
    pub draft: u32,
    /// That of the member in it.
    pub member: u32,
    /// The member.
    pub vertex: Vertex,
    /// The compressed bases of the draft before it.
    pub position: i32,
    /// Its tokens before that part, and after it.
    pub unused: [u16; 2],
    /// Whether the draft is a scrap if it lies wholly within a tandem array. Chance errors make many of those.
    pub is_short: bool,
}

/// A cut in a draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    /// As in [`Share`].
    pub draft: u32,
    /// The compressed bases of the draft before it.
    pub position: i32,
    /// The position of the member that has it.
    pub member: u32,
    /// The tokens of that member before it and after it.
    pub tokens: [u16; 2],
    /// The same in compressed bases.
    pub spans: [u32; 2],
}

/// One place of a pair of tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Marker {
    /// The cut between the two.
    pub site: Site,
    /// Whether the draft has their other strand.
    pub is_reversed: bool,
}

/// A marker of a section, and one of its other places if it has any. The strand of that is relative to the section's.
pub type Sighting = (Site, Option<Marker>);

/// That a section runs alongside a longer draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Allele {
    /// A cut of the section.
    pub own: Site,
    /// The same cut in that draft, and whether that runs the other way.
    pub other: Marker,
    /// The percentage of the section's markers that it has there.
    pub shared_percent: u8,
    /// Whether the section has a third copy that is too near.
    pub is_tied: bool,
}

impl Draft {
    /// The shares of its members, given its position among the drafts. An alternate has none.
    pub fn shares(&self, draft: u32) -> impl Iterator<Item = Share> {
        let members = if self.is_alternate { &[] } else { &self.members[..] };
        let is_short = !self.is_circular && self.span() < LONGEST_SCRAP;
        members.iter().zip(positions(members)).enumerate().map(move |(at, (member, position))| Share {
            draft,
            member: at as u32,
            vertex: member.entry.to,
            position: position as i32,
            unused: [member.entry.before, members[(at + 1) % members.len()].entry.after],
            is_short,
        })
    }
}

impl Share {
    /// The pairs of tokens in it with their keys, given the tokens of the member's first strand. Weak ones are left out,
    /// and so are those of a scrap.
    pub fn markers(self, tokens: &[Token]) -> Vec<(u64, Marker)> {
        if self.is_short && is_periodic(tokens) {
            return Vec::new();
        }
        let tokens = if self.vertex.is_reversed() { flipped(tokens).collect() } else { tokens.to_vec() };
        let ([first, after], len, whole) = (self.unused.map(usize::from), tokens.len(), span(&tokens));
        let mut before = span(&tokens[..first.max(1) - 1]);
        let marker = |cut: usize| {
            before += tokens[cut - 1].span();
            let pair = Some(&tokens[cut - 1..=cut]).filter(|pair| !pair.iter().any(|it| it.is_weak()))?;
            let (tokens, spans, seed) = ([cut as u16, (len - cut) as u16], [before, whole - before], seed_of(pair, 0)?);
            let site =
                Site { draft: self.draft, position: self.position + before as i32, member: self.member, tokens, spans };
            Some((seed.key, Marker { site, is_reversed: seed.at == 1 }))
        };
        (first.max(1)..len - after).filter_map(marker).collect()
    }
}

impl Site {
    /// The draft and the number of its section.
    pub fn section(self) -> (u32, i32) {
        (self.draft, self.position / SECTION)
    }
}

/// What all places of one pair of tokens say to their sections.
pub fn sightings(places: &[Marker]) -> impl Iterator<Item = Sighting> {
    let places = if places.len() <= MOST_COPIES { places } else { &[] };
    places.iter().flat_map(move |own| {
        let others = places.iter().filter(move |it| *it != own);
        let others = others.map(|it| Some(Marker { is_reversed: it.is_reversed != own.is_reversed, ..*it }));
        others.chain((places.len() == 1).then_some(None)).map(|other| (own.site, other))
    })
}

impl Allele {
    /// The allele that all sightings of one section show, if any.
    pub fn of_section(sightings: &[Sighting]) -> Option<Self> {
        let markers = BTreeSet::from_iter(sightings.iter().map(|it| it.0)).len();
        let seen = |&(own, other): &Sighting| Some(Self { own, other: other?, shared_percent: 0, is_tied: false });
        let mut all = Vec::from_iter(sightings.iter().filter_map(seen));
        all.sort_unstable_by_key(|it| (it.course(), it.diagonal(), *it));
        let alongside = |first: usize| {
            let is_near =
                |it: &Self| it.course() == all[first].course() && it.diagonal() - all[first].diagonal() <= BAND;
            &all[first..][..all[first..].partition_point(is_near)]
        };
        let copies = (0..all.len()).map(alongside).filter(|it| it.len() >= markers.div_ceil(MARKERS_PER_SHARED).max(2));
        let best = copies.clone().filter(|it| it[0].other.site.draft < it[0].own.draft).max_by_key(|it| it.len())?;
        let is_third = |it: &&[Self]| {
            it[0].course() != best[0].course() || (it[0].diagonal() - best[0].diagonal()).abs() > 4 * BAND
        };
        // Twice the differences leave the square of the share.
        let is_tied = copies.filter(is_third).any(|third| third.len() * markers > best.len() * best.len());
        Some(Self { shared_percent: (100 * best.len() / markers).min(100) as u8, is_tied, ..best[best.len() / 2] })
    }

    /// The other draft, and whether it runs the other way.
    pub(super) fn course(self) -> (u32, bool) {
        (self.other.site.draft, self.other.is_reversed)
    }

    /// What stays the same along two haplotypes, but for their insertions.
    pub(super) fn diagonal(self) -> i64 {
        let (own, other) = (i64::from(self.own.position), i64::from(self.other.site.position));
        if self.other.is_reversed { other + own } else { other - own }
    }
}
