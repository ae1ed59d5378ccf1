//! Cuts the contigs at their homes, and turns the positions of the contacts into stretched ones.

use std::ops::Range;

use thresh_exchange::{Result, Team};
use thresh_graph::IdRanges;
use thresh_rules::chromosomes::pieces::{Depth, Piece, Profile, Spanning};
use thresh_rules::chromosomes::{Contact, Distances, Position};
use thresh_shuffle::{Inbox, Record, RecordList, Word, all_to_all};

use crate::genome::Genome;
use crate::kept::Kept;

/// A home keeps its contacts in lists of about so many words.
const LIST_WORDS: usize = 1 << 16;

/// Any number of contacts, as the home of one end sees them. That end comes first.
pub(super) struct Links(Vec<RecordList>);

impl Links {
    /// Empties a bucket, and keeps what `keep` makes of each of its records.
    fn take(team: &Team, inbox: &Inbox, home: usize, mut keep: impl FnMut(Contact) -> Option<Contact>) -> Result<Self> {
        let (mut lists, mut kept) = (Vec::new(), Vec::<Word>::new());
        inbox.buckets().drain(home, |words| {
            Contact::read_all(words).filter_map(&mut keep).for_each(|link| link.write(&mut kept));
            if kept.len() >= LIST_WORDS {
                lists.push(RecordList::new(std::mem::take(&mut kept), team.pool())?);
            }
            Ok(())
        })?;
        lists.push(RecordList::new(kept, team.pool())?);
        Ok(Self(lists))
    }

    pub fn try_for_each(&self, mut visit: impl FnMut(Contact) -> Result<()>) -> Result<()> {
        self.0.iter().try_for_each(|list| Contact::read_all(&list.read()?).try_for_each(&mut visit))
    }
}

/// The pieces of one home, and the contacts between its usable ones and any others that are usable.
pub(super) struct Home {
    pub pieces: Kept<Vec<Piece>>,
    pub links: Links,
}

/// The number of the piece that has a stretched position.
#[inline]
pub(super) fn piece_at(pieces: &[Piece], end: u64) -> usize {
    pieces.partition_point(|piece| piece.ends.end <= end)
}

pub(super) struct Pieces {
    pub homes: Vec<Home>,
    /// Says which home has each stretched position.
    pub ends: IdRanges,
    /// The distances within the usable pieces of all nodes.
    pub inner: Distances,
}

/// The contigs of one home, once they have been cut.
struct Cut {
    /// Each with its positions, and its first stretched one.
    profiles: Vec<(Range<Position>, u64, Profile)>,
    pieces: Vec<Piece>,
    is_usable: Vec<bool>,
}

impl Cut {
    fn new(profiles: Vec<Profile>, mut first: u64, usual: Spanning, depth: Depth) -> Self {
        let located = |it: Profile| (it.contig(), std::mem::replace(&mut first, 0), it);
        let mut profiles = Vec::from_iter(profiles.into_iter().map(located));
        (1..profiles.len()).for_each(|at| profiles[at].1 = profiles[at - 1].1 + profiles[at - 1].2.ends());
        let pieces = Vec::from_iter(profiles.iter().flat_map(|(_, first, profile)| profile.pieces(*first, usual)));
        Self { profiles, is_usable: pieces.iter().map(|it| it.is_usable(depth)).collect(), pieces }
    }

    /// The piece and the stretched position of an end, if that piece is usable.
    #[inline]
    fn stretch(&self, position: Position) -> Option<(&Piece, u64)> {
        let piece = self.pieces.partition_point(|it| it.bases.end <= position);
        let is_uncut = self.pieces.len() == self.profiles.len();
        let contig = if is_uncut { piece } else { self.profiles.partition_point(|it| it.0.end <= position) };
        let (_, first, profile) = &self.profiles[contig];
        self.is_usable[piece].then(|| (&self.pieces[piece], first + profile.stretch(position)))
    }
}

impl Pieces {
    /// The whole team must call this.
    pub fn cut(team: &Team, contigs: &Genome, ends: Inbox, depth: Depth) -> Result<Self> {
        let profiled = team.map(contigs.indices(), |home| {
            let mut profiles = Vec::from_iter(contigs.sequences(home)?.into_iter().map(|it| Profile::new(it.1, depth)));
            let links = Links::take(team, &ends, home, |link| {
                let contig = profiles.partition_point(|it| it.contig().end <= link[0]);
                profiles[contig].add(link);
                Some(link)
            })?;
            let spanning = profiles.iter_mut().map(Profile::sum).fold(Spanning::default(), Spanning::merge);
            Ok(((Kept::new(team, &profiles)?, links), (profiles.iter().map(Profile::ends).sum::<u64>(), spanning)))
        })?;
        let (profiled, (mut counts, spanning)): (Vec<_>, (Vec<u64>, Vec<_>)) = profiled.into_iter().unzip();
        let (profiles, links): (Vec<_>, Vec<_>) = profiled.into_iter().unzip();
        counts.resize(contigs.homes.local_buckets(), 0);
        let all = team.all_gather((counts, spanning.into_iter().fold(Spanning::default(), Spanning::merge)))?;
        let usual = all.iter().map(|it| it.1).fold(Spanning::default(), Spanning::merge);
        let layout = contigs.homes.layout(team, 2 * depth.ends);
        let ends = IdRanges::new(team, layout, all.into_iter().flat_map(|it| it.0));
        let cut = |home: usize| -> Result<Cut> {
            Ok(Cut::new(profiles[home].get()?, ends.of_local_bucket(home).start, usual, depth))
        };

        let (inner, halves) =
            all_to_all(team, layout, links.into_iter().enumerate().collect(), |(home, links), outbox| {
                let (cut, mut inner) = (cut(home)?, Distances::default());
                cut.pieces.iter().filter(|it| it.is_usable(depth)).for_each(|it| inner.add_sequence(it.weight()));
                links.try_for_each(|[here, there]| {
                    let Some((piece, end)) = cut.stretch(here) else { return Ok(()) };
                    if !piece.bases.contains(&there) {
                        return outbox.send(contigs.homes.bucket_of(there), &[there, end]);
                    } else if here < there {
                        inner.add_contact(cut.stretch(there).expect("the piece is usable").1 - end);
                    }
                    Ok(())
                })?;
                Ok(inner)
            })?;
        let inner =
            team.all_reduce(inner.into_iter().fold(Distances::default(), Distances::merge), Distances::merge)?;
        let homes = team.map(contigs.indices(), |home| {
            let cut = cut(home)?;
            let links = Links::take(team, &halves, home, |[here, there]| Some([cut.stretch(here)?.1, there]))?;
            Ok(Home { pieces: Kept::new(team, &cut.pieces)?, links })
        })?;
        Ok(Self { homes, ends, inner })
    }
}
