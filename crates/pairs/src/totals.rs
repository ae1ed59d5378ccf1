//! The counts by which each stage shows that what went in has come out.

use std::ops::Add;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};

/// One quantity, as it went into a step and as it came out. Over all nodes, the two must be equal.
#[derive(Default)]
pub(crate) struct Conserved {
    before: AtomicU64,
    after: AtomicU64,
}

impl Conserved {
    /// Counts what goes in. A task should add its whole share at once.
    pub fn went_in(&self, amount: usize) {
        self.before.fetch_add(amount as u64, Relaxed);
    }

    /// Counts what has come out.
    pub fn came_out(&self, amount: usize) {
        self.after.fetch_add(amount as u64, Relaxed);
    }

    fn both(&self) -> [u64; 2] {
        [self.before.load(Relaxed), self.after.load(Relaxed)]
    }
}

/// What one node has counted, in all stages.
#[derive(Default)]
pub struct Totals {
    /// The k-mers that are sent to the index, and those that it has taken in.
    pub(crate) indexed_kmers: Conserved,
    /// The pairs in the reads, and those whose positions are known.
    pub(crate) pairs: Conserved,
    /// The same for the mate pairs.
    pub(crate) mate_pairs: Conserved,
    /// The batches that have been placed, and those that have been searched for recruits.
    pub(crate) recruiting_batches: Conserved,
    /// The reads that are sent to an end, and those that the ends have been given.
    pub(crate) recruited_reads: Conserved,
    /// The bases of those reads.
    pub(crate) recruited_bases: Conserved,
    /// The ends that are read from saved passes, and those that have reached their owners.
    pub(crate) restored_ends: Conserved,
    /// The connections that are sent to an end, and those that have been judged.
    pub(crate) connections: Conserved,
    /// The notices about anchors that are set aside, as they are sent and as they are taken in.
    pub(crate) notices: Conserved,
    /// The ends that are joined, and the joined ends that the spelling of a chain has passed through.
    pub(crate) joined_ends: Conserved,
    /// The pairs that are sent to an anchor because they may span a gap, and those that have been looked at there.
    pub(crate) spanning_pairs: Conserved,
    /// A checksum of the contigs, as they are sent to their scaffolds and as they are read back from those.
    pub(crate) scaffolded_contigs: Conserved,
}

/// A quantity of all nodes together, which must have been conserved.
#[derive(Clone, Copy, Debug)]
pub struct Total {
    /// What has been counted, as the subject of a sentence.
    pub what: &'static str,
    /// The amount that went in.
    pub expected: u64,
    /// The amount that came out.
    pub found: u64,
}

impl Totals {
    /// Adds up the counts of all nodes, and in the same step their `figures`.
    pub fn of_team(&self, team: &Team, figures: Figures) -> Result<(Vec<Total>, Figures)> {
        self.of_team_after(team, figures, || Ok(()))
    }

    /// The same, by a ride on the first reduction of some `work` that counts nothing.
    pub(crate) fn of_team_after(
        &self,
        team: &Team,
        figures: Figures,
        work: impl FnOnce() -> Result<()>,
    ) -> Result<(Vec<Total>, Figures)> {
        let named = [
            ("the k-mers in the index of the anchors", &self.indexed_kmers),
            ("the pairs that were placed", &self.pairs),
            ("the mate pairs that were placed", &self.mate_pairs),
            ("the batches that were searched for recruits", &self.recruiting_batches),
            ("the reads that reached the ends of the anchors", &self.recruited_reads),
            ("the bases of the reads that reached those ends", &self.recruited_bases),
            ("the extensions that were restored", &self.restored_ends),
            ("the connections that were judged", &self.connections),
            ("the notices about anchors that were set aside", &self.notices),
            ("the joined ends in the contigs", &self.joined_ends),
            ("the pairs that may span a gap", &self.spanning_pairs),
            ("the contigs in the scaffolds", &self.scaffolded_contigs),
        ];
        let own: Vec<u64> = named.iter().flat_map(|(_, counts)| counts.both()).collect();
        let add = |one: (Vec<u64>, Figures), other: (Vec<u64>, Figures)| {
            (one.0.iter().zip(other.0).map(|(a, b)| a + b).collect(), one.1 + other.1)
        };
        let later = team.reduce_later((own, figures), add);
        let (sums, figures) = work().and_then(|()| later.get(team))?;
        let totals = named.iter().zip(sums.as_chunks().0);
        Ok((totals.map(|(&(what, _), &[expected, found])| Total { what, expected, found }).collect(), figures))
    }
}

/// What became of the unitigs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// The unitigs whose ends were extended.
    pub anchors: u64,
    /// The anchors that were set aside as repeats.
    pub repeats: u64,
    /// The anchors of the chains that are the other allele.
    pub alleles: u64,
    /// The ends that were joined. There are two for each join.
    pub joined_ends: u64,
    /// The checksum of the unitigs in the graph.
    pub in_graph: u64,
    /// The checksum of the unitigs that were read back from the contigs or left out. It must equal `in_graph`.
    pub accounted_for: u64,
}

impl Add for Figures {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            anchors: self.anchors + other.anchors,
            repeats: self.repeats + other.repeats,
            alleles: self.alleles + other.alleles,
            joined_ends: self.joined_ends + other.joined_ends,
            in_graph: self.in_graph.wrapping_add(other.in_graph),
            accounted_for: self.accounted_for.wrapping_add(other.accounted_for),
        }
    }
}
