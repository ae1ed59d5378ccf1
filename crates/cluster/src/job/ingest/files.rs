//! Reads a member's share of the files into saved batches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::Path;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Input, InputError, Scratch};

use super::census::{Census, Errand};
use crate::job::copies::Copies;
use crate::job::crew::Crew;
use crate::memory::Workload;
use crate::protocol::ledger::Outcome;
use crate::source::{BatchId, Declared, Extent, Source, Supply};

/// `files` are as this member saw them for the census.
pub(super) fn read(
    crew: &Crew,
    sources: &[Source],
    files: &[Declared],
    censuses: &[Census],
    errands: &[Errand],
) -> Result<()> {
    let halt = |error: InputError| Halt::from(error).interrupt(crew);
    let (mut batches, mut wholes, mut inputs) = (Vec::new(), Vec::new(), BTreeMap::new());
    for &errand in errands {
        match errand {
            Errand::Whole { source } => wholes.push(source),
            Errand::Batch { source, ordinal } => {
                batches.push((source, ordinal));
                if let Entry::Vacant(unopened) = inputs.entry(source) {
                    unopened.insert(Input::open(&sources[source].declared.name).map_err(halt)?);
                }
            }
        }
    }
    let copies = Copies::new(crew);
    let save = |source: usize, ordinal, batch| {
        ensure_unmodified(&sources[source], files)?;
        copies.save(BatchId { source: sources[source].id, ordinal }, batch)
    };

    let inflating = Workload::of(crew.config(), 0).inflating_threads(crew.config().memory);
    let threads = inflating.div_ceil(wholes.len().max(1)).max(1);
    crew.team.map(wholes, |source| {
        let save_if_missing = |ordinal, batch| {
            if !censuses[source].holds(ordinal) {
                return save(source, ordinal, batch);
            }
            // It may take minutes to get to the first missing batch, and a member that shows no progress is left out.
            crew.reporter.advance();
            Ok(())
        };
        read_whole(crew, &sources[source], threads, save_if_missing)
    })?;
    crew.reporter.expect(batches.len());
    crew.team.for_each(batches.len(), Scratch::default, |scratch, index| {
        let (source, ordinal) = batches[index];
        let batch = inputs[&source].read_batch(ordinal, sources[source].declared.batch_size, scratch);
        save(source, ordinal, batch.map_err(halt)?)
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
            Halt::Input(error) if error.is_bad_content() => {
                // Bad input has the job's state discarded, which must not befall reads that were acknowledged.
                let has_streams = crew.station.sources().iter().any(Source::is_stream);
                let outcome = if has_streams { Outcome::Failed } else { Outcome::BadInput };
                crew.fail(outcome(error.to_string()))
            }
            Halt::Input(error) => Interrupted::Local(error.to_string()),
            Halt::Team(cause) => cause,
        }
    }
}

/// Of those batches of the file, as it is now, that the team holds.
pub(super) fn extent_of(crew: &Crew, source: &Source, census: &Census) -> Result<Extent> {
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
