//! A job asks for the stamp of a file after every batch, which would be a request each time. But every reply shows its object's version
//! anyway. So a process asks once, and again only when a reply has shown that it may be out of date.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::request::{Version, get, with_retries};
use crate::stamp::Stamp;

/// Servers keep times in whole seconds, and many make their entity tags of those.
const TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Known {
    version: Option<Version>,
    is_current: bool,
    /// It is a part of the stamp, so that an object which changes and changes back is not taken to have stayed as it was.
    changes: u64,
}

/// Threads that want the same object wait for one request.
fn known(name: &str) -> Arc<Mutex<Known>> {
    static ALL: Mutex<BTreeMap<String, Arc<Mutex<Known>>>> = Mutex::new(BTreeMap::new());
    ALL.lock().entry(name.to_owned()).or_default().clone()
}

pub(super) fn version_of(name: &str) -> io::Result<(Version, Stamp)> {
    let known = known(name);
    let known = &mut *known.lock();
    let version = match known.version.clone().filter(|_| known.is_current) {
        Some(version) => version,
        None => ask(name)?,
    };
    known.changes += u64::from(known.version.replace(version.clone()).is_some_and(|earlier| earlier != version));
    known.is_current = true;
    let stamp = xxh3_64(format!("{} {} {}", version.size, known.changes, version.validator).as_bytes());
    Ok((version, Stamp(stamp)))
}

/// That of the version which this process has last seen.
pub fn stamp_of(name: &str) -> io::Result<Stamp> {
    version_of(name).map(|(_, stamp)| stamp)
}

/// Has the next look at an object ask its server.
pub(super) fn doubt(name: &str) {
    known(name).lock().is_current = false;
}

fn ask(name: &str) -> io::Result<Version> {
    let reply = with_retries(name, || get(name, 0..1))?;
    // The connection is used again only once its reply has been read.
    drop(reply.body.take(1 << 10).read_to_end(&mut Vec::new()));
    if reply.is_fresh {
        std::thread::sleep(TICK);
    }
    Ok(reply.version)
}
