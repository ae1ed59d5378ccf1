//! Long reads of the chromosomes, like those of PacBio HiFi or of Oxford Nanopore.
//!
//! Each read has an error rate of its own, which its quality scores state. Most errors are indels, above all in runs of one base.
//! They are independent between reads, so a consensus of real reads is worse than one of these. The profile `cereal` adds [`flaws`]
//! that are not, and reads of the organelles.

mod flaws;

use std::ops::Range;

use crate::random::Rng;
use crate::strand::reverse_complement_in_place;
use crate::{Alleles, Simulation};

const MEAN_LEN: f64 = 15_000.0;
/// The share of the reads that consist of two unrelated fragments.
const CHIMERAS: f64 = 0.005;

/// A kind of long reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Technology {
    /// Reads of about 15 kb, with 0.2% of errors
    Hifi,
    /// Reads of 1 to 60 kb, with 3% of errors
    Nanopore,
}

/// The long reads of a simulation.
#[derive(Clone, Copy)]
pub struct LongReads<'a> {
    /// Its genome and its seed.
    pub simulation: &'a Simulation,
    /// The kind of reads.
    pub technology: Technology,
    /// The bases that are read for each base of the genome.
    pub coverage: f64,
    /// The mean rate of errors, if it is not the technology's.
    pub error_rate: Option<f64>,
}

impl LongReads<'_> {
    /// The number of reads. Those that would reach past the end of a chromosome are shorter.
    pub fn count(&self) -> u64 {
        let genome = self.simulation.genome();
        let ends = self.simulation.recipe().chromosomes as f64;
        let nuclear = self.coverage * genome.ploidy() as f64 * (genome.subgenome_len() as f64 / MEAN_LEN + ends);
        (nuclear / (1.0 - self.organelle_share())) as u64
    }

    fn is_flawed(&self) -> bool {
        self.simulation.recipe().cereal.is_some()
    }

    fn organelle_share(&self) -> f64 {
        self.simulation.recipe().plant.filter(|_| self.is_flawed()).map_or(0.0, |plant| plant.organelles)
    }

    /// Appends the FASTQ record of the read with this number.
    pub fn write_record(&self, number: u64, out: &mut Vec<u8>) {
        let mut rng = Rng::new(self.simulation.recipe().seed, "long reads").child(number);
        let (len, mean_rate) = match self.technology {
            Technology::Hifi => (MEAN_LEN * (0.5 + (rng.unit() + rng.unit()) / 2.0), 0.002),
            Technology::Nanopore => (1000.0 + 4.0 * (MEAN_LEN - 1000.0) * rng.unit() * rng.unit(), 0.03),
        };
        let draw = rng.unit();
        // Real HiFi reads range from under a tenth of the mean rate to several times it, with the number of passes.
        let is_spread = self.is_flawed() && self.technology == Technology::Hifi;
        let factor = if is_spread { 0.1 + 3.6 * draw * draw * draw } else { 0.5 + draw };
        let (len, rate) = (len as u64, self.error_rate.unwrap_or(mean_rate) * factor);
        let first = if rng.bernoulli(CHIMERAS) { 1 + rng.below(len) } else { len };
        let parts = [first, len - first].into_iter().filter(|&part| part > 0);
        let mut truth = Vec::from_iter(parts.flat_map(|part| self.fragment(part, &mut rng)));
        if self.is_flawed() {
            flaws::leave_adapter(&mut truth, &mut rng);
            truth = flaws::add_recurring_errors(&truth, &mut rng);
        }
        let letters = self.miscall(&truth, rate, &mut rng);
        // Each score is a tenth of a power of ten. A logarithm would not be the same on every machine.
        let score = std::iter::successors(Some(0.891), |bound| Some(bound * 0.794))
            .take_while(|&bound| bound > rate)
            .take(93)
            .count();
        out.extend_from_slice(format!("@long{number}\n").as_bytes());
        out.extend(letters.iter().chain(b"\n+\n"));
        out.extend(letters.iter().map(|_| if is_spread { flaws::score(rate, &mut rng) } else { b'!' + score as u8 }));
        out.push(b'\n');
    }

    fn fragment(&self, len: u64, rng: &mut Rng) -> Vec<u8> {
        loop {
            let letters = self.molecule(len, rng);
            if !self.is_flawed() || rng.bernoulli(flaws::yield_of(&letters)) {
                return letters;
            }
        }
    }

    fn molecule(&self, len: u64, rng: &mut Rng) -> Vec<u8> {
        let genome = self.simulation.genome();
        let organelles =
            genome.organelles.as_ref().filter(|_| self.is_flawed() && rng.bernoulli(self.organelle_share()));
        let (sequence, range) = match organelles {
            Some(organelles) => {
                let (number, start) = organelles.place(rng);
                (genome.karyotype.count() + number, start..start + len.min(organelles.len(number)))
            }
            None => self.place(len, rng),
        };
        let mut letters = genome.alleles(sequence, range, Alleles::Haplotype(rng.below(2)));
        if rng.bernoulli(0.5) {
            reverse_complement_in_place(&mut letters);
        }
        letters
    }

    /// Draws the part of a chromosome that a molecule covers. Every end is as likely, also those beyond the chromosome's own.
    fn place(&self, len: u64, rng: &mut Rng) -> (u64, Range<u64>) {
        let (genome, chromosomes) = (self.simulation.genome(), self.simulation.recipe().chromosomes);
        let mut end = 1 + rng.below(genome.subgenome_len() + chromosomes * (len - 1));
        let mut chromosome = rng.below(genome.ploidy()) * chromosomes;
        while end >= genome.karyotype.len(chromosome) + len {
            end -= genome.karyotype.len(chromosome) + len - 1;
            chromosome += 1;
        }
        (chromosome, end.saturating_sub(len)..end.min(genome.karyotype.len(chromosome)))
    }

    fn miscall(&self, truth: &[u8], rate: f64, rng: &mut Rng) -> Vec<u8> {
        let [substitutions, indels, in_runs] = match self.technology {
            Technology::Hifi => [0.1, 0.2, 0.7],
            Technology::Nanopore => [0.4, 0.3, 0.3],
        };
        let (mut letters, mut repeats) = (Vec::with_capacity(truth.len()), 0.0);
        for (at, &letter) in truth.iter().enumerate() {
            // In random sequence, a base follows a third of an equal one on average.
            repeats = if at > 0 && truth[at - 1] == letter { f64::min(repeats + 1.0, 8.0) } else { 0.0 };
            match rng.unit() / rate - substitutions {
                ..0.0 => letters.extend(b"ACGT".iter().filter(|&&other| other != letter).nth(rng.index(3))),
                draw if draw >= indels + 3.0 * repeats * in_runs => letters.push(letter),
                _ if rng.bernoulli(0.5) => {}
                draw => letters.extend([letter, if draw < indels { b"ACGT"[rng.index(4)] } else { letter }]),
            }
        }
        letters
    }
}
