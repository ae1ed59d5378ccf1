//! In a mostly unique genome, a contig goes on through what real libraries have: dips in the coverage, and variants in a part of the reads.

use super::{Sample, both_strands, share_found};

impl Sample {
    /// Reads a piece of which no fragment goes on, and some end at each of its ends.
    pub(super) fn read_to_its_ends(&mut self, piece: &str) {
        self.read(piece, 40);
        for len in (200..480).step_by(40) {
            self.read_fragment(&piece[..len]);
            self.read_fragment(&piece[piece.len() - len..]);
        }
    }
}

#[test]
fn sides_that_overlap_by_far_less_than_k_are_joined_unless_chance_explains_it() {
    let mut sample = Sample::new(1);
    let genome = sample.random(70_000);
    for (piece, overlap) in [16, 17, 20, 23, 15, 12, 0].into_iter().enumerate() {
        sample.read_to_its_ends(&genome[10_000 * piece..][..10_000 + overlap]);
    }
    sample.assemble("");
    sample.assert_same_as_reference("");
    let (contigs, strands) = (sample.sequences("out/contigs.fa"), both_strands(&[genome]));
    assert_eq!(Vec::from_iter(contigs.iter().map(|it| (it.len() + 500) / 1000)), [50, 10, 10]);
    assert!(contigs.iter().all(|contig| strands.iter().any(|it| it.contains(contig))));
}

#[test]
fn sides_that_end_in_the_copies_of_a_short_repeat_are_not_joined() {
    let mut sample = Sample::new(2);
    let repeat = sample.random(20);
    for _ in 0..2 {
        for piece in [sample.random(10_000) + &repeat, repeat.clone() + &sample.random(10_000)] {
            sample.read_to_its_ends(&piece);
        }
    }
    assert_eq!(sample.assemble("")["contigs"], 4);
}

#[test]
fn a_variant_ends_no_contig_whatever_share_of_the_reads_has_it() {
    for minor in [12, 16, 20, 24] {
        let mut sample = Sample::new(3);
        let genome = sample.random(60_000);
        let other = sample.mutated(&genome, 10_000);
        sample.read(&genome, 60 - minor);
        sample.read(&other, minor);
        assert_eq!(sample.assemble("")["contigs"], 1, "{minor}x");
        assert!(
            share_found(&[genome[500..59_000].to_owned(), other[500..59_000].to_owned()], &sample.written()) == 1.0
        );
        sample.assert_same_as_reference("");
    }
}

#[test]
fn a_second_strain_is_set_aside() {
    let mut sample = Sample::new(4);
    let genome = sample.random(150_000);
    let other = sample.mutated(&genome, 120);
    sample.read(&genome, 40);
    sample.read(&other, 9);
    let run = sample.assemble("");
    let [bases, n50] = ["contig_bases", "n50"].map(|it| run[it].as_u64().unwrap());
    assert!(bases < 162_000 && n50 > 100_000, "{bases} and {n50}");
    let found = share_found(&[genome], &sample.sequences("out/contigs.fa"));
    assert!(found > 0.995, "{found}");
}

#[test]
fn a_second_strain_that_is_far_apart_does_not_cut_the_main_one() {
    for (seed, spacing, minor) in [(5, 33, 15), (6, 50, 18)] {
        let mut sample = Sample::new(seed);
        let genome = sample.random(200_000);
        let other = sample.mutated(&genome, spacing);
        sample.read(&genome, 60);
        sample.read(&other, minor);
        sample.assemble_seed(seed - 4, "");
        let (longest, genome) = (&sample.sequences("out/contigs.fa")[..1], &[genome]);
        let [found, own] = [share_found(genome, longest), share_found(longest, genome)];
        assert!(found > 0.6 && own > 0.999, "{seed}: {found} and {own}");
    }
}
