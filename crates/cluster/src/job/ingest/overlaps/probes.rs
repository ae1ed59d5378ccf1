//! Takes some of the first reads of each source, which a close look then seeks in all others.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_reads::{Batch, ROW_READS, read_digests};

use super::{Ingest, Own};

/// A source has so many *probes*, if it has as many distinct reads.
pub(super) const PROBES: usize = 256;

/// The first 32 bases of each of some reads in a row.
type Row = [u64; ROW_READS];

/// What is sought of each source, by its index.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Probes(BTreeMap<usize, OfSource>);

#[derive(Default, Serialize, Deserialize)]
struct OfSource {
    /// The digests of the probes, ascending. They are the least of its first batches. Each comes with its batch's ordinal, up to 255.
    /// Thousands of sources have megabytes of them, so they are big-endian bytes without padding.
    probes: Vec<([u8; 8], u8)>,
    /// Rows of the first batch that has enough reads, after its ordinal.
    first_rows: Option<(u64, Vec<Row>)>,
}

impl Probes {
    /// The whole team must call this.
    pub fn of_team(ingest: &Ingest, own: &[Own], needs_rows: bool) -> Result<Self> {
        let (team, mut before) = (&ingest.member.team, BTreeMap::<usize, (u64, bool)>::new());
        let is_early = |&&(source, replica): &&Own| {
            let ((reads, has_row), more) = (before.entry(source).or_default(), replica.summary.reads);
            let is_first_row = more >= ROW_READS as u64 && !std::mem::replace(has_row, true);
            std::mem::replace(reads, *reads + more) < PROBES as u64 || is_first_row
        };
        let early = Vec::from_iter(own.iter().filter(is_early));
        let found = team.for_each(early.len(), Self::default, |found, index| {
            let &(source, replica) = early[index];
            let (batch, ordinal) = (ingest.read_back(replica)?, replica.version.id.ordinal);
            let has_rows = needs_rows && batch.read_count() >= ROW_READS as u64;
            let probes = read_digests(&batch).map(|digest| (digest.to_be_bytes(), ordinal.min(255) as u8)).collect();
            found.add(source, OfSource { probes, first_rows: has_rows.then(|| (ordinal, first_rows(&batch))) });
            Ok(())
        })?;
        team.all_reduce(found.into_iter().fold(Self::default(), Self::merge), Self::merge)
    }

    /// Those of all probes.
    pub fn digests(&self) -> impl Iterator<Item = u64> {
        self.0.values().flat_map(|it| &it.probes).map(|it| u64::from_be_bytes(it.0))
    }

    pub fn contains(&self, source: usize, digest: u64) -> bool {
        self.0.get(&source).is_some_and(|own| own.probes.binary_search_by_key(&digest.to_be_bytes(), |it| it.0).is_ok())
    }

    pub fn first_rows(&self) -> FirstRows {
        let mut all = FirstRows::default();
        for (&source, own) in &self.0 {
            for &row in own.first_rows.iter().flat_map(|it| &it.1) {
                all.0.entry(row[0]).or_default().push((row, source));
            }
        }
        all
    }

    fn add(&mut self, source: usize, more: OfSource) {
        let OfSource { probes, first_rows } = self.0.entry(source).or_default();
        let mut both = [std::mem::take(probes), more.probes].concat();
        both.sort_unstable();
        both.dedup_by_key(|it| it.0);
        if both.len() > PROBES {
            both.select_nth_unstable_by_key(PROBES, |&(digest, ordinal)| (ordinal, digest));
            both.truncate(PROBES);
            both.sort_unstable();
        }
        probes.extend(both);
        *first_rows = first_rows.take().into_iter().chain(more.first_rows).min();
    }

    fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(source, more)| self.add(source, more));
        self
    }
}

/// The rows with which the sources begin, each with its source, by their first bases.
#[derive(Default)]
pub(super) struct FirstRows(foldhash::HashMap<u64, Vec<(Row, usize)>>);

impl FirstRows {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The sources of which a batch has such a row.
    pub fn begun_in(&self, batch: &Batch) -> BTreeSet<usize> {
        let mut sources = BTreeSet::new();
        for row in orders(batch).iter().flat_map(|order| order.windows(ROW_READS)) {
            sources.extend(self.0.get(&row[0]).into_iter().flatten().filter(|it| it.0 == row).map(|it| it.1));
        }
        sources
    }
}

/// The first bases of all reads of a batch, and of every second one, since another source may have the mates apart.
fn orders(batch: &Batch) -> [Vec<u64>; 3] {
    let all = Vec::from_iter(batch.packed_reads().map(|read| read.first_word()));
    let [firsts, seconds] = [0, 1].map(|mate| all.iter().copied().skip(mate).step_by(2).collect());
    [all, firsts, seconds]
}

/// There are two of each order, since a batch of another source may end within one.
fn first_rows(batch: &Batch) -> Vec<Row> {
    let is_telling = |row: &Row| BTreeSet::from(*row).len() == ROW_READS;
    orders(batch).iter().flat_map(|order| order.as_chunks().0.iter().copied().filter(is_telling).take(2)).collect()
}
