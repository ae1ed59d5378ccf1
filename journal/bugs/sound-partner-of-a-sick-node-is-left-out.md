# The sound partner of a sick node was left out

**Found by.** A developer, while running the simulator.

**How it showed.** In seeds 1111 and 1312 under load, the host that took all of a client's batches was left out for its link to a lossy
one. They failed once [fewer writes](memory-exceeded-after-a-fault.md) had moved their timing. In seed 7023178, a host was left out for
waiting on the slow disk of one of three nodes of another.

**Cause.** A slow link counts against the end whose links are the slower in all, with a benefit for the end that moves more. A host that sends
copies to seven others has them all a little busy, which outweighed that benefit of a quarter. And a partner's disk excused a link only by the mean over its host's nodes.

**Fix.** The benefit is 0.6. The busiest disk of the partner's host excuses a link.

**Test.** Those seeds, in `seeds_that_once_blamed_the_wrong_host_pass`. Each failed without the fix.

**Cost.** None was seen. A lossy host that moves the most data gets that benefit too. Of 250 assemblies with a lossy host, 19 ended without its being left out, against 18 before.

**Independent check.** This was checked only by reading the change, which found no fault. The benefit of 0.6 is a tuned figure, and was not
tried on real links.
