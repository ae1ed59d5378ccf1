//! Polishes the drafts. The tiles are sent once to the owners of their seeds, which then answer each round's questions.

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigGraph};
use thresh_rules::long_reads::POLISHING_ROUNDS;
use thresh_rules::long_reads::tiles::{Answer, Arm, LONGEST_ARM, Question, SEED_BASES, Tile, Tiling, Trie};
use thresh_shuffle::{Bucket, BucketId, BucketLayout, Outbox, Record, RecordList, Word, all_to_all, total};

use crate::bases::windows;
use crate::gaps::{Drafts, Gap};

/// The lowest bits of a tile's two arms are free, and hold its seed and its depth.
const SPARE_BITS: u32 = Arm::BITS - 2 * LONGEST_ARM as u32;
const _: () = assert!(2 * SEED_BASES as u32 + u8::BITS <= 2 * SPARE_BITS);

/// A tile in four words.
type Packed = [Word; 4];

fn pack(tile: Tile) -> [u64; 4] {
    let rest = Arm::from(tile.seed << u8::BITS | u64::from(tile.depth));
    words_of([tile.arms[0] | rest >> SPARE_BITS, tile.arms[1] | (rest % (1 << SPARE_BITS))])
}

#[inline]
fn unpack(packed: &Packed) -> Tile {
    let arms = arms_of(packed.map(u64::from_le_bytes));
    let rest = arms.iter().fold(0, |rest, &arm| rest << SPARE_BITS | (arm as u64 % (1 << SPARE_BITS)));
    Tile { seed: rest >> u8::BITS, arms: arms.map(|arm| arm >> SPARE_BITS << SPARE_BITS), depth: rest as u8 }
}

fn words_of([first, second]: [Arm; 2]) -> [u64; 4] {
    [first, first >> 64, second, second >> 64].map(|half| half as u64)
}

#[inline]
fn arms_of(words: [u64; 4]) -> [Arm; 2] {
    [0, 2].map(|at| Arm::from(words[at + 1]) << 64 | Arm::from(words[at]))
}

/// An answer, with the number of its question among those of one list.
struct Numbered(u64, Answer);

impl Record<'_> for Numbered {
    fn write(&self, out: &mut Vec<Word>) {
        match self.1 {
            Answer::Same => (2 * self.0).write(out),
            Answer::Other(arms) => (2 * self.0 + 1, words_of(arms)).write(out),
        }
    }

    fn take(words: &mut &[Word]) -> Self {
        let head = u64::take(words);
        Self(head / 2, if head % 2 == 0 { Answer::Same } else { Answer::Other(arms_of(Record::take(words))) })
    }
}

pub(crate) fn polish(team: &Team, graph: &UnitigGraph, tiling: Tiling, mut drafts: Drafts) -> Result<Drafts> {
    let (by_seed, index) = index(team, graph, tiling)?;
    let mut words = 10 * drafts.read_bases / tiling.spacing as u64;
    for _ in 0..POLISHING_ROUNDS {
        let tasks = drafts.lists.iter().enumerate().collect();
        let (_, questions) = all_to_all(team, by_seed.with_volume(team, words), tasks, |(list, gaps), outbox| {
            let mut senders = u64::from(drafts.layout.bucket_id(team.rank(), list)) << 32..;
            for Gap { draft, .. } in Gap::read_all(&gaps.read()?).filter(|gap| !gap.draft.is_done()) {
                for (Question { seed, arms, levels }, sender) in draft.questions(&draft.seeds(tiling)).zip(&mut senders)
                {
                    outbox.send_by_hash(mix(seed), &(seed, sender, words_of(arms), words_of(levels)))?;
                }
            }
            Ok(())
        })?;
        words = questions.team_words();
        let (layout, tasks) = (drafts.layout.with_volume(team, words / 2), questions.non_empty());
        let (_, answers) = all_to_all(team, layout, tasks, |bucket, outbox| {
            let tiles = index[bucket].read()?;
            questions.buckets().drain(bucket, |questions| answer(tiling, tiles.as_chunks().0, questions, outbox))
        })?;
        drafts.lists = team.map(drafts.lists.into_iter().enumerate().collect(), |(list, gaps)| {
            Ok(RecordList::new(polished(tiling, &gaps.read()?, answers.take(list)?), team.pool())?)
        })?;
    }
    Ok(drafts)
}

/// Gives a layout, and the tiles of each of this node's buckets in it, in order.
fn index(team: &Team, graph: &UnitigGraph, tiling: Tiling) -> Result<(BucketLayout, Vec<RecordList>)> {
    let (k, buckets) = (graph.k(), graph.buckets());
    let kmers = team.map(graph.buckets(), |bucket| {
        Ok(graph.bucket(bucket)?.iter().map(|it| it.sequence.len() + 1 - k).sum::<usize>())
    })?;
    let layout = BucketLayout::for_words(team, 4 * total(team, kmers.iter().sum())? / tiling.spacing as u64);
    let kept = Vec::from_iter(graph.kept.iter().filter(|list| list.k == k));
    // What was set aside has not been counted, so the exchange is never a light one.
    let (full, tasks) =
        (BucketLayout::with_buckets(team, layout.buckets_per_node), (0..buckets.len() + kept.len()).collect());
    let (_, tiles) = all_to_all(team, full, tasks, |task: usize, outbox| {
        let mut send = |unitig: Sequence, total_count: u64| {
            let mean_count = total_count / (unitig.len() + 1 - k) as u64;
            windows(unitig, tiling.bases()).try_for_each(|(_, bases)| {
                tiling.tiles(&bases, mean_count).try_for_each(|tile| outbox.send_by_hash(mix(tile.seed), &pack(tile)))
            })
        };
        match task.checked_sub(buckets.len()) {
            None => graph.bucket(task)?.iter().try_for_each(|unitig| send(unitig.sequence, unitig.total_count)),
            Some(list) => kept[list].try_for_each(send),
        }
    })?;
    let lists = tiles.map(team, |bucket| {
        let mut records = Vec::new();
        bucket.copy_to(&mut records);
        let (tiles, seed) = (records.as_chunks_mut().0, |it: &Packed| unpack(it).seed);
        tiles.sort_unstable_by_key(seed);
        tiles.chunk_by_mut(|a, b| seed(a) == seed(b)).for_each(|alike| alike.sort_unstable_by_key(unpack));
        Ok(RecordList::new(records, team.pool())?)
    })?;
    Ok((layout, lists))
}

fn answer(tiling: Tiling, tiles: &[Packed], questions: &[Word], outbox: &mut Outbox) -> Result<()> {
    let mut questions = Vec::from_iter(<(u64, u64, [u64; 4], [u64; 4])>::read_all(questions));
    questions.sort_unstable_by_key(|&(seed, ..)| seed);
    for alike in questions.chunk_by(|a, b| a.0 == b.0) {
        let first = tiles.partition_point(|it| unpack(it).seed < alike[0].0);
        let own = Vec::from_iter(tiles[first..].iter().map(unpack).take_while(|tile| tile.seed == alike[0].0));
        if own.is_empty() {
            continue;
        }
        let trie = Trie::new(&own, tiling);
        for &(seed, sender, arms, levels) in alike {
            if let Some(answer) = trie.answer(&Question { seed, arms: arms_of(arms), levels: arms_of(levels) }) {
                outbox.send((sender >> 32) as BucketId, &Numbered((sender as u32).into(), answer))?;
            }
        }
    }
    Ok(())
}

/// The records of some gaps, after the answers to their questions.
fn polished(tiling: Tiling, gaps: &[Word], answers: Bucket) -> Vec<Word> {
    let mut answers = Vec::<Numbered>::from_iter(answers.records());
    answers.sort_unstable_by_key(|answer| answer.0);
    let (mut answers, mut numbers, mut records) = (answers.into_iter().peekable(), 0.., Vec::with_capacity(gaps.len()));
    for mut gap in Gap::read_all(gaps) {
        let seeds = gap.draft.seeds(tiling).into_iter().zip(&mut numbers);
        let own =
            Vec::from_iter(seeds.filter_map(|(seed, number)| Some((seed, answers.next_if(|it| it.0 == number)?.1))));
        if !own.is_empty() {
            gap.draft.polish(tiling, &own);
        }
        gap.write(&mut records);
    }
    records
}
