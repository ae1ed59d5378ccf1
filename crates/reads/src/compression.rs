//! Recognises compressed streams by their first bytes, and decompresses them.

use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::ops::Range;

use liblzma::stream as xz;
use sirocco::Format;
use sirocco::inflate::Decoder;

use crate::bgzf;
use crate::checksums::Checksums;
use crate::error::{AlignmentError, Cause};
use crate::window::{Text, refill_by_reading};

/// The number of leading bytes that identify the compression format.
pub const MAGIC_BYTES: u64 = 6;
pub const COMPRESSED_BUFFER_BYTES: usize = 64 << 10;
/// The size of a buffer that gzip is inflated into. Whenever it is full, its last 32 KiB are moved to the front.
const INFLATED_BUFFER_BYTES: usize = 256 << 10;
/// No more than this is inflated at first. Opening a file needs only its first letters, and must not depend on the rest.
const FIRST_INFLATED_BYTES: usize = 4 << 10;

/// A kind of compression.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[allow(missing_docs)]
pub enum Codec {
    Plain,
    Gzip,
    Zstd,
    Bzip2,
    Xz,
}

impl Codec {
    pub(crate) fn detect(head: &[u8]) -> Self {
        match head {
            [0x1f, 0x8b, ..] => Self::Gzip,
            // The second is a skippable frame, with which `pzstd` begins.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => Self::Zstd,
            [b'B', b'Z', b'h', b'1'..=b'9', ..] => Self::Bzip2,
            [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => Self::Xz,
            _ => Self::Plain,
        }
    }

    /// That which the last ending of a file's name stands for, in lower case.
    fn of_ending(ending: &str) -> Self {
        match ending {
            "gz" | "gzip" | "bgz" | "bgzf" => Self::Gzip,
            "zst" | "zstd" => Self::Zstd,
            "bz2" | "bzip2" => Self::Bzip2,
            "xz" => Self::Xz,
            _ => Self::Plain,
        }
    }

    /// Whether its files may be made of [frames](crate::frames).
    pub(crate) fn has_frames(self) -> bool {
        matches!(self, Self::Zstd | Self::Bzip2 | Self::Xz)
    }

    /// Its name, which is also that of its command.
    pub fn name(self) -> &'static str {
        match self {
            Self::Plain => "plain",
            Self::Gzip => "gzip",
            Self::Zstd => "zstd",
            Self::Bzip2 => "bzip2",
            Self::Xz => "xz",
        }
    }
}

/// Takes it in lower case, and without its dot.
pub fn is_ending_of_compression(ending: &str) -> bool {
    Codec::of_ending(ending) != Codec::Plain
}

/// Whether a file's name says that it is of bzip2, xz or zstd. Slices of those cost no more work than one reader has.
pub fn is_named_like_frames(name: &str) -> bool {
    name.rsplit_once('.').is_some_and(|(_, ending)| Codec::of_ending(&ending.to_ascii_lowercase()).has_frames())
}

/// Refuses a file without a byte if its name says that it is compressed. A compressor always writes some, so its download
/// may have failed. But fastp leaves such a file if no read has lost its mate, and names it so.
pub fn ensure_may_be_empty(name: &str) -> Result<(), Cause> {
    let name = name.rsplit('/').next().unwrap_or(name).to_ascii_lowercase();
    let codec = match name.rsplit_once('.') {
        Some((stem, _)) if ["unpaired", "orphan", "singleton"].iter().any(|word| stem.contains(word)) => return Ok(()),
        Some((_, "bam" | "ubam")) => return Err(AlignmentError::CutShort("BAM").into()),
        Some((_, "cram")) => return Err(AlignmentError::CutShort("CRAM").into()),
        Some((_, ending)) if is_ending_of_compression(ending) => Codec::of_ending(ending),
        _ => return Ok(()),
    };
    Err(Cause::Compression { codec: codec.name(), offset: 0, detail: "the file is empty".into() })
}

/// The window of `zstd -19` and of `xz -6`, which fits into a thread's own memory.
pub const USUAL_ZSTD_WINDOW_BYTES: u64 = 8 << 20;
/// The longest window of zstd or xz that is decoded at all.
pub const LONGEST_ZSTD_WINDOW_BYTES: u64 = 128 << 20;

/// The memory that decoding needs if a stream was compressed with a long window, as by `zstd --long` or `xz -9`, and otherwise 0.
/// Only the first frame is looked at. It is a power of two, since a decoder can be held to no other bound.
pub fn long_window_of(head: &[u8]) -> u64 {
    let is_long = |&bytes: &u64| bytes > USUAL_ZSTD_WINDOW_BYTES && bytes <= LONGEST_ZSTD_WINDOW_BYTES;
    let window = if Codec::detect(head) == Codec::Xz { xz_window_bytes(head) } else { zstd_window_bytes(&mut &*head) };
    window.filter(is_long).map_or(0, u64::next_power_of_two)
}

/// The least of the windows from the usual to the longest with which a decoder gets past the first header of an xz stream.
fn xz_window_bytes(head: &[u8]) -> Option<u64> {
    let is_enough = |&window: &u64| {
        let begun = xz_decoder(window).and_then(|mut it| it.process(head, &mut [0], xz::Action::Run));
        begun != Err(xz::Error::MemLimit)
    };
    (USUAL_ZSTD_WINDOW_BYTES.ilog2()..=LONGEST_ZSTD_WINDOW_BYTES.ilog2()).map(|log| 1 << log).find(is_enough)
}

pub fn xz_decoder(window_bytes: u64) -> Result<xz::Stream, xz::Error> {
    const STATE_BYTES: u64 = 1 << 20;
    xz::Stream::new_stream_decoder(window_bytes + STATE_BYTES, xz::CONCATENATED)
}

/// The memory that a decoder needs for the first frame of a zstd stream. It is `None` for any other stream.
fn zstd_window_bytes(stream: &mut dyn Read) -> Option<u64> {
    /// The flag of a frame whose window is its whole content.
    const SINGLE_SEGMENT: u8 = 1 << 5;
    let mut header = [0; 18];
    stream.read_exact(&mut header).ok()?;
    match header {
        [0x28, 0xb5, 0x2f, 0xfd, flags, window, ..] => {
            let declared = (8 + u64::from(window & 7)) << (7 + (window >> 3));
            let content = zstd::zstd_safe::get_frame_content_size(&header).ok()?;
            content.into_iter().chain((flags & SINGLE_SEGMENT == 0).then_some(declared)).min()
        }
        // `pzstd` begins with a skippable frame of four bytes.
        [0x50..=0x5f, 0x2a, 0x4d, 0x18, 4, 0, 0, 0, _, _, _, _, rest @ ..] => {
            zstd_window_bytes(&mut rest.as_slice().chain(stream))
        }
        _ => None,
    }
}

/// The decompressed text of a stream. It reports its end only after every member or frame has passed its
/// checksum, and BGZF has had its last block.
pub enum Decompressed<'a> {
    Plain(Box<dyn Read + Send + 'a>),
    Gzip(Inflater<'a>),
    /// With the longest window that it takes.
    Other(Codec, Box<dyn Read + Send + 'a>, u64),
}

impl<'a> Decompressed<'a> {
    pub fn new(stream: impl Read + Send + 'a) -> Result<Self, Cause> {
        Self::of_buffered(BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, stream))
    }

    /// Does the same as [`Self::new`] without copying the stream's bytes into another buffer.
    pub fn of_buffered(stream: impl BufRead + Send + 'a) -> Result<Self, Cause> {
        Self::within(stream, LONGEST_ZSTD_WINDOW_BYTES)
    }

    /// Does the same, and refuses zstd and xz with a longer window than this.
    pub fn within(mut stream: impl BufRead + Send + 'a, window_bytes: u64) -> Result<Self, Cause> {
        let mut head = Vec::new();
        stream.by_ref().take(MAGIC_BYTES).read_to_end(&mut head)?;
        let codec = Codec::detect(&head);
        let stream = Cursor::new(head).chain(stream);
        Ok(match codec {
            Codec::Plain => Self::Plain(Box::new(Raw(stream))),
            Codec::Gzip => Self::Gzip(Inflater::new(Box::new(stream))),
            Codec::Zstd => {
                let mut decoder = zstd::Decoder::new(WatchedEnd::new(codec, stream))?;
                decoder.window_log_max(window_bytes.ilog2())?;
                Self::Other(codec, Box::new(decoder), window_bytes)
            }
            Codec::Bzip2 => Self::Other(codec, Box::new(bzip2::read::MultiBzDecoder::new(Raw(stream))), window_bytes),
            Codec::Xz => {
                let decoder = xz_decoder(window_bytes).map_err(io::Error::from)?;
                Self::Other(
                    codec,
                    Box::new(liblzma::read::XzDecoder::new_stream(WatchedEnd::new(codec, stream), decoder)),
                    window_bytes,
                )
            }
        })
    }

    /// Has it count its members in `checksums`. Nothing must have been read yet.
    pub fn counting_in(mut self, checksums: Checksums) -> Self {
        match &mut self {
            Self::Plain(_) => {}
            Self::Gzip(inflater) => inflater.checksums = checksums,
            Self::Other(..) => checksums.begin(),
        }
        self
    }
}

impl Text for Decompressed<'_> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        let (codec, reader, window_bytes) = match self {
            Self::Gzip(inflater) => return inflater.read(offset, buffer),
            Self::Plain(reader) => (Codec::Plain, reader, 0),
            Self::Other(codec, reader, window_bytes) => (*codec, reader, *window_bytes),
        };
        reader.read(buffer).map_err(|error| match error.downcast() {
            Ok(RawError(error)) => Cause::Unreadable(error),
            Err(error) if ["too much memory", "memory limit"].iter().any(|it| error.to_string().contains(it)) => {
                let format = match window_bytes {
                    ..LONGEST_ZSTD_WINDOW_BYTES => "compressed with a longer window than --memory leaves room for",
                    _ => "compressed with a window of over 128 MiB",
                };
                let remedy = match codec {
                    Codec::Xz => "Pipe it in through `xz -dc`",
                    _ => "Pipe it in through `zstd -dc --long=31`",
                };
                Cause::Unsupported { format, remedy }
            }
            Err(error) => Cause::Compression { codec: codec.name(), offset, detail: error.to_string() },
        })
    }

    fn refill(&mut self, offset: u64, buffer: &mut Vec<u8>, unread: Range<usize>) -> Result<Range<usize>, Cause> {
        match self {
            Self::Gzip(inflater) => inflater.refill(offset, buffer, unread),
            _ => refill_by_reading(buffer, unread, |rest| self.read(offset, rest)),
        }
    }
}

/// Inflates the members of a gzip stream straight into a window's buffer, where the decoder also finds its history. So the
/// text is parsed where it was written. One inflater serves either [`Text::read`] or [`Text::refill`], and not both.
pub struct Inflater<'a> {
    stream: Box<dyn BufRead + Send + 'a>,
    decoder: Box<Decoder>,
    /// Where the decoder's part of the buffer begins, or `None` between members.
    member_start: Option<usize>,
    /// The first bytes of the current member, or of the last one. That is all of it if it is a block of BGZF.
    member: Vec<u8>,
    buffer_bytes: usize,
    /// The buffer for [`Text::read`], and its unread part.
    own: (Vec<u8>, Range<usize>),
    checksums: Checksums,
}

impl<'a> Inflater<'a> {
    fn new(stream: Box<dyn BufRead + Send + 'a>) -> Self {
        let decoder = Box::new(Decoder::new(Format::Gzip));
        let (member, own, checksums) = Default::default();
        Self { stream, decoder, member_start: None, member, buffer_bytes: FIRST_INFLATED_BYTES, own, checksums }
    }
}

impl Text for Inflater<'_> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        let (mut own, mut unread) = std::mem::take(&mut self.own);
        if unread.is_empty() {
            unread = self.refill(offset, &mut own, unread)?;
        }
        let count = unread.len().min(buffer.len());
        buffer[..count].copy_from_slice(&own[unread.start..][..count]);
        self.own = (own, unread.start + count..unread.end);
        Ok(count)
    }

    fn refill(&mut self, offset: u64, buffer: &mut Vec<u8>, mut unread: Range<usize>) -> Result<Range<usize>, Cause> {
        buffer.resize(self.buffer_bytes, 0);
        loop {
            let input = match self.stream.fill_buf() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                input => input?,
            };
            let start = match self.member_start {
                Some(start) if unread.end == buffer.len() => {
                    let dropped = self.decoder.make_room(&mut buffer[start..]);
                    unread = unread.start - dropped..unread.end - dropped;
                    start
                }
                Some(start) => start,
                None if input.is_empty() && bgzf::is_cut(&self.member) => return Err(Cause::UnclosedBgzf),
                None if input.is_empty() => return Ok(unread),
                None if input[0] == 0 => return Err(Cause::PaddedGzip),
                None => {
                    self.checksums.begin();
                    self.member.clear();
                    buffer.copy_within(unread.clone(), 0);
                    unread = 0..unread.len();
                    unread.end
                }
            };
            let progress = self.decoder.decompress(input, &mut buffer[start..], input.is_empty());
            let progress =
                progress.map_err(|it| Cause::Compression { codec: "gzip", offset, detail: it.to_string() })?;
            self.member.extend_from_slice(&input[..progress.consumed.min(bgzf::MOST_BLOCK_BYTES - self.member.len())]);
            self.stream.consume(progress.consumed);
            self.member_start = (!progress.done).then_some(start);
            if progress.done {
                self.checksums.pass();
            }
            if !progress.output.is_empty() {
                self.buffer_bytes = INFLATED_BUFFER_BYTES;
                return Ok(unread.start..unread.end + progress.output.len());
            }
        }
    }
}

/// `pzstd` writes the size of each frame before it, in a skippable one.
pub fn announces_zstd_frame(bytes: [u8; 12]) -> bool {
    bytes.starts_with(&[0x50, 0x2a, 0x4d, 0x18, 4, 0, 0, 0])
}

/// Fails where a stream ends as its format allows, but as no compressor leaves it.
struct WatchedEnd<R> {
    codec: Codec,
    stream: Raw<R>,
    tail: [u8; 12],
}

impl<R> WatchedEnd<R> {
    fn new(codec: Codec, stream: R) -> Self {
        Self { codec, stream: Raw(stream), tail: [0; 12] }
    }
}

impl<R: Read> Read for WatchedEnd<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.stream.read(buffer)?;
        let new = count.min(self.tail.len());
        self.tail[..new].copy_from_slice(&buffer[count - new..count]);
        self.tail.rotate_left(new);
        match (count, self.codec, self.tail) {
            (0, Codec::Zstd, tail) if announces_zstd_frame(tail) => {
                Err(io::Error::other("it announces a frame that does not follow"))
            }
            (0, Codec::Xz, [.., 0, 0, 0, 0]) => Err(io::Error::other(
                "it ends in zero bytes, as an unfinished download does; if you know it to be whole, pipe it in through `xz -dc`",
            )),
            _ => Ok(count),
        }
    }
}

/// Wraps the errors of the underlying stream, so that a failure to read can be told from corrupt data once it has
/// passed through a decoder.
pub struct Raw<R>(R);

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub struct RawError(pub io::Error);

impl Raw<()> {
    /// Reads until that is not interrupted, and wraps its error.
    pub fn call(mut read: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match read() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                result => return result.map_err(|error| io::Error::other(RawError(error))),
            }
        }
    }
}

impl<R: Read> Read for Raw<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        Raw::call(|| self.0.read(buffer))
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;
    use crate::window::Window;

    #[test]
    fn a_gzip_file_is_opened_without_inflating_more_than_its_start() {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        encoder.write_all(&b">read\nACGT\n".repeat(1000)).and_then(|()| encoder.flush()).unwrap();
        let mut file = tempfile::NamedTempFile::new().unwrap();
        file.write_all(encoder.get_ref()).and_then(|()| file.write_all(&[0xff; 100])).unwrap();
        crate::Input::open(file.path()).unwrap();
    }

    /// Members are empty, tiny, or end exactly where the buffer does, and the stream comes in pieces of any size.
    #[test]
    fn only_a_file_of_orphans_may_be_empty_though_it_is_named_like_a_compressed_one() {
        let names = ["a_unpaired_2.fq.gz", "a.Singletons.fq.zst", "a_R2.fq.gz", "a_SE.fq.gz", "unpaired/a_R2.fq.gz"];
        assert_eq!(names.map(|name| ensure_may_be_empty(name).is_ok()), [true, true, false, false, false]);
    }

    #[test]
    fn a_window_on_gzip_shows_the_whole_text_wherever_its_members_end() {
        let mut rng = fastrand::Rng::with_seed(1);
        for piece_bytes in [1, 7, 1000, 1 << 20].repeat(3) {
            let (mut text, mut stream) = (Vec::new(), Vec::new());
            for _ in 0..8 {
                let len = [0, 1, 3, INFLATED_BUFFER_BYTES - rng.usize(..4), 600_000][rng.usize(..5)];
                let member: Vec<u8> = (0..len).map(|_| b"AAAC"[rng.usize(..4)]).collect();
                let mut encoder = flate2::write::GzEncoder::new(&mut stream, flate2::Compression::fast());
                encoder.write_all(&member).and_then(|()| encoder.try_finish()).unwrap();
                text.extend(member);
            }
            let inflated = Decompressed::of_buffered(BufReader::with_capacity(piece_bytes, &stream[..])).unwrap();
            let mut buffer = Vec::new();
            let mut window = Window::new(inflated, 0, &mut buffer);
            while window.offset() < text.len() as u64 {
                let (expected, wanted) = (&text[window.offset() as usize..], rng.usize(1..=4));
                let unread = window.peek(wanted).unwrap();
                assert!(expected.starts_with(unread) && unread.len() >= wanted.min(expected.len()));
                let taken = unread.len().saturating_sub(rng.usize(..4));
                window.consume(taken);
            }
            assert_eq!(window.peek(1).unwrap(), b"");
        }
    }
}
