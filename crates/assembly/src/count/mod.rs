//! Counts the k-mers of the reads in a hash table that is spread over the team.
//!
//! The table is divided into *shards*, and each shard has one owner. Counting goes as follows.
//!
//! 1. A sample of the reads gives the *plan*, which says which shard each k-mer belongs to (`sample`).
//! 2. The shards are dealt out to the nodes (`placement`), with fewer for hosts that are slow (`pace`).
//! 3. Each node cuts its batches into super-k-mers, and sends those to the inboxes of their owners (`scatter`, `inbox`).
//! 4. Each owner *seals* its shards: it counts their k-mers, and compacts the solid ones into pieces of unitigs (`seal`).
//!    Between hosts, this begins while the scatter is still going on (`waves`).
//!
//! A node keeps its [`Table`] when the team changes. The new team begins by taking an inventory of what its members hold,
//! and repeats these steps only for the shards that nobody has.

mod apportion;
mod early;
mod extrapolation;
mod inbox;
mod input;
mod list;
mod notes;
mod pace;
mod placement;
mod quarters;
mod sample;
mod saved;
mod scatter;
mod seal;
mod table;
mod tables;
mod waves;

pub use self::early::{EarlyStart, HeadStart, ReadSoFar};
pub(crate) use self::input::Input;
pub use self::list::KmerList;
pub use self::pace::share_by_capacity;
pub(crate) use self::pace::{Revision, counting_speed, revise_shares, share_hashes};
pub(crate) use self::table::{Counted, Table};
pub use self::tables::{CountedReads, ServedShards, Tables};
