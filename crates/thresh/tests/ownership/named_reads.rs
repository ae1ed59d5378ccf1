//! Exactly the reads that a command names are counted, or the command is refused.

use std::fs::{self, File};
use std::io::{Seek, SeekFrom, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Output, Stdio};

use crate::common::{Sandbox, gzip, peer_addresses};

const COMMANDS: [&str; 2] = ["assemble --nodes 2 -t 2 --force -o out", "reference -t 1 --force -o out"];
const EXACT: &str = "--unitigs -k 21 --min-count 1";
const MATES: &str = "reads/L1_R1.fq reads/L1_R2.fq";

fn with_shares() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox
}

fn with_mates() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.simulate("--profile wheat --genome-size 60k");
    sandbox
}

/// Runs a command whose standard input is a pipe that brings these bytes.
fn run_piped(sandbox: &Sandbox, args: &str, bytes: &[u8]) -> Output {
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(bytes).unwrap();
    drop(writer);
    sandbox.command(args).stdin(reader).output().unwrap()
}

#[track_caller]
fn assert_refused(output: Output, saying: &str) {
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(
        matches!(output.status.code(), Some(1 | 2)) && complaint.contains(saying),
        "{}: {complaint}",
        output.status
    );
}

#[test]
fn a_list_may_come_from_a_pipe_unless_that_brings_nothing() {
    let sandbox = with_shares();
    sandbox.run(&format!("reference {EXACT} -o expected 0.fq 1.fq"));
    for command in COMMANDS {
        let args = format!("{command} {EXACT} 0.fq --list /dev/stdin");
        assert!(run_piped(&sandbox, &args, b"1.fq\n").status.success());
        sandbox.assert_same("out", "expected", command);
        assert_refused(run_piped(&sandbox, &args, b""), "names no files");
        assert_refused(run_piped(&sandbox, &args, b"\n"), "names no files");
    }
}

#[test]
fn a_pipe_that_brings_nothing_is_refused_beside_other_reads() {
    let sandbox = with_shares();
    sandbox.run(&format!("reference {EXACT} -o expected 0.fq"));
    for command in COMMANDS {
        let args = format!("{command} {EXACT} 0.fq -");
        assert_refused(run_piped(&sandbox, &args, b""), "/dev/stdin: holds no reads");
        sandbox.run(&format!("{command} {EXACT} 0.fq /dev/null"));
        // This is what `false | gzip` writes.
        assert_refused(run_piped(&sandbox, &args, &gzip(b"")), "/dev/stdin: holds no reads");
        sandbox.assert_same("out", "expected", command);
    }
}

#[test]
fn standard_input_is_read_from_where_it_stands_whatever_it_is() {
    let sandbox = with_shares();
    sandbox.run(&format!("reference {EXACT} -o expected 1.fq"));
    let [first, second] = ["0.fq", "1.fq"].map(|name| sandbox.read(name));
    sandbox.write("both.fq", [first.as_str(), &second].concat());
    for command in COMMANDS {
        let mut file = File::open(sandbox.path("both.fq")).unwrap();
        file.seek(SeekFrom::Start(first.len() as u64)).unwrap();
        let (mut ours, socket) = UnixStream::pair().unwrap();
        ours.write_all(second.as_bytes()).unwrap();
        drop(ours);
        for input in [Stdio::from(file), OwnedFd::from(socket).into()] {
            assert!(sandbox.command(&format!("{command} {EXACT} -")).stdin(input).status().unwrap().success());
            sandbox.assert_same("out", "expected", command);
        }
    }
}

#[test]
fn an_empty_file_is_refused_beside_its_mates_or_if_it_should_be_compressed() {
    let sandbox = with_mates();
    ["a_R1.fq", "b_R2.fq", "c_R1.fq.gz", "c_R2.fq.gz"].iter().for_each(|name| sandbox.write(name, ""));
    ["a_R2.fq", "b_R1.fq"].iter().for_each(|name| sandbox.write(name, sandbox.read("reads/L1_R2.fq")));
    for command in COMMANDS {
        for (lane, saying) in [
            ("a_R1.fq a_R2.fq", "first file ends after 0 records"),
            ("b_R1.fq b_R2.fq", "second file ends after 0 records"),
            ("c_R1.fq.gz c_R2.fq.gz reads/L1_R1.fq", "c_R1.fq.gz: the gzip stream is cut off"),
        ] {
            assert_refused(sandbox.command(&format!("{command} {lane}")).output().unwrap(), saying);
        }
    }
}

#[test]
fn submit_refuses_one_file_as_both_mates_and_an_empty_pipe_and_leaves_the_stream_open() {
    let sandbox = with_mates();
    fs::hard_link(sandbox.path("reads/L1_R1.fq"), sandbox.path("link.fq")).unwrap();
    let mut job = sandbox.start("assemble --nodes 2 -t 2 --stream s -o out");
    sandbox.wait_for("out/state/peers", &mut job);
    let submit = |reads: &str| run_piped(&sandbox, &format!("submit -o out --stream s {reads}"), b"");
    assert_refused(submit("-1 reads/L1_R1.fq -2 link.fq"), "is given twice");
    assert_refused(submit("-1 - -2 -"), "is given twice");
    assert_refused(submit("-"), "holds no reads");
    assert!(submit("-1 reads/L1_R1.fq -2 reads/L1_R2.fq").status.success() && job.0.wait().unwrap().success());
    sandbox.run(&format!("reference -t 2 -o expected {MATES}"));
    sandbox.assert_same("out", "expected", "after the refusals");
}

#[test]
fn single_takes_the_pairs_of_a_stream_as_single_reads() {
    let sandbox = with_mates();
    let command = "assemble --nodes 2 -t 2 --stream s --job-name sample --keep-state --force -o out";
    let mut job = sandbox.start(&format!("{command} --single"));
    sandbox.wait_for("out/state/peers", &mut job);
    sandbox.run("submit -o out --stream s -1 reads/L1_R1.fq -2 reads/L1_R2.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.run(&format!("reference -t 2 --single -o single {MATES}"));
    sandbox.assert_same("out", "single", "with --single");
    assert_eq!(sandbox.json("out/run.json")["pairs"], 0);

    // The saved reads are still pairs, and nothing that was made of them as single reads is taken for theirs.
    sandbox.run(&format!("{command} --use-saved-pipes"));
    sandbox.run(&format!("reference -t 2 -o paired {MATES}"));
    sandbox.assert_same("out", "paired", "without --single");
    assert_ne!(sandbox.read("single/contigs.fa"), sandbox.read("paired/contigs.fa"));
}

#[test]
fn hosts_may_not_differ_in_single() {
    let sandbox = with_shares();
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    let peers = peer_addresses(2).join(",");
    let common = format!("assemble --peers {peers} --secret-file secret --job-name sample -t 1 -k 21 --pause-limit 5");
    let mut nodes = [(0, ""), (1, "--single")].map(|(rank, single)| {
        sandbox.start_logged(&format!("{common} --rank {rank} {single} -o out{rank} {rank}.fq"), &format!("log{rank}"))
    });
    assert!(nodes.iter_mut().all(|node| !node.0.wait().unwrap().success()));
    let errors = [0, 1].map(|rank| sandbox.read(&format!("log{rank}")).lines().last().unwrap().to_owned());
    assert!(errors.iter().any(|error| error.contains("single")), "{errors:?}");
}

#[test]
fn single_reads_among_which_nobody_could_look_for_mates_draw_a_warning() {
    let sandbox = Sandbox::new();
    sandbox.simulate("--profile clean --genome-size 20k");
    let warns =
        |out: &str| sandbox.json(&format!("{out}/run.json"))["warnings"].to_string().contains("if they have mates");
    for (options, expected) in [("", true), ("--single", false)] {
        let args = format!("{} {options} reads/L1_R1.fq -", COMMANDS[0]);
        let mut job = sandbox.spawn(sandbox.command(&args).stdin(Stdio::piped()));
        job.0.stdin.take().unwrap().write_all(sandbox.read("reads/L1_R2.fq").as_bytes()).unwrap();
        assert!(job.0.wait().unwrap().success());
        assert_eq!(warns("out"), expected, "{options}");
    }

    let peers = peer_addresses(2).join(",");
    let nodes = [0, 1].map(|rank| {
        let args = format!(
            "assemble -t 1 --secret-file secret --job-name job --peers {peers} --rank {rank} -o apart reads/L1_R{}.fq",
            rank + 1
        );
        sandbox.spawn(&mut sandbox.command(&args))
    });
    nodes.into_iter().for_each(|mut node| assert!(node.0.wait().unwrap().success()));
    assert!(warns("apart"));
}

#[test]
fn a_pipe_that_brings_the_same_reads_on_every_host_is_refused() {
    let sandbox = with_shares();
    let codes = |name: &str, reads: [&str; 2], options: [&str; 2]| {
        let place = format!("--peers {} --job-name {name} -o {name}", peer_addresses(2).join(","));
        let nodes = [0, 1].map(|rank| {
            let options = options[rank];
            let mut node = sandbox
                .command(&format!("assemble -k 21 --min-count 1 -t 1 {place} --rank {rank} /dev/null {options} -"));
            node.stdin(File::open(sandbox.path(reads[rank])).unwrap()).stderr(Stdio::piped()).spawn().unwrap()
        });
        nodes.map(|node| node.wait_with_output().unwrap())
    };
    let usual = "--batch-size 8K";
    for (name, options) in [("same", usual), ("cut", "--batch-size 4K"), ("paired", "--batch-size 8K --interleaved")] {
        for Output { status, stderr, .. } in codes(name, ["0.fq", "0.fq"], [usual, options]) {
            let log = String::from_utf8(stderr).unwrap();
            assert!(status.code() == Some(1) && log.contains("would count twice"), "{name}: {log}");
        }
    }
    // The two shares have equally many bases.
    assert!(codes("shares", ["0.fq", "1.fq"], [usual, "--batch-size 4K"]).iter().all(|it| it.status.success()));
    sandbox.run("reference -k 21 --min-count 1 -t 1 -o expected 0.fq 1.fq");
    sandbox.assert_same("shares", "expected", "with a pipe on each host");
}

#[test]
fn a_pipe_is_refused_if_one_of_the_two_has_the_mates_of_one_side_of_the_other() {
    let sandbox = with_shares();
    for (name, piping, other) in [("pairs", "-1 0.fq -2 -", "1.fq"), ("singles", "-", "-1 0.fq -2 1.fq")] {
        let place = format!("--peers {} --job-name {name} -o {name}", peer_addresses(2).join(","));
        let nodes = [(0, piping), (1, other)].map(|(rank, reads)| {
            let mut node = sandbox.command(&format!("assemble -k 21 --min-count 1 -t 1 {place} --rank {rank} {reads}"));
            node.stdin(File::open(sandbox.path("1.fq")).unwrap()).stderr(Stdio::piped()).spawn().unwrap()
        });
        for Output { status, stderr, .. } in nodes.map(|node| node.wait_with_output().unwrap()) {
            let log = String::from_utf8(stderr).unwrap();
            assert!(status.code() == Some(1) && log.contains("have brought the same reads"), "{name}: {log}");
        }
    }
}

#[test]
fn standard_input_that_does_not_block_is_waited_for() {
    let (sandbox, (mut writer, reader)) = (with_shares(), UnixStream::pair().unwrap());
    reader.set_nonblocking(true).unwrap();
    let mut command = sandbox.command(&format!("assemble {EXACT} --nodes 2 -t 2 -o out -"));
    let mut job = sandbox.spawn(command.stdin(OwnedFd::from(reader)));
    sandbox.wait_for_members("-o out", 2);
    writer.write_all(sandbox.read("0.fq").as_bytes()).unwrap();
    drop(writer);
    assert!(job.0.wait().unwrap().success());
    sandbox.run(&format!("reference {EXACT} -t 1 -o expected 0.fq"));
    sandbox.assert_same("out", "expected", "from a socket that does not block");
}

#[test]
fn standard_input_is_not_read_before_its_turn_nor_taken_for_another_descriptor() {
    let sandbox = with_mates();
    sandbox.run(&format!("reference {EXACT} -t 1 -o expected {MATES}"));
    let first = || File::open(sandbox.path("reads/L1_R1.fq")).unwrap();
    std::os::unix::fs::symlink("/dev/fd/0", sandbox.path("linked_R1.fq")).unwrap();
    fs::copy(sandbox.path("reads/L1_R2.fq"), sandbox.path("linked_R2.fq")).unwrap();
    let mut command = sandbox.command(&format!("reference {EXACT} -t 1 -o linked linked_R1.fq linked_R2.fq"));
    assert!(command.stdin(first()).status().unwrap().success());
    sandbox.assert_same("linked", "expected", "with a link that is named like a mate");

    // Standard output stands for the other descriptor.
    let mut begun = first();
    begun.seek(SeekFrom::End(0)).unwrap();
    let mut command = sandbox.command(&format!("reference {EXACT} -t 1 -o other /dev/fd/1 reads/L1_R2.fq"));
    assert!(command.stdin(begun).stdout(first()).status().unwrap().success());
    sandbox.assert_same("other", "expected", "with another descriptor");
}

#[test]
fn a_link_to_standard_input_is_a_pipe_even_if_that_is_a_file() {
    let sandbox = with_shares();
    std::os::unix::fs::symlink("/dev/fd/0", sandbox.path("link")).unwrap();
    let mut command = sandbox.command(&format!("assemble {EXACT} --nodes 2 -t 2 --pause-limit 5 -o out link"));
    sandbox.write("both.fq", sandbox.read("1.fq") + &sandbox.read("0.fq"));
    let mut file = File::open(sandbox.path("both.fq")).unwrap();
    file.seek(SeekFrom::Start(sandbox.read("1.fq").len() as u64)).unwrap();
    assert!(command.stdin(file).status().unwrap().success());
    sandbox.run(&format!("reference {EXACT} -t 1 -o expected 0.fq"));
    sandbox.assert_same("out", "expected", "through a link");
}
