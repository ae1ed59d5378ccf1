//! From reads to contigs: the program that every member of a team runs.
//!
//! Each epoch runs it from the top. Everything after the saved batches is a pure function of them, so each step begins
//! by asking what the members already hold, and does only what is missing. Starting, recovering from a fault and
//! resuming after a restart are thus the same code.
//!
//! ```text
//! ingest -> count -> walk -> publish
//!             ^        |
//!             +- carry +      once for each further k
//! ```
//!
//! Every step works with a `context`. `ingest` and `carry` both save batches, by `copies` and a `roll` call.

mod batch_writer;
mod carry;
pub mod context;
mod count;
mod findings;
mod ingest;
mod publish;
mod reconcile;
mod walk;

use std::sync::atomic::Ordering::Relaxed;

use thresh_dna::with_width;
use thresh_exchange::Result;
use thresh_graph::Contigs;

use self::carry::Milestone;
use self::context::EpochContext;
use self::count::Table;
use self::findings::Findings;
use self::ingest::{Reads, Unchanged};
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{Phase, State};

/// What a node keeps in memory from one epoch to the next.
#[derive(Default)]
pub(crate) struct Kept {
    unchanged: Unchanged,
    /// The first round's, which answers lookups.
    first_table: Table,
    later_table: Table,
    milestone: Option<Milestone>,
    is_published: bool,
}

/// Runs the job as far as this team can take it.
pub(crate) fn assemble(context: &EpochContext, kept: &mut Kept) -> Result<()> {
    let spec = &context.config().spec;
    let reads = ingest::ingest(context, &mut kept.unchanged)?;
    let first_k = spec.options.first_k(|k| reads.summary.kmers(k));
    // Lookups need the first table to be whole in every epoch, even after its round is over.
    if spec.serve {
        if context.node.query_index.lock().take_if(|query_index| query_index.is_damaged.load(Relaxed)).is_some() {
            kept.first_table = Table::default();
        }
        with_width!(first_k, W => kept.first_table.count::<W>(context, &reads, first_k))?;
    }
    // A job that serves lookups goes on losing nodes after it has published.
    if !context.team.all_reduce(kept.is_published, |a, b| a || b)? {
        let (contigs, findings) = run_rounds(context, kept, &reads, first_k)?;
        with_width!(contigs.k(), W => publish::publish::<W>(context, &reads, &contigs, &findings))?;
        kept.is_published = true;
    }
    context.reporter.finish_at(Phase::Publish);
    context.reporter.set_state(State::Reached(Outcome::Published));
    Ok(())
}

/// Assembles at each k in turn, beginning after the last round whose contigs the team still holds.
fn run_rounds(context: &EpochContext, kept: &mut Kept, reads: &Reads, first_k: usize) -> Result<(Contigs, Findings)> {
    let spec = &context.config().spec;
    let mut before: Option<(Findings, Reads)> = carry::recall(context, reads, kept.milestone.clone())?;
    loop {
        let (table, input, k) = match &before {
            None => (&mut kept.first_table, reads, first_k),
            Some((findings, input)) => (&mut kept.later_table, input, findings.next_k()),
        };
        let counted = with_width!(k, W => table.count::<W>(context, input, k))?;
        let mut findings = before.map_or_else(|| Findings::first(context, reads, &counted), |(findings, _)| findings);
        let is_last = findings.rounds.len() == findings.later_ks.len();
        let (contigs, round) = with_width!(k, W => walk::walk::<W>(context, table, &counted, is_last))?;
        findings.rounds.push(round);
        if is_last {
            return Ok((contigs, findings));
        }
        let (milestone, input) = carry::save(context, reads, &contigs, findings.clone())?;
        kept.milestone = Some(milestone);
        kept.later_table = Table::default();
        if !spec.serve {
            kept.first_table = Table::default();
        }
        before = Some((findings, input));
    }
}
