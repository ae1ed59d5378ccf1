//! The promises, tested on real processes that talk TLS over loopback.
//!
//! Each node is the `thresh` command on a [`rig`], which can hold it at a chosen [`rig::Spot`] and make its network and
//! disk fail. A test holds a node there, injects a fault, and compares the result with the reference byte for byte.
//! Since it waits for the node to be held, it cannot pass unless the fault landed where it says. No test waits for a
//! fixed time in the hope that something has happened by then.
//!
//! The tests in [`recorded`] instead inject faults at random times into unmodified executables, and check all five
//! promises against what clients saw. Those in [`slurm`] run under a real Slurm.
//!
//! | Promise | Tests |
//! |---|---|
//! | 1. An acknowledged batch is synced on two nodes | [`saving`], [`disks`], [`rejoining`], [`forgeries`], [`two_hosts`] |
//! | 2. Each read counts once | [`clients`], [`messages`], [`slices`], [`alignments`], [`changed_files`] |
//! | 3. Lookups see every insert | [`lookups`] |
//! | 4. The contigs are the reference's | [`crashes`], [`stalls`], [`partitions`], [`resuming`], [`launcher`], [`evaluation`], [`tables`] |
//! | 5. Too great a loss is loud | [`losses`], [`publishing`] |
//! | 6. Exit 0 is true | [`other_samples`], [`other_jobs`], [`lost_contigs`] |

#[macro_use]
mod harness;
#[path = "../common/layout.rs"]
mod layout;
mod rig;
#[path = "../../../../tests/skipping.rs"]
mod skipping;

#[path = "../common/alignments.rs"]
mod sam;

mod alignments;
mod changed_files;
mod clients;
mod crashes;
mod disks;
mod elasticity;
mod ends;
mod evaluation;
mod explanations;
mod forgeries;
mod launcher;
mod long_reads;
mod lookups;
mod losses;
mod lost_contigs;
mod mended_files;
mod messages;
mod old_disks;
mod other_jobs;
mod other_samples;
mod pairs;
mod partitions;
mod publishing;
mod recorded;
mod rejoining;
mod resuming;
mod saving;
mod sick_hosts;
mod slices;
mod slow_disks;
mod slurm;
mod slurm_script;
mod stalls;
mod tables;
mod two_hosts;
mod unreachable;
mod urls;
mod without_folders;
