//! Reads the files that have been assigned to this member, alone or with its team, and saves their batches.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use parking_lot::Mutex;
use thresh_assembly::TailCache;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Input, InputError, Scratch};
use thresh_slices::AccessPoints;

use super::assign::ReadTask;
use super::inventory::BatchInventory;
use super::read_failures::ReadFailures;
use crate::job::batch_writer::BatchWriter;
use crate::job::context::EpochContext;
use crate::protocol::job_state::Outcome;
use crate::source::{BatchId, Declared, Source, SourceChecksum, SourceId, SourceKind};

/// From this much text on, sampling a file to estimate its size takes under a hundredth of the time of reading it.
const SAMPLED_FROM_BYTES: u64 = 1 << 30;

/// The sources, and the means of saving their batches. A source is given by its index.
pub(super) struct FileReader<'a> {
    context: &'a EpochContext,
    sources: &'a [Source],
    inventories: &'a [BatchInventory],
    /// This member's inputs, as it saw them when the inventories were taken.
    files: &'a [Declared],
    tails: &'a TailCache,
    read_failures: &'a ReadFailures,
    writer: BatchWriter<'a>,
}

impl<'a> FileReader<'a> {
    pub fn new(
        context: &'a EpochContext,
        sources: &'a [Source],
        inventories: &'a [BatchInventory],
        files: &'a [Declared],
        tails: &'a TailCache,
        read_failures: &'a ReadFailures,
    ) -> Self {
        Self { context, sources, inventories, files, tails, read_failures, writer: BatchWriter::new(context) }
    }

    /// Reads some sources in slices, each with its readers. The whole team must call this. Returns those that one
    /// member must read instead.
    pub fn read_together(
        &self,
        sliced: &[(usize, Vec<usize>)],
        access_points: &mut AccessPoints,
    ) -> Result<BTreeSet<SourceId>> {
        if sliced.is_empty() {
            return Ok(BTreeSet::new());
        }
        let (context, config) = (self.context, self.context.config());
        let task = |&(index, ref readers): &(usize, Vec<usize>)| thresh_slices::Task {
            id: self.sources[index].id,
            files: self.sources[index].declared.files(),
            batch_bytes: self.sources[index].declared.batch_size,
            readers: readers.clone(),
            missing: self.inventories[index].missing_range(),
        };
        let tasks: Vec<_> = sliced.iter().map(task).collect();
        let sliced: &[usize] = &sliced.iter().map(|&(index, _)| index).collect::<Vec<_>>();
        let own_share = |&index: &usize| {
            let missing = estimate_batches(&self.sources[index]).saturating_sub(self.inventories[index].held_count());
            Ok(missing as usize / context.team.size())
        };
        let own_shares = context.team.map(sliced.iter().collect(), own_share)?;
        context.reporter.expect(own_shares.iter().sum());

        let (memory, node) = (config.workload(0).ingest_bytes(config.memory), SliceNode { reader: self, sliced });
        let mut unsliceable = BTreeSet::new();
        for ((&index, own_share), outcome) in
            sliced.iter().zip(own_shares).zip(thresh_slices::read(&context.team, &tasks, memory, access_points, &node)?)
        {
            let source = &self.sources[index];
            match outcome {
                thresh_slices::Outcome::Saved => {}
                thresh_slices::Outcome::NeedsOneReader { is_unexpected } => {
                    if is_unexpected && context.team.rank() == 0 {
                        tracing::warn!(
                            "{source} is damaged, unusually compressed or has very long records, so the nodes cannot \
                             share it; one node reads it from its start, which is slower"
                        );
                    }
                    // Its one reader will expect these batches again.
                    context.reporter.withdraw(own_share);
                    unsliceable.insert(source.id);
                }
                thresh_slices::Outcome::Refused(error) => return Err(self.interrupt(index, error, 0..0)),
            }
        }
        Ok(unsliceable)
    }

    /// Runs this member's own tasks.
    pub fn read_alone(&self, tasks: &[ReadTask]) -> Result<()> {
        let (context, sources) = (self.context, self.sources);
        let (mut batches, mut wholes, mut inputs) = (Vec::new(), Vec::new(), BTreeMap::new());
        for &task in tasks {
            match task {
                ReadTask::Whole { source } => wholes.push(source),
                ReadTask::Batch { source, ordinal } => {
                    batches.push((source, ordinal));
                    if let Entry::Vacant(unopened) = inputs.entry(source) {
                        let input = Input::open(&sources[source].declared.name);
                        unopened.insert(input.map_err(|error| self.interrupt(source, error, 0..0))?);
                    }
                }
            }
        }
        let save =
            |source, ordinal, batch| self.ensure_unmodified(source).and_then(|()| self.save(source, ordinal, batch));

        let inflating = context.config().workload(0).inflating_threads(context.config().memory);
        let threads = inflating.div_ceil(wholes.len().max(1)).max(1);
        context.team.map(wholes, |source| {
            let stop = |error| self.interrupt(source, error, 0..u64::MAX);
            read_whole(context, &sources[source], threads, stop, |ordinal, batch| {
                if !self.inventories[source].holds(ordinal) {
                    return save(source, ordinal, batch);
                }
                // Reaching the first missing batch may take minutes. A member that showed no progress for so long
                // would be taken for stuck, and dropped from the team.
                context.reporter.advance();
                Ok(())
            })
        })?;
        context.reporter.expect(batches.len());
        let read_batch = |scratch: &mut Scratch, index: usize| {
            let (source, ordinal) = batches[index];
            let size = sources[source].declared.batch_size;
            let stop = |error| self.interrupt(source, error, ordinal * size..(ordinal + 1) * size);
            let batch = inputs[&source].read_batch(ordinal, size, scratch);
            save(source, ordinal, batch.map_err(stop)?)
        };
        context.team.for_each(batches.len(), Scratch::default, read_batch).map(drop)
    }

    /// Waits until the second replicas of all batches that this member has saved have arrived.
    pub fn finish(self) -> Result<()> {
        self.writer.finish()
    }

    fn save(&self, source: usize, ordinal: u64, batch: Batch) -> Result<()> {
        self.writer.save(BatchId { source: self.sources[source].id, ordinal }, batch.clone())?;
        let (node, config) = (&self.context.node, self.context.config());
        node.observer.note_batch(batch.bytes().len());
        if config.spec.options.trim {
            self.tails.prepare(&batch, self.sources[source].declared.pairing.has_mate_pairs(), config.memory);
        }
        Ok(())
    }

    /// Says why this member stops, after an error in a source. If a read has failed, it was among these `bytes` of its file.
    fn interrupt(&self, source: usize, error: InputError, bytes: Range<u64>) -> Interrupted {
        if !error.is_bad_content() {
            self.read_failures.find(&error.file, bytes, || note_progress(self.context));
        }
        // A file that is being replaced may look damaged for a moment.
        self.ensure_unmodified(source).err().unwrap_or_else(|| end_job_or_epoch(self.context, error))
    }

    /// Fails if a source's files have been modified since the inventory was taken, because what has just been read may
    /// then be from another version. The next epoch reads the files through to find out whether they really differ.
    fn ensure_unmodified(&self, source: usize) -> Result<()> {
        let source = &self.sources[source];
        match self.files.iter().find(|file| file.name == source.declared.name).map(|file| &file.kind) {
            Some(SourceKind::File(facts)) if facts.are_outdated(&source.declared.files()) => {
                Err(Interrupted::Local(format!("{source} was modified while it was being read")))
            }
            _ => Ok(()),
        }
    }
}

/// This member as the reading in slices sees it. `sliced` has the source of each lane.
struct SliceNode<'a> {
    reader: &'a FileReader<'a>,
    sliced: &'a [usize],
}

impl thresh_slices::Node for SliceNode<'_> {
    fn is_missing(&self, lane: usize, ordinal: u64) -> bool {
        !self.reader.inventories[self.sliced[lane]].holds(ordinal)
    }

    fn should_save(&self, rank: usize) -> bool {
        !self.reader.context.suppliers().contains(&rank)
    }

    fn ensure_unmodified(&self, lane: usize) -> Result<()> {
        self.reader.ensure_unmodified(self.sliced[lane])
    }

    fn interrupt(&self, lane: usize, error: InputError, bytes: Range<u64>) -> Interrupted {
        self.reader.interrupt(self.sliced[lane], error, bytes)
    }

    fn note_progress(&self) {
        note_progress(self.reader.context);
    }

    fn save(&self, lane: usize, ordinal: u64, batch: Batch) -> Result<()> {
        self.reader.save(self.sliced[lane], ordinal, batch)
    }
}

/// A member may read for long without saving anything, and must show progress all the same.
fn note_progress(context: &EpochContext) {
    context.reporter.expect(1);
    context.reporter.advance();
}

/// Reads a source from its start, and calls `take` with every batch, or `stop` with what is wrong.
fn read_whole(
    context: &EpochContext,
    source: &Source,
    threads: usize,
    stop: impl FnOnce(InputError) -> Interrupted,
    take: impl Fn(u64, Batch) -> Result<()> + Sync,
) -> Result<()> {
    context.reporter.expect(estimate_batches(source) as usize);
    let take = |ordinal, batch| context.team.check().and_then(|()| take(ordinal, batch)).map_err(ReadError::Team);
    let on_rereading = || note_progress(context);
    let read = source.declared.files().for_each_batch(source.declared.batch_size, threads, on_rereading, take);
    read.map(drop).map_err(|error| match error {
        ReadError::Input(error) => stop(error),
        ReadError::Team(cause) => cause,
    })
}

/// Guesses a source's number of batches from the size of its files. Only the progress bar uses this.
fn guess_batches(source: &Source) -> u64 {
    source.facts().map_or(0, |facts| facts.likely_text_bytes).div_ceil(source.declared.batch_size)
}

/// Improves on [`guess_batches`] for a large file, by measuring how well its start is compressed.
fn estimate_batches(source: &Source) -> u64 {
    let (guess, batch_size) = (guess_batches(source), source.declared.batch_size);
    let sampled = (guess * batch_size >= SAMPLED_FROM_BYTES).then(|| Input::open(&source.declared.name).ok());
    sampled
        .flatten()
        .map_or(guess, |input| input.estimated_text_bytes().div_ceil(source.declared.files().batch_span(batch_size)))
}

/// Why reading stopped.
#[derive(Debug, thiserror::Error)]
enum ReadError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Team(Interrupted),
}

/// Ends the job if the input is at fault. Any other failure only ends the epoch, since another node may succeed.
fn end_job_or_epoch(context: &EpochContext, error: InputError) -> Interrupted {
    if !error.is_bad_content() {
        return Interrupted::Local(error.to_string());
    }
    // `BadInput` has the job's state removed, which must not happen to a stream's acknowledged reads.
    let has_streams = context.node.sources().iter().any(Source::is_stream);
    let outcome = if has_streams { Outcome::Refused } else { Outcome::BadInput };
    context.fail(outcome(error.to_string()))
}

/// Reads a source's files as they are now, and returns the checksum of those batches that the team holds. If the team
/// holds all, any further batches are included, so that a file that has grown gets another checksum.
pub(super) fn checksum_of(
    context: &EpochContext,
    source: &Source,
    inventory: &BatchInventory,
) -> Result<SourceChecksum> {
    let checksum = Mutex::new(SourceChecksum::default());
    let stop = |error| end_job_or_epoch(context, error);
    read_whole(context, source, context.team.threads(), stop, |ordinal, batch| {
        if inventory.holds(ordinal) || inventory.is_complete() {
            checksum.lock().add(ordinal, batch.digest());
        }
        context.reporter.advance();
        Ok(())
    })?;
    Ok(checksum.into_inner())
}
