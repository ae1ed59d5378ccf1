//! The stage that chooses the k and the solid threshold of each round, from a sample of the k-mers.
//!
//! The sample is defined by [`Sampling`], and the choice by [`Series::choose`]. One pass over the reads finds the
//! occurrences of the sampled centres. Each is sent to the node that owns its centre, unless the centre is plainly too
//! frequent to be sampled. Each node counts what it has received, and the team adds up the spectra.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_pool::{Buckets, Pool};
use thresh_reads::{Batch, Summary};
use thresh_rules::{
    CENTRE_LENGTH, Check, Checked, Guess, MOST_CENTRE_OCCURRENCES, Options, ReadFacts, RoundSpec, Sampling, Series,
};
use thresh_table::{Spectra, Window};

use crate::checkpoint::save_value;
use crate::context::Context;
use crate::contigs::{Assembly, Sample};
use crate::progress::Phase;
use crate::sample_memo::{SampleMemo, Windows};
use crate::second_genome::plain_depths;
use crate::sketch::Sketch;
use crate::stage::Stage;

const SAMPLE: Phase = Phase::named("sample");
/// A bucket of this many windows takes about a megabyte.
const WINDOWS_PER_BUCKET: u64 = 20_000;
/// The windows for one bucket are sent once they take so many bytes. One alone is hardly larger than the head of its message.
const MESSAGE_BYTES: usize = 200;

/// Chooses the rounds, and gives the sample if they needed one. The whole team must call this.
pub(crate) fn choose(context: &Context, memo: &SampleMemo) -> Result<(Series, Option<Sample>)> {
    let (options, summary) = (context.options, context.reads.summary);
    let series = |spectra: &Spectra| with_facts(context, spectra, |facts| Series::choose(options, facts));
    if !options.needs_sample() {
        return Ok((series(&Spectra::default()), None));
    }
    let choose = |()| {
        let sampling = Sampling::new(summary.kmers(CENTRE_LENGTH));
        let finish = |(spectra, sketch)| (series(&spectra), Some(Sample { sampling, sketch, spectra }));
        context.team.reduce_and_finish(sample(context, sampling, memo)?, merge, finish)
    };
    Stage::first(context, ())
        .then("choose the rounds", key_options(options), choose)
        .checkpoint(save_value, |_, saved| Ok(Some(saved.summary())))
        .run()
        .inspect(|_| memo.clear())
}

impl Sample {
    /// Checks the guess by the last graph. The whole team must call this.
    pub fn check(&self, context: &Context, Assembly { graph, rules, surveyed, .. }: &Assembly) -> Result<Checked> {
        let depths = match surveyed {
            Some(surveyed) => &surveyed.depths,
            None => &graph.survey(context.team, rules.copy_tenths)?.depths,
        };
        let check = Check::new(context.options, rules.k, rules.copy_tenths);
        with_facts(context, &self.spectra, |facts| check.run(facts, depths, || plain_depths(context.team, graph)))
    }

    /// See [`Series::corrected`].
    pub fn corrected(
        &self,
        context: &Context,
        guessed: &[RoundSpec],
        has_pairs: bool,
        copy_tenths: u64,
    ) -> Option<Vec<RoundSpec>> {
        let correct = |facts: &ReadFacts| Series::corrected(context.options, facts, guessed, has_pairs, copy_tenths);
        with_facts(context, &self.spectra, correct)
    }
}

/// The options that the choice and its check depend on. Trimming is in the digest of the reads.
pub(crate) fn key_options(options: &Options) -> impl Serialize {
    let Options {
        ks,
        min_count,
        unitigs,
        haplotypes,
        genome_size,
        copy_depth_tenths,
        min_contig_len: _,
        gfa: _,
        trim: _,
        single,
        prefix: _,
    } = options;
    (ks, min_count, unitigs, haplotypes, genome_size, copy_depth_tenths, single)
}

fn with_facts<T>(
    Context { reads, options, .. }: &Context,
    spectra: &Spectra,
    judge: impl FnOnce(&ReadFacts) -> T,
) -> T {
    let (occurrences, sampled_spectrum) = (&|k| reads.summary.kmers(k), &|k| spectra.at(k).clone());
    let (pairs, mates) = (reads.ordinary_pairs(options), reads.ordinary().mates);
    judge(&ReadFacts { reads: reads.summary.reads, pairs, mates, occurrences, sampled_spectrum })
}

/// Gives this node's part of the sample.
fn sample(context: &Context, sampling: Sampling, memo: &SampleMemo) -> Result<(Spectra, Sketch)> {
    context.enter(0, SAMPLE);
    let (team, sampled) = (context.team, memo.sampled_by_team(context)?);
    let find = |finder: &mut Finder, number, batch: &Batch| {
        Ok(memo.add(number, finder.find(batch, sampling, team.pool())?, team.pool())?)
    };
    context.scan_reads(|number| !sampled.contains(number), Finder::default, find)?;
    let expected = context.reads.summary.kmers(CENTRE_LENGTH) / sampling.one_in();
    count_windows(team, &memo.windows(), expected)
}

/// One thread's tools for finding windows.
#[derive(Default)]
pub(crate) struct Finder(Vec<Range<u32>>, CentreCounts);

impl Finder {
    pub fn find(&mut self, batch: &Batch, sampling: Sampling, pool: &Arc<Pool>) -> io::Result<Windows> {
        let (Self(spans, kept), mut found) = (self, Windows::default());
        Window::find_all(batch.stretches(spans), sampling, |window| {
            if kept.is_needed(&window) { found.append(&window.to_bytes(), pool) } else { Ok(()) }
        })?;
        Ok(found)
    }
}

/// Counts the centres that this node owns, among about so many `expected` windows of all nodes. The whole team must call this.
pub(crate) fn count_windows(team: &Team, found: &Windows, expected: u64) -> Result<(Spectra, Sketch)> {
    let buckets = send_to_owners(team, found, 1 + expected / team.size() as u64 / WINDOWS_PER_BUCKET)?;
    let count = |bucket| {
        let mut windows = Vec::new();
        buckets.drain(bucket, |bytes| {
            windows.extend(Window::unpack_all(bytes));
            Result::<()>::Ok(())
        })?;
        Ok((Spectra::of(&mut windows), Sketch::of(&windows)))
    };
    Ok(team.map((0..buckets.count()).collect(), count)?.into_iter().fold(Default::default(), merge))
}

fn merge(a: (Spectra, Sketch), b: (Spectra, Sketch)) -> (Spectra, Sketch) {
    (a.0.merge(b.0), a.1.merge(b.1))
}

/// Sends this node's windows to the buckets of their owners.
///
/// Each node first names the centres of which it has more than its share of the limit. Those whose named windows pass
/// the limit are not sent at all. So no owner gets more than twice the limit for one centre, however many nodes there are.
fn send_to_owners(team: &Team, found: &Windows, buckets_per_node: u64) -> Result<Arc<Buckets>> {
    let mut counts = CentreCounts::default();
    found.try_for_each(|encoded| {
        *counts.0.entry(Window::from_bytes(encoded).centre()).or_default() += 1;
        Ok(())
    })?;
    counts.0.retain(|_, count| *count > MOST_CENTRE_OCCURRENCES / team.size());
    let named = team.all_reduce(counts, CentreCounts::merge)?;
    let (buckets, nodes) = (Arc::new(Buckets::new(buckets_per_node as usize, team.pool())), team.size() as u64);
    team.exchange_into(buckets.clone(), |post| {
        let send = |place: u64, message: &[u8]| post.send((place % nodes) as usize, place / nodes, message);
        let mut messages = vec![Vec::new(); (nodes * buckets_per_node) as usize];
        found.try_for_each(|encoded| {
            let window = Window::from_bytes(encoded);
            let place = thresh_dna::mix(window.centre().into()) % (nodes * buckets_per_node);
            let message = &mut messages[place as usize];
            if !named.is_too_frequent(window.centre()) {
                window.pack(message);
            }
            if message.len() < MESSAGE_BYTES { Ok(()) } else { send(place, message).map(|()| message.clear()) }
        })?;
        (0..).zip(messages).filter(|it| !it.1.is_empty()).try_for_each(|(place, message)| send(place, &message))
    })?;
    Ok(buckets)
}

/// The same sample as one process takes it by itself, to foresee what a job will need.
pub struct LocalSample {
    sampling: Sampling,
    taken: Mutex<(Summary, Vec<Window>, CentreCounts)>,
}

impl LocalSample {
    /// An empty sample of reads that will hold about so many bases.
    pub fn new(bases: u64) -> Self {
        Self { sampling: Sampling::new(bases), taken: Mutex::default() }
    }

    /// Samples more reads.
    pub fn add(&self, batch: &Batch) {
        let mut found = Vec::new();
        let Ok(()) = Window::find_all(batch.stretches(&mut Vec::new()), self.sampling, |window| {
            found.push(window);
            Ok::<_, Infallible>(())
        });
        let (more, (summary, windows, kept)) = (batch.summary(), &mut *self.taken.lock());
        summary.merge(&more);
        windows.extend(found.into_iter().filter(|window| kept.is_needed(window)));
    }

    /// Guesses the genome's size, its heterozygosity and the k of each round, if the reads cover it well enough.
    pub fn guess(self, options: &Options, are_pairs: bool) -> Option<(f64, f64, Vec<usize>)> {
        let (summary, mut windows, _) = self.taken.into_inner();
        let spectra = Spectra::of(&mut windows);
        let (occurrences, sampled_spectrum) = (&|k| summary.kmers(k), &|k| spectra.at(k).clone());
        let (reads, pairs) = (summary.reads, if are_pairs { summary.reads / 2 } else { 0 });
        let facts = ReadFacts { reads, pairs, mates: Default::default(), occurrences, sampled_spectrum };
        let (guess, series) = (Guess::of(&facts)?, Series::choose(options, &facts));
        let ks = series.with_pairs.unwrap_or(series.without_pairs).iter().map(|round| round.k).collect();
        Some((guess.size, guess.heterozygosity(&facts), ks))
    }
}

/// Counts the windows of each centre, to bound the traffic and the memory that a very frequent one takes.
#[derive(Default, Serialize, Deserialize)]
struct CentreCounts(HashMap<u32, usize, foldhash::fast::FixedState>);

impl CentreCounts {
    /// Counts a window. It is not needed if those before it already show that its centre is too frequent to be sampled.
    fn is_needed(&mut self, window: &Window) -> bool {
        let count = self.0.entry(window.centre()).or_default();
        let is_needed = *count <= MOST_CENTRE_OCCURRENCES;
        *count += usize::from(is_needed);
        is_needed
    }

    fn is_too_frequent(&self, centre: u32) -> bool {
        self.0.get(&centre).is_some_and(|&count| count > MOST_CENTRE_OCCURRENCES)
    }

    fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(centre, count)| *self.0.entry(centre).or_default() += count);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_satellite_is_sent_to_no_owner_and_a_centre_at_the_limit_is_sent_whole() {
        const NODES: usize = 8;
        let (satellite, at_the_limit) = (1, 2);
        let received = Team::run_in_memory(NODES, 1, |team| {
            let (mut found, mut counts) = (Windows::default(), CentreCounts::default());
            // No node has enough of the satellite to know that it is one, and the first has all of the other centre.
            let others = if team.rank() == 0 { MOST_CENTRE_OCCURRENCES } else { 0 };
            for (centre, copies) in [(satellite, MOST_CENTRE_OCCURRENCES / 2), (at_the_limit, others)] {
                let mut encoded = [0; Window::BYTES];
                encoded[32] = centre;
                for _ in 0..copies {
                    assert!(counts.is_needed(&Window::from_bytes(&encoded)));
                    found.append(&encoded, team.pool()).unwrap();
                }
            }
            let (buckets, mut windows) = (send_to_owners(team, &found, 1).unwrap(), 0);
            buckets.scan(0, |bytes| windows += Window::unpack_all(bytes).count()).unwrap();
            windows
        });
        assert_eq!(received.iter().sum::<usize>(), MOST_CENTRE_OCCURRENCES);
    }
}
