//! Keeps a node's regrouped batches in its pool, and lets a faster node take some over.
//!
//! No other node has a copy, so such a batch is sent, and stays with its taker. That costs a slow node a third of the work that it is spared.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Inputs, SharedTasks, Task, TaskKind, Team};
use thresh_pool::{Pool, Priority, Reservation, Spill, SpillCell};
use thresh_reads::Batch;
use thresh_shuffle::{RecordBuckets, Word};

use super::Regrouped;
use super::bucket::{PADDING_WORDS, sort};
use crate::context::{Context, Node};
use crate::reads::{BatchStore, LoneBatches};

/// A word of a bucket has about so many bases.
const BASES_PER_WORD: usize = 26;
const BASES_PER_BYTE: usize = 4;

/// One batch on one node.
pub(super) struct Kept {
    /// How many other nodes have had it before.
    pub moves: u8,
    about_bases: usize,
    form: Mutex<Form>,
}

/// A bucket is sorted when it is first read, and stays so if memory is not short.
enum Form {
    /// Some buckets, and its place among those.
    Unsorted(Arc<RecordBuckets>, usize),
    Sorted(SpillCell<Sorted>),
}

impl Form {
    fn sorted(batch: &Batch, pool: &Arc<Pool>) -> io::Result<Self> {
        SpillCell::with_priority(Sorted(batch.clone()), Priority::Low, pool).map(Self::Sorted)
    }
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

impl Kept {
    pub fn of_bucket(buckets: Arc<RecordBuckets>, at: usize) -> Self {
        Self { moves: 0, about_bases: buckets.words_in(at) * BASES_PER_WORD, form: Form::Unsorted(buckets, at).into() }
    }

    fn read(&self, pool: &Arc<Pool>) -> io::Result<Batch> {
        let (mut form, mut words) = (self.form.lock(), Vec::new());
        match &*form {
            Form::Sorted(cell) => return Ok(cell.read()?.0.clone()),
            Form::Unsorted(buckets, at) => {
                words.reserve_exact(buckets.words_in(*at) + PADDING_WORDS);
                buckets.scan(*at, |more| words.extend_from_slice(more))?;
            }
        }
        words.extend([Word::default(); PADDING_WORDS]);
        let batch = sort(&words);
        if !pool.is_short() {
            *form = Form::sorted(&batch, pool)?;
        }
        Ok(batch)
    }
}

/// The regrouped batches that a node can read during one stage.
pub struct RegroupedStore<'a> {
    regrouped: &'a Regrouped,
    team: &'a Team,
    node: &'a Node<'a>,
}

impl<'a> RegroupedStore<'a> {
    pub(super) fn new(regrouped: &'a Regrouped, context: &'a Context) -> Self {
        Self { regrouped, team: context.team, node: &context.node }
    }

    fn kept(&self, number: usize) -> Arc<Kept> {
        self.regrouped.0.lock().batches[&number].clone()
    }
}

impl LoneBatches for RegroupedStore<'_> {
    fn share(&self, own: Vec<usize>) -> SharedTasks<'_> {
        let bytes = own.iter().map(|&number| self.kept(number).about_bases / BASES_PER_BYTE).collect();
        // The inputs outlive the pass, and must not keep the batches from being dropped.
        let kept = BTreeMap::from_iter(own.iter().map(|&number| (number, Arc::downgrade(&self.kept(number)))));
        let pool = self.team.pool().clone();
        let pack = move |number| {
            let kept = kept[&number].upgrade().ok_or_else(|| io::Error::other("the pass is over"))?;
            Ok([&[kept.moves.saturating_add(1)], &kept.read(&pool)?.bytes()[..]].concat())
        };
        self.team.share(TaskKind::Portable, own, Some(Inputs::new(bytes, pack)))
    }

    fn make_ready(&self, task: &Task) -> io::Result<Option<Reservation>> {
        let pool = self.team.pool();
        if let Some(input) = &task.input {
            tracing::debug!("the regrouped batch {} has been taken over", task.number);
            let batch = Batch::decode(input.slice(1..)).map_err(io::Error::other)?;
            let (about_bases, form) = (input.len() * BASES_PER_BYTE, Form::sorted(&batch, pool)?.into());
            self.regrouped.0.lock().batches.insert(task.number, Arc::new(Kept { moves: input[0], about_bases, form }));
        }
        let bytes = self.node.workload.beyond_thread(self.kept(task.number).about_bases as u64) as usize;
        (bytes > 0).then(|| pool.reserve(bytes)).transpose()
    }

    fn release(&self, number: usize) {
        if self.node.memory < self.node.workload.liked() {
            self.regrouped.0.lock().batches.remove(&number);
        }
    }
}

impl BatchStore for RegroupedStore<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        self.kept(number).read(self.team.pool())
    }
}
