//! What a user may give to a local run, what is refused, and what a run leaves behind.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use crate::common::{Sandbox, until};
use rustix::fs::{CWD, Mode, mkfifoat, statvfs};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, kill_process_group, setrlimit};

pub const OPTIONS: &str = "-k 21 --min-count 2 --unitigs -t 1";
const COMMANDS: [&str; 2] = ["assemble --nodes 3 --batch-size 4K", "reference"];

/// Has `0.fq` to `3.fq`, and what they assemble to in `expected`.
fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(4);
    sandbox.run(&format!("reference {OPTIONS} -o expected 0.fq 1.fq 2.fq 3.fq"));
    sandbox
}

#[test]
fn mates_and_lists_name_reads_like_any_others() {
    let sandbox = sandbox();
    sandbox.write("list", "# lane 2\r\n2.fq\r\n\r\n3.fq");
    for command in COMMANDS {
        for reads in ["-1 0.fq,1.fq -2 2.fq,3.fq", "-1 0.fq -2 1.fq --list list"] {
            sandbox.run(&format!("{command} {OPTIONS} --force -o out {reads}"));
            sandbox.assert_same("out", "expected", reads);
        }
    }
}

#[test]
fn reads_come_through_standard_input_and_named_pipes() {
    let sandbox = sandbox();
    ["first", "second"].iter().for_each(|name| mkfifoat(CWD, sandbox.path(name), Mode::RWXU).unwrap());
    for command in COMMANDS {
        let args = format!("{command} {OPTIONS} --force -o out 0.fq - first second");
        let mut job = sandbox.spawn(sandbox.command(&args).stdin(Stdio::piped()));
        job.0.stdin.take().unwrap().write_all(sandbox.read("1.fq").trim_end().as_bytes()).unwrap();
        sandbox.write("first", crate::common::gzip(sandbox.read("2.fq").as_bytes()));
        sandbox.write("second", sandbox.read("3.fq"));
        assert!(job.0.wait().unwrap().success());
        sandbox.assert_same("out", "expected", command);
    }
}

#[test]
fn mistakes_are_refused_with_the_remedy_and_cost_no_finished_assembly() {
    let sandbox = sandbox();
    std::os::unix::fs::symlink("0.fq", sandbox.path("link.fq")).unwrap();
    sandbox.write("list", "0.fq\n");
    let contigs = sandbox.read("expected/contigs.fa");
    let mistakes = [
        ("0.fq link.fq", "name it once"),
        ("--list list ./0.fq", "name it once"),
        ("--list absent", "one on each line"),
        ("-1 0.fq,1.fq -2 2.fq", "unpaired"),
        ("-k 32 0.fq", "try 31"),
        ("-k 63,31 0.fq", "must ascend"),
        ("0.fq absent.fq", "absent.fq"),
        ("list", "list"),
        ("", "name FASTQ or FASTA files"),
    ];
    for command in COMMANDS {
        for (mistake, remedy) in mistakes {
            let complaint = sandbox.fail(&format!("{command} --force -o expected {mistake}"));
            assert!(complaint.contains(remedy), "{command} {mistake}: {complaint}");
            assert_eq!(sandbox.read("expected/contigs.fa"), contigs);
            assert!(!sandbox.path("expected/state").exists());
        }
        assert!(sandbox.fail(&format!("{command} -o 1.fq/out 0.fq")).contains("choose another OUT"));
    }
}

#[test]
fn too_little_disk_is_refused_before_work_starts() {
    /// The most that common filesystems allow in one file.
    const SPARSE_BYTES: u64 = 1 << 40;
    let sandbox = sandbox();
    let disk = statvfs(sandbox.path("")).unwrap();
    let mut names = String::new();
    for file in 0..=8 * disk.f_bavail * disk.f_frsize / SPARSE_BYTES {
        let reads = sandbox.read("0.fq");
        let mut sparse = File::create(sandbox.path(&format!("huge{file}.fq"))).unwrap();
        sparse.write_all(reads.repeat((4 << 20) / reads.len()).as_bytes()).unwrap();
        sparse.set_len(SPARSE_BYTES).unwrap();
        names += &format!(" huge{file}.fq");
    }
    let complaint = sandbox.fail(&format!("assemble -o out {names}"));
    assert!(complaint.contains("is free; make room, or choose another --state-dir"), "{complaint}");
    assert!(sandbox.list("out").is_empty());
}

#[test]
fn a_finished_assembly_is_overwritten_only_by_force() {
    let sandbox = sandbox();
    for command in COMMANDS {
        sandbox.run(&format!("{command} {OPTIONS} --gfa -o out 0.fq"));
        let (args, before) =
            (format!("{command} {OPTIONS} -o out 0.fq 1.fq 2.fq 3.fq"), sandbox.read("out/contigs.fa"));
        assert!(sandbox.fail(&args).contains("add --force"));
        assert_eq!(sandbox.read("out/contigs.fa"), before);
        sandbox.run(&format!("{args} --force"));
        sandbox.assert_same("out", "expected", "the old graph must go too");
        fs::remove_dir_all(sandbox.path("out")).unwrap();
    }
}

#[test]
fn success_leaves_no_scratch_unless_asked() {
    let sandbox = sandbox();
    let assemble = |args| sandbox.run(&format!("assemble {OPTIONS} --nodes 3 0.fq {args}"));
    assemble("-o inside");
    assemble("-o apart --state-dir scratch");
    assemble("-o kept --keep-state");
    assert!(sandbox.list("inside").iter().all(|name| name != "state" && !name.starts_with('.')));
    assert!(!sandbox.path("scratch").exists());
    let holds_batches =
        |node: &usize| sandbox.list(&format!("kept/state/job-*/node-{node}")).concat().contains("batches-");
    assert_eq!((0..3).filter(holds_batches).count(), 2, "the only batch has two copies");
    assert_eq!(sandbox.processes(), [0; 0]);
}

#[test]
fn no_process_outlives_an_interrupted_launcher_and_the_same_command_resumes() {
    let sandbox = sandbox();
    let args = format!("assemble {OPTIONS} --nodes 3 -o out 0.fq 1.fq 2.fq --stream last");
    type Interruption = (fn(Pid, Signal) -> rustix::io::Result<()>, Signal);
    let interruptions: [Interruption; 4] = [
        (kill_process_group, Signal::INT),
        (kill_process, Signal::INT),
        (kill_process, Signal::TERM),
        (kill_process, Signal::KILL),
    ];
    for (send, signal) in interruptions {
        let mut command = sandbox.command(&args);
        // A shell that runs the tests in the background has them ignore Ctrl-C, and the job would inherit that.
        // SAFETY: `signal` may be called between fork and exec.
        unsafe {
            command.pre_exec(|| {
                libc::signal(libc::SIGINT, libc::SIG_DFL);
                Ok(())
            })
        };
        let mut job = sandbox.spawn(command.process_group(0));
        sandbox.wait_for_members("-o out", 3);
        assert_eq!(sandbox.processes().len(), 4);
        send(Pid::from_child(&job.0), signal).unwrap();
        until("every process to end", || sandbox.processes().is_empty());
        assert!(!job.0.wait().unwrap().success());
        assert!(!sandbox.path("out/contigs.fa").exists());
    }
    let mut job = sandbox.start(&args);
    sandbox.wait_for_members("-o out", 3);
    sandbox.run("submit -o out --stream last 3.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after four interruptions");
}

#[test]
fn a_running_client_follows_its_job_to_other_ports() {
    let sandbox = sandbox();
    let args = format!("assemble {OPTIONS} --nodes 2 --job-name moved -o out 0.fq 1.fq 2.fq --stream last");
    let mut job = sandbox.start(&args);
    sandbox.wait_for_members("-o out", 2);
    mkfifoat(CWD, sandbox.path("pipe"), Mode::RWXU).unwrap();
    let mut client = sandbox.start("submit -o out --stream last --timeout 60 pipe");
    // The client opens its reads only once it has found its job.
    let mut input = File::create(sandbox.path("pipe")).unwrap();
    kill_process(Pid::from_child(&job.0), Signal::TERM).unwrap();
    job.0.wait().unwrap();
    until("only the client to be left", || sandbox.processes().len() == 1);
    let mut job = sandbox.start(&args);
    input.write_all(sandbox.read("3.fq").as_bytes()).unwrap();
    drop(input);
    assert!(client.0.wait().unwrap().success() && job.0.wait().unwrap().success());
    sandbox.assert_same("out", "expected", "after a restart");
}

/// The answer races with the end of the job, so there are many.
#[test]
fn a_local_job_answers_the_stop_that_ends_it() {
    let sandbox = sandbox();
    let serve_and_stop = |number: usize| {
        let (out, nodes) = (format!("out{number}"), 1 + number % 3);
        let args = format!("assemble {OPTIONS} --nodes {nodes} --serve -o {out} 0.fq");
        let mut job = sandbox.start_logged(&args, &format!("{out}.log"));
        sandbox.wait_for(&format!("{out}/contigs.fa"), &mut job);
        sandbox.run(&format!("stop -o {out} --timeout 30"));
        assert!(job.0.wait().unwrap().success());
    };
    std::thread::scope(|scope| (0..12).for_each(|number| _ = scope.spawn(move || serve_and_stop(number))));
}

#[test]
fn status_and_the_log_show_phase_nodes_and_faults() {
    let sandbox = sandbox();
    let _job = sandbox.start_logged(&format!("assemble {OPTIONS} --nodes 3 -o out 0.fq --stream held"), "log");
    sandbox.wait_for_members("-o out", 3);
    let victim = Pid::from_raw(sandbox.read("out/state/job-*/node-2/pid").parse().unwrap()).unwrap();
    kill_process(victim, Signal::KILL).unwrap();
    let status = sandbox.wait_for_members("-o out", 2);
    assert_eq!(status["nodes"][2]["role"], "absent");
    until("the fault and the phase to be shown", || {
        [sandbox.run("status -o out"), sandbox.read("log")].iter().all(|text| {
            text.contains("lost node 2") && text.lines().any(|line| line.contains("ingest") && line.contains("held"))
        })
    });
    assert!(!sandbox.read("log").contains(['\r', '\x1b']), "a log is plain text");
}

#[test]
fn completions_know_the_options() {
    for shell in ["bash", "zsh", "fish"] {
        assert!(Sandbox::new().run(&format!("completions {shell}")).contains("min-count"));
    }
}

#[test]
fn force_starts_afresh_once_a_changed_file_has_been_refused() {
    let sandbox = Sandbox::new();
    let file = &sandbox.simulate("--genome-size 50k")[0];
    let assemble = format!("assemble -k 31 --unitigs --min-count 1 --nodes 2 -t 1 --keep-state -o out {file}");
    sandbox.run(&assemble);
    let results = sandbox.list("out").into_iter().map(|name| sandbox.path("out").join(name));
    results.filter(|path| path.is_file()).for_each(|path| std::fs::remove_file(path).unwrap());

    let mut lines: Vec<_> = sandbox.read(file).lines().map(str::to_owned).collect();
    lines[4 * 3000 + 1] = "A".repeat(150);
    sandbox.write(file, lines.join("\n") + "\n");
    assert!(sandbox.fail(&assemble).contains("start afresh with --force"));
    sandbox.run(&format!("{assemble} --force"));
    sandbox.run(&format!("reference -k 31 --unitigs --min-count 1 -o expected {file}"));
    sandbox.assert_same("out", "expected", "after --force");
}

#[test]
fn kept_state_serves_other_options_with_the_input_gone() {
    let sandbox = sandbox();
    sandbox.run("assemble -k 31 -t 1 --nodes 3 --keep-state -o out 0.fq 1.fq 2.fq 3.fq");
    (0..4).for_each(|file| fs::remove_file(sandbox.path(&format!("{file}.fq"))).unwrap());
    sandbox.run(&format!("assemble {OPTIONS} --nodes 3 --force -o out 0.fq 1.fq 2.fq 3.fq"));
    sandbox.assert_same("out", "expected", "from the kept batches");
}

/// Each run finds the checkpoints of the one before it, which differs in one option.
#[test]
fn kept_state_gives_no_stage_the_output_that_it_had_under_other_options() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 100k").join(" ");
    for options in ["", "--haplotypes keep", "", "--min-contig-len 1000", "", "--min-count 5"] {
        sandbox.run(&format!("assemble -t 3 --keep-state --force -o out {options} {reads}"));
        sandbox.run(&format!("reference -t 2 --force -o expected {options} {reads}"));
        sandbox.assert_same("out", "expected", options);
    }
}

/// Only in so heterozygous a sample does `--haplotypes` bear on k.
#[test]
fn kept_state_does_not_keep_the_k_of_another_haplotypes() {
    let sandbox = Sandbox::new();
    let sample = "--profile plant --ploidy 1 --heterozygosity 0.012 --genome-size 300k --coverage 100";
    let reads = sandbox.simulate(sample).join(" ");
    for (options, out) in
        [("--keep-state --state-dir state", "first"), ("--haplotypes keep --state-dir state", "second")]
    {
        sandbox.run(&format!("assemble --nodes 2 -t 2 {options} -o {out} {reads}"));
    }
    sandbox.run(&format!("assemble --nodes 2 -t 2 --haplotypes keep -o fresh {reads}"));
    let ks =
        |out: &str| sandbox.json(&format!("{out}/run.json"))["rounds"].as_array().unwrap().last().unwrap()["k"].clone();
    assert_ne!(ks("first"), ks("fresh"));
    sandbox.assert_same("second", "fresh", "on the state of another --haplotypes");
}

#[test]
fn extreme_options_odd_names_and_full_disks_are_refused_in_words() {
    use std::os::unix::ffi::OsStrExt;
    let sandbox = Sandbox::new();
    sandbox.simulate("--profile haploid --genome-size 20k");
    let code = |command: &mut std::process::Command| command.output().unwrap().status.code();
    for args in ["score reads/genome.fa reads/genome.fa", "simulate --sum-truth reads/truth.json"] {
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        assert_eq!(code(sandbox.command(args).stdout(full)), Some(75), "{args}");
    }
    for option in [format!("--threads {}", 1u64 << 62), format!("--pause-limit {}", u64::MAX)] {
        assert_eq!(code(&mut sandbox.command(&format!("assemble {option} -o out reads/L1_R1.fq"))), Some(2));
    }
    let latin1 = sandbox.path("").join(std::ffi::OsStr::from_bytes(b"g\xe9nome.fa"));
    std::fs::copy(sandbox.path("reads/genome.fa"), &latin1).unwrap();
    assert_eq!(code(sandbox.command("evaluate -o out reads/L1_R1.fq --assembly").arg(latin1)), Some(1));
}

#[test]
fn a_name_cannot_forge_a_line_of_the_log() {
    let (sandbox, name) = (Sandbox::new(), "a\nforged\rforged\u{2028}forged");
    sandbox.write_shares_of_reads(1);
    sandbox.write(name, sandbox.read("0.fq"));
    for args in ["assemble -t 1 -k 21 --unitigs -o out", "check 0.fq -o", "assemble -o out -k"] {
        let log = String::from_utf8(sandbox.command(args).arg(name).output().unwrap().stderr).unwrap();
        let is_forged = log.split(['\n', '\r', '\u{2028}']).any(|line| line.starts_with("forged"));
        assert!(log.contains("forged") && !is_forged, "{args}: {log}");
    }
}

/// The resolver knows `127.1`, but thresh takes it for a name.
#[test]
fn peers_whose_names_all_mean_loopback_listen_only_there() {
    let (sandbox, reserved) = (Sandbox::new(), thresh_transport::PortReservation::new().unwrap());
    let address = reserved.address().unwrap();
    let contact = format!("--peers {} --job-name a --secret-file secret", address.replace("127.0.0.1", "127.1"));
    sandbox.write_shares_of_reads(1);
    let _job = sandbox.start(&format!("assemble -t 1 {contact} --rank 0 -k 21 --serve -o out 0.fq"));
    sandbox.wait_for_members(&contact, 1);
    let port: u16 = address.rsplit_once(':').unwrap().1.parse().unwrap();
    assert!(!std::fs::read_to_string("/proc/net/tcp").unwrap().contains(&format!(": 00000000:{port:04X}")));
}

#[test]
fn a_receipt_with_a_batch_size_of_nothing_is_refused() {
    let (sandbox, args) = (Sandbox::new(), "-t 1 -k 21 --unitigs -o out 0.fq");
    sandbox.write_shares_of_reads(1);
    sandbox.run(&format!("assemble {args}"));
    sandbox.write("out/thresh-assembly.json", sandbox.read("out/thresh-assembly.json").replace(": 8388608", ": 0"));
    sandbox.write_shares_of_reads(1);
    assert!(sandbox.fail(&format!("check {args}")).contains("assemble again"));
}

#[test]
fn escapes_in_the_name_of_a_file_do_not_reach_the_terminal() {
    let complaint = Sandbox::new().fail("assemble -o out \x1b[2J.fq");
    assert!(complaint.contains("[2J.fq") && !complaint.contains("\x1b[2J"), "{complaint:?}");

    // The parser of the command line has its own messages, and keeps escapes wherever it uses colours.
    let sandbox = Sandbox::new();
    for args in [
        "assemble -o out --list \x1b[2J.fq",
        "assemble -o out --\x1b[2J.fq",
        "simulate --genome-size 20k -o \x1b[2J.fq",
    ] {
        let output = sandbox.command(args).env_remove("NO_COLOR").env("CLICOLOR_FORCE", "1").output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains(".fq") && !message.contains("\x1b[2J"), "{message:?}");
    }
}

#[test]
fn a_log_that_nobody_reads_does_not_hold_up_the_job() {
    let sandbox = sandbox();
    let (reader, mut writer) = std::io::pipe().unwrap();
    let room = rustix::pipe::fcntl_getpipe_size(&writer).unwrap();
    std::io::Write::write_all(&mut writer, &vec![b'\n'; room]).unwrap();
    let args = format!("assemble {OPTIONS} --nodes 3 -o out 0.fq 1.fq 2.fq 3.fq");
    let mut job = crate::common::Running(sandbox.command(&args).stderr(writer).spawn().unwrap());
    crate::common::until("the contigs", || sandbox.path("out/contigs.fa").exists());
    let log = std::io::read_to_string(reader).unwrap();
    assert!(job.0.wait().unwrap().success() && log.contains("the job has succeeded"), "{}", log.trim());
    sandbox.assert_same("out", "expected", "with a blocked log");
}

#[test]
fn a_log_on_a_full_disk_does_not_change_the_exit_code() {
    let sandbox = sandbox();
    let code = |reads: &str| {
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        sandbox.command(&format!("assemble {OPTIONS} --nodes 3 -o out {reads}")).stderr(full).status().unwrap().code()
    };
    assert_eq!([code("missing.fq"), code("0.fq")], [Some(1), Some(0)]);
}

#[test]
fn a_full_out_leaves_no_contigs_and_the_same_command_resumes() {
    let sandbox = sandbox();
    sandbox.write("all.fq", String::from_iter((0..4).map(|file| sandbox.read(&format!("{file}.fq")))));
    let args = format!("assemble {OPTIONS} --nodes 3 -o out all.fq");
    // A limit on the size of files stands in for a full disk. The one saved batch keeps below it, and the report does not.
    let script = format!("trap '' XFSZ; exec prlimit --fsize=20000 {} {args}", env!("CARGO_BIN_EXE_thresh"));
    let failed = std::process::Command::new("sh").args(["-c", &script]).current_dir(sandbox.path("")).output().unwrap();
    let complaint = String::from_utf8_lossy(&failed.stderr);
    assert!(
        failed.status.code() == Some(75) && complaint.contains("out on") && complaint.contains("too large"),
        "{complaint}"
    );
    assert!(sandbox.list("out").iter().all(|name| !name.contains("contigs")));
    sandbox.run(&args);
    sandbox.assert_same("out", "expected", "once there is room");
}

/// Single reads are read batch by batch, and mates in slices.
#[test]
fn a_job_may_have_more_files_than_descriptors() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(600);
    let singles = String::from_iter((0..300).map(|file| format!(" {file}.fq")));
    let mates = String::from_iter((300..450).map(|file| format!(" -1 {file}.fq -2 {}.fq", file + 150)));
    // Mates are read in slices, unless `--unitigs` makes single reads of them.
    for (out, options) in [("alone", OPTIONS), ("sliced", &OPTIONS.replace("--unitigs", ""))] {
        sandbox.run(&format!("reference {options} --force -o expected {singles} {mates}"));
        let args = format!("assemble {options} --nodes 1 --pause-limit 10 -o {out} {singles} {mates}");
        let mut limited = std::process::Command::new("prlimit");
        limited.args(["--nofile=128", env!("CARGO_BIN_EXE_thresh")]).args(args.split_whitespace());
        assert!(sandbox.spawn(limited.current_dir(sandbox.path(""))).0.wait().unwrap().success());
        sandbox.assert_same(out, "expected", "with few descriptors");
        assert_eq!(sandbox.json(&format!("{out}/run.json"))["faults"], serde_json::json!([]));
    }
}

#[test]
fn a_job_that_may_start_no_more_threads_names_that_limit_and_may_be_retried() {
    // The limit does not bind root.
    let Some(users) = crate::common::users::TwoUsers::if_root() else { return };
    let sandbox = users.sandbox();
    sandbox.write_shares_of_reads(1);
    for most in [1, 2, 4, 8, 12] {
        let mut command = sandbox.command(&format!("assemble {OPTIONS} --nodes 2 --pause-limit 5 -o out{most} 0.fq"));
        let limit = Rlimit { current: Some(most), maximum: Some(most) };
        // SAFETY: the closure only makes a system call.
        let ended = unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nproc, limit)?)) }.output().unwrap();
        let log = String::from_utf8(ended.stderr).unwrap();
        assert!(ended.status.code() == Some(75) && !log.contains("panicked"), "with {most}: {log}");
        assert!(log.contains("raise the limit on processes"), "with {most}: {log}");
    }
}

#[test]
fn a_state_folder_that_hangs_beside_a_finished_out_is_given_up() {
    let sandbox = sandbox();
    fs::create_dir(sandbox.path("stale")).unwrap();
    let peers =
        format!("--peers {} --rank 0 --job-name job --secret-file secret", crate::common::peer_addresses(3).join(","));
    let start = |(log, place): (&'static str, &str)| {
        let args = format!("assemble {OPTIONS} {place} --pause-limit 10 --state-dir stale -o expected 0.fq");
        let (mut command, file) = (sandbox.command(&args), File::create(sandbox.path(log)).unwrap());
        (
            log,
            crate::common::Running(
                sandbox.watch_syncs(&mut command).env("HUNG", "stale").stderr(file).spawn().unwrap(),
            ),
        )
    };
    for (log, mut job) in [("local", "--nodes 2"), ("peers", &peers)].map(start) {
        until("it gives up", || job.0.try_wait().unwrap().is_some());
        assert_eq!(job.0.wait().unwrap().code(), Some(75), "{}", sandbox.read(log));
        assert!(sandbox.read(log).contains("stale for 10s; repair that disk"));
    }
}

#[test]
fn one_node_says_that_it_keeps_one_copy() {
    let sandbox = sandbox();
    let mut job = sandbox.start_logged(&format!("assemble {OPTIONS} --nodes 1 -o out 0.fq 1.fq 2.fq 3.fq"), "log");
    assert!(job.0.wait().unwrap().success() && sandbox.read("log").contains("only one copy"));
    sandbox.assert_same("out", "expected", "on one node");
}

#[test]
fn a_panic_that_recurs_is_not_offered_for_a_retry() {
    for (of_nodes, expected) in [(101, 101), (134, 75)] {
        let sandbox = Sandbox::new();
        sandbox.write_shares_of_reads(1);
        let mut command = sandbox.command("assemble --nodes 2 -t 2 --pause-limit 10 -o out 0.fq");
        let mut job = sandbox.spawn(sandbox.watch_syncs(&mut command).env("EXIT_CODE", of_nodes.to_string()));
        assert_eq!(job.0.wait().unwrap().code(), Some(expected));
    }
}

#[test]
fn empty_variables_count_as_unset() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let variables = ["THRESH_LOG", "THRESH_JOB_NAME", "THRESH_RUN_ID", "THRESH_ADDRESS"].map(|name| (name, ""));
    let run = |args: &str| sandbox.spawn(sandbox.command(args).envs(variables)).0.wait().unwrap().code();
    assert_eq!(run("assemble --unitigs --nodes 2 -t 2 -o out 0.fq"), Some(0));
    sandbox.run("check --unitigs -o out 0.fq");
    assert_eq!(run("assemble --peers 127.0.0.1:1 --rank 0 -o other 0.fq"), Some(1));
    assert_eq!(run("assemble --job-name= -o other 0.fq"), Some(2));
}
