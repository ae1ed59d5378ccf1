//! Checks OUT before a job starts, and tells scripts afterwards whether it holds their command's result.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Map, Value, json};
use thresh_cluster::{Declared, FileFacts, SourceKind, VERSION};
use thresh_files::out::{
    self, AGP, ALTERNATES, CONTIGS, COPIES, ERRORS, GRAPH, MANIFEST, SCAFFOLDS, SEQUENCES, SPECTRUM, TABLE,
};
use thresh_reads::Lane;

use crate::allocation::variable;
use crate::args::{Assembly, Job};
use crate::inputs;

/// Makes sure that the results of `job` can and may be written. Gives the id of the assembly that `--force` gives up.
///
/// It changes nothing in OUT, except that it puts back an assembly which a killed command was about to replace.
pub fn check_for_job(job: &Job) -> Result<Option<u64>> {
    recover(&job.assembly.out)?;
    let parts = job.cluster.parts.then_some(MANIFEST);
    if job.evaluated.is_empty() {
        return check_for_assembly(&job.assembly, thresh_report::FILES.into_iter().chain(parts), job.cluster.serve);
    }
    let (folder, place) = (&job.assembly.out, job.assembly.out.display());
    let has_contigs = out::replaceable(folder)?.iter().any(|path| path.to_string_lossy().ends_with(CONTIGS));
    ensure!(!has_contigs, "{place} holds an assembly, which an evaluation never replaces; choose another OUT");
    ensure!(
        job.cluster.peers.is_none() || out::held(folder)?.is_none(),
        "{place} holds a finished evaluation, which is not replaced under --peers; choose another OUT"
    );
    let files = [ERRORS, SEQUENCES, COPIES, SPECTRUM].into_iter().chain(thresh_report::EVALUATION_FILES);
    check(&job.assembly, files.chain(parts), &job.evaluated, false)
}

/// The same for `thresh reference`, which writes no reports.
pub fn check_for_reference(assembly: &Assembly) -> Result<Option<u64>> {
    recover(&assembly.out)?;
    check_for_assembly(assembly, [], false)
}

fn check_for_assembly(
    assembly: &Assembly,
    other_files: impl IntoIterator<Item = &'static str>,
    serves: bool,
) -> Result<Option<u64>> {
    let (folder, graph) = (&assembly.out, assembly.options()?.gfa.then_some(GRAPH));
    let beside_contigs = if assembly.options()?.unitigs { &[][..] } else { &[ALTERNATES, TABLE, SCAFFOLDS, AGP] };
    let files = [CONTIGS, SPECTRUM].into_iter().chain(beside_contigs.iter().copied()).chain(graph);
    let forfeited = check(assembly, files.chain(other_files), &[], serves)?;
    if graph.is_none() && out::is_foreign(folder, GRAPH)? {
        tracing::warn!("{} stays as it is, and is not the graph of this assembly", folder.join(GRAPH).display());
    }
    Ok(forfeited)
}

fn check(
    assembly: &Assembly,
    files: impl IntoIterator<Item = &'static str>,
    other_inputs: &[PathBuf],
    serves: bool,
) -> Result<Option<u64>> {
    let folder = &assembly.out;
    out::ensure_writable(folder)
        .with_context(|| format!("cannot write in {}; choose another OUT", folder.display()))?;
    out::ensure_no_clash(folder, files)?;
    // The assembly of a job that is still serving may be that of this very job. Its nodes find out as they join.
    out::ensure_unfinished(folder, |id| assembly.force || serves && out::is_serving(folder, id))?;

    let replaced: Vec<_> = out::replaceable(folder)?.iter().filter_map(|path| path.canonicalize().ok()).collect();
    for input in assembly.paths()?.iter().chain(other_inputs).filter_map(|path| path.canonicalize().ok()) {
        let name = input.display();
        ensure!(!replaced.contains(&input), "{name} is an input, and would be replaced; choose another OUT");
    }
    Ok(if assembly.force { out::held(folder)? } else { None })
}

fn recover(folder: &Path) -> Result<()> {
    thresh_files::recover(folder).with_context(|| format!("cannot use {}", folder.display()))
}

/// Describes what a command asks for. It is kept in OUT with the results, and [`check_result`] compares it.
pub fn request(job: &Job, inputs: &[Declared]) -> Result<Value> {
    Ok(json!({
        "version": VERSION,
        "options": job.options()?,
        "evaluated": job.evaluated,
        "parts": job.cluster.parts,
        "inputs": job.assembly.describe_reads()?,
        "streams": job.cluster.stream,
        "contents": contents(inputs),
        "job_name": job.cluster.job_name,
        "slurm_job": variable::<u64>("SLURM_JOB_ID"),
    }))
}

/// Describes each file by itself, since the same command may or may not pair them, depending on what it has saved. What
/// cannot be looked at is null.
fn contents(inputs: &[Declared]) -> Map<String, Value> {
    let mut contents = Map::new();
    for input in inputs {
        for path in input.files().into_files() {
            let facts = match input.kind {
                SourceKind::File(facts) => FileFacts::of(&Lane::Single(path), input.batch_size, Some(facts)).ok(),
                SourceKind::AbsentFile | SourceKind::Stream => None,
            };
            contents.insert(path.to_owned(), json!(facts.map(|it| (it.size, it.modified, it.fingerprint))));
        }
    }
    contents
}

/// `thresh check`: succeeds if OUT holds the whole, unchanged result of `thresh assemble` with these arguments.
pub fn check_result(job: &Job) -> Result<()> {
    recover(&job.assembly.out)?;
    let (found, place) = (out::verify(&job.assembly.out)?, job.assembly.out.display());
    let wanted = request(job, &inputs::declare_as_found(job)?)?;
    for key in ["version", "evaluated", "options", "parts", "inputs", "streams", "job_name"] {
        let (found, wanted) = (&found[key], &wanted[key]);
        ensure!(found == wanted, "{place} is the result of another command: its `{key}` is {found}, not {wanted}");
    }
    // A pipe, a stream or a file that is gone cannot be compared. The job's name then has to vouch for it.
    let is_named = ["job_name", "slurm_job"].iter().any(|key| !wanted[key].is_null() && found[key] == wanted[key]);
    for (path, now) in wanted["contents"].as_object().into_iter().flatten() {
        match (&found["contents"][path], now) {
            (Value::Null, _) | (_, Value::Null) if is_named => {}
            (Value::Null, _) | (_, Value::Null) => bail!(
                "cannot tell whether {place} is of these reads, since some came from a pipe or a stream, or are gone; \
                 give both `assemble` and `check` a --job-name that no other job has"
            ),
            (then, now) => ensure!(then == now, "{path} has changed since {place} was assembled"),
        }
    }
    Ok(())
}
