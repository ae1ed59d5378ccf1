//! Estimates the size of an input file in bases, k-mers and packed bytes, from a sample at its start.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_cluster::{Declared, SourceKind};
use thresh_reads::{Batch, Input, InputError};

const SAMPLE_BYTES: u64 = 1 << 20;
const SAMPLED_LANES: usize = 32;

/// A file's first batch, and the factor by which the whole file is larger.
pub struct InputSize {
    sample: Batch,
    scale: f64,
    /// What a node takes for the size of the text before it has read any.
    pub likely_text_bytes: u64,
    /// Several nodes can share the reading of a file, unless it is compressed with zstd.
    pub is_divisible: bool,
}

/// Estimates the bytes of packed batches for each byte of these inputs' files, from some of them. A file that cannot be
/// read counts for nothing, and is reported when the job reads it.
pub fn packed_per_byte(inputs: &[Declared]) -> f64 {
    let files = inputs.iter().filter_map(|input| match input.kind {
        SourceKind::File(facts) => Some((input.files(), facts.size)),
        _ => None,
    });
    let sampled = Vec::from_iter(files.step_by(inputs.len() / SAMPLED_LANES + 1));
    let packed = |path: &str| InputSize::of(Path::new(path)).map_or(0, |it| it.packed_bytes());
    let packed: u64 = sampled.par_iter().map(|(lane, _)| lane.files().map(|path| packed(path)).sum::<u64>()).sum();
    packed as f64 / sampled.iter().map(|(_, size)| size).sum::<u64>().max(1) as f64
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
        let input = Input::open(path)?;
        let (text_bytes, is_divisible) = (input.estimated_text_bytes(), input.is_gzip() || !input.is_compressed());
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
        Ok(Self { sample, scale, likely_text_bytes: thresh_cluster::likely_text_bytes(&input), is_divisible })
    }

    /// Visits the batches of about this share of the file, from its start.
    pub fn read_share(&self, path: &Path, share: f64, threads: usize, visit: impl Fn(&Batch) + Sync) -> Result<()> {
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
}
