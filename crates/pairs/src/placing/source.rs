//! The sequences that an index is of, from which its entries can be sent any number of times.

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, IdRanges, Unitig, UnitigGraph};
use thresh_rules::pairs::mate_pairs::SeedRules;
use thresh_rules::pairs::{PairRules, Position};
use thresh_shuffle::RecordBuckets;

use super::entries::{Entries, Routes};
use super::fingerprints::Question;
use super::kmers::ChosenKmers;
use super::table::Table;
use crate::packed::Streams;
use crate::totals::Totals;

/// The anchors of a graph, or contigs.
#[derive(Clone, Copy)]
pub(super) struct Source<'a> {
    sequences: Sequences<'a>,
    /// [`ChosenKmers::take`] for the length of their k-mers.
    take: fn(&mut ChosenKmers, &mut Vec<Question>),
    pub totals: &'a Totals,
}

#[derive(Clone, Copy)]
enum Sequences<'a> {
    Anchors(&'a UnitigGraph, &'a PairRules),
    Contigs(&'a Contigs, SeedRules),
}

impl<'a> Source<'a> {
    /// For an index of the k-mers of the anchors.
    pub fn anchors<const W: usize>(graph: &'a UnitigGraph, rules: &'a PairRules, totals: &'a Totals) -> Self {
        Self { sequences: Sequences::Anchors(graph, rules), take: ChosenKmers::take::<W>, totals }
    }

    /// For an index of the seeds that occur once in the contigs.
    pub fn contigs<const W: usize>(contigs: &'a Contigs, seeds: SeedRules, totals: &'a Totals) -> Self {
        Self { sequences: Sequences::Contigs(contigs, seeds), take: ChosenKmers::take::<W>, totals }
    }

    pub fn ids(&self) -> &'a IdRanges {
        match self.sequences {
            Sequences::Anchors(graph, _) => graph.ids(),
            Sequences::Contigs(contigs, _) => contigs.names(),
        }
    }

    /// This node's buckets of sequences, as a list of tasks.
    pub fn buckets(&self) -> Vec<usize> {
        (0..self.ids().local_buckets()).collect()
    }

    /// About the number of entries in this node's sequences.
    pub fn own_entries(&self, team: &Team) -> Result<u64> {
        let entries = match self.sequences {
            Sequences::Anchors(graph, rules) => team.map(graph.buckets(), |bucket| {
                let indexed = |anchor: Unitig| Position::indexed(anchor.coverage(rules.k).kmers);
                Ok(graph.bucket(bucket)?.iter().filter(|it| rules.is_anchor(it.corrected(rules))).map(indexed).sum())
            })?,
            Sequences::Contigs(contigs, _) => team.map((0..contigs.chunks()).collect(), |chunk| {
                let mut bases = 0;
                contigs.for_each(chunk, |_, contig| bases += contig.sequence.len() as u64).map(|()| bases / 3)
            })?,
        };
        Ok(entries.into_iter().sum())
    }

    /// Sends the entries of one bucket.
    pub fn send(&self, bucket: usize, routes: Routes, streams: &mut Streams) -> Result<()> {
        let mut entries;
        match self.sequences {
            Sequences::Anchors(graph, rules) => {
                entries = Entries::new(rules.k, self.take, routes, streams);
                for anchor in graph.bucket(bucket)?.iter() {
                    let coverage = anchor.corrected(rules);
                    if rules.is_anchor(coverage) {
                        let depth = rules.depth(coverage);
                        let position = |at: usize| Position::new(anchor.id, depth, at as u64, coverage.kmers);
                        entries
                            .add(anchor.sequence, |at| position(at).map(|it| it.with_alleles(coverage.has_alleles)))?;
                    }
                }
            }
            Sequences::Contigs(contigs, seeds) => {
                entries = Entries::new(seeds.len, self.take, routes, streams);
                contigs.try_for_each(bucket, |name, contig| {
                    let position = seeds.positions(name, contig.sequence.len(), contig.total_count, contig.visits());
                    contig
                        .sequence
                        .for_each_window(seeds.len, |start, window| entries.add(window, |at| position(start + at)))
                })?;
            }
        }
        entries.finish().map(|sent| self.totals.indexed_kmers.went_in(sent))
    }

    /// Empties a bucket of entries into a table.
    pub fn table(&self, entries: &RecordBuckets, bucket: usize) -> Result<Table> {
        match self.sequences {
            Sequences::Anchors(..) => Table::of(entries, bucket, self.position_bits()),
            Sequences::Contigs(..) => Table::of_unique(entries, bucket, self.position_bits()),
        }
    }

    pub fn position_bits(&self) -> u32 {
        Position::bits(self.ids().total())
    }
}
