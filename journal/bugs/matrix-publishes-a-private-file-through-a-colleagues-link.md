# `matrix` published a private file through a colleague's link

**Found by.** An independent tester of the guards, a model.

**How it showed.** A colleague's `kmers.names` was a link to the user's secret. The secret became a sample's name in the new matrix, and the colleague stopped the user's job with it.

**Cause.** `panel` opened files by itself, and followed any link.

**Fix.** It opens them by `open_to_read` in `files`. Behind another user's link, every folder and the file must be open to that user. Control characters in `kmers.names` are refused too.

**Test.** `a_matrix_follows_a_neighbours_link_only_to_what_they_could_read`. It fails without the fix.

**Cost.** The rights are judged by modes and by the link's own group. A link whose maker can read its target only by an ACL or another group is refused, and the message gives the target to name.
