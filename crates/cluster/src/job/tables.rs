//! The programs of the jobs that save a table and that merge a matrix. The work itself is in the `panel` crate.
//!
//! The tables of a matrix are not sources of the job, since they are far too large to be saved again. Every member reads them in place.

use thresh_assembly::{Context, Tables};
use thresh_exchange::Result;
use thresh_panel::Panel;

use super::ingest::Reads;
use super::publish::Publisher;
use crate::protocol::job_state::Outcome;

pub(super) fn count(
    publisher: &Publisher,
    reads: &Reads,
    stages: &Context,
    tables: &Tables,
    max_count: u32,
) -> Result<()> {
    let table = thresh_panel::count(stages, tables, max_count)?;
    publisher.publish_table(reads, &table.map_err(|reason| publisher.fail_without_result(reads.summary.reads, reason))?)
}

pub(super) fn merge(publisher: &Publisher, reads: &Reads, stages: &Context, panel: &Panel) -> Result<()> {
    let refuse = |reason| publisher.out.reporter.fail(Outcome::BadInput(reason));
    publisher.publish_matrix(reads, &thresh_panel::merge(stages.team, stages.progress, panel, refuse)?)
}
