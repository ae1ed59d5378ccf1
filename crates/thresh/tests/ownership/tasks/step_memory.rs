//! How tasks of `srun` learn and share their step's memory.

use super::{OPTIONS, codes, sandbox};

#[test]
fn the_memory_of_a_step_is_kept_though_the_controller_is_slow_to_tell_it() {
    let sandbox = sandbox();
    // A script that this process had written could be busy, since another thread may have forked meanwhile.
    std::os::unix::fs::symlink("/bin/sh", sandbox.path("scontrol")).unwrap();
    sandbox.write("show", "sleep 6; echo TRES=cpu=2,mem=500M,node=1");
    let path = format!("{}:{}", sandbox.path("").display(), std::env::var("PATH").unwrap());
    let mut tasks = sandbox.tasks(0, &[0; 2], &format!("assemble {OPTIONS} --log debug -o out 0.fq 1.fq"));
    let tasks = tasks.iter_mut().map(|task| sandbox.spawn(task.env("PATH", &path).env("SLURM_CPUS_ON_NODE", "2")));
    assert_eq!(codes(tasks.collect()), [0; 2]);
    let logs = sandbox.list("").into_iter().filter(|name| name.starts_with("process-"));
    assert_eq!(logs.filter(|name| sandbox.read(name).contains("has 1 threads and 225 MiB")).count(), 2);
}

/// The step may have 600M on each host, or 120M for each core.
#[test]
fn a_host_with_most_of_the_cores_takes_the_lesser_share_of_its_step_unless_it_is_told_otherwise() {
    let sandbox = sandbox();
    std::os::unix::fs::symlink("/bin/sh", sandbox.path("scontrol")).unwrap();
    sandbox.write("show", "echo TRES=cpu=10,mem=1200M,node=2 MinMemoryNode=2G");
    let path = format!("{}:{}", sandbox.path("").display(), std::env::var("PATH").unwrap());
    for (step, memory, expected) in [(0, "", "and 270 MiB"), (1, "--memory 900M", "and 900 MiB")] {
        let command = format!("assemble {OPTIONS} --log debug {memory} -o out{step} 0.fq 1.fq");
        let mut tasks = sandbox.tasks(step, &[0; 2], &command);
        let tasks = tasks.iter_mut().map(|task| sandbox.spawn(task.env("PATH", &path).env("SLURM_CPUS_ON_NODE", "8")));
        assert_eq!(codes(tasks.collect()), [0; 2]);
        let logs = sandbox.list("").into_iter().filter(|name| name.starts_with("process-"));
        assert_eq!(logs.filter(|name| sandbox.read(name).contains(expected)).count(), 2);
    }
}

#[test]
fn a_task_warns_if_the_controller_fails_to_tell_the_memory_of_its_step() {
    let sandbox = sandbox();
    std::os::unix::fs::symlink("/bin/false", sandbox.path("scontrol")).unwrap();
    let path = format!("{}:{}", sandbox.path("").display(), std::env::var("PATH").unwrap());
    let mut tasks = sandbox.tasks(0, &[0; 2], &format!("assemble {OPTIONS} -o out 0.fq 1.fq"));
    let tasks = tasks.iter_mut().map(|task| sandbox.spawn(task.env("PATH", &path).env("SLURM_CPUS_ON_NODE", "2")));
    assert_eq!(codes(tasks.collect()), [0; 2]);
    let logs = sandbox.list("").into_iter().filter(|name| name.starts_with("process-"));
    assert_eq!(logs.filter(|name| sandbox.read(name).contains("--mem of srun itself may be exceeded")).count(), 2);
}

#[test]
fn separate_jobs_in_the_tasks_of_one_host_share_its_memory() {
    let sandbox = sandbox();
    std::os::unix::fs::symlink("/bin/sh", sandbox.path("scontrol")).unwrap();
    sandbox.write("show", "echo TRES=cpu=2,mem=500M,node=1");
    let path = format!("{}:{}", sandbox.path("").display(), std::env::var("PATH").unwrap());
    let mut tasks = sandbox.tasks(0, &[0; 2], &format!("assemble {OPTIONS} --nodes 1 -o out 0.fq"));
    assert_eq!(codes(vec![sandbox.spawn(tasks[0].env("PATH", &path).env("SLURM_CPUS_ON_NODE", "2"))]), [0]);
    assert!(sandbox.logs().contains("memory: 225M"));
}

#[test]
fn each_task_of_a_heterogeneous_job_has_the_memory_of_its_own_component() {
    let sandbox = sandbox();
    std::os::unix::fs::symlink("/bin/sh", sandbox.path("scontrol")).unwrap();
    let script = r#"case "$*" in
        "job 1") echo JobId=1 NodeList=n0 MinMemoryNode=600M; echo; sh show job 2 ;;
        "job 2") echo JobId=2 NodeList=n1 MinMemoryNode=300M ;;
        "step 1.0") echo TRES=cpu=1,mem=600M,node=1 ;;
        "step 2.0") echo TRES=cpu=1,mem=300M,node=1 ;;
        hostnames*) echo $2 ;;
    esac"#;
    sandbox.write("show", script);
    let path = format!("{}:{}", sandbox.path("").display(), std::env::var("PATH").unwrap());
    let variables = [("PATH", &*path), ("SLURM_CPUS_ON_NODE", "1"), ("SLURM_HET_SIZE", "2")];
    let mut tasks = sandbox.tasks(0, &[0, 1], &format!("assemble {OPTIONS} --log debug -o out 0.fq 1.fq"));
    assert_eq!(codes(tasks.iter_mut().map(|task| sandbox.spawn(task.envs(variables))).collect()), [0; 2]);
    let logs = sandbox.logs();
    assert!(logs.contains("task 0 has 1 threads and 540 MiB") && logs.contains("task 1 has 1 threads and 270 MiB"));
}
