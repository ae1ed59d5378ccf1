//! Gets the figures by which the lanes of a team get their [roles](thresh_rules::roles).

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Summary};
use thresh_rules::hifi::Cutter;
use thresh_rules::hifi::choice::{Counts, Occurrence, Probes, keep_distinct, probe, sampled_seeds};
use thresh_rules::roles::{Part, Roles, Survey, Totals};

use super::Context;
use crate::checkpoint::{Role, Slot, digest, save_value};

/// The totals of the two parts of the reads.
#[derive(Clone, Default)]
pub(super) struct Divided {
    pub short: Summary,
    pub long: Summary,
    /// Those of the long reads in each lane.
    pub long_lanes: Vec<Totals>,
}

/// The whole team must call each method.
pub(super) struct OfTeam<'a> {
    given: &'a Context<'a>,
    /// The latest division, and the lengths in each lane that it was made by.
    divided: RefCell<Option<(u64, Divided)>>,
    has_sampled: Cell<bool>,
}

impl<'a> OfTeam<'a> {
    pub fn new(given: &'a Context<'a>) -> Self {
        Self { given, divided: RefCell::default(), has_sampled: Cell::default() }
    }

    /// Gives the roles that an earlier team has saved, or else those of `decide`. They are saved if they have taken a sample.
    pub fn remembered(&self, decide: impl FnOnce() -> Result<Roles>) -> Result<Roles> {
        let Context { checkpoints, ref reads, options, .. } = *self.given;
        let given_as = Vec::from_iter(reads.lanes.iter().map(|lane| lane.given_as));
        let slot =
            Slot { checkpoints, key: digest(&(reads.digest, "roles", given_as, options)), role: Role::Replacement };
        match slot.find()? {
            Some(saved) => Ok(saved.summary()),
            None => decide().and_then(|roles| if self.has_sampled.get() { save_value(roles, slot) } else { Ok(roles) }),
        }
    }

    /// It reads only the lanes that have other reads than short ones.
    pub fn divide(&self, roles: &Roles) -> Result<Divided> {
        let Context { reads, team, .. } = self.given;
        let lengths =
            |lane| [Part::Short, Part::Long].map(|part| [false, true].map(|it| roles.lengths(part, lane, it)));
        let key = digest(&Vec::from_iter((0..reads.lanes.len()).map(lengths)));
        if let Some((_, known)) = self.divided.borrow().as_ref().filter(|it| it.0 == key) {
            return Ok(known.clone());
        }
        let is_mixed = |lane: usize| !roles.is_all_short(lane, reads.lanes[lane].totals);
        let mut found = Found::default();
        if (0..reads.lanes.len()).any(is_mixed) {
            let visit = |found: &mut Found, number, batch: &Batch| {
                found.add(batch, roles, reads.lane_of(number));
                Ok(())
            };
            let own = self.given.scan_reads(|number| is_mixed(reads.lane_of(number)), Found::default, visit)?;
            found = team.all_reduce(own.into_iter().fold(found, Found::merge), Found::merge)?;
        }
        let long_lanes =
            (0..reads.lanes.len()).map(|lane| found.long_lanes.remove(&lane).unwrap_or_default()).collect();
        let mut divided = Divided { short: reads.summary.clone(), long: found.long, long_lanes };
        divided.short.subtract(&found.not_short);
        self.divided.replace(Some((key, divided.clone())));
        Ok(divided)
    }

    /// Visits the batches of one part, each with its lane.
    fn scan<S: Send>(
        &self,
        (part, roles): (Part, &Roles),
        new_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, usize, &Batch) + Sync,
    ) -> Result<Vec<S>> {
        let reads = &self.given.reads;
        let is_wanted = |number| {
            let lane = reads.lane_of(number);
            roles.has(part, lane) && (part == Part::Short || !roles.is_all_short(lane, reads.lanes[lane].totals))
        };
        self.given.scan_reads(is_wanted, new_state, |state, number, batch| {
            let lane = reads.lane_of(number);
            visit(state, lane, &batch.clone().part(part, roles, lane));
            Ok(())
        })
    }
}

/// The totals of the lanes that have been read.
#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Found {
    not_short: Summary,
    long: Summary,
    long_lanes: BTreeMap<usize, Totals>,
}

impl Found {
    fn add(&mut self, batch: &Batch, roles: &Roles, lane: usize) {
        let of = |part| {
            if roles.has(part, lane) { batch.clone().part(part, roles, lane).summary() } else { Summary::default() }
        };
        let long = of(Part::Long);
        self.not_short.merge(&batch.summary());
        self.not_short.subtract(&of(Part::Short));
        self.long.merge(&long);
        self.add_to_lane(lane, long.totals());
    }

    fn add_to_lane(&mut self, lane: usize, more: Totals) {
        let own = self.long_lanes.entry(lane).or_default();
        *own = own.merge(more);
    }

    fn merge(mut self, other: Self) -> Self {
        self.not_short.merge(&other.not_short);
        self.long.merge(&other.long);
        other.long_lanes.into_iter().for_each(|(lane, more)| self.add_to_lane(lane, more));
        self
    }
}

impl Survey for OfTeam<'_> {
    type Error = Interrupted;

    fn long_totals(&self, roles: &Roles) -> Result<Vec<Totals>> {
        self.divide(roles).map(|it| it.long_lanes)
    }

    fn seeds(&self, roles: &Roles, bases: u64) -> Result<Vec<(Occurrence, usize)>> {
        self.has_sampled.set(true);
        let own = self.scan(
            (Part::Long, roles),
            <(Vec<_>, Cutter, Vec<_>)>::default,
            |(seeds, cutter, words), lane, batch| {
                for read in batch.packed_reads() {
                    seeds.extend(sampled_seeds(thresh_hifi::bases_of(read, words), bases, cutter).map(|it| (it, lane)));
                }
            },
        )?;
        Ok(self.given.team.all_gather(Vec::from_iter(own.into_iter().flat_map(|it| it.0)))?.concat())
    }

    fn is_lacking(&self, roles: &Roles, short_reads: u64) -> Result<bool> {
        let (team, [short, long]) = (self.given.team, [Part::Short, Part::Long].map(|part| (part, roles)));
        let sampled = self.scan(short, Vec::new, |probes, _, batch| {
            probes.extend(batch.packed_reads().filter_map(|it| probe(it.len(), |at| it.word(at), short_reads)));
            // A read may have millions of copies.
            keep_distinct(probes);
        })?;
        let probes = Probes::new(team.all_gather(sampled.concat())?.concat());
        let count = |part| {
            let count = |counts: &mut Counts, _, batch: &Batch| {
                batch.packed_reads().for_each(|read| probes.count(read.len(), |at| read.word(at), counts));
            };
            self.scan(part, || probes.uncounted(), count)
                .map(|all| all.into_iter().fold(probes.uncounted(), Counts::merge))
        };
        let [of_long, of_short] = team
            .all_reduce([count(long)?, count(short)?], |[long, short], [more_long, more_short]| {
                [long.merge(more_long), short.merge(more_short)]
            })?;
        let lacking = of_long.lacking_per_mille(&of_short);
        if let (0, Some(per_mille)) = (team.rank(), lacking) {
            tracing::info!(
                "{:.1}% of the short reads' genome was not found in the long reads, or only thinly, so the short reads are assembled; \
                 for longer contigs without that part, give the long reads alone",
                per_mille as f64 / 10.0
            );
        }
        Ok(lacking.is_some())
    }
}
