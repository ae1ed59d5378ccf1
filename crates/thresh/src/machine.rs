//! The cores, memory and other resources that this process may use on its machine.

use std::fs;
use std::path::Path;

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Runtime;

use crate::allocation;

pub fn cores() -> usize {
    let available = std::thread::available_parallelism().map_or(1, usize::from);
    allocation::cores().map_or(available, |allocated| allocated.min(available))
}

/// The machine's memory, or the tightest limit of the Slurm allocation and the cgroups that this process is in.
pub fn memory() -> u64 {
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
    limits.chain(allocation::memory()).fold(system.totalram * u64::from(system.mem_unit), u64::min)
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
    Ok(Box::leak(Box::new(tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?)))
}
