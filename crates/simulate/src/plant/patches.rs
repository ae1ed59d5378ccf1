//! The repeats of the profile `cereal` that are longer than a long read, or too simple to have a minimizer.
//!
//! Each is a *patch*, which takes the place of what [`super::nuclear`] has laid out there, so no position moves. A subgenome is a row of
//! cells, each with at most one segmental duplication, long array or insertion of an organelle. A row of smaller cells has a
//! microsatellite in each. Last come one array of rDNA for each subgenome, and the telomeres. A later patch covers an earlier one.

use std::ops::Range;

use thresh_dna::{LETTERS, base_of};

use super::nuclear::Nucleus;
use super::organelles::Organelles;
use crate::karyotype::Karyotype;
use crate::random::Rng;
use crate::strand::reverse_complement_in_place;
use crate::{CerealRecipe, Recipe};

/// Cells shrink in small genomes, and their patches with them.
const CELL_BASES: u64 = 1 << 19;
/// The least and the greatest share of its cell that each kind of patch takes. Most are near the least.
const DUPLICATION_LEN: [f64; 2] = [0.01, 0.2];
const ARRAY_LEN: [f64; 2] = [0.04, 0.5];
const INSERTION_LEN: [f64; 2] = [0.002, 0.06];
/// The share of the genome that was copied from the organelles.
const INSERTIONS: f64 = 0.001;
const MICROSATELLITE_SPACING: u64 = 1 << 14;
const MICROSATELLITES: [&[u8]; 8] = [b"A", b"AT", b"AT", b"GA", b"GA", b"CA", b"GAA", b"AAC"];
const MONOMER_BASES: [u64; 5] = [120, 178, 340, 365, 566];
/// Substitutions per base between the monomers of one higher-order unit and their family.
const MONOMER_AGE: f64 = 0.03;
const RDNA_UNIT_BASES: u64 = 9000;
const MOST_RDNA_BASES: u64 = 5_000_000;
const TELOMERE: &[u8] = b"TTTAGGG";

/// What a patch is a copy of.
#[derive(Clone, Copy)]
enum Template {
    /// A subgenome from this position on, without its patches.
    Nucleus {
        subgenome: u64,
        start: u64,
    },
    Organelle {
        number: u64,
        start: u64,
    },
    /// A random monomer, over and over. Its copies differ within a higher-order unit, which is then repeated as it is.
    Tandem {
        monomer: Rng,
        monomer_len: u64,
        unit: Rng,
        unit_len: u64,
    },
    Motif(&'static [u8]),
}

/// One copy of a template.
#[derive(Clone)]
pub struct Patch {
    /// Its kind in `repeats.bed`.
    pub name: &'static str,
    /// Its place in the subgenome.
    pub range: Range<u64>,
    pub reversed: bool,
    /// Substitutions per base between it and the template.
    pub age: f64,
    template: Template,
    rng: Rng,
}

/// Computes the patches of any stretch of a subgenome.
pub struct Patches {
    recipe: CerealRecipe,
    ploidy: u64,
    subgenome_len: u64,
    cell_len: u64,
    /// For each subgenome, its rDNA and its telomeres.
    landmarks: Vec<Vec<Patch>>,
    organelles: Organelles,
    cells: Rng,
    microsatellites: Rng,
    monomers: Rng,
}

impl Patches {
    pub fn new(recipe: &Recipe, cereal: CerealRecipe, karyotype: &Karyotype) -> Self {
        let subgenome_len = recipe.genome_size / recipe.ploidy;
        let mut landmarks = vec![Vec::new(); recipe.ploidy as usize];
        for chromosome in 0..karyotype.count() {
            let ((subgenome, range), mut rng) = (karyotype.origin(chromosome), Rng::new(recipe.seed, "landmarks"));
            let (monomer, len) = (rng.child(u64::MAX), karyotype.len(chromosome));
            rng = rng.child(chromosome);
            let list = &mut landmarks[subgenome as usize];
            if range.start == 0 {
                let (unit, unit_len) = (rng.child(0), RDNA_UNIT_BASES);
                let template = Template::Tandem { monomer, monomer_len: unit_len, unit, unit_len };
                let range = len / 8..len / 8 + (subgenome_len / 40).min(len / 4).min(MOST_RDNA_BASES);
                list.push(Patch::new("rdna", range, template, 0.0002, &mut rng));
            }
            let [first, last] = [(); 2].map(|()| (3000 + rng.below(7000)).min(len / 50));
            for (range, reversed) in [(range.start..range.start + first, true), (range.end - last..range.end, false)] {
                list.push(Patch {
                    reversed,
                    ..Patch::new("telomere", range, Template::Motif(TELOMERE), 0.001, &mut rng)
                });
            }
        }
        Self {
            recipe: cereal,
            ploidy: recipe.ploidy,
            subgenome_len,
            cell_len: (subgenome_len / 4).clamp(1, CELL_BASES),
            landmarks,
            organelles: Organelles::new(recipe),
            cells: Rng::new(recipe.seed, "cells"),
            microsatellites: Rng::new(recipe.seed, "microsatellites"),
            monomers: Rng::new(recipe.seed, "monomers"),
        }
    }

    /// Gives the patches that overlap a stretch, the topmost last.
    pub fn within(&self, subgenome: u64, range: Range<u64>) -> impl Iterator<Item = Patch> {
        let cells = |len: u64| range.start / len..range.end.div_ceil(len);
        let long = cells(self.cell_len).filter_map(move |cell| self.long_repeat(subgenome, cell));
        let short = cells(MICROSATELLITE_SPACING).map(move |cell| self.microsatellite(subgenome, cell));
        let all = short.chain(long).chain(self.landmarks[subgenome as usize].iter().cloned());
        all.filter(move |patch| patch.range.start < range.end && range.start < patch.range.end)
    }

    /// Lays the patches over `letters`, which are those of a subgenome from `start` on.
    pub fn apply(&self, subgenome: u64, start: u64, nucleus: &Nucleus, letters: &mut [u8]) {
        let end = start + letters.len() as u64;
        for patch in self.within(subgenome, start..end) {
            let (from, to) = (start.max(patch.range.start), end.min(patch.range.end));
            let wanted = match patch.reversed {
                true => patch.range.end - to..patch.range.end - from,
                false => from - patch.range.start..to - patch.range.start,
            };
            let mut copy = self.template_letters(patch.template, wanted.clone(), nucleus);
            wanted.zip(&mut copy).for_each(|(at, letter)| *letter = mutated(*letter, patch.age, patch.rng.child(at)));
            if patch.reversed {
                reverse_complement_in_place(&mut copy);
            }
            letters[(from - start) as usize..(to - start) as usize].copy_from_slice(&copy);
        }
    }

    fn template_letters(&self, template: Template, range: Range<u64>, nucleus: &Nucleus) -> Vec<u8> {
        let mut letters = Vec::new();
        match template {
            Template::Nucleus { subgenome, start } => {
                nucleus.append(subgenome, start + range.start..start + range.end, &mut letters)
            }
            Template::Organelle { number, start } => {
                self.organelles.append(number, start + range.start..start + range.end, &mut letters)
            }
            Template::Tandem { monomer, monomer_len, unit, unit_len } => letters.extend(range.map(|at| {
                mutated(LETTERS[monomer.child(at % monomer_len).index(4)], MONOMER_AGE, unit.child(at % unit_len))
            })),
            Template::Motif(motif) => letters.extend(range.map(|at| motif[at as usize % motif.len()])),
        }
        letters
    }

    fn long_repeat(&self, subgenome: u64, cell: u64) -> Option<Patch> {
        let rng = &mut self.cells.child(subgenome).child(cell);
        let place = |lens, rng: &mut Rng| {
            let len = (skewed(lens, rng) * self.cell_len as f64) as u64;
            let start = cell * self.cell_len + rng.below(self.cell_len - len);
            (start..start + len, len)
        };
        let chance = |share: f64, [least, most]: [f64; 2]| share / (least + (most - least) / 3.0);
        let mut draw = rng.unit() - chance(self.recipe.duplications, DUPLICATION_LEN);
        if draw < 0.0 {
            let (range, len) = place(DUPLICATION_LEN, rng);
            let template = match rng.bernoulli(0.5) {
                true => Template::Nucleus { subgenome, start: range.end + rng.below(len + 1) },
                false => Template::Nucleus { subgenome: rng.below(self.ploidy), start: rng.below(self.subgenome_len) },
            };
            return Some(Patch::new("duplication", range, template, skewed([0.0001, 0.02], rng), rng));
        }
        draw -= chance(self.recipe.long_arrays, ARRAY_LEN);
        if draw < 0.0 {
            let (range, family) = (place(ARRAY_LEN, rng).0, rng.below(4 * MONOMER_BASES.len() as u64));
            let monomer_len = MONOMER_BASES[family as usize % MONOMER_BASES.len()];
            let (monomer, unit_len) = (self.monomers.child(family), monomer_len * (1 + rng.below(24)));
            let tandem = Template::Tandem { monomer, monomer_len, unit: rng.child(0), unit_len };
            let template = if family == 0 { Template::Motif(b"GAA") } else { tandem };
            return Some(Patch::new("array", range, template, skewed([0.0005, 0.01], rng), rng));
        }
        (draw < chance(INSERTIONS, INSERTION_LEN)).then(|| {
            let ((number, start), range) = (self.organelles.place(rng), place(INSERTION_LEN, rng).0);
            Patch::new("organellar", range, Template::Organelle { number, start }, skewed([0.0005, 0.03], rng), rng)
        })
    }

    fn microsatellite(&self, subgenome: u64, cell: u64) -> Patch {
        let rng = &mut self.microsatellites.child(subgenome).child(cell);
        let motif = MICROSATELLITES[rng.index(MICROSATELLITES.len())];
        let most = match motif.len() {
            1 => 30.0,
            _ if rng.bernoulli(0.03) => 2000.0,
            _ => 90.0,
        };
        let len = skewed([10.0, most], rng) as u64;
        let start = cell * MICROSATELLITE_SPACING + rng.below(MICROSATELLITE_SPACING - len);
        Patch::new("microsatellite", start..start + len, Template::Motif(motif), 0.003, rng)
    }
}

impl Patch {
    fn new(name: &'static str, range: Range<u64>, template: Template, age: f64, rng: &mut Rng) -> Self {
        Self { name, range, reversed: rng.bernoulli(0.5), age, template, rng: rng.child(1) }
    }
}

/// Draws a number between two bounds. The mean lies a third of the way up.
fn skewed([least, most]: [f64; 2], rng: &mut Rng) -> f64 {
    let draw = rng.unit();
    least + (most - least) * draw * draw
}

/// Gives another letter with the probability `rate`.
pub fn mutated(letter: u8, rate: f64, mut rng: Rng) -> u8 {
    match rng.bernoulli(rate) {
        true => LETTERS[base_of(letter).expect("templates consist of ACGT") as usize ^ (1 + rng.index(3))],
        false => letter,
    }
}
