//! Saves the k-mer table of a sample, merges saved tables into the matrix of a panel, and prints either.
//!
//! A *table* is a KMC database, and a *matrix* is kmersGWAS's table of presence and absence. Both are lists of records of one
//! size, in the alphabetical order of their k-mers. So any node can find and read any range of k-mers by itself.
//!
//! | Module | What it does |
//! |---|---|
//! | `key`, `layout` | The order of the k-mers, and the bytes of the files |
//! | `description`, `record` | What `run.json` says of a table or a matrix, its checksum included |
//! | `reader` | Reads a range of either |
//! | `sums` | The checksums of its blocks, which let a lookup check only what it reads |
//! | `count` | A team counts the reads, and sorts their k-mers into a table |
//! | `sheet`, `panel`, `identity`, `merge` | The list of a matrix's inputs, those inputs, what tells them apart, and how a team merges them |
//! | `dump` | Prints either as text |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod count;
mod description;
mod dump;
mod identity;
mod key;
mod layout;
mod merge;
mod panel;
#[cfg(test)]
mod plain;
mod reader;
mod record;
mod sheet;
mod sums;
mod upgrade;

use std::io;

use thresh_exchange::Team;
use thresh_graph::Text;
use thresh_pool::{Priority, SpillCell};

pub use crate::count::{Counted, count};
pub use crate::description::{Contents, Description, Sample};
pub use crate::dump::{dump, dump_sequences};
pub use crate::merge::{Merged, merge};
pub use crate::panel::Panel;
pub use crate::reader::Saved;
pub use crate::record::Record;
pub use crate::sheet::lanes::Lanes;

/// The reason why the input is of no use, in words for the user.
pub type Refusal = String;

/// One node's range of a file, in pieces that go to disk if memory is short.
#[derive(Default)]
pub struct Pieces(Vec<(u64, SpillCell<Vec<u8>>)>);

impl Pieces {
    fn push(&mut self, team: &Team, mut bytes: Vec<u8>) -> io::Result<()> {
        if !bytes.is_empty() {
            bytes.shrink_to_fit();
            self.0.push((bytes.len() as u64, SpillCell::with_priority(bytes, Priority::Low, team.pool())?));
        }
        Ok(())
    }

    /// Joins this node's part of a file's body. The first node also gets its head, and the last its tail.
    fn of_file(team: &Team, head: &[u8], body: impl IntoIterator<Item = Self>, tail: &[u8]) -> io::Result<Self> {
        let mut all = Self::default();
        all.push(team, if team.rank() == 0 { head.to_vec() } else { Vec::new() })?;
        all.0.extend(body.into_iter().flat_map(|pieces| pieces.0));
        all.push(team, if team.rank() + 1 == team.size() { tail.to_vec() } else { Vec::new() })?;
        Ok(all)
    }

    /// The form in which they are published.
    pub fn text(&self) -> Text<'_> {
        Text::sized(self.0.iter().map(|&(bytes, _)| bytes).collect(), |piece, out| {
            out.extend_from_slice(&self.0[piece].1.read()?);
            Ok(())
        })
    }
}
