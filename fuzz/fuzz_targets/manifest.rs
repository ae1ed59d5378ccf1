//! A node starts whatever its manifest files hold, even if their checksums are forged.
#![no_main]

use std::sync::{Arc, LazyLock};

use thresh_cluster::{Folder, Node, Platform};
use thresh_exchange::Threads;
use thresh_transport::{Endpoint, Secret};
use xxhash_rust::xxh3::xxh3_64_with_seed;

static ENDPOINT: LazyLock<Endpoint> = LazyLock::new(|| Endpoint::new(&Secret::from_bytes(b"unused")));

libfuzzer_sys::fuzz_target!(|files: (&[u8], &[u8])| {
    let (rubble, body) = files;
    let folder = tempfile::tempdir().unwrap();
    let config = thresh_fuzz::configure(folder.path());
    let header = [body.len() as u64, xxh3_64_with_seed(body, config.job_id)].map(u64::to_le_bytes);
    std::fs::write(folder.path().join("manifest-0"), rubble).unwrap();
    std::fs::write(folder.path().join("manifest-1"), [header.as_flattened(), body].concat()).unwrap();
    let platform = Platform::new(Arc::new(ENDPOINT.clone()), Arc::new(Folder(folder.path().into())), Arc::new(Threads));
    thresh_fuzz::hurried_runtime().block_on(Node::start(config, platform)).unwrap();
});
