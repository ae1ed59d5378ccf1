//! A node starts whatever its manifest files hold, even if their checksums are forged.
#![no_main]

use std::sync::{Arc, LazyLock};

use thresh_cluster::{Node, Platform};
use thresh_exchange::Threads;
use thresh_transport::{Endpoint, Secret};
use xxhash_rust::xxh3::xxh3_64_with_seed;

static ENDPOINT: LazyLock<Endpoint> = LazyLock::new(|| Endpoint::new(&Secret::from_bytes(b"unused")));

libfuzzer_sys::fuzz_target!(|files: (&[u8], &[u8])| {
    let (rubble, body) = files;
    let folder = tempfile::tempdir().unwrap();
    let config = thresh_fuzz::configure(folder.path());
    let header = [body.len() as u64, xxh3_64_with_seed(body, config.job_id)].map(u64::to_le_bytes);
    let forged = [header.as_flattened(), body].concat();
    let files = thresh_fuzz::node_files(folder.path(), &[("manifest-0", rubble), ("manifest-1", &forged)]);
    let platform = Platform::new(Arc::new(ENDPOINT.clone()), Arc::new(files), Arc::new(Threads));
    thresh_fuzz::hurried_runtime().block_on(Node::start(config, platform)).unwrap();
});
