//! Finds the low-quality tail of a read, whose length is all that a batch keeps of its qualities.
//!
//! This is the rule of BWA and cutadapt. Going back from the end of the read, each base adds the amount by which its
//! Phred score falls short of [`LEAST_QUALITY`]. The search stops once the sum is negative, and the tail begins where the
//! sum was greatest.
//!
//! # The offset of the scores
//!
//! Illumina wrote Phred+64 until 2011, and BGI for some years more. Each read is [judged](offset_of) by its own scores, so
//! the result does not depend on how reads are put into files. Where they could be either, they are Phred+33.

use std::ops::RangeInclusive;

/// A base of this quality is wrong one time in 32. The lowest scores that binned qualities give to a called base, which
/// are 7, 11, 12 or 14 depending on the sequencer, all lie below it.
pub const LEAST_QUALITY: u8 = 15;
/// Only this many scores at the end of a read are looked at, so that a parser need not hold more.
pub const SCORES_SEARCHED: usize = 1024;
/// The bytes that stand for scores.
pub const SCORES: RangeInclusive<u8> = b'!'..=b'~';
/// A read whose first scores are all among these, which are 0 to 42, is in Phred+33.
pub const USUAL_SCORES: RangeInclusive<u8> = PHRED_33..=b'K';
const FIRST_SCORES: usize = 8;
pub const PHRED_33: u8 = b'!';
const PHRED_64: u8 = b'@';

/// The number of bases in the low-quality tail of a read, given its qualities as they are written in FASTQ.
///
/// A read whose scores are all the same has no tail. Tools that convert FASTA to FASTQ write such placeholders, and
/// often choose the lowest score for them.
#[inline]
pub fn low_quality_tail(qualities: &[u8]) -> usize {
    tail_at_offset(qualities, offset_of(searched(qualities)))
}

#[inline]
fn searched(qualities: &[u8]) -> &[u8] {
    &qualities[qualities.len().saturating_sub(SCORES_SEARCHED)..]
}

/// Tells Phred+64 from Phred+33.
///
/// Phred+64 has nothing below Solexa's -5, and the best score of a read is from 30 to 42. In Phred+33 that would be from 61 to 73:
/// short-read sequencers stop at 60, and HiFi reads that get so far reach 93. PEAR adds up the scores where it merges mates, but
/// such a read begins with usual ones. A poorer read is known by its tail of `B`, with which Illumina marked the bases that are
/// not to be used.
#[inline]
fn offset_of(qualities: &[u8]) -> u8 {
    if qualities.iter().take(FIRST_SCORES).all(|score| USUAL_SCORES.contains(score)) {
        return PHRED_33;
    }
    let (least, best) = qualities.iter().fold((u8::MAX, 0), |(least, best), &it| (least.min(it), best.max(it)));
    let least_best = if least == b'B' && qualities.ends_with(b"BB") { 20 } else { 30 };
    if least >= PHRED_64 - 5 && (PHRED_64 + least_best..=PHRED_64 + 42).contains(&best) { PHRED_64 } else { PHRED_33 }
}

/// Does the same as [`low_quality_tail`] for scores whose offset is known.
#[inline]
pub fn tail_at_offset(qualities: &[u8], offset: u8) -> usize {
    let searched = searched(qualities);
    let (mut sum, mut greatest, mut tail) = (0, 0, 0);
    for (bases, &score) in (1..).zip(searched.iter().rev()) {
        sum += i32::from(offset + LEAST_QUALITY) - i32::from(score);
        if sum < 0 {
            return tail;
        }
        if sum > greatest {
            (greatest, tail) = (sum, bases);
        }
    }
    if searched.windows(2).all(|two| two[0] == two[1]) { 0 } else { tail }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_may_hold_a_good_base_but_neither_begins_nor_ends_with_one() {
        let cases = [("", 0), ("IIII", 0), ("III#", 1), ("II##I", 0), ("IIII###I###", 7), ("I##II#", 1), ("II00", 0)];
        for (qualities, tail) in cases {
            assert_eq!(low_quality_tail(qualities.as_bytes()), tail, "{qualities}");
        }
    }

    #[test]
    fn phred_64_gives_the_tails_of_phred_33() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let (good, marked) = (random.usize(1..150), random.bool());
            let mut scores = vec![random.u8(if marked { 20 } else { 30 }..=42)];
            scores.extend((0..good).map(|_| random.u8(2..=40)));
            scores.extend((0..random.usize(2..60)).map(|_| if marked { 2 } else { random.u8(..20) }));
            let [new, old] = [33, 64].map(|offset| Vec::from_iter(scores.iter().map(|score| score + offset)));
            assert_eq!(low_quality_tail(&old), tail_at_offset(&new, PHRED_33), "{scores:?}");
        }
    }

    #[test]
    fn high_scores_of_phred_33_are_not_taken_for_phred_64() {
        let (novaseq, hiseq, element, merged) = ("FFFFFFFF", "CCCFFJJJJDDBBB", "SSSSPPNMBB", "FFF]]]]]FFFF");
        for qualities in [novaseq, hiseq, element, merged, "~~~~e~~VKD@@", "kkkkkkFFFF", "fhh5hhFFFF"] {
            assert_eq!(low_quality_tail(qualities.as_bytes()), 0, "{qualities}");
        }
    }

    #[test]
    fn merged_mates_whose_scores_were_added_up_keep_their_ends() {
        let merged = |end: &str| ["AAAAA", &"E".repeat(115), &"i".repeat(30), &"E".repeat(115), end].concat();
        assert_eq!(["AAAAA", "A////"].map(|end| low_quality_tail(merged(end).as_bytes())), [0, 4]);
    }

    #[test]
    fn placeholders_are_not_taken_for_low_qualities() {
        assert_eq!([b"####", b"!!!!", b"+###"].map(|qualities| low_quality_tail(qualities)), [0, 0, 4]);
    }
}
