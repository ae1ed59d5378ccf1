//! The form in which questions to the index travel, and their answers.
//!
//! A task sorts its questions by the high bits of their keys, and sends each node one *run* of them. A key is given by its
//! low bits, and by how far its high bits lie beyond those of the key before, in unary. That is the code of Elias and Fano,
//! in which the high bits take about two. The reply has a bit for each key in the same order, followed by a position for each bit that
//! is set. So no question or answer carries an address: the task remembers the order instead.
//!
//! A satellite repeat can fill a large share of the reads, and all questions about one of its k-mers go to one node. But they
//! follow one another once they are sorted, and only the first is sent.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::Arc;

use thresh_dna::Instructions;
use thresh_exchange::Result;
use thresh_pool::{Narrow, Pool, SpillCell};
use thresh_rules::pairs::{FINGERPRINT_BITS, Position};
use thresh_shuffle::{BucketId, Outbox, Record, Word};

use super::fingerprints::Question;
use super::homes::Homes;
use super::table::{ABSENT, Line, look_up_all};
use crate::bits::{BitReader, for_each_set_bit, lowest, pack_all};

/// Questions are sorted by at most so many bits, whose counts then stay in the cache.
const MOST_SORTED_BITS: u32 = 16;
/// The number of low bits that are zero in every fingerprint.
const SPARE_BITS: u32 = 64 - FINGERPRINT_BITS;

/// In the number of a question, this says that it was not sent, because it is about the same k-mer as the one before.
const IS_REPEATED: u32 = 2;

/// Collects the questions of one task.
#[derive(Default)]
pub(crate) struct Questions(Vec<Question>);

/// What a task remembers until its answers have come.
pub(super) struct Asked {
    /// The numbers of the questions, in the order of the runs. A number is the place of a question among those of its task,
    /// above [`IS_REPEATED`] and the bit of its strand.
    numbers: SpillCell<Narrow<u32>>,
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
        let all = self.0;
        assert!(all.len() < 1 << 30, "a task asks too many questions");
        let high_bits = all.len().max(1).ilog2().min(MOST_SORTED_BITS);
        // This is a counting sort. The owner is added to the high bits, so that no bin is divided between two.
        let bin = |it: &Question| ((it.key() >> 1 >> (63 - high_bits)) as usize + owner_of(it.key())) as u32;
        let (bins, mut places) = (Vec::from_iter(all.iter().map(bin)), vec![0_u32; (1 << high_bits) + owners]);
        bins.iter().for_each(|&bin| places[bin as usize] += 1);
        places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        let mut numbers = vec![0; all.len()];
        for (place, bin) in (0..).zip(bins) {
            numbers[places[bin as usize] as usize] = place;
            places[bin as usize] += 1;
        }

        let (mut first, mut keys, mut bits, low_bits) = (0, Vec::new(), Vec::new(), FINGERPRINT_BITS - high_bits);
        while let Some(question) = numbers.get(first).map(|&place| all[place as usize]) {
            let owner = owner_of(question.key());
            let end = first + numbers[first..].partition_point(|&place| owner_of(all[place as usize].key()) == owner);
            let first_high = question.key() >> SPARE_BITS >> low_bits;
            Instructions::best().run(
                #[inline(always)]
                || {
                    list_keys(&all, &mut numbers[first..end], &mut keys);
                    pack_keys(&mut keys, first_high, low_bits, &mut bits);
                },
            );
            let places = std::mem::replace(&mut first, end) as u32..end as u32;
            send(owner, QuestionRun { reply_to, places, keys: keys.len() as u32, first_high, low_bits, bits: &bits })?;
        }
        Ok(Asked { numbers: SpillCell::new(Narrow(numbers), pool)? })
    }
}

/// Lists the keys of one run without repeats, and without their spare bits. It is given the `places` of its questions among
/// `all`, and replaces those with their numbers.
#[inline(always)]
fn list_keys(all: &[Question], places: &mut [u32], keys: &mut Vec<u64>) {
    keys.resize(places.len(), 0);
    let (mut before, mut count, listed) = (u64::MAX, 0, &mut keys[..]);
    for place in places {
        let question = all[*place as usize];
        let is_repeated = std::mem::replace(&mut before, question.key()) == question.key();
        *place = 4 * *place + u32::from(!question.is_lesser()) + u32::from(is_repeated) * IS_REPEATED;
        listed[count] = question.key() >> SPARE_BITS;
        count += usize::from(!is_repeated);
    }
    keys.truncate(count);
}

/// Packs the low bits of all keys, and then their high bits. Each part can be read back without waiting for the other.
#[inline(always)]
fn pack_keys(keys: &mut [u64], first_high: u64, low_bits: u32, bits: &mut Vec<Word>) {
    let place = |at: usize, key: u64| at + ((key >> low_bits) - first_high) as usize;
    let mut highs = vec![0_u64; place(keys.len() - 1, keys[keys.len() - 1]) / 64 + 1];
    let (mut word, mut at_word) = (0, 0);
    for (at, key) in keys.iter_mut().enumerate() {
        let place = place(at, *key);
        word = select_unpredictable(std::mem::replace(&mut at_word, place / 64) == place / 64, word, 0)
            | 1 << (place % 64);
        (highs[at_word], *key) = (word, lowest(*key, low_bits));
    }
    bits.clear();
    pack_all(keys, low_bits, bits);
    bits.extend(highs.into_iter().map(u64::to_le_bytes));
}

impl Asked {
    /// Puts the replies back in the order of the questions.
    pub fn answers<'a>(self, replies: impl Iterator<Item = ReplyRun<'a>>, position_bits: u32) -> Result<Answers> {
        let numbers = self.numbers.into_inner()?;
        let (mut words, mut by_key) = (vec![ABSENT; numbers.len()], Vec::new());
        for ReplyRun { places, bits } in replies {
            let (numbers, words) = (&numbers[places.start as usize..places.end as usize], &mut words[..]);
            Instructions::best().run(
                #[inline(always)]
                || {
                    // The first place is spare, so that the count of the keys so far is the place of the latest.
                    let keys = numbers.iter().filter(|&&number| number & IS_REPEATED == 0).count();
                    by_key.clear();
                    by_key.resize(1 + keys, ABSENT);
                    let ((are_found, found), by_key) = (bits.split_at(keys.div_ceil(64)), &mut by_key[..]);
                    let (mut found, mut keys) = (BitReader::new(found), 0);
                    for_each_set_bit(are_found, |key| by_key[1 + key] = found.take(position_bits));
                    for &number in numbers {
                        keys += usize::from(number & IS_REPEATED == 0);
                        let is_reversed = (number % 2 == 1) & (by_key[keys] != ABSENT);
                        words[number as usize / 4] = Position::word_reversed_if(by_key[keys], is_reversed);
                    }
                },
            );
        }
        Ok(Positions::new(words))
    }
}

/// Replies to some runs of questions, given all tables by their numbers. Those that no question is about may be empty ones.
pub(super) fn answer(
    runs: &[Word],
    (homes, tables): (&Homes, &[&[Line]]),
    position_bits: u32,
    outbox: &mut Outbox,
) -> Result<()> {
    let (mut reply, mut words) = (Vec::new(), Vec::new());
    Instructions::best().run(
        #[inline(always)]
        || {
            for run in QuestionRun::read_all(runs) {
                run.unpack(&mut words);
            }
            look_up_all(&mut words, position_bits, |key| tables[homes.table_of(key)]);
            let mut positions = &mut words[..];
            for run in QuestionRun::read_all(runs) {
                let own = positions.split_off_mut(..run.keys as usize).expect("each key has its answer");
                ReplyRun::pack(own, position_bits, &mut reply);
                outbox.send(run.reply_to, &run.reply(&reply))?;
            }
            Ok(())
        },
    )
}

/// The questions of one task to one node.
pub(super) struct QuestionRun<'a> {
    pub reply_to: BucketId,
    /// Where they are among all that the task has sorted.
    places: Range<u32>,
    /// The number of those that are sent.
    pub keys: u32,
    /// The high bits of the first key, and the number of the low bits of each, without the spare ones.
    first_high: u64,
    low_bits: u32,
    bits: &'a [Word],
}

impl<'a> QuestionRun<'a> {
    /// Appends the keys to a list.
    #[inline(always)]
    pub fn unpack(&self, keys: &mut Vec<u64>) {
        let (first, first_high, low_bits) = (keys.len(), self.first_high, self.low_bits);
        keys.resize(first + self.keys as usize, 0);
        let (keys, mut lows, mut count) = (&mut keys[first..], BitReader::new(self.bits), 0);
        for_each_set_bit(&self.bits[(keys.len() * low_bits as usize).div_ceil(64)..], |place| {
            keys[count] = ((first_high + (place - count) as u64) << low_bits | lows.take(low_bits)) << SPARE_BITS;
            count += 1;
        });
        assert_eq!(count, keys.len(), "a run holds all of its keys");
    }

    /// The reply that has these bits.
    pub fn reply<'b>(&self, bits: &'b [Word]) -> ReplyRun<'b> {
        ReplyRun { places: self.places.clone(), bits }
    }
}

impl<'a> Record<'a> for QuestionRun<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        let code = self.first_high << u8::BITS | u64::from(self.low_bits);
        (u64::from(self.reply_to) << 32 | u64::from(self.keys), code, self.reply(self.bits)).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (first, code, ReplyRun { places, bits }): (u64, u64, _) = Record::take(words);
        let (reply_to, keys) = ((first >> 32) as BucketId, first as u32);
        Self { reply_to, places, keys, first_high: code >> u8::BITS, low_bits: u32::from(code as u8), bits }
    }
}

/// The answers to one [`QuestionRun`].
pub(super) struct ReplyRun<'a> {
    places: Range<u32>,
    bits: &'a [Word],
}

impl ReplyRun<'_> {
    /// Packs the answers to a run, each of which is the word of a position or [`ABSENT`]. They are overwritten.
    #[inline(always)]
    pub fn pack(answers: &mut [u64], position_bits: u32, bits: &mut Vec<Word>) {
        bits.clear();
        for answers in answers.chunks(64) {
            let are_found =
                (0..).zip(answers).fold(0, |all, (at, &word): (u64, _)| all | u64::from(word != ABSENT) << at);
            bits.push(are_found.to_le_bytes());
        }
        let mut found = 0;
        for at in 0..answers.len() {
            let word = answers[at];
            answers[found] = word;
            found += usize::from(word != ABSENT);
        }
        pack_all(&answers[..found], position_bits, bits);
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
    use std::collections::BTreeSet;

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
        let distinct = BTreeSet::from_iter(questions.list().iter().map(|it| it.key())).len();
        let (mut received, mut bits) = ([0; NODES], 0);
        let count = |rank: usize, run: QuestionRun| {
            (received[rank], bits) = (run.keys as usize, bits + 64 * run.bits.len());
            Ok(())
        };
        let shares = Shares::new(&[1; NODES]);
        questions.send(&Pool::unlimited(), NODES, |key| shares.rank_of(key), 0, count).unwrap();
        let sent: usize = received.iter().sum();
        assert!(sent >= distinct && received.iter().all(|&own| own < 2 * sent / NODES), "{received:?}");
        assert!(bits <= 35 * sent, "the bits that the order gives were sent too");
    }

    /// Keys that lie close together leave long gaps between their high bits.
    #[test]
    fn each_question_gets_the_answer_about_its_own_key() {
        let (mut rng, shares) = (fastrand::Rng::with_seed(1), Shares::new(&[3, 1, 2]));
        let answer = |key: u64| if mix(key).is_multiple_of(3) { ABSENT } else { mix(key) >> 14 };
        for (count, kept_bits) in
            [0, 1, 2, 50, 3000, 70_000].into_iter().flat_map(|it| [(it, !0), (it, 0xc3 << 56 | 63 << 20)])
        {
            let asked = Vec::from_iter((0..count).map(|_| rng.u64(..) << SPARE_BITS & kept_bits | rng.u64(..2)));
            let (mut questions, mut replies) = (Questions::default(), Vec::new());
            questions.list().extend_from_slice(bytemuck::cast_slice(&asked));
            let reply = |rank: usize, run: QuestionRun| {
                let (mut keys, mut bits, mut record) = (Vec::new(), Vec::new(), Vec::new());
                run.write(&mut record);
                let run = QuestionRun::take(&mut &record[..]);
                run.unpack(&mut keys);
                assert!(keys.iter().all(|&key| shares.rank_of(key) == rank));
                ReplyRun::pack(&mut Vec::from_iter(keys.into_iter().map(answer)), 50, &mut bits);
                run.reply(&bits).write(&mut replies);
                Ok(())
            };
            let sent = questions.send(&Pool::unlimited(), 3, |key| shares.rank_of(key), 0, reply).unwrap();
            let mut answers = sent.answers(ReplyRun::read_all(&replies), 50).unwrap();
            for word in asked {
                assert_eq!(answers.take(), position_of(answer(word & !1)).map(|it| it.reversed_if(word & 1 == 1)));
            }
        }
    }
}
