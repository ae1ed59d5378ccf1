//! Cuts texts that are read from their start into batches, and checks that mates belong together.
//!
//! Several threads may ask one [`Cutter`] for the next batch. They take turns at each text, in the order of the
//! batches. With two texts, one thread can parse the first mates of a batch while another is still parsing the second
//! mates of the batch before.
//!
//! Each turn has to wake the next thread, and no text can then run ahead of the other. Where decompression is the limit and
//! there are cores to spare, each text therefore [gets a thread of its own](Cutter::pipeline).

use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::Scope;

use parking_lot::Mutex;

use crate::batch::Batch;
use crate::builder::BatchBuilder;
use crate::error::{Cause, InputError, MateError};
use crate::interleaved::Neighbours;
use crate::lane::Lane;
use crate::names::{are_mates, lines, name_in, quoted};
use crate::parse::{Limit, Parser};
use crate::window::Text;

/// A thread of a pipeline may be this many batches ahead of the next.
const BATCHES_AHEAD: usize = 4;

/// The texts of a lane, and how far they have been cut.
pub(crate) struct Cutter<'a, T> {
    names: Lane<&'a str>,
    batch_span: u64,
    first: Mutex<Cursor<'a, T>>,
    second: Option<Mutex<Cursor<'a, T>>>,
}

struct Cursor<'a, T> {
    parser: Parser<'a, T>,
    /// The ordinal of the next batch, not counting those of orphans. It is `None` after the last batch and after an error.
    next: Option<u64>,
    records: u64,
    /// Only an interleaved text has these: its names, the number of its batches of orphans so far, and one that is due next.
    neighbours: Neighbours,
    orphan_batches: u64,
    orphans: Option<(u64, Batch)>,
}

/// Memory that one thread reuses from batch to batch.
#[derive(Default)]
pub(crate) struct CutBuffers {
    builder: BatchBuilder,
    /// The names of the reads in the first text, each followed by a line feed.
    names: Vec<u8>,
}

/// The first and the second mates of one batch, each packed as a batch of single reads.
pub(crate) struct Mates {
    ordinal: u64,
    is_last: bool,
    firsts: Batch,
    seconds: Batch,
}

impl<'a, T: Text> Cutter<'a, T> {
    /// Takes each text's name and a parser at its start.
    pub fn new(texts: Lane<(&'a str, Parser<'a, T>)>, batch_bytes: u64) -> Self {
        let (mut cursors, batch_span) = (Vec::new(), texts.batch_span(batch_bytes));
        let names = texts.map(|(name, parser)| {
            let (neighbours, orphan_batches, orphans) = Default::default();
            let cursor = Cursor { parser, next: Some(0), records: 0, neighbours, orphan_batches, orphans };
            cursors.insert(0, Mutex::new(cursor));
            name
        });
        Self { names, batch_span, first: cursors.pop().expect("a lane has a text"), second: cursors.pop() }
    }

    /// Returns the next batch with its ordinal, or `None` if the last has been made or any has failed.
    pub fn next(&self, buffers: &mut CutBuffers) -> Result<Option<(u64, Batch)>, InputError> {
        let mut first = self.first.lock();
        if let Some(orphans) = first.orphans.take() {
            return Ok(Some(orphans));
        }
        let Some(ordinal) = first.next.take() else { return Ok(None) };
        if matches!(self.names, Lane::Interleaved(_)) {
            let batch = self.cut_interleaved(&mut first, ordinal, &mut buffers.builder);
            return batch.map(Some).map_err(|cause| cause.in_file(self.names.first()));
        }
        let is_last =
            self.pack_first(&mut first, ordinal, buffers).map_err(|cause| cause.in_file(self.names.first()))?;
        first.next = (!is_last).then_some(ordinal + 1);
        let Some(second) = &self.second else { return Ok(Some((ordinal, buffers.builder.finish(is_last)))) };

        // The second text is locked before the first is released, so that threads reach both in the same order.
        let mut second = second.lock();
        drop(first);
        if second.next.take().is_none() {
            return Ok(None);
        }
        let firsts = buffers.builder.finish(false);
        let seconds = self.pack_second(&mut second, &firsts, &buffers.names, is_last, &mut buffers.builder)?;
        second.next = Some(ordinal + 1);
        drop(second);
        self.interleave(Mates { ordinal, is_last, firsts, seconds }, buffers).map(Some)
    }

    /// Starts a thread for each of two texts, and gives the mates of the batches in order, up to the first failure.
    /// [`Cutter::next`] must not be called. The threads end when the receiver is dropped.
    pub fn pipeline<'s>(&'s self, scope: &'s Scope<'s, '_>) -> Receiver<Result<Mates, InputError>>
    where
        T: Send,
    {
        let ((to_second, from_first), (to_caller, mates)) = (sync_channel(BATCHES_AHEAD), sync_channel(BATCHES_AHEAD));
        scope.spawn(move || {
            let (mut first, mut buffers) = (self.first.lock(), CutBuffers::default());
            for ordinal in 0.. {
                let packed = self.pack_first(&mut first, ordinal, &mut buffers);
                let goes_on = matches!(packed, Ok(false));
                let packed =
                    packed.map(|is_last| (ordinal, is_last, buffers.builder.finish(false), buffers.names.clone()));
                if to_second.send(packed.map_err(|cause| cause.in_file(self.names.first()))).is_err() || !goes_on {
                    break;
                }
            }
        });
        scope.spawn(move || {
            let mut second = self.second.as_ref().expect("there is a second text").lock();
            let mut builder = BatchBuilder::default();
            for packed in from_first {
                let mates = packed.and_then(|(ordinal, is_last, firsts, names)| {
                    let seconds = self.pack_second(&mut second, &firsts, &names, is_last, &mut builder)?;
                    Ok(Mates { ordinal, is_last, firsts, seconds })
                });
                let has_failed = mates.is_err();
                if to_caller.send(mates).is_err() || has_failed {
                    break;
                }
            }
        });
        mates
    }

    /// Makes the batch in which each first mate is followed by its second, and returns it with its ordinal.
    pub fn interleave(&self, mates: Mates, buffers: &mut CutBuffers) -> Result<(u64, Batch), InputError> {
        let Mates { firsts, seconds, .. } = &mates;
        buffers.builder.push_pairs(
            &mut firsts.packed_reads(),
            &mut seconds.packed_reads(),
            firsts.read_count() as usize,
        );
        if buffers.builder.bases() > BatchBuilder::MAX_BASES {
            return Err(self.refuse(MateError::TooLong));
        }
        Ok((mates.ordinal, buffers.builder.finish_pairs(mates.is_last)))
    }

    /// Makes the batch of the pairs whose first mates start in a span of the text, and leaves that of its orphans in `cursor`.
    fn cut_interleaved(
        &self,
        cursor: &mut Cursor<T>,
        span: u64,
        builder: &mut BatchBuilder,
    ) -> Result<(u64, Batch), Cause> {
        let Cursor { parser, neighbours, .. } = cursor;
        let (end, records_before) = ((span + 1) * self.batch_span, neighbours.records());
        parser.pack(Limit::offset(end), builder, &mut |header| neighbours.add(name_in(header)))?;
        if neighbours.is_waiting() && neighbours.expect(parser.next_name()?) {
            parser.pack(Limit::reads(builder.reads() + 1), builder, &mut |header| neighbours.add(name_in(header)))?;
        }
        let is_last = parser.offset() <= end && parser.is_at_end()?;
        neighbours.check(is_last, parser.reading()).map_err(Cause::Mates)?;
        cursor.next = (!is_last).then_some(span + 1);
        let ordinal = span + cursor.orphan_batches;
        if neighbours.found.is_empty() {
            return Ok((ordinal, builder.finish_pairs(is_last)));
        }
        let (mut found, mut orphans) = (neighbours.found.drain(..).peekable(), BatchBuilder::default());
        for (record, read) in (records_before..).zip(builder.finish(false).packed_reads()) {
            if found.next_if_eq(&record).is_some() { orphans.push_read(read) } else { builder.push_read(read) }
        }
        cursor.orphan_batches += 1;
        cursor.orphans = Some((ordinal + 1, orphans.finish(is_last)));
        Ok((ordinal, builder.finish_pairs(false)))
    }

    /// Packs a batch's records from the first text, and returns whether the text ends with them.
    fn pack_first(&self, cursor: &mut Cursor<T>, ordinal: u64, buffers: &mut CutBuffers) -> Result<bool, Cause> {
        let (CutBuffers { builder, names }, parser) = (buffers, &mut cursor.parser);
        let end = (ordinal + 1) * self.batch_span;
        names.clear();
        let mut note_name = |header: &[u8]| {
            names.extend_from_slice(name_in(header));
            names.push(b'\n');
        };
        if self.names.has_pairs() {
            parser.pack(Limit::offset(end), builder, &mut note_name)?;
        } else {
            parser.pack(Limit::offset(end), builder, &mut |_| ())?;
        }
        Ok(parser.offset() <= end && parser.is_at_end()?)
    }

    /// Packs the mates of `firsts`, which have these names, from the second text.
    fn pack_second(
        &self,
        cursor: &mut Cursor<T>,
        firsts: &Batch,
        names: &[u8],
        is_last: bool,
        builder: &mut BatchBuilder,
    ) -> Result<Batch, InputError> {
        let in_second = |cause: Cause| cause.in_file(self.names.second().expect("there is a second text"));
        let (mut names, mut mismatch, records) = (lines(names), None, &mut cursor.records);
        let mut compare = |header: &[u8]| {
            *records += 1;
            let pair = [names.next().expect("there is a name for each first mate"), name_in(header)];
            if !are_mates(pair[0], pair[1]) {
                mismatch
                    .get_or_insert_with(|| MateError::OutOfStep { record: *records, names: Some(pair.map(quoted)) });
            }
        };
        let packed = cursor.parser.pack(Limit::reads(firsts.read_count()), builder, &mut compare);
        packed.map_err(in_second)?;
        let is_short = builder.reads() < firsts.read_count();
        if mismatch.is_none() && (is_short || is_last && !cursor.parser.is_at_end().map_err(in_second)?) {
            mismatch = Some(MateError::Unequal { records: cursor.records, is_first_shorter: !is_short });
        }
        mismatch.map_or_else(|| Ok(builder.finish(false)), |error| Err(self.refuse(error)))
    }

    fn refuse(&self, error: MateError) -> InputError {
        Cause::Mates(error).in_file(&self.names.to_string())
    }
}
