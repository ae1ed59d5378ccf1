//! One random command, and how to run and interrupt it.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{ExitStatus, Stdio};
use std::time::{Duration, Instant};

use fastrand::Rng;
use rustix::process::{Pid, Signal, kill_process_group};

use crate::common::{Running, Sandbox, peer_addresses, until};

pub const SAMPLES: [&str; 2] = ["a", "b"];
/// Each file of reads holds interleaved pairs, which are taken as such if the options end in this.
const AS_PAIRS: &str = "--interleaved";
pub const OPTIONS: [&str; 4] = [
    "-k 21 --min-count 2 --unitigs",
    "-k 25 --min-count 2 --unitigs --gfa",
    "-k 21,33 --gfa",
    "-k 25 --min-count 2 --interleaved",
];

/// The options, followed by the files.
pub fn with_files(options: &str, files: &[&str]) -> String {
    let (options, flag) = options.strip_suffix(AS_PAIRS).map_or((options, ""), |others| (others, AS_PAIRS));
    files
        .iter()
        .filter(|file| !file.is_empty())
        .fold(options.to_owned(), |words, file| format!("{words} {flag} {file}"))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Start {
    Reference,
    /// A local job with this many nodes.
    Local(usize),
    /// This many nodes with `--peers`, which share OUT and the state folder. Each names its own reads.
    Peers(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Input {
    Files,
    Pipe,
    /// One of the files is cut short.
    Truncated,
    EmptyFile,
    /// As if the program that writes to the pipe had failed at once.
    EmptyPipe,
}

impl Input {
    pub fn is_sound(self) -> bool {
        matches!(self, Self::Files | Self::Pipe)
    }
}

#[derive(Clone, Copy, Debug)]
enum Moment {
    After(Duration),
    /// When the names in OUT have been seen to change this often. That aims at the swap, which is soon over.
    Changes(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Command {
    pub start: Start,
    pub sample: &'static str,
    pub options: &'static str,
    pub input: Input,
    pub force: bool,
    keep_state: bool,
    parts: bool,
    kill: Option<(Signal, Moment)>,
}

/// How a job was started, its sample, its input, and whether that was paired.
pub type Job = (Start, &'static str, Input, bool);

pub struct Ending {
    pub any_succeeded: bool,
    pub all_succeeded: bool,
    pub was_killed: bool,
    /// Whether nodes have certainly run, which they do only with a secret.
    pub has_used_a_secret: bool,
}

impl Command {
    /// After a kill, a user most often runs the same command again. Otherwise it is often the last with other reads.
    pub fn random(rng: &mut Rng, previous: Option<&Self>) -> Self {
        let moment = match rng.bool() {
            true => Moment::After(Duration::from_millis(rng.u64(..150))),
            false => Moment::Changes(rng.usize(1..14)),
        };
        let signal = rng.choice([Signal::INT, Signal::KILL]).unwrap();
        let kill = (rng.u8(..10) < 3).then_some((signal, moment));
        if let Some(&previous) = previous.filter(|it| rng.u8(..10) < if it.kill.is_some() { 6 } else { 1 }) {
            return Self { kill, ..previous };
        }
        use {Input::*, Start::*};
        let start =
            rng.choice([Reference, Local(1), Local(3), Local(3), Local(3), Peers(2), Peers(3), Peers(3)]).unwrap();
        let input =
            rng.choice([Files, Files, Files, Files, Files, Pipe, Pipe, Truncated, EmptyFile, EmptyPipe]).unwrap();
        let (sample, options) = (rng.choice(SAMPLES).unwrap(), rng.choice(OPTIONS).unwrap());
        let parts = start != Reference && rng.u8(..6) == 0;
        let (force, keep_state) = (rng.u8(..10) < 7, rng.u8(..3) == 0);
        match previous.filter(|_| rng.u8(..10) < 4) {
            Some(&last) if last.input == Pipe => {
                Self { sample, input: rng.choice([Pipe, EmptyPipe]).unwrap(), force: rng.bool(), kill, ..last }
            }
            Some(&last) => Self { sample, input, force, kill, ..last },
            None => Self { start, sample, options, input, force, keep_state, parts, kill },
        }
    }

    /// What must be the same for a command to resume an earlier one's job.
    pub fn job(&self) -> Job {
        (self.start, self.sample, self.input, self.options.ends_with(AS_PAIRS))
    }

    /// The names in OUT that the command needs for itself.
    pub fn files_in_out(&self) -> Vec<&'static str> {
        let mut names = vec!["contigs.fa", "spectrum.tsv", "thresh-assembly.json"];
        names.extend(self.options.contains("--gfa").then_some("graph.gfa"));
        names.extend(
            ["alternates.fa", "contigs.tsv", "scaffolds.fa", "scaffolds.agp"]
                .iter()
                .filter(|_| !self.options.contains("--unitigs")),
        );
        names.extend(self.parts.then_some("manifest.json"));
        names.extend(["run.json", "report.html", "thresh_mqc.json"].iter().filter(|_| self.start != Start::Reference));
        names
    }

    /// The files that the test may have planted in the state folder, and that are in this command's way.
    pub fn files_in_state(&self) -> Vec<&'static str> {
        let (Start::Local(_) | Start::Peers(_)) = self.start else { return Vec::new() };
        let mut names = vec!["peers"];
        names.extend(matches!(self.start, Start::Local(_)).then_some("launch.json"));
        names
    }

    /// The arguments that `assemble` and `check` have in common, for each process.
    fn arguments(&self) -> Vec<String> {
        let processes = if let Start::Peers(nodes) = self.start { nodes } else { 1 };
        let mut reads = [0, 1, 2].map(|file| format!("{}{file}.fq", self.sample));
        match self.input {
            Input::Files => {}
            Input::Truncated => reads[0] = "cut.fq".to_owned(),
            Input::EmptyFile => reads = ["empty_1U.fq", "", ""].map(str::to_owned),
            Input::Pipe | Input::EmptyPipe => reads = ["-", "empty_1U.fq", "void_2U.fq"].map(str::to_owned),
        }
        let share = |process| reads.iter().skip(process).step_by(processes).map(String::as_str).collect::<Vec<_>>();
        let parts = if self.parts { "--parts" } else { "" };
        (0..processes)
            .map(|process| format!("{parts} -t 1 -o out {}", with_files(self.options, &share(process))))
            .collect()
    }

    pub fn passes_check(&self, sandbox: &Sandbox) -> bool {
        // All jobs of --peers have one name here, which would vouch for any pipe.
        let is_named = matches!(self.start, Start::Peers(_)) && self.input != Input::EmptyPipe;
        let name = if is_named { "--job-name job" } else { "" };
        let passes = |arguments: &String| {
            sandbox
                .command(&format!("check {name} {arguments}"))
                .stdin(Stdio::null())
                .output()
                .unwrap()
                .status
                .success()
        };
        self.arguments().iter().any(passes)
    }

    pub fn run(&self, sandbox: &Sandbox, state_dir: &str) -> Ending {
        let mut processes = self.start_processes(sandbox, state_dir);
        let (began, mut changes, mut names) = (Instant::now(), 0, names_in_out(sandbox));
        let mut was_killed = false;
        let exits = loop {
            let exits: Vec<_> = processes.iter_mut().map(|process| process.0.try_wait().unwrap()).collect();
            if let Some(exits) = exits.iter().copied().collect::<Option<Vec<_>>>() {
                break exits;
            }
            let is_due = match self.kill.filter(|_| !was_killed) {
                Some((_, Moment::After(delay))) => began.elapsed() > delay,
                Some((_, Moment::Changes(wanted))) => {
                    changes += usize::from(std::mem::replace(&mut names, names_in_out(sandbox)) != names);
                    changes >= wanted
                }
                None => false,
            };
            // Once one node is refused, the others would wait for it in vain. A user would stop them.
            let has_failed = exits.iter().flatten().any(|exit| !exit.success());
            if is_due || has_failed {
                let signal = self.kill.filter(|_| is_due).map_or(Signal::KILL, |(signal, _)| signal);
                let running = processes.iter().zip(&exits).filter(|(_, exit)| exit.is_none());
                running.for_each(|(process, _)| _ = kill_process_group(Pid::from_child(&process.0), signal));
                was_killed |= !has_failed;
            }
            std::thread::sleep(Duration::from_micros(if self.kill.is_some() { 20 } else { 5000 }));
        };
        until("every node to end", || sandbox.processes().is_empty());
        assert!(exits.iter().all(|exit| matches!(exit.code(), None | Some(0 | 1))), "{self:?}: {exits:?}");
        let succeeded = exits.iter().filter(|exit| ExitStatus::success(exit)).count();
        let has_used_a_secret = succeeded > 0 && self.start != Start::Reference;
        Ending { any_succeeded: succeeded > 0, all_succeeded: succeeded == exits.len(), was_killed, has_used_a_secret }
    }

    fn start_processes(&self, sandbox: &Sandbox, state_dir: &str) -> Vec<Running> {
        let (arguments, flag) = (self.arguments(), |is_set, flag| if is_set { flag } else { "" });
        let peers = peer_addresses(arguments.len()).join(",");
        let assemble =
            format!("assemble --batch-size 16K --state-dir {state_dir} {}", flag(self.keep_state, "--keep-state"));
        let start = |(rank, arguments): (usize, &String)| {
            let verb = match self.start {
                Start::Reference => "reference".to_owned(),
                Start::Local(nodes) => format!("{assemble} --nodes {nodes}"),
                Start::Peers(_) => format!("{assemble} --peers {peers} --job-name job --rank {rank}"),
            };
            let mut command = sandbox.command(&format!("{verb} {} {arguments}", flag(self.force, "--force")));
            // A shell that runs the tests in the background has them ignore Ctrl-C, and the job would inherit that.
            // SAFETY: `signal` may be called between fork and exec.
            unsafe { command.pre_exec(|| Ok(_ = libc::signal(libc::SIGINT, libc::SIG_DFL))) };
            let (input, mut pipe) = std::io::pipe().unwrap();
            sandbox.give_to_user(&input);
            let process = sandbox.spawn(command.process_group(0).stdin(input));
            if rank == 0 && self.input == Input::Pipe {
                let reads = [0, 1, 2].map(|file| sandbox.read(&format!("{}{file}.fq", self.sample))).concat();
                // This fails if the command is refused or killed first.
                std::thread::spawn(move || pipe.write_all(reads.as_bytes()));
            }
            process
        };
        arguments.iter().enumerate().map(start).collect()
    }
}

fn names_in_out(sandbox: &Sandbox) -> BTreeSet<std::ffi::OsString> {
    fs::read_dir(sandbox.path("out")).into_iter().flatten().flatten().map(|entry| entry.file_name()).collect()
}
