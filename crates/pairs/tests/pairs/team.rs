//! Runs the distributed code on a graph that the reference has built.

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_graph::{EditableGraph, SequenceBuf, Sequences, Text, Unitigs};
use thresh_pairs::{Batches, Input, Joiner, Memo, Outcome, Totals};
use thresh_reads::{Batch, Summary};
use thresh_rules::Options;
use thresh_rules::pairs::Unusable;
use thresh_rules::table::DepthScale;

use crate::store::{Passes, Store};

pub const SCALE: DepthScale =
    DepthScale { copy_tenths: 100, read_bases: 3, solid_occurrences: 2, are_repeats_long: false };

/// Gives the texts of `contigs.fa`, `graph.gfa`, `alternates.fa`, `contigs.tsv`, `scaffolds.fa` and `scaffolds.agp`.
/// Each node has a pool of `pool_bytes`.
pub fn join(
    (nodes, pool_bytes): (usize, u64),
    graph: &thresh_reference::UnitigGraph,
    batches: &[Batch],
    options: &Options,
) -> Result<[Vec<u8>; 6], Unusable> {
    join_with_memos(
        &Vec::from_iter((0..nodes).map(|_| Memo::default())),
        &Passes::default(),
        &[pool_bytes],
        graph,
        batches,
        true,
        options,
    )
}

/// Like [`join`], with one node for each memo, which take turns at the sizes of the `pools`. Unless `are_readable`, every batch turns out to be empty.
pub fn join_with_memos(
    memos: &[Memo],
    passes: &Passes,
    pools: &[u64],
    graph: &thresh_reference::UnitigGraph,
    batches: &[Batch],
    are_readable: bool,
    options: &Options,
) -> Result<[Vec<u8>; 6], Unusable> {
    let (nodes, passes_of_second_join) = (memos.len(), Passes::default());
    let (k, mut summary) = (graph.k, Summary::default());
    batches.iter().for_each(|batch| summary.merge(&batch.summary()));
    let texts =
        Team::run_with_own_pools(&Vec::from_iter(pools.iter().copied().cycle().take(nodes)), 2, |team| -> Result<_> {
            if let Some(&bytes) = [0, 300].get(graph.unitigs.len() % 3) {
                team.set_most_gathered_bytes(bytes);
            }
            let own = graph.unitigs.iter().skip(team.rank()).step_by(nodes);
            let own: Vec<_> =
                own.map(|it| (SequenceBuf::from_iter(it.bases.iter().copied()), it.total_count)).collect();
            let unitigs = Unitigs::of(team, k, own.iter().map(|(bases, count)| (bases.sequence(), *count)))?;
            let (graph, rules) = with_width!(k, W => {
                let mut graph = EditableGraph::<W>::new(team, unitigs)?;
                let rules = graph.survey(None)?.rules(options, k, |k| summary.kmers(k));
                if rules.merges_bubbles() {
                    graph.merge_alleles(&rules)?;
                }
                (graph.finish(Vec::new())?.0, rules)
            });

            let share: Vec<_> = (team.rank()..batches.len()).step_by(nodes).collect();
            let empty = Batch::from_pairs(Vec::<crate::sample::Pair>::new(), false);
            let get = |number: usize| Ok(if are_readable { &batches[number] } else { &empty }.clone());
            let batches = Batches {
                numbers: &share,
                all_batches: batches.len(),
                all_pairs: summary.pairs,
                looks_ligated: false,
                mate_libraries: &[],
                lane_of: &|_| 0,
                may_move: true,
                get: &get,
            };
            let (memo, store, totals) = (&memos[team.rank()], &Store(team, passes), &Totals::default());
            let input = Input { graph: &graph, rules: &rules, batches: &batches, memo, store, waypoints: &(), totals };
            let (sequences, Outcome { totals, figures, .. }) =
                match sequences(team, input, &Store(team, &passes_of_second_join))? {
                    Ok(joined) => joined,
                    Err(unusable) => return Ok(Err(unusable)),
                };
            assert!(totals.iter().all(|total| total.found == total.expected), "{totals:?}");
            *passes.indexed_kmers.lock() = totals.iter().find(|it| it.what.contains("in the index")).unwrap().found;
            assert_eq!(figures.accounted_for, figures.in_graph);
            assert_eq!(sequences.accounted_for, sequences.listed);
            let (contigs, alternates) = (&sequences.contigs, sequences.alternates.as_ref().unwrap());
            let [scaffolds, agp] = Text::of_scaffolds(team, sequences.scaffolds.as_ref().unwrap(), options)?;
            let texts = [
                Text::of_contigs(team, contigs, options)?,
                Text::of_graph(team, &graph, contigs, options)?,
                Text::of_alternates(team, alternates, contigs, options)?,
                Text::of_table(team, contigs, SCALE, options)?,
                scaffolds,
                agp,
            ];
            Ok(Ok(texts.map(|text| text.to_vec().unwrap())))
        });
    let texts = texts.into_iter().map(Result::unwrap).collect::<Result<Vec<_>, _>>()?;
    Ok([0, 1, 2, 3, 4, 5].map(|file| texts.iter().flat_map(|texts| &texts[file]).copied().collect()))
}

/// Joins the unitigs, once more if many pairs lie far apart, and adds the scaffolds.
fn sequences(team: &Team, input: Input, second_store: &Store) -> Result<Result<(Sequences, Outcome), Unusable>> {
    let spell = |joiner: &Joiner| -> Result<_> {
        let ([contigs, alternates], figures) = joiner.spell(team, &drop)?;
        Ok((Sequences::of_lists(team, input.graph, contigs, alternates)?, figures))
    };
    let scaffold = |joiner: &Joiner, (mut sequences, figures)| {
        joiner.scaffold(team, &mut sequences, figures).map(|it| (sequences, it))
    };
    let joiner = match Joiner::new(team, input)? {
        Ok(joiner) => joiner,
        Err(unusable) => return Ok(Err(unusable)),
    };
    let first = spell(&joiner)?;
    match joiner.find_distant_pairs(team, &first.0.contigs)? {
        None => scaffold(&joiner, first).map(Ok),
        Some(distant) => joiner.without(team, distant, second_store, |second| scaffold(&second, spell(&second)?)),
    }
}
