//! Whole councils on an in-memory network, under tokio's paused clock. All times here are simulated.

mod old_disks;
mod scenarios;
mod seeded;
mod world;
