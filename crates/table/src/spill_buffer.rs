//! Bytes that are kept in memory while the budget can spare it, and on disk from then on.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::budget::{Budget, Extent, Purpose, Reservation, Spillable};

/// What a [`SpillBuffer`] of so many bytes asks of the budget. Spill buffers are many, and last long among buffers that do not, so
/// the allocator is left with pages that are only partly in use.
pub fn buffered_bytes(bytes: u64) -> u64 {
    bytes + bytes / 4
}

/// Bytes in memory if the budget allows, and on disk if not.
pub struct SpillBuffer(Arc<Mutex<Content>>);

enum Content {
    Memory { bytes: Arc<Vec<u8>>, _reservation: Reservation },
    Disk(Arc<Extent>),
}

impl SpillBuffer {
    /// Fails only if the disk does.
    pub fn new(bytes: Cow<[u8]>, budget: &Arc<Budget>) -> io::Result<Self> {
        let size = buffered_bytes(bytes.len() as u64) as usize;
        let reservation = if size == 0 { Some(budget.charge(0)) } else { budget.reserve(Purpose::Keeping, size) };
        let Some(reservation) = reservation else {
            return Ok(Self(Arc::new(Mutex::new(Content::Disk(budget.spill(&bytes)?.into())))));
        };
        let content =
            Arc::new(Mutex::new(Content::Memory { bytes: bytes.into_owned().into(), _reservation: reservation }));
        if size > 0 {
            budget.admit(&content);
        }
        Ok(Self(content))
    }

    /// What was stashed.
    pub fn bytes(&self) -> io::Result<Arc<Vec<u8>>> {
        let extent = match &*self.0.lock() {
            Content::Memory { bytes, .. } => return Ok(bytes.clone()),
            Content::Disk(extent) => extent.clone(),
        };
        let mut bytes = Vec::new();
        extent.read(&mut bytes)?;
        Ok(bytes.into())
    }
}

impl Spillable for Mutex<Content> {
    fn evict(&self, budget: &Arc<Budget>) -> io::Result<()> {
        let mut content = self.lock();
        if let Content::Memory { bytes, .. } = &*content {
            *content = Content::Disk(budget.spill(bytes)?.into());
        }
        Ok(())
    }
}
