//! Measures each node's [`Presence`], and keeps one that is in a slow spell from being the root of a step. Every reduction tells it to all.

use super::Team;
use crate::{Grid, Presence};

impl Team {
    /// That of this node.
    pub fn presence(&self) -> Presence {
        self.presence.read()
    }

    /// The same over the last several seconds of its work.
    pub fn usual_presence(&self) -> Presence {
        self.presence.read_both()[1]
    }

    /// Takes in how the calling thread has fared since it last did this, or began to take tasks.
    pub fn note_presence(&self) {
        self.presence.note(self.scheduler.take_thread_times(), self.threads);
    }

    /// Has reductions carry the presences from now on. The whole team must call this, between the same two steps.
    pub fn heed_spells(&self) {
        self.presences.lock().get_or_insert_default();
    }

    /// What a reduction carries for this node.
    pub(super) fn presence_to_tell(&self) -> Vec<Presence> {
        Vec::from_iter(self.presences.lock().as_ref().map(|_| self.presence()))
    }

    pub(super) fn hear_presences(&self, all: Vec<Presence>) {
        *self.presences.lock() = (!all.is_empty()).then_some(all);
    }

    /// The grid of a step. A node that was last heard to be in a spell loses its turn as the root, which has the most to do.
    pub(crate) fn grid_in_step(&self, step: u32) -> Grid {
        let (grid, heard) = (self.switch.grid, self.presences.lock());
        let heard = heard.as_deref().unwrap_or_default();
        let usual = Presence::median(heard).filter(|_| heard.len() == self.size());
        let is_steady = |it: &Grid| usual.is_none_or(|usual| heard[it.root()].pace_beside(usual) == 1.0);
        (step..).take(self.size()).map(|turn| grid.in_step(turn)).find(is_steady).unwrap_or(grid.in_step(step))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::ThreadTimes;

    fn times(awake: u64, computing: u64) -> ThreadTimes {
        ThreadTimes { awake: Duration::from_millis(awake), computing: Duration::from_millis(computing) }
    }

    #[test]
    fn a_node_that_has_been_heard_to_be_in_a_spell_is_no_root() {
        Team::run_in_memory(4, 1, |team| {
            let roots = || team.all_gather(()).map(|_| [0, 1, 2, 3].map(|step| team.grid_in_step(step).root()));
            team.presence.note(times(1000, if team.rank() == 2 { 250 } else { 1000 }), 1);
            assert_eq!(roots(), Ok([0, 1, 2, 3]));
            team.heed_spells();
            assert_eq!(roots(), Ok([0, 1, 3, 3]));
        });
    }

    #[test]
    fn a_thread_that_waits_for_others_is_not_taken_for_absent() {
        Team::run_in_memory(1, 1, |team| {
            let nap = Duration::from_millis(100);
            team.map(vec![()], |()| team.wait(async { tokio::time::sleep(20 * nap).await })).unwrap();
            assert!(team.presence.0.lock()[0][1] < 10.0 * nap.as_secs_f64());
            team.for_each(1, || std::thread::sleep(nap), |(), _| Ok(())).unwrap();
            assert!(team.presence.0.lock()[0][1] > 0.9 * nap.as_secs_f64());
        });
    }
}
