//! A file counts as the one that was read only if that is known: at a resume, between hosts, and for `thresh check`.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::process::Stdio;
use std::time::SystemTime;

use rustix::process::{Pid, Signal, kill_process};
use thresh_reads::Stamp;

use crate::common::alignments::samtools;
use crate::common::{Running, Sandbox, gzip, peer_addresses, random_letters};

const EXACT: &str = "-k 21 --min-count 1 --unitigs -t 2";
const KEPT: &str = "--nodes 2 --batch-size 16K --keep-state --state-dir kept";

/// Reads of one small genome for each seed. The text always has the same size, which is four times that of its two ends.
fn reads(seed: u64) -> String {
    let mut rng = fastrand::Rng::with_seed(seed);
    let genome = random_letters(&mut rng, 5000);
    (0..2500).map(|_| format!("@r\n{}\n+\n{}\n", &genome[rng.usize(..4900)..][..100], "I".repeat(100))).collect()
}

/// The first sample, with one read of the second at so many eighths of its length.
fn edited(eighths: usize) -> String {
    let (mut text, record) = (reads(1), reads(1).len() / 2500);
    let at = 2500 * eighths / 8 * record;
    text.replace_range(at..at + record, &reads(2)[..record]);
    text
}

/// Gives every file the same time of modification, as some archives and stores do.
fn put(sandbox: &Sandbox, name: &str, content: impl AsRef<[u8]>) {
    sandbox.write(name, content);
    File::open(sandbox.path(name)).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
}

/// Leaves a path that is neither there nor gone, for any user.
fn make_unreadable(sandbox: &Sandbox, name: &str) {
    let _ = fs::remove_file(sandbox.path(name));
    symlink(sandbox.path(name), sandbox.path(name)).unwrap();
}

#[track_caller]
fn assert_fails(sandbox: &Sandbox, args: &str, saying: &str) {
    let complaint = sandbox.fail(args);
    assert!(complaint.contains(saying), "{complaint}");
}

#[test]
fn other_reads_of_the_same_size_and_time_are_noticed() {
    for other in [edited(4), reads(2)] {
        let (sandbox, args) = (Sandbox::new(), format!("{EXACT} {KEPT} reads.fq"));
        put(&sandbox, "reads.fq", reads(1));
        sandbox.run(&format!("assemble {args} -o out"));
        put(&sandbox, "reads.fq", other);
        assert_fails(&sandbox, &format!("assemble {args} -o second"), "has changed");
        assert_fails(&sandbox, &format!("check {args} -o out"), "reads.fq has changed");

        sandbox.run(&format!("assemble {args} --force -o out"));
        sandbox.run(&format!("reference {EXACT} -o expected reads.fq"));
        sandbox.assert_same("out", "expected", "after the change");
    }
}

#[test]
fn files_of_mates_that_have_exchanged_their_names_are_noticed() {
    let (sandbox, args) = (Sandbox::new(), format!("assemble -k 21 -t 2 {KEPT} --allow-overlaps -1 a.fq -2 b.fq"));
    put(&sandbox, "a.fq", reads(1));
    put(&sandbox, "b.fq", reads(1).replace("@r", "@r longer"));
    sandbox.run(&format!("{args} -o out"));
    for (from, to) in [("a.fq", "c.fq"), ("b.fq", "a.fq"), ("c.fq", "b.fq")] {
        fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
    }
    assert_fails(&sandbox, &format!("{args} -o second"), "has changed");
}

#[test]
fn a_copy_with_the_same_reads_resumes_and_passes_the_check() {
    let (sandbox, args) = (Sandbox::new(), format!("{EXACT} {KEPT} --job-name a --force -o out a.fq b.fq"));
    put(&sandbox, "a.fq", reads(1));
    put(&sandbox, "b.fq", reads(2));
    sandbox.run(&format!("reference {EXACT} -o expected a.fq b.fq"));
    sandbox.run(&format!("assemble {args}"));
    sandbox.write("copy", reads(1));
    fs::rename(sandbox.path("copy"), sandbox.path("a.fq")).unwrap();
    sandbox.run(&format!("check {args}"));

    fs::remove_file(sandbox.path("b.fq")).and_then(|()| fs::remove_dir_all(sandbox.path("out"))).unwrap();
    sandbox.run(&format!("assemble {args}"));
    sandbox.assert_same("out", "expected", "with a copy");
}

/// No archive can hold this case, since unpacking gives the file another stamp.
#[test]
fn batches_that_the_second_release_has_misread_from_bam_are_made_anew() {
    let (sandbox, args) = (Sandbox::new(), format!("assemble {EXACT} {KEPT} reads.bam"));
    let write = |text: String| {
        sandbox.write("reads.fq", text);
        samtools(&sandbox.path(""), "import -O bam,level=0 -o reads.bam reads.fq");
        Stamp::of(&sandbox.path("reads.bam")).unwrap()
    };
    let first = write(edited(4)).as_origin(true).0.to_le_bytes();
    sandbox.run(&format!("{args} -o first"));
    let stamp = write(reads(1));
    let folders = sandbox.node_folders("kept").into_iter().flat_map(|it| fs::read_dir(it).unwrap());
    for segment in folders.flatten().filter(|it| it.file_name().to_string_lossy().starts_with("batches-")) {
        let mut bytes = fs::read(segment.path()).unwrap();
        for at in Vec::from_iter((40..bytes.len()).filter(|&at| bytes[at..].starts_with(&first))) {
            let header = &mut bytes[at - 40..at + 32];
            header[40..48].copy_from_slice(&stamp.0.to_le_bytes());
            let checksum = xxhash_rust::xxh3::xxh3_64(&header[..64]);
            header[64..].copy_from_slice(&checksum.to_le_bytes());
        }
        fs::write(segment.path(), bytes).unwrap();
    }
    sandbox.run(&format!("{args} -o out"));
    sandbox.run(&format!("reference {EXACT} -o expected reads.bam"));
    sandbox.assert_same("out", "expected", "after the upgrade");
}

#[test]
fn a_copy_beside_a_pipe_is_no_reason_for_force_to_start_afresh() {
    let (sandbox, args) = (Sandbox::new(), format!("assemble {EXACT} {KEPT} --force -o out - a.fq"));
    put(&sandbox, "a.fq", reads(1));
    put(&sandbox, "b.fq", reads(2));
    let piped = File::open(sandbox.path("b.fq")).unwrap();
    assert!(sandbox.spawn(sandbox.command(&args).stdin(piped)).0.wait().unwrap().success());
    put(&sandbox, "a.fq", reads(1));
    assert_fails(&sandbox, &args, "--use-saved-pipes");
    sandbox.run(&format!("{args} --use-saved-pipes"));
    assert_eq!(sandbox.json("out/run.json")["reads"], 5000);
}

#[test]
fn a_file_that_cannot_be_looked_at_is_not_taken_to_be_gone() {
    let (sandbox, args) = (Sandbox::new(), format!("{EXACT} {KEPT} --job-name a --force -o out reads.fq"));
    put(&sandbox, "reads.fq", reads(1));
    sandbox.run(&format!("assemble {args}"));
    make_unreadable(&sandbox, "reads.fq");
    assert_fails(&sandbox, &format!("assemble {args}"), "cannot read");
    assert_fails(&sandbox, &format!("check {args}"), "cannot be read");

    // A result of saved reads is compared with whatever file has their path later.
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    sandbox.run(&format!("assemble {args}"));
    put(&sandbox, "reads.fq", edited(4));
    assert_fails(&sandbox, &format!("check {args}"), "has changed");
}

#[test]
fn the_reads_of_a_gzip_file_that_has_failed_its_checksum_are_not_used_once_it_is_mended() {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    let good = encoder.write_all(reads(1).as_bytes()).and_then(|()| encoder.finish()).unwrap();
    let mut bad = good.clone();
    bad[(good.len() / 3..).find(|&at| good[at..].starts_with(b"A\n+")).unwrap()] = b'C';
    for force in ["", "--force"] {
        let (sandbox, args) = (Sandbox::new(), format!("assemble {EXACT} {KEPT} {force} -o out reads.fq.gz"));
        put(&sandbox, "reads.fq.gz", &bad);
        assert_fails(&sandbox, &args, "checksum");
        put(&sandbox, "reads.fq.gz", &good);
        sandbox.run(&args);
        sandbox.run(&format!("reference {EXACT} -o expected reads.fq.gz"));
        sandbox.assert_same("out", "expected", "after the mending");
    }
}

#[test]
fn a_result_that_was_edited_is_not_replaced_though_it_has_its_size_and_time() {
    let (sandbox, args) = (Sandbox::new(), format!("assemble {EXACT} --nodes 1 --force -o out reads.fq"));
    put(&sandbox, "reads.fq", reads(1));
    sandbox.run(&args);
    let (path, masked) = (sandbox.path("out/contigs.fa"), sandbox.read("out/contigs.fa").to_lowercase());
    let time = path.metadata().unwrap().modified().unwrap();
    fs::write(&path, &masked).and_then(|()| File::open(&path)?.set_modified(time)).unwrap();
    assert_fails(&sandbox, &args, "contigs.fa");
    assert!(sandbox.read("out/contigs.fa") == masked);
}

#[test]
fn reads_that_were_saved_without_their_pairs_do_not_pass_for_pairs_once_they_are_gone() {
    let sandbox = Sandbox::new();
    let args = format!("assemble -k 21 -t 2 {KEPT} --allow-overlaps s_R1.fq s_R2.fq");
    ["s_R1.fq", "s_R2.fq"].iter().for_each(|name| sandbox.write(name, reads(1)));
    sandbox.run(&format!("{args} --unitigs -o first"));
    ["s_R1.fq", "s_R2.fq"].iter().for_each(|name| fs::remove_file(sandbox.path(name)).unwrap());
    assert_fails(&sandbox, &format!("{args} -o second"), "saved without pairing");
    sandbox.run(&format!("{args} --single --use-saved-pipes -o second"));
}

#[test]
fn kept_mate_pairs_serve_unitigs_and_an_evaluation() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o short --genome-size 30k");
    sandbox.run("simulate -t 2 -o long --genome-size 30k --mate-pairs 2k --coverage 10");
    let (short, long) = ("short/L1_R1.fq short/L1_R2.fq", "long/L1_R1.fq long/L1_R2.fq");
    let all = format!("{short} --mate-pairs {}", long.replace(' ', ","));
    let evaluate = format!("evaluate -t 2 --assembly first/contigs.fa {short} {long}");
    sandbox.run(&format!("assemble -t 2 {KEPT} -o first {all}"));
    sandbox.run(&format!("reference {EXACT} -o expected {all}"));
    sandbox.run(&format!("{evaluate} -o judged-afresh"));
    ["short", "long"].iter().for_each(|name| fs::remove_dir_all(sandbox.path(name)).unwrap());

    sandbox.run(&format!("assemble {EXACT} {KEPT} --use-saved-pipes -o unitigs {all}"));
    sandbox.assert_same("unitigs", "expected", "from kept mate pairs");
    sandbox.run(&format!("{evaluate} {KEPT} -o judged"));
    assert_eq!(sandbox.read("judged/copies.tsv"), sandbox.read("judged-afresh/copies.tsv"));
}

/// Two hosts, each of which sees its own file, `host0/own` or `host1/own`, at the path `seen`.
struct Hosts {
    sandbox: Sandbox,
    peers: String,
}

impl Hosts {
    fn with(files: [&[u8]; 2]) -> Self {
        let sandbox = Sandbox::new();
        for (host, content) in ["host0", "host1"].into_iter().zip(files) {
            fs::create_dir(sandbox.path(host)).unwrap();
            put(&sandbox, &format!("{host}/own"), content);
        }
        symlink("/proc/self/cwd/own", sandbox.path("seen")).unwrap();
        Self { sandbox, peers: peer_addresses(2).join(",") }
    }

    fn command(&self, rank: usize, args: &str) -> std::process::Command {
        let place = format!("--peers {} --rank {rank} --host host{rank} --job-name a", self.peers);
        let args = args.replace("seen", self.sandbox.path("seen").to_str().unwrap());
        let rest = format!("--secret-file ../secret --batch-size 16K --state-dir ../state{rank} -o ../out");
        let mut command = self.sandbox.command(&format!("{args} {place} {rest}"));
        command.current_dir(self.sandbox.path(&format!("host{rank}")));
        command
    }

    /// Gives the first host's log as the error.
    fn run(&self, args: [&str; 2]) -> Result<(), String> {
        thresh_transport::Secret::load_or_create(&self.sandbox.path("secret")).unwrap();
        let mut hosts = [0, 1].map(|rank| self.sandbox.spawn(&mut self.command(rank, args[rank])));
        let [first, second] = hosts.each_mut().map(|host| host.0.wait().unwrap().success());
        assert_eq!(first, second);
        if first { Ok(()) } else { Err(self.sandbox.read("process-00.log")) }
    }

    /// Gives the number of reads that were counted.
    fn assemble(files: [&[u8]; 2]) -> Result<u64, String> {
        let hosts = Self::with(files);
        hosts.run([&format!("assemble {EXACT} seen"); 2].map(String::as_str))?;
        Ok(hosts.sandbox.json("out/run.json")["reads"].as_u64().unwrap())
    }
}

#[test]
fn copies_on_two_hosts_count_once_if_they_are_equal_and_are_refused_if_their_middles_differ() {
    assert_eq!(Hosts::assemble([reads(1).as_bytes(); 2]), Ok(2500));
    for eighths in 2..=6 {
        let complaint = Hosts::assemble([reads(1).as_bytes(), edited(eighths).as_bytes()]).unwrap_err();
        assert!(complaint.contains("differs from another host's copy"), "{complaint}");
    }
}

#[test]
fn one_path_on_two_hosts_counts_twice_only_if_it_holds_different_reads() {
    for copy in [gzip(reads(1).as_bytes()), (reads(1) + &reads(2)).into_bytes()] {
        let complaint = Hosts::assemble([reads(1).as_bytes(), &copy]).unwrap_err();
        assert!(complaint.contains("would count twice"), "{complaint}");
    }
    assert_eq!(Hosts::assemble([reads(1).as_bytes(), reads(2).as_bytes()]), Ok(5000));
}

#[test]
fn a_file_of_few_records_does_not_count_beside_its_grown_copy() {
    let grown = reads(1);
    for records in 1..4 {
        let short = String::from_iter(grown.split_inclusive('\n').take(4 * records));
        let complaint = Hosts::assemble([grown.as_bytes(), short.as_bytes()]).unwrap_err();
        assert!(complaint.contains("would count twice"), "{complaint}");
    }
}

#[test]
fn the_reads_of_bam_or_cram_do_not_count_twice_in_any_format_or_order() {
    let sandbox = Sandbox::new();
    let convert = |text: &str, format: &str| {
        sandbox.write("reads.fq", text);
        samtools(&sandbox.path(""), &format!("import -O {format} -o converted reads.fq"));
        fs::read(sandbox.path("converted")).unwrap()
    };
    let (text, bam) = (reads(1), convert(&reads(1), "bam,level=6"));
    let reversed = String::from_iter(Vec::from_iter(text.split_inclusive('\n')).chunks(4).rev().map(<[_]>::concat));
    let copies =
        [convert(&text, "bam,level=1"), convert(&reversed, "cram"), convert(&(reads(2) + &text), "bam"), text.into()];
    for copy in copies {
        let complaint = Hosts::assemble([&bam, &copy]).unwrap_err();
        assert!(complaint.contains("would count twice"), "{complaint}");
    }
    assert_eq!(Hosts::assemble([&bam, &convert(&reads(2), "bam")]), Ok(5000));
}

#[test]
fn a_shuffled_part_of_another_hosts_file_is_refused_and_another_deep_lane_is_not() {
    let (whole, mut rng) = (reads(1), fastrand::Rng::with_seed(1));
    let mut records = Vec::from_iter(whole.as_bytes().chunks(whole.len() / 2500));
    rng.shuffle(&mut records);
    for count in [200, 1250, 2499] {
        let complaint = Hosts::assemble([whole.as_bytes(), &records[..count].concat()]).unwrap_err();
        assert!(complaint.contains("would count twice"), "{complaint}");
    }
    for places in [50, 300, 1000, 5000] {
        let genome = random_letters(&mut rng, places + 100);
        let mut read = |number| format!(">r{number}\n{}\n", &genome[rng.usize(..places)..][..100]);
        let lanes = [0..2500, 2500..3000].map(|numbers| String::from_iter(numbers.map(&mut read)));
        assert_eq!(Hosts::assemble(lanes.each_ref().map(String::as_bytes)), Ok(3000));
    }
}

#[test]
fn files_of_one_command_that_share_reads_are_refused_unless_that_is_allowed() {
    let (sandbox, whole) = (Sandbox::new(), reads(1));
    let mut records = Vec::from_iter(whole.as_bytes().chunks(whole.len() / 2500));
    sandbox.write("all.fq", &whole);
    sandbox.write("head.fq", records[..1000].concat());
    sandbox.write("joined.fq", [reads(2).as_bytes(), &records[1000..1100].concat(), reads(3).as_bytes()].concat());
    fastrand::Rng::with_seed(1).shuffle(&mut records);
    sandbox.write("part.fq", records[..1000].concat());
    sandbox.write("rest.fq", records[1000..].concat());
    for (command, options) in [("assemble", EXACT), ("count", "-k 21 -t 2")] {
        for (other, count) in [("head", 3500), ("part", 3500), ("joined", 7600)] {
            let args = format!("{command} {options} -o {command}-{other} all.fq {other}.fq");
            assert_fails(&sandbox, &args, "would count twice");
            sandbox.run(&format!("{args} --allow-overlaps"));
            assert_eq!(sandbox.json(&format!("{command}-{other}/run.json"))["reads"], count);
        }
        sandbox.run(&format!("{command} {options} -o {command} rest.fq part.fq"));
    }
}

#[test]
fn every_command_refuses_a_whole_copy_unless_that_is_allowed() {
    let (sandbox, whole) = (Sandbox::new(), reads(1));
    sandbox.write("all.fq", &whole);
    sandbox.write("copy.fq.gz", gzip(whole.as_bytes()));
    sandbox.write("assembly.fa", format!(">a\n{}\n", whole.lines().nth(1).unwrap()));
    samtools(&sandbox.path(""), "import -o copy.bam all.fq");
    let commands = [
        &format!("assemble {EXACT}"),
        "count -k 21 -t 2",
        "evaluate --assembly assembly.fa -k 21 -t 2",
        "reference -k 21 -t 2 --min-count 1 --unitigs",
    ];
    let inputs = ["all.fq copy.fq.gz", "all.fq copy.bam", "-1 all.fq -2 copy.fq.gz", "-1 - -2 copy.fq.gz"];
    for (number, (command, inputs)) in commands.iter().flat_map(|it| inputs.map(|inputs| (it, inputs))).enumerate() {
        let run = |option| {
            let mut command = sandbox.command(&format!("{command} -o out{number} {option} {inputs}"));
            let output = command.stdin(File::open(sandbox.path("all.fq")).unwrap()).output().unwrap();
            (output.status.code(), String::from_utf8(output.stderr).unwrap())
        };
        let (code, log) = run("");
        assert!(code == Some(1) && log.contains("add --allow-overlaps"), "{command} {inputs}: {log}");
        let (code, log) = run("--allow-overlaps");
        assert_eq!(code, Some(0), "{command} {inputs}: {log}");
    }
    assert_eq!(sandbox.json("out0/run.json")["reads"], 5000);
}

/// The first clusters of a run often fail, and then give the same letters for both mates.
#[test]
fn mates_that_only_begin_alike_are_no_copies() {
    let sandbox = Sandbox::new();
    let dark = format!("@r\n{}\n+\n{}\n", "G".repeat(100), "I".repeat(100)).repeat(100);
    (1..=2).for_each(|mate| sandbox.write(&format!("{mate}.fq"), dark.clone() + &reads(mate)));
    sandbox.run(&format!("assemble {EXACT} -o pairs -1 1.fq -2 2.fq"));
    sandbox.run(&format!("assemble {EXACT} -o single --single 1.fq 2.fq"));
    for letter in ["G", "N"] {
        (1..=2).for_each(|mate| sandbox.write(&format!("dark{mate}.fq"), dark.replace('G', letter)));
        sandbox.run(&format!("assemble {EXACT} -o {letter} -1 1.fq -2 2.fq -1 dark1.fq -2 dark2.fq"));
    }
}

#[test]
fn a_command_that_is_refused_for_a_part_succeeds_once_that_is_left_out() {
    let sandbox = Sandbox::new();
    sandbox.write("all.fq", reads(1) + &reads(2));
    sandbox.write("lane.fq", reads(2));
    assert_fails(&sandbox, &format!("assemble {EXACT} -o out all.fq lane.fq"), "leave one of them out");
    sandbox.run(&format!("assemble {EXACT} -o out all.fq"));
    assert_eq!(sandbox.json("out/run.json")["reads"], 5000);
}

#[test]
fn a_pipe_is_refused_if_it_brings_a_part_or_a_copy_of_a_file_and_counts_if_it_brings_other_reads() {
    let (sandbox, whole) = (Sandbox::new(), reads(1));
    sandbox.write("all.fq", &whole);
    let cases =
        [(&whole[whole.len() / 2..], 1, "would count twice"), (&whole, 1, "would count twice"), (&reads(2), 0, "")];
    for (number, (piped, code, saying)) in cases.into_iter().enumerate() {
        sandbox.write("piped.fq", piped);
        let mut command = sandbox.command(&format!("assemble {EXACT} -o out{number} all.fq -"));
        let output = command.stdin(File::open(sandbox.path("piped.fq")).unwrap()).output().unwrap();
        let log = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(code) && log.contains(saying), "{log}");
    }
}

#[test]
fn lanes_with_a_read_at_each_place_and_the_genes_of_two_haplotypes_are_not_taken_to_share_reads() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let common = random_letters(&mut rng, 40_000);
    for (length, step) in [(100, 1), (1000, 1000)] {
        for name in ["a.fa", "b.fa"] {
            let own = random_letters(&mut rng, 400 * step + length);
            let genome = own + &common[..40 * step + 2 * (1000 - length)];
            let record = |at| format!(">r\n{}\n", &genome[at..][..length]);
            sandbox.write(name, String::from_iter((0..genome.len() - length).step_by(step).map(record)));
        }
        sandbox.run(&format!("assemble {EXACT} -o out{step} a.fa b.fa"));
    }
}

#[test]
fn files_of_two_hosts_that_end_with_the_same_lane_are_refused() {
    let complaint = Hosts::assemble([1, 2].map(|seed| reads(seed) + &reads(3)).each_ref().map(String::as_bytes));
    assert!(complaint.unwrap_err().contains("would count twice"));
}

#[test]
fn a_common_lane_is_refused_although_one_file_is_shuffled() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(1));
    let genome = random_letters(&mut rng, 200_000);
    let mut lane = || Vec::from_iter((0..5000).map(|_| format!(">r\n{}\n", &genome[rng.usize(..199_900)..][..100])));
    let [first, second, common, other] = [(); 4].map(|()| lane());
    sandbox.write("b.fa", second.concat() + &common.concat());
    for (name, mut reads) in [("shares.fa", [&first[..], &common].concat()), ("sound.fa", [first, other].concat())] {
        rng.shuffle(&mut reads);
        sandbox.write(name, reads.concat());
    }
    assert_fails(&sandbox, "count -k 21 -t 2 -o out shares.fa b.fa", "would count twice");
    sandbox.run("count -k 21 -t 2 -o out sound.fa b.fa");
}

#[test]
fn a_file_that_is_submitted_as_well_is_refused_and_its_saved_reads_count_once_that_is_allowed() {
    let (sandbox, args) = (Sandbox::new(), format!("assemble {EXACT} --nodes 2 -o out --stream s all.fq"));
    sandbox.write("all.fq", reads(1));
    let mut job = sandbox.start(&args);
    sandbox.run("submit -o out --stream s all.fq");
    assert_eq!(job.0.wait().unwrap().code(), Some(1));
    assert!(sandbox.read("process-00.log").contains("would count twice"));
    sandbox.run(&format!("{args} --allow-overlaps --use-saved-pipes"));
    assert_eq!(sandbox.json("out/run.json")["reads"], 5000);
}

#[test]
fn a_refusal_says_what_is_wrong_with_bam_that_lacks_bgzf_and_with_the_files_of_other_hosts() {
    let hosts = Hosts::with([b"BAM\x01\0\0\0\0\0\0\0\0", b""]);
    assert_fails(&hosts.sandbox, &format!("assemble {EXACT} -o out host0/own"), "not compressed with BGZF");
    (0..2).for_each(|host| hosts.sandbox.write(&format!("host{host}/part_{}.fq", host + 1), reads(host)));
    let complaint = hosts.run(["assemble -t 2 part_1.fq part_2.fq"; 2]).unwrap_err();
    assert!(complaint.contains("each host names only the files that it has"), "{complaint}");
}

#[test]
fn a_pipe_that_joins_files_which_another_host_names_is_refused() {
    for (piped, is_refused) in [([1, 2], true), ([3, 2], true), ([3, 4], false)] {
        let hosts = Hosts::with([reads(1).as_bytes(), piped.map(reads).concat().as_bytes()]);
        hosts.sandbox.write("host0/second", reads(2));
        thresh_transport::Secret::load_or_create(&hosts.sandbox.path("secret")).unwrap();
        let mut commands = [(0, "own second"), (1, "-")]
            .map(|(rank, reads)| hosts.command(rank, &format!("assemble {EXACT} {reads}")));
        commands[1].stdin(File::open(hosts.sandbox.path("host1/own")).unwrap());
        let codes = commands.each_mut().map(|it| hosts.sandbox.spawn(it)).map(|mut it| it.0.wait().unwrap().code());
        assert_eq!(codes, [Some(is_refused.into()); 2], "{piped:?}");
        assert_eq!(hosts.sandbox.read("process-00.log").contains("would count twice"), is_refused);
    }
}

#[test]
fn copies_of_an_assembly_that_differ_in_their_middles_are_not_evaluated() {
    let polished = format!(">a\n{}\n", random_letters(&mut fastrand::Rng::with_seed(1), 200_000));
    let draft = format!("{}N{}", &polished[..100_000], &polished[100_001..]);
    for (copy, is_refused) in [(&polished, false), (&draft, true)] {
        let hosts = Hosts::with([copy.as_bytes(), polished.as_bytes()]);
        hosts.sandbox.write("reads.fa", polished.repeat(2));
        let args = "evaluate -t 1 -k 21 --min-count 1 --assembly seen";
        let outcome = hosts.run([args, &format!("{args} ../reads.fa")]);
        assert_eq!(
            outcome.map_err(|log| log.contains("differs on host0")),
            if is_refused { Err(true) } else { Ok(()) }
        );
    }
}

#[test]
fn parts_are_not_evaluated_in_place_of_an_assembly_that_cannot_be_read() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(1));
    sandbox.run(&format!("assemble {EXACT} --nodes 2 --parts -o parts reads.fq"));
    sandbox.write("parts/contigs.fa", ">other\nACGT\n");
    let (evaluate, peers) = ("evaluate -t 2 -k 21 --assembly parts/contigs.fa reads.fq", peer_addresses(2).join(","));
    // Each command passes its own look at the file, and they form a team only once that cannot be read.
    let start = |rank| {
        let contact = format!("--peers {peers} --rank {rank} --job-name s --secret-file secret --state-dir s{rank}");
        let node = sandbox.start(&format!("{evaluate} -o out {contact}"));
        crate::common::until("it has begun", || !sandbox.node_folders(&format!("s{rank}")).is_empty());
        node
    };
    let signal = |node: &Running, signal| kill_process(Pid::from_child(&node.0), signal).unwrap();
    let first = start(0);
    signal(&first, Signal::STOP);
    let second = start(1);
    make_unreadable(&sandbox, "parts/contigs.fa");
    signal(&first, Signal::CONT);
    assert_eq!(crate::common::codes(vec![first, second]), [1; 2]);
    assert!(sandbox.logs().contains("no node can read"));
    assert_fails(&sandbox, &format!("{evaluate} --nodes 2 -o out2"), "cannot read");
}

#[test]
fn a_slurm_job_does_not_vouch_for_the_reads_of_a_pipe() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(1));
    let run = |args: &str| {
        let mut command = sandbox.command(&format!("{args} {EXACT} --nodes 1 --force -o out -"));
        command.env("SLURM_JOB_ID", "7").stdin(File::open(sandbox.path("reads.fq")).unwrap());
        sandbox.spawn(&mut command).0.wait().unwrap().success()
    };
    assert!(run("assemble") && !run("check"));
    assert!(run("assemble --job-name a") && run("check --job-name a") && !run("check --job-name b"));
}

#[test]
fn the_id_of_a_run_vouches_for_a_pipe_and_is_no_part_of_the_job() {
    let sandbox = Sandbox::new();
    sandbox.write("whole.fq", reads(1));
    sandbox.write("cut.fq", &reads(2)[..1000]);
    sandbox.write("empty.fq", "");
    let run = |command: &str, id: &str, file: &str| {
        let mut command = sandbox.command(&format!("{command} {EXACT} --nodes 1 --keep-state --force -o out -"));
        command.env("THRESH_RUN_ID", id).stdin(File::open(sandbox.path(file)).unwrap());
        sandbox.spawn(&mut command).0.wait().unwrap().success()
    };
    let passes = |id| run("check", id, "whole.fq");
    assert!(run("assemble", "7", "whole.fq") && passes("7") && !passes("8"));
    assert!(run("assemble --use-saved-pipes", "8", "empty.fq") && passes("8") && !passes("7"));
    assert!(!run("assemble", "8", "cut.fq") && !passes("8"));
}

#[test]
fn a_name_does_not_vouch_for_a_result_that_a_later_command_of_that_name_has_failed_to_replace() {
    let sandbox = Sandbox::new();
    sandbox.write("whole.fq", reads(1));
    sandbox.write("cut.fq", &reads(2)[..1000]);
    let run = |command: &str, name: &str, file: &str| {
        let mut command = sandbox.command(&format!("{command} {EXACT} --nodes 1 --job-name {name} --force -o out -"));
        sandbox.spawn(command.stdin(File::open(sandbox.path(file)).unwrap())).0.wait().unwrap().success()
    };
    let passes = || run("check", "a", "whole.fq");
    assert!(run("assemble", "a", "whole.fq") && !run("assemble", "b", "cut.fq") && passes());
    assert!(!run("assemble", "a", "cut.fq") && !passes());
    assert!(run("assemble", "a", "whole.fq") && passes());
    assert!(!sandbox.list("out").iter().any(|name| name.starts_with(".given-up")));
}

#[test]
fn a_name_still_vouches_for_a_result_after_a_command_for_another_result_has_failed() {
    let sandbox = Sandbox::new();
    sandbox.write("reads.fq", reads(1));
    let common = "--nodes 1 --job-name a --force -o out reads.fq";
    sandbox.run(&format!("assemble {EXACT} {common}"));
    fs::remove_file(sandbox.path("reads.fq")).unwrap();
    for other in ["assemble -k 25 -t 2", "evaluate -t 2 --assembly out/contigs.fa"] {
        sandbox.fail(&format!("{other} {common}"));
        sandbox.run(&format!("check {EXACT} {common}"));
    }
}

#[test]
fn check_compares_the_reads_of_other_nodes_and_takes_their_commands() {
    let hosts = Hosts::with([b"", reads(1).as_bytes()]);
    let file = hosts.sandbox.path("host1/own").display().to_string();
    hosts.run([&format!("assemble {EXACT}"), &format!("assemble {EXACT} {file}")]).unwrap();
    let passes = |rank, reads: &str| {
        let mut command = hosts.command(rank, &format!("check {EXACT} {reads}"));
        hosts.sandbox.spawn(&mut command).0.wait().unwrap().success()
    };
    let before = [passes(0, ""), passes(1, &file), passes(0, &file)];
    hosts.sandbox.write("host1/cut.fq", &reads(2)[..1000]);
    let forced = format!("assemble {EXACT} --force");
    assert!(hosts.run([&forced, &format!("{forced} cut.fq")]).is_err() && !passes(0, "") && passes(1, &file));
    put(&hosts.sandbox, "host1/own", edited(4));
    assert_eq!((before, [passes(0, ""), passes(1, &file)]), ([true, true, false], [false, false]));
}

#[test]
fn check_says_in_words_how_a_command_differs() {
    let (sandbox, args) = (Sandbox::new(), format!("{EXACT} --nodes 1 -o out"));
    sandbox.write_shares_of_reads(2);
    sandbox.run(&format!("assemble {args} 0.fq"));
    for (other, words) in [("0.fq 1.fq", "its paths did not include"), ("0.fq --gfa", "its `gfa` was false")] {
        let complaint = sandbox.fail(&format!("check {args} {other}"));
        assert!(complaint.contains(words) && !complaint.contains('{'), "{complaint}");
    }
}

#[test]
fn submit_binds_nothing_of_a_gzip_file_that_fails_its_checksum() {
    let (sandbox, submit) = (Sandbox::new(), "submit -o out --stream s reads.fq.gz");
    let mut job = sandbox.start(&format!("assemble {EXACT} --nodes 2 --batch-size 4K --stream s -o out"));
    let (sound, mut corrupt) = (gzip(reads(1).as_bytes()), gzip(edited(1).as_bytes()));
    corrupt.splice(corrupt.len() - 8.., sound[sound.len() - 8..].iter().copied());
    sandbox.wait_for("out/state/peers", &mut job);
    sandbox.write("reads.fq.gz", corrupt);
    assert_fails(&sandbox, submit, "corrupt");
    let mut redirected = sandbox.command("submit -o out --stream s -");
    assert!(!redirected.stdin(File::open(sandbox.path("reads.fq.gz")).unwrap()).output().unwrap().status.success());
    sandbox.write("reads.fq.gz", sound);
    sandbox.run(submit);
    assert!(job.0.wait().unwrap().success());
    sandbox.run(&format!("reference {EXACT} -o expected reads.fq.gz"));
    sandbox.assert_same("out", "expected", "once the file is mended");
}

/// The second mates come down a pipe, which holds the client in the middle of the first.
#[test]
fn submit_refuses_a_file_that_changes_and_binds_none_of_its_other_reads() {
    let (sandbox, mates) = (Sandbox::new(), reads(3));
    put(&sandbox, "a.fq", reads(1));
    put(&sandbox, "b.fq", &mates);
    let mut job = sandbox.start(&format!("assemble {EXACT} --nodes 2 --batch-size 16K --stream s -o out"));
    sandbox.wait_for("out/state/peers", &mut job);
    let mut client = sandbox.command("submit -o out --stream s -1 a.fq -2 -");
    let mut client = client.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut pipe, (head, tail)) = (client.stdin.take().unwrap(), mates.as_bytes().split_at(mates.len() / 2));
    pipe.write_all(head).unwrap();
    client.stdout.as_mut().unwrap().read_exact(&mut [0; 5]).unwrap();
    put(&sandbox, "a.fq", reads(2));
    let _ = pipe.write_all(tail);
    drop(pipe);
    let complaint = String::from_utf8(client.wait_with_output().unwrap().stderr).unwrap();
    assert!(complaint.contains("a.fq") && complaint.contains("changed while it was being read"), "{complaint}");

    put(&sandbox, "a.fq", reads(1));
    sandbox.run("submit -o out --stream s -1 a.fq -2 b.fq");
    assert!(job.0.wait().unwrap().success());
    sandbox.run(&format!("reference {EXACT} -o expected a.fq b.fq"));
    sandbox.assert_same("out", "expected", "once the file is restored");
}
