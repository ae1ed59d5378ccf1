//! What a job makes.

use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thresh_files::out::{
    AGP, CONTACTS, DOUBTS, ERRORS, KMER_INDEX, KMER_RECORDS, KMER_SUMS, MATRIX, SCAFFOLDS, SEQUENCES, SIZES,
    large_files_of_assembly,
};
use thresh_panel::Panel;
use thresh_rules::Options;

/// The kinds of job. Of the options, all but an assembly use only k, the threshold and the size of the genome.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Task {
    /// Contigs of the reads.
    #[default]
    Assemble,
    /// A comparison of assemblies with the reads.
    Evaluate(EvaluationSpec),
    /// The table of the reads' k-mers.
    Count {
        /// Any greater count is saved as this one.
        max_count: u32,
    },
    /// The matrix of some tables. The job has no reads. The panel has the checksum of each table, so it stands for their content.
    Matrix(Arc<Panel>),
    /// Contigs of the reads, in a job that has a relative or writes its contacts. Hi-C alone needs no task of its own.
    AssembleAlong(OrderSpec),
    /// An order of given contigs.
    Scaffold(OrderSpec),
}

/// What a job that orders contigs into chromosomes reads and writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderSpec {
    /// Any given contigs, and then any relative.
    pub genomes: EvaluationSpec,
    /// Whether this command orders given contigs and names no Hi-C. Hosts that name their own files may differ in this.
    pub lacks_reads: bool,
    /// Whether it writes the contacts of Hi-C.
    pub writes_contacts: bool,
}

/// The FASTA files that a job reads besides its reads, such as those that `thresh evaluate` compares with them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EvaluationSpec {
    /// The absolute path of each assembly. One node that can read it is enough.
    pub assemblies: Vec<PathBuf>,
    /// The most letters in one of their batches.
    pub batch_letters: usize,
}

impl Task {
    /// Whether it works on reads.
    pub fn has_reads(&self) -> bool {
        !matches!(self, Self::Matrix(_) | Self::Scaffold(OrderSpec { lacks_reads: true, .. }))
    }

    /// Whether it makes contigs.
    pub fn assembles(&self) -> bool {
        matches!(self, Self::Assemble | Self::AssembleAlong(_))
    }

    /// Its FASTA files, if it has any.
    pub fn fasta(&self) -> Option<&EvaluationSpec> {
        match self {
            Self::Evaluate(spec) => Some(spec),
            Self::AssembleAlong(spec) | Self::Scaffold(spec) => {
                Some(&spec.genomes).filter(|it| !it.assemblies.is_empty())
            }
            Self::Assemble | Self::Count { .. } | Self::Matrix(_) => None,
        }
    }

    /// Whether it writes the contacts of Hi-C.
    pub fn writes_contacts(&self) -> bool {
        matches!(self, Self::AssembleAlong(spec) | Self::Scaffold(spec) if spec.writes_contacts)
    }

    /// The paths of its FASTA files.
    pub fn genomes(&self) -> &[PathBuf] {
        self.fasta().map_or(&[], |spec| &spec.assemblies)
    }

    /// The assemblies that it evaluates or orders, if any. Unlike a relative, they say which sample it is about.
    pub fn evaluated(&self) -> &[PathBuf] {
        match self {
            Self::Evaluate(spec) => &spec.assemblies,
            Self::Scaffold(spec) => &spec.genomes.assemblies[..1],
            _ => &[],
        }
    }

    /// Its large results. The first of them appears last, unless they are left in parts.
    pub fn large_files(&self, options: &Options) -> Vec<&'static str> {
        match self {
            Self::Assemble | Self::AssembleAlong(_) => large_files_of_assembly(options.unitigs, options.gfa),
            Self::Scaffold(spec) => {
                [SIZES, SCAFFOLDS, AGP, DOUBTS].into_iter().chain(spec.writes_contacts.then_some(CONTACTS)).collect()
            }
            Self::Evaluate(_) => vec![ERRORS, SEQUENCES],
            Self::Count { .. } => vec![KMER_RECORDS, KMER_INDEX, KMER_SUMS],
            Self::Matrix(_) => vec![MATRIX, KMER_SUMS],
        }
    }

    /// A short text that differs for any other task.
    pub fn summary(&self) -> String {
        let mut agreed = self.clone();
        if let Self::Scaffold(spec) = &mut agreed {
            spec.lacks_reads = false;
        }
        let text = serde_json::to_string(&agreed).expect("its paths are UTF-8");
        let Self::Matrix(panel) = self else { return text };
        let digest = crate::source::hash_of(&text);
        format!("a matrix of {} samples whose names, tables and filter have the digest {digest:x}", panel.samples())
    }
}
