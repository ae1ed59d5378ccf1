//! What each node has used in each step, and the same on one clock.

use std::fmt::Write;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::median;

/// Times are kept in this unit, and sizes in kilobytes, so that most take a byte or two on their way to rank 0.
const TICK: Duration = Duration::from_micros(100);

/// Which step of a job this is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepName {
    /// The number of its team.
    pub epoch: u64,
    /// Its number in that team, from 1.
    pub step: u32,
    /// The phases that began since the step before, with commas between them, or else the one that went on.
    pub phase: String,
    /// `reduce`, `gather` or `scan`, or for an exchange `light` or `full`.
    pub kind: String,
    /// The crate, file and line that asked for it.
    pub place: String,
}

/// What one node has used from the end of one step to the end of the next.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StepUse {
    epoch: u32,
    step: u32,
    figures: [u32; Self::FIGURES],
}

impl StepUse {
    /// How many running totals a node keeps.
    pub const FIGURES: usize = 9;

    /// Takes a node's running totals.
    ///
    /// The `times` are those since its start; at barriers; of the processor, for this process; of that, at barriers; and of
    /// its cores, while they ran any program, were idle for a disk, and were stolen. The `bytes` are those sent and received.
    pub fn totals(times: [Duration; 7], bytes: [u64; 2]) -> [u64; Self::FIGURES] {
        let ticks = times.map(|time| (time.as_nanos() / TICK.as_nanos()) as u64);
        std::array::from_fn(|at| ticks.get(at).copied().unwrap_or_else(|| bytes[at - ticks.len()] / 1000))
    }

    /// What lies between two such totals.
    pub fn between((epoch, step): (u64, u32), earlier: [u64; Self::FIGURES], later: [u64; Self::FIGURES]) -> Self {
        let figures = std::array::from_fn(|at| later[at].saturating_sub(earlier[at]).try_into().unwrap_or(u32::MAX));
        Self { epoch: epoch as u32, step, figures }
    }

    fn time(&self, at: usize) -> f64 {
        f64::from(self.figures[at]) * TICK.as_secs_f64()
    }

    /// The length of the step.
    pub fn seconds(&self) -> f64 {
        self.time(0)
    }

    /// The seconds of it that the node spent at the barrier.
    pub fn waited(&self) -> f64 {
        self.time(1)
    }

    pub(super) fn cpu(&self) -> f64 {
        self.time(2)
    }

    pub(super) fn cpu_waiting(&self) -> f64 {
        self.time(3)
    }

    /// The processor time of other programs and of the kernel. It is counted in coarse ticks, and so can be negative.
    pub(super) fn other_cpu(&self) -> f64 {
        self.time(4) - self.cpu()
    }

    pub(super) fn disk(&self) -> f64 {
        self.time(5)
    }

    pub(super) fn stolen(&self) -> f64 {
        self.time(6)
    }

    pub(super) fn sent(&self) -> f64 {
        1e3 * f64::from(self.figures[7])
    }

    pub(super) fn received(&self) -> f64 {
        1e3 * f64::from(self.figures[8])
    }
}

/// The steps of one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeSteps {
    /// Its number in the job.
    pub node: usize,
    /// The host that it ran on.
    pub host: String,
    /// The cores that it could keep busy.
    pub cores: u32,
    /// In the order in which it took them.
    pub steps: Vec<StepUse>,
}

/// The steps of a job, on the clock of rank 0. It has those in which rank 0 took part.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    pub(super) names: Vec<StepName>,
    pub(super) nodes: Vec<NodeSteps>,
    /// For each node, when its first step began.
    starts: Vec<f64>,
}

/// One node's part in one step.
#[derive(Clone, Copy)]
pub(super) struct Turn<'a> {
    pub rank: usize,
    pub node: &'a NodeSteps,
    pub used: &'a StepUse,
    /// When the node left the step before.
    pub begin: f64,
}

impl Turn<'_> {
    pub fn end(&self) -> f64 {
        self.begin + self.used.seconds()
    }

    /// When it reached the barrier.
    pub fn done(&self) -> f64 {
        self.end() - self.used.waited()
    }

    pub fn cores(&self) -> f64 {
        self.node.cores.max(1).into()
    }
}

impl Trace {
    /// Takes the names from rank 0, and the nodes in the order of their ranks.
    ///
    /// The nodes started at different times, but they leave most steps together. So each node's clock is set by the median
    /// difference between its ends of the steps and those of rank 0.
    pub fn new(names: Vec<StepName>, nodes: Vec<NodeSteps>) -> Self {
        let mut trace = Self { names, starts: vec![0.0; nodes.len()], nodes };
        let mut differences = vec![Vec::new(); trace.nodes.len()];
        for (_, parts) in trace.steps() {
            parts.iter().for_each(|part| differences[part.rank].push((parts[0].end() - part.end()) as f32));
        }
        trace.starts = differences.into_iter().map(|it| median(it.into_iter().map(f64::from))).collect();
        trace
    }

    /// Each step, with the parts of the nodes that have a record of it. There is at least one.
    pub(super) fn steps(&self) -> impl Iterator<Item = (&StepName, Vec<Turn<'_>>)> {
        let mut rests = Vec::from_iter(self.nodes.iter().zip(&self.starts).map(|(it, &start)| (&it.steps[..], start)));
        let steps = self.names.iter().map(move |name| {
            let (wanted, mut parts) = ((name.epoch as u32, name.step), Vec::new());
            for (rank, (rest, begin)) in rests.iter_mut().enumerate() {
                while let [used, later @ ..] = *rest
                    && (used.epoch, used.step) <= wanted
                {
                    if (used.epoch, used.step) == wanted {
                        parts.push(Turn { rank, node: &self.nodes[rank], used, begin: *begin });
                    }
                    (*rest, *begin) = (later, *begin + used.seconds());
                }
            }
            (name, parts)
        });
        steps.filter(|(_, parts)| !parts.is_empty())
    }

    /// The text of `steps.tsv`, with a row for each step and node. Its steps are numbered through all epochs.
    pub fn tsv(&self) -> String {
        let mut text = "step\tphase\tkind\tplace\trank\tbegin_ms\tdone_ms\tend_ms\tcpu_ms\tstolen_ms\tsent_kb\t\
                        received_kb\tother_cpu_ms\tdisk_ms\tepoch\thost\n"
            .to_owned();
        for (number, (StepName { epoch, phase, kind, place, .. }, parts)) in (1..).zip(self.steps()) {
            for part @ Turn { rank, node, used, begin } in parts {
                let ms = |seconds: f64| (1e3 * seconds).round() as i64;
                let [begin, done, end] = [begin, part.done(), part.end()].map(ms);
                let [cpu, stolen, other, disk] = [used.cpu(), used.stolen(), used.other_cpu(), used.disk()].map(ms);
                let ([.., sent, received], host) = (used.figures, node.host.escape_debug());
                writeln!(
                    text,
                    "{number}\t{phase}\t{kind}\t{place}\t{rank}\t{begin}\t{done}\t{end}\t{cpu}\t{stolen}\t{sent}\t\
                     {received}\t{other}\t{disk}\t{epoch}\t{host}"
                )
                .expect("a string takes any text");
            }
        }
        text
    }
}
