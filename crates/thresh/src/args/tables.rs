//! The options of the commands that save, merge and print tables of k-mers.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, ValueHint};
use thresh_cluster::Task;
use thresh_dna::{GREATEST_K, LEAST_K};
use thresh_panel::Panel;

use super::values::{MinCount, parse_k, parse_min_count};
use super::{Assembly, Cluster, Files, Job};

pub const USUAL_K: usize = 31;
pub(super) const USUAL_MIN_COUNT: &str = "2";
/// A count then takes two bytes.
pub(super) const USUAL_MAX_COUNT: u32 = u16::MAX as u32;

#[derive(Args)]
pub struct Count {
    #[command(flatten)]
    pub(super) files: Files,

    /// The folder for the table
    #[arg(short, long, value_name = "OUT")]
    pub(super) out: PathBuf,

    #[arg(help = format!("The k-mer length: odd, {LEAST_K} to {GREATEST_K}. kmersGWAS takes at most 31"))]
    #[arg(short, value_name = "K", default_value_t = USUAL_K, value_parser = parse_k)]
    pub(super) k: usize,

    /// Leave out k-mers with a lesser count; `auto` takes it from the spectrum
    #[arg(long, value_name = "N|auto", default_value = USUAL_MIN_COUNT, value_parser = parse_min_count)]
    pub(super) min_count: MinCount,

    /// Save any greater count as this one. A count takes one byte up to 255, two up to 65535, and at most four
    #[arg(long, value_name = "N", default_value_t = USUAL_MAX_COUNT, value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) max_count: u32,

    // As for an assembly, it saves clearing OUT by hand, and there is no gain to measure. It is off so that a mistaken
    // command costs no result. Turn it on to count again into the same OUT. See journal/users-files.md.
    /// Replace a finished table, and start afresh if an interrupted job had other reads.
    /// That job's saved reads are kept if their source is gone or has changed
    #[arg(long)]
    pub(super) force: bool,

    #[command(flatten)]
    pub(super) cluster: Cluster,
}

impl Count {
    pub fn into_job(self) -> Result<Job> {
        let Self { files, out, k, min_count, max_count, force, cluster } = self;
        ensure!(min_count.0 <= Some(max_count.into()), "--min-count is beyond --max-count; raise that");
        Job::without_contigs(
            Task::Count { max_count },
            Assembly::counting(files, out, Some(k), min_count, force),
            cluster,
        )
    }
}

#[derive(Args)]
pub struct Matrix {
    /// A file with a line for each sample: its name, a tab or a comma, and the OUT of its `count`. A line may instead give the OUT of
    /// an unfiltered matrix, whose samples keep their names
    #[arg(long, value_name = "SHEET", value_hint = ValueHint::FilePath)]
    pub(super) samples: PathBuf,

    /// The folder for the matrix
    #[arg(short, long, value_name = "OUT")]
    pub(super) out: PathBuf,

    /// The least count of a k-mer that is present in a sample; `auto` takes it from each sample's spectrum
    #[arg(long, value_name = "N|auto", default_value = "auto", value_parser = parse_min_count)]
    pub(super) min_count: MinCount,

    // With 5, a simulated panel of 1,000 had a fifth of the rows. It is off because no sample can be added to a filtered
    // matrix. Turn it on for the last merge before an association study. See journal/saved-tables.md.
    /// Keep only k-mers that are present in N samples and absent from N. Such a matrix cannot be merged again
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub(super) min_samples: usize,

    // As for an assembly, it saves clearing OUT by hand, and there is no gain to measure. It is off so that a mistaken
    // command costs no result. Turn it on to merge again into the same OUT. See journal/users-files.md.
    /// Replace a finished matrix
    #[arg(long)]
    pub(super) force: bool,

    #[command(flatten)]
    pub(super) cluster: Cluster,
}

impl Matrix {
    /// Hides the options of a cluster that concern only reads.
    pub fn hide_if_for_reads(arg: clap::Arg) -> clap::Arg {
        let for_reads =
            ["keep_state", "use_saved_pipes", "allow_overlaps", "run_id", "copies", "stream", "serve", "batch_size"];
        if for_reads.contains(&arg.get_id().as_str()) { arg.hide(true) } else { arg }
    }

    pub fn into_job(self) -> Result<Job> {
        let Self { samples, out, min_count, min_samples, force, cluster } = self;
        ensure!(cluster.stream.is_empty(), "a matrix is made of tables, and takes no reads; leave out --stream");
        let panel = Panel::read(&crate::args::lanes::absolute(&samples)?, min_count.0, min_samples)?;
        let assembly = Assembly::counting(Files::default(), out, Some(panel.k()), min_count, force);
        Job::without_contigs(Task::Matrix(panel.into()), assembly, cluster)
    }
}

#[derive(Args)]
pub struct Dump {
    /// The OUT of `count` or `matrix`
    #[arg(value_name = "OUT", value_hint = ValueHint::DirPath)]
    pub out: PathBuf,

    /// Print only the k-mers of these sequences, in their order, each after its sequence's name and its position from 1
    #[arg(long, value_name = "FASTA", value_hint = ValueHint::FilePath)]
    pub seqs: Option<PathBuf>,
}
