# One guard for every path

Another user's link is followed only for reading, and only to what its maker could read. `links` in `files` is the one place that decides this.

## Where a path is opened

| Path | Opened by | Before |
|---|---|---|
| OUT, the state folder, the folder of `simulate` | `Folder::named`: only the user's links and root's | The same |
| `--secret-file` | `Folder::of_file` and `Folder::above`, likewise | Only a link at its end was checked |
| Reads, pipes, long reads, `--list`, `--peers @`, sheets, assemblies, `--seqs`, a CRAM's reference, the files of `score` and `simulate` | `open_input` | Any link |
| Tables, manifests, parts, the index of a reference | `open_to_read`, which also refuses a pipe | Any link, and a part could have any path |
| `/proc`, `/sys`, `/dev/tty` | `open_input`, so that the lint needs no exception | Any link |
| Spills | A file without a name, by any link. A missing folder is made by the guard, with mode 700 | Folders were made by any link, with the umask's mode |
| `examples/thresh.sbatch` | It only lists OUT and searches marks there, prints nothing of them and writes no file | The same |

## Which links to follow for reading

| Option | Why not |
|---|---|
| None of another user's, as for OUT | A sequencing facility and a colleague's workflow deliver reads as links |
| Those whose owner owns the target, as Apache's `SymLinksIfOwnerMatch` | A colleague links to the facility's reads, or to the user's published table |
| Any, but never repeat a line in a message | The reads themselves end up in the results |
| By the mode and the link's group alone, which was the first version | It refused a maker whose second group could read, and took the mask of an access list for the group's right |
| **By modes, POSIX access lists and the maker's groups** | Chosen. The test asks the kernel, as that user, for the expected answer |

The access lists of NFS 4 are not read, so a right that only they give is not seen, and the refusal names the real path.

The walk only decides. The system then opens the path, and the two must have reached the same inode. So errors and descriptors behave as they did, and NFS
asks its server. The walk alone could not follow `/dev/fd/63`, whose target is no name. The first version left every link in `/proc` to the system, and so
refused `--secret-file /dev/fd/3`, whose real folder is needed.

## Folders that are renamed

| Option | Why not |
|---|---|
| The node tells the launcher the id of the job that has published | It mends only the last deletion. A node writes its record, and restarts, by the name too |
| The record names its folder | The record is read by one opening and the folder deleted by another, and a colleague can exchange the names in a loop |
| A mark in each node's folder names it | It changes the format, protects no job of an earlier release, and fails every command until the names are restored |
| **Each command keeps to the names that it first saw** | Chosen. It is one table for the process, which the walk consults |

## What is left

Without the sticky bit, a colleague can [give private reads the name of an input](bugs/moved-secret-is-repeated-in-the-log.md). In a container, [a few links](bugs/container-refuses-own-reads-behind-the-sites-link.md) may be either root's or a colleague's.
