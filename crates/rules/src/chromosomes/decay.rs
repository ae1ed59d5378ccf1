//! How contacts fall off with distance, and what a contact at some distance says for an order.

use serde::{Deserialize, Serialize};

/// Distances are tallied in classes, two for each doubling.
const CLASSES: usize = 80;
/// A class with fewer contacts is not measured, unless it has half of those of the fullest, as in a genome of a few pixels.
const LEAST_CONTACTS: u64 = 50;
/// One bit of a [gain](Window::gain).
pub(super) const BIT: i64 = 1 << 12;

fn class_of(distance: u64) -> usize {
    let doublings = (distance | 2).ilog2();
    (2 * doublings as usize - 2 + (distance >> (doublings - 1)) as usize).min(CLASSES - 1)
}

/// The least distance in a class.
fn start_of(class: usize) -> u64 {
    if class < 2 { class as u64 } else { (2 + class as u64 % 2) << (class / 2 - 1) }
}

/// The contacts within some sequences, and the pairs of places there, by their stretched distance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Distances {
    contacts: Vec<u64>,
    /// Twice the number of pairs.
    areas: Vec<i128>,
}

impl Default for Distances {
    fn default() -> Self {
        Self { contacts: vec![0; CLASSES], areas: vec![0; CLASSES] }
    }
}

impl Distances {
    /// Adds a contact between two places of one sequence.
    #[inline]
    pub fn add_contact(&mut self, distance: u64) {
        self.contacts[class_of(distance)] += 1;
    }

    /// Adds the pairs of places in a sequence.
    pub fn add_sequence(&mut self, len: u64) {
        self.add_area(len, 1);
    }

    pub(super) fn add_area(&mut self, len: u64, sign: i128) {
        let beyond = |class| i128::from(len.saturating_sub(start_of(class))).pow(2);
        (0..=class_of(len)).for_each(|class| self.areas[class] += sign * (beyond(class) - beyond(class + 1)));
    }

    /// The same contacts, for longer sequences that hold the present ones and have yet to be added.
    pub fn without_sequences(&self) -> Self {
        Self { contacts: self.contacts.clone(), ..Self::default() }
    }

    /// Adds up those of two sets of sequences.
    pub fn merge(mut self, other: Self) -> Self {
        self.contacts.iter_mut().zip(other.contacts).for_each(|(own, more)| *own += more);
        self.areas.iter_mut().zip(other.areas).for_each(|(own, more)| *own += more);
        self
    }
}

/// The contacts that are expected for a pair of places, in each class of distance.
pub(super) struct Decay(Vec<f64>);

impl Decay {
    /// Takes tallies for sequences of `len` in all, each with the factors by which its contacts and its areas count. Beyond what
    /// they show, contacts are taken to fall in inverse proportion to the distance. They never rise with it.
    pub fn new(tallies: [(&Distances, [f64; 2]); 2], len: u64, nearest: u64) -> Self {
        let seen = |class: usize| tallies.iter().map(|it| it.0.contacts[class]).sum::<u64>();
        let least = (0..CLASSES).map(seen).max().unwrap_or(0).div_ceil(2).clamp(1, LEAST_CONTACTS);
        let mut rates = vec![None; CLASSES];
        for (class, rate) in rates.iter_mut().enumerate().skip(class_of(nearest) + 1) {
            let [mut contacts, mut area] = [0.0; 2];
            for (tally, [per_contact, per_area]) in tallies {
                contacts += per_contact * tally.contacts[class] as f64;
                area += per_area * tally.areas[class] as f64 / 2.0;
            }
            let width = (start_of(class + 1) - start_of(class)) as f64;
            *rate = (seen(class) >= least && area > 0.1 * len as f64 * width).then(|| contacts / area);
        }
        let first = rates.iter().position(Option::is_some).unwrap_or(CLASSES);
        let mut last = rates.get(first).copied().flatten().unwrap_or(0.0);
        let filled = rates.iter().enumerate().map(|(class, rate)| {
            last = if class < first { last } else { rate.unwrap_or(last / std::f64::consts::SQRT_2).min(last) };
            last
        });
        Self(filled.collect())
    }

    pub fn at(&self, distance: i64) -> f64 {
        self.0[class_of(distance as u64)]
    }

    /// All contacts between two sequences of these lengths, if they are joined.
    pub fn contacts_across(&self, lens: [i64; 2]) -> f64 {
        pairs_across(lens, lens[0] + lens[1]).map(|(class, _, pairs)| self.0[class] * pairs).sum()
    }

    /// Those of them within a distance, if both are longer.
    pub fn contacts_within(&self, distance: i64) -> f64 {
        pairs_across([distance; 2], distance).map(|(class, _, pairs)| self.0[class] * pairs).sum()
    }

    /// The gain of a true join between sequences of these lengths, and that of contacts at a rate of one.
    pub fn across(&self, lens: [i64; 2], window: Window) -> [f64; 2] {
        pairs_across(lens, window.width).fold([0.0; 2], |sums, (class, middle, pairs)| {
            let gain = pairs * window.gain(middle) as f64;
            [sums[0] + self.0[class] * gain, sums[1] + gain]
        })
    }
}

/// Each class of distances up to the farthest, with its middle and its pairs of places across a join.
fn pairs_across(lens: [i64; 2], farthest: i64) -> impl Iterator<Item = (usize, i64, f64)> {
    let both = lens[0] + lens[1];
    let farthest = farthest.min(both);
    (0..=class_of(farthest as u64)).map(move |class| {
        let (low, high) = (start_of(class) as i64, farthest.min(start_of(class + 1) as i64));
        let middle = (low + high) / 2;
        (class, middle, (high - low) as f64 * middle.min(lens[0]).min(lens[1]).min(both - middle) as f64)
    })
}

/// The distances within which contacts count.
#[derive(Clone, Copy)]
pub(super) struct Window {
    pub width: i64,
    /// Contacts grow hardly more frequent below this distance.
    nearest: i64,
    logarithm: i64,
}

impl Window {
    pub fn new(width: i64, nearest: i64) -> Self {
        Self { width, nearest, logarithm: logarithm(width + nearest) }
    }

    /// The logarithm of how much likelier a contact is at this distance than at the window's width or beyond.
    #[inline]
    pub fn gain(self, distance: i64) -> i64 {
        (self.logarithm - logarithm(distance + self.nearest)).max(0)
    }
}

/// To base two, plus a constant, and straight between the powers of two. It is exactly the same on any machine.
#[inline]
fn logarithm(number: i64) -> i64 {
    (i64::from((number as f32).to_bits()) * BIT) >> (f32::MANTISSA_DIGITS - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_classes_follow_one_another() {
        for class in 0..CLASSES {
            assert_eq!([class_of(start_of(class)), class_of(start_of(class + 1) - 1)], [class; 2]);
        }
    }

    #[test]
    fn halving_a_distance_gains_a_bit() {
        let window = Window::new(4096, 0);
        assert_eq!([8192, 4096, 2048, 256].map(|distance| window.gain(distance)), [0, 0, BIT, 4 * BIT]);
    }
}
