//! Checks OUT before a job starts, and tells scripts afterwards whether it holds their command's result.

pub mod end;
pub mod receipt;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use thresh_cluster::{AssemblyVersion, BEFORE_READER, Provenance, ReadLane, Task, digest_of_names};
use thresh_files::Drafts;
use thresh_files::out::{self, CONTACTS, CONTIGS, COPIES, DOUBTS, GRAPH, MANIFEST, RUN, SAMPLE_NAMES, SPECTRUM, STEPS};
use thresh_reads::{ReadFiles, Stamp, is_pipe};
use thresh_version::VERSION;

use crate::args::{Assembly, Cluster, Evidence, Job};
use crate::host::machine;
use crate::host::slurm_step::Step;
use crate::inputs;
use crate::state::lock::TIME_TO_DIE;

/// The terms of a [`request`] that all nodes of a job have in common.
const COMMON_TERMS: [&str; 9] =
    ["version", "evaluated", "contacts", "max_count", "min_samples", "samples", "options", "parts", "job_name"];

const OUT: &str = "out_digest";

/// Makes sure that the results of `job` can and may be written. Gives the id of the assembly that `--force` gives up.
///
/// It changes no result, except that it puts back an assembly which a killed command was about to replace. If it gives up
/// one of the same name or run, and options, it notes that, since it may mean other reads and then fail.
pub fn check_for_job(job: &Job) -> Result<Option<u64>> {
    check_for_resumed_job(job, None)
}

/// The same for a job that may have published the result with the id `own` before it was killed.
pub fn check_for_resumed_job(job: &Job, own: Option<u64>) -> Result<Option<u64>> {
    recover(&job.assembly.out)?;
    // A task that starts after the others have succeeded does not mean to replace their result.
    let step = step_of(job);
    give_up(job, |found| step.is_none() || found["step"] != json!(step), own)?;
    // The assembly of a job that is still serving may be that of this very job. Its nodes find out as they join.
    let may_be_own = |id| if out::is_serving(&job.assembly.out, id) { job.cluster.serve } else { own == Some(id) };
    let optional = job.cluster.parts.then_some(MANIFEST).into_iter().chain(job.cluster.steps.then_some(STEPS));
    let (small_files, inputs) = match &job.task {
        Task::Assemble | Task::AssembleAlong(_) => {
            return check_for_assembly(&job.assembly, thresh_report::FILES.into_iter().chain(optional), may_be_own);
        }
        Task::Evaluate(spec) => {
            ([[COPIES, SPECTRUM], thresh_report::EVALUATION_FILES].concat(), spec.assemblies.clone())
        }
        Task::Scaffold(_) => (thresh_report::EVALUATION_FILES.to_vec(), job.task.genomes().to_vec()),
        Task::Count { .. } => (vec![SPECTRUM, RUN], Vec::new()),
        Task::Matrix(panel) => (vec![SAMPLE_NAMES, RUN], panel.files()),
    };
    let (folder, files) = (&job.assembly.out, job.task.large_files(&job.options()?));
    let has_contigs = out::replaceable(folder)?.iter().any(|path| path.to_string_lossy().ends_with(CONTIGS));
    ensure_same_kind(folder, &if has_contigs { vec![CONTIGS.to_owned()] } else { out::held_names(folder) }, &files)?;
    check(&job.assembly, files.into_iter().chain(small_files).chain(optional), &inputs, may_be_own)
}

/// Notes that the name or the id of this command no longer vouches for the result in OUT, if that `is_meant`. The command may
/// have other reads and then fail: under `--force`, or if it is about to be refused with a pipe, and has only an id.
pub fn give_up(job: &Job, is_meant: impl Fn(&Value) -> bool, own: Option<u64>) -> Result<()> {
    let Cluster { job_name, run_id, use_saved_pipes, serve, .. } = &job.cluster;
    let may_resume = own.is_some() || job_name.is_some() || *use_saved_pipes || *serve;
    let has_pipe = || job.assembly.paths().is_ok_and(|all| all.iter().any(|it| matches!(is_pipe(it), Ok(true))));
    if job_name.is_none() && run_id.is_none() || !job.assembly.force && (may_resume || !has_pipe()) {
        return Ok(());
    }
    let (folder, wanted) = (&job.assembly.out, common_terms(job)?);
    let is_alike = |found: &Value| {
        let is_shared = |term: &str| !wanted[term].is_null() && found[term] == wanted[term];
        (is_shared("job_name") || is_shared("run_id")) && COMMON_TERMS.iter().all(|term| found[term] == wanted[term])
    };
    out::give_up(folder, |found| is_alike(found) && is_meant(found))
        .with_context(|| format!("cannot write in {}; choose another OUT", folder.display()))
}

/// The step of `srun` whose tasks run this job together, if there is one.
pub fn step_of(job: &Job) -> Option<String> {
    Step::current().filter(|_| job.cluster.peers.is_none() && job.cluster.nodes.is_none()).map(|it| it.name())
}

/// `--force` gives up a result for a new one of its kind. Any other in OUT shows that the command has named the wrong folder.
fn ensure_same_kind(folder: &Path, held: &[String], new: &[&str]) -> Result<()> {
    let [old, new] = [out::kind_of(held), out::kind_of(new)]
        .map(|kind| format!("{} {kind}", if kind.starts_with(['a', 'e']) { "an" } else { "a" }));
    let place = folder.display();
    ensure!(held.is_empty() || old == new, "{place} holds {old}, which {new} never replaces; choose another OUT");
    Ok(())
}

/// The same for `thresh reference`, which writes no reports.
pub fn check_for_reference(assembly: &Assembly) -> Result<Option<u64>> {
    recover(&assembly.out)?;
    check_for_assembly(assembly, [], |_| false)
}

fn check_for_assembly(
    assembly: &Assembly,
    other_files: impl IntoIterator<Item = &'static str>,
    may_be_own: impl Fn(u64) -> bool,
) -> Result<Option<u64>> {
    let (folder, options) = (&assembly.out, assembly.options()?);
    ensure_same_kind(folder, &out::held_names(folder), &[CONTIGS])?;
    let files = out::large_files_of_assembly(options.unitigs, options.gfa).into_iter().chain([SPECTRUM]);
    let evidence @ Evidence { relative, contacts, .. } = &assembly.evidence;
    let files = files.chain(evidence.is_given().then_some(DOUBTS)).chain(contacts.then_some(CONTACTS));
    let forfeited = check(assembly, files.chain(other_files), relative.as_slice(), may_be_own)?;
    if !options.gfa && out::is_foreign(folder, GRAPH)? {
        tracing::warn!("{} stays as it is, and is not the graph of this assembly", folder.join(GRAPH).display());
    }
    Ok(forfeited)
}

fn check(
    assembly: &Assembly,
    files: impl IntoIterator<Item = &'static str>,
    other_inputs: &[PathBuf],
    may_be_own: impl Fn(u64) -> bool,
) -> Result<Option<u64>> {
    let folder = &assembly.out;
    out::ensure_writable(folder)
        .with_context(|| format!("cannot write in {}; choose another OUT", folder.display()))?;
    out::ensure_no_clash(folder, files)?;
    out::ensure_unfinished(folder, |id| assembly.force || may_be_own(id))?;

    let replaced: Vec<_> = out::replaceable(folder)?.iter().filter_map(|path| path.canonicalize().ok()).collect();
    let (reads, others) = (assembly.paths()?, other_inputs.iter().flat_map(|it| thresh_files::parts::files_of(it)));
    let others = if replaced.is_empty() { Vec::new() } else { others.collect() };
    let inputs = reads.iter().chain(&others).map(PathBuf::as_path).chain(assembly.cram_reference());
    for input in inputs
        .filter(|path| !replaced.is_empty() && thresh_reads::look_at(path).is_ok())
        .filter_map(|path| path.canonicalize().ok())
    {
        ensure!(!replaced.contains(&input), out::would_replace(&input));
    }
    if !assembly.force {
        return Ok(None);
    }
    ensure_not_misled(assembly)?;
    Ok(out::held(folder)?)
}

/// A link whose maker is not known may lead to any result of the user's. So one is replaced only if it has been made by this very
/// path, or of files with the same names. Those of `reference` and of earlier releases do not say, and are replaced too.
fn ensure_not_misled(assembly: &Assembly) -> Result<()> {
    let folder = &assembly.out;
    let Some((_, request)) = out::held_request(folder)? else { return Ok(()) };
    if !thresh_files::has_unknown_link(folder)? || request[OUT].is_null() || request[OUT] == out_term(folder)? {
        return Ok(());
    }
    ensure!(
        assembly.paths()?.iter().any(|it| thresh_reads::is_regular_file(it))
            && request["inputs"] == assembly.describe_reads()?,
        "{} leads through a link that another user may have made, to a result of other reads that was not made by that \
         path; if you mean {}, name that",
        folder.display(),
        folder.canonicalize()?.display()
    );
    Ok(())
}

/// What a request says of the path by which its OUT was reached.
fn out_term(folder: &Path) -> Result<Value> {
    Ok(json!(thresh_cluster::out_digest(&std::path::absolute(folder)?.components().collect::<PathBuf>())))
}

/// A writer that has just been killed still holds its lock, and so gets the time to die.
fn recover(folder: &Path) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < TIME_TO_DIE && Drafts::are_being_swapped(folder).unwrap_or(false) {
        std::thread::sleep(TIME_TO_DIE / 100);
    }
    thresh_files::recover(folder)
        .with_context(|| format!("cannot use {}; mend that, or choose another OUT", folder.display()))
}

/// Describes what a command asks for. It is kept in OUT with the results, and [`check_result`] compares it.
pub fn request(job: &Job) -> Result<Value> {
    let mut request = common_terms(job)?;
    (request["inputs"], request["streams"]) = (job.assembly.describe_reads()?, json!(job.cluster.stream));
    request[OUT] = out_term(&job.assembly.out)?;
    if let Some(step) = step_of(job) {
        request["step"] = json!(step);
    }
    // The example script goes by this, since the user may give a run id of their own.
    if let Some(number) = crate::host::allocation::variable::<String>("SLURM_JOB_ID") {
        request["slurm_job"] = json!(number);
    }
    if !job.task.genomes().is_empty() {
        request["began"] = json!(SystemTime::now());
    }
    Ok(request)
}

fn common_terms(job: &Job) -> Result<Value> {
    let mut terms = json!({
        "version": VERSION,
        "options": job.options()?,
        "evaluated": job.task.genomes(),
        "parts": job.cluster.parts,
        "job_name": job.cluster.job_name,
        "run_id": job.cluster.run_id,
    });
    match &job.task {
        Task::Assemble | Task::Evaluate(_) => {}
        Task::AssembleAlong(spec) | Task::Scaffold(spec) => {
            terms["contacts"] = json!(spec.writes_contacts.then_some(true))
        }
        Task::Count { max_count } => terms["max_count"] = json!(max_count),
        Task::Matrix(panel) => {
            (terms["samples"], terms["min_samples"]) = (json!(panel.lines()), json!(panel.min_samples))
        }
    }
    Ok(terms)
}

/// Whether the command has the id of the run that made this request or, if it has no id, the job's name.
fn vouches_for(job: &Job, request: &Value) -> bool {
    match (&job.cluster.run_id, &job.cluster.job_name) {
        (Some(id), _) => request["run_id"] == **id,
        (None, name) => name.as_deref().is_some_and(|name| request["job_name"] == name),
    }
}

/// `thresh check`: succeeds if OUT holds the whole, unchanged result of the job with these arguments.
pub fn check_result(job: &Job) -> Result<()> {
    check_vouched_result(job, false)
}

/// The same. If the result `is_vouched_for`, reads that cannot be compared need neither a name nor an id.
pub fn check_vouched_result(job: &Job, is_vouched_for: bool) -> Result<()> {
    recover(&job.assembly.out)?;
    let (found, wanted, place) = (out::verify(&job.assembly.out)?, request(job)?, job.assembly.out.display());
    let ensure_same = |key: &str| {
        let (found, wanted) = (&found[key], &wanted[key]);
        ensure!(found == wanted, "{place} is the result of another command: {}", difference(key, found, wanted));
        Ok(())
    };
    COMMON_TERMS.into_iter().try_for_each(ensure_same)?;
    let reads: Provenance = serde_json::from_value(found["reads"].clone())
        .with_context(|| format!("{place} does not say which reads it was made of; assemble again"))?;
    // The request is that of the node that has published. Any other node of `--peers` is known by what it has named.
    let is_another_node = match job.cluster.rank.filter(|_| found["inputs"]["single"] == wanted["inputs"]["single"]) {
        Some(node) => {
            let named = inputs::declare_as_found(job, node)?;
            reads.names.get(&node) == Some(&digest_of_names(&named, job.assembly.pairs_nothing()))
        }
        None => false,
    };
    if !is_another_node {
        ["inputs", "streams"].into_iter().try_for_each(ensure_same)?;
    }
    ensure_all_read(job, &reads)?;

    let began = serde_json::from_value(found["began"].clone()).unwrap_or(SystemTime::UNIX_EPOCH);
    // What cannot be compared, the user has to vouch for. A Slurm job cannot, since it may assemble many samples.
    let unsure_genome = compare_assemblies(&reads.assemblies, began, job)?;
    let unsure = compare_files(&reads.files, job)?.or(reads.streams.first().map(|name| format!("`{name}`")));
    let Some(unsure) = unsure.or(unsure_genome) else { return Ok(()) };
    let doubt = format!(
        "cannot tell whether {place} is of these inputs, since {unsure} was a pipe or a stream, is gone, or is another node's"
    );
    ensure!(
        is_vouched_for || vouches_for(job, &found),
        "{doubt}; give both the job and `check` a --job-name that no other job has, and the same --run-id if any"
    );
    ensure!(
        !out::is_given_up(&job.assembly.out)?,
        "{doubt}, and a later command with the same --job-name or --run-id has not succeeded; run that again"
    );
    Ok(())
}

/// Fails unless each path that the command names is in one of the inputs that the job has read.
fn ensure_all_read(job: &Job, reads: &Provenance) -> Result<()> {
    let pipes = reads.streams.iter().map(|it| it.rsplit_once(BEFORE_READER).map_or(&**it, |(path, _)| path));
    let files = reads.files.iter().flat_map(|it| it.paths.files()).map(String::as_str);
    let read = BTreeSet::from_iter(files.chain(pipes.clone()).map(Path::new));
    for path in job.assembly.paths()?.iter().filter(|it| !read.contains(it.as_path())) {
        // A pipe is listed without its mates.
        let is_piped = |lane: &ReadFiles| lane.second() == Some(path) && pipes.clone().any(|it| lane.first() == it);
        let (place, name) = (job.assembly.out.display(), path.display());
        ensure!(job.assembly.lanes(|_| true)?.iter().any(is_piped), "{place} was made without {name}");
    }
    Ok(())
}

/// Fails if this host sees a file of the job, whichever node has named it, that no longer holds the same reads. Gives the
/// name of one that it does not see or that this command does not name, if there is any.
fn compare_files(lanes: &[ReadLane], job: &Job) -> Result<Option<String>> {
    // Different hosts may have had different reads at one path.
    let (mut by_path, mut unsure) = (BTreeMap::<_, Vec<_>>::new(), None);
    let own = BTreeSet::from_iter(job.assembly.paths()?);
    lanes.iter().for_each(|lane| by_path.entry(lane.paths.to_string()).or_default().push(lane));
    for (name, lanes) in by_path {
        let is_gone = lanes[0].paths.files().all(|path| inputs::is_gone(path.as_ref()));
        if !is_gone {
            let mut answers = lanes.iter().map(|lane| lane.is_unchanged(machine::cores(), || ()));
            let is_unchanged = answers.find(|answer| !matches!(answer, Ok(false))).transpose()?.is_some();
            let files = Vec::from_iter(lanes[0].paths.files().map(String::as_str)).join(" or ");
            ensure!(is_unchanged, "{files} has changed since {} was assembled", job.assembly.out.display());
        }
        // Another node may have named other files in a later command.
        let is_own = own.contains(Path::new(lanes[0].paths.first()));
        unsure = unsure.or((is_gone || lanes.len() > 1 || !is_own).then_some(name));
    }
    Ok(unsure)
}

/// Fails unless each assembly or relative that this host sees is known to be the one that was read. Gives the name of one
/// that it does not see whole, if there is any.
fn compare_assemblies(
    versions: &[BTreeSet<AssemblyVersion>],
    evaluated: SystemTime,
    job: &Job,
) -> Result<Option<String>> {
    let mut unsure = None;
    for (path, versions) in job.task.genomes().iter().zip(versions) {
        let name = path.display();
        let unreadable = || format!("cannot read {name}; check the path");
        let found = match AssemblyVersion::find(path, Stamp::of) {
            Err(_) if inputs::is_gone(path) => None,
            found => found.with_context(unreadable)?,
        };
        if let Some((version, _)) = &found {
            // The version of parts is only that of their manifest.
            let is_same = version.is_among(versions, path, || true)?
                && (matches!(version, AssemblyVersion::File(_))
                    || thresh_files::parts::are_sound(path, evaluated).with_context(unreadable)?);
            ensure!(is_same, "{name} has been changed since it was read; run the job again");
        }
        if found.is_none_or(|(_, files)| files.contains(&None)) {
            unsure = Some(name.to_string());
        }
    }
    Ok(unsure)
}

/// Says in words how a term of two requests differs.
fn difference(name: &str, found: &Value, wanted: &Value) -> String {
    let text = |value: &Value| match value {
        Value::Null => "not given".to_owned(),
        Value::String(text) => format!("`{text}`"),
        other => other.to_string(),
    };
    let lacking = |all: &[Value], others: &[Value]| all.iter().find(|it| !others.contains(it)).map(text);
    let described = match (found, wanted) {
        (Value::Object(found), Value::Object(_)) => {
            // A file that is missing says more than the counts that differ with it.
            let mut differing = found.iter().filter(|&(key, value)| *value != wanted[key]);
            let first = differing.clone().find(|(_, value)| value.is_array()).or(differing.next());
            first.map(|(key, value)| difference(key, value, &wanted[key]))
        }
        (Value::Array(found), Value::Array(wanted)) => lacking(wanted, found)
            .map(|it| format!("its {name} did not include {it}"))
            .or(lacking(found, wanted).map(|it| format!("its {name} also included {it}")))
            .or(Some(format!("its {name} were in another order"))),
        _ => None,
    };
    described.unwrap_or_else(|| format!("its `{name}` was {}, and this one's is {}", text(found), text(wanted)))
}
