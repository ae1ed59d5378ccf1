//! Runs the real binary in a folder of its own.

#![allow(dead_code, reason = "each test binary uses its own part of this")]

pub mod alignments;
pub mod calls;
pub mod layout;
#[path = "../../../../tests/skipping.rs"]
mod skipping;
pub mod tables;
pub mod users;

use std::fs;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

pub use self::skipping::skip_for_want_of;

/// Only a test that hangs takes this long, however busy the machine is.
const LONGEST_TEST: Duration = Duration::from_secs(600);
const LOG_LINES_SHOWN: usize = 200;

/// A temporary folder, in which commands are run and file names are meant.
///
/// If the test fails, the logs in it are shown. If it hangs, its processes are killed, so that it fails.
pub struct Sandbox {
    folder: tempfile::TempDir,
    /// If this is set, commands run as [`users::USER`], from this copy of the executable.
    users_thresh: Option<PathBuf>,
    _watchdog: mpsc::Sender<()>,
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let mut logs = self.list("");
            logs.retain(|name| name.starts_with("log") || name.ends_with(".log"));
            logs.sort();
            for log in logs {
                let text = fs::read_to_string(self.path(&log)).unwrap_or_default();
                let lines: Vec<_> = text.lines().collect();
                eprintln!("--- {log}\n{}", lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n"));
            }
        }
    }
}

/// A process that does not outlive its test.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Sandbox {
    pub fn new() -> Self {
        Self::in_folder(tempfile::tempdir().unwrap())
    }

    pub fn in_folder(folder: tempfile::TempDir) -> Self {
        let (path, (_watchdog, end)) = (folder.path().to_owned(), mpsc::channel());
        std::thread::spawn(move || {
            while end.recv_timeout(LONGEST_TEST) == Err(RecvTimeoutError::Timeout) {
                eprintln!("the test hangs, so its processes are killed");
                let pids = processes_in(&path).into_iter().filter_map(|pid| Pid::from_raw(pid as i32));
                pids.for_each(|pid| _ = kill_process(pid, Signal::KILL));
            }
        });
        Self { folder, users_thresh: None, _watchdog }
    }

    /// The name may have `job-*` for the folder of a job.
    pub fn path(&self, name: &str) -> PathBuf {
        layout::in_job(&self.folder.path().join(name))
    }

    /// The folders of all nodes of all jobs in a state folder.
    pub fn node_folders(&self, state: &str) -> Vec<PathBuf> {
        layout::node_folders(&self.path(state))
    }

    /// `thresh`, with arguments that are split at white space.
    pub fn command(&self, args: &str) -> Command {
        let mut command = Command::new(self.users_thresh.as_deref().unwrap_or(env!("CARGO_BIN_EXE_thresh").as_ref()));
        if self.users_thresh.is_some() {
            command.uid(users::USER).gid(users::GROUP);
        }
        command.args(args.split_whitespace()).current_dir(self.folder.path());
        command
    }

    /// The tasks of a step of `srun` on these hosts, which have a TMPDIR of their own. A host that is named twice has two.
    pub fn tasks(&self, step: usize, hosts: &[usize], args: &str) -> Vec<Command> {
        let per_host = Vec::from_iter(hosts.chunk_by(|a, b| a == b).map(|tasks| tasks.len().to_string())).join(",");
        let command = |(task, host): (usize, &usize)| {
            let (mut command, scratch) = (self.command(args), self.path(&format!("host-{host}")));
            fs::create_dir_all(&scratch).unwrap();
            let local = hosts[..task].iter().filter(|other| *other == host).count();
            let host_number = hosts[..=task].chunk_by(|a, b| a == b).count() - 1;
            let numbers = [("JOB_ID", 1), ("STEP_ID", step), ("STEP_NUM_TASKS", hosts.len()), ("NODEID", host_number)];
            for (name, number) in numbers.into_iter().chain([("PROCID", task), ("LOCALID", local)]) {
                command.env(format!("SLURM_{name}"), number.to_string());
            }
            command.env("SLURM_STEP_TASKS_PER_NODE", &per_host).env("SLURMD_NODENAME", format!("n{host}"));
            command.env("TMPDIR", scratch).env("THRESH_ADDRESS", "127.0.0.1");
            command
        };
        hosts.iter().enumerate().map(command).collect()
    }

    /// Starts the nodes of a job of `--peers`, each on a host of its own and with its own further arguments. `#` stands for the rank.
    pub fn start_peers(&self, args: &str, own: &[&str]) -> Vec<Running> {
        let peers = peer_addresses(own.len()).join(",");
        let start = |(rank, own): (usize, _)| {
            let words = format!("{args} --peers {peers} --rank # --host h# --secret-file secret {own}");
            self.start(&words.replace('#', &rank.to_string()))
        };
        own.iter().enumerate().map(start).collect()
    }

    /// Runs a command with a file as its standard input, and gives its exit code.
    pub fn pipe(&self, reads: &str, args: &str) -> i32 {
        codes(vec![self.spawn(self.command(args).stdin(fs::File::open(self.path(reads)).unwrap()))])[0]
    }

    /// Runs a script that may mount filesystems, which no other process sees.
    pub fn run_with_own_mounts(&self, script: &str) {
        let (mut command, script) = (Command::new("unshare"), format!("thresh() {{ \"$0\" \"$@\"; }}; {script}"));
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(self.command("").get_program());
        codes(vec![self.spawn(command.current_dir(self.folder.path()))]);
    }

    /// All that the processes which were started here have logged.
    pub fn logs(&self) -> String {
        self.list("").iter().filter(|name| name.starts_with("process-")).map(|name| self.read(name)).collect()
    }

    /// A command can open `/dev/stdin` only if that belongs to its user.
    pub fn give_to_user(&self, pipe: impl std::os::fd::AsFd) {
        std::os::unix::fs::fchown(pipe, self.users_thresh.as_ref().map(|_| users::USER), None).unwrap();
    }

    pub fn start(&self, args: &str) -> Running {
        self.spawn(&mut self.command(args))
    }

    /// Standard error goes to a new log.
    pub fn spawn(&self, command: &mut Command) -> Running {
        let name = (0..).map(|number| format!("process-{number:02}.log")).find(|name| !self.path(name).exists());
        let mut log = fs::File::create(self.path(&name.unwrap())).unwrap();
        writeln!(log, "{command:?}").unwrap();
        Running(command.stderr(log).spawn().unwrap())
    }

    /// Like [`Sandbox::start`], with standard error going to the file `log`.
    pub fn start_logged(&self, args: &str, log: &str) -> Running {
        Running(self.command(args).stderr(fs::File::create(self.path(log)).unwrap()).spawn().unwrap())
    }

    /// The status of the job that the options in `contact` name, if it has a leader.
    pub fn status(&self, contact: &str) -> Option<serde_json::Value> {
        serde_json::from_slice(&self.command(&format!("status --json --timeout 1 {contact}")).output().ok()?.stdout)
            .ok()
    }

    /// Gives the first status that shows a team of this size.
    pub fn wait_for_members(&self, contact: &str, size: usize) -> serde_json::Value {
        let members = |nodes: &Vec<serde_json::Value>| nodes.iter().filter(|node| node["role"] == "member").count();
        let mut status = serde_json::Value::Null;
        until(&format!("a team of {size}"), || {
            status = self.status(contact).unwrap_or_default();
            status["nodes"].as_array().map(members) == Some(size)
        });
        status
    }

    /// The names in a folder.
    pub fn list(&self, folder: &str) -> Vec<String> {
        fs::read_dir(self.path(folder)).unwrap().map(|entry| entry.unwrap().file_name().display().to_string()).collect()
    }

    /// Writes `0.fq`, `1.fq` and so on, which are reads of one small genome.
    pub fn write_shares_of_reads(&self, files: usize) {
        let mut rng = fastrand::Rng::with_seed(1);
        let genome = random_letters(&mut rng, 5000);
        let mut read = |_| format!("@r\n{}\n+\n{}\n", &genome[rng.usize(..4900)..][..100], "I".repeat(100));
        (0..files).for_each(|file| self.write(&format!("{file}.fq"), (0..100).map(&mut read).collect::<String>()));
    }

    /// Gives the standard output of a command that must succeed.
    pub fn run(&self, args: &str) -> String {
        let Output { status, stdout, stderr } = self.command(args).output().unwrap();
        assert!(status.success(), "thresh {args}: {status}\n{}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// Gives the standard error of a command that must fail.
    pub fn fail(&self, args: &str) -> String {
        let Output { status, stderr, .. } = self.command(args).output().unwrap();
        let stderr = String::from_utf8_lossy(&stderr).into_owned();
        assert!(matches!(status.code(), Some(1 | 2)), "thresh {args}: {status}\n{stderr}");
        stderr
    }

    /// Waits for a job to make a file.
    pub fn wait_for(&self, name: &str, job: &mut Running) {
        while !self.path(name).exists() {
            assert!(job.0.try_wait().unwrap().is_none() || self.path(name).exists(), "the job ended without {name}");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.path(name), content).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
    }

    pub fn json(&self, name: &str) -> serde_json::Value {
        serde_json::from_str(&self.read(name)).unwrap()
    }

    /// Simulates into `reads/`, and gives the files' names.
    pub fn simulate(&self, args: &str) -> Vec<String> {
        self.run(&format!("simulate -t 2 -o reads {args}"));
        let names = fs::read_dir(self.path("reads")).unwrap().map(|entry| entry.unwrap().file_name());
        let mut names: Vec<_> = names.map(|name| format!("reads/{}", name.display())).collect();
        names.retain(|name| name.contains(".fq"));
        names.sort();
        names
    }

    /// Checks that two output folders hold the same results, byte for byte.
    pub fn assert_same(&self, found: &str, expected: &str, context: &str) {
        for name in
            ["contigs.fa", "spectrum.tsv", "graph.gfa", "alternates.fa", "contigs.tsv", "scaffolds.fa", "scaffolds.agp"]
        {
            let [found, expected] = [found, expected].map(|out| fs::read(self.path(out).join(name)).ok());
            assert!(
                expected.is_some() || !["contigs.fa", "spectrum.tsv"].contains(&name),
                "there is no {name} to compare with"
            );
            assert!(found == expected, "{name} differs: {context}");
        }
    }

    /// The live processes that were started in this folder.
    pub fn processes(&self) -> Vec<u32> {
        processes_in(self.folder.path())
    }
}

fn processes_in(folder: &Path) -> Vec<u32> {
    let folder = folder.canonicalize().unwrap();
    let pids = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
    pids.filter(|pid| fs::read_link(format!("/proc/{pid}/cwd")).is_ok_and(|cwd| cwd == folder)).collect()
}

/// Waits for processes, and gives their exit codes.
pub fn codes(processes: Vec<Running>) -> Vec<i32> {
    processes.into_iter().map(|mut it| it.0.wait().unwrap().code().unwrap()).collect()
}

/// Runs a case for each seed that a variable gives as `FIRST..END`, side by side. Gives those whose case has panicked.
pub fn failing_seeds(variable: &str, default: &str, case: impl Fn(u64) + Sync) -> Vec<u64> {
    let seeds = std::env::var(variable).unwrap_or_else(|_| default.to_owned());
    let (first, end) = seeds.split_once("..").expect("give the seeds as FIRST..END");
    let seeds = parking_lot::Mutex::new(first.parse().unwrap()..end.parse().unwrap());
    let fails = |&seed: &u64| std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| case(seed))).is_err();
    let work = || Vec::from_iter(std::iter::from_fn(|| seeds.lock().next()).filter(fails));
    let threads = std::thread::available_parallelism().map_or(2, usize::from).clamp(2, 12);
    std::thread::scope(|scope| {
        Vec::from_iter((0..threads).map(|_| scope.spawn(work))).into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

/// Waits for a condition. The limit only turns a hang into a failure.
#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed().as_secs() < 120, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Loopback addresses that no other test uses, on a port that the kernel does not hand out.
pub fn peer_addresses(nodes: usize) -> Vec<String> {
    static JOBS: AtomicU16 = AtomicU16::new(0);
    let ([.., high, low], port) =
        (std::process::id().to_be_bytes(), 19_000 + JOBS.fetch_add(1, Ordering::Relaxed) % 10_000);
    (1..=nodes).map(|host| format!("127.{high}.{low}.{host}:{port}")).collect()
}

pub fn random_letters(rng: &mut fastrand::Rng, len: usize) -> String {
    (0..len).map(|_| ['A', 'C', 'G', 'T'][rng.usize(..4)]).collect()
}

pub fn reverse_complement(letters: &str) -> String {
    letters.chars().rev().map(|letter| "ACGT".find(letter).map_or(letter, |at| ['T', 'G', 'C', 'A'][at])).collect()
}

pub fn gzip(text: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::new(2));
    encoder.write_all(text).unwrap();
    encoder.finish().unwrap()
}
