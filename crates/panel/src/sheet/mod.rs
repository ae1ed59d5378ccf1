//! Reads the sheets of a panel: that of its [`tables`], and the workflow's of its [`lanes`].
//!
//! A sheet may have been saved by a spreadsheet: with commas or semicolons for its tabs, with quotes, in UTF-16, or with further
//! columns. Each row is the header, a title above it, a comment or a sample. One that may be a sample is never passed over.
//!
//! An error about a sheet's text is the end of a sentence that begins with the name of the sheet.

pub(crate) mod lanes;
pub(crate) mod tables;

use std::io::Read;
use std::path::Path;

use thresh_files::ListFile;

use crate::Refusal;

/// A sheet of 100,000 samples is smaller. A larger file is something else, such as reads.
const MOST_SHEET_BYTES: u64 = 50_000_000;
/// A name with a comma is not quoted if the sheet has tabs or semicolons, so those come first.
const DELIMITERS: [u8; 3] = *b"\t;,";
const COMMENT: &str = "# ";
/// This line is put after the last. Only a quote that is not closed keeps it from being a row.
const END: &str = "end";
const STRAY_QUOTE: &str = "a quote is not closed in this row; close it or remove it";

fn bytes_of(sheet: &Path, remedy: &str) -> Result<(Vec<u8>, ListFile), Refusal> {
    let mut bytes = Vec::new();
    let list = thresh_reads::open_file(sheet)
        .and_then(|file| Ok((ListFile::of(&file)?, thresh_reads::StreamFile::new(file)?)))
        .and_then(|(list, text)| text.take(MOST_SHEET_BYTES + 1).read_to_end(&mut bytes).map(|_| list))
        .map_err(|error| format!("cannot read {}: {error}; {remedy}", sheet.display()))?;
    Ok((bytes, list))
}

/// Also says whether its encoding had to be guessed.
fn text_of(bytes: &[u8]) -> Result<(String, bool), String> {
    let (mut text, _, is_guessed) = encoding_rs::UTF_8.decode(bytes);
    if bytes.len() as u64 > MOST_SHEET_BYTES || text.contains('\0') {
        return Err(format!(" is not text, or has over {} MB; save the sheet as CSV", MOST_SHEET_BYTES / 1_000_000));
    }
    if is_guessed {
        let mut detector = chardetng::EncodingDetector::new();
        detector.feed(bytes, true);
        text = detector.guess(None, false).decode(bytes).0;
    }
    Ok((text.replace("\r\n", "\n").replace('\r', "\n"), is_guessed))
}

/// The rows that are not blank, as one delimiter gives them. `is_path` tells the cells that name a sample's data.
fn rows_of(text: &str, delimiter: u8, is_path: fn(&str) -> bool) -> Vec<Row> {
    let text = without_spaces_before_quotes(text, delimiter.into()) + "\n" + END;
    // Two ditto marks make a well-formed cell of the rows between them. Unlike a note of several lines, that names tables, or
    // has a row's delimiters and a quote that stands alone between two of them.
    let parting = ['\n', delimiter.into()];
    let holds_rows = |cell: &str, width: usize| {
        let parts = || cell.split(parting).map(str::trim);
        let has_lone_quote = parts().next() == Some("") || cell.trim_end_matches(' ').ends_with(parting[1]);
        parting.iter().all(|&it| cell.contains(it))
            && (parts().any(is_path) || has_lone_quote && cell.split(parting[1]).count() >= width)
    };
    let mut builder = csv::ReaderBuilder::new();
    let mut reader = builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes());
    let (mut record, mut rows) = (csv::StringRecord::new(), Vec::new());
    while reader.read_record(&mut record).expect("any text is CSV") {
        // The position of a record is that of the empty lines before it.
        let position = record.position().expect("it has been read");
        let rest = &text[position.byte() as usize..];
        let empty_lines = rest.bytes().take_while(|&it| it == b'\n').count();
        let is_last = reader.position().byte() == text.len() as u64;
        // If a cell has lost its closing quote, it ends at one that opens a cell of the next row.
        let raw = &rest[..(reader.position().byte() - position.byte()) as usize];
        let is_torn = |cell: &str| cell.contains('\n') && !raw.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
        let row = Row {
            line: position.line() as usize + empty_lines,
            cells: record.iter().map(|cell| cell.trim().to_owned()).collect(),
            is_comment: rest[empty_lines..].starts_with(COMMENT),
            spans_lines: record.as_slice().contains('\n'),
            has_stray_quote: is_last || record.iter().any(|cell| holds_rows(cell, record.len()) || is_torn(cell)),
        };
        if row.filled().next().is_some() && &rest[empty_lines..] != END {
            rows.push(row);
        }
    }
    rows
}

/// A quote opens a cell after spaces too, as people type it.
fn without_spaces_before_quotes(text: &str, delimiter: char) -> String {
    let pieces = text.split_inclusive([delimiter, '\n']);
    pieces.map(|piece| Some(piece.trim_start_matches(' ')).filter(|it| it.starts_with('"')).unwrap_or(piece)).collect()
}

struct Row {
    /// That on which it begins.
    line: usize,
    cells: Vec<String>,
    is_comment: bool,
    spans_lines: bool,
    has_stray_quote: bool,
}

impl Row {
    fn flaw(&self, flaw: &str) -> String {
        format!(", line {}: {flaw}", self.line)
    }

    /// The cells that are not empty, with their columns.
    fn filled(&self) -> impl Iterator<Item = (usize, &str)> {
        self.cells.iter().map(String::as_str).enumerate().filter(|(_, cell)| !cell.is_empty())
    }

    /// Refuses a comment that has a sample's cells, if a note in a first column that is not among these may be what begins with `# `.
    fn ensure_only_comment(&self, has_sample: bool, columns: &[usize]) -> Result<(), String> {
        let flaw = "this may be a comment or a sample; remove the line, or the `# ` at its start";
        if has_sample && !columns.contains(&0) { Err(self.flaw(flaw)) } else { Ok(()) }
    }
}
