//! Replaces a workload's single reads by lanes of pairs, in files that the team reads in slices or in streams.

use std::fs::File;
use std::io::Write;

use flate2::write::GzEncoder;
use parking_lot::Mutex;
use thresh_cluster::{Declared, FileFacts, JobSpec, Mates, Pairing, SourceKind};
use thresh_reads::{Batch, InputError, Lane};
use thresh_reference::Reads;
use thresh_rules::library::GivenAs;
use thresh_rules::pairs::distant::LIGATION_JUNCTIONS;
use thresh_rules::trim::JUNCTION_HALVES;

use crate::entropy::{one_in, pick};
use crate::workload::{FIXED_STAMP, Input, Workload, assemble, bases, reverse_complement};

pub type Pair = [Vec<u8>; 2];

/// Gives the workload one to three lanes, of which at least the first holds pairs.
pub fn pair_up(workload: &mut Workload) {
    give_pairs(workload, draw_pairs(), 1);
}

/// Has a server give the workload's files, which are deleted. Their names leave out its port, which differs from run to run.
pub fn move_to_urls(workload: &mut Workload) {
    for Input { declared, .. } in workload.inputs.iter_mut().filter(|it| it.declared.kind != SourceKind::Stream) {
        let files = declared.files().map(|file| {
            let (name, content) = (format!("http://127.0.0.1/{file}"), std::fs::read(file).unwrap());
            std::fs::remove_file(file).unwrap();
            thresh_reads::url::adopt_secrets(vec![(name.clone(), crate::server::serve(content, file).0)]);
            name
        });
        declared.kind = SourceKind::File(FileFacts::of(&files, declared.batch_size, FIXED_STAMP).unwrap());
        (declared.name, declared.pairing) = (files.first().clone(), Pairing::of(&files));
    }
}

/// Like [`pair_up`], with the default options and a polyploid that is read deeply, for which the job gathers piles.
pub fn pair_up_for_piles(workload: &mut Workload) {
    let ancestor = bases(1200);
    let subgenome = |_| Vec::from_iter(ancestor.iter().map(|&it| if one_in(30) { pick(b"ACGT") } else { it }));
    let genome = [0; 3].map(subgenome).concat();
    let pair = |_| {
        let length = fastrand::usize(220..280);
        let insert = &genome[fastrand::usize(..=genome.len() - length)..][..length];
        let mut pair = [insert[..100].to_vec(), reverse_complement(insert)[..100].to_vec()];
        pair.iter_mut().flatten().filter(|_| one_in(400)).for_each(|letter| *letter = pick(b"ACGTN"));
        pair
    };
    (workload.spec.options, workload.spec.serve) = (thresh_rules::Options::DEFAULT, false);
    give_pairs(workload, (0..genome.len() / 4).map(pair).collect(), 5);
}

/// The batches are `scale` times as large as usual.
pub fn give_pairs(workload: &mut Workload, pairs: Vec<Pair>, scale: u64) {
    let (mut inputs, mut batches) = (Vec::new(), Vec::new());
    for (number, share) in pairs.chunks(pairs.len().div_ceil(fastrand::usize(1..=3))).enumerate() {
        let are_paired = number == 0 || !one_in(3);
        inputs.push(draw_scaled_lane(number, share, are_paired, &workload.spec, scale));
        batches.push(if are_paired {
            Batch::from_pairs(share.to_vec(), true)
        } else {
            Batch::from_reads(share.concat(), true)
        });
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    workload.expected =
        pool.install(|| thresh_reference::assemble(&Reads::from_batches(batches), &workload.spec.options));
    (workload.inputs, workload.reads) = (inputs, pairs.concat());
}

/// Gives each node a lane of its own. One is half as large again as the others, so that its reader is mostly late. Plain lanes
/// have single reads, since plain mates are read in slices.
pub fn give_each_node_a_lane(workload: &mut Workload, are_compressed: bool) {
    let (pairs, nodes, are_paired) = (draw_pairs(), workload.nodes(), !one_in(4) && are_compressed);
    let only_files = JobSpec { peers: workload.spec.peers[..1].to_vec(), ..workload.spec.clone() };
    let (each, first) = (2 * pairs.len() / (2 * nodes + 1), fastrand::usize(..nodes));
    let lane = |number: usize| {
        let share = &pairs[number * each..if number + 1 < nodes { (number + 1) * each } else { pairs.len() }];
        Input {
            named_by: Some((first + number) % nodes),
            ..lane_of(number, share, are_paired, &only_files, (are_compressed, 300))
        }
    };
    let batch =
        if are_paired { Batch::from_pairs(pairs.clone(), true) } else { Batch::from_reads(pairs.concat(), true) };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    workload.expected =
        pool.install(|| thresh_reference::assemble(&Reads::from_batches(vec![batch]), &workload.spec.options));
    (workload.inputs, workload.reads) = ((0..nodes).map(lane).collect(), pairs.concat());
}

/// Gives the workload a lane of ordinary reads, and one or two libraries of mate pairs that span the stretches which no read
/// has. One library in four is not declared as such.
pub fn pair_up_with_mate_pairs(workload: &mut Workload) {
    let (stretch, gap) = (|| bases(fastrand::usize(1900..2300)), || b"N".repeat(fastrand::usize(300..500)));
    let genome = [stretch(), gap(), stretch(), gap(), bases(800)].concat();
    let draw = |insert: usize, faces_outwards: bool| {
        let insert = &genome[fastrand::usize(..=genome.len() - insert)..][..insert];
        let [left, right] = [&insert[..80], &insert[insert.len() - 80..]];
        let (forward, reverse) = if faces_outwards { (right, left) } else { (left, right) };
        (!left.contains(&b'N') && !right.contains(&b'N')).then(|| [forward.to_vec(), reverse_complement(reverse)])
    };
    let short = || draw(fastrand::usize(220..280), false);
    let (ordinary, are_paired) = (Vec::from_iter((0..500).filter_map(|_| short())), !one_in(5));
    let mut inputs = vec![draw_lane(0, &ordinary, are_paired, &workload.spec)];
    let first =
        if are_paired { Batch::from_pairs(ordinary.clone(), true) } else { Batch::from_reads(ordinary.concat(), true) };
    let (mut batches, mut libraries, mut all) = (vec![first], Vec::new(), ordinary.concat());
    for number in 1..=fastrand::usize(1..=2) {
        let pair = |_| if one_in(4) { short() } else { draw(fastrand::usize(1350..1550), true) };
        let mut pairs: Vec<_> = (0..200).filter_map(pair).collect();
        pairs
            .iter_mut()
            .filter(|_| one_in(4))
            .for_each(|pair| pair[0].extend([JUNCTION_HALVES[0], &bases(10)[..]].concat()));
        let mut input = draw_lane(number, &pairs, true, &workload.spec);
        match &input.declared.pairing {
            Pairing { mates: Mates::InFile(_), .. } if !workload.spec.options.unitigs && !one_in(4) => {
                input.declared.pairing.given_as = GivenAs::MatePairs;
                libraries.push(Reads::from_pairs(pairs.clone()));
            }
            _ => batches.push(Batch::from_pairs(pairs.clone(), true)),
        }
        inputs.push(input);
        all.extend(pairs.concat());
    }
    let mut reads = Reads::from_batches(batches);
    libraries.into_iter().for_each(|library| reads.add_mate_pairs(library));
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    workload.expected = pool.install(|| thresh_reference::assemble(&reads, &workload.spec.options));
    (workload.inputs, workload.reads) = (inputs, all);
}

/// Gives the workload pairs of which one mate may be shorter than k, merged mates, and in half of the jobs ligated pairs.
pub fn pair_up_with_libraries(workload: &mut Workload) {
    let (repeat, stretch) = (bases(120), || bases(fastrand::usize(900..1500)));
    let genome = [stretch(), repeat.clone(), stretch(), repeat, stretch()].concat();
    let part = |len: usize| genome[fastrand::usize(..=genome.len() - len)..][..len].to_vec();
    let ends =
        |fragment: Vec<u8>, second: usize| [fragment[..80].to_vec(), reverse_complement(&fragment)[..second].to_vec()];
    let second = pick(&[26, 40, 80]);
    let short = (0..400).map(|_| ends(part(fastrand::usize(220..280)), second)).collect();
    let merged = (0..90).map(|_| [0; 2].map(|_| part(fastrand::usize(150..260)))).collect();
    let ligate = |cut: usize| ends([&part(cut)[..], LIGATION_JUNCTIONS[0], &part(250 - cut)].concat(), 80);
    let ligated = one_in(2).then(|| ((0..120).map(|_| ligate(fastrand::usize(40..210))).collect(), true));
    let lanes: Vec<(Vec<Pair>, bool)> = [(short, true), (merged, false)].into_iter().chain(ligated).collect();

    let batch = |(pairs, are_paired): &(Vec<Pair>, bool)| match are_paired {
        true => Batch::from_pairs(pairs.clone(), true),
        false => Batch::from_reads(pairs.concat(), true),
    };
    let (reads, pool) = (Reads::from_batches(lanes.iter().map(batch).collect()), rayon::ThreadPoolBuilder::new());
    workload.expected =
        pool.num_threads(1).build().unwrap().install(|| thresh_reference::assemble(&reads, &workload.spec.options));
    workload.inputs = lanes
        .iter()
        .enumerate()
        .map(|(at, (pairs, are_paired))| draw_lane(at, pairs, *are_paired, &workload.spec))
        .collect();
    workload.reads = lanes.iter().flat_map(|(pairs, _)| pairs.concat()).collect();
}

/// Gives the workload a lane of pairs, and one or two of long reads that span a repeat and a stretch which no pair has. Those in
/// a stream, and some in files, are not declared as long reads. Says whether they make one contig of the genome.
pub fn pair_up_with_long_reads(workload: &mut Workload) -> bool {
    let (repeat, stretch) = (bases(400), || bases(fastrand::usize(1200..1600)));
    let genome = [stretch(), repeat.clone(), stretch(), repeat, stretch(), stretch()].concat();
    let hole = genome.len() - 1300;
    let pair = |_| {
        let (len, start) = (fastrand::usize(220..280), fastrand::usize(..genome.len() - 280));
        let insert = &genome[start..][..len];
        (start + len < hole || start > hole + 100)
            .then(|| [insert[..80].to_vec(), reverse_complement(insert)[..80].to_vec()])
    };
    let long_read = |()| {
        let len = fastrand::usize(1500..2500);
        let mut read = genome[fastrand::usize(..=genome.len() - len)..][..len].to_vec();
        read.iter_mut().filter(|_| one_in(400)).for_each(|letter| *letter = pick(b"ACGT"));
        read.retain(|_| !one_in(600));
        if one_in(2) { reverse_complement(&read) } else { read }
    };
    let pairs = Vec::from_iter((0..900).filter_map(pair));
    workload.spec.options.unitigs = false;
    (workload.inputs, workload.reads) = (vec![draw_lane(0, &pairs, true, &workload.spec)], pairs.concat());
    let mut reads = Reads::from_pairs(pairs);
    for number in 1..=fastrand::usize(1..=2) {
        let long = Vec::from_iter((0..10).map(|_| [(); 2].map(long_read)));
        let mut input = draw_lane(number, &long, false, &workload.spec);
        if input.declared.kind != SourceKind::Stream && !one_in(4) {
            input.declared.pairing.given_as = GivenAs::LongReads;
        }
        workload.inputs.push(input);
        reads.add_long_reads(long.concat());
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    workload.expected = pool.install(|| thresh_reference::assemble(&reads, &workload.spec.options));
    workload.expected.contigs.split(|&letter| letter == b'\n').any(|line| 10 * line.len() > 9 * genome.len())
}

/// Gives the workload two files of mates that all nodes see. Its three subgenomes make the default assembly use piles.
pub fn share_polyploid(workload: &mut Workload) {
    let mutate =
        |letters: &[u8], odds| Vec::from_iter(letters.iter().map(|&it| if one_in(odds) { pick(b"ACGT") } else { it }));
    let (repeat, mut texts, mut pairs) = (bases(250), [Vec::new(), Vec::new()], Vec::new());
    let ancestor = Vec::from_iter((0..4).flat_map(|_| [bases(500), mutate(&repeat, 100)].concat()));
    let genome = Vec::from_iter((0..3).flat_map(|_| mutate(&ancestor, 50)));
    for _ in 0..genome.len() * 30 / 300 {
        let length = fastrand::usize(350..450);
        let insert = &genome[fastrand::usize(..=genome.len() - length)..][..length];
        let pair = [insert, &reverse_complement(insert)].map(|strand| mutate(&strand[..150], 250));
        texts.iter_mut().zip(&pair).for_each(|(text, read)| text.extend([b">r\n", &read[..], b"\n"].concat()));
        pairs.push(pair);
    }
    let (files, batches) = (Lane::Paired("mates-1".to_owned(), "mates-2".to_owned()), Mutex::new(Vec::new()));
    files.files().zip(texts).for_each(|(name, text)| std::fs::write(name, text).unwrap());
    let keep = |_, batch| {
        batches.lock().push(batch);
        Ok::<_, InputError>(())
    };
    let Input { declared, batches: listed, .. } = &mut workload.inputs[0];
    (declared.name, declared.pairing, declared.batch_size) = (files.first().clone(), Pairing::of(&files), 4000);
    declared.kind = SourceKind::File(FileFacts::of(&files, declared.batch_size, FIXED_STAMP).unwrap());
    files.for_each_batch(declared.batch_size, 1, || true, keep).unwrap();
    *listed = batches.into_inner();
    let (reads, pool) = (Reads::from_pairs(pairs.clone()), rayon::ThreadPoolBuilder::new().num_threads(1));
    workload.expected = pool.build().unwrap().install(|| thresh_reference::assemble(&reads, &workload.spec.options));
    workload.reads = pairs.concat();
}

/// Gives the workload one gzip file, which has its reads so many times over.
pub fn compress(workload: &mut Workload, times: usize) {
    let reads = Vec::from_iter((0..times * workload.reads.len()).map(|_| pick(&workload.reads)));
    let text = Vec::from_iter(reads.iter().flat_map(|read| [b">r\n", &read[..], b"\n"].concat()));
    let input = &mut workload.inputs[0];
    write_gzip(&File::create(&input.declared.name).unwrap(), &text);
    input.declared.batch_size = 2000;
    input.declared.kind =
        SourceKind::File(FileFacts::of(&Lane::Single(&input.declared.name), 2000, FIXED_STAMP).unwrap());
    workload.spec.options.min_count = Some(times as u64 * 3 / 2);
    (workload.expected, workload.reads) = (assemble(&reads, &workload.spec.options), reads);
}

fn write_gzip(file: &File, text: &[u8]) {
    // Flushing ends a deflate block, and a slice can begin only where a block does.
    let mut encoder = GzEncoder::new(file, flate2::Compression::default());
    text.chunks(1200).for_each(|block| encoder.write_all(block).and_then(|()| encoder.flush()).unwrap());
}

/// Draws pairs from a genome with a repeat that is longer than a read and shorter than an insert. The mates differ in
/// length, and some are empty, so they lie at different offsets of their files.
fn draw_pairs() -> Vec<Pair> {
    let (repeat, stretch) = (bases(120), || bases(fastrand::usize(300..600)));
    let genome = [stretch(), repeat.clone(), stretch(), repeat, stretch()].concat();
    let pair = |_| {
        let length = fastrand::usize(220..280);
        let insert = &genome[fastrand::usize(..=genome.len() - length)..][..length];
        let mut pair = [insert[..100].to_vec(), reverse_complement(insert)[..pick(&[0, 60, 80, 80, 80])].to_vec()];
        pair.iter_mut().flatten().filter(|_| one_in(200)).for_each(|letter| *letter = pick(b"ACGTN"));
        pair.rotate_left(usize::from(one_in(8)));
        pair
    };
    (0..genome.len() * fastrand::usize(10..30) / 160).map(pair).collect()
}

fn draw_lane(number: usize, pairs: &[Pair], are_paired: bool, spec: &JobSpec) -> Input {
    draw_scaled_lane(number, pairs, are_paired, spec, 1)
}

/// Its batches are `scale` times as large.
pub fn draw_scaled_lane(number: usize, pairs: &[Pair], are_paired: bool, spec: &JobSpec, scale: u64) -> Input {
    lane_of(number, pairs, are_paired, spec, (one_in(2), scale * pick(&[300, 700, 2000])))
}

fn lane_of(
    number: usize,
    pairs: &[Pair],
    are_paired: bool,
    spec: &JobSpec,
    (is_compressed, batch_size): (bool, u64),
) -> Input {
    let write = |mates: &[usize]| {
        let record = |(index, pair): (usize, &Pair)| {
            let records =
                mates.iter().map(|&mate| [format!(">r{index}/{}\n", mate + 1).as_bytes(), &pair[mate], b"\n"].concat());
            records.collect::<Vec<_>>().concat()
        };
        let (name, text) =
            (format!("lane-{number}-{}", mates[0]), pairs.iter().enumerate().flat_map(record).collect::<Vec<_>>());
        let mut file = File::create(&name).unwrap();
        if is_compressed {
            write_gzip(&file, &text);
        } else {
            file.write_all(&text).unwrap();
        }
        name
    };
    let files = match are_paired {
        false => Lane::Single(write(&[0, 1])),
        true if one_in(3) => Lane::Interleaved(write(&[0, 1])),
        true => Lane::Paired(write(&[0]), write(&[1])),
    };

    let batches = Mutex::new(Vec::new());
    let kind = if spec.peers.len() > 1 && one_in(4) {
        let keep = |_, batch| {
            batches.lock().push(batch);
            Ok::<_, InputError>(())
        };
        files.for_each_batch(batch_size, 1, || true, keep).unwrap();
        SourceKind::Stream
    } else {
        SourceKind::File(FileFacts::of(&files, batch_size, FIXED_STAMP).unwrap())
    };
    let (name, pairing) = (files.first().clone(), Pairing::of(&files));
    Input {
        declared: Declared { name, pairing, kind, batch_size, identities: Vec::new(), ignores_mates: false },
        named_by: (spec.own_inputs && one_in(2)).then(|| fastrand::usize(..spec.peers.len())),
        batches: batches.into_inner(),
    }
}
