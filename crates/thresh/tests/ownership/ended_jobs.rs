//! A job that has been stopped publishes nothing, and none publishes into another folder than it began with.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use crate::common::{Running, Sandbox, codes};

const JOB: &str = "assemble -k 21 --min-count 1 --unitigs -t 1 --stream s --state-dir state -o out";

fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox
}

#[test]
fn a_job_does_not_publish_into_an_out_that_has_been_made_for_the_next() {
    let sandbox = sandbox();
    let job = sandbox.start(JOB);
    sandbox.wait_for_members("--state-dir state", 2);
    fs::rename(sandbox.path("out"), sandbox.path("first")).unwrap();
    fs::create_dir(sandbox.path("out")).unwrap();
    sandbox.run("submit --state-dir state --stream s 0.fq");
    assert_eq!((codes(vec![job]), sandbox.list("out")), (vec![75], Vec::new()));
    sandbox.run(&format!("{JOB} --use-saved-pipes"));
}

#[test]
fn a_stop_is_noted_in_out_until_a_later_run_succeeds() {
    let (sandbox, command) = (sandbox(), format!("{JOB} --run-id 7"));
    let is_noted = || thresh_files::stops::have_ended(&sandbox.path("out"), "run 7").unwrap();
    let job = sandbox.start(&command);
    sandbox.wait_for_members("--state-dir state", 2);
    sandbox.run("stop --state-dir state");
    assert!(codes(vec![job]) == [1] && is_noted());
    let job = sandbox.start(&command);
    sandbox.run("submit --state-dir state --stream s 0.fq");
    assert!(codes(vec![job]) == [0] && !is_noted());
}

/// Has a job of three peers succeed while the last is paused, and gives that.
fn paused_peer(sandbox: &Sandbox) -> Running {
    let mut peers = sandbox.start_peers(&format!("{JOB} --job-name s").replace("state -o", "state# -o"), &[""; 3]);
    sandbox.wait_for_members("--state-dir state0 --secret-file secret", 3);
    let last = peers.pop().unwrap();
    kill_process(Pid::from_child(&last.0), Signal::STOP).unwrap();
    sandbox.run("submit --state-dir state0 --secret-file secret --stream s 0.fq");
    assert_eq!(codes(peers), [0, 0]);
    last
}

#[test]
fn a_node_that_wakes_does_not_take_back_what_the_next_command_has_given_up() {
    let (sandbox, next) = (sandbox(), format!("{JOB} --job-name s --force"));
    let late = paused_peer(&sandbox);
    let _next = sandbox.start_peers(&next, &[""; 2]);
    sandbox.wait_for_members("--state-dir state --secret-file secret", 2);
    kill_process(Pid::from_child(&late.0), Signal::CONT).unwrap();
    codes(vec![late]);
    assert!(sandbox.fail(&next.replace("assemble", "check")).contains("has not succeeded"));
}

/// The note is that of a node which has heard of a stop that these have missed.
#[test]
fn a_process_that_a_note_of_a_stop_names_publishes_nothing() {
    let sandbox = sandbox();
    let job = sandbox.start(JOB);
    sandbox.wait_for_members("--state-dir state", 2);
    sandbox.run("submit --state-dir state --stream s --no-close 0.fq");
    let manifests =
        [0, 1].map(|it| fs::read(sandbox.path(&format!("state/job-*/node-0/manifest-{it}"))).unwrap_or_default());
    let text = String::from_utf8_lossy(&manifests.concat()).into_owned();
    let processes = text.split(r#""incarnation":"#).filter_map(|it| it.split(',').next()?.parse::<u64>().ok());
    thresh_files::stops::note(&sandbox.path("out"), &Vec::from_iter(processes.map(|it| format!("process {it:016x}"))))
        .unwrap();
    sandbox.run("submit --state-dir state --stream s 0.fq");
    assert!(codes(vec![job]) == [1] && !sandbox.path("out/contigs.fa").exists());
}

#[test]
fn a_stop_is_noted_in_an_out_that_is_full() {
    let sandbox = sandbox();
    sandbox.run_with_own_mounts(&format!(
        "mkdir out && mount -t tmpfs -o size=1m,mode=755 none out || exit; thresh {JOB} --run-id 7 &
         until thresh submit --state-dir state --stream s --no-close 0.fq; do :; done
         cat /dev/zero > out/filler; thresh stop --state-dir state; wait; cp -a out copy"
    ));
    assert!(thresh_files::stops::have_ended(&sandbox.path("copy"), "run 7").unwrap());
}
