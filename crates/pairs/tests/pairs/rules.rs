//! What pairs must join and what they must leave apart, on genomes whose right answer is plain.

use fastrand::Rng;
use thresh_reference::{Reads, assemble};
use thresh_rules::{Haplotypes, Options};

use crate::sample::{Letters, Pair, Sequencer, mutated, occurs_in, options, random, reverse_complement, sequences};

const K: usize = 41;
const SEEDS: std::ops::Range<u64> = 0..8;

fn contigs(pairs: &[Pair], options: &Options) -> Vec<Letters> {
    sequences(&assemble(&Reads::from_pairs(pairs.to_vec()), options).contigs)
}

/// `-k` turns off the rules for mostly unique genomes, so a risky join is tried under both.
fn with_k_and_by_default() -> [Options; 2] {
    [options(K), Options { min_contig_len: 100, ..Options::DEFAULT }]
}

/// Unique stretches of 2,000 bases, with the given sequences between them.
fn around(rng: &mut Rng, between: &[&[u8]]) -> Letters {
    let mut genome = random(rng, 2000);
    between.iter().for_each(|letters| genome.extend([letters, &random(rng, 2000)[..]].concat()));
    genome
}

/// Assembles a genome, checks that every contig is part of it, and gives the number that are longer than 1,500 bases.
fn long_true_contigs(rng: &mut Rng, genome: &[u8]) -> usize {
    let contigs = contigs(&Sequencer::USUAL.pairs(rng, genome), &options(K));
    assert!(contigs.iter().all(|contig| occurs_in(contig, genome)), "a contig is not in the genome");
    contigs.iter().filter(|contig| contig.len() > 1500).count()
}

#[test]
fn a_repeat_shorter_than_the_inserts_is_written_once_for_each_copy() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let repeat = random(&mut rng, 250);
        let genome = around(&mut rng, &[&repeat, &reverse_complement(&repeat), &repeat]);
        assert_eq!(long_true_contigs(&mut rng, &genome), 1);
    }
}

#[test]
fn a_repeat_that_only_long_inserts_span_is_stepped_over() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let repeat = random(&mut rng, 400);
        let genome = around(&mut rng, &[&repeat, &repeat]);
        let pairs = Sequencer { inserts: 400..=650, ..Sequencer::USUAL }.pairs(&mut rng, &genome);
        let contigs = contigs(&pairs, &options(K));
        assert!(contigs[0].len() > 6500 && occurs_in(&contigs[0], &genome));
    }
}

#[test]
fn a_repeat_longer_than_the_inserts_is_not_crossed() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let repeat = random(&mut rng, 600);
        let genome = around(&mut rng, &[&repeat, &repeat, &repeat]);
        assert_eq!(long_true_contigs(&mut rng, &genome), 4);
    }
}

#[test]
fn two_long_copies_are_crossed_if_what_lies_between_them_has_only_one_place() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let (repeat, other) = (random(&mut rng, 900), random(&mut rng, 700));
        let direct = around(&mut rng, &[&repeat, &repeat, &other, &other]);
        assert_eq!(long_true_contigs(&mut rng, &direct), 1);
        let inverted = around(&mut rng, &[&repeat, &reverse_complement(&repeat)]);
        assert_eq!(long_true_contigs(&mut rng, &inverted), 3);
        let interleaved = around(&mut rng, &[&repeat, &other, &repeat, &other]);
        assert_eq!(long_true_contigs(&mut rng, &interleaved), 5);
    }
}

#[test]
fn a_loop_that_is_passed_twice_is_not_closed() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let (repeat, between) = (random(&mut rng, 900), random(&mut rng, 1000));
        let genome = around(&mut rng, &[&[&repeat[..], &between, &repeat, &between, &repeat].concat()]);
        let contigs = contigs(&Sequencer::USUAL.pairs(&mut rng, &genome), &options(K));
        assert!(contigs.iter().all(|contig| occurs_in(contig, &genome)) && contigs[0].len() < 3000);
    }
}

#[test]
fn the_length_of_a_tandem_repeat_is_not_guessed() {
    for mut rng in (0..40).map(Rng::with_seed) {
        let unit_len = rng.usize(3..70);
        let array = random(&mut rng, unit_len).repeat(rng.usize(150..400) / unit_len + 1);
        let genome = around(&mut rng, &[&array]);
        assert!(long_true_contigs(&mut rng, &genome) <= 2);
    }
}

#[test]
fn a_tandem_repeat_that_reads_span_is_crossed() {
    let is_crossed = |mut rng: Rng| {
        let array = random(&mut rng, 17).repeat(4);
        let genome = around(&mut rng, &[&array]);
        long_true_contigs(&mut rng, &genome) == 1
    };
    assert!(SEEDS.map(Rng::with_seed).all(is_crossed));
}

#[test]
fn a_contig_does_not_follow_mates_into_a_tandem_repeat() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let array = random(&mut rng, 150).repeat(20);
        let genome = around(&mut rng, &[&array]);
        let contigs = contigs(&Sequencer::USUAL.pairs(&mut rng, &genome), &options(K));
        assert!(contigs[1].len() > 1900 && contigs[0].len() < 2010 + Sequencer::USUAL.read_len);
    }
}

#[test]
fn a_gap_in_the_coverage_of_kmers_is_bridged() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let genome = random(&mut rng, 6000);
        let mut pairs = Sequencer { error_spacing: usize::MAX, ..Sequencer::USUAL }.pairs(&mut rng, &genome);
        // Reads still cover every base, but none holds a whole k-mer around these 40.
        pairs.retain(|pair| pair.iter().all(|read| !occurs_in(&genome[3000..3040], read)));
        let as_single_reads = sequences(&assemble(&Reads::from_letters(pairs.concat()), &options(K)).contigs);
        assert!(as_single_reads[0].len() < 3100);
        let joined = contigs(&pairs, &options(K));
        assert!(joined[0].len() > 5900 && occurs_in(&joined[0], &genome));
    }
}

/// Assembles a genome in which only a single read covers the `dip` bases from 3,000 on, and so many `before` them, which hold no k-mer.
/// Its mate lies before the dip, and other pairs span it. Gives the length of the longest contig.
fn across_a_dip(rng: &mut Rng, before: usize, dip: usize, options: &Options) -> usize {
    let genome = random(rng, 6000);
    let mut pairs = Sequencer { error_spacing: usize::MAX, ..Sequencer::USUAL }.pairs(rng, &genome);
    let pair_at = |start: usize| [genome[start - 300..][..100].to_vec(), reverse_complement(&genome[start..][..100])];
    let is_in_dip = |read: &Letters| (3000 - 19..3000 + dip).any(|at| occurs_in(&genome[at..][..20], read));
    pairs.retain(|pair| !pair.iter().any(is_in_dip));
    pairs.extend([2899, 2900, 3000 - before, 3000 + dip, 3001 + dip].map(pair_at));
    let contigs = contigs(&pairs, options);
    assert!(contigs.iter().all(|contig| occurs_in(contig, &genome)));
    contigs[0].len()
}

#[test]
fn one_read_carries_a_contig_across_a_short_dip_but_not_across_a_long_one() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        // The default's first round has k-mers of 25 bases.
        for (before, options) in [25, 20].into_iter().zip(with_k_and_by_default()) {
            assert!(across_a_dip(&mut rng, before, 12, &options) > 5900);
            assert!(across_a_dip(&mut rng, before, 30, &options) < 3100);
        }
    }
}

#[test]
fn reads_that_overlap_by_less_than_a_seed_close_a_gap_that_pairs_span() {
    for (mut rng, overlap) in SEEDS.map(Rng::with_seed).flat_map(|rng| [(rng.clone(), 11), (rng, 7)]) {
        let genome = random(&mut rng, 6000);
        let mut pairs = Sequencer { error_spacing: usize::MAX, ..Sequencer::USUAL }.pairs(&mut rng, &genome);
        let pair_at =
            |start: usize| [genome[start - 300..][..100].to_vec(), reverse_complement(&genome[start..][..100])];
        pairs.retain(|pair| pair.iter().all(|read| !(2981..3000).any(|at| occurs_in(&genome[at..][..20], read))));
        pairs.extend([2899, 2900, 3000 - overlap, 3001 - overlap].map(pair_at));
        for contigs in with_k_and_by_default().map(|options| contigs(&pairs, &options)) {
            assert!(contigs.iter().all(|contig| occurs_in(contig, &genome)));
            assert_eq!(contigs[0].len() > 5900, overlap == 11);
        }
    }
}

#[test]
fn one_mate_leads_into_the_next_anchor_only_if_another_has_entered_it_too() {
    for (mut rng, entered) in SEEDS.map(Rng::with_seed).flat_map(|rng| [(rng.clone(), 30), (rng, 10)]) {
        // The next anchor begins with the last K - 1 bases of the repeat, at 2,110.
        let repeat = random(&mut rng, 150);
        let mut genome = around(&mut rng, &[&repeat, &repeat, &repeat]);
        for (copy, letter) in b"ACG".iter().enumerate() {
            (genome[1999 + 2150 * copy], genome[2150 + 2150 * copy]) = (*letter, *letter);
        }
        let sequencer = Sequencer { error_spacing: usize::MAX, ..Sequencer::USUAL };
        let pair_to = |end: usize| [genome[end - 400..][..100].to_vec(), reverse_complement(&genome[end - 100..end])];
        let mut pairs = sequencer.pairs(&mut rng, &genome[2300..]);
        let ends = (400..=2100).step_by(5).chain((2510..2800).step_by(5));
        pairs.extend(ends.chain([2110 + entered, 2180]).map(pair_to));
        let contigs = contigs(&pairs, &options(K));
        assert!(contigs.iter().all(|contig| occurs_in(contig, &genome)));
        assert_eq!(contigs.iter().any(|contig| occurs_in(&genome[1900..2300], contig)), entered == 30);
    }
}

#[test]
fn chimeric_pairs_and_their_duplicates_make_no_join() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let repeat = random(&mut rng, 60);
        let (left, right) =
            ([random(&mut rng, 3000), repeat.clone()].concat(), [repeat, random(&mut rng, 3000)].concat());
        // A read with an error would pass the filter below.
        let exact = Sequencer { error_spacing: usize::MAX, ..Sequencer::USUAL };
        let mut pairs = [Sequencer::USUAL.pairs(&mut rng, &left), exact.pairs(&mut rng, &right)].concat();
        // One fragment joins the end of one chromosome to the start of the other, and is amplified fifty times.
        let chimera = [left[2700..2800].to_vec(), reverse_complement(&right[35..135])];
        pairs.extend(std::iter::repeat_n(chimera, 50));
        // The repeat itself is read only from the left, so the graph does not join the chromosomes either.
        pairs.retain(|pair| pair.iter().all(|read| !occurs_in(&right[20..62], read)));
        let contigs = contigs(&pairs, &options(K));
        assert!(contigs.iter().all(|contig| occurs_in(contig, &left) || occurs_in(contig, &right)));
        assert_eq!(contigs.iter().filter(|contig| contig.len() > 2500).count(), 2, "a chromosome is missing");
    }
}

/// Checks that two molecules stay apart, of which one ends in the `shared` bases that the other begins with. A chimeric fragment that
/// passes from one into the other comes so many times.
fn assert_molecules_stay_apart(rng: &mut Rng, shared: usize, chimeras: usize) {
    let both = random(rng, 6000);
    let pair = |fragment: &[u8]| [fragment[..100].to_vec(), reverse_complement(&fragment[fragment.len() - 100..])];
    let mut pairs = vec![pair(&both[2700..3100]); chimeras];
    for molecule in [&both[..3000 + shared], &both[3000..]] {
        pairs.extend(Sequencer::USUAL.pairs(rng, molecule));
        let at_ends = [380, 400, 420].into_iter().flat_map(|len| [&molecule[..len], &molecule[molecule.len() - len..]]);
        pairs.extend(at_ends.map(pair));
    }
    for options in with_k_and_by_default() {
        assert_eq!(Vec::from_iter(contigs(&pairs, &options).iter().map(Vec::len)), [3000 + shared, 3000]);
    }
}

#[test]
fn molecules_that_share_up_to_fifteen_bases_at_their_ends_are_not_joined() {
    for (mut rng, shared) in SEEDS.map(Rng::with_seed).zip((12..=15).cycle()) {
        assert_molecules_stay_apart(&mut rng, shared, 0);
    }
}

#[test]
fn a_chimeric_pair_and_its_duplicates_join_no_ends_that_do_not_overlap() {
    for (mut rng, shared) in SEEDS.map(Rng::with_seed).zip(0..8) {
        assert_molecules_stay_apart(&mut rng, shared, 50);
    }
}

#[test]
fn a_circle_with_repeats_is_written_once_round() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let repeat = random(&mut rng, 200);
        let circle = around(&mut rng, &[&repeat, &repeat]);
        let turns = circle.repeat(8);
        let contigs = contigs(&Sequencer { coverage: 5, ..Sequencer::USUAL }.pairs(&mut rng, &turns), &options(K));
        assert!((circle.len()..circle.len() + K).contains(&contigs[0].len()) && occurs_in(&contigs[0], &turns));
    }
}

#[test]
fn circles_are_marked_and_written_without_extensions() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let (plain, repeat) = (random(&mut rng, 3000), random(&mut rng, 200));
        let (with_repeats, linear) = (around(&mut rng, &[&repeat, &repeat]), random(&mut rng, 9000));
        let mut pairs = Sequencer::USUAL.pairs(&mut rng, &linear);
        for circle in [&plain, &with_repeats] {
            pairs.extend(Sequencer { coverage: 5, ..Sequencer::USUAL }.pairs(&mut rng, &circle.repeat(8)));
        }
        let table = String::from_utf8(assemble(&Reads::from_pairs(pairs), &options(K)).table.unwrap()).unwrap();
        let rows: Vec<Vec<_>> = table.lines().skip(1).map(|line| line.split('\t').collect()).collect();
        assert_eq!([rows[0][4], rows[1][4], rows[2][4]], ["no", "yes", "yes"], "{table}");
        assert_eq!(rows[2][1], (plain.len() + K - 1).to_string());
    }
}

#[test]
fn alleles_are_collapsed_unless_they_are_to_be_kept() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let one = random(&mut rng, 20_000);
        let (other, half) = (mutated(&mut rng, &one, 400), Sequencer { coverage: 20, ..Sequencer::USUAL });
        let pairs = [half.pairs(&mut rng, &one), half.pairs(&mut rng, &other)].concat();
        let total = |contigs: &[Letters]| contigs.iter().map(Vec::len).sum::<usize>();
        let collapsed = contigs(&pairs, &options(K));
        assert!(collapsed[0].len() > 10_000 && total(&collapsed) < 21_000);
        let kept = contigs(&pairs, &Options { haplotypes: Haplotypes::Keep, ..options(K) });
        assert!(kept.len() > 20 && total(&kept) > 21_000);
    }
}

#[test]
fn a_heterozygous_stretch_of_an_inbred_polyploid_is_collapsed_and_the_subgenomes_are_not() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let (one, island) = (random(&mut rng, 100_000), random(&mut rng, 15_000));
        let (other, allele) = (mutated(&mut rng, &one, 40), mutated(&mut rng, &island, 150));
        let mut read = |letters, coverage| {
            Sequencer { coverage, error_spacing: usize::MAX, ..Sequencer::USUAL }.pairs(&mut rng, letters)
        };
        let pairs = [read(&one, 40), read(&other, 40), read(&island, 20), read(&allele, 20)].concat();
        let contigs = contigs(&pairs, &options(K));
        // At the very ends of a chromosome the coverage tapers, so that subgenomes look like alleles.
        let is_inbred = |contig: &Letters| {
            let inner = &contig[contig.len() / 20..contig.len() * 19 / 20];
            occurs_in(inner, &one) || occurs_in(inner, &other)
        };
        let (inbred, collapsed): (Vec<_>, Vec<_>) = contigs.into_iter().partition(is_inbred);
        assert!(inbred.concat().len() > 195_000);
        assert!(collapsed[0].len() > 12_000 && collapsed.concat().len() < 16_000, "{}", collapsed[0].len());
    }
}

#[test]
fn what_only_one_haplotype_has_is_in_the_contigs_or_the_alternates() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let (mut one, half) = (random(&mut rng, 20_000), Sequencer { coverage: 20, ..Sequencer::USUAL });
        let mut other = mutated(&mut rng, &one, 400);
        let own = [2000, 3000].map(|len| random(&mut rng, len));
        one.splice(10_000..10_000, own[0].clone());
        other.splice(10_000..10_000, own[1].clone());
        let pairs = [half.pairs(&mut rng, &one), half.pairs(&mut rng, &other)].concat();
        let assembly = assemble(&Reads::from_pairs(pairs), &options(K));
        let [contigs, alternates] = [assembly.contigs, assembly.alternates.unwrap()].map(|text| sequences(&text));
        let written = [&contigs[..], &alternates[..]].concat().join(&b'N');
        let pieces = || own.iter().flat_map(|own| own.chunks(100));
        assert!(pieces().filter(|piece| occurs_in(piece, &written)).count() >= 48);
        // The others are the alleles of single substitutions.
        assert!(alternates.iter().map(Vec::len).filter(|&len| len != 2 * K - 1).sum::<usize>() < 5000);
    }
}

#[test]
fn an_allele_with_as_many_kmers_as_a_contig_has_bases_is_an_alternate() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let (mut one, half) = (random(&mut rng, 20_000), Sequencer { coverage: 20, ..Sequencer::USUAL });
        let (mut other, own) = (mutated(&mut rng, &one, 400), [230, 230].map(|len| random(&mut rng, len)));
        one.splice(10_000..10_000, own[0].clone());
        other.splice(10_000..10_000, own[1].clone());
        let pairs = [half.pairs(&mut rng, &one), half.pairs(&mut rng, &other)].concat();
        let assembly = assemble(&Reads::from_pairs(pairs), &Options { min_contig_len: 250, ..options(K) });
        let written = [assembly.contigs, assembly.alternates.unwrap()].concat();
        assert!(own.iter().all(|own| occurs_in(own, &written)));
    }
}

#[test]
fn faint_relatives_do_not_break_deep_sequence() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        // Pieces of a plastid lie in another genome too, slightly changed and at a sixth of the depth.
        let plastid = random(&mut rng, 30_000);
        let pieces = [4000, 12_000, 21_000].map(|at| mutated(&mut rng, &plastid[at..at + 3000], 1000));
        let other = around(&mut rng, &pieces.each_ref().map(|piece| &piece[..]));
        let read = |rng: &mut Rng, letters, coverage| Sequencer { coverage, ..Sequencer::USUAL }.pairs(rng, letters);
        let pairs = [read(&mut rng, &plastid, 90), read(&mut rng, &other, 15)].concat();
        let contigs = contigs(&pairs, &options(K));
        assert!(contigs[0].len() > 29_000 && occurs_in(&contigs[0], &plastid), "{}", contigs[0].len());
    }
}

#[test]
fn subgenomes_two_percent_apart_are_neither_collapsed_nor_mixed() {
    for mut rng in SEEDS.map(Rng::with_seed) {
        let one = random(&mut rng, 20_000);
        let other = mutated(&mut rng, &one, 50);
        let pairs = [Sequencer::USUAL.pairs(&mut rng, &one), Sequencer::USUAL.pairs(&mut rng, &other)].concat();
        let contigs = contigs(&pairs, &Options { ks: Vec::new(), ..options(K) });
        assert!(contigs.iter().map(Vec::len).sum::<usize>() > 39_000 && contigs[0].len() > 5000);
        assert!(contigs.iter().all(|contig| occurs_in(contig, &one) || occurs_in(contig, &other)));
    }
}

#[test]
fn mates_that_do_not_face_each_other_are_assembled_as_single_reads() {
    let rng = &mut Rng::with_seed(1);
    let repeat = random(rng, 250);
    let genome = around(rng, &[&repeat, &repeat]);
    let inward = Sequencer::USUAL.pairs(rng, &genome);
    let outward = inward.iter().map(|pair| pair.clone().map(|read| reverse_complement(&read))).collect();
    let unrelated =
        inward.iter().zip(inward.iter().cycle().skip(1)).map(|(a, b)| [a[0].clone(), b[1].clone()]).collect();
    let options = Options { ks: Vec::new(), ..options(K) };
    for pairs in [outward, unrelated] as [Vec<Pair>; 2] {
        assert!(
            contigs(&pairs, &options) == sequences(&assemble(&Reads::from_letters(pairs.concat()), &options).contigs)
        );
    }
    assert!(contigs(&inward, &options)[0].len() > 6000);
}
