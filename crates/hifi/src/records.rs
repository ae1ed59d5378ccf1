//! How the values of the rules are written as records.

use thresh_rules::hifi::alleles::{Allele, Marker, Share, Site};
use thresh_rules::hifi::graph::Node;
use thresh_rules::hifi::overlaps::{Arc, Container};
use thresh_rules::hifi::seeds::{Counted, Place, Seed};
use thresh_rules::hifi::tiles::{Ballot, Seat, Voter};
use thresh_rules::hifi::{Read, ReadId, Token, Vertex};
use thresh_shuffle::{Record, Word};

/// Two numbers in one word, whose order is that of the first and then the second.
#[inline]
pub(crate) fn join(high: u32, low: u32) -> u64 {
    u64::from(high) << 32 | u64::from(low)
}

#[inline]
pub(crate) fn halves(word: u64) -> (u32, u32) {
    ((word >> 32) as u32, word as u32)
}

/// A value that takes a fixed number of words.
pub(crate) trait Flat: Copy {
    type Words: for<'a> Record<'a>;

    fn to_words(self) -> Self::Words;
    fn from_words(words: Self::Words) -> Self;
}

/// The record of such a value.
#[derive(Clone, Copy)]
pub(crate) struct Of<T>(pub T);

impl<T: Flat> Record<'_> for Of<T> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.0.to_words().write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        Self(T::from_words(Record::take(words)))
    }
}

/// Appends some values after their number.
pub(crate) fn write_all<T: Flat>(values: &[T], out: &mut Vec<Word>) {
    (values.len() as u64).write(out);
    values.iter().for_each(|&value| Of(value).write(out));
}

/// Reads what [`write_all`] has written.
pub(crate) fn take_all<T: Flat>(words: &mut &[Word]) -> Vec<T> {
    (0..u64::take(words)).map(|_| Of::take(words).0).collect()
}

/// A key, and the values that belong to it.
pub(crate) struct Keyed<K, T>(pub K, pub Vec<T>);

impl<'a, K: Record<'a>, T: Flat> Record<'a> for Keyed<K, T> {
    fn write(&self, out: &mut Vec<Word>) {
        self.0.write(out);
        write_all(&self.1, out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        Self(K::take(words), take_all(words))
    }
}

impl Flat for (u32, u32) {
    type Words = u64;

    fn to_words(self) -> u64 {
        join(self.0, self.1)
    }

    fn from_words(word: u64) -> Self {
        halves(word)
    }
}

impl Flat for Place {
    type Words = u64;

    fn to_words(self) -> u64 {
        join(self.read, self.at)
    }

    fn from_words(word: u64) -> Self {
        let (read, at) = halves(word);
        Self { read, at }
    }
}

impl Flat for Counted {
    type Words = [u64; 2];

    fn to_words(self) -> [u64; 2] {
        [self.seed.key, join(self.seed.at, self.count)]
    }

    fn from_words([key, rest]: [u64; 2]) -> Self {
        let (at, count) = halves(rest);
        Self { seed: Seed { key, at }, count }
    }
}

impl Flat for (Vertex, Arc) {
    type Words = [u64; 2];

    fn to_words(self) -> [u64; 2] {
        let (from, Arc { to, overlap, after, before }) = self;
        [join(from.0, to.0), join(overlap, u32::from(after) << 16 | u32::from(before))]
    }

    fn from_words(words: [u64; 2]) -> Self {
        let [(from, to), (overlap, joint)] = words.map(halves);
        (Vertex(from), Arc { to: Vertex(to), overlap, after: (joint >> 16) as u16, before: joint as u16 })
    }
}

impl Flat for Node {
    type Words = [u64; 2];

    fn to_words(self) -> [u64; 2] {
        [join(self.id, self.span), join(self.weight, u32::from(self.support) << 16 | u32::from(self.copy_tenths))]
    }

    fn from_words(words: [u64; 2]) -> Self {
        let [(id, span), (weight, rest)] = words.map(halves);
        Self { id, span, weight, support: (rest >> 16) as u16, copy_tenths: rest as u16 }
    }
}

impl Flat for Container {
    type Words = u64;

    fn to_words(self) -> u64 {
        join(self.vertex.0, self.offset)
    }

    fn from_words(word: u64) -> Self {
        let (vertex, offset) = halves(word);
        Self { vertex: Vertex(vertex), offset }
    }
}

impl Flat for Voter {
    type Words = [u64; 2];

    fn to_words(self) -> [u64; 2] {
        [self.container.to_words(), join(self.span, self.skipped)]
    }

    fn from_words([container, rest]: [u64; 2]) -> Self {
        let (span, skipped) = halves(rest);
        Self { container: Container::from_words(container), span, skipped }
    }
}

impl Flat for Ballot {
    type Words = u64;

    fn to_words(self) -> u64 {
        join(self.is_reversed.into(), self.position as u32)
    }

    fn from_words(word: u64) -> Self {
        let (is_reversed, position) = halves(word);
        Self { is_reversed: is_reversed == 1, position: position as i32 }
    }
}

/// With the number of its tile.
impl Flat for (u32, Seat) {
    type Words = [u64; 3];

    fn to_words(self) -> [u64; 3] {
        let (tile, Seat { vertex, span, position, needed }) = self;
        [join(tile, vertex.0), join(span, position as u32), join(needed[0] as u32, needed[1] as u32)]
    }

    fn from_words(words: [u64; 3]) -> Self {
        let [(tile, vertex), (span, position), (from, to)] = words.map(halves);
        (tile, Seat { vertex: Vertex(vertex), span, position: position as i32, needed: [from as i32, to as i32] })
    }
}

impl Flat for Share {
    type Words = [u64; 3];

    fn to_words(self) -> [u64; 3] {
        let Self { draft, member, vertex, position, unused, is_short } = self;
        [
            join(draft, member),
            join(vertex.0, position as u32),
            join(u32::from(unused[0]) << 16 | u32::from(unused[1]), is_short.into()),
        ]
    }

    fn from_words(words: [u64; 3]) -> Self {
        let [(draft, member), (vertex, position), (unused, is_short)] = words.map(halves);
        Self {
            is_short: is_short == 1,
            draft,
            member,
            vertex: Vertex(vertex),
            position: position as i32,
            unused: [(unused >> 16) as u16, unused as u16],
        }
    }
}

impl Flat for Marker {
    type Words = [u64; 3];

    fn to_words(self) -> [u64; 3] {
        let Site { draft, position, member, tokens, spans } = self.site;
        let tokens = u32::from(self.is_reversed) << 31 | u32::from(tokens[0]) << 16 | u32::from(tokens[1]);
        [join(draft, position as u32), join(member, tokens), join(spans[0], spans[1])]
    }

    fn from_words(words: [u64; 3]) -> Self {
        let [(draft, position), (member, rest), spans] = words.map(halves);
        let tokens = [(rest << 1 >> 17) as u16, rest as u16];
        let site = Site { draft, position: position as i32, member, tokens, spans: spans.into() };
        Self { site, is_reversed: rest >> 31 == 1 }
    }
}

impl Flat for Allele {
    type Words = (Of<Marker>, Of<Marker>, u64);

    fn to_words(self) -> Self::Words {
        (Of(Marker { site: self.own, is_reversed: self.is_tied }), Of(self.other), self.shared_percent.into())
    }

    fn from_words((Of(own), Of(other), shared_percent): Self::Words) -> Self {
        Self { own: own.site, other, shared_percent: shared_percent as u8, is_tied: own.is_reversed }
    }
}

/// Where the bases of a read are saved: the number of its batch, and its position in that.
pub(crate) type Source = u64;

/// What is kept with a read, though no result depends on it.
#[derive(Clone, Copy)]
pub(crate) struct Tag {
    pub source: Source,
    /// The least id among the reads that have been found near it, if any have.
    pub label: Option<ReadId>,
}

/// The record of a [`Read`], with its [`Tag`] and any *notes*, which are further words.
#[derive(Clone, Copy)]
pub(crate) struct Stored<'a>(&'a [Word]);

impl<'a> Stored<'a> {
    const HEAD_WORDS: usize = 4;

    pub fn write_new(read: &Read, Tag { source, label }: Tag, notes: &[Word], out: &mut Vec<Word>) {
        let last = join(label.unwrap_or(ReadId::MAX), notes.len() as u32);
        [join(read.id, read.tokens.len() as u32), join(read.weight, read.skipped), source, last].write(out);
        out.extend(read.tokens.chunks(2).map(|two| join(two.get(1).map_or(0, |it| it.0), two[0].0).to_le_bytes()));
        out.extend_from_slice(notes);
    }

    /// The length of its record without the notes, and with them.
    fn words(self) -> [usize; 2] {
        let bare = Self::HEAD_WORDS + (halves(self.head(0)).1 as usize).div_ceil(2);
        [bare, bare + halves(self.head(3)).1 as usize]
    }

    fn head(self, at: usize) -> u64 {
        u64::from_le_bytes(self.0[at])
    }

    pub fn id(self) -> ReadId {
        halves(self.head(0)).0
    }

    pub fn tag(self) -> Tag {
        Tag { source: self.head(2), label: Some(halves(self.head(3)).0).filter(|&it| it != ReadId::MAX) }
    }

    pub fn tokens(self) -> impl DoubleEndedIterator<Item = Token> + ExactSizeIterator + use<'a> {
        let all = self.0[Self::HEAD_WORDS..].as_flattened().as_chunks().0;
        all[..halves(self.head(0)).1 as usize].iter().map(|&bytes| Token(u32::from_le_bytes(bytes)))
    }

    pub fn notes(self) -> &'a [Word] {
        &self.0[self.words()[0]..]
    }

    pub fn read(self) -> Read {
        let (weight, skipped) = halves(self.head(1));
        Read { id: self.id(), weight, skipped, tokens: self.tokens().collect() }
    }
}

impl<'a> Record<'a> for Stored<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        out.extend_from_slice(self.0);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        Self(words.split_off(..Self(words).words()[1]).expect("a record is never cut short"))
    }
}
