//! The stage that joins the unitigs of the last graph into contigs by the read pairs.
//!
//! [`thresh_rules::pairs`] describes the steps, and [`thresh_pairs`] carries them out.

use std::cell::{RefCell, RefMut};

use serde::Serialize;
use thresh_dna::with_width;
use thresh_exchange::Result;
use thresh_graph::{Sequences, UnitigGraph};
use thresh_pairs::{Batches, Figures, Joined, MateLibraries, Memo, PassStore, SavedPass, Step};
use thresh_report::{MatePairs, Pairing};
use thresh_rules::pairs::{PairRules, Unusable, distant, warning_of_lanes};
use thresh_rules::{Haplotypes, Options};

use crate::checkpoint::{Role, Slot};
use crate::context::Context;
use crate::contigs::{Assembly, Finished, Statistics, Surveyed};
use crate::progress::Phase;
use crate::stage::digest;

/// Reads are looked up in the unitigs.
const ANCHOR: Phase = Phase::named("anchor");
/// They are sent to the ends that they reach over.
const RECRUIT: Phase = Phase::named("recruit");
/// The ends of unitigs are extended and joined.
const EXTEND: Phase = Phase::named("extend");
/// The chains of joined unitigs are spelt out as contigs.
const SPELL: Phase = Phase::named("spell");

/// What one node remembers of this stage. The node passes the same value to each attempt at the assembly.
#[derive(Default)]
pub struct PairsMemo(RefCell<(u64, Memo)>);

impl PairsMemo {
    /// Forgets everything.
    pub fn clear(&self) {
        self.0.take();
    }

    /// A process runs one job, whose options are fixed. So the reads decide the graph, and all that is in the memo.
    fn for_reads(&self, digest: u64) -> RefMut<'_, Memo> {
        if self.0.borrow().0 != digest {
            self.0.replace((digest, Memo::default()));
        }
        RefMut::map(self.0.borrow_mut(), |(_, memo)| memo)
    }
}

/// Keeps each pass of extension as a supplement to the checkpoint of the graph.
struct PassCheckpoints<'a> {
    context: &'a Context<'a>,
    /// Stands for the stage, and for one of its two joins.
    key: u64,
}

impl PassCheckpoints<'_> {
    fn slot(&self, pass: usize) -> Slot<'_> {
        Slot { checkpoints: self.context.checkpoints, key: digest(&(self.key, pass)), role: Role::Supplement }
    }
}

impl PassStore for PassCheckpoints<'_> {
    fn save(
        &self,
        pass: usize,
        open_before: Option<u64>,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        self.slot(pass).save(&open_before, parts, part).map(drop)
    }

    fn find(&self, pass: usize) -> Result<Option<SavedPass>> {
        Ok(self.slot(pass).find()?.map(|found| SavedPass {
            open_before: found.summary(),
            parts: found.share.len(),
            read: Box::new(move |index| (found.read)(found.share[index])),
        }))
    }
}

/// The options that the contigs depend on, apart from those of the graph.
pub(crate) fn options(options: &Options) -> impl Serialize {
    let Options {
        haplotypes,
        min_contig_len,
        ks: _,
        min_count: _,
        unitigs: _,
        gfa: _,
        trim: _,
        single: _,
        genome_size: _,
        prefix: _,
    } = *options;
    (haplotypes, min_contig_len)
}

/// Gives this node's share of the contigs and alternates, or the reason why the pairs cannot be used. The whole team must call this.
pub(crate) fn run(
    context: &Context,
    memo: &PairsMemo,
    mut assembly: Assembly,
    key: u64,
) -> Result<Result<Finished, Unusable>> {
    let Surveyed { rules, substitutions, merged_bubbles } = assembly.surveyed.expect("the graph was built for pairs");
    context.enter(rules.k, ANCHOR);
    let joined = join(context, &assembly.graph, &rules, &memo.for_reads(context.reads.digest), key);
    if matches!(joined, Ok(Err(_))) {
        memo.clear();
    }
    let Joined { sequences, library, mate_libraries, mate_pair_percent, lanes_of_mate_pairs, figures, totals } =
        match joined? {
            Ok(joined) => joined,
            Err(unusable) => return Ok(Err(unusable)),
        };
    totals.iter().try_for_each(|total| context.verify(total.what, total.found, total.expected))?;
    let Figures { anchors, repeats, alleles, joined_ends, in_graph, accounted_for } = figures;
    context.verify("the k-mers in the contigs, with those left out,", accounted_for, in_graph)?;

    let [half_depth_substitutions, full_depth_substitutions] = substitutions;
    let pairing = Pairing {
        shortest_insert: library.shortest as u64,
        median_insert: library.median as u64,
        longest_insert: library.longest as u64,
        inward_percent: library.inward_percent,
        insert_sizes: library.sizes.rows().collect(),
        single_copy_depth: rules.copy_tenths as f64 / 10.0,
        half_depth_substitutions,
        full_depth_substitutions,
        collapsed_alleles: rules.collapses && (rules.is_heterozygous || context.options.haplotypes != Haplotypes::Auto),
        merged_bubbles,
        anchors,
        repeats,
        alleles,
        joins: joined_ends / 2,
    };
    assembly.statistics.pairing = Some(pairing);
    let names: Vec<_> = lanes_of_mate_pairs.iter().map(|&lane| context.reads.lanes[lane].name.clone()).collect();
    assembly
        .statistics
        .warnings
        .extend(mate_pair_percent.map(distant::warning).into_iter().chain(warning_of_lanes(&names)));
    record_mate_pairs(context, mate_libraries, &mut assembly.statistics);
    assembly.finish(context, sequences).map(Ok)
}

/// Takes the unitigs as the contigs, and orders them into scaffolds if there are mate pairs. The whole team must call this.
pub(crate) fn scaffold_unitigs(context: &Context, assembly: &mut Assembly) -> Result<Sequences> {
    let (team, k, summary) = (context.team, assembly.graph.k(), context.reads.summary);
    let mut sequences = Sequences::of_unitigs(team, &assembly.graph)?;
    if context.reads.mate_libraries.is_empty() {
        return Ok(sequences);
    }
    context.enter(k, SPELL);
    let survey = assembly.graph.survey(team, assembly.rules.copy_tenths)?;
    let rules = survey.rules(context.options, k, summary.reads, summary.kmers(k));
    let scaffold = |batches: &Batches| thresh_pairs::scaffold_by_mate_pairs(team, &rules, batches, &mut sequences);
    let (libraries, totals) = with_batches(context, scaffold)?;
    totals.iter().try_for_each(|total| context.verify(total.what, total.found, total.expected))?;
    record_mate_pairs(context, libraries, &mut assembly.statistics);
    Ok(sequences)
}

fn record_mate_pairs(context: &Context, measured: MateLibraries, statistics: &mut Statistics) {
    for (given, measured) in context.reads.mate_libraries.iter().zip(measured) {
        match measured {
            Ok(library) => statistics.mate_pairs.push(MatePairs::of(&given.name, &library)),
            Err(reason) => statistics.warnings.push(reason.warning(&given.name)),
        }
    }
}

fn join(
    context: &Context,
    graph: &UnitigGraph,
    rules: &PairRules,
    memo: &Memo,
    key: u64,
) -> Result<Result<Joined, Unusable>> {
    let ordinary_batches = context.reads.share.iter().filter(|&&it| !context.reads.has_mate_pairs(it)).count();
    context.progress.expect(ordinary_batches);
    let [first, second] = [0, 1].map(|join| PassCheckpoints { context, key: digest(&(key, join)) });
    let enter = |step| match step {
        Step::Recruit => {
            context.enter(rules.k, RECRUIT);
            context.progress.expect(ordinary_batches);
        }
        Step::Extend => context.enter(rules.k, EXTEND),
        Step::Spell => context.enter(rules.k, SPELL),
    };
    with_batches(
        context,
        |batches| with_width!(rules.k, W => thresh_pairs::contigs::<W>(context.team, graph, rules, batches, memo, [&first, &second], enter)),
    )
}

/// Gives `work` this node's batches, divided into the ordinary ones and those of each library of mate pairs.
fn with_batches<T>(context: &Context, work: impl FnOnce(&Batches) -> T) -> T {
    let reads = &context.reads;
    let share =
        |is_wanted: &dyn Fn(usize) -> bool| Vec::from_iter(reads.share.iter().copied().filter(|&it| is_wanted(it)));
    let mate_libraries = reads.mate_libraries.iter().map(|library| share(&|number| library.batches.contains(&number)));
    work(&Batches {
        numbers: &share(&|number| !reads.has_mate_pairs(number)),
        all_batches: reads.batches - reads.mate_libraries.iter().map(|library| library.batches.len()).sum::<usize>(),
        all_pairs: reads.ordinary_pairs(),
        mate_libraries: &mate_libraries.collect::<Vec<_>>(),
        all_mate_pairs: reads.mate_pairs,
        lane_starts: &reads.lanes.iter().map(|lane| lane.first_batch).collect::<Vec<_>>(),
        get: &|number| reads.store.get(number).inspect(|_| context.progress.advance()),
    })
}
