//! The tasks of `srun`, started by hand with the environment that Slurm gives them.

mod common;

use common::Sandbox;

const OPTIONS: &str = "-k 31 --min-count 1 --unitigs -t 1";

fn run_step(sandbox: &Sandbox, step: usize, args: &str) {
    let start = |task: usize| {
        let mut command = sandbox.command(&format!("assemble {OPTIONS} {args}"));
        command.envs([("SLURM_JOB_ID", "1"), ("SLURM_NODEID", "0")]);
        command.envs([("SLURM_STEP_NUM_TASKS", "3"), ("SLURM_STEP_TASKS_PER_NODE", "3")]);
        command.envs([("SLURM_STEP_ID", step.to_string()), ("SLURM_PROCID", task.to_string())]);
        sandbox.spawn(&mut command)
    };
    for mut task in [0, 1, 2].map(start) {
        assert!(task.0.wait().unwrap().success());
    }
}

#[test]
fn a_job_that_starts_afresh_does_not_use_the_batches_of_a_file_that_has_changed_in_the_middle() {
    let sandbox = Sandbox::new();
    let file = &sandbox.simulate("--genome-size 50k")[0];
    let args = format!("--keep-state --state-dir scratch --batch-size 64K -o out {file}");
    run_step(&sandbox, 0, &args);
    std::fs::remove_file(sandbox.path("out/contigs.fa")).unwrap();
    for task in [1, 2] {
        std::fs::remove_dir_all(sandbox.path(&format!("scratch/node-{task}"))).unwrap();
    }

    let mut lines: Vec<_> = sandbox.read(file).lines().map(str::to_owned).collect();
    (1000..5000).for_each(|read| lines[4 * read + 1] = "A".repeat(150));
    sandbox.write(file, lines.join("\n") + "\n");
    run_step(&sandbox, 1, &args);
    sandbox.run(&format!("reference {OPTIONS} -o expected {file}"));
    sandbox.assert_same("out", "expected", "after a fresh start");
}
