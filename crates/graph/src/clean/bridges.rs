//! Turns the bridges that walks have found into paths in which each rescued k-mer lies exactly once.
//!
//! A gap is usually crossed from both sides, and bridges may also share only some of their k-mers. So they are treated
//! as the k-mer table treats reads. Each is cut into runs of junctions of one partition, and all runs of a partition
//! meet in one bucket. There the distinct k-mers are compacted. A k-mer between two partitions is seen in both, and is
//! kept by the one that owns it. The paths are then added to the graph like any unitig, and glued to their neighbours.
//!
//! Compacting the rescued k-mers by themselves is right, because no junction within a bridge has a k-mer of the graph,
//! and at each end of a bridge all rescued k-mers lie on one side.

use thresh_dna::{Kmer, Solid, mix};
use thresh_exchange::{Result, Team};

use super::kmer_table::KmerTable;
use crate::compact::Compactor;
use crate::fragments::Fragments;
use crate::piece::{self, Piece};
use crate::shuffle::{Bucket, Outbox, Record, Word};

/// The k-mers of a bridge that touch a run of junctions of one partition.
struct Run<'a, const W: usize> {
    partition: u64,
    /// The junction at which the first k-mer begins.
    first: Kmer<W>,
    /// Whether the first and the last junction belong to another partition.
    foreign: [bool; 2],
    /// One word for each k-mer: four times its count, plus its last base.
    steps: &'a [Word],
}

impl<'a, const W: usize> Record<'a> for Run<'a, W> {
    fn write(&self, out: &mut Vec<Word>) {
        let small = (self.steps.len() as u64) << 2 | u64::from(self.foreign[1]) << 1 | u64::from(self.foreign[0]);
        ([self.partition, small], self.first).write(out);
        out.extend_from_slice(self.steps);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let ([partition, small], first): ([u64; 2], _) = Record::take(words);
        let steps = crate::record::take_words(words, small as usize >> 2);
        Self { partition, first, foreign: [small & 1 != 0, small & 2 != 0], steps }
    }
}

/// The k-mer that consists of a junction and one more base.
pub(super) fn extended<const W: usize>(junction: Kmer<W>, base: u8, k: usize) -> Kmer<W> {
    junction.predecessor(0, k).successor(base, k)
}

/// Sends the runs of the bridge that takes these steps from a dead end.
pub(super) fn send<const W: usize>(
    start: Kmer<W>,
    steps: &[Word],
    k: usize,
    table: &impl KmerTable<W>,
    outbox: &mut Outbox,
) -> Result<()> {
    let (mut junction, mut from) = (start, 0);
    let mut run = Run { partition: table.partition_of(start), first: start, foreign: [false; 2], steps };
    for (at, step) in u64::read_all(steps).enumerate() {
        let next = extended(junction, step as u8 & 3, k).suffix();
        let partition = table.partition_of(next);
        if partition != run.partition {
            let ended = Run { foreign: [run.foreign[0], true], steps: &steps[from..=at], ..run };
            outbox.send_by_hash(mix(run.partition), &ended)?;
            (run, from) = (Run { partition, first: junction, foreign: [true, false], steps: &steps[at..] }, at);
        }
        junction = next;
    }
    outbox.send_by_hash(mix(run.partition), &run)
}

/// Returns the records of the paths that the runs in one bucket make.
pub(super) fn compact<const W: usize>(team: &Team, bucket: &Bucket, k: usize) -> Result<Vec<Word>> {
    let mut runs: Vec<Run<W>> = bucket.records().collect();
    runs.sort_unstable_by_key(|run| run.partition);
    let (mut compactor, mut fragments, mut kmers) = (Compactor::new(k), Fragments::new(team.pool()), Vec::new());
    for runs in runs.chunk_by(|left, right| left.partition == right.partition) {
        kmers.clear();
        runs.iter().for_each(|run| run.spell(k, &mut kmers));
        kmers.sort_unstable_by_key(|solid| solid.kmer);
        kmers.dedup_by_key(|solid| solid.kmer);
        compactor.compact(&kmers, &mut fragments)?;
    }
    let (fragments, mut paths) = (fragments.finish()?, Vec::new());
    for source in fragments.whole.sources().chain(fragments.open.sources()) {
        source.for_each_slice(|records| {
            Piece::read_all(records).for_each(|piece| write_owned_part::<W>(&piece, k, &mut paths));
            Ok(())
        })?;
    }
    Ok(paths)
}

impl<const W: usize> Run<'_, W> {
    /// Appends the k-mers in canonical form. Each is owned by the partition of the junction that it then begins with.
    fn spell(&self, k: usize, out: &mut Vec<Solid<W>>) {
        let mut junction = self.first;
        for (at, step) in u64::read_all(self.steps).enumerate() {
            let forward = extended(junction, step as u8 & 3, k);
            let (kmer, mut foreign) =
                (forward.canonical(k), [self.foreign[0] && at == 0, self.foreign[1] && at + 1 == self.steps.len()]);
            if kmer != forward {
                foreign.reverse();
            }
            out.push(Solid { kmer, count: step >> 2, foreign, owned: !foreign[0], carried: false });
            junction = forward.suffix();
        }
    }
}

/// Appends a piece without the k-mers at its open ends that another partition owns, unless nothing is left.
fn write_owned_part<const W: usize>(piece: &Piece, k: usize, out: &mut Vec<Word>) {
    let [front, back] = [0, 1].map(|end| {
        let kmer = piece.inward::<W>(end, k);
        usize::from(piece.open[end] && kmer == kmer.canonical(k))
    });
    let part = piece.sequence.part(front..piece.sequence.len() - back);
    if part.sequence().len() >= k {
        piece::write_linear::<W>(out, part.sequence(), piece.total_count, k);
    }
}
