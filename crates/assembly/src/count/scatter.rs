//! Cuts the batches into super-k-mers, and delivers each to the owner of its shard exactly once.
//!
//! Each [part](super::parts) of a batch sends one message to each [`Inbox`], which ignores a part that it has already heard from. So after
//! a fault the scatter is simply run again, by whichever node now holds each batch. A batch that has reached all of the
//! old inboxes is cut only for the new ones, from the reads that [touch them](super::notes). If there are no new ones, it is
//! not read at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use thresh_exchange::{Post, Result};
use thresh_table::{Counter, Cutter, Plan, Routes, Sieve};

use super::inbox::{self, Inbox, Inboxes};
use super::input::Input;
use super::notes::Notes;
use super::placement::{Inventory, ShardSource};
use super::quarters::{QUARTERS, runs_of, stretches_in};
use super::waves::{Held, LaterMessages, WAVES};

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
    /// The whole team must call this. `inventories` are those that the placement was made from.
    pub fn agree(
        input: &Input,
        plan: &Plan,
        inventories: &[Inventory],
        placement: &[(usize, ShardSource)],
        inboxes: &[Arc<Inbox>],
        notes: &Notes,
    ) -> Result<Self> {
        let team = input.context.team;
        let to_all = Destinations::new(plan, placement, notes, |_, _| true);
        let is_old = |owner: usize, inbox| inbox < inventories[owner].inboxes.len();
        let to_new = Destinations::new(plan, placement, notes, |owner, inbox| !is_old(owner, inbox));
        let mut lacking = FixedBitSet::with_capacity(input.batches());
        if to_all.ends.len() > to_new.ends.len() {
            for &(owner, inbox) in &to_all.ends {
                if owner == team.rank() && is_old(owner, inbox) {
                    inboxes[inbox].add_lacking(&mut lacking);
                }
            }
            lacking = team.all_reduce(lacking, |a, b| &a | &b)?;
        }
        Ok(Self { to_all, to_new, lacking })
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
            let (whole, mut clipped) = (batch.stretches(spans), Vec::new());
            for quarters in runs_of(number, whole, plan.k()) {
                // Only a batch of one part has notes.
                let some = match quarters.len() {
                    QUARTERS => {
                        notes.get(number).map(|notes| sieve.sift(whole, plan.k(), &notes, &destinations.routes))
                    }
                    _ => Some(stretches_in(whole, &quarters, plan.k(), &mut clipped)),
                };
                cutter.cut(some.unwrap_or(whole), origin, &destinations.routes, |destination, message| {
                    let (owner, inbox) = destinations.ends[destination as usize];
                    let tag = inbox::tag(inbox, &quarters);
                    match destinations.waves[destination as usize] {
                        wave @ 1.. if in_waves => later.add(wave, (owner, tag, message)),
                        _ => post.send(owner, tag, message)?,
                    }
                    Result::<()>::Ok(())
                })?;
                if some.is_none() {
                    notes.offer(number, cutter.notes(), 4 * whole.packed.len(), input.context.team.pool());
                }
                held.iter().try_for_each(|held| held.keep(later))?;
            }
            Ok(inboxes.iter().try_for_each(|inbox| inbox.condense(counter))?)
        })?;
        held.map_or(Ok(()), |held| send_held(post, held))
    })
}
