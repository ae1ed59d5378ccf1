//! How records refer to the [pages](super::bases) of long sequences, and how those follow a record to another node.
//!
//! The record of a short sequence has its bases. That of a long one has only its length and its checksum, by which a *shelf*
//! beside the records finds the pages. So no record is much larger than a page.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_shuffle::{BucketId, BucketLayout, Outbox, Record, Word, all_to_all};

use super::bases::{Bases, PAGE_BASES, Pages, page_of};
use crate::sequence::Sequence;

/// So many threads of a node can receive pages at once.
const BUCKETS: usize = 64;

/// The pages of some long sequences, by the checksum of each strand.
#[derive(Default)]
pub struct Shelf(BTreeMap<u64, (Arc<Pages>, bool)>);

impl Bases<'_> {
    /// Appends the record that [`Shelf::take`] reads.
    #[inline]
    pub fn write(self, out: &mut Vec<Word>) {
        match self.len() {
            ..PAGE_BASES => self.head().write(out),
            len => [len as u64, self.checksum()].write(out),
        }
    }

    /// The words that its pages take.
    pub(super) fn paged_words(self) -> usize {
        if self.len() < PAGE_BASES { 0 } else { self.len().div_ceil(32) }
    }
}

impl Shelf {
    /// Reads the sequence at the start of `words`, and advances `words` past it.
    #[inline]
    pub fn take<'a>(&'a self, words: &mut &'a [Word]) -> Bases<'a> {
        let len = u64::take(words) as usize;
        if len < PAGE_BASES {
            return Bases::Whole(Sequence::take_bases(words, len));
        }
        let (pages, is_reversed) = self.0.get(&u64::take(words)).expect("the pages of a long sequence are intact");
        Bases::Paged(pages, *is_reversed)
    }

    /// Shares the pages of a sequence, if it has any.
    pub(super) fn keep(&mut self, bases: Bases) {
        if let Bases::Paged(pages, _) = bases {
            self.0
                .extend([false, true].map(|strand| (Bases::Paged(pages, strand).checksum(), (pages.clone(), strand))));
        }
    }
}

/// The long sequences whose records this node has sent in a shuffle, each with the bucket that has it.
#[derive(Default)]
pub struct SentPages(Mutex<Vec<(BucketId, Arc<Pages>)>>);

impl SentPages {
    /// Sends the record that `write` appends, which has these `bases` from a shelf.
    #[inline]
    pub fn send(
        &self,
        outbox: &mut Outbox,
        to: BucketId,
        bases: Bases,
        write: impl FnOnce(&mut Vec<Word>),
    ) -> Result<()> {
        if let Bases::Paged(pages, _) = bases {
            self.0.lock().push((to, pages.clone()));
        }
        outbox.send_written(to, write)
    }

    /// Sends the pages after their records, whose shuffle had this layout. Gives the shelf for those that this node has received.
    /// The whole team must call this. It takes a step only if the team has any long sequence.
    pub fn deliver(self, team: &Team, of_records: BucketLayout, any_is_long: bool) -> Result<Shelf> {
        let mut shelf = Shelf::default();
        if !any_is_long {
            return Ok(shelf);
        }
        let layout = BucketLayout::with_buckets(team, BUCKETS);
        let (_, inbox) = all_to_all(team, layout, self.0.into_inner(), |(to, pages), outbox| {
            let (rank, checksum) = (to as usize / of_records.buckets_per_node, Bases::Paged(&pages, false).checksum());
            (0_u64..).zip(&pages.lists).try_for_each(|(number, page)| {
                outbox.send_to_node(rank, checksum, &(checksum, number, page_of(&page.read()?)))
            })
        })?;
        let received = team.map(inbox.non_empty(), |bucket| {
            let mut sequences = BTreeMap::<u64, BTreeMap<u64, _>>::new();
            inbox.buckets().drain(bucket, |records| {
                for (checksum, number, page) in <(u64, u64, Sequence)>::read_all(records) {
                    sequences.entry(checksum).or_default().insert(number, Pages::store(page, team.pool())?);
                }
                Ok(())
            })?;
            sequences.into_values().map(|pages| Pages::new(pages.into_values().collect())).collect::<Result<Vec<_>>>()
        })?;
        received.iter().flatten().for_each(|pages| shelf.keep(Bases::Paged(pages, false)));
        Ok(shelf)
    }
}
