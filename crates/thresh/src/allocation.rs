//! What Slurm has set aside for this process, as its environment or its controller says.

use std::process::Command;
use std::str::FromStr;
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

/// Slurm numbers its batch, extern and interactive steps from here.
const FIRST_SPECIAL_STEP: u32 = 0xffff_fff0;
/// A controller that is slower than this is done without, since the other tasks do not wait for long.
const PATIENCE: Duration = Duration::from_secs(5);

/// The cores of this machine that are ours, if Slurm says.
pub fn cores() -> Option<usize> {
    variable("SLURM_CPUS_ON_NODE").filter(|&cores| cores > 0)
}

/// The bytes of this machine's memory that are ours, if Slurm says. `--mem=0` stands for all of it.
pub fn memory() -> Option<u64> {
    static OF_STEP: LazyLock<Option<u64>> = LazyLock::new(ask_for_memory_of_step);
    let by_core = || Some(variable::<u64>("SLURM_MEM_PER_CPU")? * cores()? as u64);
    let of_job = variable("SLURM_MEM_PER_NODE").or_else(by_core).filter(|&mebibytes| mebibytes > 0);
    of_job.into_iter().chain(*OF_STEP).min().map(|mebibytes| mebibytes << 20)
}

/// The number of the step, if `srun` has started this process.
pub fn step() -> Option<u32> {
    variable("SLURM_STEP_ID").filter(|&number| number < FIRST_SPECIAL_STEP)
}

/// The environment has only what `sbatch` or `salloc` was given, and not what `srun` was.
fn ask_for_memory_of_step() -> Option<u64> {
    let (step, (sender, answer)) = (format!("{}.{}", variable::<u64>("SLURM_JOB_ID")?, step()?), mpsc::channel());
    std::thread::spawn(move || sender.send(scontrol(&["show", "step", &step])));
    mebibytes_here(&answer.recv_timeout(PATIENCE).ok()??, cores()?)
}

/// A step's description has only its total, which may have been asked for by the host or by the core. So this gives the lesser share.
fn mebibytes_here(description: &str, cores_here: usize) -> Option<u64> {
    let resources = description.split_whitespace().find_map(|word| word.strip_prefix("TRES="))?;
    let value = |name: &str| resources.split(',').find_map(|it| it.strip_prefix(name));
    let (number, unit) = value("mem=").and_then(|it| it.split_at_checked(it.len().checked_sub(1)?))?;
    let total = number.parse::<f64>().ok()? * 1024_f64.powi("MGTP".find(unit)? as i32);
    let (hosts, cores): (f64, f64) = (value("node=")?.parse().ok()?, value("cpu=")?.parse().ok()?);
    // A site that does not manage memory has Slurm count 1M for each host.
    Some((total / hosts).min(total * cores_here as f64 / cores) as u64).filter(|&mebibytes| mebibytes > 1)
}

/// Gives the output of this command of Slurm's, if it succeeds.
pub fn scontrol(arguments: &[&str]) -> Option<String> {
    let output = Command::new("scontrol").args(arguments).output().ok().filter(|output| output.status.success())?;
    String::from_utf8(output.stdout).ok()
}

/// Reads an environment variable. Gives `None` if it is not set, or cannot be parsed as this type.
pub fn variable<T: FromStr>(name: &str) -> Option<T> {
    std::env::var(name).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_has_its_share_of_the_memory_of_a_step() {
        let share =
            |resources: &str, cores| mebibytes_here(&format!("Nodes=2\n TRES={resources}\n Dist=Cyclic"), cores);
        assert_eq!(share("cpu=4,mem=1.50G,node=2", 2), Some(768));
        assert_eq!([1, 3].map(|cores| share("cpu=4,mem=800M,node=2", cores)), [Some(200), Some(400)]);
        assert_eq!(["cpu=2,mem=0,node=2", "cpu=2,mem=2M,node=2", "cpu=2,node=2"].map(|it| share(it, 1)), [None; 3]);
    }
}
