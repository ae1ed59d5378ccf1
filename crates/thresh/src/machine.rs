//! The cores, memory and other resources that this process may use on its machine.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use crate::allocation;

/// The allocator reserves addresses a gibibyte at a time. The rest is for the code, and for threads that come and go.
const RESERVED_ADDRESSES: u64 = 1280 << 20;
/// The stacks of a worker, and of the threads that serve it.
const ADDRESSES_PER_THREAD: u64 = 16 << 20;
/// A thread that has had nothing to do for so long ends, which frees the memory that the allocator keeps for it.
const THREAD_KEEP_ALIVE: Duration = Duration::from_millis(200);

/// How long Slurm is waited for by a command that can do without its answer.
pub const SHORT_PATIENCE: Duration = Duration::from_secs(5);

pub fn cores() -> usize {
    let available = std::thread::available_parallelism().map_or(1, usize::from);
    allocation::cores().map_or(available, |allocated| allocated.min(available))
}

/// The machine's memory, or the tightest limit of the Slurm allocation and the cgroups that this process is in. Slurm is waited for
/// with this `patience`.
pub fn memory(patience: Duration) -> u64 {
    let system = rustix::system::sysinfo();
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limits = groups.lines().filter_map(|line| line.splitn(3, ":").nth(2)).flat_map(|group| {
        let limit_files = |group: &Path| {
            let group = group.display();
            [format!("/sys/fs/cgroup{group}/memory.max"), format!("/sys/fs/cgroup/memory{group}/memory.limit_in_bytes")]
        };
        Path::new(group).ancestors().flat_map(limit_files)
    });
    let limits = limits.filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok());
    limits.chain(allocation::memory(patience)).fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

/// The memory that a process with so many threads can count on under `ulimit -v` and `ulimit -d`. Those count addresses
/// that are only reserved, and the pool maps its own beside those of the allocator, which never gives any back.
pub fn memory_of_process(threads: usize) -> u64 {
    let reserved = RESERVED_ADDRESSES + threads as u64 * ADDRESSES_PER_THREAD;
    address_limit().map_or(u64::MAX, |limit| limit.saturating_sub(reserved) / 2)
}

/// The least `ulimit -v` under which [`memory_of_process`] is this much.
pub fn addresses_for(memory: u64, threads: usize) -> u64 {
    2 * memory + RESERVED_ADDRESSES + threads as u64 * ADDRESSES_PER_THREAD
}

fn address_limit() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|resource| getrlimit(resource).current).min()
}

/// Keeps the C library from reserving 64 MiB of addresses for each thread, if those are limited. It is hardly used.
pub fn spare_addresses() {
    #[cfg(target_env = "gnu")]
    if address_limit().is_some() {
        // SAFETY: the call takes no pointer, and may be made at any time.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 1) };
    }
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

/// Raises the limit on open files as far as is allowed, because the leader has a connection from every node.
pub fn raise_descriptor_limit() {
    let most = getrlimit(Resource::Nofile).maximum;
    // If that is refused, a small job still runs, and a large one fails with an error that names the limit.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
}

/// A runtime that lasts until the process exits, so that nothing waits for its tasks to wind down.
pub fn runtime(workers: usize) -> Result<&'static Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(workers).thread_keep_alive(THREAD_KEEP_ALIVE).enable_all();
    Ok(Box::leak(Box::new(builder.build()?)))
}
