//! Reads any range of a saved table or matrix.
//!
//! The files may hold anything. Whatever is wrong with them gives an error of the kind [`ErrorKind::InvalidData`], at once or
//! when the [`Totals`] of all ranges are compared with the description. Any other error may be this host's alone.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::ops::{AddAssign, Range};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, all_ks};
use thresh_files::out::{KMER_INDEX, KMER_RECORDS, MANIFEST, MATRIX, RECEIPT, RUN};

use crate::description::{Contents, Description, FORMAT};
use crate::key::Key;
use crate::layout::{INDEX_MARK, Layout, RECORDS_MARK, matrix_head};

/// A search ends once so few records are left, since reading those costs less than another call.
const NEAR_RECORDS: u64 = 128;
/// The most entries of an index that are read at once.
const INDEX_ENTRIES: u64 = 8 << 10;
/// The description of a million samples is smaller.
const MOST_RUN_BYTES: u64 = 256 << 20;

/// A table or a matrix in its folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    pub(crate) folder: PathBuf,
    pub(crate) description: Description,
}

/// What `run.json` has beside the description, unless an earlier release wrote it.
#[derive(Deserialize)]
pub(crate) struct Checksums {
    pub thresholds_checksum: Option<u32>,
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
        // A command may have been killed as it replaced them.
        Self::read(folder).or_else(|error| thresh_files::recover(folder).map_or(Err(error), |()| Self::read(folder)))
    }

    pub(crate) fn read(folder: &Path) -> io::Result<Self> {
        let refusal = |why: &str| io::Error::new(ErrorKind::InvalidData, format!("{} {why}", folder.display()));
        let foreign = || refusal("holds no table and no matrix; give the OUT of `thresh count` or `thresh matrix`");
        if !folder.metadata().map_err(|error| unreadable(folder, error))?.is_dir() {
            return Err(refusal("is not a folder; give the OUT of `thresh count` or `thresh matrix`"));
        }
        let (path, mut run) = (folder.join(RUN), Vec::new());
        let file = open(&path).map_err(|it| if it.kind() == ErrorKind::NotFound { foreign() } else { it })?;
        file.take(MOST_RUN_BYTES).read_to_end(&mut run).map_err(|error| unreadable(&path, error))?;
        if !thresh_files::is_as_written(folder, RUN, &run).map_err(|error| unreadable(&folder.join(RECEIPT), error))? {
            return Err(refusal(&format!(
                "has a {RUN} that its {RECEIPT} does not list; restore both, or make it again"
            )));
        }
        let description: Description = serde_json::from_slice(&run).map_err(|_| foreign())?;
        if description.format != FORMAT || !all_ks().any(|k| k == description.k) {
            return Err(refusal("was made by a later version of thresh; use that"));
        }
        let is_sound = |it: Checksums| it.thresholds_checksum.is_none_or(|it| it == description.thresholds_checksum());
        if !serde_json::from_slice(&run).is_ok_and(is_sound) {
            return Err(refusal(&format!("has a damaged {RUN}; restore it, or make it again")));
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

    /// Whether this host finds that one of its files is not there.
    pub(crate) fn is_gone(&self) -> bool {
        let is_absent = |error: io::Error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory);
        self.files().any(|path| path.metadata().is_err_and(is_absent))
    }

    pub(crate) fn open(&self) -> io::Result<Reader<'_>> {
        let mut files = self.files().map(Source::open);
        let (records, index) = (files.next().expect("there are records")?, files.next().transpose()?);
        let start = if index.is_some() { RECORDS_MARK.len() } else { matrix_head(0, 0).len() } as u64;
        Ok(Reader { saved: self, layout: Layout::of(&self.description), start, records, index })
    }

    /// Fails unless these are the totals of the records that were written.
    pub(crate) fn verify(&self, totals: Totals) -> io::Result<()> {
        if totals == self.totals() { Ok(()) } else { Err(self.damage()) }
    }

    pub(crate) fn totals(&self) -> Totals {
        Totals { kmers: self.description.kmers, checksum: self.description.checksum }
    }

    pub(crate) fn damage(&self) -> io::Error {
        let place = self.folder.display();
        let complaint =
            format!("the k-mers in {place} are damaged, or are not those of its {RUN}; restore it, or make it again");
        io::Error::new(ErrorKind::InvalidData, complaint)
    }
}

pub(crate) fn open(path: &Path) -> io::Result<File> {
    thresh_files::open_to_read(path).map_err(|error| unreadable(path, error))
}

pub(crate) fn unreadable(path: &Path, error: io::Error) -> io::Error {
    thresh_files::reworded(&error, format!("cannot read {}: {error}", path.display()))
}

/// A file whose errors name it.
pub(crate) struct Source {
    file: File,
    path: PathBuf,
}

impl Source {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        Ok(Self { file: open(&path)?, path })
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(|error| unreadable(&self.path, error))?.len())
    }

    pub fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => self.flaw("is cut short"),
            _ => unreadable(&self.path, error),
        })
    }

    /// Fails unless the file has this head and this tail, with so many bytes between them.
    fn check_frame(&self, head: &[u8], body: u128, tail: &[u8]) -> io::Result<()> {
        let found = self.len()?;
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

/// Where some consecutive records are.
pub(crate) struct Span {
    records: Range<u64>,
    /// The least and the greatest prefix that they may have.
    prefixes: [u64; 2],
}

impl Span {
    pub fn len(&self) -> usize {
        (self.records.end - self.records.start) as usize
    }
}

/// Consecutive records, in ascending order.
#[derive(Default)]
pub(crate) struct Block<const W: usize> {
    keys: Vec<Key<W>>,
    /// The count of each key, or the words of its bits.
    values: Vec<u64>,
    values_per_key: usize,
    pub bytes: Vec<u8>,
}

impl<const W: usize> Block<W> {
    /// The keys, with their values.
    pub fn records(&self) -> impl Iterator<Item = (Key<W>, &[u64])> {
        self.keys.iter().copied().zip(self.values.chunks_exact(self.values_per_key))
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
    pub saved: &'a Saved,
    pub layout: Layout,
    /// The offset of the first record.
    start: u64,
    records: Source,
    index: Option<Source>,
}

impl Reader<'_> {
    /// When each file was last written to.
    pub fn times(&self) -> io::Result<Vec<SystemTime>> {
        let time =
            |it: &Source| it.file.metadata().and_then(|it| it.modified()).map_err(|error| unreadable(&it.path, error));
        self.index.iter().chain([&self.records]).map(time).collect()
    }

    /// Fails unless the open records are still the ones in their folder.
    pub fn ensure_in_place(&self) -> io::Result<()> {
        let Source { file, path } = &self.records;
        let inode = |found: io::Result<Metadata>| found.map(|it| it.ino()).map_err(|error| unreadable(path, error));
        if inode(file.metadata())? == inode(path.metadata())? { Ok(()) } else { Err(self.saved.damage()) }
    }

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

    /// Fills a block with a few records, among which is that of this key if there is one. Gives the number of the first.
    pub fn read_around<const W: usize>(&self, key: Key<W>, block: &mut Block<W>) -> io::Result<u64> {
        let span = Span { records: self.search(key, block)?, prefixes: [self.layout.prefix_of(key); 2] };
        self.read(&span, block).map(|()| span.records.start)
    }

    /// Finds the records of a range.
    pub fn find<const W: usize>(&self, keys: &Range<Key<W>>, scratch: &mut Block<W>) -> io::Result<Span> {
        let mut first_from = |key| {
            io::Result::Ok(self.read_around(key, scratch)? + scratch.keys.partition_point(|&other| other < key) as u64)
        };
        let records = first_from(keys.start)?..first_from(keys.end)?;
        if keys.start > keys.end || records.start > records.end {
            return Err(self.saved.damage());
        }
        Ok(self.span(records, keys.clone()))
    }

    /// Describes some records, whose keys lie within these or at their end.
    pub fn span<const W: usize>(&self, records: Range<u64>, keys: Range<Key<W>>) -> Span {
        Span { records, prefixes: [keys.start, keys.end].map(|key| self.layout.prefix_of(key)) }
    }

    /// Gives a key that parts a range evenly, given its records. There must be two at least.
    pub fn middle<const W: usize>(&self, keys: &Range<Key<W>>, Span { records, .. }: &Span) -> io::Result<Key<W>> {
        let record = records.start.midpoint(records.end);
        let middle = self.key_at(self.prefix_at(record)?, record, &mut Block::default())?;
        if keys.start < middle && middle < keys.end { Ok(middle) } else { Err(self.saved.damage()) }
    }

    /// Fills a block with some records.
    pub fn read<const W: usize>(&self, span: &Span, block: &mut Block<W>) -> io::Result<()> {
        let Block { keys, values, values_per_key, bytes } = block;
        *values_per_key = self.layout.value_bytes.div_ceil(8);
        keys.clear();
        values.clear();
        if self.index.is_some() {
            return self.fold_counts(span, bytes, (), |(), key, count| {
                keys.push(key);
                values.push(count);
            });
        }
        let words = self.load::<W>(span, bytes)?[8 * W..].as_chunks().0;
        for words in words.chunks_exact(W + *values_per_key) {
            keys.push(Key(Kmer(std::array::from_fn(|at| u64::from_le_bytes(words[at])))));
            words[W..].iter().for_each(|&word| values.push(u64::from_le_bytes(word)));
        }
        if keys.iter().chain([&Key::END]).is_sorted_by(|a, b| a.0.is_less_than(b.0)) {
            Ok(())
        } else {
            Err(self.saved.damage())
        }
    }

    /// Folds the keys and the counts of some records of a table, without keeping them.
    #[inline]
    pub fn fold_counts<const W: usize, T>(
        &self,
        span: &Span,
        buffer: &mut Vec<u8>,
        mut state: T,
        mut add: impl FnMut(T, Key<W>, u64) -> T,
    ) -> io::Result<T> {
        let (layout, &Span { ref records, prefixes: [first, last] }) = (self.layout, span);
        let (mut bytes, read) = (&self.load::<W>(span, buffer)?[layout.key_bytes..], layout.count_reader());
        let (mut record, mut before, mut ascents) = (records.start, Key::END, 0);
        for start in (first..=last).step_by(INDEX_ENTRIES as usize) {
            let ends = match first == last {
                true => vec![records.end],
                false => self.first_records(start + 1..(last + 1).min(start + INDEX_ENTRIES) + 1)?,
            };
            for (prefix, end) in (start..).zip(ends) {
                let (first_key, end) = (layout.first_key(prefix), end.clamp(record, records.end));
                for _ in record..end {
                    let (key, count) = read(first_key, bytes);
                    ascents += usize::from(before.0.is_less_than(key.0));
                    (state, before, bytes) = (add(state, key, count), key, &bytes[layout.record_bytes()..]);
                }
                record = end;
            }
        }
        if record == records.end && ascents + 1 >= span.len() { Ok(state) } else { Err(self.saved.damage()) }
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
        self.read(&Span { records: record..record + 1, prefixes: [prefix; 2] }, scratch).map(|()| scratch.keys[0])
    }

    /// Gives the bytes of some records, with room for a key before them and for a count after them.
    fn load<'b, const W: usize>(&self, span: &Span, buffer: &'b mut Vec<u8>) -> io::Result<&'b [u8]> {
        let end = 8 * W + span.len() * self.layout.record_bytes();
        if buffer.len() < end + 4 {
            buffer.resize(end + 4, 0);
        }
        let offset = self.start + span.records.start * self.layout.record_bytes() as u64;
        self.records.read(&mut buffer[8 * W..end], offset).map(|()| &buffer[..end + 4])
    }
}
