//! Refuses an assembly that a pattern such as `--assembly hap?.fa` has put among the reads of `evaluate`. It would vouch for the
//! wrong bases of the one that is judged.
//!
//! Only a FASTA file of long sequences that follows an assembly is in doubt. Whatever is named elsewhere was meant as reads.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use thresh_reads::{Input, first_lengths, is_regular_file};

use crate::args::Job;
use crate::inputs::likely_letters;
use crate::look::Look;

const SAMPLED_LETTERS: usize = 4 << 20;
/// Neither short reads nor merged pairs are longer.
const LONGEST_SHORT_READ: usize = 1000;
/// No HiFi read has over one in so many of the sampled letters.
const LETTERS_PER_LONGEST: usize = 5;
/// A file of long reads of uneven lengths has at least one in so many of all reads' letters. An assembly beside 20x has fewer.
const LETTERS_PER_LONG: u64 = 12;

pub fn ensure_none(job: &Job) -> Result<()> {
    let Some(assembly) = job.task.evaluated().iter().map(|it| likely_letters(it)).max() else { return Ok(()) };
    let suspects = suspects();
    if suspects.is_empty() {
        return Ok(());
    }
    let paths = job.assembly.paths()?;
    let files = Vec::from_iter(paths.iter().filter_map(|it| Some((likely_letters(it), lengths_of(it)?))));
    let long = || files.iter().filter(|it| has_long(&it.1));
    // A host of `--peers` may have any share of the reads. With --min-count 1, two assemblies can be compared on purpose.
    if long().count() == paths.len() && (job.cluster.peers.is_some() || job.options()?.min_count == Some(1)) {
        return Ok(());
    }
    // Half of the text of other files is qualities.
    let all: u64 = files.iter().map(|(letters, lengths)| letters / if lengths.is_empty() { 2 } else { 1 }).sum();
    let outweighs_assembly = |letters: u64| 2 * letters > 3 * assembly;
    for (path, lengths) in suspects {
        // One cell of HiFi reads may cover a large genome only once. Nothing says how many reads a pipe has.
        let has_reads = if are_even(&lengths) {
            outweighs_assembly(long().map(|it| it.0).sum())
        } else {
            let own = likely_letters(&path);
            outweighs_assembly(own) && files.len() == paths.len() && LETTERS_PER_LONG * own >= all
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

/// For each assembly, the first file of long sequences among the FASTA files that directly follow it, with its first lengths.
fn suspects() -> Vec<(PathBuf, Vec<usize>)> {
    let words = Vec::from_iter(std::env::args_os().map(PathBuf::from));
    let first_long = |after_option: &[PathBuf]| {
        let fasta = |path: &PathBuf| Some((path.clone(), lengths_of(path).filter(|it| !it.is_empty())?));
        after_option.iter().skip(1).map_while(fasta).find(|it| has_long(&it.1))
    };
    words.split(|it| it == "--assembly").skip(1).filter_map(first_long).collect()
}

/// The lengths of the first sequences of a regular file, or none unless it is FASTA.
fn lengths_of(path: &Path) -> Option<Vec<usize>> {
    let _look = Look::at_input(path);
    let is_fasta = is_regular_file(path).then(|| Input::open(path))?.is_ok_and(|it| it.ensure_fasta().is_ok());
    Some(if is_fasta { first_lengths(path, SAMPLED_LETTERS) } else { Vec::new() })
}

fn has_long(lengths: &[usize]) -> bool {
    lengths.iter().any(|&length| length > LONGEST_SHORT_READ)
}

/// Whether they are many, and their standard deviation is under half of their mean, as for HiFi reads. The longest contigs
/// of a sorted assembly are as even, but reads are not sorted.
fn are_even(lengths: &[usize]) -> bool {
    let [sum, squares] = [1, 2].map(|power| lengths.iter().map(|&it| (it as u128).pow(power)).sum::<u128>());
    let are_sorted = lengths.is_sorted_by(|a, b| a >= b) && lengths.first() > lengths.get(lengths.len() / 2);
    !are_sorted
        && lengths.iter().all(|it| ((LETTERS_PER_LONGEST * it) as u128) < sum)
        && 4 * squares * (lengths.len() as u128) < 5 * sum * sum
}
