//! Groups the files on the command line into lanes: pairs of files, interleaved files, and files of single reads.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use thresh_reads::{
    FileStart, Input, LONGEST_INDEX, Lane, ReadFiles, STANDARD_INPUT, are_regular_files, is_named_like_orphans,
    is_regular_file, mate_file_names, numbered_file_names,
};
use thresh_rules::library::GivenAs;

use crate::process::look::Look;
use crate::process::many_files::look_at_each;

/// Makes a given path absolute, with `-` for standard input.
pub fn absolute(given: &Path) -> std::io::Result<PathBuf> {
    absolute_or_url(if given == "-" { Path::new(STANDARD_INPUT) } else { given })
}

/// Makes a path absolute, unless it is a URL.
pub fn absolute_or_url(given: impl AsRef<Path>) -> std::io::Result<PathBuf> {
    if thresh_reads::url::is_url(&given) { Ok(given.as_ref().to_owned()) } else { std::path::absolute(given) }
}

/// Links and mounts can give one file many paths. A file that is gone is known only by its path.
pub fn identity(path: &Path) -> Result<(u64, u64), PathBuf> {
    let _look = Look::at_input(path);
    thresh_reads::look_at(path).map(|it| it.device_and_inode).map_err(|_| path.to_owned())
}

/// Makes the given paths [`absolute`], and refuses a file that comes twice.
pub fn distinct_paths<'a>(given: impl IntoIterator<Item = &'a Path>) -> Result<Vec<PathBuf>> {
    /// A command asks for its paths many times.
    static LAST_DISTINCT: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
    let (given, mut seen) = (Vec::from_iter(given), BTreeSet::new());
    let paths = given.iter().map(|it| absolute(it)).collect::<Result<Vec<_>, _>>()?;
    if LAST_DISTINCT.lock().iter().map(|it| it.as_os_str()).eq(paths.iter().map(|it| it.as_os_str())) {
        return Ok(paths);
    }
    let mut spelt = BTreeSet::new();
    for ((given, path), identity) in given.iter().zip(&paths).zip(look_at_each(&paths, |path| identity(path))) {
        ensure!(
            seen.insert(identity) && spelt.insert(path),
            "{} is given twice, so its reads would count twice; name it once",
            given.display()
        );
    }
    LAST_DISTINCT.lock().clone_from(&paths);
    Ok(paths)
}

/// The result of pairing files by their names.
#[derive(Default)]
pub struct PairedByName {
    pub lanes: Vec<ReadFiles>,
    /// Files that are named like mates but share no read names. They are among `lanes` as single reads.
    pub unrelated: Vec<[PathBuf; 2]>,
    /// Files of index reads or UMIs. They are among `lanes` as single reads too.
    pub indexes: Vec<PathBuf>,
}

/// Pairs the files whose names differ only in a usual mark, such as `R1` and `R2`, if their read names agree. An index read is nobody's mate.
///
/// The result does not depend on the order of `paths`. A name may hold several such marks, as `S_1_R1.fq` does, so all
/// files first try their likeliest mark, then the next, and so on.
pub fn pair_by_name(paths: &[PathBuf]) -> Result<PairedByName> {
    let texts = paths.iter().zip(look_at_each(paths, |path| has_alignments(path))).filter(|it| !it.1).map(|it| it.0);
    let (mut unpaired, mut result) = (BTreeSet::from_iter(texts.cloned()), PairedByName::default());
    let (given, mut candidates) = (unpaired.clone(), Vec::new());
    for first in &unpaired {
        let seconds = mate_file_names(first).into_iter();
        // Paths that are equal may be spelt differently.
        candidates
            .extend(seconds.filter_map(|(mark, second)| Some((mark, first.clone(), unpaired.get(&second)?.clone()))));
    }
    candidates.sort();
    let mut starts_ahead = Starts::default();
    for (index, (_, first, second)) in candidates.iter().cloned().enumerate() {
        if !unpaired.contains(&first) || !unpaired.contains(&second) {
            continue;
        }
        if !starts_ahead.0.contains_key(&first) {
            let open = candidates[index..].iter().filter(|it| unpaired.contains(&it.1) && unpaired.contains(&it.2));
            starts_ahead = Starts::of(open.take(Starts::COUPLES).flat_map(|it| [&it.1, &it.2]));
        }
        // The names inside a pipe, or inside a file that only other hosts have, cannot be looked at beforehand.
        // They are still checked when the lane is read.
        if !starts_ahead.are_regular([&*first, &second])? {
            result.pair([first, second], &mut unpaired);
            continue;
        }
        let starts = [starts_ahead.get(&first)?, starts_ahead.get(&second)?];
        if !may_be_mates([&first, &second], starts.each_ref()) {
            continue;
        }
        // Mates that are out of step or cut short are still taken for mates, so that reading them fails.
        if starts.iter().any(FileStart::is_empty) {
            result.pair([first, second], &mut unpaired);
        } else if starts[0].shares_names(&starts[1]) {
            let run = numbered_file_names(&first).into_iter().find(|run| run[1] == second);
            result.pair_within(&run.map_or(vec![first, second], Vec::from), &starts_ahead, &mut unpaired)?;
        } else {
            result.unrelated.push([first, second]);
        }
    }
    // Whoever knows which reads of a run are the mates gives only those, such as 1 and 3.
    for run in Vec::from_iter(unpaired.iter().flat_map(|path| numbered_file_names(path))) {
        let given = run.iter().filter(|path| given.contains(*path));
        if given.clone().count() > 1 && given.clone().all(|path| unpaired.contains(path)) {
            result.pair_within(&run, &starts_ahead, &mut unpaired)?;
        }
    }
    result.unrelated.retain(|files| files.iter().all(|file| unpaired.contains(file)));
    unpaired.extend(result.indexes.iter().cloned());
    result
        .lanes
        .extend(paths.iter().filter(|it| unpaired.contains(*it) || !given.contains(*it)).cloned().map(Lane::Single));
    Ok(result)
}

/// The starts of the files whose turn comes next. A pipe has none, and neither has a file that has failed, which is looked at again.
#[derive(Default)]
struct Starts(BTreeMap<PathBuf, Option<FileStart>>);

impl Starts {
    /// Those of so many couples take up to 8 MB.
    const COUPLES: usize = 256;

    fn of<'a>(paths: impl Iterator<Item = &'a PathBuf>) -> Self {
        let look = |&path: &&PathBuf| (path.clone(), is_regular_file(path).then(|| start_of(path).ok()).flatten());
        Self(look_at_each(&Vec::from_iter(paths), look).into_iter().collect())
    }

    fn known(&self, path: &Path) -> Option<&FileStart> {
        self.0.get(path)?.as_ref()
    }

    fn are_regular<const N: usize>(&self, paths: [&Path; N]) -> Result<bool> {
        Ok(are_regular_files(paths.into_iter().filter(|path| self.known(path).is_none()))?)
    }

    fn get(&self, path: &Path) -> Result<FileStart> {
        self.known(path).cloned().map_or_else(|| start_of(path), Ok)
    }
}

impl PairedByName {
    fn pair(&mut self, [first, second]: [PathBuf; 2], unpaired: &mut BTreeSet<PathBuf>) {
        unpaired.remove(&first);
        unpaired.remove(&second);
        self.lanes.push(Lane::Paired(first, second));
    }

    /// Takes the paths that the reads of one run may have. Of the files that share names with the first, it sets the index
    /// reads aside and pairs the first two others.
    fn pair_within(&mut self, run: &[PathBuf], ahead: &Starts, unpaired: &mut BTreeSet<PathBuf>) -> Result<()> {
        let (mut files, mut starts) = (Vec::<PathBuf>::new(), Vec::<FileStart>::new());
        for path in run.iter().filter_map(|path| unpaired.get(path)) {
            if !ahead.are_regular([path.as_path()])? {
                continue;
            }
            let start = ahead.get(path)?;
            let belongs =
                |first: &FileStart| first.shares_names(&start) && may_be_mates([&files[0], path], [first, &start]);
            if starts.first().is_none_or(belongs) {
                files.push(path.clone());
                starts.push(start);
            }
        }
        let mut reads = Vec::new();
        for (path, start) in files.into_iter().zip(&starts) {
            if is_index(start, &starts) {
                unpaired.remove(&path);
                self.indexes.push(path);
            } else {
                reads.push(path);
            }
        }
        if let Some(mates) = reads.first_chunk() {
            self.pair(mates.clone(), unpaired);
        }
        Ok(())
    }
}

/// Files of contigs or long reads are none. Nor are those of orphans, although the first reads of a run may be named like each other's mates.
fn may_be_mates([first, second]: [&Path; 2], starts: [&FileStart; 2]) -> bool {
    starts.iter().all(|it| it.may_have_mates())
        && (!is_named_like_orphans(first, second) || starts[0].templates == starts[1].templates)
}

/// Whether [`pair_by_name`] would give this lane for some reads in its files.
pub fn may_be_by_name(lane: &ReadFiles) -> bool {
    let Lane::Paired(first, second) = lane else { return !lane.has_pairs() };
    possible_mates(first).any(|it| it == *second)
}

/// The paths with which [`pair_by_name`] may pair a first file.
pub fn possible_mates(first: &Path) -> impl Iterator<Item = PathBuf> {
    let numbered = numbered_file_names(first).into_iter().flatten().filter(move |it| it != first);
    mate_file_names(first).into_iter().map(|(_, it)| it).chain(numbered)
}

/// Whether a file is BAM or CRAM, which holds its own pairs. One that is gone or damaged is judged by its name.
fn has_alignments(path: &Path) -> bool {
    let _look = Look::at_input(path);
    match path.extension().is_some_and(|it| it == "bam" || it == "cram") {
        true => Input::open(path).map_or(true, |input| input.has_alignments()),
        false => matches!(Input::open_alignments(path), Ok(Some(_))),
    }
}

fn start_of(path: &Path) -> Result<FileStart> {
    let _look = Look::at_input(path);
    Ok(FileStart::of(path, FileStart::READS)?)
}

/// Whether a file holds index reads or UMIs, given all the files of its `run`.
fn is_index(file: &FileStart, run: &[FileStart]) -> bool {
    thresh_reads::is_index(file.lengths, run.iter().map(|it| it.lengths))
}

/// Refuses two files that the user has given as mates if one of them holds index reads or UMIs, or is no text.
pub fn ensure_no_index(mates: [&Path; 2]) -> Result<()> {
    if !are_regular_files(mates)? {
        return Ok(());
    }
    if let Some(path) = mates.into_iter().find(|path| matches!(Input::open_alignments(path), Ok(Some(_)))) {
        bail!(
            "{} is BAM or CRAM, but two files of mates must be FASTQ or FASTA; convert it with `samtools fastq`, and give what \
             that writes in its place; only ordinary reads, and no Hi-C or mate pairs, can be given as they are, without an option",
            path.display()
        );
    }
    let starts = [start_of(mates[0])?, start_of(mates[1])?];
    for (path, start) in mates.iter().zip(&starts) {
        ensure!(
            !is_index(start, &starts),
            "{} has reads of {} letters, so it holds an index or UMIs, and no mates; give the file of the true mates in its \
             place, which may be numbered 3 or 4, or give the other file alone",
            path.display(),
            start.lengths[1]
        );
    }
    Ok(())
}

/// Looks for mates among regular files that are taken as single reads, and are no index reads. Gives a warning for files that share read
/// names, and one for files in which each name comes twice in a row.
pub fn overlooked_mates<'a>(singles: impl IntoIterator<Item = &'a Path>) -> Vec<String> {
    /// Every node looks at every file, of which there may be thousands.
    const RECORDS: usize = 200;
    let (mut first_holders, mut couples, mut interleaved) = (HashMap::new(), Vec::new(), Vec::new());
    let look = |&path: &&'a Path| {
        let _look = Look::at_input(path);
        (path, FileStart::of(path, RECORDS).unwrap_or_default())
    };
    let singles = Vec::from_iter(BTreeSet::from_iter(singles));
    let starts = singles.chunks(2 * Starts::COUPLES).flat_map(|some| look_at_each(some, look));
    for (path, FileStart { templates: names, lengths: [_, longest] }) in starts {
        if (1..=LONGEST_INDEX).contains(&longest) {
            continue;
        }
        let doubled = names.chunk_by(|a, b| a == b).filter(|run| run.len() == 2).count();
        // The first two reads of an SRA run, `SRR1.1` and `SRR1.2`, look like mates by themselves.
        if doubled > 1 && 4 * doubled > names.len() {
            interleaved.push(path);
        }
        let holders = BTreeSet::from_iter(names).into_iter().map(|name| *first_holders.entry(name).or_insert(path));
        let (own, others): (Vec<_>, Vec<_>) = holders.partition(|&holder| holder == path);
        // One name in common may be that of the first four reads of an SRA run, too.
        if others.len() > 1 || own.is_empty() {
            couples.extend(others.into_iter().min().map(|holder| (holder, path)));
        }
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

/// Tells the user what was paired. `given_as` is asked about each lane by its number.
pub fn log(lanes: &[ReadFiles], pairs_nothing: bool, given_as: impl Fn(usize, &ReadFiles) -> GivenAs) {
    const MOST_NAMED: usize = 8;
    let given_as = |lane: usize| given_as(lane, &lanes[lane]);
    let (ordinary, libraries): (Vec<_>, Vec<_>) =
        (0..lanes.len()).partition(|&lane| given_as(lane) == GivenAs::Ordinary);
    libraries.into_iter().for_each(|lane| tracing::info!("{} in {}", given_as(lane), lanes[lane]));
    let has_own_pairs =
        |&lane: &usize| (&lanes[lane], lanes[lane].second().is_none() && has_alignments(lanes[lane].first()));
    let (alignments, texts): (Vec<_>, Vec<_>) = look_at_each(&ordinary, has_own_pairs).into_iter().partition(|it| it.1);
    let [alignments, texts] = [alignments, texts].map(|all| Vec::from_iter(all.into_iter().map(|(lane, _)| lane)));
    let (paired, single): (Vec<_>, Vec<_>) = texts.into_iter().partition(|lane| lane.has_pairs());
    for lane in paired.iter().take(MOST_NAMED) {
        tracing::info!("{} {lane}", if lane.second().is_some() { "paired" } else { "interleaved pairs in" });
    }
    if paired.len() > MOST_NAMED {
        tracing::info!("paired {} more lanes", paired.len() - MOST_NAMED);
    }
    // A command that looks for no pairs has not found these reads to be single.
    let unpaired = if pairs_nothing { "reads" } else { "single reads" };
    for (reads, lanes) in [(unpaired, single), ("primary records", alignments)] {
        let more = if lanes.len() > 1 { format!(", and in {} more files", lanes.len() - 1) } else { String::new() };
        lanes.first().inspect(|example| tracing::info!("{reads} in {example}{more}"));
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

    /// Writes files with reads of these lengths, and gives the numbers of those that are paired.
    fn paired(files: &[(&str, usize)]) -> Vec<[usize; 2]> {
        let folder = tempfile::tempdir().unwrap();
        let paths = Vec::from_iter(files.iter().map(|(name, _)| folder.path().join(name)));
        for (path, &(_, length)) in paths.iter().zip(files) {
            let record = |read| format!(">SRR1.{read}\n{}\n", "A".repeat(length));
            std::fs::write(path, String::from_iter((1..20).filter(|_| length > 0).map(record))).unwrap();
        }
        let lanes = pair_by_name(&paths).unwrap().lanes;
        assert_eq!(lanes.iter().flat_map(Lane::files).count(), files.len());
        let number = |path: &PathBuf| paths.iter().position(|it| it == path).unwrap();
        lanes.iter().filter_map(|lane| Some([number(lane.first()), number(lane.second()?)])).collect()
    }

    #[test]
    fn the_true_mates_of_a_run_are_paired_wherever_its_index_reads_stand() {
        assert_eq!(paired(&[("S_1.fq", 150), ("S_2.fq", 8), ("S_3.fq", 150)]), [[0, 2]]);
        assert_eq!(paired(&[("S_1.fq", 8), ("S_2.fq", 150), ("S_3.fq", 100)]), [[1, 2]]);
        assert_eq!(paired(&[("S_1.fq", 150), ("S_2.fq", 150), ("S_3.fq", 8)]), [[0, 1]]);
        assert_eq!(paired(&[("S_1.fq", 150), ("S_2.fq", 8), ("S_3.fq", 10), ("S_4.fq", 150)]), [[0, 3]]);
        assert_eq!(paired(&[("S_1.fq", 8), ("S_2.fq", 8), ("S_3.fq", 76), ("S_4.fq", 76)]), [[2, 3]]);
        assert_eq!(paired(&[("S_1_R1_001.fq", 100), ("S_1_R2_001.fq", 42), ("S_1_R3_001.fq", 100)]), [[0, 2]]);
        assert_eq!(paired(&[("S_3.fq", 150), ("S_1.fq", 150)]), [[1, 0]]);
        assert!(paired(&[("S_1.fq", 150), ("S_2.fq", 8)]).is_empty());
        for lengths in [[150, 36], [25, 25], [50, 26]] {
            assert_eq!(paired(&[("S_1.fq", lengths[0]), ("S_2.fq", lengths[1])]), [[0, 1]]);
        }
    }

    #[test]
    fn an_empty_file_is_a_mate_unless_it_is_named_like_one_of_orphans() {
        for style in ["s_#U.fq", "s_R#_unpaired.fq", "s_unpaired_#.fq", "s_R#.un.fq", "s_unmatched_#.fq"] {
            let [first, second] = ["1", "2"].map(|mate| style.replace('#', mate));
            assert!(
                paired(&[(&first, 50), (&second, 0)]).is_empty() && paired(&[(&first, 0), (&second, 50)]).is_empty()
            );
        }
        for style in ["s_#P.fq", "s_R#.fq", "U_R#.fq", "single_cell_R#.fq", "s_#_paired.fq"] {
            assert_eq!(paired(&[(&style.replace('#', "1"), 50), (&style.replace('#', "2"), 0)]), [[0, 1]], "{style}");
        }
    }

    #[test]
    fn orphans_and_contigs_are_no_mates_though_they_share_a_name() {
        let (folder, contig) = (tempfile::tempdir().unwrap(), format!(">chr1\n{}\n", "A".repeat(20_000)));
        let orphans = [("s_1U.fa", ">SRR1.1\nA\n>SRR1.17\nA\n"), ("s_2U.fa", ">SRR1.3\nA\n>SRR1.25\nA\n")];
        for files in [orphans, [("hap_1.fa", &*contig), ("hap_2.fa", &*contig)]] {
            files.iter().for_each(|(name, text)| std::fs::write(folder.path().join(name), text).unwrap());
            let paths = files.map(|(name, _)| folder.path().join(name));
            assert_eq!(pair_by_name(&paths).unwrap().lanes, paths.map(Lane::Single));
        }
    }

    #[test]
    fn parts_of_a_numbered_run_of_single_reads_are_no_mates() {
        let folder = tempfile::tempdir().unwrap();
        for (name, parts) in [("ERR7.#", 2), ("read_#", 3), ("run/#", 2), ("m:#", 4)] {
            let write = |part: usize| {
                let record = |read: usize| format!(">{}\nACGT\n", name.replace('#', &read.to_string()));
                let path = folder.path().join(format!("part_{part}.fa"));
                std::fs::write(&path, String::from_iter((part..40).step_by(parts).map(record))).map(|()| path).unwrap()
            };
            let paths = Vec::from_iter((1..=parts).map(write));
            assert!(pair_by_name(&paths).unwrap().lanes.iter().all(|it| !it.has_pairs()), "{name}");
        }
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
    fn orphans_among_the_first_reads_of_a_run_are_not_taken_for_overlooked_mates() {
        let folder = tempfile::tempdir().unwrap();
        let warnings = |reads: [[u32; 3]; 2]| {
            let files = ["1U", "2U"].map(|name| folder.path().join(name));
            for (file, reads) in files.iter().zip(reads) {
                std::fs::write(file, reads.map(|read| format!(">SRR7.{read}\n{}\n", "A".repeat(50))).concat()).unwrap();
            }
            overlooked_mates(files.iter().map(PathBuf::as_path)).len()
        };
        assert_eq!([[[2, 60, 120], [4, 61, 121]], [[2, 60, 120], [2, 60, 121]]].map(warnings), [0, 1]);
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
