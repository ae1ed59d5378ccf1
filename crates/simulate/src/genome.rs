//! A simulated genome that is never stored: any stretch of it is computed from its position when it is needed.
//!
//! A subgenome is one chromosome, unless the [`Karyotype`] cuts it into several. It is a row of equal *tiles*, each of whole 32-base words. A tile begins with the ancestor's unique
//! sequence and ends with one repeat: a window of a transposon family, or an array of a satellite monomer. A word is
//! a hash of its place in the ancestor or the family, with substitutions that are a hash of its place in the copy.
//!
//! ```text
//! chr1  |ancestor--|family 7 >>>>>>>>>>>>>|ancestor------|<<<<<<<<< family 0|
//! chr2  |ancestor--|satellite 2 ::::::::::|ancestor------|family 31 >>>>>>>>|
//! ```
//!
//! A few transposon families have most of the copies. If the largest family grew with the genome, its copies would
//! come to repeat each other's substitutions, and the number of distinct k-mers per megabase would fall with size. So
//! the families are divided into groups, one for each 100 Mb, and their sizes are skewed only within a group. The
//! copies of every group are spread over the whole genome.
//!
//! The profile `plant` has a layout of its own, two haplotypes and organelles, which are in [`crate::plant`].

use std::io::{self, Write};
use std::ops::Range;

use thresh_dna::{Kmer, reverse_complement_word, spell_word};

use crate::Recipe;
use crate::karyotype::Karyotype;
use crate::plant::nuclear::Nucleus;
use crate::plant::organelles::{self, Organelles};
use crate::plant::patches::Patches;
use crate::plant::variants::{Alleles, Variants};
use crate::random::{Binomial, Rng};
use crate::repeats::{RepeatCopy, satellite_arrays};
use crate::score::INDELS_TAG;
use crate::words::{SATELLITE_AGE, WORD_BASES, substitute};

const GROUP_BASES: u64 = 100_000_000;

/// A set of chromosomes, and perhaps organelles, any part of which can be read at the same cost.
pub struct Genome {
    recipe: Recipe,
    tile_words: u64,
    groups: u64,
    families_per_group: u64,
    /// One period of each satellite's tandem array, packed into words.
    arrays: Vec<Vec<u64>>,
    motif: u64,
    /// The number of substitutions in a word since the chromosomes descended from their ancestor.
    drift: Binomial,
    ancestor: Rng,
    families: Rng,
    tiles: Rng,
    chromosomes: Rng,
    pub(crate) karyotype: Karyotype,
    nucleus: Option<Nucleus>,
    patches: Option<Patches>,
    variants: Option<Variants>,
    pub(crate) organelles: Option<Organelles>,
}

/// One tile of one chromosome.
struct Tile {
    /// The number of words of unique sequence, which come before the repeat.
    unique_words: u64,
    repeat: Repeat,
    /// Whether the repeat was in the ancestor, and so has gained substitutions along with the chromosome.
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
    rng: Rng,
}

impl Genome {
    pub(crate) fn new(recipe: &Recipe) -> Self {
        let groups = ((recipe.genome_size + GROUP_BASES / 2) / GROUP_BASES).max(1);
        let families_per_group = ((recipe.genome_size / groups) as f64 / 1e6 * recipe.families_per_mb) as u64;
        let karyotype = Karyotype::new(recipe);
        Self {
            recipe: recipe.clone(),
            // Tiles shrink for the tiny genomes of tests, so that those have repeats too.
            tile_words: (recipe.genome_size / recipe.ploidy / WORD_BASES / 16).clamp(16, 256),
            groups,
            families_per_group: families_per_group.max(4),
            arrays: satellite_arrays(recipe),
            motif: Kmer::<1>::from_letters(recipe.motif.as_bytes()).expect("the recipe was checked").0[0],
            drift: Binomial::new(WORD_BASES as usize, recipe.divergence / 2.0),
            ancestor: Rng::new(recipe.seed, "ancestor"),
            families: Rng::new(recipe.seed, "families"),
            tiles: Rng::new(recipe.seed, "tiles"),
            chromosomes: Rng::new(recipe.seed, "chromosomes"),
            nucleus: recipe.plant.map(|_| Nucleus::new(recipe)),
            patches: recipe.cereal.map(|cereal| Patches::new(recipe, cereal, &karyotype)),
            karyotype,
            variants: recipe
                .plant
                .filter(|it| it.heterozygosity > 0.0)
                .map(|it| Variants::new(recipe, it.heterozygosity)),
            organelles: recipe.plant.filter(|it| it.organelles > 0.0).map(|_| Organelles::new(recipe)),
        }
    }

    /// The number of subgenomes.
    pub fn ploidy(&self) -> u64 {
        self.recipe.ploidy
    }

    /// The length of each subgenome.
    pub fn subgenome_len(&self) -> u64 {
        self.recipe.genome_size / self.recipe.ploidy
    }

    /// Draws a chromosome and a position in it, with the same chance for all bases.
    pub(crate) fn any_place(&self, rng: &mut Rng) -> (u64, u64) {
        self.karyotype.locate(rng.below(self.ploidy()), rng.below(self.subgenome_len()))
    }

    /// Gives the chromosome and the start of the `len` bases that lie round a position of a subgenome. They are moved inwards if they
    /// would reach past an end of that chromosome.
    pub(crate) fn place_round(&self, subgenome: u64, middle: u64, len: u64) -> (u64, u64) {
        let (chromosome, middle) = self.karyotype.locate(subgenome, middle);
        (chromosome, middle.saturating_sub(len / 2).min(self.karyotype.len(chromosome).saturating_sub(len)))
    }

    /// Gives the number and the length of each chromosome, and then of each organelle.
    pub fn sequences(&self) -> Vec<(u64, u64)> {
        let organelles = self.organelles.iter().flat_map(|organelles| [0, 1].map(|number| organelles.len(number)));
        (0..).zip((0..self.karyotype.count()).map(|number| self.karyotype.len(number)).chain(organelles)).collect()
    }

    /// Gives the haplotypes that differ from each other. An inbred genome has only one.
    pub(crate) fn haplotypes(&self) -> impl Iterator<Item = Alleles> + Clone + use<> {
        (0..1 + u64::from(self.variants.is_some())).map(Alleles::Haplotype)
    }

    /// Gives a sequence's header in `genome.fa`.
    pub(crate) fn header(&self, sequence: u64) -> String {
        match sequence.checked_sub(self.karyotype.count()) {
            Some(organelle) => organelles::NAMES[organelle as usize].to_owned(),
            None if self.variants.is_some() => format!("{} {INDELS_TAG}", self.karyotype.name(sequence)),
            None => self.karyotype.name(sequence),
        }
    }

    /// Computes the whole genome in memory, as `genome.fa` has it.
    pub fn chromosomes(&self) -> Vec<Vec<u8>> {
        self.sequences().into_iter().map(|(sequence, len)| self.letters(sequence, 0..len)).collect()
    }

    /// Computes a stretch of a sequence, as `genome.fa` has it.
    pub fn letters(&self, sequence: u64, range: Range<u64>) -> Vec<u8> {
        self.alleles(sequence, range, Alleles::Both)
    }

    /// Computes a stretch of a sequence. A haplotype is shorter than the range if it lacks some of the bases.
    pub fn alleles(&self, sequence: u64, range: Range<u64>, alleles: Alleles) -> Vec<u8> {
        self.alleles_into(sequence, range, alleles, &mut Vec::new()).to_vec()
    }

    /// Computes a stretch of a sequence into a buffer that the caller can reuse.
    pub(crate) fn alleles_into<'a>(
        &self,
        sequence: u64,
        range: Range<u64>,
        alleles: Alleles,
        buffer: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        buffer.clear();
        if let Some((organelles, number)) = self.organelles.as_ref().zip(sequence.checked_sub(self.karyotype.count())) {
            organelles.append(number, range, buffer);
            return buffer;
        }
        let (subgenome, Range { start: offset, .. }) = self.karyotype.origin(sequence);
        let range = offset + range.start..offset + range.end;
        let Some(nucleus) = &self.nucleus else { return self.tiles_into(subgenome, range, buffer) };
        nucleus.append(subgenome, range.clone(), buffer);
        if let Some(patches) = &self.patches {
            patches.apply(subgenome, range.start, nucleus, buffer);
        }
        if let Some(variants) = &self.variants {
            variants.apply(subgenome, range.start, alleles, buffer);
        }
        buffer
    }

    fn tiles_into<'a>(&self, chromosome: u64, range: Range<u64>, buffer: &'a mut Vec<u8>) -> &'a [u8] {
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

    /// Gives the first `len` letters of each satellite's array, without substitutions.
    pub(crate) fn satellites(&self, len: usize) -> impl Iterator<Item = Vec<u8>> {
        let letters = |&word| Kmer([word]).letters(WORD_BASES as usize);
        self.arrays.iter().map(move |array| array.iter().cycle().flat_map(letters).take(len).collect())
    }

    /// Writes every repeat as BED. The score is the substitutions per thousand bases since the copy was made. The parts of one copy have
    /// the same number in the seventh column. A later line covers an earlier one.
    pub(crate) fn write_repeats(&self, out: &mut impl Write) -> io::Result<()> {
        for subgenome in 0..self.ploidy() {
            let mut write = |RepeatCopy { name, range, age, reversed, copy }| {
                let (score, strand) = ((age * 1e3).round(), if reversed { '-' } else { '+' });
                let copy = copy.map_or(String::new(), |copy| format!("\t{copy:x}"));
                self.karyotype.parts(subgenome, range).try_for_each(|(chromosome, Range { start, end })| {
                    writeln!(
                        out,
                        "{}\t{start}\t{end}\t{name}\t{score}\t{strand}{copy}",
                        self.karyotype.name(chromosome)
                    )
                })
            };
            match &self.nucleus {
                Some(nucleus) => nucleus.visit_repeats(subgenome, self.subgenome_len(), &mut write)?,
                None => self.repeats_of_tiles(subgenome).try_for_each(&mut write)?,
            }
            for patch in self.patches.iter().flat_map(|patches| patches.within(subgenome, 0..self.subgenome_len())) {
                let (name, age, reversed) = (patch.name.to_owned(), patch.age, patch.reversed);
                write(RepeatCopy { name, range: patch.range, age, reversed, copy: None })?;
            }
        }
        Ok(())
    }

    fn repeats_of_tiles(&self, subgenome: u64) -> impl Iterator<Item = RepeatCopy> {
        let tile_bases = self.tile_words * WORD_BASES;
        (0..self.subgenome_len().div_ceil(tile_bases)).map(move |number| {
            let Tile { unique_words, repeat, .. } = self.tile(subgenome, number);
            let range = number * tile_bases + unique_words * WORD_BASES..(number + 1) * tile_bases;
            let name = format!("{}_{}", if repeat.is_satellite { "satellite" } else { "transposon" }, repeat.family);
            RepeatCopy { name, range, age: repeat.age, reversed: repeat.reversed, copy: None }
        })
    }

    fn tile(&self, chromosome: u64, number: u64) -> Tile {
        let mut shared = self.tiles.child(number);
        let mut own = shared.child(chromosome);
        let repeat_share = self.recipe.transposons + self.recipe.satellites;
        let spread = 0.7 * repeat_share.min(1.0 - repeat_share);
        let share = repeat_share + spread * (2.0 * shared.unit() - 1.0);
        let repeat_words = (share * self.tile_words as f64 + shared.unit()) as u64;
        let inherited = !own.bernoulli(self.recipe.private_repeats);
        let repeat = self.repeat(repeat_words, if inherited { shared } else { own });
        Tile { unique_words: self.tile_words - repeat_words, repeat, inherited }
    }

    fn repeat(&self, words: u64, mut rng: Rng) -> Repeat {
        let Recipe { transposons, satellites, satellite_families, transposon_age, .. } = self.recipe;
        let is_satellite = rng.unit() * (transposons + satellites) < satellites;
        let (family, age) = if is_satellite {
            (rng.below(satellite_families), SATELLITE_AGE)
        } else {
            let (rarity, oldness) = (rng.unit(), rng.unit());
            let in_group = (rarity * rarity * rarity * self.families_per_group as f64) as u64;
            (in_group * self.groups + rng.below(self.groups), transposon_age * (0.04 + 0.96 * oldness * oldness))
        };
        let (first_word, reversed) = (rng.below(self.tile_words - words + 1), rng.bernoulli(0.5));
        let substitutions = Binomial::new(WORD_BASES as usize, age);
        Repeat { is_satellite, family, first_word, reversed, age, substitutions, rng }
    }

    /// Computes word `at` of a chromosome, which is word `in_tile` of `tile`. The generator `own` is for this word
    /// alone.
    #[inline]
    fn word(&self, tile: &Tile, at: u64, in_tile: u64, mut own: Rng) -> u64 {
        let word = match in_tile.checked_sub(tile.unique_words) {
            None => substitute(self.ancestor.child(at).word(), &self.drift, &mut own),
            Some(in_repeat) => {
                let word = self.repeat_word(&tile.repeat, in_repeat, self.tile_words - tile.unique_words);
                if tile.inherited { substitute(word, &self.drift, &mut own) } else { word }
            }
        };
        if self.recipe.motif_rate > 0.0 && own.bernoulli(self.recipe.motif_rate) {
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
        let word = substitute(word, &repeat.substitutions, &mut repeat.rng.child(at));
        if repeat.reversed { reverse_complement_word(word) } else { word }
    }
}
