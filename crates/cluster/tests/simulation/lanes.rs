//! Replaces a workload's single reads by lanes of pairs, in files that the team reads in slices or in streams.

use std::fs::File;
use std::io::Write;
use std::time::SystemTime;

use flate2::write::GzEncoder;
use parking_lot::Mutex;
use thresh_cluster::{Declared, FileFacts, JobSpec, Pairing, SourceKind};
use thresh_reads::{Batch, InputError, Lane};
use thresh_reference::Reads;

use crate::entropy::{one_in, pick};
use crate::workload::{Input, Workload, bases, reverse_complement};

type Pair = [Vec<u8>; 2];

/// Gives the workload one to three lanes, of which at least the first holds pairs.
pub fn pair_up(workload: &mut Workload) {
    let pairs = draw_pairs();
    let (mut inputs, mut batches) = (Vec::new(), Vec::new());
    for (number, share) in pairs.chunks(pairs.len().div_ceil(fastrand::usize(1..=3))).enumerate() {
        let are_paired = number == 0 || !one_in(3);
        inputs.push(draw_lane(number, share, are_paired, &workload.spec));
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
    let (is_compressed, batch_size) = (one_in(2), pick(&[300, 700, 2000]));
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
            // Flushing ends a deflate block, and a slice can begin only where a block does.
            let mut encoder = GzEncoder::new(&file, flate2::Compression::default());
            text.chunks(1200).for_each(|block| encoder.write_all(block).and_then(|()| encoder.flush()).unwrap());
        } else {
            file.write_all(&text).unwrap();
        }
        file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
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
        files.for_each_batch(batch_size, 1, || (), keep).unwrap();
        SourceKind::Stream
    } else {
        SourceKind::File(FileFacts::of(&files, batch_size, None).unwrap())
    };
    let (name, pairing) = (files.first().clone(), Pairing::of(&files));
    Input {
        declared: Declared { name, pairing, kind, batch_size, identities: Vec::new() },
        named_by: (spec.own_inputs && one_in(2)).then(|| fastrand::usize(..spec.peers.len())),
        batches: batches.into_inner(),
    }
}
