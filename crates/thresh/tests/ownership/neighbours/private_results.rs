//! A neighbour who may have chosen an input that they cannot read gets no results of it.

use std::os::unix::fs::lchown;

use super::links::{has_containers, in_container};
use super::*;

/// The rights that the group and all others have to any result.
fn rights_of_others(sandbox: &Sandbox, out: &str) -> u32 {
    let mode = |name: &String| sandbox.path(out).join(name).metadata().unwrap().mode();
    sandbox.list(out).iter().fold(0, |all, name| all | mode(name) & 0o077)
}

#[test]
fn private_reads_that_a_neighbour_may_have_renamed_give_private_results() {
    for (mode, rights) in [(PROJECT, 0), (STICKY, 0o044)] {
        beside_a_neighbour(mode, |sandbox| {
            let reads = sandbox.read("0.fq");
            make_folder(sandbox, "out/closed", USER, 0o700);
            for (name, mode) in [("out/private.fq", 0o600), ("out/closed/0.fq", 0o644), ("out/shared.fq", 0o640)] {
                write(sandbox, name, &reads, USER, mode);
            }
            write(sandbox, "out/own-group.fq", &reads, USER, 0o640);
            lchown(sandbox.path("out/own-group.fq"), None, Some(USER)).unwrap();
            write(sandbox, "out/list", "out/shared.fq", USER, 0o600);
            for (number, (args, rights)) in [
                (format!("{ASSEMBLE} out/private.fq"), rights),
                (format!("{ASSEMBLE} --parts out/closed/0.fq"), rights),
                (format!("{ASSEMBLE} out/own-group.fq"), rights),
                ("reference out/private.fq".into(), rights),
                ("count -t 1 out/private.fq".into(), rights),
                (format!("{ASSEMBLE} --list out/list"), 0o044),
            ]
            .into_iter()
            .enumerate()
            {
                sandbox.run(&format!("{args} -o out/{number}"));
                assert_eq!(rights_of_others(sandbox, &format!("out/{number}")), rights, "{args} in {mode:o}");
            }
        });
    }
}

#[test]
fn so_do_reads_that_are_open_to_some_but_not_to_the_group_that_can_rename_them() {
    let list = |guest, group, most| {
        Some(access_list([(1, 7, 0), (2, most, guest), (4, group, 0), (0x10, most, 0), (0x20, 0, 0)]))
    };
    for (of_folder, mode, of_reads, rights) in [
        (None, 0o604, None, 0),
        (None, 0o600, list(USER + 7, 0, 4), 0),
        (None, 0o600, list(USER + 7, 4, 4), 0o044),
        // The folder is shared with one user, and not with its group.
        (list(USER, 0, 7), 0o600, list(NEIGHBOUR, 0, 4), 0o044),
    ] {
        beside_a_neighbour(PROJECT, |sandbox| {
            write(sandbox, "out/0.fq", &sandbox.read("0.fq"), USER, mode);
            for (name, list) in [("out", &of_folder), ("out/0.fq", &of_reads)] {
                let flags = rustix::fs::XattrFlags::empty();
                let set = |it: &Vec<u8>| rustix::fs::setxattr(sandbox.path(name), "system.posix_acl_access", it, flags);
                if list.as_ref().map(set) == Some(Err(rustix::io::Errno::OPNOTSUPP)) {
                    return;
                }
            }
            sandbox.run(&format!("{ASSEMBLE} -o out/run out/0.fq"));
            assert_eq!(rights_of_others(sandbox, "out/run"), rights, "{mode:o} {of_reads:?}");
        });
    }
}

#[test]
fn a_writers_own_script_closes_no_results_and_holds_nothing_up_if_it_hangs() {
    beside_a_neighbour(PROJECT, |sandbox| {
        write(sandbox, "many.fq", &sandbox.read("0.fq").repeat(200), USER, 0o644);
        write(sandbox, "out/feed.sh", "#!/bin/bash\ncat many.fq; exit", USER, 0o700);
        write(sandbox, "calls.so", "", USER, 0o755);
        sandbox.write("frozen", "");
        for (out, frozen) in [("out/a", "nothing"), ("out/b", "feed.sh")] {
            let mut shell = std::process::Command::new("bash");
            let script = format!(r#"FROZEN=nothing out/feed.sh | "$0" {ASSEMBLE} -o {out} -"#);
            shell.args(["-c", &script]).arg(sandbox.command("").get_program()).uid(USER).gid(GROUP);
            sandbox.watch_syncs(&mut shell).env("FROZEN", frozen).env("FROZEN_WHILE", sandbox.path("frozen"));
            let library = shell.get_envs().find(|(name, _)| *name == "LD_PRELOAD").unwrap().1.unwrap();
            sandbox.write("calls.so", fs::read(library).unwrap());
            shell.env("LD_PRELOAD", sandbox.path("calls.so")).env_remove("SYNCED").current_dir(sandbox.path(""));
            assert_eq!(crate::common::codes(vec![sandbox.spawn(&mut shell)]), [0]);
            assert_eq!(rights_of_others(sandbox, out), 0o044);
        }
    });
}

#[test]
fn a_writers_file_closes_the_results_if_it_may_hold_reads_however_short_it_is() {
    let zip = |name: &str| format!("PK\x03\x04{:026}{name}{:600}", 0, "");
    let sam = format!("r\t4\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", "ACGT".repeat(9));
    let reads =
        [">a\nACGT\n", &zip("lane.fq"), "\n@r\nACGT\n+\nIIII\n", &sam, "Salted__\x01\x17", "-----BEGIN PGP MESSAGE"];
    let script = "#!/bin/sh\ncutadapt -a AGATCGGAAGAGCACACGTCTGAAC";
    let others = [
        &zip("META-INF/MANIFEST.MF"),
        &zip("__main__.py"),
        "PKG=/opt\n",
        script,
        &script[10..],
        "a.fq\r\nb.fq\r\n",
        "",
    ];
    let cases = reads.map(|it| (it, 0)).into_iter().chain(others.map(|it| (it, 0o044)));
    beside_a_neighbour(PROJECT, |sandbox| {
        write(sandbox, "many.fq", &sandbox.read("0.fq").repeat(200), USER, 0o644);
        for (number, (text, rights)) in cases.clone().enumerate() {
            write(sandbox, "out/private", text, USER, 0o600);
            let mut shell = std::process::Command::new("bash");
            let script = format!(r#"cat many.fq < out/private | "$0" {ASSEMBLE} -o out/{number} -"#);
            shell.args(["-c", &script]).arg(sandbox.command("").get_program()).uid(USER).gid(GROUP);
            assert_eq!(crate::common::codes(vec![sandbox.spawn(shell.current_dir(sandbox.path("")))]), [0]);
            assert_eq!(rights_of_others(sandbox, &format!("out/{number}")), rights, "{text}");
        }
    });
}

#[test]
fn a_folder_of_the_group_below_another_users_closes_no_results() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "data", NEIGHBOUR, 0o755);
        lchown(sandbox.path("data"), None, Some(NEIGHBOUR)).unwrap();
        make_folder(sandbox, "data/lab", USER, 0o750);
        write(sandbox, "data/lab/0.fq", &sandbox.read("0.fq"), USER, 0o644);
        sandbox.run(&format!("{ASSEMBLE} -o data/lab/out data/lab/0.fq"));
        assert_eq!(rights_of_others(sandbox, "data/lab/out"), 0o044);
    });
}

#[test]
fn a_matrix_is_as_closed_as_the_tables_of_such_reads() {
    for (mode, rights) in [(PROJECT, 0), (STICKY, 0o044)] {
        beside_a_neighbour(mode, |sandbox| {
            write(sandbox, "out/private.fq", &sandbox.read("0.fq").repeat(2), USER, 0o600);
            write(sandbox, "sheet.csv", "a,out/a\nb,out/b\n", USER, 0o644);
            sandbox.run("count -t 1 --min-count 2 -o out/a out/private.fq");
            sandbox.run("count -t 1 --min-count 2 -o out/b 0.fq");
            sandbox.run("matrix -t 2 --nodes 2 --samples sheet.csv -o out/matrix");
            assert_eq!(rights_of_others(sandbox, "out/matrix"), rights);
        });
    }
}

#[test]
fn so_is_what_is_made_of_their_contigs_but_not_what_replaces_those() {
    for (mode, rights) in [(PROJECT, 0), (STICKY, 0o044)] {
        beside_a_neighbour(mode, |sandbox| {
            write(sandbox, "out/private.fq", &sandbox.read("0.fq"), USER, 0o600);
            sandbox.run(&format!("{ASSEMBLE} -o out/a out/private.fq"));
            sandbox.run("count -t 1 --min-count 1 -o out/table out/a/contigs.fa");
            sandbox.run("evaluate -t 1 --min-count 1 -o out/verdict 0.fq --assembly out/a/contigs.fa");
            assert_eq!(["out/table", "out/verdict"].map(|it| rights_of_others(sandbox, it)), [rights; 2]);
            sandbox.run(&format!("{ASSEMBLE} --force -o out/a 0.fq"));
            sandbox.run("count -t 1 --force -o out/table 0.fq");
            assert_eq!(["out/a", "out/table"].map(|it| rights_of_others(sandbox, it)), [0o044; 2]);
        });
    }
}

#[test]
fn it_is_so_whatever_name_or_form_those_contigs_have_by_then() {
    for (mode, rights) in [(PROJECT, 0), (STICKY, 0o044)] {
        beside_a_neighbour(mode, |sandbox| {
            write(sandbox, "out/private.fq", &sandbox.read("0.fq"), USER, 0o600);
            sandbox.run(&format!("{ASSEMBLE} -o out/a out/private.fq"));
            sandbox.run(&format!("{ASSEMBLE} --parts -o out/parts out/private.fq"));
            for copy in ["out/a/v1.fa.gz", "moved.fa"] {
                write(sandbox, copy, &sandbox.read("out/a/contigs.fa"), USER, 0o600 | rights);
            }
            let evaluate = "evaluate -t 1 --min-count 1 0.fq --assembly";
            for (number, args) in [
                "count -t 1 --min-count 1 out/a/v1.fa.gz".to_owned(),
                format!("{evaluate} out/parts/contigs.fa"),
                format!("{evaluate} moved.fa"),
                format!("{ASSEMBLE} 0.fq --relative moved.fa").replace("--unitigs", ""),
            ]
            .iter()
            .enumerate()
            {
                sandbox.run(&format!("{args} -o out/{number}"));
                assert_eq!(rights_of_others(sandbox, &format!("out/{number}")), rights, "{args}");
            }
        });
    }
}

#[test]
fn they_stay_private_once_the_reads_are_gone_again() {
    beside_a_neighbour(PROJECT, |sandbox| {
        write(sandbox, "out/input.fq", &sandbox.read("0.fq"), USER, 0o600);
        let command = format!("{ASSEMBLE} --keep-state --force -o out/run out/input.fq");
        sandbox.run(&command);
        neighbour_renames(sandbox, "out/input.fq", "out/private.fq");
        sandbox.run(&command.replace("-k 21", "-k 31"));
        assert_eq!(sandbox.path("out/run/contigs.fa").metadata().unwrap().mode() & 0o077, 0);
    });
}

#[test]
fn results_are_as_closed_as_reads_behind_a_link_whose_maker_is_not_known() {
    beside_a_neighbour(STICKY, |sandbox| {
        const GUEST: u32 = 61_003;
        give(&sandbox.path(""), 0, STICKY);
        make_folder(sandbox, "disk", 0, 0o755);
        make_folder(sandbox, "theirs", GUEST, 0o755);
        for (name, group) in [("theirs/borrowed", GROUP), ("theirs/data", GUEST)] {
            symlink("../disk", sandbox.path(name)).unwrap();
            lchown(sandbox.path(name), Some(GUEST), Some(group)).unwrap();
        }
        for mode in [0o600, 0o640, 0o644] {
            write(sandbox, &format!("disk/{mode}.fq"), &sandbox.read("0.fq"), USER, mode);
            if has_containers(sandbox) {
                in_container(sandbox, &format!("count -t 1 -o a{mode} theirs/data/{mode}.fq")).unwrap();
                assert_eq!(rights_of_others(sandbox, &format!("a{mode}")), mode & 0o077);
            }
            if mode != 0o600 {
                sandbox.run(&format!("count -t 1 -o b{mode} theirs/borrowed/{mode}.fq"));
                assert_eq!(rights_of_others(sandbox, &format!("b{mode}")), mode & 0o077);
            }
        }
    });
}

#[test]
fn so_do_those_that_a_script_pipes_in_after_others() {
    for (mode, rights) in [(PROJECT, 0), (STICKY, 0o044)] {
        beside_a_neighbour(mode, |sandbox| {
            write(sandbox, "many.fq", &sandbox.read("0.fq").repeat(100), USER, 0o644);
            write(sandbox, "out/private.fq", &sandbox.read("0.fq").repeat(400), USER, 0o600);
            let each = "for it in many.fq out/private.fq 0.fq; do";
            for (number, (script, rights)) in
                [(format!("{each} cat $it; done"), rights), (format!("{each} cat < $it | cat; done | cat"), rights)]
                    .into_iter()
                    .enumerate()
            {
                let mut shell = std::process::Command::new("bash");
                let script = format!(r#"{script} | "$0" {ASSEMBLE} -o out/{number} -"#);
                shell.args(["-c", &script]).arg(sandbox.command("").get_program()).uid(USER).gid(GROUP);
                assert_eq!(crate::common::codes(vec![sandbox.spawn(shell.current_dir(sandbox.path("")))]), [0]);
                assert_eq!(rights_of_others(sandbox, &format!("out/{number}")), rights, "{script}");
            }
        });
    }
}

#[test]
fn so_do_those_that_come_by_a_pipe_a_client_or_another_host() {
    for (mode, rights) in [(PROJECT, 0), (STICKY, 0o044)] {
        beside_a_neighbour(mode, |sandbox| {
            // A writer is seen only while the pipe is full.
            write(sandbox, "out/private.fq", &sandbox.read("0.fq").repeat(200), USER, 0o600);
            let (job, peers) = (ASSEMBLE.replace("--nodes 3", ""), peer_addresses(2).join(","));
            let peer = format!("thresh {job} --peers {peers} --job-name s --secret-file home/secret --rank");
            let scripts = [
                format!("cat out/private.fq | thresh {ASSEMBLE} -o $OUT -"),
                format!("cd out; cat < private.fq | cat | cat | thresh {ASSEMBLE} -o ../$OUT -"),
                format!("thresh {ASSEMBLE} -o $OUT <(cat 0.fq out/private.fq)"),
                format!(
                    "(umask 077; tar -cf out/a.tar out/private.fq); tar -xOf out/a.tar | thresh {ASSEMBLE} -o $OUT -"
                ),
                format!("thresh {ASSEMBLE} -o $OUT - < out/private.fq"),
                format!(
                    "thresh {ASSEMBLE} -o $OUT --stream s & thresh submit -o $OUT --stream s out/private.fq; wait $!"
                ),
                format!("{peer} 0 -o $OUT & {peer} 1 -o second out/private.fq; wait $! && rm home/secret"),
            ];
            for (number, script) in scripts.iter().enumerate() {
                let (mut shell, out) = (std::process::Command::new("bash"), format!("out/{number}"));
                shell
                    .args(["-c", &format!("thresh() {{ \"$0\" \"$@\"; }}; {script}")])
                    .arg(sandbox.command("").get_program());
                shell.env("OUT", &out).uid(USER).gid(GROUP).current_dir(sandbox.path(""));
                assert_eq!(crate::common::codes(vec![sandbox.spawn(&mut shell)]), [0], "{script}");
                assert_eq!(rights_of_others(sandbox, &out), rights, "{script} in {mode:o}");
            }
        });
    }
}

#[test]
fn a_resumed_job_is_as_closed_as_the_inputs_of_another_host_are_by_then() {
    beside_a_neighbour(PROJECT, |sandbox| {
        make_folder(sandbox, "own", USER, 0o700);
        write(sandbox, "out/reads.fq", &sandbox.read("0.fq"), USER, 0o644);
        for (mode, rights) in [(0o644, 0o044), (0o600, 0)] {
            give(&sandbox.path("out/reads.fq"), USER, mode);
            let job =
                ASSEMBLE.replace("--nodes 3", &format!("--job-name s --keep-state --state-dir own/# -o own/{mode}"));
            assert_eq!(crate::common::codes(sandbox.start_peers(&job, &["", "out/reads.fq"])), [0; 2]);
            assert_eq!(rights_of_others(sandbox, &format!("own/{mode}")), rights);
        }
    });
}
