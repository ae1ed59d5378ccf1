//! The form in which the records of a shuffle travel to one node. They are in the order of their buckets.
//!
//! Records are made of whole words, but a first word is mostly an id that is like the one before it, and a last one is seldom full. So
//! a *short* record leaves out the high bytes of those two that tell nothing. See `journal/late-records.md`.
//!
//! ```text
//! message  the words in its records (u32), and then the records
//! head     a u16: the bytes of the first word less one (3 bits), those of the last less one (3), the words (4), the buckets skipped (6)
//! short    a head; the first word, xor that of the short record before; the words between; the last word
//! other    a head with no words; the buckets skipped and the words, in LEB128; the words
//! ```
//!
//! A short record that skips too many buckets follows another that has no words.

use std::io;

use thresh_exchange::Sink;

use crate::record::{Record, Word};
use crate::staging::{SHORT_WORDS, Staging, StagingBuffer};

const WORD: usize = size_of::<Word>();
const MOST_SKIPPED: u32 = 63;
const COUNT_BYTES: usize = size_of::<u32>();
/// So many bytes are written or read for a short record, whatever its length. That costs far less than the right number.
const SHORT_BYTES: usize = size_of::<u16>() + SHORT_WORDS * WORD;

/// A message that is being written.
#[derive(Default)]
pub(crate) struct Message {
    /// Only the first `len` are in use.
    bytes: Vec<u8>,
    len: usize,
    words: u32,
    /// The bucket of the latest record, and the first word of the latest short one.
    bucket: u32,
    first: u64,
}

impl Message {
    /// Adds the record of the first so many `words`, which are followed by at least [`SHORT_WORDS`] others.
    #[inline(always)]
    pub fn add(&mut self, bucket: u32, words: &[Word], len: usize) {
        if !(1..=SHORT_WORDS).contains(&len) {
            return self.add_other(bucket, &words[..len]);
        }
        if bucket - self.bucket > MOST_SKIPPED {
            self.add_other(bucket, &[]);
        }
        let words: &[Word; SHORT_WORDS] = words.first_chunk().expect("spare words follow");
        let [first, last] = [words[0], words[len - 1]].map(u64::from_le_bytes);
        let changed = first ^ std::mem::replace(&mut self.first, first);
        let [first_bytes, last_bytes] = [changed, last].map(|word| (word | 1).ilog2() as usize / 8);
        let skipped = bucket - std::mem::replace(&mut self.bucket, bucket);
        let head = (first_bytes | last_bytes << 3 | len << 6 | (skipped as usize) << 10) as u16;
        let room: &mut [u8; SHORT_BYTES] = self.room(SHORT_BYTES).first_chunk_mut().expect("it is that long");
        room[..2].copy_from_slice(&head.to_le_bytes());
        room[2..][..WORD].copy_from_slice(&changed.to_le_bytes());
        room[3 + first_bytes..][..(SHORT_WORDS - 1) * WORD].copy_from_slice(words[1..].as_flattened());
        (self.len, self.words) = (self.len + 3 + first_bytes + later_bytes(len, last_bytes), self.words + len as u32);
    }

    #[inline(never)]
    fn add_other(&mut self, bucket: u32, words: &[Word]) {
        self.add_head(bucket, words.len());
        self.room(size_of_val(words)).copy_from_slice(words.as_flattened());
        self.len += size_of_val(words);
    }

    /// Adds all of a record but its words, if it is not short. They must follow at once.
    pub fn add_head(&mut self, bucket: u32, words: usize) {
        let head = ([0_u8; 2], bucket - std::mem::replace(&mut self.bucket, bucket), words as u32);
        let written = postcard::to_slice(&head, self.room(SHORT_BYTES)).expect("there is room").len();
        (self.len, self.words) = (self.len + written, self.words + words as u32);
    }

    #[inline(always)]
    fn room(&mut self, bytes: usize) -> &mut [u8] {
        let start = COUNT_BYTES + self.len;
        if self.bytes.len() < start + bytes {
            self.bytes.resize(start + bytes.max(start / 4), 0);
        }
        &mut self.bytes[start..][..bytes]
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Gives its bytes, and begins the next. It must have a record.
    pub fn take(&mut self) -> &[u8] {
        self.bytes[..COUNT_BYTES].copy_from_slice(&std::mem::take(&mut self.words).to_le_bytes());
        (self.bucket, self.first) = (0, 0);
        &self.bytes[..COUNT_BYTES + std::mem::take(&mut self.len)]
    }
}

/// The bytes that a short record has after its first word, given those of its last word less one.
#[inline(always)]
fn later_bytes(words: usize, last_bytes: usize) -> usize {
    ((words - 1) * WORD + last_bytes).saturating_sub(WORD - 1)
}

/// The low bytes of a word, given their number less one.
#[inline(always)]
fn low_bytes(word: Word, bytes: usize) -> u64 {
    u64::from_le_bytes(word) & u64::MAX >> (56 - 8 * bytes)
}

/// The number of words in the records of a message.
pub(crate) fn words_in(message: &[u8]) -> u64 {
    u32::from_le_bytes(*message.first_chunk().expect("a message begins with that")).into()
}

/// Appends each record of a message to its bucket. All threads go through the buckets in one order, so they pass a busy one by, or they
/// would queue behind whichever has to spill.
impl Sink for Staging {
    fn accept(&self, _: usize, _: u64, message: &[u8]) -> io::Result<()> {
        self.with_buffer(|buffer| {
            let (mut rest, mut bucket, mut first) = (&message[COUNT_BYTES..], 0, 0);
            let (mut padded, mut short_put_off, mut others_put_off) = ([0; SHORT_BYTES], Vec::new(), Vec::new());
            while !rest.is_empty() {
                let bytes = rest.first_chunk().unwrap_or_else(|| {
                    padded[..rest.len()].copy_from_slice(rest);
                    &padded
                });
                let head = usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
                let (first_bytes, last_bytes, len) = (head % 8, head >> 3 & 7, head >> 6 & 15);
                if len == 0 {
                    let ((skipped, len), record): ((usize, usize), _) =
                        postcard::take_from_bytes(&rest[2..]).expect("a message holds whole records");
                    let words = &record.as_chunks().0[..len];
                    (bucket, rest) = (bucket + skipped, &record[len * WORD..]);
                    match buffer.would_wait(bucket, len) {
                        true => others_put_off.push((bucket, words)),
                        false => append(buffer, bucket, words)?,
                    }
                    continue;
                }
                first ^= low_bytes(bytes[2..].as_chunks().0[0], first_bytes);
                let fill = |record: &mut [Word; SHORT_WORDS]| {
                    let later = &bytes[3 + first_bytes..].as_chunks().0[..SHORT_WORDS - 1];
                    record[1..].copy_from_slice(later);
                    record[len - 1] = low_bytes(later[len.saturating_sub(2)], last_bytes).to_le_bytes();
                    record[0] = first.to_le_bytes();
                };
                bucket += head >> 10;
                if buffer.would_wait(bucket, len) {
                    let mut record = [Word::default(); SHORT_WORDS];
                    fill(&mut record);
                    (bucket as u64, &record[..len]).write(&mut short_put_off);
                } else {
                    buffer.append_short(bucket, len, fill)?;
                }
                rest = &rest[3 + first_bytes + later_bytes(len, last_bytes)..];
            }
            let short = <(u64, &[Word])>::read_all(&short_put_off).map(|(bucket, words)| (bucket as usize, words));
            short.chain(others_put_off).try_for_each(|(bucket, words)| append(buffer, bucket, words))
        })
    }
}

fn append(buffer: &mut StagingBuffer, bucket: usize, words: &[Word]) -> io::Result<()> {
    if words.is_empty() { Ok(()) } else { buffer.append(bucket, words) }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::storage::RecordBuckets;

    #[test]
    fn records_of_any_length_with_any_zero_bytes_come_back_in_their_buckets() {
        let (mut rng, mut message) = (fastrand::Rng::with_seed(1), Message::default());
        for count in 1..200 {
            let buckets = Arc::new(RecordBuckets::new(1000, &thresh_pool::Pool::unlimited()));
            let (mut chosen, mut expected) = (rng.choose_multiple(0..1000, count), vec![Vec::new(); 1000]);
            chosen.sort_unstable();
            for &bucket in &chosen {
                for _ in 0..rng.usize(1..3) {
                    let words: [Word; 30] =
                        std::array::from_fn(|_| rng.u64(..).unbounded_shr(rng.u32(..70)).to_le_bytes());
                    let len = rng.usize(..13);
                    message.add(bucket as u32, &words, len);
                    expected[bucket].extend_from_slice(&words[..len]);
                }
            }
            let (staging, bytes) = (Staging::new(buckets.clone()), message.take());
            staging.accept(0, 0, bytes).and_then(|()| staging.finish()).unwrap();
            assert_eq!(words_in(bytes), buckets.words() as u64);
            for (bucket, expected) in expected.into_iter().enumerate() {
                let mut found = Vec::new();
                buckets.take(bucket).unwrap().copy_to(&mut found);
                assert_eq!(found, expected);
            }
        }
    }

    #[test]
    fn an_id_like_the_one_before_and_a_small_number_take_a_byte_each() {
        let mut message = Message::default();
        for id in 1_u64 << 40..(1 << 40) + 100 {
            message.add(0, &[id, 7, 0, 0, 0, 0, 0, 0, 0].map(u64::to_le_bytes), 2);
        }
        assert_eq!(message.len(), 5 + 100 * (2 + 2));
    }
}
