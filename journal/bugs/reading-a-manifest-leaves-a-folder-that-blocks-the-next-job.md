# A node that read its manifest while a neighbour deleted it left a folder that blocked the next job

**Found by.** A developer, while mending other bugs.

**How it showed.** Once in a thousand random sequences of commands, on a loaded machine (seed 348). Three peers that shared
a state folder succeeded, and the next command was refused, since `node-1` "was not made by thresh". The folder's content
was not kept, so the cause below was found by reading, and then shown by the test. It is
[an earlier bug](success-leaves-a-folder-that-blocks-the-next-job.md) by another way.

**Cause.** In clearing away, a node reads its own manifest without a lock, while another may be deleting that folder.
Opening a node's file made it if it was not there, so an empty manifest was left in a folder without a mark.

**Fix.** A command that only reads a manifest opens it without making it.

**Test.** `reading_the_manifest_of_a_folder_that_is_being_deleted_leaves_no_file`. Without the fix, `manifest-1` was left.

**Cost.** None.

**Independent check.** In a trace of four peers with one state folder, a manifest was opened with `O_CREAT` only in the
folder that the node was running in, and never in the clearing. 25 such jobs in a row left nothing behind, which says little
of a race that came once in a thousand.
