//! Decodes the records of BAM that start in the blocks that start in a range of the file.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use noodles_bgzf::{self as bgzf, VirtualPosition};
use noodles_sam::alignment::record::data::field::Tag;

use super::records::{Record, Records};
use super::{Positioned, misfit, search};
use crate::bgzf::{HEADER_BYTES, MOST_BLOCK_BYTES, block_bytes};
use crate::object::Object;

/// The empty block with which every writer ends the file.
pub const END_MARK: &[u8] = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";
const MAGIC: &[u8; 4] = b"BAM\x01";
/// The fields that every record begins with, including its length.
const FIXED_BYTES: usize = 36;
/// A search takes so many records in a row, or all up to the end of the file, for proof.
const TELLING_RECORDS: usize = 4;

type Blocks<'a> = bgzf::io::Reader<BufReader<Positioned<&'a Object>>>;

pub fn is_bam(head: &[u8]) -> bool {
    let mut magic = [0; 4];
    block_bytes(head).is_some() && bgzf::io::Reader::new(head).read_exact(&mut magic).is_ok() && magic == *MAGIC
}

pub struct Bam {
    references: u32,
    /// Where the header ends.
    first_record: VirtualPosition,
}

impl Bam {
    /// Passes over the header. Nothing in its text matters, so it need not be valid.
    pub fn open(file: &Object) -> io::Result<Self> {
        let mut blocks = blocks_at(file, VirtualPosition::MIN)?;
        let mut skip_then_number = |bytes: u64| {
            let mut number = [0; 4];
            io::copy(&mut blocks.by_ref().take(bytes), &mut io::sink())?;
            blocks.read_exact(&mut number).map(|()| u32::from_le_bytes(number))
        };
        let text_bytes = skip_then_number(MAGIC.len() as u64)?;
        let references = skip_then_number(text_bytes.into())?;
        for _ in 0..references {
            let name_bytes = skip_then_number(0)?;
            skip_then_number(name_bytes.into())?;
        }
        Ok(Self { references, first_record: position(&mut blocks)? })
    }

    /// The offset of the block in which the header ends.
    pub fn start(&self) -> u64 {
        self.first_record.compressed()
    }

    pub fn read(&self, file: &Object, range: Range<u64>, records: &mut Records) -> io::Result<()> {
        const LETTERS: [[u8; 2]; 256] = {
            let (mut table, mut byte) = ([[0; 2]; 256], 0);
            while byte < 256 {
                table[byte] = [b"=ACNGNNNTNNNNNNN"[byte >> 4], b"=ACNGNNNTNNNNNNN"[byte & 15]];
                byte += 1;
            }
            table
        };
        let (mut letters, header) = (Vec::new(), Default::default());
        self.for_each_record(file, range, |record| {
            let (sequence, data) = (record.sequence(), record.data());
            letters.clear();
            letters.extend(sequence.as_bytes().iter().map(|&byte| LETTERS[usize::from(byte)]));
            records.add(Record {
                name: record.name().map(|name| name.as_ref()),
                read_group: data.get(&Tag::READ_GROUP).and_then(Result::ok),
                flags: record.flags(),
                places: Record::places_of(record, &header),
                letters: &mut letters.as_flattened_mut()[..sequence.len()],
                scores: record.quality_scores().as_bytes(),
            })
        })
    }

    /// Gives the reads in a range, their bases, and the bytes that they take.
    pub fn count(&self, file: &Object, range: Range<u64>) -> io::Result<[u64; 3]> {
        let (mut reads, mut bases, bytes) = (0, 0, range.end - range.start);
        self.for_each_record(file, range, |record| {
            if Record::is_primary(record.flags()) {
                (reads, bases) = (reads + 1, bases + record.sequence().len() as u64);
            }
            Ok(())
        })?;
        Ok([reads, bases, bytes])
    }

    fn for_each_record(
        &self,
        file: &Object,
        range: Range<u64>,
        mut visit: impl FnMut(&noodles_bam::Record) -> io::Result<()>,
    ) -> io::Result<()> {
        let Some(first) = self.find_record(file, range.clone())? else { return Ok(()) };
        let (mut reader, mut record) = (noodles_bam::io::Reader::from(blocks_at(file, first)?), Default::default());
        loop {
            let next = position(reader.get_mut())?;
            let unread = reader.get_mut().fill_buf()?;
            if unread.is_empty() {
                return self.find_record(file, range.end..next.compressed())?.map_or(Ok(()), |_| Err(misfit()));
            } else if next.compressed() >= range.end {
                let found = self.find_record(file, range.end..next.compressed() + 1)?;
                return if found == Some(next) { Ok(()) } else { Err(misfit()) };
            } else if unread.first_chunk().is_some_and(|&length| !is_record_length(u32::from_le_bytes(length))) {
                // The decoder would make room for it.
                return Err(misfit());
            }
            reader.read_record(&mut record)?;
            visit(&record)?;
        }
    }

    /// Finds the first record that starts in a block that starts in `range`.
    fn find_record(&self, file: &Object, range: Range<u64>) -> io::Result<Option<VirtualPosition>> {
        if range.start <= self.start() {
            return Ok((self.start() < range.end).then_some(self.first_record));
        }
        // A block is followed by another, or by the end of the file.
        let is_block = |_, bytes: &[u8]| {
            let rest = block_bytes(bytes).and_then(|length| bytes.get(length..));
            Ok(rest.is_some_and(|rest| rest.is_empty() || block_bytes(rest).is_some()))
        };
        let Some(block) = search(file, range.clone(), (MOST_BLOCK_BYTES + HEADER_BYTES) as u64, is_block)? else {
            return Ok(None);
        };
        let mut blocks = blocks_at(file, VirtualPosition::new(block, 0).ok_or_else(misfit)?)?;
        loop {
            let start = position(&mut blocks)?.compressed();
            let text = blocks.fill_buf()?;
            if start >= range.end || text.is_empty() {
                return Ok(None);
            }
            for at in (0..text.len()).filter(|&at| self.may_begin_record(&text[at..], at == 0)) {
                let candidate = VirtualPosition::new(start, at as u16).ok_or_else(misfit)?;
                if self.has_records(file, candidate)? {
                    return Ok(Some(candidate));
                }
            }
            let length = text.len();
            blocks.consume(length);
        }
    }

    /// Rules out most places without inflating anything. Fields that reach beyond `text` are left to [`Self::has_records`].
    fn may_begin_record(&self, text: &[u8], may_be_nameless: bool) -> bool {
        let Some((fixed, rest)) = text.split_first_chunk() else { return true };
        let has_name = |[bytes, _]: [u64; 2]| rest.get(..bytes as usize).is_none_or(|it| is_name(it, may_be_nameless));
        self.lengths(fixed).is_some_and(has_name)
    }

    /// Whether what follows looks like records.
    fn has_records(&self, file: &Object, start: VirtualPosition) -> io::Result<bool> {
        let (mut blocks, mut bytes) = (blocks_at(file, start)?, Vec::new());
        for record in 0..TELLING_RECORDS {
            bytes.clear();
            blocks.by_ref().take(FIXED_BYTES as u64).read_to_end(&mut bytes)?;
            let Some([name_bytes, rest]) = bytes.first_chunk().and_then(|fixed| self.lengths(fixed)) else {
                return Ok(bytes.is_empty());
            };
            bytes.clear();
            blocks.by_ref().take(name_bytes).read_to_end(&mut bytes)?;
            if !is_name(&bytes, record > 0 || start.uncompressed() == 0)
                || io::copy(&mut blocks.by_ref().take(rest), &mut io::sink())? < rest
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Gives the bytes of a record's name and of all after it, if these can be its fixed fields.
    fn lengths(&self, fixed: &[u8; FIXED_BYTES]) -> Option<[u64; 2]> {
        let [length, reference, place, name, cigar, bases, mate_reference, mate_place, _] =
            bytemuck::cast::<_, [u32; 9]>(*fixed).map(u32::from_le);
        let are_placed = [reference, mate_reference].iter().all(|it| it.wrapping_add(1) <= self.references)
            && [place, mate_place].iter().all(|it| it.wrapping_add(1) >> 31 == 0);
        let [name, cigar, bases] = [name & 0xff, cigar & 0xffff, bases].map(u64::from);
        let rest = u64::from(length).checked_sub(FIXED_BYTES as u64 - 4 + name)?;
        (are_placed && is_record_length(length) && name > 0 && 4 * cigar + bases.div_ceil(2) + bases <= rest)
            .then_some([name, rest])
    }
}

/// The tags of long reads hold arrays of 0, 1 and 255, which often pass for all other fields. They can look like an empty name
/// too, so a search accepts that only where a record is likely.
fn is_name(bytes: &[u8], may_be_empty: bool) -> bool {
    let [name @ .., 0] = bytes else { return false };
    (may_be_empty || !name.is_empty()) && !name.iter().any(|&byte| byte.is_ascii_control() || byte >= 0xf8)
}

/// The longest reads of any sequencer take a few megabytes.
fn is_record_length(bytes: u32) -> bool {
    (FIXED_BYTES as u32 - 4..64 << 20).contains(&bytes)
}

fn blocks_at(file: &Object, start: VirtualPosition) -> io::Result<Blocks<'_>> {
    let mut blocks = bgzf::io::Reader::new(Positioned::buffered(file, 0));
    blocks.seek(start)?;
    Ok(blocks)
}

/// Where the next byte is. That is never in an empty block, unless the file ends.
fn position(blocks: &mut Blocks) -> io::Result<VirtualPosition> {
    blocks.fill_buf()?;
    Ok(blocks.virtual_position())
}
