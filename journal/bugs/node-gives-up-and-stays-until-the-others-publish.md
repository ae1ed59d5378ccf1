# A node that had given up stayed, and failed beside a finished assembly

**Found by.** A developer, in the simulator.

**How it showed.** In seed 157 of `seeds_keep_every_promise`, a deaf node gave up just before the others published in
the OUT that it shares. It exited with 75 after the job had succeeded.

**Cause.** A voter stays for a second after the end, to tell others of it. It did so too when it had only given up by
itself, and had nothing to tell, so its last look at OUT was a second old when it exited.

**Fix.** Such a node exits at once.

**Test.** That seed, which is among the usual ones. Without the fix it failed with `the job has succeeded, but node 0
fails`.

**Cost.** None.

**Independent check.** A node that had lost both others exited with 75, and three that waited in vain for a client all
exited with 75 and that reason. By reading, this narrows the race and cannot close it, since the others may publish at
any moment after the last look at OUT.
