//! What the steps of the job's program work with. Each step is given only those of these that it needs.

mod job_updates;
mod member;
mod phases;
mod publication;
mod query_index;
mod run_stats;
mod step_log;

pub(crate) use self::job_updates::JobUpdates;
pub(crate) use self::member::Member;
pub(crate) use self::phases::Phases;
pub(crate) use self::publication::{FileVersion, OutState, Outline, Publication, PublishedFile};
pub(crate) use self::query_index::QueryIndex;
pub(crate) use self::run_stats::{RunStats, resources_used};
pub(crate) use self::step_log::{Counters, StepLog};
