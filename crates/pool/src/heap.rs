//! An allocator of whole pages, which keeps a process's large blocks in as few resident pages as it can.
//!
//! A node that spills allocates and frees many times its memory, in blocks of all sizes and on all threads. A general
//! allocator spreads those over more addresses than the node has memory, so pages must go back to the system and be faulted
//! in again all the time. Here all threads and sizes share one list of *dirty* ranges, which are free and still resident. A
//! block takes the smallest of those that fits, and *clean* pages only if there is none. Nothing goes back to the system
//! until the caller asks for that.

use std::ops::Range;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::mm::{self, Advice, MapFlags, MprotectFlags, ProtFlags};

use crate::ranges::FreeRanges;

/// Addresses are made writable in multiples of this size, and so of the usual huge page.
const GROWTH_BYTES: usize = 32 << 20;
/// The most ranges in a [`Surplus`].
const SURPLUS_RANGES: usize = 32;

/// A region of addresses, and the state of its pages. Its lists take only small blocks from the global allocator.
pub struct PageHeap {
    addresses: Range<usize>,
    page_bytes: usize,
    /// The addresses from here on are only reserved, which a system that counts promised memory does not count.
    writable_end: usize,
    dirty: FreeRanges,
    /// The free ranges that hold zeros, and are not resident unless they share a huge page with others.
    clean: FreeRanges,
    /// The size of the blocks and of the dirty ranges.
    touched_bytes: usize,
}

impl PageHeap {
    /// Reserves addresses for so many bytes, on huge pages if the process may have them.
    pub fn new(bytes: usize) -> std::io::Result<Self> {
        let (bytes, flags) = (bytes / GROWTH_BYTES * GROWTH_BYTES, MapFlags::PRIVATE | MapFlags::NORESERVE);
        // SAFETY: the system chooses addresses that are not in use.
        let first = unsafe { mm::mmap_anonymous(ptr::null_mut(), bytes, ProtFlags::empty(), flags) }?;
        // SAFETY: this advice changes no content. Without huge pages the heap works too, but is slower.
        let _ = unsafe { mm::madvise(first, bytes, Advice::LinuxHugepage) };
        let start = first.expose_provenance();
        Ok(Self {
            addresses: start..start + bytes,
            page_bytes: rustix::param::page_size(),
            writable_end: start,
            dirty: FreeRanges::ending_at(u64::MAX),
            clean: FreeRanges::ending_at(start as u64),
            touched_bytes: 0,
        })
    }

    /// The addresses at which its blocks lie.
    pub fn addresses(&self) -> Range<usize> {
        self.addresses.clone()
    }

    /// The size of the blocks, and of the free pages that are still resident.
    pub fn touched_bytes(&self) -> usize {
        self.touched_bytes
    }

    /// A block of pages that have been used before, with any content.
    pub fn take_dirty(&mut self, bytes: usize) -> Option<NonNull<u8>> {
        pointer(self.dirty.take_listed(self.whole_pages(bytes))?)
    }

    /// A block of zeros, which adds to the resident size once it is written.
    pub fn take_clean(&mut self, bytes: usize) -> Option<NonNull<u8>> {
        let len = self.whole_pages(bytes);
        let start = self.clean.take(len);
        if !self.make_writable((start + len) as usize) {
            self.clean.free(start, len);
            return None;
        }
        self.touched_bytes += len as usize;
        pointer(start)
    }

    /// Frees the pages of a block of so many `bytes` that its first `kept` bytes do not need.
    ///
    /// # Safety
    ///
    /// The block must be one of this heap and have that size. From now on it has only `kept` bytes.
    pub unsafe fn shrink(&mut self, block: *mut u8, bytes: usize, kept: usize) {
        let (len, kept) = (self.whole_pages(bytes), self.whole_pages(kept));
        if kept < len {
            self.dirty.free(block.addr() as u64 + kept, len - kept);
        }
    }

    /// Takes up to so many bytes of dirty pages out, for the system to get them back. The smallest ranges go first, since they are
    /// the least likely to be used again.
    pub fn take_surplus(&mut self, bytes: usize) -> Surplus {
        let (mut surplus, mut left) = (Surplus::default(), self.whole_pages(bytes));
        while surplus.count < SURPLUS_RANGES
            && let Some((start, len)) = self.dirty.take_smallest(left)
        {
            (surplus.ranges[surplus.count], left) = ((start, len), left - len);
            surplus.count += 1;
        }
        surplus
    }

    /// Lists those pages as free again. Gives the bytes that the system has got.
    pub fn put_back(&mut self, Surplus { ranges, count, released }: Surplus) -> usize {
        ranges[..released].iter().for_each(|&(start, len)| self.clean.free(start, len));
        ranges[released..count].iter().for_each(|&(start, len)| self.dirty.free(start, len));
        let bytes = ranges[..released].iter().map(|&(_, len)| len as usize).sum();
        self.touched_bytes -= bytes;
        bytes
    }

    /// Gives back the clean pages that the system has made resident in order to fill up a huge page.
    pub fn release_clean(&self) {
        let rest = (self.clean.end, self.writable_end as u64 - self.clean.end);
        self.clean.listed().chain([rest]).for_each(|(start, len)| _ = discard(start, len));
    }

    fn whole_pages(&self, bytes: usize) -> u64 {
        ((bytes + self.page_bytes - 1) & !(self.page_bytes - 1)) as u64
    }

    fn make_writable(&mut self, end: usize) -> bool {
        if (self.writable_end + 1..=self.addresses.end).contains(&end) {
            // The steps double, since each waits for the page faults of all other threads.
            let end = (2 * end - self.addresses.start).next_multiple_of(GROWTH_BYTES).min(self.addresses.end);
            let (first, flags) =
                (ptr::with_exposed_provenance_mut(self.writable_end), MprotectFlags::READ | MprotectFlags::WRITE);
            // SAFETY: the range is part of this heap's mapping, and is not in use.
            if unsafe { mm::mprotect(first, end - self.writable_end, flags) }.is_ok() {
                self.writable_end = end;
            }
        }
        end <= self.writable_end
    }
}

/// Free pages that are in none of their heap's lists, so that other threads can use the heap while these are given back.
#[derive(Default)]
#[must_use = "the pages are lost unless they are put back"]
pub struct Surplus {
    ranges: [(u64, u64); SURPLUS_RANGES],
    count: usize,
    /// The first so many have been given back.
    released: usize,
}

impl Surplus {
    /// Gives the pages to the system, which interrupts all other threads for each call.
    pub fn release(mut self) -> Self {
        let ranges = &self.ranges[..self.count];
        self.released = match ranges.len() > 1 && discard_together(ranges) {
            true => ranges.len(),
            false => ranges.iter().take_while(|&&(start, len)| discard(start, len)).count(),
        };
        self
    }
}

/// Does what [`discard`] does for several ranges in one call, which Linux allows from 6.15 on. It is not tried again once it has failed.
fn discard_together(ranges: &[(u64, u64)]) -> bool {
    const PIDFD_SELF: libc::c_int = -10000;
    static HAS_FAILED: AtomicBool = AtomicBool::new(false);
    let mut vectors = [libc::iovec { iov_base: ptr::null_mut(), iov_len: 0 }; SURPLUS_RANGES];
    for (vector, &(start, len)) in vectors.iter_mut().zip(ranges) {
        (vector.iov_base, vector.iov_len) = (ptr::with_exposed_provenance_mut(start as usize), len as usize);
    }
    // SAFETY: no block lies in the ranges, and the call reads only so many vectors.
    let call = || unsafe {
        libc::syscall(libc::SYS_process_madvise, PIDFD_SELF, vectors.as_ptr(), ranges.len(), libc::MADV_DONTNEED, 0)
    };
    let is_done = !HAS_FAILED.load(Relaxed) && call() as u64 == ranges.iter().map(|&(_, len)| len).sum::<u64>();
    HAS_FAILED.fetch_or(!is_done, Relaxed);
    is_done
}

fn pointer(address: u64) -> Option<NonNull<u8>> {
    NonNull::new(ptr::with_exposed_provenance_mut(address as usize))
}

/// Replaces free pages of a heap by zeros that are not resident. The system refuses that if they are locked in memory.
fn discard(start: u64, len: u64) -> bool {
    // SAFETY: no block lies in the range.
    unsafe { mm::madvise(ptr::with_exposed_provenance_mut(start as usize), len as usize, Advice::LinuxDontNeed) }
        .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn release(heap: &mut PageHeap, bytes: usize) -> usize {
        let surplus = heap.take_surplus(bytes).release();
        heap.put_back(surplus)
    }

    #[test]
    fn blocks_keep_their_content_clean_ones_are_zero_and_freed_pages_are_used_again() {
        let (mut rng, mut heap) = (fastrand::Rng::with_seed(1), PageHeap::new(GROWTH_BYTES).unwrap());
        let (mut blocks, mut clean_blocks) = (Vec::<(&mut [u8], u8)>::new(), 0);
        for step in 0..5000 {
            let bytes = rng.usize(1..100_000);
            let dirty = heap.take_dirty(bytes);
            let first = dirty.or_else(|| heap.take_clean(bytes)).unwrap();
            // SAFETY: the heap has just given these bytes.
            let block = unsafe { std::slice::from_raw_parts_mut(first.as_ptr(), bytes) };
            assert!(dirty.is_some() || block.iter().all(|&byte| byte == 0));
            clean_blocks += usize::from(dirty.is_none());
            let mark = rng.u8(1..);
            block.fill(mark);
            blocks.push((block, mark));
            while blocks.len() > 100 {
                let (block, mark) = blocks.swap_remove(rng.usize(..blocks.len()));
                assert!(block.iter().all(|&byte| byte == mark));
                let kept = if rng.u8(..4) == 0 { rng.usize(..block.len()) } else { 0 };
                // SAFETY: only the bytes that are kept are used again.
                unsafe { heap.shrink(block.as_mut_ptr(), block.len(), kept) };
                blocks.extend((kept > 0).then_some((&mut block[..kept], mark)));
            }
            if step % 500 == 0 {
                release(&mut heap, rng.usize(..1 << 20));
                heap.release_clean();
            }
            assert!(heap.touched_bytes() < 100 * 75_000);
        }
        assert!(clean_blocks < 500, "{clean_blocks}");
        assert_eq!(heap.take_clean(GROWTH_BYTES), None);
        while release(&mut heap, GROWTH_BYTES) > 0 {}
        assert_eq!(
            heap.touched_bytes() as u64,
            blocks.iter().map(|block| heap.whole_pages(block.0.len())).sum::<u64>()
        );
    }
}
