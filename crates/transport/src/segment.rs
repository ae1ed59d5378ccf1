//! Memory that one process writes, and one other process of the same host and user reads.
//!
//! A segment is a file without a name. Its owner describes it in an [`Offer`], with which the peer finds it among the owner's
//! descriptors. So nothing is left behind when both have died, and no other user can open it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{self, MapFlags, ProtFlags};

const NAME: &str = "thresh-link";

/// The owner's process id, its descriptor of the segment, and the number with which the segment begins.
pub(crate) type Offer = [[u8; 8]; 3];

/// What the owner tells the peer. All counts are since the start of the connection.
#[repr(C, align(128))]
pub(crate) struct Header {
    /// A random number, which shows that this is the segment that was offered.
    _identity: AtomicU64,
    /// The bytes that the owner has written.
    pub written: AtomicU64,
    /// One of those that lies, or has lain, at the start of the ring.
    pub origin: AtomicU64,
    /// It is not zero once the owner has written its last byte.
    pub has_ended: AtomicU64,
    /// The bytes that it has read from the peer's segment.
    pub read: AtomicU64,
    /// How often it has begun to wait for bytes, and how often for room.
    pub waits: [AtomicU64; 2],
}

/// A mapped segment: a header, and a ring of bytes.
pub(crate) struct Segment {
    start: NonNull<u8>,
    pub ring_bytes: usize,
}

// SAFETY: the mapping belongs to no thread.
unsafe impl Send for Segment {}

impl Segment {
    /// A segment for this process to write. The file must stay open until the peer has answered the offer.
    pub fn create(ring_bytes: usize) -> io::Result<(Self, Offer, File)> {
        let (file, identity) = (File::from(memfd_create(NAME, MemfdFlags::CLOEXEC)?), thresh_files::unique_number());
        ftruncate(&file, (size_of::<Header>() + ring_bytes) as u64)?;
        file.write_all_at(&identity.to_le_bytes(), 0)?;
        let offer = [std::process::id().into(), file.as_raw_fd() as u64, identity].map(u64::to_le_bytes);
        Ok((Self::map(&file, ProtFlags::READ | ProtFlags::WRITE)?, offer, file))
    }

    /// The segment that a peer has offered. It fails if that is on another host, or is hidden from this process.
    pub fn open([process, descriptor, identity]: Offer) -> io::Result<Self> {
        let path = format!("/proc/{}/fd/{}", u64::from_le_bytes(process), u64::from_le_bytes(descriptor));
        let other = || io::Error::other("it is another file");
        if std::fs::read_link(&path)?.as_os_str() != &*format!("/memfd:{NAME} (deleted)") {
            return Err(other());
        }
        #[expect(clippy::disallowed_methods, reason = "only the system makes this link, and it leads to no folder")]
        let (file, mut found) = (File::open(path)?, [0; 8]);
        file.read_exact_at(&mut found, 0)?;
        if found == identity { Self::map(&file, ProtFlags::READ) } else { Err(other()) }
    }

    fn map(file: &File, rights: ProtFlags) -> io::Result<Self> {
        let bytes = file.metadata()?.len() as usize;
        let ring_bytes = bytes.checked_sub(size_of::<Header>()).filter(|&it| it > 0);
        let ring_bytes = ring_bytes.ok_or_else(|| io::Error::other("it has no ring"))?;
        // SAFETY: the system chooses addresses that are not in use.
        let start = unsafe { mm::mmap(ptr::null_mut(), bytes, rights, MapFlags::SHARED, file, 0) }?;
        Ok(Self { start: NonNull::new(start.cast()).expect("no mapping is at zero"), ring_bytes })
    }

    /// Only the owner may store to it.
    pub fn header(&self) -> &Header {
        // SAFETY: the mapping begins with a header, any bytes make one, and both processes use it only atomically.
        unsafe { self.start.cast().as_ref() }
    }

    /// The two stretches of the ring that hold so many bytes, from the one that is `distance` bytes after the origin.
    pub fn stretches(&self, distance: u64, bytes: usize) -> [NonNull<[u8]>; 2] {
        assert!(bytes <= self.ring_bytes);
        let first = (distance % self.ring_bytes as u64) as usize;
        let before_end = bytes.min(self.ring_bytes - first);
        // SAFETY: both offsets are within the mapping.
        let stretch = |at, len| NonNull::slice_from_raw_parts(unsafe { self.start.add(size_of::<Header>() + at) }, len);
        [stretch(first, before_end), stretch(0, bytes - before_end)]
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        // SAFETY: this is the whole mapping, and nothing borrows it.
        let _ = unsafe { mm::munmap(self.start.as_ptr().cast(), size_of::<Header>() + self.ring_bytes) };
    }
}
