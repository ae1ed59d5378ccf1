//! An exclusive prefix scan over a team, like `MPI_Exscan`, for several independent sequences at once.
//!
//! It uses the tree of reductions with node 0 as its root, so that every subtree is a run of consecutive ranks that
//! begins with its own root. On the way up, each node merges the values of its subtree. On the way down, it is told
//! what lies before its subtree, and tells each child what lies before the child's.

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
        let (step, grid, rank) = (self.begin_step()?, self.grid(), self.rank());
        let send = |peer, values: &BTreeMap<K, T>| {
            self.send_value(peer, step, &postcard::to_stdvec(values).expect("values can be encoded"));
        };
        let own_keys: Vec<K> = values.keys().copied().collect();
        let (mut subtree, mut children) = (values, Vec::new());
        for child in grid.children(rank) {
            let mut before_child = Vec::new();
            for (key, value) in decode::<BTreeMap<K, T>>(child, &self.receive_value(child)?)? {
                let merged = subtree.get(&key).map(|before| merge(before, &value)).unwrap_or(value);
                before_child.push((key, subtree.insert(key, merged)));
            }
            children.push((child, before_child));
        }
        let mut outside = BTreeMap::new();
        if let Some(parent) = grid.parent(rank) {
            send(parent, &subtree);
            outside = decode(parent, &self.receive_value(parent)?)?;
        }
        for (child, before_child) in children {
            let with_outside = |(key, inside): (K, Option<T>)| match (outside.get(&key), inside) {
                (Some(outside), Some(inside)) => Some((key, merge(outside, &inside))),
                (outside, inside) => Some((key, inside.or(outside.cloned())?)),
            };
            send(child, &before_child.into_iter().filter_map(with_outside).collect());
        }
        outside.retain(|key, _| own_keys.contains(key));
        self.end_step("scan");
        Ok(outside)
    }
}
