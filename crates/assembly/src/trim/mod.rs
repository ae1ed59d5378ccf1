//! Trims adapters, low-quality tails and poly-G tails, so that the stages see only trimmed reads.
//!
//! Saved batches stay the reads as given. One pass over them finds the tails that are to go, and adds up what remains.
//! Each node remembers the tails of the batches that it has seen, and hands the stages a view of each batch that shares
//! its bytes and leaves the tails out. The tails depend only on the batch, so a node that takes over a batch from
//! another, or has restarted, simply finds them again. A node that reads a batch from a file finds its tails and its totals at
//! once, while it is in the cache. The pass then need not read a batch of pairs at all.

mod cache;
mod kernel;
mod stems;
#[cfg(test)]
mod tests;
mod words;

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_reads::{Batch, Glued, JointSample, Summary};
use thresh_report::Trimming;
use thresh_rules::library::ReadLengths;

use self::cache::BatchTotals;
pub use self::cache::TailCache;
use crate::checkpoint::{Role, Slot, digest, save_value};
use crate::context::Context;
use crate::progress::Phase;
use crate::reads::{BatchStore, LaneLengths, Reads};

const TRIM: Phase = Phase::named("trim");

/// The reads of a job after trimming. If the options ask for none, they are the reads as given.
pub struct TrimmedReads<'a> {
    given: &'a Context<'a>,
    cache: &'a TailCache,
    digest: u64,
    totals: Option<Totals>,
    lengths: Vec<ReadLengths>,
}

#[derive(Default, Serialize, Deserialize)]
struct Totals {
    remaining: Summary,
    trimmed: Trimming,
    lengths: LaneLengths,
    glued: Option<Glued>,
}

impl<'a> TrimmedReads<'a> {
    /// Trims the reads of `given`, unless a checkpoint already has the totals. The whole team must call this.
    pub fn new(given: &'a Context<'a>, cache: &'a TailCache) -> Result<Self> {
        let mut reads =
            Self { given, cache, digest: digest(&(given.reads.digest, "trim")), totals: None, lengths: Vec::new() };
        if given.options.trim && given.withheld.is_some_and(|it| it.shows_long_reads()) {
            return Ok(reads);
        } else if given.options.trim {
            let slot = Slot { checkpoints: given.checkpoints, key: reads.digest, role: Role::Replacement };
            reads.totals = Some(match slot.find()? {
                Some(checkpoint) => checkpoint.summary(),
                None => save_value(reads.add_up()?, slot)?,
            });
        }
        reads.lengths = match &reads.totals {
            Some(totals) => totals.lengths.list(given.reads.lanes.len()),
            None if given.options.unitigs => Vec::new(),
            None => LaneLengths::of_team(given.team, &given.reads)?.list(given.reads.lanes.len()),
        };
        Ok(reads)
    }

    /// The context in which stages read the trimmed reads.
    pub fn context(&self) -> Context<'_> {
        let mut reads = Reads { lengths: &self.lengths, ..self.given.reads.clone() };
        if let Some(totals) = &self.totals {
            reads = Reads { digest: self.digest, summary: &totals.remaining, store: self, ..reads };
        }
        Context { reads, node: self.given.node.clone(), ..*self.given }
    }

    /// How much was trimmed in the whole job, if trimming is on.
    pub fn trimming(&self) -> Option<Trimming> {
        self.totals.as_ref().map(|totals| totals.trimmed)
    }

    /// The single reads that are two mates glued together, if there are any and trimming is on.
    pub fn glued(&self) -> Option<Glued> {
        self.totals.as_ref()?.glued
    }

    fn add_up(&self) -> Result<Totals> {
        let context = self.given;
        context.enter(0, TRIM);
        let given = context.reads.summary.bases;
        let (reads, mut known, mut are_known) = (&context.reads, Totals::default(), BTreeSet::new());
        for &number in &reads.share {
            let totals = reads.store.digest(number).and_then(|it| self.cache.known_totals(it, reads.given_as(number)));
            // Single reads have yet to be searched for joints.
            if let Some(totals) = totals.filter(|it| it.lengths.singles == 0) {
                known.add(reads.lane_of(number), &totals);
                are_known.insert(number);
            }
        }
        context.progress.expect(are_known.len());
        are_known.iter().for_each(|_| context.progress.advance());
        let visit = |(totals, joints): &mut (Totals, JointSample), number, batch: &Batch| {
            joints.add(batch, given);
            totals.add(reads.lane_of(number), &self.cache.totals(batch, reads.given_as(number), context.node.memory));
            Ok(())
        };
        let merge = |a: (Totals, JointSample), b: (Totals, JointSample)| (a.0.merge(b.0), a.1.merge(b.1));
        let scanned = context.scan_reads(|it| !are_known.contains(&it), Default::default, visit)?;
        let own = scanned.into_iter().fold((known, JointSample::default()), merge);
        let (totals, joints) = context.team.all_reduce(own, merge)?;
        let Totals { remaining, trimmed, .. } = &totals;
        context.verify("the trimmed and the remaining bases", trimmed.bases() + remaining.bases, given)?;
        if context.team.rank() == 0 {
            tracing::info!("{}", trimmed.describe(given));
        }
        Ok(Totals { glued: joints.glued(given), ..totals })
    }
}

impl BatchStore for TrimmedReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        let Context { reads, node, .. } = self.given;
        Ok(self.cache.trim(&reads.store.get(number)?, reads.given_as(number), node.memory))
    }
}

impl Totals {
    fn add(&mut self, lane: usize, batch: &BatchTotals) {
        self.remaining.merge(&batch.remaining);
        self.trimmed += batch.trimmed;
        self.lengths.add(lane, &batch.lengths);
    }

    fn merge(mut self, other: Self) -> Self {
        self.remaining.merge(&other.remaining);
        self.trimmed += other.trimmed;
        Self { lengths: self.lengths.merge(other.lengths), ..self }
    }
}
