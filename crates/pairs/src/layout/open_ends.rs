//! Finds the anchors behind each open end, whose reads can help to extend it.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, RecordList, all_to_all};
use thresh_rules::pairs::MOST_ANCHORS_BEHIND;
use thresh_rules::pairs::consensus::Stop;

use super::bucket::LayoutBucket;
use super::join::Layout;
use crate::evidence::{AnchorBucket, Request};

impl Layout<'_> {
    /// The number of ends of anchors, on all nodes, that are joined to nothing.
    pub fn open_ends(&self, team: &Team) -> Result<u64> {
        let counts = team.map(self.buckets.iter().collect(), |layout| {
            let layout = layout.read()?;
            Ok(layout.ends().filter(|&end| layout.join(end).is_none()).count() as u64)
        })?;
        team.all_reduce(counts.into_iter().sum(), |a, b| a + b)
    }

    /// Passes a request back from each open end along its chain, one anchor in each step. Gives the [`Request`]s that
    /// each bucket has to answer, among which are those of the open ends themselves.
    pub fn requests_of_open_ends(self, team: &Team) -> Result<Vec<RecordList>> {
        let setting = self.evidence.setting;
        let list = |records| RecordList::new(records, team.pool());
        let started = team.map(setting.graph.buckets(), |bucket| {
            let (anchors, layout) = (self.evidence.buckets[bucket].read()?, self.buckets[bucket].read()?);
            let (mut kept, mut passed) = (Vec::new(), Vec::new());
            for open in layout.ends().filter(|&end| layout.join(end).is_none()) {
                let own = Request { behind: open, open, distance: 0 };
                let next = self.passed_back(&anchors, &layout, own).inspect(|next| next.write(&mut passed));
                if next.is_some() || anchors.end(open).extension.stop == Stop::OutOfReads {
                    own.write(&mut kept);
                }
            }
            Ok((list(kept)?, list(passed)?))
        })?;
        let (mut kept, mut passed): (Vec<_>, Vec<_>) = started.into_iter().unzip();

        for _ in 0..MOST_ANCHORS_BEHIND {
            let Some(buckets) = setting.buckets_for(team, passed.iter().map(RecordList::words).sum())? else { break };
            let (_, inbox) = all_to_all(team, buckets, passed, |requests, outbox| {
                Request::read_all(&requests.read()?).try_for_each(|it| setting.send(outbox, it.behind.unitig(), &it))
            })?;
            let arrived = team.map(kept.into_iter().enumerate().collect(), |(bucket, kept)| {
                let (anchors, layout) = (self.evidence.buckets[bucket].read()?, self.buckets[bucket].read()?);
                let (mut kept, mut passed) = (kept.read()?.to_vec(), Vec::new());
                for request in inbox.take(bucket)?.records::<Request>() {
                    request.write(&mut kept);
                    self.passed_back(&anchors, &layout, request).inspect(|next| next.write(&mut passed));
                }
                Ok((list(kept)?, list(passed)?))
            })?;
            (kept, passed) = arrived.into_iter().unzip();
        }
        Ok(kept)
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
