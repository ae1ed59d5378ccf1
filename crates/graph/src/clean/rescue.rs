//! Bridges gaps in coverage by walking from dead ends over k-mers that are too rare to be in the graph.
//!
//! Only the k-mer table knows those k-mers. A walk is therefore sent to the partition of the table that owns its
//! junction, takes all the steps that it can there, and is sent on. All walks move at once, with one exchange for each
//! such hop, and a partition is opened once in each hop for all the walks that are in it. In a deep repeat, whose
//! junctions the table spreads over many partitions, every step is a hop. So there can be dozens of hops, but few walks
//! last that long, and the later exchanges are light.
//!
//! Walks only read the table, so they cannot conflict. Several may find the same k-mer, of which
//! [`bridges`](super::bridges) keeps one copy.

use thresh_dna::{Kmer, mix};
use thresh_exchange::{Result, Team};
use thresh_rules::{JunctionCounts, RescueStep, Rules};

use super::bridges::{self, extended};
use super::kmer_table::KmerTable;
use crate::shuffle::{self, Bucket, BucketLayout, Inbox, Outbox, Record, RecordBuckets, Word};

/// How many partitions ahead of the walks the table is asked to prefetch.
const PREFETCHED_PARTITIONS: usize = 4;

/// The dead ends that one node holds.
pub(super) struct Starts<F> {
    /// Gives the dead ends in one bucket.
    pub dead_ends: F,
    /// The layout of a shuffle of all ends of the graph. The walks from the dead ones are about as many words at most.
    pub layout: BucketLayout,
}

/// Walks from each dead end. Returns the bridges that the walks find, in the buckets of `layout` and in the form that
/// [`bridges::compact`] takes.
pub(super) fn find_bridges<const W: usize>(
    team: &Team,
    rules: &Rules,
    table: &impl KmerTable<W>,
    starts: Starts<impl Fn(usize) -> Result<Vec<Kmer<W>>> + Sync>,
    layout: BucketLayout,
) -> Result<Inbox> {
    let walker = Walker { rules, table, layout };
    let first_layout = layout.with_exchange_of(starts.layout);
    let (_, mut arrived) =
        shuffle::all_to_all(team, first_layout, (0..starts.layout.buckets_per_node).collect(), |bucket, outbox| {
            (starts.dead_ends)(bucket)?.into_iter().try_for_each(|start| {
                walker.send(&Walk { partition: table.partition_of(start), start, junction: start, steps: &[] }, outbox)
            })
        })?;

    let found = RecordBuckets::new(layout.buckets_per_node, team.pool());
    while let words @ 1.. = arrived.team_words() {
        let hop = |index, outbox: &mut Outbox| Ok(found.append(index, &walker.hop(&arrived.take(index)?, outbox)?)?);
        (_, arrived) = shuffle::all_to_all(team, layout.with_volume(team, words), arrived.non_empty(), hop)?;
    }

    // A bridge takes a few times as many words at most when it is cut into runs.
    let layout = layout.with_volume(team, 2 * shuffle::total(team, found.words())?);
    let (_, runs) = shuffle::all_to_all(team, layout, found.non_empty(), |index, outbox| {
        let send = |bridge: Walk<W>| bridges::send(bridge.start, bridge.steps, rules.k, table, outbox);
        found.take(index)?.records().try_for_each(send)
    })?;
    Ok(runs)
}

/// A walk that is being sent to a partition.
#[derive(Clone, Copy)]
struct Walk<'a, const W: usize> {
    /// The partition that owns `junction`.
    partition: u64,
    /// The dead end at which the walk began.
    start: Kmer<W>,
    /// The junction that the walk has reached.
    junction: Kmer<W>,
    /// One word for each k-mer that the walk has taken: four times the k-mer's count, plus its last base.
    steps: &'a [Word],
}

impl<'a, const W: usize> Record<'a> for Walk<'a, W> {
    fn write(&self, out: &mut Vec<Word>) {
        (self.partition, self.start, self.junction, self.steps).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (partition, start, junction, steps) = Record::take(words);
        Self { partition, start, junction, steps }
    }
}

struct Walker<'a, T, const W: usize> {
    rules: &'a Rules,
    table: &'a T,
    layout: BucketLayout,
}

/// The results of one hop in one bucket.
#[derive(Default)]
struct HopOutput {
    /// The records of the walks that have become bridges.
    bridges: Vec<Word>,
    /// The records of the walks that continue in other partitions.
    onward: Vec<Word>,
    /// A buffer for the steps of the walk that is being advanced.
    steps: Vec<Word>,
}

impl<T: KmerTable<W>, const W: usize> Walker<'_, T, W> {
    /// Sends a walk to the node that holds its partition. All walks for one partition go to the same bucket.
    fn send(&self, walk: &Walk<W>, outbox: &mut Outbox) -> Result<()> {
        let bucket = mix(walk.partition) as usize % self.layout.buckets_per_node;
        outbox.send(self.layout.bucket_id(self.table.holder_of(walk.partition), bucket), walk)
    }

    /// Advances the walks that have arrived in one bucket, and returns those that have become bridges.
    fn hop(&self, bucket: &Bucket, outbox: &mut Outbox) -> Result<Vec<Word>> {
        let mut walks: Vec<Walk<W>> = bucket.records().collect();
        walks.sort_unstable_by_key(|walk| walk.partition);
        let mut output = HopOutput::default();
        let by_partition = walks.chunk_by(|left, right| left.partition == right.partition);
        let mut later = by_partition.clone().skip(PREFETCHED_PARTITIONS);
        for walks in by_partition {
            later.next().inspect(|later| self.table.prefetch(later[0].partition));
            self.table.open(walks[0].partition, |counts_at| {
                walks.iter().for_each(|&walk| self.advance(walk, counts_at, &mut output))
            })?;
            Walk::read_all(&output.onward).try_for_each(|walk| self.send(&walk, outbox))?;
            output.onward.clear();
        }
        Ok(output.bridges)
    }

    /// Takes a walk as far as it can go within its partition.
    fn advance(&self, mut walk: Walk<W>, counts_at: &mut dyn FnMut(Kmer<W>) -> JunctionCounts, output: &mut HopOutput) {
        let (k, partition, steps) = (self.rules.k, walk.partition, &mut output.steps);
        steps.clear();
        steps.extend_from_slice(walk.steps);
        while walk.partition == partition {
            match self.rules.rescue_step(&counts_at(walk.junction), steps.len()) {
                RescueStep::Take { base, count } => {
                    (count << 2 | u64::from(base)).write(steps);
                    walk.junction = extended(walk.junction, base, k).suffix();
                    walk.partition = self.table.partition_of(walk.junction);
                }
                RescueStep::Bridge => return Walk { steps, ..walk }.write(&mut output.bridges),
                RescueStep::Stop => return,
            }
        }
        Walk { steps, ..walk }.write(&mut output.onward);
    }
}
