//! A file that has been read through once, so that none of its reads is used before all have passed their checksums.

use std::thread::Scope;

use crate::compression::{Codec, Decompressed};
use crate::error::{Cause, InputError};
use crate::gzip::ParallelText;
use crate::input::Input;
use crate::window::{Text, WINDOW_BYTES, Window};

/// An open file that is uncompressed, or has passed its checksums.
pub struct SoundFile {
    input: Input,
    threads: usize,
}

impl SoundFile {
    /// Reads a file through if it is compressed. A large one is decoded on up to so many threads, now and when it is read.
    pub fn new(input: Input, threads: usize) -> Result<Self, InputError> {
        let file = Self { input, threads };
        if file.input.codec() != Codec::Plain {
            file.read_through().map_err(|cause| cause.in_file(file.input.name()))?;
        }
        Ok(file)
    }

    fn read_through(&self) -> Result<(), Cause> {
        std::thread::scope(|scope| {
            let text = match self.parallel_text(scope) {
                Some(text) => text,
                None => Box::new(Decompressed::of_buffered(self.input.buffered())?),
            };
            let mut buffer = vec![0; WINDOW_BYTES];
            let mut window = Window::new(text, 0, &mut buffer);
            while let unread @ 1.. = window.peek(1)?.len() {
                window.consume(unread);
            }
            Ok(())
        })
    }

    /// Its text, if several threads are worth it. That gives no byte once the file has changed.
    pub(crate) fn parallel_text<'a>(&'a self, scope: &'a Scope<'a, '_>) -> Option<Box<dyn Text + Send + 'a>> {
        let text = ParallelText::if_worthwhile(scope, &self.input, self.threads, &|| true)?;
        Some(Box::new(Unchanged { text, file: self }))
    }
}

struct Unchanged<'a> {
    text: ParallelText<'a>,
    file: &'a SoundFile,
}

impl Text for Unchanged<'_> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        let read = self.text.read(offset, buffer);
        self.file.input.object().ensure_unchanged()?;
        read
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    use parking_lot::Mutex;

    use super::*;
    use crate::{Batch, Lane, Stream};

    #[test]
    fn several_threads_give_the_same_batches_and_notice_damage_and_changes() {
        let (mut random, file) = (fastrand::Rng::with_seed(1), tempfile::NamedTempFile::new().unwrap());
        let mut encoder = flate2::write::GzEncoder::new(file.as_file(), flate2::Compression::new(2));
        for _ in 0..1200 {
            let letters = Vec::from_iter((0..10_000).map(|_| b"ACGT"[random.usize(..4)]));
            encoder.write_all(&[b">read\n", &letters[..], b"\n"].concat()).unwrap();
        }
        encoder.finish().unwrap();
        let check = |threads| SoundFile::new(Input::open(file.path())?, threads);
        let cut = |sound: SoundFile, bytes: &[u8]| {
            let (stream, digests) = (Stream { sound_file: Some(sound), ..Stream::new("reads", bytes) }, Mutex::new(0));
            let add = |ordinal, batch: Batch| {
                *digests.lock() ^= batch.digest().rotate_left(ordinal as u32);
                Ok::<_, InputError>(())
            };
            Lane::Single(stream).cut(1 << 20, 2, add).map(|batches| (batches, *digests.lock()))
        };
        let serial = cut(check(1).unwrap(), &std::fs::read(file.path()).unwrap()).unwrap();
        assert_eq!((serial.0, cut(check(4).unwrap(), b"").unwrap()), (12, serial));

        let checked = check(4).unwrap();
        file.as_file().write_all_at(b"wrong CRC", checked.input.size() - 8).unwrap();
        assert!(cut(checked, b"").unwrap_err().to_string().contains("has changed"));
        assert!(check(4).is_err_and(|error| error.is_bad_content()));
    }
}
