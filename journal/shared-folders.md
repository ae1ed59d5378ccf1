# Folders that others can write to

## The problem

[Receipts and marks](users-files.md) told thresh's files from the user's, but anybody who can write to the folder can
forge them. Scratch on a cluster is such a folder. At `8f81d83`, a second unprivileged user could:

- make `state/node-0` open to all, wait for its mark, and link `manifest-0` to a private file, which thresh overwrote;
- link `state/secret` to `/proc/self/mountstats`, which looks private and which everybody can guess;
- forge a receipt in a sticky OUT, so that thresh deleted one of the user's files.

Thinking about the kind gave five more, and each was then seen on that build. A forged mark did for `peers` what the receipt did
for results. A private *folder* of the user's, renamed to look like a draft, was deleted with all in it, which the neighbour
could not have done. Another user's draft in a sticky OUT failed every job. Contigs that were exchanged for others of the same
size and time passed `thresh check`. And a node whose folder was exchanged while it ran saved reads in the neighbour's.

## The options

| Option | Why, or why not |
|---|---|
| Refuse every folder that others can write to | Simple and safe, but it refuses a group's project folder, and with a umask of 002 every folder |
| Sign receipts and marks with a key in the user's home | Needs a home that all hosts share, and does nothing about links or about a name that changes between two calls |
| Check owners by path, before each use | The neighbour acts between the check and the use, as in the first case |
| **Open the folder once, follow no link in it, and ask the open file who owns it** | The kernel keeps the owner, so nobody can forge it. One type does this, and all other code in `files` goes through it |

Files are reached as `/proc/self/fd/N/name`, not by `openat` and its relatives. The effect is the same, the calls stay those of
the standard library, and so the lint against deleting and the fault tests' record of renames work as before.

A node's folder must be the user's own. OUT and the state folder may be anybody's, since nothing is believed of them. Results are
made without write permission for the group: a CRC-32 notices an accident, but anybody can keep it through an edit.

Nothing is deleted recursively any more. Files that are moved into a publisher's private folder get the names of drafts, and a
folder that holds anything else stays.

## What ownership does not settle

Without the sticky bit, a neighbour can give any of the user's files any name. Mostly that gains nothing, since they could as
well delete the file. The secret is the exception: thresh's own `peers` is private, long enough and easy to guess. So a secret in
such a folder must consist of the characters of hexadecimal or base 64. We first thought of asking for its mark, but a mark
is only a name too.

Some filesystems give the user's files another owner or a fixed mode: NFS for root, or a Windows share. A plain comparison
would refuse thresh's own results there. If it fails, thresh therefore makes a nameless file in the folder, and accepts what looks like
that. The test plays the other owner with `setfsuid`; the fixed mode is untested, and no real share was tried.

Only the last part of a path is checked for another user's link, because colleagues' links higher up are common in project folders.
A neighbour who controls a folder above OUT can thus still choose which of the user's folders is OUT. The rules for
OUT hold there too, so without `--force` nothing is lost. Anybody who can open a folder can also hold its lock, and keep jobs out.

## Results

All ten tests in `neighbours.rs` fail on `8f81d83`. With a hostile neighbour, 32 of 40 random sequences fail on it; in four of those a file
of the user's was overwritten or deleted first. On `ca0c569`, seeds 1000 to 1499 pass, each alone and beside the neighbour.

Seeds 2000 to 2499 then failed 8 times on `0847027`, for a reason that had come in since: files that were named in place of a saved pipe
made the job wait two minutes for a node that names the pipe. That is now refused at once, and on `d9f7c6c` they all pass.

The first version also failed under a umask of 002, since it refused an empty folder that the user had made for a node. Such a
folder is now closed to others, and looked at again.

## With pairs

The sequences now also assemble pairs that make a scaffold, compare all seven files of results, and fail if the reference writes one that they do not compare.
Of seeds 2430000 to 2430499, one failed. A job with an empty pipe was interrupted, and left the pipe's note but not its batch. The same command then
paused for two minutes and exited with 75, where it should have refused the empty input again. An empty pipe is now submitted again. One that had reads
is used up by comparing it with its note, so if all copies of one of its batches are gone, the job still fails. It now says to remove the state.
On `4a937bf`, seeds 2450000 to 2450499 pass.
