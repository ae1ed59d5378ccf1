//! The building blocks of the page. Text from the run reaches it only through these and the charts, which all escape it.

use crate::text::{escape, exact};

/// The most rows that a table shows. `run.json` has the complete lists.
const MOST_ROWS: usize = 20;

/// A box with a title, a note, and a chart or a table.
pub fn card(title: &str, note: &str, markup: &str) -> String {
    format!("<section>{}{}{markup}</section>\n", element("h3", title), element("p", note))
}

/// A table with one heading for each column.
pub fn table<const N: usize>(
    class: &str,
    heads: [&str; N],
    rows: impl ExactSizeIterator<Item = [String; N]>,
) -> String {
    let mut markup = format!("<table class=\"{class}\"><tr>{}</tr>", heads.map(|head| element("th", head)).concat());
    let left_out = rows.len().saturating_sub(MOST_ROWS);
    for row in rows.take(MOST_ROWS) {
        markup += &format!("<tr>{}</tr>", row.map(|cell| element("td", &cell)).concat());
    }
    markup += "</table>";
    if left_out > 0 {
        markup += &element("p", &format!("And {} more, in run.json.", exact(left_out as u64)));
    }
    markup
}

/// An element that holds only text.
pub fn element(tag: &str, content: &str) -> String {
    format!("<{tag}>{}</{tag}>", escape(content))
}
