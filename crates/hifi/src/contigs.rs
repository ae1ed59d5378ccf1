//! Spells the tiles, and puts the contigs together from them, a page at a time.
//!
//! Each piece is read back from its contig. The checksum of those must be that of what was spelt, so each is there once and letter
//! for letter.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Range;

use foldhash::HashMap;
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{BasesBuf, ContigList, Sequence, SequenceBuf, Sequences, StoredContigs};
use thresh_reads::Batch;
use thresh_rules::Options;
use thresh_rules::alternates::Origin;
use thresh_rules::format::Visit;
use thresh_rules::hifi::differences::Alternate;
use thresh_rules::hifi::purge::Ploidy;
use thresh_rules::hifi::spell::Vote;
use thresh_rules::hifi::{self, Bases, Cutter, Figures, HEADER_K, places};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, RecordList, Word, together};

use crate::Watcher;
use crate::records::{Keyed, Of, Stored};
use crate::tiles::{Numbered, SentBallot, SentBases, Tiles};

/// What the reads have been assembled into.
pub struct Spelt {
    /// This node's share of the contigs and the alternates.
    pub sequences: Sequences,
    /// The totals of the contigs of all nodes.
    pub figures: Figures,
    /// What purging has found out.
    pub ploidy: Ploidy,
}

/// A piece's draft and tile, its position among that tile's pieces with the draft's flags, the reads' bases in it with its
/// doubtful stretches, and its own bases.
type SentPiece<'a> = (Of<(u32, u32)>, Of<(u32, u32)>, Keyed<u64, (u32, u32)>, Sequence<'a>);

/// A draft and one of its sides, and what that faces.
type SentOrigin = (Of<(u32, u32)>, Origin);

const CIRCULAR: u32 = 1;
const ALTERNATE: u32 = 2;
/// It is a short alternate, and has been sent to the owner of its host.
const HOSTED: u32 = 4;

type Checksum = Wrapping<u64>;

/// The hash that picks the bucket in which a draft is put together.
fn owner_of(draft: u32) -> u64 {
    mix(u64::from(draft) + 1)
}

/// Spells all tiles. `scan` must call its argument once for each batch of the reads, on some node.
pub fn spell(
    team: &Team,
    options: &Options,
    mut tiles: Tiles,
    scan: impl FnOnce(&(dyn Fn(usize, &Batch) -> Result<()> + Sync)) -> Result<()>,
    watcher: &dyn Watcher,
) -> Result<Spelt> {
    let (bases, layout) = (tiles.fetch_bases(team, scan)?, BucketLayout::for_words(team, tiles.span / 24));
    watcher.expect(bases.indices().len());
    let mut variants = Vec::new();
    let ([pieces, origins], [spelt_tiles, spelt]) = together(team, [layout; 2], |[channel, origins]| {
        origins.with_outbox(|outbox| {
            (0..).zip(&tiles.origins).try_for_each(|(draft, &(host, two))| {
                let mut ends = (0..).zip(two).filter_map(|(side, origin)| Some((Of((draft, side)), origin?)));
                ends.try_for_each(|it: SentOrigin| outbox.send_by_hash(owner_of(host), &it))
            })
        })?;
        let sent = channel.map(bases.indices(), |bucket, outbox| {
            spell_bucket(team, &tiles, &bases, bucket, outbox).inspect(|_| watcher.advance())
        })?;
        let totals = [sent.iter().map(|it| it.0).sum(), sent.iter().map(|it| it.1).sum::<Checksum>().0];
        variants.extend(sent.into_iter().map(|it| it.2));
        Ok(totals)
    })?;
    watcher.verify("the tiles that were spelt", spelt_tiles, tiles.count)?;
    let written =
        team.map(pieces.non_empty(), |bucket| Writer::write_bucket(team, options, [&pieces, &origins], bucket))?;
    let (lists, read_back): (Vec<_>, Vec<Checksum>) = written.into_iter().unzip();
    let (contigs, mut alternates): (_, Vec<_>) =
        lists.into_iter().map(|[contigs, alternates]| (contigs, alternates)).unzip();
    alternates.append(&mut variants);
    let sequences = Sequences::without_graph(team, HEADER_K, [contigs, alternates])?;
    watcher.verify("the sorted contigs, with those left out,", sequences.accounted_for, sequences.listed)?;
    let figures = team.for_each(sequences.contigs.chunks(), Figures::default, |figures, chunk| {
        sequences.contigs.for_each(chunk, |_, it| {
            let start = |reverse| Vec::from_iter(it.sequence.reversed_if(reverse).head().bases().take(hifi::END_BASES));
            figures.add(it.sequence.len(), it.total_count, it.is_circular, [&start(false), &start(true)]);
        })
    })?;
    let own = (figures.into_iter().fold(Figures::default(), Figures::merge), read_back.into_iter().sum::<Checksum>());
    let (figures, read_back) = team.all_reduce(own, |all, more| (all.0.merge(more.0), all.1 + more.1))?;
    watcher.verify("the pieces in the contigs", read_back.0, spelt)?;
    Ok(Spelt { sequences, figures, ploidy: tiles.ploidy })
}

/// Spells the tiles of one bucket, and sends their pieces to the owners of their drafts. Gives their number, the pieces' checksum, and their variants.
fn spell_bucket(
    team: &Team,
    tiles: &Tiles,
    bases: &Inbox,
    bucket: usize,
    outbox: &mut Outbox,
) -> Result<(u64, Checksum, StoredContigs)> {
    let (members, ballots, bases) = (tiles.members.take(bucket)?, tiles.ballots.take(bucket)?, bases.take(bucket)?);
    let members = HashMap::from_iter(members.records().map(|it: Stored| (it.id(), Vec::from_iter(it.tokens()))));
    let bases =
        bases.records::<SentBases>().map(|(Of((_, len)), source, words)| (source, Bases { words, len: len as usize }));
    let (bases, mut votes) = (HashMap::from_iter(bases), HashMap::<u64, Vec<Vote>>::default());
    for (tile, Of((id, weight)), source, Of(ballot)) in ballots.records::<SentBallot>() {
        votes.entry(tile).or_default().push(Vote { id, weight, ballot, bases: bases[&source] });
    }
    let (mut cutter, mut count, mut checksum) = (Cutter::default(), 0, Wrapping(0));
    let mut variants = ContigList::new(HEADER_K);
    for Numbered { number, draft, host, index, is_circular, is_alternate, tile } in tiles.tiles.take(bucket)?.records()
    {
        let flags =
            CIRCULAR * u32::from(is_circular) + ALTERNATE * u32::from(is_alternate) + HOSTED * u32::from(host != draft);
        let votes = votes.remove(&number.into()).unwrap_or_default();
        for (position, piece) in (0..).zip(tile.spell(|id| &members[&id], &votes, &mut cutter)) {
            for (bases, total_count, range) in piece.alternates() {
                let origins = places::within(draft, index as usize, piece.bases.len(), range)
                    .map(|it| it.filter(|_| position == 0));
                variants.push_alternate(SequenceBuf::from_bases(&bases).sequence(), total_count, origins);
            }
            let bases = SequenceBuf::from_bases(&piece.bases);
            let votes =
                Keyed(piece.read_bases, piece.doubtful.iter().map(|it| (it.start as u32, it.end as u32)).collect());
            let record: SentPiece = (Of((draft, number)), Of((position, flags)), votes, bases.sequence());
            checksum += bases.sequence().checksum();
            outbox.send_by_hash(owner_of(host), &record)?;
        }
        count += 1;
    }
    Ok((count, checksum, variants.store(team)?))
}

/// Makes one list of contigs and one of alternates.
struct Writer<'a> {
    team: &'a Team,
    options: &'a Options,
    lists: [ContigList; 2],
    read_back: Checksum,
    /// The short alternates that wait for their hosts, by the tiles of those.
    hosted: BTreeMap<u64, Vec<Part>>,
}

/// A part of a draft without a break.
struct Part {
    draft: u32,
    /// Each comes after the position of its tile, if it is the first of that.
    pieces: Vec<(Option<usize>, RecordList)>,
    flags: u32,
    origins: [Option<Origin>; 2],
}

impl Writer<'_> {
    fn write_bucket(
        team: &Team,
        options: &Options,
        [inbox, origins]: [&Inbox; 2],
        bucket: usize,
    ) -> Result<([StoredContigs; 2], Checksum)> {
        let origins =
            HashMap::from_iter(origins.take(bucket)?.records().map(|(Of(end), origin): SentOrigin| (end, origin)));
        let mut drafts = BTreeMap::<_, BTreeMap<_, _>>::new();
        inbox.buckets().drain(bucket, |records| {
            for piece @ (Of((draft, tile)), Of((position, flags)), ..) in SentPiece::read_all(records) {
                let mut words = Vec::<Word>::new();
                piece.write(&mut words);
                drafts
                    .entry((draft, flags))
                    .or_default()
                    .insert((tile, position), RecordList::new(words, team.pool())?);
            }
            Ok(())
        })?;
        let mut writer = Writer {
            team,
            options,
            lists: [HEADER_K; 2].map(ContigList::new),
            read_back: Wrapping(0),
            hosted: BTreeMap::new(),
        };
        let mut others = Vec::new();
        for ((draft, flags), pieces) in drafts {
            // Each tile has a first piece, which goes on from the tile before. Any other begins a new part.
            let (mut parts, mut tiles) = (vec![Vec::new()], 0..);
            for ((_, position), list) in pieces {
                parts.extend((position > 0).then(Vec::new));
                let tile = (position == 0).then(|| tiles.next()).flatten();
                parts.last_mut().expect("there is a first").push((tile, list));
            }
            let is_whole = parts.len() == 1;
            let origins = [0, 1].map(|side| origins.get(&(draft, side)).copied().filter(|_| is_whole));
            let flags = if is_whole { flags } else { flags & !CIRCULAR };
            for part in parts.into_iter().map(|pieces| Part { draft, pieces, flags, origins }) {
                match places::host_tile(origins).filter(|_| flags & HOSTED != 0) {
                    Some(tile) => writer.hosted.entry(tile).or_default().push(part),
                    None => others.push(part),
                }
            }
        }
        others.into_iter().try_for_each(|part| writer.add(part, None))?;
        // No read has spelt the tiles of these.
        std::mem::take(&mut writer.hosted).into_values().flatten().try_for_each(|part| writer.add(part, None))?;
        let [contigs, alternates] = writer.lists;
        Ok(([contigs.store(team)?, alternates.store(team)?], writer.read_back))
    }

    /// Adds a part, and then those that it is the host of. Of one that has a `host`, it adds only what differs.
    fn add(
        &mut self,
        Part { draft, pieces, flags, origins }: Part,
        host: Option<(Visit, thresh_graph::Bases)>,
    ) -> Result<()> {
        let (mut bases, mut ranges, mut read_bases) = (BasesBuf::new(self.team.pool()), Vec::new(), 0);
        let (mut doubtful, mut visits) = (Vec::new(), Vec::new());
        for (tile, list) in pieces {
            let record = list.read()?;
            let (_, _, Keyed(more, stretches), piece) = SentPiece::take(&mut &record[..]);
            doubtful.extend(stretches.iter().map(|it| bases.spelt() + it.0 as usize..bases.spelt() + it.1 as usize));
            ranges.push(bases.spelt()..bases.spelt() + piece.len());
            visits.extend(tile.and_then(|tile| places::visit(draft, tile, ranges[ranges.len() - 1].clone())));
            bases.append(thresh_graph::Bases::Whole(piece), 0..piece.len())?;
            read_bases += more;
        }
        bases.finish(|bases| {
            for range in ranges {
                self.read_back += bases.checksum_of(range)?;
            }
            let total_count = || hifi::total_count(bases.len(), read_bases);
            match (hifi::is_alternate(bases.len(), flags & ALTERNATE != 0, self.options), host) {
                (None, _) => {}
                (Some(false), _) => {
                    self.lists[0].push_facing(
                        bases,
                        total_count(),
                        &visits,
                        flags & CIRCULAR != 0,
                        &doubtful,
                        origins,
                    )?;
                }
                (Some(true), None) => self.lists[1].push_long_alternate(bases, total_count(), origins)?,
                (Some(true), Some((visit, host))) => {
                    let whole =
                        Alternate { bases: unpacked(bases, 0..bases.len())?, total_count: total_count(), origins };
                    for it in whole.differences((visit, host.len()), |range| unpacked(host, range))? {
                        self.lists[1].push_alternate(
                            SequenceBuf::from_bases(&it.bases).sequence(),
                            it.total_count,
                            it.origins,
                        );
                    }
                }
            }
            for visit in visits {
                let mut hosted = self.hosted.remove(&visit.unitig).into_iter().flatten();
                hosted.try_for_each(|part| self.add(part, Some((visit, bases))))?;
            }
            Ok(())
        })
    }
}

/// Some bases, one to a byte.
fn unpacked(bases: thresh_graph::Bases, range: Range<usize>) -> Result<Vec<u8>> {
    Ok(bases.part(range)?.sequence().bases().collect())
}
