//! Reads a whole lane in one process, whatever its kind.
//!
//! Threads share a plain file of single reads batch by batch. Anything else is parsed in order, straight out of the
//! decompressor while the text is still in the processor's cache. Threads take turns at parsing, and each delivers the
//! batch that it has made while the next thread parses. There is no queue, so a thread holds one batch at most.
//! Only two files of mates that have several threads go through short queues.

use std::io::{BufReader, ErrorKind, Read};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3Default;

use crate::alignments::{self, Alignments};
use crate::batch::Batch;
use crate::compression::{Decompressed, ensure_may_be_empty};
use crate::cut::Cutter;
use crate::error::{Cause, InputError};
use crate::gzip::{PARALLEL_GZIP_THREADS, ParallelText, SLICE_BYTES};
use crate::input::{Input, Scratch};
use crate::lane::{Lane, Stream, are_regular_files, open_file};
use crate::object::open_in_order;
use crate::parse::{Parser, Reading, Sink};
use crate::piped::Piped;
use crate::window::{Text, WINDOW_BYTES, Window, sized_buffer};
use crate::workers::share;

/// With this many threads, each of two files of mates is parsed by a thread of its own.
const PIPELINE_THREADS: usize = 4;

/// How long a command without `--pause-limit` waits for one pipe of mates while the other is full.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(120);

impl<P: AsRef<Path>> Lane<P> {
    /// Calls `deliver` with every batch of the lane's files or named pipes and its ordinal, and returns their number.
    ///
    /// Calls come from up to `threads` threads, in any order, and stop at the first failure. The last batch is
    /// delivered only after the whole lane has passed its checks and every other call has succeeded.
    ///
    /// A thread needs about 3 MB at the default batch size. With four threads for each file, gzip is inflated in
    /// parallel, which takes twice the CPU time and about 17 MB a thread. Many lanes are better read side by side.
    /// With two, so are bzip2, and xz and zstd of several frames, which takes no more CPU time.
    ///
    /// If a gzip file then proves damaged or unusual, one thread inflates it again from its start, and no batch comes
    /// until that thread has caught up. `on_rereading` is called for every 8 MiB of text meanwhile, so that the caller
    /// can show that it is not stuck. If it gives `false`, the reading ends with an error. The same goes for
    /// reading the reference of CRAM.
    pub fn for_each_batch<E: From<InputError> + Send>(
        &self,
        batch_bytes: u64,
        threads: usize,
        on_rereading: impl Fn() -> bool + Sync,
        deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
    ) -> Result<u64, E> {
        if !are_regular_files(self.files().map(AsRef::as_ref))? {
            return self.open(batch_bytes, PATIENCE)?.cut(batch_bytes, threads, deliver);
        }
        let inputs = self.as_ref().try_map(Input::open)?;
        if inputs.second().is_none() && inputs.first().has_alignments() {
            let alignments = Alignments::open(inputs.first(), batch_bytes, &on_rereading)?;
            return alignments.interleaved(self.has_pairs()).for_each_batch(threads, deliver);
        }
        if let Lane::Single(input) = &inputs
            && let Some(batches) = input.batches(batch_bytes)
        {
            return share_file(input, batches, batch_bytes, threads, deliver);
        }
        let threads_per_file = threads / self.files().count();
        std::thread::scope(|scope| {
            let mut has_workers = false;
            let texts = inputs.as_ref().try_map(|input| {
                let parallel = ParallelText::if_worthwhile(scope, input, threads_per_file, &on_rereading);
                let text: Box<dyn Text + Send> = if let Some(text) = parallel {
                    has_workers = true;
                    Box::new(text)
                } else if input.is_compressed() && threads_per_file >= 2 && input.size() >= 3 * SLICE_BYTES {
                    let text = Decompressed::of_buffered(input.read_ahead()).map_err(|it| it.in_file(input.name()))?;
                    // gzip is parsed where it was inflated.
                    if input.is_gzip() { Box::new(text) } else { Box::new(Piped::spawn(scope, text)) }
                } else {
                    Box::new(Decompressed::of_buffered(input.buffered()).map_err(|it| it.in_file(input.name()))?)
                };
                Ok(NamedText {
                    name: input.name().to_owned(),
                    text,
                    reading: Reading::Current,
                    is_stream: false,
                    must_have_reads: false,
                })
            })?;
            // Several threads take turns at parsing, so that it goes on while batches are being delivered.
            let threads = if has_workers { PARALLEL_GZIP_THREADS } else { threads };
            cut_texts(texts, batch_bytes, threads, deliver)
        })
    }
}

impl Lane<Stream<'_>> {
    /// Does the same as [`Lane::for_each_batch`] for open streams. A failure cannot interrupt a read that is blocked.
    pub fn cut<E: From<InputError> + Send>(
        self,
        batch_bytes: u64,
        threads: usize,
        deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
    ) -> Result<u64, E> {
        let mut files = Vec::new();
        let streams = self.map(|mut stream| {
            files.push(stream.sound_file.take());
            stream
        });
        std::thread::scope(|scope| {
            let mut files = files.iter();
            let texts = streams.try_map(|mut stream| {
                let file = files.next().and_then(Option::as_ref);
                let Stream { reading, must_have_reads, .. } = stream;
                if let Some(text) = file.and_then(|file| file.parallel_text(scope)) {
                    return Ok(NamedText { name: stream.name, text, reading, is_stream: true, must_have_reads });
                }
                let (start, Stream { name, reader, checksums, .. }) = (stream.check_start(), stream);
                let text = start.and_then(|()| Decompressed::within(reader, crate::limits::pipe_window_bytes()));
                let text = text.map_err(|cause| cause.in_file(&name))?;
                let text = if file.is_some() { text } else { text.counting_in(checksums) };
                Ok(NamedText { name, text: Box::new(text), reading, is_stream: true, must_have_reads })
            })?;
            cut_texts(texts, batch_bytes, threads, deliver)
        })
    }
}

/// A short form of [`Lane::for_each_batch`] for one file or named pipe of single reads.
pub fn for_each_batch<E: From<InputError> + Send>(
    path: impl AsRef<Path>,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    Lane::Single(path).for_each_batch(batch_bytes, threads, || true, deliver)
}

/// A short form of [`Lane::cut`] for one stream of single reads, which errors will call `name`.
pub fn for_each_batch_of<E: From<InputError> + Send>(
    name: &str,
    stream: impl Read + Send,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    Lane::Single(Stream::new(name, BufReader::new(stream))).cut(batch_bytes, threads, deliver)
}

fn share_file<E: From<InputError> + Send>(
    input: &Input,
    batches: u64,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    let next = AtomicU64::new(0);
    let make = |scratch: &mut Scratch| match next.fetch_add(1, Ordering::Relaxed) {
        ordinal if ordinal < batches => Ok(Some((ordinal, input.read_batch(ordinal, batch_bytes, scratch)?))),
        _ => Ok(None),
    };
    share(threads.min(batches as usize), make, deliver)
}

/// A decompressed file or [`Stream`].
struct NamedText<'a> {
    name: String,
    text: Box<dyn Text + Send + 'a>,
    reading: Reading,
    is_stream: bool,
    must_have_reads: bool,
}

fn cut_texts<E: From<InputError> + Send>(
    texts: Lane<NamedText>,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    assert!(batch_bytes > 0, "a batch spans at least one byte");
    let has_two_texts = texts.second().is_some();
    // Two files have been looked at before their job began.
    let refuses_index = texts.first().reading == Reading::Current && (texts.first().is_stream || !has_two_texts);
    let mut storage: [(String, Vec<u8>); 2] = Default::default();
    let mut storage = storage.iter_mut();
    let parsers = texts.try_map(|given| {
        let (name, buffer) = storage.next().expect("a lane has at most two texts");
        *name = given.name;
        let parser = begin(Window::new(given.text, 0, sized_buffer(buffer, batch_bytes)), given.must_have_reads);
        Ok((name.as_str(), parser.map_err(|cause| cause.in_file(name))?.by(given.reading)))
    })?;
    let name = parsers.as_ref().map(|(name, _)| name).to_string();
    let deliver = |ordinal, batch: Batch| {
        if ordinal == 0 && refuses_index {
            batch.ensure_no_index().map_err(|error| Cause::Mates(error).in_file(&name))?;
        }
        deliver(ordinal, batch)
    };
    let cutter = Cutter::new(parsers, batch_bytes);
    if !has_two_texts || threads < PIPELINE_THREADS {
        return share(threads, |buffers| cutter.next(buffers), deliver);
    }
    std::thread::scope(|scope| {
        let mates = Mutex::new(cutter.pipeline(scope));
        let make = |buffers: &mut _| {
            let next = mates.lock().recv().ok();
            next.map(|mates| cutter.interleave(mates?, buffers)).transpose()
        };
        // Delivering often waits, so it has more threads than the texts leave cores.
        share(threads - 1, make, deliver)
    })
}

/// Makes a parser at the start of a text. A command that has failed may leave a line end in its pipe, as `echo "$(...)"` does, or
/// the compressed form of nothing.
fn begin<T: Text>(window: Window<T>, must_have_reads: bool) -> Result<Parser<T>, Cause> {
    let mut parser = Parser::from_start(window)?;
    if must_have_reads && parser.is_at_end()? { Err(Cause::EmptyPipe) } else { Ok(parser) }
}

impl Stream<'_> {
    /// Waits for the first byte, and fails if there is none although its name says that it is compressed.
    fn check_start(&mut self) -> Result<(), Cause> {
        match self.is_empty() {
            Ok(true) if !self.must_have_reads => ensure_may_be_empty(&self.name),
            Err(error) if error.kind() != ErrorKind::Interrupted => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Calls `visit` with the name (the header's first word) and the letters of each record of a file, in order.
pub fn for_each_record<E: From<InputError>>(
    path: impl AsRef<Path>,
    mut visit: impl FnMut(&str, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let Lane::Single(mut stream) = Lane::Single(path).open_with_queues(0, Duration::ZERO)? else { unreachable!() };
    stream.check_start().map_err(|cause| cause.in_file(&stream.name))?;
    let mut lacks_reads = stream.must_have_reads;
    for_each_record_of(&stream.name, stream.reader, |name, letters| {
        visit(name, letters).map(|()| lacks_reads = false)
    })?;
    if lacks_reads { Err(Cause::EmptyPipe.in_file(&stream.name).into()) } else { Ok(()) }
}

/// Does the same as [`for_each_record`] for a stream, which errors will call `name`.
pub fn for_each_record_of<E: From<InputError>>(
    name: &str,
    stream: impl Read + Send,
    mut visit: impl FnMut(&str, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    for_each_in_sink(name, stream, |name, letters: &mut Vec<u8>| visit(name, letters).map(|()| letters.clear()))
}

/// Does the same as [`for_each_record`], but gives a digest of the letters, so that a long record takes no memory.
/// BAM or CRAM gives one record, which stands for all at its start.
pub fn for_each_record_digest<E: From<InputError>>(
    path: impl AsRef<Path>,
    mut visit: impl FnMut(&str, u64) -> Result<(), E>,
) -> Result<(), E> {
    if let Some(input) = Input::open_alignments(&path)? {
        return alignments::digest_of_start(&input)?.map_or(Ok(()), |digest| visit("", digest));
    }
    let name = path.as_ref().display().to_string();
    let file = open_in_order(path.as_ref(), open_file).map_err(|error| Cause::from(error).in_file(&name))?;
    for_each_in_sink(&name, file, |name, letters: &mut Xxh3Default| visit(name, std::mem::take(letters).digest()))
}

/// Puts each record's letters into a sink, which `visit` must empty.
pub(crate) fn for_each_in_sink<S: Sink + Default, E: From<InputError>>(
    name: &str,
    stream: impl Read + Send,
    mut visit: impl FnMut(&str, &mut S) -> Result<(), E>,
) -> Result<(), E> {
    let in_file = |cause: Cause| cause.in_file(name);
    let (mut buffer, mut letters) = (vec![0; WINDOW_BYTES], S::default());
    let text = Decompressed::new(stream).map_err(in_file)?;
    let mut parser = Parser::from_start(Window::new(text, 0, &mut buffer)).map_err(in_file)?;
    while !parser.is_at_end().map_err(in_file)? {
        parser.record(&mut letters).map_err(in_file)?;
        visit(&String::from_utf8_lossy(parser.name()), &mut letters)?;
    }
    Ok(())
}
