//! Simulates genomes with known repeats, and their reads, and checks assemblies against the truth.
//!
//! Everything is a pure function of a [`Recipe`]: any stretch of the [`Genome`] follows from its position, and any pair
//! of reads from its number. Nothing is held in memory, so a host can make its [`Shard`] of the reads of a 16 Gb genome
//! as cheaply as those of a small one, and no result depends on threads or on how the work is divided.
//!
//! There are two checks of contigs. [`Score`] measures a whole assembly against any genome that fits in memory.
//! [`verify_contigs`] and [`cover_genome`] use samples, and so suit a simulated genome of any size. So does [`place_contigs`], for long contigs.
//!
//! ```
//! use thresh_simulate::{Profile, Recipe, Simulation};
//!
//! let recipe = Recipe { coverage: 30.0, ..Recipe::new(Profile::Wheat, 9_000, 1) };
//! let simulation = Simulation::new(&recipe)?;
//! assert_eq!(simulation.reads().len(), 1_800);
//! assert_eq!(simulation.genome().chromosomes().len(), 3);
//! # anyhow::Ok(())
//! ```

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod command;
mod flaws;
mod genome;
mod hic;
mod karyotype;
mod long_reads;
mod ordered;
mod output;
mod pattern_set;
mod place;
mod plant;
mod probes;
mod random;
mod read;
mod recipe;
mod relative;
mod repeats;
mod score;
mod sequencer;
mod shard;
mod strand;
mod truth;
mod verify;
mod words;

pub use command::{Args, parse_bases, run};
pub use genome::Genome;
pub use long_reads::{LongReads, Technology};
pub use place::place_contigs;
pub use plant::variants::Alleles;
pub use probes::{Probe, ProbeKind};
pub use recipe::{CerealRecipe, PlantRecipe, Profile, Recipe};
pub use score::{Score, ScoreArgs, run_score};
pub use sequencer::Simulation;
pub use shard::Shard;
pub use truth::Truth;
pub use verify::{Coverage, Verification, cover_genome, verify_contigs};
