//! Tells whether the k-mers that an input has once may be those of the genome. They may, unless the input shows itself to be reads.
//!
//! They are true in an assembly, and mostly so in a few long reads. No spectrum can tell: a family of repeats makes a peak as deep
//! reads do, and most k-mers of noisy reads are singletons, as those of an assembly are. But an assembly has its genes a fixed,
//! small number of times, whereas the depth of reads is either great or varies by chance.
//! journal/thresholds-of-assemblies.md has the figures.

use std::sync::Arc;

use thresh_assembly::{Context, KmerList};
use thresh_exchange::Result;
use thresh_reads::Summary;

use super::windows::{CountedWindow, Survey, Window};

const LONGEST_SHORT_READ: u64 = 301;
/// The *depth* of a window is the greatest count of its k-mers. Up to this depth it is *unique*, since it may have an allele.
const UNIQUE_DEPTH: u64 = 2;
const GREATEST_PLOIDY: u64 = 8;
/// Any further copies in a polyploid are nearly alike, and make few singletons.
const MOST_SUBGENOMES: u64 = 4;
/// Even in a very repetitive assembly, more than one window in so many has no repeat.
const WINDOWS_PER_GENE: usize = 50;
/// Of its windows up to the greatest ploidy, more than one in so many is unique. Fewer are only the thinnest of thin reads.
const SHALLOW_PER_UNIQUE: usize = 8;
/// More than one in so many of its unique windows has a repeat at an end of its contig.
const UNIQUE_PER_FLANKED: usize = 50;

/// What the k-mers are that an input has once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Singletons {
    True,
    /// The input may be a very fragmented assembly, or contaminated reads.
    Doubtful,
    Errors,
}

impl Singletons {
    /// The whole team must call this, each node with its own k-mers.
    pub fn of(context: &Context, lists: &[Arc<KmerList>], k: usize) -> Result<Self> {
        let summary = context.reads.summary;
        if are_short_reads(summary) {
            return Ok(Self::Errors);
        }
        let survey = Survey::of(context, k)?;
        if 2 * survey.scaffold_bases > summary.bases {
            return Ok(Self::True);
        }
        // A batch keeps only this of the qualities. Contigs have none, and accurate reads seldom end so.
        if summary.pairs > 0 || 3 * survey.fading_bases > summary.bases {
            return Ok(Self::Errors);
        }
        Ok(Self::by_depths(&survey.count(context.team, lists, k, 2, Window::ends)?))
    }

    fn by_depths(windows: &[CountedWindow]) -> Self {
        let up_to = |depth| windows.iter().filter(move |it| it.own.greatest <= depth);
        let is_notable = |some: usize| WINDOWS_PER_GENE * some > windows.len();
        // Chance does not give one depth to a third of the windows that are about as deep or less so.
        let is_ploidy = |depth| {
            let is_noisy = |it: &CountedWindow| depth > MOST_SUBGENOMES && 3 * it.own.present < it.kmers;
            let some = windows.iter().filter(|it| it.own.greatest == depth && !is_noisy(it)).count();
            is_notable(some) && 3 * some > up_to(depth + 2).count()
        };
        let is_like_reads = |&&CountedWindow { own, kmers, .. }: &&_| {
            own.greatest > GREATEST_PLOIDY || own.greatest > UNIQUE_DEPTH && 2 * own.present < kmers
        };
        // A read of a thin contaminant is unique from end to end.
        let unique = up_to(UNIQUE_DEPTH).count();
        let long = up_to(UNIQUE_DEPTH).filter(|it| it.has_ends).count();
        let flanked = up_to(UNIQUE_DEPTH).filter(|it| it.companion.greatest > GREATEST_PLOIDY).count();
        if (UNIQUE_DEPTH + 1..=GREATEST_PLOIDY).any(is_ploidy) {
            Self::True
        } else if !is_notable(unique) || SHALLOW_PER_UNIQUE * unique < up_to(GREATEST_PLOIDY).count() {
            Self::Errors
        } else if 3 * windows.iter().filter(is_like_reads).count() < 2 * windows.len()
            || UNIQUE_PER_FLANKED * flanked > long
        {
            Self::True
        } else if 2 * long > unique {
            Self::Errors
        } else {
            Self::Doubtful
        }
    }
}

/// Ambiguity codes cut an assembly into short runs of ACGT too, but its sequences are long.
fn are_short_reads(summary: &Summary) -> bool {
    summary.kmers(LONGEST_SHORT_READ as usize + 1) == 0 && summary.bases <= LONGEST_SHORT_READ * summary.reads
}
