//! Brings the pieces and the fills of each chain together on one node, and spells their contig there. A piece that is joined to
//! nothing stays where it is.
//!
//! A chain may be a whole chromosome. So it is first laid out without its bases, which [`Segments`] then puts in order.

use std::collections::HashSet;

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketLayout, Channel, Compact, Outbox, Record, Word, together};
use thresh_graph::{Bases, BasesBuf, ContigList, Contigs, SequenceBuf, StoredContigs, UnitigEnd};
use thresh_rules::format::Visit;
use thresh_rules::long_reads::draft::Fill;
use thresh_rules::long_reads::spelling::{Figures, Piece, Spelling};
use thresh_rules::pairs::PairRules;

use crate::anchors::coverage;
use crate::gaps::{Drafts, Gap};
use crate::joins::{Joined, Joins, Pieces};
use crate::segments::{self, Part, Place, Segments};

/// What laying out a chain takes, for each word in the records of its members and fills.
const LAYOUT_BYTES_PER_WORD: usize = 64;

/// A piece on its way to the node that spells its chain, without its bases.
struct Member {
    id: u64,
    joined: Joined,
    piece: Piece,
}

impl Record<'_> for Member {
    fn write(&self, out: &mut Vec<Word>) {
        let Self { id, joined: Joined { partners, label }, ref piece } = *self;
        (Compact((id, partners, label, piece.len, piece.visits.len())), piece.contig).write(out);
        piece.visits.iter().for_each(|visit| visit.write(out));
    }

    fn take(words: &mut &[Word]) -> Self {
        let (Compact((id, partners, label, len, visits)), contig) = Record::take(words);
        let piece = Piece { len, contig, visits: (0_usize..visits).map(|_| Visit::take(words)).collect() };
        Self { id, joined: Joined { partners, label }, piece }
    }
}

/// The name of a gap, and its fill.
type Filled = (UnitigEnd, Compact<Fill>);

/// Gives this node's contigs, and the figures of all nodes.
pub(crate) fn spell(
    team: &Team,
    rules: &PairRules,
    pieces: &Pieces,
    joins: &Joins,
    drafts: Drafts,
) -> Result<(Vec<StoredContigs>, Figures)> {
    let (layout, mut lists) = (BucketLayout::for_words(team, pieces.contigs.team_words()), Vec::new());
    let Drafts { lists: gaps, covered, errors, .. } = drafts;
    let ([members, fills, segments], sums) = together(team, [layout; 3], |[members, fills, segments]| {
        lists = segments.map(pieces.chunks(), |chunk, outbox| {
            let (joined, covered) = (joins.of_chunk(pieces, chunk)?, covered.take(chunk)?.records().collect());
            send_joined(pieces, chunk, &joined, members, outbox)?;
            list_others(team, rules, pieces, chunk, &joined, &covered)
        })?;
        let figures = segments.map(gaps, |gaps, outbox| {
            let mut figures = Figures::default();
            for gap in Gap::read_all(&gaps.read()?).filter(|gap| !gap.draft.is_refuted) {
                let (fill, bases) = gap.draft.finish();
                let (hash, bases) = (mix(gap.label), SequenceBuf::from_bases(bases));
                figures = figures.merge(Figures::of(&fill));
                segments::send(Part::Fill(gap.name), Bases::Whole(bases.sequence()), 0..fill.len, hash, outbox)?;
                fills.with_outbox(|outbox| outbox.send_by_hash(hash, &(gap.name, Compact(fill))))?;
            }
            Ok(figures)
        })?;
        let own = figures.into_iter().fold(Figures::default(), Figures::merge);
        Ok([own.joins, own.filled_bases, own.unsupported_bases, errors[0], errors[1]])
    })?;
    lists.extend(team.map(members.non_empty(), |bucket| {
        let (members, fills) = (members.take(bucket)?, fills.take(bucket)?);
        let _layout = team.pool().reserve(LAYOUT_BYTES_PER_WORD * (members.words() + fills.words()))?;
        let (mut members, mut fills) =
            (Vec::<Member>::from_iter(members.records()), Vec::<Filled>::from_iter(fills.records()));
        members.sort_unstable_by_key(|member| (member.joined.label, member.id));
        fills.sort_unstable_by_key(|fill| fill.0);
        let (chains, mut places) = (members.chunk_by(|a, b| a.joined.label == b.joined.label), Vec::new());
        let contigs = Vec::from_iter(chains.flat_map(|chain| Layout::of_chain(rules.k, chain, &fills, &mut places)));
        drop((members, fills));
        let (mut segments, mut list) = (Segments::sort(team, places, &segments, bucket)?, ContigList::new(rules.k));
        for contig in contigs {
            let mut bases = BasesBuf::new(team.pool());
            segments.spell(contig.len, &mut bases)?;
            contig.add_to(&mut list, rules, bases)?;
        }
        list.store(team)
    })?);
    let [joins, filled_bases, unsupported_bases, errors @ ..] = sums;
    let cuts = pieces.ids.total() - pieces.contigs.names().total();
    Ok((lists, Figures { cuts, joins, filled_bases, unsupported_bases, errors }))
}

/// Sends off the joined pieces of a chunk.
fn send_joined(
    pieces: &Pieces,
    chunk: usize,
    joined: impl Fn(u64) -> Option<Joined>,
    members: &Channel,
    segments: &mut Outbox,
) -> Result<()> {
    pieces.try_for_each(chunk, |id, contig, ranges, number| {
        let Some(joined) = joined(id) else { return Ok(()) };
        let (hash, piece) = (mix(joined.label), Piece::new(ranges, number, coverage(contig), contig.visits()));
        members.with_outbox(|outbox| outbox.send_by_hash(hash, &Member { id, joined, piece }))?;
        segments::send(Part::Piece(id), contig.sequence, ranges[number].clone(), hash, segments)
    })
}

/// Lists those of its other pieces that lie in no gap.
fn list_others(
    team: &Team,
    rules: &PairRules,
    pieces: &Pieces,
    chunk: usize,
    joined: impl Fn(u64) -> Option<Joined>,
    covered: &HashSet<u64>,
) -> Result<StoredContigs> {
    let mut list = ContigList::new(rules.k);
    pieces.try_for_each(chunk, |id, contig, ranges, number| {
        if joined(id).is_some() || covered.contains(&id) {
            return Ok(());
        }
        let piece = Piece::new(ranges, number, coverage(contig), contig.visits());
        let (mut spelling, mut bases) = (Spelling::default(), BasesBuf::new(team.pool()));
        spelling.add(rules.k, &piece, false, [None; 2]);
        bases.append(contig.sequence, ranges[number].clone())?;
        Layout { spelling, len: piece.len, is_circular: contig.is_circular }.add_to(&mut list, rules, bases)
    })?;
    list.store(team)
}

/// A contig without its bases.
struct Layout {
    spelling: Spelling,
    len: usize,
    is_circular: bool,
}

impl Layout {
    /// The members are in the order of their ids, and the fills in that of their names. The chain ends at any gap that has no fill.
    /// The parts of the contigs are appended to `places`.
    fn of_chain(k: usize, members: &[Member], fills: &[Filled], places: &mut Vec<Place>) -> Vec<Self> {
        let place =
            |end: UnitigEnd| members.binary_search_by_key(&end.unitig(), |it| it.id).expect("the chain is whole");
        let beyond = |from: UnitigEnd| {
            let to = members[place(from)].joined.partners[from.side()]?;
            let (_, Compact(fill)) = &fills[fills.binary_search_by_key(&from.min(to), |it| it.0).ok()?];
            Some((to, fill.clone().reversed_if(to < from)))
        };
        let (mut contigs, mut is_spelt) = (Vec::new(), vec![false; members.len()]);
        let ends = || members.iter().flat_map(|member| UnitigEnd::both(member.id));
        // What no walk from an open end reaches is a circle.
        for first in ends().filter(|&end| beyond(end).is_none()).chain(ends()) {
            let (mut spelling, earlier, mut next) = (Spelling::default(), places.len(), Some(first));
            while let Some(entry) = next.filter(|&entry| !std::mem::replace(&mut is_spelt[place(entry)], true)) {
                let (Member { id, piece, .. }, exit) = (&members[place(entry)], entry.opposite());
                let (before, after) = (beyond(entry).map(|(_, fill)| fill.reversed_if(true)), beyond(exit));
                let kept = spelling.add(k, piece, entry.is_last(), [before.as_ref(), after.as_ref().map(|it| &it.1)]);
                places.push(Place { part: Part::Piece(*id), len: piece.len, is_reversed: entry.is_last(), kept });
                places.extend(after.iter().map(|&(to, Fill { len, .. })| Place {
                    part: Part::Fill(exit.min(to)),
                    len,
                    is_reversed: to < exit,
                    kept: 0..len,
                }));
                next = after.map(|(to, _)| to);
            }
            if places.len() > earlier {
                let len = places[earlier..].iter().map(|it| it.kept.len()).sum();
                contigs.push(Self { spelling, len, is_circular: beyond(first).is_some() });
            }
        }
        contigs
    }

    fn add_to(mut self, list: &mut ContigList, rules: &PairRules, bases: BasesBuf) -> Result<()> {
        let Some(total_count) = self.spelling.finish(rules.k, rules.min_contig_len) else { return Ok(()) };
        let Spelling { visits, lower_case, .. } = &self.spelling;
        bases.finish(|bases| list.push_with_case(bases, total_count, visits, self.is_circular, lower_case))
    }
}

/// Lists this node's contigs as they are.
pub(crate) fn unchanged(team: &Team, contigs: &Contigs) -> Result<Vec<StoredContigs>> {
    team.map((0..contigs.chunks()).collect(), |chunk| {
        let mut list = ContigList::new(contigs.k());
        contigs.try_for_each(chunk, |_, it| {
            list.push_with_case(it.sequence, it.total_count, &Vec::from_iter(it.visits()), it.is_circular, &[])
        })?;
        list.store(team)
    })
}
