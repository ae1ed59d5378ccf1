//! Merges tables and unfiltered matrices into one matrix.
//!
//! The keys are cut into ranges that have equal shares of the largest input. Each node takes consecutive ranges, so no k-mer
//! travels. A task reads its range of one input after another. As many inputs stay open as the process has descriptors for.
//! If a range has more k-mers than a thread has room for, as where the samples are not alike, it is halved.
//!
//! Every record is read once, and each input is compared with its checksum before anything is published. So are the bits of
//! each range's rows with those that were read. After a fault the new team merges all ranges again.

mod lists;

use std::io::{self, ErrorKind};
use std::num::Wrapping;
use std::ops::Range;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use thresh_assembly::{Phase, Progress};
use thresh_dna::with_width;
use thresh_exchange::{Interrupted, Result, Team};

use self::lists::{Entry, Lists, weigh};
use crate::description::{Contents, Description, FORMAT, Sample};
use crate::key::Key;
use crate::layout::{Layout, matrix_head};
use crate::panel::{Input, Panel};
use crate::reader::{Block, Reader, Span, Totals};
use crate::sums::{self, Summed, Summer};
use crate::{Pieces, Refusal};

const MERGE: Phase = Phase::named("merge");
/// The list of one input in one range should have about so many bytes, so that a few are merged in the cache.
const LIST_BYTES: usize = 256 << 10;
/// The least and the most that a thread's lists may take. It has the least without asking the pool.
const ROOM_BYTES: Range<usize> = 3 << 20..48 << 20;
/// The lists of all threads get one part in so many of the pool. A union takes as much again for a moment.
const POOL_PER_ROOM: usize = 4;
/// The lists of 64 samples are expected to be at most so many times as long as that of one.
const USUAL_GROWTH: usize = 5;
/// Rows are kept in pieces of about this size.
const PIECE_BYTES: usize = 2 << 20;
/// So many of the process's descriptors are allowed for each input that stays open. It takes up to two, and connections need the rest.
const DESCRIPTORS_PER_OPEN_INPUT: u64 = 4;

/// A matrix, of whose two files this node has one range each.
pub struct Merged {
    /// That of the whole matrix.
    pub description: Description,
    /// `kmers.table`.
    pub rows: Pieces,
    /// `kmers.sums`.
    pub sums: Pieces,
}

/// Makes the matrix of a panel. The whole team must call this. `refuse` ends the
/// job because an input is damaged.
pub fn merge(
    team: &Team,
    progress: &dyn Progress,
    panel: &Panel,
    refuse: impl Fn(Refusal) -> Interrupted + Sync,
) -> Result<Merged> {
    progress.enter(panel.k(), MERGE);
    ensure_none_is_gone(team, panel, &refuse)?;
    let own_room =
        (team.pool().limit() as usize / team.threads() / POOL_PER_ROOM).clamp(ROOM_BYTES.start, ROOM_BYTES.end);
    let room = team.all_reduce(own_room, usize::min)?;
    let _room = team.pool().reserve(2 * (room - ROOM_BYTES.start) * team.threads())?;
    merge_within(room, team, progress, panel, refuse)
}

/// A node that misses an input fails, since the fault may be its host's. The next team finds out here if all miss it.
fn ensure_none_is_gone(team: &Team, panel: &Panel, refuse: impl Fn(Refusal) -> Interrupted) -> Result<()> {
    let gone = Vec::from_iter((0..panel.inputs.len()).filter(|&at| panel.inputs[at].saved.is_gone()));
    let common = |a: Vec<usize>, b: Vec<usize>| a.into_iter().filter(|at| b.binary_search(at).is_ok()).collect();
    team.all_reduce(gone, common)?.first().map_or(Ok(()), |&at| {
        let place = panel.inputs[at].saved.folder.display();
        Err(refuse(format!("{place} has been moved or deleted during the merge; put it back, or mend the sheet")))
    })
}

/// Merges with so many bytes for the lists of each thread, which must be the same on every node.
fn merge_within(
    room: usize,
    team: &Team,
    progress: &dyn Progress,
    panel: &Panel,
    refuse: impl Fn(Refusal) -> Interrupted + Sync,
) -> Result<Merged> {
    let blame = |error: io::Error| match error.kind() {
        ErrorKind::InvalidData => refuse(error.to_string()),
        _ => Interrupted::Local(error.to_string()),
    };
    let most_open = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTORS_PER_OPEN_INPUT;
    let open = panel.inputs.iter().take(most_open as usize).map(|input| input.saved.open());
    let open = open.collect::<io::Result<_>>().map_err(blame)?;
    let merger = Merger { team, progress, panel, open, words: panel.samples().div_ceil(64), room, blame: &blame };
    let (sums, rows) = with_width!(panel.k(), W => merger.merge_own_ranges::<W>())?;
    // A matrix of tables that have been moved or replaced meanwhile would not be what the sheet now says.
    merger.open.iter().try_for_each(Reader::ensure_in_place).map_err(blame)?;
    let (rows, summed): (Vec<_>, Vec<_>) = rows.into_iter().map(|Rows { bytes, summed }| (bytes, summed)).unzip();

    let Sums { read, written: Totals { kmers, checksum } } = team.all_reduce(sums, Sums::plus)?;
    let mut samples = Vec::new();
    for (input, (totals, present)) in panel.inputs.iter().zip(read) {
        input.saved.verify(totals).map_err(blame)?;
        samples.extend(input.samples.iter().map(|sample| Sample { kmers: sample.kmers + present, ..sample.clone() }));
    }
    let rows = Pieces::of_file(team, &matrix_head(panel.k(), samples.len()), rows, &[])?;
    let tables = panel.inputs.iter().flat_map(|input| input.saved.tables()).collect();
    let contents = Contents::Matrix { min_samples: panel.min_samples, samples, tables };
    let sums = with_width!(panel.k(), W => sums::file::<W>(team, summed.into_iter().flatten().collect()))?;
    Ok(Merged { description: Description { format: FORMAT, k: panel.k(), kmers, checksum, contents }, rows, sums })
}

/// The rows of a range.
#[derive(Default)]
struct Rows {
    bytes: Pieces,
    summed: Vec<Summed>,
}

/// What some ranges have held.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Sums {
    /// For each input, its records. For a table, also the number of those that reach its threshold.
    read: Vec<(Totals, u64)>,
    written: Totals,
}

impl Sums {
    fn plus(mut self, more: Self) -> Self {
        self.add(&more);
        self
    }

    fn add(&mut self, more: &Self) {
        self.read.iter_mut().zip(&more.read).for_each(|(own, more)| *own = (own.0.plus(more.0), own.1 + more.1));
        self.written += more.written;
    }
}

struct Merger<'a> {
    team: &'a Team,
    progress: &'a dyn Progress,
    panel: &'a Panel,
    /// The first inputs.
    open: Vec<Reader<'a>>,
    /// The words of bits in a row.
    words: usize,
    /// The bytes that the lists of one thread may take.
    room: usize,
    /// Tells the damage of an input from the trouble of this host.
    blame: &'a (dyn Fn(io::Error) -> Interrupted + Sync),
}

/// What has come of reading a range.
enum Reading<T, const W: usize> {
    Done(T),
    /// It has to be parted at this key.
    TooLarge(Key<W>),
}

impl Merger<'_> {
    fn with_reader<T>(&self, input: usize, read: impl FnOnce(&Reader) -> io::Result<T>) -> Result<T> {
        match self.open.get(input) {
            Some(reader) => read(reader),
            None => self.panel.inputs[input].saved.open().and_then(|reader| read(&reader)),
        }
        .map_err(self.blame)
    }

    fn merge_own_ranges<const W: usize>(&self) -> Result<(Sums, Vec<Rows>)> {
        let (team, inputs) = (self.team, &self.panel.inputs);
        let sizes = inputs.iter().map(|it| it.saved.description.kmers).enumerate();
        let (largest, kmers) = sizes.max_by_key(|&(_, kmers)| kmers).expect("there are inputs");
        let entries = LIST_BYTES.min(self.room / self.words / USUAL_GROWTH).div_ceil(size_of::<Entry<W>>());
        let own_ranges = kmers.div_ceil((entries * team.size()) as u64).max(1);
        self.progress.expect(own_ranges as usize * inputs.len());

        let blank = Sums { read: vec![Default::default(); inputs.len()], written: Totals::default() };
        let rows = Vec::from_iter((0..own_ranges).map(|_| Mutex::new(Rows::default())));
        let merge_range = |(block, sums): &mut (Block<W>, Sums), range: usize| {
            let (number, ranges) = (team.rank() as u64 * own_ranges + range as u64, team.size() as u64 * own_ranges);
            let mut pending = vec![self.with_reader(largest, |it| it.share(number, ranges))?];
            while let Some(keys) = pending.pop() {
                match self.merge(&keys, block, &mut rows[range].lock())? {
                    Reading::Done(more) => sums.add(&more),
                    Reading::TooLarge(middle) => pending.extend([middle..keys.end, keys.start..middle]),
                }
            }
            Ok(())
        };
        let of_threads = team.for_each(rows.len(), || (Block::default(), blank.clone()), merge_range)?;
        let sums = of_threads.into_iter().map(|(_, sums)| sums).fold(blank, Sums::plus);
        Ok((sums, rows.into_iter().map(Mutex::into_inner).collect()))
    }

    /// Appends the rows of a range, unless it is too large.
    fn merge<const W: usize>(
        &self,
        keys: &Range<Key<W>>,
        block: &mut Block<W>,
        rows: &mut Rows,
    ) -> Result<Reading<Sums, W>> {
        let (inputs, mut lists, mut read, mut column) = (&self.panel.inputs, Lists::new(self.words), Vec::new(), 0);
        let mut balance = Wrapping(0);
        for (number, input) in inputs.iter().enumerate() {
            self.team.check()?;
            match self.with_reader(number, |reader| {
                self.add((input, reader), column, keys, block, (&mut lists, &mut balance))
            })? {
                Reading::Done(sums) => read.push(sums),
                Reading::TooLarge(middle) => {
                    self.progress.expect(read.len() + inputs.len());
                    return Ok(Reading::TooLarge(middle));
                }
            }
            column += input.samples.len();
            self.progress.advance();
        }

        let (mut bytes, least) = (Vec::new(), self.panel.min_samples);
        let mut summer = Summer::new(Layout::of_matrix(self.panel.k(), column));
        lists.for_each_row(|key, row| {
            balance -= row.iter().enumerate().map(|(word, &bits)| weigh(word, (key, bits))).sum::<Wrapping<_>>();
            let present = || row.iter().map(|word| word.count_ones() as usize).sum();
            if least == 0 || (least..=column - least).contains(&present()) {
                summer.add(key, row);
                bytes.extend_from_slice(key.0.0.map(u64::to_le_bytes).as_flattened());
                for word in row {
                    bytes.extend_from_slice(&word.to_le_bytes());
                }
            }
            let is_full = bytes.len() + 8 * (W + row.len()) > PIECE_BYTES;
            if is_full { rows.bytes.push(self.team, std::mem::take(&mut bytes)) } else { Ok(()) }
        })?;
        if balance.0 != 0 {
            let complaint =
                "the rows of the matrix do not add up to its tables; this is a bug or faulty memory: report it";
            return Err(Interrupted::Local(complaint.to_owned()));
        }
        let summed = summer.finish(self.team)?;
        let written = summed.totals;
        rows.bytes.push(self.team, bytes)?;
        rows.summed.push(summed);
        Ok(Reading::Done(Sums { read, written }))
    }

    /// Adds a range of the input whose first sample has this column to the lists, and its [weight](weigh) to the balance.
    /// Gives its part of [`Sums::read`].
    fn add<const W: usize>(
        &self,
        (Input { saved, samples }, reader): (&Input, &Reader),
        column: usize,
        keys: &Range<Key<W>>,
        block: &mut Block<W>,
        (lists, balance): (&mut Lists<W>, &mut Wrapping<u128>),
    ) -> io::Result<Reading<(Totals, u64), W>> {
        // A record is held as bytes, as words and in lists.
        let most_records = self.room / (3 * size_of::<Entry<W>>() * samples.len().div_ceil(64));
        let span = reader.find(keys, block)?;
        if span.len() > most_records.max(1) {
            return reader.middle(keys, &span).map(Reading::TooLarge);
        }
        let (first_word, shift) = (column / 64, column as u32 % 64);
        // Sorted stretches that have changed places leave the checksum as it is.
        let mut add = |word, list: Vec<Entry<W>>| {
            *balance += list.iter().map(|&entry| weigh(word, entry)).sum::<Wrapping<_>>();
            let is_within = [list.first(), list.last()].into_iter().flatten().all(|(key, _)| keys.contains(key));
            is_within.then(|| lists.add(word, list)).ok_or_else(|| saved.damage())
        };
        let (totals, present) = if let Contents::Table { .. } = saved.description.contents {
            let (totals, list) = present_in(reader, &span, block, samples[0].min_count, 1 << shift)?;
            let present = list.len();
            add(first_word, list)?;
            (totals, present)
        } else {
            reader.read(&span, block)?;
            for word in 0..(shift as usize + samples.len()).div_ceil(64) {
                let mut list = Vec::with_capacity(span.len() + 1);
                for (key, row) in block.records() {
                    let [before, own] = [word.wrapping_sub(1), word].map(|at| row.get(at).copied().unwrap_or(0));
                    list.push((key, own << shift | before.unbounded_shr(64 - shift)));
                }
                add(first_word + word, list)?;
            }
            (block.records().fold(Totals::default(), |totals, (key, row)| totals.plus(Totals::of(key, row))), 0)
        };
        Ok(lists.middle_if_over(self.room).map_or(Reading::Done((totals, present as u64)), Reading::TooLarge))
    }
}

/// Gives the totals of some records of a table, and an entry with this bit for each that reaches the threshold.
#[inline(never)]
fn present_in<const W: usize>(
    table: &Reader,
    span: &Span,
    scratch: &mut Block<W>,
    min_count: u64,
    bit: u64,
) -> io::Result<(Totals, Vec<Entry<W>>)> {
    let mut list = vec![(Key::END, bit); span.len() + 1];
    let entries = &mut list[..];
    let (checksum, present) =
        table.fold_counts(span, &mut scratch.bytes, (0_u32, 0), move |(sum, present), key, count| {
            entries[present].0 = key;
            (sum.wrapping_add(Totals::of(key, &[count]).checksum), present + usize::from(count >= min_count))
        })?;
    list.truncate(present);
    Ok((Totals { kmers: span.len() as u64, checksum }, list))
}

#[cfg(test)]
mod tests;
