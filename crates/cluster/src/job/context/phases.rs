//! Follows the program from phase to phase: it tells the leader, and notes what each phase has used.

use parking_lot::Mutex;
use thresh_assembly::Progress;

use super::member::Member;
use super::run_stats::{RunStats, Usage, resources_used};
use crate::control::progress::Reporter;
use crate::platform::Network;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::Phase;
use crate::protocol::view::epoch_counter;

#[derive(Clone, Copy)]
pub(crate) struct Phases<'a> {
    pub member: &'a Member,
    pub reporter: &'a Reporter,
    pub run_stats: &'a Mutex<RunStats>,
    pub network: &'a dyn Network,
}

impl Phases<'_> {
    /// What this node has used so far.
    pub fn usage(&self) -> Usage {
        Usage {
            epoch: epoch_counter(self.member.view.epoch),
            waited: self.member.team.time_at_barriers(),
            sent_bytes: self.network.sent_bytes(),
            cpu: resources_used().0,
        }
    }
}

impl Progress for Phases<'_> {
    fn begin_stage(&self, number: u16) {
        self.reporter.begin_stage(number);
    }

    fn set_course(&self, course: thresh_assembly::Course) {
        self.reporter.set_course(course);
    }

    fn enter(&self, k: usize, phase: Phase) {
        let epoch = epoch_counter(self.member.view.epoch);
        tracing::debug!("node {} enters {phase} at k={k} in epoch {epoch}", self.member.node());
        self.reporter.enter(k, phase);
        self.run_stats.lock().enter(k, phase, self.usage());
    }

    fn expect(&self, units: usize) {
        self.reporter.expect(units);
    }

    fn advance(&self) {
        self.reporter.advance();
    }

    fn fail(&self, message: String) {
        self.reporter.fail(Outcome::Failed(message));
    }

    fn refuse(&self, message: String) {
        // A node that is away may have what these lack.
        let is_whole = self.member.view.absent.is_empty();
        self.reporter.fail(if is_whole { Outcome::Refused(message) } else { Outcome::Failed(message) });
    }

    fn note_scatter(&self, received_bytes: u64, sent_frames: u64, sent_bytes: u64) {
        let load = &mut self.run_stats.lock().load;
        load.received_bytes += received_bytes;
        load.insert_messages += sent_frames;
        load.insert_message_bytes += sent_bytes;
    }

    fn note_inserts(&self, inserts: u64) {
        self.run_stats.lock().load.inserts = inserts;
    }
}
