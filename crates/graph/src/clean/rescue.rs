//! Walks from dead ends over the k-mers below the threshold, which only the table knows.
//!
//! A walk travels to the partition that owns its junction, takes all the steps that it can there, and travels on. All
//! walks move at once, with one exchange for each hop, and a partition is opened once a hop for all that are in it.
//! Among split junctions every step is a hop, so there are dozens, but few walks last long and their hops are light.
//! Walks only read, so they cannot conflict. Those that find the same k-mer send it to the same bucket.

use std::io;

use thresh_dna::{Kmer, mix};
use thresh_exchange::{Result, Team};
use thresh_rules::{JunctionCounts, RescueStep, Rules};

use crate::piece::{self, Piece};
use crate::sequence::Word;
use crate::shuffle::{self, BucketLayout, Inbox, Outbox};

/// The table of a round, as rescue sees it.
pub trait KmerTable<const W: usize>: Sync {
    /// The partition that owns a junction, given on either strand. Numbers are the same on every node.
    fn partition_of(&self, junction: Kmer<W>) -> u64;

    /// The rank of the node that holds a partition.
    fn holder_of(&self, partition: u64) -> usize;

    /// Calls `visit` with a way to look around the junctions of one of this node's partitions.
    fn open(&self, partition: u64, visit: impl FnOnce(&mut dyn FnMut(Kmer<W>) -> JunctionCounts)) -> io::Result<()>;

    /// Called on every node when the walks are over, with a node's share of the k-mers that they found, as bytes of
    /// fragments. In patchy coverage those can outweigh the graph that they join. It may stop the round.
    fn reserve_memory(&self, fragment_bytes: u64) -> Result<()>;
}

/// Walks from each junction of `starts`. Gives the k-mers of the bridges, as pieces in canonical form, by bucket.
pub(super) fn bridges<const W: usize>(
    team: &Team,
    rules: &Rules,
    counts: &impl KmerTable<W>,
    starts: Vec<Vec<Kmer<W>>>,
    layout: BucketLayout,
) -> Result<Inbox> {
    let walker = Walker { rules, counts, layout };
    let words = shuffle::total(team, starts.iter().map(Vec::len).sum::<usize>() * Walk::<W>::LEAST_WORDS)?;
    let (_, mut arrived) = shuffle::shuffle(team, layout.with_volume(team, words), starts, |starts, outbox| {
        let mut record = Vec::new();
        starts.into_iter().try_for_each(|start| {
            record.clear();
            Walk { partition: counts.partition_of(start), start, junction: start, steps: &[] }.write(&[], &mut record);
            walker.send(&record, outbox)
        })
    })?;
    let mut found = Vec::new();
    while let words @ 1.. = arrived.team_words(team)? {
        let buckets = arrived.buckets().into_iter().filter(|runs| !runs.is_empty()).collect();
        let (lists, next) =
            shuffle::shuffle(team, layout.with_volume(team, words), buckets, |runs, outbox| walker.hop(&runs, outbox))?;
        found.extend(lists);
        arrived = next;
    }
    let steps: usize = found.iter().flat_map(|list| Walk::<W>::take_all(list)).map(|walk| walk.steps.len()).sum();
    let words = shuffle::total(team, steps * (1 + W))?;
    counts.reserve_memory(words * size_of::<Word>() as u64 / team.size() as u64)?;
    let (_, kmers) = shuffle::shuffle(team, layout.with_volume(team, words), found, |list, outbox| {
        let hash = |piece: &Piece| piece.inward::<W>(0, rules.k).digest();
        let mut kmers = Vec::new();
        Walk::<W>::take_all(&list).try_for_each(|bridge| {
            kmers.clear();
            write_kmers(bridge.start, bridge.steps, rules.k, &mut kmers);
            Piece::read_all(&kmers).try_for_each(|piece| outbox.push_by_hash(mix(hash(&piece)), piece.record))
        })
    })?;
    Ok(kmers)
}

/// A walk on its way to a partition.
#[derive(Clone, Copy)]
struct Walk<'a, const W: usize> {
    partition: u64,
    start: Kmer<W>,
    /// Where it has come to.
    junction: Kmer<W>,
    /// For each k-mer taken, four times its count plus its last base.
    steps: &'a [Word],
}

impl<'a, const W: usize> Walk<'a, W> {
    /// The length of its record before the first step.
    const LEAST_WORDS: usize = 2 + 2 * W;

    /// Appends its record, with some further steps.
    fn write(&self, further: &[Word], out: &mut Vec<Word>) {
        let header = [self.partition, (self.steps.len() + further.len()) as u64];
        out.extend(header.into_iter().chain(self.start.0).chain(self.junction.0).map(u64::to_le_bytes));
        out.extend(self.steps.iter().chain(further));
    }

    fn take_all(mut words: &'a [Word]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::take(&mut words))
    }

    /// Takes the next record off `words`.
    fn take(words: &mut &'a [Word]) -> Option<Self> {
        let mut next = || words.split_off_first().map(|&word| u64::from_le_bytes(word));
        let (partition, steps) = (next()?, next()? as usize);
        let mut next_kmer = || Kmer(std::array::from_fn(|_| next().expect("records are whole")));
        let (start, junction) = (next_kmer(), next_kmer());
        Some(Self { partition, start, junction, steps: words.split_off(..steps)? })
    }
}

struct Walker<'a, C, const W: usize> {
    rules: &'a Rules,
    counts: &'a C,
    layout: BucketLayout,
}

/// What the walks of one hop leave behind.
#[derive(Default)]
struct Trails {
    /// The walks that became bridges.
    found: Vec<Word>,
    /// The walks that go on in other partitions.
    onward: Vec<Word>,
    /// The steps of the present walk in this hop.
    steps: Vec<Word>,
}

impl<C: KmerTable<W>, const W: usize> Walker<'_, C, W> {
    /// Sends walks to their partitions. All that are bound for one partition come to one bucket.
    fn send(&self, mut records: &[Word], outbox: &mut Outbox) -> Result<()> {
        let mut rest = records;
        while let Some(Walk::<W> { partition, .. }) = Walk::take(&mut rest) {
            let bucket = mix(partition) as usize % self.layout.buckets_per_node;
            outbox.push(
                self.layout.bucket_id(self.counts.holder_of(partition), bucket),
                &records[..records.len() - rest.len()],
            )?;
            records = rest;
        }
        Ok(())
    }

    /// Advances the walks that came to one bucket. Gives those that became bridges.
    fn hop(&self, runs: &[&[Word]], outbox: &mut Outbox) -> Result<Vec<Word>> {
        let mut walks: Vec<_> = runs.iter().flat_map(|run| Walk::<W>::take_all(run)).collect();
        walks.sort_unstable_by_key(|walk| walk.partition);
        let mut trails = Trails::default();
        for walks in walks.chunk_by(|left, right| left.partition == right.partition) {
            self.counts.open(walks[0].partition, |around| {
                walks.iter().for_each(|&walk| self.advance(walk, around, &mut trails))
            })?;
            self.send(&trails.onward, outbox)?;
            trails.onward.clear();
        }
        Ok(trails.found)
    }

    /// Takes a walk as far as it goes within its partition.
    fn advance(&self, mut walk: Walk<W>, around: &mut dyn FnMut(Kmer<W>) -> JunctionCounts, trails: &mut Trails) {
        let (k, partition) = (self.rules.k, walk.partition);
        trails.steps.clear();
        while walk.partition == partition {
            match self.rules.step(&around(walk.junction), walk.steps.len() + trails.steps.len()) {
                RescueStep::Take { base, count } => {
                    trails.steps.push((count << 2 | u64::from(base)).to_le_bytes());
                    walk.junction = extended(walk.junction, base, k).suffix();
                    walk.partition = self.counts.partition_of(walk.junction);
                }
                RescueStep::Bridge => return walk.write(&trails.steps, &mut trails.found),
                RescueStep::Stop => return,
            }
        }
        walk.write(&trails.steps, &mut trails.onward);
    }
}

/// The k-mer that leaves a junction by a base.
fn extended<const W: usize>(junction: Kmer<W>, base: u8, k: usize) -> Kmer<W> {
    junction.predecessor(0, k).successor(base, k)
}

/// Appends each k-mer of a walk as a whole piece, on the strand that a unitig of that k-mer alone is written on.
fn write_kmers<const W: usize>(mut junction: Kmer<W>, steps: &[Word], k: usize, out: &mut Vec<Word>) {
    for step in steps.iter().map(|&step| u64::from_le_bytes(step)) {
        let kmer = extended(junction, step as u8 & 3, k);
        let written = std::cmp::min_by_key(kmer, kmer.reverse_complement(k), |&strand| thresh_rules::sort_key(strand));
        piece::write(out, [false; 2], step >> 2, k, written.0.into_iter());
        junction = kmer.suffix();
    }
}
