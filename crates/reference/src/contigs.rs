//! Puts the sequences that are to be written in canonical form and order, and gives the text of their files.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::ops::Range;

use rayon::prelude::*;
use thresh_dna::{Kmer, LETTERS, Spectrum, with_width};
use thresh_rules::agp::{AGP_HEADER, ScaffoldWriter};
use thresh_rules::alternates::{KEY_BASES, Location, Origin};
use thresh_rules::format::{Names, Place, SequenceHeader, Visit, lower};
use thresh_rules::table::{DepthScale, Row, TABLE_HEADER};
use thresh_rules::{LEAST_HELD_KMERS, Options, sort_key};

use crate::unitig::{Unitig, kmers};

/// A sequence of at least k bases that is to be written. Unlike unitigs, contigs may share k-mers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Contig {
    /// The bases, one to a byte and on either strand.
    pub bases: Vec<u8>,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
    /// The unitigs that it holds whole and was joined from, from its first base to its last.
    pub visits: Vec<Visit>,
    /// Whether it is a whole circle.
    pub is_circular: bool,
    /// The stretches that no short read supports.
    pub lower_case: Vec<Range<usize>>,
    /// What the first and the last end of an alternate face, as far as that is known.
    pub origins: [Option<Origin>; 2],
    /// The k of an alternate's round, unless that is the last.
    pub earlier_k: Option<usize>,
}

impl Contig {
    /// Takes the unitig with this id as a contig.
    pub fn of_unitig(id: usize, unitig: &Unitig, is_circular: bool) -> Self {
        let visits = vec![Visit { start: 0, len: unitig.bases.len(), unitig: id as u64, is_reversed: false }];
        let (bases, total_count) = (unitig.bases.clone(), unitig.total_count);
        Self { bases, total_count, visits, is_circular, ..Self::default() }
    }

    pub(crate) fn header(&self, name: u64, k: usize) -> SequenceHeader {
        SequenceHeader {
            name,
            len: self.bases.len() as u64,
            total_count: self.total_count,
            k: self.earlier_k.unwrap_or(k),
        }
    }

    pub(crate) fn letters(&self) -> impl Iterator<Item = u8> {
        let mut letters = Vec::from_iter(self.bases.iter().map(|&base| LETTERS[usize::from(base)]));
        lower(&mut letters, 0, self.lower_case.iter().cloned());
        letters.into_iter()
    }

    pub(crate) fn reversed(&self) -> Self {
        let len = self.bases.len();
        Self {
            lower_case: self.lower_case.iter().map(|it| len - it.end..len - it.start).collect(),
            bases: self.bases.iter().rev().map(|base| base ^ 3).collect(),
            visits: self.visits.iter().rev().map(|visit| visit.on_other_strand(self.bases.len())).collect(),
            origins: [self.origins[1], self.origins[0]],
            ..*self
        }
    }
}

/// All sequences that an assembly writes.
#[derive(Clone, Debug)]
pub struct Sequences {
    /// The length of the k-mers that they are paths of.
    pub k: usize,
    /// Those of `contigs.fa`.
    pub contigs: Vec<Contig>,
    /// Those of `alternates.fa`.
    pub alternates: Vec<Contig>,
    /// Those of `scaffolds.fa`, if pairs were used. Their visits name contigs, and their gaps hold other bases.
    pub scaffolds: Option<Vec<Contig>>,
}

impl Sequences {
    /// Puts the contigs and alternates in canonical form and order, without duplicates and without what a longer contig holds.
    pub fn sorted(self) -> Self {
        let Self { k, contigs, alternates, scaffolds } = self.in_order();
        with_width!(k, W => {
            let alternates = not_held::<W>(&alternates, 1, &contigs, k);
            Self { k, contigs: not_held::<W>(&contigs, LEAST_HELD_KMERS, &contigs, k), alternates, scaffolds }
        })
    }

    /// The same, but what a longer contig holds stays.
    pub(crate) fn in_order(self) -> Self {
        let contigs = with_width!(self.k, W => sorted::<W>(self.contigs, self.k));
        Self { contigs, alternates: sorted::<1>(self.alternates, KEY_BASES), ..self }
    }

    /// Adds the scaffolds of the sorted contigs, in canonical form and order.
    pub(crate) fn with_scaffolds(self, scaffolds: Vec<Contig>) -> Self {
        Self { scaffolds: Some(with_width!(self.k, W => sorted::<W>(scaffolds, self.k))), ..self }
    }

    /// The texts of `scaffolds.fa` and `scaffolds.agp`.
    pub fn scaffold_texts(&self, options: &Options) -> Option<[Vec<u8>; 2]> {
        let (writer, mut fasta, mut agp) = (ScaffoldWriter::new(options), Vec::new(), AGP_HEADER.to_vec());
        for (name, scaffold) in (0..).zip(self.scaffolds.as_ref()?) {
            writer.write_fasta(&mut fasta, name, &scaffold.visits, |out| out.extend(scaffold.letters()));
            writer.write_agp(&mut agp, name, &scaffold.visits);
        }
        Some([fasta, agp])
    }

    /// The text of `contigs.fa`.
    pub fn contigs_fasta(&self, options: &Options) -> Vec<u8> {
        let (names, mut out) = (Names::of_contigs(options), Vec::new());
        for (name, contig) in (0..).zip(&self.contigs) {
            contig.header(name, self.k).write_fasta_header(&mut out, &names);
            out.extend(contig.letters().chain([b'\n']));
        }
        out
    }

    /// The text of `alternates.fa`.
    pub fn alternates_fasta(&self, options: &Options) -> Vec<u8> {
        let (names, contig_names, mut out) = (Names::of_alternates(options), Names::of_contigs(options), Vec::new());
        let locations = locations(&self.contigs);
        for (name, alternate) in (0..).zip(&self.alternates) {
            let place = Place::of_ends([0, 1].map(|side| {
                let origin = alternate.origins[side]?;
                Some(origin.place(side, *locations.get(&origin.end.unitig())?))
            }));
            alternate.header(name, self.k).write_alternate_header(&mut out, &names, place, &contig_names);
            out.extend(alternate.letters().chain([b'\n']));
        }
        out
    }

    /// The text of `contigs.tsv`.
    pub fn table(&self, scale: DepthScale, options: &Options) -> Vec<u8> {
        let row = |(name, contig): (u64, &Contig)| Row {
            header: contig.header(name, self.k),
            gc_bases: contig.letters().filter(|letter| b"CGcg".contains(letter)).count() as u64,
            is_circular: contig.is_circular,
        };
        let (rows, mut gc_contents) = (Vec::from_iter((0..).zip(&self.contigs).map(row)), Spectrum::default());
        rows.iter().for_each(|row| scale.survey(row, &mut gc_contents));
        let (table, names, mut out) = (scale.table(&gc_contents), Names::of_contigs(options), TABLE_HEADER.to_vec());
        rows.iter().for_each(|row| table.write(&mut out, &names, row));
        out
    }
}

/// Where each unitig lies that a contig visits, or each contig in the scaffolds.
pub(crate) fn locations(contigs: &[Contig]) -> HashMap<u64, Location> {
    let mut locations = HashMap::new();
    for (contig, Contig { bases, visits, .. }) in (0..).zip(contigs) {
        let contig_len = bases.len();
        locations.extend(visits.iter().map(|&visit| (visit.unitig, Location { contig, contig_len, visit })));
    }
    locations
}

fn first_kmer<const W: usize>(bases: &[u8], k: usize) -> Kmer<W> {
    kmers(bases.iter().copied(), k).next().expect("a contig holds a k-mer")
}

/// Turns each contig to its canonical strand, and sorts them. Of contigs that are equal, only the one with the greatest
/// total count is kept.
pub(crate) fn sorted<const W: usize>(contigs: Vec<Contig>, k: usize) -> Vec<Contig> {
    let keyed = |given: Contig| {
        let [given, other] = [given.clone(), given.reversed()].map(|it| (sort_key(first_kmer::<W>(&it.bases, k)), it));
        let (key, it) = if (other.0, &other.1.bases) < (given.0, &given.1.bases) { other } else { given };
        (
            Reverse(it.bases.len()),
            key,
            it.bases,
            Reverse(it.total_count),
            it.visits,
            it.is_circular,
            it.origins,
            it.earlier_k,
            Vec::from_iter(it.lower_case.iter().map(|it| [it.start, it.end])),
        )
    };
    let mut contigs: Vec<_> = contigs.into_par_iter().map(keyed).collect();
    contigs.par_sort_unstable();
    contigs.dedup_by(|later, earlier| later.2 == earlier.2);
    let unkeyed = |(_, _, bases, Reverse(total_count), visits, is_circular, origins, earlier_k, lower_case)| Contig {
        bases,
        total_count,
        visits,
        is_circular,
        origins,
        earlier_k,
        lower_case: Vec::into_iter(lower_case).map(|[start, end]: [usize; 2]| start..end).collect(),
    };
    contigs.into_iter().map(unkeyed).collect()
}

/// Those sequences that are part of no longer one among `holders`, on either strand, or that have too few k-mers to be looked for.
fn not_held<const W: usize>(sequences: &[Contig], least_kmers: usize, holders: &[Contig], k: usize) -> Vec<Contig> {
    let mut by_first_kmer = HashMap::<Kmer<W>, Vec<_>>::new();
    for (index, sequence) in sequences.iter().enumerate().filter(|(_, it)| it.bases.len() + 1 >= least_kmers + k) {
        for bases in [sequence.bases.clone(), sequence.reversed().bases] {
            by_first_kmer.entry(first_kmer(&bases, k)).or_default().push((index, bases));
        }
    }
    let held_by = |holder: &Contig| {
        let mut held = Vec::new();
        for (at, kmer) in kmers::<W>(holder.bases.iter().copied(), k).enumerate() {
            let is_here = |bases: &[u8]| bases.len() < holder.bases.len() && holder.bases[at..].starts_with(bases);
            held.extend(by_first_kmer.get(&kmer).into_iter().flatten().filter(|it| is_here(&it.1)).map(|it| it.0));
        }
        held
    };
    let held: HashSet<usize> = holders.par_iter().flat_map_iter(held_by).collect();
    sequences.iter().enumerate().filter(|(index, _)| !held.contains(index)).map(|(_, it)| it.clone()).collect()
}
