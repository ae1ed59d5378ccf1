//! Brings the result of a reduction from a node to its children.
//!
//! A large result would take as long as the parent's link needs for a copy to each. So the children are divided into groups, and
//! the first of each passes it on. The last byte of each value tells a child which way it comes.

use super::Team;
use crate::{Grid, Interrupted, Result};

/// From this size on, the copies for 64 hosts take about as long as a further hop.
const LEAST_PASSED_ON_BYTES: usize = 16 << 10;
/// With fewer children, two hops save less than a third.
const LEAST_CHILDREN: usize = 9;

const FOR_YOU: u8 = 0;
const FOR_YOUR_GROUP: u8 = 1;
const FROM_FIRST_OF_GROUP: u8 = 2;

impl Team {
    pub(super) fn send_to_children(&self, grid: Grid, step: u32, mut encoded: Vec<u8>) {
        let children = Vec::from_iter(grid.children(self.rank()));
        // Nodes that relay are not all linked to each other.
        if encoded.len() < LEAST_PASSED_ON_BYTES || children.len() < LEAST_CHILDREN || grid.is_relayed() {
            encoded.push(FOR_YOU);
            return children.into_iter().for_each(|child| self.send_value(child, step, &encoded));
        }
        encoded.push(FOR_YOUR_GROUP);
        for group in groups(&children) {
            self.send_value(group[0], step, &encoded);
            group[1..].iter().for_each(|&child| self.send_value(child, step, &[FROM_FIRST_OF_GROUP]));
        }
    }

    pub(super) fn receive_from_parent(&self, grid: Grid, step: u32, parent: usize) -> Result<Vec<u8>> {
        let mut encoded = self.receive_value(parent)?;
        let own_group = || {
            let siblings = Vec::from_iter(grid.children(parent));
            groups(&siblings).find(|group| group.contains(&self.rank())).expect("it is a child of its parent").to_vec()
        };
        match encoded.pop() {
            Some(FOR_YOU) => {}
            Some(FOR_YOUR_GROUP) => own_group()[1..].iter().for_each(|&it| self.send_value(it, step, &encoded)),
            Some(FROM_FIRST_OF_GROUP) if own_group()[0] != self.rank() => return self.receive_value(own_group()[0]),
            _ => return Err(Interrupted::Link { peer: parent, cause: "a malformed result".into() }),
        }
        Ok(encoded)
    }
}

fn groups(children: &[usize]) -> impl Iterator<Item = &[usize]> {
    children.chunks(children.len().isqrt() + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_result_reaches_all_nodes_though_none_sends_it_to_half_of_them() {
        const NODES: usize = 17;
        let sent = Team::run_in_memory(NODES, 1, |team| {
            let result = team.reduce_and_finish(team.rank(), |a, b| a + b, |sum| vec![sum as u8; 100_000]).unwrap();
            assert_eq!(result, [136; 100_000]);
            team.all_reduce((), |(), ()| ()).unwrap();
            team.gauges().sent().1 / 100_000
        });
        assert_eq!((sent.iter().sum::<u64>(), sent.into_iter().max()), (NODES as u64 - 1, Some(4)));
    }
}
