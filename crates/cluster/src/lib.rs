//! A node of a job, and its clients.
//!
//! Each module imports only from those below it.
//!
//! | Module | What it is for |
//! |---|---|
//! | `node`, `client` | The two ends of every request |
//! | `epochs` | Forms each team, and runs the program on it |
//! | `job` | What every member of a team runs: save the reads, call the `assembly` crate, publish |
//! | `control` | Who is in the team, and whether the job is over |
//! | `store` | Saved batches, on this node and on a second |
//! | `rpc`, `platform` | Calls between nodes, and the network, disk and threads beneath them |
//! | `protocol` | What is said, and the job state |
//! | `out` | The output folder, and whose assembly it holds |
//! | `config`, `source` | What a job is, and where its reads come from |

mod client;
mod config;
mod control;
mod epochs;
mod job;
mod node;
pub mod out;
mod platform;
mod protocol;
mod rpc;
mod source;
mod store;

pub use client::{Client, ClientError, Submission};
pub use config::{Config, JobSpec, Location};
pub use node::Node;
pub use out::{CONTIGS, GRAPH, MANIFEST};
pub use platform::{Disk, File, Folder, Network, Observer, Platform};
pub use protocol::job_state::{Command, JobState, Outcome};
pub use protocol::status::{NodeStatus, Pause, Role, Status};
pub use source::{BatchDigests, Declared, FileFacts, Pairing, Source, SourceChecksum, SourceKind};
pub use thresh_assembly::{Phase, Workload, mebibytes};
