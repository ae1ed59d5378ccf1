//! A backup costs no job that would succeed without it.

use super::{OPTIONS, STREAMS, sandbox};
use crate::common::{Running, Sandbox, codes};

/// The scratch space of every host hangs for as long as there is a file `frozen`.
fn start(sandbox: &Sandbox, step: usize) -> Vec<Running> {
    let start = |mut task| {
        sandbox.on_filesystem(&mut task, "nfs4").env("FROZEN", "/host-").env("FROZEN_WHILE", sandbox.path("frozen"));
        sandbox.spawn(&mut task)
    };
    let tasks = sandbox.tasks(step, &[1, 2, 3], &format!("assemble {OPTIONS} {STREAMS}"));
    let tasks = tasks.into_iter().map(start).collect();
    sandbox.wait_for_members("-o out", 3);
    tasks
}

/// The job is resumed once. Its scratch space hangs from the moment with this number on.
fn succeeds_if_frozen_at(moment: usize) {
    let sandbox = sandbox();
    let pass = |now| (now == moment).then(|| sandbox.write("frozen", ""));
    pass(0);
    let tasks = start(&sandbox, 0);
    pass(1);
    sandbox.run("submit -o out --stream early 0.fq");
    drop(tasks);
    let tasks = start(&sandbox, 1);
    pass(2);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
    assert!(sandbox.logs().contains("keeps no backup"));
    sandbox.assert_same("out", "expected", "without backups");
}

#[test]
fn a_job_does_without_scratch_space_that_hangs_from_the_start() {
    succeeds_if_frozen_at(0);
}

#[test]
fn a_job_gives_up_a_backup_that_hangs() {
    succeeds_if_frozen_at(1);
}

#[test]
fn so_does_one_that_has_read_its_earlier_batches_there() {
    succeeds_if_frozen_at(2);
}

#[test]
fn so_does_one_of_which_a_task_has_never_started() {
    let sandbox = sandbox();
    let mut tasks = sandbox.tasks(0, &[1, 2, 3], &format!("assemble {OPTIONS} {STREAMS}"));
    let first = Vec::from_iter(tasks[..2].iter_mut().map(|task| sandbox.spawn(task)));
    sandbox.wait_for_members("-o out", 2);
    sandbox.run("submit -o out --stream early 0.fq");
    drop(first);
    sandbox.write("frozen", "");
    let tasks = start(&sandbox, 1);
    sandbox.run("submit -o out --stream late 1.fq");
    assert_eq!(codes(tasks), [0; 3]);
}

#[test]
fn spills_for_which_the_scratch_space_has_no_room_go_to_out() {
    let sandbox = Sandbox::new();
    let reads = format!("-1 {}", sandbox.simulate("--profile skew --genome-size 3M").join(" -2 "));
    let refusal = sandbox.fail(&format!("assemble {OPTIONS} -o refused --nodes 1 --memory 8M {reads}"));
    let least = refusal.split("at least ").nth(1).and_then(|it| it.split_once('M')).expect(&refusal).0;
    let args = format!(
        "assemble {OPTIONS} -o out --stream s --pause-limit 20 --memory {}M",
        least.parse::<u64>().unwrap() + 8
    );
    let start = |mut task| sandbox.spawn(sandbox.on_filesystem(&mut task, "nfs4").env("NO_ROOM_FOR_SPILLS", "/host-"));
    let tasks = Vec::from_iter(sandbox.tasks(0, &[1, 2], &args).into_iter().map(start));
    sandbox.wait_for_members("-o out", 2);
    sandbox.run(&format!("submit -o out --stream s {reads}"));
    assert_eq!(codes(tasks), [0; 2]);
    assert!(sandbox.json("out/run.json")["per_node"][0]["spilled_bytes"].as_u64() > Some(2 << 20));
    sandbox.run(&format!("reference {OPTIONS} -o expected {reads}"));
    sandbox.assert_same("out", "expected", "with spills in two places");
}
