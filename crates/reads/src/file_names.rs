//! Tells from their names whether files may hold mates.

use std::cmp::Ordering;
use std::path::{Path, PathBuf};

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
        ("FWD", "REV"),
        ("READ1", "READ2"),
        ("for", "rev"),
        ("pe1", "pe2"),
        ("PE1", "PE2"),
        ("F", "R"),
    ],
    &[(".1", ".2"), ("-1", "-2")],
];
/// Trim Galore adds this to a name, which keeps the mark that it had.
const SECOND_MARK: (&str, &str) = ("_val_1", "_val_2");

/// Trimmers mark the files of orphans with these.
const WORDS: [&str; 12] =
    ["u", "un", "unp", "up", "se", "unpaired", "unmatched", "orphan", "orphans", "single", "singles", "singletons"];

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
    mates.into_iter().map(|(rank, name)| (rank, renamed(path, &name))).collect()
}

/// The path with another last name. All before that keeps its spelling, since `a//b` and `a/b` are two keys in a bucket.
fn renamed(path: &Path, name: &str) -> PathBuf {
    match path.to_str().and_then(|it| it.strip_suffix(path.file_name()?.to_str()?)) {
        Some(folder) => [folder, name].concat().into(),
        None => path.with_file_name(name),
    }
}

/// Returns the paths of the reads 1 to 4 of a run, for each way in which `path` may be one of them.
///
/// A run with an index or a UMI has three or four reads for each fragment, and any two of those may be the mates.
pub fn numbered_file_names(path: &Path) -> Vec<[PathBuf; 4]> {
    let Some(name) = path.file_name().and_then(|name| name.to_str()) else { return Vec::new() };
    let numbers = name.char_indices().skip(1).filter(|(_, number)| ('1'..='4').contains(number));
    let is_marked = |&(at, _): &(usize, char)| {
        name[..at].ends_with(['R', 'r', '_', '.']) && stands_alone(name, at - 1, &name[at - 1..=at])
    };
    let run = |(at, _)| ["1", "2", "3", "4"].map(|it| renamed(path, &[&name[..at], it, &name[at + 1..]].concat()));
    numbers.filter(is_marked).map(run).collect()
}

/// Whether two files that are named like mates are named as trimmers name those of the reads that have lost their mates, such
/// as Trimmomatic's `_1U` and `_2U`. A sample's name may hold any word, so only those beside the mark count.
pub fn is_named_like_orphans(first: &Path, second: &Path) -> bool {
    let names = [first, second].map(|path| path.file_name().unwrap_or_default().to_string_lossy().to_ascii_lowercase());
    let [words, others] =
        names.each_ref().map(|name| Vec::from_iter(name.split(|it: char| !it.is_ascii_alphanumeric())));
    let mark = words.iter().zip(&others).position(|(word, other)| word != other).unwrap_or(0);
    let is_telling = |(at, word): (usize, &&str)| match at.cmp(&mark) {
        Ordering::Less => {
            word.starts_with("unpair") || at > 0 && at + 1 == mark && word.len() > 3 && WORDS.contains(word)
        }
        Ordering::Equal => word.contains("unpair") || word.ends_with("1u"),
        Ordering::Greater => WORDS.contains(word),
    };
    words.iter().enumerate().any(is_telling)
}

/// The same for one file by itself. `SE` does not count, since it also marks a library of single reads.
pub fn is_named_for_orphans(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path).to_ascii_lowercase();
    let is_telling = |word: &str| word != "se" && WORDS.contains(&word) || word.ends_with("1u") || word.ends_with("2u");
    ["unpair", "orphan", "singleton"].iter().any(|word| name.contains(word))
        || name
            .split(|it: char| !it.is_ascii_alphanumeric())
            .enumerate()
            .any(|(at, word)| (at > 0 || word.len() > 3) && is_telling(word))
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
    fn one_file_is_named_for_orphans_only_by_a_mark_of_its_own() {
        let names = ["a_2U.fq", "a_R1.un.fq", "singles.fq", "a.fq", "u.fq", "a_SE.fq", "s3://bucket/singletons/"];
        assert_eq!(names.map(is_named_for_orphans), [true, true, true, false, false, false, false]);
    }

    #[test]
    fn the_last_mark_in_a_file_name_is_tried_first() {
        let mates = |path: &str| Vec::from_iter(mate_file_names(Path::new(path)).into_iter().map(|it| it.1));
        assert_eq!(
            mates("/run_1/S_1_L001_R1_001.fq.gz"),
            ["/run_1/S_1_L001_R2_001.fq.gz", "/run_1/S_2_L001_R1_001.fq.gz"].map(Path::new)
        );
        assert_eq!(mates("SRR123_1.fastq"), [Path::new("SRR123_2.fastq")]);
        assert_eq!(mates("s3://b/run//L_R1.fq")[0].as_os_str(), "s3://b/run//L_R2.fq");
        assert_eq!(numbered_file_names("s3://b/run//L_R1.fq".as_ref())[0][0].as_os_str(), "s3://b/run//L_R1.fq");
        assert!(mates("lane_12.fq").is_empty() && mates("lane1.fq").is_empty());
        assert!(["cultivar1.fq", "leftover.fq", "F2.fq", "v.10.fq"].iter().all(|name| mates(name).is_empty()));
    }
}
