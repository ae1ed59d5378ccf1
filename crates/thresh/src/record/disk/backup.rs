//! Writes a node's batches and manifests to a second folder too, which is on another disk.
//!
//! That is a node's folder like any other, so its job can be resumed from there. The first folder may have been damaged or rolled
//! back, so the batches that an earlier process has left in the backup are never written over, and the node reads them too.
//! Its first sync puts those back that the first folder lacks.
//! A sync succeeds only once both folders have all that the file holds, unless the backup has been given up.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_cluster::{Disk, File};
use thresh_files::NodeFiles;

use super::NodeDisk;
use super::earlier_backup::EarlierBackup;
use crate::process::patience::Patience;
use crate::state::NodeDir;

/// The node sees the earlier batches under names that begin with this, and so after those of its first folder.
const EARLIER: &str = "batches-~";
const BLOCK_BYTES: u64 = 1 << 20;

pub struct Backup {
    disk: Arc<NodeDisk>,
    /// It has none if it is *needed*: its failure is then the node's too. Any other is given up if it fails or hangs.
    patience: Option<Patience>,
    is_given_up: AtomicBool,
    /// The bytes that it may yet take, unless it is needed. The node's spills share its disk.
    room: AtomicI64,
    /// The files of batches that it had at the start.
    earlier: Vec<String>,
    /// Its other files.
    copies: Mutex<BTreeMap<String, Arc<dyn File>>>,
}

impl Backup {
    pub fn new(disk: NodeDisk, patience: Option<Patience>, room: u64) -> io::Result<Arc<Self>> {
        let earlier = disk.list()?.into_iter().filter(|name| name.starts_with(NodeDir::BATCHES)).collect();
        let room = i64::try_from(room).unwrap_or(i64::MAX).into();
        Ok(Arc::new(Self {
            disk: disk.into(),
            patience,
            is_given_up: false.into(),
            room,
            earlier,
            copies: Mutex::default(),
        }))
    }

    pub(super) fn earlier_names(&self) -> impl Iterator<Item = String> {
        self.earlier.iter().map(|name| format!("{EARLIER}{name}"))
    }

    /// Opens the file with one of those names.
    pub(super) fn open_earlier(&self, name: &str) -> Option<io::Result<Arc<dyn File>>> {
        let (disk, name) = (self.disk.clone(), name.strip_prefix(EARLIER)?.to_owned());
        Some(EarlierBackup::open(self.patience.clone(), move || disk.open(&name)))
    }

    /// Does something in its folder. Gives `None` if it has been given up.
    pub(super) fn in_folder<T: Send + 'static>(
        &self,
        action: impl FnOnce(&NodeDisk) -> io::Result<T> + Send + 'static,
    ) -> io::Result<Option<T>> {
        let disk = self.disk.clone();
        self.act(move |_| action(&disk), &|| ())
    }

    /// The same for one of its files.
    fn in_file<T: Send + 'static>(
        &self,
        file: &Arc<dyn File>,
        action: impl FnOnce(&dyn File) -> io::Result<T> + Send + 'static,
    ) -> io::Result<Option<T>> {
        let file = file.clone();
        self.act(move |_| action(&*file), &|| ())
    }

    /// Every call to its disk goes through this. See [`Patience::follow`].
    fn act<T: Send + 'static>(
        &self,
        action: impl FnOnce(&dyn Fn()) -> io::Result<T> + Send + 'static,
        on_progress: &dyn Fn(),
    ) -> io::Result<Option<T>> {
        let explain = |it: io::Error| io::Error::new(it.kind(), format!("{}: {it}", self.disk.folder.path().display()));
        let Some(patience) = &self.patience else { return action(on_progress).map(Some).map_err(explain) };
        if self.is_given_up.load(Relaxed) {
            return Ok(None);
        }
        let error = match patience.follow(|advance| action(advance), on_progress).flatten() {
            Ok(done) => return Ok(Some(done)),
            Err(error) => explain(error),
        };
        if !self.is_given_up.swap(true, Relaxed) {
            warn_of_no_backup(&error);
        }
        // The node's spills are quicker here than in OUT.
        if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            for (name, copy) in std::mem::take(&mut *self.copies.lock()) {
                let disk = self.disk.clone();
                let _ = patience.wait_for(move || (disk.remove(&name), copy.truncate(0)));
            }
        }
        Ok(None)
    }

    /// Gives a file of the first folder that is written here too, if it is of the kind.
    pub(super) fn of_file(self: &Arc<Self>, name: &str, first: Arc<dyn File>) -> io::Result<Arc<dyn File>> {
        let open = |name: String| self.in_folder(move |disk| disk.open(&name));
        let Some(copy) = (if NodeFiles::is_of_saved_reads(name) { open(name.to_owned())? } else { None }) else {
            return Ok(first);
        };
        let copied = if self.earlier.iter().any(|it| it == name) {
            self.in_file(&copy, |it| it.size())?.unwrap_or(0)
        } else {
            self.copies.lock().insert(name.to_owned(), copy.clone());
            0
        };
        let uncopied = Mutex::new(copied..first.size()?);
        Ok(Arc::new(BackedUpFile { backup: self.clone(), first, copy, uncopied }))
    }

    pub(super) fn close(&self) {
        self.disk.close();
    }
}

pub fn warn_of_no_backup(cause: &dyn std::fmt::Display) {
    tracing::warn!("this host keeps no backup of its saved reads, so they are only as safe as OUT's disk: {cause:#}");
}

struct BackedUpFile {
    backup: Arc<Backup>,
    first: Arc<dyn File>,
    copy: Arc<dyn File>,
    /// What an earlier process has written, perhaps on another host, and has yet to be copied. A node reads its files through
    /// when it starts, so most is copied on the way, and holds up no sync.
    uncopied: Mutex<Range<u64>>,
}

impl BackedUpFile {
    fn in_copy(&self, action: impl FnOnce(&dyn File) -> io::Result<()> + Send + 'static) -> io::Result<()> {
        self.backup.in_file(&self.copy, action).map(drop)
    }

    fn write_to_copy(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Backup { room, patience, .. } = &*self.backup;
        if patience.is_some() && room.fetch_sub(bytes.len() as i64, Relaxed) < bytes.len() as i64 {
            return self.in_copy(|_| Err(ErrorKind::StorageFull.into()));
        }
        let mut blocks =
            (offset..).step_by(BLOCK_BYTES as usize).zip(bytes.chunks(BLOCK_BYTES as usize).map(Vec::from));
        blocks.try_for_each(|(offset, block)| self.in_copy(move |copy| copy.write_at(offset, &block)))
    }

    fn copy_rest(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        let rest = self.uncopied.lock().clone();
        for offset in rest.clone().step_by(BLOCK_BYTES as usize) {
            let mut block = vec![0; BLOCK_BYTES.min(rest.end - offset) as usize];
            // What cannot be read does not count as saved here.
            if self.first.read_at(offset, &mut block).is_ok() {
                self.write_to_copy(offset, &block)?;
            }
            on_progress();
        }
        *self.uncopied.lock() = 0..0;
        Ok(())
    }
}

impl File for BackedUpFile {
    fn size(&self) -> io::Result<u64> {
        self.first.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.first.truncate(size).and_then(|()| self.in_copy(move |copy| copy.truncate(size)))
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.first.read_at(offset, bytes)?;
        let (end, rest) = (offset + bytes.len() as u64, self.uncopied.lock().clone());
        // A failure is left for the next sync to report, since the node can still supply these bytes.
        let start = offset.max(rest.start);
        if start < end.min(rest.end) && self.write_to_copy(start, &bytes[(start - offset) as usize..]).is_ok() {
            let rest = &mut *self.uncopied.lock();
            rest.start = if offset <= rest.start { rest.start.max(end) } else { rest.start };
        }
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.first.write_at(offset, bytes).and_then(|()| self.write_to_copy(offset, bytes))
    }

    fn write_back(&self, on_progress: &dyn Fn()) -> io::Result<()> {
        self.first.write_back(on_progress).and_then(|()| self.copy_rest(on_progress))?;
        let copy = self.copy.clone();
        self.backup.act(move |advance| copy.write_back(advance), on_progress).map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        self.first.sync().and_then(|()| self.copy_rest(&|| ()))?;
        self.in_copy(|copy| copy.sync())
    }

    fn is_deleted(&self) -> bool {
        self.first.is_deleted() || matches!(self.backup.in_file(&self.copy, |it| Ok(it.is_deleted())), Ok(Some(true)))
    }

    fn uncache(&self) {
        self.first.uncache();
        let _ = self.in_copy(|copy| {
            copy.uncache();
            Ok(())
        });
    }
}
