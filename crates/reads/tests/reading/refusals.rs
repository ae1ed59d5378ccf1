//! Bad input is refused, with the file, the place and the remedy.

use std::io::{self, Read, Write};

use fastrand::Rng;
use thresh_reads::{Cause, Damage, Input, Scratch};

use crate::texts::*;

const GOOD: &str = "@good\nACGT\n+\nFFFF\n";

#[test]
fn a_damaged_record_is_named_wherever_the_batches_are_cut() {
    let cases = [
        ("bad\nACGT\n+\nFFFF\n", Damage::NoHeader(b'b')),
        ("FF\n", Damage::NoHeader(b'F')),
        ("@bad\nAC7T\n+\nFFFF\n", Damage::NotALetter(b'7')),
        ("@bad\nAC\rT\n+\nFFFF\n", Damage::NotALetter(b'\r')),
        ("@bad\n", Damage::NotALetter(b'@')),
        ("@bad\0\0\0\nACGT\n+\nFFFF\n", Damage::ZeroByte),
        ("@bad\nACGT\n+\nF\0\0F\n", Damage::ZeroByte),
        ("@bad\nACGT\n#FFF\n", Damage::NoSeparator),
        ("@bad\nAC T\n+\nFFFF\n", Damage::NotALetter(b' ')),
        ("@bad\nACGT\n+\nF FF\n", Damage::NotAScore(b' ')),
        ("@bad\nACGT\n+\nF\x1bFF\n", Damage::NotAScore(0x1b)),
        ("@bad\nACGT\n+\nFFF\x7f\n", Damage::NotAScore(0x7f)),
        ("@bad\nACGT\n+\nFFF \n", Damage::UnequalQuality { letters: 4, qualities: 3 }),
        (" @bad\nACGT\n+\nFFFF\n", Damage::NoHeader(b' ')),
        ("@bad\nACGT\n+\nFFF\n", Damage::UnequalQuality { letters: 4, qualities: 3 }),
        ("@bad\nACGT\n+\nFFF\r\n", Damage::UnequalQuality { letters: 4, qualities: 3 }),
        ("@bad\nACGT\n+\nF\nFF\n", Damage::UnequalQuality { letters: 4, qualities: 1 }),
        ("@bad\nACGT\n+\nFFFFF\n", Damage::UnequalQuality { letters: 4, qualities: 5 }),
    ];
    for (record, expected) in cases {
        let text = [&GOOD.repeat(3), record, &GOOD.repeat(30)].concat();
        for batch_bytes in (1..100).chain([1000]) {
            let error = from_stream(text.as_bytes(), batch_bytes, 1).unwrap_err();
            let Cause::Text { place, damage } = error.cause else { panic!("{error}") };
            assert_eq!((damage, place.number, place.offset), (expected, Some(4), 54), "{record:?}");
            let error = from_file(text.as_bytes(), batch_bytes, 1).unwrap_err();
            let Cause::Text { place, damage } = error.cause else { panic!("{error}") };
            assert_eq!((damage, place.offset), (expected, 54), "{record:?}");
        }
    }
}

#[test]
fn the_message_gives_the_file_the_place_and_the_remedy() {
    let error = from_stream([GOOD, "@r2 lane 1\nACGT\n+\nFF"].concat().as_bytes(), 100, 1).unwrap_err();
    assert!(error.is_bad_content());
    assert_eq!(
        error.to_string(),
        "pipe: record 2 \"r2\" at byte 18 of the text: the file ends in the middle of it. \
         The file is incomplete: copy or download it again"
    );
}

#[test]
fn every_cut_inside_a_fastq_record_is_caught() {
    for kept in 1..GOOD.len() - 1 {
        let text = [GOOD, &GOOD[..kept]].concat();
        for batch_bytes in 1..40 {
            let error = one_by_one(text.as_bytes(), batch_bytes).unwrap_err();
            assert!(matches!(error.cause, Cause::Text { damage: Damage::CutOff, .. }), "{error}");
        }
    }
}

#[test]
fn every_cut_and_every_wrong_checksum_of_a_compressed_stream_is_caught() {
    let text = Sample::new(&mut Rng::with_seed(1), 6, false).text;
    for (whole, magic_bytes, trailer_bytes) in [(gzip(&text), 4, 8), (zstd(&text), 4, 4), (xz(&text, 1), 6, 12)] {
        let twice = [whole.clone(), whole.clone()].concat();
        let cuts = (magic_bytes..twice.len()).filter(|&kept| kept != whole.len()).map(|kept| twice[..kept].to_vec());
        let flips = (whole.len() - trailer_bytes..whole.len()).map(|at| {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            flipped
        });
        for content in cuts.chain(flips).chain([[&whole[..], b"trailing text"].concat()]) {
            for error in [from_stream(&content[..], 200, 1).unwrap_err(), from_file(&content, 200, 4).unwrap_err()] {
                assert!(matches!(error.cause, Cause::Compression { .. }), "{error}");
            }
        }
    }
}

#[test]
fn bgzf_that_is_cut_between_blocks_is_caught() {
    let cut = |text: &str| {
        let blocks = bgzf(text.as_bytes(), 50 * GOOD.len());
        blocks[..blocks.len() - bgzf(b"", 1).len()].to_vec()
    };
    let (text, plain) = (GOOD.repeat(200), gzip(GOOD.as_bytes()));
    let whole = bgzf(text.as_bytes(), 1000);
    for content in [cut(GOOD), cut(&text), [whole.clone(), cut(&text)].concat(), [plain.clone(), cut(GOOD)].concat()] {
        let bytewise =
            content.chunks(1).fold(Box::new(io::empty()) as Box<dyn Read + Send>, |a, b| Box::new(a.chain(b)));
        let streamed = [from_stream(&content[..], 200, 1), from_stream(bytewise, 200, 1)];
        for error in streamed.into_iter().chain([from_file(&content, 200, 4)]).map(Result::unwrap_err) {
            assert!(error.is_bad_content() && error.to_string().contains("closing block"), "{error}");
        }
        // Nodes that read a file in slices each open it first.
        Input::open(file(&content).path()).unwrap_err();
    }
    for content in [[&whole[..], &whole].concat(), [&whole[..], &plain].concat(), [&plain[..], &whole].concat()] {
        assert_eq!(from_stream(&content[..], 200, 1).unwrap(), from_file(&content, 200, 4).unwrap());
    }
}

/// Like `samtools`, `bcl2fastq` ends each block with a record. Unlike it, it writes no closing block.
#[test]
fn bgzf_from_bcl2fastq_needs_no_closing_block_unless_its_last_block_is_full() {
    let unclosed = |name: &str, percent_of_a_block: usize, block_bytes: usize| {
        let record = format!("@{name}\n{}\n+\n{}\n", "ACGT".repeat(38), "F".repeat(152));
        let text = record.repeat(percent_of_a_block * (block_bytes / record.len()) / 100);
        let blocks = bgzf(text.as_bytes(), block_bytes / record.len() * record.len());
        (blocks[..blocks.len() - bgzf(b"", 1).len()].to_vec(), text)
    };
    let name = "A00123:45:HXXXXDSXX:1:1101:1127:1000 1:N:0:ACGTACGT+TTGCAAGG";
    for percent in [1, 50, 398] {
        let (content, text) = unclosed(name, percent, 65_494);
        let expected = from_stream(text.as_bytes(), 20_000, 1).unwrap();
        assert_eq!(from_stream(&content[..], 20_000, 1).unwrap(), expected);
        assert_eq!(from_file(&content, 20_000, 4).unwrap(), expected);
    }
    let without_comment = name.split_once(' ').unwrap().0;
    for (name, percent, block_bytes) in [(name, 400, 65_280), (name, 400, 65_494), (without_comment, 350, 65_280)] {
        let (content, _) = unclosed(name, percent, block_bytes);
        for error in [from_stream(&content[..], 20_000, 1).unwrap_err(), from_file(&content, 20_000, 4).unwrap_err()] {
            assert!(error.to_string().contains("closing block"), "{error}");
        }
    }
}

#[test]
fn a_text_whose_lines_end_in_carriage_returns_alone_is_refused() {
    let long_header = format!(">{}\rACGT\r", "a".repeat(5000));
    for text in [">a\rACGT\r>b\rACGT\r", ">a\rACGT", ">a\nACGT\n>b\rACGT\r\n", &long_header, "@a\rACGT\r+\rFFFF\r"] {
        for error in [from_stream(text.as_bytes(), 100, 1).unwrap_err(), from_file(text.as_bytes(), 3, 1).unwrap_err()]
        {
            assert!(error.is_bad_content() && error.to_string().contains("tr '\\r' '\\n'"), "{error}");
        }
    }
}

#[test]
fn sound_compressed_files_that_are_not_read_are_not_called_corrupt() {
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(31).and_then(|()| encoder.write_all(GOOD.as_bytes())).and_then(|()| encoder.flush()).unwrap();
    let padded = [gzip(GOOD.as_bytes()), vec![0; 512]].concat();
    for (content, remedy) in [(encoder.finish().unwrap(), "zstd -dc --long=31"), (padded, "zero bytes")] {
        for error in [from_stream(&content[..], 200, 1).unwrap_err(), from_file(&content, 200, 4).unwrap_err()] {
            let text = error.to_string();
            assert!(error.is_bad_content() && text.contains(remedy) && !text.contains("corrupt"), "{error}");
        }
    }
}

#[test]
fn other_formats_are_refused_with_the_command_that_converts_them() {
    let mut tar = b"reads.fq".to_vec();
    tar.resize(257, 0);
    tar.extend(b"ustar  \0");
    let record = "r\t4\t*\t0\t0\t*\t*\t0\t0\tACGT\tFFFF\n";
    let cases: [(&[u8], _); 10] = [
        (b"BAM\x01\0\0\0\0", "samtools fastq"),
        (b"ACGT\n", "FASTA"),
        (&tar, "a tar archive"),
        (&gzip(&tar), "a tar archive"),
        (&format!("@HD\tVN:1.6\n{record}").into_bytes(), "is SAM"),
        (record.as_bytes(), "is SAM"),
        (b"NCBI.sra\x88\x19\x03\x05", "fasterq-dump"),
        (&gzip(&gzip(GOOD.as_bytes())), "compressed twice"),
        (b"\xff\xfe@\0r\0", "UTF-16"),
        (b"PK\x03\x04", "unzip"),
    ];
    for (content, remedy) in cases {
        for error in [Input::open(file(content).path()).unwrap_err(), from_stream(content, 100, 1).unwrap_err()] {
            assert!(error.is_bad_content() && error.to_string().contains(remedy), "{error}");
        }
    }
}

#[test]
fn a_failing_disk_is_not_blamed_on_the_content() {
    struct Failing;
    impl Read for Failing {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::ErrorKind::UnexpectedEof.into())
        }
    }
    for content in compressed_each_way(GOOD.as_bytes()) {
        for kept in 0..=content.len() {
            let error = from_stream(content[..kept].chain(Failing), 100, 1).unwrap_err();
            assert!(!error.is_bad_content(), "{error}");
        }
    }
    let folder = tempfile::tempdir().unwrap();
    assert!(!Input::open(folder.path()).unwrap_err().is_bad_content());
    assert!(!Input::open(folder.path().join("missing")).unwrap_err().is_bad_content());
}

#[test]
fn a_file_that_shrinks_is_not_taken_for_a_shorter_one() {
    let file = file(GOOD.repeat(10).as_bytes());
    let input = Input::open(file.path()).unwrap();
    file.as_file().set_len(5 * GOOD.len() as u64).unwrap();
    let error = input.read_batch(0, 1000, &mut Scratch::default()).unwrap_err();
    assert!(matches!(error.cause, Cause::Shrank(_)), "{error}");
}

#[test]
fn any_byte_that_is_no_score_is_refused_at_any_place_of_a_long_line() {
    let record = |qualities: &[u8]| [b"@r\n", &[b'A'; 70][..], b"\n+\n", qualities, b"\n"].concat();
    for (byte, at) in (1..=255).filter(|&byte| byte != b'\n').flat_map(|byte| [0, 31, 40, 68].map(|at| (byte, at))) {
        let mut qualities = [b'F'; 70];
        qualities[at] = byte;
        let text = [record(&[b'F'; 70]).repeat(3), record(&qualities), record(&[b'F'; 70]).repeat(3)].concat();
        match from_stream(&text[..], 1 << 20, 1) {
            Ok(_) => assert!(byte.is_ascii_graphic()),
            Err(error) => {
                assert!(matches!(error.cause, Cause::Text { damage, .. } if damage == Damage::NotAScore(byte)))
            }
        }
    }
}

#[test]
fn every_cut_of_bzip2_is_caught() {
    let whole = bzip2(GOOD.as_bytes());
    let twice = whole.repeat(2);
    for kept in (4..twice.len()).filter(|&kept| kept != whole.len()) {
        let error = from_stream(&twice[..kept], 200, 1).unwrap_err();
        assert!(matches!(error.cause, Cause::Compression { codec: "bzip2", .. }), "{error}");
    }
}

#[test]
fn records_that_are_wrapped_only_after_the_head_are_refused_by_every_reader() {
    let text = [&GOOD.repeat(4000), "@late\nAC\nGT\n+\nFF\nFF\n", GOOD].concat();
    for outcome in [from_stream(text.as_bytes(), 5000, 1), one_by_one(text.as_bytes(), 5000)] {
        assert!(outcome.unwrap_err().to_string().contains("seqkit seq -w 0"));
    }
}

#[test]
fn equally_long_reads_in_fasta_may_end_with_a_shorter_one_only_if_its_line_ends() {
    let reads = |count: usize| ">r\nACGTACGTAC\nGGATCCAATT\n".repeat(count);
    let cases = [
        (reads(150) + ">r\nACGTACGTAC\nGGA", true),
        (reads(5000) + ">r\nA", true),
        (reads(150) + ">r\nACGTACGTAC\nGGA\n", false),
        (reads(150) + ">r\nACGTACGTAC\nGGATCCAATT", false),
        (reads(150) + ">r\nACG\n" + &reads(20) + ">r\nACG", false),
        (reads(3) + ">r\nACG", false),
    ];
    for (case, (text, is_cut)) in cases.iter().enumerate() {
        for (content, batch_bytes) in compressed_each_way(text.as_bytes()).iter().zip([300, 1 << 20].repeat(3)) {
            for outcome in [from_file(content, batch_bytes, 2), from_stream(&content[..], batch_bytes, 2)] {
                let complaint = outcome.err().map(|it| it.to_string().contains("cut short"));
                assert_eq!(complaint, is_cut.then_some(true), "case {case}");
            }
        }
    }
}
