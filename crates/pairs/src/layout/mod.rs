//! The third stage: from the evidence to chains of anchors, which are spelt last.
//!
//! A [`Layout`] gives each unitig its role, and each end of an anchor at most one join. Joins are mutual, so they make
//! chains. It is a function of the evidence alone, and is brought up to date when the evidence has grown.

mod bucket;
mod history;
mod join;
mod loops;
mod open_ends;
mod spell;

pub(crate) use self::join::Layout;
pub use self::spell::Figures;
