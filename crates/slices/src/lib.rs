//! Lets all nodes of a team read the same large files, and brings mates together.
//!
//! Sequencing centres deliver a few huge gzip files. A gzip file has no index, and the two mates of a pair lie at
//! unrelated offsets of two files. The team therefore moves through the files in supersteps, as in the bulk
//! synchronous parallel model. In each superstep:
//!
//! 1. Every thread that can see a file gets a *slice*, a range of its bytes (`plan`).
//! 2. Gzip slices are inflated without the text before them. A prefix scan over the team then gives each one that text
//!    and its own place in the whole.
//! 3. Each slice is parsed into chunks of packed reads. All nodes learn how many records every slice has, so all can
//!    number the records, check the CRCs, and tell which batches are now complete in both files (`lane`).
//! 4. Each complete batch gets an owner, chosen so that all nodes save equally much. The chunks go to the owners, which
//!    put the mates side by side, compare their names (`batches`), and save the batches during the next superstep
//!    (`saver`).
//!
//! The batches are byte for byte those that [`thresh_reads::Lane::for_each_batch`] makes in one process.
//!
//! # Invariants
//!
//! - Every decision follows from data that all nodes have, so they all take the same steps.
//! - A batch is saved only if all slices up to its end fit together. The last batch is saved only once every CRC of
//!   its lane has been checked, and both files have turned out to have equally many records.
//! - A node holds one slice's text for each thread, and the chunks of about two supersteps.
//! - After a fault, reading resumes at the last slice before the first missing batch (`resume`).

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod batches;
mod lane;
mod plan;
mod resume;
mod saver;
mod superstep;

use std::ops::Range;

use thresh_exchange::{Interrupted, Result, Team};
use thresh_reads::{Batch, InputError, Lane};

pub use crate::resume::AccessPoints;
use crate::superstep::Reading;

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
    /// From the first missing batch to the last. It ends at `u64::MAX` if the lane's last batch is missing.
    pub missing: Range<u64>,
}

impl Task<'_> {
    fn batch_span(&self) -> u64 {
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

/// Makes the missing batches of some lanes. The whole team must call this.
///
/// `memory` is about the most that this node may use. `access_points` should be kept from one team to the next.
pub fn read(
    team: &Team,
    tasks: &[Task],
    memory: u64,
    access_points: &mut AccessPoints,
    node: &dyn Node,
) -> Result<Vec<Outcome>> {
    Reading::start(team, tasks, memory, access_points, node)?.run()
}
