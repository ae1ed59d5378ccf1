//! What `thresh example` writes out.

use std::path::Path;
use std::process::Command;

use crate::common::Sandbox;

#[test]
fn every_example_is_written_out_as_it_is_in_the_sources() {
    let (sandbox, sources) = (Sandbox::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples"));
    assert_eq!(sandbox.run("example slurm -o all/thresh.sbatch").trim(), "all/thresh.sbatch");
    sandbox.run("example snakemake -o all/snakemake/");
    sandbox.run("example nextflow -o all/nf-core/thresh");
    let mut diff = Command::new("diff");
    let diff =
        diff.args(["-r", "-x", "__pycache__", "-x", ".*"]).arg(sources).arg(sandbox.path("all")).output().unwrap();
    assert!(diff.status.success(), "{}", String::from_utf8_lossy(&diff.stdout));
}

#[test]
fn an_example_replaces_nothing() {
    let sandbox = Sandbox::new();
    sandbox.run("example snakemake");
    for (kind, path) in [("slurm", "thresh.sbatch"), ("snakemake", "workflow/Snakefile")] {
        sandbox.write(path, "edited");
        assert!(sandbox.fail(&format!("example {kind}")).contains("exists; move it away"));
        assert_eq!(sandbox.read(path), "edited");
    }
}
