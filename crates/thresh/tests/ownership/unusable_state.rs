//! State that cannot be used does not count as absent, since other reads would then take the place of acknowledged ones.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use crate::common::users::{NEIGHBOUR, STICKY, TwoUsers, USER, give};
use crate::common::{Running, Sandbox, codes, until};

const JOB: &str = "assemble -k 21 --min-count 1 --unitigs -t 1 --job-name s --stream s --pause-limit 20 -o out";

/// Leaves a job killed that has acknowledged `0.fq`, and gives its folder.
fn interrupted(start: impl Fn(&Sandbox) -> Vec<Running>) -> (Sandbox, PathBuf) {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let job = start(&sandbox);
    sandbox.wait_for_members("-o out --secret-file secret", 2);
    sandbox.run("submit -o out --secret-file secret --stream s --no-close 0.fq");
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());
    let folder = sandbox.node_folders("out/state")[0].parent().unwrap().to_owned();
    (sandbox, folder)
}

fn local(sandbox: &Sandbox) -> Vec<Running> {
    vec![sandbox.start(&format!("{JOB} --secret-file secret"))]
}

#[test]
fn a_jobs_folder_that_has_been_moved_is_refused_by_name() {
    let (sandbox, folder) = interrupted(local);
    fs::rename(&folder, sandbox.path("larger")).unwrap();
    assert!(sandbox.fail(&format!("{JOB} --state-dir larger")).contains("has been renamed"));
    std::os::unix::fs::symlink(sandbox.path("larger"), &folder).unwrap();
    assert!(sandbox.fail(JOB).contains("is a link"));
}

#[test]
fn no_job_begins_beside_acknowledged_reads_whose_manifests_are_all_damaged() {
    let launchers: [fn(&Sandbox, usize) -> Vec<Running>; 3] = [
        |sandbox, _| local(sandbox),
        |sandbox, _| sandbox.start_peers(JOB, &["", ""]),
        |sandbox, step| {
            sandbox
                .tasks(step, &[0, 1], &format!("{JOB} --secret-file secret"))
                .iter_mut()
                .map(|it| sandbox.spawn(it))
                .collect()
        },
    ];
    for start in launchers {
        let (sandbox, _) = interrupted(|sandbox| start(sandbox, 0));
        for (folder, number) in sandbox.node_folders("out/state").iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let path = folder.join(format!("manifest-{number}"));
            let Ok(mut bytes) = fs::read(&path) else { continue };
            bytes.iter_mut().rev().take(1).for_each(|it| *it ^= 1);
            fs::write(path, bytes).unwrap();
        }
        assert!(codes(start(&sandbox, 1)).iter().all(|&code| code == 1));
        assert!(sandbox.logs().contains("are lost or damaged"));
    }
}

#[test]
fn a_job_resumes_though_a_digit_has_changed_in_one_record() {
    let (sandbox, _) = interrupted(local);
    let record = "out/state/job-*/node-0/record.json";
    sandbox.write(record, sandbox.read(record).replace(r#""nodes":2"#, r#""nodes":0"#));
    let job = local(&sandbox);
    sandbox.run("submit -o out --secret-file secret --timeout 30 --stream s 0.fq");
    assert_eq!(codes(job), [0]);
}

#[test]
fn a_jobs_folder_that_has_got_another_owner_is_told_from_a_colleagues() {
    let Some(users) = TwoUsers::if_root() else { return };
    let (sandbox, command) = (users.sandbox(), format!("{JOB} --state-dir scratch"));
    sandbox.write_shares_of_reads(1);
    for (folder, owner, mode) in [("scratch", 0, STICKY), ("scratch/job-0123456789abcdef", NEIGHBOUR, 0o700)] {
        fs::create_dir(sandbox.path(folder)).unwrap();
        give(&sandbox.path(folder), owner, mode);
    }
    let job = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir scratch", 2);
    sandbox.run("submit --state-dir scratch --stream s --no-close 0.fq");
    drop(job);
    until("the nodes to die", || sandbox.processes().is_empty());
    give(sandbox.node_folders("scratch")[0].parent().unwrap(), 0, 0o700);
    (0..2).for_each(|_| assert!(sandbox.fail(&command).contains("belongs to another user")));
}

#[test]
fn a_colleagues_job_is_passed_over_though_containers_show_both_users_as_root() {
    let Some(users) = TwoUsers::if_root() else { return };
    let sandbox = users.sandbox();
    sandbox.write_shares_of_reads(1);
    give(&sandbox.path(""), 0, STICKY);
    for user in [NEIGHBOUR, USER] {
        let tasks = sandbox.tasks(
            0,
            &[1, 2],
            &format!("assemble -k 21 --unitigs -t 1 --keep-state --state-dir . -o {user} 0.fq"),
        );
        let start = |task: &Command| {
            let mut command = Command::new("unshare");
            command.arg("--map-root-user").arg(task.get_program()).args(task.get_args()).uid(user).gid(user);
            command.envs(task.get_envs().filter_map(|(name, value)| Some((name, value?))));
            sandbox.spawn(command.current_dir(sandbox.path("")))
        };
        assert_eq!(codes(tasks.iter().map(start).collect()), [0; 2]);
    }
}
