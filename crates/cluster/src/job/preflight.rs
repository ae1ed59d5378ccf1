//! The checks that have to wait until a node has joined its job, but should come before any work.

use std::collections::BTreeMap;

use thresh_exchange::{Result, Team};

use crate::config::{Config, host_part};
use crate::control::progress::Reporter;
use crate::job::context::{JobUpdates, Member};
use crate::platform::Network;
use crate::protocol::job_state::Outcome;
use crate::source::Source;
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

/// Hosts are told apart by their names. If all nodes give the same name though they are on several machines, both copies
/// of a batch could be on one of those. That ends a job with streams, which cannot be read again.
pub(super) fn check_host_names(
    member: &Member,
    config: &Config,
    network: &dyn Network,
    updates: &JobUpdates,
    reporter: &Reporter,
) -> Result<()> {
    let (peers, name) = (&config.spec.peers, &config.location.host);
    let mut others: BTreeMap<&str, &String> = peers.iter().map(|peer| (host_part(peer), peer)).collect();
    others.remove(host_part(&peers[config.node]));
    let Some(other) = others.values().find(|peer| !member.view.spans_hosts && !network.may_be_local(peer)) else {
        return Ok(());
    };
    let complaint = format!(
        "the machines at {} and {other} are both called `{name}`, so the two copies of a batch may be on one of them; give \
         each machine its own --host",
        peers[config.node]
    );
    if updates.sources().iter().any(Source::is_stream) {
        return Err(reporter.fail(Outcome::Refused(complaint)));
    }
    if member.rank() == 0 {
        tracing::warn!("{complaint}");
    }
    Ok(())
}
