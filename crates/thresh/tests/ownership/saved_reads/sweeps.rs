//! Under `--peers` and `srun`, each node clears its own folder. No fault in that costs a stream its acknowledged reads.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use super::{OPTIONS, sandbox};
use crate::common::{Running, Sandbox, peer_addresses, until};

const THREADS: usize = 3;
const KEPT: &str =
    "--min-count 2 --force --job-name kept --pause-limit 20 --keep-state --use-saved-pipes --stream s 1.fq";
const OTHER: &str = "--min-count 2 --force --job-name other 2.fq";
const OWN: &str = "--job-name own --pause-limit 20 --use-saved-pipes --stream s 1.fq";

#[derive(Clone, Copy, PartialEq)]
enum Start {
    Peers,
    Srun,
    /// The first host runs both nodes.
    Local,
}

/// Two hosts, on which jobs are run one after another with the same OUT.
struct Hosts {
    sandbox: Sandbox,
    start: Start,
    peers: String,
    steps: usize,
}

impl Hosts {
    fn new(start: Start) -> Self {
        let sandbox = sandbox();
        thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
        Self { sandbox, start, peers: peer_addresses(2).join(","), steps: 0 }
    }

    /// Starts a job, and a client that closes its stream with `0.fq`.
    fn start_and_submit(&mut self, args: &str) -> (Vec<Running>, Running) {
        let (mut nodes, is_srun) = (self.start(args, |_, _| ()), self.start == Start::Srun);
        let contact = if is_srun { "-o out" } else { "--state-dir host-0" };
        self.sandbox.wait_for(if is_srun { "out/state/peers" } else { "host-0/peers" }, &mut nodes[0]);
        let mut client = self.sandbox.command(&format!("submit {contact} --secret-file secret --stream s 0.fq"));
        (nodes, self.sandbox.spawn(client.stdout(Stdio::null()).stderr(Stdio::null())))
    }

    /// The folders that a job may write to, as far as they exist.
    fn folders(&self) -> Vec<&'static str> {
        ["host-0", "host-1", "out"].into_iter().filter(|it| self.sandbox.path(it).exists()).collect()
    }

    /// Starts both nodes, after `prepare` has seen their commands.
    fn start(&mut self, args: &str, prepare: impl Fn(&Sandbox, &mut Command)) -> Vec<Running> {
        let (sandbox, args) = (&self.sandbox, format!("assemble {OPTIONS} -t 1 -o out {args}"));
        self.steps += 1;
        let peer = |peers, rank| {
            let place = format!("--rank {rank} --host n{rank} --state-dir host-{rank}");
            sandbox.command(&format!("{args} --peers {peers} --secret-file secret {place}"))
        };
        let commands = match self.start {
            Start::Peers => vec![peer(&self.peers, 0), peer(&self.peers, 1)],
            Start::Srun => sandbox.tasks(self.steps, &[0, 1], &format!("{args} --secret-file secret")),
            Start::Local => vec![sandbox.command(&format!("{args} --secret-file secret --nodes 2 --state-dir host-0"))],
        };
        let start = |(node, mut command): (usize, Command)| {
            prepare(sandbox, sandbox.watch_syncs(&mut command).env("RAYON_NUM_THREADS", "1"));
            let log = fs::File::create(sandbox.path(&format!("{node}.log"))).unwrap();
            Running(command.stdin(Stdio::null()).stderr(log).spawn().unwrap())
        };
        commands.into_iter().enumerate().map(start).collect()
    }

    /// Waits until one node has failed or all have ended, or until the job that is kept has published. Then it kills them.
    fn end(&self, mut nodes: Vec<Running>, args: &str) {
        let has_published = || args == KEPT && thresh_files::out::verify(&self.sandbox.path("out")).is_ok();
        loop {
            let exits = Vec::from_iter(nodes.iter_mut().filter_map(|node| node.0.try_wait().unwrap()));
            if exits.len() == nodes.len() || exits.iter().any(|exit| !exit.success()) || has_published() {
                return;
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    /// Both nodes meet the fault, so both copies are at stake. Their work between the clearings is spared.
    fn run_with_fault(&mut self, args: &str, call: usize, cuts_power: bool) -> bool {
        let nodes = self.start(args, |sandbox, command| {
            sandbox.add_fault(command, call, cuts_power).env("FAULT_SPARES", "tokio");
        });
        self.end(nodes, args);
        until("the nodes to die", || self.start != Start::Local || self.sandbox.processes().is_empty());
        self.folders().iter().filter(|_| cuts_power).for_each(|folder| self.sandbox.empty_unsynced_files(folder));
        self.sandbox.has_met_fault()
    }

    #[track_caller]
    fn assert_finishes(&self, nodes: Vec<Running>, context: &str) {
        self.end(nodes, KEPT);
        self.sandbox.assert_same("out", "expected", context);
        self.remove_results();
    }

    /// The names of the files of batches on both hosts, whichever folders they are in.
    fn segments(&self) -> BTreeSet<String> {
        let (mut found, mut left) = (BTreeSet::new(), Vec::from_iter(self.folders().into_iter().map(String::from)));
        while let Some(folder) = left.pop() {
            let (names, path) = (self.sandbox.list(&folder), |name: &String| format!("{folder}/{name}"));
            left.extend(names.iter().map(path).filter(|it| self.sandbox.path(it).is_dir()));
            found.extend(names.into_iter().filter(|name| name.starts_with("batches-")));
        }
        found
    }

    fn remove_results(&self) {
        for entry in fs::read_dir(self.sandbox.path("out")).into_iter().flatten().map(Result::unwrap) {
            if entry.file_name() != "state" {
                fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path())).unwrap();
            }
        }
    }
}

/// One command with the fault sets the kept job aside, succeeds, and clears its own state away. The next brings it back.
fn sweep(start: Start, first_call: usize, cuts_power: bool) {
    let mut hosts = Hosts::new(start);
    let (nodes, mut client) = hosts.start_and_submit(KEPT);
    assert!(client.0.wait().unwrap().success());
    hosts.assert_finishes(nodes, "before any fault");
    let (segments, mut reaches_kept) = (hosts.segments(), true);
    for call in (first_call..).step_by(THREADS) {
        if !hosts.run_with_fault(OTHER, call, cuts_power) {
            return assert!(call > 20);
        }
        hosts.remove_results();
        // That command is killed once it has published, so it makes fewer calls.
        reaches_kept = reaches_kept && hosts.run_with_fault(KEPT, call, cuts_power);
        hosts.remove_results();
        // The job would make good the loss of one copy.
        assert!(hosts.segments().is_superset(&segments), "call {call}");
        let nodes = hosts.start(KEPT, |_, _| ());
        hosts.assert_finishes(nodes, &format!("call {call}, with a power cut: {cuts_power}"));
    }
}

/// The command with the fault publishes, and deletes the only copies of its stream. The result or the reads must be left.
fn sweep_own(start: Start, first_call: usize, cuts_power: bool) {
    let (mut hosts, args) = (Hosts::new(start), format!("--min-count 2 {OWN}"));
    // This finds no contigs, and so leaves the stream closed.
    let (nodes, client) = hosts.start_and_submit(&format!("--min-count 99 {OWN}"));
    nodes.into_iter().for_each(|mut node| assert_eq!(node.0.wait().unwrap().code(), Some(1)));
    drop(client);
    let (folders, segments) = (hosts.folders(), hosts.segments());
    folders.iter().for_each(|folder| hosts.sandbox.copy_synced(folder, &format!("{folder}-before")));
    let mut has_cut_clearing_short = false;
    for call in (first_call..).step_by(THREADS) {
        folders.iter().for_each(|folder| hosts.sandbox.copy_synced(&format!("{folder}-before"), folder));
        if !hosts.run_with_fault(&args, call, cuts_power) {
            return assert!(has_cut_clearing_short);
        }
        let (context, out) = (format!("call {call}, with a power cut: {cuts_power}"), hosts.sandbox.path("out"));
        let has_published = thresh_files::out::verify(&out).is_ok();
        if !has_published {
            // The other sweep shows that a job resumes after a fault at its start.
            assert!(hosts.segments().is_superset(&segments), "{context}");
            continue;
        }
        has_cut_clearing_short |= !hosts.segments().is_empty();
        // The same command may be refused once there is a result, and must not harm that.
        let nodes = hosts.start(&args, |_, _| ());
        hosts.end(nodes, &args);
        assert!(thresh_files::out::verify(&out).is_ok(), "{context}: {}", hosts.sandbox.read("0.log"));
        hosts.sandbox.assert_same("out", "expected", &context);
        assert!(start != Start::Local || hosts.segments().is_empty(), "{context}: {}", hosts.sandbox.read("0.log"));
    }
}

fn sweep_all(start: Start, sweep: fn(Start, usize, bool)) {
    std::thread::scope(|scope| {
        for (first_call, cuts_power) in (1..=THREADS).flat_map(|call| [(call, false), (call, true)]) {
            scope.spawn(move || sweep(start, first_call, cuts_power));
        }
    });
}

#[test]
fn an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_of_peers_usable() {
    sweep_all(Start::Peers, sweep);
}

#[test]
fn an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_of_srun_usable() {
    sweep_all(Start::Srun, sweep);
}

#[test]
fn an_error_or_a_power_cut_as_a_local_job_clears_a_stream_away_leaves_the_result_or_the_reads() {
    sweep_all(Start::Local, sweep_own);
}

#[test]
fn an_error_or_a_power_cut_as_peers_clear_a_stream_away_leaves_the_result_or_the_reads() {
    sweep_all(Start::Peers, sweep_own);
}

#[test]
fn an_error_or_a_power_cut_as_srun_clears_a_stream_away_leaves_the_result_or_the_reads() {
    sweep_all(Start::Srun, sweep_own);
}
