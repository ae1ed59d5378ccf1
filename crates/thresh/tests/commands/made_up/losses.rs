//! Sequence is written however deeply or thinly it is read, and whichever haplotype has it.

use std::collections::HashSet;

use super::{Sample, both_strands, kmers, share_found};
use crate::common::reverse_complement;

/// Checks that a circle beside a genome of repeats is one contig, and that no other contig has any of it.
fn assert_whole(depth: usize, error_spacing: usize, options: &str) {
    let mut sample = Sample { error_spacing, ..Sample::new(1) };
    let (genome, circle) = (sample.blocks_of_repeats(10).concat(), sample.random(1200));
    sample.read(&genome, 40);
    sample.read_circle(&circle, depth);
    sample.assemble(options);

    let turns = both_strands(&[circle.repeat(3)]);
    let (of_circle, mut written) = (kmers(&turns), sample.sequences("out/contigs.fa"));
    written.retain(|contig| contig.as_bytes().windows(31).any(|kmer| of_circle.contains(kmer)));
    let lengths = Vec::from_iter(written.iter().map(String::len));
    assert!(matches!(lengths[..], [len] if len >= 1200), "{depth}x gives contigs of {lengths:?}");
    assert!(turns.iter().any(|it| it.contains(&written[0])), "{depth}x gives a contig with errors");
    // The reads have nearly all of the circle's 3,600 substitutions, and many pairs of them. Under 2% may pass.
    let alternates = sample.sequences("out/alternates.fa");
    let errors = alternates.iter().filter(|it| it.as_bytes().windows(31).any(|kmer| of_circle.contains(kmer))).count();
    assert!(errors <= 72, "{errors} errors pass for variants at {depth}x");
    sample.assert_same_as_reference(options);
}

#[test]
fn a_deep_molecule_is_whole_and_its_errors_make_no_contig() {
    assert_whole(6000, 500, "");
    assert_whole(50_000, 500, "");
}

#[test]
fn a_deep_molecule_is_whole_from_noisy_reads_and_from_single_ones() {
    assert_whole(20_000, 100, "");
    assert_whole(20_000, 500, "--single");
}

#[test]
fn a_deep_molecule_is_whole_though_its_errors_depend_on_the_context() {
    let mut sample = Sample::new(7);
    sample.make_errors_uneven(1.5);
    let (genome, circle) = (sample.blocks_of_repeats(6).concat(), sample.random(1200));
    sample.read(&genome, 40);
    sample.read_circle(&circle, 30_000);
    sample.assemble("");

    let turns = both_strands(&[circle.repeat(3)]);
    let (of_circle, mut contigs) = (kmers(&turns), sample.sequences("out/contigs.fa"));
    contigs.retain(|contig| contig.as_bytes().windows(31).any(|kmer| of_circle.contains(kmer)));
    let lengths = Vec::from_iter(contigs.iter().map(String::len));
    assert!(
        matches!(lengths[..], [len] if len >= 1200) && turns.iter().any(|it| it.contains(&contigs[0])),
        "{lengths:?}"
    );
    sample.assert_same_as_reference("");
}

#[test]
fn errors_of_a_deep_molecule_that_follow_each_other_make_no_contig() {
    let mut sample = Sample { error_spacing: 250, ..Sample::new(5) };
    sample.make_errors_uneven(1.0);
    let (genome, circle) = (sample.blocks_of_repeats(6).concat(), sample.random(12_000));
    sample.read(&genome, 30);
    sample.read_circle(&circle, 2500);
    sample.assemble("");

    let turns = both_strands(&[circle.repeat(3)]);
    let (of_circle, mut contigs) = (kmers(&turns), sample.sequences("out/contigs.fa"));
    contigs.retain(|contig| contig.as_bytes().windows(31).any(|kmer| of_circle.contains(kmer)));
    let lengths = Vec::from_iter(contigs.iter().map(String::len));
    assert!(matches!(lengths[..], [len] if len >= 12_000), "{lengths:?}");
}

/// Reads a genome of repeats at 30x that has so many pieces of a circle, and the circle. Checks that the circle is one contig,
/// and that no other is made of its errors.
fn assert_whole_beside_pieces(mut sample: Sample, len: usize, depth: usize, pieces: usize) {
    let (circle, mut genome) = (sample.random(len), sample.blocks_of_repeats(4).concat());
    for place in 0..pieces {
        genome += &(sample.mutated(&circle[700 * place..][..600], 20) + &sample.random(2000));
    }
    sample.read(&genome, 30);
    sample.read_circle(&circle, depth);
    sample.assemble("");

    let (turns, genome) = (both_strands(&[circle.repeat(3)]), both_strands(&[genome]));
    let (of_circle, mut contigs) = (kmers(&turns), sample.sequences("out/contigs.fa"));
    let words: HashSet<_> = turns.iter().flat_map(|it| it.as_bytes().windows(16)).collect();
    let is_like = |contig: &[u8]| {
        let shared = contig.windows(31).filter(|kmer| of_circle.contains(kmer)).count();
        // A contig of the nucleus that runs through a piece is not judged here.
        match pieces {
            0 => shared > 0 || 10 * contig.windows(16).filter(|word| words.contains(word)).count() > contig.len(),
            _ => 5 * shared > contig.len(),
        }
    };
    contigs.retain(|it| is_like(it.as_bytes()) && !genome.iter().any(|strand| strand.contains(it)));
    let lengths = Vec::from_iter(contigs.iter().map(String::len));
    assert!(matches!(lengths[..], [whole] if whole >= len), "{depth}x gives contigs of {lengths:?}");
    assert!(turns.iter().any(|it| it.contains(&contigs[0])), "{depth}x gives a contig with errors");
    sample.assert_same_as_reference("");
}

#[test]
fn the_lone_errors_of_a_deep_genome_make_no_contig() {
    let mut sample = Sample::new(1);
    let circle = sample.random(3000);
    // Each place has one error, at a rate of its own that is 1% on average.
    let (wrong, rng) = (sample.mutated(&circle, 1), &mut sample.rng);
    let mut normal = || (0..12).map(|_| rng.f64()).sum::<f64>() - 6.0;
    let rates = Vec::from_iter((0..3000).map(|_| (0.01 * (1.2 * normal() - 0.72).exp()).min(0.055)));
    for number in 0..60_000 {
        let places = (rng.usize(..3000)..).take(150).map(|at| at % 3000);
        let read = String::from_iter(places.map(|at| &[&circle, &wrong][usize::from(rng.f64() < rates[at])][at..=at]));
        sample.mates[number % 2] += &format!(">{number}\n{read}\n");
    }
    sample.assemble("--single");
    let lengths = Vec::from_iter(sample.sequences("out/contigs.fa").iter().map(String::len));
    assert!(matches!(lengths[..], [whole] if whole >= 3000), "{lengths:?}");
}

/// Reads a genome at 30x and a circle of 6 kb, with 1% of uneven errors. Gives the circle, and the sample once it is assembled.
fn with_noisy_plasmid(genome: impl FnOnce(&mut Sample) -> String, depth: usize) -> ([String; 1], Sample) {
    let mut sample = Sample { error_spacing: 100, ..Sample::new(1) };
    sample.make_errors_uneven(1.5);
    let (genome, circle) = (genome(&mut sample), sample.random(6000));
    sample.read(&genome, 30);
    sample.read_circle(&circle, depth);
    sample.assemble("");
    sample.assert_same_as_reference("");
    ([circle], sample)
}

#[test]
fn a_plasmid_of_a_few_copies_is_not_cut_by_its_errors() {
    for depth in [330, 200] {
        let (circle, sample) = with_noisy_plasmid(|sample| sample.random(100_000), depth);
        assert_eq!(share_found(&circle, &sample.sequences("out/contigs.fa")), 1.0, "{depth}x");
    }
}

#[test]
fn a_plasmid_of_a_few_copies_is_written_beside_repeats_that_are_as_deep() {
    let (circle, sample) = with_noisy_plasmid(|sample| sample.blocks_of_repeats(10).concat(), 220);
    let found = share_found(&circle, &sample.written());
    assert!(found > 0.99, "{found}");
}

#[test]
fn errors_that_lose_touch_with_their_deep_molecule_make_no_contig() {
    for pieces in [0, 2] {
        assert_whole_beside_pieces(Sample { error_spacing: 160, ..Sample::new(3) }, 12_000, 2500, pieces);
    }
}

#[test]
fn a_molecule_is_whole_though_over_a_sixteenth_of_its_reads_share_some_errors() {
    for (seed, len, depth, pieces) in [(1, 8000, 800, 0), (7, 3000, 8000, 2), (1, 2000, 30_000, 0)] {
        let mut sample = Sample { error_spacing: 250, ..Sample::new(seed) };
        sample.make_errors_uneven(2.5);
        assert_whole_beside_pieces(sample, len, depth, pieces);
    }
}

#[test]
fn a_shallower_molecule_with_such_errors_is_whole_beside_a_piece_in_the_nucleus() {
    let mut sample = Sample::new(4);
    sample.make_errors_uneven(2.5);
    assert_whole_beside_pieces(sample, 2000, 1500, 1);
}

#[test]
fn a_chain_of_frequent_errors_is_known_by_its_strand() {
    let mut sample = Sample::new(1);
    let (genome, circle) = (sample.random(120_000), sample.random(3000));
    sample.read(&genome, 40);
    sample.read_circle(&circle, 1600);
    // A tenth of the reads of one strand have three errors, which are less than k apart.
    let mut misread = circle.clone();
    [1000, 1080, 1160].into_iter().for_each(|at| misread.replace_range(at..=at, &reverse_complement(&circle[at..=at])));
    for number in 0..400 {
        let (start, insert) = (sample.rng.usize(700..1400), sample.rng.usize(320..=480));
        sample.mates[0] += &format!(">e{number}\n{}\n", &misread[start..][..150]);
        sample.mates[1] += &format!(">e{number}\n{}\n", reverse_complement(&circle[start + insert - 150..][..150]));
    }
    sample.assemble("");
    let (truth, contigs) = (both_strands(&[genome, circle.repeat(3)]), sample.sequences("out/contigs.fa"));
    let wrong = contigs.iter().filter(|&contig| !truth.iter().any(|it| it.contains(contig))).count();
    assert_eq!((wrong, share_found(&[circle], &contigs)), (0, 1.0));
    sample.assert_same_as_reference("");
}

#[test]
fn the_ends_of_a_linear_plasmid_are_not_taken_for_errors() {
    let mut sample = Sample::new(1);
    let (element, ends) = (sample.random(1300), [sample.random(350), sample.random(350)]);
    let genome = Vec::from_iter((0..5).map(|_| sample.random(16_000))).join(&element);
    let plasmid = [ends[0].clone(), sample.random(12_000), ends[1].clone()].join(&element);
    sample.read(&genome, 50);
    sample.read(&plasmid, 250);
    sample.assemble("");
    let found = share_found(&ends.map(|it| it[100..250].to_owned()), &sample.sequences("out/contigs.fa"));
    assert_eq!(found, 1.0);
}

#[test]
fn errors_that_lie_close_together_are_not_taken_for_the_flanks_of_a_repeat() {
    let mut sample = Sample { error_spacing: 125, ..Sample::new(2) };
    sample.make_errors_uneven(2.0);
    assert_whole_beside_pieces(sample, 4000, 2000, 0);
}

#[test]
fn the_variants_of_a_tandem_array_are_not_taken_for_the_errors_of_a_molecule() {
    let mut sample = Sample::new(1);
    let (unit, mut genome) = (sample.random(1000), sample.random(50_000));
    (0..30).for_each(|_| genome += &sample.mutated(&unit, 200));
    genome += &sample.random(50_000);
    sample.read(&genome, 40);
    sample.assemble("");
    let array = [genome[50_000..80_000].to_owned()];
    let found = share_found(&array, &sample.sequences("out/contigs.fa"));
    assert!(found > 0.95, "{found}");
}

#[test]
fn a_plasmid_is_not_taken_for_the_errors_of_a_deeper_relative() {
    for (own, depth) in [(80, 1600), (80, 4000), (40, 2000)] {
        let mut sample = Sample::new(1);
        let (genome, plasmid) = (sample.random(120_000), sample.random(5000));
        let relative = sample.mutated(&plasmid, 50);
        sample.read(&genome, 40);
        sample.read_circle(&plasmid, own);
        sample.read_circle(&relative, depth);
        sample.assemble("");
        let found = share_found(&[plasmid], &sample.sequences("out/contigs.fa"));
        assert!(found > 0.95, "{found} beside {depth}x");
        sample.assert_same_as_reference("");
    }
}

#[test]
fn the_pairs_of_a_tandem_array_do_not_put_the_library_in_doubt() {
    let mut sample = Sample::new(1);
    let (unit, mut genome) = (sample.random(500), sample.random(60_000));
    (0..400).for_each(|_| genome += &sample.mutated(&unit, 500));
    genome += &sample.random(60_000);
    sample.read(&genome, 25);
    let warnings = sample.assemble("")["warnings"].to_string();
    assert!(!warnings.contains("Hi-C"), "{warnings}");
    sample.assert_same_as_reference("");
}

/// The share that is written of twenty variants, each in a piece of a circle that lies in the nucleus.
fn share_of_variants_beside(depth: usize) -> f64 {
    let mut sample = Sample::new(1);
    let (circle, mut genome, mut variants) = (sample.random(3000), sample.random(3000), Vec::new());
    for place in 0..20 {
        let mut piece = circle.repeat(2)[150 * place..][..1201].to_owned();
        piece.replace_range(600..601, &reverse_complement(&piece[600..601]));
        variants.push(piece[585..616].to_owned());
        genome += &(piece + &sample.random(5000));
    }
    sample.read(&genome, 40);
    sample.read_circle(&circle, depth);
    sample.assemble("");
    sample.assert_same_as_reference("");
    share_found(&variants, &sample.written())
}

#[test]
fn a_variant_whose_mates_agree_on_one_side_only_is_written() {
    assert_eq!(share_of_variants_beside(4000), 1.0);
    assert_eq!(share_of_variants_beside(2000), 1.0);
}

#[test]
fn short_deletions_in_the_nuclear_copies_of_a_deep_molecule_are_written() {
    let mut sample = Sample::new(1);
    let (circle, mut genome, mut variants) = (sample.random(3000), sample.random(5000), Vec::new());
    for place in 0..6 {
        let mut piece = circle.repeat(2)[500 * place..][..1201].to_owned();
        piece.replace_range(600..602, "");
        variants.push(piece[585..616].to_owned());
        genome += &(piece + &sample.random(20_000));
    }
    sample.read(&genome, 30);
    sample.read_circle(&circle, 15_000);
    sample.assemble("");
    assert_eq!(share_found(&variants, &sample.written()), 1.0);
}

#[test]
fn thin_dna_loses_next_to_nothing_beside_a_deep_relative() {
    let mut sample = Sample { error_spacing: 333, ..Sample::new(1) };
    let (chromosome, plasmid) = (sample.random(120_000), sample.random(15_000));
    let related = |at: usize| sample.random(500) + &sample.mutated(&plasmid[750 * at..][..700], 25);
    let thin = [String::from_iter((0..20).map(related))];
    sample.read(&chromosome, 40);
    sample.read_circle(&thin[0], 12);
    sample.read_circle(&plasmid, 300);
    sample.assemble("");
    let lost = (1.0 - share_found(&thin, &sample.written())) * thin[0].len() as f64;
    assert!(lost <= 150.0, "{lost} k-mers");
    sample.assert_same_as_reference("");
}

#[test]
fn a_plasmid_is_written_from_single_reads_beside_a_deeper_relative() {
    let mut sample = Sample::new(1);
    let (genome, plasmid) = (sample.random(120_000), [sample.random(5000)]);
    let relative = sample.mutated(&plasmid[0], 50);
    sample.read(&genome, 40);
    sample.read_circle(&plasmid[0], 80);
    sample.read_circle(&relative, 4000);
    sample.assemble("--single");
    let [held, found] = [sample.sequences("out/contigs.fa"), sample.written()].map(|it| share_found(&plasmid, &it));
    assert!(held > 0.8 && found == 1.0, "{held} is in the contigs, and {found} is written");
}

#[test]
fn both_alleles_of_every_substitution_are_written_whatever_the_ploidy_is_taken_to_be() {
    let mut sample = Sample::new(1);
    let one = sample.blocks_of_repeats(4).concat();
    let haplotypes = [sample.mutated(&one, 200), one];
    haplotypes.iter().for_each(|it| sample.read(it, 25));
    let inner = haplotypes.map(|it| it[500..it.len() - 500].to_owned());
    for options in ["", "--haplotypes keep", "--single"] {
        sample.assemble(options);
        assert_eq!(share_found(&inner, &sample.written()), 1.0, "{options}");
        sample.assert_same_as_reference(options);
    }
}

#[test]
fn a_genome_is_written_though_the_errors_of_a_deep_molecule_hide_its_peak() {
    let mut sample = Sample { error_spacing: 160, ..Sample::new(1) };
    sample.make_errors_uneven(1.0);
    let (genome, circle) = (sample.blocks_of_repeats(6).concat(), sample.random(12_000));
    sample.read(&genome, 30);
    sample.read_circle(&circle, 4000);
    sample.assemble("");
    let found = share_found(&[genome, circle], &sample.written());
    assert!(found > 0.95, "{found}");
}

fn assert_whole_beside_a_trace(mut sample: Sample) {
    let (circle, other) = (sample.random(15_000), sample.random(60_000));
    sample.read_circle(&circle, 2000);
    sample.read(&other, 12);
    sample.assemble("--single");

    let turns = both_strands(&[circle.repeat(2)]);
    let (of_circle, mut contigs) = (kmers(&turns), sample.sequences("out/contigs.fa"));
    contigs.retain(|contig| contig.as_bytes().windows(31).any(|kmer| of_circle.contains(kmer)));
    let lengths = Vec::from_iter(contigs.iter().map(String::len));
    assert!(matches!(lengths[..], [len] if len >= 15_000), "{lengths:?}");
}

#[test]
fn a_trace_of_other_dna_does_not_cut_a_small_deep_genome() {
    assert_whole_beside_a_trace(Sample { error_spacing: 200, ..Sample::new(1) });
}

#[test]
fn chains_of_close_errors_do_not_cut_a_small_deep_genome() {
    for seed in [2, 3] {
        assert_whole_beside_a_trace(Sample { error_spacing: 125, ..Sample::new(seed) });
    }
}

#[test]
fn the_pieces_of_a_young_repeat_are_no_alternates_if_a_contig_has_them() {
    let mut sample = Sample::new(1);
    let family = sample.random(1500);
    let genome = String::from_iter((0..60).map(|_| sample.random(600) + &sample.mutated(&family, 500)));
    sample.read(&genome, 30);
    sample.assemble("");
    let (contigs, alternates) =
        (both_strands(&sample.sequences("out/contigs.fa")), sample.sequences("out/alternates.fa"));
    let held = alternates.iter().filter(|&alternate| contigs.iter().any(|it| it.contains(alternate))).count();
    assert!(held == 0 && alternates.len() <= 50, "contigs have {held} of {} alternates", alternates.len());
    sample.assert_same_as_reference("");
}

#[test]
fn a_deep_molecule_in_two_variants_is_written_beside_a_thin_genome() {
    let mut sample = Sample::new(3);
    let (genome, circle) = (sample.random(30_000), sample.random(4000));
    let variants = [sample.mutated(&circle, 100), circle];
    sample.read(&genome, 15);
    variants.iter().for_each(|it| sample.read_circle(it, 700));
    for options in ["", "--single"] {
        sample.assemble(options);
        let found = share_found(&variants, &sample.written());
        assert!(found > 0.99, "{found} with '{options}'");
        sample.assert_same_as_reference(options);
    }
}

#[test]
fn a_deep_molecule_in_two_variants_is_written_beside_a_genome_with_repeats() {
    let mut sample = Sample::new(1);
    let (repeat, circle) = (sample.random(300), sample.random(8000));
    let genome = String::from_iter((0..200).map(|_| sample.random(1000) + &sample.mutated(&repeat, 300)));
    let variants = [sample.mutated(&circle, 100), circle];
    sample.read(&genome, 15);
    variants.iter().for_each(|it| sample.read_circle(it, 700));
    sample.assemble("");
    let found = share_found(&variants, &sample.written());
    assert!(found > 0.99, "{found}");
    sample.assert_same_as_reference("");
}

#[test]
fn the_variants_of_nuclear_copies_of_a_deep_molecule_are_written() {
    let mut sample = Sample::new(8);
    let (circle, mut genome, mut variants) = (sample.random(3000), String::new(), Vec::new());
    for (place, block) in sample.blocks_of_repeats(6).iter().enumerate() {
        let mut piece = circle.repeat(2)[500 * place..][..1501].to_owned();
        piece.replace_range(750..751, &reverse_complement(&piece[750..751]));
        variants.push(piece[735..766].to_owned());
        genome += &(piece + block);
    }
    let start = sample.random(1000);
    sample.read(&(start + &genome), 40);
    sample.read_circle(&circle, 4000);
    for options in ["", "--single"] {
        sample.assemble(options);
        assert_eq!(share_found(&variants, &sample.written()), 1.0, "{options}");
        sample.assert_same_as_reference(options);
    }
    // The second of these takes the graph from the checkpoint.
    sample.assemble("--keep-state");
    sample.assemble("--keep-state --gfa");
    assert_eq!(share_found(&variants, &sample.written()), 1.0);
}

/// Reads a genome of repeats at 40x, and ten stretches of it at 6x. Gives the genome and those stretches.
fn with_thin_stretches(sample: &mut Sample) -> (String, Vec<String>) {
    let (blocks, thin) = (sample.blocks_of_repeats(11), [(); 10].map(|()| sample.random(2000)));
    let genome = blocks[0].clone() + &String::from_iter((0..10).map(|at| thin[at].clone() + &blocks[at + 1]));
    sample.read(&genome, 6);
    blocks.iter().for_each(|block| sample.read(block, 34));
    (genome, thin.into())
}

#[test]
fn thin_stretches_of_a_genome_of_repeats_are_written() {
    let mut sample = Sample::new(2);
    let (_, thin) = with_thin_stretches(&mut sample);
    sample.assemble("");
    let found = share_found(&thin, &sample.written());
    assert!(found > 0.9, "{found}");
    sample.assert_same_as_reference("");
}

#[test]
fn both_alleles_are_written_in_the_thin_stretches_of_a_very_heterozygous_genome() {
    let (mut sample, mut thin) = (Sample::new(1), Vec::new());
    let genome = sample.random(150_000);
    for haplotype in [sample.mutated(&genome, 125), genome] {
        for start in (0..140_000).step_by(20_000) {
            sample.read_from(&haplotype[start..], 17_000, 30);
            sample.read_from(&haplotype[start + 17_000..], 3000, 9);
            thin.push(haplotype[start + 17_500..][..2500].to_owned());
        }
    }
    let run = sample.assemble_like_reference("");
    assert_eq!(run["rounds"].as_array().unwrap().len(), 1, "alleles cut a round at a small k into pieces");
    let found = share_found(&thin, &sample.written());
    assert!(found > 0.99, "{found}");
}

#[test]
fn thin_stretches_are_written_from_single_reads() {
    let mut sample = Sample::new(7);
    let (blocks, thin) = ([(); 11].map(|()| sample.random(5000)), [(); 10].map(|()| sample.random(2000)));
    let genome = blocks[0].clone() + &String::from_iter((0..10).map(|at| thin[at].clone() + &blocks[at + 1]));
    sample.read(&genome, 6);
    blocks.iter().for_each(|block| sample.read(block, 34));
    sample.assemble("--single");
    let found = share_found(&thin, &sample.written());
    assert!(found > 0.93, "{found}");
    sample.assert_same_as_reference("--single");
}

/// Reads three subgenomes, 3% apart, at 40x, and twelve stretches of each at 6x. Gives the genome and those stretches.
fn hexaploid_with_thin_stretches(sample: &mut Sample) -> (Vec<String>, Vec<String>) {
    let ancestor = Vec::from_iter((0..25).map(|at| sample.random([7000, 2000][at % 2])));
    let (mut genome, mut thin) = (Vec::new(), Vec::new());
    for _ in 0..3 {
        let parts = Vec::from_iter(ancestor.iter().map(|it| sample.mutated(it, 67)));
        sample.read(&parts.concat(), 6);
        parts.iter().step_by(2).for_each(|block| sample.read(block, 34));
        genome.push(parts.concat());
        thin.extend(parts.into_iter().skip(1).step_by(2));
    }
    (genome, thin)
}

#[test]
fn most_of_the_thin_stretches_of_a_hexaploid_is_written() {
    let mut sample = Sample::new(8);
    let (_, thin) = hexaploid_with_thin_stretches(&mut sample);
    for (options, least_in_contigs) in [("", 0.82), ("--single", 0.7)] {
        sample.assemble(options);
        let [held, found] = [sample.sequences("out/contigs.fa"), sample.written()].map(|it| share_found(&thin, &it));
        assert!(held > least_in_contigs && found > 0.9, "{options}: {held} and {found}");
        sample.assert_same_as_reference(options);
    }
}

#[test]
fn the_completeness_shows_thin_kmers_whose_homoeologues_are_in_the_contigs() {
    let mut sample = Sample::new(9);
    let (genome, _) = hexaploid_with_thin_stretches(&mut sample);
    for options in ["", "-k 103"] {
        let given = sample.assemble(options)["kmer_completeness"].as_f64().unwrap();
        let truth = share_found(&genome, &sample.sequences("out/contigs.fa"));
        assert!((given - truth).abs() < 0.015, "{options}: {given} for {truth}");
    }
}

#[test]
fn the_completeness_shows_the_thin_stretches_that_a_given_k_loses() {
    let mut sample = Sample::new(3);
    let (genome, _) = with_thin_stretches(&mut sample);
    let given = sample.assemble("-k 103")["kmer_completeness"].as_f64().unwrap();
    let truth = share_found(&[genome], &sample.sequences("out/contigs.fa"));
    assert!(truth < 0.95 && (given - truth).abs() < 0.015, "{given} for {truth}");
}

#[test]
fn an_insertion_is_written_though_repeats_cut_it_into_short_alleles() {
    let mut sample = Sample::new(4);
    let (repeats, mut haplotypes, mut own) =
        ([(); 10].map(|()| sample.random(100)), [const { String::new() }; 2], vec![]);
    for place in 0..40 {
        let shared = sample.random(2000) + &repeats[place % 10] + &sample.random(2000);
        haplotypes[0] += &shared;
        haplotypes[1] += &sample.mutated(&shared, 200);
        if place % 5 == 0 {
            let mut repeats = repeats.clone();
            sample.rng.shuffle(&mut repeats);
            for repeat in repeats {
                own.push(sample.random(100));
                haplotypes[place % 2] += &(own[own.len() - 1].clone() + &repeat);
            }
        }
    }
    haplotypes.iter().for_each(|haplotype| sample.read(haplotype, 20));
    sample.assemble("");
    let found = share_found(&own, &sample.written());
    assert!(found > 0.98, "{found}");
    sample.assert_same_as_reference("");
}

#[test]
fn an_allele_as_long_as_a_contig_must_be_is_not_merged_away() {
    let mut sample = Sample::new(5);
    let (mut haplotypes, mut alleles) = ([const { String::new() }; 2], Vec::new());
    for _ in 0..40 {
        let shared = sample.random(3000);
        for (haplotype, flank) in haplotypes.iter_mut().zip([sample.mutated(&shared, 200), shared]) {
            alleles.push(sample.random(150));
            *haplotype += &(flank + &alleles[alleles.len() - 1]);
        }
    }
    let end = sample.random(3000);
    haplotypes.into_iter().for_each(|haplotype| sample.read(&(haplotype + &end), 20));
    sample.assemble("--min-contig-len 100");
    let found = share_found(&alleles, &sample.written());
    assert!(found > 0.97, "{found}");
    sample.assert_same_as_reference("--min-contig-len 100");
}

#[test]
fn a_subfamily_of_a_young_repeat_is_not_taken_for_its_errors() {
    let mut sample = Sample::new(5);
    let family = sample.random(2000);
    let (subfamily, mut genome) = (sample.mutated(&family, 50), sample.random(1500));
    for copy in 0..150 {
        genome += &(sample.mutated(if copy % 6 == 0 { &subfamily } else { &family }, 500) + &sample.random(1000));
    }
    sample.read(&genome, 30);
    sample.assemble("");
    let (strands, mut contigs) = (both_strands(&[genome]), sample.sequences("out/contigs.fa"));
    contigs.retain(|contig| !strands.iter().any(|it| it.contains(contig)));
    assert!(contigs.is_empty(), "{} contigs are wrong", contigs.len());
}
