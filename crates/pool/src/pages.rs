//! Arrays of zeros that are allocated in the way that suits their size.
//!
//! Small arrays come from the allocator. Large ones are mapped from the system, on huge pages where possible, which
//! saves page faults and address translations and returns the memory as soon as the array is dropped.
//!
//! In a virtual machine, though, a page that comes from the system can cost thirty times as much as one that is used
//! again. So a process with memory to spare can [keep what it frees](keep_freed_memory).

use std::ops::{Deref, DerefMut};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytemuck::Pod;
use memmap2::MmapMut;

const SMALL_PAGE: usize = 4 << 10;
pub(crate) const HUGE_PAGE: usize = 2 << 20;
/// Arrays of this size or more are mapped, so that dropping one gives its memory back to the system at once.
pub(crate) const MAPPED_MIN: usize = 128 << 10;
/// The same limit for [`Pages::touched_apart`].
const APART_MIN: usize = 16 << 10;
/// The allocator lets blocks of up to this size share its pages. It gives a larger one a multiple of this size.
const SHARING_MAX: usize = 64 << 10;
/// Such a block has a header, for which an array should leave this much room if it is to waste nothing.
pub(crate) const HEADER_BYTES: usize = 4 << 10;

static KEEPS_FREED_MEMORY: AtomicBool = AtomicBool::new(false);
static BEFORE_MAPPING: OnceLock<fn(usize)> = OnceLock::new();

/// Has `make_room` called with the size of each array that this process is about to map. The allocator does not see those,
/// and would keep the memory that has been freed for them.
pub fn before_mapping(make_room: fn(usize)) {
    BEFORE_MAPPING.get_or_init(|| make_room);
}

/// Says whether the arrays that are used throughout come from the allocator, whatever their size, in this whole process. The
/// allocator can then give their memory to any later use.
pub fn keep_freed_memory(keep: bool) {
    KEEPS_FREED_MEMORY.store(keep, Relaxed);
}

/// An array that starts as zeros. One of a huge page or more lies on huge pages, where the system has them.
pub enum Pages<T> {
    /// An array from the allocator.
    Allocated(Vec<T>),
    /// An array in a mapping of its own.
    Mapped {
        /// The mapping, which may be larger than the array.
        map: MmapMut,
        /// The offset of the array in the mapping.
        start: usize,
        /// The size of the array.
        bytes: usize,
    },
}

impl<T: Pod> Pages<T> {
    /// An array of `len` zeros, whose pages are faulted in when they are first used.
    pub fn zeroed(len: usize) -> Self {
        Self::mapped_from(MAPPED_MIN, len)
    }

    fn mapped_from(bytes_min: usize, len: usize) -> Self {
        let bytes = len * size_of::<T>();
        let mapped = (bytes >= bytes_min).then(|| Self::mapped(bytes).ok()).flatten();
        mapped.unwrap_or_else(|| Self::Allocated(vec![T::zeroed(); len]))
    }

    /// An array that will be used throughout, with all its pages faulted in at once. That costs less than a fault for
    /// each page, above all if a page is read before it is written: replacing the system's shared page of zeros
    /// interrupts every other thread of the process.
    pub fn touched(len: usize) -> Self {
        Self::touched_from(MAPPED_MIN, len)
    }

    /// Like [`Pages::touched`], but it maps smaller arrays too. It is meant for many arrays that are freed in no
    /// particular order, which on the heap would stay resident until their neighbours were freed as well.
    pub fn touched_apart(len: usize) -> Self {
        Self::touched_from(APART_MIN, len)
    }

    fn touched_from(bytes_min: usize, len: usize) -> Self {
        if !KEEPS_FREED_MEMORY.load(Relaxed) {
            return Self::mapped_from(bytes_min, len).touch();
        }
        let mut items = vec![T::zeroed(); len];
        // Fresh memory is known to be zero, so the allocator has not touched it.
        items
            .iter_mut()
            .step_by(SMALL_PAGE.div_ceil(size_of::<T>()))
            .for_each(|item| *item = std::hint::black_box(T::zeroed()));
        Self::Allocated(items)
    }

    fn touch(mut self) -> Self {
        if let Self::Mapped { map, start, bytes } = &mut self {
            #[cfg(target_os = "linux")]
            if map.advise_range(memmap2::Advice::PopulateWrite, *start, *bytes).is_ok() {
                return self;
            }
            map[*start..][..*bytes].iter_mut().step_by(SMALL_PAGE).for_each(|byte| *byte = 0);
        }
        self
    }

    fn mapped(bytes: usize) -> std::io::Result<Self> {
        BEFORE_MAPPING.get().inspect(|make_room| make_room(bytes));
        if bytes < HUGE_PAGE {
            return Ok(Self::Mapped { map: MmapMut::map_anon(bytes)?, start: 0, bytes });
        }
        // The addresses that are left over after aligning are never touched.
        let map = MmapMut::map_anon(bytes.next_multiple_of(HUGE_PAGE) + HUGE_PAGE)?;
        // This is only a hint. Without huge pages the array works too, but is slower.
        #[cfg(target_os = "linux")]
        let _ = map.advise(memmap2::Advice::HugePage);
        Ok(Self::Mapped { start: map.as_ptr().align_offset(HUGE_PAGE), map, bytes })
    }
}

impl Pages<u8> {
    /// Returns to the system the pages that lie wholly within a small array from the allocator, which loses their content.
    /// A large array shares no page with others, and is left to the allocator.
    pub(crate) fn discard(&mut self) {
        #[cfg(target_os = "linux")]
        if let Self::Allocated(bytes) = self
            && (APART_MIN..=SHARING_MAX).contains(&bytes.len())
        {
            let page = rustix::param::page_size();
            let skipped = bytes.as_ptr().align_offset(page).min(bytes.len());
            let len = (bytes.len() - skipped) / page * page;
            let pages = &mut bytes[skipped..][..len];
            // SAFETY: the range is whole pages of memory that is borrowed mutably here. The advice only replaces their
            // content with zeros, which are valid bytes. If it fails, the pages merely stay resident.
            let _ = unsafe { rustix::mm::madvise(pages.as_mut_ptr().cast(), len, rustix::mm::Advice::LinuxDontNeed) };
        }
    }
}

impl<T: Pod> Deref for Pages<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        match self {
            Self::Allocated(items) => items,
            Self::Mapped { map, start, bytes } => bytemuck::cast_slice(&map[*start..][..*bytes]),
        }
    }
}

impl<T: Pod> DerefMut for Pages<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        match self {
            Self::Allocated(items) => items,
            Self::Mapped { map, start, bytes } => bytemuck::cast_slice_mut(&mut map[*start..][..*bytes]),
        }
    }
}
