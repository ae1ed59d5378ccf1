//! Finds mates among reads that were given as single, as after `cat R1 R2` or in two streams. No contig depends on this.
//!
//! Batches have no names, but mates come in the same order. The first reads of a lane are its *probes*. The graph shows the words
//! with which the mate of each may begin. If some batch has such reads in the order of the probes, they are their mates.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_dna::{mix, reverse_complement_word};
use thresh_exchange::Result;
use thresh_graph::{Sequence, UnitigGraph};
use thresh_reads::Batch;
use thresh_rules::library::GivenAs;
use thresh_rules::warning::{Code, Warning};

use crate::context::Context;

const PROBES: usize = 256;
/// Only the lanes with the most single reads get probes.
const PROBED_LANES: usize = 2;
/// Single reads are looked at if there are so many, and they are one in so many of all reads.
const LEAST_SINGLES: u64 = 2000;
const READS_PER_SINGLE: u64 = 10;
const WORD_BASES: usize = 32;
const LONGEST_INSERT: usize = 1000;
/// If there are more words, a sample of about so many is sought.
const MOST_SOUGHT: usize = 1 << 16;
const FILTER_SIZE: usize = 1 << 15;
/// A row of reads is one of mates if so many fit their probes, beyond so many times those of the third best row. The second best
/// may be the same pairs the other way round, if they are interleaved.
const BEST_ROWS: usize = 3;
const LEAST_FITS: usize = 4;
const TIMES_CHANCE: usize = 2;

/// A word, with the lane and the number of its probe.
type Word = (u64, u32, u32);

/// Of the rows that fit the probes of each lane best, how many reads fit, and the lane that has the row.
type Rows = BTreeMap<u32, Vec<(usize, usize)>>;

/// Gives a warning if single reads have mates among the others. The whole team must call this.
pub(crate) fn find_mates(context: &Context, graph: &UnitigGraph) -> Result<Option<Warning>> {
    let (reads, team) = (&context.reads, context.team);
    let least_singles = LEAST_SINGLES.max(reads.summary.reads / READS_PER_SINGLE);
    if context.options.single || context.options.unitigs || reads.ordinary().singles < least_singles {
        return Ok(None);
    }
    let (sought, one_in) = words_of_mates(context, graph, &probes(context)?)?;
    let has_singles = |number| reads.lengths[reads.lane_of(number)].singles > 0;
    let own = context.scan_reads(has_singles, Rows::new, |rows, number, batch| {
        *rows = merge(std::mem::take(rows), best_rows(batch, reads.lane_of(number), &sought, one_in));
        Ok(())
    })?;
    let rows = team.all_reduce(own.into_iter().fold(Rows::new(), merge), merge)?;
    Ok(rows.iter().find_map(|(&probed, rows)| {
        let ((fits, lane), (by_chance, _)) = (rows[0], rows[BEST_ROWS - 1]);
        let [first, second] = [probed as usize, lane].map(|lane| &reads.lanes[lane].name);
        (fits >= LEAST_FITS + TIMES_CHANCE * by_chance).then(|| {
            Code::UnpairedReads.saying(format!(
                "the reads of {first} seem to be paired with others in {}, but are taken as single; if they have mates, give \
                 them with -1 and -2, or with --interleaved if those are next to them, since pairs make contigs several times longer",
                if first == second { "the same" } else { second }
            ))
        })
    }))
}

/// The first word of each probe.
fn probes(context: &Context) -> Result<Vec<Word>> {
    let reads = &context.reads;
    let mut lanes = reads.lanes_given_as(GivenAs::Ordinary);
    lanes.sort_by_key(|&lane| Reverse(reads.lengths[lane].singles));
    lanes.truncate(PROBED_LANES);
    lanes.retain(|&lane| reads.share_of(lane).first() == Some(&reads.lanes[lane].batches.start));
    let own = context.team.map(lanes, |lane| {
        let batch = reads.store.get(reads.lanes[lane].batches.start)?;
        let firsts = first_words(&batch).take_while(|&(place, _)| place < PROBES);
        Ok(Vec::from_iter(firsts.map(|(place, word)| (word, lane as u32, place as u32))))
    })?;
    gather(context, own.concat())
}

/// The words that face a probe in its unitig, within an insert's length. A probe counts in its first place only. It gives one
/// word in so many, and that number.
fn words_of_mates(context: &Context, graph: &UnitigGraph, probes: &[Word]) -> Result<(Vec<Word>, usize)> {
    let (mut filter, slot) = (vec![false; FILTER_SIZE], |word: u64| mix(word) as usize % FILTER_SIZE);
    for &(word, ..) in probes {
        (filter[slot(word)], filter[slot(reverse_complement_word(word))]) = (true, true);
    }
    let earlier = |mut all: BTreeMap<_, _>, more: BTreeMap<_, _>| {
        for (probe, place) in more {
            all.entry(probe).and_modify(|first| *first = std::cmp::min(*first, place)).or_insert(place);
        }
        all
    };
    let buckets = graph.buckets();
    context.progress.expect(buckets.len());
    let own = context.team.for_each(buckets.len(), BTreeMap::new, |places, index| {
        let mut found = BTreeMap::new();
        for unitig in graph.bucket(buckets[index])?.iter() {
            let words = (0..unitig.sequence.len().saturating_sub(WORD_BASES - 1))
                .map(|at| (at, unitig.sequence.window(at as isize)));
            for (at, word) in words.filter(|&(_, word)| filter[slot(word)]) {
                let turned = (reverse_complement_word(word), true, unitig.sequence.len() - WORD_BASES - at);
                for (word, is_reversed, at) in [(word, false, at), turned] {
                    for &probe in with_word(probes, word) {
                        found.entry(probe).or_insert((unitig.id, is_reversed, at, context.team.rank(), buckets[index]));
                    }
                }
            }
        }
        *places = earlier(std::mem::take(places), found);
        context.progress.advance();
        Ok(())
    })?;
    let mut places = context.team.all_reduce(own.into_iter().fold(BTreeMap::new(), earlier), earlier)?;
    places.retain(|_, &mut (.., rank, _)| rank == context.team.rank());
    let own = context.team.map(Vec::from_iter(places), |((_, lane, probe), (id, is_reversed, start, _, bucket))| {
        let bucket = graph.bucket(bucket)?;
        let sequence = bucket.get(id).sequence.reversed_if(is_reversed);
        let len = LONGEST_INSERT.min(sequence.len() - start);
        let packed = (start..start + len).step_by(WORD_BASES).map(|at| sequence.window(at as isize).to_le_bytes());
        Ok((lane, probe, len, Vec::from_iter(packed)))
    })?;
    // The bases are a sixth of the size of their words, so they travel in their place.
    let (all, mut sought) = (gather(context, own)?, Vec::new());
    let one_in = all.iter().map(|&(_, _, len, _)| len).sum::<usize>().div_ceil(MOST_SOUGHT).next_power_of_two();
    for (lane, probe, len, packed) in all {
        let sequence = Sequence::take_bases(&mut &packed[..], len);
        let words = (0..=len - WORD_BASES).map(|at| reverse_complement_word(sequence.window(at as isize)));
        sought.extend(words.filter(|&word| is_sought(word, one_in)).map(|word| (word, lane, probe)));
    }
    sought.sort_unstable();
    sought.dedup();
    Ok((sought, one_in))
}

fn best_rows(batch: &Batch, lane: usize, sought: &[Word], one_in: usize) -> Rows {
    // For each probed lane, the reads that fit in the row that ends at each place.
    let mut fits = BTreeMap::<u32, Vec<usize>>::new();
    for (place, word) in first_words(batch).filter(|&(_, word)| is_sought(word, one_in)) {
        for &(_, probed, probe) in with_word(sought, word) {
            let rows = fits.entry(probed).or_insert_with(|| vec![0; batch.read_count() as usize + PROBES]);
            rows[place + PROBES - probe as usize] += 1;
        }
    }
    let best = |(probed, mut rows): (u32, Vec<usize>)| {
        let (best, ..) = rows.select_nth_unstable_by_key(BEST_ROWS, |&fits| Reverse(fits));
        (probed, best.iter().map(|&fits| (fits, lane)).collect())
    };
    fits.into_iter().map(best).collect()
}

fn merge(mut all: Rows, more: Rows) -> Rows {
    for (probed, more) in more {
        let rows = all.entry(probed).or_default();
        rows.extend(more);
        rows.sort_unstable_by_key(|&row| Reverse(row));
        rows.truncate(BEST_ROWS);
    }
    all
}

/// Those of a batch's single reads, each after the read's place.
fn first_words(batch: &Batch) -> impl Iterator<Item = (usize, u64)> {
    let singles = batch.packed_reads().enumerate().take_while(|_| !batch.is_paired());
    singles.filter(|(_, read)| read.len() >= WORD_BASES).map(|(place, read)| (place, read.first_word()))
}

fn is_sought(word: u64, one_in: usize) -> bool {
    mix(word) as usize & (one_in - 1) == 0
}

fn with_word(sorted: &[Word], word: u64) -> impl Iterator<Item = &Word> {
    sorted[sorted.partition_point(|it| it.0 < word)..].iter().take_while(move |it| it.0 == word)
}

/// Gives the items of all nodes, sorted.
fn gather<T: Ord + Serialize + DeserializeOwned>(context: &Context, own: Vec<T>) -> Result<Vec<T>> {
    let mut all = context.team.all_reduce(own, |a, b| a.into_iter().chain(b).collect())?;
    all.sort_unstable();
    Ok(all)
}
