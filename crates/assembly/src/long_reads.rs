//! Keeps the long reads from all other stages, and joins the contigs by them.
//!
//! [`thresh_rules::long_reads`] describes the steps, and [`thresh_long_reads`] carries them out.

use std::collections::BTreeMap;
use std::io;

use thresh_exchange::Result;
use thresh_graph::{Sequences, StoredContigs, UnitigGraph};
use thresh_long_reads::{Collector, Joined};
use thresh_reads::{Batch, Summary};
use thresh_report::{Library, LongReadUse, UsedFor};
use thresh_rules::Options;
use thresh_rules::library::{GivenAs, Kind};
use thresh_rules::long_reads::spelling::Figures;
use thresh_rules::long_reads::{LongReads, Survey};
use thresh_rules::pairs::PairRules;
use thresh_rules::warning::Code;

use crate::context::Context;
use crate::contigs::Statistics;
use crate::progress::Phase;
use crate::reads::{BatchStore, Lane, Reads, WorkStealing};
use crate::stage::digest;

/// The long reads are placed, and the gaps that they span are filled.
const SPAN: Phase = Phase::named("span");

/// The reads of a job, divided into the long ones and the others.
pub struct SplitReads<'a> {
    given: &'a Context<'a>,
    rule: LongReads,
    /// Those of the other stages, if there are long reads.
    options: Options,
    lanes: Vec<Lane>,
    /// The totals of the long reads in each lane that has any.
    long: BTreeMap<usize, Summary>,
    short: Summary,
}

/// What the long reads have shown and done.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Outcome(Survey, Figures);

impl<'a> SplitReads<'a> {
    /// Finds the long reads among those of `given`. The whole team must call this. It takes no step in a job that has none.
    pub fn new(given: &'a Context<'a>) -> Result<Self> {
        let (lanes, short) = (given.reads.lanes.to_vec(), given.reads.summary.clone());
        let options = given.options.before_long_reads();
        let mut reads = Self { given, rule: LongReads::AS_GIVEN, options, lanes, long: BTreeMap::new(), short };
        if !given.options.unitigs {
            reads.take_from(GivenAs::LongReads)?;
            let Summary { reads: all, pairs, .. } = reads.short;
            reads.rule = LongReads::among(pairs, all - 2 * pairs, reads.short.long_stretches().0);
            let before = (reads.long.clone(), reads.short.clone());
            reads.take_from(GivenAs::Ordinary)?;
            let candidates = [all - reads.short.reads, before.1.bases - reads.short.bases];
            (reads.rule, (reads.long, reads.short)) = (LongReads::of_candidates(candidates, all - 2 * pairs), before);
            reads.take_from(GivenAs::Ordinary)?;
        }
        // Long reads alone are assembled like any others.
        if reads.long.is_empty() || reads.short.reads == 0 {
            (reads.long, reads.short) = (BTreeMap::new(), given.reads.summary.clone());
            reads
                .lanes
                .iter_mut()
                .filter(|it| it.given_as == GivenAs::LongReads)
                .for_each(|it| it.given_as = GivenAs::Ordinary);
        }
        Ok(reads)
    }

    /// The context in which stages see only the other reads.
    pub fn context(&self) -> Context<'_> {
        let reads = Reads { lanes: &self.lanes, ..self.given.reads.clone() };
        let all = Context { reads, long_reads: None, node: self.given.node.clone(), ..*self.given };
        if self.long.is_empty() {
            return all;
        }
        // The stages see neither of these, and yet what they save depends on both.
        let digest = digest(&(all.reads.digest, Vec::from_iter(self.long.keys()), all.options.min_contig_len));
        let reads = Reads { digest, summary: &self.short, store: self, ..all.reads };
        Context { reads, long_reads: Some(self), options: &self.options, ..all }
    }

    /// The bases of the long reads for each thousand of the others.
    pub(crate) fn per_mille(&self) -> u64 {
        (1000 * self.long.values().map(|it| it.bases).sum::<u64>()).div_ceil(self.short.bases.max(1))
    }

    /// Moves the long reads in the lanes that were given as one thing from the totals of the others to their own.
    fn take_from(&mut self, given_as: GivenAs) -> Result<()> {
        let reads = &self.given.reads;
        if self.rule.least_len(given_as, false).is_none() || reads.lanes_given_as(given_as).is_empty() {
            return Ok(());
        }
        let visit = |totals: &mut BTreeMap<usize, Summary>, number, batch: &Batch| {
            if let Some(least) = self.least_len(number, batch) {
                let own = totals.entry(reads.lane_of(number)).or_default();
                own.merge(&batch.summary());
                own.subtract(&batch.shorter_than(least).summary());
            }
            Ok(())
        };
        let merge = |mut all: BTreeMap<usize, Summary>, more: BTreeMap<usize, Summary>| {
            more.iter().filter(|it| it.1.reads > 0).for_each(|(&lane, own)| all.entry(lane).or_default().merge(own));
            all
        };
        let own = self.given.scan_reads(|number| reads.given_as(number) == given_as, BTreeMap::new, visit)?;
        let found = self.given.team.all_reduce(own.into_iter().fold(BTreeMap::new(), merge), merge)?;
        found.values().for_each(|summary| self.short.subtract(summary));
        self.long.extend(found);
        Ok(())
    }

    fn least_len(&self, number: usize, batch: &Batch) -> Option<usize> {
        self.rule.least_len(self.given.reads.given_as(number), batch.is_paired())
    }

    /// Joins the contigs in the lists of all nodes. The whole team must call this.
    pub(crate) fn join(
        &self,
        graph: &UnitigGraph,
        rules: &PairRules,
        [contigs, alternates]: [Vec<StoredContigs>; 2],
    ) -> Result<(Sequences, Outcome)> {
        let Context { team, reads, options, .. } = self.given;
        self.given.enter(rules.k, SPAN);
        let collect = |collector: &mut Collector, number, batch: &Batch| {
            let least = self.least_len(number, batch).unwrap_or(usize::MAX);
            batch.packed_reads().filter(|read| read.len() >= least).try_for_each(|read| collector.add(team, read))
        };
        let has_any = |number| self.long.contains_key(&reads.lane_of(number));
        let collectors = self.given.scan_reads(has_any, Collector::default, collect)?;
        let Joined { lists, survey, figures, totals } =
            thresh_long_reads::join(team, graph, rules, options, contigs, collectors)?;
        totals.iter().try_for_each(|total| self.given.verify(total.what, total.found, total.expected))?;
        Ok((Sequences::of_lists(team, graph, lists, alternates)?, Outcome(survey, figures)))
    }

    /// Adds the long reads to the figures, and warns if they could not be used.
    pub(crate) fn record(&self, Outcome(survey, figures): Outcome, statistics: &mut Statistics) {
        let (reads, bases) = self.long.values().fold((0, 0), |(reads, bases), it| (reads + it.reads, bases + it.bases));
        let mut lanes = Vec::from_iter(self.long.keys().map(|&lane| &self.lanes[lane]));
        lanes.sort_by_key(|lane| lane.place);
        statistics.libraries.push(Library {
            kind: Kind::Long,
            used_for: if survey.verdict().is_ok() { UsedFor::Contigs } else { UsedFor::Nothing },
            lanes: lanes.iter().map(|lane| lane.files.clone()).collect(),
            reads,
            bases,
            read_lengths: vec![(bases + reads / 2) / reads],
            inserts: None,
        });
        statistics.long_reads = Some(LongReadUse::new(reads, bases, &survey, figures));
        statistics.warnings.extend(Code::UnusedLongReads.if_any(survey.verdict().err()));
    }
}

impl BatchStore for SplitReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        if self.given.reads.given_as(number) == GivenAs::LongReads {
            return Ok(Batch::from_reads([b""; 0], false));
        }
        let batch = self.given.reads.store.get(number)?;
        Ok(self.least_len(number, &batch).map(|least| batch.shorter_than(least)).unwrap_or(batch))
    }

    fn begin_scan(&self, is_wanted: &dyn Fn(usize) -> bool) -> Box<dyn WorkStealing + '_> {
        self.given.reads.store.begin_scan(is_wanted)
    }
}
