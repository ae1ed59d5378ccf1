//! Sets up the allocator so that a node stays within `--memory`, and pays for each of its pages only once.
//!
//! Large blocks lie in a heap that [keeps freed pages](crate::process::allocator) up to a ceiling. Unless memory is very short, those
//! are huge pages, and the ones that the table will need are [touched ahead of time](AllocatorTuning).

use std::cell::Cell;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use thresh_cluster::{Config, Observer, SourceKind};

use super::allocator;
use super::look::Look;
use crate::host::machine;

/// Freed memory is returned when less than one byte in this many of a node's memory is left. The margin is for pages that
/// have been allocated and are touched only later.
const MEMORY_PER_MARGIN_BYTE: u64 = 8;
/// The margin need not be more than this for each thread, and what the system adds at a time when it joins pages into huge ones.
const MARGIN_BYTES_PER_THREAD: u64 = 8 << 20;
const JOINED_BYTES: u64 = 16 << 20;
/// A large node leaves one byte in this many, since it may allocate a large table at once.
const MEMORY_PER_LEAST_MARGIN_BYTE: u64 = 24;
/// The super-k-mers of a batch take about this many times its bytes.
const TABLE_BYTES_PER_BATCH_BYTE: usize = 2;
/// At most one byte in this many of a node's memory is touched ahead of time.
const MEMORY_PER_WARMED_BYTE: u64 = 2;
/// A node with less than this many times its least possible memory is *short*. It cannot afford huge pages that are only
/// partly in use.
const HUGE_PAGE_SLACK: u64 = 2;
/// The nodes of one command send through memory if they are no more than so many, and if a byte in so many of a node's memory
/// makes a ring of a useful size. A node has about fifty rings, its peers' included.
const MOST_SHARING_NODES: usize = 8;
const MEMORY_PER_RING_BYTE: u64 = 2048;
const RING_BYTES: (u64, u64) = (256 << 10, 1 << 20);
/// The search for later windows ends after this long, since the other nodes are waiting.
const TIME_FOR_WINDOWS: Duration = Duration::from_secs(2);
/// The search for the longest record ends after about so much text of all files, for the same reason.
const TEXT_BYTES_SEARCHED: u64 = 256 << 20;

/// Whether huge pages are off only because of [`postpone_huge_pages`].
static ARE_HUGE_PAGES_POSTPONED: AtomicBool = AtomicBool::new(false);

/// Has a thread of the lowest priority touch memory while the files are read, for the table to use afterwards. There are often
/// idle cores then, whereas in the scatter every page fault holds up a link.
pub struct AllocatorTuning {
    /// Each message is the size of a batch that has been read.
    batches: mpsc::Sender<usize>,
}

impl AllocatorTuning {
    /// Sets up the allocator of a process that is a node.
    pub fn new(config: &Config) -> Self {
        let (memory, (batches, sizes)) = (config.memory, mpsc::channel());
        let margin = (config.threads as u64 * MARGIN_BYTES_PER_THREAD + JOINED_BYTES)
            .clamp(memory / MEMORY_PER_LEAST_MARGIN_BYTE, memory / MEMORY_PER_MARGIN_BYTE);
        allocator::open_heap(memory, memory - margin, config.threads);
        if is_short(config) {
            allocator::disable_huge_pages();
        } else {
            resume_huge_pages();
            std::thread::spawn(move || warm(sizes, (memory / MEMORY_PER_WARMED_BYTE) as usize));
        }
        Self { batches }
    }
}

impl Observer for AllocatorTuning {
    fn note_batch(&self, bytes: usize) {
        // A node that is short has no such thread.
        let _ = self.batches.send(bytes);
    }
}

fn warm(batch_sizes: mpsc::Receiver<usize>, most_bytes: usize) {
    // On Linux this concerns only the calling thread. If it fails, the thread merely competes with the others.
    let _ = rustix::process::nice(19);
    let mut due = 0;
    for bytes in batch_sizes {
        due = most_bytes.min(due + TABLE_BYTES_PER_BATCH_BYTE * bytes);
        while allocator::warm_heap(due) {}
    }
}

/// The size of the rings through which a node sends to the others that its command has started, if it has room for those.
pub fn ring_bytes(config: &Config) -> Option<usize> {
    let bytes = (config.memory / MEMORY_PER_RING_BYTE).min(RING_BYTES.1);
    (config.spec.peers.len() <= MOST_SHARING_NODES && bytes >= RING_BYTES.0).then_some(bytes as usize)
}

/// Keeps what this process reads within what a node with this configuration has memory for.
pub fn limit_reading(config: &Config) {
    let workload = config.workload(0);
    thresh_reads::limit_reading(workload.most_batch_bases(config.memory), workload.most_slice_bytes(config.memory));
    let [for_pipe, for_file] = spare_for_decoders(config);
    thresh_reads::limit_windows_of_pipes(for_pipe);
    thresh_reads::set_scratch(&config.spill_dir, for_file);
    thresh_reads::alignments::set_cram_reference(config.cram_reference.as_deref());
}

/// A later part of a file may have a longer window than its first. Finding those takes long, so it is done only if the node lacks
/// room for the longest that there can be. Says whether it was.
pub fn count_later_windows(config: &mut Config) -> bool {
    let [_, for_file] = spare_for_decoders(config);
    let is_short = for_file < thresh_reads::LONGEST_ZSTD_WINDOW_BYTES;
    let end = Some(Instant::now() + TIME_FOR_WINDOWS);
    for input in config.inputs.iter_mut().filter(|it| is_short && it.kind != SourceKind::Stream) {
        let bytes = input.files().files().map(|path| longest_window_bytes(path.as_ref(), end)).sum();
        if let SourceKind::File(facts) = &mut input.kind {
            facts.long_window_bytes = facts.long_window_bytes.max(bytes);
        }
    }
    is_short
}

/// See [`thresh_reads::longest_window_bytes`]. Each of its reads gets the time of a look, and none begins after the `end`.
pub fn longest_window_bytes(path: &Path, end: Option<Instant>) -> u64 {
    let look = Cell::new(None);
    thresh_reads::longest_window_bytes(path, &|| {
        look.set(Look::at_input(path));
        end.is_none_or(|end| Instant::now() < end)
    })
}

/// The most bases that a batch is foreseen to get from a chromosome, which is never split. Only those files are looked at that
/// are larger than what the node has room for.
pub fn bases_with_longest_record(config: &Config) -> u64 {
    let (room, mut budget, mut most) = (config.workload(0).most_batch_bases(config.memory), TEXT_BYTES_SEARCHED, 0);
    for input in &config.inputs {
        let SourceKind::File(facts) = input.kind else { continue };
        let path = Path::new(&input.name);
        if budget == 0 || facts.likely_text_bytes <= room || input.files().has_pairs() || thresh_reads::is_hung(path) {
            continue;
        }
        let look = Cell::new(Look::at_input(path));
        let on_progress = || look.set(Look::at_input(path));
        most = most.max(thresh_reads::fullest_batch(path, input.batch_size, &mut budget, &on_progress));
    }
    most
}

/// What the decoder of each pipe, and that of each file, may take beyond the least memory.
fn spare_for_decoders(config: &Config) -> [u64; 2] {
    let files = |is_stream| {
        let inputs = config.inputs.iter().filter(|input| (input.kind == SourceKind::Stream) == is_stream);
        inputs.flat_map(|input| input.files().into_files()).count()
    };
    // All pipes are read at once, and each thread may be reading two files of mates. Files get what the pipes cannot use.
    let (pipes, open_files) = (files(true) as u64, files(false).min(2 * config.threads) as u64);
    let spare = config.workload(0).spare_for_pipes(config.memory);
    let for_files = spare.saturating_sub(pipes * thresh_reads::LONGEST_ZSTD_WINDOW_BYTES);
    [spare / pipes.max(1), for_files / open_files.max(1)]
}

/// Decides on huge pages for the nodes that this process will start. They inherit the setting, and would have taken
/// some huge pages already by the time that they could decide for themselves.
///
/// Nodes that outnumber the cores do without, since the kernel takes longer to find so many than they save.
pub fn prepare_children(config: &Config) {
    if is_short(config) || config.spec.peers.len() > machine::cores() {
        allocator::disable_huge_pages();
    } else {
        resume_huge_pages();
    }
}

/// Turns huge pages off until the command knows that it has room for them, since those that it has taken by then stay
/// resident. It must be called before the first allocation, and makes none.
pub extern "C" fn postpone_huge_pages() {
    if rustix::thread::transparent_huge_pages_are_disabled() == Ok(false) {
        allocator::disable_huge_pages();
        ARE_HUGE_PAGES_POSTPONED.store(true, Relaxed);
    }
}

/// Undoes [`postpone_huge_pages`], unless huge pages were off already when this process began.
pub fn resume_huge_pages() {
    if ARE_HUGE_PAGES_POSTPONED.swap(false, Relaxed) {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
}

fn is_short(config: &Config) -> bool {
    config.memory < HUGE_PAGE_SLACK * config.workload(0).minimum()
}

#[cfg(test)]
mod tests {
    /// With large pages, this size would be rounded up to its class of 448 KiB.
    #[test]
    fn the_allocator_is_the_one_that_the_build_script_compiled() {
        // SAFETY: this only computes a size.
        assert!(unsafe { libmimalloc_sys::mi_good_size(400_000) } < 448 << 10);
    }
}
