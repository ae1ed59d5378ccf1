//! Molecules that are put together letter by letter, and are read by HiFi alone.

use serde_json::{Value, json};

use super::{Sample, both_strands, share_found};
use crate::common::reverse_complement;

const READ: usize = 9000;

impl Sample {
    /// Reads each linear molecule and each circle so many times, assembles the reads as the reference does, and gives `run.json`.
    fn assemble_hifi(&mut self, linear: &[(&str, usize)], circles: &[(&str, usize)], options: &str) -> Value {
        let mut reads = Vec::new();
        linear.iter().for_each(|&(letters, depth)| reads.extend(self.long_reads(letters, READ, depth)));
        circles.iter().for_each(|&(letters, depth)| reads.extend(self.long_reads(&letters.repeat(depth), READ, 1)));
        self.write_long_reads(&reads);
        self.sandbox.run(&format!("assemble --nodes 3 -t 3 --force -o out {options} long.fa"));
        self.sandbox.run(&format!("reference -t 3 --force -o expected {options} long.fa"));
        self.sandbox.assert_same("out", "expected", options);
        self.sandbox.json("out/run.json")
    }

    /// The lengths of the contigs, rounded to 10 kb.
    fn contig_lengths(&self) -> Vec<usize> {
        self.sequences("out/contigs.fa").iter().map(|it| (it.len() + 5000) / 10_000 * 10_000).collect()
    }
}

#[test]
fn a_contig_under_the_least_length_is_an_alternate() {
    let mut sample = Sample::new(1);
    let (chromosome, plasmid) = (sample.random(100_000), sample.random(30_000));
    sample.assemble_hifi(&[(&chromosome, 20)], &[(&plasmid, 25)], "--min-contig-len 50000");
    assert_eq!(sample.contig_lengths(), [100_000]);
    assert!(share_found(&[plasmid], &sample.sequences("out/alternates.fa")) > 0.99);
}

#[test]
fn circles_of_other_depths_that_share_a_repeat_stay_apart() {
    let mut sample = Sample::new(2);
    let [first, second] = [(); 2].map(|()| sample.random(20_000));
    let chromosome = sample.random(200_000) + &first + &sample.random(180_000);
    let [one, two, three] =
        [(50_000, &first), (60_000, &second), (70_000, &second)].map(|it| sample.random(it.0) + it.1);
    let run = sample.assemble_hifi(&[(&chromosome, 20)], &[(&one, 200), (&two, 50), (&three, 400)], "");
    assert_eq!((sample.contig_lengths(), &run["hifi"]["circles"]), (vec![400_000, 90_000, 80_000, 70_000], &json!(3)));
}

#[test]
fn a_plastid_whose_recurring_errors_are_as_deep_as_the_genome_is_one_circle() {
    let mut sample = Sample::new(8);
    let (chromosome, repeat) = (sample.random(400_000), sample.random(15_000));
    let plastid = [sample.random(60_000), repeat.clone(), sample.random(10_000), reverse_complement(&repeat)].concat();
    let misread = sample.mutated(&plastid, 8000);
    let run = sample.assemble_hifi(&[(&chromosome, 20)], &[(&plastid, 130), (&misread, 30)], "");
    assert_eq!((sample.contig_lengths(), &run["hifi"]["circles"]), (vec![400_000, 100_000], &json!(1)));
}

#[test]
fn three_close_subgenomes_stay_and_two_are_asked_about() {
    let mut sample = Sample::new(3);
    let ancestor = sample.random(200_000);
    let [a, b, d] = [(); 3].map(|()| sample.mutated(&ancestor, 300));
    let mut outcome = |molecules: &[&str], options: &str| {
        let run = sample.assemble_hifi(&Vec::from_iter(molecules.iter().map(|&it| (it, 20))), &[], options);
        (sample.contig_lengths().len(), run["warning_codes"].clone())
    };
    assert_eq!(outcome(&[&a, &b, &d], ""), (3, json!([])));
    assert_eq!(outcome(&[&a, &b], ""), (1, json!(["doubtful-ploidy"])));
    assert_eq!(outcome(&[&a, &b], "--copy-depth 20"), (2, json!([])));
    assert_eq!(outcome(&[&a, &b], "--copy-depth 40"), (1, json!([])));
}

#[test]
fn a_duplication_at_the_end_of_a_chromosome_joins_it_to_no_other() {
    let mut sample = Sample::new(4);
    let duplication = sample.random(150_000);
    let one = sample.random(450_000) + &duplication;
    let two = sample.mutated(&duplication, 150) + &sample.random(250_000);
    let [other_one, other_two] = [&one, &two].map(|it| sample.mutated(it, 500));
    sample.assemble_hifi(&[(&one, 18), (&other_one, 18), (&two, 18), (&other_two, 18)], &[], "");
    assert_eq!(sample.contig_lengths(), [600_000, 400_000]);
}

#[test]
fn each_alternate_says_about_where_it_belongs() {
    let mut sample = Sample::new(7);
    let one = sample.random(700_000);
    for differing in [vec![(0, 700_000)], vec![(100_000, 105_000), (300_000, 500_000)]] {
        let mut other = one.clone();
        differing.iter().for_each(|&(from, to)| other.replace_range(from..to, &sample.mutated(&one[from..to], 300)));
        sample.assemble_hifi(&[(&one, 18), (&other, 18)], &[], "");
        let (text, contigs) = (sample.sandbox.read("out/alternates.fa"), sample.sequences("out/contigs.fa"));
        let alternates = sample.sequences("out/alternates.fa");
        assert_eq!((contigs.len(), alternates.len()), (1, differing.len()));
        for (header, letters) in text.lines().step_by(2).zip(alternates) {
            let tag = |name: &str| header.split(' ').find_map(|it| it.strip_prefix(name)).expect(header);
            let letters = if tag("ST:A:") == "-" { reverse_complement(&letters) } else { letters };
            let begin =
                (0..).find_map(|at| contigs[0].find(&letters[at..at + 40]).map(|it| it.saturating_sub(at))).unwrap();
            let is_near = |name: &str, place: usize| tag(name).parse::<usize>().unwrap().abs_diff(place) < 9000;
            assert!(
                tag("CT:Z:") == "ctg1" && is_near("BG:i:", begin) && is_near("EN:i:", begin + letters.len()),
                "{header}: {begin}"
            );
        }
    }
}

#[test]
fn an_array_of_equal_units_leaves_no_contig_within_another() {
    let mut sample = Sample::new(6);
    let chromosome = [sample.random(100_000), sample.random(5000).repeat(60), sample.random(100_000)].concat();
    sample.assemble_hifi(&[(&chromosome, 25)], &[], "");
    let contigs = sample.sequences("out/contigs.fa");
    let holders = |contig: &String| both_strands(&contigs).iter().filter(|it| it.contains(contig)).count();
    assert!(contigs.len() <= 4 && contigs.iter().all(|it| holders(it) == 1), "{:?}", sample.contig_lengths());
}

#[test]
fn no_contig_passes_through_an_array_of_equal_units() {
    let mut sample = Sample::new(9);
    let arrays = [(2500, 8), (5000, 4), (5000, 60), (12_000, 10), (25_000, 8)]
        .map(|(len, units)| sample.random(len).repeat(units));
    let chromosomes = arrays.map(|array| [sample.random(90_000), array, sample.random(90_000)].concat());
    sample.assemble_hifi(&chromosomes.each_ref().map(|it| (&it[..], 25)), &[], "");
    let contigs = both_strands(&sample.sequences("out/contigs.fa"));
    for chromosome in &chromosomes {
        let holder = |at: usize| contigs.iter().position(|it| it.contains(&chromosome[at..at + 100])).unwrap();
        assert_ne!(holder(80_000), holder(chromosome.len() - 80_000), "{}", chromosome.len());
    }
}

#[test]
fn deep_reads_take_the_place_of_short_ones_only_if_they_have_all_that_those_have() {
    let mut sample = Sample::new(10);
    let [host, symbiont, plasmid] = [150_000, 40_000, 4000].map(|len| sample.random(len));
    let variety = sample.mutated(&host, 1000);
    sample.read(&host, 25);
    let are_alone = |sample: &mut Sample, molecules: &[(&str, usize)]| {
        let reads = Vec::from_iter(molecules.iter().flat_map(|it| sample.long_reads(it.0, READ, it.1)));
        sample.write_long_reads(&reads);
        let run = sample.assemble("--long-reads long.fa");
        sample.assert_same_as_reference("--long-reads long.fa");
        !run["hifi"].is_null()
    };
    assert!(are_alone(&mut sample, &[(&host, 20)]));
    assert!(!are_alone(&mut sample, &[(&variety, 20)]));
    assert!(!are_alone(&mut sample, &[(&host, 6), (&symbiont, 60)]));
    sample.read_circle(&plasmid, 100);
    assert!(!are_alone(&mut sample, &[(&host, 20)]));
    assert!(share_found(&[plasmid], &sample.written()) > 0.99);
}

#[test]
fn both_alleles_of_each_lone_variant_are_written() {
    let mut sample = Sample::new(11);
    let flanks = [(); 13].map(|()| sample.random(40_000));
    let variants = [["GAACT", "GACCT"], ["CGGGGT", "CGGGT"], ["ACGTA", "ACATA"]];
    let [one, other] =
        [0, 1].map(|allele| String::from_iter((0..13).map(|at| flanks[at].clone() + variants[at % 3][allele])));
    sample.assemble_hifi(&[(&one, 20), (&other, 20)], &[], "");
    let written = both_strands(&sample.written());
    for (at, allele) in (0..12).flat_map(|at| variants[at % 3].map(|allele| (at, allele))) {
        let letters = [&flanks[at][39_970..], allele, &flanks[at + 1][..30]].concat();
        assert!(written.iter().any(|it| it.contains(&letters)), "{allele} of variant {at}");
    }
    let (text, contig) = (sample.sandbox.read("out/alternates.fa"), &sample.sequences("out/contigs.fa")[0]);
    let short = Vec::from_iter(
        text.lines().step_by(2).zip(sample.sequences("out/alternates.fa")).filter(|it| it.1.len() < 1000),
    );
    assert!(short.len() >= 8, "{text}");
    for (header, letters) in short {
        let tag = |name: &str| header.split(' ').find_map(|it| it.strip_prefix(name)).expect(header);
        let letters = if tag("ST:A:") == "-" { reverse_complement(&letters) } else { letters };
        let [begin, end] = ["BG:i:", "EN:i:"].map(|name| tag(name).parse::<usize>().unwrap());
        assert!(
            contig[begin - 1..].starts_with(&letters[..30]) && contig[..end].ends_with(&letters[letters.len() - 30..]),
            "{header}"
        );
    }
}

#[test]
fn both_alleles_are_written_where_a_variant_moves_a_cut() {
    let mut sample = Sample::new(13);
    let flanks = [(); 400].map(|()| sample.random(700));
    let [one, other] = ["GAACT", "GACCT"].map(|allele| flanks.join(allele));
    sample.assemble_hifi(&[(&one, 25), (&other, 25)], &[], "");
    let written = both_strands(&sample.written()).join("N");
    for (two, allele) in flanks[20..380].windows(2).flat_map(|two| ["GAACT", "GACCT"].map(|allele| (two, allele))) {
        let letters = [&two[0][680..], allele, &two[1][..20]].concat();
        assert!(written.contains(&letters), "{letters}");
    }
}

#[test]
fn the_graph_links_all_flanks_of_a_repeat_of_three_copies() {
    let mut sample = Sample::new(14);
    let repeat = sample.random(40_000);
    let chromosomes = [(); 3].map(|()| [sample.random(100_000), repeat.clone(), sample.random(100_000)].concat());
    sample.assemble_hifi(&chromosomes.each_ref().map(|it| (&it[..], 25)), &[], "--gfa");
    let graph = sample.sandbox.read("out/graph.gfa");
    let links = Vec::from_iter(graph.lines().filter(|it| it.starts_with('L')));
    assert!(links.len() == 6 && links.iter().all(|it| it.contains("7_1\t")), "{links:?}");
}

#[test]
fn the_graph_links_the_contigs_at_a_long_repeat_and_closes_a_circle() {
    let mut sample = Sample::new(12);
    let (repeat, circle) = (sample.random(40_000), sample.random(30_000));
    let [one, two] = [(); 2].map(|()| [sample.random(150_000), repeat.clone(), sample.random(150_000)].concat());
    sample.assemble_hifi(&[(&one, 25), (&two, 25)], &[(&circle, 25)], "--gfa");
    let (graph, contigs) = (sample.sandbox.read("out/graph.gfa"), sample.sequences("out/contigs.fa"));
    let links = Vec::from_iter(graph.lines().filter(|it| it.starts_with('L')).map(|it| Vec::from_iter(it.split('\t'))));
    let strand = |fields: &[&str]| {
        let letters = &contigs[fields[0][1..].strip_suffix("_1").unwrap().parse::<usize>().unwrap() - 1];
        if fields[1] == "-" { reverse_complement(letters) } else { letters.clone() }
    };
    assert_eq!(links.len(), 5, "{links:?} among {:?}", sample.contig_lengths());
    for link in links {
        let (from, to) = (strand(&link[1..]), strand(&link[3..]));
        let is_circle = link[5] == "0M" && from == to && from.len() == circle.len();
        assert!(is_circle || from[from.len() - READ..].contains(&to[..100]), "{link:?}");
    }
}

#[test]
fn an_error_that_recurs_is_no_alternate_and_what_two_reads_spell_is_in_lower_case() {
    let mut sample = Sample::new(5);
    let chromosome = sample.random(300_000);
    let misread = sample.mutated(&chromosome, 60_000);
    let run = sample.assemble_hifi(&[(&chromosome, 34), (&misread, 6)], &[], "");
    assert_eq!((sample.contig_lengths(), &run["alternate_bases"]), (vec![300_000], &json!(0)));
    assert!(!sample.sandbox.read("out/contigs.fa").lines().nth(1).unwrap().contains(char::is_lowercase));

    let bridge = |from: usize| chromosome[from..from + 9000].to_owned();
    let sides = [&chromosome[..100_000], &chromosome[102_000..200_000]].map(|it| sample.long_reads(it, READ, 20));
    sample.write_long_reads(&[sides.concat(), vec![bridge(96_000), bridge(97_000)]].concat());
    sample.sandbox.run("assemble --nodes 2 -t 2 --force -o out long.fa");
    sample.sandbox.run("reference -t 2 --force -o expected long.fa");
    sample.sandbox.assert_same("out", "expected", "two reads across a gap");
    let lower = sample.sandbox.read("out/contigs.fa").lines().nth(1).unwrap().matches(char::is_lowercase).count();
    assert!(sample.contig_lengths() == [200_000] && (2000..4000).contains(&lower), "{lower}");
}
