//! Divides the ordering into problems of a bounded size.
//!
//! A *region* is a set of pieces that one thread puts in [order](super::order), by the contacts among them. The first regions are
//! grown: some pieces get a label, and for a few rounds each piece takes the label that most of its contacts lead to. A region is
//! the pieces of some labels.
//!
//! The longer scaffolds of all regions make the [`Backbone`], which one thread puts in order by a sample of the contacts. That gives the
//! [`Chromosomes`]. The second regions are stretches of those, and after one more vote they have the other pieces too.

use std::collections::BTreeMap;
use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use thresh_dna::mix;

use super::order::{BYTES_PER_CONTACT, Part, Seat, Setting, order};
use super::pieces::{Depth, Piece, Tip};
use super::{Contact, Distances};

/// Labels are passed on so often, before the first regions are fixed.
pub const GROWING_ROUNDS: usize = 5;
/// So many labels make one of those.
const LABELS_PER_REGION: u64 = 8;
/// A piece takes no label for fewer contacts.
const LEAST_VOTES: u64 = 3;
/// A genome has at most so many scaffolds that are longer than one part in so many. The contigs of any others stay unplaced.
pub const MOST_SCAFFOLDS: u64 = 1 << 15;
/// So the scaffold that the pieces of one label make is four times as long as it must be.
const MOST_REGIONS: u64 = MOST_SCAFFOLDS / LABELS_PER_REGION / 4;

/// The sizes of the problems. Tests lower them, so that a small genome has several regions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// A region has about so many ends unless there would be too many, and is ordered by at most about so many contacts.
    pub region_ends: u64,
    /// The backbone is ordered by a sample of all contacts that has at most about so many.
    pub backbone_contacts: u64,
}

impl Bounds {
    /// With 10x of Hi-C, a region is about 60 Mb.
    pub const USUAL: Self = Self { region_ends: 1 << 20, backbone_contacts: 1 << 22 };

    /// About the memory that the largest problem takes, if Hi-C has so many bases.
    pub fn most_bytes(self, hic_bases: u64) -> u64 {
        /// Half of the pairs of a good library give a contact.
        const BASES_PER_CONTACT: u64 = 600;
        (hic_bases / BASES_PER_CONTACT).min(self.backbone_contacts) * BYTES_PER_CONTACT as u64
    }

    /// The number of regions.
    pub fn regions(self, depth: Depth) -> u64 {
        depth.ends.div_ceil(self.region_ends).clamp(1, MOST_REGIONS)
    }

    /// The label with which a piece begins, if it has one.
    pub fn first_label(self, piece: &Piece, depth: Depth) -> Option<u64> {
        let spacing = self.region_ends.max(depth.ends / MOST_REGIONS).div_ceil(LABELS_PER_REGION);
        Some(piece.ends.start.div_ceil(spacing)).filter(|label| label * spacing < piece.ends.end)
    }

    /// The sample of its contacts by which a region is ordered, if it has so many.
    pub fn of_region(self, contacts: u64) -> Sample {
        Sample::of(self.region_ends, contacts)
    }

    /// The sample of all contacts by which the backbone is ordered.
    pub fn of_backbone(self, depth: Depth) -> Sample {
        Sample::of(self.backbone_contacts, depth.ends / 2)
    }
}

/// A share of the contacts, which are chosen by a hash.
#[derive(Clone, Copy)]
pub struct Sample(u64);

impl Sample {
    /// It takes about `wanted` of `all`.
    pub fn of(wanted: u64, all: u64) -> Self {
        Self(u64::try_from((u128::from(wanted) << 64) / u128::from(all.max(1))).unwrap_or(u64::MAX))
    }

    /// Whether it has a contact, whichever end of that comes first.
    #[inline]
    pub fn has(self, [one, other]: Contact) -> bool {
        mix(mix(one.min(other)) ^ one.max(other)) <= self.0
    }

    /// From 0 to 1.
    pub fn share(self) -> f64 {
        self.0 as f64 / u64::MAX as f64
    }
}

/// The labels that the contacts of some pieces lead to.
#[derive(Default)]
pub struct Votes(HashMap<(usize, u64), u64>);

impl Votes {
    /// Counts a contact of the piece with this number.
    #[inline]
    pub fn add(&mut self, piece: usize, label: u64) {
        *self.0.entry((piece, label)).or_default() += 1;
    }

    /// Gives each piece the label with the most votes. Those for its present one count half as much again.
    pub fn settle(self, labels: &mut [Option<u64>]) {
        let mut best = Vec::from_iter(labels.iter().map(|&label| (2 * LEAST_VOTES - 1, 0, label)));
        for ((piece, label), votes) in self.0 {
            let weight = votes * if labels[piece] == Some(label) { 3 } else { 2 };
            best[piece] = best[piece].max((weight, mix(label), Some(label)));
        }
        labels.iter_mut().zip(best).for_each(|(label, best)| *label = best.2);
    }
}

/// A scaffold that a region has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Scaffold {
    /// The least name of its pieces.
    pub name: u64,
    /// Their ends.
    pub weight: u64,
    /// Its first, and its last.
    pub tips: [Tip; 2],
}

/// Puts the ascending pieces of a region in order. Gives the seat of each, and the scaffolds that are long enough for the backbone.
pub fn order_region(pieces: &[Piece], contacts: Vec<Contact>, setting: Setting) -> (Vec<Seat>, Vec<Scaffold>) {
    let mut seats = order(
        &Vec::from_iter(pieces.iter().map(|it| Part { places: it.ends.clone(), tips: it.tips })),
        contacts,
        setting,
    );
    let mut scaffolds = BTreeMap::new();
    for (piece, seat) in pieces.iter().zip(&seats) {
        let scaffold = scaffolds.entry(seat.scaffold).or_insert(Scaffold {
            name: piece.ends.start,
            weight: 0,

            tips: Default::default(),
        });
        scaffold.weight += piece.weight();
    }
    for (piece, seat) in pieces.iter().zip(&mut seats) {
        let scaffold = scaffolds.get_mut(&seat.scaffold).expect("it has just been made");
        for (end, is_outer) in
            [seat.offset == 0, seat.offset + piece.weight() == scaffold.weight].into_iter().enumerate()
        {
            if is_outer {
                scaffold.tips[end] = piece.tips[end ^ usize::from(seat.is_reversed)];
            }
        }
        seat.scaffold = scaffold.name;
    }
    (seats, scaffolds.into_values().filter(|it| it.weight * MOST_SCAFFOLDS >= setting.depth.ends).collect())
}

/// The longer scaffolds of all regions, end to end.
pub struct Backbone {
    scaffolds: Vec<Scaffold>,
    places: Vec<Range<u64>>,
}

/// Where a piece lies in the backbone.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct InBackbone {
    /// The number of its scaffold.
    number: usize,
    /// Its seat, as if the backbone were one scaffold.
    seat: Seat,
}

impl InBackbone {
    /// The place in the backbone of one of the piece's ends.
    #[inline]
    pub fn place_of(self, piece: &Piece, end: u64) -> u64 {
        self.seat.place_of(piece.weight(), end - piece.ends.start)
    }
}

impl Backbone {
    /// Takes the scaffolds in any order.
    pub fn new(mut scaffolds: Vec<Scaffold>) -> Self {
        scaffolds.sort_unstable();
        let places = scaffolds.iter().scan(0, |at, it| Some(std::mem::replace(at, *at + it.weight)..*at)).collect();
        Self { scaffolds, places }
    }

    /// Finds the piece that has this seat in its region.
    pub fn find(&self, seat: Seat) -> Option<InBackbone> {
        let number = self.scaffolds.binary_search_by_key(&seat.scaffold, |it| it.name).ok()?;
        Some(InBackbone { number, seat: Seat { offset: self.places[number].start + seat.offset, ..seat } })
    }

    /// Whether the scaffold of a piece has this place too.
    #[inline]
    pub fn is_beside(&self, piece: InBackbone, place: u64) -> bool {
        self.places[piece.number].contains(&place)
    }

    /// Puts the scaffolds in order, by a sample of the contacts between them. `inner` has all contacts within one.
    pub fn order(
        &self,
        contacts: Vec<Contact>,
        mut inner: Distances,
        (sample, depth): (Sample, Depth),
        goes_on: &dyn Fn() -> bool,
    ) -> Chromosomes {
        self.scaffolds.iter().for_each(|it| inner.add_sequence(it.weight));
        let setting = Setting { depth, inner: &inner, sampled: sample.share(), is_rough: false, goes_on };
        let parts =
            self.places.iter().zip(&self.scaffolds).map(|(places, it)| Part { places: places.clone(), tips: it.tips });
        let seats = order(&Vec::from_iter(parts), contacts, setting);
        let mut starts = vec![0; seats.iter().map(|it| it.scaffold as usize + 2).max().unwrap_or(1)];
        seats.iter().zip(&self.scaffolds).for_each(|(seat, it)| starts[seat.scaffold as usize + 1] += it.weight);
        (1..starts.len()).for_each(|number| starts[number] += starts[number - 1]);
        Chromosomes { seats, starts }
    }
}

/// The scaffolds of a backbone, once they are in order.
#[derive(Serialize, Deserialize)]
pub struct Chromosomes {
    seats: Vec<Seat>,
    /// The ends in all chromosomes before each, and in all together.
    starts: Vec<u64>,
}

impl Chromosomes {
    /// Their number.
    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    /// The seat of a piece in its chromosome, given that in its region.
    pub fn seat(&self, backbone: &Backbone, piece: &Piece, seat: Seat) -> Option<Seat> {
        let number = backbone.find(seat)?.number;
        Some(seat.within(piece.weight(), self.seats[number], backbone.scaffolds[number].weight))
    }

    /// The one of so many equal stretches of all chromosomes in which a piece lies, given its seat in those.
    pub fn region(&self, piece: &Piece, seat: Seat, regions: u64) -> u64 {
        let middle = self.starts[seat.scaffold as usize] + seat.offset + piece.weight() / 2;
        middle / self.starts[self.count()].div_ceil(regions)
    }
}
