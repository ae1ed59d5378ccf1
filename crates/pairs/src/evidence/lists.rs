//! The connections that the ends of one bucket have been sent.
//!
//! Most rounds change the connections of few ends. So each end has a list of its own, which is replaced without moving the
//! others, and is marked as *stale* for the rounds in which it must be judged again.

use std::ops::Range;

use thresh_dna::prefetch;
use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, Word};
use thresh_graph::{Sequence, SequenceBuf, UnitigEnd, UnitigId};
use thresh_pool::SpillCell;
use thresh_rules::pairs::{Connection, Depth, Position, THREADING_ROUNDS};

/// A set of rounds of threading, as a bit for each. The round after the last stands for the joining.
pub(super) type Rounds = u16;
/// Among the rounds for which an end is stale, this stands for the joining, whichever round that follows.
const JOINING: Rounds = 1 << (Rounds::BITS - 1);
const _: () = assert!(1 << THREADING_ROUNDS < JOINING);

/// How many ends ahead a list is fetched from memory.
const ENDS_AHEAD: usize = 8;
/// The bits that the number of an end takes.
const END_BITS: u32 = Position::MOST_UNITIGS.ilog2() + 2;

/// A connection at one of its ends, or on its way there. Its two numbers compare like the end and then the connection.
#[derive(Clone, Copy)]
pub(super) struct Sent<'a> {
    /// The end, the neighbour, the two flags, the offset and the source.
    high: u128,
    /// The gap, the depth and the k-mers; whether the connection [is new](Self::IS_NEW); and its rounds.
    low: u64,
    /// The record of the bases between the two anchors, on the strand that runs out through the end, if there are any.
    between: &'a [Word],
}

impl<'a> Sent<'a> {
    /// Without this bit, a record only changes the rounds of a connection that was sent before, and has no bases.
    const IS_NEW: u64 = 1 << Rounds::BITS;

    pub fn new(end: UnitigEnd, connection: Connection, rounds: Rounds, between: Option<&'a [Word]>) -> Self {
        let Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers } = connection;
        // With its sign bit flipped, a distance sorts as an unsigned number.
        let short =
            |distance| u64::from(i16::try_from(distance).expect("it lies within an extension") as u16 ^ 1 << 15);
        let flags = u64::from(is_inexact) << 17 | u64::from(is_bridge) << 16;
        let ends = u128::from(end.number()) << END_BITS | u128::from(neighbour.number());
        let high = (ends << 18 | u128::from(flags | short(offset))) << END_BITS | u128::from(source.number());
        let low = short(gap) << 48 | u64::from(depth.0) << 40 | u64::from(kmers) << 24 | u64::from(rounds);
        Self { high, low: low | between.map_or(0, |_| Self::IS_NEW), between: between.unwrap_or_default() }
    }

    #[inline]
    fn end_at(&self, shift: u32) -> UnitigEnd {
        UnitigEnd::from_number((self.high >> shift) as u64 % (1 << END_BITS))
    }

    #[inline]
    fn end(&self) -> UnitigEnd {
        self.end_at(2 * END_BITS + 18)
    }

    #[inline]
    fn connection(&self) -> Connection {
        let middle = (self.high >> END_BITS) as u64;
        Connection {
            neighbour: self.end_at(END_BITS + 18),
            is_inexact: middle >> 17 & 1 == 1,
            is_bridge: middle >> 16 & 1 == 1,
            offset: i32::from(middle as u16) - (1 << 15),
            source: self.end_at(0),
            gap: self.gap(),
            depth: Depth((self.low >> 40) as u8),
            kmers: (self.low >> 24) as u16,
        }
    }

    #[inline]
    fn gap(&self) -> i32 {
        (self.low >> 48) as i32 - (1 << 15)
    }

    #[inline]
    fn key(&self) -> (u128, u64) {
        (self.high, self.low >> 24)
    }

    #[inline]
    pub fn is_new(&self) -> bool {
        self.low & Self::IS_NEW != 0
    }

    /// The words of its record.
    #[inline]
    fn words(&self) -> usize {
        3 + self.between.len()
    }

    #[inline]
    fn holds_in(&self, round: usize) -> bool {
        self.low >> round & 1 == 1
    }
}

impl<'a> Record<'a> for Sent<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        [(self.high >> 64) as u64, self.high as u64, self.low].write(out);
        if !self.between.is_empty() {
            out.extend_from_slice(self.between);
        }
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let [first, second, low] = Record::take(words);
        let (mut sent, rest) = (Self { high: u128::from(first) << 64 | u128::from(second), low, between: &[] }, *words);
        if sent.is_new() && sent.gap() > 0 {
            Sequence::take(words);
            sent.between = &rest[..rest.len() - words.len()];
        }
        sent
    }
}

/// The connections of one bucket.
pub(crate) struct Connections {
    /// The id of its first unitig.
    first_id: UnitigId,
    /// A word for each end that gives the [`range`] of its list, followed by the lists and by some that have been replaced.
    words: SpillCell<Vec<Word>>,
    /// For each end, the rounds for which it is stale.
    stale: SpillCell<Vec<Rounds>>,
    ends: usize,
}

/// Where the records of an end lie, given its word. They are in order.
#[inline]
fn range(word: Word) -> Range<usize> {
    let [start, len] = bytemuck::cast::<_, [u32; 2]>(word).map(|it| it as usize);
    start..start + len
}

#[inline]
fn word_of(range: Range<usize>) -> Word {
    assert!(u32::try_from(range.end).is_ok(), "the connections of a bucket take far less than 32 GiB");
    bytemuck::cast([range.start as u32, range.len() as u32])
}

impl Connections {
    /// None yet, for the unitigs with these ids.
    pub(super) fn new(team: &Team, ids: Range<UnitigId>) -> Result<Self> {
        let ends = 2 * (ids.end - ids.start) as usize;
        let (words, stale) = (SpillCell::new(Vec::new(), team.pool())?, SpillCell::new(vec![0; ends], team.pool())?);
        Ok(Self { first_id: ids.start, words, stale, ends })
    }

    /// Takes in the changes that have arrived.
    pub(super) fn apply(&mut self, changes: &[Sent]) -> Result<()> {
        let Self { first_id, words, stale, ends } = self;
        let place_of = |change: &Sent| change.end().place_from(*first_id);
        // Plain numbers are sorted several times as fast as the changes would be, and an end has few changes.
        assert!(u32::try_from(changes.len()).is_ok(), "a bucket has far fewer than 2^32 connections");
        let mut order = Vec::from_iter((0..).zip(changes).map(|(at, change)| (place_of(change) as u64) << 32 | at));
        order.sort_unstable();
        let by_end = || order.chunk_by(|a, b| a >> 32 == b >> 32).map(|same| ((same[0] >> 32) as usize, same));
        let added: usize = changes.iter().map(Sent::words).sum();
        Ok(stale.update(|stale| {
            words.update(|words| {
                words.resize(words.len().max(*ends), Word::default());
                make_room(words, *ends, added + by_end().map(|(place, _)| range(words[place]).len()).sum::<usize>());
                let (mut own, mut list) = (Vec::new(), Vec::new());
                for (place, same) in by_end() {
                    own.clear();
                    own.extend(same.iter().map(|&key| changes[key as u32 as usize]));
                    own.sort_unstable_by_key(|change| (change.high, change.low));
                    let earlier = range(words[place]);
                    list.clear();
                    let changed = merge(&words[earlier.clone()], &own, &mut list);
                    // An end is judged in a round only if its connections differ from those of the round before.
                    stale[place] |= changed | changed << 1 | JOINING;
                    let start = if list.len() <= earlier.len() { earlier.start } else { words.len() };
                    words.resize(words.len().max(start + list.len()), Word::default());
                    words[start..][..list.len()].copy_from_slice(&list);
                    words[place] = word_of(start..start + list.len());
                }
            })
        })??)
    }

    /// Gives the ends that must be judged again in a round, in order, and takes them to be judged.
    pub fn take_stale(&mut self, round: usize) -> Result<Vec<UnitigEnd>> {
        self.take_marked(1 << round)
    }

    /// Does the same for the ends whose connections have changed since they last made their offers.
    pub fn take_stale_for_joining(&mut self) -> Result<Vec<UnitigEnd>> {
        self.take_marked(JOINING)
    }

    fn take_marked(&mut self, mark: Rounds) -> Result<Vec<UnitigEnd>> {
        Ok(self.stale.update(|stale| {
            let places = places_where(stale, |rounds| rounds & mark != 0);
            let ends = places.map(|place| UnitigEnd::at_place(self.first_id, place)).collect();
            stale.iter_mut().for_each(|rounds| *rounds &= !mark);
            ends
        })?)
    }

    /// Visits those of some `ends` that have connections in a round, with all of those in order.
    pub fn for_each_end(
        &self,
        ends: &[UnitigEnd],
        round: usize,
        mut visit: impl FnMut(UnitigEnd, &InRound),
    ) -> Result<()> {
        if ends.is_empty() {
            return Ok(());
        }
        let (words, mut found) = (self.words.read()?, InRound::default());
        let list = |end: &UnitigEnd| words.get(end.place_from(self.first_id)).map_or(0..0, |&it| range(it));
        let lists = Vec::from_iter(ends.iter().map(list));
        for (at, (&end, list)) in ends.iter().zip(&lists).enumerate() {
            if let Some(later) = lists.get(at + ENDS_AHEAD) {
                [later.start, later.end].into_iter().for_each(|word| prefetch(words.as_ptr().wrapping_add(word)));
            }
            found.connections.clear();
            found.bases.clear();
            found.has_changed = round == 0;
            for sent in Sent::read_all(&words[list.clone()]) {
                found.has_changed |= sent.holds_in(round) != sent.holds_in(round.saturating_sub(1));
                if sent.holds_in(round) {
                    found.connections.push(sent.connection());
                    found.bases.push(sent.between);
                }
            }
            if !found.connections.is_empty() {
                visit(end, &found);
            }
        }
        Ok(())
    }
}

/// The places of the items for which something holds. That is seldom, and is tested for many items at a time.
pub(crate) fn places_where<T: Copy>(items: &[T], holds: impl Fn(T) -> bool) -> impl Iterator<Item = usize> {
    const AT_ONCE: usize = 32;
    let of_chunk = move |(first, chunk): (usize, &[T])| {
        let any = chunk.iter().fold(false, |any, &item| any | holds(item));
        let mut left = if any { chunk.iter().rfold(0, |bits, &item| bits << 1 | u32::from(holds(item))) } else { 0 };
        std::iter::from_fn(move || {
            let place = (left != 0).then(|| first + left.trailing_zeros() as usize);
            left &= left.wrapping_sub(1);
            place
        })
    };
    (0..).step_by(AT_ONCE).zip(items.chunks(AT_ONCE)).flat_map(of_chunk)
}

/// Makes room for so many `more` words after the lists of so many `ends`. If that takes new memory, the lists that have been
/// replaced are left behind.
fn make_room(words: &mut Vec<Word>, ends: usize, more: usize) {
    if words.len() + more <= words.capacity() {
        return;
    }
    let live: usize = words[..ends].iter().map(|&word| range(word).len()).sum();
    let mut compact = Vec::with_capacity(ends + live + more + live / 8);
    compact.resize(ends, Word::default());
    for place in places_where(&words[..ends], |word| !range(word).is_empty()) {
        let start = compact.len();
        compact.extend_from_slice(&words[range(words[place])]);
        compact[place] = word_of(start..compact.len());
    }
    *words = compact;
}

/// Merges the records of one end and its changes, which are in order. Gives the rounds in which anything has changed.
fn merge(records: &[Word], changes: &[Sent], merged: &mut Vec<Word>) -> Rounds {
    let (mut records, mut changed) = (Sent::read_all(records).peekable(), 0);
    for change in changes {
        while let Some(earlier) = records.next_if(|it| it.key() < change.key()) {
            earlier.write(merged);
        }
        if change.is_new() {
            change.write(merged);
            changed |= change.low;
            continue;
        }
        let known = records.next().filter(|it| it.key() == change.key());
        let known = known.expect("only a connection that was sent is changed");
        changed |= change.low ^ known.low;
        if change.low as Rounds != 0 {
            Sent { low: change.low | Sent::IS_NEW, ..known }.write(merged);
        }
    }
    records.for_each(|later| later.write(merged));
    changed as Rounds
}

/// The connections that an end has in one round.
#[derive(Default)]
pub(crate) struct InRound<'a> {
    pub connections: Vec<Connection>,
    /// Whether they differ from those of the round before.
    pub has_changed: bool,
    bases: Vec<&'a [Word]>,
}

impl InRound<'_> {
    /// The bases between the two anchors of the connection at this position, on the strand that runs out through the end.
    pub fn bases(&self, connection: usize) -> SequenceBuf {
        let bases = Sequence::read_all(self.bases[connection]).next();
        bases.map(|bases| bases.part(0..bases.len())).unwrap_or_default()
    }
}
