//! Trims adapters, low-quality tails and poly-G tails, so that the stages see only trimmed reads.
//!
//! Saved batches stay the reads as given. One pass over them finds the tails that are to go, and adds up what remains.
//! Each node remembers the tails of the batches that it has seen, and hands the stages a view of each batch that shares
//! its bytes and leaves the tails out. The tails depend only on the batch, so a node that takes over a batch from
//! another, or has restarted, simply finds them again. A node that reads a batch from a file finds its tails at once, since
//! decompression leaves most cores idle.

mod kernel;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_reads::{Batch, Summary};
use thresh_report::Trimming;

use self::kernel::Tails;
use crate::checkpoint::{Role, Slot, save_value};
use crate::context::Context;
use crate::progress::Phase;
use crate::reads::{BatchStore, Reads, WorkStealing};
use crate::stage::digest;

const TRIM: Phase = Phase::named("trim");

/// Remembered tails take at most one part in this many of a node's memory. Any others are found again in each pass.
const MEMORY_DIVISOR: u64 = 128;

/// The tails that a node has found so far. It keeps them when the team changes.
#[derive(Default)]
pub struct TailCache(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// The key is the digest of the batch, and whether it holds mate pairs.
    tails: HashMap<(u64, bool), FoundTails>,
    bytes: u64,
}

/// The tails of one batch, and their totals.
type FoundTails = (Arc<[Range<u32>]>, Trimming);

impl TailCache {
    /// Finds the tails of a batch ahead of time, if a node with this much memory has room to remember them.
    pub fn prepare(&self, batch: &Batch, has_mate_pairs: bool, memory: u64) {
        if self.0.lock().bytes < memory / MEMORY_DIVISOR {
            self.trim(batch, has_mate_pairs, memory);
        }
    }

    /// Gives the batch without its tails, and their totals. It finds and remembers the tails unless they are known.
    fn trim(&self, batch: &Batch, has_mate_pairs: bool, memory: u64) -> (Batch, Trimming) {
        let key = (batch.digest(), has_mate_pairs);
        let known = self.0.lock().tails.get(&key).cloned();
        let (spans, totals) = known.unwrap_or_else(|| {
            let Tails { spans, totals } = if has_mate_pairs { Tails::of_mate_pairs(batch) } else { Tails::of(batch) };
            let (found, mut cache) = ((Arc::<[_]>::from(spans), totals), self.0.lock());
            if cache.bytes < memory / MEMORY_DIVISOR && cache.tails.insert(key, found.clone()).is_none() {
                cache.bytes += size_of_val(&*found.0) as u64;
            }
            found
        });
        (batch.without_tails(spans), totals)
    }
}

/// The reads of a job after trimming. If the options ask for none, they are the reads as given.
pub struct TrimmedReads<'a> {
    given: &'a Context<'a>,
    cache: &'a TailCache,
    digest: u64,
    totals: Option<Totals>,
}

#[derive(Default, Serialize, Deserialize)]
struct Totals {
    remaining: Summary,
    trimmed: Trimming,
}

impl<'a> TrimmedReads<'a> {
    /// Trims the reads of `given`, unless a checkpoint already has the totals. The whole team must call this.
    pub fn new(given: &'a Context<'a>, cache: &'a TailCache) -> Result<Self> {
        let mut reads = Self { given, cache, digest: digest(&(given.reads.digest, "trim")), totals: None };
        if given.options.trim {
            let slot = Slot { checkpoints: given.checkpoints, key: reads.digest, role: Role::Replacement };
            reads.totals = Some(match slot.find()? {
                Some(checkpoint) => checkpoint.summary(),
                None => save_value(reads.add_up()?, slot)?,
            });
        }
        Ok(reads)
    }

    /// The context in which stages read the trimmed reads.
    pub fn context(&self) -> Context<'_> {
        let mut reads = self.given.reads.clone();
        if let Some(totals) = &self.totals {
            reads = Reads { digest: self.digest, summary: &totals.remaining, store: self, ..reads };
        }
        Context { reads, node: self.given.node.clone(), ..*self.given }
    }

    /// How much was trimmed in the whole job, if trimming is on.
    pub fn trimming(&self) -> Option<Trimming> {
        self.totals.as_ref().map(|totals| totals.trimmed)
    }

    fn trim(&self, number: usize, batch: &Batch) -> (Batch, Trimming) {
        self.cache.trim(batch, self.given.reads.has_mate_pairs(number), self.given.node.memory)
    }

    fn add_up(&self) -> Result<Totals> {
        let context = self.given;
        context.enter(0, TRIM);
        let visit = |totals: &mut Totals, number, batch: &Batch| {
            let (batch, trimmed) = self.trim(number, batch);
            totals.remaining.merge(&batch.summary());
            totals.trimmed += trimmed;
            Ok(())
        };
        let own = context.scan_reads(|_| true, Totals::default, visit)?;
        let totals = context.team.all_reduce(own.into_iter().fold(Totals::default(), Totals::merge), Totals::merge)?;
        let (Totals { remaining, trimmed }, given) = (&totals, context.reads.summary.bases);
        context.verify("the trimmed and the remaining bases", trimmed.bases() + remaining.bases, given)?;
        if context.team.rank() == 0 {
            tracing::info!("{}", trimmed.describe(given));
        }
        Ok(totals)
    }
}

impl BatchStore for TrimmedReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        Ok(self.trim(number, &self.given.reads.store.get(number)?).0)
    }

    fn begin_scan(&self, is_wanted: &dyn Fn(usize) -> bool) -> Box<dyn WorkStealing + '_> {
        self.given.reads.store.begin_scan(is_wanted)
    }
}

impl Totals {
    fn merge(mut self, other: Self) -> Self {
        self.remaining.merge(&other.remaining);
        self.trimmed += other.trimmed;
        self
    }
}
