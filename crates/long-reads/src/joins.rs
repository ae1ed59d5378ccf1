//! Cuts the contigs into pieces, and joins the ends of those. A piece stays in the chunk of its contig.

use std::ops::Range;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contig, Contigs, IdRanges, UnitigEnd};
use thresh_pairs::chains::{self, Labelled};
use thresh_rules::long_reads::Survey;
use thresh_rules::long_reads::joins::{self, ASIDE_ROUNDS, Exit};
use thresh_rules::long_reads::pieces::{self, Passage};
use thresh_rules::long_reads::placing::Placement;
use thresh_rules::pairs::PairRules;
use thresh_shuffle::{Compact, Inbox, Record, RecordList, all_to_all};

use crate::anchors::Anchors;
use crate::bases::{load, received, store};
use crate::reads::{ReadLists, list_of};

/// The pieces of one node's contigs.
pub(crate) struct Pieces<'a> {
    pub contigs: &'a Contigs,
    pub ids: IdRanges,
    /// For each chunk, those of each contig.
    ranges: Vec<RecordList>,
}

impl<'a> Pieces<'a> {
    /// Also gives the passages of each list of reads, and adds this node's cuts to a survey.
    pub fn cut(
        team: &Team,
        contigs: &'a Contigs,
        anchors: Anchors,
        placements: Inbox,
        reads: &ReadLists,
        survey: &mut Survey,
    ) -> Result<(Self, Inbox)> {
        let words = placements.team_words();
        let chunks = placements.map(team, |bucket| {
            let (chunk, first) = (bucket.index, contigs.names().of_local_bucket(bucket.index).start);
            let anchors = anchors.of_chunk(chunk)?;
            let mut placements = vec![Vec::new(); anchors.len()];
            received(bucket)
                .into_iter()
                .for_each(|it: Placement| placements[(it.entry.unitig() - first) as usize].push(it));
            let (mut ranges, mut passages, mut count) = (Vec::new(), Vec::new(), 0);
            let mut survey = Survey::default();
            contigs.for_each(chunk, |name, contig| {
                let at = (name - first) as usize;
                let (pieces, found) = pieces::cut(contig.sequence.len(), &anchors[at], &placements[at], &mut survey);
                passages.extend(found.into_iter().map(|it| it.numbered_from(count)));
                count += pieces.len() as u64;
                ranges.push(pieces);
            })?;
            Ok(((count, survey), (store(team, ranges)?, store(team, passages)?)))
        })?;
        let ((counts, surveys), (ranges, passages)): ((_, Vec<_>), (_, Vec<_>)) = chunks.into_iter().unzip();
        *survey = surveys.into_iter().fold(*survey, Survey::merge);
        let ids = contigs.names().renumbered(team, counts)?;
        let tasks = passages.into_iter().enumerate().collect();
        let (_, passages) = all_to_all(team, reads.layout(team, words), tasks, |(chunk, passages), outbox| {
            let first = ids.of_local_bucket(chunk).start;
            let mut passages = load::<Passage>(&passages)?.into_iter();
            passages.try_for_each(|it| outbox.send(list_of(it.read.address), &Compact(it.numbered_from(first))))
        })?;
        Ok((Self { contigs, ids, ranges }, passages))
    }

    /// The numbers of the chunks, as tasks.
    pub fn chunks(&self) -> Vec<usize> {
        (0..self.ranges.len()).collect()
    }

    /// Visits each piece of a chunk with its id, its contig, all the pieces of that, and its own number among those.
    pub fn try_for_each(
        &self,
        chunk: usize,
        mut visit: impl FnMut(u64, &Contig, &[Range<usize>], usize) -> Result<()>,
    ) -> Result<()> {
        let (mut ranges, mut ids) = (load::<Vec<_>>(&self.ranges[chunk])?.into_iter(), self.ids.of_local_bucket(chunk));
        self.contigs.try_for_each(chunk, |_, contig| {
            let own = ranges.next().expect("each contig has its pieces");
            (0..own.len()).zip(&mut ids).try_for_each(|(number, id)| visit(id, &contig, &own, number))
        })
    }
}

/// A piece that is joined to another.
#[derive(Clone, Copy)]
pub(crate) struct Joined {
    pub partners: [Option<UnitigEnd>; 2],
    /// The least id in its chain.
    pub label: u64,
}

/// The joins of one node's pieces. It has a list of each kind for each chunk.
pub(crate) struct Joins {
    /// In the order of their ends.
    exits: Vec<RecordList>,
    /// A bit for each piece of all nodes.
    aside: Vec<u64>,
    partners: Vec<RecordList>,
    labels: Vec<RecordList>,
}

impl Joins {
    pub fn choose(team: &Team, rules: &PairRules, pieces: &Pieces, passages: Inbox) -> Result<Self> {
        let (ids, layout) = (&pieces.ids, pieces.ids.layout(team, 4 * passages.team_words()));
        let (_, exits) = all_to_all(team, layout, passages.non_empty(), |list, outbox| {
            let mut passages = received::<Passage>(passages.take(list)?);
            passages.sort_unstable_by_key(|it| it.read.address);
            let mut exits = passages.chunk_by_mut(|a, b| a.read.address == b.read.address).flat_map(joins::exits);
            exits.try_for_each(|exit| outbox.send(ids.bucket_of(exit.end.unitig()), &Compact(exit)))
        })?;
        let exits = exits.map(team, |bucket| {
            let mut exits = received::<Exit>(bucket);
            exits.sort_unstable_by_key(|exit| exit.end);
            store(team, exits)
        })?;
        let aside = vec![0; ids.total().div_ceil(64) as usize];
        let mut joins = Self { exits, aside, partners: Vec::new(), labels: Vec::new() };
        (0..ASIDE_ROUNDS).try_for_each(|round| joins.set_aside(team, rules, pieces, round))?;
        joins.partners = joins.mutual_choices(team, pieces)?;
        joins.labels = chains::label(team, ids, |chunk| load(&joins.partners[chunk]))?;
        Ok(joins)
    }

    /// The exits of one chunk, in the order of their ends.
    pub fn exits(&self, chunk: usize) -> Result<Vec<Exit>> {
        load(&self.exits[chunk])
    }

    pub fn is_aside(&self, piece: u64) -> bool {
        self.aside[piece as usize / 64] >> (piece % 64) & 1 == 1
    }

    /// How each piece of a chunk is joined, if it is.
    pub fn of_chunk(&self, pieces: &Pieces, chunk: usize) -> Result<impl Fn(u64) -> Option<Joined> + use<>> {
        let ids = pieces.ids.of_local_bucket(chunk);
        let (mut all, labels) = (vec![None; ids.clone().count()], self.labels[chunk].read()?);
        for ((id, partners), Labelled { label, .. }) in
            load::<(u64, _)>(&self.partners[chunk])?.into_iter().zip(Labelled::read_all(&labels))
        {
            all[(id - ids.start) as usize] = Some(Joined { partners, label });
        }
        Ok(move |id: u64| all[(id - ids.start) as usize])
    }

    fn set_aside(&mut self, team: &Team, rules: &PairRules, pieces: &Pieces, round: usize) -> Result<()> {
        let doubtful = team.map(pieces.chunks(), |chunk| {
            let exits = self.exits(chunk)?;
            let ends = exits.chunk_by(|a, b| a.end == b.end);
            Ok(Vec::from_iter(
                ends.flat_map(|exits| joins::doubtful(rules, exits, |piece| self.is_aside(piece), round)),
            ))
        })?;
        doubtful.into_iter().flatten().for_each(|piece| self.aside[piece as usize / 64] |= 1 << (piece % 64));
        let unite = |one: Vec<u64>, other: Vec<u64>| one.iter().zip(other).map(|(a, b)| a | b).collect();
        self.aside = team.all_reduce(std::mem::take(&mut self.aside), unite)?;
        Ok(())
    }

    /// Gives the id and the partners of each piece that has any.
    fn mutual_choices(&self, team: &Team, pieces: &Pieces) -> Result<Vec<RecordList>> {
        let ids = &pieces.ids;
        let (_, choices) = all_to_all(team, ids.layout(team, 8 * ids.total()), pieces.chunks(), |chunk, outbox| {
            for exits in self.exits(chunk)?.chunk_by(|a, b| a.end == b.end) {
                let Some(chosen) = joins::choice(exits, |piece| self.is_aside(piece)) else { continue };
                for (to, other) in [(exits[0].end, chosen), (chosen, exits[0].end)] {
                    outbox.send(ids.bucket_of(to.unitig()), &(to, other))?;
                }
            }
            Ok(())
        })?;
        choices.map(team, |bucket| {
            let (mut choices, mut joined) = (Vec::<(UnitigEnd, UnitigEnd)>::from_iter(bucket.records()), Vec::new());
            choices.sort_unstable();
            for (end, partner) in choices.windows(2).filter(|two| two[0] == two[1]).map(|two| two[0]) {
                let (id, mut partners) =
                    joined.pop_if(|(id, _)| *id == end.unitig()).unwrap_or((end.unitig(), [None; 2]));
                partners[end.side()] = Some(partner);
                joined.push((id, partners));
            }
            store(team, joined)
        })
    }
}
