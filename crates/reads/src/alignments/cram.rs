//! Decodes the containers of CRAM that start in a range of the file.

use std::cell::Cell;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::num::NonZero;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use noodles_cram::io::reader::Container;
use noodles_sam::alignment::record::QualityScoresRef;
use noodles_sam::alignment::record::data::field::Tag;
use noodles_sam::header::record::value::Map;
use noodles_sam::header::record::value::map::ReferenceSequence;
use noodles_sam::{self as sam, alignment::Record as _};
use parking_lot::{Condvar, Mutex};

use super::container::{Checksum, EMPTY_BLOCK, Header, MOST_HEADER_BYTES};
use super::dictionary::{Dictionary, PADDING};
use super::records::{Record, Records};
use super::reference::{Reference, other_bases};
use super::{Positioned, misfit, search};
use crate::error::{AlignmentError, Cause};
use crate::limits;
use crate::object::Object;

/// The container with which every writer ends the file.
pub const END_MARK: &[u8] =
    b"\x0f\0\0\0\xff\xff\xff\xff\x0f\xe0EOF\0\0\0\0\x01\0\x05\xbd\xd9\x4f\0\x01\0\x06\x06\x01\0\x01\0\x01\0\xee\x63\x01\x4b";
/// The memory that decoding takes for each record of a container, and what the codec for names of version 3.1 adds to that.
const BYTES_PER_RECORD: u64 = 1 << 10;
const BYTES_PER_NAME: u64 = 5 << 10;
/// Long reads take more.
const BYTES_PER_BASE: u64 = 6;
/// What is kept of each sequence in the header.
const BYTES_PER_SEQUENCE: u64 = 384;
/// The largest of so many first containers stands for all.
const TELLING_CONTAINERS: usize = 16;
const USUAL_RECORDS: u64 = 10_000;
/// What a thread has for that.
const OWN_BYTES: u64 = 10 << 20;

thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });

pub struct Cram {
    dictionary: Arc<Dictionary>,
    reference: Reference,
    /// This stands in for the reference in containers that have all their bases.
    blank_reference: Reference,
    first_container: u64,
    /// What decoding a container takes beyond a thread's own memory.
    decoder_bytes: u64,
    container_bases: u64,
    turns: Turns,
}

impl Cram {
    /// Reads the header. Little of its text matters, so the rest need not be valid.
    pub fn open(file: &Object) -> io::Result<Self> {
        let mut reader = noodles_cram::io::Reader::new(Positioned::buffered(file, 0));
        let version = reader.read_file_definition()?.version();
        if version.major() != 3 {
            return Err(unsupported("CRAM of another version than 3"));
        }
        let (mut header, mut md5s, mut is_sorted) = (sam::Header::default(), Vec::new(), false);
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
                    if header.reference_sequences_mut().insert(name.into(), sequence).is_some() {
                        return Err(io::Error::new(io::ErrorKind::InvalidData, "its header names a sequence twice"));
                    }
                    md5s.push(field(b"M5:").and_then(|it| u128::from_str_radix(str::from_utf8(it).ok()?, 16).ok()));
                }
                (b"@RG", _, Some(id)) => drop(header.read_groups_mut().insert(id.into(), Map::default())),
                _ => {}
            }
        }
        container.discard_to_end()?;
        let first_container = reader.get_mut().stream_position()?;
        let (mut records, mut container_bases, mut offset) = (USUAL_RECORDS, 0, first_container);
        for _ in 0..TELLING_CONTAINERS {
            let Some(next) = header_at(file, offset)? else { break };
            (records, container_bases) = (records.max(next.records), container_bases.max(next.bases));
            offset += next.bytes();
        }
        let bytes_per_record = if version.minor() == 0 { BYTES_PER_RECORD } else { BYTES_PER_RECORD + BYTES_PER_NAME };
        let decoder_bytes =
            (records * bytes_per_record).max(container_bases.saturating_mul(BYTES_PER_BASE)).saturating_sub(OWN_BYTES);
        let turns = (limits::spare_bytes() / 2).checked_div(decoder_bytes).map_or(u64::MAX, |more| 1 + more);
        let dictionary = Arc::new(Dictionary { header, md5s, is_sorted });
        Ok(Self {
            blank_reference: Reference::new(dictionary.clone(), true),
            reference: Reference::new(dictionary.clone(), false),
            dictionary,
            first_container,
            decoder_bytes,
            container_bases,
            turns: Turns { free: Mutex::new(turns), freed: Condvar::new() },
        })
    }

    pub fn start(&self) -> u64 {
        self.first_container
    }

    /// The memory for the sequences of the reference, and for one decoder.
    pub fn needed_bytes(&self) -> u64 {
        self.reference.needed_bytes() + self.dictionary.md5s.len() as u64 * BYTES_PER_SEQUENCE + self.decoder_bytes
    }

    pub fn container_bases(&self) -> u64 {
        self.container_bases
    }

    pub fn open_reference(&self, on_progress: &dyn Fn() -> bool) -> io::Result<()> {
        if self.dictionary.md5s.is_empty() { Ok(()) } else { self.reference.open(on_progress) }
    }

    pub fn read(&self, file: &Object, range: Range<u64>, records: &mut Records) -> io::Result<()> {
        file.announce(range.start..range.end + MOST_HEADER_BYTES);
        let Some(mut offset) = self.find_container(file, range.clone())? else { return Ok(()) };
        let (mut next, mut bytes) = (header_at(file, offset)?, Vec::new());
        while offset < range.end {
            let (header, start) = (next.ok_or_else(misfit)?, offset);
            offset += header.bytes();
            // Each byte at a URL has its price, so a container is read once, with the header of the next.
            file.announce(start..offset + MOST_HEADER_BYTES);
            bytes.clear();
            Positioned::new(file, start).take(header.bytes() + MOST_HEADER_BYTES).read_to_end(&mut bytes)?;
            next = bytes.get(header.bytes() as usize..).and_then(Header::parse);
            // The numbers begin anew where files were joined.
            if next.is_some_and(|it| it.records_before > header.records_before + header.records) && header.records > 0 {
                return Err(io::Error::other(Cause::from(AlignmentError::LacksRecords(offset))));
            }
            if header.records > 0 {
                self.decode(header, &bytes[..], records)?;
            }
            // The search of a later span must lead to the next container, and to nothing within this one.
            if (range.end..offset).any(|at| bytes.get((at - start) as usize..).and_then(Header::parse).is_some()) {
                return Err(misfit());
            }
        }
        if next.is_some() == (offset < file.size()) { Ok(()) } else { Err(misfit()) }
    }

    /// Gives the records and the bases of the first container from an offset on, and its bytes.
    pub fn count(&self, file: &Object, start: u64) -> io::Result<[u64; 3]> {
        first_header(file, start.max(self.first_container)).map(|it| [it.records, it.bases, it.bytes()])
    }

    fn find_container(&self, file: &Object, range: Range<u64>) -> io::Result<Option<u64>> {
        if range.start <= self.first_container {
            return Ok((self.first_container < range.end).then_some(self.first_container));
        }
        search(file, range, MOST_HEADER_BYTES, |_, bytes| Ok(Header::parse(bytes).is_some()))
    }

    /// The decoder panics at some things that it does not expect, in sound files too.
    fn decode(&self, header: Header, bytes: impl Read, records: &mut Records) -> io::Result<()> {
        let _turn = self.turns.take();
        let (container, checksums) = header.read(bytes)?;
        IS_DECODING.set(true);
        let outcome = catch_unwind(AssertUnwindSafe(|| self.decode_slices(&container, &checksums, records)));
        IS_DECODING.set(false);
        outcome.unwrap_or_else(|_| Err(unsupported("CRAM with a feature that its decoder lacks")))
    }

    fn decode_slices(&self, container: &Container, checksums: &[Checksum], records: &mut Records) -> io::Result<()> {
        let (compression, mut letters, mut scores) = (container.compression_header()?, Vec::new(), Vec::new());
        // The library has no other way to say this, and asks for the sequences of a slice that spans several in any case.
        let needs_none = format!("{compression:?}").contains("external_reference_sequence_is_required: false");
        let reference = if needs_none { &self.blank_reference } else { &self.reference };
        for (slice, &checksum) in container.slices().zip(checksums) {
            let slice = slice?;
            let (core, mut external) = slice.decode_blocks()?;
            if needs_none {
                // One of these may be an embedded reference. In the others, what follows the data is never read.
                external.iter_mut().for_each(|(_, block)| block.to_mut().extend([b' '; PADDING]));
            }
            // A writer leaves out empty blocks, and the decoder looks for those of an empty read.
            for id in (0..=EMPTY_BLOCK).map(i32::from) {
                if external.iter().all(|it| it.0 != id) {
                    external.push((id, Default::default()));
                }
            }
            // The decoder names a nameless record by its number, which may be another's true name. Only those lie in a block.
            let is_made_up = |name: &[u8]| {
                name.iter().all(u8::is_ascii_digit)
                    && !external.iter().any(|(_, block)| block.as_ptr_range().contains(&name.as_ptr()))
            };
            let (header, mut needs_sum, mut sum) = (&self.dictionary.header, false, 0_u32);
            reference.with(|sequences, numbers| {
                let all = slice.records(sequences.clone(), header, &compression, &core, &external)?;
                for record in placed_in(&all, header, numbers)? {
                    let (flags, sequence) = (record.flags()?, record.reference_sequence_id(header).transpose()?);
                    letters.clear();
                    letters.extend(record.sequence().iter());
                    if let Some(number) = sequence.filter(|_| !needs_none && !flags.is_unmapped()) {
                        match checksum {
                            Checksum::None => self.dictionary.ensure_md5(number)?,
                            Checksum::OfReference => {}
                            Checksum::OfReads(_) => needs_sum |= self.dictionary.md5s[number].is_none(),
                        }
                    }
                    if matches!(checksum, Checksum::OfReads(_)) {
                        sum = sum.wrapping_add(crc32fast::hash(&letters));
                    }
                    scores.clear();
                    match record.quality_scores_ref() {
                        QualityScoresRef::Raw(raw) => scores.extend_from_slice(raw),
                        _ => record.quality_scores().iter().try_for_each(|score| score.map(|it| scores.push(it)))?,
                    }
                    let (name, data) = (record.name().map(|name| name.as_ref()), record.data());
                    let marked = name.filter(|name| is_made_up(name)).map(|name| [b"\0", name].concat());
                    // A read group that the header lacks is an ordinary tag.
                    let among_tags = || data.iter().flatten().find(|it| it.0 == Tag::READ_GROUP).map(|it| it.1);
                    records.add(Record {
                        name: marked.as_deref().or(name),
                        read_group: data.get(&Tag::READ_GROUP).and_then(Result::ok).or_else(among_tags),
                        flags,
                        places: Record::places_of(record, header),
                        letters: &mut letters,
                        scores: &scores,
                    })?;
                }
                Ok(())
            })?;
            if matches!(checksum, Checksum::OfReads(expected) if needs_sum && sum != expected) {
                return Err(other_bases());
            }
        }
        Ok(())
    }
}

/// Those of a slice's records that lie in a range of the sequences. Records without a place go with the last. A slice that is not
/// sorted cannot be taken range by range, since its batch would then depend on the memory.
fn placed_in<'a, R: sam::alignment::Record>(
    all: &'a [R],
    header: &sam::Header,
    numbers: Range<usize>,
) -> io::Result<&'a [R]> {
    let sequences = header.reference_sequences().len();
    let number =
        |record: &R| record.reference_sequence_id(header).and_then(Result::ok).unwrap_or(sequences).min(sequences - 1);
    if numbers.len() == sequences {
        return Ok(all);
    } else if !all.is_sorted_by_key(number) {
        return Err(io::Error::other(Cause::from(AlignmentError::ReferenceTooLarge)));
    }
    let [start, end] = [numbers.start, numbers.end].map(|bound| all.partition_point(|record| number(record) < bound));
    Ok(&all[start..end])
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

/// The header of the first container from an offset on.
fn first_header(file: &Object, start: u64) -> io::Result<Header> {
    let mut header = Header::default();
    search(file, start..u64::MAX, MOST_HEADER_BYTES, |_, bytes| {
        Ok(Header::parse(bytes).map(|it| header = it).is_some())
    })?;
    Ok(header)
}

fn header_at(file: &Object, offset: u64) -> io::Result<Option<Header>> {
    let mut bytes = Vec::with_capacity(MOST_HEADER_BYTES as usize);
    Positioned::new(file, offset).take(MOST_HEADER_BYTES).read_to_end(&mut bytes)?;
    Ok(Header::parse(&bytes))
}
