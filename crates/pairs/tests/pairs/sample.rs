//! Small genomes, and pairs of reads from them.

use std::ops::RangeInclusive;

use fastrand::Rng;
use thresh_rules::Options;

pub type Letters = Vec<u8>;
pub type Pair = [Letters; 2];

pub fn options(k: usize) -> Options {
    Options { ks: vec![k], min_count: Some(2), min_contig_len: 100, ..Options::DEFAULT }
}

pub fn random(rng: &mut Rng, len: usize) -> Letters {
    (0..len).map(|_| b"ACGT"[rng.usize(..4)]).collect()
}

pub fn reverse_complement(letters: &[u8]) -> Letters {
    let complement = |letter| b"ACGTN".iter().position(|known| known == letter).map_or(b'N', |base| b"TGCAN"[base]);
    letters.iter().rev().map(complement).collect()
}

/// Substitutes about one letter in every `spacing`.
pub fn mutated(rng: &mut Rng, letters: &[u8], spacing: usize) -> Letters {
    let other = |rng: &mut Rng, letter| rng.choice(b"ACGT".iter().filter(|&&it| it != letter).collect::<Vec<_>>());
    letters
        .iter()
        .map(|&letter| if rng.usize(..spacing) == 0 { *other(rng, letter).unwrap() } else { letter })
        .collect()
}

/// Whether some letters occur in a chromosome, on either strand.
pub fn occurs_in(letters: &[u8], chromosome: &[u8]) -> bool {
    let text = |letters: &[u8]| String::from_utf8(letters.to_vec()).unwrap();
    text(chromosome).contains(&text(letters)) || text(chromosome).contains(&text(&reverse_complement(letters)))
}

/// The sequences in the text of `contigs.fa`, longest first.
pub fn sequences(fasta: &[u8]) -> Vec<Letters> {
    let mut contigs: Vec<_> = fasta.split(|&letter| letter == b'\n').skip(1).step_by(2).map(<[u8]>::to_vec).collect();
    contigs.sort_by_key(|contig| std::cmp::Reverse(contig.len()));
    contigs
}

#[derive(Clone)]
pub struct Sequencer {
    pub read_len: usize,
    pub inserts: RangeInclusive<usize>,
    pub coverage: usize,
    /// About one letter in this many is wrong.
    pub error_spacing: usize,
}

impl Sequencer {
    pub const USUAL: Self = Self { read_len: 100, inserts: 350..=450, coverage: 40, error_spacing: 500 };

    pub fn pairs(&self, rng: &mut Rng, chromosome: &[u8]) -> Vec<Pair> {
        let pair = |_| {
            let insert = rng.usize(self.inserts.clone()).min(chromosome.len());
            let fragment = &chromosome[rng.usize(..=chromosome.len() - insert)..][..insert];
            let mut strands = [fragment.to_vec(), reverse_complement(fragment)];
            strands.rotate_left(rng.usize(..2));
            strands.map(|strand| mutated(rng, &strand[..insert.min(self.read_len)], self.error_spacing))
        };
        (0..chromosome.len() * self.coverage / (2 * self.read_len)).map(pair).collect()
    }
}
