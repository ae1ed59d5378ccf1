//! Judges a finished assembly: warns of what is poor about it and about its reads, with what to try.

use thresh_rules::Haplotypes;
use thresh_rules::warning::{Code, Warning};

use crate::sample_warnings::{has_thin_contaminant, is_near_size, sample_warnings};
use crate::sampled_kmers::{completeness, has_minor_variants, unassembled_share, usual_count};
use crate::text::{self, exact, percent, rounded};
use crate::{COMPLETENESS_K, Estimate, Measurements, Run};

/// Illumina's reads have a few errors in a thousand bases.
const GREATEST_GOOD_ERROR_RATE: f64 = 0.01;
/// With less coverage, only repeats stand clear of the errors, and they pass for the genome.
const LEAST_MEASURED_COVERAGE: f64 = 5.0;
/// With less coverage than this, gaps between reads break contigs more often than repeats do.
const LEAST_GOOD_COVERAGE: f64 = 15.0;
/// The sizes of a sound assembly, as shares of the genome. Short reads always miss some satellites and young repeats.
const GOOD_SIZES: std::ops::RangeInclusive<f64> = 0.8..=1.25;
/// The genome's size, as a multiple of a given one that is right to within a quarter.
const TIMES_GIVEN_SIZE: [f64; 2] = [0.8, 4.0 / 3.0];
/// Contigs of the given size that have a smaller share of the genome's k-mers have merged its subgenomes.
const LEAST_GOOD_COMPLETENESS: f64 = 0.62;
/// No short-read sequencer gives longer reads, even with overlapping mates merged.
const LONGEST_SHORT_READ: f64 = 600.0;
/// A few long sequences among the reads are not worth a warning.
const LEAST_LONG_SHARE: f64 = 0.01;
/// Chimeric fragments and misplaced reads put the mates of a few pairs elsewhere.
const LEAST_GOOD_INWARD_PERCENT: u64 = 94;
/// Shorter reads allow no k at which the copies of most transposons differ.
const LEAST_GOOD_READ: f64 = 90.0;
/// Below this N50, a choice that is known to shorten contigs is worth a warning.
const MODEST_N50: u64 = 5000;
/// Below this N50, most genes are in pieces.
const POOR_N50: u64 = 1000;
/// With a lower k-mer depth than this in the first round, a tenth of the genome's k-mers are not solid.
const LEAST_GOOD_DEPTH: f64 = 4.0;
/// A k is too small if one that is greater by so much would still have [`AMPLE_DEPTH`].
const WORTHWHILE_RISE: usize = 30;
const AMPLE_DEPTH: f64 = 10.0;
const SECOND_INDIVIDUAL: &str = "the reads look like a mixture of related individuals, or come from an autopolyploid: most \
    variants are carried by 15% to 30% of the reads rather than by half; check for samples that were pooled or swapped";

impl Run {
    /// Fills in the estimates and the completeness, and adds the warnings that they and the contigs call for.
    pub fn assess(&mut self, measurements: &Measurements) {
        if let Some(hifi) = self.hifi {
            return self.warn(hifi.warnings().chain(self.wrong_size_of_hifi()));
        }
        let Measurements { genome, sampled_kmers, rare_kmers, .. } = measurements;
        let measured = genome.map(|genome| (genome, Estimate::of(&genome, self.trimmed_bases())));
        let genome;
        (genome, self.estimate) = measured.filter(|it| it.1.coverage >= LEAST_MEASURED_COVERAGE).unzip();
        let usual = self.usual_count(measurements);
        let unassembled = usual.map_or(0.0, |usual| unassembled_share(sampled_kmers, usual));
        self.kmer_completeness = genome.zip(usual).and_then(|(genome, usual)| {
            completeness(sampled_kmers, usual, &genome, has_thin_contaminant(&genome, unassembled))
        });
        // Exact unitigs are not meant to be an assembly of the genome.
        if self.options.unitigs {
            self.warn((genome.is_none() && self.options.min_count.is_none()).then(|| {
                Code::NoPeak.saying(
                    "the k-mer spectrum has no peak, so --min-count auto took the least threshold, and errors that are seen \
                     twice are in the unitigs; give --min-count if the reads are deep",
                )
            }));
            return;
        }
        self.warn(Code::RepeatedReads.if_any(rare_kmers.share_given_twice().map(given_twice)));
        let is_settled = |&size: &u64| measurements.fits_size || genome.is_some_and(|it| is_near_size(size, &it));
        let settled_size = self.options.genome_size.filter(is_settled);
        if let (Some(genome), Some(estimate)) = (genome, self.estimate) {
            self.warn(sample_warnings(&genome, unassembled, estimate.coverage, &self.options, settled_size));
            // The errors of noisy reads recur often enough to pass for such variants.
            if genome.error_rate <= GREATEST_GOOD_ERROR_RATE
                && usual.is_some_and(|it| has_minor_variants(sampled_kmers, it))
            {
                self.warn([Code::MixedIndividuals.saying(SECOND_INDIVIDUAL)]);
            }
            let genome_size = self.options.genome_size.unwrap_or(estimate.genome_size);
            self.estimate = Some(Estimate { genome_size, ..estimate });
        }
        let causes = [
            Code::UnusedLongReads.if_any(self.long_reads(measurements.long_reads)),
            Code::DistantMates.if_any(self.distant_mates()),
            Code::ShortReads.if_any(self.short_reads()),
            Code::NoisyReads.if_any(self.noisy_reads()),
            self.low_coverage(),
            Code::UnsuitableK.if_any(self.unsuitable_k()),
            Code::UnsuitableMinCount.if_any(self.high_min_count()),
        ];
        self.warn(causes.into_iter().flatten());
        let wrong_size = genome.and_then(|it| self.wrong_size(it.size, settled_size));
        let effect = wrong_size.or_else(|| Code::ShortContigs.if_any(self.short_contigs()));
        let no_pairs = Code::UnpairedReads.if_any(self.no_pairs(measurements.may_have_overlooked_mates));
        let no_pairs = no_pairs.filter(|it| !self.warning_codes.contains(&it.code));
        self.warn(no_pairs.into_iter().chain(effect));
    }

    fn warn(&mut self, warnings: impl IntoIterator<Item = Warning>) {
        for Warning { code, sentence } in warnings {
            self.warning_codes.push(code);
            self.warnings.push(sentence);
        }
    }

    /// The count that a sampled k-mer of one copy usually has.
    pub(crate) fn usual_count(&self, measurements: &Measurements) -> Option<f64> {
        usual_count(&measurements.sampled_kmers, self.depth(COMPLETENESS_K)?)
    }

    fn trimmed_bases(&self) -> u64 {
        self.job.bases - self.trimming.map_or(0, |trimming| trimming.bases())
    }

    /// The mean length of the reads after trimming, without the adapter dimers.
    pub(crate) fn read_length(&self) -> f64 {
        let reads = self.job.reads - self.trimming.map_or(0, |trimming| trimming.dimer_reads);
        self.trimmed_bases() as f64 / reads.max(1) as f64
    }

    /// Predicts the mean count of a single-copy k-mer at any k. That is good enough for advice, but no figure follows from it.
    pub(crate) fn depth(&self, k: usize) -> Option<f64> {
        let Estimate { coverage, error_rate, .. } = self.estimate?;
        Some(coverage * (1.0 - (k - 1) as f64 / self.read_length()).max(0.0) * (1.0 - error_rate).powi(k as i32))
    }

    /// The length of the contigs as a share of the estimated genome.
    pub(crate) fn share_of_genome(&self) -> Option<f64> {
        Some(self.contig_bases as f64 / self.estimate?.genome_size as f64)
    }

    fn long_reads(&self, (reads, bases): (u64, u64)) -> Option<String> {
        let (length, share) = (bases as f64 / reads as f64, bases as f64 / self.job.bases as f64);
        (length > LONGEST_SHORT_READ && share >= LEAST_LONG_SHARE).then(|| {
            format!(
                "{} of the bases are in long reads, of {} on average; their k-mers were only counted; give them with \
                 --long-reads beside short reads, or try an assembler for long reads, such as hifiasm or Flye",
                percent(share),
                text::bases(length)
            )
        })
    }

    /// Mate pairs have been left out by now, so these are others.
    fn distant_mates(&self) -> Option<String> {
        let inward = self.pairing.as_ref()?.inward_percent;
        (inward < LEAST_GOOD_INWARD_PERCENT).then(|| {
            format!(
                "the mates of {}% of the placed pairs lie far from each other or face outwards, and may make false joins; \
                 check that the library has few chimeras, and give any Hi-C with --hic and mate pairs with --mate-pairs",
                100 - inward
            )
        })
    }

    fn short_reads(&self) -> Option<String> {
        let is_poor = self.n50 < MODEST_N50 || self.share_of_genome().is_some_and(|share| share < *GOOD_SIZES.start());
        (self.read_length() < LEAST_GOOD_READ && is_poor).then(|| {
            format!(
                "the reads are short, at {} on average, so they tell few repeats apart; reads of 150 bases or more would \
                 give longer contigs and more of the genome",
                text::bases(self.read_length())
            )
        })
    }

    fn noisy_reads(&self) -> Option<String> {
        let rate = self.estimate?.error_rate;
        (rate > GREATEST_GOOD_ERROR_RATE).then(|| {
            format!(
                "the reads are noisy, with about {} of their bases wrong; trim them by quality, as `fastp --cut_right` \
                 does, and check them for contamination",
                percent(rate)
            )
        })
    }

    fn low_coverage(&self) -> Option<Warning> {
        let Some(Estimate { coverage, .. }) = self.estimate else {
            let cause = "the k-mer spectrum has no peak, so the coverage is too low (under about 6x) or very uneven, or the \
                         reads are very noisy; give more reads of one genome, 30x if you can";
            return Some(Code::NoPeak.saying(cause));
        };
        (coverage < LEAST_GOOD_COVERAGE).then(|| {
            Code::LowCoverage.saying(format!(
                "the coverage is low, at about {coverage:.1}x, so gaps between reads break the contigs; give more reads, 30x \
                 if you can"
            ))
        })
    }

    fn unsuitable_k(&self) -> Option<String> {
        let (&first, &last) = (self.options.ks.first()?, self.options.ks.last()?);
        let (depth, greater) = (self.depth(first)?, last + WORTHWHILE_RISE);
        if depth < LEAST_GOOD_DEPTH {
            let depth = rounded(depth);
            return Some(format!(
                "k={first} is too large for these reads, which have each such k-mer only about {depth} times; leave out -k, \
                 or begin with a smaller k"
            ));
        }
        (greater <= thresh_dna::GREATEST_K && self.depth(greater)? >= AMPLE_DEPTH && self.n50 < MODEST_N50).then(|| {
            format!(
                "k={last} is too small for these reads, whose coverage allows a k of {greater} or more that would tell \
                 more repeats apart; leave out -k"
            )
        })
    }

    fn high_min_count(&self) -> Option<String> {
        let (given, k) = (self.options.min_count?, self.rounds.first()?.k);
        let depth = self.depth(k)?;
        (given > 2 && given as f64 > depth / 2.0 && self.n50 < MODEST_N50).then(|| {
            format!(
                "--min-count {given} discards much of the genome, whose k-mers are seen about {} times at k={k}; leave it out",
                rounded(depth)
            )
        })
    }

    fn no_pairs(&self, is_suspected: bool) -> Option<String> {
        (4 * self.job.pairs < self.job.reads && (is_suspected || self.n50 < MODEST_N50)).then(|| {
            format!(
                "{} of the reads were given as single reads; if they have mates, give them with -1 and -2 or \
                 --interleaved, since pairs make contigs several times longer",
                percent(1.0 - 2.0 * self.job.pairs as f64 / self.job.reads as f64)
            )
        })
    }

    /// A given size is only rough, so the `measured` one counts too, as far as that allows.
    fn wrong_size(&self, measured: f64, given: Option<u64>) -> Option<Warning> {
        let (estimate, size) = (self.estimate?, given.map_or(measured, |it| it as f64));
        let [least, most] = TIMES_GIVEN_SIZE.map(|times| times * size);
        let [share, of_measured] = [size, measured.clamp(least, most)].map(|it| self.contig_bases as f64 / it);
        if GOOD_SIZES.contains(&share) || GOOD_SIZES.contains(&of_measured) {
            return Code::UnlikelyGenomeSize.if_any(given.and_then(|_| self.too_small_size(size)));
        }
        let collapsed = self.pairing.as_ref().is_some_and(|pairing| pairing.collapsed_alleles);
        let advice = if share < 1.0 {
            self.advice_on_repeats()
        } else if estimate.heterozygosity > 0.001 && !collapsed {
            "the sample is heterozygous and both haplotypes were written; give pairs and --haplotypes collapse to get one"
        } else {
            "look for contaminants in the report's chart of depth against GC, and for alleles that were written twice, \
             which purge_dups or Redundans can remove"
        };
        let genome = match given {
            Some(_) => format!("--genome-size {}; check that size, and if it is right,", text::bases(size)),
            None => format!("the estimated genome of {};", text::bases(size)),
        };
        let code = if share < 1.0 { Code::SmallAssembly } else { Code::LargeAssembly };
        Some(code.saying(format!("the contigs add up to {} of {genome} {advice}", percent(share))))
    }

    /// HiFi reads alone do not measure the genome, so only a given size can judge their contigs.
    fn wrong_size_of_hifi(&self) -> Option<Warning> {
        let (size, bases) = (self.options.genome_size? as f64, self.contig_bases as f64);
        let [least, most] = TIMES_GIVEN_SIZE.map(|times| times * size);
        let (code, advice) = if bases < least * GOOD_SIZES.start() {
            (Code::SmallAssembly, "look for subgenomes in alternates.fa, which --haplotypes keep puts into the contigs")
        } else if bases > most * GOOD_SIZES.end() && self.options.haplotypes != Haplotypes::Keep {
            (Code::LargeAssembly, "look in contigs.tsv for contaminants, and for haplotypes at half of the depth")
        } else {
            return None;
        };
        let (share, size) = (percent(bases / size), text::bases(size));
        Some(code.saying(format!(
            "the contigs add up to {share} of --genome-size {size}; check that size, and if it is right, {advice}"
        )))
    }

    fn too_small_size(&self, given: f64) -> Option<String> {
        let completeness = self.kmer_completeness.filter(|&it| it < LEAST_GOOD_COMPLETENESS)?;
        Some(format!(
            "with --genome-size {}, the contigs have only {} of the genome's k-mers, and the rest is in alternates.fa; if the \
             genome has subgenomes, give the size of all of them together",
            text::bases(given),
            percent(completeness),
        ))
    }

    fn short_contigs(&self) -> Option<String> {
        let is_poor = self.n50 < POOR_N50 && self.contigs > 1;
        is_poor.then(|| {
            format!("the contigs are short, with an N50 of {} bp; {}", exact(self.n50), self.advice_on_repeats())
        })
    }

    fn advice_on_repeats(&self) -> &'static str {
        if !self.warnings.is_empty() || self.no_pairs(false).is_some() {
            "see the warnings above for the likely cause"
        } else if self.options.min_contig_len > thresh_rules::Options::DEFAULT.min_contig_len {
            "try a lower --min-contig-len"
        } else {
            "the likely cause is repeats longer than the inserts, which only longer inserts or long reads can resolve"
        }
    }
}

fn given_twice(share: f64) -> String {
    format!(
        "about {} of the reads were given twice, since their errors occur twice; check that the input does not hold raw \
         files beside trimmed ones, or plain files beside compressed copies",
        percent(share)
    )
}
