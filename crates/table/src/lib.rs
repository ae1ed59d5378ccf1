//! The partitioned k-mer table: reads are cut into super-k-mers, piled up at their owners, counted and looked up.
//!
//! ```text
//! Sample -> Plan -> Routes
//! batch --Cutter--> one parcel per lane --> Pile --Counter--> solid k-mers by partition, a Tally, a Shard for lookups
//! ```
//!
//! What is partitioned is the *junctions*, the (k-1)-mers at which k-mers meet. A partition receives every occurrence
//! of every k-mer that touches one of its junctions exactly once, so it can be counted, and then compacted, with no
//! word from any other. Partitions are sized for the cache. They are grouped in *shards*, the unit of placement and
//! recovery, and the shards that go to one owner make a *lane*.
//!
//! The [`Plan`] decides only where work is done. No count depends on it, however poor the sample behind it.
//! Nothing here opens a socket or starts a thread.
//!
//! | Step | Modules |
//! |---|---|
//! | Decide where things go | `layout`, `sample`, `plan`, `split` |
//! | Cut, at the sender | `scan` finds the runs, and `cut` makes a `record` of each and a `parcel` of those |
//! | Receive | `pile`, within the `budget` |
//! | Count | `count` merges equal records, `unroll` counts their k-mers, long ones on `ribbons`, and `tally` adds up |
//! | Look up | `shard`, from a `stash`, by its `anchors` |
//! | Beneath them | `hash_table`, `pages`, `instructions` |

mod allowance;
mod anchors;
mod budget;
mod count;
mod cut;
mod hash_table;
mod instructions;
mod layout;
mod pages;
mod parcel;
mod payoff;
mod pile;
mod plan;
mod record;
mod ribbons;
mod sample;
mod scan;
mod shard;
mod split;
mod stash;
mod tally;
mod unroll;

pub use budget::{Budget, Lease, Shortage};
pub use count::{Counted, Counter, table_bytes};
pub use cut::{Cutter, Origin, Routes};
pub use layout::{shard_bytes, wire_bytes};
pub use pile::Pile;
pub use plan::{Place, Plan};
pub use sample::{Remedies, Sample};
pub use shard::{Keep, Shard};
pub use stash::{Stash, stashed_bytes};
pub use tally::Tally;
