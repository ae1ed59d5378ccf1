//! Decodes the containers of CRAM that start in a range of the file.

use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};

use noodles_cram::io::reader::Container;
use noodles_sam::alignment::record::QualityScoresRef;
use noodles_sam::alignment::record::data::field::Tag;
use noodles_sam::header::record::value::Map;
use noodles_sam::header::record::value::map::ReferenceSequence;
use noodles_sam::{self as sam, alignment::Record as _};
use parking_lot::{Condvar, Mutex};

use super::records::{Record, Records};
use super::reference::{Expected, PADDING, Reference};
use super::{Positioned, misfit, search};
use crate::error::Cause;
use crate::limits;

/// The container with which every writer ends the file.
pub const END_MARK: &[u8] =
    b"\x0f\0\0\0\xff\xff\xff\xff\x0f\xe0EOF\0\0\0\0\x01\0\x05\xbd\xd9\x4f\0\x01\0\x06\x06\x01\0\x01\0\x01\0\xee\x63\x01\x4b";
/// The header of a container has five bytes at most for each slice.
const MOST_HEADER_BYTES: u64 = 16 << 10;
/// The memory that decoding takes for each record of a container, and what the codec for names of version 3.1 adds to that.
const BYTES_PER_RECORD: u64 = 1 << 10;
const BYTES_PER_NAME: u64 = 5 << 10;
const USUAL_RECORDS: u64 = 10_000;
/// What a thread has for that.
const OWN_BYTES: u64 = 10 << 20;

thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });

pub struct Cram {
    /// It has only the reference sequences and the read groups.
    header: sam::Header,
    reference: Reference,
    /// This stands in for the reference in containers that have all their bases.
    blank_reference: Reference,
    first_container: u64,
    /// What decoding a container takes beyond a thread's own memory.
    decoder_bytes: u64,
    turns: Turns,
}

impl Cram {
    /// Reads the header. Little of its text matters, so the rest need not be valid.
    pub fn open(file: &File) -> io::Result<Self> {
        let mut reader = noodles_cram::io::Reader::new(Positioned::buffered(file, 0));
        let version = reader.read_file_definition()?.version();
        if version.major() != 3 {
            return Err(unsupported("CRAM of another version than 3"));
        }
        let (mut header, mut expected, mut is_sorted) = (sam::Header::default(), Vec::new(), false);
        let mut header_reader = reader.header_reader();
        let mut container = header_reader.container_reader()?;
        for line in BufReader::new(container.raw_sam_header_reader()?).split(b'\n') {
            let line = line?;
            let field = |tag: &[u8]| line.split(|&byte| byte == b'\t').find_map(|field| field.strip_prefix(tag));
            let length = field(b"LN:").and_then(|it| str::from_utf8(it).ok()?.parse().ok());
            match (line.get(..3).unwrap_or_default(), field(b"SN:"), field(b"ID:")) {
                (b"@HD", ..) => is_sorted = field(b"SO:") == Some(b"coordinate"),
                (b"@SQ", Some(name), _) => {
                    let sequence =
                        Map::<ReferenceSequence>::new(length.and_then(NonZero::new).unwrap_or(NonZero::<usize>::MIN));
                    header.reference_sequences_mut().insert(name.into(), sequence);
                    let md5 = field(b"M5:").map(<[u8]>::to_ascii_lowercase);
                    expected.push((name.to_vec(), Expected { length: length.unwrap_or(0), md5 }));
                }
                (b"@RG", _, Some(id)) => drop(header.read_groups_mut().insert(id.into(), Map::default())),
                _ => {}
            }
        }
        container.discard_to_end()?;
        let first_container = reader.get_mut().stream_position()?;
        let [records, ..] = first_counts(file, first_container)?;
        let bytes_per_record = if version.minor() == 0 { BYTES_PER_RECORD } else { BYTES_PER_RECORD + BYTES_PER_NAME };
        let decoder_bytes = (records.max(USUAL_RECORDS) * bytes_per_record).saturating_sub(OWN_BYTES);
        let turns = (limits::spare_bytes() / 2).checked_div(decoder_bytes).map_or(u64::MAX, |more| 1 + more);
        Ok(Self {
            header,
            blank_reference: Reference::new(expected.clone(), is_sorted, true),
            reference: Reference::new(expected, is_sorted, false),
            first_container,
            decoder_bytes,
            turns: Turns { free: Mutex::new(turns), freed: Condvar::new() },
        })
    }

    pub fn start(&self) -> u64 {
        self.first_container
    }

    /// The memory for the sequences of the reference, and for one decoder.
    pub fn needed_bytes(&self) -> u64 {
        self.reference.needed_bytes() + self.decoder_bytes
    }

    pub fn open_reference(&self, on_progress: &dyn Fn() -> bool) -> io::Result<()> {
        if self.header.reference_sequences().is_empty() { Ok(()) } else { self.reference.open(on_progress) }
    }

    pub fn read(&self, file: &File, range: Range<u64>, records: &mut Records) -> io::Result<()> {
        let Some(mut offset) = self.find_container(file, range.clone())? else { return Ok(()) };
        let (mut container, size) = (Container::default(), file.metadata()?.len());
        while offset < range.end {
            let mut reader = noodles_cram::io::Reader::new(Positioned::buffered(file, offset));
            if reader.read_container(&mut container)? == 0 {
                offset += END_MARK.len() as u64;
                continue;
            }
            offset = reader.get_mut().stream_position()?;
            self.decode(&container, records)?;
        }
        let is_next = self.find_container(file, range.end..offset + 1)? == (offset < size).then_some(offset);
        if is_next { Ok(()) } else { Err(misfit()) }
    }

    /// Gives the records and the bases of the first container from an offset on, and its bytes.
    pub fn count(&self, file: &File, start: u64) -> io::Result<[u64; 3]> {
        first_counts(file, start.max(self.first_container))
    }

    fn find_container(&self, file: &File, range: Range<u64>) -> io::Result<Option<u64>> {
        if range.start <= self.first_container {
            return Ok((self.first_container < range.end).then_some(self.first_container));
        }
        search(file, range, MOST_HEADER_BYTES, |_, bytes| Ok(container_counts(bytes).is_some()))
    }

    /// The decoder panics at some things that it does not expect, in sound files too.
    fn decode(&self, container: &Container, records: &mut Records) -> io::Result<()> {
        let _turn = self.turns.take();
        IS_DECODING.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| self.decode_slices(container, records)));
        IS_DECODING.set(false);
        outcome.unwrap_or_else(|_| Err(unsupported("CRAM with a feature that its decoder lacks")))
    }

    fn decode_slices(&self, container: &Container, records: &mut Records) -> io::Result<()> {
        let (compression, mut letters, mut scores) = (container.compression_header()?, Vec::new(), Vec::new());
        // The library has no other way to say this, and asks for the sequences of a slice that spans several in any case.
        let needs_none = format!("{compression:?}").contains("external_reference_sequence_is_required: false");
        let reference = if needs_none { &self.blank_reference } else { &self.reference };
        for slice in container.slices() {
            let slice = slice?;
            let (core, mut external) = slice.decode_blocks()?;
            if needs_none {
                // One of these may be an embedded reference. In the others, what follows the data is never read.
                external.iter_mut().for_each(|(_, block)| block.to_mut().extend([b' '; PADDING]));
            }
            reference.with(|sequences| {
                for record in &slice.records(sequences.clone(), &self.header, &compression, &core, &external)? {
                    letters.clear();
                    letters.extend(record.sequence().iter());
                    scores.clear();
                    match record.quality_scores_ref() {
                        QualityScoresRef::Raw(raw) => scores.extend_from_slice(raw),
                        _ => record.quality_scores().iter().try_for_each(|score| score.map(|it| scores.push(it)))?,
                    }
                    records.add(Record {
                        name: record.name().map(|name| name.as_ref()),
                        read_group: record.data().get(&Tag::READ_GROUP).and_then(Result::ok),
                        flags: record.flags()?,
                        letters: &mut letters,
                        scores: &scores,
                    })?;
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// Whether this thread is within the decoder of CRAM, whose panics become errors.
pub fn is_decoding() -> bool {
    IS_DECODING.get()
}

fn unsupported(format: &'static str) -> io::Error {
    io::Error::other(Cause::Unsupported {
        format,
        remedy: "Convert it with `samtools view -O cram,version=3.0`, or to BAM",
    })
}

/// Lets only so many threads decode at once as there is memory for.
struct Turns {
    free: Mutex<u64>,
    freed: Condvar,
}

struct Turn<'a>(&'a Turns);

impl Turns {
    fn take(&self) -> Turn<'_> {
        let mut free = self.free.lock();
        self.freed.wait_while(&mut free, |free| *free == 0);
        *free -= 1;
        Turn(self)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        *self.0.free.lock() += 1;
        self.0.freed.notify_one();
    }
}

/// The [`container_counts`] of the first container from an offset on.
fn first_counts(file: &File, start: u64) -> io::Result<[u64; 3]> {
    let mut counts = [0; 3];
    search(file, start..u64::MAX, MOST_HEADER_BYTES, |_, bytes| {
        Ok(container_counts(bytes).map(|it| counts = it).is_some())
    })?;
    Ok(counts)
}

/// Gives the records, the bases and the bytes of a container, if these bytes begin with a header that matches its checksum.
#[inline]
fn container_counts(bytes: &[u8]) -> Option<[u64; 3]> {
    // No container has a gigabyte, which rules out most places at once.
    let (&length, mut rest) = bytes.split_first_chunk().filter(|(length, _)| length[3] < 0x40)?;
    // The leading ones of a number's first byte say how many follow. ITF-8 has four at most, and LTF-8 has eight.
    let mut number = |most: u32| {
        let (&first, after) = rest.split_first()?;
        let (more, after) = after.split_at_checked(first.leading_ones().min(most) as usize)?;
        rest = after;
        Some(more.iter().fold(u64::from(first) & 0x7f >> more.len(), |value, &byte| value << 8 | u64::from(byte)))
    };
    let [_reference, _start, _span, records, _counter, bases, blocks, slices] =
        [4, 4, 4, 4, 8, 8, 4, 4].map(&mut number);
    let slices = slices.filter(|&slices| Some(slices) < blocks && 5 * slices < MOST_HEADER_BYTES - 64)?;
    // The offsets of the slices ascend.
    (0..slices)
        .try_fold(0, |before, _| number(4).filter(|it| (before..u32::from_le_bytes(length).into()).contains(it)))?;
    let header = &bytes[..bytes.len() - rest.len()];
    // A short block can look like all this, and ends with its checksum too. But no compression header follows it.
    let &[a, b, c, d, 0..=8, 1, 0] = rest.first_chunk()? else { return None };
    let is_sound = u32::from_le_bytes([a, b, c, d]) == crc32fast::hash(header);
    is_sound.then_some([records?, bases?, u64::from(u32::from_le_bytes(length)) + header.len() as u64 + 4])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_that_looks_like_a_header_is_not_taken_for_one() {
        assert_eq!(container_counts(END_MARK), Some([0, 0, END_MARK.len() as u64]));
        // An external block of eight raw bytes, with its checksum and the start of the next block.
        let block = [0, 4, 11, 8, 8, 1, 1, 1, 1, 1, 2, 1, 0];
        assert_eq!(container_counts(&[&block[..], &crc32fast::hash(&block).to_le_bytes(), &[0, 4, 12]].concat()), None);
    }
}
