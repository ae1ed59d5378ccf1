//! A step in which each message may cause others, and which ends when none is left.
//!
//! A chain of fifty small messages would otherwise take fifty steps, each of which waits for the slowest node. Here a message
//! waits only for its receiver.
//!
//! The end is detected as Dijkstra and Scholten do it. Every message is acknowledged once it has been handled. But a node holds
//! back the acknowledgement of the message that has woken it, until all of its own have been acknowledged. At first the root counts as
//! having woken all others. So when it has had every acknowledgement, no node is at work and no message is on its way.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::sync::mpsc;

use super::{Post, Team, Volume};
use crate::frame::LEAST_URGENT_TAG;
use crate::{Message, Result, Sink};

const CONTENT: u64 = LEAST_URGENT_TAG;
const ACKNOWLEDGEMENT: u64 = LEAST_URGENT_TAG + 1;
const ALL_QUIET: u64 = LEAST_URGENT_TAG + 2;

/// Sends a message to the node with the given rank.
type Sender<'a> = dyn Fn(usize, &[u8]) -> Result<()> + Sync + 'a;

impl Sink for mpsc::UnboundedSender<Message> {
    fn accept(&self, from: usize, tag: u64, bytes: &[u8]) -> std::io::Result<()> {
        self.send(Message { from, tag, bytes: bytes.to_vec() }).map_err(std::io::Error::other)
    }
}

impl Team {
    /// Calls `handle` first with no messages, and then whenever some have come, until no node has any left. Messages
    /// queue at their receivers, so all that are under way at one time must fit in one node's memory.
    #[track_caller]
    pub fn converse(&self, handle: impl FnMut(&[Message], &Sender) -> Result<()>) -> Result<()> {
        let (sink, mut arrivals) = mpsc::unbounded_channel();
        self.exchange_summing(Volume::Full, Arc::new(sink), |post| self.handle_all(post, &mut arrivals, handle))
            .map(drop)
    }

    fn handle_all(
        &self,
        post: &Post,
        arrivals: &mut mpsc::UnboundedReceiver<Message>,
        mut handle: impl FnMut(&[Message], &Sender) -> Result<()>,
    ) -> Result<()> {
        let root = self.steps.begun() as usize % self.size();
        let unacknowledged = AtomicUsize::new(if self.rank() == root { self.size() - 1 } else { 0 });
        let send = |to, bytes: &[u8]| {
            unacknowledged.fetch_add(1, Relaxed);
            post.send(to, CONTENT, bytes)
        };
        let (mut woken_by, mut messages) = (Some(root), Vec::new());
        handle(&[], &send)?;
        loop {
            if unacknowledged.load(Relaxed) == 0 {
                if self.rank() == root {
                    return (0..self.size()).try_for_each(|to| post.send(to, ALL_QUIET, &[]));
                }
                woken_by.take().map_or(Ok(()), |to| post.send(to, ACKNOWLEDGEMENT, &[]))?;
            }
            self.wait_at_barrier(arrivals.recv_many(&mut messages, usize::MAX))?;
            if messages.iter().any(|message| message.tag == ALL_QUIET) {
                return Ok(());
            }
            unacknowledged.fetch_sub(messages.extract_if(.., |it| it.tag == ACKNOWLEDGEMENT).count(), Relaxed);
            if !messages.is_empty() {
                handle(&messages, &send)?;
            }
            for Message { from, .. } in messages.drain(..) {
                match woken_by {
                    None => woken_by = Some(from),
                    Some(_) => post.send(from, ACKNOWLEDGEMENT, &[])?,
                }
            }
        }
    }
}
