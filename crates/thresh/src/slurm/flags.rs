//! Warns if Slurm will end the whole job at the first fault, however well the job itself could carry on.
//!
//! Slurm does not tell a task with which flags it was started. So they are read from the batch script and from the
//! command line of `srun`. Where either cannot be seen, no warning is given for it.

use std::thread::JoinHandle;

use crate::allocation::scontrol;
use crate::machine;
use crate::slurm_step::Step;

/// A flag of Slurm that keeps the job alive after a fault: its two spellings, and the environment variable that sets it.
struct Flag {
    long: &'static str,
    short: &'static str,
    variable: &'static str,
}

const SRUN_FLAGS: [Flag; 3] = [
    Flag { long: "--no-kill", short: "-k", variable: "SLURM_NO_KILL" },
    Flag { long: "--kill-on-bad-exit=0", short: "-K0", variable: "SLURM_KILL_BAD_EXIT" },
    Flag { long: "--wait=0", short: "-W0", variable: "SLURM_WAIT" },
];
const SBATCH_FLAG: Flag = Flag { long: "--no-kill", short: "-k", variable: "SBATCH_NO_KILL" };

/// Logs a warning for each missing flag. It works in a thread of its own, since Slurm's controller can be slow to answer.
pub fn warn_if_missing(step: &Step) -> JoinHandle<()> {
    let (job, step) = (step.job.to_string(), format!("{}.{}", step.job, step.number));
    std::thread::spawn(move || {
        let missing = srun_arguments(&step).map_or(Vec::new(), |arguments| missing_from_srun(&arguments));
        if !missing.is_empty() {
            tracing::warn!("Slurm may end this job when one task or node dies; give srun {}", missing.join(" "));
        }
        if scontrol(&["write", "batch_script", &job, "-"]).is_some_and(|script| is_missing_from_script(&script)) {
            tracing::warn!("unless sbatch was given --no-kill, one dead node ends this job; add `#SBATCH --no-kill`");
        }
    })
}

fn srun_arguments(step: &str) -> Option<String> {
    let description = scontrol(&["show", "step", step])?;
    let (host, pid) = description.split_once("SrunHost:Pid=")?.1.split_whitespace().next()?.split_once(':')?;
    let is_here = host.split('.').next() == machine::host_name().split('.').next();
    let command_line = std::fs::read_to_string(format!("/proc/{pid}/cmdline")).ok().filter(|_| is_here)?;
    Some(command_line.replace('\0', " "))
}

fn missing_from_srun(command_line: &str) -> Vec<&'static str> {
    // Words after `assemble` are thresh's own options, among which `-k` means something else.
    let words = command_line.split_whitespace().take_while(|&word| word != "assemble").collect::<Vec<_>>();
    let joined = words.join(" ").replace("--wait 0", "--wait=0").replace("-W 0", "-W0");
    SRUN_FLAGS.iter().filter(|flag| !flag.is_in(&joined)).map(|flag| flag.long).collect()
}

fn is_missing_from_script(script: &str) -> bool {
    let directives: Vec<_> = script.lines().filter_map(|line| line.strip_prefix("#SBATCH")).collect();
    script.starts_with("#!") && !SBATCH_FLAG.is_in(&directives.join(" "))
}

impl Flag {
    fn is_in(&self, words: &str) -> bool {
        let is_spelling = |word| word == self.long || word == self.short;
        words.split_whitespace().any(is_spelling) || std::env::var_os(self.variable).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_flags_of_slurm_itself_count() {
        assert_eq!(missing_from_srun("srun -k -K0 -W 0 thresh assemble"), [""; 0]);
        assert_eq!(missing_from_srun("srun --wait=0 -K1 thresh assemble -k 31"), ["--no-kill", "--kill-on-bad-exit=0"]);
        assert!(is_missing_from_script("#!/bin/sh\n#SBATCH -N 4\nsrun --no-kill thresh assemble"));
        assert!(!is_missing_from_script("#!/bin/sh\n#SBATCH -N 4 --no-kill\nsrun thresh assemble"));
    }
}
