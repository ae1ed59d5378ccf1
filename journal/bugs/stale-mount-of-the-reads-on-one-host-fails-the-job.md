# A stale mount of the reads on one peer fails the job (open in part)

**Found by.** An independent tester of the clients and of read errors, a model.

**How it showed.** Three peers named one file, which gave ESTALE on one host as its node started. That node exited, and the sound ones waited for it and exited with 75. If the mount failed a moment later, all succeeded.

**Cause.** A starting node ended at any error of an input but a missing file, before it had joined and named its reads.

**Fix.** After such an error it asks the other nodes for their inputs. If those of one have its own paths and stamps, they are the very same files, and it declares them alike. The job goes on as if the mount had failed a moment later.

**Test.** `a_peer_that_cannot_read_a_file_leaves_it_to_the_others_only_if_theirs_is_the_very_same`.

**Cost.** One more kind of request between nodes.

## Without attributes

**Cause.** A host whose mount hangs, or gives no attributes, has no stamps. A shared file then looked the same as a lane of its own at that path, which hosts may have.

**Fix.** The table of mounts says [which file of which export](../../crates/files/src/whereabouts.rs) a path means, and needs no answer from the server. The nodes compare that where stamps are lacking.
A peer first looks at its files on another thread. If one is silent for 2 s, it asks the others, and then leaves the files alone until they answer.

| Other option | Why not |
|---|---|
| Go by the path alone | A lane of that host's own would be left out with exit 0 |
| Have the others take that node for gone | A job of two could not begin, and the host could do none of the work |

**Test.** `peers_outlive_a_mount_that_is_stale_or_hangs_on_one_host_unless_its_reads_may_be_others`, `hosts_agree_only_on_the_same_file_of_the_same_export`. An independent tester, a model, then hung a mount of FUSE, and the node hung in resolving its paths, which the test had not frozen. Those steps now skip a file that is known to hang. No real file server was tried.

**Cost.** A peer opens each file once more at its start.

**What is left.** Only a source of the form `server:/path`, as of NFS and Lustre, is known to be the same on two hosts. A `--list` or an assembly on that mount still stops the node,
and so does a hang that begins just after that first look.
[The script](../../tests/known/inputs/stale-mount-of-the-reads-on-one-host-fails-the-job.py), with a `--list`, is expected to fail.
