//! Gives the [`Tip`]s of a bucket's ends, and the form in which they travel.

use thresh_exchange::Result;
use thresh_graph::{Sequence, SequenceBuf, UnitigBucket, UnitigEnd};
use thresh_rules::pairs::tips::{Overlap, TIP_CONTEXT, Tip};
use thresh_shuffle::{Record, Word};

use super::join::{Join, Outcome};
use crate::end_lists::EndLists;
use crate::evidence::{Extension, extended};

/// The bases of a tip, still packed.
#[derive(Clone, Copy)]
pub(super) struct PackedTip<'a> {
    pub end: UnitigEnd,
    context: Sequence<'a>,
    extension: Extension<Sequence<'a>>,
}

impl PackedTip<'_> {
    /// Lends the tip of an end, given the unitigs and the extensions of its bucket.
    pub fn with<T>(
        end: UnitigEnd,
        unitigs: &UnitigBucket,
        extensions: &EndLists,
        work: impl FnOnce(PackedTip) -> Result<T>,
    ) -> Result<T> {
        let anchor = unitigs.get(end.unitig()).towards(end);
        let context = anchor.part(anchor.len().saturating_sub(TIP_CONTEXT)..anchor.len());
        work(PackedTip { end, context: context.sequence(), extension: extended(extensions.get(end)).0 })
    }

    pub fn unpacked(self) -> Tip {
        let Self { end, context, extension: Extension { bases, uncontested, stop, .. } } = self;
        Tip { end, bases: context.bases().chain(bases.bases()).collect(), of_anchor: context.len(), uncontested, stop }
    }
}

impl<'a> Record<'a> for PackedTip<'a> {
    fn write(&self, out: &mut Vec<Word>) {
        (self.end, self.context, self.extension).write(out);
    }

    fn take(words: &mut &'a [Word]) -> Self {
        let (end, context, extension) = Record::take(words);
        Self { end, context, extension }
    }
}

/// Replaces any earlier offer of a free end with that of an overlap, or with none.
pub(super) fn offer(joins: &mut EndLists, end: UnitigEnd, overlap: Option<&Overlap>) {
    let mut record = Vec::new();
    if let Some(&Overlap { neighbour, gap, ref between, .. }) = overlap {
        let (overlap, between) = ((-gap).max(0) as usize, SequenceBuf::from_bases(between));
        Join { outcome: Outcome::Unanswered, neighbour, overlap, between: between.sequence() }.write(&mut record);
    }
    joins.set(end, &record);
}

/// Takes in the offer that an end has been made by another.
pub(super) fn accept(joins: &mut EndLists, end: UnitigEnd, from: UnitigEnd) {
    if Join::of(joins, end, Outcome::Unanswered).is_some_and(|own| own.neighbour == from) {
        joins.get_mut(end)[0][0] = Outcome::Joined as u8;
    }
}
