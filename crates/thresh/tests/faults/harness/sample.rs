//! The reads that all tests assemble, and the right answers.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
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
    /// The same with the size of both haplotypes, which refutes the early guess, so that the graph is built twice.
    CorrectedPairs,
    /// [`Self::Pairs`] with a library of mate pairs besides.
    MatePairs,
    /// [`Self::Pairs`] with long reads besides.
    LongReads,
    /// No assembly is made, but the [`ASSEMBLIES`] are evaluated.
    Evaluation,
    /// The table of the reads is saved.
    Table,
    /// The tables that the file `sheet` lists are merged.
    Matrix,
}

impl Assembly {
    pub fn command(self) -> &'static str {
        match self {
            Self::Evaluation => "evaluate",
            Self::Table => "count",
            Self::Matrix => "matrix",
            _ => "assemble",
        }
    }

    pub fn args(self) -> &'static [&'static str] {
        match self {
            Self::Contigs => &["--gfa", "--single"],
            Self::Pairs | Self::HeterozygousPairs => &["--gfa"],
            Self::CorrectedPairs => &["--gfa", "--genome-size", "30k"],
            Self::MatePairs => &["--gfa", "--mate-pairs", "mates_1.fq,mates_2.fq"],
            Self::LongReads => &["--gfa", "--long-reads", LONG],
            Self::UntrimmedContigs => &["--gfa", "--single", "--no-trim"],
            Self::Unitigs => &["--gfa", "--unitigs", "-k", "31", "--min-count", "2"],
            Self::Evaluation => &["--assembly", ASSEMBLIES[0], "--assembly", ASSEMBLIES[1]],
            Self::Table => &[],
            Self::Matrix => &["--samples", "sheet"],
        }
    }
}

pub struct Sample {
    texts: BTreeMap<&'static str, Vec<u8>>,
    heterozygous_texts: BTreeMap<&'static str, Vec<u8>>,
    mate_texts: BTreeMap<&'static str, Vec<u8>>,
    long_text: Vec<u8>,
    assemblies: [Vec<u8>; 2],
    answers: BTreeMap<(Assembly, String), Vec<u8>>,
    /// The batches into which a client packs [`STREAM`].
    pub batches: Vec<Batch>,
}

/// Each test is a process of its own. So the first makes the files, and the others of that build only read them.
pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let folder = Path::new(env!("CARGO_TARGET_TMPDIR")).join("fault-sample");
    let lock = fs::File::create(folder.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let programs = [env!("CARGO_BIN_EXE_thresh").into(), std::env::current_exe().unwrap()];
    let build = format!("{:?}", programs.map(|program| program.metadata().unwrap().modified().unwrap()));
    if fs::read_to_string(folder.join("build")).ok().as_ref() != Some(&build) {
        _ = fs::remove_dir_all(&folder);
        make_files(&folder);
        fs::write(folder.join("build"), build).unwrap();
    }
    Sample::read(&folder)
});

const LONG: &str = "long.fq";
const MATES: [&str; 2] = ["mates_1.fq", "mates_2.fq"];
/// The profiles that are simulated, each into a folder of its name, and the assemblies that are made of their reads.
const PROFILES: [(&str, &[Assembly]); 2] = [
    ("diploid", &[Assembly::HeterozygousPairs, Assembly::CorrectedPairs]),
    (
        "wheat",
        &[
            Assembly::Contigs,
            Assembly::UntrimmedContigs,
            Assembly::Unitigs,
            Assembly::Pairs,
            Assembly::MatePairs,
            Assembly::LongReads,
        ],
    ),
];

fn answers_in(folder: &Path, assembly: Assembly) -> PathBuf {
    folder.join(format!("{assembly:?}"))
}

fn make_files(folder: &Path) {
    let at = |name: &str| folder.join(name);
    let run = |place: &str, command, args: &[&str]| {
        fs::create_dir_all(at(place)).unwrap();
        Process::start(thresh(command).args(args).current_dir(at(place)), &at("log")).succeeds();
    };
    let genome = ["-o", ".", "--genome-size", "30k", "--seed", "3"];
    run("mates", "simulate", &[&genome[..], &["--mate-pairs", "2k", "--coverage", "15"]].concat());
    for (profile, assemblies) in PROFILES {
        run(profile, "simulate", &[&genome[..], &["--profile", profile, "--long-reads", "hifi"]].concat());
        for (name, made) in MATES.into_iter().zip(["mates/L1_R1.fq", "mates/L1_R2.fq"]) {
            fs::copy(at(made), at(profile).join(name)).unwrap();
        }
        for &assembly in assemblies {
            let out = answers_in(folder, assembly).display().to_string();
            run(profile, "reference", &[assembly.args(), &["-t", "2", "-o", &out, FILE, STREAM]].concat());
        }
    }
    let gapped = [fs::read(at("wheat/genome.fa")).unwrap(), b">gap\n".to_vec(), vec![b'N'; 400_000]].concat();
    fs::write(at(ASSEMBLIES[0]), gapped).unwrap();
    fs::copy(answers_in(folder, Assembly::HeterozygousPairs).join("contigs.fa"), at(ASSEMBLIES[1])).unwrap();
    let records = |path: PathBuf| thresh_reference::records(&path).unwrap();
    let reads = [FILE, STREAM].into_iter().flat_map(|name| records(at("wheat").join(name))).map(|(_, letters)| letters);
    let assemblies = ASSEMBLIES.map(|name| records(at(name)));
    let evaluation = thresh_reference::evaluate(&Vec::from_iter(reads), &assemblies, &thresh_rules::Options::DEFAULT);
    let out = answers_in(folder, Assembly::Evaluation);
    fs::create_dir(&out).unwrap();
    evaluation.texts().into_iter().for_each(|(name, text)| fs::write(out.join(name), text).unwrap());
}

impl Sample {
    fn read(folder: &Path) -> Self {
        let read = |path: PathBuf| fs::read(path).unwrap();
        let texts = |profile, names: [&'static str; 2]| {
            BTreeMap::from(names.map(|name| (name, read(folder.join(profile).join(name)))))
        };
        let mut answers = BTreeMap::new();
        for &assembly in PROFILES.iter().flat_map(|(_, assemblies)| *assemblies) {
            let out = answers_in(folder, assembly);
            for name in RESULTS.into_iter().chain(OTHER_RESULTS.into_iter().filter(|name| out.join(name).exists())) {
                answers.insert((assembly, name.to_owned()), read(out.join(name)));
            }
        }
        for file in answers_in(folder, Assembly::Evaluation).read_dir().unwrap().map(Result::unwrap) {
            answers.insert((Assembly::Evaluation, file.file_name().into_string().unwrap()), read(file.path()));
        }
        let batches = Mutex::new(BTreeMap::new());
        let keep = |ordinal, batch| {
            batches.lock().insert(ordinal, batch);
            Ok::<_, InputError>(())
        };
        thresh_reads::for_each_batch(folder.join("wheat").join(STREAM), BATCH_BYTES, 1, keep).unwrap();
        Self {
            texts: texts("wheat", [FILE, STREAM]),
            heterozygous_texts: texts("diploid", [FILE, STREAM]),
            mate_texts: texts("wheat", MATES),
            long_text: read(folder.join("wheat").join(LONG)),
            assemblies: ASSEMBLIES.map(|name| read(folder.join(name))),
            answers,
            batches: batches.into_inner().into_values().collect(),
        }
    }

    pub fn text(&self, name: &str) -> &[u8] {
        &self.texts[name]
    }

    pub fn answer(&self, assembly: Assembly, name: &'static str) -> &[u8] {
        &self.answers[&(assembly, name.to_owned())]
    }

    pub fn write_into(&self, folder: &Path, assembly: Assembly) {
        let is_heterozygous = matches!(assembly, Assembly::HeterozygousPairs | Assembly::CorrectedPairs);
        let texts = if is_heterozygous { &self.heterozygous_texts } else { &self.texts };
        let mates = self.mate_texts.iter().filter(|_| assembly == Assembly::MatePairs);
        let assemblies = ASSEMBLIES.iter().zip(&self.assemblies).filter(|_| assembly == Assembly::Evaluation);
        texts
            .iter()
            .chain(mates)
            .chain((assembly == Assembly::LongReads).then_some((&LONG, &self.long_text)))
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
