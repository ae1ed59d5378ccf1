//! Finds the anchors behind each open end, whose reads can help to extend it.
//!
//! An end that has the same anchors behind it as in the pass before would get the same extension again, so it is left out.

use thresh_exchange::{Result, Team};
use thresh_graph::{UnitigEnd, UnitigId};
use thresh_pool::{Narrow, SpillCell};
use thresh_rules::pairs::{ConnectedEnd, MOST_ANCHORS_BEHIND, Role, is_worth_extending_again};
use thresh_shuffle::{Outbox, Record, RecordBuckets, RecordList, Word, all_to_all, together};

use super::anchors::Sides;
use super::connect::Layout;
use crate::evidence::Request;
use crate::setting::Setting;

/// The open ends before a later pass of extension.
#[derive(Clone, Copy)]
pub(crate) struct OpenEnds {
    /// The number of those without a next connection, on all nodes.
    pub count: u64,
    /// The anchors that were last [changed](super::anchors::Anchor::changed_in) before this update have kept their connections since.
    next_update: u8,
}

impl OpenEnds {
    /// Those of another team, since when any anchor may have changed, even one that has never had a connection in this layout.
    pub fn restored(count: u64) -> Self {
        Self { count, next_update: 0 }
    }
}

/// What a walk needs to know of an end: the end that follows it, above the distance to that from the anchor's other end, which is zero if
/// it leads nowhere. Below those are [`HAS_NEXT`] and [`IS_CHANGED`].
type Step = u64;
const HAS_NEXT: Step = 1;
/// The connections of its anchor have changed since the pass before.
const IS_CHANGED: Step = 2;

/// An open end and the ends behind it, on their way back along its chain.
#[derive(Clone, Copy)]
struct Walk {
    /// The first `len` are the number of an end above its distance, which has 16 bits. The walk has just reached the last.
    ends: [u64; 1 + MOST_ANCHORS_BEHIND],
    len: usize,
    /// Whether the chain has changed since the pass before, as far as the walk has come.
    is_changed: bool,
    /// Whether the walk is over, and only asks for the reads of the last end.
    is_over: bool,
    /// Whether it has begun a step late, because its end had to be told that it is passed over.
    is_late: bool,
}

/// An end, a neighbour that passes over it, and [`IS_CHANGED`] if that holds for the neighbour.
type PassedOver = (UnitigEnd, UnitigEnd, Step);

impl Walk {
    fn new(open: UnitigEnd) -> Self {
        Self { ends: [open.number() << 16; _], len: 1, is_changed: false, is_over: false, is_late: false }
    }

    fn end(&self, at: usize) -> UnitigEnd {
        UnitigEnd::from_number(self.ends[at] >> 16)
    }

    /// Whether it may use the anchor that it has just reached, given the steps of the unitigs from `first_id` on.
    fn enters(&self, steps: &[Step], first_id: UnitigId) -> bool {
        self.len == 1 || steps[self.end(self.len - 1).place_from(first_id)] & HAS_NEXT != 0
    }
}

impl Record<'_> for Walk {
    fn write(&self, out: &mut Vec<Word>) {
        let flags = u64::from(self.is_late) << 2 | u64::from(self.is_changed) << 1 | u64::from(self.is_over);
        (self.ends[0] | (self.len as u64) << 3 | flags).write(out);
        self.ends[1..self.len].iter().for_each(|end| end.write(out));
    }

    fn take(words: &mut &[Word]) -> Self {
        let head = u64::take(words);
        let (mut ends, len) = ([head >> 16 << 16; _], usize::from(head as u16 >> 3));
        ends[1..len].fill_with(|| u64::take(words));
        Self { ends, len, is_changed: head & 2 != 0, is_over: head & 1 != 0, is_late: head & 4 != 0 }
    }
}

impl Layout<'_> {
    /// Walks back from each open end along its chain, one anchor in each step. Gives the [`Request`]s that each bucket has to answer,
    /// among which are those of the open ends themselves. Gives `None` if no further pass is worthwhile after the one `before`.
    pub fn requests_of_open_ends(
        &self,
        team: &Team,
        before: Option<OpenEnds>,
    ) -> Result<Option<(OpenEnds, Vec<RecordList>)>> {
        let (setting, graph) = (self.evidence.setting, self.evidence.setting.graph);
        let ended = &RecordBuckets::new(self.anchors.len(), team.pool());
        let walker =
            |bucket| Walker { setting, first_id: graph.ids().of_local_bucket(bucket).start, ended: Vec::new() };
        let (layout, mut steps) =
            (graph.ids().layout(team, 3 * before.map_or(graph.ids().total(), |it| it.count)), vec![]);
        let ([mut inbox, passed_over], [count]) = together(team, [layout; 2], |[walks, passed_over]| {
            let started = walks.map(graph.buckets(), |bucket, outbox| {
                let (steps, open) = passed_over.with_outbox(|outbox| self.steps(bucket, before, outbox))?;
                let mut walker = walker(bucket);
                open.iter().try_for_each(|&end| walker.walk_on(&steps, Walk::new(end), outbox))?;
                ended.append(bucket, &walker.ended)?;
                Ok((SpillCell::new(Narrow(steps), team.pool())?, open.len() as u64))
            })?;
            let counts: Vec<_>;
            (steps, counts) = started.into_iter().unzip();
            Ok([counts.into_iter().sum()])
        })?;
        if before.is_some_and(|before| !is_worth_extending_again(before.count, count)) {
            return Ok(None);
        }
        // The first step has reached the first anchor behind, and the last one delivers the requests of walks that meet
        // their first change at the last. Before the first of these passes, every anchor counts as changed.
        for step in 0..MOST_ANCHORS_BEHIND - usize::from(before.is_none()) {
            let words = inbox.team_words() + if step == 0 { passed_over.team_words() } else { 0 };
            if words == 0 {
                break;
            }
            let buckets = if step == 0 { graph.buckets() } else { inbox.non_empty() };
            (_, inbox) = all_to_all(team, graph.ids().layout(team, 2 * words), buckets, |bucket, outbox| {
                let (mut walker, steps) = (walker(bucket), steps[bucket].read()?);
                passed_over.take(bucket)?.records().try_for_each(|it| walker.start_if_open(&steps, it, outbox))?;
                inbox.take(bucket)?.records().try_for_each(|walk| walker.walk_on(&steps, walk, outbox))?;
                Ok(ended.append(bucket, &walker.ended)?)
            })?;
        }
        let requests = team.map(graph.buckets(), |bucket| {
            let (anchors, first_id) = (self.anchors[bucket].read()?, graph.ids().of_local_bucket(bucket).start);
            let (walks, mut requests) = ([ended.take(bucket)?, inbox.take(bucket)?], Vec::new());
            let steps = steps[bucket].read()?;
            let is_asking = |walk: &Walk| walk.is_over || walk.enters(&steps, first_id);
            for walk in walks.iter().flat_map(|walks| walks.records::<Walk>()).filter(is_asking) {
                let (behind, distance) = (walk.end(walk.len - 1), (walk.ends[walk.len - 1] as u16).into());
                let coverage = anchors[behind.place_from(first_id) / 2].coverage();
                Request { behind, open: walk.end(0), distance, coverage }.write(&mut requests);
            }
            Ok(RecordList::new(requests, team.pool())?)
        })?;
        Ok(Some((OpenEnds { count, next_update: self.updates + 1 }, requests)))
    }

    /// Gives the [`Step`] of each end of a bucket, and those ends that have no next connection. Tells the ends that they [pass over](PassedOver).
    fn steps(
        &self,
        bucket: usize,
        before: Option<OpenEnds>,
        outbox: &mut Outbox,
    ) -> Result<(Vec<Step>, Vec<UnitigEnd>)> {
        let (own, mut sides, longest) =
            (self.connected(bucket)?, Sides::default(), self.evidence.setting.inserts.longest);
        let (mut steps, mut open) = (vec![0; 2 * own.anchors.len()], Vec::new());
        for id in own.with_role(Role::Anchor) {
            let is_changed = before.is_none_or(|before| own.anchor(id).changed_in >= before.next_update);
            for connected @ ConnectedEnd { end, anchor, connections, .. } in own.ends(id, &mut sides) {
                let (verdict, step) = (own.judge(connected, None), &mut steps[end.place_from(own.ids.start)]);
                *step = IS_CHANGED * u64::from(is_changed);
                for other in verdict.passed_over(connections) {
                    self.evidence.setting.send(outbox, other.unitig(), &(other, end, *step))?;
                }
                if let Some(by) = verdict.next().map(|at| &connections[at]) {
                    let bases = own.rules.step_back(end, anchor, by).filter(|&bases| bases < longest as u64);
                    *step |= by.neighbour.number() << 16 | bases.unwrap_or(0) << 2 | HAS_NEXT;
                } else {
                    open.push(end);
                }
            }
        }
        Ok((steps, open))
    }
}

/// Takes the walks on that have reached one bucket.
struct Walker<'a> {
    setting: Setting<'a>,
    first_id: UnitigId,
    /// The records of those that have ended here.
    ended: Vec<Word>,
}

impl Walker<'_> {
    /// Starts the walk of an end, if it is its next neighbour that passes over it.
    fn start_if_open(&mut self, steps: &[Step], (end, by, flags): PassedOver, outbox: &mut Outbox) -> Result<()> {
        let own = steps[end.place_from(self.first_id)];
        if own & HAS_NEXT == 0 || own >> 16 != by.number() {
            return Ok(());
        }
        self.walk_on(steps, Walk { is_changed: flags == IS_CHANGED, is_late: true, ..Walk::new(end) }, outbox)
    }

    /// Takes a walk one anchor further back. Once it has met a change, each of its ends is asked for its reads.
    fn walk_on(&mut self, steps: &[Step], mut walk: Walk, outbox: &mut Outbox) -> Result<()> {
        let (last, distance) = (walk.end(walk.len - 1), walk.ends[walk.len - 1] as u16);
        if walk.is_over {
            walk.write(&mut self.ended);
            return Ok(());
        }
        let [facing, onward] = [last, last.opposite()].map(|end| steps[end.place_from(self.first_id)]);
        let (is_entered, bases) = (walk.enters(steps, self.first_id), onward as u16 >> 2);
        if !walk.is_changed && facing & IS_CHANGED != 0 {
            walk.is_changed = true;
            (1..walk.len).try_for_each(|len| {
                self.setting.send(outbox, walk.end(len - 1).unitig(), &Walk { len, is_over: true, ..walk })
            })?;
        }
        if walk.is_changed && is_entered {
            walk.write(&mut self.ended);
        }
        let is_near = bases > 0 && i32::from(distance + bases) < self.setting.inserts.longest;
        if is_entered && is_near && walk.len + usize::from(walk.is_late) <= MOST_ANCHORS_BEHIND {
            (walk.ends[walk.len], walk.len) = (onward >> 16 << 16 | u64::from(distance + bases), walk.len + 1);
            return self.setting.send(outbox, walk.end(walk.len - 1).unitig(), &walk);
        }
        Ok(())
    }
}
