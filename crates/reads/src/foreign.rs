//! Names the kinds of file that are given in place of reads, and says how to get the reads out of them.

use crate::compression::Codec;
use crate::error::Cause;

/// The number of bytes at the start of a text that tell its kind.
pub const TELLING_BYTES: usize = 512;

pub const SAM: Cause = unsupported("SAM", "Convert it to BAM with `samtools view -b`");

const ALIGNMENTS_AS_FILES: &str = "Give it as a regular file among the READS of `thresh assemble`, just as `samtools view -b` or `-C` \
                                   writes it. Or pipe it in through `samtools collate -Ou FILE | samtools fastq`, as --interleaved";

const fn unsupported(format: &'static str, remedy: &'static str) -> Cause {
    Cause::Unsupported { format, remedy }
}

/// Whether a text that starts with `@` starts like SAM.
pub fn is_sam_header(head: &[u8]) -> bool {
    [b"@HD\t", b"@SQ\t", b"@RG\t", b"@PG\t", b"@CO\t"].iter().any(|tag| head.starts_with(*tag))
}

/// Says what a decompressed text is that starts like neither FASTQ nor FASTA, if that is known.
pub fn identify(head: &[u8]) -> Option<Cause> {
    const BY_MAGIC: [(&[&[u8]], &str, &str); 10] = [
        (&[b"NCBI.sra", b"NCBInenc"], "an SRA archive", "Convert it with `fasterq-dump --split-3`"),
        (&[b"BAM\x01"], "BAM that is in a pipe, or is not compressed with BGZF", ALIGNMENTS_AS_FILES),
        (&[b"CRAM"], "CRAM that is in a pipe, or was compressed again", ALIGNMENTS_AS_FILES),
        (&[b"PK\x03\x04"], "a zip archive", "Unpack it with `unzip`, and give the files in it"),
        (&[b"7z\xbc\xaf", b"Rar!"], "a 7z or RAR archive", "Unpack it, and give the files in it"),
        (&[b"\x04\x22\x4d\x18"], "compressed with LZ4", "Pipe it in through `lz4 -dc`"),
        (&[b"\x89HDF", b"\x8bPOD"], "raw signal, in HDF5 or POD5", "Call its bases first"),
        (&[b"\xff\xfe", b"\xfe\xff"], "text in UTF-16", "Convert it with `iconv -f UTF-16 -t UTF-8`"),
        (&[b"<!DOCTYPE", b"<!doctype", b"<html", b"<?xml"], "a web page", "Its download has failed: try that again"),
        (&[b"version https://git-lfs"], "a pointer of Git LFS", "Fetch the file itself with `git lfs pull`"),
    ];
    if head.get(257..262) == Some(b"ustar") {
        return Some(unsupported("a tar archive", "Unpack it with `tar -xf`, and give the files in it"));
    } else if Codec::detect(head) != Codec::Plain {
        return Some(unsupported(
            "compressed twice",
            "Undo the outer compression, as with `zcat` for gzip within gzip",
        ));
    } else if is_sam_record(head) {
        return Some(SAM);
    }
    let known = BY_MAGIC.iter().find(|(magics, ..)| magics.iter().any(|magic| head.starts_with(magic)));
    known.map(|&(_, format, remedy)| unsupported(format, remedy))
}

/// `samtools view` leaves out the header. A record has its flags, position and mapping quality in these columns.
fn is_sam_record(head: &[u8]) -> bool {
    let columns: Vec<_> = head.split(|&byte| byte == b'\t').collect();
    columns.len() > 5
        && [1, 3, 4].iter().all(|&at| str::from_utf8(columns[at]).is_ok_and(|it| it.parse::<u64>().is_ok()))
}
