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
pub fn memory(patience: Duration, bound: Bound) -> Option<u64> {
    static MEBIBYTES: OnceLock<[Option<u64>; 2]> = OnceLock::new();
    MEBIBYTES.get_or_init(|| ask_for_mebibytes(patience))[bound as usize].map(|mebibytes| mebibytes << 20)
}

/// Which reading is wanted, where Slurm's description of a step's memory allows two.
#[derive(Clone, Copy)]
pub enum Bound {
    /// What is safe to take by default.
    Lower,
    /// What the user may ask for.
    Upper,
}

/// A job inherits these variables from the one that has submitted it, and Slurm replaces at most one. So they serve only if
/// the controller does not answer.
fn mebibytes_in_environment() -> Option<f64> {
    let by_core = variable::<f64>("SLURM_MEM_PER_CPU").zip(cores()).map(|(each, cores)| each * cores as f64);
    variable("SLURM_MEM_PER_NODE").into_iter().chain(by_core).filter(|&mebibytes| mebibytes > 0.0).reduce(f64::min)
}

/// The switch or block of this host, if Slurm has a topology.
pub fn rack() -> Option<String> {
    rack_in(&variable::<String>("SLURM_TOPOLOGY_ADDR")?, &variable::<String>("SLURM_TOPOLOGY_ADDR_PATTERN")?)
}

/// An address such as `core.leaf3.host7` has the pattern `switch.switch.node`. The name of a host may have dots of its own.
fn rack_in(address: &str, pattern: &str) -> Option<String> {
    let switches = Vec::from_iter(address.split('.').take(pattern.matches('.').count()));
    switches.iter().any(|switch| !switch.is_empty()).then(|| switches.join("."))
}

/// The number of the step, if `srun` has started this process.
pub fn step() -> Option<u32> {
    variable("SLURM_STEP_ID").filter(|&number| number < FIRST_SPECIAL_STEP && !is_in_batch_script())
}

/// A batch job inherits the variables of the step that has submitted it, and no variable tells the two apart.
fn is_in_batch_script() -> bool {
    let read = |path: String| thresh_files::read_text(path).unwrap_or_default();
    let task = read(format!("/proc/{}/status", variable("SLURM_TASK_PID").unwrap_or(0)));
    let parent = task.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap_or_default().trim();
    let (title, cgroups) = (read(format!("/proc/{parent}/cmdline")), read("/proc/self/cgroup".to_owned()));
    variable("SLURM_JOB_ID").is_some_and(|job| names_batch_step(job, &title, &cgroups))
}

/// Either may say so: the title of the daemon that has started the task, which some sites hide, or the cgroups, which some lack.
/// From 26.05 on, Slurm does not name a cgroup by the number of its job.
fn names_batch_step(job: u64, title: &str, cgroups: &str) -> bool {
    let of_job = cgroups.split_once("/step_batch").and_then(|(above, _)| above.rsplit('/').next());
    let is_this_job = |name: &str| name.strip_prefix("job_").is_none_or(|number| number == job.to_string());
    title.contains(&format!("[{job}.batch")) || of_job.is_some_and(is_this_job)
}

fn ask_for_mebibytes(patience: Duration) -> [Option<u64>; 2] {
    let (began, in_environment) = (Instant::now(), mebibytes_in_environment());
    let Some((job, cores)) = variable::<String>("SLURM_JOB_ID").zip(cores()) else {
        return [in_environment.map(|it| it as u64); 2];
    };
    let ask = |kind: &'static str, id: String| {
        let (sender, answer) = mpsc::channel();
        std::thread::spawn(move || sender.send(scontrol(&["show", kind, &id])));
        move || answer.recv_timeout(patience.saturating_sub(began.elapsed())).ok().flatten()
    };
    // Each component of a heterogeneous job is a job, and all tasks are given the id of the first.
    let components = variable::<usize>("SLURM_HET_SIZE").and_then(|_| ask("job", job.clone())());
    let is_here = |hosts: &str| {
        let hosts = ask("hostnames", hosts.to_owned())().unwrap_or_default();
        variable::<String>("SLURMD_NODENAME").is_some_and(|own| hosts.lines().any(|it| it == own))
    };
    let job = components.and_then(|it| own_component(&it, cores, is_here)).unwrap_or(job);
    let of_step = step().map(|step| ask("step", format!("{job}.{step}")));
    let of_job = ask("job", job)().map_or(in_environment, |it| share_of_job(&it, cores));
    let of_step = of_step.map(|wait| wait());
    if of_step == Some(None) {
        tracing::warn!(
            "scontrol has failed or has not answered in {patience:.0?}, so any --mem of srun itself may be exceeded; keep \
             --memory within it"
        );
    }
    // A site that does not manage memory has Slurm count 1M for each host.
    let of_step = of_step.flatten().and_then(|it| shares_of_step(&it, cores, of_job));
    [0, 1].map(|bound| {
        let shares = of_job.into_iter().chain(of_step.map(|it| it[bound]));
        shares.map(|mebibytes| mebibytes as u64).filter(|&mebibytes| mebibytes > 1).min()
    })
}

fn field<'a>(description: &'a str, name: &str) -> Option<&'a str> {
    description.split_whitespace().find_map(|word| word.strip_prefix(name))
}

/// The id of the component that has this host. Of several, it is the one with the least memory.
fn own_component(descriptions: &str, cores_here: usize, is_here: impl Fn(&str) -> bool) -> Option<String> {
    let here = descriptions.split("\n\n").filter(|it| field(it, "NodeList=").is_some_and(&is_here));
    let least = here.min_by_key(|it| share_of_job(it, cores_here).map_or(u64::MAX, |it| it as u64))?;
    field(least, "JobId=").map(str::to_owned)
}

fn share_of_job(description: &str, cores_here: usize) -> Option<f64> {
    let size = |name| mebibytes(field(description, name)?);
    size("MinMemoryNode=").or_else(|| Some(size("MinMemoryCPU=")? * cores_here as f64))
}

/// A step's description has only its total, which may have been asked for by the host or by the core, in whole mebibytes.
/// If both would give that total, this gives the lesser share and the greater. But one that is all `of_job` has been inherited.
fn shares_of_step(description: &str, cores_here: usize, of_job: Option<f64>) -> Option<[f64; 2]> {
    let resources = field(description, "TRES=")?;
    let value = |name: &str| resources.split(',').find_map(|it| it.strip_prefix(name));
    let (hosts, cores): (f64, f64) = (value("node=")?.parse().ok()?, value("cpu=")?.parse().ok()?);
    let total = mebibytes(value("mem=")?)?;
    let shares = [(total % hosts == 0.0, total / hosts), (total % cores == 0.0, total * cores_here as f64 / cores)];
    let [(is_possible, lesser), (_, greater)] = if shares[0] > shares[1] { [shares[1], shares[0]] } else { shares };
    Some([if is_possible && of_job != Some(greater) { lesser } else { greater }, greater])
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
    fn a_rack_is_all_of_a_topological_address_but_the_host() {
        assert_eq!(rack_in("core.leaf3.n7.example", "switch.switch.node").as_deref(), Some("core.leaf3"));
        assert_eq!(rack_in("b1.n7", "block.node").as_deref(), Some("b1"));
        assert_eq!([rack_in("n7.example", "node"), rack_in(".n7", "switch.node")], [None, None]);
    }

    #[test]
    fn only_the_batch_step_of_this_very_job_counts() {
        let cgroup = |step: &str| format!("0::/system.slice/slurmstepd.scope/job_12/{step}/user/task_0\n");
        assert!(
            names_batch_step(12, "slurmstepd: [12.batch]\0", "") && names_batch_step(12, "", &cgroup("step_batch"))
        );
        assert!(!names_batch_step(12, "slurmstepd: [12.0]\0", &cgroup("step_0")));
        assert!(!names_batch_step(2, "slurmstepd: [12.batch]\0", &cgroup("step_batch")));
        let unnumbered = |step: &str| cgroup(step).replace("job_12", "sEKNKTV3WPV500");
        assert!(
            names_batch_step(12, "", &unnumbered("step_batch")) && !names_batch_step(12, "", &unnumbered("step_0"))
        );
    }

    #[test]
    fn a_host_with_few_of_the_cores_has_all_that_was_asked_for_each_host() {
        let shares = |resources: &str, cores, of_job| {
            shares_of_step(&format!("Nodes=2\n TRES={resources}\n Dist=Cyclic"), cores, of_job)
        };
        let share = |resources: &str, cores| shares(resources, cores, None).map(|[_, greater]| greater);
        assert_eq!(shares("cpu=10,mem=1200M,node=2", 2, Some(600.0)), Some([600.0; 2]));
        assert_eq!(shares("cpu=10,mem=1200M,node=2", 8, Some(2048.0)), Some([600.0, 960.0]));
        assert_eq!(share("cpu=4,mem=1.50G,node=2", 2), Some(768.0));
        assert_eq!([1, 3].map(|cores| share("cpu=4,mem=800M,node=2", cores)), [Some(400.0), Some(600.0)]);
        assert_eq!([1, 8].map(|cores| share("cpu=9,mem=1200M,node=2", cores)), [Some(600.0); 2]);
        assert_eq!(["cpu=2,mem=0,node=2", "cpu=2,node=2"].map(|it| share(it, 1)), [None; 2]);
        let of_job = ["MinMemoryNode=2G", "MinMemoryCPU=100M", "MinMemoryNode=0"].map(|it| share_of_job(it, 3));
        assert_eq!(of_job, [Some(2048.0), Some(300.0), None]);
    }
}
