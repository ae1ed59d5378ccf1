//! Finds the contigs and alternates that a longer contig holds letter for letter, without sending their bases.
//!
//! Each sequence asks the [search](super::search) about one of its k-mers. The question is passed on to each list of contigs that
//! has this k-mer outside its visits. That list compares the checksum of its contig around there, and reports a match.
//!
//! A contig asks about the middle of its longest unitig, and an alternate about its own. No other contig visits that unitig, so a
//! holder can have the k-mer only between its visits. No k-mer is asked about twice, so a repeat of many copies costs no more than its
//! length in the contigs.

use thresh_exchange::Result;
use thresh_rules::LEAST_HELD_KMERS;
use thresh_shuffle::{Bucket, BucketId, Outbox, Record, Word};

use super::list::{Contig, StoredContigs};
use super::runs::{Cutter, Kind, Run, Source};

/// Asks whether a sequence is held.
#[derive(Clone, Copy)]
pub(super) struct Question {
    list: BucketId,
    /// The position of the sequence in that list.
    index: u32,
    len: usize,
    /// Where the k-mer starts that is asked about.
    offset: usize,
    checksum: u64,
}

impl Record<'_> for Question {
    fn write(&self, out: &mut Vec<Word>) {
        let place = u64::from(self.list) << 32 | u64::from(self.index);
        [place, (self.len << 32 | self.offset) as u64, self.checksum].write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let [place, lengths, checksum] = Record::take(words);
        let (len, offset) = ((lengths >> 32) as usize, lengths as u32 as usize);
        Self { list: (place >> 32) as BucketId, index: place as u32, len, offset, checksum }
    }
}

/// Sends the question about the sequence at this position of its list, unless it is a contig that is too short.
pub(super) fn ask(contig: &Contig, source: Source, index: u32, cutter: &mut Cutter, outbox: &mut Outbox) -> Result<()> {
    let Contig { sequence, k, .. } = *contig;
    if source.kind == Kind::Contig && sequence.len() + 1 - k < LEAST_HELD_KMERS {
        return Ok(());
    }
    let longest = contig.visits().max_by_key(|visit| visit.len);
    let offset = longest.map_or((sequence.len() - k) / 2, |visit| visit.start + (visit.len - k) / 2);
    let kmer = sequence.part(offset..offset + k)?;
    outbox.send_written(outbox.bucket_of(cutter.hash_of(kmer.sequence(), 0)), |out| {
        Run::write_part(
            Run { source: Source { kind: Kind::Question, ..source }, sequence: kmer.sequence() },
            0..k,
            out,
        );
        Question { list: source.list, index, len: sequence.len(), offset, checksum: sequence.checksum() }.write(out);
    })
}

/// Takes the questions about the k-mers of one list, each after the number of its k-mer there. Sends the position of each
/// sequence that is held to its own list.
pub(super) fn answer(list: &StoredContigs, k: usize, questions: &Bucket, outbox: &mut Outbox) -> Result<()> {
    let mut questions = Vec::from_iter(questions.records::<(u64, Question)>());
    questions.sort_unstable_by_key(|&(kmer, _)| kmer);
    let (mut questions, mut before) = (questions.into_iter().peekable(), 0);
    for Contig { sequence, .. } in Contig::read_all(&list.records.read()?, &list.shelf) {
        let kmers = (sequence.len() + 1 - k) as u64;
        while let Some((kmer, question)) = questions.next_if(|&(kmer, _)| kmer < before + kmers) {
            for (is_reversed, at) in [(false, kmer - before), (true, before + kmers - 1 - kmer)] {
                if let Some(start) = (at as usize).checked_sub(question.offset)
                    && question.len < sequence.len()
                    && start + question.len <= sequence.len()
                    && sequence.reversed_if(is_reversed).checksum_of(start..start + question.len)? == question.checksum
                {
                    outbox.send(question.list, &u64::from(question.index))?;
                    break;
                }
            }
        }
        before += kmers;
    }
    Ok(())
}

/// The ascending positions of the sequences of one list that are held, given its answers.
pub(super) fn positions(answers: &Bucket) -> Vec<usize> {
    let mut held = Vec::from_iter(answers.records::<u64>().map(|index| index as usize));
    held.sort_unstable();
    held.dedup();
    held
}
