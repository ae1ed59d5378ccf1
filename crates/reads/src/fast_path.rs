//! The fast path for FASTQ: packs, with AVX2, the well-formed records that lie whole inside the window.
//!
//! It stops at anything else and reports nothing. [`crate::parse`], which defines the grammar, takes over for a record.

use std::arch::x86_64::*;

use crate::builder::BatchBuilder;
use crate::pack::{LANES, avx2, is_letter};
use crate::quality::low_quality_tail;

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
        && let Some([header, letters, qualities, after]) = record(rest)
        && (builder.extend_with(letters, |letters| avx2::pack(letters)) || letters.iter().all(is_letter))
    {
        builder.end_read(low_quality_tail(qualities));
        on_header(header);
        rest = after;
    }
    text.len() - rest.len()
}

/// Returns the header, the letters and the qualities of the first record, and the text from the next record's `@` on.
#[inline]
#[target_feature(enable = "avx2,bmi2")]
fn record(text: &[u8]) -> Option<[&[u8]; 4]> {
    let (header, rest) = line(text.strip_prefix(b"@")?)?;
    let (letters, rest) = line(rest)?;
    let rest = match rest.strip_prefix(b"+\n") {
        Some(rest) => rest,
        None => line(rest.strip_prefix(b"+")?)?.1,
    };
    // The qualities' length is known, so the search for the next record need not wait for a pass over them.
    let (qualities, rest) = rest.split_at_checked(letters.len())?;
    let rest = rest.strip_prefix(b"\n").or_else(|| rest.strip_prefix(b"\r\n"))?;
    (rest.starts_with(b"@") && has_no_controls(qualities)).then_some([header, letters, qualities, rest])
}

/// Whether no byte is a control character, as zero, CR and LF are.
#[inline]
#[target_feature(enable = "avx2,bmi2")]
fn has_no_controls(bytes: &[u8]) -> bool {
    let Some(last) = bytes.last_chunk::<LANES>() else { return bytes.iter().all(|&byte| byte >= b' ') };
    let mut lowest: __m256i = bytemuck::cast(*last);
    for chunk in bytes.as_chunks::<LANES>().0 {
        lowest = _mm256_min_epu8(lowest, bytemuck::cast(*chunk));
    }
    _mm256_movemask_epi8(_mm256_cmpeq_epi8(lowest, _mm256_max_epu8(lowest, _mm256_set1_epi8(b' ' as i8)))) == -1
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
