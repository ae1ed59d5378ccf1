//! The form in which the entries of the index travel to the owners of their keys.

use thresh_dna::Instructions;
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequence, UnitigEnd};
use thresh_rules::pairs::{FINGERPRINT_BITS, Position};

use super::fingerprints::Question;
use super::homes::Homes;
use super::kmers::ChosenKmers;
use super::table::Entry;
use crate::bits::{BitReader, BitWriter, lowest, width_of};
use crate::packed::Streams;

/// The bits that the distance from an end of an anchor takes.
const DISTANCE_BITS: u32 = Position::FAR.ilog2() + 1;
/// The number of low bits that are zero in every key.
const SPARE_BITS: u32 = 64 - FINGERPRINT_BITS;
/// A long sequence is indexed so many k-mers at a time, since that takes several bytes for each.
const PART_KMERS: usize = 1 << 14;

/// An entry is sent without the high bits of its key, which its owner can tell. What it says of the anchor as a whole is
/// often the same as in the entry before. Otherwise the id is seldom much greater, since a task sends its anchors in order.
#[derive(Clone, Copy)]
pub(super) struct EntryFormat {
    /// The keys of any one node differ in so many low bits, not counting the spare ones.
    key_bits: u32,
    /// The bits that may be taken by the difference in the id, the depth and the length of the anchor.
    anchor_bits: [u32; 4],
    /// The least key of this node, without its spare bits.
    least_key: u64,
    /// The most keys that any node owns.
    pub most_keys: u64,
}

impl EntryFormat {
    /// The format for sequences that have so many ids.
    pub fn new(team: &Team, ids: u64) -> Self {
        let shares = team.shares();
        let keys_before = |rank: usize| {
            let with_bit = |keys: u64, bit: u32| keys | 1 << bit;
            let is_before =
                |keys: u64| keys <= 1 << FINGERPRINT_BITS && shares.rank_of((keys - 1) << SPARE_BITS) < rank;
            (0..=FINGERPRINT_BITS)
                .rfold(0, |keys, bit| Some(with_bit(keys, bit)).filter(|&it| is_before(it)).unwrap_or(keys))
        };
        let starts = Vec::from_iter((0..=team.size()).map(keys_before));
        let most_keys = starts.windows(2).map(|keys| keys[1] - keys[0]).max().expect("a team has a node");
        // An id has some 20 entries, so one node is sent an entry of about every so many ids.
        let usual_step = width_of(team.size() as u64 / 20);
        let [near, far, any] =
            [usual_step + 1, usual_step + 4, u64::BITS].map(|it| it.min(width_of(ids)) + u8::BITS + DISTANCE_BITS + 1);
        Self {
            key_bits: width_of(most_keys - 1),
            most_keys,
            anchor_bits: [0, near, far, any],
            least_key: starts[team.rank()],
        }
    }

    /// The same for nodes that may be sent any key.
    pub fn with_whole_keys(self) -> Self {
        Self { key_bits: FINGERPRINT_BITS, least_key: 0, ..self }
    }

    /// Packs an entry, given its position on the anchor's own strand.
    #[inline(always)]
    fn pack(self, question: Question, position: Position, bits: &mut BitWriter) {
        let Position { end, before, after, .. } = position;
        let anchor = (end.unitig() << u8::BITS | u64::from(position.anchor_byte())) << (DISTANCE_BITS + 1)
            | u64::from(before + after);
        let key = lowest(question.key() >> SPARE_BITS, self.key_bits);
        let kmer = (key << DISTANCE_BITS | u64::from(before)) << 1 | u64::from(question.is_lesser());
        bits.put_with_similar(kmer, self.key_bits + DISTANCE_BITS + 1, anchor, self.anchor_bits);
    }

    /// Reads an entry that was sent to this node.
    #[inline(always)]
    pub fn unpack(self, bits: &mut BitReader) -> Entry {
        let (kmer, anchor) = bits.take_with_similar(self.key_bits + DISTANCE_BITS + 1, self.anchor_bits);
        let (both_distances, anchor) = (lowest(anchor, DISTANCE_BITS + 1), anchor >> (DISTANCE_BITS + 1));
        let (before, [_, end]) = (lowest(kmer >> 1, DISTANCE_BITS), UnitigEnd::both(anchor >> u8::BITS));
        let position = Position::of_parts(end, [before as u16, (both_distances - before) as u16], anchor as u8);
        let key = self.least_key + lowest((kmer >> (DISTANCE_BITS + 1)).wrapping_sub(self.least_key), self.key_bits);
        Entry { key: key << SPARE_BITS, position: Position::word_reversed_if(position.to_word(), kmer & 1 == 0) }
    }
}

/// Sends the entries of one task to their owners. It must be [finished](Self::finish).
pub(super) struct Entries<'a, 'b, const W: usize> {
    k: usize,
    format: EntryFormat,
    homes: &'a Homes,
    streams: &'a mut Streams<'b>,
    /// The k-mers that have not been sent yet, and their positions.
    kmers: ChosenKmers,
    positions: Vec<Position>,
    /// Room for their fingerprints.
    questions: Vec<Question>,
    sent: usize,
}

impl<'a, 'b, const W: usize> Entries<'a, 'b, W> {
    pub fn new(k: usize, format: EntryFormat, homes: &'a Homes, streams: &'a mut Streams<'b>) -> Self {
        Self { k, format, homes, streams, kmers: ChosenKmers::new(k), positions: vec![], questions: vec![], sent: 0 }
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
        self.kmers.take::<W>(&mut self.questions);
        self.sent += self.questions.len();
        let (format, homes, streams, sent) = (self.format, self.homes, &mut *self.streams, &mut self.sent);
        let entries = self.questions.drain(..).zip(self.positions.drain(..));
        Instructions::best().run(
            #[inline(always)]
            move || {
                for (question, position) in entries {
                    let Some(rank) = homes.builder_of(question.key()) else {
                        *sent -= 1;
                        continue;
                    };
                    streams.send(
                        rank,
                        #[inline(always)]
                        |bits| format.pack(question, position, bits),
                    )?;
                }
                Ok(())
            },
        )
    }
}
