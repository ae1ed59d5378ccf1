//! Promises 2 and 4 while all nodes read a sorted BAM file and a CRAM file, each with half of the pairs.

use std::fs;

use thresh_cluster::Phase;

use crate::harness::{Assembly, FILE, Job, SAMPLE, STREAM, Setup};
use crate::rig::Spot;
use crate::sam::{sam_of_pairs, samtools};

fn start() -> Job {
    let mut job = Setup { threads: 2, assembly: Assembly::Pairs, ..Setup::nodes(4) }.without_stream().prepare();
    let mates = [FILE, STREAM].map(|name| str::from_utf8(SAMPLE.text(name)).unwrap());
    let genome = format!(">chr\n{}\n", "ACGT".repeat(5000));
    let sam = sam_of_pairs(mates, &genome);
    let lines = Vec::from_iter(sam.split_inclusive('\n'));
    let (first, second) = lines[1..].split_at(lines.len() / 4 * 2);
    fs::write(job.path("genome.fa"), genome).unwrap();
    // Formats are told by content, so the files can keep the names that the nodes are given.
    for (records, name, format) in [(first, FILE, "bam"), (second, STREAM, "cram,seqs_per_slice=200")] {
        fs::write(job.path("half.sam"), [lines[0], &records.concat()].concat()).unwrap();
        samtools(&job.path(""), &format!("sort --reference genome.fa -O {format} -o {name} half.sam"));
    }
    job.setup.args.extend(["--cram-reference", "genome.fa"]);
    job.start_all();
    job.await_first_team();
    job
}

#[test]
fn a_node_dies_while_it_holds_reads_whose_mates_are_elsewhere() {
    for (victim, steps) in [(0, 3), (3, 12), (1, 25), (2, 40)] {
        let mut job = start();
        job.run_until([victim], Spot::new(Phase::INGEST, steps));
        job.destroy(victim);
        let run = job.survives_losing(&[victim]);
        assert_eq!((2 * run.job.pairs, run.job.reads), (SAMPLE.reads().count() as u64, 2 * run.job.pairs));
    }
}

#[test]
fn all_nodes_die_and_the_job_resumes() {
    let mut job = start();
    job.run_until([1], Spot::new(Phase::INGEST, 25));
    job.kill(job.all());
    job.release_all();
    job.start_all();
    assert_eq!(2 * job.succeeds().job.pairs, SAMPLE.reads().count() as u64);
}
