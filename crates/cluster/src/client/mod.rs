//! A client of a running job. It retries each request through lost nodes and changes of leader, up to its time-out.
//!
//! Every request may safely be repeated, so the client never needs to know whether an unanswered one had its effect.

mod latest;
mod lookup;
mod requests;
mod restoring;
mod retries;
mod routes;
mod submit;

pub use requests::Client;
pub use retries::ClientError;
pub use submit::{BATCHES_IN_FLIGHT, SavedBatch, Submission};
