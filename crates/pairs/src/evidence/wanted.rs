//! Tells every node which ends need their reads, when a team goes on from the work of an earlier one.

use thresh_exchange::{Result, Team};
use thresh_graph::shuffle::{BucketLayout, Record, Word, all_to_all};
use thresh_graph::{UnitigEnd, UnitigGraph};
use thresh_pool::{Priority, Reservation};

const ENDS_PER_WORD: u64 = u64::BITS as u64;

/// A set of the ends of the whole graph, which holds at least those that some node has asked for.
pub(crate) struct WantedEnds(Option<(Vec<u64>, Reservation)>);

impl WantedEnds {
    pub const ALL: Self = Self(None);

    /// The ends that `of_bucket` gives for the buckets of all nodes. Each must lie in its bucket.
    ///
    /// The set takes a bit for each end of the graph. A node that has no room for that takes all ends to be wanted.
    pub fn of(
        team: &Team,
        graph: &UnitigGraph,
        of_bucket: impl Fn(usize) -> Result<Vec<UnitigEnd>> + Sync,
    ) -> Result<Self> {
        let words = UnitigEnd::numbers(0..graph.ids().total()).end.div_ceil(ENDS_PER_WORD);
        let layout = BucketLayout::with_buckets(team, 1).with_volume(team, words * team.size() as u64);
        let (_, inbox) = all_to_all(team, layout, graph.buckets(), |bucket, outbox| {
            let ends = of_bucket(bucket)?;
            if ends.is_empty() {
                return Ok(());
            }
            let numbers = UnitigEnd::numbers(graph.ids().of_local_bucket(bucket));
            let first = numbers.start / ENDS_PER_WORD;
            let mut bits = vec![0; (numbers.end.div_ceil(ENDS_PER_WORD) - first) as usize];
            ends.into_iter().for_each(|end| bits[word_of(end) - first as usize] |= bit_of(end));
            let bits: Vec<Word> = bits.into_iter().map(u64::to_le_bytes).collect();
            (0..team.size()).try_for_each(|rank| outbox.send(layout.bucket_id(rank, 0), &(first, &bits[..])))
        })?;
        let bytes = words as usize * size_of::<u64>();
        let Some(reservation) = team.pool().try_reserve(bytes, Priority::Working) else { return Ok(Self::ALL) };
        let mut all = vec![0; words as usize];
        inbox.buckets().scan(0, |records| {
            for (first, bits) in <(u64, &[Word])>::read_all(records) {
                all[first as usize..].iter_mut().zip(bits).for_each(|(word, &more)| *word |= u64::from_le_bytes(more));
            }
        })?;
        Ok(Self(Some((all, reservation))))
    }

    #[inline]
    pub fn contains(&self, end: UnitigEnd) -> bool {
        self.0.as_ref().is_none_or(|(words, _)| words[word_of(end)] & bit_of(end) != 0)
    }
}

#[inline]
fn word_of(end: UnitigEnd) -> usize {
    (end.number() / ENDS_PER_WORD) as usize
}

#[inline]
fn bit_of(end: UnitigEnd) -> u64 {
    1 << (end.number() % ENDS_PER_WORD)
}
