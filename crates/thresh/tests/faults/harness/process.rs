//! Child processes that do not outlive their test.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, set_parent_process_death_signal, waitid};

use super::eventually;

/// The executable that users run.
pub fn thresh(command: &str) -> Command {
    let mut thresh = Command::new(env!("CARGO_BIN_EXE_thresh"));
    thresh.arg(command);
    thresh
}

/// A child process. It is killed when this is dropped, and its output is shown if the test is failing.
pub struct Process {
    child: Child,
    pub(super) log: PathBuf,
}

impl Process {
    /// Appends its output to `log`. Its input is a pipe that stays open until [`Process::input`] is dropped.
    pub fn start(command: &mut Command, log: &Path) -> Self {
        let output = File::options().append(true).create(true).open(log).unwrap();
        command.stdin(Stdio::piped()).stdout(output.try_clone().unwrap()).stderr(output);
        // SAFETY: the closure makes only system calls, and neither allocates nor takes a lock.
        unsafe {
            command.pre_exec(|| {
                // Tests that run in the background ignore these, and the process would inherit that.
                [libc::SIGINT, libc::SIGHUP].into_iter().for_each(|it| _ = libc::signal(it, libc::SIG_DFL));
                Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
            })
        };
        Self { child: command.spawn().unwrap(), log: log.to_owned() }
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn input(&mut self) -> ChildStdin {
        self.child.stdin.take().unwrap()
    }

    pub fn output(&self) -> String {
        fs::read_to_string(&self.log).unwrap_or_default()
    }

    /// Whether every thread has obeyed a signal to stop. On a busy machine they run on for a moment after it is sent.
    pub fn is_stopped(&self) -> bool {
        let mut threads = std::fs::read_dir(format!("/proc/{}/task", self.child.id())).unwrap().flatten();
        threads.all(|it| std::fs::read_to_string(it.path().join("stat")).map_or(true, |stat| stat.contains(") T ")))
    }

    pub fn signal(&self, signal: Signal) {
        let (pid, look) = (Pid::from_child(&self.child), WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT);
        waitid(WaitId::Pid(pid), look | WaitIdOptions::EXITED).expect("it has ended, and its number may be another's");
        kill_process(pid, signal).unwrap();
    }

    /// Kills the process, and returns once it is dead.
    pub fn kill(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }

    pub fn exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    #[track_caller]
    pub fn succeeds(&mut self) {
        assert_eq!(self.await_exit(), Some(0), "see {}", self.log.display());
    }

    /// Asserts that the process ends with an error that contains all of `words`, and that is not worth retrying.
    #[track_caller]
    pub fn fails_saying(&mut self, words: &[&str]) {
        self.exits_saying(1, words);
    }

    /// The same for an error that is worth retrying.
    #[track_caller]
    pub fn gives_up_saying(&mut self, words: &[&str]) {
        self.exits_saying(75, words);
    }

    #[track_caller]
    pub fn exits_saying(&mut self, code: i32, words: &[&str]) {
        assert_eq!(self.await_exit(), Some(code), "see {}", self.log.display());
        let output = self.output();
        let error = output.lines().rfind(|line| line.starts_with("error: ")).unwrap();
        assert!(words.iter().all(|word| error.contains(word)), "expected {words:?} in {error:?}");
    }

    #[track_caller]
    fn await_exit(&mut self) -> Option<i32> {
        eventually(&format!("the writer of {} ends", self.log.display()), || self.exit()).code()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let exit = self.exit();
        self.kill();
        if std::thread::panicking() {
            let output = self.output();
            let lines: Vec<_> = output.lines().filter(|line| !line.starts_with("saved ")).collect();
            eprintln!("--- {} ({exit:?})\n{}", self.log.display(), lines.join("\n"));
        }
    }
}
