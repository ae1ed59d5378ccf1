//! The commands that neither start a job nor talk to one.

pub mod dump;
pub mod example;
pub mod plan;
pub mod reference;
pub mod workflow;
