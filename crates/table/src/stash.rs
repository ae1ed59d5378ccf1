//! Bytes that are kept in memory while the budget can spare it, and on disk from then on.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::budget::{Budget, Extent, Lease, Purpose, Tenant};

/// What a [`Stash`] of so many bytes asks of the budget. Stashes are many, and last long among buffers that do not, so
/// the allocator is left with pages that are only partly in use.
pub fn stashed_bytes(bytes: u64) -> u64 {
    bytes + bytes / 4
}

/// Bytes in memory if the budget allows, and on disk if not.
pub struct Stash(Arc<Mutex<Content>>);

enum Content {
    Memory { bytes: Arc<Vec<u8>>, _lease: Lease },
    Disk(Arc<Extent>),
}

impl Stash {
    /// Fails only if the disk does.
    pub fn new(bytes: Cow<[u8]>, budget: &Arc<Budget>) -> io::Result<Self> {
        let size = stashed_bytes(bytes.len() as u64) as usize;
        let lease = if size == 0 { Some(budget.charge(0)) } else { budget.lease(Purpose::Keeping, size) };
        let Some(lease) = lease else {
            return Ok(Self(Arc::new(Mutex::new(Content::Disk(budget.spill(&bytes)?.into())))));
        };
        let content = Arc::new(Mutex::new(Content::Memory { bytes: bytes.into_owned().into(), _lease: lease }));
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

impl Tenant for Mutex<Content> {
    fn evict(&self, budget: &Arc<Budget>) -> io::Result<()> {
        let mut content = self.lock();
        if let Content::Memory { bytes, .. } = &*content {
            *content = Content::Disk(budget.spill(bytes)?.into());
        }
        Ok(())
    }
}
