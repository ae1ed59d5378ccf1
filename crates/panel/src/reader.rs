//! Reads any range of a saved table or matrix.
//!
//! The files may hold anything. Whatever is wrong with them gives an error of the kind [`ErrorKind::InvalidData`], at once or
//! when the [`Totals`] of all ranges are compared with the description. Any other error may be this host's alone.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind};
use std::ops::{AddAssign, Range};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, all_ks};
use thresh_files::out::{KMER_INDEX, KMER_RECORDS, MANIFEST, MATRIX, RUN};

use crate::description::{Contents, Description, FORMAT};
use crate::key::Key;
use crate::layout::{INDEX_MARK, Layout, RECORDS_MARK, matrix_head};

/// A search ends once so few records are left, since reading those costs less than another call.
const NEAR_RECORDS: u64 = 128;
/// A range with fewer records cannot be parted, since its ends are known only that nearly.
pub(crate) const LEAST_RECORDS: usize = 8 * NEAR_RECORDS as usize;
/// The most entries of an index that are read at once.
const INDEX_ENTRIES: u64 = 8 << 10;

/// A table or a matrix in its folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub(crate) folder: PathBuf,
    pub(crate) description: Description,
}

/// The number of some records, and the sum of their digests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub kmers: u64,
    pub checksum: u32,
}

impl Totals {
    #[inline]
    pub fn of<const W: usize>(key: Key<W>, values: &[u64]) -> Self {
        Self { kmers: 1, checksum: key.digest(values) as u32 }
    }

    #[inline]
    pub fn plus(mut self, more: Self) -> Self {
        self += more;
        self
    }
}

impl AddAssign for Totals {
    #[inline]
    fn add_assign(&mut self, more: Self) {
        *self = Self { kmers: self.kmers + more.kmers, checksum: self.checksum.wrapping_add(more.checksum) };
    }
}

impl Saved {
    /// Reads the description in a folder, and checks that the files have its lengths and headers.
    pub fn at(folder: &Path) -> io::Result<Self> {
        let refusal = |why: &str| io::Error::new(ErrorKind::InvalidData, format!("{} {why}", folder.display()));
        let foreign = || refusal("holds no table and no matrix; give the OUT of `thresh count` or `thresh matrix`");
        if !folder.metadata().map_err(|error| unreadable(folder, error))?.is_dir() {
            return Err(refusal("is not a folder; give the OUT of `thresh count` or `thresh matrix`"));
        }
        let run =
            open(&folder.join(RUN)).map_err(|it| if it.kind() == ErrorKind::NotFound { foreign() } else { it })?;
        let description: Description = serde_json::from_reader(BufReader::new(run))
            .map_err(|error| if error.is_io() { unreadable(&folder.join(RUN), error.into()) } else { foreign() })?;
        if description.format != FORMAT || !all_ks().any(|k| k == description.k) {
            return Err(refusal("was made by a later version of thresh; use that"));
        }
        let saved = Self { folder: folder.to_owned(), description };
        if folder.join(MANIFEST).exists() && !saved.files().all(|path| path.exists()) {
            return Err(refusal("was left in --parts; join those that its manifest.json lists, in that folder"));
        }
        saved.open()?.check_frames()?;
        Ok(saved)
    }

    /// The file of the records, and then that of the index if there is one.
    pub(crate) fn files(&self) -> impl Iterator<Item = PathBuf> {
        let is_table = matches!(self.description.contents, Contents::Table { .. });
        (if is_table { &[KMER_RECORDS, KMER_INDEX][..] } else { &[MATRIX] }).iter().map(|name| self.folder.join(name))
    }

    pub(crate) fn open(&self) -> io::Result<Reader<'_>> {
        let mut files = self.files().map(|path| io::Result::Ok(Source { file: open(&path)?, path }));
        let (records, index) = (files.next().expect("there are records")?, files.next().transpose()?);
        let start = if index.is_some() { RECORDS_MARK.len() } else { matrix_head(0, 0).len() } as u64;
        Ok(Reader { saved: self, layout: Layout::of(&self.description), start, records, index })
    }

    /// Fails unless these are the totals of the records that were written.
    pub(crate) fn verify(&self, totals: Totals) -> io::Result<()> {
        let Description { kmers, checksum, .. } = self.description;
        if totals == (Totals { kmers, checksum }) { Ok(()) } else { Err(self.damage()) }
    }

    pub(crate) fn damage(&self) -> io::Error {
        let place = self.folder.display();
        let complaint =
            format!("the k-mers in {place} are damaged, or are not those of its {RUN}; restore it, or make it again");
        io::Error::new(ErrorKind::InvalidData, complaint)
    }
}

/// Opening a named pipe would wait for ever.
pub(crate) fn open(path: &Path) -> io::Result<File> {
    let if_regular =
        |it: std::fs::Metadata| if it.is_file() { File::open(path) } else { Err(io::Error::other("it is not a file")) };
    path.metadata().and_then(if_regular).map_err(|error| unreadable(path, error))
}

pub(crate) fn unreadable(path: &Path, error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display()))
}

/// A file whose errors name it.
struct Source {
    file: File,
    path: PathBuf,
}

impl Source {
    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => self.flaw("is cut short"),
            _ => unreadable(&self.path, error),
        })
    }

    /// Fails unless the file has this head and this tail, with so many bytes between them.
    fn check_frame(&self, head: &[u8], body: u128, tail: &[u8]) -> io::Result<()> {
        let found = self.file.metadata().map_err(|error| unreadable(&self.path, error))?.len();
        let expected = body + (head.len() + tail.len()) as u128;
        if expected != found.into() {
            let flaw = if expected > found.into() { "is cut short" } else { "is too long" };
            return Err(self.flaw(&format!("{flaw}: it has {found} bytes, and should have {expected}")));
        }
        for (expected, offset) in [(head, 0), (tail, found - tail.len() as u64)] {
            let mut found = vec![0; expected.len()];
            self.read(&mut found, offset)?;
            if found != expected {
                return Err(self.flaw(&format!("is damaged, or is not the file that its {RUN} describes")));
            }
        }
        Ok(())
    }

    fn flaw(&self, flaw: &str) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("{} {flaw}; restore it, or make it again", self.path.display()))
    }
}

/// Consecutive records, in ascending order.
#[derive(Default)]
pub(crate) struct Block<const W: usize> {
    keys: Vec<Key<W>>,
    /// The count of each key, or the words of its bits.
    values: Vec<u64>,
    values_per_key: usize,
    bytes: Vec<u8>,
}

impl<const W: usize> Block<W> {
    /// The keys in a range, with their values.
    pub fn within(&self, range: &Range<Key<W>>) -> impl ExactSizeIterator<Item = (Key<W>, &[u64])> {
        let [start, end] = [range.start, range.end].map(|bound| self.keys.partition_point(|&key| key < bound));
        let values = self.values[start * self.values_per_key..].chunks_exact(self.values_per_key);
        self.keys[start..end].iter().copied().zip(values)
    }

    /// Whether the key would be among these if the file had it.
    pub fn spans(&self, key: Key<W>) -> bool {
        self.keys.first().zip(self.keys.last()).is_some_and(|(&first, &last)| first <= key && key <= last)
    }

    pub fn get(&self, key: Key<W>) -> Option<&[u64]> {
        Some(&self.values[self.keys.binary_search(&key).ok()? * self.values_per_key..][..self.values_per_key])
    }
}

/// The open files of a table or a matrix.
pub(crate) struct Reader<'a> {
    saved: &'a Saved,
    layout: Layout,
    /// The offset of the first record.
    start: u64,
    records: Source,
    index: Option<Source>,
}

impl Reader<'_> {
    fn check_frames(&self) -> io::Result<()> {
        let (layout, Description { k, kmers, contents, .. }) = (self.layout, &self.saved.description);
        let body = u128::from(*kmers) * layout.record_bytes() as u128;
        match *contents {
            Contents::Matrix { ref samples, .. } if samples.is_empty() => Err(self.saved.damage()),
            Contents::Matrix { ref samples, .. } => {
                self.records.check_frame(&matrix_head(*k, samples.len()), body, &[])
            }
            Contents::Table { min_count, max_count, .. } => {
                self.records.check_frame(RECORDS_MARK, body, RECORDS_MARK)?;
                let (index, tail) = (self.index.as_ref(), layout.index_tail(*kmers, min_count, max_count));
                index.expect("a table has an index").check_frame(INDEX_MARK, 8 * u128::from(layout.prefixes()), &tail)
            }
        }
    }

    /// One of so many ranges that have equal shares of the records, and together cover all keys.
    pub fn share<const W: usize>(&self, number: u64, shares: u64) -> io::Result<Range<Key<W>>> {
        let kmers = self.saved.description.kmers;
        let bound = |number: u64| match (u128::from(number) * u128::from(kmers) / u128::from(shares)) as u64 {
            _ if number == 0 => Ok(Key::FIRST),
            record if record == kmers => Ok(Key::END),
            record => self.key_at(self.prefix_at(record)?, record, &mut Block::default()),
        };
        Ok(bound(number)?..bound(number + 1)?)
    }

    /// Fills a block with a few records, among which is that of this key if there is one.
    pub fn read_around<const W: usize>(&self, key: Key<W>, block: &mut Block<W>) -> io::Result<()> {
        self.read(self.search(key, block)?, [self.layout.prefix_of(key); 2], block)
    }

    /// Fills a block with the records of a range, and with a few beyond its ends. If those are more than `most`, which must be
    /// [`LEAST_RECORDS`] at least, it gives a key that parts them about evenly instead.
    pub fn read_unless_over<const W: usize>(
        &self,
        keys: &Range<Key<W>>,
        most: u64,
        block: &mut Block<W>,
    ) -> io::Result<Option<Key<W>>> {
        let records = self.search(keys.start, block)?.start..self.search(keys.end, block)?.end;
        if keys.start > keys.end || records.start > records.end {
            return Err(self.saved.damage());
        }
        if records.end - records.start <= most {
            return self
                .read(records, [keys.start, keys.end].map(|key| self.layout.prefix_of(key)), block)
                .map(|()| None);
        }
        let record = records.start.midpoint(records.end);
        let middle = self.key_at(self.prefix_at(record)?, record, block)?;
        if keys.start < middle && middle < keys.end { Ok(Some(middle)) } else { Err(self.saved.damage()) }
    }

    /// Fills a block with some records, given the least and the greatest prefix that they may have.
    fn read<const W: usize>(
        &self,
        records: Range<u64>,
        [first, last]: [u64; 2],
        block: &mut Block<W>,
    ) -> io::Result<()> {
        self.load(records.clone(), block)?;
        for start in (first..last).step_by(INDEX_ENTRIES as usize) {
            for (prefix, end) in (start..).zip(self.first_records(start + 1..last.min(start + INDEX_ENTRIES) + 1)?) {
                self.decode(prefix, (end.clamp(records.start, records.end) - records.start) as usize, block);
            }
        }
        self.decode(last, (records.end - records.start) as usize, block);
        if block.keys.is_sorted_by(|a, b| a.0.is_less_than(b.0)) { Ok(()) } else { Err(self.saved.damage()) }
    }

    /// Gives a few records. All before them have lesser keys than this one, and all after them have greater ones.
    fn search<const W: usize>(&self, key: Key<W>, scratch: &mut Block<W>) -> io::Result<Range<u64>> {
        let mut records = self.with_prefix_of(key)?;
        while records.end - records.start > NEAR_RECORDS {
            let middle = records.start.midpoint(records.end);
            match self.key_at(self.layout.prefix_of(key), middle, scratch)? <= key {
                true => records.start = middle,
                false => records.end = middle,
            }
        }
        Ok(records)
    }

    /// The records that have the same prefix as a key.
    fn with_prefix_of<const W: usize>(&self, key: Key<W>) -> io::Result<Range<u64>> {
        let prefix = self.layout.prefix_of(key);
        self.first_records(prefix..prefix + 2).map(|it| it[0]..it[1])
    }

    /// The number of the first record of each prefix. That of the prefix after the last is the number of all.
    fn first_records(&self, prefixes: Range<u64>) -> io::Result<Vec<u64>> {
        let kmers = self.saved.description.kmers;
        let Some(index) = &self.index else { return Ok(prefixes.map(|prefix| prefix * kmers).collect()) };
        let mut entries = vec![[0; 8]; (prefixes.end - prefixes.start) as usize];
        index.read(entries.as_flattened_mut(), INDEX_MARK.len() as u64 + 8 * prefixes.start)?;
        let entries = Vec::from_iter(entries.into_iter().map(u64::from_le_bytes));
        if entries.is_sorted() && entries.last() <= Some(&kmers) { Ok(entries) } else { Err(self.saved.damage()) }
    }

    fn prefix_at(&self, record: u64) -> io::Result<u64> {
        let mut prefixes = 0..self.layout.prefixes();
        while prefixes.end - prefixes.start > 1 {
            let middle = prefixes.start.midpoint(prefixes.end);
            match self.first_records(middle..middle + 1)?[0] <= record {
                true => prefixes.start = middle,
                false => prefixes.end = middle,
            }
        }
        Ok(prefixes.start)
    }

    fn key_at<const W: usize>(&self, prefix: u64, record: u64, scratch: &mut Block<W>) -> io::Result<Key<W>> {
        self.load(record..record + 1, scratch)?;
        self.decode(prefix, 1, scratch);
        Ok(scratch.keys[0])
    }

    /// Empties a block, and gives it the bytes of some records, with room for a key before them and for a count after them.
    fn load<const W: usize>(&self, records: Range<u64>, block: &mut Block<W>) -> io::Result<()> {
        let bytes = (records.end - records.start) as usize * self.layout.record_bytes();
        if block.bytes.len() < 8 * W + bytes + 4 {
            block.bytes.resize(8 * W + bytes + 4, 0);
        }
        block.keys.clear();
        block.values.clear();
        block.values_per_key = self.layout.value_bytes.div_ceil(8);
        let offset = self.start + records.start * self.layout.record_bytes() as u64;
        self.records.read(&mut block.bytes[8 * W..][..bytes], offset)
    }

    /// Decodes further records of a block, which have this prefix, until it has so many.
    #[inline]
    fn decode<const W: usize>(&self, prefix: u64, records: usize, block: &mut Block<W>) {
        let (layout, Block { keys, values, bytes, .. }) = (self.layout, block);
        let offsets = (keys.len()..records).map(move |record| record * layout.record_bytes());
        if self.index.is_some() {
            let (first, read) = (layout.first_key(prefix), layout.count_reader());
            let bytes = &bytes[layout.key_bytes..];
            let decoded = offsets.map(move |offset| read(first, &bytes[offset..]));
            keys.extend(decoded.clone().map(|(key, _)| key));
            values.extend(decoded.map(|(_, count)| count));
        } else {
            for words in offsets.map(|offset| bytes[8 * W + offset..][..layout.record_bytes()].as_chunks().0) {
                keys.push(Key(Kmer(std::array::from_fn(|at| u64::from_le_bytes(words[at])))));
                words[W..].iter().for_each(|&word| values.push(u64::from_le_bytes(word)));
            }
        }
    }
}
