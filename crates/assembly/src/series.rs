//! The stage that chooses the k and the solid threshold of each round, from the profile of the genome that a sample of
//! the k-mers gives.
//!
//! The sample is defined by [`Sampling`], and the choice by [`Series::choose`]. One pass over the reads finds the
//! occurrences of the sampled centres, and sends each to the node that owns its centre. Each node counts what it has
//! received, and the team adds up the spectra.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_pool::Buckets;
use thresh_reads::{Batch, Summary};
use thresh_rules::{CENTRE_LENGTH, GenomeProfile, MOST_CENTRE_OCCURRENCES, Options, ReadFacts, Sampling, Series};
use thresh_table::{Spectra, Window};

use crate::checkpoint::save_value;
use crate::context::Context;
use crate::progress::Phase;
use crate::sketch::Sketch;
use crate::stage::Stage;

const SAMPLE: Phase = Phase::named("sample");
/// A bucket of this many windows takes about a megabyte.
const WINDOWS_PER_BUCKET: u64 = 20_000;

/// What is kept of the sample for the report.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// The argument of [`Sampling::new`].
    pub centre_occurrences: u64,
    pub profile: Option<GenomeProfile>,
    pub sketch: Sketch,
}

/// Chooses the rounds, and gives the sample if they needed one. The whole team must call this.
pub(crate) fn choose(context: &Context) -> Result<(Series, Option<Sample>)> {
    let (options, summary) = (context.options, context.reads.summary);
    let choose = |(spectra, sketch): (Spectra, Sketch)| {
        let series = choose_from(options, summary, &spectra, &sketch);
        let sample = options.needs_sample().then(|| Sample {
            centre_occurrences: summary.kmers(CENTRE_LENGTH),
            profile: series.profile,
            sketch,
        });
        (series, sample)
    };
    if !options.needs_sample() {
        return Ok(choose(Default::default()));
    }
    Stage::first(context, ())
        .then("choose the rounds", (&options.ks, options.min_count, options.genome_size), |()| {
            sample(context).map(choose)
        })
        .checkpoint(save_value, |_, saved| Ok(Some(saved.summary())))
        .run()
}

fn choose_from(options: &Options, summary: &Summary, spectra: &Spectra, sketch: &Sketch) -> Series {
    let facts = ReadFacts {
        reads: summary.reads,
        pairs: summary.pairs,
        occurrences: &|k| summary.kmers(k),
        sampled_spectrum: &|k| spectra.at(k).clone(),
        variant_pairs: Some(&sketch.variant_pairs),
    };
    Series::choose(options, &facts)
}

fn sample(context: &Context) -> Result<(Spectra, Sketch)> {
    context.enter(0, SAMPLE);
    let (team, occurrences) = (context.team, context.reads.summary.kmers(CENTRE_LENGTH));
    let (sampling, nodes) = (Sampling::new(occurrences), team.size() as u64);
    let expected_windows = occurrences / u64::from(u32::MAX / sampling.greatest_hash);
    let buckets_per_node = 1 + expected_windows / nodes / WINDOWS_PER_BUCKET;

    let buckets = Arc::new(Buckets::new(buckets_per_node as usize, team.pool()));
    team.exchange_into(buckets.clone(), |post| {
        context.scan_reads(
            |_| true,
            || (Vec::new(), CentreCounts::default()),
            |(spans, sent), _, batch| {
                Window::find_all(batch.stretches(spans), sampling, |window| {
                    let place = thresh_dna::mix(window.centre().into()) % (nodes * buckets_per_node);
                    let send = || post.send((place % nodes) as usize, place / nodes, &window.to_bytes());
                    if sent.is_needed(&window) { send() } else { Ok(()) }
                })
            },
        )
    })?;

    let count = |bucket| {
        let (mut windows, mut kept) = (Vec::new(), CentreCounts::default());
        buckets.drain(bucket, |bytes| {
            windows.extend(bytes.as_chunks().0.iter().map(Window::from_bytes).filter(|window| kept.is_needed(window)));
            Result::<()>::Ok(())
        })?;
        Ok((Spectra::of(&mut windows), Sketch::of(&windows)))
    };
    let merge = |a: (Spectra, Sketch), b: (Spectra, Sketch)| (a.0.merge(b.0), a.1.merge(b.1));
    let own = team.map((0..buckets.count()).collect(), count)?.into_iter().fold(Default::default(), merge);
    team.all_reduce(own, merge)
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

    /// Profiles the genome, if the reads cover it well enough.
    pub fn profile(self) -> Option<GenomeProfile> {
        let (summary, mut windows, _) = self.taken.into_inner();
        let spectra = Spectra::of(&mut windows);
        choose_from(&Options::DEFAULT, &summary, &spectra, &Sketch::of(&windows)).profile
    }
}

/// Bounds the traffic and the memory that a very frequent centre takes.
#[derive(Default)]
struct CentreCounts(HashMap<u32, u32>);

impl CentreCounts {
    /// Counts a window. It is not needed if those before it already show that its centre is too frequent to be sampled.
    fn is_needed(&mut self, window: &Window) -> bool {
        let count = self.0.entry(window.centre()).or_default();
        let is_needed = *count as usize <= MOST_CENTRE_OCCURRENCES;
        *count += u32::from(is_needed);
        is_needed
    }
}
