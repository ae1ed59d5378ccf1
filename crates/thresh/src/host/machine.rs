//! The cores, memory and other resources that this process may use on its machine.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use super::allocation;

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
pub fn memory(patience: Duration, bound: allocation::Bound) -> u64 {
    let system = rustix::system::sysinfo();
    let limit =
        cgroup_limit(Path::new("/sys/fs/cgroup"), &thresh_files::read_text("/proc/self/cgroup").unwrap_or_default());
    limit
        .into_iter()
        .chain(allocation::memory(patience, bound))
        .fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

/// The tightest limit on memory of these `groups` and of all above them. Beyond `memory.high` a process is not killed, but
/// it is slowed to a crawl.
fn cgroup_limit(root: &Path, groups: &str) -> Option<u64> {
    let own = groups.lines().filter_map(|line| line.splitn(3, ":").nth(2));
    let files = own.flat_map(|group| Path::new(group.trim_start_matches('/')).ancestors()).flat_map(|group| {
        let first_version = root.join("memory").join(group).join("memory.limit_in_bytes");
        [root.join(group).join("memory.max"), root.join(group).join("memory.high"), first_version]
    });
    files.filter_map(|file| thresh_files::read_text(file).ok()?.trim().parse().ok()).min()
}

/// The memory that a process with so many threads can count on under `ulimit -v` and `ulimit -d`. Those count addresses
/// that are only reserved, and the heap of large blocks reserves twice the memory.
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

/// Lets the threads of a process run on when they wake those of another. Where nodes share their cores, each then handles more
/// frames at a time. That holds for the threads that the calling one starts from now on.
pub fn yield_seldom() {
    // SAFETY: the call only reads the parameter, for which zeros are valid. If it is refused, that costs only time.
    unsafe {
        libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_BATCH, &std::mem::zeroed::<libc::sched_param>())
    };
}

/// A runtime that lasts until the process exits, so that nothing waits for its tasks to wind down.
pub fn runtime(workers: usize) -> Result<&'static Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(workers).thread_keep_alive(THREAD_KEEP_ALIVE).enable_all();
    Ok(Box::leak(Box::new(builder.build()?)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_limit_of_any_group_above_counts() {
        let root = tempfile::tempdir().unwrap();
        let limits = [
            ("a/b/memory.max", "max", None),
            ("a/b/memory.high", "900", Some(900)),
            ("a/memory.max", "800", Some(800)),
            ("memory.high", "700", Some(700)),
            ("a/other/memory.high", "1", Some(700)),
            ("memory/c/memory.limit_in_bytes", "600", Some(600)),
        ];
        for (file, limit, expected) in limits {
            let path = root.path().join(file);
            std::fs::create_dir_all(path.parent().unwrap())
                .and_then(|()| std::fs::write(path, format!("{limit}\n")))
                .unwrap();
            assert_eq!(cgroup_limit(root.path(), "4:memory:/c/d\n0::/a/b\n"), expected, "{file}");
        }
    }
}
