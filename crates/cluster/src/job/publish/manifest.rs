//! The content of `manifest.json`.

use std::collections::BTreeMap;

use serde::Serialize;

/// Describes each large result, such as `contigs.fa`, by its name. It is written to disk only under `--parts`.
pub(super) type Manifest = BTreeMap<&'static str, Document>;

pub(super) fn text_of(manifest: &Manifest) -> Vec<u8> {
    serde_json::to_vec_pretty(manifest).expect("a manifest can be encoded")
}

#[derive(Serialize)]
pub(super) struct Document {
    pub bytes: u64,
    pub crc32: u32,
    /// The file is the concatenation of these.
    pub parts: Vec<Part>,
}

#[derive(Serialize)]
pub(super) struct Part {
    pub bytes: u64,
    pub crc32: u32,
    /// Each copy holds the whole part, and is in the output folder of its host.
    pub copies: Vec<Copy>,
}

#[derive(Clone, Serialize)]
pub(super) struct Copy {
    /// The rank of the member that writes it.
    #[serde(skip)]
    pub holder: usize,
    pub host: String,
    pub file: String,
}
