//! Orders and orients a bounded number of *parts* by their contacts, in one thread's memory. Parts are the pieces of a region,
//! or the scaffolds that all regions have made.
//!
//! The best order is the one in which the contacts have the greatest [gain](Window::gain). It is approached in rounds, within
//! a window that grows for as long as contacts at its width stand well above chance. Each round does three things.
//!
//! 1. It cuts the weak joins, and joins the ends that prefer each other (`joins`).
//! 2. It moves blocks of all sizes, down to single parts, to where their contacts point (`moves`).
//! 3. It reverses and swaps neighbouring blocks (`turns`).
//!
//! The number of chromosomes is not needed: a join is made only if it has a fair share of the contacts of a true one, on
//! top of what the ends of two chromosomes may have (`ends`). All weak joins between long stretches are then reviewed.
//!
//! An end that has a telomere is joined only by more contacts than two telomeres have, and a contig whose cut was [doubted](Tip::Doubted) is made whole unless a side has a better partner.
//!
//! That gives a draft of the chromosomes, by which each weak join is judged once more (`audit`), and so is each whose `flanks` hardly touch.
//! Last, the parts with few contacts are given to the chromosomes that those favour (`short`).

mod audit;
mod background;
mod draft;
mod ends;
mod flanks;
mod joins;
mod layout;
mod moves;
mod short;
mod territories;
mod turns;
mod wings;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::audit::Audit;
use self::layout::Layout;
use super::Contact;
use super::decay::{Decay, Distances, Window};
use super::pieces::{Depth, Tip};
use crate::ends::UnitigEnd as End;

/// About the most memory that [`order`] takes for each contact.
pub const BYTES_PER_CONTACT: usize = 80;
/// The same for each part.
pub const BYTES_PER_PART: usize = 400;

/// Contacts grow hardly more frequent below so many bases.
const NEAREST_BASES: u64 = 1500;
/// About a hundred contacts span a true join within a window of so many ends.
const FIRST_WINDOW_ENDS: f64 = 3000.0;
/// That of the joins has at least the ends of so many bases, or a deeper library would reach over fewer gaps.
const FIRST_WINDOW_BASES: u64 = 220_000;
/// Short parts are given to chromosomes in a window that is so many times as wide as the last.
const SHORT_WINDOWS: i64 = 6;
/// The window grows no further once it is so many times as wide, and so many rounds are then left.
const MOST_GROWTH: i64 = 8;
const LAST_ROUNDS: usize = 3;
/// Blocks move in a window of at most one part in so many of a typical scaffold, or the two arms of a short chromosome would mingle.
const SCAFFOLD_PARTS: i64 = 12;
/// A scaffold with fewer ends is not joined to others, but waits to be moved into one.
const LEAST_JOINED_ENDS: f64 = 100.0;
/// A join needs this share of the gain of a true one, on top of so many times what it would have if all contacts were random.
const LEAST_RATIO: f64 = 0.15;
const JOIN_OVER_CHANCE: f64 = 1.3;
/// Contacts at the window's width must be so many times as frequent as by chance. In a wider one, the two arms of a chromosome mingle.
const WINDOW_OVER_CHANCE: f64 = 2.0;

/// Unless contacts are ample, no join and no move rests on fewer. Two telomeres of real yeast have up to ten.
const LEAST_OF_FEW_CONTACTS: u32 = 12;

/// What is known of all contacts, of which one problem has some.
#[derive(Clone, Copy)]
pub struct Setting<'a> {
    /// The size of the genome, and the number of its contacts.
    pub depth: Depth,
    /// The distances within all parts of the genome.
    pub inner: &'a Distances,
    /// The share of the contacts between its parts that the problem has been given.
    pub sampled: f64,
    /// Whether only the joins are made, which is much faster.
    pub is_rough: bool,
    /// Is asked now and then. Once it says no, the work ends soon, and its result means nothing.
    pub goes_on: &'a dyn Fn() -> bool,
}

/// What is put in order.
#[derive(Clone, Debug)]
pub struct Part {
    /// The positions that its contacts have.
    pub places: Range<u64>,
    /// Its first, and its last.
    pub tips: [Tip; 2],
}

/// Where a part lies in a scaffold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// The name or the number of the scaffold.
    pub scaffold: u64,
    /// The length of the parts before it.
    pub offset: u64,
    /// Whether the scaffold has its other strand.
    pub is_reversed: bool,
    /// Whether the other strand would explain its contacts nearly as well.
    pub is_strand_doubtful: bool,
    /// Whether few contacts support the join at its first end, and that at its last.
    pub weak_joins: [bool; 2],
}

impl Seat {
    /// The place in the scaffold of one that lies so far into a part of this length.
    #[inline]
    pub fn place_of(self, len: u64, within: u64) -> u64 {
        self.offset + if self.is_reversed { len - 1 - within } else { within }
    }

    /// The seat of a part of this length, once its scaffold of `outer_len` has been given the `outer` seat in another.
    pub fn within(self, len: u64, outer: Self, outer_len: u64) -> Self {
        let around = [self.offset, outer_len - self.offset - len];
        let is_weak = |end: usize| {
            let side = end ^ usize::from(self.is_reversed);
            if around[side] == 0 { outer.weak_joins[side] } else { self.weak_joins[end] }
        };
        Self {
            scaffold: outer.scaffold,
            offset: outer.offset + around[usize::from(outer.is_reversed)],
            is_reversed: self.is_reversed ^ outer.is_reversed,
            is_strand_doubtful: self.is_strand_doubtful || outer.is_strand_doubtful,
            weak_joins: [0, 1].map(is_weak),
        }
    }
}

/// Gives the seat of each part, in scaffolds that are numbered from 0. The parts are ascending, and the order
/// of the contacts changes nothing.
pub fn order(parts: &[Part], contacts: Vec<Contact>, setting: Setting) -> Vec<Seat> {
    let mut layout = Layout::new(parts, contacts, setting);
    let typical = layout.n50();
    let ends_for = |contacts: f64| (contacts / setting.sampled) as i64;
    let narrowest = setting.depth.ends_in(30_000).max(1) as i64;
    let mut width = ends_for(FIRST_WINDOW_ENDS).max(setting.depth.ends_in(FIRST_WINDOW_BASES) as i64);
    width = width.min(8 * typical).max(narrowest);
    let (least, mut decay) = (ends_for(LEAST_JOINED_ENDS).min(typical / 2), layout.decay());
    while width > narrowest && !layout.stands_out(&decay, width) {
        width = width * 2 / 3;
    }
    let (first_width, mut rounds_left) = (width, if setting.is_rough { 1 } else { LAST_ROUNDS });
    let finest = first_width.min(ends_for(FIRST_WINDOW_ENDS).max(narrowest));
    while rounds_left > 0 && (setting.goes_on)() {
        layout.rejoin(width, least);
        decay = layout.decay();
        let longest = layout.n50();
        let widest = width.min(finest.max(longest / SCAFFOLD_PARTS));
        let sizes = std::iter::successors(Some(longest / 2), |size| Some(size / 3));
        for size in sizes.take_while(|&size| size > typical * 3 / 2 && !setting.is_rough && (setting.goes_on)()) {
            let window = layout.window(widest.min(first_width.max(4 * size)));
            layout.move_blocks(size, window, &decay);
            layout.turn_blocks(size, window);
        }
        let window = layout.window(widest.min(4 * first_width));
        layout.move_blocks(0, window, &decay);
        if !setting.is_rough {
            layout.turn_blocks(0, window);
        }
        match layout.stands_out(&decay, 3 * width) && width < (4 * longest).min(MOST_GROWTH * first_width) {
            true => width *= 3,
            false => rounds_left -= 1,
        }
    }
    layout.rejoin(width, least);
    let reviewed = layout.window(width.min(4 * first_width));
    let window = layout.window(reviewed.width.min(finest.max(layout.n50() / SCAFFOLD_PARTS)));
    layout.review(reviewed);
    if !setting.is_rough {
        layout.turn_blocks(0, window);
        layout.audit(window);
        // The gain alone would join the telomeres of long parts again.
        layout.longest_movable = window.width / 2;
        layout.move_blocks(0, window, &decay);
        layout.assign_short_parts(layout.window(SHORT_WINDOWS * width));
        layout.turn_blocks(0, window);
    }
    layout.seats(window, &layout.decay())
}

impl Layout<'_> {
    fn nearest(&self) -> u64 {
        self.setting.depth.ends_in(NEAREST_BASES).max(1)
    }

    fn window(&self, width: i64) -> Window {
        Window::new(width.max(1), self.nearest() as i64)
    }

    /// The rate that contacts would have if all were random.
    fn chance(&self) -> f64 {
        self.setting.sampled / self.setting.depth.ends as f64
    }

    /// The contacts that a join or a move needs, if so many usually do.
    fn least_contacts(&self, usually: u32) -> u32 {
        if self.setting.depth.is_ample() { usually } else { LEAST_OF_FEW_CONTACTS }
    }

    fn stands_out(&self, decay: &Decay, distance: i64) -> bool {
        decay.at(distance) > WINDOW_OVER_CHANCE * self.chance()
    }

    fn expected(&self, decay: &Decay, lens: [i64; 2], window: Window) -> Expected {
        let [gain, at_rate_of_one] = decay.across(lens, window);
        Expected { gain, by_chance: self.chance() * at_rate_of_one }
    }
}

/// The gain of a true join between two sequences, and what they would have by chance.
#[derive(Clone, Copy)]
struct Expected {
    gain: f64,
    by_chance: f64,
}

impl Expected {
    /// The least gain for which a join is usually made.
    fn least(self) -> f64 {
        self.least_over(JOIN_OVER_CHANCE)
    }

    fn least_over(self, times_chance: f64) -> f64 {
        LEAST_RATIO * self.gain + times_chance * self.by_chance
    }
}

/// Which joins a pass may make.
#[derive(Clone, Copy)]
struct Pass<'a> {
    pub window: Window,
    pub decay: &'a Decay,
    /// Shorter scaffolds take no part.
    pub least_len: i64,
    /// The N50 of the scaffolds before their weak joins were cut.
    pub typical_len: i64,
    /// What else is known, once there is a draft of the chromosomes.
    pub audit: Option<&'a Audit>,
}

/// Two ends, and how well their contacts fit a join.
#[derive(Clone, Copy)]
struct Way {
    pub score: f64,
    pub ends: [End; 2],
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_of_more_ends_than_32_bits_hold_are_put_in_order() {
        const PART: u64 = 3 << 31;
        let (mut rng, mut inner, mut contacts) = (fastrand::Rng::with_seed(1), Distances::default(), Vec::new());
        // The first part is the last of the chromosome, and is reversed.
        let position = |place: u64| if place < 2 * PART { place + PART } else { 3 * PART - 1 - place };
        let (depth, drawn) = (Depth { bases: 3 * PART, ends: 3 * PART }, 100_000);
        for _ in 0..drawn {
            let (place, distance) = (rng.u64(..3 * PART), (1e6 * (PART as f64 / 1e6).powf(rng.f64())) as u64);
            if place / PART == (place + distance) / PART {
                inner.add_contact(distance);
            } else if place + distance < 3 * PART {
                contacts.push([place, place + distance].map(position));
            }
        }
        // Each contact that was drawn stands for so many.
        let mut inner = (1..depth.ends / 2 / drawn).fold(inner.clone(), |all, _| all.merge(inner.clone()));
        (0..3).for_each(|_| inner.add_sequence(PART));
        let setting = Setting {
            depth,
            inner: &inner,
            sampled: 2.0 * drawn as f64 / depth.ends as f64,
            is_rough: false,
            goes_on: &|| true,
        };
        let seats = order(
            &[0, 1, 2].map(|it| Part { places: it * PART..(it + 1) * PART, tips: Default::default() }),
            contacts,
            setting,
        );
        let found = Vec::from_iter(seats.iter().map(|it| (it.scaffold, it.offset / PART, it.is_reversed)));
        let expected = [[(0, 2, true), (0, 0, false), (0, 1, false)], [(0, 0, false), (0, 2, true), (0, 1, true)]];
        assert!(expected.iter().any(|it| found == it), "{found:?}");
    }
}
