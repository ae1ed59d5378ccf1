//! Adapters stay out of the contigs and are reported, unless trimming is off.

use crate::common::{Sandbox, reverse_complement};

/// The start of the adapter that `thresh simulate` uses.
const ADAPTER: &str = "AGATCGGAAGAGCACACGTC";

fn has_adapter(sandbox: &Sandbox, out: &str) -> bool {
    let letters = sandbox.read(&format!("{out}/contigs.fa")).replace('\n', "");
    letters.contains(ADAPTER) || letters.contains(&reverse_complement(ADAPTER))
}

#[test]
fn the_same_saved_reads_give_contigs_with_and_without_adapters() {
    let sandbox = Sandbox::new();
    let reads = sandbox.simulate("--profile skew --genome-size 40k").join(" ");
    for (option, is_trimmed) in [("", true), ("--no-trim", false), ("--unitigs", false), ("", true)] {
        let job = format!("{option} -k 31 --min-contig-len 0 --force {reads}");
        sandbox.run(&format!("assemble --nodes 3 --threads 3 --keep-state -o found {job}"));
        sandbox.run(&format!("reference -t 2 -o expected {job}"));
        sandbox.assert_same("found", "expected", &job);
        assert_eq!(has_adapter(&sandbox, "found"), !is_trimmed, "{job}");

        let run = sandbox.json("found/run.json");
        assert_eq!(run["trimming"].is_object(), is_trimmed);
        assert_eq!(sandbox.read("found/report.html").contains("of the bases were trimmed"), is_trimmed);
        if is_trimmed {
            let dimers = run["trimming"]["dimer_reads"].as_f64().unwrap() / run["reads"].as_f64().unwrap();
            assert!((0.08..0.12).contains(&dimers), "a tenth of the reads are dimers, but {dimers} were found");
        }
    }
}
