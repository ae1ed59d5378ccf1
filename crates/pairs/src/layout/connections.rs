//! The record of a connection, and how an end's list of them is changed.

use thresh_graph::{Sequence, UnitigEnd, UnitigId};
use thresh_rules::pairs::{Connection, Depth, Position};
use thresh_shuffle::{Bucket, Record, Word, counts_to_starts};

use crate::bits::lowest;
use crate::end_lists::EndLists;

/// A number of an end lies so many bits up in its word.
const END_SHIFT: u32 = 30;
const _: () = assert!(2 * Position::MOST_UNITIGS < 1 << (u64::BITS - END_SHIFT));

/// A connection at one of its ends, or a change of one on its way there.
#[derive(Clone, Copy, Default)]
pub(super) struct Link<'a> {
    /// These compare like the connection. The lowest bit is set unless the connection is being withdrawn.
    key: [u64; 2],
    /// The packed bases between the two anchors, on the strand that runs out through the end.
    between: &'a [Word],
}

impl<'a> Link<'a> {
    /// Appends the record of a connection, given the 32 bases between its anchors from any position on. Without those it is withdrawn.
    #[inline]
    pub fn append(connection: Connection, window: Option<impl Fn(usize) -> u64>, out: &mut Vec<Word>) {
        let Connection { neighbour, kmers, is_inexact, offset, source, gap, depth } = connection;
        // With its sign bit flipped, a distance sorts as an unsigned number.
        let short =
            |distance| u64::from(i16::try_from(distance).expect("it lies within an extension") as u16 ^ 1 << 15);
        let first = neighbour.number() << END_SHIFT | u64::from(kmers) << 17 | u64::from(is_inexact) << 16;
        let second = source.number() << END_SHIFT | short(gap) << 9 | u64::from(depth.0) << 1;
        [first | short(offset), second | u64::from(window.is_some())].write(out);
        if let Some(window) = window {
            let word = |at: i32| lowest(window(at as usize), 2 * (gap - at) as u32).to_le_bytes();
            out.extend((0..gap).step_by(32).map(word));
        }
    }

    #[inline]
    pub fn connection(self) -> Connection {
        let [first, second] = self.key;
        Connection {
            neighbour: UnitigEnd::from_number(first >> END_SHIFT),
            kmers: ((first % (1 << END_SHIFT)) >> 17) as u16,
            is_inexact: first >> 16 & 1 == 1,
            offset: i32::from(first as u16) - (1 << 15),
            source: UnitigEnd::from_number(second >> END_SHIFT),
            gap: i32::from((second >> 9) as u16) - (1 << 15),
            depth: Depth((second >> 1) as u8),
        }
    }

    #[inline]
    fn is_withdrawn(self) -> bool {
        self.key[1] & 1 == 0
    }

    /// The bases between the two anchors.
    #[inline]
    pub fn between(mut self) -> Sequence<'a> {
        let len = self.connection().gap.max(0) as usize;
        Sequence::take_bases(&mut self.between, len)
    }
}

impl<'a> Record<'a> for Link<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.key.write(out);
        self.between.iter().for_each(|&word| out.push(word));
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let link = Self { key: Record::take(words), between: &[] };
        let bases = if link.is_withdrawn() { 0 } else { link.connection().gap.max(0) as usize };
        Self { between: words.split_off(..bases.div_ceil(32)).expect("a record is never cut short"), ..link }
    }
}

/// The connections in the list of an end, which are in order.
#[inline]
pub(super) fn links(list: &[Word]) -> impl Iterator<Item = Link<'_>> {
    Link::read_all(list)
}

/// Takes the changes that have arrived for the unitigs from `first_id` on into their lists, of which there are so many `ends`. Each is an end
/// and a [`Link`]. Visits the ends that they concern, and gives their number.
pub(super) fn apply(
    lists: &mut EndLists,
    (first_id, ends): (UnitigId, usize),
    arrived: &Bucket,
    mut on_changed: impl FnMut(UnitigEnd),
) -> usize {
    let (mut unsorted, mut places) = (Vec::with_capacity(arrived.words() / 3), vec![0; ends]);
    arrived.records::<(UnitigEnd, Link)>().for_each(|(end, link)| unsorted.push((end.place_from(first_id), link)));
    unsorted.iter().for_each(|&(place, _)| places[place] += 1);
    let (mut changes, mut list) = (vec![Default::default(); counts_to_starts(&mut places)], Vec::new());
    for change in unsorted {
        changes[places[change.0]] = change;
        places[change.0] += 1;
    }
    lists.reserve(arrived.words());
    for own in changes.chunk_by_mut(|a: &(usize, Link), b| a.0 == b.0) {
        own.sort_unstable_by_key(|(_, link)| link.key);
        let end = UnitigEnd::at_place(first_id, own[0].0);
        merge(lists.get(end), own.iter().map(|&(_, link)| link), &mut list);
        lists.set(end, &list);
        on_changed(end);
    }
    changes.len()
}

/// Merges the list of one end and its changes, which are in order.
#[inline]
fn merge<'a>(list: &[Word], changes: impl Iterator<Item = Link<'a>>, merged: &mut Vec<Word>) {
    let mut known = links(list).peekable();
    merged.clear();
    for change in changes {
        while let Some(earlier) = known.next_if(|it| it.key < change.key) {
            earlier.write(merged);
        }
        if change.is_withdrawn() {
            let is_known = known.next().is_some_and(|it| it.connection() == change.connection());
            assert!(is_known, "only a connection that was sent is withdrawn");
        } else {
            change.write(merged);
        }
    }
    known.for_each(|later| later.write(merged));
}
