//! Whose reads, state and results a command finds, and that it uses and deletes only its own.

#[path = "../common/mod.rs"]
mod common;

mod ended_jobs;
mod filesystems;
mod genomes;
mod kept_reads;
mod leftovers;
mod named_reads;
mod neighbours;
mod only_copies;
mod other_inputs;
mod other_samples;
mod resuming;
mod safety;
mod same_files;
mod saved_reads;
mod sequences;
mod tasks;
mod two_commands;
mod unusable_state;
mod upgrade;
