//! The stage that spells the thinly read stretches, as [`thresh_rules::piles`] defines it. It takes three exchanges.
//!
//! 1. Each node sends the fingerprints of the marks in its reads to the buckets that count them. It may take over batches from a slow node.
//! 2. The buckets answer with their levels.
//! 3. Each node sends the reads of its thin marks to their piles.
//!
//! The piles are spelt while they are saved. Under churn, the answers to each batch are [saved](crate::saved_tasks) too.

mod counter;
mod kept;
mod least;
mod marks;

use parking_lot::Mutex;
use thresh_dna::{Instructions, LETTERS, Stretches};
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketLayout, Inbox, Outbox, Record, RecordBuckets, Word, all_to_all, together};
use thresh_reads::{Batch, BatchBuilder};
use thresh_rules::piles::{Arm, FINGERPRINT_BITS, MARK_LENGTH, MARK_REACH, PiledRead, Piling, bases_of, fingerprint};

use self::counter::{Answer, Counter, write_list};
use self::kept::KeptMarks;
use self::marks::{Marks, arms};
use crate::context::Context;
use crate::progress::Phase;
use crate::saved_tasks::SavedTasks;
use crate::stage::digest;

const PILE: Phase = Phase::named("pile");
/// The team has at least so many buckets of marks, so that 32 bits of a fingerprint tell it from the others in its bucket.
const LEAST_BUCKETS: u64 = 1 << (FINGERPRINT_BITS - 32);
/// With more, each would get so few marks from a batch that the headers would count.
const MOST_BUCKETS: u64 = 1024;
/// The table for so many marks fits in a thread's cache.
const MARKS_PER_BUCKET: u64 = 100_000;
/// The reads of the piles of so many marks take at most about a megabyte.
const MARKS_PER_PART: u64 = 200_000;

/// This node's piles, in buckets.
pub(crate) struct Piles {
    reads: Inbox,
    piling: Piling,
    k: usize,
}

/// Gathers the piles for a round at `k`. The whole team must call this.
pub(crate) fn gather(context: &Context, piling: Piling, k: usize) -> Result<Piles> {
    context.enter(0, PILE);
    let (team, reads, nodes) = (context.team, &context.reads, context.team.size());
    let expected = reads.summary.kmers(MARK_LENGTH) / (2 * MARK_REACH as u64 + 1);
    let layout = |buckets: u64| BucketLayout::with_buckets(team, (buckets as usize).div_ceil(nodes));
    let of_marks = BucketLayout::with_buckets(team, buckets_of_marks(expected, nodes as u64));
    let of_batches = layout((reads.batches as u64).min(MOST_BUCKETS * nodes as u64));
    let (of_piles, bucket_of) = (layout(expected / MARKS_PER_PART), |batch| batch % of_batches.buckets_per_node);

    let kept = KeptMarks::new(team.pool(), expected / reads.batches.max(1) as u64 * reads.share.len() as u64);
    let mut saved = SavedTasks::find(context, digest(&(reads.digest, "levels", piling)))?;
    let piled = if let Some(buckets) = saved.note() {
        context.progress.expect(reads.share.len());
        let answers = RecordBuckets::new(of_batches.buckets_per_node, team.pool());
        saved.restore(&reads.share, |batch, piece| {
            let mut records = Vec::with_capacity(piece.len());
            for mut answer in Answer::read_all(piece) {
                answer.0.batch = batch;
                answer.write(&mut records);
            }
            Ok(answers.append(bucket_of(batch), &records)?)
        })?;
        send_to_piles(context, piling, &reads.share, (&answers, buckets), &kept, of_piles)?
    } else {
        context.progress.expect(reads.share.len());
        let ((scanned, answers), buckets) =
            (count(context, piling, of_marks, of_batches, &kept)?, of_marks.buckets_per_node * nodes);
        saved.save(&buckets, scanned.clone(), |batch| {
            let mut piece = Vec::new();
            answers.buckets().scan(bucket_of(batch), |words| {
                Answer::read_all(words).filter(|it| it.0.batch == batch).for_each(|it| it.write(&mut piece));
            })?;
            Ok(piece)
        })?;
        send_to_piles(context, piling, &scanned, (answers.buckets(), buckets), &kept, of_piles)?
    };
    Ok(Piles { reads: piled, piling, k })
}

/// The buckets that each node has for so many marks. In a large team they are few, and each is one long task. So their number is a
/// power of two, as that of the threads mostly is.
fn buckets_of_marks(marks: u64, nodes: u64) -> usize {
    let wanted = (marks / MARKS_PER_BUCKET).clamp(LEAST_BUCKETS, MOST_BUCKETS).div_ceil(nodes);
    LEAST_BUCKETS.div_ceil(nodes).max(1 << (wanted * 3 / 2).ilog2()) as usize
}

/// Counts the marks, and gives the numbers of the batches that this node has scanned, and the [`Answer`]s to them.
fn count(
    context: &Context,
    piling: Piling,
    of_marks: BucketLayout,
    of_batches: BucketLayout,
    kept: &KeptMarks,
) -> Result<(Vec<usize>, Inbox)> {
    let (team, buckets) = (context.team, of_marks.buckets_per_node * context.team.size());
    let scanned = Mutex::new(Vec::new());
    let ([lists], []) = together(team, [of_marks], |[channel]| {
        let send = |(marks, spans): &mut (Marks, Vec<_>), number, reads: &Batch| {
            let batch = {
                let mut scanned = scanned.lock();
                scanned.push(number);
                scanned.len() - 1
            };
            marks.find(reads.stretches(spans), buckets, Instructions::best());
            kept.offer(batch, marks);
            let mut filled = (0..).zip(marks.buckets()).filter(|(_, (entries, _))| !entries.is_empty());
            channel.with_outbox(|outbox| {
                filled
                    .try_for_each(|(id, list)| outbox.send_written(id, |out| write_list(team.rank(), batch, list, out)))
            })
        };
        context.scan_reads(|_| true, Default::default, send).map(|_| [])
    })?;

    lists.buckets().seal();
    let new_counter = || Counter::new(team, piling);
    let answers = shuffle(team, of_batches, lists.non_empty(), new_counter, |counter, bucket, outbox| {
        counter.answer(lists.buckets(), bucket, |mut answer| {
            let rank = std::mem::replace(&mut answer.0.origin, of_marks.bucket_id(team.rank(), bucket) as usize);
            outbox.send(of_batches.bucket_id(rank, answer.0.batch % of_batches.buckets_per_node), &answer)
        })
    })?;
    Ok((scanned.into_inner(), answers))
}

/// Gives the reads of this node's piles, from the answers that so many buckets of marks have sent for the `scanned` batches.
fn send_to_piles(
    Context { team, reads, progress, .. }: &Context,
    piling: Piling,
    scanned: &[usize],
    (answers, buckets): (&RecordBuckets, usize),
    kept: &KeptMarks,
    of_piles: BucketLayout,
) -> Result<Inbox> {
    let tools = <(Marks, Vec<_>, Vec<_>)>::default;
    shuffle(team, of_piles, answers.non_empty(), tools, |(marks, spans, levels), bucket, outbox| {
        let bucket = answers.take(bucket)?;
        let mut answers = Vec::from_iter(bucket.records::<Answer>());
        answers.sort_unstable_by_key(|it| it.0.batch);
        answers.chunk_by(|a, b| a.0.batch == b.0.batch).try_for_each(|answers| {
            let batch = reads.store.get(scanned[answers[0].0.batch])?;
            let stretches = batch.stretches(spans);
            let known = kept.take(answers[0].0.batch);
            let marks = known.as_ref().unwrap_or_else(|| {
                marks.find(stretches, buckets, Instructions::best());
                marks
            });
            levels.clear();
            levels.resize(marks.middles.len(), 0);
            answers.iter().for_each(|answer| answer.apply(marks.bucket(answer.0.origin).0, levels));
            progress.advance();
            send_thin(stretches, &marks.middles, levels, piling, outbox)
        })
    })
}

/// Like [`all_to_all`], but each thread has some tools, which it uses for all of its items.
fn shuffle<T: Send>(
    team: &Team,
    layout: BucketLayout,
    items: Vec<usize>,
    new_tools: impl Fn() -> T + Sync,
    produce: impl Fn(&mut T, usize, &mut Outbox) -> Result<()> + Sync,
) -> Result<Inbox> {
    let idle = Mutex::new(Vec::new());
    let (_, inbox) = all_to_all(team, layout, items, |item, outbox| {
        let used = idle.lock().pop();
        let mut tools = used.unwrap_or_else(&new_tools);
        produce(&mut tools, item, outbox).inspect(|()| idle.lock().push(tools))
    })?;
    Ok(inbox)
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
