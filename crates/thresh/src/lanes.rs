//! Groups the files on the command line into lanes: pairs of files, interleaved files, and files of single reads.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use thresh_reads::{
    Lane, ReadFiles, STANDARD_INPUT, first_template_names, is_regular_file, mate_file_names, may_be_mates,
};

/// Makes the given paths absolute, with `-` for standard input, and refuses a file that comes twice.
pub fn distinct_paths<'a>(given: impl IntoIterator<Item = &'a Path>) -> Result<Vec<PathBuf>> {
    let (mut paths, mut seen) = (Vec::new(), BTreeSet::new());
    for given in given {
        let path = std::path::absolute(if given == "-" { Path::new(STANDARD_INPUT) } else { given })?;
        // Links and mounts can give one file many paths. A file that is gone is known only by its path.
        let is_new = seen.insert(path.metadata().map(|it| (it.dev(), it.ino())).map_err(|_| path.clone()));
        ensure!(is_new, "{} is given twice, so its reads would count twice; name it once", given.display());
        paths.push(path);
    }
    Ok(paths)
}

/// The result of pairing files by their names.
#[derive(Default)]
pub struct PairedByName {
    pub lanes: Vec<ReadFiles>,
    /// Files that are named like mates but share no read names. They are among `lanes` as single reads.
    pub unrelated: Vec<[PathBuf; 2]>,
}

/// Pairs the files whose names differ only in a usual mark, such as `R1` and `R2`, if their read names agree.
///
/// The result does not depend on the order of `paths`. A name may hold several such marks, as `S_1_R1.fq` does, so all
/// files first try their likeliest mark, then the next, and so on.
pub fn pair_by_name(paths: &[PathBuf]) -> Result<PairedByName> {
    let (mut unpaired, mut result) = (BTreeSet::from_iter(paths.iter().cloned()), PairedByName::default());
    let mut candidates = Vec::new();
    for first in &unpaired {
        let seconds = mate_file_names(first).into_iter().filter(|(_, second)| unpaired.contains(second));
        candidates.extend(seconds.map(|(mark, second)| (mark, first.clone(), second)));
    }
    candidates.sort();
    for (_, first, second) in candidates {
        if !unpaired.contains(&first) || !unpaired.contains(&second) {
            continue;
        }
        // The names inside a pipe, or inside a file that only other hosts have, cannot be looked at beforehand.
        // They are still checked when the lane is read.
        if !(is_regular_file(&first) && is_regular_file(&second)) || may_be_mates(&first, &second)? {
            unpaired.remove(&first);
            unpaired.remove(&second);
            result.lanes.push(Lane::Paired(first, second));
        } else {
            result.unrelated.push([first, second]);
        }
    }
    result.unrelated.retain(|files| files.iter().all(|file| unpaired.contains(file)));
    result.lanes.extend(paths.iter().filter(|path| unpaired.contains(*path)).cloned().map(Lane::Single));
    Ok(result)
}

/// Looks for mates among regular files that are taken as single reads. Gives a warning for files that share read
/// names, and one for files in which each name comes twice in a row.
pub fn overlooked_mates<'a>(singles: impl IntoIterator<Item = &'a Path>) -> Vec<String> {
    /// Every node looks at every file, of which there may be thousands.
    const RECORDS: usize = 200;
    let (mut first_holders, mut couples, mut interleaved) = (HashMap::new(), Vec::new(), Vec::new());
    for path in BTreeSet::from_iter(singles) {
        let names = first_template_names(path, RECORDS).unwrap_or_default();
        let doubled = names.chunk_by(|a, b| a == b).filter(|run| run.len() == 2).count();
        // The first two reads of an SRA run, `SRR1.1` and `SRR1.2`, look like mates by themselves.
        if doubled > 1 && 4 * doubled > names.len() {
            interleaved.push(path);
        }
        let holders = names.into_iter().map(|name| *first_holders.entry(name).or_insert(path));
        couples.extend(holders.filter(|&holder| holder != path).min().map(|holder| (holder, path)));
    }
    let others = |count: usize| if count > 1 { format!(", as do {} more", count - 1) } else { String::new() };
    let (taken, gain) = ("but are taken as single reads", "since pairs make contigs several times longer");
    let of_couples = couples.first().map(|(first, second)| {
        let (first, second, others) = (first.display(), second.display(), others(couples.len()));
        format!("{first} and {second} share read names{others}, {taken}; if they are mates, give them with -1 and -2, {gain}")
    });
    let of_interleaved = interleaved.first().map(|path| {
        let (path, others) = (path.display(), others(interleaved.len()));
        format!(
            "the reads in {path} have the same name two by two{others}, {taken}; give pairs with --interleaved, {gain}"
        )
    });
    of_couples.into_iter().chain(of_interleaved).collect()
}

/// Tells the user what was paired. The first so many lanes are libraries of mate pairs.
pub fn log(lanes: &[ReadFiles], mate_libraries: usize) {
    const MOST_NAMED: usize = 8;
    let (libraries, lanes) = lanes.split_at(mate_libraries);
    libraries.iter().for_each(|library| tracing::info!("mate pairs in {library}"));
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
        let found = pair_by_name(&[&b2, &c1, &a2, &lone, &b1, &a1, &c2].map(PathBuf::clone)).unwrap();
        assert_eq!(found.unrelated, [[c1.clone(), c2.clone()]]);
        let singles = [c1, lone, c2].map(Lane::Single);
        assert_eq!(found.lanes, [&[Lane::Paired(a1, a2), Lane::Paired(b1, b2)][..], &singles].concat());
    }

    /// Reading this file of the kernel's from its start gives EIO.
    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_one_with_other_read_names() {
        let folder = tempfile::tempdir().unwrap();
        let paths = ["s_R1.fa", "s_R2.fa"].map(|name| folder.path().join(name));
        std::os::unix::fs::symlink("/proc/self/mem", &paths[0]).unwrap();
        std::fs::write(&paths[1], ">r\nACGT\n").unwrap();
        let error = pair_by_name(&paths).err().expect("the files were taken as they are").to_string();
        assert!(error.contains("s_R1.fa: cannot be read"), "{error}");
    }

    #[test]
    fn the_usual_marks_pair_the_right_files_though_all_lanes_name_their_reads_alike() {
        let styles = [
            ["s_L_R1_val_1.fq.gz", "s_L_R2_val_2.fq.gz"],
            ["s_L_R1_001_val_1.fq", "s_L_R2_001_val_2.fq"],
            ["s_L_1_val_1.fq", "s_L_2_val_2.fq"],
            ["sL_val_1.fq", "sL_val_2.fq"],
            ["s.L.1.fq", "s.L.2.fq"],
            ["s_R1.L.fq", "s_R2.L.fq"],
            ["sL_r1.fq", "sL_r2.fq"],
            ["CRRxL_f1.fq", "CRRxL_r2.fq"],
            ["s_L_1P.fq", "s_L_2P.fq"],
            ["sL.1P", "sL.2P"],
            ["s.L_forward_paired.fq", "s.L_reverse_paired.fq"],
            ["forward-L.fq", "reverse-L.fq"],
        ];
        for style in styles {
            let folder = tempfile::tempdir().unwrap();
            let lanes = ["1", "2"].map(|lane| style.map(|name| folder.path().join(name.replace('L', lane))));
            lanes.as_flattened().iter().for_each(|path| std::fs::write(path, ">r\nACGT\n").unwrap());
            let found = pair_by_name(lanes.as_flattened()).unwrap().lanes;
            assert_eq!(found, lanes.map(|[first, second]| Lane::Paired(first, second)));
        }
    }

    #[test]
    fn lanes_of_single_reads_are_not_taken_for_overlooked_mates() {
        let folder = tempfile::tempdir().unwrap();
        let files = [("SRR7", 500), ("SRR8", 500), ("SRR9", 2)].map(|(run, reads)| {
            let text: String = (1..=reads).map(|read| format!(">{run}.{read}\nACGT\n")).collect();
            std::fs::write(folder.path().join(run), text).map(|()| folder.path().join(run)).unwrap()
        });
        assert_eq!(overlooked_mates(files.iter().map(PathBuf::as_path)), [""; 0]);
    }
}
