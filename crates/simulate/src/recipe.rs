//! The parameters of a simulation. The genome and the reads depend on nothing else.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// The mean rates of error that the three scores of a cereal's reads can give.
pub(crate) const ERROR_RATES: std::ops::RangeInclusive<f64> = 0.000_2..=0.01;

/// For every usual minimizer length m, this sequence contains an m-mer whose hash in the k-mer table is smaller than
/// nearly all others. That m-mer is therefore the minimizer of nearly every k-mer that contains it, which overloads one
/// partition. The sequence was found by trying random ones, and must be replaced if the table's hash changes.
const LOW_HASH_MOTIF: &str = "AAACCAGTTCCATTGCGGCT";

/// A named starting point for a [`Recipe`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Profile {
    /// A hexaploid that is mostly transposons; 0.18% errors, adapters and poly-G
    Wheat,
    /// A hexaploid with heterozygosity, indels, nested transposons, organelles, GC bias, PCR duplicates and true
    /// quality scores
    Plant,
    /// A plant that is hard for long reads: young transposons, duplications, long arrays, rDNA, microsatellites and
    /// telomeres. Its long reads have organelles, errors that recur, adapters and dips in coverage
    Cereal,
    /// Wheat with 20% satellite and 10% adapter dimers
    Skew,
    /// Wheat with 0.5% errors
    Noisy,
    /// One chromosome with a few repeats, like a bacterium's
    Haploid,
    /// Two haplotypes 0.5% apart, with 30% repeats
    Diploid,
    /// One random chromosome and perfect reads
    Clean,
    /// Hostile: two thousand k-mers make up most of the input
    Hot,
    /// Hostile: wheat in which one minimizer is shared by several percent of all distinct k-mers
    Motif,
    /// Hostile: wheat with its reads sorted by position
    Sorted,
    /// Hostile: wheat in files whose sizes differ a thousandfold
    Lopsided,
}

/// A genome and how it is sequenced. Shares and rates are fractions of 1.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recipe {
    /// The source of all randomness.
    pub seed: u64,
    /// The length of all chromosomes together.
    pub genome_size: u64,
    /// The number of subgenomes, which all descend from one ancestor.
    pub ploidy: u64,
    /// The number of chromosomes into which each subgenome is cut.
    #[serde(default = "one", skip_serializing_if = "is_one")]
    pub chromosomes: u64,
    /// Substitutions per base between two subgenomes, where both kept the ancestor's sequence.
    pub divergence: f64,
    /// The share of the genome in transposons.
    pub transposons: f64,
    /// Transposon families for each megabase of genome.
    pub families_per_mb: f64,
    /// Substitutions per base between the oldest copy of a transposon and its family. Most copies are far younger.
    pub transposon_age: f64,
    /// The share of the genome in tandem arrays.
    pub satellites: f64,
    /// The number of monomers that those arrays are made of.
    pub satellite_families: u64,
    /// The share of a chromosome's repeats that are its own rather than the ancestor's.
    pub private_repeats: f64,
    /// Up to 32 letters that are planted all over the genome.
    pub motif: String,
    /// The share of 32-base words that begin with the motif.
    pub motif_rate: f64,
    /// Bases read for each base of the genome.
    pub coverage: f64,
    /// Local coverage lies between `1 / (1 + unevenness)` and `1 / (1 - unevenness)` of the mean.
    pub unevenness: f64,
    /// The length of every read.
    pub read_length: usize,
    /// The mean length of a normal fragment.
    pub insert_size: u64,
    /// The rate of wrong base calls. One in a hundred of them is an N.
    pub error_rate: f64,
    /// The share of fragments that are shorter than a read, which then runs into the adapter and poly-G.
    pub short_inserts: f64,
    /// The share of fragments with no insert at all.
    pub adapter_dimers: f64,
    /// The share of the genome's GGC motifs after which half of the reads lose their phase, and end in a tail of quality 2.
    #[serde(default)]
    pub dephasing: f64,
    /// Places in each megabase that no fragment spans, as at hairpins that PCR cannot copy.
    #[serde(default)]
    pub dropouts_per_mb: f64,
    /// The share of the places at which fragments can end, unless all can.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_sites: Option<f64>,
    /// The share of a plant's fragments that are of the second haplotype, unless half are.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_haplotype: Option<f64>,
    /// If present, the reads are Nextera mate pairs of fragments of about this length.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mate_pairs: Option<u64>,
    /// Whether fragments come in order of position. A shard then covers only a slice of the genome.
    pub sorted: bool,
    /// If present, transposons nest, errors follow the quality scores, and these further parameters apply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub plant: Option<PlantRecipe>,
    /// If present beside `plant`, the genome and its long reads have what is hard for an assembler of those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cereal: Option<CerealRecipe>,
}

fn one() -> u64 {
    1
}

fn is_one(number: &u64) -> bool {
    *number == 1
}

/// The parameters that only the profile `cereal` has.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CerealRecipe {
    /// The share of the transposons that are copies of an active element, and differ from it by at most 0.2%. A third of them equal it.
    pub young_transposons: f64,
    /// The share of the genome in segmental duplications, of up to 100 kb.
    pub duplications: f64,
    /// The share of the genome in satellite arrays of up to 260 kb.
    pub long_arrays: f64,
}

/// The parameters that only the profiles `plant` and `cereal` have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlantRecipe {
    /// Variants per base between the two haplotypes of a chromosome. One in ten is an indel.
    pub heterozygosity: f64,
    /// The share of fragments that come from the organelles. They are in addition to the recipe's coverage.
    pub organelles: f64,
    /// At 20% and at 70% GC, coverage is `1 / (1 + gc_bias)` of that at 45%.
    pub gc_bias: f64,
    /// The share of pairs that read an earlier pair's fragment again.
    pub duplicates: f64,
}

impl Recipe {
    /// Gives the profile's recipe, with a coverage of 40x.
    pub fn new(profile: Profile, genome_size: u64, seed: u64) -> Self {
        let wheat = Self::wheat(genome_size, seed);
        let simple = Self { ploidy: 1, satellites: 0.0, private_repeats: 0.0, ..wheat.clone() };
        match profile {
            Profile::Wheat | Profile::Lopsided => wheat,
            Profile::Plant => {
                let plant = PlantRecipe { heterozygosity: 0.005, organelles: 0.04, gc_bias: 1.5, duplicates: 0.08 };
                Self { transposons: 0.8, plant: Some(plant), ..wheat }
            }
            Profile::Cereal => {
                let cereal = CerealRecipe { young_transposons: 0.25, duplications: 0.03, long_arrays: 0.015 };
                let plant = Self::new(Profile::Plant, genome_size, seed);
                let inbred = plant.plant.map(|plant| PlantRecipe { heterozygosity: 0.0, ..plant });
                Self { satellites: 0.005, plant: inbred, cereal: Some(cereal), ..plant }
            }
            Profile::Skew => {
                Self { transposons: 0.59, satellites: 0.2, short_inserts: 0.05, adapter_dimers: 0.1, ..wheat }
            }
            Profile::Noisy => Self { error_rate: 0.005, ..wheat },
            Profile::Haploid => Self { transposons: 0.03, ..simple },
            Profile::Diploid => {
                Self { ploidy: 2, divergence: 0.005, transposons: 0.3, private_repeats: 0.02, ..simple }
            }
            Profile::Clean => Self {
                transposons: 0.0,
                unevenness: 0.0,
                error_rate: 0.0,
                short_inserts: 0.0,
                adapter_dimers: 0.0,
                ..simple
            },
            Profile::Hot => Self { transposons: 0.0, satellites: 0.85, satellite_families: 8, ..wheat },
            Profile::Motif => Self { motif_rate: 0.1, ..wheat },
            Profile::Sorted => Self { sorted: true, ..wheat },
        }
    }

    fn wheat(genome_size: u64, seed: u64) -> Self {
        Self {
            seed,
            genome_size,
            ploidy: 3,
            chromosomes: 1,
            divergence: 0.03,
            transposons: 0.72,
            families_per_mb: 1.4,
            transposon_age: 0.055,
            satellites: 0.02,
            satellite_families: 4,
            private_repeats: 1.0,
            motif: LOW_HASH_MOTIF.into(),
            motif_rate: 0.0,
            coverage: 40.0,
            unevenness: 0.2,
            read_length: 150,
            insert_size: 400,
            error_rate: 0.0018,
            short_inserts: 0.02,
            adapter_dimers: 0.005,
            dephasing: 0.0,
            dropouts_per_mb: 0.0,
            cut_sites: None,
            second_haplotype: None,
            mate_pairs: None,
            sorted: false,
            plant: None,
            cereal: None,
        }
    }

    /// Refuses what cannot be simulated, naming the option to change.
    pub(crate) fn check(&self) -> Result<()> {
        let mut ranges = vec![
            ("--ploidy", self.ploidy as f64, 1.0..=64.0),
            ("--chromosomes", self.chromosomes as f64, 1.0..=100.0),
            ("--divergence", self.divergence, 0.0..=0.5),
            ("--transposons", self.transposons, 0.0..=1.0),
            ("--satellites", self.satellites, 0.0..=1.0),
            ("--transposons plus --satellites", self.transposons + self.satellites, 0.0..=1.0),
            ("--families-per-mb", self.families_per_mb, 0.0..=10_000.0),
            ("--transposon-age", self.transposon_age, 0.0..=0.25),
            ("--satellite-families", self.satellite_families as f64, 1.0..=10_000.0),
            ("--private-repeats", self.private_repeats, 0.0..=1.0),
            ("--motif-rate", self.motif_rate, 0.0..=1.0),
            ("--coverage", self.coverage, 0.0..=1e9),
            ("--unevenness", self.unevenness, 0.0..=0.99),
            ("--read-length", self.read_length as f64, 1.0..=2_000.0),
            ("--insert-size", self.insert_size as f64, self.read_length as f64..=100_000.0),
            ("--error-rate", self.error_rate, 0.0..=0.25),
            ("--short-inserts", self.short_inserts, 0.0..=1.0),
            ("--adapter-dimers", self.adapter_dimers, 0.0..=1.0),
            ("--dephasing", self.dephasing, 0.0..=1.0),
            ("--dropouts-per-mb", self.dropouts_per_mb, 0.0..=1000.0),
            ("--cut-sites", self.cut_sites.unwrap_or(1.0), 0.005..=1.0),
            ("--second-haplotype", self.second_haplotype.unwrap_or(0.5), 0.0..=1.0),
        ];
        ranges.extend(
            self.mate_pairs.map(|size| ("--mate-pairs", size as f64, 4.0 * self.insert_size as f64..=20_000.0)),
        );
        if let Some(plant) = self.plant {
            ensure!(!self.sorted && self.motif_rate == 0.0, "the profile plant has no --sorted and no --motif-rate");
            ranges.extend([
                ("--heterozygosity", plant.heterozygosity, 0.0..=0.1),
                ("--organelles", plant.organelles, 0.0..=0.9),
                ("--gc-bias", plant.gc_bias, 0.0..=100.0),
                ("--duplicates", plant.duplicates, 0.0..=0.9),
                ("--error-rate", self.error_rate, ERROR_RATES),
                ("--satellites", self.satellites, 0.0..=0.125),
            ]);
        }
        if let Some(cereal) = self.cereal {
            ranges.extend([
                ("--young-transposons", cereal.young_transposons, 0.0..=1.0),
                ("--duplications", cereal.duplications, 0.0..=0.05),
                ("--long-arrays", cereal.long_arrays, 0.0..=0.05),
            ]);
        }
        for (option, value, range) in ranges {
            ensure!(range.contains(&value), "{option} is {value}: give {} to {}", range.start(), range.end());
        }
        let least = 2 * self.insert_size.max(self.mate_pairs.unwrap_or(0)) * self.ploidy * (2 * self.chromosomes - 1);
        ensure!(self.genome_size >= least, "--genome-size must be at least {least}: two inserts for each chromosome");
        let is_dna = self.motif.bytes().all(|letter| b"ACGT".contains(&letter));
        ensure!(is_dna && (1..=32).contains(&self.motif.len()), "--motif must be 1 to 32 letters of ACGT");
        Ok(())
    }
}
