//! Tells this job's assembly from any other that may be in OUT. The rules for that folder are in [`thresh_files::out`].

use std::io;
use std::path::Path;

use serde::Deserialize;
use thresh_files::{Drafts, out, stops};

use crate::config::Config;
use crate::protocol::job_state::{JobKey, JobManifest, Outcome, Success};
use crate::provenance::Provenance;
use crate::source::hash_of;
use crate::spec::JobSpec;
use crate::task::Task;

/// The bits of an assembly's id that stand for the closings of its streams.
const CLOSINGS: u64 = u32::MAX as u64;

/// The id that the receipt in OUT carries. Saved reads can be assembled again with other options, and an old disk can
/// revive a job whose streams are then closed with other reads. Either is the same job, but another assembly.
pub(crate) fn assembly_id(config: &Config, job: JobKey) -> u64 {
    id_of(job, &config.spec)
}

/// See [`assembly_id`].
pub(crate) fn id_of(job: JobKey, JobSpec { options, task, parts, .. }: &JobSpec) -> u64 {
    let id = match task {
        Task::Assemble => hash_of(&(job.job, options, None::<()>, parts)),
        Task::Evaluate(it) => hash_of(&(job.job, options, Some(&it.assemblies), parts)),
        Task::AssembleAlong(it) | Task::Scaffold(it) => {
            hash_of(&(job.job, options, task.genomes(), task.assembles(), it.writes_contacts, parts))
        }
        Task::Count { .. } | Task::Matrix(_) => hash_of(&(job.job, options, task.summary(), parts)),
    };
    id & !CLOSINGS | job.closings.unwrap_or(0) & CLOSINGS
}

/// Whether the assembly with the id `found` was made of these closed streams, by this job and with any options.
pub(crate) fn has_closings_of(job: JobKey, found: u64) -> bool {
    job.closings.is_some_and(|it| it & CLOSINGS == found & CLOSINGS)
}

/// Whether two ids are of one job with the same options.
pub(crate) fn are_akin(a: u64, b: u64) -> bool {
    a & !CLOSINGS == b & !CLOSINGS
}

/// The reads of the result that `--force` has given up, if that is still there and says so.
pub(crate) fn reads_of_forfeited(config: &Config) -> Option<Provenance> {
    let (held, request) = config.forfeited.and_then(|_| out::held_request(&config.out).ok()?)?;
    Provenance::deserialize(&request["reads"]).ok().filter(|_| config.forfeited == Some(held))
}

/// Whether the assembly with the id `found` is that of `job`. A node that was away when the streams were closed knows
/// only the rest of the id. That will do, unless the assembly is the very one that this command is to replace.
fn is_of(config: &Config, job: JobKey, found: u64) -> bool {
    let id = assembly_id(config, job);
    found == id || job.closings.is_none() && are_akin(found, id) && config.forfeited != Some(found)
}

/// Whether OUT may have held the result of the job that this command resumes, when the command began.
pub(crate) fn may_have_published(config: &Config, job: Option<JobKey>) -> bool {
    config.published.is_some() || job.is_some_and(|job| config.forfeited == Some(assembly_id(config, job)))
}

/// Whether this node's OUT holds the finished assembly of `job`.
pub(crate) fn is_published_here(config: &Config, job: JobKey) -> bool {
    out::finished(&config.out).is_ok_and(|found| found.is_some_and(|found| is_of(config, job, found)))
}

/// Fails if OUT holds another job's finished assembly, and `--force` has not given that up.
///
/// The command checks this before it starts a node, unless the job may have published already: it serves queries, or was
/// killed at that moment. A node can tell whose assembly it has found only once it has joined.
pub(crate) fn ensure_replaceable(config: &Config, job: JobKey) -> io::Result<()> {
    out::ensure_unfinished(&config.out, |found| config.forfeited == Some(found) || is_of(config, job, found))
}

/// This node's drafts in an epoch. They are named for its process, because nodes of one host may or may not share a folder.
pub(crate) fn drafts(config: &Config, job: JobKey, epoch: u64) -> Drafts {
    Drafts::new(&config.out, assembly_id(config, job), epoch, config.incarnation).only_in(config.first_out.clone())
}

/// Notes in OUT that a client has stopped the job. That keeps those of its processes from publishing there that have not
/// heard of it, and tells a script not to try this run again.
pub(crate) fn note_stop(config: &Config, manifest: &JobManifest) {
    let processes = manifest.arguments.processes.values();
    let processes = processes.flat_map(|it| it.replaced.0.iter().chain([&it.incarnation])).copied().map(process_line);
    let slurm_job = config.request["slurm_job"].as_str().map(|number| format!("slurm {number}"));
    let lines =
        Vec::from_iter(config.spec.run_id.iter().map(|id| format!("run {id}")).chain(slurm_job).chain(processes));
    if let Err(error) = stops::note(&config.out, &lines) {
        tracing::warn!("cannot note the stop in {}: {error}", describe_place(config, &config.out));
    }
}

/// Whether another node has noted that of this process.
pub(crate) fn is_stopped(config: &Config) -> io::Result<bool> {
    stops::have_ended(&config.out, &process_line(config.incarnation))
}

fn process_line(incarnation: u64) -> String {
    format!("process {incarnation:016x}")
}

/// Takes back that this command has given up the result with this id. If that was not there when it began, a later one has.
pub(crate) fn take_back(config: &Config, id: u64) {
    if config.first_out.as_ref().is_none_or(|it| it.has_held(id)) {
        out::take_back(&config.out, id);
    }
}

/// Leaves OUT as it should be after `job` has succeeded, and gives this node's outcome.
///
/// A node that was not in the team that published may still have another assembly in an OUT of its own, which would be
/// taken for this job's. It removes that as the members did theirs, but only if it is the one that was forfeited, or
/// what an earlier run of this job has made of other reads. Any other may be newer than this job's, so it stays, and the
/// node fails.
pub(crate) fn finish(config: &Config, job: JobKey, mut success: Success) -> Outcome {
    // A host with a manifest need not have all parts.
    let own_host = success.only_host.take_if(|host| !config.spec.parts && *host == config.location.host);
    success.is_only_here = own_host.is_some();
    let (id, place) = (assembly_id(config, job), &success.place);
    let other = match out::held_with_reads(&config.out) {
        Ok(Some((other, reads))) if !is_of(config, job, other) || reads != success.reads => other,
        Ok(own) => {
            let id = own.map_or(id, |(own, _)| own);
            // While it is served, no later job has begun, so only a command that was refused can have given it up.
            if out::is_serving(&config.out, id) {
                out::take_back(&config.out, id)
            } else {
                take_back(config, id)
            }
            out::note_success(&config.out, id);
            success.only_host.take_if(|_| !config.spec.parts && is_published_here(config, job));
            return Outcome::Published(success);
        }
        Err(error) => {
            return Outcome::Failed(format!(
                "the job has put its contigs in {place}, but {} cannot be read, and may hold another assembly: \
                 {error}; do not take that for this job's",
                describe_place(config, &config.out)
            ));
        }
    };
    // A publisher that was paused may be amid its swap, even in this process. The last of all epochs fences it off.
    match remove(config, (job, Drafts::LAST_EPOCH), other, &success) {
        Ok(()) => Outcome::Published(success),
        Err(reason) => Outcome::Refused(format!(
            "the job has put its contigs in {place}, but {} holds another assembly, which was not removed: {reason}; \
             do not take that for this job's",
            describe_place(config, &config.out)
        )),
    }
}

/// Removes such an assembly already once `job` has published, since it may serve lookups for long before it ends. What cannot
/// be done now is left for [`finish`] to do or to report.
pub(crate) fn remove_outdated(config: &Config, (job, epoch): (JobKey, u64), success: &Success) {
    if let Ok(Some((other, reads))) = out::held_with_reads(&config.out)
        && (!is_of(config, job, other) || reads != success.reads)
        && config.first_out.as_ref().is_some_and(|it| it.has_same_result(&config.out))
    {
        let _ = remove(config, (job, epoch), other, success);
    }
}

fn remove(config: &Config, (job, epoch): (JobKey, u64), other: u64, success: &Success) -> io::Result<()> {
    let is_earlier = config.published == Some(other) && is_of(config, job, other);
    if !is_earlier && config.forfeited != Some(other) {
        return Err(io::Error::other("it has appeared since this command began"));
    }
    let drafts = drafts(config, job, epoch).with_reads(success.reads);
    drafts.make_private_folder().and_then(|()| drafts.remove_old_assembly(&config.spec.large_files(), Some(other)))
}

/// The job whose result would be this node's. That is the one of its manifest, unless the other nodes have lost their disks while it was away,
/// and have drawn the job anew: a result of the same files has then appeared in an OUT that had none.
pub(crate) fn job_to_look_for(config: &Config, manifest: &JobManifest) -> JobKey {
    let drawn_anew = || {
        let (_, request) = out::held_request(&config.out).ok()??;
        let is_alike = Provenance::deserialize(&request["reads"]).ok()?.has_only_files_of(&config.inputs);
        u64::from_str_radix(request["job"].as_str().filter(|_| is_alike)?, 16).ok()
    };
    let may_be = !config.spec.own_inputs && !manifest.has_stream() && config.published.or(config.forfeited).is_none();
    let other = may_be.then(drawn_anew).flatten().filter(|&job| job != manifest.job);
    other.map_or(manifest.key(), |job| JobKey { job, closings: None })
}

/// Says where the contigs are, if this node's OUT shows that `job` has succeeded. A node that has missed the end of its
/// job learns of it this way, provided that it shares OUT with the node that published.
///
/// The result that `--force` has given up shows nothing, though it has the job's id if that goes on from kept state.
pub(crate) fn find_success(config: &Config, job: JobKey) -> Option<Success> {
    success_unless(config, job, config.forfeited)
}

/// The same, unless OUT holds the result with the id `excepted`.
pub(crate) fn success_unless(config: &Config, job: JobKey, excepted: Option<u64>) -> Option<Success> {
    let found =
        out::finished(&config.out).ok()?.filter(|&found| is_of(config, job, found) && excepted != Some(found))?;
    let last_file = config.out.join(if config.spec.parts { out::MANIFEST } else { config.spec.last_file() });
    let (_, reads) = out::held_with_reads(&config.out).ok()?.filter(|&(held, _)| held == found)?;
    let request = out::request_of(&config.out, found)?;
    let provenance = Provenance::deserialize(&request["reads"]).ok()?;
    let (files, assemblies) = (provenance.digests(), provenance.assemblies);
    let success = Success { place: describe_place(config, &last_file), reads, files, assemblies, ..Success::default() };
    (out::looks_whole(&config.out) && !out::is_serving(&config.out, found)).then_some(success)
}

/// Names a file in this node's OUT for the user, who may be reading the log of another host.
pub(crate) fn describe_place(config: &Config, file: &Path) -> String {
    format!("{} on {}", file.display(), config.location.host)
}
