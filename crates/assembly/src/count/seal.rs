//! Counts one shard, and compacts its solid k-mers into pieces of unitigs while they are still in the cache.
//!
//! That needs the solid threshold, which is nearly always known before counting. The exception is `--unitigs` without
//! `--min-count`, whose threshold follows from the spectrum of all shards. A shard is then *settled* only after the
//! whole team has counted, and its solid k-mers have to be kept until then. At low coverage they would take more memory
//! than everything else. But the threshold is then the least possible, as the first few shards show, so the other shards
//! are compacted on that guess. If the guess is wrong, they are counted again from their super-k-mers.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_dna::{Solids, Spectrum};
use thresh_graph::{Compactor, Fragments};
use thresh_pool::Pool;
use thresh_rules::{LEAST_MIN_COUNT, Options, Rules};
use thresh_table::{Bins, Counter, Keep, Shard, Tally};

use super::list::KmerList;

/// A counted shard.
pub(super) struct Sealed {
    pub tally: Tally,
    /// Made as soon as the threshold is known or guessed.
    pub fragments: Option<Fragments>,
    /// Whether the fragments and the tally of solid k-mers are final. If not, they are for the least threshold.
    pub is_settled: bool,
    /// Kept only if there will be lookups, by clients or by later steps.
    pub resident: Option<Arc<Shard>>,
    /// Kept only if the k-mers will be saved as a table.
    pub listed: Option<Arc<KmerList>>,
}

/// How one member seals its shards in one round.
pub(super) struct Sealer<'a> {
    options: &'a Options,
    k: usize,
    pool: &'a Arc<Pool>,
    /// What is needed of a shard after it has been compacted.
    keep: Keep,
    builds_graph: bool,
    lists_kmers: bool,
    /// Of the shards sealed so far, if there are any.
    seen: Mutex<Option<Spectrum>>,
}

impl<'a> Sealer<'a> {
    pub fn new(options: &'a Options, k: usize, pool: &'a Arc<Pool>, is_served: bool) -> Self {
        let keep = match (is_served, options.unitigs) {
            (true, _) => Keep::RecordsAndSolids,
            (false, false) => Keep::ForWalks,
            (false, true) => Keep::Nothing,
        };
        Self { options, k, pool, keep, builds_graph: true, lists_kmers: false, seen: Mutex::default() }
    }

    /// One that keeps every count, and compacts nothing.
    pub fn without_graph(options: &'a Options, k: usize, pool: &'a Arc<Pool>) -> Self {
        Self { builds_graph: false, ..Self::new(options, k, pool, true) }
    }

    /// One that keeps only a list of the solid k-mers.
    pub fn for_lists(options: &'a Options, k: usize, pool: &'a Arc<Pool>) -> Self {
        Self { lists_kmers: true, keep: Keep::Nothing, ..Self::without_graph(options, k, pool) }
    }

    /// The threshold of the fragments, if it is known beforehand.
    pub fn min_count(&self) -> Option<u64> {
        self.options.min_count.filter(|_| self.builds_graph)
    }

    /// Whether a settled shard has only what the graph is built from. One that answers lookups is too large to be saved.
    pub fn keeps_little(&self) -> bool {
        self.builds_graph && self.keep <= Keep::ForWalks
    }

    pub fn seal<const W: usize>(
        &self,
        (counter, compactor): &mut (Counter<W>, Compactor<W>),
        bins: &Bins,
        shard: u32,
    ) -> io::Result<Sealed> {
        if self.lists_kmers {
            return self.list(counter, bins, shard);
        }
        let is_settled = self.options.min_count.is_some() || !self.builds_graph;
        let (keep, compacts) = match self.expects_least_threshold() {
            _ if is_settled => (self.keep, self.builds_graph),
            Some(true) => (self.keep.max(Keep::Records), true),
            Some(false) | None => (Keep::RecordsAndSolids, false),
        };
        let mut fragments = compacts.then(|| Fragments::new(self.pool));
        let compact = |solids: Solids<W>| fragments.iter_mut().try_for_each(|out| compactor.compact_any(solids, out));
        let min_count = self.options.min_count.unwrap_or(LEAST_MIN_COUNT);
        let counted = counter.count_in_stretches(bins, shard, min_count, keep, compact)?;
        let fragments = fragments.map(Fragments::finish).transpose()?;
        if !is_settled {
            self.seen.lock().get_or_insert_default().merge(&counted.tally.spectrum);
        }
        Ok(Sealed { tally: counted.tally, fragments, is_settled, resident: counted.kept.map(Arc::new), listed: None })
    }

    fn list<const W: usize>(&self, counter: &mut Counter<W>, bins: &Bins, shard: u32) -> io::Result<Sealed> {
        let (mut list, min_count) = (KmerList::new(self.k, shard), self.options.min_count.unwrap_or(LEAST_MIN_COUNT));
        let tally = counter.count(bins, shard, min_count, self.keep, |solids| list.extend(solids, self.pool))?.tally;
        list.close_chunk(self.pool)?;
        Ok(Sealed { tally, fragments: None, is_settled: true, resident: None, listed: Some(Arc::new(list)) })
    }

    /// Compacts a shard unless that was done on the right guess, and drops what was kept only for that.
    pub fn settle<const W: usize>(
        &self,
        compactor: &mut Compactor<W>,
        sealed: &mut Sealed,
        rules: &Rules,
    ) -> io::Result<()> {
        let shard = sealed.resident.as_mut().expect("it was kept for this");
        if sealed.fragments.is_none() || rules.min_count != LEAST_MIN_COUNT {
            let mut fragments = Fragments::new(self.pool);
            let solid = shard.solids::<W>(rules.min_count, |solids| compactor.compact(solids, &mut fragments))?;
            (sealed.tally.solid, sealed.tally.solid_checksum) = solid;
            sealed.fragments = Some(fragments.finish()?);
        }
        sealed.is_settled = true;
        match self.keep {
            Keep::Nothing => sealed.resident = None,
            Keep::ForWalks | Keep::Records => {
                Arc::get_mut(shard).expect("only served shards are shared").forget_solids()
            }
            Keep::RecordsAndSolids => {}
        }
        Ok(())
    }

    /// Nothing is expected until a shard has been seen.
    fn expects_least_threshold(&self) -> Option<bool> {
        self.seen.lock().as_ref().map(|seen| Rules::new(self.options, self.k, seen).min_count == LEAST_MIN_COUNT)
    }
}
