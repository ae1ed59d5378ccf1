//! Inputs at URLs: what is shown of them, and what becomes of their saved reads once they cannot be read.

#[path = "../../../../tests/server.rs"]
pub mod server;

use std::fs;

use self::server::{Fault, Served, serve};
use crate::common::{Sandbox, codes, until};

const ASSEMBLE: &str = "assemble -t 2 -k 21 --min-count 1";

#[test]
fn no_message_repeats_a_secret_whichever_option_or_file_brings_it() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    for url in ["s3://id:hush@bucket/a.fq", "s3://id:h/hush@bucket/a.fq", "ftp://me:hush@127.0.0.1/a.fq"] {
        sandbox.write("list", format!("{url}\n"));
        sandbox.write("sheet", format!("a,{url}\n"));
        for args in [
            format!("{ASSEMBLE} -o out {url}"),
            format!("{ASSEMBLE} -o out --list list"),
            format!("{ASSEMBLE} -o out 0.fq --relative {url}"),
            format!("{ASSEMBLE} -o out 0.fq --peers @list --rank 0 --job-name s --secret-file secret"),
            format!("evaluate -o out 0.fq --assembly {url}"),
            format!("plan {url}"),
            "matrix -o out --samples sheet".to_owned(),
        ] {
            let log = sandbox.fail(&args);
            assert!(!log.contains("hush"), "{args}: {log}");
        }
    }
    let both = "http://127.0.0.1:1/a.fq http://me:hush@127.0.0.1:1/b.fq";
    let log = sandbox.command("assemble -o out").arg(both).output().unwrap().stderr;
    assert!(String::from_utf8(log).is_ok_and(|it| it.contains("several URLs") && !it.contains("hush")));
}

#[test]
fn no_process_of_a_job_shows_a_secret_on_its_command_line() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let (url, _) = serve(sandbox.read("0.fq").into(), "0.fq?signature=hush");
    let job = sandbox.start(&format!("{ASSEMBLE} --nodes 2 --serve -o out {url}"));
    until("the job has published", || sandbox.path("out/contigs.fa").exists());
    let lines = sandbox.processes().into_iter().map(|pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap());
    let lines = Vec::from_iter(lines);
    assert!(lines.len() == 3 && lines.iter().any(|it| it.contains("/0.fq")), "{lines:?}");
    assert!(!lines.concat().contains("hush"), "{lines:?}");
    sandbox.run("stop -o out");
    assert_eq!(codes(vec![job]), [0]);
}

#[test]
fn the_kept_reads_of_an_object_that_is_refused_serve_as_those_of_a_file_that_is_gone() {
    for status in [403, 404, 400] {
        let sandbox = Sandbox::new();
        sandbox.write_shares_of_reads(1);
        let (url, served) = serve(sandbox.read("0.fq").into(), "0.fq?id=1");
        let job = format!("{ASSEMBLE} --keep-state --force --run-id r -o out");
        sandbox.run(&format!("{job} {url}"));
        let contigs = sandbox.read("out/contigs.fa");
        served.lock().faults = vec![Some(Fault::Status(status)); 10_000];

        sandbox.run(&format!("{} {url}", job.replace("assemble", "check")));
        sandbox.run(&format!("{job} --gfa {url}"));
        assert!(sandbox.path("out/graph.gfa").exists() && sandbox.read("out/contigs.fa") == contigs);
        // The query or the user may choose the object.
        let other = url.replace("id=1", "id=2");
        for other in [&other, &url.replace("//", "//bob:word@")] {
            assert!(sandbox.fail(&format!("{job} {other}")).contains("may be another sample's"));
        }
        sandbox.run(&format!("{job} --use-saved-pipes {other}"));
        assert!(sandbox.fail(&format!("{ASSEMBLE} -o new {url}")).contains(&status.to_string()));
    }
}

#[test]
fn a_job_waits_out_an_outage_at_its_start() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let (url, served) = serve(sandbox.read("0.fq").into(), "0.fq");
    served.lock().faults = vec![Some(Fault::Status(503)); 12];
    sandbox.run(&format!("{ASSEMBLE} -o out {url}"));
    sandbox.run(&format!("{ASSEMBLE} -o expected 0.fq"));
    assert_eq!(sandbox.read("out/contigs.fa"), sandbox.read("expected/contigs.fa"));
}

#[test]
fn an_input_without_a_byte_is_refused_beside_others() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    sandbox.write("failed.fq", "");
    for input in ["failed.fq", &serve(Vec::new(), "bucket/folder/").0] {
        for command in ["assemble", "count", "reference"] {
            assert!(sandbox.fail(&format!("{command} -o out 0.fq {input}")).contains("is empty"));
        }
    }
}

#[test]
fn check_passes_only_for_the_version_of_an_object_that_was_read() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    let (names, mut used) = (["old", "new"], Vec::new());
    for requests in 1..20 {
        let put = |served: &mut Served, tag: usize| {
            (served.content, served.tag) =
                (format!(">{}\n{}\n", names[tag], "ACGGT".repeat(99)).into_bytes().into(), tag as u64);
        };
        let (url, served) = serve(Vec::new(), "genome.fa");
        put(&mut served.lock(), 0);
        let args = format!("-t 2 -k 21 --nodes 2 --assembly {url} -o out{requests} 0.fq");
        let mut job = sandbox.start(&format!("evaluate {args}"));
        while served.lock().requests.len() < requests && job.0.try_wait().unwrap().is_none() {
            std::thread::sleep(std::time::Duration::from_micros(100));
        }
        put(&mut served.lock(), 1);
        if codes(vec![job]) != [0] {
            continue;
        }
        used.push(usize::from(sandbox.read(&format!("out{requests}/sequences.tsv")).contains("new")));
        for (tag, name) in names.iter().enumerate() {
            put(&mut served.lock(), tag);
            let passes = sandbox.command(&format!("check {args}")).output().unwrap().status.success();
            assert_eq!(passes, used.last() == Some(&tag), "{name} after {requests} requests");
        }
    }
    assert!(used.contains(&0) && used.contains(&1), "{used:?}");
}
