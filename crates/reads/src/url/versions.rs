//! Remembers which version each object has. A process asks once, and again when a reply has shown that it may be out of date, or when it
//! must know that what it has read since is still of that version.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::request::{Version, get};
use super::retry::with_retries;
use crate::stamp::Stamp;

/// Servers keep times in whole seconds, and many make their entity tags of those.
const TICK: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Known {
    version: Option<Version>,
    /// When the server was asked for that, unless it is in doubt.
    asked: Option<Instant>,
    /// It is a part of the stamp, so that an object which changes and changes back is not taken to have stayed as it was.
    changes: u64,
}

/// Threads that want the same object wait for one request.
fn known(name: &str) -> Arc<Mutex<Known>> {
    static ALL: Mutex<BTreeMap<String, Arc<Mutex<Known>>>> = Mutex::new(BTreeMap::new());
    ALL.lock().entry(name.to_owned()).or_default().clone()
}

/// When bytes of each object have last been read.
static READ: Mutex<BTreeMap<String, Instant>> = Mutex::new(BTreeMap::new());

pub(super) fn note_reading(name: &str) {
    READ.lock().insert(name.to_owned(), Instant::now());
}

/// The version that this process has last seen.
pub fn version_of(name: &str) -> io::Result<(Version, Stamp)> {
    version_since(name, None)
}

/// The version that the object has had after all that has been read of it so far.
pub(super) fn confirmed_version_of(name: &str) -> io::Result<(Version, Stamp)> {
    let read = READ.lock().get(name).copied();
    version_since(name, read)
}

/// The stamp of that.
pub fn confirmed_stamp_of(name: &str) -> io::Result<Stamp> {
    confirmed_version_of(name).map(|(_, stamp)| stamp)
}

fn version_since(name: &str, time: Option<Instant>) -> io::Result<(Version, Stamp)> {
    let known = known(name);
    let known = &mut *known.lock();
    let (version, asked) = match known.version.clone().zip(known.asked).filter(|it| Some(it.1) >= time) {
        Some(current) => current,
        None => {
            let now = Instant::now();
            (ask(name)?, now)
        }
    };
    known.changes += u64::from(known.version.replace(version.clone()).is_some_and(|earlier| earlier != version));
    known.asked = Some(asked);
    let stamp = xxh3_64(format!("{} {} {}", version.size, known.changes, version.validator).as_bytes());
    Ok((version, Stamp(stamp)))
}

/// Has the next look at an object ask its server.
pub(super) fn doubt(name: &str) {
    known(name).lock().asked = None;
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
