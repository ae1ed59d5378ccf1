//! How each subgenome is cut into chromosomes.
//!
//! All subgenomes are cut at the same places, so chromosomes with one number are homoeologous, as wheat's 1A, 1B and 1D are.

use std::ops::Range;

use crate::Recipe;
use crate::random::Rng;

/// The longest chromosome is at most this much longer than the shortest.
const LENGTH_SPREAD: f64 = 0.5;

/// The chromosomes, which are numbered through the first subgenome, then through the second, and so on.
pub struct Karyotype {
    ploidy: u64,
    /// Where each chromosome of a subgenome begins, and where the last one ends.
    bounds: Vec<u64>,
}

impl Karyotype {
    pub fn new(recipe: &Recipe) -> Self {
        let (mut rng, mut total) = (Rng::new(recipe.seed, "karyotype"), 0.0);
        let starts = Vec::from_iter((0..recipe.chromosomes).map(|_| {
            let start = total;
            total += 1.0 + LENGTH_SPREAD * rng.unit();
            start
        }));
        let len = recipe.genome_size / recipe.ploidy;
        let bounds = starts.iter().map(|start| (start / total * len as f64) as u64).chain([len]).collect();
        Self { ploidy: recipe.ploidy, bounds }
    }

    fn per_subgenome(&self) -> u64 {
        self.bounds.len() as u64 - 1
    }

    /// The number of chromosomes in all subgenomes.
    pub fn count(&self) -> u64 {
        self.ploidy * self.per_subgenome()
    }

    /// Gives a chromosome's subgenome, and its place in that.
    pub fn origin(&self, chromosome: u64) -> (u64, Range<u64>) {
        let number = (chromosome % self.per_subgenome()) as usize;
        (chromosome / self.per_subgenome(), self.bounds[number]..self.bounds[number + 1])
    }

    pub fn len(&self, chromosome: u64) -> u64 {
        let (_, range) = self.origin(chromosome);
        range.end - range.start
    }

    /// Gives the chromosome that holds a position of a subgenome, and the position in it.
    pub fn locate(&self, subgenome: u64, position: u64) -> (u64, u64) {
        let number = self.bounds[1..self.bounds.len() - 1].partition_point(|&bound| bound <= position);
        (subgenome * self.per_subgenome() + number as u64, position - self.bounds[number])
    }

    /// Cuts a stretch of a subgenome into its parts on each chromosome.
    pub fn parts(&self, subgenome: u64, range: Range<u64>) -> impl Iterator<Item = (u64, Range<u64>)> {
        let chromosomes = (subgenome * self.per_subgenome()..).zip(self.bounds.windows(2));
        chromosomes.filter_map(move |(chromosome, bounds)| {
            let (start, end) = (range.start.max(bounds[0]), range.end.min(bounds[1]));
            (start < end).then(|| (chromosome, start - bounds[0]..end - bounds[0]))
        })
    }

    /// Names a chromosome as wheat's are named, or by number alone if that tells them apart.
    pub fn name(&self, chromosome: u64) -> String {
        let (subgenome, number) = (chromosome / self.per_subgenome(), chromosome % self.per_subgenome() + 1);
        match self.ploidy {
            _ if self.per_subgenome() == 1 => format!("chr{}", chromosome + 1),
            2..=3 => format!("chr{number}{}", ["A", "B", "D"][subgenome as usize]),
            4..=26 => format!("chr{number}{}", char::from(b'A' + subgenome as u8)),
            _ => format!("chr{}", chromosome + 1),
        }
    }
}
