//! The names of the files in OUT.

use crate::name;

/// The contigs.
pub const CONTIGS: &str = "contigs.fa";
/// The list of parts, which takes the place of the contigs under `--parts`.
pub const MANIFEST: &str = "manifest.json";
/// The sequence that only the other haplotype has.
pub const ALTERNATES: &str = "alternates.fa";
/// The table of the contigs.
pub const TABLE: &str = "contigs.tsv";
/// The scaffolds.
pub const SCAFFOLDS: &str = "scaffolds.fa";
/// The contigs and the gaps of each scaffold.
pub const AGP: &str = "scaffolds.agp";
/// The places in the scaffolds that Hi-C or a relative leaves in doubt.
pub const DOUBTS: &str = "doubts.tsv";
/// The contacts of Hi-C on the scaffolds.
pub const CONTACTS: &str = "contacts.pairs";
/// The length of each scaffold. Only `thresh scaffold` writes it, as its last file.
pub const SIZES: &str = "scaffolds.sizes";
/// The graph.
pub const GRAPH: &str = "graph.gfa";
/// The k-mer spectrum.
pub const SPECTRUM: &str = "spectrum.tsv";
/// The figures of each sequence of an assembly that has been evaluated.
pub const SEQUENCES: &str = "sequences.tsv";
/// The stretches of that assembly whose k-mers are in no read. It is the last file of an evaluation.
pub const ERRORS: &str = "errors.bed";
/// The k-mer spectrum, split by the copies in that assembly.
pub const COPIES: &str = "copies.tsv";
/// The k-mers of a table, with their counts. It is the last file of a count.
pub const KMER_RECORDS: &str = "kmers.kmc_suf";
/// The index of those.
pub const KMER_INDEX: &str = "kmers.kmc_pre";
/// The checksums of the blocks of a table or a matrix.
pub const KMER_SUMS: &str = "kmers.sums";
/// The k-mers of a panel, with the samples that have each. It is the last file of a matrix.
pub const MATRIX: &str = "kmers.table";
/// The names of those samples.
pub const SAMPLE_NAMES: &str = "kmers.names";
/// The figures of any job. A table or a matrix is read by them.
pub const RUN: &str = "run.json";
/// The figures of each step and node, under `--steps`.
pub const STEPS: &str = "steps.tsv";
/// The list of the files that thresh has written in OUT.
pub const RECEIPT: &str = "thresh-assembly.json";

pub(crate) const PART_PREFIX: &str = "part-";
/// Begins the name of a *slip*: the receipt for the parts that one writer has put into this very folder. It is there before
/// those parts and goes after them, so it vouches for them while no manifest does.
pub(crate) const SLIP_PREFIX: &str = ".parts-";
const SERVING_PREFIX: &str = ".serving-";
pub(crate) const GIVEN_UP_PREFIX: &str = ".given-up-";

/// The results of an assembly that grow with the genome. It may consist of `unitigs`, and may have a `graph`.
pub fn large_files_of_assembly(unitigs: bool, graph: bool) -> Vec<&'static str> {
    let beside_contigs = if unitigs { &[][..] } else { &[ALTERNATES, TABLE, SCAFFOLDS, AGP] };
    [CONTIGS].into_iter().chain(beside_contigs.iter().copied()).chain(graph.then_some(GRAPH)).collect()
}

/// What messages call the result that has files or parts with these names.
pub fn kind_of(names: &[impl AsRef<str>]) -> &'static str {
    let kinds = [(ERRORS, "evaluation"), (KMER_RECORDS, "table"), (MATRIX, "matrix"), (SIZES, "scaffolding")];
    let found = kinds.into_iter().find(|(last, _)| names.iter().any(|name| name.as_ref().ends_with(last)));
    found.map_or("assembly", |(_, kind)| kind)
}

/// Whether a result gets this name only when all of its other files are in place.
pub(crate) fn is_last(name: &str) -> bool {
    [CONTIGS, ERRORS, KMER_RECORDS, MATRIX, SIZES, MANIFEST].contains(&name)
}

/// Whether a result has the same bytes in every attempt. The reports and the manifest do not.
pub(crate) fn is_repeatable(name: &str) -> bool {
    [CONTIGS, ALTERNATES, TABLE, SCAFFOLDS, AGP, GRAPH, SPECTRUM, SEQUENCES, ERRORS, COPIES].contains(&name)
        || [KMER_RECORDS, KMER_INDEX, KMER_SUMS, MATRIX, SAMPLE_NAMES, DOUBTS, CONTACTS, SIZES].contains(&name)
}

/// The id of the assembly that a file of this name is a part of.
pub(crate) fn id_of_part(name: &str) -> Option<u64> {
    name::parse(PART_PREFIX, name).map(|[_, id, _]| id)
}

/// The id of the assembly whose parts a slip of this name lists.
pub(crate) fn id_of_slip(name: &str) -> Option<u64> {
    name::parse(SLIP_PREFIX, name).map(|[_, id, _]| id)
}

pub(crate) fn id_of_serving_mark(name: &str) -> Option<u64> {
    name::parse(SERVING_PREFIX, name).map(|[id]| id)
}

pub(crate) fn serving_mark(id: u64) -> String {
    name::checked(SERVING_PREFIX, [id], "job")
}

/// Says that a later command has set out to replace this assembly.
pub(crate) fn given_up_mark(id: u64) -> String {
    name::checked(GIVEN_UP_PREFIX, [id], "job")
}
