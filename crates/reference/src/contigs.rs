//! Puts the sequences that are to be written in canonical form and order, and gives the text of `contigs.fa`.

use std::cmp::Reverse;

use rayon::prelude::*;
use thresh_dna::{LETTERS, with_width};
use thresh_rules::format::{SequenceHeader, Visit};
use thresh_rules::sort_key;

use crate::unitig::{Unitig, kmers};

/// A sequence of at least k bases that is to be written. Unlike unitigs, contigs may share k-mers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Contig {
    /// The bases, one to a byte and on either strand.
    pub bases: Vec<u8>,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
    /// The unitigs that it holds whole and was joined from, from its first base to its last.
    pub visits: Vec<Visit>,
}

impl Contig {
    /// Takes the unitig with this id as a contig.
    pub fn of_unitig((id, unitig): (usize, &Unitig)) -> Self {
        let whole = Visit { start: 0, len: unitig.bases.len(), unitig: id as u64, is_reversed: false };
        Self { bases: unitig.bases.clone(), total_count: unitig.total_count, visits: vec![whole] }
    }
}

/// All sequences that an assembly writes.
#[derive(Clone, Debug, Default)]
pub struct Sequences {
    /// Those of `contigs.fa`.
    pub contigs: Vec<Contig>,
    /// Those of `alternates.fa`.
    pub alternates: Vec<Contig>,
}

impl Sequences {
    /// Puts both lists in canonical form and order.
    pub fn sorted(self, k: usize) -> Self {
        Self { contigs: sort_contigs(self.contigs, k), alternates: sort_contigs(self.alternates, k) }
    }
}

/// Turns each contig to its canonical strand, and sorts them. Of contigs that are equal, only the one with the greatest
/// total count is kept.
pub fn sort_contigs(contigs: Vec<Contig>, k: usize) -> Vec<Contig> {
    with_width!(k, W => sorted::<W>(contigs, k))
}

fn sorted<const W: usize>(contigs: Vec<Contig>, k: usize) -> Vec<Contig> {
    let key = |bases: &[u8]| sort_key(kmers::<W>(bases.iter().copied(), k).next().expect("a contig holds a k-mer"));
    let keyed = |Contig { bases, total_count, visits }| {
        let other: Vec<u8> = bases.iter().rev().map(|base| base ^ 3).collect();
        let other_visits = visits.iter().rev().map(|visit| visit.on_other_strand(bases.len())).collect();
        let (given, other) = ((key(&bases), bases), (key(&other), other));
        if other < given { (other, Reverse(total_count), other_visits) } else { (given, Reverse(total_count), visits) }
    };
    let mut contigs: Vec<_> = contigs.into_par_iter().map(keyed).collect();
    contigs.par_sort_unstable();
    contigs.dedup_by(|later, earlier| later.0 == earlier.0);
    contigs
        .into_iter()
        .map(|((_, bases), Reverse(total_count), visits)| Contig { bases, total_count, visits })
        .collect()
}

/// Returns the text of `contigs.fa` for sorted contigs, which are named by their positions.
pub fn fasta(contigs: &[Contig], k: usize) -> Vec<u8> {
    text(contigs, k, SequenceHeader::write_fasta_header)
}

/// Returns the text of `alternates.fa` for sorted alternates.
pub fn alternates_fasta(alternates: &[Contig], k: usize) -> Vec<u8> {
    text(alternates, k, |header, out| header.write_alternate_header(out, None))
}

fn text(contigs: &[Contig], k: usize, write_header: impl Fn(&SequenceHeader, &mut Vec<u8>)) -> Vec<u8> {
    let mut out = Vec::new();
    for (name, Contig { bases, total_count, .. }) in (0..).zip(contigs) {
        write_header(&SequenceHeader { name, len: bases.len() as u64, total_count: *total_count, k }, &mut out);
        out.extend(bases.iter().map(|&base| LETTERS[usize::from(base)]));
        out.push(b'\n');
    }
    out
}
