//! Looks up the pairs of this node's batches, and keeps their positions. A batch that is taken over from a slower node in the first round
//! stays with its taker.
//!
//! The first k-mer of every read is looked up in one round. A second round looks up the last k-mer of the reads for
//! which it may give another position, which are about half of them, and the [middle](super::middles) of those that need it.

use std::collections::{BTreeMap, BTreeSet};
use std::hint::select_unpredictable;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytemuck::{cast, cast_slice};
use parking_lot::Mutex;
use thresh_dna::Instructions;
use thresh_exchange::{Inputs, Result, SharedTasks, Task, TaskKind, Team};
use thresh_pool::{Narrow, SpillCell};
use thresh_reads::Batch;
use thresh_rules::library::ReadLengths;
use thresh_rules::pairs::{InsertSample, PairRules, Placement, Position, Room, needs_last_kmer};
use thresh_shuffle::{Compact, Record, RecordList, Word};

use super::fingerprints::Question;
use super::index::{Demand, LazyIndex};
use super::middles::{self, Middles};
use super::questions::{Answers, Positions, Questions};
use super::short_mates::ShortMate;
use super::table::ABSENT;
use super::usable::{Starts, UsableReads, keep};

/// A task should have this many questions for each node, since each run of them has a header.
const QUESTIONS_PER_RUN: usize = 512;
/// It should have this many in all, since its replies need a write buffer however few they are.
const QUESTIONS_PER_TASK: usize = 8 << 10;
/// A thread should have this many tasks all the same, so that all threads finish together.
const TASKS_PER_THREAD: usize = 8;
/// Each task has a bucket for its replies, and so many cost time and memory. A node holds twice as many batches as it usually places.
const MANY_TASKS: usize = 4 << 10;
/// The most pairs in a [`PlacedBlock`].
pub(crate) const BLOCK_PAIRS: usize = 64;

/// This node's share of a lane of pairs that is placed in the contigs.
pub struct LaneShare {
    /// The number of the lane.
    pub lane: usize,
    /// The numbers of its batches.
    pub numbers: Vec<usize>,
    /// The reads of the lane on all nodes.
    pub all: ReadLengths,
}

/// This node's share of the reads. Each batch is in the share of exactly one node.
pub struct Batches<'a> {
    /// The number that each batch of the share has in the whole job.
    pub numbers: &'a [usize],
    /// The number of batches in the shares of all nodes together.
    pub all_batches: usize,
    /// The number of pairs in those.
    pub all_pairs: u64,
    /// Whether many of those hold a ligation junction.
    pub looks_ligated: bool,
    /// The libraries of mate pairs. The fields above leave those out.
    pub mate_libraries: &'a [LaneShare],
    /// Gives the number of the lane that has the batch with some number.
    pub lane_of: &'a (dyn Fn(usize) -> usize + Sync),
    /// Whether a node may take over batches from others. It is false if only the node that has one in its share can read it.
    pub may_move: bool,
    /// Reads a batch, given its number.
    pub get: &'a (dyn Fn(usize) -> io::Result<Batch> + Sync),
}

impl Batches<'_> {
    /// Begins a pass over the batches that the nodes name as their `own`.
    pub(crate) fn scan<'a>(&self, team: &'a Team, own: Vec<usize>, inputs: Option<Inputs>) -> SharedTasks<'a> {
        if self.may_move { team.share(TaskKind::OfBatch, own, inputs) } else { team.keep(own) }
    }

    /// About how many pairs there are in so many batches.
    pub(crate) fn pairs_in(&self, batches: usize) -> usize {
        (self.all_pairs / self.all_batches.max(1) as u64 + 1) as usize * batches
    }
}

/// Where the pairs of this node's batches lie in the anchors.
pub(crate) struct PlacedReads {
    /// Each batch is on one node, with its number. They are in ascending order.
    pub batches: Vec<(usize, Arc<PlacedBatch>)>,
}

/// Where the pairs of one batch lie in the anchors.
pub(crate) struct PlacedBatch {
    /// For each read, where those of its two k-mers start that were found.
    starts: SpillCell<Narrow<Starts>>,
    /// The words of their positions, in the same order.
    positions: SpillCell<Narrow<u64>>,
    pairs: usize,
    /// The number of the positions.
    found: usize,
    /// The inserts of its pairs that lie within one anchor, as an encoded [`InsertSample`]. That is as large for a small
    /// batch as for any other.
    inserts: SpillCell<Vec<u8>>,
    /// A [`ShortMate`] for each pair whose insert is still to be found.
    pub(super) short_mates: RecordList,
}

/// The batches that this node has placed in any team, by their numbers.
#[derive(Default)]
pub struct PlacementMemo(Mutex<BTreeMap<usize, Arc<PlacedBatch>>>);

impl PlacementMemo {
    /// Whether it has the batch with this number.
    pub fn has(&self, number: usize) -> bool {
        self.0.lock().contains_key(&number)
    }

    /// Encodes what it has of such a batch.
    pub fn record(&self, number: usize) -> Result<Vec<Word>> {
        let batch = self.0.lock()[&number].clone();
        Ok(batch.record()?)
    }

    /// Takes in a [record](Self::record) of any node.
    pub fn take(&self, team: &Team, number: usize, record: &[Word]) -> Result<()> {
        let batch = PlacedBatch::of_record(team, record)?;
        self.0.lock().insert(number, Arc::new(batch));
        Ok(())
    }
}

/// The positions of some consecutive pairs, laid out so that the compiler can work on them with vectors. The lists are by the
/// mate, by its first or last k-mer, and by the pair.
pub(crate) struct PlacedBlock {
    /// The numbers of the pairs in their batch.
    pub pairs: Range<usize>,
    /// The words of the positions. Those of the missing pairs of a short block are [`ABSENT`].
    words: [[[u64; BLOCK_PAIRS]; 2]; 2],
    starts: [[[u16; BLOCK_PAIRS]; 2]; 2],
}

impl PlacedBlock {
    /// The placement that one k-mer of a read gives, after whether there is such a placement. Without one it is arbitrary.
    #[inline(always)]
    pub fn placement(&self, rules: &PairRules, mate: usize, kmer: usize, pair: usize) -> (bool, Placement) {
        let word = self.words[mate][kmer][pair];
        (word != ABSENT, rules.place(Position::from_word(word), self.starts[mate][kmer][pair].into()))
    }

    /// The same, but the last k-mer gives none that counts as one with the first's.
    #[inline(always)]
    pub fn distinct_placement(&self, rules: &PairRules, mate: usize, kmer: usize, pair: usize) -> (bool, Placement) {
        let (has_first, first) = self.placement(rules, mate, 0, pair);
        let (is_placed, placement) = self.placement(rules, mate, kmer, pair);
        (is_placed & !((kmer == 1) & has_first & first.agrees_with(placement)), placement)
    }

    /// The first placement of a read, in the same form.
    #[inline(always)]
    fn first_placement(&self, rules: &PairRules, mate: usize, pair: usize) -> (bool, Placement) {
        let (words, starts) = (&self.words[mate], &self.starts[mate]);
        let is_first = words[0][pair] != ABSENT;
        let word = select_unpredictable(is_first, words[0][pair], words[1][pair]);
        let start = select_unpredictable(is_first, starts[0][pair], starts[1][pair]);
        (word != ABSENT, rules.place(Position::from_word(word), start.into()))
    }

    /// Whether one of the k-mers of a read faces some placement. No real end is that of an absent position.
    #[inline(always)]
    pub fn faces(&self, mate: usize, pair: usize, placement: Placement) -> bool {
        let faces = |kmer: usize| placement.faces(Position::from_word(self.words[mate][kmer][pair]));
        faces(0) | faces(1)
    }

    /// The places in the block of the pairs for which something holds.
    #[inline(always)]
    pub fn pairs_where(holds: impl Fn(usize) -> bool) -> impl Iterator<Item = usize> {
        let mut left = 0;
        for pair in 0..BLOCK_PAIRS {
            left |= u64::from(holds(pair)) << pair;
        }
        std::iter::from_fn(move || {
            let pair = (left != 0).then(|| left.trailing_zeros() as usize % BLOCK_PAIRS);
            left &= left.wrapping_sub(1);
            pair
        })
    }

    /// Visits the pairs of a batch, given the starts of its reads. `take` gives the words of one read after another. The
    /// visitor is compiled for each instruction set, as far as it is inlined.
    #[inline(always)]
    fn for_each(
        starts: &[Starts],
        mut take: impl FnMut(Starts) -> [u64; 2],
        mut visit: impl FnMut(&Self) -> Result<()>,
    ) -> Result<()> {
        let mut block = Self { pairs: 0..0, words: [[[ABSENT; _]; 2]; 2], starts: [[[0; _]; 2]; 2] };
        Instructions::best().run(
            #[inline(always)]
            || {
                for pairs in starts.as_chunks::<2>().0.chunks(BLOCK_PAIRS) {
                    block.pairs = block.pairs.end..block.pairs.end + pairs.len();
                    for (pair, reads) in (0..BLOCK_PAIRS).zip(pairs) {
                        for (mate, &read) in reads.iter().enumerate() {
                            [block.words[mate][0][pair], block.words[mate][1][pair]] = take(read);
                            [block.starts[mate][0][pair], block.starts[mate][1][pair]] = read.0;
                        }
                    }
                    block.words.as_flattened_mut().iter_mut().for_each(|words| words[pairs.len()..].fill(ABSENT));
                    visit(&block)?;
                }
                Ok(())
            },
        )
    }
}

/// A batch between two rounds. `T` is what it keeps of some of its k-mers.
struct Pending<T> {
    number: usize,
    starts: SpillCell<Narrow<Starts>>,
    kmers: SpillCell<Narrow<T>>,
    /// They are used up by the second round.
    middles: Option<Middles>,
    /// See [`UsableReads::short_mates`].
    short_mates: SpillCell<Narrow<[u64; 2]>>,
}

impl PlacedReads {
    /// Looks up the reads that are not in the memo yet, in so many `portions`. The memo gets each portion when that is complete.
    /// Before each it calls `first`, on whose steps its first reduction can ride.
    pub fn place<const W: usize>(
        team: &Team,
        index: &LazyIndex,
        batches: &Batches,
        memo: &PlacementMemo,
        portions: usize,
        first: &dyn Fn() -> Result<()>,
    ) -> Result<Self> {
        let (mut own, mut new): (BTreeSet<usize>, Vec<usize>) = (BTreeSet::new(), batches.numbers.to_vec());
        own.extend(new.extract_if(.., |number| memo.has(*number)));
        for left in (1..=portions).rev() {
            let portion = Vec::from_iter(new.drain(..new.len().div_ceil(left)));
            let Some(placed) = Self::look_up::<W>(team, index, batches, portion, memo, first)? else { break };
            own.extend(placed);
        }
        let placed = Vec::from_iter(own.into_iter().map(|number| (number, memo.0.lock()[&number].clone())));
        index.totals.pairs.went_in(if team.rank() == 0 { batches.all_pairs as usize } else { 0 });
        index.totals.pairs.came_out(placed.iter().map(|(_, batch)| batch.pairs).sum());
        Ok(Self { batches: placed })
    }

    /// Begins a pass over all batches, in which a node that takes one over is sent its placements.
    pub fn scan<'a>(&self, team: &'a Team, batches: &Batches) -> SharedTasks<'a> {
        let bytes = |batch: &PlacedBatch| (batch.pairs + batch.found) * size_of::<Word>();
        let (own, bytes) = self.batches.iter().map(|(number, batch)| (*number, bytes(batch))).unzip();
        let all = BTreeMap::from_iter(self.batches.iter().cloned());
        batches.scan(team, own, Some(Inputs::new(bytes, move |number| Ok(all[&number].record()?.into_flattened()))))
    }

    /// The placements of a batch in such a pass.
    pub fn of_task(&self, team: &Team, task: Task) -> Result<Arc<PlacedBatch>> {
        Ok(match task.input {
            Some(record) => Arc::new(PlacedBatch::of_record(team, record.as_chunks().0)?),
            None => self.batches[self.batches.partition_point(|it| it.0 < task.number)].1.clone(),
        })
    }

    /// Places the batches that are `new` to the nodes. Unless no node had any, it gives those that this one has added to its memo.
    fn look_up<const W: usize>(
        team: &Team,
        index: &LazyIndex,
        batches: &Batches,
        new: Vec<usize>,
        PlacementMemo(memo): &PlacementMemo,
        first: &dyn Fn() -> Result<()>,
    ) -> Result<Option<Vec<usize>>> {
        let (reads, wanted) =
            (2 * batches.pairs_in(new.len()), QUESTIONS_PER_TASK.max(QUESTIONS_PER_RUN * team.size()));
        let per_task = wanted.div_ceil(2 * batches.pairs_in(1)).min(new.len() / (TASKS_PER_THREAD * team.threads()));
        let most_batches = team.most_batches(new.len());
        let per_task = per_task.max(if most_batches > MANY_TASKS.max(new.len()) { 2 } else { 1 });

        // There are tasks enough for all batches that this node could take over. The last ones get none.
        let tasks = vec![(); most_batches.div_ceil(per_task)];
        let demand = Demand::of_team(team, tasks.len(), reads);
        first()?;
        let demand = demand.get(team)?;
        if demand.questions == 0 {
            return Ok(None);
        }
        let (rules, index) = (index.rules, index.get::<W>(team)?);
        let scan = batches.scan(team, new, None);
        let (tasks, replies) = index.look_up(team, tasks, demand, |(), questions| {
            let mut pending = Vec::new();
            while pending.len() < per_task
                && let Some(Task { number, .. }) = scan.next()?
            {
                pending.push(ask_first::<W>(team, rules.k, number, &(batches.get)(number)?, questions)?);
            }
            Ok(pending)
        })?;
        let numbers = tasks.iter().flatten().map(|batch| batch.number).collect();
        let (tasks, demand) =
            (tasks.into_iter().enumerate().collect(), Demand { questions: demand.questions / 2, ..demand });
        let (tasks, replies) = index.look_up(team, tasks, demand, |(task, pending), questions| {
            let mut answers = replies.take(task)?;
            pending.into_iter().map(|batch| ask_last(team, batch, &mut answers, questions)).collect::<Result<Vec<_>>>()
        })?;
        team.map(tasks.into_iter().enumerate().collect(), |(task, pending)| {
            let mut answers = replies.take(task)?;
            for batch in pending {
                let (number, placed) = (batch.number, PlacedBatch::new(team, rules, batch, &mut answers)?);
                memo.lock().insert(number, Arc::new(placed));
            }
            Ok(())
        })?;
        Ok(Some(numbers))
    }
}

/// Asks about the first k-mer of each read. It keeps the question about the last, so that the batch is read only once.
fn ask_first<const W: usize>(
    team: &Team,
    k: usize,
    number: usize,
    batch: &Batch,
    questions: &mut Questions,
) -> Result<Pending<Question>> {
    let (reads, mut last_kmers) = (UsableReads::of(batch), Vec::new());
    let starts = reads.outermost_indexed(k);
    reads.ask::<W, 1>(k, starts.iter().map(|&[first, _]| [first]), questions.list());
    reads.ask::<W, 1>(k, starts.iter().map(|&[_, last]| [last]), &mut last_kmers);
    let (starts, short_mates) =
        (keep(team, starts.into_iter().map(Starts).collect())?, keep(team, reads.short_mates(k))?);
    let middles = Middles::of::<W>(team, k, &reads)?;
    Ok(Pending { number, starts, kmers: keep(team, last_kmers)?, middles, short_mates })
}

/// Takes the answers about the first k-mers, and asks about those last ones that are needed. It keeps the positions.
fn ask_last(
    team: &Team,
    batch: Pending<Question>,
    answers: &mut Answers,
    questions: &mut Questions,
) -> Result<Pending<u64>> {
    let (mut starts, mut last_kmers) = (batch.starts.into_inner()?.0, batch.kmers.into_inner()?.0);
    let (mut positions, mut found, mut passed, mut asked) = (vec![0; starts.len()], 0, 0, 0);
    // Each list gets its next item whether that is due or not, and then counts it only if it is.
    for read in &mut starts {
        let first = answers.take_if(read.has(0));
        let is_needed = (first == ABSENT) | needs_last_kmer(Some(Position::from_word(first)), read.both());
        if read.has(1) {
            last_kmers[asked] = last_kmers[passed];
            (passed, asked) = (passed + 1, asked + usize::from(is_needed));
        }
        positions[found] = first;
        found += usize::from(first != ABSENT);
        read.keep_if(0, first != ABSENT);
        read.keep_if(1, is_needed);
    }
    positions.truncate(found);
    if let Some(middles) = batch.middles {
        positions = middles.ask(&mut starts, &positions, questions)?;
    }
    questions.list().extend_from_slice(&last_kmers[..asked]);
    Ok(Pending {
        number: batch.number,
        starts: keep(team, starts)?,
        kmers: keep(team, positions)?,
        middles: None,
        short_mates: batch.short_mates,
    })
}

impl PlacedBatch {
    /// Takes the answers about the middle and the last k-mers, and measures the inserts.
    fn new(team: &Team, rules: &PairRules, batch: Pending<u64>, answers: &mut Answers) -> Result<Self> {
        let (mut starts, mut firsts) = (batch.starts.into_inner()?.0, batch.kmers.into_inner()?.0);
        middles::take_answers(&mut firsts, answers);
        let mut firsts = Positions::new(firsts);
        let (mut positions, mut found, mut inserts) = (vec![0; 2 * starts.len()], 0, InsertSample::default());
        let (mut are_found, mut short_mates) = (Vec::with_capacity(starts.len()), Vec::new());
        let mut seeds = batch.short_mates.into_inner()?.0.into_iter().peekable();
        PlacedBlock::for_each(
            &starts,
            #[inline(always)]
            |read| {
                let words = [firsts.take_if(read.has(0)), answers.take_if(read.has(1))];
                are_found.push(words.map(|word| word != ABSENT));
                for word in words {
                    positions[found] = word;
                    found += usize::from(word != ABSENT);
                }
                words
            },
            #[inline(always)]
            |block| {
                let placements = |pair| [block.first_placement(rules, 0, pair), block.first_placement(rules, 1, pair)];
                let is_near = |(is_placed, read)| is_placed & Room::is_near_an_end(read);
                for pair in PlacedBlock::pairs_where(|pair| is_near(placements(pair)[0]) | is_near(placements(pair)[1]))
                {
                    let [(has_first, first), (has_second, second)] = placements(pair);
                    inserts.add([has_first.then_some(first), has_second.then_some(second)]);
                }
                while let Some([mate, seed]) = seeds.next_if(|&[mate, _]| mate as usize / 2 < block.pairs.end) {
                    let (is_placed, read) = placements(mate as usize / 2 - block.pairs.start)[1 - mate as usize % 2];
                    if is_placed && let Some(room) = Room::of(read) {
                        ShortMate { room, seed }.write(&mut short_mates);
                    }
                }
                Ok(())
            },
        )?;
        for (read, are_found) in starts.iter_mut().zip(are_found) {
            (0..2).for_each(|kmer| read.keep_if(kmer, are_found[kmer]));
        }
        // A copy of the exact size, because the memo keeps it.
        let positions = keep(team, positions[..found].to_vec())?;
        let inserts = SpillCell::new(postcard::to_stdvec(&inserts).expect("any sample can be encoded"), team.pool())?;
        let short_mates = RecordList::new(short_mates, team.pool())?;
        Ok(Self { pairs: starts.len() / 2, found, starts: keep(team, starts)?, positions, inserts, short_mates })
    }

    fn record(&self) -> io::Result<Vec<Word>> {
        let mut out = Vec::new();
        cast_slice::<_, Word>(&self.starts.read()?).write(&mut out);
        cast_slice::<_, Word>(&self.positions.read()?).write(&mut out);
        (Compact(self.inserts.read()?.to_vec()), &self.short_mates.read()?[..]).write(&mut out);
        Ok(out)
    }

    fn of_record(team: &Team, mut record: &[Word]) -> Result<Self> {
        let (starts, positions, Compact(inserts), short_mates): (&[Word], &[Word], _, &[Word]) =
            Record::take(&mut record);
        Ok(Self {
            pairs: starts.len(),
            found: positions.len(),
            starts: keep(team, starts.iter().flat_map(|&pair| cast::<_, [Starts; 2]>(pair)).collect())?,
            positions: keep(team, positions.iter().copied().map(cast).collect())?,
            inserts: SpillCell::new(inserts, team.pool())?,
            short_mates: RecordList::new(short_mates.to_vec(), team.pool())?,
        })
    }

    /// What the placements of its pairs show.
    pub(super) fn inserts(&self) -> Result<InsertSample> {
        Ok(postcard::from_bytes(&self.inserts.read()?).expect("this node encoded it"))
    }

    /// Visits the first placements of the pairs whose mates were both found. The batch itself is not needed for that.
    pub fn for_each_placed(
        &self,
        rules: &PairRules,
        mut visit: impl FnMut([Placement; 2]) -> Result<()>,
    ) -> Result<()> {
        self.for_each_block(
            #[inline(always)]
            |block| {
                let placements = |pair| [block.first_placement(rules, 0, pair), block.first_placement(rules, 1, pair)];
                for pair in PlacedBlock::pairs_where(|pair| placements(pair)[0].0 & placements(pair)[1].0) {
                    let [(_, first), (_, second)] = placements(pair);
                    visit([first, second])?;
                }
                Ok(())
            },
        )
    }

    /// Visits all pairs. The visitor is compiled for each instruction set, as far as it is inlined.
    #[inline(always)]
    pub fn for_each_block(&self, visit: impl FnMut(&PlacedBlock) -> Result<()>) -> Result<()> {
        let (starts, positions) = (self.starts.read()?, self.positions.read()?);
        let mut positions = Positions::new(&positions[..]);
        PlacedBlock::for_each(&starts, |read| read.take(&mut positions), visit)
    }
}
