//! A node starts whatever its files of batches hold, even records whose checksums are forged.
#![no_main]

use std::sync::{Arc, LazyLock};

use thresh_cluster::{Node, Platform};
use thresh_exchange::Threads;
use thresh_transport::{Endpoint, Secret};
use xxhash_rust::xxh3::xxh3_64;

/// What precedes the record, its source, ordinal, epoch and flags, a false length, and its batch.
type Record<'a> = (&'a [u8], [u64; 4], Option<u64>, &'a [u8]);

static ENDPOINT: LazyLock<Endpoint> = LazyLock::new(|| Endpoint::new(&Secret::from_bytes(b"unused")));

libfuzzer_sys::fuzz_target!(|records: Vec<Record>| {
    let mut segment = Vec::new();
    for (rubble, stamp, false_length, body) in records {
        let (digest, length) = (xxh3_64(body), false_length.unwrap_or(8 + body.len() as u64));
        let fields = stamp.into_iter().chain([length, digest]).flat_map(u64::to_le_bytes);
        let header: Vec<u8> = b"thresh\x00\x01".iter().copied().chain(fields).collect();
        segment.extend([rubble, &header, &xxh3_64(&header).to_le_bytes(), &digest.to_le_bytes(), body].concat());
    }
    let folder = tempfile::tempdir().unwrap();
    let files = thresh_fuzz::node_files(folder.path(), &[("batches-0000000000000000-1", &segment)]);
    let platform = Platform::new(Arc::new(ENDPOINT.clone()), Arc::new(files), Arc::new(Threads));
    thresh_fuzz::hurried_runtime().block_on(Node::start(thresh_fuzz::configure(folder.path()), platform)).unwrap();
});
