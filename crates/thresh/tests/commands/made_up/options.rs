//! `--min-contig-len` filters only what is written, every stage obeys `--haplotypes`, and `--genome-size` does what the log says.

use super::Sample;
use crate::common::Sandbox;

#[test]
fn the_least_length_waits_until_long_reads_have_joined_the_contigs() {
    let mut sample = Sample::new(1);
    let repeat = sample.random(1000);
    let (genome, short) = (Vec::from_iter((0..20).map(|_| sample.random(3000))).join(&repeat), sample.random(3000));
    [&genome, &short].into_iter().for_each(|it| sample.read(it, 30));
    let reads = sample.long_reads(&genome, 10_000, 10);
    sample.write_long_reads(&reads);
    for options in ["--long-reads long.fa", "--long-reads long.fa --single"] {
        sample.assemble(&format!("{options} --keep-state"));
        let mut expected = sample.sequences("out/contigs.fa");
        expected.retain(|it| it.len() >= 8000);
        let options = format!("{options} --min-contig-len 8000");
        sample.assemble_like_reference(&options);
        assert!(!expected.is_empty() && sample.sequences("out/contigs.fa") == expected, "{options}");
    }

    let (long, foreign) = (sample.random(20_000), sample.random(20_000));
    sample.read(&long, 30);
    sample.write_long_reads(&[foreign]);
    let run = sample.assemble_like_reference("--long-reads long.fa --min-contig-len 8000");
    assert!(run["long_reads"]["used"] == false && run["contigs"] == 1, "{}", run["contigs"]);
}

#[test]
fn long_reads_add_nothing_to_the_size_that_a_plan_names() {
    let sandbox = Sandbox::new();
    sandbox.run("simulate -t 2 -o reads --profile plant --genome-size 2M --coverage 5 --long-reads hifi");
    let [with, without] = ["--long-reads reads/long.fq", ""].map(|option| {
        let plan = sandbox.run(&format!("plan --genome-size 2M reads/L1_R1.fq reads/L1_R2.fq {option}"));
        plan.lines().next().unwrap().split_once("a genome of").unwrap().1.to_owned()
    });
    assert_eq!(with, without);
}
