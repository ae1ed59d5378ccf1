//! A node of a job, and its clients.
//!
//! | Module | What it is for |
//! |---|---|
//! | `job` | The program that takes reads to contigs, run by every member of a team |
//! | `store` | Saved batches, on this node and on a second |
//! | `control` | Who is in the team, and whether the job is over |
//! | `epochs` | Forms each team, and runs the program on it |
//! | `memory` | What a node needs, and how it divides what it has |
//! | `node`, `client` | The two ends of the requests in `wire`, which travel by `rpc` |
//! | `platform` | The network, disk and threads beneath it all |

mod client;
mod config;
mod control;
mod epochs;
mod job;
mod memory;
mod node;
mod platform;
mod rpc;
mod source;
mod store;
mod wire;

pub use client::{Client, ClientError, Submission};
pub use config::{Config, Location, Terms};
pub use control::ledger::{Command, Ledger, Outcome};
pub use control::messages::Phase;
pub use control::status::{NodeStatus, Pause, Role, Status};
pub use job::publish::{CONTIGS, DRAFT_PREFIX, GRAPH, MANIFEST};
pub use memory::{Workload, mebibytes};
pub use node::Node;
pub use platform::{Disk, File, Folder, Network, Observer, Platform};
pub use source::{Declared, Extent, FileFacts, Source, Supply};
