//! Teams order made-up contigs as the reference does, and both get the truth.

mod sample;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use thresh_chromosomes::{Contacts, Genome, Given, Libraries, VisitBatch};
use thresh_exchange::Team;
use thresh_reads::{Batch, InputError, for_each_spelt_batch};
use thresh_reference::Record;
use thresh_reference::chromosomes::{self as reference, Chromosomes};
use thresh_rules::Options;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::chromosomes::scaffolds::complement;
use thresh_rules::warning::Code;

use crate::sample::{Sample, other_strand};

/// With these, the samples here have several regions, and their backbones a sample of the contacts.
const SMALL: Bounds = Bounds { region_ends: 30_000, backbone_contacts: 25_000 };

fn genome(team: &Team, records: &[Record], batch_letters: usize) -> Genome {
    let (file, mut batches) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
    let text = records.iter().map(|(name, letters)| [b">", name.as_bytes(), b" more\n", letters, b"\n"].concat());
    std::fs::write(&file, Vec::from_iter(text).concat()).unwrap();
    let keep = |labels, batch| {
        batches.push((labels, batch));
        Ok::<_, InputError>(())
    };
    for_each_spelt_batch(file.path(), (batch_letters, true), 1, keep).unwrap();
    let [first, end] = [0, 1].map(|end| (team.rank() + end) * batches.len() / team.size());
    Genome::of_batches(team, (first..end).collect(), |index| Ok(batches[index].clone())).unwrap()
}

fn on_team(
    nodes: usize,
    pool_bytes: u64,
    contigs: &[Record],
    given: &thresh_reference::Given,
    bounds: Bounds,
) -> Chromosomes {
    let shares = Team::run_with_pools(nodes, 2, pool_bytes, |team| {
        let totals = |batches: &Vec<Batch>| {
            batches.iter().map(Batch::summary).fold([0; 2], |[reads, bases], it| [reads + it.reads, bases + it.bases])
        };
        let scan = &|visit: &VisitBatch| {
            let all =
                given.libraries.iter().enumerate().flat_map(|(library, it)| it.iter().map(move |it| (library, it)));
            let own = all.enumerate().skip(team.rank()).step_by(nodes).collect();
            team.map(own, |(number, (library, batch))| visit(library, number, batch)).map(drop)
        };
        let libraries = Libraries { totals: given.libraries.iter().map(totals).collect(), scan };
        let contigs = genome(team, contigs, 1_000_000 / nodes.pow(3));
        let contacts = (!given.libraries.is_empty()).then(|| {
            let placed = Contacts::place(team, &contigs, &libraries).unwrap();
            let numbers = (0..placed.portions()).rev().collect();
            Contacts::restore(team, placed.summary.clone(), numbers, |it| placed.portion(it)).unwrap()
        });
        let relative = given.relative.as_ref().map(|records| genome(team, records, 70_001 * nodes));
        let given =
            Given { contacts, writes_contacts: true, relative, bounds, options: &Options::DEFAULT, announce: &|_| () };
        let (scaffolds, figures) = thresh_chromosomes::scaffold(team, &contigs, given).unwrap();
        scaffolds.iter().flat_map(|it| &it.totals).for_each(|it| assert_eq!(it.found, it.expected, "{}", it.what));
        let contacts = scaffolds.as_ref().and_then(|it| it.contacts(team).unwrap()).map(|it| it.to_vec().unwrap());
        (scaffolds.map(|it| it.texts(team).unwrap().map(|text| text.to_vec().unwrap())), figures, contacts)
    });
    assert!(shares.iter().all(|it| it.1 == shares[0].1));
    let file = |file: usize| shares.iter().flat_map(|it| it.0.as_ref().unwrap()[file].clone()).collect();
    let contacts = shares.iter().map(|it| it.2.clone()).collect::<Option<Vec<_>>>().map(|all| all.concat());
    Chromosomes { contacts, texts: shares[0].0.as_ref().map(|_| [0, 1, 2].map(file)), figures: shares[0].1.clone() }
}

/// Gives the result of the reference, once teams have made the same.
fn ordered(sample: &Sample, libraries: Vec<Vec<Batch>>, relative: Option<Vec<Record>>, bounds: Bounds) -> Chromosomes {
    let given = thresh_reference::Given { writes_contacts: !libraries.is_empty(), libraries, relative };
    let expected = reference::scaffold(&sample.contigs, &given, bounds, &Options::DEFAULT);
    for (nodes, pool_bytes) in [(1, u64::MAX), (2, 1 << 16), (5, u64::MAX)] {
        let found = on_team(nodes, pool_bytes, &sample.contigs, &given, bounds);
        assert!(found.figures == expected.figures, "the figures differ on {nodes} nodes");
        assert!(found == expected, "the texts differ on {nodes} nodes");
    }
    expected
}

/// A line of AGP that is no gap: the contig, its bases, and whether it is reversed.
type Component = (String, std::ops::Range<usize>, bool);

/// Gives the components of each scaffold, once the AGP is seen to spell the FASTA and to use each base once.
fn scaffolds(sample: &Sample, result: &Chromosomes) -> Vec<(String, Vec<Component>)> {
    let [fasta, agp, _] = result.texts.as_ref().unwrap().each_ref().map(|it| str::from_utf8(it).unwrap());
    let contigs = BTreeMap::from_iter(sample.contigs.iter().cloned());
    let mut unused = BTreeMap::from_iter(contigs.iter().map(|(name, letters)| (name, vec![true; letters.len()])));
    let lines = Vec::from_iter(agp.lines().skip(1).map(|line| Vec::from_iter(line.split('\t'))));
    let (mut all, mut text) = (Vec::new(), Vec::new());
    for lines in lines.chunk_by(|one, next| one[0] == next[0]) {
        let (mut letters, mut components) = (Vec::new(), Vec::new());
        for (part, line) in (1..).zip(lines) {
            let number = |field: usize| line[field].parse::<usize>().unwrap();
            assert_eq!((line.len(), number(1), number(3), line[4] == "W"), (9, letters.len() + 1, part, part % 2 == 1));
            if line[4] == "W" {
                let (name, bases, is_reversed) = (line[5].to_owned(), number(6) - 1..number(7), line[8] == "-");
                assert!(unused.get_mut(&name).unwrap()[bases.clone()].iter_mut().all(std::mem::take));
                let own = &contigs[&name][bases.clone()];
                letters.extend(if is_reversed { other_strand(own) } else { own.to_vec() });
                components.push((name, bases, is_reversed));
            } else {
                letters.resize(letters.len() + number(5), b'N');
            }
            assert_eq!(number(2), letters.len());
        }
        text.extend(
            [format!(">{} LN:i:{}\n", lines[0][0], letters.len()).into_bytes(), letters, b"\n".into()].concat(),
        );
        all.push((lines[0][0].to_owned(), components));
    }
    assert!(text == fasta.as_bytes() && unused.values().flatten().all(|is_unused| !is_unused));
    all
}

/// For each scaffold: its name, the one chromosome that it is, and whether it is reversed. Each must be wholly in order.
fn whole_chromosomes(sample: &Sample, result: &Chromosomes) -> Vec<(String, usize, bool)> {
    let locate = |(name, bases, is_reversed): &Component| {
        let origins = &sample.origins[name];
        let origin = &origins[usize::from((bases.start + bases.end) / 2 >= origins[0].bases.len())];
        (origin.chromosome, origin.is_reversed != *is_reversed, origin.bases.start)
    };
    let whole = scaffolds(sample, result).into_iter().map(|(name, components)| {
        let places = Vec::from_iter(components.iter().map(locate));
        let (chromosome, is_reversed, _) = places[0];
        assert!(places.iter().all(|it| (it.0, it.1) == (chromosome, is_reversed)), "{name}: {places:?}");
        assert!(places.windows(2).all(|two| (two[0].2 > two[1].2) == is_reversed), "{name}: {places:?}");
        (name, chromosome, is_reversed)
    });
    whole.collect()
}

fn usual_sample(seed: u64) -> Sample {
    Sample::new(seed, &[900_000, 700_000, 500_000], 15_000..45_000)
}

fn doubts(result: &Chromosomes, kind: &str) -> Vec<Vec<String>> {
    let lines = str::from_utf8(&result.texts.as_ref().unwrap()[2]).unwrap().lines().skip(1);
    lines.map(|line| Vec::from_iter(line.split('\t').map(str::to_owned))).filter(|it| it[7].contains(kind)).collect()
}

#[test]
fn hic_builds_the_chromosomes_in_one_region_or_in_several() {
    for (seed, bounds) in [(1, Bounds::USUAL), (2, SMALL)] {
        let mut sample = usual_sample(seed);
        sample.mark_letters();
        let libraries = vec![sample.hic(60_000), sample.hic(30_000)];
        let result = ordered(&sample, libraries, None, bounds);
        assert_eq!(bounds.regions(result.figures.depth()) > 3, bounds == SMALL);
        let found = Vec::from_iter(whole_chromosomes(&sample, &result).into_iter().map(|it| (it.0, it.1)));
        assert_eq!(found, [0, 1, 2].map(|number| (format!("ctg_scf{}", number + 1), number)));
        assert_eq!((result.figures.totals.cuts, result.figures.warnings(&["a".into(), "b".into()], "").len()), (0, 0));
    }
}

#[test]
fn hic_cuts_a_misjoin_and_a_relative_only_names_and_turns_the_chromosomes() {
    let mut sample = Sample::new(3, &[900_000, 700_000, 500_000], 60_000..140_000);
    let ((misjoined, place), mut relative) = (sample.misjoin(), sample.relative(0.01));
    let tail = relative[0].1.split_off(700_000);
    relative[2].1.extend(tail);
    relative[1].1 = other_strand(&relative[1].1);
    let libraries = vec![sample.hic(80_000)];
    let result = ordered(&sample, libraries, Some(relative), Bounds::USUAL);
    let expected = [("chr1", 0, false), ("chr2", 1, true), ("chr3", 2, false)];
    assert_eq!(whole_chromosomes(&sample, &result), expected.map(|it| (it.0.to_owned(), it.1, it.2)));
    let cuts = doubts(&result, "cut");
    assert!(cuts.len() == 2 && cuts.iter().all(|it| it[3] == misjoined), "{cuts:?}");
    assert!(cuts.iter().any(|it| it[5].parse::<usize>().unwrap().abs_diff(place) < 2000), "{cuts:?}");
    let unlike = doubts(&result, "unlike-relative");
    assert!(!unlike.is_empty() && unlike.iter().all(|it| it[0] == "chr1" && it[2].parse::<usize>().unwrap() > 700_000));
}

#[test]
fn a_chromosome_that_the_relative_lacks_does_not_take_the_name_of_one_that_has_its_tip() {
    let mut sample = Sample::new(14, &[900_000, 600_000], 900_000..900_001);
    let mut relative = sample.relative(0.003);
    let tip = relative.remove(0).1.split_off(750_000);
    relative[0].1.extend(tip);
    let libraries = vec![sample.hic(30_000)];
    let found = whole_chromosomes(&sample, &ordered(&sample, libraries, Some(relative), Bounds::USUAL));
    assert_eq!(Vec::from_iter(found.iter().map(|it| (&*it.0, it.1))), [("ctg_scf1", 0), ("chr2", 1)]);
}

#[test]
fn a_folded_chromosome_is_joined_across_its_gap_and_not_at_its_telomeres() {
    let mut sample = Sample::new(13, &[1_000_000; 6], 1_000_000..1_000_001);
    sample.lose(150_000..250_000);
    let library = [sample.hic(110_000), vec![sample.folded(28_000)]].concat();
    let given = thresh_reference::Given { libraries: vec![library], ..Default::default() };
    let result = reference::scaffold(&sample.contigs, &given, Bounds::USUAL, &Options::DEFAULT);
    assert_eq!(whole_chromosomes(&sample, &result).len(), 6);
}

#[test]
fn flanks_join_a_chromosome_across_a_gap_that_few_contacts_span() {
    for seed in 19..22 {
        let mut sample = Sample::new(seed, &[2_000_000; 5], 2_000_000..2_000_001);
        sample.lose(400_000..650_000);
        let library = sample.pairs(120_000, 0.35, 500.0..7e5);
        let mut found = long_parts(&sample, library, 0);
        found.sort();
        assert_eq!(found, [&[0, 0][..], &[1], &[2], &[3], &[4]], "{seed}");
    }
}

/// The chromosomes that each scaffold has more than so many bases of.
fn long_parts(sample: &Sample, library: Vec<Batch>, least: usize) -> Vec<Vec<usize>> {
    let given = thresh_reference::Given { libraries: vec![library], ..Default::default() };
    let result = reference::scaffold(&sample.contigs, &given, Bounds::USUAL, &Options::DEFAULT);
    let long = |(name, bases, _): Component| (bases.len() > least).then(|| sample.origins[&name][0].chromosome);
    let parts = scaffolds(sample, &result).into_iter().map(|it| Vec::from_iter(it.1.into_iter().filter_map(long)));
    parts.filter(|it| !it.is_empty()).collect()
}

#[test]
fn a_collapsed_duplication_does_not_fuse_the_chromosomes_of_its_copies() {
    let mut sample = Sample::new(15, &[1_500_000; 5], 1_500_000..1_500_001);
    sample.collapse(60_000);
    let library = sample.hic(110_000);
    let mut found = long_parts(&sample, library, 60_000);
    found.sort();
    assert_eq!(found, [[0], [1], [2], [3], [4]]);
}

#[test]
fn a_few_misplaced_pairs_join_nothing_if_contacts_are_few() {
    let mut sample = Sample::new(16, &[600_000; 8], 600_000..600_001);
    let at = |chromosome: usize, place: usize| sample.chromosomes[chromosome][place..][..100].to_vec();
    let misplaced = Batch::from_pairs((1..=9).map(|it| [at(0, 600_000 - 1500 * it), at(1, 1000 * it)]), false);
    let library = [sample.hic(5000), vec![misplaced]].concat();
    assert_eq!(long_parts(&sample, library, 0).len(), 8);
}

#[test]
fn the_close_mates_of_one_misplaced_site_do_not_take_a_contig_from_its_chromosome() {
    let mut sample = Sample::new(17, &[600_000; 4], 20_000..20_001);
    let at = |chromosome: usize, place: usize| sample.chromosomes[chromosome][place..][..100].to_vec();
    let misplaced = Batch::from_pairs((0..400).map(|it| [at(0, 319_400 + it), at(1, 300_500 - it)]), false);
    let library = [sample.hic(30_000), vec![misplaced]].concat();
    let found = long_parts(&sample, library, 0);
    assert!(found.len() == 4 && found.iter().all(|it| it.iter().all(|&own| own == it[0])), "{found:?}");
}

#[test]
fn a_contig_that_has_only_a_few_misplaced_reads_stays_unplaced() {
    let mut sample = Sample::new(18, &[600_000, 600_000, 600_000, 20_000], 20_000..20_001);
    let unseen = sample.chromosomes.pop().unwrap();
    let pair = |it: usize| [&unseen[1100 * it..], &sample.chromosomes[0][300_000 + 1100 * it..]].map(|it| &it[..100]);
    let misplaced = Batch::from_pairs((0..12).map(pair), false);
    let library = [sample.hic(30_000), vec![misplaced]].concat();
    let found = long_parts(&sample, library, 0);
    assert!(found.iter().all(|it| it.iter().all(|&own| own == it[0])), "{found:?}");
}

#[test]
fn a_relative_orders_the_contigs_and_lists_one_that_disagrees() {
    let mut sample = usual_sample(4);
    sample.mark_letters();
    let relative = sample.relative(0.02);
    let result = ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL);
    assert_eq!(whole_chromosomes(&sample, &result), [0, 1, 2].map(|it| (format!("chr{}", it + 1), it, false)));
    assert_eq!(doubts(&result, ""), Vec::<Vec<String>>::new());

    let mut sample = Sample::new(5, &[2_500_000, 400_000], 100_000..2_000_000);
    let ((misjoined, _), relative) = (sample.misjoin(), sample.relative(0.01));
    let result = ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL);
    assert!(!scaffolds(&sample, &result).is_empty());
    assert_eq!(Vec::from_iter(doubts(&result, "unlike-relative").iter().map(|it| &it[3])), [&misjoined]);
}

#[test]
fn a_relative_takes_neither_a_homoeologue_nor_an_organelle_of_which_it_has_a_piece() {
    let mut sample = Sample::new(10, &[600_000, 130_000], 50_000..200_000);
    let (mut relative, others) = (sample.relative(0.003), sample.relative(0.03));
    relative.truncate(1);
    relative[0].1.extend(&sample.chromosomes[1][5000..7000]);
    // The sample differs from the ancestor too, so some seeds of the relative are now only in the homoeologue.
    sample.contigs.iter_mut().flat_map(|it| it.1.iter_mut().step_by(500)).for_each(|it| *it = complement(*it));
    let homoeologues = others[0].1.chunks(100_000).zip(0..).map(|(it, number)| (format!("d{number}"), it.to_vec()));
    sample.contigs.extend(homoeologues);
    let found = scaffolds(&sample, &ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL));
    let own = sample.origins.iter().filter(|it| it.1[0].chromosome == 0).map(|it| it.0);
    assert_eq!(BTreeSet::from_iter(found[0].1.iter().map(|it| &it.0)), BTreeSet::from_iter(own));
}

#[test]
fn a_contig_does_not_follow_a_piece_of_which_the_relative_has_a_better_copy_elsewhere() {
    let mut sample = Sample::new(17, &[300_000, 200_000], 30_000..30_001);
    let mut relative = sample.relative(0.05);
    let copy = sample.chromosomes[0][100_000..108_000].to_vec();
    relative[1].1.splice(50_000..50_000, copy);
    let result = ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL);
    assert_eq!(whole_chromosomes(&sample, &result), [0, 1].map(|it| (format!("chr{}", it + 1), it, false)));
}

#[test]
fn a_chromosome_of_more_contigs_than_are_sorted_at_once_is_in_order() {
    let mut sample = Sample::new(11, &[7_000_000], 400..401);
    let relative = sample.relative(0.0);
    let result = ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL);
    assert_eq!(whole_chromosomes(&sample, &result), [("chr1".to_owned(), 0, false)]);
}

/// The same pairs, whose first mates are cut to a length.
fn shortened(library: &[Batch], len: usize) -> Vec<Batch> {
    let cut = |batch: &Batch| {
        let mates = Vec::from_iter(batch.reads());
        Batch::from_pairs(mates.chunks(2).map(|it| [it[0][..len].to_vec(), it[1].to_vec()]), false)
    };
    library.iter().map(cut).collect()
}

#[test]
fn each_library_is_placed_by_seeds_that_fit_its_shorter_mates() {
    let mut sample = usual_sample(12);
    let (long, other) = (sample.hic(50_000), sample.hic(5_000));
    let result = ordered(&sample, vec![long, shortened(&other, 36)], None, Bounds::USUAL);
    let counts = result.figures.libraries;
    assert!(counts.iter().all(|it| 10 * it.placed > 9 * it.pairs && it.verdict().is_ok()), "{counts:?}");
}

#[test]
fn evidence_that_is_no_use_gives_its_reason_and_no_chromosomes() {
    let (mut sample, mut other) = (usual_sample(6), usual_sample(7));
    let close = sample.relative(0.0);
    let cases = [
        (vec![other.hic(20_000)], Some(close), Code::UnusedHiC, "same sample"),
        (vec![sample.pairs(20_000, 0.01, 200.0..500.0)], None, Code::UnusedHiC, "side by side"),
        (vec![sample.pairs(20_000, 1.0, 1.0..2.0)], None, Code::UnusedHiC, "in step"),
        (vec![sample.library(20_000, 0.01, 900.0..1500.0, Some([false, true]))], None, Code::UnusedHiC, "long inserts"),
        (vec![sample.library(20_000, 0.1, 2000.0..9000.0, Some([true, false]))], None, Code::UnusedHiC, "mate pairs"),
        (vec![sample.hic(150)], None, Code::FewContacts, "too few"),
        (Vec::new(), Some(sample.relative(0.15)), Code::DistantRelative, "same species"),
    ];
    for (libraries, relative, code, words) in cases {
        let result = ordered(&sample, libraries, relative, Bounds::USUAL);
        let warnings = result.figures.warnings(&["a".into()], "b");
        assert!(result.texts.is_none() && warnings.len() == 1, "{warnings:?}");
        assert!(warnings[0].code == code && warnings[0].sentence.contains(words), "{warnings:?}");
    }
}

#[test]
fn each_written_contact_is_where_its_mates_lie_in_the_scaffolds() {
    let mut sample = usual_sample(9);
    let library = sample.hic(30_000);
    let result = ordered(&sample, vec![library.clone()], None, Bounds::USUAL);
    let fasta = Vec::from_iter(str::from_utf8(&result.texts.as_ref().unwrap()[0]).unwrap().lines());
    let scaffolds =
        BTreeMap::from_iter(fasta.chunks(2).map(|it| (it[0][1..].split(' ').next().unwrap(), it[1].as_bytes())));
    // Each word of a mate names its pair and that mate.
    let (mates, mut words) = (Vec::from_iter(library.iter().flat_map(Batch::reads)), HashMap::<_, Vec<_>>::new());
    mates
        .iter()
        .enumerate()
        .for_each(|(mate, it)| it.windows(21).for_each(|word| words.entry(word).or_default().push(mate)));
    let lines = str::from_utf8(result.contacts.as_ref().unwrap()).unwrap().lines().filter(|it| !it.starts_with('#'));
    let lines = Vec::from_iter(lines.map(|line| Vec::from_iter(line.split('\t'))));
    for line in &lines {
        let [one, other] = [0, 1].map(|end| {
            let word = &scaffolds[line[1 + 2 * end]][line[2 + 2 * end].parse::<usize>().unwrap() - 11..][..21];
            &words[&if line[5 + end] == "-" { other_strand(word) } else { word.to_vec() }[..]]
        });
        assert!(one.iter().any(|mate| other.contains(&(mate ^ 1))), "{line:?}");
    }
    let drawn: u32 = result.figures.contact_map.unwrap().cells.iter().sum();
    assert!(lines.len() as u64 == result.figures.contacts && lines.len() > 20_000 && drawn as usize == lines.len());
}

#[test]
fn a_library_that_is_no_use_changes_nothing_beside_a_good_one() {
    let mut sample = usual_sample(8);
    let (good, random) = (sample.hic(50_000), sample.pairs(50_000, 1.0, 1.0..2.0));
    let alone = thresh_reference::Given { libraries: vec![good.clone()], ..Default::default() };
    let alone = reference::scaffold(&sample.contigs, &alone, Bounds::USUAL, &Options::DEFAULT);
    assert!(alone.texts.is_some() && ordered(&sample, vec![random, good], None, Bounds::USUAL).texts == alone.texts);
}

#[test]
fn a_lane_of_duplicates_changes_nothing() {
    let mut sample = usual_sample(22);
    let library = sample.hic(30_000);
    let alone = thresh_reference::Given { libraries: vec![library.clone()], ..Default::default() };
    let alone = reference::scaffold(&sample.contigs, &alone, Bounds::USUAL, &Options::DEFAULT);
    let both = ordered(&sample, vec![library[..4].to_vec(), library], None, Bounds::USUAL);
    assert!(alone.texts.is_some() && both.texts == alone.texts && both.figures.contacts == alone.figures.contacts);
}

#[test]
fn lanes_of_unequal_reads_give_what_one_lane_with_all_of_them_does() {
    let mut sample = usual_sample(23);
    let (long, short) = (sample.hic(20_000), shortened(&sample.hic(20_000), 92));
    let together = ordered(&sample, vec![[&long[..], &short].concat()], None, Bounds::USUAL);
    let apart = ordered(&sample, vec![long, short], None, Bounds::USUAL);
    assert!(apart.texts.is_some() && apart.texts == together.texts && apart.contacts == together.contacts);
}

#[test]
fn the_pairs_of_ten_thousand_lanes_are_counted_for_their_own() {
    let mut sample = usual_sample(24);
    let mates = Vec::from_iter(sample.hic(30_000).iter().flat_map(Batch::reads));
    let batch = |pair: &[Vec<u8>]| Batch::from_pairs([[&pair[0], &pair[1]]], false);
    let lanes = Vec::from_iter(mates.chunks(6).map(|lane| Vec::from_iter(lane.chunks(2).map(batch))));
    let counts = ordered(&sample, lanes, None, Bounds::USUAL).figures.libraries;
    assert!(counts.len() >= 10_000 && counts[..10_000].iter().all(|it| it.pairs == 3 && it.placed <= 3));
    assert!(counts.iter().map(|it| it.placed).sum::<u64>() > 27_000);
}

#[test]
fn ends_with_telomeres_are_not_joined_however_they_touch() {
    let mut sample = Sample::new(25, &[600_000], 300_000..300_001);
    let library = sample.hic(15_000);
    assert_eq!(ordered(&sample, vec![library.clone()], None, Bounds::USUAL).figures.totals.joins, 1);
    for (_, letters) in &mut sample.contigs {
        *letters = [&b"CCCTAAA".repeat(40), &b"ACGT".repeat(100), &letters[..], &b"tttaggg".repeat(40)].concat();
    }
    assert_eq!(ordered(&sample, vec![library], None, Bounds::USUAL).figures.totals.joins, 0);
}

#[test]
fn a_false_join_of_an_earlier_scaffolder_is_cut_at_its_gap_which_is_left_out() {
    for gap in [10, 200, 10_000] {
        let mut sample = Sample::new(26, &[700_000, 600_000, 500_000], 700_000..700_001);
        let (library, (name, place)) = (sample.hic(40_000), sample.misjoin());
        let letters = &mut sample.contigs.last_mut().unwrap().1;
        letters.splice(place..place, vec![b'N'; gap]);
        let len = letters.len();
        let result = ordered(&sample, vec![library], None, Bounds::USUAL);
        let cuts = doubts(&result, "cut").into_iter().map(|it| it[3..6].join(" "));
        let expected = [format!("{name} 1 {place}"), format!("{name} {} {len}", place + gap + 1)];
        assert_eq!(Vec::from_iter(cuts), expected);
        assert!(
            !result.texts.unwrap()[0].split(|&it| it == b'\n').any(|it| !it.starts_with(b">") && it.contains(&b'N'))
        );
    }
}

/// A chromosome, and two places in kilobases. The greater comes first for the other strand.
type Stretch = (usize, usize, usize);

/// A sample whose contigs are made of these stretches of its chromosomes.
fn rearranged(seed: u64, lens: &[usize], contigs: &[(&str, &[Stretch])]) -> Sample {
    let mut sample = Sample::new(seed, lens, 1_000_000..1_000_001);
    let letters = |&(chromosome, start, end): &Stretch| {
        let letters = &sample.chromosomes[chromosome][1000 * start.min(end)..1000 * start.max(end)];
        if start < end { letters.to_vec() } else { other_strand(letters) }
    };
    sample.contigs =
        contigs.iter().map(|(name, parts)| (name.to_string(), parts.iter().flat_map(letters).collect())).collect();
    sample
}

fn unlike_relative(result: &Chromosomes) -> Vec<String> {
    doubts(result, "unlike-relative").into_iter().map(|it| it[3].clone()).collect()
}

#[test]
fn a_contig_whose_parts_lie_apart_in_one_chromosome_of_the_relative_is_listed() {
    let contigs: [(_, &[_]); 4] = [
        ("ends", &[(0, 0, 300), (0, 900, 1200)]),
        ("middle", &[(0, 300, 900)]),
        ("moved", &[(1, 0, 200), (1, 500, 550), (1, 200, 500), (1, 550, 1000)]),
        ("lacks-a-nest", &[(2, 0, 200), (2, 280, 500)]),
    ];
    let mut sample = rearranged(27, &[1_200_000, 1_000_000, 500_000], &contigs);
    let relative = sample.relative(0.01);
    assert_eq!(unlike_relative(&ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL)), ["ends", "moved"]);
}

#[test]
fn an_inversion_within_a_contig_does_not_turn_it() {
    let contigs: [(_, &[_]); 2] = [("left", &[(0, 0, 200)]), ("long", &[(0, 200, 520), (0, 880, 520), (0, 880, 1200)])];
    let mut sample = rearranged(28, &[1_200_000], &contigs);
    let relative = sample.relative(0.01);
    let result = ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL);
    assert!(scaffolds(&sample, &result)[0].1.iter().all(|it| !it.2) && unlike_relative(&result) == ["long"]);
}

#[test]
fn contigs_that_hic_turns_or_moves_against_the_relative_are_listed() {
    let mut sample = Sample::new(29, &[800_000; 2], 100_000..100_001);
    let (library, mut relative) = (sample.hic(50_000), sample.relative(0.01));
    let turned = other_strand(&relative[0].1[300_000..400_000]);
    relative[0].1[300_000..400_000].copy_from_slice(&turned);
    relative[1].1[100_000..600_000].rotate_left(100_000);
    let listed = unlike_relative(&ordered(&sample, vec![library], Some(relative), Bounds::USUAL));
    let origins = listed.iter().map(|name| &sample.origins[name][0]).map(|it| (it.chromosome, it.bases.start));
    assert_eq!(BTreeSet::from_iter(origins), [(0, 300_000), (1, 100_000)].into());
}

fn the_warning(result: &Chromosomes) -> Code {
    let warnings = result.figures.warnings(&["a".into()], "b");
    assert!(result.texts.is_none() && !result.figures.uses_relative() && warnings.len() == 1, "{warnings:?}");
    warnings[0].code
}

#[test]
fn a_relative_that_orders_next_to_nothing_is_not_used() {
    let sample = Sample::new(30, &[1_000_000, 1_000_000, 130_000], 130_000..130_001);
    let draft = |len| {
        Vec::from_iter(sample.chromosomes.concat().chunks(len).zip(0..).map(|(it, at)| (format!("s{at}"), it.to_vec())))
    };
    for relative in [vec![("plastid".to_owned(), sample.chromosomes[2].clone())], draft(60), draft(1000)] {
        assert_eq!(the_warning(&ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL)), Code::DistantRelative);
    }
}

#[test]
fn contigs_that_have_both_haplotypes_are_refused() {
    for (heterozygosity, has_hic) in [(0.002, true), (0.0, false), (0.01, false)] {
        let mut sample = Sample::new(31, &[500_000; 2], 100_000..100_001);
        let (libraries, relative) =
            (Vec::from_iter(has_hic.then(|| sample.hic(20_000))), sample.relative(heterozygosity / 2.0));
        let haplotypes = [sample.relative(heterozygosity / 2.0), sample.relative(heterozygosity / 2.0)].concat();
        let contigs = haplotypes.iter().flat_map(|it| it.1.chunks(100_000)).zip(0..);
        sample.contigs = contigs.map(|(it, number)| (format!("h{number}"), it.to_vec())).collect();
        assert_eq!(the_warning(&ordered(&sample, libraries, Some(relative), Bounds::USUAL)), Code::BothHaplotypes);
    }
}

#[test]
fn no_scaffold_has_the_name_of_a_contig_or_of_a_comment_and_names_stay_text() {
    let contigs: [(_, &[_]); 5] = [
        ("one", &[(0, 0, 100)]),
        ("one_like", &[(1, 0, 100)]),
        ("=1+1", &[(2, 0, 60), (2, 100, 60)]),
        ("ctg_scf1", &[(3, 0, 100)]),
        ("ctg_scf5_new", &[(4, 0, 100)]),
    ];
    let mut sample = rearranged(32, &[100_000; 5], &contigs);
    let names = ["one", "#two", "@three", "ctg_scf5_new_new"].map(str::to_owned);
    let relative = names.into_iter().zip(sample.relative(0.01).into_iter().map(|it| it.1)).collect();
    let result = ordered(&sample, Vec::new(), Some(relative), Bounds::USUAL);
    let names = Vec::from_iter(scaffolds(&sample, &result).into_iter().map(|it| it.0));
    assert_eq!(names, ["one_like_like", "_two", "@three", "ctg_scf5_new_new_like", "ctg_scf5_new_new"]);
    assert_eq!(Vec::from_iter(doubts(&result, "").iter().map(|it| [&*it[0], &*it[3]])), [["'@three", "'=1+1"]]);
}

#[test]
fn a_crumb_does_not_take_the_name_of_a_chromosome() {
    let mut sample = Sample::new(33, &[900_000, 10_000], 900_000..900_001);
    let (mut relative, mut library) = (sample.relative(0.003), sample.pairs(300, 0.0, 1000.0..5000.0));
    let tail = relative[0].1.split_off(600_000);
    relative[1].1.extend(tail);
    sample.chromosomes.pop();
    library.extend(sample.hic(20_000));
    let result = ordered(&sample, vec![library], Some(relative), Bounds::USUAL);
    assert_eq!(Vec::from_iter(scaffolds(&sample, &result).iter().map(|it| &it.0)), ["chr1", "ctg_scf2"]);
}

#[test]
fn the_chromosomes_of_hic_are_longest_first_with_their_gaps() {
    let mut sample = Sample::new(34, &[600_000, 599_000], 20_000..20_001);
    sample.contigs.retain(|(name, _)| sample.origins[name][0].chromosome == 1);
    sample.contigs.push(("whole".to_owned(), sample.chromosomes[0].clone()));
    let library = sample.hic(40_000);
    let found = ordered(&sample, vec![library], None, Bounds::USUAL).figures.chromosomes;
    assert!(found[0].totals.letters > 600_000 && found[1].totals.letters == 600_000, "{found:?}");
}
