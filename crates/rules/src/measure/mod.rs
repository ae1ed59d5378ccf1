//! Measures the genome from its assembled graph. The log, the report and `run.json` all give this one estimate, and no contig
//! depends on it.
//!
//! The input is a [`Survey`] of the last round's graph, and the spectrum of the reads at the same k. No count is ever converted
//! from another k, since the errors of real reads are not spread evenly.
//!
//! 1. The assembly has decided which depth is that of one copy. That depth is refined for each GC content (`one_copy`).
//! 2. The forks of the graph show the alleles (`forks`), and step 1 is done again with their share.
//! 3. Organelles, plasmids and other genomes are set apart (`origins`).
//! 4. The size is the sum of the copies of all other k-mers, with those that cleaning took for errors (`errors`).
//! 5. The heterozygosity is taken from the forks of the first round's graph, if there were several rounds.
//!
//! `journal/measuring-afterwards.md` compares the results with the truth.

mod errors;
mod forks;
mod one_copy;
mod origins;
mod survey;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use self::errors::Occurrences;
use self::forks::{Forks, ONE_COPY, subgenomes};
use self::one_copy::OneCopy;
use self::origins::{Origin, origins};
use self::survey::{Group, Length};
pub use self::survey::{JunctionEnd, Piece, Survey};

/// The depth of one copy and the shares of alleles and repeats are each measured by the other, so many times.
const FITS: usize = 3;
/// A very long piece has one copy up to this depth, which the origin of a growing bacterium can reach.
const MOST_COPIES_OF_ONE: f64 = 2.5;
/// The errors of deep molecules are known only to within this share, which must not be charged to the genome.
const DOUBT_OF_ERRORS: f64 = 0.25;
/// At a small k, sequence of two copies forks far more often, so a fork of alleles must be nearer to one copy.
const MOST_COPIES_OF_EARLIER_FORK: f64 = 1.2;
/// The last graph shows at least one in so many alleles. Any more are the forks of subgenomes that are read thinly.
const MOST_RISE: f64 = 4.0;
/// Two graphs were measured with the same peak for one copy if their sizes have a ratio in this range.
const SAME_DEPTH: std::ops::Range<f64> = 0.7..1.4;

/// What is known of a round besides its graph.
#[derive(Clone, Copy, Debug)]
pub struct Round<'a> {
    /// The spectrum of the reads.
    pub spectrum: &'a Spectrum,
    /// The mean number of k-mers in a read.
    pub kmers_per_read: f64,
    /// The mean count of a k-mer of one copy, to within about a fifth.
    pub copy_depth: f64,
    /// The alleles that are no longer in the graph.
    pub merged: Merged,
}

/// The bubbles of alleles that were merged.
#[derive(Clone, Copy, Debug, Default)]
pub struct Merged {
    /// Their number.
    pub bubbles: u64,
    /// The k-mers of the arms that were taken out.
    pub kmers: u64,
}

/// What a graph shows of the genome and the reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Genome {
    /// The bases in one haplotype of all subgenomes.
    pub size: f64,
    /// The mean count of a k-mer of one copy, over all GC contents.
    pub copy_depth: f64,
    /// The share of the reads that are the genome's.
    pub share_of_reads: f64,
    /// The share of the bases at which the two haplotypes differ.
    pub heterozygosity: f64,
    /// The share of the genome in long stretches in which they have no k-mer in common. The heterozygosity leaves those out.
    pub unlike_share: f64,
    /// Wrong calls for each base that was read. Sequence that is too thin to be assembled counts as errors.
    pub error_rate: f64,
    /// Deep circles, such as organelles, plasmids and viruses.
    pub circles: Foreign,
    /// Other sequence that is deeper than the genome, and not part of it.
    pub deeper: Foreign,
    /// Sequence that is thinner than the genome, and not part of it.
    pub thinner: Foreign,
    /// Set if the genome has subgenomes that are so close that they could be haplotypes.
    pub similar_copies: Option<SimilarCopies>,
}

/// Sequence that does not count towards the genome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Foreign {
    /// The length of what is in the graph.
    pub bases: f64,
    /// Its share of the reads.
    pub share_of_reads: f64,
}

/// Several copies of nearly everything.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SimilarCopies {
    /// Their number, from 2 to 4.
    pub count: u64,
    /// The share of the bases at which two of them differ. It is too low if the differences crowd together.
    pub divergence: f64,
}

impl Genome {
    /// Measures the genome, unless next to nothing has the depth of one copy.
    pub fn of(survey: Survey, Round { spectrum, kmers_per_read, copy_depth, merged }: Round) -> Option<Self> {
        let survey = survey.sorted();
        let (forks, groups) = in_copies(&survey, copy_depth, kmers_per_read);
        let origins = origins(&groups, &survey.heavy_ends());
        let of = |wanted: Origin| groups.iter().zip(&origins).filter(move |it| *it.1 == wanted).map(|it| *it.0);
        let sum = |origin, term: fn(&Group) -> f64| of(origin).map(|it| term(&it.0)).sum::<f64>();
        let own = Vec::from_iter(of(Origin::Genome).map(|(group, copies)| {
            (group, if group.length == Length::VeryLong && copies < MOST_COPIES_OF_ONE { 1.0 } else { copies })
        }));
        let in_graph: f64 = own.iter().map(|(group, copies)| group.kmers * copies).sum();
        let own_count = sum(Origin::Genome, |it| it.total_count);
        let mean_depth = if own.is_empty() { copy_depth } else { own_count / in_graph };

        let without_errors = groups.iter().zip(&origins).filter(|it| *it.1 != Origin::Error).map(|it| &it.0.0);
        let Occurrences { right, beyond_graph, error_rate } =
            Occurrences::of(without_errors, spectrum, survey.k, copy_depth);
        let foreign = |origin| Foreign {
            bases: sum(origin, |it| it.kmers),
            share_of_reads: sum(origin, |it| it.total_count) / right,
        };
        let [circles, deeper, thinner] = [Origin::Circle, Origin::Deeper, Origin::Thinner].map(foreign);
        let deep_errors = (circles.share_of_reads + deeper.share_of_reads) * (spectrum.occurrences() as f64 - right);
        let doubt = DOUBT_OF_ERRORS * deep_errors.max(0.0);
        let own_count = own_count + beyond_graph - beyond_graph.clamp(0.0, doubt);
        let size = own_count / mean_depth;
        (size >= 1.0 && right >= 1.0).then(|| Self {
            size,
            copy_depth: mean_depth,
            share_of_reads: (own_count / right).min(1.0),
            heterozygosity: forks.heterozygosity(&own, merged, ONE_COPY.end),
            unlike_share: forks.unlike_bases() / size,
            error_rate,
            circles,
            deeper,
            thinner,
            similar_copies: forks.similar_copies(&own, size, survey.k),
        })
    }

    /// Takes the heterozygosity from an earlier graph, unless that was measured with another depth for one copy.
    pub fn with_earlier_graph(self, earlier: EarlierGraph) -> Self {
        if !SAME_DEPTH.contains(&(earlier.copies * self.share_of_reads / self.size)) {
            return self;
        }
        // Three distant subgenomes have few long k-mers in common, and at a great k they look like two close ones.
        let similar_copies = self.similar_copies.filter(|it| it.count >= earlier.subgenomes);
        Self { heterozygosity: earlier.heterozygosity.min(MOST_RISE * self.heterozygosity), similar_copies, ..self }
    }
}

/// What the graph of an earlier round shows better than the last. Its k is smaller and its alleles are deeper, so fewer of them
/// have run together or have been lost.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct EarlierGraph {
    /// The sum of the copies of all k-mers, with foreign ones.
    copies: f64,
    heterozygosity: f64,
    subgenomes: u64,
}

impl EarlierGraph {
    /// Measures it, given a rough depth of one copy.
    pub fn of(survey: Survey, copy_depth: f64, kmers_per_read: f64) -> Self {
        let (forks, groups) = in_copies(&survey.sorted(), copy_depth, kmers_per_read);
        Self {
            copies: groups.iter().map(|(group, copies)| group.kmers * copies).sum(),
            heterozygosity: forks.heterozygosity(&groups, Merged::default(), MOST_COPIES_OF_EARLIER_FORK),
            subgenomes: subgenomes(&groups),
        }
    }
}

/// The forks of a graph, and its groups of pieces each with its copies, given a rough depth of one copy.
fn in_copies(survey: &Survey, copy_depth: f64, kmers_per_read: f64) -> (Forks, Vec<(Group, f64)>) {
    let plain = survey.groups();
    let apply = |one_copy: OneCopy| {
        let groups = Vec::from_iter(plain.iter().map(|it| (*it, one_copy.copies(it))));
        (Forks::of(survey, &one_copy, kmers_per_read), groups)
    };
    (0..FITS).fold(apply(OneCopy::flat(copy_depth)), |(forks, groups), _| {
        apply(OneCopy::fit(&plain, copy_depth, kmers_per_read, forks.mixtures(&groups)))
    })
}
