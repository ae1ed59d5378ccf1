//! Has the followers introduce themselves to a leader a few at a time.
//!
//! A hello lists its node's inputs and the job's sources. All nodes find a new leader at the same moment, and it could not
//! hold the hellos of a large job all at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

/// The most bytes of hellos that are on their way to the leader.
const INVITED_BYTES: usize = 2 << 20;
/// A node that has not answered its invitation by then may be dead, and keeps the others waiting no longer.
const PATIENCE: Duration = Duration::from_secs(1);
/// A node that has not been invited by then must ask again. It may have stopped waiting, and the room that it would get is
/// lost for all of the [`PATIENCE`]. This also bounds the invitations that stopped nodes can answer together when they wake.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(super) struct Invitations {
    nodes: usize,
    room: Arc<Semaphore>,
    /// Dropping a node's sender frees the room that its hello has.
    awaited: Mutex<BTreeMap<usize, oneshot::Sender<()>>>,
}

impl Invitations {
    pub fn new(nodes: usize) -> Self {
        Self { nodes, room: Arc::new(Semaphore::new(INVITED_BYTES)), awaited: Mutex::default() }
    }

    /// Waits a while for room for this node's hello, and gives whether it is invited. It is if the hello `is_needed` even then.
    /// No node may be asked for its hello otherwise, or all that are waiting would be at once when the leader loses its quorum.
    pub async fn await_turn(&self, node: usize, bytes: usize, is_needed: impl FnOnce() -> bool) -> bool {
        if self.nodes * bytes <= INVITED_BYTES {
            return true;
        }
        let room = timeout(LONGEST_WAIT, self.room.clone().acquire_many_owned(bytes.min(INVITED_BYTES) as u32)).await;
        if room.is_err() || !is_needed() {
            return false;
        }
        let (sender, arrival) = oneshot::channel();
        self.awaited.lock().insert(node, sender);
        tokio::spawn(async move {
            let _ = timeout(PATIENCE, arrival).await;
            drop(room);
        });
        true
    }

    pub fn note_hello(&self, node: usize) {
        self.awaited.lock().remove(&node);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::Instant;

    use super::*;
    use crate::rpc::CALL_LIMIT;

    #[tokio::test(start_paused = true)]
    async fn a_large_hello_waits_for_the_one_before_it_but_not_for_ever() {
        let (invitations, began) = (Invitations::new(100), Instant::now());
        invitations.await_turn(0, INVITED_BYTES, || true).await;
        invitations.await_turn(1, 1000, || true).await;
        invitations.note_hello(0);
        invitations.await_turn(2, INVITED_BYTES, || true).await;
        assert_eq!(began.elapsed(), Duration::ZERO);
        invitations.await_turn(3, INVITED_BYTES, || true).await;
        assert_eq!(began.elapsed(), PATIENCE);
        assert!(!invitations.await_turn(4, INVITED_BYTES, || false).await, "no room is kept for it");
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_have_stopped_get_few_invitations_and_keep_no_later_one_waiting_until_it_gives_up() {
        let (invitations, began) = (Invitations::new(100), Instant::now());
        let stopped = join_all((1..100).map(|node| invitations.await_turn(node, INVITED_BYTES, || true)));
        let later = async {
            while !invitations.await_turn(0, INVITED_BYTES, || true).await {}
            began.elapsed()
        };
        let (are_invited, waited) = tokio::join!(biased; stopped, later);
        assert!(waited < CALL_LIMIT / 2, "it has waited for {waited:?}");
        assert!(are_invited.iter().filter(|&&it| it).count() <= 3);
    }
}
