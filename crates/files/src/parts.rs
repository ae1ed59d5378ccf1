//! Finds and checks the parts that a manifest lists, as far as they belong in one folder.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use crate::folder::Folder;
use crate::receipt::{crc32_of, holds};
use crate::results::MANIFEST;

#[derive(Deserialize)]
struct Document {
    crc32: u32,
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
    file: String,
}

/// Looks for a result that was left in parts, given the path that it would have as one file. Gives its checksum, and for
/// each part that is not empty, the path of a copy if its folder has one.
pub fn locate(whole: &Path) -> Option<(u32, Vec<Option<PathBuf>>)> {
    let manifest = std::fs::read(whole.with_file_name(MANIFEST)).ok()?;
    let documents: BTreeMap<String, Document> = serde_json::from_slice(&manifest).ok()?;
    let document = documents.get(whole.file_name()?.to_str()?)?;
    let find = |part: &Part| {
        let mut paths = part.copies.iter().map(|copy| whole.with_file_name(&copy.file));
        paths.find(|path| path.metadata().is_ok_and(|it| it.len() == part.bytes))
    };
    Some((document.crc32, document.parts.iter().filter(|part| part.bytes > 0).map(find).collect()))
}

/// Says whether this folder has a sound copy of each part of a result of which it has any copy.
pub fn are_sound(whole: &Path) -> io::Result<bool> {
    let documents: BTreeMap<String, Document> =
        serde_json::from_slice(&std::fs::read(whole.with_file_name(MANIFEST))?)?;
    let document = whole.file_name().and_then(|name| documents.get(name.to_str()?));
    for part in document.iter().flat_map(|it| &it.parts) {
        let mut checksums = Vec::new();
        for copy in &part.copies {
            match File::open(whole.with_file_name(&copy.file)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                file => checksums.push(crc32_of(file?, || ())?),
            }
        }
        if !checksums.is_empty() && !checksums.contains(&part.crc32) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Reads a copy of a part through, and says whether it is as the manifest beside it lists it.
pub fn is_sound(path: &Path) -> io::Result<bool> {
    let documents: BTreeMap<String, Document> = serde_json::from_slice(&std::fs::read(path.with_file_name(MANIFEST))?)?;
    let (mut parts, crc32) =
        (documents.values().flat_map(|document| &document.parts), crc32_of(File::open(path)?, || ())?);
    Ok(parts.any(|part| part.crc32 == crc32 && part.copies.iter().any(|copy| path.ends_with(&copy.file))))
}

/// Names a part that is missing or changed, among those that were `written` in this folder.
pub(crate) fn first_damaged(folder: &Folder, manifest: &[u8], written: &[String]) -> io::Result<Option<String>> {
    let documents: BTreeMap<String, Document> = serde_json::from_slice(manifest)?;
    let written = BTreeSet::from_iter(written);
    for part in documents.values().flat_map(|document| &document.parts) {
        for copy in part.copies.iter().filter(|copy| written.contains(&copy.file)) {
            if !holds(folder, &copy.file, part.bytes, part.crc32)? {
                return Ok(Some(copy.file.clone()));
            }
        }
    }
    Ok(None)
}
