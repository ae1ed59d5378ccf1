//! Work that each node does in the background of the next steps, and of whose end all nodes learn without a message.
//!
//! Every step is a barrier. So if each node waits for its own work before it ends a certain step, all work is done once that
//! step is over. That step is named as late as possible, since one slow host may take seconds over what the others do at once.
//! For a while such work should wait for its node's [`Leisure`], of which the host that the team is waiting for has none.

use std::io;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout_at};

use super::Team;
use crate::{Interrupted, Result};

/// One node's part of some work in the background.
pub(super) struct Behind {
    urgency: Urgency,
    /// Whether the next exchange is to wait for it.
    is_hurried: bool,
    /// The step that waits for it, once that is known.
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
    High,
    /// Before its next step.
    Now,
}

/// What decides whether work in the background may go on.
#[derive(Default)]
pub(super) struct Mood {
    pub is_at_barrier: bool,
    /// How often the work of each urgency has been [hurried](Team::hurry).
    hurries: [u32; 3],
}

/// Tells when a node has time for some work in the background.
#[derive(Clone)]
pub struct Leisure {
    mood: watch::Receiver<Mood>,
    urgency: Urgency,
    hurries: u32,
    end: Instant,
}

impl Leisure {
    /// Resolves once the node is waiting at a barrier, or after the `limit`. Work that has been hurried or has had its time does not wait.
    pub async fn wait(mut self, limit: Duration) {
        let has_time = |it: &Mood| it.is_at_barrier || it.hurries[self.urgency as usize] != self.hurries;
        drop(timeout_at(self.end.min(Instant::now() + limit), self.mood.wait_for(has_time)).await);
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
        // The team would otherwise learn of a failure only once it waits for the work, and lose all that it has done until then.
        let interrupter = self.interrupter();
        let work = async move { work.await.inspect_err(|cause| interrupter.interrupt(cause.clone())) };
        self.spawn(async move {
            tokio::select! { biased; _ = interrupted.wait_for(Option::is_some) => {}, it = work => drop(done.send(it)) }
        });
        let due = (urgency == Urgency::Now).then(|| self.steps.begun() + 1);
        let (outcome, then) = (Some(outcome), Box::new(then));
        self.behind.lock().push(Behind { urgency, is_hurried: false, due, outcome, then });
    }

    /// That of this node, for work that begins now and should give way for at most so long.
    pub fn leisure(&self, urgency: Urgency, time: Duration) -> Leisure {
        let hurries = self.mood.borrow().hurries[urgency as usize];
        Leisure { mood: self.mood.subscribe(), urgency, hurries, end: Instant::now() + time }
    }

    /// Has the next exchange wait at its end for the work that is at least so urgent. The whole team must call this.
    pub fn hurry(&self, least: Urgency) {
        self.behind.lock().iter_mut().for_each(|it| it.is_hurried |= it.urgency >= least);
        self.mood.send_modify(|it| it.hurries[least as usize..].iter_mut().for_each(|count| *count += 1));
    }

    /// Returns once all that has been [begun](Self::do_behind) is done on all nodes. That takes a step unless an exchange has waited for it.
    #[track_caller]
    pub fn catch_up(&self) -> Result<()> {
        self.catch_up_with(Urgency::Low)
    }

    /// The same for the work that is at least so urgent.
    #[track_caller]
    pub fn catch_up_with(&self, least: Urgency) -> Result<()> {
        self.hurry(least);
        if self.set_hurried_due(self.steps.begun() + 1) {
            self.all_reduce((), |(), ()| ())?;
        }
        self.finish_work_behind()
    }

    /// Has a step wait for the work that has been hurried. Gives whether it will wait for any work.
    pub(super) fn set_hurried_due(&self, step: u32) -> bool {
        let mut behind = self.behind.lock();
        behind.iter_mut().filter(|it| it.is_hurried).for_each(|it| _ = it.due.get_or_insert(step));
        behind.iter().any(|it| it.due == Some(step))
    }

    /// Does what must precede the next step.
    pub(super) fn finish_work_behind(&self) -> Result<()> {
        let next = self.steps.begun() + 1;
        let over = Vec::from_iter(self.behind.lock().extract_if(.., |it| it.due.is_some_and(|due| due < next)));
        over.into_iter().try_for_each(|it| (it.then)())?;
        self.await_due_work()
    }

    /// Waits for this node's part of the work for which a step has been named.
    pub(super) fn await_due_work(&self) -> Result<()> {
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

    const HOUR: Duration = Duration::from_secs(3600);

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
                team.do_behind(Urgency::Low, work, then);
                let step = || team.all_reduce((), |(), ()| ()).unwrap();
                team.catch_up_with(Urgency::High).unwrap();
                (0..20).for_each(|_| step());
                gate.add_permits(1);
                if catches_up {
                    team.catch_up().unwrap();
                } else {
                    team.hurry(Urgency::Low);
                    team.exchange(|_| Ok(())).unwrap();
                    step();
                }
            });
            assert_eq!(seen.load(SeqCst), 3 * 3);
        }
    }

    #[test]
    fn work_that_fails_interrupts_the_team_before_it_is_waited_for() {
        Team::run_in_memory(1, 1, |team| {
            team.do_behind(Urgency::Low, async { Err(Interrupted::Local("it has failed".to_owned())) }, || Ok(()));
            let waited = team.wait_for_self(async { tokio::time::sleep(Duration::from_secs(60)).await });
            assert!(matches!(waited, Err(Interrupted::Local(_))));
        });
    }

    #[test]
    fn work_that_waits_for_leisure_is_done_only_once_its_node_waits() {
        Team::run_in_memory(2, 1, |team| {
            let (leisure, (done, is_done)) = (team.leisure(Urgency::Low, HOUR), std::sync::mpsc::channel());
            let work = async move {
                leisure.wait(HOUR).await;
                done.send(()).map_err(|_| Interrupted::Dissolved)
            };
            team.do_behind(Urgency::Low, work, || Ok(()));
            is_done.recv_timeout(Duration::from_millis(50)).unwrap_err();
            team.catch_up().unwrap();
            is_done.try_recv().unwrap();
        });
    }

    #[test]
    fn work_stops_giving_way_once_it_is_hurried_or_has_had_its_time() {
        Team::run_in_memory(1, 1, |team| {
            let [low, high] = [Urgency::Low, Urgency::High].map(|it| team.leisure(it, HOUR));
            team.hurry(Urgency::High);
            let (brief, later) = (team.leisure(Urgency::Low, Duration::ZERO), team.leisure(Urgency::High, HOUR));
            let goes_on = |it: Leisure| async { tokio::time::timeout(Duration::from_millis(20), it.wait(HOUR)).await };
            let outcomes = [low, high, brief, later].map(|it| team.wait_for_self(goes_on(it)).unwrap().is_ok());
            assert_eq!(outcomes, [false, true, true, false]);
            let more_urgent = team.leisure(Urgency::High, HOUR);
            team.hurry(Urgency::Low);
            team.wait_for_self(goes_on(more_urgent)).unwrap().unwrap();
        });
    }

    #[test]
    fn an_exchange_goes_on_beside_hurried_work_and_ends_after_it() {
        Team::run_in_memory(3, 1, |team| {
            let ((open, gate), is_done) = (oneshot::channel(), Arc::new(AtomicUsize::new(0)));
            let done = is_done.clone();
            let work = async move {
                gate.await.unwrap();
                tokio::time::sleep(Duration::from_millis(20)).await;
                done.store(1, SeqCst);
                Ok(())
            };
            team.do_behind(Urgency::High, work, || Ok(()));
            team.hurry(Urgency::High);
            team.all_reduce((), |(), ()| ()).unwrap();
            team.exchange(|_| open.send(()).map_err(|()| Interrupted::Dissolved)).unwrap();
            assert_eq!(is_done.load(SeqCst), 1);
            team.catch_up().unwrap();
            assert_eq!(team.steps.begun(), 2);
        });
    }
}
