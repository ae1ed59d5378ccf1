//! Genome size and error rate, read off the spectrum.
//!
//! K-mers with a miscall are rare, and true k-mers gather in a peak at the k-mer coverage, with a valley in between.
//! The occurrences left of the valley give the error rate. The rest, divided by the coverage, give the genome size.

use thresh_dna::Spectrum;

/// What the spectrum says of the genome and the reads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Estimate {
    /// The mean count in the highest peak, which is taken to be that of single-copy k-mers.
    pub coverage: f64,
    /// In bases. Haplotypes that share most of their k-mers count once.
    pub genome_size: f64,
    /// Miscalls per base. It is a little low where miscalls recur or make other true k-mers, as in repeats.
    pub error_rate: f64,
}

impl Estimate {
    /// Gives `None` if no peak stands clear of the errors, as at low coverage.
    pub fn of(spectrum: &Spectrum, k: usize) -> Option<Self> {
        let valley = (1..).find(|&count| spectrum.at(count) <= spectrum.at(count + 1))?;
        let (peak, height) = spectrum.rows().filter(|&(count, _)| count > valley).max_by_key(|&(_, kmers)| kmers)?;
        let sum = |from: u64, to: u64| {
            let rows = spectrum.rows().skip_while(|&(count, _)| count < from).take_while(|&(count, _)| count <= to);
            rows.fold((0.0, 0.0), |(distinct, total), (count, kmers)| {
                (distinct + kmers as f64, total + count as f64 * kmers as f64)
            })
        };
        // The window is centred on the peak, and stops short of the peak of two-copy k-mers.
        let reach = (peak / 2).min(peak - valley);
        let (distinct_in_peak, in_peak) = sum(peak - reach, peak + reach);
        let (all, erroneous) = (sum(1, u64::MAX).1, sum(1, valley - 1).1);
        let rises = height > spectrum.at(valley) + spectrum.at(valley) / 10;
        // Two false peaks are rejected. A random bump in a falling tail holds almost none of the k-mer occurrences. And
        // if most occurrences lie left of the valley, the genome itself lies there and the peak belongs to a satellite.
        let stands_clear = rises && in_peak >= 0.03 * all && erroneous < all / 2.0;
        let coverage = in_peak / distinct_in_peak;
        stands_clear.then(|| Self {
            coverage,
            genome_size: (all - erroneous) / coverage,
            error_rate: 1.0 - (1.0 - erroneous / all).powf(1.0 / k as f64),
        })
    }
}
