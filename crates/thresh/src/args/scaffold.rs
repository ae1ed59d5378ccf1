//! The options that order contigs into chromosomes, and the command that does only that.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, ValueHint};
use thresh_cluster::Task;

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
}

#[derive(Args)]
#[command(mut_group("Evidence", |group| group.required(true)))]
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
    /// Replace finished scaffolds (not under --peers), and start afresh if an interrupted job had other reads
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
        let genomes = evaluation::spec(&cluster, [&assembly].into_iter().chain(&evidence.relative))?;
        let task = Task::Scaffold { genomes, has_hic: !evidence.hic.is_empty() };
        let counting = Assembly::counting(Files::default(), out, None, MinCount(None), force);
        let assembly = Assembly { evidence, prefix, unitigs: false, is_counting: false, ..counting };
        Job::without_contigs(task, assembly, cluster)
    }
}

impl Job {
    /// Completes the job of `thresh assemble`, whose task depends on whether it has a relative.
    pub fn of_assembly(self) -> Result<Self> {
        let Some(relative) = &self.assembly.evidence.relative else { return Ok(self) };
        Ok(Self { task: Task::AssembleAlong(evaluation::spec(&self.cluster, [relative])?), ..self })
    }
}
