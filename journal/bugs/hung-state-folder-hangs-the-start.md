# A command waited for ever if its state folder hung before any node had started

**Found by.** A reviewer of the fixes for hangs and waits, by reading. A developer then saw it with a folder that cannot be listed.

**How it showed.** With a finished result in OUT and a hung `--state-dir`, a command neither ended nor said anything. It used to be refused at once.

**Cause.** [A command now looks](peers-killed-after-publishing-do-not-resume.md) whether that result is its own saved job's, and a local one whether it has
state left to clear away. Those looks come before any node, and before the trial of [a sick disk](sick-disk-at-the-start-fails-a-peers-job.md), so nothing limited them.

**Fix.** They get `--pause-limit`, and at least 10 s, and so does making the folder. The command then names the folder and exits with 75.

**Test.** `a_state_folder_that_hangs_beside_a_finished_out_is_given_up`, for a local job and for `--peers`. Without the fix neither ends.

**Independent check.** A local job on a frozen ext4 disk named its state folder and gave up after 10 s, whether or not that folder was there
already. The system kept the process in its hung call while the disk stayed frozen.
