//! `thresh example`: writes out what `examples/` holds. The executable carries it, so that it always suits this version.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// Each file by its path below `examples/`, with its content.
macro_rules! carried {
    ($($path:literal,)*) => { &[$(($path, include_bytes!(concat!("../../../../examples/", $path))),)*] };
}

const FILES: &[(&str, &[u8])] = carried! {
    "nf-core/thresh/assemble/environment.yml",
    "nf-core/thresh/assemble/main.nf",
    "nf-core/thresh/assemble/meta.yml",
    "snakemake/Snakefile",
    "snakemake/files.py",
    "snakemake/job.py",
    "snakemake/panel.py",
    "snakemake/profiles/default/config.yaml",
    "snakemake/program.py",
    "snakemake/receipts.py",
    "snakemake/runs.py",
    "snakemake/sheet.py",
    "snakemake/slurm.py",
    "snakemake/stamps.py",
    "snakemake/upgrade.py",
    "snakemake/urls.py",
    "snakemake/verdicts.py",
    "thresh.sbatch",
};

#[derive(clap::Args)]
pub struct Args {
    /// Which one: slurm, snakemake or nextflow
    #[arg(value_name = "KIND")]
    kind: Kind,

    /// The new file or folder [default: thresh.sbatch, workflow or modules/local/thresh]
    #[arg(short, long, value_name = "PATH")]
    out: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Slurm,
    Snakemake,
    Nextflow,
}

pub fn run(args: &Args) -> Result<()> {
    let (source, usual) = match args.kind {
        Kind::Slurm => ("thresh.sbatch", "thresh.sbatch"),
        Kind::Snakemake => ("snakemake", "workflow"),
        Kind::Nextflow => ("nf-core/thresh", "modules/local/thresh"),
    };
    let out = args.out.as_deref().unwrap_or(usual.as_ref());
    ensure!(out.symlink_metadata().is_err(), "{} exists; move it away, or give another path to -o", out.display());
    for (path, content) in FILES {
        if let Ok(within) = Path::new(path).strip_prefix(source) {
            let target = PathBuf::from_iter(out.components().chain(within.components()));
            thresh_files::hand_out(&target, content).with_context(|| format!("cannot write {}", target.display()))?;
        }
    }
    Ok(writeln!(stdout(), "{}", out.display())?)
}
