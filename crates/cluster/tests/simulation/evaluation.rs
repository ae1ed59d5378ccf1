//! Turns the job that a seed has drawn into the evaluation of one or two assemblies by the same reads.

use std::fs;
use std::path::PathBuf;

use thresh_cluster::{EvaluationSpec, Phase, Task};
use thresh_reference::Record;
use thresh_rules::Options;

use crate::entropy::{one_in, pick};
use crate::schedule::{Fault, Trigger};
use crate::workload::{Workload, bases};

pub const COMPARE: Phase = Phase::named("compare");

/// The faults that waited for a phase of the graph wait for the comparison instead.
pub fn evaluate_instead(workload: &mut Workload, faults: &mut [Fault]) {
    let (k, min_count) = (pick(&[None, Some(21), Some(35)]), workload.spec.options.min_count);
    let assemblies = Vec::from_iter((0..pick(&[1, 2])).map(|_| draw_assembly(&workload.reads)));
    let paths =
        (0..).zip(&assemblies).map(|(number, it)| write_fasta(format!("assembly-{number}").into(), it)).collect();
    let spec = &mut workload.spec;
    spec.options = Options { ks: Vec::from_iter(k), min_count, unitigs: true, trim: false, ..Options::DEFAULT };
    spec.task = Task::Evaluate(EvaluationSpec { assemblies: paths, batch_letters: pick(&[20, 150, 5000]) });
    spec.serve = false;
    workload.evaluation = Some(thresh_reference::evaluate(&workload.reads, &assemblies, &workload.spec.options));
    for fault in faults {
        if let Trigger::During { phase: phase @ (Phase::LINK | Phase::JOIN | Phase::CLEAN), .. } = &mut fault.trigger {
            *phase = COMPARE;
        }
    }
}

/// Gives the path back.
pub fn write_fasta(path: PathBuf, records: &[Record]) -> PathBuf {
    let text = records.iter().flat_map(|(name, letters)| [b">", name.as_bytes(), b"\n", letters, b"\n"].concat());
    fs::write(&path, Vec::from_iter(text)).unwrap();
    path
}

/// Each sequence is a chain of reads, of gaps and of stretches that are in no read. It may be empty.
fn draw_assembly(reads: &[Vec<u8>]) -> Vec<Record> {
    let piece = |_| match one_in(3) {
        true => pick(&[bases(fastrand::usize(..200)), vec![b'N'; fastrand::usize(..50)]]),
        false => pick(reads),
    };
    let record = |number| (format!("s{number}"), (0..pick(&[0, 1, 3, 10])).flat_map(piece).collect());
    (0..pick(&[1, 3, 8])).map(record).collect()
}
