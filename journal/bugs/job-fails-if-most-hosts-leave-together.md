# A stream job failed if most of its hosts left in good order

**Found by.** An independent tester with a record of clients, a model, in two scripts.

**How it showed.** Five of seven hosts got SIGTERM. If they were dropped one in each epoch, the other two went on. If they handed over in one epoch, the two asked for `--gone`, since "most of the team may be going on elsewhere".
So did a serving job of three whose first host left while a slow one was left out.

**Cause.** The next team needs a majority of the last, and the last was the one in which those hosts only handed over.

**Fix.** Members that are leaving have no vote on the next team. The view names them, so every leader weighs that team alike, and any two of its majorities still share a node.
To count a leaver's word for whichever leader hears it would not be safe: it may be heard by two in turn.

**Test.** `a_stream_goes_on_though_most_of_its_hosts_leave_together`.

**Cost.** The manifest's view has a further field, which is empty in earlier files.

**Not mended.** A serving job of three that has left a slow host out is a team of two, and [needs the first of them](hosts-just-back-from-a-cut-make-no-majority.md).
