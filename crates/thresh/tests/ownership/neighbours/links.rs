//! A neighbour's link is followed only for reading, and only to what they could read.

use std::os::unix::fs::{chown, lchown};
use std::process::Command;

use super::*;

const REFUSAL: &str = "is a link that another user";
/// The neighbour is not in this one.
const OTHER_GROUP: u32 = 61_005;

/// Runs a line of bash as the user, in a namespace that maps nobody else. Gives the complaint if it fails.
pub fn in_container(sandbox: &Sandbox, line: &str) -> Result<(), String> {
    let mut command = Command::new("unshare");
    command.args(["--user", "--map-current-user", "bash", "-c", &format!("\"$0\" {line}")]);
    command.arg(sandbox.command("").get_program()).uid(USER).gid(GROUP).current_dir(sandbox.path(""));
    let output = command.output().unwrap();
    if output.status.success() { Ok(()) } else { Err(String::from_utf8_lossy(&output.stderr).into_owned()) }
}

pub fn has_containers(sandbox: &Sandbox) -> bool {
    let skip = |reason: &String| crate::common::skip_for_want_of(&format!("user namespaces: {reason}"));
    in_container(sandbox, "--version").inspect_err(skip).is_ok()
}

#[test]
fn no_command_reads_a_private_file_through_a_neighbours_link() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "closed", USER, 0o700);
        write(sandbox, "closed/private.fa", &format!(">work\n{}\n", "ACGGT".repeat(30)), USER, 0o644);
        link(sandbox, "out/text", "home/thesis", NEIGHBOUR);
        link(sandbox, "out/their.fa", "closed/private.fa", NEIGHBOUR);
        link(sandbox, "out/folder", "closed", NEIGHBOUR);
        link(sandbox, "out/input", "/dev/stdin", NEIGHBOUR);
        link(sandbox, "out/process", "/proc/self/maps", NEIGHBOUR);
        sandbox.run("count -t 1 -k 21 -o table 0.fq");
        for args in [
            "assemble -t 1 -o a --list out/text",
            "assemble -t 1 -o a --list out/input",
            "assemble -t 1 -o a --list out/process",
            "assemble -t 1 -o a --peers @out/text --rank 0 --job-name a 0.fq",
            "assemble -t 1 -o a out/their.fa",
            "count -t 1 -o a out/folder/private.fa",
            "evaluate -t 1 -o a --assembly out/their.fa 0.fq",
            "reference -o a out/their.fa",
            "plan out/their.fa",
            "matrix -t 1 -o a --samples out/text",
            "dump table --seqs out/their.fa",
        ] {
            let complaint = sandbox.fail(args);
            assert!(complaint.contains(REFUSAL) && !complaint.contains("Three"), "{args}: {complaint}");
        }
    });
}

#[test]
fn a_neighbours_link_is_followed_as_far_as_modes_groups_and_access_lists_let_them_read() {
    let list = |neighbour: u16, group: u16| {
        Some(access_list([(1, 6, 0), (2, neighbour, NEIGHBOUR), (4, group, 0), (0x10, 4, 0), (0x20, 0, 0)]))
    };
    beside_a_neighbour(STICKY, |sandbox| {
        link(sandbox, "out/reads.fq", "shared.fq", NEIGHBOUR);
        for (owner, group, mode, list, is_followed) in [
            (NEIGHBOUR, OTHER_GROUP, 0o644, None, true),
            (USER, GROUP, 0o640, None, true),
            (USER, OTHER_GROUP, 0o644, None, true),
            (USER, OTHER_GROUP, 0o640, None, false),
            (USER, GROUP, 0o604, None, false),
            (USER, OTHER_GROUP, 0o640, list(4, 0), true),
            (USER, GROUP, 0o640, list(0, 4), false),
        ] {
            let (path, case) = (sandbox.path("shared.fq"), format!("{owner}:{group} {mode:o} {list:?}"));
            write(sandbox, "shared.fq", &sandbox.read("0.fq"), owner, mode);
            chown(&path, None, Some(group)).unwrap();
            let set = |it: Vec<u8>| {
                rustix::fs::setxattr(&path, "system.posix_acl_access", &it, rustix::fs::XattrFlags::empty())
            };
            if list.map(set) != Some(Err(rustix::io::Errno::OPNOTSUPP)) {
                assert_eq!(acting_as(NEIGHBOUR, || fs::read(&path).is_ok()), is_followed, "{case}");
                let output = sandbox.command("count -t 1 -k 21 --force -o table out/reads.fq").output().unwrap();
                let is_refused = String::from_utf8_lossy(&output.stderr).contains(REFUSAL);
                assert_eq!((output.status.success(), is_refused), (is_followed, !is_followed), "{case}");
            }
            fs::remove_file(path).unwrap();
        }
    });
}

#[test]
fn a_container_takes_no_neighbour_for_root_and_still_reads_pipes_and_shared_reads() {
    beside_a_neighbour(STICKY, |sandbox| {
        if !has_containers(sandbox) {
            return;
        }
        make_folder(sandbox, "out/theirs", NEIGHBOUR, 0o755);
        link(sandbox, "out/theirs/run", "home", NEIGHBOUR);
        for args in ["-o out/theirs/run", "-o a --state-dir out/theirs/run", "-o a --list out/theirs/run/thesis"] {
            let complaint = in_container(sandbox, &format!("{ASSEMBLE} {args} 0.fq")).unwrap_err();
            assert!(complaint.contains(REFUSAL), "{args}: {complaint}");
        }
        write(sandbox, "out/theirs/reads.fq", &sandbox.read("0.fq"), NEIGHBOUR, 0o640);
        link(sandbox, "out/reads.fq", "out/theirs/reads.fq", NEIGHBOUR);
        in_container(sandbox, &format!("{ASSEMBLE} -o shared out/reads.fq")).unwrap();
        in_container(sandbox, &format!("{ASSEMBLE} -o piped <(cat 0.fq)")).unwrap();
        sandbox.assert_same("piped", "shared", "in a container");
    });
}

#[test]
fn a_container_follows_the_sites_links_but_none_that_hides_a_name_of_the_users() {
    beside_a_neighbour(PROJECT, |sandbox| {
        if !has_containers(sandbox) {
            return;
        }
        ["site", "disk", "out/below"].iter().for_each(|name| make_folder(sandbox, name, 0, 0o755));
        make_folder(sandbox, "disk/user", USER, 0o700);
        write(sandbox, "disk/user/reads.fq", &sandbox.read("0.fq"), USER, 0o600);
        link(sandbox, "mine", "disk", USER);
        write(sandbox, "out/ours.fq", &sandbox.read("0.fq"), USER, 0o640);
        link(sandbox, "out/members.fq", "out/ours.fq", NEIGHBOUR);
        in_container(sandbox, "count -t 1 -k 21 -o table out/members.fq").unwrap();
        // These are root's, but a container shows a neighbour's just so.
        for (name, target, folder, is_followed) in [
            ("site/scratch", "../disk", "site/scratch/user", true),
            ("site/user", "scratch/user", "site/user", true),
            ("disk/alias", "user", "disk/alias", true),
            ("site/run", "../disk/user", "site/run", false),
            ("site/chain", "user", "site/chain", false),
            ("site/borrowed", "../mine", "site/borrowed/user", false),
            ("out/below/scratch", "../../disk", "out/below/scratch/user", false),
        ] {
            symlink(target, sandbox.path(name)).unwrap();
            give(&sandbox.path(""), 0, STICKY);
            for args in [format!("-o table {folder}/reads.fq"), format!("-o {folder}/table 0.fq")] {
                let result = in_container(sandbox, &format!("count -t 1 -k 21 --force {args}"));
                assert!(
                    result.as_ref().map_or_else(|it| !is_followed && it.contains(REFUSAL), |()| is_followed),
                    "{args}: {result:?}"
                );
            }
        }
    });
}

#[test]
fn a_container_replaces_a_result_behind_such_a_link_only_if_it_was_made_by_that_path() {
    beside_a_neighbour(STICKY, |sandbox| {
        if !has_containers(sandbox) {
            return;
        }
        ["site", "disk"].iter().for_each(|name| make_folder(sandbox, name, 0, 0o755));
        make_folder(sandbox, "disk/user", USER, 0o700);
        symlink("../disk", sandbox.path("site/data")).unwrap();
        give(&sandbox.path(""), 0, STICKY);
        let count = |args: &str| in_container(sandbox, &format!("count -t 1 --force {args}"));
        write(sandbox, "1.fq", &sandbox.read("0.fq").repeat(2), USER, 0o644);
        count("-o disk/user/real 0.fq").unwrap();
        let before = sandbox.read("disk/user/real/spectrum.tsv");
        assert!(count("-o site/data/user/real 1.fq").unwrap_err().contains("disk/user/real, name that"));
        assert_eq!(sandbox.read("disk/user/real/spectrum.tsv"), before);
        for out in ["site/data/user/linked 0.fq", "site/data/user/linked/ 1.fq", "disk/user/linked 0.fq"] {
            count(&format!("-o {out}")).unwrap();
        }
        for reads in ["0.fq", "1.fq"] {
            in_container(sandbox, &format!("reference -k 21 --force -o site/data/user/reference {reads}")).unwrap();
        }
    });
}

#[test]
fn a_guests_link_does_not_borrow_the_group_of_its_folder() {
    /// This user has an account, and the other guest has none.
    const DAEMON: u32 = 1;
    beside_a_neighbour(PROJECT, |sandbox| {
        write(sandbox, "embargoed.fq", &sandbox.read("0.fq"), USER, 0o640);
        // The second link has been moved out of a folder that has lent it the group.
        for (guest, mode) in [(61_003, 0o2750), (DAEMON, 0o750)] {
            make_folder(sandbox, &guest.to_string(), guest, mode);
            let name = format!("{guest}/reads.fq");
            symlink("../embargoed.fq", sandbox.path(&name)).unwrap();
            lchown(sandbox.path(&name), Some(guest), Some(GROUP)).unwrap();
            assert!(sandbox.fail(&format!("count -t 1 -k 21 -o table {name}")).contains(REFUSAL));
        }
        link(sandbox, "out/reads.fq", "embargoed.fq", NEIGHBOUR);
        sandbox.run("count -t 1 -k 21 -o table out/reads.fq");
        // The account has this group, though the link has another.
        chown(sandbox.path("embargoed.fq"), None, Some(DAEMON)).unwrap();
        sandbox.run(&format!("count -t 1 -k 21 -o other {DAEMON}/reads.fq"));
    });
}

#[test]
fn no_secret_is_made_or_read_through_a_neighbours_link_above_it() {
    beside_a_neighbour(STICKY, |sandbox| {
        link(sandbox, "out/keys", "home", NEIGHBOUR);
        for name in ["secret", "thesis"] {
            is_refused(sandbox, &format!("--secret-file out/keys/{name} -o a"), &[REFUSAL]);
        }
    });
}

#[test]
fn a_neighbours_manifest_cannot_name_a_private_file_as_a_part() {
    beside_a_neighbour(STICKY, |sandbox| {
        make_folder(sandbox, "closed", USER, 0o700);
        sandbox.run(&format!("{ASSEMBLE} --parts -o closed 0.fq"));
        let manifest = sandbox.read("closed/manifest.json").replace("\"part-", "\"../closed/part-");
        write(sandbox, "out/manifest.json", &manifest, NEIGHBOUR, 0o644);
        assert!(sandbox.fail("evaluate -t 1 -o judged --assembly out/contigs.fa 0.fq").contains("out/contigs.fa"));
    });
}
