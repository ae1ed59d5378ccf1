//! Neither a name that a neighbour can change is trusted, nor a mode that has not taken effect.

use super::*;
use crate::common::{Running, until};

/// Leaves a job in `out` that was killed after it had acknowledged `0.fq`, and gives its folder.
fn interrupt_a_job(sandbox: &Sandbox) -> String {
    let job = sandbox.start(&format!("{ASSEMBLE} --state-dir out --stream s -o first"));
    sandbox.run("submit --state-dir out --stream s --no-close 0.fq");
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());
    job_folders(sandbox).remove(0)
}

fn job_folders(sandbox: &Sandbox) -> Vec<String> {
    sandbox.list("out").iter().filter(|it| it.starts_with("job-")).map(|it| format!("out/{it}")).collect()
}

/// Starts a second job, which has `1.fq`, and has the neighbour exchange its folder with that of the first.
fn exchange_two_jobs(sandbox: &Sandbox) -> Running {
    sandbox.write_shares_of_reads(2);
    let first = interrupt_a_job(sandbox);
    let job = sandbox.start(&format!("{ASSEMBLE} --state-dir out --stream t --force -o second"));
    sandbox.run("submit --state-dir out -o second --stream t --no-close 1.fq");
    let second = job_folders(sandbox).into_iter().find(|it| *it != first).unwrap();
    for (from, to) in [(&*second, "out/aside"), (&first, &second), ("out/aside", &first)] {
        neighbour_renames(sandbox, from, to);
    }
    job
}

fn assert_first_job_has_its_reads(sandbox: &Sandbox) {
    let mut job = sandbox.start(&format!("{ASSEMBLE} --state-dir out --stream s -o first"));
    sandbox.fail("submit --state-dir out -o first --stream s 1.fq");
    sandbox.run("submit --state-dir out -o first --stream s 0.fq");
    assert!(job.0.wait().unwrap().success());
}

#[test]
fn a_success_deletes_its_own_reads_whatever_their_folder_is_called_by_then() {
    beside_a_neighbour(PROJECT, |sandbox| {
        let mut job = exchange_two_jobs(sandbox);
        sandbox.run("submit --state-dir out -o second --stream t 1.fq");
        assert!(job.0.wait().unwrap().success());
        assert_eq!(sandbox.node_folders("out").len(), 3);
        assert_first_job_has_its_reads(sandbox);
    });
}

#[test]
fn a_node_that_restarts_does_not_take_the_folder_of_another_job_for_its_own() {
    beside_a_neighbour(PROJECT, |sandbox| {
        let mut job = exchange_two_jobs(sandbox);
        for node in sandbox.processes().into_iter().filter(|&it| it != job.0.id()) {
            let node = rustix::process::Pid::from_raw(node as i32).unwrap();
            rustix::process::kill_process(node, rustix::process::Signal::KILL).unwrap();
        }
        until("the job to fail", || {
            assert_eq!(sandbox.status("--state-dir out"), None, "the nodes work in the other job's folder");
            job.0.try_wait().unwrap().is_some()
        });
        assert!(sandbox.logs().contains("when this command began"));
        assert_first_job_has_its_reads(sandbox);
    });
}

#[test]
fn a_neighbours_file_under_the_name_of_a_result_is_neither_passed_nor_judged() {
    beside_a_neighbour(STICKY, |sandbox| {
        let args = format!("{ASSEMBLE} --parts -o out 0.fq");
        let (check, evaluate) =
            (args.replace("assemble", "check"), "evaluate -t 1 -o judged --assembly out/contigs.fa 0.fq");
        sandbox.run(&args);
        for name in ["out/scaffolds.fa", "out/contigs.fa"] {
            write(sandbox, name, &format!(">theirs\n{}\n", "ACGGT".repeat(30)), NEIGHBOUR, 0o664);
            assert!(sandbox.fail(&check).contains(&format!("{name} belongs to another user")));
            assert!(name != "out/contigs.fa" || sandbox.fail(evaluate).contains("belongs to another user"));
            // The user may have joined the parts.
            give(&sandbox.path(name), USER, 0o664);
            sandbox.run(&check);
        }
    });
}

#[test]
fn no_reads_are_saved_where_others_could_read_them() {
    beside_a_neighbour(STICKY, |sandbox| {
        let run = |args: &str| {
            let mut command = sandbox.command(&format!("{ASSEMBLE} --keep-state --force {args} 0.fq"));
            // The library is in a folder that only root can enter.
            let output = sandbox.watch_syncs(command.uid(0)).env("FIXED_MODES", "1").output().unwrap();
            (output.status.code(), String::from_utf8_lossy(&output.stderr).contains("other users could read"))
        };
        assert_eq!(run("-o share"), (Some(1), true));
        assert_eq!(sandbox.list("share"), [""; 0]);
        make_folder(sandbox, "closed", 0, 0o700);
        assert_eq!(run("-o share --state-dir closed/share"), (Some(0), false));
        for (admitted, expected) in [(0, (Some(0), false)), (NEIGHBOUR, (Some(1), true))] {
            let (name, flags) = (format!("media-{admitted}"), rustix::fs::XattrFlags::empty());
            make_folder(sandbox, &name, 0, 0o750);
            let list = access_list([(1, 7, 0), (2, 5, admitted), (4, 0, 0), (0x10, 5, 0), (0x20, 0, 0)]);
            if rustix::fs::setxattr(sandbox.path(&name), "system.posix_acl_access", &list, flags)
                != Err(rustix::io::Errno::OPNOTSUPP)
            {
                assert_eq!(run(&format!("-o share --state-dir {name}/disk")), expected);
            }
        }
    });
}

#[test]
fn a_neighbour_cannot_keep_a_job_waiting_where_there_are_no_hard_links() {
    beside_a_neighbour(STICKY, |sandbox| {
        let turn = forged_name(".draft-", &[0, 0, xxhash_rust::xxh3::xxh3_64(b"secret")], "note");
        write(sandbox, &format!("out/{turn}"), "", NEIGHBOUR, 0o644);
        let mut command = sandbox.command(&format!("{ASSEMBLE} --state-dir out -o a 0.fq"));
        let output = sandbox.watch_syncs(command.uid(0)).env("NO_LINKS", "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("belongs to another user"));
    });
}

#[test]
fn the_check_vouches_for_no_result_that_all_can_write_to() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "closed", 0, 0o700);
        for (out, expected) in [("share", (Some(1), true)), ("closed/share", (Some(0), false))] {
            let args = format!("{ASSEMBLE} -o {out} 0.fq");
            assert!(sandbox.command(&args).uid(0).status().unwrap().success());
            let mut check = sandbox.command(&args.replace("assemble", "check"));
            let output = sandbox.watch_syncs(check.uid(0)).env("OPEN_TO_ALL", sandbox.path(out)).output().unwrap();
            let is_named = String::from_utf8_lossy(&output.stderr).contains("lets other users change");
            assert_eq!((output.status.code(), is_named), expected, "{out}");
        }
    });
}

/// Runs a command as a user with this home, for whom all below `share` has the mode 777. Gives its exit code and its log.
fn on_open_share(sandbox: &Sandbox, share: &str, home: &str, args: &str) -> (i32, String) {
    let mut command = sandbox.command(args);
    sandbox.watch_syncs(command.uid(0)).env("OPEN_TO_ALL", sandbox.path(share));
    let output = command.env("HOME", sandbox.path(home)).env_remove("XDG_STATE_HOME").output().unwrap();
    (output.status.code().unwrap(), String::from_utf8_lossy(&output.stderr).into_owned())
}

#[test]
fn where_all_can_write_the_check_tells_a_sound_result_from_a_forged_one() {
    beside_a_neighbour(STICKY, |sandbox| {
        for (out, more) in [("share/whole", ""), ("share/parts", "--parts")] {
            let args = format!("{ASSEMBLE} --state-dir state -o {out} {more} --run-id mine 0.fq");
            let check = |home| on_open_share(sandbox, "share", home, &args.replace("assemble", "check"));
            assert_eq!(on_open_share(sandbox, "share", "roots-home", &args).0, 0);
            assert_eq!(check("roots-home"), (0, String::new()));
            assert!(check("another-home").1.contains("cannot be checked without"));

            let mut names = sandbox.list(out).into_iter().map(|it| format!("{out}/{it}"));
            let contigs = names.find(|it| it.ends_with("contigs.fa") && sandbox.read(it).len() > 50).unwrap();
            let mut same_crc = sandbox.read(&contigs).into_bytes();
            // This is the polynomial of CRC-32.
            same_crc[40..].iter_mut().zip([0x41, 0x06, 0x71, 0xdb, 0x01]).for_each(|(byte, bits)| *byte ^= bits);
            let receipt = format!("{out}/thresh-assembly.json");
            for (name, forged) in
                [(&contigs, same_crc), (&receipt, sandbox.read(&receipt).replace("mine", "ours").into())]
            {
                let sound = sandbox.read(name);
                sandbox.write(name, forged);
                let (code, log) = check("roots-home");
                assert!(code == 1 && log.contains("this one has been changed"), "{name}: {log}");
                sandbox.write(name, sound);
            }
        }
        let args = format!("{ASSEMBLE} --state-dir state -o share/homeless 0.fq");
        let run = |command| on_open_share(sandbox, "share", "share/home", &args.replace("assemble", command)).0;
        assert_eq!(["assemble", "check"].map(run), [0, 1]);
    });
}

#[test]
fn the_secret_may_have_any_mode_on_a_mount_that_others_cannot_reach() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "closed", 0, 0o700);
        let run = |share| on_open_share(sandbox, share, "roots-home", &format!("{ASSEMBLE} -o {share}/out 0.fq"));
        assert_eq!(run("closed/share").0, 0);
        assert!(run("share").1.contains("does not keep the mode 600"));
        assert!(!sandbox.path("roots-home").exists());
    });
}

#[test]
fn a_folder_that_is_made_again_for_spills_is_closed() {
    let sandbox = Sandbox::new();
    thresh_files::scratch_file(&sandbox.path("state/node")).unwrap();
    assert_eq!(sandbox.path("state/node").metadata().unwrap().mode() & 0o777, 0o700);
}
