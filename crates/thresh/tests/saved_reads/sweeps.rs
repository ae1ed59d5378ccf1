//! Under `--peers` and `srun`, each node clears its own folder. No fault in that costs a stream its acknowledged reads.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};
use std::time::Duration;

use crate::common::{Running, Sandbox, peer_addresses};
use crate::{OPTIONS, sandbox};

const THREADS: usize = 3;
const KEPT: &str = "--job-name kept --pause-limit 20 --keep-state --use-saved-pipes --stream s 1.fq";
const OTHER: &str = "--job-name other 2.fq";

/// Two hosts, on which jobs are run one after another with the same OUT.
struct Hosts {
    sandbox: Sandbox,
    /// It is `None` under `srun`.
    peers: Option<String>,
    steps: usize,
}

impl Hosts {
    /// Starts both nodes, after `prepare` has seen their commands.
    fn start(&mut self, args: &str, prepare: impl Fn(&Sandbox, &mut Command)) -> Vec<Running> {
        let (sandbox, args) = (&self.sandbox, format!("assemble {OPTIONS} --min-count 2 -t 1 --force -o out {args}"));
        self.steps += 1;
        let peer = |peers, rank| {
            let place = format!("--rank {rank} --host n{rank} --state-dir host-{rank}");
            sandbox.command(&format!("{args} --peers {peers} --secret-file secret {place}"))
        };
        let commands = match &self.peers {
            Some(peers) => vec![peer(peers, 0), peer(peers, 1)],
            None => sandbox.tasks(self.steps, &[0, 1], &format!("{args} --secret-file secret")),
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
        self.remove_results();
        let folders = ["host-0", "host-1", "out"].into_iter().filter(|it| cuts_power && self.sandbox.path(it).exists());
        folders.for_each(|folder| self.sandbox.empty_unsynced_files(folder));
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
        let (mut found, mut left) = (BTreeSet::new(), vec!["host-0".to_owned(), "host-1".to_owned()]);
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
fn sweep(has_peers: bool, first_call: usize, cuts_power: bool) {
    let mut hosts = Hosts { sandbox: sandbox(), peers: has_peers.then(|| peer_addresses(2).join(",")), steps: 0 };
    thresh_transport::Secret::load_or_create(&hosts.sandbox.path("secret")).unwrap();
    let mut nodes = hosts.start(KEPT, |_, _| ());
    let contact = if has_peers { "--state-dir host-0" } else { "-o out" };
    hosts.sandbox.wait_for(if has_peers { "host-0/peers" } else { "out/state/peers" }, &mut nodes[0]);
    hosts.sandbox.run(&format!("submit {contact} --secret-file secret --stream s 0.fq"));
    hosts.assert_finishes(nodes, "before any fault");
    let (segments, mut reaches_kept) = (hosts.segments(), true);
    for call in (first_call..).step_by(THREADS) {
        if !hosts.run_with_fault(OTHER, call, cuts_power) {
            return assert!(call > 20);
        }
        // That command is killed once it has published, so it makes fewer calls.
        reaches_kept = reaches_kept && hosts.run_with_fault(KEPT, call, cuts_power);
        // The job would make good the loss of one copy.
        assert!(hosts.segments().is_superset(&segments), "call {call}");
        let nodes = hosts.start(KEPT, |_, _| ());
        hosts.assert_finishes(nodes, &format!("call {call}, with a power cut: {cuts_power}"));
    }
}

fn sweep_all(has_peers: bool) {
    std::thread::scope(|scope| {
        for (first_call, cuts_power) in (1..=THREADS).flat_map(|call| [(call, false), (call, true)]) {
            scope.spawn(move || sweep(has_peers, first_call, cuts_power));
        }
    });
}

#[test]
fn an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_of_peers_usable() {
    sweep_all(true);
}

#[test]
fn an_error_or_a_power_cut_at_any_call_of_clearing_leaves_the_saved_reads_of_srun_usable() {
    sweep_all(false);
}
