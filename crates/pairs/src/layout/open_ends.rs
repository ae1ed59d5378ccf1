//! Finds the anchors behind each open end, whose reads can help to extend it.
//!
//! An end that has the same anchors behind it as in the pass before would get the same extension again, so it is left out.

use thresh_exchange::{Result, Team};
use thresh_graph::UnitigEnd;
use thresh_graph::shuffle::{Outbox, Record, RecordBuckets, RecordList, Word, all_to_all};
use thresh_rules::pairs::MOST_ANCHORS_BEHIND;
use thresh_rules::pairs::consensus::Stop;

use super::bucket::LayoutBucket;
use super::join::Layout;
use crate::evidence::{AnchorBucket, Request};

/// The requests of one open end, on their way back along its chain. The last is for the anchor that they have reached.
struct Walk {
    requests: Vec<Request>,
    /// Whether the chain has changed since the layout before, as far as the walk has come.
    is_changed: bool,
    /// Whether the walk is over, and this is only one of its requests.
    is_over: bool,
}

impl Record<'_> for Walk {
    fn write(&self, out: &mut Vec<Word>) {
        let head = (self.requests.len() as u64) << 2 | u64::from(self.is_changed) << 1 | u64::from(self.is_over);
        (self.requests[0].open.number() << 16 | head).write(out);
        self.requests.iter().for_each(|it| (it.behind.number() << 16 | u64::from(it.distance as u16)).write(out));
    }

    fn take(words: &mut &[Word]) -> Self {
        let (head, end) = (u64::take(words), |word: u64| UnitigEnd::from_number(word >> 16));
        let request = |word| Request { behind: end(word), open: end(head), distance: (word as i16).into() };
        let requests = (0..head as u16 >> 2).map(|_| request(u64::take(words))).collect();
        Self { requests, is_changed: head & 2 != 0, is_over: head & 1 != 0 }
    }
}

impl Layout<'_> {
    /// The number of ends of anchors, on all nodes, that are joined to nothing.
    pub fn open_ends(&self, team: &Team) -> Result<u64> {
        let counts = team.map(self.buckets.iter().collect(), |layout| Ok(layout.read()?.open_ends().count() as u64))?;
        team.all_reduce(counts.into_iter().sum(), |a, b| a + b)
    }

    /// Walks back from each of the team's `open_ends` along its chain, one anchor in each step. Gives the [`Request`]s
    /// that each bucket has to answer, among which are those of the open ends themselves.
    pub fn requests_of_open_ends(&self, team: &Team, open_ends: u64) -> Result<Vec<RecordList>> {
        let graph = self.evidence.setting.graph;
        let kept = RecordBuckets::new(self.buckets.len(), team.pool());
        let (_, mut inbox) =
            all_to_all(team, graph.ids().layout(team, 3 * open_ends), graph.buckets(), |bucket, outbox| {
                let (anchors, layout) = (self.evidence.buckets[bucket].read()?, self.buckets[bucket].read()?);
                let mut own = Vec::new();
                for open in layout.open_ends() {
                    let requests = vec![Request { behind: open, open, distance: 0 }];
                    let walk = Walk { requests, is_changed: layout.is_changed(open), is_over: false };
                    self.walk_on(&anchors, &layout, walk, &mut own, outbox)?;
                }
                Ok(kept.append(bucket, &own)?)
            })?;
        // The first step has reached the first anchor behind, and the last one delivers the requests of the longest walks.
        for _ in 0..MOST_ANCHORS_BEHIND {
            if inbox.team_words() == 0 {
                break;
            }
            let layout = graph.ids().layout(team, inbox.team_words());
            (_, inbox) = all_to_all(team, layout, inbox.non_empty(), |bucket, outbox| {
                let (anchors, layout) = (self.evidence.buckets[bucket].read()?, self.buckets[bucket].read()?);
                let mut own = Vec::new();
                inbox
                    .take(bucket)?
                    .records()
                    .try_for_each(|walk| self.walk_on(&anchors, &layout, walk, &mut own, outbox))?;
                Ok(kept.append(bucket, &own)?)
            })?;
        }
        team.map(graph.buckets(), |bucket| {
            let mut requests = Vec::new();
            kept.take(bucket)?.copy_to(&mut requests);
            inbox.take(bucket)?.records().for_each(|walk: Walk| walk.requests[0].write(&mut requests));
            Ok(RecordList::new(requests, team.pool())?)
        })
    }

    /// Takes a walk one anchor further back. If it ends here, its requests go to their anchors, or into `own`.
    fn walk_on(
        &self,
        anchors: &AnchorBucket,
        layout: &LayoutBucket,
        mut walk: Walk,
        own: &mut Vec<Word>,
        outbox: &mut Outbox,
    ) -> Result<()> {
        let (setting, last) = (self.evidence.setting, walk.requests[walk.requests.len() - 1]);
        if !walk.is_over {
            walk.is_changed |= layout.is_changed(last.behind.opposite());
            let next = self.passed_back(anchors, layout, last).filter(|_| walk.requests.len() <= MOST_ANCHORS_BEHIND);
            if let Some(next) = next {
                walk.requests.push(next);
                return setting.send(outbox, next.behind.unitig(), &walk);
            }
            if !walk.is_changed || walk.requests.len() == 1 && anchors.end(last.open).extension.stop != Stop::OutOfReads
            {
                return Ok(());
            }
        }
        last.write(own);
        walk.requests[..walk.requests.len() - 1].iter().try_for_each(|&request| {
            setting.send(outbox, request.behind.unitig(), &Walk { requests: vec![request], is_over: true, ..walk })
        })
    }

    /// The request to the anchor behind the one that has this request, if it is near enough to help.
    fn passed_back(&self, anchors: &AnchorBucket, layout: &LayoutBucket, request: Request) -> Option<Request> {
        let (setting, Request { behind, open, distance }) = (self.evidence.setting, request);
        let join = layout.join(behind.opposite())?;
        let len = anchors.coverage(behind.unitig()).kmers as i64 + setting.rules.k as i64 - 1;
        let distance = i64::from(distance) + len + i64::from(join.gap);
        (distance < setting.library.longest.into()).then_some(Request {
            behind: join.neighbour,
            open,
            distance: distance as i32,
        })
    }
}
