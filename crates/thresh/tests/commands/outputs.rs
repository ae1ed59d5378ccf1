//! The files of a heterozygous sample are those of the reference, whole or in parts, and agree with each other.

use std::fs;

use crate::common::{Sandbox, reverse_complement};
use serde_json::Value;

#[test]
fn alternates_are_written_and_counted() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 300k --heterozygosity 0.01 --seed 1").join(" ");
    sandbox.run(&format!("reference -t 2 -o expected {reads}"));
    let log = sandbox.command(&format!("assemble --nodes 3 -t 3 -o out {reads}")).output().unwrap().stderr;
    let log = String::from_utf8(log).unwrap();
    sandbox.assert_same("out", "expected", "whole files");

    let (text, run) = (sandbox.read("out/alternates.fa"), sandbox.json("out/run.json"));
    let lengths: Vec<_> = text.lines().skip(1).step_by(2).map(str::len).collect();
    assert!(lengths.iter().filter(|&&len| len >= 200).count() > 10);
    assert!(run["alternates"] == lengths.len() && run["alternate_bases"] == lengths.iter().sum::<usize>());
    let totals = format!("lternates: {} sequences", lengths.len());
    let has_totals = |text: &str| text.replace(',', "").contains(&totals);
    assert!(has_totals(&log) && has_totals(&sandbox.read("out/report.html")), "{log}");

    sandbox.run(&format!("assemble --nodes 4 -t 4 --parts -o parts {reads}"));
    for (name, document) in sandbox.json("parts/manifest.json").as_object().unwrap() {
        let part = |part: &Value| sandbox.read(&format!("parts/{}", part["copies"][1]["file"].as_str().unwrap()));
        let whole: String = document["parts"].as_array().unwrap().iter().map(part).collect();
        fs::write(sandbox.path("parts").join(name), whole).unwrap();
    }
    sandbox.assert_same("parts", "expected", "parts");
}

/// Each record of a FASTA file, as the words of its header and its letters.
fn records(text: &str) -> Vec<(Vec<&str>, &str)> {
    let lines: Vec<_> = text.lines().collect();
    lines.chunks(2).map(|two| (two[0][1..].split(' ').collect(), two[1])).collect()
}

#[test]
fn contigs_are_named_longest_first_and_the_other_files_agree_with_them() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 700k --heterozygosity 0.01 --seed 2").join(" ");
    sandbox.run(&format!("assemble --nodes 3 -t 3 --prefix Osat_v1. -o out {reads}"));
    let [contigs, alternates, table] =
        ["contigs.fa", "alternates.fa", "contigs.tsv"].map(|name| sandbox.read(&format!("out/{name}")));
    let contigs = records(&contigs);
    assert!(contigs.is_sorted_by(|a, b| a.1.len() >= b.1.len()));
    let all: String =
        contigs.iter().map(|(_, letters)| format!("{letters}N{}N", reverse_complement(letters))).collect();
    assert!(contigs.iter().all(|(_, letters)| all.matches(letters).count() == 1), "one contig holds another");

    let rows: Vec<Vec<_>> = table.lines().map(|line| line.split('\t').collect()).collect();
    assert!(
        rows[0] == ["name", "length", "depth", "gc_percent", "circular", "flags"] && rows.len() == contigs.len() + 1
    );
    for (number, (row, (header, letters))) in (1..).zip(rows[1..].iter().zip(&contigs)) {
        assert!(header[0] == format!("Osat_v1.{number}") && row[..2] == [header[0], &letters.len().to_string()]);
        let gc_percent = 100.0 * letters.matches(['C', 'G']).count() as f64 / letters.len() as f64;
        assert!((row[3].parse::<f64>().unwrap() - gc_percent).abs() < 0.051);
    }

    // An alternate begins and ends with sequence that both haplotypes have, unless an indel shifts it.
    let (alternates, mut placed, mut exact) = (records(&alternates), 0, 0);
    for (header, letters) in &alternates {
        let tag = |name: &str| header.iter().find_map(|word| word.strip_prefix(name));
        let Some(name) = tag("CT:Z:") else { continue };
        let contig = contigs.iter().find(|contig| contig.0[0] == name).unwrap().1;
        let letters = if tag("ST:A:") == Some("-") { reverse_complement(letters) } else { letters.to_string() };
        let [begin, end] = ["BG:i:", "EN:i:"].map(|name| tag(name).map(|it| it.parse::<usize>().unwrap()));
        let begins = begin.is_none_or(|begin| contig[begin - 1..].starts_with(&letters[..20]));
        let ends = end.is_none_or(|end| contig[..end].ends_with(&letters[letters.len() - 20..]));
        assert!(header[0].starts_with("Osat_v1._alt") && begin.or(end).is_some());
        (placed, exact) = (placed + 1, exact + usize::from(begins && ends));
    }
    assert!(placed > 870 && 4 * exact > 3 * placed, "{exact} of {placed}");
}

#[test]
fn a_prefix_that_would_spoil_the_names_is_refused() {
    let sandbox = Sandbox::new();
    for prefix in ["a|b", "_a", "u", "c1_", &"a".repeat(33)] {
        assert!(sandbox.fail(&format!("reference --prefix {prefix} -o out reads.fq")).contains("prefix"));
    }
}

#[test]
fn the_table_gives_the_depth_in_reads_and_flags_organelles_and_contaminants() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile plant --genome-size 2M --heterozygosity 0 --seed 3").join(" ");
    sandbox.run("simulate -t 2 -o other --profile haploid --genome-size 100k --coverage 9 --seed 4");
    sandbox.run(&format!("assemble --nodes 2 -t 4 -o out {reads} other/L1_R1.fq other/L1_R2.fq"));
    let [contigs, table, host, other] =
        ["out/contigs.fa", "out/contigs.tsv", "reads/genome.fa", "other/genome.fa"].map(|name| sandbox.read(name));
    let (nuclear, organelles) = host.split_once(">plastid").unwrap();
    let sources = [nuclear, organelles, &other].map(|text| text.replace('\n', "").to_uppercase());

    let (mut bases, mut flagged, mut depths) = ([0; 3], [0; 3], Vec::new());
    for (line, (_, letters)) in table.lines().skip(1).zip(records(&contigs)) {
        let (row, middle): (Vec<_>, _) = (line.split('\t').collect(), &letters[letters.len() / 2 - 100..][..200]);
        let holds = |source: &String| source.contains(middle) || source.contains(&reverse_complement(middle));
        let Some(source) = sources.iter().rposition(holds) else { continue };
        bases[source] += letters.len();
        flagged[source] += if row[5] == [".", "organelle", "contaminant"][source] { letters.len() } else { 0 };
        depths.extend((source == 0 && letters.len() > 10_000).then(|| row[2].parse::<f64>().unwrap()));
    }
    assert!(100 * flagged[0] > 98 * bases[0], "{flagged:?} of {bases:?}");
    assert!([1, 2].iter().all(|&source| 10 * flagged[source] > 7 * bases[source]), "{flagged:?} of {bases:?}");
    let mean = depths.iter().sum::<f64>() / depths.len() as f64;
    assert!((36.0..44.0).contains(&mean), "the reads cover the genome 40 times, and not {mean}");
}

/// Fills in the module's script as Nextflow would.
#[test]
fn the_module_for_nf_core_takes_several_lanes_and_gives_every_result_under_the_name_of_the_sample() {
    let (sandbox, module) = (Sandbox::new(), include_str!("../../../../examples/nf-core/thresh/assemble/main.nf"));
    sandbox.run("simulate -t 2 -o . --profile haploid --genome-size 30k --files 4");
    let run = |prefix: &str, single: &str, reads: &str| {
        let values = [
            ("args", "--gfa"),
            ("task.cpus", "2"),
            ("memory", ""),
            ("prefix", prefix),
            ("single", single),
            ("reads", reads),
        ];
        let script = module.split(r#"""""#).nth(1).unwrap().replace(r"\\", r"\");
        let script = values.iter().fold(script, |script, (name, value)| script.replace(&format!("${{{name}}}"), value));
        assert_eq!(script.matches('$').count(), script.matches(r"\$").count(), "Nextflow would fill in another value");
        let script = script.replace(r"\$", "$").replacen("thresh", env!("CARGO_BIN_EXE_thresh"), 1);
        std::process::Command::new("bash")
            .args(["-euc", &script])
            .current_dir(sandbox.path(""))
            .status()
            .unwrap()
            .success()
    };
    let lanes = "L1_R1.fq L1_R2.fq L2_R1.fq L2_R2.fq";
    assert!(run("rye", "", lanes) && run("oat", "--single", "L1_R1.fq") && !run("odd", "", "L1_R1.fq"));
    assert!(sandbox.json("rye.thresh_mqc.json")["data"]["rye"].is_object());
    assert!(run("-F2 (a;b)", "--single", "L1_R1.fq") && sandbox.path("-F2 (a;b).contigs.fa.gz").exists());
    sandbox.run(&format!("reference -t 2 -o expected {lanes}"));
    assert_eq!(sandbox.read("rye.contigs.tsv"), sandbox.read("expected/contigs.tsv"));
    let files = std::fs::read_dir(sandbox.path("")).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let files = Vec::from_iter(files);
    let count = |prefix, ending| files.iter().filter(|it| it.starts_with(prefix) && it.ends_with(ending)).count();
    let outputs = Vec::from_iter(module.lines().filter_map(|line| line.split_once("path(\"*")?.1.split_once('"')));
    for &(ending, rest) in &outputs {
        assert!(count("rye.", ending) == 1 && (count("oat.", ending) == 1 || rest.contains("optional")), "{ending}");
    }
    assert_eq!(count("rye.", ""), outputs.len());
}

#[test]
fn lookups_are_at_the_k_that_is_reported_even_if_the_pairs_prove_unusable() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile wheat --genome-size 300k --coverage 25 --insert-size 2000").join(" ");
    let mut job = sandbox.start(&format!("assemble --serve --nodes 2 -t 2 -o out {reads}"));
    sandbox.wait_for("out/contigs.fa", &mut job);
    let run = sandbox.json("out/run.json");
    assert!(run["pairing"].is_null() && run["rounds"][0]["k"] != run["lookup_k"]);
    sandbox.run(&format!("query -o out {}", "A".repeat(run["lookup_k"].as_u64().unwrap() as usize)));
    sandbox.run("stop -o out");
}
