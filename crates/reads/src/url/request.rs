//! Asks a server for one range of an object. No error here repeats a URL, or anything that the server has said in words.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ureq::http::{HeaderMap, StatusCode};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, BodyReader};

use super::names::{S3, server_of, url_of};
use super::s3;

/// A server may be silent for this long.
const PATIENCE: Duration = Duration::from_secs(20);
/// The pauses before further tries, in milliseconds. A job then tries again by itself, until its pause limit.
const PAUSES: [u64; 8] = [0, 50, 100, 200, 400, 800, 1600, 3200];
/// No further try begins after this long.
const TIME_TO_TRY: Duration = Duration::from_secs(30);
/// A server that has failed all tries is not asked again for this long. A command looks at each input many times.
const TIME_AS_DOWN: Duration = Duration::from_secs(2);
const BUFFER_BYTES: usize = 64 << 10;
const MOST_IDLE_CONNECTIONS: usize = 64;

/// The kind by which the rest of thresh knows the failure of a server, which is worth another try.
const MAY_PASS: ErrorKind = ErrorKind::StaleNetworkFileHandle;

static AGENT: LazyLock<Agent> = LazyLock::new(|| {
    let roots = rustls_native_certs::load_native_certs().certs;
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but it builds with a C compiler alone")]
    let tls = TlsConfig::builder()
        .unversioned_rustls_crypto_provider(Arc::new(rustls::crypto::ring::default_provider()))
        .root_certs(RootCerts::new_with_certs(&Vec::from_iter(
            roots.iter().map(|it| Certificate::from_der(it).to_owned()),
        )));
    let config = Agent::config_builder()
        .tls_config(tls.build())
        .http_status_as_error(false)
        .user_agent("thresh")
        .timeout_resolve(Some(PATIENCE))
        .timeout_connect(Some(PATIENCE))
        .timeout_per_read(Some(PATIENCE))
        .timeout_per_write(Some(PATIENCE))
        .input_buffer_size(BUFFER_BYTES)
        .output_buffer_size(BUFFER_BYTES / 4)
        .max_idle_connections(MOST_IDLE_CONNECTIONS)
        .max_idle_connections_per_host(MOST_IDLE_CONNECTIONS);
    config.build().new_agent()
});

/// When each server has last failed all tries, and how.
static DOWN: Mutex<BTreeMap<String, (Instant, String)>> = Mutex::new(BTreeMap::new());

/// What a server says an object is. Equal versions mean equal content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Version {
    pub size: u64,
    /// Its strong entity tag, or else its time of modification.
    pub validator: String,
}

pub(super) struct Reply {
    pub version: Version,
    /// Whether it was modified in this very second. Another change within that might leave its version as it is.
    pub is_fresh: bool,
    /// Its bytes from the start of the range on.
    pub body: BodyReader<'static>,
}

/// Makes one try. The range must not be empty.
pub(super) fn get(name: &str, range: Range<u64>) -> io::Result<Reply> {
    let (url, signature) = if name.starts_with(S3) { s3::sign(name)? } else { (url_of(name), Vec::new()) };
    let request = AGENT.get(&url).header("range", format!("bytes={}-{}", range.start, range.end - 1));
    let request = signature.into_iter().fold(request, |request, (header, value)| request.header(header, value));
    // S3 answers for a bucket of another region with a redirection that leads nowhere.
    let request = if name.starts_with(S3) { request.config().max_redirects(0).build() } else { request };
    let (head, body) = request.call().map_err(explain)?.into_parts();
    let header = |name: &str| text_in(&head.headers, name);
    let size = match head.status {
        StatusCode::PARTIAL_CONTENT => header("content-range").and_then(|it| size_in(it, range.start)),
        StatusCode::OK => {
            header("content-length").and_then(|it| it.parse().ok()).filter(|&it| range.start == 0 && it <= range.end)
        }
        StatusCode::RANGE_NOT_SATISFIABLE if range.start == 0 => Some(0),
        StatusCode::RANGE_NOT_SATISFIABLE => return Err(changed()),
        _ if header("x-amz-bucket-region").is_some_and(|region| s3::note_region(name, region)) => {
            return Err(may_pass("its bucket is in another region"));
        }
        status => return Err(refusal(status)),
    };
    let remedy = "download it, or pipe it in through `curl -f`";
    let size = size.ok_or_else(|| {
        io::Error::other(format!("its server does not give the ranges that it is asked for; {remedy}"))
    })?;
    let validator = header("etag").filter(|it| !it.starts_with("W/")).or(header("last-modified"));
    let validator = (if size == 0 { Some("") } else { validator })
        .ok_or_else(|| io::Error::other(format!("its server gives nothing that would show a change; {remedy}")))?;
    let is_fresh = header("last-modified").is_some_and(|it| Some(it) == header("date"));
    Ok(Reply { version: Version { size, validator: validator.to_owned() }, is_fresh, body: body.into_reader() })
}

fn text_in<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Reads a range such as `bytes 10-19/100`, unless it has another start.
fn size_in(range: &str, start: u64) -> Option<u64> {
    let (first, rest) = range.strip_prefix("bytes ")?.split_once('-')?;
    rest.split_once('/').filter(|_| first.parse() == Ok(start))?.1.parse().ok()
}

fn refusal(status: StatusCode) -> io::Error {
    let answer = format!("its server answers {status}");
    match status.as_u16() {
        404 | 410 => io::Error::new(ErrorKind::NotFound, answer),
        400 | 401 | 403 => io::Error::new(
            ErrorKind::PermissionDenied,
            format!("{answer}, so its credentials or its signature may be missing or have expired"),
        ),
        408 | 429 | 500.. => may_pass(answer),
        _ => io::Error::other(answer),
    }
}

fn explain(error: ureq::Error) -> io::Error {
    use ureq::Error::{BadUri, Http, InvalidProxyUrl, Io, RedirectFailed, Rustls, TooManyRedirects};
    let untrusted = |cause: &dyn std::fmt::Display| {
        io::Error::other(format!(
            "TLS has failed ({cause}); if its server has its own authority, name that in SSL_CERT_FILE"
        ))
    };
    match error {
        BadUri(_) | Http(_) => {
            io::Error::new(ErrorKind::InvalidInput, "it is no valid URL, or its credentials are not")
        }
        InvalidProxyUrl | RedirectFailed | TooManyRedirects => io::Error::other(error.to_string()),
        Rustls(cause) => untrusted(&cause),
        Io(cause) if cause.get_ref().is_some_and(|it| it.is::<rustls::Error>()) => untrusted(&cause),
        Io(cause) => may_pass(cause.to_string()),
        ureq::Error::Timeout(_) | ureq::Error::HostNotFound => may_pass(error.to_string()),
        _ => may_pass("no sound reply has come"),
    }
}

pub(super) fn may_pass(words: impl Into<String>) -> io::Error {
    io::Error::new(MAY_PASS, words.into())
}

pub(super) fn changed() -> io::Error {
    io::Error::other("it has changed while it was being read; wait until it is fully written, then run again")
}

pub(super) fn is_passing(error: &io::Error) -> bool {
    error.kind() == MAY_PASS
}

/// Makes an attempt at an object until that succeeds, fails for good, or has been made too often.
pub(super) fn with_retries<T>(name: &str, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    if let Some((_, words)) = DOWN.lock().get(server_of(name)).filter(|(since, _)| since.elapsed() < TIME_AS_DOWN) {
        return Err(may_pass(words));
    }
    let (began, mut pauses) = (Instant::now(), PAUSES.into_iter());
    loop {
        let error = match attempt() {
            Err(error) if is_passing(&error) => error,
            result => return result,
        };
        let Some(pause) = pauses.next().filter(|_| began.elapsed() < TIME_TO_TRY) else {
            DOWN.lock().insert(server_of(name).to_owned(), (Instant::now(), error.to_string()));
            return Err(error);
        };
        tracing::debug!("{name}: {error}; trying again");
        // Hosts that were turned away together should not come back together.
        std::thread::sleep(Duration::from_millis(pause + thresh_files::unique_number() % (1 + pause / 2)));
    }
}
