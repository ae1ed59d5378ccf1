//! The result of an assembly, and its files.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use thresh_dna::Spectrum;
use thresh_rules::format::spectrum_tsv;

/// What every correct run on the same reads and options produces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Assembly {
    /// The bytes of `contigs.fa`.
    pub contigs: Vec<u8>,
    /// The bytes of `graph.gfa`, if it was asked for.
    pub gfa: Option<Vec<u8>>,
    /// The spectrum of the first round.
    pub spectrum: Spectrum,
    /// The number of reads in the input.
    pub reads: u64,
    /// The number of letters in those reads, including any that are not ACGT.
    pub bases: u64,
    /// The figures of each round.
    pub rounds: Vec<Round>,
}

/// The figures of the round at one value of k.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// The length of its k-mers.
    pub k: usize,
    /// The least count of a solid k-mer, given or chosen.
    pub min_count: u64,
    /// The number of distinct k-mers with at least that count.
    pub solid: u64,
    /// The number of unitigs that were carried to the next round or, in the last round, written.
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
