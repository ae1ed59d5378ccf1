//! Lets several readers share a FASTA file, though its sequences are longer than their slices.
//!
//! A slice is a range of a plain file, or a part of a result. Each is read twice. The first time finds its [`Ends`]. Those of all
//! slices give the [`Seams`] of each, with which its batches are as if one reader had gone through them all.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use crate::batch::Batch;
use crate::compression::{Codec, Decompressed};
use crate::error::{Cause, InputError};
use crate::fasta::{Labels, for_each_batch_of};
use crate::object::{InOrder, Object};
use crate::parse::{Format, Parser};
use crate::seams::{Begun, Ends, Seams};
use crate::window::{WINDOW_BYTES, Window};

/// A file is cut at the start of a line, or after so many letters, which no header has in a row.
const LONGEST_WORD: u64 = 1 << 16;

/// One of so many about equal slices of a file.
pub struct FastaSlice {
    /// The file, which must be plain if it has several.
    pub path: PathBuf,
    /// From 0.
    pub number: u64,
    /// The number of all.
    pub count: u64,
    /// Whether it begins an assembly. Any other may begin within a sequence.
    pub is_first: bool,
}

impl FastaSlice {
    /// The size of a file, if it can be sliced.
    pub fn plain_bytes(path: &Path) -> Option<u64> {
        let (object, mut head) = (Object::open(path).ok()?, [0; 8]);
        object.read_exact_at(&mut head, 0).ok()?;
        (Codec::detect(&head) == Codec::Plain).then(|| object.size())
    }

    /// Reads it for the first time. Gives nothing if its content is at fault, or if it cannot be cut from the others.
    /// `advance` is called now and then.
    pub fn ends<E: From<InputError>>(&self, mut advance: impl FnMut() -> Result<(), E>) -> Result<Option<Ends>, E> {
        let mut stop = Ok(());
        let found = self.find_ends(|| {
            stop = advance();
            stop.is_ok()
        });
        stop?;
        match found.map_err(|cause| self.error(cause)) {
            Err(error) if !error.is_bad_content() => Err(error.into()),
            found => Ok(found.ok().flatten()),
        }
    }

    fn find_ends(&self, mut goes_on: impl FnMut() -> bool) -> Result<Option<Ends>, Cause> {
        const STEP_BYTES: u64 = 1 << 20;
        let (Some(text), mut buffer) = (self.text()?, vec![0; WINDOW_BYTES]) else { return Ok(None) };
        let mut parser = Parser::from_start(Window::new(text, 0, &mut buffer))?;
        let (mut ends, mut is_leading, mut piece, mut steps) = (Ends::default(), !self.is_first, Vec::new(), 0);
        while !parser.is_at_end()? {
            if parser.format() != Format::Fasta {
                return Ok(None);
            }
            parser.begin_record()?;
            let mut begun = Begun { name: String::from_utf8_lossy(parser.name()).into_owned(), ..Begun::default() };
            while parser.many_fasta_letters(&mut piece)? {
                begun.extend(piece.len() as u64, &piece);
                piece.clear();
                if std::mem::replace(&mut steps, parser.offset() / STEP_BYTES) != steps && !goes_on() {
                    return Ok(None);
                }
            }
            match std::mem::take(&mut is_leading) {
                true => ends.leading = begun,
                false => ends.last = Some(begun),
            }
        }
        Ok(Some(ends))
    }

    /// Does for it what [`for_each_spelt_batch`](crate::for_each_spelt_batch) does for a file.
    pub fn for_each_batch<E: From<InputError>>(
        &self,
        seams: Seams,
        (batch_letters, is_spelt): (usize, bool),
        deliver: impl FnMut(Labels, Batch) -> Result<(), E>,
    ) -> Result<(), E> {
        let text = self.text().and_then(|text| Ok(text.ok_or_else(|| io::Error::other("it has changed"))?));
        let (text, in_file) = (text.map_err(|cause| self.error(cause))?, |cause| self.error(cause));
        for_each_batch_of(text, (seams, !self.is_first), (batch_letters, is_spelt), in_file, deliver)
    }

    fn error(&self, cause: Cause) -> InputError {
        cause.in_file(&self.path.display().to_string())
    }

    /// Unless it is the first, its text gets an empty header for the letters before its own.
    fn text(&self) -> Result<Option<Decompressed<'static>>, Cause> {
        let object = Object::open(&self.path)?;
        let (Some(start), Some(end)) = (self.cut(&object, self.number)?, self.cut(&object, self.number + 1)?) else {
            return Ok(None);
        };
        let header: &[u8] = if self.is_first { b"" } else { b">\n" };
        Decompressed::new(header.chain(InOrder::from(object, start).take(end - start))).map(Some)
    }

    /// Where the slice with this number begins.
    fn cut(&self, object: &Object, number: u64) -> io::Result<Option<u64>> {
        let offset = (u128::from(object.size()) * u128::from(number) / u128::from(self.count)) as u64;
        if offset == 0 || offset == object.size() {
            return Ok(Some(offset));
        }
        let start = offset.saturating_sub(LONGEST_WORD);
        let mut bytes = vec![0; (offset + 1 - start) as usize];
        object.read_exact_at(&mut bytes, start)?;
        Ok(match bytes[..bytes.len() - 1].iter().rposition(|&it| it == b'\n') {
            Some(at) => Some(start + at as u64 + 1),
            None if start == 0 => Some(0),
            None => bytes.iter().all(u8::is_ascii_alphabetic).then_some(offset),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fasta::SequenceDigest;
    use crate::seams::OVERLAP;

    /// The sequences that some batches spell, once the labels of each are seen to fit those before.
    fn sequences(batches: &[(Labels, Batch)]) -> Vec<(String, Vec<u8>)> {
        let (mut all, mut is_cut) = (Vec::<(String, Vec<u8>)>::new(), false);
        for (labels, batch) in batches {
            let mut pieces = labels.names.iter().cloned().zip(batch.reads());
            assert_eq!(std::mem::replace(&mut is_cut, labels.is_cut), labels.repeated > 0);
            if labels.repeated > 0 {
                let ((name, letters), (known, before)) = (pieces.next().unwrap(), all.last_mut().unwrap());
                assert_eq!((&name, labels.repeated), (&*known, before.len().min(OVERLAP)));
                assert_eq!(letters[..labels.repeated], before[labels.start as usize..]);
                before.extend(&letters[labels.repeated..]);
            }
            all.extend(pieces);
        }
        assert!(!is_cut);
        all
    }

    #[test]
    fn any_number_of_slices_give_the_sequences_of_the_file() {
        let (mut rng, file) = (fastrand::Rng::with_seed(1), tempfile::NamedTempFile::new().unwrap());
        for round in 0..120 {
            let (longest, width) = if round % 20 == 0 { (400_000, 1 << 20) } else { (900, rng.usize(1..200)) };
            let (newline, mut text, mut expected) = (["\n", "\r\n", "\n\n"][round % 3], Vec::new(), Vec::new());
            for number in 0..rng.usize(1..6) {
                let len = rng.usize(..longest) * rng.usize(..4).min(1);
                let letters = Vec::from_iter((0..len).map(|_| b"ACGT"[rng.usize(..4)]));
                text.extend(format!(">s{number} more{newline}").bytes());
                text.extend(letters.chunks(width).flat_map(|line| [line, newline.as_bytes()].concat()));
                expected.push((format!("s{number}"), letters));
            }
            std::fs::write(&file, text).unwrap();
            let count = rng.u64(1..30);
            let slice = |number| FastaSlice { path: file.path().into(), number, count, is_first: number == 0 };
            let ends = (0..count).map(|number| slice(number).ends(|| Ok::<_, InputError>(())).unwrap().unwrap());
            let mut batches = Vec::new();
            for (number, seams) in (0..).zip(Seams::of_all(&Vec::from_iter(ends))) {
                let keep = |labels, batch| {
                    batches.push((labels, batch));
                    Ok::<_, InputError>(())
                };
                slice(number).for_each_batch(seams, (longest / 7, false), keep).unwrap();
            }
            assert!(sequences(&batches) == expected, "in round {round}");

            let (mut digest, of_file) =
                (SequenceDigest::default(), || SequenceDigest::of(file.path(), || Ok::<_, InputError>(())));
            batches.iter().for_each(|(labels, _)| digest.append(labels.digest));
            assert_eq!(digest, of_file().unwrap(), "in round {round}");
            expected.reverse();
            std::fs::write(
                &file,
                expected
                    .iter()
                    .flat_map(|it| [b">", it.0.as_bytes(), b"\n", &it.1, b"\n"].concat())
                    .collect::<Vec<_>>(),
            )
            .unwrap();
            assert_eq!(digest == of_file().unwrap(), expected.len() == 1, "in round {round}");
        }
    }
}
