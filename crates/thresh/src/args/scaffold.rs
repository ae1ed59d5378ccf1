//! The options that order contigs into chromosomes, and the command that does only that.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, ValueHint};
use thresh_cluster::{OrderSpec, Task};

use super::values::{MinCount, parse_prefix, parse_two_files};
use super::{Assembly, Cluster, Files, Job, evaluation};

/// What the names of the scaffolds of `thresh scaffold` begin with. Its contigs may be scaffolds of an assembly.
pub const USUAL_PREFIX: &str = "thresh";

#[derive(Args, Default)]
pub struct Evidence {
    /// The two files of one library of Hi-C, which orders the contigs into chromosomes. Give it once for each library
    #[arg(long, value_name = "R1,R2", value_parser = parse_two_files)]
    pub hic: Vec<[PathBuf; 2]>,

    /// A related genome, along whose chromosomes the contigs are ordered. With --hic, it only names and turns them
    #[arg(long, value_name = "FASTA", value_hint = ValueHint::FilePath)]
    pub relative: Option<PathBuf>,

    // It gives what a curator's tools need. It is off because the file takes about 40 bytes for each contact, or 5 GB for a
    // wheat. Turn it on to look at the map more closely than the report allows. See journal/chromosomes.md.
    /// Also write contacts.pairs, with the contacts of --hic on the scaffolds, for pairtools or cooler
    #[arg(long)]
    pub contacts: bool,
}

impl Evidence {
    /// Whether there is any.
    pub fn is_given(&self) -> bool {
        !self.hic.is_empty() || self.relative.is_some()
    }

    fn spec(&self, cluster: &Cluster, contigs: Option<&PathBuf>) -> Result<OrderSpec> {
        let genomes = evaluation::spec(cluster, contigs.into_iter().chain(&self.relative))?;
        ensure!(!self.contacts || !self.hic.is_empty() || cluster.peers.is_some(), "--contacts needs --hic");
        let lacks_reads = contigs.is_some() && self.hic.is_empty();
        Ok(OrderSpec { genomes, lacks_reads, writes_contacts: self.contacts })
    }
}

#[derive(Args)]
pub struct Scaffold {
    /// The contigs: FASTA, plain or compressed
    #[arg(long, value_name = "FASTA", value_hint = ValueHint::FilePath)]
    pub(super) assembly: PathBuf,

    #[command(flatten)]
    pub(super) evidence: Evidence,

    /// The folder for the results
    #[arg(short, long, value_name = "OUT")]
    pub(super) out: PathBuf,

    /// What the names of the scaffolds begin with, unless a relative names them
    #[arg(long, value_name = "NAME", default_value = USUAL_PREFIX, value_parser = parse_prefix)]
    pub(super) prefix: String,

    // As for an assembly, it saves clearing OUT by hand, and there is no gain to measure. It is off so that a mistaken
    // command costs no result. Turn it on to scaffold again into the same OUT. See journal/users-files.md.
    /// Replace finished scaffolds, and start afresh if an interrupted job had other reads
    #[arg(long)]
    pub(super) force: bool,

    #[command(flatten)]
    pub(super) cluster: Cluster,
}

impl Scaffold {
    /// Hides the options of a cluster that it refuses.
    pub fn hide_if_for_streams(arg: clap::Arg) -> clap::Arg {
        if ["stream", "serve"].contains(&arg.get_id().as_str()) { arg.hide(true) } else { arg }
    }

    pub fn into_job(self) -> Result<Job> {
        let Self { assembly, evidence, out, prefix, force, cluster } = self;
        ensure!(cluster.stream.is_empty(), "Hi-C is given as files; leave out --stream");
        ensure!(evidence.is_given() || cluster.peers.is_some(), "give --hic, --relative or both");
        let task = Task::Scaffold(evidence.spec(&cluster, Some(&assembly))?);
        let counting = Assembly::counting(Files::default(), out, None, MinCount(None), force);
        let assembly = Assembly { evidence, prefix, unitigs: false, is_counting: false, ..counting };
        Job::without_contigs(task, assembly, cluster)
    }
}

impl Job {
    /// Completes the job of `thresh assemble`, whose task depends on its evidence.
    pub fn of_assembly(self) -> Result<Self> {
        match &self.assembly.evidence {
            Evidence { relative: None, contacts: false, .. } => Ok(self),
            evidence => Ok(Self { task: Task::AssembleAlong(evidence.spec(&self.cluster, None)?), ..self }),
        }
    }
}
