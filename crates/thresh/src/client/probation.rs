//! Keeps saved batches from being acknowledged while their reads may yet be refused. An acknowledged batch binds its stream, so that
//! the right reads would then be refused too.
//!
//! - The text of a compressed pipe must have passed its checksum.
//! - Interleaved reads must have shown pairs. Single reads that were given so by mistake are refused only at their end.

use std::collections::{BTreeMap, VecDeque};

use thresh_cluster::SavedBatch;
use thresh_reads::{Batch, Checksums, Lane, Stream};
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::mpsc::error::SendError;

/// `SRR1.1` to `SRR1.4` pass for two pairs.
const TELLING_PAIRS: u64 = 3;

pub struct Probation {
    lacking_pairs: u64,
    checksums: Lane<Checksums>,
    /// Batches that are not known to be sound, each with the checksums that it has to pass.
    unchecked: VecDeque<(u64, Lane<u64>)>,
    /// The batches below this ordinal are sound.
    sound: u64,
    waiting: BTreeMap<u64, SavedBatch>,
    most_waiting: u64,
    /// Where batches go to be acknowledged, until too many have been waiting.
    due: Option<UnboundedSender<SavedBatch>>,
}

impl Probation {
    pub fn of(reads: &Lane<Stream>, most_waiting: u64, due: UnboundedSender<SavedBatch>) -> Self {
        Self {
            lacking_pairs: if matches!(reads, Lane::Interleaved(_)) { TELLING_PAIRS } else { 0 },
            checksums: reads.as_ref().map(|it| it.checksums.clone()),
            unchecked: VecDeque::new(),
            sound: 0,
            waiting: BTreeMap::new(),
            most_waiting,
            due: Some(due),
        }
    }

    /// Looks at a batch that has just been made, and gives whether the reads have shown the pairs that they need. The last
    /// comes only if they have passed all checks.
    pub fn admit(&mut self, ordinal: u64, batch: &Batch) -> bool {
        if batch.is_last() {
            (self.lacking_pairs, self.sound) = (0, u64::MAX);
        } else if batch.is_paired() {
            self.lacking_pairs = self.lacking_pairs.saturating_sub(batch.read_count() / 2);
        }
        self.unchecked.push_back((ordinal, self.checksums.as_ref().map(Checksums::begun)));
        self.lacking_pairs == 0
    }

    /// Takes a batch that has been admitted, and passes on all that are due. If too many have to wait, it frees their memory, and
    /// passes on no more.
    pub fn take(&mut self, saved: SavedBatch) -> Result<(), SendError<SavedBatch>> {
        self.waiting.insert(saved.ordinal, if self.has_given_up() { saved.unkept() } else { saved });
        self.pass_on()?;
        if self.waiting.len() as u64 >= self.most_waiting && self.due.take().is_some() {
            self.waiting.values_mut().for_each(|saved| *saved = saved.clone().unkept());
        }
        Ok(())
    }

    pub fn has_given_up(&self) -> bool {
        self.due.is_none()
    }

    /// Passes on the batches that are due by now.
    pub fn pass_on(&mut self) -> Result<(), SendError<SavedBatch>> {
        let has_passed = |(_, needed): &mut (u64, Lane<u64>)| {
            self.checksums.files().zip(needed.files()).all(|(checksums, &needed)| checksums.passed() >= needed)
        };
        while let Some((ordinal, _)) = self.unchecked.pop_front_if(has_passed) {
            self.sound = self.sound.max(ordinal + 1);
        }
        let Some(due) = self.due.as_ref().filter(|_| self.lacking_pairs == 0) else { return Ok(()) };
        self.waiting.extract_if(..self.sound, |_, _| true).try_for_each(|(_, saved)| due.send(saved))
    }

    /// Says that no more batches are due, and gives those that have not been passed on.
    pub fn end(&mut self) -> Vec<SavedBatch> {
        self.due = None;
        std::mem::take(&mut self.waiting).into_values().collect()
    }
}
