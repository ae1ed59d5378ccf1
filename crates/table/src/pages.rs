//! Zeroed arrays whose cost in page faults and address translations suits their size, and a hint for the cache.

use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::MmapMut;

const SMALL_PAGE: usize = 4 << 10;
pub const HUGE_PAGE: usize = 2 << 20;
/// Arrays of this size or more are mapped, so that dropping one gives its memory back to the system at once.
pub const MAPPED_MIN: usize = 128 << 10;
const APART_MIN: usize = 16 << 10;

/// An array that starts as zeros. One of a huge page or more lies on huge pages, where the system has them.
pub enum Pages<T> {
    Allocated(Vec<T>),
    Mapped { map: MmapMut, start: usize, bytes: usize },
}

impl<T: Pod> Pages<T> {
    pub fn zeroed(len: usize) -> Self {
        Self::mapped_from(MAPPED_MIN, len)
    }

    fn mapped_from(bytes_min: usize, len: usize) -> Self {
        let bytes = len * size_of::<T>();
        let mapped = (bytes >= bytes_min).then(|| Self::mapped(bytes).ok()).flatten();
        mapped.unwrap_or_else(|| Self::Allocated(vec![T::zeroed(); len]))
    }

    /// For an array that will be used throughout. One call for all its pages costs less than a fault for each, above all
    /// if they are read first: replacing the system's shared page of zeros interrupts every other thread of the process.
    pub fn touched(len: usize) -> Self {
        Self::zeroed(len).touch()
    }

    /// The same for one of many that are freed in no order, and whose room is then promised to others. On the heap, it
    /// would stay resident until its neighbours were freed too.
    pub fn touched_apart(len: usize) -> Self {
        Self::mapped_from(APART_MIN, len).touch()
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
        if bytes < HUGE_PAGE {
            return Ok(Self::Mapped { map: MmapMut::map_anon(bytes)?, start: 0, bytes });
        }
        // The addresses that are left over after aligning are never touched.
        let map = MmapMut::map_anon(bytes.next_multiple_of(HUGE_PAGE) + HUGE_PAGE)?;
        // Only a hint: without huge pages the array is slower.
        #[cfg(target_os = "linux")]
        let _ = map.advise(memmap2::Advice::HugePage);
        Ok(Self::Mapped { start: map.as_ptr().align_offset(HUGE_PAGE), map, bytes })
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

/// Asks for the cache line at an address, which need not be valid.
#[inline(always)]
pub fn prefetch<T>(address: *const T) {
    // SAFETY: a prefetch reads nothing and cannot fault, and every x86-64 processor has the instruction.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
