//! Brings the reads to their homes, counts their seeds, and lists the places of the seeds that the groups choose.
//!
//! A bucket of seeds is never in memory as a whole, and only a bounded list of each key's places leaves it. So a hot seed costs its
//! owner time in proportion to its count, and no memory.

use foldhash::{HashMap, HashSet};
use thresh_dna::Spectrum;
use thresh_exchange::{Result, Team};
use thresh_rules::hifi::Round;
use thresh_rules::hifi::seeds::{GREATEST_COUNT, Place, seeds};
use thresh_shuffle::{BucketId, BucketLayout, Inbox, Outbox, Record, RecordList, all_to_all, together};

use crate::Watcher;
use crate::lists::Lists;
use crate::reads::{Dealer, Reads, ReadsSummary};
use crate::records::{Of, Stored, halves, join, write_all};

/// A seed's key, and one of its places.
type Occurrence = (u64, Of<Place>);

/// The reads at their homes, with the counts of their seeds for one round.
pub struct Index {
    /// The counts of the seeds of all nodes.
    pub spectrum: Spectrum,
    pub(crate) round: Round,
    pub(crate) summary: ReadsSummary,
    pub(crate) homes: Dealer,
    /// The [`Stored`] reads of each of this node's homes.
    pub(crate) reads: Vec<RecordList>,
    /// For each of those, a word for each seed that occurs more than once: its read, its place in that, and its count.
    pub(crate) counts: Inbox,
    pub(crate) places: Places,
}

/// The places of the seeds that one node owns, and that occur more than once.
pub(crate) struct Places {
    /// The buckets to which keys are sent by their hashes.
    pub layout: BucketLayout,
    /// The [`Occurrence`]s in each.
    buckets: Vec<Vec<RecordList>>,
}

impl Index {
    /// Counts the seeds of a round.
    pub fn new(team: &Team, Reads { lists, summary }: Reads, round: Round, watcher: &dyn Watcher) -> Result<Self> {
        let (homes, layout) = (Dealer::of_homes(team, summary), BucketLayout::for_words(team, 2 * summary.words));
        let ([reads, occurrences], [sent]) =
            together(team, [homes.layout(team, summary.words), layout], |[to_homes, to_owners]| {
                let sent = to_owners.map(lists, |list, outbox| {
                    let (records, mut sent) = (list.read()?, 0);
                    to_homes.with_outbox(|outbox| {
                        Stored::read_all(&records).try_for_each(|it| outbox.send(homes.of(it.id()), &it))
                    })?;
                    for read in Stored::read_all(&records) {
                        for seed in seeds(&Vec::from_iter(read.tokens()), round.seed_len) {
                            outbox.send_by_hash(seed.key, &(seed.key, Of(Place { read: read.id(), at: seed.at })))?;
                            sent += 1;
                        }
                    }
                    Ok(sent)
                })?;
                Ok([sent.into_iter().sum()])
            })?;
        let reads = reads.into_lists(team)?;
        let (counted, counts) = all_to_all(team, homes.layout(team, sent), occurrences.indices(), |bucket, outbox| {
            count(team, &occurrences, bucket, &homes, outbox)
        })?;
        let (buckets, totals): (_, Vec<_>) = counted.into_iter().unzip();
        let merge = |mut all: (Spectrum, u64), more: (Spectrum, u64)| {
            all.0.merge(&more.0);
            (all.0, all.1 + more.1)
        };
        let (spectrum, counted) = team.all_reduce(totals.into_iter().fold(Default::default(), merge), merge)?;
        watcher.verify("the counts of the seeds", counted, sent)?;
        Ok(Self { spectrum, round, summary, homes, reads, counts, places: Places { layout, buckets } })
    }
}

/// Counts the seeds of a bucket, and tells their reads. Gives the occurrences of those that recur, the spectrum, and the sum of the counts.
fn count(
    team: &Team,
    inbox: &Inbox,
    bucket: usize,
    homes: &Dealer,
    outbox: &mut Outbox,
) -> Result<(Vec<RecordList>, (Spectrum, u64))> {
    let (mut counts, mut all, mut recurring) = (HashMap::<u64, u64>::default(), Lists::default(), Lists::default());
    counts.reserve((inbox.buckets().words_in(bucket) / 4).min(1 << 13));
    inbox.buckets().drain(bucket, |records| {
        Occurrence::read_all(records).for_each(|(key, _)| *counts.entry(key).or_default() += 1);
        all.push(team, |out| out.extend_from_slice(records))
    })?;
    let capped = |count: u64| count.min(GREATEST_COUNT.into()) as u32;
    for list in Lists::finish(team, [all])? {
        for occurrence @ (key, Of(Place { read, at })) in Occurrence::read_all(&list.read()?) {
            let count = capped(counts[&key]);
            if count > 1 {
                outbox.send(homes.of(read), &join(read, at << 16 | count))?;
                recurring.push(team, |out| occurrence.write(out))?;
            }
        }
    }
    let (mut spectrum, mut sorted) = (Spectrum::default(), Vec::from_iter(counts.values().map(|&count| capped(count))));
    sorted.sort_unstable();
    sorted.chunk_by(|a, b| a == b).for_each(|same| spectrum.add(same[0].into(), same.len() as u64));
    Ok((Lists::finish(team, [recurring])?, (spectrum, counts.values().sum())))
}

impl Places {
    /// Asks for so many places of a seed, for a bucket of groups.
    pub fn ask(outbox: &mut Outbox, key: u64, listed: usize, group: BucketId) -> Result<()> {
        outbox.send_by_hash(key, &[key, join(listed as u32, group)])
    }

    /// Sends each bucket of groups each list that it has asked for, once and after its key.
    pub fn answer(self, team: &Team, questions: Inbox, to_groups: BucketLayout) -> Result<Inbox> {
        let tasks = self.buckets.into_iter().enumerate().collect();
        let (_, lists) = all_to_all(team, to_groups, tasks, |(bucket, occurrences), outbox| {
            let (mut askers, mut wanted) = (HashSet::default(), HashMap::<u64, (usize, Vec<Place>)>::default());
            questions.buckets().drain(bucket, |records| {
                for [key, rest] in <[u64; 2]>::read_all(records) {
                    let (listed, group) = halves(rest);
                    askers.insert((key, group));
                    wanted.entry(key).or_insert_with(|| (listed as usize, Vec::with_capacity(listed as usize)));
                }
                Ok(())
            })?;
            let keep_least = |(listed, places): &mut (usize, Vec<Place>)| {
                places.sort_unstable();
                places.truncate(*listed);
            };
            for list in occurrences {
                for (key, Of(place)) in Occurrence::read_all(&list.read()?) {
                    let Some(list) = wanted.get_mut(&key) else { continue };
                    list.1.push(place);
                    if list.1.len() > 4 * list.0 {
                        keep_least(list);
                    }
                }
            }
            wanted.values_mut().for_each(keep_least);
            // The order of the records is of no account, but the simulator's runs repeat only if it is fixed.
            let mut askers = Vec::from_iter(askers);
            askers.sort_unstable();
            askers.into_iter().try_for_each(|(key, group)| {
                outbox.send_written(group, |out| {
                    key.write(out);
                    write_all(&wanted[&key].1, out);
                })
            })
        })?;
        Ok(lists)
    }
}
