//! Finds which anchors are in one chain, by pointer jumping. The contigs of a scaffold are found in the same way.
//!
//! Each joined anchor is labelled with the least id in its chain. It keeps a pointer in each direction, at first to its
//! neighbours. In each round it sends to either side its label and its pointer to the other side, so the distance that
//! the pointers span doubles. While some anchor lacks the least id, the one at exactly that distance from it gets it, so
//! a round that changes no label is the last. That takes a logarithmic number of rounds, for circles as for chains.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, RecordList, Word, all_to_all};
use thresh_graph::{IdRanges, UnitigEnd, UnitigId};

/// An anchor that is joined to another.
pub(crate) struct Labelled {
    pub id: UnitigId,
    /// The least id in its chain.
    pub label: UnitigId,
    /// In the direction of each of its ends, the end of a distant anchor that faces this one, if the chain is so long.
    pointers: [Option<UnitigEnd>; 2],
}

impl Record<'_> for Labelled {
    fn write(&self, out: &mut Vec<Word>) {
        (self.id, self.label, self.pointers[0], self.pointers[1]).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (id, label, first, last) = Record::take(words);
        Self { id, label, pointers: [first, last] }
    }
}

/// What an anchor tells the end that one of its pointers leads to.
struct Jump {
    to: UnitigEnd,
    /// Its other pointer.
    beyond: Option<UnitigEnd>,
    label: UnitigId,
}

impl Record<'_> for Jump {
    fn write(&self, out: &mut Vec<Word>) {
        (self.to, self.beyond, self.label).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (to, beyond, label) = Record::take(words);
        Self { to, beyond, label }
    }
}

/// Labels the chains of anchors or of contigs, which have these `ids`. `joined` gives those of one bucket that are
/// joined, in order, each with its neighbours. Gives them back as [`Labelled`] records, in one list for each bucket.
pub(crate) fn label(
    team: &Team,
    ids: &IdRanges,
    joined: impl Fn(usize) -> Result<Vec<(UnitigId, [Option<UnitigEnd>; 2])>> + Sync,
) -> Result<Vec<RecordList>> {
    let started = team.map((0..ids.local_buckets()).collect(), |bucket| {
        store(
            team,
            &Vec::from_iter(joined(bucket)?.into_iter().map(|(id, pointers)| Labelled { id, label: id, pointers })),
        )
    })?;
    let (mut buckets, pointers): (Vec<_>, Vec<_>) = started.into_iter().unzip();
    let mut live = team.all_reduce(pointers.iter().sum::<usize>(), |a, b| a + b)?;

    while live > 0 {
        let layout = ids.layout(team, 3 * live as u64);
        let (_, inbox) = all_to_all(team, layout, buckets.iter().collect(), |anchors, outbox| {
            for Labelled { label, pointers: [first, last], .. } in Labelled::read_all(&anchors.read()?) {
                for (to, beyond) in [(first, last), (last, first)] {
                    to.map_or(Ok(()), |to| outbox.send(ids.bucket_of(to.unitig()), &Jump { to, beyond, label }))?;
                }
            }
            Ok(())
        })?;
        let outcomes = team.map(buckets.iter_mut().enumerate().collect(), |(bucket, stored)| {
            let (mut anchors, mut has_changed) = (Vec::from_iter(Labelled::read_all(&stored.read()?)), false);
            for Jump { to, beyond, label } in inbox.take(bucket)?.records() {
                let index = anchors.binary_search_by_key(&to.unitig(), |it| it.id).expect("joins are mutual");
                let anchor = &mut anchors[index];
                has_changed |= label < anchor.label;
                (anchor.label, anchor.pointers[to.side()]) = (anchor.label.min(label), beyond);
            }
            let pointers;
            (*stored, pointers) = store(team, &anchors)?;
            Ok((has_changed, pointers))
        })?;
        let merge = |a: (bool, usize), b: (bool, usize)| (a.0 || b.0, a.1 + b.1);
        let (has_changed, left) = team.all_reduce(outcomes.into_iter().fold((false, 0), merge), merge)?;
        live = if has_changed { left } else { 0 };
    }
    Ok(buckets)
}

/// Puts the anchors of one bucket into the pool, and counts their pointers.
fn store(team: &Team, anchors: &[Labelled]) -> Result<(RecordList, usize)> {
    let mut records = Vec::with_capacity(4 * anchors.len());
    anchors.iter().for_each(|anchor| anchor.write(&mut records));
    Ok((RecordList::new(records, team.pool())?, anchors.iter().flat_map(|anchor| anchor.pointers).flatten().count()))
}
