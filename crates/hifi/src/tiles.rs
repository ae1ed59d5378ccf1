//! Brings together what each tile is spelt from: its members' tokens, its voters' ballots, and their bases.
//!
//! The bases are read from the saved batches once more. Any node may scan any batch, so all are told which tiles want which reads.
//! That takes 8 bytes for each read and node, where the read's bases take about 4,000.

use foldhash::HashMap;
use thresh_exchange::{Result, Team};
use thresh_reads::Batch;
use thresh_rules::alternates::Origin;
use thresh_rules::hifi::layout::Draft;
use thresh_rules::hifi::overlaps::Arc;
use thresh_rules::hifi::purge::Ploidy;
use thresh_rules::hifi::tiles::{Ballot, Seat, Tile, Voter};
use thresh_rules::hifi::{ReadId, Vertex, places};
use thresh_shuffle::{BucketLayout, Channel, Inbox, Outbox, Record, RecordList, Word, together};

use crate::graph::{Found, Layout, Overlapped};
use crate::read_set::ReadSet;
use crate::reads::{Dealer, bases_of, by_id};
use crate::records::{Of, Source, halves, join, take_all, write_all};

/// The reads that the tiles of one bucket stand for, as far as tiles can be divided.
const BUCKET_READS: u64 = 256;
/// What is wanted of so many batches is in one bucket. Their numbers share a word with a position in the batch and a tile.
const BATCHES_IN_BUCKET: u32 = 16;
/// The words that a read's bases take, for choosing the kind of exchange.
const WORDS_FOR_READ: u64 = 500;

/// A tile, and the draft that it is a part of.
pub(crate) struct Numbered {
    /// The tiles of a draft have consecutive numbers.
    pub number: u32,
    pub draft: u32,
    /// The draft that this one is put together with: itself, or the one that it is [compared with](thresh_rules::hifi::differences).
    pub host: u32,
    /// Its position in its own.
    pub index: u32,
    pub is_circular: bool,
    pub is_alternate: bool,
    pub tile: Tile,
}

impl Record<'_> for Numbered {
    fn write(&self, out: &mut Vec<Word>) {
        let flags = [self.is_circular, self.is_alternate, self.tile.is_terminal[0], self.tile.is_terminal[1]];
        [
            join(self.number, self.draft),
            self.host.into(),
            flags.iter().rfold(u64::from(self.index), |word, &flag| word << 1 | u64::from(flag)),
        ]
        .write(out);
        write_all(&Vec::from_iter(self.tile.entries.iter().map(|&arc| (Vertex::default(), arc))), out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let [numbers, host, flags] = Record::take(words);
        let ((number, draft), [is_circular, is_alternate, begins, ends]) =
            (halves(numbers), [1, 2, 4, 8].map(|bit| flags & bit != 0));
        let entries = take_all::<(Vertex, Arc)>(words).into_iter().map(|it| it.1).collect();
        Self {
            number,
            draft,
            host: host as u32,
            index: (flags >> 4) as u32,
            is_circular,
            is_alternate,
            tile: Tile { entries, is_terminal: [begins, ends] },
        }
    }
}

/// A read's id and weight, its source, and where it lies in its member.
type SentVoter = (Of<(ReadId, u32)>, Source, Of<Voter>);
/// The number of a tile, and then the same with where the read lies in that.
pub(crate) type SentBallot = (u64, Of<(ReadId, u32)>, Source, Of<Ballot>);
/// The number of a tile and the length of a read, its source, and its bases.
pub(crate) type SentBases<'a> = (Of<(u32, u32)>, Source, &'a [Word]);

/// One node's buckets of tiles, which lack only the bases of their voters.
pub struct Tiles {
    /// The number of the tiles of all nodes.
    pub(crate) count: u64,
    /// The compressed bases in all drafts.
    pub(crate) span: u64,
    pub(crate) ploidy: Ploidy,
    /// The [host](Numbered::host) and the origins of each draft, on the node that has laid them out.
    pub(crate) origins: Vec<(u32, [Option<Origin>; 2])>,
    /// Says which bucket each tile is in.
    owners: Dealer,
    /// The layout of the shuffles to those.
    layout: BucketLayout,
    /// [`Numbered`] tiles.
    pub(crate) tiles: Inbox,
    /// The [`Stored`](crate::records::Stored) reads that are their members.
    pub(crate) members: Inbox,
    /// [`SentBallot`]s.
    pub(crate) ballots: Inbox,
    /// For each run of batches, in order: which read of which batch each tile wants.
    wanted: Vec<RecordList>,
}

/// The bucket and the start of the word that say that a read is wanted.
fn wanted_as(source: Source) -> (usize, u32) {
    let (batch, index) = halves(source);
    ((batch / BATCHES_IN_BUCKET) as usize, (batch % BATCHES_IN_BUCKET) << 28 | index)
}

impl Tiles {
    /// Divides the drafts. The reads are saved in so many batches.
    pub fn new(team: &Team, Layout { drafts, reads, ploidy, memory }: Layout, batches: usize) -> Result<Self> {
        let Overlapped { summary, homes, reads, found } = reads;
        let with_host = |((number, draft), origins): ((u32, &Draft), _)| {
            let tile = places::host_tile(origins).filter(|_| draft.is_short_alternate());
            (tile.map_or(number, places::draft_of), origins)
        };
        let origins = Vec::from_iter((0..).zip(&drafts).zip(places::origins(&drafts)).map(with_host));
        let members = [summary.ids; 2].map(ReadSet::new);
        let counts = team.map(drafts.iter().collect(), |draft| {
            draft
                .members
                .iter()
                .for_each(|member| members[usize::from(draft.is_alternate)].insert(member.entry.to.read()));
            Ok(draft.tiles().count() as u32)
        })?;
        let own =
            [counts.iter().map(|&count| u64::from(count)).sum(), drafts.iter().map(|it| it.span().max(0) as u64).sum()];
        let add =
            |(a, one): ([u64; 2], Ploidy), (b, other): ([u64; 2], Ploidy)| ([a[0] + b[0], a[1] + b[1]], one.max(other));
        let ([count, span], ploidy) = team.all_reduce((own, ploidy), add)?;
        let [of_contigs, of_alternates] = members;
        let members = [of_contigs.of_team(team)?, of_alternates.of_team(team)?];
        let buckets = count.min(summary.reads / BUCKET_READS + 1).div_ceil(team.size() as u64) as usize;
        let (owners, to_homes) = (Dealer::new(team, buckets), homes.layout(team, 8 * summary.reads));
        let layout = owners.layout(team, WORDS_FOR_READ * summary.reads);
        let ([tiles, seats, voters], []) = together(team, [layout, to_homes, to_homes], |[tiles, seats, voters]| {
            let firsts = counts.iter().scan(0, |next, count| Some(std::mem::replace(next, *next + count)));
            seats.map((0..).zip(drafts).zip(firsts).collect(), |(draft, first): ((u32, Draft), _), seats| {
                tiles.with_outbox(|tiles| {
                    send_tiles((origins[draft.0 as usize].0, draft), first, (&owners, tiles), (&homes, seats))
                })
            })?;
            voters.map(found, |list, outbox| send_voters(&list.read()?, &members, &homes, outbox))?;
            Ok([])
        })?;
        drop(memory);
        let to_all = BucketLayout::with_buckets(team, batches.div_ceil(BATCHES_IN_BUCKET as usize));
        let ([members, ballots, wanted], []) =
            together(team, [layout, layout, to_all], |[members, ballots, wanted]| {
                ballots.map(reads.into_iter().enumerate().collect(), |(home, reads), outbox| {
                    let (reads, seats) =
                        (reads.read()?, Vec::from_iter(seats.take(home)?.records().map(|Of(seat)| seat)));
                    let find = by_id(&reads);
                    members.with_outbox(|outbox| {
                        seats.iter().try_for_each(|&(tile, seat): &(u32, Seat)| {
                            outbox.send(owners.of(tile), &find(seat.vertex.read()))
                        })
                    })?;
                    let wants = send_ballots(seats, voters.take(home)?.records(), &owners, outbox)?;
                    tell_all(team, &wants, to_all, wanted)
                })?;
                Ok([])
            })?;
        let wanted = wanted.map(team, |bucket| {
            let mut words = Vec::from_iter(bucket.records::<u64>());
            words.sort_unstable();
            words.dedup();
            Ok(RecordList::new(words.into_iter().map(u64::to_le_bytes).collect(), team.pool())?)
        })?;
        Ok(Self { count, span, ploidy, origins, owners, layout, tiles, members, ballots, wanted })
    }

    /// Sends the voters' bases to their tiles. `scan` must call its argument once for each batch, on some node.
    pub(crate) fn fetch_bases(
        &mut self,
        team: &Team,
        scan: impl FnOnce(&(dyn Fn(usize, &Batch) -> Result<()> + Sync)) -> Result<()>,
    ) -> Result<Inbox> {
        let (owners, wanted) = (&self.owners, std::mem::take(&mut self.wanted));
        let send = |number: usize, batch: &Batch, outbox: &mut Outbox| {
            let (bucket, first) = wanted_as(join(number as u32, 0));
            let (all, mut words) = (wanted[bucket].read()?, Vec::new());
            let all = &all[all.partition_point(|&word| halves(u64::from_le_bytes(word)).0 < first)..];
            let mut wanted = u64::read_all(all).map(halves).peekable();
            for (index, read) in (0..).zip(batch.packed_reads()) {
                while let Some((_, tile)) = wanted.next_if(|it| it.0 == first + index) {
                    let bases = bases_of(read, &mut words);
                    let record: SentBases = (Of((tile, bases.len as u32)), join(number as u32, index), bases.words);
                    outbox.send(owners.of(tile), &record)?;
                }
            }
            Ok(())
        };
        let ([bases], []) = together(team, [self.layout], |[channel]| {
            scan(&|number, batch| channel.with_outbox(|outbox| send(number, batch, outbox))).map(|()| [])
        })?;
        Ok(bases)
    }
}

/// Sends the tiles of a numbered draft to their owners, and their seats to the members' homes.
fn send_tiles(
    (host, (number, draft)): (u32, (u32, Draft)),
    first_tile: u32,
    (owners, to_owners): (&Dealer, &mut Outbox),
    (homes, to_homes): (&Dealer, &mut Outbox),
) -> Result<()> {
    let Draft { is_circular, is_alternate, .. } = draft;
    for (tile_number, (tile, seats)) in (first_tile..).zip(draft.tiles()) {
        to_owners.send(
            owners.of(tile_number),
            &Numbered {
                number: tile_number,
                draft: number,
                host,
                index: tile_number - first_tile,
                is_circular,
                is_alternate,
                tile,
            },
        )?;
        seats.into_iter().try_for_each(|seat| to_homes.send(homes.of(seat.vertex.read()), &Of((tile_number, seat))))?;
    }
    Ok(())
}

/// Sends each of some reads to the home of the member that it is, or that contains it. The members of contigs come first.
fn send_voters(found: &[Word], members: &[ReadSet; 2], homes: &Dealer, outbox: &mut Outbox) -> Result<()> {
    for found in Found::read_all(found) {
        let (read, source) = (&found.read, found.tag.source);
        let container = members.iter().find_map(|it| found.container_among(|id| it.contains(id)));
        if container.is_some() || members.iter().any(|it| it.contains(read.id)) {
            let voter = read.voter(container);
            outbox.send(homes.of(voter.container.vertex.read()), &(Of((read.id, read.weight)), source, Of(voter)))?;
        }
    }
    Ok(())
}

/// Sends the ballots of one home's voters. Gives the source of each, with its tile.
fn send_ballots(
    seats: Vec<(u32, Seat)>,
    voters: impl Iterator<Item = SentVoter>,
    owners: &Dealer,
    outbox: &mut Outbox,
) -> Result<Vec<(Source, u32)>> {
    let (mut by_member, mut wants) = (HashMap::<ReadId, Vec<_>>::default(), Vec::new());
    seats.into_iter().for_each(|it| by_member.entry(it.1.vertex.read()).or_default().push(it));
    for (read, source, Of(voter)) in voters {
        for &(tile, seat) in by_member.get(&voter.container.vertex.read()).into_iter().flatten() {
            let Some(ballot) = seat.ballot(voter) else { continue };
            let record: SentBallot = (tile.into(), read, source, Of(ballot));
            outbox.send(owners.of(tile), &record)?;
            wants.push((source, tile));
        }
    }
    Ok(wants)
}

fn tell_all(team: &Team, wants: &[(Source, u32)], layout: BucketLayout, channel: &Channel) -> Result<()> {
    channel.with_outbox(|outbox| {
        wants.iter().try_for_each(|&(source, tile)| {
            let (bucket, read) = wanted_as(source);
            (0..team.size()).try_for_each(|rank| outbox.send(layout.bucket_id(rank, bucket), &join(read, tile)))
        })
    })
}
