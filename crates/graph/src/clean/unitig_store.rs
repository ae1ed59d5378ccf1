//! The unitigs' side of cleaning: their records, and what their junctions last said of them.

use thresh_exchange::Result;
use thresh_rules::{Coverage, Rules};

use super::junction_table::Answer;
use crate::checksum::KmerChecksum;
use crate::end_record::EndRecord;
use crate::piece::{self, Piece};
use crate::sequence::Word;
use crate::shuffle::{BucketId, Outbox};

/// The unitigs of one bucket. They keep their numbers, so those that leave are only marked.
pub(super) struct UnitigStore {
    address: BucketId,
    records: Vec<Word>,
    unitigs: Vec<Unitig>,
    /// The unitigs before this one have been announced.
    announced: usize,
    /// Those that were removed since the last announcement.
    removed: Vec<usize>,
}

struct Unitig {
    /// Of its record.
    offset: u32,
    /// By end. A unitig that is not suspect is never told, and stays held.
    answers: [Answer; 2],
    present: bool,
}

impl UnitigStore {
    pub fn new(address: BucketId, records: Vec<Word>) -> Self {
        let mut home = Self { address, records, unitigs: Vec::new(), announced: 0, removed: Vec::new() };
        home.number_from(0);
        home
    }

    /// Takes in whole unitigs.
    pub fn adopt(&mut self, records: &[Word]) {
        let start = self.records.len();
        self.records.extend_from_slice(records);
        self.number_from(start);
    }

    /// Takes in one of each of the records that came, and gives their k-mers.
    pub fn adopt_distinct<const W: usize>(&mut self, runs: &[&[Word]], k: usize) -> KmerChecksum {
        let mut pieces: Vec<_> = runs.iter().flat_map(|run| Piece::read_all(run)).collect();
        pieces.sort_unstable_by_key(|piece| piece.record);
        pieces.dedup_by_key(|piece| piece.record);
        pieces.iter().for_each(|piece| self.adopt(piece.record));
        KmerChecksum::of::<W>(pieces, k)
    }

    /// The number of unitigs that are to be announced.
    pub fn news(&self) -> usize {
        self.removed.len() + self.unitigs.len() - self.announced
    }

    /// Tells the junctions of the unitigs that came or were removed since the last time.
    pub fn announce<const W: usize>(&mut self, k: usize, outbox: &mut Outbox) -> Result<()> {
        for number in std::mem::take(&mut self.removed).into_iter().chain(self.announced..self.unitigs.len()) {
            let is_removed = !self.unitigs[number].present;
            EndRecord::<W>::send_both(&self.piece(number), k, self.address, number as u64, is_removed, outbox)?;
        }
        self.announced = self.unitigs.len();
        Ok(())
    }

    /// Notes the junctions' answers. The unitigs with an open end leave, and their records are given.
    pub fn hear(&mut self, runs: &[&[Word]]) -> Vec<Word> {
        let mut opened = Vec::new();
        for (end, answer) in runs.iter().flat_map(|run| run.iter().copied()).map(Answer::read) {
            let unitig = &mut self.unitigs[end / 2];
            unitig.answers[end % 2] = answer;
            if answer == Answer::Open && std::mem::take(&mut unitig.present) {
                opened.push(end / 2);
            }
        }
        let mut records = Vec::new();
        for number in opened {
            let Piece { sequence, total_count, .. } = self.piece(number);
            let open = self.unitigs[number].answers.map(|answer| answer == Answer::Open);
            piece::write(&mut records, open, total_count, sequence.len(), sequence.words());
        }
        records
    }

    /// Removes the unitigs that are loose at both ends, and gives their k-mers.
    pub fn remove_loose<const W: usize>(&mut self, k: usize) -> KmerChecksum {
        self.remove::<W>(k, |_, answers| answers == [Answer::Loose; 2])
    }

    /// Removes the contigs that are not to be written, and gives their k-mers.
    pub fn remove_unwritten<const W: usize>(&mut self, rules: &Rules) -> KmerChecksum {
        self.remove::<W>(rules.k, |weight, answers| !rules.is_long_enough(weight) || answers.contains(&Answer::Doubted))
    }

    /// The records of the unitigs that are still here.
    pub fn into_records(self) -> Vec<Word> {
        let mut records = Vec::new();
        let present = (0..self.unitigs.len()).filter(|&number| self.unitigs[number].present);
        present.for_each(|number| records.extend_from_slice(self.piece(number).record));
        records
    }

    fn remove<const W: usize>(&mut self, k: usize, goes: impl Fn(Coverage, [Answer; 2]) -> bool) -> KmerChecksum {
        assert!(self.removed.is_empty(), "earlier removals have been announced");
        for (number, unitig) in self.unitigs.iter_mut().enumerate().filter(|(_, unitig)| unitig.present) {
            if goes(Piece::read(&self.records[unitig.offset as usize..]).weight(k), unitig.answers) {
                unitig.present = false;
                self.removed.push(number);
            }
        }
        KmerChecksum::of::<W>(self.removed.iter().map(|&number| self.piece(number)), k)
    }

    fn piece(&self, number: usize) -> Piece<'_> {
        Piece::read(&self.records[self.unitigs[number].offset as usize..])
    }

    fn number_from(&mut self, mut offset: usize) {
        for piece in Piece::read_all(&self.records[offset..]) {
            let start = u32::try_from(offset).expect("a bucket is far smaller than 32 GiB");
            self.unitigs.push(Unitig { offset: start, answers: [Answer::Held; 2], present: true });
            offset += piece.record.len();
        }
    }
}
