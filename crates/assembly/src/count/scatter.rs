//! Cuts the batches into super-k-mers, and sends those to their owners exactly once.
//!
//! The shards that an owner takes on at one time make an [`Inbox`]. Each batch sends each inbox one message, even an
//! empty one, and the inbox keeps a bit for each batch: it ignores a message that it has had, and is complete when it
//! has had all. So an interrupted scatter is simply done again, by whoever now holds each batch. A batch that all old
//! inboxes have had is cut only for new ones, and if there are none it is not read at all.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::{Result, Sink};
use thresh_pool::Pool;
use thresh_table::{Bins, Counter, Cutter, Plan, Routes};

use super::input::Input;
use super::placement::{Inventory, Means};

/// A message's tag is its inbox's index above its batch's number.
const BATCH_BITS: u32 = 48;

pub(super) struct Inbox {
    pub bins: Bins,
    had: Mutex<FixedBitSet>,
    /// Part of a message may have been added, so no count from this bins can be trusted.
    is_spoilt: AtomicBool,
}

impl Inbox {
    pub fn new(plan: &Plan, shards: &[u32], batches: usize, pool: &Arc<Pool>) -> Self {
        let had = Mutex::new(FixedBitSet::with_capacity(batches));
        Self { bins: Bins::new(plan, shards, pool), had, is_spoilt: AtomicBool::new(false) }
    }

    fn condense<const W: usize>(&self, counter: &mut Counter<W>) -> io::Result<()> {
        counter.condense(&self.bins).inspect_err(|_| self.is_spoilt.store(true, Relaxed))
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
        inbox.bins.add(message).inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))
    }
}

/// Where the messages of one batch go.
struct Destinations {
    routes: Routes,
    /// The owner and the inbox of each destination.
    ends: Vec<(usize, usize)>,
}

impl Destinations {
    /// To the incomplete inboxes for which `wanted(owner, index)` holds.
    fn new(plan: &Plan, placement: &[(usize, Means)], wanted: impl Fn(usize, usize) -> bool) -> Self {
        let end_of = |&(owner, means): &(usize, Means)| match means {
            Means::Incomplete(inbox) if wanted(owner, inbox) => Some((owner, inbox)),
            _ => None,
        };
        let mut destinations: BTreeMap<_, _> = placement.iter().filter_map(end_of).map(|end| (end, 0)).collect();
        destinations.values_mut().zip(0..).for_each(|(destination, number)| *destination = number);
        let destination_of_shard: Vec<_> =
            placement.iter().map(|place| end_of(place).map(|end| destinations[&end])).collect();
        Self {
            routes: Routes::new(plan, &destination_of_shard, destinations.len()),
            ends: destinations.into_keys().collect(),
        }
    }
}

/// Which inboxes each batch has yet to reach.
struct Itinerary {
    to_all: Destinations,
    to_new: Destinations,
    /// The batches that some inbox of an earlier epoch has not had.
    lacking: FixedBitSet,
}

impl Itinerary {
    /// The whole team must call this. Gives `None` if every inbox is complete.
    fn agree(
        input: &Input,
        plan: &Plan,
        inventories: &[Inventory],
        placement: &[(usize, Means)],
        inboxes: &[Arc<Inbox>],
    ) -> Result<Option<Self>> {
        let team = input.context.team;
        let to_all = Destinations::new(plan, placement, |_, _| true);
        if to_all.ends.is_empty() {
            return Ok(None);
        }
        let is_old = |owner: usize, inbox| inbox < inventories[owner].inboxes.len();
        let to_new = Destinations::new(plan, placement, |owner, inbox| !is_old(owner, inbox));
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

/// Completes every inbox that `placement` uses. `inventories` are those that it was made from.
pub(super) fn scatter<const W: usize>(
    input: &Input,
    plan: &Plan,
    inventories: &[Inventory],
    placement: &[(usize, Means)],
    inboxes: Vec<Arc<Inbox>>,
) -> Result<()> {
    let Some(itinerary) = Itinerary::agree(input, plan, inventories, placement, &inboxes)? else { return Ok(()) };
    let is_needed = |number| !itinerary.destinations_for(number).ends.is_empty();
    let tools = || (Cutter::new(plan), Counter::<W>::new(plan), Vec::new());
    input.context.team.exchange_into(Arc::new(Inboxes(inboxes.clone())), |post| {
        input.scan(is_needed, tools, |(cutter, counter, spans), number, batch, origin| {
            let destinations = itinerary.destinations_for(number);
            cutter.cut(batch.stretches(spans), origin, &destinations.routes, |destination, message| {
                let (owner, inbox) = destinations.ends[destination as usize];
                post.send(owner, (inbox as u64) << BATCH_BITS | number as u64, message)
            })?;
            Ok(inboxes.iter().try_for_each(|inbox| inbox.condense(counter))?)
        })
    })
}
