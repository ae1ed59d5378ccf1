//! An exclusive prefix scan over a team, like `MPI_Exscan`, for several independent sequences at once.
//!
//! It uses the tree of reductions, in which every subtree is a run of consecutive ranks. On the way up, each node merges
//! the values of its subtree. On the way down, it is told what lies before its subtree, and tells each child what lies
//! before the child's.

use std::collections::BTreeMap;

use serde::{Serialize, de::DeserializeOwned};

use crate::team::decode;
use crate::{Result, Team};

impl Team {
    /// For each key of `values`, returns the merge of what lower ranks have given under that key, in the order of
    /// their ranks. A key that no lower rank has given is left out. `merge` must be associative. This is a barrier.
    #[track_caller]
    pub fn exclusive_scan<K, T>(&self, values: BTreeMap<K, T>, merge: impl Fn(&T, &T) -> T) -> Result<BTreeMap<K, T>>
    where
        K: Copy + Ord + Serialize + DeserializeOwned,
        T: Clone + Serialize + DeserializeOwned,
    {
        let step = self.begin_step()?;
        let (grid, rank) = (self.grid_in_step(step), self.rank());
        let send = |peer, values: &BTreeMap<K, T>| {
            self.send_value(peer, step, &postcard::to_stdvec(values).expect("values can be encoded"));
        };
        // The parts of the subtree are those of the children and this node itself. Each has what lies before it in the subtree.
        let mut parts = BTreeMap::from_iter(grid.children(rank).chain([rank]).map(|part| (part, Vec::new())));
        let (mut subtree, mut own) = (BTreeMap::new(), Some(values));
        for (&part, before_part) in &mut parts {
            let values = match own.take_if(|_| part == rank) {
                Some(own) => own,
                None => decode(part, &self.receive_value(part)?)?,
            };
            for (key, value) in values {
                let merged = subtree.get(&key).map(|before| merge(before, &value)).unwrap_or(value);
                before_part.push((key, subtree.insert(key, merged)));
            }
        }
        let mut outside = BTreeMap::<K, T>::new();
        if let Some(parent) = grid.parent(rank) {
            send(parent, &subtree);
            outside = decode(parent, &self.receive_value(parent)?)?;
        }
        let with_outside = |(key, inside): (K, Option<T>)| match (outside.get(&key), inside) {
            (Some(outside), Some(inside)) => Some((key, merge(outside, &inside))),
            (outside, inside) => Some((key, inside.or(outside.cloned())?)),
        };
        let all_before = |inside: Vec<_>| inside.into_iter().filter_map(with_outside).collect();
        let before_own = parts.remove(&rank).expect("this node is a part");
        parts.into_iter().for_each(|(child, inside)| send(child, &all_before(inside)));
        self.end_step("scan");
        Ok(all_before(before_own))
    }
}
