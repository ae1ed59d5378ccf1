# Peers whose names had only IPv6 addresses never met

**Found by.** An independent tester with a record of clients, a model.

**How it showed.** The job found no leader. The same addresses worked as literals.

**Cause.** A node with a host name listened on all addresses of IPv4 alone.

**Fix.** It listens on both kinds. My first fix did so only if its own lookup of its name gave IPv6. A tester of that fix, a model, showed that Debian gives a host's own name as 127.0.1.1.

**Test.** `a_host_with_a_name_is_reached_by_both_kinds_of_address`.

**Cost.** None.
