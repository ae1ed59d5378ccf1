//! A job that has been stopped publishes nothing, and none publishes into another folder than it began with.

use std::fs;

use crate::common::{Sandbox, codes};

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
