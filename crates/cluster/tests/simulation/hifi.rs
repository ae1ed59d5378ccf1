//! Replaces a workload's reads by accurate long ones, which are assembled alone, even if there are pairs too.

use thresh_cluster::{Phase, SourceKind};
use thresh_reference::Reads;
use thresh_rules::Options;
use thresh_rules::library::GivenAs;

use crate::entropy::{one_in, pick};
use crate::lanes::draw_scaled_lane;
use crate::schedule::{Fault, Trigger};
use crate::workload::{Input, Workload, assemble, bases, reverse_complement};

pub const PHASES: [Phase; 6] = [
    Phase::named("cut"),
    Phase::named("correct"),
    Phase::named("recorrect"),
    Phase::named("overlap"),
    Phase::named("layout"),
    Phase::named("consensus"),
];

/// Draws the reads of a chromosome with a repeat, and perhaps of a deep circle. Says whether they make one contig of the chromosome.
pub fn give_hifi_reads(workload: &mut Workload, has_pairs: bool) -> bool {
    let (repeat, stretch) = (bases(1500), || bases(fastrand::usize(4000..8000)));
    let chromosome = [stretch(), repeat.clone(), stretch(), repeat, stretch()].concat();
    let circle = bases(7000).repeat(2);
    let read_of = |molecule: &[u8]| {
        let len = fastrand::usize(3000..6000);
        let mut read = molecule[fastrand::usize(..=molecule.len() - len)..][..len].to_vec();
        read.iter_mut().filter(|_| one_in(2500)).for_each(|letter| *letter = pick(b"ACGTN"));
        read.retain(|_| !one_in(2500));
        if one_in(2) { reverse_complement(&read) } else { read }
    };
    let mut reads = Vec::from_iter((0..chromosome.len() / 250).map(|_| read_of(&chromosome)));
    reads.extend((0..pick(&[0, 0, 150])).map(|_| read_of(&circle)));
    reads.extend([reads[0].clone(), [&reads[1][..2000], &reads[2]].concat(), bases(300)]);
    fastrand::shuffle(&mut reads);
    let spec = &mut workload.spec;
    (spec.options, spec.serve) = (Options { gfa: spec.options.gfa, ..Options::DEFAULT }, false);
    let (shares, are_declared) = (reads.chunks(reads.len().div_ceil(fastrand::usize(1..=3))), one_in(3));
    let mut inputs =
        Vec::from_iter(shares.enumerate().map(|(number, share)| Input::draw(number, share, spec, false, 30)));
    if are_declared && inputs.iter().all(|input| input.declared.kind != SourceKind::Stream) {
        inputs.iter_mut().for_each(|input| input.declared.pairing.given_as = GivenAs::LongReads);
    }
    if has_pairs {
        let pair = |insert: &[u8]| [insert[..80].to_vec(), reverse_complement(&insert[170..])];
        let pairs =
            Vec::from_iter((0..200).map(|_| pair(&chromosome[fastrand::usize(..chromosome.len() - 250)..][..250])));
        inputs.push(draw_scaled_lane(inputs.len(), &pairs, true, spec, 10));
        let mut all = Reads::from_pairs(pairs.clone());
        all.add_long_reads(reads);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
        (workload.expected, reads) = (pool.install(|| thresh_reference::assemble(&all, &spec.options)), pairs.concat());
    } else {
        workload.expected = assemble(&reads, &spec.options);
    }
    (workload.inputs, workload.reads) = (inputs, reads);
    workload.expected.contigs.split(|&letter| letter == b'\n').any(|line| 10 * line.len() > 9 * chromosome.len())
}

/// Moves the faults that wait for a phase of counting to the phases that such a job has.
pub fn aim(faults: &mut [Fault]) {
    for fault in faults {
        if let Trigger::During { phase, .. } = &mut fault.trigger
            && ![Phase::START, Phase::INGEST, Phase::PUBLISH].contains(phase)
        {
            *phase = pick(&PHASES);
        }
    }
}
