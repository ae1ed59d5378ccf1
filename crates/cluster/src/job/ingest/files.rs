//! Reads a member's share of the files into saved batches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Input, InputError, Scratch};

use super::inventory::{BatchInventory, ReadTask};
use crate::job::batch_writer::BatchWriter;
use crate::job::context::EpochContext;
use crate::protocol::job_state::Outcome;
use crate::source::{BatchId, Declared, Source, SourceChecksum, SourceKind};

/// Sampling a file with this much text takes under a hundredth of the time of reading it.
const SAMPLED_FROM_BYTES: u64 = 1 << 30;

/// Runs this member's tasks, and waits for their second copies. `files` are as it saw them for the inventory.
pub(super) fn read(
    context: &EpochContext,
    sources: &[Source],
    files: &[Declared],
    inventories: &[BatchInventory],
    tasks: &[ReadTask],
) -> Result<()> {
    let stop = |error: InputError| ReadError::from(error).interrupt(context);
    let (mut batches, mut wholes, mut inputs) = (Vec::new(), Vec::new(), BTreeMap::new());
    for &task in tasks {
        match task {
            ReadTask::Whole { source } => wholes.push(source),
            ReadTask::Batch { source, ordinal } => {
                batches.push((source, ordinal));
                if let Entry::Vacant(unopened) = inputs.entry(source) {
                    unopened.insert(Input::open(&sources[source].declared.name).map_err(stop)?);
                }
            }
        }
    }
    let copies = BatchWriter::new(context);
    let save = |source: usize, ordinal, batch| {
        ensure_unmodified(&sources[source], files)?;
        copies.save(BatchId { source: sources[source].id, ordinal }, batch)
    };

    let inflating = context.config().workload(0).inflating_threads(context.config().memory);
    let threads = inflating.div_ceil(wholes.len().max(1)).max(1);
    context.team.map(wholes, |source| {
        let save_if_missing = |ordinal, batch| {
            if !inventories[source].holds(ordinal) {
                return save(source, ordinal, batch);
            }
            // It may take minutes to get to the first missing batch, and a member that shows no progress is left out.
            context.reporter.advance();
            Ok(())
        };
        read_whole(context, &sources[source], threads, save_if_missing)
    })?;
    context.reporter.expect(batches.len());
    context.team.for_each(batches.len(), Scratch::default, |scratch, index| {
        let (source, ordinal) = batches[index];
        let batch = inputs[&source].read_batch(ordinal, sources[source].declared.batch_size, scratch);
        save(source, ordinal, batch.map_err(stop)?)
    })?;
    copies.finish()
}

/// A batch that may be of another version of the file must not be saved. The next inventory finds out whether it was.
fn ensure_unmodified(source: &Source, files: &[Declared]) -> Result<()> {
    let name = &source.declared.name;
    match files.iter().find(|file| file.name == *name).map(|file| &file.kind) {
        Some(SourceKind::File(facts)) if facts.are_outdated(&source.declared.files()) => {
            Err(Interrupted::Local(format!("{source} was modified while it was being read")))
        }
        _ => Ok(()),
    }
}

/// Gives `take` every batch of a file, from its start.
fn read_whole(
    context: &EpochContext,
    source: &Source,
    threads: usize,
    take: impl Fn(u64, Batch) -> Result<()> + Sync,
) -> Result<()> {
    context.reporter.expect(likely_batches(source) as usize);
    let take = |ordinal, batch| context.team.check().and_then(|()| take(ordinal, batch)).map_err(ReadError::Team);
    let on_rereading = || {
        context.reporter.expect(1);
        context.reporter.advance();
    };
    let read = source.declared.files().for_each_batch(source.declared.batch_size, threads, on_rereading, take);
    read.map(drop).map_err(|stop| stop.interrupt(context))
}

/// For the progress bar alone. Only a file that takes long to read is worth sampling for a better guess.
fn likely_batches(source: &Source) -> u64 {
    let mut text_bytes =
        source.facts().map_or(0, |facts| facts.likely_text_bytes) / source.declared.files().files().count() as u64;
    if text_bytes >= SAMPLED_FROM_BYTES
        && let Ok(input) = Input::open(&source.declared.name)
    {
        text_bytes = input.estimated_text_bytes();
    }
    text_bytes.div_ceil(source.declared.batch_size)
}

/// Why reading stopped.
#[derive(Debug, thiserror::Error)]
enum ReadError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Team(Interrupted),
}

impl ReadError {
    fn interrupt(self, context: &EpochContext) -> Interrupted {
        match self {
            ReadError::Input(error) if error.is_bad_content() => {
                // After `BadInput` the job's state is removed, and acknowledged reads would go with it.
                let has_streams = context.node.sources().iter().any(Source::is_stream);
                let outcome = if has_streams { Outcome::Failed } else { Outcome::BadInput };
                context.fail(outcome(error.to_string()))
            }
            ReadError::Input(error) => Interrupted::Local(error.to_string()),
            ReadError::Team(cause) => cause,
        }
    }
}

/// Reads the file as it is now, and gives the checksum of those of its batches that the team holds. If the team holds
/// all, that includes any further ones, which show that it has grown.
pub(super) fn checksum_of(
    context: &EpochContext,
    source: &Source,
    inventory: &BatchInventory,
) -> Result<SourceChecksum> {
    let checksum = Mutex::new(SourceChecksum::default());
    read_whole(context, source, context.team.threads(), |ordinal, batch| {
        if inventory.holds(ordinal) || inventory.is_complete() {
            checksum.lock().add(ordinal, batch.digest());
        }
        context.reporter.advance();
        Ok(())
    })?;
    Ok(checksum.into_inner())
}
