//! The files of the report, for ordinary, empty, huge and hostile runs.

use std::fs;

use serde_json::Value;
use tempfile::TempDir;
use thresh_dna::Spectrum;
use thresh_reference::{Reads, assemble};
use thresh_report::{Fault, HifiUse, Job, Measurements, NodeLoad, PhaseTime, Round, Run};
use thresh_rules::warning::Code;
use thresh_rules::{Haplotypes, Options};
use thresh_simulate::{Profile, Recipe, Simulation};

fn options() -> Options {
    Options {
        ks: vec![31],
        min_count: Some(2),
        unitigs: true,
        min_contig_len: 0,
        gfa: false,
        trim: false,
        ..Options::DEFAULT
    }
}

fn spectrum_of(recipe: Recipe) -> Spectrum {
    assemble(&Reads::from_letters(Simulation::new(&recipe).unwrap().reads()), &options()).spectrum
}

fn empty_run() -> Run {
    Run {
        job: Job {
            version: "1.2.3".into(),
            nodes: 1,
            hosts: 1,
            copies: 1,
            per_node: vec![NodeLoad::default()],
            ..Job::default()
        },
        lookup_k: None,
        libraries: Vec::new(),
        long_reads: None,
        hifi: None,
        pairing: None,
        mate_pairs: Vec::new(),
        warnings: Vec::new(),
        warning_codes: Vec::new(),
        options: options(),
        trimming: None,
        kmers_total: 0,
        kmers_distinct: 0,
        kmers_solid: 0,
        rounds: vec![Round { k: 31, min_count: 2, ..Round::default() }],
        contigs: 0,
        contig_bases: 0,
        alternates: 0,
        alternate_bases: 0,
        scaffolds: None,
        scaffold_n50: None,
        chromosomes: None,
        n50: 0,
        longest_contig: 0,
        estimate: None,
        kmer_completeness: None,
        lx: vec![],
        contigs_crc32: 0,
        nx: vec![],
        hottest: vec![],
    }
}

/// A run in which every piece of text is `name`, and node 7 receives three times as much as each other one.
fn full_run(nodes: usize, name: &str) -> Run {
    let load = |node| NodeLoad {
        node,
        host: name.into(),
        received_bytes: if node == 7 { 3_000_000 } else { 1_000_000 },
        inserts: 5_000 + node as u64,
        peak_rss_bytes: 80 << 20,
        cpu_seconds: 1.5,
        busy_seconds: [(name.into(), 0.5)].into(),
        ..NodeLoad::default()
    };
    Run {
        job: Job {
            version: name.into(),
            sources: vec![name.into(); nodes],
            nodes,
            wall_seconds: 9.0,
            phases: vec![PhaseTime { phase: name.into(), k: 31, start_seconds: 1.0, seconds: 7.0 }],
            faults: vec![Fault { at_seconds: 4.0, phase: name.into(), node: Some(3), what: name.into() }; 2],
            per_node: (0..nodes).map(load).collect(),
            ..empty_run().job
        },
        warnings: vec![name.into()],
        warning_codes: vec![Code::LowCoverage],
        contigs: 5_000_000_017,
        n50: 5_100,
        longest_contig: 10_100,
        lx: (0..=100).collect(),
        nx: (0..=100).map(|percent| 10_100 - 100 * percent).collect(),
        hottest: vec![(name.into(), 1 << 33)],
        ..empty_run()
    }
}

/// The page, then `run.json` and the MultiQC file.
fn report(run: &Run, spectrum: &Spectrum) -> (String, Value, Value) {
    let dir = TempDir::new().unwrap();
    let out = dir.path().join("sample<1>");
    fs::create_dir(&out).unwrap();
    let files =
        thresh_report::render(&out, None, run, &Measurements { spectrum: spectrum.clone(), ..Measurements::default() });
    let read = |file| files.iter().find(|(name, _)| *name == file).unwrap().1.clone();
    let page = read("report.html");
    for broken in ["NaN", "inf", "http", "<script", "src=", "url(", "<1>"] {
        assert!(!page.contains(broken), "the page holds {broken}");
    }
    (page, read("run.json").parse().unwrap(), read("thresh_mqc.json").parse().unwrap())
}

#[test]
fn an_empty_assembly_has_a_report() {
    for run in [empty_run(), Run { nx: vec![0; 101], rounds: vec![], job: Job::default(), ..empty_run() }] {
        let (page, ..) = report(&run, &Spectrum::default());
        assert!(page.contains("There are no contigs"));
    }
}

#[test]
fn contigs_of_hifi_reads_are_held_against_a_given_size() {
    let plain = HifiUse::new([0; 4], &Spectrum::default(), &Default::default(), false);
    let hifi = Some(HifiUse { coverage: 25.0, shared_seed_share: 0.8, ..plain });
    let codes = |genome_size, haplotypes| {
        let options = Options { genome_size, haplotypes, ..options() };
        let mut run = Run { hifi, options, contig_bases: 6_000_000, ..empty_run() };
        run.assess(&Measurements::default());
        run.warning_codes
    };
    for size in [None, Some(4_500_000), Some(6_000_000), Some(8_000_000)] {
        assert_eq!(codes(size, Haplotypes::Auto), []);
    }
    assert_eq!(codes(Some(12_000_000), Haplotypes::Auto), [Code::SmallAssembly]);
    assert_eq!(codes(Some(3_000_000), Haplotypes::Auto), [Code::LargeAssembly]);
    assert_eq!(codes(Some(3_000_000), Haplotypes::Keep), []);
}

#[test]
fn the_files_agree_with_the_run() {
    let (page, json, multiqc) = report(&full_run(8, "count"), &spectrum_of(Recipe::new(Profile::Haploid, 20_000, 1)));
    for expected in ["5,000,000,017", "N50 5.1 kb", "min-count 2", "2.40× the mean, on node 7", "8,589,934,592"] {
        assert!(page.contains(expected), "the page lacks {expected}");
    }
    assert_eq!(page.matches("<polyline class=\"fault\"").count(), 2);
    assert_eq!(json["per_node"][7]["received_bytes"], 3_000_000);
    let (name, row) = multiqc["data"].as_object().unwrap().iter().next().unwrap();
    assert!(name.contains("sample&lt;1&gt;") && row["n50"] == 5_100, "{multiqc}");
    assert!(!multiqc.to_string().contains('<'), "{multiqc}");
}

#[test]
fn samples_whose_folders_have_the_same_name_have_different_rows_in_multiqc() {
    let name = |folder: &str| {
        let files = thresh_report::render(folder.as_ref(), None, &empty_run(), &Measurements::default());
        let table: Value = files[2].1.parse().unwrap();
        table["data"].as_object().unwrap().keys().next().unwrap().clone()
    };
    let names = ["/no/s1/out", "/no/s2/out", "/no/s1/asm/out", "/no/s2/asm/out"].map(name);
    assert!(names[0].starts_with("s1 | out") && names.iter().all(|it| !it.contains('/')), "{names:?}");
    assert_eq!(std::collections::HashSet::from(names).len(), 4);
}

#[test]
fn text_from_the_run_is_never_markup() {
    let (page, ..) = report(&full_run(8, "\"'><b>&"), &Spectrum::default());
    assert!(!page.contains("<b>") && page.contains("&quot;&#39;&gt;&lt;b&gt;&amp;"));
}

#[test]
fn the_page_stays_small_with_a_thousand_nodes_and_a_long_tail() {
    let mut spectrum = spectrum_of(Recipe::new(Profile::Haploid, 20_000, 1));
    (1..200_000).for_each(|row| spectrum.add(row * row, 1));
    let (page, ..) = report(&full_run(1_000, "count"), &spectrum);
    assert!(page.len() < 250_000, "{} bytes", page.len());
}

#[test]
fn the_guide_describes_every_field_of_run_json() {
    let (_, json, _) = report(&empty_run(), &Spectrum::default());
    assert_eq!(json.get("estimated_genome_size"), Some(&Value::Null));
    for field in json.as_object().unwrap().keys() {
        assert!(include_str!("../../../docs/results.md").contains(&format!("`{field}`")), "the guide lacks {field}");
    }
}
