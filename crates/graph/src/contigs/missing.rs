//! Makes [alternates](thresh_rules::alternates) of the kept k-mers that the [search](super::search) has not found.

use std::ops::Range;

use thresh_dna::Instructions;
use thresh_exchange::{Result, Team};
use thresh_rules::alternates::stretches;
use thresh_shuffle::{Bucket, Record, Word};

use super::list::{ContigList, StoredContigs};
use crate::checksum::KmerChecksum;
use crate::kept::KeptList;
use crate::piece::Piece;
use crate::sequence::SequenceBuf;

/// Some k-mers of one run, numbered among all those of their list.
pub(super) struct Missing(pub Range<usize>);

impl Record<'_> for Missing {
    fn write(&self, out: &mut Vec<Word>) {
        ((self.0.start << 8 | self.0.len()) as u64).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words) as usize;
        Self(word >> 8..(word >> 8) + word % 256)
    }
}

/// Lists the stretches around the missing k-mers of some unitigs. Also gives the checksum of those k-mers, as they stand there.
pub(super) fn write_stretches<const W: usize>(
    team: &Team,
    unitigs: &KeptList,
    reports: &Bucket,
) -> Result<(StoredContigs, KmerChecksum)> {
    let mut missing = Vec::new();
    reports.copy_to(&mut missing);
    missing.sort_unstable_by_key(|&word| u64::from_le_bytes(word));
    let (k, mut missing) = (unitigs.k, Missing::read_all(&missing).peekable());
    let (mut list, mut added) = (ContigList::new(k), KmerChecksum::default());
    let (mut before, mut own, [mut bases, mut part]) = (0, Vec::<Range<usize>>::new(), <[SequenceBuf; 2]>::default());
    for piece in Piece::read_all(&unitigs.records.read()?) {
        let kmers = piece.sequence.len() + 1 - k;
        while let Some(Missing(run)) = missing.next_if(|run| run.0.start < before + kmers) {
            match own.last_mut() {
                Some(last) if last.end == run.start - before => last.end = run.end - before,
                _ => own.push(run.start - before..run.end - before),
            }
        }
        before += kmers;
        let (stretches, mut runs) = (stretches(own.iter().cloned(), kmers), own.drain(..).peekable());
        for stretch in stretches {
            bases.clear();
            bases.append(piece.sequence, stretch.start..stretch.end + k - 1);
            list.push_alternate(bases.sequence(), piece.coverage(k).count_of(stretch.len()), [None; 2]);
            while let Some(run) = runs.next_if(|run| run.end <= stretch.end) {
                part.clear();
                part.append(bases.sequence(), run.start - stretch.start..run.end - stretch.start + k - 1);
                added = added + KmerChecksum::of_sequence::<W>(Instructions::best(), part.sequence(), k);
            }
        }
    }
    Ok((list.store(team)?, added))
}
