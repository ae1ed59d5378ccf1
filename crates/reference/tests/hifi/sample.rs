//! Genomes whose truth is known, and their HiFi reads from either of two generators.

use fastrand::Rng;
use rayon::prelude::*;
use thresh_dna::mix;
use thresh_simulate::{Alleles, LongReads, Profile, Recipe, Simulation, Technology};

pub type Letters = Vec<u8>;

/// A chromosome, an organelle or a contaminant.
pub struct Molecule {
    pub haplotypes: Vec<Letters>,
    pub is_circular: bool,
}

/// How the second generator reads. It shares no code with `thresh simulate`.
#[derive(Clone, Copy)]
pub struct Library {
    pub mean_len: f64,
    /// The σ of the logarithms of the lengths.
    pub scatter: f64,
    /// Whether a fifth of the reads of both strands have the same wrong base at one place in 100 kb.
    pub has_recurring_errors: bool,
}

pub struct Sample {
    pub rng: Rng,
    pub library: Library,
    pub molecules: Vec<Molecule>,
    pub reads: Vec<Letters>,
}

pub fn other_strand(letters: &[u8]) -> Letters {
    letters.iter().rev().map(|letter| b"TGAC"[usize::from(letter >> 1 & 3)]).collect()
}

fn log_normal(rng: &mut Rng, mean: f64, sigma: f64) -> f64 {
    mean * (sigma * ((0..12).map(|_| rng.f64()).sum::<f64>() - 6.0 - sigma / 2.0)).exp()
}

fn other_letter(letter: u8, choice: u64) -> u8 {
    b"ACTG"[(usize::from(letter >> 1) + 1 + choice as usize % 3) % 4]
}

/// Three chromosomes with young transposons, duplications, arrays and telomeres, and two organelles.
pub fn cereal(size: u64, heterozygosity: f64, seed: u64) -> Recipe {
    let mut recipe = Recipe::new(Profile::Cereal, size, seed);
    recipe.plant.as_mut().unwrap().heterozygosity = heterozygosity;
    recipe
}

impl Library {
    /// Reads a molecule once. Rates of errors are log-normal, and most errors miscount a run, the more often the longer that is.
    pub fn read(self, truth: &[u8], rng: &mut Rng) -> Letters {
        let rate = log_normal(rng, 0.0015, 0.9).min(0.01);
        let (mut read, mut context) = (Vec::with_capacity(truth.len() + 99), 0_u32);
        for run in truth.chunk_by(|a, b| a == b) {
            let (mut letter, mut len, draw) = (run[0], run.len(), rng.f64());
            context = context << 2 | u32::from(letter >> 1 & 3);
            if draw < rate * 0.27 {
                letter = other_letter(letter, rng.u64(..));
            } else if draw < rate * (0.27 + 0.45 * len.min(20).pow(2) as f64) {
                len = if rng.bool() { len + 1 } else { len - 1 };
            } else if self.has_recurring_errors && mix(context.into()).is_multiple_of(75_000) && rng.u8(..5) == 0 {
                letter = other_letter(letter, context.into());
            }
            read.extend(std::iter::repeat_n(letter, len));
        }
        if rng.bool() { other_strand(&read) } else { read }
    }

    pub fn len(self, rng: &mut Rng) -> usize {
        (log_normal(rng, self.mean_len, self.scatter) as usize).min(39_000)
    }
}

impl Sample {
    pub fn new(seed: u64) -> Self {
        let library = Library { mean_len: 15_000.0, scatter: 0.25, has_recurring_errors: true };
        Self { rng: Rng::with_seed(mix(seed)), library, molecules: Vec::new(), reads: Vec::new() }
    }

    /// The genome and the reads of `thresh simulate`. The depth is that of all haplotypes together.
    pub fn simulated(recipe: &Recipe, depth: f64) -> Self {
        let simulation = &Simulation::new(recipe).unwrap();
        let reads = LongReads { simulation, technology: Technology::Hifi, coverage: depth, error_rate: None };
        let letters = |number| {
            let mut record = Vec::new();
            reads.write_record(number, &mut record);
            record.split(|&it| it == b'\n').nth(1).unwrap().to_vec()
        };
        let reads = (0..reads.count()).into_par_iter().map(letters).collect();
        Self { molecules: Self::genome(recipe), reads, ..Self::new(recipe.seed) }
    }

    pub fn genome(recipe: &Recipe) -> Vec<Molecule> {
        let simulation = Simulation::new(recipe).unwrap();
        let molecule = |(number, len)| {
            let is_circular = number >= recipe.ploidy * recipe.chromosomes;
            let count = 1 + u64::from(!is_circular && recipe.plant.unwrap().heterozygosity > 0.0);
            let haplotype = |it| simulation.genome().alleles(number, 0..len, Alleles::Haplotype(it));
            Molecule { haplotypes: (0..count).map(haplotype).collect(), is_circular }
        };
        simulation.genome().sequences().into_iter().map(molecule).collect()
    }

    pub fn random(&mut self, len: usize) -> Letters {
        (0..len).map(|_| b"AAACCGGTTT"[self.rng.usize(..10)]).collect()
    }

    /// A copy with so many variants for each base, of which a tenth are indels.
    pub fn mutated(&mut self, letters: &[u8], rate: f64) -> Letters {
        let mut copy = Vec::with_capacity(letters.len());
        for &letter in letters {
            match (self.rng.f64() < rate).then(|| self.rng.u64(..60)) {
                None => copy.push(letter),
                Some(0..3) => {}
                Some(3..6) => copy.extend([letter].into_iter().chain(self.random(3))),
                Some(choice) => copy.push(other_letter(letter, choice)),
            }
        }
        copy
    }

    /// Adds a molecule, and reads each haplotype so many times.
    pub fn add(&mut self, molecule: Molecule, depth: f64) {
        for haplotype in &molecule.haplotypes {
            self.read(haplotype, molecule.is_circular, depth);
        }
        self.molecules.push(molecule);
    }

    pub fn add_chromosome(&mut self, haplotypes: &[&[u8]], depth: f64) {
        self.add(Molecule { haplotypes: haplotypes.iter().map(|it| it.to_vec()).collect(), is_circular: false }, depth);
    }

    pub fn add_circle(&mut self, letters: &[u8], depth: f64) {
        self.add(Molecule { haplotypes: vec![letters.to_vec()], is_circular: true }, depth);
    }

    /// Adds reads, but nothing to the truth.
    pub fn read(&mut self, letters: &[u8], is_circular: bool, depth: f64) {
        let (library, len, twice, seed) = (self.library, letters.len(), letters.repeat(2), self.rng.u64(..));
        let starts = if is_circular { len as f64 } else { len as f64 + library.mean_len };
        let read = |number: u64| {
            let mut rng = Rng::with_seed(mix(seed ^ number));
            let wanted = library.len(&mut rng);
            let end = if is_circular { len + rng.usize(..len) } else { rng.usize(..len + wanted) };
            let range = if is_circular { end - wanted.min(len)..end } else { end.saturating_sub(wanted)..end.min(len) };
            library.read(&twice[range], &mut rng)
        };
        let count = depth * starts / if is_circular { library.mean_len.min(len as f64) } else { library.mean_len };
        self.reads.par_extend((0..count as u64).into_par_iter().map(read));
    }
}
