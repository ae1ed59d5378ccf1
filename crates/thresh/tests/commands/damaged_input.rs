//! Every command refuses input that is visibly cut short or damaged, in every format, and takes the whole one.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};

use crate::common::alignments::{sam_of_pairs, samtools};
use crate::common::{Sandbox, codes, gzip, peer_addresses, random_letters, until};

const JOBS: [&str; 5] = [
    "assemble -k 21 --nodes 2 -t 2",
    "assemble -k 21 --unitigs --nodes 1 -t 1",
    "count -k 21 --nodes 2 -t 2",
    "evaluate -k 21 --assembly assembly.fa --nodes 1 -t 1",
    "reference -k 21 -t 1",
];
const SUBMIT: &str = "submit -o streamed --stream s";

/// The reads of each case, and what the refusal says. Standard input has only a line end.
const CASES: [(&str, &str); 24] = [
    ("cut.fq", "ends in the middle"),
    ("cut.fa", "ends in the middle"),
    ("short.fa", "cut short"),
    ("short.fa.gz", "cut short"),
    ("cut.fq.gz", "cut off"),
    ("cut.fq.zst", "cut off"),
    ("announced.fq.zst", "announces a frame"),
    ("padded.fq.xz", "zero bytes"),
    ("cut.bam", "cut short"),
    ("cut.cram", "cut short"),
    ("none.fq.gz", "empty"),
    ("NONE.FQ.XZ", "empty"),
    ("none.bam", "cut short"),
    ("none.cram", "cut short"),
    ("-", "no reads"),
    ("-1 a_R1.fq -2 a_R2.fq", "has no mate"),
    ("-1 a_R1.fq -2 half.fq.gz", "has no mate"),
    ("-1 half.fq.zst -2 a_R1.fq", "has no mate"),
    ("-1 a_R1.fq -2 empty.fq", "has no mate"),
    ("-1 a_R1.fq -2 other.fq", "out of step"),
    ("--interleaved odd.fq", "cut short"),
    ("--interleaved odd.fq.gz", "cut short"),
    ("--interleaved spots.fq", "an index"),
    ("--interleaved spots.fq.gz", "an index"),
];

/// `xz` of no text.
const EMPTY_XZ: &[u8] = b"\xfd7zXZ\0\0\x04\xe6\xd6\xb4\x46\0\0\0\0\x1c\xdf\x44\x21\x1f\xb6\xf3\x7d\x01\0\0\0\0\x04YZ";

fn files() -> Sandbox {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let genome = random_letters(&mut rng, 2000);
    let [firsts, seconds, others] = ["r", "r", "other"].map(|name| {
        let read =
            |number| format!("@{name}{number}x\n{}\n+\n{}\n", &genome[rng.usize(..1900)..][..100], "I".repeat(100));
        Vec::from_iter((0..400).map(read))
    });
    let (whole, half) = (firsts.concat().into_bytes(), seconds[..200].concat().into_bytes());
    let odd = String::from_iter(firsts.iter().zip(&seconds).flat_map(|(first, second)| [&**first, second]).take(401));
    sandbox.write("a_R1.fq", &whole);
    let zstd = |text: &[u8]| zstd::encode_all(text, 1).unwrap();
    let cut = |bytes: &[u8]| bytes[..bytes.len() - 28].to_vec();
    let [bam, cram] = ["whole.bam", "whole.cram"].map(|name| {
        samtools(&sandbox.path(""), &format!("import -0 a_R1.fq -o {name}"));
        fs::read(sandbox.path(name)).unwrap()
    });
    let short = String::from_iter((0..400).map(|at| format!(">r\n{}\n", &genome[at..][..100]))) + ">r\nACGT";
    let index = |number| format!("@r{number}x\nACGTACGT\n+\nIIIIIIII\n").repeat(2);
    let spots = String::from_iter((0..400).map(|number| firsts[number].clone() + &index(number) + &seconds[number]));
    let files = [
        ("short.fa.gz", gzip(short.as_bytes())),
        ("short.fa", short.into()),
        ("spots.fq.gz", gzip(spots.as_bytes())),
        ("spots.fq", spots.into()),
        ("genome.fa", format!(">chr\n{genome}").into()),
        ("assembly.fa", format!(">chr\n{genome}").into()),
        ("cut.fq", cut(&whole)),
        ("cut.fa", format!(">one\n{genome}\n>tw").into()),
        ("cut.fq.gz", cut(&gzip(&whole))),
        ("cut.fq.zst", cut(&zstd(&whole))),
        ("announced.fq.zst", [&zstd(&whole), &b"\x50\x2a\x4d\x18\x04\0\0\0\x99\x01\0\0"[..]].concat()),
        ("padded.fq.xz", [EMPTY_XZ, &[0; 400]].concat()),
        ("cut.bam", cut(&bam)),
        ("cut.cram", cut(&cram)),
        ("half.fq.gz", gzip(&half)),
        ("half.fq.zst", zstd(&half)),
        ("a_R2.fq", half),
        ("second.fq", seconds.concat().trim_end().into()),
        ("other.fq", others.concat().into()),
        ("index.fa", String::from_iter((0..400).map(|number| format!(">r{number}x\nACGTACGT\n"))).into()),
        ("odd.fq.gz", gzip(odd.as_bytes())),
        ("odd.fq", odd.into()),
        ("line", b"\n".into()),
    ];
    files.into_iter().for_each(|(name, bytes)| sandbox.write(name, bytes));
    ["none.fq.gz", "NONE.FQ.XZ", "none.bam", "none.cram", "empty.fq", "empty_unpaired.fq"]
        .iter()
        .for_each(|name| sandbox.write(name, ""));
    sandbox
}

/// Says how a command has ended, unless it has refused these reads with these words.
fn unless_refused(sandbox: &Sandbox, command: &str, (reads, words): (&str, &str)) -> Option<String> {
    let mut process = sandbox.command(&format!("{command} {reads}"));
    let output = process.stdin(File::open(sandbox.path("line")).unwrap()).output().unwrap();
    let complaint = String::from_utf8_lossy(&output.stderr).lines().last().unwrap_or_default().to_owned();
    drop(fs::remove_dir_all(sandbox.path("out")));
    (output.status.code() != Some(1) || !complaint.contains(words)).then(|| format!("{command} {reads}: {complaint}"))
}

/// Gives the cases that a command does not refuse as it should.
fn overlooked(sandbox: &Sandbox, command: &str, more: (&str, &str)) -> Vec<String> {
    CASES.into_iter().chain([more]).filter_map(|case| unless_refused(sandbox, command, case)).collect()
}

#[test]
fn every_job_refuses_every_cut() {
    let sandbox = files();
    let by_name =
        |job: &str| (if job.contains("--unitigs") { "-1 a_R1.fq -2 a_R2.fq" } else { "a_R1.fq a_R2.fq" }, "--single");
    assert_eq!(
        JOBS.map(|job| overlooked(&sandbox, &format!("{job} -o out second.fq"), by_name(job))).concat(),
        [""; 0]
    );
}

/// Writes the first mates in each format with each kind of damage, and gives the names of those files.
fn damage_each_format(sandbox: &Sandbox) -> Vec<String> {
    samtools(&sandbox.path(""), "fastq -0 whole.bgzf.gz whole.bam");
    let read = |name: &str| fs::read(sandbox.path(name)).unwrap();
    let (text, mut zstd, mut bzip2) = (read("a_R1.fq"), zstd::bulk::Compressor::new(1).unwrap(), Vec::new());
    zstd.include_checksum(true).unwrap();
    bzip2::read::BzEncoder::new(&text[..], bzip2::Compression::fast()).read_to_end(&mut bzip2).unwrap();
    let formats = [
        ("fq.gz", gzip(&text)),
        ("bgzf.gz", read("whole.bgzf.gz")),
        ("fq.zst", zstd.compress(&text).unwrap()),
        ("fq.bz2", bzip2),
        ("fq.xz", liblzma::encode_all(&text[..], 1).unwrap()),
        ("bam", read("whole.bam")),
        ("cram", read("whole.cram")),
        ("fq", text),
    ];
    let mut names = Vec::new();
    for (ending, bytes) in formats {
        let (head, tail) = bytes.split_at(bytes.len() * 3 / 5);
        let kinds = [
            ("halved", head.to_vec()),
            ("endless", bytes[..bytes.len() - 3].to_vec()),
            ("zeroed", [head, &vec![0; tail.len()]].concat()),
            ("holed", [head, &[0; 50], &tail[50..]].concat()),
            ("spliced", [head, &tail[50..]].concat()),
            ("flipped", [head, &[tail[0] ^ 0x80], &tail[1..]].concat()),
        ];
        for (kind, bytes) in kinds {
            names.push(format!("{kind}.{ending}"));
            sandbox.write(&format!("{kind}.{ending}"), bytes);
        }
    }
    names
}

#[test]
fn every_command_refuses_every_kind_of_damage_in_every_format() {
    let sandbox = files();
    let mut job = sandbox.start("count -k 21 --nodes 2 -t 2 --stream s -o streamed --pause-limit 600");
    sandbox.wait_for_members("-o streamed", 2);
    let (names, mut overlooked) = (damage_each_format(&sandbox), Vec::new());
    for command in JOBS.map(|job| format!("{job} -o out second.fq")).into_iter().chain([SUBMIT.to_owned()]) {
        overlooked.extend(names.iter().filter_map(|name| unless_refused(&sandbox, &command, (name, name))));
    }
    assert_eq!(overlooked, [""; 0]);
    sandbox.run(&format!("{SUBMIT} a_R1.fq"));
    assert!(job.0.wait().unwrap().success());
}

#[test]
fn every_job_takes_whole_files_and_takes_any_mates_as_single_reads() {
    let sandbox = files();
    for (number, job) in JOBS.iter().enumerate() {
        sandbox.run(&format!("{job} -o whole{number} -1 a_R1.fq -2 second.fq empty_unpaired.fq other.fq genome.fa"));
        let with_copy = "-1 a_R1.fq -2 second.fq empty_unpaired.fq other.fq genome.fa whole.cram";
        sandbox.run(&format!("{job} -o cram{number} --allow-overlaps {with_copy}"));
        sandbox.run(&format!("{job} -o single{number} --single a_R1.fq a_R2.fq"));
        sandbox.run(&format!("{job} -o odd{number} --single --interleaved odd.fq"));
    }
}

#[test]
fn submit_refuses_every_cut_and_leaves_its_stream_free() {
    let sandbox = files();
    let mut job = sandbox.start("count -k 21 --nodes 2 -t 2 --stream s -o streamed");
    sandbox.wait_for_members("-o streamed", 2);
    assert_eq!(overlooked(&sandbox, SUBMIT, ("-1 a_R1.fq -2 index.fa", "an index")), [""; 0]);
    sandbox.run(&format!("{SUBMIT} -1 a_R1.fq -2 second.fq"));
    assert!(job.0.wait().unwrap().success());
}

#[test]
fn single_reads_that_were_submitted_as_interleaved_can_be_submitted_again() {
    let sandbox = files();
    let mut job = sandbox.start("count -k 21 --nodes 2 -t 2 --batch-size 512 --stream s -o streamed");
    sandbox.wait_for_members("-o streamed", 2);
    let refused = sandbox.command(&format!("{SUBMIT} --interleaved a_R1.fq")).output().unwrap();
    assert_eq!((refused.status.code(), refused.stdout), (Some(1), Vec::new()));
    sandbox.run(&format!("{SUBMIT} a_R1.fq"));
    assert!(job.0.wait().unwrap().success());
}

#[test]
fn a_descriptor_that_stands_within_its_file_is_refused_and_a_list_may_be_standard_input() {
    let sandbox = files();
    let mut file = File::open(sandbox.path("a_R1.fq")).unwrap();
    file.seek(SeekFrom::Start(209)).unwrap();
    let output = sandbox.command("count --nodes 1 -t 1 -o out /dev/fd/1").stdout(file).output().unwrap();
    assert!(output.status.code() == Some(1) && String::from_utf8_lossy(&output.stderr).contains("read in part"));

    sandbox.write("list", "a_R1.fq\n");
    let mut listed = sandbox.command("count --nodes 1 -t 1 -o listed --list -");
    assert!(listed.stdin(File::open(sandbox.path("list")).unwrap()).output().unwrap().status.success());
}

#[test]
fn an_input_that_hangs_as_the_job_starts_is_given_up() {
    let sandbox = files();
    let peers = format!("--peers {} --rank 0 --job-name a --secret-file secret", peer_addresses(2).join(","));
    let args = |job: &str, out: &str| format!("{job} --pause-limit 10 -o {out} a_R1.fq");
    let mut cases = [
        ("a_R1.fq", sandbox.command(&args(JOBS[0], "assembled"))),
        ("a_R1.fq", sandbox.command(&args(JOBS[1], "unitigs"))),
        ("line", sandbox.command(&args("count --list line", "listed"))),
        ("assembly.fa", sandbox.command(&args(JOBS[3], "judged"))),
        ("other.fq", sandbox.command(&args(&format!("assemble -t 1 {peers} -1 second.fq -2 other.fq"), "peer"))),
        ("a_R1.fq", sandbox.tasks(0, &[0], &args("count -t 1", "task")).remove(0)),
    ];
    let jobs = cases.iter_mut().map(|(file, command)| {
        sandbox.spawn(sandbox.watch_syncs(command).env("UNREADABLE", sandbox.path(file)).env("READS_HANG", "1"))
    });
    let mut jobs = Vec::from_iter(jobs);
    until("all give up", || jobs.iter_mut().all(|job| job.0.try_wait().unwrap().is_some()));
    assert_eq!(codes(jobs), [75; 6]);
    assert!(cases.iter().all(|(file, _)| sandbox.logs().contains(&format!("{file} for 10s"))));
}

#[test]
fn a_peer_that_cannot_read_a_file_leaves_it_to_the_others_only_if_theirs_is_the_very_same() {
    let sandbox = files();
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    std::os::unix::fs::symlink("/proc/self/cwd/a_R1.fq", sandbox.path("seen")).unwrap();
    fs::create_dir(sandbox.path("own"))
        .and_then(|()| fs::copy(sandbox.path("other.fq"), sandbox.path("own/a_R1.fq")))
        .unwrap();
    let start = |name: &str, folders: [&str; 3]| {
        let [secret, out, seen] = ["secret", name, "seen"].map(|it| sandbox.path(it).display().to_string());
        let peers = format!("--peers {} --job-name {name} --secret-file {secret}", peer_addresses(3).join(","));
        Vec::from_iter(folders.into_iter().enumerate().map(|(rank, folder)| {
            let mut command =
                sandbox.command(&format!("count -t 1 {peers} --rank {rank} --host h{rank} -o {out} {seen}"));
            let fault = (rank == 2).then_some(("UNREADABLE", &seen));
            sandbox.spawn(sandbox.watch_syncs(&mut command).current_dir(sandbox.path(folder)).envs(fault))
        }))
    };
    let mut shared = start("shared", [""; 3]);
    assert!(shared[2].0.wait().unwrap().success());
    assert_eq!((codes(shared), sandbox.json("shared/run.json")["reads"].as_u64()), (vec![0; 3], Some(400)));
    assert_eq!(start("apart", ["", "", "own"])[2].0.wait().unwrap().code(), Some(75));
    assert!(sandbox.logs().contains("without naming any reads"));
}

#[test]
fn peers_outlive_a_mount_that_is_stale_or_hangs_on_one_host_unless_its_reads_may_be_others() {
    let sandbox = files();
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    std::os::unix::fs::symlink("/proc/self/cwd/mounted", sandbox.path("seen")).unwrap();
    for (folder, reads) in [("mounted", "a_R1.fq"), ("own/mounted", "other.fq")] {
        fs::create_dir_all(sandbox.path(folder)).unwrap();
        fs::copy(sandbox.path(reads), sandbox.path(folder).join("lane.fq")).unwrap();
    }
    let start = |name: &str, nodes: usize, folder: &str, fault: &[(&str, &str)]| {
        let [secret, out, seen] = ["secret", name, "seen/lane.fq"].map(|it| sandbox.path(it).display().to_string());
        let peers = format!("--peers {} --job-name {name} --secret-file {secret}", peer_addresses(nodes).join(","));
        Vec::from_iter((0..nodes).map(|rank| {
            let mut command =
                sandbox.command(&format!("count -t 1 {peers} --rank {rank} --host h{rank} -o {out} {seen}"));
            if rank == 0 {
                sandbox.watch_syncs(&mut command).current_dir(sandbox.path(folder)).envs(fault.iter().copied());
            }
            sandbox.spawn(&mut command)
        }))
    };
    let stale = [("NO_LOOKS", "lane.fq")];
    let frozen = [("FROZEN", "lane.fq"), ("FROZEN_WHILE", "/")];
    let silent = [("UNREADABLE", "mounted/lane.fq"), ("READS_HANG", "1")];
    for (name, nodes, fault) in [("stale", 3, &stale[..]), ("frozen", 2, &frozen), ("silent", 3, &silent)] {
        let mut job = start(name, nodes, "", fault);
        until(name, || job.iter_mut().all(|node| node.0.try_wait().unwrap().is_some()));
        assert_eq!(codes(job), vec![0; nodes], "{name}");
        assert_eq!(sandbox.json(&format!("{name}/run.json"))["reads"], 400);
    }
    assert_eq!(start("apart", 3, "own", &stale)[0].0.wait().unwrap().code(), Some(75));
}

#[test]
fn one_failed_look_at_an_input_gives_the_same_contigs_or_asks_for_a_retry() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 10k --coverage 20");
    let [firsts, seconds] = [0, 1].map(|mate| sandbox.read(&reads[mate]));
    sandbox.write("in_R1_val_1.fq", &firsts);
    sandbox.write("in_R2_val_2.fq", &seconds);
    sandbox.write("in_genome.fa", sandbox.read("reads/genome.fa"));
    sandbox.write("reads.sam", sam_of_pairs([&firsts, &seconds], &sandbox.read("in_genome.fa")));
    samtools(&sandbox.path(""), "view -C -T in_genome.fa -o in_reads.cram reads.sam");
    for inputs in ["in_R1_val_1.fq in_R2_val_2.fq", "in_reads.cram --cram-reference in_genome.fa"] {
        let job = format!("reference -k 31 -t 1 --force {inputs} -o");
        sandbox.run(&format!("{job} expected"));
        let has_met_fault = |look: &u32| {
            let mut command = sandbox.command(&format!("{job} found"));
            sandbox.watch_syncs(&mut command).env("FAILING", "in_").env("FAILING_LOOK", look.to_string());
            let output = command.env("FAULT_MET", sandbox.path("met")).output().unwrap();
            let said = format!("look {look}: {}", String::from_utf8_lossy(&output.stderr));
            match output.status.code() {
                Some(0) => sandbox.assert_same("found", "expected", &said),
                code => assert_eq!(code, Some(75), "{said}"),
            }
            _ = fs::remove_dir_all(sandbox.path("found"));
            fs::remove_file(sandbox.path("met")).is_ok()
        };
        assert!((1..).take_while(has_met_fault).count() > 5);
    }
}
