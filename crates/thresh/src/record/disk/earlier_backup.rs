//! A file of batches that an earlier process has left in a [backup](super::Backup).

use std::io::{self, ErrorKind};
use std::sync::Arc;

use thresh_cluster::File;

use crate::process::patience::Patience;

/// It is only read. If its disk hangs for longer than any `patience`, it looks empty. Any other error is the store's to judge,
/// since the rest of the file may hold the only copy of some batches.
pub struct EarlierBackup {
    patience: Option<Patience>,
    /// It is `None` if even opening it has hung.
    file: Option<Arc<dyn File>>,
}

impl EarlierBackup {
    pub fn open(
        patience: Option<Patience>,
        open: impl FnOnce() -> io::Result<Arc<dyn File>> + Send + 'static,
    ) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Self { file: within(patience.as_ref(), open).ok().transpose()?, patience }))
    }

    /// It fails only for want of an answer.
    fn ask<T: Send + 'static>(&self, call: impl FnOnce(&dyn File) -> T + Send + 'static) -> io::Result<T> {
        let file = self.file.clone().ok_or(ErrorKind::TimedOut)?;
        within(self.patience.as_ref(), move || call(&*file))
    }
}

fn within<T: Send + 'static>(patience: Option<&Patience>, call: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
    match patience {
        Some(patience) => patience.wait_for(call),
        None => Ok(call()),
    }
}

impl File for EarlierBackup {
    fn size(&self) -> io::Result<u64> {
        self.ask(|it| it.size()).unwrap_or(Ok(0))
    }

    fn truncate(&self, _: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut read = vec![0; bytes.len()];
        self.ask(move |it| it.read_at(offset, &mut read).map(|()| read))?.map(|read| bytes.copy_from_slice(&read))
    }

    fn write_at(&self, _: u64, _: &[u8]) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn is_outside(&self) -> bool {
        true
    }
}
