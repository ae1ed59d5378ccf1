//! The example script under a real Slurm, with hosts that die early, tasks that hang, and processes that outlive their allocation.

use crate::harness::Slurm;
use crate::rig::{Board, Event, Spot};

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/thresh.sbatch");
const ASSEMBLY: &str = "-k 31 --min-count 2 --unitigs";

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_ends_a_task_that_hangs_once_the_job_is_over() {
    let slurm = start();
    submit(&slurm, 3, "--pause-limit 10 --stream s");
    await_members(&slurm, "3 of 3");
    slurm.run("kill -STOP $(cat out/state/job-*/node-2/pid); thresh submit -o out --stream s reads.fq");
    assert_completes(&slurm);
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_tries_again_if_the_job_has_failed_beside_a_task_that_hangs() {
    let slurm = start();
    submit(&slurm, 2, "--pause-limit 10 --stream s");
    await_members(&slurm, "2 of 2");
    slurm.run("kill -STOP $(cat out/state/job-*/node-1/pid)");
    slurm.await_output("cat out.log", |log| log.contains("error: "));
    slurm.await_output("cat out.log", |log| log.contains("attempt 2 of 3"));
    await_members(&slurm, "2 of 2");
    slurm.run("thresh submit -o out --stream s reads.fq");
    assert_completes(&slurm);
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_does_without_a_host_that_dies_before_its_first_step() {
    for is_noticed in [true, false] {
        let slurm = start();
        let wait = r#"[ -n "$SLURM_STEP_ID" ] || { /bin/touch begun; until [ -e lost ]; do /bin/sleep 0.1; done; }"#;
        slurm.run(&format!("echo \"cd $PWD;\" '{wait}' >> slurm/prolog"));
        submit(&slurm, 4, "reads.fq");
        slurm.await_output("ls", |names| names.contains("begun"));
        if is_noticed {
            slurm.cut_power("n3")
        } else {
            drop(slurm.run("kill -KILL $(cat slurm/n3.pid)"))
        }
        slurm.run("touch lost");
        slurm.await_output("ls out", |names| names.contains("contigs.fa"));
        slurm.await_output("squeue -h -t RUNNING", str::is_empty);
        slurm.run("scontrol update NodeName=n3 State=DOWN Reason=test");
        assert_completes(&slurm);
    }
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_resumes_on_its_last_host_and_leaves_no_state() {
    resumes_on_its_last_host(start());
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn so_it_does_if_the_sites_prolog_prints_a_line() {
    let slurm = start();
    slurm.run("echo 'echo print Your scratch space is ready' >> slurm/prolog");
    resumes_on_its_last_host(slurm);
}

fn resumes_on_its_last_host(slurm: Slurm) {
    submit(&slurm, 2, "--serve reads.fq");
    await_members(&slurm, "2 of 2");
    let tasks = slurm.run("awk 1 scratch/n1/thresh-*/job-*/node-*/pid");
    slurm.cut_power("n2");
    slurm.run(&format!("kill -KILL {tasks}"));
    slurm.await_output("cat out.log", |log| log.contains("attempt 2 of 3"));
    slurm.await_output("thresh status -o out --json", |status| status.contains("\"published\": true"));
    slurm.run("thresh stop -o out");
    assert_completes(&slurm);
    assert!(!slurm.path("out/state").exists());
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn a_watcher_that_outlives_its_allocation_leaves_the_next_alone() {
    let slurm = start();
    submit(&slurm, 3, "--pause-limit 10 --serve reads.fq");
    await_members(&slurm, "3 of 3");
    let commands = "$(grep -lzx SLURM_CONF=$SLURM_CONF /proc/[0-9]*/environ | sed s/environ/cmdline/)";
    let find = format!(
        "for it in {commands}; do [[ $(tr -d '\\0' < $it) = /*bash-c*'; watch 1 n1' ]] && cat $it > watcher; done"
    );
    let is_watcher = |command: &str| command.contains("; watch 1 n1");
    slurm.await_output(&format!("{find}; cat watcher"), is_watcher);
    // A copy of a watcher that Slurm does not know is spared, as one is on a host whose daemon has died.
    let copy = slurm
        .run(r#"mapfile -d '' all < watcher; SLURM_JOB_NUM_NODES=1 timeout 200 "${all[@]}" &> /dev/null & echo $!"#);
    slurm.cut_power("n1");
    slurm.await_output("squeue -h -o %T", |state| state == "PENDING");
    slurm.run("scontrol update JobId=1 StartTime=now+2");
    slurm.await_output(&format!("cat /proc/{copy}/cmdline"), |command| !is_watcher(command));
    slurm.await_output("thresh status -o out --json", |status| status.contains("\"published\": true"));
    slurm.run("thresh stop -o out");
    assert_completes(&slurm);
    assert!(slurm.run("scontrol show job 1").contains(" Restarts=1 "));
}

/// Its step has no rendezvous, and `thresh status -o` does not find it. The other job shows that the script would have ended it by then.
#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_lets_a_single_task_serve() {
    let slurm = start();
    submit(&slurm, 1, "--pause-limit 3 --state-dir scratch/own --serve reads.fq");
    slurm.await_output("ls out", |names| names.contains("contigs.fa"));
    slurm.run("! thresh assemble -t 1 -o unfed --pause-limit 20 --stream s");
    slurm.run("thresh stop --state-dir scratch/own");
    assert_completes(&slurm);
    assert!(!slurm.log("out").contains("attempt 2"));
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_resumes_its_own_closed_stream_without_a_name() {
    let slurm = start();
    slurm.run("head -4000 reads.fq > early.fq; tail -n +4001 reads.fq > late.fq");
    submit(&slurm, 2, "--stream early --stream late");
    await_members(&slurm, "2 of 2");
    slurm.run("thresh submit -o out --stream early early.fq; kill -KILL $(awk 1 out/state/job-*/node-*/pid)");
    slurm.await_output("cat out.log", |log| log.contains("attempt 2 of 3"));
    await_members(&slurm, "2 of 2");
    slurm.run("thresh submit -o out --stream late late.fq");
    assert_completes(&slurm);
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_takes_a_run_id_of_the_users() {
    let slurm = start();
    submit(&slurm, 2, "--force --run-id flowcell7 reads.fq");
    assert_completes(&slurm);
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_takes_a_job_through_three_allocations_on_other_hosts() {
    for state_dir in ["", "--state-dir $TMPDIR/named"] {
        let slurm = submit_on_rig(state_dir, Spot::COUNT);
        let folder = slurm.path("");
        for (next, hosts) in [(Some(Spot::SPELL), "n[3-4]"), (None, "n[1-2]")] {
            reach_time_limit(&slurm);
            slurm.await_output("squeue -h -o %T", |state| state == "PENDING");
            assert_eq!(slurm.run("ls out/state/job-*/node-*/batches-* | cut -d/ -f4 | uniq"), "node-0\nnode-1");
            slurm.run("rm -r time-is-up events scratch/*/*");
            Board(&folder).change(|script| script.holds = next.map(|spot| (0, spot)).into_iter().collect());
            slurm.run(&format!("scontrol update JobId=1 ReqNodeList='{hosts}' StartTime=now+2"));
        }
        assert_completes(&slurm);
        let phases = Vec::from_iter(Board(&folder).events().into_iter().filter_map(|(_, event)| match event {
            Event::Entered(spot) => Some(spot.phase),
            _ => None,
        }));
        assert!(phases.contains(&Spot::SPELL.phase) && !phases.contains(&Spot::COUNT.phase), "{phases:?}");
        assert!(slurm.run("scontrol show job 1").contains(" Restarts=2 ") && !slurm.path("out/state").exists());
        assert!(!slurm.log("out").contains("afresh") && !slurm.log("out").contains("attempt 2"));
    }
}

#[test]
#[ignore = "needs the Debian packages slurmctld, slurmd and slurm-client; .ci/run runs it"]
fn the_example_asks_for_no_further_allocation_after_one_that_has_finished_no_stage() {
    let slurm = submit_on_rig("", Spot::COUNT);
    reach_time_limit(&slurm);
    slurm.await_output("squeue -h -o %T", |state| state == "PENDING");
    slurm.run("rm time-is-up events; scontrol update JobId=1 StartTime=now+2");
    reach_time_limit(&slurm);
    slurm.await_output("scontrol show job 1", |job| job.contains("JobState=FAILED") && job.contains(" Restarts=1 "));
    assert!(slurm.log("out").contains("resume it with a longer --time"));
}

/// Submits a default assembly on two hosts, whose first task is held at a spot. Its `squeue` says that the time to stop is a second away,
/// as if the limit were raised again and again, until there is a file `time-is-up`.
fn submit_on_rig(options: &str, spot: Spot) -> Slurm {
    let slurm = Slurm::start();
    slurm.run("thresh simulate -o reads --genome-size 50k; thresh reference -o reference reads/*.fq; mkdir bin");
    let (thresh, squeue) = (slurm.run("command -v thresh"), slurm.run("command -v squeue"));
    let on_rig = format!(
        r#"[ $1 = assemble ] || exec {thresh} "$@"
        args=$(printf ',"%s"' "$@" {options})
        export THRESH_RIG='{{"board":"'$PWD'","node":'$SLURM_PROCID',"peers":[],"args":["thresh"'$args']}}'
        exec {} --exact rig::node --ignored --nocapture"#,
        std::env::current_exe().unwrap().display()
    );
    let clock = format!(
        r#"[ "${{@: -1}}" = '%S %e' ] || exec {squeue} "$@"
        [ -e time-is-up ] && echo 0 $(($(date +%s) + 55)) || echo 0 $(($(date +%s) + 61))"#
    );
    for (name, script) in [("thresh", on_rig), ("squeue", clock)] {
        std::fs::write(slurm.path("wrapper"), format!("#!/bin/bash\n{script}\n")).unwrap();
        slurm.run(&format!("install wrapper bin/{name}"));
    }
    Board(&slurm.path("")).change(|script| (script.holds, script.are_holds_work) = ([(0, spot)].into(), true));
    slurm.run(&format!(
        "PATH=$PWD/bin:$PATH THRESH_TIME_TO_STOP=60 sbatch -N 2 -w 'n[1-2]' -c 1 --mem=500M --output=out.log '{EXAMPLE}' out reads/*.fq"
    ));
    slurm
}

/// Waits until the task is held.
fn reach_time_limit(slurm: &Slurm) {
    slurm.await_output("cat events", |events| events.contains("Held"));
    slurm.run("touch time-is-up");
}

/// Whether the script has requeued its job when it has so many seconds left, and each of its attempts runs this in place of `srun`.
fn requeues_within(seconds: u32, attempt: &str) -> bool {
    requeues_after("", seconds, attempt)
}

/// The same, once a script has set the allocation up.
fn requeues_after(setup: &str, seconds: u32, attempt: &str) -> bool {
    let script = format!(
        r#"{setup}
        export last=$(($(date +%s) + {seconds})) THRESH_TIME_TO_STOP={seconds} SLURM_JOB_NUM_NODES=2
        srun() {{ [[ $* = *assemble* ]] || return 0; {attempt}; }}
        squeue() {{ [ -e raised ] && echo 0 $((last + 1000)) || echo 0 $last; }}
        scontrol() {{ [ $1 = requeue ] && (($(date +%s) < last)) && touch requeued; }}
        thresh() {{ false; }}
        export -f srun squeue scontrol thresh; bash "$0" out &> /dev/null"#
    );
    let folder = tempfile::tempdir().unwrap();
    std::process::Command::new("bash").args(["-c", &script, EXAMPLE]).current_dir(&folder).status().unwrap();
    folder.path().join("requeued").exists()
}

#[test]
fn the_example_is_requeued_in_time_though_srun_waits_for_a_dead_host() {
    assert!(requeues_within(12, "trap '' TERM USR1; read -rt 20 <> <(:); return 75"));
}

#[test]
fn the_example_is_requeued_if_only_a_later_attempt_has_finished_no_stage() {
    assert!(!requeues_within(60, "return 1"));
    assert!(requeues_within(60, "mkdir first && touch raised && return 75; rm raised; return 1"));
}

#[test]
fn the_example_is_not_requeued_again_if_its_tasks_are_killed_before_they_have_copied_a_further_stage() {
    let setup =
        "export SLURM_RESTART_COUNT=1 copy=out/state/job-1/node-0; mkdir -p $copy; touch $copy/checkpoint-a-1-1";
    assert!(!requeues_after(setup, 60, "touch $copy/checkpoint-a-2-2 $copy/batches-1-0; return 137"));
    assert!(requeues_after(setup, 60, "touch $copy/checkpoint-b-2-2; return 137"));
}

/// The watchers end at once here, so their number may be another process's by the end of the script.
#[test]
fn the_example_signals_no_process_that_has_ended() {
    let script = r#"srun() { [[ $* = *--job-name=watch* ]] && echo $BASHPID > watchers && return
            until [ -s watchers ] && [ ! -e /proc/$(cat watchers) ]; do sleep 0.1; done; }
        kill() { [ "$1" = "$(cat watchers)" ] && echo "the number of the watchers is signalled"; }
        thresh() { :; }
        export -f srun kill thresh; bash "$0" out"#;
    let folder = tempfile::tempdir().unwrap();
    let output =
        std::process::Command::new("bash").args(["-c", script, EXAMPLE]).current_dir(&folder).output().unwrap();
    assert!(output.status.success() && output.stdout.is_empty(), "{output:?}");
}

fn start() -> Slurm {
    let slurm = Slurm::start();
    slurm.run("thresh simulate -o reads --genome-size 30k; cat reads/*.fq > reads.fq");
    slurm.run(&format!("thresh reference -o reference {ASSEMBLY} reads.fq"));
    slurm
}

/// The job gets the number 1.
fn submit(slurm: &Slurm, hosts: usize, args: &str) {
    slurm.run(&format!("sbatch -N {hosts} -c 1 --mem=500M --output=out.log '{EXAMPLE}' out {ASSEMBLY} {args}"));
}

#[track_caller]
fn await_members(slurm: &Slurm, so_many: &str) {
    slurm.await_output("thresh status -o out --timeout 1", |text| text.contains(&format!("{so_many} at work")));
}

#[track_caller]
fn assert_completes(slurm: &Slurm) {
    slurm.await_output("scontrol show job 1", |job| job.contains("JobState=COMPLETED"));
    slurm.run("cmp out/contigs.fa reference/contigs.fa");
}
