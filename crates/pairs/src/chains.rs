//! Finds which anchors are in one chain, by pointer jumping.
//!
//! Each joined anchor is labelled with the least id in its chain. It keeps a pointer in each direction, at first to its
//! neighbours. In each round it sends to either side its label and its pointer to the other side, so the distance that
//! the pointers span doubles. While some anchor lacks the least id, the one at exactly that distance from it gets it, so
//! a round that changes no label is the last. That takes a logarithmic number of rounds, for circles as for chains.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::all_to_all;

use crate::anchors::Anchors;

/// Stands for a pointer that would lead beyond the chain.
const NOWHERE: u64 = u64::MAX;

/// An anchor that is joined to another.
pub(crate) struct Labelled {
    pub id: u64,
    /// The least id in its chain.
    pub label: u64,
    /// In the direction of each of its ends, the end of a distant anchor that faces this one.
    pointers: [u64; 2],
}

impl Anchors<'_> {
    /// Gives the joined anchors of each bucket, in the order of their ids.
    pub(crate) fn label_chains(&self, team: &Team) -> Result<Vec<Vec<Labelled>>> {
        let setting = self.setting;
        let mut buckets = team.map(self.buckets.iter().collect(), |anchors| {
            let anchors = anchors.read()?;
            let joined = anchors.unitigs().filter(|(_, unitig)| unitig.is_joined()).map(|(id, unitig)| {
                let neighbour = |end: usize| unitig.ends()[end].join.as_ref().map_or(NOWHERE, |join| join.neighbour);
                Labelled { id, label: id, pointers: [0, 1].map(neighbour) }
            });
            Ok(joined.collect::<Vec<_>>())
        })?;
        let pointers =
            |anchors: &[Labelled]| anchors.iter().flat_map(|it| it.pointers).filter(|&to| to != NOWHERE).count();
        let mut live = team.all_reduce(buckets.iter().map(|anchors| pointers(anchors)).sum::<usize>(), |a, b| a + b)?;

        while live > 0 {
            let layout = setting.graph.ids().layout(team, 3 * live as u64);
            let (_, inbox) = all_to_all(team, layout, buckets.iter().collect(), |anchors, outbox| {
                for &Labelled { label, pointers: [first, last], .. } in anchors {
                    for (to, beyond) in [(first, last), (last, first)].into_iter().filter(|&(to, _)| to != NOWHERE) {
                        outbox.send(setting.bucket_of(to), &[to, beyond, label])?;
                    }
                }
                Ok(())
            })?;
            let outcomes = team.map(buckets.iter_mut().enumerate().collect(), |(bucket, anchors)| {
                let mut has_changed = false;
                for [end, beyond, label] in inbox.take(bucket)?.records::<[u64; 3]>() {
                    let index = anchors.binary_search_by_key(&(end / 2), |it| it.id).expect("joins are mutual");
                    let anchor = &mut anchors[index];
                    has_changed |= label < anchor.label;
                    (anchor.label, anchor.pointers[end as usize % 2]) = (anchor.label.min(label), beyond);
                }
                Ok((has_changed, pointers(anchors)))
            })?;
            let merge = |a: (bool, usize), b: (bool, usize)| (a.0 || b.0, a.1 + b.1);
            let (has_changed, left) = team.all_reduce(outcomes.into_iter().fold((false, 0), merge), merge)?;
            live = if has_changed { left } else { 0 };
        }
        Ok(buckets)
    }
}
