//! Tells from their names whether two reads are mates, and whether two files may hold mates.

use std::path::Path;

/// Only so much of a header line is looked at, so that a file without line breaks cannot fill the memory.
pub(crate) const MAX_HEADER_BYTES: usize = 4096;

/// Returns a read's name: its header line, given without the leading `@` or `>`, up to the first space or tab.
#[inline]
pub(crate) fn name_in(header: &[u8]) -> &[u8] {
    let header = &header[..header.len().min(MAX_HEADER_BYTES - 1)];
    &header[..memchr::memchr2(b' ', b'\t', header).unwrap_or(header.len())]
}

/// Returns the part of a read's name that it shares with its mate.
///
/// Illumina's current software gives both mates the same name, and puts the mate's number in the comment after it.
/// Older Illumina software and MGI's append `/1` and `/2` (or `/3`, where the index was read second). The SRA toolkit
/// appends `.1` and `.2`, and some simulators `_1` and `_2`.
#[inline]
pub(crate) fn template_name(name: &[u8]) -> &[u8] {
    match name {
        [shared @ .., b'/' | b'.' | b'_', b'1' | b'2'] | [shared @ .., b'/', b'3'] => shared,
        _ => name,
    }
}

/// Returns the paths that the second mates may have, if `path` is named like a file of first mates.
///
/// They differ from `path` only in the file's own name, by `R2` for `R1` or `_2` for `_1`. The change that is nearest
/// to the end of the name comes first, since sample names often contain such marks too.
pub fn mate_file_names(path: &Path) -> Vec<std::path::PathBuf> {
    let Some(name) = path.file_name().and_then(|name| name.to_str()) else { return Vec::new() };
    let is_mark = |&at: &usize| {
        let (before, after) = (&name[..at], &name[at + 1..]);
        before.ends_with(['R', '_']) && !after.starts_with(|next: char| next.is_ascii_digit())
    };
    let marks = name.rmatch_indices('1').map(|(at, _)| at).filter(is_mark);
    marks.map(|at| path.with_file_name(format!("{}2{}", &name[..at], &name[at + 1..]))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mates_are_recognised_in_the_usual_styles() {
        let are_mates = |a: &str, b: &str| template_name(name_in(a.as_bytes())) == template_name(name_in(b.as_bytes()));
        assert!(are_mates("M1:7:FC:1:1101:15:13 1:N:0:ACGT", "M1:7:FC:1:1101:15:13 2:N:0:ACGT"));
        assert!(are_mates("HWI:6:73:941:1973#0/1", "HWI:6:73:941:1973#0/2"));
        assert!(are_mates("SRR1.17 17 length=150", "SRR1.17 17 length=149"));
        assert!(are_mates("SRR1.17.1\tBC:Z:A", "SRR1.17.2"));
        assert!(!are_mates("M1:7:FC:1:1101:15:11", "M1:7:FC:1:1101:15:12"));
        assert!(!are_mates("SRR1.11", "SRR1.12"));
        assert!(!are_mates("SRR1.17.1", "SRR1.18.2"));
    }

    #[test]
    fn the_last_mark_in_a_file_name_is_tried_first() {
        let mates = |path: &str| mate_file_names(Path::new(path));
        assert_eq!(
            mates("/run_1/S_1_L001_R1_001.fq.gz"),
            ["/run_1/S_1_L001_R2_001.fq.gz", "/run_1/S_2_L001_R1_001.fq.gz"].map(Path::new)
        );
        assert_eq!(mates("SRR123_1.fastq"), [Path::new("SRR123_2.fastq")]);
        assert!(mates("lane_12.fq").is_empty() && mates("lane1.fq").is_empty());
    }
}
