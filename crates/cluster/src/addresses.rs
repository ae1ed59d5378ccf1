//! Where each node of a job listens, as far as this process knows.
//!
//! A node is known by its number, and may come back at another address. Each process begins with the list that it was given.
//! The leader notes the address of every process that it admits, and sends its list to any follower that has another. A node
//! without a leader believes whoever calls it. A wrong address only costs time, since the [greeting](crate::greeting) names the
//! node that is meant.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::source::hash_of;

/// The list, and its digest.
pub(crate) struct Addresses(Mutex<(Arc<Vec<String>>, u64)>);

impl Addresses {
    pub fn new(list: &[String]) -> Self {
        Self(Mutex::new((Arc::new(list.to_vec()), hash_of(&list))))
    }

    pub fn list(&self) -> Arc<Vec<String>> {
        self.0.lock().0.clone()
    }

    pub fn digest(&self) -> u64 {
        self.0.lock().1
    }

    pub fn replace(&self, list: Arc<Vec<String>>) {
        let digest = hash_of(&list);
        *self.0.lock() = (list, digest);
    }

    pub fn note(&self, node: usize, address: &str) {
        let (list, digest) = &mut *self.0.lock();
        if list.get(node).is_some_and(|known| known != address) {
            address.clone_into(&mut Arc::make_mut(list)[node]);
            *digest = hash_of(list);
        }
    }
}
