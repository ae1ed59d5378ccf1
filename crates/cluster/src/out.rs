//! The output folder: whether it holds a finished assembly, and whose that is.
//!
//! A job that serves lookups outlives publishing, so its nodes may restart and find their OUT finished. It therefore
//! puts its *mark* there before the contigs, and takes it away when it ends. A node that finds a mark cannot tell whose
//! it is until a leader has named the job, and leaves the folder alone until then.

use std::fs;
use std::path::Path;

use crate::config::Config;
use crate::source::hash_of;

/// The name of the contigs.
pub const CONTIGS: &str = "contigs.fa";
/// What takes its place when the output is left in parts.
pub const MANIFEST: &str = "manifest.json";
/// The name of the graph.
pub const GRAPH: &str = "graph.gfa";
/// The name of the mark.
pub const MARK: &str = ".serving";
/// Files whose names begin so are unfinished.
pub const DRAFT_PREFIX: &str = ".draft-";

/// Whether the folder holds a finished assembly.
pub fn is_finished(out: &Path) -> bool {
    [CONTIGS, MANIFEST].iter().any(|name| out.join(name).exists())
}

/// What to tell the user of an assembly that may not be overwritten.
pub fn refusal(out: &Path) -> String {
    format!("{} holds a finished assembly; choose another OUT, or add --force", out.display())
}

/// Removes the files that say that an assembly is finished.
pub fn withdraw(out: &Path) {
    // Not all of them are there.
    [CONTIGS, MANIFEST, GRAPH, MARK].iter().for_each(|name| drop(fs::remove_file(out.join(name))));
}

/// Kept state can be run again with other options, which is the same job but another assembly.
pub(crate) fn mark(config: &Config, job: u64) -> String {
    format!("{:016x}\n", hash_of(&(job, &config.spec.options, config.spec.parts)))
}

fn read_mark(out: &Path) -> Option<String> {
    fs::read_to_string(out.join(MARK)).ok()
}

/// The mark of the finished assembly that a serving node found as it started, if it found one.
pub(crate) struct Found(Option<String>);

impl Found {
    /// It is noted at once, since the mark may be gone by the time that a leader answers.
    pub fn look(config: &Config) -> Self {
        Self((config.spec.serve && is_finished(&config.out)).then(|| read_mark(&config.out)).flatten())
    }

    /// Makes sure that the node takes no other job's assembly into `job`.
    pub fn settle(&self, config: &Config, job: u64) -> Result<(), String> {
        if self.0.as_ref().is_none_or(|found| *found == mark(config, job)) {
            return Ok(());
        }
        if !config.force {
            return Err(refusal(&config.out));
        }
        // Nodes that share the folder may have put this job's assembly there by now.
        if read_mark(&config.out) == self.0 {
            withdraw(&config.out);
        }
        Ok(())
    }
}

/// After `job` has succeeded, its assembly is as finished as any other.
pub(crate) fn unmark(config: &Config, job: u64) {
    if read_mark(&config.out) == Some(mark(config, job)) {
        // Another node that shares the folder may have been quicker.
        let _ = fs::remove_file(config.out.join(MARK));
    }
}
