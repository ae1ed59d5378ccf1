# A spare on each side splits a stream job of two hosts (open)

**Found by.** An independent tester of the last fixes, a model.

**How it showed.** Two hosts were cut apart, and each side gave the silent rank a spare. Both sides acknowledged and published their own reads. `4d8eec97` does the same.

**Cause.** One host may be replaced without `--gone`, since it acknowledges nothing alone. Neither side can see the other's spare.

**What is left to try.** Each side sees just what it would if the other host were dead. So only a rule that asks for `--gone` whenever the same one of two hosts is replaced can keep them apart.
Such a rule [was tried for serving jobs, and undone](replaced-first-host-answers-on-after-the-stop.md), since it pauses ordinary replacements. It was not tried for streams.

**Test.** [The script](../../tests/known/hosts/a-spare-on-each-side-splits-a-stream-job.py) is expected to fail.
