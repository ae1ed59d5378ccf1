//! Finds the folders of nodes, since that of a job has a name of its own.

#![allow(dead_code, reason = "each test binary uses its own part of this")]

use std::fs;
use std::path::{Path, PathBuf};

fn entries(folder: &Path, beginning: &str) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut paths = Vec::from_iter(
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(beginning)).map(|it| it.path()),
    );
    paths.sort();
    paths
}

/// The folders of all nodes of all jobs in a state folder.
pub fn node_folders(state: &Path) -> Vec<PathBuf> {
    entries(state, "job-").iter().flat_map(|job| entries(job, "node-")).collect()
}

pub fn has_batches(folder: &Path) -> bool {
    !entries(folder, "batches-").is_empty()
}

/// Replaces `job-*` in a path by the folder of the job that has the node's folder after it, and is not replaced or spent.
pub fn in_job(path: &Path) -> PathBuf {
    let Some((state, rest)) = path.to_str().and_then(|it| it.split_once("/job-*/")) else { return path.to_owned() };
    let rank = |job: &PathBuf| {
        let node = job.join(rest.split('/').next().unwrap());
        let record = fs::read_to_string(node.join("record.json")).unwrap_or_default();
        (!node.exists(), record.contains(r#""is_replaced":true"#), record.contains(r#""stage":"Spent""#))
    };
    entries(state.as_ref(), "job-").into_iter().min_by_key(rank).map_or(path.to_owned(), |job| job.join(rest))
}

/// Sets a field of the record in a folder.
pub fn edit_record(folder: &Path, field: &str, value: impl Into<serde_json::Value>) {
    let path = folder.join("record.json");
    let mut record: serde_json::Map<_, _> = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record.remove("checksum");
    record.insert(field.to_owned(), value.into());
    fs::write(path, serde_json::to_vec(&record).unwrap()).unwrap();
}
