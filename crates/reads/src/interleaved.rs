//! Finds the pairs in an interleaved text, and the *orphans* between them: reads whose mates have been filtered out.
//!
//! A read is paired with the next if their names agree, and is an orphan otherwise. A text that is not interleaved at all would
//! pass for one of orphans, so it is refused if hardly any reads are paired, or if the mates of orphans turn up elsewhere. One whose
//! only orphan is its last read is refused as cut short.

use std::collections::HashSet;

use crate::error::MateError;
use crate::names::{Template, are_mates, quoted};
use crate::parse::Reading;

/// One read in this many must be paired.
const READS_PER_PAIRED: u64 = 10;
/// So many orphans may meet their names again by chance, since `SRR1.1` to `SRR1.4` are named like the reads of one fragment.
const MOST_NAMESAKES: u64 = 3;
/// The names of orphans are forgotten whenever there are this many.
const REMEMBERED_ORPHANS: usize = 1 << 16;

/// What the names of a text have shown so far. No verdict depends on where batches end.
#[derive(Default)]
pub(crate) struct Neighbours {
    records: u64,
    paired: u64,
    orphans: HashSet<u64>,
    /// The orphans that have the name of an earlier one, or of the pair before them.
    namesakes: u64,
    /// The name of the latest read, and whether that still waits for its mate.
    latest: Vec<u8>,
    is_waiting: bool,
    /// The name of the pair or the orphan before it.
    before: Vec<u8>,
    /// The first read that was not followed by its mate.
    first_orphan: Option<MateError>,
    /// The numbers of the orphans among all records, from 0. The caller takes them away.
    pub found: Vec<u64>,
}

impl Neighbours {
    /// The number of reads so far.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// Whether the latest read may yet get a mate.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Takes the name of the next read.
    pub fn add(&mut self, name: &[u8]) {
        if self.expect(Some(name)) {
            (self.paired, self.is_waiting) = (self.paired + 2, false);
        } else {
            std::mem::swap(&mut self.before, &mut self.latest);
            self.latest.clear();
            self.latest.extend_from_slice(name);
            self.is_waiting = true;
        }
        self.records += 1;
    }

    /// Returns whether a read of this name, if it comes next, completes a pair. If it does not, a read that waits is an orphan.
    pub fn expect(&mut self, next: Option<&[u8]>) -> bool {
        if !self.is_waiting || next.is_some_and(|next| are_mates(&self.latest, next)) {
            return self.is_waiting;
        }
        if self.orphans.len() == REMEMBERED_ORPHANS {
            self.orphans.clear();
        }
        let template = Template::of(&self.latest).hash();
        self.namesakes += u64::from(!self.orphans.insert(template) || are_mates(&self.before, &self.latest));
        self.first_orphan.get_or_insert_with(|| match next {
            Some(next) => {
                MateError::NotInterleaved { record: self.records, names: Some([&self.latest, next].map(quoted)) }
            }
            None => MateError::LastIsAlone { record: self.records },
        });
        self.found.push(self.records - 1);
        self.is_waiting = false;
        false
    }

    /// Fails if the text has turned out not to be interleaved.
    pub fn check(&self, is_at_end: bool, reading: Reading) -> Result<(), MateError> {
        let is_cut = reading == Reading::Current && matches!(self.first_orphan, Some(MateError::LastIsAlone { .. }));
        let is_refused =
            is_cut || self.namesakes > MOST_NAMESAKES || is_at_end && are_too_few(self.paired, self.records);
        self.first_orphan.clone().filter(|_| is_refused).map_or(Ok(()), Err)
    }
}

/// Whether input is not interleaved, if only so many of its reads are paired.
pub(crate) fn are_too_few(paired: u64, reads: u64) -> bool {
    paired * READS_PER_PAIRED < reads
}
