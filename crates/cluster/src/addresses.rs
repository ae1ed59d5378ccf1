//! Where each node of a job listens, as far as this process knows.
//!
//! A node is known by its number, and may come back at another address. Each process begins with the list that it was given.
//! The leader notes the address of every process that it admits, and sends its list to any follower that has another. A node
//! without a leader believes whoever calls it, but prefers the latest member. A wrong address only costs time, since the [greeting](crate::greeting) names the
//! node that is meant.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::source::hash_of;

/// For this long after a member has taken its rank back from another process, that is not believed. A team forms sooner.
const PRECEDENCE: Duration = Duration::from_secs(10);

pub(crate) struct Addresses {
    /// The list, and its digest.
    known: Mutex<(Arc<Vec<String>>, u64)>,
    /// When each member last took its rank back.
    reclaimed: Mutex<BTreeMap<usize, Instant>>,
}

impl Addresses {
    pub fn new(list: &[String]) -> Self {
        Self { known: Mutex::new((Arc::new(list.to_vec()), hash_of(&list))), reclaimed: Mutex::default() }
    }

    pub fn list(&self) -> Arc<Vec<String>> {
        self.known.lock().0.clone()
    }

    pub fn digest(&self) -> u64 {
        self.known.lock().1
    }

    pub fn replace(&self, list: Arc<Vec<String>>) {
        let digest = hash_of(&list);
        *self.known.lock() = (list, digest);
    }

    /// Notes the address of a node's latest member.
    pub fn insist(&self, node: usize, address: &str) {
        if self.differs(node, address) {
            self.reclaimed.lock().insert(node, Instant::now());
            self.note(node, address);
        }
    }

    /// Notes the address of any other caller, and gives whether it has.
    pub fn believe(&self, node: usize, address: &str) -> bool {
        let is_reclaimed = self.reclaimed.lock().get(&node).is_some_and(|when| when.elapsed() < PRECEDENCE);
        if !is_reclaimed {
            self.note(node, address);
        }
        !self.differs(node, address)
    }

    fn differs(&self, node: usize, address: &str) -> bool {
        self.list().get(node).is_some_and(|known| known != address)
    }

    pub fn note(&self, node: usize, address: &str) {
        let (list, digest) = &mut *self.known.lock();
        if list.get(node).is_some_and(|known| known != address) {
            address.clone_into(&mut Arc::make_mut(list)[node]);
            *digest = hash_of(list);
        }
    }
}
