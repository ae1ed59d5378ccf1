//! Passes labels along the contacts, puts each region in order on one thread, and then the backbone on the node that has most room.

use parking_lot::Mutex;
use thresh_dna::narrow;
use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::order::{BYTES_PER_CONTACT, BYTES_PER_PART, Seat, Setting};
use thresh_rules::chromosomes::pieces::{Depth, Piece};
use thresh_rules::chromosomes::regions::{Backbone, Bounds, Chromosomes, Scaffold, Votes, order_region};
use thresh_rules::chromosomes::{Contact, Distances};
use thresh_shuffle::{BucketLayout, Compact, Inbox, Outbox, Record, all_to_all, together};

use super::Ordered;
use super::pieces::{Pieces, piece_at};
use crate::kept::Kept;

/// For each of this node's homes, a value for each of its pieces.
type OfPieces<T> = Vec<Kept<Vec<Option<T>>>>;

/// The whole team must call each method that takes no closure.
pub(super) struct Problem<'a> {
    pub team: &'a Team,
    pub pieces: &'a Pieces,
    pub depth: Depth,
    pub bounds: Bounds,
    pub advance: &'a (dyn Fn() + Sync),
}

impl Problem<'_> {
    fn homes(&self) -> Vec<usize> {
        (0..self.pieces.homes.len()).collect()
    }

    fn layout_of_homes(&self) -> BucketLayout {
        self.pieces.ends.layout(self.team, 2 * self.depth.ends)
    }

    /// Gives each usable piece the label that `choose` makes of it and of its present one.
    pub fn label(
        &self,
        present: Option<&OfPieces<u64>>,
        choose: impl Fn(&Piece, Option<u64>) -> Option<u64> + Sync,
    ) -> Result<OfPieces<u64>> {
        self.team.map(self.homes(), |home| {
            let pieces = self.pieces.homes[home].pieces.get()?;
            let present = present.map_or_else(|| Ok(vec![None; pieces.len()]), |it| it[home].get())?;
            let labels =
                pieces.iter().zip(present).map(|(it, label)| choose(it, label).filter(|_| it.is_usable(self.depth)));
            Kept::new(self.team, &labels.collect())
        })
    }

    /// Calls `send` for each link of each piece that has a value, with that piece and that value. Gives what it has sent to this node's homes.
    fn along_links<T: Copy + Sync + serde::Serialize + serde::de::DeserializeOwned>(
        &self,
        values: &OfPieces<T>,
        send: impl Fn(Contact, &Piece, T, &mut Outbox) -> Result<()> + Sync,
    ) -> Result<Inbox> {
        (self.advance)();
        let (_, inbox) = all_to_all(self.team, self.layout_of_homes(), self.homes(), |home, outbox| {
            let (pieces, values) = (self.pieces.homes[home].pieces.get()?, values[home].get()?);
            self.pieces.homes[home].links.try_for_each(|link| {
                let piece = piece_at(&pieces, link[0]);
                values[piece].map_or(Ok(()), |value| send(link, &pieces[piece], value, outbox))
            })
        })?;
        Ok(inbox)
    }

    pub fn vote(&self, labels: &OfPieces<u64>) -> Result<OfPieces<u64>> {
        let ends = &self.pieces.ends;
        let cast = self
            .along_links(labels, |[_, there], _, label, outbox| outbox.send(ends.bucket_of(there), &[there, label]))?;
        self.team.map(self.homes(), |home| {
            let (pieces, mut labels, mut votes) =
                (self.pieces.homes[home].pieces.get()?, labels[home].get()?, Votes::default());
            cast.buckets().drain(home, |words| {
                <[u64; 2]>::read_all(words).for_each(|[end, label]| votes.add(piece_at(&pieces, end), label));
                Ok(())
            })?;
            votes.settle(&mut labels);
            Kept::new(self.team, &labels)
        })
    }

    /// Takes the region of each piece. Gives its seat in a chromosome, and its next region.
    pub fn order(&self, regions: &OfPieces<u64>, is_rough: bool) -> Result<(Ordered, OfPieces<u64>)> {
        let (team, count) = (self.team, self.bounds.regions(self.depth));
        let (seats, backbone) = self.order_regions(self.gather(regions)?, is_rough)?;
        let chromosomes = self.order_backbone(&seats, &backbone)?;
        let seated = team.map(self.homes(), |home| {
            let pieces = self.pieces.homes[home].pieces.get()?.into_iter().zip(seats[home].get()?);
            let seated = Vec::from_iter(pieces.map(|(piece, seat)| {
                let seat = seat.and_then(|seat| chromosomes.seat(&backbone, &piece, seat));
                (piece, seat)
            }));
            let next = seated.iter().map(|(piece, seat)| seat.map(|seat| chromosomes.region(piece, seat, count)));
            Ok((Kept::new(team, &seated)?, Kept::new(team, &next.collect())?))
        })?;
        let (homes, next) = seated.into_iter().unzip();
        Ok((Ordered { homes, chromosomes: chromosomes.count(), depth: self.depth }, next))
    }

    /// About the most that a region takes.
    fn region_bytes(&self) -> u64 {
        self.bounds.region_ends.min(self.depth.ends) * BYTES_PER_CONTACT as u64
    }

    /// Brings the pieces of each region, and the contacts among them, to a bucket of its own.
    fn gather(&self, regions: &OfPieces<u64>) -> Result<[Inbox; 2]> {
        let (team, ends) = (self.team, &self.pieces.ends);
        // The least memory of a host allows only for the Hi-C that it has named.
        let (pools, needed) = (team.capacities(), self.region_bytes());
        let least = pools[team.roomiest()].pool_bytes.min(needed);
        let ranks = Vec::from_iter((0..team.size()).filter(|&rank| pools[rank].pool_bytes >= least));
        let nodes = ranks.len();
        let offered = self.along_links(regions, |[here, there], _, region, outbox| match here < there {
            true => outbox.send(ends.bucket_of(there), &[there, here, region]),
            false => Ok(()),
        })?;
        let layout = BucketLayout::with_buckets(team, (self.bounds.regions(self.depth) as usize).div_ceil(nodes));
        let bucket_of = |region: u64| layout.bucket_id(ranks[region as usize % nodes], region as usize / nodes);
        let (inboxes, []) = together(team, [layout; 2], |[members, contacts]| {
            contacts.map(self.homes(), |home, outbox| {
                let (pieces, regions) = (self.pieces.homes[home].pieces.get()?, regions[home].get()?);
                let mut located = pieces.iter().zip(&regions).filter_map(|(piece, region)| Some((piece, (*region)?)));
                members.with_outbox(|outbox| {
                    located.try_for_each(|(piece, it)| {
                        outbox.send_written(bucket_of(it), |out| Compact(piece).append_to(out))
                    })
                })?;
                offered.buckets().drain(home, |words| {
                    let mut inside =
                        <[u64; 3]>::read_all(words).filter(|it| regions[piece_at(&pieces, it[0])] == Some(it[2]));
                    inside.try_for_each(|[here, there, region]| outbox.send(bucket_of(region), &[there, here]))
                })
            })?;
            Ok([])
        })?;
        Ok(inboxes)
    }

    /// Gives the seat of each piece in the scaffolds of its region, and the backbone of those.
    fn order_regions(&self, [members, contacts]: [Inbox; 2], is_rough: bool) -> Result<(OfPieces<Seat>, Backbone)> {
        let (team, waiting) = (self.team, Mutex::new(members.non_empty()));
        // Each thread takes far more memory here than in other steps, so a small pool is shared by fewer.
        let workers = (team.pool().limit() / self.region_bytes().max(1)).clamp(1, team.threads() as u64);
        let (scaffolds, seated) = all_to_all(team, self.layout_of_homes(), (0..workers).collect(), |_, outbox| {
            let mut scaffolds = Vec::new();
            while let Some(bucket) = { waiting.lock().pop() } {
                scaffolds.extend(self.order_region([&members, &contacts], bucket, is_rough, outbox)?);
            }
            Ok(scaffolds)
        })?;
        let seats = team.map(self.homes(), |home| {
            let pieces = self.pieces.homes[home].pieces.get()?;
            let mut seats = vec![None; pieces.len()];
            seated.take(home)?.records().for_each(|Compact((name, seat))| seats[piece_at(&pieces, name)] = Some(seat));
            Kept::new(team, &seats)
        })?;
        Ok((seats, Backbone::new(team.all_gather(scaffolds.concat())?.concat())))
    }

    fn order_region(
        &self,
        inboxes: [&Inbox; 2],
        bucket: usize,
        is_rough: bool,
        outbox: &mut Outbox,
    ) -> Result<Vec<Scaffold>> {
        let mut pieces = Vec::from_iter(inboxes[0].take(bucket)?.records().map(|Compact::<Piece>(piece)| piece));
        pieces.sort_unstable_by_key(|piece| piece.ends.start);
        let all = inboxes[1].buckets().words_in(bucket) / 2;
        let (sample, expected) = (self.bounds.of_region(all as u64), all.min(self.bounds.region_ends as usize));
        let _memory = self.team.pool().reserve(expected * BYTES_PER_CONTACT + pieces.len() * BYTES_PER_PART)?;
        let mut contacts = Vec::with_capacity(expected);
        inboxes[1].buckets().drain(bucket, |words| {
            contacts.extend(Contact::read_all(words).filter(|&contact| sample.has(contact)));
            Ok(())
        })?;
        let (inner, goes_on) = (&self.pieces.inner, &|| self.goes_on());
        let setting = Setting { depth: self.depth, inner, sampled: sample.share(), is_rough, goes_on };
        let (seats, scaffolds) = order_region(&pieces, contacts, setting);
        self.team.check()?;
        let mut named = pieces.iter().map(|piece| piece.ends.start).zip(seats);
        named.try_for_each(|(name, seat)| outbox.send(self.pieces.ends.bucket_of(name), &Compact((name, seat))))?;
        Ok(scaffolds)
    }

    fn goes_on(&self) -> bool {
        (self.advance)();
        self.team.check().is_ok()
    }

    fn order_backbone(&self, seats: &OfPieces<Seat>, backbone: &Backbone) -> Result<Chromosomes> {
        let (team, ends, sample) = (self.team, &self.pieces.ends, self.bounds.of_backbone(self.depth));
        let root = team.roomiest();
        let found = team.map(self.homes(), |home| {
            Kept::new(team, &Vec::from_iter(seats[home].get()?.into_iter().map(|seat| backbone.find(seat?))))
        })?;
        let offered = self.along_links(&found, |[here, there], piece, found, outbox| match here < there {
            true => outbox.send(ends.bucket_of(there), &[there, found.place_of(piece, here)]),
            false => Ok(()),
        })?;
        let (inner, between) = all_to_all(team, BucketLayout::with_buckets(team, 1), self.homes(), |home, outbox| {
            let (pieces, found) = (self.pieces.homes[home].pieces.get()?, found[home].get()?);
            let mut inner = Distances::default();
            offered.buckets().drain(home, |words| {
                for [here, other] in Contact::read_all(words) {
                    let piece = piece_at(&pieces, here);
                    let Some(found) = found[piece] else { continue };
                    let own = found.place_of(&pieces[piece], here);
                    if backbone.is_beside(found, other) {
                        inner.add_contact(own.abs_diff(other));
                    } else if sample.has([other, own]) {
                        outbox.send(narrow(root), &[other, own])?;
                    }
                }
                Ok(())
            })?;
            Ok(inner)
        })?;
        let inner =
            team.all_reduce(inner.into_iter().fold(Distances::default(), Distances::merge), Distances::merge)?;
        let mut chromosomes = None;
        if team.rank() == root {
            let _memory = team.pool().reserve(between.words() / 2 * BYTES_PER_CONTACT)?;
            let contacts = Vec::from_iter(between.take(0)?.records());
            let inner = self.pieces.inner.without_sequences().merge(inner);
            chromosomes = Some(backbone.order(contacts, inner, (sample, self.depth), &|| self.goes_on()));
            team.check()?;
        }
        Ok(team.all_reduce(chromosomes, Option::or)?.expect("one node has made them"))
    }
}
