//! Lets each end of a contig list its candidates for a neighbour, and joins the ends that choose each other.

use std::collections::BTreeMap;

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{Record, RecordList, all_to_all};
use thresh_graph::{IdRanges, UnitigEnd};
use thresh_rules::pairs::scaffolds::{Gap, ScaffoldRules};

use super::spans::Spans;

/// An end, a candidate for its neighbour, and the length of the gap between them.
type Choice = (UnitigEnd, UnitigEnd, u64);

/// For each bucket of the contigs, the [`Choice`]s of its ends that are joined.
pub(super) struct Gaps(Vec<RecordList>);

impl Gaps {
    pub fn choose(team: &Team, rules: &ScaffoldRules, names: &IdRanges, spans: Spans) -> Result<Self> {
        // Each bucket has the choices that are joined, and those of the open ends, with the best of each end first.
        let mut buckets = team.map((0..names.local_buckets()).collect(), |bucket| {
            let mut open = Vec::new();
            for of_end in spans.take(bucket)?.chunk_by(|a, b| a[0].end == b[0].end) {
                rules
                    .judge(of_end)
                    .iter()
                    .for_each(|it| (of_end[0][0].end, it.neighbour, it.len as u64).write(&mut open));
            }
            Ok([RecordList::new(Vec::new(), team.pool())?, RecordList::new(open, team.pool())?])
        })?;
        for _ in 0..rules.rounds() {
            let layout = names.layout(team, 6 * names.total());
            let (_, offers) = all_to_all(team, layout, buckets.iter().collect(), |[_, open], outbox| {
                let mut previous = None;
                Choice::read_all(&open.read()?).try_for_each(|(end, neighbour, _)| {
                    let is_first = previous.replace(end) != Some(end);
                    outbox.send(names.bucket_of(neighbour.unitig()), &(neighbour, end, u64::from(is_first)))
                })
            })?;
            buckets = team.map(buckets.into_iter().enumerate().collect(), |(bucket, [joined, open])| {
                let offers = offers.take(bucket)?;
                let offers: BTreeMap<_, _> =
                    offers.records().map(|(end, from, is_first): Choice| ((end, from), is_first == 1)).collect();
                let offer = |&(end, neighbour, _): &Choice| offers.get(&(end, neighbour));
                let (mut joined, mut left) = (joined.read()?.to_vec(), Vec::new());
                for of_end in Vec::from_iter(Choice::read_all(&open.read()?)).chunk_by(|a, b| a.0 == b.0) {
                    match offer(&of_end[0]) {
                        Some(true) => of_end[0].write(&mut joined),
                        _ => of_end.iter().filter(|choice| offer(choice).is_some()).for_each(|it| it.write(&mut left)),
                    }
                }
                Ok([RecordList::new(joined, team.pool())?, RecordList::new(left, team.pool())?])
            })?;
        }
        Ok(Self(buckets.into_iter().map(|[joined, _]| joined).collect()))
    }

    /// The contigs of one bucket that are joined, each with the gaps beyond its first end and its last.
    pub fn of_bucket(&self, bucket: usize) -> Result<BTreeMap<u64, [Option<Gap>; 2]>> {
        let mut contigs = BTreeMap::<_, [_; 2]>::new();
        for (end, neighbour, len) in Choice::read_all(&self.0[bucket].read()?) {
            contigs.entry(end.unitig()).or_default()[end.side()] = Some(Gap { neighbour, len: len as usize });
        }
        Ok(contigs)
    }
}
