//! A file of saved batches that a node reads as long as its disk answers, and does without from then on.

use std::io;
use std::sync::Arc;

use thresh_cluster::File;

use crate::patience::Patience;

/// Once its disk has hung, it looks empty and deleted. Any other error is the store's to judge, since the rest of the file may
/// hold the only copy of some batches.
pub struct ExpendableFile {
    patience: Patience,
    /// It is `None` if even opening it has hung.
    file: Option<Arc<dyn File>>,
}

impl ExpendableFile {
    pub fn open(
        patience: &Patience,
        open: impl FnOnce() -> io::Result<Arc<dyn File>> + Send + 'static,
    ) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Self { patience: patience.clone(), file: patience.wait_for(open).ok().transpose()? }))
    }

    /// It fails only for want of an answer.
    fn ask<T: Send + 'static>(&self, call: impl FnOnce(&dyn File) -> T + Send + 'static) -> io::Result<T> {
        let file = self.file()?;
        self.patience.wait_for(move || call(&*file))
    }

    fn file(&self) -> io::Result<Arc<dyn File>> {
        self.file.clone().ok_or(io::ErrorKind::TimedOut.into())
    }
}

impl File for ExpendableFile {
    fn size(&self) -> io::Result<u64> {
        self.ask(|it| it.size()).unwrap_or(Ok(0))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.ask(move |it| it.truncate(size))?
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let mut read = vec![0; bytes.len()];
        self.ask(move |it| it.read_at(offset, &mut read).map(|()| read))?.map(|read| bytes.copy_from_slice(&read))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let bytes = bytes.to_vec();
        self.ask(move |it| it.write_at(offset, &bytes))?
    }

    fn write_back(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        let file = self.file()?;
        self.patience.follow(move |advance| file.write_back(advance), on_progress)?
    }

    fn sync(&self) -> io::Result<()> {
        self.ask(|it| it.sync())?
    }

    fn is_deleted(&self) -> bool {
        self.ask(|it| it.is_deleted()).unwrap_or(true)
    }

    fn uncache(&self) {
        let _ = self.ask(|it| it.uncache());
    }
}
