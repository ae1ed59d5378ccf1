//! Finds sources that share reads by their saved batches, where [their first records](crate::duplicates) have not shown it.
//!
//! The store has a [`Sketch`] of each batch. Its samples go to the owners of their digests, and one reduction adds up [the signs](signs)
//! that those find. That settles a large job without reading a batch. A small job, and one of which the sketches leave a doubt, is
//! *looked at closely*: each source gives some [`probes`], and all batches are sketched once more, densely and with those.
//! `journal/knowing-a-source-by-its-reads.md` has the reasons.

mod couples;
mod probes;
mod signs;

use std::collections::BTreeMap;
use std::sync::Arc;

use thresh_exchange::{Interrupted, Post, Result};
use thresh_pool::Buckets;
use thresh_reads::{Batch, Sampling, Sketch};

use self::couples::Couples;
use self::probes::{FirstRows, PROBES, Probes};
use self::signs::{Sample, Signs, Verdict};
use super::Ingest;
use super::reconcile::Reconciled;
use crate::duplicates::{LEAVE_ONE_OUT, OTHER_MATES, complaint_of_shared_reads};
use crate::protocol::job_state::Outcome;
use crate::source::Source;
use crate::store::Replica;

/// A close look samples about so many reads of a job. It is taken if the store's sketches have under a quarter of that.
const DENSE_READS: u64 = 1 << 15;
/// A bucket of so many samples takes half a megabyte.
const SAMPLES_PER_BUCKET: u64 = 1 << 15;
const MOST_BUCKETS: u64 = 256;

/// A batch that this member answers for, after the index of its source.
type Own<'a> = (usize, &'a Replica);

/// What a close look samples.
struct CloseLook {
    sampling: Sampling,
    probes: Probes,
    first_rows: FirstRows,
}

impl Ingest<'_> {
    /// The whole team must call this, once all sources are complete.
    pub(super) fn refuse_shared_reads(
        &self,
        sources: &[Source],
        replicas: &[Replica],
        reconciled: &Reconciled,
    ) -> Result<()> {
        let (couples, reads) = (Couples(sources), reconciled.totals.summary.reads);
        if self.config.spec.allows_overlaps || !couples.has_any() {
            return Ok(());
        }
        let indices = BTreeMap::from_iter(sources.iter().enumerate().map(|(index, it)| (it.id, index)));
        let own = replicas.iter().filter(|it| reconciled.held_first.binary_search(&it.version.id).is_ok());
        let own = Vec::from_iter(own.map(|it| (indices[&it.version.id.source], it)));

        let is_small = reads / Sampling::ONE_IN < DENSE_READS / 4 && sources.len() > 1;
        let mut verdict = match is_small || couples.are_any_apart() {
            true => Verdict::Doubt,
            false => self.search(couples, &own, reconciled, None)?,
        };
        if verdict == Verdict::Doubt {
            let probes = Probes::of_team(self, &own, couples.are_any_apart())?;
            let (sampling, first_rows) = (Sampling::dense(DENSE_READS, reads, probes.digests()), probes.first_rows());
            verdict = self.search(couples, &own, reconciled, Some(&CloseLook { sampling, probes, first_rows }))?;
        }
        Err(self.reporter.fail(match verdict {
            Verdict::Sound | Verdict::Doubt => return Ok(()),
            Verdict::EqualMates(source) => {
                let mates = format!("the first and second mates of {}", sources[source]);
                self.updates.outcome_of_bad_input(complaint_of_shared_reads(mates, OTHER_MATES))
            }
            Verdict::Shared(couple @ [first, second]) => {
                let both = format!("{} and {}", sources[first], sources[second]);
                if couples.is_of_one_host(couple) {
                    self.updates.outcome_of_bad_input(complaint_of_shared_reads(both, LEAVE_ONE_OUT))
                } else {
                    let remedy = "give those on one host only, and remove the state folder on every host";
                    Outcome::Refused(complaint_of_shared_reads(both, remedy))
                }
            }
        }))
    }

    fn search(&self, couples: Couples, own: &[Own], all: &Reconciled, close: Option<&CloseLook>) -> Result<Verdict> {
        let (team, sources, totals) = (&*self.member.team, couples.0.len() as u64, &all.totals.summary);
        // Each source may have every probe of every other.
        let further = close.map_or(0, |_| DENSE_READS + totals.reads.min(PROBES as u64 * sources * sources));
        let expected = 3 * totals.reads.max(totals.bases / 128) / Sampling::ONE_IN + further;
        let per_node = (1 + expected / team.size() as u64 / SAMPLES_PER_BUCKET).min(MOST_BUCKETS);
        let buckets = Arc::new(Buckets::new(per_node as usize, team.pool()));

        let send = |post: &Post, signs: &mut Signs, (source, replica): Own| {
            let is_probe = |digest| match close {
                Some(close) => close.probes.contains(source, digest),
                // A source is a part of another only if its first batch is.
                None => replica.version.id.ordinal == 0,
            };
            let sketch = match (close, &replica.sketch) {
                (None, Some(sketch)) => sketch.clone(),
                (None, None) => Arc::new(Sketch::of(&self.read_back(replica)?, &Sampling::default())),
                (Some(close), _) => {
                    let batch = self.read_back(replica)?;
                    if !close.first_rows.is_empty() {
                        let begun = close.first_rows.begun_in(&batch).into_iter().map(|other| [source, other]);
                        begun.filter(|&it| couples.are_apart(it)).for_each(|it| signs.note_shared(it));
                    }
                    Arc::new(Sketch::of(&batch, &close.sampling))
                }
            };
            signs.add_batch(source, replica.summary.reads, sketch.sums);
            Sample::all_of(&sketch, source, is_probe).try_for_each(|sample| {
                let place = sample.place(team.size() as u64 * per_node);
                post.send((place / per_node) as usize, place % per_node, bytemuck::bytes_of(&sample))
            })
        };
        let (mut found, _) =
            team.exchange_summing(team.volume(expected * 2 * size_of::<Sample>() as u64), buckets.clone(), |post| {
                team.for_each(own.len(), Signs::default, |signs, index| send(post, signs, own[index]))
            })?;
        found.extend(team.for_each(buckets.count(), Signs::default, |signs, bucket| {
            let mut samples = Vec::new();
            buckets.drain(bucket, |bytes| {
                samples.extend(bytes.chunks_exact(size_of::<Sample>()).map(bytemuck::pod_read_unaligned::<Sample>));
                Result::<()>::Ok(())
            })?;
            signs.add_samples(samples, couples);
            Ok(())
        })?);
        let signs = found.into_iter().fold(Signs::default(), Signs::merge);
        team.reduce_and_finish(signs, Signs::merge, |signs| signs.judge(couples, close.is_some()))
    }

    fn read_back(&self, replica: &Replica) -> Result<Batch> {
        self.whole_reader().note_progress();
        self.store.get_version(replica.version).map_err(|it| Interrupted::Local(it.to_string()))
    }
}
