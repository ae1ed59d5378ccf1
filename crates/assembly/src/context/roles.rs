//! Gives each stage the reads of its roles.
//!
//! [`Roles::decide`] says what each lane is used for. The stages see one [`Part`] of the reads. All others are *withheld*: in
//! [`Context::reads`] their batches are empty, so that trimming, counting and the pairs need not know of them.
//! A stage asks for the reads of any role with [`Context::reads_of`].

use std::io;

use thresh_exchange::Result;
use thresh_reads::{Batch, Summary};
use thresh_rules::Options;
use thresh_rules::library::GivenAs;
use thresh_rules::roles::{Method, Part, Roles, Totals};
use thresh_rules::warning::Warning;

use super::Context;
use super::survey::{Divided, OfTeam};
use crate::checkpoint::digest;
use crate::reads::{BatchStore, Lane, Reads};

/// The reads of a job, divided into those that the stages see and those that are withheld.
#[derive(Clone)]
pub struct SplitReads<'a> {
    given: &'a Context<'a>,
    roles: Roles,
    divided: Divided,
    /// The part that the stages see.
    shown: Part,
    /// Their options.
    options: Options,
    /// The lanes as they see them.
    lanes: Vec<Lane>,
}

impl<'a> SplitReads<'a> {
    /// Divides the reads of `given`, and shows the short ones if there are any. The whole team must call this. It takes no step in a job
    /// of only short reads.
    pub fn new(given: &'a Context<'a>) -> Result<Self> {
        let lanes = Vec::from_iter(given.reads.lanes.iter().map(|lane| (lane.given_as, lane.totals)));
        let survey = OfTeam::new(given);
        let roles = survey.remembered(|| Roles::decide(given.options, &lanes, &survey))?;
        let divided = survey.divide(&roles)?;
        let has_long = divided.long.reads > 0;
        let options = if has_long { given.options.before_long_reads() } else { given.options.clone() };
        let with_role = |(lane, &given_as): (&Lane, _)| Lane { given_as, ..lane.clone() };
        let lanes = given.reads.lanes.iter().zip(&roles.lanes).map(with_role).collect();
        let short = Self { given, roles, divided, shown: Part::Short, options, lanes };
        Ok(short.for_overlaps().filter(|_| short.divided.short.reads == 0).unwrap_or(short))
    }

    /// The same with the long reads shown, if those are assembled by their overlaps.
    pub fn for_overlaps(&self) -> Option<Self> {
        let long = || Self { shown: Part::Long, options: self.given.options.clone(), ..self.clone() };
        (self.roles.method == Method::Overlaps).then(long)
    }

    pub(crate) fn shows_long_reads(&self) -> bool {
        self.shown == Part::Long
    }

    /// The bases of the short reads.
    pub(crate) fn short_bases(&self) -> u64 {
        self.divided.short.bases
    }

    /// They name the lanes that are not used.
    pub fn warnings(&self) -> Vec<Warning> {
        self.roles.warnings(|lane| self.lanes[lane].name.clone())
    }

    /// The context in which stages see only the reads that are shown.
    pub fn context(&self) -> Context<'_> {
        let reads = Reads { lanes: &self.lanes, ..self.given.reads.clone() };
        let all = Context { reads, withheld: None, node: self.given.node.clone(), ..*self.given };
        let summary: &Summary = if self.shows_long_reads() { &self.divided.long } else { &self.divided.short };
        if !self.shows_long_reads() && summary == all.reads.summary {
            return all;
        }
        // The stages see none of these, and yet what they save depends on all.
        let digest = digest(&(all.reads.digest, &self.roles, all.options.min_contig_len, self.shows_long_reads()));
        let reads = Reads { digest, summary, store: self, ..all.reads };
        Context { reads, withheld: Some(self), options: &self.options, ..all }
    }

    /// The totals of the reads of a role that is not counted, in one lane.
    fn totals_of(&self, role: GivenAs, lane: usize) -> Totals {
        match role {
            GivenAs::LongReads => self.divided.long_lanes[lane],
            _ if self.lanes[lane].given_as == role => self.lanes[lane].totals,
            _ => Totals::default(),
        }
    }

    /// The lanes that have reads of such a role, in the order in which they were given.
    fn lanes_of(&self, role: GivenAs) -> Vec<usize> {
        let mut lanes = Vec::from_iter((0..self.lanes.len()).filter(|&lane| self.totals_of(role, lane).reads > 0));
        lanes.sort_by_key(|&lane| self.lanes[lane].place);
        lanes
    }
}

impl BatchStore for SplitReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        let lane = self.given.reads.lane_of(number);
        if !self.roles.has(self.shown, lane) {
            return Ok(Batch::from_reads([b""; 0], false));
        }
        Ok(self.given.reads.store.get(number)?.part(self.shown, &self.roles, lane))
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
    role: GivenAs,
}

impl Context<'_> {
    /// The reads of one role. This takes no step.
    pub fn reads_of(&self, role: GivenAs) -> RoleReads<'_> {
        let (lanes, source, split) = match self.withheld {
            _ if role.is_counted() => (self.reads.lanes_given_as(role), self, None),
            Some(split) => (split.lanes_of(role), split.given, Some(split)),
            None => (Vec::new(), self, None),
        };
        RoleReads { lanes, source, split, role }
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
        match self.split.map(|split| split.totals_of(self.role, lane)) {
            Some(totals) => [totals.reads, totals.bases],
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
        let visit = |state: &mut S, number, batch: &Batch| match self.split.filter(|_| self.role == GivenAs::LongReads)
        {
            Some(split) => {
                visit(state, number, &batch.clone().part(Part::Long, &split.roles, self.source.reads.lane_of(number)))
            }
            None => visit(state, number, batch),
        };
        self.source.scan_reads(|number| is_wanted[self.source.reads.lane_of(number)], new_state, visit)
    }
}
