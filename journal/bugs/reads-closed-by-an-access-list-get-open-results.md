# Reads that an access list closed to the group got open results

**Found by.** An independent tester of the guards, a model.

**How it showed.** Private reads in the lab's folder had been shared with one user by `setfacl`. A colleague gave them an input's name, and read their contigs. So they could with the mode 604.

**Cause.** Only the mode was asked, and with a list its bits for the group are the most that any entry gives.

**Fix.** The results are closed too if the folder's group can write there and cannot read the file, by the lists of both.
To close them for every file that is shared only with named users would end the sharing in folders that work that way.

**Test.** `so_do_reads_that_are_open_to_some_but_not_to_the_group_that_can_rename_them`.

**Cost.** Two more calls for such a file in such a folder. A user whom only the folder's list names is not considered.
