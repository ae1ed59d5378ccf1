//! What the team is asked to read, what it needs of each node for that, and how the reading can end.

use std::ops::Range;

use thresh_exchange::{Interrupted, Result, Team};
use thresh_reads::{Batch, InputError, Lane};

/// A lane whose batches the team is to make. All nodes must give the same.
pub struct Task<'a> {
    /// Identifies the lane's content from one team to the next.
    pub id: u64,
    /// The paths of its files.
    pub files: Lane<&'a str>,
    /// The bytes of text in each batch.
    pub batch_bytes: u64,
    /// The ranks that can read the files, ascending. There is at least one.
    pub readers: Vec<usize>,
    /// From the first missing batch to the last. It ends at `u64::MAX` if the lane is to be read to its end.
    pub missing: Range<u64>,
}

impl Task<'_> {
    pub(crate) fn batch_span(&self) -> u64 {
        self.files.batch_span(self.batch_bytes)
    }
}

/// The rest of the node, as the reading sees it. Lanes are given by their index among the tasks.
pub trait Node: Sync {
    /// Whether the team still lacks a batch. All nodes must answer alike.
    fn is_missing(&self, lane: usize, ordinal: u64) -> bool;

    /// Whether a rank should be given batches to save. All nodes must answer alike. If none should, all are.
    fn should_save(&self, _rank: usize) -> bool {
        true
    }

    /// Fails if a lane's files have been modified since its task was made. It is called after anything has been read
    /// from them, and before that is used.
    fn ensure_unmodified(&self, lane: usize) -> Result<()>;

    /// Says why this node stops, after it has failed to open one of a lane's files or to read these `bytes` of it.
    fn interrupt(&self, _lane: usize, error: InputError, _bytes: Range<u64>) -> Interrupted {
        Interrupted::Local(error.to_string())
    }

    /// Is called whenever this node has read a slice, and whenever the team has passed a batch that it holds already.
    fn note_progress(&self) {}

    /// Saves a batch that this node owns.
    fn save(&self, lane: usize, ordinal: u64, batch: Batch) -> Result<()>;

    /// Fails unless a batch of gzip is the one that the team holds. The file's checksum covers only the latest reading.
    fn ensure_same(&self, _lane: usize, _ordinal: u64, _batch: &Batch) -> Result<()> {
        Ok(())
    }
}

/// How the reading of a lane ended. All nodes get the same.
#[derive(Debug)]
pub enum Outcome {
    /// All missing batches were handed to [`Node::save`].
    Saved,
    /// The lane must be read from its start by one node, which either succeeds or says exactly what is wrong.
    NeedsOneReader {
        /// Whether the files are of a kind that can usually be sliced, and no defect has been found in them so far.
        is_unexpected: bool,
    },
    /// The files are damaged, or their mates are out of step.
    Refused(InputError),
}

/// The ranks that are given batches to save, ascending.
pub(crate) fn savers(team: &Team, node: &dyn Node) -> Vec<usize> {
    let fit = Vec::from_iter((0..team.size()).filter(|&rank| node.should_save(rank)));
    if fit.is_empty() { (0..team.size()).collect() } else { fit }
}
