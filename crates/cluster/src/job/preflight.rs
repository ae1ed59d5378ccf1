//! The checks that have to wait until a node has joined its job, but should come before any work.

use thresh_exchange::Result;

use crate::job::context::EpochContext;
use crate::protocol::job_state::Outcome;
use crate::source::Source;
use crate::{duplicates, out};

/// Ends the job if a file would count twice, or if OUT holds an assembly that it may not replace.
pub(super) fn check(context: &EpochContext) -> Result<()> {
    let (config, sources) = (context.config(), context.node.sources());
    // After `BadInput` the state is removed, and reads that clients have submitted would go with it.
    let outcome = if sources.iter().any(Source::is_stream) { Outcome::Refused } else { Outcome::BadInput };
    let warnings = duplicates::check(sources.iter().map(|source| &source.declared));
    let warnings = warnings.map_err(|reason| context.fail(outcome(reason)))?;
    if context.team.rank() == 0 {
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    }
    if config.spec.serve {
        let job = context.node.job_update.borrow().job;
        out::ensure_replaceable(config, job).map_err(|error| context.fail(Outcome::Refused(error.to_string())))?;
    }
    Ok(())
}
