//! A simulated process: a Tokio runtime with a paused clock, which runs only when it is given a turn.
//!
//! Its blocking programs run on coroutines inside its tasks, so the whole simulation is one thread.

use std::cell::{Cell, RefCell};
use std::mem::ManuallyDrop;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};
use futures_util::future::join_all;
use thresh_exchange::{Scheduler, ThreadTimes};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, advance, sleep, sleep_until};

use crate::entropy::{millis, one_in};

/// Dropping it is SIGKILL: nothing more of it runs, not even a destructor.
pub struct Process {
    runtime: ManuallyDrop<Runtime>,
    /// When it began, by the world's clock and by its own.
    began: (Duration, Instant),
    ran_until: Duration,
}

impl Process {
    pub fn start(now: Duration, main: impl Future<Output = ()> + Send + 'static) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let began = (now, runtime.block_on(async { Instant::now() }));
        runtime.spawn(main);
        Self { runtime: ManuallyDrop::new(runtime), began, ran_until: now }
    }

    /// Looks into the process between its turns, with its own clock.
    pub fn enter<T>(&self, look: impl FnOnce() -> T) -> T {
        let _within = self.runtime.enter();
        look()
    }

    /// If it has missed turns, it finds that its clock has jumped, as after SIGCONT.
    pub fn run(&mut self, from: Duration, until: Duration) {
        let missed = from - std::mem::replace(&mut self.ran_until, until);
        let end = self.began.1 + (until - self.began.0);
        self.runtime.block_on(async {
            if !missed.is_zero() {
                advance(missed).await;
            }
            sleep_until(end).await;
        });
    }
}

const STACK_BYTES: usize = 2 << 20;

/// The program that is running, and the waker of its task.
type Running = (*const Yielder<Waker, ()>, Waker);

thread_local! {
    static RUNNING: RefCell<Option<Running>> = const { RefCell::new(None) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
    static HAS_RUN: Cell<bool> = const { Cell::new(false) };
}

/// Whether any program has run since this was last asked.
pub fn programs_have_run() -> bool {
    HAS_RUN.take()
}

/// Holds up the program that calls it. Tasks cannot be held up.
pub fn stall(time: Duration) {
    if !time.is_zero() && RUNNING.with_borrow(Option::is_some) {
        park(pin!(sleep(time)));
    }
}

fn park(mut future: Pin<&mut dyn Future<Output = ()>>) {
    let (yielder, mut waker) = RUNNING.take().expect("only programs block");
    while future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
        // SAFETY: the yielder is that of the coroutine which is running this, and lives as long as it does.
        waker = unsafe { &*yielder }.suspend(());
    }
    RUNNING.set(Some((yielder, waker)));
}

/// Now and then a program is late to get a processor, which varies its order among the tasks.
#[derive(Default)]
pub struct Coroutines {
    /// How often a thread's times have been taken.
    readings: AtomicU64,
}

impl Coroutines {
    pub fn dawdle() {
        stall(if one_in(16) { millis(1..=10) } else { Duration::ZERO });
    }
}

impl Scheduler for Coroutines {
    fn spawn(&self, program: Box<dyn FnOnce() + Send>) {
        let stack = SPARE_STACKS.with_borrow_mut(Vec::pop).unwrap_or_else(|| DefaultStack::new(STACK_BYTES).unwrap());
        tokio::spawn(Program(Some(Coroutine::with_stack(stack, |yielder: &Yielder<Waker, ()>, waker| {
            RUNNING.set(Some((yielder, waker)));
            Self::dawdle();
            program();
            RUNNING.set(None);
        }))));
    }

    fn foreign_threads(&self, _: usize) -> usize {
        1
    }

    fn run_together(&self, threads: usize, work: &(dyn Fn() + Sync)) {
        // SAFETY: this function does not return before every coroutine that has the reference has ended. If the process
        // is killed meanwhile, none of them runs again.
        let work: &'static (dyn Fn() + Sync) = unsafe { std::mem::transmute(work) };
        let others: Vec<_> = (1..threads).map(|_| (self as &dyn Scheduler).offload(work)).collect();
        work();
        park(pin!(async { drop(join_all(others).await) }));
    }

    fn park_until(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        park(future);
        Self::dawdle();
    }

    /// Nodes seem to have slow spells, so their shares keep changing. This draws nothing, so it leaves a seed's faults as they are.
    fn take_thread_times(&self) -> ThreadTimes {
        let computing = 20 + thresh_dna::mix(self.readings.fetch_add(1, Relaxed)) % 180;
        ThreadTimes { awake: Duration::from_millis(200), computing: Duration::from_millis(computing) }
    }
}

struct Program(Option<Coroutine<Waker, (), ()>>);

// SAFETY: every runtime is driven by the simulation's one thread, so a program never moves to another.
unsafe impl Send for Program {}

impl Future for Program {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        HAS_RUN.set(true);
        if self.0.as_mut().expect("it is not done").resume(context.waker().clone()) == CoroutineResult::Yield(()) {
            return Poll::Pending;
        }
        SPARE_STACKS.with_borrow_mut(|stacks| stacks.extend(self.0.take().map(Coroutine::into_stack)));
        Poll::Ready(())
    }
}
