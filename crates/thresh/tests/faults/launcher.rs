//! `thresh assemble` and its children, with no rig: the executable that users run.
//!
//! Half of the reads come down a pipe, so the job stays in ingest for as long as the test keeps that open.

use std::fs;
use std::io::Write;
use std::process::{ChildStdin, Command};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use thresh_cluster::{Phase, Status};

use crate::harness::{Assembly, FILE, Process, SAMPLE, STREAM, eventually, thresh};

const NODES: usize = 4;

struct Workplace(TempDir);

impl Workplace {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        SAMPLE.write_into(folder.path(), Assembly::default());
        Self(folder)
    }

    fn assemble(&self, args: &[&str]) -> (Process, ChildStdin) {
        self.assemble_with(thresh("assemble"), args)
    }

    fn assemble_with(&self, mut command: Command, args: &[&str]) -> (Process, ChildStdin) {
        command.args(["--nodes", &NODES.to_string(), "--batch-size", "16K", "-o", "out", FILE, "-"]);
        command.args(Assembly::Contigs.args()).args(args).current_dir(&self.0);
        let mut launcher = Process::start(&mut command, &self.0.path().join("log"));
        let pipe = launcher.input();
        (launcher, pipe)
    }

    fn pid(&self, node: usize) -> Pid {
        let file = self.0.path().join(format!("out/state/job-*/node-{node}/pid"));
        eventually("the node has started", || {
            Pid::from_raw(fs::read_to_string(crate::layout::in_job(&file)).ok()?.parse().ok()?)
        })
    }

    fn kill(&self, nodes: impl IntoIterator<Item = usize>) {
        let pids: Vec<_> = nodes.into_iter().map(|node| self.pid(node)).collect();
        pids.into_iter().for_each(|pid| kill_process(pid, Signal::KILL).unwrap());
    }

    #[track_caller]
    fn await_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        eventually(what, || {
            let output = thresh("status").args(["--json", "--state-dir", "out/state"]).current_dir(&self.0).output();
            serde_json::from_slice(&output.unwrap().stdout).ok().filter(&holds)
        })
    }

    /// Kills the launcher, and sees that its children go with it.
    fn kill_all(&self, mut launcher: Process) {
        let stats: Vec<_> = (0..NODES).map(|node| format!("/proc/{}/stat", self.pid(node).as_raw_pid())).collect();
        launcher.kill();
        let is_dead = |stat| fs::read_to_string(stat).map_or(true, |stat| stat.contains(") Z "));
        eventually("its children are dead", || stats.iter().all(is_dead).then_some(()));
    }

    #[track_caller]
    fn check(&self, mut launcher: Process) {
        launcher.succeeds();
        SAMPLE.check(Assembly::Contigs, |name| fs::read(self.0.path().join("out").join(name)).unwrap());
    }
}

/// Half of the pipe is read, `strike` kills children, and then the rest comes.
fn strike_in_ingest(strike: impl FnOnce(&Workplace, Status)) {
    let (place, text) = (Workplace::new(), SAMPLE.text(STREAM));
    let (launcher, mut pipe) = place.assemble(&["-t", "1"]);
    pipe.write_all(&text[..text.len() / 2]).unwrap();
    strike(&place, place.await_status("all are at work", |it| it.nodes.iter().all(|node| node.phase.is_some())));
    pipe.write_all(&text[text.len() / 2..]).unwrap();
    drop(pipe);
    place.check(launcher);
}

#[test]
fn the_leading_child_is_killed() {
    strike_in_ingest(|place, status| place.kill([status.leader]));
}

#[test]
fn every_child_is_killed_at_once() {
    strike_in_ingest(|place, _| place.kill(0..NODES));
}

#[test]
fn children_are_restarted_after_thresh_has_been_installed_anew() {
    let (place, folder) = (Workplace::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    let installed = folder.path().join("thresh");
    fs::hard_link(env!("CARGO_BIN_EXE_thresh"), &installed).unwrap();
    let mut command = Command::new(&installed);
    command.arg("assemble");
    let (launcher, mut pipe) = place.assemble_with(command, &["-t", "1"]);
    place.await_status("all are at work", |it| it.nodes.iter().all(|node| node.phase.is_some()));
    fs::remove_file(&installed).and_then(|()| fs::write(&installed, "another build")).unwrap();
    place.kill(0..NODES);
    pipe.write_all(SAMPLE.text(STREAM)).unwrap();
    drop(pipe);
    place.check(launcher);
}

#[test]
fn all_children_but_the_leader_are_killed() {
    strike_in_ingest(|place, status| place.kill((0..NODES).filter(|&node| node != status.leader)));
}

/// The three are most of the nodes, and have empty folders just as they had at the start.
#[test]
fn a_node_that_the_launcher_has_restarted_does_not_speak_for_a_paused_one() {
    let place = Workplace::new();
    let (launcher, mut pipe) = place.assemble(&["-t", "1"]);
    place.await_status("all are at work", |it| it.nodes.iter().all(|node| node.phase == Some(Phase::INGEST)));
    let paused = place.pid(3);
    kill_process(paused, Signal::STOP).unwrap();
    place.kill(0..3);
    for folder in (0..3).map(|node| place.0.path().join(format!("out/state/job-*/node-{node}"))) {
        eventually("the folder is gone", || fs::remove_dir_all(crate::layout::in_job(&folder)).ok());
    }
    let status = place.await_status("they wait or begin", |it| it.pause.is_some() || it.epoch > 0);
    assert!(status.pause.is_some_and(|pause| pause.reason.contains("nodes 3 have not")), "they have drawn a job");

    kill_process(paused, Signal::CONT).unwrap();
    pipe.write_all(SAMPLE.text(STREAM)).unwrap();
    drop(pipe);
    place.check(launcher);
}

/// The children are killed as soon as each is there.
fn strike_at_start_up(nodes: &[usize]) {
    let place = Workplace::new();
    let (launcher, mut pipe) = place.assemble(&["-t", "1"]);
    nodes.iter().for_each(|&node| place.kill([node]));
    pipe.write_all(SAMPLE.text(STREAM)).unwrap();
    drop(pipe);
    place.check(launcher);
}

#[test]
fn the_first_child_is_killed_at_start_up() {
    strike_at_start_up(&[0]);
}

#[test]
fn most_founders_are_killed_at_start_up() {
    strike_at_start_up(&[0, 2]);
}

#[test]
fn the_same_command_resumes_with_the_pipe_and_the_file_gone() {
    let place = Workplace::new();
    let (mut launcher, mut pipe) = place.assemble(&["-t", "1"]);
    place.await_status("it is at work", |status| status.epoch > 0);
    // Publishing fails for as long as this is in its way.
    let obstacle = place.0.path().join("out/graph.gfa/obstacle");
    fs::create_dir_all(&obstacle).unwrap();
    pipe.write_all(SAMPLE.text(STREAM)).unwrap();
    drop(pipe);
    launcher.gives_up_saying(&["cannot write", "run the same command again"]);
    assert!(!place.0.path().join("out/contigs.fa").exists());

    fs::remove_dir_all(obstacle.parent().unwrap()).unwrap();
    fs::remove_file(place.0.path().join(FILE)).unwrap();
    let (launcher, _) = place.assemble(&["-t", "2", "--use-saved-pipes"]);
    place.check(launcher);
}

#[test]
fn a_pipe_that_was_cut_short_must_be_supplied_again() {
    let (place, text) = (Workplace::new(), SAMPLE.text(STREAM));
    let (launcher, mut pipe) = place.assemble(&["-t", "1"]);
    pipe.write_all(&text[..text.len() / 2]).unwrap();
    place.await_status("it is at work", |status| status.epoch > 0);
    place.kill_all(launcher);

    let (mut launcher, _) = place.assemble(&["-t", "1"]);
    launcher.fails_saying(&["supply those reads again"]);
    assert!(!place.0.path().join("out/contigs.fa").exists());

    let (launcher, mut pipe) = place.assemble(&["-t", "2"]);
    pipe.write_all(text).unwrap();
    drop(pipe);
    place.check(launcher);
}
