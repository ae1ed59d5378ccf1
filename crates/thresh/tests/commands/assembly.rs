//! With nothing going wrong, a cluster of real processes writes what the reference does.

use crate::common::{Sandbox, gzip, random_letters, reverse_complement};
use fastrand::Rng;

#[test]
fn nodes_threads_batches_routing_and_file_order_change_nothing() {
    let sandbox = Sandbox::new();
    let mut files = sandbox.simulate("--profile skew --genome-size 150k --files 6");
    let clusters = [
        "--nodes 1 --threads 3",
        "--nodes 3 --threads 3 --batch-size 100K",
        "--nodes 8 --threads 16 --batch-size 33K --send-buffer 64K",
        "--nodes 11 --threads 11 --batch-size 200K --relay",
    ];
    for k in [31, 63, 127] {
        let options = format!("--unitigs --gfa --min-count 2 -k {k} --force");
        sandbox.run(&format!("reference {options} -o expected {}", files.join(" ")));
        for cluster in clusters {
            Rng::with_seed(k).shuffle(&mut files);
            sandbox.run(&format!("assemble {options} {cluster} -o found {}", files.join(" ")));
            sandbox.assert_same("found", "expected", &format!("k={k} {cluster}"));
        }
    }
    let (run, truth) = (sandbox.json("found/run.json"), sandbox.json("reads/truth.json"));
    assert_eq!((&run["reads"], &run["bases"]), (&truth["reads"], &truth["bases"]));
    assert_eq!((run["per_node"].as_array().unwrap().len(), run["faults"].as_array().unwrap().len()), (11, 0));
}

/// The shards of so small a genome say little about its spectrum, so many take the threshold to be the least.
#[test]
fn guessing_the_threshold_changes_nothing_whether_right_or_wrong() {
    for (coverage, is_least) in [(6, true), (60, false)] {
        let sandbox = Sandbox::new();
        let files = sandbox.simulate(&format!("--profile noisy --genome-size 20k --coverage {coverage}")).join(" ");
        for options in ["-k 31", "-k 31 --unitigs --min-count auto"] {
            sandbox.run(&format!("reference {options} --force -o expected {files}"));
            sandbox.run(&format!("assemble {options} --nodes 5 --threads 5 --force -o found {files}"));
            sandbox.assert_same("found", "expected", &format!("{coverage}x {options}"));
            assert_eq!(sandbox.json("found/run.json")["rounds"][0]["min_count"] == 2, is_least);
        }
    }
}

/// Large batches of files that the cache lacks are read past it. The temporary folder may be in memory, so these are in
/// the build's. Where the filesystem cannot tell that they are cold, they are read like any others.
#[test]
#[cfg(target_os = "linux")]
fn cold_files_give_the_same_contigs() {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};

    let (sandbox, on_disk) = (Sandbox::new(), tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
    std::os::unix::fs::symlink(&on_disk, sandbox.path("reads")).unwrap();
    let reads = sandbox.simulate("--genome-size 50k --coverage 300");
    let assembly = format!("--unitigs -k 31 --min-count 2 -t 4 {}", reads.join(" "));
    sandbox.run(&format!("reference {assembly} -o expected"));
    let cool = |name: &str| {
        let file = std::fs::File::open(sandbox.path(name)).unwrap();
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        file
    };
    reads.iter().for_each(|name| drop(cool(name)));
    let probe =
        preadv2(cool("reads/genome.fa"), &mut [std::io::IoSliceMut::new(&mut [0])], 9999, ReadWriteFlags::NOWAIT);
    // No batch but the first begins on a block of the disk.
    let mut job = sandbox.start_watched(&format!("assemble {assembly} --nodes 3 --batch-size 2500001 -o found"));
    assert!(job.0.wait().unwrap().success());
    assert!(sandbox.has_seen("direct") || probe != Err(Errno::AGAIN), "the files were read through the cache");
    sandbox.assert_same("found", "expected", "on cold files");
}

#[test]
fn formats_and_compression_are_told_by_content() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--genome-size 50k --files 4");
    let text: Vec<_> = files.iter().map(|file| sandbox.read(file)).collect();
    let (front, back) = text[0].as_bytes().split_at(1234);
    sandbox.write("two-members.txt", [gzip(front), gzip(back)].concat());
    sandbox.write("zstd.gz", zstd::encode_all(text[1].as_bytes(), 1).unwrap());
    let wrapped = |read: &str| format!(">read\n{}\n{}\n", &read[..70], &read[70..]);
    sandbox.write("fasta.fq", text[2].lines().skip(1).step_by(4).map(wrapped).collect::<String>());
    sandbox.write("plain.zst", &text[3]);
    sandbox.write("orphans", "");

    sandbox.run(&format!("reference --unitigs -o expected {}", files.join(" ")));
    sandbox.run(
        "assemble --unitigs --nodes 3 --batch-size 50K -o found two-members.txt zstd.gz fasta.fq plain.zst orphans",
    );
    sandbox.assert_same("found", "expected", "other formats");
}

/// Cycles down to one k-mer, hairpins, palindromic overlaps, branches, repeats, and reads that are hardly reads.
fn hostile_reads(rng: &mut Rng, k: usize) -> Vec<String> {
    let mut reads = vec!["A".repeat(2 * k), String::new(), random_letters(rng, k - 1), random_letters(rng, k)];
    for period in [2, 3, k - 1, k, k + 1, 5 * k] {
        reads.push(random_letters(rng, period).repeat(2 + 2 * k / period));
    }
    for (arm, gap) in [(k / 2, 0), (k, 0), (3 * k, 0), (k, 1), (2 * k, k)] {
        let (arm, gap) = (random_letters(rng, arm), random_letters(rng, gap));
        reads.push(
            [random_letters(rng, k), arm.clone(), gap, reverse_complement(&arm), random_letters(rng, 3)].concat(),
        );
    }
    for _ in 0..40 {
        let [first, second] = [(); 2].map(|()| reads[rng.usize(..reads.len())].clone());
        let mut read = format!("{}{}", &first[rng.usize(..=first.len())..], &second[..rng.usize(..=second.len())]);
        match rng.u8(..6) {
            0 => read = reverse_complement(&first),
            1 => read = first,
            2 => read.make_ascii_lowercase(),
            3 => read.insert(rng.usize(..=read.len()), rng.choice(*b"NnRYKMSW").unwrap().into()),
            _ => {}
        }
        reads.push(read);
    }
    reads
}

#[test]
fn small_hostile_graphs_come_out_as_in_the_reference() {
    let sandbox = Sandbox::new();
    for (seed, k) in [15, 17, 31, 33, 63, 65, 95, 97, 127].into_iter().cycle().take(27).enumerate() {
        let mut rng = Rng::with_seed(seed as u64);
        let end = if rng.bool() { "\r\n" } else { "\n" };
        let record = |read: String| ["@read", &read, "+", &"I".repeat(read.len()), ""].join(end);
        sandbox.write("reads.fq", hostile_reads(&mut rng, k).into_iter().map(record).collect::<String>());
        let options = format!("--unitigs --gfa -k {k} --min-count {} --force reads.fq", if seed < 18 { 1 } else { 2 });
        sandbox.run(&format!("reference {options} -o expected"));
        sandbox.run(&format!("assemble {options} --nodes {} --threads 1 --batch-size 1K -o found", rng.usize(1..6)));
        sandbox.assert_same("found", "expected", &format!("seed {seed}"));
    }
}

#[test]
fn a_long_contig_and_a_long_cycle_come_out_once_in_few_rounds() {
    let (sandbox, mut rng) = (Sandbox::new(), Rng::with_seed(1));
    let (line, ring) = (random_letters(&mut rng, 5_000_000), random_letters(&mut rng, 1_000_000));
    sandbox.write("reads.fa", format!(">line\n{line}\n>ring\n{ring}{}\n", &ring[..100]));
    sandbox.run("reference --unitigs -k 31 --min-count 1 -o expected reads.fa");
    sandbox.run("assemble --unitigs -k 31 --min-count 1 --nodes 4 -o found reads.fa");
    sandbox.assert_same("found", "expected", "long contigs");

    let mut lengths: Vec<_> = sandbox.read("found/contigs.fa").lines().skip(1).step_by(2).map(str::len).collect();
    lengths.sort_unstable();
    assert_eq!(lengths, [1_000_030, 5_000_000]);
    let rounds = sandbox.json("found/run.json")["rounds"][0]["join_rounds"].as_u64().unwrap();
    assert!((2..=3 * u64::from(line.len().ilog2())).contains(&rounds), "{rounds} rounds");
}

#[test]
fn a_count_above_two_to_the_32_is_exact() {
    const READS: u64 = 4300;
    const KMERS_PER_READ: u64 = 1_000_000;
    let sandbox = Sandbox::new();
    let read = format!(">poly-a\n{}\n", "A".repeat(KMERS_PER_READ as usize + 30));
    let half = zstd::encode_all(read.as_bytes(), 1).unwrap().repeat(READS as usize / 2);
    ["first", "second"].iter().for_each(|name| sandbox.write(name, &half));
    let count = READS * KMERS_PER_READ;
    assert!(count > 1 << 32);

    let mut job =
        sandbox.start("assemble --unitigs -k 31 --min-count 2 --nodes 2 --serve -o out --allow-overlaps first second");
    sandbox.wait_for("out/contigs.fa", &mut job);
    assert_eq!(
        sandbox.run(&format!("query --state-dir out/state {}", "T".repeat(31))),
        format!("{}\t{count}\n", "T".repeat(31))
    );
    sandbox.run("stop --state-dir out/state");
    assert!(job.0.wait().unwrap().success());
    assert_eq!(sandbox.read("out/spectrum.tsv"), format!("{count}\t1\n"));
    assert!(sandbox.read("out/contigs.fa").starts_with(&format!(">0 LN:i:31 KC:i:{count} km:f:{count}.0\n")));
}

#[test]
fn damaged_input_fails_the_job_and_names_the_place() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--genome-size 50k");
    let text = sandbox.read(&files[0]);
    let compressed = gzip(text.as_bytes());
    let mut bad_crc = compressed.clone();
    bad_crc[compressed.len() - 6] ^= 1;
    let mut lines: Vec<_> = text.lines().collect();
    lines[4 * 1000 + 3] = "FFF";
    let zstd = zstd::encode_all(text.as_bytes(), 1).unwrap();
    let damaged = [
        ("cut.fq.gz", &compressed[..compressed.len() / 2]),
        ("crc.fq.gz", &bad_crc),
        ("cut.fq.zst", &zstd[..zstd.len() / 2]),
        ("cut.fq", &text.as_bytes()[..text.len() - 50]),
        ("short-quality.fq", &lines.join("\n").into_bytes()),
    ];
    for (name, content) in damaged {
        sandbox.write(name, content);
        let complaint =
            sandbox.fail(&format!("assemble --unitigs --nodes 4 --batch-size 64K -o out {} {name}", files[1]));
        assert!(complaint.contains(name) && complaint.contains("byte"), "{complaint}");
        assert!(!sandbox.path("out/contigs.fa").exists());
        assert_eq!(sandbox.processes(), [0; 0]);
    }
}

#[test]
fn a_damaged_file_does_not_take_the_state_of_a_job_with_streams_with_it() {
    let sandbox = Sandbox::new();
    sandbox.write("cut.fq", "@read\nACGT\n+\nFF");
    assert!(sandbox.fail("assemble --unitigs --nodes 3 --stream a -o out cut.fq").contains("cut.fq"));
    assert!((0..3).all(|node| sandbox.path(&format!("out/state/job-*/node-{node}")).exists()));
}

#[test]
fn clients_stream_reads_in_and_look_up_every_count() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--genome-size 20k --coverage 10");
    let mut job =
        sandbox.start("assemble --unitigs -k 31 --nodes 4 --batch-size 20K --stream a --stream b --serve -o found");
    sandbox.wait_for("found/state/peers", &mut job);
    for (stream, file) in ["a", "b"].iter().zip(&files) {
        let said = sandbox.run(&format!("submit --state-dir found/state --stream {stream} {file}"));
        assert!(said.ends_with(&format!("closed {}\n", said.matches("saved").count())), "{said}");
    }

    let reads = sandbox.read(&files[0]) + &sandbox.read(&files[1]);
    let canonical = |kmer: &str| reverse_complement(kmer).min(kmer.to_owned());
    let mut counts = std::collections::HashMap::<String, u64>::new();
    for read in reads.lines().skip(1).step_by(4) {
        (31..=read.len()).for_each(|end| *counts.entry(canonical(&read[end - 31..end])).or_default() += 1);
    }
    sandbox.write(
        "probes.fq",
        reads + &format!("@absent\n{}\n+\n{}\n", random_letters(&mut Rng::with_seed(1), 99), "F".repeat(99)),
    );
    let mut seen = std::collections::BTreeSet::new();
    for line in sandbox.run("query --state-dir found/state --fasta probes.fq").lines() {
        let (kmer, count) = line.split_once('\t').unwrap();
        assert_eq!(count.parse().ok(), Some(counts.get(&canonical(kmer)).copied().unwrap_or(0)), "{kmer}");
        seen.insert(count.to_owned());
    }
    assert!(["0", "1", "2", "9"].iter().all(|&count| seen.contains(count)));

    sandbox.wait_for("found/contigs.fa", &mut job);
    sandbox.run("stop --state-dir found/state");
    assert!(job.0.wait().unwrap().success());
    sandbox.run(&format!("reference --unitigs -k 31 -o expected {}", files.join(" ")));
    sandbox.assert_same("found", "expected", "streamed reads");
}
