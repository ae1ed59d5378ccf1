//! Checks the parts that a manifest lists, as far as they belong in one folder.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use serde::Deserialize;

use crate::folder::Folder;
use crate::receipt::holds;

#[derive(Deserialize)]
struct Document {
    parts: Vec<Part>,
}

#[derive(Deserialize)]
struct Part {
    bytes: u64,
    crc32: u32,
    copies: Vec<Replica>,
}

#[derive(Deserialize)]
struct Replica {
    host: String,
    file: String,
}

/// Names a part that is missing or changed. Hosts may each have a folder of their own, or share one. So a folder must
/// have all parts of each host of which it has any, and must have some.
pub(crate) fn first_damaged(folder: &Folder, manifest: &[u8]) -> io::Result<Option<String>> {
    let documents: BTreeMap<String, Document> = serde_json::from_slice(manifest)?;
    let parts = documents.values().flat_map(|document| &document.parts);
    let copies = || parts.clone().flat_map(|part| part.copies.iter().map(move |copy| (part, copy)));
    let hosts: BTreeSet<_> = copies().filter(|(_, copy)| folder.has(&copy.file)).map(|(_, copy)| &copy.host).collect();
    let mut due = copies().filter(|(_, copy)| hosts.is_empty() || hosts.contains(&copy.host));
    Ok(due.find(|(part, copy)| !holds(folder, &copy.file, part.bytes, part.crc32)).map(|(_, copy)| copy.file.clone()))
}
