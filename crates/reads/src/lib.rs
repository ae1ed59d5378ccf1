//! Reads FASTQ and FASTA files into packed batches of reads. [`alignments`] does the same for BAM and CRAM.
//!
//! ```text
//! object or pipe -> compression -> window -> parse -> builder -> Batch
//! ```
//!
//! A [`Lane`] is one file of single reads, one file of interleaved pairs, or two files of mates. For a batch size `B`
//! that the job records, batch `i` of a lane holds the records that *start* in bytes `i * B .. (i + 1) * B` of its
//! first file's decompressed text. With pairs, it holds those whose first mate starts there. A text of `n` bytes has
//! `max(1, ceil(n / B))` batches. Some may be empty, and the last one is marked. For two files of mates, `B` is half
//! the batch size, since the second file adds as much text again. The reads of an interleaved text that have no mate form a
//! further batch, of single reads, after that of the pairs around them. The ordinals of all later batches are then one greater.
//!
//! Batches therefore depend only on the text and on `B`, and not on compression, on threads, or on who reads them.
//! [`Lane::for_each_batch`] makes all batches of any lane in one process. [`Input::read_batch`] makes any one batch of
//! an uncompressed file of single reads. [`slices`] lets many nodes share any plain or gzip file, and any of bzip2, xz or zstd
//! that has several frames.
//!
//! The remaining modules are there for speed and change no batch: `direct` bypasses the page cache, `gzip` and `frames` decode on
//! several threads, and `fast_path` and `pack` parse with vector instructions.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod alignments;
mod batch;
mod bgzf;
mod builder;
mod checksums;
mod compression;
mod cut;
mod direct;
mod ends;
mod error;
#[cfg(target_arch = "x86_64")]
mod fast_path;
mod fasta;
mod fasta_slice;
mod feeders;
mod file_names;
mod foreign;
mod frames;
mod glued;
mod gzip;
mod hung;
mod index_reads;
mod input;
mod interleaved;
mod joined;
mod lane;
mod layout;
mod limits;
mod mates;
mod names;
mod object;
mod open_inputs;
mod pack;
mod parse;
mod piped;
mod prefetch;
mod quality;
mod read;
mod read_ahead;
mod remote;
mod seams;
mod shell;
mod sketch;
mod slice_failure;
pub mod slices;
mod sound_file;
mod spelling;
mod stamp;
mod stream;
mod stream_file;
mod summary;
mod sums;
pub mod url;
mod window;
mod workers;
mod writers;

pub use batch::{Batch, CorruptBatch};
pub use builder::BatchBuilder;
pub use checksums::Checksums;
pub use compression::{LONGEST_ZSTD_WINDOW_BYTES, is_ending_of_compression, is_named_like_frames};
pub use error::{AlignmentError, Cause, Damage, InputError, MateError, Place};
pub use fasta::{Labels, SequenceDigest, first_lengths, for_each_fasta_batch, for_each_spelt_batch, fullest_batch};
pub use fasta_slice::FastaSlice;
pub use file_names::{is_named_for_orphans, is_named_like_orphans, mate_file_names, numbered_file_names};
pub use glued::{Glued, JointSample};
pub use gzip::PARALLEL_GZIP_THREADS;
pub use hung::{is_hung, set_hung};
pub use index_reads::{LONGEST_INDEX, is_index};
pub use input::{Input, Scratch};
pub use joined::longest_window_bytes;
pub use lane::{
    Lane, ReadFiles, STANDARD_INPUT, Stream, are_regular_files, is_pipe, is_regular_file, open_file, queue_bytes,
};
pub use limits::{limit_reading, limit_windows_of_pipes, set_scratch};
pub use mates::FileStart;
pub use object::{Object, Sighting, look_at, open_from_start, take_unreadable_for_gone};
pub use open_inputs::OpenInputs;
pub use parse::Reading;
pub use quality::{LEAST_QUALITY, low_quality_tail};
pub use read::{LONGEST_SHORT_READ, PackedRead, PackedReads};
pub use remote::Remote;
pub use seams::{Ends, Seams};
pub use sketch::{ROW_READS, SampledRead, Sampling, Sketch, read_digests};
pub use sound_file::SoundFile;
pub use spelling::Spelling;
pub use stamp::{Stamp, Stamper};
pub use stream::{for_each_batch, for_each_batch_of, for_each_record, for_each_record_digest, for_each_record_of};
pub use stream_file::StreamFile;
pub use summary::Summary;
pub use sums::ReadSums;
