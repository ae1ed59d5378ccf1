//! BAM and CRAM, as samtools writes them, give the reads and the pairs that were sequenced.

use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use fastrand::Rng;
use parking_lot::Mutex;
use tempfile::TempDir;
use thresh_reads::alignments::{Alignments, Groups, estimate, set_cram_reference};
use thresh_reads::{Batch, Input, InputError, Lane, PackedRead, for_each_batch, low_quality_tail};

use crate::texts::*;

/// The reference is set for a whole process.
pub static TURN: Mutex<()> = Mutex::new(());

/// The letters and the low-quality tail of a single read, or of each mate.
type Fragment = Vec<(Vec<u8>, usize)>;

/// A folder with `genome.fa` and `reads.sam`, and the fragments that were sequenced, sorted.
pub struct Run {
    folder: TempDir,
    pub fragments: Vec<Fragment>,
}

pub fn reverse_complement(letters: &[u8]) -> Vec<u8> {
    letters
        .iter()
        .rev()
        .map(|letter| b"ACGT".iter().position(|it| it == letter).map_or(b'N', |at| b"TGCA"[at]))
        .collect()
}

/// Gives a read's line of SAM from its flags on, and the read as it was sequenced. It may be unmapped, clipped or beyond its sequence's end.
fn record(
    random: &mut Rng,
    genome: &[Vec<u8>],
    (chromosome, at): (usize, usize),
    flags: u16,
) -> (String, (Vec<u8>, usize)) {
    let (length, clipped) = (random.usize(40..=150), [0, 0, 7][random.usize(..3)]);
    let mut letters =
        [pick(random, b"ACGTN", clipped), genome[chromosome][at..].iter().take(length).copied().collect()].concat();
    letters.make_ascii_uppercase();
    letters.resize(clipped + length, b'C');
    letters[random.usize(..length)] = pick(random, b"ACGTN", 1)[0];
    let tail = random.usize(..30);
    let mut scores = [pick(random, b"FF:,", letters.len() - tail), pick(random, b"#,", tail)].concat();
    let (is_mapped, is_reversed, has_scores) = (random.u8(..20) > 0, random.bool(), random.u8(..50) > 0);
    let sequenced = if is_reversed { reverse_complement(&letters) } else { letters.clone() };
    let read = (folded(&sequenced), if has_scores { low_quality_tail(&scores) } else { 0 });
    if is_reversed {
        scores.reverse();
    }
    let flags = flags | u16::from(!is_mapped) << 2 | u16::from(is_reversed) << 4 | u16::from(random.u8(..9) == 0) << 10;
    let cigar = if clipped > 0 { format!("{clipped}S{length}M") } else { format!("{length}M") };
    let place = if is_mapped { format!("chr{chromosome}\t{}\t60\t{cigar}", at + 1) } else { "*\t0\t0\t*".into() };
    let [letters, scores] =
        [letters, if has_scores { scores } else { b"*".into() }].map(|it| String::from_utf8(it).unwrap());
    (format!("{flags}\t{place}\t*\t0\t0\t{letters}\t{scores}"), read)
}

impl Run {
    /// One fragment in `single_in` is a single read. Two read groups use the same names.
    pub fn new(seed: u64, fragments: usize, single_in: u8) -> Self {
        let (random, folder) = (&mut Rng::with_seed(seed), tempfile::tempdir().unwrap());
        let genome = [30_000, 400, 500, 20_000].map(|length| pick(random, b"ACGTACGTacgt", length));
        let (mut fasta, mut sam) = (String::new(), "@RG\tID:a\n@RG\tID:b\n".to_owned());
        for (number, letters) in genome.iter().enumerate() {
            let lines = String::from_iter(letters.chunks(60).map(|line| format!("{}\n", line.escape_ascii())));
            fasta += &format!(">chr{number} a comment\n{lines}");
            sam += &format!("@SQ\tSN:chr{number}\tLN:{}\n", letters.len());
        }
        let mut sequence = |number: usize| {
            let anywhere = |random: &mut Rng| {
                let chromosome = [0, 0, 0, 3, 3, random.usize(..4)][random.usize(..6)];
                (chromosome, random.usize(..genome[chromosome].len()))
            };
            let mates: &[u16] = match random.u8(..single_in) {
                0 => [&[0][..], &[0], &[0x41], &[0x81]][random.usize(..4)],
                _ => &[0x41, 0x81],
            };
            let (first, mut fragment) = (anywhere(random), Fragment::new());
            for &flags in mates {
                let place = if random.u8(..10) == 0 {
                    anywhere(random)
                } else {
                    (first.0, first.1.saturating_sub(random.usize(..300)))
                };
                let mut lines = vec![record(random, &genome, place, flags)];
                if random.u8(..20) == 0 {
                    let (elsewhere, kind) = (anywhere(random), [0x100, 0x800][random.usize(..2)]);
                    lines.push(record(random, &genome, elsewhere, flags | kind));
                }
                for (line, _) in &lines {
                    sam += &format!("V35L1C001R{:07}\t{line}\tNM:i:1\tRG:Z:{}\n", number / 2, ["a", "b"][number % 2]);
                }
                fragment.push(lines.swap_remove(0).1);
            }
            fragment
        };
        let mut fragments = Vec::from_iter((0..fragments).map(&mut sequence));
        fragments.sort();
        std::fs::write(folder.path().join("genome.fa"), fasta).unwrap();
        std::fs::write(folder.path().join("reads.sam"), sam).unwrap();
        Self { folder, fragments }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// Runs samtools on `reads.sam`, and gives the file that it has written.
    pub fn convert(&self, arguments: &str) -> PathBuf {
        self.samtools(&format!("{arguments} --reference genome.fa -o converted reads.sam"));
        self.path("converted")
    }

    pub fn samtools(&self, arguments: &str) {
        let output = Command::new("samtools").args(arguments.split(' ')).current_dir(&self.folder).output();
        let output = output.expect("these tests need samtools");
        assert!(output.status.success(), "{arguments}: {}", output.stderr.escape_ascii());
    }

    pub fn assert_read(&self, path: &Path, what: &str) {
        for batch_bytes in [30_000, 500_000, 8 << 20] {
            let batches = batches_of(path, batch_bytes, 1).unwrap_or_else(|error| panic!("{what}: {error}"));
            assert_eq!(batches_of(path, batch_bytes, 3).unwrap(), batches, "{what}");
            let mut fragments = Vec::new();
            for batch in &batches {
                let reads =
                    Vec::from_iter(batch.packed_reads().map(|it: PackedRead| (it.letters(), it.low_quality_tail())));
                fragments.extend(reads.chunks(if Batch::is_paired(batch) { 2 } else { 1 }).map(Vec::from));
            }
            fragments.sort();
            assert!(fragments == self.fragments, "{what} in batches of {batch_bytes}");
        }
    }
}

fn batches_of(path: &Path, batch_bytes: u64, threads: usize) -> Outcome {
    gather(|deliver| for_each_batch(path, batch_bytes, threads, deliver))
}

pub fn complaint(path: &Path) -> String {
    let error = batches_of(path, 500_000, 2).unwrap_err();
    assert!(error.is_bad_content(), "{error}");
    error.to_string()
}

/// Writes BAM again in blocks that end anywhere within the records, as those of Picard do.
pub fn reblocked(bam: &[u8], block_bytes: usize, edit: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut text = Vec::new();
    flate2::read::MultiGzDecoder::new(bam).read_to_end(&mut text).unwrap();
    edit(&mut text);
    [&bgzf(&text, block_bytes), &bam[bam.len() - 28..]].concat()
}

#[test]
fn bam_gives_the_sequenced_reads_in_any_order_and_any_blocks() {
    for (seed, fragments, single_in) in [(1, 4000, 10), (2, 3000, 1), (3, 1, 100), (4, 0, 1)] {
        let run = Run::new(seed, fragments, single_in);
        for arguments in ["view -b", "view -u", "sort -n -O bam", "sort -O bam"] {
            run.assert_read(&run.convert(arguments), arguments);
        }
        for block_bytes in [100, 5000] {
            let bam = reblocked(&std::fs::read(run.path("converted")).unwrap(), block_bytes, |_| ());
            run.assert_read(file(&bam).path(), &format!("blocks of {block_bytes}"));
        }
    }
}

#[test]
fn mates_that_are_all_far_apart_meet_through_the_scratch_file() {
    let run = Run::new(5, 60_000, 30);
    let sam = std::fs::read_to_string(run.path("reads.sam")).unwrap();
    let mut lines = Vec::from_iter(sam.split_inclusive('\n'));
    Rng::with_seed(1).shuffle(&mut lines[6..]);
    std::fs::write(run.path("reads.sam"), lines.concat()).unwrap();
    let bam = run.convert("view -b");
    run.assert_read(&bam, "shuffled");

    let [reads, bases] = estimate(&Input::open(&bam).unwrap()).unwrap();
    let lengths = Vec::from_iter(run.fragments.iter().flatten().map(|(letters, _)| letters.len() as u64));
    assert!(reads.abs_diff(lengths.len() as u64) < reads / 10 && bases.abs_diff(lengths.iter().sum()) < bases / 10);
}

#[test]
fn cram_gives_the_sequenced_reads_however_it_was_written() {
    let (_turn, run) = (TURN.lock(), Run::new(6, 4000, 10));
    let with_reference = [
        "sort -O cram",
        "view -O cram,seqs_per_slice=300",
        "sort -O cram,seqs_per_slice=200,slices_per_container=3",
        "sort -O cram,seqs_per_slice=200,multi_seq_per_slice=1",
        "sort -O cram,use_bzip2=1,use_lzma=1",
        "sort -O cram,version=3.1",
        "sort -O cram,version=3.1,archive",
    ];
    set_cram_reference(Some(&run.path("genome.fa")));
    with_reference.iter().for_each(|arguments| run.assert_read(&run.convert(arguments), arguments));

    let genome = std::fs::read(run.path("genome.fa")).unwrap();
    for copy in [gzip(&genome), genome] {
        let copy = file(&copy);
        set_cram_reference(Some(copy.path()));
        run.assert_read(&run.path("converted"), "a reference without an index");
    }
    set_cram_reference(None);
    for arguments in ["view -O cram,no_ref=1", "sort -O cram,embed_ref=1,seqs_per_slice=500"] {
        run.assert_read(&run.convert(arguments), arguments);
    }
}

#[test]
fn a_missing_or_wrong_reference_is_refused_by_name() {
    let (_turn, run) = (TURN.lock(), Run::new(7, 500, 10));
    let genome = std::fs::read_to_string(run.path("genome.fa")).unwrap();
    let other = run.path("other.fa");
    for arguments in ["sort -O cram", "view -O cram,multi_seq_per_slice=1"] {
        let cram = run.convert(arguments);
        set_cram_reference(None);
        assert!(complaint(&cram).contains("Name that with --cram-reference"));
        set_cram_reference(Some(&run.path("gone.fa")));
        assert!(complaint(&cram).contains("gone.fa: cannot be read"));
        set_cram_reference(Some(&other));
        let cases = [
            (genome.replace("chr3", "3"), "it has no sequence \"chr3\""),
            (genome.replacen("ACG", "AG", 1), "does not have 30000 bases"),
            (genome.replacen("ACG", "ATG", 1), "has other bases"),
        ];
        for (text, words) in cases {
            std::fs::write(&other, text).unwrap();
            let complaint = complaint(&cram);
            assert!(complaint.contains("other.fa is not the reference") && complaint.contains(words), "{complaint}");
        }
    }
    assert!(complaint(&run.convert("sort -O cram,version=2.1")).contains("version=3.0"));
}

#[test]
fn a_cut_or_damaged_file_never_gives_other_reads() {
    let (_turn, run, random) = (TURN.lock(), Run::new(8, 1500, 10), &mut Rng::with_seed(1));
    set_cram_reference(Some(&run.path("genome.fa")));
    for (arguments, end_mark) in [("sort -O bam", 28), ("sort -O cram,seqs_per_slice=300", 38)] {
        let whole = std::fs::read(run.convert(arguments)).unwrap();
        let expected = from_file(&whole, 100_000, 1).unwrap();
        for kept in [whole.len() - end_mark, whole.len() - 1, whole.len() / 2] {
            assert!(complaint(file(&whole[..kept]).path()).contains("cut short"), "{arguments}");
        }
        let mut refused = 0;
        for _ in 0..300 {
            let (mut bytes, at) = (whole.clone(), random.usize(2000..whole.len()));
            let end = bytes.len().min(at + random.usize(1..40_000));
            match random.u8(..3) {
                0 => bytes[at] ^= 1 << random.u8(..8),
                1 => bytes[at..end].fill(0),
                _ => drop(bytes.drain(at..end)),
            }
            match from_file(&bytes, 100_000, 2) {
                Ok(batches) => assert!(batches == expected, "{arguments}: {at}..{end}"),
                Err(error) => refused += usize::from(error.is_bad_content()),
            }
        }
        assert!(refused > 280, "{arguments}: {refused}");
    }
}

#[test]
fn damage_within_sound_blocks_of_bam_gives_every_batch_size_the_same_verdict() {
    let (run, random) = (Run::new(9, 300, 10), &mut Rng::with_seed(1));
    let whole = std::fs::read(run.convert("sort -O bam")).unwrap();
    for _ in 0..300 {
        let bam = reblocked(&whole, 3000, |text| {
            let at = random.usize(..text.len());
            text.splice(at..text.len().min(at + random.usize(..3)), (0..random.usize(..3)).map(|_| random.u8(..)));
        });
        let reads =
            |batch_bytes| Some(from_file(&bam, batch_bytes, 1).ok()?.iter().map(Batch::read_count).sum::<u64>());
        let in_spans = reads(20_000);
        assert!(in_spans.is_none() || in_spans == reads(8 << 20));
    }
}

#[test]
fn bases_that_are_given_only_as_those_of_the_reference_are_refused() {
    let run = Run::new(13, 0, 1);
    let sam = "@SQ\tSN:chr0\tLN:30000\nr\t0\tchr0\t1\t60\t8M\t*\t0\t0\t===A====\tFFFFFFFF\n";
    std::fs::write(run.path("reads.sam"), sam).unwrap();
    for arguments in ["view -b", "view -O cram,no_ref=1"] {
        assert!(complaint(&run.convert(arguments)).contains("samtools calmd -e"), "{arguments}");
    }
}

/// Reads without errors and with equal scores take a hundredth of a byte for each base.
#[test]
fn a_file_that_is_compressed_very_well_has_batches_of_the_usual_size() {
    let run = Run::new(11, 0, 1);
    let record = |read| format!("r{read}\t4\t*\t0\t0\t*\t*\t0\t0\t{}\t{}\n", "ACGTC".repeat(30), "F".repeat(150));
    std::fs::write(run.path("reads.sam"), String::from_iter((0..40_000).map(record))).unwrap();
    for arguments in ["view -b", "view -O cram,seqs_per_slice=1000"] {
        let batches = batches_of(&run.convert(arguments), 1 << 20, 2).unwrap();
        assert!(batches.iter().all(|batch| batch.summary().bases < 1 << 20), "{arguments}");
        assert_eq!(batches.iter().map(Batch::read_count).sum::<u64>(), 40_000);
    }
}

#[test]
fn mates_meet_although_their_names_have_kept_their_numbers() {
    let run = Run::new(12, 1000, 10);
    let sam = std::fs::read_to_string(run.path("reads.sam")).unwrap();
    // In the last style, the first fragments are named like each other's mates.
    for style in [["#/1", "#/2"], ["#.1", "#.3"], ["#/1:ACGT", "#/2:ACGT"], ["#", "#"]] {
        let rename = |line: &str| {
            let Some((number, rest)) = line.strip_prefix("V35L1C001R").and_then(|it| it.split_once('\t')) else {
                return line.to_owned();
            };
            let is_second = rest.split('\t').next().unwrap().parse::<u16>().unwrap() & 0x80 != 0;
            format!(
                "SRR1.{}\t{rest}",
                style[usize::from(is_second)].replace('#', &number.parse::<u32>().unwrap().to_string())
            )
        };
        std::fs::write(run.path("reads.sam"), String::from_iter(sam.split_inclusive('\n').map(rename))).unwrap();
        run.assert_read(&run.convert("sort -O bam"), style[0]);
    }
}

#[test]
fn a_reference_that_nothing_verifies_is_refused_until_the_header_vouches_for_it() {
    let (_turn, run) = (TURN.lock(), Run::new(14, 500, 10));
    set_cram_reference(Some(&run.path("genome.fa")));
    run.samtools("view -H -o bare.sam reads.sam");
    run.samtools("dict -o dictionary.sam genome.fa");
    let vouching = std::fs::read_to_string(run.path("dictionary.sam")).unwrap() + "@RG\tID:a\n@RG\tID:b\n";
    std::fs::write(run.path("vouching.sam"), vouching).unwrap();

    let cram = run.convert("sort -O cram,multi_seq_per_slice=1");
    run.samtools("reheader -i bare.sam converted");
    assert!(complaint(&cram).contains("samtools view -C -T"));
    run.samtools("reheader -i vouching.sam converted");
    run.assert_read(&cram, "with the checksums of the user's reference");

    run.convert("sort -O cram,multi_seq_per_slice=0");
    run.samtools("reheader -i bare.sam converted");
    run.assert_read(&cram, "with a checksum in each slice");
}

/// Adds the tag `BD` to the one slice of a file, as htsjdk writes it.
fn add_sum_of_reads(run: &Run, sum: u32) {
    let (mut cram, mut index) = (std::fs::read(run.path("converted")).unwrap(), String::new());
    run.samtools("index converted");
    let compressed = std::fs::read(run.path("converted.crai")).unwrap();
    flate2::read::MultiGzDecoder::new(&compressed[..]).read_to_string(&mut index).unwrap();
    let [start, landmark] = [3, 4].map(|at| index.split('\t').nth(at).unwrap().parse::<usize>().unwrap());
    let length = u32::from_le_bytes(*cram[start..].first_chunk().unwrap());
    let (blocks, tag) = (cram.len() - 38 - length as usize, [&b"BDBc\x04\0\0\0"[..], &sum.to_le_bytes()].concat());
    let (slice, bytes) = (blocks + landmark, usize::from(cram[blocks + landmark + 3]));
    let size = u8::try_from(bytes + tag.len()).ok().filter(|&it| it < 128).unwrap();
    let block = [&cram[slice..slice + 3], &[size, size], &cram[slice + 5..][..bytes], &tag].concat();
    let header = [&(length + tag.len() as u32).to_le_bytes(), &cram[start + 4..blocks - 4]].concat();
    for (range, new) in [(slice..slice + 5 + bytes + 4, block), (start..blocks, header)] {
        cram.splice(range, new.iter().copied().chain(crc32fast::hash(&new).to_le_bytes()));
    }
    std::fs::write(run.path("converted"), cram).unwrap();
}

#[test]
fn a_reference_without_md5_is_verified_by_the_sum_of_the_reads() {
    let (_turn, run) = (TURN.lock(), Run::new(14, 500, 10));
    set_cram_reference(Some(&run.path("genome.fa")));
    run.samtools("view -H -o bare.sam reads.sam");
    let cram = run.convert("sort -O cram,multi_seq_per_slice=1");
    run.samtools("view -T genome.fa -o decoded.sam converted");
    let text = std::fs::read_to_string(run.path("decoded.sam")).unwrap();
    let reads = text.lines().filter_map(|it| it.split('\t').nth(9)).map(|it| it.trim_matches('*').as_bytes());
    add_sum_of_reads(&run, reads.map(crc32fast::hash).fold(0, u32::wrapping_add));
    run.samtools("reheader -i bare.sam converted");
    run.assert_read(&cram, "with the sum of its reads");

    let genome = std::fs::read_to_string(run.path("genome.fa")).unwrap();
    std::fs::write(run.path("other.fa"), genome.replace("ACGTA", "ACCTA")).unwrap();
    set_cram_reference(Some(&run.path("other.fa")));
    assert!(complaint(&cram).contains("its bases differ"));
}

/// Some versions of samtools write a sound file here, and others leave out the bases that equal the reference.
#[test]
fn cram_that_claims_to_have_all_its_bases_never_gives_others() {
    let (_turn, run) = (TURN.lock(), Run::new(15, 500, 10));
    set_cram_reference(Some(&run.path("genome.fa")));
    let cram = run.convert("sort -O cram,embed_ref=1,multi_seq_per_slice=1");
    match batches_of(&cram, 500_000, 1) {
        Ok(_) => run.assert_read(&cram, "embedded"),
        Err(error) => assert!(error.to_string().contains("`=` for bases"), "{error}"),
    }
}

#[test]
fn cram_without_one_of_its_containers_is_refused_and_joined_files_are_not() {
    let (_turn, run) = (TURN.lock(), Run::new(16, 500, 10));
    set_cram_reference(Some(&run.path("genome.fa")));
    let whole = std::fs::read(run.convert("sort -O cram,seqs_per_slice=100,multi_seq_per_slice=0")).unwrap();
    run.samtools("index converted");
    let mut index = String::new();
    let compressed = std::fs::read(run.path("converted.crai")).unwrap();
    flate2::read::MultiGzDecoder::new(&compressed[..]).read_to_string(&mut index).unwrap();
    let starts = Vec::from_iter(index.lines().map(|line| line.split('\t').nth(3).unwrap().parse::<usize>().unwrap()));
    for ends in starts[1..].windows(2) {
        assert!(complaint(file(&[&whole[..ends[0]], &whole[ends[1]..]].concat()).path()).contains("lacks records"));
    }
    run.samtools("cat -o joined converted converted");
    let reads = batches_of(&run.path("joined"), 30_000, 1).unwrap().iter().map(Batch::read_count).sum::<u64>();
    assert_eq!(reads as usize, 2 * run.fragments.iter().flatten().count());
}

#[test]
fn neighbours_without_flags_are_mates_if_their_file_is_given_as_interleaved() {
    let (run, random) = (Run::new(17, 0, 1), &mut Rng::with_seed(1));
    let mut pairs = Vec::from_iter((0..2000).map(|_| [(); 2].map(|()| pick(random, b"ACGT", 100))));
    let record = |(read, letters): (usize, &Vec<u8>)| {
        format!("r{}\t4\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", read / 2, letters.escape_ascii())
    };
    std::fs::write(run.path("reads.sam"), String::from_iter(pairs.iter().flatten().enumerate().map(record))).unwrap();
    pairs.sort();
    for arguments in ["view -b", "view -O cram,seqs_per_slice=333"] {
        let lane = Lane::Interleaved(run.convert(arguments));
        let batches = gather(|deliver| lane.for_each_batch::<InputError>(30_000, 2, || true, deliver)).unwrap();
        let mut found = Vec::from_iter(batches.iter().flat_map(Batch::pairs).map(|pair| pair.map(|it| it.letters())));
        found.sort();
        assert!(found == pairs, "{arguments}: {} pairs", found.len());
    }
}

#[test]
fn no_damaged_read_comes_out_of_the_scratch_file() {
    let (_turn, run, random) = (TURN.lock(), Run::new(18, 0, 1), &mut Rng::with_seed(1));
    let record = |read| format!("r{read}\t77\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n", "A".repeat(100));
    std::fs::write(run.path("reads.sam"), String::from_iter((0..40_000).map(record))).unwrap();
    let input = Input::open(run.convert("view -b")).unwrap();
    let alignments = Alignments::open(&input, 1 << 20, &|| true).unwrap();
    let groups = |damage: &mut dyn FnMut(&std::fs::File)| {
        let leftovers = Mutex::default();
        (0..alignments.spans()).for_each(|span| drop(alignments.read_span(span, &leftovers).unwrap()));
        // No other test has such reads.
        let is_scratch = |path: &PathBuf| {
            path.read_link().is_ok_and(|it| it.to_string_lossy().ends_with("(deleted)"))
                && std::fs::read(path).is_ok_and(|bytes| bytes.get(23..123) == Some(&[b'A'; 100]))
        };
        let path = std::fs::read_dir("/proc/self/fd").unwrap().map(|it| it.unwrap().path()).find(is_scratch).unwrap();
        damage(&std::fs::File::options().write(true).open(path).unwrap());
        let mut leftovers = leftovers.into_inner();
        let groups = Groups::new(alignments.spans(), leftovers.bytes(), 1 << 20);
        Vec::from_iter((0..groups.count()).map_while(|group| leftovers.take(groups, group).ok()))
    };
    let sound = groups(&mut |_| ());
    for case in 0..20 {
        let at = random.u64(..4 << 20);
        let found = groups(&mut |file| if case == 0 { file.set_len(0) } else { file.write_all_at(b"CC", at) }.unwrap());
        assert!(found.len() < sound.len() && sound.starts_with(&found), "at {at}");
    }
}

#[test]
fn namesakes_that_nothing_tells_apart_are_single_wherever_the_spans_end() {
    let (mut run, random, mut sam) = (Run::new(19, 0, 1), &mut Rng::with_seed(1), String::new());
    for read in 0..8000 {
        let letters = pick(random, b"ACGT", 100);
        sam += &format!(
            "r{}\t{}\t*\t0\t0\t*\t*\t0\t0\t{}\t*\n",
            read / 4,
            [77, 77, 141, 141][read % 4],
            letters.escape_ascii()
        );
        run.fragments.push(vec![(letters, 0)]);
    }
    run.fragments.sort();
    std::fs::write(run.path("reads.sam"), sam).unwrap();
    run.assert_read(&run.convert("view -O cram,seqs_per_slice=333"), "side by side");
}

/// A consensus of several reads has such scores. As text, they could be Phred+64 from 39 down to 4.
#[test]
fn high_scores_are_not_taken_for_phred_64() {
    let (mut run, letters) = (Run::new(0, 0, 1), pick(&mut Rng::with_seed(1), b"ACGT", 100));
    let (bases, scores) = (letters.escape_ascii(), "g".repeat(60) + &"D".repeat(40));
    std::fs::write(run.path("reads.sam"), format!("r\t4\t*\t0\t0\t*\t*\t0\t0\t{bases}\t{scores}\n")).unwrap();
    run.fragments.push(vec![(letters, 0)]);
    run.assert_read(&run.convert("view -b"), "with high scores");
}

/// samtools 1.24 gives such a slice a span of 0, and 1.16 one of 1.
#[test]
fn a_slice_of_unmapped_reads_with_places_may_span_no_base() {
    let (_turn, mut run) = (TURN.lock(), Run::new(0, 0, 1));
    set_cram_reference(None);
    std::fs::write(run.path("reads.sam"), "@SQ\tSN:chr0\tLN:30000\nr\t4\tchr0\t5\t0\t*\t*\t0\t0\tACGTTGCA\t*\n")
        .unwrap();
    run.fragments.push(vec![(b"ACGTTGCA".into(), 0)]);
    let mut cram = std::fs::read(run.convert("view -O cram,no_ref=1")).unwrap();
    let is_slice_header = |bytes: &[u8]| matches!(bytes, [0, 2, 0, size, same, 0, 5] if size == same);
    let start = cram.windows(7).position(is_slice_header).unwrap();
    let end = start + 5 + usize::from(cram[start + 3]);
    cram[start + 7] = 0;
    let checksum = crc32fast::hash(&cram[start..end]);
    cram[end..][..4].copy_from_slice(&checksum.to_le_bytes());
    run.assert_read(file(&cram).path(), "without a span");
}
