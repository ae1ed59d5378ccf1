//! Reads the FASTA file of an assembly in batches of bounded size, however long its sequences are.
//!
//! Unlike a batch of reads, such a batch keeps the names, and may end in the middle of a sequence. The next batch then
//! repeats the last letters before the cut, so that each k-mer is whole in one of the two.

use std::path::Path;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::builder::BatchBuilder;
use crate::compression::Decompressed;
use crate::error::{Cause, InputError};
use crate::gzip::ParallelText;
use crate::input::Input;
use crate::parse::{Format, Parser};
use crate::seams::{Begun, OVERLAP, Seams};
use crate::spelling::Spelling;
use crate::window::{Text, WINDOW_BYTES, Window};

/// Says which sequences the reads of a batch are pieces of.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels {
    /// The name of each piece's sequence.
    pub names: Vec<String>,
    /// Where the first piece begins in its sequence. All others begin at the start of theirs.
    pub start: u64,
    /// The letters at the start of the first piece that were in earlier batches too.
    pub repeated: usize,
    /// Whether the sequence of the last piece goes on in the next batch.
    pub is_cut: bool,
    /// How the letters of all pieces are spelt, if that was asked for.
    pub spelling: Spelling,
    /// That of the names that begin in it, and of its new letters.
    pub digest: SequenceDigest,
}

/// A digest of the names and the letters of some sequences, in their order. It does not depend on how they are compressed, broken into
/// lines, or cut into slices and batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SequenceDigest {
    crc32: u32,
    bytes: u64,
}

impl SequenceDigest {
    /// Adds what follows.
    pub fn append(&mut self, next: Self) {
        let [mut all, more] = [*self, next].map(|it| Hasher::new_with_initial_len(it.crc32, it.bytes));
        all.combine(&more);
        *self = Self { crc32: all.finalize(), bytes: self.bytes + next.bytes };
    }

    /// Its short form.
    pub fn number(self) -> u64 {
        self.bytes << 32 | u64::from(self.crc32)
    }

    /// Reads a FASTA file through, and calls `advance` for each megabase.
    pub fn of<E: From<InputError>>(path: &Path, mut advance: impl FnMut() -> Result<(), E>) -> Result<Self, E> {
        let mut all = Self::default();
        let add = |labels: Labels, _| {
            all.append(labels.digest);
            advance()
        };
        for_each_fasta_batch(path, 1 << 20, add).map(|()| all)
    }

    fn add(&mut self, text: &[u8]) {
        let mut all = Hasher::new_with_initial(self.crc32);
        all.update(text);
        *self = Self { crc32: all.finalize(), bytes: self.bytes + text.len() as u64 };
    }
}

/// The lengths of the first sequences of a FASTA file, within about so many letters. Any other file gives none.
pub fn first_lengths(path: &Path, letters: usize) -> Vec<usize> {
    let mut lengths = Vec::new();
    _ = for_each_fasta_batch::<Option<InputError>>(path, letters, |_, batch| {
        lengths.extend(batch.packed_reads().map(|it| it.len()));
        Err(None)
    });
    lengths
}

/// The most letters that are seen in one batch of reads, if the start of a FASTA file shows a chromosome. Any other file gives 0.
/// No record is begun after `budget` bytes of text, and those that are read are taken off it. `on_progress` is called now and then.
pub fn fullest_batch(path: &Path, batch_size: u64, budget: &mut u64, on_progress: &dyn Fn()) -> u64 {
    const START_BYTES: u64 = 2 << 20;
    const CHROMOSOME_LETTERS: u64 = 1 << 20;
    let (mut fullest, mut has_chromosome, mut end) = (0, false, 0);
    let mut measure = || -> Result<(), Cause> {
        let (text, mut buffer) = (Decompressed::new(crate::open_from_start(path)?)?, vec![0; WINDOW_BYTES]);
        let mut parser = Parser::from_start(Window::new(text, 0, &mut buffer))?;
        let (mut batch, mut in_batch, mut piece) = (0, 0, Vec::new());
        while !parser.is_at_end()?
            && parser.format() == Format::Fasta
            && end < if has_chromosome { *budget } else { START_BYTES }
        {
            if std::mem::replace(&mut batch, parser.offset() / batch_size) != batch {
                in_batch = 0;
            }
            let before = in_batch;
            parser.begin_record()?;
            while parser.fasta_letters(&mut piece)? {
                in_batch += piece.drain(..).len() as u64;
                if std::mem::replace(&mut end, parser.offset()) / START_BYTES != end / START_BYTES {
                    on_progress();
                }
            }
            (fullest, end) = (fullest.max(in_batch), parser.offset());
            has_chromosome |= in_batch - before >= CHROMOSOME_LETTERS;
        }
        Ok(())
    };
    // Damage ends the job when the file is read.
    _ = measure();
    *budget = budget.saturating_sub(end);
    if has_chromosome { fullest } else { 0 }
}

/// Calls `deliver` with each batch of a FASTA file, in order. A batch has at most `batch_letters` new letters, and fewer
/// if it has many names. An empty file has no batch.
pub fn for_each_fasta_batch<E: From<InputError>>(
    path: &Path,
    batch_letters: usize,
    deliver: impl FnMut(Labels, Batch) -> Result<(), E>,
) -> Result<(), E> {
    for_each_spelt_batch(path, (batch_letters, false), 1, deliver)
}

/// The same, and notes the [`Labels::spelling`] if that `is_spelt`. A large gzip file is inflated on up to so many `threads`.
pub fn for_each_spelt_batch<E: From<InputError>>(
    path: &Path,
    (batch_letters, is_spelt): (usize, bool),
    threads: usize,
    deliver: impl FnMut(Labels, Batch) -> Result<(), E>,
) -> Result<(), E> {
    let in_file = |cause: Cause| cause.in_file(&path.display().to_string());
    // Any other file, and any flaw, is left to the one decoder.
    let input = (threads > 1).then(|| Input::open(path).ok()).flatten().filter(Input::is_gzip);
    std::thread::scope(|scope| {
        let text: Box<dyn Text> =
            match input.as_ref().and_then(|it| ParallelText::if_worthwhile(scope, it, threads, &|| true)) {
                Some(text) => Box::new(text),
                None => Box::new(
                    crate::open_from_start(path).map_err(Cause::from).and_then(Decompressed::new).map_err(in_file)?,
                ),
            };
        for_each_batch_of(text, (Seams::default(), false), (batch_letters, is_spelt), in_file, deliver)
    })
}

/// The same for the text of a slice. If that `is_inner`, its first record stands for the letters before its first header.
pub(crate) fn for_each_batch_of<E: From<InputError>>(
    text: impl Text,
    (Seams { mut before, is_cut }, mut is_inner): (Seams, bool),
    (batch_letters, is_spelt): (usize, bool),
    in_file: impl Fn(Cause) -> InputError + Copy,
    mut deliver: impl FnMut(Labels, Batch) -> Result<(), E>,
) -> Result<(), E> {
    let mut buffer = vec![0; WINDOW_BYTES];
    let mut parser = Parser::from_start(Window::new(text, 0, &mut buffer)).map_err(in_file)?;
    let (mut labels, mut builder, mut letters) = (Labels::default(), BatchBuilder::default(), Vec::new());
    let mut room = batch_letters;
    let push = |builder: &mut BatchBuilder, labels: &mut Labels, name: &str, letters: &[u8], repeated: usize| {
        if repeated == 0 {
            [b">", name.as_bytes(), b"\n"].into_iter().for_each(|text| labels.digest.add(text));
        }
        labels.digest.add(&letters[repeated..]);
        labels.spelling.add(builder.bases() as u32, if is_spelt { letters } else { &[] });
        builder.push(letters);
    };
    while !parser.is_at_end().map_err(in_file)? {
        if parser.format() != Format::Fasta {
            return Err(in_file(Cause::NotFasta).into());
        }
        parser.begin_record().map_err(in_file)?;
        let mut name = String::from_utf8_lossy(parser.name()).into_owned();
        // `letters` holds those of the sequence from `start` on, of which `repeated` have been delivered.
        let (mut start, mut repeated) = (0, 0);
        letters.clear();
        if let Some(Begun { name: begun, letters: count, last }) = before.take() {
            (name, start, repeated, letters) = (begun, count - last.len() as u64, last.len(), last);
            labels = Labels { start, repeated, ..labels };
        }
        while parser.many_fasta_letters(&mut letters).map_err(in_file)? {
            while letters.len() > repeated + room {
                let end = repeated + room;
                push(&mut builder, &mut labels, &name, &letters[..end], repeated);
                labels.names.push(name.clone());
                deliver(Labels { is_cut: true, ..labels }, builder.finish(false))?;
                repeated = end.min(OVERLAP);
                letters.drain(..end - repeated);
                start += (end - repeated) as u64;
                (labels, room) = (Labels { start, repeated, ..Labels::default() }, batch_letters);
            }
        }
        let is_last = parser.is_at_end().map_err(in_file)?;
        // A header that ends a slice is left to the slice that has its letters.
        let may_be_void = std::mem::take(&mut is_inner) || is_last && is_cut;
        if !(may_be_void && letters.is_empty()) {
            push(&mut builder, &mut labels, &name, &letters, repeated);
            room = room.saturating_sub(letters.len() - repeated + name.len() + size_of::<String>());
            labels.names.push(name);
            labels.is_cut = is_last && is_cut;
        }
        if room == 0 || is_last && !labels.names.is_empty() {
            deliver(std::mem::take(&mut labels), builder.finish(false))?;
            room = batch_letters;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn many_lines_at_once_give_the_letters_and_the_errors_of_single_ones() {
        let (mut rng, file) = (fastrand::Rng::with_seed(2), tempfile::NamedTempFile::new().unwrap());
        let mut sound = 0;
        for _ in 0..400 {
            let (width, mut text) = (rng.usize(1..90), b">first\n".to_vec());
            for _ in 0..rng.usize(..300) {
                text.extend((0..width).map(|_| *rng.choice(b"ACGTacgtN").unwrap()).chain(*b"\n"));
            }
            for _ in 0..rng.usize(..4) {
                let at = rng.usize(1..text.len());
                text[at] = *rng.choice(b"\n\n\n>-*A \r\0!").unwrap();
            }
            std::fs::write(&file, &text).unwrap();
            let read = |at_once: bool| -> Result<Vec<Vec<u8>>, Cause> {
                let (text, mut buffer) = (Decompressed::new(crate::open_from_start(file.path())?)?, vec![0; 10_000]);
                let (mut parser, mut records) = (Parser::from_start(Window::new(text, 0, &mut buffer))?, Vec::new());
                while !parser.is_at_end()? {
                    parser.begin_record()?;
                    let mut own = Vec::new();
                    while if at_once { parser.many_fasta_letters(&mut own)? } else { parser.fasta_letters(&mut own)? } {
                    }
                    records.push(own);
                }
                Ok(records)
            };
            let [many, single] = [true, false].map(|it| read(it).map_err(|cause| cause.in_file("").to_string()));
            assert_eq!(many, single);
            sound += usize::from(many.is_ok());
        }
        assert!((150..350).contains(&sound), "{sound}");
    }

    #[test]
    fn several_threads_give_the_batches_of_one_and_see_damage() {
        let (mut rng, file) = (fastrand::Rng::with_seed(1), tempfile::NamedTempFile::new().unwrap());
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        for line in 0..200_000 {
            let letters = String::from_iter((0..60).map(|_| ['A', 'C', 'G', 'T'][rng.usize(..4)]));
            writeln!(encoder, "{}{letters}", if line % 70_000 == 0 { ">chr\n" } else { "" }).unwrap();
        }
        let read = |bytes: &[u8], threads| {
            std::fs::write(&file, bytes).unwrap();
            let mut batches = Vec::new();
            let keep = |labels, batch: Batch| {
                batches.push((labels, batch.bytes().to_vec()));
                Ok::<_, InputError>(())
            };
            for_each_spelt_batch(file.path(), (1 << 20, true), threads, keep).map(|()| batches)
        };
        let mut bytes = encoder.finish().unwrap();
        assert!(bytes.len() as u64 > 3 * crate::gzip::SLICE_BYTES);
        assert!(read(&bytes, 4).unwrap() == read(&bytes, 1).unwrap());
        bytes[2_500_000] ^= 1;
        assert!(read(&bytes, 4).is_err_and(|error| error.is_bad_content()));
    }
}
