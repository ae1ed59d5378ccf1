//! The content of `manifest.json`.

use std::collections::BTreeMap;

use serde::Serialize;

/// The files of an output that is left in parts.
pub(super) type Manifest = BTreeMap<&'static str, Document>;

#[derive(Serialize)]
pub(super) struct Document {
    pub bytes: u64,
    pub crc32: u32,
    /// Concatenated, they are the file.
    pub parts: Vec<Part>,
}

#[derive(Serialize)]
pub(super) struct Part {
    pub bytes: u64,
    pub crc32: u32,
    /// Each is the whole part, in the output folder of its host.
    pub copies: Vec<Copy>,
}

#[derive(Clone, Serialize)]
pub(super) struct Copy {
    #[serde(skip)]
    pub holder: usize,
    pub host: String,
    pub file: String,
}
