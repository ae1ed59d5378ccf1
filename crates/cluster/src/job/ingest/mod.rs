//! Gets every batch of every source onto two members.
//!
//! The team takes a census, reads what is missing and can be read, waits for what only clients or lost nodes can
//! bring, and repeats until nothing is missing.
//!
//! A batch from a client is synced before it is acknowledged. One from a file can be made again, so the job goes on
//! while it is being synced, and only publishing waits for that.

mod census;
mod files;
mod trust;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_reads::Summary;
use thresh_table::Origin;

use self::census::Census;
use crate::job::context::EpochContext;
use crate::job::copies::Copies;
use crate::job::roll::{self, Roll};
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{JobUpdate, Phase, State};
use crate::source::{BatchId, Declared, FileFacts, Source, SourceId, SourceKind, hash_of};
use crate::store::Held;
use crate::store::desk::Desk;

/// How often a paused team looks again.
const RETRY: Duration = Duration::from_millis(500);
const MOST_SHORTFALLS_NAMED: usize = 8;

/// The complete input of a round, as one member sees it.
pub(super) struct Reads {
    /// A digest of all of it. Whatever is computed from it is tagged with this.
    pub manifest: u64,
    /// Of the reads alone.
    pub summary: Summary,
    /// How many batches there are in all.
    pub batches: usize,
    /// This member's share, each with its number among all.
    pub to_scan: Vec<(usize, BatchId)>,
    /// Batches of other members' shares that it holds too: the scanner's rank, the number, and the batch.
    pub to_assist: Vec<(usize, usize, BatchId)>,
    /// The source whose batches are not reads, but the contigs of the round before.
    pub carried: Option<SourceId>,
}

impl Reads {
    pub fn origin(&self, id: BatchId) -> Origin {
        if self.carried == Some(id.source) { Origin::Carried } else { Origin::Reads }
    }
}

/// Files whose time of modification is new, each with the digest of the saved batches that it has turned out to match.
pub(super) type Unchanged = BTreeSet<(SourceId, Duration, u64)>;

/// The whole team must call this. It returns once every source is complete, however long that takes.
pub(super) fn ingest(context: &EpochContext, unchanged: &mut Unchanged) -> Result<Reads> {
    context.enter(0, Phase::Ingest);
    let (mut files, mut desk, mut is_checked) = (context.config().inputs.clone(), None, false);
    loop {
        let sources = context.node.sources();
        let (holdings, censuses) = take_census(context, &sources, &mut files)?;
        let is_complete = censuses.iter().all(Census::is_complete);
        // A roll call is needed before anything is added to what is held, and again once nothing is missing.
        if is_complete || !is_checked {
            let mut roll = call_roll(context, &sources, &censuses, &holdings)?;
            if desk.is_none() {
                desk = Some(open_desk(context, &sources, &censuses, &mut roll)?);
            }
            context.reporter.set_state(State::Working);
            Copies::restore(context, &roll.to_copy)?;
            if roll.totals.has_forgotten {
                // The census counted copies that have since been dropped.
                continue;
            }
            check_contents(context, &sources, &censuses, &roll, unchanged)?;
            is_checked = true;
            if is_complete {
                return seal(context, &holdings, roll);
            }
        }
        let tasks = census::assign_tasks(&sources, &censuses, context.team.size());
        if tasks.iter().any(|tasks| !tasks.is_empty()) {
            context.reporter.set_state(State::Working);
            files::read(context, &sources, &files, &censuses, &tasks[context.team.rank()])?;
        } else {
            await_rest(context, &sources, &censuses, desk.as_ref().and_then(|desk| desk.hindrance.clone()))?;
        }
        context.barrier()?;
    }
}

/// Looks at this node's `files` again. Gives the copies that it holds, and the team's census of each source.
fn take_census(context: &EpochContext, sources: &[Source], files: &mut [Declared]) -> Result<(Vec<Held>, Vec<Census>)> {
    let job = context.node.job_update.borrow().job;
    let mut seen = BTreeMap::new();
    for file in files.iter_mut().filter(|file| file.kind != SourceKind::Stream) {
        let earlier = if let SourceKind::File(facts) = file.kind { Some(facts) } else { None };
        let facts = FileFacts::of(Path::new(&file.name), file.batch_size, earlier).ok();
        file.kind = facts.map_or(SourceKind::AbsentFile, SourceKind::File);
        seen.extend(file.id(job).zip(facts.map(|facts| facts.modified)));
    }
    let holdings: Vec<_> = sources.iter().map(|source| context.node.store.holdings(source.id)).collect();
    let census = |(source, held): (&Source, &Vec<Held>)| {
        Census::of(source, held, context.team.rank(), seen.get(&source.id).copied())
    };
    let own: Vec<_> = sources.iter().zip(&holdings).map(census).collect();
    let all = context.team.all_reduce(own, |a, b| a.into_iter().zip(b).map(|(a, b)| a.merge(b)).collect())?;
    Ok((holdings.concat(), all))
}

/// A new job that has only files holds nothing yet, and skips the exchanges.
fn call_roll(context: &EpochContext, sources: &[Source], censuses: &[Census], holdings: &[Held]) -> Result<Roll> {
    if !sources.iter().any(Source::is_stream) && censuses.iter().all(Census::is_blank) {
        return Ok(Roll::default());
    }
    let pledges: Vec<_> = sources.iter().flat_map(|source| context.node.store.pledges(source.id)).collect();
    roll::call(context, holdings, &pledges)
}

/// Lets clients hand in batches, and has the team earn the trust that it needs to acknowledge them.
fn open_desk(context: &EpochContext, sources: &[Source], censuses: &[Census], roll: &mut Roll) -> Result<Arc<Desk>> {
    let streams = || sources.iter().zip(censuses).filter(|(source, _)| source.is_stream());
    let held = |source: &Source| roll.totals.checksums.get(&source.id).copied().unwrap_or_default();
    let hindrance = if context.lacks_second_host() {
        Some("no second host is left to hold copies of a stream's batches: start a node on one".to_owned())
    } else if streams().all(|(source, census)| census.closed == Some(held(source))) {
        // A team that holds all that the streams were closed with has nothing to learn from others.
        None
    } else {
        trust::hindrance(context)?
    };
    let desk = Arc::new(Desk {
        store: context.node.store.clone(),
        copier: context.copier.clone(),
        interrupter: context.team.interrupter(),
        hindrance,
        lengths: roll.totals.lengths(),
        register: Mutex::new(std::mem::take(&mut roll.register)),
    });
    context.node.desk.send_replace(Some(desk.clone()));
    if desk.hindrance.is_none() && streams().next().is_some() {
        trust::earn(context, std::mem::take(&mut roll.to_witness))?;
    }
    Ok(desk)
}

/// With nothing left to read, either pauses for what is lost or waits for clients to close their streams.
fn await_rest(
    context: &EpochContext,
    sources: &[Source],
    censuses: &[Census],
    hindrance: Option<String>,
) -> Result<()> {
    let mut shortfalls: Vec<String> =
        censuses.iter().zip(sources).filter_map(|(census, source)| census.shortfall(source)).collect();
    if shortfalls.len() > MOST_SHORTFALLS_NAMED {
        let more = shortfalls.drain(MOST_SHORTFALLS_NAMED..).count();
        shortfalls.push(format!("and so for {more} more sources"));
    }
    let needs_client = sources.iter().zip(censuses).any(|(source, census)| source.is_stream() && !census.is_complete());
    shortfalls.extend(hindrance.filter(|_| needs_client));
    if !shortfalls.is_empty() {
        context.reporter.set_state(State::Paused(shortfalls.join("; ")));
        return context.sleep(RETRY);
    }
    context.reporter.set_state(State::AwaitingStreams);
    let mut job_update = context.node.job_update.clone();
    let are_closed = |latest: &JobUpdate| !latest.sources.iter().flat_map(|all| all.iter()).any(Source::is_open);
    context.team.wait(async { drop(job_update.wait_for(are_closed).await) })
}

/// Checks what is held against what each stream was closed with, and against each file that may have changed. The
/// latter comes before any more of the file is read, or the saved batches would be a mix of two versions.
fn check_contents(
    context: &EpochContext,
    sources: &[Source],
    censuses: &[Census],
    roll: &Roll,
    unchanged: &mut Unchanged,
) -> Result<()> {
    for (source, census) in sources.iter().zip(censuses) {
        let held = roll.totals.checksums.get(&source.id).copied().unwrap_or_default();
        if census.is_complete() && census.closed.is_some_and(|closed| closed != held) {
            let complaint = format!("the batches saved of {source} are not those that it was closed with");
            return Err(context.fail(Outcome::Failed(format!("{complaint}; start afresh with --force"))));
        }
        let seen_here_first = census.new_times.iter().filter(|&(_, &rank)| rank == context.team.rank());
        for (&modified, _) in seen_here_first.filter(|_| !census.is_blank()) {
            let finding = (source.id, modified, held.digest);
            if !unchanged.contains(&finding) && files::checksum_of(context, source, census)? != held {
                let complaint = format!("{source} has changed since this job began");
                return Err(
                    context.fail(Outcome::Failed(format!("{complaint}; restore it, or start afresh with --force")))
                );
            }
            unchanged.insert(finding);
        }
    }
    if censuses.iter().any(|census| !census.new_times.is_empty()) { context.barrier() } else { Ok(()) }
}

/// Numbers the batches of the complete input, adds up their totals, and starts to sync them.
fn seal(context: &EpochContext, holdings: &[Held], roll: Roll) -> Result<Reads> {
    let mut summary = Summary::default();
    let scanned = holdings.iter().filter(|held| roll.to_scan.binary_search(&held.stamp.id).is_ok());
    scanned.for_each(|held| summary.merge(&held.summary));
    let summary = context.team.all_reduce(summary, |mut all, more| {
        all.merge(&more);
        all
    })?;

    let (store, reporter) = (context.node.store.clone(), context.reporter.clone());
    // A failure is met again by the sync that publishing waits for.
    context.team.spawn(async move { drop(store.sync().await.inspect(|()| reporter.all_saved())) });

    let (mut first_numbers, mut batches) = (BTreeMap::new(), 0);
    for (&source, checksum) in &roll.totals.checksums {
        first_numbers.insert(source, batches);
        batches += checksum.batches as usize;
    }
    let number = |id: BatchId| first_numbers[&id.source] + id.ordinal as usize;
    let to_scan = roll.to_scan.into_iter().map(|id| (number(id), id)).collect();
    let to_assist = roll.to_assist.into_iter().map(|(id, scanner)| (scanner, number(id), id)).collect();
    Ok(Reads { manifest: hash_of(&roll.totals.checksums), summary, batches, to_scan, to_assist, carried: None })
}
