//! Divides the k-mers of the reads into true ones and errors, by number.
//!
//! Most errors are rare, and the graph lacks them. But the errors of deep repeats recur, and cleaning cannot tell them from
//! the variants of single copies. It removes both or keeps both, so the graph's counts of a satellite are off by up to a
//! quarter. The rare errors say how many recurrent ones there must be, and all other frequent k-mers are true.

use libm::{exp, pow};
use thresh_dna::Spectrum;

use super::survey::Group;

/// A k-mer is frequent from this share of one copy's depth on, which few alleles fall short of.
const FREQUENT: f64 = 0.25;
const STEPS: usize = 8;

/// The occurrences of the k-mers of one length.
pub(super) struct Occurrences {
    /// Those without an error.
    pub right: f64,
    /// Those of them that the graph lacks. This is negative if the graph has errors instead.
    pub beyond_graph: f64,
    /// Wrong calls for each base.
    pub error_rate: f64,
}

impl Occurrences {
    pub fn of<'a>(graph: impl Iterator<Item = &'a Group>, spectrum: &Spectrum, k: usize, copy_depth: f64) -> Self {
        let least = ((FREQUENT * copy_depth).round() as u64).max(2);
        // An occurrence is of a frequent k-mer if there are so many others.
        let share_frequent = |mean: f64| poisson_tail(mean, least - 1);
        let (mut frequent_in_graph, mut in_graph) = (0.0, 0.0);
        for group in graph {
            frequent_in_graph += group.total_count * share_frequent(group.depth());
            in_graph += group.total_count;
        }
        let frequent =
            Vec::from_iter(spectrum.rows_in(least..).map(|(count, kmers)| (count as f64, (count * kmers) as f64)));
        let (all_frequent, all) = (frequent.iter().map(|it| it.1).sum::<f64>(), spectrum.occurrences() as f64);
        let (mut odds, mut beyond_graph) = (0.0, 0.0);
        for _ in 0..STEPS {
            let sources: f64 = frequent.iter().map(|(count, sum)| sum * share_frequent(count * odds / 3.0)).sum();
            beyond_graph = all_frequent - k as f64 * odds * sources - frequent_in_graph;
            // Half steps, since whole ones can swing if nearly all errors recur.
            let implied = pow(all / (in_graph + beyond_graph).clamp(1.0, all.max(1.0)), 1.0 / k as f64) - 1.0;
            odds = if odds == 0.0 { implied } else { (odds + implied) / 2.0 };
        }
        Self { right: in_graph + beyond_graph, beyond_graph, error_rate: odds / (1.0 + odds) }
    }
}

/// The probability that a Poisson count of this mean is at least `least`.
fn poisson_tail(mean: f64, least: u64) -> f64 {
    if mean > 100.0 {
        return libm::erfc((least as f64 - 0.5 - mean) / (2.0 * mean).sqrt()) / 2.0;
    }
    let (mut term, mut tail) = (exp(-mean), 1.0);
    for count in 1..=least.min(200) {
        tail -= term;
        term *= mean / count as f64;
    }
    f64::max(tail, 0.0)
}
