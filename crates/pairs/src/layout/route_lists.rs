//! How the [`Route`]s of the ends are stored.
//!
//! The list of an end has an [`Entry`] for the route that it has told last, and then one for each of its neighbours, in order.

use thresh_graph::UnitigEnd;
use thresh_rules::pairs::{Route, TOLD_ANCHORS};
use thresh_shuffle::Word;

use crate::end_lists::EndLists;

/// The number of a neighbour, and the route that it has told.
pub(super) type Entry = [Word; 1 + TOLD_ANCHORS];

#[inline]
pub(super) fn entry(number: u64, Route(route): Route) -> Entry {
    std::array::from_fn(|at| if at == 0 { number } else { route[at - 1] }.to_le_bytes())
}

/// The position of a neighbour's entry in the list of an end.
#[inline]
pub(super) fn find(entries: &[Entry], neighbour: UnitigEnd) -> Option<usize> {
    let found = entries.get(1..)?.binary_search_by_key(&neighbour.number(), |entry| u64::from_le_bytes(entry[0]));
    Some(1 + found.ok()?)
}

/// The route that a neighbour has told an end.
#[inline]
pub(super) fn told(routes: &EndLists, end: UnitigEnd, neighbour: UnitigEnd) -> Route {
    let entries = routes.get(end).as_chunks().0;
    let route = |at: usize| Route(std::array::from_fn(|word| u64::from_le_bytes(entries[at][1 + word])));
    find(entries, neighbour).map_or(Route::NONE, route)
}
