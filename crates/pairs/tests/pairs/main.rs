//! Tests of the rules for pairs, and of the distributed code against the reference.

mod hostile;
mod rules;
mod sample;
mod team;
