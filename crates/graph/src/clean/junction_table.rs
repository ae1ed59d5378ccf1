//! Keeps track of which unitig ends meet at each junction while a graph is cleaned, and tells the unitigs what it finds.

use std::borrow::Cow;

use thresh_exchange::Result;
use thresh_pool::Spill;
use thresh_rules::pairs::PairRules;
use thresh_rules::{EndKind, Rules};

use super::alleles::report_fork;
use super::reply::{Reply, ReplyRecord};
use crate::end_record::EndRecord;
use crate::shuffle::{Outbox, Record, Word};

/// What is to be done at the junctions that have changed.
#[derive(Clone, Copy)]
pub(super) enum Purpose<'a> {
    /// Classify the ends there, and glue nothing. This is used when the graph is already compact. The only junctions
    /// with one end on either side are then those at which cycles were cut open, and gluing would only cut them there again.
    ClassifyEnds(&'a Rules),
    /// Have the unitigs glued wherever there is one end on either side, and classify the ends at the other junctions.
    Compact(&'a Rules),
    /// Reply only to the ends at which a unitig looks like an error, but at all junctions, whether they have changed or not.
    FindLikelyErrors(&'a Rules),
    /// Describe the forks of bubbles to their arms, likewise at all junctions.
    FindForks(&'a PairRules),
}

impl Purpose<'_> {
    pub fn is_for_all_junctions(self) -> bool {
        matches!(self, Self::FindLikelyErrors(_) | Self::FindForks(_))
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
    pub fn update(&mut self, changes: &[EndRecord<W>], purpose: Purpose, outbox: &mut Outbox) -> Result<()> {
        let mut updated = Vec::with_capacity(self.ends.len() + changes.iter().filter(|end| !end.is_removed).count());
        let mut old = &self.ends[..];
        for changes in changes.chunk_by(EndRecord::is_at_same_junction) {
            let junction = changes[0].junction;
            updated.extend_from_slice(take_while(&mut old, |end| end.junction < junction));
            let start = updated.len();
            let is_unchanged =
                |old: &&EndRecord<W>| changes.iter().all(|new| (new.enters, new.base) != (old.enters, old.base));
            let before = take_while(&mut old, |end| end.junction == junction);
            updated.extend(before.iter().filter(is_unchanged));
            updated.extend(changes.iter().filter(|new| !new.is_removed));
            match (&updated[start..], purpose) {
                (both @ [one, other], Purpose::Compact(_)) if one.enters != other.enters => {
                    both.iter().try_for_each(|end| send(end, Reply::Glue, outbox))?;
                    updated.truncate(start);
                }
                (ends, Purpose::Compact(rules) | Purpose::ClassifyEnds(rules)) => {
                    classify(ends, before, rules, outbox)?
                }
                _ => (),
            }
        }
        updated.extend_from_slice(old);
        updated.shrink_to_fit();
        self.ends = updated;
        let mut junctions = self.ends.chunk_by(EndRecord::is_at_same_junction);
        match purpose {
            Purpose::FindLikelyErrors(rules) => junctions.try_for_each(|ends| report_errors(ends, rules, outbox)),
            Purpose::FindForks(rules) => junctions.try_for_each(|ends| report_fork(ends, rules, outbox)),
            Purpose::ClassifyEnds(_) | Purpose::Compact(_) => Ok(()),
        }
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
        ends.extend(EndRecord::<W>::read_all(bytes.as_chunks().0));
        Self { ends }
    }
}

/// Tells the ends at one junction what kind they are, given also the ends that were there `before`. A unitig that is too
/// deep for an ordinary error is told only of the kinds that can remove it, and when they no longer hold.
fn classify<const W: usize>(
    ends: &[EndRecord<W>],
    before: &[EndRecord<W>],
    rules: &Rules,
    outbox: &mut Outbox,
) -> Result<()> {
    let kind = |end: &EndRecord<W>, all| {
        let branches = rules.continued(end.branches(all), end.neighbours(all).map(|it| it.coverage));
        rules.end_kind(end.coverage, end.is_dead_end(all), branches)
    };
    for end in ends {
        let now = kind(end, ends);
        let can_remove = now < EndKind::WeakBranch;
        let was_faint = || before.contains(end) && kind(end, before) < EndKind::WeakBranch;
        if can_remove || rules.could_be_error(end.coverage) || was_faint() {
            send(end, Reply::Kind(now), outbox)?;
        }
    }
    Ok(())
}

fn report_errors<const W: usize>(ends: &[EndRecord<W>], rules: &Rules, outbox: &mut Outbox) -> Result<()> {
    ends.iter()
        .filter(|end| rules.is_likely_error(end.coverage, end.is_dead_end(ends), end.branches(ends)))
        .try_for_each(|end| send(end, Reply::LikelyError, outbox))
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
