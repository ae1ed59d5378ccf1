//! The windows of the sample that a node has found. It keeps them when its team changes, so that only what a lost node had found is
//! looked for again.

use std::io;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_pool::{Pool, SpillCell};
use thresh_table::Window;

use crate::context::Context;

/// Windows go into the pool once they take so many bytes.
const CELL_BYTES: usize = 32 << 10;

/// What one node remembers of the sampling. The node passes the same value to each attempt at the assembly.
#[derive(Default)]
pub struct SampleMemo(Mutex<Remembered>);

#[derive(Default)]
struct Remembered {
    /// The digest of the reads.
    digest: u64,
    /// The numbers of the batches that the windows are of.
    batches: Vec<usize>,
    windows: Windows,
}

impl SampleMemo {
    /// The batches that some member has sampled. The whole team must call this.
    ///
    /// A node that returns after a while may have sampled the same batch as another. All members then begin afresh.
    pub(crate) fn sampled_by_team(&self, Context { team, reads, tuning, .. }: &Context) -> Result<FixedBitSet> {
        let forget = || *self.0.lock() = Remembered { digest: reads.digest, ..Remembered::default() };
        if self.0.lock().digest != reads.digest || !tuning.follows_another_team {
            forget();
        }
        if !tuning.follows_another_team {
            return Ok(FixedBitSet::new());
        }
        let own = self.0.lock().batches.clone();
        let all = team.all_reduce(own, |a, b| [a, b].concat())?;
        let sampled = FixedBitSet::from_iter(all.iter().copied());
        if sampled.count_ones(..) < all.len() {
            forget();
            return Ok(FixedBitSet::new());
        }
        if !all.is_empty() && team.rank() == 0 {
            tracing::info!("{} of {} batches have been sampled already", all.len(), reads.batches);
        }
        Ok(sampled)
    }

    /// Adds all the windows of one batch.
    pub(crate) fn add(&self, batch: usize, windows: Windows, pool: &Arc<Pool>) -> io::Result<()> {
        let own = &mut *self.0.lock();
        own.windows.append(&windows.rest, pool)?;
        own.windows.cells.extend(windows.cells);
        own.batches.push(batch);
        Ok(())
    }

    /// The windows of this node.
    pub(crate) fn windows(&self) -> Windows {
        self.0.lock().windows.clone()
    }

    pub(crate) fn clear(&self) {
        *self.0.lock() = Remembered::default();
    }
}

/// Some encoded windows.
#[derive(Clone, Default)]
pub(crate) struct Windows {
    cells: Vec<Arc<SpillCell<Vec<u8>>>>,
    rest: Vec<u8>,
}

impl Windows {
    /// Appends whole windows. If the disk fails, nothing changes.
    pub fn append(&mut self, encoded: &[u8], pool: &Arc<Pool>) -> io::Result<()> {
        if self.rest.len() >= CELL_BYTES {
            self.cells.push(Arc::new(SpillCell::new(self.rest.clone(), pool)?));
            self.rest.clear();
        }
        self.rest.extend_from_slice(encoded);
        Ok(())
    }

    pub fn try_for_each(&self, mut visit: impl FnMut(&[u8; Window::BYTES]) -> Result<()>) -> Result<()> {
        self.cells.iter().try_for_each(|cell| cell.read()?.as_chunks().0.iter().try_for_each(&mut visit))?;
        self.rest.as_chunks().0.iter().try_for_each(visit)
    }
}
