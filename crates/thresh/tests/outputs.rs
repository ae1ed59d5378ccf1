//! The files of a heterozygous sample are those of the reference, whole or in parts, and agree with each other.

mod common;

use std::fs;

use common::Sandbox;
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
    assert!(lengths.len() > 10 && lengths.iter().all(|&len| len >= 200));
    assert!(run["alternates"] == lengths.len() && run["alternate_bases"] == lengths.iter().sum::<usize>());
    let totals = format!("lternates: {} sequences", lengths.len());
    assert!(log.contains(&totals) && sandbox.read("out/report.html").contains(&totals), "{log}");

    sandbox.run(&format!("assemble --nodes 4 -t 4 --parts -o parts {reads}"));
    for (name, document) in sandbox.json("parts/manifest.json").as_object().unwrap() {
        let part = |part: &Value| sandbox.read(&format!("parts/{}", part["copies"][1]["file"].as_str().unwrap()));
        let whole: String = document["parts"].as_array().unwrap().iter().map(part).collect();
        fs::write(sandbox.path("parts").join(name), whole).unwrap();
    }
    sandbox.assert_same("parts", "expected", "parts");
}
