//! Looks at many inputs side by side. A job may have tens of thousands, and each look waits for a file server several times.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// A few files are not worth a thread, which keeps some memory for as long as the process lives.
const ITEMS_PER_THREAD: usize = 8;
const MOST_THREADS: usize = 16;

/// Gives what `look` finds for each item, in order.
pub fn look_at_each<T: Sync, R: Send>(items: &[T], look: impl Fn(&T) -> R + Sync) -> Vec<R> {
    let next = AtomicUsize::new(0);
    let work = || {
        let indices = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
        Vec::from_iter(indices.map_while(|index| Some((index, look(items.get(index)?)))))
    };
    let mut found = std::thread::scope(|scope| {
        let start = |_| std::thread::Builder::new().spawn_scoped(scope, work).ok();
        let helpers = Vec::from_iter((1..MOST_THREADS.min(items.len() / ITEMS_PER_THREAD)).filter_map(start));
        let own = work();
        let theirs =
            helpers.into_iter().flat_map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        Vec::from_iter(theirs.chain(own))
    });
    found.sort_unstable_by_key(|&(index, _)| index);
    found.into_iter().map(|(_, it)| it).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_item_is_looked_at_once_and_the_order_stays() {
        for count in [0, 1, 1000] {
            let items = Vec::from_iter(0..count);
            assert_eq!(super::look_at_each(&items, |it| it + 1), Vec::from_iter(1..=count));
        }
    }
}
