//! Gives a workload a sample that needs steps which most jobs skip: those for overlapping tips, for spans, and for a second genome.

use std::ops::Range;

use thresh_cluster::Phase;
use thresh_reference::{Reads, series};
use thresh_rules::Options;

use crate::entropy::{one_in, pick};
use crate::lanes::{Pair, give_pairs};
use crate::schedule::{self, Fault};
use crate::workload::{Workload, bases, reverse_complement};

/// What shows that those steps have done their work.
pub const OUTCOMES: [&str; 4] =
    ["jobs in which tips join", "jobs in which spans join", "jobs that undo a join", "jobs that find a second genome"];
const READ: usize = 100;

/// Gives the outcome for which the sample was drawn, if the reference has it.
pub fn give_sample(workload: &mut Workload, faults: &mut [Fault]) -> Option<&'static str> {
    (workload.spec.options, workload.spec.serve) = (Options::DEFAULT, false);
    let kind = fastrand::usize(..OUTCOMES.len());
    schedule::aim_at(&[if kind == 3 { Phase::CLEAN } else { Phase::named("extend") }], faults);
    let has_outcome = match kind {
        0 => with_seams(workload, 18, false),
        1 => with_seams(workload, 9, true),
        2 => with_false_overlap(workload),
        _ => with_contaminant(workload),
    };
    has_outcome.then_some(OUTCOMES[kind])
}

/// Pairs that cover a molecule so many times. Each read is moved into the nearest of some `parts`, so those are read to their very ends.
fn read(molecule: &[u8], parts: &[Range<usize>], coverage: usize) -> Vec<Pair> {
    let within_part = |start: usize| {
        let moved = parts.iter().map(|part| start.clamp(part.start, part.end - READ));
        &molecule[moved.min_by_key(|it| it.abs_diff(start)).unwrap()..][..READ]
    };
    let pair = |_| {
        let insert = fastrand::usize(240..360);
        let start =
            fastrand::usize(..=molecule.len() - insert + 2 * READ).saturating_sub(READ).min(molecule.len() - insert);
        let mut pair = [within_part(start).to_vec(), reverse_complement(within_part(start + insert - READ))];
        pair.iter_mut().flatten().filter(|_| one_in(1000)).for_each(|letter| *letter = pick(b"ACGT"));
        pair
    };
    (0..coverage * molecule.len() / (2 * READ)).map(pair).collect()
}

fn read_whole(molecule: &[u8], coverage: usize) -> Vec<Pair> {
    read(molecule, std::slice::from_ref(&(0..molecule.len())), coverage)
}

fn assemble(workload: &mut Workload, mut pairs: Vec<Pair>) -> usize {
    fastrand::shuffle(&mut pairs);
    give_pairs(workload, pairs, 5);
    longest(&workload.expected.contigs)
}

fn longest(fasta: &[u8]) -> usize {
    fasta.split(|&letter| letter == b'\n').map(<[u8]>::len).max().unwrap()
}

/// More threads would escape the simulation.
fn on_one_thread<T: Send>(pairs: Vec<Pair>, work: impl FnOnce(&Reads, &Options) -> T + Send) -> T {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| work(&Reads::from_pairs(pairs), &Options::DEFAULT))
}

/// Three parts whose reads overlap by so many bases. Says whether they make one contig.
fn with_seams(workload: &mut Workload, overlap: usize, are_spanned: bool) -> bool {
    let (genome, parts) = (bases(3600), [0..1200 + overlap, 1200..2400 + overlap, 2400..3600]);
    let pairs = match are_spanned {
        true => read(&genome, &parts, 25),
        false => parts.map(|part| read_whole(&genome[part], 25)).concat(),
    };
    assemble(workload, pairs) > 3400
}

/// A chromosome with a hole, before which it has the bases that another begins with. Says whether those two are joined
/// only if the rest of the first is not read.
fn with_false_overlap(workload: &mut Workload) -> bool {
    let one = bases(2400);
    let other = [&one[1180..1200], &bases(1200)].concat();
    let pairs = [read(&one, &[0..1200, 1210..2400], 25), read_whole(&other, 25)].concat();
    let without_rest =
        on_one_thread([read_whole(&one[..1200], 25), read_whole(&other, 25)].concat(), thresh_reference::assemble);
    assemble(workload, pairs) < 1300 && longest(&without_rest.contigs) > 2300
}

/// A diploid with a long homozygous stretch, beside a contaminant at the depth of its alleles. Says whether the guess is corrected.
fn with_contaminant(workload: &mut Workload) -> bool {
    let (genome, repeat) = (bases(14_000), bases(150));
    let mut other = genome.clone();
    other[4400..].iter_mut().filter(|_| one_in(100)).for_each(|letter| *letter = pick(b"ACGT"));
    let contaminant = [bases(14_000), repeat.clone(), bases(300), repeat, bases(300)].concat();
    let pairs = [genome, other, contaminant].map(|molecule| read_whole(&molecule, 20)).concat();
    let guessed = on_one_thread(pairs.clone(), series).with_pairs.unwrap();
    assemble(workload, pairs);
    guessed.last().unwrap().copy_tenths != workload.expected.rounds.last().unwrap().spec.copy_tenths
}
