//! A job that was reading pipes is resumed by the same commands, however slowly and in whatever order those are written.

use std::fs::{self, File};
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::fs::{CWD, Mode, mkfifoat};

use super::{OPTIONS, USUAL, sandbox};
use crate::common::{Running, Sandbox, peer_addresses, until};

fn start_peer(sandbox: &Sandbox, peers: &[String], rank: usize, args: &str) -> Running {
    sandbox.spawn(&mut peer(sandbox, peers, rank, args))
}

fn peer(sandbox: &Sandbox, peers: &[String], rank: usize, args: &str) -> Command {
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    let contact = format!("--peers {} --job-name a --secret-file secret", peers.join(","));
    let place = format!("--rank {rank} --host n{rank} --state-dir n{rank} -o out");
    let words = format!("assemble {OPTIONS} --min-count 2 -t 1 --batch-size 1K {contact} {place} {args}");
    let mut command = sandbox.command(&words);
    command.stdin(Stdio::piped());
    command
}

/// Writes `0.fq` to a node in 100 pieces, unless it ends first.
fn feed(sandbox: &Sandbox, node: &mut Running, time: Duration) {
    let (mut pipe, reads) = (node.0.stdin.take().unwrap(), sandbox.read("0.fq"));
    std::thread::spawn(move || {
        let mut pieces = reads.as_bytes().chunks(reads.len() / 100);
        pieces.try_for_each(|piece| pipe.write_all(piece).map(|()| std::thread::sleep(time / 100)))
    });
}

#[test]
fn peers_wait_for_a_node_that_compares_a_slow_pipe() {
    let (sandbox, peers) = (sandbox(), peer_addresses(2));
    for seconds in [0, 14] {
        drop(fs::remove_dir_all(sandbox.path("out")));
        let mut nodes = [(0, "-"), (1, "1.fq")]
            .map(|(rank, reads)| start_peer(&sandbox, &peers, rank, &format!("--pause-limit 5 --keep-state {reads}")));
        feed(&sandbox, &mut nodes[0], Duration::from_secs(seconds));
        nodes.iter_mut().rev().for_each(|node| assert!(node.0.wait().unwrap().success()));
        sandbox.assert_same("out", "expected", "the pipe");
    }
}

/// The feeder of the pipe hears of the failure while its node stays to tell others.
#[test]
fn a_node_with_a_pipe_asks_for_a_retry_if_its_job_fails_for_want_of_a_host() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3));
    let mut nodes = [(0, "--pause-limit 4 1.fq"), (1, "--pause-limit 20 -")]
        .map(|(rank, args)| start_peer(&sandbox, &peers, rank, args));
    assert_eq!(nodes.each_mut().map(|node| node.0.wait().unwrap().code()), [Some(75); 2]);
}

/// The program opens both pipes, and then writes one after the other. The job is killed between the two.
#[test]
fn a_job_is_resumed_with_two_pipes_of_one_program_of_which_it_has_saved_one() {
    for vouching in ["", "--use-saved-pipes"] {
        let sandbox = sandbox();
        ["x", "y"].iter().for_each(|name| mkfifoat(CWD, sandbox.path(name), Mode::RWXU).unwrap());
        let start = |option: &str| {
            let (paths, first) = (["x", "y"].map(|name| sandbox.path(name)), sandbox.read("0.fq"));
            let writer = std::thread::spawn(move || {
                let [mut x, y] = paths.map(|path| File::options().write(true).open(path).unwrap());
                x.write_all(first.as_bytes()).unwrap();
                y
            });
            let job = sandbox.start(format!("assemble {OPTIONS} {USUAL} --state-dir kept -o out x y {option}").trim());
            until("both pipes to be opened", || writer.is_finished());
            (job, writer.join().unwrap())
        };
        let (job, second) = start("");
        until("the first to be saved", || {
            sandbox.status("--state-dir kept").is_some_and(|it| it["open_streams"].as_array().unwrap().len() == 1)
        });
        drop(job);
        until("the nodes to die", || sandbox.processes().is_empty());
        drop(second);

        let (mut job, mut second) = start(vouching);
        second.write_all(sandbox.read("1.fq").as_bytes()).unwrap();
        drop(second);
        assert!(job.0.wait().unwrap().success());
        sandbox.assert_same("out", "expected", vouching);
    }
}

#[test]
fn peers_resume_with_the_same_pipe_and_no_other_when_its_node_has_lost_its_disk() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3));
    let run = |piped: &str| {
        ["out", "n0"].iter().for_each(|folder| drop(fs::remove_dir_all(sandbox.path(folder))));
        let mut nodes = [(0, "-"), (1, "1.fq"), (2, "")]
            .map(|(rank, reads)| start_peer(&sandbox, &peers, rank, &format!("--keep-state {reads}")));
        drop(nodes[0].0.stdin.take().unwrap().write_all(piped.as_bytes()));
        nodes.map(|mut node| node.0.wait().unwrap().code())
    };
    assert_eq!(run(&sandbox.read("0.fq")), [Some(0); 3]);
    assert_eq!(run(&sandbox.read("2.fq")), [Some(1); 3]);
    assert!(!sandbox.path("out/contigs.fa").exists());
    assert_eq!(run(&sandbox.read("0.fq")), [Some(0); 3]);
    sandbox.assert_same("out", "expected", "the same pipe");
}

#[test]
fn peers_say_how_to_go_on_if_the_node_of_a_pipe_that_is_being_compared_stays_away() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3));
    let start = |options: &str| {
        ["out", "n0"].iter().for_each(|folder| drop(fs::remove_dir_all(sandbox.path(folder))));
        [(0, "-"), (1, "1.fq"), (2, "")].map(|(rank, reads)| {
            let log = File::create(sandbox.path(&format!("{rank}.log"))).unwrap();
            let mut command = peer(&sandbox, &peers, rank, &format!("--keep-state {options} {reads}"));
            Running(command.stderr(log).spawn().unwrap())
        })
    };
    let mut nodes = start("");
    feed(&sandbox, &mut nodes[0], Duration::ZERO);
    nodes.iter_mut().for_each(|node| assert!(node.0.wait().unwrap().success()));

    let [reader, others @ ..] = start("--pause-limit 6");
    let contact = format!("--peers {} --job-name a --secret-file secret", peers.join(","));
    until("the team to await the pipe", || sandbox.status(&contact).is_some_and(|it| it["phase"] == "ingest"));
    drop(reader);
    others.into_iter().for_each(|mut node| assert!(!node.0.wait().unwrap().success()));
    let log = sandbox.read("1.log");
    assert!(log.contains("bring back node 0") && log.contains("--gone 0"), "{log}");
}

#[test]
fn a_serving_job_can_be_stopped_while_it_waits_for_a_pipe_that_is_being_compared() {
    let (sandbox, peers) = (sandbox(), peer_addresses(3));
    let start = |options: &str| {
        ["out", "n0"].iter().for_each(|folder| drop(fs::remove_dir_all(sandbox.path(folder))));
        let node = |(rank, reads)| peer(&sandbox, &peers, rank, &format!("--keep-state {options} {reads}"));
        [(0, "-"), (1, "1.fq"), (2, "")].map(|it| Running(node(it).spawn().unwrap()))
    };
    let mut nodes = start("");
    feed(&sandbox, &mut nodes[0], Duration::ZERO);
    nodes.iter_mut().for_each(|node| assert!(node.0.wait().unwrap().success()));

    let nodes = start("--serve");
    let contact = format!("--peers {} --job-name a --secret-file secret", peers.join(","));
    until("the team to await the pipe", || sandbox.status(&contact).is_some_and(|it| it["phase"] == "ingest"));
    sandbox.run(&format!("stop {contact} --timeout 30"));
    // Waiting for a process would close its pipe.
    nodes.into_iter().for_each(|mut node| until("the node to end", || node.0.try_wait().unwrap().is_some()));
}

#[test]
fn kept_pairs_of_a_pipe_serve_commands_that_pair_nothing() {
    let sandbox = sandbox();
    let run = |args: &str, piped: &str| {
        let mut command =
            sandbox.command(&format!("{args} -k 21 --nodes 3 --state-dir kept --keep-state --interleaved -"));
        assert!(sandbox.spawn(command.stdin(File::open(sandbox.path(piped)).unwrap())).0.wait().unwrap().success());
    };
    sandbox.write("nothing", "");
    run("assemble --min-count 1 -o paired", "0.fq");
    run("evaluate --assembly paired/contigs.fa -o again", "0.fq");
    run("evaluate --assembly paired/contigs.fa -o saved --use-saved-pipes", "nothing");
    assert_eq!(sandbox.read("saved/copies.tsv"), sandbox.read("again/copies.tsv"));
    for option in ["--unitigs", "--single"] {
        run(&format!("assemble {option} --min-count 1 --force -o out --use-saved-pipes"), "nothing");
        sandbox.run(&format!("reference {option} -k 21 --min-count 1 --force -o expected 0.fq"));
        sandbox.assert_same("out", "expected", option);
        run(&format!("assemble {option} --min-count 1 -o piped{option}"), "0.fq");
        sandbox.assert_same(&format!("piped{option}"), "expected", "the same pipe");
    }
}
