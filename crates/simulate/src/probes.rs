//! A sample of k-mers whose exact counts the simulator keeps, to check a table that is too large for a reference.
//!
//! The sample depends only on the recipe, so every shard counts the same k-mers and their counts add up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use thresh_dna::LETTERS;

use crate::Simulation;
use crate::chance::Dice;
use crate::sequencer::ADAPTER;
use crate::strand::reverse_complement;

/// Why a k-mer was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeKind {
    /// Of a satellite, the adapter or poly-G.
    Hot,
    /// From a random place in the genome, so nearly always solid.
    Genomic,
    /// Over a miscall in some read, so usually a singleton.
    Miscalled,
    /// Random letters, so nearly always absent.
    Random,
}

/// A k-mer and its count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Probe {
    /// The alphabetically lesser strand.
    pub kmer: String,
    /// Why it was chosen.
    pub kind: ProbeKind,
    /// Its occurrences, on either strand.
    pub count: u64,
}

/// The hot k-mers, and up to `each` of every other kind. All are distinct, and their counts are zero.
pub fn choose(simulation: &Simulation, k: usize, each: u64) -> Vec<Probe> {
    if each == 0 {
        return Vec::new();
    }
    let genome = simulation.genome();
    let mut dice = Dice::new(simulation.recipe().seed, "probes");
    let read_through = ADAPTER.iter().chain(&[b'G'; 128]).take(k).copied().collect();
    let hot = genome.satellites(k).chain([read_through, vec![b'G'; k]]);
    let mut kmers: Vec<_> = hot.map(|kmer| (ProbeKind::Hot, kmer)).collect();
    for _ in 0..each {
        let start = dice.below(genome.chromosome_len().saturating_sub(k as u64));
        kmers.push((ProbeKind::Genomic, genome.letters(dice.below(genome.ploidy()), start..start + k as u64)));
        kmers.extend(miscalled(simulation, k, &mut dice).map(|kmer| (ProbeKind::Miscalled, kmer)));
        kmers.push((ProbeKind::Random, (0..k).map(|_| LETTERS[dice.index(4)]).collect()));
    }
    let mut seen = BTreeSet::new();
    let probes = kmers.into_iter().map(|(kind, kmer)| {
        let lesser = reverse_complement(&kmer).collect::<Vec<_>>().min(kmer);
        Probe { kmer: lesser.into_iter().map(char::from).collect(), kind, count: 0 }
    });
    probes.filter(|probe| seen.insert(probe.kmer.clone())).collect()
}

/// A k-mer over a miscall, if a few pairs from a random place have one.
fn miscalled(simulation: &Simulation, k: usize, dice: &mut Dice) -> Option<Vec<u8>> {
    let first = dice.below(simulation.pairs());
    let mut found = None;
    simulation.sequence(first..simulation.pairs().min(first + 16), |_, [read, _]| {
        let over_miscall = read.miscalls.first().and_then(|at| read.letters.windows(k).nth(at.saturating_sub(k / 2)));
        if let Some(kmer) = over_miscall.filter(|kmer| !kmer.contains(&b'N')) {
            found = Some(kmer.to_vec());
        }
    });
    found
}
