//! Groups the files on the command line into lanes: pairs of files, interleaved files, and files of single reads.

use std::collections::BTreeSet;
use std::path::PathBuf;

use thresh_reads::{Lane, ReadFiles, mate_file_names, share_read_names};

/// The result of pairing files by their names.
#[derive(Default)]
pub struct PairedByName {
    pub lanes: Vec<ReadFiles>,
    /// Files that are named like mates but share no read names. They are among `lanes` as single reads.
    pub unrelated: Vec<[PathBuf; 2]>,
}

/// Pairs the files whose names differ only in `R1` and `R2`, or in `_1` and `_2`, if their read names agree.
///
/// The result does not depend on the order of `paths`. A name may hold several such marks, as `S_1_R1.fq` does, so all
/// files first try their last mark, then their last but one, and so on.
pub fn pair_by_name(paths: &[PathBuf]) -> PairedByName {
    let (mut unpaired, mut result) = (BTreeSet::from_iter(paths.iter().cloned()), PairedByName::default());
    let mut candidates = Vec::new();
    for first in &unpaired {
        let seconds = mate_file_names(first).into_iter().enumerate().filter(|(_, second)| unpaired.contains(second));
        candidates.extend(seconds.map(|(mark, second)| (mark, first.clone(), second)));
    }
    candidates.sort();
    for (_, first, second) in candidates {
        if !unpaired.contains(&first) || !unpaired.contains(&second) {
            continue;
        }
        // The names inside a pipe, or inside a file that only other hosts have, cannot be looked at beforehand.
        // They are still checked when the lane is read.
        if !(first.is_file() && second.is_file()) || share_read_names(&first, &second) {
            unpaired.remove(&first);
            unpaired.remove(&second);
            result.lanes.push(Lane::Paired(first, second));
        } else {
            result.unrelated.push([first, second]);
        }
    }
    result.unrelated.retain(|files| files.iter().all(|file| unpaired.contains(file)));
    result.lanes.extend(paths.iter().filter(|path| unpaired.contains(*path)).cloned().map(Lane::Single));
    result
}

/// Tells the user what was paired.
pub fn log(lanes: &[ReadFiles]) {
    const MOST_NAMED: usize = 8;
    let (paired, single): (Vec<_>, Vec<_>) = lanes.iter().partition(|lane| lane.has_pairs());
    for lane in paired.iter().take(MOST_NAMED) {
        tracing::info!("{} {lane}", if lane.second().is_some() { "paired" } else { "interleaved pairs in" });
    }
    if paired.len() > MOST_NAMED {
        tracing::info!("paired {} more lanes", paired.len() - MOST_NAMED);
    }
    if let Some(example) = single.first() {
        let more = if single.len() > 1 { format!(", and in {} more files", single.len() - 1) } else { String::new() };
        tracing::info!("single reads in {example}{more}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn files_are_paired_by_their_last_mark_if_their_read_names_agree() {
        let folder = tempfile::tempdir().unwrap();
        let file = |name: &str, read: &str| {
            std::fs::write(folder.path().join(name), format!(">{read}\nACGT\n")).unwrap();
            folder.path().join(name)
        };
        // Simulators give the reads of every lane the same names, so names alone cannot choose between the marks.
        let [a1, a2, b1, b2] = ["s_1_R1.fa", "s_1_R2.fa", "s_2_R1.fa", "s_2_R2.fa"].map(|name| file(name, "r"));
        let [c1, c2, lone] =
            [("c_1.fa", "x/1"), ("c_2.fa", "y/2"), ("d_R1.fa", "r")].map(|(name, read)| file(name, read));
        let found = pair_by_name(&[&b2, &c1, &a2, &lone, &b1, &a1, &c2].map(PathBuf::clone));
        assert_eq!(found.unrelated, [[c1.clone(), c2.clone()]]);
        let singles = [c1, lone, c2].map(Lane::Single);
        assert_eq!(found.lanes, [&[Lane::Paired(a1, a2), Lane::Paired(b1, b2)][..], &singles].concat());
    }
}
