//! The result of an assembly, and its files.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use thresh_dna::Spectrum;
use thresh_rules::format::{GFA_HEADER, Link, SequenceHeader, spectrum_tsv};

use crate::unitig::Unitig;
use crate::walk::junctions;

/// What every correct run on the same reads and options produces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Assembly {
    /// The bytes of `contigs.fa`.
    pub contigs: Vec<u8>,
    /// The bytes of `graph.gfa`, if it was asked for.
    pub gfa: Option<Vec<u8>>,
    /// The spectrum of the first round.
    pub spectrum: Spectrum,
    /// Records in the input.
    pub reads: u64,
    /// Letters in those records, of any kind.
    pub bases: u64,
    /// One for each k.
    pub rounds: Vec<Round>,
}

/// The figures of one value of k.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// The length of its k-mers.
    pub k: usize,
    /// The least count of a solid k-mer, given or chosen.
    pub min_count: u64,
    /// Distinct k-mers with at least that count.
    pub solid: u64,
    /// Contigs carried to the next round or, in the last, written.
    pub contigs: u64,
}

impl Assembly {
    /// Writes the files into a folder. `contigs.fa` appears last, and whole or not at all.
    pub fn write(&self, out_dir: &Path) -> Result<()> {
        fs::create_dir_all(out_dir).with_context(|| format!("cannot create {}", out_dir.display()))?;
        publish(&out_dir.join("spectrum.tsv"), spectrum_tsv(&self.spectrum).as_bytes())?;
        if let Some(gfa) = &self.gfa {
            publish(&out_dir.join("graph.gfa"), gfa)?;
        }
        publish(&out_dir.join("contigs.fa"), &self.contigs)
    }
}

fn publish(path: &Path, bytes: &[u8]) -> Result<()> {
    let partial = path.with_added_extension("partial");
    let write = || {
        let mut file = File::create(&partial)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(&partial, path)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn fasta(contigs: &[Unitig], k: usize) -> Vec<u8> {
    let mut out = Vec::new();
    for (name, contig) in (0..).zip(contigs) {
        label(name, contig, k).write_fasta_header(&mut out);
        out.extend(contig.letters());
        out.push(b'\n');
    }
    out
}

pub(crate) fn gfa<const W: usize>(contigs: &[Unitig], k: usize) -> Vec<u8> {
    let mut links = links::<W>(contigs, k).into_iter().peekable();
    let mut out = GFA_HEADER.to_vec();
    for (name, contig) in (0..).zip(contigs) {
        label(name, contig, k).write_segment(&mut out, &contig.letters());
        while let Some(link) = links.next_if(|link| link.from.0 == name) {
            link.write(&mut out, k);
        }
    }
    out
}

/// The links that are written, ascending.
fn links<const W: usize>(contigs: &[Unitig], k: usize) -> Vec<Link> {
    let junctions = junctions::<W>(contigs, k);
    let all = junctions.groups().flat_map_iter(|group| {
        group.iter().flat_map(move |from| {
            group.iter().filter(|to| from.leads_to(to)).map(|to| Link {
                from: (from.end.path() as u64, !from.end.is_last()),
                to: (to.end.path() as u64, to.end.is_last()),
            })
        })
    });
    let mut links: Vec<_> = all.filter(Link::is_written).collect();
    links.par_sort_unstable();
    links
}

fn label(name: u64, contig: &Unitig, k: usize) -> SequenceHeader {
    SequenceHeader { name, len: contig.bases.len() as u64, total_count: contig.total_count, k }
}
