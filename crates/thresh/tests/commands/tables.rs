//! `count`, `matrix` and `dump`, held against KMC and against plain counting. These tests need Debian's package `kmc`.

use std::fs;
use std::io::Write;
use std::ops::Range;
use std::process::{Command, Stdio};

use crate::common::tables::{self, Counts, accession};
use crate::common::{Sandbox, peer_addresses, random_letters};

const SMALL: &str = "--nodes 1 --threads 1";
const TABLE: [&str; 4] = ["kmers.kmc_pre", "kmers.kmc_suf", "kmers.sums", "spectrum.tsv"];
const MATRIX: [&str; 2] = ["kmers.table", "kmers.names"];

fn shell(sandbox: &Sandbox, script: &str) {
    let mut command = Command::new("sh");
    let output =
        command.args(["-ec", script, env!("CARGO_BIN_EXE_thresh")]).current_dir(sandbox.path("")).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
}

/// Counts a file with KMC, and gives the sorted dump.
fn kmc(sandbox: &Sandbox, options: &str, file: &str) -> String {
    shell(sandbox, &format!("kmc -t1 -m2 -r {options} {file} kmc .; kmc_tools -t1 transform kmc dump -s kmc.txt"));
    sandbox.read("kmc.txt")
}

fn bytes(sandbox: &Sandbox, out: &str, names: &[&str]) -> Vec<Vec<u8>> {
    names.iter().map(|name| fs::read(sandbox.path(out).join(name)).unwrap()).collect()
}

/// Writes `0.fa`, `1.fa` and so on, and counts them into `t0`, `t1` and so on.
fn count_accessions(sandbox: &Sandbox, reads: &[String], options: &str) {
    let count = |first: usize| {
        for (number, reads) in reads.iter().enumerate().skip(first).step_by(8) {
            sandbox.write(&format!("{number}.fa"), reads);
            sandbox.run(&format!("count {SMALL} {options} -o t{number} {number}.fa"));
        }
    };
    std::thread::scope(|scope| (0..8).for_each(|first| _ = scope.spawn(move || count(first))));
}

fn lines(samples: Range<usize>) -> String {
    samples.map(|number| format!("sample {number}\tt{number}\n")).collect()
}

fn two_tables() -> Sandbox {
    let sandbox = Sandbox::new();
    count_accessions(&sandbox, &[0, 1].map(|number| accession(number, 2000, 20)), "");
    sandbox.write("sheet", lines(0..2));
    sandbox
}

#[track_caller]
fn assert_refused(sandbox: &Sandbox, args: &str, words: &[&str]) {
    let complaint = sandbox.fail(args);
    assert!(words.iter().all(|word| complaint.contains(word)), "{args}: {complaint}");
}

#[test]
fn the_dump_is_kmcs_and_kmc_tools_reads_the_table() {
    let sandbox = Sandbox::new();
    let file = &sandbox.simulate("--profile skew --genome-size 200k --coverage 10 --files 1 --seed 541")[0];
    for (k, least, most) in [(15, 2, 65535), (31, 2, 65535), (51, 1, 255), (127, 2, 100_000), (33, 3, 1 << 24)] {
        sandbox.run(&format!("count -t 3 -k {k} --min-count {least} --max-count {most} -o {k} {file}"));
        let expected = kmc(&sandbox, &format!("-k{k} -ci{least} -cs{most}"), file);
        assert!(expected.lines().count() > 20_000 && sandbox.run(&format!("dump {k}")) == expected, "k={k}");
        shell(&sandbox, &format!("kmc_tools -t1 transform {k}/kmers dump read.txt"));
        assert!(sandbox.read("read.txt") == expected, "k={k}");
    }
}

#[test]
fn a_table_has_the_same_bytes_for_any_nodes_and_memory() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--profile motif --genome-size 2M --coverage 6 --seed 542").join(" ");
    sandbox.run(&format!("count --nodes 5 -t 5 --batch-size 300K -o many {files}"));
    sandbox.run(&format!("count {SMALL} --memory 64M -o short {files}"));
    assert!(bytes(&sandbox, "many", &TABLE) == bytes(&sandbox, "short", &TABLE));
    let node = &sandbox.json("short/run.json")["per_node"][0];
    assert!(node["spilled_bytes"].as_u64() > Some(0) && node["peak_rss_bytes"].as_u64() < Some(64 << 20), "{node}");
}

/// The k-mers take over 16 times the pool.
#[test]
fn a_table_that_is_sorted_in_several_passes_has_the_same_bytes() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(544));
    sandbox
        .write("reads.fa", String::from_iter((0..700).map(|_| format!(">r\n{}\n", random_letters(&mut rng, 10_000)))));
    sandbox.run("count -t 4 -k 97 --min-count 1 -o ample reads.fa");
    sandbox.run("count --nodes 2 -t 2 --memory 136M -k 97 --min-count 1 -o short reads.fa");
    TABLE.iter().for_each(|name| shell(&sandbox, &format!("cmp ample/{name} short/{name}")));
    assert_eq!(sandbox.json("short/run.json")["kmers"], 700 * (10_000 - 96));
}

#[test]
fn a_k_mer_that_is_seen_once_is_present_in_an_assembly_and_not_in_deep_reads() {
    let sandbox = Sandbox::new();
    let genomes =
        ["", "--ploidy 6 --divergence 0.001", "--profile skew", "--profile plant --long-reads hifi --long-coverage 20"];
    let mut inputs = vec!["3/L1_R1.fq 3/L1_R2.fq".to_owned(), "3/long.fq".to_owned()];
    for (seed, genome) in genomes.iter().enumerate() {
        sandbox.run(&format!("simulate -t 1 --genome-size 200k --coverage 6 --seed 55{seed} -o {seed} {genome}"));
        inputs.push(format!("{seed}/genome.fa"));
    }
    (0..)
        .zip(&inputs)
        .for_each(|(at, files)| _ = sandbox.run(&format!("count {SMALL} --min-count 1 -o t{at} {files}")));
    sandbox.write("sheet", lines(0..inputs.len()));
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o out"));
    let samples = &sandbox.json("out/run.json")["samples"];
    assert!((0..inputs.len()).all(|at| (samples[at]["min_count"] == 1) == (at >= 2)), "{samples}");
    assert_eq!(samples[2]["kmers"], sandbox.json("t2/run.json")["kmers_distinct"]);

    sandbox.run(&format!("count {SMALL} --force -o t0 0/genome.fa"));
    sandbox.run(&format!("matrix {SMALL} --force --samples sheet -o out"));
    let [table, matrix] = ["t0/run.json", "out/run.json"].map(|name| sandbox.json(name));
    assert_eq!([&table["warning_codes"][0], &matrix["warning_codes"][0]], ["low-coverage", "odd-samples"]);
    assert!(matrix["warnings"][0].as_str().unwrap().contains("`sample 0`"), "{matrix}");
}

#[test]
fn repeats_do_not_make_an_assembly_pass_for_reads_nor_errors_reads_for_an_assembly() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 1 --profile skew --genome-size 2M --coverage 0.01 --seed 1 -o skew");
    let long = "--long-reads nanopore --long-coverage 40";
    sandbox.run(&format!("simulate -t 1 --profile haploid --genome-size 100k --coverage 0.1 {long} -o noisy"));
    let genome = String::from_iter(sandbox.read("skew/genome.fa").lines().filter(|line| !line.starts_with('>')));
    let contig = |letters| format!(">c\n{}\n", String::from_utf8_lossy(letters));
    sandbox.write("contigs.fa", String::from_iter(genome.as_bytes().chunks(5000).map(contig)));
    let coded = |(at, letter)| if at > 1000 && at % 300 == 0 { 'R' } else { letter };
    sandbox.write("heterozygous.fa", format!(">c\n{}\n", String::from_iter(genome.char_indices().map(coded))));
    let foreign = |seed| random_letters(&mut fastrand::Rng::with_seed(seed), 5000);
    sandbox.write("foreign.fa", String::from_iter((0..200).map(|seed| format!(">f{seed}\n{}\n", foreign(seed)))));
    // Its spectrum is that of reads at 30x.
    let [unique, unit] =
        [100_000, 10_000].map(|bases| random_letters(&mut fastrand::Rng::with_seed(bases as u64), bases));
    sandbox.write("array.fa", format!(">c\n{unique}{}\n", unit.repeat(30)));
    for (file, is_assembly) in [
        ("skew/genome.fa", true),
        ("contigs.fa", true),
        ("heterozygous.fa", true),
        ("array.fa", true),
        ("noisy/long.fq", false),
        ("noisy/long.fq foreign.fa", false),
    ] {
        sandbox.run(&format!("count --nodes 3 -t 3 --batch-size 300K --force --min-count 1 -o table {file}"));
        assert_eq!(sandbox.json("table/run.json")["auto_min_count"] == 1, is_assembly, "{file}");
    }
    sandbox.run(&format!("count {SMALL} --force -o table noisy/long.fq"));
    assert_eq!(sandbox.json("table/run.json")["warnings"], serde_json::json!([]));
}

#[test]
fn a_damaged_threshold_is_refused() {
    let sandbox = two_tables();
    let least = sandbox.json("t1/run.json")["auto_min_count"].as_u64().unwrap();
    let [sound, damaged] = [least, least ^ 4].map(|it| format!("\"auto_min_count\": {it}"));
    sandbox.write("t1/run.json", sandbox.read("t1/run.json").replace(&sound, &damaged));
    assert_refused(&sandbox, &format!("matrix {SMALL} --samples sheet -o out"), &["line 2", "t1 has a run.json that"]);
}

#[test]
fn a_damaged_threshold_is_refused_without_the_receipt_too() {
    let sandbox = two_tables();
    sandbox.run(&format!("matrix {SMALL} --samples sheet --min-samples 1 -o filtered"));
    for (folder, field, damaged) in [("t1", "auto_min_count", 42), ("filtered", "min_samples", 0)] {
        shell(&sandbox, &format!("rm {folder}/thresh-assembly.json; echo a,{folder} > copied"));
        let (path, sound) = (format!("{folder}/run.json"), sandbox.run(&format!("dump {folder}")));
        let mut run = sandbox.json(&path);
        run[field] = damaged.into();
        sandbox.write(&path, run.to_string());
        assert_refused(&sandbox, "matrix --samples copied -o out", &["line 1", "has a damaged run.json"]);
        // An earlier release wrote none.
        run.as_object_mut().unwrap().remove("thresholds_checksum");
        sandbox.write(&path, run.to_string());
        assert_eq!(sandbox.run(&format!("dump {folder}")), sound);
    }
}

#[test]
fn a_threshold_that_has_no_checksum_must_be_that_of_the_spectrum() {
    let sandbox = Sandbox::new();
    count_accessions(&sandbox, &[accession(0, 2000, 20)], "--min-count 1");
    // So release 4d8eec97 wrote it, and a user copied it.
    shell(&sandbox, "rm t0/thresh-assembly.json; sed -i /thresholds_checksum/d t0/run.json; echo a,t0 > sheet");
    let merge = format!("matrix {SMALL} --samples sheet --force -o out");
    sandbox.run(&merge);
    shell(&sandbox, r#"sed -i 's/"auto_min_count": /&4/' t0/run.json"#);
    assert_refused(&sandbox, &merge, &["line 1", "may be damaged"]);
    sandbox.run(&format!("{merge} --min-count 2"));
}

#[test]
fn one_table_is_not_two_samples_by_way_of_groups() {
    let sandbox = two_tables();
    let merge = |out: &str, sheet: &str| {
        sandbox.write("sheet", sheet);
        format!("matrix {SMALL} --samples sheet -o {out}")
    };
    for (out, sheet) in [("first", "a,t0"), ("nested", "first,first\nb,t1"), ("second", "again,./t0/")] {
        sandbox.run(&merge(out, sheet));
    }
    for sheet in ["x,first\ny,second", "x,nested\ny,second", "x,first\nagain,t0"] {
        assert_refused(&sandbox, &merge("all", sheet), &["line 2", "`again` is on line 1 too, as `a`"]);
    }
    // An earlier release named the tables only in the receipt.
    for group in ["first", "nested"] {
        let [of_run, of_receipt] = ["run.json", "thresh-assembly.json"].map(|file| format!("{group}/{file}"));
        let (mut run, mut receipt) = (sandbox.json(&of_run), sandbox.json(&of_receipt));
        run.as_object_mut().unwrap().remove("tables");
        let (run, files) = (run.to_string(), receipt["files"].as_array_mut().unwrap());
        files.push(
            serde_json::json!({"name": "run.json", "bytes": run.len(), "crc32": crc32fast::hash(run.as_bytes())}),
        );
        sandbox.write(&of_run, run);
        sandbox.write(&of_receipt, receipt.to_string());
        assert_refused(&sandbox, &merge("all", &format!("x,{group}\ny,second")), &["`again` is on line 1 too"]);
    }
    // One folder may serve one sample after another.
    sandbox.run(&format!("count {SMALL} --force -o t0 1.fa"));
    sandbox.run(&merge("all", "x,first\nnext,t0"));
}

#[test]
fn a_table_on_a_failing_disk_is_worth_another_try() {
    let sandbox = two_tables();
    // Reading the start of this gives EIO.
    shell(&sandbox, "ln -sf /proc/self/mem t1/run.json");
    for args in ["matrix --samples sheet -o out", "dump t1"] {
        assert_eq!(sandbox.command(args).output().unwrap().status.code(), Some(75), "{args}");
    }
    sandbox.write("sheet", "a,t0");
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o group"));
    shell(&sandbox, "ln -sf /proc/self/mem group/kmers.names; echo g,group > sheet");
    assert_eq!(sandbox.command("matrix --samples sheet -o out").output().unwrap().status.code(), Some(75));
}

#[test]
fn a_table_can_be_read_after_a_kill_amid_its_replacement() {
    let sandbox = two_tables();
    let [old, new] = ["dump t0", "dump t1"].map(|args| sandbox.run(args));
    // Only the command's own process is killed, and a peer publishes in that.
    let count = format!("count -t 1 --peers {} --rank 0 --job-name a --force -o out 1.fa", peer_addresses(1)[0]);
    let leaves_the_old = |&call: &usize| {
        sandbox.copy_synced("t0", "out");
        let was_killed = sandbox.run_with_fault(&count, call, true);
        let found = sandbox.run("dump out");
        assert!(found == new || was_killed && found == old, "call {call}");
        found == old
    };
    // The search closes in on the swap.
    assert!(Vec::from_iter(1..4000).partition_point(leaves_the_old) > 10);
}

#[test]
fn no_line_of_a_damaged_table_is_printed() {
    let sandbox = two_tables();
    let mut records = fs::read(sandbox.path("t1/kmers.kmc_suf")).unwrap();
    *records.iter_mut().nth_back(4).unwrap() ^= 1;
    sandbox.write("t1/kmers.kmc_suf", records);
    for args in ["dump t1 --seqs 1.fa", "dump t1"] {
        let output = sandbox.command(args).output().unwrap();
        assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0), "{args}");
    }
}

#[test]
fn a_dump_never_mixes_a_table_with_the_one_that_replaces_it() {
    for (change, succeeds) in [("\"$0\" count --force -t 1 -o t0 1.fa", true), ("cp t1/kmers.* t0", false)] {
        let sandbox = two_tables();
        let expected = sandbox.run("dump t0 --seqs 0.fa");
        shell(&sandbox, "mkfifo asked");
        let dump = sandbox.command("dump t0 --seqs asked").stdout(Stdio::piped()).spawn().unwrap();
        let mut pipe = fs::File::options().write(true).open(sandbox.path("asked")).unwrap();
        shell(&sandbox, change);
        pipe.write_all(sandbox.read("0.fa").as_bytes()).unwrap();
        drop(pipe);
        let output = dump.wait_with_output().unwrap();
        assert_eq!(output.status.success(), succeeds, "{change}");
        assert!(output.stdout == if succeeds { expected.as_bytes() } else { b"" }, "{change}");
    }
}

#[test]
fn a_dash_is_standard_input_for_a_sheet_and_for_sequences() {
    let sandbox = two_tables();
    shell(&sandbox, "cat sheet | \"$0\" matrix -t 2 --samples - -o out; \"$0\" dump out --seqs - < 0.fa > found");
    assert_eq!(sandbox.read("found"), sandbox.run("dump out --seqs 0.fa"));
}

#[test]
fn a_dump_refuses_a_sequence_without_a_name() {
    let sandbox = two_tables();
    sandbox.write("gene.fa", sandbox.read("0.fa").replace('>', "> "));
    assert_refused(&sandbox, "dump t0 --seqs gene.fa", &["gene.fa has a sequence without a name"]);
}

#[test]
fn an_unknown_header_is_named_as_a_possible_cause() {
    let sandbox = Sandbox::new();
    sandbox.write("sheet", "Germplasm,Counts\na,t0\n");
    assert_refused(&sandbox, "matrix --samples sheet -o out", &["line 1", "If this is a header"]);
}

#[test]
fn a_name_that_was_corrected_in_a_matrix_stays_corrected() {
    let sandbox = two_tables();
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o batch"));
    sandbox.write("sheet", "all\tbatch");
    sandbox.write("batch/kmers.names", "Paragon\n");
    assert_refused(&sandbox, "matrix --samples sheet -o out", &["kmers.names has 1 names for 2 samples"]);
    sandbox.write("batch/kmers.names", "Paragon\r\nsample 1");
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o out"));
    assert_eq!(sandbox.read("out/kmers.names"), "Paragon\nsample_1\n");
    sandbox.write("batch/kmers.names", "Paragon\x1b[2J\nb");
    assert_refused(&sandbox, "matrix --force --samples sheet -o out", &["kmers.names has a tab or another control"]);
}

#[test]
fn capped_counts_are_reported_and_sequences_are_looked_up() {
    let (sandbox, reads) = (Sandbox::new(), accession(0, 3000, 40));
    sandbox.write("reads.fa", &reads);
    sandbox.run(&format!("count {SMALL} --min-count auto --max-count 30 -o out reads.fa"));
    let run = sandbox.json("out/run.json");
    let mut counts = tables::count(reads.lines(), 31, run["min_count"].as_u64().filter(|&it| it > 2).unwrap());
    let capped = counts.values().filter(|&&count| count > 30).count();
    assert!(capped > 100 && run["kmers_capped"] == capped && run["kmers"] == counts.len(), "{run}");
    counts.values_mut().for_each(|count| *count = 30.min(*count));
    assert_eq!(sandbox.run("dump out"), tables::text_of(&counts));

    let ((kmer, count), absent) = (counts.first_key_value().unwrap(), "C".repeat(31));
    let other = crate::common::reverse_complement(kmer);
    sandbox.write("gene.fa.gz", crate::common::gzip(format!(">gene\nNN{other}N{absent}\n>short\nACGT\n").as_bytes()));
    assert_eq!(
        sandbox.run("dump out --seqs gene.fa.gz"),
        format!("gene\t3\t{other}\t{count}\ngene\t35\t{absent}\t0\n")
    );

    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    assert!(sandbox.command("dump out").stdout(writer).status().unwrap().success());
    let full = fs::File::options().write(true).open("/dev/full").unwrap();
    assert!(!sandbox.command("dump out").stdout(full).stderr(Stdio::null()).status().unwrap().success());
}

#[test]
fn the_matrix_is_that_of_kmcs_dumps_and_each_threshold_follows_the_depth() {
    let sandbox = Sandbox::new();
    count_accessions(&sandbox, &Vec::from_iter((0..8).map(|it| accession(it, 20_000, [12, 60][it % 2]))), "");
    sandbox.write("sheet", lines(0..8));
    sandbox.run("matrix -t 3 --samples sheet -o out");
    let run = sandbox.json("out/run.json");
    let counts_of = |number: usize| {
        let least = run["samples"][number]["min_count"].as_u64().unwrap();
        assert!([2..=2, 3..=9][number % 2].contains(&least), "{run}");
        let dump = kmc(&sandbox, &format!("-fa -k31 -ci{least}"), &format!("{number}.fa"));
        assert_eq!(run["samples"][number]["kmers"], dump.lines().count());
        Counts::from_iter(dump.lines().map(|line| (line[..31].to_owned(), line[32..].parse().unwrap())))
    };
    let samples = Vec::from_iter((0..8).map(counts_of));
    let names = String::from_iter((0..8).map(|number| format!("sample_{number}\n")));
    assert!(bytes(&sandbox, "out", &MATRIX) == [tables::matrix(&samples, 31, 0), names.into_bytes()]);
    let text = String::from_iter(tables::rows(&samples, 0).iter().map(|(kmer, row)| format!("{kmer}\t{row}\n")));
    assert!(sandbox.run("dump out") == text && run["warnings"] == serde_json::json!([]));
}

#[test]
fn a_matrix_has_the_same_bytes_at_once_and_in_batches_on_any_nodes() {
    for (k, sizes) in [(31, &[8, 64, 65, 130][..]), (51, &[8])] {
        let reads = Vec::from_iter((0..sizes[sizes.len() - 1]).map(|number| accession(number, 1000, 10)));
        let (sandbox, counts) =
            (Sandbox::new(), Vec::from_iter(reads.iter().map(|it| tables::count(it.lines(), k, 2))));
        count_accessions(&sandbox, &reads, &format!("-k {k}"));
        let merge = |sheet: String, out: &str, options: &str| {
            sandbox.write("sheet", sheet);
            sandbox.run(&format!("matrix --samples sheet --min-count 2 --force -o {out} {options}"));
            (bytes(&sandbox, out, &MATRIX), sandbox.json(&format!("{out}/run.json"))["samples"].take())
        };
        for &samples in sizes {
            let at_once = merge(lines(0..samples), "out", "--nodes 4 -t 4");
            assert!(at_once.0[0] == tables::matrix(&counts[..samples], k, 0), "{samples} samples at k={k}");
            merge(lines(0..3), "first", SMALL);
            merge(lines(3..samples - 1), "second", "--nodes 2 -t 2");
            let batches = format!("a\tfirst\nb\tsecond\n{}", lines(samples - 1..samples));
            assert!(merge(batches.clone(), "out", &format!("{SMALL} --memory 64M")) == at_once, "{samples} samples");
            assert!(merge(batches, "out", "-t 3 --min-samples 3").0[0] == tables::matrix(&counts[..samples], k, 3));
        }
    }
}

#[test]
fn a_thousand_tables_are_merged_with_256_open_files_and_little_memory() {
    let sandbox = two_tables();
    for number in 2..1000 {
        let [first, copy] = [number % 2, number].map(|it| sandbox.path(&format!("t{it}")));
        fs::create_dir(&copy).unwrap();
        [TABLE[0], TABLE[1], "run.json"].iter().for_each(|it| fs::hard_link(first.join(it), copy.join(it)).unwrap());
    }
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o two"));
    sandbox.write("sheet", lines(0..1000));
    shell(&sandbox, "ulimit -n 256; \"$0\" matrix --nodes 2 -t 4 --memory 200M --samples sheet -o all");
    let widened = |line: &str| format!("{}{}\n", &line[..32], line[32..].repeat(500));
    assert!(sandbox.run("dump all") == String::from_iter(sandbox.run("dump two").lines().map(widened)));
    assert!(sandbox.json("all/run.json")["peak_memory_bytes"].as_u64() < Some(200 << 20));
}

#[test]
fn what_cannot_be_merged_is_refused_by_name_before_any_merging() {
    let sandbox = two_tables();
    sandbox.run(&format!("count {SMALL} -k 21 -o k21 1.fa"));
    sandbox.run(&format!("matrix {SMALL} --samples sheet --min-samples 1 -o filtered"));
    sandbox.run(&format!("matrix {SMALL} --samples sheet --min-count 2 -o whole"));
    sandbox.run(&format!("assemble {SMALL} --unitigs -o contigs 1.fa"));
    sandbox.run("count --nodes 2 -t 2 --parts -o parts 1.fa");
    shell(&sandbox, "cp -r t1 cut; truncate -s -9 cut/kmers.kmc_suf; cp -r t1 mixed; cp t0/kmers.kmc_pre mixed");
    for (line, options, words) in [
        ("x\tk21", "", "k21 has k=21"),
        ("sample 0\tt1", "", "line 1 has a sample `sample_0` too"),
        ("sample_0\tt1", "", "line 1 has a sample `sample_0` too"),
        ("x\twhole", "", "line 1 has a sample `sample_0` too"),
        ("x\t./t0/", "", "is on line 1 too"),
        ("x\tcut", "", "cut/kmers.kmc_suf is cut short"),
        ("x\tmixed", "", "mixed/kmers.kmc_pre is damaged"),
        ("x\tfiltered", "", "filtered was filtered by --min-samples"),
        ("x\twhole", "--min-count 3", "with a threshold of 2"),
        ("x\tcontigs", "", "contigs holds no table"),
        ("x\tparts", "", "parts was left in --parts"),
        ("x\tt1/kmers.kmc_suf", "", "is not a folder"),
        ("x\tgone", "", "gone: No such file"),
    ] {
        sandbox.write("bad", format!("{}{line}\n", lines(0..1)));
        assert_refused(&sandbox, &format!("matrix --samples bad -o out {options}"), &["bad, line 2", words]);
        assert!(!sandbox.path("out").exists());
    }
    assert_refused(&sandbox, "matrix --samples sheet -o out --min-count 1", &["t0 has only counts from 2 to 65535"]);

    for name in &TABLE[..2] {
        let read = |part: &serde_json::Value| bytes(&sandbox, "parts", &[part["copies"][0]["file"].as_str().unwrap()]);
        let parts = Vec::from_iter(
            sandbox.json("parts/manifest.json")[name]["parts"].as_array().unwrap().iter().flat_map(read),
        );
        sandbox.write(&format!("parts/{name}"), parts.concat());
    }
    assert_eq!(sandbox.run("dump parts"), sandbox.run("dump t1"));
}

#[test]
fn one_changed_count_fails_a_matrix_and_leaves_the_old_one() {
    let sandbox = two_tables();
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o out"));
    let (old, mut records) = (bytes(&sandbox, "out", &MATRIX), fs::read(sandbox.path("t1/kmers.kmc_suf")).unwrap());
    *records.iter_mut().nth_back(4).unwrap() ^= 1;
    sandbox.write("t1/kmers.kmc_suf", records);
    assert_refused(&sandbox, "matrix -t 3 --samples sheet -o out --force", &["t1 are damaged"]);
    assert_refused(&sandbox, "dump t1", &["t1 are damaged"]);
    assert!(bytes(&sandbox, "out", &MATRIX) == old && !sandbox.path("out/state").exists());
}

#[test]
fn only_force_replaces_a_result_and_only_one_of_the_same_kind() {
    let sandbox = two_tables();
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o panel"));
    sandbox.run(&format!("assemble {SMALL} --unitigs -o contigs 1.fa"));
    shell(&sandbox, "mkdir mine; echo mine | tee mine/kmers.kmc_pre mine/kmers.names t0/notes; echo a,panel > itself");
    for (args, words) in [
        ("count -o t0 1.fa", "t0 holds a finished table; choose another OUT, or add --force"),
        ("matrix --samples sheet -o panel", "panel holds a finished matrix; choose another OUT, or add --force"),
        ("count --force -o contigs 1.fa", "holds an assembly, which a table never replaces"),
        ("count --force -o panel 1.fa", "holds a matrix, which a table never replaces"),
        ("matrix --force --samples sheet -o t0", "holds a table, which a matrix never replaces"),
        ("assemble --force -o t0 1.fa", "holds a table, which an assembly never replaces"),
        ("evaluate --force --assembly 0.fa -o panel 1.fa", "holds a matrix, which an evaluation never replaces"),
        ("matrix --force --samples itself -o panel", "is an input, and would be replaced"),
        ("count --force -o mine 1.fa", "mine/kmers.kmc_pre"),
        ("matrix --force --samples sheet -o mine", "mine/kmers.names"),
        ("count --force --nodes 1 -o t0 --min-count 999 1.fa", "no k-mer is in the reads 999 times"),
        ("count --force --nodes 1 -o t0 -k 101 1.fa", "no read has 101 letters"),
    ] {
        assert_refused(&sandbox, args, &[words]);
    }
    sandbox.run("check --count -o t0 0.fa");
    sandbox.run("check --samples sheet -o panel");
    sandbox.run(&format!("count {SMALL} --force -o t0 1.fa"));
    assert!(bytes(&sandbox, "t0", &TABLE) == bytes(&sandbox, "t1", &TABLE));
    assert_eq!(["mine/kmers.kmc_pre", "mine/kmers.names", "t0/notes"].map(|it| sandbox.read(it)), ["mine\n"; 3]);
}

#[test]
fn check_knows_the_options_the_reads_and_the_tables() {
    let sandbox = two_tables();
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o panel"));
    sandbox.write("renamed", "a\tt0\nsample 1\tt1\n");
    for args in
        ["--count --max-count 255", "--count --min-count auto", "--count -k 21", "--unitigs -k 31 --min-count 2"]
    {
        assert_refused(&sandbox, &format!("check {args} -o t0 0.fa"), &["the result of another command"]);
    }
    for args in ["renamed", "sheet --min-samples 1", "sheet --min-count 5"] {
        assert_refused(&sandbox, &format!("check --samples {args} -o panel"), &["the result of another command"]);
    }
    sandbox.run(&format!("count {SMALL} --force -o t0 0.fa"));
    sandbox.run("check --samples sheet -o panel");

    sandbox.write("0.fa", accession(2, 2000, 20));
    assert_refused(&sandbox, "check --count -o t0 0.fa", &["0.fa has changed"]);
    sandbox.run(&format!("count {SMALL} --force -o t0 0.fa"));
    assert_refused(&sandbox, "check --samples sheet -o panel", &["the result of another command", "t0"]);
}

#[test]
fn a_count_takes_the_reads_that_an_assembly_has_kept() {
    let sandbox = Sandbox::new();
    let files = sandbox.simulate("--genome-size 30k --coverage 20 --seed 543").join(" ");
    sandbox.run(&format!("count {SMALL} -o expected {files}"));
    sandbox.run(&format!("assemble -t 3 --keep-state -o contigs {files}"));
    fs::remove_dir_all(sandbox.path("reads")).unwrap();
    sandbox.fail(&format!("count -t 3 --min-count 60000 --state-dir contigs/state -o out {files}"));
    sandbox.write("sheet", "a\texpected");
    assert_refused(&sandbox, "matrix --force --samples sheet --state-dir contigs/state -o m", &["another --state-dir"]);
    sandbox.run(&format!("count -t 3 --state-dir contigs/state -o out {files}"));
    assert!(bytes(&sandbox, "out", &TABLE) == bytes(&sandbox, "expected", &TABLE));
}

#[test]
fn the_tasks_of_srun_count_and_merge() {
    let sandbox = two_tables();
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o expected"));
    for (step, args) in ["count -t 1 -o table 0.fa", "matrix -t 1 --samples sheet -o panel"].into_iter().enumerate() {
        let tasks = Vec::from_iter(sandbox.tasks(step, &[0, 1, 2], args).iter_mut().map(|task| sandbox.spawn(task)));
        assert!(tasks.into_iter().all(|mut task| task.0.wait().unwrap().success()));
    }
    assert!(bytes(&sandbox, "table", &TABLE) == bytes(&sandbox, "t0", &TABLE));
    assert!(bytes(&sandbox, "panel", &MATRIX) == bytes(&sandbox, "expected", &MATRIX));
}

#[test]
fn peers_begin_a_matrix_without_one_that_is_gone() {
    let (sandbox, peers) = (two_tables(), peer_addresses(3).join(","));
    sandbox.run(&format!("matrix {SMALL} --samples sheet -o expected"));
    let args = format!("matrix -t 1 --samples sheet --peers {peers} --gone 2 --job-name panel -o panel --rank");
    let nodes = [0, 1].map(|rank| sandbox.start(&format!("{args} {rank}")));
    assert!(nodes.into_iter().all(|mut node| node.0.wait().unwrap().success()));
    assert!(bytes(&sandbox, "panel", &MATRIX) == bytes(&sandbox, "expected", &MATRIX));
}
