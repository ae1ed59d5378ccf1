//! Brings the anchors of each chain together on one node, and spells their contig there.
//!
//! Each unitig is read back from the finished contig, at the place where it was put. The checksum of those and of the
//! unitigs that are left out must be that of the graph. So each unitig is in at most one chain, once and letter for
//! letter, and none is lost on the way.

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketLayout, Record, Word, all_to_all, total};
use thresh_graph::{ContigList, Contigs, Sequence, SequenceBuf, Unitig};
use thresh_rules::Coverage;
use thresh_rules::format::Visit;
use thresh_rules::pairs::{PairRules, Role};

use crate::anchors::{Anchors, UnitigState};

/// What became of the unitigs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Figures {
    /// The unitigs whose ends were extended.
    pub anchors: u64,
    /// The anchors that were set aside as repeats.
    pub repeats: u64,
    /// The anchors that were set aside as the other allele.
    pub alleles: u64,
    /// The ends that were joined. There are two for each join.
    pub joined_ends: u64,
    /// The checksum of the unitigs in the graph.
    pub in_graph: u64,
    /// The checksum of the unitigs that were read back from the contigs or left out. It must equal `in_graph`.
    pub accounted_for: u64,
}

impl Add for Figures {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            anchors: self.anchors + other.anchors,
            repeats: self.repeats + other.repeats,
            alleles: self.alleles + other.alleles,
            joined_ends: self.joined_ends + other.joined_ends,
            in_graph: self.in_graph.wrapping_add(other.in_graph),
            accounted_for: self.accounted_for.wrapping_add(other.accounted_for),
        }
    }
}

/// A unitig on its way to the node that spells its chain.
struct Member<'a> {
    label: u64,
    unitig: Unitig<'a>,
    sides: [Side<'a>; 2],
}

/// What follows one end of a member.
#[derive(Clone, Copy)]
struct Side<'a> {
    /// The end by which the next member is entered, if there is one.
    neighbour: Option<u64>,
    /// The number of bases by which the two overlap.
    overlap: usize,
    /// The bases up to the next member, or else the extension that is written.
    bases: Sequence<'a>,
}

impl<'a> Record<'a> for Member<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        ([self.label, self.unitig.id, self.unitig.total_count], self.unitig.sequence).write(out);
        for side in self.sides {
            ([side.neighbour.map_or(0, |end| end + 1), side.overlap as u64], side.bases).write(out);
        }
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let ([label, id, total_count], sequence) = Record::take(words);
        let sides = [(); 2].map(|()| {
            let ([neighbour, overlap], bases): ([u64; 2], _) = Record::take(words);
            Side { neighbour: neighbour.checked_sub(1), overlap: overlap as usize, bases }
        });
        Self { label, unitig: Unitig { id, sequence, total_count }, sides }
    }
}

impl Anchors<'_> {
    /// Spells the chains, and the unitigs that are written alone, and sorts those contigs over the team. Also gives the figures
    /// of all nodes together.
    pub fn spell(self, team: &Team) -> Result<(Contigs, Figures)> {
        let (graph, rules, labels) = (self.setting.graph, self.setting.rules, self.label_chains(team)?);
        let layout = BucketLayout::for_words(team, total(team, 24 * labels.iter().map(Vec::len).sum::<usize>())?);
        let tasks = self.buckets.into_iter().zip(labels).enumerate().collect();
        let (sent, inbox) =
            all_to_all(team, layout.with_volume(team, 16 * graph.ids().total()), tasks, |task, outbox| {
                let (bucket, (anchors, labels)) = task;
                let (anchors, mut labels, mut figures) = (anchors.into_inner()?, labels.iter(), Figures::default());
                for (unitig, (_, state)) in graph.bucket(bucket)?.iter().zip(anchors.unitigs()) {
                    figures = figures + figures_of(unitig, state);
                    let label =
                        if state.is_joined() { labels.next().expect("it was labelled").label } else { unitig.id };
                    let beyond = [0, 1].map(|end| bases_beyond(state, end));
                    let len = unitig.sequence.len() + beyond.iter().map(|bases| bases.sequence().len()).sum::<usize>();
                    let extension =
                        |end: usize| state.ends().get(end).map_or(0, |it| it.extension.bases.sequence().len());
                    let is_written_alone = rules.is_written_alone(state.coverage, state.role, [0, 1].map(extension));
                    if !(state.is_joined() || is_written_alone && len >= rules.min_contig_len) {
                        figures.accounted_for = figures.accounted_for.wrapping_add(checksum(unitig.sequence));
                        continue;
                    }
                    let sides = [0, 1].map(|end| {
                        let join = state.ends().get(end).and_then(|end| end.join.as_ref());
                        let overlap = join.map_or(0, |join| (-join.gap).max(0) as usize);
                        Side { neighbour: join.map(|join| join.neighbour), overlap, bases: beyond[end].sequence() }
                    });
                    outbox.send_by_hash(mix(label), &Member { label, unitig, sides })?;
                }
                Ok(figures)
            })?;

        let spelt = inbox.map(team, |bucket| {
            let mut members: Vec<Member> = bucket.records().collect();
            members.sort_unstable_by_key(|member| (member.label, member.unitig.id));
            let mut contigs = ContigList::new(rules.k);
            let chains = members.chunk_by(|a, b| a.label == b.label);
            let accounted_for = chains.map(|chain| spell_chain(rules, chain, &mut contigs)).fold(0, u64::wrapping_add);
            Ok((contigs.store(team)?, Figures { accounted_for, ..Figures::default() }))
        })?;
        let (lists, read_back): (Vec<_>, Vec<_>) = spelt.into_iter().unzip();
        let figures =
            team.all_reduce(sent.into_iter().chain(read_back).fold(Figures::default(), Add::add), Add::add)?;
        Ok((Contigs::sort(team, rules.k, &lists)?, figures))
    }
}

fn figures_of(unitig: Unitig, state: &UnitigState) -> Figures {
    Figures {
        anchors: (state.role != Role::NoAnchor).into(),
        repeats: (state.role == Role::Repeat).into(),
        alleles: (state.role == Role::Allele).into(),
        joined_ends: state.ends().iter().filter(|end| end.join.is_some()).count() as u64,
        in_graph: checksum(unitig.sequence),
        accounted_for: 0,
    }
}

/// The bases that follow the first or the last end of a unitig in its contig, before any further anchor.
fn bases_beyond(state: &UnitigState, end: usize) -> SequenceBuf {
    let Some(end) = state.ends().get(end).filter(|_| state.role == Role::Anchor) else { return SequenceBuf::default() };
    let flank = || end.extension.bases.sequence().part(0..end.extension.uncontested);
    end.join.as_ref().map_or_else(flank, |join| join.between.clone())
}

/// Adds the contig of one chain, whose members are in the order of their ids. Gives the checksum of those members as
/// they stand in it.
fn spell_chain(rules: &PairRules, members: &[Member], contigs: &mut ContigList) -> u64 {
    let member =
        |end: u64| &members[members.binary_search_by_key(&(end / 2), |it| it.unitig.id).expect("the chain is whole")];
    let side = |end: u64| member(end).sides[end as usize % 2];
    let mut ends = members.iter().flat_map(|member| [0, 1].map(|end| 2 * member.unitig.id + end));
    // A circle has no open end, and begins with its least member.
    let first_entry = ends.find(|&end| side(end).neighbour.is_none()).unwrap_or(2 * members[0].unitig.id);

    let (mut contig, mut places) = (SequenceBuf::default(), Vec::new());
    let flank = |side: Side| if side.neighbour.is_none() { side.bases.len() } else { 0 };
    let mut flanks = [flank(side(first_entry)), 0];
    contig.append(side(first_entry).bases.reversed_if(true), 0..flanks[0]);
    let (mut next, mut overlap, mut visits) = (Some(first_entry), 0, Vec::new());
    while let Some(entry) = next {
        let (is_reversed, start) = (entry % 2 == 1, contig.sequence().len() - overlap);
        let (sequence, after) = (member(entry).unitig.sequence.reversed_if(is_reversed), side(entry ^ 1));
        // Where two alleles overlap, only the first is written, so the second cannot be read back there.
        let hidden = if rules.collapses { overlap } else { 0 };
        places.push((sequence.part(0..hidden), start + hidden..start + sequence.len(), is_reversed));
        contig.append(sequence, overlap..sequence.len());
        // An anchor whose first bases have given way to the other allele is not a step of the path.
        let is_whole = || (0..hidden).all(|at| contig.sequence().base(start + at) == sequence.base(at));
        if rules.keeps_paths && is_whole() {
            visits.push(Visit { start, len: sequence.len(), unitig: entry / 2, is_reversed });
        }
        contig.append(after.bases, 0..after.bases.len());
        flanks[1] = flank(after);
        (next, overlap) = (after.neighbour.filter(|&end| end != first_entry), after.overlap);
    }

    let contig = contig.sequence();
    let [first, last] = [0, 1].map(|end| rules.doubtful_bases(flanks[end], contig.reversed_if(end == 1).bases()));
    let written = contig.part(first..contig.len() - last);
    let written = written.sequence();
    if written.len() >= rules.min_contig_len {
        visits.iter_mut().for_each(|visit| visit.start -= first);
        let coverage: Coverage = members.iter().map(|member| member.unitig.coverage(rules.k)).sum();
        contigs.push_with_path(written, rules.total_count(coverage, written.len()), visits);
    }
    let read_back = |(mut unitig, place, is_reversed): (SequenceBuf, _, _)| {
        unitig.append(contig, place);
        checksum(unitig.sequence().reversed_if(is_reversed))
    };
    places.into_iter().map(read_back).fold(0, u64::wrapping_add)
}

fn checksum(unitig: Sequence) -> u64 {
    unitig.words().fold(unitig.len() as u64, |state, word| mix(state ^ word).wrapping_add(1))
}
