//! The stage that chooses the k and the solid threshold of each round, from the profile of the genome that a sample of
//! the k-mers gives.
//!
//! The sample is defined by [`Sampling`], and the choice by [`Series::of_reads`]. One pass over the reads finds the
//! occurrences of the sampled centres. Each is sent to the node that owns its centre, unless the centre is plainly too
//! frequent to be sampled. Each node counts what it has received, and the team adds up the spectra.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_dna::Stretches;
use thresh_exchange::{Result, Team};
use thresh_pool::Buckets;
use thresh_reads::{Batch, Summary};
use thresh_rules::{
    CENTRE_LENGTH, DeepReads, GenomeProfile, MarkCounts, Options, ReadFacts, Sampled, Sampler, Sampling, Series,
};
use thresh_table::{Spectra, Window};

use crate::checkpoint::save_value;
use crate::context::Context;
use crate::progress::Phase;
use crate::sketch::Sketch;
use crate::stage::Stage;

const SAMPLE: Phase = Phase::named("sample");
/// A bucket of this many windows takes about a megabyte.
const WINDOWS_PER_BUCKET: u64 = 20_000;
/// A thread collects so many bytes of windows before it adds them to those of its node.
const APPENDED_BYTES: usize = 4 << 10;

/// What is kept of the sample for the report.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sample {
    pub sampling: Sampling,
    pub profile: Option<GenomeProfile>,
    pub sketch: Sketch,
}

/// Chooses the rounds, and gives the sample if they needed one. The whole team must call this.
pub(crate) fn choose(context: &Context) -> Result<(Series, Option<Sample>)> {
    let (options, summary) = (context.options, context.reads.summary);
    if !options.needs_sample() {
        let series = TeamSampler(context).with_facts(&Default::default(), |facts| Series::choose(options, facts));
        return Ok((series, None));
    }
    let choose = |()| {
        let Sampled { series, sample: (_, sketch), sampling, least_count } =
            Series::of_reads(options, summary.kmers(CENTRE_LENGTH), &TeamSampler(context))?;
        let sample = Sample { sampling, profile: series.profile, sketch: sketch.at_least(least_count) };
        Ok((series, Some(sample)))
    };
    Stage::first(context, ())
        .then("choose the rounds", key_options(options), choose)
        .checkpoint(save_value, |_, saved| Ok(Some(saved.summary())))
        .run()
}

/// The options that the choice depends on. Trimming and pairing are in the digest of the reads.
fn key_options(options: &Options) -> impl Serialize {
    let Options {
        ks,
        min_count,
        unitigs,
        haplotypes,
        genome_size,
        min_contig_len: _,
        gfa: _,
        trim: _,
        single: _,
        prefix: _,
    } = options;
    (ks, min_count, unitigs, haplotypes, genome_size)
}

fn with_facts<T>(
    summary: &Summary,
    pairs: u64,
    (spectra, sketch): &(Spectra, Sketch),
    judge: impl FnOnce(&ReadFacts) -> T,
) -> T {
    judge(&ReadFacts {
        reads: summary.reads,
        pairs,
        occurrences: &|k| summary.kmers(k),
        sampled_spectrum: &|k| spectra.at(k).clone(),
        variant_pairs: Some(&sketch.variant_pairs),
    })
}

/// Samples the reads of the whole team.
struct TeamSampler<'a>(&'a Context<'a>);

impl Sampler for TeamSampler<'_> {
    type Sample = (Spectra, Sketch);
    type Error = thresh_exchange::Interrupted;

    fn sample(&self, sampling: Sampling, without: Option<&DeepReads>) -> Result<Self::Sample> {
        sample(self.0, sampling, without)
    }

    fn count_marks(&self, counts: MarkCounts) -> Result<MarkCounts> {
        self.0.enter(0, SAMPLE);
        self.0.scan_reads(
            |_| true,
            Vec::new,
            |spans, _, batch| {
                counts.add(batch.stretches(spans));
                Ok(())
            },
        )?;
        self.0.team.all_reduce(counts, MarkCounts::merge)
    }

    fn with_facts<T>(&self, sample: &Self::Sample, judge: impl FnOnce(&ReadFacts) -> T) -> T {
        with_facts(self.0.reads.summary, self.0.reads.ordinary_pairs(), sample, judge)
    }
}

fn sample(context: &Context, sampling: Sampling, without: Option<&DeepReads>) -> Result<(Spectra, Sketch)> {
    context.enter(0, SAMPLE);
    let (team, nodes) = (context.team, context.team.size() as u64);
    let expected_windows = context.reads.summary.kmers(CENTRE_LENGTH) / sampling.one_in();
    let buckets_per_node = 1 + expected_windows / nodes / WINDOWS_PER_BUCKET;

    let found = Buckets::new(1, team.pool());
    let append = |windows: &mut Vec<u8>| found.append(0, windows).inspect(|()| windows.clear());
    let counts = context.scan_reads(
        |_| true,
        || (Vec::new(), Vec::new(), CentreCounts::default()),
        |(spans, windows, kept), _, batch| {
            let all = batch.stretches(spans);
            let others = without.map(|deep| deep.others(all));
            // The threads would spend most of their time on the bucket's lock if they appended each window by itself.
            Window::find_all(Stretches { spans: others.as_deref().unwrap_or(all.spans), ..all }, sampling, |window| {
                if kept.is_needed(&window, sampling) {
                    windows.extend_from_slice(&window.to_bytes());
                }
                if windows.len() < APPENDED_BYTES { Ok(()) } else { append(windows) }
            })?;
            Ok(append(windows)?)
        },
    )?;
    let counts = counts.into_iter().map(|(.., counts)| counts).fold(CentreCounts::default(), CentreCounts::merge);
    let buckets = send_to_owners(team, &found, counts, sampling, buckets_per_node)?;

    let count = |bucket| {
        let mut windows = Vec::new();
        buckets.drain(bucket, |bytes| {
            windows.extend(bytes.as_chunks().0.iter().map(Window::from_bytes));
            Result::<()>::Ok(())
        })?;
        Ok((Spectra::of(&mut windows, sampling), Sketch::of(&windows, sampling)))
    };
    let merge = |a: (Spectra, Sketch), b: (Spectra, Sketch)| (a.0.merge(b.0), a.1.merge(b.1));
    let own = team.map((0..buckets.count()).collect(), count)?.into_iter().fold(Default::default(), merge);
    team.all_reduce(own, merge)
}

/// Sends the windows in `found`, whose centres have these `counts`, to the buckets of their owners.
///
/// Each node first names the centres of which it has more than its share of the limit. Those whose named windows pass
/// the limit are not sent at all. So no owner gets more than twice the limit for one centre, however many nodes there are.
fn send_to_owners(
    team: &Team,
    found: &Buckets,
    mut counts: CentreCounts,
    sampling: Sampling,
    buckets_per_node: u64,
) -> Result<Arc<Buckets>> {
    counts.0.retain(|_, count| *count > sampling.most_occurrences / team.size());
    let named = team.all_reduce(counts, CentreCounts::merge)?;
    let (buckets, nodes) = (Arc::new(Buckets::new(buckets_per_node as usize, team.pool())), team.size() as u64);
    team.exchange_into(buckets.clone(), |post| {
        found.drain(0, |bytes| {
            bytes.as_chunks().0.iter().try_for_each(|encoded| {
                let centre = Window::from_bytes(encoded).centre();
                let place = thresh_dna::mix(centre.into()) % (nodes * buckets_per_node);
                if named.is_too_frequent(centre, sampling) {
                    return Ok(());
                }
                post.send((place % nodes) as usize, place / nodes, encoded)
            })
        })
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
        windows.extend(found.into_iter().filter(|window| kept.is_needed(window, self.sampling)));
    }

    /// Profiles the genome, if the reads cover it well enough.
    pub fn profile(self) -> Option<GenomeProfile> {
        let (summary, mut windows, _) = self.taken.into_inner();
        let sample = (Spectra::of(&mut windows, self.sampling), Sketch::of(&windows, self.sampling));
        with_facts(&summary, summary.pairs, &sample, |facts| GenomeProfile::of(facts, None))
    }
}

/// Counts the windows of each centre, to bound the traffic and the memory that a very frequent one takes.
#[derive(Default, Serialize, Deserialize)]
struct CentreCounts(BTreeMap<u32, usize>);

impl CentreCounts {
    /// Counts a window. It is not needed if those before it already show that its centre is too frequent to be sampled.
    fn is_needed(&mut self, window: &Window, sampling: Sampling) -> bool {
        let count = self.0.entry(window.centre()).or_default();
        let is_needed = *count <= sampling.most_occurrences;
        *count += usize::from(is_needed);
        is_needed
    }

    fn is_too_frequent(&self, centre: u32, sampling: Sampling) -> bool {
        self.0.get(&centre).is_some_and(|&count| count > sampling.most_occurrences)
    }

    fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(centre, count)| *self.0.entry(centre).or_default() += count);
        self
    }
}

#[cfg(test)]
mod tests {
    use thresh_rules::MOST_CENTRE_OCCURRENCES;

    use super::*;

    #[test]
    fn a_satellite_is_sent_to_no_owner_and_a_centre_at_the_limit_is_sent_whole() {
        const NODES: usize = 8;
        let (satellite, at_the_limit) = (1, 2);
        let received = Team::run_in_memory(NODES, 1, |team| {
            let (found, mut counts) = (Buckets::new(1, team.pool()), CentreCounts::default());
            // No node has enough of the satellite to know that it is one, and the first has all of the other centre.
            let others = if team.rank() == 0 { MOST_CENTRE_OCCURRENCES } else { 0 };
            for (centre, copies) in [(satellite, MOST_CENTRE_OCCURRENCES / 2), (at_the_limit, others)] {
                let mut encoded = [0; Window::BYTES];
                encoded[32] = centre;
                for _ in 0..copies {
                    assert!(counts.is_needed(&Window::from_bytes(&encoded), Sampling::new(0)));
                    found.append(0, &encoded).unwrap();
                }
            }
            send_to_owners(team, &found, counts, Sampling::new(0), 1).unwrap().bytes(0) / Window::BYTES
        });
        assert_eq!(received.iter().sum::<usize>(), MOST_CENTRE_OCCURRENCES);
    }
}
