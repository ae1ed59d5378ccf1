//! A genome that is computed where it is read.
//!
//! A chromosome is a row of equal *tiles*, each of whole 32-base words. A tile begins with the ancestor's unique
//! sequence and ends with one repeat: a window of a transposon family, or an array of a satellite monomer. A word is
//! a hash of its place in the ancestor or the family, with substitutions that are a hash of its place in the copy.
//!
//! ```text
//! chr1  |ancestor--|family 7 >>>>>>>>>>>>>|ancestor------|<<<<<<<<< family 0|
//! chr2  |ancestor--|satellite 2 ::::::::::|ancestor------|family 31 >>>>>>>>|
//! ```
//!
//! A few families have most of the copies. If that skew ran over all families, the largest would outgrow its supply of
//! distinct variants, and statistics per megabase would drift with size. So families come in *pools*, one for each
//! 100 Mb, and the skew is within a pool. The copies of every pool are spread over the whole genome.

use std::io::{self, Write};
use std::ops::Range;

use thresh_dna::{Kmer, reverse_complement_word, spell_word};

use crate::Recipe;
use crate::chance::{Binomial, Dice};

const WORD_BASES: u64 = 32;
const POOL_BASES: u64 = 100_000_000;
const SATELLITE_AGE: f64 = 0.003;

/// Chromosomes of equal length, with random access.
pub struct Genome {
    recipe: Recipe,
    tile_words: u64,
    pools: u64,
    families_per_pool: u64,
    /// For each satellite, one period of its array, in words.
    arrays: Vec<Vec<u64>>,
    motif: u64,
    drift: Binomial,
    ancestor: Dice,
    families: Dice,
    tiles: Dice,
    chromosomes: Dice,
}

/// One tile of one chromosome.
struct Tile {
    /// Words of unique sequence, before the repeat.
    unique_words: u64,
    repeat: Repeat,
    /// Whether the repeat was in the ancestor, and so has drifted with the chromosome.
    inherited: bool,
}

/// One copy of a transposon, or one array of a satellite.
struct Repeat {
    is_satellite: bool,
    family: u64,
    /// The word of the family at which the copy begins.
    first_word: u64,
    reversed: bool,
    age: f64,
    substitutions: Binomial,
    dice: Dice,
}

impl Genome {
    pub(crate) fn new(recipe: &Recipe) -> Self {
        let pools = ((recipe.genome_size + POOL_BASES / 2) / POOL_BASES).max(1);
        let families_per_pool = ((recipe.genome_size / pools) as f64 / 1e6 * recipe.families_per_mb) as u64;
        let satellites = Dice::new(recipe.seed, "satellites");
        Self {
            recipe: recipe.clone(),
            // Tiles shrink for the tiny genomes of tests, so that those have repeats too.
            tile_words: (recipe.genome_size / recipe.ploidy / WORD_BASES / 16).clamp(16, 256),
            pools,
            families_per_pool: families_per_pool.max(4),
            arrays: (0..recipe.satellite_families).map(|family| satellite_array(family, satellites)).collect(),
            motif: Kmer::<1>::from_letters(recipe.motif.as_bytes()).expect("the recipe was checked").0[0],
            drift: Binomial::new(WORD_BASES as usize, recipe.divergence / 2.0),
            ancestor: Dice::new(recipe.seed, "ancestor"),
            families: Dice::new(recipe.seed, "families"),
            tiles: Dice::new(recipe.seed, "tiles"),
            chromosomes: Dice::new(recipe.seed, "chromosomes"),
        }
    }

    /// The number of chromosomes.
    pub fn ploidy(&self) -> u64 {
        self.recipe.ploidy
    }

    /// The length of each.
    pub fn chromosome_len(&self) -> u64 {
        self.recipe.genome_size / self.recipe.ploidy
    }

    /// The whole genome, in memory.
    pub fn chromosomes(&self) -> Vec<Vec<u8>> {
        (0..self.ploidy()).map(|chromosome| self.letters(chromosome, 0..self.chromosome_len())).collect()
    }

    /// A stretch of a chromosome.
    pub fn letters(&self, chromosome: u64, range: Range<u64>) -> Vec<u8> {
        self.spell(chromosome, range, &mut Vec::new()).to_vec()
    }

    /// A stretch of a chromosome, in a buffer that is reused.
    pub(crate) fn spell<'a>(&self, chromosome: u64, range: Range<u64>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
        buffer.clear();
        let own = self.chromosomes.child(chromosome);
        let words = range.start / WORD_BASES..range.end.div_ceil(WORD_BASES);
        for number in words.start / self.tile_words..words.end.div_ceil(self.tile_words) {
            let (tile, first) = (self.tile(chromosome, number), number * self.tile_words);
            for at in words.start.max(first)..words.end.min(first + self.tile_words) {
                let word = self.word(&tile, at, at - first, own.child(at));
                buffer.extend_from_slice(spell_word(word).as_flattened());
            }
        }
        &buffer[(range.start % WORD_BASES) as usize..][..(range.end - range.start) as usize]
    }

    /// The first `len` letters of each satellite's perfect array.
    pub(crate) fn satellites(&self, len: usize) -> impl Iterator<Item = Vec<u8>> {
        let letters = |&word| Kmer([word]).letters(WORD_BASES as usize);
        self.arrays.iter().map(move |array| array.iter().cycle().flat_map(letters).take(len).collect())
    }

    /// Writes every repeat as BED. The score is the substitutions per thousand bases since the copy was made.
    pub(crate) fn write_repeats(&self, out: &mut impl Write) -> io::Result<()> {
        let tile_bases = self.tile_words * WORD_BASES;
        for chromosome in 0..self.ploidy() {
            for number in 0..self.chromosome_len().div_ceil(tile_bases) {
                let Tile { unique_words, repeat, .. } = self.tile(chromosome, number);
                let start = number * tile_bases + unique_words * WORD_BASES;
                let end = self.chromosome_len().min((number + 1) * tile_bases);
                let kind = if repeat.is_satellite { "satellite" } else { "transposon" };
                let (family, score) = (repeat.family, (repeat.age * 1e3).round());
                let strand = if repeat.reversed { '-' } else { '+' };
                if start < end {
                    writeln!(out, "chr{}\t{start}\t{end}\t{kind}_{family}\t{score}\t{strand}", chromosome + 1)?;
                }
            }
        }
        Ok(())
    }

    fn tile(&self, chromosome: u64, number: u64) -> Tile {
        let mut shared = self.tiles.child(number);
        let mut own = shared.child(chromosome);
        let repeat_share = self.recipe.transposons + self.recipe.satellites;
        let leeway = 0.7 * repeat_share.min(1.0 - repeat_share);
        let share = repeat_share + leeway * (2.0 * shared.unit() - 1.0);
        let repeat_words = (share * self.tile_words as f64 + shared.unit()) as u64;
        let inherited = !own.chance(self.recipe.private_repeats);
        let repeat = self.repeat(repeat_words, if inherited { shared } else { own });
        Tile { unique_words: self.tile_words - repeat_words, repeat, inherited }
    }

    fn repeat(&self, words: u64, mut dice: Dice) -> Repeat {
        let Recipe { transposons, satellites, satellite_families, transposon_age, .. } = self.recipe;
        let is_satellite = dice.unit() * (transposons + satellites) < satellites;
        let (family, age) = if is_satellite {
            (dice.below(satellite_families), SATELLITE_AGE)
        } else {
            let (rarity, oldness) = (dice.unit(), dice.unit());
            let in_pool = (rarity * rarity * rarity * self.families_per_pool as f64) as u64;
            (in_pool * self.pools + dice.below(self.pools), transposon_age * (0.04 + 0.96 * oldness * oldness))
        };
        let (first_word, reversed) = (dice.below(self.tile_words - words + 1), dice.chance(0.5));
        let substitutions = Binomial::new(WORD_BASES as usize, age);
        Repeat { is_satellite, family, first_word, reversed, age, substitutions, dice }
    }

    /// Word `at` of a chromosome, which is word `in_tile` of `tile`. No other word has the dice `own`.
    #[inline]
    fn word(&self, tile: &Tile, at: u64, in_tile: u64, mut own: Dice) -> u64 {
        let word = match in_tile.checked_sub(tile.unique_words) {
            None => substitute(self.ancestor.child(at).word(), &self.drift, &mut own),
            Some(in_repeat) => {
                let word = self.repeat_word(&tile.repeat, in_repeat, self.tile_words - tile.unique_words);
                if tile.inherited { substitute(word, &self.drift, &mut own) } else { word }
            }
        };
        if self.recipe.motif_rate > 0.0 && own.chance(self.recipe.motif_rate) {
            word & !(u64::MAX >> (64 - 2 * self.recipe.motif.len())) | self.motif
        } else {
            word
        }
    }

    #[inline]
    fn repeat_word(&self, repeat: &Repeat, at: u64, words: u64) -> u64 {
        let in_family = repeat.first_word + if repeat.reversed { words - 1 - at } else { at };
        let word = if repeat.is_satellite {
            let array = &self.arrays[repeat.family as usize];
            array[in_family as usize % array.len()]
        } else {
            self.families.child(repeat.family).child(in_family).word()
        };
        let word = substitute(word, &repeat.substitutions, &mut repeat.dice.child(at));
        if repeat.reversed { reverse_complement_word(word) } else { word }
    }
}

#[inline]
fn substitute(word: u64, substitutions: &Binomial, dice: &mut Dice) -> u64 {
    (0..substitutions.draw(dice)).fold(word, |word, _| {
        let choice = dice.below(3 * WORD_BASES);
        word ^ (1 + choice / WORD_BASES) << (choice % WORD_BASES * 2)
    })
}

/// Thirty-two copies of a monomer, which fill whole words. The first satellite is wheat's GAA, whatever the seed.
fn satellite_array(family: u64, satellites: Dice) -> Vec<u64> {
    let mut dice = satellites.child(family);
    let monomer: Vec<u64> = match family {
        0 => vec![2, 0, 0],
        _ => (0..[120, 340, 500][(family as usize - 1) % 3]).map(|_| dice.below(4)).collect(),
    };
    let bases = monomer.repeat(WORD_BASES as usize);
    bases.chunks(WORD_BASES as usize).map(|bases| bases.iter().rfold(0, |word, base| word << 2 | base)).collect()
}
