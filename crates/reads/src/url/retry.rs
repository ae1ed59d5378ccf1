//! Tries a request again after errors that may pass, for as long as its command may pause.
//!
//! A server fails for all hosts at once. So a node waits for it here, and does not report a fault of its own, for which it would be left out.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::names::server_of;

/// The least limit, which is that of a command without `--pause-limit`, and its limit for a server that says when to come back.
const USUAL_LIMIT: Duration = Duration::from_secs(8);
const LIMIT_IF_TOLD: Duration = Duration::from_secs(120);
/// A server that has never answered is more likely misspelt than down, and gets no longer than this.
const LIMIT_IF_UNKNOWN: Duration = Duration::from_secs(30);
/// The pauses double from the first to the second.
const PAUSES: [Duration; 2] = [Duration::from_millis(25), Duration::from_secs(2)];
/// A server that has failed all tries is not asked again for this long. A command looks at each input many times.
const TIME_AS_DOWN: Duration = Duration::from_secs(2);

/// The kind by which the rest of thresh knows the failure of a server, which is worth another try.
const MAY_PASS: ErrorKind = ErrorKind::StaleNetworkFileHandle;

static LIMIT: Mutex<Option<Duration>> = Mutex::new(None);
/// The servers that have ever answered, each with the time since which all tries have failed.
static HAVE_ANSWERED: Mutex<BTreeMap<String, Option<Instant>>> = Mutex::new(BTreeMap::new());
/// When each server has last failed all tries, and how.
static DOWN: Mutex<BTreeMap<String, (Instant, String)>> = Mutex::new(BTreeMap::new());

/// An error that may pass, with the pause that its server has asked for.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Passing(String, Option<Duration>);

/// Has all later requests of this process tried for so long, unless a shorter limit has been set.
pub fn retry_for(pause_limit: Duration) {
    let mut limit = LIMIT.lock();
    *limit = Some(limit.unwrap_or(pause_limit).min(pause_limit));
}

pub(super) fn may_pass(words: impl Into<String>) -> io::Error {
    may_pass_after(words.into(), None)
}

pub(super) fn may_pass_after(words: String, pause: Option<Duration>) -> io::Error {
    io::Error::new(MAY_PASS, Passing(words, pause))
}

/// Whether it is the failure of a server that may come back.
pub fn is_passing(error: &io::Error) -> bool {
    error.kind() == MAY_PASS
}

pub(super) fn note_answer(name: &str) {
    HAVE_ANSWERED.lock().entry(server_of(name).to_owned()).or_default();
}

/// For how long servers have been failing. Each counts only up to the limit, so that a job still ends.
pub(super) fn seconds_of_outages() -> u64 {
    let limit = LIMIT.lock().unwrap_or(USUAL_LIMIT);
    HAVE_ANSWERED.lock().values().flatten().map(|since| since.elapsed().min(limit).as_secs()).sum()
}

/// Makes an attempt at an object until that succeeds, fails for good, or the limit would pass.
pub(super) fn with_retries<T>(name: &str, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let server = server_of(name);
    if let Some((_, words)) = DOWN.lock().get(server).filter(|(since, _)| since.elapsed() < TIME_AS_DOWN) {
        return Err(may_pass(words));
    }
    let (mut first_failure, mut own_pause) = (None, PAUSES[0]);
    loop {
        let result = attempt();
        let has_failed = result.as_ref().is_err_and(is_passing);
        let since = |since: &mut Option<_>| *since = has_failed.then(|| since.unwrap_or_else(Instant::now));
        let has_answered = HAVE_ANSWERED.lock().get_mut(server).map(since).is_some();
        let error = match result {
            Err(error) if has_failed => error,
            result => return result,
        };
        let told = error.get_ref().and_then(|it| it.downcast_ref::<Passing>()?.1);
        let limit = LIMIT.lock().map_or(told.map_or(USUAL_LIMIT, |_| LIMIT_IF_TOLD), |it| it.max(USUAL_LIMIT));
        let limit = if has_answered { limit } else { limit.min(LIMIT_IF_UNKNOWN) };
        // Hosts that were turned away together should not come back together.
        let spread = own_pause.mul_f64((thresh_files::unique_number() % 1000) as f64 / 2000.0);
        let pause = told.unwrap_or_default().max(own_pause).saturating_add(spread);
        if pause > limit.saturating_sub(first_failure.get_or_insert_with(Instant::now).elapsed()) {
            DOWN.lock().insert(server.to_owned(), (Instant::now(), error.to_string()));
            return Err(error);
        }
        if pause >= PAUSES[1] {
            warn_now_and_then(name, &error, limit);
        }
        std::thread::sleep(pause);
        own_pause = PAUSES[1].min(2 * own_pause);
    }
}

/// All threads wait for the same server.
fn warn_now_and_then(name: &str, error: &io::Error, limit: Duration) {
    static LATEST: Mutex<Option<Instant>> = Mutex::new(None);
    let mut latest = LATEST.lock();
    if latest.is_none_or(|it| it.elapsed() > LIMIT_IF_UNKNOWN) {
        *latest = Some(Instant::now());
        tracing::warn!("{name}: {error}; trying again for up to {} s", limit.as_secs());
    }
}
