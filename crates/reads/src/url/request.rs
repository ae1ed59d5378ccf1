//! Asks a server for one range of an object. No error here repeats a URL, or anything that the server has said in words.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use ureq::http::{HeaderMap, Response, StatusCode, Uri};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{ConnectProxyConnector, Connector, TcpConnector};
use ureq::{Agent, Body, BodyReader};

use super::names::{S3, url_of};
use super::retry::{busy, may_pass, note_answer};
use super::tls::Tls;
use super::{route, s3};

/// A server may be silent for this long.
const PATIENCE: Duration = Duration::from_secs(20);
const BUFFER_BYTES: usize = 64 << 10;
const MOST_IDLE_CONNECTIONS: usize = 64;
const MOST_REDIRECTIONS: usize = 10;

static AGENT: LazyLock<Agent> = LazyLock::new(|| {
    let config = Agent::config_builder()
        .max_redirects(0)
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
    let connector = ConnectProxyConnector::default().chain(TcpConnector::default()).chain(Tls);
    Agent::with_parts(config.build(), connector, DefaultResolver::default())
});

/// What a server says an object is. Equal versions mean equal content.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Version {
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
    let (head, body) = send(name, &range)?.into_parts();
    let header = |name: &str| text_in(&head.headers, name);
    let size = match head.status {
        StatusCode::PARTIAL_CONTENT => header("content-range").and_then(|it| size_in(it, range.start)),
        StatusCode::OK => {
            header("content-length").and_then(|it| it.parse().ok()).filter(|&it| range.start == 0 && it <= range.end)
        }
        StatusCode::RANGE_NOT_SATISFIABLE if range.start == 0 => {
            header("content-range").is_none_or(|it| it.ends_with("/0")).then_some(0)
        }
        StatusCode::RANGE_NOT_SATISFIABLE => return Err(changed()),
        _ if header("x-amz-bucket-region").is_some_and(|region| s3::note_region(name, region)) => {
            return Err(may_pass("its bucket is in another region"));
        }
        status => return Err(refusal(status, header("retry-after").and_then(pause_in))),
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

/// Follows any redirections. Each may take another proxy.
fn send(name: &str, range: &Range<u64>) -> io::Result<Response<Body>> {
    let (url, signature) = if name.starts_with(S3) { s3::sign(name)? } else { (url_of(name), Vec::new()) };
    let mut url: Uri = url.parse().map_err(|_| explain(ureq::Error::BadUri(String::new())))?;
    for _ in 0..=MOST_REDIRECTIONS {
        let request = AGENT.get(&url).header("range", format!("bytes={}-{}", range.start, range.end - 1));
        let request = signature.iter().fold(request, |request, (header, value)| request.header(*header, value));
        let reply = request.config().proxy(route::proxy_for(&url, s3::variable)).build().call().map_err(explain)?;
        note_answer(name);
        // S3 answers for a bucket of another region with a redirection that leads nowhere.
        match text_in(reply.headers(), "location").filter(|_| reply.status().is_redirection() && !name.starts_with(S3))
        {
            Some(next) => url = route::redirected(&url, next).ok_or_else(|| explain(ureq::Error::RedirectFailed))?,
            None => return Ok(reply),
        }
        // The connection is used again only once its reply has been read.
        drop(reply.into_body().with_config().limit(1 << 12).read_to_vec());
    }
    Err(explain(ureq::Error::TooManyRedirects))
}

/// Reads `Retry-After`, which has seconds or a date.
fn pause_in(text: &str) -> Option<Duration> {
    let date = || jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(text).ok();
    let until_date = || date()?.duration_since(jiff::Timestamp::now()).try_into().ok();
    text.parse().ok().map(Duration::from_secs).or_else(until_date)
}

fn text_in<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Reads a range such as `bytes 10-19/100`, unless it has another start.
fn size_in(range: &str, start: u64) -> Option<u64> {
    let (first, rest) = range.strip_prefix("bytes ")?.split_once('-')?;
    rest.split_once('/').filter(|_| first.parse() == Ok(start))?.1.parse().ok()
}

fn refusal(status: StatusCode, pause: Option<Duration>) -> io::Error {
    let answer = format!("its server answers {status}");
    match status.as_u16() {
        404 | 410 => io::Error::new(ErrorKind::NotFound, answer),
        400 | 401 | 403 => io::Error::new(
            ErrorKind::PermissionDenied,
            format!("{answer}, so its credentials or its signature may be missing or have expired"),
        ),
        408 | 429 | 500.. => busy(answer, pause),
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

pub(super) fn changed() -> io::Error {
    io::Error::other("it has changed while it was being read; wait until it is fully written, then run again")
}
