//! The record of a run, for programs and for people.

mod run;

pub use run::*;
