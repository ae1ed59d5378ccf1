//! Reads seeded texts in every way that the crate offers, whole and damaged.

mod alignments;
mod batches;
mod interleaved;
mod layouts;
mod mutations;
mod pairs;
mod random_alignments;
mod refusals;
mod sources;
mod texts;
