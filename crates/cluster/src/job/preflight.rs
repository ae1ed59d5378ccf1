//! The checks that have to wait until a node has joined its job, but should come before any work.

use thresh_exchange::{Result, Team};

use crate::config::Config;
use crate::control::progress::Reporter;
use crate::job::context::JobUpdates;
use crate::protocol::job_state::Outcome;
use crate::{duplicates, out};

/// Ends the job if a file would count twice, or if OUT holds an assembly that it may not replace.
pub(super) fn check(team: &Team, config: &Config, updates: &JobUpdates, reporter: &Reporter) -> Result<()> {
    let sources = updates.sources();
    let warnings = duplicates::check(sources.iter().map(|source| &source.declared));
    let warnings = warnings.map_err(|reason| reporter.fail(updates.outcome_of_bad_input(reason)))?;
    if team.rank() == 0 {
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    }
    if config.spec.serve {
        let job = updates.key();
        out::ensure_replaceable(config, job).map_err(|error| reporter.fail(Outcome::Refused(error.to_string())))?;
    }
    Ok(())
}
