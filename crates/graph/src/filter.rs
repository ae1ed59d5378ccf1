//! Decides which unitigs of a cleaned graph are fit to be written, and leaves out the others.
//!
//! These are two steps, so that a stage in between can work on the whole graph and still know which unitigs to distrust.

use std::sync::Arc;

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_rules::Rules;

use crate::checksum::KmerChecksum;
use crate::end_record::for_each_junction;
use crate::graph::{Unitig, UnitigGraph};
use crate::ids::UnitigEnd;
use crate::piece::Piece;
use crate::shuffle::{Inbox, Record};
use crate::sorted::{Chunk, SortedSequences};

/// The reasons not to write a unitig as a contig of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags {
    /// It fails [`Rules::is_long_enough`].
    pub is_short: bool,
    /// [`Rules::is_likely_error`] holds at one of its ends or at both.
    pub is_likely_error: bool,
}

impl Flags {
    /// Whether there is no reason to leave the unitig out.
    pub fn is_clear(self) -> bool {
        !self.is_short && !self.is_likely_error
    }
}

impl UnitigGraph {
    /// Returns the flags of this node's unitigs, indexed by [`local_index`](crate::IdRanges::local_index). This takes two
    /// exchanges.
    pub fn flags(&self, team: &Team, rules: &Rules) -> Result<Vec<Flags>> {
        assert_eq!(self.k(), rules.k, "the rules are those of this graph's round");
        let errors = with_width!(rules.k, W => send_likely_errors::<W>(team, self, rules))?;
        let by_bucket = errors.map(team, |bucket| {
            let by_length = |unitig: Unitig| Flags {
                is_short: !rules.is_long_enough(unitig.coverage(rules.k)),
                is_likely_error: false,
            };
            let mut flags: Vec<_> = self.bucket(bucket.index)?.iter().map(by_length).collect();
            let first = self.ids().of_local_bucket(bucket.index).start;
            bucket.records().for_each(|end: UnitigEnd| flags[(end.unitig() - first) as usize].is_likely_error = true);
            Ok(flags)
        })?;
        Ok(by_bucket.concat())
    }

    /// Returns the graph of the unitigs for which `keep` holds, and the checksum of the k-mers that this node left out.
    ///
    /// The unitigs that stay keep their order and their node, and get new ids without gaps. They are not compacted
    /// again, so a unitig still stops where it branched into one that has been left out.
    pub fn subgraph(self, team: &Team, keep: impl Fn(Unitig) -> bool + Sync) -> Result<(Self, KmerChecksum)> {
        let SortedSequences { k, ids, chunks } = Arc::unwrap_or_clone(self.unitigs);
        let filtered = team.map(chunks.into_iter().enumerate().collect(), |(bucket, chunk)| {
            let (records, mut kept, mut left_out) = (chunk.into_records()?, Vec::new(), Vec::new());
            for (id, piece) in ids.of_local_bucket(bucket).zip(Piece::read_all(&records)) {
                if keep(Unitig::new(id, piece)) { kept.push(piece) } else { left_out.push(piece) }
            }
            Ok((
                Chunk::of(kept.into_iter(), records.len()).store(team)?,
                with_width!(k, W => KmerChecksum::of::<W>(left_out, k)),
            ))
        })?;
        let (chunks, left_out): (_, Vec<_>) = filtered.into_iter().unzip();
        let unitigs = Arc::new(SortedSequences::number(team, k, ids.bucket_layout(), chunks)?);
        Ok((Self { unitigs }, left_out.into_iter().sum()))
    }

    /// Leaves out the unitigs that have a flag, as [`subgraph`](Self::subgraph) does.
    pub fn without_flagged(self, team: &Team, rules: &Rules) -> Result<(Self, KmerChecksum)> {
        let (flags, ids) = (self.flags(team, rules)?, self.ids().clone());
        self.subgraph(team, |unitig| flags[ids.local_index(unitig.id)].is_clear())
    }
}

/// Sends each end at which its unitig looks like an error to the bucket that holds the unitig.
fn send_likely_errors<const W: usize>(team: &Team, graph: &UnitigGraph, rules: &Rules) -> Result<Inbox> {
    for_each_junction::<W>(
        team,
        graph,
        |unitig| unitig.coverage(graph.k()),
        |ends, outbox| {
            ends.iter()
                .filter(|end| rules.is_likely_error(end.coverage, end.is_dead_end(ends), end.branches(ends)))
                .try_for_each(|end| outbox.send(end.reply_to, &end.end))
        },
    )
}
