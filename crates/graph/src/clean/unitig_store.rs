//! Keeps the bases of the unitigs while a graph is cleaned. They are not read until all is decided.

use thresh_exchange::{Result, Team};
use thresh_pool::Priority;
use thresh_shuffle::{Bucket, BucketId, Outbox, Record, RecordList, Source, Word};

use super::end::End;
use super::message::{EndId, Verdict};
use crate::piece::{self, Piece};

/// The unitigs of one bucket, as they were before cleaning.
pub(super) struct UnitigStore(RecordList);

impl UnitigStore {
    /// Takes some unitigs, and announces their ends.
    pub fn new<'a, const W: usize>(
        team: &Team,
        k: usize,
        store: BucketId,
        sources: impl Iterator<Item = Source<'a>> + Clone,
        outbox: &mut Outbox,
    ) -> Result<Self> {
        let mut records = Vec::with_capacity(sources.clone().map(Source::words).sum());
        for source in sources {
            source.copy_to(&mut records)?;
        }
        for (number, unitig) in (0..).step_by(2).zip(Piece::read_all(&records)) {
            End::announce::<W>(&unitig, k, EndId { store, number }, outbox)?;
        }
        Ok(Self(RecordList::with_priority(records, Priority::Low, team.pool())?))
    }

    /// Gives the records of the unitigs as the verdicts have left them: those that are whole, and those that have an open end.
    pub fn into_pieces(self, verdicts: &Bucket) -> Result<[Vec<Word>; 2]> {
        let mut verdicts = Vec::from_iter(verdicts.records::<Verdict>());
        verdicts.sort_unstable_by_key(|verdict| verdict.end.number);
        let (records, mut verdicts) = (self.0.read()?, verdicts.into_iter().peekable());
        let mut pieces = [Vec::with_capacity(records.len()), Vec::new()];
        for (position, mut piece) in (0..).zip(Piece::read_all(&records)) {
            let mut marks = None;
            while let Some(verdict) = verdicts.next_if(|verdict| verdict.end.number / 2 == position) {
                piece.open[verdict.end.number as usize % 2] |= verdict.is_open;
                piece.counts.total += verdict.added_count;
                *marks.get_or_insert(0) |= verdict.marks;
            }
            let (Piece { sequence, counts, open, .. }, out) =
                (piece, &mut pieces[usize::from(piece.open != [false; 2])]);
            match marks {
                None => piece.write(out),
                Some(marks) => piece::with_marks(out, marks, |out| {
                    piece::write(out, open, counts, sequence.len(), sequence.words())
                }),
            }
        }
        Ok(pieces)
    }
}
