//! Finds the place of each alternate in the contigs.
//!
//! An alternate knows which unitigs it lies beside, and a contig knows which unitigs it visits. Both tell the bucket that
//! the unitig's id picks, which answers the alternate. No bases travel. Contigs of HiFi reads find the ends that they overlap in the same way.

use std::collections::HashMap;

use thresh_dna::mix;
use thresh_exchange::{Result, Team};
use thresh_rules::alternates::{Location, Origin};
use thresh_rules::format::Place;
use thresh_shuffle::{BucketLayout, Record, RecordList, Word, all_to_all};

use super::sorted::Contigs;

enum Note {
    Visited(Location),
    /// The `side` of an alternate faces a unitig.
    Faced {
        alternate: u64,
        side: u64,
        origin: Origin,
    },
}

impl Record<'_> for Note {
    fn write(&self, out: &mut Vec<Word>) {
        match *self {
            Self::Visited(location) => location.write(out),
            Self::Faced { alternate, side, origin } => (0, 2 * alternate + side, origin).write(out),
        }
    }

    fn take(words: &mut &[Word]) -> Self {
        if words[0] != Word::default() {
            return Self::Visited(Location::take(words));
        }
        let (_, end, origin): (u64, u64, _) = Record::take(words);
        Self::Faced { alternate: end / 2, side: end % 2, origin }
    }
}

/// For each chunk of the alternates, the locations of the unitigs that they face.
pub(super) struct Places(Vec<RecordList>);

impl Places {
    pub fn find(team: &Team, contigs: &Contigs, alternates: &Contigs) -> Result<Self> {
        let count = alternates.names().total();
        if count == 0 {
            return Ok(Self(Vec::new()));
        }
        // A visit is a small part of its contig's record, but it takes twice as many words here.
        let layout = BucketLayout::for_words(team, contigs.team_words() / 2 + 8 * count);
        let tasks = [(contigs, true), (alternates, false)].into_iter();
        let tasks = tasks.flat_map(|(all, are_faced)| (0..all.chunks()).map(move |chunk| (all, are_faced, chunk)));
        let (_, notes) = all_to_all(team, layout, tasks.collect(), |(all, are_faced, chunk), outbox| {
            all.try_for_each(chunk, |name, contig| {
                for visit in contig.visits().filter(|_| are_faced) {
                    let location = Location { contig: name, contig_len: contig.sequence.len(), visit };
                    outbox.send_by_hash(mix(visit.unitig), &Note::Visited(location))?;
                }
                let origins = (0..).zip(contig.origins).filter(|_| !are_faced);
                for (side, origin) in origins.filter_map(|(side, origin)| Some((side, origin?))) {
                    outbox.send_by_hash(mix(origin.end.unitig()), &Note::Faced { alternate: name, side, origin })?;
                }
                Ok(())
            })
        })?;

        let names = alternates.names();
        let (_, found) = all_to_all(team, names.layout(team, 10 * count), notes.indices(), |bucket, outbox| {
            let (mut locations, mut faced) = (HashMap::new(), Vec::new());
            for note in notes.take(bucket)?.records() {
                match note {
                    Note::Visited(location) => drop(locations.insert(location.visit.unitig, location)),
                    Note::Faced { alternate, side, origin } => faced.push((alternate, side, origin)),
                }
            }
            for (alternate, side, origin) in faced {
                if let Some(&location) = locations.get(&origin.end.unitig()) {
                    outbox.send(names.bucket_of(alternate), &(2 * alternate + side, location))?;
                }
            }
            Ok(())
        })?;
        Ok(Self(found.into_lists(team)?))
    }

    /// The location that each end of one chunk faces, by twice the name of its sequence and its side.
    pub fn locations(&self, chunk: usize) -> Result<HashMap<u64, Location>> {
        let records = self.0.get(chunk).map(RecordList::read).transpose()?;
        Ok(records.iter().flat_map(|it| <(u64, Location)>::read_all(it)).collect())
    }

    /// Gives a function from the name and the origins of an alternate of one chunk to its place.
    pub fn of_chunk(&self, chunk: usize) -> Result<impl Fn(u64, [Option<Origin>; 2]) -> Option<Place>> {
        let locations = self.locations(chunk)?;
        Ok(move |name: u64, origins: [Option<Origin>; 2]| {
            Place::of_ends(
                [0, 1].map(|side| Some(origins[side]?.place(side, *locations.get(&(2 * name + side as u64))?))),
            )
        })
    }
}
