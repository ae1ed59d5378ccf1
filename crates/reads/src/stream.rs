//! Reads a whole source, whatever its kind.
//!
//! Threads share a plain file batch by batch. Any other source is parsed in order, straight out of the decompressor
//! while the text is in the cache: threads take turns at that, and each delivers the batch that it made while the
//! next one parses. Either way there is no queue, and a thread holds one batch at most.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::batch::Batch;
use crate::builder::BatchBuilder;
use crate::compression::{Codec, Decompressed};
use crate::error::{Cause, InputError};
use crate::gzip::{ParallelGzip, SLICE_BYTES};
use crate::input::{FromStart, Input, Scratch};
use crate::parse::Parser;
use crate::window::{Text, WINDOW_BYTES, Window, sized_buffer};

/// Inflating in parallel takes twice the work, so fewer threads than this gain too little by it.
const PARALLEL_GZIP_THREADS: usize = 4;
/// More would only wait for the parser.
const MAX_GZIP_WORKERS: usize = 8;

/// Calls `deliver` with every batch of a file or named pipe and its ordinal, and returns how many there were.
///
/// Calls come from up to `threads` threads, in any order, and stop at the first failure. The last batch is delivered
/// only after the whole source has checked out and every other call has succeeded.
///
/// A thread needs about 3 MB at the default batch size. From four threads on, a gzip file is inflated in parallel, for
/// twice the CPU time and about 17 MB a thread: given many files, read them side by side instead.
pub fn for_each_batch<E: From<InputError> + Send>(
    path: impl AsRef<Path>,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    for_each_batch_watched(path, batch_bytes, threads, || (), deliver)
}

/// As [`for_each_batch`], for a caller that must show that it is not stuck.
///
/// Where a gzip file proves damaged or unusual, one thread inflates it again from the start, and no batch comes until
/// that has caught up. Meanwhile `on_rereading` is called for every 8 MiB of text.
pub fn for_each_batch_watched<E: From<InputError> + Send>(
    path: impl AsRef<Path>,
    batch_bytes: u64,
    threads: usize,
    on_rereading: impl Fn() + Sync,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    let (path, name) = (path.as_ref(), path.as_ref().display().to_string());
    if !path.is_file() {
        return for_each_batch_of(&name, open(path, &name)?, batch_bytes, threads, deliver);
    }
    let input = Input::open(path)?;
    if let Some(batches) = input.batches(batch_bytes) {
        share_file(&input, batches, batch_bytes, threads, deliver)
    } else if input.codec() == Codec::Gzip && threads >= PARALLEL_GZIP_THREADS && input.size() >= 3 * SLICE_BYTES {
        std::thread::scope(|scope| {
            // One thread's worth is left for parsing. Several take turns at it, so that it goes on during deliveries.
            let workers = (threads - 1).min(MAX_GZIP_WORKERS);
            let text = ParallelGzip::spawn(scope, &input, SLICE_BYTES, workers, &on_rereading);
            cut_text(&name, text, batch_bytes, PARALLEL_GZIP_THREADS, deliver)
        })
    } else {
        for_each_batch_of(&name, FromStart::new(input.file()), batch_bytes, threads, deliver)
    }
}

fn share_file<E: From<InputError> + Send>(
    input: &Input,
    batches: u64,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    let next = AtomicU64::new(0);
    let make = |scratch: &mut Scratch| {
        let ordinal = next.fetch_add(1, Ordering::Relaxed);
        (ordinal < batches).then(|| Ok((ordinal, input.read_batch(ordinal, batch_bytes, scratch)?)))
    };
    share(threads.min(batches as usize), make, deliver)
}

/// As [`for_each_batch`], for a stream that errors will call `name`. A failure cannot interrupt a blocked read.
pub fn for_each_batch_of<E: From<InputError> + Send>(
    name: &str,
    stream: impl Read + Send,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    let text = Decompressed::new(stream).map_err(|cause| cause.in_file(name))?;
    cut_text(name, text, batch_bytes, threads, deliver)
}

fn cut_text<E: From<InputError> + Send>(
    name: &str,
    text: impl Text + Send,
    batch_bytes: u64,
    threads: usize,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    assert!(batch_bytes > 0, "a batch spans at least one byte");
    let mut buffer = Vec::new();
    let window = Window::new(text, 0, sized_buffer(&mut buffer, batch_bytes));
    let parser = Parser::from_start(window).map_err(|cause| cause.in_file(name))?;
    let cutter = Mutex::new(Cutter { parser, builder: BatchBuilder::default(), batch_bytes, next: Some(0) });
    let make = |_: &mut Scratch| cutter.lock().next().map(|made| made.map_err(|cause| cause.in_file(name)));
    share(threads, make, deliver)
}

/// Calls `visit` with the name (the header's first word) and the letters of each record of a file, in order.
pub fn for_each_record<E: From<InputError>>(
    path: impl AsRef<Path>,
    visit: impl FnMut(&str, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let name = path.as_ref().display().to_string();
    for_each_record_of(&name, open(path.as_ref(), &name)?, visit)
}

/// As [`for_each_record`], for a stream that errors will call `name`.
pub fn for_each_record_of<E: From<InputError>>(
    name: &str,
    stream: impl Read + Send,
    mut visit: impl FnMut(&str, &[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let in_file = |cause: Cause| cause.in_file(name);
    let (mut buffer, mut letters) = (vec![0; WINDOW_BYTES], Vec::new());
    let text = Decompressed::new(stream).map_err(in_file)?;
    let mut parser = Parser::from_start(Window::new(text, 0, &mut buffer)).map_err(in_file)?;
    while !parser.is_at_end().map_err(in_file)? {
        letters.clear();
        parser.record(&mut letters).map_err(in_file)?;
        visit(&String::from_utf8_lossy(parser.name()), &letters)?;
    }
    Ok(())
}

fn open(path: &Path, name: &str) -> Result<File, InputError> {
    File::open(path).map_err(|error| Cause::from(error).in_file(name))
}

/// Cuts a stream into its batches. Ends after the last one, or after an error.
struct Cutter<'a, T> {
    parser: Parser<'a, T>,
    builder: BatchBuilder,
    batch_bytes: u64,
    next: Option<u64>,
}

impl<T: Text> Cutter<'_, T> {
    fn cut(&mut self, ordinal: u64) -> Result<(u64, Batch), Cause> {
        let limit = (ordinal + 1) * self.batch_bytes;
        self.parser.pack_until(limit, &mut self.builder)?;
        let last = self.parser.offset() <= limit && self.parser.is_at_end()?;
        self.next = (!last).then_some(ordinal + 1);
        Ok((ordinal, self.builder.finish(last)))
    }
}

impl<T: Text> Iterator for Cutter<'_, T> {
    type Item = Result<(u64, Batch), Cause>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next.take().map(|ordinal| self.cut(ordinal))
    }
}

/// Has each thread make and deliver batches until there are no more or one fails, and holds back the last.
fn share<E: From<InputError> + Send>(
    threads: usize,
    make: impl Fn(&mut Scratch) -> Option<Result<(u64, Batch), InputError>> + Sync,
    deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
) -> Result<u64, E> {
    let (failure, last) = (Mutex::new(None), Mutex::new(None));
    let work = || {
        let mut scratch = Scratch::default();
        while let Some(made) = make(&mut scratch).filter(|_| failure.lock().is_none()) {
            let outcome = match made {
                Ok((ordinal, batch)) if batch.is_last() => {
                    *last.lock() = Some((ordinal, batch));
                    break;
                }
                Ok((ordinal, batch)) => deliver(ordinal, batch),
                Err(error) => Err(error.into()),
            };
            if let Err(error) = outcome {
                failure.lock().get_or_insert(error);
                break;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 1..threads {
            scope.spawn(work);
        }
        work();
    });
    if let Some(error) = failure.into_inner() {
        return Err(error);
    }
    let (ordinal, batch) = last.into_inner().expect("a source that does not fail has a last batch");
    deliver(ordinal, batch)?;
    Ok(ordinal + 1)
}
