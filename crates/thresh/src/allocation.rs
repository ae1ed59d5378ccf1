//! What Slurm has set aside for this process, as its environment says.

use std::str::FromStr;

/// The cores of this machine that are ours, if Slurm says.
pub fn cores() -> Option<usize> {
    variable("SLURM_CPUS_ON_NODE").filter(|&cores| cores > 0)
}

/// The bytes of this machine's memory that are ours, if Slurm says. `--mem=0` stands for all of it.
pub fn memory() -> Option<u64> {
    let by_core = || Some(variable::<u64>("SLURM_MEM_PER_CPU")? * cores()? as u64);
    variable("SLURM_MEM_PER_NODE").or_else(by_core).filter(|&mebibytes| mebibytes > 0).map(|mebibytes| mebibytes << 20)
}

/// Reads an environment variable. Gives `None` if it is not set, or cannot be parsed as this type.
pub fn variable<T: FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}
