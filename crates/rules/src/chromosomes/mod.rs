//! Orders contigs into chromosomes, by Hi-C pairs or along the genome of a relative.
//!
//! All contigs lie end to end, so that one number is a [`Position`] in any of them.
//!
//! # By Hi-C
//!
//! 1. Each pair is placed by [`seeds`] that the contigs have once, and may give one of the [`contacts`].
//! 2. Each contig gets a [`profile`] of its contact ends. Where too few contacts span it, [`cuts`] divide it into [`pieces`].
//! 3. The pieces are divided into [`regions`] of a bounded size, and each region is put in [`order`] by itself. The
//!    scaffolds of all regions are then put in order in the same way, which gives the chromosomes. A genome of several regions
//!    goes through that twice: roughly at first, so that each region of the second time is a stretch of a chromosome.
//!
//! # By a relative
//!
//! Each contig goes where most of the seeds lie that both it and the [`relative`] have once. If Hi-C has built the chromosomes, that
//! only names and turns them.
//!
//! [`scaffolds`], [`names`] and [`pairs_file`] define the files, and [`figures`] and [`picture`] what is reported.

pub mod contacts;
pub mod cuts;
mod decay;
pub mod figures;
pub mod names;
pub mod order;
pub mod outline;
pub mod pairs_file;
pub mod picture;
pub mod pieces;
pub mod profile;
pub mod regions;
pub mod relative;
pub mod scaffolds;
pub mod seeds;

pub use self::decay::Distances;

/// The number of letters before one, in all sequences of a genome.
pub type Position = u64;

/// The two ends of a contact.
pub type Contact = [u64; 2];
