//! Black-box tests, which record what clients see while nodes fail, and check that history against every promise.
//!
//! The other tests aim one fault at one point of a node's program. These run an unmodified `thresh` executable, use
//! only its command line and the operating system, and count k-mers by themselves. There are three kinds. A few of the
//! [`random`] schedules of faults on small jobs run with `cargo test`. The schedules for [`paired`] reads and the named
//! scenarios in [`large`] are run by hand with `scripts/faults`.
//!
//! Running a job and checking it are kept apart. [`job`] and [`clients`] only add events to a [`history`], and
//! [`promises`] is a pure function of that history.

mod clients;
mod command;
mod history;
mod job;
mod large;
mod paired;
mod promises;
mod random;
mod schedule;
mod workload;

use std::time::Duration;

use fastrand::Rng;

/// Gives a generator for one purpose, so that a draw for another purpose does not change what this one gives.
fn rng_for(purpose: &str, seed: u64) -> Rng {
    Rng::with_seed(xxhash_rust::xxh3::xxh3_64_with_seed(purpose.as_bytes(), seed))
}

fn choose<T: Clone>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())].clone()
}

/// Chooses with a probability that is proportional to each item's weight.
fn choose_weighted<T: Clone>(rng: &mut Rng, items: &[(T, usize)]) -> T {
    choose(rng, &items.iter().flat_map(|(item, weight)| vec![item.clone(); *weight]).collect::<Vec<_>>())
}

/// Chooses `number` different items, or all if there are fewer, in random order.
fn sample<T>(rng: &mut Rng, items: impl IntoIterator<Item = T>, number: usize) -> Vec<T> {
    let mut items: Vec<T> = items.into_iter().collect();
    rng.shuffle(&mut items);
    items.truncate(number);
    items
}

fn except(items: impl IntoIterator<Item = usize>, excluded: &[usize]) -> Vec<usize> {
    items.into_iter().filter(|item| !excluded.contains(item)).collect()
}

fn sleep(seconds: f64) {
    std::thread::sleep(Duration::from_secs_f64(seconds));
}

fn words(text: &str) -> Vec<String> {
    text.split_whitespace().map(str::to_owned).collect()
}
