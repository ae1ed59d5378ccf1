//! The frames that a link has written and its peer has yet to acknowledge, so that a new connection can carry them again.
//!
//! Every frame says how many its sender has received, so acknowledging costs no frame. Nor does keeping ever hold a link up:
//! one that has too many forgets its oldest. Those have mostly reached the peer's kernel by then. If they have not, the link
//! cannot be renewed until they do.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_pool::{Pool, Reservation};

/// Any link may keep this much, which is enough for pings and end marks.
const LEAST_BYTES: usize = 4 << 10;
/// The kernel and TLS hold less than this for one connection.
const MOST_BYTES: usize = 6 << 20;
/// Nor do they hold more than this for all, since the send buffers of many links are bounded.
const MOST_BYTES_OF_NODE: usize = 256 << 20;
/// The frames take at most this part of the pool.
const POOL_PER_KEPT_BYTE: u64 = 24;
const COMMON_PER_PLEDGED_BYTE: usize = 4;

/// What the links of a node may keep together. Half of it is divided among them. The rest is common, and goes to those that come
/// first, but for a quarter of that, which only links with a [`Pledge`] may take.
#[derive(Default)]
pub(crate) struct Allowance {
    for_each_link: AtomicUsize,
    common: AtomicUsize,
    common_used: AtomicUsize,
    reservation: Mutex<Option<Reservation>>,
}

impl Allowance {
    pub fn grant(&self, pool: &Arc<Pool>, links: usize) -> std::io::Result<()> {
        let bytes = ((pool.limit() / POOL_PER_KEPT_BYTE) as usize).min(links * MOST_BYTES).min(MOST_BYTES_OF_NODE);
        *self.reservation.lock() = Some(pool.reserve(bytes)?);
        self.for_each_link.store(bytes / 2 / links.max(1), Relaxed);
        self.common.store(bytes / 2, Relaxed);
        Ok(())
    }
}

/// The frames of one link.
pub(crate) struct Kept {
    allowance: Arc<Allowance>,
    state: Mutex<State>,
    /// Each [`Pledge`] has a reference to this.
    pledges: Arc<()>,
}

/// While this lasts, its link may use the part of the [`Allowance`] that others must leave free. It covers the round trip between
/// the consent to a new connection and the move, during which the old one may still take frames.
pub(crate) struct Pledge {
    _counted: Arc<()>,
}

#[derive(Default)]
struct State {
    /// The number of the oldest frame, or else of the next.
    first: u32,
    frames: VecDeque<Arc<Vec<u8>>>,
    bytes: usize,
    /// How many of those bytes count against the common half.
    borrowed: usize,
    /// The number of the first frame that the peer is not known to have.
    acknowledged: u32,
}

impl State {
    fn forget_oldest(&mut self) {
        if let Some(frame) = self.frames.pop_front() {
            (self.first, self.bytes) = (self.first.wrapping_add(1), self.bytes - frame.capacity());
        }
    }
}

/// Frames are numbered round and round, and far fewer than half of the numbers are ever under way.
fn precedes(number: u32, other: u32) -> bool {
    (other.wrapping_sub(number) as i32) > 0
}

impl Kept {
    pub fn new(allowance: Arc<Allowance>) -> Self {
        Self { allowance, state: Mutex::default(), pledges: Arc::default() }
    }

    /// Takes the link's next frame.
    pub fn push(&self, frame: Arc<Vec<u8>>) {
        let mut state = self.state.lock();
        state.bytes += frame.capacity();
        state.frames.push_back(frame);
        let Allowance { common, common_used, .. } = &*self.allowance;
        let (common, is_pledged) = (common.load(Relaxed), Arc::strong_count(&self.pledges) > 1);
        let most = if is_pledged { common } else { common - common / COMMON_PER_PLEDGED_BYTE };
        while self.settle(&mut state) > 0 && (common_used.load(Relaxed) > most || state.bytes > MOST_BYTES) {
            state.forget_oldest();
        }
    }

    /// Is told that the peer has received so many frames.
    pub fn acknowledge(&self, received: u32) {
        let mut state = self.state.lock();
        if precedes(state.acknowledged, received) {
            state.acknowledged = received;
            while precedes(state.first, received) && !state.frames.is_empty() {
                state.forget_oldest();
            }
            self.settle(&mut state);
        }
    }

    /// Gives first call on memory to all that follows the frames that the peer has `received`, unless some of it has been forgotten.
    pub fn pledge(&self, received: u32) -> Option<Pledge> {
        let pledge = Pledge { _counted: self.pledges.clone() };
        self.acknowledge(received);
        self.unacknowledged().map(|_| pledge)
    }

    /// All frames that the peer may lack, unless some have been forgotten.
    pub fn unacknowledged(&self) -> Option<Vec<Arc<Vec<u8>>>> {
        let state = self.state.lock();
        (!precedes(state.acknowledged, state.first)).then(|| state.frames.iter().cloned().collect())
    }

    /// Brings the common half up to date, and gives what this link uses of it.
    fn settle(&self, state: &mut State) -> usize {
        let own = (LEAST_BYTES + self.allowance.for_each_link.load(Relaxed)).min(MOST_BYTES);
        let borrowed = state.bytes.saturating_sub(own);
        if borrowed != state.borrowed {
            self.allowance.common_used.fetch_add(borrowed.wrapping_sub(state.borrowed), Relaxed);
            state.borrowed = borrowed;
        }
        borrowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn links(count: usize, bytes: usize) -> (Arc<Allowance>, Vec<Kept>) {
        let allowance = Arc::<Allowance>::default();
        allowance.grant(&Pool::new(bytes as u64 * POOL_PER_KEPT_BYTE, std::env::temp_dir()), count).unwrap();
        (allowance.clone(), Vec::from_iter((0..count).map(|_| Kept::new(allowance.clone()))))
    }

    fn push(kept: &Kept, count: usize) {
        (0..count).for_each(|number| kept.push(Arc::new(vec![number as u8; LEAST_BYTES])));
    }

    fn numbers(kept: &Kept) -> Option<Vec<u8>> {
        kept.unacknowledged().map(|frames| frames.iter().map(|it| it[0]).collect())
    }

    #[test]
    fn a_link_keeps_its_share_whatever_another_has_taken_and_knows_when_it_has_forgotten_too_much() {
        let (allowance, links) = links(2, 40 * LEAST_BYTES);
        let (greedy, modest) = (&links[0], &links[1]);
        push(greedy, 40);
        push(modest, 11);
        assert_eq!((numbers(greedy), numbers(modest)), (None, Some((0..11).collect())));
        greedy.acknowledge(13);
        assert_eq!(numbers(greedy), None);
        greedy.acknowledge(14);
        assert_eq!(numbers(greedy), Some((14..40).collect()));
        [39, 20].into_iter().for_each(|received| greedy.acknowledge(received));
        assert_eq!((numbers(greedy), allowance.common_used.load(Relaxed)), (Some(vec![39]), 0));
    }

    #[test]
    fn what_is_written_between_a_pledge_and_its_end_is_kept_though_others_have_left_no_room() {
        let (_, links) = links(2, 40 * LEAST_BYTES);
        let (greedy, kept) = (&links[0], &links[1]);
        push(greedy, 40);
        push(kept, 11);
        let pledge = kept.pledge(0);
        push(kept, 5);
        assert_eq!(kept.unacknowledged().map(|frames| frames.len()), Some(16));
        drop(pledge);
        push(kept, 1);
        assert!(kept.pledge(0).is_none() && kept.pledge(16).is_some());
    }

    #[test]
    fn links_that_are_all_renewed_at_once_keep_no_more_than_the_pool_has_granted() {
        let (_, links) = links(16, 1 << 20);
        let _pledges = Vec::from_iter(links.iter().map(|it| it.pledge(0).unwrap()));
        links.iter().for_each(|it| push(it, MOST_BYTES / LEAST_BYTES));
        let bytes: usize = links.iter().map(|it| it.state.lock().bytes).sum();
        assert_eq!(bytes, (1 << 20) + 16 * LEAST_BYTES);
    }
}
