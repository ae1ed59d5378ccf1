//! A step in which each message may cause others, and which ends when none is left.
//!
//! A chain of fifty small messages would otherwise take fifty steps, each of which waits for the slowest node. Here a message
//! waits only for its receiver.
//!
//! The end is detected as Dijkstra and Scholten do it. Every message is acknowledged once it has been handled. But a node holds
//! back the acknowledgement of the message that has woken it, until all of its own have been acknowledged. At first the root counts as
//! having woken all others. So when it has had every acknowledgement, no node is at work and no message is on its way.
//!
//! Messages that wait for nothing cannot share frames, and on 240 hosts a frame on every link costs more than a barrier. So a conversation of
//! all nodes pays only if its messages are very few. Work that needs nothing from a particular node goes to a [`Crew`], whose members have few
//! links among them. See `journal/fewer-steps.md`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::mpsc;

use super::{Post, Team, Volume};
use crate::frame::LEAST_URGENT_TAG;
use crate::{Message, Result, Sink, Sums};

/// What a node hands over to a member of a crew. It is not acknowledged.
const OPENING: u64 = LEAST_URGENT_TAG;
const CONTENT: u64 = LEAST_URGENT_TAG + 1;
const ACKNOWLEDGEMENT: u64 = LEAST_URGENT_TAG + 2;
const ALL_QUIET: u64 = LEAST_URGENT_TAG + 3;

/// A frame to each member of a larger crew would take longer than a relayed step.
const LARGEST_CREW: usize = 48;
/// In a larger team than that, a round costs so much that each member may take up to so many times as much as a single node would.
const MOST_OVERLOAD: u64 = 4;
/// The smallest pool must then be so many times as large as a member's work.
const POOL_PER_CREW_BYTE: u64 = 256;

/// Sends a message to the node at the given position among those that converse.
type Sender<'a> = dyn Fn(usize, &[u8]) -> Result<()> + Sync + 'a;

/// A few nodes that finish a remainder of work for the whole team.
pub struct Crew {
    ranks: Vec<usize>,
}

impl Crew {
    /// The number of its members.
    pub fn size(&self) -> usize {
        self.ranks.len()
    }
}

/// Queues the messages of the conversation, and passes the others on.
struct Queue {
    conversation: mpsc::UnboundedSender<Message>,
    others: Option<Arc<dyn Sink>>,
}

impl Sink for Queue {
    fn accept(&self, from: usize, tag: u64, bytes: &[u8]) -> std::io::Result<()> {
        match &self.others {
            Some(others) if tag < LEAST_URGENT_TAG => others.accept(from, tag, bytes),
            _ => self.conversation.send(Message { from, tag, bytes: bytes.to_vec() }).map_err(std::io::Error::other),
        }
    }
}

/// One node's end of a conversation.
struct Talk<'a> {
    team: &'a Team,
    post: &'a Post<'a>,
    queue: &'a mut mpsc::UnboundedReceiver<Message>,
    /// What has been taken from that, and has not been handled.
    arrived: Vec<Message>,
}

impl Team {
    /// Calls `handle` first with no messages, and then whenever some have come, until no node has any left. It sends to ranks. Messages
    /// queue at their receivers, so all that are under way at one time must fit in one node's memory.
    #[track_caller]
    pub fn converse(&self, handle: impl FnMut(&[Message], &Sender) -> Result<()>) -> Result<()> {
        let (conversation, mut queue) = mpsc::unbounded_channel();
        let talk = |post: &Post| {
            let talk = Talk { team: self, post, queue: &mut queue, arrived: Vec::new() };
            talk.until_quiet(&Vec::from_iter(0..self.size()), Vec::new(), handle)
        };
        self.exchange_summing(Volume::Full, Arc::new(Queue { conversation, others: None }), talk).map(drop)
    }

    /// For work of many rounds of which so many bytes are left on all nodes: the nodes that should finish it, if that is faster.
    /// Each gets about as much as a [single one](Team::gatherer) would. Those with the greatest shares take turns.
    pub fn crew(&self, bytes: u64) -> Option<Crew> {
        let usual = self.most_gathered_bytes.load(Relaxed) as u64;
        let least_pool = self.capacities().iter().map(|it| it.pool_bytes).min().unwrap_or(0);
        let most = if self.size() > LARGEST_CREW { least_pool / POOL_PER_CREW_BYTE } else { 0 };
        let largest = LARGEST_CREW.min(self.size());
        (bytes <= largest as u64 * most.clamp(usual, MOST_OVERLOAD * usual)).then(|| {
            let size = (bytes.div_ceil(usual.max(1)) as usize).clamp(1, largest);
            let mut ranks = Vec::from_iter(self.shares().all().enumerate());
            ranks.rotate_left(self.steps.begun() as usize * LARGEST_CREW % self.size());
            ranks.sort_by_key(|&(_, share)| Reverse(share));
            Crew { ranks: ranks[..size].iter().map(|it| it.0).collect() }
        })
    }

    /// An exchange into `sink`, within which a crew converses. `open` gives this node's first message to each member. A member calls
    /// `handle` with those of all nodes, and then whenever more have come from the others. The other nodes only wait for the result.
    #[track_caller]
    pub fn converse_among(
        &self,
        crew: &Crew,
        sink: Arc<dyn Sink>,
        open: impl FnOnce(&Post) -> Result<Vec<Vec<u8>>>,
        mut handle: impl FnMut(&Post, &[Message], &Sender) -> Result<()>,
    ) -> Result<Sums> {
        tracing::debug!("a crew of {} nodes finishes the work at {}", crew.size(), std::panic::Location::caller());
        let (conversation, mut queue) = mpsc::unbounded_channel();
        let talk = |post: &Post| {
            let openings = open(post)?;
            assert_eq!(openings.len(), crew.size(), "each member waits for a message from each node");
            crew.ranks.iter().zip(openings).try_for_each(|(&to, bytes)| post.send(to, OPENING, &bytes))?;
            if !crew.ranks.contains(&self.rank()) {
                return Ok(());
            }
            let mut talk = Talk { team: self, post, queue: &mut queue, arrived: Vec::new() };
            let mut openings = Vec::new();
            while openings.len() < self.size() {
                talk.wait()?;
                openings.extend(talk.arrived.extract_if(.., |it| it.tag == OPENING));
            }
            talk.until_quiet(&crew.ranks, openings, |messages, send| handle(post, messages, send))
        };
        Ok(self.exchange_summing(Volume::Full, Arc::new(Queue { conversation, others: Some(sink) }), talk)?.1)
    }
}

impl Talk<'_> {
    fn wait(&mut self) -> Result<()> {
        self.team.wait_at_barrier(self.queue.recv_many(&mut self.arrived, usize::MAX)).map(drop)
    }

    fn until_quiet(
        mut self,
        ranks: &[usize],
        openings: Vec<Message>,
        mut handle: impl FnMut(&[Message], &Sender) -> Result<()>,
    ) -> Result<()> {
        let (post, root) = (self.post, ranks[self.team.steps.begun() as usize % ranks.len()]);
        let is_root = self.team.rank() == root;
        let unacknowledged = AtomicUsize::new(if is_root { ranks.len() - 1 } else { 0 });
        let send = |to: usize, bytes: &[u8]| {
            unacknowledged.fetch_add(1, Relaxed);
            post.send(ranks[to], CONTENT, bytes)
        };
        let mut woken_by = Some(root);
        handle(&openings, &send)?;
        drop(openings);
        loop {
            if self.arrived.iter().any(|message| message.tag == ALL_QUIET) {
                return Ok(());
            }
            unacknowledged.fetch_sub(self.arrived.extract_if(.., |it| it.tag == ACKNOWLEDGEMENT).count(), Relaxed);
            if !self.arrived.is_empty() {
                handle(&self.arrived, &send)?;
            }
            for Message { from, .. } in self.arrived.drain(..) {
                match woken_by {
                    None => woken_by = Some(from),
                    Some(_) => post.send(from, ACKNOWLEDGEMENT, &[])?,
                }
            }
            if unacknowledged.load(Relaxed) == 0 {
                if is_root {
                    return ranks.iter().try_for_each(|&to| post.send(to, ALL_QUIET, &[]));
                }
                woken_by.take().map_or(Ok(()), |to| post.send(to, ACKNOWLEDGEMENT, &[]))?;
            }
            self.wait()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Capacity;

    #[test]
    fn a_crew_grows_with_its_work_and_leaves_out_slow_nodes() {
        for (nodes, pool_bytes, most) in [(8, 1 << 30, 800), (50, 1 << 30, 19_200), (50, 51_200, 9600), (50, 1, 4800)] {
            Team::run_in_memory(nodes, 1, |team| {
                team.set_capacities(vec![Capacity { threads: 1, pool_bytes }; nodes]);
                team.set_shares(&Vec::from_iter((0..nodes).map(|rank| if rank == 1 { 10 } else { 32 })));
                team.set_most_gathered_bytes(100);
                let sizes = [0, 100, 101, most, most + 1].map(|bytes| team.crew(bytes).map(|it| it.size()));
                assert_eq!(sizes, [Some(1), Some(1), Some(2), Some(nodes.min(LARGEST_CREW)), None]);
                assert!(!team.crew(700).unwrap().ranks.contains(&1));
            });
        }
    }
}
