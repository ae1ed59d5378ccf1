//! File names that prove that thresh chose them.
//!
//! Such a name is a prefix, some numbers, a checksum of the whole name, and a plain ending, as in
//! `part-0001-00c0ffee-0003-5e1f29b4-contigs.fa`. A user's `part-1.fa` does not pass for one, and neither does an index
//! that another tool has made of a part by adding `.fai` to its name.

/// A number for an id or a name that no other process may draw. A generator that is seeded by the clock would not do, since
/// the tasks of a job start at the same instant.
pub fn unique_number() -> u64 {
    getrandom::u64().expect("the system gives random bytes")
}

/// Builds a name. The prefix must end with a hyphen.
pub(crate) fn checked<const N: usize>(prefix: &str, numbers: [u64; N], ending: &str) -> String {
    let numbers: String = numbers.iter().map(|number| format!("{number:04x}-")).collect();
    let checksum = crc32fast::hash(format!("{prefix}{numbers}{ending}").as_bytes());
    format!("{prefix}{numbers}{checksum:08x}-{ending}")
}

/// Gives the numbers in a name, if [`checked`] built it with this prefix.
pub(crate) fn parse<const N: usize>(prefix: &str, name: &str) -> Option<[u64; N]> {
    let mut fields = name.strip_prefix(prefix)?.splitn(N + 2, '-');
    let mut numbers = [0; N];
    for number in &mut numbers {
        *number = u64::from_str_radix(fields.next()?, 16).ok()?;
    }
    (checked(prefix, numbers, fields.nth(1)?) == name).then_some(numbers)
}

/// Gives the plain ending of such a name.
pub(crate) fn ending<'a, const N: usize>(prefix: &str, name: &'a str) -> Option<&'a str> {
    parse::<N>(prefix, name).and(name.strip_prefix(prefix)?.splitn(N + 2, '-').last())
}

/// Whether a name is like a pattern in which `#` stands for 16 hexadecimal digits and `N` for a number.
pub(crate) fn fits(name: &str, pattern: &str) -> bool {
    let mut rest = name;
    for symbol in pattern.chars() {
        let after = match symbol {
            '#' => rest.split_at_checked(16).filter(|it| it.0.bytes().all(|it| it.is_ascii_hexdigit())).map(|it| it.1),
            'N' => Some(rest.trim_start_matches(|it: char| it.is_ascii_digit())).filter(|it| it.len() < rest.len()),
            letter => rest.strip_prefix(letter),
        };
        let Some(after) = after else { return false };
        rest = after;
    }
    rest.is_empty()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_very_name_is_recognised() {
        let name = checked("part-", [1, 0xc0ffee], "copy-contigs.fa");
        assert_eq!(parse("part-", &name), Some([1, 0xc0ffee]));
        for other in [format!("{name}.fai"), name.replace("0001", "0002"), "part-1-2-3-contigs.fa".to_owned()] {
            assert_eq!(parse::<2>("part-", &other), None, "{other}");
        }
    }
}
