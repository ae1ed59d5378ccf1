//! All the reads of a job, packed in memory.

use std::ops::Range;
use std::sync::mpsc;

use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_dna::base_of;
use thresh_reads::{
    Batch, BatchBuilder, Glued, InputError, JointSample, PackedRead, ReadFiles, Summary, is_regular_file,
};
use thresh_rules::Options;
use thresh_rules::library::{GivenAs, ReadLengths, end_lengths};
use thresh_rules::long_reads::placing::LONGEST_READ;
use thresh_rules::roles::{Method, Part};
use thresh_rules::warning::Warning;

use crate::roles::part_of;

/// The size of a batch. It is one thread's task, and the thread holds all of its k-mers at once.
const BATCH_BASES: usize = 1 << 20;

/// The input of [`assemble`](crate::assemble).
pub struct Reads {
    pub(crate) batches: Vec<Batch>,
    /// Which of the batches belong to each library of mate pairs. They come after all others.
    mate_libraries: Vec<Range<usize>>,
    pub(crate) summary: Summary,
    /// The bases of the long reads, which are in no batch.
    pub(crate) long: Vec<Vec<u8>>,
    /// The same reads, whole and packed.
    pub(crate) long_batches: Vec<Batch>,
    /// It is known once the lanes have their roles.
    pub(crate) method: Option<Method>,
    /// They name the lanes that are not used.
    pub warnings: Vec<Warning>,
    /// What orders the contigs into chromosomes.
    pub evidence: Given,
}

impl Reads {
    /// Takes each item as one read. Case is folded, and any letter but ACGT splits its read.
    pub fn from_letters(reads: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Self {
        let (mut batches, mut builder) = (Vec::new(), BatchBuilder::default());
        for read in reads {
            builder.push(read.as_ref());
            if builder.bases() >= BATCH_BASES {
                batches.push(builder.finish(false));
            }
        }
        batches.push(builder.finish(true));
        Self::from_batches(batches)
    }

    /// Takes each item as one pair, with both mates as they were sequenced.
    pub fn from_pairs(pairs: impl IntoIterator<Item = [impl AsRef<[u8]>; 2]>) -> Self {
        let (mut batches, mut builder) = (Vec::new(), BatchBuilder::default());
        for pair in pairs {
            pair.iter().for_each(|read| builder.push(read.as_ref()));
            if builder.bases() >= BATCH_BASES {
                batches.push(builder.finish_pairs(false));
            }
        }
        batches.push(builder.finish_pairs(true));
        Self::from_batches(batches)
    }

    /// Gives the batches of each lane of FASTQ and FASTA files, plain or compressed.
    ///
    /// Files are read one lane after another. Pipes are read side by side, since one program may be writing to all.
    pub fn read_lanes(lanes: &[ReadFiles]) -> Result<Vec<Vec<Batch>>, InputError> {
        let (files, pipes): (Vec<_>, Vec<_>) =
            lanes.iter().cloned().enumerate().partition(|(_, lane)| lane.files().all(|path| is_regular_file(path)));
        let (sender, results) = mpsc::channel();
        for share in pipes.into_iter().map(|pipe| vec![pipe]).chain([files]) {
            // After a failure nobody waits for the other threads, since their writers may never come.
            let sender = sender.clone();
            std::thread::spawn(move || {
                share.iter().all(|(index, lane)| sender.send((*index, batches_of(lane))).is_ok())
            });
        }
        drop(sender);
        let mut batches = Vec::from_iter(lanes.iter().map(|_| Vec::new()));
        for (index, result) in results {
            batches[index] = result?;
        }
        Ok(batches)
    }

    /// Takes the batches of each lane, and gives it its role. `lane` is asked what each was given as and is called, by its number.
    /// BAM and CRAM give pairs whatever the options say.
    pub fn from_lanes(batches: Vec<Vec<Batch>>, options: &Options, lane: impl Fn(usize) -> (GivenAs, String)) -> Self {
        let unpair =
            |all: Vec<Batch>| if options.single { all.into_iter().map(Batch::unpaired).collect() } else { all };
        let batches = Vec::from_iter(batches.into_iter().map(unpair));
        let roles = crate::roles::decide(&batches, options, |number| lane(number).0);
        let (mut ordinary, mut libraries, mut long) = (Vec::new(), Vec::new(), Vec::new());
        let mut evidence = Given::default();
        for (lane, batches) in batches.into_iter().enumerate() {
            long.extend(part_of(&batches, Part::Long, &roles, lane));
            match roles.lanes[lane] {
                GivenAs::Ordinary => ordinary.extend(part_of(&batches, Part::Short, &roles, lane)),
                GivenAs::MatePairs => libraries.push(Self::from_batches(batches)),
                GivenAs::LongReads => {}
                GivenAs::HiC => evidence.libraries.push(batches),
            }
        }
        let mut reads = Self::from_batches(ordinary);
        libraries.into_iter().for_each(|library| reads.add_mate_pairs(library));
        match roles.method {
            Method::Kmers => reads.add_long_reads(long.iter().flat_map(Batch::reads)),
            Method::Overlaps => reads.long_batches = long,
        }
        Self { evidence, method: Some(roles.method), warnings: roles.warnings(|number| lane(number).1), ..reads }
    }

    /// Does that for reads that were not given by lanes. All of one kind are taken as one lane.
    pub(crate) fn with_roles(&self, options: &Options) -> Self {
        let mut lanes = vec![(GivenAs::Ordinary, self.ordinary()), (GivenAs::LongReads, &self.long_batches)];
        lanes.extend(self.mate_libraries().map(|it| (GivenAs::MatePairs, it)));
        Self::from_lanes(lanes.iter().map(|it| it.1.to_vec()).collect(), options, |it| (lanes[it].0, String::new()))
    }

    /// Takes reads that are already packed. Batches of pairs and of single reads may be mixed.
    pub fn from_batches(batches: Vec<Batch>) -> Self {
        let mut summary = Summary::default();
        batches.iter().for_each(|batch| summary.merge(&batch.summary()));
        Self {
            batches,
            mate_libraries: Vec::new(),
            summary,
            long: Vec::new(),
            long_batches: Vec::new(),
            method: None,
            warnings: Vec::new(),
            evidence: Given::default(),
        }
    }

    /// The same reads, unless a job with these options would refuse them.
    pub fn checked(self, options: &Options) -> Result<Self, Glued> {
        let (mut joints, bases) = (JointSample::default(), self.summary.bases);
        let are_checked = options.trim && self.method != Some(Method::Overlaps);
        self.batches.iter().filter(|_| are_checked).for_each(|batch| joints.add(batch, bases));
        joints.glued(bases).map_or(Ok(self), Err)
    }

    /// Adds long reads, given as letters.
    pub fn add_long_reads(&mut self, reads: impl IntoIterator<Item = Vec<u8>>) {
        let bases = |letters: &[u8]| letters.iter().map(|&letter| base_of(letter).unwrap_or(0)).collect();
        let reads = reads.into_iter().inspect(|read| self.long.extend(read.chunks(LONGEST_READ).map(bases)));
        self.long_batches.extend(Self::from_letters(reads).batches);
    }

    /// Adds some pairs as one library of mate pairs.
    pub fn add_mate_pairs(&mut self, library: Self) {
        self.mate_libraries.push(self.batches.len()..self.batches.len() + library.batches.len());
        self.summary.merge(&library.summary);
        self.batches.extend(library.batches);
    }

    /// The batches that are not of mate pairs.
    pub(crate) fn ordinary(&self) -> &[Batch] {
        &self.batches[..self.mate_libraries.first().map_or(self.batches.len(), |first| first.start)]
    }

    /// The lengths of the ordinary reads.
    pub(crate) fn ordinary_lengths(&self) -> ReadLengths {
        let mut lengths = ReadLengths::default();
        for batch in self.ordinary() {
            batch
                .pairs()
                .for_each(|[one, other]| lengths.add_pair([one.len(), other.len()], one.first_word(), one.bases()));
            batch.packed_reads().filter(|_| !batch.is_paired()).for_each(|read| lengths.add_single(read.len()));
        }
        lengths
    }

    /// The number of [`Self::ordinary_pairs`].
    pub(crate) fn count_ordinary_pairs(&self, options: &Options) -> u64 {
        if options.single { 0 } else { self.ordinary_lengths().pairs_to_use() }
    }

    /// The pairs that join the unitigs of a graph at this k.
    pub(crate) fn ordinary_pairs(&self, k: usize) -> Vec<Batch> {
        let ends = |read: PackedRead| {
            let run = &read.letters()[read.longest_stretch()];
            let complement = |letter: &u8| b"TGCA"[b"ACGT".iter().position(|it| it == letter).expect("it is a base")];
            let [first, second] = end_lengths(run.len(), k);
            [run[..first].to_vec(), run.iter().rev().take(second).map(complement).collect()]
        };
        let (pairs, singles): (Vec<_>, Vec<_>) = self.ordinary().iter().cloned().partition(Batch::is_paired);
        let lengths = self.ordinary_lengths().with_two_ends();
        let with_two_ends = singles.iter().flat_map(Batch::packed_reads).filter(|read| lengths.contains(&read.len()));
        [pairs, Self::from_pairs(with_two_ends.map(ends)).batches].concat()
    }

    /// The batches of each library of mate pairs.
    pub(crate) fn mate_libraries(&self) -> impl Iterator<Item = &[Batch]> {
        self.mate_libraries.iter().map(|range| &self.batches[range.clone()])
    }

    pub(crate) fn trimmed(&self) -> Self {
        let mut reads = Self::from_batches(self.ordinary().par_iter().map(crate::trim).collect());
        for library in self.mate_libraries() {
            reads.add_mate_pairs(Self::from_batches(library.par_iter().map(crate::trim_mate_pairs).collect()));
        }
        Self { long: self.long.clone(), ..reads }
    }
}

fn batches_of(lane: &ReadFiles) -> Result<Vec<Batch>, InputError> {
    let batches = Mutex::new(Vec::new());
    let keep = |_, batch| {
        batches.lock().push(batch);
        Ok::<_, InputError>(())
    };
    lane.for_each_batch(2 * BATCH_BASES as u64, rayon::current_num_threads(), || true, keep)?;
    Ok(batches.into_inner())
}

/// The name and the letters of a sequence.
pub type Record = (String, Vec<u8>);

/// What orders the contigs.
#[derive(Clone, Default)]
pub struct Given {
    /// The batches of each library of Hi-C.
    pub libraries: Vec<Vec<Batch>>,
    /// The genome of a relative.
    pub relative: Option<Vec<Record>>,
    /// Whether the contacts are written.
    pub writes_contacts: bool,
}
