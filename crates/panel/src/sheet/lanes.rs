//! The sheet of the workflow, which has a row for each lane. The workflow judges the names and the files in it.

use std::path::Path;

use serde::Serialize;

use super::{DELIMITERS, Row, STRAY_QUOTE, bytes_of, rows_of, text_of};
use crate::Refusal;

const COLUMNS: [&str; 4] = ["sample", "fastq_1", "fastq_2", "long_reads"];

/// A sheet without its titles, its comments and its repeated headers.
#[derive(Serialize)]
pub struct Lanes {
    /// In lower case, with `_` for spaces and dashes.
    headings: Vec<String>,
    rows: Vec<Lane>,
}

#[derive(Serialize)]
struct Lane {
    line: usize,
    cells: Vec<String>,
    /// For each cell, whether it names reads.
    are_paths: Vec<bool>,
}

impl Lanes {
    /// Reads a sheet. Its header shows what separates the cells.
    pub fn read(sheet: &Path) -> Result<Self, Refusal> {
        let (bytes, _) = bytes_of(sheet, "name the sheet with --config samples=FILE")?;
        Self::parse(&bytes).map_err(|flaw| format!("{}{flaw}", sheet.display()))
    }

    fn parse(bytes: &[u8]) -> Result<Self, String> {
        let (text, _) = text_of(bytes)?;
        let is_header = |row: &&Row| COLUMNS[..2].iter().all(|column| headings(row).iter().any(|it| it == column));
        let mut sheets = DELIMITERS.iter().rev().map(|&delimiter| rows_of(&text, delimiter, is_path));
        let rows = sheets.find(|rows| rows.iter().any(|row| is_header(&row)));
        let rows = rows.ok_or(" has no header with the columns sample, fastq_1 and fastq_2")?;
        if let Some(row) = rows.iter().find(|row| row.has_stray_quote) {
            return Err(row.flaw(STRAY_QUOTE));
        }
        let header = rows.iter().filter(is_header).min_by_key(|row| row.is_comment).expect("it has been found");
        let (columns, mut lanes) = (columns_of(header)?, Vec::new());
        let known = headings(header);
        for row in rows.iter().filter(|row| headings(row) != known) {
            if is_lane(row, header, &columns)? {
                let are_paths = row.cells.iter().map(|cell| is_path(cell)).collect();
                lanes.push(Lane { line: row.line, cells: row.cells.clone(), are_paths });
            }
        }
        Ok(Self { headings: known, rows: lanes })
    }
}

fn headings(row: &Row) -> Vec<String> {
    row.cells.iter().map(|cell| cell.to_lowercase().replace(|it: char| it.is_whitespace() || it == '-', "_")).collect()
}

/// The places of those of the [`COLUMNS`] that a header has, in their order.
fn columns_of(header: &Row) -> Result<Vec<usize>, String> {
    let headings = headings(header);
    if let Some(repeated) = COLUMNS.iter().find(|column| headings.iter().filter(|it| it == *column).count() > 1) {
        return Err(header.flaw(&format!("there are two columns named {repeated}")));
    }
    if !headings.iter().any(|it| it == COLUMNS[2]) {
        return Err(header.flaw("no column is named fastq_2; it may be empty, but not absent"));
    }
    Ok(COLUMNS.iter().filter_map(|column| headings.iter().position(|it| it == column)).collect())
}

/// Whether a row is neither a title nor a comment. Sorting a sheet may have put samples above its header.
fn is_lane(row: &Row, header: &Row, columns: &[usize]) -> Result<bool, String> {
    let cells = Vec::from_iter(columns.iter().map(|&column| row.cells.get(column).map_or("", String::as_str)));
    let (has_name, files) = (!cells[0].is_empty(), &cells[1..]);
    let has_path = files.iter().any(|it| is_path(it));
    if row.is_comment {
        row.ensure_only_comment(has_name && has_path, columns).map(|()| false)
    } else if row.line > header.line || has_path {
        Ok(true)
    } else if has_name && files.iter().any(|it| !it.is_empty()) {
        Err(row.flaw("this may be a title or a sample; begin it with `# `, or put it below the header"))
    } else {
        Ok(false)
    }
}

/// Whether a cell names reads, which may have been archived.
fn is_path(cell: &str) -> bool {
    let name = cell.to_lowercase();
    let is_word = |it: &str| !it.is_empty() && it.chars().all(|it| it.is_alphanumeric() || it == '_');
    let inner = name.rsplit_once('.').filter(|(_, last)| is_word(last)).map_or("", |(inner, _)| inner);
    let endings = [".fa", ".fq", ".fasta", ".fastq", ".bam", ".cram"];
    endings.iter().any(|ending| name.ends_with(ending) || inner.ends_with(ending)) || Path::new(cell).is_file()
}
