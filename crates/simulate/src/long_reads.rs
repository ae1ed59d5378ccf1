//! Long reads of the chromosomes, like those of PacBio HiFi or of Oxford Nanopore.
//!
//! Each read has an error rate of its own, which its quality scores state. Most errors are indels, above all in runs of one base.
//! They are independent between reads, so a consensus of real reads is worse than one of these.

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
pub(crate) struct LongReads<'a> {
    pub simulation: &'a Simulation,
    pub technology: Technology,
    /// The bases that are read for each base of the genome.
    pub coverage: f64,
}

impl LongReads<'_> {
    /// The number of reads. Those that would reach past the end of a chromosome are shorter.
    pub fn count(&self) -> u64 {
        let genome = self.simulation.genome();
        (self.coverage * genome.ploidy() as f64 * (genome.chromosome_len() as f64 / MEAN_LEN + 1.0)) as u64
    }

    /// Appends the FASTQ record of the read with this number.
    pub fn write_record(&self, number: u64, out: &mut Vec<u8>) {
        let mut rng = Rng::new(self.simulation.recipe().seed, "long reads").child(number);
        let (len, mean_rate) = match self.technology {
            Technology::Hifi => (MEAN_LEN * (0.5 + (rng.unit() + rng.unit()) / 2.0), 0.002),
            Technology::Nanopore => (1000.0 + 4.0 * (MEAN_LEN - 1000.0) * rng.unit() * rng.unit(), 0.03),
        };
        let (len, rate) = (len as u64, mean_rate * (0.5 + rng.unit()));
        let first = if rng.bernoulli(CHIMERAS) { 1 + rng.below(len) } else { len };
        let parts = [first, len - first].into_iter().filter(|&part| part > 0);
        let truth = Vec::from_iter(parts.flat_map(|part| self.fragment(part, &mut rng)));
        let letters = self.miscall(&truth, rate, &mut rng);
        // Each score is a tenth of a power of ten. A logarithm would not be the same on every machine.
        let score =
            std::iter::successors(Some(0.891), |bound| Some(bound * 0.794)).take_while(|&bound| bound > rate).count();
        out.extend_from_slice(format!("@long{number}\n").as_bytes());
        out.extend(letters.iter().chain(b"\n+\n"));
        out.extend(letters.iter().map(|_| b'!' + score as u8).chain([b'\n']));
    }

    fn fragment(&self, len: u64, rng: &mut Rng) -> Vec<u8> {
        let genome = self.simulation.genome();
        let end = 1 + rng.below(genome.chromosome_len() + len - 1);
        let range = end.saturating_sub(len)..end.min(genome.chromosome_len());
        let mut letters = genome.alleles(rng.below(genome.ploidy()), range, Alleles::Haplotype(rng.below(2)));
        if rng.bernoulli(0.5) {
            reverse_complement_in_place(&mut letters);
        }
        letters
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
