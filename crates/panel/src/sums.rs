//! `kmers.sums`, by which a few records of a table or a matrix are checked without the rest.
//!
//! The records are cut into *blocks* of about 8 KB. A block begins at each record whose hash is low enough, so the file does not depend on
//! how the work was divided. It has an *entry* for each block: the first key, and the [`Totals`] of all records before that. The first entry has
//! [`Key::FIRST`], and one more at the end has [`Key::END`]. An entry is the words of its key and two more, all little-endian.
//!
//! The entries need no checksum of their own. Each is compared with the records that it points to, so damage to either shows.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;

use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};
use thresh_files::out::KMER_SUMS;

use crate::Pieces;
use crate::key::Key;
use crate::layout::Layout;
use crate::reader::{Block, Reader, Source, Totals};

const BLOCK_BYTES: usize = 8 << 10;
/// No block is so many times as long as the mean, unless an entry is damaged.
const MOST_BLOCK_OVER_MEAN: u64 = 64;
/// A search ends once so few entries are left, and reads those.
const NEAR_ENTRIES: u64 = 256;

/// The mean number of records in a block.
pub(crate) fn records_per_block(layout: Layout) -> u64 {
    BLOCK_BYTES.div_ceil(layout.record_bytes()) as u64
}

#[derive(Clone, Copy, PartialEq)]
struct Entry<const W: usize> {
    key: Key<W>,
    before: Totals,
}

impl<const W: usize> Entry<W> {
    const BYTES: usize = 8 * (W + 2);

    fn write(self, bytes: &mut Vec<u8>) {
        let words = self.key.0.0.into_iter().chain([self.before.kmers, self.before.checksum.into()]);
        bytes.extend(words.flat_map(u64::to_le_bytes));
    }

    fn all_in(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.chunks_exact(Self::BYTES).map(|bytes| {
            let word = |at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
            Self {
                key: Key(Kmer(std::array::from_fn(word))),
                before: Totals { kmers: word(W), checksum: word(W + 1) as u32 },
            }
        })
    }
}

/// Adds up consecutive records as they are written.
pub(crate) struct Summer {
    /// A record with a lesser hash begins a block.
    bound: u64,
    entries: Vec<u8>,
    totals: Totals,
}

/// The entries of consecutive records, whose totals count from the first of those.
pub(crate) struct Summed {
    entries: Pieces,
    pub totals: Totals,
}

impl Summer {
    pub fn new(layout: Layout) -> Self {
        Self { bound: u64::MAX / records_per_block(layout), entries: Vec::new(), totals: Totals::default() }
    }

    #[inline]
    pub fn add<const W: usize>(&mut self, key: Key<W>, values: &[u64]) {
        if key.digest(values) <= self.bound {
            Entry { key, before: self.totals }.write(&mut self.entries);
        }
        self.totals += Totals::of(key, values);
    }

    pub fn finish(self, team: &Team) -> io::Result<Summed> {
        let mut entries = Pieces::default();
        entries.push(team, self.entries).map(|()| Summed { entries, totals: self.totals })
    }
}

/// Gives this node's range of the file, from the entries of its range of the records. The whole team must call this.
pub(crate) fn file<const W: usize>(team: &Team, own: Vec<Summed>) -> Result<Pieces> {
    let totals = own.iter().fold(Totals::default(), |sum, it| sum.plus(it.totals));
    let lower = team.exclusive_scan(BTreeMap::from([((), totals)]), |a, b| a.plus(*b))?;
    let (mut before, mut body) = (lower.get(&()).copied().unwrap_or_default(), Pieces::default());
    for Summed { entries, totals } in own {
        for (_, piece) in entries.0 {
            let mut bytes = Vec::new();
            Entry::<W>::all_in(&piece.read()?)
                .for_each(|it| Entry { before: before.plus(it.before), ..it }.write(&mut bytes));
            body.push(team, bytes)?;
        }
        before += totals;
    }
    let [mut head, mut tail] = [Vec::new(), Vec::new()];
    Entry::<W> { key: Key::FIRST, before: Totals::default() }.write(&mut head);
    Entry::<W> { key: Key::END, before }.write(&mut tail);
    Ok(Pieces::of_file(team, &head, [body], &tail)?)
}

/// The open file.
pub(crate) struct Sums<const W: usize> {
    source: Source,
    entries: u64,
}

/// What one thread has last read.
#[derive(Default)]
pub(crate) struct Cursor<const W: usize> {
    entries: Vec<Entry<W>>,
    /// The keys that would be in `block` if the file had them.
    pub keys: Option<Range<Key<W>>>,
    pub block: Block<W>,
}

impl<const W: usize> Sums<W> {
    /// Gives `None` if the folder has no such file, as if an earlier release has written it, or only that of other records.
    pub fn open(reader: &Reader) -> io::Result<Option<Self>> {
        let source = match Source::open(reader.saved.folder.join(KMER_SUMS)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            source => source?,
        };
        let sums = Self { entries: source.len()? / Entry::<W>::BYTES as u64, source };
        let [first, last] = [(Key::FIRST, Totals::default()), (Key::END, reader.saved.totals())];
        let has = |at, (key, before)| io::Result::Ok(sums.read(at..at + 1)? == [Entry { key, before }]);
        Ok((sums.entries >= 2 && has(0, first)? && has(sums.entries - 1, last)?).then_some(sums))
    }

    fn read(&self, entries: Range<u64>) -> io::Result<Vec<Entry<W>>> {
        let mut bytes = vec![0; (entries.end - entries.start) as usize * Entry::<W>::BYTES];
        self.source.read(&mut bytes, entries.start * Entry::<W>::BYTES as u64)?;
        Ok(Entry::all_in(&bytes).collect())
    }

    /// Reads the block that a key belongs in, and checks it.
    pub fn read_block(&self, reader: &Reader, key: Key<W>, cursor: &mut Cursor<W>) -> io::Result<()> {
        let around = |entries: &[Entry<W>]| {
            let after = entries.partition_point(|entry| entry.key <= key);
            Some([*entries.get(after.checked_sub(1)?)?, *entries.get(after)?])
        };
        if around(&cursor.entries).is_none() {
            let mut near = 0..self.entries - 1;
            while near.end - near.start > NEAR_ENTRIES {
                let middle = near.start.midpoint(near.end);
                *if self.read(middle..middle + 1)?[0].key <= key { &mut near.start } else { &mut near.end } = middle;
            }
            cursor.entries = self.read(near.start..near.end + 1)?;
        }
        let (kmers, most) = (reader.saved.totals().kmers, MOST_BLOCK_OVER_MEAN * records_per_block(reader.layout));
        let is_plausible = |[own, next]: &[Entry<W>; 2]| {
            (own.key..next.key).contains(&key)
                && (own.before.kmers..=kmers.min(own.before.kmers.saturating_add(most))).contains(&next.before.kmers)
        };
        let [own, next] = around(&cursor.entries).filter(is_plausible).ok_or_else(|| reader.saved.damage())?;

        // The next block's first record is read too. It shows that no key lies between the two.
        let span = reader.span(own.before.kmers..kmers.min(next.before.kmers + 1), own.key..next.key);
        reader.read(&span, &mut cursor.block)?;
        let records = (next.before.kmers - own.before.kmers) as usize;
        let found = cursor
            .block
            .records()
            .take(records)
            .fold(own.before, |sum, (key, values)| sum.plus(Totals::of(key, values)));
        let key_at = |at| cursor.block.records().nth(at).map_or(Key::END, |(key, _)| key);
        if found != next.before || key_at(records) != next.key || own.before.kmers > 0 && key_at(0) != own.key {
            return Err(reader.saved.damage());
        }
        cursor.keys = Some(own.key..next.key);
        Ok(())
    }
}
