# After a double slash, second mates were fetched from another URL

**Found by.** An independent tester of the connectors, a model.

**How it showed.** `s3://b/run//L1_R{1,2}.fq` fetched `run/L1_R2.fq`, which is another key, and a signed URL lost its signature.

**Cause.** The mate's path was built by `Path::with_file_name`, which drops the slash, and was kept since paths compare by components.

**Fix.** Only the last name is replaced, and a lane holds the paths as they were given. Two inputs that differ only in such slashes are refused as one that is given twice.

**Test.** `the_last_mark_in_a_file_name_is_tried_first`.

**Cost.** None.
