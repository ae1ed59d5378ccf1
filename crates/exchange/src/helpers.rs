//! Threads that are kept to help one other thread with its tasks.
//!
//! Where other tenants share a host, an idle core may take many milliseconds to wake, and most steps have less work than that. So the
//! caller waits only for the helpers that have begun. Those of a pool such as rayon's would all have to wake, just to find nothing left.

use std::any::Any;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};

const NOT_POISONED: &str = "nothing panics under this lock";

/// The threads end when this is dropped.
#[derive(Default)]
pub(crate) struct Helpers {
    shared: Arc<Shared>,
    threads: usize,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    is_wanted: Condvar,
    is_done: Condvar,
}

#[derive(Default)]
struct State {
    /// The work, and how many more helpers may begin it.
    offer: Option<(&'static (dyn Fn() + Sync), usize)>,
    working: usize,
    panic: Option<Box<dyn Any + Send>>,
    is_ended: bool,
}

impl Helpers {
    /// Runs `work` on the calling thread, and on up to so many `others`. No further one begins it once any has returned.
    pub fn run(&mut self, others: usize, work: &(dyn Fn() + Sync)) {
        while self.threads < others {
            let shared = self.shared.clone();
            std::thread::spawn(move || shared.help());
            self.threads += 1;
        }
        // SAFETY: a helper copies the reference only out of the offer, and counts itself as working under the same lock. This function
        // neither returns nor unwinds until the offer is withdrawn and none is working.
        let lent = unsafe { std::mem::transmute::<&(dyn Fn() + Sync), &'static (dyn Fn() + Sync)>(work) };
        self.shared.lock().offer = Some((lent, others));
        if others == self.threads {
            self.shared.is_wanted.notify_all();
        } else {
            (0..others).for_each(|_| self.shared.is_wanted.notify_one());
        }
        let own = catch_unwind(AssertUnwindSafe(work));
        let mut state = self.shared.lock();
        state.offer = None;
        let panic = self.shared.is_done.wait_while(state, |it| it.working > 0).expect(NOT_POISONED).panic.take();
        if let Some(panic) = own.err().or(panic) {
            resume_unwind(panic);
        }
    }
}

impl Drop for Helpers {
    fn drop(&mut self) {
        self.shared.lock().is_ended = true;
        self.shared.is_wanted.notify_all();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }

    fn help(&self) {
        let is_idle = |it: &mut State| !it.is_ended && it.offer.is_none_or(|(_, vacancies)| vacancies == 0);
        let mut state = self.lock();
        loop {
            state = self.is_wanted.wait_while(state, is_idle).expect(NOT_POISONED);
            let Some((work, vacancies)) = state.offer else { return };
            (state.offer, state.working) = (Some((work, vacancies - 1)), state.working + 1);
            drop(state);
            let outcome = catch_unwind(AssertUnwindSafe(work));
            state = self.lock();
            (state.offer, state.working) = (None, state.working - 1);
            if let Err(panic) = outcome {
                state.panic.get_or_insert(panic);
            }
            if state.working == 0 {
                self.is_done.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

    use super::*;

    #[test]
    fn a_helper_that_does_not_wake_is_not_waited_for_and_finds_nothing_later() {
        // It counts three threads, none of which runs yet.
        let (mut helpers, runs) = (Helpers { shared: Arc::default(), threads: 3 }, AtomicUsize::new(0));
        helpers.run(3, &|| _ = runs.fetch_add(1, SeqCst));
        let shared = helpers.shared.clone();
        drop(helpers);
        shared.help();
        assert_eq!(runs.into_inner(), 1);
    }

    #[test]
    fn no_helper_is_still_at_work_when_the_caller_goes_on() {
        let mut helpers = Helpers::default();
        for round in 0..3000 {
            let [begun, ended] = [0, 0].map(AtomicUsize::new);
            helpers.run(1 + round % 4, &|| {
                begun.fetch_add(1, SeqCst);
                (0..round % 3).for_each(|_| std::thread::yield_now());
                ended.fetch_add(1, SeqCst);
            });
            let ended = ended.into_inner();
            assert!(begun.into_inner() == ended && (1..=2 + round % 4).contains(&ended));
        }
    }
}
