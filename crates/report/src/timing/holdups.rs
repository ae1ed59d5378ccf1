//! Which nodes were last, and why. The whole tail of a step is charged to the node that was done last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::cores::Network;
use super::trace::Turn;
use super::{StepTime, StepUse, Times, Trace, briefly, median};

const NAMED_NODES: usize = 10;
/// Something is a cause if it took this much more of the last node's cores than of the median node's.
const TELLING_SHARE: f64 = 0.15;

/// Why a node was the last to be done with a step. The first of these that applies is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// For half of the tail or more it was still in the step before, as the receiver of a slow node.
    StepBefore,
    /// Other virtual machines took its processors.
    Stolen,
    /// Other programs did.
    OtherPrograms,
    /// It waited for its disk.
    Disk,
    /// It needed more processor time than the median node, by half of the tail or more: it had more work, or slower cores.
    MoreCpu,
    /// It waited for something else, such as its link, or it was stopped.
    Waiting,
}

impl Cause {
    pub(super) fn of(last: &Turn, parts: &[Turn], origin: f64, times: &Times, network: &Network) -> Self {
        let half_tail = (times.last_done - times.most_done) / 2.0;
        let excess = |figure: &dyn Fn(&StepUse) -> f64| {
            let of_a_core = |part: &Turn| figure(part.used) / part.cores();
            of_a_core(last) - median(parts.iter().map(of_a_core))
        };
        let losses = [
            (excess(&StepUse::stolen), Self::Stolen),
            (excess(&|it| it.other_cpu() - network.cpu(it)), Self::OtherPrograms),
            (excess(&StepUse::disk), Self::Disk),
        ];
        let (lost, cause) = losses.into_iter().max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are three");
        if last.begin - origin > half_tail {
            Self::StepBefore
        } else if lost > TELLING_SHARE * times.last_done {
            cause
        } else if excess(&StepUse::cpu) * last.cores() > half_tail {
            Self::MoreCpu
        } else {
            Self::Waiting
        }
    }

    pub(super) fn in_words(self) -> &'static str {
        match self {
            Self::StepBefore => "held in the step before",
            Self::Stolen => "CPU stolen by other machines",
            Self::OtherPrograms => "CPU taken by other programs",
            Self::Disk => "waiting for its disk",
            Self::MoreCpu => "more work, or slower cores",
            Self::Waiting => "waiting, as for its link",
        }
    }
}

/// The tails of all steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdups {
    /// Their seconds, by cause.
    pub causes: BTreeMap<Cause, f64>,
    /// The number of nodes that were last in some step.
    pub last_nodes: usize,
    /// The ten of them that held the job up longest.
    pub worst: Vec<Holdup>,
}

/// The steps in which one node was last.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holdup {
    /// Its number in the job.
    pub node: usize,
    /// The host that it ran on.
    pub host: String,
    /// The number of those steps.
    pub steps: usize,
    /// The sum of their tails.
    #[serde(serialize_with = "briefly")]
    pub seconds: f64,
    /// The same by cause.
    pub causes: BTreeMap<Cause, f64>,
    /// The share of its cores' time that was stolen, in the whole job.
    #[serde(serialize_with = "briefly")]
    pub stolen: f64,
}

impl Holdups {
    pub(super) fn of(steps: &[StepTime], trace: &Trace) -> Self {
        let (mut causes, mut by_node) = (BTreeMap::new(), BTreeMap::<usize, Holdup>::new());
        for step in steps {
            let (holdup, tail) =
                (by_node.entry(step.last_node).or_default(), step.times.last_done - step.times.most_done);
            (holdup.steps, holdup.seconds) = (holdup.steps + 1, holdup.seconds + tail);
            for causes in [&mut causes, &mut holdup.causes] {
                let seconds: &mut f64 = causes.entry(step.cause).or_default();
                *seconds = ((*seconds + tail) * 1e4).round() / 1e4;
            }
        }
        let mut worst = Vec::from_iter(trace.nodes.iter().filter_map(|it| {
            let (holdup, sum) = (by_node.remove(&it.node)?, |figure| it.steps.iter().map(figure).sum::<f64>());
            let [stolen, seconds] = [StepUse::stolen, StepUse::seconds].map(sum);
            let stolen = stolen / (seconds * f64::from(it.cores)).max(f64::MIN_POSITIVE);
            Some(Holdup { node: it.node, host: it.host.clone(), stolen, ..holdup })
        }));
        worst.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        let last_nodes = worst.len();
        worst.truncate(NAMED_NODES);
        Self { causes, last_nodes, worst }
    }
}
