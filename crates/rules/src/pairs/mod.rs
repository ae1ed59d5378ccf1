//! The rules by which read pairs join unitigs into contigs, across repeats and gaps in coverage.
//!
//! A read that shares a k-mer with a single-copy unitig comes from that unitig's place in the genome, and so does its
//! mate. The mates beyond one end of the unitig therefore spell the sequence that follows it, for up to one insert
//! length, however many other copies of that sequence the genome has. The steps are these.
//!
//! The pairs are the ordinary ones, and the [two ends](crate::library::ReadLengths::with_two_ends) of each longer single read.
//!
//! 1. **Survey the depths.** The [checked guess](crate::Check) gives the depth of one copy. A
//!    [`DepthSurvey`] of all unitigs measures the GC bias. It also says whether
//!    alleles are [collapsed](PairRules::collapses), unless the user has. From here on, every depth that is judged is
//!    [corrected](PairRules::corrected) for the bias.
//! 2. **Merge alleles**, if [any are looked for](PairRules::merges_bubbles). Of each simple [`Bubble`] whose depths show two alleles, one arm is
//!    [taken out](PairRules::merged_arm). The other [gains its reads](PairRules::merged_count), and becomes one unitig
//!    with its flanks. The unitigs are then sorted and numbered again.
//! 3. **Place the reads.** The *anchors* are the unitigs for which [`PairRules::is_anchor`] holds. The index has those of
//!    their k-mers that are [chosen for it](is_indexed) and lie [near enough to an end](Position::new). The first such
//!    k-mer of each read of a pair is looked up, and so is the last [if it may lie elsewhere](needs_last_kmer), and
//!    one [from the middle](middle_kmers) if the first is not found. That gives a [`Position`] for each that is found. The pairs that lie within one anchor give the [`Inserts`]. If too few
//!    are short and face inwards, the pairs are [`Unusable`], and are assembled as single reads instead.
//! 4. **Recruit.** Each end of each anchor collects the reads that hang over it, and the mates that may lie beyond it.
//!    See [`PairRules::recruits`].
//! 5. **Extend** each end by the consensus of those reads, as the module [`consensus`] describes. K-mers of the
//!    extension are looked up like those of reads, which gives its [path](PairRules::find_path): the anchors that it runs
//!    through, in order.
//! 6. **Connect.** Each two anchors that follow one another on a path make a [`Connection`]. An end with connections to
//!    two different neighbours shows that its anchor is a repeat, or that the neighbours are alleles
//!    ([`PairRules::judge`]). A short anchor may also [seem shared](PairRules::seems_shared) by its own reads.
//!    The repeats are set aside, all at once and for good. Their own paths no longer count, and the
//!    others step over them.
//! 7. **Extend again** each *open* end: one that has no [next](Verdict::next) connection, or whose next neighbour
//!    [passes over](Verdict::passed_over) it. It now also gets the reads that the anchors behind it have recruited in that direction.
//!    Those are found by following the next connections backwards, through ends that have one too. They [lie](PairRules::step_back)
//!    less than the longest insert from the end, and are at most [`MOST_ANCHORS_BEHIND`], or one fewer if it is passed over.
//!    This extension may cross a dip in the coverage, so an end that ran out of reads is extended again even if it has
//!    no anchor behind it, and any other end only if it has one. The new extension
//!    [replaces](consensus::Stop::replaces) the old one unless it runs out of reads sooner. The step is done once, and
//!    repeated [while it connects many ends](is_worth_extending_again), at most [`MOST_LATER_EXTENSIONS`] times in all.
//! 8. **Join.** Repeats are set aside twice more, with those that the final extensions [show](PairRules::stops_show_copies).
//!    Where alleles are collapsed, the ends learn their [`Route`]s in
//!    [some hops](ROUTING_HOPS) before and after each time. Then two ends are joined if each
//!    [offers](PairRules::offers_join) that to the other, and if the anchors [agree well enough](PairRules::may_overlap) where they
//!    overlap. Where alleles are collapsed, an end is *refused* if it offers to join a fork that offers to join another.
//!    In a mostly unique genome, the ends that are left are then joined if their last bases [overlap](overlaps). There, and in thin
//!    reads, the pairs that lie in two anchors then [join further ends, and undo some joins](spans).
//!    Last, chains are joined through a repeat of two copies, if one of them [leads back to it](loops).
//! 9. **Spell** each chain of joined anchors, with the sequence of each connection between them. A chain is spelt
//!    from its lesser open end, and a circle from the first end of its least anchor. One that is
//!    [the other allele](PairRules::is_other_allele) is an alternate, however short it is. Any other gets the uncontested
//!    part of the extension at each open end, or a [flank](FLANK_BASES), less its [doubtful bases](PairRules::doubtful_bases). See
//!    [`PairRules::is_written_alone`] for the unitigs that are joined to nothing. No contig is written that is shorter than
//!    [`PairRules::min_contig_len`], and each gets the [mean count of its unitigs](PairRules::total_count).
//!    Whatever else no contig holds is [added to the alternates](crate::alternates) afterwards.
//! 10. **Scaffold.** Once the contigs are sorted, the pairs that span the gaps between them order them into
//!     [`scaffolds`]. Libraries of [`mate_pairs`] take part in none of the steps before.
//!
//! If the contigs of step 9 show that many of the pairs are not ordinary ones after all, the work begins again at step 3, once,
//! [without those](distant).
//!
//! Unitigs are named by their ids. Each has two [ends](crate::UnitigEnd), of which the first comes before the
//! last. All arithmetic is in integers, and every tie is settled by ids or by sequence, so the result does not depend on
//! the order of the reads or on where anything is computed.

mod alleles;
mod anchors;
mod arrays;
mod connections;
pub mod consensus;
mod copies;
pub mod distant;
mod gap_size;
mod gc_bias;
mod index;
mod inserts;

pub mod loops;
pub mod mate_pairs;
mod modes;
pub mod overlaps;
mod paths;
mod placement;
mod recruit;
mod routes;
pub mod scaffolds;
pub mod spans;
pub mod tips;
mod written;

use serde::{Deserialize, Serialize};

pub use self::alleles::Bubble;
pub use self::anchors::{Depth, DepthSurvey, Position};
pub use self::connections::{BothSides, ConnectedEnd, Role, Verdict, first_to_each};
pub use self::gc_bias::{GcBias, GcBin};
pub use self::index::{FINGERPRINT_BITS, MIDDLE_BASES, fingerprint, is_indexed, middle_start};
pub use self::inserts::{CoarseSample, InsertSample, Inserts, LONGEST_INSERT, Room, SHORT_MATE_SEED, Unusable};
pub use self::paths::{
    Hit, MOST_ANCHORS_BEHIND, MOST_HITS, MOST_LATER_EXTENSIONS, PROBE_SPACING, is_worth_extending_again,
};
pub use self::placement::{LONGEST_READ, MIDDLE_KMERS, Placement, SEARCHED_KMERS, middle_kmers, needs_last_kmer};
pub use self::recruit::{Recruit, SIGNATURE_BASES, Signature};
pub use self::routes::{Connection, ROUTING_HOPS, Route, TOLD_ANCHORS};
pub use self::written::FLANK_BASES;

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
    /// Whether it shows that, or would if the reads were not so thin.
    pub may_be_heterozygous: bool,
    /// Whether the haplotypes differ so much that most k-mers belong to only one of them.
    pub is_mostly_alleles: bool,
    /// Whether over two thirds do.
    pub is_highly_heterozygous: bool,
    /// Whether the genome is [mostly unique](crate::RoundSpec::is_mostly_unique). A lone variant is then far more often
    /// of one place than of two copies, and an overlap or a single read can tell what follows an end.
    pub is_mostly_unique: bool,
    /// Whether alleles are looked for, and collapsed where they are found. They are if the graph shows that a part of the sample may
    /// be heterozygous, or the user has asked for it.
    pub collapses: bool,
    /// Whether the user wants both alleles in the contigs.
    pub keeps_alleles: bool,
    /// The least length of a contig that is written.
    pub min_contig_len: usize,
}
