//! Each library is measured, named and used for what it is, however its reads are divided into files.

use serde_json::{Value, json};
use thresh_simulate::Score;

use crate::common::{Sandbox, reverse_complement};

const PLANT: &str = "--profile plant --heterozygosity 0 --organelles 0";
const SIZE: &str = "600k";

type Pair = [String; 2];

/// Simulates pairs of the one plant. Its genome is then in the folder `reads`.
fn simulate(sandbox: &Sandbox, options: &str) -> Vec<Pair> {
    simulate_size(sandbox, SIZE, options)
}

fn simulate_size(sandbox: &Sandbox, size: &str, options: &str) -> Vec<Pair> {
    sandbox.run(&format!("simulate -t 2 -o reads --genome-size {size} {PLANT} {options}"));
    let [first, second] = [1, 2].map(|mate| sandbox.read(&format!("reads/L1_R{mate}.fq")));
    first.lines().zip(second.lines()).skip(1).step_by(4).map(|(a, b)| [a.into(), b.into()]).collect()
}

/// Writes a file in which each read has so many bases of good quality, and gives its name.
fn write_reads<'a>(
    sandbox: &Sandbox,
    lane: &str,
    mark: &str,
    reads: impl Iterator<Item = &'a String>,
    good: usize,
) -> String {
    let record = |(number, read): (usize, &String)| {
        format!("@{lane}{number}\n{read}\n+\n{:#<len$}\n", "F".repeat(good.min(read.len())), len = read.len())
    };
    sandbox.write(&format!("{lane}{mark}.fq"), reads.enumerate().map(record).collect::<String>());
    format!("{lane}{mark}.fq")
}

/// Writes a lane, and gives the names of its two files.
fn write(sandbox: &Sandbox, lane: &str, pairs: &[Pair]) -> String {
    let file =
        |mate: usize| write_reads(sandbox, lane, ["_R1", "_R2"][mate], pairs.iter().map(|it| &it[mate]), usize::MAX);
    [file(0), file(1)].join(" ")
}

fn assemble(sandbox: &Sandbox, args: &str) -> (Value, Score) {
    sandbox.run(&format!("assemble --nodes 3 -t 4 --batch-size 2M --force -o out {args}"));
    let score = Score::of_files(&sandbox.path("out/contigs.fa"), &sandbox.path("reads/genome.fa")).unwrap();
    (sandbox.json("out/run.json"), score)
}

fn assert_same_as_reference(sandbox: &Sandbox, args: &str) {
    sandbox.run(&format!("reference -t 4 --force -o expected {args}"));
    sandbox.assert_same("out", "expected", args);
}

#[track_caller]
fn assert_near(value: &Value, expected: f64, share: f64) {
    assert!((value.as_f64().unwrap() / expected - 1.0).abs() <= share, "{value} for {expected}");
}

/// The kind and the use of each library.
fn kinds(run: &Value) -> Value {
    run["libraries"].as_array().unwrap().iter().map(|it| json!([it["kind"], it["used_for"]])).collect()
}

#[test]
fn two_libraries_have_their_own_inserts_in_any_lanes() {
    let sandbox = Sandbox::new();
    let near = simulate(&sandbox, "--insert-size 300 --coverage 20");
    let far = simulate(&sandbox, "--insert-size 800 --coverage 20");
    let lanes = [("a", &near[..10_000]), ("b", &far), ("c", &near[10_000..10_200]), ("d", &near[10_200..])];
    let reads = lanes.map(|(lane, pairs)| write(&sandbox, lane, pairs)).join(" ");
    let (run, _) = assemble(&sandbox, &reads);
    assert_eq!(kinds(&run), json!([["paired_end", "contigs"], ["paired_end", "contigs"]]));
    assert_eq!(run["warnings"], json!([]));
    let page = sandbox.read("out/report.html");
    for (at, insert, lanes) in [(0, 300.0, 3), (1, 800.0, 1)] {
        let (library, range) = (&run["libraries"][at], &run["pairing"]["insert_ranges"][at]);
        assert_near(&library["inserts"]["median"], insert, 0.01);
        assert_eq!(library["lanes"].as_array().unwrap().len(), lanes);
        assert_near(&range[0], 0.76 * insert, 0.08);
        assert_near(&range[1], 1.28 * insert, 0.08);
        assert!(page.contains(&format!("a median insert of {} bp", library["inserts"]["median"])));
    }

    let together = write(&sandbox, "all", &[far, near].concat());
    assert_same_as_reference(&sandbox, &together);
    assemble(&sandbox, &together);
    sandbox.assert_same("out", "expected", "in one lane");
}

#[test]
fn a_mate_that_is_shorter_than_k_keeps_its_pair() {
    let sandbox = Sandbox::new();
    let pairs = simulate(&sandbox, "--coverage 60");
    let (_, whole) = assemble(&sandbox, &write(&sandbox, "whole", &pairs));
    let cut = Vec::from_iter(pairs.iter().map(|[first, second]| [first.clone(), second[..90].to_owned()]));
    let cut = write(&sandbox, "cut", &cut);
    let failed = write(&sandbox, "failed", &pairs);
    write_reads(&sandbox, "failed", "_R2", pairs.iter().map(|it| &it[1]), 90);
    for (args, share) in [(format!("-k 51,93 {cut}"), 0.5), (cut, 0.7), (failed, 0.7)] {
        let (run, score) = assemble(&sandbox, &args);
        assert!(score.exact_aung > share * whole.exact_aung, "{args}: {} for {}", score.exact_aung, whole.exact_aung);
        assert_eq!((kinds(&run), &run["warnings"]), (json!([["paired_end", "contigs"]]), &json!([])));
        assert_near(&run["libraries"][0]["inserts"]["median"], 400.0, 0.01);
        assert_near(&run["libraries"][0]["read_lengths"][1], 90.0, 0.02);
        assert_same_as_reference(&sandbox, &args);
    }
}

#[test]
fn a_second_read_that_has_failed_altogether_is_named() {
    let sandbox = Sandbox::new();
    let pairs = Vec::from_iter(simulate(&sandbox, "").into_iter().map(|[first, _]| [first, "G".repeat(150)]));
    let (run, _) = assemble(&sandbox, &write(&sandbox, "dark", &pairs));
    assert_eq!(kinds(&run), json!([["unmeasured_pairs", "kmers"]]));
    assert!(run["warnings"].to_string().contains("their second reads have only"), "{}", run["warnings"]);
}

/// Merges the mates that overlap by 20 bases or more.
fn merge([first, second]: &Pair) -> Option<String> {
    let second = reverse_complement(second);
    let start = first.rfind(&second[..20])?;
    let overlap = first[start..].bytes().zip(second.bytes());
    (overlap.filter(|(a, b)| a != b).count() <= 3).then(|| first[..start].to_owned() + &second)
}

/// Writes some pairs as merged mates. Gives the arguments for those alone, and with the pairs that could not be merged.
fn write_merged(sandbox: &Sandbox, pairs: Vec<Pair>) -> [String; 2] {
    let merged = Vec::from_iter(pairs.iter().filter_map(merge));
    let merged = write_reads(sandbox, "merged", "", merged.iter(), usize::MAX);
    let rest = write(sandbox, "rest", &Vec::from_iter(pairs.into_iter().filter(|pair| merge(pair).is_none())));
    [merged.clone(), format!("{merged} {rest}")]
}

const OVERLAPPING: [(&str, f64); 2] = [("--read-length 250 --insert-size 400", 400.0), ("--insert-size 230", 230.0)];

#[test]
fn merged_mates_keep_the_length_of_the_contigs_and_cover_as_much() {
    for (options, _) in OVERLAPPING {
        let sandbox = Sandbox::new();
        // In a smaller genome, one or two joins would decide the medians.
        let pairs = simulate_size(&sandbox, "3M", options);
        let lengths =
            |run: &Value, score: &Score| [run["n50"].as_f64().unwrap(), score.exact_ng50.into(), score.exact_aung];
        let (run, unmerged) = assemble(&sandbox, &write(&sandbox, "all", &pairs));
        let usual = lengths(&run, &unmerged);
        for args in write_merged(&sandbox, pairs) {
            let (run, score) = assemble(&sandbox, &args);
            let found = lengths(&run, &score);
            assert!(
                found.iter().zip(usual).all(|(found, usual)| *found >= 0.85 * usual),
                "{args}: {found:?} against {usual:?}"
            );
            assert!(100 * score.covered_bases >= 99 * unmerged.covered_bases, "{args}: {score} against {unmerged}");
        }
    }
}

#[test]
fn merged_mates_are_used_as_pairs_unless_they_are_to_be_single() {
    for (options, insert) in OVERLAPPING {
        let sandbox = Sandbox::new();
        let [merged, all] = write_merged(&sandbox, simulate(&sandbox, options));
        for args in [merged.clone(), all] {
            let (run, _) = assemble(&sandbox, &args);
            assert!(kinds(&run).as_array().unwrap().contains(&json!(["merged", "contigs"])), "{}", kinds(&run));
            assert_near(&run["pairing"]["median_insert"], insert, 0.03);
            assert_same_as_reference(&sandbox, &args);
        }
        let (run, _) = assemble(&sandbox, &format!("--single {merged}"));
        assert_eq!((kinds(&run), &run["pairing"]), (json!([["merged", "kmers"]]), &Value::Null));
        assert_same_as_reference(&sandbox, &format!("--single {merged}"));
    }
}

/// Makes 20x of Hi-C with DpnII. Of the fragments, 15% were never ligated, and most others join two sites 1 to 100 kb apart.
fn hi_c(sandbox: &Sandbox) -> Vec<Pair> {
    let genome: String = sandbox.read("reads/genome.fa").lines().filter(|line| !line.starts_with('>')).collect();
    let (genome, mut rng) = (genome.to_uppercase(), fastrand::Rng::with_seed(1));
    let arm = |at: usize, is_forward: bool| {
        let site = at + genome.get(at..)?.find("GATC")?;
        let around = genome.get(site.checked_sub(500)?..site + 504)?;
        Some(if is_forward { around[..504].to_owned() } else { reverse_complement(&around[500..]) })
    };
    let fragment = |_| {
        let (at, len) = (rng.usize(..genome.len() - 500), rng.usize(300..500));
        let far = match rng.usize(..20) {
            0..3 => return Some(genome[at..at + len].to_owned()),
            3..7 => rng.usize(..genome.len()),
            _ => at + 10_f64.powf(3.0 + 2.0 * rng.f64()) as usize,
        };
        let ligated = arm(at, rng.bool())? + &reverse_complement(&arm(far, rng.bool())?);
        Some(ligated[504 - rng.usize(20..len - 20)..][..len].to_owned())
    };
    let ends = |fragment: String| [fragment[..150].to_owned(), reverse_complement(&fragment)[..150].to_owned()];
    (0..genome.len() / 15).filter_map(fragment).map(ends).collect()
}

#[test]
fn hi_c_is_named_and_makes_no_join() {
    let sandbox = Sandbox::new();
    let pairs = simulate(&sandbox, "");
    let (ordinary, ligated) = (write(&sandbox, "ordinary", &pairs), hi_c(&sandbox));
    let (files, singles) =
        (write(&sandbox, "hic", &ligated), write_reads(&sandbox, "singles", "", ligated.iter().flatten(), 150));
    let assert_named = |run: &Value| {
        let mut warnings = run["warnings"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        assert!(warnings.any(|it| it.contains("Hi-C") && it.contains("hic_R1.fq")), "{}", run["warnings"]);
    };

    // Pairs are not trimmed quite as single reads are.
    let (_, without_pairing) = assemble(&sandbox, &format!("--no-trim {ordinary} {singles}"));
    std::fs::rename(sandbox.path("out"), sandbox.path("singles")).unwrap();
    let declared = format!("--no-trim {ordinary} --mate-pairs {}", files.replace(' ', ","));
    let (run, _) = assemble(&sandbox, &declared);
    assert_named(&run);
    assert_eq!((kinds(&run), &run["mate_pairs"]), (json!([["paired_end", "contigs"], ["hi_c", "kmers"]]), &json!([])));
    sandbox.assert_same("out", "singles", "as mate pairs");
    assert_same_as_reference(&sandbox, &declared);

    let (run, score) = assemble(&sandbox, &format!("--no-trim {files} {ordinary}"));
    assert_named(&run);
    assert_eq!(kinds(&run), json!([["hi_c", "short_pairs"], ["paired_end", "contigs"]]));
    assert!(
        score.exact_aung > 0.85 * without_pairing.exact_aung,
        "{} for {}",
        score.exact_aung,
        without_pairing.exact_aung
    );
    assert_same_as_reference(&sandbox, &format!("--no-trim {}", write(&sandbox, "all", &[pairs, ligated].concat())));

    assert_named(&assemble(&sandbox, &files).0);
    assert_same_as_reference(&sandbox, &files);
}

#[test]
fn inserts_are_measured_without_bias_at_10x() {
    for (seed, insert) in [(1, 400.0), (2, 400.0), (3, 550.0)] {
        let sandbox = Sandbox::new();
        let reads = sandbox.simulate(&format!("--genome-size 2M --coverage 10 --insert-size {insert} --seed {seed}"));
        let (run, _) = assemble(&sandbox, &reads.join(" "));
        assert_near(&run["pairing"]["median_insert"], insert, 0.02);
        assert_near(&run["libraries"][0]["inserts"]["median"], insert, 0.02);
    }
}
