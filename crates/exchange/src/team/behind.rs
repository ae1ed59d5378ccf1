//! Work that each node does in the background of the next steps, and of whose end all nodes learn without a message.
//!
//! Every step is a barrier. So if each node waits for its own work before it begins a certain step, all work is done once that
//! step has ended. That step is named as late as possible, since one slow host may take seconds over what the others do at once.
//! Meanwhile such work should wait for its node's [`Leisure`], of which the host that the team is waiting for has none.

use std::io;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use super::Team;
use crate::{Interrupted, Result};

/// One node's part of some work in the background.
pub(super) struct Behind {
    urgency: Urgency,
    /// The step before which it must be done, once that has been named.
    due: Option<u32>,
    /// It is taken once that has been waited for.
    outcome: Option<oneshot::Receiver<Result<()>>>,
    then: Box<dyn FnOnce() -> io::Result<()> + Send>,
}

/// When a team waits for some work in the background.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Once it [catches up](Team::catch_up) with everything.
    Low,
    /// Once it [catches up with that](Team::catch_up_with), or with what is less urgent.
    Medium,
    /// Likewise.
    High,
    /// Before its next step.
    Now,
}

/// Tells when a node is waiting at a barrier.
#[derive(Clone)]
pub struct Leisure(watch::Receiver<bool>);

impl Leisure {
    /// Resolves once it is, or after the `limit`.
    pub async fn wait(mut self, limit: Duration) {
        drop(timeout(limit, self.0.wait_for(|&is_waiting| is_waiting)).await);
    }
}

impl Team {
    /// Starts `work` beside the program. One step after the program has waited for it, the work of all nodes is done, and the program calls
    /// `then`. The whole team must call this, between the same two steps.
    pub fn do_behind(
        &self,
        urgency: Urgency,
        work: impl Future<Output = Result<()>> + Send + 'static,
        then: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) {
        let ((done, outcome), mut interrupted) = (oneshot::channel(), self.switch.interrupted.subscribe());
        self.spawn(async move {
            tokio::select! { biased; _ = interrupted.wait_for(Option::is_some) => {}, it = work => drop(done.send(it)) }
        });
        self.behind.lock().push(Behind { urgency, due: None, outcome: Some(outcome), then: Box::new(then) });
        self.hurry(Urgency::Now);
    }

    /// That of this node.
    pub fn leisure(&self) -> Leisure {
        Leisure(self.is_at_barrier.subscribe())
    }

    /// Has the next step wait for the work that is at least so urgent. Gives whether it will wait for any. The whole team must call this.
    pub fn hurry(&self, least: Urgency) -> bool {
        let (next, mut behind) = (self.steps.begun() + 1, self.behind.lock());
        behind.iter_mut().filter(|it| it.urgency >= least).for_each(|it| _ = it.due.get_or_insert(next));
        behind.iter().any(|it| it.due == Some(next))
    }

    /// Returns once all that has been [begun](Self::do_behind) is done on all nodes. That takes a step if there is any.
    #[track_caller]
    pub fn catch_up(&self) -> Result<()> {
        self.catch_up_with(Urgency::Low)
    }

    /// The same for the work that is at least so urgent.
    #[track_caller]
    pub fn catch_up_with(&self, least: Urgency) -> Result<()> {
        if self.hurry(least) {
            self.all_reduce((), |(), ()| ())?;
        }
        self.finish_work_behind()
    }

    /// Does what must precede the next step.
    pub(super) fn finish_work_behind(&self) -> Result<()> {
        let next = self.steps.begun() + 1;
        let over = Vec::from_iter(self.behind.lock().extract_if(.., |it| it.due.is_some_and(|due| due < next)));
        over.into_iter().try_for_each(|it| (it.then)())?;
        let take = |it: &mut Behind| it.due.and_then(|_| it.outcome.take());
        let due = Vec::from_iter(self.behind.lock().iter_mut().filter_map(take));
        for outcome in due {
            // The work is dropped only once the team has been interrupted.
            self.wait_at_barrier(outcome)?.unwrap_or_else(|_| self.check().and(Err(Interrupted::Dissolved)))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use tokio::sync::Semaphore;

    use super::*;

    #[test]
    fn steps_go_on_beside_the_work_and_what_follows_it_sees_that_of_all_nodes_done() {
        for catches_up in [false, true] {
            let (gate, done, seen) = (Arc::new(Semaphore::new(0)), Arc::new(AtomicUsize::new(0)), Arc::default());
            Team::run_in_memory(3, 1, |team| {
                let (own_gate, own_done, all_done) = (gate.clone(), done.clone(), done.clone());
                let seen: Arc<AtomicUsize> = Arc::clone(&seen);
                let work = async move {
                    drop(own_gate.acquire().await);
                    own_done.fetch_add(1, SeqCst);
                    Ok(())
                };
                let then = move || {
                    seen.fetch_add(all_done.load(SeqCst), SeqCst);
                    Ok(())
                };
                team.do_behind(Urgency::Medium, work, then);
                let step = || team.all_reduce((), |(), ()| ()).unwrap();
                team.catch_up_with(Urgency::High).unwrap();
                (0..20).for_each(|_| step());
                gate.add_permits(1);
                if catches_up {
                    team.catch_up().unwrap();
                } else {
                    team.hurry(Urgency::Medium);
                    (0..2).for_each(|_| step());
                }
            });
            assert_eq!(seen.load(SeqCst), 3 * 3);
        }
    }

    #[test]
    fn work_that_waits_for_leisure_is_done_only_once_its_node_waits() {
        Team::run_in_memory(2, 1, |team| {
            let (leisure, (done, is_done)) = (team.leisure(), std::sync::mpsc::channel());
            let work = async move {
                leisure.wait(Duration::from_secs(3600)).await;
                done.send(()).map_err(|_| Interrupted::Dissolved)
            };
            team.do_behind(Urgency::Low, work, || Ok(()));
            is_done.recv_timeout(Duration::from_millis(50)).unwrap_err();
            team.catch_up().unwrap();
            is_done.try_recv().unwrap();
        });
    }
}
