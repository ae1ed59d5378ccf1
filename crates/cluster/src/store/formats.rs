//! Pins the bytes that a node saves, and the ids under which it finds them again.
//!
//! If one of these tests fails, saved reads would be stranded. Undo the change, or give the new bytes a format of their own
//! and go on reading the old.

use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use thresh_reads::{Batch, InputError, Stamp};
use xxhash_rust::xxh3::xxh3_64;

use super::manifest_format::{decode, encode, frame};
use super::segment::{self, Record};
use crate::binding::{Binding, Bindings};
use crate::source::{BatchDigests, BatchId, BatchVersion, SourceChecksum, hash_of};

/// Reads of two lengths, with a gap and a tail of low quality.
const TEXT: &str = "@a\nACGTNNACGTTGCA\n+\nIIIIIIIIII####\n@b\nggatcc\n+\nIIIIII\n";

/// A segment of the first release: a batch of [`TEXT`], the bindings of its stream, and the list that closes that.
const SEGMENT: &str = "\
    74687265736800010700000000000000030000000000000045420f000000000001000000000000000900000000000000bb00000000000000\
    4a495af8a4d594cd239c975e8bb9c8904a495af8a4d594cd0201140000000200000000000000040000000000000002000000000000000200\
    000000000000e440bea15c000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000\
    0000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000\
    0000000000000000000000000000000000000000000000000000000e01060104020004746872657368000107000000000000000000000000\
    0000000800000000000000080000000000000000000000000000001300000000000000cd15d56208d61a38b4d16c247bdfd5710103ca92e9\
    c2cfb4b5cacd0101080103010502746872657368000107000000000000000000000000000000090000000000000002000000000000000000\
    0000000000000f000000000000000fa3af200c444c1d46a0430d3191bdf1040102ac02ca92e9c2cfb4b5cacd01";

/// A manifest of the first release with the seed 99, in which every field has a value of its own.
const FIRST_MANIFEST: &str = "\
    6301000000000000056c3c1494d3bbb205b42405b4d192eebed49dded101052f612e66710000e8070b0c01020188270d800401052f612e66\
    710e0f10110100fc89b5a0849084fc13062f62312e667102062f62322e667100e8070b0c01020188270d8004000000c8ff9091a3a6f5c5c7\
    0101730002800400000092c5d1bd84b4fdcebb01062f63312e667103062f63322e667100e8070b0c01020188270d8004000000d0938982e7\
    a7cece9a01142f6465762f737464696e206f66206e6f646520310102800400000103120305fc89b5a0849084fc13010001d0938982e7a7ce\
    ce9a0101010292c5d1bd84b4fdcebb01010102c8ff9091a3a6f5c5c701010003b4d192eebed49dded101020001020301011301010194897a\
    1501160194897a170201b4d192eebed49dded101021801d0938982e7a7cece9a0101d98db70101020194897a010001010480cab5ee010201\
    94897a02000101000000000000f83f05636f756e7401020a697420697320676f6e6501";

/// The same in the present format, without the length and the checksum before it.
const MANIFEST: &str = include_str!("pinned_manifest.json");

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn from_hex(text: &str) -> Vec<u8> {
    let byte = |digits: &[u8]| u8::from_str_radix(str::from_utf8(digits).unwrap(), 16).unwrap();
    text.as_bytes().chunks(2).map(byte).collect()
}

fn contents() -> (BatchVersion, Batch, Bindings, BatchDigests) {
    let batch = Mutex::new(None);
    let keep = |_, made| {
        *batch.lock() = Some(made);
        Ok::<_, InputError>(())
    };
    thresh_reads::for_each_batch_of("test", TEXT.as_bytes(), 1000, 1, keep).unwrap();
    let batch: Batch = batch.into_inner().unwrap();
    let digest = batch.digest();
    let version = BatchVersion { id: BatchId { source: 7, ordinal: 3 }, digest, epoch: 1_000_005, origin: Stamp(9) };
    let bind = |epoch| Bindings::new([(3, Binding { digest, is_last: true, epoch })].into(), [(5, 2)].into());
    let mut bindings = bind(6);
    bindings.merge(bind(8));
    (version, batch, bindings, BatchDigests::from_iter([1, 2, 300, digest]))
}

#[test]
fn segments_are_written_as_the_first_release_wrote_them_but_for_flags_and_parity() {
    let (file, (version, batch, bindings, digests)) = (tempfile::NamedTempFile::new().unwrap(), contents());
    let second = segment::write_replica(file.as_file(), 0, version, true, &batch).unwrap();
    let third = segment::write_of_source(file.as_file(), second, 8, 7, &bindings).unwrap();
    segment::write_of_source(file.as_file(), third, 9, 7, &digests).unwrap();
    let (written, first) = (std::fs::read(file.path()).unwrap(), from_hex(SEGMENT));
    for (now, then, length, new_flags) in [(0, 0, 187, 16 | 64), (second, 259, 19, 64), (third, 350, 15, 64)] {
        let (now, mut then) = (&written[now as usize..][..72 + length], first[then..][..72 + length].to_vec());
        then[32] |= new_flags;
        let checksum = xxh3_64(&then[..64]).to_le_bytes();
        then[64..72].copy_from_slice(&checksum);
        assert_eq!(hex(now), hex(&then));
    }
    assert_eq!((written.len(), xxh3_64(&written)), (13_157, 10_421_319_125_720_119_828));
}

#[test]
fn a_segment_of_the_first_release_is_read_whole() {
    let (file, expected, mut records) = (tempfile::NamedTempFile::new().unwrap(), contents(), Vec::new());
    std::fs::write(file.path(), from_hex(SEGMENT)).unwrap();
    segment::scan(file.as_file(), 0..u64::MAX, &AtomicU64::default(), || false, |_, record| records.push(record));
    let [
        Record::Replica { version, is_first: true, batch },
        Record::Bindings { epoch: 8, source: 7, bindings },
        Record::Digests { epoch: 9, source: 7, digests },
    ] = &records[..]
    else {
        panic!("the {} records are not those that were written", records.len())
    };
    let expected = (BatchVersion { origin: Stamp::UNKNOWN, ..expected.0 }, expected.1, expected.2, expected.3);
    assert_eq!(
        (version, batch.bytes(), bindings, digests),
        (&expected.0, expected.1.bytes(), &expected.2, &expected.3)
    );
}

#[test]
fn hashes_and_checksums_keep_their_values() {
    let expected = (3645568138507339976, SourceChecksum { batches: 4, digest: 13650572311182042161 });
    assert_eq!((hash_of(&("reads", 7_u64)), contents().3.checksum()), expected);
}

#[test]
fn a_manifest_of_the_first_release_is_read_whole_and_written_in_the_present_format() {
    let (sequence, manifest) = decode(&from_hex(FIRST_MANIFEST), 99).unwrap().unwrap();
    let (written, parse) = (encode(sequence, &manifest, 99), serde_json::from_slice::<serde_json::Value>);
    assert_eq!(parse(&written[16..]).unwrap(), parse(MANIFEST.as_bytes()).unwrap());
    let (sequence, manifest) = decode(&frame(MANIFEST.as_bytes(), 99), 99).unwrap().unwrap();
    assert_eq!(encode(sequence, &manifest, 99), written);
    // The batches are saved under these ids.
    manifest.sources.iter().for_each(|source| assert_eq!(source.declared.id(manifest.job), Some(source.id)));
}

#[test]
fn a_manifest_without_the_marks_of_blank_and_leaving_nodes_still_opens() {
    let earlier = MANIFEST
        .replace(
            r#", "address": null, "ip": null, "has_left": false, "replaced": [], "has_replaced_majority": false, "former_ips": []"#,
            "",
        )
        .replace(r#" "audience": "All","#, "")
        .replace(r#", "is_blank": false"#, "")
        .replace(r#", "heeded": {}, "leaving": []"#, "");
    let rewrite = |text: &str| decode(&frame(text.as_bytes(), 99), 99).unwrap().map(|(_, it)| encode(0, &it, 99));
    assert!(!earlier.contains("has_left") && !earlier.contains("is_blank") && !earlier.contains("leaving"));
    assert_eq!(rewrite(&earlier).unwrap(), rewrite(MANIFEST).unwrap());
}

#[test]
fn a_damaged_manifest_is_absent_but_one_of_a_later_format_is_an_error() {
    for whole in [from_hex(FIRST_MANIFEST), frame(MANIFEST.as_bytes(), 99)] {
        assert!(decode(&whole, 98).unwrap().is_none());
        (0..whole.len()).for_each(|length| assert!(decode(&whole[..length], 99).unwrap().is_none()));
    }
    let later = frame(MANIFEST.replace(r#""format":2"#, r#""format":3"#).as_bytes(), 99);
    assert!(decode(&later, 99).unwrap_err().to_string().contains("later version"));
}
