//! What a job needs of memory, disk, network and processors for each base of its reads. `journal/plan.md` has the measurements.
//!
//! Part of either need goes with the reads, and the rest with the size of the graph. That grows with the genome and with its
//! heterozygosity, so the same amount of reads needs more if it covers a larger genome less deeply.

use std::path::PathBuf;

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;
use thresh_cluster::LocalSample;
use thresh_rules::Options;
use thresh_rules::hifi::graph::Graph;

use super::input_size::InputSize;

/// At most about so many bases are read to guess the coverage, which takes seconds.
const MOST_PROFILED_BASES: f64 = 4e9;
/// The spectrum has no peak below this coverage.
const LEAST_PROFILED_COVERAGE: f64 = 6.0;
/// If a smaller share of the reads could be read, it would hardly ever have that coverage.
const LEAST_PROFILED_SHARE: f64 = 0.1;
const USUAL_COVERAGE: f64 = 40.0;
const USUAL_KS_OF_SINGLE_READS: [usize; 3] = [63, 113, 127];
const USUAL_HETEROZYGOSITY: f64 = 0.0025;
/// At this heterozygosity, the graph takes twice as much as that of an inbred genome. It grows no further beyond twice this.
const DOUBLING_HETEROZYGOSITY: f64 = 0.005;

/// Bytes or nanoseconds for each base of the reads, and for each base of an inbred genome.
struct Rates(f64, f64);

const MEMORY: Rates = Rates(0.3, 12.5);
const MEMORY_FOR_UNITIGS: Rates = Rates(0.2, 10.0);
/// These are the two copies of the checkpoints, and what is spilled even with that memory. Saved batches come on top.
const DISK: Rates = Rates(0.06, 3.0);
const DISK_FOR_UNITIGS: Rates = Rates(0.03, 0.0);
/// The contigs and the scaffolds are written, and read back.
const RESULTS: Rates = Rates(0.0, 3.6);
/// These are the bytes that go to their owners, whether on the sender's own node or not. Copies of batches come on top.
const TRAFFIC: Rates = Rates(0.68, 17.0);
const TRAFFIC_FOR_UNITIGS: Rates = Rates(1.06, 3.0);
/// These are of AMD EPYC processors with two threads on each core.
const CPU: Rates = Rates(19.0, 270.0);
const CPU_FOR_UNITIGS: Rates = Rates(17.0, 60.0);
/// The same for HiFi reads alone, which `journal/hifi.md` has measured. Their traffic is that of a genome of young repeats.
const fn needs_of_hifi(results: f64) -> Needs {
    Needs { memory: 0.4, disk: 0.15, traffic: 2.3, cpu_nanoseconds: 32.0, passes: 2.0, results }
}
/// Beside short reads they need 12x, but the coverage is only estimated.
const LEAST_COVERAGE_BESIDE_SHORT: f64 = 8.0;
/// What a table needs for each base of the reads, and for each byte that is sorted.
const MEMORY_FOR_TABLE: (f64, f64) = (0.55, 1.5);
const CPU_FOR_TABLE: (f64, f64) = (9.0, 8.0);
/// The bytes of super-k-mers for each base, and what comes on top if that is divided by k.
const SCATTERED: (f64, f64) = (0.42, 15.5);
/// The distinct k-mers for each base of a genome of repeats, and what each base of k adds to that.
const DISTINCT_SHARE: (f64, f64) = (0.35, 0.0055);
/// Each error in the reads makes k singletons.
const ERROR_RATE: f64 = 0.0011;
/// What is spilled, as a share of the liked pool, for each time that this is larger than the real one. That share has a limit.
const SPILLED_PER_SHORTFALL: f64 = 0.11;
const MOST_SPILLED: f64 = 3.0;
/// The recruited reads make way first. They add this share, and all of it is spilled at this shortfall.
const SPILLED_RECRUITS: (f64, f64) = (0.16, 1.5);
/// Some of what is spilled is read in each pass of extension.
const READS_PER_SPILLED_BYTE: f64 = 1.95;
/// The passes over the saved reads: to sample, count, place and recruit. Piles take two more, and plain unitigs need only one.
const PASSES: f64 = 4.0;
const PASSES_FOR_PILES: f64 = 2.0;
/// A sample that is read less deeply than this has no piles.
const LEAST_PILED_COVERAGE: f64 = 20.0;

/// What ordering the contigs takes for each base of Hi-C, and for each of a relative.
pub struct OrderingRates(f64, f64);

/// These are of the runs at 16 Gb in `journal/chromosomes.md`.
pub const TRAFFIC_FOR_ORDERING: OrderingRates = OrderingRates(1.2, 4.4);
pub const CPU_FOR_ORDERING: OrderingRates = OrderingRates(15.0, 55.0);

impl OrderingRates {
    pub fn of(&self, hic_bases: u64, relative_bases: u64) -> f64 {
        self.0 * hic_bases as f64 + self.1 * relative_bases as f64
    }
}

/// What all nodes need together, for each base of the reads. Sizes are in bytes.
#[derive(Clone, Copy)]
pub struct Needs {
    /// The most that they hold at one time.
    pub memory: f64,
    /// The most that they have on disk besides their batches, if they have enough memory.
    pub disk: f64,
    /// What they send to the owners of k-mers and unitigs, themselves included.
    pub traffic: f64,
    pub cpu_nanoseconds: f64,
    /// The number of times that they read the saved batches.
    passes: f64,
    pub results: f64,
}

impl Needs {
    /// All that goes to and from disk, but for the writing of batches and checkpoints. One copy of the reads takes so many `saved` bytes.
    pub fn further_bytes_moved(self, bases: u64, saved: u64, spilled: u64) -> u64 {
        let of_spills = (1.0 + READS_PER_SPILLED_BYTE) * spilled as f64;
        (self.passes * saved as f64 + of_spills + self.results * bases as f64) as u64
    }
}

/// What is known or assumed of the genome.
#[derive(Clone, Copy, Serialize)]
pub struct Genome {
    pub coverage: f64,
    pub heterozygosity: f64,
    /// Whether the coverage is only a guess.
    pub is_assumed: bool,
    /// Whether the reads are long ones that are assembled alone.
    #[serde(skip)]
    pub has_hifi_alone: bool,
    /// What the rounds before the last send, for each byte that the rest of the job does.
    #[serde(skip)]
    earlier_traffic: f64,
}

impl Genome {
    /// Guesses it from the starts of the files, unless they are too large for that.
    pub fn of(files: &[(&PathBuf, &InputSize)], options: &Options, are_pairs: bool) -> Result<Self> {
        let bases = files.iter().map(|it| it.1.bases()).sum::<u64>().max(1) as f64;
        let share = (MOST_PROFILED_BASES / bases).min(1.0);
        let sample = LocalSample::new((share * bases) as u64);
        if share >= LEAST_PROFILED_SHARE {
            let threads = rayon::current_num_threads().div_ceil(files.len());
            let read =
                |(path, size): &(&PathBuf, &InputSize)| size.read_share(path, share, threads, |it| sample.add(it));
            files.par_iter().try_for_each(read)?;
        }
        if let Some((size, heterozygosity, ks)) = sample.guess(options, are_pairs) {
            return Ok(Self {
                coverage: bases / size,
                heterozygosity,
                is_assumed: false,
                has_hifi_alone: false,
                earlier_traffic: earlier_traffic(&ks),
            });
        }
        let assumed = USUAL_COVERAGE.min(LEAST_PROFILED_COVERAGE / share);
        let coverage = options.genome_size.map_or(assumed, |size| bases / size as f64);
        Ok(Self { is_assumed: options.genome_size.is_none(), ..Self::with_coverage(coverage, options, are_pairs) })
    }

    /// A genome of repeats, of which only the coverage is known.
    pub fn with_coverage(coverage: f64, options: &Options, are_pairs: bool) -> Self {
        let has_usual_ks = options.ks.is_empty() && !are_pairs && !options.unitigs;
        let earlier_traffic = earlier_traffic(if has_usual_ks { &USUAL_KS_OF_SINGLE_READS } else { &options.ks });
        Self {
            coverage,
            heterozygosity: USUAL_HETEROZYGOSITY,
            is_assumed: false,
            has_hifi_alone: false,
            earlier_traffic,
        }
    }

    /// What its assembly needs.
    pub fn needs(self, options: &Options) -> Needs {
        let [memory, disk, traffic, cpu] = match options.unitigs {
            true => [MEMORY_FOR_UNITIGS, DISK_FOR_UNITIGS, TRAFFIC_FOR_UNITIGS, CPU_FOR_UNITIGS],
            false => [MEMORY, DISK, TRAFFIC, CPU],
        }
        .map(|rates| self.per_base(rates));
        let of_piles = if self.coverage < LEAST_PILED_COVERAGE { 0.0 } else { PASSES_FOR_PILES };
        let of_short_reads = Needs {
            memory,
            disk,
            traffic: (1.0 + self.earlier_traffic) * traffic,
            cpu_nanoseconds: self.work_of_rounds() * cpu,
            passes: if options.unitigs { 1.0 } else { PASSES + of_piles },
            results: self.per_base(RESULTS),
        };
        if self.has_hifi_alone { needs_of_hifi(of_short_reads.results) } else { of_short_reads }
    }

    /// What a table of its k-mers needs. Most of that goes with their number, since they are sorted.
    pub fn needs_of_table(self, k: usize, has_singletons: bool) -> Needs {
        let (record_bytes, k) = ((1 + k.div_ceil(32)) as f64 * 8.0, k as f64);
        let of_genome = (DISTINCT_SHARE.0 + DISTINCT_SHARE.1 * k).min(1.0) * (1.0 + 2.0 * self.heterozygosity * k);
        let kmers = (of_genome / self.coverage + f64::from(has_singletons) * ERROR_RATE * k).min(1.0);
        let sorted = kmers * record_bytes;
        Needs {
            memory: MEMORY_FOR_TABLE.0 + MEMORY_FOR_TABLE.1 * sorted,
            disk: 0.0,
            traffic: SCATTERED.0 + SCATTERED.1 / k + sorted,
            cpu_nanoseconds: CPU_FOR_TABLE.0 + CPU_FOR_TABLE.1 * sorted,
            passes: 1.0,
            results: kmers * (k + 1.0) / 4.0,
        }
    }

    /// The same genome as long reads cover it, if they may be deep enough to take the place of the short ones. It takes the bases of both.
    pub fn by_long_reads(self, short: u64, long: u64) -> Option<Self> {
        let coverage = self.coverage * long as f64 / short.max(1) as f64;
        (coverage >= LEAST_COVERAGE_BESIDE_SHORT).then_some(Self { coverage, ..self })
    }

    /// What one node must hold of the graph of so many bases of reads, since it cannot be spilled. It has each read that no other
    /// contains, and so grows as the `lengths` of a sample of them get shorter or more even.
    pub fn unspillable_bytes(self, bases: u64, mut lengths: Vec<u64>) -> u64 {
        let (sampled, haplotypes) = (lengths.iter().sum::<u64>() as f64, 1.0 + f64::from(self.heterozygosity > 0.0002));
        if sampled == 0.0 {
            return 0;
        }
        // A longer read contains one if it starts at any of so many places as it has more bases.
        let starts_per_base = self.coverage.max(LEAST_PROFILED_COVERAGE) / haplotypes / sampled;
        lengths.sort_unstable_by_key(|&length| std::cmp::Reverse(length));
        let (mut longer_bases, mut uncontained) = (0, 0.0);
        for (longer, length) in (0..).zip(lengths) {
            uncontained += (-starts_per_base * (longer_bases - longer * length) as f64).exp();
            longer_bases += length;
        }
        let reads = (uncontained * bases as f64 / sampled) as u64;
        Graph::bytes(reads, 2 * reads)
    }

    /// All that is ever spilled by nodes whose `pools` have so many bytes in all, and should have had the `liked` ones.
    pub fn spilled_bytes(self, liked: u64, pools: u64) -> u64 {
        let shortfall = (liked as f64 / pools.max(1) as f64 - 1.0).max(0.0);
        let of_recruits = SPILLED_RECRUITS.0 * (shortfall / SPILLED_RECRUITS.1).min(1.0);
        let share = (SPILLED_PER_SHORTFALL * shortfall + of_recruits).min(MOST_SPILLED);
        (self.work_of_rounds() * liked as f64 * share) as u64
    }

    /// The work of the job, as a multiple of that with one round. A further round adds a third as much to it as to the traffic.
    fn work_of_rounds(self) -> f64 {
        1.0 + self.earlier_traffic / 3.0
    }

    fn per_base(self, Rates(of_reads, of_genome): Rates) -> f64 {
        let alleles = (self.heterozygosity / DOUBLING_HETEROZYGOSITY).min(2.0);
        of_reads + of_genome * (1.0 + alleles) / self.coverage.max(LEAST_PROFILED_COVERAGE)
    }
}

/// See [`Genome::earlier_traffic`]. A smaller k cuts the reads into more pieces.
fn earlier_traffic(ks: &[usize]) -> f64 {
    ks.iter().rev().skip(1).map(|&k| 0.25 + 18.0 / k as f64).sum()
}
