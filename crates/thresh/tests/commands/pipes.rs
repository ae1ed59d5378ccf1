//! What a pipe has brought counts only if it has passed its checksums, and its writer has not failed.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Output, Stdio};

use crate::common::{Running, Sandbox, gzip, random_letters, until};

const COUNT: &str = "count -k 21 --nodes 2 -t 2";
const SUBMIT: &str = "submit -o streamed --stream s";

fn reads(count: usize) -> Vec<u8> {
    let mut rng = fastrand::Rng::with_seed(1);
    let genome = random_letters(&mut rng, 2000);
    let read = |_| format!("@r\n{}\n+\n{}\n", &genome[rng.usize(..1900)..][..100], "I".repeat(100));
    String::from_iter((0..count).map(read)).into()
}

fn start_job(sandbox: &Sandbox, batch_size: &str) -> Running {
    let job = sandbox.start(&format!("{COUNT} --batch-size {batch_size} --stream s -o streamed"));
    sandbox.wait_for_members("-o streamed", 2);
    job
}

/// Runs a command on the output of a script.
fn run_after(sandbox: &Sandbox, script: &str, args: &str) -> Output {
    let mut shell = Command::new("sh");
    let shell = shell.args(["-c", script]).current_dir(sandbox.path("")).stdout(Stdio::piped());
    let mut writer = Running(shell.spawn().unwrap());
    sandbox.command(args).stdin(writer.0.stdout.take().unwrap()).output().unwrap()
}

#[track_caller]
fn assert_refused(output: &Output, words: &str) {
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && complaint.contains(words), "{}: {complaint}", output.status);
}

#[test]
fn no_command_takes_a_pipe_whose_writer_has_failed_between_two_records() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(8000));
    let mut job = start_job(&sandbox, "1M");
    for command in [&format!("{COUNT} -o counted -"), "reference -k 21 -t 1 -o assembled -", &format!("{SUBMIT} -")] {
        for end in ["exit 3", "kill -TERM $$", "kill -KILL $$", "exec >&-; sleep 1; exit 3"] {
            assert_refused(&run_after(&sandbox, &format!("cat reads.fq; {end}"), command), "`sh`, has failed");
        }
        assert!(run_after(&sandbox, "cat reads.fq missing.fq || true", command).status.success(), "{command}");
    }
    assert!(job.0.wait().unwrap().success());
}

/// Runs a script of bash in which `$0` is thresh, and gives what all of its processes have said.
fn run_in_bash(sandbox: &Sandbox, script: &str) -> String {
    let mut shell = Command::new("bash");
    shell.args(["-c", script, env!("CARGO_BIN_EXE_thresh")]).current_dir(sandbox.path(""));
    String::from_utf8(shell.output().unwrap().stderr).unwrap()
}

#[test]
fn the_first_reads_of_a_file_are_taken_from_head_under_pipefail() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(8000));
    let script = "exec bash -c 'set -o pipefail; cat reads.fq | head -n 8000'";
    let output = run_after(&sandbox, script, &format!("{COUNT} -o out -"));
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_eq!(sandbox.json("out/run.json")["reads"], 2000);
}

/// Before Linux 6.15, nothing tells how a process has ended once its parent has collected it.
fn are_collected_processes_known() -> bool {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = Vec::from_iter(release.split(['.', '-']).take(2).map(|it| it.parse::<u32>().unwrap()));
    version[..] >= [6, 15][..]
}

#[test]
fn a_loop_that_set_e_ends_at_head_is_refused_and_one_pipeline_is_not() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(8000));
    let first = "cat reads.fq | head -n 8000";
    let cases = [
        ("-eo", format!("for lane in 1 2; do {first}; done"), None),
        ("-eo", format!("{first}\n{first}"), None),
        ("-eo", format!("for lane in 1 2; do ({first} || true); done"), Some(4000)),
        ("-o", format!("for lane in 1 2; do {first}; done"), Some(4000)),
        ("-o", format!("{first} && {first}"), None),
        ("-eo", first.to_owned(), Some(2000)),
        ("-eo", "for lane in 1 2; do cat reads.fq; done | head -n 8000".to_owned(), Some(2000)),
    ];
    for (number, (flags, writer, reads)) in cases.into_iter().enumerate() {
        let script = format!("set {flags} pipefail\n\"$THRESH\" {COUNT} -o \"$OUT\" <({writer})\nexit");
        sandbox.write("script", &script);
        for (out, args) in [(format!("file{number}"), &["script"][..]), (format!("text{number}"), &["-c", &script])] {
            let mut shell = Command::new("bash");
            shell.args(args).env("THRESH", env!("CARGO_BIN_EXE_thresh")).env("OUT", &out);
            let output = shell.current_dir(sandbox.path("")).output().unwrap();
            if let Some(reads) = reads {
                assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
                assert_eq!(sandbox.json(&format!("{out}/run.json"))["reads"], reads);
            } else if are_collected_processes_known() {
                assert_refused(&output, "ends in `head`");
            }
        }
    }
}

/// The shell exits with the same code as after `head`.
#[test]
fn a_command_that_is_killed_by_sigpipe_while_it_writes_the_pipe_has_failed() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(8000));
    let script = "exec bash -c '(cat reads.fq; kill -PIPE $BASHPID); exit $?'";
    let output = run_after(&sandbox, script, &format!("{COUNT} -o out -"));
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(log.contains("has failed") || !are_collected_processes_known(), "{log}");
}

/// Nobody collects the writer meanwhile, so any version of Linux tells how it has ended.
#[test]
fn a_writer_that_has_started_thresh_and_fails_just_after_closing_the_pipe_is_noticed() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(8000));
    let writer = format!("exec > >(\"$0\" {COUNT} -o out -); cat reads.fq; exec >&-; sleep 0.2; exit 3");
    let said = run_in_bash(&sandbox, &format!("exec cat <({writer})"));
    assert!(said.contains("`bash`, has failed") && !sandbox.path("out/run.json").exists(), "{said}");
}

#[test]
fn a_compressed_pipe_without_reads_is_no_lane_though_such_a_file_is() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(400));
    sandbox.write("nothing.gz", gzip(b""));
    assert_refused(&run_after(&sandbox, "cat nothing.gz", &format!("{COUNT} -o piped reads.fq -")), "no reads");
    sandbox.run(&format!("{COUNT} -o named reads.fq nothing.gz"));
}

#[test]
fn a_compressed_pipe_is_acknowledged_as_far_as_it_has_passed_its_checksums() {
    let (sandbox, text) = (Sandbox::new(), reads(8000));
    let mut job = start_job(&sandbox, "20700");
    let (head, tail) = text.split_at(207 * 1050);
    let (sound, mut wrong) = (gzip(tail), tail.to_vec());
    wrong[3] = b'N';
    let corrupt = gzip(&wrong);

    let mut command = sandbox.command(&format!("{SUBMIT} -"));
    let mut client = sandbox.spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let (mut pipe, mut lines) =
        (client.0.stdin.take().unwrap(), BufReader::new(client.0.stdout.take().unwrap()).lines());
    pipe.write_all(&gzip(head)).unwrap();
    assert_eq!(lines.nth(9).unwrap().unwrap(), "saved 9 100");
    pipe.write_all(&corrupt[..corrupt.len() - 8]).unwrap();
    let files = || sandbox.node_folders("streamed/state").into_iter().flat_map(|it| it.read_dir().unwrap().flatten());
    let saved_bytes = || files().flat_map(|it| it.metadata()).map(|it| it.len()).sum::<u64>();
    until("most reads to be saved", || saved_bytes() > 2 * 25 * 8000);
    // That leaves time for acknowledgements, of which none must come.
    std::thread::sleep(std::time::Duration::from_secs(1));
    pipe.write_all(&sound[sound.len() - 8..]).unwrap();
    drop(pipe);
    assert_eq!((lines.count(), client.0.wait().unwrap().code()), (0, Some(1)));

    sandbox.write("reads.fq.gz", gzip(&text));
    let output = run_after(&sandbox, "cat reads.fq.gz", &format!("{SUBMIT} -"));
    assert!(output.stdout.ends_with(b"saved 79 100\nclosed 80\n") && job.0.wait().unwrap().success());
}

/// A client keeps the batches of a gigabyte of text.
#[test]
fn a_compressed_pipe_that_is_too_long_to_keep_is_acknowledged_at_its_end() {
    let sandbox = Sandbox::new();
    let record =
        format!(">r {}\n{}\n", "x".repeat((1 << 20) - 45), random_letters(&mut fastrand::Rng::with_seed(1), 40));
    let saved = String::from_iter((0..150).map(|ordinal| format!("saved {ordinal} 8\n")));
    for (sandbox, option, end) in [(sandbox, "--no-close ", ""), (Sandbox::new(), "", "closed 150\n")] {
        let mut job = start_job(&sandbox, "8M");
        sandbox.write("reads.zst", zstd::encode_all(record.as_bytes(), 1).unwrap().repeat(8 * 150));
        let output = run_after(&sandbox, "cat reads.zst", &format!("{SUBMIT} {option}-"));
        assert_eq!(String::from_utf8_lossy(&output.stdout), format!("{saved}{end}"));
        assert!(end.is_empty() || job.0.wait().unwrap().success());
    }
}

#[test]
fn index_reads_in_a_pipe_are_no_mates() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(400));
    sandbox.write("umis.fa", ">r\nACGTACGTA\n".repeat(400));
    let _job = start_job(&sandbox, "1M");
    for command in ["assemble -k 21 --nodes 2 -t 2 -o assembled", "reference -k 21 -t 1 -o expected", SUBMIT] {
        assert_refused(&run_after(&sandbox, "cat umis.fa", &format!("{command} -1 reads.fq -2 -")), "an index");
    }
}

/// This needs Linux 6.15.
#[test]
fn a_writer_that_its_parent_has_collected_is_still_known_to_have_failed() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(8000));
    let (reader, pipe) = std::io::pipe().unwrap();
    let mut writer = Command::new("cat")
        .args(["reads.fq", "-"])
        .current_dir(sandbox.path(""))
        .stdin(Stdio::piped())
        .stdout(pipe)
        .spawn()
        .unwrap();
    let mut job = sandbox.spawn(sandbox.command("reference -k 21 -t 1 -o out -").stdin(reader));
    // Once the writer has come to these reads, thresh has found it. The pipe then stays open until it is gone.
    writer.stdin.as_mut().unwrap().write_all(&vec![b'\n'; 2 << 20]).unwrap();
    let pipe = std::fs::File::options().write(true).open(format!("/proc/{}/fd/1", writer.id())).unwrap();
    writer.kill().and_then(|()| writer.wait()).unwrap();
    drop(pipe);
    assert!(job.0.wait().unwrap().code() == Some(1) && sandbox.logs().contains("`cat`, has failed"));
}

#[test]
fn a_list_whose_writer_has_failed_is_refused() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(400));
    sandbox.write("list", "reads.fq".to_owned() + &"\n".repeat(2 << 20));
    let output = run_after(&sandbox, "cat list; exit 3", &format!("{COUNT} -o out --list -"));
    assert!(output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains("`sh`, has failed"));
}
