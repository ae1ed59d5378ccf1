//! One value that stays in memory while the pool has room for it, and is on disk otherwise.

use std::borrow::Cow;
use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::Arc;

use bytemuck::Pod;
use parking_lot::Mutex;

use crate::file::Extent;
use crate::pool::{Evictable, Pool, Priority, Reservation};

/// A value that can be written to disk and read back by the same process.
pub trait Spill: Send + Sync + 'static {
    /// The memory that the value holds.
    fn heap_bytes(&self) -> usize;

    /// The form in which the value is written. This is called only when it has to go to disk.
    fn to_bytes(&self) -> Cow<'_, [u8]>;

    /// The inverse of [`Spill::to_bytes`].
    fn from_bytes(bytes: &[u8]) -> Self;
}

impl<T: Pod + Send + Sync> Spill for Vec<T> {
    fn heap_bytes(&self) -> usize {
        self.capacity() * size_of::<T>()
    }

    fn to_bytes(&self) -> Cow<'_, [u8]> {
        bytemuck::cast_slice(self).into()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        let mut items = vec![T::zeroed(); bytes.len() / size_of::<T>()];
        bytemuck::cast_slice_mut(&mut items).copy_from_slice(bytes);
        items
    }
}

/// A value that the pool may move to disk whenever no thread is using it. All of its methods fail only if the disk does.
pub struct SpillCell<T>(Arc<Shared<T>>);

struct Shared<T> {
    pool: Arc<Pool>,
    priority: Priority,
    state: Mutex<State<T>>,
}

struct State<T> {
    content: Content<T>,
    /// Whether the pool lists this cell as evictable.
    is_registered: bool,
}

enum Content<T> {
    /// The value is being updated, or an update has failed.
    Taken,
    /// Readers share the value, so its memory stays reserved until the last of them is done.
    Memory(Arc<(T, Reservation)>),
    Disk(Arc<Extent>),
}

impl<T: Spill> SpillCell<T> {
    /// Keeps a value that will be used often, with the priority [`Priority::High`].
    pub fn new(value: T, pool: &Arc<Pool>) -> io::Result<Self> {
        Self::with_priority(value, Priority::High, pool)
    }

    /// Keeps a value with a low or a high priority.
    pub fn with_priority(value: T, priority: Priority, pool: &Arc<Pool>) -> io::Result<Self> {
        assert!(priority < Priority::Working, "working memory cannot be spilled");
        let state = Mutex::new(State { content: Content::Taken, is_registered: false });
        let mut cell = Self(Arc::new(Shared { pool: pool.clone(), priority, state }));
        cell.put(value)?;
        Ok(cell)
    }

    /// Lends the value. If it is on disk, it is read for this caller alone and stays on disk.
    pub fn read(&self) -> io::Result<Loaded<'_, T>> {
        let extent = match &self.0.state.lock().content {
            Content::Memory(value) => return Ok(Loaded::new(value.clone())),
            Content::Disk(extent) => extent.clone(),
            Content::Taken => return Err(lost()),
        };
        Ok(Loaded::new(Arc::new(self.load(&extent)?)))
    }

    /// Asks the disk for the value if it has been spilled, because it is about to be read.
    pub fn prefetch(&self) {
        if let Some(State { content: Content::Disk(extent), .. }) = self.0.state.try_lock().as_deref() {
            extent.prefetch();
        }
    }

    /// Changes the value, which is then in memory if the pool has room for its new size. After an error it is lost.
    pub fn update<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> io::Result<R> {
        let (mut value, reservation) = self.take()?;
        let result = change(&mut value);
        drop(reservation);
        self.put(value)?;
        Ok(result)
    }

    /// Takes the value out of the pool's care.
    pub fn into_inner(mut self) -> io::Result<T> {
        Ok(self.take()?.0)
    }

    fn take(&mut self) -> io::Result<(T, Reservation)> {
        let content = std::mem::replace(&mut self.0.state.lock().content, Content::Taken);
        match content {
            Content::Memory(value) => Ok(Arc::into_inner(value).expect("readers borrow the cell, so there are none")),
            Content::Disk(extent) => self.load(&extent),
            Content::Taken => Err(lost()),
        }
    }

    fn put(&mut self, value: T) -> io::Result<()> {
        let Shared { pool, priority, state } = &*self.0;
        let bytes = with_slack(value.heap_bytes());
        let reservation = if bytes == 0 { Some(pool.count(0, *priority)) } else { pool.try_reserve(bytes, *priority) };
        let Some(reservation) = reservation else {
            let extent = pool.spill(&value.to_bytes())?;
            state.lock().content = Content::Disk(extent.into());
            return Ok(());
        };
        let mut state = state.lock();
        state.content = Content::Memory(Arc::new((value, reservation)));
        if bytes > 0 && !std::mem::replace(&mut state.is_registered, true) {
            pool.register(&self.0, *priority);
        }
        Ok(())
    }

    fn load(&self, extent: &Extent) -> io::Result<(T, Reservation)> {
        let reservation = self.0.pool.reserve(2 * extent.len())?;
        let mut bytes = vec![0; extent.len()];
        extent.read(&mut bytes)?;
        Ok((T::from_bytes(&bytes), reservation))
    }
}

impl<T: Spill> Evictable for Shared<T> {
    fn try_evict(&self) -> io::Result<bool> {
        let Some(mut state) = self.state.try_lock() else { return Ok(false) };
        if let Content::Memory(value) = &state.content {
            state.content = Content::Disk(self.pool.spill(&value.0.to_bytes())?.into());
        }
        state.is_registered = false;
        Ok(true)
    }
}

/// What is reserved for a value of so many bytes. Cells are many and outlive the buffers around them, which leaves the
/// allocator with pages that are only partly in use.
fn with_slack(bytes: usize) -> usize {
    bytes + bytes / 4
}

fn lost() -> io::Error {
    io::Error::other("a value was lost to an earlier failure of the disk that it was spilled to")
}

/// The value of a [`SpillCell`] or a [`Cache`](crate::Cache), which stays in memory for as long as this is held.
pub struct Loaded<'a, T>(Arc<(T, Reservation)>, PhantomData<&'a T>);

impl<T> Loaded<'_, T> {
    pub(crate) fn new(value: Arc<(T, Reservation)>) -> Self {
        Self(value, PhantomData)
    }
}

impl<T> Deref for Loaded<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}
