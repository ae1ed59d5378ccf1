//! Finds the unitigs that are [circular molecules](thresh_rules::circles). Long loops are rare, so every node is told of all.

use std::collections::{BTreeSet, HashMap};

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_rules::circles::{SHORTEST_CIRCLE, leads_out};
use thresh_shuffle::Record;

use crate::graph::{Unitig, UnitigGraph, is_loop};
use crate::ids::UnitigId;
use crate::junction::JunctionSide;
use crate::piece::Piece;
use crate::sequence::Sequence;

impl UnitigGraph {
    /// The circles among the unitigs of all nodes.
    pub fn circles(&self, team: &Team) -> Result<BTreeSet<UnitigId>> {
        with_width!(self.k(), W => circles::<W>(team, self))
    }
}

fn circles<const W: usize>(team: &Team, graph: &UnitigGraph) -> Result<BTreeSet<UnitigId>> {
    let k = graph.k();
    let junction = |bases: Sequence, end| JunctionSide::<W>::at_end(bases, end, k).junction.0;
    let own_loops = team.map(graph.buckets(), |bucket| {
        let unitigs = graph.bucket(bucket)?;
        let loops = unitigs.iter().filter(|it| it.sequence.len() >= SHORTEST_CIRCLE && is_loop(it.sequence, k));
        Ok(Vec::from_iter(loops.map(|it| (junction(it.sequence, 0).to_vec(), it.id, it.coverage(k)))))
    })?;
    let loops = team.all_reduce(own_loops.concat(), |own, other| [own, other].concat())?;
    if loops.is_empty() {
        return Ok(BTreeSet::new());
    }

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
    let with_exits = team.all_reduce(with_exits.concat(), |own, other| [own, other].concat())?;
    Ok(&BTreeSet::from_iter(loops.iter().map(|it| it.1)) - &BTreeSet::from_iter(with_exits))
}
