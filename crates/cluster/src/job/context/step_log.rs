//! Notes what this node has used in each collective step, so that the record of the run can show where its time went.
//!
//! A record holds running totals. So if a step gets none, what it has used counts for the next one that does.

use std::collections::{BTreeMap, VecDeque};
use std::panic::Location;
use std::time::Duration;

use thresh_exchange::Step;
use thresh_report::{StepName, StepUse};
use tokio::time::Instant;

use crate::cores::CoreTimes;
use crate::protocol::messages::Phase;

/// A job that waits for a stream takes the same few steps for days. After so many from one place in one epoch, only every
/// second gets a record, after twice as many every fourth, and so on. All nodes skip the same.
const RECORDS_PER_PLACE: u32 = 128;
const MOST_RECORDS: usize = 2048;
/// Reading the cores' times takes a millisecond on some machines. It is left out until this many times as long has passed.
const WORK_PER_READING: u32 = 400;

/// What a node has used since it started, by the counters that cost next to nothing to read.
pub(crate) struct Counters {
    pub processor: Duration,
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

struct Record {
    epoch: u64,
    step: Step,
    phases: Vec<Phase>,
    totals: [u64; StepUse::FIGURES],
}

pub(crate) struct StepLog {
    started: Instant,
    threads: u32,
    read_cores: fn() -> Option<CoreTimes>,
    /// The first and the latest reading.
    cores: [CoreTimes; 2],
    next_reading: Instant,
    epoch: u64,
    steps_by_place: BTreeMap<&'static Location<'static>, u32>,
    phase: Phase,
    /// The phases that have begun since the last record.
    entered: Vec<Phase>,
    waited: Duration,
    used_waiting: Duration,
    records: VecDeque<Record>,
}

impl StepLog {
    pub fn new(threads: usize, read_cores: fn() -> Option<CoreTimes>) -> Self {
        Self {
            started: Instant::now(),
            threads: threads as u32,
            read_cores,
            cores: [read_cores().unwrap_or_default(); 2],
            next_reading: Instant::now(),
            epoch: 0,
            steps_by_place: BTreeMap::new(),
            phase: Phase::START,
            entered: Vec::new(),
            waited: Duration::ZERO,
            used_waiting: Duration::ZERO,
            records: VecDeque::new(),
        }
    }

    /// The first step of the epoch covers all the time since the last step that an earlier team has finished.
    pub fn begin_epoch(&mut self, epoch: u64) {
        (self.epoch, self.phase) = (epoch, Phase::START);
        self.entered.clear();
        self.steps_by_place.clear();
    }

    pub fn enter(&mut self, phase: Phase) {
        self.phase = phase;
        if !self.entered.contains(&phase) {
            self.entered.push(phase);
        }
    }

    pub fn note(&mut self, step: Step, Counters { processor, sent_bytes, received_bytes }: Counters) {
        (self.waited, self.used_waiting) = (self.waited + step.waited, self.used_waiting + step.used_waiting);
        let taken = self.steps_by_place.entry(step.place).or_default();
        *taken += 1;
        if !taken.is_multiple_of(taken.div_ceil(RECORDS_PER_PLACE).next_power_of_two()) {
            return;
        }
        let now = Instant::now();
        if now >= self.next_reading {
            self.cores[1] = (self.read_cores)().unwrap_or(self.cores[1]);
            self.next_reading = now + WORK_PER_READING * now.elapsed();
        }
        let [first, latest] = self.cores;
        let of_cores = |time: fn(CoreTimes) -> Duration| time(latest).saturating_sub(time(first)) * self.cores();
        let [busy, disk, stolen] = [of_cores(|it| it.busy), of_cores(|it| it.disk), of_cores(|it| it.stolen)];
        let times = [now - self.started, self.waited, processor, self.used_waiting, busy, disk, stolen];
        let totals = StepUse::totals(times, [sent_bytes, received_bytes]);
        let phases = if self.entered.is_empty() { vec![self.phase] } else { std::mem::take(&mut self.entered) };
        if self.records.len() == MOST_RECORDS {
            self.records.pop_front();
        }
        self.records.push_back(Record { epoch: self.epoch, step, phases, totals });
    }

    /// The cores that this node can keep busy.
    pub fn cores(&self) -> u32 {
        if self.cores[1].cores == 0 { self.threads } else { self.threads.min(self.cores[1].cores) }
    }

    pub fn uses(&self) -> Vec<StepUse> {
        let earlier = std::iter::once(Default::default()).chain(self.records.iter().map(|record| record.totals));
        let used = |(it, earlier): (&Record, _)| StepUse::between((it.epoch, it.step.number), earlier, it.totals);
        self.records.iter().zip(earlier).map(used).collect()
    }

    pub fn names(&self) -> Vec<StepName> {
        let name = |Record { epoch, step, phases, .. }: &Record| StepName {
            epoch: *epoch,
            step: step.number,
            phase: Vec::from_iter(phases.iter().map(Phase::name)).join(","),
            kind: step.kind.to_owned(),
            place: format!("{}:{}", step.place.file().trim_start_matches("crates/"), step.place.line())
                .replace("/src/", "/"),
        };
        self.records.iter().map(name).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_step_that_is_taken_for_days_gets_few_records_which_cover_all_of_its_time() {
        let (mut log, half) = (StepLog::new(1, || None), Duration::from_millis(500));
        let mut take = async |number, place| {
            tokio::time::advance(2 * half).await;
            let step = Step { number, kind: "reduce", place, waited: half, used_waiting: Duration::ZERO };
            log.note(step, Counters { processor: Duration::ZERO, sent_bytes: 0, received_bytes: 0 });
        };
        for number in 1..100_000 {
            take(number, Location::caller()).await;
        }
        take(100_000, Location::caller()).await;
        let uses = log.uses();
        assert!(uses.len() < 1000 && log.names().last().unwrap().step == 100_000);
        let total = |seconds: fn(&StepUse) -> f64| uses.iter().map(seconds).sum::<f64>().round();
        assert_eq!((total(StepUse::seconds), total(StepUse::waited)), (100_000.0, 50_000.0));
    }
}
