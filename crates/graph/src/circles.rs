//! Finds the unitigs that are [circular molecules](thresh_rules::circles). Long loops are rare, so every node is told of all.

use std::collections::{BTreeSet, HashMap};

use thresh_dna::with_width;
use thresh_exchange::{Later, Result, Team};
use thresh_rules::Coverage;
use thresh_rules::circles::{SHORTEST_CIRCLE, leads_out};
use thresh_shuffle::Record;

use crate::graph::{Unitig, UnitigGraph, is_loop};
use crate::ids::UnitigId;
use crate::junction::JunctionSide;
use crate::piece::Piece;
use crate::sequence::Sequence;

/// A unitig that ends where it begins: that junction, its id and its coverage.
type Loop = (Vec<u64>, UnitigId, Coverage);

/// The first half of a search for circles. Each half needs a reduction, on which it can [ride](Team::reduce_later).
pub struct Loops<'a>(&'a UnitigGraph, Later<Vec<Loop>>);

/// The second half: the loops of all nodes, and those that have an exit.
pub struct Circles(BTreeSet<UnitigId>, Option<Later<Vec<UnitigId>>>);

impl UnitigGraph {
    /// The circles among the unitigs of all nodes.
    pub fn circles(&self, team: &Team) -> Result<BTreeSet<UnitigId>> {
        self.loops(team)?.circles(team)?.get(team)
    }

    /// Begins the search for them.
    pub fn loops(&self, team: &Team) -> Result<Loops<'_>> {
        let k = self.k();
        let own = team.map(self.buckets(), |bucket| {
            let unitigs = self.bucket(bucket)?;
            let loops = unitigs.iter().filter(|it| it.sequence.len() >= SHORTEST_CIRCLE && is_loop(it.sequence, k));
            let junction = |bases| with_width!(k, W => JunctionSide::<W>::at_end(bases, 0, k).junction.0.to_vec());
            Ok(Vec::from_iter(loops.map(|it| (junction(it.sequence), it.id, it.coverage(k)))))
        })?;
        Ok(Loops(self, team.reduce_later(own.concat(), |own, other| [own, other].concat())))
    }
}

impl Loops<'_> {
    /// Looks for their exits.
    pub fn circles(self, team: &Team) -> Result<Circles> {
        let (graph, loops) = (self.0, self.1.get(team)?);
        let own = (!loops.is_empty()).then(|| with_width!(graph.k(), W => with_exits::<W>(team, graph, &loops)));
        let with_exits = own.transpose()?.map(|own| team.reduce_later(own, |own, other| [own, other].concat()));
        Ok(Circles(loops.iter().map(|it| it.1).collect(), with_exits))
    }
}

impl Circles {
    /// Their ids.
    pub fn get(self, team: &Team) -> Result<BTreeSet<UnitigId>> {
        let with_exits = self.1.map(|it| it.get(team)).transpose()?;
        Ok(&self.0 - &with_exits.into_iter().flatten().collect())
    }
}

/// The loops that a unitig of this node leads out of.
fn with_exits<const W: usize>(team: &Team, graph: &UnitigGraph, loops: &[Loop]) -> Result<Vec<UnitigId>> {
    let k = graph.k();
    let junction = |bases: Sequence, end| JunctionSide::<W>::at_end(bases, end, k).junction.0;
    let mut by_junction = HashMap::<&[u64], Vec<_>, foldhash::fast::FixedState>::default();
    loops.iter().for_each(|(junction, id, coverage)| by_junction.entry(junction).or_default().push((*id, *coverage)));
    let left_by = |bases: Sequence, coverage| {
        let met = [0, 1].map(|end| by_junction.get(&junction(bases, end)[..])).into_iter().flatten().flatten();
        met.filter(move |it| leads_out(coverage, it.1)).map(|it| it.0)
    };
    let mut with_exits = team.map(graph.buckets(), |bucket| {
        let others = |it: Unitig| {
            let own = it.id;
            left_by(it.sequence, it.coverage(k)).filter(move |&id| id != own)
        };
        Ok(Vec::from_iter(graph.bucket(bucket)?.iter().flat_map(others)))
    })?;
    with_exits.extend(team.map(graph.kept.iter().filter(|list| list.k == k).collect(), |list| {
        Ok(Vec::from_iter(Piece::read_all(&list.records.read()?).flat_map(|it| left_by(it.sequence, it.coverage(k)))))
    })?);
    Ok(with_exits.concat())
}
