//! Estimates the size of an input file in bases, k-mers and packed bytes, from a sample at its start.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_cluster::{Declared, FileFacts, SourceKind};
use thresh_reads::{Batch, Input, InputError, Lane, Stamp};

use crate::process::look::Look;

const SAMPLE_BYTES: u64 = 1 << 20;
const SAMPLED_LANES: usize = 2;
/// What a record of Illumina's FASTQ has besides its bases and their qualities.
const HEADER_BYTES: u64 = 70;

/// A file's first batch, and the factor by which the whole file is larger.
pub struct InputSize {
    sample: Batch,
    scale: f64,
    /// What a node takes for the size of the text before it has read any.
    pub likely_text_bytes: u64,
    /// Whether several nodes can share its reading.
    pub is_divisible: bool,
    may_be_sorted: bool,
}

/// Estimates the bytes of packed batches for each byte of these inputs' files. The whole job waits for that, so it opens only
/// a few of those whose names end alike, and no more than it has `threads`. A file that cannot be read counts for nothing, and is reported when the job reads it.
pub fn packed_per_byte(inputs: &[Declared], threads: usize) -> f64 {
    let mut by_endings = BTreeMap::<Vec<&str>, Vec<_>>::new();
    for input in inputs {
        if let SourceKind::File(facts) = input.kind {
            let endings = input.name.rsplit('.').take(2).filter(|it| it.chars().all(char::is_alphabetic));
            by_endings.entry(endings.collect()).or_default().push((input, facts.size));
        }
    }
    let packed = |path: &str| InputSize::of(Path::new(path)).map_or(0, |it| it.packed_bytes());
    let packed_and_size = |lanes: Vec<(&Declared, u64)>| {
        let sampled = lanes.par_iter().step_by(lanes.len().div_ceil(SAMPLED_LANES.min(threads)));
        let packed: u64 =
            sampled.clone().map(|(lane, _)| lane.files().files().map(|path| packed(path)).sum::<u64>()).sum();
        let size: u64 = lanes.iter().map(|(_, size)| size).sum();
        (packed as f64 * size as f64 / sampled.map(|(_, size)| size).sum::<u64>().max(1) as f64, size)
    };
    let (packed, sizes): (Vec<f64>, Vec<u64>) = by_endings.into_par_iter().map(|(_, it)| packed_and_size(it)).unzip();
    packed.iter().sum::<f64>() / sizes.iter().sum::<u64>().max(1) as f64
}

/// Estimates the room on a disk that one copy of the batches of an input's files takes.
pub fn saved_bytes_of(input: &Declared) -> anyhow::Result<u64> {
    input.files().files().map(|path| Ok(InputSize::of(Path::new(path))?.saved_bytes(input.batch_size))).sum()
}

/// Why reading the sample has ended early.
enum Stop {
    Enough,
    Unreadable(InputError),
}

impl From<InputError> for Stop {
    fn from(error: InputError) -> Self {
        Self::Unreadable(error)
    }
}

impl InputSize {
    pub fn of(path: &Path) -> Result<Self> {
        let _look = crate::process::look::Look::at_input(path);
        let input = Input::open(path)?;
        if input.has_alignments() {
            return Self::of_alignments(&input);
        }
        let (text_bytes, is_divisible) = (input.estimated_text_bytes(), input.is_divisible());
        let first = Mutex::new(None);
        let keep = |_, batch| {
            *first.lock() = Some(batch);
            Err(Stop::Enough)
        };
        if let Err(Stop::Unreadable(error)) = thresh_reads::for_each_batch(path, SAMPLE_BYTES, 1, keep) {
            return Err(error.into());
        }
        let sample = first.into_inner().expect("every file has a batch");
        // A record of more than the sample's size, such as a chromosome, is in the first batch whole.
        let sampled_bytes = SAMPLE_BYTES.max(sample.summary().bases);
        let scale = (text_bytes as f64 / sampled_bytes as f64).max(1.0);
        Ok(Self {
            sample,
            scale,
            likely_text_bytes: thresh_cluster::likely_text_bytes(&input),
            is_divisible,
            may_be_sorted: false,
        })
    }

    /// CRAM cannot be decoded without its reference, so random reads of the mean length stand in for the sample.
    fn of_alignments(input: &Input) -> Result<Self> {
        let [reads, bases] = thresh_reads::alignments::estimate(input)?;
        let likely_text_bytes = thresh_cluster::likely_text_bytes(input);
        Ok(Self { likely_text_bytes, may_be_sorted: true, ..Self::of_random_reads(reads, bases / reads.max(1)) })
    }

    /// Stands for a FASTQ file with so many reads of one length.
    pub fn of_random_reads(reads: u64, length: u64) -> Self {
        const READS: usize = 1000;
        let mut random = fastrand::Rng::with_seed(0);
        let read = |_| Vec::from_iter((0..length).map(|_| b"ACGT"[random.usize(..4)]));
        let (sample, scale) = (Batch::from_reads((0..READS).map(read), false), reads as f64 / READS as f64);
        let likely_text_bytes = reads * (2 * length + HEADER_BYTES);
        Self { sample, scale, likely_text_bytes, is_divisible: true, may_be_sorted: false }
    }

    /// Visits the batches of about this share of the file, from its start. The start of a sorted file is no sample of the
    /// genome, so that is read whole or not at all.
    pub fn read_share(&self, path: &Path, share: f64, threads: usize, visit: impl Fn(&Batch) + Sync) -> Result<()> {
        if self.may_be_sorted && share < 1.0 {
            return Ok(());
        }
        let (wanted, bases) = (share * self.bases() as f64, AtomicU64::new(0));
        let visit = |_, batch: Batch| {
            visit(&batch);
            let more = batch.summary().bases;
            if share < 1.0 && (bases.fetch_add(more, Relaxed) + more) as f64 >= wanted {
                Err(Stop::Enough)
            } else {
                Ok(())
            }
        };
        match thresh_reads::for_each_batch(path, SAMPLE_BYTES, threads, visit) {
            Err(Stop::Unreadable(error)) => Err(error.into()),
            Ok(_) | Err(Stop::Enough) => Ok(()),
        }
    }

    pub fn sample(&self) -> &Batch {
        &self.sample
    }

    pub fn bases(&self) -> u64 {
        (self.sample.summary().bases as f64 * self.scale) as u64
    }

    pub fn kmers(&self, k: usize) -> u64 {
        (self.sample.summary().kmers(k) as f64 * self.scale) as u64
    }

    /// The bytes of one copy of all its batches.
    pub fn packed_bytes(&self) -> u64 {
        (self.sample.bytes().len() as f64 * self.scale) as u64
    }

    /// The room on a disk that those take, if each is of so much text.
    pub fn saved_bytes(&self, batch_size: u64) -> u64 {
        let batches = self.likely_text_bytes.div_ceil(batch_size).max(1);
        batches.saturating_mul(thresh_cluster::saved_bytes(self.packed_bytes() / batches))
    }
}

/// Guesses the size of an assembly from what this host has of it.
pub fn likely_letters(assembly: &Path) -> u64 {
    let _look = Look::at_input(assembly);
    let parts = thresh_files::parts::locate(assembly).filter(|_| !assembly.exists()).map(|(_, parts)| parts);
    let files = parts.unwrap_or_else(|| vec![Some(assembly.to_owned())]).into_iter().flatten();
    files
        .filter_map(|file| FileFacts::of(&Lane::Single(file), 1 << 20, Stamp::of).ok())
        .map(|it| it.likely_text_bytes)
        .sum()
}
