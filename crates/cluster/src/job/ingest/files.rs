//! Reads the files that have been assigned to this member, alone or with its team, and saves their batches.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_assembly::TailCache;
use thresh_exchange::{Interrupted, Result, Scheduler};
use thresh_reads::{Batch, InputError, OpenInputs, Scratch, Stamper, Summary};
use thresh_rules::library::GivenAs;
use thresh_slices::AccessPoints;

use super::assign::ReadTask;
use super::batch_writer::BatchWriter;
use super::inventory::BatchInventory;
use super::read_failures::ReadFailures;
use super::rereading::Rereading;
use super::unfinished::Unfinished;
use super::whole::{WholeReader, estimate_batches};
use crate::config::Config;
use crate::control::progress::Reporter;
use crate::job::context::Member;
use crate::platform::Observer;
use crate::source::{BatchId, BatchVersion, Declared, Source, SourceId, SourceKind};
use crate::store::Store;
use crate::store::placement::Placement;

/// The sources, and the means of saving their batches. A source is given by its index.
pub(super) struct FileReader<'a> {
    pub member: &'a Member,
    pub config: &'a Config,
    pub reporter: &'a Reporter,
    pub observer: &'a dyn Observer,
    pub scheduler: &'a dyn Scheduler,
    pub whole: WholeReader<'a>,
    pub sources: &'a [Source],
    pub inventories: &'a [BatchInventory],
    /// This member's inputs, as it saw them when the inventories were taken, by their names.
    pub files: BTreeMap<&'a str, &'a Declared>,
    pub stamper: Stamper,
    pub tails: &'a TailCache,
    pub read_failures: &'a ReadFailures,
    pub rereading: Rereading<'a>,
    pub writer: BatchWriter<'a>,
    /// Where the further replicas go of what it reads alone.
    pub placement: Arc<Placement>,
    /// The same of what it reads with others.
    pub placement_for_slices: Arc<Placement>,
    pub own_batches: OwnBatches,
}

impl FileReader<'_> {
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
        let (team, config) = (&*self.member.team, self.config);
        let task = |&(index, ref readers): &(usize, Vec<usize>)| thresh_slices::Task {
            id: self.sources[index].id,
            files: self.sources[index].declared.files(),
            batch_bytes: self.sources[index].declared.batch_size,
            readers: readers.clone(),
            missing: self.inventories[index].range_to_read(self.sources[index].is_compressed()),
        };
        let tasks: Vec<_> = sliced.iter().map(task).collect();
        let sliced: &[usize] = &sliced.iter().map(|&(index, _)| index).collect::<Vec<_>>();
        let own_share = |&index: &usize| {
            let missing = estimate_batches(&self.sources[index], team.size())
                .saturating_sub(self.inventories[index].held_count());
            Ok(missing as usize / team.size())
        };
        let own_shares = team.map(sliced.iter().collect(), own_share)?;
        self.reporter.expect(own_shares.iter().sum());

        let (memory, node) = (config.workload(0).slicing_bytes(config.memory), SliceNode { reader: self, sliced });
        let mut unsliceable = BTreeSet::new();
        for ((&index, own_share), outcome) in
            sliced.iter().zip(own_shares).zip(thresh_slices::read(team, &tasks, memory, access_points, &node)?)
        {
            let source = &self.sources[index];
            match outcome {
                thresh_slices::Outcome::Saved => {}
                thresh_slices::Outcome::NeedsOneReader { is_unexpected } => {
                    if is_unexpected && team.rank() == 0 {
                        tracing::info!(
                            "the nodes cannot share {source}; one node reads it from its start, which is slower"
                        );
                    }
                    // Its one reader will expect these batches again.
                    self.reporter.withdraw(own_share);
                    unsliceable.insert(source.id);
                }
                thresh_slices::Outcome::Refused(error) => return Err(self.interrupt(index, error, 0..0)),
            }
        }
        Ok(unsliceable)
    }

    /// Runs this member's own tasks, until it `is_relieved` of the rest.
    pub fn read_alone(&self, tasks: &[ReadTask], is_relieved: &AtomicBool) -> Result<()> {
        let (team, sources) = (&*self.member.team, self.sources);
        let (mut batches, mut wholes, inputs) = (Vec::new(), Vec::new(), OpenInputs::for_threads(team.threads()));
        for &task in tasks {
            match task {
                ReadTask::Whole { source } => wholes.push(source),
                ReadTask::Batch { source, ordinal } => batches.push((source, ordinal)),
            }
        }

        let inflating = self.config.workload(0).inflating_threads(self.config.memory);
        let threads = inflating.div_ceil(wholes.len().max(1)).max(1);
        let report = |time| self.reporter.note_time_to_read_again(time);
        let processor_time = || self.scheduler.processor_time();
        let unfinished = Unfinished::new(&processor_time, &report);
        team.map(wholes, |source| {
            let stop = |error| self.interrupt(source, error, 0..u64::MAX);
            if is_relieved.load(Relaxed) {
                return Ok(());
            }
            let begun = unfinished.begin(source);
            self.whole.read(&sources[source], threads, stop, |ordinal, batch| {
                if is_relieved.load(Relaxed) {
                    return Ok(ControlFlow::Break(()));
                }
                self.ensure_unmodified(source)?;
                if !self.inventories[source].holds(ordinal) {
                    return begun
                        .saving(|| self.save(&self.placement, source, ordinal, batch))
                        .map(ControlFlow::Continue);
                }
                // Reaching the first missing batch may take minutes. A member that showed no progress for so long
                // would be taken for stuck, and dropped from the team.
                self.reporter.advance();
                self.rereading.ensure_same(&sources[source], ordinal, &batch).map(ControlFlow::Continue)
            })
        })?;
        self.reporter.expect(batches.len());
        let read_batch = |scratch: &mut Scratch, index: usize| {
            if is_relieved.load(Relaxed) {
                return Ok(());
            }
            let (source, ordinal) = batches[index];
            let size = sources[source].declared.batch_size;
            let stop = |error| self.interrupt(source, error, ordinal * size..(ordinal + 1) * size);
            let input = inputs.get(&sources[source].declared.name).map_err(|it| self.interrupt(source, it, 0..0))?;
            // A file that has been cut short since the inventory may not have this batch.
            self.ensure_unmodified(source)?;
            let batch = input.read_batch(ordinal, size, scratch).map_err(stop)?;
            self.ensure_unmodified(source)?;
            self.save(&self.placement, source, ordinal, batch)
        };
        team.for_each(batches.len(), Scratch::default, read_batch).map(drop)
    }

    /// Waits until the second replicas of all batches that this member has saved have arrived.
    pub fn finish(&self) -> Result<()> {
        self.writer.finish()
    }

    fn save(&self, placement: &Arc<Placement>, source: usize, ordinal: u64, batch: Batch) -> Result<()> {
        let stamp = self.inventories[source].stamp_to_read().expect("a file that is being read has readers");
        let origin = stamp.as_origin(self.inventories[source].has_alignments);
        let (id, given_as) =
            (BatchId { source: self.sources[source].id, ordinal }, self.sources[source].declared.pairing.given_as);
        self.own_batches.add(self.writer.save(placement, id, origin, batch.clone())?, given_as);
        self.observer.note_batch(batch.bytes().len());
        if self.config.spec.options.trim {
            self.tails.prepare(&batch, given_as, self.config.memory);
        }
        Ok(())
    }

    /// Says why this member stops, after an error in a source. A read that has failed was among these `bytes`.
    fn interrupt(&self, source: usize, error: InputError, bytes: Range<u64>) -> Interrupted {
        if !error.is_bad_content() {
            self.read_failures.find(&error.file, bytes, || self.whole.note_progress());
        }
        // A file that is being replaced may look damaged for a moment.
        self.ensure_unmodified(source).err().unwrap_or_else(|| self.whole.end_job_or_epoch(error))
    }

    /// Fails if a source's files have been modified since the inventory was taken, because what has just been read may
    /// then be from another version. The next epoch reads the files through to find out whether they really differ.
    fn ensure_unmodified(&self, source: usize) -> Result<()> {
        let source = &self.sources[source];
        match self.files.get(source.declared.name.as_str()).map(|file| &file.kind) {
            Some(SourceKind::File(facts)) if !facts.are_current(&source.declared.files(), self.stamper) => {
                let failure = |path: &&str| (self.stamper)(path.as_ref()).err().filter(thresh_reads::url::is_passing);
                Err(Interrupted::Local(match source.declared.files().files().find_map(failure) {
                    Some(error) => format!("{source} cannot be read: {error}"),
                    None => format!("{source} was modified or moved while it was being read"),
                }))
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
        !self.reader.member.suppliers().contains(&rank)
    }

    fn ensure_unmodified(&self, lane: usize) -> Result<()> {
        self.reader.ensure_unmodified(self.sliced[lane])
    }

    fn interrupt(&self, lane: usize, error: InputError, bytes: Range<u64>) -> Interrupted {
        self.reader.interrupt(self.sliced[lane], error, bytes)
    }

    fn note_progress(&self) {
        self.reader.whole.note_progress();
    }

    fn ensure_same(&self, lane: usize, ordinal: u64, batch: &Batch) -> Result<()> {
        self.reader.rereading.ensure_same(&self.reader.sources[self.sliced[lane]], ordinal, batch)
    }

    fn save(&self, lane: usize, ordinal: u64, batch: Batch) -> Result<()> {
        self.reader.save(&self.reader.placement_for_slices, self.sliced[lane], ordinal, batch)
    }
}

/// The batches that a member has saved in one reading, in that order.
#[derive(Default)]
pub(super) struct OwnBatches(pub Mutex<Vec<(BatchVersion, GivenAs)>>);

impl OwnBatches {
    pub fn add(&self, version: BatchVersion, given_as: GivenAs) {
        self.0.lock().push((version, given_as));
    }

    /// Their number, and their totals.
    pub fn totals(&self, store: &Store) -> (usize, Summary) {
        let (mut total, versions) = (Summary::default(), self.0.lock().clone());
        versions.iter().filter_map(|it| store.summary(it.0)).for_each(|it| total.merge(&it));
        (versions.len(), total)
    }
}
