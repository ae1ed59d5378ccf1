//! Keeps what only the short reads have, in a job whose contigs are made of long ones.
//!
//! The short reads give a cleaned graph in one round. Its k-mers that neither the contigs nor the alternates have become
//! [alternates](thresh_rules::alternates), as they would beside its own contigs.

use thresh_exchange::Result;
use thresh_graph::Sequences;

use crate::checkpoint::{Checkpoint, Checkpoints, Portions, Role};
use crate::context::Context;
use crate::progress::{Course, Phase, Progress};
use crate::round::Use;
use crate::{SampleMemo, Tables, TailCache, TrimmedReads, build_graph, series};

/// Their chain has fewer.
const STAGES_OF_LONG_READS: u16 = 100;

/// Adds those alternates, given the context of the untrimmed short reads. The whole team must call this.
pub(crate) fn complete(
    sequences: &mut Sequences,
    short: &Context,
    tails: &TailCache,
    sampled: &SampleMemo,
    tables: &Tables,
) -> Result<()> {
    let (options, aside) = (short.options.beside_overlaps(), Aside(short.checkpoints, short.progress));
    let (reads, node) = (short.reads.clone(), short.node.clone());
    let given = Context { options: &options, checkpoints: &aside, progress: &aside, reads, node, ..*short };
    let trimmed = TrimmedReads::new(&given, tails)?;
    let context = &trimmed.context();
    let (series, sample) = series::choose(context, sampled)?;
    let assembly = build_graph(context, tables, &series.without_pairs, sample.as_ref(), Use::Contigs).run()?;
    context.enter(assembly.graph.k(), Phase::SPELL);
    sequences.complete(context.team, &assembly.graph)?;
    assembly.verify(context, sequences)
}

/// Lets stages run after those of the long reads, without deleting the checkpoints of those or changing the job's course.
struct Aside<'a>(&'a dyn Checkpoints, &'a dyn Progress);

impl Checkpoints for Aside<'_> {
    fn find(&self, key: u64, _: Role) -> Result<Option<Checkpoint>> {
        self.0.find(key, Role::Supplement)
    }

    fn save(
        &self,
        key: u64,
        _: Role,
        summary: Vec<u8>,
        portions: Portions,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Checkpoint> {
        self.0.save(key, Role::Supplement, summary, portions, portion)
    }

    fn save_summary(&self, key: u64, _: Role, summary: Vec<u8>) -> Result<()> {
        self.0.save_summary(key, Role::Supplement, summary)
    }
}

impl Progress for Aside<'_> {
    fn begin_stage(&self, number: u16) {
        self.1.begin_stage(STAGES_OF_LONG_READS + number);
    }

    fn set_course(&self, _: Course) {}

    fn enter(&self, k: usize, phase: Phase) {
        self.1.enter(k, phase);
    }

    fn expect(&self, units: usize) {
        self.1.expect(units);
    }

    fn advance(&self) {
        self.1.advance();
    }

    fn fail(&self, message: String) {
        self.1.fail(message);
    }

    fn refuse(&self, message: String) {
        self.1.refuse(message);
    }

    fn note_scatter(&self, received_bytes: u64, sent_frames: u64, sent_bytes: u64) {
        self.1.note_scatter(received_bytes, sent_frames, sent_bytes);
    }

    fn note_inserts(&self, inserts: u64) {
        self.1.note_inserts(inserts);
    }
}
