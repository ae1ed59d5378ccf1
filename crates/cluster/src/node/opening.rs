//! Reads a node's folder at its start. On a slow disk that may outlast the job, so the node watches OUT meanwhile.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;

use crate::config::Config;
use crate::control::manifest::ManifestFile;
use crate::out;
use crate::platform::Platform;
use crate::store::Store;

/// The time between two looks at OUT.
const REST: Duration = Duration::from_secs(10);

/// It counts the records that it has `checked`, and leaves the rest unread if the job succeeds without this node.
pub(super) async fn open_folder(
    config: &Arc<Config>,
    platform: &Platform,
    checked: Arc<AtomicU64>,
) -> io::Result<(Store, ManifestFile)> {
    let is_needless = Arc::new(AtomicBool::new(false));
    let open = {
        let (config, platform, is_needless) = (config.clone(), platform.clone(), is_needless.clone());
        move || {
            let store = Store::open(platform.clone(), config.incarnation, checked, || is_needless.load(Relaxed))?;
            Ok((store, open_manifest(&config, platform)?))
        }
    };
    let watch = async {
        await_success(config, platform).await;
        is_needless.store(true, Relaxed);
        std::future::pending().await
    };
    tokio::select! { biased; opened = platform.scheduler.offload(open) => opened, never = watch => never }
}

fn open_manifest(config: &Config, platform: Platform) -> io::Result<ManifestFile> {
    ManifestFile::open(platform, config.job_id, config.spec.peers.len())
}

/// Returns once OUT shows that the folder's job has succeeded since this command began. A stream's folder is deleted only if it
/// has been read whole, so that gets the pause limit on top.
async fn await_success(config: &Arc<Config>, platform: &Platform) {
    loop {
        sleep(REST).await;
        let (own, for_disk) = (config.clone(), platform.clone());
        let look = move || {
            let manifest = open_manifest(&own, for_disk).ok()?.latest().filter(|it| own.is_restart_of(it))?;
            out::find_success(&own, manifest.key()).filter(|_| own.published.is_none()).map(|_| manifest.has_stream())
        };
        if let Some(has_stream) = platform.scheduler.offload(look).await {
            return sleep(config.pause_limit * u32::from(has_stream)).await;
        }
    }
}
