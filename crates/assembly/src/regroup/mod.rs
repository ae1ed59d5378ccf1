//! Regroups the reads by their place in the genome, so that the piles and the table have less to send.
//!
//! Reads that overlap send much the same marks and super-k-mers, but they lie on different nodes. So each read first goes to the owner of its
//! [`locus`], in one [`hop`]. The owner sorts each [`bucket`] into a new batch, in which those that overlap are neighbours. The messages of
//! such a batch say only how they differ. Letters other than ACGT split a read here, and mates are parted, so the pairs use the saved batches.
//! `journal/regrouping-reads.md` has the choices and the figures.
//!
//! # Faults
//!
//! There are as many new batches as saved ones, and each is a pure function of the reads, byte for byte. They have no second copy.
//! Before each use, the team makes those again that no member has, and so whatever has been computed from the lost ones still holds.

mod bucket;
mod hop;
mod locus;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_pool::{Pool, Priority, Spill, SpillCell};
use thresh_reads::Batch;
use thresh_shuffle::RecordBuckets;

use self::hop::NOBODY;
use crate::context::Context;
use crate::reads::{BatchStore, Reads};
use crate::stage::digest;

/// The regrouped batches that one node has. It keeps them when its team changes.
#[derive(Default)]
pub(crate) struct Regrouped(Mutex<Held>);

#[derive(Default)]
struct Held {
    /// The digest of the reads.
    digest: u64,
    batches: BTreeMap<usize, Arc<Mutex<Form>>>,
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
    /// Gives `work` a context whose reads are the regrouped ones, if the job regroups them. The whole team must call this.
    pub fn with<T>(&self, context: &Context, work: impl FnOnce(&Context) -> Result<T>) -> Result<T> {
        if !context.tuning.regroups {
            return work(context);
        }
        self.complete(context)?;
        let (store, share) = (&Store(self, context.team.pool()), self.0.lock().batches.keys().copied().collect());
        let digest = digest(&(context.reads.digest, "regrouped"));
        let reads = Reads { digest, share, store, are_regrouped: true, ..context.reads };
        work(&Context { reads, node: context.node.clone(), ..*context })
    }

    /// Drops one batch.
    pub fn forget(&self, number: usize) {
        let forgotten = self.0.lock().batches.remove(&number);
        drop(forgotten);
    }

    /// Drops all batches.
    pub fn clear(&self) {
        *self.0.lock() = Held::default();
    }

    /// Leaves each batch with exactly one member. Those that none has are dealt out by the members' shares.
    fn complete(&self, context: &Context) -> Result<()> {
        let (team, Reads { digest, batches, .. }) = (context.team, &context.reads);
        if self.0.lock().digest != *digest {
            *self.0.lock() = Held { digest: *digest, ..Held::default() };
        }
        let (own, mut keepers) = (Vec::from_iter(self.0.lock().batches.keys().copied()), vec![None; *batches]);
        for (rank, numbers) in team.all_gather(own)?.into_iter().enumerate() {
            numbers.into_iter().for_each(|number| keepers[number] = Some(rank));
        }
        self.0.lock().batches.retain(|&number, _| keepers[number] == Some(team.rank()));
        let missing = Vec::from_iter((0..*batches).filter(|&number| keepers[number].is_none()));
        if missing.is_empty() {
            return Ok(());
        }
        let (shares, spacing, mut owners) = (team.shares(), u64::MAX / missing.len() as u64, vec![NOBODY; *batches]);
        (0..).zip(&missing).for_each(|(at, &it)| owners[it] = shares.rank_of(at * spacing + spacing / 2) as u16);
        let buckets = hop::fill(context, &owners)?;
        let own = missing.into_iter().filter(|&number| usize::from(owners[number]) == team.rank()).enumerate();
        let unsorted = |(at, number)| (number, Arc::new(Mutex::new(Form::Unsorted(buckets.clone(), at))));
        self.0.lock().batches.extend(own.map(unsorted));
        Ok(())
    }
}

struct Store<'a>(&'a Regrouped, &'a Arc<Pool>);

impl BatchStore for Store<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        let (Self(Regrouped(held), pool), mut words) = (self, Vec::new());
        let form = held.lock().batches[&number].clone();
        let mut form = form.lock();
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
