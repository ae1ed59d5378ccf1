//! A URL may hold a password or a signature, which no log, record or result may show. So it gets a *name* as soon as it is given: itself,
//! without its user, its query and its fragment. Only requests use the whole of it. A job thus resumes with URLs that were signed anew.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;

use parking_lot::Mutex;

pub(super) const S3: &str = "s3://";
const SCHEMES: [&str; 3] = ["http://", "https://", S3];
const VARIABLE: &str = "THRESH_URL_";

/// The URL that each name stands for.
static URLS: LazyLock<Mutex<BTreeMap<String, String>>> = LazyLock::new(|| {
    let own = std::env::vars_os().filter(|(variable, _)| variable.as_encoded_bytes().starts_with(VARIABLE.as_bytes()));
    let entry = |text: &str| text.split_once('\n').map(|(name, url)| (name.to_owned(), url.to_owned()));
    Mutex::new(own.filter_map(|(_, text)| entry(text.to_str()?)).collect())
});

/// Whether a path is a URL, or the name of one.
pub fn is_url(path: impl AsRef<Path>) -> bool {
    path.as_ref().to_str().is_some_and(|text| SCHEMES.iter().any(|scheme| text.starts_with(scheme)))
}

/// Whether it is a URL that is read with this user's credentials, and not with any that it holds itself.
pub fn needs_own_credentials(path: &Path) -> bool {
    path.to_str().is_some_and(|text| text.starts_with(S3))
}

/// Gives the name of a URL, and any other text as it is. URLs that differ only in their secrets are numbered in place of the user.
pub fn name_of_url(given: &str) -> String {
    let Some((scheme, rest)) = given.split_once("://").filter(|_| is_url(given) && !given.starts_with(S3)) else {
        return given.to_owned();
    };
    let rest = &rest[..rest.find(['?', '#']).unwrap_or(rest.len())];
    let place = &rest[rest[..rest.find('/').unwrap_or(rest.len())].rfind('@').map_or(0, |at| at + 1)..];
    let numbered = (2..).map(|number| format!("{scheme}://{number}@{place}"));
    let (mut names, mut urls) = ([format!("{scheme}://{place}")].into_iter().chain(numbered), URLS.lock());
    names
        .find(|name| urls.entry(name.clone()).or_insert_with(|| given.to_owned()) == given)
        .expect("numbers do not end")
}

/// Puts names in place of the URLs in an argument, which may begin with an option, and may be a list with commas.
pub fn without_secrets(argument: &str) -> String {
    let Some(start) = SCHEMES.iter().filter_map(|scheme| argument.find(scheme)).min() else {
        return argument.to_owned();
    };
    let (before, rest) = argument.split_at(start);
    // A query may have commas too.
    let is_end = |&at: &usize| {
        let after = &rest[at + 1..];
        !rest[..at].contains('?') && after.split(',').next().is_none_or(|it| !it.contains('?'))
            || is_url(after)
            || !after[..SCHEMES.iter().filter_map(|it| after.find(it)).min().unwrap_or(after.len())]
                .contains(['=', '&', '?'])
    };
    let (url, after) = rest.split_at(rest.match_indices(',').map(|(at, _)| at).find(is_end).unwrap_or(rest.len()));
    [before, &name_of_url(url), &without_secrets(after)].concat()
}

/// The variables by which a child process learns what the names stand for.
pub fn secrets_as_variables() -> Vec<(String, String)> {
    let urls = URLS.lock();
    let secret = urls.iter().filter(|(name, url)| name != url).enumerate();
    secret.map(|(number, (name, url))| (format!("{VARIABLE}{number}"), format!("{name}\n{url}"))).collect()
}

pub(super) fn url_of(name: &str) -> String {
    URLS.lock().get(name).map_or(name, String::as_str).to_owned()
}

/// The part of a name that says which server or bucket has it.
pub(super) fn server_of(name: &str) -> &str {
    name.split('/').nth(2).and_then(|it| it.rsplit('@').next()).unwrap_or(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_secret_stays_in_an_argument_and_each_name_leads_back_to_its_url() {
        let cases = [
            ("reads.fq", "reads.fq"),
            ("s3://bucket/a?b.fq", "s3://bucket/a?b.fq"),
            ("https://me:p@ss@n1/a_1.fq?sig=x#y", "https://n1/a_1.fq"),
            (
                "--interleaved=http://n2/a@b?x=1,2&sig=3,b.fq,http://n2/c?sig=4",
                "--interleaved=http://n2/a@b,b.fq,http://n2/c",
            ),
            (
                "-1a.fq,http://n3/get?id=1,http://n3/get?id=2,http://n3/get?id=1",
                "-1a.fq,http://n3/get,http://2@n3/get,http://n3/get",
            ),
            ("http://n4/a,b.fq?sig=5", "http://n4/a,b.fq"),
        ];
        assert_eq!(cases.map(|(given, _)| without_secrets(given)), cases.map(|(_, named)| named));
        assert_eq!(
            ["http://n2/a@b", "http://2@n3/get"].map(url_of),
            ["http://n2/a@b?x=1,2&sig=3", "http://n3/get?id=2"]
        );
        assert_eq!(["http://2@n3:80/get", "s3://bucket/a"].map(server_of), ["n3:80", "bucket"]);
    }
}
