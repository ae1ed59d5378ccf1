//! Regroups the reads by their place in the genome, so that the piles and the table have less to send.
//!
//! Reads that overlap send much the same marks and super-k-mers, but they lie on different nodes. So each read first goes to the owner of its
//! [`locus`], in one [`hop`]. The owner sorts each [`bucket`] into a new batch, in which those that overlap are neighbours. The messages of
//! such a batch say only how they differ, and a batch may move on to a faster node's [`store`].
//! Letters other than ACGT split a read here, and mates are parted, so the pairs use the saved batches.
//! `journal/regrouping-reads.md` has the choices and the figures.
//!
//! # Faults
//!
//! Each new batch is a pure function of the reads and of the number of new batches, byte for byte. They have no second copy.
//! Before each use, the team makes those again that no member has, and so whatever has been computed from the lost ones still holds.
//! There are as many as saved ones, unless the first team has [begun](crate::EarlyStart) before it knew that number.

mod bucket;
mod hop;
mod locus;
mod store;

use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_reads::Batch;

pub(crate) use self::hop::{Hop, Sender};
use self::store::Kept;
pub use self::store::RegroupedStore;
use crate::checkpoint::digest;
use crate::context::Context;
use crate::reads::Reads;

/// The regrouped batches that one node has. It keeps them when its team changes.
#[derive(Default)]
pub(crate) struct Regrouped(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// The digest of the reads, and the number of new batches in the whole team.
    layout: (u64, usize),
    batches: BTreeMap<usize, Arc<Kept>>,
    /// What the present team has sent during the reading.
    head_start: Option<(Arc<Hop>, Vec<usize>)>,
}

impl Regrouped {
    /// Gives the next hop what this team has sent early, or takes back what an earlier one has.
    pub fn set_head_start(&self, head_start: Option<(Arc<Hop>, Vec<usize>)>) {
        self.0.lock().head_start = head_start;
    }

    /// Agrees on the number of new batches, and leaves each only with the member that got it last. The whole team must call this.
    pub fn agree<'a>(&'a self, context: &Context) -> Result<Regrouping<'a>> {
        let (team, reads, regrouped) = (context.team, &context.reads, self);
        if !context.tuning.regroups {
            return Ok(Regrouping { regrouped, batches: None, missing: Vec::new(), begun: None });
        }
        let head_start = self.0.lock().head_start.take();
        if let Some((hop, sent)) = head_start
            && let Some(had) = sent_batches(context, sent)
        {
            let batches = hop.buckets();
            *self.0.lock() = Held { layout: (reads.digest, batches), ..Held::default() };
            let missing = (0..batches).collect();
            return Ok(Regrouping { regrouped, batches: Some(batches), missing, begun: Some((hop, had)) });
        }
        let numbers = Vec::from_iter(self.0.lock().batches.iter().map(|(&number, kept)| (number, kept.moves)));
        let own = (self.0.lock().layout, numbers);
        let all = team.all_gather(own)?;
        let layouts = all.iter().map(|it| it.0).filter(|&(digest, batches)| digest == reads.digest && batches > 0);
        let layout = layouts.max().unwrap_or((reads.digest, reads.batches));
        let mut keepers = vec![None; layout.1];
        for (rank, (_, numbers)) in all.iter().enumerate().filter(|it| it.1.0 == layout) {
            numbers.iter().for_each(|&(number, moves)| keepers[number] = keepers[number].max(Some((moves, rank))));
        }
        let mut held = self.0.lock();
        let is_same = std::mem::replace(&mut held.layout, layout) == layout;
        held.batches.retain(|&number, _| is_same && keepers[number].is_some_and(|it| it.1 == team.rank()));
        let missing = (0..layout.1).filter(|&number| keepers[number].is_none()).collect();
        Ok(Regrouping { regrouped, batches: Some(layout.1), missing, begun: None })
    }

    /// Drops all batches.
    pub fn clear(&self) {
        self.0.lock().batches.clear();
    }
}

/// What a team has agreed on.
pub(crate) struct Regrouping<'a> {
    regrouped: &'a Regrouped,
    /// The number of new batches, if the job regroups its reads.
    pub batches: Option<usize>,
    /// Those that no member has.
    missing: Vec<usize>,
    /// A hop that fills all of them, and the saved batches that it has had.
    begun: Option<(Arc<Hop>, FixedBitSet)>,
}

impl Regrouping<'_> {
    /// Gives `work` a context whose reads are the regrouped ones, if the job regroups them. The whole team must call this.
    pub fn with<T>(self, context: &Context, work: impl FnOnce(&Context) -> Result<T>) -> Result<T> {
        let (Some(batches), regrouped) = (self.batches, self.regrouped) else { return work(context) };
        if !self.missing.is_empty() {
            self.fill(context, batches)?;
        }
        let store = &RegroupedStore::new(regrouped, context);
        let share = regrouped.0.lock().batches.keys().copied().collect();
        let digest = digest(&(context.reads.digest, "regrouped", batches));
        let reads = Reads { digest, batches, lanes: &[], share, store, regrouped: Some(store), ..context.reads };
        work(&Context { reads, node: context.node.clone(), ..*context })
    }

    fn fill(self, context: &Context, batches: usize) -> Result<()> {
        let (team, shares) = (context.team, Vec::from_iter(context.team.shares().all().map(u64::from)));
        let anew = || (Arc::new(Hop::new(team, batches, &self.missing, &shares)), FixedBitSet::new());
        let (hop, had) = self.begun.unwrap_or_else(anew);
        team.exchange_into(hop.clone(), |post| {
            let send = |sender: &mut Sender, _, batch: &Batch| sender.send(team, &hop, batch, post);
            context.scan_reads(|number| !had.contains(number), Sender::default, send).map(drop)
        })?;
        let (buckets, numbers) = hop.finish(team.rank())?;
        let kept = |at| Arc::new(Kept::of_bucket(buckets.clone(), at));
        self.regrouped.0.lock().batches.extend(numbers.zip((0..buckets.count()).map(kept)));
        Ok(())
    }
}

/// Gives the batches that were `sent` as a set, unless some of their reads are not counted after all.
pub(crate) fn sent_batches(context: &Context, sent: Vec<usize>) -> Option<FixedBitSet> {
    let (count, all) = (context.withheld.is_none().then_some(sent.len())?, context.reads.batches);
    let by = if context.tuning.follows_another_team { " by an earlier team" } else { "" };
    if context.team.rank() == 0 {
        tracing::info!("{count} of {all} batches were sent during the reading{by}");
    }
    Some(FixedBitSet::from_iter(sent))
}
