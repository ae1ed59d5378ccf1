//! Jobs under a real Slurm, which loses tasks and nodes and requeues jobs. An open stream keeps each job running until
//! its fault has happened.

use crate::harness::Slurm;

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/thresh.sbatch");
const ASSEMBLY: &str = "-k 31 --min-count 2 --unitigs";

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn jobs_under_slurm() {
    let slurm = Slurm::start();
    slurm.run("thresh simulate -o reads --genome-size 200k; cat reads/*.fq | split --lines=100000 -d - part");
    slurm.run(&format!("thresh reference -o reference {ASSEMBLY} part00 part01"));
    a_job_that_is_requeued_on_shifted_hosts_keeps_its_closed_stream(&slurm);
    a_job_outlives_a_task_and_then_a_node(&slurm);
    a_requeued_job_reads_its_files_again_if_its_folders_are_wiped(&slurm);
    a_requeued_job_resumes_from_a_shared_state(&slurm);
    a_requeued_job_serves_again_and_leaves_alone_the_array_that_has_submitted_it(&slurm);
    a_job_starts_without_a_task_that_never_does_and_names_missing_flags(&slurm);
    without_srun_the_job_is_local(&slurm);
    the_memory_that_only_srun_was_given_is_kept(&slurm);
    a_stream_is_vouched_for_though_sbatch_exports_only_a_list(&slurm);
    only_the_task_of_an_array_whose_first_host_is_marked_down_is_requeued(&slurm);
    a_job_that_loses_the_host_of_its_script_is_requeued(&slurm);
    drop(slurm);
    a_job_that_loses_its_first_three_hosts_is_requeued(&Slurm::start());
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn slurm_as_people_use_it() {
    let slurm = Slurm::start();
    slurm.run("thresh simulate -o reads --genome-size 30k; cat reads/*.fq | split --lines=12000 -d - part");
    slurm.run(&format!("thresh reference -o reference {ASSEMBLY} part00 part01"));
    only_a_command_that_is_typed_into_a_terminal_runs_alone(&slurm);
    a_batch_job_does_not_take_itself_for_the_step_that_has_submitted_it(&slurm);
    a_job_has_its_own_memory_and_not_that_of_the_job_that_has_submitted_it(&slurm);
    variables_that_end_a_step_draw_the_warning(&slurm);
    the_example_resumes_a_job_that_has_lost_most_of_its_tasks(&slurm);
    the_example_tries_three_times_unless_the_command_is_at_fault(&slurm);
    the_example_goes_on_with_the_hosts_that_are_left(&slurm);
}

/// The command that assembles into `out`, and logs beside that.
fn assemble(out: &str) -> String {
    format!("thresh assemble --pause-limit 30 -o {out} {ASSEMBLY} part00 part01 2>> {out}.log")
}

#[track_caller]
fn assert_assembled(slurm: &Slurm, out: &str, words: &str) {
    assert!(slurm.log(out).contains(words), "{out}.log lacks {words:?}");
    slurm.run(&format!("cmp {out}/contigs.fa reference/contigs.fa"));
}

fn only_a_command_that_is_typed_into_a_terminal_runs_alone(slurm: &Slurm) {
    let in_terminal = |command: &str, typed: &str| {
        slurm.run(&format!("echo '{typed}' | script -qec 'srun -N 1 -n 3 --mem=1G --pty {command}' /dev/null"));
    };
    in_terminal("bash --norc", &format!("{}; srun --overlap {}; exit", assemble("typed"), assemble("nested")));
    assert_assembled(slurm, "typed", "all in this command");
    assert_assembled(slurm, "nested", "nodes: 3, one in this command");
    std::fs::write(slurm.path("by-all"), format!("{}; sleep 1", assemble("by-all-tasks"))).unwrap();
    in_terminal("bash by-all", "");
    assert_assembled(slurm, "by-all-tasks", "nodes: 3, one in this command");
}

/// Both have one task on each of two hosts, so that their variables agree.
fn a_batch_job_does_not_take_itself_for_the_step_that_has_submitted_it(slurm: &Slurm) {
    std::fs::write(slurm.path("inner"), format!("#!/bin/sh\n{}\nsrun {}", assemble("alone"), assemble("both")))
        .unwrap();
    slurm.run("srun -N 2 --mem=100M sh -c '[ $SLURM_PROCID = 1 ] || sbatch -W -Q -N 2 --mem=1G -o /dev/null inner'");
    assert_assembled(slurm, "alone", "all in this command");
    assert_assembled(slurm, "both", "nodes: 2, one in this command");
}

fn a_job_has_its_own_memory_and_not_that_of_the_job_that_has_submitted_it(slurm: &Slurm) {
    for (out, outer, inner) in [("a", "--mem=100M", "--mem-per-cpu=500M"), ("b", "--mem-per-cpu=100M", "--mem=1000M")] {
        std::fs::write(slurm.path("inner"), format!("#!/bin/sh\n{}", assemble(out))).unwrap();
        slurm.run(&format!("sbatch -W -Q {outer} -o /dev/null --wrap 'sbatch -W -Q -c 2 {inner} -o /dev/null inner'"));
        assert_assembled(slurm, out, "memory: 900M");
    }
    let job = Job::submit_example(slurm, "inherited", "SLURM_MEM_PER_CPU=100", "part00 part01");
    job.succeeds();
    assert_assembled(slurm, "inherited", "memory: 450M");
}

fn variables_that_end_a_step_draw_the_warning(slurm: &Slurm) {
    slurm.run(&format!("SLURM_KILL_BAD_EXIT=1 SLURM_WAIT=500 srun -k -N 2 --mem=1G {}", assemble("fatal")));
    assert_assembled(slurm, "fatal", "give srun --kill-on-bad-exit=0 --wait=0\n");
}

fn the_example_resumes_a_job_that_has_lost_most_of_its_tasks(slurm: &Slurm) {
    let args = "--job-name again --pause-limit 10 --stream early --stream late";
    let job = Job::start_example(slurm, "again", "", args);
    job.submit("early part00");
    slurm.run("kill -KILL $(find again/state -name pid -exec awk 1 {} + | tail -n 5)");
    slurm.await_output("cat again.log", |log| log.contains("attempt 2 of 3"));
    job.await_members(6);
    job.submit("late part01");
    job.succeeds();
}

/// Submits the example with a `thresh` that runs these shell commands before each task of `assemble`.
fn submit_with_prelude<'a>(slurm: &'a Slurm, out: &'a str, prelude: &str) -> Job<'a> {
    let script = format!(
        "#!/bin/bash\n[ $1 != assemble ] || {{ {prelude}; }}\nexec {} \"$@\"\n",
        slurm.run("command -v thresh")
    );
    std::fs::write(slurm.path("prelude"), script).unwrap();
    slurm.run("install -D prelude bin/thresh");
    Job::submit_example(slurm, out, "PATH=$PWD/bin:$PATH", "part00 part01")
}

fn the_example_tries_three_times_unless_the_command_is_at_fault(slurm: &Slurm) {
    for (code, steps) in [(75, "3"), (1, "1")] {
        let job = submit_with_prelude(slurm, "failed", &format!("echo $SLURM_STEP_ID >> steps-{code}; exit {code}"));
        slurm.await_output(&format!("squeue -h -j {}", job.id), str::is_empty);
        assert!(slurm.run(&format!("scontrol show job {}", job.id)).contains(&format!(" ExitCode={code}:0")));
        assert_eq!(slurm.run(&format!("sort -u steps-{code} | wc -l")), steps);
    }
}

/// This leaves a host down.
fn the_example_goes_on_with_the_hosts_that_are_left(slurm: &Slurm) {
    let job = submit_with_prelude(
        slurm,
        "shrunk",
        "((SLURM_STEP_NUM_TASKS == 4)) || { touch running; until [ -e lost ]; do sleep 0.1; done; exit 75; }",
    );
    slurm.await_output("ls", |names| names.contains("running"));
    let node = slurm.run(&format!("scontrol show hostnames $(squeue -h -j {} -o %N) | tail -n 1", job.id));
    slurm.run(&format!("scontrol update NodeName={node} State=DOWN Reason=test; touch lost"));
    job.succeeds();
}

fn a_job_that_is_requeued_on_shifted_hosts_keeps_its_closed_stream(slurm: &Slurm) {
    let job = Job::start_example(slurm, "shifted", "", "--job-name shifted --stream early --stream late");
    job.submit("early part00");
    let first = slurm.run(&format!("scontrol show hostnames $(squeue -h -j {} -o %N) | head -n 1", job.id));
    job.requeue(&format!("scontrol update NodeName={first} State=DRAIN Reason=test"));
    job.submit("late part01");
    job.succeeds();
    slurm.run(&format!("rm -r scratch/{first}/thresh-*; scontrol update NodeName={first} State=RESUME"));
    slurm.await_output("sinfo -h -t idle -o %T/%D", |idle| idle == "idle/4");
}

fn a_stream_is_vouched_for_though_sbatch_exports_only_a_list(slurm: &Slurm) {
    let job =
        Job::start_example(slurm, "listed", "SBATCH_EXPORT=PATH,SLURM_CONF,THRESH_ADDRESS", "part00 --stream late");
    job.submit("late part01");
    job.succeeds();
}

fn a_job_outlives_a_task_and_then_a_node(slurm: &Slurm) {
    let job = Job::start_example(slurm, "killed", "THRESH_LOG=debug", "part00 --stream late");
    job.submit("late --no-close part01");
    slurm.run("kill -KILL $(cat killed/state/job-*/node-0/pid)");
    job.await_members(5);
    let node = slurm.run(&format!("scontrol show hostnames $(squeue -h -j {} -o %N) | tail -n 1", job.id));
    slurm.run(&format!("scontrol update NodeName={node} State=DOWN Reason=test"));
    job.await_members(3);
    job.submit("late part01");
    job.succeeds();
    // No task is left to clear the scratch of the host that is down.
    slurm.run(&format!("rm -r scratch/{node}/thresh-*"));
    assert_eq!(slurm.run("find scratch -mindepth 2"), "");
    let (log, threads) = (slurm.log("killed"), if slurm.run("nproc") == "1" { 1 } else { 2 });
    assert!(log.contains(&format!("task 3 has {threads} threads and 450 MiB")));
    assert!(!log.contains("--no-kill"), "the example draws a warning");
}

fn a_requeued_job_reads_its_files_again_if_its_folders_are_wiped(slurm: &Slurm) {
    for (out, wipe) in [
        ("all-wiped", "rm -r all-wiped/state/job-*/node-* scratch/*/thresh-*"),
        ("most-wiped", "rm -r most-wiped/state/job-*/node-[0-3]"),
    ] {
        let job = Job::start_example(slurm, out, "", "part00 --stream late");
        job.submit("late --no-close part01");
        job.requeue(wipe);
        job.submit("late part01");
        job.succeeds();
        assert_eq!(slurm.run("find scratch -mindepth 2"), "");
    }
}

fn a_requeued_job_resumes_from_a_shared_state(slurm: &Slurm) {
    let job =
        Job::start_example(slurm, "resumed", "", "--state-dir shared --use-saved-pipes --stream early --stream late");
    job.submit("early part00");
    job.requeue("true");
    job.submit("late part01");
    job.succeeds();
    assert!(!slurm.path("shared").exists());
}

/// A job inherits the variables of the task that submits it.
fn a_requeued_job_serves_again_and_leaves_alone_the_array_that_has_submitted_it(slurm: &Slurm) {
    let array = slurm.run("sbatch --parsable --array=1 --mem=100M --output=/dev/null --wrap 'tail -f /dev/null'");
    let inherited = format!("SLURM_ARRAY_JOB_ID={array} SLURM_ARRAY_TASK_ID=1");
    let job = Job::start_example(slurm, "served", &inherited, "--serve part00 part01");
    slurm.await_output("ls served", |names| names.contains("contigs.fa"));
    let commands = "cat $(grep -lzx SLURM_CONF=$SLURM_CONF /proc/[0-9]*/environ | sed s/environ/cmdline/) /dev/null";
    slurm.await_output(commands, |commands| commands.contains(&format!("; watch {} ", job.id)));
    job.requeue("true");
    slurm.run(&format!("thresh query -o served {}; thresh stop -o served; scancel {array}", "A".repeat(31)));
    job.succeeds();
}

fn a_job_starts_without_a_task_that_never_does_and_names_missing_flags(slurm: &Slurm) {
    std::fs::write(slurm.path("all-but-one"), r#"[ "$SLURM_PROCID" = 0 ] || exec thresh "$@""#).unwrap();
    let launch = "srun --wait=0 sh all-but-one assemble --pause-limit 10";
    Job::start_wrapped(slurm, "late", "--nodes=2 --ntasks-per-node=2", launch).succeeds();
    let log = slurm.log("late");
    for words in ["tasks [0] have not started", "give srun --no-kill --kill-on-bad-exit=0\n", "#SBATCH --no-kill"] {
        assert!(log.contains(words), "the log lacks {words:?}");
    }
}

fn without_srun_the_job_is_local(slurm: &Slurm) {
    Job::start_wrapped(slurm, "local", "--nodes=2", "thresh assemble").succeeds();
}

fn the_memory_that_only_srun_was_given_is_kept(slurm: &Slurm) {
    for launch in ["srun --mem=500M", "srun --mem-per-cpu=500M", "salloc --nodes=2 --mem=1G srun --mem=500M"] {
        let task = format!("thresh assemble --log debug --force -o own {ASSEMBLY} part00");
        let log = slurm.run(&format!("{launch} --nodes=2 --cpus-per-task=1 {task} 2>&1"));
        assert!(log.contains("task 1 has 1 threads and 450 MiB"), "{launch}: {log}");
    }
    // One host has four cores, and the other one.
    let task = format!("thresh assemble --log debug --force -o own {ASSEMBLY} part00");
    let log = slurm.run(&format!("srun --nodes=2 --ntasks=5 --distribution=block,pack --mem=1000M {task} 2>&1"));
    assert!(
        log.contains("task 0 has 1 threads and 225 MiB") && log.contains("task 4 has 1 threads and 900 MiB"),
        "{log}"
    );
}

fn resume_all_hosts(slurm: &Slurm) {
    slurm.run("for node in $(sinfo -h -N -t down -o %N); do scontrol update NodeName=$node State=RESUME; done");
    slurm.await_output("sinfo -h -t idle -o %T/%D", |idle| idle == "idle/4");
}

/// The example's watchers start beside its tasks, and are all that sleeps in this cluster.
fn await_four_watchers(slurm: &Slurm) {
    let names = "cat $(grep -lzx SLURM_CONF=$SLURM_CONF /proc/[0-9]*/environ | sed s/environ/comm/) /dev/null";
    slurm.await_output(names, |names| names.lines().filter(|&name| name == "sleep").count() == 4);
}

/// The last task has the id of the whole array. The other is then cancelled, which must not requeue it.
fn only_the_task_of_an_array_whose_first_host_is_marked_down_is_requeued(slurm: &Slurm) {
    resume_all_hosts(slurm);
    slurm.run(&format!("sed 's/^out=$1/&$SLURM_ARRAY_TASK_ID/' '{EXAMPLE}' > array.sbatch"));
    let sbatch = "sbatch --parsable --array=1-2 --nodes=2 --exclusive --cpus-per-task=2 --mem=1000M";
    let id = slurm.run(&format!("{sbatch} --output=array%a.log array.sbatch array --stream late"));
    for task in [1, 2] {
        slurm
            .await_output(&format!("thresh status -o array{task} --timeout 1"), |text| text.contains("2 of 2 at work"));
    }
    await_four_watchers(slurm);
    slurm.run(&format!("scontrol update NodeName=$(squeue -h -j {id}_2 -o %B) State=DOWN Reason=test"));
    slurm.await_output(&format!("squeue -h -j {id}_2 -o %T"), |state| state == "PENDING");
    assert_eq!(slurm.run(&format!("squeue -h -j {id}_1 -o %T")), "RUNNING");
    slurm.run(&format!("scancel {id}"));
    slurm.await_output("squeue -h", str::is_empty);
}

/// This leaves those hosts down.
fn a_job_that_loses_its_first_three_hosts_is_requeued(slurm: &Slurm) {
    let sbatch = "sbatch --parsable --nodes=4 --cpus-per-task=2 --mem=1000M --output=rack.log";
    let id = slurm.run(&format!("{sbatch} '{EXAMPLE}' rack --stream late"));
    slurm.await_output("thresh status -o rack --timeout 1", |text| text.contains("4 of 4 at work"));
    await_four_watchers(slurm);
    slurm.cut_power("n[1-3]");
    slurm.await_output(&format!("squeue -h -j {id} -o %T"), |state| state == "PENDING");
}

/// This leaves that host down.
fn a_job_that_loses_the_host_of_its_script_is_requeued(slurm: &Slurm) {
    resume_all_hosts(slurm);
    let job = Job::start_example(slurm, "beheaded", "", "--job-name beheaded --stream early --stream late");
    job.submit("early part00");
    slurm.cut_power(&slurm.run(&format!("squeue -h -j {} -o %B", job.id)));
    job.start_again("true");
    job.submit("late part01");
    job.succeeds();
}

struct Job<'a> {
    slurm: &'a Slurm,
    id: String,
    out: &'a str,
}

impl<'a> Job<'a> {
    /// Submits the script that is shipped, as six tasks on three nodes.
    fn submit_example(slurm: &'a Slurm, out: &'a str, environment: &str, args: &str) -> Self {
        let sbatch = "sbatch --parsable --nodes=3 --ntasks-per-node=2 --cpus-per-task=2 --mem=1000M";
        let script = format!("'{EXAMPLE}' {out} {args} {ASSEMBLY} --batch-size 64K");
        Self { slurm, out, id: slurm.run(&format!("{environment} {sbatch} --output={out}.log {script}")) }
    }

    /// The same, and waits for them all to join.
    fn start_example(slurm: &'a Slurm, out: &'a str, environment: &str, args: &str) -> Self {
        let job = Self::submit_example(slurm, out, environment, args);
        job.await_members(6);
        job
    }

    fn start_wrapped(slurm: &'a Slurm, out: &'a str, resources: &str, launch: &str) -> Self {
        let command = format!("{launch} -o {out} {ASSEMBLY} --batch-size 64K part00 part01");
        let id = slurm.run(&format!("sbatch --parsable {resources} --mem=1000M --output={out}.log --wrap '{command}'"));
        Self { slurm, out, id }
    }

    fn submit(&self, args: &str) {
        self.slurm.run(&format!("thresh submit -o {} --stream {args}", self.out));
    }

    #[track_caller]
    fn await_members(&self, members: usize) {
        let status = format!("thresh status -o {} --timeout 1", self.out);
        self.slurm.await_output(&status, |text| text.contains(&format!("{members} of 6 at work")));
    }

    /// Runs a shell command between the job's two attempts.
    fn requeue(&self, meanwhile: &str) {
        self.slurm.run(&format!("scontrol requeue {}", self.id));
        self.start_again(meanwhile);
    }

    /// Waits for the job to be requeued, runs a shell command, and then has the job start at once.
    fn start_again(&self, meanwhile: &str) {
        self.slurm.await_output(&format!("squeue -h -j {} -o %T", self.id), |state| state == "PENDING");
        self.slurm.run(meanwhile);
        // Slurm would wait two minutes, and refuses a start in the very second of the requeueing.
        self.slurm.run(&format!("scontrol update JobId={} StartTime=now+2", self.id));
        self.await_members(6);
    }

    /// The job completes with the reference's results, and leaves no state in its output folder.
    #[track_caller]
    fn succeeds(&self) {
        let Self { slurm, id, out } = self;
        slurm.await_output(&format!("squeue -h -j {id}"), str::is_empty);
        assert!(slurm.run(&format!("scontrol show job {id}")).contains("JobState=COMPLETED"), "{out} did not complete");
        slurm.run(&format!("cmp {out}/contigs.fa reference/contigs.fa; cmp {out}/spectrum.tsv reference/spectrum.tsv"));
        assert!(!slurm.path(out).join("state").exists());
    }
}
