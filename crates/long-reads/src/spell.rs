//! Brings the pieces and the fills of each chain together on one node, and spells their contig there. A piece that is joined to
//! nothing stays where it is.
//!
//! A chain may be a whole chromosome. So it is first laid out without its bases, which [`Segments`] then puts in order.
//!
//! Each piece and each fill is read back from the finished contig. The checksum of those must be that of what was to be spelt, so
//! each is there once and letter for letter.

use std::collections::{HashMap, HashSet};
use std::num::Wrapping;
use std::ops::Range;

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{Bases, BasesBuf, ContigList, Contigs, SequenceBuf, StoredContigs, UnitigEnd};
use thresh_rules::Options;
use thresh_rules::format::Visit;
use thresh_rules::long_reads::draft::Fill;
use thresh_rules::long_reads::spelling::{Figures, Piece, Spelling};
use thresh_shuffle::{BucketLayout, Channel, Compact, Outbox, Record, Word, together};

use crate::anchors::coverage;
use crate::bases::received;
use crate::gaps::{Drafts, Effect, Gap};
use crate::joins::{Joined, Joins, Pieces};
use crate::segments::{self, Ingredient, Place, Segments};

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
        (Compact((id, partners, label, piece.len, piece.is_circular, piece.visits.len())), piece.contig).write(out);
        piece.visits.iter().for_each(|visit| visit.write(out));
    }

    fn take(words: &mut &[Word]) -> Self {
        let (Compact((id, partners, label, len, is_circular, visits)), contig) = Record::take(words);
        let piece = Piece { len, contig, is_circular, visits: (0_usize..visits).map(|_| Visit::take(words)).collect() };
        Self { id, joined: Joined { partners, label }, piece }
    }
}

/// The name of a gap, and its fill.
type Filled = (UnitigEnd, Compact<Fill>);

type Checksum = Wrapping<u64>;

/// Gives this node's contigs, and of all nodes the figures, and the checksums of what was to be spelt and of what was read back.
pub(crate) fn spell(
    team: &Team,
    options: &Options,
    pieces: &Pieces,
    joins: &Joins,
    drafts: Drafts,
) -> Result<(Vec<StoredContigs>, Figures, [u64; 2])> {
    let (layout, k) = (BucketLayout::for_words(team, pieces.contigs.team_words()), pieces.contigs.k());
    let (Drafts { lists: gaps, effects, errors, .. }, writer) = (drafts, || Writer::new(team, options, k));
    let (mut written, mut of_pieces, mut figures, mut of_fills) = <(Vec<_>, Vec<_>, Vec<_>, Vec<_>)>::default();
    let ([members, fills, segments], []) = together(team, [layout; 3], |[members, fills, segments]| {
        let sent = segments.map(pieces.chunks(), |chunk, outbox| {
            let (joined, effects) =
                (joins.of_chunk(pieces, chunk)?, Effects::new(received(effects.take(chunk)?), options));
            send_joined(pieces, chunk, &joined, members, outbox)?;
            let is_alone = |id| joined(id).is_none() && !effects.left_out.contains(&id);
            Ok((list_others(writer(), pieces, chunk, is_alone)?, effects.checksum_of_rest(pieces, chunk)?))
        })?;
        (written, of_pieces) = sent.into_iter().unzip();
        let sent = segments.map(gaps, |gaps, outbox| send_fills(&gaps.read()?, fills, outbox))?;
        (figures, of_fills) = sent.into_iter().unzip();
        Ok([])
    })?;
    written.extend(team.map(members.non_empty(), |bucket| {
        let (members, fills) = (members.take(bucket)?, fills.take(bucket)?);
        let _layout = team.pool().reserve(LAYOUT_BYTES_PER_WORD * (members.words() + fills.words()))?;
        let (mut members, mut fills) =
            (Vec::<Member>::from_iter(members.records()), Vec::<Filled>::from_iter(fills.records()));
        members.sort_unstable_by_key(|member| (member.joined.label, member.id));
        fills.sort_unstable_by_key(|fill| fill.0);
        let (chains, mut places) = (members.chunk_by(|a, b| a.joined.label == b.joined.label), Vec::new());
        let contigs = Vec::from_iter(chains.flat_map(|chain| Layout::of_chain(k, chain, &fills, &mut places)));
        drop((members, fills));
        let (mut segments, mut writer) = (Segments::sort(team, places, &segments, bucket)?, writer());
        for contig in contigs {
            let mut bases = BasesBuf::new(team.pool());
            segments.spell(contig.parts.iter().map(|(len, _)| len).sum(), &mut bases)?;
            writer.add(contig, bases)?;
        }
        writer.finish()
    })?);
    let (lists, read_back): (_, Vec<_>) = written.into_iter().unzip();
    let checksums = [[of_pieces, of_fills].concat(), read_back].map(|all| all.into_iter().sum::<Checksum>());
    let own = (figures.into_iter().fold(Figures { errors, ..Figures::default() }, Figures::merge), checksums);
    let (figures, checksums) = team.all_reduce(own, |a, b| (a.0.merge(b.0), [0, 1].map(|at| a.1[at] + b.1[at])))?;
    let cuts = pieces.ids.total() - pieces.contigs.names().total();
    Ok((lists, Figures { cuts, ..figures }, checksums.map(|it| it.0)))
}

/// What the gaps do to the pieces of one chunk.
#[derive(Default)]
struct Effects {
    /// The bases that they replace at an end.
    tips: HashMap<UnitigEnd, usize>,
    left_out: HashSet<u64>,
}

impl Effects {
    fn new(all: Vec<Effect>, options: &Options) -> Self {
        let mut effects = Self::default();
        for effect in all {
            match effect {
                Effect::Replaces(end, tip) => effects.tips.extend([(end, tip)]),
                Effect::Covers(id) => effects.left_out.extend(options.leaves_out_covered_pieces().then_some(id)),
            }
        }
        effects
    }

    /// The checksum of what they leave of the pieces.
    fn checksum_of_rest(&self, pieces: &Pieces, chunk: usize) -> Result<Checksum> {
        let mut checksum = Wrapping(0);
        pieces.try_for_each(chunk, |id, contig, ranges, number| {
            let [first, last] = UnitigEnd::both(id).map(|end| self.tips.get(&end).unwrap_or(&0));
            let Range { start, end } = ranges[number];
            if !self.left_out.contains(&id) {
                checksum += contig.sequence.checksum_of(start + first..end - last)?;
            }
            Ok(())
        })?;
        Ok(checksum)
    }
}

/// Sends off the fills of some gaps.
fn send_fills(gaps: &[Word], fills: &Channel, segments: &mut Outbox) -> Result<(Figures, Checksum)> {
    let (mut figures, mut checksum) = (Figures::default(), Wrapping(0));
    for gap in Gap::read_all(gaps).filter(|gap| !gap.draft.is_refuted) {
        let (fill, bases) = gap.draft.finish();
        let (hash, bases) = (mix(gap.label), SequenceBuf::from_bases(bases));
        figures = figures.merge(Figures::of(&fill));
        checksum += bases.sequence().checksum();
        segments::send(Ingredient::Fill(gap.name), Bases::Whole(bases.sequence()), 0..fill.len, hash, segments)?;
        fills.with_outbox(|outbox| outbox.send_by_hash(hash, &(gap.name, Compact(fill))))?;
    }
    Ok((figures, checksum))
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
        let (hash, piece) =
            (mix(joined.label), Piece::new(ranges, number, coverage(contig), contig.is_circular, contig.visits()));
        members.with_outbox(|outbox| outbox.send_by_hash(hash, &Member { id, joined, piece }))?;
        segments::send(Ingredient::Piece(id), contig.sequence, ranges[number].clone(), hash, segments)
    })
}

/// Lists those of its pieces that are contigs by themselves.
fn list_others(
    mut writer: Writer,
    pieces: &Pieces,
    chunk: usize,
    is_alone: impl Fn(u64) -> bool,
) -> Result<(StoredContigs, Checksum)> {
    pieces.try_for_each(chunk, |id, contig, ranges, number| {
        if !is_alone(id) {
            return Ok(());
        }
        let piece = Piece::new(ranges, number, coverage(contig), contig.is_circular, contig.visits());
        let (mut spelling, mut bases) = (Spelling::default(), BasesBuf::new(writer.team.pool()));
        spelling.add(contig.k, &piece, false, [None; 2]);
        bases.append(contig.sequence, ranges[number].clone())?;
        writer.add(Layout { spelling, parts: vec![(piece.len, false)] }, bases)
    })?;
    writer.finish()
}

/// A contig without its bases.
struct Layout {
    spelling: Spelling,
    /// The bases that it has of each piece and fill, and whether they are of the other strand.
    parts: Vec<(usize, bool)>,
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
                places.push(Place { part: Ingredient::Piece(*id), len: piece.len, is_reversed: entry.is_last(), kept });
                places.extend(after.iter().map(|&(to, Fill { len, .. })| Place {
                    part: Ingredient::Fill(exit.min(to)),
                    len,
                    is_reversed: to < exit,
                    kept: 0..len,
                }));
                next = after.map(|(to, _)| to);
            }
            if places.len() > earlier {
                let parts = places[earlier..].iter().map(|it| (it.kept.len(), it.is_reversed)).collect();
                contigs.push(Self { spelling, parts });
            }
        }
        contigs
    }
}

/// Makes one list of contigs.
struct Writer<'a> {
    team: &'a Team,
    k: usize,
    min_contig_len: usize,
    list: ContigList,
    read_back: Checksum,
}

impl<'a> Writer<'a> {
    fn new(team: &'a Team, options: &Options, k: usize) -> Self {
        Self { team, k, min_contig_len: options.min_contig_len, list: ContigList::new(k), read_back: Wrapping(0) }
    }

    fn add(&mut self, Layout { mut spelling, parts }: Layout, mut bases: BasesBuf<'a>) -> Result<()> {
        let repeated = spelling.close(self.k);
        if repeated > 0 {
            let once = std::mem::replace(&mut bases, BasesBuf::new(self.team.pool()));
            once.finish(|once| [once.len(), repeated].into_iter().try_for_each(|len| bases.append(once, 0..len)))?;
        }
        bases.finish(|bases| {
            let mut start = 0;
            for (len, is_reversed) in parts {
                self.read_back += bases.checksum_on_strand(start..start + len, is_reversed)?;
                start += len;
            }
            let Some(total_count) = spelling.finish(self.k, self.min_contig_len) else { return Ok(()) };
            self.list.push_with_case(bases, total_count, &spelling.visits, spelling.is_circular(), &spelling.lower_case)
        })
    }

    fn finish(self) -> Result<(StoredContigs, Checksum)> {
        Ok((self.list.store(self.team)?, self.read_back))
    }
}

/// Lists those of this node's contigs that are long enough, as they are.
pub(crate) fn unchanged(team: &Team, contigs: &Contigs, options: &Options) -> Result<Vec<StoredContigs>> {
    team.map((0..contigs.chunks()).collect(), |chunk| {
        let mut list = ContigList::new(contigs.k());
        contigs.try_for_each(chunk, |_, it| {
            if it.sequence.len() < options.min_contig_len {
                return Ok(());
            }
            list.push_with_case(it.sequence, it.total_count, &Vec::from_iter(it.visits()), it.is_circular, &[])
        })?;
        list.store(team)
    })
}
