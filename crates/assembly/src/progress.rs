//! How stages tell the rest of the node, and through it the user, what they are doing.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Follows the work of one node. The leader of the job also uses these reports to tell a busy node from a stuck one.
pub trait Progress: Sync {
    /// A stage begins, which has `number` stages before it. The number tells whether a team has got further than an
    /// earlier team did.
    fn begin_stage(&self, number: u16);
    /// The rounds have been chosen, or chosen anew.
    fn set_course(&self, course: Course);
    /// A phase begins, which works with k-mers of length `k`. A stage has one or more phases.
    fn enter(&self, k: usize, phase: Phase);
    /// The present phase has this many more units of work to do on this node.
    fn expect(&self, units: usize);
    /// One unit of work is done.
    fn advance(&self);
    /// Ends the whole job with this message. No other team will try again, but the same command may succeed.
    fn fail(&self, message: String);
    /// The same, for a reason that the same nodes would meet again.
    fn refuse(&self, message: String) {
        self.fail(message);
    }
    /// This node has received so many bytes of super-k-mers, and has sent so many frames and bytes.
    fn note_scatter(&self, received_bytes: u64, sent_frames: u64, sent_bytes: u64);
    /// This node has made so many insertions into hash tables in the latest round.
    fn note_inserts(&self, inserts: u64);
}

/// The rounds and stages that a job will run. The progress line estimates from them how much of it is done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Course {
    /// The k of each round. It is empty until they have been chosen.
    pub ks: Vec<usize>,
    /// Whether each round cleans its graph.
    pub cleans: bool,
    /// Whether the pairs join the unitigs afterwards.
    pub uses_pairs: bool,
    /// The bases of the long reads that then join the contigs, for each thousand of the others.
    pub long_per_mille: u64,
    /// Whether the counts are compared with an assembly or are saved, and no graph is built.
    pub compares: bool,
    /// Whether long reads are assembled alone, by their tokens. There are then no rounds.
    pub has_tokens: bool,
    /// Whether contigs are ordered into chromosomes, by Hi-C or as a job of its own. A relative adds little to an assembly.
    pub orders: bool,
}

const LONGEST_NAME: usize = 12;

/// The name under which a piece of work appears in the progress line, in `thresh status` and in `run.json`.
///
/// Phases have no order of their own. A new stage names its phases in its own module, with [`Phase::named`]. If one
/// takes more than a moment, it also needs a share of the time in `client/progress/forecast.rs` of the command line.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Phase([u8; LONGEST_NAME]);

impl Phase {
    /// The team is forming.
    pub const START: Self = Self::named("start");
    /// Reads are packed into batches and saved.
    pub const INGEST: Self = Self::named("ingest");
    /// Super-k-mers go to the nodes that own them.
    pub const SCATTER: Self = Self::named("scatter");
    /// Each node counts its k-mers, and compacts the solid ones into fragments of unitigs.
    pub const COUNT: Self = Self::named("count");
    /// Fragments find their neighbours in other partitions.
    pub const LINK: Self = Self::named("link");
    /// Fragments are joined into unitigs.
    pub const JOIN: Self = Self::named("join");
    /// Errors are removed from the graph, and gaps are bridged.
    pub const CLEAN: Self = Self::named("clean");
    /// Contigs are spelt out and sorted, and ordered into scaffolds.
    pub const SPELL: Self = Self::named("spell");
    /// The results are verified and written.
    pub const PUBLISH: Self = Self::named("publish");

    /// The phase with a name, which is one lower-case word of at most twelve letters.
    pub const fn named(name: &str) -> Self {
        let mut padded = [0; LONGEST_NAME];
        padded.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(padded)
    }

    /// Its name.
    pub fn name(&self) -> &str {
        str::from_utf8(&self.0).expect("it was made from a string").trim_end_matches('\0')
    }
}

impl Default for Phase {
    fn default() -> Self {
        Self::START
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.name())
    }
}

impl fmt::Debug for Phase {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.name())
    }
}

impl Serialize for Phase {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.name())
    }
}

impl<'de> Deserialize<'de> for Phase {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        if name.len() > LONGEST_NAME {
            return Err(serde::de::Error::custom("the name of a phase is too long"));
        }
        Ok(Self::named(&name))
    }
}
