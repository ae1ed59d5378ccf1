//! Decides which thread reads which slice in a superstep. Every node works out the same plan.
//!
//! A superstep ends when its slowest thread does, so all slices are sized to take about equally long. The two files of
//! a lane are kept at about the same record, because reads wait in memory until their mates have been parsed.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use thresh_reads::slices::{Codec, whole_frames};

use crate::lane::{FileState, LaneState};
use crate::pace::Paces;

/// The first slice of a gzip file in a superstep has its history, and is inflated once. The others are inflated twice, at least at first.
/// Two threads on a file would thus be only a quarter faster than one, which is not worth the CPU time.
const FEWEST_SHARING_THREADS: usize = 3;
/// How much text a slice has, in units of one that is inflated twice, if it is to take about the same time. One that is
/// inflated once could be twice as large, but all others would then wait while it is parsed.
const UNITS_INFLATED_ONCE: f64 = 1.5;
/// Among more slices of a file than this, a larger first one would gain less than the others lose by waiting for it.
const MOST_SLICES_WITH_A_LARGER_FIRST: usize = 4;
const UNITS_PLAIN: f64 = 4.0;
/// The bytes of text for each byte of a gzip file, until that has been measured. Too high a guess only makes the first
/// superstep short.
const FIRST_COMPRESSION_GUESS: f64 = 6.0;

/// A range of a file's bytes, and the rank that reads it.
#[derive(Clone, Debug)]
pub(crate) struct Slice {
    pub lane: usize,
    pub file: usize,
    pub rank: usize,
    pub range: Range<u64>,
    /// Whether it is its file's first in the superstep.
    pub is_first: bool,
}

/// Plans the next superstep, given each rank's threads and the bytes of text in a unit.
///
/// The slices of a file are listed together and in order, and their ranks never descend, as a prefix scan needs.
pub(crate) fn plan(lanes: &mut [LaneState], threads: &[usize], paces: &Paces, unit_bytes: u64) -> Vec<Slice> {
    let text_left = |lane: &LaneState| lane.files.iter().map(FileState::text_left).sum::<u64>();
    let mut waiting: Vec<_> = lanes
        .iter()
        .enumerate()
        .filter(|(_, lane)| lane.is_active())
        .map(|(index, lane)| (text_left(lane), index))
        .filter(|&(left, _)| left > 0)
        .collect();
    waiting.sort_by_key(|&(left, index)| (Reverse(left), index));
    let mut visible_text = vec![0; threads.len()];
    for &(left, index) in &waiting {
        lanes[index].readers.iter().for_each(|&rank| visible_text[rank] += left);
    }

    let (mut free, mut slices) = (threads.to_vec(), Vec::new());
    for (left, index) in waiting {
        let lane = &mut lanes[index];
        let (readers, files) = (&lane.readers, lane.files.len());
        let free_threads: usize = readers.iter().map(|&rank| free[rank]).sum();
        if free_threads < files.min(readers.iter().map(|&rank| threads[rank]).sum()) {
            continue;
        }
        // Each rank divides its threads among the lanes that it can see, so that they all end at about the same time.
        let share: f64 =
            readers.iter().map(|&rank| threads[rank] as f64 * left as f64 / visible_text[rank] as f64).sum();
        let largest_frame = lane.files.iter().filter_map(FileState::frame_text_bytes).max();
        let worthwhile = largest_frame.map_or(4 * left / unit_bytes, |it| 1 + left / it.max(unit_bytes / 16)) as usize;
        let mut per_file = ((share / files as f64).round() as usize).min(free_threads.min(worthwhile) / files).max(1);
        let has_compression = lane.has_compression();
        if per_file < FEWEST_SHARING_THREADS && lane.files.iter().any(|it| it.codec == Codec::Gzip) {
            per_file = 1;
        }
        let mut ranks = take_threads(readers, &mut free, per_file * files, files);
        let mut slice_unit_bytes = largest_frame.map_or(unit_bytes, |frame| whole_frames(unit_bytes, frame));
        if !has_compression {
            // Plain slices can be of any size, so each thread reads a part of both files and has its own reads' mates.
            ranks = ranks.into_iter().flat_map(|rank| std::iter::repeat_n(rank, files)).collect();
            (per_file, slice_unit_bytes) = (per_file * files, unit_bytes.div_ceil(files as u64));
        }
        // For each file, the units of text before each of its slices, and in all of them.
        let units_before = |(file, state): (usize, &FileState)| {
            let mut units = vec![0.0];
            (0..per_file).for_each(|it| {
                units.push(units[it] + state.units_in(it, per_file) * paces.of(ranks[it * files + file]))
            });
            units
        };
        let units = Vec::from_iter(lane.files.iter().enumerate().map(units_before));
        let capacities = Vec::from_iter(units.iter().map(|it| it[per_file] * slice_unit_bytes as f64));
        for (file, end) in ends(&lane.files, &capacities).into_iter().enumerate() {
            let (start, units) = (std::mem::replace(&mut lane.files[file].planned, end), &units[file]);
            let boundary = |slice: usize| start + ((end - start) as f64 * (units[slice] / units[per_file])) as u64;
            let ranges = (0..per_file).map(|slice| (ranks[slice * files + file], boundary(slice)..boundary(slice + 1)));
            let slice = |(rank, range): (_, Range<u64>)| Slice {
                lane: index,
                file,
                rank,
                is_first: range.start == start,
                range,
            };
            slices.extend(ranges.filter(|(_, range)| !range.is_empty()).map(slice));
        }
    }
    slices
}

/// Takes `count` threads from the readers that have the most free, and returns their ranks in ascending order.
///
/// Where it can, it takes one for each of a lane's `files` from the same rank. The files get the threads in turn, so
/// that rank then reads both mates of most of its pairs, and they need not travel.
fn take_threads(readers: &[usize], free: &mut [usize], count: usize, files: usize) -> Vec<usize> {
    let mut candidates: BinaryHeap<_> = readers.iter().map(|&rank| (free[rank], Reverse(rank))).collect();
    let mut ranks = Vec::new();
    while ranks.len() < count {
        let (_, Reverse(rank)) = candidates.pop().expect("a lane has a reader");
        let taken = free[rank].clamp(1, files).min(count - ranks.len());
        ranks.extend(std::iter::repeat_n(rank, taken));
        free[rank] = free[rank].saturating_sub(taken);
        candidates.push((free[rank], Reverse(rank)));
    }
    ranks.sort_unstable();
    ranks
}

/// Returns the offset up to which each file of a lane is read in this superstep, if its slices have room for so many bytes
/// of text. At least one file moves on.
fn ends(files: &[FileState], capacities: &[f64]) -> Vec<u64> {
    let furthest = |index: usize| {
        let (file, capacity) = (&files[index], capacities[index] / files[index].compression());
        // The rest of the file is divided evenly, so that no short superstep is left over at its end.
        let left = file.size - file.planned;
        file.planned + left.div_ceil(((left as f64 / capacity - 0.1).ceil() as u64).max(1))
    };
    // Until both files have shown how large their records are, the same fraction of each is taken to hold the mates.
    let is_measured = files.iter().all(|file| file.position.records > 0);
    let progress_per_byte = |file: &FileState| match is_measured {
        true => file.position.records as f64 / file.position.file_offset as f64,
        false => 1.0 / file.size as f64,
    };
    let unfinished = files.iter().enumerate().filter(|(_, file)| file.planned < file.size);
    let reaches = unfinished.map(|(index, file)| (furthest(index) as f64 * progress_per_byte(file), index));
    let (target, slowest) = reaches.min_by(|a, b| a.0.total_cmp(&b.0)).expect("the lane has text left");
    let is_last_superstep = furthest(slowest) == files[slowest].size;
    let end = |(index, file)| match index == slowest || is_last_superstep {
        true => furthest(index),
        false => ((target / progress_per_byte(file)) as u64).clamp(file.planned, furthest(index)),
    };
    files.iter().enumerate().map(end).collect()
}

impl FileState {
    /// Estimates the bytes of text that have not been planned yet.
    pub fn text_left(&self) -> u64 {
        ((self.size - self.planned) as f64 * self.compression()).ceil() as u64
    }

    fn compression(&self) -> f64 {
        match self.position {
            _ if !self.is_compressed() => 1.0,
            position if position.text_bytes == 0 => FIRST_COMPRESSION_GUESS,
            position => (position.text_bytes as f64 / position.file_offset as f64).max(1.0),
        }
    }

    fn frame_text_bytes(&self) -> Option<u64> {
        Some((self.frame_bytes? as f64 * self.compression()).ceil() as u64)
    }

    /// Returns the units of text in a full slice, given its place among the file's `slices` in a superstep.
    fn units_in(&self, slice: usize, slices: usize) -> f64 {
        match (self.codec, slice) {
            (Codec::Gzip, 0) if slices <= MOST_SLICES_WITH_A_LARGER_FIRST => UNITS_INFLATED_ONCE,
            (Codec::Plain, _) => UNITS_PLAIN,
            _ => 1.0,
        }
    }
}
