//! Remembers the checksum that the batches of a compressed file had once the file's own checksum had been passed.
//!
//! A reading that never got so far may have left wrong batches on a node that is away, or among the sound ones of an earlier reading.

use std::collections::BTreeSet;
use std::io;

use super::{Store, segment};
use crate::source::{SourceChecksum, SourceId};

impl Store {
    /// Those of a source, but for any of batches that have been dropped since.
    pub fn proven_checksums(&self, source: SourceId) -> BTreeSet<SourceChecksum> {
        let (since, state) = (self.dropped_before(source), self.state.lock());
        let all = state.proven.get(&source).into_iter().flatten();
        all.filter(|&&(epoch, _)| epoch >= since).map(|&(_, checksum)| checksum).collect()
    }

    /// Writes one, unless it is here already, and does not sync it.
    pub fn put_proven(&self, epoch: u64, source: SourceId, checksum: SourceChecksum) -> io::Result<()> {
        if !self.proven_checksums(source).contains(&checksum) {
            let (mut state, _) =
                self.append(|file, at| segment::write_of_source(file, at, epoch, source, &checksum))?;
            state.proven.entry(source).or_default().push((epoch, checksum));
        }
        Ok(())
    }
}
