//! The checks that have to wait until a node has joined its job, but should come before any work.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use thresh_assembly::{Workload, mebibytes};
use thresh_exchange::{Result, Team};
use thresh_pool::Reservation;
use thresh_reads::{Stamp, Stamper};
use thresh_rules::library::GivenAs;

use crate::config::Config;
use crate::control::progress::Reporter;
use crate::job::context::{JobUpdates, Member};
use crate::job::ingest::Reads;
use crate::platform::Network;
use crate::protocol::job_state::Outcome;
use crate::source::{Declared, Source};
use crate::spec::host_part;
use crate::task::Task;
use crate::{duplicates, out};

/// Ends the job if a file would count twice, or if OUT holds an assembly that it may not replace.
pub(super) fn check(team: &Team, config: &Config, updates: &JobUpdates, reporter: &Reporter) -> Result<()> {
    let sources = updates.sources();
    // A node that names no reads may join any job of its name, and success would delete the reads that this one has saved.
    // But the other hosts of `thresh scaffold` may name Hi-C.
    let may_have_hic = config.spec.own_inputs && matches!(config.spec.task, Task::Scaffold(_));
    let is_meant = |declared: &Declared| may_have_hic && declared.pairing.given_as == GivenAs::HiC;
    if !config.spec.task.has_reads() && !sources.iter().all(|source| is_meant(&source.declared)) {
        let complaint = "an unfinished job of this name has reads; give this one another --job-name";
        return Err(reporter.fail(Outcome::Refused(complaint.to_owned())));
    }
    let warnings = duplicates::check(sources.iter().map(|source| &source.declared));
    let warnings = warnings.map_err(|reason| reporter.fail(updates.outcome_of_bad_input(reason)))?;
    if team.rank() == 0 {
        warnings.iter().for_each(|warning| tracing::warn!("{warning}"));
    }
    if config.spec.serve || config.published.is_some() {
        let job = updates.key();
        out::ensure_replaceable(config, job).map_err(|error| reporter.fail(Outcome::Refused(error.to_string())))?;
    }
    Ok(())
}

/// Ends the job if `--force` would have one node replace a file that another reads. Each has held its own inputs against its
/// own OUT already. Files are known by their stamps, since hosts may reach one by different paths.
pub(super) fn protect_inputs(
    team: &Team,
    (config, stamper): (&Config, Stamper),
    updates: &JobUpdates,
    reporter: &Reporter,
) -> Result<()> {
    if !config.spec.own_inputs || !updates.arguments().outs.values().any(|it| it.force) {
        return Ok(());
    }
    let own = config.forfeited.and_then(|_| thresh_files::out::replaceable(&config.out).ok()).unwrap_or_default();
    // A simulation gives all files the default stamp.
    let own =
        BTreeSet::from_iter(own.iter().filter_map(|path| stamper(path).ok()).filter(|&it| it != Stamp::default()));
    let (replaced, sources) = (team.all_reduce(own, |a, b| &a | &b)?, updates.sources());
    // The node that has named a source may be away.
    let of_any_node = sources.iter().filter(|it| it.facts().is_some_and(|it| replaced.contains(&it.stamp)));
    let of_this_node = config.inputs.iter().flat_map(|it| it.paths().into_files()).map(Path::new);
    let genomes = Vec::from_iter(config.spec.task.genomes().iter().flat_map(|it| thresh_files::parts::files_of(it)));
    let of_this_node = of_this_node.chain(config.cram_reference.as_deref()).chain(genomes.iter().map(Path::new));
    let is_replaced = |path: &&Path| !replaced.is_empty() && stamper(path).is_ok_and(|it| replaced.contains(&it));
    match of_any_node.map(|it| Path::new(&it.declared.name)).chain(of_this_node.filter(is_replaced)).next() {
        Some(input) => Err(reporter.fail(Outcome::Refused(thresh_files::out::would_replace(input)))),
        None => Ok(()),
    }
}

/// Sets aside in the pool what the job needs beyond the inputs of this node's own command, and ends the job if there is no room
/// for that. It is called once the sources are known, and again once the `reads` are.
pub(super) fn set_aside_memory(
    team: &Team,
    config: &Config,
    updates: &JobUpdates,
    reporter: &Reporter,
    reads: Option<&Reads>,
) -> Result<Reservation> {
    let (foreseen, sources) = (config.workload(0), updates.sources());
    let mut actual = config.workload_of(sources.iter().map(|source| &source.declared), 0);
    actual.batch_bytes = actual.batch_bytes.max(reads.map_or(0, |reads| reads.largest_batch));
    let bytes = foreseen.unforeseen(&actual);
    let minimum = foreseen.minimum_to_set_aside(bytes);
    if bytes > 0 && config.memory < minimum {
        return Err(reporter.fail(Outcome::Refused(format!(
            "node {} needs at least {} of memory for the job's {} inputs and their batches of up to {}, and has {}; raise \
             --memory, or lower --threads",
            config.node,
            mebibytes(minimum),
            sources.len(),
            mebibytes(actual.batch_bytes),
            mebibytes(config.memory),
        ))));
    }
    // The lists of the batches are in memory by now, and those of streams were held to this limit as they grew.
    let actual = Workload { batches: reads.map_or(actual.batches, |reads| reads.batches as u64), ..actual };
    Ok(team.pool().reserve(foreseen.unforeseen(&actual).min(team.pool().limit() / 2) as usize)?)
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
    let Some(other) = others.values().find(|peer| !member.view.spans_hosts() && !network.may_be_local(peer)) else {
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
