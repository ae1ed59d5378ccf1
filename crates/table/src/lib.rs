//! The partitioned k-mer table. Reads are cut into super-k-mers, which are sent to their owners, collected in bins,
//! counted, and then looked up.
//!
//! ```text
//! Sample -> Plan -> Routes
//! batch --Cutter--> one message per destination --> Bins --Counter--> solid k-mers by partition, a Tally, a Shard
//! ```
//!
//! The table is partitioned by *junctions*, the (k-1)-mers at which consecutive k-mers overlap. The minimizer of a
//! junction decides its partition. A partition receives every occurrence of every k-mer that touches one of its
//! junctions exactly once, so it can be counted and then compacted without hearing from any other. Seen from one
//! partition, the junctions of the others are *foreign*.
//!
//! Partitions are sized to fit a core's cache. They are grouped in *shards*, which are the unit that is placed on a node
//! and that is recounted when a node is lost.
//!
//! The [`Plan`] decides only where work is done. No count depends on it, however poor the sample that it was made from.
//! Nothing in this crate opens a socket or starts a thread.
//!
//! | Step | Modules |
//! |---|---|
//! | Decide where each junction goes | `layout`, `sample`, `plan` and `split` |
//! | Cut reads at the sender | `scan` finds the super-k-mers, and `cut` makes a `record` of each and packs them in a `message`. |
//! | Receive them at the owner | `bins`, with their `merge_policy`. What does not fit goes to disk as `differences`. In the largest jobs, records first wait in `unsorted`. |
//! | Count | `count` merges equal records, and `kmer_counter` counts their k-mers, long ones in `kmer_runs`. `tally` adds up the spectrum, and `quota` limits the memory. |
//! | Look up | `shard`, through its `seed_index` |
//! | Used by all of these | `hash_table`, and `weight`, which holds a count together with its strands |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod bins;
mod count;
mod cut;
mod differences;
mod hash_table;
mod kmer_buckets;
mod kmer_counter;
mod kmer_runs;
mod layout;
mod merge_policy;
mod message;
mod plan;
mod quota;
mod record;
mod sample;
mod scan;
mod seed_index;
mod shard;
mod spectra;
mod split;
mod tally;
mod unsorted;
mod weight;

pub use bins::Bins;
pub use count::{Counted, Counter};
pub use cut::{Cutter, Origin, Routes, Sieve};
pub use layout::wire_bytes;
pub use plan::{Place, Plan};
pub use sample::{Remedies, Sample};
pub use shard::{Keep, Shard};
pub use spectra::{Spectra, Window};
pub use split::Locator;
pub use tally::Tally;
