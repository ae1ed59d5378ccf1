//! Reads seeded texts in every way that the crate offers, whole and damaged.

mod batches;
mod mutations;
mod pairs;
mod refusals;
mod sources;
mod texts;
