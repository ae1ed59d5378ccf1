//! The third stage: from the evidence to chains of anchors, which are spelt last.
//!
//! A [`Layout`] gives each unitig its role, and each end of an anchor its connections. It is brought up to date when the
//! evidence has grown. In the end each end gets at most one join. Joins are mutual, so they make chains.
//!
//! Every decision is made after a barrier, from all connections in order, so none depends on timing. Each kind of data has its own
//! cell for each bucket, so a step loads only what it needs, and most steps change nothing that is large.

mod anchors;
mod connect;
mod connections;
mod flanks;
mod join;
mod leads;
mod loops;
mod open_ends;
mod overlaps;
mod route_lists;
mod routes;
mod spans;
mod spell;
mod tips;

pub(crate) use self::connect::Layout;
pub(crate) use self::open_ends::OpenEnds;
pub use crate::totals::Figures;
