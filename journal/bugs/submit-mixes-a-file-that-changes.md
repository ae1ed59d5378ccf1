# `submit` closed a stream with a mixture of two versions of a file

**Found by.** A tester of the clients.

**How it showed.** A file was overwritten while `submit` read it, and the stream had the head of the old one and the tail of the new. A FASTA
file that was being copied again gave 66,690 of its 100,000 reads. The client and the job exited with 0.

**Cause.** Only the files that nodes read had their stamps compared. A file that is read as a stream had not: that of `submit`, one on
standard input, and the mate of a pipe.

**Fix.** Every stream that is a regular file compares its stamp after each reading, before it gives out the bytes. So no batch of
the other version is bound, and the stream can be finished once the file is restored.

**Test.** `submit_refuses_a_file_that_changes_and_binds_none_of_its_other_reads`. Without the fix the client succeeds.

**Cost.** One call to the system for every 64 kB or more. Moving the file, or changing its permissions, ends the client too.

**Independent check.** The script that showed the bug holds. Reading the change found no other fault.
