//! The plain twin of `thresh evaluate`. It keeps every k-mer as its letters in one hash map, so it suits only tests.

use std::collections::HashMap;
use std::path::Path;

use thresh_reads::{InputError, for_each_record};
use thresh_rules::Options;
use thresh_rules::evaluation::{
    Comparison, CopySpectrum, MANY_COPIES, MOST_ASSEMBLIES, SEQUENCES_HEADER, SequenceRow, Support, Totals, Verdict,
    Verdicts, choose_k, depth_of, is_of_dimers, write_stretch,
};
use thresh_rules::format::spectrum_tsv;
use thresh_rules::trusted::{LEAST_TRUSTED_COUNT, error_millionths, is_balanced, least_trusted_count};

use crate::counts::rarer_strand;
use crate::reads::Record;
use crate::trim::reverse_complement;

/// What every correct evaluation of the same assemblies by the same reads produces.
#[derive(Clone, Debug, PartialEq)]
pub struct Evaluation {
    /// The bytes of `sequences.tsv`.
    pub sequences: Vec<u8>,
    /// The bytes of `errors.bed`.
    pub errors: Vec<u8>,
    /// The bytes of `copies.tsv`.
    pub copies: Vec<u8>,
    /// The bytes of `spectrum.tsv`.
    pub spectrum: Vec<u8>,
    /// The counts behind the figures.
    pub comparison: Comparison,
}

/// How often a k-mer occurs on each strand of the reads, and in each assembly.
#[derive(Clone, Copy, Default)]
struct Seen {
    strands: [u64; 2],
    copies: [u64; MOST_ASSEMBLIES],
}

impl Seen {
    fn count(&self) -> u64 {
        self.strands.iter().sum()
    }
}

/// Reads a whole FASTA or FASTQ file.
pub fn records(path: &Path) -> Result<Vec<Record>, InputError> {
    let mut records = Vec::new();
    let keep = |name: &str, letters: &[u8]| {
        records.push((name.to_owned(), letters.to_vec()));
        Ok::<_, InputError>(())
    };
    for_each_record(path, keep).map(|()| records)
}

/// Compares assemblies with reads. Of the options, only k, the threshold and the genome's size count.
pub fn evaluate(reads: &[Vec<u8>], assemblies: &[Vec<Record>], options: &Options) -> Evaluation {
    let k = options.ks.first().copied();
    let size = |assembly: &Vec<Record>| assembly.iter().map(|(_, letters)| letters.len() as u64).sum();
    let read_bases = reads.iter().map(|read| read.len() as u64).sum();
    let k = k.unwrap_or_else(|| choose_k(assemblies.iter().map(size).max().unwrap_or(0), read_bases));

    let mut seen = HashMap::<Vec<u8>, Seen>::new();
    for read in reads {
        for (at, kmer) in kmers(read, k) {
            let strand = usize::from(kmer.eq_ignore_ascii_case(&read[at..at + k]));
            seen.entry(kmer).or_default().strands[strand] += 1;
        }
    }
    for (assembly, records) in assemblies.iter().enumerate() {
        let all = records.iter().flat_map(|(_, letters)| kmers(letters, k));
        all.for_each(|(_, kmer)| seen.entry(kmer).or_default().copies[assembly] += 1);
    }
    let copies = tally(seen.values());
    let spectrum = copies.spectrum(|_| true);

    let (mut sequences, mut errors) = (SEQUENCES_HEADER.to_vec(), Vec::new());
    let mut totals = vec![Totals::default(); assemblies.len()];
    for (assembly, records) in assemblies.iter().enumerate() {
        for (name, letters) in records {
            let (mut support, mut is_covered) = (Support::default(), vec![false; letters.len()]);
            for (at, kmer) in kmers(letters, k) {
                let (count, copies) = (seen[&kmer].count(), seen[&kmer].copies);
                support.kmers += 1;
                support.total_depth += depth_of(count, copies.iter().sum());
                if count == 0 {
                    support.unsupported_kmers += 1;
                    is_covered[at..at + k].fill(true);
                }
            }
            let mut start = 0;
            for run in is_covered.chunk_by(|left, right| left == right) {
                let end = start + run.len() as u64;
                if run[0] {
                    write_stretch(name, assembly, &(start..end), &mut errors);
                    totals[assembly].stretches += 1;
                }
                start = end;
            }
            let row = SequenceRow { name: name.clone(), assembly, length: letters.len() as u64, support };
            row.write(k, &mut sequences);
            totals[assembly].add(&row);
        }
    }
    Evaluation {
        sequences,
        errors,
        copies: copies.tsv(assemblies.len()).into_bytes(),
        spectrum: spectrum_tsv(&spectrum).into_bytes(),
        comparison: Comparison::new(options, k, copies, verdicts(&seen, error_millionths(k, &spectrum)), totals),
    }
}

fn tally<'a>(kmers: impl Iterator<Item = &'a Seen>) -> CopySpectrum {
    let mut copies = CopySpectrum::default();
    kmers.for_each(|it| copies.add(it.count(), it.copies.map(|it| it.min(MANY_COPIES.into()) as u8), 1));
    copies
}

/// Tests each k-mer of the reads, by looking up all of its neighbours.
fn verdicts(seen: &HashMap<Vec<u8>, Seen>, error_millionths: u64) -> Verdicts {
    let deepest_neighbour = |kmer: &[u8]| {
        let changes = (0..kmer.len()).flat_map(|at| b"ACGT".map(|letter| (at, letter))).filter(|it| kmer[it.0] != it.1);
        let count_of = |(at, letter)| {
            let changed = [&kmer[..at], &[letter], &kmer[at + 1..]].concat();
            kmers(&changed, kmer.len()).find_map(|(_, it)| Some(seen.get(&it)?.count()))
        };
        changes.filter_map(count_of).max().unwrap_or(0)
    };
    let verdict = |(kmer, it): (&Vec<u8>, &Seen)| {
        let (count, is_assembled) = (it.count(), it.copies != [0; _]);
        let is_adapter = is_of_dimers(count, is_assembled, || [kmer.clone(), reverse_complement(kmer)]);
        let verdict = match is_balanced(count, rarer_strand(it.strands)) && !is_adapter {
            _ if count < LEAST_TRUSTED_COUNT => None,
            false => Some(Verdict::by_strands(is_assembled)),
            true if is_assembled => None,
            true => Verdict::by_neighbours(count, least_trusted_count(deepest_neighbour(kmer), error_millionths)),
        };
        Some((verdict?, count))
    };
    let mut verdicts = Verdicts::default();
    seen.iter().filter_map(verdict).for_each(|(verdict, count)| verdicts.add(verdict, count));
    verdicts
}

impl Evaluation {
    /// The name and the bytes of each file that is exact.
    pub fn texts(&self) -> [(&'static str, &[u8]); 4] {
        [
            ("sequences.tsv", &self.sequences),
            ("errors.bed", &self.errors),
            ("copies.tsv", &self.copies),
            ("spectrum.tsv", &self.spectrum),
        ]
    }
}

/// The position of each k-mer, and its letters on the strand on which they come first in the alphabet.
fn kmers(letters: &[u8], k: usize) -> impl Iterator<Item = (usize, Vec<u8>)> {
    let complement = |letter: &u8| b"ACGT".iter().position(|it| it == letter).map(|base| b"TGCA"[base]);
    letters.windows(k).enumerate().filter_map(move |(at, window)| {
        let forward = window.to_ascii_uppercase();
        let reverse: Vec<u8> = forward.iter().rev().map(complement).collect::<Option<_>>()?;
        Some((at, forward.min(reverse)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gives the four files at k = 3, without their headers and with spaces for tabs.
    fn files(reads: &[&str], assemblies: &[&[(&str, &str)]]) -> [String; 4] {
        let record = |&(name, letters): &(&str, &str)| (name.into(), letters.into());
        let assemblies = Vec::from_iter(assemblies.iter().map(|records| records.iter().map(record).collect()));
        let evaluation = evaluate(
            &Vec::from_iter(reads.iter().map(|&read| read.into())),
            &assemblies,
            &Options { ks: vec![3], ..Options::DEFAULT },
        );
        evaluation.texts().map(|(_, text)| {
            let lines = str::from_utf8(text).unwrap().lines();
            let rows = lines.filter(|line| !line.starts_with("name") && !line.starts_with("count"));
            rows.collect::<Vec<_>>().join(", ").replace('\t', " ")
        })
    }

    #[test]
    fn strand_and_case_make_no_difference_and_other_letters_make_no_kmer() {
        // The reads have AAC and ACC twice, and CCA once.
        let [sequences, errors, copies, spectrum] =
            files(&["AACCA", "ggttNA"], &[&[("a", "GgTtRAA"), ("empty", ""), ("short", "AC")]]);
        assert_eq!(sequences, "a 1 7 2 0 99.00 2.00, empty 1 0 0 0 NA NA, short 1 2 0 0 NA NA");
        assert_eq!([errors, copies, spectrum], ["", "1 0 1, 2 1 2", "1 1, 2 2"]);
    }

    #[test]
    fn unsupported_kmers_that_overlap_or_touch_make_one_stretch() {
        // Only AAA and CCC are in no read.
        let assembly = [("overlap", "CAAAAC"), ("touch", "AAACCC"), ("apart", "AAACACCC"), ("gap", "AAANCCC")];
        let [sequences, errors, ..] = files(&["CAACACC"], &[&assembly]);
        assert_eq!(errors, "overlap 1 5 1, touch 0 6 1, apart 0 3 1, apart 5 8 1, gap 0 3 1, gap 4 7 1");
        // Half of its k-mers are right, so a base is right with a chance of 0.7937. CAA has one copy, and AAC three.
        assert!(sequences.starts_with("overlap 1 6 4 2 6.86 0.33,"), "{sequences}");
    }

    #[test]
    fn depth_is_shared_among_the_copies_in_both_assemblies() {
        // The reads have AAA 16 times. The assemblies have it seven times and once.
        let [sequences, errors, copies, _] = files(&["AAAAAAAAAA"; 2], &[&[("a", "AAAAAAAAA")], &[("a", "TTTG")]]);
        assert_eq!(sequences, "a 1 9 7 0 99.00 2.00, a 2 4 2 1 6.86 1.00");
        assert_eq!([errors, copies], ["a 1 4 2", "0 0 1 1, 16 5 1 1"]);
    }
}
