//! Refuses an assembly among the reads of `evaluate`, where it would vouch for the wrong bases of the one that is judged.
//!
//! A pattern such as `--assembly hap?.fa` puts one there. Only a FASTA file of long sequences is in doubt.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use thresh_reads::{Input, first_lengths, is_regular_file};

use crate::args::Job;
use crate::inputs::likely_letters;
use crate::look::Look;

const SAMPLED_LETTERS: usize = 4 << 20;
/// Neither short reads nor merged pairs are longer.
const LONGEST_SHORT_READ: usize = 1000;
/// No read has over one in so many of the sampled letters.
const LETTERS_PER_LONGEST: usize = 5;
/// Long reads of uneven lengths have at least one in so many of all reads' letters. An assembly beside 30x has fewer.
const LETTERS_PER_LONG: u64 = 12;

pub fn ensure_none(job: &Job) -> Result<()> {
    let Some(assembly) = job.task.evaluated().iter().map(|it| likely_letters(it)).max() else { return Ok(()) };
    let paths = job.assembly.paths()?;
    let files = Vec::from_iter(paths.iter().filter_map(with_lengths));
    let long = Vec::from_iter(files.iter().filter(|it| it.1.iter().any(|&length| length > LONGEST_SHORT_READ)));
    // A host of `--peers` may have any share of the reads. With --min-count 1, two assemblies can be compared on purpose.
    let may_be_alone = job.cluster.peers.is_some() || job.options()?.min_count == Some(1);
    if long.is_empty() || long.len() == paths.len() && may_be_alone {
        return Ok(());
    }
    let long_letters: u64 = long.iter().map(|it| likely_letters(it.0)).sum();
    // Half of the text of other files is qualities.
    let letters = files.iter().map(|(path, lengths)| likely_letters(path) / if lengths.is_empty() { 2 } else { 1 });
    let are_many = LETTERS_PER_LONG * long_letters >= letters.sum();
    for (path, lengths) in long {
        let (sampled, longest) = (lengths.iter().sum::<usize>(), lengths.iter().copied().fold(0, usize::max));
        ensure!(
            LETTERS_PER_LONGEST * longest < sampled
                && 2 * long_letters > 3 * assembly
                && (are_many || are_even(lengths)),
            "{} seems to be another assembly, but would be taken for reads; give --assembly before each assembly. If it \
             does hold a few long reads, leave it out, or give it through a pipe",
            path.display()
        );
    }
    Ok(())
}

/// Gives a regular file with the lengths of its first sequences, or with none unless it is FASTA.
fn with_lengths(path: &PathBuf) -> Option<(&PathBuf, Vec<usize>)> {
    let _look = Look::at_input(path);
    let is_fasta = is_regular_file(path).then(|| Input::open(path))?.is_ok_and(|it| it.ensure_fasta().is_ok());
    Some((path, if is_fasta { first_lengths(path, SAMPLED_LETTERS) } else { Vec::new() }))
}

/// Whether their standard deviation is under half of their mean, as for HiFi reads.
fn are_even(lengths: &[usize]) -> bool {
    let [sum, squares] = [1, 2].map(|power| lengths.iter().map(|&it| (it as u128).pow(power)).sum::<u128>());
    4 * squares * (lengths.len() as u128) < 5 * sum * sum
}
