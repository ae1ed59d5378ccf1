//! The fragments of a Hi-C library that was cut with DpnII.
//!
//! Two places that touched in the nucleus are each cut at a GATC, filled in and ligated, so a fragment is the sequence up to one site,
//! GATCGATC, and the sequence from another. Contacts within a chromosome fall with distance, slowly at first and faster beyond a megabase.
//! The chromosomes lie as a cereal's do, folded at the centromere with the telomeres side by side. So places that are equally far from
//! their centromeres touch, both across the fold and between chromosomes. Windows differ in how readily they are cut, and belong to one of two
//! compartments, which avoid each other.

use crate::random::Rng;
use crate::strand::reverse_complement_in_place;
use crate::{Alleles, Genome};

const SITE: &[u8] = b"GATC";
/// A place with no site so near is cut where it is.
const SITE_REACH: u64 = 768;
/// The share of the pairs that repeat an earlier pair's fragment.
pub const DUPLICATES: f64 = 0.12;
/// The shares of the fragments that were not ligated, that join any two places, that join two chromosomes at one height, and that
/// join the two arms of one. The rest join places by their distance.
const UNLIGATED: f64 = 0.15;
const RANDOM: f64 = 0.17;
const LEVEL: f64 = 0.13;
const ACROSS_THE_FOLD: f64 = 0.05;
/// Heights that touch differ by up to this share of an arm.
const HEIGHT_SPREAD: f64 = 0.3;
/// Each doubling of the distance has this many times the contacts of the one before: up to a megabase, and beyond.
const DOUBLINGS: [f64; 2] = [1.05, 0.85];
const LEAST_DISTANCE: u64 = 512;
const VISIBILITY_WINDOW: u64 = 8192;
const COMPARTMENT_WINDOW: u64 = 300_000;
/// The chance that a contact between unlike compartments is kept.
const ACROSS_COMPARTMENTS: f64 = 0.55;

/// A chromosome, and a position in it.
type Place = (u64, u64);

/// Draws fragments.
pub struct Contacts<'a> {
    genome: &'a Genome,
    windows: Rng,
}

impl<'a> Contacts<'a> {
    pub fn new(genome: &'a Genome, seed: u64) -> Self {
        Self { genome, windows: Rng::new(seed, "chromatin") }
    }

    /// Draws a fragment of about `len` bases.
    pub fn fragment(&self, len: u64, rng: &mut Rng) -> Vec<u8> {
        let haplotype = Alleles::Haplotype(rng.below(2));
        if rng.bernoulli(UNLIGATED) {
            let (chromosome, start) = self.genome.any_place(rng);
            let end = self.genome.karyotype.len(chromosome).min(start + len);
            return self.genome.alleles(chromosome, start..end, haplotype);
        }
        let [first, second] = std::iter::repeat_with(|| self.contact(rng)).flatten().next().expect("draws never end");
        let before = rng.below(len + 1);
        let mut letters = self.away_from_site(first, before, haplotype, rng);
        reverse_complement_in_place(&mut letters);
        letters.extend(self.away_from_site(second, len - before, haplotype, rng));
        letters
    }

    /// Draws two places, unless the draw falls off the chromosome or is not seen.
    fn contact(&self, rng: &mut Rng) -> Option<[Place; 2]> {
        let (first, kind) = (self.genome.any_place(rng), rng.unit() * (1.0 - UNLIGATED));
        let second = if kind < RANDOM {
            self.genome.any_place(rng)
        } else if kind < RANDOM + LEVEL {
            self.at_the_height_of(first, self.genome.any_place(rng).0, rng.bernoulli(0.5), rng)?
        } else if kind < RANDOM + LEVEL + ACROSS_THE_FOLD {
            self.at_the_height_of(first, first.0, first.1 < self.centromere(first.0), rng)?
        } else {
            let len = self.genome.karyotype.len(first.0);
            let distance = distance_below(len, rng);
            let position = if rng.bernoulli(0.5) { first.1.checked_sub(distance)? } else { first.1 + distance };
            Some((first.0, position)).filter(|_| position < len)?
        };
        let window =
            |(chromosome, position): Place, len| self.windows.child(chromosome).child(len).child(position / len);
        let visibility = |place| 0.25 + 0.75 * window(place, VISIBILITY_WINDOW).unit();
        let [one, other] = [first, second].map(|place| window(place, COMPARTMENT_WINDOW).bernoulli(0.5));
        let chance = visibility(first) * visibility(second) * if one == other { 1.0 } else { ACROSS_COMPARTMENTS };
        rng.bernoulli(chance).then_some([first, second])
    }

    fn centromere(&self, chromosome: u64) -> u64 {
        ((0.35 + 0.3 * self.windows.child(chromosome).unit()) * self.genome.karyotype.len(chromosome) as f64) as u64
    }

    /// Draws a place on an arm that is about as far along it as `place` is along its own.
    fn at_the_height_of(&self, place: Place, chromosome: u64, is_second_arm: bool, rng: &mut Rng) -> Option<Place> {
        let arm = |chromosome, is_second| {
            let centromere = self.centromere(chromosome) as f64;
            (
                centromere,
                if is_second { self.genome.karyotype.len(chromosome) as f64 - centromere } else { -centromere },
            )
        };
        let (centromere, reach) = arm(place.0, place.1 >= self.centromere(place.0));
        let height = (place.1 as f64 - centromere) / reach + HEIGHT_SPREAD * (rng.unit() - rng.unit());
        let (centromere, reach) = arm(chromosome, is_second_arm);
        (0.0..1.0).contains(&height).then_some((chromosome, (centromere + height * reach) as u64))
    }

    /// Gives up to `len` letters that begin with the first site on either side of a place, and lead back towards it.
    fn away_from_site(&self, (chromosome, position): Place, len: u64, haplotype: Alleles, rng: &mut Rng) -> Vec<u8> {
        let is_reversed = rng.bernoulli(0.5);
        let [left, right] = if is_reversed { [len, SITE_REACH] } else { [SITE_REACH, len] };
        let range = position.saturating_sub(left)..self.genome.karyotype.len(chromosome).min(position + right);
        let mut letters = self.genome.alleles(chromosome, range, haplotype);
        if is_reversed {
            reverse_complement_in_place(&mut letters);
        }
        let at = letters.len().saturating_sub(len as usize);
        let site = letters[..at].windows(SITE.len()).rposition(|letters| letters == SITE);
        letters.drain(..site.unwrap_or(at));
        letters.truncate(len as usize);
        letters
    }
}

/// Draws the distance between two places of a chromosome that touch.
fn distance_below(len: u64, rng: &mut Rng) -> u64 {
    let next = |&(least, weight): &(u64, f64)| {
        (2 * least < len).then(|| (2 * least, weight * DOUBLINGS[usize::from(least >= 1 << 20)]))
    };
    let doublings = std::iter::successors(Some((LEAST_DISTANCE, 1.0)), next);
    let mut left = rng.unit() * doublings.clone().map(|(_, weight)| weight).sum::<f64>();
    let is_drawn = |&(_, weight): &(u64, f64)| {
        left -= weight;
        left < 0.0
    };
    let least = doublings.into_iter().find(is_drawn).map_or(LEAST_DISTANCE, |(least, _)| least);
    // Within a doubling, this density falls by half, and so meets that of the next.
    let draw = rng.unit();
    least + (least as f64 * draw * (2.0 + draw) / 3.0) as u64
}
