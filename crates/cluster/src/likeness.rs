//! Says whether an input is the one that was meant, as far as that can be told without reading it.
//!
//! The command line, a job's record, the leader and a finished job all ask here. They differ only in what they do about a file that
//! is [touched](Likeness::Touched) or [absent](Likeness::Absent).

use crate::source::{FileFacts, SourceKind};

/// How an input stands to an earlier one of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Likeness {
    /// It is the same version of the same files, or both are streams.
    Same,
    /// It has the same size and the same ends, but another stamp. Only reading it through can tell.
    Touched,
    /// It has other bytes, or one is a stream and the other is not.
    Changed,
    /// This node does not find it.
    Absent,
}

impl FileFacts {
    /// Its other facts follow from these, by estimates that another release may make otherwise.
    pub(crate) fn likeness_to(&self, earlier: &Self) -> Likeness {
        match (self.size, self.fingerprint) == (earlier.size, earlier.fingerprint) {
            true if self.stamp == earlier.stamp => Likeness::Same,
            true => Likeness::Touched,
            false => Likeness::Changed,
        }
    }
}

impl SourceKind {
    /// Compares what a node finds now with what it or another has found `earlier`.
    pub fn likeness_to(&self, earlier: &Self) -> Likeness {
        match (self, earlier) {
            (Self::File(now), Self::File(then)) => now.likeness_to(then),
            (Self::Stream, Self::Stream) => Likeness::Same,
            (Self::AbsentFile, _) => Likeness::Absent,
            _ => Likeness::Changed,
        }
    }
}

impl PartialEq for FileFacts {
    fn eq(&self, other: &Self) -> bool {
        self.likeness_to(other) == Likeness::Same
    }
}
