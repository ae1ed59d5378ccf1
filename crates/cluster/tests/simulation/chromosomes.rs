//! Turns the job that a seed has drawn into one that orders contigs by Hi-C, by a relative or by both.

use std::path::PathBuf;

use thresh_cluster::{EvaluationSpec, OrderSpec, Phase, SourceKind, Task};
use thresh_reads::Batch;
use thresh_reference::Given;
use thresh_reference::chromosomes::scaffold;
use thresh_reference::{Reads, Record};
use thresh_rules::Options;
use thresh_rules::chromosomes::regions::Bounds;
use thresh_rules::library::GivenAs;

use crate::entropy::{one_in, pick};
use crate::lanes::draw_scaled_lane;
use crate::workload::{Workload, bases, reverse_complement};

pub const PHASES: [Phase; 3] = [Phase::named("load"), Phase::named("place"), Phase::named("order")];

const CHROMOSOME: usize = 9000;
const CONTIG: usize = 3000;
const BATCH_LETTERS: [usize; 3] = [100, 700, 5000];
const READ: usize = 80;
const HIC_PAIRS: usize = 900;
const ORDINARY_PAIRS: usize = 2200;
/// The batches are so many times as large as those of other jobs, which have fewer reads.
const SCALE: u64 = 20;

/// Half of the jobs assemble the contigs, and the others are given them.
pub fn order_instead(workload: &mut Workload) {
    let (genome, spec) = ([(); 4].map(|()| bases(CHROMOSOME)), &mut workload.spec);
    let contigs = Vec::from_iter(genome.iter().flat_map(|it| it.chunks(CONTIG)).map(|it| &it[40..]));
    let (assembles, libraries) = (one_in(2), pick(&[0, 1, 1, 2]));
    spec.options = Options { ks: vec![31], min_count: Some(1), trim: assembles, gfa: false, ..Options::DEFAULT };
    spec.serve = false;

    let mutate = |letters: &Vec<u8>| letters.iter().map(|&it| if one_in(150) { pick(b"ACGTN") } else { it }).collect();
    let relative = (libraries == 0 || one_in(2)).then(|| named("chr", genome.iter().map(mutate)));
    let mut given = Given { libraries: Vec::new(), relative, writes_contacts: libraries > 0 && one_in(2) };
    workload.inputs.clear();
    for number in 0..libraries {
        let pairs = Vec::from_iter((0..HIC_PAIRS / libraries).map(|_| draw_contact(&genome)));
        let mut input = draw_scaled_lane(number, &pairs, true, spec, SCALE);
        while input.declared.kind == SourceKind::Stream {
            input = draw_scaled_lane(number, &pairs, true, spec, SCALE);
        }
        input.declared.pairing.given_as = GivenAs::HiC;
        workload.inputs.push(input);
        given.libraries.push(vec![Batch::from_pairs(pairs, true)]);
    }
    let mut paths = Vec::from_iter(given.relative.iter().map(|records| write_fasta("relative".into(), records)));
    let genomes = |assemblies: Vec<PathBuf>| EvaluationSpec { assemblies, batch_letters: pick(&BATCH_LETTERS) };
    let (has_hic, writes_contacts) = (libraries > 0, given.writes_contacts);
    let order = |paths| OrderSpec { genomes: genomes(paths), lacks_reads: !has_hic, writes_contacts };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    if assembles {
        let pairs = Vec::from_iter((0..ORDINARY_PAIRS).map(|_| {
            let (contig, len) = (pick(&contigs), fastrand::usize(220..280));
            let insert = &contig[fastrand::usize(..=contig.len() - len)..][..len];
            [insert[..READ].to_vec(), reverse_complement(insert)[..READ].to_vec()]
        }));
        // No other job has more ordinary pairs than there are of Hi-C. On the narrowest network, its time grows with its bytes.
        let hic = if has_hic { HIC_PAIRS } else { 0 };
        workload.relative_size = (ORDINARY_PAIRS + hic) as f32 / (HIC_PAIRS + hic) as f32;
        workload.inputs.push(draw_scaled_lane(libraries, &pairs, true, spec, SCALE));
        spec.task =
            if paths.is_empty() && !writes_contacts { Task::Assemble } else { Task::AssembleAlong(order(paths)) };
        let mut reads = Reads::from_pairs(pairs);
        reads.evidence = given;
        workload.expected = pool.install(|| thresh_reference::assemble(&reads, &spec.options));
    } else {
        let mut contigs = Vec::from_iter(contigs.into_iter().map(spell));
        fastrand::shuffle(&mut contigs);
        let contigs = named("c", contigs.into_iter());
        paths.insert(0, write_fasta("contigs".into(), &contigs));
        spec.task = Task::Scaffold(order(paths));
        workload.expected.chromosomes = Some(pool.install(|| scaffold(&contigs, &given, Bounds::USUAL, &spec.options)));
    }
}

/// Gives each letter a line, so that the file is large enough to be read in slices if the batches are small.
fn write_fasta(path: PathBuf, records: &[Record]) -> PathBuf {
    let wrap = |(name, letters): &Record| (name.clone(), letters.iter().flat_map(|&it| [it, b'\r', b'\n']).collect());
    let path = crate::evaluation::write_fasta(path, &Vec::from_iter(records.iter().map(wrap)));
    assert!(thresh_evaluate::FastaFile::slices(&path, BATCH_LETTERS[0], usize::MAX) > 2);
    path
}

fn named(stem: &str, sequences: impl Iterator<Item = Vec<u8>>) -> Vec<Record> {
    (1..).zip(sequences).map(|(number, letters)| (format!("{stem}{number}"), letters)).collect()
}

/// Gives either strand of a contig, with a run in lower case and a letter that is no base.
fn spell(contig: &[u8]) -> Vec<u8> {
    let mut letters = if one_in(2) { reverse_complement(contig) } else { contig.to_vec() };
    letters[fastrand::usize(..contig.len())] = pick(b"NRy");
    letters[fastrand::usize(..contig.len() - 200)..][..200].make_ascii_lowercase();
    letters
}

fn draw_contact(genome: &[Vec<u8>]) -> [Vec<u8>; 2] {
    let (chromosome, distance) = (fastrand::usize(..genome.len()), (800.0 * 4_f64.powf(fastrand::f64())) as usize);
    let first = fastrand::usize(..CHROMOSOME - READ - distance);
    let second = if one_in(20) {
        (fastrand::usize(..genome.len()), fastrand::usize(..CHROMOSOME - READ))
    } else {
        (chromosome, first + distance)
    };
    [(chromosome, first), second].map(|(chromosome, place)| {
        let read = &genome[chromosome][place..place + READ];
        if one_in(2) { reverse_complement(read) } else { read.to_vec() }
    })
}
