//! The form in which the entries of the index travel to the owners of their keys.

use thresh_dna::Instructions;
use thresh_exchange::Result;
use thresh_graph::{Sequence, UnitigEnd};
use thresh_rules::pairs::{FINGERPRINT_BITS, Position};

use super::filter::{KEYS_AT_ONCE, KeyFilter};
use super::fingerprints::Question;
use super::homes::Homes;
use super::kmers::ChosenKmers;
use super::table::Entry;
use crate::bits::{BitReader, BitWriter, lowest, width_of};
use crate::packed::Streams;

/// The bits that the place of a k-mer in its anchor takes, and those of the anchor's length. See [`place_of`].
const PLACE_BITS: u32 = (2 * Position::FAR).ilog2() + 1;
/// The bits of an id that are sent as a difference. No graph is likely to have more.
const LOW_ID_BITS: u32 = u64::BITS - u8::BITS - 2 * PLACE_BITS;
/// The number of low bits that are zero in every key.
const SPARE_BITS: u32 = 64 - FINGERPRINT_BITS;
/// A long sequence is indexed so many k-mers at a time, since that takes several bytes for each.
const PART_KMERS: usize = 1 << 14;

/// The least key of each of so many `owners`, without its spare bits, and the end of all keys. Each owns a range of them.
pub(super) fn least_keys(owners: usize, owner_of: impl Fn(u64) -> usize) -> Vec<u64> {
    let keys_before = |owner: usize| {
        let is_before = |&keys: &u64| keys <= 1 << FINGERPRINT_BITS && owner_of((keys - 1) << SPARE_BITS) < owner;
        (0..=FINGERPRINT_BITS).rfold(0, |keys, bit| Some(keys | 1 << bit).filter(is_before).unwrap_or(keys))
    };
    (0..=owners).map(keys_before).collect()
}

/// The most keys that any of those owners has.
pub(super) fn most_keys(least_keys: &[u64]) -> u64 {
    least_keys.windows(2).map(|keys| keys[1] - keys[0]).max().expect("the keys have an owner")
}

/// The place of a k-mer in its anchor, and that of the anchor's last one, if its middle is cut out as far as distances do not tell.
/// So the first grows along an anchor, and the second seldom changes.
#[inline(always)]
fn place_of(Position { before, after, .. }: Position) -> [u16; 2] {
    let last = if before.max(after) == Position::FAR { 2 * Position::FAR } else { before + after };
    [if before == Position::FAR { last - after } else { before }, last]
}

/// An entry is sent without the high bits of its key, which its stream tells. Its position is one number, which is seldom much
/// greater than that of the entry before, since a task sends its anchors and their k-mers in order.
#[derive(Clone, Copy)]
pub(super) struct EntryFormat {
    /// The keys of any one stream differ in so many low bits, not counting the spare ones.
    key_bits: u32,
    high_id_bits: u32,
    /// The bits that the difference of two positions may take.
    position_bits: [u32; 4],
}

/// An entry of which only the key has been worked out.
#[derive(Clone, Copy, Default)]
pub(super) struct PackedEntry {
    pub key: u64,
    /// The high bits of its id, above whether its k-mer is the lesser strand.
    flags: u64,
    position: u64,
}

impl EntryFormat {
    /// The format for sequences that have so many `ids`, in so many `streams` of at most so many `keys`.
    pub fn new(ids: u64, streams: usize, keys: u64) -> Self {
        // Every third k-mer has an entry, and an id has some 20 entries.
        let next_kmer = width_of(6 * streams as u64).min(PLACE_BITS - 1);
        let [next_id, any] = [width_of(streams as u64 / 20) + 2, LOW_ID_BITS]
            .map(|bits| bits.min(width_of(ids)) + u8::BITS + 2 * PLACE_BITS);
        Self {
            key_bits: width_of(keys - 1),
            high_id_bits: width_of(ids >> LOW_ID_BITS),
            position_bits: [next_kmer, (next_kmer + 2).min(PLACE_BITS), next_id, any],
        }
    }

    #[inline(always)]
    fn first_bits(self) -> u32 {
        self.key_bits + self.high_id_bits + 1
    }

    /// Packs an entry, given its position on the anchor's own strand.
    #[inline(always)]
    fn put(self, question: Question, position: Position, bits: &mut BitWriter) {
        let (id, [place, last]) = (position.end.unitig(), place_of(position));
        let anchor = (id << u8::BITS | u64::from(position.anchor_byte())) << PLACE_BITS | u64::from(last);
        let flags = id >> LOW_ID_BITS << 1 | u64::from(question.is_lesser());
        let first = flags << self.key_bits | lowest(question.key() >> SPARE_BITS, self.key_bits);
        bits.put_with_similar(first, self.first_bits(), anchor << PLACE_BITS | u64::from(place), self.position_bits);
    }

    /// Reads an entry of the stream that has this [least key](least_keys).
    #[inline(always)]
    pub fn take(self, bits: &mut BitReader, least_key: u64) -> PackedEntry {
        let (first, position) = bits.take_with_similar(self.first_bits(), self.position_bits);
        let key = least_key + lowest(first.wrapping_sub(least_key), self.key_bits);
        PackedEntry { key: key << SPARE_BITS, flags: first >> self.key_bits, position }
    }
}

impl PackedEntry {
    #[inline(always)]
    pub fn unpack(self) -> Entry {
        let [place, last] = [self.position, self.position >> PLACE_BITS].map(|it| lowest(it, PLACE_BITS) as u16);
        let anchor = self.position >> (2 * PLACE_BITS);
        let [_, end] = UnitigEnd::both(self.flags >> 1 << LOW_ID_BITS | anchor >> u8::BITS);
        let position = Position::of_parts(end, [place, last - place].map(|it| it.min(Position::FAR)), anchor as u8);
        Entry { key: self.key, position: Position::word_reversed_if(position.to_word(), self.flags & 1 == 0) }
    }
}

/// Which entries are sent, where to and in what form.
#[derive(Clone, Copy)]
pub(super) struct Routes<'a> {
    pub format: EntryFormat,
    pub homes: &'a Homes,
    /// The number of bands of each node, which each have a stream.
    pub bands: usize,
    pub filter: Option<&'a KeyFilter>,
}

/// Sends the entries of one task to their owners. It must be [finished](Self::finish).
pub(super) struct Entries<'a, 'b> {
    k: usize,
    /// [`ChosenKmers::take`] for that k.
    take: fn(&mut ChosenKmers, &mut Vec<Question>),
    routes: Routes<'a>,
    streams: &'a mut Streams<'b>,
    /// The k-mers that have not been sent yet, and their positions.
    kmers: ChosenKmers,
    positions: Vec<Position>,
    /// Room for their fingerprints.
    questions: Vec<Question>,
    sent: usize,
}

impl<'a, 'b> Entries<'a, 'b> {
    pub fn new(
        k: usize,
        take: fn(&mut ChosenKmers, &mut Vec<Question>),
        routes: Routes<'a>,
        streams: &'a mut Streams<'b>,
    ) -> Self {
        Self { k, take, routes, streams, kmers: ChosenKmers::new(k), positions: vec![], questions: vec![], sent: 0 }
    }

    /// Adds the indexed k-mers of a sequence that have a `position`, which is given the base at which one starts.
    #[inline]
    pub fn add(&mut self, sequence: Sequence, position: impl Fn(usize) -> Option<Position>) -> Result<()> {
        if sequence.len() <= PART_KMERS {
            return self.add_part(sequence, position);
        }
        (0..=sequence.len() - self.k).step_by(PART_KMERS).try_for_each(|start| {
            let part = sequence.part(start..sequence.len().min(start + PART_KMERS + self.k - 1));
            self.add_part(part.sequence(), |at| position(start + at))
        })
    }

    #[inline]
    fn add_part(&mut self, sequence: Sequence, position: impl Fn(usize) -> Option<Position>) -> Result<()> {
        self.kmers.add(sequence, |indexed, starts| {
            indexed.for_each(|at| {
                if let Some(position) = position(at as usize) {
                    starts.push(at);
                    self.positions.push(position);
                }
            });
        });
        if self.kmers.is_full() { self.send() } else { Ok(()) }
    }

    /// Sends the last entries, and gives the number of all.
    pub fn finish(mut self) -> Result<usize> {
        self.send().map(|()| self.sent)
    }

    fn send(&mut self) -> Result<()> {
        let Self {
            take,
            routes: Routes { format, homes, bands, filter },
            streams,
            kmers,
            positions,
            questions,
            sent,
            ..
        } = self;
        take(kmers, questions);
        Instructions::best().run(
            #[inline(always)]
            || {
                if let Some(filter) = filter {
                    let mut kept = 0;
                    for first in (0..questions.len()).step_by(KEYS_AT_ONCE) {
                        let mut keys = [0; KEYS_AT_ONCE];
                        keys.iter_mut().zip(&questions[first..]).for_each(|(key, question)| *key = question.key());
                        for at in filter.passing(keys.into_iter().take(questions.len() - first)) {
                            (questions[kept], positions[kept]) = (questions[first + at], positions[first + at]);
                            kept += 1;
                        }
                    }
                    questions.truncate(kept);
                }
                for (question, position) in questions.drain(..).zip(positions.drain(..)) {
                    let Some(stream) = homes.builder_of(question.key(), *bands) else { continue };
                    *sent += 1;
                    streams.send(
                        stream,
                        #[inline(always)]
                        |bits| format.put(question, position, bits),
                    )?;
                }
                Ok(())
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_entry_comes_back_whatever_its_id_and_its_distances() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (ids, streams) in
            [1, 1000, Position::MOST_UNITIGS].into_iter().flat_map(|it| [(it, 1), (it, 12), (it, 4000)])
        {
            let starts = least_keys(streams, |key| ((u128::from(key) * streams as u128) >> 64) as usize);
            let (format, own) = (EntryFormat::new(ids, streams, most_keys(&starts)), rng.usize(..streams));
            let (mut writer, mut expected) = (BitWriter::default(), Vec::new());
            for _ in 0..200 {
                let (id, kmers, byte) = (rng.u64(..ids), rng.u64(1..6000), rng.u8(..));
                for at in (0..kmers).step_by(rng.usize(10..300)) {
                    let distances = [at, kmers - 1 - at].map(|it| it.min(Position::FAR.into()) as u16);
                    let position = Position::of_parts(UnitigEnd::both(id)[1], distances, byte);
                    let question: Question =
                        bytemuck::cast(rng.u64(starts[own]..starts[own + 1]) << SPARE_BITS | rng.u64(..2));
                    format.put(question, position, &mut writer);
                    expected.push((question.key(), position.reversed_if(!question.is_lesser()).to_word()));
                }
            }
            let mut reader = BitReader::new(writer.words());
            let mut take = || format.take(&mut reader, starts[own]).unpack();
            assert!(
                expected.into_iter().all(|expected| Some(take()).map(|it| (it.key, it.position)) == Some(expected))
            );
        }
    }
}
