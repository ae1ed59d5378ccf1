//! What the cores did in a step, and the least time that the hardware allows.
//!
//! A virtual network may take as much processor time as thresh does, in the kernel or in a program of its own. Neither that nor the
//! speed of the links is known beforehand. Both are taken from the step in which the median node moved bytes fastest.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use super::trace::Turn;
use super::{StepUse, Times, Trace, briefly, median};

/// The system counts the cores' time too coarsely to judge a shorter step.
const LEAST_JUDGED_SECONDS: f64 = 0.2;

/// What the network has shown that it can do.
pub(super) struct Network {
    /// For one node, each way. It is infinite if no step has shown it.
    bytes_per_second: f64,
    /// For a byte that is sent or received, outside thresh.
    cpu_per_byte: f64,
}

impl Network {
    pub fn measure(trace: &Trace) -> Self {
        let judge = |(_, parts): (_, Vec<Turn>)| {
            let typical = |figure: fn(&StepUse) -> f64| median(parts.iter().map(|part| figure(part.used)));
            let bytes_per_second = typical(|it| it.sent().max(it.received()) / it.seconds().max(LEAST_JUDGED_SECONDS));
            let cpu_per_byte = typical(|it| it.other_cpu().max(0.0) / (it.sent() + it.received()).max(1.0));
            (bytes_per_second > 0.0).then_some(Self { bytes_per_second, cpu_per_byte })
        };
        let fastest = trace.steps().filter_map(judge).max_by(|a, b| a.bytes_per_second.total_cmp(&b.bytes_per_second));
        fastest.unwrap_or(Self { bytes_per_second: f64::INFINITY, cpu_per_byte: 0.0 })
    }

    /// The processor time that a step's bytes are expected to cost outside thresh.
    pub fn cpu(&self, used: &StepUse) -> f64 {
        self.cpu_per_byte * (used.sent() + used.received())
    }

    fn seconds(&self, used: &StepUse) -> f64 {
        used.sent().max(used.received()) / self.bytes_per_second
    }
}

/// The least time in which the same hosts could do the same work, if none ever waited for another.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Limit {
    /// The greater of the time that the processors need and the time that the links need.
    #[serde(serialize_with = "briefly")]
    pub seconds: f64,
    /// The processor time of thresh, divided among all cores.
    #[serde(serialize_with = "briefly")]
    pub computing_seconds: f64,
    /// The same for what the network costs outside thresh. The processors need the sum of the two.
    #[serde(serialize_with = "briefly")]
    pub network_cpu_seconds: f64,
    /// The time that the mean node's bytes take at `link_bytes_per_second`.
    #[serde(serialize_with = "briefly")]
    pub link_seconds: f64,
    /// The greatest speed that the median node has kept up for a whole step. The link may be faster.
    pub link_bytes_per_second: u64,
}

impl Limit {
    pub(super) fn of(trace: &Trace, network: &Network) -> Self {
        let sum =
            |figure: &dyn Fn(&StepUse) -> f64| trace.nodes.iter().flat_map(|it| &it.steps).map(figure).sum::<f64>();
        let cores = f64::from(trace.nodes.iter().map(|node| node.cores).sum::<u32>().max(1));
        let computing_seconds = sum(&StepUse::cpu) / cores;
        let network_cpu_seconds = sum(&|it| network.cpu(it)).min(sum(&StepUse::other_cpu)).max(0.0) / cores;
        let speed = network.bytes_per_second;
        let link_seconds = sum(&StepUse::sent) / speed / trace.nodes.len().max(1) as f64;
        Self {
            seconds: link_seconds.max(computing_seconds + network_cpu_seconds),
            computing_seconds,
            network_cpu_seconds,
            link_seconds,
            link_bytes_per_second: if speed.is_finite() { speed as u64 } else { 0 },
        }
    }
}

/// What cores have spent their time on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CoreUse {
    /// Running thresh.
    #[serde(serialize_with = "briefly")]
    pub computing: f64,
    /// Running the network outside thresh, and being idle in proportion to the use of the link.
    #[serde(serialize_with = "briefly")]
    pub sending: f64,
    /// Being idle while a program waited for a disk.
    #[serde(serialize_with = "briefly")]
    pub disk: f64,
    /// Running other programs, or being stolen by other virtual machines.
    #[serde(serialize_with = "briefly")]
    pub taken: f64,
    /// Being idle otherwise, before their node was done with a step.
    #[serde(serialize_with = "briefly")]
    pub idle: f64,
    /// The same after it was done.
    #[serde(serialize_with = "briefly")]
    pub barrier: f64,
}

impl CoreUse {
    /// The seconds of one node's cores until 90% of the nodes were done. This one was `done` after so many seconds.
    ///
    /// The counters cover the whole step. What the node has used before the barrier is taken to be spread evenly over that time,
    /// and likewise what it has used at the barrier. The network and the disk are taken to be busy when thresh is.
    pub(super) fn of(part: &Turn, done: f64, times: &Times, network: &Network) -> Self {
        let (used, cores) = (part.used, part.cores());
        let [working, waiting] = [done.min(times.most_done), (times.most_done - done).max(0.0)];
        let share = |part: f64, whole: f64| if whole > 0.0 { (part / whole).min(1.0) } else { 0.0 };
        let late = share(used.cpu_waiting(), used.cpu());
        let weights = [(1.0 - late) * share(working, done), late * share(waiting, times.seconds - done)];
        let mut all = Self::default();
        for ((seconds, weight), is_done) in [working, waiting].into_iter().zip(weights).zip([false, true]) {
            let (computing, disk, outside) = (weight * used.cpu(), weight * used.disk(), weight * used.other_cpu());
            let stolen = weight * used.stolen();
            let unused = cores * seconds - computing - outside - stolen - disk;
            let of_network = (weight * network.cpu(used)).min(outside);
            let for_link = unused.max(0.0) * share(weight * network.seconds(used), seconds);
            let (idle, barrier) = if is_done { (0.0, unused - for_link) } else { (unused - for_link, 0.0) };
            let (sending, taken) = (of_network + for_link, outside - of_network + stolen);
            all += Self { computing, sending, disk, taken, idle, barrier };
        }
        all
    }

    /// Each figure with its name, in the order of the report's columns.
    pub(super) fn named(&self) -> [(&'static str, f64); 6] {
        let Self { computing, sending, disk, taken, idle, barrier } = *self;
        let names = ["computing", "sending", "disk", "taken", "idle", "barrier"];
        let figures = [computing, sending, disk, taken, idle, barrier];
        std::array::from_fn(|at| (names[at], figures[at]))
    }

    /// Errors of the counters cancel in a sum, so only here is a figure kept from being negative.
    pub(super) fn as_shares(self) -> Self {
        let figures = self.named().map(|(_, seconds)| seconds.max(0.0));
        let whole = figures.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        let [computing, sending, disk, taken, idle, barrier] = figures.map(|seconds| seconds / whole);
        Self { computing, sending, disk, taken, idle, barrier }
    }
}

impl AddAssign for CoreUse {
    fn add_assign(&mut self, other: Self) {
        self.computing += other.computing;
        self.sending += other.sending;
        self.disk += other.disk;
        self.taken += other.taken;
        self.idle += other.idle;
        self.barrier += other.barrier;
    }
}
