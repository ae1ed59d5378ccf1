//! Gives each stage the reads of its roles.
//!
//! A lane's *role* is what it was [given as](GivenAs). Only the reads of some roles are [counted](GivenAs::is_counted). All others
//! are *withheld*: in [`Context::reads`] their batches are empty, so that trimming, counting and the pairs need not know of them.
//! A stage asks for the reads of any role with [`Context::reads_of`].

use std::collections::BTreeMap;
use std::io;

use thresh_exchange::Result;
use thresh_reads::{Batch, Summary};
use thresh_rules::library::GivenAs;
use thresh_rules::long_reads::LongReads;
use thresh_rules::{Options, hifi};

use super::Context;
use super::hifi_choice::are_better_alone;
use crate::checkpoint::digest;
use crate::reads::{BatchStore, Lane, Reads};

/// The totals of some reads, by the number of their lane.
type LaneTotals = BTreeMap<usize, Summary>;

/// The reads of a job, divided into those that are counted and those that are withheld.
pub struct SplitReads<'a> {
    given: &'a Context<'a>,
    /// Says which reads of the ordinary lanes have the role of long reads.
    rule: LongReads,
    /// Those of the stages before the long reads.
    options: Options,
    lanes: Vec<Lane>,
    /// It has the lanes of which any reads are withheld.
    withheld: LaneTotals,
    counted: Summary,
    /// The totals of the short reads, if the long ones take their place.
    unused: Option<Summary>,
}

impl<'a> SplitReads<'a> {
    /// Divides the reads of `given`. The whole team must call this. It takes no step in a job whose reads are all counted.
    pub fn new(given: &'a Context<'a>) -> Result<Self> {
        let (lanes, counted) = (given.reads.lanes.to_vec(), given.reads.summary.clone());
        let (rule, options) = (LongReads::AS_GIVEN, given.options.clone());
        let mut reads = Self { given, rule, options, lanes, withheld: LaneTotals::new(), counted, unused: None };
        if !given.options.unitigs {
            reads.withhold(|role| !role.is_counted())?;
            reads.withhold_long_among_ordinary()?;
        }
        // Long reads alone are assembled together, however they were given.
        let Summary { pairs, bases, .. } = reads.counted;
        let are_all_long = hifi::applies(given.options, pairs, bases, reads.counted.long_stretches());
        if reads.counted.reads == 0 || are_all_long || reads.lanes_of(GivenAs::LongReads).is_empty() {
            for lane in reads.lanes_of(GivenAs::LongReads) {
                reads.withheld.remove(&lane).inspect(|own| reads.counted.merge(own));
            }
            let long = reads.lanes.iter_mut().filter(|it| it.given_as == GivenAs::LongReads);
            long.for_each(|it| it.given_as = GivenAs::Ordinary);
            reads.rule = LongReads::AS_GIVEN;
        } else {
            reads.options = given.options.before_long_reads();
        }
        Ok(reads)
    }

    /// The same reads with the long ones in the place of the short ones, if those give better contigs alone. The whole team must call
    /// this. It takes no step unless the reads are long enough for that.
    pub fn long_reads_instead(&self) -> Result<Option<Self>> {
        let (long, mut withheld, mut counted) =
            (self.lanes_of(GivenAs::LongReads), self.withheld.clone(), Summary::default());
        long.iter().flat_map(|lane| withheld.remove(lane)).for_each(|own| counted.merge(&own));
        let options = self.given.options.clone();
        counted.pairs = 0;
        if !hifi::applies(&options, 0, counted.bases, counted.long_stretches()) || !are_better_alone(&self.context())? {
            return Ok(None);
        }
        // No stage of such a job asks for mate pairs, so that role keeps the lanes of short reads out of sight.
        let mut lanes = self.lanes.clone();
        for (number, lane) in lanes.iter_mut().enumerate().filter(|it| !withheld.contains_key(&it.0)) {
            lane.given_as = if long.contains(&number) { GivenAs::Ordinary } else { GivenAs::MatePairs };
        }
        Ok(Some(Self { options, lanes, withheld, counted, unused: Some(self.counted.clone()), ..*self }))
    }

    /// The bases of the short reads whose place the long ones have taken.
    pub(crate) fn unused_bases(&self) -> u64 {
        self.unused.as_ref().map_or(0, |it| it.bases)
    }

    /// The context in which stages see only the reads that are counted.
    pub fn context(&self) -> Context<'_> {
        let reads = Reads { lanes: &self.lanes, ..self.given.reads.clone() };
        let all = Context { reads, withheld: None, node: self.given.node.clone(), ..*self.given };
        if self.withheld.is_empty() && self.unused.is_none() {
            return all;
        }
        // The stages see neither of these, and yet what they save depends on both.
        let roles = Vec::from_iter(self.withheld.keys().map(|&lane| (lane, self.lanes[lane].given_as)));
        let digest = digest(&(all.reads.digest, roles, all.options.min_contig_len, self.unused.is_some()));
        let reads = Reads { digest, summary: &self.counted, store: self, ..all.reads };
        Context { reads, withheld: Some(self), options: &self.options, ..all }
    }

    fn withhold_long_among_ordinary(&mut self) -> Result<()> {
        let (before, is_ordinary) = ((self.withheld.clone(), self.counted.clone()), |role| role == GivenAs::Ordinary);
        let Summary { reads, pairs, bases, .. } = self.counted;
        self.rule = LongReads::among(pairs, reads - 2 * pairs, self.counted.long_stretches().0);
        self.withhold(is_ordinary)?;
        let candidates = [reads - self.counted.reads, bases - self.counted.bases];
        (self.rule, (self.withheld, self.counted)) = (LongReads::of_candidates(candidates, reads - 2 * pairs), before);
        self.withhold(is_ordinary)
    }

    /// Moves what is withheld of the lanes of some roles from the totals of the counted reads to their own.
    fn withhold(&mut self, is_wanted: impl Fn(GivenAs) -> bool) -> Result<()> {
        let reads = &self.given.reads;
        let has_any = |role| is_wanted(role) && self.least_withheld(role, false).is_some();
        if !self.lanes.iter().any(|lane| has_any(lane.given_as)) {
            return Ok(());
        }
        let visit = |totals: &mut LaneTotals, number, batch: &Batch| {
            if let Some(least) = self.least_in(number, batch) {
                let own = totals.entry(reads.lane_of(number)).or_default();
                own.merge(&batch.summary());
                own.subtract(&batch.shorter_than(least).summary());
            }
            Ok(())
        };
        let merge = |mut all: LaneTotals, more: LaneTotals| {
            more.iter().filter(|it| it.1.reads > 0).for_each(|(&lane, own)| all.entry(lane).or_default().merge(own));
            all
        };
        let own = self.given.scan_reads(|number| has_any(self.role_of(number)), LaneTotals::new, visit)?;
        let found = self.given.team.all_reduce(own.into_iter().fold(LaneTotals::new(), merge), merge)?;
        found.values().for_each(|summary| self.counted.subtract(summary));
        self.withheld.extend(found);
        Ok(())
    }

    /// The role of the lane that has the batch with this number.
    fn role_of(&self, number: usize) -> GivenAs {
        self.lanes[self.given.reads.lane_of(number)].given_as
    }

    /// The least length from which the single or paired reads in a lane of this role are withheld, if any are.
    fn least_withheld(&self, role: GivenAs, are_paired: bool) -> Option<usize> {
        if role.is_counted() { self.rule.least_len(role, are_paired) } else { Some(0) }
    }

    /// The same for the batch with this number.
    fn least_in(&self, number: usize, batch: &Batch) -> Option<usize> {
        self.least_withheld(self.role_of(number), batch.is_paired())
    }

    /// The lanes of which reads of this role are withheld, in the order in which they were given.
    fn lanes_of(&self, role: GivenAs) -> Vec<usize> {
        let of_withheld = |given_as: GivenAs| if given_as.is_counted() { GivenAs::LongReads } else { given_as };
        let lanes = self.withheld.keys().copied().filter(|&lane| of_withheld(self.lanes[lane].given_as) == role);
        let mut lanes = Vec::from_iter(lanes);
        lanes.sort_by_key(|&lane| self.lanes[lane].place);
        lanes
    }
}

impl BatchStore for SplitReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        let nothing = || Batch::from_reads([b""; 0], false);
        if self.unused.is_some() && self.role_of(number) == GivenAs::Ordinary {
            let (batch, given_as) = (
                self.given.reads.store.get(number)?,
                self.given.reads.lanes[self.given.reads.lane_of(number)].given_as,
            );
            return Ok(match self.rule.least_len(given_as, batch.is_paired()) {
                Some(0) if !batch.is_paired() => batch,
                least => least.map_or_else(nothing, |least| batch.with_lengths(least..)),
            });
        } else if self.unused.is_some() || !self.role_of(number).is_counted() {
            return Ok(nothing());
        }
        let batch = self.given.reads.store.get(number)?;
        Ok(self.least_in(number, &batch).map(|least| batch.shorter_than(least)).unwrap_or(batch))
    }
}

/// The reads of one role. Those that are counted are trimmed, and those that are withheld are as they were given.
pub struct RoleReads<'a> {
    /// The numbers of the lanes that have any, among [`Reads::lanes`], in the order in which they were given.
    pub lanes: Vec<usize>,
    /// The context whose reads include these. If they are withheld, it also has the options as they were given.
    pub source: &'a Context<'a>,
    /// It is given if they are withheld.
    split: Option<&'a SplitReads<'a>>,
}

impl Context<'_> {
    /// The reads of one role. This takes no step.
    pub fn reads_of(&self, role: GivenAs) -> RoleReads<'_> {
        match self.withheld {
            _ if role.is_counted() => RoleReads { lanes: self.reads.lanes_given_as(role), source: self, split: None },
            Some(split) => RoleReads { lanes: split.lanes_of(role), source: split.given, split: Some(split) },
            None => RoleReads { lanes: Vec::new(), source: self, split: None },
        }
    }

    /// Whether any lane of the job was given as Hi-C.
    pub fn has_hic(&self) -> bool {
        self.reads.lanes.iter().any(|lane| lane.given_as == GivenAs::HiC)
    }
}

impl RoleReads<'_> {
    /// Whether the job has none.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    /// The number of the reads in one of the lanes, and that of their bases.
    pub fn totals_of(&self, lane: usize) -> [u64; 2] {
        match self.split {
            Some(split) => [split.withheld[&lane].reads, split.withheld[&lane].bases],
            None => [self.source.reads.lengths[lane].reads(), self.source.reads.lengths[lane].bases()],
        }
    }

    /// The same for all lanes together.
    pub fn totals(&self) -> [u64; 2] {
        [0, 1].map(|kind| self.lanes.iter().map(|&lane| self.totals_of(lane)[kind]).sum())
    }

    /// Like [`Context::scan_reads`], for these reads alone. The whole team must call this.
    pub fn scan<S: Send>(
        &self,
        new_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, usize, &Batch) -> Result<()> + Sync,
    ) -> Result<Vec<S>> {
        let mut is_wanted = vec![false; self.source.reads.lanes.len()];
        self.lanes.iter().for_each(|&lane| is_wanted[lane] = true);
        let visit = |state: &mut S, number, batch: &Batch| match self.split.map(|it| it.least_in(number, batch)) {
            None | Some(Some(0)) => visit(state, number, batch),
            Some(Some(least)) => visit(state, number, &batch.with_lengths(least..)),
            Some(None) => Ok(()),
        };
        self.source.scan_reads(|number| is_wanted[self.source.reads.lane_of(number)], new_state, visit)
    }
}
