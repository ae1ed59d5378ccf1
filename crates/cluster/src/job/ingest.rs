//! Gets every batch of every source onto two members.
//!
//! The team takes a census, reads what is missing and can be read, waits for what only clients or lost nodes can
//! bring, and repeats until nothing is missing.
//!
//! A batch from a client is synced before it is acknowledged. One from a file can be made again, so the job goes on
//! while it is being synced, and only publishing waits for that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Input, InputError, Scratch, Summary};

use super::census::{self, Census, Errand};
use super::copies::Copies;
use super::crew::Crew;
use super::roll::{self, Roll};
use crate::memory::Workload;
use crate::protocol::ledger::Outcome;
use crate::protocol::messages::{Bulletin, Phase, State};
use crate::source::{BatchId, Declared, Extent, FileFacts, Source, SourceId, Supply, hash_of};
use crate::store::Held;
use crate::store::desk::Desk;

/// How often a paused team looks again.
const RETRY: Duration = Duration::from_millis(500);
const MOST_WANTS_NAMED: usize = 8;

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

/// Files whose time of modification is new, each with the digest of the saved batches that it has turned out to match.
pub(super) type Unchanged = BTreeSet<(SourceId, Duration, u64)>;

pub(super) fn ingest(crew: &Crew, unchanged: &mut Unchanged) -> Result<Reads> {
    crew.enter(0, Phase::Ingest);
    let (mut files, mut is_desk_open) = (crew.config().inputs.clone(), false);
    loop {
        let sources = crew.station.sources();
        let (holdings, censuses) = take_census(crew, &sources, &mut files)?;
        let is_complete = censuses.iter().all(Census::is_complete);
        if is_complete || !is_desk_open {
            let mut roll =
                if censuses.iter().all(Census::is_blank) { Roll::default() } else { roll::call(crew, &holdings)? };
            if !std::mem::replace(&mut is_desk_open, true) {
                open_desk(crew, std::mem::take(&mut roll.register));
            }
            crew.reporter.set_state(State::Working);
            Copies::restore(crew, &roll.to_copy)?;
            check_contents(crew, &sources, &censuses, &roll, unchanged)?;
            if is_complete {
                return seal(crew, &holdings, roll);
            }
        }
        let errands = census::errands(&sources, &censuses, crew.team.size());
        if errands.iter().any(|errands| !errands.is_empty()) {
            crew.reporter.set_state(State::Working);
            read_files(crew, &sources, &files, &censuses, &errands)?;
        } else {
            await_rest(crew, &sources, &censuses)?;
        }
        crew.barrier()?;
    }
}

fn take_census(crew: &Crew, sources: &[Source], files: &mut [Declared]) -> Result<(Vec<Held>, Vec<Census>)> {
    let job = crew.station.bulletin.borrow().job;
    let mut seen = BTreeMap::new();
    for file in files.iter_mut().filter(|file| file.supply != Supply::Stream) {
        let earlier = if let Supply::File(facts) = file.supply { Some(facts) } else { None };
        let facts = FileFacts::of(Path::new(&file.name), file.batch_size, earlier).ok();
        file.supply = facts.map_or(Supply::AbsentFile, Supply::File);
        seen.extend(file.id(job).zip(facts.map(|facts| facts.modified)));
    }
    let holdings: Vec<_> = sources.iter().map(|source| crew.station.store.holdings(source.id)).collect();
    let census = |(source, held): (&Source, &Vec<Held>)| {
        Census::of(source, held, crew.team.rank(), seen.get(&source.id).copied())
    };
    let own: Vec<_> = sources.iter().zip(&holdings).map(census).collect();
    let all = crew.team.all_reduce(own, |a, b| a.into_iter().zip(b).map(|(a, b)| a.merge(b)).collect())?;
    Ok((holdings.concat(), all))
}

fn open_desk(crew: &Crew, register: BTreeMap<BatchId, u64>) {
    crew.station.desk.send_replace(Some(Arc::new(Desk {
        store: crew.station.store.clone(),
        copier: crew.copier.clone(),
        interrupter: crew.team.interrupter(),
        rank: crew.team.rank(),
        size: crew.team.size(),
        lacks_second_host: crew.lacks_second_host(),
        register: Mutex::new(register),
    })));
}

/// `files` are as this member saw them for the census.
fn read_files(
    crew: &Crew,
    sources: &[Source],
    files: &[Declared],
    censuses: &[Census],
    errands: &[Vec<Errand>],
) -> Result<()> {
    let (mut batches, mut wholes, mut inputs) = (Vec::new(), Vec::new(), BTreeMap::new());
    for &errand in &errands[crew.team.rank()] {
        match errand {
            Errand::Whole { source } => wholes.push(source),
            Errand::Batch { source, ordinal } => {
                batches.push((source, ordinal));
                inputs.entry(source).or_insert_with(|| Input::open(&sources[source].declared.name));
            }
        }
    }
    let inputs: Result<BTreeMap<_, _>, _> =
        inputs.into_iter().map(|(source, input)| input.map(|it| (source, it))).collect();
    let inputs = inputs.map_err(|error| Halt::from(error).interrupt(crew))?;
    let copies = Copies::new(crew);
    let save = |source: usize, ordinal, batch| {
        ensure_unmodified(&sources[source], files)?;
        copies.save(BatchId { source: sources[source].id, ordinal }, batch)
    };

    let inflating = Workload::of(crew.config(), 0).inflating_threads(crew.config().memory);
    let threads = inflating.div_ceil(wholes.len().max(1)).max(1);
    crew.team.map(wholes, |source| {
        let is_wanted = |ordinal| !censuses[source].holds(ordinal);
        read_whole(
            crew,
            &sources[source],
            threads,
            |n, batch| if is_wanted(n) { save(source, n, batch) } else { Ok(()) },
        )
    })?;
    crew.reporter.expect(batches.len());
    crew.team.for_each(batches.len(), Scratch::default, |scratch, index| {
        let (source, ordinal) = batches[index];
        let batch = inputs[&source].read_batch(ordinal, sources[source].declared.batch_size, scratch);
        save(source, ordinal, batch.map_err(|error| Halt::from(error).interrupt(crew))?)
    })?;
    copies.finish()
}

/// Keeps what has just been read from being saved if it may be of another version of the file. The next census tells.
fn ensure_unmodified(source: &Source, files: &[Declared]) -> Result<()> {
    let name = &source.declared.name;
    match files.iter().find(|file| file.name == *name).map(|file| &file.supply) {
        Some(Supply::File(facts)) if facts.are_outdated(Path::new(name)) => {
            Err(Interrupted::Local(format!("{source} was modified while it was being read")))
        }
        _ => Ok(()),
    }
}

fn read_whole(
    crew: &Crew,
    source: &Source,
    threads: usize,
    take: impl Fn(u64, Batch) -> Result<()> + Sync,
) -> Result<()> {
    let text_bytes = Input::open(&source.declared.name).map_or(0, |input| input.estimated_text_bytes());
    crew.reporter.expect(text_bytes.div_ceil(source.declared.batch_size) as usize);
    let take = |ordinal, batch| crew.team.check().and_then(|()| take(ordinal, batch)).map_err(Halt::Team);
    let read = thresh_reads::for_each_batch(&source.declared.name, source.declared.batch_size, threads, take);
    read.map(drop).map_err(|halt| halt.interrupt(crew))
}

/// Why reading stopped.
#[derive(Debug, thiserror::Error)]
enum Halt {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Team(Interrupted),
}

impl Halt {
    fn interrupt(self, crew: &Crew) -> Interrupted {
        match self {
            Halt::Input(error) if error.is_bad_content() => crew.fail(Outcome::BadInput(error.to_string())),
            Halt::Input(error) => Interrupted::Local(error.to_string()),
            Halt::Team(cause) => cause,
        }
    }
}

fn await_rest(crew: &Crew, sources: &[Source], censuses: &[Census]) -> Result<()> {
    let mut wants: Vec<String> =
        censuses.iter().zip(sources).filter_map(|(census, source)| census.want(source)).collect();
    if wants.len() > MOST_WANTS_NAMED {
        let more = wants.drain(MOST_WANTS_NAMED..).count();
        wants.push(format!("and so for {more} more sources"));
    }
    if crew.lacks_second_host() && sources.iter().any(|source| source.is_stream() && source.closed.is_none()) {
        wants.push("no second host is left to hold copies of a stream's batches: start a node on one".to_owned());
    }
    if !wants.is_empty() {
        crew.reporter.set_state(State::Paused(wants.join("; ")));
        return crew.sleep(RETRY);
    }
    crew.reporter.set_state(State::AwaitingStreams);
    let mut bulletin = crew.station.bulletin.clone();
    let are_closed =
        |it: &Bulletin| it.sources.iter().flat_map(|all| all.iter()).all(|it| !it.is_stream() || it.closed.is_some());
    crew.team.wait(async { drop(bulletin.wait_for(are_closed).await) })
}

/// Checks what is held against what each stream was closed with, and against each file that may have changed. The
/// latter comes before any more of the file is read, or batches of two versions would be saved, and neither would do.
fn check_contents(
    crew: &Crew,
    sources: &[Source],
    censuses: &[Census],
    roll: &Roll,
    unchanged: &mut Unchanged,
) -> Result<()> {
    for (source, census) in sources.iter().zip(censuses) {
        let held = roll.extents.get(&source.id).copied().unwrap_or_default();
        if census.is_complete() && census.closed.is_some_and(|closed| closed != held) {
            let complaint = format!("the batches saved of {source} are not those that it was closed with");
            return Err(crew.fail(Outcome::Failed(format!("{complaint}; start afresh with --force"))));
        }
        for (&modified, _) in census.doubts.iter().filter(|&(_, &rank)| rank == crew.team.rank() && !census.is_blank())
        {
            let finding = (source.id, modified, held.digest);
            if !unchanged.contains(&finding) && extent_of(crew, source, census)? != held {
                let complaint = format!("{source} has changed since this job began");
                return Err(
                    crew.fail(Outcome::Failed(format!("{complaint}; restore it, or start afresh with --force")))
                );
            }
            unchanged.insert(finding);
        }
    }
    if censuses.iter().any(|census| !census.doubts.is_empty()) { crew.barrier() } else { Ok(()) }
}

/// Of those batches of the file, as it is now, that the team holds.
fn extent_of(crew: &Crew, source: &Source, census: &Census) -> Result<Extent> {
    let extent = Mutex::new(Extent::default());
    read_whole(crew, source, crew.team.threads(), |ordinal, batch| {
        if census.holds(ordinal) || census.is_complete() {
            extent.lock().add(ordinal, batch.digest());
        }
        crew.reporter.advance();
        Ok(())
    })?;
    Ok(extent.into_inner())
}

fn seal(crew: &Crew, holdings: &[Held], roll: Roll) -> Result<Reads> {
    let mut summary = Summary::default();
    let scanned = holdings.iter().filter(|held| roll.to_scan.binary_search(&held.stamp.id).is_ok());
    scanned.for_each(|held| summary.merge(&held.summary));
    let summary = crew.team.all_reduce(summary, |mut all, more| {
        all.merge(&more);
        all
    })?;

    let (store, reporter) = (crew.station.store.clone(), crew.reporter.clone());
    // A failure is met again by the sync that publishing waits for.
    crew.team.spawn(async move { drop(store.sync().await.inspect(|()| reporter.all_saved())) });

    let (mut first_numbers, mut batches) = (BTreeMap::new(), 0);
    for (&source, extent) in &roll.extents {
        first_numbers.insert(source, batches);
        batches += extent.batches as usize;
    }
    let number = |id: BatchId| first_numbers[&id.source] + id.ordinal as usize;
    let to_scan = roll.to_scan.into_iter().map(|id| (number(id), id)).collect();
    let to_assist = roll.to_assist.into_iter().map(|(id, scanner)| (scanner, number(id), id)).collect();
    Ok(Reads { manifest: hash_of(&roll.extents), summary, batches, to_scan, to_assist, carried: None })
}
