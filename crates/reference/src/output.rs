//! The result of an assembly, and its files.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use thresh_dna::Spectrum;
use thresh_files::{Drafts, out};
use thresh_rules::format::spectrum_tsv;
use thresh_rules::hifi::{NO_CONTIGS, TooNoisy};
use thresh_rules::pairs::Unusable;
use thresh_rules::pairs::distant::DistantPairs;
use thresh_rules::pairs::mate_pairs::{MateLibrary, NoMatePairs};
use thresh_rules::{NoContigs, Options, RoundSpec};

use crate::chromosomes::Chromosomes;

/// What every correct run on the same reads and options produces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Assembly {
    /// The bytes of `contigs.fa`.
    pub contigs: Vec<u8>,
    /// The bytes of `alternates.fa`, unless plain unitigs were asked for.
    pub alternates: Option<Vec<u8>>,
    /// The bytes of `contigs.tsv`, unless plain unitigs were asked for.
    pub table: Option<Vec<u8>>,
    /// The bytes of `scaffolds.fa` and of `scaffolds.agp`, if pairs were used.
    pub scaffolds: Option<[Vec<u8>; 2]>,
    /// What Hi-C or a relative has made of the contigs. Any texts of that take the place of those scaffolds.
    pub chromosomes: Option<Chromosomes>,
    /// The bytes of `graph.gfa`, if it was asked for.
    pub gfa: Option<Vec<u8>>,
    /// The spectrum of the first round.
    pub spectrum: Spectrum,
    /// The number of reads in the input.
    pub reads: u64,
    /// The number of letters in those reads, including any that are not ACGT.
    pub bases: u64,
    /// The figures of each round. Long reads that are assembled alone have none.
    pub rounds: Vec<Round>,
    /// Why the pairs were assembled as single reads, if they were.
    pub unusable_pairs: Option<Unusable>,
    /// What was measured of each library of mate pairs, or why it makes no join.
    pub mate_libraries: Vec<Result<MateLibrary, NoMatePairs>>,
    /// The ordinary pairs that were found to lie far apart, if they were left out.
    pub distant: Option<DistantPairs>,
    /// Why long reads could not be assembled alone, if they could not.
    pub too_noisy: Option<TooNoisy>,
}

/// The figures of the round at one value of k.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// What was decided about it before it began.
    pub spec: RoundSpec,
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
    /// Fails with the likely reason if there is no contig.
    pub fn ensure_contigs(&self, options: &Options) -> Result<()> {
        if self.rounds.is_empty() {
            ensure!(!self.contigs.is_empty(), self.too_noisy.map_or(NO_CONTIGS.to_owned(), |it| it.to_string()));
            return Ok(());
        }
        let (Round { k, min_count, solid, .. }, last) = (self.rounds[0], self.rounds[self.rounds.len() - 1]);
        let (reads, bases, kmers) = (self.reads, self.bases, self.spectrum.occurrences());
        let figures = NoContigs { reads, bases, k, kmers, min_count, solid, last_k: last.k };
        ensure!(!self.contigs.is_empty(), figures.explain(options));
        Ok(())
    }

    /// The name of each large file, with its bytes if it is written. The contigs come last.
    pub fn texts(&self) -> Vec<(&'static str, Option<&[u8]>)> {
        let ordered = self.chromosomes.as_ref().and_then(|it| it.texts.as_ref());
        let scaffolds = ordered.map(|it| &it[..]).or(self.scaffolds.as_ref().map(|it| &it[..]));
        vec![
            (out::GRAPH, self.gfa.as_deref()),
            (out::ALTERNATES, self.alternates.as_deref()),
            (out::TABLE, self.table.as_deref()),
            (out::SCAFFOLDS, scaffolds.map(|it| &it[0][..])),
            (out::AGP, scaffolds.map(|it| &it[1][..])),
            (out::DOUBTS, ordered.map(|it| &it[2][..])),
            (out::CONTACTS, self.chromosomes.as_ref().and_then(|it| it.contacts.as_deref())),
            (out::CONTIGS, Some(&self.contigs)),
        ]
    }

    /// Writes the files into a folder, where no assembly is replaced but the one that is `forfeited`. `contigs.fa`
    /// appears last, and whole or not at all.
    pub fn write(&self, out_dir: &Path, forfeited: Option<u64>) -> Result<()> {
        let write = || {
            out::ensure_writable(out_dir)?;
            let drafts = Drafts::of_lone_writer(out_dir);
            let mut files = vec![drafts.write(out::SPECTRUM, spectrum_tsv(&self.spectrum).as_bytes())?];
            for (name, text) in self.texts() {
                files.extend(text.map(|text| drafts.write(name, text)).transpose()?);
            }
            drafts.make_private_folder()?;
            drafts.publish(&files, &[], "thresh reference".into(), forfeited)
        };
        write().with_context(|| format!("cannot write in {}", out_dir.display()))
    }
}
