//! Tells a command whose nodes have not heard of the end whether its job has published all the same.

use serde_json::{Value, json};
use thresh_cluster::{Outcome, Success};
use thresh_files::out;

use crate::args::Job;
use crate::output;

pub struct OwnResult<'a> {
    job: &'a Job,
    /// The id of the result that OUT held when the command began, unless that could not be read.
    first: Option<Option<u64>>,
}

impl<'a> OwnResult<'a> {
    pub fn new(job: &'a Job) -> Self {
        Self { job, first: out::held(&job.assembly.out).ok() }
    }

    /// The outcome of such a command.
    pub fn success(&self) -> Outcome {
        Outcome::Published(Success { place: self.job.assembly.out.display().to_string(), ..Success::default() })
    }

    /// Whether the job in which it has taken part has published, though it was stopped before it heard of the end.
    /// A stream's reads stay until the job itself has found its results safe.
    pub fn has_published(&self) -> bool {
        let Job { cluster, assembly, .. } = self.job;
        cluster.stream.is_empty() && self.is_held(false, |id, _| self.is_new(id)) && out::sync(&assembly.out).is_ok()
    }

    /// Whether OUT has a whole result of this step, whose id and request are as wanted. A job that has published since the command
    /// began is the one that it would have joined, so its reads need no name. Nor do they if it `is_vouched_for`.
    pub fn is_held(&self, is_vouched_for: bool, is_wanted: impl Fn(u64, &Value) -> bool) -> bool {
        let folder = &self.job.assembly.out;
        let Ok(Some((id, request))) = out::held_request(folder) else { return false };
        request["step"] == json!(output::step_of(self.job))
            && is_wanted(id, &request)
            && !out::is_serving(folder, id)
            && output::check_vouched_result(self.job, is_vouched_for || self.is_new(id)).is_ok()
    }

    fn is_new(&self, result: u64) -> bool {
        self.first.is_some_and(|first| first != Some(result))
    }
}
