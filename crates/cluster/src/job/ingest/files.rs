//! Reads the files that have been assigned to this member, alone or with its team, and saves their batches.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use thresh_assembly::TailCache;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Input, InputError, Scratch};
use thresh_slices::AccessPoints;

use super::assign::ReadTask;
use super::inventory::BatchInventory;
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
    writer: BatchWriter<'a>,
}

impl<'a> FileReader<'a> {
    pub fn new(
        context: &'a EpochContext,
        sources: &'a [Source],
        inventories: &'a [BatchInventory],
        files: &'a [Declared],
        tails: &'a TailCache,
    ) -> Self {
        Self { context, sources, inventories, files, tails, writer: BatchWriter::new(context) }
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
                thresh_slices::Outcome::Refused(error) => return Err(ReadError::from(error).interrupt(context)),
            }
        }
        Ok(unsliceable)
    }

    /// Runs this member's own tasks.
    pub fn read_alone(&self, tasks: &[ReadTask]) -> Result<()> {
        let (context, sources) = (self.context, self.sources);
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
        let save =
            |source, ordinal, batch| self.ensure_unmodified(source).and_then(|()| self.save(source, ordinal, batch));

        let inflating = context.config().workload(0).inflating_threads(context.config().memory);
        let threads = inflating.div_ceil(wholes.len().max(1)).max(1);
        context.team.map(wholes, |source| {
            read_whole(context, &sources[source], threads, |ordinal, batch| {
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
            let batch = inputs[&source].read_batch(ordinal, sources[source].declared.batch_size, scratch);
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

    /// A member may read for long without saving anything, and must show progress all the same.
    fn note_progress(&self) {
        self.reader.context.reporter.expect(1);
        self.reader.context.reporter.advance();
    }

    fn save(&self, lane: usize, ordinal: u64, batch: Batch) -> Result<()> {
        self.reader.save(self.sliced[lane], ordinal, batch)
    }
}

/// Reads a source from its start, and calls `take` with every batch.
fn read_whole(
    context: &EpochContext,
    source: &Source,
    threads: usize,
    take: impl Fn(u64, Batch) -> Result<()> + Sync,
) -> Result<()> {
    context.reporter.expect(estimate_batches(source) as usize);
    let take = |ordinal, batch| context.team.check().and_then(|()| take(ordinal, batch)).map_err(ReadError::Team);
    let on_rereading = || {
        context.reporter.expect(1);
        context.reporter.advance();
    };
    let read = source.declared.files().for_each_batch(source.declared.batch_size, threads, on_rereading, take);
    read.map(drop).map_err(|error| error.interrupt(context))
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

impl ReadError {
    /// Ends the job if the input is at fault. Any other failure only ends the epoch, since another node may succeed.
    fn interrupt(self, context: &EpochContext) -> Interrupted {
        match self {
            ReadError::Input(error) if error.is_bad_content() => {
                // `BadInput` has the job's state removed, which must not happen to a stream's acknowledged reads.
                let has_streams = context.node.sources().iter().any(Source::is_stream);
                let outcome = if has_streams { Outcome::Refused } else { Outcome::BadInput };
                context.fail(outcome(error.to_string()))
            }
            ReadError::Input(error) => Interrupted::Local(error.to_string()),
            ReadError::Team(cause) => cause,
        }
    }
}

/// Reads a source's files as they are now, and returns the checksum of those batches that the team holds. If the team
/// holds all, any further batches are included, so that a file that has grown gets another checksum.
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
