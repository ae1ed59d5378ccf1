//! Counts a program's steps, and holds it where the script says.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use thresh_cluster::{Observer, Phase};
use thresh_exchange::Scheduler;

use super::{Event, POLL, RIG, Spot};

const SLOW_STEP: Duration = Duration::from_secs(1);

static AT: Mutex<Spot> = Mutex::new(Spot::new(Phase::START, 0));
/// The time in holds that count as work.
static FEIGNED_WORK: Mutex<Duration> = Mutex::new(Duration::ZERO);

/// The phase that this node is in.
pub fn phase() -> Phase {
    AT.lock().phase
}

pub struct Stepper {
    scheduler: Arc<dyn Scheduler>,
    ks: Mutex<BTreeSet<usize>>,
}

impl Stepper {
    pub fn new(scheduler: Arc<dyn Scheduler>) -> Self {
        Self { scheduler, ks: Mutex::default() }
    }
}

impl Observer for Stepper {
    fn enter(&self, epoch: u64, k: usize, phase: Phase) {
        let mut ks = self.ks.lock();
        ks.extend((k > 0).then_some(k));
        let at = Spot { round: ks.range(..k).count(), epoch, ..Spot::new(phase, 0) };
        *AT.lock() = at;
        RIG.record(Event::Entered(at));
        obey(at);
    }

    fn advance(&self) {
        if !is_all_waits(phase()) {
            step();
        }
    }
}

impl Scheduler for Stepper {
    fn spawn(&self, program: Box<dyn FnOnce() + Send>) {
        self.scheduler.spawn(program);
    }

    fn spawn_apart(&self, program: Box<dyn FnOnce() + Send>) {
        self.scheduler.spawn_apart(program);
    }

    fn processor_time(&self) -> Duration {
        self.scheduler.processor_time() + *FEIGNED_WORK.lock()
    }

    fn park_until(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        self.scheduler.park_until(future);
        if is_all_waits(phase()) {
            step();
        }
    }

    fn carry_on(&self) {
        let at = Spot { is_after_wait: true, ..*AT.lock() };
        // The script is not read after every wait of the phases that have units of work.
        if is_all_waits(at.phase) {
            hold(at);
        }
    }
}

/// These phases report no units of work, or none for some of their exchanges, so their steps are the waits for other nodes.
fn is_all_waits(phase: Phase) -> bool {
    matches!(phase.name(), "link" | "join" | "clean" | "extend" | "spell" | "span" | "compare")
}

fn step() {
    AT.lock().steps += 1;
    let at = *AT.lock();
    obey(at);
}

fn obey(at: Spot) {
    hold(at);
    if RIG.script().slow.contains(&RIG.node) {
        sleep(SLOW_STEP);
    }
}

fn hold(at: Spot) {
    let is_held = || RIG.script().holds.get(&RIG.node).is_some_and(|spot| spot.covers(&at));
    if is_held() {
        RIG.record(Event::Held(at));
        let mut last = Instant::now();
        while is_held() {
            assert!(!RIG.script().panicking.contains(&RIG.node), "the script has this node panic");
            sleep(POLL);
            *FEIGNED_WORK.lock() +=
                std::mem::replace(&mut last, Instant::now()).elapsed() * RIG.script().are_holds_work.into();
        }
    }
}
