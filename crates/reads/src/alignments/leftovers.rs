//! Keeps the reads whose mates are not in their own span, until all spans have been read.
//!
//! They are sorted by the hashes of their names, in runs that go to a scratch file. A group is a range of hashes, so taking
//! the groups in order reads each run once from its start to its end. Each read there is followed by a checksum, since a group is
//! saved before the rest of its runs has been read.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Positioned;
use super::leftover::{HEADER_BYTES, Leftover, letters_after, sorted};
use super::records::Records;
use crate::batch::Batch;
use crate::limits;
use crate::object::Object;

const RUN_BYTES: usize = 4 << 20;
/// The memory that this takes: a run while it is sorted, or the buffers of all runs while they are read.
pub const MEMORY_BYTES: u64 = 4 * RUN_BYTES as u64;

/// The leftovers of the spans that one process has read.
#[derive(Default)]
pub struct Leftovers {
    bytes: u64,
    is_diskless: bool,
    unsorted: Vec<u8>,
    file: Option<Arc<File>>,
    /// Where each run ends in the file.
    ends: Vec<u64>,
    /// Once groups are being taken: what is left of each run.
    runs: Option<Vec<Run>>,
}

struct Run {
    /// Its next read. This is empty if there is none.
    next: Vec<u8>,
    rest: Box<dyn BufRead + Send>,
    /// Where the rest is in the file.
    range: Range<u64>,
}

impl Run {
    fn new(rest: impl BufRead + Send + 'static, range: Range<u64>) -> io::Result<Self> {
        let mut run = Self { next: Vec::new(), rest: Box::new(rest), range };
        run.advance().map(|()| run)
    }

    fn advance(&mut self) -> io::Result<()> {
        self.next.clear();
        if self.range.is_empty() {
            return Ok(());
        }
        let (mut header, mut sum) = ([0; HEADER_BYTES], [0; 8]);
        self.rest.read_exact(&mut header)?;
        self.next.extend(header);
        self.rest.by_ref().take(letters_after(&header) as u64).read_to_end(&mut self.next)?;
        self.rest.read_exact(&mut sum)?;
        if sum != checksum(&self.next, self.range.start) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it fails its checksum"));
        }
        self.range.start += (self.next.len() + sum.len()) as u64;
        Ok(())
    }
}

fn checksum(read: &[u8], offset: u64) -> [u8; 8] {
    xxh3_64_with_seed(read, offset).to_le_bytes()
}

impl Leftovers {
    /// Makes one that uses no file, if it `is_diskless`. Its reads must then be [handed over](Self::hand_over) often.
    pub fn new(is_diskless: bool) -> Self {
        Self { is_diskless, ..Self::default() }
    }

    /// If it is diskless, removes all reads, for another process to [add](Self::add).
    pub fn hand_over(&mut self) -> Vec<u8> {
        if self.is_diskless { std::mem::replace(self, Self::new(true)).unsorted } else { Vec::new() }
    }

    /// Their size.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Takes some encoded reads.
    pub fn add(&mut self, encoded: &[u8]) -> io::Result<()> {
        self.bytes += encoded.len() as u64;
        self.unsorted.extend_from_slice(encoded);
        if self.unsorted.len() >= RUN_BYTES && !self.is_diskless {
            let run = self.sort();
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(limits::scratch_file()?.into()),
            };
            file.as_ref().write_all(&run)?;
            self.ends.push(self.end() + run.len() as u64);
        }
        Ok(())
    }

    fn end(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    /// Makes the next run.
    fn sort(&mut self) -> Vec<u8> {
        let unsorted = std::mem::take(&mut self.unsorted);
        let reads = sorted([&unsorted[..]]);
        let mut run = Vec::with_capacity(unsorted.len() + 8 * reads.len());
        for read in reads {
            let sum = checksum(read, self.end() + run.len() as u64);
            run.extend_from_slice(read);
            run.extend(sum);
        }
        run
    }

    /// Removes the reads of a group, and returns them encoded. Every group must be taken, in ascending order.
    pub fn take(&mut self, groups: Groups, group: u64) -> io::Result<Vec<u8>> {
        let mut runs = self.runs.take().map_or_else(|| self.open_runs(), Ok)?;
        let mut reads = Vec::new();
        for run in &mut runs {
            while !run.next.is_empty() && groups.of(Leftover::decode(&run.next).key) <= group {
                reads.extend_from_slice(&run.next);
                run.advance()?;
            }
        }
        self.runs = Some(runs);
        Ok(reads)
    }

    fn open_runs(&mut self) -> io::Result<Vec<Run>> {
        let last = self.sort();
        let range = self.end()..self.end() + last.len() as u64;
        let mut runs = vec![Run::new(Cursor::new(last), range)?];
        if let Some(file) = &self.file {
            let file = Arc::new(Object::of_file(file.try_clone()?)?);
            let buffer_bytes = (2 * RUN_BYTES / self.ends.len()).clamp(256, 256 << 10);
            for (start, &end) in [0].iter().chain(&self.ends).copied().zip(&self.ends) {
                let bytes = Positioned::new(file.clone(), start).take(end - start);
                runs.push(Run::new(BufReader::with_capacity(buffer_bytes, bytes), start..end)?);
            }
        }
        Ok(runs)
    }
}

/// How all leftovers of a file are divided.
#[derive(Clone, Copy)]
pub struct Groups {
    spans: u64,
    count: u64,
}

impl Groups {
    /// Takes the number of the file's spans, and the [size](Leftovers::bytes) of the leftovers of all.
    pub fn new(spans: u64, leftover_bytes: u64, batch_bytes: u64) -> Self {
        Self { spans, count: leftover_bytes.div_ceil(batch_bytes.div_ceil(4)).max(1) }
    }

    /// Their number.
    pub fn count(self) -> u64 {
        self.count
    }

    /// The ordinals of a group's batches.
    pub fn ordinals(self, group: u64) -> [u64; 2] {
        [0, 1].map(|it| self.spans + 2 * group + it)
    }

    fn of(self, key: u128) -> u64 {
        (((key >> 64) * u128::from(self.count)) >> 64) as u64
    }

    /// Makes the batches of a group, each with its ordinal, from what each process has [taken](Leftovers::take) of it.
    /// The reads whose mates the file lacks are added to `orphans`.
    pub fn batches(self, group: u64, parts: &[impl AsRef<[u8]>], orphans: &AtomicU64) -> [(u64, Batch); 2] {
        let mut records = Records::default();
        sorted(parts.iter().map(AsRef::as_ref))
            .into_iter()
            .for_each(|read| records.add_leftover(&Leftover::decode(read)));
        let ([first, second], [pairs, singles]) =
            (self.ordinals(group), records.into_group(group + 1 == self.count, orphans));
        [(first, pairs), (second, singles)]
    }
}
