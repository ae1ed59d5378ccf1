# A key in an `s3://` URL was logged

**Found by.** An independent tester of URLs, a model.

**How it showed.** The log had the secret of `s3://ID:SECRET@BUCKET/KEY` twice. It also showed a query on such a URL, the second password of two URLs in one argument, a password that begins with digits and a `/`, and the lines of a list that was given to `--peers @`.

**Cause.** Such URLs were taken to hold no secret. And only the places that expect a URL cut its secrets off.

**Fix.** One function says what may be shown of a URL of any scheme. It names the inputs, and every line of the log and every error passes it too. A key in an `s3://` URL, and two URLs in one argument, are refused. The workflow refuses secrets in its settings as in its sheet.

**Test.** `no_message_repeats_a_secret_whichever_option_or_file_brings_it`, and the tests in `url/names.rs`.

**Cost.** If a URL has a port or a user, and a folder with `@` in its path, its name begins after that `@`. A job of an earlier release with such a URL starts afresh under `--force`.
