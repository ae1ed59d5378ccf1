//! A URL may hold a password or a signature, which no log, record or result may show. So it gets a *name* as soon as it is given: itself,
//! without its user, its query and its fragment. Only requests use the whole of it. A job thus resumes with URLs that were signed anew.

use std::collections::BTreeMap;
use std::path::Path;

use parking_lot::Mutex;

pub(super) const S3: &str = "s3://";
const SCHEMES: [&str; 3] = ["http://", "https://", S3];

/// The URL that each name stands for.
static URLS: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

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
    // What is no port may be a password with `/`, `?` or `#` in it.
    let port = place.split('/').next().and_then(|it| it.rsplit(']').next()?.split_once(':')).map_or("", |it| it.1);
    let place = if port.bytes().all(|it| it.is_ascii_digit()) { place } else { "[invalid]" };
    let numbered = (2..).map(|number| format!("{scheme}://{number}@{place}"));
    let (mut names, mut urls) = ([format!("{scheme}://{place}")].into_iter().chain(numbered), URLS.lock());
    names
        .find(|name| urls.entry(name.clone()).or_insert_with(|| given.to_owned()) == given)
        .expect("numbers do not end")
}

/// Puts names in place of the URLs in an argument, which may begin with an option. A URL ends only at a comma that another URL follows.
///
/// Where secrets stand beside a comma that may be read either way, the argument is refused: one reading would show them, and the other lose a file.
pub fn without_secrets(argument: &str, is_list: bool) -> Result<String, &'static str> {
    let Some(start) = SCHEMES.iter().filter_map(|scheme| argument.find(scheme)).min() else {
        let may_hold_secret = argument.split_once("://").is_some_and(|(_, rest)| rest.contains(['@', '?']));
        return if may_hold_secret {
            Err("a URL must begin with http://, https:// or s3://")
        } else {
            Ok(argument.to_owned())
        };
    };
    let (before, rest) = argument.split_at(start);
    let mut urls: Vec<String> = Vec::new();
    for piece in rest.split(',') {
        match urls.last_mut().filter(|_| !is_url(piece)) {
            Some(url) => url.extend([",", piece]),
            None => urls.push(piece.to_owned()),
        }
    }
    let names = Vec::from_iter(urls.iter().map(|url| name_of_url(url)));
    let may_hold_a_file = urls.iter().zip(&names).any(|(url, name)| url != name && url.contains(','));
    let may_go_on_a_query = names[1..].iter().any(|name| name.contains('&'));
    if urls != names && if is_list { may_hold_a_file || may_go_on_a_query } else { urls.len() > 1 } {
        return Err(
            "a comma may or may not end a URL that has a query or a password; give each such URL as an argument \
                    of its own or in --list, put files before URLs, or write a comma within a URL as %2C",
        );
    }
    Ok([before, &names.join(",")].concat())
}

/// The names that hide a secret, with their URLs. They are for a child process, which must [adopt](adopt_secrets) them.
pub fn secrets() -> Vec<(String, String)> {
    URLS.lock().clone().into_iter().filter(|(name, url)| name != url).collect()
}

/// Takes the [`secrets`] of another process.
pub fn adopt_secrets(secrets: Vec<(String, String)>) {
    URLS.lock().extend(secrets);
}

/// Gives the name for a line of a list. One that has a URL and anything else is refused, since it would show the secrets or lose a file.
pub fn name_of_line(line: &str) -> Result<String, &'static str> {
    let follows_a_gap = |(at, _): (usize, &str)| {
        let before = line[..at].trim_end_matches(|it: char| it.is_ascii_alphanumeric());
        before.ends_with([',', ';', ' ', '\t', '"', '\''])
    };
    match line.contains("://") && (!is_url(line) || line.match_indices("://").any(follows_a_gap)) {
        true => {
            Err("a line with a URL must have only that one, without quotes, and begin with http://, https:// or s3://")
        }
        false => Ok(name_of_url(line)),
    }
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
        for (given, name) in [
            ("reads.fq", "reads.fq"),
            ("s3://bucket/a?b.fq", "s3://bucket/a?b.fq"),
            ("https://me:p@ss@n1/a_1.fq?sig=x#y", "https://n1/a_1.fq"),
            ("http://n4/a,b.fq?sig=5", "http://n4/a,b.fq"),
            ("http://me:pa,ss@n5/a.fq", "http://n5/a.fq"),
            ("http://n5/a,b,c/d.fq?sig=6", "http://n5/a,b,c/d.fq"),
            ("http://n5/e.fq?sig=7,8", "http://n5/e.fq"),
            ("http://me:pa,ss@[::1]:80/a@b?x=1,2&sig=3", "http://[::1]:80/a@b"),
            ("http://me:pa/ss@n6/a.fq", "http://[invalid]"),
            ("https://me:pa?ss@n6/a.fq", "https://[invalid]"),
        ] {
            assert_eq!(without_secrets(given, false).as_deref(), Ok(name));
            assert_eq!(url_of(name), given);
        }
        assert_eq!(["http://2@n3:80/get", "s3://bucket/a"].map(server_of), ["n3:80", "bucket"]);
    }

    #[test]
    fn a_list_keeps_all_of_its_files_and_none_of_its_secrets() {
        for (given, named) in [
            ("--interleaved=http://n2/a@b,b.fq,http://n2/c?sig=4", "--interleaved=http://n2/a@b,b.fq,http://n2/c"),
            (
                "-1a.fq,http://n3/get?id=1,http://n3/get?id=2,http://n3/get?id=1",
                "-1a.fq,http://n3/get,http://2@n3/get,http://n3/get",
            ),
        ] {
            assert_eq!(without_secrets(given, true).as_deref(), Ok(named));
        }
        assert_eq!(["http://n2/c", "http://2@n3/get"].map(url_of), ["http://n2/c?sig=4", "http://n3/get?id=2"]);
    }

    #[test]
    fn a_line_of_a_list_has_one_url_and_nothing_else() {
        let url = "http://n8/a?sig=1";
        for line in [
            format!("\"{url}\""),
            format!("s1\t{url}"),
            format!("{url},{url}"),
            format!("{url} {url}"),
            "ftp://me:pass@n8/a".into(),
        ] {
            assert!(name_of_line(&line).is_err(), "{line}");
        }
        for (line, name) in
            [(url, "http://n8/a"), ("http://n8/b?from=http://n9", "http://n8/b"), ("a, b.fq", "a, b.fq")]
        {
            assert_eq!(name_of_line(line).as_deref(), Ok(name));
        }
    }

    #[test]
    fn a_doubtful_comma_beside_a_secret_is_refused() {
        for (given, is_list) in [
            ("http://n7/a?x=1,2&sig=3,b.fq,http://n7/c?sig=4", true),
            ("http://n7/a?sig=1,b.fq", true),
            ("ftp://me:pass@n7/a", false),
            ("HTTP://n7/a?sig=1", false),
            ("http://me:pa,ss@n7/a", true),
            ("http://n7/a,b,c/d?sig=1", true),
            ("http://n7/a?from=n8,http://n9&sig=1", true),
            ("http://n7/a?sig=1,http://n7/b?sig=2", false),
        ] {
            assert!(without_secrets(given, is_list).is_err(), "{given}");
        }
    }
}
