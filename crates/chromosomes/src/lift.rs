//! Lifts contacts and shared seeds from the contigs to the scaffolds, for the pictures and for `contacts.pairs`.
//!
//! Each home is sent the rows of its contigs. A contact goes to the home of one end, then to that of the other, and then to the
//! tile of its first letter.

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::figures::Figures;
use thresh_rules::chromosomes::pairs_file::{self, Lifted};
use thresh_rules::chromosomes::picture::Picture;
use thresh_rules::chromosomes::scaffolds::Row;
use thresh_rules::chromosomes::seeds::Site;
use thresh_shuffle::{BucketLayout, Compact, Inbox, Record, RecordList, together};

use crate::genome::Genome;
use crate::kept::Kept;
use crate::pairs_file::PairsFile;
use crate::relative::Relative;
use crate::sections::Sections;
use crate::text::{Scaffolds, tile_of};

/// The rows of the contigs of each of this node's homes, in the order of their bases.
pub(crate) struct Lift<'a> {
    team: &'a Team,
    contigs: &'a Genome,
    rows: Vec<Kept<Vec<Row>>>,
    /// The two sites of each contact, at the home of the first.
    contacts: Inbox,
}

impl<'a> Lift<'a> {
    /// Takes lists of the two sites of contacts. The whole team must call this, and each other method.
    pub fn new(team: &'a Team, contigs: &'a Genome, sections: &Sections, contacts: Vec<RecordList>) -> Result<Self> {
        let (homes, layout) = (&contigs.homes, contigs.homes.layout(team, contigs.bases()));
        let ([rows, contacts], []) = together(team, [layout; 2], |[of_rows, of_contacts]| {
            of_rows.map(sections.lists(), |list, outbox| {
                sections
                    .rows(list)?
                    .try_for_each(|row| outbox.send(homes.bucket_of(row.component.bases.start), &Compact(row)))
            })?;
            of_contacts.map(contacts, |list, outbox| {
                <[u64; 2]>::read_all(&list.read()?)
                    .try_for_each(|it| outbox.send(homes.bucket_of(Site(it[0]).centre()), &it))
            })?;
            Ok([])
        })?;
        let rows = team.map(contigs.indices(), |home| {
            let mut rows = Vec::from_iter(rows.take(home)?.records().map(|Compact::<Row>(row)| row));
            rows.sort_unstable_by_key(|row| row.component.bases.start);
            Kept::new(team, &rows)
        })?;
        Ok(Self { team, contigs, rows, contacts })
    }

    pub fn dot_plot(&self, relative: &Relative, figures: &Figures) -> Result<Picture> {
        let picture = Mutex::new(Picture::dot_plot(figures, &relative.guides));
        self.team.map(relative.dots.non_empty(), |home| {
            let rows = self.rows[home].get()?;
            let lift = |[here, there]: [u64; 2]| [Lifted::new(&rows, Site(here)).letter, Site(there).centre()];
            let dots = Vec::from_iter(relative.dots.take(home)?.records().map(lift));
            let mut picture = picture.lock();
            dots.into_iter().for_each(|dot| picture.add(dot));
            Ok(())
        })?;
        self.add_up(picture.into_inner())
    }

    /// Also gives the file, if that is wanted and so all contacts were given.
    pub fn contact_map(
        &self,
        scaffolds: &Scaffolds,
        figures: &Figures,
        is_written: bool,
    ) -> Result<(Picture, Option<PairsFile>)> {
        let (team, homes) = (self.team, &self.contigs.homes);
        let ([halves], []) = together(team, [homes.layout(team, 2 * self.contacts.team_words())], |[channel]| {
            channel.map(self.contacts.non_empty(), |home, outbox| {
                let rows = self.rows[home].get()?;
                self.contacts.buckets().drain(home, |words| {
                    <[u64; 2]>::read_all(words).try_for_each(|sites @ [here, there]| {
                        outbox.send(
                            homes.bucket_of(Site(there).centre()),
                            &(sites, Compact(Lifted::new(&rows, Site(here)))),
                        )
                    })
                })
            })?;
            Ok([])
        })?;
        let (picture, sample) = (Mutex::new(Picture::contact_map(figures)), Picture::sample_of_contacts(figures));
        let layouts = [scaffolds.layout, BucketLayout::with_buckets(team, 1)];
        let ([tiles, header], []) = together(team, layouts, |[tiles, header]| {
            tiles.map(halves.non_empty(), |home, outbox| {
                let (rows, mut drawn) = (self.rows[home].get()?, Vec::new());
                halves.buckets().drain(home, |words| {
                    for (sites, Compact(one)) in <([u64; 2], Compact<Lifted>)>::read_all(words) {
                        let other = Lifted::new(&rows, Site(sites[1]));
                        drawn.extend(sample.has(sites).then_some([one.letter, other.letter]));
                        if is_written {
                            outbox.send(tile_of(one.min(other).letter), &Compact([one.min(other), one.max(other)]))?;
                        }
                    }
                    let mut picture = picture.lock();
                    drawn.drain(..).for_each(|point| picture.add(point));
                    Ok(())
                })
            })?;
            header.map(scaffolds.tiles().filter(|_| is_written).collect(), |tile, outbox| {
                outbox.send(0, &Compact(scaffolds.lines_of(tile, pairs_file::write_size)?))
            })?;
            Ok([])
        })?;
        let file = is_written.then(|| PairsFile::new(team, &header, tiles)).transpose()?;
        Ok((self.add_up(picture.into_inner())?, file))
    }

    fn add_up(&self, Picture { axes, cells }: Picture) -> Result<Picture> {
        let add = |one: Vec<u32>, other: Vec<u32>| one.iter().zip(other).map(|(own, more)| own + more).collect();
        Ok(Picture { axes, cells: self.team.all_reduce(cells, add)? })
    }
}
