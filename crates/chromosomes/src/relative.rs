//! Finds the seeds that the contigs share with a relative, and places the pieces of each home by them.

use std::ops::Range;

use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::Position;
use thresh_rules::chromosomes::picture::Picture;
use thresh_rules::chromosomes::relative::{self, Guide, Kinship, Match, Shared};
use thresh_rules::chromosomes::seeds::{Copies, Seeding, Site};
use thresh_shuffle::{Inbox, Record, together};

use crate::genome::Genome;
use crate::seeds::{self, Sites};

pub(crate) struct Relative {
    pub guides: Vec<Guide>,
    pub kinship: Kinship,
    /// Those of the seeds of the contigs.
    pub copies: Copies,
    /// The two sites of each shared seed, at the home of its contig.
    shared: Inbox,
    /// The same for those that the dot plot shows.
    pub dots: Inbox,
}

impl Relative {
    /// The whole team must call this.
    pub fn compare(team: &Team, contigs: &Genome, relative: Genome) -> Result<Self> {
        let (seeding, bases) = (Seeding::for_relative(), relative.bases());
        let guides = team.map(relative.indices(), |page| {
            let long =
                relative.sequences(page)?.into_iter().filter(|it| Guide::is_long_enough(it.1.end - it.1.start, bases));
            Ok(Vec::from_iter(long.map(|(name, bases)| Guide { name, bases })))
        })?;
        let guides = team.all_gather(guides.concat())?.concat();
        let ([own, theirs], []) = together(
            team,
            [seeds::layout(team, bases.max(contigs.bases()) / seeding.one_in as u64); 2],
            |[own, theirs]| {
                seeds::send(contigs, seeding, own)?;
                seeds::send(&relative, seeding, theirs).map(|()| [])
            },
        )?;
        drop(relative);
        let layout = contigs.homes.layout(team, 2 * contigs.bases() / seeding.one_in as u64);
        let sample = Picture::sample_of_dots(contigs.bases());
        let ([shared, dots], [once, twice, in_guides, found]) = together(team, [layout; 2], |[channel, of_dots]| {
            let counts = channel.map(own.indices(), |bucket, outbox| {
                let (own, theirs) = (Sites::take(&own, bucket)?, Sites::take(&theirs, bucket)?);
                let (is_in_guide, [once, twice]) = (|site: &Site| Guide::at(&guides, *site).is_some(), own.copies());
                let mut counts = [once, twice, theirs.unique().filter(|it| is_in_guide(&it.1)).count() as u64, 0];
                let mut dots = Vec::new();
                for (key, here) in own.unique() {
                    let Some(seed) = Shared::new(here, theirs.only(key).filter(is_in_guide)) else { continue };
                    let (home, sites) = (contigs.homes.bucket_of(here.centre()), [here.0, seed.there.0]);
                    outbox.send(home, &sites)?;
                    dots.extend((seed.is_found() && sample.has(sites)).then_some((home, sites)));
                    counts[3] += u64::from(seed.is_found());
                }
                of_dots.with_outbox(|outbox| dots.iter().try_for_each(|(home, sites)| outbox.send(*home, sites)))?;
                Ok(counts)
            })?;
            Ok([0, 1, 2, 3].map(|kind| counts.iter().map(|it| it[kind]).sum()))
        })?;
        Ok(Self { guides, kinship: Kinship([once, in_guides, found]), copies: Copies([once, twice]), shared, dots })
    }

    /// Places all pieces of one of this node's homes. That can be done once.
    pub fn place(&self, home: usize, pieces: &[Range<Position>]) -> Result<Vec<Option<Match>>> {
        let mut kept = vec![Vec::new(); pieces.len()];
        self.shared.buckets().drain(home, |words| {
            for seed in <[u64; 2]>::read_all(words).map(|[here, there]| Shared { here: Site(here), there: Site(there) })
            {
                let piece = pieces.partition_point(|piece| piece.end <= seed.here.centre());
                kept[piece].extend(seed.is_kept_by(&pieces[piece]).then_some(seed));
            }
            Ok(())
        })?;
        Ok(pieces
            .iter()
            .zip(kept)
            .map(|(piece, mut kept)| relative::place(piece, &mut kept, &self.guides, self.kinship))
            .collect())
    }
}
