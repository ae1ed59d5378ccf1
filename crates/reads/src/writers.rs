//! Learns from the system whether the programs that wrote a pipe have failed. The pipe itself ends alike either way.
//!
//! Writers are found in `/proc`, so they must be this user's, on this host, and still running when reading begins. One that
//! has more to write than a pipe holds is. Linux tells how a process has ended until its parent has asked, and from 6.15 on also later.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, pidfd_open};

use crate::feeders::{Feeders, writers_of};
use crate::shell::Script;

/// A program may close its output, and then take seconds to exit. One that runs for longer than this has closed it on purpose.
const TIME_TO_EXIT: Timespec = Timespec { tv_sec: 10, tv_nsec: 0 };
/// The same for a program that has started this one, and so is likely to be waiting for it.
const ANCESTORS_TIME_TO_EXIT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };
/// Under `pipefail`, a shell exits with this if a program such as `head` has had enough of the one before it. That is no failure
/// if the program that wrote the pipe has succeeded, and the shell had no more to do.
const CODE_OF_ENOUGH: i32 = 128 + libc::SIGPIPE;
/// The numbers of two fields of `/proc/PID/stat`.
const PARENT: usize = 4;
const EXIT_STATUS: usize = 52;

/// The processes that write to a pipe.
#[derive(Default)]
pub(crate) struct Writers {
    /// Those whose parents do not. A shell answers for its commands.
    topmost: Vec<Writer>,
    commands: Vec<Writer>,
}

struct Writer {
    pid: i32,
    name: String,
    descriptor: OwnedFd,
    script: Script,
}

impl Writers {
    /// Waits until a pipe has bytes or has ended, and looks who has it open. The writer of a short text may be seen only before that.
    pub fn of(pipe: &File, feeders: &mut Feeders) -> Self {
        // A command that is only starting may still have the pipe, though it will write to another.
        let before = Self { commands: Vec::new(), ..Self::at_present(pipe, feeders) };
        await_readable(pipe, None);
        Some(Self::at_present(pipe, feeders)).filter(|it| !it.topmost.is_empty()).unwrap_or(before)
    }

    fn at_present(pipe: &File, feeders: &mut Feeders) -> Self {
        let Ok(target) = fs::read_link(format!("/proc/self/fd/{}", pipe.as_raw_fd())) else { return Self::default() };
        let writers = writers_of(&[target.clone()].into());
        let parents = BTreeMap::from_iter(writers.into_iter().map(|(pid, _)| (pid, field(pid, PARENT))));
        let (topmost, commands) = parents
            .keys()
            .filter_map(|&pid| Writer::watch(pid))
            .partition(|writer| parents[&writer.pid].is_none_or(|parent| !parents.contains_key(&parent)));
        feeders.add(&target, parents.into_keys());
        Self { topmost, commands }
    }

    /// Fails if all have failed, once the pipe has ended. Beside a sound one, another may only have kept the pipe open until it was killed.
    pub fn ensure_success(&mut self) -> io::Result<()> {
        let have_commands_succeeded = || self.commands.iter().all(|it| it.end().is_none_or(|it| it.success()));
        let failure_of = |writer: &Writer| {
            let has_had_enough = |status: &ExitStatus| {
                status.code() == Some(CODE_OF_ENOUGH)
                    && have_commands_succeeded()
                    && !writer.script.may_have_ended_early()
            };
            writer.end().filter(|status| !status.success() && !has_had_enough(status))
        };
        let failures = self.topmost.iter().map(|writer| Some((&writer.name, failure_of(writer)?)));
        let Some((name, status)) = failures.collect::<Option<Vec<_>>>().and_then(|mut all| all.pop()) else {
            // The end may be read again, and is then not waited for.
            *self = Self::default();
            return Ok(());
        };
        let remedy = match status.code() {
            Some(CODE_OF_ENOUGH) => "Under `pipefail`, a pipeline fails if it ends in `head`; write that",
            _ => "Run that again; if it ends in `head` under `pipefail`, or you know its output to be whole, write it",
        };
        let complaint = format!(
            "the program that wrote to it, `{name}`, has failed ({status}), so it may be cut short. {remedy} as `(COMMAND || true)`"
        );
        Err(io::Error::new(ErrorKind::BrokenPipe, complaint))
    }
}

impl Writer {
    fn watch(pid: i32) -> Option<Self> {
        let descriptor = pidfd_open(Pid::from_raw(pid)?, PidfdFlags::empty()).ok()?;
        let name = thresh_files::read_text(format!("/proc/{pid}/comm")).unwrap_or_default().trim_end().to_owned();
        Some(Self { pid, name, descriptor, script: Script::of(lineage(pid)) })
    }

    /// How it has ended, as far as the system tells. One that still runs shows as a success.
    fn end(&self) -> Option<ExitStatus> {
        let mut ancestors = lineage(std::process::id() as i32);
        let limit = if ancestors.any(|pid| pid == self.pid) { ANCESTORS_TIME_TO_EXIT } else { TIME_TO_EXIT };
        await_readable(&self.descriptor, Some(&limit));
        let while_listed = field(self.pid, EXIT_STATUS);
        self.status_once_gone().or(while_listed).map(ExitStatus::from_raw)
    }

    fn status_once_gone(&self) -> Option<i32> {
        let wanted = u64::from(libc::PIDFD_INFO_EXIT);
        // SAFETY: the structure has only numbers, and the request makes the system write no more than that structure.
        let (result, info) = unsafe {
            let mut info = std::mem::zeroed::<libc::pidfd_info>();
            info.mask = wanted;
            (libc::ioctl(self.descriptor.as_raw_fd(), libc::PIDFD_GET_INFO, &raw mut info), info)
        };
        (result == 0 && info.mask & wanted != 0).then_some(info.exit_code)
    }
}

/// A process's descriptor becomes readable when it ends.
fn await_readable(descriptor: impl AsFd, limit: Option<&Timespec>) {
    let _ = rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], limit));
}

/// A process, its parent, and so on.
fn lineage(pid: i32) -> impl Iterator<Item = i32> {
    std::iter::successors(Some(pid), |&pid| field(pid, PARENT))
}

/// Fields are counted from 1. The second is the name, which may hold anything.
fn field(pid: i32, number: usize) -> Option<i32> {
    let stat = thresh_files::read_text(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit_once(')')?.1.split_whitespace().nth(number - 3)?.parse().ok()
}
