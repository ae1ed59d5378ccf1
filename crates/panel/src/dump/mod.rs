//! Prints a table or a matrix as text.
//!
//! A line ends with a k-mer, a tab, and its count or a 0 or 1 for each sample. All threads make text, a megabyte or so each,
//! and that is written in order.
//!
//! The files are opened once, and nothing is printed before it has been compared with a checksum. A lookup checks the blocks that it reads, if
//! the folder has their [sums](crate::sums). Otherwise all records are checked first.

use std::io::{self, ErrorKind, Write};
use std::path::Path;
use std::time::SystemTime;

use rayon::prelude::*;
use thresh_dna::{Kmer, base_of, with_width};
use thresh_reads::InputError;

use crate::description::Contents;
use crate::key::{Key, write_letters};
use crate::reader::{Block, Reader, Saved, Totals};
use crate::sums::{Cursor, Sums};

/// One task makes about so much text.
const TEXT_BYTES: usize = 1 << 20;
/// K-mers of sequences are gathered until their lines take about so many bytes. The more there are, the more share a read.
const LOOKUP_BYTES: usize = 64 << 20;
/// One task looks up so many of them.
const LOOKUPS_PER_TASK: usize = 256;
/// Without sums, those share one read if the records between them have at most so many words. Otherwise each is searched for.
const WORDS_PER_READ: usize = 128 << 10;

/// Prints every k-mer, in alphabetical order.
pub fn dump(saved: &Saved, out: &mut impl Write) -> io::Result<()> {
    with_width!(saved.description.k, W => dump_all::<W>(saved, out))
}

fn dump_all<const W: usize>(saved: &Saved, out: &mut impl Write) -> io::Result<()> {
    let (files, form) = (Files::open(saved)?, Form::of(saved));
    files.verify::<W>()?;
    let spell = |key: Key<W>, values: &[u64], text: &mut Vec<u8>| {
        key.write_letters(form.k, text);
        form.end_line(values, text);
    };
    read_through(&files.reader, spell, |texts| files.print(texts, out))
}

/// Open files, and when they had last been written to.
struct Files<'a> {
    reader: Reader<'a>,
    times: Vec<SystemTime>,
}

impl<'a> Files<'a> {
    fn open(saved: &'a Saved) -> io::Result<Self> {
        let reader = saved.open()?;
        Ok(Self { times: reader.times()?, reader })
    }

    fn verify<const W: usize>(&self) -> io::Result<()> {
        read_through::<W>(&self.reader, |_, _, _| (), |_| Ok(()))
    }

    /// Prints what has been read, unless the files have been overwritten meanwhile, as by `cp`.
    fn print(&self, texts: &[Vec<u8>], out: &mut impl Write) -> io::Result<()> {
        if self.reader.times()? != self.times {
            let place = self.reader.saved.folder.display();
            return Err(io::Error::other(format!("{place} has changed while it was read; run this again")));
        }
        texts.iter().try_for_each(|text| out.write_all(text))
    }
}

/// Makes text of every record, and hands that over in order. Damage may show only at the end, when the checksum is known.
fn read_through<const W: usize>(
    reader: &Reader,
    spell: impl Fn(Key<W>, &[u64], &mut Vec<u8>) + Sync,
    mut take: impl FnMut(&[Vec<u8>]) -> io::Result<()>,
) -> io::Result<()> {
    let (saved, form, mut totals) = (reader.saved, Form::of(reader.saved), Totals::default());
    let records = (TEXT_BYTES / form.line_bytes()).max(1) as u64;
    let shares = saved.description.kmers.div_ceil(records);
    let print = |block: &mut Block<W>, share| {
        let (keys, mut text, mut totals) =
            (reader.share(share, shares)?, Vec::with_capacity(TEXT_BYTES), Totals::default());
        match reader.find(&keys, block)? {
            span if span.len() as u64 <= records => reader.read(&span, block)?,
            _ => return Err(saved.damage()),
        }
        for (key, values) in block.records().filter(|(key, _)| keys.contains(key)) {
            totals += Totals::of(key, values);
            spell(key, values, &mut text);
        }
        Ok((text, totals))
    };
    let at_once = 2 * rayon::current_num_threads();
    for first in (0..shares).step_by(at_once) {
        let printed = (first..shares.min(first + at_once as u64)).into_par_iter().map_init(Block::default, print);
        let (texts, more): (Vec<_>, Vec<_>) = printed.collect::<io::Result<_>>()?;
        take(&texts)?;
        totals = more.into_iter().fold(totals, Totals::plus);
    }
    saved.verify(totals)
}

/// Prints each k-mer of the sequences in a file as it stands there, after the name of its sequence and its position from 1. One
/// that was not saved has a count of 0, or is absent from all samples, unless `--min-samples` has left rows out. It then has a `?` for each
/// sample. Those with letters other than ACGT are left out.
pub fn dump_sequences<E: From<InputError> + From<io::Error>>(
    saved: &Saved,
    sequences: &Path,
    out: &mut impl Write,
) -> Result<(), E> {
    with_width!(saved.description.k, W => look_up_all::<W, E>(saved, sequences, out))
}

fn look_up_all<const W: usize, E: From<InputError> + From<io::Error>>(
    saved: &Saved,
    sequences: &Path,
    out: &mut impl Write,
) -> Result<(), E> {
    let (files, form, mut asked) = (Files::open(saved)?, Form::of(saved), Lookups::<W>::default());
    let sums = Sums::open(&files.reader)?;
    if sums.is_none() {
        files.verify::<W>()?;
    }
    thresh_reads::for_each_record(sequences, |name, letters| {
        if name.is_empty() {
            let flaw = format!("{} has a sequence without a name; put one right after each `>`", sequences.display());
            return Err(io::Error::new(ErrorKind::InvalidData, flaw).into());
        }
        let (mut kmer, mut bases) = (Kmer([0; W]), 0);
        for (end, &letter) in (1..).zip(letters) {
            (kmer, bases) = base_of(letter).map_or((kmer, 0), |base| (kmer.successor(base, form.k), bases + 1));
            if bases < form.k {
                continue;
            }
            if asked.names.last().is_none_or(|last| bases == form.k && last != name) {
                asked.names.push(name.to_owned());
            }
            asked.kmers.push((asked.names.len() - 1, end + 1 - form.k, kmer));
            asked.bytes += name.len() + form.line_bytes();
            if asked.bytes >= LOOKUP_BYTES {
                std::mem::take(&mut asked).answer(&files, sums.as_ref(), out)?;
            }
        }
        Ok::<_, E>(())
    })?;
    Ok(asked.answer(&files, sums.as_ref(), out)?)
}

/// K-mers that are looked up together.
#[derive(Default)]
struct Lookups<const W: usize> {
    names: Vec<String>,
    /// Each with the number of its name and with its position.
    kmers: Vec<(usize, usize, Kmer<W>)>,
    /// About the size of their lines.
    bytes: usize,
}

impl<const W: usize> Lookups<W> {
    fn answer(self, files: &Files, sums: Option<&Sums<W>>, out: &mut impl Write) -> io::Result<()> {
        let (reader, form) = (&files.reader, Form::of(files.reader.saved));
        let (Self { names, kmers, .. }, k, words) = (self, form.k, form.samples.map_or(1, |it| it.div_ceil(64)));
        let mut sorted =
            Vec::from_par_iter(kmers.par_iter().map(|it| Key::of(it.2.canonical(k), k)).zip(0..kmers.len()));
        sorted.par_sort_unstable();
        let (mut values, mut places) = (vec![0; kmers.len() * words], vec![0; kmers.len()]);
        let tasks = sorted.par_chunks(LOOKUPS_PER_TASK).zip(values.par_chunks_mut(LOOKUPS_PER_TASK * words));
        tasks.try_for_each_init(Cursor::default, |cursor, (keys, values)| {
            if sums.is_none() {
                let span = reader.find(&(keys[0].0..keys[keys.len() - 1].0), &mut cursor.block)?;
                if span.len() * (W + words) <= WORDS_PER_READ {
                    reader.read(&span, &mut cursor.block)?;
                }
            }
            for (&(key, _), values) in keys.iter().zip(values.chunks_mut(words)) {
                match sums {
                    Some(_) if cursor.keys.as_ref().is_some_and(|keys| keys.contains(&key)) => {}
                    Some(sums) => sums.read_block(reader, key, cursor)?,
                    None if cursor.block.spans(key) => {}
                    None => _ = reader.read_around(key, &mut cursor.block)?,
                }
                cursor.block.get(key).inspect(|found| values.copy_from_slice(found));
            }
            io::Result::Ok(())
        })?;
        (0..).zip(&sorted).for_each(|(place, &(_, at))| places[at] = place);

        let print = |(kmers, places): (&[(usize, usize, Kmer<W>)], &[usize])| {
            let mut text = Vec::new();
            for (&(name, position, kmer), place) in kmers.iter().zip(places) {
                for field in [&names[name], itoa::Buffer::new().format(position)] {
                    text.extend_from_slice(field.as_bytes());
                    text.push(b'\t');
                }
                write_letters(kmer, k, &mut text);
                match &values[place * words..][..words] {
                    values if form.lacks_rows && values.iter().all(|&word| word == 0) => form.end_unknown(&mut text),
                    values => form.end_line(values, &mut text),
                }
            }
            text
        };
        let texts =
            Vec::from_par_iter(kmers.par_chunks(LOOKUPS_PER_TASK).zip(places.par_chunks(LOOKUPS_PER_TASK)).map(print));
        files.print(&texts, out)
    }
}

/// What the lines are like.
#[derive(Clone, Copy)]
struct Form {
    k: usize,
    /// Only a matrix has any.
    samples: Option<usize>,
    /// Whether a k-mer without a row may be in any number of samples. No row is then all zeros.
    lacks_rows: bool,
}

impl Form {
    fn of(Saved { description, .. }: &Saved) -> Self {
        let lacks_rows = matches!(description.contents, Contents::Matrix { min_samples: 1.., .. });
        Self { k: description.k, samples: Some(description.samples().len()).filter(|&samples| samples > 0), lacks_rows }
    }

    fn end_unknown(self, text: &mut Vec<u8>) {
        text.push(b'\t');
        text.extend(std::iter::repeat_n(b'?', self.samples.unwrap_or(1)).chain([b'\n']));
    }

    fn line_bytes(self) -> usize {
        self.k + self.samples.unwrap_or(0) + 8
    }

    #[inline]
    fn end_line(self, values: &[u64], text: &mut Vec<u8>) {
        text.push(b'\t');
        match self.samples {
            Some(samples) => text.extend((0..samples).map(|at| b'0' + (values[at / 64] >> (at % 64) & 1) as u8)),
            None => text.extend_from_slice(itoa::Buffer::new().format(values[0]).as_bytes()),
        }
        text.push(b'\n');
    }
}

#[cfg(test)]
mod tests;
