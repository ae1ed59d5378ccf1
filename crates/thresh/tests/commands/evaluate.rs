//! `thresh evaluate` gives the bytes of its plain twin, refuses what is no assembly, and destroys nothing.

use std::fs;
use std::process::{Command, Stdio};

use crate::common::{Sandbox, gzip, peer_addresses, random_letters, reverse_complement};
use serde_json::Value;
use thresh_reference::{Evaluation, records};
use thresh_rules::Options;

const READS: [&str; 2] = ["reads_1.fq", "reads_2.fq"];
const PAIRS: &str = "-1 reads_1.fq -2 reads_2.fq";
const ONE: &str = "--assembly one.fa";
const BOTH: &str = "--assembly one.fa --assembly two.fa";

/// Writes the [`READS`], and two flawed assemblies of their genome that use the same names: `one.fa` and `two.fa`.
fn sample(seed: u64) -> Sandbox {
    let (sandbox, rng) = (Sandbox::new(), &mut fastrand::Rng::with_seed(seed));
    let [repeat, monomer, arm] = [300, 37, 140].map(|len| random_letters(rng, len));
    // The hairpin has k-mers that begin or end with a junction which is its own reverse complement.
    let hairpin = reverse_complement(&arm) + &arm;
    let features = [&repeat, &monomer.repeat(30), &reverse_complement(&repeat), &"A".repeat(300), &hairpin, &repeat];
    let genome: String = features.iter().map(|&feature| random_letters(rng, 1500) + feature).collect();
    let mut mates = [String::new(), String::new()];
    for number in 0..genome.len() / 20 {
        let fragment = &genome[rng.usize(..=genome.len() - 400)..][..400];
        for (text, strand) in mates.iter_mut().zip([fragment.to_owned(), reverse_complement(fragment)]) {
            // These adapters would be trimmed in an assembly.
            let adapter = if number % 50 == 0 { "AGATCGGAAGAGCACACGTCTGAACTCCAGTCA" } else { "" };
            let read = altered(rng, &strand[..150 - adapter.len()], 500, "ACGTN") + adapter;
            *text += &format!("@r{number}\n{read}\n+\n{}\n", "I".repeat(150));
        }
    }
    READS.iter().zip(mates).for_each(|(name, text)| sandbox.write(name, text));
    for (file, line_end) in [("one.fa", "\n"), ("two.fa", "\r\n")] {
        let mut sequences = vec![String::new(), altered(rng, &genome[..9000], 700, "ACGTacgtNnRYk")];
        sequences.extend([random_letters(rng, 2500), monomer.repeat(100), "T".repeat(900), "N".repeat(1100)]);
        for _ in 0..30 {
            // Pieces of every length around k, with and without gaps between them.
            let piece = |_| {
                let [len, gap] =
                    [[0, 40, 140, 600], [0, 1, 3, 400]].map(|most| rng.usize(..=most[rng.clone().usize(..4)]));
                let piece = &genome[rng.usize(..genome.len() - len)..][..len];
                [piece.to_lowercase(), reverse_complement(piece)][rng.usize(..2)].clone() + &"N".repeat(gap)
            };
            sequences.push((0..sequences.len() % 5).map(piece).collect());
        }
        let mut text = String::new();
        for (number, letters) in sequences.iter().enumerate() {
            text += &format!(">s{number}{}{line_end}", ["", " a >description", "\tlength=1"][number % 3]);
            let lines = letters.as_bytes().chunks([60, usize::MAX, 1, 80][rng.usize(..4)]);
            lines.for_each(|line| text.extend([str::from_utf8(line).unwrap(), line_end]));
        }
        // Only a header needs its line end.
        sandbox.write(file, if sequences.last().is_some_and(String::is_empty) { &text } else { text.trim_end() });
    }
    sandbox
}

/// Replaces about one letter in so many by one of `others`.
fn altered(rng: &mut fastrand::Rng, letters: &str, one_in: usize, others: &str) -> String {
    let alter = |it| if rng.usize(..one_in) == 0 { others.as_bytes()[rng.usize(..others.len())].into() } else { it };
    letters.chars().map(alter).collect()
}

/// The twin's answer for these arguments of the command.
fn twin(sandbox: &Sandbox, args: &str) -> Evaluation {
    let words: Vec<_> = args.split_whitespace().collect();
    let values = |option: &'static str| words.windows(2).filter(move |two| two[0] == option).map(|two| two[1]);
    let load = |name| records(&sandbox.path(name)).unwrap();
    let reads: Vec<_> = READS.into_iter().flat_map(load).map(|(_, letters)| letters).collect();
    let [k, min_count, genome_size] =
        ["-k", "--min-count", "--genome-size"].map(|option| values(option).next().map(|it| it.parse().unwrap()));
    thresh_reference::evaluate(
        &reads,
        &Vec::from_iter(values("--assembly").map(load)),
        &Options { ks: Vec::from_iter(k.map(|k| k as usize)), min_count, genome_size, ..Options::DEFAULT },
    )
}

#[track_caller]
fn assert_is(sandbox: &Sandbox, out: &str, expected: &Evaluation, context: &str) {
    for (name, text) in expected.texts() {
        let (found, text) = (sandbox.read(&format!("{out}/{name}")), str::from_utf8(text).unwrap());
        let first = found.lines().zip(text.lines()).find(|(found, line)| found != line);
        assert!(found == text, "{name} differs, first in {first:?}: {context}");
    }
    let (run, comparison) = (sandbox.json(&format!("{out}/run.json")), &expected.comparison);
    assert!(run["k"] == comparison.k && run["min_count"] == comparison.min_count, "{context}");
    assert_eq!(run["solid_errors"], comparison.verdicts.errors.at_least(comparison.min_count), "{context}");
    assert_eq!(run["estimated_genome_size"].as_u64(), comparison.genome.map(|it| it.size), "{context}");
    assert_eq!(run["assemblies"].as_array().unwrap().len(), comparison.assemblies.len());
    for (index, totals) in comparison.assemblies.iter().enumerate() {
        let names =
            ["sequences", "bases", "error_stretches", "assembly_kmers", "unsupported_kmers", "solid_kmers_found"];
        let (support, found) = (totals.support, comparison.solid_kmers(|copies| copies[index] > 0));
        let right = [totals.sequences, totals.bases, totals.stretches, support.kmers, support.unsupported_kmers, found];
        assert_eq!(names.map(|name| run["assemblies"][index][name].as_u64().unwrap()), right, "{context}");
    }
}

/// Evaluates into a new folder, and compares that with the twin's answer.
#[track_caller]
fn check(sandbox: &Sandbox, args: &str) -> Value {
    let out = format!("out{}", sandbox.list("").len());
    sandbox.run(&format!("evaluate -o {out} {args}"));
    assert_is(sandbox, &out, &twin(sandbox, args), args);
    sandbox.json(&format!("{out}/run.json"))
}

#[test]
fn an_evaluation_is_the_twins_at_every_width_of_k() {
    for (seed, k) in (0..).zip([15, 17, 21, 31, 33, 63, 65, 95, 97, 127]) {
        let (assemblies, batch_size) = ([BOTH, ONE][seed as usize % 3 / 2], ["4K", "8M"][seed as usize % 2]);
        check(&sample(seed), &format!("{assemblies} -k {k} --nodes 3 -t 3 --batch-size {batch_size} {PAIRS}"));
    }
}

/// Errors recur in so deep a molecule, and one of them is only in reads of one strand.
#[test]
fn the_errors_among_the_solid_k_mers_are_the_twins_at_every_width_of_k() {
    for (seed, k) in (0..).zip([15, 31, 33, 63, 65, 97]) {
        let (sandbox, rng) = (Sandbox::new(), &mut fastrand::Rng::with_seed(seed));
        let molecule = random_letters(rng, 200) + &"AC".repeat(40) + &random_letters(rng, 200);
        let [variant, misread] = [(); 2].map(|()| altered(rng, &molecule, 100, "ACGT"));
        let strands =
            [(&molecule, 1500), (&variant, 8), (&misread, 0)].map(|(it, reads)| (reverse_complement(it), reads));
        let forward = [(molecule.clone(), 1500), (variant, 8), (misread, 60)];
        for (name, sources) in READS.into_iter().zip([forward, strands]) {
            let reads = sources.iter().flat_map(|(letters, reads)| vec![letters; *reads]);
            let records =
                reads.map(|it| format!("@r\n{}\n+\n{}\n", altered(rng, it, 400, "ACGT"), "I".repeat(it.len())));
            sandbox.write(name, String::from_iter(records));
        }
        sandbox.write("one.fa", format!(">most\n{}\n", &molecule[..400]));
        let run = check(&sandbox, &format!("{ONE} -k {k} --min-count 3 --nodes 3 -t 3 --single {}", READS.join(" ")));
        let [errors, solid, found] =
            ["solid_errors", "kmers_solid", "solid_kmers_found"].map(|it| run[it].as_u64().unwrap());
        assert!(errors > 1000 && solid - errors - found >= 80, "{errors} of {solid} at k={k}");
    }
}

#[test]
fn a_given_size_reaches_the_figures_of_an_evaluation() {
    let run = check(&sample(21), &format!("{ONE} --genome-size 5000000 --nodes 3 -t 3 {PAIRS}"));
    assert!(run["given_genome_size"] == 5_000_000 && run["warnings"].to_string().contains("fits no peak"), "{run}");

    let (sandbox, args) = (sample(21), format!("{ONE} {PAIRS} -o judged --nodes 2 -t 2"));
    sandbox.run(&format!("evaluate {args} --genome-size 12k"));
    sandbox.run(&format!("check {args} --genome-size 12k"));
    for other in ["", "--genome-size 24k"] {
        assert!(sandbox.fail(&format!("check {args} {other}")).contains("the result of another command"), "{other}");
    }
}

#[test]
fn nodes_batches_and_formats_change_no_evaluation() {
    let sandbox = sample(20);
    sandbox.write("one.fa.gz", gzip(sandbox.read("one.fa").as_bytes()));
    sandbox.write("two.zst", zstd::encode_all(sandbox.read("two.fa").as_bytes(), 1).unwrap());
    sandbox.write("list", READS.join("\n"));
    let run = check(&sandbox, &format!("{BOTH} --nodes 1 -t 2 {PAIRS}"));
    assert!(run["min_count"].as_u64() > Some(1) && run["unsupported_kmers"].as_u64() > Some(1000));
    assert!(sandbox.read("out7/report.html").contains("one.fa"));
    check(&sandbox, &format!("{BOTH} --nodes 8 -t 8 --batch-size 4K --min-count 9 reads_2.fq reads_1.fq"));
    check(&sandbox, &format!("{BOTH} --nodes 1 -t 1 --batch-size 4K -k 127 {PAIRS}"));
    check(&sandbox, "--assembly one.fa.gz --assembly two.zst --nodes 3 -t 6 --batch-size 5K --list list");
    check(&sandbox, &format!("{ONE} --assembly one.fa.gz --nodes 2 -t 2 {PAIRS}"));

    // A sample without alternates has an empty file of them, and an assembly need not have any k-mer.
    sandbox.write("empty.fa", "");
    sandbox.write("short.fa", ">a\nACGT\n>b\n");
    check(&sandbox, &format!("{ONE} --assembly empty.fa -t 3 {PAIRS}"));
    assert!(check(&sandbox, &format!("--assembly short.fa -t 3 {PAIRS}"))["qv"].is_null());
}

/// Simulates the [`READS`], and gives the letters of their genome.
fn simulate(sandbox: &Sandbox, args: &str) -> String {
    sandbox
        .simulate(args)
        .iter()
        .zip(READS)
        .for_each(|(made, name)| fs::rename(sandbox.path(made), sandbox.path(name)).unwrap());
    sandbox.read("reads/genome.fa")
}

/// What a job asks for when it is given too little memory.
fn least_mebibytes(sandbox: &Sandbox, job: &str) -> u64 {
    let complaint = sandbox.fail(&format!("evaluate -o refused --memory 8M {job}"));
    let needed = complaint.split_once("needs at least ").and_then(|it| it.1.split_once('M'));
    needed.unwrap_or_else(|| panic!("{complaint}")).0.parse().unwrap()
}

#[test]
fn the_least_memory_grows_with_the_assembly() {
    let sandbox = sample(25);
    sandbox.write("two.fa", format!(">long\n{}\n", "ACGGT".repeat(4 << 20)));
    let [one, both] = [ONE, BOTH].map(|it| least_mebibytes(&sandbox, &format!("{it} --nodes 1 -t 1 {PAIRS}")));
    assert!(both >= one + 9, "{one}M and {both}M");
}

#[test]
fn an_assembly_that_turns_out_too_large_for_the_memory_is_refused() {
    let sandbox = sample(25);
    sandbox.write("one.fa", crate::common::gzip(format!(">long\n{}\n", "ACGGT".repeat(4 << 20)).as_bytes()));
    let job = format!("{ONE} --nodes 1 -t 1 {PAIRS}");
    let complaint = sandbox.fail(&format!("evaluate -o out {job} --memory {}M", least_mebibytes(&sandbox, &job)));
    assert!(complaint.contains("of memory for these assemblies"), "{complaint}");
}

#[test]
fn satellites_are_evaluated_in_the_least_memory_that_is_accepted() {
    for profile in ["skew --genome-size 1M --coverage 4", "hot --genome-size 100k"] {
        let sandbox = Sandbox::new();
        let genome = simulate(&sandbox, &format!("--profile {profile}"));
        sandbox.write("one.fa", format!("{genome}>array\n{}\n", "TTTAGGG".repeat(150_000)));
        let job = format!("{ONE} -k 21 --nodes 3 -t 3 --batch-size 256K {PAIRS}");
        let mebibytes = least_mebibytes(&sandbox, &job);
        let run = check(&sandbox, &format!("{job} --memory {mebibytes}M"));
        let peaks = run["per_node"].as_array().unwrap().iter().map(|node| node["peak_rss_bytes"].as_u64().unwrap());
        let peak = peaks.max().unwrap();
        assert!(3 * peak <= mebibytes << 20, "{peak} bytes were resident in one node, of a total of {mebibytes}M");
    }
}

/// Joins the parts in a folder into whole files in another.
fn join_parts(sandbox: &Sandbox, from: &str, to: &str) {
    for (name, document) in sandbox.json(&format!("{from}/manifest.json")).as_object().unwrap() {
        assert!(!sandbox.path(from).join(name).exists());
        let part = |part: &Value| sandbox.read(&format!("{from}/{}", part["copies"][1]["file"].as_str().unwrap()));
        let whole: String = document["parts"].as_array().unwrap().iter().map(part).collect();
        sandbox.write(&format!("{to}/{name}"), whole);
    }
}

#[test]
fn an_assembly_in_parts_is_evaluated_into_parts() {
    let sandbox = Sandbox::new();
    simulate(&sandbox, "--profile plant --genome-size 60k --heterozygosity 0.01 --coverage 30");
    sandbox.run(&format!("assemble --nodes 4 -t 4 --parts -o parts {PAIRS}"));
    join_parts(&sandbox, "parts", ".");
    let assemblies = "--assembly parts/contigs.fa --assembly parts/alternates.fa";
    // With so few contigs, a node's part may be empty.
    let manifest = sandbox.json("parts/manifest.json");
    let parts =
        Vec::from_iter(manifest["contigs.fa"]["parts"].as_array().unwrap().iter().filter(|it| it["bytes"] != 0));
    // A copy whose bases have changed is refused though its size is right, and the other copy then serves.
    let damaged = &parts[0]["copies"][0]["file"];
    let damaged = format!("parts/{}", damaged.as_str().unwrap());
    sandbox.write(&damaged, sandbox.read(&damaged).replace("ACGTA", "ACCTA"));
    let complaint = sandbox.fail(&format!("evaluate {assemblies} -t 3 -o refused {PAIRS}"));
    assert!(complaint.contains(&damaged) && complaint.contains("is damaged"), "{complaint}");
    fs::remove_file(sandbox.path(&damaged)).unwrap();
    sandbox.run(&format!("evaluate {assemblies} --nodes 3 -t 3 --batch-size 16K --parts -o out {PAIRS}"));
    join_parts(&sandbox, "out", "out");
    assert_is(&sandbox, "out", &twin(&sandbox, &assemblies.replace("parts/", "")), "in parts");

    let lost = &parts[1]["copies"];
    let lost = lost.as_array().unwrap().iter().map(|copy| sandbox.path("parts").join(copy["file"].as_str().unwrap()));
    lost.for_each(|path| _ = fs::remove_file(path));
    let mut command = sandbox.command(&format!("evaluate {assemblies} -t 3 --pause-limit 1 -o short {PAIRS}"));
    let output = command.output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("contigs.fa"));
    assert!(!sandbox.path("short/errors.bed").exists());
}

#[test]
fn kept_batches_serve_evaluations_and_then_another_assembly() {
    let sandbox = sample(30);
    let common = format!("--nodes 3 -t 3 --batch-size 16K --state-dir state --keep-state {PAIRS}");
    sandbox.run(&format!("assemble -o assembly {common}"));
    sandbox.run(&format!("reference -t 2 -k 41 -o expected {PAIRS}"));
    let [of_one, of_two] = [ONE, "--assembly two.fa"].map(|args| twin(&sandbox, args));
    READS.iter().for_each(|name| fs::remove_file(sandbox.path(name)).unwrap());

    let common = format!("{common} --use-saved-pipes");
    sandbox.run(&format!("evaluate {ONE} -o out {common}"));
    assert_is(&sandbox, "out", &of_one, "with the reads gone");
    fs::rename(sandbox.path("two.fa"), sandbox.path("one.fa")).unwrap();
    sandbox.run(&format!("evaluate {ONE} -o out --force {common}"));
    assert_is(&sandbox, "out", &of_two, "with the assembly changed");
    sandbox.run(&format!("assemble -k 41 -o again {common}"));
    sandbox.assert_same("again", "expected", "after evaluations");
}

#[test]
fn every_peer_can_check_an_evaluation_of_kept_pairs() {
    let (sandbox, peers) = (sample(30), peer_addresses(2).join(","));
    thresh_transport::Secret::load_or_create(&sandbox.path("secret")).unwrap();
    sandbox.write("more.fa", ">r\nACGT\n");
    let words = |rank: usize, command: &str| {
        let place = format!("--peers {peers} --rank {rank} --host h{rank} --state-dir h{rank} --secret-file secret");
        format!("{command} {place} --job-name job -t 1 --keep-state {}", ["more.fa", PAIRS][rank])
    };
    for command in ["assemble -k 31 -o assembly".to_owned(), format!("evaluate {ONE} -o out")] {
        let nodes = [0, 1].map(|rank| sandbox.start(&words(rank, &command)));
        assert_eq!(nodes.map(|mut node| node.0.wait().unwrap().code()), [Some(0); 2]);
    }
    (0..2).for_each(|rank| drop(sandbox.run(&words(rank, &format!("check {ONE} -o out")))));
}

#[test]
fn only_one_host_needs_to_have_each_assembly() {
    let (sandbox, peers) = (sample(40), peer_addresses(3));
    let expected = twin(&sandbox, BOTH);
    // A path through this link leads to another folder for each process.
    let assemblies = BOTH.replace("--assembly ", "--assembly /proc/thread-self/cwd/");
    let start = |(rank, file): (usize, &str)| {
        let folder = sandbox.path(&format!("host{rank}"));
        fs::create_dir(&folder).and_then(|()| fs::rename(sandbox.path(file), folder.join(file))).unwrap();
        let place = format!(
            "--peers {} --job-name job --rank {rank} --host host{rank} --secret-file ../secret",
            peers.join(",")
        );
        let reads = ["reads_1.fq", "", "../reads_2.fq"][rank];
        sandbox
            .spawn(sandbox.command(&format!("evaluate {place} {assemblies} -t 1 -o out {reads}")).current_dir(folder))
    };
    let mut hosts: Vec<_> = ["reads_1.fq", "two.fa", "one.fa"].into_iter().enumerate().map(start).collect();
    assert!(hosts.iter_mut().all(|host| host.0.wait().unwrap().success()));
    assert_is(&sandbox, "host0/out", &expected, "on three hosts");
}

#[test]
fn what_is_no_assembly_is_refused_by_name() {
    let sandbox = sample(50);
    let (text, packed) = (sandbox.read("one.fa"), gzip(sandbox.read("one.fa").as_bytes()));
    sandbox.write("empty.fa", "");
    sandbox.write("repeated.fa", format!("{text}\n>s1 again\nACGT\n"));
    sandbox.write("nameless.fa", format!("{text}\n>\nACGT\n"));
    sandbox.write("graph.gfa", "H\tVN:Z:1.0\nS\t1\tACGT\n");
    sandbox.write("digits.fa", format!("{text}\n>last\nAC7GT\n"));
    sandbox.write("cut.fa.gz", &packed[..packed.len() / 2]);
    assert!(Command::new("mkfifo").arg(sandbox.path("pipe.fa")).status().unwrap().success());
    for (file, words) in [
        ("reads_1.fq", "FASTA"),
        ("empty.fa", "empty.fa"),
        ("repeated.fa", "s1"),
        ("nameless.fa", "name"),
        ("graph.gfa", "FASTA"),
        ("digits.fa", "last"),
        ("cut.fa.gz", "cut.fa.gz"),
        ("pipe.fa", "pipe.fa"),
        ("absent.fa", "absent.fa"),
    ] {
        let complaint = sandbox.fail(&format!("evaluate --assembly {file} -t 3 --batch-size 4K -o out-{file} {PAIRS}"));
        let error = complaint.lines().rfind(|line| line.starts_with("error")).unwrap();
        assert!(
            error.contains(file) && error.replacen(file, "", usize::from(words != file)).contains(words),
            "{error}"
        );
        assert!(!complaint.contains("panicked") && !sandbox.path(&format!("out-{file}/errors.bed")).exists());
    }
    let mut piped = sandbox.command(&format!("evaluate --assembly /dev/stdin -o out {PAIRS}"));
    assert!(matches!(piped.stdin(Stdio::piped()).output().unwrap().status.code(), Some(1 | 2)));
    for (args, words) in [
        (format!("{BOTH} {ONE}"), "--assembly"),
        (format!("{ONE} {ONE}"), "twice"),
        (format!("{ONE} ./one.fa"), "among the reads"),
        (format!("{ONE} two.fa"), "two.fa seems to be another assembly"),
        (format!("{ONE} -k 20"), "odd"),
        (String::new(), "--assembly"),
    ] {
        assert!(sandbox.fail(&format!("evaluate {args} -o out {PAIRS}")).contains(words), "{args}");
    }
}

#[test]
fn an_assembly_that_a_pattern_has_put_among_the_reads_is_refused_and_long_reads_are_not() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(51));
    let pairs = sandbox.simulate("--profile haploid --genome-size 300k --coverage 30 --seed 51").join(" ");
    let mut write = |name: &str, lengths: Vec<usize>| {
        let record = |(at, bases)| format!(">s{at}\n{}\n", crate::common::random_letters(&mut rng, bases));
        sandbox.write(name, String::from_iter(lengths.into_iter().enumerate().map(record)));
    };
    write("alternate.fa", vec![60_000]);
    write("primary.fa", vec![300_000]);
    write("pieces.fa", Vec::from_iter((1..100).map(|it| it * it)));
    write("hifi.fa", Vec::from_iter((0..40).map(|it| 11_000 + 200 * (it * 17 % 40))));
    write("sorted.fa", Vec::from_iter((0..40).map(|it| 18_800 - 200 * it)));
    write("polished.fa", Vec::from_iter((0..80).map(|it| 8000 - 5 * it + it % 2 * 7)));
    write("ascending.fa", Vec::from_iter((0..40).map(|it| 11_000 + 200 * it)));
    write("crumbs.fa", Vec::from_iter(200..600));
    write("merged.fa", Vec::from_iter((200..300).rev()));
    write("nanopore.fa", Vec::from_iter((1..170).map(|it| it * it)));
    write("scaffolds.fa", Vec::from_iter((1..100).map(|it| it * it + 1)));
    write("ultra.fa", [vec![900_000], Vec::from_iter((1..120).map(|it| it * it))].concat());
    write("last.fa", vec![15_000; 3]);
    write("short.fa", vec![150; 40]);
    for (files, stray) in [
        (format!("alternate.fa primary.fa {pairs}"), "primary.fa"),
        (format!("alternate.fa short.fa pieces.fa {pairs}"), "pieces.fa"),
        (format!("primary.fa pieces.fa scaffolds.fa {pairs}"), "pieces.fa"),
        (format!("alternate.fa sorted.fa {pairs}"), "sorted.fa"),
        (format!("alternate.fa polished.fa {pairs}"), "polished.fa"),
        (format!("alternate.fa ascending.fa {pairs}"), "ascending.fa"),
        (format!("alternate.fa crumbs.fa {pairs}"), "crumbs.fa"),
        ("primary.fa pieces.fa hifi.fa".to_owned(), "pieces.fa"),
        ("alternate.fa pieces.fa -".to_owned(), "pieces.fa"),
    ] {
        let complaint = sandbox.fail(&format!("evaluate -t 2 -o out --assembly {files}"));
        assert!(complaint.contains(&format!("{stray} seems to be another assembly")), "{complaint}");
    }
    for files in ["hifi.fa last.fa", "nanopore.fa", "ultra.fa", "short.fa", "merged.fa"] {
        sandbox.run(&format!("evaluate -t 2 --force -o out --assembly alternate.fa {files} {pairs}"));
    }
}

#[test]
fn nanopore_reads_may_follow_the_assembly_in_many_files_or_beside_a_pipe() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(52));
    let genome = crate::common::random_letters(&mut rng, 200_000);
    let mut pieces = |depth: usize| {
        let piece =
            |at: usize| format!(">s{at}\n{}\n", &genome[rng.usize(..180_000)..][..200 + (at * 17 % 40).pow(2) * 10]);
        String::from_iter((0..40 * depth).map(piece))
    };
    let runs = Vec::from_iter((0..12).map(|it| format!("ont{it}.fa")));
    let assemblies = Vec::from_iter((0..6).map(|it| format!("hap{it}.fa")));
    runs.iter().chain(&assemblies).for_each(|name| sandbox.write(name, pieces(1)));
    sandbox.write("deep.fa", pieces(15));
    sandbox.write("genome.fa", format!(">g\n{genome}\n"));
    sandbox.write("short.fa", format!(">r\n{}\n", &genome[..150]));
    let (runs, assemblies) = (runs.join(" "), assemblies.join(" "));
    sandbox.run(&format!("evaluate -t 2 -o many --assembly genome.fa {runs}"));
    assert_eq!(
        sandbox.pipe("short.fa", "evaluate -t 2 -o piped --assembly genome.fa deep.fa -"),
        0,
        "{}",
        sandbox.logs()
    );
    for files in [
        format!("{assemblies} short.fa"),
        format!("hap0.fa hap1.fa {runs}"),
        "genome.fa hap1.fa hap2.fa hap3.fa".into(),
    ] {
        let complaint = sandbox.fail(&format!("evaluate -t 2 -o out --assembly {files}"));
        assert!(complaint.contains("hap1.fa seems to be another assembly"), "{complaint}");
    }
}

/// The name and the content of each file in a folder.
fn contents(sandbox: &Sandbox, folder: &str) -> std::collections::BTreeMap<String, Vec<u8>> {
    let with_content = |name: String| Some((name.clone(), fs::read(sandbox.path(folder).join(name)).ok()?));
    sandbox.list(folder).into_iter().filter_map(with_content).collect()
}

#[test]
fn an_evaluation_replaces_only_an_evaluation_and_only_by_force() {
    let sandbox = sample(60);
    let assert_refused = |out: &str, args: &str| {
        let before = contents(&sandbox, out);
        sandbox.fail(&format!("{args} -t 3 -o {out} {PAIRS}"));
        assert!(contents(&sandbox, out) == before, "{args} has changed {out}");
    };
    for (out, args) in [("assembly", ""), ("parts", "--parts")] {
        sandbox.run(&format!("assemble -t 3 {args} -o {out} {PAIRS}"));
        assert_refused(out, &format!("evaluate --assembly {out}/contigs.fa --force"));
        assert_refused(out, &format!("evaluate {ONE} --force --parts"));
    }
    for name in ["sequences.tsv", "errors.bed", "copies.tsv", "spectrum.tsv", "run.json", "report.html"] {
        fs::create_dir(sandbox.path(name)).unwrap();
        sandbox.write(&format!("{name}/{name}"), "the user's own");
        assert_refused(name, &format!("evaluate {ONE} --force"));
    }

    // Another tool's assembly may lie in OUT, even under the name that thresh gives to its own.
    fs::create_dir(sandbox.path("out"))
        .and_then(|()| fs::copy(sandbox.path("one.fa"), sandbox.path("out/contigs.fa")))
        .unwrap();
    sandbox.run(&format!("evaluate --assembly out/contigs.fa -t 3 -o out {PAIRS}"));
    assert_refused("out", &format!("evaluate {BOTH}"));
    sandbox.run(&format!("evaluate {BOTH} --force -t 3 -o out {PAIRS}"));
    assert_is(&sandbox, "out", &twin(&sandbox, BOTH), "by force");
    assert!(sandbox.read("out/contigs.fa") == sandbox.read("one.fa"));
    sandbox.write("out/errors.bed", "edited");
    assert_refused("out", &format!("evaluate {ONE} --force"));
}

#[test]
fn check_judges_an_evaluation_by_its_reads_its_options_and_its_assemblies() {
    let sandbox = sample(12);
    let args = format!("{BOTH} {PAIRS} -k 21 -o judged --nodes 2 -t 2");
    let (check, named) = (format!("check {args}"), format!("{args} --job-name wheat --force"));
    assert!(sandbox.fail(&check).contains("holds no finished"));
    sandbox.run(&format!("evaluate {args}"));
    sandbox.run(&check);
    for other in [check.replace(BOTH, ONE), check.replace(BOTH, ""), check.replace("-k 21", "-k 23")] {
        assert!(sandbox.fail(&other).contains("the result of another command"), "{other}");
    }

    // The edit keeps the length.
    sandbox.write("two.fa", sandbox.read("two.fa").replacen("AC", "CA", 1));
    assert!(sandbox.fail(&check).contains("two.fa has been changed"));
    fs::rename(sandbox.path("two.fa"), sandbox.path("away.fa")).unwrap();
    assert!(sandbox.fail(&check).contains("cannot tell"));

    fs::rename(sandbox.path("away.fa"), sandbox.path("two.fa")).unwrap();
    sandbox.run(&format!("evaluate {named}"));
    fs::remove_file(sandbox.path("two.fa")).unwrap();
    sandbox.run(&format!("check {named}"));
    sandbox.write(READS[0], sandbox.read(READS[0]).replacen("AC", "CA", 1));
    let words = format!("reads_1.fq or {} has changed", sandbox.path(READS[1]).display());
    assert!(sandbox.fail(&format!("check {named}")).contains(&words));
}

#[test]
fn check_sees_that_a_part_of_an_evaluated_assembly_has_changed() {
    let sandbox = sample(12);
    sandbox.run(&format!("assemble --nodes 2 -t 2 --parts -o parts {PAIRS}"));
    let args = format!("--assembly parts/contigs.fa -k 21 --nodes 2 -t 2 -o judged {PAIRS}");
    sandbox.run(&format!("evaluate {args}"));
    sandbox.run(&format!("check {args}"));
    let manifest = sandbox.json("parts/manifest.json");
    let part = manifest["contigs.fa"]["parts"].as_array().unwrap().iter().find(|part| part["bytes"] != 0).unwrap();
    let copies = part["copies"].as_array().unwrap().iter().map(|it| format!("parts/{}", it["file"].as_str().unwrap()));
    let copies = Vec::from_iter(copies);
    let text = sandbox.read(&copies[0]);
    sandbox.write(&copies[1], &text[1..]);
    sandbox.run(&format!("check {args}"));
    for edited in [text.replacen("AC", "CA", 1), format!("{text}A")] {
        copies.iter().for_each(|copy| sandbox.write(copy, &edited));
        assert!(sandbox.fail(&format!("check {args}")).contains("has been changed"));
    }
    let is_in_doubt = || sandbox.fail(&format!("check {args}")).contains("cannot tell");
    // The other copy may be on another host, and was the one that was read if this one was short already.
    sandbox.write(&copies[1], &text);
    sandbox.run(&format!("evaluate --force {args}"));
    std::fs::remove_file(sandbox.path(&copies[1])).unwrap();
    assert!(is_in_doubt());
    sandbox.write(&copies[0], &text[1..]);
    // A copy of the evaluation has a newer receipt.
    sandbox.write("judged/thresh-assembly.json", sandbox.read("judged/thresh-assembly.json"));
    assert!(sandbox.fail(&format!("check {args}")).contains("has been changed"));
    std::fs::remove_file(sandbox.path(&copies[0])).unwrap();
    assert!(is_in_doubt());
}
