//! Runs blocking programs beside the asynchronous tasks that serve their network connections.

use std::cell::Cell;
use std::pin::{Pin, pin};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::helpers::Helpers;

/// Decides how blocking programs are run. A simulator supplies one that runs one thing at a time, in a seeded order.
pub trait Scheduler: Send + Sync {
    /// Starts a program. This must be called within a Tokio runtime, and the program runs within the same runtime.
    fn spawn(&self, program: Box<dyn FnOnce() + Send>);

    /// Like [`Scheduler::spawn`], but on a thread that ends with the program. It is meant for programs that allocate
    /// memory which others free later. The allocator cannot reuse such memory while the thread that allocated it sits
    /// idle in a pool.
    fn spawn_apart(&self, program: Box<dyn FnOnce() + Send>) {
        self.spawn(program);
    }

    /// Runs `work` on so many threads, of which the caller's is one, and returns when all have finished.
    fn run_together(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        std::thread::scope(|scope| {
            let others: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
            work();
            others.into_iter().for_each(|other| other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        });
    }

    /// Like [`Scheduler::run_together`], but the other threads may be kept for the caller's next call. That saves starting them,
    /// but each keeps some memory that it has freed. Those that have not begun when one returns may be left out.
    fn run_on_kept_threads(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        self.run_together(threads, work);
    }

    /// How many of the `wanted` threads may block, if a library starts them and not this scheduler.
    fn foreign_threads(&self, wanted: usize) -> usize {
        wanted
    }

    /// Ends the threads that are kept for the caller. Otherwise they end with its own.
    fn end_kept_threads(&self) {}

    /// Blocks the calling program until the future is done.
    fn park_until(&self, future: Pin<&mut dyn Future<Output = ()>>);

    /// Tells the scheduler that the calling program has stopped waiting for other nodes and goes back to work.
    fn carry_on(&self) {}

    /// For how long all of this node's threads together have computed.
    fn processor_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Those of the calling thread, since it last called this.
    fn take_thread_times(&self) -> ThreadTimes {
        ThreadTimes::default()
    }
}

/// How a thread has spent its time.
#[derive(Clone, Copy, Default)]
pub struct ThreadTimes {
    /// All but the time for which it has been [parked](Scheduler::park_until).
    pub awake: Duration,
    /// The part of that in which it has had a processor.
    pub computing: Duration,
}

impl dyn Scheduler {
    /// Blocks the calling program until the future is done, and gives its value.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let mut value = None;
        self.park_until(pin!(async { value = Some(future.await) }));
        value.expect("the future is done")
    }

    /// Starts blocking work at once, on another thread than those that serve connections. The future gives its result.
    pub fn offload<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        self.start(Self::spawn, work)
    }

    /// Like `offload`, but it starts the work with [`Scheduler::spawn_apart`].
    pub fn offload_apart<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        self.start(Self::spawn_apart, work)
    }

    fn start<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        spawn: fn(&Self, Box<dyn FnOnce() + Send>),
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        spawn(self, Box::new(move || drop(sender.send(work()))));
        async { receiver.await.expect("offloaded work does not panic") }
    }
}

/// Gives each program a thread of the operating system.
pub struct Threads;

thread_local! {
    /// The threads that are kept for this one. Nothing else uses them, so work that blocks can keep no other from starting.
    static KEPT: Cell<Option<Helpers>> = const { Cell::new(None) };
    /// When this thread's times were last taken, which moves on while it is parked, and its processor time by then.
    static TAKEN: Cell<(Instant, Duration)> = Cell::new((Instant::now(), Duration::ZERO));
}

impl Scheduler for Threads {
    fn spawn(&self, program: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(program);
    }

    fn spawn_apart(&self, program: Box<dyn FnOnce() + Send>) {
        let runtime = tokio::runtime::Handle::current();
        std::thread::spawn(move || {
            let _within = runtime.enter();
            program();
        });
    }

    fn run_on_kept_threads(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        let others @ 1.. = threads.saturating_sub(1) else { return work() };
        let mut kept = KEPT.take().unwrap_or_default();
        kept.run(others, work);
        KEPT.set(Some(kept));
    }

    fn end_kept_threads(&self) {
        KEPT.set(None);
    }

    fn park_until(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        let ((since, computed), parked) = (TAKEN.get(), Instant::now());
        pollster::block_on(future);
        TAKEN.set((since + parked.elapsed(), computed));
    }

    fn processor_time(&self) -> Duration {
        clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
    }

    fn take_thread_times(&self) -> ThreadTimes {
        let now = (Instant::now(), clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default());
        let (since, computed) = TAKEN.replace(now);
        ThreadTimes { awake: now.0 - since, computing: now.1.saturating_sub(computed) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;
    use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
    use std::thread::ThreadId;

    use parking_lot::Mutex;

    use super::*;

    /// Gives the threads that have run, which must all have been running at once.
    fn threads_of_a_call(count: usize, inner: &(dyn Fn() + Sync)) -> HashSet<ThreadId> {
        let (barrier, threads) = (Barrier::new(count), Mutex::new(HashSet::new()));
        Threads.run_on_kept_threads(count, &|| {
            assert!(threads.lock().insert(std::thread::current().id()));
            barrier.wait();
            inner();
        });
        threads.into_inner()
    }

    #[test]
    fn kept_threads_run_at_once_and_serve_again_until_they_are_ended() {
        let [one, two, four, three] = [1, 2, 4, 3].map(|count| threads_of_a_call(count, &|| ()));
        assert_eq!([&one, &two, &four, &three].map(HashSet::len), [1, 2, 4, 3]);
        assert!(three.is_subset(&four));
        assert_eq!(threads_of_a_call(4, &|| assert_eq!(threads_of_a_call(3, &|| ()).len(), 3)), four);
        Threads.end_kept_threads();
        assert_eq!(&threads_of_a_call(4, &|| ()) & &four, one);
    }

    #[test]
    #[should_panic = "in a kept thread"]
    fn the_panic_of_a_kept_thread_reaches_the_caller() {
        let caller = std::thread::current().id();
        threads_of_a_call(2, &|| assert_eq!(std::thread::current().id(), caller, "in a kept thread"));
    }

    #[test]
    fn the_thread_of_a_program_that_runs_apart_ends_with_it() {
        thread_local! {
            static LIFELINE: Cell<Option<Sender<()>>> = const { Cell::new(None) };
        }
        let runtime = tokio::runtime::Builder::new_multi_thread().thread_keep_alive(Duration::MAX).build().unwrap();
        let (_within, (lifeline, end)) = (runtime.enter(), channel());
        Threads.spawn_apart(Box::new(|| LIFELINE.set(Some(lifeline))));
        assert_eq!(end.recv_timeout(Duration::from_secs(60)), Err(RecvTimeoutError::Disconnected));
    }
}
