//! Says which way a request takes, as curl does: through which proxy, and where a redirection leads.

use std::net::IpAddr;

use ureq::http::Uri;
use ureq::{Proxy, ProxyProtocol};

/// The proxy for a URL, by the usual variables. `variable` gives the value of one, unless that is empty.
pub(super) fn proxy_for(url: &Uri, variable: impl Fn(&str) -> Option<String>) -> Option<Proxy> {
    let in_any_case = |name: &str| variable(name).or_else(|| variable(&name.to_ascii_uppercase()));
    let host = url.host()?.trim_matches(['[', ']']).to_ascii_lowercase();
    let exceptions = in_any_case("no_proxy").unwrap_or_default().to_ascii_lowercase();
    if exceptions.split([',', ' ']).any(|entry| covers(entry, &host)) {
        return None;
    }
    let given = in_any_case(&format!("{}_proxy", url.scheme_str()?)).or_else(|| in_any_case("all_proxy"))?;
    Proxy::new(&given).ok().filter(|it| matches!(it.protocol(), ProxyProtocol::Http | ProxyProtocol::Https))
}

/// Whether an entry of `NO_PROXY` is a host, a domain above it, or a range that has its address.
fn covers(entry: &str, host: &str) -> bool {
    let bits_of = |address: &str| match address.trim_matches(['[', ']']).parse().ok()? {
        IpAddr::V4(it) => Some((32, u128::from(it.to_bits()))),
        IpAddr::V6(it) => Some((128, it.to_bits())),
    };
    let (first, prefix) = entry.split_once('/').map_or((entry, Some(128)), |(first, bits)| (first, bits.parse().ok()));
    if let (Some((width, first)), Some((own_width, own)), Some(prefix)) = (bits_of(first), bits_of(host), prefix) {
        return width == own_width && (first ^ own).unbounded_shr(u32::saturating_sub(width, prefix)) == 0;
    }
    let domain = entry.trim_start_matches(['*', '.']);
    let is_below = host.strip_suffix(domain).is_some_and(|rest| rest.is_empty() || rest.ends_with('.'));
    entry.strip_suffix('*').map_or(!domain.is_empty() && is_below, |start| host.starts_with(start))
}

/// Where a redirection from a URL leads. The user and the password go along only to the same server.
pub(super) fn redirected(from: &Uri, location: &str) -> Option<Uri> {
    let (scheme, authority, path) = (from.scheme_str()?, from.authority()?.as_str(), from.path());
    let location = location.split('#').next()?;
    let to: Uri = match location {
        _ if location.starts_with("//") => format!("{scheme}:{location}"),
        _ if location.starts_with('/') => format!("{scheme}://{authority}{location}"),
        _ if location.starts_with('?') => format!("{scheme}://{authority}{path}{location}"),
        _ if location.split(['/', '?']).next()?.ends_with(':') => location.to_owned(),
        _ => {
            let (mut folder, mut rest) = (path.rsplit_once('/')?.0, location.trim_start_matches("./"));
            while let Some(below) = rest.strip_prefix("../") {
                (folder, rest) = (folder.rsplit_once('/').map_or("", |it| it.0), below);
            }
            format!("{scheme}://{authority}{folder}/{rest}")
        }
    }
    .parse()
    .ok()?;
    let port = |url: &Uri| url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
    let is_same_server = to.scheme() == from.scheme() && to.host() == from.host() && port(&to) == port(from);
    if !is_same_server || to.authority()?.as_str().contains('@') {
        return Some(to);
    }
    format!("{scheme}://{authority}{}", to.path_and_query()?).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_proxy_is_the_one_that_curl_takes() {
        let proxy = |url: &str, variables: &str| {
            let value = |name: &str| {
                Some(variables.split(';').find_map(|it| it.strip_prefix(name)?.strip_prefix('='))?.to_owned())
            };
            proxy_for(&url.parse().unwrap(), value).map_or(String::new(), |it| it.host().to_owned())
        };
        assert_eq!(proxy("https://a.org/x", "ALL_PROXY=all:1;HTTPS_PROXY=http://secure:1"), "secure");
        assert_eq!(proxy("http://a.org/x", "ALL_PROXY=all:1;HTTPS_PROXY=secure:1"), "all");
        assert_eq!(proxy("http://a.org/x", "HTTPS_PROXY=secure:1"), "");
        for (host, exceptions, is_covered) in [
            ("store.site.org", "x, site.org", true),
            ("Site.org", ".site.org", true),
            ("store.site.org", "*.site.org", true),
            ("website.org", "site.org,", false),
            ("site.org", "*", true),
            ("10.1.2.3", "10.0.0.0/8", true),
            ("11.1.2.3", "10.0.0.0/8,11.1.2.30,::/0", false),
            ("10.1.2.3", "10.1.*", true),
            ("[::1]", "::1", true),
            ("[fd00::7]", "fd00::/8", true),
        ] {
            let found =
                proxy(&format!("https://u:p@{host}:8/x"), &format!("https_proxy=outer:1;no_proxy={exceptions}"));
            assert_eq!(found.is_empty(), is_covered, "{host} by {exceptions}");
        }
    }

    #[test]
    fn a_password_follows_a_redirection_only_within_its_server() {
        for (location, expected) in [
            ("https://a.org/c?s", "https://u:p@a.org/c?s"),
            ("https://a.org:443/c", "https://u:p@a.org/c"),
            ("//a.org/c#d", "https://u:p@a.org/c"),
            ("/c?to=http://b", "https://u:p@a.org/c?to=http://b"),
            ("c", "https://u:p@a.org/x/y/c"),
            ("../c", "https://u:p@a.org/x/c"),
            ("https://a.org:8/c", "https://a.org:8/c"),
            ("http://a.org/c", "http://a.org/c"),
            ("https://b.org/c", "https://b.org/c"),
        ] {
            let from = "https://u:p@a.org/x/y/z?q".parse().unwrap();
            assert_eq!(redirected(&from, location).unwrap().to_string(), expected);
        }
    }
}
