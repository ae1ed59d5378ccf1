//! Finds which anchors are in one chain, by pointer jumping. The contigs of a scaffold are found in the same way.
//!
//! Each joined anchor is labelled with the least id in its chain. It keeps a pointer in each direction, at first to its
//! neighbours. In each round it sends to either side its label and its pointer to the other side, so the distance that
//! the pointers span doubles. While some anchor lacks the least id, the one at exactly that distance from it gets it, so
//! a round that changes no label is the last. That takes a logarithmic number of rounds, for circles as for chains.
//! Once few anchors have a pointer left, a [crew](Crew) joins those into [`Stretch`]es, and labels them in a single step.

use serde::{Deserialize, Serialize};
use thresh_exchange::{Crew, Result, Team};
use thresh_graph::{IdRanges, UnitigEnd, UnitigId};
use thresh_shuffle::{Record, RecordList, Segment, Word, all_to_all, hand_over, join_rows};

/// An anchor that is joined to another.
pub struct Labelled {
    /// Its own id.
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

/// The words of a [`Jump`]. Each of its three numbers has [`JUMP_BITS`] of them.
const JUMP_WORDS: u64 = 2;
const JUMP_BITS: u32 = 42;

impl Record<'_> for Jump {
    fn write(&self, out: &mut Vec<Word>) {
        let numbers = [self.to.number(), self.beyond.map_or(0, |end| end.number() + 1), self.label];
        let all = numbers.into_iter().rfold(0, |later, number| later << JUMP_BITS | u128::from(number));
        [all as u64, (all >> 64) as u64].write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let [low, high] = <[u64; 2]>::take(words).map(u128::from);
        let [to, beyond, label] =
            [0, 1, 2].map(|at| ((high << 64 | low) >> (at * JUMP_BITS)) as u64 % (1 << JUMP_BITS));
        Self { to: UnitigEnd::from_number(to), beyond: beyond.checked_sub(1).map(UnitigEnd::from_number), label }
    }
}

/// Labels the chains of anchors or of contigs, which have these `ids`. `joined` gives those of one bucket that are
/// joined, in order, each with its neighbours. Gives them back as [`Labelled`] records, in one list for each bucket.
pub fn label(
    team: &Team,
    ids: &IdRanges,
    joined: impl Fn(usize) -> Result<Vec<(UnitigId, [Option<UnitigEnd>; 2])>> + Sync,
) -> Result<Vec<RecordList>> {
    let mut buckets = team.map((0..ids.local_buckets()).collect(), |bucket| {
        store(team, joined(bucket)?.into_iter().map(|(id, pointers)| Labelled { id, label: id, pointers }))
    })?;
    let (mut words, mut words_before) = (2 * JUMP_WORDS * ids.total(), u64::MAX);

    while words > 0 {
        if let Some(crew) = team.crew(words * size_of::<Word>() as u64) {
            return label_rest(team, &crew, ids, buckets);
        }
        let layout = ids.layout(team, words);
        let (_, inbox) = all_to_all(team, layout, buckets.iter().collect(), |anchors, outbox| {
            for Labelled { label, pointers: [first, last], .. } in Labelled::read_all(&anchors.read()?) {
                for (to, beyond) in [(first, last), (last, first)] {
                    to.map_or(Ok(()), |to| outbox.send(ids.bucket_of(to.unitig()), &Jump { to, beyond, label }))?;
                }
            }
            Ok(())
        })?;
        let tasks = buckets.iter_mut().enumerate().filter(|&(bucket, _)| inbox.buckets().words_in(bucket) > 0);
        let changes = team.map(tasks.collect(), |(bucket, stored)| {
            let (mut anchors, mut has_changed) = (Vec::from_iter(Labelled::read_all(&stored.read()?)), false);
            let own_ids = ids.of_local_bucket(bucket);
            let mut places = vec![u32::MAX; own_ids.clone().count()];
            anchors.iter().zip(0..).for_each(|(anchor, place)| places[(anchor.id - own_ids.start) as usize] = place);
            for Jump { to, beyond, label } in inbox.take(bucket)?.records() {
                let anchor =
                    anchors.get_mut(places[(to.unitig() - own_ids.start) as usize] as usize).expect("joins are mutual");
                has_changed |= label < anchor.label;
                (anchor.label, anchor.pointers[to.side()]) = (anchor.label.min(label), beyond);
            }
            *stored = store(team, anchors.into_iter())?;
            Ok(has_changed)
        })?;
        // While chains come to their ends, each round moves less than the one before. Only circles need a reduction.
        words = inbox.team_words();
        if words >= std::mem::replace(&mut words_before, words)
            && !team.all_reduce(changes.contains(&true), |a, b| a || b)?
        {
            break;
        }
    }
    Ok(buckets)
}

/// Anchors whose pointers lead to each other. Each label covers all anchors up to the ones that are pointed at, so the least label of a
/// whole row is the least id of its chain.
#[derive(Serialize, Deserialize)]
struct Stretch {
    label: UnitigId,
    /// They are in no particular order.
    ids: Vec<UnitigId>,
}

impl Segment for Stretch {
    fn reverse(&mut self) {}

    fn followed_by(mut self, next: Self) -> Self {
        self.ids.extend(next.ids);
        Self { label: self.label.min(next.label), ..self }
    }
}

/// Has a crew finish the labels of the anchors that still have a pointer.
fn label_rest(team: &Team, crew: &Crew, ids: &IdRanges, buckets: Vec<RecordList>) -> Result<Vec<RecordList>> {
    let ([inbox], []) = join_rows(
        team,
        crew,
        [ids.layout(team, 0)],
        |_, work| {
            work.map(buckets.iter().collect(), |anchors, outbox| {
                Labelled::read_all(&anchors.read()?).try_for_each(|Labelled { id, label, pointers }| {
                    let links = [0, 1].map(|side| Some(pointers[side]?.min(UnitigEnd::both(id)[side]).number()));
                    if links == [None; 2] {
                        Ok(())
                    } else {
                        hand_over(outbox, id, links, Stretch { label, ids: vec![id] })
                    }
                })
            })?;
            Ok([])
        },
        |[labels], Stretch { label, ids: members }, _| {
            labels.with_outbox(|outbox| members.iter().try_for_each(|&id| outbox.send(ids.bucket_of(id), &(id, label))))
        },
    )?;
    team.map(buckets.into_iter().enumerate().collect(), |(bucket, stored)| {
        if inbox.buckets().words_in(bucket) == 0 {
            return Ok(stored);
        }
        let mut anchors = Vec::from_iter(Labelled::read_all(&stored.read()?));
        for (id, label) in inbox.take(bucket)?.records::<(UnitigId, UnitigId)>() {
            let place = anchors.binary_search_by_key(&id, |it| it.id).expect("it came from here");
            anchors[place].label = label;
        }
        store(team, anchors.into_iter())
    })
}

/// Puts the anchors of one bucket into the pool.
fn store(team: &Team, anchors: impl ExactSizeIterator<Item = Labelled>) -> Result<RecordList> {
    let mut records = Vec::with_capacity(4 * anchors.len());
    anchors.for_each(|anchor| anchor.write(&mut records));
    Ok(RecordList::new(records, team.pool())?)
}
