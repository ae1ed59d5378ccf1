//! Pairs give the same assembly however they are delivered, and mates that are out of step are refused.

use std::fs::File;
use std::io::Write;
use std::process::Stdio;

use crate::common::alignments::{sam_of_pairs, samtools};
use crate::common::{Sandbox, gzip, random_letters, reverse_complement, until};
use rustix::fs::{CWD, Mode, mkfifoat};

const CLUSTER: &str = "assemble --nodes 4 --threads 8 --batch-size 40K --force -o found";

/// Simulates four lanes, joins them into `all_1.fq` and `all_2.fq`, and returns the records of those two.
fn simulate(sandbox: &Sandbox) -> [Vec<String>; 2] {
    let files = sandbox.simulate("--genome-size 40k --files 8");
    [1, 2].map(|mate| {
        let text: String =
            files.iter().filter(|name| name.contains(&format!("R{mate}"))).map(|name| sandbox.read(name)).collect();
        sandbox.write(&format!("all_{mate}.fq"), &text);
        text.split_inclusive('\n').collect::<Vec<_>>().chunks(4).map(<[_]>::concat).collect()
    })
}

fn interleave([firsts, seconds]: &[Vec<String>; 2]) -> String {
    firsts.iter().zip(seconds).flat_map(|(first, second)| [first.as_str(), second]).collect()
}

#[test]
fn the_graph_has_a_path_for_each_contig_on_any_number_of_nodes() {
    let sandbox = Sandbox::new();
    simulate(&sandbox);
    for options in ["--gfa", "--gfa --single"] {
        sandbox.run(&format!("reference {options} --force -o expected all_1.fq all_2.fq"));
        let (graph, contigs) = (sandbox.read("expected/graph.gfa"), sandbox.read("expected/contigs.fa"));
        assert_eq!(graph.matches("\nP\t").count(), contigs.matches('>').count(), "{options}");
        assert_eq!(graph.contains("\nS\tc"), options == "--gfa", "only pairs add segments to the unitigs");
        for nodes in [1, 5] {
            sandbox.run(&format!("assemble --nodes {nodes} --threads 5 {options} --force -o found all_1.fq all_2.fq"));
            sandbox.assert_same("found", "expected", &format!("{options} on {nodes} nodes"));
        }
    }
}

#[test]
fn every_way_of_giving_pairs_gives_the_same_assembly() {
    let sandbox = Sandbox::new();
    let records = simulate(&sandbox);
    let (interleaved, [first, second]) = (interleave(&records), records.each_ref().map(|records| records.concat()));
    sandbox.write("one.gz", gzip(first.as_bytes()));
    sandbox.write("two.gz", second.as_bytes().chunks(60_000).flat_map(gzip).collect::<Vec<_>>());
    sandbox.write("two.zst", zstd::encode_all(second.as_bytes(), 1).unwrap());
    sandbox.write("both.fq", &interleaved);
    sandbox.write("both.gz", gzip(interleaved.as_bytes()));
    sandbox.write(
        "list",
        sandbox
            .list("reads")
            .iter()
            .filter(|it| it.ends_with(".fq"))
            .map(|it| format!("reads/{it}\n"))
            .collect::<String>(),
    );
    sandbox.run("reference -o expected -1 all_1.fq -2 all_2.fq");
    let check = |how: &str| {
        sandbox.assert_same("found", "expected", how);
        assert_eq!(sandbox.json("found/run.json")["pairs"], records[0].len(), "{how}");
    };

    let ways = [
        "all_2.fq all_1.fq",
        "--list list",
        "-1 one.gz -2 two.gz",
        "-1 all_1.fq -2 two.zst",
        "--interleaved both.fq",
        "--interleaved both.gz",
    ];
    for reads in ways {
        sandbox.run(&format!("{CLUSTER} {reads}"));
        check(reads);
    }

    let mut job = sandbox.spawn(sandbox.command(&format!("{CLUSTER} --interleaved -")).stdin(Stdio::piped()));
    job.0.stdin.take().unwrap().write_all(interleaved.as_bytes()).unwrap();
    assert!(job.0.wait().unwrap().success());
    check("standard input");

    ["pipe_R1", "pipe_R2"].iter().for_each(|name| mkfifoat(CWD, sandbox.path(name), Mode::RWXU).unwrap());
    let mut job = sandbox.start(&format!("{CLUSTER} pipe_R1 pipe_R2"));
    // One writer fills both pipes, and finishes the second before it opens the first.
    [("pipe_R2", &second), ("pipe_R1", &first)]
        .iter()
        .for_each(|(name, text)| File::create(sandbox.path(name)).unwrap().write_all(text.as_bytes()).unwrap());
    assert!(job.0.wait().unwrap().success());
    check("two pipes");

    for (out, reads) in [("first", "-1 one.gz -2 all_2.fq"), ("second", "--interleaved both.gz")] {
        let mut job = sandbox.start(&format!("{CLUSTER} --stream pairs --state-dir {out}"));
        sandbox.wait_for(&format!("{out}/peers"), &mut job);
        sandbox.run(&format!("submit --state-dir {out} --stream pairs {reads}"));
        assert!(job.0.wait().unwrap().success());
        check(&format!("submit {reads}"));
    }
}

#[test]
fn a_writer_that_fills_one_pipe_before_the_other_ends_the_job_with_the_remedy() {
    let sandbox = Sandbox::new();
    ["pipe_R1", "pipe_R2"].iter().for_each(|name| mkfifoat(CWD, sandbox.path(name), Mode::RWXU).unwrap());
    for text in [b"@r\nACGT\n+\nIIII\n".repeat(1 << 12), crate::common::gzip(b"@r\nACGT\n+\nIIII\n").repeat(1 << 12)] {
        let args = "assemble -t 2 --nodes 2 --pause-limit 5 --force -o found pipe_R1 pipe_R2";
        let mut job = sandbox.start_logged(args, "log");
        let mut pipes = ["pipe_R1", "pipe_R2"].map(|name| File::create(sandbox.path(name)).unwrap());
        pipes[1].write_all(&text).unwrap();
        while pipes[0].write_all(&text).is_ok() {}
        assert_eq!(job.0.wait().unwrap().code(), Some(1));
        let log = sandbox.read("log");
        let error = log.lines().find(|line| line.starts_with("error")).unwrap();
        assert!(
            error.contains("pipe_R2") && error.contains("both written at the same time") && !error.contains("corrupt")
        );
    }
}

#[test]
fn the_reference_reads_pipes_side_by_side() {
    let sandbox = Sandbox::new();
    let [first, second] = simulate(&sandbox);
    sandbox.run("reference --unitigs -o expected all_1.fq all_2.fq");
    ["pipe_R1", "pipe_R2"].iter().for_each(|name| mkfifoat(CWD, sandbox.path(name), Mode::RWXU).unwrap());
    let mut reference = sandbox.start("reference --unitigs -o found -1 pipe_R1 -2 pipe_R2");
    let paths = ["pipe_R1", "pipe_R2"].map(|name| sandbox.path(name));
    std::thread::spawn(move || {
        let mut pipes = paths.map(|path| File::create(path).unwrap());
        for (first, second) in first.iter().zip(&second) {
            pipes.iter_mut().zip([first, second]).for_each(|(pipe, it)| pipe.write_all(it.as_bytes()).unwrap());
        }
    });
    crate::common::until("the reference has ended", || reference.0.try_wait().unwrap().is_some());
    sandbox.assert_same("found", "expected", "two pipes");
}

#[test]
fn single_reads_may_stand_beside_pairs_and_nothing_is_paired_on_request() {
    let sandbox = Sandbox::new();
    let records = simulate(&sandbox);
    sandbox.write("lone.fq", records[0][..500].concat());
    let reads = 2 * records[0].len() + 500;
    for (options, pairs) in [("", records[0].len()), ("--single", 0), ("--unitigs", 0)] {
        sandbox.run(&format!("reference --force -o expected {options} all_1.fq lone.fq all_2.fq"));
        let log = sandbox
            .command(&format!("{CLUSTER} {options} --allow-overlaps all_1.fq lone.fq all_2.fq"))
            .output()
            .unwrap()
            .stderr;
        sandbox.assert_same("found", "expected", options);
        let run = sandbox.json("found/run.json");
        assert!(run["reads"] == reads && run["pairs"] == pairs, "{options}");
        assert_eq!(String::from_utf8_lossy(&log).contains("all_1.fq and "), pairs > 0, "{options}");
    }
}

#[test]
fn files_of_long_reads_are_never_taken_for_overlooked_mates() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate --genome-size 30k --long-reads hifi -o r");
    std::fs::copy(sandbox.path("r/long.fq"), sandbox.path("r/cell.fq")).unwrap();
    let args = "reference -o out --allow-overlaps r/L1_R1.fq r/L1_R2.fq --long-reads r/long.fq,r/cell.fq";
    let output = sandbox.command(args).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && log.contains("cell.fq") && !log.contains("share read names"), "{log}");
}

#[test]
fn mates_that_a_count_has_kept_singly_are_refused_for_their_pairing() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--genome-size 30k").join(" ");
    sandbox.run(&format!("count --single --nodes 2 -t 2 --keep-state --state-dir state -o table {reads}"));
    let refusal = sandbox.fail(&format!("assemble --nodes 2 -t 2 --state-dir state -o out {reads}"));
    assert!(refusal.contains("L1_R2.fq` is now paired differently"), "{refusal}");
}

#[test]
fn mates_that_are_taken_as_single_reads_draw_a_warning_unless_that_was_asked_for() {
    let sandbox = Sandbox::new();
    let records = simulate(&sandbox);
    sandbox.write("this.fq", records[0][..500].concat());
    // As if some reads had been filtered from only one of the files.
    sandbox.write("that.gz", gzip(records[1][7..500].concat().as_bytes()));
    sandbox.write("both.fq", interleave(&records.each_ref().map(|it| it[500..1000].to_vec())));
    sandbox.write("rest_R1_val_1.fq", records[0][1000..].concat());
    sandbox.write("rest_R2_val_2.fq", records[1][1000..].concat());
    let advice = ["this.fq share read names", "if they are mates", "both.fq have the same name two by two"];
    for (options, pairs) in [("", records[0].len() - 1000), ("--single", 0)] {
        for command in ["reference --force -o expected", CLUSTER] {
            let args = format!("{command} {options} this.fq rest_R1_val_1.fq both.fq rest_R2_val_2.fq that.gz");
            let log = String::from_utf8(sandbox.command(&args).output().unwrap().stderr).unwrap();
            assert!(advice.iter().all(|words| log.contains(words) == (pairs > 0)), "{log}");
        }
        let run = sandbox.json("found/run.json");
        assert_eq!(run["pairs"], pairs);
        assert!(advice.iter().all(|words| run["warnings"].to_string().contains(words) == (pairs > 0)));
        sandbox.assert_same("found", "expected", options);
    }
}

#[test]
fn files_that_are_only_named_like_mates_stay_single_reads_once_they_are_gone() {
    let sandbox = Sandbox::new();
    let ([reads, _], names) = (simulate(&sandbox), ["run.1.fq", "run.2.fq"]);
    names.iter().zip([&reads[..500], &reads[500..]]).for_each(|(name, reads)| sandbox.write(name, reads.concat()));
    let args = format!("assemble --nodes 2 --threads 2 --state-dir kept {}", names.join(" "));
    sandbox.run(&format!("{args} --keep-state -o expected"));
    names.iter().for_each(|name| std::fs::remove_file(sandbox.path(name)).unwrap());
    sandbox.run(&format!("{args} --use-saved-pipes -o found"));
    sandbox.assert_same("found", "expected", "from the saved reads");
}

#[test]
fn all_nodes_save_about_equally_much_of_two_gzip_files() {
    let sandbox = Sandbox::new();
    let [first, second] = simulate(&sandbox);
    sandbox.write("r_1.gz", gzip(first.concat().as_bytes()));
    sandbox.write("r_2.gz", gzip(second.concat().as_bytes()));
    for options in ["", "--unitigs"] {
        sandbox
            .run(&format!("assemble {options} --nodes 8 --threads 8 --batch-size 10K --force -o found r_1.gz r_2.gz"));
        let run = sandbox.json("found/run.json");
        let saved: Vec<_> =
            run["per_node"].as_array().unwrap().iter().map(|it| it["saved_bytes"].as_u64().unwrap()).collect();
        assert!(saved.iter().all(|&bytes| bytes > 0 && 8 * bytes < saved.iter().sum::<u64>() * 5 / 4), "{saved:?}");
    }
}

#[test]
fn mates_that_are_out_of_step_are_refused_with_the_record_and_the_remedy() {
    let sandbox = Sandbox::new();
    let [first, mut second] = simulate(&sandbox);
    sandbox.write("short.fq", second[..3000].concat());
    second.swap(2000, 2001);
    sandbox.write("swapped.gz", gzip(second.concat().as_bytes()));
    second.swap(0, 1);
    sandbox.write("shuffled_1.fq", first.concat());
    sandbox.write("shuffled_2.fq", second.concat());
    let name = first[2000][1..].lines().next().unwrap();
    let cases = [
        ("-1 all_1.fq -2 swapped.gz", &["record 2001 has different names", name, "swapped.gz"][..]),
        ("-1 all_1.fq -2 short.fq", &["the second file ends after 3000 records"]),
        ("shuffled_1.fq shuffled_2.fq", &["record 1 has different names"]),
        ("--interleaved all_1.fq", &["record 1 and the next should be a pair"]),
    ];
    for (reads, words) in cases {
        for command in [CLUSTER, "reference -o found"] {
            let complaint = sandbox.fail(&format!("{command} {reads}"));
            assert!(words.iter().chain(&["--single"]).all(|word| complaint.contains(word)), "{complaint}");
        }
    }
    sandbox.run(&format!("{CLUSTER} --single -1 all_1.fq -2 swapped.gz"));
}

#[test]
fn an_index_read_is_not_taken_for_the_mate_even_once_the_files_are_gone() {
    let sandbox = Sandbox::new();
    let [first, second] = simulate(&sandbox);
    let index = |record: &String| format!("{}\nACGTTGCA\n+\nFFFFFFFF\n", record.lines().next().unwrap());
    let texts = [first.concat(), first.iter().map(index).collect(), second.concat()];
    let names = ["run_1.fq", "run_2.fq", "run_3.fq"];
    names.iter().zip(&texts).for_each(|(name, text)| sandbox.write(name, text));
    sandbox.run("reference -o expected -1 run_1.fq -2 run_3.fq run_2.fq");
    let complaint = sandbox.fail(&format!("{CLUSTER} -1 run_1.fq -2 run_2.fq"));
    assert!(complaint.contains("run_2.fq has reads of 8 letters"), "{complaint}");

    let args = format!("assemble --nodes 2 --threads 2 --state-dir kept --keep-state {}", names.join(" "));
    for (out, option) in [("found", ""), ("again", "--use-saved-pipes")] {
        sandbox.run(&format!("{args} {option} -o {out}"));
        sandbox.assert_same(out, "expected", out);
        let run = sandbox.json(&format!("{out}/run.json"));
        assert!(run["pairs"] == first.len() && !run["warnings"].to_string().contains("share read names"), "{run}");
        names.iter().for_each(|name| drop(std::fs::remove_file(sandbox.path(name))));
    }
}

/// An earlier release paired some files differently. Here `-1` and `-2` stand in for it, with the index read that it took for the mate.
#[test]
fn a_job_with_a_stream_keeps_its_files_paired_as_it_began() {
    let sandbox = Sandbox::new();
    let [first, second] = simulate(&sandbox);
    let part = |records: &[String], part: usize| records.chunks(records.len().div_ceil(2)).nth(part).unwrap().concat();
    let mut short = Vec::from_iter(second.iter().map(|it| Vec::from_iter(it.lines())));
    short.iter_mut().for_each(|lines| [1, 3].into_iter().for_each(|line| lines[line] = &lines[line][..40]));
    let short = Vec::from_iter(short.iter().map(|lines| lines.join("\n") + "\n"));
    for (name, records, half) in
        [("s_1", &first, 0), ("s_2", &short, 0), ("s_3", &second, 0), ("early", &first, 1), ("late", &second, 1)]
    {
        sandbox.write(&format!("{name}.fq"), part(records, half));
    }
    let (job, begun) = ("assemble --nodes 2 -t 2 --job-name j --stream early --stream late", "-1 s_1.fq -2 s_2.fq");
    sandbox.run(&format!("reference -o expected {begun} s_3.fq early.fq late.fq"));
    sandbox.run("reference -o anew s_1.fq s_2.fq s_3.fq early.fq late.fq");
    assert!(sandbox.read("anew/contigs.fa") != sandbox.read("expected/contigs.fa"));

    let killed = sandbox.start(&format!("{job} -o found {begun} s_3.fq"));
    sandbox.wait_for_members("-o found", 2);
    sandbox.run("submit -o found --stream early early.fq");
    drop(killed);
    until("the nodes have ended", || sandbox.processes().is_empty());
    let mut resumed = sandbox.start_logged(&format!("{job} -o found s_1.fq s_2.fq s_3.fq"), "log");
    sandbox.wait_for_members("-o found", 2);
    sandbox.run("submit -o found --stream late late.fq");
    assert!(resumed.0.wait().unwrap().success() && sandbox.read("log").contains("stay paired as when this job began"));
    sandbox.assert_same("found", "expected", "after the restart");
}

#[test]
fn orphans_count_as_single_reads_wherever_they_are_given() {
    let sandbox = Sandbox::new();
    let [first, second] = simulate(&sandbox);
    let is_orphan = |number: usize| number > 1000 && number.is_multiple_of(97) || number + 1 == first.len();
    let pick = |records: &[String], wanted: bool| -> String {
        (0..).zip(records).filter(|&(number, _)| is_orphan(number) == wanted).map(|it| it.1.as_str()).collect()
    };
    sandbox.write("s_1P.fq", pick(&first, false));
    sandbox.write("s_2P.fq", pick(&second, false));
    sandbox.write("s_1U.fq", pick(&first, true));
    sandbox.write("s_2U.fq", "");
    let kept =
        Vec::from_iter((0..).zip(second).map(|(number, mate)| if is_orphan(number) { String::new() } else { mate }));
    let orphans = (0..first.len()).filter(|&number| is_orphan(number)).count();
    let (pairs, both) = (first.len() - orphans, interleave(&[first.clone(), kept]));
    sandbox.write("both.fq", &both);
    sandbox.write("both.gz", gzip(both.as_bytes()));
    sandbox.run("reference -o expected -1 s_1P.fq -2 s_2P.fq s_1U.fq");
    for reads in
        ["s_1P.fq s_2P.fq s_1U.fq s_2U.fq", "--interleaved both.fq", "--interleaved both.gz", "--interleaved -"]
    {
        let mut command = sandbox.command(&format!("{CLUSTER} {reads}"));
        assert!(command.stdin(File::open(sandbox.path("both.fq")).unwrap()).status().unwrap().success(), "{reads}");
        sandbox.assert_same("found", "expected", reads);
        let run = sandbox.json("found/run.json");
        assert!(run["pairs"] == pairs && run["reads"] == 2 * pairs + orphans, "{reads}");
    }
    let complaint = sandbox.fail(&format!("{CLUSTER} -1 s_1P.fq -2 s_2U.fq"));
    assert!(complaint.contains("the second file ends after 0 records"), "{complaint}");
}

#[test]
fn mates_that_are_glued_together_are_refused_unless_trimming_is_off() {
    let sandbox = Sandbox::new();
    let [first, second] = simulate(&sandbox);
    let glue = |(first, second): (&String, &String)| {
        let [first, second] = [first, second].map(|record| Vec::from_iter(record.lines()));
        format!("{}\n{}{}\n+\n{}{}\n", first[0], first[1], second[1], first[3], second[3])
    };
    sandbox.write("glued.fq", String::from_iter(first.iter().zip(&second).map(glue)));
    for command in [CLUSTER, "reference --force -o found"] {
        let complaint = sandbox.fail(&format!("{command} glued.fq"));
        assert!(complaint.contains("reads of 300 bases") && complaint.contains("--split-3"), "{complaint}");
        sandbox.run(&format!("{command} --no-trim glued.fq"));
    }
}

#[test]
fn bam_and_cram_give_the_assembly_of_the_same_reads_as_fastq() {
    let sandbox = Sandbox::new();
    simulate(&sandbox);
    let texts = ["all_1.fq", "all_2.fq", "reads/genome.fa"].map(|name| sandbox.read(name));
    sandbox.write("reads.sam", sam_of_pairs([&texts[0], &texts[1]], &texts[2]));
    let samtools = |arguments: &str| samtools(&sandbox.path(""), arguments);
    samtools("import -1 all_1.fq -2 all_2.fq -o run_1.bam");
    samtools("sort -o run_2.bam reads.sam");
    samtools("sort --reference reads/genome.fa -O cram,seqs_per_slice=500 -o run.cram reads.sam");
    for options in ["", "--single"] {
        sandbox.run(&format!("reference {options} --force -o expected all_1.fq all_2.fq"));
        for reads in ["run_1.bam", "--interleaved run_2.bam", "run.cram --cram-reference reads/genome.fa"] {
            for command in ["reference --force -o found", CLUSTER] {
                sandbox.run(&format!("{command} {options} {reads}"));
                sandbox.assert_same("found", "expected", &format!("{command} {options} {reads}"));
            }
        }
    }
    sandbox.run(&format!("{CLUSTER} --allow-overlaps run_1.bam run_2.bam"));
    assert_eq!(sandbox.json("found/run.json")["pairs"], texts[0].lines().count() / 2);
    assert!(sandbox.fail(&format!("{CLUSTER} run.cram")).contains("--cram-reference"));
    assert!(sandbox.fail(&format!("{CLUSTER} -1 run_1.bam -2 run_2.bam")).contains("must be FASTQ or FASTA"));

    samtools("view -b -f 64 -o first.bam -U second.bam run_2.bam");
    for command in ["reference --force -o found", CLUSTER] {
        let log = sandbox.command(&format!("{command} first.bam second.bam")).output().unwrap().stderr;
        for name in ["first.bam", "second.bam"] {
            let reads = format!("{} reads in ", texts[0].lines().count() / 4);
            let is_told = |line: &str| line.contains(&reads) && line.contains(&format!("{name} have no mate there"));
            assert_eq!(String::from_utf8_lossy(&log).lines().filter(|it| is_told(it)).count(), 1, "{command}");
        }
    }
}

#[test]
fn mates_among_single_reads_draw_a_warning_wherever_they_stand() {
    // Short contigs would draw the warning in any case, so this genome has no repeats.
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let genome = random_letters(&mut rng, 50_000);
    let strands = [reverse_complement(&genome), genome];
    let pair = |number| {
        let insert = &strands[rng.usize(..2)][rng.usize(..49_500)..][..rng.usize(350..450)];
        let record = |letters: &str| format!(">r{number}x\n{}\n", &letters[..150]);
        (record(insert), record(&reverse_complement(insert)))
    };
    let (firsts, seconds): (Vec<_>, Vec<_>) = (0..12_000).map(pair).unzip();
    let warnings = |out: &str| {
        sandbox.json(&format!("{out}/run.json"))["warning_codes"].to_string().matches("unpaired-reads").count()
    };
    let ((a1, b1), (a2, b2)) = (firsts.split_at(firsts.len() / 3), seconds.split_at(firsts.len() / 3));
    let joinings = [(&[a1, b1, a2, b2][..], 1), (&[a1, a2, b1, b2], 1), (&[a1, b2], 0), (&[a1, b1], 0)];
    for (case, (parts, expected)) in joinings.into_iter().enumerate() {
        sandbox.write("joined.fa.gz", gzip(parts.concat().concat().as_bytes()));
        sandbox.run(&format!("assemble --nodes 2 -t 2 -k 31 -o joined{case} joined.fa.gz"));
        assert_eq!(warnings(&format!("joined{case}")), expected, "case {case}");
    }

    for (name, records) in [("a1", a1), ("a2", a2), ("b_1.fa", b1), ("b_2.fa", b2)] {
        sandbox.write(name, records.concat());
    }
    let mut job = sandbox.start("assemble --nodes 2 -t 2 --stream a1 --stream a2 -o streamed b_1.fa b_2.fa");
    sandbox.wait_for_members("-o streamed", 2);
    for name in ["a1", "a2"] {
        sandbox.run(&format!("submit -o streamed --stream {name} {name}"));
    }
    assert!(job.0.wait().unwrap().success());
    assert_eq!(warnings("streamed"), 1);
}
