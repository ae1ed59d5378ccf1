//! The form in which questions to the index travel, and their answers.
//!
//! A task sorts its questions by node, and sends each node one *run* of bare fingerprints, without the high bits that they
//! share. The reply has a bit for each of them in the same order, and a position after each bit that is set. So no question
//! or answer carries an address: the task remembers the order instead.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use thresh_dna::Instructions;
use thresh_exchange::Result;
use thresh_graph::shuffle::{BucketId, Record, Word, counts_to_starts};
use thresh_pool::{Pool, SpillCell};
use thresh_rules::pairs::{FINGERPRINT_BITS, Position};

use super::fingerprints::Question;
use super::table::ABSENT;
use crate::bits::{BitReader, BitWriter, lowest, width_of};

/// A task does not send a question again that is among about this many of its latest. A satellite repeat can fill a large
/// share of the reads, and all questions about one of its k-mers go to one node. In this way, no k-mer makes up more than
/// about one in so many of the questions that are sent.
const RECENT_QUESTIONS: usize = 1 << 13;
/// The number of low bits that are zero in every fingerprint.
const SPARE_BITS: u32 = 64 - FINGERPRINT_BITS;

/// The place of a question among those of its task, doubled, with the bit of its strand.
#[inline]
fn numbered(question: Question, place: usize) -> u32 {
    2 * place as u32 + u32::from(!question.is_lesser())
}

/// Collects the questions of one task.
#[derive(Default)]
pub(crate) struct Questions(Vec<Question>);

/// What a task remembers until its answers have come.
pub(super) struct Asked {
    count: usize,
    /// The [numbers](numbered) of the questions that were sent, in the order of the runs.
    sent: SpillCell<Vec<u32>>,
    /// The number of each question that was not sent, with that of an earlier one about the same k-mer.
    repeated: SpillCell<Vec<[u32; 2]>>,
}

impl Questions {
    /// The list to which questions are appended.
    pub fn list(&mut self) -> &mut Vec<Question> {
        &mut self.0
    }

    /// Gives `send` one run for each of so many `owners` that is asked anything. Each owns a range of the keys.
    pub(super) fn send(
        self,
        pool: &Arc<Pool>,
        owners: usize,
        owner_of: impl Fn(u64) -> usize,
        reply_to: BucketId,
        mut send: impl FnMut(usize, QuestionRun) -> Result<()>,
    ) -> Result<Asked> {
        let (all, mut repeated) = (self.0, Vec::new());
        assert!(all.len() < 1 << 31, "a task asks too many questions");
        // This is a counting sort by owner. Each place first counts questions, and then says where the next goes.
        let (mut recent, mut places) = (vec![u32::MAX; RECENT_QUESTIONS], vec![0; owners + 1]);
        let mut ranks = vec![0; all.len()];
        for (place, (&question, rank)) in all.iter().zip(&mut ranks).enumerate() {
            let slot = &mut recent[(question.key() >> SPARE_BITS) as usize % RECENT_QUESTIONS];
            if let Some(earlier) = all.get(*slot as usize).filter(|earlier| earlier.key() == question.key()) {
                repeated.push([numbered(question, place), numbered(*earlier, *slot as usize)]);
                // It is sorted after those that are sent.
                *rank = owners as u32;
                continue;
            }
            (*slot, *rank) = (place as u32, owner_of(question.key()) as u32);
            places[*rank as usize] += 1;
        }
        let count = counts_to_starts(&mut places);
        let (mut sent, mut keys) = (vec![0; all.len()], vec![0; all.len()]);
        for (place, (&question, rank)) in all.iter().zip(ranks).enumerate() {
            let at = &mut places[rank as usize];
            (sent[*at], keys[*at]) = (numbered(question, place), question.key() >> SPARE_BITS);
            *at += 1;
        }
        sent.truncate(count);

        let (mut first, mut bits) = (0, BitWriter::default());
        for (rank, &end) in places[..owners].iter().enumerate() {
            if first < end {
                let (least, width) = pack_keys(&keys[first..end], &mut bits);
                send(
                    rank,
                    QuestionRun { reply_to, places: first as u32..end as u32, least, width, bits: bits.words() },
                )?;
                bits.clear();
            }
            first = end;
        }
        Ok(Asked { count: all.len(), sent: SpillCell::new(sent, pool)?, repeated: SpillCell::new(repeated, pool)? })
    }
}

/// Packs some keys as their distances from the least of them. Gives that one, and the bits that each has taken.
fn pack_keys(keys: &[u64], bits: &mut BitWriter) -> (u64, u32) {
    Instructions::best().run(
        #[inline(always)]
        || {
            let (least, greatest) = keys.iter().fold((u64::MAX, 0), |(a, b), &key| (a.min(key), b.max(key)));
            let (width, (twos, last)) = (width_of(greatest - least), keys.as_chunks());
            for [one, other] in twos {
                bits.put(u128::from(other - least) << (width % 64) | u128::from(one - least), 2 * width);
            }
            last.iter().for_each(|key| bits.put(key - least, width));
            (least, width)
        },
    )
}

impl Asked {
    /// Puts the replies back in the order of the questions.
    pub fn answers<'a>(self, replies: impl Iterator<Item = ReplyRun<'a>>, position_bits: u32) -> Result<Answers> {
        let (mut words, sent) = (vec![ABSENT; self.count], self.sent.into_inner()?);
        for ReplyRun { places, bits } in replies {
            let (numbers, words) = (&sent[places.start as usize..places.end as usize], &mut words[..]);
            Instructions::best().run(
                #[inline(always)]
                || {
                    let mut bits = BitReader::new(bits);
                    for &number in numbers {
                        let (is_found, word) = (bits.peek() & 1 == 1, lowest((bits.peek() >> 1) as u64, position_bits));
                        bits.skip(select_unpredictable(is_found, 1 + position_bits as usize, 1));
                        let word = Position::word_reversed_if(word, number % 2 == 1);
                        words[number as usize / 2] = select_unpredictable(is_found, word, ABSENT);
                    }
                },
            );
        }
        for [number, earlier] in self.repeated.into_inner()? {
            let (position, is_other_strand) = (position_of(words[earlier as usize / 2]), (number ^ earlier) % 2 == 1);
            words[number as usize / 2] = position.map_or(ABSENT, |it| it.reversed_if(is_other_strand).to_word());
        }
        Ok(Positions::new(words))
    }
}

/// The questions of one task to one node.
pub(super) struct QuestionRun<'a> {
    pub reply_to: BucketId,
    /// Where they are among all that the task has sent.
    places: Range<u32>,
    /// The least of their keys, without its spare bits.
    least: u64,
    /// The number of bits in which each key is given, as its distance from the least.
    width: u32,
    bits: &'a [Word],
}

impl<'a> QuestionRun<'a> {
    #[inline]
    pub fn keys(&self) -> impl ExactSizeIterator<Item = u64> {
        let mut bits = BitReader::new(self.bits);
        self.places.clone().map(move |_| (self.least + bits.take(self.width)) << SPARE_BITS)
    }

    /// The reply that has these bits.
    pub fn reply<'b>(&self, bits: &'b [Word]) -> ReplyRun<'b> {
        ReplyRun { places: self.places.clone(), bits }
    }
}

impl<'a> Record<'a> for QuestionRun<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let (asker, keys) = (u64::from(self.reply_to), self.least << SPARE_BITS | u64::from(self.width));
        (asker, keys, self.reply(self.bits)).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (asker, keys, ReplyRun { places, bits }): (u64, u64, _) = Record::take(words);
        Self { reply_to: asker as BucketId, places, least: keys >> SPARE_BITS, width: u32::from(keys as u8), bits }
    }
}

/// The answers to one [`QuestionRun`].
pub(super) struct ReplyRun<'a> {
    places: Range<u32>,
    bits: &'a [Word],
}

impl ReplyRun<'_> {
    /// Packs the answer to the next question, which is the word of a position or [`ABSENT`].
    #[inline(always)]
    pub fn put(bits: &mut BitWriter, position: u64, position_bits: u32) {
        let is_found = position != ABSENT;
        let position = u128::from(select_unpredictable(is_found, position, 0));
        bits.put(position << 1 | u128::from(is_found), 1 + position_bits * u32::from(is_found));
    }
}

impl<'a> Record<'a> for ReplyRun<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        (u64::from(self.places.start) << 32 | u64::from(self.places.end), self.bits).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (places, bits): (u64, _) = Record::take(words);
        Self { places: (places >> 32) as u32..places as u32, bits }
    }
}

/// The answers to one task's questions, in the order in which they were asked.
pub(crate) type Answers = Positions<Vec<u64>>;

/// Reads a list of the words of positions, among which may be [`ABSENT`].
pub(crate) struct Positions<L> {
    words: L,
    taken: usize,
}

impl<L: AsRef<[u64]>> Positions<L> {
    pub(super) fn new(words: L) -> Self {
        Self { words, taken: 0 }
    }

    /// Takes the next position.
    #[inline]
    pub fn take(&mut self) -> Option<Position> {
        position_of(self.take_if(true))
    }

    /// Takes the next word if it is due, and otherwise gives [`ABSENT`]. Whether a k-mer was found cannot be predicted, so
    /// this takes no branch for that.
    #[inline(always)]
    pub(super) fn take_if(&mut self, is_due: bool) -> u64 {
        let word = self.words.as_ref().get(self.taken).copied().unwrap_or(ABSENT);
        self.taken += usize::from(is_due);
        assert!(self.taken <= self.words.as_ref().len(), "no position is missing");
        select_unpredictable(is_due, word, ABSENT)
    }
}

#[inline]
pub(super) fn position_of(word: u64) -> Option<Position> {
    (word != ABSENT).then(|| Position::from_word(word))
}

#[cfg(test)]
mod tests {
    use thresh_dna::mix;
    use thresh_exchange::Shares;

    use super::*;

    /// A fifth of the questions are about the 60 indexed k-mers of one satellite.
    #[test]
    fn a_satellite_gives_no_node_of_a_thousand_twice_its_share_of_the_questions() {
        const NODES: usize = 1000;
        let (mut rng, mut questions) = (fastrand::Rng::with_seed(1), Questions::default());
        for _ in 0..200_000 {
            let kmer = if rng.usize(..5) == 0 { rng.u64(..60) } else { rng.u64(..) };
            questions.list().push(bytemuck::cast(mix(kmer) << SPARE_BITS | rng.u64(..2)));
        }
        let (mut received, mut bits) = ([0; NODES], 0);
        let count = |rank: usize, run: QuestionRun| {
            (received[rank], bits) = (run.keys().len(), bits + run.keys().len() * run.width as usize);
            Ok(())
        };
        let shares = Shares::new(&[1; NODES]);
        questions.send(&Pool::unlimited(), NODES, |key| shares.rank_of(key), 0, count).unwrap();
        let sent: usize = received.iter().sum();
        assert!(sent > 160_000 && received.iter().all(|&own| own < 2 * sent / NODES), "{received:?}");
        assert!(bits <= 39 * sent, "the bits that choose the node were sent too");
    }
}
