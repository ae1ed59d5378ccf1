//! What a saved output of a stage looks like.
//!
//! A checkpoint has a small *summary*, which every node gets, and any number of *portions*, which are strings of bytes
//! spread over the team. The team that reads a checkpoint may be of another size than the team that wrote it, so a
//! node must not expect to get back the portions that it saved. Each portion is given to exactly one node.

use std::io;
use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_exchange::{Result, Team};

/// Whether a checkpoint replaces the earlier ones or adds to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It makes them needless, so they are deleted.
    Replacement,
    /// It holds further work on the latest replacement, which is kept. So are the other supplements that the job uses.
    Supplement,
    /// It holds an input other than the reads, and so outlasts all stages. It replaces any other of this role.
    Input,
}

/// The portions that one node contributes to a checkpoint.
#[derive(Clone, Debug)]
pub enum Portions {
    /// So many, whose numbers do not matter.
    Unnumbered(usize),
    /// Those with these numbers, which no other node uses.
    Numbered(Range<usize>),
}

impl Portions {
    /// The numbers of the portions, which differ from those of all other nodes.
    pub fn numbers(self, team: &Team) -> Vec<usize> {
        match self {
            Self::Unnumbered(count) => (team.rank()..).step_by(team.size()).take(count).collect(),
            Self::Numbered(numbers) => numbers.collect(),
        }
    }

    /// Numbers the portions of all nodes from 0 without a gap, given how many each has.
    pub(crate) fn in_a_row(team: &Team, counts: &[usize]) -> Self {
        let first = counts[..team.rank()].iter().sum();
        Self::Numbered(first..first + counts[team.rank()])
    }
}

/// Where a team keeps its checkpoints. The whole team must call each method, with the same key.
pub trait Checkpoints: Sync {
    /// Gives the checkpoint under a key, if the team holds all of it. This takes no step.
    fn find(&self, key: u64, role: Role) -> Result<Option<Checkpoint>>;

    /// Saves a checkpoint. It survives the loss of any one node once its copies have arrived, which they do behind the next
    /// steps. Those of a replacement that makes others needless have a [high urgency](thresh_exchange::Urgency::High).
    /// This node contributes some `portions`, whose bytes `portion` gives. All nodes give the same summary.
    fn save(
        &self,
        key: u64,
        role: Role,
        summary: Vec<u8>,
        portions: Portions,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<Checkpoint>;

    /// Saves a checkpoint that has only a summary, which takes no step. It is small, so as a replacement it deletes nothing, and is kept for the whole job.
    fn save_summary(&self, key: u64, role: Role, summary: Vec<u8>) -> Result<()>;
}

/// One node's view of a checkpoint that the team holds in full.
pub struct Checkpoint {
    /// Tells apart the checkpoints that different teams have saved under one key. They hold the same data, but cut
    /// into different portions.
    pub version: u64,
    /// The encoded summary.
    pub summary: Vec<u8>,
    /// The numbers of the portions that this node is to read.
    pub share: Vec<usize>,
    /// Reads a portion of this node's share, given its number.
    pub read: Box<dyn Fn(usize) -> io::Result<Vec<u8>> + Send + Sync>,
}

impl Checkpoint {
    /// Decodes the summary.
    pub fn summary<T: DeserializeOwned>(&self) -> T {
        postcard::from_bytes(&self.summary).expect("the stage with this key encoded it")
    }
}

/// The place in which a stage saves its output.
#[derive(Clone, Copy)]
pub struct Slot<'a> {
    /// Those of the team.
    pub checkpoints: &'a dyn Checkpoints,
    /// It stands for all that the output depends on.
    pub key: u64,
    /// Whether the output makes earlier ones needless.
    pub role: Role,
}

impl Slot<'_> {
    /// Gives what has been saved here, if the team holds all of it. The whole team must call this.
    pub fn find(self) -> Result<Option<Checkpoint>> {
        self.checkpoints.find(self.key, self.role)
    }

    /// Saves a summary, and this node's `portions` portions. The whole team must call this.
    pub fn save(
        self,
        summary: &impl Serialize,
        portions: usize,
        portion: impl Fn(usize) -> Result<Vec<u8>> + Sync,
    ) -> Result<Checkpoint> {
        self.save_portions(summary, Portions::Unnumbered(portions), portion)
    }

    /// The same for portions whose numbers may matter.
    pub fn save_portions(
        self,
        summary: &impl Serialize,
        portions: Portions,
        portion: impl Fn(usize) -> Result<Vec<u8>> + Sync,
    ) -> Result<Checkpoint> {
        self.checkpoints.save(self.key, self.role, encode(summary), portions, &portion)
    }
}

/// Saves an output that is small and the same on every node.
pub fn save_value<T: Serialize>(value: T, slot: Slot) -> Result<T> {
    slot.checkpoints.save_summary(slot.key, slot.role, encode(&value))?;
    Ok(value)
}

fn encode(summary: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(summary).expect("plain data can be encoded")
}

/// A hash of plain data that is the same on every node.
pub fn digest(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("plain data can be encoded"))
}
