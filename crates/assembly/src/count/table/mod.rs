//! One node's part of the k-mer table, and the order of the steps by which the team fills it.

mod sealing;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use thresh_dna::with_width;
use thresh_exchange::{Post, Result};
use thresh_graph::{Compactor, Fragments};
use thresh_rules::{Options, RoundSpec, Rules};
use thresh_table::{Plan, Shard, Tally};

use self::sealing::Sealing;
use super::early::Scatter;
use super::inbox::Inbox;
use super::input::Input;
use super::list::KmerList;
use super::notes::Notes;
use super::placement::{self, InboxInventory, Inventory, ShardSource};
use super::scatter::{self, Deliveries};
use super::seal::{Sealed, Sealer};
use super::waves::{self, WAVE_OF_SHARD};
use super::{pace, sample, saved};
use crate::checkpoint::digest;
use crate::context::Context;
use crate::progress::Phase;
use crate::saved_tasks::SavedTasks;

/// One node's part of the k-mer table.
#[derive(Default)]
pub(crate) struct Table {
    /// The digest of the input and of the threshold, and k. Asking for another of these empties the table.
    pub(super) subject: (u64, usize),
    pub(super) plan: Option<Arc<Plan>>,
    /// They are of that plan, and are dropped with it.
    notes: Arc<OnceLock<Notes>>,
    /// Each inbox, with those of its shards that have not been counted yet.
    pub(super) inboxes: Vec<(Vec<u32>, Arc<Inbox>)>,
    pub(super) sealed: BTreeMap<u32, Sealed>,
    /// What has been scattered during the reading, for the next round, and the batches that it is of.
    pub(super) head_start: Option<(Scatter, Vec<usize>)>,
    /// The [size](Fragments::words) of the fragments on all nodes, as the last tally has found it.
    fragment_words: [u64; 2],
}

/// The result of counting, which is the same on every node.
pub(crate) struct Counted {
    pub rules: Rules,
    pub tally: Tally,
    /// The rank that owns each shard.
    pub owners: Vec<usize>,
    /// The [size](Fragments::words) of the fragments on all nodes, if that has come with the tally.
    pub fragment_words: Option<[u64; 2]>,
}

impl Table {
    /// Counts whatever the team does not hold yet. The whole team must call this. When it returns on any
    /// node, every k-mer has been counted.
    ///
    /// The rules and the totals of the solid k-mers are taken over if they are `known` from an earlier team.
    pub fn count(&mut self, input: &Input, spec: RoundSpec, known: Option<(Rules, Tally)>) -> Result<Counted> {
        with_width!(spec.k, W => self.count_with::<W>(input, spec, known))
    }

    /// Does the same for a table that is only looked up in. Gives the totals, and the rank that owns each shard.
    pub(super) fn count_without_graph(&mut self, input: &Input, k: usize) -> Result<(Tally, Vec<usize>)> {
        let sealer = Sealer::without_graph(input.context.options, k, input.context.team.pool());
        with_width!(k, W => self.count_and_check::<W>(input, k, &sealer))
    }

    /// Does the same for a table that is only to be saved. Gives the totals, and the k-mers of this node's shards.
    pub(super) fn count_into_lists(&mut self, input: &Input, k: usize) -> Result<(Tally, Vec<Arc<KmerList>>)> {
        let sealer = Sealer::for_lists(input.context.options, k, input.context.team.pool());
        let (tally, _) = with_width!(k, W => self.count_and_check::<W>(input, k, &sealer))?;
        Ok((tally, self.sealed.values().map(|sealed| sealed.listed.clone().expect("it was listed")).collect()))
    }

    fn count_and_check<const W: usize>(
        &mut self,
        input: &Input,
        k: usize,
        sealer: &Sealer,
    ) -> Result<(Tally, Vec<usize>)> {
        let (context, (tally, owners)) = (input.context, self.scatter_and_seal::<W>(input, k, sealer)?);
        context.verify("the counts", tally.spectrum.occurrences(), context.reads.summary.kmers(k))?;
        Ok((tally, owners))
    }

    fn count_with<const W: usize>(
        &mut self,
        input: &Input,
        spec: RoundSpec,
        known: Option<(Rules, Tally)>,
    ) -> Result<Counted> {
        let (context, k) = (input.context, spec.k);
        let options = &Options { min_count: spec.min_count, ..context.options.clone() };
        let sealer = Sealer::new(options, k, context.team.pool(), input.is_served);
        let (mut tally, owners) = self.count_and_check::<W>(input, k, &sealer)?;
        if let Some((rules, tally)) = known {
            return self.settle::<W>(context, &sealer, &rules).map(|()| Counted {
                rules,
                tally,
                owners,
                fragment_words: None,
            });
        }
        let rules = Rules::of_round(spec, &tally.spectrum);
        if options.min_count.is_none() {
            self.settle::<W>(context, &sealer, &rules)?;
            tally = self.add_up(context)?;
        }
        Ok(Counted { rules, tally, owners, fragment_words: Some(self.fragment_words) })
    }

    /// The pieces of unitigs in this node's shards.
    pub fn fragments(&self) -> Vec<&Fragments> {
        self.sealed.values().map(|sealed| sealed.fragments.as_ref().expect("counting is over")).collect()
    }

    /// Says that the walks have ended. What they read is kept only in case a fault makes the team walk again.
    pub fn demote(&self) {
        self.sealed.values().flat_map(|sealed| &sealed.resident).for_each(|shard| shard.demote());
    }

    pub fn plan(&self) -> &Plan {
        self.plan.as_ref().expect("counting is over")
    }

    /// The counts of one of this node's shards. They are kept only in a job that cleans the graph or serves lookups.
    pub fn resident(&self, shard: u32) -> &Shard {
        self.sealed[&shard].resident.as_ref().expect("it was kept for rescue")
    }

    /// The counts of all of this node's shards, as far as they are kept.
    pub(super) fn residents(&self) -> BTreeMap<u32, Arc<Shard>> {
        self.sealed.iter().filter_map(|(&shard, sealed)| Some((shard, sealed.resident.clone()?))).collect()
    }

    /// Places the shards, scatters the input, and seals every shard of this node. Gives the tally of all, and the rank of each owner.
    fn scatter_and_seal<const W: usize>(
        &mut self,
        input: &Input,
        k: usize,
        sealer: &Sealer,
    ) -> Result<(Tally, Vec<usize>)> {
        let (context, team) = (input.context, input.context.team);
        let regrouping = input.regrouped.agree(context)?;
        let input = &Input { regrouped_batches: regrouping.batches, ..*input };
        // The table of the round before goes first, so that its memory is free when the scatter begins.
        let subject = (digest(&(input.digest(), sealer.min_count())), k);
        let head_start = self.head_start.take();
        if self.subject != subject {
            *self = Self { subject, ..Self::default() };
        }
        context.enter(k, Phase::SCATTER);
        let resumed = head_start.map_or(Ok(None), |(scatter, sent)| scatter.resume(sent, input, k))?;
        let lacks_most = resumed.map(|(plan, inboxes, lacks_most)| {
            *self = Self { subject, plan: Some(plan), inboxes, ..Self::default() };
            lacks_most
        });
        let (plan, mut inventories) = self.take_inventory(input, k)?;
        let find = || SavedTasks::find(context, digest(&(self.subject, &plan, context.options)));
        let mut saved = sealer.keeps_little().then(find).transpose()?;
        if let Some(saved) = &saved {
            self.sealed.extend(saved::restore(context, saved, &plan, &mut inventories)?);
        }
        let weights: Vec<u64> = (0..plan.shards() as u32).map(|shard| plan.weight(shard)).collect();
        // The jobs that are worth a trial are also those that gain from waves, and have the memory for them.
        // A fault drops what is held for later waves, though. And after a long head start they would only tie all hosts to the slowest.
        // In a later team, some members may have no head start.
        let in_waves = match lacks_most.filter(|_| !context.tuning.follows_another_team) {
            Some(lacks_most) => lacks_most,
            None => !context.tuning.is_under_churn && pace::share_by_trial(context, &plan, &inventories)?,
        };
        let in_waves = in_waves && waves::are_of_use(team);
        if in_waves && team.rank() == 0 {
            tracing::debug!("the scatter is in waves");
        }
        let shares = Vec::from_iter(team.shares().all().map(u64::from));
        let placement = placement::place(&inventories, &weights, &shares, if in_waves { &WAVE_OF_SHARD } else { &[0] });
        self.take_on(input, &plan, &placement)?;
        saved.iter_mut().try_for_each(|it| saved::save(it, &plan, &self.sealed))?;

        let (inboxes, notes) =
            (Vec::from_iter(self.inboxes.iter().map(|(_, inbox)| inbox.clone())), self.notes.clone());
        let sealing = Sealing::<W>::new(context, &plan, sealer, self);
        let scatter = |context: &Context| {
            let (input, notes) = (&Input { context, ..*input }, notes.get_or_init(|| Notes::new(context, &placement)));
            let binned = || inboxes.iter().map(|inbox| inbox.bins.bytes()).sum::<u64>();
            let (binned_before, sent_before) = (binned(), team.gauges().sent());
            let send_held = |post: &Post, held| sealing.seal_while_sending(post, held);
            let deliveries = Deliveries::agree(input, &plan, &inventories, &placement, &inboxes, notes)?;
            let scattered =
                scatter::scatter::<W>(input, &plan, &deliveries, notes, inboxes.clone(), in_waves, send_held);
            let sent = team.gauges().sent();
            context.progress.note_scatter(binned() - binned_before, sent.0 - sent_before.0, sent.1 - sent_before.1);
            scattered
        };
        if placement.iter().any(|(_, source)| matches!(source, ShardSource::Incomplete(_))) {
            regrouping.with(context, scatter)?;
        }

        let timings = sealing.seal_the_rest()?;
        self.inboxes.clear();
        saved.iter_mut().try_for_each(|it| saved::save(it, &plan, &self.sealed))?;
        context.progress.note_inserts(self.sealed.values().map(|sealed| sealed.tally.inserts).sum());
        let mut owners = Vec::from_iter(placement.into_iter().map(|(owner, _)| owner));
        let outcomes = context.node.spans_hosts.then(|| {
            let taken_over = self.sealed.keys().copied().filter(|&it| owners[it as usize] != team.rank());
            team.gather_later((Vec::from_iter(taken_over), pace::counting_speed(timings, team.threads())))
        });
        let tally = self.add_up(context)?;
        if let Some(outcomes) = outcomes {
            let (taken_over, speeds): (Vec<Vec<u32>>, Vec<_>) = outcomes.get(team)?.into_iter().unzip();
            (0..).zip(taken_over).for_each(|(rank, shards)| shards.iter().for_each(|&it| owners[it as usize] = rank));
            pace::share_hashes(context, &speeds);
        }
        Ok((tally, owners))
    }

    /// Agrees on a plan, and gives what each node holds under it. If faults have left the nodes with different plans,
    /// the one under which they hold the most shards is kept, and the work done under the others is dropped.
    fn take_inventory(&mut self, input: &Input, k: usize) -> Result<(Arc<Plan>, Vec<Inventory>)> {
        let (context, team, subject) = (input.context, input.context.team, self.subject);
        self.inboxes.retain(|(shards, inbox)| !shards.is_empty() && !inbox.is_spoilt());
        let mut inventories = team.all_gather(self.inventory())?;

        let mut shards_by_plan = BTreeMap::<Option<u64>, usize>::new();
        inventories
            .iter()
            .for_each(|inventory| *shards_by_plan.entry(inventory.plan).or_default() += inventory.shards());
        let chosen = shards_by_plan.into_iter().max_by_key(|&(_, shards)| shards).and_then(|(plan, _)| plan);
        if inventories[team.rank()].plan != chosen {
            *self = Self { subject, ..Self::default() };
        }
        if chosen.is_none() {
            self.plan = Some(Arc::new(sample::plan(context, k, input.least_kmers)?));
        } else if inventories.iter().any(|inventory| inventory.plan != chosen) {
            self.plan = team.all_reduce(self.plan.clone(), Option::or)?;
        }
        inventories
            .iter_mut()
            .filter(|inventory| inventory.plan != chosen)
            .for_each(|inventory| *inventory = Inventory::default());
        Ok((self.plan.clone().expect("some member had the plan"), inventories))
    }

    fn inventory(&self) -> Inventory {
        let inbox = |(shards, inbox): &(Vec<u32>, Arc<Inbox>)| InboxInventory {
            shards: shards.clone(),
            is_complete: inbox.is_complete(),
        };
        Inventory {
            plan: self.plan.as_ref().map(digest),
            counted: self.sealed.keys().copied().collect(),
            inboxes: self.inboxes.iter().map(inbox).collect(),
        }
    }

    /// Keeps the shards that are placed here, and opens inboxes for those among them that are new.
    fn take_on(&mut self, input: &Input, plan: &Plan, placement: &[(usize, ShardSource)]) -> Result<()> {
        let context = input.context;
        let own = |shard: u32| {
            Some(placement[shard as usize]).filter(|&(owner, _)| owner == context.team.rank()).map(|(_, source)| source)
        };
        self.sealed.retain(|&shard, _| own(shard).is_some());
        for (index, (shards, inbox)) in self.inboxes.iter_mut().enumerate() {
            shards.retain(
                |&shard| matches!(own(shard), Some(ShardSource::Complete(at) | ShardSource::Incomplete(at)) if at == index),
            );
            inbox.expect(shards)?;
        }
        loop {
            let is_new = |&shard: &u32| own(shard) == Some(ShardSource::Incomplete(self.inboxes.len()));
            let new: Vec<u32> = (0..plan.shards() as u32).filter(is_new).collect();
            if new.is_empty() {
                return Ok(());
            }
            let inbox = Inbox::new(plan, &new, input.batches(), context.team.pool());
            self.inboxes.push((new, Arc::new(inbox)));
        }
    }

    /// Finishes the shards that were sealed before the threshold was known.
    fn settle<const W: usize>(&mut self, context: &Context, sealer: &Sealer, rules: &Rules) -> Result<()> {
        let work: Vec<_> = self.sealed.values_mut().filter(|sealed| !sealed.is_settled).map(Mutex::new).collect();
        let settle = |compactor: &mut _, index: usize| Ok(sealer.settle(compactor, &mut work[index].lock(), rules)?);
        context.team.for_each(work.len(), || Compactor::<W>::new(rules.k), settle).map(drop)
    }

    /// Adds up the tallies of all shards in the team, and the sizes of their fragments.
    fn add_up(&mut self, context @ Context { team, .. }: &Context) -> Result<Tally> {
        let mut own = Tally::default();
        self.sealed.values().for_each(|sealed| own.merge(&sealed.tally));
        let words = Fragments::words(team, self.sealed.values().flat_map(|it| &it.fragments));
        let (all, balance) = team.all_reduce((own, team.task_balance()), |(mut all, balance), more| {
            all.merge(&more.0);
            (all, balance.wrapping_add(more.1))
        })?;
        self.fragment_words = words.get(team)?;
        context.verify("the checksums of the tasks that were skipped or done twice", balance, 0).map(|()| all)
    }
}
