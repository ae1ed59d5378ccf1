//! The options of `thresh check`, which takes those of any job.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use clap::builder::ArgPredicate;
use clap::{ArgGroup, Args};

use thresh_files::out::{self, SIZES};

use super::scaffold::USUAL_PREFIX;
use super::tables::{USUAL_K, USUAL_MAX_COUNT, USUAL_MIN_COUNT};
use super::{Assembly, Count, Evaluate, Job, Matrix, Scaffold};

const ONLY_FOR_ASSEMBLIES: [&str; 7] =
    ["mate_pairs", "long_reads", "unitigs", "no_trim", "min_contig_len", "haplotypes", "gfa"];

#[derive(Args)]
#[command(group(ArgGroup::new("task").conflicts_with_all(ONLY_FOR_ASSEMBLIES)))]
#[command(mut_arg("min_count", |arg| arg.default_value_if("count", "true", USUAL_MIN_COUNT)))]
#[command(mut_arg("prefix", |arg| arg.default_value_if("assembly", ArgPredicate::IsPresent, USUAL_PREFIX)))]
pub struct Check {
    /// Ask about the result of `evaluate` with this assembly or, with --hic or --relative, about that of `scaffold`
    #[arg(long, value_name = "FASTA", group = "task")]
    assembly: Vec<PathBuf>,

    /// Ask about the result of `count`
    #[arg(long, group = "task", conflicts_with_all = ["genome_size", "prefix", "Evidence"])]
    count: bool,

    /// The --max-count that `count` was given
    #[arg(long, value_name = "N", default_value_t = USUAL_MAX_COUNT, requires = "count")]
    max_count: u32,

    /// Ask about the result of `matrix` with this sheet
    #[arg(long, value_name = "SHEET", group = "task", conflicts_with_all = ["genome_size", "k", "Files", "prefix", "Evidence"])]
    samples: Option<PathBuf>,

    /// The --min-samples that `matrix` was given
    #[arg(long, value_name = "N", default_value_t = 0, requires = "samples")]
    min_samples: usize,

    #[command(flatten)]
    job: Job,
}

impl Check {
    /// Gives the job that is asked about.
    pub fn into_job(self) -> Result<Job> {
        let Self { assembly, count, max_count, samples, min_samples, job } = self;
        if assembly.is_empty() && !count && samples.is_none() {
            return job.of_assembly();
        }
        let names_no_reads = job.assembly.given_paths().next().is_none();
        let Job {
            assembly: Assembly { files, out, k, min_count, genome_size, force, evidence, prefix, .. },
            cluster,
            ..
        } = job;
        // A host of `--peers` need name none of the Hi-C.
        let holds_scaffolds = || out::kind_of(&out::held_names(&out)) == out::kind_of(&[SIZES]);
        if evidence.is_given() || cluster.peers.is_some() && names_no_reads && !assembly.is_empty() && holds_scaffolds()
        {
            let Ok([assembly]) = <[_; 1]>::try_from(assembly) else {
                bail!("`scaffold` takes one --assembly; give that")
            };
            return Scaffold { assembly, evidence, out, prefix, force, cluster }.into_job();
        }
        ensure!(k.len() < 2, "an evaluation or a table has one value of k; give that of its command");
        let k = k.first().copied();
        match samples {
            Some(samples) => Matrix { samples, out, min_count, min_samples, force, cluster }.into_job(),
            None if count => {
                Count { files, out, k: k.unwrap_or(USUAL_K), min_count, max_count, force, cluster }.into_job()
            }
            None => Evaluate { assembly, files, out, k, min_count, genome_size, force, cluster, patterns: Vec::new() }
                .into_job(),
        }
    }
}
