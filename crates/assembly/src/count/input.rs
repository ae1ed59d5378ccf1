//! What a round counts: the reads, and the contigs that are carried from the round before.
//!
//! Both come in batches. The batches of contigs are numbered after those of the reads.

use std::io;

use thresh_exchange::Result;
use thresh_reads::Batch;
use thresh_table::Origin;

use crate::carry::CarriedContigs;
use crate::checkpoint::digest;
use crate::context::Context;
use crate::regroup::Regrouped;

/// The batches that one round counts.
#[derive(Clone, Copy)]
pub(crate) struct Input<'a> {
    pub context: &'a Context<'a>,
    pub regrouped: &'a Regrouped,
    /// The number of the regrouped batches, once the team has agreed on it.
    pub regrouped_batches: Option<usize>,
    /// `None` in the first round.
    pub carried: Option<&'a CarriedContigs>,
    /// The table is divided at least as finely as for so many occurrences of k-mers.
    pub least_kmers: u64,
    /// Whether clients will look up its counts.
    pub is_served: bool,
}

impl<'a> Input<'a> {
    /// The reads alone.
    pub fn new(context: &'a Context, regrouped: &'a Regrouped) -> Self {
        Self { context, regrouped, regrouped_batches: None, carried: None, least_kmers: 0, is_served: false }
    }

    /// Differs whenever the content or the number of any batch does.
    pub fn digest(&self) -> u64 {
        digest(&(self.context.reads.digest, self.regrouped_batches, self.carried.map(|carried| carried.saved.version)))
    }

    /// The number of batches in the whole team.
    pub fn batches(&self) -> usize {
        self.regrouped_batches.unwrap_or(self.context.reads.batches) + self.carried.map_or(0, |carried| carried.batches)
    }

    /// Like [`Context::scan_reads`], but visits the carried contigs too, and tells `visit` which kind a batch is.
    pub fn scan<S: Send>(
        &self,
        is_wanted: impl Fn(usize) -> bool,
        new_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, usize, &Batch, Origin) -> Result<()> + Sync,
    ) -> Result<()> {
        let (context, first) = (self.context, self.context.reads.batches);
        if let Some(CarriedContigs { saved: carried, .. }) = self.carried {
            let portions: Vec<usize> =
                carried.share.iter().copied().filter(|portion| is_wanted(first + portion)).collect();
            context.progress.expect(portions.len());
            context.team.for_each(portions.len(), &new_state, |state, index| {
                let batch = Batch::decode((carried.read)(portions[index])?.into()).map_err(io::Error::other)?;
                visit(state, first + portions[index], &batch, Origin::Carried)?;
                context.progress.advance();
                Ok(())
            })?;
        }
        let origin = if context.reads.regrouped.is_some() { Origin::Regrouped } else { Origin::Reads };
        context.scan_reads(is_wanted, new_state, |state, number, batch| {
            context.reads.regrouped.inspect(|it| it.release(number));
            visit(state, number, batch, origin)
        })?;
        Ok(())
    }
}
