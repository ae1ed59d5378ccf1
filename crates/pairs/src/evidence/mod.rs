//! The second stage: from the placed reads to the evidence that one end of an anchor is followed by another.
//!
//! Each end is sent the reads that it [recruits](Recruiter), and is extended by their consensus. The extension is
//! looked up in the index, which gives its path. The [`Evidence`] is those extensions and paths, each kept by the owner
//! of its anchor.

mod consensus;
mod extend;
mod extensions;
mod memo;
mod paths;
mod pileup;
mod read;
mod recruit;
mod saved;
mod wanted;

pub(crate) use self::extend::Request;
pub(crate) use self::extensions::{Changes, Evidence, Extension, Path, extended, set_aside};
pub(crate) use self::memo::ExtensionMemo;
pub(crate) use self::paths::Pass;
pub(crate) use self::pileup::begins_with_tandem_repeat;
pub(crate) use self::recruit::Recruiter;
pub use self::saved::{PassStore, Passes, SavedPasses};
