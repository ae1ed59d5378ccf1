//! How far the team has got in one lane. Every node keeps the same copy of this state.

use std::collections::VecDeque;
use std::ops::Range;

use thresh_reads::slices::{Codec, Packing, Position, SliceFailure, SliceSummary};
use thresh_reads::{Cause, InputError, Lane, MateError};

use crate::task::{Outcome, Task};

/// Only hashes of names travel between nodes. Where mates go out of step within this many records, one reader reaches
/// the place in a second or two, and its error shows the names too.
const RECORDS_WORTH_REREADING: u64 = 4_000_000;
/// Chunks that are not cut at the batches' own boundaries are this many times smaller than a batch. A chunk that
/// straddles two batches is sent to the owners of both.
const CHUNKS_PER_BATCH: u64 = 8;

/// One of a lane's files.
pub(crate) struct FileState {
    pub size: u64,
    pub codec: Codec,
    /// See [`Input::frame_bytes`](thresh_reads::Input::frame_bytes). It is `None` for gzip.
    pub frame_bytes: Option<u64>,
    /// The end of the slices that have been read and checked.
    pub position: Position,
    /// The end of the slices that have been planned, which is up to one superstep further on.
    pub planned: u64,
}

/// A batch whose records have all been parsed.
pub(crate) struct CompleteBatch {
    pub lane: usize,
    pub ordinal: u64,
    /// The numbers of its records, from 0. They are the same in both files of a lane.
    pub records: Range<u64>,
    pub is_last: bool,
    /// At first the rank that read the batch's start, and later the rank that is chosen to save it.
    pub owner: usize,
}

pub(crate) struct LaneState<'a> {
    pub task: &'a Task<'a>,
    pub files: Vec<FileState>,
    /// The ranks that read its slices, in order: those of its task, unless these [lend](crate::lending) them.
    pub readers: Vec<usize>,
    /// It is `None` while the lane is being read.
    pub outcome: Option<Outcome>,
    /// The first record that is known to have another name than its mate, or `u64::MAX`.
    first_wrong_name: u64,
    /// The first batch that has not been [taken](Self::take_complete).
    pub next_ordinal: u64,
    /// For the batches from `next_ordinal` on whose start has been found: the first record, and the rank that read it.
    starts: VecDeque<(u64, usize)>,
}

impl<'a> LaneState<'a> {
    pub fn new(task: &'a Task<'a>, files: Vec<FileState>) -> Self {
        let next_ordinal = files[0].position.parsed_to.div_ceil(task.batch_span());
        let readers = task.readers.clone();
        Self { task, files, readers, outcome: None, first_wrong_name: u64::MAX, next_ordinal, starts: VecDeque::new() }
    }

    pub fn is_active(&self) -> bool {
        self.outcome.is_none()
    }

    pub fn has_compression(&self) -> bool {
        self.files.iter().any(|file| file.is_compressed())
    }

    pub fn packing(&self, file: usize) -> Packing {
        let (batch_span, files) = (self.task.batch_span(), &self.task.files);
        let is_interleaved = matches!(files, Lane::Interleaved(_));
        let is_aligned = file == 0 && !is_interleaved;
        let chunk_bytes = if is_aligned { batch_span } else { batch_span.div_ceil(CHUNKS_PER_BATCH) };
        Packing { batch_span, chunk_bytes, hashes_names: files.has_pairs(), is_interleaved }
    }

    /// Takes in the next slice of a file, which `rank` has read. A failure ends the lane.
    pub fn add_slice(&mut self, file: usize, rank: usize, slice: Result<SliceSummary, SliceFailure>) {
        let before = self.files[file].position;
        match slice.and_then(|slice| Ok((before.after(&slice)?, slice.batch_starts))) {
            Ok((after, batch_starts)) => {
                self.files[file].position = after;
                // In an interleaved file, a second mate goes with its first, even if it starts in the next batch's text.
                let unit = if matches!(self.task.files, Lane::Interleaved(_)) { 2 } else { 1 };
                let start = |within: u64| ((before.records + within).next_multiple_of(unit), rank);
                self.starts.extend(batch_starts.into_iter().filter(|_| file == 0).map(start));
            }
            Err(SliceFailure::Unusual) => self.outcome = Some(Outcome::NeedsOneReader { is_unexpected: true }),
            Err(SliceFailure::Orphan) => self.outcome = Some(Outcome::NeedsOneReader { is_unexpected: false }),
            Err(failure) => {
                let detail = match failure {
                    SliceFailure::CutOff => "the file ends in the middle of a member",
                    _ => "the text does not match its checksum",
                };
                let codec = self.files[file].codec.name();
                let cause = Cause::Compression { codec, offset: before.text_bytes, detail: detail.into() };
                let file = self.task.files.files().nth(file).expect("the lane has this file").to_string();
                self.outcome = Some(Outcome::Refused(InputError { file, cause }));
            }
        }
    }

    /// Removes and returns the batches that have become complete. `lane` is this lane's index.
    ///
    /// The last batch of gzip shows that all others are sound. So it waits for a superstep if any that `is_held` has yet to be compared.
    pub fn take_complete(&mut self, lane: usize, is_held: impl Fn(u64) -> bool) -> Vec<CompleteBatch> {
        let parsed = self.files.iter().map(|file| file.position.records).min().expect("a lane has a file");
        let count_error = self.count_error();
        let ends_in_orphan =
            matches!(self.task.files, Lane::Interleaved(_)) && self.files[0].is_finished() && parsed % 2 == 1;
        let is_finished = count_error.is_none() && !ends_in_orphan && self.files.iter().all(FileState::is_finished);
        let awaits_comparison =
            self.has_compression() && (self.next_ordinal..).take(self.starts.len().saturating_sub(1)).any(is_held);
        let is_finished = is_finished && !awaits_comparison;
        if is_finished && self.next_ordinal == 0 && self.starts.is_empty() {
            // An empty text has one batch too.
            self.starts.push_back((0, self.task.readers[0]));
        }
        let mut complete = Vec::new();
        while let Some(&(start, owner)) = self.starts.front() {
            let (end, is_last) = self.starts.get(1).map_or((parsed, true), |&(next, _)| (next, false));
            if end > parsed || is_last && !is_finished {
                break;
            }
            complete.push(CompleteBatch { lane, ordinal: self.next_ordinal, records: start..end, is_last, owner });
            self.starts.pop_front();
            self.next_ordinal += 1;
        }
        if let Some((record, error)) = count_error {
            self.refuse_mates(record, error);
        } else if ends_in_orphan {
            self.outcome = Some(Outcome::NeedsOneReader { is_unexpected: false });
        } else if is_finished || self.next_ordinal >= self.task.missing.end {
            self.outcome = Some(Outcome::Saved);
        }
        complete
    }

    /// Returns the first record that a batch may still need.
    pub fn first_needed_record(&self) -> u64 {
        self.starts.front().map_or(self.files[0].position.records, |&(start, _)| start)
    }

    /// Ends the lane because the names of the pair at a record, counted from 0, differ. This overrules any other
    /// outcome, because it concerns an earlier place in the files.
    pub fn refuse_names(&mut self, record: u64) {
        self.first_wrong_name = self.first_wrong_name.min(record);
        let record = self.first_wrong_name;
        self.refuse_mates(record, MateError::OutOfStep { record: record + 1, names: None });
        if self.files.iter().any(|file| file.position.may_have_misread) {
            self.outcome = Some(Outcome::NeedsOneReader { is_unexpected: false });
        }
    }

    fn refuse_mates(&mut self, record: u64, error: MateError) {
        self.outcome = Some(if record < RECORDS_WORTH_REREADING {
            Outcome::NeedsOneReader { is_unexpected: false }
        } else {
            Outcome::Refused(InputError { file: self.task.files.to_string(), cause: Cause::Mates(error) })
        });
    }

    /// Returns the first record that is now certain to have no mate, if there is one.
    fn count_error(&self) -> Option<(u64, MateError)> {
        let most = self.files.iter().map(|file| file.position.records).max()?;
        let mut finished = self.files.iter().enumerate().filter(|(_, file)| file.is_finished());
        finished.find_map(|(index, file)| match file.position.records {
            records if records < most => Some((records, MateError::Unequal { records, is_first_shorter: index == 0 })),
            _ => None,
        })
    }
}

impl FileState {
    pub fn is_compressed(&self) -> bool {
        self.codec != Codec::Plain
    }

    fn is_finished(&self) -> bool {
        self.position.file_offset == self.size
    }
}
