//! Work that each node does in the background of the next steps, and of whose end all nodes learn without a message.
//!
//! Every step is a barrier. So if each node waits for its own work before it begins a certain step, all work is done once that
//! step has ended. Nobody waits at all if the steps until then take long enough.

use std::io;

use tokio::sync::oneshot;

use super::Team;
use crate::{Interrupted, Result};

/// One node's part of some work in the background.
pub(super) struct Behind {
    /// The step before which it must be done.
    due: u32,
    /// It is taken once that has been waited for.
    outcome: Option<oneshot::Receiver<Result<()>>>,
    then: Box<dyn FnOnce() -> io::Result<()> + Send>,
}

impl Team {
    /// Starts `work` beside the program, which may take so many `steps` before it has to wait for it. One step later, when the work of
    /// all nodes is done, the program calls `then`. The whole team must call this, between the same two steps.
    pub fn do_behind(
        &self,
        steps: u32,
        work: impl Future<Output = Result<()>> + Send + 'static,
        then: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) {
        let ((done, outcome), mut interrupted) = (oneshot::channel(), self.switch.interrupted.subscribe());
        self.spawn(async move {
            tokio::select! { biased; _ = interrupted.wait_for(Option::is_some) => {}, it = work => drop(done.send(it)) }
        });
        let due = self.steps.begun() + steps + 1;
        self.behind.lock().push(Behind { due, outcome: Some(outcome), then: Box::new(then) });
    }

    /// Returns once all that has been [begun](Self::do_behind) is done on all nodes. That takes a step if there is any.
    #[track_caller]
    pub fn catch_up(&self) -> Result<()> {
        let next = self.steps.begun() + 1;
        self.behind.lock().iter_mut().for_each(|it| it.due = it.due.min(next));
        if self.behind.lock().iter().any(|it| it.due == next) {
            self.all_reduce((), |(), ()| ())?;
        }
        self.finish_work_behind()
    }

    /// Does what must precede the next step.
    pub(super) fn finish_work_behind(&self) -> Result<()> {
        let next = self.steps.begun() + 1;
        let over = Vec::from_iter(self.behind.lock().extract_if(.., |it| it.due < next));
        over.into_iter().try_for_each(|it| (it.then)())?;
        let due = Vec::from_iter(self.behind.lock().iter_mut().filter(|it| it.due == next).map(|it| it.outcome.take()));
        for outcome in due.into_iter().flatten() {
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
                team.do_behind(if catches_up { 9 } else { 2 }, work, then);
                let step = || team.all_reduce((), |(), ()| ()).unwrap();
                (0..2).for_each(|_| step());
                gate.add_permits(1);
                if catches_up { team.catch_up().unwrap() } else { (0..2).for_each(|_| step()) }
            });
            assert_eq!(seen.load(SeqCst), 3 * 3);
        }
    }
}
