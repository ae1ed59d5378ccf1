//! The decoders of gzip, zstd and CRAM keep within `--memory`, and what they need is counted at the start.

use std::fs;
use std::io::Write;

use crate::common::alignments::samtools;
use crate::common::{Sandbox, gzip, random_letters};
use crate::memory::{UNITIGS, assert_least_is_kept, needed, peaks};

#[test]
fn gzip_whose_later_reads_compress_far_better_is_read_within_the_limit() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile haploid --files 2 --genome-size 400k");
    let tile = format!("@failed\n{}\n+\n{}\n", "N".repeat(150), "#".repeat(150)).repeat(10_000);
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::best());
    encoder.write_all(tile.as_bytes()).unwrap();
    let members = [gzip(sandbox.read(&reads[0]).as_bytes()), encoder.finish().unwrap().repeat(100)];
    sandbox.write("tiles.fq.gz", members.concat());
    assert_least_is_kept(&sandbox, "--nodes 4 -t 4 --batch-size 2M", &format!("{UNITIGS} tiles.fq.gz"));
}

/// The padding of a header is cheap to skip, and still fills the decoder's window.
fn write_with_long_window(sandbox: &Sandbox, name: &str) {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(26).unwrap();
    for (number, read) in sandbox.read("0.fq").lines().skip(1).step_by(4).enumerate() {
        writeln!(encoder, ">{number} {}\n{read}", "x".repeat(700_000)).unwrap();
    }
    sandbox.write(name, encoder.finish().unwrap());
}

#[test]
fn the_long_window_of_an_assembly_in_zstd_is_counted() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    write_with_long_window(&sandbox, "assembly.zst");
    let job = "evaluate --assembly assembly.zst -o out -k 21 --nodes 1 --threads 1 0.fq";
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    sandbox.run(&format!("{job} --memory {mebibytes}M"));
    let peak = sandbox.json("out/run.json")["per_node"][0]["peak_rss_bytes"].as_u64().unwrap();
    assert!(peak <= mebibytes << 20, "{peak} bytes were resident, of {mebibytes}M");
}

#[test]
fn the_long_window_of_reads_in_zstd_is_counted_for_a_file_and_bounded_for_a_pipe() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    write_with_long_window(&sandbox, "reads.zst");
    let job = format!("assemble {UNITIGS} --force -o out --nodes 1 --threads 1");
    let least = |reads: &str| needed(&sandbox.fail(&format!("{job} --memory 8M {reads}")));
    let mebibytes = least("reads.zst");
    sandbox.run(&format!("{job} --memory {mebibytes}M reads.zst"));
    let peak = sandbox.json("out/run.json")["per_node"][0]["peak_rss_bytes"].as_u64().unwrap();
    assert!(peak <= mebibytes << 20, "{peak} bytes were resident, of {mebibytes}M");

    let pipe = |mebibytes: u64| {
        let mut command = sandbox.command(&format!("{job} --memory {mebibytes}M -"));
        command.stdin(fs::File::open(sandbox.path("reads.zst")).unwrap()).output().unwrap()
    };
    assert!(String::from_utf8_lossy(&pipe(least("-")).stderr).contains("longer window than --memory"));
    assert!(pipe(least("-") + 200).status.success());
}

#[test]
fn a_long_window_in_a_later_frame_of_zstd_is_counted_for_an_assembly_and_for_reads() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    write_with_long_window(&sandbox, "long.zst");
    let short = zstd::encode_all(&b">short\nACGT\n"[..], 1).unwrap();
    let long = fs::read(sandbox.path("long.zst")).unwrap();
    // The second has several blocks, of which some are one repeated byte. The third is a frame that is skipped.
    let blocks = zstd::bulk::compress(format!(">{}\nACGT\n", "x".repeat(500_000)).as_bytes(), 1).unwrap();
    sandbox.write("joined.zst", [short, blocks, b"\x50\x2a\x4d\x18\x01\0\0\0x".to_vec(), long].concat());
    let least = |job: &str| needed(&sandbox.fail(&format!("{job} --memory 8M")));

    let job = format!("assemble {UNITIGS} --force -o out --nodes 1 --threads 1 joined.zst");
    sandbox.run(&format!("{job} --memory {}M", least(&job)));
    assert!(peaks(&sandbox)[0] <= least(&job) << 20, "{:?}", peaks(&sandbox));
    sandbox.run(&format!("{job} --memory {}M", least(&job) + 200));
    let mut beside_a_pipe = sandbox.command(&format!("{job} --memory 1G --allow-overlaps -"));
    assert!(beside_a_pipe.stdin(fs::File::open(sandbox.path("0.fq")).unwrap()).status().unwrap().success());

    let evaluation = |name| least(&format!("evaluate --assembly {name} -o judged -k 21 --nodes 1 --threads 1 0.fq"));
    assert!(evaluation("joined.zst") >= evaluation("long.zst"));
}

#[test]
fn the_search_for_later_windows_does_not_hold_a_job_up_on_a_slow_disk() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    sandbox.write("slow.zst", zstd::encode_all(sandbox.read("0.fq").as_bytes(), 1).unwrap().repeat(1000));
    let mut command = sandbox.command(&format!("assemble {UNITIGS} -o out --nodes 1 -t 1 --memory 100M slow.zst"));
    sandbox.watch_syncs(&mut command).env("SLOW_SEEKS", "slow.zst").env("SEEN", sandbox.path("seen"));
    assert!(command.status().unwrap().success());
    assert!((1..=250).contains(&sandbox.read("seen").matches("seek").count()));
}

/// Writes `reads.cram`, with so many reads of the first sequence of `genome.fa`. That has some more, of one length.
fn write_cram(sandbox: &Sandbox, reads: usize, [sequences, length]: [usize; 2], options: &str) {
    let first = random_letters(&mut fastrand::Rng::with_seed(1), 50_150);
    let (mut genome, mut sam) =
        (format!(">chr\n{first}\n"), "@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr\tLN:50150\n".to_owned());
    for number in 0..sequences {
        genome += &format!(">scaffold_{number}\n{}\n", "A".repeat(length));
        sam += &format!("@SQ\tSN:scaffold_{number}\tLN:{length}\n");
    }
    for (read, at) in (0..reads).map(|read| (read, read * 50_000 / reads)) {
        sam += &format!("r{read}\t0\tchr\t{}\t60\t150M\t*\t0\t0\t{}\t*\n", at + 1, &first[at..][..150]);
    }
    sandbox.write("genome.fa", genome);
    sandbox.write("reads.sam", sam);
    samtools(&sandbox.path(""), &format!("view -T genome.fa -O {options} -o reads.cram reads.sam"));
}

#[test]
fn large_containers_and_many_scaffolds_of_cram_keep_within_the_least_memory() {
    for (reads, others, options) in [(100_000, [0, 0], "cram,seqs_per_slice=100000"), (1000, [200_000, 60], "cram")] {
        let sandbox = Sandbox::new();
        write_cram(&sandbox, reads, others, options);
        assert_least_is_kept(&sandbox, "--nodes 1 -t 1", &format!("{UNITIGS} --cram-reference genome.fa reads.cram"));
    }
}

#[test]
fn a_compressed_reference_of_cram_needs_no_room_on_the_disk() {
    let (sandbox, rng) = (Sandbox::new(), &mut fastrand::Rng::with_seed(1));
    let (mut genome, mut header, mut records) = (Vec::new(), String::new(), String::new());
    for (number, length) in [900_000, 300, 500, 1_500_000, 70_000].into_iter().enumerate() {
        let letters = random_letters(rng, length);
        header += &format!("@SQ\tSN:chr{number}\tLN:{length}\n");
        for (at, read) in [0, length - 100].map(|at| (at + 1, &letters[at..][..100])) {
            records += &format!("r{number}x{at}\t0\tchr{number}\t{at}\t0\t100M\t*\t0\t0\t{read}\t*\n");
        }
        genome.push(format!(">chr{number}\n{letters}\n"));
    }
    genome.swap(0, 4);
    sandbox.write("genome.fa", genome.concat());
    sandbox.write("genome.gz", gzip(genome.concat().as_bytes()));
    sandbox.write("reads.sam", header + &records);
    samtools(&sandbox.path(""), "sort -O cram --reference genome.fa -o reads.cram reads.sam");
    let job = "--unitigs -k 31 --min-count 1 -t 1 reads.cram --cram-reference";
    sandbox.run(&format!("reference -o expected {job} genome.fa"));
    let mut command = sandbox.command(&format!("assemble -o out --pause-limit 10 {job} genome.gz"));
    let output = sandbox.watch_syncs(&mut command).env("NO_ROOM_FOR_SPILLS", "/").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && said.contains("cannot unpack"), "{said}");
    sandbox.assert_same("out", "expected", job);
}

#[test]
fn the_memory_that_is_named_for_cram_does_not_bring_more_nodes_than_it_serves() {
    let (sandbox, job) =
        (Sandbox::new(), "count -o out -t 4 --allow-overlaps --cram-reference genome.fa 0.cram 1.cram 2.cram 3.cram");
    write_cram(&sandbox, 1000, [2, 45_000_000], "cram");
    (0..4).for_each(|lane| drop(fs::copy(sandbox.path("reads.cram"), sandbox.path(&format!("{lane}.cram")))));
    let mebibytes = needed(&sandbox.fail(&format!("{job} --memory 8M")));
    assert!(mebibytes >= 512, "{mebibytes}M are enough for one node only");
    sandbox.run(&format!("{job} --memory {mebibytes}M"));
}

#[test]
fn sorted_cram_whose_slice_spans_many_long_sequences_is_read_in_the_least_memory() {
    let (sandbox, rng) = (Sandbox::new(), &mut fastrand::Rng::with_seed(1));
    let (mut genome, mut header, mut records) = (String::new(), String::new(), String::new());
    for number in 0..9 {
        let start = random_letters(rng, 1000);
        genome += &format!(">chr{number}\n{start}{}\n", "A".repeat(10_000_000 - 1000));
        header += &format!("@SQ\tSN:chr{number}\tLN:10000000\n");
        for at in (0..900).step_by(10) {
            records +=
                &format!("r{number}x{at}\t0\tchr{number}\t{}\t0\t100M\t*\t0\t0\t{}\t*\n", at + 1, &start[at..][..100]);
        }
    }
    sandbox.write("genome.fa", genome);
    sandbox
        .write("reads.sam", format!("{header}{records}u\t4\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", random_letters(rng, 100)));
    samtools(&sandbox.path(""), "sort -O cram,multi_seq_per_slice=1 --reference genome.fa -o reads.cram reads.sam");
    let job = "--unitigs -k 31 --min-count 1 --cram-reference genome.fa reads.cram";
    assert_least_is_kept(&sandbox, "--nodes 1 --threads 1", job);
}
