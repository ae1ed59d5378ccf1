//! Regroups the reads by their place in the genome, so that the piles and the table have less to send.
//!
//! Reads that overlap send much the same marks and super-k-mers, but they lie on different nodes. So each read first goes to the owner of its
//! [`locus`], in one [`hop`]. The owner sorts each [`bucket`] into a new batch, in which those that overlap are neighbours. The messages of
//! such a batch say only how they differ. Letters other than ACGT split a read here, and mates are parted, so the pairs use the saved batches.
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

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_pool::{Pool, Priority, Spill, SpillCell};
use thresh_reads::Batch;
use thresh_shuffle::RecordBuckets;

pub(crate) use self::hop::{Hop, Sender};
use crate::context::Context;
use crate::count::Sent;
use crate::memory::Workload;
use crate::reads::{BatchStore, Reads};
use crate::stage::digest;

/// A word of a bucket has about so many bases.
const BASES_PER_WORD: u64 = 26;

/// The regrouped batches that one node has. It keeps them when its team changes.
#[derive(Default)]
pub(crate) struct Regrouped(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// The digest of the reads, and the number of new batches in the whole team.
    layout: (u64, usize),
    batches: BTreeMap<usize, Arc<Kept>>,
    /// What the present team has sent during the reading.
    head_start: Option<(Arc<Hop>, Sent)>,
}

struct Kept {
    about_bases: u64,
    form: Mutex<Form>,
}

/// A bucket is sorted when it is first read, and stays so if memory is not short.
enum Form {
    /// Some buckets, and its place among those.
    Unsorted(Arc<RecordBuckets>, usize),
    Sorted(SpillCell<Sorted>),
}

impl Drop for Form {
    fn drop(&mut self) {
        if let Self::Unsorted(buckets, at) = self {
            buckets.clear(*at);
        }
    }
}

struct Sorted(Batch);

impl Spill for Sorted {
    fn heap_bytes(&self) -> usize {
        self.0.bytes().len()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        self.0.bytes()[..].into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Self(Batch::decode(bytes.to_vec().into()).expect("this node has made it"))
    }
}

impl Regrouped {
    /// Gives the next hop what this team has sent early, or takes back what an earlier one has.
    pub fn set_head_start(&self, head_start: Option<(Arc<Hop>, Sent)>) {
        self.0.lock().head_start = head_start;
    }

    /// Agrees on the number of new batches, and leaves each with at most one member. The whole team must call this.
    pub fn agree<'a>(&'a self, context: &Context) -> Result<Regrouping<'a>> {
        let (team, reads, regrouped) = (context.team, &context.reads, self);
        if !context.tuning.regroups {
            return Ok(Regrouping { regrouped, batches: None, missing: Vec::new(), begun: None });
        }
        let head_start = self.0.lock().head_start.take();
        if let Some((hop, sent)) = head_start
            && let Some(had) = sent.of_team(context)?
        {
            let batches = hop.buckets();
            *self.0.lock() = Held { layout: (reads.digest, batches), ..Held::default() };
            let missing = (0..batches).collect();
            return Ok(Regrouping { regrouped, batches: Some(batches), missing, begun: Some((hop, had)) });
        }
        let numbers = Vec::from_iter(self.0.lock().batches.keys().copied());
        let own = (self.0.lock().layout, numbers);
        let all = team.all_gather(own)?;
        let layouts = all.iter().map(|it| it.0).filter(|&(digest, batches)| digest == reads.digest && batches > 0);
        let layout = layouts.max().unwrap_or((reads.digest, reads.batches));
        let mut keepers = vec![None; layout.1];
        for (rank, (_, numbers)) in all.iter().enumerate().filter(|it| it.1.0 == layout) {
            numbers.iter().for_each(|&number| keepers[number] = Some(rank));
        }
        let mut held = self.0.lock();
        let is_same = std::mem::replace(&mut held.layout, layout) == layout;
        held.batches.retain(|&number, _| is_same && keepers[number] == Some(team.rank()));
        let missing = (0..layout.1).filter(|&number| keepers[number].is_none()).collect();
        Ok(Regrouping { regrouped, batches: Some(layout.1), missing, begun: None })
    }

    /// Drops one batch.
    pub fn forget(&self, number: usize) {
        let forgotten = self.0.lock().batches.remove(&number);
        drop(forgotten);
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
        let store = &Store(regrouped, context.team.pool(), &context.node.workload);
        let share = regrouped.0.lock().batches.keys().copied().collect();
        let digest = digest(&(context.reads.digest, "regrouped", batches));
        let reads = Reads { digest, batches, lanes: &[], share, store, are_regrouped: true, ..context.reads };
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
        let kept = |at| {
            let about_bases = buckets.words_in(at) as u64 * BASES_PER_WORD;
            Arc::new(Kept { about_bases, form: Mutex::new(Form::Unsorted(buckets.clone(), at)) })
        };
        self.regrouped.0.lock().batches.extend(numbers.zip((0..buckets.count()).map(kept)));
        Ok(())
    }
}

struct Store<'a>(&'a Regrouped, &'a Arc<Pool>, &'a Workload);

impl BatchStore for Store<'_> {
    fn unforeseen_bytes(&self, number: usize) -> usize {
        self.2.beyond_thread(self.0.0.lock().batches[&number].about_bases) as usize
    }

    fn get(&self, number: usize) -> io::Result<Batch> {
        let (Self(Regrouped(held), pool, _), mut words) = (self, Vec::new());
        let kept = held.lock().batches[&number].clone();
        let mut form = kept.form.lock();
        match &*form {
            Form::Sorted(cell) => return Ok(cell.read()?.0.clone()),
            Form::Unsorted(buckets, at) => {
                words.reserve_exact(buckets.words_in(*at));
                buckets.scan(*at, |more| words.extend_from_slice(more))?;
            }
        }
        let batch = bucket::sort(&words);
        if !pool.is_short() {
            *form = Form::Sorted(SpillCell::with_priority(Sorted(batch.clone()), Priority::Low, pool)?);
        }
        Ok(batch)
    }
}
