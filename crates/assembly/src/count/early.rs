//! Begins the first scatter, or the regrouping of the reads, while a few members are still reading their files.
//!
//! The others then have nothing to do, and yet k is not known, since it depends on all reads. So they guess it from those that they
//! have read, make a plan, and scatter those batches until the last reader is done. That is one step, so either each of them has
//! reached all bins exactly once, or the team is interrupted and the bins are dropped.
//!
//! Nothing is counted here. The first round [takes the bins over](Scatter::resume) as inboxes that lack the other batches, but only
//! if it has the same k, and every batch that was sent is among the job's final ones. Otherwise it begins afresh. That round may be a later
//! team's, which then lacks only the bins of the members that it has lost.
//!
//! A job that [regroups](crate::regroup) its reads begins with that instead, which needs no guess. Only the same team goes on with it.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_dna::with_width;
use thresh_exchange::{Post, Result, Sink, Team};
use thresh_reads::{Batch, Summary};
use thresh_rules::library::{GivenAs, ReadLengths};
use thresh_rules::{Options, ReadFacts, Sampling, Series};
use thresh_table::{Bins, Counter, Cutter, Origin, Plan, Routes, Spectra};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::extrapolation::extrapolate;
use super::inbox::Inbox;
use super::input::Input;
use super::placement::{self, Inventory, ShardSource};
use super::quarters::{runs_of, stretches_in};
use super::sample::PlanSampler;
use super::waves::{WAVE_OF_SHARD, are_of_use};
use crate::reads::lengths_of;
use crate::regroup::{Hop, Sender, sent_batches};
use crate::sample_memo::SampleMemo;
use crate::series::{Finder, count_windows};
use crate::trim::TailCache;

/// The tag with which a member says that it has finished reading. No other message has it.
const HAS_READ: u64 = u64::MAX;
/// A member stops once it has received so many times what it has sent, and so many bytes more. It is then slower than most, and needs
/// its processors to receive. Others can scatter its batches later. Its presence would not tell, since that falls on every busy host.
const MOST_LAG: (u64, u64) = (2, 32 << 20);
/// A team that can count beside its waves pauses after this part of its batches. More slows the late readers, leaves nothing to count beside,
/// and takes the memory that the piles would have used first, so it pays only if they are very late. See `journal/what-is-left-of-the-tail.md`.
const PART_BEFORE_PAUSE: f64 = 0.45;

/// What a member needs to begin early. The whole team must call each method.
pub struct EarlyStart<'a> {
    /// Its links must be direct.
    pub team: &'a Team,
    /// Those of the assembly.
    pub options: &'a Options,
    /// See [`Tuning::group_shards`](crate::Tuning::group_shards).
    pub group_shards: Option<usize>,
    /// The tails of the batches, and the memory of the node.
    pub tails: (&'a TailCache, u64),
    /// Gives one of the batches that this member has read, by its place among those.
    pub read_back: &'a (dyn Fn(usize) -> io::Result<(Batch, GivenAs)> + Sync),
    /// The number of the members that are still reading, and whether this is one of them.
    pub late: (usize, bool),
    /// Waits until this member has read all of its batches, and gives their number. A late one waits for their copies too.
    pub finish_reading: &'a (dyn Fn() -> Result<usize> + Sync),
}

/// What the members that have finished reading have read together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReadSoFar {
    /// The number of its batches.
    pub batches: usize,
    /// The number of its k-mers of the length of a centre.
    pub centres: u64,
    /// The job is likely to have so many times as many.
    pub scale: f64,
}

/// What one node has done early.
pub struct HeadStart {
    pub(super) work: Work,
    /// The batches that have been sent: at first the places of this member's among those that it has read, and then the numbers of all.
    pub(super) sent: Vec<usize>,
}

pub(super) enum Work {
    Scatter(Scatter),
    Hop(Arc<Hop>),
}

/// The bins that an early scatter has partly filled on one node.
pub(super) struct Scatter {
    plan: Arc<Plan>,
    /// Those of each wave, after their shards.
    bins: Vec<(Vec<u32>, Bins)>,
    /// The frames and the bytes that this node has sent.
    traffic: (u64, u64),
}

impl Sink for Scatter {
    fn accept(&self, _: usize, wave: u64, message: &[u8]) -> io::Result<()> {
        self.bins[wave as usize].1.add(message)
    }
}

/// What one node receives while the last members are reading.
struct Arrivals<S> {
    sink: Arc<S>,
    /// The late members that have yet to finish reading.
    still_reading: watch::Sender<usize>,
}

impl<S: Sink> Sink for Arrivals<S> {
    fn accept(&self, from: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        if tag != HAS_READ {
            return self.sink.accept(from, tag, message);
        }
        self.still_reading.send_modify(|it| *it = it.saturating_sub(1));
        Ok(())
    }
}

/// What k is guessed from.
type Totals = (Spectra, Summary, ReadLengths);

impl EarlyStart<'_> {
    /// Guesses the first k and makes a plan, from so many `batches` of this member and those of the others.
    pub fn plan(&self, batches: usize, so_far: ReadSoFar) -> Result<Plan> {
        let (team, ReadSoFar { centres, scale, .. }, memo) = (self.team, so_far, SampleMemo::default());
        let scaled = |count: u64| (count as f64 * scale) as u64;
        let sampling = Sampling::new(scaled(centres));
        let tools = <(Finder, Summary, ReadLengths)>::default;
        let found = team.for_each(batches, tools, |(finder, summary, lengths), index| {
            let (batch, given_as) = self.trimmed(index)?;
            summary.merge(&batch.summary());
            if given_as == GivenAs::Ordinary {
                lengths.merge(&lengths_of(&batch));
            }
            if self.options.needs_sample() {
                memo.add(index, finder.find(&batch, sampling, team.pool())?, team.pool())?;
            }
            Ok(())
        })?;
        let add = |(spectra, mut summary, mut lengths): Totals, more: Totals| {
            summary.merge(&more.1);
            lengths.merge(&more.2);
            (spectra.merge(more.0), summary, lengths)
        };
        let (spectra, _) = count_windows(team, &memo.windows(), centres / sampling.one_in())?;
        let own = found.into_iter().map(|(_, summary, lengths)| (Spectra::default(), summary, lengths));
        let own = own.fold((spectra, Summary::default(), ReadLengths::default()), add);
        // Only one member chooses, since all would otherwise wait until the late ones had done so beside their reading.
        let choose = |(spectra, summary, lengths): Totals| {
            let (occurrences, sampled_spectrum) =
                (&|k| scaled(summary.kmers(k)), &|k| extrapolate(spectra.at(k), scale));
            let pairs = if self.options.single { 0 } else { lengths.pairs_to_use() };
            // The reads, the pairs and their mates count only by their ratios.
            let facts = ReadFacts { reads: summary.reads, pairs, mates: lengths.mates, occurrences, sampled_spectrum };
            let k = Series::choose(self.options, &facts).first_round().k;
            (k, occurrences(k), summary.bases)
        };
        let (k, kmers, bases) = team.reduce_and_finish(own, add, choose)?;
        let sampler = PlanSampler::new(team, k, kmers, bases, so_far.batches);
        let chosen = Vec::from_iter((0..batches).step_by(sampler.batch_stride));
        let add =
            |sample: &mut _, index: usize| Ok(self.trimmed(chosen[index]).map(|it| sampler.add(sample, &it.0))?);
        sampler.finish(team.for_each(chosen.len(), || sampler.empty(), add)?, self.group_shards)
    }

    /// Regroups this member's batches, for as long as others are reading. `shares` are those of the new batches.
    pub fn regroup(&self, so_far: ReadSoFar, shares: &[u64]) -> Result<HeadStart> {
        let batches = ((so_far.batches as f64 * so_far.scale) as usize).max(1);
        let hop = Arc::new(Hop::new(self.team, batches, &Vec::from_iter(0..batches), shares));
        let send = |sender: &mut Sender, batch: &Batch, post: &Post| sender.send(self.team, &hop, batch, post);
        Ok(HeadStart { sent: self.send_while_others_read(&hop, 1.0, Sender::default, send)?, work: Work::Hop(hop) })
    }

    /// Scatters this member's batches, for as long as others are reading. `shares` are those of the shards.
    pub fn scatter(&self, plan: Plan, shares: &[u64]) -> Result<HeadStart> {
        let (team, weights) = (self.team, Vec::from_iter((0..plan.shards() as u32).map(|it| plan.weight(it))));
        let placement = placement::place(&vec![Inventory::default(); team.size()], &weights, shares, &WAVE_OF_SHARD);
        let end_of = |&(owner, source): &(usize, ShardSource)| match source {
            ShardSource::Incomplete(wave) => (owner, wave),
            _ => unreachable!("nobody holds a shard yet"),
        };
        let mut ends = Vec::from_iter(placement.iter().map(end_of));
        ends.sort_unstable();
        ends.dedup();
        let destinations = placement.iter().map(|it| ends.binary_search(&end_of(it)).ok().map(|at| at as u32));
        let routes = Routes::new(&plan, &Vec::from_iter(destinations), ends.len());
        let bins = ends.iter().filter(|it| it.0 == team.rank()).map(|&end| {
            let shards = Vec::from_iter((0..).zip(&placement).filter(|it| end_of(it.1) == end).map(|it| it.0));
            let bins = Bins::new(&plan, &shards, team.pool());
            (shards, bins)
        });
        let scatter = Arc::new(Scatter { bins: bins.collect(), plan: Arc::new(plan), traffic: (0, 0) });
        let (Scatter { plan, bins, .. }, before) = (&*scatter, team.gauges().sent());
        let at_once = if are_of_use(team) { PART_BEFORE_PAUSE } else { 1.0 };
        let sent = with_width!(plan.k(), W => {
            let tools = || (Cutter::new(plan), Counter::<W>::new(plan), Vec::new(), Vec::new());
            self.send_while_others_read(&scatter, at_once, tools, |(cutter, counter, spans, clipped), batch, post| {
                let whole = batch.stretches(spans);
                for quarters in runs_of(0, whole, plan.k()) {
                    let part = stretches_in(whole, &quarters, plan.k(), clipped);
                    cutter.cut(part, Origin::Reads, &routes, |destination, message| {
                        let (owner, wave) = ends[destination as usize];
                        post.send(owner, wave as u64, message)
                    })?;
                }
                Ok(bins.iter().try_for_each(|(_, bins)| counter.condense(bins))?)
            })?
        });
        let (scatter, after) = (Arc::into_inner(scatter).expect("the step is over"), team.gauges().sent());
        Ok(HeadStart {
            work: Work::Scatter(Scatter { traffic: (after.0 - before.0, after.1 - before.1), ..scatter }),
            sent,
        })
    }

    /// Sends this member's batches, as soon as it has read them all, until the late members have finished too. That is one step.
    /// After the fraction `at_once` of them, it pauses for as long as those have taken.
    fn send_while_others_read<T: Send>(
        &self,
        sink: &Arc<impl Sink + 'static>,
        at_once: f64,
        tools: impl Fn() -> T + Sync,
        send: impl Fn(&mut T, &Batch, &Post) -> Result<()> + Sync,
    ) -> Result<Vec<usize>> {
        let (team, (late, is_late), sent) = (self.team, self.late, Mutex::new(Vec::new()));
        let arrivals = Arc::new(Arrivals { sink: sink.clone(), still_reading: watch::Sender::new(late) });
        let (gauges, before) = (team.gauges(), (team.gauges().received(), team.gauges().sent().1));
        let lags = || gauges.received() - before.0 > MOST_LAG.0 * (gauges.sent().1 - before.1) + MOST_LAG.1;
        team.exchange_into(arrivals.clone(), |post| {
            let batches = (self.finish_reading)()?;
            if is_late {
                (0..team.size()).try_for_each(|rank| post.send(rank, HAS_READ, &[]))?;
                post.flush();
            }
            let send_all = |places: Range<usize>| {
                team.for_each(places.len(), &tools, |tools, index| {
                    if *arrivals.still_reading.borrow() == 0 || lags() {
                        return Ok(());
                    }
                    send(tools, &self.trimmed(places.start + index)?.0, post)?;
                    sent.lock().push(places.start + index);
                    Ok(())
                })
            };
            let (began, first) = (Instant::now(), (batches as f64 * at_once).ceil() as usize);
            send_all(0..first)?;
            if first < batches {
                let mut still_reading = arrivals.still_reading.subscribe();
                let pause = async { timeout(began.elapsed(), still_reading.wait_for(|&it| it == 0)).await.is_err() };
                if team.wait(pause)? {
                    tracing::debug!("the early scatter goes on after its pause");
                    send_all(first..batches)?;
                }
            }
            Ok(())
        })?;
        Ok(sent.into_inner())
    }

    fn trimmed(&self, index: usize) -> io::Result<(Batch, GivenAs)> {
        let ((batch, given_as), (tails, memory)) = ((self.read_back)(index)?, self.tails);
        Ok((if self.options.trim { tails.trim(&batch, given_as, memory) } else { batch }, given_as))
    }
}

/// The inboxes of a table, each after its shards.
type Inboxes = Vec<(Vec<u32>, Arc<Inbox>)>;

impl HeadStart {
    /// Once all reads are saved, this is told the number of each batch that this member has read, if it is one of the job's.
    /// It gives nothing unless all that the team has sent are, once each. The whole team must call this.
    pub fn numbered(self, team: &Team, number_of: impl Fn(usize) -> Option<usize>) -> Result<Option<Self>> {
        let own: Option<Vec<usize>> = self.sent.iter().copied().map(number_of).collect();
        let all = team.all_reduce(own, |a, b| Some([a?, b?].concat()))?;
        let are_distinct = |all: &Vec<usize>| FixedBitSet::from_iter(all.iter().copied()).count_ones(..) == all.len();
        Ok(all.filter(are_distinct).map(|sent| Self { sent, ..self }))
    }
}

impl Scatter {
    /// Gives the plan and the inboxes with which a round at `k` goes on, if it can, and whether most batches are still to be sent.
    pub fn resume(self, sent: Vec<usize>, input: &Input, k: usize) -> Result<Option<(Arc<Plan>, Inboxes, bool)>> {
        let (context, guess) = (input.context, self.plan.k());
        context.progress.note_scatter(self.bins.iter().map(|it| it.1.bytes()).sum(), self.traffic.0, self.traffic.1);
        let Some(had) = (guess == k).then(|| sent_batches(context, sent)).flatten() else {
            if context.team.rank() == 0 {
                tracing::info!(
                    "the k-mers that were sent during the reading, at k={guess}, are not those that are counted"
                );
            }
            return Ok(None);
        };
        let resume = |(shards, bins)| Ok((shards, Arc::new(Inbox::resumed(bins, input.batches(), &had)?)));
        let lacks_most = 2 * had.count_ones(..) < context.reads.batches;
        Ok(Some((self.plan, self.bins.into_iter().map(resume).collect::<Result<_>>()?, lacks_most)))
    }
}
