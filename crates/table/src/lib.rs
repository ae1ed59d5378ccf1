//! The partitioned k-mer table: reads are cut into super-k-mers, binned up at their owners, counted and looked up.
//!
//! ```text
//! Sample -> Plan -> Routes
//! batch --Cutter--> one message per destination --> Bins --Counter--> solid k-mers by partition, a Tally, a Shard for lookups
//! ```
//!
//! What is partitioned is the *junctions*, the (k-1)-mers at which k-mers meet. A partition receives every occurrence
//! of every k-mer that touches one of its junctions exactly once, so it can be counted, and then compacted, with no
//! word from any other. Partitions are sized for the cache. They are grouped in *shards*, the unit of placement and
//! recovery, and the shards that go to one owner make a *destination*.
//!
//! The [`Plan`] decides only where work is done. No count depends on it, however poor the sample behind it.
//! Nothing here opens a socket or starts a thread.
//!
//! | Step | Modules |
//! |---|---|
//! | Decide where things go | `layout`, `sample`, `plan`, `split` |
//! | Cut, at the sender | `scan` finds the runs, and `cut` makes a `record` of each and a `message` of those |
//! | Receive | `bins`, within the `budget` |
//! | Count | `count` merges equal records, `kmer_counter` counts their k-mers, long ones on `runs`, and `tally` adds up |
//! | Look up | `shard`, from a `spill_buffer`, by its `seed_index` |
//! | Beneath them | `hash_table`, `pages`, `instructions` |

mod bins;
mod budget;
mod count;
mod cut;
mod hash_table;
mod instructions;
mod kmer_counter;
mod kmer_runs;
mod layout;
mod merge_policy;
mod message;
mod pages;
mod plan;
mod quota;
mod record;
mod sample;
mod scan;
mod seed_index;
mod shard;
mod spill_buffer;
mod split;
mod tally;

pub use bins::Bins;
pub use budget::{Budget, Reservation, Shortage};
pub use count::{Counted, Counter, table_bytes};
pub use cut::{Cutter, Origin, Routes};
pub use layout::{shard_bytes, wire_bytes};
pub use plan::{Place, Plan};
pub use sample::{Remedies, Sample};
pub use shard::{Keep, Shard};
pub use spill_buffer::{SpillBuffer, buffered_bytes};
pub use tally::Tally;
