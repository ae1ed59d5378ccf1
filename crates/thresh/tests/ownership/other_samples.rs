//! Two samples that share a name, an id or a state folder are not taken for each other.

use std::fs;

use crate::common::{Sandbox, codes, until};

const ASSEMBLE: &str = "assemble -k 21 --min-count 1 --unitigs -t 1";

fn sandbox() -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(2);
    sandbox
}

#[test]
fn a_stream_belongs_to_the_command_under_which_it_was_closed() {
    let (sandbox, job) =
        (sandbox(), format!("{ASSEMBLE} --job-name s --stream a --stream b --pause-limit 20 --state-dir state"));
    for out in ["first", "second"] {
        let running = sandbox.start(&format!("{job} -o {out}"));
        sandbox.wait_for_members(&format!("--state-dir state -o {out}"), 2);
        if out == "second" {
            sandbox.run("submit --state-dir state --stream a 0.fq");
        }
        drop(running);
        until("the nodes to die", || sandbox.processes().is_empty());
    }
    assert!(sandbox.fail(&format!("{job} -o first")).contains("--use-saved-pipes"));
    let second = sandbox.start(&format!("{job} -o second"));
    sandbox.run("submit --state-dir state -o second --stream b 1.fq");
    assert_eq!(codes(vec![second]), [0]);
}

#[test]
fn status_does_not_show_the_job_of_another_out() {
    let sandbox = sandbox();
    let _job = sandbox.start(&format!("{ASSEMBLE} --stream s --state-dir state -o second"));
    sandbox.wait_for_members("--state-dir state -o second", 2);
    assert_eq!(sandbox.status("--state-dir state -o first"), None);
}

#[test]
fn a_result_on_one_host_keeps_out_the_kept_reads_of_a_file_that_another_has_lost() {
    let sandbox = sandbox();
    let run = |name: &str, args: &str| {
        let words = format!("{ASSEMBLE} --job-name {name} --keep-state --state-dir state# {args}");
        codes(sandbox.start_peers(&words, &["", "reads.fq"]))
    };
    for (name, reads) in [("a", "0.fq"), ("b", "1.fq")] {
        fs::rename(sandbox.path(reads), sandbox.path("reads.fq")).unwrap();
        assert_eq!(run(name, &format!("-o {name}#")), [0, 0]);
    }
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    assert_eq!(run("b", "--force -o a#"), [1, 1]);
    assert_eq!(run("b", "--force -o b#"), [0, 0]);
}

#[test]
fn so_it_does_those_of_a_stream_though_its_host_has_lost_its_folder() {
    let sandbox = sandbox();
    let start = |name: &str, args: &str| {
        let words = format!("{ASSEMBLE} --job-name {name} --keep-state --state-dir {name}-state# {args}");
        sandbox.start_peers(&words, &["", "--stream s", ""])
    };
    for (name, reads) in [("a", "0.fq"), ("b", "1.fq")] {
        let (nodes, contact) =
            (start(name, &format!("-o {name}#")), format!("--state-dir {name}-state0 --secret-file secret"));
        sandbox.wait_for_members(&contact, 3);
        sandbox.run(&format!("submit {contact} --stream s {reads}"));
        assert_eq!(codes(nodes), [0; 3]);
    }
    ["a1", "a2", "b-state0"].iter().for_each(|it| fs::remove_dir_all(sandbox.path(it)).unwrap());
    let contigs = sandbox.read("a0/contigs.fa");
    assert_eq!(codes(start("b", "--force --use-saved-pipes -o a#")), [1; 3]);
    assert_eq!(sandbox.read("a0/contigs.fa"), contigs);
    assert_eq!(codes(start("b", "--force --use-saved-pipes -o b#")), [0; 3]);
}

#[test]
fn a_peer_without_its_record_hears_that_its_stream_is_of_a_finished_job() {
    for lost in ["state1", "state1/job-*/node-1/record.json"] {
        let sandbox = sandbox();
        let start = |args: &str| {
            let words = format!("{ASSEMBLE} --job-name s --keep-state --force -o out --state-dir state# {args}");
            sandbox.start_peers(&words, &["", "--stream s"])
        };
        let first = start("");
        sandbox.wait_for_members("--state-dir state0 --secret-file secret", 2);
        sandbox.run("submit --state-dir state0 --secret-file secret --stream s 0.fq");
        assert_eq!(codes(first), [0, 0]);
        fs::remove_file(sandbox.path(lost)).or_else(|_| fs::remove_dir_all(sandbox.path(lost))).unwrap();
        assert_eq!(["", "", "--use-saved-pipes"].map(|it| codes(start(it))), [[1, 1], [1, 1], [0, 0]], "{lost}");
    }
}

#[test]
fn an_id_does_not_vouch_for_a_pipe_that_was_refused() {
    let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --run-id 7 -o out -"));
    let check = job.replace("assemble", "check");
    assert_eq!([&job, &check].map(|it| sandbox.pipe("0.fq", it)), [0, 0]);
    assert_eq!([&job, &check].map(|it| sandbox.pipe("1.fq", it)), [1, 1]);
}

#[test]
fn a_name_does_not_vouch_for_a_run_that_has_not_taken_place() {
    let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --job-name s -o out -"));
    assert_eq!(sandbox.pipe("0.fq", &format!("{job} --run-id 7")), 0);
    let check = |id| sandbox.pipe("0.fq", &format!("{} {id}", job.replace("assemble", "check")));
    assert_eq!(["", "--run-id 7", "--run-id 8"].map(check), [0, 0, 1]);
}

#[test]
fn an_interrupted_command_whose_file_is_gone_replaces_only_the_result_that_it_had_given_up() {
    for is_later in [false, true] {
        let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --force -o out reads.fq"));
        let run = |reads: &str, more: &str| {
            sandbox.write("reads.fq", sandbox.read(reads));
            sandbox.run(&format!("{job} {more}"));
        };
        (!is_later).then(|| run("1.fq", "--state-dir elsewhere"));
        sandbox.write("reads.fq", sandbox.read("0.fq"));
        let command = format!("{job} --stream s --pause-limit 20 --state-dir state");
        let first = sandbox.start(&command);
        sandbox.wait_for_members("--state-dir state", 2);
        drop(first);
        until("the nodes to die", || sandbox.processes().is_empty());
        is_later.then(|| run("1.fq", "--state-dir elsewhere"));
        fs::remove_file(sandbox.path("reads.fq")).unwrap();
        if is_later {
            assert!(sandbox.fail(&command).contains("may be another sample's"));
        } else {
            let _resumed = sandbox.start(&command);
            sandbox.wait_for_members("--state-dir state", 2);
        }
    }
}

#[test]
fn a_name_vouches_again_once_a_forced_job_has_published_its_own_result_anew() {
    let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --job-name s --stream s --serve --force -o out"));
    for _ in 0..2 {
        until("the last nodes to die", || sandbox.processes().is_empty());
        let _running = sandbox.start(&job);
        sandbox.wait_for_members("-o out", 2);
        sandbox.run("submit -o out --stream s 0.fq");
        until("it has published", || sandbox.status("-o out").is_some_and(|it| it["published"] == true));
        sandbox.run(&job.replace("assemble", "check"));
    }
}

#[test]
fn a_forced_command_that_a_serving_job_keeps_out_does_not_spoil_its_result() {
    let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --job-name s --stream s --serve --force -o out"));
    let running = sandbox.start(&job);
    sandbox.wait_for_members("-o out", 2);
    sandbox.run("submit -o out --stream s 0.fq");
    until("it has published", || sandbox.status("-o out").is_some_and(|it| it["published"] == true));
    assert!(sandbox.fail(&job).contains("in use by a running job"));
    sandbox.run("stop -o out");
    assert_eq!(codes(vec![running]), [0]);
    sandbox.run(&job.replace("assemble", "check"));
}

#[test]
fn a_host_that_is_a_sample_ahead_neither_publishes_the_last_nor_adds_its_reads() {
    for ahead in ["-o out/s2", "-o out/s2 1.fq"] {
        let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --job-name all --pause-limit 60"));
        let own = [ahead, "-o out/s1 0.fq", "-o out/s1 0.fq"];
        let mut nodes = sandbox.start_peers(&job, &own);
        assert_eq!(codes(vec![nodes.remove(0)]), [1]);
        assert!(sandbox.logs().contains("has `s2` in its OUT where they all have `s1`"));
        assert!(!sandbox.path("out/s1/contigs.fa").exists() && !sandbox.path("out/s2/contigs.fa").exists());
        drop(nodes);
        assert_eq!(codes(sandbox.start_peers(&format!("{job} --run-id 1"), &own)), [0; 3]);
        assert!(sandbox.path("out/s2/contigs.fa").exists());
    }
}

#[test]
fn a_host_resumes_its_job_with_the_out_that_it_has_had_in_it() {
    let (sandbox, own) = (sandbox(), ["-o out/a", "-o out/b 0.fq", "-o out/b 0.fq"]);
    for more in ["--run-id 1", "--force"] {
        let job = format!("{ASSEMBLE} --job-name s --keep-state --pause-limit 20 {more}");
        assert_eq!(codes(sandbox.start_peers(&job, &own)), [0; 3]);
    }
}

#[test]
fn a_host_may_collect_the_results_in_a_folder_of_its_own() {
    let (sandbox, job) = (sandbox(), format!("{ASSEMBLE} --job-name s"));
    std::os::unix::fs::symlink("real", sandbox.path("linked"))
        .and_then(|()| fs::create_dir(sandbox.path("real")))
        .unwrap();
    for own in [
        ["-o results/s", "-o scratch/s 0.fq", "-o scratch/s 0.fq"],
        ["-o a0", "-o a1 0.fq", "-o a2 0.fq"],
        ["-o linked/out", "-o real/out 0.fq", "-o real/out 0.fq"],
        ["-o b0 0.fq", "-o b 0.fq", "-o b 0.fq"],
    ] {
        assert_eq!(codes(sandbox.start_peers(&job, &own)), [0; 3], "{own:?}");
        assert!(sandbox.path(own[0].split(' ').nth(1).unwrap()).join("contigs.fa").exists());
    }
}

/// `ln -sf` succeeds though the next sample's file is not there.
#[test]
fn an_interrupted_command_does_not_mean_its_saved_reads_once_their_link_points_elsewhere() {
    for (link, reads, [first, next]) in [
        ("staged.fq", "staged.fq", ["0.fq", "2.fq"]),
        ("now", "now/0.fq", [".", "s2"]),
        ("now", "chained.fq", [".", "s2"]),
    ] {
        let sandbox = sandbox();
        std::os::unix::fs::symlink("now/0.fq", sandbox.path("chained.fq")).unwrap();
        let stage = |target| {
            drop(fs::remove_file(sandbox.path(link)));
            std::os::unix::fs::symlink(target, sandbox.path(link)).unwrap();
        };
        let command = format!("{ASSEMBLE} --serve -o out {reads}");
        let run_and_kill = |more: &str| {
            let running = sandbox.start(&format!("{command} {more}"));
            until("it has published", || sandbox.status("-o out").is_some_and(|it| it["published"] == true));
            drop(running);
            until("the nodes to die", || sandbox.processes().is_empty());
            sandbox.list("out").iter().for_each(|name| drop(fs::remove_file(sandbox.path("out").join(name))));
        };
        stage(first);
        run_and_kill("");
        fs::remove_file(sandbox.path("0.fq")).unwrap();
        stage(next);
        assert!(sandbox.fail(&command.replace("--serve", "")).contains("may be another sample's"));
        run_and_kill("--use-saved-pipes");
        stage(first);
        run_and_kill("");
    }
}
