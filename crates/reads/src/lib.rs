//! From FASTQ and FASTA files to packed batches of reads.
//!
//! ```text
//! file or pipe -> compression -> window -> parse -> builder -> Batch
//! ```
//!
//! Batch `i` of a source holds the records that *start* in bytes `i * B .. (i + 1) * B` of its decompressed text, for
//! a batch size `B` that the job records. A text of `n` bytes has `max(1, ceil(n / B))` batches, some perhaps empty,
//! and the last says that it is. So batches depend on the text and on `B` alone: not on compression, threads, or who
//! reads them. [`Input::read_batch`] makes any one batch of a plain file; [`for_each_batch`] makes all of any source.
//!
//! The rest is for speed, and changes no batch: `direct` reads past the page cache, `gzip` inflates on several threads,
//! and `fast_path` and `pack` parse with vector instructions.

mod batch;
mod builder;
mod compression;
mod direct;
mod error;
#[cfg(target_arch = "x86_64")]
mod fast_path;
mod gzip;
mod input;
mod layout;
mod pack;
mod parse;
mod stream;
mod summary;
mod window;

pub use batch::{Batch, CorruptBatch};
pub use builder::BatchBuilder;
pub use error::{Cause, Damage, InputError, Place};
pub use input::{Input, Scratch};
pub use stream::{for_each_batch, for_each_batch_of, for_each_batch_watched, for_each_record, for_each_record_of};
pub use summary::Summary;
