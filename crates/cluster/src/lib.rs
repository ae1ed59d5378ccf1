//! A node of a job, and its clients.
//!
//! Each module imports only from those below it.
//!
//! | Module | What it is for |
//! |---|---|
//! | `startup` | Answers for a node while it checks its disk |
//! | `node`, `client` | The two ends of every request |
//! | `lookups` | Answers lookups, and notices one that hangs |
//! | `copier` | Copies batches where no team does |
//! | `epochs` | Forms each team, and runs the program on it |
//! | `job` | What every member of a team runs: save the reads, call the `assembly` crate, publish |
//! | `control` | Who is in the team, and whether the job is over |
//! | `store` | Saved batches, on this node and on a second |
//! | `rpc`, `greeting`, `addresses`, `platform` | Calls between the processes of one job, and the network, disk and threads beneath them |
//! | `protocol` | What is said, and the job state |
//! | `out` | The output folder, and whose assembly it holds |
//! | `version` | Which build this process runs |
//! | `stopwatch` | How long something has been waited for |
//! | `config`, `source`, `duplicates` | What a job is, where its reads come from, and whether a file is named twice |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod addresses;
mod binding;
mod client;
mod config;
mod control;
mod copier;
mod cores;
mod duplicates;
mod epochs;
mod greeting;
mod job;
mod likeness;
mod lookups;
mod node;
mod out;
mod pairing;
mod pipe_checksums;
mod platform;
mod protocol;
mod provenance;
mod renewal;
mod rpc;
#[cfg(test)]
#[path = "../../../tests/skipping.rs"]
mod skipping;
mod source;
mod spec;
mod startup;
mod stopwatch;
mod store;
mod task;
mod version;

pub use client::{BATCHES_IN_FLIGHT, Client, ClientError, SavedBatch, Submission};
pub use config::{Config, out_digest};
pub use control::manifest::{SavedJob, reseed_manifest};
pub use cores::CoreTimes;
pub use duplicates::refuse_copies;
pub use likeness::Likeness;
pub use node::Node;
pub use pairing::{Mates, Pairing};
pub use pipe_checksums::PipeChecksums;
pub use platform::{Disk, File, Network, Observer, Platform};
pub use protocol::job_state::{Outcome, PANICS_RECUR, Success};
pub use protocol::status::{NodeStatus, Pause, Role, Status};
pub use provenance::{AssemblyVersion, LaneDigest, Provenance, ReadLane, digest_of_names};
pub use source::{BEFORE_READER, FileIdentity, ShownInputs};
pub use source::{BatchDigests, Declared, FileFacts, Source, SourceChecksum, SourceId, SourceKind, likely_text_bytes};
pub use spec::{DiskRoom, FolderBeside, JobSpec, Keeping, Location};
pub use startup::Startup;
pub use store::saved_bytes;
pub use task::{EvaluationSpec, OrderSpec, Task};
pub use thresh_assembly::{Course, LocalSample, Phase, Workload, mebibytes};
pub use thresh_files::out::{CONTIGS, MANIFEST};
pub use version::declare_version;
