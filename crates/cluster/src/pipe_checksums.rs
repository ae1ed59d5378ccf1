//! Lets a node speak for the pipes that its own process has read.
//!
//! A leader that resumes a job waits until each pipe of a new process has been compared with its saved reads. The process may have done that
//! under an earlier leader, and its client is gone by then.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::protocol::job_state::JobManifest;
use crate::source::{SourceChecksum, SourceId};

/// The checksums of the streams that a client has read to their end. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct PipeChecksums(Arc<Mutex<BTreeMap<SourceId, SourceChecksum>>>);

impl PipeChecksums {
    pub(crate) fn note(&self, source: SourceId, checksum: SourceChecksum) {
        self.0.lock().insert(source, checksum);
    }

    /// A pipe for which the job waits, and that has brought the reads with which it was closed.
    pub(crate) fn awaited_by(&self, manifest: &JobManifest) -> Option<(SourceId, SourceChecksum)> {
        let is_awaited = |&(id, checksum): &(SourceId, SourceChecksum)| {
            manifest.arguments.awaited_pipes.contains_key(&id)
                && manifest.source(id).is_some_and(|it| it.closed == Some(checksum))
        };
        self.0.lock().clone().into_iter().find(is_awaited)
    }
}
