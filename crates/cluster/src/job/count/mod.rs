//! One member's part of the k-mer table, and how the team completes the whole.
//!
//! A shard goes from an intake, through counting, to a [`Sealed`] result. All of these outlast their epoch, tagged with
//! the input, the k and the plan that they were made for. A new team keeps the plan under which it holds the most.

mod pace;
mod placement;
mod relief;
mod room;
mod sample;
mod scatter;
mod seal;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Sink};
use thresh_graph::{Compactor, Fragments};
use thresh_rules::Rules;
use thresh_table::{Budget, Counter, Plan, Shard, SpillBuffer, Tally};

use self::placement::{IntakeStock, Means, Stock};
use self::room::Room;
use self::scatter::Intake;
use self::seal::{Sealed, Sealer};
use crate::job::crew::{Crew, Shelf};
use crate::job::ingest::Reads;
use crate::protocol::directory::Directory;
use crate::protocol::messages::Phase;
use crate::source::hash_of;

#[derive(Default)]
pub(super) struct Table {
    /// The manifest of the input, and k.
    subject: (u64, usize),
    plan: Option<Arc<Plan>>,
    /// Each with the shards that it has yet to give up.
    intakes: Vec<(Vec<u32>, Arc<Intake>)>,
    sealed: BTreeMap<u32, Sealed>,
    /// Encoded copies of shards that other members have sealed.
    spares: BTreeMap<u32, SpillBuffer>,
}

/// What the whole table holds.
pub(super) struct Counted<'a> {
    pub rules: Rules,
    pub tally: Tally,
    /// The rank that owns each shard.
    pub owners: Vec<usize>,
    pub room: Room<'a>,
}

impl Table {
    /// Counts whatever the team does not hold yet. It ends with the barrier after which lookups are answered.
    pub fn count<'a, const W: usize>(&mut self, crew: &'a Crew, reads: &Reads, k: usize) -> Result<Counted<'a>> {
        let (terms, options) = (&crew.config().terms, &crew.config().terms.options);
        crew.enter(k, Phase::Scatter);
        let (plan, owners, room) = self.fill::<W>(crew, reads, k)?;

        crew.enter(k, Phase::Count);
        let is_served = terms.serve && reads.carried.is_none();
        let sealer = Sealer::new(options, k, &room, is_served, reads.carried.is_some());
        self.seal::<W>(crew, &room, &plan, &sealer)?;
        if terms.spare_shards && sealer.keeps_nothing() {
            self.send_spares(crew)?;
        }
        let mut tally = self.add_up(crew, &room)?;
        crew.verify("the counts", tally.spectrum.occurrences(), reads.summary.kmers(k))?;
        let rules = Rules::new(options, k, &tally.spectrum);
        if options.min_count.is_none() {
            self.settle::<W>(crew, &room, &sealer, &rules)?;
            tally = self.add_up(crew, &room)?;
        }
        crew.station.budget.clear_for_later()?;
        let counted = Counted { rules, tally, owners, room };
        if is_served {
            self.shelve(crew, plan, &counted);
        }
        Ok(counted)
    }

    pub fn fragments(&self) -> Vec<&Fragments> {
        self.sealed.values().map(|sealed| &sealed.fragments.as_ref().expect("counting is over").0).collect()
    }

    pub fn plan(&self) -> &Plan {
        self.plan.as_ref().expect("counting is over")
    }

    /// One of this member's shards, in a job that cleans.
    pub fn resident(&self, shard: u32) -> &Shard {
        self.sealed[&shard].resident.as_ref().expect("it was kept for rescue")
    }

    /// Gives every shard an owner that has it sealed, or has all of its super-k-mers.
    fn fill<'a, const W: usize>(
        &mut self,
        crew: &'a Crew,
        reads: &Reads,
        k: usize,
    ) -> Result<(Arc<Plan>, Vec<usize>, Room<'a>)> {
        let (plan, stocks) = self.take_stock(crew, reads, k)?;
        let weights: Vec<u64> = (0..plan.shards() as u32).map(|shard| plan.weight(shard)).collect();
        let placement = placement::place(&stocks, &weights, &pace::shares(crew, reads, &plan, &stocks)?);
        let own_shards = placement.iter().filter(|&&(owner, _)| owner == crew.team.rank()).count();
        let room = Room::new(crew, reads.summary.bases, &plan, own_shards);
        self.take_on(crew, &room, reads, &plan, &placement)?;

        let binned = || self.intakes.iter().map(|(_, intake)| intake.bins.bytes()).sum::<u64>();
        let (binned_before, sent_before) = (binned(), crew.team.gauges().sent());
        let intakes = self.intakes.iter().map(|(_, intake)| intake.clone()).collect();
        let scattered = scatter::scatter::<W>(crew, reads, &plan, &stocks, &placement, intakes);
        crew.station.logbook.lock().note_scatter(binned() - binned_before, sent_before, crew.team.gauges().sent());
        scattered?;
        Ok((plan, placement.into_iter().map(|(owner, _)| owner).collect(), room))
    }

    /// Agrees on a plan, drops what was made under any other, and gives what each member holds under it.
    fn take_stock(&mut self, crew: &Crew, reads: &Reads, k: usize) -> Result<(Arc<Plan>, Vec<Stock>)> {
        let (team, subject) = (&*crew.team, (reads.manifest, k));
        if self.subject != subject {
            *self = Self { subject, ..Self::default() };
        }
        self.intakes.retain(|(shards, intake)| !shards.is_empty() && !intake.is_spoilt());
        let mut stocks = team.all_gather(self.stock())?;

        let mut holdings = BTreeMap::<Option<u64>, usize>::new();
        stocks.iter().for_each(|stock| *holdings.entry(stock.plan).or_default() += stock.shards());
        let chosen = holdings.into_iter().max_by_key(|&(_, shards)| shards).and_then(|(plan, _)| plan);
        if stocks[team.rank()].plan != chosen {
            *self = Self { subject, ..Self::default() };
        }
        if chosen.is_none() {
            self.plan = Some(Arc::new(sample::draw(crew, reads, k)?.into_plan(crew.config().terms.remedies)));
        } else if stocks.iter().any(|stock| stock.plan != chosen) {
            self.plan = team.all_reduce(self.plan.clone(), Option::or)?;
        }
        stocks.iter_mut().filter(|stock| stock.plan != chosen).for_each(|stock| *stock = Stock::default());
        Ok((self.plan.clone().expect("some member had the plan"), stocks))
    }

    fn stock(&self) -> Stock {
        let intake = |(shards, intake): &(Vec<u32>, Arc<Intake>)| IntakeStock {
            shards: shards.clone(),
            is_complete: intake.is_complete(),
        };
        Stock {
            plan: self.plan.as_ref().map(hash_of),
            counted: self.sealed.keys().copied().collect(),
            spares: self.spares.keys().copied().collect(),
            intakes: self.intakes.iter().map(intake).collect(),
        }
    }

    /// Keeps the shards that are placed here, and opens an intake for those among them that are new.
    fn take_on(
        &mut self,
        crew: &Crew,
        room: &Room,
        reads: &Reads,
        plan: &Plan,
        placement: &[(usize, Means)],
    ) -> Result<()> {
        let own = |shard: u32| {
            Some(placement[shard as usize]).filter(|&(owner, _)| owner == crew.team.rank()).map(|(_, means)| means)
        };
        self.sealed.retain(|&shard, _| own(shard).is_some());
        self.sealed.values().flat_map(|sealed| &sealed.fragments).for_each(|(fragments, _)| room.note(fragments));
        for (shard, spare) in self.spares.extract_if(.., |&shard, _| own(shard) == Some(Means::Spare)) {
            let spare = spare.bytes()?;
            let (tally, fragments) = postcard::take_from_bytes(&spare).expect("a member encoded it");
            let fragments = Some(room.hold(Fragments::from_bytes(fragments)));
            self.sealed.insert(shard, Sealed { tally, fragments, is_settled: true, resident: None, spare_on: None });
        }
        for (index, (shards, _)) in self.intakes.iter_mut().enumerate() {
            shards.retain(
                |&shard| matches!(own(shard), Some(Means::Complete(at) | Means::Incomplete(at)) if at == index),
            );
        }
        let is_new = |&shard: &u32| own(shard) == Some(Means::Incomplete(self.intakes.len()));
        let new: Vec<u32> = (0..plan.shards() as u32).filter(is_new).collect();
        if !new.is_empty() {
            let intake = Intake::new(plan, &new, reads.batches, &crew.station.budget);
            self.intakes.push((new, Arc::new(intake)));
        }
        Ok(())
    }

    /// Counts the shards of all intakes, the heaviest first, or as many as there is memory for.
    fn seal<const W: usize>(&mut self, crew: &Crew, room: &Room, plan: &Plan, sealer: &Sealer) -> Result<()> {
        let mut work: Vec<(u32, Arc<Intake>)> = Vec::new();
        for (shards, intake) in &self.intakes {
            assert!(shards.is_empty() || intake.is_complete(), "every batch has reached every intake");
            work.extend(shards.iter().map(|&shard| (shard, intake.clone())));
        }
        work.sort_by_key(|&(shard, _)| std::cmp::Reverse(plan.weight(shard)));
        crew.reporter.expect(work.len());

        let table = Mutex::new(&mut *self);
        let tools = || (Counter::<W>::new(plan), Compactor::<W>::new(plan.k()));
        crew.team.for_each(work.len(), tools, |tools, index| {
            if room.lack().is_some() {
                return Ok(());
            }
            let (shard, intake) = &work[index];
            // Counting takes the shard out of its bins, even if it fails.
            table.lock().intakes.iter_mut().for_each(|(shards, _)| shards.retain(|other| other != shard));
            let sealed = room.unless_short(sealer.seal(tools, &intake.bins, *shard))?;
            table.lock().sealed.extend(sealed.map(|sealed| (*shard, sealed)));
            crew.reporter.advance();
            Ok(())
        })?;
        self.intakes.clear();
        crew.station.logbook.lock().note_inserts(self.sealed.values().map(|sealed| sealed.tally.inserts).sum());
        Ok(())
    }

    /// Finishes the shards that were sealed before the threshold was known.
    fn settle<const W: usize>(&mut self, crew: &Crew, room: &Room, sealer: &Sealer, rules: &Rules) -> Result<()> {
        let mut work: Vec<_> = self.sealed.values_mut().filter(|sealed| !sealed.is_settled).collect();
        work.iter_mut().for_each(|sealed| sealer.retract(sealed, rules));
        let work: Vec<_> = work.into_iter().map(Mutex::new).collect();
        let settle = |compactor: &mut _, index: usize| {
            if room.lack().is_none() {
                room.unless_short(sealer.settle(compactor, &mut work[index].lock(), rules))?;
            }
            Ok(())
        };
        crew.team.for_each(work.len(), || Compactor::<W>::new(rules.k), settle).map(drop)
    }

    /// Ends the job if some member has stopped for lack of memory.
    fn add_up(&self, crew: &Crew, room: &Room) -> Result<Tally> {
        let mut own = Tally::default();
        self.sealed.values().for_each(|sealed| own.merge(&sealed.tally));
        let (tally, lack) = crew.team.all_reduce((own, room.lack()), |(mut all, lack), (more, other)| {
            all.merge(&more);
            (all, lack.max(other))
        })?;
        lack.map_or(Ok(tally), |lack| Err(crew.fail(lack.outcome())))
    }

    /// Gives a partner a copy of each sealed shard that has none, so that losing this node costs no rescan.
    fn send_spares(&mut self, crew: &Crew) -> Result<()> {
        let lacks_spare = |sealed: &Sealed| sealed.spare_on.is_none_or(|node| !crew.members.contains(&node));
        let lacking = self.sealed.iter_mut().filter(|(_, sealed)| lacks_spare(sealed));
        let work: Vec<_> = lacking.zip(crew.copier.partners.iter().copied().cycle()).collect();
        let spares = Arc::new(Spares { budget: crew.station.budget.clone(), arrived: Mutex::default() });
        crew.team.exchange_into(spares.clone(), |post| {
            let send = |((&shard, sealed), partner): ((&u32, &mut Sealed), usize)| {
                let node = crew.members[partner];
                sealed.spare_on = Some(node);
                let tally = postcard::to_stdvec(&sealed.tally).expect("a tally can be encoded");
                let fragments = sealed.fragments.as_ref().expect("the threshold was given").0.to_bytes();
                post.send(partner, shard.into(), &[tally, fragments].concat())
            };
            crew.team.map(work, send).map(drop)
        })?;
        self.spares.append(&mut spares.arrived.lock());
        Ok(())
    }

    fn shelve(&self, crew: &Crew, plan: Arc<Plan>, counted: &Counted) {
        let owners = counted.owners.iter().map(|&rank| crew.members[rank] as u32).collect();
        let directory = Directory { epoch: crew.roster.epoch, digest: hash_of(&(self.subject, &plan)), plan, owners };
        let shards =
            self.sealed.iter().filter_map(|(&shard, sealed)| Some((shard, sealed.resident.clone()?))).collect();
        *crew.station.shelf.lock() = Some(Arc::new(Shelf { directory, shards, is_damaged: false.into() }));
    }
}

/// Takes in spares, each tagged with its shard.
struct Spares {
    budget: Arc<Budget>,
    arrived: Mutex<BTreeMap<u32, SpillBuffer>>,
}

impl Sink for Spares {
    fn accept(&self, _: usize, shard: u64, bytes: &[u8]) -> io::Result<()> {
        let spare = SpillBuffer::new(bytes.into(), &self.budget)?;
        self.arrived.lock().insert(shard as u32, spare);
        Ok(())
    }
}
