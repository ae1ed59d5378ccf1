//! A URL may hold a password or a signature, which no log, record or result may show. So it gets a *name* as soon as it is given: itself,
//! without its user, its query and its fragment. Only requests use the whole of it. A job thus resumes with URLs that were signed anew.

use std::collections::BTreeMap;
use std::path::Path;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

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
    let Some((scheme, rest)) = given.split_once("://").filter(|_| is_url(given)) else { return given.to_owned() };
    let place = public_part(scheme, rest);
    let numbered = (2..).map(|number| format!("{scheme}://{number}@{place}"));
    let (mut names, mut urls) = ([format!("{scheme}://{place}")].into_iter().chain(numbered), URLS.lock());
    names
        .find(|name| urls.entry(name.clone()).or_insert_with(|| given.to_owned()) == given)
        .expect("numbers do not end")
}

/// What may be shown of the `rest` that follows `://`. That is its server and its path, as far as no reading makes a secret of them.
fn public_part<'a>(scheme: &str, rest: &'a str) -> &'a str {
    // The key of an object in a bucket may have these marks.
    let is_query = |&at: &usize| !scheme.ends_with("s3") || rest[at..].contains('=');
    let (path, query) = rest.split_at(rest.find(['?', '#']).filter(is_query).unwrap_or(rest.len()));
    let (authority, _) = path.split_once('/').unwrap_or((path, ""));
    let place = &path[authority.rfind('@').map_or(0, |at| at + 1)..];
    // A password may have `/`, `?` or `#` in it. It then looks like a port, and the true server follows a later `@`.
    let may_have_password = authority.rsplit(']').next().is_some_and(|it| it.contains(':')) || place != path;
    let server_in = |text: &'a str| Some(text.rsplit_once('/')?.0.rfind('@')? + 1).filter(|_| may_have_password);
    let port = place.split('/').next().and_then(|it| it.rsplit(']').next()?.split_once(':')).map_or("", |it| it.1);
    if !port.bytes().all(|it| it.is_ascii_digit()) {
        "[invalid]"
    } else if !place.contains('/') && server_in(query).is_some() {
        "[hidden]"
    } else {
        &place[server_in(place).unwrap_or(0)..]
    }
}

/// Cuts what may be a secret off every URL in a message, which may quote a file that was given by mistake. Names stay as they are.
pub fn redacted(message: &str) -> String {
    let of_word = |word: &str| {
        let mut pieces = word.trim_end().split("://");
        let mut shown = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            // A sentence may go on with a mark.
            let url = piece.trim_end_matches([',', ';', ':', '.', ')', '`', '"', '\'']);
            let public = public_part(&shown, url);
            let is_numbered = url.strip_suffix(public).and_then(|it| it.strip_suffix('@')?.parse::<u16>().ok());
            let may_have_secret = url.contains(['@', '?', '#']) && is_numbered.is_none();
            shown.extend(["://", if may_have_secret { public } else { url }, &piece[url.len()..]]);
            if may_have_secret && !url.ends_with(public) {
                break;
            }
        }
        shown + &word[word.trim_end().len()..]
    };
    message.split_inclusive(char::is_whitespace).map(of_word).collect()
}

/// Whether a second URL follows the first, as in a quoted `"$READS"`.
fn has_url_after(gaps: &[char], text: &str) -> bool {
    let follows_a_gap = |(at, _): (usize, &str)| {
        let before = text[..at].trim_end_matches(|it: char| it.is_ascii_alphanumeric());
        before.ends_with(|it: char| it.is_whitespace() || gaps.contains(&it))
    };
    text.match_indices("://").skip(1).any(follows_a_gap)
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
    if has_url_after(&[';', '"', '\''], rest) || before.contains("://") {
        return Err("an argument has several URLs; give each as an argument of its own, or in --list");
    }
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
    match line.contains("://") && (!is_url(line) || has_url_after(&[',', ';', '"', '\''], line)) {
        true => {
            Err("a line with a URL must have only that one, without quotes, and begin with http://, https:// or s3://")
        }
        false => Ok(name_of_url(line)),
    }
}

/// A digest of the URL with this name, if that leaves anything out. It may be a signature, but may also choose the object.
pub fn digest_of_hidden(name: &Path) -> Option<u64> {
    URLS.lock().get(name.to_str()?).filter(|&url| name != url.as_str()).map(|url| xxh3_64(url.as_bytes()))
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
            ("s3://id:key@bucket/c.fq", "s3://bucket/c.fq"),
            ("s3://id:k/ey@bucket/c.fq", "s3://[invalid]"),
            ("s3://id:12/key@bucket/d.fq", "s3://bucket/d.fq"),
            ("s3://bucket/e.fq?X-Amz-Signature=1", "s3://bucket/e.fq"),
            ("http://me:12/ss@n6/b.fq", "http://n6/b.fq"),
            ("http://me:/ss@n6/c.fq", "http://n6/c.fq"),
            ("http://me:p@s/s@n6/d.fq", "http://n6/d.fq"),
            ("http://me:12?ss@n6/e.fq", "http://[hidden]"),
            ("http://n6/run@2/f.fq", "http://n6/run@2/f.fq"),
            ("http://n6:80/g.fq?account=me@site/1&sig=9", "http://n6:80/g.fq"),
        ] {
            assert_eq!(without_secrets(given, false).as_deref(), Ok(name));
            assert_eq!(url_of(name), given);
            assert_eq!(redacted(&format!("cannot read `{given}`: no")), format!("cannot read `{name}`: no"));
            assert_eq!(redacted(name), name);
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
    fn a_message_keeps_its_names_and_loses_its_secrets() {
        let names = "files http://n:80/a,http://2@n:80/a and (s3://b/c), at https://n:80: none";
        assert_eq!(redacted(names), names);
        assert_eq!(redacted("`ftp://me:pass@n/a?to=http://m&sig=1`\tx"), "`ftp://n/a\tx");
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
            ("http://n7/a http://me:pass@n7/b", false),
            ("http://n7/a\nhttp://me:pass@n7/b", true),
            ("ftp://me:pass@n7/a,http://n7/b", true),
            ("http://me:pa,ss@n7/a", true),
            ("http://n7/a,b,c/d?sig=1", true),
            ("http://n7/a?from=n8,http://n9&sig=1", true),
            ("http://n7/a?sig=1,http://n7/b?sig=2", false),
        ] {
            assert!(without_secrets(given, is_list).is_err(), "{given}");
        }
    }
}
