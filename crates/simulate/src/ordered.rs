//! A parallel map whose results are consumed in order, so that the output does not depend on the number of threads.

use std::sync::mpsc::sync_channel;
use std::thread;

use anyhow::Result;

/// Hands `make(job)` to `consume` for each job in order. At most two results for each thread wait in memory.
pub fn map_in_order<J, T: Send>(
    jobs: impl Iterator<Item = J> + Clone + Send,
    threads: usize,
    make: impl Fn(J) -> T + Sync,
    mut consume: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    if threads <= 1 {
        return jobs.map(make).try_for_each(consume);
    }
    thread::scope(|scope| {
        let start_worker = |first| {
            let (sender, receiver) = sync_channel(1);
            let mut results = jobs.clone().skip(first).step_by(threads).map(&make);
            // Sending fails once the consumer has given up, which ends the worker.
            scope.spawn(move || results.try_for_each(|result| sender.send(result).ok()));
            receiver
        };
        let workers: Vec<_> = (0..threads).map(start_worker).collect();
        workers.iter().cycle().map_while(|worker| worker.recv().ok()).try_for_each(&mut consume)
    })
}
