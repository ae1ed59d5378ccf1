//! What the commands take, write and refuse, when no machine fails.

#[path = "../common/mod.rs"]
mod common;

mod assembly;
mod chromosomes;
mod damaged_input;
mod decoders;
mod door;
mod evaluate;
mod examples;
mod hifi;
mod libraries;
mod long_reads;
mod made_up;
mod mate_pairs;
mod memory;
mod outputs;
mod paired_input;
mod peers;
mod pipes;
mod plans;
mod quality;
mod roles;
mod samples;
mod summary;
mod tables;
mod thresholds;
mod timing;
mod trimming;
mod urls;
mod usage;
