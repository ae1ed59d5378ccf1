//! Lets the shares follow the nodes' [`Presence`], wherever no data has to be found by its hash. Every reduction tells it to all.

use std::sync::Arc;

use parking_lot::Mutex;

use super::Team;
use crate::{Grid, Presence, Result, Shares};

/// Gives the share of each rank, for its presence.
type Dealer = dyn Fn(&[Presence]) -> Vec<u8> + Send + Sync;

#[derive(Default)]
pub(super) struct Dealing {
    /// The latest reduction, and the presence of each rank by then.
    heard: Mutex<(u32, Vec<Presence>)>,
    dealer: Mutex<Option<Arc<Dealer>>>,
}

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

    /// What a reduction carries for this node. That is nothing in a team without a dealer.
    pub(super) fn presence_to_tell(&self) -> Vec<Presence> {
        Vec::from_iter(self.dealing.dealer.lock().as_ref().map(|_| self.presence()))
    }

    pub(super) fn hear_presences(&self, all: Vec<Presence>) {
        *self.dealing.heard.lock() = (self.steps.begun(), all);
    }

    /// The grid of a step. A node that was last heard to be in a spell loses its turn as the root, which has the most to do.
    pub(crate) fn grid_in_step(&self, step: u32) -> Grid {
        let (grid, heard) = (self.switch.grid, &self.dealing.heard.lock().1);
        let usual = Presence::median(heard).filter(|_| heard.len() == self.size());
        let is_steady = |it: &Grid| usual.is_none_or(|usual| heard[it.root()].pace_beside(usual) == 1.0);
        (step..).take(self.size()).map(|turn| grid.in_step(turn)).find(is_steady).unwrap_or(grid.in_step(step))
    }

    /// Says how to [deal anew](Self::deal_anew). The function must be pure. The whole team must call this, between the same two steps.
    pub fn set_dealer(&self, dealer: impl Fn(&[Presence]) -> Vec<u8> + Send + Sync + 'static) {
        *self.dealing.dealer.lock() = Some(Arc::new(dealer));
    }

    /// Sets the shares by the nodes' presence, if the team has a dealer. That takes a step unless the last one was a reduction.
    /// The whole team must call this, while no data has to be found by its hash.
    #[track_caller]
    pub fn deal_anew(&self) -> Result<()> {
        let Some(dealer) = self.dealing.dealer.lock().clone() else { return Ok(()) };
        let is_fresh = |(step, all): &(u32, Vec<_>)| *step == self.steps.begun() && all.len() == self.size();
        if !is_fresh(&self.dealing.heard.lock()) {
            self.all_reduce((), |(), ()| ())?;
        }
        self.shares.lock()[0] = Arc::new(Shares::new(&dealer(&self.dealing.heard.lock().1)));
        Ok(())
    }

    /// Goes back to the [lasting shares](Self::lasting_shares), for data that will stay for longer than a spell. It takes no step.
    pub fn deal_for_long(&self) {
        let mut shares = self.shares.lock();
        shares[0] = shares[1].clone();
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
    fn all_nodes_deal_by_the_latest_presence_and_take_a_step_only_if_they_have_not_just_heard_it() {
        Team::run_in_memory(4, 1, |team| {
            let shares = || team.deal_anew().map(|()| (Vec::from_iter(team.shares().all()), team.steps.begun()));
            assert_eq!(shares(), Ok((vec![1; 4], 0)));
            team.set_dealer(|all| all.iter().map(|it| it.0).collect());
            team.presence.note(times(1000, if team.rank() == 2 { 250 } else { 1000 }), 1);
            assert_eq!([shares(), shares()], [(); 2].map(|()| Ok((vec![100, 100, 25, 100], 1))));
            assert_eq!([0, 1, 2, 3].map(|step| team.grid_in_step(step).root()), [0, 1, 3, 3]);
            team.presence.note(times(1500, if team.rank() == 0 { 750 } else { 1500 }), 1);
            team.exchange_light(Vec::new()).unwrap();
            assert_eq!(shares(), Ok((vec![50, 100, 100, 100], 3)));
            team.deal_for_long();
            assert!(team.shares().all().eq([1; 4]));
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
