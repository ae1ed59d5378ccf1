# The loss of a site's first name server failed the job

**Found by.** An independent tester with a record of clients, a model.

**How it showed.** The peers had host names, and the lost host was also the first name server. Every name still resolved, after 5 s. Sound hosts then took each other for unreachable: all exited with 75, or one went on alone.

**Cause.** Each connection resolved its name anew, within limits of 1 to 4 s, and a lookup ended with its caller.

**Fix.** `transport/names.rs` keeps each name's last addresses, and uses them if a new lookup takes over 100 ms or fails. A lookup outlasts its caller, and a node looks all peers up when it starts.
Names are still looked up for each connection, since a spare may take one over.

**Test.** `a_name_server_that_hangs_or_fails_leaves_the_last_addresses_in_use_until_it_gives_new_ones` and `a_first_lookup_outlasts_its_caller_and_its_failure_is_told`.

**Cost.** One lookup for each peer at the start, 64 at a time.
