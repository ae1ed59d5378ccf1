//! Promise 6 in folders that another user can write to, case by case. These tests need root, to act as two users.

mod links;
mod lists;
mod names_and_modes;
mod private_results;

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::os::unix::process::CommandExt;

use crate::common::users::*;
use crate::common::{Sandbox, peer_addresses};

const ASSEMBLE: &str = "assemble -k 21 --min-count 2 --unitigs -t 1 --nodes 3";
const THESIS: &str = "Three years of work, of which there is no other copy.";

/// Runs a test in a sandbox that has the reads `0.fq`, the user's private `home/thesis`, and an `out` of this mode.
fn beside_a_neighbour(out_mode: u32, test: impl FnOnce(&Sandbox)) {
    let Some(users) = TwoUsers::if_root() else { return };
    let sandbox = users.sandbox();
    sandbox.write_shares_of_reads(1);
    make_folder(&sandbox, "home", USER, 0o700);
    write(&sandbox, "home/thesis", THESIS, USER, 0o600);
    make_folder(&sandbox, "out", 0, out_mode);
    test(&sandbox);
    assert_eq!((sandbox.list("home"), &*sandbox.read("home/thesis")), (vec!["thesis".to_owned()], THESIS));
}

/// The attribute `system.posix_acl_access` with these entries, each of which is a tag, rights and an id.
fn access_list(entries: [(u16, u16, u32); 5]) -> Vec<u8> {
    let bytes =
        entries.map(|(tag, bits, id)| [&tag.to_le_bytes()[..], &bits.to_le_bytes(), &id.to_le_bytes()].concat());
    [vec![2, 0, 0, 0], bytes.concat()].concat()
}

fn make_folder(sandbox: &Sandbox, name: &str, owner: u32, mode: u32) {
    fs::create_dir(sandbox.path(name)).unwrap();
    give(&sandbox.path(name), owner, mode);
}

fn write(sandbox: &Sandbox, name: &str, content: &str, owner: u32, mode: u32) {
    sandbox.write(name, content);
    give(&sandbox.path(name), owner, mode);
}

fn link(sandbox: &Sandbox, name: &str, target: &str, owner: u32) {
    acting_as(owner, || symlink(sandbox.path(target), sandbox.path(name)).unwrap());
}

fn neighbour_renames(sandbox: &Sandbox, from: &str, to: &str) {
    acting_as(NEIGHBOUR, || fs::rename(sandbox.path(from), sandbox.path(to)).unwrap());
}

#[track_caller]
fn is_refused(sandbox: &Sandbox, args: &str, words: &[&str]) {
    let complaint = sandbox.fail(&format!("{ASSEMBLE} {args} 0.fq"));
    assert!(words.iter().all(|word| complaint.contains(word)), "{complaint}");
}

#[test]
fn a_nodes_folder_that_another_user_can_change_is_refused() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "out/state", NEIGHBOUR, 0o777);
        let theirs = "out/state/job-0000000000000001";
        [theirs, &format!("{theirs}/node-0")].into_iter().for_each(|it| make_folder(sandbox, it, NEIGHBOUR, 0o777));
        sandbox.run(&format!("{ASSEMBLE} --keep-state -o out 0.fq"));
        assert_eq!(sandbox.list(&format!("{theirs}/node-0")), [""; 0]);
        fs::remove_dir_all(sandbox.path(theirs)).unwrap();

        let node = sandbox.path("out/state/job-*/node-0");
        let (job, mode) = (node.parent().unwrap(), |it: &std::path::Path| it.metadata().unwrap().mode() & 0o777);
        assert_eq!([mode(job), mode(&node)], [0o700; 2]);
        give(job, USER, 0o777);
        is_refused(sandbox, "--force -o out", &["can be changed by other users", "chmod"]);
        give(job, USER, 0o755);
        give(&sandbox.path("out/state/job-*/node-0"), USER, 0o777);
        is_refused(sandbox, "--force -o out", &["node-0 can be changed by other users", "chmod"]);
    });
}

/// The folder of a job of `--peers` has a name that can be foreseen.
#[test]
fn a_folder_that_is_waiting_for_a_job_is_used_only_if_it_is_the_users_and_is_closed_first() {
    beside_a_neighbour(STICKY, |sandbox| {
        let peer = ASSEMBLE.replace("--nodes 3", &format!("--peers {} --rank 0 --job-name a", peer_addresses(1)[0]));
        let run = || sandbox.run(&format!("{peer} --keep-state --force -o out 0.fq"));
        make_folder(sandbox, "out/state", NEIGHBOUR, 0o777);
        run();
        let node = sandbox.path("out/state/job-*/node-0");
        let [job, node] = [node.parent().unwrap(), &node].map(|it| it.to_str().unwrap());
        for (owner_of_job, owner_of_node) in [(USER, USER), (USER, NEIGHBOUR), (NEIGHBOUR, NEIGHBOUR)] {
            fs::remove_dir_all(sandbox.path("out/state")).unwrap();
            make_folder(sandbox, "out/state", NEIGHBOUR, 0o777);
            make_folder(sandbox, job, owner_of_job, if owner_of_job == USER { 0o755 } else { 0o777 });
            make_folder(sandbox, node, owner_of_node, 0o777);
            run();
            let (mode, is_empty) = (fs::metadata(node).unwrap().mode() & 0o777, sandbox.list(node).is_empty());
            assert_eq!((mode, is_empty), if owner_of_node == USER { (0o700, false) } else { (0o777, true) });
        }
    });
}

#[test]
fn no_link_in_a_nodes_folder_is_followed() {
    beside_a_neighbour(STICKY, |sandbox| {
        sandbox.run(&format!("{ASSEMBLE} --keep-state -o out 0.fq"));
        for name in ["out/state/job-*/node-0/manifest-0", "out/state/job-*/node-0/manifest-1"] {
            let _ = fs::remove_file(sandbox.path(name));
            link(sandbox, name, "home/thesis", USER);
        }
        let output = sandbox.command(&format!("{ASSEMBLE} --force -o out 0.fq")).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("is a link, which thresh does not follow"));
    });
}

#[test]
fn a_secret_that_another_user_has_chosen_is_refused() {
    for args in ["--state-dir out -o out", "--secret-file out/secret -o out"] {
        beside_a_neighbour(PROJECT, |sandbox| {
            link(sandbox, "out/secret", "/proc/self/mountstats", NEIGHBOUR);
            is_refused(sandbox, args, &["out/secret", "another user"]);
            // The user's own files will not do either, if the neighbour knows what they hold.
            write(sandbox, "out/list", "127.0.0.1:7000\n127.0.0.1:7001\n127.0.0.1:7002\n", USER, 0o600);
            neighbour_renames(sandbox, "out/list", "out/secret");
            is_refused(sandbox, args, &["does not look like a secret", "openssl rand"]);
        });
    }
}

#[test]
fn a_forged_receipt_or_mark_costs_the_user_no_file() {
    beside_a_neighbour(STICKY, |sandbox| {
        write(sandbox, "out/notes", THESIS, USER, 0o600);
        write(sandbox, "out/thresh-assembly.json", &forged_receipt(&sandbox.path("out"), &["notes"]), NEIGHBOUR, 0o644);
        is_refused(sandbox, "-o out", &["thresh-assembly.json belongs to another user", "choose another OUT"]);
        assert_eq!(sandbox.read("out/notes"), THESIS);

        write(sandbox, "out/peers", THESIS, USER, 0o644);
        write(sandbox, &format!("out/{}", forged_mark("peers", THESIS)), "", NEIGHBOUR, 0o644);
        is_refused(sandbox, "--state-dir out -o other", &["peers was not made by thresh"]);
        assert_eq!(sandbox.read("out/peers"), THESIS);
    });
}

/// The neighbour can rename the folder, but could not empty it.
#[test]
fn a_folder_of_the_users_is_not_deleted_under_the_name_of_a_draft() {
    beside_a_neighbour(PROJECT, |sandbox| {
        make_folder(sandbox, "out/drawer", USER, 0o700);
        write(sandbox, "out/drawer/notes", THESIS, USER, 0o600);
        let draft = format!("out/{}", forged_name(".draft-", &[1, 2, 3], "swap"));
        neighbour_renames(sandbox, "out/drawer", &draft);
        sandbox.run(&format!("{ASSEMBLE} -o out 0.fq"));
        assert_eq!(sandbox.read(&format!("{draft}/notes")), THESIS);
    });
}

#[test]
fn another_users_drafts_are_neither_deleted_nor_in_the_way() {
    for mode in [STICKY, PROJECT] {
        beside_a_neighbour(mode, |sandbox| {
            let names = [".draft-", "part-"].map(|it| format!("out/{}", forged_name(it, &[1, 2, 3], "contigs.fa")));
            names.iter().for_each(|name| write(sandbox, name, "theirs", NEIGHBOUR, 0o644));
            for parts in ["", "--parts"] {
                sandbox.run(&format!("{ASSEMBLE} --force {parts} -o out 0.fq"));
            }
            assert_eq!(names.map(|name| sandbox.read(&name)), ["theirs"; 2]);
        });
    }
}

#[test]
fn out_and_the_state_may_be_links_of_the_users_but_not_of_another() {
    beside_a_neighbour(STICKY, |sandbox| {
        link(sandbox, "out/theirs", "home", NEIGHBOUR);
        link(sandbox, "out/state", "home", NEIGHBOUR);
        link(sandbox, "indirect", "out/theirs", USER);
        for args in ["-o out/theirs", "-o out/theirs/", "-o indirect", "-o out", "--state-dir out/theirs -o out"] {
            is_refused(sandbox, args, &["is a link that another user", "name that"]);
        }
        make_folder(sandbox, "out/run", USER, 0o755);
        link(sandbox, "mine", "out/run", USER);
        for state in ["", "--state-dir mine"] {
            sandbox.run(&format!("{ASSEMBLE} --force {state} -o mine 0.fq"));
        }
        assert!(sandbox.path("out/run/contigs.fa").is_file());
    });
}

#[test]
fn another_users_link_above_out_or_the_state_is_refused() {
    beside_a_neighbour(STICKY, |sandbox| {
        link(sandbox, "out/theirs", "home", NEIGHBOUR);
        link(sandbox, "mine", "out", USER);
        for args in ["-o out/theirs/run", "-o mine/theirs/a/b", "--state-dir out/theirs/a/b -o out"] {
            is_refused(sandbox, args, &["theirs is a link that another user", "name that"]);
        }
        sandbox.run(&format!("{ASSEMBLE} --state-dir mine/a/state -o mine/b/../run 0.fq"));
        assert!(sandbox.path("out/run/contigs.fa").is_file());
    });
}

#[test]
fn a_groups_project_folder_works_and_its_members_can_read_the_results_but_not_change_them() {
    beside_a_neighbour(PROJECT, |sandbox| {
        for args in ["--keep-state -o out/run", "--force -o out/run", "--state-dir out -o out", "--force -o out"] {
            let mut command = sandbox.command(&format!("{ASSEMBLE} {args} 0.fq"));
            // SAFETY: `umask` may be called between fork and exec.
            unsafe { command.pre_exec(|| Ok(_ = libc::umask(0o002))) };
            assert!(sandbox.spawn(&mut command).0.wait().unwrap().success(), "{args}");
        }
        for name in ["out/contigs.fa", "out/thresh-assembly.json"] {
            assert_eq!(sandbox.path(name).metadata().unwrap().mode() & 0o777, 0o644, "{name}");
        }
    });
}

#[test]
fn contigs_that_another_user_has_exchanged_do_not_pass_the_check() {
    beside_a_neighbour(PROJECT, |sandbox| {
        let (args, contigs) = (format!("{ASSEMBLE} -o out 0.fq"), sandbox.path("out/contigs.fa"));
        sandbox.run(&args);
        sandbox.run(&args.replace("assemble", "check"));
        let real = contigs.metadata().unwrap();
        acting_as(NEIGHBOUR, || {
            fs::remove_file(&contigs).unwrap();
            fs::write(&contigs, "A".repeat(real.len() as usize)).unwrap();
            fs::File::open(&contigs).unwrap().set_modified(real.modified().unwrap()).unwrap();
        });
        assert!(sandbox.fail(&args.replace("assemble", "check")).contains("contigs.fa belongs to another user"));
    });
}

#[test]
fn a_node_keeps_to_its_own_folder_if_another_takes_that_name_meanwhile() {
    beside_a_neighbour(PROJECT, |sandbox| {
        let mut job = sandbox.start(&format!("{ASSEMBLE} --state-dir out --stream s -o out"));
        sandbox.wait_for_members("--state-dir out", 3);
        let folder = format!("out/{}", sandbox.list("out").into_iter().find(|it| it.starts_with("job-")).unwrap());
        neighbour_renames(sandbox, &folder, "out/aside");
        [&folder, &format!("{folder}/node-0")].into_iter().for_each(|it| make_folder(sandbox, it, NEIGHBOUR, 0o777));
        let traps = ["manifest-0", "manifest-1"];
        traps.iter().for_each(|name| link(sandbox, &format!("{folder}/node-0/{name}"), "home/thesis", NEIGHBOUR));
        sandbox.run("submit --state-dir out --stream s 0.fq");
        assert!(job.0.wait().unwrap().success());
        assert_eq!(sandbox.list("out/job-*/node-0").len(), traps.len(), "the neighbour has been given saved reads");
    });
}

#[test]
fn a_matrix_follows_a_neighbours_link_only_to_what_they_could_read() {
    beside_a_neighbour(PROJECT, |sandbox| {
        sandbox.write("sheet", "a,table");
        sandbox.run("count -t 1 -k 21 -o table 0.fq");
        sandbox.run("matrix -t 1 --samples sheet -o group");
        make_folder(sandbox, "theirs", NEIGHBOUR, 0o755);
        for name in ["run.json", "kmers.table"] {
            link(sandbox, &format!("theirs/{name}"), &format!("group/{name}"), NEIGHBOUR);
        }
        link(sandbox, "out/linked", "theirs", NEIGHBOUR);
        make_folder(sandbox, "closed", USER, 0o700);
        write(sandbox, "closed/notes", THESIS, USER, 0o644);
        write(sandbox, "secret", THESIS, USER, 0o600);
        link(sandbox, "own-link", "secret", USER);
        sandbox.write("sheet", "all,out/linked");
        for private in ["home/thesis", "closed/notes", "secret", "own-link"] {
            link(sandbox, "theirs/kmers.names", private, NEIGHBOUR);
            let complaint = sandbox.fail("matrix -t 1 --samples sheet -o all");
            assert!(complaint.contains("kmers.names is a link that another user"), "{private}: {complaint}");
            fs::remove_file(sandbox.path("theirs/kmers.names")).unwrap();
        }
        link(sandbox, "theirs/kmers.names", "group/kmers.names", NEIGHBOUR);
        sandbox.run("matrix -t 1 --samples sheet -o all");
        assert_eq!(sandbox.read("all/kmers.names"), "a\n");
    });
}
