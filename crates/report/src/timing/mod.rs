//! Where the time of a job went: the `timing` of `run.json`.
//!
//! A job is a sequence of collective *steps*, each of which ends at a barrier. A step begins when the median node leaves
//! the one before, and a node is *done* with it when it reaches the barrier. A phase, and the job, add up their steps.
//! The *tail* of a step is the time from when 90% of the nodes are done until the last one is.

mod cards;
mod cores;
mod holdups;
#[cfg(test)]
mod tests;
mod trace;

use std::ops::AddAssign;

use serde::{Deserialize, Serialize, Serializer};

pub(crate) use self::cards::cards;
use self::cores::Network;
pub use self::cores::{CoreUse, Limit};
pub use self::holdups::{Cause, Holdup, Holdups};
pub use self::trace::{NodeSteps, StepName, StepUse, Trace};

/// Where the time of a job went, until its figures were gathered. The last few steps of publishing come after that.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timing {
    /// The least time in which these hosts could do the same work.
    pub limit: Limit,
    /// The whole job.
    pub total: Stretch,
    /// Each phase, in the order in which they first ran. The time that a fault has cost before the next team began is in `start`.
    pub phases: Vec<Stretch>,
    /// Who was last, and why.
    pub holdups: Holdups,
    /// Each step.
    pub steps: Vec<StepTime>,
    /// The figures of each step and node, which only `steps.tsv` holds.
    #[serde(skip)]
    pub trace: Trace,
}

/// The steps of one phase, or of all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stretch {
    /// The [phase](StepName::phase), or `all`.
    pub phase: String,
    /// The number of steps.
    pub steps: usize,
    /// The sums of their times.
    #[serde(flatten)]
    pub times: Times,
    /// What the cores did until 90% of the nodes were done, as shares of 1.
    pub shares: CoreUse,
}

/// The seconds from the beginning of a step.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Times {
    /// Until its end.
    #[serde(serialize_with = "briefly")]
    pub seconds: f64,
    /// Until half of the nodes were done.
    #[serde(serialize_with = "briefly")]
    pub half_done: f64,
    /// Until 90% were, or all but one if there are under ten.
    #[serde(serialize_with = "briefly")]
    pub most_done: f64,
    /// Until the last was. The rest is the time that the barrier and the last messages took.
    #[serde(serialize_with = "briefly")]
    pub last_done: f64,
}

impl AddAssign for Times {
    fn add_assign(&mut self, other: Self) {
        self.seconds += other.seconds;
        self.half_done += other.half_done;
        self.most_done += other.most_done;
        self.last_done += other.last_done;
    }
}

/// One step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StepTime {
    /// Which one.
    #[serde(flatten)]
    pub name: StepName,
    /// Its times.
    #[serde(flatten)]
    pub times: Times,
    /// The processor time of the mean node.
    #[serde(serialize_with = "briefly")]
    pub cpu_seconds: f64,
    /// What the mean node sent.
    pub sent_bytes: u64,
    /// The node that was done last.
    pub last_node: usize,
    /// Why it was.
    pub cause: Cause,
}

impl Timing {
    /// Sums up a trace.
    pub fn new(trace: Trace) -> Self {
        let network = Network::measure(&trace);
        let (mut phases, mut steps, mut origin) = (Vec::<Stretch>::new(), Vec::new(), 0.0);
        for (name, parts) in trace.steps() {
            let end = median(parts.iter().map(|part| part.end())).max(origin);
            let mut arrivals = Vec::from_iter(parts.iter().map(|part| (part.done().clamp(origin, end) - origin, part)));
            arrivals.sort_by(|a, b| a.0.total_cmp(&b.0));
            let (count, &(last_done, last)) = (parts.len(), arrivals.last().expect("a step has a part"));
            let done = |tenths: usize| arrivals[(tenths * count / 10).max(1) - 1].0;
            let times = Times { seconds: end - origin, half_done: done(5), most_done: done(9), last_done };
            let at = phases.iter().position(|it| it.phase == name.phase).unwrap_or_else(|| {
                phases.push(Stretch { phase: name.phase.clone(), ..Stretch::default() });
                phases.len() - 1
            });
            let mut used = CoreUse::default();
            arrivals.iter().for_each(|&(done, part)| used += CoreUse::of(part, done, &times, &network));
            phases[at].add(1, times, used);
            let mean = |figure: fn(&StepUse) -> f64| parts.iter().map(|it| figure(it.used)).sum::<f64>() / count as f64;
            steps.push(StepTime {
                name: name.clone(),
                times,
                cpu_seconds: mean(StepUse::cpu),
                sent_bytes: mean(StepUse::sent) as u64,
                last_node: last.node.node,
                cause: Cause::of(last, &parts, origin, &times, &network),
            });
            origin = end;
        }
        let mut total = Stretch { phase: "all".to_owned(), ..Stretch::default() };
        phases.iter().for_each(|phase| total.add(phase.steps, phase.times, phase.shares));
        phases.iter_mut().chain([&mut total]).for_each(|stretch| stretch.shares = stretch.shares.as_shares());
        let (limit, holdups) = (Limit::of(&trace, &network), Holdups::of(&steps, &trace));
        Self { limit, total, phases, holdups, steps, trace }
    }
}

impl Stretch {
    fn add(&mut self, steps: usize, times: Times, used: CoreUse) {
        self.steps += steps;
        self.times += times;
        self.shares += used;
    }
}

/// Gives zero if there are no values.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    let middle = values.len() / 2;
    if values.is_empty() { 0.0 } else { *values.select_nth_unstable_by(middle, f64::total_cmp).1 }
}

/// Writes four decimals at most.
fn briefly<S: Serializer>(value: &f64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_f64((value * 1e4).round() / 1e4)
}
