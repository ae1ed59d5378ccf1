//! Paired reads, each pair a function of its number.

use std::ops::Range;

use anyhow::Result;
use thresh_dna::LETTERS;

use crate::chance::{Binomial, Dice};
use crate::strand::reverse_complement;
use crate::{Genome, Recipe, Shard};

/// What a read runs into after a short insert: Illumina's TruSeq adapter with one index. Dark cycles follow, as G.
pub const ADAPTER: &[u8] = b"AGATCGGAAGAGCACACGTCTGAACTCCAGTCACCGATGTATCTCGTATGCCGTCTTCTGCTTG";

/// Coverage rises or falls across windows of this many bases.
const COVERAGE_WINDOW: u64 = 4096;

/// A genome and its reads.
pub struct Simulation {
    recipe: Recipe,
    genome: Genome,
    miscalls: Binomial,
    fragments: Dice,
    slopes: Dice,
}

/// One mate.
#[derive(Default)]
pub struct Read {
    /// As called.
    pub letters: Vec<u8>,
    /// Where the call was wrong.
    pub miscalls: Vec<usize>,
}

impl Simulation {
    /// Checks the recipe. This takes microseconds and kilobytes, whatever the size of the genome.
    pub fn new(recipe: &Recipe) -> Result<Self> {
        recipe.check()?;
        Ok(Self {
            recipe: recipe.clone(),
            genome: Genome::new(recipe),
            miscalls: Binomial::new(recipe.read_length, recipe.error_rate),
            fragments: Dice::new(recipe.seed, "fragments"),
            slopes: Dice::new(recipe.seed, "coverage"),
        })
    }

    /// What is simulated.
    pub fn recipe(&self) -> &Recipe {
        &self.recipe
    }

    /// What the reads come from.
    pub fn genome(&self) -> &Genome {
        &self.genome
    }

    /// The number of pairs of reads.
    pub fn pairs(&self) -> u64 {
        (self.recipe.genome_size as f64 * self.recipe.coverage / (2 * self.recipe.read_length) as f64) as u64
    }

    /// All reads, in memory, with mates side by side.
    pub fn reads(&self) -> Vec<Vec<u8>> {
        self.shard_reads(Shard::WHOLE)
    }

    /// One part of [`reads`](Self::reads).
    pub fn shard_reads(&self, shard: Shard) -> Vec<Vec<u8>> {
        let mut reads = Vec::new();
        self.sequence(shard.of(self.pairs()), |_, mates| reads.extend(mates.iter().map(|read| read.letters.clone())));
        reads
    }

    /// Visits the pairs that have these numbers.
    pub(crate) fn sequence(&self, pairs: Range<u64>, mut visit: impl FnMut(u64, &[Read; 2])) {
        let (mut buffer, mut mates) = (Vec::new(), <[Read; 2]>::default());
        for pair in pairs {
            let mut dice = self.fragments.child(pair);
            let len = self.insert_len(&mut dice);
            let (chromosome, start) = self.place(pair, len, &mut dice);
            let insert = self.genome.spell(chromosome, start..start + len, &mut buffer);
            let forward = dice.index(2);
            self.call(insert.iter().copied(), &mut mates[forward], &mut dice);
            self.call(reverse_complement(insert), &mut mates[1 - forward], &mut dice);
            visit(pair, &mates);
        }
    }

    fn insert_len(&self, dice: &mut Dice) -> u64 {
        let Recipe { adapter_dimers, short_inserts, insert_size, .. } = self.recipe;
        let (kind, read_length) = (dice.unit(), self.recipe.read_length as u64);
        if kind < adapter_dimers {
            0
        } else if kind < adapter_dimers + short_inserts {
            read_length / 5 + dice.below(read_length - read_length / 5)
        } else {
            let spread = (insert_size / 4).min(insert_size - read_length);
            insert_size - spread + dice.below(spread + 1) + dice.below(spread + 1)
        }
    }

    /// The chromosome and the start of a fragment. One that would overhang is moved in, so the ends are covered too.
    fn place(&self, pair: u64, len: u64, dice: &mut Dice) -> (u64, u64) {
        let chromosome_len = self.genome.chromosome_len();
        let total = chromosome_len * self.genome.ploidy();
        let even = if self.recipe.sorted {
            ((u128::from(pair) * u128::from(total) + u128::from(dice.below(total))) / u128::from(self.pairs())) as u64
        } else {
            dice.below(total)
        };
        let middle = self.warp(even, total).min(total - 1);
        (middle / chromosome_len, (middle % chromosome_len).saturating_sub(len / 2).min(chromosome_len - len))
    }

    /// Crowds positions towards one end of their window. Order is kept, so sorted reads stay sorted.
    fn warp(&self, position: u64, total: u64) -> u64 {
        let (window, offset) = (position / COVERAGE_WINDOW, (position % COVERAGE_WINDOW) as f64);
        let width = COVERAGE_WINDOW.min(total - window * COVERAGE_WINDOW) as f64;
        let slope = self.recipe.unevenness * (2.0 * self.slopes.child(window).unit() - 1.0);
        window * COVERAGE_WINDOW + (offset + slope * offset * (1.0 - offset / width)) as u64
    }

    #[inline]
    fn call(&self, insert: impl Iterator<Item = u8>, Read { letters, miscalls }: &mut Read, dice: &mut Dice) {
        let len = self.recipe.read_length;
        letters.clear();
        letters.extend(insert.take(len));
        letters.extend(ADAPTER.iter().take(len - letters.len()));
        letters.resize(len, b'G');
        miscalls.clear();
        for _ in 0..self.miscalls.draw(dice) {
            let at = dice.index(len);
            let mut others = LETTERS.into_iter().filter(|&other| other != letters[at]);
            letters[at] = if dice.chance(0.01) { b'N' } else { others.nth(dice.index(3)).expect("three are left") };
            miscalls.push(at);
        }
    }
}
