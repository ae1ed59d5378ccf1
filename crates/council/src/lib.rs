//! A small replicated ledger, kept by a Raft group that replaces its lost members.

mod api;

pub use api::{BoxFuture, Candidate, Config, Council, Ledger, NotLeader, Peers, Rank, Slate, Standing};
