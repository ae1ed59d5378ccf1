# Standard input was opened anew

**Found by.** A reviewer of commit 9a3407d.

**How it showed.** A file that had been partly consumed was read from its start, a socket was refused, and a named pipe
whose writer had finished hung (`inputs/standard-input-is-opened-again`).

**Cause.** `-` was turned into `/dev/stdin`, which Linux opens afresh.

**Fix.** One function opens files and pipes, and it duplicates descriptor 0 for that path.

**Test.** `standard_input_is_read_from_where_it_stands_whatever_it_is`. Without the fix its contigs differed from the
reference's.

**Cost.** None.

**Independent check.** The reviewers' case holds. Standard input beside `/dev/fd/0`, or beside the file that it comes
from, is refused as given twice.
