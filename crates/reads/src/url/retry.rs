//! Tries a request again after errors that may pass, for as long as its command may pause.
//!
//! A server that says it is busy is so for all hosts, and a node that waits for it shows activity, so as not to be left out. Any other
//! failure may be of this host's way to it, and the others go on without a node that holds them up.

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
/// The servers that have ever answered, each with the time since which it has said that it is busy.
static HAVE_ANSWERED: Mutex<BTreeMap<String, Option<Instant>>> = Mutex::new(BTreeMap::new());
/// When each server has last failed all tries, and how.
static DOWN: Mutex<BTreeMap<String, (Instant, String)>> = Mutex::new(BTreeMap::new());

/// That a server has said that it is busy, with any pause that it has asked for.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Busy(String, Option<Duration>);

/// Has all later requests of this process tried for so long, unless a shorter limit has been set.
pub fn retry_for(pause_limit: Duration) {
    let mut limit = LIMIT.lock();
    *limit = Some(limit.unwrap_or(pause_limit).min(pause_limit));
}

pub(super) fn may_pass(words: impl Into<String>) -> io::Error {
    io::Error::new(MAY_PASS, words.into())
}

pub(super) fn busy(words: String, pause: Option<Duration>) -> io::Error {
    io::Error::new(MAY_PASS, Busy(words, pause))
}

/// Whether it is the failure of a server that may come back.
pub fn is_passing(error: &io::Error) -> bool {
    error.kind() == MAY_PASS
}

pub(super) fn note_answer(name: &str) {
    HAVE_ANSWERED.lock().entry(server_of(name).to_owned()).or_default();
}

/// For how long servers have been busy. Each counts only up to the limit, so that a job still ends.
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
        let refusal = result.as_ref().err().and_then(|it| it.get_ref()?.downcast_ref::<Busy>()).map(|it| it.1);
        let since = |since: &mut Option<_>| *since = refusal.map(|_| since.unwrap_or_else(Instant::now));
        let (has_answered, told) = (HAVE_ANSWERED.lock().get_mut(server).map(since).is_some(), refusal.flatten());
        let error = match result {
            Err(error) if is_passing(&error) => error,
            result => return result,
        };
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

/// Whether the time of an object's server counts in [`seconds_of_outages`].
#[cfg(test)]
pub(super) fn is_busy(name: &str) -> bool {
    HAVE_ANSWERED.lock().get(server_of(name)).is_some_and(Option::is_some)
}
