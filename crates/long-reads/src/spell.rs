//! Brings the pieces and the fills of each chain together on one node, and spells their contig there. A piece that is joined to
//! nothing stays where it is.

use std::collections::HashSet;

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketLayout, Compact, Outbox, Record, Word, together};
use thresh_graph::{ContigList, Contigs, Sequence, SequenceBuf, StoredContigs, UnitigEnd};
use thresh_pool::Reservation;
use thresh_rules::format::Visit;
use thresh_rules::long_reads::draft::Fill;
use thresh_rules::long_reads::spelling::{Figures, Piece, Spelling};
use thresh_rules::pairs::PairRules;

use crate::anchors::coverage;
use crate::gaps::{Drafts, Gap};
use crate::joins::{Joined, Joins, Pieces};

/// A piece on its way to the node that spells its chain.
struct Member<'a> {
    id: u64,
    joined: Joined,
    piece: Piece,
    sequence: Sequence<'a>,
}

impl<'a> Record<'a> for Member<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let Self { id, joined: Joined { partners, label }, ref piece, sequence } = *self;
        (Compact((id, partners, label, piece.visits.len())), piece.contig, sequence).write(out);
        piece.visits.iter().for_each(|visit| visit.write(out));
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (Compact((id, partners, label, visits)), contig, sequence): (_, _, Sequence) = Record::take(words);
        let piece =
            Piece { len: sequence.len(), contig, visits: (0_usize..visits).map(|_| Visit::take(words)).collect() };
        Self { id, joined: Joined { partners, label }, piece, sequence }
    }
}

/// The name of a gap, its fill and the bases of that.
type Filled<'a> = (UnitigEnd, Compact<Fill>, Sequence<'a>);

/// Gives this node's contigs, the figures of all nodes, and the [`room`] for the longest.
pub(crate) fn spell(
    team: &Team,
    rules: &PairRules,
    pieces: &Pieces,
    joins: &Joins,
    drafts: Drafts,
) -> Result<(Vec<StoredContigs>, Figures, Reservation)> {
    let (layout, mut lists) = (BucketLayout::for_words(team, pieces.contigs.team_words()), Vec::new());
    let Drafts { lists: gaps, covered, errors, .. } = drafts;
    let ([members, fills], sums) = together(team, [layout; 2], |[members, fills]| {
        lists = members.map(pieces.chunks(), |chunk, outbox| {
            let covered = covered.take(chunk)?.records().collect();
            send_pieces(rules, pieces, chunk, joins.of_chunk(pieces, chunk)?, &covered, outbox)?.store(team)
        })?;
        let figures = fills.map(gaps, |gaps, outbox| {
            Gap::read_all(&gaps.read()?).filter(|gap| !gap.draft.is_refuted).try_fold(
                Figures::default(),
                |figures, gap| {
                    let (fill, bases) = gap.draft.finish();
                    let (own, bases) = (Figures::of(&fill), SequenceBuf::from_bases(bases));
                    outbox.send_by_hash(mix(gap.label), &(gap.name, Compact(fill), bases.sequence()))?;
                    Ok(figures.merge(own))
                },
            )
        })?;
        let own = figures.into_iter().fold(Figures::default(), Figures::merge);
        Ok([own.joins, own.filled_bases, own.unsupported_bases, errors[0], errors[1]])
    })?;
    let sizes = members.indices().into_iter().map(|it| members.buckets().words_in(it) + fills.buckets().words_in(it));
    let room = room(team, sizes.max().unwrap_or(0))?;
    lists.extend(team.map(members.non_empty(), |bucket| {
        let spelt = {
            let (members, fills) = (members.take(bucket)?, fills.take(bucket)?);
            let (mut members, mut fills) =
                (Vec::<Member>::from_iter(members.records()), Vec::<Filled>::from_iter(fills.records()));
            members.sort_unstable_by_key(|member| (member.joined.label, member.id));
            fills.sort_unstable_by_key(|fill| fill.0);
            let chains = members.chunk_by(|a, b| a.joined.label == b.joined.label);
            Vec::from_iter(chains.flat_map(|chain| Spelt::of_chain(rules.k, chain, &fills)))
        };
        // The parts of a long contig have been let go by now, so it is held only twice.
        let mut list = ContigList::new(rules.k);
        spelt.into_iter().for_each(|contig| contig.add_to(&mut list, rules));
        list.store(team)
    })?);
    let [joins, filled_bases, unsupported_bases, errors @ ..] = sums;
    let cuts = pieces.ids.total() - pieces.contigs.names().total();
    Ok((lists, Figures { cuts, joins, filled_bases, unsupported_bases, errors }, room))
}

/// From here on a contig is held whole, several times over and outside the pool, on whichever node it is sorted to. This has the pool
/// make room for that, given the words of this node's longest.
fn room(team: &Team, words: usize) -> Result<Reservation> {
    const COPIES: usize = 5;
    let bytes = COPIES * team.threads() * team.all_reduce(words, usize::max)? * size_of::<Word>();
    Ok(team.pool().reserve(bytes.min((team.pool().limit() / 8 * 7) as usize))?)
}

/// Sends off the joined pieces of a chunk, and lists those of the others that lie in no gap.
fn send_pieces(
    rules: &PairRules,
    pieces: &Pieces,
    chunk: usize,
    joined: impl Fn(u64) -> Option<Joined>,
    covered: &HashSet<u64>,
    outbox: &mut Outbox,
) -> Result<ContigList> {
    let mut alone = ContigList::new(rules.k);
    pieces.try_for_each(chunk, |id, contig, ranges, number| {
        let (piece, bases) = (
            Piece::new(ranges, number, coverage(contig), contig.visits()),
            contig.sequence.part(ranges[number].clone()),
        );
        let member =
            Member { id, joined: Joined { partners: [None; 2], label: id }, piece, sequence: bases.sequence() };
        if let Some(joined) = joined(id) {
            outbox.send_by_hash(mix(joined.label), &Member { joined, ..member })?;
        } else if !covered.contains(&id) {
            for spelt in Spelt::of_chain(rules.k, &[member], &[]) {
                Spelt { is_circular: contig.is_circular, ..spelt }.add_to(&mut alone, rules);
            }
        }
        Ok(())
    })?;
    Ok(alone)
}

struct Spelt {
    spelling: Spelling,
    bases: SequenceBuf,
    is_circular: bool,
}

impl Spelt {
    /// The members are in the order of their ids, and the fills in that of their names. The chain ends at any gap that has no fill.
    fn of_chain(k: usize, members: &[Member], fills: &[Filled]) -> Vec<Self> {
        let place =
            |end: UnitigEnd| members.binary_search_by_key(&end.unitig(), |it| it.id).expect("the chain is whole");
        let beyond = |from: UnitigEnd| {
            let to = members[place(from)].joined.partners[from.side()]?;
            let (_, Compact(fill), bases) = &fills[fills.binary_search_by_key(&from.min(to), |it| it.0).ok()?];
            Some((to, fill.clone().reversed_if(to < from), bases.reversed_if(to < from)))
        };
        let (mut contigs, mut is_spelt) = (Vec::new(), vec![false; members.len()]);
        let ends = || members.iter().flat_map(|member| UnitigEnd::both(member.id));
        // What no walk from an open end reaches is a circle.
        for first in ends().filter(|&end| beyond(end).is_none()).chain(ends()) {
            let (mut spelling, mut bases, mut next) = (Spelling::default(), SequenceBuf::default(), Some(first));
            while let Some(entry) = next.filter(|&entry| !std::mem::replace(&mut is_spelt[place(entry)], true)) {
                let (Member { piece, sequence, .. }, after) = (&members[place(entry)], beyond(entry.opposite()));
                let before = beyond(entry).map(|(_, fill, _)| fill.reversed_if(true));
                let kept = spelling.add(k, piece, entry.is_last(), [before.as_ref(), after.as_ref().map(|it| &it.1)]);
                bases.append(sequence.reversed_if(entry.is_last()), kept);
                after.iter().for_each(|&(_, _, fill)| bases.append(fill, 0..fill.len()));
                next = after.map(|(to, ..)| to);
            }
            if !bases.sequence().is_empty() {
                contigs.push(Self { spelling, bases, is_circular: beyond(first).is_some() });
            }
        }
        contigs
    }

    fn add_to(mut self, list: &mut ContigList, rules: &PairRules) {
        if let Some(total_count) = self.spelling.finish(rules.k, rules.min_contig_len) {
            let Spelling { visits, lower_case, .. } = &self.spelling;
            list.push_with_case(self.bases.sequence(), total_count, visits, self.is_circular, lower_case);
        }
    }
}

/// Lists this node's contigs as they are.
pub(crate) fn unchanged(team: &Team, contigs: &Contigs) -> Result<Vec<StoredContigs>> {
    team.map((0..contigs.chunks()).collect(), |chunk| {
        let mut list = ContigList::new(contigs.k());
        contigs.for_each(chunk, |_, it| {
            list.push(it.sequence, it.total_count, &Vec::from_iter(it.visits()), it.is_circular)
        })?;
        list.store(team)
    })
}
