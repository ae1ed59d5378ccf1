//! The bytes of a manifest, without which a node's saved batches would be of no use.
//!
//! A file holds the length of its body, a checksum of that, and the body. Each number is eight bytes, little-endian. The body of
//! format 2 is JSON, so a field can be dropped, or added with a default, and earlier files still open. Any other change needs a
//! new format. Format 1 is that of the [first release](super::first_manifest).

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::first_manifest;
use crate::protocol::job_state::JobManifest;

const FORMAT: u32 = 2;
/// How a body begins from format 2 on. In format 1 these bytes would stand for a job whose random id is 34.
const START: &[u8] = br#"{"format":"#;

#[derive(Serialize, Deserialize)]
struct Body<M> {
    format: u32,
    sequence: u64,
    manifest: M,
}

/// The checksum depends on `seed`, so that the file of a job with another seed counts as damaged.
pub fn encode(sequence: u64, manifest: &JobManifest, seed: u64) -> Vec<u8> {
    frame(&serde_json::to_vec(&Body { format: FORMAT, sequence, manifest }).expect("a manifest can be encoded"), seed)
}

pub(super) fn frame(body: &[u8], seed: u64) -> Vec<u8> {
    let header = [body.len() as u64, xxh3_64_with_seed(body, seed)].map(u64::to_le_bytes);
    [header.as_flattened(), body].concat()
}

/// Gives the sequence number and the manifest, or `None` if the file is torn or damaged.
///
/// A sound file that this build cannot understand is an error of the kind `Unsupported`. To take it for damaged would give
/// up its job's reads.
pub fn decode(file: &[u8], seed: u64) -> io::Result<Option<(u64, JobManifest)>> {
    let Some(body) = checked_body(file, seed) else { return Ok(None) };
    let decoded = if body.starts_with(START) {
        let body = serde_json::from_slice::<Body<JobManifest>>(body).ok().filter(|it| it.format == FORMAT);
        body.map(|it| (it.sequence, it.manifest))
    } else {
        first_manifest::decode(body).and_then(|(sequence, json)| Some((sequence, serde_json::from_slice(&json).ok()?)))
    };
    decoded.map(Some).ok_or_else(|| io::Error::new(ErrorKind::Unsupported, "a later version of thresh has written it"))
}

fn checked_body(file: &[u8], seed: u64) -> Option<&[u8]> {
    let (length, rest) = file.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
    (xxh3_64_with_seed(body, seed) == u64::from_le_bytes(*checksum)).then_some(body)
}
