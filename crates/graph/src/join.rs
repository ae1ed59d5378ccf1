//! Joins the fragments of all shards into maximal unitigs, and looks for bridges over gaps in the same exchanges.

use std::cmp::Reverse;
use std::io;

use thresh_exchange::{Result, Team};
use thresh_rules::Rules;
use thresh_shuffle::{BucketLayout, Record, RecordBuckets, Source, total};

use crate::checksum::KmerChecksum;
use crate::fragments::Fragments;
use crate::glue::{Companion, Glued, Gluing, OverlapLength};
use crate::graph::UnitigGraph;
use crate::piece::{self, Counts};
use crate::rescue::{KmerTable, Walks};
use crate::sequence::Sequence;

/// Fragments that have been sent to meet their neighbours, and that [`join`] can now glue.
pub struct Linked<'a, const W: usize> {
    k: usize,
    gluing: Gluing,
    walks: Option<Walks<'a, W>>,
    /// The unitigs that were already whole after compaction.
    whole: Vec<Source<'a>>,
    /// The words that those of all nodes take.
    whole_words: u64,
}

/// Sends each fragment with an open end to the bucket where it is glued first. This takes one exchange.
///
/// If the graph is to be [cleaned](crate::clean()), `rescue` must give the rules, and the table in which this node has
/// counted these shards. The walks from their dead ends then begin. Unless the team's [`words`](Fragments::words) are given, they take a reduction.
pub fn link<'a, const W: usize>(
    team: &Team,
    k: usize,
    shards: &[&'a Fragments],
    words: Option<[u64; 2]>,
    rescue: Option<(&'a Rules, &'a dyn KmerTable<W>)>,
) -> Result<Linked<'a, W>> {
    begin(team, k, shards, words, rescue, true)
}

/// Only walks from the dead ends, and gives the bridges. Their saved portions can be [added](Unitigs::add_portions) to unitigs that
/// were linked without `rescue`. That takes more steps than doing both at once, but another team can do the second half.
pub fn find_bridges<'a, const W: usize>(
    team: &Team,
    shards: &[&'a Fragments],
    rules: &'a Rules,
    table: &'a dyn KmerTable<W>,
) -> Result<(Unitigs<'a>, u32)> {
    join(team, begin(team, rules.k, shards, None, Some((rules, table)), false)?)
}

fn begin<'a, const W: usize>(
    team: &Team,
    k: usize,
    shards: &[&'a Fragments],
    words: Option<[u64; 2]>,
    rescue: Option<(&'a Rules, &'a dyn KmerTable<W>)>,
    glues: bool,
) -> Result<Linked<'a, W>> {
    let mut groups: Vec<_> = shards.iter().flat_map(|shard| shard.groups()).collect();
    // The walks in the partition of a deep repeat can take one thread as long as this whole step, so those begin first.
    groups.sort_by_cached_key(|[open, whole]| Reverse(open.words() + whole.words()));
    let (open, whole): (Vec<_>, Vec<_>) = groups.iter().map(|&[open, whole]| (open, whole)).unzip();
    let [open_words, whole_words] =
        words.map_or_else(|| Fragments::words(team, shards.iter().copied()).get(team), Ok)?;
    let layout = BucketLayout::for_words(team, open_words).with_volume(team, open_words + whole_words);
    // Where coverage is good, there are far fewer walks than fragments.
    let walk_buckets = layout.buckets_per_node.min(layout.buckets_per_node / 4 + 8);
    let walks = rescue.map(|(rules, table)| Walks::new(team, rules, table, groups, walk_buckets));
    let gluing = Gluing::begin(team, OverlapLength::kmers(k), layout, companion(&walks), open, |source, start| {
        if glues { source.for_each_slice(|records| start.add::<W>(Vec::new(), records)) } else { Ok(()) }
    })?;
    Ok(Linked { k, gluing, walks, whole: if glues { whole } else { Vec::new() }, whole_words })
}

fn companion<'a, const W: usize>(walks: &'a Option<Walks<W>>) -> Option<&'a dyn Companion> {
    walks.as_ref().map(|walks| walks as _)
}

/// One node's share of the maximal unitigs, in no order.
pub struct Unitigs<'a> {
    pub(crate) k: usize,
    whole: Vec<Source<'a>>,
    /// The unitigs that have been glued, and the paths of rescued k-mers that are yet to be glued to them.
    made: RecordBuckets,
    /// About the words that the unitigs of all nodes take, without those paths.
    pub(crate) team_words: u64,
    pub(crate) rescued: KmerChecksum,
}

/// Glues the fragments into maximal unitigs. Returns them, and the number of rounds that the gluing and the walks took.
pub fn join<'a, const W: usize>(team: &Team, linked: Linked<'a, W>) -> Result<(Unitigs<'a>, u32)> {
    let Linked { k, gluing, walks, whole, whole_words } = linked;
    let Glued { unitigs: made, team_words, rounds } = gluing.finish::<W>(team, companion(&walks))?;
    let rescued = walks.map(|walks| walks.add_bridges(team, &made)).transpose()?.unwrap_or_default();
    Ok((Unitigs { k, whole, made, team_words: team_words + whole_words, rescued }, rounds))
}

impl Unitigs<'_> {
    /// Takes unitigs that were made elsewhere, each on its canonical strand and with its total count.
    pub fn of<'a>(team: &Team, k: usize, unitigs: impl Iterator<Item = (Sequence<'a>, u64)>) -> Result<Self> {
        let (made, mut records) = (RecordBuckets::new(1, team.pool()), Vec::new());
        for (bases, total) in unitigs {
            piece::write(&mut records, [false; 2], Counts { total, ..Counts::default() }, bases.len(), bases.words());
        }
        made.append(0, &records)?;
        let team_words = total(team, records.len())?;
        Ok(Self { k, whole: Vec::new(), made, team_words, rescued: KmerChecksum::default() })
    }

    /// The number of portions in which this node saves its share.
    pub fn portions(&self) -> usize {
        self.made.count()
    }

    /// Encodes one of them. Each begins with a checksum, and those add up to that of the rescued k-mers.
    pub fn portion(&self, index: usize) -> Result<Vec<u8>> {
        let (rescued, mut words) = (if index == 0 { self.rescued } else { KmerChecksum::default() }, Vec::new());
        [rescued.kmers, rescued.checksum].write(&mut words);
        self.made.scan(index, |records| words.extend_from_slice(records))?;
        for list in self.whole.iter().skip(index).step_by(self.portions()) {
            list.copy_to(&mut words)?;
        }
        Ok(words.into_flattened())
    }

    /// Takes up all saved portions. Each node reads any share of those, which it numbers from 0 to `count`.
    pub fn restore(
        team: &Team,
        k: usize,
        count: usize,
        read: impl Fn(usize) -> io::Result<Vec<u8>> + Sync,
    ) -> Result<Self> {
        let (made, rescued) = (RecordBuckets::new(count, team.pool()), KmerChecksum::default());
        let mut unitigs = Self { k, whole: Vec::new(), made, team_words: 0, rescued };
        unitigs.add_portions(team, count, read)?;
        Ok(Self { team_words: total(team, unitigs.made.words())?, ..unitigs })
    }

    /// Adds this node's share of some saved portions.
    pub fn add_portions(
        &mut self,
        team: &Team,
        count: usize,
        read: impl Fn(usize) -> io::Result<Vec<u8>> + Sync,
    ) -> Result<()> {
        let rescued = team.map((0..count).collect(), |index| {
            let bytes = read(index)?;
            let mut words = bytes.as_chunks().0;
            let [kmers, checksum] = Record::take(&mut words);
            Ok(self.made.append(index % self.made.count(), words).map(|()| KmerChecksum { kmers, checksum })?)
        })?;
        self.rescued = rescued.into_iter().chain([self.rescued]).sum();
        Ok(())
    }

    /// Sorts and numbers the unitigs as they are.
    pub fn into_graph<const W: usize>(self, team: &Team) -> Result<UnitigGraph> {
        assert_eq!(self.rescued.kmers, 0, "only cleaning glues the bridges in");
        UnitigGraph::new::<W>(team, self.k, BucketLayout::for_words(team, self.team_words), self.sources())
    }

    pub(crate) fn sources(&self) -> Vec<Source<'_>> {
        self.whole.iter().copied().chain(self.made.sources()).collect()
    }
}
