//! Lets all nodes of a team read the same large files, and brings mates together.
//!
//! Sequencing centres deliver a few huge gzip files. A gzip file has no index, and the two mates of a pair lie at
//! unrelated offsets of two files. The team therefore moves through the files in supersteps, as in the bulk
//! synchronous parallel model. In each superstep:
//!
//! 1. Every thread that can see a file gets a *slice*, a range of its bytes (`plan`). Those of a slow node are shorter (`pace`).
//!    If few nodes see the files, they send slices to the others (`lending`).
//! 2. Gzip slices are inflated without the text before them. A prefix scan over the team then gives each one that text
//!    and its own place in the whole. Slices of bzip2, xz and zstd have whole frames, and go the same way.
//! 3. Each slice is parsed into chunks of packed reads. All nodes learn how many records every slice has, so all can
//!    number the records, check the CRCs, and tell which batches are now complete in both files (`lane`).
//! 4. Each complete batch gets an owner, chosen so that all nodes save equally much. The chunks go to the owners, which
//!    put the mates side by side, compare their names (`batches`), and save the batches whenever they would
//!    otherwise wait in the next two supersteps (`saver`).
//!
//! The batches are byte for byte those that [`thresh_reads::Lane::for_each_batch`] makes in one process.
//!
//! BAM and CRAM need no supersteps, and are read before all else (`alignments`).
//!
//! # Invariants
//!
//! - Every decision follows from data that all nodes have, so they all take the same steps.
//! - A batch is saved only if all slices up to its end fit together. The last batch is saved only once every CRC of
//!   its lane has been checked, and both files have turned out to have equally many records.
//! - A node holds one slice's text for each thread, and the chunks of about two supersteps.
//! - After a fault, reading resumes at the last slice before the first missing batch (`resume`). The batches of gzip
//!   that it passes again are compared with those that are held.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod alignments;
mod batches;
mod lane;
mod lending;
mod pace;
mod plan;
mod resume;
mod saver;
mod superstep;
mod task;
mod units;

use thresh_exchange::{Result, Team};

pub use crate::resume::AccessPoints;
use crate::saver::Saver;
use crate::superstep::Reading;
pub use crate::task::{Node, Outcome, Task};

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
    Reading::start(team, tasks, memory, access_points, node)?.run(Saver::new(team, tasks, node))
}
