//! Collects the primary records of a span or of a group, and brings the mates among them together.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use noodles_sam as sam;
use noodles_sam::alignment::record::Flags;
use noodles_sam::alignment::record::data::field::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

use super::leftover::{AT_EDGE, Leftover, Mate, SINGLE};
use crate::batch::Batch;
use crate::builder::BatchBuilder;
use crate::error::{AlignmentError, Cause};
use crate::names::Template;
use crate::parse::Sink;
use crate::quality::{PHRED_33, SCORES_SEARCHED, tail_at_offset};
use crate::read::PackedRead;

const NAME_BITS: u32 = 32;
/// The spots `SRR1.1` to `SRR1.4` have at most so many reads, all named alike. The names of a longer run say nothing of pairs.
const MOST_ALIKE: usize = 16;

/// A record as it is stored: on the strand of the reference, and with scores that have no offset.
pub struct Record<'a, 'b> {
    pub name: Option<&'a [u8]>,
    pub read_group: Option<Value<'b>>,
    pub flags: Flags,
    /// See [`Self::places_of`].
    pub places: u64,
    pub letters: &'a mut [u8],
    pub scores: &'a [u8],
}

impl Record<'_, '_> {
    pub fn is_primary(flags: Flags) -> bool {
        !flags.is_secondary() && !flags.is_supplementary()
    }

    /// A number for where a record and its mate are aligned, which is the same for both. It is 0 if either has no place.
    pub fn places_of(record: &impl sam::alignment::Record, header: &sam::Header) -> u64 {
        let places = [
            (record.reference_sequence_id(header), record.alignment_start()),
            (record.mate_reference_sequence_id(header), record.mate_alignment_start()),
        ];
        let numbers = places.map(|(sequence, start)| Some((sequence?.ok()? as u64) << 32 | start?.ok()?.get() as u64));
        numbers.into_iter().sum::<Option<u64>>().unwrap_or(0)
    }

    /// Gives a hash that only its mate shares, and which mate it is. Merged runs may use the same names, and are then told apart by their read
    /// groups, or else by their places.
    ///
    /// All but its last [`NAME_BITS`] are of the name without any mate's number, so reads such as `x.1` and `x.2` meet in one group.
    fn key(&self) -> (u128, Mate) {
        let Some(name) = self.name else { return (xxh3_128_with_seed(self.letters, 0), SINGLE) };
        let group = if let Some(Value::String(group)) = self.read_group { xxh3_64(group) } else { 0 };
        let name = if let [shared @ .., b'/', b'1' | b'2'] = name { shared } else { name };
        let (is_first, is_second) = (self.flags.is_first_segment(), self.flags.is_last_segment());
        let (mate, places) = if is_first == is_second { (SINGLE, 0) } else { (is_second.into(), self.places) };
        (Template::of(name).long_hash(group) << NAME_BITS | u128::from(xxh3_64_with_seed(name, places) as u32), mate)
    }
}

#[derive(Default)]
pub struct Records {
    reads: BatchBuilder,
    keys: Vec<(u128, Mate)>,
    qualities: Vec<u8>,
}

impl Records {
    /// Adds a record as it was sequenced, unless it is not primary.
    pub fn add(&mut self, record: Record) -> io::Result<()> {
        if !Record::is_primary(record.flags) {
            return Ok(());
        }
        if memchr::memchr(b'=', record.letters).is_some() {
            return Err(io::Error::other(Cause::from(AlignmentError::BasesOfReference)));
        }
        self.keys.push(record.key());
        let Record { letters, scores, flags, .. } = record;
        // Missing scores are all 255, and stay all the same.
        let (as_text, searched) = (|score: &u8| score.saturating_add(PHRED_33), scores.len().min(SCORES_SEARCHED));
        self.qualities.clear();
        if flags.is_reverse_complemented() {
            letters.reverse();
            letters.iter_mut().for_each(|letter| *letter = complement(*letter));
            self.qualities.extend(scores[..searched].iter().rev().map(as_text));
        } else {
            self.qualities.extend(scores[scores.len() - searched..].iter().map(as_text));
        }
        if let Err(crate::Damage::TooLong { most }) = self.reads.take(letters) {
            return Err(io::Error::other(Cause::from(AlignmentError::TooLong { most })));
        }
        self.reads.end_read(tail_at_offset(&self.qualities, PHRED_33).min(letters.len()));
        Ok(())
    }

    pub fn add_leftover(&mut self, read: &Leftover) {
        self.keys.push((read.key, read.mate));
        self.reads.extend(read.letters);
        self.reads.end_read(read.low_quality_tail);
    }

    /// Takes neighbours of one name for mates although their flags do not say so, as in an interleaved text. Gives the number of
    /// the reads that have mates, and of those that are known to have none.
    ///
    /// A run of one name at either edge of the `span` may go on beyond it. Its keys get their order in the file, and its group pairs them.
    pub fn pair_neighbours(&mut self, span: u64) -> [u64; 2] {
        let (reads, mut at, mut unpaired, mut orphans) = (self.keys.len(), 0, 0, 0);
        for alike in self.keys.chunk_by_mut(are_alike) {
            let (is_first, is_last) = (at == 0, at + alike.len() == reads);
            at += alike.len();
            if alike[0].1 != SINGLE {
                continue;
            } else if alike.len() > MOST_ALIKE {
                orphans += alike.len();
            } else if is_first || is_last {
                unpaired += alike.len() % 2;
                for (key, place) in alike.iter_mut().zip((2 * span + u64::from(!is_first)) * MOST_ALIKE as u64..) {
                    *key = (key.0 >> NAME_BITS << NAME_BITS | u128::from(place as u32), AT_EDGE);
                }
            } else {
                orphans += alike.len() % 2;
                pair_in_turn(alike);
            }
        }
        [(reads - unpaired - orphans) as u64, orphans as u64]
    }

    /// Gives the batch of a span, and its leftovers, encoded.
    pub fn into_span(mut self) -> (Batch, Vec<u8>) {
        let (all, mut rest) = (self.reads.finish(false), Vec::new());
        let reads = Vec::from_iter(all.packed_reads());
        let mut leave = |at: usize| Leftover::encode(self.keys[at], &reads[at], &mut rest);
        if 2 * self.keys.iter().filter(|(_, mate)| *mate == SINGLE).count() > reads.len() {
            for (at, &(_, mate)) in self.keys.iter().enumerate() {
                if mate == SINGLE { self.reads.push_read(reads[at]) } else { leave(at) }
            }
            return (self.reads.finish(false), rest);
        }
        pair_up(&self.keys, [self.keys.first(), self.keys.last()], &reads, &mut self.reads).into_iter().for_each(leave);
        (self.reads.finish_pairs(false), rest)
    }

    /// Gives the batches of a group: that of its pairs, and that of its other reads. The reads must be sorted by their keys.
    ///
    /// Those that were sequenced with a mate, and have none here, are added to `orphans`.
    pub fn into_group(mut self, is_last: bool, orphans: &AtomicU64) -> [Batch; 2] {
        self.keys.chunk_by_mut(are_alike).filter(|alike| alike[0].1 == AT_EDGE).for_each(pair_in_turn);
        let all = self.reads.finish(false);
        let reads = Vec::from_iter(all.packed_reads());
        let (others, mut singles) = (pair_up(&self.keys, [None; 2], &reads, &mut self.reads), Vec::new());
        // Mates should have the same name, and know each other's places, but some programs leave their numbers on, or move one.
        // Equal names come first, since `SRR1.1` and
        // `SRR1.2` may as well be two fragments.
        for alike in others.chunk_by(|&a, &b| self.keys[a].0 >> NAME_BITS == self.keys[b].0 >> NAME_BITS) {
            let mate = |mate: Mate| alike.iter().find(|&&at| self.keys[at].1 == mate);
            match (alike.len(), mate(0), mate(1)) {
                (2, Some(&first), Some(&second)) => {
                    [first, second].iter().for_each(|&at| self.reads.push_read(reads[at]))
                }
                _ => singles.extend_from_slice(alike),
            }
        }
        let pairs = self.reads.finish_pairs(false);
        orphans.fetch_add(singles.iter().filter(|&&at| self.keys[at].1 != SINGLE).count() as u64, Relaxed);
        singles.into_iter().for_each(|at| self.reads.push_read(reads[at]));
        [pairs, self.reads.finish(is_last)]
    }
}

/// Whether two keys are of the same kind of mate, and have the same name but for any mate's number.
fn are_alike(a: &(u128, Mate), b: &(u128, Mate)) -> bool {
    a.0 >> NAME_BITS == b.0 >> NAME_BITS && a.1 == b.1
}

fn pair_in_turn(keys: &mut [(u128, Mate)]) {
    let (pairs, rest) = keys.as_chunks_mut();
    pairs.iter_mut().for_each(|pair: &mut [_; 2]| *pair = [(pair[0].0, 0), (pair[0].0, 1)]);
    rest.iter_mut().for_each(|(_, mate)| *mate = SINGLE);
}

/// Adds each pair to `pairs` once its later read comes. Returns the numbers of all other reads, ascending.
///
/// Once two reads wait for the same mate, nothing tells which is whose, and no more reads of that key are paired.
fn pair_up(
    keys: &[(u128, Mate)],
    edges: [Option<&(u128, Mate)>; 2],
    reads: &[PackedRead],
    pairs: &mut BatchBuilder,
) -> Vec<usize> {
    let (mut waiting, mut others) = (HashMap::<u128, Option<usize>>::new(), Vec::new());
    // Where namesakes stand side by side, the first and the last read may have theirs just beyond the span.
    if keys.windows(2).any(|two| two[0] == two[1] && two[0].1 != SINGLE) {
        waiting.extend(edges.iter().flatten().map(|&&(key, _)| (key, None)));
    }
    for (at, &(key, mate)) in keys.iter().enumerate() {
        match waiting.entry(key) {
            _ if matches!(mate, SINGLE | AT_EDGE) => others.push(at),
            Entry::Vacant(entry) => drop(entry.insert(Some(at))),
            Entry::Occupied(mut entry) => match entry.insert(None) {
                Some(earlier) if keys[earlier].1 != mate => {
                    entry.remove();
                    let [first, second] = if mate == 0 { [at, earlier] } else { [earlier, at] };
                    pairs.push_read(reads[first]);
                    pairs.push_read(reads[second]);
                }
                earlier => others.extend(earlier.into_iter().chain([at])),
            },
        }
    }
    others.extend(waiting.into_values().flatten());
    others.sort_unstable();
    others
}

/// Any other letter stays unknown. This has no branch, so that loops over it are vectorised.
#[inline]
fn complement(letter: u8) -> u8 {
    let upper = letter & !0x20;
    let if_is = |known: u8, other: u8| if upper == known { other ^ b'N' } else { 0 };
    b'N' ^ if_is(b'A', b'T') ^ if_is(b'C', b'G') ^ if_is(b'G', b'C') ^ if_is(b'T', b'A')
}
