//! Lets each end of a contig choose its neighbour, and keeps the choices that are mutual.

use std::collections::BTreeMap;

use thresh_exchange::{Result, Team};
use thresh_graph::{IdRanges, UnitigEnd};
use thresh_rules::pairs::scaffolds::{Gap, ScaffoldRules};
use thresh_shuffle::{Record, RecordList, all_to_all};

use super::spans::Spans;

/// An end, the neighbour that it has chosen, and the estimate of the gap between them.
type Choice = (UnitigEnd, UnitigEnd, u64);

/// For each bucket of the contigs, the [`Choice`]s of its ends that are joined.
pub(super) struct Gaps(Vec<RecordList>);

impl Gaps {
    pub fn choose(team: &Team, rules: &ScaffoldRules, names: &IdRanges, spans: &Spans) -> Result<Self> {
        let buckets = (0..names.local_buckets()).collect();
        let (choices, offers) = all_to_all(team, names.layout(team, 2 * names.total()), buckets, |bucket, outbox| {
            let mut choices = Vec::new();
            for of_end in spans.sorted(bucket)?.chunk_by(|a, b| a[0].end == b[0].end) {
                if let Some(Gap { neighbour, estimate }) = rules.judge(of_end) {
                    (of_end[0][0].end, neighbour, estimate as u64).write(&mut choices);
                    outbox.send(names.bucket_of(neighbour.unitig()), &(neighbour, of_end[0][0].end))?;
                }
            }
            Ok(RecordList::new(choices, team.pool())?)
        })?;
        let mutual = team.map(choices.into_iter().enumerate().collect(), |(bucket, choices)| {
            let (mut offers, mut kept) =
                (Vec::<(UnitigEnd, UnitigEnd)>::from_iter(offers.take(bucket)?.records()), Vec::new());
            offers.sort_unstable();
            let is_mutual = |&(end, neighbour, _): &Choice| offers.binary_search(&(end, neighbour)).is_ok();
            Choice::read_all(&choices.read()?).filter(is_mutual).for_each(|choice| choice.write(&mut kept));
            Ok(RecordList::new(kept, team.pool())?)
        })?;
        Ok(Self(mutual))
    }

    /// The contigs of one bucket that are joined, each with the gaps beyond its first end and its last.
    pub fn of_bucket(&self, bucket: usize) -> Result<BTreeMap<u64, [Option<Gap>; 2]>> {
        let mut contigs = BTreeMap::<_, [_; 2]>::new();
        for (end, neighbour, estimate) in Choice::read_all(&self.0[bucket].read()?) {
            contigs.entry(end.unitig()).or_default()[end.side()] = Some(Gap { neighbour, estimate: estimate as i32 });
        }
        Ok(contigs)
    }
}
