//! The reads that all tests assemble, and the right answers.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use parking_lot::Mutex;
use thresh_reads::{Batch, InputError};

use super::{Process, thresh};

/// The half of the reads that nodes read for themselves.
pub const FILE: &str = "L1_R1.fq";
/// The half that a client submits, and that no node can get again.
pub const STREAM: &str = "L1_R2.fq";
/// What an [`Assembly::Evaluation`] compares with the reads: their genome with a long gap, and contigs of other reads.
pub const ASSEMBLIES: [&str; 2] = ["one.fa", "two.fa"];
pub const BATCH_BYTES: u64 = 16 << 10;

/// Every kind of assembly has these, and none of them is empty.
const RESULTS: [&str; 3] = ["contigs.fa", "graph.gfa", "spectrum.tsv"];
const OTHER_RESULTS: [&str; 4] = ["alternates.fa", "contigs.tsv", "scaffolds.fa", "scaffolds.agp"];

/// The kind of assembly that a job is asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Assembly {
    /// Several rounds, with cleaning. The two files are separate sources of single reads.
    #[default]
    Contigs,
    /// The same from reads that are not trimmed, as in a job that serves lookups.
    UntrimmedContigs,
    Unitigs,
    /// The default assembly, with [`FILE`] and [`STREAM`] as the two files of one lane of pairs.
    Pairs,
    /// The same with the reads of a heterozygous genome in those files, so that alleles are merged.
    HeterozygousPairs,
    /// [`Self::Pairs`] with a library of mate pairs besides.
    MatePairs,
    /// No assembly is made, but the [`ASSEMBLIES`] are evaluated.
    Evaluation,
}

impl Assembly {
    pub fn args(self) -> &'static [&'static str] {
        match self {
            Self::Contigs => &["--gfa", "--single"],
            Self::Pairs | Self::HeterozygousPairs => &["--gfa"],
            Self::MatePairs => &["--gfa", "--mate-pairs", "mates_1.fq,mates_2.fq"],
            Self::UntrimmedContigs => &["--gfa", "--single", "--no-trim"],
            Self::Unitigs => &["--gfa", "--unitigs", "-k", "31", "--min-count", "2"],
            Self::Evaluation => &["--assembly", ASSEMBLIES[0], "--assembly", ASSEMBLIES[1]],
        }
    }
}

pub struct Sample {
    texts: BTreeMap<&'static str, Vec<u8>>,
    heterozygous_texts: BTreeMap<&'static str, Vec<u8>>,
    mate_texts: BTreeMap<&'static str, Vec<u8>>,
    assemblies: [Vec<u8>; 2],
    answers: BTreeMap<(Assembly, &'static str), Vec<u8>>,
    /// The batches into which a client packs [`STREAM`].
    pub batches: Vec<Batch>,
}

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let run = |command, args: &[&str]| {
        Process::start(thresh(command).args(args).current_dir(&folder), &at("log")).succeeds();
    };
    run("simulate", &["-o", "mates", "--genome-size", "30k", "--seed", "3", "--mate-pairs", "2k", "--coverage", "15"]);
    let mate_texts =
        BTreeMap::from([("mates_1.fq", "mates/L1_R1.fq"), ("mates_2.fq", "mates/L1_R2.fq")].map(|(name, made)| {
            fs::rename(at(made), at(name)).unwrap();
            (name, fs::read(at(name)).unwrap())
        }));
    let mut answers = BTreeMap::new();
    let mut simulate = |profile, assemblies: &[Assembly]| {
        run("simulate", &["-o", ".", "--profile", profile, "--genome-size", "30k", "--seed", "3"]);
        for &assembly in assemblies {
            run("reference", &[assembly.args(), &["--force", "-t", "2", "-o", ".", FILE, STREAM]].concat());
            answers.extend(RESULTS.map(|name| ((assembly, name), fs::read(at(name)).unwrap())));
            answers.extend(OTHER_RESULTS.into_iter().filter_map(|it| Some(((assembly, it), fs::read(at(it)).ok()?))));
        }
        BTreeMap::from([FILE, STREAM].map(|name| (name, fs::read(at(name)).unwrap())))
    };
    let heterozygous_texts = simulate("diploid", &[Assembly::HeterozygousPairs]);
    let texts = simulate(
        "wheat",
        &[Assembly::Contigs, Assembly::UntrimmedContigs, Assembly::Unitigs, Assembly::Pairs, Assembly::MatePairs],
    );
    let gapped = [fs::read(at("genome.fa")).unwrap(), b">gap\n".to_vec(), vec![b'N'; 400_000]].concat();
    let assemblies = [gapped, answers[&(Assembly::HeterozygousPairs, "contigs.fa")].clone()];
    ASSEMBLIES.iter().zip(&assemblies).for_each(|(name, text)| fs::write(at(name), text).unwrap());
    let records = |name| thresh_reference::records(&at(name)).unwrap();
    let reads = Vec::from_iter([FILE, STREAM].into_iter().flat_map(records).map(|(_, letters)| letters));
    let evaluation = thresh_reference::evaluate(&reads, &ASSEMBLIES.map(records), &thresh_rules::Options::DEFAULT);
    answers.extend(evaluation.texts().map(|(name, text)| ((Assembly::Evaluation, name), text.to_vec())));
    let batches = Mutex::new(BTreeMap::new());
    let keep = |ordinal, batch| {
        batches.lock().insert(ordinal, batch);
        Ok::<_, InputError>(())
    };
    thresh_reads::for_each_batch(at(STREAM), BATCH_BYTES, 1, keep).unwrap();
    Sample {
        texts,
        heterozygous_texts,
        mate_texts,
        assemblies,
        answers,
        batches: batches.into_inner().into_values().collect(),
    }
});

impl Sample {
    pub fn text(&self, name: &str) -> &[u8] {
        &self.texts[name]
    }

    pub fn answer(&self, assembly: Assembly, name: &'static str) -> &[u8] {
        &self.answers[&(assembly, name)]
    }

    pub fn write_into(&self, folder: &Path, assembly: Assembly) {
        let texts = if assembly == Assembly::HeterozygousPairs { &self.heterozygous_texts } else { &self.texts };
        let mates = self.mate_texts.iter().filter(|_| assembly == Assembly::MatePairs);
        let assemblies = ASSEMBLIES.iter().zip(&self.assemblies).filter(|_| assembly == Assembly::Evaluation);
        texts
            .iter()
            .chain(mates)
            .chain(assemblies)
            .for_each(|(name, text)| fs::write(folder.join(name), text).unwrap());
    }

    /// The letters of every read.
    pub fn reads(&self) -> impl Iterator<Item = &[u8]> {
        self.texts.values().flat_map(|text| text.split(|&byte| byte == b'\n').skip(1).step_by(4))
    }

    /// Compares each result, as `read` gives it, with the reference's.
    #[track_caller]
    pub fn check(&self, assembly: Assembly, read: impl Fn(&str) -> Vec<u8>) {
        let results = if assembly == Assembly::Evaluation { &["errors.bed"][..] } else { &RESULTS };
        assert!(results.iter().all(|name| !self.answer(assembly, name).is_empty()));
        for ((_, name), expected) in self.answers.iter().filter(|((kind, _), _)| *kind == assembly) {
            assert!(read(name) == *expected, "{name} differs from the reference's");
        }
    }
}
