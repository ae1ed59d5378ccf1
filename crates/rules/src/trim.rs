//! Defines which bases are trimmed from the 3' end of each read before it is assembled.
//!
//! A read that is longer than its insert runs on into the adapter. On two-colour sequencers it then continues with G,
//! which is what they call when there is no signal. Any read may also end in bases of very low quality. Their errors
//! are not random: after some motifs, most reads of one strand have the same wrong bases. Trimming depends only on one
//! read or one pair. An unknown letter is compared as if it were A. Reads are shortened, perhaps to nothing, but never
//! removed.
//!
//! 1. **Known adapters.** An adapter begins at a position of a read if the bases from there on resemble the start of
//!    one of the [`ADAPTERS`], as [`is_adapter`] decides. The first such position counts. An adapter dimer often lacks
//!    the adapter's first base, so position 0 is also compared with each adapter without that base.
//! 2. **The mates' overlap.** A pair has an insert of n bases if n is at least [`LEAST_OVERLAP`] and less than the
//!    length of both mates, the first n bases of one mate are the reverse complement of those of the other
//!    ([`is_overlap`]), and both continue with the same bases ([`is_same_stem`]). The greatest such n counts. This finds
//!    unknown adapters too, and those of which only a base or two were read.
//! 3. The length of the insert is the least position that step 1 finds in either mate. If it finds none, it is that of
//!    step 2. Both mates are cut to this length.
//! 4. **Low quality.** A read loses what is left of its low-quality tail, which the parser has noted.
//! 5. **Poly-G.** A read that step 3 has not shortened then loses its poly-G tail, if [`may_end_in_poly_g`] holds. The
//!    tail is the shortest suffix with the greatest score, where each base scores [`poly_g_score`]. It is trimmed only if
//!    that score is at least [`LEAST_POLY_G_SCORE`].
//!
//! In a library of mate pairs, each read is trimmed as a single read. It is also cut at the first position at which it goes
//! on with one of the [`JUNCTION_HALVES`], by [`is_adapter`]. What follows there is from the other end of the fragment.
//!
//! # What is not trimmed
//!
//! Mates from a long insert in a tandem repeat can overlap just as those from a short insert do. But they continue with
//! different bases, whereas the adapters at the two ends of an insert begin with the same ones, because they were ligated
//! as one double-stranded stem. So step 2 leaves such mates alone.
//!
//! A run of G in the genome is trimmed only from the reads that end in it. It remains in the reads that span it, and in
//! all reads from the other strand, where it is a run of C.

/// The most bases of an adapter that are compared.
pub const ADAPTER_LENGTH: usize = 32;

/// The first bases of the common adapters, as they are read after the insert: Illumina's TruSeq, Illumina's Nextera, and
/// MGI's. Each kit has one adapter for first mates and one for second mates, but both are sought in every read.
pub const ADAPTERS: [[&[u8; ADAPTER_LENGTH]; 2]; 3] = [
    [b"AGATCGGAAGAGCACACGTCTGAACTCCAGTC", b"AGATCGGAAGAGCGTCGTGTAGGGAAAGAGTG"],
    [b"CTGTCTCTTATACACATCTCCGAGCCCACGAG", b"CTGTCTCTTATACACATCTGACGCTGCCGACG"],
    [b"AAGTCGGAGGCCAAGCGGTCTTAGGAAGACAA", b"AAGTCGGATCGTAGCCATGTCGTTCTGTGAGC"],
];

/// The adapter at the junction of a Nextera mate pair, where the two ends of its fragment meet. It reads the same on both
/// strands, and either half may be missing.
pub const JUNCTION_HALVES: [&[u8; 19]; 2] = [b"CTGTCTCTTATACACATCT", b"AGATGTGTATAAGAGACAG"];

/// The two adapters of every kit begin with at least this many bases in common. They are called the stem.
pub const STEM_LENGTH: usize = 8;

/// A shorter insert is recognised only by a known adapter.
pub const LEAST_OVERLAP: usize = 16;

/// The number of bases at the end of a read that decide whether it may have a poly-G tail.
pub const POLY_G_WINDOW: usize = 10;

/// The score of the shortest poly-G tail that is trimmed.
pub const LEAST_POLY_G_SCORE: i64 = 10;

/// Whether a read goes on with an adapter. `compared` bases were compared, which is fewer than [`ADAPTER_LENGTH`] if
/// the read ends before. `mismatches` of them differ, and `stem_mismatches` of those are among the first [`STEM_LENGTH`].
///
/// About one random read in 15,000 matches, nearly always in its last ten bases. A match of all 32 bases is not expected
/// anywhere in a random genome of 16 Gb.
#[inline]
pub fn is_adapter(compared: usize, mismatches: usize, stem_mismatches: usize) -> bool {
    compared >= STEM_LENGTH && stem_mismatches <= 1 && mismatches <= (compared - STEM_LENGTH) / 6
}

/// Whether two mates are reads of the same `length` bases, if they disagree on `mismatches` of them.
#[inline]
pub fn is_overlap(length: usize, mismatches: usize) -> bool {
    mismatches <= length / 8
}

/// Whether two mates continue with the same stem after their overlap. `compared` is [`STEM_LENGTH`], or less if a mate
/// ends before.
#[inline]
pub fn is_same_stem(compared: usize, mismatches: usize) -> bool {
    mismatches <= usize::from(compared >= 5)
}

/// Whether a read of at least [`POLY_G_WINDOW`] bases may have a poly-G tail, if `others` of the last so many are not G.
#[inline]
pub fn may_end_in_poly_g(others: usize) -> bool {
    others <= 2
}

/// What a base adds to the score of a poly-G tail.
#[inline]
pub fn poly_g_score(is_g: bool) -> i64 {
    if is_g { 1 } else { -4 }
}
