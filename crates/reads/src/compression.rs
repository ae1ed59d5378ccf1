//! Recognises compressed streams by their first bytes, and decompresses them.

use std::io::{self, BufReader, Cursor, Read};

use flate2::bufread::MultiGzDecoder;

use crate::error::Cause;
use crate::window::Text;

/// The number of leading bytes that identify the compression format.
pub const MAGIC_BYTES: u64 = 6;
const COMPRESSED_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Plain,
    Gzip,
    Zstd,
}

impl Codec {
    pub fn detect(head: &[u8]) -> Result<Self, Cause> {
        let unsupported = |format, command| Err(Cause::Unsupported { format, command });
        match head {
            [0x1f, 0x8b, ..] => Ok(Self::Gzip),
            // The second is a skippable frame, with which `pzstd` begins.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Ok(Self::Zstd),
            [b'B', b'Z', b'h', ..] => unsupported("bzip2", "bzip2 -dc"),
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => unsupported("xz", "xz -dc"),
            [b'P', b'K', 3, 4, ..] => unsupported("a zip archive", "unzip -p"),
            [b'C', b'R', b'A', b'M', ..] => unsupported("CRAM", "samtools fastq"),
            _ => Ok(Self::Plain),
        }
    }
}

/// The decompressed text of a stream. It reports its end only after every gzip member or zstd frame has passed its
/// checksum.
pub struct Decompressed<'a> {
    codec: Codec,
    reader: Box<dyn Read + Send + 'a>,
}

impl<'a> Decompressed<'a> {
    pub fn new(mut stream: impl Read + Send + 'a) -> Result<Self, Cause> {
        let mut head = Vec::new();
        stream.by_ref().take(MAGIC_BYTES).read_to_end(&mut head)?;
        let codec = Codec::detect(&head)?;
        let raw = Raw(Cursor::new(head).chain(stream));
        let buffered = |raw| BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, raw);
        let reader: Box<dyn Read + Send> = match codec {
            Codec::Plain => Box::new(raw),
            Codec::Gzip => Box::new(MultiGzDecoder::new(buffered(raw))),
            Codec::Zstd => Box::new(zstd::Decoder::with_buffer(buffered(raw))?),
        };
        Ok(Self { codec, reader })
    }
}

impl Text for Decompressed<'_> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        self.reader.read(buffer).map_err(|error| match error.downcast() {
            Ok(RawError(error)) => Cause::Unreadable(error),
            Err(error) => {
                let codec = if self.codec == Codec::Gzip { "gzip" } else { "zstd" };
                Cause::Compression { codec, offset, detail: error.to_string() }
            }
        })
    }
}

/// Wraps the errors of the underlying stream, so that a failure to read can be told from corrupt data once it has
/// passed through a decoder.
struct Raw<R>(R);

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct RawError(io::Error);

impl<R: Read> Read for Raw<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result.map_err(|error| io::Error::other(RawError(error))),
            }
        }
    }
}
