//! The threshold of presence that `count` chooses for samples whose spectrum misleads.

use fastrand::Rng;

use crate::common::{Sandbox, random_letters};

/// Changes about one base in so many.
fn mutated(rng: &mut Rng, letters: &str, one_in: u32) -> String {
    let other = |rng: &mut Rng, letter| "ACGT".chars().filter(|&it| it != letter).nth(rng.usize(..3)).unwrap();
    letters.chars().map(|letter| if rng.u32(..one_in) == 0 { other(rng, letter) } else { letter }).collect()
}

fn reads(rng: &mut Rng, genome: &str, length: usize, depth: usize, one_error_in: u32) -> String {
    let read = |_| {
        let start = rng.usize(..=genome.len() - length);
        format!(">r\n{}\n", mutated(rng, &genome[start..start + length], one_error_in))
    };
    (0..genome.len() * depth / length).map(read).collect()
}

fn contigs(mut genome: &str, mut length: impl FnMut() -> usize) -> String {
    let mut fasta = String::new();
    while !genome.is_empty() {
        let contig;
        (contig, genome) = genome.split_at(length().min(genome.len()));
        fasta += &format!(">c\n{contig}\n");
    }
    fasta
}

fn as_fastq(fasta: &str) -> String {
    let record = |letters: &str| format!("@r\n{letters}\n+\n{}\n", "I".repeat(letters.len()));
    fasta.lines().skip(1).step_by(2).map(record).collect()
}

/// Gives the threshold, and whether there was a warning.
fn count(fasta: &str, options: &str) -> (u64, bool) {
    let sandbox = Sandbox::new();
    sandbox.write("input.fa", fasta);
    sandbox.run(&format!("count --nodes 2 -t 2 --batch-size 300K {options} -o table input.fa"));
    let run = sandbox.json("table/run.json");
    (run["auto_min_count"].as_u64().unwrap(), run["warnings"] != serde_json::json!([]))
}

#[test]
fn noisy_reads_of_a_few_kilobases_are_no_assembly_though_they_have_contaminants() {
    let rng = &mut Rng::with_seed(1);
    let genome = random_letters(rng, 100_000);
    for (length, depth, one_error_in) in [(3000, 30, 100), (1000, 30, 100), (2000, 50, 33)] {
        let own = reads(rng, &genome, length, depth, one_error_in);
        // At 1x, the other sequence is just as well a nucleus beside its plastid.
        let foreign = random_letters(rng, 400_000);
        let fasta = own.clone() + &reads(rng, &foreign, length, 1, one_error_in);
        assert_eq!(["--min-count 1", ""].map(|options| count(&fasta, options)), [(2, true); 2], "reads of {length}");
        let fasta = own + &contigs(&foreign, || length);
        assert!(matches!(count(&fasta, "--min-count 1"), (3.., false)), "reads of {length}");
        assert!(matches!(count(&fasta, ""), (3.., false)), "reads of {length}");
    }
}

#[test]
fn a_few_long_reads_do_not_make_an_assembly_of_thin_short_ones() {
    let rng = &mut Rng::with_seed(2);
    let genome = random_letters(rng, 100_000);
    let short = reads(rng, &genome, 150, 6, 200);
    for long in
        [format!(">r\n{}\n", &genome[..5000]), reads(rng, &genome, 5000, 3, 33), reads(rng, &genome, 5000, 7, 20)]
    {
        assert_eq!(count(&(long + &short), "--min-count 1").0, 2);
    }
}

#[test]
fn an_assembly_of_very_short_contigs_is_still_one() {
    let rng = &mut Rng::with_seed(3);
    let contigs = String::from_iter((100..650).map(|bases| format!(">c\n{}\n", random_letters(rng, bases))));
    assert_eq!(count(&contigs, "--min-count 1"), (1, false));
}

#[test]
fn the_repeats_of_a_thinly_read_genome_do_not_set_its_threshold() {
    let rng = &mut Rng::with_seed(4);
    let family = random_letters(rng, 4000);
    let genome = String::from_iter((0..100).map(|_| random_letters(rng, 2000) + &mutated(rng, &family, 200)));
    for depth in [1, 3] {
        assert_eq!(count(&reads(rng, &genome, 150, depth, 500), ""), (2, true), "at {depth}x");
    }
    // Most k-mers of very deep reads lie below the threshold too, but those are errors.
    assert!(matches!(count(&reads(rng, &family, 150, 600, 100), ""), (5.., false)));
}

#[test]
fn the_genes_of_a_thinly_read_plant_of_young_repeats_are_no_trace() {
    let rng = &mut Rng::with_seed(19);
    let families = [(); 16].map(|()| random_letters(rng, 4000));
    let mut genome = String::new();
    for _ in 0..25 {
        genome += &random_letters(rng, 5000);
        families.iter().for_each(|family| genome += &mutated(rng, family, 2000));
    }
    assert_eq!(count(&reads(rng, &genome, 150, 3, 500), ""), (2, true));
}

#[test]
fn the_errors_of_reads_that_are_given_twice_are_not_present() {
    let rng = &mut Rng::with_seed(5);
    let genome = random_letters(rng, 50_000);
    let [first, second] = [(); 2].map(|()| reads(rng, &genome, 150, 15, 300));
    for (fasta, times) in [(first.repeat(2), 2), (first.repeat(3), 3), (first.repeat(2) + &second, 2)] {
        let (threshold, has_warning) = count(&fasta, "");
        assert!((times + 1..=5 * times).contains(&threshold) && has_warning, "{threshold}");
    }
    assert!(matches!(count(&(first + &second), ""), (3..=7, false)));
}

#[test]
fn very_noisy_reads_are_no_assembly_though_their_k_mers_are_shallow() {
    let rng = &mut Rng::with_seed(6);
    let genome = random_letters(rng, 100_000);
    for (depth, one_error_in) in [(30, 17), (40, 13), (15, 20)] {
        assert_eq!(count(&reads(rng, &genome, 10_000, depth, one_error_in), "--min-count 1").0, 2, "at {depth}x");
    }
}

#[test]
fn low_qualities_tell_thin_noisy_reads_from_the_contigs_of_a_polyploid() {
    let rng = &mut Rng::with_seed(7);
    let genome = random_letters(rng, 50_000);
    let noisy = reads(rng, &genome, 2000, 6, 33);
    let polyploid = contigs(&String::from_iter((0..4).map(|_| mutated(rng, &genome, 33))), || 2000);
    for (fasta, scores, threshold) in
        [(&noisy, "+5,-", 2), (&noisy, "~Z~I", 2), (&polyploid, "+5,-", 2), (&polyploid, "~Z~I", 1)]
    {
        let record = |letters| format!("@r\n{letters}\n+\n{}\n", scores.repeat(500));
        assert_eq!(
            count(&String::from_iter(fasta.lines().skip(1).step_by(2).map(record)), "--min-count 1").0,
            threshold
        );
    }
}

#[test]
fn mates_that_overlap_are_no_copies() {
    let rng = &mut Rng::with_seed(8);
    let genome = random_letters(rng, 200_000);
    let first = reads(rng, &genome, 150, 1, 300);
    let mate = |letters| format!(">r\n{}\n", crate::common::reverse_complement(letters));
    let second = String::from_iter(first.lines().skip(1).step_by(2).map(mate));
    assert_eq!(count(&(first + &second), "").0, 2);
}

#[test]
fn neither_many_alleles_nor_islands_of_genes_make_reads_of_an_assembly() {
    let rng = &mut Rng::with_seed(9);
    let scaffold = random_letters(rng, 300_000);
    let alleles = reads(rng, &scaffold[..100_000], 127, 1, 127);
    assert_eq!(count(&format!(">s\n{scaffold}\n{alleles}"), "--min-count 1").0, 1);

    let repeats = random_letters(rng, 40_000);
    let genome = String::from_iter((0..20).map(|_| random_letters(rng, 20_100) + &mutated(rng, &repeats, 100)));
    assert_eq!(count(&contigs(&genome, || 2000), "--min-count 1").0, 1);
}

#[test]
fn no_contig_need_be_long_for_an_assembly_to_keep_its_k_mers() {
    let rng = &mut Rng::with_seed(10);
    let (plain, family) = (random_letters(rng, 100_000), random_letters(rng, 4000));
    let hexaploid = String::from_iter((0..6).map(|_| mutated(rng, &plain[..30_000], 70)));
    let repetitive = String::from_iter((0..50).map(|_| random_letters(rng, 3000) + &mutated(rng, &family, 200)));
    for (genome, longest) in [(&plain, 500), (&hexaploid, 520), (&repetitive, 650)] {
        assert_eq!(count(&contigs(genome, || rng.usize(200..longest)), "--min-count 1").0, 1, "up to {longest}");
    }
}

#[test]
fn a_matrix_asks_for_the_threshold_of_what_may_be_contigs_or_reads() {
    let rng = &mut Rng::with_seed(11);
    let [deep, unique] = [20_000, 60_000].map(|bases| random_letters(rng, bases));
    let contaminated = reads(rng, &deep, 400, 30, 200) + &contigs(&unique, || 400);
    assert_eq!(count(&contaminated, "--min-count 1"), (1, true));
    assert!(matches!(count(&contaminated, ""), (3.., false)));
    let thin = reads(rng, &unique.repeat(2), 2000, 2, 20);
    for fasta in [contaminated, thin, contigs(&unique, || 250)] {
        let sandbox = Sandbox::new();
        sandbox.write("sheet", "a,table");
        sandbox.write("input.fa", &fasta);
        sandbox.run("count -t 2 -k 21 --min-count 1 -o table input.fa");
        let merge = "matrix -t 2 --samples sheet --force -o matrix";
        assert!(sandbox.fail(merge).contains("may be of an assembly or of reads"));
        sandbox.run(&format!("{merge} --min-count 1"));
        assert_eq!(sandbox.json("matrix/run.json")["kmers"], sandbox.json("table/run.json")["kmers"]);
    }
}

/// Whether a matrix has all k-mers of this file, or `None` if it asks for the threshold.
fn keeps_all(name: &str, text: &str) -> Option<bool> {
    let sandbox = Sandbox::new();
    sandbox.write("sheet", "a,table");
    sandbox.write(name, text);
    sandbox.run(&format!("count --nodes 2 -t 2 --min-count 1 -o table {name}"));
    let merge = "matrix -t 2 --samples sheet -o matrix";
    if sandbox.json("table/run.json")["is_in_doubt"] == true {
        assert!(sandbox.fail(merge).contains("may be of an assembly or of reads"));
        return None;
    }
    sandbox.run(merge);
    Some(sandbox.json("matrix/run.json")["kmers"] == sandbox.json("table/run.json")["kmers"])
}

#[test]
fn a_repetitive_assembly_in_short_pieces_does_not_pass_for_reads() {
    let rng = &mut Rng::with_seed(23);
    let repeat = random_letters(rng, 9001);
    let genome = String::from_iter((0..40).map(|_| random_letters(rng, 1000) + &repeat));
    assert_eq!(keeps_all("input.fa", &contigs(&genome, || 250)), None);
    assert_eq!(keeps_all("input.fa", &reads(rng, &genome[..20_000], 250, 20, 300)), Some(false));
}

#[test]
fn a_repetitive_assembly_with_qualities_does_not_pass_for_reads() {
    let rng = &mut Rng::with_seed(24);
    let family = random_letters(rng, 3000);
    let genome = String::from_iter((0..100).map(|_| random_letters(rng, 2000) + &mutated(rng, &family, 33)));
    let triploid = String::from_iter((0..3).map(|_| mutated(rng, &genome[..200_000], 70)));
    for genome in [&genome, &triploid] {
        assert_eq!(keeps_all("input.fq", &as_fastq(&contigs(genome, || 21_000))), Some(true));
    }
    let fading = as_fastq(&contigs(&genome, || 51_000)).replace("IIIIIIIIII\n", "##########\n");
    assert_eq!(keeps_all("input.fq", &fading), None);
    assert_eq!(keeps_all("input.fq", &as_fastq(&reads(rng, &genome[..200_000], 40_000, 30, 30))), Some(false));
}

#[test]
fn the_worst_of_deep_noisy_reads_do_not_pass_for_genes() {
    let rng = &mut Rng::with_seed(26);
    let genome = random_letters(rng, 100_000);
    let foreign = random_letters(rng, 200_000);
    let [good, poor, worst] =
        [(20, 50), (2, 9), (2, 5)].map(|(depth, one_in)| reads(rng, &genome, 5000, depth, one_in));
    let other_rng = &mut rng.clone();
    let deep = good.clone() + &reads(other_rng, &genome, 5000, 20, 50) + &reads(other_rng, &genome, 5000, 4, 5);
    let accurate = reads(rng, &genome.repeat(2), 5000, 12, 5000) + &reads(rng, &genome, 5000, 3, 7);
    for fasta in [good + &poor + &worst + &contigs(&foreign, || 5000), deep, accurate] {
        assert_ne!(keeps_all("input.fq", &as_fastq(&fasta)), Some(true));
    }
}

#[test]
fn reads_with_qualities_are_never_in_doubt() {
    let rng = &mut Rng::with_seed(15);
    let [genome, foreign] = [100_000, 300_000].map(|bases| random_letters(rng, bases));
    let contaminated = reads(rng, &genome[..20_000], 400, 30, 200) + &contigs(&foreign[..60_000], || 400);
    for fasta in
        [contaminated, reads(rng, &genome, 2000, 3, 20), reads(rng, &foreign, 150, 1, 300), contigs(&foreign, || 350)]
    {
        let sandbox = Sandbox::new();
        sandbox.write("input.fq", as_fastq(&fasta));
        sandbox.write("sheet", "a,table");
        sandbox.run("count --nodes 2 -t 2 -k 21 --min-count 1 -o table input.fq");
        sandbox.run("matrix -t 2 --samples sheet -o matrix");
        assert!(sandbox.json("matrix/run.json")["samples"][0]["min_count"].as_u64() > Some(1));
    }
}

#[test]
fn a_polyploid_of_nearly_only_repeats_is_an_assembly() {
    for (seed, ploidy, divergence, repeats) in [(518, 4, 0.06, 0.9), (565, 3, 0.1, 0.92)] {
        let (sandbox, age) = (Sandbox::new(), if ploidy == 4 { 0.1 } else { 0.05 });
        sandbox.run(&format!(
            "simulate -t 1 -o made --coverage 0.01 --genome-size 2M --seed {seed} --ploidy {ploidy} --divergence {divergence} \
             --transposons {repeats} --families-per-mb 5 --transposon-age {age}"
        ));
        let genome = String::from_iter(sandbox.read("made/genome.fa").lines().filter(|it| !it.starts_with('>')));
        assert_eq!(count(&contigs(&genome, || 50_000), "--min-count 1"), (1, false), "seed {seed}");
    }
}

#[test]
fn a_contaminant_makes_no_assembly_of_very_long_reads() {
    let rng = &mut Rng::with_seed(16);
    let [genome, foreign] = [150_000, 120_000].map(|bases| random_letters(rng, bases));
    let fasta = reads(rng, &genome.repeat(2), 40_000, 15, 100) + &contigs(&foreign, || 40_000);
    assert!(matches!(count(&fasta, "--min-count 1"), (3.., false)));
}

#[test]
fn thin_long_reads_keep_their_singletons_if_they_are_accurate_and_whether_or_not_their_file_is_gone() {
    let rng = &mut Rng::with_seed(18);
    let genome = random_letters(rng, 400_000);
    for (length, depth, one_error_in, threshold) in [(5000, 2, 500, 1), (2000, 3, 20, 2), (500, 2, 500, 2)] {
        let sandbox = Sandbox::new();
        sandbox.write("input.fq", as_fastq(&reads(rng, &genome, length, depth, one_error_in)));
        for is_gone in [false, true] {
            sandbox.run("count -t 2 --min-count 1 --keep-state --force --job-name a -o table input.fq");
            let run = sandbox.json("table/run.json");
            assert!(run["auto_min_count"] == threshold && run["is_in_doubt"].is_null(), "{length}, {is_gone}");
            _ = std::fs::remove_file(sandbox.path("input.fq"));
        }
    }
}

#[test]
fn a_trace_of_a_contaminant_leaves_the_threshold_of_deep_reads_as_it_is() {
    let rng = &mut Rng::with_seed(17);
    let genome = random_letters(rng, 60_000);
    for (depth, foreign, foreign_depth) in [(60, 54_000, 2), (40, 60_000, 1), (100, 45_000, 4)] {
        let foreign = random_letters(rng, foreign);
        let fasta = reads(rng, &genome, 150, depth, 300) + &reads(rng, &foreign, 150, foreign_depth, 300);
        assert!(matches!(count(&fasta, ""), (5.., false)), "at {depth}x");
    }
}

#[test]
fn a_large_contaminant_leaves_the_threshold_of_a_deep_genome_as_it_is() {
    let rng = &mut Rng::with_seed(20);
    let genome = random_letters(rng, 200_000);
    for (depth, foreign, foreign_depth) in [(40, 300_000, 2), (30, 1_000_000, 1), (40, 400_000, 3)] {
        let foreign = random_letters(rng, foreign);
        let fasta = reads(rng, &genome, 150, depth, 300) + &reads(rng, &foreign, 150, foreign_depth, 300);
        assert!(matches!(count(&fasta, ""), (5.., false)), "{depth}x and {foreign_depth}x");
    }
    // These repeats have as many solid k-mers as that genome, and the genes as few reads as its contaminant.
    let families = [(); 50].map(|()| random_letters(rng, 4000));
    let mut plant = String::new();
    for _ in 0..15 {
        plant += &random_letters(rng, 25_000);
        families.iter().for_each(|family| plant += &mutated(rng, family, 200));
    }
    assert_eq!(count(&reads(rng, &plant, 150, 3, 500), ""), (2, true));
}

#[test]
fn a_plastid_and_a_mitochondrion_are_no_genome_beside_a_contaminant() {
    let rng = &mut Rng::with_seed(25);
    let [nucleus, plastid, mitochondrion] = [1_500_000, 80_000, 200_000].map(|bases| random_letters(rng, bases));
    let fasta = [(nucleus, 1), (plastid, 100), (mitochondrion, 25)].map(|(it, depth)| reads(rng, &it, 150, depth, 500));
    assert_eq!(count(&fasta.concat(), ""), (2, true));
}

#[test]
fn thin_accurate_long_reads_keep_their_singletons_among_repeats() {
    let rng = &mut Rng::with_seed(21);
    let family = random_letters(rng, 3000);
    let genome = String::from_iter((0..100).map(|_| random_letters(rng, 2500) + &mutated(rng, &family, 40)));
    let contaminated = reads(rng, &genome[..100_000], 8000, 15, 500)
        + &reads(rng, &random_letters(&mut Rng::with_seed(22), 500_000), 8000, 1, 500);
    for (fasta, is_kept) in
        [(reads(rng, &genome, 8000, 2, 500), true), (reads(rng, &genome, 8000, 2, 30), false), (contaminated, false)]
    {
        let sandbox = Sandbox::new();
        sandbox.write("input.fq", as_fastq(&fasta));
        sandbox.run("count --nodes 2 -t 2 --min-count 1 -o table input.fq");
        assert_eq!(sandbox.json("table/run.json")["auto_min_count"] == 1, is_kept);
    }
}

#[test]
fn thin_noisy_reads_without_qualities_are_no_assembly() {
    let rng = &mut Rng::with_seed(12);
    let genome = random_letters(rng, 100_000);
    for (k, depth, one_error_in) in [(21, 10, 20), (21, 8, 25), (31, 10, 33)] {
        let fasta = reads(rng, &genome, 2000, depth, one_error_in);
        assert_eq!(count(&fasta, &format!("-k {k} --min-count 1")).0, 2, "at {depth}x");
    }
}

#[test]
fn a_deep_plastid_does_not_set_the_threshold_of_a_thin_nucleus() {
    let rng = &mut Rng::with_seed(13);
    for (nucleus, depth) in [(200_000, 40), (60_000, 40), (100_000, 25), (200_000, 300)] {
        let [nucleus, plastid] = [nucleus, 30_000].map(|bases| random_letters(rng, bases));
        let fasta = reads(rng, &nucleus, 150, 1, 500) + &reads(rng, &plastid, 150, depth, 500);
        assert_eq!(count(&fasta, ""), (2, true), "at {depth}x");
    }
}

#[test]
fn an_error_that_spoils_a_whole_read_is_no_thin_sequence() {
    let rng = &mut Rng::with_seed(14);
    let genome = random_letters(rng, 10_000);
    for (length, k) in [(50, 31), (150, 101)] {
        assert!(matches!(count(&reads(rng, &genome, length, 1000, 300), &format!("-k {k}")), (4.., false)), "k={k}");
    }
}
