//! Tells from their names whether two reads are mates, and whether two files may hold mates.

use std::path::{Path, PathBuf};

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

/// How the name of a file of first mates differs from that of the second mates, in order of preference. The marks of a
/// later group are less sure, since chunks and replicates are numbered in such ways too.
const MARKS: [&[(&str, &str)]; 3] = [
    &[("R1", "R2"), ("_1", "_2")],
    &[
        ("r1", "r2"),
        ("f1", "r2"),
        ("read1", "read2"),
        ("mate1", "mate2"),
        ("pair1", "pair2"),
        ("end1", "end2"),
        ("forward", "reverse"),
        ("fwd", "rev"),
        ("left", "right"),
        ("Read1", "Read2"),
        ("Forward", "Reverse"),
        ("F", "R"),
    ],
    &[(".1", ".2"), ("-1", "-2")],
];
/// Trim Galore adds this to a name, which keeps the mark that it had.
const SECOND_MARK: (&str, &str) = ("_val_1", "_val_2");

/// Returns the paths that the second mates may have, if `path` is named like a file of first mates.
///
/// They differ from `path` only in the file's own name, by one usual mark. Each comes with its rank, and the least rank
/// is the likeliest. Within a group of marks that is the one nearest to the end, since sample names contain such marks too.
pub fn mate_file_names(path: &Path) -> Vec<([usize; 2], PathBuf)> {
    let Some(name) = path.file_name().and_then(|name| name.to_str()) else { return Vec::new() };
    let (stem, ending) = match name.rfind(SECOND_MARK.0).filter(|&at| stands_alone(name, at, SECOND_MARK.0)) {
        Some(at) => (&name[..at], name[at..].replacen(SECOND_MARK.0, SECOND_MARK.1, 1)),
        None => (name, String::new()),
    };
    let mut mates = Vec::new();
    for (group, marks) in MARKS.iter().enumerate() {
        let places = |&(first, second)| stem.match_indices(first).map(move |(at, _)| (at, first, second));
        let mut found: Vec<_> =
            marks.iter().flat_map(places).filter(|&(at, it, _)| stands_alone(stem, at, it)).collect();
        found.sort_unstable();
        for (from_end, (at, first, second)) in found.into_iter().rev().enumerate() {
            mates.push(([group, from_end], [&stem[..at], second, &stem[at + first.len()..], &ending].concat()));
        }
    }
    if !ending.is_empty() {
        mates.push(([MARKS.len(), 0], [stem, &ending].concat()));
    }
    mates.into_iter().map(|(rank, name)| (rank, path.with_file_name(name))).collect()
}

/// Whether the mark at this place is more than a part of a longer number or word, as in `_12` or `cultivar1`.
fn stands_alone(name: &str, at: usize, mark: &str) -> bool {
    let (before, after) = (name[..at].chars().next_back(), name[at + mark.len()..].chars().next());
    let is_letter = |it: char| it.is_ascii_alphabetic();
    let continues_a_word = mark != "R1" && mark.starts_with(is_letter) && before.is_some_and(is_letter);
    let is_continued = after.is_some_and(|next| next.is_ascii_digit() || mark.ends_with(is_letter) && is_letter(next));
    !continues_a_word && !is_continued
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
        let mates = |path: &str| Vec::from_iter(mate_file_names(Path::new(path)).into_iter().map(|it| it.1));
        assert_eq!(
            mates("/run_1/S_1_L001_R1_001.fq.gz"),
            ["/run_1/S_1_L001_R2_001.fq.gz", "/run_1/S_2_L001_R1_001.fq.gz"].map(Path::new)
        );
        assert_eq!(mates("SRR123_1.fastq"), [Path::new("SRR123_2.fastq")]);
        assert!(mates("lane_12.fq").is_empty() && mates("lane1.fq").is_empty());
        assert!(["cultivar1.fq", "leftover.fq", "F2.fq", "v.10.fq"].iter().all(|name| mates(name).is_empty()));
    }
}
