//! One value that stays in memory while the pool has room for it, and is on disk otherwise.
//!
//! A value that has a far smaller [packed](Spill::IS_PACKED) form is kept in that while the pool is spilling, and is unpacked for
//! each use. If that form has to go to disk too, it stays as it is there, and an update keeps only what has changed since.

use std::borrow::Cow;
use std::io;
use std::marker::PhantomData;
use std::ops::Deref;
use std::panic::Location;
use std::sync::Arc;

use bytemuck::Pod;
use parking_lot::Mutex;

use crate::file::Extent;
use crate::ledger::Origin;
use crate::pool::{Evictable, Pool, Priority, Queue, Reservation};

/// The most that is reserved for a value beyond what it holds.
const MOST_SLACK_BYTES: usize = 16 << 10;
/// A packed value is written anew once its changes take more than a byte for so many of it.
const PACKED_PER_CHANGED_BYTE: usize = 3;

/// A value that can be written to disk and read back by the same process.
pub trait Spill: Sized + Send + Sync + 'static {
    /// Whether [`Spill::to_bytes`] is so much smaller than the value that it is worth keeping in its place.
    const IS_PACKED: bool = false;

    /// The memory that the value holds.
    fn heap_bytes(&self) -> usize;

    /// What is reserved for it. Cells are many and outlive the buffers around them, which leaves the allocator with pages that
    /// are only partly in use. A large block shares few of its pages.
    fn reserved_bytes(&self) -> usize {
        self.heap_bytes() + (self.heap_bytes() / 4).min(MOST_SLACK_BYTES)
    }

    /// The form in which the value is written. This is called only when it has to go to disk.
    fn to_bytes(&self) -> Cow<'_, [u8]>;

    /// The inverse of [`Spill::to_bytes`].
    fn from_bytes(bytes: &[u8]) -> Self;

    /// The same for bytes that are still on disk. A value that is plain memory can have them read into place.
    fn read(extent: &Extent) -> io::Result<Self> {
        Ok(Self::from_bytes(&extent.read()?))
    }

    /// What must be [applied](Spill::apply) to an earlier state of a packed value to give this one, if that can be said.
    fn changes_since(&self, _earlier: &Self) -> Option<Vec<u8>> {
        None
    }

    /// Takes in what [`Spill::changes_since`] has given.
    fn apply(&mut self, _changes: &[u8]) {
        unreachable!("this value never gives changes");
    }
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

    fn read(extent: &Extent) -> io::Result<Self> {
        extent.read()
    }
}

/// A value that the pool may move to disk whenever no thread is using it. All of its methods fail only if the disk does.
pub struct SpillCell<T>(Arc<Shared<T>>, Option<Box<Packed>>);

/// The packed form of a value, which is then in no other place.
struct Packed {
    earlier: SpillCell<Vec<u8>>,
    /// What has changed since.
    changes: Option<SpillCell<Vec<u8>>>,
}

impl Packed {
    /// Gives the value, given its `earlier` bytes.
    fn unpack<T: Spill>(&self, earlier: &[u8]) -> io::Result<T> {
        let mut value = T::from_bytes(earlier);
        self.changes.iter().try_for_each(|changes| changes.read().map(|changes| value.apply(&changes)))?;
        Ok(value)
    }
}

struct Shared<T> {
    pool: Arc<Pool>,
    priority: Priority,
    origin: Origin,
    state: Mutex<State<T>>,
}

/// The value is in neither place while it is being updated, or if an update has failed.
struct State<T> {
    /// Readers share the value, so its memory stays reserved until the last of them is done.
    memory: Option<Arc<(T, Reservation)>>,
    disk: Option<Arc<Extent>>,
    /// The list in which the pool has this cell. An entry in another list is left from earlier, and is ignored.
    queue: Option<Queue>,
}

impl<T: Spill> SpillCell<T> {
    /// Keeps a value that will be used often, with the priority [`Priority::High`].
    #[track_caller]
    pub fn new(value: T, pool: &Arc<Pool>) -> io::Result<Self> {
        Self::with_priority(value, Priority::High, pool)
    }

    /// Keeps a value with a low or a high priority.
    #[track_caller]
    pub fn with_priority(value: T, priority: Priority, pool: &Arc<Pool>) -> io::Result<Self> {
        assert!(priority < Priority::Working, "working memory cannot be spilled");
        Self::of(value, priority, pool, Location::caller())
    }

    fn of(value: T, priority: Priority, pool: &Arc<Pool>, origin: Origin) -> io::Result<Self> {
        let state = Mutex::new(State { memory: None, disk: None, queue: None });
        let mut cell = Self(Arc::new(Shared { pool: pool.clone(), priority, origin, state }), None);
        cell.put(value)?;
        Ok(cell)
    }

    /// Lends the value. If it is on disk it stays there, and also in the memory that it is read into, until that is wanted.
    pub fn read(&self) -> io::Result<Loaded<'_, T>> {
        if let Some(packed) = &self.1 {
            let value: T = packed.unpack(&packed.earlier.read()?)?;
            let working = self.0.pool.reserve(value.heap_bytes())?;
            return Ok(Loaded::new(Arc::new((value, working))));
        }
        let extent = match &*self.0.state.lock() {
            State { memory: Some(value), .. } => return Ok(Loaded::new(value.clone())),
            State { disk, .. } => disk.clone().ok_or_else(lost)?,
        };
        let (Shared { pool, priority, state, .. }, (value, working)) = (&*self.0, self.load(&extent)?);
        drop(working);
        let Some(reservation) = pool.try_reserve(value.reserved_bytes(), *priority) else {
            let working = pool.reserve(value.heap_bytes())?;
            return Ok(Loaded::new(Arc::new((value, working))));
        };
        let mut state = state.lock();
        self.register(&mut state, Queue::of_clean(*priority));
        Ok(Loaded::new(state.memory.get_or_insert_with(|| Arc::new((value, reservation))).clone()))
    }

    /// Lets the value go to disk before all others, because it is not likely to be read again.
    pub fn demote(&self) {
        self.1.iter().for_each(|packed| packed.earlier.demote());
        let mut state = self.0.state.lock();
        if state.memory.is_some() {
            let queue = if state.disk.is_some() { Queue::CleanLow } else { Queue::Low };
            self.register(&mut state, queue);
        }
    }

    /// Asks the disk for the value if it has been spilled, because it is about to be read.
    pub fn prefetch(&self) {
        self.1.iter().for_each(|packed| packed.earlier.prefetch());
        if let Some(State { memory: None, disk: Some(extent), .. }) = self.0.state.try_lock().as_deref() {
            extent.prefetch();
        }
    }

    /// Changes the value, which is then in memory if the pool has room for its new size. After an error it is lost.
    pub fn update<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> io::Result<R> {
        if let Some(packed) = self.1.take_if(|packed| packed.earlier.0.state.lock().disk.is_some()) {
            return self.update_beside(packed, change);
        }
        let (mut value, reservation) = self.take()?;
        let result = change(&mut value);
        drop(reservation);
        self.put(value)?;
        Ok(result)
    }

    /// Changes a value whose packed form is on disk, and leaves that there unless much has changed.
    fn update_beside<R>(&mut self, mut packed: Box<Packed>, change: impl FnOnce(&mut T) -> R) -> io::Result<R> {
        let earlier = packed.earlier.read()?;
        let mut value: T = packed.unpack(&earlier)?;
        let working = self.0.pool.reserve(2 * value.heap_bytes())?;
        let result = change(&mut value);
        let changes = value.changes_since(&T::from_bytes(&earlier));
        let changes = changes.filter(|changes| PACKED_PER_CHANGED_BYTE * changes.len() <= earlier.len());
        drop((earlier, working, packed.changes.take()));
        if let Some(changes) = changes {
            packed.changes = Some(self.keep_bytes(changes)?);
            self.1 = Some(packed);
        } else {
            drop(packed);
            self.put(value)?;
        }
        Ok(result)
    }

    fn keep_bytes(&self, mut bytes: Vec<u8>) -> io::Result<SpillCell<Vec<u8>>> {
        bytes.shrink_to_fit();
        SpillCell::of(bytes, self.0.priority, &self.0.pool, self.0.origin)
    }

    /// Takes the value out of the pool's care.
    pub fn into_inner(mut self) -> io::Result<T> {
        Ok(self.take()?.0)
    }

    fn take(&mut self) -> io::Result<(T, Reservation)> {
        if let Some(packed) = self.1.take() {
            let value: T = packed.unpack(&packed.earlier.read()?)?;
            drop(packed);
            return self.0.pool.reserve(value.heap_bytes()).map(|working| (value, working));
        }
        let mut state = self.0.state.lock();
        let (memory, disk) = (state.memory.take(), state.disk.take());
        drop(state);
        match memory {
            Some(value) => Ok(Arc::into_inner(value).expect("readers borrow the cell, so there are none")),
            None => self.load(&*disk.ok_or_else(lost)?),
        }
    }

    fn put(&mut self, value: T) -> io::Result<()> {
        let Shared { pool, priority, origin, state } = &*self.0;
        let bytes = value.reserved_bytes();
        let reservation = match bytes {
            0 => Some(pool.count(0, *priority)),
            _ if T::IS_PACKED && pool.is_spilling() => None,
            _ => pool.try_reserve(bytes, *priority),
        };
        if T::IS_PACKED && reservation.is_none() {
            self.1 = Some(Box::new(Packed { earlier: self.keep_bytes(value.to_bytes().into_owned())?, changes: None }));
            return Ok(());
        }
        let Some(reservation) = reservation else {
            let extent = pool.spill(&value.to_bytes(), origin)?;
            state.lock().disk = Some(extent.into());
            return Ok(());
        };
        let mut state = state.lock();
        state.memory = Some(Arc::new((value, reservation)));
        if bytes > 0 {
            self.register(&mut state, Queue::of(*priority));
        }
        Ok(())
    }

    fn register(&self, state: &mut State<T>, queue: Queue) {
        if state.queue.replace(queue) != Some(queue) {
            self.0.pool.register(&self.0, queue);
        }
    }

    fn load(&self, extent: &Extent) -> io::Result<(T, Reservation)> {
        let reservation = self.0.pool.reserve(2 * extent.len())?;
        Ok((T::read(extent)?, reservation))
    }
}

impl<T: Spill> Evictable for Shared<T> {
    fn try_evict(&self, queue: Queue) -> io::Result<bool> {
        let Some(mut state) = self.state.try_lock() else { return Ok(false) };
        if state.queue != Some(queue) {
            return Ok(true);
        }
        match (&state.memory, &state.disk) {
            // Evicting a value that is lent would free nothing.
            (Some(value), _) if Arc::strong_count(value) > 1 => return Ok(false),
            (Some(value), None) => state.disk = Some(self.pool.spill(&value.0.to_bytes(), self.origin)?.into()),
            _ => (),
        }
        (state.memory, state.queue) = (None, None);
        Ok(true)
    }
}

pub(crate) fn lost() -> io::Error {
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
