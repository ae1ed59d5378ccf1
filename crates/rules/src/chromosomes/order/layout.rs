//! The parts with their contacts, and the scaffolds that they are in at present.

use std::ops::Range;

use thresh_dna::{narrow, narrow_to_bits};

use super::{Part, Seat, Setting};
use crate::chromosomes::Contact;
use crate::chromosomes::decay::{BIT, Decay, Distances, Window};
use crate::chromosomes::pieces::Tip;
use crate::ends::UnitigEnd as End;

/// A part is on the right strand beyond doubt if turning it would lose so many bits.
const SURE_BITS: i64 = 6;
/// A join is weak if it has less than this share of the expected gain.
const WEAK_RATIO: f64 = 0.5;

/// A part, or a block of parts, on one strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Oriented {
    pub number: u32,
    pub is_reversed: bool,
}

/// Turns a run of parts to its other strand.
pub(super) fn reverse(run: &mut [Oriented]) {
    run.reverse();
    run.iter_mut().for_each(|it| it.is_reversed ^= true);
}

/// The bits of a place in a part, and those of the number of a part.
const PLACE_BITS: u32 = 36;
const PART_BITS: u32 = 96 - 2 * PLACE_BITS;

/// A contact as one of its two parts sees it. Places count from the start of each part.
#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
pub(super) struct Link {
    /// The other part, the place there, and the highest bits of the place here.
    far: u64,
    here: u32,
}

impl Link {
    pub fn new(here: u64, other: usize, there: u64) -> Self {
        let [here, there] = [here, there].map(|it| narrow_to_bits(it, PLACE_BITS));
        let far = narrow_to_bits(other, PART_BITS) << PLACE_BITS | there;
        Self { far: far << (PLACE_BITS - 32) | here >> 32, here: here as u32 }
    }

    #[inline]
    pub fn here(self) -> u64 {
        (self.far << 32 | u64::from(self.here)) % (1 << PLACE_BITS)
    }

    #[inline]
    pub fn other(self) -> usize {
        (self.far >> (64 - PART_BITS)) as usize
    }

    #[inline]
    pub fn there(self) -> u64 {
        self.far << PART_BITS >> (64 - PLACE_BITS)
    }
}

/// Where a part lies at present.
#[derive(Clone, Copy, Default)]
pub(super) struct Spot {
    pub scaffold: u32,
    /// The number of parts before it.
    pub rank: u32,
    /// The place of its first end, and 1 or -1 for the direction in which it runs from there.
    pub origin: i64,
    pub sign: i64,
}

impl Spot {
    #[inline]
    pub fn at(&self, within: u64) -> i64 {
        self.origin + self.sign * within as i64
    }
}

pub(super) struct Scaffold {
    pub parts: Vec<Oriented>,
    /// The place at which each part begins, and then the length of all.
    pub starts: Vec<i64>,
}

impl Scaffold {
    pub fn len(&self) -> i64 {
        self.starts[self.parts.len()]
    }
}

pub(super) struct Layout<'a> {
    pub setting: Setting<'a>,
    lens: Vec<i64>,
    tips: Vec<[Tip; 2]>,
    /// The links of all parts, and where those of each begin.
    links: Vec<Link>,
    first_links: Vec<usize>,
    pub scaffolds: Vec<Scaffold>,
    pub spots: Vec<Spot>,
    /// How often the scaffolds have been divided into blocks.
    pub divisions: u64,
    /// No block of this length is moved or turned.
    pub longest_movable: i64,
}

impl<'a> Layout<'a> {
    /// Each part is a scaffold of its own.
    pub fn new(parts: &[Part], mut contacts: Vec<Contact>, setting: Setting<'a>) -> Self {
        let mut first_links = vec![0; parts.len() + 1];
        for end in contacts.as_flattened_mut() {
            let part = parts.partition_point(|part| part.places.end <= *end);
            *end = narrow_to_bits(part, PART_BITS) << PLACE_BITS
                | narrow_to_bits(*end - parts[part].places.start, PLACE_BITS);
            first_links[part] += 1;
        }
        (1..=parts.len()).for_each(|part| first_links[part] += first_links[part - 1]);
        // All that is computed from the links of a part is a sum of integers, so their order is free.
        let mut links = vec![Link::default(); 2 * contacts.len()];
        for [here, there] in contacts.into_iter().flat_map(|[one, other]| [[one, other], [other, one]]) {
            let [(own, here), (other, there)] =
                [here, there].map(|it| ((it >> PLACE_BITS) as usize, it % (1 << PLACE_BITS)));
            first_links[own] -= 1;
            links[first_links[own]] = Link::new(here, other, there);
        }
        let lens = parts.iter().map(|part| (part.places.end - part.places.start) as i64).collect();
        let tips = parts.iter().map(|part| part.tips).collect();
        let (scaffolds, spots) = (Vec::new(), vec![Spot::default(); parts.len()]);
        let mut layout =
            Self { setting, lens, tips, links, first_links, scaffolds, spots, divisions: 0, longest_movable: i64::MAX };
        layout.settle((0..narrow(parts.len())).map(|number| vec![Oriented { number, is_reversed: false }]));
        layout
    }

    /// Replaces the scaffolds.
    pub fn settle(&mut self, runs: impl IntoIterator<Item = Vec<Oriented>>) {
        self.scaffolds.clear();
        for parts in runs.into_iter().filter(|run| !run.is_empty()) {
            let (scaffold, mut starts) = (self.scaffolds.len() as u32, Vec::with_capacity(parts.len() + 1));
            starts.push(0);
            for (rank, part) in parts.iter().enumerate() {
                let (start, end) = (starts[rank], starts[rank] + self.lens[part.number as usize]);
                let (origin, sign) = if part.is_reversed { (end - 1, -1) } else { (start, 1) };
                self.spots[part.number as usize] = Spot { scaffold, rank: rank as u32, origin, sign };
                starts.push(end);
            }
            self.scaffolds.push(Scaffold { parts, starts });
        }
    }

    /// The contacts of a part, each as its place in this part's scaffold, the other part's spot, and its place in that scaffold.
    #[inline]
    pub fn contacts_of(&self, part: Oriented) -> impl Iterator<Item = (i64, &Spot, i64)> {
        let own = self.spots[part.number as usize];
        self.links_of(part).iter().map(move |link| {
            let other = &self.spots[link.other()];
            (own.at(link.here()), other, other.at(link.there()))
        })
    }

    /// The same for a stretch of a scaffold.
    pub fn contacts_within(&self, number: usize, places: Range<i64>) -> impl Iterator<Item = (i64, &Spot, i64)> {
        let parts = self.parts_within(number, &places).iter();
        parts.flat_map(|&part| self.contacts_of(part)).filter(move |it| places.contains(&it.0))
    }

    /// The scaffold and the place that the far end of each of those has by other spots.
    pub fn far_ends(&self, number: usize, places: Range<i64>, spots: &[Spot]) -> impl Iterator<Item = (usize, i64)> {
        let parts = self.parts_within(number, &places).iter();
        let links = parts.flat_map(|&part| self.links_of(part).iter().map(move |link| (part.number as usize, link)));
        links.filter(move |(part, link)| places.contains(&self.spots[*part].at(link.here()))).map(|(_, link)| {
            let other = spots[link.other()];
            (other.scaffold as usize, other.at(link.there()))
        })
    }

    /// The number of the part that has a place of a scaffold.
    pub fn part_at(&self, number: usize, place: i64) -> usize {
        self.parts_within(number, &(place..place + 1))[0].number as usize
    }

    fn parts_within(&self, number: usize, places: &Range<i64>) -> &[Oriented] {
        let Scaffold { parts, starts } = &self.scaffolds[number];
        let first = starts[1..].partition_point(|&end| end <= places.start);
        &parts[first..starts[..parts.len()].partition_point(|&start| start < places.end)]
    }

    #[inline]
    fn links_of(&self, part: Oriented) -> &[Link] {
        &self.links[self.first_links[part.number as usize]..self.first_links[part.number as usize + 1]]
    }

    /// That of the part at one end of a scaffold.
    pub fn tip(&self, end: End) -> Tip {
        let parts = &self.scaffolds[end.unitig() as usize].parts;
        self.tips_of(parts[if end.is_last() { parts.len() - 1 } else { 0 }])[end.side()]
    }

    /// Those of a part, in the direction of its scaffold.
    pub fn tips_of(&self, part: Oriented) -> [Tip; 2] {
        [part.is_reversed, !part.is_reversed].map(|is_last| self.tips[part.number as usize][usize::from(is_last)])
    }

    pub fn has_most_of_genome(&self) -> bool {
        2 * self.lens.iter().sum::<i64>() as u64 > self.setting.depth.ends
    }

    /// The length of the scaffold in which the middle of all lies, if they are sorted by length.
    pub fn n50(&self) -> i64 {
        let mut lens = Vec::from_iter(self.scaffolds.iter().map(Scaffold::len));
        lens.sort_unstable();
        let mut left = lens.iter().sum::<i64>() / 2;
        let middle = lens.into_iter().find(|len| {
            left -= len;
            left < 0
        });
        middle.unwrap_or(0)
    }

    /// Measures the decay within the parts and between those of one scaffold.
    pub fn decay(&self) -> Decay {
        let mut between = Distances::default();
        for (number, scaffold) in (0..).zip(&self.scaffolds).filter(|it| it.1.parts.len() > 1) {
            between.add_area(scaffold.len() as u64, 1);
            for &part in &scaffold.parts {
                between.add_area(self.lens[part.number as usize] as u64, -1);
                let inner =
                    self.contacts_of(part).filter(|&(here, other, there)| other.scaffold == number && here < there);
                inner.for_each(|(here, _, there)| between.add_contact((there - here) as u64));
            }
        }
        let (len, Setting { depth, inner, sampled, .. }) = (self.lens.iter().sum::<i64>() as u64, self.setting);
        let share = len as f64 / depth.ends as f64;
        Decay::new([(inner, [share * sampled, share]), (&between, [1.0; 2])], len, self.nearest())
    }

    /// The gain of the contacts that span the start of each part of a scaffold.
    pub fn strengths(&self, number: usize, window: Window) -> Vec<i64> {
        let parts = &self.scaffolds[number].parts;
        let mut strengths = vec![0; parts.len() + 1];
        for (rank, &part) in parts.iter().enumerate().take(parts.len() - 1) {
            for (here, other, there) in self.contacts_of(part) {
                if other.scaffold as usize == number && here < there {
                    let gain = window.gain(there - here);
                    strengths[rank + 1] += gain;
                    strengths[other.rank as usize + 1] -= gain;
                }
            }
        }
        (1..parts.len()).for_each(|rank| strengths[rank] += strengths[rank - 1]);
        strengths[parts.len()] = 0;
        strengths
    }

    pub fn seats(&self, window: Window, decay: &Decay) -> Vec<Seat> {
        let mut seats = vec![Seat::default(); self.spots.len()];
        for (number, scaffold @ Scaffold { parts, starts }) in self.scaffolds.iter().enumerate() {
            let strengths = self.strengths(number, window);
            let is_weak = |rank: usize| {
                let expected = self.expected(decay, [starts[rank], scaffold.len() - starts[rank]], window);
                (strengths[rank] as f64) < WEAK_RATIO * expected.gain
            };
            for (rank, &part) in parts.iter().enumerate() {
                let inner = self.contacts_of(part).filter(|it| it.1.scaffold as usize == number);
                let mirrored = |here: i64| starts[rank] + starts[rank + 1] - 1 - here;
                let loss = |(here, _, there): (i64, _, i64)| {
                    window.gain((here - there).abs()) - window.gain((mirrored(here) - there).abs())
                };
                seats[part.number as usize] = Seat {
                    scaffold: number as u64,
                    offset: starts[rank] as u64,
                    is_reversed: part.is_reversed,
                    is_strand_doubtful: parts.len() > 1 && inner.map(loss).sum::<i64>() < SURE_BITS * BIT,
                    weak_joins: if part.is_reversed { [rank + 1, rank] } else { [rank, rank + 1] }.map(is_weak),
                };
            }
        }
        seats
    }
}
