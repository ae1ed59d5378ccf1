//! All the reads of a job, packed in memory.

use std::ops::Range;
use std::sync::mpsc;

use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_reads::{Batch, BatchBuilder, InputError, ReadFiles, Summary, is_regular_file};

/// The size of a batch. It is one thread's task, and the thread holds all of its k-mers at once.
const BATCH_BASES: usize = 1 << 20;

/// The input of [`assemble`](crate::assemble).
pub struct Reads {
    pub(crate) batches: Vec<Batch>,
    /// Which of the batches belong to each library of mate pairs. They come after all others.
    mate_libraries: Vec<Range<usize>>,
    pub(crate) summary: Summary,
}

impl Reads {
    /// Takes each item as one read. Case is folded, and any letter but ACGT splits its read.
    pub fn from_letters(reads: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let (mut batches, mut builder) = (Vec::new(), BatchBuilder::default());
        for read in reads {
            builder.push(read.as_ref());
            if builder.bases() >= BATCH_BASES {
                batches.push(builder.finish(false));
            }
        }
        batches.push(builder.finish(true));
        Self::from_batches(batches)
    }

    /// Takes each item as one pair, with both mates as they were sequenced.
    pub fn from_pairs(pairs: impl IntoIterator<Item = [impl AsRef<[u8]>; 2]>) -> Self {
        let (mut batches, mut builder) = (Vec::new(), BatchBuilder::default());
        for pair in pairs {
            pair.iter().for_each(|read| builder.push(read.as_ref()));
            if builder.bases() >= BATCH_BASES {
                batches.push(builder.finish_pairs(false));
            }
        }
        batches.push(builder.finish_pairs(true));
        Self::from_batches(batches)
    }

    /// Reads FASTQ and FASTA files, plain or compressed. Each of the first lanes, so many, is a library of mate pairs.
    ///
    /// Files are read one lane after another. Pipes are read side by side, since one program may be writing to all.
    pub fn from_files(lanes: &[ReadFiles], mate_libraries: usize) -> Result<Self, InputError> {
        let (files, pipes): (Vec<_>, Vec<_>) =
            lanes.iter().cloned().enumerate().partition(|(_, lane)| lane.files().all(|path| is_regular_file(path)));
        let (sender, results) = mpsc::channel();
        for share in pipes.into_iter().map(|pipe| vec![pipe]).chain([files]) {
            // After a failure nobody waits for the other threads, since their writers may never come.
            let sender = sender.clone();
            std::thread::spawn(move || {
                share.iter().all(|(index, lane)| sender.send((*index, batches_of(lane))).is_ok())
            });
        }
        drop(sender);
        let mut batches = Vec::from_iter(lanes.iter().map(|_| Vec::new()));
        for (index, result) in results {
            batches[index] = result?;
        }
        let mut reads = Self::from_batches(batches.drain(mate_libraries..).flatten().collect());
        batches.into_iter().for_each(|library| reads.add_mate_pairs(Self::from_batches(library)));
        Ok(reads)
    }

    /// Takes reads that are already packed. Batches of pairs and of single reads may be mixed.
    pub fn from_batches(batches: Vec<Batch>) -> Self {
        let mut summary = Summary::default();
        batches.iter().for_each(|batch| summary.merge(&batch.summary()));
        Self { batches, mate_libraries: Vec::new(), summary }
    }

    /// Adds some pairs as one library of mate pairs.
    pub fn add_mate_pairs(&mut self, library: Self) {
        self.mate_libraries.push(self.batches.len()..self.batches.len() + library.batches.len());
        self.summary.merge(&library.summary);
        self.batches.extend(library.batches);
    }

    /// The batches that are not of mate pairs.
    pub(crate) fn ordinary(&self) -> &[Batch] {
        &self.batches[..self.mate_libraries.first().map_or(self.batches.len(), |first| first.start)]
    }

    /// The batches of each library of mate pairs.
    pub(crate) fn mate_libraries(&self) -> impl Iterator<Item = &[Batch]> {
        self.mate_libraries.iter().map(|range| &self.batches[range.clone()])
    }

    pub(crate) fn trimmed(&self) -> Self {
        let mut reads = Self::from_batches(self.ordinary().par_iter().map(crate::trim).collect());
        for library in self.mate_libraries() {
            reads.add_mate_pairs(Self::from_batches(library.par_iter().map(crate::trim_mate_pairs).collect()));
        }
        reads
    }
}

fn batches_of(lane: &ReadFiles) -> Result<Vec<Batch>, InputError> {
    let batches = Mutex::new(Vec::new());
    let keep = |_, batch| {
        batches.lock().push(batch);
        Ok::<_, InputError>(())
    };
    lane.for_each_batch(2 * BATCH_BASES as u64, rayon::current_num_threads(), || true, keep)?;
    Ok(batches.into_inner())
}
