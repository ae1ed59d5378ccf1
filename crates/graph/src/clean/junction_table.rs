//! Keeps track of which unitig ends meet at each junction while a graph is cleaned, and tells the unitigs what it finds.

use std::borrow::Cow;

use thresh_dna::Kmer;
use thresh_exchange::Result;
use thresh_pool::Spill;
use thresh_rules::{EndKind, Rules};

use crate::end_record::EndRecord;
use crate::shuffle::{Outbox, Record, Word};

/// What is to be done at the junctions that have changed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// Classify the ends there, and glue nothing. This is used when the graph is already compact. The only junctions
    /// with one end on either side are then those at which cycles were cut open, and they must stay as they are.
    ClassifyEnds,
    /// Have the unitigs glued wherever there is one end on either side, and classify the ends at the other junctions.
    Compact,
}

/// What a junction table tells the unitig store about one end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    /// The end stays where it is, and is of this kind.
    Kind(EndKind),
    /// The unitig is to be glued to its neighbour at this end.
    Glue,
}

/// A reply, together with the number of the end that it is for.
pub(super) struct ReplyRecord {
    pub end: u64,
    pub reply: Reply,
}

/// A reply is sent as its position in this list.
const REPLIES: [Reply; 4] =
    [Reply::Kind(EndKind::DeadEnd), Reply::Kind(EndKind::WeakBranch), Reply::Kind(EndKind::Supported), Reply::Glue];

impl Reply {
    /// Encodes the reply in two bits.
    #[inline]
    pub fn code(self) -> u64 {
        REPLIES.iter().position(|&reply| reply == self).expect("every reply is listed") as u64
    }

    /// Decodes the lowest two bits of a word.
    #[inline]
    pub fn from_code(word: u64) -> Self {
        REPLIES[word as usize & 3]
    }
}

impl Record<'_> for ReplyRecord {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.end << 2 | self.reply.code()).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words);
        Self { end: word >> 2, reply: Reply::from_code(word) }
    }
}

/// The unitig ends at the junctions that one bucket owns.
#[derive(Default)]
pub(super) struct JunctionTable<const W: usize> {
    /// The ends, sorted by junction.
    ends: Vec<EndRecord<W>>,
}

impl<const W: usize> JunctionTable<W> {
    /// Applies changes that are sorted by junction, and sends replies for each junction that they affect.
    ///
    /// An end is identified by its k-mer. When unitigs have been glued, the two ends of the new unitig therefore
    /// replace the outer ends of the old ones, whose removal need not be announced.
    pub fn update(
        &mut self,
        changes: &[EndRecord<W>],
        purpose: Purpose,
        rules: &Rules,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let mut updated = Vec::with_capacity(self.ends.len() + changes.iter().filter(|end| !end.is_removed).count());
        let mut old = &self.ends[..];
        for changes in changes.chunk_by(EndRecord::is_at_same_junction) {
            let junction = changes[0].side.junction;
            updated.extend_from_slice(take_while(&mut old, |end| end.side.junction < junction));
            let start = updated.len();
            let is_unchanged = |old: &&EndRecord<W>| {
                changes.iter().all(|new| (new.side.enters, new.base) != (old.side.enters, old.base))
            };
            updated.extend(take_while(&mut old, |end| end.side.junction == junction).iter().filter(is_unchanged));
            updated.extend(changes.iter().filter(|new| !new.is_removed));
            match &updated[start..] {
                both @ [one, other] if purpose == Purpose::Compact && one.side.enters != other.side.enters => {
                    both.iter().try_for_each(|end| send(end, Reply::Glue, outbox))?;
                    updated.truncate(start);
                }
                ends => classify(ends, rules, outbox)?,
            }
        }
        updated.extend_from_slice(old);
        updated.shrink_to_fit();
        self.ends = updated;
        Ok(())
    }

    /// Sends the number of each end at which its unitig looks like an error to the store that holds the unitig.
    pub fn send_likely_errors(&self, rules: &Rules, outbox: &mut Outbox) -> Result<()> {
        self.ends.chunk_by(EndRecord::is_at_same_junction).try_for_each(|ends| {
            ends.iter()
                .filter(|end| rules.is_likely_error(end.coverage, end.is_dead_end(ends), end.branches(ends)))
                .try_for_each(|end| outbox.send(end.reply_to, &end.end))
        })
    }

    /// Returns the junctions that have unitigs on one side only. Each is on the strand that points away from them.
    pub fn dead_ends(&self, k: usize) -> Vec<Kmer<W>> {
        let dead_ends = self.ends.chunk_by(EndRecord::is_at_same_junction).filter(|ends| ends[0].is_dead_end(ends));
        dead_ends
            .map(|ends| ends[0].side)
            .map(|side| if side.enters { side.junction } else { side.junction.reverse_complement(k - 1) })
            .collect()
    }
}

impl<const W: usize> Spill for JunctionTable<W> {
    fn heap_bytes(&self) -> usize {
        self.ends.capacity() * size_of::<EndRecord<W>>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        let mut words = Vec::with_capacity(self.ends.len() * EndRecord::<W>::WORDS);
        self.ends.iter().for_each(|end| end.write(&mut words));
        words.into_flattened().into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let mut ends = Vec::with_capacity(bytes.len() / size_of::<Word>() / EndRecord::<W>::WORDS);
        ends.extend(EndRecord::read_all(bytes.as_chunks().0));
        Self { ends }
    }
}

/// Tells the ends at one junction what kind they are. A unitig that could not be an error is never removed, so it is
/// not told.
fn classify<const W: usize>(ends: &[EndRecord<W>], rules: &Rules, outbox: &mut Outbox) -> Result<()> {
    for end in ends.iter().filter(|end| rules.could_be_error(end.coverage)) {
        send(end, Reply::Kind(EndKind::of(end.coverage, end.is_dead_end(ends), end.branches(ends))), outbox)?;
    }
    Ok(())
}

fn send<const W: usize>(to: &EndRecord<W>, reply: Reply, outbox: &mut Outbox) -> Result<()> {
    outbox.send(to.reply_to, &ReplyRecord { end: to.end, reply })
}

/// Splits off the leading items that are wanted.
fn take_while<'a, T>(items: &mut &'a [T], wanted: impl Fn(&T) -> bool) -> &'a [T] {
    let (taken, rest) = items.split_at(items.iter().take_while(|item| wanted(item)).count());
    *items = rest;
    taken
}
