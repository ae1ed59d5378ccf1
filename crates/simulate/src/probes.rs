//! A sample of k-mers whose exact counts the simulator keeps, to check a table that is too large for a reference.
//!
//! The sample depends only on the recipe, so every shard counts the same k-mers and their counts add up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use thresh_dna::LETTERS;

use crate::random::Rng;
use crate::sequencer::ADAPTER;
use crate::strand::reverse_complement;
use crate::{Alleles, Simulation};

/// Why a k-mer was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeKind {
    /// It comes from a satellite, the adapter or poly-G, and so is very frequent.
    Hot,
    /// It comes from a random place in the genome, and so is nearly always solid.
    Genomic,
    /// It covers a wrong base call in some read, and so usually occurs once.
    Miscalled,
    /// It consists of random letters, and so is nearly always absent.
    Random,
}

/// A k-mer and its count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The canonical k-mer, which is the strand that sorts first.
    pub kmer: String,
    /// Why it was chosen.
    pub kind: ProbeKind,
    /// The number of its occurrences on either strand.
    pub count: u64,
}

/// Chooses the very frequent k-mers, and up to `each` of every other kind. All are distinct, and start with a count of
/// 0.
pub fn choose(simulation: &Simulation, k: usize, each: u64) -> Vec<Probe> {
    if each == 0 {
        return Vec::new();
    }
    let genome = simulation.genome();
    let mut rng = Rng::new(simulation.recipe().seed, "probes");
    let read_through = ADAPTER.iter().chain(&[b'G'; thresh_dna::GREATEST_K]).take(k).copied().collect();
    let hot = genome.satellites(k).chain([read_through, vec![b'G'; k]]);
    let mut kmers: Vec<_> = hot.map(|kmer| (ProbeKind::Hot, kmer)).collect();
    for _ in 0..each {
        let start = rng.below(genome.subgenome_len().saturating_sub(k as u64));
        let (chromosome, start) = genome.place_round(rng.below(genome.ploidy()), start + k as u64 / 2, k as u64);
        let genomic = genome.alleles(chromosome, start..start + k as u64, Alleles::Haplotype(0));
        kmers.extend((genomic.len() == k).then_some((ProbeKind::Genomic, genomic)));
        kmers.extend(miscalled(simulation, k, &mut rng).map(|kmer| (ProbeKind::Miscalled, kmer)));
        kmers.push((ProbeKind::Random, (0..k).map(|_| LETTERS[rng.index(4)]).collect()));
    }
    let mut seen = BTreeSet::new();
    let probes = kmers.into_iter().map(|(kind, kmer)| {
        let lesser = reverse_complement(&kmer).collect::<Vec<_>>().min(kmer);
        Probe { kmer: lesser.into_iter().map(char::from).collect(), kind, count: 0 }
    });
    probes.filter(|probe| seen.insert(probe.kmer.clone())).collect()
}

/// Looks through 16 read pairs, from a random one on, for a k-mer that covers a wrong base call.
fn miscalled(simulation: &Simulation, k: usize, rng: &mut Rng) -> Option<Vec<u8>> {
    let first = rng.below(simulation.pairs());
    let mut found = None;
    simulation.sequence(first..simulation.pairs().min(first + 16), |_, [read, _]| {
        let over_miscall = read.miscalls.first().and_then(|at| read.letters.windows(k).nth(at.saturating_sub(k / 2)));
        if let Some(kmer) = over_miscall.filter(|kmer| !kmer.contains(&b'N')) {
            found = Some(kmer.to_vec());
        }
    });
    found
}
