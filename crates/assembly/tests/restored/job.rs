//! Runs all stages on a team in memory, which saves as much as a team of several hosts under churn does.

use std::io;

use parking_lot::Mutex;
use thresh_assembly::{
    BatchStore, Context, Course, Finished, Lane, Node, PairsMemo, Phase, Progress, Reads, SampleMemo, SplitReads,
    Tables, TailCache, TrimmedReads, Tuning, Workload,
};
use thresh_exchange::{Result, Team};
use thresh_graph::{Sequences, Text};
use thresh_reads::{Batch, Summary};
use thresh_rules::Options;
use thresh_rules::library::GivenAs;
use thresh_rules::roles::Totals;

use crate::saves::{Save, Saves};

/// What a node keeps from one team to the next.
pub type Memory = Mutex<(TailCache, SampleMemo, Tables, PairsMemo)>;

pub struct Job {
    options: Options,
    batches: Vec<Batch>,
    lanes: Vec<Lane>,
    summary: Summary,
    regroups: bool,
}

/// What a team has left.
pub struct Attempt {
    pub saves: Vec<Save>,
    /// The text of each result and then the figures, unless the team was interrupted.
    pub results: Option<Vec<Vec<u8>>>,
}

impl Job {
    pub fn new(options: Options) -> Self {
        Self {
            options: Options { gfa: true, ..options },
            batches: Vec::new(),
            lanes: Vec::new(),
            summary: Summary::default(),
            regroups: false,
        }
    }

    pub fn regrouping(self) -> Self {
        Self { regroups: true, ..self }
    }

    pub fn with_lane(mut self, given_as: GivenAs, batches: Vec<Batch>) -> Self {
        let (place, first) = (self.lanes.len(), self.batches.len());
        batches.iter().for_each(|batch| self.summary.merge(&batch.summary()));
        let totals = batches.iter().map(|it| it.summary().totals()).fold(Totals::default(), Totals::merge);
        self.batches.extend(batches);
        let name = place.to_string();
        self.lanes.push(Lane {
            files: vec![name.clone()],
            name,
            place,
            given_as,
            totals,
            batches: first..self.batches.len(),
        });
        self
    }

    /// Has a node for each of the `memories` go on from some saves, until there would be more than `most` of those.
    pub fn attempt(&self, memories: &[Memory], saved: &[Save], most: usize) -> Attempt {
        let shares = Team::run_with_own_pools(&vec![1 << 30; memories.len()], 1, |team| {
            let saves = Saves { team, all: saved.to_vec().into(), most };
            (self.run(team, &saves, &memories[team.rank()]).ok(), saves.all.into_inner())
        });
        let (results, saves): (Vec<_>, Vec<_>) = shares.into_iter().unzip();
        let join = |a: Vec<Vec<u8>>, b: Vec<_>| a.into_iter().zip(b).map(|(a, b)| [a, b].concat()).collect();
        Attempt {
            saves: saves.into_iter().min_by_key(Vec::len).unwrap(),
            results: results.into_iter().reduce(|a, b| Some(join(a?, b?))).flatten(),
        }
    }

    fn run(&self, team: &Team, saves: &Saves, memory: &Memory) -> Result<Vec<Vec<u8>>> {
        let (Self { options, batches, lanes, summary, regroups }, nodes) = (self, team.size());
        let share = (team.rank()..batches.len()).step_by(nodes).collect();
        let workload = Workload { bases: summary.bases, nodes, threads: 1, ..Workload::default() };
        let given = Context {
            team,
            options,
            reads: Reads {
                digest: 1,
                summary,
                batches: batches.len(),
                lanes,
                lengths: &[],
                share,
                regrouped: None,
                store: self,
            },
            withheld: None,
            checkpoints: saves,
            progress: &Unwatched,
            node: Node { ids: &Vec::from_iter(0..nodes), spans_hosts: true, memory: 2 << 30, workload },
            tuning: Tuning {
                group_shards: None,
                regroups: *regroups,
                balance_from_batches: batches.len() + 1,
                follows_another_team: true,
                is_under_churn: true,
            },
        };
        let (tails, sampled, tables, pairs) = &*memory.lock();
        let split = SplitReads::new(&given)?;
        let short = split.context();
        let trimmed = TrimmedReads::new(&short, tails)?;
        self.results(team, &thresh_assembly::assemble(&trimmed.context(), sampled, tables, pairs)?)
    }

    fn results(&self, team: &Team, finished: &Finished) -> Result<Vec<Vec<u8>>> {
        let (Sequences { contigs, alternates, scaffolds, .. }, options) = (&finished.sequences, &self.options);
        let mut texts = vec![
            Text::of_contigs(team, contigs, options)?,
            Text::of_table(team, contigs, finished.scale, options)?,
            Text::of_alternates(team, alternates.as_ref().unwrap(), contigs, options)?,
            Text::of_graph(team, &finished.graph, contigs, options)?,
        ];
        if let Some(scaffolds) = scaffolds {
            texts.extend(Text::of_scaffolds(team, scaffolds, options)?);
        }
        let (_, measured) = thresh_assembly::measure(team, finished, self.summary.reads)?;
        let mut statistics = finished.statistics.clone();
        // These measure the work, which depends on the team.
        statistics.tally.inserts = 0;
        statistics.rounds.iter_mut().for_each(|round| round.join_rounds = 0);
        let figures = postcard::to_stdvec(&(statistics, format!("{measured:?}"))).unwrap();
        let figures = if team.rank() == 0 { figures } else { Vec::new() };
        Ok(texts.iter().map(|it| it.to_vec().unwrap()).chain([figures]).collect())
    }
}

impl BatchStore for Job {
    fn get(&self, number: usize) -> io::Result<Batch> {
        Ok(self.batches[number].clone())
    }
}

struct Unwatched;

impl Progress for Unwatched {
    fn begin_stage(&self, _: u16) {}
    fn set_course(&self, _: Course) {}
    fn enter(&self, _: usize, _: Phase) {}
    fn expect(&self, _: usize) {}
    fn advance(&self) {}
    fn note_scatter(&self, _: u64, _: u64, _: u64) {}
    fn note_inserts(&self, _: u64) {}

    fn fail(&self, message: String) {
        panic!("{message}");
    }
}
