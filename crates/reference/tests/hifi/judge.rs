//! Assembles a sample, and compares the result with the truth by a sixteenth of the 41-mers, which are called *marks*.

use foldhash::{HashMap, HashSet};
use rayon::prelude::*;
use thresh_dna::mix;
use thresh_reference::{Reads, assemble};
use thresh_rules::Options;

use crate::sample::{Letters, Sample};

const K: usize = 41;
/// A mark is well read if so many reads have it without an error. That takes a depth of about 11.
const WELL_READ: u32 = 10;
/// A block of a contig follows one molecule on one strand, has no longer indel, and spans at least so many bases.
const LONGEST_INDEL: i64 = 20_000;
const SHORTEST_BLOCK: i64 = 2500;

/// Each mark with its position, and whether it is on the other strand.
pub fn marks(letters: &[u8]) -> impl Iterator<Item = (u64, i64, bool)> {
    let (mut forward, mut backward) = (0_u128, 0_u128);
    letters.iter().enumerate().filter_map(move |(at, letter)| {
        let base = u128::from(letter >> 1 & 3);
        (forward, backward) = ((forward << 2 | base) & ((1 << (2 * K)) - 1), backward >> 2 | (base ^ 2) << (2 * K - 2));
        let hash = mix((forward.min(backward) as u64) ^ (forward.min(backward) >> 40) as u64);
        (at + 1 >= K && hash.is_multiple_of(16)).then_some((hash, at as i64, forward > backward))
    })
}

/// What the truth and the reads say of a mark.
#[derive(Default)]
struct Mark {
    molecule: usize,
    position: i64,
    is_reversed: bool,
    is_unique: bool,
    /// The haplotypes of its molecule that have it.
    haplotypes: usize,
    reads: u32,
}

#[derive(Clone, Copy, Debug)]
struct Block {
    course: (usize, bool),
    diagonals: [i64; 2],
    span: [i64; 2],
    marks: usize,
}

fn merged(blocks: impl Iterator<Item = Block>) -> Vec<Block> {
    let mut all = Vec::<Block>::new();
    for next in blocks {
        match all.last_mut() {
            Some(it) if it.course == next.course && (it.diagonals[1] - next.diagonals[0]).abs() < LONGEST_INDEL => {
                (it.diagonals[1], it.span[1], it.marks) = (next.diagonals[1], next.span[1], it.marks + next.marks);
            }
            _ => all.push(next),
        }
    }
    all
}

/// A row of `contigs.tsv`, with the bases.
pub struct Contig {
    pub letters: Letters,
    pub depth: f64,
    pub is_circular: bool,
    pub flag: String,
    /// The molecule of its first block.
    pub molecule: Option<usize>,
}

/// Shares are of one haplotype of all molecules.
pub struct Verdict {
    pub contigs: Vec<Contig>,
    /// Each with its header.
    pub alternates: Vec<(String, Letters)>,
    pub genome_bases: usize,
    /// The share of the well-read marks that are in no file.
    pub lost: f64,
    /// The share of the well-read marks of all haplotypes of a molecule that are in no contig.
    pub uncovered: f64,
    /// The contigs that lie on several molecules.
    pub false_joins: usize,
    /// The other breaks between blocks.
    pub shifts: usize,
    /// How often the contigs have each mark that they have at all, and that each haplotype has once.
    pub times_written: f64,
    pub alternate_share: f64,
    /// The mean length of the block that a base is in.
    pub aunga: f64,
}

fn records(fasta: &[u8]) -> Vec<(String, Letters)> {
    let lines = Vec::from_iter(str::from_utf8(fasta).unwrap().lines());
    lines.chunks(2).map(|two| (two[0].to_owned(), two[1].to_ascii_uppercase().into_bytes())).collect()
}

impl Sample {
    fn truth(&self) -> HashMap<u64, Mark> {
        let mut truth = HashMap::<u64, Mark>::default();
        for (molecule, haplotypes) in self.molecules.iter().map(|it| &it.haplotypes).enumerate() {
            for haplotype in haplotypes {
                let mut seen = HashSet::default();
                for (hash, position, is_reversed) in marks(haplotype) {
                    let new = Mark { molecule, position, is_reversed, is_unique: true, ..Mark::default() };
                    let (mark, is_first) = (truth.entry(hash).or_insert(new), seen.insert(hash));
                    mark.is_unique &= is_first && mark.molecule == molecule;
                    mark.is_unique &= (mark.position - position).abs() < LONGEST_INDEL;
                    mark.haplotypes += usize::from(is_first && mark.molecule == molecule);
                }
            }
        }
        for reads in self.reads.chunks(1000) {
            for hash in Vec::from_par_iter(reads.par_iter().flat_map_iter(|read| marks(read).map(|it| it.0))) {
                truth.get_mut(&hash).into_iter().for_each(|mark| mark.reads += 1);
            }
        }
        truth
    }

    pub fn judge(&self) -> Verdict {
        self.judge_with(&Options::DEFAULT)
    }

    pub fn judge_with(&self, options: &Options) -> Verdict {
        let (assembly, truth) = (assemble(&Reads::from_letters(&self.reads), options), self.truth());
        let (table, alternates) = (assembly.table.unwrap(), records(&assembly.alternates.unwrap()));
        let (mut contigs, mut false_joins, mut shifts, mut squares) = (Vec::new(), 0, 0, 0.0);
        let rows = str::from_utf8(&table).unwrap().lines().skip(1);
        for ((name, letters), row) in records(&assembly.contigs).into_iter().zip(rows) {
            let hit = |(hash, at, is_reversed): (u64, i64, bool)| {
                let mark = truth.get(&hash).filter(|it| it.is_unique)?;
                let course = (mark.molecule, mark.is_reversed != is_reversed);
                let diagonal = if course.1 { mark.position + at } else { mark.position - at };
                Some(Block { course, diagonals: [diagonal; 2], span: [at; 2], marks: 1 })
            };
            let is_long = |it: &Block| it.span[1] - it.span[0] >= SHORTEST_BLOCK && it.marks >= 15;
            let blocks = merged(merged(marks(&letters).filter_map(hit)).into_iter().filter(is_long));
            let molecule = blocks.first().map(|it| it.course.0);
            if blocks.iter().any(|it| Some(it.course.0) != molecule) {
                println!("{name} is falsely joined: {blocks:?}");
                false_joins += 1;
            } else if molecule.is_some_and(|it| !self.molecules[it].is_circular) {
                shifts += blocks.len() - 1;
            }
            squares += blocks.iter().map(|it| ((it.span[1] - it.span[0]) as f64).powi(2)).sum::<f64>();
            let fields = Vec::from_iter(row.split('\t'));
            let (depth, is_circular, flag) = (fields[2].parse().unwrap(), fields[4] == "yes", fields[5].to_owned());
            contigs.push(Contig { letters, depth, is_circular, flag, molecule });
        }
        let all = || contigs.iter().flat_map(|it| marks(&it.letters)).map(|it| it.0);
        let is_shared = |mark: &Mark| mark.haplotypes == self.molecules[mark.molecule].haplotypes.len();
        let single = Vec::from_iter(all().filter(|it| truth.get(it).is_some_and(|it| it.is_unique && is_shared(it))));
        let mut written = HashSet::from_iter(all());
        let lacking = |written: &HashSet<u64>, is_wanted: &dyn Fn(&Mark) -> bool| {
            let wanted = || truth.iter().filter(|it| it.1.reads >= WELL_READ && is_wanted(it.1));
            wanted().filter(|it| !written.contains(it.0)).count() as f64 / wanted().count() as f64
        };
        let uncovered = lacking(&written, &is_shared);
        written.extend(alternates.iter().flat_map(|it| marks(&it.1)).map(|it| it.0));
        let genome_bases = self.molecules.iter().map(|it| it.haplotypes[0].len()).sum();
        let share = |bases: usize| bases as f64 / genome_bases as f64;
        Verdict {
            lost: lacking(&written, &|_| true),
            times_written: single.len() as f64 / HashSet::from_iter(&single).len() as f64,
            alternate_share: share(alternates.iter().map(|it| it.1.len()).sum()),
            aunga: squares / genome_bases as f64,
            contigs,
            alternates,
            genome_bases,
            uncovered,
            false_joins,
            shifts,
        }
    }
}

impl Verdict {
    /// The lengths of one molecule's contigs, and whether they are circles.
    pub fn contigs_of(&self, molecule: usize) -> Vec<(usize, bool)> {
        let own = self.contigs.iter().filter(|it| it.molecule == Some(molecule));
        own.map(|it| (it.letters.len(), it.is_circular)).collect()
    }

    /// The bases of the contigs with a flag.
    pub fn flagged(&self, flag: &str) -> usize {
        self.contigs.iter().filter(|it| it.flag == flag).map(|it| it.letters.len()).sum()
    }
}

impl std::fmt::Display for Verdict {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            out,
            "{:4.1} Mb {:3} contigs, lost {:7.3}‰, uncovered {:5.2}%, {} false joins, {} shifts, written {:.3}, alternates {:5.1}%, \
             auNGA {:4.0} kb, organelle {} kb",
            self.genome_bases as f64 / 1e6,
            self.contigs.len(),
            1000.0 * self.lost,
            100.0 * self.uncovered,
            self.false_joins,
            self.shifts,
            self.times_written,
            100.0 * self.alternate_share,
            self.aunga / 1000.0,
            self.flagged("organelle") / 1000,
        )
    }
}
