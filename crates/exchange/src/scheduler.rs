//! How blocking programs share the machine with the asynchronous tasks that serve their links.

use std::pin::{Pin, pin};

/// Runs blocking programs. A simulator supplies one that lets only one thing run at a time, in a seeded order.
pub trait Scheduler: Send + Sync {
    /// Starts a program. It is called within a Tokio runtime, and the program runs within the same.
    fn spawn(&self, program: Box<dyn FnOnce() + Send>);

    /// Holds the calling program until the future is done.
    fn park_until(&self, future: Pin<&mut dyn Future<Output = ()>>);

    /// The calling program has stopped waiting for other nodes, and goes back to work.
    fn carry_on(&self) {}
}

impl dyn Scheduler {
    /// Holds the calling program until the future is done, and gives its value.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        let mut value = None;
        self.park_until(pin!(async { value = Some(future.await) }));
        value.expect("the future is done")
    }

    /// Starts blocking work at once, off the threads that serve connections. The future gives its value.
    pub fn offload<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = T> + Send + use<T, F> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn(Box::new(move || drop(sender.send(work()))));
        async { receiver.await.expect("offloaded work does not panic") }
    }
}

/// Gives each program a thread of the operating system.
pub struct Threads;

impl Scheduler for Threads {
    fn spawn(&self, program: Box<dyn FnOnce() + Send>) {
        tokio::task::spawn_blocking(program);
    }

    fn park_until(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        pollster::block_on(future);
    }
}
