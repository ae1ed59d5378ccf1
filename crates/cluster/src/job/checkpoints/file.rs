//! The files in which a node keeps its portions of a checkpoint.
//!
//! A file is written once, by one process in one epoch. It is a series of records, each with a header and a body that
//! have a checksum apiece. The first record describes the whole checkpoint, and each of the others holds one portion or a [`Tally`].
//! A damaged body costs that portion, and a damaged header costs the rest of the file.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_assembly::Role;
use xxhash_rust::xxh3::xxh3_64;

use crate::platform::{Disk, File};

const PREFIX: &str = "checkpoint-";
/// A header holds the record's number, the length and the checksum of its body, and its own checksum.
const HEADER_BYTES: u64 = 32;
/// A node writes one file for so many portions of its own, up to a limit.
const PORTIONS_PER_FILE: usize = 16;
const MOST_FILES: usize = 8;
/// The number of the record that describes the checkpoint.
pub(super) const DESCRIPTION: u64 = u64::MAX;

/// The number of the portions that one rank has contributed. It is saved and copied as a portion is, in the number of an empty record.
/// So the survivors of a team can tell whether they have all portions, although no node has ever known how many there are.
pub(super) struct Tally {
    pub rank: usize,
    pub portions: usize,
}

impl Tally {
    const MARK: u64 = 1 << 63;

    pub fn number(&self) -> u64 {
        Self::MARK | (self.rank as u64) << 32 | self.portions as u64
    }

    pub fn of_number(number: u64) -> Option<Self> {
        let rest = number.checked_sub(Self::MARK)?;
        Some(Self { rank: (rest >> 32) as usize, portions: rest as u32 as usize })
    }
}

/// What the name of a file says about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Name {
    pub key: u64,
    pub version: u64,
    /// Tells apart the files that one node has of the same checkpoint.
    pub writer: u64,
}

impl Name {
    /// The names of all files of checkpoints on a disk.
    pub fn list(disk: &dyn Disk) -> io::Result<Vec<Self>> {
        let parse = |name: &String| {
            let mut fields = name.strip_prefix(PREFIX)?.split('-').map(|field| u64::from_str_radix(field, 16).ok());
            let parsed = Self { key: fields.next()??, version: fields.next()??, writer: fields.next()?? };
            (parsed.text() == *name).then_some(parsed)
        };
        let mut names = disk.list()?;
        names.sort();
        Ok(names.iter().filter_map(parse).collect())
    }

    pub fn text(self) -> String {
        format!("{PREFIX}{:016x}-{:016x}-{:016x}", self.key, self.version, self.writer)
    }
}

/// The lowest two bits of the key in a name tell the role.
pub(super) fn role_of(key_on_disk: u64) -> Role {
    [Role::Replacement, Role::Supplement, Role::Input, Role::Supplement][key_on_disk as usize % 4]
}

/// Where a record's body is.
#[derive(Clone)]
pub(super) struct Record {
    file: Arc<dyn File>,
    offset: u64,
    pub length: u64,
    checksum: u64,
}

impl Record {
    /// Reads the body and checks it. It blocks.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let mut body = vec![0; self.length as usize];
        self.file.read_at(self.offset, &mut body)?;
        if xxh3_64(&body) != self.checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a portion of a checkpoint fails its checksum"));
        }
        Ok(body)
    }
}

/// Gives the records of a file, each with its number, as far as their headers can be read. It blocks.
pub(super) fn records(file: &Arc<dyn File>) -> Vec<(u64, Record)> {
    let (mut records, mut offset, size) = (Vec::new(), 0, file.size().unwrap_or(0));
    let mut header = [[0; 8]; 4];
    while offset + HEADER_BYTES <= size && file.read_at(offset, header.as_flattened_mut()).is_ok() {
        let [number, length, checksum, own_checksum] = header.map(u64::from_le_bytes);
        offset += HEADER_BYTES;
        if own_checksum != xxh3_64(header[..3].as_flattened()) || length > size - offset {
            break;
        }
        records.push((number, Record { file: file.clone(), offset, length, checksum }));
        offset += length;
    }
    records
}

/// Appends records to new files in turn, from any number of threads. A filesystem lets only one thread write into a file
/// at a time, which in a virtual machine fills the page cache more slowly than the network brings the portions.
pub(super) struct Writer {
    files: Vec<OpenFile>,
    turn: AtomicUsize,
}

impl Writer {
    /// Makes enough files for about so many portions. Their writers count up from that of `name`.
    pub fn create(disk: &dyn Disk, name: Name, description: &[u8], portions: usize) -> io::Result<Self> {
        let create = |number: usize| {
            let name = Name { writer: name.writer.wrapping_add(number as u64), ..name };
            let file = OpenFile { file: disk.open(&name.text())?, end: Mutex::new(0) };
            file.append(DESCRIPTION, description).map(|_| file)
        };
        let files = (0..(portions / PORTIONS_PER_FILE).clamp(1, MOST_FILES)).map(create).collect::<io::Result<_>>()?;
        Ok(Self { files, turn: AtomicUsize::new(0) })
    }

    pub fn append(&self, number: u64, body: &[u8]) -> io::Result<Record> {
        self.files[self.turn.fetch_add(1, Relaxed) % self.files.len()].append(number, body)
    }
}

struct OpenFile {
    file: Arc<dyn File>,
    end: Mutex<u64>,
}

impl OpenFile {
    fn append(&self, number: u64, body: &[u8]) -> io::Result<Record> {
        let (length, checksum) = (body.len() as u64, xxh3_64(body));
        let mut header = [number, length, checksum, 0].map(u64::to_le_bytes);
        header[3] = xxh3_64(header[..3].as_flattened()).to_le_bytes();
        let start = {
            let mut end = self.end.lock();
            let next = *end + HEADER_BYTES + length;
            std::mem::replace(&mut *end, next)
        };
        let offset = start + HEADER_BYTES;
        let written = self.file.write_at(start, header.as_flattened()).and_then(|()| self.file.write_at(offset, body));
        written.map_err(|error| io::Error::new(error.kind(), format!("cannot save a checkpoint: {error}")))?;
        Ok(Record { file: self.file.clone(), offset, length, checksum })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::platform::disk_in;

    #[test]
    fn many_portions_are_spread_over_files_that_each_describe_the_checkpoint() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, name) = (disk_in(folder.path()), Name { key: 1, version: 2, writer: u64::MAX });
        let writer = Writer::create(&*disk, name, &[7], 2 * PORTIONS_PER_FILE).unwrap();
        (4..7).for_each(|number| drop(writer.append(number, &[10 * number as u8]).unwrap()));
        let read = |name: Name| {
            assert_eq!((name.key, name.version), (1, 2));
            Vec::from_iter(records(&disk.open(&name.text()).unwrap()).iter().map(|it| (it.0, it.1.read().unwrap()[0])))
        };
        let files = Vec::from_iter(Name::list(&*disk).unwrap().into_iter().map(read));
        assert_eq!(files, [&[(DESCRIPTION, 7), (5, 50)][..], &[(DESCRIPTION, 7), (4, 40), (6, 60)]]);
    }

    #[test]
    fn damage_anywhere_in_a_file_never_gives_a_wrong_portion() {
        let folder = tempfile::tempdir().unwrap();
        let (disk, name) = (disk_in(folder.path()), Name { key: 1, version: 2, writer: 3 });
        let whole = [(DESCRIPTION, b"summary".to_vec()), (4, b"first".to_vec()), (9, b"second".to_vec())];
        let writer = Writer::create(&*disk, name, &whole[0].1, 2).unwrap();
        whole[1..].iter().for_each(|(number, body)| drop(writer.append(*number, body).unwrap()));
        assert_eq!(Name::list(&*disk).unwrap(), [name]);

        let path = folder.path().join(name.text());
        let bytes = std::fs::read(&path).unwrap();
        let sound_in = |bytes: &[u8]| -> Vec<(u64, Vec<u8>)> {
            std::fs::write(&path, bytes).unwrap();
            let records = records(&disk.open(&name.text()).unwrap());
            records.iter().filter_map(|(number, record)| Some((*number, record.read().ok()?))).collect()
        };
        assert_eq!(sound_in(&bytes), whole);
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            for sound in [sound_in(&flipped), sound_in(&bytes[..at])] {
                assert!(sound.len() < whole.len() && sound.iter().all(|record| whole.contains(record)));
            }
        }
    }
}
