//! Turns `s3://BUCKET/KEY` into a request, with version 4 of Amazon's signatures.
//!
//! The settings are those of the usual variables, or else of `~/.aws/credentials` and `~/.aws/config`. Without a key, requests go
//! unsigned, as public buckets take them. No service is ever asked for credentials.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use ring::{digest, hmac};

use super::names::{S3, server_of, url_of};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~').remove(b'/');
/// The files are read again after this long, since a program may renew the keys in them.
const TIME_TO_KEEP: Duration = Duration::from_secs(60);

const DEFAULT: &str = "default";
/// With any of these, a profile takes its key from a service or a program.
const OTHER_KEYS: [&str; 5] = ["role_arn", "credential_process", "sso_session", "sso_start_url", "login_session"];

type Headers = Vec<(&'static str, String)>;

static PROFILE: Mutex<Option<(Instant, Profile)>> = Mutex::new(None);
/// The regions that S3 has named for buckets.
static REGIONS: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

/// The settings of one profile in the files.
#[derive(Clone, Default)]
struct Profile {
    name: String,
    exists: bool,
    settings: BTreeMap<String, String>,
}

struct Key {
    id: String,
    secret: String,
    token: Option<String>,
}

/// The value of one of the environment, unless that is empty.
pub(super) fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|it| !it.is_empty())
}

impl Profile {
    fn current() -> io::Result<Self> {
        let mut kept = PROFILE.lock();
        if let Some((_, profile)) = kept.as_ref().filter(|(since, _)| since.elapsed() < TIME_TO_KEEP) {
            return Ok(profile.clone());
        }
        let mut profile =
            Self { name: variable("AWS_PROFILE").unwrap_or_else(|| DEFAULT.to_owned()), ..Self::default() };
        for (named_by, usual) in
            [("AWS_CONFIG_FILE", ".aws/config"), ("AWS_SHARED_CREDENTIALS_FILE", ".aws/credentials")]
        {
            let Some(path) = variable(named_by).map(PathBuf::from).or_else(|| Some(std::env::home_dir()?.join(usual)))
            else {
                continue;
            };
            match thresh_files::read_text(&path) {
                Ok(text) => profile.add(&text),
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => {
                    return Err(thresh_files::reworded(&error, format!("cannot read {}: {error}", path.display())));
                }
            }
        }
        Ok(kept.insert((Instant::now(), profile)).1.clone())
    }

    fn add(&mut self, text: &str) {
        let mut is_own = false;
        for line in text.lines().map(str::trim) {
            if let Some((section, _)) = line.strip_prefix('[').and_then(|it| it.split_once(']')) {
                is_own = section.trim().trim_start_matches("profile ").trim() == self.name;
                self.exists |= is_own;
            } else if let Some((setting, value)) = line.split_once('=').filter(|_| is_own) {
                self.settings.insert(setting.trim().to_ascii_lowercase(), value.trim().to_owned());
            }
        }
    }

    /// Fails if Amazon's tools would take another key or server than thresh does, unless variables say which.
    fn ensure_followed(&self, variable: impl Fn(&str) -> Option<String>) -> io::Result<()> {
        let (name, has) = (&self.name, |setting: &&str| self.settings.contains_key(*setting));
        let needs_key = variable("AWS_ACCESS_KEY_ID").is_none();
        let needs_server = variable("AWS_ENDPOINT_URL_S3").or_else(|| variable("AWS_ENDPOINT_URL")).is_none();
        let complaint = if !self.exists && name != DEFAULT {
            format!("the profile {name} of AWS_PROFILE is in neither ~/.aws/config nor ~/.aws/credentials")
        } else if let Some(setting) = OTHER_KEYS.into_iter().find(has).filter(|_| needs_key) {
            format!(
                "the AWS profile {name} has {setting}, which thresh cannot follow; set its key with `eval \"$(aws configure \
                 export-credentials --format env)\"`, or for a public bucket set AWS_CONFIG_FILE=/dev/null"
            )
        } else if has(&"services") && needs_server {
            format!(
                "the AWS profile {name} has a section of services, which thresh cannot follow; name the server in AWS_ENDPOINT_URL"
            )
        } else {
            return Ok(());
        };
        Err(io::Error::new(ErrorKind::InvalidInput, complaint))
    }

    fn setting(&self, variables: &[&str], name: &str) -> Option<String> {
        variables.iter().find_map(|it| variable(it)).or_else(|| self.settings.get(name).cloned())
    }

    /// All of its parts come from one place.
    fn key(&self) -> Option<Key> {
        let from = |get: &dyn Fn(&str) -> Option<String>| {
            Some(Key {
                id: get("aws_access_key_id")?,
                secret: get("aws_secret_access_key")?,
                token: get("aws_session_token"),
            })
        };
        from(&|name| variable(&name.to_ascii_uppercase())).or_else(|| from(&|name| self.settings.get(name).cloned()))
    }

    fn region_of(&self, bucket: &str) -> String {
        let own = || self.setting(&["AWS_REGION", "AWS_DEFAULT_REGION"], "region");
        REGIONS.lock().get(bucket).cloned().or_else(own).unwrap_or_else(|| "us-east-1".to_owned())
    }
}

/// Notes the region that a refusal has named for an object's bucket. Returns whether that is not the one of the settings.
pub(super) fn note_region(name: &str, region: &str) -> bool {
    let is_plain = region.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
    let is_other =
        name.starts_with(S3) && is_plain && Profile::current().is_ok_and(|it| it.region_of(server_of(name)) != region);
    if is_other {
        REGIONS.lock().insert(server_of(name).to_owned(), region.to_owned());
    }
    is_other
}

/// Gives the URL of an object, and the headers that sign a GET of it.
pub(super) fn sign(name: &str) -> io::Result<(String, Headers)> {
    let invalid = |words| io::Error::new(ErrorKind::InvalidInput, words);
    let is_bucket = |it: &str| it.bytes().all(|it| it.is_ascii_alphanumeric() || b"-._".contains(&it));
    let given = url_of(name);
    if given[S3.len()..].split('/').next().is_some_and(|it| it.contains([':', '@'])) {
        return Err(invalid("it holds a key; put that into AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead"));
    }
    let parts = given[S3.len()..].split_once('/').filter(|(bucket, key)| is_bucket(bucket) && !key.is_empty());
    let (bucket, key) = parts.ok_or_else(|| invalid("it names no object; write it as s3://BUCKET/KEY"))?;
    let (profile, key) = (Profile::current()?, utf8_percent_encode(key, ESCAPED));
    profile.ensure_followed(variable)?;
    let region = profile.region_of(bucket);
    let url = match profile.setting(&["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"], "endpoint_url") {
        Some(endpoint) => format!("{}/{bucket}/{key}", endpoint.trim_end_matches('/')),
        // The certificate of S3 covers no name with further dots.
        None if bucket.contains('.') => format!("https://s3.{region}.amazonaws.com/{bucket}/{key}"),
        None => format!("https://{bucket}.s3.{region}.amazonaws.com/{key}"),
    };
    let place = url.split_once("://").and_then(|(_, it)| Some(it.split_at(it.find('/')?)));
    let (host, path) = place.ok_or_else(|| invalid("the endpoint of S3 must begin with https:// or http://"))?;
    let time = jiff::Timestamp::now().strftime("%Y%m%dT%H%M%SZ").to_string();
    let headers = profile.key().map(|key| key.sign(vec![("host", host.to_owned())], path, &region, &time));
    Ok((url, headers.unwrap_or_default()))
}

impl Key {
    /// Adds to some headers, whose names must ascend and come before `x`.
    fn sign(&self, mut headers: Headers, path: &str, region: &str, time: &str) -> Headers {
        let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
        let sha256 = |text: &str| hex(digest::digest(&digest::SHA256, text.as_bytes()).as_ref());
        let mac = |key: Vec<u8>, text: &str| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
        };
        headers.extend([("x-amz-content-sha256", sha256("")), ("x-amz-date", time.to_owned())]);
        headers.extend(self.token.clone().map(|token| ("x-amz-security-token", token)));
        let lines = String::from_iter(headers.iter().map(|(name, value)| format!("{name}:{value}\n")));
        let names = Vec::from_iter(headers.iter().map(|&(name, _)| name)).join(";");
        let request = format!("GET\n{path}\n\n{lines}\n{names}\n{}", sha256(""));
        let scope = format!("{}/{region}/s3/aws4_request", &time[..8]);
        let key = scope.split('/').fold(format!("AWS4{}", self.secret).into_bytes(), mac);
        let signature = hex(&mac(key, &format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", sha256(&request))));
        let id = &self.id;
        headers.push((
            "authorization",
            format!("AWS4-HMAC-SHA256 Credential={id}/{scope},SignedHeaders={names},Signature={signature}"),
        ));
        headers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_signature_is_that_of_the_example_in_the_manual_of_s3() {
        let (id, secret) = ("AKIAIOSFODNN7EXAMPLE".to_owned(), "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY".to_owned());
        let headers = vec![("host", "examplebucket.s3.amazonaws.com".to_owned()), ("range", "bytes=0-9".to_owned())];
        let signed = Key { id, secret, token: None }.sign(headers, "/test.txt", "us-east-1", "20130524T000000Z");
        assert!(
            signed[4].1.ends_with("=f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41"),
            "{signed:?}"
        );
    }

    #[test]
    fn a_profile_has_only_its_own_settings_and_the_later_file_counts() {
        let mut profile = Profile { name: "lab".into(), ..Profile::default() };
        profile.add("[default]\nregion = a\n[profile lab]\r\nRegion=b\nkey = old\n# key = x\n[lab2]\nregion = c");
        profile.add("[lab]\nkey = n=w\n");
        assert_eq!(["region", "key"].map(|it| profile.setting(&[], it).unwrap()), ["b", "n=w"]);
    }

    #[test]
    fn a_profile_that_cannot_be_followed_is_refused_unless_variables_settle_it() {
        for (text, settled_by) in [
            ("[other]", None),
            ("[profile lab]\nrole_arn = r", Some("AWS_ACCESS_KEY_ID")),
            ("[profile lab]\ncredential_process = p", Some("AWS_ACCESS_KEY_ID")),
            ("[profile lab]\nservices = own", Some("AWS_ENDPOINT_URL")),
        ] {
            let mut profile = Profile { name: "lab".into(), ..Profile::default() };
            profile.add(text);
            assert!(profile.ensure_followed(|_| None).is_err(), "{text}");
            let verdict = profile.ensure_followed(|name| (Some(name) == settled_by).then(String::new));
            assert_eq!(verdict.is_ok(), settled_by.is_some(), "{text}");
        }
        assert!(Profile { name: DEFAULT.into(), ..Profile::default() }.ensure_followed(|_| None).is_ok());
    }
}
