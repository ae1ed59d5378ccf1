//! Lets a node take steps with its team while it does long work of its own.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Team;
use crate::{Interrupted, Result};

impl Team {
    /// Runs two functions at once, even on a node with one thread, and gives the value of the second. Only that may take steps.
    /// If either fails, the team is interrupted, so that the other ends too.
    pub fn beside<T: Send>(
        &self,
        work: impl FnOnce() -> Result<()> + Send,
        program: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let (work, program, is_begun) = (Mutex::new(Some(work)), Mutex::new(Some(program)), AtomicBool::new(false));
        let (worked, value) = (Mutex::new(Ok(())), Mutex::new(None));
        let stop = |cause: &Interrupted| self.switch.interrupt(cause.clone());
        self.scheduler.run_together(2, &|| {
            let _within = self.enter_runtime();
            if is_begun.swap(true, Relaxed) {
                let work = work.lock().take().expect("one thread runs it");
                let result = work().inspect_err(stop);
                *worked.lock() = result;
            } else {
                let program = program.lock().take().expect("one thread runs it");
                let result = program().inspect_err(stop);
                *value.lock() = Some(result);
            }
        });
        worked.into_inner().and(value.into_inner().expect("it has run"))
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::SetOnce;

    use super::*;

    #[test]
    fn work_may_wait_for_a_step_and_its_failure_ends_the_program() {
        let results = Team::run_in_memory(3, 1, |team| {
            let sum = SetOnce::new();
            let add_up = || team.all_reduce(team.rank(), |a, b| a + b).inspect(|&it| sum.set(it).unwrap());
            let first = team.beside(|| team.wait(sum.wait()).map(drop), add_up).unwrap();
            team.all_reduce((), |(), ()| ()).ok();
            let fail = || Err(Interrupted::Local("it is gone".to_owned()));
            (first, team.beside(fail, || team.wait(std::future::pending::<()>())))
        });
        assert!(results.iter().all(|it| matches!(it, (3, Err(Interrupted::Local(_))))));
    }
}
