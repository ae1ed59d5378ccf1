//! Tells whether the k-mers that an input has once are those of the genome, or that this is not known.
//!
//! They are true in an assembly, and mostly so in a few long reads. The format and the lengths decide where they can, and
//! otherwise the [depths](super::depths) do. journal/thresholds-of-assemblies.md has the figures.

use std::sync::Arc;

use thresh_assembly::{Context, KmerList};
use thresh_exchange::Result;
use thresh_reads::{LONGEST_SHORT_READ, Summary, is_ending_of_compression};

use super::depths::Depths;
use super::windows::{Survey, Window};

/// Long reads have a greater mean length, as no mates have.
const LEAST_LONG_READ: u64 = 1000;

/// What the names of the files show of the input. A saved batch does not say so, and the files may be gone. The greatest holds for all.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Format {
    /// That of a pipe or a stream, too.
    Unknown,
    /// It may have contigs or reads.
    Fasta,
    /// FASTQ, BAM or CRAM.
    WithQualities,
}

impl Format {
    fn of(path: &str) -> Self {
        let name = path.rsplit('/').next().unwrap_or(path).to_ascii_lowercase();
        let known = |extension| match extension {
            "fa" | "fasta" | "fna" | "fas" => Some(Self::Fasta),
            "fq" | "fastq" | "bam" | "cram" => Some(Self::WithQualities),
            _ => None,
        };
        name.rsplit('.').find(|it| !is_ending_of_compression(it)).and_then(known).unwrap_or(Self::Unknown)
    }
}

/// The likelier of the two answers.
#[derive(Clone, Copy)]
pub(super) struct Singletons {
    pub are_true: bool,
    /// If not, a matrix leaves the threshold to the user.
    pub is_sure: bool,
}

impl Singletons {
    const TRUE: Self = Self { are_true: true, is_sure: true };
    const ERRORS: Self = Self { are_true: false, is_sure: true };

    /// The whole team must call this, each node with its own k-mers.
    pub fn of(context: &Context, lists: &[Arc<KmerList>], k: usize) -> Result<Self> {
        let (summary, files) = (context.reads.summary, context.reads.lanes.iter().flat_map(|lane| &lane.files));
        let format = files.map(|path| Format::of(path)).fold(Format::Unknown, Ord::max);
        let (is_short, are_kept) = (is_short(summary), context.options.min_count == Some(1));
        if is_short && !(are_kept && format == Format::Fasta) {
            return Ok(Self::ERRORS);
        }
        let survey = Survey::of(context, k)?;
        if 2 * survey.scaffold_bases > summary.bases {
            return Ok(Self::TRUE);
        }
        // A batch keeps only this of the qualities. Accurate reads seldom end so, and only polished contigs have any.
        let (do_fade, are_long) = (3 * survey.fading_bases > summary.bases, 2 * survey.contig_bases > summary.bases);
        if summary.pairs > 0 || do_fade && !are_long {
            return Ok(Self::ERRORS);
        }
        let depths = Depths(survey.count(context.team, lists, k, 2, Window::ends)?);
        let are_true = depths.are_likelier_of_an_assembly();
        Ok(if format == Format::WithQualities || survey.fading_bases > 0 {
            let may_be_true = !do_fade && summary.bases > LEAST_LONG_READ * summary.reads;
            let are_few_or_contigs = are_true && (depths.have_a_polyploids_spike() || depths.are_thin_and_accurate());
            if may_be_true && (depths.are_mostly_equal() || are_few_or_contigs) {
                Self::TRUE
            } else {
                let are_unlike_errors = !depths.are_noisy() || depths.have_a_unique_spike();
                let are_in_doubt = may_be_true && are_unlike_errors || are_long && depths.show_an_assembly();
                Self { are_true: false, is_sure: !(are_true && are_in_doubt) }
            }
        } else if is_short {
            Self { are_true: false, is_sure: !are_true && !depths.show_an_assembly() }
        } else if depths.show_an_assembly() || are_long && depths.have_genes() {
            Self::TRUE
        } else {
            Self { are_true, is_sure: !are_true && depths.show_reads() }
        })
    }
}

/// Ambiguity codes cut an assembly into short runs of ACGT too, but its sequences are long.
fn is_short(summary: &Summary) -> bool {
    summary.kmers(LONGEST_SHORT_READ + 1) == 0 && summary.bases <= LONGEST_SHORT_READ as u64 * summary.reads
}

#[cfg(test)]
mod tests {
    use super::Format;

    #[test]
    fn only_the_last_ending_but_for_compression_gives_the_format() {
        assert!(Format::of("run/Reads.FQ.gz") == Format::WithQualities);
        assert!(Format::of("reads.fastq.contigs.fa.zst") == Format::Fasta);
        assert!(Format::of("reads.fastq.unitigs") == Format::Unknown);
        for ending in ["gzip", "bgz", "bgzf", "zstd", "bz2", "bzip2", "xz"] {
            assert!(Format::of(&format!("reads.fq.{ending}")) == Format::WithQualities, "{ending}");
        }
    }
}
