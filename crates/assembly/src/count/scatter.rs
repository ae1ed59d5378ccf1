//! Cuts the batches into super-k-mers, and delivers each to the owner of its shard exactly once.
//!
//! An [`Inbox`] receives the super-k-mers of some shards of one node. A node has one inbox at first, or one for each of
//! the [`waves`](super::waves), and gets more each time that it takes over shards from a node that was lost.
//!
//! Each batch sends exactly one message to each inbox, even if it is empty. The inbox keeps one bit for each batch. It
//! ignores a message from a batch that it has already heard from, and it is complete when it has heard from all. So after
//! a fault the scatter is simply run again, by whichever node now holds each batch. A batch that has reached all of the
//! old inboxes is cut only for the new ones, from the reads that [touch them](super::notes). If there are no new ones, it is
//! not read at all.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::{Post, Result, Sink};
use thresh_pool::Pool;
use thresh_table::{Bins, Counter, Cutter, Plan, Routes, Sieve};
use tokio::sync::SetOnce;

use super::input::Input;
use super::notes::Notes;
use super::placement::{Inventory, ShardSource};
use super::waves::{Held, LaterMessages, WAVES};

/// The low bits of a message's tag are the number of its batch. The high bits are the index of the inbox.
const BATCH_BITS: u32 = 48;

pub(super) struct Inbox {
    pub bins: Bins,
    /// The batches whose message has arrived.
    had: Mutex<FixedBitSet>,
    /// The number of batches whose message is not yet wholly in the bins.
    unbinned: AtomicUsize,
    /// Set when that is zero, so that the shards can be counted.
    pub filled: SetOnce<()>,
    /// Set when a write has failed. Part of a message may have been added, so this inbox must not be counted.
    is_spoilt: AtomicBool,
}

impl Inbox {
    pub fn new(plan: &Plan, shards: &[u32], batches: usize, pool: &Arc<Pool>) -> Self {
        let had = Mutex::new(FixedBitSet::with_capacity(batches));
        let (unbinned, filled) = (AtomicUsize::new(batches), SetOnce::new());
        Self { bins: Bins::new(plan, shards, pool), had, unbinned, filled, is_spoilt: AtomicBool::new(false) }
    }

    /// Saves memory by merging equal super-k-mers that have arrived so far, in the bins where that pays.
    fn condense<const W: usize>(&self, counter: &mut Counter<W>) -> io::Result<()> {
        counter.condense(&self.bins).inspect_err(|_| self.is_spoilt.store(true, Relaxed))
    }

    /// Says which of its shards it is still to receive. The others have been placed elsewhere after a fault.
    pub fn expect(&self, shards: &[u32]) -> io::Result<()> {
        self.bins.expect(shards).inspect_err(|_| self.is_spoilt.store(true, Relaxed))
    }

    pub fn is_complete(&self) -> bool {
        self.had.lock().is_full()
    }

    pub fn is_spoilt(&self) -> bool {
        self.is_spoilt.load(Relaxed)
    }
}

struct Inboxes(Vec<Arc<Inbox>>);

impl Sink for Inboxes {
    fn accept(&self, _: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        let (inbox, batch) = (&self.0[(tag >> BATCH_BITS) as usize], tag & ((1 << BATCH_BITS) - 1));
        if inbox.had.lock().put(batch as usize) {
            return Ok(());
        }
        inbox.bins.add(message).inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))?;
        if inbox.unbinned.fetch_sub(1, SeqCst) == 1 {
            inbox.bins.flush().inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))?;
            inbox.filled.set(()).expect("one message is the last");
        }
        Ok(())
    }
}

/// Where the messages of one batch go.
struct Destinations {
    routes: Routes,
    /// The owner and the inbox of each destination.
    ends: Vec<(usize, usize)>,
    /// The wave of each, which is its position among the destinations of its owner.
    waves: Vec<usize>,
}

impl Destinations {
    /// The destinations are the incomplete inboxes for which `wanted(owner, index)` holds.
    fn new(
        plan: &Plan,
        placement: &[(usize, ShardSource)],
        notes: &Notes,
        wanted: impl Fn(usize, usize) -> bool,
    ) -> Self {
        let end_of = |&(owner, source): &(usize, ShardSource)| match source {
            ShardSource::Incomplete(inbox) if wanted(owner, inbox) => Some((owner, inbox)),
            _ => None,
        };
        let mut destinations: BTreeMap<_, _> = placement.iter().filter_map(end_of).map(|end| (end, 0)).collect();
        destinations.values_mut().zip(0..).for_each(|(destination, number)| *destination = number);
        let destination_of_shard: Vec<_> =
            placement.iter().map(|place| end_of(place).map(|end| destinations[&end])).collect();
        let ends: Vec<_> = destinations.into_keys().collect();
        let waves = ends.chunk_by(|a, b| a.0 == b.0).flat_map(|own| (0..own.len()).map(|at| at.min(WAVES - 1)));
        Self {
            routes: Routes::new(plan, &destination_of_shard, ends.len()).with_classes(plan, &notes.owners),
            waves: waves.collect(),
            ends,
        }
    }
}

/// Which inboxes each batch has yet to reach.
pub(super) struct Deliveries {
    to_all: Destinations,
    to_new: Destinations,
    /// The batches that some inbox of an earlier epoch has not had.
    lacking: FixedBitSet,
}

impl Deliveries {
    /// The whole team must call this. Gives `None` if every inbox is complete. `inventories` are those that the placement
    /// was made from.
    pub fn agree(
        input: &Input,
        plan: &Plan,
        inventories: &[Inventory],
        placement: &[(usize, ShardSource)],
        inboxes: &[Arc<Inbox>],
        notes: &Notes,
    ) -> Result<Option<Self>> {
        let team = input.context.team;
        let to_all = Destinations::new(plan, placement, notes, |_, _| true);
        if to_all.ends.is_empty() {
            return Ok(None);
        }
        let is_old = |owner: usize, inbox| inbox < inventories[owner].inboxes.len();
        let to_new = Destinations::new(plan, placement, notes, |owner, inbox| !is_old(owner, inbox));
        let mut lacking = FixedBitSet::with_capacity(input.batches());
        if to_all.ends.len() > to_new.ends.len() {
            for &(owner, inbox) in &to_all.ends {
                if owner == team.rank() && is_old(owner, inbox) {
                    lacking.extend(inboxes[inbox].had.lock().zeroes());
                }
            }
            lacking = team.all_reduce(lacking, |a, b| &a | &b)?;
        }
        Ok(Some(Self { to_all, to_new, lacking }))
    }

    fn destinations_for(&self, batch: usize) -> &Destinations {
        if self.lacking.contains(batch) { &self.to_all } else { &self.to_new }
    }
}

/// Completes every inbox.
///
/// With `in_waves`, this node holds back the messages of all waves but the first, and `send_held` must send them.
pub(super) fn scatter<const W: usize>(
    input: &Input,
    plan: &Plan,
    deliveries: &Deliveries,
    notes: &Notes,
    inboxes: Vec<Arc<Inbox>>,
    in_waves: bool,
    send_held: impl FnOnce(&Post, Held) -> Result<()>,
) -> Result<()> {
    let is_needed = |number| !deliveries.destinations_for(number).ends.is_empty();
    let tools = || (Cutter::new(plan), Counter::<W>::new(plan), Vec::new(), Sieve::default(), LaterMessages::default());
    input.context.team.exchange_into(Arc::new(Inboxes(inboxes.clone())), |post| {
        let own = deliveries.to_all.ends.iter().filter(|&&(owner, _)| owner == input.context.team.rank());
        let held = in_waves.then(|| Held::new(input.context, plan, own.map(|&(_, at)| inboxes[at].clone()).collect()));
        input.scan(is_needed, tools, |(cutter, counter, spans, sieve, later), number, batch, origin| {
            let destinations = deliveries.destinations_for(number);
            let whole = batch.stretches(spans);
            let sifted = notes.get(number).map(|notes| sieve.sift(whole, plan.k(), &notes, &destinations.routes));
            cutter.cut(sifted.unwrap_or(whole), origin, &destinations.routes, |destination, message| {
                let (owner, inbox) = destinations.ends[destination as usize];
                let tag = (inbox as u64) << BATCH_BITS | number as u64;
                match destinations.waves[destination as usize] {
                    wave @ 1.. if in_waves => later.add(wave, (owner, tag, message)),
                    _ => post.send(owner, tag, message)?,
                }
                Result::<()>::Ok(())
            })?;
            if sifted.is_none() {
                notes.offer(number, cutter.notes(), 4 * whole.packed.len(), input.context.team.pool());
            }
            held.iter().try_for_each(|held| held.keep(later))?;
            Ok(inboxes.iter().try_for_each(|inbox| inbox.condense(counter))?)
        })?;
        held.map_or(Ok(()), |held| send_held(post, held))
    })
}
