//! Samples that are put together letter by letter, of which it is known what must be written and what must be said.

mod circles;
mod copies;
mod dips;
mod figures;
mod guesses;
mod hifi;
mod joins;
mod losses;
mod options;
mod subgenomes;

use std::collections::HashSet;
use std::fmt::Write;

use fastrand::Rng;
use serde_json::Value;

use crate::common::{Sandbox, reverse_complement};

const READ: usize = 150;
const LONGEST_INSERT: usize = 480;

struct Sample {
    rng: Rng,
    /// About one letter of the reads in this many is wrong.
    error_spacing: usize,
    /// The text of the files of first and of second mates.
    mates: [String; 2],
    /// If there are any, they replace the spacing of errors with one for each five letters that end in the wrong one.
    spacings_by_context: Vec<usize>,
    sandbox: Sandbox,
}

impl Sample {
    fn new(seed: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            error_spacing: 500,
            mates: Default::default(),
            spacings_by_context: Vec::new(),
            sandbox: Sandbox::new(),
        }
    }

    fn random(&mut self, len: usize) -> String {
        (0..len).map(|_| ['A', 'C', 'G', 'T'][self.rng.usize(..4)]).collect()
    }

    /// Substitutes about one letter in every `spacing`.
    fn mutated(&mut self, letters: &str, spacing: usize) -> String {
        let mut letters = letters.as_bytes().to_vec();
        for letter in &mut letters {
            if self.rng.usize(..spacing) == 0 {
                let base = b"ACGT".iter().position(|known| known == letter).unwrap();
                *letter = b"ACGT"[(base + self.rng.usize(1..4)) % 4];
            }
        }
        String::from_utf8(letters).unwrap()
    }

    /// Makes the rate of errors depend on the context, log-normally with this σ.
    fn make_errors_uneven(&mut self, sigma: f64) {
        let mut normal = || (0..12).map(|_| self.rng.f64()).sum::<f64>() - 6.0;
        let spacing = |_| 1 + (self.error_spacing as f64 * (sigma * (normal() + sigma / 2.0)).exp()) as usize;
        self.spacings_by_context = (0..1024).map(spacing).collect();
    }

    fn misread(&mut self, read: &str) -> String {
        if self.spacings_by_context.is_empty() {
            return self.mutated(read, self.error_spacing);
        }
        let mut context = 0;
        let call = |letter| {
            let base = "ACGT".find(letter).unwrap();
            context = (4 * context + base) % 1024;
            let is_wrong = self.rng.usize(..self.spacings_by_context[context]) == 0;
            if is_wrong { b"ACGT"[(base + self.rng.usize(1..4)) % 4].into() } else { letter }
        };
        read.chars().map(call).collect()
    }

    /// Stretches of 22 kb that are mostly copies of four transposons, each 2% from its ancestor.
    fn blocks_of_repeats(&mut self, blocks: usize) -> Vec<String> {
        let families = [(); 4].map(|()| self.random(4000));
        let mut block = || families.iter().map(|family| self.random(1500) + &self.mutated(family, 50)).collect();
        (0..blocks).map(|_| block()).collect()
    }

    fn read(&mut self, letters: &str, coverage: usize) {
        self.read_from(letters, letters.len() - LONGEST_INSERT, coverage);
    }

    fn read_circle(&mut self, letters: &str, coverage: usize) {
        self.read_from(&letters.repeat(2), letters.len(), coverage);
    }

    /// Adds pairs whose fragments begin at one of the first so many places.
    fn read_from(&mut self, letters: &str, starts: usize, coverage: usize) {
        (0..starts * coverage / (2 * READ)).for_each(|_| self.read_pair(letters, starts));
    }

    fn read_pair(&mut self, letters: &str, starts: usize) {
        let fragment = &letters[self.rng.usize(..starts)..][..self.rng.usize(320..=LONGEST_INSERT)];
        self.read_fragment(fragment);
    }

    fn read_fragment(&mut self, fragment: &str) {
        let mut pair = [fragment[..READ].to_owned(), reverse_complement(&fragment[fragment.len() - READ..])];
        pair.rotate_left(self.rng.usize(..2));
        let name = self.mates[0].len();
        for (mate, read) in pair.iter().enumerate() {
            let read = self.misread(read);
            writeln!(self.mates[mate], ">{name}\n{read}").unwrap();
        }
    }

    fn write_reads(&self) {
        self.sandbox.write("reads_1.fa", &self.mates[0]);
        self.sandbox.write("reads_2.fa", &self.mates[1]);
    }

    /// Assembles the reads on three nodes, and gives `run.json`.
    fn assemble(&self, options: &str) -> Value {
        self.write_reads();
        self.sandbox.run(&format!("assemble --nodes 3 -t 3 --force -o out {options} reads_1.fa reads_2.fa"));
        self.sandbox.json("out/run.json")
    }

    fn assert_same_as_reference(&self, options: &str) {
        self.sandbox.run(&format!("reference -t 3 --force -o expected {options} reads_1.fa reads_2.fa"));
        self.sandbox.assert_same("out", "expected", options);
    }

    /// The contigs and the alternates.
    fn written(&self) -> Vec<String> {
        [self.sequences("out/contigs.fa"), self.sequences("out/alternates.fa")].concat()
    }

    fn sequences(&self, file: &str) -> Vec<String> {
        let fold = if self.sandbox.path("long.fa").exists() { str::to_uppercase } else { str::to_owned };
        self.sandbox.read(file).lines().skip(1).step_by(2).map(fold).collect()
    }
}

fn both_strands(sequences: &[String]) -> Vec<String> {
    sequences.iter().flat_map(|it| [it.clone(), reverse_complement(it)]).collect()
}

fn kmers(sequences: &[String]) -> HashSet<&[u8]> {
    sequences.iter().flat_map(|it| it.as_bytes().windows(31)).collect()
}

/// The share of the distinct 31-mers of some sequences that others have on either strand.
pub fn share_found(wanted: &[String], written: &[String]) -> f64 {
    let strands = both_strands(written);
    let (wanted, found) = (kmers(wanted), kmers(&strands));
    wanted.intersection(&found).count() as f64 / wanted.len() as f64
}
