//! Decides whether the success of a job is also that of one node's command.
//!
//! Hosts may have copies of their own at one path, and the team compares only those of its members. A job does not wait for
//! a lost host whose file another has too. So a node whose copy has missed the comparison reads it through before it exits.

use anyhow::{Result, anyhow, bail};
use thresh_cluster::{AssemblyVersion, Node, Outcome, PANICS_RECUR, ReadLane, SavedJob, Success};
use thresh_reads::Stamp;

use crate::args::Job;
use crate::process::exit::{Panicked, Transient};
use crate::process::patience::Patience;

/// However short the pause limit, the reading of one batch may take this many seconds.
const LEAST_SECONDS_FOR_A_BATCH: u64 = 10;

/// What a node knows once its job has ended.
#[derive(Clone)]
pub struct End {
    pub node: usize,
    pub outcome: Outcome,
    /// The job's id, if it has heard of one.
    pub job_id: Option<u64>,
    saved_job: Option<SavedJob>,
    /// See [`Node::must_keep_record`].
    pub must_keep_record: bool,
    /// See [`Node::was_read_whole`].
    pub was_read_whole: bool,
    /// See [`Node::doubted_files`].
    doubted_files: Vec<ReadLane>,
    /// See [`Node::has_compared_assemblies`].
    has_compared_assemblies: bool,
    threads: usize,
}

impl End {
    pub fn of(node: &Node, (node_id, threads): (usize, usize), outcome: Outcome) -> Self {
        let (job_id, saved_job, was_read_whole) = (node.job(), node.saved_job(), node.was_read_whole());
        let (doubted_files, has_compared_assemblies) = (node.doubted_files(&outcome), node.has_compared_assemblies());
        Self {
            node: node_id,
            job_id,
            saved_job,
            must_keep_record: node.must_keep_record(),
            was_read_whole,
            doubted_files,
            has_compared_assemblies,
            outcome,
            threads,
        }
    }

    /// Whether a folder with this manifest, if the job has not read it, may hold acknowledged batches that the job has forgotten.
    pub fn may_have_forgotten(&self, unread: &SavedJob) -> bool {
        self.saved_job.as_ref().is_some_and(|last| unread.may_know_more_than(last))
    }

    /// Fails unless the job has succeeded with the reads that this node has named, and with the assemblies that it sees.
    pub fn into_result(self, job: &Job) -> Result<()> {
        let Outcome::Published(success) = &self.outcome else { return into_result(job, self.outcome) };
        for lane in self.doubted_files {
            let (name, threads) = (lane.paths.to_string(), self.threads);
            ensure_used(&name, success, job, move |advance| Ok(lane.is_unchanged(threads, advance)?))?;
        }
        let assemblies = job.task.genomes().iter().cloned().zip(success.assemblies.clone());
        for (path, evaluated) in assemblies.filter(|_| !self.has_compared_assemblies) {
            ensure_used(&path.display().to_string(), success, job, move |advance| {
                let own = match AssemblyVersion::find(&path, Stamp::of) {
                    Err(_) if crate::inputs::is_gone(&path) => None,
                    own => own?,
                };
                let goes_on = || {
                    advance();
                    true
                };
                Ok(own.map_or(Ok(true), |(own, _)| own.is_among(&evaluated, &path, goes_on))?)
            })?;
        }
        into_result(job, self.outcome)
    }
}

/// Turns any outcome but success into an error.
pub fn into_result(job: &Job, outcome: Outcome) -> Result<()> {
    match outcome {
        Outcome::Published(Success { place, .. }) => {
            let product = if job.task.assembles() { "its contigs are in" } else { "its last file is" };
            tracing::info!("the job has succeeded, and {product} {place}");
            Ok(())
        }
        Outcome::BadInput(reason) | Outcome::Refused(reason) => Err(anyhow!(reason)),
        Outcome::Failed(reason) if reason == PANICS_RECUR => Err(Panicked.into()),
        Outcome::Failed(reason) => Err(Transient(reason).into()),
    }
}

/// Says whether this host's copy of a file is the one that the job has used. It calls its argument as it advances.
trait Comparison: FnOnce(&(dyn Fn() + Sync)) -> Result<bool> + Send + 'static {}
impl<T: FnOnce(&(dyn Fn() + Sync)) -> Result<bool> + Send + 'static> Comparison for T {}

fn ensure_used(name: &str, success: &Success, job: &Job, is_same: impl Comparison) -> Result<()> {
    let news = format!("the job has put its results in {}, without this host's {name}", success.place);
    tracing::info!("comparing {name} with what the job has used");
    match compare(is_same, job) {
        Ok(true) => Ok(()),
        Ok(false) => bail!(
            "{news}, which has changed or differs from another host's copy; make the copies equal, or give them \
             different paths, and start afresh with --force on every host"
        ),
        Err(error) => bail!("{news}, and that cannot be compared: {error:#}; restore it, and run `thresh check`"),
    }
}

/// The node may have been left out because its file hangs, so this waits only as long as the reading advances.
fn compare(is_same: impl Comparison, job: &Job) -> Result<bool> {
    Patience::of_seconds(job.cluster.pause_limit.max(LEAST_SECONDS_FOR_A_BATCH)).follow(is_same, &|| ())?
}
