//! Tests of the rules for pairs, and of the distributed code against the reference.

mod hostile;
mod mate_pairs;
mod paths;
mod rules;
mod sample;
mod scaffolds;
mod store;
mod team;
