//! Tells from their names whether two reads are mates.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128_with_seed};

/// Only so much of a header line is looked at, so that a file without line breaks cannot fill the memory.
pub(crate) const MAX_HEADER_BYTES: usize = 4096;

/// Returns a read's name: its header line, given without the leading `@` or `>`, up to the first space or tab.
#[inline]
pub(crate) fn name_in(header: &[u8]) -> &[u8] {
    let header = &header[..header.len().min(MAX_HEADER_BYTES - 1)];
    &header[..memchr::memchr2(b' ', b'\t', header).unwrap_or(header.len())]
}

/// A read's name without the number of its mate, in the parts before and after that. Mates have the same.
///
/// Illumina's current software gives both mates the same name, and puts the mate's number in the comment after it.
/// Older Illumina software and MGI's append `/1` and `/2`, the SRA toolkit `.1` and `.2`, and others `_1` or `_R1`. Index reads
/// are numbered too, so the second mate may be 3 or 4. A UMI may follow `/1`, and so may a filter's flag, in which mates may differ.
/// The SRA toolkit can also put `_forward` and `_reverse` before `/1` and `/2`, and some programs join Illumina's comment to the name with some mark.
#[derive(Clone, Copy)]
pub(crate) struct Template<'a>(&'a [u8], &'a [u8]);

impl PartialEq for Template<'_> {
    /// An empty slice may point at no memory. `memcmp` then takes a hundred times as long on a processor with AVX-512.
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 && (self.1.is_empty() && other.1.is_empty() || self.1 == other.1)
    }
}

impl<'a> Template<'a> {
    #[inline]
    pub fn of(name: &'a [u8]) -> Self {
        let name = Self::without_comment(name);
        if let [shared @ .., b'/', b'1'..=b'4'] = name {
            let bare = shared.strip_suffix(b"_forward").or_else(|| shared.strip_suffix(b"_reverse"));
            return Self(bare.unwrap_or(shared), b"");
        } else if let Some(slash) = memchr::memrchr(b'/', name) {
            match name[slash + 1..] {
                [b'1'..=b'4', b';', b'0' | b'1'] => return Self(&name[..slash], b""),
                [b'1'..=b'4', next, ..] if !next.is_ascii_alphanumeric() => {
                    return Self(&name[..slash], Self::without_ending(&name[slash + 2..]));
                }
                _ => {}
            }
        }
        Self(Self::without_ending(name), b"")
    }

    #[inline]
    fn without_comment(name: &[u8]) -> &[u8] {
        let before_comment = |flag: usize| match name.split_at(flag.checked_sub(3)?) {
            (shared, [mark, b'1'..=b'4', b':', _, b':', ..]) if !mark.is_ascii_alphanumeric() => Some(shared),
            _ => None,
        };
        memchr::memchr2_iter(b'N', b'Y', name).find_map(before_comment).filter(|it| !it.is_empty()).unwrap_or(name)
    }

    #[inline]
    fn without_ending(name: &[u8]) -> &[u8] {
        match name {
            [shared @ .., b'.' | b'_' | b'-' | b':', b'1'..=b'4']
            | [shared @ .., b'/' | b'.' | b'_' | b'-' | b':', b'R', b'1'..=b'4']
            | [shared @ .., b'/' | b'.' | b'_', b'F' | b'R' | b'f' | b'r'] => shared,
            _ => name,
        }
    }

    /// A hash that no other among all names of a job shares.
    #[inline]
    pub fn long_hash(self, seed: u64) -> u128 {
        xxh3_128_with_seed(self.0, if self.1.is_empty() { seed } else { xxh3_64_with_seed(self.1, seed) })
    }

    #[inline]
    pub fn hash(self) -> u64 {
        let before = xxh3_64(self.0);
        if self.1.is_empty() { before } else { xxh3_64_with_seed(self.1, before) }
    }
}

/// Whether reads of these names may be mates.
#[inline]
pub(crate) fn are_mates(first: &[u8], second: &[u8]) -> bool {
    first == second || Template::of(first) == Template::of(second)
}

/// The hash of the template of each name in a file. Where the file numbers its reads, as in `SRR1.1` to `SRR1.5`, the first four
/// numbers are not those of mates.
pub(crate) fn hashes_of_templates(names: &[String]) -> Vec<u64> {
    fn series_of(name: &str) -> Option<&[u8]> {
        let before = name.trim_end_matches(|it: char| it.is_ascii_digit());
        let is_no_mate = name[before.len()..].parse::<u64>().ok()? > 4;
        before.strip_suffix(['.', '_', '-', ':', '/']).filter(|_| is_no_mate).map(str::as_bytes)
    }
    let series = std::collections::HashSet::<_>::from_iter(names.iter().filter_map(|name| series_of(name)));
    let hash = |name: &String| match Template::of(name.as_bytes()) {
        Template(stem, []) if series.contains(stem) => Template(name.as_bytes(), b"").hash(),
        template => template.hash(),
    };
    names.iter().map(hash).collect()
}

/// Splits names, of which each is followed by a line feed.
pub(crate) fn lines(names: &[u8]) -> impl Iterator<Item = &[u8]> {
    memchr::memchr_iter(b'\n', names).scan(0, |start, end| Some(&names[std::mem::replace(start, end + 1)..end]))
}

/// A name as messages show it.
pub(crate) fn quoted(name: &[u8]) -> String {
    format!("{:?}", String::from_utf8_lossy(&name[..name.len().min(100)]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mates_are_recognised_in_the_usual_styles() {
        let are_mates = |a: &str, b: &str| are_mates(name_in(a.as_bytes()), name_in(b.as_bytes()));
        assert!(are_mates("M1:7:FC:1:1101:15:13 1:N:0:ACGT", "M1:7:FC:1:1101:15:13 2:N:0:ACGT"));
        assert!(are_mates("HWI:6:73:941:1973#0/1", "HWI:6:73:941:1973#0/2"));
        assert!(are_mates("SRR1.17 17 length=150", "SRR1.17 17 length=149"));
        assert!(are_mates("SRR1.17.1\tBC:Z:A", "SRR1.17.2"));
        let styles = [
            ["V1L1C1R#/1:ACGT_TTGA", "V1L1C1R#/2:ACGT_TTGA"],
            ["V1L1C1R#/1_ACGT", "V1L1C1R#/2_ACGT"],
            ["SRR1.#.1 x", "SRR1.#.3 x"],
            ["SRR1.#.2", "SRR1.#.4"],
            ["HS:1:12:#:20/1;1", "HS:1:12:#:20/2;0"],
            ["M1:7:FC:1:1101:15:#_1:N:0:ACGT+TTGA", "M1:7:FC:1:1101:15:#_2:Y:0:ACGT+TTGA"],
            ["M1:7:FC:1:1101:15:#_1:N:0:ACGT/1", "M1:7:FC:1:1101:15:#_2:N:0:ACGT/2"],
            ["M1:7:FC:1:1101:15:#_forward/1", "M1:7:FC:1:1101:15:#_reverse/2"],
            ["M1:7:FC:1:1101:15:#.1:N:0:ACGT+TTGA~0/1", "M1:7:FC:1:1101:15:#.2:N:0:ACGT+TTGA~0/2"],
            ["M1:7:FNY:1:1101:15:#|1:N:0:7_ACGT", "M1:7:FNY:1:1101:15:#|3:Y:0:7_ACGT"],
            ["M1:7:FC:1:1101:15:#_1:N::ACGT", "M1:7:FC:1:1101:15:#_2:N::ACGT"],
            ["read#_R1", "read#_R2"],
            ["read#.f", "read#.r"],
            ["read#-1", "read#-2"],
            ["cell/1_#_1", "cell/1_#_2"],
            ["movie/#/ccs/1", "movie/#/ccs/2"],
        ];
        for [first, second] in styles {
            assert!(are_mates(&first.replace('#', "17"), &second.replace('#', "17")), "{first}");
            assert!(!are_mates(&first.replace('#', "17"), &second.replace('#', "18")), "{first}");
        }
        assert!(!are_mates("M1:7:FC:1:1101:15:11", "M1:7:FC:1:1101:15:12"));
        assert!(!are_mates("SRR1.11", "SRR1.12"));
        assert!(!are_mates("SRR1.17.1", "SRR1.18.2"));
    }
}
