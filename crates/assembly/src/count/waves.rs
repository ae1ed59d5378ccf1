//! Lets a node count some shards while the super-k-mers of others are still on their way.
//!
//! Between hosts the scatter is bound by the network and leaves the cores idle, and counting does the opposite. So each
//! owner divides its shards among a few inboxes, which are filled one after another, in *waves*. A sender still cuts each
//! batch only once. It sends the messages of the first wave at once, and holds the others until it has cut all of its
//! batches. Some of its threads then send those, wave by wave, while the rest count the inboxes that are complete.
//!
//! No barrier lies between the waves, since an inbox knows when it is complete. But no node runs more than one wave ahead
//! of the slowest: it begins a wave only when its own inbox of the wave before the last is complete. Otherwise the fast
//! hosts would flood a slow one, whose own messages would then be so late that nobody could count until nearly the end. The
//! node that is furthest behind never waits, so all get on.
//!
//! What a sender holds is no more than it has yet to receive, so the waves need no more memory than the table does. A
//! fault drops all that is held, and the next scatter cuts it again for the inboxes that lack it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use thresh_exchange::{Interrupted, Post, Result, Team};
use thresh_pool::Buckets;
use thresh_table::Plan;

use super::inbox::Inbox;
use crate::context::Context;

pub(super) const WAVES: usize = 6;
/// An owner's new shards are dealt to the waves in this order, over and over. The first wave is large enough to keep the
/// network busy while the batches are cut. The last is small, because nothing is sent while it is counted.
pub(super) const WAVE_OF_SHARD: [usize; 12] = [0, 1, 2, 0, 3, 4, 0, 1, 2, 0, 3, 5];
/// One thread in this many sends. The connections' own threads and the kernel need cores too.
const THREADS_PER_SENDER: usize = 4;

/// Whether a team could count while it sends, which nodes of one thread cannot.
pub(super) fn are_of_use(team: &Team) -> bool {
    team.capacities().iter().any(|it| it.threads > 1)
}

/// A message as it is held: its receiver, its tag and its bytes.
type HeldMessage<'a> = (usize, u64, &'a [u8]);

/// One thread's buffers for the messages that the present batch has for each later wave.
#[derive(Default)]
pub(super) struct LaterMessages([Vec<u8>; WAVES - 1]);

impl LaterMessages {
    /// Adds a message for any wave but the first.
    pub fn add(&mut self, wave: usize, (to, tag, bytes): HeldMessage) {
        let buffer = &mut self.0[wave - 1];
        postcard::to_io(&(to, tag, bytes.len()), &mut *buffer).expect("a list can grow");
        buffer.extend_from_slice(bytes);
    }
}

/// The messages that a node has yet to send, with a bucket for each later wave.
///
/// The buckets have chunks of the same size as the bins. So the memory of a wave that has been sent is used for the
/// waves that have yet to arrive.
pub(super) struct Held {
    waves: Buckets,
    /// This node's own inbox for each wave, as far as it has any.
    inboxes: Vec<Arc<Inbox>>,
    /// The units of progress that sending it all is worth.
    units: usize,
}

impl Held {
    pub fn new(context: &Context, plan: &Plan, inboxes: Vec<Arc<Inbox>>) -> Self {
        // Cutting a batch is one unit, and sends a third of its messages.
        let units = 2 * context.reads.share.len();
        context.progress.expect(units);
        Self { waves: Buckets::for_bulk(WAVES - 1, plan.shard_bytes(), 0, context.team.pool()), inboxes, units }
    }

    /// Takes the messages of one batch out of a thread's buffers.
    pub fn keep(&self, later: &mut LaterMessages) -> Result<()> {
        for (bucket, buffer) in later.0.iter_mut().enumerate() {
            self.waves.append(bucket, buffer)?;
            buffer.clear();
        }
        Ok(())
    }

    /// Sends all that is held and then the end marks, on a few of the node's threads. The others meanwhile run the tasks
    /// `0..tasks` as [`Team::for_each`](thresh_exchange::Team::for_each) does. A task may wait for other nodes.
    pub fn send_while<S: Send>(
        self,
        context: &Context,
        post: &Post,
        tasks: usize,
        state: impl Fn() -> S + Sync,
        task: impl Fn(&mut S, usize) -> Result<()> + Sync,
    ) -> Result<()> {
        let senders = context.team.threads().div_ceil(THREADS_PER_SENDER);
        let busy_senders = AtomicUsize::new(senders);
        let bytes: usize = (0..WAVES - 1).map(|bucket| self.waves.bytes(bucket)).sum();
        let (sent, units_of) = (AtomicUsize::new(0), |sent: usize| sent * self.units / bytes);
        let send = || {
            for wave in 1..WAVES {
                // Others may wait for what this thread has sent so far, so none of it may stay behind in a frame.
                if post.flush()
                    && let Some(inbox) = wave.checked_sub(2).and_then(|earlier| self.inboxes.get(earlier))
                {
                    context.team.wait(inbox.filled.wait())?;
                }
                self.waves.drain(wave - 1, |messages| {
                    send_messages(post, messages)?;
                    let before = sent.fetch_add(messages.len(), SeqCst);
                    (units_of(before)..units_of(before + messages.len())).for_each(|_| context.progress.advance());
                    Result::<()>::Ok(())
                })?;
            }
            if busy_senders.fetch_sub(1, SeqCst) == 1 {
                post.end()?;
            }
            Ok(())
        };
        // The senders come first, so that no task can keep them from starting. If one fails, the tasks must stop waiting.
        let stop = |cause: &Interrupted| context.team.interrupter().interrupt(cause.clone());
        let run = |state: &mut S, index: usize| match index.checked_sub(senders) {
            None => send().inspect_err(stop),
            Some(index) => task(state, index).inspect_err(stop),
        };
        context.team.for_each(senders + tasks, state, run).map(drop)
    }
}

fn send_messages(post: &Post, mut held: &[u8]) -> Result<()> {
    while !held.is_empty() {
        let ((to, tag, bytes), rest): (HeldMessage, _) = postcard::take_from_bytes(held).expect("this node encoded it");
        post.send(to, tag, bytes)?;
        held = rest;
    }
    Ok(())
}
