//! Turns the bridges that walks have found into paths in which each rescued k-mer lies exactly once.
//!
//! A gap is usually crossed from both sides, and bridges may also share only some of their k-mers. So they are treated
//! as the k-mer table treats reads. Each is cut into runs of junctions of one partition, and all runs of a partition
//! meet in one bucket. There the distinct k-mers are compacted. A k-mer between two partitions is seen in both, and is
//! kept by the one that owns it. The paths are then added to the graph like any unitig, and glued to their neighbours.
//!
//! Compacting the rescued k-mers by themselves is right, because no junction within a bridge has a k-mer of the graph,
//! and at each end of a bridge all rescued k-mers lie on one side.

use thresh_dna::Solid;
use thresh_exchange::{Result, Team};
use thresh_shuffle::{Bucket, Outbox, Record, Word};

use super::kmer_table::KmerTable;
use super::leg::{Kind, Leg, extended};
use crate::compact::Compactor;
use crate::fragments::Fragments;
use crate::piece::{self, Piece};

/// Sends the runs of a walk that has become a bridge.
pub(super) fn send<const W: usize>(
    bridge: &Leg<W>,
    k: usize,
    table: &dyn KmerTable<W>,
    outbox: &mut Outbox,
) -> Result<()> {
    let (mut junction, mut first, mut from, mut first_is_foreign) = (bridge.first, bridge.first, 0, false);
    let mut partition = table.partition_of(first);
    for (at, step) in bridge.steps.iter().enumerate() {
        let next = extended(junction, step.base(), k).suffix();
        if step.changes_partition() {
            let (kind, steps) = (Kind::Run { foreign: [first_is_foreign, true] }, bridge.steps[from..=at].to_vec());
            Leg { kind, partition, first, steps }.send(table, outbox)?;
            (partition, first, from, first_is_foreign) = (table.partition_of(next), junction, at, true);
        }
        junction = next;
    }
    let (kind, steps) = (Kind::Run { foreign: [first_is_foreign, false] }, bridge.steps[from..].to_vec());
    Leg { kind, partition, first, steps }.send(table, outbox)
}

/// Returns the records of the paths that the runs in one bucket make.
pub(super) fn compact<const W: usize>(team: &Team, bucket: &Bucket, k: usize) -> Result<Vec<Word>> {
    let mut runs: Vec<Leg<W>> = bucket.records().collect();
    runs.sort_unstable_by_key(|run| run.partition);
    let (mut compactor, mut fragments, mut kmers) = (Compactor::new(k), Fragments::new(team.pool()), Vec::new());
    for runs in runs.chunk_by(|left, right| left.partition == right.partition) {
        kmers.clear();
        runs.iter().for_each(|run| spell(run, k, &mut kmers));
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

/// Appends the k-mers of a run in canonical form. Each is owned by the partition of the junction that it then begins with.
fn spell<const W: usize>(run: &Leg<W>, k: usize, out: &mut Vec<Solid<W>>) {
    let Kind::Run { foreign: ends } = run.kind else { unreachable!("only runs are kept") };
    let mut junction = run.first;
    for (at, step) in run.steps.iter().enumerate() {
        let forward = extended(junction, step.base(), k);
        let (kmer, mut foreign) = (forward.canonical(k), [ends[0] && at == 0, ends[1] && at + 1 == run.steps.len()]);
        if kmer != forward {
            foreign.reverse();
        }
        out.push(Solid {
            kmer,
            count: step.count(),
            strand_excess: step.count() as u32,
            foreign,
            owned: !foreign[0],
            carried: false,
        });
        junction = forward.suffix();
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
        piece::write_linear::<W>(out, part.sequence(), piece.counts, k);
    }
}
