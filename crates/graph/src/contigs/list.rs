//! A contig's record, and the lists in which contigs wait to be sorted.

use std::ops::Range;

use thresh_dna::{mix, with_width};
use thresh_exchange::{Result, Team};
use thresh_rules::alternates::{KEY_BASES, Origin};
use thresh_rules::format::{SequenceHeader, Visit};
use thresh_rules::sort_key;
use thresh_shuffle::{Record, RecordList, Word, take_words};

use super::bases::{Bases, BasesBuf};
use super::shelf::Shelf;
use crate::sequence::{Sequence, SequenceBuf};

const NO_PAGES: &str = "only a page can fail to be read";

/// A contig or an alternate, on its canonical strand.
#[derive(Clone, Copy)]
pub struct Contig<'a> {
    /// Its bases.
    pub sequence: Bases<'a>,
    /// The length of the k-mers that it is a path of. An alternate may be of an earlier round than the contigs.
    pub k: usize,
    /// The sum of the counts of its k-mers.
    pub total_count: u64,
    /// Whether it is a whole circle.
    pub is_circular: bool,
    /// The records of its [`visits`](Self::visits).
    visits: &'a [Word],
    /// Those of its stretches in [`lower_case`](Self::lower_case).
    lower_case: &'a [Word],
    /// What the first and the last end of an alternate face, as far as that is known.
    pub(super) origins: [Option<Origin>; 2],
}

impl<'a> Contig<'a> {
    /// A contig of which nothing is known but its bases and counts.
    pub(super) fn bare(sequence: Bases<'a>, k: usize, total_count: u64) -> Self {
        Self { sequence, k, total_count, is_circular: false, visits: &[], lower_case: &[], origins: [None; 2] }
    }

    /// The unitigs that it holds whole and was joined from, from its first base to its last.
    pub fn visits(&self) -> impl Iterator<Item = Visit> + use<'a> {
        Visit::read_all(self.visits)
    }

    /// The stretches that no short read supports.
    pub fn lower_case(&self) -> impl Iterator<Item = Range<usize>> + use<'a> {
        Range::read_all(self.lower_case)
    }

    pub(super) fn header(&self, name: u64) -> SequenceHeader {
        SequenceHeader { name, len: self.sequence.len() as u64, total_count: self.total_count, k: self.k }
    }

    /// A hash of all that is in its record.
    pub(super) fn checksum(&self) -> u64 {
        let origins = self.origins.iter().flatten().flat_map(|origin| [origin.end.number(), origin.gap as u64]);
        let visits = self.visits.iter().chain(self.lower_case).copied().map(u64::from_le_bytes);
        let rest = [self.k as u64, self.total_count, self.is_circular.into()].into_iter().chain(origins).chain(visits);
        rest.fold(self.sequence.checksum(), |state, word| mix(state ^ word).wrapping_add(1))
    }

    /// Appends its record.
    pub(super) fn write(&self, out: &mut Vec<Word>) {
        let flags =
            [self.is_circular, self.origins[0].is_some(), self.origins[1].is_some(), !self.lower_case.is_empty()];
        let head = flags.iter().rfold(self.visits.len() as u64, |word, &flag| word << 1 | u64::from(flag));
        [head << 8 | self.k as u64, self.total_count].write(out);
        self.sequence.write(out);
        out.extend_from_slice(self.visits);
        self.origins.iter().flatten().for_each(|origin| origin.write(out));
        if !self.lower_case.is_empty() {
            self.lower_case.write(out);
        }
    }

    /// Reads records that follow one another.
    pub(super) fn read_all(mut words: &'a [Word], shelf: &'a Shelf) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || (!words.is_empty()).then(|| Self::take(&mut words, shelf)))
    }

    /// Reads the record at the start of `words`, and advances `words` past it.
    #[inline]
    pub(super) fn take(words: &mut &'a [Word], shelf: &'a Shelf) -> Self {
        let ([head, total_count], sequence) = (Record::take(words), shelf.take(words));
        let (k, head) = (head as u8 as usize, head >> 8);
        let visits = take_words(words, head as usize >> 4);
        let origins = [2, 4].map(|bit| (head & bit != 0).then(|| Origin::take(words)));
        let lower_case = if head & 8 != 0 { Record::take(words) } else { &[][..] };
        Self { sequence, k, total_count, is_circular: head & 1 != 0, visits, lower_case, origins }
    }
}

/// Contigs or alternates that one thread has produced, and that are not yet sorted.
pub struct ContigList {
    k: usize,
    records: Vec<Word>,
    shelf: Shelf,
    /// The long sequences that were given whole, and have yet to be put on the shelf.
    unpaged: Vec<SequenceBuf>,
    checksum: u64,
    sizes: ListSizes,
}

/// How much a search of a list has to send.
#[derive(Default)]
pub(super) struct ListSizes {
    pub kmers: u64,
    /// Those of them that are in [visits](Contig::visits).
    pub visited_kmers: u64,
    pub any_without_visits: bool,
}

/// A [`ContigList`] that is complete, and that may have been spilled to disk.
pub struct StoredContigs {
    pub(super) records: RecordList,
    pub(super) shelf: Shelf,
    /// The sum of the checksums of the contigs, as they were added.
    pub(super) checksum: u64,
    pub(super) sizes: ListSizes,
}

impl ContigList {
    /// Makes an empty list for paths of k-mers of length `k`.
    pub fn new(k: usize) -> Self {
        let (records, shelf, unpaged, sizes) = Default::default();
        Self { k, records, shelf, unpaged, checksum: 0, sizes }
    }

    /// Adds a contig of at least k bases, on either strand, with the unitigs that it visits from its first base on.
    pub fn push(&mut self, sequence: Sequence, total_count: u64, visits: &[Visit], is_circular: bool) {
        self.push_with_case(Bases::Whole(sequence), total_count, visits, is_circular, &[]).expect(NO_PAGES);
    }

    /// The same for a contig that may be in pages, and may have some stretches in lower case.
    pub fn push_with_case(
        &mut self,
        sequence: Bases,
        total_count: u64,
        visits: &[Visit],
        is_circular: bool,
        lower_case: &[Range<usize>],
    ) -> Result<()> {
        self.push_facing(sequence, total_count, visits, is_circular, lower_case, [None; 2])
    }

    /// The same for a contig whose first and last end may face others.
    pub fn push_facing(
        &mut self,
        sequence: Bases,
        total_count: u64,
        visits: &[Visit],
        is_circular: bool,
        lower_case: &[Range<usize>],
        mut origins: [Option<Origin>; 2],
    ) -> Result<()> {
        let (reverse, mut words) =
            (self.is_other_strand_canonical(sequence, self.k)?, Vec::with_capacity(2 * visits.len()));
        if reverse {
            visits.iter().rev().for_each(|visit| visit.on_other_strand(sequence.len()).write(&mut words));
        } else {
            visits.iter().for_each(|visit| visit.write(&mut words));
        }
        let whole = Visit { start: 0, len: sequence.len(), unitig: 0, is_reversed: reverse };
        lower_case.iter().for_each(|stretch| whole.place_of(stretch.clone()).write(&mut words));
        let (visits, lower_case) = words.split_at(words.len() - lower_case.len());
        origins.rotate_left(reverse.into());
        self.add(Contig {
            origins,
            is_circular,
            visits,
            lower_case,
            ..Contig::bare(sequence.reversed_if(reverse), self.k, total_count)
        });
        Ok(())
    }

    /// Adds an alternate of at least k bases, on either strand, with what its first and its last end face.
    pub fn push_alternate(&mut self, sequence: Sequence, total_count: u64, origins: [Option<Origin>; 2]) {
        self.push_long_alternate(Bases::Whole(sequence), total_count, origins).expect(NO_PAGES);
    }

    /// The same for an alternate that may be in pages.
    pub fn push_long_alternate(
        &mut self,
        sequence: Bases,
        total_count: u64,
        mut origins: [Option<Origin>; 2],
    ) -> Result<()> {
        let reverse = self.is_other_strand_canonical(sequence, KEY_BASES)?;
        origins.rotate_left(reverse.into());
        self.add(Contig { origins, ..Contig::bare(sequence.reversed_if(reverse), self.k, total_count) });
        Ok(())
    }

    /// The strands are compared by their first `k` bases.
    fn is_other_strand_canonical(&self, sequence: Bases, k: usize) -> Result<bool> {
        let other = sequence.reversed_if(true);
        assert!(sequence.len() >= self.k, "a contig holds at least one k-mer");
        let by_first_kmer =
            with_width!(k, W => sort_key::<W>(other.head().kmer(0, k)).cmp(&sort_key(sequence.head().kmer(0, k))));
        // Both strands begin with the same k-mer if the contig begins and ends in an inverted repeat.
        Ok(if by_first_kmer.is_eq() { other.compare(sequence)? } else { by_first_kmer }.is_lt())
    }

    pub(super) fn add(&mut self, contig: Contig) {
        self.checksum = self.checksum.wrapping_add(contig.checksum());
        self.sizes.kmers += (contig.sequence.len() + 1 - self.k) as u64;
        self.sizes.visited_kmers += contig.visits().map(|visit| (visit.len + 1 - self.k) as u64).sum::<u64>();
        self.sizes.any_without_visits |= contig.visits.is_empty();
        contig.write(&mut self.records);
        match contig.sequence {
            Bases::Whole(long) if contig.sequence.paged_words() > 0 => self.unpaged.push(long.part(0..long.len())),
            other => self.shelf.keep(other),
        }
    }

    /// Hands the list to the node's pool of memory. Each task should do this with its own list before it ends.
    pub fn store(self, team: &Team) -> Result<StoredContigs> {
        let Self { records, mut shelf, unpaged, checksum, sizes, .. } = self;
        for whole in unpaged {
            let mut pages = BasesBuf::new(team.pool());
            pages.append(Bases::Whole(whole.sequence()), 0..whole.sequence().len())?;
            pages.finish(|bases| {
                shelf.keep(bases);
                Ok(())
            })?;
        }
        Ok(StoredContigs { records: RecordList::new(records, team.pool())?, shelf, checksum, sizes })
    }
}
