//! Random BAM and CRAM files from samtools give the reads and the pairs that were sequenced, and none is refused.
//!
//! `THRESH_ALIGNMENT_SEEDS=1000..2000` runs other seeds.

use fastrand::Rng;
use thresh_reads::alignments::set_cram_reference;
use thresh_reads::low_quality_tail;

use crate::alignments::{Run, TURN, reblocked, reverse_complement};
use crate::texts::*;

fn one_of<T: Copy>(random: &mut Rng, choices: &[T]) -> T {
    choices[random.usize(..choices.len())]
}

/// Those of plain numbers, the SRA, Illumina, stLFR, Ion Torrent and wgsim.
fn name(random: &mut Rng, style: u8, number: usize) -> String {
    let [a, b, c] = if random.u8(..8) == 0 { [0; 3] } else { [(); 3].map(|()| random.u32(1..1536)) };
    match style {
        0 => format!("{}", number + 1),
        1 => format!("SRR1.{}", number + 1),
        2 => format!("A01:7:HXX:1:{}:{a}:{}", 1101 + number / 500, 1000 + number),
        3 => format!("V300012345L1C{:03}R{:03}{number:07}#{a}_{b}_{c}", random.u8(1..7), random.u8(1..73)),
        4 => format!("ZG3K1:{a:05}:{number:05}"),
        _ => format!("chr0_{a}_{b}_{}:0:0_{}:0:0_{number:x}", a % 3, c % 3),
    }
}

/// Gives a record's flags, its CIGAR, its letters and scores, and the read as it was sequenced. One in so many is empty, and unmapped.
fn read(random: &mut Rng, sequence: &[u8], at: usize, rarities: [u32; 2]) -> (u16, [String; 2], (Vec<u8>, usize)) {
    let [is_empty, is_unmapped] = rarities.map(|rarity| random.u32(..rarity) == 0);
    if is_empty {
        return (4, ["*".into(), "*\t*".into()], (Vec::new(), 0));
    }
    let (left, right, gap) = (random.usize(20..70), random.usize(20..70), random.usize(1..5));
    let (inserted, skipped, cigar) = match random.u8(..10) {
        0 => (gap, 0, format!("{left}M{gap}I{right}M")),
        1 => (0, gap, format!("{left}M{gap}D{right}M")),
        2 => (gap, 0, format!("{left}M{}S", gap + right)),
        _ => (0, 0, format!("{}M", left + right)),
    };
    let mut letters =
        [&sequence[at..][..left], &pick(random, b"ACGT", inserted), &sequence[at + left + skipped..][..right]].concat();
    letters[random.usize(..left)] = one_of(random, b"ACGTN");
    let (mut scores, is_reversed) = (pick(random, b"FF:,#", letters.len()), random.bool());
    let sequenced =
        (if is_reversed { reverse_complement(&letters) } else { letters.clone() }, low_quality_tail(&scores));
    if is_reversed {
        scores.reverse();
    }
    let fields = [
        if is_unmapped { "*".into() } else { cigar },
        format!("{}\t{}", letters.escape_ascii(), scores.escape_ascii()),
    ];
    (u16::from(is_unmapped) << 2 | u16::from(is_reversed) << 4, fields, sequenced)
}

/// Two runs were joined, which may have the same names. Their mates know each other's places, as those from a mapper do.
fn sequence(random: &mut Rng) -> Run {
    let mut run = Run::new(0, 0, 1);
    let genome = Vec::from_iter((0..one_of(random, &[1, 3, 40])).map(|_| pick(random, b"ACGT", 3000)));
    let fasta = genome.iter().enumerate().map(|(number, it)| format!(">chr{number}\n{}\n", it.escape_ascii()));
    std::fs::write(run.path("genome.fa"), String::from_iter(fasta)).unwrap();
    let mut sam = String::from_iter((0..genome.len()).map(|number| format!("@SQ\tSN:chr{number}\tLN:3000\n")));
    sam += one_of(random, &["", "@RG\tID:0\n", "@RG\tID:0\n@RG\tID:1\n"]);
    let (style, has_groups, per_run) = (random.u8(..6), random.bool(), one_of(random, &[1, 30, 1000, 1000, 1000]));
    let (names, single_in) = (per_run * random.usize(1..=2), one_of(random, &[1, 20, u32::MAX, u32::MAX]));
    let rarities = [(); 2].map(|()| one_of(random, &[10, 500, u32::MAX]));
    let tags = one_of(random, &["", "\tNM:i:1\tXA:Z:chr0,+7,50M,0;", "\tXF:f:0.5\tXC:A:c\tML:B:C,255,0,255\tXE:Z:"]);
    for number in 0..2 * per_run {
        let name = name(&mut Rng::with_seed((number % names) as u64), style, number % names);
        // Namesakes lie in different halves.
        let (chromosome, start) = (random.usize(..genome.len()), number / per_run * 1400 + random.usize(1..1000));
        let places = [start, start + random.usize(..300)];
        let mates = places.map(|at| read(random, &genome[chromosome], at, rarities));
        let group = if has_groups { format!("\tRG:Z:{}", number / per_run) } else { String::new() };
        let reads = if random.u32(..single_in) == 0 { 1 } else { 2 };
        let insert = (places[1] + mates[1].2.0.len() - places[0]) as i64;
        for (mate, (flags, [cigar, letters], _)) in mates[..reads].iter().enumerate() {
            let (flags, other) = match reads {
                1 => (*flags, "*\t0\t0".to_owned()),
                _ => (
                    flags | 1 | 0x40 << mate | mates[1 - mate].0 << 1,
                    format!("=\t{}\t{}", places[1 - mate] + 1, [insert, -insert][mate]),
                ),
            };
            sam += &format!(
                "{name}\t{flags}\tchr{chromosome}\t{}\t0\t{cigar}\t{other}\t{letters}{tags}{group}\n",
                places[mate] + 1
            );
        }
        run.fragments.push(mates.into_iter().take(reads).map(|it| it.2).collect());
    }
    run.fragments.sort();
    std::fs::write(run.path("reads.sam"), sam).unwrap();
    run
}

#[test]
fn whatever_samtools_writes_is_read() {
    let seeds = std::env::var("THRESH_ALIGNMENT_SEEDS").unwrap_or("0..60".into());
    let (_turn, (first, end)) = (TURN.lock(), seeds.split_once("..").unwrap());
    let fails = |&seed: &u64| {
        let random = &mut Rng::with_seed(seed);
        let (run, order) = (sequence(random), one_of(random, &["view", "sort", "sort", "sort -n"]));
        let options: [&[&str]; 5] = [
            &["cram,version=3.0", "cram,version=3.1"],
            &["", "", ",fast", ",small", ",archive"],
            &["", ",seqs_per_slice=100", ",seqs_per_slice=300,slices_per_container=3"],
            &["", "", ",no_ref=1", ",multi_seq_per_slice=1"],
            &["", ",lossy_names=1"],
        ];
        let format = if random.u8(..5) == 0 { "bam".into() } else { options.map(|it| one_of(random, it)).concat() };
        let arguments = format!("{order} -O {format}");
        set_cram_reference(Some(&run.path("genome.fa")));
        std::panic::catch_unwind(|| run.assert_read(&run.convert(&arguments), &format!("seed {seed}, {arguments}")))
            .is_err()
    };
    assert_eq!(Vec::from_iter((first.parse().unwrap()..end.parse().unwrap()).filter(fails)), [0; 0]);
}

/// The end of each table of moves looks like a record of 257 bytes without a name.
#[test]
fn arrays_in_the_tags_of_long_reads_are_not_taken_for_records() {
    let (mut run, random) = (Run::new(0, 0, 1), &mut Rng::with_seed(1));
    let mut sam = "@SQ\tSN:chr0\tLN:30000\n".to_owned();
    for number in 0..20 {
        let (letters, mut moves) = (pick(random, b"ACGT", 5000), [1; 10_000]);
        let false_record = moves.last_chunk_mut::<261>().unwrap();
        false_record[2..37].fill(0);
        false_record[12] = 1;
        let moves = String::from_iter(moves.map(|it| format!(",{it}")));
        sam += &format!("r{number}\t0\tchr0\t1\t0\t5000M\t*\t0\t0\t{}\t*\tmv:B:c{moves}\n", letters.escape_ascii());
        run.fragments.push(vec![(letters, 0)]);
    }
    run.fragments.sort();
    std::fs::write(run.path("reads.sam"), sam).unwrap();
    let bam = reblocked(&std::fs::read(run.convert("view -b")).unwrap(), 5000, |_| ());
    run.assert_read(file(&bam).path(), "with moves");
}
