//! The fast path for FASTQ: packs, with AVX2, the well-formed records that lie whole inside the window.
//!
//! It stops at anything else and reports nothing. [`crate::parse`], which defines the grammar, takes over for a record.

use std::arch::x86_64::*;
use std::ops::RangeInclusive;

use crate::builder::BatchBuilder;
use crate::pack::{LANES, avx2, is_letter};
use crate::quality::{PHRED_33, SCORES, USUAL_SCORES, low_quality_tail, tail_at_offset};

/// Packs the leading records of `text` that start before byte `limit`, until the builder holds `most_reads`. Passes
/// each one's header line, without the `@`, to `on_header`. Returns the number of bytes that the records take.
///
/// If it stops at a record whose sequence holds something other than letters, it leaves the builder in the middle of
/// that read. The general parser then fails at the same record, so the builder is never used again.
#[target_feature(enable = "avx2,bmi2")]
pub fn pack_records(
    text: &[u8],
    limit: usize,
    most_reads: u64,
    builder: &mut BatchBuilder,
    on_header: &mut impl FnMut(&[u8]),
) -> usize {
    let mut rest = text;
    while text.len() - rest.len() < limit
        && builder.reads() < most_reads
        && let [b'@', record @ ..] = rest
        && let Some((header, body)) = line(record)
    {
        // Packing the letters also finds the end of their line, unless some are not ACGT.
        let known = builder.extend_while_known(body, |letters| avx2::pack(letters));
        let Some((others, tail, after)) = rest_of_record(&body[known..], known) else {
            builder.forget_read();
            break;
        };
        if !(others.is_empty() || builder.extend(others) || others.iter().all(is_letter)) {
            break;
        }
        builder.end_read(tail);
        on_header(header);
        rest = after;
    }
    text.len() - rest.len()
}

/// Takes the text after a record's first `known` letters. Returns its further letters, the length of its low-quality tail, and
/// the text from the next record's `@` on.
#[inline]
#[target_feature(enable = "avx2,bmi2")]
fn rest_of_record(text: &[u8], known: usize) -> Option<(&[u8], usize, &[u8])> {
    let (others, rest) = match text.strip_prefix(b"\n+\n") {
        Some(rest) => (&text[..0], rest),
        None => {
            let (others, rest) = line(text)?;
            (others, line(rest.strip_prefix(b"+")?)?.1)
        }
    };
    // The qualities' length is known, so the search for the next record need not wait for a pass over them.
    let (qualities, rest) = rest.split_at_checked(known + others.len())?;
    let rest = rest.strip_prefix(b"\n").or_else(|| rest.strip_prefix(b"\r\n"))?;
    rest.starts_with(b"@").then_some((others, tail_of(qualities)?, rest))
}

/// The length of the low-quality tail, if all bytes are scores.
#[inline]
#[target_feature(enable = "avx2,bmi2")]
fn tail_of(qualities: &[u8]) -> Option<usize> {
    if are_within(qualities, USUAL_SCORES) {
        return Some(tail_at_offset(qualities, PHRED_33));
    }
    tail_of_high_scores(qualities)
}

/// This is kept apart, so that the usual case is small enough to be inlined.
#[inline(never)]
#[target_feature(enable = "avx2,bmi2")]
fn tail_of_high_scores(qualities: &[u8]) -> Option<usize> {
    are_within(qualities, SCORES).then(|| low_quality_tail(qualities))
}

#[inline]
#[target_feature(enable = "avx2,bmi2")]
fn are_within(bytes: &[u8], range: RangeInclusive<u8>) -> bool {
    let Some(last) = bytes.last_chunk::<LANES>() else { return bytes.iter().all(|byte| range.contains(byte)) };
    // A byte below the range wraps around.
    let above_start = |chunk| _mm256_sub_epi8(bytemuck::cast(chunk), _mm256_set1_epi8(*range.start() as i8));
    let width = _mm256_set1_epi8((range.end() - range.start()) as i8);
    let mut greatest = _mm256_max_epu8(width, above_start(*last));
    // A loop of unknown length costs more than the first chunks themselves.
    let chunks = bytes.as_chunks::<LANES>().0;
    let (first, later) = chunks.split_first_chunk().map_or(([*last; 4], chunks), |(first, later)| (*first, later));
    for chunk in first {
        greatest = _mm256_max_epu8(greatest, above_start(chunk));
    }
    for chunk in later {
        greatest = _mm256_max_epu8(greatest, above_start(*chunk));
    }
    _mm256_movemask_epi8(_mm256_cmpeq_epi8(greatest, width)) == -1
}

/// The first line without its ending, and the text after it. Gives up at a zero byte and near the end of the text.
#[inline]
#[target_feature(enable = "avx2,bmi2")]
fn line(text: &[u8]) -> Option<(&[u8], &[u8])> {
    for (index, chunk) in text.as_chunks::<LANES>().0.iter().enumerate() {
        let bytes: __m256i = bytemuck::cast(*chunk);
        // A byte becomes zero here if it was zero or a line feed.
        let lowest = _mm256_min_epu8(bytes, _mm256_xor_si256(bytes, _mm256_set1_epi8(b'\n' as i8)));
        let stops = _mm256_movemask_epi8(_mm256_cmpeq_epi8(lowest, _mm256_setzero_si256()));
        if stops != 0 {
            let (line, rest) = text.split_at(index * LANES + stops.trailing_zeros() as usize);
            return Some((line.strip_suffix(b"\r").unwrap_or(line), rest.strip_prefix(b"\n")?));
        }
    }
    None
}
