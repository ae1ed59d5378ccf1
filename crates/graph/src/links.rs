//! The links of a unitig graph, which say where a path can pass from one unitig to the next.

use std::borrow::Cow;
use std::ops::Range;

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_pool::{Loaded, Spill, SpillCell};
use thresh_shuffle::{Bucket, Inbox, Record, Word};

use crate::end_record::{EndRecord, for_each_junction};
use crate::graph::UnitigGraph;
use crate::ids::{IdRanges, UnitigEnd};

/// The links at the ends of this node's unitigs.
///
/// Two ends are linked if a path that leaves one unitig by the first can enter a unitig by the second, with an overlap
/// of k-1 bases. Every link is listed at both of its ends. The two ends of a cycle are linked to each other, and an end
/// at a palindromic junction is linked to itself.
pub struct Links {
    ids: IdRanges,
    buckets: Vec<SpillCell<Adjacency>>,
}

/// The links of one bucket's unitigs, in compressed sparse row form.
struct Adjacency {
    /// The offset in `targets` at which the list of each end begins, followed by the length of `targets`.
    starts: Vec<u32>,
    targets: Vec<UnitigEnd>,
}

impl UnitigGraph {
    /// Finds the links of this node's unitigs. This takes two exchanges.
    pub fn links(&self, team: &Team) -> Result<Links> {
        let found = with_width!(self.k(), W => send_links::<W>(team, self))?;
        let buckets =
            found.map(team, |bucket| Ok(SpillCell::new(Adjacency::new(self.ids(), &bucket), team.pool())?))?;
        Ok(Links { ids: self.ids().clone(), buckets })
    }
}

impl Links {
    /// Loads the links of one of this node's buckets, from disk if they have been spilled.
    pub fn bucket(&self, bucket: usize) -> Result<BucketLinks<'_>> {
        Ok(BucketLinks { ids: self.ids.of_local_bucket(bucket), adjacency: self.buckets[bucket].read()? })
    }
}

/// The links of the unitigs in one bucket, which stay in memory for as long as this is held.
pub struct BucketLinks<'a> {
    ids: Range<u64>,
    adjacency: Loaded<'a, Adjacency>,
}

impl BucketLinks<'_> {
    /// The ends that are linked to an end of one of the bucket's unitigs, in ascending order. A dead end has none.
    #[inline]
    pub fn of(&self, end: UnitigEnd) -> &[UnitigEnd] {
        assert!(self.ids.contains(&end.unitig()), "unitig {} is not in this bucket", end.unitig());
        let (Adjacency { starts, targets }, row) = (&*self.adjacency, (end.number() - 2 * self.ids.start) as usize);
        &targets[starts[row] as usize..starts[row + 1] as usize]
    }
}

fn send_links<const W: usize>(team: &Team, graph: &UnitigGraph) -> Result<Inbox> {
    let number = |end: &EndRecord<W>| 2 * graph.ids().first_in(end.reply_to) + u64::from(end.end);
    for_each_junction::<W>(team, graph, |ends, outbox| {
        for from in ends {
            from.neighbours(ends).try_for_each(|to| outbox.send(from.reply_to, &(number(from), number(to))))?;
        }
        Ok(())
    })
}

impl Adjacency {
    fn new(ids: &IdRanges, bucket: &Bucket) -> Self {
        let mut links: Vec<(u64, UnitigEnd)> = bucket.records().collect();
        assert!(u32::try_from(links.len()).is_ok(), "a bucket has far fewer than 2^32 links");
        links.sort_unstable();
        let (unitigs, mut before) = (ids.of_local_bucket(bucket.index), 0);
        let starts = (2 * unitigs.start..=2 * unitigs.end).map(|end| {
            before += links[before..].iter().take_while(|&&(from, _)| from < end).count();
            before as u32
        });
        Self { starts: starts.collect(), targets: links.iter().map(|&(_, to)| to).collect() }
    }
}

/// On disk, the number of targets comes first, then the targets, and then the offsets.
impl Spill for Adjacency {
    fn heap_bytes(&self) -> usize {
        self.starts.heap_bytes() + self.targets.capacity() * size_of::<UnitigEnd>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        let mut words = Vec::with_capacity(1 + self.targets.len());
        (self.targets.len() as u64).write(&mut words);
        self.targets.iter().for_each(|target| target.write(&mut words));
        [words.as_flattened(), &self.starts.to_bytes()].concat().into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let targets = <&[Word]>::take(&mut bytes.as_chunks().0);
        let starts = Vec::from_bytes(&bytes[(1 + targets.len()) * size_of::<Word>()..]);
        Self { starts, targets: UnitigEnd::read_all(targets).collect() }
    }
}
