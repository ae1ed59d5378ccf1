//! Reads the sheet of a panel, and refuses whatever cannot be merged before any merging begins.
//!
//! Each line has a name and a folder. The sheet may have been saved by a spreadsheet: with commas or semicolons for its tabs,
//! with quotes, in UTF-16, with a title and a header, or with further columns.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use thresh_files::out::{RUN, SAMPLE_NAMES};

use crate::Refusal;
use crate::description::{Contents, Sample};
use crate::reader::{self, Saved};

/// A sheet of 100,000 samples is smaller. A larger file is something else, such as reads.
const MOST_SHEET_BYTES: u64 = 16 << 20;
/// The heading of the names has only these words, and that of the folders has one of those.
const NAME_WORDS: [&str; 4] = ["sample", "name", "accession", "id"];
const FOLDER_WORDS: [&str; 6] = ["table", "folder", "path", "dir", "directory", "out"];

/// What a matrix is made of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Panel {
    pub(crate) inputs: Vec<Input>,
    /// See [`Contents::Matrix`].
    pub min_samples: usize,
}

/// One line of the sheet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Input {
    pub saved: Saved,
    /// Its columns. The k-mers of a table's are not known yet.
    pub samples: Vec<Sample>,
}

impl Panel {
    /// Reads a sheet, and the description of each table and matrix in it. Without a `min_count`, each table has its own.
    pub fn read(sheet: &Path, min_count: Option<u64>, min_samples: usize) -> Result<Self, Refusal> {
        let (place, mut bytes) = (sheet.display(), Vec::new());
        thresh_reads::open_file(sheet)
            .and_then(|file| file.take(MOST_SHEET_BYTES + 1).read_to_end(&mut bytes))
            .map_err(|error| format!("cannot read {place}: {error}; check the path"))?;
        let (mut inputs, mut names, mut folders) = (Vec::<Input>::new(), BTreeMap::new(), BTreeMap::new());
        for Row { line, name, folder } in rows(&bytes).map_err(|flaw| format!("{place}{flaw}"))? {
            let refusal = |flaw: String| format!("{place}, line {line} (`{name}`): {flaw}");
            let input = Input::of(&name, &folder, min_count).map_err(refusal)?;
            let (first, k) = (&inputs.first().unwrap_or(&input).saved, input.saved.description.k);
            if k != first.description.k {
                let (other, other_k) = (first.folder.display(), first.description.k);
                return Err(refusal(format!("{folder} has k={k}, and {other} has k={other_k}; count all with one -k")));
            }
            for Sample { name, .. } in &input.samples {
                if let Some(other) = names.insert(name.clone(), line) {
                    return Err(refusal(format!("line {other} has a sample `{name}` too; give each its own name")));
                }
            }
            if let Some(other) = input.saved.folder.canonicalize().ok().and_then(|real| folders.insert(real, line)) {
                return Err(refusal(format!("{folder} is on line {other} too; give each sample its own table")));
            }
            inputs.push(input);
        }
        if min_samples > names.len() / 2 {
            return Err(format!(
                "no k-mer can be present in {min_samples} of {} samples and absent from as many; lower --min-samples",
                names.len()
            ));
        }
        Ok(Self { inputs, min_samples })
    }

    /// The length of the k-mers.
    pub fn k(&self) -> usize {
        self.inputs[0].saved.description.k
    }

    /// The files that hold the k-mers of the inputs.
    pub fn files(&self) -> Vec<PathBuf> {
        self.inputs.iter().flat_map(|input| input.saved.files()).collect()
    }

    /// A line for each input, which differs for any other content or name.
    pub fn lines(&self) -> Vec<String> {
        let line = |Input { saved: Saved { folder, description }, samples }: &Input| {
            let names = Vec::from_iter(samples.iter().map(|it| format!("{} from count {}", it.name, it.min_count)));
            let (names, kmers, checksum) = (names.join(", "), description.kmers, description.checksum);
            format!("{names}: {}, of {kmers} k-mers with checksum {checksum}", folder.display())
        };
        self.inputs.iter().map(line).collect()
    }

    /// The number of columns.
    pub fn samples(&self) -> usize {
        self.inputs.iter().map(|input| input.samples.len()).sum()
    }
}

impl Input {
    fn of(name: &str, folder: &str, wanted: Option<u64>) -> Result<Self, Refusal> {
        let saved = std::path::absolute(folder).and_then(|it| Saved::at(&it)).map_err(|error| error.to_string())?;
        if saved.folder.to_str().is_none() {
            return Err(format!("{} is not valid UTF-8; rename it", saved.folder.display()));
        }
        let samples = match saved.description.contents {
            Contents::Table { min_count: least, max_count, auto_min_count } => {
                let min_count = wanted.unwrap_or(auto_min_count.max(least));
                if !(least..=max_count.into()).contains(&min_count) {
                    return Err(format!(
                        "{folder} has only counts from {least} to {max_count}, and the threshold is {min_count}; give \
                         a --min-count among those, or count it again"
                    ));
                }
                vec![Sample { name: name.to_owned(), min_count, kmers: 0 }]
            }
            Contents::Matrix { min_samples: 1.., .. } => {
                return Err(format!(
                    "{folder} was filtered by --min-samples, and lacks k-mers that other samples may have; list its \
                     tables, or merge them again without that option"
                ));
            }
            Contents::Matrix { ref samples, .. } => as_named(samples, &saved.folder.join(SAMPLE_NAMES))?,
        };
        match samples.iter().find(|sample| wanted.is_some_and(|wanted| wanted != sample.min_count)) {
            Some(Sample { name, min_count, .. }) => Err(format!(
                "`{name}` was merged into {folder} with a threshold of {min_count}; leave out --min-count, or list its table"
            )),
            None => Ok(Self { saved, samples }),
        }
    }
}

/// Gives the samples of a matrix the names in its list, which the user may have corrected.
fn as_named(samples: &[Sample], list: &Path) -> Result<Vec<Sample>, Refusal> {
    let text =
        reader::open(list).and_then(|file| io::read_to_string(file).map_err(|error| reader::unreadable(list, error)));
    let text = text.map_err(|error| error.to_string())?;
    let names =
        Vec::from_iter(text.trim_start_matches('\u{feff}').lines().map(str::trim).filter(|name| !name.is_empty()));
    if names.len() != samples.len() {
        return Err(format!("{} has {} names for {} samples; restore it", list.display(), names.len(), samples.len()));
    }
    Ok(samples.iter().zip(names).map(|(sample, name)| Sample { name: name.to_owned(), ..*sample }).collect())
}

#[derive(Debug, PartialEq)]
struct Row {
    line: usize,
    name: String,
    folder: String,
}

/// An error is the end of a sentence that begins with the name of the sheet.
fn rows(bytes: &[u8]) -> Result<Vec<Row>, String> {
    const FORM: &str = "write a name, a tab and a folder on each line";
    if bytes.len() as u64 > MOST_SHEET_BYTES {
        return Err(format!(" has over {} MiB, and so is no sheet; {FORM}", MOST_SHEET_BYTES >> 20));
    }
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    if is_malformed || text.contains('\0') {
        return Err(" is not text in UTF-8; save it as that, with tabs or commas".to_owned());
    }
    let text = text.replace("\r\n", "\n");
    let is_filler = |letter: char| letter.is_whitespace() || ",;\"".contains(letter);
    let is_row = |(_, line): &(usize, &str)| !line.trim_matches(is_filler).is_empty() && !line.starts_with("# ");
    let lines = Vec::from_iter((1..).zip(text.split(['\n', '\r'])).filter(is_row));
    // A name with a comma is not quoted if the sheet has tabs or semicolons.
    let delimiter_of = |text| b"\t;,".iter().copied().find(|&it| fields(text, it).iter().flatten().count() > 1);
    let first = lines.iter().enumerate().find_map(|(at, &(_, text))| Some((at, delimiter_of(text)?)));
    let (first, delimiter) = first.unwrap_or((0, b'\t'));
    // Only what stands above a header is known to be a title.
    let header = lines.get(first).and_then(|&(_, text)| columns_of_header(&fields(text, delimiter)));
    let (columns, body) = header.map_or(([0, 1], &lines[..]), |columns| (columns, &lines[first + 1..]));
    let row = |&(line, text): &(usize, &str)| {
        let mut fields = fields(text, delimiter);
        let [Some(name), Some(folder)] = columns.map(|column| fields.get_mut(column)?.take()) else {
            return Err(format!(", line {line}: a name or a folder is missing; {FORM}"));
        };
        if name.contains(char::is_control) {
            return Err(format!(", line {line}: the name has a tab or another control character; remove that"));
        }
        Ok(Row { line, name, folder })
    };
    if body.is_empty() { Err(format!(" lists no samples; {FORM}")) } else { body.iter().map(row).collect() }
}

/// Gives `None` for an empty field.
fn fields(line: &str, delimiter: u8) -> Vec<Option<String>> {
    let mut builder = csv::ReaderBuilder::new();
    let mut records = builder.has_headers(false).delimiter(delimiter).from_reader(line.as_bytes()).into_records();
    let record = records.next().and_then(Result::ok).unwrap_or_default();
    record.iter().map(|field| Some(field.trim().to_owned()).filter(|it| !it.is_empty())).collect()
}

/// Gives the columns of the names and of the folders, if these fields are a header. A sample whose folder is mistyped must not be
/// taken for one, even if it is called `sample1`.
fn columns_of_header(fields: &[Option<String>]) -> Option<[usize; 2]> {
    let headings = || (0..).zip(fields).filter_map(|(column, field)| Some((column, field.as_ref()?.to_lowercase())));
    let find = |words: &[&str], heading: &str| {
        Vec::from_iter(heading.split([' ', '_', '-', '.']).map(|word| words.contains(&word.trim_end_matches('s'))))
    };
    let (names, _) = headings().find(|(_, heading)| !find(&NAME_WORDS, heading).contains(&false))?;
    let mut others = headings().filter(|&(column, _)| column != names);
    let (folders, _) =
        others.clone().find(|(_, heading)| find(&FOLDER_WORDS, heading).contains(&true)).or(others.next())?;
    let is_folder = |field: &String| field.contains('/') || Path::new(field).join(RUN).exists();
    (![1, folders].iter().any(|&column| fields[column].as_ref().is_some_and(is_folder))).then_some([names, folders])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pairs(bytes: &[u8]) -> Vec<[String; 2]> {
        rows(bytes).unwrap().into_iter().map(|row| [row.name, row.folder]).collect()
    }

    #[test]
    fn a_sheet_gives_the_same_rows_however_it_was_saved() {
        for seed in 0..2000 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut pick = |choices: &[&'static str]| *rng.choice(choices).unwrap();
            let (delimiter, end, quote) = (pick(&["\t", ",", ";"]), pick(&["\n", "\r\n", "\r"]), pick(&["", "\""]));
            let names = ["007", "1E5", "Chinese Spring", "Bánkúti 1201", "#12", "sample1", "NA", "a \"b\"", "x, y"];
            let expected = Vec::from_iter((0..4).map(|at| [pick(&names).to_owned(), format!("tables/{at} é")]));
            let line = |fields: &[&str]| {
                let quoted = |field: &&str| match field.contains(delimiter) || field.contains('"') {
                    true => format!("\"{}\"", field.replace('"', "\"\"")),
                    false => format!("{quote}{field}{quote}"),
                };
                Vec::from_iter(fields.iter().map(quoted)).join(delimiter) + end
            };
            let mut text = match pick(&["", "# made by hand", "Sample ID", "accession_name"]) {
                comment @ ("" | "# made by hand") => format!("{comment}{end}"),
                heading => line(&[heading, "Table"]),
            };
            for [name, folder] in &expected {
                text += &line(&[name, &format!("{folder}{}", pick(&["", " "])), pick(&["", "a note"])]);
                text += &pick(&["", "\t\n", "\n"]).replace('\t', delimiter).replace('\n', end);
            }
            let (text, with_mark) = (text.trim_end_matches(pick(&[end, "?"])), format!("\u{feff}{text}"));
            let bytes = match pick(&["plain", "marked", "little", "big"]) {
                "plain" => text.into(),
                "marked" => with_mark.into_bytes(),
                "little" => with_mark.encode_utf16().flat_map(u16::to_le_bytes).collect(),
                _ => with_mark.encode_utf16().flat_map(u16::to_be_bytes).collect(),
            };
            assert_eq!(pairs(&bytes), expected, "seed {seed}: {text:?}");
        }
    }

    #[test]
    fn a_header_says_where_the_columns_are_and_may_follow_a_title() {
        for text in ["Path;Origin;Sample\nb;x;a", "Panel 1,,\n\nid,,kmers\na,,b", "sep=;\nname;note;table\na;x;b"] {
            assert_eq!(pairs(text.as_bytes()), [["a", "b"]], "{text}");
        }
        assert!(rows(b"c d\na\tb").unwrap_err().starts_with(", line 1"));
    }

    #[test]
    fn any_bytes_give_rows_or_a_reason() {
        let (mut rng, mut accepted) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..20_000 {
            let bytes =
                Vec::from_iter((0..rng.usize(..12)).map(|_| *rng.choice(b"aab\t\t,;\"\r\n #\xff\xfe\x01").unwrap()));
            for Row { name, folder, .. } in rows(&bytes).unwrap_or_default() {
                assert!(!name.is_empty() && !folder.is_empty() && !name.contains(char::is_control), "{bytes:?}");
                accepted += 1;
            }
        }
        assert!(accepted > 100, "{accepted}");
    }

    #[test]
    fn a_flaw_is_named_with_its_line_and_no_sample_is_taken_for_a_header() {
        assert!(rows(b"a\tb\r\n\r\nc d\r\n").unwrap_err().starts_with(", line 3: a name or a folder is missing"));
        assert!(rows(b"B\xe1nk\xfati\tb").unwrap_err().contains("UTF-8"));
        assert!(rows(b"sample\ttable\n").unwrap_err().contains("lists no samples"));
        assert_eq!([&b"sample1\tgone"[..], b"sample\ttables/gone"].map(|it| pairs(it).len()), [1, 1]);
    }
}
