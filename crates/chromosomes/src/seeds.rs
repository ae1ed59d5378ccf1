//! Brings equal seeds together, and tells which of them a genome has once.

use foldhash::HashMap;
use thresh_exchange::{Result, Team};
use thresh_rules::chromosomes::seeds::{Seeding, Site};
use thresh_shuffle::{BucketLayout, Channel, Inbox, Record};

use crate::genome::Genome;

/// These stand for the sites of a seed that has two, and of one that has more.
const DOUBLED: u64 = u64::MAX - 1;
const REPEATED: u64 = u64::MAX;
/// A table is made for at most so many seeds. A larger bucket is mostly copies of a few.
const MOST_EXPECTED: usize = 1 << 15;

/// The buckets for so many seeds, and for others that are looked up among them.
pub(crate) fn layout(team: &Team, seeds: u64) -> BucketLayout {
    let buckets = BucketLayout::for_words(team, 2 * seeds).buckets_per_node;
    BucketLayout::with_buckets(team, buckets)
}

/// Sends the key and the site of each seed in this node's pages.
pub(crate) fn send(genome: &Genome, seeding: Seeding, channel: &Channel) -> Result<()> {
    let send = |page, outbox: &mut thresh_shuffle::Outbox| {
        genome.seeds(page, seeding)?.iter().try_for_each(|seed| outbox.send_by_hash(seed[0], seed))
    };
    channel.map(genome.indices(), send).map(drop)
}

/// The seeds of one genome in one bucket.
pub(crate) struct Sites(HashMap<u64, u64>);

impl Sites {
    /// Empties a bucket of what [`send`] has sent.
    pub fn take(inbox: &Inbox, bucket: usize) -> Result<Self> {
        let mut sites = HashMap::default();
        sites.reserve(MOST_EXPECTED.min(inbox.buckets().words_in(bucket) / 2));
        inbox.buckets().drain(bucket, |words| {
            for [key, site] in <[u64; 2]>::read_all(words) {
                sites
                    .entry(key)
                    .and_modify(|known| *known = if *known < DOUBLED { DOUBLED } else { REPEATED })
                    .or_insert(site);
            }
            Ok(())
        })?;
        Ok(Self(sites))
    }

    /// The site of a seed, if it has just one.
    #[inline]
    pub fn only(&self, key: u64) -> Option<Site> {
        self.0.get(&key).filter(|&&site| site < DOUBLED).map(|&site| Site(site))
    }

    /// The sites of those that have one, and of those that have two.
    pub fn copies(&self) -> [u64; 2] {
        self.0
            .values()
            .fold([0; 2], |[once, twice], &it| [once + u64::from(it < DOUBLED), twice + 2 * u64::from(it == DOUBLED)])
    }

    /// All seeds that have one, in no particular order.
    pub fn unique(&self) -> impl Iterator<Item = (u64, Site)> {
        self.0.iter().filter(|it| *it.1 < DOUBLED).map(|(&key, &site)| (key, Site(site)))
    }
}
