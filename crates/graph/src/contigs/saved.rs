//! Lets another team take up sorted sequences without sorting them again.
//!
//! The chunks of all nodes are numbered in order: those of the contigs, of the alternates, and of the scaffolds. Each node of the
//! other team takes an equal run of each kind. A chunk is saved in *pieces*: its records, and each page of its long sequences.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::{Later, Result, Team};
use thresh_shuffle::{BucketLayout, Record, RecordList, Word};

use super::Sequences;
use super::bases::{Bases, Pages};
use super::shelf::Shelf;
use super::sorted::{Chunks, Contigs};
use crate::checksum::KmerChecksum;
use crate::ids::IdRanges;

/// A piece begins with the name of its sequence and the number of its page, or else with this.
const RECORDS: [u64; 2] = [u64::MAX, 0];

/// Is given a piece, with the position of its chunk among the [node's own](Outline::own_chunks).
type Taker<'a> = &'a (dyn Fn(usize, &[Word]) -> Result<()> + Sync);

/// All of a team's [`Sequences`] but what is in their chunks.
#[derive(Clone, Serialize, Deserialize)]
pub struct Outline {
    k: usize,
    kinds: [Option<Kind>; 3],
    /// That of all records and their names.
    checksum: u64,
    alternate_bases: u64,
    listed: u64,
    accounted_for: u64,
    kmers: KmerChecksum,
}

#[derive(Clone, Serialize, Deserialize)]
struct Kind {
    /// The number of sequences in each chunk.
    counts: Vec<u64>,
    team_words: u64,
    any_is_long: bool,
}

impl Sequences {
    /// Gives `save` a way to get the outline, the chunk of each of this node's pieces, and a way to read those. The whole team must call
    /// this. The outline takes a step, unless `save` has taken a reduction first.
    pub fn save<T>(
        &self,
        team: &Team,
        save: impl FnOnce(LaterOutline, Vec<usize>, &(dyn Fn(usize) -> Result<Vec<Word>> + Sync)) -> Result<T>,
    ) -> Result<T> {
        let Self { alternate_bases, listed, accounted_for, kmers, .. } = *self;
        let describe = |it: &Contigs| Kind {
            counts: it.names.counts(),
            team_words: it.team_words(),
            any_is_long: it.any_is_long(),
        };
        let (k, kinds, checksum) = (self.contigs.k, self.kinds().map(|it| it.map(describe)), self.checksum(team)?);
        let outline = Outline { k, kinds, checksum: 0, alternate_bases, listed, accounted_for, kmers };

        let (mut numbers, chunks, mut pages) = (outline.own_chunks(team), self.chunks(), Vec::new());
        for (at, &(kind, chunk)) in chunks.iter().enumerate().filter(|(_, (kind, _))| kind.any_is_long()) {
            kind.for_each(chunk, |name, contig| {
                if let Bases::Paged(all, _) = contig.sequence {
                    pages.extend((0..all.lists.len()).map(|page| (name, page, all.clone())));
                    numbers.resize(chunks.len() + pages.len(), numbers[at]);
                }
            })?;
        }
        let piece = |head: [u64; 2], list: &RecordList| Ok([&head.map(u64::to_le_bytes), &list.read()?[..]].concat());
        save(LaterOutline(outline, checksum), numbers, &|index| match chunks
            .get(index)
            .map(|&(kind, chunk)| (&kind.chunks, chunk))
        {
            Some((Chunks::Listed { lists, .. }, chunk)) => piece(RECORDS, &lists[chunk]),
            Some((Chunks::Unitigs(_), _)) => unreachable!("plain unitigs are saved as a graph"),
            None => {
                let (name, page, all) = &pages[index - chunks.len()];
                piece([*name, *page as u64], &all.lists[*page])
            }
        })
    }

    fn kinds(&self) -> [Option<&Contigs>; 3] {
        [Some(&self.contigs), self.alternates.as_ref(), self.scaffolds.as_ref()]
    }

    fn chunks(&self) -> Vec<(&Contigs, usize)> {
        self.kinds().into_iter().flatten().flat_map(|kind| (0..kind.chunks()).map(move |it| (kind, it))).collect()
    }

    fn checksum(&self, team: &Team) -> Result<Later<u64>> {
        let sums = team.map(self.chunks(), |(kind, chunk)| {
            let mut sum = 0_u64;
            kind.for_each(chunk, |name, contig| sum = sum.wrapping_add(contig.checksum().wrapping_mul(2 * name + 1)))?;
            Ok(sum)
        })?;
        Ok(team.reduce_later(sums.into_iter().fold(0, u64::wrapping_add), u64::wrapping_add))
    }
}

/// An outline whose checksum is still on its way.
pub struct LaterOutline(Outline, Later<u64>);

impl LaterOutline {
    /// The whole team must call this.
    pub fn get(self, team: &Team) -> Result<Outline> {
        Ok(Outline { checksum: self.1.get(team)?, ..self.0 })
    }
}

impl Outline {
    /// The numbers of the chunks that this node holds, or is to hold.
    pub fn own_chunks(&self, team: &Team) -> Vec<usize> {
        let (mut first, mut own) = (0, Vec::new());
        for Kind { counts, .. } in self.kinds.iter().flatten() {
            own.extend(run_of(team, counts.len()).map(|chunk| first + chunk));
            first += counts.len();
        }
        own
    }

    /// Takes the pieces of those chunks from `fetch`. Gives `None` unless the team then has the sequences that were saved. The whole
    /// team must call this.
    pub fn fill(self, team: &Team, fetch: impl FnOnce(Taker) -> Result<()>) -> Result<Option<Sequences>> {
        let chunks = Vec::from_iter(self.own_chunks(team).iter().map(|_| Mutex::new(BTreeMap::new())));
        fetch(&|at, mut piece| {
            let ([name, page], list) = (Record::take(&mut piece), RecordList::new(piece.to_vec(), team.pool())?);
            chunks[at].lock().entry(name).or_insert_with(BTreeMap::new).insert(page, list);
            Ok(())
        })?;
        let Self { k, kinds, checksum, alternate_bases, listed, accounted_for, kmers } = self;
        let mut chunks = chunks.into_iter().map(Mutex::into_inner);
        let mut fill = |Kind { mut counts, team_words, any_is_long }| -> Result<_> {
            let (mut lists, mut shelf) = (Vec::new(), Shelf::default());
            for (name, pieces) in chunks.by_ref().take(run_of(team, counts.len()).len()).flatten() {
                match name == RECORDS[0] {
                    true => lists.extend(pieces.into_values()),
                    false => shelf.keep(Bases::Paged(&Pages::new(pieces.into_values().collect())?, false)),
                }
            }
            let layout = BucketLayout::with_buckets(team, counts.len().div_ceil(team.size()));
            while lists.len() < layout.buckets_per_node {
                lists.push(RecordList::new(Vec::new(), team.pool())?);
            }
            counts.resize(team.size() * layout.buckets_per_node, 0);
            let chunks = Chunks::Listed { lists, shelf, team_words, any_is_long };
            Ok(Contigs { k, names: IdRanges::new(team, layout, counts), chunks })
        };
        let [contigs, alternates, scaffolds] = kinds.map(|kind| kind.map(&mut fill).transpose());
        let (contigs, alternates, scaffolds) = (contigs?.expect("there are contigs"), alternates?, scaffolds?);
        let sequences = Sequences { contigs, alternates, scaffolds, alternate_bases, listed, accounted_for, kmers };
        Ok((sequences.checksum(team)?.get(team)? == checksum).then_some(sequences))
    }
}

/// This node's run of so many chunks.
fn run_of(team: &Team, chunks: usize) -> Range<usize> {
    let start = |rank: usize| chunks.min(rank * chunks.div_ceil(team.size()));
    start(team.rank())..start(team.rank() + 1)
}

#[cfg(test)]
mod tests {
    use thresh_dna::mix;

    use super::*;
    use crate::{ContigList, PAGE_BASES, SequenceBuf};

    #[test]
    fn any_team_takes_up_short_and_long_sequences_unless_they_have_changed() {
        let saved = Team::run_in_memory(3, 2, |team| {
            let sorted = |lengths: &[usize]| {
                let mut list = ContigList::new(31);
                for len in lengths.iter().map(|len| len + team.rank()) {
                    list.push(SequenceBuf::from_windows(len, |at| mix((len + at) as u64)).sequence(), 7, &[], false);
                }
                Contigs::sorted(team, 31, vec![list.store(team)?], 0).map(|(sorted, _)| sorted)
            };
            let (contigs, scaffolds) = (sorted(&[40, 900])?, Some(sorted(&[50, 2 * PAGE_BASES])?));
            let (alternates, alternate_bases, listed, accounted_for, kmers) = Default::default();
            let all = Sequences { contigs, alternates, scaffolds, alternate_bases, listed, accounted_for, kmers };
            all.save(team, |outline, chunks, piece| {
                Ok((outline.get(team)?, Vec::from_iter(chunks.into_iter().zip((0..).map(|at| piece(at).unwrap())))))
            })
        });
        let (outlines, pieces): (Vec<_>, Vec<_>) = saved.into_iter().map(Result::unwrap).unzip();
        let mut pieces = pieces.concat();
        for (nodes, is_intact) in [(1, true), (2, true), (7, true), (2, false)] {
            pieces[0].1[3][0] += u8::from(!is_intact);
            Team::run_in_memory(nodes, 2, |team| {
                let own = outlines[0].own_chunks(team);
                let mut wanted =
                    pieces.iter().filter_map(|(chunk, piece)| Some((own.binary_search(chunk).ok()?, piece)));
                let filled = outlines[0].clone().fill(team, |take| wanted.try_for_each(|(at, it)| take(at, it)));
                assert_eq!(filled.unwrap().map(|it| it.scaffolds.unwrap().names.total()), is_intact.then_some(6));
            });
        }
    }
}
