# A stale mount of the reads on one peer fails the job (open in part)

**Found by.** An independent tester of the clients and of read errors, a model.

**How it showed.** Three peers named one file, which gave ESTALE on one host as its node started. That node exited, and the sound ones waited for it and exited with 75. If the mount failed a moment later, all succeeded.

**Cause.** A starting node ended at any error of an input but a missing file, before it had joined and named its reads.

**Fix.** After such an error it asks the other nodes for their inputs. If those of one have its own paths and stamps, they are the very same files, and it declares them alike. The job goes on as if the mount had failed a moment later.

**Test.** `a_peer_that_cannot_read_a_file_leaves_it_to_the_others_only_if_theirs_is_the_very_same`.

**Cost.** One more kind of request between nodes.

**What is left.** A host that cannot even get the attributes of its files has no stamps. A shared file then looks the same as a lane of its own at that path, which hosts may have, and to go on would leave that lane out with exit 0.
So the node exits with 75, and says that it may be started without naming reads. [The script](../../tests/known/inputs/stale-mount-of-the-reads-on-one-host-fails-the-job.py) is expected to fail.
