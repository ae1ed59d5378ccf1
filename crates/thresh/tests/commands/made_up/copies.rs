//! The copies of a repeat in a haploid are taken neither for alleles nor for one copy, however thinly they are read.

use super::{Sample, both_strands, share_found};

impl Sample {
    /// Assembles the reads, and checks that the contigs have the `unique` stretches, and that each is a piece of one of the `molecules`.
    fn assert_true_contigs(&self, molecules: &[String], unique: &[String]) {
        self.assemble_like_reference("");
        let (contigs, strands) = (self.sequences("out/contigs.fa"), both_strands(molecules));
        // The outermost bases of a contig may rest on few reads.
        let is_true = |contig: &str| strands.iter().any(|it| it.contains(&contig[50..contig.len() - 50]));
        let false_ones = Vec::from_iter(contigs.iter().filter(|it| !is_true(it)).map(String::len));
        let found = share_found(unique, &contigs);
        assert!(false_ones.is_empty() && found > 0.99, "{found} is found; false contigs: {false_ones:?}");
    }

    /// Puts each of the `repeats` behind a unique stretch of `len` bases. Gives the whole, and those stretches.
    fn among_unique(&mut self, repeats: &[String], len: usize) -> (String, Vec<String>) {
        let unique = Vec::from_iter((0..=repeats.len()).map(|_| self.random(len)));
        let whole = String::from_iter(unique.iter().zip(repeats).flat_map(|(a, b)| [a.as_str(), b]));
        (whole + &unique[repeats.len()], unique)
    }

    /// Reads a circle with these repeats, and checks its contigs. Fragments have 280 to 520 bases, and few are as long as that.
    fn assert_true_contigs_around(&mut self, repeats: &[String], coverage: usize) {
        let (genome, unique) = self.among_unique(repeats, 2500);
        let twice = genome.repeat(2);
        for _ in 0..genome.len() * coverage / 300 {
            let len = 280 + (0..3).map(|_| self.rng.usize(..=80)).sum::<usize>();
            let start = self.rng.usize(..genome.len());
            self.read_fragment(&twice[start..][..len]);
        }
        self.assert_true_contigs(&[twice], &unique);
    }
}

#[test]
fn thin_plasmids_that_share_an_element_with_the_chromosome_stay_in_the_contigs() {
    let mut sample = Sample::new(1);
    let elements = [(); 6].map(|()| sample.random(1200));
    let (chromosome, _) = sample.among_unique(&elements, 40_000);
    let own = [(); 6].map(|()| sample.random(8000));
    sample.read(&chromosome, 60);
    let mut molecules = vec![chromosome];
    for ((own, element), coverage) in own.iter().zip(&elements).zip([14, 16, 18, 20, 22, 24]) {
        sample.read_circle(&format!("{own}{element}"), coverage);
        molecules.push(format!("{own}{element}").repeat(3));
    }
    sample.assert_true_contigs(&molecules, &own);
}

#[test]
fn what_lies_between_two_copies_in_a_thin_part_of_a_genome_is_no_insertion() {
    let mut sample = Sample::new(2);
    let between = [(); 6].map(|()| sample.random(3000));
    let loops = between.each_ref().map(|it| ["", it, ""].join(&sample.random(1000)));
    let molecules = [sample.random(300_000), sample.among_unique(&loops, 6000).0];
    sample.read(&molecules[0], 60);
    sample.read(&molecules[1], 30);
    sample.assert_true_contigs(&molecules, &between);
}

#[test]
fn duplicates_of_two_thin_plasmids_are_not_merged() {
    let mut sample = Sample::new(3);
    let (chromosome, shared) = (sample.random(450_000), [(); 3].map(|()| [(); 3].map(|()| sample.random(500))));
    sample.read(&chromosome, 50);
    let (mut molecules, mut unique) = (vec![chromosome], Vec::new());
    for variant in ["A", "C"] {
        let copies = shared.each_ref().map(|it| it.join(variant));
        let (plasmid, own) = sample.among_unique(&copies, 8000);
        sample.read_circle(&plasmid, 30);
        molecules.push(plasmid.repeat(3));
        unique.extend(own);
    }
    sample.assert_true_contigs(&molecules, &unique);
}

#[test]
fn ends_in_different_copies_of_a_repeat_are_not_joined_by_their_overlap() {
    let mut sample = Sample { error_spacing: 150, ..Sample::new(4) };
    let mut repeats = Vec::from_iter((0..40).flat_map(|at| vec![sample.random(430 + 3 * at); 4]));
    sample.rng.shuffle(&mut repeats);
    sample.assert_true_contigs_around(&repeats, 25);
}

#[test]
fn a_duplication_between_repeats_that_few_fragments_cross_keeps_both_copies() {
    let mut sample = Sample::new(5);
    let repeats = Vec::from_iter((0..40).map(|at| {
        let [repeat, between] = [360 + 2 * at, 600].map(|len| sample.random(len));
        [repeat.as_str(); 3].join(&between)
    }));
    sample.assert_true_contigs_around(&repeats, 50);
}

#[test]
fn a_contig_does_not_enter_one_copy_of_a_retrotransposon_and_leave_by_the_other() {
    let mut sample = Sample::new(6);
    let mut elements = Vec::from_iter((0..40).flat_map(|at| {
        let [ends, inner] = [370 + at, 800].map(|len| sample.random(len));
        vec![format!("{ends}{inner}{ends}"); 2]
    }));
    sample.rng.shuffle(&mut elements);
    sample.assert_true_contigs_around(&elements, 40);
}

#[test]
#[should_panic = "false contigs"]
fn a_linear_molecule_with_one_repeat_at_both_ends_is_expected_to_be_closed_into_a_circle() {
    let mut sample = Sample::new(7);
    let (repeat, inner) = (sample.random(120), sample.random(30_000));
    let molecule = format!("{repeat}{inner}{repeat}");
    sample.read_to_its_ends(&molecule);
    sample.assert_true_contigs(&[molecule], &[inner]);
}
