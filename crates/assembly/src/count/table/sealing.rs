//! Counts the shards in a table's inboxes on all of the node's threads, at first beside the [waves](super::waves) and then without.
//!
//! Once the scatter is over, a node that is ahead takes over shards from one that is behind. It is sent their super-k-mers, which costs
//! the slow node far less than counting them, and is their owner from then on. The first owner keeps its bins until counting is over,
//! so a fault meanwhile loses nothing.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::{Inputs, Post, Result, Task, TaskKind};
use thresh_graph::Compactor;
use thresh_table::{Bins, Counter, Plan};
use tokio::time::Instant;

use super::Table;
use crate::context::Context;
use crate::count::inbox::Inbox;
use crate::count::seal::Sealer;
use crate::count::waves::Held;
use crate::progress::Phase;

pub(super) struct Sealing<'a, const W: usize> {
    context: &'a Context<'a>,
    plan: &'a Plan,
    sealer: &'a Sealer<'a>,
    table: Mutex<&'a mut Table>,
    /// The inserts and the time of each shard so far.
    timings: Mutex<Vec<(u64, Duration)>>,
}

impl<'a, const W: usize> Sealing<'a, W> {
    pub fn new(context: &'a Context, plan: &'a Plan, sealer: &'a Sealer, table: &'a mut Table) -> Self {
        Self { context, plan, sealer, table: Mutex::new(table), timings: Mutex::default() }
    }

    /// Sends the later waves, and until they have all arrived counts the shards of each inbox that is complete.
    pub fn seal_while_sending(&self, post: &Post, held: Held) -> Result<()> {
        let (context, work) = (self.context, self.uncounted());
        context.progress.expect(work.len());
        let seal = |tools: &mut _, index: usize| {
            let (shard, inbox) = &work[index];
            let is_over = async {
                tokio::select! { biased; () = post.finished() => true, _ = inbox.filled.wait() => false }
            };
            // The last shard is left in any case, so that no node seems done before the next phase begins.
            if index + 1 < work.len() && !context.team.wait(is_over)? {
                self.seal_own(tools, *shard, inbox)?;
                context.progress.advance();
            }
            Ok(())
        };
        held.send_while(context, post, work.len(), || self.tools(), seal)
    }

    /// Counts the shards that are left after the scatter. Gives the timings of all. The whole team must call this.
    pub fn seal_the_rest(self) -> Result<Vec<(u64, Duration)>> {
        let (Context { team, progress, .. }, work) = (self.context, self.uncounted());
        self.context.enter(self.plan.k(), Phase::COUNT);
        progress.expect(work.len());
        let (shards, bytes) = work.iter().map(|(shard, it)| (*shard as usize, it.bins.bytes_of(*shard))).unzip();
        let inboxes = Arc::new(BTreeMap::from_iter(work));
        let packed = inboxes.clone();
        let inputs = Inputs::new(bytes, move |shard| packed[&(shard as u32)].bins.pack(shard as u32));
        let may_move = !self.context.tuning.is_under_churn;
        let tasks = if may_move { team.share(TaskKind::Portable, shards, Some(inputs)) } else { team.keep(shards) };
        let seal = |tools: &mut _, Task { number, input, .. }| match (number as u32, input) {
            (shard, None) => self.seal_own(tools, shard, &inboxes[&shard]).map(|()| progress.advance()),
            (shard, Some(packed)) => {
                let bins = Bins::unpack(self.plan, shard, &packed, team.pool())?;
                drop(packed);
                self.seal(tools, shard, &bins)
            }
        };
        tasks.for_each(|| self.tools(), seal)?;
        Ok(self.timings.into_inner())
    }

    /// The shards that have not been counted, inbox by inbox, and within each the heaviest first.
    fn uncounted(&self) -> Vec<(u32, Arc<Inbox>)> {
        let mut work = Vec::new();
        for (shards, inbox) in &mut self.table.lock().inboxes {
            shards.sort_by_key(|&shard| Reverse(self.plan.weight(shard)));
            work.extend(shards.iter().map(|&shard| (shard, inbox.clone())));
        }
        work
    }

    fn tools(&self) -> (Counter<W>, Compactor<W>) {
        (Counter::new(self.plan), Compactor::new(self.plan.k()))
    }

    fn seal_own(&self, tools: &mut (Counter<W>, Compactor<W>), shard: u32, inbox: &Inbox) -> Result<()> {
        assert!(inbox.is_complete(), "every batch has reached the inbox");
        // Counting takes the shard out of its bins, even if it fails.
        self.table.lock().inboxes.iter_mut().for_each(|(shards, _)| shards.retain(|&other| other != shard));
        self.seal(tools, shard, &inbox.bins)
    }

    fn seal(&self, tools: &mut (Counter<W>, Compactor<W>), shard: u32, bins: &Bins) -> Result<()> {
        let began = Instant::now();
        let sealed = self.sealer.seal(tools, bins, shard)?;
        self.timings.lock().push((sealed.tally.inserts, began.elapsed()));
        self.table.lock().sealed.insert(shard, sealed);
        Ok(())
    }
}
