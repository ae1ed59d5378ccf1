//! Finds the low-quality tail of a read, whose length is all that a batch keeps of its qualities.
//!
//! This is the rule of BWA and cutadapt. Going back from the end of the read, each base adds the amount by which its
//! Phred score falls short of [`LEAST_QUALITY`]. The search stops once the sum is negative, and the tail begins where the
//! sum was greatest. Scores with the old offset of 64 all look high, so such reads have no tails.

/// A base of this quality is wrong one time in 32. The lowest scores that binned qualities give to a called base, which
/// are 7, 11, 12 or 14 depending on the sequencer, all lie below it.
pub const LEAST_QUALITY: u8 = 15;
/// Only this many scores at the end of a read are looked at, so that a parser need not hold more.
pub const SCORES_SEARCHED: usize = 1024;
const PHRED_OFFSET: u8 = b'!';

/// The number of bases in the low-quality tail of a read, given its qualities as they are written in FASTQ.
///
/// A read whose scores are all the same has no tail. Tools that convert FASTA to FASTQ write such placeholders, and
/// often choose the lowest score for them.
#[inline]
pub fn low_quality_tail(qualities: &[u8]) -> usize {
    let searched = &qualities[qualities.len().saturating_sub(SCORES_SEARCHED)..];
    let (mut sum, mut greatest, mut tail) = (0, 0, 0);
    for (bases, &score) in (1..).zip(searched.iter().rev()) {
        sum += i32::from(PHRED_OFFSET + LEAST_QUALITY) - i32::from(score);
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
    fn placeholders_are_not_taken_for_low_qualities() {
        assert_eq!([b"####", b"!!!!", b"+###"].map(|qualities| low_quality_tail(qualities)), [0, 0, 4]);
    }
}
