//! A few long reads make far longer contigs, which follow the genome and are those of the reference.

use std::collections::{HashMap, HashSet};

use crate::common::alignments::samtools;
use crate::common::{Sandbox, random_letters, reverse_complement};
use serde_json::{Value, json};
use thresh_simulate::Score;

const PAIRS: &str = "reads/L1_R1.fq reads/L1_R2.fq";
const BOTH: &str = "reads/L1_R1.fq reads/L1_R2.fq --long-reads reads/long.fq";

fn plant(options: &str) -> Sandbox {
    let sandbox = Sandbox::new();
    sandbox.run(&format!("simulate -t 2 -o reads --profile plant {options}"));
    sandbox
}

fn assemble(sandbox: &Sandbox, out: &str, args: &str) -> Value {
    sandbox.run(&format!("assemble -t 4 --force -o {out} {args}"));
    sandbox.json(&format!("{out}/run.json"))
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

fn score(sandbox: &Sandbox) -> Score {
    Score::of_files(&sandbox.path("out/contigs.fa"), &sandbox.path("reads/genome.fa")).unwrap()
}

/// The header and the letters of each record.
fn records(sandbox: &Sandbox, name: &str) -> Vec<(String, String)> {
    let record = |text: &str| (text.lines().next().unwrap().to_owned(), text.lines().skip(1).collect());
    sandbox.read(name).split('>').skip(1).map(record).collect()
}

/// The other strand, in the same case.
fn turned(letters: &str, strand: &str) -> String {
    let other = |letter| char::from(b"TGCAtgca"["ACGTacgt".find(letter).unwrap()]);
    if strand == "-" { letters.chars().rev().map(other).collect() } else { letters.to_owned() }
}

fn kmers(sequences: &[String], k: usize) -> impl Iterator<Item = &[u8]> {
    sequences.iter().flat_map(move |letters| letters.as_bytes().windows(k))
}

fn both_strands(sequences: impl IntoIterator<Item = String>) -> Vec<String> {
    sequences.into_iter().map(|it| it.to_uppercase()).flat_map(|it| [turned(&it, "-"), it]).collect()
}

/// These are floors like those of `quality.rs`. The pairs alone give an exact auNG of about 26 kb, and 15 kb if heterozygous.
#[test]
fn five_fold_long_reads_make_long_and_exact_contigs_and_their_errors_are_measured() {
    for (technology, heterozygosity, error_rate, least_aung, most_cuts) in [
        ("hifi", 0.0, 0.002, 300_000.0, 4.0),
        ("hifi", 0.005, 0.002, 200_000.0, 9.0),
        ("nanopore", 0.0, 0.03, 100_000.0, 40.0),
    ] {
        let sandbox = plant(&format!("--genome-size 3M --heterozygosity {heterozygosity} --long-reads {technology}"));
        let (run, score) = (assemble(&sandbox, "out", &format!("--nodes 2 {BOTH}")), score(&sandbox));
        println!("{technology} at {heterozygosity}: N50 {}, {score}, {}", run["n50"], run["long_reads"]);
        assert!(number(&run["n50"]) > 400_000.0 && score.exact_aung > least_aung);
        let covered = score.covered_bases as f64;
        assert!(1e6 * score.cuts as f64 <= most_cuts * covered);
        assert!(covered > 0.985 * score.genome_bases as f64 && (score.bases as f64) < 1.04 * covered);
        assert!((number(&run["long_reads"]["error_rate"]) / error_rate - 1.0).abs() < 0.4);
        assert!((number(&run["estimated_coverage"]) - 40.0).abs() < 4.0, "the long reads are not counted");
        assert_eq!(run["warnings"], json!([]));
        assert!(sandbox.read("out/report.html").contains("% errors; they made"));
    }
}

#[test]
fn any_team_gives_the_reference_and_long_reads_among_the_others_are_recognised() {
    for technology in ["hifi", "nanopore"] {
        let sandbox = plant(&format!("--genome-size 900k --seed 2 --long-reads {technology}"));
        sandbox.run(&format!("reference -t 4 --gfa -o expected {BOTH}"));
        sandbox.run(&format!("reference -t 4 --gfa -o recognised reads/long.fq {PAIRS}"));
        sandbox.assert_same("recognised", "expected", "among READS");
        let text = sandbox.read("reads/long.fq");
        let reads = Vec::from_iter(
            text.lines().rev().skip(2).step_by(4).enumerate().map(|(name, it)| format!(">{name}\n{it}\n")),
        );
        sandbox.write("one.fa", reads[..100].concat());
        sandbox.write("two.fa", reads[100..].concat());
        for job in [
            format!("--nodes 1 {BOTH}"),
            format!("--nodes 4 --batch-size 300K --long-reads two.fa,one.fa {PAIRS}"),
            format!("--nodes 3 one.fa {PAIRS} --long-reads two.fa"),
        ] {
            let run = assemble(&sandbox, "out", &format!("--gfa {job}"));
            sandbox.assert_same("out", "expected", &job);
            assert_eq!(
                (&run["long_reads"]["reads"], &run["libraries"][1]["kind"]),
                (&json!(reads.len()), &json!("long"))
            );
            assert!(number(&run["long_reads"]["joins"]) > 30.0);
        }
    }
}

#[test]
fn long_reads_join_unitigs_too_but_are_only_counted_alone_or_for_plain_unitigs() {
    let sandbox = plant("--genome-size 400k --heterozygosity 0 --long-reads hifi --long-coverage 8");
    for job in [format!("--single {BOTH}"), format!("--no-trim -k 21 {BOTH}")] {
        let run = assemble(&sandbox, "out", &format!("--nodes 3 --gfa {job}"));
        sandbox.run(&format!("reference -t 4 --force --gfa -o expected {job}"));
        sandbox.assert_same("out", "expected", &job);
        assert!(number(&run["n50"]) > 50_000.0, "{job}: {}", run["n50"]);
    }
    for others in [format!("--unitigs -k 31 {PAIRS}"), "-k 31".to_owned()] {
        let run = assemble(&sandbox, "out", &format!("--nodes 2 {others} --long-reads reads/long.fq"));
        assert_eq!(run["long_reads"], Value::Null);
        for option in ["", "--long-reads"] {
            sandbox.run(&format!("reference -t 4 --force -o expected {others} {option} reads/long.fq"));
            sandbox.assert_same("out", "expected", &others);
        }
    }
}

#[test]
fn the_wrong_bases_of_gaps_in_repeats_are_in_lower_case() {
    for seed in 1..4 {
        let sandbox = Sandbox::new();
        let sample = format!("--profile wheat --genome-size 1M --long-reads nanopore --long-coverage 3 --seed {seed}");
        sandbox.run(&format!("simulate -t 2 -o reads {sample}"));
        assemble(&sandbox, "short", PAIRS);
        let figures = &assemble(&sandbox, "out", BOTH)["long_reads"];
        let known = ["reads/genome.fa", "short/contigs.fa"].map(|file| records(&sandbox, file)).concat();
        let known = both_strands(known.into_iter().map(|it| it.1));
        let known: HashSet<_> = kmers(&known, 200).collect();
        let contigs = Vec::from_iter(records(&sandbox, "out/contigs.fa").into_iter().map(|it| it.1));
        let in_upper_case = kmers(&contigs, 200).filter(|it| it.iter().all(u8::is_ascii_uppercase));
        assert_eq!(in_upper_case.filter(|it| !known.contains(it)).count(), 0, "seed {seed}");
        assert!(3.0 * number(&figures["unsupported_bases"]) < number(&figures["filled_bases"]), "seed {seed}");
    }
}

#[test]
fn no_kmer_is_lost_and_the_files_agree_on_every_letter_and_its_case() {
    let sandbox = plant("--genome-size 900k --seed 3 --long-reads nanopore --long-coverage 3");
    sandbox.run("simulate -t 2 -o mates --profile plant --genome-size 900k --seed 3 --mate-pairs 8k --coverage 10");
    let mates = "--gfa --mate-pairs mates/L1_R1.fq,mates/L1_R2.fq";
    assemble(&sandbox, "short", &format!("{mates} {PAIRS}"));
    let run = assemble(&sandbox, "out", &format!("{mates} {BOTH}"));
    sandbox.run(&format!("reference -t 4 -o expected {mates} {BOTH}"));
    sandbox.assert_same("out", "expected", "with mate pairs");
    assert_eq!(sandbox.read("out/spectrum.tsv"), sandbox.read("short/spectrum.tsv"));
    let by_name = |file| -> HashMap<_, _> {
        records(&sandbox, file)
            .into_iter()
            .map(|(header, it)| (header.split(' ').next().unwrap().to_owned(), it))
            .collect()
    };
    let [contigs, scaffolds, alternates] = ["out/contigs.fa", "out/scaffolds.fa", "out/alternates.fa"].map(by_name);

    let (gfa, k) =
        (sandbox.read("out/graph.gfa"), number(&run["rounds"].as_array().unwrap().last().unwrap()["k"]) as usize);
    let lines = |kind| gfa.lines().map(|line| Vec::from_iter(line.split('\t'))).filter(move |it| it[0] == kind);
    let segments: HashMap<_, _> = lines("S").map(|it| (it[1], it[2])).collect();
    for path in lines("P") {
        let steps = path[2]
            .split(',')
            .map(|step| step.split_at(step.len() - 1))
            .map(|(name, strand)| turned(segments[name], strand));
        assert!(steps.reduce(|all, next| all + &next[k - 1..]).unwrap() == contigs[path[1]], "{}", path[1]);
    }
    assert_eq!(lines("P").count(), contigs.len());
    let written = both_strands(contigs.values().chain(alternates.values()).cloned());
    let unitigs = Vec::from_iter(segments.iter().filter(|it| it.0.starts_with('u')).map(|it| it.1.to_string()));
    let written: HashSet<_> = kmers(&written, k).collect();
    assert!(kmers(&unitigs, k).all(|kmer| written.contains(kmer)));

    assert!(scaffolds.len() < contigs.len());
    for part in sandbox
        .read("out/scaffolds.agp")
        .lines()
        .skip(1)
        .map(|it| Vec::from_iter(it.split('\t')))
        .filter(|it| it[4] == "W")
    {
        let range = |at: usize| part[at].parse::<usize>().unwrap() - 1..part[at + 1].parse().unwrap();
        assert!(scaffolds[part[0]][range(1)] == turned(&contigs[part[5]][range(6)], part[8]), "{part:?}");
    }

    // Each base in upper case lies in a k-mer of the short reads, and few are in lower case.
    let lower: usize = contigs.values().map(|it| it.bytes().filter(u8::is_ascii_lowercase).count()).sum();
    assert!(lower > 0 && run["long_reads"]["unsupported_bases"] == lower && lower < 20_000, "{lower}");
    let short = ["short/contigs.fa", "short/alternates.fa"].map(|file| records(&sandbox, file)).concat();
    let short = both_strands(short.into_iter().map(|(_, letters)| letters));
    let known: HashSet<_> = kmers(&short, k).collect();
    for (name, contig) in &contigs {
        let (upper, mut supported_to) = (contig.to_uppercase(), 0);
        for (at, letter) in contig.bytes().enumerate() {
            if upper.get(at..at + k).is_some_and(|kmer| known.contains(kmer.as_bytes())) {
                supported_to = at + k;
            }
            assert!(at < supported_to || letter.is_ascii_lowercase(), "{name} at {at}");
        }
    }

    let (mut placed, mut alike) = (0, 0);
    for (header, letters) in records(&sandbox, "out/alternates.fa") {
        let tag = |name| header.split(' ').find_map(|it| it.strip_prefix(name));
        let (Some(contig), Some(at)) = (tag("CT:Z:"), tag("BG:i:").or(tag("EN:i:"))) else { continue };
        let (contig, at, letters) =
            (&contigs[contig], at.parse::<usize>().unwrap(), turned(&letters, tag("ST:A:").unwrap()));
        let near = &contig[at.saturating_sub(letters.len())..contig.len().min(at + letters.len())];
        (placed, alike) =
            (placed + 1, alike + usize::from((0..letters.len() - 25).any(|at| near.contains(&letters[at..at + 25]))));
    }
    assert!(placed > 20 && 10 * alike > 9 * placed, "{alike} of {placed} alternates are like their places");
}

#[test]
fn reads_of_another_genome_or_too_few_change_nothing_and_draw_a_warning() {
    let sandbox = plant("--genome-size 600k --heterozygosity 0 --long-reads hifi --long-coverage 0.4");
    sandbox.run("simulate -t 2 -o other --profile plant --genome-size 600k --seed 9 --coverage 1 --long-reads hifi");
    // One relative has the same stretches of 6 kb in another order. The other has fused chromosomes, and differs at 3% of its bases.
    let (genome, mut rng) = (
        String::from_iter(records(&sandbox, "reads/genome.fa").into_iter().map(|it| it.1)),
        fastrand::Rng::with_seed(1),
    );
    let mut stretches = Vec::from_iter(genome.as_bytes().chunks(6000));
    rng.shuffle(&mut stretches);
    let shuffled = String::from_utf8(stretches.concat()).unwrap();
    let diverged =
        String::from_iter(genome.chars().map(|it| if rng.u8(..25) == 0 { b"ACGT"[rng.usize(..4)].into() } else { it }));
    for (file, relative) in [("shuffled.fa", shuffled), ("diverged.fa", diverged)] {
        let read = |name| format!(">{name}\n{}\n", &relative[rng.usize(..relative.len() - 15_000)..][..15_000]);
        sandbox.write(file, (0..300).map(read).collect::<String>());
    }
    sandbox.write("short.fa", ">only\nACGTNACGT\n");
    assemble(&sandbox, "expected", PAIRS);
    for (file, reason) in [
        ("other/long.fq", "few of them match"),
        ("shuffled.fa", "contradict"),
        ("diverged.fa", "contradict"),
        ("reads/long.fq", "too few"),
        ("short.fa", "too few"),
    ] {
        let run = assemble(&sandbox, "out", &format!("{PAIRS} --long-reads {file}"));
        sandbox.assert_same("out", "expected", file);
        assert!(
            run["warnings"].to_string().contains(reason) && run["long_reads"]["used"] == false,
            "{file}: {}",
            run["warnings"]
        );
    }
}

#[test]
fn a_circle_is_closed_through_a_repeat_that_is_longer_than_the_inserts() {
    let (sandbox, mut rng) = (Sandbox::new(), fastrand::Rng::with_seed(2));
    let repeat = random_letters(&mut rng, 3000);
    let circle = String::from_iter((0..3).map(|_| random_letters(&mut rng, 20_000) + &repeat));
    let (twice, mut pairs) = (circle.repeat(2), String::new());
    for name in 0..circle.len() / 6 {
        let fragment = &twice[rng.usize(..circle.len())..][..rng.usize(350..450)];
        pairs += &format!(">{name}/1\n{}\n>{name}/2\n{}\n", &fragment[..150], &reverse_complement(fragment)[..150]);
    }
    sandbox.write("pairs.fa", pairs);
    let read = |start: usize| format!(">{start}\n{}N{}\n", &twice[start..][..4000], &twice[start + 4001..][..6000]);
    sandbox.write("long.fa", (0..circle.len()).step_by(2500).map(read).collect::<String>());
    let run = assemble(&sandbox, "out", "--nodes 3 --gfa --interleaved pairs.fa --long-reads long.fa");
    sandbox.run("reference -t 2 -o expected --gfa --interleaved pairs.fa --long-reads long.fa");
    sandbox.assert_same("out", "expected", "a circle");
    let [(_, contig)] = &records(&sandbox, "out/contigs.fa")[..] else { panic!("there are several contigs") };
    let k = number(&run["rounds"].as_array().unwrap().last().unwrap()["k"]) as usize;
    assert!(
        contig.len() == circle.len() + k - 1
            && both_strands([twice]).iter().any(|it| it.contains(&contig.to_uppercase()))
    );
    assert!(sandbox.read("out/contigs.tsv").contains("\tyes\t"));
}

#[test]
fn long_reads_are_part_of_what_a_job_is() {
    let sandbox = plant("--genome-size 200k --long-reads hifi");
    for (state, options) in [("paired", ""), ("single", "--single")] {
        let (job, undeclared) =
            (format!("assemble --nodes 2 -t 2 --state-dir {state} {options}"), format!("{PAIRS} reads/long.fq"));
        sandbox.run(&format!("{job} --keep-state -o {state}-out {BOTH}"));
        sandbox.run(&format!("check {options} -o {state}-out {BOTH}"));
        sandbox.fail(&format!("check {options} -o {state}-out {undeclared}"));
        sandbox.fail(&format!("check {options} -o {state}-out {PAIRS}"));
        sandbox.fail(&format!("{job} -o other {undeclared}"));
    }
    // The saved batches are enough.
    std::fs::remove_file(sandbox.path("reads/long.fq")).unwrap();
    sandbox.run(&format!("assemble --nodes 2 -t 2 --state-dir paired --use-saved-pipes -o again {BOTH}"));
    sandbox.assert_same("again", "paired-out", "from the saved batches");
}

#[test]
fn merged_mates_are_no_long_reads_and_hide_none() {
    for coverage in [2, 20] {
        let sandbox = plant(&format!("--genome-size 60k --long-reads hifi --long-coverage {coverage}"));
        let (genome, mut rng) = (records(&sandbox, "reads/genome.fa").remove(0).1, fastrand::Rng::with_seed(1));
        // Any other letter would end their runs of ACGT.
        let genome = genome.to_uppercase().replace(|letter| !"ACGT".contains(letter), "A");
        let merged = (0..1000).map(|name| format!(">m{name}\n{}\n", &genome[rng.usize(..genome.len() - 550)..][..550]));
        sandbox.write("merged.fa", String::from_iter(merged));
        let text = sandbox.read("reads/long.fq");
        let long = text.lines().skip(1).step_by(4).filter(|read| read.len() > 1200);
        sandbox.write("reads/long.fq", String::from_iter(long.map(|read| format!(">long\n{read}\n"))));
        let named = assemble(&sandbox, "named", &format!("merged.fa {BOTH}"));
        let among = assemble(&sandbox, "among", &format!("merged.fa {PAIRS} reads/long.fq"));
        assert!(named["long_reads"].is_object(), "{coverage}x");
        assert_eq!((&among["reads"], &among["long_reads"]), (&named["reads"], &named["long_reads"]));
        sandbox.run(&format!("reference -t 4 -o expected merged.fa {PAIRS} reads/long.fq"));
        ["among", "expected"].iter().for_each(|out| sandbox.assert_same(out, "named", out));
    }
}

#[test]
fn a_lone_bam_of_pairs_and_long_reads_gives_the_contigs_of_the_reference_if_it_is_given_as_long_reads() {
    let sandbox = plant("--ploidy 1 --genome-size 100k --long-reads hifi --long-coverage 8");
    let steps = ["import -1 L1_R1.fq -2 L1_R2.fq -o a.bam", "import -0 long.fq -o b.bam", "cat -o all.bam a.bam b.bam"];
    steps.into_iter().for_each(|arguments| samtools(&sandbox.path("reads"), arguments));
    assemble(&sandbox, "out", "--long-reads reads/all.bam");
    sandbox.run("reference -t 2 -o expected --long-reads reads/all.bam");
    sandbox.assert_same("out", "expected", "of one BAM");
}
