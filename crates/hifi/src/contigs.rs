//! Spells the tiles, and puts the contigs together from them, a page at a time.
//!
//! Each piece is read back from its contig. The checksum of those must be that of what was spelt, so each is there once and letter
//! for letter.

use std::collections::BTreeMap;
use std::num::Wrapping;

use foldhash::HashMap;
use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_graph::{BasesBuf, ContigList, Sequence, SequenceBuf, Sequences, StoredContigs};
use thresh_reads::Batch;
use thresh_rules::Options;
use thresh_rules::hifi::spell::Vote;
use thresh_rules::hifi::{self, Bases, Cutter, Figures, HEADER_K};
use thresh_shuffle::{BucketLayout, Inbox, Outbox, Record, RecordList, Word, together};

use crate::Watcher;
use crate::records::{Keyed, Of, Stored, join};
use crate::tiles::{Numbered, SentBallot, SentBases, Tiles};

/// What the reads have been assembled into.
pub struct Spelt {
    /// This node's share of the contigs and the alternates.
    pub sequences: Sequences,
    /// The totals of the contigs of all nodes.
    pub figures: Figures,
    /// Whether the other haplotype in the alternates could be a subgenome.
    pub is_ploidy_doubtful: bool,
}

/// A piece's draft and tile, its position among that tile's pieces with the draft's flags, the reads' bases in it with its
/// doubtful stretches, and its own bases.
type SentPiece<'a> = (Of<(u32, u32)>, Of<(u32, u32)>, Keyed<u64, (u32, u32)>, Sequence<'a>);

const CIRCULAR: u32 = 1;
const ALTERNATE: u32 = 2;

type Checksum = Wrapping<u64>;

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
    let ([pieces], [spelt_tiles, spelt]) = together(team, [layout], |[channel]| {
        let sent = channel.map(bases.indices(), |bucket, outbox| {
            spell_bucket(&tiles, &bases, bucket, outbox).inspect(|_| watcher.advance())
        })?;
        Ok([sent.iter().map(|it| it.0).sum(), sent.iter().map(|it| it.1).sum::<Checksum>().0])
    })?;
    watcher.verify("the tiles that were spelt", spelt_tiles, tiles.count)?;
    let written = team.map(pieces.non_empty(), |bucket| Writer::write_bucket(team, options, &pieces, bucket))?;
    let (lists, read_back): (Vec<_>, Vec<Checksum>) = written.into_iter().unzip();
    let (contigs, alternates) = lists.into_iter().map(|[contigs, alternates]| (contigs, alternates)).unzip();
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
    Ok(Spelt { sequences, figures, is_ploidy_doubtful: tiles.is_ploidy_doubtful })
}

/// Spells the tiles of one bucket, and sends their pieces to the owners of their drafts. Gives their number, and the pieces' checksum.
fn spell_bucket(tiles: &Tiles, bases: &Inbox, bucket: usize, outbox: &mut Outbox) -> Result<(u64, Checksum)> {
    let (members, ballots, bases) = (tiles.members.take(bucket)?, tiles.ballots.take(bucket)?, bases.take(bucket)?);
    let members = HashMap::from_iter(members.records().map(|it: Stored| (it.id(), Vec::from_iter(it.tokens()))));
    let bases =
        bases.records::<SentBases>().map(|(Of((_, len)), source, words)| (source, Bases { words, len: len as usize }));
    let (bases, mut votes) = (HashMap::from_iter(bases), HashMap::<u64, Vec<Vote>>::default());
    for (tile, Of((id, weight)), source, Of(ballot)) in ballots.records::<SentBallot>() {
        votes.entry(tile).or_default().push(Vote { id, weight, ballot, bases: bases[&source] });
    }
    let (mut cutter, mut count, mut checksum) = (Cutter::default(), 0, Wrapping(0));
    for Numbered { number, draft, is_circular, is_alternate, tile } in tiles.tiles.take(bucket)?.records() {
        let flags = CIRCULAR * u32::from(is_circular) + ALTERNATE * u32::from(is_alternate);
        let votes = votes.remove(&number.into()).unwrap_or_default();
        for (position, piece) in (0..).zip(tile.spell(|id| &members[&id], &votes, &mut cutter)) {
            let bases = SequenceBuf::from_bases(&piece.bases);
            let votes =
                Keyed(piece.read_bases, piece.doubtful.iter().map(|it| (it.start as u32, it.end as u32)).collect());
            let record: SentPiece = (Of((draft, number)), Of((position, flags)), votes, bases.sequence());
            checksum += bases.sequence().checksum();
            outbox.send_by_hash(mix(u64::from(draft) + 1), &record)?;
        }
        count += 1;
    }
    Ok((count, checksum))
}

/// Makes one list of contigs and one of alternates.
struct Writer<'a> {
    team: &'a Team,
    options: &'a Options,
    lists: [ContigList; 2],
    read_back: Checksum,
}

impl Writer<'_> {
    fn write_bucket(
        team: &Team,
        options: &Options,
        inbox: &Inbox,
        bucket: usize,
    ) -> Result<([StoredContigs; 2], Checksum)> {
        let mut pieces = BTreeMap::new();
        inbox.buckets().drain(bucket, |records| {
            for piece @ (Of((draft, tile)), Of((position, flags)), ..) in SentPiece::read_all(records) {
                let mut words = Vec::<Word>::new();
                piece.write(&mut words);
                pieces
                    .insert((draft, join(tile, position)), (position > 0, flags, RecordList::new(words, team.pool())?));
            }
            Ok(())
        })?;
        let mut writer = Writer { team, options, lists: [HEADER_K; 2].map(ContigList::new), read_back: Wrapping(0) };
        let mut pieces = pieces.into_iter().map(|((draft, _), piece)| (draft, piece)).peekable();
        let mut last_draft = None;
        while let Some((draft, (_, flags, first))) = pieces.next() {
            let rest =
                std::iter::from_fn(|| pieces.next_if(|(next, (is_broken_off, ..))| *next == draft && !is_broken_off));
            let lists = Vec::from_iter([first].into_iter().chain(rest.map(|it| it.1.2)));
            let is_whole = last_draft.replace(draft) != Some(draft) && pieces.peek().is_none_or(|next| next.0 != draft);
            writer.add(lists, if is_whole { flags } else { flags & !CIRCULAR })?;
        }
        let [contigs, alternates] = writer.lists;
        Ok(([contigs.store(team)?, alternates.store(team)?], writer.read_back))
    }

    /// Adds the sequence of some pieces.
    fn add(&mut self, pieces: Vec<RecordList>, flags: u32) -> Result<()> {
        let (mut bases, mut ranges, mut read_bases) = (BasesBuf::new(self.team.pool()), Vec::new(), 0);
        let mut doubtful = Vec::new();
        for list in pieces {
            let record = list.read()?;
            let (_, _, Keyed(more, stretches), piece) = SentPiece::take(&mut &record[..]);
            doubtful.extend(stretches.iter().map(|it| bases.spelt() + it.0 as usize..bases.spelt() + it.1 as usize));
            ranges.push(bases.spelt()..bases.spelt() + piece.len());
            bases.append(thresh_graph::Bases::Whole(piece), 0..piece.len())?;
            read_bases += more;
        }
        bases.finish(|bases| {
            for range in ranges {
                self.read_back += bases.checksum_of(range)?;
            }
            let total_count = || hifi::total_count(bases.len(), read_bases);
            match hifi::is_alternate(bases.len(), flags & ALTERNATE != 0, self.options) {
                None => Ok(()),
                Some(false) => {
                    self.lists[0].push_with_case(bases, total_count(), &[], flags & CIRCULAR != 0, &doubtful)
                }
                Some(true) => self.lists[1].push_long_alternate(bases, total_count(), [None; 2]),
            }
        })
    }
}
