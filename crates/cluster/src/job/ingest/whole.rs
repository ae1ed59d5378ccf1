//! Reads a source from its start to its end on one member, and shows progress meanwhile.

use std::ops::ControlFlow;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Result, Team};
use thresh_reads::{Batch, Input, InputError, Reading, Stream};

use super::inventory::BatchInventory;
use crate::control::progress::Reporter;
use crate::job::context::JobUpdates;
use crate::source::{Source, SourceChecksum};

/// From this much text on, sampling a file to estimate its size takes under a hundredth of the time of reading it.
const SAMPLED_FROM_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy)]
pub(super) struct WholeReader<'a> {
    pub team: &'a Team,
    pub reporter: &'a Reporter,
    pub updates: &'a JobUpdates,
}

impl WholeReader<'_> {
    /// Reads a source from its start, and calls `take` with every batch until that has enough, or `stop` with what is wrong.
    pub fn read(
        &self,
        source: &Source,
        threads: usize,
        stop: impl FnOnce(InputError) -> Interrupted,
        take: impl Fn(u64, Batch) -> Result<ControlFlow<()>> + Sync,
    ) -> Result<()> {
        self.reporter.expect(estimate_batches(source, 1) as usize);
        let take = |ordinal, batch| match self.team.check().and_then(|()| take(ordinal, batch)) {
            Ok(ControlFlow::Continue(())) => Ok(()),
            Ok(ControlFlow::Break(())) => Err(ReadError::Enough),
            Err(cause) => Err(ReadError::Team(cause)),
        };
        let called_off = OnceLock::new();
        let on_rereading = || {
            self.note_progress();
            self.team.check().map_err(|cause| called_off.set(cause)).is_ok()
        };
        let threads = self.team.foreign_threads(threads);
        let read = source.declared.files().for_each_batch(source.declared.batch_size, threads, on_rereading, take);
        match read {
            Ok(_) | Err(ReadError::Enough) => Ok(()),
            Err(ReadError::Input(error)) => Err(called_off.into_inner().unwrap_or_else(|| stop(error))),
            Err(ReadError::Team(cause)) => Err(cause),
        }
    }

    /// Reads a source's files as they are now, and returns the checksum of those batches that the team holds. If the team
    /// holds all, any further batches are included, so that a file that has grown gets another checksum.
    /// `on_failure` is told if this host fails to read them.
    pub fn checksum_of(
        &self,
        source: &Source,
        inventory: &BatchInventory,
        on_failure: impl Fn(&InputError),
    ) -> Result<SourceChecksum> {
        let (checksum, is_complete) = (Mutex::new(SourceChecksum::default()), inventory.is_complete());
        let stop = |error: InputError| {
            if !error.is_bad_content() {
                on_failure(&error);
            }
            self.end_job_or_epoch(error)
        };
        self.read(source, self.team.threads(), stop, |ordinal, batch| {
            self.reporter.advance();
            let mut checksum = checksum.lock();
            if inventory.holds(ordinal) || is_complete {
                checksum.add(ordinal, batch.digest());
            }
            let has_enough = !is_complete && checksum.batches == inventory.held_count();
            Ok(if has_enough { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        Ok(checksum.into_inner())
    }

    /// The same by the rules of the first release, which read only text.
    pub fn first_checksum_of(&self, source: &Source, inventory: &BatchInventory) -> Result<SourceChecksum> {
        let (checksum, batch_size) = (Mutex::new(SourceChecksum::default()), source.declared.batch_size);
        let add = |ordinal, batch: Batch| {
            self.note_progress();
            if inventory.holds(ordinal) || inventory.is_complete() {
                checksum.lock().add(ordinal, batch.digest());
            }
            self.team.check().map_err(ReadError::Team)
        };
        let files = source.declared.files();
        let streams = files.open(batch_size, Duration::MAX).map_err(|error| self.end_job_or_epoch(error))?;
        match streams.map(|it| Stream { reading: Reading::First, ..it }).cut(batch_size, self.team.threads(), add) {
            Ok(_) | Err(ReadError::Enough) => Ok(checksum.into_inner()),
            Err(ReadError::Input(error)) => Err(self.end_job_or_epoch(error)),
            Err(ReadError::Team(cause)) => Err(cause),
        }
    }

    /// A member may read for long without saving anything, and must show progress all the same.
    pub fn note_progress(&self) {
        self.reporter.expect(1);
        self.reporter.advance();
    }

    /// Ends the job if the input is at fault. Any other failure only ends the epoch, since another node may succeed.
    pub fn end_job_or_epoch(&self, error: InputError) -> Interrupted {
        if !error.is_bad_content() {
            return Interrupted::Local(error.to_string());
        }
        self.reporter.note_damage(true);
        self.reporter.fail(self.updates.outcome_of_bad_input(error.to_string()))
    }
}

/// Improves on [`guess_batches`] for a large file, by measuring how well its start is compressed. So many members
/// do that.
pub(super) fn estimate_batches(source: &Source, members: usize) -> u64 {
    let (guess, batch_size) = (guess_batches(source), source.declared.batch_size);
    let sampled =
        (guess * batch_size >= SAMPLED_FROM_BYTES * members as u64).then(|| Input::open(&source.declared.name).ok());
    sampled
        .flatten()
        .map_or(guess, |input| input.estimated_text_bytes().div_ceil(source.declared.files().batch_span(batch_size)))
}

/// Guesses a source's number of batches from the size of its files. Only the progress bar uses this.
fn guess_batches(source: &Source) -> u64 {
    source.facts().map_or(0, |facts| facts.likely_text_bytes).div_ceil(source.declared.batch_size)
}

/// Why reading stopped.
#[derive(Debug, thiserror::Error)]
enum ReadError {
    #[error(transparent)]
    Input(#[from] InputError),
    #[error(transparent)]
    Team(Interrupted),
    #[error("no more batches are needed")]
    Enough,
}
