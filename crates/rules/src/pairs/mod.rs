//! The rules by which read pairs join unitigs into contigs, across repeats and gaps in coverage.
//!
//! A read that shares a k-mer with a single-copy unitig comes from that unitig's place in the genome, and so does its
//! mate. The mates beyond one end of the unitig therefore spell the sequence that follows it, for up to one insert
//! length, however many other copies of that sequence the genome has. The steps are these.
//!
//! 1. **Survey the depths.** The genome's [profile](crate::GenomeProfile) gives the depth of one copy. A
//!    [`DepthSurvey`] of all unitigs measures the GC bias, and that depth too if there is no profile. It also says whether
//!    alleles are [collapsed](PairRules::collapses), unless the user has. From here on, every depth that is judged is
//!    [corrected](PairRules::corrected) for the bias.
//! 2. **Merge alleles**, if they are collapsed. Of each simple [`Bubble`] whose depths show two alleles, one arm is
//!    [taken out](PairRules::merged_arm). The other [gains its reads](PairRules::merged_count), and becomes one unitig
//!    with its flanks. The unitigs are then sorted and numbered again.
//! 3. **Place the reads.** The *anchors* are the unitigs for which [`PairRules::is_anchor`] holds. The index has those of
//!    their k-mers that are [chosen for it](is_indexed) and lie [near enough to an end](Position::new). The first such
//!    k-mer of each read of a pair is looked up, and so is the last [if it may lie elsewhere](needs_last_kmer). That
//!    gives a [`Position`] for each that is found. The pairs that lie within one anchor give the [`Library`]. If it is
//!    not one of short inserts that face inwards, the pairs are [`Unusable`], and are assembled as single reads instead.
//! 4. **Recruit.** Each end of each anchor collects the reads that hang over it, and the mates that may lie beyond it.
//!    See [`PairRules::recruits`].
//! 5. **Extend** each end by the consensus of those reads, as the module [`consensus`] describes. K-mers of the
//!    extension are looked up like those of reads, which gives its [path](PairRules::path): the anchors that it runs
//!    through, in order.
//! 6. **Join.** Each two anchors that follow one another on a path make a [`Connection`]. An end with connections to
//!    two different neighbours shows that its anchor is a repeat, or that the neighbours are alleles
//!    ([`PairRules::judge`]). Those anchors are set aside, all at once, with any that is
//!    [on one strand](PairRules::is_on_one_strand), and the connections are made again from paths
//!    that step over them, or that [bridge](PairRules::bridge) them. This is repeated
//!    [while it sets many aside](is_worth_threading_again), at most [`THREADING_ROUNDS`] times. Then two ends are
//!    joined if each has the other as its only neighbour and [offers the join](PairRules::offers_join), and if the
//!    anchors [agree well enough](PairRules::may_overlap) where they overlap.
//! 7. **Extend again** each end that is still open, now also with the reads that the anchors behind it have recruited
//!    in that direction, and do step 6 again from the beginning, with all anchors. The anchors behind an end are the
//!    first [`MOST_ANCHORS_BEHIND`] of its chain, as far as their ends lie less than the longest insert from it.
//!    This extension may cross a dip in the coverage, so an end that ran out of reads is extended again even if it has
//!    no anchor behind it, and any other end only if it has one. The new extension
//!    [replaces](consensus::Stop::replaces) the old one unless it runs out of reads sooner. The step is done once, and
//!    repeated [while it joins many ends](is_worth_extending_again), at most [`MOST_LATER_EXTENSIONS`] times in all.
//! 8. **Close loops.** Chains are joined through a repeat of two copies, if one of them [leads back to it](loops).
//! 9. **Spell** each chain of joined anchors, with the sequence of each connection between them and the uncontested
//!    part of the extension at each open end, less its [doubtful bases](PairRules::doubtful_bases). A chain is spelt
//!    from its lesser open end, and a circle from the first end of its least anchor. See
//!    [`PairRules::is_written_alone`] for the unitigs that are joined to nothing. No contig is written that is shorter than
//!    [`PairRules::min_contig_len`], and each gets the [mean count of its unitigs](PairRules::total_count). Each anchor
//!    that was set aside as the other allele is an alternate, however short it is, because repeats cut a long insertion
//!    into many short ones. So are the [pieces of a deep molecule](PairRules::is_alternate), and the
//!    [variants that mates do not confirm](PairRules::is_unconfirmed_variant). Both are chosen before step 8.
//! 10. **Scaffold.** Once the contigs are sorted, the pairs that span the gaps between them order them into
//!     [`scaffolds`]. Libraries of [`mate_pairs`] take part in none of the steps before.
//!
//! If the contigs of step 9 show that mate pairs are among the ordinary pairs, the work begins again at step 3, once,
//! [without those](distant).
//!
//! Unitigs are named by their ids. Each has two [ends](crate::UnitigEnd), of which the first comes before the
//! last. All arithmetic is in integers, and every tie is settled by ids or by sequence, so the result does not depend on
//! the order of the reads or on where anything is computed.

mod alleles;
mod anchors;
mod connections;
pub mod consensus;
pub mod distant;
mod gap_size;
mod gc_bias;
mod index;
mod library;
pub mod loops;
pub mod mate_pairs;
mod paths;
mod placement;
mod recruit;
pub mod scaffolds;
mod written;

use serde::{Deserialize, Serialize};

pub use self::alleles::Bubble;
pub(crate) use self::anchors::LEAST_ANCHOR_KMERS;
pub use self::anchors::{Depth, DepthSurvey, Position};
pub use self::connections::{BothSides, Connection, Role, THREADING_ROUNDS, Verdict, is_worth_threading_again};
pub use self::gc_bias::{GcBias, GcBin};
pub use self::index::{FINGERPRINT_BITS, MIDDLE_BASES, fingerprint, is_indexed, middle_start};
pub use self::library::{
    InsertSample, LONGEST_INSERT, Library, Orientation, Unusable, lanes_of_mate_pairs, warning_of_lanes,
};
pub use self::paths::{Hit, MOST_ANCHORS_BEHIND, MOST_LATER_EXTENSIONS, PROBE_SPACING, is_worth_extending_again};
pub use self::placement::{LONGEST_READ, Placement, SEARCHED_KMERS, needs_last_kmer};
pub use self::recruit::{Recruit, SIGNATURE_BASES, Signature};

/// The thresholds by which pairs are used on one graph. They come from [`DepthSurvey::rules`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairRules {
    /// The length of the graph's k-mers.
    pub k: usize,
    /// The mean count, in tenths, of the k-mers of single-copy sequence. In a heterozygous sample, this is the count
    /// of a k-mer that both haplotypes have.
    pub copy_tenths: u64,
    /// How that count varies with GC.
    pub gc_bias: GcBias,
    /// The mean number of k-mers in a read, which is at least 1.
    pub kmers_per_read: u64,
    /// Whether the graph shows the sample to be heterozygous throughout.
    pub is_heterozygous: bool,
    /// Whether the haplotypes differ so much that most k-mers belong to only one of them.
    pub is_highly_heterozygous: bool,
    /// Whether alleles are looked for, and collapsed where they are found.
    pub collapses: bool,
    /// The least length of a contig that is written.
    pub min_contig_len: usize,
    /// See [`Rules::molecule_tenths`](crate::Rules::molecule_tenths).
    pub molecule_tenths: Option<u64>,
}
