//! The sheet of `thresh matrix`, whose rows each have a name and a folder.

use std::path::Path;

use thresh_files::ListFile;
use thresh_files::out::RUN;

use super::{DELIMITERS, Row, STRAY_QUOTE, bytes_of, rows_of, text_of};
use crate::Refusal;

const FORM: &str = "write a name, a tab and a folder on each line";
/// The heading of the names has only these words, and that of the folders has one of those. The first word outranks the rest.
const NAME_WORDS: &[&str] = &[
    "sample",
    "name",
    "accession",
    "id",
    "genotype",
    "line",
    "cultivar",
    "variety",
    "taxa",
    "taxon",
    "individual",
    "strain",
];
const FOLDER_WORDS: &[&str] = &["table", "folder", "path", "dir", "directory", "out"];

/// The row of a sample, or of a matrix.
#[derive(Debug, PartialEq)]
pub(crate) struct Entry {
    pub line: usize,
    pub name: String,
    pub folder: String,
}

pub(crate) fn read(sheet: &Path) -> Result<(Vec<Entry>, ListFile), Refusal> {
    let (bytes, list) = bytes_of(sheet, "check the path")?;
    Ok((entries(&bytes, is_path).map_err(|flaw| format!("{}{flaw}", sheet.display()))?, list))
}

/// Whether a cell names a table, or a place for one. A slash does not show that, since dates and notes have them too.
pub(crate) fn is_path(cell: &str) -> bool {
    let path = Path::new(cell);
    path.parent().is_some_and(|parent| parent.is_dir() || path.join(RUN).exists())
}

/// An error is the end of a sentence that begins with the name of the sheet.
fn entries(bytes: &[u8], is_path: fn(&str) -> bool) -> Result<Vec<Entry>, String> {
    let (text, is_guessed) = text_of(bytes)?;
    // A wrong guess would garble the names in the matrix.
    if is_guessed {
        return Err(" is not text in UTF-8; save it as that, with tabs or commas".to_owned());
    }
    let sheets = DELIMITERS.map(|delimiter| Sheet::parse(&text, delimiter, is_path));
    let sheet = sheets.iter().rev().max_by_key(|it| it.fitness()).expect("there are delimiters");
    let width = sheet.header().map_or(usize::MAX, |header| header.cells.len());
    let is_two_rows = |row: &Row| row.spans_lines && row.cells.iter().skip(width).any(|cell| is_path(cell));
    if let Some(row) = sheet.rows.iter().find(|row| row.has_stray_quote || is_two_rows(row)) {
        return Err(row.flaw(STRAY_QUOTE));
    }
    let columns = sheet.header().map_or(Ok([0, 1]), Row::columns)?;
    let entries: Result<Vec<_>, _> =
        sheet.rows.iter().filter_map(|row| sheet.entry(row, columns).transpose()).collect();
    Some(entries?).filter(|it| !it.is_empty()).ok_or_else(|| format!(" lists no samples; {FORM}"))
}

/// The rows that are not blank, as one delimiter gives them.
struct Sheet {
    rows: Vec<Row>,
    header: Option<usize>,
    is_path: fn(&str) -> bool,
}

impl Sheet {
    fn parse(text: &str, delimiter: u8, is_path: fn(&str) -> bool) -> Self {
        let rows = rows_of(text, delimiter, is_path);
        let header = rows.iter().position(|row| row.is_header(is_path));
        Self { rows, header, is_path }
    }

    fn header(&self) -> Option<&Row> {
        self.header.map(|at| &self.rows[at])
    }

    /// It is greatest for the delimiter that the sheet was written with.
    fn fitness(&self) -> [bool; 3] {
        let split = || self.rows.iter().filter(|row| !row.is_comment && row.cells.len() > 1);
        let has_path = split().flat_map(Row::filled).any(|(_, cell)| (self.is_path)(cell));
        [has_path, self.header.is_some(), split().next().is_some()]
    }

    /// Gives `None` for a header, a title or a comment. Sorting a sheet may have put samples above its header.
    fn entry(&self, row: &Row, columns: [usize; 2]) -> Result<Option<Entry>, String> {
        let [name, folder] = columns.map(|column| row.cells.get(column).map_or("", String::as_str));
        let is_whole = !name.is_empty() && !folder.is_empty();
        if row.is_comment {
            return row.ensure_only_comment(is_whole && (self.is_path)(folder), &columns).map(|()| None);
        }
        let is_title = |header: &Row| row.line < header.line && !is_whole && !(self.is_path)(folder);
        if self.header().is_some_and(|header| header.cells == row.cells || is_title(header)) {
            return Ok(None);
        }
        if !is_whole {
            return Err(row.flaw(&format!("a name or a folder is missing; {FORM}")));
        }
        // R writes the numbers of the rows before them, and no heading above those.
        let is_shifted =
            |header: &Row| row.cells.len() > header.cells.len() && (self.is_path)(&row.cells[columns[1] + 1]);
        if self.header().is_some_and(is_shifted) {
            return Err(row.flaw("there are more cells than the header has; give each column a heading"));
        }
        if name.contains(char::is_control) {
            return Err(row.flaw("the name has a tab or another control character; remove that"));
        }
        Ok(Some(Entry { line: row.line, name: name.to_owned(), folder: folder.to_owned() }))
    }
}

impl Row {
    fn headings_of_names(&self) -> impl Iterator<Item = (usize, &str)> {
        self.filled().filter(|(_, cell)| words(cell).iter().all(|word| NAME_WORDS.contains(&word.as_str())))
    }

    /// A sample whose folder is mistyped must not be taken for a header, even if it is called `sample`.
    fn is_header(&self, is_path: fn(&str) -> bool) -> bool {
        let is_folder = |(column, cell): (usize, &str)| match column {
            1 => cell.contains('/') || is_path(cell),
            _ => cell.contains('/') && is_path(cell),
        };
        let has_headings = self.filled().count() > 1 && self.headings_of_names().next().is_some();
        !self.is_comment && has_headings && !self.filled().any(is_folder)
    }

    /// The columns of the names and of the folders that this header gives.
    fn columns(&self) -> Result<[usize; 2], String> {
        let names = self.best(self.headings_of_names(), NAME_WORDS[0])?.expect("a header has such a heading");
        let others = || self.filled().filter(|&(column, _)| column != names);
        let fitting = others().filter(|(_, cell)| words(cell).iter().any(|word| FOLDER_WORDS.contains(&word.as_str())));
        let (first_other, _) = others().next().expect("a header has two headings");
        Ok([names, self.best(fitting, FOLDER_WORDS[0])?.unwrap_or(first_other)])
    }

    /// Picks the heading that is this word, or else the one that has it, or else the only one.
    fn best<'a>(&self, headings: impl Iterator<Item = (usize, &'a str)>, word: &str) -> Result<Option<usize>, String> {
        let rank = |cell: &str| [!cell.eq_ignore_ascii_case(word), !words(cell).iter().any(|it| it == word)];
        let mut headings = Vec::from_iter(headings);
        headings.sort_by_key(|(_, cell)| rank(cell));
        match headings[..] {
            [(_, first), (_, second), ..] if rank(first) == rank(second) => Err(self.flaw(&format!(
                "the columns `{first}` and `{second}` may each be meant; call only the right one `{word}`"
            ))),
            _ => Ok(headings.first().map(|&(column, _)| column)),
        }
    }
}

/// The words of a heading, in the singular. `#SampleID` gives `sample`.
fn words(heading: &str) -> Vec<String> {
    let stem = |word: &str| {
        let word = word.trim_end_matches('s');
        let stem = ["id", "name"].iter().find_map(|ending| word.strip_suffix(ending));
        stem.filter(|stem| NAME_WORDS.contains(stem)).unwrap_or(word).to_owned()
    };
    heading.trim_start_matches('#').to_lowercase().split([' ', '_', '-', '.']).map(stem).collect()
}

#[cfg(test)]
mod tests;
