//! Bridges gaps in coverage by walking from dead ends over k-mers that are too rare to be in the graph.
//!
//! Only the k-mer table knows those k-mers. A walk is therefore sent to the partition of the table that owns its
//! junction, takes all the steps that it can there, and is sent on. All walks move at once, with one exchange for each
//! such hop, and a partition is opened once in each hop for all the walks that are in it. In a deep repeat, whose
//! junctions the table spreads over many partitions, every step is a hop. So there can be dozens of hops, but few walks
//! last that long, and the later exchanges are light.
//!
//! Walks only read the table, so they cannot conflict. Walks that find the same k-mer send it to the same bucket, which
//! keeps one copy.

use std::io;

use thresh_dna::{Kmer, mix};
use thresh_exchange::{Result, Team};
use thresh_rules::{JunctionCounts, RescueStep, Rules, sort_key};

use crate::piece::{self, Piece};
use crate::shuffle::{self, Bucket, BucketLayout, Inbox, Outbox, Record, Word};

/// What the search for bridges needs from the distributed k-mer table of a round.
pub trait KmerTable<const W: usize>: Sync {
    /// The number of the partition that owns a junction, which may be given on either strand. All nodes must agree.
    fn partition_of(&self, junction: Kmer<W>) -> u64;

    /// The rank of the node that holds a partition.
    fn holder_of(&self, partition: u64) -> usize;

    /// Opens one of this node's partitions, and calls `visit` with a function that returns the counts of the k-mers at
    /// any junction of that partition.
    fn open(&self, partition: u64, visit: impl FnOnce(&mut dyn FnMut(Kmer<W>) -> JunctionCounts)) -> io::Result<()>;

    /// Reserves memory for the k-mers of the bridges, or fails if there is not enough. It is called on every node once
    /// the walks are over, with the bytes of fragments that each node is about to receive. Where coverage is patchy,
    /// these can be larger than the graph that they are added to.
    fn reserve_memory(&self, fragment_bytes: u64) -> Result<()>;
}

/// Walks from each junction in `starts`. Returns the k-mers of the bridges that the walks find, each as a piece of its
/// own in canonical form, in the buckets of `layout`. A k-mer that several walks found is in its bucket several times.
pub(super) fn bridges<const W: usize>(
    team: &Team,
    rules: &Rules,
    table: &impl KmerTable<W>,
    starts: Vec<Vec<Kmer<W>>>,
    layout: BucketLayout,
) -> Result<Inbox> {
    let walker = Walker { rules, table, layout };
    let words = shuffle::total(team, starts.iter().map(Vec::len).sum::<usize>() * Walk::<W>::LEAST_WORDS)?;
    let (_, mut arrived) = shuffle::all_to_all(team, layout.with_volume(team, words), starts, |starts, outbox| {
        starts.into_iter().try_for_each(|start| {
            walker.send(&Walk { partition: table.partition_of(start), start, junction: start, steps: &[] }, outbox)
        })
    })?;

    let mut found = Vec::new();
    while let words @ 1.. = arrived.team_words(team)? {
        let buckets = arrived.buckets().into_iter().filter(|bucket| !bucket.is_empty()).collect();
        let (lists, next) = shuffle::all_to_all(team, layout.with_volume(team, words), buckets, |bucket, outbox| {
            walker.hop(&bucket, outbox)
        })?;
        found.extend(lists);
        arrived = next;
    }

    let steps: usize = found.iter().flat_map(|list| Walk::<W>::read_all(list)).map(|walk| walk.steps.len()).sum();
    let words = shuffle::total(team, steps * (1 + W))?;
    table.reserve_memory(words * size_of::<Word>() as u64 / team.size() as u64)?;
    let (_, kmers) = shuffle::all_to_all(team, layout.with_volume(team, words), found, |list, outbox| {
        let hash = |piece: &Piece| mix(piece.inward::<W>(0, rules.k).digest());
        let mut kmers = Vec::new();
        Walk::<W>::read_all(&list).try_for_each(|bridge| {
            kmers.clear();
            write_kmers(bridge.start, bridge.steps, rules.k, &mut kmers);
            Piece::read_all(&kmers).try_for_each(|piece| outbox.send_by_hash(hash(&piece), &piece))
        })
    })?;
    Ok(kmers)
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

impl<const W: usize> Walk<'_, W> {
    /// The length of the record of a walk that has taken no step.
    const LEAST_WORDS: usize = 2 + 2 * W;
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
        for walks in walks.chunk_by(|left, right| left.partition == right.partition) {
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

/// The k-mer that consists of a junction and one more base.
fn extended<const W: usize>(junction: Kmer<W>, base: u8, k: usize) -> Kmer<W> {
    junction.predecessor(0, k).successor(base, k)
}

/// Appends each k-mer of a walk as a unitig of its own, on its canonical strand.
fn write_kmers<const W: usize>(mut junction: Kmer<W>, steps: &[Word], k: usize, out: &mut Vec<Word>) {
    for step in u64::read_all(steps) {
        let kmer = extended(junction, step as u8 & 3, k);
        let written = std::cmp::min_by_key(kmer, kmer.reverse_complement(k), |&strand| sort_key(strand));
        piece::write(out, [false; 2], step >> 2, k, written.0.into_iter());
        junction = kmer.suffix();
    }
}
