# Peers whose names had only IPv6 addresses never met

**Found by.** An independent tester with a record of clients, a model.

**How it showed.** The job found no leader. The same addresses worked as literals.

**Cause.** A node with a host name listened on all addresses of IPv4 alone.

**Fix.** If its name has an address of IPv6, it listens on both kinds.

**Test.** `a_name_with_an_address_of_ipv6_is_reached_by_both_kinds`.

**Cost.** One lookup at the start.
