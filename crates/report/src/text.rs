//! Formats numbers and names for people to read.

use std::path::Path;

/// Returns the name under which the run appears in reports, which is that of its output folder.
pub fn sample_name(out_dir: &Path) -> String {
    let path = out_dir.canonicalize().unwrap_or_else(|_| out_dir.to_owned());
    path.file_name().map_or("assembly".into(), |name| name.to_string_lossy().into_owned())
}

/// Makes text safe as the content of an element or of a quoted attribute.
pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;").replace('\'', "&#39;")
}

/// Turns a line of the log into a sentence. One that begins with `k=` stays in lower case.
pub fn sentence(line: &str) -> String {
    let mut sentence = format!("{line}.");
    if let Some(first) = sentence.get_mut(..1).filter(|_| !line.starts_with("k=")) {
        first.make_ascii_uppercase();
    }
    sentence
}

/// Formats a number with all its digits, in groups of three.
pub fn exact(number: u64) -> String {
    if number < 1000 { number.to_string() } else { format!("{},{:03}", exact(number / 1000), number % 1000) }
}

/// Formats a number with three significant digits and no trailing zeros.
pub fn rounded(value: f64) -> String {
    let decimals = (2.0 - value.abs().log10().floor()).clamp(0.0, 4.0) as usize;
    let text = format!("{value:.decimals$}");
    if decimals == 0 { text } else { text.trim_end_matches('0').trim_end_matches('.').to_string() }
}

/// Formats a count with a metric prefix, as in `1.5M`.
pub fn count(value: f64) -> String {
    scaled(value, &["", "k", "M", "G", "T", "P"])
}

/// Formats a length in bases, as in `1.5 Mb`.
pub fn bases(value: f64) -> String {
    scaled(value, &[" bp", " kb", " Mb", " Gb", " Tb"])
}

/// The option by which a user gives this size of a genome.
pub fn size_option(size: f64) -> String {
    format!("--genome-size {}", bases(size).replace(' ', "").trim_end_matches(['b', 'p']))
}

/// Formats a size in bytes with decimal prefixes, as in `1.5 MB`.
pub fn bytes(value: f64) -> String {
    scaled(value, &[" B", " kB", " MB", " GB", " TB"])
}

/// Formats a duration, as in `1.5 s`.
pub fn seconds(value: f64) -> String {
    format!("{} s", rounded(value))
}

/// Formats a share of 1 as a percentage, as in `1.5%`.
pub fn percent(share: f64) -> String {
    format!("{}%", rounded(100.0 * share))
}

/// Formats a count with its noun, as in `1 node` or `2 nodes`.
pub fn plural(number: usize, noun: &str) -> String {
    format!("{} {noun}{}", exact(number as u64), if number == 1 { "" } else { "s" })
}

fn scaled(value: f64, units: &[&str]) -> String {
    match units {
        [_, larger @ ..] if value >= 999.5 && !larger.is_empty() => scaled(value / 1000.0, larger),
        _ => rounded(value) + units[0],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_keep_three_digits_across_units() {
        assert_eq!([0.0, 0.0123, 100.0, 999.4, 999.6, 7.5e9].map(count), ["0", "0.0123", "100", "999", "1k", "7.5G"]);
        assert_eq!([0, 999, 1_000, 5_000_000_017].map(exact), ["0", "999", "1,000", "5,000,000,017"]);
    }
}
