//! Reads objects at `http://`, `https://` and `s3://` URLs, by ranges.
//!
//! | Module | What it does |
//! |---|---|
//! | `names` | Keeps the secrets of a URL apart from the name by which the rest of thresh knows it |
//! | `request` | Asks for one range, and checks the reply |
//! | `retry` | Tries again after errors that may pass |
//! | `route`, `tls` | Choose the proxy, follow redirections and trust certificates, as curl does |
//! | `s3` | Finds the credentials and the server of a bucket, and signs requests |
//! | `versions` | Remembers which version each object has |
//! | `remote` | Serves reads of any size from few, long replies |
//!
//! Every reply must be of the version that was opened, and of the range that was asked for. So an object that changes, a reply that is cut
//! and a server that ignores ranges each give an error, and never other bytes. A server may also change an object in the midst of a
//! reply. So what has been read counts only once a later request has shown the same version.

mod names;
mod remote;
mod request;
mod retry;
mod route;
mod s3;
mod tls;
mod versions;

pub use self::names::{
    adopt_secrets, digest_of_hidden, is_url, name_of_line, name_of_url, needs_own_credentials, redacted, secrets,
    without_secrets,
};
pub(crate) use self::remote::AtUrl;
pub use self::remote::activity;
pub use self::retry::{is_passing, retry_for};
pub(crate) use self::versions::{confirmed_stamp_of, version_of};

#[cfg(test)]
mod tests;
