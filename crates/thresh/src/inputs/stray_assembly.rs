//! Refuses an assembly that a pattern such as `--assembly hap?.fa` has put among the reads of `evaluate`. It would vouch for the
//! wrong bases of the one that is judged.
//!
//! Only a FASTA file of long sequences that follows an assembly is in doubt. Whatever is named elsewhere was meant as reads.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use thresh_reads::{Input, first_lengths, is_regular_file};

use crate::args::Job;
use crate::args::lanes::absolute;
use crate::process::look::Look;
use crate::sizing::input_size::likely_letters;

const SAMPLED_LETTERS: usize = 4 << 20;
/// Neither short reads nor merged pairs are longer.
const LONGEST_MERGED_PAIR: usize = 1000;
/// Hardly any read has over one in so many of the sampled letters.
const LETTERS_PER_LONGEST: usize = 5;
/// A run of long reads of uneven lengths has at least one in so many of all reads' letters. An assembly beside 20x has fewer.
const LETTERS_PER_LONG: u64 = 12;
/// About so many lengths, evenly apart, show whether a file is sorted.
const COMPARED_LENGTHS: usize = 16;
/// Files count together only if they have so many times the assembly. A few versions of another have less.
const LEAST_DEPTH_OF_A_RUN: u64 = 8;
/// Nothing says how many reads a pipe has. It counts as so many times the assembly.
const DEPTH_OF_A_PIPE: u64 = 100;

/// A regular file among the reads.
struct File {
    /// Its bases, about.
    letters: u64,
    /// Those of its first sequences, or none unless it is FASTA.
    lengths: Vec<usize>,
}

pub fn ensure_none(job: &Job) -> Result<()> {
    if !job.patterns.iter().filter_map(|it| it.get(1)).any(|it| is_fasta(it) == Some(true)) {
        return Ok(());
    }
    let assembly = job.task.evaluated().iter().map(|it| likely_letters(it)).max().unwrap_or(0);
    let paths = job.assembly.paths()?;
    let files = BTreeMap::from_iter(paths.iter().filter_map(|it| Some((it.clone(), File::at(it)?))));
    let long = || files.values().filter(|it| it.has_long());
    // A host of `--peers` may have any share of the reads. With --min-count 1, two assemblies can be compared on purpose.
    if long().count() == paths.len() && (job.cluster.peers.is_some() || job.options()?.min_count == Some(1)) {
        return Ok(());
    }
    let has_pipe = files.len() < paths.len();
    let all = files.values().map(|it| it.letters).sum::<u64>() + u64::from(has_pipe) * DEPTH_OF_A_PIPE * assembly;
    let outweigh_assembly = |letters: u64| 2 * letters > 3 * assembly;
    let suffice = |letters| outweigh_assembly(letters) && LETTERS_PER_LONG * letters >= all;
    for pattern in &job.patterns {
        let fasta = |path: &Path| files.get(&absolute(path).ok()?).filter(|it| !it.lengths.is_empty());
        let following = pattern[1..].iter().map_while(|path| Some((path, fasta(path)?)));
        let following = Vec::from_iter(following.filter(|it| it.1.has_long()));
        let Some(&(path, file)) = following.first() else { continue };
        let has_reads = if !file.is_like_reads() {
            !has_pipe && suffice(file.letters)
        } else if file.is_even() {
            // One cell of HiFi reads may cover a large genome only once.
            outweigh_assembly(long().map(|it| it.letters).sum())
        } else {
            // The files of one run are named more like each other than like the assembly.
            let of_its_run = following
                .iter()
                .filter(|it| it.0 == path || common_start(path, it.0) > common_start(path, &pattern[0]));
            let run: u64 = of_its_run.map(|it| it.1.letters).sum();
            suffice(if run > LEAST_DEPTH_OF_A_RUN * assembly { run } else { file.letters })
        };
        ensure!(
            has_reads,
            "{} seems to be another assembly, but would be taken for reads; give --assembly before each assembly, or name \
             the file before --assembly if it has reads",
            path.display()
        );
    }
    Ok(())
}

/// It is `None` for what is no regular file.
fn is_fasta(path: &Path) -> Option<bool> {
    let _look = Look::at_input(path);
    is_regular_file(path).then(|| Input::open(path).is_ok_and(|it| it.ensure_fasta().is_ok()))
}

/// The number of bytes with which both paths begin.
fn common_start(a: &Path, b: &Path) -> usize {
    std::iter::zip(a.as_os_str().as_encoded_bytes(), b.as_os_str().as_encoded_bytes())
        .take_while(|(a, b)| a == b)
        .count()
}

impl File {
    fn at(path: &Path) -> Option<Self> {
        let (is_fasta, text) = (is_fasta(path)?, likely_letters(path));
        let _look = Look::at_input(path);
        // Half of the text of other files is qualities.
        let (letters, lengths) =
            if is_fasta { (text, first_lengths(path, SAMPLED_LETTERS)) } else { (text / 2, Vec::new()) };
        Some(Self { letters, lengths })
    }

    /// Whether it has long sequences, or begins with its shortest and may have them further on.
    fn has_long(&self) -> bool {
        let ascends = self.is_sorted() && self.lengths.first() < self.lengths.get(self.lengths.len() / 2);
        ascends || self.lengths.iter().any(|&length| length > LONGEST_MERGED_PAIR)
    }

    /// Whether it is sorted by length, either way, as many assemblers leave their contigs. Polishing may have swapped neighbours.
    fn is_sorted(&self) -> bool {
        // The last may be cut.
        let whole = self.lengths.split_last().map_or(&[][..], |it| it.1);
        let mut some = Vec::from_iter(whole.iter().step_by((whole.len() / COMPARED_LENGTHS).max(1)));
        let compared = some.len().max(COMPARED_LENGTHS / 2);
        some.dedup();
        2 * some.len() > compared && (some.is_sorted() || some.iter().rev().is_sorted())
    }

    /// Whether its sequences are many, and not sorted.
    fn is_like_reads(&self) -> bool {
        let sum = self.lengths.iter().sum();
        !self.is_sorted() && self.lengths.iter().all(|it| LETTERS_PER_LONGEST * it < sum)
    }

    /// Whether the standard deviation of their lengths is under half of the mean, as for HiFi reads.
    fn is_even(&self) -> bool {
        let [sum, squares] = [1, 2].map(|power| self.lengths.iter().map(|&it| (it as u128).pow(power)).sum::<u128>());
        4 * squares * (self.lengths.len() as u128) < 5 * sum * sum
    }
}
