//! What Slurm has set aside for this process, as its environment or its controller says.

use std::process::Command;
use std::str::FromStr;
use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

/// Slurm numbers its batch, extern and interactive steps from here.
const FIRST_SPECIAL_STEP: u32 = 0xffff_fff0;

/// The cores of this machine that are ours, if Slurm says.
pub fn cores() -> Option<usize> {
    variable("SLURM_CPUS_ON_NODE").filter(|&cores| cores > 0)
}

/// The bytes of this machine's memory that are ours, if Slurm says. `--mem=0` stands for all of it. The first call waits for
/// the controller, for as long as it has `patience`.
pub fn memory(patience: Duration) -> Option<u64> {
    static ASKED: OnceLock<Option<u64>> = OnceLock::new();
    let asked = *ASKED.get_or_init(|| ask_for_mebibytes(patience));
    mebibytes_in_environment().into_iter().chain(asked).min().map(|mebibytes| mebibytes << 20)
}

fn mebibytes_in_environment() -> Option<u64> {
    let by_core = || Some(variable::<u64>("SLURM_MEM_PER_CPU")? * cores()? as u64);
    variable("SLURM_MEM_PER_NODE").or_else(by_core).filter(|&mebibytes| mebibytes > 0)
}

/// The number of the step, if `srun` has started this process.
pub fn step() -> Option<u32> {
    variable("SLURM_STEP_ID").filter(|&number| number < FIRST_SPECIAL_STEP)
}

/// The environment has only what `sbatch` or `salloc` was given, and not what `srun` was.
fn ask_for_mebibytes(patience: Duration) -> Option<u64> {
    let (job, step, cores) = (variable::<String>("SLURM_JOB_ID")?, step()?, cores()?);
    let ask = |kind: &'static str, id: String, share: fn(&str, usize) -> Option<f64>| {
        let (sender, answer) = mpsc::channel();
        std::thread::spawn(move || sender.send(scontrol(&["show", kind, &id]).map(|it| share(&it, cores))));
        answer
    };
    let (began, mut answers) = (Instant::now(), vec![ask("step", format!("{job}.{step}"), share_of_step)]);
    answers.extend(mebibytes_in_environment().is_none().then(|| ask("job", job, share_of_job)));
    let wait = |answer: &mpsc::Receiver<_>| answer.recv_timeout(patience.saturating_sub(began.elapsed())).ok()?;
    let shares: Vec<Option<Option<f64>>> = answers.iter().map(wait).collect();
    if shares.contains(&None) {
        tracing::warn!(
            "scontrol has failed or has not answered in {patience:.0?}, so any --mem of srun itself may be exceeded; keep \
             --memory within it"
        );
    }
    // A site that does not manage memory has Slurm count 1M for each host.
    shares.into_iter().flatten().flatten().map(|mebibytes| mebibytes as u64).min().filter(|&mebibytes| mebibytes > 1)
}

fn share_of_job(description: &str, cores_here: usize) -> Option<f64> {
    let size = |name| mebibytes(description.split_whitespace().find_map(|word| word.strip_prefix(name))?);
    size("MinMemoryNode=").or_else(|| Some(size("MinMemoryCPU=")? * cores_here as f64))
}

/// A step's description has only its total, which may have been asked for by the host or by the core. No host has more than the greater share.
fn share_of_step(description: &str, cores_here: usize) -> Option<f64> {
    let resources = description.split_whitespace().find_map(|word| word.strip_prefix("TRES="))?;
    let value = |name: &str| resources.split(',').find_map(|it| it.strip_prefix(name));
    let (hosts, cores): (f64, f64) = (value("node=")?.parse().ok()?, value("cpu=")?.parse().ok()?);
    mebibytes(value("mem=")?).map(|total| (total / hosts).max(total * cores_here as f64 / cores))
}

/// Reads a size such as `1.50G`. Slurm writes `0`, with no unit, for all of the memory.
fn mebibytes(size: &str) -> Option<f64> {
    let (number, unit) = size.split_at_checked(size.len().checked_sub(1)?)?;
    Some(number.parse::<f64>().ok()? * 1024_f64.powi("MGTP".find(unit)? as i32))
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
    fn a_host_with_few_of_the_cores_has_all_that_was_asked_for_each_host() {
        let share = |resources: &str, cores| share_of_step(&format!("Nodes=2\n TRES={resources}\n Dist=Cyclic"), cores);
        assert_eq!(share("cpu=4,mem=1.50G,node=2", 2), Some(768.0));
        assert_eq!([1, 3].map(|cores| share("cpu=4,mem=800M,node=2", cores)), [Some(400.0), Some(600.0)]);
        assert_eq!(["cpu=2,mem=0,node=2", "cpu=2,node=2"].map(|it| share(it, 1)), [None; 2]);
        let of_job = ["MinMemoryNode=2G", "MinMemoryCPU=100M", "MinMemoryNode=0"].map(|it| share_of_job(it, 3));
        assert_eq!(of_job, [Some(2048.0), Some(300.0), None]);
    }
}
