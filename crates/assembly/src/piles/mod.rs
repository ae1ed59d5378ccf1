//! The stage that spells the thinly read stretches, as [`thresh_rules::piles`] defines it. It takes three exchanges.
//!
//! 1. Each node sends the fingerprints of the marks in its reads to the buckets that count them.
//! 2. The buckets answer with their levels.
//! 3. Each node sends the reads of its thin marks to their piles.
//!
//! A node may take over batches from a slow one in the first and in the last, where their answers come with them.
//! The piles are spelt while they are saved. The survivors of a loss [keep](kept) their part of the first exchange.
//! Under churn, the answers to each batch are [saved](crate::saved_tasks) too.

mod counter;
mod kept;
mod least;
mod marks;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_dna::{Instructions, LETTERS, Stretches, mix};
use thresh_exchange::{Inputs, Result, Team};
use thresh_reads::{Batch, BatchBuilder};
use thresh_rules::piles::{Arm, FINGERPRINT_BITS, MARK_LENGTH, MARK_REACH, PiledRead, Piling, bases_of, fingerprint};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, RecordList, Word, all_to_all, together};

use self::counter::{Answer, Counter, write_list};
pub(crate) use self::kept::KeptMarks;
use self::marks::{Marks, arms};
use crate::checkpoint::digest;
use crate::context::Context;
use crate::progress::Phase;
use crate::reads::Reads;
use crate::regroup::Regrouped;
use crate::saved_tasks::SavedTasks;

const PILE: Phase = Phase::named("pile");
/// The team has at least so many buckets of marks, so that 32 bits of a fingerprint tell it from the others in its bucket.
const LEAST_BUCKETS: u64 = 1 << (FINGERPRINT_BITS - 32);
/// With more, each would get so few marks from a batch that the headers would count.
const MOST_BUCKETS: u64 = 1024;
/// So many marks fit in a thread's cache.
const MARKS_PER_BUCKET: u64 = 100_000;
/// The reads of the piles of so many marks take at most about a megabyte.
const MARKS_PER_PART: u64 = 200_000;
/// With so many buckets of answers for each batch, few tasks have more than one batch.
const BUCKETS_PER_BATCH: u64 = 4;

/// This node's piles, in buckets.
pub(crate) struct Piles {
    reads: Inbox,
    piling: Piling,
    k: usize,
}

/// Gathers the piles for a round at `k`. The whole team must call this.
pub(crate) fn gather(
    context: &Context,
    regrouped: &Regrouped,
    marks: &mut KeptMarks,
    piling: Piling,
    k: usize,
) -> Result<Piles> {
    context.enter(0, PILE);
    let gather = |context: &Context| gather_from(context, marks, piling, k);
    regrouped.agree(context)?.with(context, gather)
}

fn gather_from(context: &Context, kept: &mut KeptMarks, piling: Piling, k: usize) -> Result<Piles> {
    let (team, reads, nodes) = (context.team, &context.reads, context.team.size());
    let layout = |buckets: u64| BucketLayout::with_buckets(team, (buckets as usize).div_ceil(nodes));
    let of_batches = layout((BUCKETS_PER_BATCH * reads.batches as u64).min(MOST_BUCKETS * nodes as u64));
    let of_piles = layout(expected_marks(reads) / MARKS_PER_PART);

    let mut saved = SavedTasks::find(context, digest(&(reads.digest, "levels", piling)))?;
    let piled = if let Some(buckets) = saved.note() {
        kept.use_for(context, buckets);
        let answers = Mutex::new(BTreeMap::new());
        saved.restore(&reads.share, |at, piece| {
            let list = RecordList::new(piece.to_vec(), team.pool())?;
            answers.lock().insert(reads.share[at], list);
            Ok(())
        })?;
        send_to_piles(context, piling, answers.into_inner(), kept, of_piles)?
    } else {
        let missing = kept.agree(context, nodes * buckets_of_marks(expected_marks(reads), nodes as u64))?;
        let scanned = send_lists(context, kept, &missing)?;
        let answers = answer(context, piling, kept, (missing.len() < kept.buckets).then_some(&scanned), of_batches)?;
        let answers = by_batch(team, answers)?;
        let piece = |at: usize| answers.get(&scanned[at]).map_or(Ok(Vec::new()), |it| Ok(it.read()?.to_vec()));
        saved.save(&kept.buckets, scanned.clone(), piece)?;
        send_to_piles(context, piling, answers, kept, of_piles)?
    };
    *kept = KeptMarks::default();
    Ok(Piles { reads: piled, piling, k })
}

/// About the number of marks in all reads.
fn expected_marks(reads: &Reads) -> u64 {
    reads.summary.kmers(MARK_LENGTH) / (2 * MARK_REACH as u64 + 1)
}

/// Which of its node's buckets gets the answers to a batch.
fn bucket_of(batch: usize, of_batches: BucketLayout) -> usize {
    mix(batch as u64) as usize % of_batches.buckets_per_node
}

/// The buckets that each node has for so many marks. In a large team they are few, and each is one long task. So their number is a
/// power of two, as that of the threads mostly is.
fn buckets_of_marks(marks: u64, nodes: u64) -> usize {
    let wanted = (marks / MARKS_PER_BUCKET).clamp(LEAST_BUCKETS, MOST_BUCKETS).div_ceil(nodes);
    LEAST_BUCKETS.div_ceil(nodes).max(1 << (wanted * 3 / 2).ilog2()) as usize
}

/// Fills the buckets that are `missing`, which are dealt out by the nodes' shares. Gives the numbers of the batches that this node has scanned.
fn send_lists(context: &Context, kept: &KeptMarks, missing: &[usize]) -> Result<Vec<usize>> {
    let (team, scanned) = (context.team, Mutex::new(BTreeSet::new()));
    let (shares, spacing) = (team.shares(), u64::MAX / missing.len().max(1) as u64);
    let owners = Vec::from_iter((0..missing.len() as u64).map(|at| shares.rank_of(at * spacing + spacing / 2)));
    let runs = || owners.chunk_by(|a, b| a == b);
    let layout = BucketLayout::with_buckets(team, runs().map(<[_]>::len).max().unwrap_or(0));
    let ids = Vec::from_iter(runs().flat_map(|run| (0..run.len()).map(|at| layout.bucket_id(run[0], at))));
    let ([lists], []) = together(team, [layout], |[channel]| {
        let send = |batch, marks: &Marks| {
            scanned.lock().insert(batch);
            let mut filled = missing.iter().map(|&it| marks.bucket(it)).zip(&ids).filter(|(list, _)| !list.is_empty());
            channel.with_outbox(|outbox| {
                filled.try_for_each(|(list, &id)| {
                    outbox.send_written(id, |out| write_list(team.rank(), batch, list, out))
                })
            })
        };
        let known = context.reads.share.iter().copied().filter(|&batch| kept.of(batch).get().is_some());
        team.map(known.collect(), |batch| kept.of(batch).get().map_or(Ok(()), |marks| send(batch, &marks)))?;
        let sent = scanned.lock().clone();
        let find_and_send = |(marks, spans): &mut (Marks, Vec<_>), batch, reads: &Batch| {
            marks.find(reads.stretches(spans), kept.buckets, Instructions::best());
            kept.offer(context, batch, marks);
            send(batch, marks)
        };
        context.scan_reads(|batch| !sent.contains(&batch), Default::default, find_and_send).map(|_| [])
    })?;
    lists.buckets().seal();
    let (lists, own) = (Arc::new(lists), missing.iter().zip(&owners).filter(|it| *it.1 == team.rank()));
    kept.lists.lock().extend(own.enumerate().map(|(at, (&bucket, _))| (bucket, (lists.clone(), at))));
    Ok(Vec::from_iter(scanned.into_inner()))
}

/// Counts the marks, and gives the [`Answer`]s to this node's batches. Those must be given if the team has kept any lists, since
/// these name the ranks of an earlier team.
fn answer(
    &Context { team, .. }: &Context,
    piling: Piling,
    kept: &KeptMarks,
    scanned: Option<&[usize]>,
    of_batches: BucketLayout,
) -> Result<Inbox> {
    let scanned = scanned.map_or(Ok(Vec::new()), |own| team.all_gather(own.to_vec()))?;
    let scanners =
        BTreeMap::from_iter((0..).zip(&scanned).flat_map(|(rank, own)| own.iter().map(move |it| (it, rank))));
    let (buckets, counter) = (kept.lists.lock().keys().copied().collect(), Counter::new(team, piling));
    let (_, answers) = all_to_all(team, of_batches, buckets, |bucket: usize, outbox| {
        let (lists, at) = kept.lists.lock()[&bucket].clone();
        counter.answer(lists.buckets(), at, |mut answer| {
            let sender = std::mem::replace(&mut answer.0.origin, bucket);
            let rank = scanners.get(&answer.0.batch).copied().unwrap_or(sender);
            outbox.send(of_batches.bucket_id(rank, bucket_of(answer.0.batch, of_batches)), &answer)
        })?;
        if team.pool().is_short() {
            kept.lists.lock().remove(&bucket);
            lists.buckets().clear(at);
        }
        Ok(())
    })?;
    Ok(answers)
}

/// Gives the answers to each batch that has any, by its number.
fn by_batch(team: &Team, answers: Inbox) -> Result<BTreeMap<usize, RecordList>> {
    let lists = answers.map(team, |bucket| {
        let mut lists = BTreeMap::<usize, Vec<Word>>::new();
        bucket.records::<Answer>().for_each(|answer| answer.write(lists.entry(answer.0.batch).or_default()));
        let keep = |(batch, list): (usize, Vec<Word>)| Ok((batch, RecordList::new(list, team.pool())?));
        lists.into_iter().map(keep).collect::<Result<Vec<_>>>()
    })?;
    Ok(lists.into_iter().flatten().collect())
}

/// Gives the reads of this node's piles, from the answers to its batches.
fn send_to_piles(
    context: &Context,
    piling: Piling,
    answers: BTreeMap<usize, RecordList>,
    kept: &KeptMarks,
    of_piles: BucketLayout,
) -> Result<Inbox> {
    let (own, bytes) = answers.iter().map(|(&batch, list)| (batch, list.words() * size_of::<Word>())).unzip();
    let answers = Arc::new(Mutex::new(answers));
    let take = move |batch| {
        let list = answers.lock().remove(&batch).expect("each batch is taken once");
        list.read().map(|it| it.as_flattened().to_vec())
    };
    let inputs = Inputs::new(bytes, take.clone());
    let ([piled], []) = together(context.team, [of_piles], |[channel]| {
        let tools = <(Marks, Vec<_>, Vec<_>)>::default;
        context.scan_batches(own, Some(inputs), tools, |(marks, spans, levels), task, batch| {
            let answers = task.input.map_or_else(|| take(task.number).map(Into::into), Ok)?;
            let (stretches, cache) = (batch.stretches(spans), kept.of(task.number));
            let known = cache.get();
            let marks = known.as_deref().unwrap_or_else(|| {
                marks.find(stretches, kept.buckets, Instructions::best());
                marks
            });
            levels.clear();
            levels.resize(marks.middles.len(), 0);
            Answer::read_all(answers.as_chunks().0).for_each(|it| it.apply(marks.bucket(it.0.origin), levels));
            channel.with_outbox(|outbox| send_thin(stretches, &marks.middles, levels, piling, outbox))
        })?;
        Ok([])
    })?;
    Ok(piled)
}

/// Sends the reads of a batch to the piles that they join, given the middle and the level of each of its marks.
fn send_thin(stretches: Stretches, middles: &[u32], levels: &[u8], piling: Piling, outbox: &mut Outbox) -> Result<()> {
    let mut spans = stretches.spans;
    for (mark, &level) in levels.iter().enumerate().filter(|&(_, &level)| piling.joins([level; 2])) {
        while spans[0].end <= middles[mark] {
            spans = &spans[1..];
        }
        let is_in_read = |&other: &usize| spans[0].contains(&middles[other]);
        let of_read = (0..mark).rev().take_while(is_in_read).chain((mark..middles.len()).take_while(is_in_read));
        let levels = [level, of_read.clone().fold(level, |deepest, other| deepest.max(levels[other]))];
        if piling.joins(levels) {
            let read = Sent(PiledRead::new(arms(stretches.packed, &spans[0], middles[mark]), levels, of_read.count()));
            outbox.send_by_hash(read.mark() << (u64::BITS - FINGERPRINT_BITS), &read)?;
        }
    }
    Ok(())
}

impl Piles {
    /// The number of this node's buckets.
    pub fn buckets(&self) -> usize {
        self.reads.buckets().count()
    }

    /// What the piles of one bucket spell, as far as it holds a k-mer.
    pub fn spell(&self, bucket: usize) -> Result<Batch> {
        let (mut reads, mut pile, mut letters) = (Vec::new(), Vec::new(), Vec::new());
        self.reads.buckets().scan(bucket, |words| reads.extend(Sent::read_all(words)))?;
        let mut order = Vec::from_iter(reads.iter().map(|read| (read.mark(), &read.0)));
        order.sort_unstable_by_key(|it| it.0);
        let mut builder = BatchBuilder::default();
        for same in order.chunk_by(|a, b| a.0 == b.0) {
            pile.clear();
            pile.extend(same.iter().map(|it| it.1));
            self.piling.spell(&mut pile, |arms| {
                if arms[0].len + arms[1].len > self.k {
                    letters.clear();
                    letters.extend(bases_of(arms).map(|base| LETTERS[usize::from(base)]));
                    builder.push(&letters);
                }
            });
        }
        Ok(builder.finish(false))
    }
}

/// A read on its way to a pile. It is a word for its small fields, and then the words that its arms fill.
struct Sent(PiledRead);

impl Sent {
    fn mark(&self) -> u64 {
        fingerprint(self.0.arms.each_ref().map(Arm::of_mark))
    }
}

impl Record<'_> for Sent {
    fn write(&self, out: &mut Vec<Word>) {
        let PiledRead { arms, is_forward, levels, other_marks } = &self.0;
        out.push([
            arms[0].len as u8,
            arms[1].len as u8,
            u8::from(*is_forward),
            levels[0],
            levels[1],
            *other_marks,
            0,
            0,
        ]);
        arms.iter().for_each(|arm| out.extend(arm.words[..arm.len.div_ceil(32)].iter().map(|it| it.to_le_bytes())));
    }

    fn take(words: &mut &[Word]) -> Self {
        let [first, second, is_forward, own, deepest, other_marks, ..] = u64::take(words).to_le_bytes();
        let arms = [first, second].map(|len| {
            let mut arm = Arm { len: len.into(), ..Arm::default() };
            arm.words[..arm.len.div_ceil(32)].fill_with(|| u64::take(words));
            arm
        });
        Self(PiledRead { arms, is_forward: is_forward == 1, levels: [own, deepest], other_marks })
    }
}
