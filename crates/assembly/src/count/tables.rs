//! The k-mer tables that a node keeps in memory when its team changes, so that a fault costs only the lost shards.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::sync::Arc;

use thresh_dna::Spectrum;
use thresh_exchange::Result;
use thresh_rules::RoundSpec;
use thresh_table::{Plan, Shard};

use super::early::{HeadStart, Work};
use super::input::Input;
use super::list::KmerList;
use super::table::Table;
use crate::checkpoint::digest;
use crate::context::Context;
use crate::piles::KeptMarks;
use crate::regroup::Regrouped;

/// The k-mers that are looked up in one partition must fit in memory too, however few the reads are. So the table is
/// divided as if the reads covered them at least this often.
const OCCURRENCES_PER_LOOKUP: u64 = 10;

/// One node's part of the k-mer tables. The node passes the same value to each attempt at the assembly.
#[derive(Default)]
pub struct Tables {
    /// The short words that are counted before the first round, to find the thin stretches.
    pub(crate) marks: RefCell<KeptMarks>,
    /// The reads that are counted, if they have been regrouped.
    pub(crate) regrouped: Regrouped,
    /// The table of the first round, in a job that serves lookups. It is kept until the job ends.
    served: RefCell<Table>,
    /// That round. If the pairs prove unusable, the assembly begins again with another.
    served_round: Cell<Option<RoundSpec>>,
    /// The table of the round that is under way. The next round replaces it.
    current: RefCell<Table>,
    /// The digest of the reads that its head start is of.
    early_reads: Cell<u64>,
}

/// The shards from which one node answers lookups.
pub struct ServedShards {
    /// Says which shard holds a k-mer.
    pub plan: Arc<Plan>,
    /// A digest of the plan, the reads and k.
    pub digest: u64,
    /// The node number of each shard's owner.
    pub owners: Vec<u32>,
    /// This node's own shards.
    pub shards: BTreeMap<u32, Arc<Shard>>,
}

/// The counts of the reads, as one node of the present team has them.
pub struct CountedReads {
    /// Says which shard holds a k-mer.
    pub plan: Arc<Plan>,
    /// That of all shards.
    pub spectrum: Spectrum,
    /// The rank of each shard's owner.
    pub owners: Vec<usize>,
    /// This node's own shards.
    pub shards: BTreeMap<u32, Arc<Shard>>,
}

impl Tables {
    /// Drops this node's served shards, because some can no longer be read. They are then counted again.
    pub fn discard_served(&self) {
        self.served.take();
    }

    /// Gives the next stages what this team has sent early of the reads with some digest. What an earlier team has scattered
    /// of the same reads serves too.
    pub fn set_head_start(&self, reads: u64, new: Option<HeadStart>) {
        let (scattered, regrouped) = match new {
            Some(HeadStart { work: Work::Scatter(scatter), sent }) => (Some((scatter, sent)), None),
            Some(HeadStart { work: Work::Hop(hop), sent }) => (None, Some((hop, sent))),
            None => (None, None),
        };
        self.regrouped.set_head_start(regrouped);
        let (head_start, are_same) =
            (&mut self.current.borrow_mut().head_start, self.early_reads.replace(reads) == reads);
        *head_start = scattered.or(head_start.take().filter(|_| are_same));
    }

    /// The round whose table is served, if there is one.
    pub(crate) fn served_round(&self) -> Option<RoundSpec> {
        self.served_round.get()
    }

    /// The table in which an input is counted.
    pub(crate) fn for_input(&self, input: &Input) -> RefMut<'_, Table> {
        if input.is_served { self.served.borrow_mut() } else { self.current.borrow_mut() }
    }

    /// Frees the table of the last round, once a checkpoint has made it unnecessary.
    pub(crate) fn free(&self) -> Result<()> {
        self.current.take();
        Ok(())
    }

    /// Counts whatever the team lacks of the served table. The whole team must call this.
    pub(crate) fn serve(&self, context: &Context, spec: RoundSpec) -> Result<ServedShards> {
        self.served_round.set(Some(spec));
        let mut table = self.served.borrow_mut();
        let counted = table.count(&Input { is_served: true, ..Input::new(context, &self.regrouped) }, spec, None)?;
        let plan = table.plan.clone().expect("counting is over");
        Ok(ServedShards {
            digest: digest(&(table.subject, &plan)),
            plan,
            owners: counted.owners.iter().map(|&rank| context.node.ids[rank] as u32).collect(),
            shards: table.residents(),
        })
    }

    /// See [`crate::count_for_saving`].
    pub(crate) fn count_for_saving(&self, context: &Context, k: usize) -> Result<(Spectrum, Vec<Arc<KmerList>>)> {
        let (tally, lists) = self.current.borrow_mut().count_into_lists(&Input::new(context, &self.regrouped), k)?;
        self.regrouped.clear();
        Ok((tally.spectrum, lists))
    }

    /// Counts whatever the team lacks of a table in which about `kmers` k-mers will be looked up.
    pub(crate) fn count_for_comparison(&self, context: &Context, k: usize, kmers: u64) -> Result<CountedReads> {
        let mut table = self.current.borrow_mut();
        let input =
            Input { least_kmers: kmers.saturating_mul(OCCURRENCES_PER_LOOKUP), ..Input::new(context, &self.regrouped) };
        let (tally, owners) = table.count_without_graph(&input, k)?;
        self.regrouped.clear();
        let plan = table.plan.clone().expect("counting is over");
        Ok(CountedReads { plan, spectrum: tally.spectrum, owners, shards: table.residents() })
    }
}
