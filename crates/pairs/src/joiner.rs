//! The steps from a graph to contigs and scaffolds, in order, and what they hand on to each other.

use std::cell::{Cell, OnceCell};

use thresh_dna::with_width;
use thresh_exchange::{Result, Team};
use thresh_graph::{Circles, Contigs, Sequences, StoredContigs, UnitigGraph};
use thresh_rules::pairs::distant::DistantPairs;
use thresh_rules::pairs::{Inserts, MOST_LATER_EXTENSIONS, PairRules, Unusable};

use crate::distant::Distant;
use crate::evidence::{Evidence, Pass, PassStore, Passes, Recruiter};
use crate::layout::{Figures, Layout, OpenEnds};
use crate::placing::{Batches, LaneSamples, LazyIndex, PlacedReads, measure_inserts};
use crate::setting::Setting;
use crate::totals::Totals;
use crate::{Memo, Outcome, Waypoints, scaffolds};

/// A team under churn places its reads in so many portions.
const PORTIONS_UNDER_CHURN: usize = 3;

/// What a [`Joiner`] works on, and where it keeps its work. If the team is interrupted, each node should pass the same `memo` and
/// `store` to the next attempt.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// The graph whose unitigs are joined.
    pub graph: &'a UnitigGraph,
    /// What its depths have shown.
    pub rules: &'a PairRules,
    /// This node's share of the reads.
    pub batches: &'a Batches<'a>,
    /// What this node remembers.
    pub memo: &'a Memo,
    /// Keeps the passes of extension.
    pub store: &'a dyn PassStore,
    /// Keeps the placements.
    pub waypoints: &'a dyn Waypoints,
    /// Counts what the steps must conserve. The contigs may be published only if that adds up.
    pub totals: &'a Totals,
}

/// The steps of [`Joiner::spell`], which are announced as they begin.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The reads are sent to the ends that recruit them.
    Recruit,
    /// The ends of the anchors are extended and joined.
    Extend,
    /// The chains of anchors are spelt out as contigs.
    Spell,
}

/// Pairs whose inserts are known. They [join](Self::spell) the unitigs into contigs, and later [order](Self::scaffold) those, or
/// any that another stage has made of them.
pub struct Joiner<'a> {
    input: Input<'a>,
    index: LazyIndex<'a>,
    /// A team that knows the inserts needs the placements only to recruit, and for the scaffolds.
    placed: OnceCell<PlacedReads>,
    /// They are looked for while the reads are placed, since that has reductions to ride on.
    circles: Cell<Option<Circles>>,
    /// The inserts, as measured in the graph.
    pub inserts: Inserts,
    /// The inserts of each lane, the distant pairs included.
    pub lanes: LaneSamples,
    /// The pairs that were found to lie far apart, if they are left out.
    pub distant: Option<DistantPairs>,
}

impl<'a> Input<'a> {
    fn index(self) -> LazyIndex<'a> {
        LazyIndex::new(self.graph, self.rules, self.totals, &self.memo.index)
    }

    /// Places the reads, unless they are `known`.
    fn place<'k>(self, team: &Team, index: &LazyIndex, known: &'k OnceCell<PlacedReads>) -> Result<&'k PlacedReads> {
        self.place_after(team, index, known, &|| Ok(()))
    }

    /// The same, with something to do `first`, on whose steps the first reduction can ride.
    fn place_after<'k>(
        self,
        team: &Team,
        index: &LazyIndex,
        known: &'k OnceCell<PlacedReads>,
        first: &dyn Fn() -> Result<()>,
    ) -> Result<&'k PlacedReads> {
        if known.get().is_none() {
            let (batches, memo) = (self.batches, &self.memo.placements);
            let portions = if self.store.is_under_churn() { PORTIONS_UNDER_CHURN } else { 1 };
            self.waypoints.restore_placements()?;
            _ = known.set(
                with_width!(self.rules.k, W => PlacedReads::place::<W>(team, index, batches, memo, portions, first))?,
            );
        }
        Ok(known.get().expect("it has been set"))
    }
}

impl<'a> Joiner<'a> {
    /// Measures the inserts, or says why the pairs cannot be used.
    pub fn new(team: &Team, input: Input<'a>) -> Result<Result<Self, Unusable>> {
        Self::after_index(team, input, || Ok(()))
    }

    /// The same, with a call before any read is touched. If the index is sure to be needed, it has been built by then.
    pub fn after_index(
        team: &Team,
        input: Input<'a>,
        on_indexed: impl Fn() -> Result<()>,
    ) -> Result<Result<Self, Unusable>> {
        let (index, placed, circles) = (input.index(), OnceCell::new(), Cell::new(None));
        let (sample, lanes) = match input.waypoints.inserts() {
            Some(saved) => on_indexed().map(|()| saved)?,
            None => {
                let loops = input.graph.loops(team)?;
                let build = || with_width!(input.rules.k, W => index.get::<W>(team)).and_then(|_| on_indexed());
                let placed = match input.store.follows_another_team() {
                    true => on_indexed().and_then(|()| input.place(team, &index, &placed))?,
                    false => input.place_after(team, &index, &placed, &build)?,
                };
                circles.set(Some(loops.circles(team)?));
                let measured = measure_inserts(team, input.graph, placed, input.batches)?;
                input.waypoints.save_placements(&Vec::from_iter(placed.batches.iter().map(|it| it.0)), &measured)?;
                measured
            }
        };
        Ok(sample.inserts().map(|inserts| Self { input, index, placed, circles, inserts, lanes, distant: None }))
    }

    /// Extends and joins the anchors. Gives this node's lists of the contigs and of the alternates, and its share of the figures.
    pub fn spell(&self, team: &Team, announce: &dyn Fn(Step)) -> Result<([Vec<StoredContigs>; 2], Figures)> {
        let (Input { rules, batches, memo, store, .. }, setting, index) = (self.input, self.setting(), &self.index);
        announce(Step::Recruit);
        let placed = || self.input.place(team, index, &self.placed);
        let recruiter = Recruiter::new(setting, &placed, batches);
        let layout = with_width!(rules.k, W => extend::<W>(team, setting, index, recruiter, memo, store, announce))?;
        let spanning = rules.uses_spans().then(placed).transpose()?;
        // A later team needs the index for the scaffolds, to place the batches of a lost node. Mate pairs need its room.
        if team.pool().is_short() || !batches.mate_libraries.is_empty() {
            index.free();
        }
        let mut joins = layout.join(team)?;
        if rules.is_mostly_unique {
            joins.join_overlaps(team)?;
        }
        if let Some(placed) = spanning {
            joins.use_spans(team, placed)?;
        }
        announce(Step::Spell);
        joins.spell(team, self.circles.take().map_or_else(|| setting.graph.circles(team), |it| it.get(team))?)
    }

    /// Finds the pairs that lie far apart in the contigs, if there are so many that the unitigs must be joined again without them.
    pub fn find_distant_pairs(&self, team: &Team, contigs: &Contigs) -> Result<Option<Distant>> {
        let Input { rules, batches, .. } = self.input;
        match self.inserts.may_have_distant_pairs() || batches.looks_ligated {
            true => Distant::find(team, rules, batches, contigs),
            false => Ok(None),
        }
    }

    /// Gives `work` a joiner of the other pairs, which has a `store` of its own.
    pub fn without<T>(
        self,
        team: &Team,
        distant: Distant,
        store: &dyn PassStore,
        work: impl FnOnce(Joiner) -> Result<T>,
    ) -> Result<Result<T, Unusable>> {
        let Self { input, index, placed, lanes, .. } = self;
        drop((index, placed));
        let batches = &Batches {
            get: &|number| distant.hide(number, (input.batches.get)(number)?),
            may_move: false,
            ..*input.batches
        };
        match Joiner::new(team, Input { batches, memo: &Memo::default(), store, waypoints: &(), ..input })? {
            Ok(second) => work(Joiner { lanes, distant: Some(distant.counts), ..second }).map(Ok),
            Err(unusable) => Ok(Err(unusable)),
        }
    }

    /// Adds the scaffolds to the sequences. `figures` are this node's share of those of [`Self::spell`].
    pub fn scaffold(&self, team: &Team, sequences: &mut Sequences, figures: Figures) -> Result<Outcome> {
        let Input { rules, batches, totals, .. } = self.input;
        // Some nodes may have freed the earlier index while others have kept it, and all must build one together.
        let placed = self.input.place(team, &self.input.index(), &self.placed)?;
        scaffolds::add(team, rules, Some((self.setting(), placed)), batches, sequences, (totals, figures))
    }

    fn setting(&self) -> Setting<'_> {
        let Input { graph, rules, totals, .. } = self.input;
        Setting { graph, rules, inserts: &self.inserts, totals }
    }
}

/// Runs the passes of extension that are not in the `store`, and connects the anchors by all of them.
fn extend<'a, const W: usize>(
    team: &Team,
    setting: Setting<'a>,
    index: &LazyIndex,
    mut recruiter: Recruiter,
    memo: &Memo,
    store: &dyn PassStore,
    announce: &dyn Fn(Step),
) -> Result<Layout<'a>> {
    let (mut evidence, on_recruited) = (Evidence::new(team, setting)?, || announce(Step::Extend));
    let (first, pass) = (store.find(Passes::First)?, |number| Pass { number, index, store });
    let is_restored = first.is_some();
    let changes = if let Some(saved) = first {
        evidence.restore(team, saved).inspect(|_| on_recruited())?
    } else if let Some(saved) = store.find(Passes::WithoutPaths(0))? {
        on_recruited();
        evidence.finish_pass::<W>(team, index, saved)?
    } else {
        evidence.extend::<W>(team, pass(0), &mut recruiter, &memo.first_extensions, on_recruited)?
    };
    if !is_restored {
        evidence.save(store, Passes::First, 0)?;
    }
    let (mut layout, mut before, mut done) = (Layout::of(team, evidence, changes)?, None, 0);
    let later = (1..=MOST_LATER_EXTENSIONS).map(Passes::SomeLater).chain([Passes::Later]);
    for passes in later.rev().filter(|_| is_restored) {
        let Some(saved) = store.find(passes)? else { continue };
        (before, done) = (Some(OpenEnds::restored(saved.open)), passes.number() / 2);
        let changes = layout.evidence.restore(team, saved)?;
        layout.renew(team, changes)?;
        if passes == Passes::Later {
            return Ok(layout);
        }
        break;
    }
    for number in done + 1..=MOST_LATER_EXTENSIONS {
        let (open, changes) = if let Some(saved) = store.find(Passes::WithoutPaths(number))? {
            (OpenEnds::restored(saved.open), layout.evidence.finish_pass::<W>(team, index, saved)?)
        } else if let Some((open, requests)) = layout.requests_of_open_ends(team, before)? {
            (open, layout.evidence.extend_again::<W>(team, pass(number), &recruiter, requests, open.count)?)
        } else {
            break;
        };
        if store.is_under_churn() {
            layout.evidence.save(store, Passes::SomeLater(number), open.count)?;
        }
        layout.renew(team, changes)?;
        before = Some(open);
    }
    layout.evidence.save(store, Passes::Later, 0)?;
    Ok(layout)
}
