# A machine that may bind any address took all peers of its name for its own

**Found by.** An independent check of an earlier fix.

**How it showed.** By reading, in the check of [machines with one name](hosts-with-one-name-keep-both-copies-on-one.md).
With `ip_nonlocal_bind`, two of them passed for one host, and both copies of a batch could be on one.

**Cause.** An address counted as local if a socket could be bound to it.

**Fix.** It must also have a route from itself. A datagram socket is connected to find that out, which sends nothing.

**Test.** `a_machine_that_may_bind_any_address_still_knows_its_own`, which needs a network namespace and passes without
one. Without the fix, the foreign addresses of IPv4 and IPv6 were both local.

**Cost.** None.

**Independent check.** It held for IPv4 on two network namespaces with `ip_nonlocal_bind` and a default route. Two peers of
one host name with a stream were both refused, and were told to give each its own `--host`.
