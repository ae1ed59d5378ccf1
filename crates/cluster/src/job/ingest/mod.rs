//! Gets every batch of every source onto two members.
//!
//! The team takes an inventory of the batches that it holds, reads those that are missing and can be read, and waits for
//! those that only clients or lost nodes can bring. It repeats that until nothing is missing.
//!
//! A batch from a client is synced before it is acknowledged. A batch from a file can be made again, so the job goes on
//! while it is being synced, and only publishing waits for the sync.

mod assign;
mod files;
mod inventory;
mod read_failures;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_assembly::{MateLibrary, TailCache};
use thresh_exchange::{Result, Team};
use thresh_reads::Summary;
use thresh_slices::AccessPoints;

use self::assign::{Assignment, Members};
use self::files::FileReader;
use self::inventory::BatchInventory;
use self::read_failures::ReadFailures;
use crate::config::Location;
use crate::job::batch_writer::BatchWriter;
use crate::job::context::EpochContext;
use crate::job::reconcile::{self, Reconciled};
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{JobUpdate, Phase, State};
use crate::source::{BatchId, Declared, FileFacts, Source, SourceId, SourceKind, hash_of};
use crate::store::submit::SubmitHandler;
use crate::store::{Replica, Store};

/// How often a paused team looks again.
const RETRY: Duration = Duration::from_millis(500);
const MOST_SHORTFALLS_NAMED: usize = 8;

/// The complete reads of the job, as one member sees it.
pub(super) struct Reads {
    /// A digest of all of it. Whatever is computed from it is tagged with this.
    pub manifest: u64,
    /// The totals of all batches.
    pub summary: Summary,
    /// How many batches there are in all.
    pub batches: usize,
    /// The sources, in the order of their batches.
    pub lanes: Vec<thresh_assembly::Lane>,
    /// The sources that are libraries of mate pairs.
    pub mate_libraries: Vec<MateLibrary>,
    /// The number of pairs in those.
    pub mate_pairs: u64,
    /// This member's share, each with its number among all.
    pub to_scan: Vec<(usize, BatchId)>,
    /// Batches of other members' shares that it holds too: the scanner's rank, the number, and the batch.
    pub to_assist: Vec<(usize, usize, BatchId)>,
}

/// Files that were touched during the job, read again, and found unchanged. Each comes with its new time of modification
/// and the digest of the saved batches that it matched, so that a later epoch need not read it once more.
type Unchanged = BTreeSet<(SourceId, Duration, u64)>;

/// What a node remembers of the files from one epoch to the next, so that it need not read them again.
#[derive(Default)]
pub(super) struct FileCache {
    unchanged: Unchanged,
    access_points: AccessPoints,
    read_failures: ReadFailures,
}

/// Returns once every source is complete, however long that takes. The whole team must call this.
pub(super) fn ingest(context: &EpochContext, cache: &mut FileCache, tails: &TailCache) -> Result<Reads> {
    context.enter(0, Phase::INGEST);
    let (mut files, mut is_accepting, mut is_checked) = (context.config().inputs.clone(), false, false);
    let own = (context.team.threads(), cache.read_failures.places());
    let (threads, failed_places) = context.team.all_reduce(own, |a, b| (a.0.min(b.0), &a.1 | &b.1))?;
    cache.read_failures.extend(failed_places);
    let members = Members { count: context.team.size(), threads, suppliers: context.suppliers() };
    let (team, store, job) = (&*context.team, &*context.node.store, context.node.job_update.borrow().job);
    let mut unsliceable = BTreeSet::new();
    loop {
        let sources = context.node.sources();
        let (replicas, inventories) = take_inventory(team, store, job, &sources, &mut files, &cache.read_failures)?;
        if share_digests(team, store, &sources, &inventories)? {
            continue;
        }
        let is_complete = inventories.iter().all(BatchInventory::is_complete);
        let mut ambiguity = None;
        // Replicas are reconciled before anything is added to them, and again once nothing is missing.
        if is_complete || !is_checked {
            let (locations, suppliers) = (&context.locations, &members.suppliers);
            let mut reconciled =
                reconcile_sources(team, store, locations, suppliers, &sources, &inventories, &replicas)?;
            if !std::mem::replace(&mut is_accepting, true) {
                accept_submissions(context, &mut reconciled);
            }
            ambiguity = find_ambiguous_stream(&sources, &inventories, &reconciled);
            if ambiguity.is_none() {
                context.reporter.set_state(State::Working);
            }
            BatchWriter::restore(context, &reconciled.to_replicate)?;
            if reconciled.totals.has_forgotten {
                // The inventory counted replicas that have since been dropped.
                continue;
            }
            check_touched_files(context, &sources, &inventories, &reconciled, &mut cache.unchanged)?;
            is_checked = true;
            if is_complete && ambiguity.is_none() {
                return number_batches(context, &replicas, reconciled);
            }
        }
        let assignment = Assignment::new(&sources, &inventories, &unsliceable, &members);
        if !assignment.is_empty() {
            context.reporter.set_state(State::Working);
            let reader = FileReader::new(context, &sources, &inventories, &files, tails, &cache.read_failures);
            unsliceable.extend(reader.read_together(&assignment.sliced, &mut cache.access_points)?);
            reader.read_alone(&assignment.tasks[context.team.rank()])?;
            reader.finish()?;
        } else {
            await_rest(context, &sources, &inventories, ambiguity)?;
        }
        context.barrier()?;
    }
}

/// Looks at this node's `files` again. Returns the replicas that it holds, and the team's inventory of each source.
fn take_inventory(
    team: &Team,
    store: &Store,
    job: u64,
    sources: &[Source],
    files: &mut [Declared],
    read_failures: &ReadFailures,
) -> Result<(Vec<Replica>, Vec<BatchInventory>)> {
    let mut seen = BTreeMap::new();
    for file in files.iter_mut().filter(|file| file.kind != SourceKind::Stream) {
        let earlier = if let SourceKind::File(facts) = file.kind { Some(facts) } else { None };
        let facts = FileFacts::of(&file.files(), file.batch_size, earlier).ok();
        file.kind = facts.map_or(SourceKind::AbsentFile, SourceKind::File);
        seen.extend(file.id(job).zip(facts.map(|facts| facts.modified)));
    }
    store.retry_unreadable();
    let (mut replicas, mut own) = (Vec::new(), Vec::new());
    for source in sources {
        let has_digests = store.select_versions(source).is_some();
        let held = store.replicas(source.id);
        let seen_time = seen.get(&source.id).copied();
        let read_error = seen_time.and_then(|_| read_failures.try_again(&source.declared.files()).err());
        let seen_time = seen_time.filter(|_| read_error.is_none());
        let mut inventory = BatchInventory::of(source, &held, has_digests, team.rank(), seen_time);
        inventory.read_error = read_error.map(|error| error.to_string());
        own.push(inventory);
        replicas.extend(held);
    }
    let all = team.all_reduce(own, |a, b| a.into_iter().zip(b).map(|(a, b)| a.merge(b)).collect())?;
    Ok((replicas, all))
}

/// Passes the list with which a stream was closed to the members that were not there to get it from the client.
/// Returns whether there were any, in which case the inventory may have counted versions that are not on the list.
fn share_digests(team: &Team, store: &Store, sources: &[Source], inventories: &[BatchInventory]) -> Result<bool> {
    for (stream, _) in sources.iter().zip(inventories).filter(|(_, inventory)| inventory.must_share_digests()) {
        let digests = team.all_reduce(store.select_versions(stream), Option::or)?;
        store.put_digests(stream.id, digests.expect("the inventory has shown that a member has them"))?;
    }
    Ok(inventories.iter().any(BatchInventory::must_share_digests))
}

/// A new job that has only files holds nothing yet, and skips the exchanges.
fn reconcile_sources(
    team: &Team,
    store: &Store,
    locations: &[Location],
    suppliers: &[usize],
    sources: &[Source],
    inventories: &[BatchInventory],
    replicas: &[Replica],
) -> Result<Reconciled> {
    if !sources.iter().any(Source::is_stream) && inventories.iter().all(BatchInventory::is_blank) {
        return Ok(Reconciled::default());
    }
    reconcile::reconcile_replicas(team, store, locations, suppliers, sources, replicas)
}

/// Starts to take batches from clients.
fn accept_submissions(context: &EpochContext, reconciled: &mut Reconciled) {
    let reporter = context.reporter.clone();
    context.node.submit_handler.send_replace(Some(Arc::new(SubmitHandler {
        store: context.node.store.clone(),
        replicator: context.replicator.clone(),
        interrupter: context.team.interrupter(),
        on_saved: Box::new(move || reporter.count_submitted_batch()),
        hindrance: hindrance_to_streams(context),
        absent: context.view.absent.len(),
        lengths: reconciled.totals.lengths.clone(),
        versions: Mutex::new(std::mem::take(&mut reconciled.versions)),
    })));
}

/// Says why this team cannot acknowledge a client's batches, if it cannot.
fn hindrance_to_streams(context: &EpochContext) -> Option<String> {
    let reason = "no second host is left to hold copies of a stream's batches: start a node on one";
    context.lacks_second_host().then(|| reason.to_owned())
}

/// Says so if a closed stream has a batch under every name, and yet they are not the ones that it was closed with. That
/// happens only if other reads were sent, and no member has the list of digests that would tell the versions apart.
fn find_ambiguous_stream(
    sources: &[Source],
    inventories: &[BatchInventory],
    reconciled: &Reconciled,
) -> Option<String> {
    let held = |source: &Source| reconciled.totals.checksums.get(&source.id).copied().unwrap_or_default();
    let (stream, _) = sources.iter().zip(inventories).find(|(source, inventory)| {
        inventory.is_complete() && inventory.closed.is_some_and(|closed| closed != held(source))
    })?;
    Some(format!(
        "the batches saved of {stream} are not just those that it was closed with: bring back the nodes that are \
         missing, or submit the stream again"
    ))
}

/// With nothing left to read, either pauses for what is lost or waits for clients to close their streams.
fn await_rest(
    context: &EpochContext,
    sources: &[Source],
    inventories: &[BatchInventory],
    ambiguity: Option<String>,
) -> Result<()> {
    let mut shortfalls: Vec<String> =
        inventories.iter().zip(sources).filter_map(|(inventory, source)| inventory.shortfall(source)).collect();
    if shortfalls.len() > MOST_SHORTFALLS_NAMED {
        let more = shortfalls.drain(MOST_SHORTFALLS_NAMED..).count();
        shortfalls.push(format!("and so for {more} more sources"));
    }
    let needs_client =
        sources.iter().zip(inventories).any(|(source, inventory)| source.is_stream() && !inventory.is_complete());
    shortfalls.extend(hindrance_to_streams(context).filter(|_| needs_client).into_iter().chain(ambiguity));
    if !shortfalls.is_empty() {
        context.reporter.set_state(State::Paused(shortfalls.join("; ")));
        return context.sleep(RETRY);
    }
    context.reporter.set_state(State::AwaitingStreams);
    let mut job_update = context.node.job_update.clone();
    let are_closed = |latest: &JobUpdate| !latest.sources.iter().flat_map(|all| all.iter()).any(Source::is_open);
    context.team.wait(async { drop(job_update.wait_for(are_closed).await) })
}

/// Fails the job if a file whose time of modification is new no longer gives the batches that were saved from it. This
/// comes before any more of the file is read, or the saved batches would be a mix of two versions.
fn check_touched_files(
    context: &EpochContext,
    sources: &[Source],
    inventories: &[BatchInventory],
    reconciled: &Reconciled,
    unchanged: &mut Unchanged,
) -> Result<()> {
    for (source, inventory) in sources.iter().zip(inventories) {
        let held = reconciled.totals.checksums.get(&source.id).copied().unwrap_or_default();
        let seen_here_first = inventory.new_times.iter().filter(|&(_, &rank)| rank == context.team.rank());
        for (&modified, _) in seen_here_first.filter(|_| !inventory.is_blank()) {
            let finding = (source.id, modified, held.digest);
            if !unchanged.contains(&finding) && files::checksum_of(context, source, inventory)? != held {
                // For a file that merely looks touched, --force does not give up streamed reads.
                let means =
                    if sources.iter().any(Source::is_stream) { "by removing the state" } else { "with --force" };
                let complaint =
                    format!("{source} has changed since this job began; restore it, or start afresh {means}");
                return Err(context.fail(Outcome::Refused(complaint)));
            }
            unchanged.insert(finding);
        }
    }
    if inventories.iter().any(|inventory| !inventory.new_times.is_empty()) { context.barrier() } else { Ok(()) }
}

/// Numbers the batches of the complete input, adds up their totals, and starts to sync them.
fn number_batches(context: &EpochContext, replicas: &[Replica], reconciled: Reconciled) -> Result<Reads> {
    let sources = context.node.sources();
    let libraries = || sources.iter().filter(|source| source.declared.pairing.has_mate_pairs());
    let (library_ids, mut summary, mut mate_pairs) =
        (BTreeSet::from_iter(libraries().map(|it| it.id)), Summary::default(), 0);
    let scanned = replicas.iter().filter(|held| reconciled.to_scan.binary_search(&held.version.id).is_ok());
    for held in scanned {
        summary.merge(&held.summary);
        mate_pairs += if library_ids.contains(&held.version.id.source) { held.summary.pairs } else { 0 };
    }
    let (summary, mate_pairs) = context.team.all_reduce((summary, mate_pairs), |mut all, more| {
        all.0.merge(&more.0);
        (all.0, all.1 + more.1)
    })?;

    let (store, reporter) = (context.node.store.clone(), context.reporter.clone());
    // A failure is met again by the sync that publishing waits for.
    context.team.spawn(async move { drop(store.sync().await.inspect(|()| reporter.all_saved())) });

    let (mut first_numbers, mut batches) = (BTreeMap::new(), 0);
    for (&source, checksum) in &reconciled.totals.checksums {
        first_numbers.insert(source, batches);
        batches += checksum.batches as usize;
    }
    let names: BTreeMap<_, _> = context.node.sources().iter().map(|source| (source.id, source.to_string())).collect();
    let lane = |(source, &first_batch)| thresh_assembly::Lane {
        name: names.get(source).cloned().unwrap_or_default(),
        first_batch,
    };
    let lanes = first_numbers.iter().map(lane).collect();
    let library = |source: &Source| {
        let (&first, checksum) = first_numbers.get(&source.id).zip(reconciled.totals.checksums.get(&source.id))?;
        Some(MateLibrary {
            name: source.declared.files().to_string(),
            batches: first..first + checksum.batches as usize,
        })
    };
    let mate_libraries = libraries().filter_map(library).collect();
    let number = |id: BatchId| first_numbers[&id.source] + id.ordinal as usize;
    let to_scan = reconciled.to_scan.into_iter().map(|id| (number(id), id)).collect();
    let to_assist = reconciled.to_assist.into_iter().map(|(id, scanner)| (scanner, number(id), id)).collect();
    let manifest = hash_of(&(&reconciled.totals.checksums, library_ids));
    Ok(Reads { manifest, summary, batches, lanes, mate_libraries, mate_pairs, to_scan, to_assist })
}
