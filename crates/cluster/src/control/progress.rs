//! What a node has to report, which its program writes and each heartbeat reads.

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use thresh_assembly::Course;
use thresh_exchange::{Gauges, Inflow, Interrupted, Result, Scheduler, Team};
use thresh_pool::Pool;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::effort::{EffortMeter, Reading};
use crate::config::Config;
use crate::platform::Observer;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::{LATELY, Phase, Report, State};
use crate::protocol::view::{LEAST_LINK_TIMEOUT, epoch_counter, least_link_timeout};
use crate::store::Store;
use crate::store::replicator::Traffic;

/// More than the phases of any stage.
const POSITIONS_PER_STAGE: u32 = 256;

pub(crate) struct Progress {
    /// Only a change of state wakes the watchers.
    report: watch::Sender<Report>,
    is_program_running: AtomicBool,
    /// See [`Reporter::try_to_copy`].
    is_copying: AtomicBool,
    has_failed_to_copy: AtomicBool,
    /// Where the contigs were when this node last heard that its team had found them.
    pub contigs: Mutex<Option<String>>,
    pub hung_lookups: AtomicUsize,
    /// The nodes that have told this one that they have panicked.
    pub panicked: Mutex<BTreeSet<usize>>,
    /// When the program was last seen to make progress.
    advanced: Mutex<Option<Instant>>,
    gauges: Arc<Gauges>,
    traffic: Arc<Traffic>,
    store: Arc<Store>,
    pool: Arc<Pool>,
    /// The latest team, and the node number of each of its ranks.
    team: Mutex<(Weak<Team>, Vec<usize>)>,
    effort: Mutex<EffortMeter>,
    observer: Arc<dyn Observer>,
}

/// Writes the report of one epoch, and has no effect once a later one has begun.
#[derive(Clone)]
pub(crate) struct Reporter {
    progress: Arc<Progress>,
    epoch: u64,
}

impl Progress {
    pub fn new(
        config: &Config,
        gauges: Arc<Gauges>,
        traffic: Arc<Traffic>,
        (store, pool): (Arc<Store>, Arc<Pool>),
        observer: Arc<dyn Observer>,
    ) -> Self {
        Self {
            report: watch::Sender::default(),
            is_program_running: false.into(),
            is_copying: false.into(),
            has_failed_to_copy: false.into(),
            contigs: Mutex::default(),
            hung_lookups: 0.into(),
            panicked: Mutex::default(),
            advanced: Mutex::default(),
            gauges,
            traffic,
            store,
            pool,
            team: Mutex::default(),
            effort: Mutex::new(EffortMeter::new(config.node, &config.spec.peers)),
            observer,
        }
    }

    pub fn begin_epoch(self: &Arc<Self>, epoch: u64) -> Reporter {
        self.report.send_modify(|report| {
            let Report { job, has_had_all_reads, are_reads_settled, published, is_leaving, .. } =
                std::mem::take(report);
            *report =
                Report { job, epoch, has_had_all_reads, are_reads_settled, published, is_leaving, ..Report::default() }
        });
        *self.team.lock() = Default::default();
        Reporter { progress: self.clone(), epoch }
    }

    pub fn note_settled_reads(&self, job: u64) {
        self.report.send_if_modified(|report| {
            report.are_reads_settled |= report.job == Some(job);
            false
        });
    }

    pub fn ask_to_leave(&self) {
        self.report.send_modify(|report| report.is_leaving = true);
    }

    pub fn report(&self) -> Report {
        // One task may go through much of the disk. What is read back from spills does not count, since lookups do that too.
        let activity =
            self.gauges.activity() + self.store.activity() + self.pool.spilled_bytes() + thresh_reads::url::activity();
        let has_withdrawn = self.store.takes_no_more();
        Report { waiting: self.gauges.is_waiting(), activity, has_withdrawn, ..self.report.borrow().clone() }
    }

    /// Whether the program has lately made progress.
    pub fn is_advancing(&self) -> bool {
        self.advanced.lock().is_some_and(|time| time.elapsed() < LATELY)
    }

    /// Adds to the report how the node has spent its time, and which peers it has not heard for longer than `limit`.
    pub fn report_with_effort(&self, limit: Duration) -> Report {
        let unheard = self.unheard(limit);
        Report { unheard, effort: self.effort.lock().effort, ..self.report() }
    }

    /// The `limit` grows with the team. A peer that this node watches gets only as long as it would in the smallest.
    fn unheard(&self, limit: Duration) -> Vec<usize> {
        let (team, members) = &*self.team.lock();
        let Some(team) = team.upgrade() else { return Vec::new() };
        let for_watched = limit.mul_f64(LEAST_LINK_TIMEOUT.div_duration_f64(least_link_timeout(members.len())));
        let is_unheard =
            |(rank, it): &(usize, Inflow)| it.silence > limit || it.silence > for_watched && team.watches(*rank);
        team.inflows().filter(is_unheard).map(|(rank, _)| members[rank]).collect()
    }

    pub async fn keep_measuring(self: Arc<Self>, scheduler: Arc<dyn Scheduler>) {
        let (interval, mut seen) = (self.effort.lock().interval(), (0, 0));
        loop {
            let (report, (sent, received)) = (self.report(), self.traffic.bytes());
            let is_paused = matches!(report.state, State::Paused(_));
            if std::mem::replace(&mut seen, (report.done, report.activity)) != seen && !is_paused {
                *self.advanced.lock() = Some(Instant::now());
            }
            let mut links = BTreeMap::from_iter(self.inflows());
            let is_at_work = report.state == State::Working && self.team.lock().0.strong_count() > 0;
            // While a link's thread waits for the disk, the program may wait for that link. It is then held up by no other node.
            let is_spilling = self.pool.is_writing();
            // Calls to former members may stay open for a while, but nobody waits for them.
            let members = self.team.lock().1.clone();
            for (node, owed, taken) in
                self.traffic.calls.totals().into_iter().filter(|it| members.binary_search(&it.0).is_ok())
            {
                let link = links.entry(node).or_default();
                (link.busy, link.bytes) = (link.busy + owed, link.bytes + taken);
            }
            self.effort.lock().take(Reading {
                at: Instant::now(),
                epoch: report.epoch,
                is_at_work,
                is_assembling: is_at_work && report.phase != Phase::INGEST,
                is_running: is_at_work && (!report.waiting || is_spilling),
                is_disk_busy: self.store.is_disk_busy(),
                latest_disk_work: self.store.latest_disk_work(),
                processor_time: scheduler.processor_time(),
                bytes_sent: sent + self.gauges.sent().1,
                bytes_received: received + self.gauges.received(),
                batches_received: self.traffic.batches(),
                links,
            });
            sleep(interval).await;
        }
    }

    /// By node.
    fn inflows(&self) -> Vec<(usize, Inflow)> {
        let (team, members) = &*self.team.lock();
        team.upgrade().iter().flat_map(|team| team.inflows()).map(|(rank, inflow)| (members[rank], inflow)).collect()
    }

    /// Notes that the program is running, so that one that never ends can be reported. A node runs one at a time.
    pub fn while_program_runs<T>(&self, program: impl FnOnce() -> T) -> T {
        self.is_program_running.store(true, Relaxed);
        let result = program();
        self.is_program_running.store(false, Relaxed);
        result
    }

    pub fn is_program_running(&self) -> bool {
        self.is_program_running.load(Relaxed)
    }

    pub fn state_changes(&self) -> watch::Receiver<Report> {
        self.report.subscribe()
    }
}

impl Reporter {
    pub fn join(&self, team: &Arc<Team>, members: &[usize]) {
        *self.progress.team.lock() = (Arc::downgrade(team), members.to_vec());
    }

    /// Ties the process to a job. Unlike the rest, this holds even if a later epoch has begun.
    pub fn work_on(&self, job: u64) {
        self.progress.report.send_modify(|report| report.job = Some(job));
    }

    /// This too holds for later epochs.
    pub fn have_all_reads(&self) {
        self.progress.report.send_modify(|report| (report.has_had_all_reads, report.are_reads_settled) = (true, true));
    }

    /// Moves on to the position of the stage that has `number` stages before it.
    pub fn begin_stage(&self, number: u16) {
        self.update(|report| report.position = report.position.max(u32::from(number) * POSITIONS_PER_STAGE));
    }

    pub fn enter(&self, k: usize, phase: Phase) {
        self.progress.pool.log_spills(self.progress.report.borrow().phase.name());
        self.update(|report| report.position += 1);
        self.update(|report| (report.k, report.phase, report.done, report.total) = (k, phase, 0, 0));
        self.progress.observer.enter(epoch_counter(self.epoch), k, phase);
    }

    pub fn set_course(&self, course: Course) {
        self.update(|report| report.course = course);
    }

    pub fn become_publisher(&self) {
        self.update(|report| report.is_publisher = true);
    }

    pub fn finish_at(&self, phase: Phase) {
        self.update(|report| (report.phase, report.done) = (phase, report.total));
    }

    pub fn expect(&self, units: usize) {
        self.update(|report| report.total += units as u64);
    }

    /// Takes back work that was expected, and that will not be done in this way after all.
    pub fn withdraw(&self, units: usize) {
        self.update(|report| report.total = report.total.saturating_sub(units as u64));
    }

    pub fn advance(&self) {
        self.update(|report| report.done += 1);
        self.progress.observer.advance();
    }

    /// Counts a batch from a client as work of the ingest phase. It is not work of the program, so no observer is told.
    ///
    /// A team never pauses for the batches of a stream that is still open, so in a pause those do not count.
    pub fn count_submitted_batch(&self, is_stream_open: bool) {
        self.update(|report| {
            if report.phase == Phase::INGEST && !(is_stream_open && matches!(report.state, State::Paused(_))) {
                (report.done, report.total) = (report.done + 1, report.total + 1);
            }
        });
    }

    pub fn note_contigs(&self, place: &str) {
        *self.progress.contigs.lock() = Some(place.to_owned());
    }

    /// Lets a node that is leaving go, since nothing is left that only it could supply.
    /// A node that has had all reads may have checkpoints too, and is not done without those.
    pub fn hand_over(&self, with_checkpoints: bool) {
        self.update(|report| report.has_handed_over = with_checkpoints || !report.has_had_all_reads);
    }

    pub fn all_saved(&self) {
        self.update(|report| report.is_saved = true);
    }

    pub fn note_batches(&self, held: u64) {
        self.update(|report| (report.batches, report.is_saved) = (held, false));
    }

    pub fn note_time_to_read_again(&self, time: Duration) {
        self.update(|report| report.seconds_to_read_again = time.as_secs() as u32);
    }

    pub fn note_damage(&self, is_met: bool) {
        self.update(|report| report.has_met_damage = is_met);
    }

    /// Calls `publish` for the sake of further copies of a result that is whole. A failure then ends only the epoch.
    pub fn try_to_copy(&self, publish: impl FnOnce() -> Result<()>) -> Result<()> {
        self.progress.is_copying.store(true, Relaxed);
        let result = publish();
        self.progress.is_copying.store(false, Relaxed);
        self.progress.has_failed_to_copy.fetch_or(matches!(result, Err(Interrupted::Local(_))), Relaxed);
        result
    }

    /// Whether [`Self::try_to_copy`] has failed on this node, in any epoch.
    pub fn has_failed_to_copy(&self) -> bool {
        self.progress.has_failed_to_copy.load(Relaxed)
    }

    /// Ends the job, unless it is only making further copies. Gives what the program should return.
    pub fn fail(&self, outcome: Outcome) -> Interrupted {
        self.set_state(match outcome {
            Outcome::Failed(why) | Outcome::Refused(why) if self.progress.is_copying.load(Relaxed) => {
                self.progress.has_failed_to_copy.store(true, Relaxed);
                // The remedy that follows the cause is for a job that has ended.
                State::CannotCopy(why.split("; ").take(1).collect())
            }
            outcome => State::Reached(outcome),
        });
        Interrupted::Dissolved
    }

    /// A failure is final, and so is a breakage unless a failure follows.
    pub fn set_state(&self, state: State) {
        let finality = |state: &State| match state {
            State::Reached(Outcome::Failed(_) | Outcome::Refused(_) | Outcome::BadInput(_)) => 2,
            State::Broken { .. } | State::CannotCopy(_) => 1,
            _ => 0,
        };
        self.update(|report| {
            if let State::Reached(Outcome::Published(success)) = &state {
                report.published = Some(success.clone());
            }
            if finality(&report.state) == 0 || finality(&state) > finality(&report.state) {
                report.state = state;
            }
        });
    }

    fn update(&self, change: impl FnOnce(&mut Report)) {
        self.progress.report.send_if_modified(|report| {
            let state = report.state.clone();
            if report.epoch == self.epoch {
                change(report);
            }
            report.state != state
        });
    }
}
