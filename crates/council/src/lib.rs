//! A small replicated ledger, kept by a Raft group that replaces its lost members.
