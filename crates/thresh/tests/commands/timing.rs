//! The record of where a job's time went.

use serde_json::Value;

use crate::common::{Sandbox, codes};

#[test]
fn a_job_on_several_hosts_accounts_for_its_time_and_names_the_place_of_each_step() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(3);
    let nodes = sandbox
        .start_peers("assemble -t 1 -m 1G --steps --parts --job-name j --state-dir state# -o out# #.fq", &[""; 3]);
    assert_eq!(codes(nodes), [0; 3], "{}", sandbox.logs());
    let run = sandbox.json("out0/run.json");
    let (timing, number) = (&run["timing"], |value: &Value| value.as_f64().unwrap());
    let total = &timing["total"];
    let times = ["half_done", "most_done", "last_done", "seconds"].map(|name| number(&total[name]));
    assert!(times.is_sorted() && times[3] > 0.0 && times[3] < number(&run["wall_seconds"]) + 1.0, "{total}");
    assert!((total["shares"].as_object().unwrap().values().map(number).sum::<f64>() - 1.0).abs() < 0.001, "{total}");
    assert!(number(&timing["limit"]["computing_seconds"]) > 0.0);
    assert!(timing["holdups"]["worst"][0]["host"].as_str().unwrap().starts_with('h'));

    let steps = timing["steps"].as_array().unwrap();
    for step in steps {
        let (file, line) = step["place"].as_str().unwrap().split_once(':').unwrap();
        let path = format!("{}/../{}", env!("CARGO_MANIFEST_DIR"), file.replacen('/', "/src/", 1));
        assert!(!file.starts_with("exchange/"), "{step}");
        assert!(std::fs::read_to_string(path).unwrap().lines().count() >= line.parse().unwrap(), "{step}");
    }
    assert_eq!(
        (sandbox.read("out0/steps.tsv").lines().count(), &total["steps"]),
        (1 + 3 * steps.len(), &steps.len().into())
    );
    assert!(
        sandbox.read("out1/report.html").contains("Who held the job up") && !sandbox.path("out1/steps.tsv").exists()
    );
}

#[test]
fn one_host_is_timed_only_on_request_and_the_steps_replace_no_file_of_the_user() {
    let sandbox = Sandbox::new();
    sandbox.write_shares_of_reads(1);
    sandbox.run("assemble --nodes 2 --steps -o out 0.fq");
    assert!(sandbox.json("out/run.json")["timing"].is_object() && sandbox.path("out/steps.tsv").exists());
    sandbox.run("assemble --nodes 2 --force -o out 0.fq");
    assert!(sandbox.json("out/run.json")["timing"].is_null() && !sandbox.path("out/steps.tsv").exists());
    sandbox.write("out/steps.tsv", "mine");
    assert!(sandbox.fail("assemble --steps --force -o out 0.fq").contains("steps.tsv"));
    assert_eq!(sandbox.read("out/steps.tsv"), "mine");
}
