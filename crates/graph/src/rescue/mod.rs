//! Bridges gaps in coverage by walking from dead ends over k-mers that are too rare to be in the graph.
//!
//! Only the k-mer table knows those k-mers. A walk is therefore sent to the partition of the table that owns its
//! junction, takes all the steps that it can there, and is sent on. All walks move at once, with one exchange for each
//! such hop, and a partition is opened once in each hop for all the walks that are in it. In a deep repeat, whose
//! junctions the table spreads over many partitions, every step is a hop. So there can be dozens of hops, but few walks
//! last that long, and those go on without barriers.
//!
//! A partition has all solid k-mers at its junctions, so its fragments show its dead ends, and the walks need not wait
//! for the unitigs. They travel in the exchanges that glue the fragments.
//!
//! Walks only read the table, so they cannot conflict. Several may find the same k-mer, of which
//! [`bridges`] keeps one copy.

mod bridges;
mod kmer_table;
mod leg;

use thresh_dna::Kmer;
use thresh_exchange::{Result, Team};
use thresh_rules::{RescueStep, Rules};
use thresh_shuffle::{Bucket, Outbox, Record, RecordBuckets, Source, sorted_by_hash};

pub use self::kmer_table::{KmerTable, Lookup};
use self::leg::{Kind, Leg, Step, extended};
use crate::checksum::KmerChecksum;
use crate::glue::Companion;
use crate::junction::JunctionSide;
use crate::piece::Piece;

/// How many partitions ahead of the walks the table is asked to prefetch.
const PREFETCHED_PARTITIONS: usize = 4;

/// One node's part in the walks.
pub(crate) struct Walks<'a, const W: usize> {
    rules: &'a Rules,
    table: &'a dyn KmerTable<W>,
    /// This node's fragments, in groups that each have all those of some partitions.
    groups: Vec<[Source<'a>; 2]>,
    /// The runs of bridges that have arrived so far in each bucket.
    runs: RecordBuckets,
}

impl<'a, const W: usize> Walks<'a, W> {
    pub fn new(
        team: &Team,
        rules: &'a Rules,
        table: &'a dyn KmerTable<W>,
        groups: Vec<[Source<'a>; 2]>,
        buckets: usize,
    ) -> Self {
        Self { rules, table, groups, runs: RecordBuckets::new(buckets, team.pool()) }
    }

    /// Appends the paths of rescued k-mers to any of the buckets of `out`, once all walks have ended. Gives their checksum.
    pub fn add_bridges(self, team: &Team, out: &RecordBuckets) -> Result<KmerChecksum> {
        let added = team.map(self.runs.non_empty(), |bucket| {
            let paths = bridges::compact::<W>(team, &self.runs.take(bucket)?, self.rules.k)?;
            out.append(bucket % out.count(), &paths)?;
            Ok(KmerChecksum::of::<W>(Piece::read_all(&paths), self.rules.k))
        })?;
        Ok(added.into_iter().sum())
    }

    /// Advances walks that are in this node's partitions, and sends on those that go on or have become bridges.
    fn hop(&self, mut walks: Vec<Leg<W>>, outbox: &mut Outbox) -> Result<()> {
        walks.sort_unstable_by_key(|walk| walk.partition);
        let in_same_partition = |left: &Leg<W>, right: &Leg<W>| left.partition == right.partition;
        let mut later = Vec::from_iter(walks.chunk_by(in_same_partition).map(|walks| walks[0].partition)).into_iter();
        later.by_ref().take(PREFETCHED_PARTITIONS).for_each(|partition| self.table.prefetch(partition));
        let mut outcomes = Vec::new();
        for walks in walks.chunk_by_mut(in_same_partition) {
            later.next().inspect(|&partition| self.table.prefetch(partition));
            self.table.open(walks[0].partition, &mut |counts_at| {
                outcomes.extend(walks.iter_mut().map(|walk| self.walk_within(walk, counts_at)))
            })?;
            for (walk, outcome) in walks.iter_mut().zip(outcomes.drain(..)) {
                match outcome {
                    RescueStep::Take { .. } => walk.send(self.table, outbox)?,
                    RescueStep::Bridge => bridges::send(walk, self.rules.k, self.table, outbox)?,
                    RescueStep::Stop => (),
                }
                walk.steps = Vec::new();
            }
        }
        Ok(())
    }

    /// Takes a walk as far as it can go within its partition. Gives the last thing that it did there.
    fn walk_within(&self, walk: &mut Leg<W>, counts_at: &mut Lookup<W>) -> RescueStep {
        let after = |junction, base| extended(junction, base, self.rules.k).suffix();
        let mut junction = walk.steps.iter().fold(walk.first, |junction, step| after(junction, step.base()));
        let mut counts = counts_at(junction).expect("the walk was sent to its junction's partition");
        loop {
            let outcome = self.rules.rescue_step(&counts, walk.steps.len());
            let RescueStep::Take { base, count } = outcome else { return outcome };
            junction = after(junction, base);
            let found = counts_at(junction);
            walk.steps.push(Step::new(base, found.is_err(), count));
            match found {
                Ok(next) => counts = next,
                Err(partition) => {
                    walk.partition = partition;
                    return outcome;
                }
            }
        }
    }
}

impl<const W: usize> Companion for Walks<'_, W> {
    fn buckets(&self) -> usize {
        self.runs.count()
    }

    fn begin(&self, group: usize, outbox: &mut Outbox) -> Result<()> {
        let start =
            |first| Leg { kind: Kind::Walk, partition: self.table.partition_of(first), first, steps: Vec::new() };
        self.hop(dead_ends(self.groups[group], self.rules.k)?.into_iter().map(start).collect(), outbox)
    }

    fn advance(&self, arrived: &Bucket, outbox: &mut Outbox) -> Result<()> {
        let (mut walks, mut runs) = (Vec::new(), Vec::new());
        for leg in arrived.records::<Leg<W>>() {
            if leg.kind == Kind::Walk { walks.push(leg) } else { leg.write(&mut runs) }
        }
        self.runs.append(arrived.index, &runs)?;
        self.hop(walks, outbox)
    }
}

/// The junctions of some partitions that have fragments on one side only, each on the strand that points away from them.
fn dead_ends<const W: usize>(fragments: [Source; 2], k: usize) -> Result<Vec<Kmer<W>>> {
    let mut ends = Vec::new();
    for source in fragments {
        source.for_each_slice(|records| {
            for piece in Piece::read_all(records) {
                let closed = (0..2).filter(|&end| !piece.open[end]);
                let sides = closed.map(|end| JunctionSide::<W>::at_end(piece.sequence, end, k));
                ends.extend(sides.map(|side| (side.fingerprint(), side)));
            }
            Ok(())
        })?;
    }
    let mut dead_ends = Vec::new();
    for alike in sorted_by_hash(ends, |end| end.0).chunk_by(|a, b| a.0 == b.0) {
        for (at, (_, end)) in alike.iter().enumerate() {
            let is_faced = alike.iter().any(|(_, other)| other.junction == end.junction && end.faces(other));
            if !is_faced && alike[..at].iter().all(|(_, earlier)| earlier != end) {
                dead_ends.push(if end.enters { end.junction } else { end.junction.reverse_complement(k - 1) });
            }
        }
    }
    Ok(dead_ends)
}
