# Proxies, redirections and certificates that work with curl failed a job

**Found by.** An independent tester of URLs, a model.

**How it showed.** `ALL_PROXY` hid `HTTPS_PROXY`, which was used for `http://` too. `NO_PROXY` covered neither subdomains nor ranges. A password was dropped at a redirection within its server. A certificate of `openssl req -x509` was refused, though `SSL_CERT_FILE` named it. An AWS profile that did not exist, or that had a role, gave unsigned requests in silence.

**Cause.** These are ureq's and rustls's own rules, and a reader of `~/.aws` that skipped what it did not know.

**Fix.** No setting of the libraries gives curl's rules. ureq's `SameHost` sends a password to any port of a host, it keeps one proxy for all hops, and it takes no verifier. So `url/route.rs` chooses the proxy of each hop and follows redirections, and `url/tls.rs` accepts a server's certificate that is itself among the named ones, if its dates and name fit. A profile that cannot be followed is refused with the way out.

**Test.** The tests in `url/route.rs` and `url/tls.rs`, and `a_profile_that_cannot_be_followed_is_refused_unless_variables_settle_it`.

**Cost.** 200 lines, and ureq's interface for connectors, which may change between its minor versions.
