//! Simulates paired-end Illumina reads. Each pair is computed from its number alone, so pairs can be made in any order.

use std::ops::Range;

use anyhow::Result;

use crate::flaws::{MOST_DRAWS, between_cut_sites, dephase, spans_dropout};
use crate::hic::{self, Contacts};
use crate::plant::gc_efficiency;
use crate::plant::qualities::miscall_by_quality;
use crate::random::{Binomial, Rng};
use crate::read::Read;
use crate::strand::reverse_complement;
use crate::{Alleles, Genome, PlantRecipe, Recipe, Shard};

/// Illumina's TruSeq adapter with one index, which a read runs into after a short insert. After the adapter there is no
/// signal, which two-colour sequencers call as G.
pub const ADAPTER: &[u8] = b"AGATCGGAAGAGCACACGTCTGAACTCCAGTCACCGATGTATCTCGTATGCCGTCTTCTGCTTG";

/// The adapter that Nextera leaves where the two ends of a long fragment are joined.
const JUNCTION: &[u8] = b"CTGTCTCTTATACACATCTAGATGTGTATAAGAGACAG";

/// Coverage rises or falls across windows of this many bases.
const COVERAGE_WINDOW: u64 = 4096;

/// A genome and its reads.
pub struct Simulation {
    recipe: Recipe,
    genome: Genome,
    miscalls: Binomial,
    fragments: Rng,
    slopes: Rng,
}

impl Simulation {
    /// Prepares the simulation that a recipe describes, or says what is wrong with the recipe. No sequence is generated
    /// until it is asked for, so this takes little time and memory, whatever the size of the genome.
    pub fn new(recipe: &Recipe) -> Result<Self> {
        recipe.check()?;
        Ok(Self {
            recipe: recipe.clone(),
            genome: Genome::new(recipe),
            miscalls: Binomial::new(recipe.read_length, recipe.error_rate),
            fragments: Rng::new(recipe.seed, if recipe.mate_pairs.is_some() { "mate pairs" } else { "fragments" }),
            slopes: Rng::new(recipe.seed, "coverage"),
        })
    }

    /// The parameters of this simulation.
    pub fn recipe(&self) -> &Recipe {
        &self.recipe
    }

    /// The genome that the reads come from.
    pub fn genome(&self) -> &Genome {
        &self.genome
    }

    /// The number of pairs of reads.
    pub fn pairs(&self) -> u64 {
        let nuclear = self.recipe.genome_size as f64 * self.recipe.coverage / (2 * self.recipe.read_length) as f64;
        (nuclear / (1.0 - self.recipe.plant.map_or(0.0, |plant| plant.organelles))) as u64
    }

    /// Computes all reads in memory, with the two reads of each pair side by side.
    pub fn reads(&self) -> Vec<Vec<u8>> {
        self.shard_reads(Shard::WHOLE)
    }

    /// Computes one part of [`reads`](Self::reads).
    pub fn shard_reads(&self, shard: Shard) -> Vec<Vec<u8>> {
        let mut reads = Vec::new();
        self.sequence(shard.of(self.pairs()), |_, mates| reads.extend(mates.iter().map(|read| read.letters.clone())));
        reads
    }

    /// Visits the pairs that have these numbers.
    pub(crate) fn sequence(&self, pairs: Range<u64>, mut visit: impl FnMut(u64, &[Read; 2])) {
        let (mut buffer, mut mates) = (Vec::new(), <[Read; 2]>::default());
        for pair in pairs {
            let mut rng = self.fragments.child(pair);
            let (insert, forward) = match &self.recipe.plant {
                Some(plant) => self.plant_fragment(plant, pair, &mut buffer),
                None => {
                    let len = self.insert_len(&mut rng);
                    let (chromosome, start) = self.place(pair, len, &mut rng);
                    let fragment = between_cut_sites(start..start + len, self.recipe.cut_sites);
                    (self.genome.alleles_into(chromosome, fragment, Alleles::Both, &mut buffer), rng.index(2))
                }
            };
            let piece = self.piece_with_junction(insert, &mut rng);
            let insert = piece.as_deref().unwrap_or(insert);
            self.read_both_ends(insert, forward, &mut mates, &mut rng);
            visit(pair, &mates);
        }
    }

    /// Visits the pairs of a Hi-C library that have these numbers.
    pub(crate) fn sequence_hic(&self, pairs: Range<u64>, mut visit: impl FnMut(u64, &[Read; 2])) {
        let (contacts, fragments) = (Contacts::new(&self.genome, self.recipe.seed), Rng::new(self.recipe.seed, "hi-c"));
        let mut mates = <[Read; 2]>::default();
        for pair in pairs {
            let (_, mut rng) = original_of(pair, fragments, hic::DUPLICATES);
            let insert = contacts.fragment(self.insert_len(&mut rng), &mut rng);
            self.read_both_ends(&insert, 0, &mut mates, &mut fragments.child(pair));
            visit(pair, &mates);
        }
    }

    fn read_both_ends(&self, insert: &[u8], forward: usize, mates: &mut [Read; 2], rng: &mut Rng) {
        self.call_bases(insert.iter().copied(), forward, &mut mates[forward], rng);
        self.call_bases(reverse_complement(insert), 1 - forward, &mut mates[1 - forward], rng);
    }

    /// Gives the fragment that a pair reads, and which mate reads it forwards.
    fn plant_fragment<'a>(&self, plant: &PlantRecipe, pair: u64, buffer: &'a mut Vec<u8>) -> (&'a [u8], usize) {
        let (pair, mut rng) = original_of(pair, self.fragments, plant.duplicates);
        let len = self.insert_len(&mut rng);
        let organelles = self.genome.organelles.as_ref().filter(|_| rng.bernoulli(plant.organelles));
        loop {
            let (sequence, start) = match organelles.map(|organelles| organelles.place(&mut rng)) {
                Some((organelle, start)) => (self.genome.karyotype.count() + organelle, start),
                None => self.place(pair, len, &mut rng),
            };
            let haplotype = match self.recipe.second_haplotype {
                Some(share) => rng.bernoulli(share).into(),
                None => rng.below(2),
            };
            let fragment = between_cut_sites(start..start + len, self.recipe.cut_sites);
            let insert = self.genome.alleles_into(sequence, fragment, Alleles::Haplotype(haplotype), buffer);
            if rng.bernoulli(gc_efficiency(insert, plant.gc_bias)) {
                return (buffer, rng.index(2));
            }
        }
    }

    /// The long fragment of a mate pair is closed into a circle and sheared. This gives the piece that holds the junction.
    fn piece_with_junction(&self, fragment: &[u8], rng: &mut Rng) -> Option<Vec<u8>> {
        let size = self.recipe.insert_size as usize;
        self.recipe.mate_pairs.filter(|_| fragment.len() > 2 * size)?;
        let len = size + rng.index(size);
        let before = rng.index(len + 1);
        Some([&fragment[fragment.len() - before..], JUNCTION, &fragment[..len - before]].concat())
    }

    fn insert_len(&self, rng: &mut Rng) -> u64 {
        // A quarter of the pieces of a mate-pair library hold no junction, and are like any other insert.
        if let Some(size) = self.recipe.mate_pairs.filter(|_| rng.bernoulli(0.75)) {
            return size - size / 4 + rng.below(size / 4 + 1) + rng.below(size / 4 + 1);
        }
        let Recipe { adapter_dimers, short_inserts, insert_size, .. } = self.recipe;
        let (kind, read_length) = (rng.unit(), self.recipe.read_length as u64);
        if kind < adapter_dimers {
            0
        } else if kind < adapter_dimers + short_inserts {
            read_length / 5 + rng.below(read_length - read_length / 5)
        } else {
            let spread = (insert_size / 4).min(insert_size - read_length);
            insert_size - spread + rng.below(spread + 1) + rng.below(spread + 1)
        }
    }

    /// Chooses the chromosome and the start of a fragment that spans no dropout.
    fn place(&self, pair: u64, len: u64, rng: &mut Rng) -> (u64, u64) {
        let mut places = std::iter::repeat_with(|| self.place_anywhere(pair, len, rng));
        let is_kept = |&(_, start): &(u64, u64)| !spans_dropout(start..start + len, self.recipe.dropouts_per_mb);
        places.by_ref().take(MOST_DRAWS).find(is_kept).or_else(|| places.next()).expect("draws never end")
    }

    /// Chooses the chromosome and the start of any fragment. A fragment that would reach past the end of the chromosome
    /// is moved inwards, so that the ends are covered too.
    fn place_anywhere(&self, pair: u64, len: u64, rng: &mut Rng) -> (u64, u64) {
        let subgenome_len = self.genome.subgenome_len();
        let total = subgenome_len * self.genome.ploidy();
        let even = if self.recipe.sorted {
            ((u128::from(pair) * u128::from(total) + u128::from(rng.below(total))) / u128::from(self.pairs())) as u64
        } else {
            rng.below(total)
        };
        let middle = self.apply_coverage_bias(even, total).min(total - 1);
        self.genome.place_round(middle / subgenome_len, middle % subgenome_len, len)
    }

    /// Makes coverage uneven by moving positions towards one end of their window. Their order is kept, so that sorted
    /// reads stay sorted.
    fn apply_coverage_bias(&self, position: u64, total: u64) -> u64 {
        let (window, offset) = (position / COVERAGE_WINDOW, (position % COVERAGE_WINDOW) as f64);
        let width = COVERAGE_WINDOW.min(total - window * COVERAGE_WINDOW) as f64;
        let slope = self.recipe.unevenness * (2.0 * self.slopes.child(window).unit() - 1.0);
        window * COVERAGE_WINDOW + (offset + slope * offset * (1.0 - offset / width)) as u64
    }

    #[inline]
    fn call_bases(&self, insert: impl Iterator<Item = u8>, mate: usize, read: &mut Read, rng: &mut Rng) {
        let (len, letters) = (self.recipe.read_length, &mut read.letters);
        letters.clear();
        letters.extend(insert.take(len));
        letters.extend(ADAPTER.iter().take(len - letters.len()));
        letters.resize(len, b'G');
        read.miscalls.clear();
        dephase(read, self.recipe.dephasing, rng);
        if self.recipe.plant.is_some() {
            return miscall_by_quality(read, mate, self.recipe.error_rate, rng);
        }
        for _ in 0..self.miscalls.draw(rng) {
            read.miscall(rng.index(len), rng);
        }
    }
}

/// Gives the first pair that read this pair's fragment, and the generator of that fragment. A PCR duplicate takes the fragment of an
/// earlier pair, which may itself be a duplicate.
fn original_of(mut pair: u64, fragments: Rng, duplicates: f64) -> (u64, Rng) {
    let mut rng = fragments.child(pair).child(0);
    while rng.bernoulli(duplicates) && pair > 0 {
        pair = rng.below(pair);
        rng = fragments.child(pair).child(0);
    }
    (pair, rng)
}
