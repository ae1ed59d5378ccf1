//! The chromosomes of a plant, which consist mostly of LTR retrotransposons that have landed inside each other.
//!
//! A chromosome is a row of tiles of 64 kb, and each tile's history is replayed whenever a part of it is read. The tile
//! starts as a stretch of the ancestor's unique sequence. Transposons, each younger than the last, are then inserted at
//! random places until it is full. An insertion splits whatever it lands in, and duplicates five bases of it.
//!
//! ```text
//! |unique--|LTR>family 3>>>|LTR<<family 0<<LTR|>>>>>LTR|unique-----|LTR>>family 81>>LTR|unique|
//! ```
//!
//! A family is two equal long terminal repeats (LTRs) round an internal region. It has subfamilies, and a copy differs
//! from its subfamily by substitutions and indels in proportion to its age. Of F families, the largest has one copy
//! in every F^(1/3). F grows with the genome, but only up to 4,096, so the largest family has about 700 copies in 20 Mb
//! and about 100,000 in 16 Gb.

use std::io;
use std::ops::Range;

use super::{append_words, random_word};
use crate::Recipe;
use crate::random::{Binomial, Rng};
use crate::repeats::{RepeatCopy, satellite_arrays};
use crate::strand::reverse_complement_in_place;
use crate::words::{SATELLITE_AGE, WORD_BASES, substitute};

const TILE_BASES: u64 = 1 << 16;
const ARRAY_BASES: u64 = 8192;
const TARGET_SITE_BASES: u64 = 5;
const MOST_FAMILIES: f64 = 4096.0;
const SUBFAMILIES: u64 = 16;
/// The young copies of the profile `cereal` belong to this many subfamilies, and are at most this old.
const ACTIVE_SUBFAMILIES: u64 = 2;
const YOUNG_AGE: f64 = 0.002;
/// Substitutions per base between a subfamily and its family.
const SUBFAMILY_AGE: f64 = 0.02;
/// A copy has about one indel for this many substitutions.
const SUBSTITUTIONS_PER_INDEL: f64 = 10.0;
const LONGEST_INDEL: u64 = 15;

/// Computes any stretch of the chromosomes.
pub struct Nucleus {
    recipe: Recipe,
    family_count: f64,
    /// One period of each satellite.
    arrays: Vec<Vec<u64>>,
    subfamily_substitutions: Binomial,
    drift: Binomial,
    ancestor: Rng,
    families: Rng,
    tiles: Rng,
    chromosomes: Rng,
}

/// What a stretch of a chromosome is a copy of.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Origin {
    Ancestor { tile: u64 },
    Satellite { family: u64 },
    Transposon { family: u64, subfamily: u64 },
}

/// One copy of an [`Origin`], with its own mutations.
#[derive(Clone, Copy)]
struct Element {
    origin: Origin,
    reversed: bool,
    /// Substitutions per base since the copy was made.
    age: f64,
    /// Whether all chromosomes have this copy. Each of them has then added substitutions of its own.
    inherited: bool,
    rng: Rng,
}

/// A part of an element that no later insertion has split. Positions count along the element as it lies in the
/// chromosome.
#[derive(Clone, Copy)]
struct Segment {
    element: Element,
    element_len: u64,
    start: u64,
    len: u64,
}

impl Nucleus {
    pub fn new(recipe: &Recipe) -> Self {
        Self {
            recipe: recipe.clone(),
            family_count: (recipe.genome_size as f64 / 1e6 * recipe.families_per_mb).clamp(4.0, MOST_FAMILIES),
            arrays: satellite_arrays(recipe),
            subfamily_substitutions: Binomial::new(WORD_BASES as usize, SUBFAMILY_AGE),
            drift: Binomial::new(WORD_BASES as usize, recipe.divergence / 2.0),
            ancestor: Rng::new(recipe.seed, "ancestor"),
            families: Rng::new(recipe.seed, "families"),
            tiles: Rng::new(recipe.seed, "tiles"),
            chromosomes: Rng::new(recipe.seed, "chromosomes"),
        }
    }

    /// Appends a stretch of a chromosome.
    pub fn append(&self, chromosome: u64, range: Range<u64>, out: &mut Vec<u8>) {
        for tile in range.start / TILE_BASES..range.end.div_ceil(TILE_BASES) {
            let mut position = tile * TILE_BASES;
            for segment in self.tile(chromosome, tile) {
                let (from, to) = (range.start.max(position), range.end.min(position + segment.len));
                if from < to {
                    let start = segment.start + from - position;
                    self.append_element(chromosome, &segment, start..start + to - from, out);
                }
                position += segment.len;
            }
        }
    }

    /// Visits each part of a repeat.
    pub fn visit_repeats(
        &self,
        chromosome: u64,
        len: u64,
        mut visit: impl FnMut(RepeatCopy) -> io::Result<()>,
    ) -> io::Result<()> {
        for tile in 0..len.div_ceil(TILE_BASES) {
            let mut end = tile * TILE_BASES;
            for Segment { mut element, len: segment_len, .. } in self.tile(chromosome, tile) {
                let start = end;
                end = len.min(start + segment_len);
                let name = match element.origin {
                    Origin::Ancestor { .. } => continue,
                    Origin::Satellite { family } => format!("satellite_{family}"),
                    Origin::Transposon { family, .. } => format!("transposon_{family}"),
                };
                let copy = Some(element.rng.word());
                visit(RepeatCopy { name, range: start..end, age: element.age, reversed: element.reversed, copy })?;
            }
        }
        Ok(())
    }

    /// Replays the insertions into one tile. The segments' lengths add up to [`TILE_BASES`].
    fn tile(&self, chromosome: u64, tile: u64) -> Vec<Segment> {
        let Recipe { transposons, satellites, satellite_families, transposon_age, divergence, .. } = self.recipe;
        let mut shared = self.tiles.child(tile);
        let mut own = shared.child(chromosome);
        let repeat_share = transposons + satellites;
        let spread = 0.7 * repeat_share.min(1.0 - repeat_share);
        let mut len = ((1.0 - repeat_share + spread * (2.0 * shared.unit() - 1.0)) * TILE_BASES as f64) as u64;
        let whole = |origin, len, age, inherited, rng: &mut Rng| {
            let reversed = matches!(origin, Origin::Transposon { .. }) && rng.bernoulli(0.5);
            let number = rng.word();
            let element = Element { origin, reversed, age, inherited, rng: rng.child(number) };
            Segment { element, element_len: len, start: 0, len }
        };
        let mut segments = Vec::with_capacity(24);
        segments.push(whole(Origin::Ancestor { tile }, len, divergence / 2.0, false, &mut own));

        let inherited = !own.bernoulli(self.recipe.private_repeats);
        let rng = &mut if inherited { shared } else { own };
        if rng.bernoulli(satellites * (TILE_BASES / ARRAY_BASES) as f64) {
            let (origin, array_len) = (Origin::Satellite { family: rng.below(satellite_families) }, ARRAY_BASES);
            segments.push(whole(origin, array_len.min(TILE_BASES - len), SATELLITE_AGE, inherited, rng));
            len += segments[1].len;
        }
        let room = (TILE_BASES - len) as f64;
        while len < TILE_BASES {
            let rarity = rng.unit();
            let family = (rarity * rarity * rarity * self.family_count) as u64;
            let subfamily = rng.below(SUBFAMILIES);
            let (ltr, internal) = self.family_shape(family);
            // The last copy is cut short to fit, like the many truncated copies in a real genome.
            let copy_len = (2 * ltr + internal).min(TILE_BASES - len);
            let oldness = (TILE_BASES - len - rng.below(copy_len)) as f64 / room;
            let (subfamily, age) = match self.recipe.cereal.map(|cereal| oldness / cereal.young_transposons) {
                Some(among_young @ ..1.0) => {
                    (subfamily % ACTIVE_SUBFAMILIES, YOUNG_AGE * (1.5 * among_young - 0.5).max(0.0))
                }
                _ => (subfamily, transposon_age * (0.04 + 0.96 * oldness * oldness)),
            };
            let copy = whole(Origin::Transposon { family, subfamily }, copy_len, age, inherited, rng);
            let target_site = TARGET_SITE_BASES.min(TILE_BASES - len - copy_len);
            len += insert(&mut segments, rng.below(len), copy, target_site);
        }
        segments
    }

    /// Gives the lengths of a family's LTR and of its internal region, in bases. Both are whole words.
    fn family_shape(&self, family: u64) -> (u64, u64) {
        let mut rng = self.families.child(family);
        ((10 + rng.below(50)) * WORD_BASES, (130 + rng.below(150)) * WORD_BASES)
    }

    /// Appends a stretch of a segment's element.
    ///
    /// The element is made of blocks of equal length, each of which is copied from its origin with a small random
    /// shift. Where the shift changes there is a deletion or a tandem duplication.
    fn append_element(&self, chromosome: u64, of: &Segment, range: Range<u64>, out: &mut Vec<u8>) {
        let Segment { element, element_len, .. } = *of;
        let range = if element.reversed { element_len - range.end..element_len - range.start } else { range };
        let [mut phase, shifts, changes] = [0, 1, 2].map(|purpose| element.rng.child(purpose));
        let drift = self.chromosomes.child(chromosome).child(phase.word());
        let substitutions = Binomial::new(WORD_BASES as usize, element.age);
        let word = |at| {
            let word = substitute(self.origin_word(element.origin, at), &substitutions, &mut changes.child(at));
            if element.inherited { substitute(word, &self.drift, &mut drift.child(at)) } else { word }
        };
        let block_len = (SUBSTITUTIONS_PER_INDEL / element.age).min(1e15) as u64;
        let (phase, first, mut at) = (phase.below(block_len), out.len(), range.start);
        while at < range.end {
            let block = (at + phase) / block_len;
            let end = range.end.min((block + 1) * block_len - phase);
            let shift = shifts.child(block).below(LONGEST_INDEL + 1);
            append_words(at + shift..end + shift, word, out);
            at = end;
        }
        if element.reversed {
            reverse_complement_in_place(&mut out[first..]);
        }
    }

    fn origin_word(&self, origin: Origin, at: u64) -> u64 {
        match origin {
            Origin::Ancestor { tile } => random_word(self.ancestor.child(tile), at),
            Origin::Satellite { family } => {
                let array = &self.arrays[family as usize];
                array[at as usize % array.len()]
            }
            Origin::Transposon { family, subfamily } => {
                // The sequence starts again after the internal region, which makes the second LTR.
                let (ltr, internal) = self.family_shape(family);
                let (at, family) = (at % ((ltr + internal) / WORD_BASES), self.families.child(family));
                let changes = &mut family.child(1 + subfamily).child(at);
                substitute(random_word(family.child(0), at), &self.subfamily_substitutions, changes)
            }
        }
    }
}

/// Inserts `copy` at `position`, and repeats up to `target_site` of the bases before it after it. Gives the growth.
fn insert(segments: &mut Vec<Segment>, mut position: u64, copy: Segment, target_site: u64) -> u64 {
    let mut index = 0;
    while position > segments[index].len {
        position -= segments[index].len;
        index += 1;
    }
    let host = segments[index];
    let resume = position.saturating_sub(target_site);
    let after = Segment { start: host.start + resume, len: host.len - resume, ..host };
    segments.splice(index..=index, [Segment { len: position, ..host }, copy, after]);
    copy.len + position - resume
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::Profile;

    fn nucleus() -> Nucleus {
        Nucleus::new(&Recipe::new(Profile::Plant, 16_000_000_000, 1))
    }

    /// Gives a whole copy of the largest family.
    fn copy(age: f64) -> Vec<u8> {
        let (nucleus, mut letters) = (nucleus(), Vec::new());
        let (ltr, internal) = nucleus.family_shape(0);
        let (origin, len) = (Origin::Transposon { family: 0, subfamily: 0 }, 2 * ltr + internal);
        let element = Element { origin, reversed: false, age, inherited: false, rng: Rng::new(1, "test") };
        nucleus.append_element(0, &Segment { element, element_len: len, start: 0, len }, 0..len, &mut letters);
        letters
    }

    #[test]
    fn a_new_copy_ends_as_it_begins() {
        let (letters, ltr) = (copy(0.0), nucleus().family_shape(0).0 as usize);
        assert!(ltr >= 300 && letters[..ltr] == letters[letters.len() - ltr..]);
        assert_ne!(letters[..ltr], letters[ltr..2 * ltr]);
    }

    #[test]
    fn an_old_copy_has_indels() {
        let (new, old) = (copy(0.0), copy(0.05));
        let places: HashMap<_, _> = new[..4000].windows(16).zip(0i64..).collect();
        let shared = old[..4000].windows(16).zip(0i64..).filter_map(|(kmer, at)| Some(places.get(kmer)? - at));
        let mut offsets: Vec<_> = shared.collect();
        offsets.dedup();
        assert!((15..=22).contains(&offsets.len()), "about 20 indels should shift the alignment: {offsets:?}");
    }

    #[test]
    fn the_largest_family_has_a_hundred_thousand_copies_in_sixteen_gigabases() {
        let (nucleus, tiles) = (nucleus(), 16_000_000_000 / 3 / TILE_BASES);
        let segments = (0..3).flat_map(|chromosome| (0..tiles).map(move |tile| (chromosome, tile)));
        let segments = segments.flat_map(|(chromosome, tile)| nucleus.tile(chromosome, tile));
        let copies =
            segments.filter(|it| it.start == 0 && matches!(it.element.origin, Origin::Transposon { family: 0, .. }));
        let copies = copies.count();
        assert!((70_000..140_000).contains(&copies), "{copies}");
    }
}
