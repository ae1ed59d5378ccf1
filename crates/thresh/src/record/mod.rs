//! The record of a job: which job it is, what it has read, and how far it has come.
//!
//! A job has one folder, `STATE/job-ID`, and each of its nodes keeps a copy of the [`Record`] in its own folder there. So
//! a job is known for as long as any of its disks is. What the nodes agree on while they run, such as the team and the
//! closings of streams, is in the manifest beside it.
//!
//! | Module | What it does |
//! |---|---|
//! | `found` | Reads the records that a command may mean |
//! | `identity` | Says which job a command line means |
//! | `results` | Compares their reads with those of the results that it names |
//! | `decide` | Turns those into resume, begin or refuse. It does no I/O |
//! | `attempt` | Carries that out, for any launcher |
//! | `disk` | Keeps the record of a running node up to date, and a backup of what it saves |
//! | `copies` | Saves copies of the folders in OUT at a time limit, and fetches them |
//! | `last_team` | Notes in OUT which folders of a job of `srun` are the latest |
//! | `discard` | Deletes the folders that are of no more use |
//! | `strangers` | Gives up the jobs in the same OUT that another launcher has begun |
//! | `upgrade` | Gives the folders of the first release their records |

mod attempt;
mod copies;
mod decide;
mod discard;
mod disk;
mod found;
mod identity;
mod last_team;
mod results;
mod strangers;
pub mod upgrade;

pub use self::attempt::{Attempt, Claims, Refusal, Survey};
pub use self::copies::Copies;
pub use self::discard::{Cleanup, empty_into};
pub use self::disk::{Backup, NodeDisk, Placement, warn_of_no_backup};
pub use self::found::{Found, Scope, jobs_beside};
pub use self::identity::Identity;
pub use self::last_team::{LastTeam, Membership};
pub use self::strangers::Strangers;
pub use crate::state::record::{FORMAT, Launcher, Milestone, Record};
