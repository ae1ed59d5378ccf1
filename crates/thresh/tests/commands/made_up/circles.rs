//! Only circles are called circular, and the reference agrees.

use super::Sample;

impl Sample {
    fn circles(&self) -> usize {
        self.sandbox.read("out/contigs.tsv").matches("\tyes\t").count()
    }
}

#[test]
fn a_duplication_at_the_end_of_a_chromosome_is_no_circle_but_a_plasmid_is() {
    for (seed, options) in [(1, ""), (2, ""), (3, "--single")] {
        let mut sample = Sample::new(seed);
        for _ in 0..10 {
            let repeat = sample.random(900);
            let chromosome = sample.random(8000) + &repeat + &sample.random(2500) + &repeat;
            sample.read(&chromosome, 30);
        }
        let plasmid = sample.random(4000);
        sample.read_circle(&plasmid, 30);
        sample.assemble_like_reference(options);
        assert_eq!(sample.circles(), 1, "{seed}");
    }
}

#[test]
fn the_reference_agrees_on_a_circle_whose_join_by_a_chimeric_read_is_refuted() {
    let mut sample = Sample::new(1);
    let chromosomes = [(); 12].map(|()| sample.random(12_000));
    let mut reads = Vec::new();
    for chromosome in &chromosomes {
        let plasmid = sample.random(5000);
        sample.read(chromosome, 30);
        sample.read_circle(&plasmid, 30);
        // The short reads have missed the end of the chromosome.
        let whole = chromosome.clone() + &sample.random(3000);
        reads.extend([(); 5].map(|()| sample.mutated(&whole, 1000)));
        reads.push(format!("{}{}{plasmid}", &chromosome[8000..], sample.random(6000)));
    }
    sample.write_long_reads(&reads);
    sample.assemble_like_reference("--long-reads long.fa");
    assert!(sample.circles() > 0);
}

#[test]
fn an_array_of_many_units_at_the_end_of_a_chromosome_is_no_circle() {
    let mut sample = Sample::new(1);
    for unit in [1500, 2000, 3000] {
        let chromosome = sample.random(40_000) + &sample.random(unit).repeat(8);
        sample.read(&chromosome, 30);
    }
    sample.assemble_seed(1, "");
    let table = sample.sandbox.read("out/contigs.tsv");
    assert!(!table.contains("\tyes"), "{table}");
}
