//! Warns if Slurm will end the whole job at the first fault, however well the job itself could carry on.
//!
//! Slurm does not tell a task with which flags it was started. So they are read from the batch script and from the
//! command line of `srun`. Where either cannot be seen, no warning is given for it.

use std::thread::JoinHandle;

use crate::host::allocation::{scontrol, variable};
use crate::host::machine;
use crate::host::slurm_step::Step;

/// An option of Slurm's that decides whether a job outlives a fault.
struct Flag {
    long: &'static str,
    short: &'static str,
    /// It counts if the option is not given.
    variable: &'static str,
    /// Whether its value may be the next word.
    needs_value: bool,
    /// Whether this value, which is empty if none is given, keeps the job alive.
    is_safe: fn(&str) -> bool,
    advice: &'static str,
}

const NO_KILL: Flag = Flag {
    long: "--no-kill",
    short: "-k",
    variable: "SLURM_NO_KILL",
    needs_value: false,
    is_safe: |value| !["off", "no"].contains(&&*value.to_lowercase()),
    advice: "--no-kill",
};
const KILL_ON_BAD_EXIT: Flag = Flag {
    long: "--kill-on-bad-exit",
    short: "-K",
    variable: "SLURM_KILL_BAD_EXIT",
    needs_value: false,
    is_safe: |value| value.parse() == Ok(0),
    advice: "--kill-on-bad-exit=0",
};
const WAIT: Flag = Flag {
    long: "--wait",
    short: "-W",
    variable: "SLURM_WAIT",
    needs_value: true,
    advice: "--wait=0",
    ..KILL_ON_BAD_EXIT
};
const SBATCH_NO_KILL: Flag = Flag { variable: "SBATCH_NO_KILL", ..NO_KILL };

/// Logs a warning for each missing flag. It works in a thread of its own, since Slurm's controller can be slow to answer.
pub fn warn_if_missing(step: &Step) -> JoinHandle<()> {
    let (job, step) = (step.job.to_string(), format!("{}.{}", step.job, step.number));
    std::thread::spawn(move || {
        let missing = srun_arguments(&step).map_or(Vec::new(), |arguments| missing_from_srun(&arguments, variable));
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
    let command_line = thresh_files::read_text(format!("/proc/{pid}/cmdline")).ok().filter(|_| is_here)?;
    Some(command_line.replace('\0', " "))
}

fn missing_from_srun(command_line: &str, variable: impl Fn(&str) -> Option<String>) -> Vec<&'static str> {
    // The words after its command are thresh's own options, among which `-k` means something else.
    let is_command = |word: &&str| ["assemble", "evaluate", "count", "matrix", "node"].contains(word);
    let words = Vec::from_iter(command_line.split_whitespace().take_while(|word| !is_command(word)));
    let is_missing = |flag: &&Flag| {
        let value = flag.value_in(&words).map(str::to_owned).or_else(|| variable(flag.variable));
        !value.is_some_and(|value| (flag.is_safe)(&value))
    };
    [NO_KILL, KILL_ON_BAD_EXIT, WAIT].iter().filter(is_missing).map(|flag| flag.advice).collect()
}

/// For `sbatch`, a variable outranks the script.
fn is_missing_from_script(script: &str) -> bool {
    let directives = script.lines().filter_map(|line| line.strip_prefix("#SBATCH"));
    let words = Vec::from_iter(directives.flat_map(str::split_whitespace));
    let value = variable(SBATCH_NO_KILL.variable).or_else(|| SBATCH_NO_KILL.value_in(&words).map(str::to_owned));
    script.starts_with("#!") && !value.is_some_and(|value: String| (SBATCH_NO_KILL.is_safe)(&value))
}

impl Flag {
    /// The value with which it is last given, if it is.
    fn value_in<'a>(&self, words: &[&'a str]) -> Option<&'a str> {
        words.iter().enumerate().rev().find_map(|(at, &word)| match word == self.long || word == self.short {
            true if self.needs_value => words.get(at + 1).copied(),
            true => Some(""),
            false => word.strip_prefix(self.long).and_then(|it| it.strip_prefix('=')).or(word.strip_prefix(self.short)),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: [&str; 3] = ["--no-kill", "--kill-on-bad-exit=0", "--wait=0"];

    #[test]
    fn only_the_flags_of_slurm_itself_count() {
        let missing = |command_line| missing_from_srun(command_line, |_| None);
        assert_eq!(missing("srun -k -K0 -W 0 thresh assemble"), [""; 0]);
        assert_eq!(missing("srun --wait=0 -K1 thresh assemble -k 31"), ALL[..2]);
        assert_eq!(missing("srun --wait 0 -K thresh evaluate -k 31"), ALL[..2]);
        assert_eq!(missing("srun -k -K0 -W0 --no-kill=off --kill-on-bad-exit --wait=9 thresh assemble"), ALL);
        assert!(is_missing_from_script("#!/bin/sh\n#SBATCH -N 4\nsrun --no-kill thresh assemble"));
        assert!(!is_missing_from_script("#!/bin/sh\n#SBATCH -N 4 --no-kill\nsrun thresh assemble"));
    }

    #[test]
    fn a_variable_counts_by_its_value_unless_a_flag_outranks_it() {
        let set = |values: [&'static str; 3]| {
            let names = [NO_KILL, KILL_ON_BAD_EXIT, WAIT].map(|flag| flag.variable);
            move |name: &str| Some(values[names.iter().position(|&it| it == name)?].to_owned())
        };
        let (safe, fatal) = (set(["1", "0", "0"]), set(["off", "1", "5"]));
        assert_eq!(missing_from_srun("srun thresh assemble", safe), [""; 0]);
        assert_eq!(missing_from_srun("srun thresh assemble", fatal), ALL);
        assert_eq!(missing_from_srun("srun -k -K0 -W0 thresh assemble", fatal), [""; 0]);
        assert_eq!(missing_from_srun("srun -koff -K1 -W5 thresh assemble", safe), ALL);
    }
}
