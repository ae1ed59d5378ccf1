//! Cuts the contigs at their homes, and turns the positions of the contacts into stretched ones.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Result, Team};
use thresh_graph::IdRanges;
use thresh_rules::chromosomes::cuts::{Rates, Spans};
use thresh_rules::chromosomes::pieces::{Depth, Piece};
use thresh_rules::chromosomes::profile::{Counts, Densities, Profile};
use thresh_rules::chromosomes::{Contact, Distances, Position};
use thresh_shuffle::{Inbox, Record, RecordList, Word, all_to_all};

use super::outlines::Outlines;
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
    /// That of the ends that count.
    pub depth: Depth,
}

/// The contigs of one home, once they have been cut.
#[derive(Default, Serialize, Deserialize)]
struct Cut {
    /// Each with its first stretched position.
    profiles: Vec<(u64, Profile)>,
    pieces: Vec<Piece>,
    is_usable: Vec<bool>,
}

impl Cut {
    fn new(contigs: Vec<Spans>, mut first: u64, usual: &Rates, depth: Depth) -> Self {
        let mut cut = Self::default();
        for contig in contigs {
            cut.pieces.extend(contig.pieces(first, usual, depth));
            let next = first + contig.profile.ends();
            cut.profiles.push((std::mem::replace(&mut first, next), contig.profile));
        }
        Self { is_usable: cut.pieces.iter().map(|it| it.is_usable(depth)).collect(), ..cut }
    }

    /// The piece and the stretched position of an end, if that counts and that piece is usable.
    #[inline]
    fn stretch(&self, position: Position) -> Option<(&Piece, u64)> {
        let contig = self.profiles.partition_point(|it| it.1.outline.bases.end <= position);
        let (first, profile) = &self.profiles[contig];
        let end = first + profile.stretch_end(position)?;
        let piece = if self.pieces.len() == self.profiles.len() { contig } else { piece_at(&self.pieces, end) };
        self.is_usable[piece].then(|| (&self.pieces[piece], end))
    }
}

/// What a home knows of its contigs, and the positions of their contacts.
type Known<T> = (Kept<Vec<T>>, Links);

/// Counts the ends of each home. Also gives the greatest density that is not too deep.
fn count(team: &Team, contigs: &Genome, ends: Inbox) -> Result<(Vec<Known<Counts>>, u64)> {
    let (outlines, all) = (Outlines::gather(team, contigs)?, Mutex::new(Densities::default()));
    let homes = team.map(contigs.indices(), |home| {
        let mut counts = Vec::from_iter(outlines.take(home)?.into_iter().map(Counts::new));
        let links = Links::take(team, &ends, home, |link| {
            let contig = counts.partition_point(|it| it.outline.bases.end <= link[0]);
            counts[contig].add(link[0]);
            Some(link)
        })?;
        counts.iter().for_each(|it| it.add_to(&mut all.lock()));
        Ok((Kept::new(team, &counts)?, links))
    })?;
    Ok((homes, team.all_reduce(all.into_inner(), Densities::merge)?.limit()))
}

/// Finds the contacts that span each place of a home. Also gives the ends that count there, and their rates.
fn span(team: &Team, (counts, links): Known<Counts>, limit: u64) -> Result<(Known<Spans>, (u64, Rates))> {
    let mut spans = Vec::from_iter(counts.get()?.into_iter().map(|it| Spans::new(it.profile(limit))));
    let mut rates = Rates::default();
    links.try_for_each(|link| {
        let contig = spans.partition_point(|it| it.profile.outline.bases.end <= link[0]);
        spans[contig].add(link, &mut rates);
        Ok(())
    })?;
    spans.iter().for_each(|it| it.add_pairs(&mut rates));
    Ok(((Kept::new(team, &spans)?, links), (spans.iter().map(|it| it.profile.ends()).sum(), rates)))
}

impl Pieces {
    /// The whole team must call this.
    pub fn cut(team: &Team, contigs: &Genome, ends: Inbox) -> Result<Self> {
        let (counted, limit) = count(team, contigs, ends)?;
        let (spanned, (mut counts, rates)): (Vec<_>, (Vec<u64>, Vec<_>)) =
            team.map(counted, |home| span(team, home, limit))?.into_iter().unzip();
        counts.resize(contigs.homes.local_buckets(), 0);
        let all = team.all_gather((counts, rates.into_iter().fold(Rates::default(), Rates::merge)))?;
        let usual = all.iter().map(|it| it.1).fold(Rates::default(), Rates::merge);
        let depth = Depth { bases: contigs.bases(), ends: all.iter().flat_map(|it| &it.0).sum() };
        let layout = contigs.homes.layout(team, 2 * depth.ends);
        let ends = IdRanges::new(team, layout, all.into_iter().flat_map(|it| it.0));

        let spanned = spanned.into_iter().enumerate().collect();
        let (cuts, halves) = all_to_all(team, layout, spanned, |(home, (spans, links)), outbox| {
            let cut = Cut::new(spans.get()?, ends.of_local_bucket(home).start, &usual, depth);
            let mut inner = Distances::default();
            cut.pieces.iter().filter(|it| it.is_usable(depth)).for_each(|it| inner.add_sequence(it.weight()));
            let own = contigs.homes.of_local_bucket(home);
            links.try_for_each(|[here, there]| {
                let Some((piece, end)) = cut.stretch(here) else { return Ok(()) };
                match own.contains(&there).then(|| cut.stretch(there)).flatten().filter(|it| piece.ends.contains(&it.1))
                {
                    Some((_, far)) if here < there => inner.add_contact(far - end),
                    Some(_) => {}
                    None => outbox.send(contigs.homes.bucket_of(there), &[there, end])?,
                }
                Ok(())
            })?;
            Ok((Kept::new(team, &cut)?, inner))
        })?;
        let (cuts, inner): (Vec<_>, Vec<_>) = cuts.into_iter().unzip();
        let inner =
            team.all_reduce(inner.into_iter().fold(Distances::default(), Distances::merge), Distances::merge)?;
        let homes = team.map(cuts.into_iter().enumerate().collect(), |(home, cut)| {
            let cut = cut.get()?;
            let links = Links::take(team, &halves, home, |[here, there]| Some([cut.stretch(here)?.1, there]))?;
            Ok(Home { pieces: Kept::new(team, &cut.pieces)?, links })
        })?;
        Ok(Self { homes, ends, inner, depth })
    }
}
