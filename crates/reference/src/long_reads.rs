//! Joins contigs by long reads, step by step as [`thresh_rules::long_reads`] describes it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;
use thresh_dna::with_width;
use thresh_rules::long_reads::draft::{Draft, FLANK_BASES, Fill, Flank};
use thresh_rules::long_reads::joins::{self, ASIDE_ROUNDS, Excerpt, Exit};
use thresh_rules::long_reads::placing::{self, Chain, Hit, Placement, Read, SHORTEST_READ};
use thresh_rules::long_reads::spelling::{Piece, Spelling};
use thresh_rules::long_reads::tiles::{Tile, Tiling, Trie};
use thresh_rules::long_reads::{
    POLISHING_ROUNDS, Survey, may_be_joined, may_have_copies, pieces, reverse_complement, seeds,
};
use thresh_rules::pairs::PairRules;
use thresh_rules::{Coverage, Options, UnitigEnd};

use crate::contigs::{Contig, Sequences, sorted};
use crate::graph::UnitigGraph;
use crate::reads::Reads;

/// A piece with its bases.
type SpeltPiece<'a> = (Piece, &'a [u8]);
/// For each joined end, its partner and what lies on the way there.
type Gaps = BTreeMap<UnitigEnd, (UnitigEnd, Fill, Vec<u8>)>;

impl Reads {
    /// The options of the steps that come before any long reads.
    pub(crate) fn options_of_short_ones(&self, options: &Options) -> Options {
        if self.long.is_empty() { options.clone() } else { options.before_long_reads() }
    }
}

impl Sequences {
    /// Cuts and joins the contigs by long reads, if there are any.
    pub(crate) fn joined_by(
        self,
        reads: &[Vec<u8>],
        graph: &UnitigGraph,
        options: &Options,
        rules: impl FnOnce() -> PairRules,
    ) -> Self {
        if reads.is_empty() {
            return self;
        }
        Self {
            contigs: join(with_width!(self.k, W => sorted::<W>(self.contigs, self.k)), graph, &rules(), options, reads),
            ..self
        }
    }
}

/// Takes sorted contigs, and gives those that the reads make of them, in no particular order.
fn join(
    contigs: Vec<Contig>,
    graph: &UnitigGraph,
    rules: &PairRules,
    options: &Options,
    reads: &[Vec<u8>],
) -> Vec<Contig> {
    let (anchors, placements, mut survey) = place(&contigs, graph, rules, reads);
    let (mut parts, mut passages) = (Vec::<SpeltPiece>::new(), vec![Vec::new(); reads.len()]);
    for ((contig, anchors), placements) in contigs.iter().zip(anchors).zip(placements) {
        let (ranges, found) = pieces::cut(contig.bases.len(), &anchors, &placements, &mut survey);
        found.iter().for_each(|it| passages[it.read.address as usize].push(it.numbered_from(parts.len() as u64)));
        for (number, range) in ranges.iter().cloned().enumerate() {
            let piece = Piece::new(
                &ranges,
                number,
                coverage(contig, rules.k),
                contig.is_circular,
                contig.visits.iter().copied(),
            );
            parts.push((piece, &contig.bases[range]));
        }
    }
    if survey.verdict().is_err() {
        return contigs.into_iter().filter(|it| it.bases.len() >= options.min_contig_len).collect();
    }
    let mut exits = BTreeMap::<UnitigEnd, Vec<Exit>>::new();
    passages.iter_mut().flat_map(|it| joins::exits(it)).for_each(|exit| exits.entry(exit.end).or_default().push(exit));

    let mut aside = BTreeSet::new();
    for round in 0..ASIDE_ROUNDS {
        let doubtful =
            exits.values().flat_map(|exits| joins::doubtful(rules, exits, |piece| aside.contains(&piece), round));
        aside.extend(Vec::from_iter(doubtful));
    }
    let is_aside = |piece| aside.contains(&piece);
    let choice = |end| joins::choice(exits.get(&end)?, is_aside);
    let joined =
        exits.keys().filter_map(|&end| Some([end, choice(end).filter(|&it| end < it && choice(it) == Some(end))?]));

    let (mut covered, mut unfilled) = (BTreeSet::new(), Vec::new());
    for ends in joined {
        let (mut versions, mut within) = (Vec::new(), Vec::new());
        let flanks = [0, 1].map(|side| {
            let given = joins::contribution(&exits[&ends[side]], ends[1 - side], is_aside);
            within.extend(given.covered);
            for Excerpt { bases, is_reversed, source } in given.excerpts {
                versions.push((source, turned(&reads[source.read.address as usize][bases], is_reversed)));
            }
            let bases = turned(parts[ends[side].unitig() as usize].1, !ends[side].is_last());
            Flank { bases: bases[bases.len().saturating_sub(given.tip + FLANK_BASES)..].to_vec(), tip: given.tip }
        });
        unfilled.push((ends, flanks, versions, within));
    }
    let tiling = Tiling::new(rules.k, &survey);
    let (tiles, mut gaps) = (all_tiles(graph, tiling), Gaps::new());
    let fill =
        |(ends, flanks, versions, within)| (ends, polished(Draft::new(flanks, versions).0, &tiles, tiling), within);
    for ([lesser, greater], draft, within) in
        unfilled.into_par_iter().map(fill).filter(|it| !it.1.is_refuted).collect::<Vec<_>>()
    {
        let (fill, bases) = draft.finish();
        if options.leaves_out_covered_pieces() {
            covered.extend(within);
        }
        gaps.insert(greater, (lesser, fill.clone().reversed_if(true), turned(bases, true)));
        gaps.insert(lesser, (greater, fill, bases.to_vec()));
    }
    spell(rules.k, options, &parts, &gaps, covered)
}

fn turned(bases: &[u8], reverse: bool) -> Vec<u8> {
    if reverse { reverse_complement(bases) } else { bases.to_vec() }
}

fn coverage(contig: &Contig, k: usize) -> Coverage {
    Coverage::new((contig.bases.len() + 1 - k) as u64, contig.total_count)
}

/// Gives the positions of the anchors in each contig, and the reads that lie in it.
fn place(
    contigs: &[Contig],
    graph: &UnitigGraph,
    rules: &PairRules,
    reads: &[Vec<u8>],
) -> (Vec<Vec<i32>>, Vec<Vec<Placement>>, Survey) {
    let (mut index, mut survey) = (HashMap::new(), Survey::new(rules));
    for (name, contig) in contigs.iter().enumerate() {
        let gc_bases = contig.bases.iter().filter(|&&base| base == 1 || base == 2).count() as u64;
        let is_joinable = may_be_joined(rules, coverage(contig, rules.k), gc_bases);
        survey.contig_bases += if is_joinable { contig.bases.len() as u64 } else { 0 };
        for seed in seeds::anchors(&contig.bases) {
            index.entry(seed.key).and_modify(|it| *it = None).or_insert(is_joinable.then_some((name, seed)));
        }
    }
    for unitig in graph.unitigs.iter().filter(|it| may_have_copies(rules, it.corrected(rules))) {
        index.extend(seeds::anchors(&unitig.bases).iter().map(|seed| (seed.key, None)));
    }
    let mut anchors = vec![Vec::new(); contigs.len()];
    index.values().flatten().for_each(|&(name, seed)| anchors[name].push(seed.centre as i32));
    anchors.iter_mut().for_each(|positions| positions.sort_unstable());

    let chains_of = |(address, bases): (usize, &Vec<u8>)| {
        let mut hits = Vec::from_iter(seeds::of_read(bases).into_iter().filter_map(|seed| {
            let (name, anchor) = (*index.get(&seed.key)?)?;
            let entry = UnitigEnd::both(name as u64)[usize::from(seed.is_reversed != anchor.is_reversed)];
            Some(Hit { entry, in_read: seed.centre as i32, in_contig: anchor.centre as i32 })
        }));
        (Read::new(bases, address as u64), placing::chains(&mut hits))
    };
    let chained: Vec<_> =
        reads.par_iter().enumerate().filter(|it| it.1.len() >= SHORTEST_READ).map(chains_of).collect();
    let mut counts = vec![0; contigs.len()];
    chained.iter().flat_map(|it| &it.1).for_each(|chain| counts[chain.entry.unitig() as usize] += 1);
    let with_expected = |read: Read, chain: Chain| {
        let name = chain.entry.unitig() as usize;
        let expected = chain.extent(read.len).expected(&anchors[name], counts[name]);
        (chain, expected)
    };
    let chained = chained
        .into_iter()
        .map(|(read, all)| (read, Vec::from_iter(all.into_iter().map(|it| with_expected(read, it)))));
    let chained = Vec::from_iter(chained);
    chained.iter().for_each(|(_, chains)| survey.add_chains(chains));
    let mut placements = vec![Vec::new(); contigs.len()];
    for (read, chains) in &chained {
        let found = placing::place(*read, chains, survey.survival());
        survey.read_bases += read.len as u64;
        survey.add_placements(&found);
        found.into_iter().for_each(|it| placements[it.entry.unitig() as usize].push(it));
    }
    (anchors, placements, survey)
}

fn all_tiles(graph: &UnitigGraph, tiling: Tiling) -> Vec<Tile> {
    let (k, mut all) = (graph.k, Vec::new());
    for (_, unitig) in graph.all_kept().filter(|&(own, _)| own == k) {
        all.extend(tiling.tiles(&unitig.bases, unitig.total_count / (unitig.bases.len() + 1 - k) as u64));
    }
    all.par_sort_unstable();
    all
}

fn polished(mut draft: Draft, tiles: &[Tile], tiling: Tiling) -> Draft {
    for _ in 0..POLISHING_ROUNDS {
        let (seeds, mut answers) = (draft.seeds(tiling), Vec::new());
        for (&seed, question) in seeds.iter().zip(draft.questions(&seeds)) {
            let [start, end] = [seed.key, seed.key + 1].map(|key| tiles.partition_point(|tile| tile.seed < key));
            let best = (start < end).then(|| Trie::new(&tiles[start..end], tiling).answer(&question)).flatten();
            answers.extend(best.map(|answer| (seed, answer)));
        }
        draft.polish(tiling, &answers);
    }
    draft
}

fn spell(k: usize, options: &Options, parts: &[SpeltPiece], gaps: &Gaps, covered: BTreeSet<u64>) -> Vec<Contig> {
    let (mut contigs, mut done) = (Vec::new(), covered);
    let ends = || (0..parts.len() as u64).flat_map(UnitigEnd::both);
    // What no walk from an open end reaches is a circle.
    for first in ends().filter(|end| !gaps.contains_key(end)).chain(ends()) {
        let (mut spelling, mut bases, mut next) = (Spelling::default(), Vec::new(), Some(first));
        while let Some(entry) = next.filter(|entry| done.insert(entry.unitig())) {
            let ((piece, own), after) = (&parts[entry.unitig() as usize], gaps.get(&entry.opposite()));
            let before = gaps.get(&entry).map(|it| it.1.clone().reversed_if(true));
            let kept = spelling.add(k, piece, entry.is_last(), [before.as_ref(), after.map(|it| &it.1)]);
            bases.extend(&turned(own, entry.is_last())[kept]);
            bases.extend(after.iter().flat_map(|it| &it.2));
            next = after.map(|it| it.0);
        }
        bases.extend_from_within(..spelling.close(k));
        if let Some(total_count) = spelling.finish(k, options.min_contig_len) {
            let (is_circular, Spelling { visits, lower_case, .. }) = (spelling.is_circular(), spelling);
            contigs.push(Contig { bases, total_count, visits, is_circular, lower_case, ..Contig::default() });
        }
    }
    contigs
}
