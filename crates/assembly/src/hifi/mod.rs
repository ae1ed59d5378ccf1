//! The stages that assemble accurate long reads alone. [`thresh_rules::hifi`] describes them, and [`thresh_hifi`] carries them out.
//!
//! The reads are saved as tokens once they are cut, after each round of correction, and with their overlaps. That takes a seventh of the saved batches.
//! On several hosts, the contigs are saved too if short reads are to complete them, or Hi-C to order them.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_exchange::{Result, Team, Urgency};
use thresh_graph::{Sequences, UnitigGraph};
use thresh_hifi::{Collector, Index, Reads, Spelt, Tiles, Watcher};
use thresh_reads::Batch;
use thresh_report::{HifiUse, Library, UsedFor};
use thresh_rules::hifi::{self, HEADER_K, MOST_READS, Round, TooNoisy};
use thresh_rules::library::{GivenAs, Kind};
use thresh_rules::table::DepthScale;
use tokio::time::Instant;

use crate::checkpoint::{Checkpoint, Slot};
use crate::context::Context;
use crate::contigs::{Finished, Statistics};
use crate::count::{counting_speed, revise_shares, share_hashes};
use crate::memory::mebibytes;
use crate::progress::{Course, Phase};
use crate::saved_sequences::SavedSequences;
use crate::stage::Stage;

const CUT: Phase = Phase::named("cut");
const CORRECT: [Phase; hifi::ROUNDS.len()] = [Phase::named("correct"), Phase::named("recorrect")];
const OVERLAP: Phase = Phase::named("overlap");
const LAYOUT: Phase = Phase::named("layout");
const CONSENSUS: Phase = Phase::named("consensus");

/// The reads after some rounds, with the spectrum of the first round's seeds. Reads that it has shown to be too noisy go no further.
struct Corrected {
    reads: Result<Reads, TooNoisy>,
    spectrum: Spectrum,
}

/// Assembles such reads, unless they are too noisy. The whole team must call this.
pub fn assemble_hifi(context: &Context) -> Result<Result<Finished, TooNoisy>> {
    context.progress.set_course(Course { has_tokens: true, orders: context.has_hic(), ..Course::default() });
    let save = |corrected, slot: Slot| save(context.team, corrected, slot);
    let mut stage = Stage::first(context, ()).then("cut", (), |()| cut(context)).checkpoint_behind(save, load);
    for (round, phase) in hifi::ROUNDS.into_iter().zip(CORRECT) {
        stage =
            stage.then("correct", round, move |it| correct(context, it, round, phase)).checkpoint_behind(save, load);
    }
    let stage = stage.then("overlap", hifi::OVERLAPPING, |it| overlap(context, it)).checkpoint_behind(save, load);
    let last = |Corrected { reads, spectrum }| match reads {
        Ok(reads) => lay_out_and_spell(context, reads, spectrum).map(Ok),
        Err(reason) => Ok(Err(reason)),
    };
    let has_more_to_do = context.has_hic() || context.withheld.is_some_and(|it| it.short_bases() > 0);
    let saved =
        |key| SavedSequences { context, k: 0, key, are_always_saved: context.node.spans_hosts && has_more_to_do };
    let save = move |finished: &Result<Finished, TooNoisy>, key| {
        finished.iter().try_for_each(|it| saved(key).save(&it.sequences, || Ok((it.scale, &it.statistics))))?;
        // Placing Hi-C is one long step, in which the loss of any host would otherwise repeat the layout.
        if saved(key).are_always_saved { context.team.catch_up() } else { Ok(()) }
    };
    let restore = move |key| {
        saved(key).restore()?.map(|(sequences, note)| finish(context.team, sequences, note).map(Ok)).transpose()
    };
    stage.then("lay out and spell", context.options, last).supplement(save, restore).run()
}

fn finish(team: &Team, sequences: Sequences, (scale, statistics): (DepthScale, Statistics)) -> Result<Finished> {
    let graph = UnitigGraph::restore(team, HEADER_K, 0, |_| unreachable!("it has no portions"))?;
    Ok(Finished::new(sequences, graph, scale, statistics))
}

fn cut(context: &Context) -> Result<Corrected> {
    context.enter(0, CUT);
    let add = |(collector, times): &mut (Collector, Vec<_>), number, batch: &Batch| {
        let began = Instant::now();
        collector.add(context.team, number, batch).map(|()| times.push((batch.summary().bases, began.elapsed())))
    };
    let (collectors, times): (_, Vec<_>) = context.scan_reads(|_| true, Default::default, add)?.into_iter().unzip();
    let speed = counting_speed(times.concat(), context.team.threads());
    let speeds = context.node.spans_hosts.then(|| context.team.gather_later(speed));
    let reads = Reads::number(context.team, collectors, context)?;
    if let Some(speeds) = speeds {
        share_hashes(context, &speeds.get(context.team)?);
    }
    if reads.summary.ids > MOST_READS {
        return Err(context.refuse(format!("at most {MOST_READS} long reads can be assembled together; give fewer")));
    }
    Ok(Corrected { reads: Ok(reads), spectrum: Spectrum::default() })
}

fn correct(
    context: &Context,
    Corrected { reads, mut spectrum }: Corrected,
    round: Round,
    phase: Phase,
) -> Result<Corrected> {
    let Ok(reads) = reads else { return Ok(Corrected { reads, spectrum }) };
    context.enter(0, phase);
    revise_shares(context)?;
    let index = Index::new(context.team, reads, round, context)?;
    if phase == CORRECT[0] {
        spectrum = index.spectrum.clone();
    }
    let reads = match TooNoisy::check(&spectrum) {
        Ok(()) => Ok(index.correct(context.team, context)?),
        Err(reason) => Err(reason),
    };
    Ok(Corrected { reads, spectrum })
}

fn overlap(context: &Context, Corrected { reads, spectrum }: Corrected) -> Result<Corrected> {
    let Ok(reads) = reads else { return Ok(Corrected { reads, spectrum }) };
    context.enter(0, OVERLAP);
    revise_shares(context)?;
    let reads = Index::new(context.team, reads, hifi::OVERLAPPING, context)?.overlap(context.team, context)?;
    Ok(Corrected { reads: Ok(reads), spectrum })
}

fn lay_out_and_spell(context: &Context, reads: Reads, spectrum: Spectrum) -> Result<Finished> {
    let (team, summary) = (context.team, reads.summary);
    context.enter(0, LAYOUT);
    revise_shares(context)?;
    let graph = thresh_hifi::reduce(team, reads)?;
    let graph_reads = graph.nodes;
    ensure_room_for_graph(context, graph_reads, graph.bytes())?;
    let tiles = Tiles::new(
        team,
        graph.lay_out(team, context.options)?.purged(team, context.options, context.reads.summary.bases, context)?,
        context.reads.batches,
    )?;
    context.enter(0, CONSENSUS);
    let scan = |visit: &(dyn Fn(usize, &_) -> _ + Sync)| {
        context.scan_reads(|_| true, || (), |(), number, batch| visit(number, batch)).map(drop)
    };
    let Spelt { sequences, figures, ploidy } = thresh_hifi::spell(team, context.options, tiles, scan, context)?;
    let used =
        HifiUse::new([summary.given, summary.ids, summary.reads, graph_reads], &spectrum, &figures, ploidy.is_doubtful);
    let used = HifiUse { unused_short_bases: context.withheld.map_or(0, |it| it.short_bases()), ..used };
    let mut statistics = Statistics { hifi: Some(used), libraries: vec![library(context)], ..Statistics::default() };
    statistics.tally.spectrum = spectrum;
    finish(team, sequences, (figures.scale(ploidy), statistics))
}

/// Refuses the job unless the roomiest node has so many bytes in its pool, for a graph of so many reads.
fn ensure_room_for_graph(context: &Context, reads: u64, bytes: u64) -> Result<()> {
    let (team, memory) = (context.team, context.node.memory);
    let lacking = bytes.saturating_sub(team.pool().limit());
    if team.rank() != team.roomiest() || lacking == 0 {
        return Ok(());
    }
    Err(context.refuse(format!(
        "one node needs {} of memory to lay out the graph of {reads} reads, and the largest has {}; run again with more \
         --memory or fewer --nodes, since the nodes of a command share its memory",
        mebibytes(memory + lacking + lacking / 4),
        mebibytes(memory)
    )))
}

fn library(context @ Context { reads, .. }: &Context) -> Library {
    let (lanes, summary) = (context.reads_of(GivenAs::LongReads).lanes, reads.summary);
    Library {
        kind: Kind::Long,
        used_for: UsedFor::Contigs,
        lanes: lanes.into_iter().map(|lane| reads.lanes[lane].files.clone()).collect(),
        reads: summary.reads,
        bases: summary.bases,
        read_lengths: vec![(summary.bases + summary.reads / 2) / summary.reads],
        inserts: None,
    }
}

#[derive(Serialize, Deserialize)]
struct Saved(thresh_hifi::ReadsSummary, Spectrum);

/// Each stage is dear, so the copies travel beside the first exchange of the next, which waits for them.
fn save(team: &Team, corrected: Corrected, slot: Slot) -> Result<Corrected> {
    if let Corrected { reads: Ok(reads), spectrum } = &corrected {
        slot.save(&Saved(reads.summary, spectrum.clone()), reads.portions(), |number| reads.portion(number))?;
    }
    team.hurry(Urgency::Low);
    Ok(corrected)
}

fn load(team: &Team, checkpoint: Checkpoint) -> Result<Option<Corrected>> {
    let Saved(summary, spectrum) = checkpoint.summary();
    let reads =
        Reads::restore(team, summary, checkpoint.share.len(), |index| (checkpoint.read)(checkpoint.share[index]))?;
    if reads.is_none() && team.rank() == 0 {
        tracing::warn!(
            "the restored tokens fail their checksum, so they are made again; this is a bug or faulty memory"
        );
    }
    Ok(reads.map(|reads| Corrected { reads: Ok(reads), spectrum }))
}

impl Watcher for Context<'_> {
    fn expect(&self, units: usize) {
        self.progress.expect(units);
    }

    fn advance(&self) {
        self.progress.advance();
    }

    fn verify(&self, what: &str, found: u64, expected: u64) -> Result<()> {
        Context::verify(self, what, found, expected)
    }
}
