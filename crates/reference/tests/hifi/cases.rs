//! Samples that are built so that one rule decides them.

use thresh_rules::{Haplotypes, Options};

use crate::judge::{Verdict, marks};
use crate::sample::{Letters, Sample, other_strand};

/// `HIFI_SEED` gives other samples.
fn sample(seed: u64) -> Sample {
    let mut sample = Sample::new(seed + 1000 * std::env::var("HIFI_SEED").map_or(0, |it| it.parse().unwrap()));
    sample.library.has_recurring_errors = false;
    sample
}

#[track_caller]
fn check(verdict: &Verdict, holds: impl FnOnce(&Verdict) -> bool) {
    let contigs =
        Vec::from_iter(verdict.contigs.iter().take(12).map(|it| (it.letters.len(), it.is_circular, it.depth)));
    println!("{}: {verdict}", std::thread::current().name().unwrap_or_default());
    assert!(holds(verdict), "{verdict}: {contigs:?}");
}

fn is_complete(verdict: &Verdict) -> bool {
    verdict.lost < 0.001
}

fn has_no_false_join(verdict: &Verdict) -> bool {
    verdict.false_joins == 0 && verdict.shifts == 0
}

/// Whether a molecule is one circle of about this length.
fn is_circle(verdict: &Verdict, molecule: usize, len: usize) -> bool {
    matches!(verdict.contigs_of(molecule)[..], [(found, true)] if found.abs_diff(len) < 50)
}

impl Sample {
    fn add_diploid(&mut self, len: usize, heterozygosity: f64) {
        let one = self.random(len);
        let other = self.mutated(&one, heterozygosity);
        self.add_chromosome(&[&one, &other], 18.0);
    }

    fn add_haploid(&mut self, len: usize, depth: f64) -> Letters {
        let letters = self.random(len);
        self.add_chromosome(&[&letters], depth);
        letters
    }

    /// Its two forms, which differ in the strand of what lies between its inverted repeats.
    fn plastid(&mut self) -> [Letters; 2] {
        let [large, repeat, small] = [85_000, 26_000, 18_000].map(|len| self.random(len));
        [other_strand(&small), small].map(|small| [&large[..], &repeat, &small, &other_strand(&repeat)].concat())
    }
}

#[test]
fn a_deep_genome_beside_a_thinner_one_is_in_the_contigs() {
    let mut sample = sample(1);
    sample.add_haploid(1_000_000, 190.0);
    sample.add_haploid(400_000, 50.0);
    check(&sample.judge(), |it| is_complete(it) && it.uncovered < 0.005 && it.contigs.len() <= 4);
}

#[test]
fn a_bubble_within_a_bubble_loses_no_way() {
    let mut sample = sample(2);
    let [left, before, middle, after, right] = [200_000, 80_000, 200_000, 80_000, 200_000].map(|it| sample.random(it));
    let [a, b, c] = [(); 3].map(|()| [&before, &middle, &after].map(|it| sample.mutated(it, 0.005)));
    let haplotypes = [[&a, &a], [&a, &a], [&b, &b], [&b, &c]]
        .map(|[outer, inner]| [&left[..], &outer[0], &inner[1], &outer[2], &right].concat());
    sample.add_chromosome(&haplotypes.each_ref().map(|it| &it[..]), 20.0);
    check(&sample.judge(), is_complete);
}

#[test]
fn a_young_insertion_of_the_plastid_keeps_its_own_bases() {
    let mut sample = sample(3);
    let [plastid, _] = sample.plastid();
    let insertion = sample.mutated(&plastid[5000..125_000], 0.0007);
    let chromosome = [sample.random(1_500_000), insertion, sample.random(1_500_000)].concat();
    sample.add_chromosome(&[&chromosome], 20.0);
    sample.add_circle(&plastid, 500.0);
    check(&sample.judge(), |it| it.lost < 0.0003 && it.contigs.iter().any(|it| it.is_circular));
}

#[test]
fn a_linear_molecule_is_written_to_its_ends() {
    let mut sample = sample(4);
    let molecules = [(); 6].map(|()| sample.add_haploid(60_000, 30.0));
    check(&sample.judge(), |it| {
        it.contigs.len() == 6 && it.contigs.iter().all(|it| it.letters.len().abs_diff(molecules[0].len()) < 10)
    });
}

#[test]
fn homozygous_arms_of_two_chromosomes_are_not_joined_through_a_repeat() {
    let mut sample = sample(5);
    for _ in 0..5 {
        let repeat = sample.random(50_000);
        for rates in [[0.0, 0.003], [0.003, 0.0]] {
            let arms = [(); 2].map(|()| sample.random(120_000));
            let others = [0, 1].map(|side| sample.mutated(&arms[side], rates[side]));
            sample.add_chromosome(&[&arms.join(&repeat[..]), &others.join(&repeat[..])], 18.0);
        }
    }
    sample.add_diploid(1_000_000, 0.003);
    check(&sample.judge(), has_no_false_join);
}

#[test]
fn a_purged_haplotype_leads_no_contig_through_a_fork() {
    let mut sample = sample(6);
    for _ in 0..5 {
        let repeat = sample.random(20_000);
        let first = [sample.random(200_000), repeat.clone(), sample.random(15_000)].concat();
        let (other, second) = (sample.mutated(&first, 0.003), [repeat, sample.random(100_000)].concat());
        sample.add_chromosome(&[&first, &other], 18.0);
        sample.add_chromosome(&[&second, &second], 18.0);
    }
    sample.add_diploid(1_000_000, 0.003);
    check(&sample.judge(), has_no_false_join);
}

#[test]
fn reads_of_uneven_length_decide_no_fork_at_a_long_repeat() {
    let mut sample = sample(7);
    sample.library.mean_len = 11_000.0;
    for _ in 0..10 {
        let repeat = sample.random(60_000);
        let [one, other] = [(); 2].map(|()| [sample.random(70_000), repeat.clone(), sample.random(70_000)].concat());
        sample.add_chromosome(&[&one], 20.0);
        sample.add_chromosome(&[&other], 20.0);
        // Long reads enter the repeat from one chromosome, and leave it for the other.
        for long in [&one[67_000..95_000], &one[70_500..98_000], &other[102_000..129_500], &other[105_000..133_000]] {
            sample.reads.push(sample.library.read(long, &mut sample.rng));
        }
    }
    check(&sample.judge(), has_no_false_join);
}

#[test]
fn copies_of_one_molecule_are_one_witness() {
    let mut sample = sample(8);
    sample.library.mean_len = 10_000.0;
    let chromosomes = [(); 8].map(|()| sample.add_haploid(250_000, 20.0));
    let (adapter, Sample { rng, library, reads, .. }) = (sample.random(45), &mut sample);
    for number in 0..300 {
        let mut fragment = || chromosomes[rng.usize(..8)][rng.usize(..240_000)..][..rng.usize(3000..8000)].to_vec();
        let parts = if number < 150 { [fragment(), fragment()].concat() } else { fragment() };
        let molecule = [adapter.clone(), parts, other_strand(&adapter)].concat();
        reads.extend((0..rng.usize(2..6)).map(|_| library.read(&molecule, rng)));
    }
    check(&sample.judge(), |it| has_no_false_join(it) && it.contigs.len() == 8);
}

#[test]
fn a_read_that_turns_round_at_the_end_of_a_chromosome_folds_no_contig() {
    let mut sample = sample(9);
    for _ in 0..30 {
        let chromosome = sample.add_haploid(60_000, 25.0);
        let turned = [&chromosome[42_000..], &other_strand(&chromosome[52_000..])].concat();
        sample.reads.push(sample.library.read(&turned, &mut sample.rng));
    }
    check(&sample.judge(), |it| it.contigs.len() == 30 && it.contigs[0].letters.len() < 60_100);
}

#[test]
fn a_homozygous_chromosome_is_no_organelle() {
    for (heterozygosity, haplotypes) in [(0.005, Haplotypes::Auto), (0.005, Haplotypes::Keep), (0.03, Haplotypes::Auto)]
    {
        let mut sample = sample(10);
        sample.add_diploid(900_000, heterozygosity);
        sample.add_diploid(150_000, 0.0);
        let mitochondrion = sample.random(60_000);
        sample.add_circle(&mitochondrion, 100.0);
        let verdict = sample.judge_with(&Options { haplotypes, ..Options::DEFAULT });
        check(&verdict, |it| it.flagged("organelle").abs_diff(60_000) < 50 && it.flagged("contaminant") == 0);
    }
}

#[test]
fn a_diploid_with_sex_chromosomes_and_homozygous_stretches_is_written_once() {
    let mut sample = sample(11);
    for _ in 0..2 {
        let one = sample.random(750_000);
        let other = [one[..260_000].to_vec(), sample.mutated(&one[260_000..], 0.005)].concat();
        sample.add_chromosome(&[&one, &other], 18.0);
        sample.add_haploid(210_000, 18.0);
    }
    check(&sample.judge(), |it| it.times_written < 1.03 && it.uncovered < 0.005);
}

#[test]
fn a_stated_size_purges_close_haplotypes_beside_distant_ones() {
    let mut sample = sample(12);
    sample.add_diploid(900_000, 0.004);
    sample.add_diploid(600_000, 0.025);
    let verdict = sample.judge_with(&Options { genome_size: Some(1_500_000), ..Options::DEFAULT });
    check(&verdict, |it| it.contigs_of(0).iter().map(|it| it.0).sum::<usize>() < 950_000);
}

#[test]
fn a_stated_size_keeps_both_subgenomes_beside_a_contaminant() {
    for depth in [8.0, 22.0] {
        let mut sample = sample(21);
        let one = sample.add_haploid(400_000, 22.0);
        let other = sample.mutated(&one, 0.008);
        sample.add_chromosome(&[&other], 22.0);
        sample.add_haploid(470_000, depth);
        check(&sample.judge_with(&Options { genome_size: Some(800_000), ..Options::DEFAULT }), |it| {
            it.uncovered < 0.01
        });
    }
}

#[test]
fn a_stated_size_keeps_both_subgenomes_if_some_chromosomes_are_heterozygous() {
    let mut sample = sample(22);
    let ancestors = [(); 4].map(|()| sample.random(250_000));
    for number in 0..8 {
        let one = sample.mutated(&ancestors[number % 4], 0.004);
        let other = sample.mutated(&one, if number < 3 { 0.002 } else { 0.0 });
        sample.add_chromosome(&[&one, &other], 15.0);
    }
    check(&sample.judge_with(&Options { genome_size: Some(2_000_000), ..Options::DEFAULT }), |it| it.uncovered < 0.01);
}

#[test]
fn a_few_heterozygous_chromosomes_show_the_others_to_be_subgenomes() {
    let mut sample = sample(25);
    let ancestors = [(); 4].map(|()| sample.random(250_000));
    for number in 0..8 {
        let one = sample.mutated(&ancestors[number % 4], 0.005);
        let other = sample.mutated(&one, if [0, 1, 4].contains(&number) { 0.002 } else { 0.0 });
        sample.add_chromosome(&[&one, &other], 14.0);
    }
    check(&sample.judge(), |it| it.uncovered < 0.01);
}

#[test]
fn homozygous_chromosomes_tell_the_depth_of_a_copy_beside_distant_haplotypes() {
    let mut sample = sample(24);
    [(300_000, 0.005), (750_000, 0.0), (670_000, 0.03)].into_iter().for_each(|it| sample.add_diploid(it.0, it.1));
    check(&sample.judge(), |it| it.contigs_of(0).len() == 1);
}

#[test]
fn very_long_noisy_reads_among_hifi_reads_do_no_harm() {
    let mut sample = sample(23);
    sample.add_diploid(600_000, 0.001);
    for haplotype in sample.molecules[0].haplotypes.clone() {
        for start in (0..520_000).step_by(10_000) {
            let noisy = sample.mutated(&haplotype[start..][..80_000], 0.01);
            sample.reads.push(noisy);
        }
    }
    check(&sample.judge(), |it| it.contigs.len() == 1 && is_complete(it));
}

#[test]
fn haplotypes_that_are_far_apart_amid_close_ones_are_written_once() {
    let mut sample = sample(18);
    let one = [800_000, 250_000, 800_000].map(|len| sample.random(len));
    let other = [(0, 0.003), (1, 0.04), (2, 0.003)].map(|(part, rate)| sample.mutated(&one[part], rate));
    sample.add_chromosome(&[&one.concat(), &other.concat()], 18.0);
    check(&sample.judge(), |it| is_complete(it) && it.contigs.len() == 1);
}

#[test]
fn a_plastid_with_recurring_errors_has_no_second_contig() {
    for depth in [130.0, 250.0, 700.0] {
        let mut sample = sample(depth as u64);
        sample.add_haploid(1_000_000, 25.0);
        let [one, other] = sample.plastid();
        sample.add_circle(&one, 0.4 * depth);
        sample.read(&other, true, 0.4 * depth);
        for form in [one, other] {
            let misread = sample.mutated(&form, 0.00006);
            sample.read(&misread, true, 0.1 * depth);
        }
        check(&sample.judge(), |it| it.contigs.len() == 2 && is_circle(it, 1, 155_000));
    }
}

#[test]
fn a_plastid_without_a_nucleus_is_one_circle() {
    let mut sample = sample(13);
    let [one, other] = sample.plastid();
    sample.add_circle(&one, 50.0);
    sample.read(&other, true, 50.0);
    check(&sample.judge(), |it| is_circle(it, 0, 155_000));
}

#[test]
fn a_mitochondrion_whose_repeats_recombine_is_written_once() {
    for seed in 0..4 {
        let mut sample = sample(100 + seed);
        sample.add_haploid(700_000, 25.0);
        let [one, other] = [4000, 8000].map(|len| sample.random(len));
        let [a, b, c, d] = [50_000, 90_000, 70_000, 60_000].map(|len| sample.random(len));
        let whole = [&a[..], &one, &b, &other, &c, &one, &d, &other].concat();
        sample.add_circle(&whole, 50.0);
        sample.read(&[&a[..], &one, &d, &other, &c, &one, &b, &other].concat(), true, 50.0);
        // Its forms are that circle and two that add up to it.
        let circles = |it: &Verdict| it.contigs_of(1).iter().map(|it| it.1.then_some(it.0)).sum::<Option<usize>>();
        check(&sample.judge(), |it| circles(it).is_some_and(|len| len.abs_diff(whole.len()) < 50));
    }
}

#[test]
fn a_circle_that_is_no_longer_than_the_reads_is_written_once() {
    for seed in 0..4 {
        let mut sample = sample(200 + seed);
        sample.add_haploid(700_000, 25.0);
        for (len, depth) in [(15_000, 100.0), (15_000, 40.0), (6000, 60.0)] {
            let circle = sample.random(len);
            let misread = [&circle[..1000], b"ACGA", &circle[1004..]].concat();
            sample.add_circle(&circle, depth);
            sample.read(&misread, true, depth / 5.0);
        }
        check(&sample.judge(), |it| is_circle(it, 1, 15_000) && is_circle(it, 2, 15_000) && is_circle(it, 3, 6000));
    }
}

#[test]
fn of_a_lone_variant_only_its_flanks_are_written_with_their_exact_place() {
    let mut sample = sample(15);
    let flanks = [(); 11].map(|()| sample.random(50_000));
    let [one, other] = [b"ACGTCA", b"ACAGCA"].map(|allele| flanks.join(&allele[..]));
    sample.add_chromosome(&[&one, &other], 20.0);
    let verdict = sample.judge();
    check(&verdict, |it| it.lost == 0.0 && it.alternates.len() >= 10 && it.alternate_share < 0.01);
    for (header, letters) in &verdict.alternates {
        let tag = |name: &str| header.split(' ').find_map(|it| it.strip_prefix(name)).expect(header);
        let letters = if tag("ST:A:") == "-" { other_strand(letters) } else { letters.clone() };
        let [begin, end] = ["BG:i:", "EN:i:"].map(|name| tag(name).parse::<usize>().unwrap());
        let replaced = &verdict.contigs[0].letters[begin - 1..end];
        assert!(replaced.starts_with(&letters[..30]) || replaced.ends_with(&letters[letters.len() - 30..]), "{header}");
        assert!(replaced.len().abs_diff(letters.len()) < 5, "{header}");
    }
}

#[test]
fn kept_haplotypes_have_the_plastid_once_and_no_errors_as_contigs() {
    let mut sample = sample(16);
    sample.library.has_recurring_errors = true;
    sample.add_diploid(1_000_000, 0.008);
    let plastid = sample.random(60_000);
    let misread = sample.mutated(&plastid, 0.0002);
    sample.add_circle(&plastid, 120.0);
    sample.read(&misread, true, 25.0);
    let verdict = sample.judge_with(&Options { haplotypes: Haplotypes::Keep, ..Options::DEFAULT });
    check(&verdict, |it| is_circle(it, 1, 60_000) && it.contigs_of(0).iter().map(|it| it.0).sum::<usize>() < 2_040_000);
}

#[test]
fn equal_reads_count_for_the_depth_of_a_thinned_molecule() {
    let mut sample = sample(17);
    let amplicon = sample.random(4700);
    let Sample { rng, library, reads, .. } = &mut sample;
    reads.extend((0..2000).map(|number| if number < 400 { library.read(&amplicon, rng) } else { amplicon.clone() }));
    sample.add_chromosome(&[&amplicon], 0.0);
    check(&sample.judge(), |it| (1800.0..2200.0).contains(&it.contigs[0].depth));
}

/// One circle with a direct repeat has the same reads: see `journal/bugs/two-hifi-circles-that-share-a-repeat-are-one.md`.
#[test]
#[should_panic = "contigs, lost"]
fn two_circles_of_one_depth_that_share_a_repeat_are_expected_to_be_one() {
    let mut sample = sample(19);
    sample.add_haploid(500_000, 20.0);
    let repeat = sample.random(35_000);
    for len in [60_000, 80_000] {
        let circle = [sample.random(len), repeat.clone()].concat();
        sample.add_circle(&circle, 100.0);
    }
    check(&sample.judge(), has_no_false_join);
}

/// Two subgenomes have the same reads: see `journal/bugs/far-hifi-haplotypes-are-both-in-the-contigs.md`.
#[test]
#[should_panic = "contigs, lost"]
fn haplotypes_that_are_far_apart_throughout_are_expected_to_be_written_twice() {
    let mut sample = sample(20);
    sample.add_diploid(900_000, 0.003);
    sample.add_diploid(250_000, 0.03);
    check(&sample.judge(), |it| it.contigs_of(1).len() == 1);
}

#[test]
fn a_deep_amplicon_is_written_once() {
    let mut sample = sample(14);
    sample.add_haploid(2_000_000, 25.0);
    let amplicon = sample.random(2000);
    let Sample { rng, library, reads, .. } = &mut sample;
    reads.extend((0..10_000).map(|_| library.read(&amplicon, rng)));
    let is_own = |letters: &[u8]| marks(letters).any(|mark| marks(&amplicon).any(|it| it.0 == mark.0));
    check(&sample.judge(), |it| it.contigs[1..].iter().filter(|it| is_own(&it.letters)).count() == 1);
}
